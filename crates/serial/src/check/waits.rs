//! A visit may be held up only by a claim that it clashes with, or by its client's order, a lock or reserved items.
//!
//! Runs that may wait for each other form groups. If no one in a visit's group needs a failed object, the visit takes no
//! longer than the whole group would, one after the other. Those that share only its gate add their time, but their
//! need of a failed object excuses nothing.

use super::Verdict;
use super::model::place_of;
use super::runs::Run;
use super::trail::What;
use crate::lines::{Act, GOODS, HIGHEST_PRICE, Line, PURCHASE, Style, Way, flatten, is_in_store, root_of};
use crate::market::Market;
use lanternfall_model::{Code, MS, Micros, limits};

pub fn check(market: &Market, runs: &[Run], has_failed: &dyn Fn(&str) -> bool, step: Micros) -> Verdict {
    let needs_failed = |run: &Run| {
        let shop = &market.shops[run.shop];
        let reads_others = run.lines.iter().any(|line| line.act.is_wait() && !line.act.lets_others_in());
        has_failed(&shop.id) || reads_others && (has_failed(&shop.book) || has_failed(&shop.buyers[run.buyer]))
    };
    for (index, run) in runs.iter().enumerate().filter(|(_, run)| run.caller.is_none() && run.answer.is_some()) {
        let group = group_of(index, runs.len(), |one, other| may_wait(market, runs, one, other));
        let line = group_of(index, runs.len(), |one, other| {
            may_wait(market, runs, one, other)
                || share_gate(market, &runs[one], &runs[other])
                || waits_to_destroy(&runs[one], &runs[other])
        });
        let time = |member: &usize| time_alone(&runs[*member], step) + time_in_circles(runs, &line, &runs[*member]);
        let (took, allowed) = (run.ended - run.began, line.iter().map(time).sum());
        let fault = format!("it took {} ms, and no claim leads to a failed node from {group:?}", took / MS);
        require!(took <= allowed || group.iter().any(|it| needs_failed(&runs[*it])), "{}", run.blame(market, &fault));
    }
    Ok(())
}

/// The run and all that it waits for, however indirectly.
fn group_of(run: usize, count: usize, waits_for: impl Fn(usize, usize) -> bool) -> Vec<usize> {
    let mut group = vec![run];
    for at in 0.. {
        let Some(&member) = group.get(at) else { break };
        let more = (0..count).filter(|other| !group.contains(other) && waits_for(member, *other));
        group.extend(more.collect::<Vec<_>>());
    }
    group
}

/// A step for each wait, and each may come twice, in a loop or a second run.
fn time_alone(run: &Run, step: Micros) -> Micros {
    let time = |line: &&Line| match line.act {
        Act::Sleep(ms) => ms * MS + step,
        Act::Invoke { .. } => 2 * step,
        ref act => Micros::from(act.is_wait()) * step,
    };
    step + 2 * run.lines.iter().map(time).sum::<Micros>()
}

/// Two shops' handlers that call each other with work left are parted only by a call that gives up or times out.
fn time_in_circles(runs: &[Run], group: &[usize], run: &Run) -> Micros {
    let failures = |run: &Run| {
        let has_failed = |at: &usize| match (run.act(*at), &run.events[*at].what) {
            (Act::Invoke { way: Way::Across, .. }, What::Failed(it)) => {
                matches!(it.code, Code::Timeout | Code::Conflict)
            }
            _ => false,
        };
        (0..run.events.len()).filter(has_failed).count() as Micros
    };
    let calls_across =
        |run: &Run| (0..run.standing).any(|at| matches!(run.act(at), Act::Invoke { way: Way::Across, .. }));
    let mut others = group.iter().map(|other| &runs[*other]);
    let has_partner = others.any(|other| other.shop != run.shop && other.overlaps(run) && calls_across(other));
    if has_partner { failures(run) * Micros::from(limits::DEFAULT_TIMEOUT_MS) * MS } else { 0 }
}

fn may_wait(market: &Market, runs: &[Run], waiter: usize, other: usize) -> bool {
    let (one, rival) = (&runs[waiter], &runs[other]);
    if rival.caller.is_some_and(|(caller, _)| caller == waiter) {
        return true;
    }
    let has = |run: &Run, is: fn(&Act) -> bool| run.lines.iter().any(|line| is(&line.act));
    let share_lock = [one, rival].iter().all(|run| has(run, |act| matches!(act, Act::Lock)));
    // What a call back uses joins its caller's claim, which lasts until that ends.
    let is_heir = one.caller.is_some_and(|(caller, _)| caller == other);
    let holds_up = may_claim(rival) && clash(one, rival)
        || share_lock
        || one.buyer == rival.buyer
        || share_scarce_item(market, runs, one, rival);
    is_heir || one.shop == rival.shop && one.overlaps(rival) && holds_up
}

