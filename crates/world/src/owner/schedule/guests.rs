//! Requests for one creator's objects from other creators and their scripts.
//!
//! They wait apart from the host's own work, in a line for each guest, so a flood fills only its sender's line.
//! A guest is in turn at only a few hosts at once, so a flood to thousands of them does not lengthen their round.

use crate::request::Job;
use lanternfall_model::{Map, Micros, Name};
use std::collections::VecDeque;

const HOSTS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Guests {
    lines: Map<Name, VecDeque<Job>>,
    /// Those who have a line and are not busy at other hosts, in the order of their turns.
    turns: VecDeque<Name>,
}

impl Guests {
    pub fn len(&self) -> usize {
        self.lines.values().map(VecDeque::len).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn has_room(&self, guest: &Name, line_length: usize) -> bool {
        self.lines.get(guest).is_none_or(|line| line.len() < line_length)
    }

    pub fn requests_if_late(&self, time: Micros) -> impl Iterator<Item = &Job> {
        self.lines.values().filter(move |line| line.front().is_some_and(|job| job.arrived <= time)).flatten()
    }

    pub fn has_line(&self, guest: &Name) -> bool {
        self.lines.contains_key(guest)
    }

    pub fn line(&mut self, guest: Name) -> &mut VecDeque<Job> {
        self.lines.entry(guest).or_default()
    }

    pub fn give_turn(&mut self, guest: Name) {
        self.turns.push_back(guest);
    }

    /// Uses up the next turn, and says whether that guest's line goes on.
    pub fn pop(&mut self) -> (Name, Job, bool) {
        let guest = self.turns.pop_front().expect("the caller saw a turn");
        let line = self.lines.get_mut(&guest).expect("a turn goes with its line");
        let (job, has_more) = (line.pop_front().expect("no line is empty"), !line.is_empty());
        if !has_more {
            self.lines.remove(&guest);
        }
        (guest, job, has_more)
    }
}

#[derive(Default)]
struct Visitor {
    turns: usize,
    /// The hosts at which it has a line but no turn.
    later: VecDeque<usize>,
}

/// Each guest's lines over the whole shard. A host is the position of its queue.
#[derive(Default)]
pub struct Visits(Map<Name, Visitor>);

impl Visits {
    /// Notes a new line, and says whether it has a turn at once.
    pub fn begin(&mut self, guest: &Name, host: usize) -> bool {
        let visitor = self.0.entry(guest.clone()).or_default();
        let is_free = visitor.turns < HOSTS_AT_ONCE;
        if is_free {
            visitor.turns += 1;
        } else {
            visitor.later.push_back(host);
        }
        is_free
    }

    /// The guest has used a turn, and may have more for that host. Returns the host at which its next turn is.
    pub fn move_on(&mut self, guest: &Name, again: Option<usize>) -> Option<usize> {
        let visitor = self.0.get_mut(guest).expect("it had a turn");
        visitor.later.extend(again);
        let next = visitor.later.pop_front();
        visitor.turns -= usize::from(next.is_none());
        if visitor.turns == 0 {
            self.0.remove(guest);
        }
        next
    }
}
