//! What other shards have said of the writes and calls that wait there. `front::queued` is the other end.

use crate::owner::letters::refused::Way;
use crate::{Letter, Queued};
use lanternfall_model::Map;

#[derive(Clone, Copy, Default)]
pub struct Word {
    /// When its line last moved.
    pub moved_ms: u64,
    /// When it was first said to wait for room.
    pub short_since_ms: Option<u64>,
}

impl Word {
    /// Says whether the line has moved since the last word.
    pub fn hear(&mut self, Queued { age_ms, lacks_room }: Queued, now_ms: u64) -> bool {
        let before_ms = self.moved_ms;
        self.moved_ms = before_ms.max(now_ms.saturating_sub(age_ms));
        self.short_since_ms = self.short_since_ms.or(lacks_room.then_some(now_ms));
        self.moved_ms > before_ms
    }
}

#[derive(Default)]
pub struct Words {
    by_letter: Map<u64, Word>,
    /// The last letter of each way that waits for room.
    short: Map<Way, u64>,
    has_news: bool,
}

fn way_of(letter: &Letter) -> Way {
    (letter.sender.object.clone(), letter.to.clone())
}

impl Words {
    pub fn of(&self, letter: u64) -> Option<Word> {
        self.by_letter.get(&letter).copied()
    }

    #[inline]
    pub fn has_short_ways(&self) -> bool {
        !self.short.is_empty()
    }

    pub fn last_short_of(&self, way: &Way) -> Option<u64> {
        self.short.get(way).copied()
    }

    /// Whether a line has moved since this was last asked.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// A knock's line has.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn note(&mut self, number: u64, letter: &Letter, queued: Queued, now_ms: u64) {
        self.has_news |= self.by_letter.entry(number).or_default().hear(queued, now_ms);
        if queued.lacks_room {
            let last = self.short.entry(way_of(letter)).or_default();
            *last = number.max(*last);
        }
    }

    /// The letter is leaving the outbox.
    #[inline]
    pub fn forget(&mut self, number: u64, letter: &Letter) {
        if self.by_letter.remove(&number).is_some() && self.last_short_of(&way_of(letter)) == Some(number) {
            self.short.remove(&way_of(letter));
        }
    }
}
