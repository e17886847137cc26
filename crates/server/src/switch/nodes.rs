//! The connections of the machine's own nodes.

use crate::net::{Pool, SPARE_BYTES, Stream, StreamId, TRUSTED_FRAME_BYTES};
use lanternfall_grid::Switch;
use lanternfall_model::{Error, Map, Micros, NodeId};
use rustix::event::{PollFd, PollFlags};

#[derive(Default)]
pub struct Nodes {
    pub pool: Pool<NodeId>,
    streams: Map<NodeId, StreamId>,
    pub host: Option<Host>,
}

/// The node on whose thread the switch runs, which needs no connection.
pub struct Host {
    pub node: NodeId,
    /// While one waits here, the rest waits in the grid, which has a bound.
    pub batch: Vec<u8>,
}

impl Host {
    pub fn take_batch(&mut self, receive: impl FnOnce(&[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let outcome = receive(&self.batch);
        self.batch.clear();
        self.batch.shrink_to(SPARE_BYTES);
        outcome
    }
}

impl Nodes {
    pub fn count(&self) -> usize {
        self.streams.len() + usize::from(self.host.is_some())
    }

    pub fn is_host(&self, node: NodeId) -> bool {
        self.host.as_ref().is_some_and(|host| host.node == node)
    }

    pub fn adopt_host(&mut self, now: Micros, node: NodeId, grid: &mut Switch) {
        self.host = Some(Host { node, batch: Vec::new() });
        self.begin_afresh(now, node, grid);
    }

    pub fn adopt(&mut self, now: Micros, stream: Stream, node: NodeId, grid: &mut Switch) {
        self.begin_afresh(now, node, grid);
        self.streams.insert(node, self.pool.insert(stream, node));
    }

    /// The node has given up any earlier connection, so what is left in that must not follow the reset.
    fn begin_afresh(&mut self, now: Micros, node: NodeId, grid: &mut Switch) {
        tracing::info!(node, "node attached");
        if let Some(earlier) = self.streams.remove(&node) {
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
        match &self.host {
            Some(host) if host.node == node => host.batch.is_empty(),
            _ => self.streams.get(&node).is_some_and(|id| self.pool.has_room(*id)),
        }
    }

    pub fn send(&mut self, node: NodeId, batch: &[&[u8]]) {
        match &mut self.host {
            Some(host) if host.node == node => batch.iter().for_each(|slice| host.batch.extend_from_slice(slice)),
            _ => self.pool.send(self.streams[&node], batch),
        }
    }
}
