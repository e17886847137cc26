//! The letters of one session that have found no room, by number. The letters themselves stay in their outbox.
//!
//! A receiver *defers* such a letter, and goes on with the rest of its channel. So a letter waits only for the queue that it
//! needs, and for the earlier letters between the same two objects. The receiver alone keeps that order, and names the letters
//! that it wants again, so those may come late, twice or never. A new owner knows of none, and gets the whole channel again.

use crate::Letter;
use lanternfall_model::{Map, Name, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// What a letter waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    Memory,
    /// Room in the queue at this position, which is that of its object's creator.
    Room(Option<usize>),
    /// Room in this shard's own outbox, to be passed on to that shard.
    Outbox(ShardId),
}

/// Letters that will find room at the same time, and so take it oldest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    lack: Lack,
    /// A handler waits for these, or for a letter behind them.
    is_awaited: bool,
}

/// The sends from one object to another, or else its writes and calls.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Flow {
    from: Name,
    to: Name,
    is_of_sends: bool,
}

impl Flow {
    fn beside(letter: &Letter, is_of_sends: bool) -> Flow {
        Flow { from: letter.sender.object.clone(), to: letter.to.clone(), is_of_sends }
    }
}

#[derive(Default)]
pub struct Deferred {
    letters: BTreeMap<u64, (Line, Flow)>,
    lines: BTreeMap<Line, BTreeSet<u64>>,
    flows: Map<Flow, BTreeSet<u64>>,
    /// The lines take turns to be named first.
    askings: usize,
}

impl Deferred {
    pub fn len(&self) -> usize {
        self.letters.len()
    }

    pub fn has(&self, number: u64) -> bool {
        self.letters.contains_key(&number)
    }

    pub fn is_awaited(&self, number: u64) -> bool {
        self.letters.get(&number).is_some_and(|(line, _)| line.is_awaited)
    }

    /// Those that are no plain sends.
    pub fn calls(&self) -> impl Iterator<Item = u64> {
        self.letters.iter().filter(|(_, (_, flow))| !flow.is_of_sends).map(|(number, _)| *number)
    }

    fn before(&self, number: u64, flow: &Flow) -> impl DoubleEndedIterator<Item = u64> + use<'_> {
        self.flows.get(flow).into_iter().flat_map(move |numbers| numbers.range(..number)).copied()
    }

    /// What the last letter lacks that this one must follow. A call back follows no sends, which may be waiting for its caller.
    pub fn lack_ahead(&self, number: u64, letter: &Letter, is_call_back: bool) -> Option<Lack> {
        let last = |is_of_sends| self.before(number, &Flow::beside(letter, is_of_sends)).next_back();
        let ahead = last(false).max(last(true).filter(|_| !is_call_back))?;
        Some(self.letters[&ahead].0.lack)
    }

    /// Whether an older send has the first claim to this room.
    pub fn has_older_send(&self, number: u64, lack: Lack) -> bool {
        self.lines.get(&Line { lack, is_awaited: false }).is_some_and(|line| line.first() < Some(&number))
    }

    /// A write or call makes the sends ahead of it awaited, unless they are more than `sends_max`, and so a flood.
    pub fn insert(&mut self, number: u64, letter: &Letter, lack: Lack, sends_max: usize) {
        let (is_send, mut is_awaited) = (letter.waiter.is_none(), self.is_awaited(number));
        if !is_send && !is_awaited {
            let sends = Flow::beside(letter, true);
            let unawaited = self.before(number, &sends).rev().take_while(|send| !self.is_awaited(*send));
            let unawaited = Vec::from_iter(unawaited.take(sends_max + 1));
            is_awaited = unawaited.len() <= sends_max;
            for send in unawaited.into_iter().filter(|_| is_awaited) {
                self.place(send, Line { is_awaited, ..self.letters[&send].0 }, sends.clone());
            }
        }
        self.place(number, Line { lack, is_awaited }, Flow::beside(letter, is_send));
    }

    fn place(&mut self, number: u64, line: Line, flow: Flow) {
        self.remove(number);
        self.lines.entry(line).or_default().insert(number);
        self.flows.entry(flow.clone()).or_default().insert(number);
        self.letters.insert(number, (line, flow));
    }

    pub fn remove(&mut self, number: u64) {
        let Some((line, flow)) = self.letters.remove(&number) else { return };
        let in_line = self.lines.get_mut(&line).expect("each letter is in its line");
        in_line.remove(&number);
        if in_line.is_empty() {
            self.lines.remove(&line);
        }
        let in_flow = self.flows.get_mut(&flow).expect("each letter is in its flow");
        in_flow.remove(&number);
        if in_flow.is_empty() {
            self.flows.remove(&flow);
        }
    }

    pub fn remove_below(&mut self, heard: u64) {
        while let Some((&number, _)) = self.letters.first_key_value().filter(|(number, _)| **number < heard) {
            self.remove(number);
        }
    }

    /// The oldest of each line in turn, so that a sender which sends only the first few is fair to all lines too.
    pub fn next_wanted(&mut self, most: usize) -> Vec<u64> {
        let (mut lines, mut wanted) = (Vec::from_iter(self.lines.values().map(BTreeSet::iter)), Vec::new());
        self.askings += 1;
        lines.rotate_left(self.askings % self.lines.len().max(1));
        while wanted.len() < most.min(self.len()) {
            wanted.extend(lines.iter_mut().filter_map(Iterator::next));
        }
        wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sender;
    use lanternfall_model::protocol::Op;

    const FULL: Lack = Lack::Room(Some(0));

    fn send(to: &str) -> Letter {
        let (object, creator) = ("town:a".into(), "ann".into());
        let sender = Sender::of_send(object, creator);
        Letter { session: 1, sender, to: to.into(), op: Op::Absence, key: None, waiter: None }
    }

    fn call(to: &str) -> Letter {
        Letter { waiter: Some((1, 0)), ..send(to) }
    }

    #[test]
    fn a_letter_waits_only_behind_earlier_ones_to_its_own_object() {
        let mut deferred = Deferred::default();
        deferred.insert(5, &send("b"), FULL, 2);
        assert_eq!(deferred.lack_ahead(6, &call("b"), false), Some(FULL));
        assert_eq!(deferred.lack_ahead(4, &call("b"), false), None);
        assert_eq!(deferred.lack_ahead(6, &call("c"), false), None);
        deferred.remove_below(6);
        assert_eq!(deferred.lack_ahead(6, &call("b"), false), None);
    }

    #[test]
    fn a_call_back_passes_sends_but_no_call() {
        let mut deferred = Deferred::default();
        deferred.insert(1, &send("b"), FULL, 2);
        assert_eq!(deferred.lack_ahead(3, &call("b"), true), None);
        deferred.insert(2, &call("b"), Lack::Memory, 2);
        assert_eq!(deferred.lack_ahead(3, &call("b"), true), Some(Lack::Memory));
    }

    #[test]
    fn a_call_makes_the_sends_ahead_of_it_awaited_unless_they_are_a_flood() {
        for (sends, is_awaited) in [(2, true), (3, false)] {
            let mut deferred = Deferred::default();
            (1..=sends).for_each(|number| deferred.insert(number, &send("b"), FULL, 2));
            deferred.insert(9, &call("b"), FULL, 2);
            assert_eq!([1, sends, 9].map(|number| deferred.is_awaited(number)), [is_awaited; 3]);
        }
    }
}
