//! The first views that an owner owes, and the credit that lets them leave.
//!
//! They share their class with updates and watermarks, and after a takeover every node wants all of its views at once. So
//! subscribers pull them. The owner follows every few with a `Mark`, which the subscriber answers once it has read that
//! far. Only a little may be unanswered, for each subscriber and for all, and subscribers take turns.

use crate::context::Link;
use crate::{Feed, PeerMessage};
use lanternfall_model::{MS, Map, Micros, Name, NodeId, SECOND};
use std::collections::VecDeque;

/// A mark that is this old has a slow subscriber, which must not keep the others waiting.
const SHARED_TIME: Micros = 100 * MS;
/// After this long it counts for nothing, so that no loss can stop the views for good.
const MARK_LIFE: Micros = SECOND;
const RETRY_INTERVAL: Micros = 20 * MS;

/// What one subscriber is owed.
#[derive(Default)]
struct Line {
    ids: VecDeque<Name>,
    /// The revision of each that the subscriber holds. One that has waited long asks again, and is sent one view.
    held: Map<Name, Option<u64>>,
    unmarked_bytes: usize,
}

struct Mark {
    number: u64,
    node: NodeId,
    bytes: usize,
    sent_at: Micros,
}

#[derive(Default)]
pub struct FirstViews {
    lines: Map<NodeId, Line>,
    /// The subscribers that are owed any.
    turns: VecDeque<NodeId>,
    unanswered: VecDeque<Mark>,
    last_mark: u64,
    retry_at: Micros,
}

impl FirstViews {
    pub fn owe(&mut self, node: NodeId, id: Name, held: Option<u64>) {
        let line = self.lines.entry(node).or_default();
        if line.ids.is_empty() {
            self.turns.push_back(node);
            self.retry_at = 0;
        }
        if line.held.insert(id.clone(), held).is_none() {
            line.ids.push_back(id);
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.lines.remove(&node);
        self.turns.retain(|other| *other != node);
        self.handle_credit(node, u64::MAX);
    }

    pub fn handle_credit(&mut self, node: NodeId, mark: u64) {
        self.unanswered.retain(|it| it.node != node || it.number > mark);
        self.retry_at = 0;
    }

    /// `send` sends one view, if it is still wanted, and returns its size.
    pub fn flush(&mut self, link: &mut Link, mut send: impl FnMut(NodeId, &Name, Option<u64>, &mut Link) -> usize) {
        let (now, most) = (link.now, link.capacities.step_bytes);
        if now < self.deadline() {
            return;
        }
        self.unanswered.retain(|mark| now < mark.sent_at + MARK_LIFE);
        let recent = self.unanswered.iter().filter(|mark| now < mark.sent_at + SHARED_TIME);
        let (mut shared_bytes, mut passed_over) = (recent.map(|mark| mark.bytes).sum::<usize>(), 0);
        let (before, mark_bytes) = (shared_bytes, most.div_ceil(16));
        while shared_bytes < most && passed_over < self.turns.len() {
            let node = self.turns.pop_front().expect("some have not been passed over");
            let line = self.lines.get_mut(&node).expect("only a line has a turn");
            let own_bytes: usize = self.unanswered.iter().filter(|it| it.node == node).map(|it| it.bytes).sum();
            let has_credit = own_bytes < 4 * mark_bytes;
            while let Some(id) = line.ids.pop_front_if(|_| has_credit && line.unmarked_bytes < mark_bytes) {
                let bytes = send(node, &id, line.held.remove(&id).flatten(), link);
                (line.unmarked_bytes, shared_bytes) = (line.unmarked_bytes + bytes, shared_bytes + bytes);
            }
            if line.unmarked_bytes >= mark_bytes {
                self.last_mark += 1;
                let bytes = std::mem::take(&mut line.unmarked_bytes);
                self.unanswered.push_back(Mark { number: self.last_mark, node, bytes, sent_at: now });
                link.send(node, PeerMessage::Feed(Feed::Mark(self.last_mark)));
            }
            self.turns.extend((!line.ids.is_empty()).then_some(node));
            passed_over = if has_credit { 0 } else { passed_over + 1 };
        }
        self.retry_at = if shared_bytes > before { 0 } else { now + RETRY_INTERVAL };
    }

    pub fn deadline(&self) -> Micros {
        if self.turns.is_empty() { Micros::MAX } else { self.retry_at }
    }
}
