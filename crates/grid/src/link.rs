//! One connection between two stations: what waits for it, whether it lives, and how the two clocks relate.

use crate::beat::rest_for;
use crate::bundle::PacketHead;
use crate::queue::{Queue, Slices, consume_all, fronts};
use crate::shorthand::{Era, Reader, Writer};
use crate::{Class, LinkId, Opening, StationId, Wires, is_client};
use lanternfall_model::{MS, Micros, wire};
use std::collections::VecDeque;

/// A link that has carried bundles one way only answers this soon, to show that it lives and to keep the echo young.
/// Bare acknowledgements get no answer, which would be a quarter of an idle cluster's packets.
const ANSWER_DELAY: Micros = 50 * MS;
/// The most of each class in one packet.
const PACKET_BYTES: [usize; 4] = [4 << 20, 2 << 20, 2 << 20, 256 << 10];
/// Only packets and bundles of this size can keep a line busy for long.
pub const LARGE_BYTES: usize = 4 << 10;
/// A large packet that takes this much longer than the link's quickest is waiting for the line.
const LAG: Micros = 60 * MS;
/// Two clocks that are each within 1% of true time differ by less than one part in this many.
const DRIFT: u64 = 32;
/// An echo of this age comes from a link that was idle.
const IDLE: Micros = 500 * MS;

pub struct Link {
    pub id: LinkId,
    pub peer: StationId,
    pub opening: Opening,
    /// Whether it is on its group's list of links to write to.
    pub is_listed: bool,
    /// Whether the map no longer calls for it. Traffic leaves it first, so that closing it loses nothing.
    pub is_retiring: bool,
    pub peer_period: Micros,
    pub reader: Reader,
    pub writers: [Writer; 4],
    queues: [Queue; 4],
    /// The peer's clock in its last packet, and this station's when that came.
    last_heard: Option<(Micros, Micros)>,
    /// When it sends a packet though nothing is urgent: to answer the peer, or for beacons.
    write_at: Micros,
    /// Whether the queues have held more than acknowledgements since they were last empty.
    wants_answer: bool,
    /// Since when bundles have gone with nothing heard.
    unanswered_since: Option<Micros>,
    /// The size of the last packet, if the socket has yet to take it all.
    blocked_bytes: usize,
    last_packet_bytes: usize,
    last_packet_at: Micros,
    /// The sum and the number of the round trips that have not been taken.
    round_trips: (Micros, u64),
    quickest_round_trip: Micros,
    /// When each large packet left that the peer has yet to echo.
    unechoed: VecDeque<Micros>,
}

/// Turns the stamps in one packet into times that are no later, on this station's clock.
pub struct Conversion {
    sent: Micros,
    sent_here: Micros,
    /// How long the packet and the one that it echoes were on their way, waits in sockets included.
    pub age: Micros,
}

impl Conversion {
    pub fn apply(&self, stamp: Micros) -> Micros {
        let age = self.sent.saturating_sub(stamp);
        if stamp == 0 { 0 } else { self.sent_here.saturating_sub(age.saturating_add(age.div_ceil(DRIFT))) }
    }
}

