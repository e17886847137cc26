//! On trial: frames for distant nodes ride the links that replica streams keep warm anyway.
//!
//! A frame for another cell goes to this node's relay there, which passes it on. On each hop it waits up to `hold` for
//! company. Members of this node's groups are always reached directly. A relay that stops acknowledging is passed over.

use lanternfall_model::{MS, Map, Micros, NodeId, Set, ShardMap};
use std::collections::{BTreeMap, VecDeque};
use std::mem;

const ACK_DELAY: Micros = 60 * MS;
const SILENCE_MAX: Micros = 200 * MS;

#[derive(Default)]
struct Hop {
    frames: Vec<Vec<u8>>,
    due: Option<Micros>,
    unanswered_since: Option<Micros>,
}

#[derive(Default)]
pub struct Shared {
    me: NodeId,
    hold: Micros,
    relays: Map<NodeId, NodeId>,
    hops: Map<NodeId, Hop>,
    /// One queue for each delay, so that each is in order.
    timers: [VecDeque<(Micros, NodeId)>; 2],
    pub outgoing: Vec<(NodeId, Vec<u8>)>,
}

fn wrap(mut frame: Vec<u8>, from: NodeId, to: NodeId) -> Vec<u8> {
    frame.extend([from, to].map(NodeId::to_le_bytes).as_flattened());
    frame
}

impl Shared {
    pub fn new(me: NodeId, hold: Micros) -> Shared {
        Shared { me, hold, ..Shared::default() }
    }

    pub fn set_map(&mut self, map: &ShardMap) {
        let mut cells = BTreeMap::<u32, Vec<NodeId>>::new();
        map.nodes.iter().for_each(|node| cells.entry(node.cell).or_default().push(node.id));
        let groups = map.shards.iter().filter(|shard| shard.members.contains(&self.me));
        let neighbours: Set<_> = groups.flat_map(|shard| &shard.members).collect();
        let rank = cells.values().find_map(|members| members.iter().position(|node| *node == self.me)).unwrap_or(0);
        self.relays.clear();
        for members in cells.values().filter(|members| !members.contains(&self.me)) {
            let relay = members[rank % members.len()];
            let distant = members.iter().filter(|node| **node != relay && !neighbours.contains(node));
            self.relays.extend(distant.map(|node| (*node, relay)));
        }
    }

    pub fn send(&mut self, now: Micros, to: NodeId, frame: Vec<u8>) {
        let frame = wrap(frame, self.me, to);
        if let Some(&relay) = self.relays.get(&to) {
            let since = *self.hops.entry(relay).or_default().unanswered_since.get_or_insert(now);
            if now < since + SILENCE_MAX {
                return self.hold(now, relay, frame, 0);
            }
            self.hold(now, relay, wrap(Vec::new(), self.me, 0), 1);
        }
        self.release(to);
        self.outgoing.push((to, frame));
    }

    /// Returns the frame and its first sender, if it is for this node.
    pub fn receive<'a>(&mut self, now: Micros, link: NodeId, wrapped: &'a [u8]) -> Option<(NodeId, &'a [u8])> {
        self.hops.entry(link).or_default().unanswered_since = None;
        let (rest, to) = wrapped.split_last_chunk()?;
        let (frame, from) = rest.split_last_chunk()?;
        let (from, to) = (NodeId::from_le_bytes(*from), NodeId::from_le_bytes(*to));
        if to == self.me {
            return Some((from, frame));
        }
        if to != 0 {
            self.hold(now, to, wrapped.into(), 0);
        }
        if self.hops[&link].frames.is_empty() {
            self.hold(now, link, wrap(Vec::new(), self.me, link), 1);
        }
        None
    }

    fn hold(&mut self, now: Micros, to: NodeId, frame: Vec<u8>, queue: usize) {
        let (hop, due) = (self.hops.entry(to).or_default(), now + [self.hold, ACK_DELAY][queue]);
        hop.frames.push(frame);
        if hop.due.is_none_or(|earlier| due < earlier) {
            hop.due = Some(due);
            self.timers[queue].push_back((due, to));
        }
    }

    fn release(&mut self, to: NodeId) {
        if let Some(hop) = self.hops.get_mut(&to) {
            hop.due = None;
            self.outgoing.extend(mem::take(&mut hop.frames).into_iter().map(|frame| (to, frame)));
        }
    }

    pub fn release_due(&mut self, now: Micros) {
        for queue in 0..2 {
            while let Some((due, to)) =
                self.timers[queue].pop_front_if(|(due, to)| *due <= now || self.hops[to].due != Some(*due))
            {
                if self.hops[&to].due == Some(due) {
                    self.release(to);
                }
            }
        }
    }

    pub fn deadline(&self) -> Micros {
        self.timers.iter().filter_map(VecDeque::front).map(|(due, _)| *due).min().unwrap_or(Micros::MAX)
    }
}
