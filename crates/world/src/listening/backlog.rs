//! What one shard's listeners to a topic have yet to hear. They share one copy, and each has a cursor in it.

use super::{Position, Standing};
use crate::replica::longest;
use lanternfall_model::{Micros, Packed};
use std::collections::VecDeque;

/// Ten seconds of a topic at its highest rate.
const ENTRIES_MAX: usize = 1_000;

struct Entry {
    /// `None` is a gap.
    args: Option<Packed>,
    /// How many cursors have yet to pass it.
    unread: usize,
}

pub struct Cursor {
    /// The number of its listener's next entry.
    next: u64,
    /// Its listener must first hear of a gap of its own.
    pub has_missed: bool,
}

#[derive(Debug, PartialEq)]
pub enum Heard {
    Emit(Packed),
    Gap,
}

pub struct Backlog {
    /// That of the next emit, once the emitter's owner has answered.
    expected: Option<Position>,
    /// When it began, or took up its present spell. Only a later question's answer may bring another.
    since: Micros,
    entries: VecDeque<Entry>,
    first: u64,
    cursors: usize,
    bytes: usize,
}

fn bytes_of(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.args.as_ref().map_or(0, |args| args.bytes().len())
}

impl Backlog {
    pub fn new(now: Micros) -> Backlog {
        Backlog { expected: None, since: now, entries: VecDeque::new(), first: 0, cursors: 0, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether emits can reach it.
    pub fn is_open(&self) -> bool {
        self.expected.is_some()
    }

    /// It rises with each entry.
    pub fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    pub fn add_cursor(&mut self, has_missed: bool) -> Cursor {
        self.cursors += 1;
        Cursor { next: self.end(), has_missed }
    }

    pub fn remove_cursor(&mut self, mut cursor: Cursor) {
        while self.take(&mut cursor).is_some() {}
        self.cursors -= 1;
    }

    /// Takes the answer to a question that was asked at `asked`.
    pub fn handle_standing(&mut self, Standing { next, quiet }: Standing, asked: Micros, now: Micros) {
        let has_gap = match self.expected {
            Some(expected) if expected.spell == next.spell && expected.number >= next.number => return,
            Some(expected) if expected.spell == next.spell => true,
            _ if asked < self.since => return,
            Some(_) => true,
            None => quiet < longest(now - self.since),
        };
        if self.expected.is_none_or(|expected| expected.spell != next.spell) {
            self.since = now;
        }
        self.expected = Some(next);
        if has_gap {
            self.push(None);
        }
    }

    pub fn handle_emit(&mut self, position: Position, args: Option<Packed>) {
        let is_new = |expected: &Position| expected.spell == position.spell && expected.number <= position.number;
        let Some(expected) = self.expected.filter(is_new) else { return };
        if expected.number < position.number {
            self.push(None);
        }
        self.expected = Some(Position { number: position.number + 1, ..position });
        self.push(args);
    }

    fn push(&mut self, args: Option<Packed>) {
        let entry = Entry { args, unread: self.cursors };
        self.bytes += bytes_of(&entry);
        self.entries.push_back(entry);
        if self.entries.len() > ENTRIES_MAX {
            self.drop_first();
        }
    }

    fn drop_first(&mut self) {
        self.bytes -= bytes_of(&self.entries.pop_front().expect("the caller has seen it"));
        self.first += 1;
    }

    /// Drops the oldest entries, which leaves a gap for those who have not heard them.
    pub fn trim(&mut self, most_bytes: usize) {
        while self.bytes > most_bytes {
            self.drop_first();
        }
    }

    /// A gap lasts until the backlog is open, so no one is told of it before.
    pub fn has_news(&self, cursor: &Cursor) -> bool {
        cursor.next < self.end() || (cursor.has_missed && self.is_open())
    }

    /// Gaps that follow each other count as one.
    pub fn take(&mut self, cursor: &mut Cursor) -> Option<Heard> {
        let mut heard = (cursor.has_missed || cursor.next < self.first).then_some(Heard::Gap);
        *cursor = Cursor { next: cursor.next.max(self.first), has_missed: false };
        for entry in self.entries.range_mut((cursor.next - self.first) as usize..) {
            heard = match (&heard, &entry.args) {
                (None | Some(Heard::Gap), None) => Some(Heard::Gap),
                (None, Some(args)) => Some(Heard::Emit(args.clone())),
                _ => break,
            };
            (entry.unread, cursor.next) = (entry.unread - 1, cursor.next + 1);
        }
        while self.entries.front().is_some_and(|entry| entry.unread == 0) {
            self.drop_first();
        }
        heard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn standing(spell: u64, number: u64, quiet: Micros) -> Standing {
        Standing { next: Position { spell, number }, quiet }
    }

    fn emit(backlog: &mut Backlog, spell: u64, number: u64) {
        backlog.handle_emit(Position { spell, number }, Some(Packed::number(number as f64)));
    }

    /// A gap is `None`.
    fn hear_all(backlog: &mut Backlog, cursor: &mut Cursor) -> Vec<Option<u64>> {
        let number = |heard| if let Heard::Emit(args) = heard { args.to_json().as_u64() } else { None };
        std::iter::from_fn(|| backlog.take(cursor)).map(number).collect()
    }

    #[test]
    fn a_new_listener_is_told_of_a_gap_only_if_an_emit_may_have_passed_while_it_asked() {
        for (quiet, heard) in [(500, vec![None]), (2_000, vec![])] {
            let mut backlog = Backlog::new(1_000);
            let mut cursor = backlog.add_cursor(false);
            backlog.handle_standing(standing(1, 7, quiet), 1_000, 2_000);
            assert_eq!(hear_all(&mut backlog, &mut cursor), heard);
        }
    }

    #[test]
    fn lost_emits_are_gaps_and_late_copies_of_emits_and_answers_are_ignored() {
        let mut backlog = Backlog::new(0);
        let mut cursor = backlog.add_cursor(false);
        backlog.handle_standing(standing(1, 0, 99), 0, 1);
        [0, 2, 1, 2].into_iter().for_each(|number| emit(&mut backlog, 1, number));
        backlog.handle_standing(standing(1, 4, 0), 2, 3);
        assert_eq!(hear_all(&mut backlog, &mut cursor), [Some(0), None, Some(2), None]);
        backlog.handle_standing(standing(2, 0, 99), 4, 5);
        backlog.handle_standing(standing(1, 0, 99), 0, 6);
        [(1, 0), (2, 0)].into_iter().for_each(|(spell, number)| emit(&mut backlog, spell, number));
        assert_eq!(hear_all(&mut backlog, &mut cursor), [None, Some(0)]);
    }

    #[test]
    fn a_listener_that_falls_behind_loses_the_oldest_and_holds_up_no_other() {
        let mut backlog = Backlog::new(0);
        let [mut quick, mut slow, gone] = [(); 3].map(|()| backlog.add_cursor(false));
        backlog.handle_standing(standing(1, 0, 99), 0, 1);
        for number in 0..=ENTRIES_MAX as u64 {
            emit(&mut backlog, 1, number);
            assert_eq!(hear_all(&mut backlog, &mut quick), [Some(number)]);
        }
        assert_eq!(hear_all(&mut backlog, &mut slow)[..2], [None, Some(1)]);
        backlog.remove_cursor(gone);
        assert_eq!(backlog.bytes(), 0);
    }
}
