//! Keeps a client's events for one avatar in order, while their first turns run side by side.
//!
//! A turn that has paused with no changes holds no line in `order`, since most such turns end in order by themselves: two
//! purchases get their votes as they asked for them. One that would end ahead of an earlier one is undone, and runs after it.

use super::Owner;
use super::drafts::Obstacle;
use super::handlers::{Handler, Lived};
use super::waits::RUN_AGAIN;
use crate::context::Context;
use lanternfall_model::Map;
use std::collections::{VecDeque, hash_map::Entry};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The handlers whose first turns have begun and not ended, oldest first, by a hash of their client, object and avatar.
/// A collision only makes one wait.
#[derive(Default)]
pub struct Precedents(Map<u64, Open>);

/// Most have only a first, and so allocate nothing.
struct Open {
    first: u64,
    later: VecDeque<u64>,
}

#[inline]
fn sequence_of(handler: &Handler) -> Option<u64> {
    let (event, session) = (&handler.start.event, handler.session.filter(|_| handler.notes.is_empty())?);
    Some(xxh3_64_with_seed(event.object.as_bytes(), xxh3_64_with_seed(event.avatar.as_ref()?.as_bytes(), session)))
}

impl Precedents {
    /// A turn has paused, or is to run again. One that starts again after a sleep has long since had its place.
    #[inline]
    pub fn begin(&mut self, handler: &mut Handler) {
        let is_new = handler.runs == 0 && handler.draft.as_ref().is_none_or(|draft| draft.sequence.is_none());
        if let Some(sequence) = is_new.then(|| sequence_of(handler)).flatten() {
            let open = self.0.entry(sequence).and_modify(|open| open.later.push_back(handler.id));
            open.or_insert(Open { first: handler.id, later: VecDeque::new() });
            handler.draft.get_or_insert_default().sequence = Some(sequence);
        }
    }

    /// Whether a turn that has ended would pass an earlier event.
    #[inline]
    pub fn is_early(&self, handler: &Handler) -> bool {
        if self.0.is_empty() {
            return false;
        }
        let noted = handler.draft.as_ref().and_then(|draft| draft.sequence);
        let sequence = noted.or_else(|| (handler.runs == 0).then(|| sequence_of(handler)).flatten());
        sequence.and_then(|sequence| self.0.get(&sequence)).is_some_and(|open| open.first != handler.id)
    }
}

impl Owner {
    /// The turn has been undone. Its vote goes, since the earlier event may need those items.
    pub(super) fn wait_for_precedent(&mut self, handler: &mut Handler, cx: &mut Context) -> Lived {
        if let Err(error) = self.may_suspend(handler) {
            self.fail(handler, error, None, cx);
            return (false, 0);
        }
        self.drop_calls(handler, cx);
        self.handlers.precedents.begin(handler);
        self.leave_contest(handler, cx);
        handler.draft.get_or_insert_default().obstacle = Some(Obstacle::Precedent);
        (true, 0)
    }

    /// A handler's first turn is over.
    pub(super) fn end_precedent(&mut self, sequence: u64, id: u64) {
        let Entry::Occupied(mut entry) = self.handlers.precedents.0.entry(sequence) else { unreachable!("it began") };
        let Open { first, later } = entry.get_mut();
        if *first != id {
            later.remove(later.iter().position(|other| *other == id).expect("it began"));
            return;
        }
        let Some(next) = later.pop_front() else { return drop(entry.remove()) };
        *first = next;
        if self.handlers.by_id.get(&next).is_some_and(|it| it.obstacle() == Some(Obstacle::Precedent)) {
            self.wake(next, RUN_AGAIN);
        }
    }
}
