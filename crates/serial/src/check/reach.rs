//! Tells early that no order of the stretches that are left can fit. It may miss that, but never says so wrongly.

use super::model::{State, Use, place_of};
use super::stretches::Stretch;
use crate::lines::{APPLES, PEARLS};
use lanternfall_model::Name;
use std::collections::{BTreeMap, BTreeSet};

/// Whether these uses might lead from `state` to `last`.
pub fn is_possible<'a>(state: &State, last: &State, uses: impl Iterator<Item = &'a Use>) -> bool {
    let uses = Vec::from_iter(uses.flat_map(Use::unfolded));
    may_see_all(state, &uses)
        && may_move_goods(state, last, &uses)
        && (last.is_gone || (may_end(state, last, &uses) && may_end_replies(state, &uses)))
}

/// A stretch that finds a value and leaves another has used it up, so no two of those can find the same writing of it.
pub fn has_enough_values(state: &State, sure: &[&Stretch], unsure: &[&Stretch]) -> bool {
    let mut lacking = BTreeMap::<_, i64>::new();
    for pair in sure.iter().flat_map(|stretch| stretch.uses.windows(2)) {
        if let [Use::Read(path, found), Use::Write(same, left)] = pair
            && path == same
            && found != left
        {
            *lacking.entry((path, *found)).or_default() += 1;
        }
    }
    for it in sure.iter().chain(unsure).flat_map(|stretch| &stretch.uses).flat_map(Use::unfolded) {
        if let Use::Write(path, value) = if let Use::Maybe(it) = it { it } else { it } {
            lacking.entry((path, *value)).and_modify(|count| *count -= 1);
        }
    }
    lacking.into_iter().all(|((path, value), count)| count <= i64::from(state.number(path) == value))
}

fn written<'a>(uses: &[&'a Use]) -> BTreeSet<(&'a Name, i64)> {
    let uses = uses.iter().map(|it| if let Use::Maybe(it) = it { &**it } else { *it });
    uses.filter_map(|it| if let Use::Write(path, value) = it { Some((path, *value)) } else { None }).collect()
}

/// What the shop would gain of an item from each trade with a buyer, and whether that is sure to stand.
fn gains<'a>(uses: &'a [&Use], item: usize) -> impl Iterator<Item = (usize, i64, bool)> + 'a {
    uses.iter().filter_map(move |it| match it {
        Use::Trade(buyer, gains) => Some((*buyer, gains[item], true)),
        Use::Maybe(it) => {
            if let Use::Trade(buyer, gains) = **it {
                Some((buyer, gains[item], false))
            } else {
                None
            }
        }
        _ => None,
    })
}

fn is_sum_of_some(sum: i64, gains: impl Iterator<Item = i64>) -> bool {
    let (least, most) = gains.fold((0, 0), |(least, most), gain| (least + gain.min(0), most + gain.max(0)));
    (least..=most).contains(&sum)
}

fn may_see_all(state: &State, uses: &[&Use]) -> bool {
    let undone = uses.iter().flat_map(|it| if let Use::Undone(uses) = it { &uses[..] } else { &[] });
    let uses = Vec::from_iter(uses.iter().copied().chain(undone.flat_map(Use::unfolded)));
    let written = written(&uses);
    uses.iter().all(|it| match **it {
        Use::Read(ref path, seen) => state.number(path) == seen || written.contains(&(path, seen)),
        Use::Holds(item, seen) => {
            let supply = |it: &&Use| if let (Use::Supply(apples), APPLES) = (it, item) { Some(*apples) } else { None };
            let traded = gains(&uses, place_of(item)).map(|(_, gain, _)| gain);
            is_sum_of_some(seen - state.stock[place_of(item)], traded.chain(uses.iter().filter_map(supply)))
        }
        Use::Audit(buyer, seen) => state.purses[buyer][place_of(PEARLS)] <= seen,
        Use::Sees(gauge, value) => state.seen[gauge] <= value,
        Use::Fires(which, site) => {
            state.timers[which] == Some(site) || uses.contains(&&Use::SetTimer(which, Some(site)))
        }
        Use::Replies(site) => state.replies.contains(&site) || uses.contains(&&Use::AwaitsReply(site)),
        Use::Exists(exists) => !(exists && state.is_gone),
        _ => true,
    })
}

fn may_move_goods(state: &State, last: &State, uses: &[&Use]) -> bool {
    let may_move = |buyer: usize, item: usize| {
        let moves = |is_sure| gains(uses, item).filter(move |it| it.0 == buyer && it.2 == is_sure).map(|it| it.1);
        is_sum_of_some(state.purses[buyer][item] - last.purses[buyer][item] - moves(true).sum::<i64>(), moves(false))
    };
    (0..state.purses.len()).all(|buyer| (0..state.stock.len()).all(|item| may_move(buyer, item)))
}

/// Each reply must still run, or be cancelled.
fn may_end_replies(state: &State, uses: &[&Use]) -> bool {
    let later = uses.iter().filter_map(|it| if let Use::AwaitsReply(site) = it { Some(site) } else { None });
    uses.contains(&&Use::CancelsReplies)
        || state.replies.iter().chain(later).all(|site| uses.contains(&&Use::Replies(*site)))
}

fn may_end(state: &State, last: &State, uses: &[&Use]) -> bool {
    let (written, pops) = (written(uses), uses.iter().filter(|it| matches!(it, Use::Pop(_))).count());
    let is_front = |popped| state.queue.iter().skip(popped).zip(&last.queue).all(|(it, kept)| it == kept);
    let may_leave = |(path, value): (&Name, &i64)| state.number(path) == *value || written.contains(&(path, *value));
    (0..=pops).any(is_front) && last.numbers.iter().all(may_leave)
}
