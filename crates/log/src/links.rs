//! Guard 1: believe only the current boot of each peer, and only what it says to this boot.
//!
//! Boot ids are random, so they do not show which is later, and a late packet may come from any of them. A new boot is
//! accepted only when it answers our challenge, which changes with each acceptance. A boot that had ended before its
//! successor was accepted never saw the new challenge.
//!
//! But a boot may only have stalled, while another was started on a copy of its folder. It can answer any challenge when it wakes.
//! So a boot that has been replaced is never taken back. It is told so, and goes on under a new id. So does a boot whose clock is far
//! behind what a peer has seen of it, as in a guest that was set back with its memory. `group::roll` covers peers that cannot tell.

use crate::{
    membership::DiskId,
    message::{Condition, Health, Item, Message},
    timing::{DRIFT, LAPSE, MEMBER_SILENT, PATIENCE_MAX, QUIET_LINK, TICK},
    vitals::median,
};
use lanternfall_model::{Map, Micros, NodeId};
use std::{collections::VecDeque, ops::Range};

/// A message is closed once it carries this much.
pub const MESSAGE_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Link {
    boot: Option<u64>,
    replaced_boots: Vec<u64>,
    /// One of those has spoken, and the next message refuses it.
    refused_boot: Option<u64>,
    refused_at: Micros,
    heard_at: Option<Micros>,
    meetings: u32,
    their_challenge: u64,
    condition: Condition,
    /// The peer's clock in its last message, and when that came.
    clock: Option<(Micros, Micros)>,
    /// This node's clock when that message left, or earlier.
    echo: Micros,
    round_trip: Option<Micros>,
    sent_at: Micros,
    /// The last span of `LAPSE` or more in which this boot sent the peer nothing.
    own_gap: Range<Micros>,
    /// The peer's clock in the last message before such a gap in those that came.
    clock_before_gap: Micros,
    /// A boot that has not answered this one, and its challenge, which the next message answers.
    stranger: Option<(u64, u64)>,
    items: Vec<Item>,
    bulk_items: Vec<Item>,
    is_queued: bool,
}

impl Link {
    fn hear(&mut self, now: Micros, challenge: u64, message: &Message) {
        (self.their_challenge, self.condition) = (challenge, message.condition);
        // Pieces of snapshots give way to all else, so their times say nothing of a commit's.
        if !message.is_bulk() {
            if let Some((before, _)) = self.clock.filter(|(before, _)| message.clock.saturating_sub(*before) >= LAPSE) {
                self.clock_before_gap = before;
            }
            // The message may be late, or the clock may have been set back, which the echoes must then show.
            if self.clock.is_none_or(|(before, _)| message.clock >= before) {
                self.clock = Some((message.clock, now));
            }
            self.echo = message.echo.unwrap_or(0);
            self.round_trip = message.echo.map(|echo| now.saturating_sub(echo));
        }
    }

    /// Whether the peer has seen this boot's clock run on to a time that is still far off. A peer that does not hear this
    /// node counts on by its own clock, so only what its echoes have gained since the last one counts.
    fn shows_lost_time(&self, now: Micros, message: &Message) -> bool {
        let (silence, lead) = self.clock.map_or((0, 0), |(_, at)| (now - at, self.echo.saturating_sub(at)));
        message.echo.is_some_and(|echo| echo.saturating_sub(lead) >= now + LAPSE + silence / DRIFT)
    }
}

/// The answer that tells a boot that it has been replaced. Its challenges count up from its id, so this is none of them.
fn refusal_of(boot: u64) -> u64 {
    boot.wrapping_sub(1)
}

pub enum Verdict {
    Stale,
    Current,
    /// All that was known of the peer's logs is void.
    NewBoot,
    /// The peer has accepted another boot of this node since this one.
    Superseded,
    /// This process has stood still with its clock, or has been set back.
    LostTime,
}

pub struct Links {
    boot: u64,
    links: Map<NodeId, Link>,
    queued: Vec<NodeId>,
    sealed: VecDeque<(NodeId, Message)>,
}

impl Links {
    pub fn new(boot: u64) -> Links {
        Links { boot, links: Map::default(), queued: Vec::new(), sealed: VecDeque::new() }
    }

    pub fn judge(&mut self, now: Micros, from: NodeId, message: &Message) -> Verdict {
        let link = self.links.entry(from).or_default();
        link.heard_at = Some(now);
        if message.answer == refusal_of(self.boot) {
            return Verdict::Superseded;
        } else if link.replaced_boots.contains(&message.boot) {
            // A node of 0.2.0 answers each refusal.
            if now >= link.refused_at + TICK {
                (link.refused_boot, link.refused_at) = (Some(message.boot), now);
                self.queue(from);
            }
            return Verdict::Stale;
        }
        let challenge = message.boot.wrapping_add(message.meetings.into());
        let answered = message.answer.wrapping_sub(self.boot);
        if link.boot == Some(message.boot) && answered <= link.meetings.into() {
            if link.shows_lost_time(now, message) {
                return Verdict::LostTime;
            }
            link.hear(now, challenge, message);
            Verdict::Current
        } else if answered == u64::from(link.meetings) {
            link.replaced_boots.extend(link.boot.replace(message.boot));
            link.meetings += 1;
            (link.clock, link.clock_before_gap) = (None, 0);
            link.hear(now, challenge, message);
            link.items.clear();
            link.bulk_items.clear();
            self.queue(from);
            Verdict::NewBoot
        } else {
            link.stranger = Some((message.boot, challenge));
            self.queue(from);
            Verdict::Stale
        }
    }

