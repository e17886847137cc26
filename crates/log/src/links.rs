//! Guard 1: believe only the current boot of each peer, and only what it says to this boot.
//!
//! Boot ids are random, so they do not show which is later, and a late packet may come from any of them. A new boot is
//! accepted only when it answers our challenge, which changes with each acceptance. A boot that had ended before its
//! successor was accepted never saw the new challenge.

use crate::{
    membership::DiskId,
    message::{Health, Item, Message},
    timing::PATIENCE_MAX,
};
use lanternfall_model::{Map, Micros, NodeId};
use std::collections::VecDeque;

/// A message is closed once it carries this much.
const MESSAGE_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Link {
    boot: Option<u64>,
    heard_at: Option<Micros>,
    meetings: u32,
    their_challenge: u64,
    health: Health,
    patience: Micros,
    /// A challenge from a boot that has not been accepted, which the next message answers.
    stranger: Option<u64>,
    items: Vec<Item>,
    bulk_items: Vec<Item>,
    is_queued: bool,
}

pub enum Verdict {
    Stale,
    Current,
    /// All that was known of the peer's logs is void.
    NewBoot,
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
        let challenge = message.boot.wrapping_add(message.meetings.into());
        let answered = message.answer.wrapping_sub(self.boot);
        if link.boot == Some(message.boot) && answered <= link.meetings.into() {
            link.their_challenge = challenge;
            (link.health, link.patience) = (message.health, message.patience);
            Verdict::Current
        } else if answered == u64::from(link.meetings) {
            link.boot = Some(message.boot);
            link.meetings += 1;
            link.their_challenge = challenge;
            (link.health, link.patience) = (message.health, message.patience);
            link.items.clear();
            link.bulk_items.clear();
            self.queue(from);
            Verdict::NewBoot
        } else {
            link.stranger = Some(challenge);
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

    /// Meets a peer ahead of need, so that an election does not wait for it.
    pub fn greet(&mut self, to: NodeId) {
        if self.links.get(&to).is_none_or(|link| link.boot.is_none()) {
            self.queue(to);
        }
    }

    /// When any boot of the node last sent something.
    pub fn heard_at(&self, node: NodeId) -> Option<Micros> {
        self.links.get(&node)?.heard_at
    }

    pub fn health(&self, node: NodeId) -> Health {
        self.links.get(&node).map_or(Health::Unfit, |link| link.health)
    }

    pub fn patience(&self, node: NodeId) -> Micros {
        self.links.get(&node).map_or(0, |link| link.patience.min(PATIENCE_MAX))
    }

    pub fn has_unsealed(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Packs what was sent since the last call.
    pub fn seal(&mut self, disk: DiskId, health: Health, patience: Micros) {
        for to in self.queued.drain(..) {
            let link = self.links.get_mut(&to).expect("a queued link exists");
            link.is_queued = false;
            let (boot, meetings) = (self.boot, link.meetings);
            let mut pack = |answer, items| {
                self.sealed
                    .push_back((to, Message { boot, meetings, answer, disk, health, patience, unix_ms: 0, items }))
            };
            if let Some(challenge) = link.stranger.take() {
                pack(challenge, Vec::new());
            } else if link.items.is_empty() && link.bulk_items.is_empty() {
                // An answer that no challenge can equal by more than chance, even if boot ids are small numbers.
                pack(if link.boot.is_some() { link.their_challenge } else { !boot }, Vec::new());
            }
            for mut items in [std::mem::take(&mut link.items), std::mem::take(&mut link.bulk_items)] {
                while !items.is_empty() {
                    let rest = items.split_off(fill(&items).unwrap_or(items.len()));
                    pack(link.their_challenge, std::mem::replace(&mut items, rest));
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
