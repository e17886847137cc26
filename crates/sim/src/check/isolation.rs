//! Promise 5: with one node or machine paused, dead or cut off, only those who need its objects are delayed. They get an
//! answer or a timeout by their deadline, and its objects answer again within a second.
//!
//! It is also a backup of other shards, and may be the home of the script, a hop on others' paths or a client's way in.
//! That excuses nothing.

use super::claims::lines;
use super::{Verdict, serial};
use crate::faults::Victim;
use crate::history::{Attempt, History, Party};
use crate::workload::{Action, Bound, COINS, Part};
use lanternfall_model::{Items, MS, Micros, Name, SECOND, limits};

pub fn check(history: &History) -> Verdict {
    let Some(victim) = &history.victim else { return Ok(()) };
    let unhindered = history.scenario.unhindered();
    for attempt in history.all_attempts() {
        let step = &history.plan.steps[attempt.tag];
        let (took, name) = (attempt.ended - attempt.began, || history.name(attempt.tag));
        let by_client = matches!(attempt.by, Party::Client(_));
        let host_failed = is_victims(history, victim, &step.host);
        if by_client && host_failed && never_queues(&step.action) {
            let waited = attempt.ended.saturating_sub(attempt.began.max(victim.since));
            require!(waited <= SECOND, "{} waited {} ms for the failover", name(), waited / MS);
        }
        if host_failed {
            continue;
        }
        if let Some(deadline) = deadline(history, attempt).filter(|_| !by_client) {
            let is_in_time =
                took <= deadline + unhindered || lines::explain_lateness(history, attempt, attempt.began + deadline);
            require!(is_in_time, "{} took {} ms, past its deadline", name(), took / MS);
        }
        if needs_victim(history, victim, &step.action, &step.host) {
            continue;
        }
        // A count may wait for the verdicts of the trades that it finds under way.
        let is_count =
            matches!(step.action, Action::Read { part: Part::Count(_), bound: Bound::Fresh | Bound::Default, .. });
        let due = || first_in_line_at(history, attempt) + unhindered * if is_count { 3 } else { 1 };
        require!(
            !(is_count || never_queues(&step.action))
                || attempt.ended <= due()
                || (!by_client && lines::explain_lateness(history, attempt, due())),
            "{} took {} ms from {} ms, and needs no failed node",
            name(),
            took / MS,
            attempt.began / MS
        );
        let demanding =
            step.timeout_ms.is_some() || matches!(step.action, Action::Read { bound: Bound::Ms(..250), .. });
        let is_excused = demanding || !attempt.is_unserved();
        require!(is_excused, "{} needs no failed node, and got {:?}", name(), attempt.error);
    }
    let (market, has_failed) = (&history.plan.market, |id: &str| is_victims(history, victim, id));
    lanternfall_serial::check_waits(market, &serial::visits(history), &history.ending.market, &has_failed, unhindered)
}

/// A client's request keeps its place behind that client's earlier burns and deletes, but only briefly.
/// A keyed request is answered with its earlier copies, so it shares their places.
pub fn first_in_line_at(history: &History, attempt: &Attempt) -> Micros {
    let copies = history.attempts[attempt.tag].iter().filter(|copy| copy.began <= attempt.ended);
    let copies = copies.filter(|copy| matches!(copy.by, Party::Client(_)));
    copies.filter_map(|copy| line_ends_at(history, copy)).fold(attempt.began, Micros::max)
}

fn line_ends_at(history: &History, attempt: &Attempt) -> Option<Micros> {
    let host = &history.plan.steps[attempt.tag].host;
    let is_ahead = |earlier: &&Attempt| {
        let step = &history.plan.steps[earlier.tag];
        (&earlier.by, &step.host) == (&attempt.by, host)
            && earlier.began <= attempt.began
            && matches!(step.action, Action::Write { coins: ..0, .. } | Action::Delete)
    };
    // One that its client gave up on still waits.
    let patience = history.scenario.capacities.line_patience;
    let ends_at = |earlier: &Attempt| if earlier.is_in_doubt() { Micros::MAX } else { earlier.ended };
    history.all_attempts().filter(is_ahead).map(|earlier| ends_at(earlier).min(attempt.began + patience)).max()
}

fn is_victims(history: &History, victim: &Victim, object: &str) -> bool {
    victim.shards.contains(&history.cluster.map().shard_of(object).id)
}

/// Whether the step waits for no lock, reservation or other script, nor for a view fresher than the network allows.
pub fn never_queues(action: &Action) -> bool {
    matches!(
        action,
        Action::Read { part: Part::State, bound: Bound::Fresh | Bound::Default, .. } | Action::Write { coins: 0, .. }
    )
}

fn deadline(history: &History, attempt: &Attempt) -> Option<Micros> {
    let step = &history.plan.steps[attempt.tag];
    let timed = matches!(
        step.action,
        Action::Read { .. } | Action::Write { guarded: false, .. } | Action::Call { .. } | Action::Trade { .. }
    );
    timed.then(|| u64::from(step.timeout_ms.unwrap_or(limits::DEFAULT_TIMEOUT_MS)) * MS * 102 / 100)
}

fn needs_victim(history: &History, victim: &Victim, action: &Action, host: &Name) -> bool {
    let failed = |object: &Name| is_victims(history, victim, object);
    // The items of an object that a failed node's trade may have reserved are that node's business too.
    let reserved = |object: &Name| {
        let trades = history.plan.steps.iter().filter_map(|step| match &step.action {
            Action::Trade { with, give, take } => {
                let is_with_failed = (step.host == *object && failed(with)) || (with == object && failed(&step.host));
                is_with_failed.then(|| give.plus(take))
            }
            _ => None,
        });
        trades.fold(Items::NONE, |all, items| all.plus(&items))
    };
    let is_reserved = |object: &Name, item: &[u8]| reserved(object).count(item) > 0;
    match action {
        Action::Read { ids, part, .. } => ids.iter().any(|id| {
            failed(id)
                || match part {
                    Part::State => false,
                    Part::Count(item) => is_reserved(id, item.as_bytes()),
                    Part::Items | Part::Whole => !reserved(id).is_empty(),
                }
        }),
        Action::Write { id, coins, .. } => failed(id) || (*coins != 0 && is_reserved(id, COINS.as_bytes())),
        Action::Trade { with, give, take } => {
            failed(with) || give.plus(take).iter().any(|(item, _)| is_reserved(with, item) || is_reserved(host, item))
        }
        // These can queue behind any handler of their object. Their own steps are judged one by one, and a visit's
        // wait by the claims that it clashes with.
        Action::Call { .. } | Action::Lock { .. } | Action::Handler(_) | Action::Visit(_) => true,
        _ => false,
    }
}
