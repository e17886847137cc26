//! The orders that need no search: of an avatar's events, of a call after a send, and of one handler's own views.

use super::model::{Gauges, Use};
use super::runs::{Run, callers};
use super::trail::What;
use super::{Sent, Verdict, uses};
use crate::lines::{Act, Letter, Way};

pub fn check(visits: &[Sent], runs: &[Run], index: usize) -> Verdict {
    check_own_looks(&runs[index])?;
    check_calls_follow_sends(runs, index)?;
    check_avatars_order(visits, runs, index)
}

/// This holds across sleeps, and after a handler has let go.
fn check_own_looks(run: &Run) -> Verdict {
    let mut seen = Gauges::default();
    for look in (0..run.events.len()).filter_map(|at| uses::look(run, at)) {
        let (Use::Sees(gauge, value) | Use::Made(gauge, value)) = look else { continue };
        let is_older = matches!(look, Use::Sees(..)) && value < seen[gauge];
        require!(!is_older, "it did {look:?}, after it had seen or made {}", seen[gauge]);
        seen[gauge] = seen[gauge].max(value);
    }
    Ok(())
}

/// The book has had all of a handler's earlier sends when it takes its call, unless that is a call back.
fn check_calls_follow_sends(runs: &[Run], index: usize) -> Verdict {
    let is_by_book = |(caller, at): (usize, usize)| matches!(runs[caller].act(at), Act::Invoke { way: Way::Back, .. });
    let (run, is_called_back) = (&runs[index], callers(runs, index).any(is_by_book));
    for call in (0..run.events.len()).filter(|at| matches!(run.act(*at), Act::Tell(Letter::Agree)) && !is_called_back) {
        let Some(&What::Got(had)) = run.outcome_of(call).map(|at| &run.events[at].what) else { continue };
        let overtaken = run.sends.iter().find(|send| send.events <= call + 1 && send.place as i64 >= had);
        require!(overtaken.is_none(), "its call found {had} sends at the book, and so passed {overtaken:?}");
    }
    Ok(())
}

/// The first turns of one client's events for one avatar stand in the order of sending. Only sends show when one stood.
fn check_avatars_order(visits: &[Sent], runs: &[Run], index: usize) -> Verdict {
    let places = |index: usize| {
        let (Sent { visit, place_in_line, has_slept_first, .. }, run) = (visits.get(index)?, &runs[index]);
        let ((session, sent), first) = (place_in_line.filter(|_| run.is_event())?, run.sends.first()?);
        let has_waited = (1..first.events).any(|at| run.is_start(at - 1) && !run.act(at - 1).is_read());
        Some(((session, visit.shop, visit.buyer), sent, first.place, has_waited || *has_slept_first))
    };
    let Some((lane, sent, booked, false)) = places(index) else { return Ok(()) };
    let overtakes = |other: &usize| places(*other).is_some_and(|it| it.0 == lane && it.1 > sent && it.2 < booked);
    let overtaker = (0..visits.len()).find(overtakes);
    overtaker.map_or(Ok(()), |other| Err(format!("its avatar's later run {} overtook it", runs[other].name)))
}
