//! How much of what this node has sent its peers have yet to read.
//!
//! The grid takes whatever it is given, and resets a channel that keeps too much. Then all of it is sent again. So the
//! senders of large letters and views ask here first, and keep them where they already are until there is room.
//!
//! A *way* is one class of frames to one node. Its large frames are followed by a `Mark`, which that node answers once it
//! has read so far. A way may hold no more than all ways have free, so a failed node's holds up no other.

use crate::pool::{Charge, Pool};
use lanternfall_grid::Class;
use lanternfall_model::limits::{Capacities, LARGE_BYTES};
use lanternfall_model::{Map, Micros, NodeId, SECOND};
use std::collections::VecDeque;

/// The grid has given the frames up by then, or the mark's answer was lost.
const MARK_LIFE: Micros = SECOND;
const MARKS_PER_WINDOW: usize = 128;

type Way = (NodeId, Class);

struct Mark {
    number: u64,
    way: Way,
    sent_at: Micros,
    _charge: Charge,
}

#[derive(Default)]
pub struct Transit {
    unmarked: Map<Way, usize>,
    /// The ways that are due a mark at the end of this step.
    due: Vec<Way>,
    unanswered: VecDeque<Mark>,
    unread: Pool,
    last_mark: u64,
}

fn group_of((node, class): Way) -> u64 {
    u64::from(node) << 2 | class as u64
}

impl Transit {
    #[inline]
    pub fn note_frame(&mut self, way: Way, bytes: usize, most: &Capacities) {
        if bytes < LARGE_BYTES || !matches!(way.1, Class::Streams | Class::Requests) {
            return;
        }
        let (unmarked, mark_bytes) = (self.unmarked.entry(way).or_default(), most.transit_bytes() / MARKS_PER_WINDOW);
        if *unmarked <= mark_bytes && *unmarked + bytes > mark_bytes {
            self.due.push(way);
        }
        *unmarked += bytes;
    }

    /// Gives a mark that must follow this step's frames. Until then they do not count, so all shards find the same room.
    pub fn poll_mark(&mut self, now: Micros) -> Option<(Way, u64)> {
        while self.unanswered.pop_front_if(|mark| now >= mark.sent_at + MARK_LIFE).is_some() {}
        let way = self.due.pop()?;
        let _charge = self.unread.charge(group_of(way), self.unmarked.remove(&way).unwrap_or(0));
        self.last_mark += 1;
        self.unanswered.push_back(Mark { number: self.last_mark, way, sent_at: now, _charge });
        Some((way, self.last_mark))
    }

    pub fn handle_read(&mut self, way: Way, number: u64) {
        self.unanswered.retain(|mark| mark.way != way || mark.number > number);
    }

    /// Whether large letters or views must wait.
    #[inline]
    pub fn is_full(&self, way: Way, most: &Capacities) -> bool {
        !self.unanswered.is_empty()
            && self.unread.held_by(group_of(way)) > 0
            && !self.unread.has_room(&group_of(way).into(), 0, most.transit_bytes())
    }

    /// When a way may have room again, though no answer has come.
    pub fn deadline(&self) -> Micros {
        self.unanswered.front().map_or(Micros::MAX, |mark| mark.sent_at + MARK_LIFE)
    }
}
