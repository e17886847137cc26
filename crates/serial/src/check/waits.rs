//! A visit may be held up only by a rival that the rule puts first, or by its avatar's order, a lock or reserved items.
//!
//! Runs that may wait for each other form groups. If no one in a visit's group needs a failed object, the visit takes no
//! longer than all its rivals would, one after the other. A rival that it must pass adds its time, since a line keeps its
//! order for a while, but that rival's need of a failed object excuses nothing.

use super::Verdict;
use super::model::place_of;
use super::runs::{Origin, Run};
use crate::lines::{Act, Deal, GOODS, HIGHEST_PRICE, Letter, Line, Other, Style, Voice, Way};
use crate::market::{Market, Route};
use lanternfall_model::{MS, Micros};

/// After this long with no answer a letter is overdue, and those who need not wait for it go on.
const OVERDUE: Micros = 250 * MS;

pub fn check(market: &Market, runs: &[Run], has_failed: &dyn Fn(&str) -> bool, step: Micros) -> Verdict {
    let needs_failed = |run: &Run| {
        let shop = &market.shops[run.shop];
        let id_of = |other| if other == Other::Book { &shop.book } else { &shop.buyers[run.buyer] };
        let is_transfer = matches!(run.origin, Origin::Visit(Route::Transfer, _));
        let needs = |other| (is_transfer && other == Other::Buyer) || run.has(|act| waits_for(act, other));
        let calls_across = run.has(|act| matches!(act, Act::Invoke { way: Way::Across, .. }));
        has_failed(&shop.id)
            || (calls_across && has_failed(&market.shops[1 - run.shop].id))
            || [Other::Book, Other::Buyer].into_iter().any(|other| needs(other) && has_failed(id_of(other)))
    };
    for (index, run) in runs.iter().enumerate().filter(|(_, run)| run.caller().is_none() && run.answer.is_some()) {
        let group = group_of(index, runs.len(), |one, other| may_wait(market, runs, one, other));
        let line = group_of(index, runs.len(), |one, other| {
            may_wait(market, runs, one, other)
                || (are_rivals(&runs[one], &runs[other]) && runs[other].has(Act::is_wait))
        });
        let time = |member: &usize| {
            if needs_failed(&runs[*member]) { OVERDUE + step } else { time_alone(&runs[*member], step) }
        };
        let (took, allowed) = (run.ended - run.began, line.iter().map(time).sum());
        let names = Vec::from_iter(group.iter().map(|it| &runs[*it].name));
        let fault = format!("it took {} ms, and none of {names:?} needs a failed node", took / MS);
        let rivals = line.iter().filter(|it| needs_failed(&runs[**it])).take(3);
        let blame =
            || rivals.fold(run.blame(market, &fault), |text, it| text + &runs[*it].blame(market, "A rival that does:"));
        require!(took <= allowed || group.iter().any(|it| needs_failed(&runs[*it])), "{}", blame());
    }
    Ok(())
}

/// Whether the line may wait for an answer from that object.
fn waits_for(act: &Act, other: Other) -> bool {
    match *act {
        Act::Sight { of, .. } | Act::Tell(Letter::Write(of)) => of == other,
        Act::Trade(Deal::Consign, _) => true,
        Act::Trade(..) | Act::Audit => other == Other::Buyer,
        Act::Tell(_) | Act::HandBack | Act::Invoke { way: Way::Back, .. } => other == Other::Book,
        Act::Look(call) | Act::Add { across: Some(call), .. } => {
            call.contains(if other == Other::Book { "book" } else { "buyer" })
        }
        // A count of its own items waits for the verdicts of its trades.
        Act::CountItems(..) | Act::LoadCallersView(_) => true,
        _ => false,
    }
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
        Act::Sleep { ms, .. } => ms * MS + step,
        Act::Invoke { .. } => 2 * step,
        ref act => Micros::from(act.is_wait()) * step,
    };
    // A transfer has a commit and a round trip more than any step.
    let steps = if matches!(run.origin, Origin::Visit(Route::Transfer, _)) { step * 3 / 2 } else { step };
    steps + 2 * run.lines.iter().map(time).sum::<Micros>()
}

fn are_rivals(one: &Run, other: &Run) -> bool {
    one.shop == other.shop && one.overlaps(other)
}

fn may_wait(market: &Market, runs: &[Run], waiter: usize, other: usize) -> bool {
    let (one, rival) = (&runs[waiter], &runs[other]);
    let is_kin = |run: &Run, caller: usize| run.caller().is_some_and(|site| site.0 == caller);
    // What a call back uses is held until its caller ends.
    if is_kin(rival, waiter) || is_kin(one, other) {
        return true;
    }
    let share_lock = [one, rival].iter().all(|run| run.has(|act| matches!(act, Act::Lock { .. })));
    let is_in_the_way = clash(market, one, rival) || !must_pass(market, one, rival);
    are_rivals(one, rival)
        && (share_lock
            || share_lane(one, rival)
            || share_scarce_item(market, runs, one, rival)
            || (rival.has(Act::is_wait) && is_in_the_way))
}

