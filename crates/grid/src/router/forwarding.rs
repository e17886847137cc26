//! Putting bundles on links: a station's own, and those that it passes on.
//!
//! The first bundle of a route finds its link, and gets a `Ticket` for it. Later ones show the ticket and search for
//! nothing. Only a route's usual link gives tickets, and all are void once the links to machines or the grid's shape change.

use super::{GATHERING, Router};
use crate::bundle::{Bundle, Head, Target};
use crate::link::LARGE_BYTES;
use crate::shorthand::{Era, Onward, Position, Step, Taken, Ticket, Writer};
use crate::{Class, is_client};
use lanternfall_model::Micros;

/// Past this much of one class on a link, bundles are dropped. Their channels send them again.
const QUEUE_BYTES: usize = 32 << 20;
/// Once all links together queue this much, each may queue far less.
const CROWDED_BYTES: usize = 256 << 20;
const CROWDED_QUEUE_BYTES: usize = 256 << 10;
/// In an `Exit`, the number of a route that has had no bundle.
const UNNUMBERED: u16 = u16::MAX;

/// What a channel keeps of one of its routes.
#[derive(Clone, Copy)]
pub struct Exit {
    ticket: Ticket,
    position: Position,
    ack_epoch: u32,
}

/// What a link needs to know of a bundle, beside its bytes.
#[derive(Clone, Copy)]
struct Load {
    class: Class,
    flags: u8,
    payload_bytes: usize,
    is_own: bool,
}

impl Exit {
    pub fn link(&self) -> usize {
        self.ticket.link.into()
    }
}

impl Router {
    pub(super) fn next_era(&mut self) -> Era {
        self.last_era = self.last_era.checked_add(1).unwrap_or(Era::MIN);
        self.last_era
    }

    pub(super) fn void_tickets(&mut self) {
        for key in 0..self.due.len() {
            let era = self.next_era();
            self.links.get_mut(key).into_iter().flat_map(|link| &mut link.writers).for_each(|it| it.begin_era(era));
        }
    }

    #[inline]
    fn is_good(&self, ticket: Ticket, class: Class) -> bool {
        self.links.get(ticket.link.into()).is_some_and(|link| link.writers[class as usize].era == ticket.era)
    }

    /// For a route that has had no bundle.
    pub fn new_exit(&self, link: usize, class: Class) -> Option<Exit> {
        let era = self.links[link].writers[class as usize].era;
        let ticket = Ticket { era, link: link.try_into().ok()?, number: UNNUMBERED };
        Some(Exit { ticket, position: Position::default(), ack_epoch: 0 })
    }

    #[inline]
    pub fn is_open(&self, exit: &Exit, class: Class) -> bool {
        self.is_good(exit.ticket, class)
    }

    /// Passes a bundle on as the last of its route was. If it says no, the ticket is of no further use.
    #[inline(always)]
    pub fn pass_on(
        &mut self,
        now: Micros,
        ticket: Ticket,
        &Taken { class, stamp, payload, .. }: &Taken,
        step: Step,
    ) -> bool {
        let load = Load { class, flags: step.flags(), payload_bytes: payload.len(), is_own: false };
        let mut is_written = false;
        if self.is_good(ticket, class) && self.has_place(now, ticket.link.into(), load) {
            self.write(now, ticket.link.into(), load, |writer, bytes| {
                is_written = writer.put_short(bytes, ticket.number, class, stamp, step, payload);
            });
        }
        self.counters.bundles_forwarded += u64::from(is_written);
        is_written
    }

    /// Passes on a bundle whose one target is another station. Says where the next of its route can go.
    pub fn forward_with_ticket(&mut self, now: Micros, bundle: &Bundle, target: &Target) -> Onward {
        let head = Head { hops_left: bundle.head.hops_left.saturating_sub(1), ..bundle.head };
        let link = match target.machine() {
            _ if head.hops_left == 0 || target.flags & Target::TURNED != 0 => None,
            machine if machine == self.me => self.link_to(target.station),
            machine => self.usual_link_towards(machine, target.order()),
        };
        let Some(mut exit) = link.and_then(|link| self.new_exit(link, head.class)) else {
            self.forward(now, bundle);
            return Onward::UNKNOWN;
        };
        self.counters.bundles_forwarded += 1;
        self.push_through(now, &mut exit, head, target, bundle.payload);
        if exit.ticket.number == UNNUMBERED { Onward::UNKNOWN } else { Onward::Link(exit.ticket) }
    }

