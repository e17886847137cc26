//! The emitter's end of listens.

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
        let audience = self.all.entry((id.into(), emit.into())).or_insert_with(|| Audience {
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
        let hash = hash_of(id, emit);
        let recent = self.recent.get(hash as usize % RECENT_TOPICS);
        let last_emit = recent.map_or(0, |recent| if recent.hash == hash { recent.at } else { recent.others_at });
        Standing { next: audience.next, quiet: link.now - last_emit.max(since) }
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
