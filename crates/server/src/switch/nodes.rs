//! The connections of the machine's own nodes.

use crate::net::{Pool, Stream, StreamId, TRUSTED_FRAME_BYTES};
use lanternfall_grid::Switch;
use lanternfall_model::{MS, Map, Micros, NodeId};

/// A batch that has not passed in this long is stuck behind a paused node.
const PASSING_TIME: Micros = 20 * MS;

pub struct Attached {
    node: NodeId,
    active_at: Micros,
}

#[derive(Default)]
pub struct Nodes {
    pub pool: Pool<Attached>,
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
        if let Some(earlier) = self.streams.insert(node, self.pool.insert(stream, Attached { node, active_at: now })) {
            self.pool.remove(earlier);
        }
        grid.attach(now, node);
    }

    pub fn deliver(&mut self, now: Micros, grid: &mut Switch) {
        for id in self.pool.take_stirred() {
            let Some(member) = self.pool.get(id) else { continue };
            let node = member.tag.node;
            member.tag.active_at = now;
            member.stream.take_frames(TRUSTED_FRAME_BYTES, |batch| grid.handle_commands(now, node, batch));
            if let Some(reason) = &member.stream.failure {
                tracing::info!(node, reason, "node left");
                self.pool.remove(id);
                self.streams.remove(&node);
                grid.detach(now, node);
            }
        }
    }

    /// Whether a batch is half way through some node's socket, in either direction.
    pub fn is_passing_batch(&self, now: Micros) -> bool {
        let mut active = self.pool.iter().filter(|(_, member)| now < member.tag.active_at + PASSING_TIME);
        active.any(|(_, member)| member.stream.has_untaken_input() || member.stream.has_output())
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
