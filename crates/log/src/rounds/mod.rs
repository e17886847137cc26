//! Rounds: what a node says to a peer for all the groups in which it leads and that peer follows as usual.
//!
//! An owner's node sends each peer a *series* of numbered rounds. A group *joins* the series once that follower has been sent its whole
//! log. From then on each of its entries is a part of a round, and one `Synced` answers all parts of all rounds so far, once they are
//! on disk. The same answer echoes the round's stamp, and so confirms every group in the series and renews its lease. A group that has
//! nothing to say is not named at all.
//!
//! That rests on one rule. **An answer speaks for every group that has joined, unless it lists the group as having left.** A follower
//! leaves as soon as it no longer follows that owner in that term, and takes the series' promise with it. Every answer lists it until
//! the owner's own `Leave` has come.
//!
//! A series knows only the usual case. Whatever else happens, a group leaves it and goes on with appends and heartbeats of its own,
//! which raft-rs judges: after a new term, a change of members, or a gap in the numbers. An answer that casts doubt on the clocks is
//! shown to every group before it counts.

mod incoming;
mod outgoing;
mod pace;

pub use incoming::{Arrival, Incoming};
pub use outgoing::{Outgoing, Vouching};

use crate::{
    Census,
    links::Links,
    message::{Body, Item, Part},
    timing::TICK,
};
use lanternfall_model::{Micros, NodeId, ShardId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Rounds {
    outgoing: BTreeMap<NodeId, Outgoing>,
    pub incoming: BTreeMap<NodeId, Incoming>,
    last_series: u64,
    /// No short lease needs a heartbeat before this.
    pub heartbeat_at: Option<Micros>,
    /// Whether any series may have a round or an answer to send.
    pub has_unsealed: bool,
    /// How many answers have counted. What was worked out from them holds until it changes.
    pub answers: u64,
    /// The newest stamp that any follower has echoed, in a series or not.
    pub newest_echo: Micros,
    pub census: Census,
}

/// A round or an answer belongs to no group.
fn send(links: &mut Links, to: NodeId, body: Body) {
    links.send(to, Item { shard: 0, from: 0, to: 0, body });
}

impl Rounds {
    pub fn to(&self, node: NodeId) -> Option<&Outgoing> {
        self.outgoing.get(&node)
    }

    pub fn all_outgoing(&self) -> impl Iterator<Item = (NodeId, &Outgoing)> {
        self.outgoing.iter().map(|(node, series)| (*node, series))
    }

    pub fn to_mut(&mut self, node: NodeId) -> Option<&mut Outgoing> {
        self.outgoing.get_mut(&node)
    }

    /// The series to a peer that has echoed `stamp`. It begins if there is none.
    pub fn begin(&mut self, now: Micros, node: NodeId, stamp: Micros) -> &mut Outgoing {
        self.outgoing.entry(node).or_insert_with(|| {
            // A guest that is set back with its memory would repeat a mere count.
            self.last_series = now.max(self.last_series + 1);
            Outgoing::new(self.last_series, now, stamp)
        })
    }

    /// Adds to the open round, and gives its number. The answer to that round will show `index` to be on the peer's disk.
    pub fn add(&mut self, links: &mut Links, now: Micros, to: NodeId, part: Part, index: u64) -> u64 {
        let series = self.outgoing.get_mut(&to).expect("a group leaves before its series ends");
        if series.is_full_for(&part) {
            series.close(now).into_iter().for_each(|round| send(links, to, Body::Round(round)));
        }
        self.has_unsealed = true;
        series.add(part, index)
    }

    /// Has the peer echo this step's round without waiting for its disk.
    pub fn ask_for_echo(&mut self, to: NodeId) {
        self.outgoing.get_mut(&to).into_iter().for_each(Outgoing::ask_for_echo);
        self.has_unsealed = true;
    }

    pub fn leave(&mut self, to: NodeId, shard: ShardId) {
        self.outgoing.get_mut(&to).into_iter().for_each(|series| series.leave(shard));
        self.has_unsealed = true;
    }

    /// Sends the open round now, so that what is sent next follows it.
    pub fn close(&mut self, links: &mut Links, now: Micros, to: NodeId) {
        if let Some(round) = self.outgoing.get_mut(&to).and_then(|series| series.close(now)) {
            send(links, to, Body::Round(round));
        }
    }

    /// Every group must have left it.
    pub fn end(&mut self, links: &mut Links, now: Micros, to: NodeId) {
        self.close(links, now, to);
        self.outgoing.remove(&to);
    }

    /// Asks for the echoes that leases need, and forgets the series that are over.
    pub fn tick(&mut self, now: Micros) {
        self.outgoing.retain(|_, series| !series.is_over(now));
        self.incoming.retain(|_, series| !series.members.is_empty() || now < series.heard_at + 100 * TICK);
        self.outgoing.values_mut().for_each(|series| series.tick(now));
        self.has_unsealed = true;
    }

    pub fn is_due_for_sealing(&self, now: Micros) -> bool {
        self.has_unsealed || self.heartbeat_at.is_some_and(|at| now >= at)
    }

    /// When the groups of some silent owner must next be woken.
    pub fn deadline(&self) -> Micros {
        self.incoming.values().filter_map(Incoming::wakes_at).min().unwrap_or(Micros::MAX)
    }

    /// Takes the frame that holds all that has been logged so far, and the last that is durable. Every group must have been flushed.
    pub fn seal(&mut self, links: &mut Links, now: Micros, latest_frame: u64, durable_frame: u64) {
        (self.has_unsealed, self.heartbeat_at) = (false, None);
        for (&to, series) in &mut self.outgoing {
            series.keep_short_lease(now);
            series.close(now).into_iter().for_each(|round| send(links, to, Body::Round(round)));
            self.heartbeat_at = self.heartbeat_at.into_iter().chain(series.heartbeat_at()).min();
        }
        for (&to, series) in &mut self.incoming {
            series.note_frames(latest_frame, durable_frame);
            series.answer(now).into_iter().for_each(|synced| send(links, to, Body::Synced(synced)));
        }
    }
}
