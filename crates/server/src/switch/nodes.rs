//! The connections of the machine's own nodes.

use crate::net::{Pool, Stream, StreamId, TRUSTED_FRAME_BYTES};
use lanternfall_grid::Switch;
use lanternfall_model::{Map, Micros, NodeId};
use rustix::event::{PollFd, PollFlags};

#[derive(Default)]
pub struct Nodes {
    pub pool: Pool<NodeId>,
    streams: Map<NodeId, StreamId>,
    has_sent: bool,
}

impl Nodes {
    pub fn count(&self) -> usize {
        self.streams.len()
    }

    /// The node has given up any earlier connection, so what is left in that must not follow the reset.
    pub fn adopt(&mut self, now: Micros, stream: Stream, node: NodeId, grid: &mut Switch) {
        tracing::info!(node, "node attached");
        if let Some(earlier) = self.streams.insert(node, self.pool.insert(stream, node)) {
            self.pool.remove(earlier);
        }
        grid.attach(now, node);
    }

    pub fn deliver(&mut self, now: Micros, grid: &mut Switch) {
        for id in self.pool.take_stirred() {
            let Some(member) = self.pool.get(id) else { continue };
            let node = member.tag;
            member.stream.take_frames(TRUSTED_FRAME_BYTES, |batch| grid.handle_commands(now, node, batch));
            if let Some(reason) = &member.stream.failure {
                tracing::info!(node, reason, "node left");
                self.pool.remove(id);
                self.streams.remove(&node);
                grid.detach(now, node);
            }
        }
    }

    /// For `net::sleep`. While one node is `awaited`, the others' answers can wait for it, which saves a wake-up for each.
    pub fn files(&self, awaited: Option<NodeId>) -> impl Iterator<Item = PollFd<'_>> {
        self.pool.iter().filter_map(move |(_, member)| {
            let mut flags = PollFlags::empty();
            flags.set(PollFlags::IN, awaited.is_none_or(|node| node == member.tag));
            flags.set(PollFlags::OUT, member.stream.has_output());
            (!flags.is_empty()).then(|| PollFd::new(member.stream.socket(), flags))
        })
    }

    pub fn has_room(&self, node: NodeId) -> bool {
        self.streams.get(&node).is_some_and(|id| self.pool.has_room(*id))
    }

    pub fn send(&mut self, node: NodeId, batch: &[u8]) {
        self.pool.send(self.streams[&node], batch);
        self.has_sent = true;
    }

    pub fn take_has_sent(&mut self) -> bool {
        std::mem::take(&mut self.has_sent)
    }
}
