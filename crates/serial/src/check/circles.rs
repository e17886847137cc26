//! Handlers of one object may wait in a circle only if one of them first needs something after an effect that its code
//! ahead could not name. If that is a store's key, count or list, or a computed field, the last to wait fails, and that
//! may be any of them. If it is the last of an item, only a trade of it fails.

use super::runs::Run;
use super::stretches::{callers, is_answered_up_to};
use super::waits::{is_opaque, share_scarce_item, spoils};
use crate::lines::{Act, Line, SCORES, Style, flatten, is_in_store, root_of};
use crate::market::Market;

/// The most members that a circle is looked for with.
const LONGEST: usize = 4;

/// What one of its members must wait for.
#[derive(Clone, Copy)]
pub enum Cause {
    Key,
    /// That member is the one that failed.
    LastItem,
}

/// A handler that has had an effect, so that it may both hold a claim and wait.
struct Member<'a> {
    index: usize,
    run: &'a Run<'a>,
    /// The lines that it may have been about to run.
    ahead: Vec<&'a Line>,
    /// The code ahead of its callers on its shop, which must be free too.
    above: Vec<(&'a Run<'a>, &'a Act)>,
    /// What it has done, and all that its calls back may have.
    held: Vec<(&'a Run<'a>, &'a Act)>,
}

struct Search<'a> {
    market: &'a Market,
    runs: &'a [Run<'a>],
    /// The one that failed is the first.
    members: Vec<Member<'a>>,
    cause: Cause,
}

/// Whether a run that had these lines left can have been in a circle.
pub fn may_have_closed<'a>(
    market: &'a Market,
    runs: &'a [Run<'a>],
    index: usize,
    left: &[&Line],
    cause: Cause,
) -> bool {
    let run = &runs[index];
    let is_rival = |(at, other): &(usize, &Run)| {
        *at != index && other.shop == run.shop && other.has_effect() && other.overlaps(run)
    };
    let rivals = runs.iter().enumerate().filter(is_rival).map(|(at, _)| at);
    let mut members = Vec::from_iter([index].into_iter().chain(rivals).map(|at| Member::new(runs, at)));
    members[0].ahead.retain(|line| left.first().is_some_and(|first| first.id <= line.id));
    run.has_effect() && Search { market, runs, members, cause }.closes(&[0], false)
}

impl<'a> Member<'a> {
    fn new(runs: &'a [Run<'a>], index: usize) -> Member<'a> {
        let run = &runs[index];
        let acts = |run: &'a Run<'a>, lines: Vec<&'a Line>| lines.into_iter().map(move |line| (run, &line.act));
        let above = callers(runs, index).map(|(at, _)| &runs[at]).filter(|it| it.shop == run.shop);
        let is_inside = |at: &usize| runs[*at].shop == run.shop && callers(runs, *at).any(|it| it.0 == index);
        let inside = (index..runs.len()).filter(is_inside).flat_map(|at| acts(&runs[at], runs[at].lines.clone()));
        let held = (0..run.standing).map(|at| (run, run.act(at))).chain(inside);
        Member {
            index,
            run,
            ahead: after_effect(run),
            above: above.flat_map(|caller| acts(caller, after_effect(caller))).collect(),
            held: held.filter(|(_, act)| !matches!(act, Act::Invoke { .. })).collect(),
        }
    }

    fn may_foresee_use_of(&self, holder: &Member) -> bool {
        let mut wants = self.ahead.iter().map(|line| (self.run, &line.act)).chain(self.above.iter().copied());
        wants.any(|want @ (run, act)| {
            let may_be_anything = is_opaque(run) || matches!(act, Act::Destroy | Act::Invoke { .. });
            may_be_anything || holder.held.iter().any(|held| spoils(want, *held) || spoils(*held, want))
        })
    }
}