impl Link {
    /// Its first packet is due at once, so that the peer has a stamp to echo.
    pub fn new(id: LinkId, peer: StationId, opening: Opening, era: Era) -> Link {
        let (reader, queues) = Default::default();
        Link {
            id,
            peer,
            opening,
            is_listed: false,
            is_retiring: false,
            peer_period: 0,
            reader,
            writers: [era; 4].map(Writer::new),
            queues,
            last_heard: None,
            write_at: 0,
            wants_answer: false,
            unanswered_since: None,
            blocked_bytes: 0,
            last_packet_bytes: 0,
            last_packet_at: 0,
            round_trips: (0, 0),
            quickest_round_trip: Micros::MAX,
            unechoed: VecDeque::new(),
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queues.iter().map(Queue::len).sum()
    }

    /// Whether its socket is full, and all that waits for it here and in the driver.
    pub fn burden(&self) -> (bool, usize) {
        (self.blocked_bytes > 0, self.blocked_bytes + self.queued_bytes())
    }

    pub fn class_bytes(&self, class: Class) -> usize {
        self.queues[class as usize].len()
    }

    /// Adds the bundle that `write` appends, and returns its size.
    #[inline(always)]
    pub fn push(&mut self, class: Class, wants_answer: bool, write: impl FnOnce(&mut Writer, &mut Vec<u8>)) -> usize {
        self.wants_answer |= wants_answer;
        self.queues[class as usize].push(|bytes| write(&mut self.writers[class as usize], bytes))
    }

    pub fn warm_output(&self, class: Class) {
        self.queues[class as usize].warm();
    }

    /// `lost_at` is when a packet on any link last seemed to come from the future, as it does once this clock has stood still.
    /// An idle link goes on echoing a stamp from before that, so its packet gives no time. Others soon echo a later one.
    /// The answer waits `rest` longer, for an acknowledgement that rests as long.
    pub fn handle_packet(&mut self, now: Micros, head: PacketHead, rest: Micros, lost_at: &mut Micros) -> Conversion {
        let PacketHead { sent, echo, echo_age, period, wants_answer } = head;
        self.peer_period = period;
        (self.last_heard, self.unanswered_since) = (Some((sent, now)), None);
        if wants_answer {
            self.write_by(now + ANSWER_DELAY + rest);
        }
        let sent_here = if echo == 0 { 0 } else { echo.saturating_add(echo_age - echo_age.div_ceil(DRIFT)) };
        let sent_before = if echo == 0 { now } else { echo.saturating_add(echo_age).saturating_add(echo_age / DRIFT) };
        let age = now.saturating_sub(sent_before);
        self.round_trips = (self.round_trips.0 + age, self.round_trips.1 + 1);
        if echo != 0 {
            self.quickest_round_trip = self.quickest_round_trip.min(age);
        }
        while self.unechoed.pop_front_if(|left| *left <= echo).is_some() {}
        if sent_here > now {
            *lost_at = now;
        }
        let is_dated = sent_here <= now && (echo_age < IDLE || echo > *lost_at);
        Conversion { sent, sent_here: if is_dated { sent_here } else { 0 }, age }
    }

    /// On a slow line a packet may take longer than the silence that ends a link. So its parts are answered too.
    pub fn handle_part(&mut self, now: Micros) {
        self.unanswered_since = None;
        self.write_by(now + ANSWER_DELAY);
    }

    fn quickest(&self) -> Micros {
        if self.quickest_round_trip == Micros::MAX { 0 } else { self.quickest_round_trip }
    }

    /// Whether large packets are still on their way, so that a copy of their bundles would only queue behind them.
    pub fn is_lagging(&self, now: Micros) -> bool {
        self.unechoed.front().is_some_and(|left| now > left + self.quickest() + LAG)
    }

    /// Whether the peer has been silent for several times as long as an answer takes.
    pub fn is_overdue(&self, now: Micros) -> bool {
        self.unanswered_since.is_some_and(|since| now > since + 4 * ANSWER_DELAY + 2 * self.quickest())
    }

    /// The mean since the last call. If nothing has come, it is how long an answer has been awaited.
    pub fn take_round_trip(&mut self, now: Micros) -> Option<Micros> {
        let (sum, count) = std::mem::take(&mut self.round_trips);
        sum.checked_div(count).or_else(|| Some((now - self.unanswered_since?).saturating_sub(ANSWER_DELAY)))
    }

    /// Whether the peer has had its packet for this one of its beats. `period` is this station's own.
    pub fn is_resting(&self, now: Micros, period: Micros) -> bool {
        !is_client(self.peer) && now < self.last_packet_at + rest_for(self.peer_period, period)
    }

    /// `head` is only scratch. Returns how many bytes left the queues, and the packet's size.
    pub fn send_packet(
        &mut self,
        now: Micros,
        period: Micros,
        head: &mut Vec<u8>,
        wires: &mut impl Wires,
    ) -> (usize, usize) {
        let (echo, heard_at) = self.last_heard.unwrap_or((0, now));
        let wants_answer = self.wants_answer;
        head.clear();
        wire::put(head, &PacketHead { sent: now, echo, echo_age: now - heard_at, period, wants_answer });
        let mut packet = Slices::from_slice(&[&head[..]]);
        let sizes = fronts(&self.queues, PACKET_BYTES, &mut packet);
        wires.send(self.id, &packet);
        drop(packet);
        consume_all(&mut self.queues, sizes);
        let taken: usize = sizes.iter().sum();
        (self.write_at, self.blocked_bytes, self.last_packet_bytes) = (Micros::MAX, 0, head.len() + taken);
        self.last_packet_at = now;
        self.wants_answer &= self.queued_bytes() > 0;
        if wants_answer {
            self.unanswered_since.get_or_insert(now);
        }
        if taken >= LARGE_BYTES {
            self.unechoed.push_back(now);
        }
        (taken, self.last_packet_bytes)
    }

    /// Its socket is full, so the peer has bundles to answer.
    pub fn note_blocked(&mut self, now: Micros) {
        self.blocked_bytes = self.last_packet_bytes;
        self.unanswered_since.get_or_insert(now);
    }

    pub fn write_by(&mut self, time: Micros) {
        self.write_at = self.write_at.min(time);
    }

    pub fn write_at(&self) -> Micros {
        self.write_at
    }

    pub fn dead_at(&self, silence: Micros) -> Micros {
        self.unanswered_since.map_or(Micros::MAX, |since| since + silence)
    }
}
