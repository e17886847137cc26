//! Reads through a node's replica. Any node can serve them, and they change nothing, so one that meets silence
//! or a reset is asked again elsewhere. The first time, that is as soon as it is later than a healthy home's answers
//! have been, so that a paused home holds no one up. The first node to answer becomes the home.

use super::outbox::Outbox;
use crate::Peek;
use lanternfall_model::protocol::ToNode;
use lanternfall_model::{MS, Micros, NodeId, ShardId, ShardMap};
use std::collections::BTreeMap;

const SILENCE: Micros = 300 * MS;
/// The bounds on how much later than the mean an answer may be.
const SLACK_MIN: Micros = 2 * MS;
const SLACK_MAX: Micros = 20 * MS;
const SWEEP_INTERVAL: Micros = 5 * MS;

pub struct Asked {
    pub tag: u64,
    pub peek: Peek,
    shard: ShardId,
    deadline: Micros,
    /// When it was first asked.
    since: Micros,
    node: NodeId,
    resend_at: Micros,
}

impl Asked {
    pub fn since(&self) -> Micros {
        self.since
    }

    pub fn left_ms(&self, now: Micros) -> u32 {
        (self.deadline.saturating_sub(now) / MS).max(1) as u32
    }

    fn send(&self, number: u64, now: Micros, has_own_clock: bool, outbox: &mut Outbox) {
        let Peek { id, max_age_ms, min_version, .. } = self.peek.clone();
        // The node gives up a little sooner, so that its reason arrives in time.
        let timeout_ms = (self.deadline.saturating_sub(now) * 19 / 20 / MS).max(1) as u32;
        let sent = has_own_clock.then_some(now);
        outbox.put(self.node, &ToNode::Peek { number, id, max_age_ms, min_version, timeout_ms, sent });
    }
}

/// The next node of the map that is on another machine, if there is another machine.
pub fn next_elsewhere(map: &ShardMap, node: NodeId) -> NodeId {
    let (before, after) = map.nodes.split_at(map.nodes.partition_point(|other| other.id <= node));
    let (mut others, address) = (after.iter().chain(before), map.node(node).map(|node| &node.address));
    let elsewhere = others.clone().find(|other| Some(&other.address) != address);
    elsewhere.or(others.next()).expect("a cluster has nodes").id
}

/// How long the home takes to answer: a running mean and deviation, as TCP keeps them.
#[derive(Default)]
struct RoundTrips {
    mean: Option<Micros>,
    deviation: Micros,
}

impl RoundTrips {
    fn note(&mut self, took: Micros) {
        let mean = self.mean.unwrap_or(took);
        (self.mean, self.deviation) = (Some((7 * mean + took) / 8), (7 * self.deviation + mean.abs_diff(took)) / 8);
    }

    fn late_after(&self) -> Micros {
        self.mean.map_or(SLACK_MAX, |mean| mean + (4 * self.deviation).clamp(SLACK_MIN, SLACK_MAX.max(mean)))
    }
}

pub struct Peeks {
    home: NodeId,
    is_pinned: bool,
    round_trips: RoundTrips,
    last_number: u64,
    asked: BTreeMap<u64, Asked>,
    counts: BTreeMap<ShardId, usize>,
    next_sweep: Micros,
}

impl Peeks {
    pub fn new(home: NodeId, is_pinned: bool) -> Peeks {
        let (round_trips, asked, counts) = Default::default();
        Peeks { home, is_pinned, round_trips, last_number: 0, asked, counts, next_sweep: Micros::MAX }
    }

    /// How many are for objects of the shard.
    pub fn count(&self, shard: ShardId) -> usize {
        self.counts.get(&shard).copied().unwrap_or(0)
    }

    pub fn deadline(&self) -> Micros {
        if self.asked.is_empty() { Micros::MAX } else { self.next_sweep }
    }

    /// A pinned home has no stand-in, so only a reset is a reason to ask it again.
    fn resend_at(&self, now: Micros, silence: Micros) -> Micros {
        if self.is_pinned { Micros::MAX } else { now + silence }
    }

    pub fn ask(&mut self, now: Micros, tag: u64, peek: Peek, shard: ShardId, outbox: &mut Outbox) {
        self.last_number += 1;
        *self.counts.entry(shard).or_default() += 1;
        let deadline = now + u64::from(peek.timeout_ms) * MS;
        let resend_at = self.resend_at(now, self.round_trips.late_after().min(SILENCE));
        let asked = Asked { tag, peek, shard, deadline, since: now, node: self.home, resend_at };
        asked.send(self.last_number, now, !self.is_pinned, outbox);
        self.next_sweep = self.deadline().min(deadline).min(asked.resend_at);
        self.asked.insert(self.last_number, asked);
    }

    /// Takes an answered peek. The node that could answer serves the next ones.
    pub fn answer(&mut self, now: Micros, number: u64, from: NodeId, is_ok: bool) -> Option<Asked> {
        let asked = self.asked.remove(&number)?;
        self.uncount(&asked);
        if is_ok {
            // If another node has answered, the home would have taken at least this long.
            self.round_trips.note((now - asked.since).min(SILENCE));
            self.prefer(from);
        }
        Some(asked)
    }

    fn uncount(&mut self, asked: &Asked) {
        *self.counts.get_mut(&asked.shard).expect("it was counted when it was asked") -= 1;
    }

    pub fn prefer(&mut self, node: NodeId) {
        if !self.is_pinned {
            self.home = node;
        }
    }

    pub fn handle_reset(&mut self, now: Micros, is_reset: impl Fn(NodeId) -> bool) {
        for asked in self.asked.values_mut().filter(|asked| is_reset(asked.node)) {
            asked.resend_at = asked.resend_at.min(now + 4 * SWEEP_INTERVAL);
            self.next_sweep = self.next_sweep.min(asked.resend_at);
        }
    }

    /// Tries overdue peeks on the next node, and removes those whose deadline has passed.
    pub fn sweep(&mut self, now: Micros, map: &ShardMap, outbox: &mut Outbox) -> Vec<Asked> {
        if now < self.deadline() {
            return Vec::new();
        }
        let late = Vec::from_iter(self.asked.extract_if(.., |_, asked| asked.deadline <= now).map(|(_, asked)| asked));
        late.iter().for_each(|asked| self.uncount(asked));
        let resend_at = self.resend_at(now, SILENCE);
        for (number, asked) in self.asked.iter_mut().filter(|(_, asked)| asked.resend_at <= now) {
            if !self.is_pinned {
                asked.node = next_elsewhere(map, asked.node);
            }
            asked.resend_at = resend_at;
            asked.send(*number, now, !self.is_pinned, outbox);
        }
        let soonest = self.asked.values().map(|asked| asked.deadline.min(asked.resend_at)).min();
        self.next_sweep = soonest.unwrap_or(Micros::MAX).max(now + SWEEP_INTERVAL);
        late
    }
}