impl Search<'_> {
    /// Whether a chain of members, each waiting for the next, can lead back to its first.
    fn closes(&self, chain: &[usize], has_cause: bool) -> bool {
        let last = chain[chain.len() - 1];
        let step = |next: usize| {
            let (waiter, holder) = (&self.members[last], &self.members[next]);
            if self.is_inside(waiter, holder) || self.is_inside(holder, waiter) {
                return None;
            }
            let for_key = waiter.ahead.iter().any(|line| needs_key(waiter, line, holder));
            let for_item = needs_last_item(self.market, self.runs, waiter, holder);
            let is_cause = match self.cause {
                Cause::Key => for_key,
                Cause::LastItem => for_item && last == 0,
            };
            (for_key || for_item || waiter.may_foresee_use_of(holder)).then_some(has_cause || is_cause)
        };
        let goes_on = |next: usize| step(next).is_some_and(|it| self.closes(&[chain, &[next]].concat(), it));
        (last != 0 && step(0) == Some(true))
            || chain.len() < LONGEST && (1..self.members.len()).filter(|it| !chain.contains(it)).any(goes_on)
    }

    /// Whether it is a call back that the other waited for to its end.
    fn is_inside(&self, one: &Member, other: &Member) -> bool {
        callers(self.runs, one.index).any(|it| it.0 == other.index)
            && is_answered_up_to(self.runs, one.index, other.index)
    }
}

/// The lines that a run may have reached after its first effect.
fn after_effect<'a>(run: &Run<'a>) -> Vec<&'a Line> {
    let is_effect =
        |act: &Act| act.lets_others_in() || matches!(act, Act::Trade(..) | Act::Tell(_) | Act::Invoke { .. });
    // A loop's first lines come again, and a branch's may come after a later one's.
    let has_effect = |line: &&Line| match &line.act {
        Act::Twice(lines) | Act::All(lines) => flatten(lines).iter().any(|line| is_effect(&line.act)),
        act => is_effect(act),
    };
    run.lines.iter().copied().skip_while(|line| !has_effect(line)).skip(1).collect()
}

/// Whether the line uses a key or a computed field that is new to its run, and that the holder may keep from it.
fn needs_key(Member { run: waiter, above, .. }: &Member, line: &Line, holder: &Member) -> bool {
    let Some(place) = line.act.place().filter(|it| is_in_store(it) || line.style == Style::Computed) else {
        return false;
    };
    let part = |run: &Run, place| if is_in_store(place) { run.path(place) } else { root_of(place).into() };
    let is_it = |run: &Run, act: &Act| act.place().is_some_and(|it| part(run, it) == part(waiter, place));
    let has = |is: &dyn Fn(&Act) -> bool| waiter.lines.iter().any(|line| is(&line.act));
    let was_claimed = !has(&Act::lets_others_in)
        && waiter.notes.first().is_some_and(|note| (0..note.events).any(|at| is_it(waiter, waiter.act(at))));
    // Once it has used the place, any change ahead of it or of its callers may be of that, and any listing of its store.
    let has = |is: &dyn Fn(&Act) -> bool| has(is) || above.iter().any(|(_, act)| is(act));
    let may_change = has(&|act| act.is_change() && act.place().map(is_in_store) == Some(is_in_store(place)));
    let may_list = is_in_store(place) && has(&|act| act.place() == Some(SCORES));
    let keeps = |(run, act): &(&Run, &Act)| {
        let shares_store = act.place().is_some_and(|it| is_in_store(it) && root_of(it) == root_of(place));
        (is_it(run, act) && (may_change || act.is_change()))
            || shares_store && (may_change && act.place() == Some(SCORES) || may_list && act.is_change())
    };
    !was_claimed && holder.held.iter().any(keeps)
}

/// Whether the waiter is to trade what the holder has begun to trade, and the shop may run short of that.
fn needs_last_item(market: &Market, runs: &[Run], waiter: &Member, holder: &Member) -> bool {
    let is_trade = |act: &Act| matches!(act, Act::Trade(..));
    waiter.ahead.iter().any(|line| is_trade(&line.act))
        && holder.held.iter().any(|(run, act)| is_trade(act) && share_scarce_item(market, runs, waiter.run, run))
}
