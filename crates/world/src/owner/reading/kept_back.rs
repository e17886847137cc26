//! Views that are kept back from followers and streams until a trade has its verdict. `books/doubts.rs` says which.
//!
//! The verdict marks the object again, and that nearly always ends the wait. A *review* deals with the rest. It tells the readers
//! of a view that is overdue, and closes an object to new holds if its trades overlap without end.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::books::Books;
use lanternfall_model::{MS, Map, Micros, Name, SECOND};

const REVIEW_INTERVAL: Micros = 50 * MS;
/// How long a view or an emit may be kept back with no word to its reader. It is more than a failover takes.
pub const PATIENCE: Micros = SECOND;
const REMINDER_INTERVAL: Micros = 3 * SECOND;
const CLOSES_AFTER: Micros = 250 * MS;

#[inline]
pub fn must_keep_back(id: &Name, books: &Books) -> bool {
    books.doubts.is_overtaken(id, books.saved_row(id))
}

struct Wait {
    since: Micros,
    tells_at: Micros,
}

/// The objects whose newest views some reader has not been shown.
#[derive(Default)]
pub struct KeptBack(Map<Name, Wait>);

impl KeptBack {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, id: &Name, now: Micros) {
        self.0.entry(id.clone()).or_insert(Wait { since: now, tells_at: now + PATIENCE });
    }

    #[inline]
    pub fn remove(&mut self, id: &Name) {
        if !self.0.is_empty() {
            self.0.remove(id);
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&Name) -> bool) {
        self.0.retain(|id, _| is_wanted(id));
    }

    pub fn since(&self, id: &Name) -> Option<Micros> {
        self.0.get(id).map(|wait| wait.since)
    }

    pub fn has_overdue(&self, now: Micros) -> bool {
        self.0.values().any(|wait| now >= wait.since + PATIENCE)
    }

    /// Returns the objects whose readers must now be told, and adds those that have waited long enough to be closed.
    pub fn review(&mut self, now: Micros, slow: &mut Vec<Name>) -> Vec<Name> {
        let mut overdue = Vec::new();
        for (id, wait) in self.0.iter_mut().filter(|(_, wait)| now >= wait.since + CLOSES_AFTER) {
            slow.push(id.clone());
            if now >= wait.tells_at {
                wait.tells_at = now + REMINDER_INTERVAL;
                overdue.push(id.clone());
            }
        }
        overdue
    }
}

#[derive(Default)]
pub struct Reviews {
    next: Micros,
    /// The objects that the last review found slow, each with its oldest hold. Each counts as a read among the doubts.
    slow: Map<Name, u64>,
}

impl Owner {
    pub(in crate::owner) fn next_review_of_readers(&self) -> Option<Micros> {
        (self.readers.has_waits() || !self.readers.reviews.slow.is_empty()).then_some(self.readers.reviews.next)
    }

    pub(in crate::owner) fn review_readers(&mut self, cx: &mut Context) {
        let (now, mut slow) = (cx.link.now, Vec::new());
        self.readers.reviews.next = now + REVIEW_INTERVAL;
        self.readers.review(&mut slow, &self.books, &mut cx.link);
        let with_oldest_hold = |id: Name| self.books.saved_row(&id).holds.first().map(|hold| (id, hold.number));
        let slow = Map::from_iter(slow.into_iter().filter_map(with_oldest_hold));
        for (id, oldest) in &slow {
            match self.readers.reviews.slow.remove(id) {
                None => self.books.doubts.begin_read(id),
                // Only while verdicts come. One that needs a failed server must not stop the object's other trades.
                Some(earlier) if earlier != *oldest => self.books.doubts.close(id, now),
                Some(_) => {}
            }
        }
        for id in std::mem::replace(&mut self.readers.reviews.slow, slow).keys() {
            self.books.doubts.end_read(id);
        }
    }
}
