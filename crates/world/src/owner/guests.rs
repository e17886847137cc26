//! Requests for one creator's objects from other creators and their scripts.
//!
//! They wait apart from the host's own work, in a line for each guest, so a flood fills only its sender's line.

use super::queue::{Caller, Job};
use lanternfall_model::{Map, Name, Role};
use std::collections::VecDeque;

const LINE_LENGTH: usize = 8_192;

#[derive(Default)]
pub struct Guests {
    lines: Map<Name, VecDeque<Job>>,
    /// Those who have a line, in the order of their turns.
    turns: VecDeque<Name>,
}

impl Caller {
    /// The creator who asks. Operators and game servers are no one's guests.
    #[inline]
    pub fn creator(&self) -> Option<&Name> {
        match self {
            Caller::Client(holder, _) => (holder.role == Role::Creator).then_some(&holder.name),
            Caller::Script { sender, .. } => Some(&sender.creator),
        }
    }
}

impl Guests {
    pub fn len(&self) -> usize {
        self.lines.values().map(VecDeque::len).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn has_room(&self, guest: &Name) -> bool {
        self.lines.get(guest).is_none_or(|line| line.len() < LINE_LENGTH)
    }

    /// The guest's line, for adding to.
    pub fn line(&mut self, guest: Name) -> &mut VecDeque<Job> {
        self.lines.entry(guest).or_insert_with_key(|guest| {
            self.turns.push_back(guest.clone());
            VecDeque::new()
        })
    }

    pub fn pop(&mut self) -> Option<Job> {
        let guest = self.turns.pop_front()?;
        let line = self.lines.get_mut(&guest).expect("a turn goes with its line");
        let job = line.pop_front();
        if line.is_empty() {
            self.lines.remove(&guest);
        } else {
            self.turns.push_back(guest);
        }
        job
    }
}
