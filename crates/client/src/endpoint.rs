//! A session joined to its uplink, with no I/O and no clock. The tokio client and the simulator both drive it.
//!
//! The session takes a step only when the uplink may send. So a call waits once, in its lane, where it joins the
//! other calls to its shard in one batch.

use crate::Session;
use lanternfall_grid::{Arrival, LinkId, StationId, Uplink, Wires};
use lanternfall_model::{Micros, NodeId};

pub struct Endpoint {
    pub session: Session,
    /// Give it packets and failed dials, and pass its arrivals to `handle_arrival`.
    pub uplink: Uplink,
    links: Vec<LinkId>,
    /// The map that the uplink has, and the machines that the session takes for its own.
    map_version: u64,
    ways: Option<[StationId; 2]>,
}

impl Endpoint {
    pub fn new(session: Session, uplink: Uplink) -> Endpoint {
        Endpoint { session, uplink, links: Vec::new(), map_version: 0, ways: None }
    }

    pub fn is_linked(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn link_opened(&mut self, now: Micros, link: LinkId, machine: StationId) {
        self.links.push(link);
        self.uplink.link_opened(now, link, machine);
    }

    /// Also for a link that the uplink itself has closed.
    pub fn link_closed(&mut self, now: Micros, link: LinkId) {
        self.uplink.link_closed(now, link);
        // With no link, calls must wait unsent, so that they end as `refused` and not in doubt.
        if self.links.extract_if(.., |open| *open == link).count() > 0 && self.links.is_empty() {
            self.session.handle_reset(now, |_| true);
        }
    }

    pub fn handle_arrival(&mut self, now: Micros, arrival: Arrival) {
        let lost = match arrival {
            Arrival::Frame { from, frame } => self.session.handle_frame(now, from, &frame).err().map(|_| from),
            Arrival::Reset(node) => Some(node),
        };
        if let Some(lost) = lost {
            self.session.handle_reset(now, |node| node == lost);
        }
    }

    /// Hands the session all that the uplink has for it.
    pub fn take_arrivals(&mut self, now: Micros) {
        while let Some(arrival) = self.uplink.poll_arrival() {
            self.handle_arrival(now, arrival);
        }
    }

    /// `send` puts a frame on the uplink.
    pub fn step(&mut self, now: Micros, wires: &mut impl Wires, mut send: impl FnMut(&mut Uplink, NodeId, &[u8])) {
        let Endpoint { session, uplink, .. } = self;
        if std::mem::replace(&mut self.map_version, session.map().version) != self.map_version {
            uplink.set_map(now, session.map());
            self.ways = None;
        }
        if self.ways.replace(uplink.ways()) != self.ways {
            session.set_machines(now, uplink.ways());
        }
        if now >= uplink.next_round() {
            session.set_period(uplink.period());
            session.step(now);
            session.drain_frames(|node, frame| send(uplink, node, frame));
        }
        uplink.step(now, wires);
    }

    /// When `step` is next needed if nothing arrives.
    pub fn deadline(&self) -> Micros {
        self.session.deadline().max(self.uplink.next_round()).min(self.uplink.deadline())
    }
}