/// The checker does not know which client sent what, so any two requests may be one client's.
fn share_lane(one: &Run, other: &Run) -> bool {
    let is_timer = |run: &Run| matches!(run.origin, Origin::Timer(..) | Origin::Visit(Route::Timer, _));
    let is_from_object = |run: &Run| matches!(run.origin, Origin::Call(_) | Origin::Visit(Route::Send, _));
    let is_write = |run: &Run| matches!(run.origin, Origin::Visit(Route::Write, _));
    one.buyer == other.buyer
        || [is_timer, is_from_object].iter().any(|is| is(one) && is(other))
        || (is_write(other) && other.began <= one.began)
}

/// Whether the rule lets the first go by while the second waits, if they do not clash.
fn must_pass(market: &Market, one: &Run, rival: &Run) -> bool {
    let trades = |run: &Run| run.lines.iter().filter(|line| line.act.is_trade()).count();
    let holds = |act: &Act| act.is_wait() && !act.is_read() && !act.is_trade();
    let takes_one_turn = |run: &Run| {
        trades(run) <= 1 && !run.has(|act| holds(act) || matches!(act, Act::Twice(_) | Act::All(_) | Act::Destroy))
    };
    let is_timer = matches!(one.origin, Origin::Timer(..) | Origin::Visit(Route::Timer, _));
    // An offer ends with time, so to need one is to look at the clock.
    let looks = one.has(|act| act.is_look() || uses_standing_offer(market, act));
    let passes_holder = takes_one_turn(one) && !looks && !is_timer;
    let holds_little = |run: &Run| takes_one_turn(run) || is_plain(run);
    passes_holder || (holds_little(one) && holds_little(rival))
}

fn uses_standing_offer(market: &Market, act: &Act) -> bool {
    market.has_standing_offers && matches!(act, Act::Trade(deal, _) if deal.needs_offer())
}

/// Whether the handler surely counts as plain code: straight lines that may look and check, tell one leaf, and record.
fn is_plain(run: &Run) -> bool {
    let Some(letter) = run.lines.iter().position(|line| line.act.is_letter()) else { return false };
    let (before, after) = (&run.lines[..letter], &run.lines[letter + 1..]);
    let is_simple = |line: &&Line| {
        let is_field = line.act.place().is_none_or(|place| !place.contains('.'));
        matches!(line.act, Act::Load(..) | Act::Store { .. } | Act::Tally(_) | Act::Now) && is_field
    };
    let only_checks = before.iter().all(|line| matches!(line.act, Act::Load(..) | Act::Now | Act::Sight { .. }));
    run.is_event()
        && run.code.voice == Voice::Key
        && run.lines.iter().all(|line| line.style == Style::Direct)
        && matches!(run.lines[letter].act, Act::Tell(Letter::Write(_) | Letter::Agree))
        && only_checks
        && after.iter().all(is_simple)
}

fn clash(market: &Market, one: &Run, other: &Run) -> bool {
    let parts = |run| parts_of(market, run);
    let (ours, theirs) = (parts(one), parts(other));
    // Two counts of plain code do not clash, but the checker need not know that.
    let meet = |(a, b): (&Used, &Used)| {
        (a.is_change || b.is_change) && (a.part.starts_with(&b.part) || b.part.starts_with(&a.part))
    };
    ours.iter().flat_map(|a| theirs.iter().map(move |b| (a, b))).any(meet)
}

struct Used {
    /// It covers every part whose name begins so.
    part: String,
    is_change: bool,
}

/// All that the run's code may use of its shop.
fn parts_of(market: &Market, run: &Run) -> Vec<Used> {
    let used = |part: &str, is_change| Used { part: part.into(), is_change };
    let of_line = |line: &&Line| match line.act {
        Act::Destroy | Act::Invoke { .. } => Some(used("", true)),
        Act::LoadOwnView(..) | Act::LoadCallersView(_) => Some(used("", false)),
        Act::CountItems(..) => Some(used("items", false)),
        Act::SetTimer(_) | Act::CancelTimer(_) | Act::Inquire | Act::CancelReplies => Some(used("timers", true)),
        Act::Mint | Act::Burn => Some(used("items", true)),
        Act::LookAtOffer(_) => Some(used("offers", false)),
        Act::Post => Some(used("sends", true)),
        ref act if act.is_trade() || act.wares().is_some() => Some(used("items", true)),
        ref act => act.place().map(|place| used(&run.part(place), act.is_change())),
    };
    let own = match run.origin {
        Origin::Visit(Route::Write, _) => market.written.map(|place| used(place, true)),
        Origin::Timer(..) => Some(used("timers", true)),
        _ => None,
    };
    let sends =
        run.has(|act| run.code.voice == Voice::Book || matches!(act, Act::Inquire)).then(|| used("sends", true));
    let offers =
        run.has(|act| matches!(act, Act::PlaceOffer) || uses_standing_offer(market, act)).then(|| used("offers", true));
    run.lines.iter().filter_map(of_line).chain(own).chain(sends).chain(offers).collect()
}

/// A trade waits for others' only if the shop may run short.
fn share_scarce_item(market: &Market, runs: &[Run], one: &Run, other: &Run) -> bool {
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