    fn queue(&mut self, to: NodeId) -> &mut Link {
        let link = self.links.entry(to).or_default();
        if !std::mem::replace(&mut link.is_queued, true) {
            self.queued.push(to);
        }
        link
    }

    /// Before the two have met, the item is dropped and a greeting goes in its place.
    pub fn send(&mut self, to: NodeId, item: Item) {
        let link = self.queue(to);
        if link.boot.is_some() {
            if item.body.is_bulk() { &mut link.bulk_items } else { &mut link.items }.push(item);
        }
    }

    /// Meets a peer ahead of need, so that an election does not wait for it, and keeps the round trip to it timed.
    pub fn greet(&mut self, now: Micros, to: NodeId) {
        if self.links.get(&to).is_none_or(|link| link.boot.is_none() || now >= link.sent_at + QUIET_LINK) {
            self.queue(to);
        }
    }

    pub fn clock_before_gap(&self, node: NodeId) -> Micros {
        self.links.get(&node).map_or(0, |link| link.clock_before_gap)
    }

    /// Whether this boot remembers that it sent the node nothing at that time.
    pub fn was_silent_at(&self, node: NodeId, clock: Micros) -> bool {
        self.links.get(&node).is_some_and(|link| link.own_gap.contains(&clock))
    }

    pub fn echo_from(&self, node: NodeId) -> Micros {
        self.links.get(&node).map_or(0, |link| link.echo)
    }

    pub fn greet_all(&mut self) {
        let mut met = Vec::from_iter(self.links.keys().copied());
        met.sort_unstable();
        for node in met {
            self.queue(node);
        }
    }

    pub fn own_boot(&self) -> u64 {
        self.boot
    }

    pub fn boot_of(&self, node: NodeId) -> Option<u64> {
        self.links.get(&node)?.boot
    }

    /// When any boot of the node last sent something.
    pub fn heard_at(&self, node: NodeId) -> Option<Micros> {
        self.links.get(&node)?.heard_at
    }

    /// The median round trip to the peers that have been heard lately, and the median of their worst delays.
    pub fn middle_peer(&self, now: Micros) -> (Option<Micros>, Option<Micros>) {
        let heard = || self.heard_lately(now);
        let mut round_trips = Vec::from_iter(heard().filter_map(|link| link.round_trip));
        let mut delays = Vec::from_iter(heard().map(|link| link.condition.worst_delay));
        (median(&mut round_trips), median(&mut delays))
    }

    /// The patience that the middle one of those peers asks for.
    pub fn middle_patience(&self, now: Micros) -> Option<Micros> {
        median(&mut Vec::from_iter(self.heard_lately(now).map(|link| link.condition.patience)))
    }

    fn heard_lately(&self, now: Micros) -> impl Iterator<Item = &Link> {
        self.links.values().filter(move |link| link.clock.is_some_and(|(_, at)| now < at + MEMBER_SILENT))
    }

    pub fn condition(&self, node: NodeId) -> Condition {
        self.links.get(&node).map(|link| link.condition).unwrap_or_default()
    }

    pub fn health(&self, node: NodeId) -> Health {
        self.condition(node).health
    }

    pub fn patience(&self, node: NodeId) -> Micros {
        self.condition(node).patience.min(PATIENCE_MAX)
    }

    /// The last one that was timed.
    pub fn round_trip(&self, node: NodeId) -> Micros {
        self.links.get(&node).and_then(|link| link.round_trip).unwrap_or(0).min(PATIENCE_MAX)
    }

    pub fn has_unsealed(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Packs what was sent since the last call.
    pub fn seal(&mut self, now: Micros, disk: DiskId, condition: Condition) {
        for to in self.queued.drain(..) {
            let link = self.links.get_mut(&to).expect("a queued link exists");
            if now >= link.sent_at + LAPSE {
                link.own_gap = link.sent_at + 1..now;
            }
            (link.is_queued, link.sent_at) = (false, now);
            let echo = link.clock.map(|(theirs, at)| theirs.saturating_add(now - at));
            let (boot, meetings) = (self.boot, link.meetings);
            let mut pack = |answer, echo, items| {
                self.sealed.push_back((
                    to,
                    Message { boot, meetings, answer, disk, condition, clock: now, echo, unix_ms: 0, items },
                ))
            };
            if let Some(refused) = link.refused_boot.take() {
                pack(refusal_of(refused), None, Vec::new());
            }
            if let Some((stranger, challenge)) = link.stranger.take() {
                pack(challenge, echo.filter(|_| link.boot == Some(stranger)), Vec::new());
            } else if link.items.is_empty() && link.bulk_items.is_empty() {
                // An answer that no challenge can equal by more than chance, even if boot ids are small numbers.
                pack(if link.boot.is_some() { link.their_challenge } else { !boot }, echo, Vec::new());
            }
            for mut items in [std::mem::take(&mut link.items), std::mem::take(&mut link.bulk_items)] {
                while !items.is_empty() {
                    let rest = items.split_off(fill(&items).unwrap_or(items.len()));
                    pack(link.their_challenge, echo, std::mem::replace(&mut items, rest));
                }
            }
        }
    }

    pub fn poll(&mut self) -> Option<(NodeId, Message)> {
        self.sealed.pop_front()
    }
}

/// How many items go in the first message, if they need more than one.
fn fill(items: &[Item]) -> Option<usize> {
    let mut bytes = 0;
    items.iter().position(|item| {
        let before = bytes;
        bytes += item.body.payload_bytes();
        before > 0 && bytes > MESSAGE_BYTES
    })
}