    /// Passes a bundle on towards those of its targets that are not this station.
    pub fn forward(&mut self, now: Micros, bundle: &Bundle) {
        let head = Head { hops_left: bundle.head.hops_left.saturating_sub(1), ..bundle.head };
        let me = self.me;
        if let [target] = bundle.targets {
            if let Some((link, target)) = self.next_hop(head, target) {
                self.push(now, link, head, &[target], bundle.payload);
            }
            return;
        }
        let others = bundle.targets.iter().filter(|target| target.station != me);
        let mut onward: Vec<_> = others.filter_map(|target| self.next_hop(head, target)).collect();
        onward.sort_by_key(|(link, _)| *link);
        for branch in onward.chunk_by(|a, b| a.0 == b.0) {
            let targets: Vec<_> = branch.iter().map(|(_, target)| *target).collect();
            self.push(now, branch[0].0, head, &targets, bundle.payload);
        }
    }

    /// Passes on the bundle of a client that has no other way in, by both paths unless there is a direct link.
    pub fn fork(&mut self, now: Micros, bundle: &Bundle, target: &Target) {
        let paths = if self.standing_link_to(target.station).is_some() { 1 } else { 2 };
        (0..paths).for_each(|path| self.forward(now, &Bundle { targets: &[Target { path, ..*target }], ..*bundle }));
    }

    #[inline]
    fn next_hop(&mut self, head: Head, target: &Target) -> Option<(usize, Target)> {
        let next = match target.machine() {
            _ if head.hops_left == 0 => None,
            machine if machine == self.me => self.link_to(target.station).map(|link| (link, 0)),
            machine => self.link_towards(machine, target.order()),
        };
        self.counters.bundles_forwarded += u64::from(next.is_some());
        self.counters.bundles_dropped += u64::from(next.is_none());
        next.map(|(link, turn)| (link, Target { flags: target.flags ^ turn, ..*target }))
    }

    /// For a bundle that has no ticket.
    pub fn push(&mut self, now: Micros, link: usize, head: Head, targets: &[Target], payload: &[u8]) {
        let flags = targets.iter().fold(u8::MAX, |flags, target| flags & target.flags);
        let load = Load { class: head.class, flags, payload_bytes: payload.len(), is_own: head.from == self.me };
        if self.has_place(now, link, load) {
            self.write(now, link, load, |writer, bytes| writer.put(bytes, head, targets, payload));
        } else {
            self.counters.bundles_dropped += 1;
        }
    }

    /// The exit must have been open since the last change of links. All its bundles must have the same ends, way and path.
    #[inline]
    pub fn push_through(&mut self, now: Micros, exit: &mut Exit, head: Head, target: &Target, payload: &[u8]) {
        let load =
            Load { class: head.class, flags: target.flags, payload_bytes: payload.len(), is_own: head.from == self.me };
        if !self.has_place(now, exit.link(), load) {
            self.counters.bundles_dropped += 1;
            return;
        }
        self.write(now, exit.link(), load, |writer, bytes| {
            let Exit { ticket, position, ack_epoch } = *exit;
            let is_known = ticket.era == writer.era && ticket.number != UNNUMBERED && ack_epoch == target.ack_epoch;
            let number = writer.put_after(bytes, is_known.then_some((ticket.number, position)), head, target, payload);
            let ticket = Ticket { era: writer.era, number, ..ticket };
            *exit = Exit { ticket, position: Position::of(target), ack_epoch: target.ack_epoch };
        });
    }

    #[inline(always)]
    fn has_place(&self, now: Micros, link: usize, load: Load) -> bool {
        let most =
            if self.queued_bytes < CROWDED_BYTES.min(self.buffer_bytes) { QUEUE_BYTES } else { CROWDED_QUEUE_BYTES };
        let out = &self.links[link];
        let is_large_repeat = load.payload_bytes >= LARGE_BYTES && load.flags & Target::RESENT != 0;
        // A client's bundles set out on two paths, so one that is late on its own line has hardly been lost on both.
        let is_needless = is_large_repeat && (is_client(self.me) || is_client(out.peer)) && out.is_lagging(now);
        out.class_bytes(load.class) < most && !is_needless
    }

    #[inline(always)]
    fn write(&mut self, now: Micros, key: usize, load: Load, write: impl FnOnce(&mut Writer, &mut Vec<u8>)) {
        let (link, is_numbered) = (&mut self.links[key], load.flags & Target::NUMBERED != 0);
        self.queued_bytes += link.push(load.class, is_numbered || load.payload_bytes > 0, write);
        if link.writers[load.class as usize].is_out_of_numbers() {
            let era = self.next_era();
            self.links[key].writers[load.class as usize].begin_era(era);
        }
        let holds_beacons = load.payload_bytes > 0 && !is_numbered;
        if self.period == 0 && holds_beacons && !load.is_own {
            self.links[key].write_by(now + GATHERING);
            self.note_times(key);
        } else {
            self.list(key);
        }
    }
}
