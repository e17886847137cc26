//! The emitter's end of listens.
//!
//! Any script anywhere can ask for topics here, so their number has a bound. A topic that finds no room gets a spell that
//! no emit will have, which its listeners see as a gap when they next ask. Topics that have lately had an emit get as much
//! room again, so made-up ones cannot keep them out.

use super::{Asking, Listening, MEMBERSHIP, Position, Standing};
use crate::PeerMessage;
use crate::context::Link;
use lanternfall_model::messages::topic;
use lanternfall_model::{Allowance, Map, Micros, Name, NodeId, Packed, Reign, SECOND, ShardId, limits};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A new audience has half of this, so a topic may begin with a whole second's emits at once.
const BURST: Micros = 2 * SECOND;
const RECENT_TOPICS: usize = 1 << 10;
/// With the longest names.
const AUDIENCE_BYTES: usize = 1 << 10;

struct Audience {
    topic: Name,
    /// In order of id, as a multicast needs them, and how many members each has here.
    nodes: Vec<NodeId>,
    members: Vec<u32>,
    next: Position,
    allowance: Allowance,
    /// If the last thing that it was sent is a gap, when. That stands for any more in the same step.
    gap_at: Option<Micros>,
}

/// An object and its emit.
type TopicKey = (Name, Name);

/// The topics of one listening shard in one reign, each with when it was last asked for, by that shard's clock.
#[derive(Default)]
struct Member {
    asked: Map<TopicKey, Micros>,
    oldest_first: BTreeSet<(Micros, TopicKey)>,
    heard: Micros,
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
    all: Map<TopicKey, Audience>,
    members: Map<(NodeId, ShardId, Reign), Member>,
    /// It has a fixed size, so an emit that no one listens to takes no memory.
    recent: Vec<Recent>,
}

fn hash_of(id: &str, emit: &str) -> u64 {
    xxh3_64_with_seed(id.as_bytes(), xxh3_64(emit.as_bytes()))
}

fn leave(all: &mut Map<TopicKey, Audience>, node: NodeId, topic: &TopicKey) {
    let Audience { nodes, members, .. } = all.get_mut(topic).expect("a member is in its topics' audiences");
    let at = nodes.binary_search(&node).expect("a member is in its topics' audiences");
    members[at] -= 1;
    if members[at] == 0 {
        nodes.remove(at);
        members.remove(at);
    }
    if nodes.is_empty() {
        all.remove(topic);
    }
}

impl Audiences {
    /// Ends the shard's topics that it has not asked for since `oldest`. Says whether the shard is known here.
    pub fn renew(&mut self, node: NodeId, asking: Asking, oldest: Micros, now: Micros) -> bool {
        let Some(member) = self.members.get_mut(&(node, asking.shard, asking.reign)) else { return false };
        member.heard = now;
        while member.oldest_first.first().is_some_and(|(asked, _)| *asked < oldest) {
            let (_, topic) = member.oldest_first.pop_first().expect("just seen");
            member.asked.remove(&topic);
            leave(&mut self.all, node, &topic);
        }
        true
    }

    /// The reign began at `since`. Also says whether there was room for the topic.
    pub fn join(
        &mut self,
        (node, asking): (NodeId, Asking),
        (id, emit): (&str, &str),
        since: Micros,
        link: &mut Link,
    ) -> (Standing, bool) {
        let (key, hash): (TopicKey, _) = ((id.into(), emit.into()), hash_of(id, emit));
        let recent = self.recent.get(hash as usize % RECENT_TOPICS);
        let last_emit = recent.map_or(0, |recent| if recent.hash == hash { recent.at } else { recent.others_at });
        let quiet = link.now - last_emit.max(since);
        let is_live = recent.is_some_and(|recent| recent.hash == hash);
        let most = limits::WATCHED_PER_CREATOR + link.capacities.shard_bytes / 16 / AUDIENCE_BYTES;
        if self.all.len() >= (1 + usize::from(is_live)) * most && !self.all.contains_key(&key) {
            return (Standing { next: Position { spell: link.random.u64(..), number: 0 }, quiet }, false);
        }
        let audience = self.all.entry(key.clone()).or_insert_with(|| Audience {
            topic: topic(id, emit),
            nodes: Vec::new(),
            members: Vec::new(),
            next: Position { spell: link.random.u64(..), number: 0 },
            allowance: Allowance::new(limits::HEARD_PER_SECOND.into(), BURST, link.now),
            gap_at: None,
        });
        let member = self.members.entry((node, asking.shard, asking.reign)).or_default();
        member.heard = link.now;
        let before = member.asked.get(&key).copied();
        match (before, audience.nodes.binary_search(&node)) {
            (Some(before), _) => _ = member.oldest_first.remove(&(before, key.clone())),
            (None, Ok(at)) => audience.members[at] += 1,
            (None, Err(at)) => {
                audience.nodes.insert(at, node);
                audience.members.insert(at, 1);
            }
        }
        // A late copy of an earlier question must not make the topic look ended.
        let asked = before.unwrap_or(0).max(asking.at);
        member.asked.insert(key.clone(), asked);
        member.oldest_first.insert((asked, key));
        (Standing { next: audience.next, quiet }, true)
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

    /// Forgets the shards that no longer ask.
    pub fn expire(&mut self, now: Micros) {
        for ((node, ..), member) in self.members.extract_if(|_, member| now >= member.heard + MEMBERSHIP) {
            member.asked.keys().for_each(|topic| leave(&mut self.all, node, topic));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asker(node: NodeId, at: Micros) -> (NodeId, Asking) {
        (node, Asking { shard: 0, reign: 1, at })
    }

    #[test]
    fn made_up_topics_are_bounded_and_leave_room_for_one_that_has_emits() {
        let link = &mut crate::replica::tests::owners_link();
        link.capacities.shard_bytes = 16 << 20;
        let mut audiences = Audiences::default();
        (0..30_000).for_each(|number| _ = audiences.join(asker(2, 0), ("town:bell", &format!("e{number}")), 0, link));
        assert!(audiences.all.len() < 12_000);
        let mut keeps_spell = |it: &mut Audiences| {
            let [first, second] = [(); 2].map(|()| it.join(asker(3, 0), ("town:bell", "ding"), 0, link).0.next);
            first == second
        };
        assert!(!keeps_spell(&mut audiences));
        audiences.note_emit(&"town:bell".into(), &"ding".into(), 0);
        assert!(keeps_spell(&mut audiences));
    }

    #[test]
    fn a_renewal_keeps_the_topics_that_it_does_not_name_until_the_round_has_passed_them() {
        let (link, mut audiences) = (&mut crate::replica::tests::owners_link(), Audiences::default());
        for (node, at, emit) in [(2, 10, "ended"), (2, 20, "kept"), (2, 5, "kept"), (3, 10, "ended")] {
            audiences.join(asker(node, at), ("town:bell", emit), 0, link);
        }
        let hearers =
            |it: &mut Audiences| ["ended", "kept"].map(|emit| it.note_emit(&"town:bell".into(), &emit.into(), 0));
        assert!(audiences.renew(2, asker(2, 30).1, 20, MEMBERSHIP));
        assert_eq!(hearers(&mut audiences), [1, 1]);
        audiences.expire(MEMBERSHIP);
        assert_eq!(hearers(&mut audiences), [0, 1]);
        assert!(!audiences.renew(3, asker(3, 30).1, 10, MEMBERSHIP));
    }
}
