//! Takes the receipts of a `world.all` at a cost that does not grow with the number of its open calls.
//!
//! Each receipt begins a turn. The turns whose receipts have come together run in one piece of work, and so in one log entry.
//! Whatever looks at all of a handler's waits is done once for that piece: its record, its alarm, its charges and its timeline.
//! The record names only the waits that have begun or ended.

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::{Awaited, Effect, LaterTurns, Progress, Wait};
use crate::owner::Owner;
use crate::owner::running::blocked::Blocked;
use crate::owner::running::durable::{Logged, has_large_receipt};
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use crate::owner::schedule::queue::QUANTUM;
use bytes::Bytes;
use lanternfall_model::Map;
use lanternfall_script::{Engine, Looks, Ticket, TurnEnd};
use std::cmp::Reverse;

/// What a turn costs the owner besides its script, in the engine's units.
const TURN_COST: usize = 1_500;
const FEW_TURNS: usize = 3;
const PIECE_TURNS: usize = QUANTUM as usize / TURN_COST;
/// A piece takes no further turn once it has logged this much.
const PIECE_BYTES: usize = 64 << 10;

impl Wait {
    /// Whether its letter has been answered, and has succeeded.
    pub(super) fn has_good_receipt(&self) -> bool {
        self.letter.is_some() && self.receipt.is_some() && matches!(self.on, Awaited::Turn(Ok(_)))
    }

    /// Whether a new owner could as well go on from the `logged` wait with the same ticket.
    fn is_logged_as(&self, logged: &Wait) -> bool {
        let is_same_call = match (&self.on, &logged.on) {
            // The letter is still in the outbox, so a new owner gets the same receipt.
            (Awaited::Turn(_), Awaited::Receipt) => self.has_good_receipt(),
            (Awaited::Turn(_), Awaited::Turn(_)) => self.has_good_receipt() && self.receipt == logged.receipt,
            (Awaited::Receipt, Awaited::Receipt)
            | (Awaited::Sleep, Awaited::Sleep)
            | (Awaited::HoldingSleep, Awaited::HoldingSleep)
            | (Awaited::Lock(_), Awaited::Lock(_))
            | (Awaited::Read { .. }, Awaited::Read { .. }) => true,
            (Awaited::Trade { legs, .. }, Awaited::Trade { legs: logged, .. }) => {
                legs == logged && legs.spawned == logged.spawned
            }
            _ => false,
        };
        is_same_call && (self.letter, self.due_ms, self.is_rest) == (logged.letter, logged.due_ms, logged.is_rest)
    }
}

/// The tickets of the `logged` waits that have ended or changed, and the `live` waits that stand for none of the others. Both lists
/// are in the order of their tickets.
fn changes(logged: &[Wait], live: &[Wait]) -> (Vec<Ticket>, Vec<Wait>) {
    let (mut ended, mut begun, mut live) = (Vec::new(), Vec::new(), live.iter().peekable());
    for old in logged {
        begun.extend(std::iter::from_fn(|| live.next_if(|wait| wait.ticket < old.ticket)).cloned());
        if live.next_if(|wait| wait.ticket == old.ticket && wait.is_logged_as(old)).is_none() {
            ended.push(old.ticket);
        }
    }
    begun.extend(live.cloned());
    (ended, begun)
}

/// Moves the waits for these calls to the end, with the first call's last. Taking them in that order then moves no others.
fn put_last(waits: &mut Vec<Wait>, tickets: Vec<Ticket>) {
    if tickets.len() > FEW_TURNS {
        let places = Map::from_iter(tickets.into_iter().zip(0_usize..));
        let mut last = Vec::from_iter(waits.extract_if(.., |wait| places.contains_key(&wait.ticket)));
        last.sort_by_cached_key(|wait| Reverse(places[&wait.ticket]));
        waits.append(&mut last);
    }
}

impl Handler {
    /// Whether an earlier turn of this piece has been admitted to wait, and this one has begun nothing but letters.
    #[inline]
    pub(super) fn is_admitted(&self) -> bool {
        matches!(self.logged, Logged::Behind(_)) && self.progress.waits.last().is_some_and(|it| it.letter.is_some())
    }
}

impl Owner {
    /// Whether a turn that has ended in a wait may leave its record to `answer_calls`, which is sure to follow.
    #[inline]
    pub(super) fn may_log_later(&self, handler: &Handler) -> bool {
        self.running.handlers.fanning_in == Some(handler.id) && handler.logged.notes() > 0
    }

