//! The emitter's end of listens.
//!
//! Any script anywhere can ask for topics here, so their number has a bound. A topic that finds no room gets a spell that
//! no emit will have, which its listeners see as a gap when they next ask. Topics that have lately had an emit get as much
//! room again, so made-up ones cannot keep them out.

use super::{Listening, Position, RENEWAL_INTERVAL, Standing};
use crate::PeerMessage;
use crate::context::Link;
use lanternfall_model::messages::topic;
use lanternfall_model::{Allowance, Map, Micros, Name, NodeId, Packed, SECOND, limits};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MEMBERSHIP: Micros = 4 * RENEWAL_INTERVAL;
/// A new audience has half of this, so a topic may begin with a whole second's emits at once.
const BURST: Micros = 2 * SECOND;
const RECENT_TOPICS: usize = 1 << 10;
/// With the longest names.
const AUDIENCE_BYTES: usize = 1 << 10;

struct Audience {
    topic: Name,
    /// In order of id, as a multicast needs them, and when each last asked.
    nodes: Vec<NodeId>,
    asked: Vec<Micros>,
    next: Position,
    allowance: Allowance,
    /// If the last thing that it was sent is a gap, when. That stands for any more in the same step.
    gap_at: Option<Micros>,
}

/// When the topic with this hash last had an emit, and when any other that shares its place had.
#[derive(Clone, Copy, Default)]
struct Recent {
    hash: u64,
    at: Micros,
    others_at: Micros,
}

#[derive(Default)]
pub struct Audiences {
    /// By object and emit.
    all: Map<(Name, Name), Audience>,
    /// It has a fixed size, so an emit that no one listens to takes no memory.
    recent: Vec<Recent>,
}

fn hash_of(id: &str, emit: &str) -> u64 {
    xxh3_64_with_seed(id.as_bytes(), xxh3_64(emit.as_bytes()))
}

impl Audiences {
    /// The reign began at `since`.
    pub fn join(&mut self, node: NodeId, (id, emit): (&str, &str), since: Micros, link: &mut Link) -> Standing {
        let (key, hash) = ((id.into(), emit.into()), hash_of(id, emit));
        let recent = self.recent.get(hash as usize % RECENT_TOPICS);
        let last_emit = recent.map_or(0, |recent| if recent.hash == hash { recent.at } else { recent.others_at });
        let quiet = link.now - last_emit.max(since);
        let is_live = recent.is_some_and(|recent| recent.hash == hash);
        let most = limits::WATCHED_PER_CREATOR + link.capacities.shard_bytes / 16 / AUDIENCE_BYTES;
        if self.all.len() >= (1 + usize::from(is_live)) * most && !self.all.contains_key(&key) {
            return Standing { next: Position { spell: link.random.u64(..), number: 0 }, quiet };
        }
        let audience = self.all.entry(key).or_insert_with(|| Audience {
            topic: topic(id, emit),
            nodes: Vec::new(),
            asked: Vec::new(),
            next: Position { spell: link.random.u64(..), number: 0 },
            allowance: Allowance::new(limits::HEARD_PER_SECOND.into(), BURST, link.now),
            gap_at: None,
        });
        match audience.nodes.binary_search(&node) {
            Ok(at) => audience.asked[at] = link.now,
            Err(at) => {
                audience.nodes.insert(at, node);
                audience.asked.insert(at, link.now);
            }
        }
        Standing { next: audience.next, quiet }
    }

    /// A turn has emitted. Returns how many nodes listen.
    pub fn note_emit(&mut self, id: &Name, emit: &Name, now: Micros) -> usize {
        self.recent.resize(RECENT_TOPICS, Recent::default());
        let hash = hash_of(id, emit);
        let recent = &mut self.recent[hash as usize % RECENT_TOPICS];
        *recent = Recent { hash, at: now, others_at: if recent.hash == hash { recent.others_at } else { recent.at } };
        if self.all.is_empty() { 0 } else { self.all.get(&(id.clone(), emit.clone())).map_or(0, |it| it.nodes.len()) }
    }

    /// The emit was made at `made`, and its turn is saved.
    pub fn send(&mut self, (id, emit): (Name, Name), data: Packed, made: Micros, link: &mut Link) {
        let Some(audience) = self.all.get_mut(&(id, emit)) else { return };
        let fits = data.bytes().len() <= limits::HEARD_BYTES && audience.allowance.take(1, made);
        if fits || audience.gap_at != Some(link.now) {
            let position = audience.next;
            audience.next.number += 1;
            let emit = Listening::Emit { topic: audience.topic.clone(), position, data: fits.then_some(data) };
            link.send_to_all(&audience.nodes, PeerMessage::Listening(Box::new(emit)));
        }
        audience.gap_at = (!fits).then_some(link.now);
    }

    /// Forgets the nodes that no longer ask.
    pub fn expire(&mut self, now: Micros) {
        self.all.retain(|_, Audience { nodes, asked, .. }| {
            let kept = nodes.iter().zip(&*asked).filter(|(_, asked)| now < **asked + MEMBERSHIP);
            (*nodes, *asked) = kept.map(|(node, asked)| (*node, *asked)).unzip();
            !nodes.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_topics_are_bounded_and_leave_room_for_one_that_has_emits() {
        let link = &mut crate::replica::tests::owners_link();
        link.capacities.shard_bytes = 16 << 20;
        let mut audiences = Audiences::default();
        (0..30_000).for_each(|number| _ = audiences.join(2, ("town:bell", &format!("e{number}")), 0, link));
        assert!(audiences.all.len() < 12_000);
        let mut keeps_spell = |it: &mut Audiences| {
            let [first, second] = [(); 2].map(|()| it.join(3, ("town:bell", "ding"), 0, link).next);
            first == second
        };
        assert!(!keeps_spell(&mut audiences));
        audiences.note_emit(&"town:bell".into(), &"ding".into(), 0);
        assert!(keeps_spell(&mut audiences));
    }
}