/// A callee is only asked whether it calls back if the call is the wait at hand. One further ahead takes the gate.
/// So does any later wait in a script that may destroy its shop, which the handler must keep in being until then.
fn share_gate(market: &Market, one: &Run, other: &Run) -> bool {
    let may_destroy = market.handlers.iter().flat_map(|lines| flatten(lines)).any(|it| matches!(it.act, Act::Destroy));
    let waits = |run: &'_ Run| run.lines.iter().filter(|line| line.act.is_wait()).count();
    let calls_late = |run: &Run| {
        let mut later = run.lines.iter().map(|line| &line.act).filter(|act| act.is_wait()).skip(1);
        later.any(|act| may_destroy || matches!(act, Act::Tell(call) if call.contains("world.call")))
    };
    let needs_it = (calls_late(one) && waits(other) > 0) || (calls_late(other) && waits(one) > 0);
    one.shop == other.shop && one.overlaps(other) && needs_it
}

/// A destroy waits for each handler that is half done, or came before it in the line, even if that uses nothing of its shop.
fn waits_to_destroy(one: &Run, other: &Run) -> bool {
    let destroys = one.lines.iter().any(|line| matches!(line.act, Act::Destroy));
    let claims = other.lines.iter().any(|line| matches!(line.act, Act::Tell(_) | Act::Invoke { .. }));
    destroys && claims && one.shop == other.shop && other.began <= one.began && one.overlaps(other)
}

/// Whether the compiler may be unsure what the handler's code uses.
pub fn is_opaque(run: &Run) -> bool {
    let captures_self = |act: &Act| matches!(act, Act::Try(_) | Act::Closure(_) | Act::All(_));
    let calls_functions = |act: &Act| matches!(act, Act::Look(call) if call.contains("function"));
    run.lines.iter().any(|line| line.style != Style::Direct || captures_self(&line.act) || calls_functions(&line.act))
}

/// It waits with work left, or its turn pauses, which may earn it a claim that lapses.
fn may_claim(run: &Run) -> bool {
    let acts = || run.lines.iter().map(|line| &line.act);
    let pauses = |act: &Act| act.is_wait() && !matches!(act, Act::Tell(_) | Act::Invoke { .. });
    let mut from_first_wait = acts().skip_while(|act| !act.is_wait());
    is_opaque(run)
        || acts().any(|act| pauses(act) || matches!(act, Act::Twice(_)))
        || from_first_wait.any(Act::is_touch)
}

fn clash(one: &Run, other: &Run) -> bool {
    let mut pairs = one.lines.iter().flat_map(|a| other.lines.iter().map(move |b| ((one, &a.act), (other, &b.act))));
    is_opaque(one) || is_opaque(other) || pairs.any(|(a, b)| spoils(a, b) || spoils(b, a))
}

/// Whether the first may change what the second uses.
pub fn spoils((changer, act): (&Run, &Act), (user, used): (&Run, &Act)) -> bool {
    let part = |run: &Run, place| if is_in_store(place) { run.path(place) } else { root_of(place).into() };
    match (act, used) {
        // A handler's own waits stand for anything.
        (Act::Destroy | Act::Invoke { .. }, _) if act.is_touch() => true,
        (Act::Trade(..), Act::CountItems(..)) => true,
        (Act::Tell(PURCHASE), Act::Trade(..)) => true,
        _ if act.wares().is_some() => used.wares().is_some() || matches!(used, Act::CountItems(..)),
        (_, Act::LoadOwnView(..)) => act.is_change(),
        // A `set` ahead may change any key that its handler has read.
        _ if act.is_change() && [act, used].iter().all(|it| it.place().is_some_and(is_in_store)) => true,
        _ => act.is_change() && act.place().zip(used.place()).is_some_and(|(a, b)| part(changer, a) == part(user, b)),
    }
}

/// A trade waits for others' only if the shop may run short.
pub fn share_scarce_item(market: &Market, runs: &[Run], one: &Run, other: &Run) -> bool {
    let moves = |run: &Run, item: usize| -> Vec<i64> {
        let gain = |line: &&Line| if let Act::Trade(deal, _) = line.act { deal.gains(HIGHEST_PRICE)[item] } else { 0 };
        run.lines.iter().map(gain).filter(|gain| *gain != 0).collect()
    };
    GOODS.map(place_of).into_iter().any(|item| {
        let given =
            runs.iter().filter(|run| run.shop == one.shop).flat_map(|run| moves(run, item)).filter(|gain| *gain < 0);
        let is_scarce = market.shops[one.shop].stock[item] as i64 + 2 * given.sum::<i64>() < 0;
        is_scarce && !moves(one, item).is_empty() && !moves(other, item).is_empty()
    })
}