    /// Whether a turn has only taken its receipt, so that its handler may keep the claim that it has. The last turn of a piece is
    /// always judged, since that claim could by then be smaller.
    #[inline]
    pub(super) fn is_idle_turn(&self, handler: &Handler, end: &TurnEnd, actions: &Actions) -> bool {
        let TurnEnd::Suspended { handler: frame, patch } = end else { return false };
        let next = || self.schedule.queues.all[self.queue_of_handler(handler)].resumes.front();
        handler.is_admitted()
            && handler.progress.waits.last().is_some_and(|wait| !wait.is_rest)
            && next().is_some_and(|(id, _)| *id == handler.id)
            && (!patch.has_fields() && actions.first_ticket == Ticket::MAX)
            && (!actions.has_looked && !actions.has_read_offers && frame.looks() == Looks::default())
    }

    /// Gives a handler with several waits one answer, and then the receipts that are next in its queue.
    #[inline(never)]
    pub(super) fn answer_calls(&mut self, handler: &mut Handler, first: Ticket, engine: &mut Engine, cx: &mut Context) {
        let (queue, logged_before) = (self.queue_of_handler(handler), self.books.unsaved_bytes());
        let outer = self.running.handlers.fanning_in.replace(handler.id);
        let next = self.schedule.queues.all[queue].resumes.iter().take_while(|(id, _)| *id == handler.id);
        let tickets = Vec::from_iter([first].into_iter().chain(next.map(|(_, ticket)| *ticket).take(PIECE_TURNS - 1)));
        put_last(&mut handler.progress.waits, tickets);
        self.answer_call(handler, first, engine, cx);
        let mut turns = 1;
        while matches!((handler.logged, &handler.blocked), (Logged::Behind(_), Blocked::Answer))
            && turns < PIECE_TURNS
            && self.running.handlers.cost + self.schedule.queues.charged < QUANTUM
            && self.books.unsaved_bytes() < logged_before + PIECE_BYTES
            && let Some(&(id, ticket)) = self.schedule.queues.all[queue].resumes.front()
            && id == handler.id
            && handler.wait(ticket).is_some_and(|wait| wait.has_good_receipt())
            && !self.waits_for_turn(handler)
        {
            self.schedule.queues.all[queue].resumes.pop_front();
            self.schedule.queues.charge(TURN_COST);
            cx.link.witness.note_path(FastPath::FurtherReceipt);
            self.answer_call(handler, ticket, engine, cx);
            turns += 1;
        }
        self.running.handlers.fanning_in = outer;
        handler.progress.waits.sort_by_key(|wait| wait.ticket);
        if let Logged::Behind(_) = handler.logged {
            // A receipt's turn that does not stand is logged by `log_opening`, with all the turns before it.
            debug_assert!(matches!(handler.blocked, Blocked::Answer));
            if turns > 1 {
                self.regroup(handler, cx);
            }
            self.log_changes(handler, cx);
            self.books.rest_on(handler.rests_on.get());
        }
        handler.shed_frame_if_short(cx);
    }

    /// Logs the turns of a handler that the log already has.
    fn log_changes(&mut self, handler: &mut Handler, cx: &mut Context) {
        let saved = &self.books.handlers.get(&handler.id).expect("it is durable").progress;
        if !saved.waits.is_sorted_by_key(|wait| wait.ticket) {
            return self.log_turns(handler, handler.progress.clone(), cx);
        }
        let (ended, mut begun) = changes(&saved.waits, &handler.progress.waits);
        begun.iter_mut().filter(|wait| has_large_receipt(wait)).for_each(Wait::forget_receipt);
        let keeps_claim = saved.claim == handler.progress.claim;

        let waits = std::mem::take(&mut handler.progress.waits);
        let mut progress = Progress { waits: begun, ..handler.progress.clone() };
        handler.progress.waits = waits;
        progress.claim.take_if(|_| keeps_claim);
        let progress = self.with_ties(handler, progress);
        let notes = Bytes::copy_from_slice(&handler.notes[handler.logged.notes()..]);
        handler.logged = Logged::UpTo(handler.notes.len());
        cx.link.witness.note_path(FastPath::ChangedWaits);
        self.record(
            Effect::GoOn(Box::new(LaterTurns { handler: handler.id, notes, ended, keeps_claim, progress })),
            cx,
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_logged_waits_and_their_changes_make_the_live_ones() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut any = || {
                let wait = |ticket| random.bool().then(|| Wait::new(ticket, random.u64(..2), Awaited::Sleep));
                Vec::from_iter((0..12).filter_map(wait))
            };
            let (logged, live) = (any(), any());
            let (ended, begun) = changes(&logged, &live);
            let row = |wait: &Wait| (wait.ticket, wait.due_ms);
            assert!(begun.iter().all(|wait| !logged.iter().any(|old| row(old) == row(wait))));
            let mut made =
                Vec::from_iter(logged.iter().filter(|it| !ended.contains(&it.ticket)).chain(&begun).map(row));
            made.sort_unstable();
            assert_eq!(made, Vec::from_iter(live.iter().map(row)));
        }
    }
}
