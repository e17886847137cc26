//! Handlers of one object may wait in a circle only if one of them first needs something after an effect that its code
//! ahead could not name: a store's key, count or list, a computed field, or the last of an item. The last to wait fails,
//! and that may be any of them.

use super::runs::Run;
use super::stretches::{callers, cause_of};
use super::waits::{clash, share_scarce_item};
use crate::lines::{Act, Line, SCORES, Style, flatten, is_in_store, root_of};
use crate::market::Market;

/// Whether the run can have been in such a circle.
pub fn may_be_in_one(market: &Market, runs: &[Run], index: usize) -> bool {
    let members = entangled(market, runs, index);
    let waits_for = |waiter: &Run, holder: &Run| {
        needs_last_item(market, runs, waiter, holder) || after_effect(waiter).any(|it| needs_key(waiter, it, holder))
    };
    let others = |one: usize| members.iter().filter(move |other| **other != one);
    runs[index].has_effect() && members.iter().any(|one| others(*one).any(|it| waits_for(&runs[*one], &runs[*it])))
}

/// The run, and the holders of claims at its time that a chain of clashes and calls links it to.
fn entangled(market: &Market, runs: &[Run], index: usize) -> Vec<usize> {
    // What a call back uses joins its caller's claim.
    let may_hold = |at: &usize| runs[*at].has_effect() || cause_of(runs, *at).is_some();
    let is_near = |at: &usize| *at != index && runs[*at].shop == runs[index].shop && runs[*at].overlaps(&runs[index]);
    let is_caused_by = |run: usize, cause: usize| callers(runs, run).any(|(caller, _)| caller == cause);
    let is_linked = |one: usize, other: usize| {
        let is_kin = is_caused_by(one, other) || is_caused_by(other, one);
        is_kin || clash(&runs[one], &runs[other]) || share_scarce_item(market, runs, &runs[one], &runs[other])
    };
    let (mut members, mut rest) = (vec![index], Vec::from_iter((0..runs.len()).filter(is_near).filter(may_hold)));
    for at in 0.. {
        let Some(&member) = members.get(at) else { break };
        members.extend(rest.extract_if(.., |other| is_linked(member, *other)));
    }
    members
}

/// The lines that a run may have reached after its first effect.
fn after_effect<'a>(run: &Run<'a>) -> impl Iterator<Item = &'a Line> {
    let is_effect =
        |act: &Act| act.lets_others_in() || matches!(act, Act::Trade(..) | Act::Tell(_) | Act::Invoke { .. });
    // A loop's first lines come again, and a branch's may come after a later one's.
    let has_effect = |line: &&Line| match &line.act {
        Act::Twice(lines) | Act::All(lines) => flatten(lines).iter().any(|line| is_effect(&line.act)),
        act => is_effect(act),
    };
    let first = run.lines.iter().position(has_effect).filter(|_| run.has_effect());
    run.lines[first.unwrap_or(run.lines.len())..].iter().copied()
}

/// Whether the line uses a key or a computed field that is new to its run, and that the holder may keep from it.
fn needs_key(waiter: &Run, line: &Line, holder: &Run) -> bool {
    let Some(place) = line.act.place().filter(|it| is_in_store(it) || line.style == Style::Computed) else {
        return false;
    };
    let part = |run: &Run, place| if is_in_store(place) { run.path(place) } else { root_of(place).into() };
    let is_it = |run: &Run, act: &Act| act.place().is_some_and(|it| part(run, it) == part(waiter, place));
    let has = |run: &Run, is: &dyn Fn(&Act) -> bool| run.lines.iter().any(|line| is(&line.act));
    let either_has = |is: &dyn Fn(&Act) -> bool| has(waiter, is) || has(holder, is);
    let was_claimed = !has(waiter, &Act::lets_others_in)
        && waiter.notes.first().is_some_and(|note| (0..note.events).any(|at| is_it(waiter, waiter.act(at))));
    let shares_list = root_of(place) == SCORES
        && either_has(&|act| act.place() == Some(SCORES))
        && has(holder, &|act| act.place().is_some_and(|it| root_of(it) == SCORES));
    // A change ahead may be of any key or computed field that its handler has used.
    let is_changed = either_has(&|act| act.is_change() && act.place().map(is_in_store) == Some(is_in_store(place)));
    !was_claimed && is_changed && (shares_list || has(holder, &|act| is_it(holder, act)))
}

/// Whether the waiter trades after an effect what the holder has begun to trade, and the shop may run short of that.
fn needs_last_item(market: &Market, runs: &[Run], waiter: &Run, holder: &Run) -> bool {
    let is_trade = |act: &Act| matches!(act, Act::Trade(..));
    let has_traded = !holder.has_effect() || (0..holder.standing).any(|at| is_trade(holder.act(at)));
    has_traded && after_effect(waiter).any(|it| is_trade(&it.act)) && share_scarce_item(market, runs, waiter, holder)
}
