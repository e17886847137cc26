//! Which world this node is in, how a new one begins, and how a folder from another is kept out.
//!
//! Every frame between nodes ends with its sender's world, and one from another world is dropped unread. A node with a
//! blank disk enters the world of the first peer that has one. Only when *every* founder has said that it is blank does the
//! first of them draw a new world, whose groups are then founded. It waits a moment first, for any node that joined an earlier
//! one and still runs. The director declares the world whole once all groups have had owners.

use super::Node;
use crate::{Output, PeerMessage};
use lanternfall_log::World;
use lanternfall_model::{MS, Micros, NodeId, SECOND, Set, ShardInfo, ShardMap};

/// Over twice as long as a running node and its switch take to reach a machine that has come back.
pub const FOUNDING_WAIT: Micros = SECOND;
const HAIL_INTERVAL: Micros = 100 * MS;
const COMPLAINT_INTERVAL: Micros = 10 * SECOND;

#[derive(Default)]
pub struct Identity {
    /// What the switch was last told.
    announced: u32,
    founding_wait: Micros,
    /// When the world is drawn, once every founder has been heard.
    founds_at: Option<Micros>,
    /// No group can count on a copy that this node has lost before it started, or the node has listened for such groups.
    has_listened: bool,
    /// The founders that have said that their disks are blank.
    blank_founders: Set<NodeId>,
    /// The nodes whose last frame was from another world.
    strangers: Set<NodeId>,
    next_hail: Micros,
    next_complaint: Option<Micros>,
}

impl Identity {
    pub fn new(saved: World, founding_wait: Micros) -> Identity {
        Identity { announced: saved.id, founding_wait, ..Identity::default() }
    }
}

impl Node {
    /// As its disk has it.
    pub fn world(&self) -> World {
        self.log.saved_world()
    }

    /// Says whether a frame that `from` has sent from `theirs` may be read.
    #[inline]
    pub(super) fn admit_peer(&mut self, from: NodeId, theirs: World) -> bool {
        let ours = self.log.world();
        if !theirs.is_blank() && !ours.is_blank() && theirs.id != ours.id {
            self.refuse_stranger(from, theirs);
            return false;
        }
        if theirs != ours {
            self.log.enter_world(theirs);
        }
        if !self.identity.strangers.is_empty() {
            self.identity.strangers.remove(&from);
        }
        true
    }

    pub(super) fn has_met_strangers(&self) -> bool {
        !self.identity.strangers.is_empty()
    }

    /// This node is itself the stranger if all the others that keep one of its shards are of another world.
    fn refuse_stranger(&mut self, node: NodeId, theirs: World) {
        let (me, ours, theirs) = (self.cx.link.me, self.log.world().id, theirs.id);
        if !self.identity.strangers.insert(node) {
            return;
        }
        self.cx.link.incidents.note(self.cx.link.now, "another world", || {
            format!("node {node}'s folder is from world {theirs:08x}, and this is {ours:08x}, so it is ignored")
        });
        // It may not be among those that this node ever writes to.
        self.cx.link.send(node, PeerMessage::Hailed);
        let is_outvoted = |shard: &&ShardInfo| {
            shard.members.contains(&me)
                && shard.members.iter().all(|it| *it == me || self.identity.strangers.contains(it))
        };
        if let Some(shard) = self.map().shards.iter().find(is_outvoted) {
            let others = Vec::from_iter(shard.members.iter().filter(|it| **it != me));
            self.cx.link.outputs.push_back(Output::Stop(format!(
                "this folder is from another world ({ours:08x}) than those of nodes {others:?} ({theirs:08x}), as from \
                 before a restore. Its data is kept. To join them, start the node with an empty folder"
            )));
        }
    }

    pub(super) fn handle_hail(&mut self, from: NodeId) {
        if self.world().is_blank() {
            self.identity.blank_founders.insert(from);
        } else {
            self.cx.link.send(from, PeerMessage::Hailed);
        }
    }

    /// At every turn. The log's ticks bring those often enough.
    pub(super) fn tend_identity(&mut self) {
        let world = self.world_for_switch();
        if world != self.identity.announced {
            self.identity.has_listened |= self.is_being_founded();
            self.identity.announced = world;
            let [_, map] = self.directory().bulletins();
            self.cx.link.outputs.extend([Output::World(world), Output::Bulletin(map)]);
            for founder in std::mem::take(&mut self.identity.blank_founders) {
                self.cx.link.send(founder, PeerMessage::Hailed);
            }
        }
        if self.log.world().is_blank() && self.first_map.version == 1 {
            self.seek_world();
        }
    }

    fn is_being_founded(&self) -> bool {
        let world = self.log.world();
        self.identity.announced == World::BLANK && !world.is_whole && world.id != World::UNNAMED
    }

    /// The node has been heard by others, and its map is current. A shard that is leaving it is not in that map.
    pub(super) fn note_first_contact(&mut self) {
        if !self.log.world().is_blank()
            && !std::mem::replace(&mut self.identity.has_listened, true)
            && !self.is_being_founded()
        {
            self.log.listen_for_groups(self.cx.link.now);
        }
    }

    fn seek_world(&mut self) {
        let (me, now, identity) = (self.cx.link.me, self.cx.link.now, &mut self.identity);
        let (founders, first) = (&self.first_map.nodes, self.first_map.shards[0].members[0]);
        if me != first {
            if now >= identity.next_hail {
                identity.next_hail = now + HAIL_INTERVAL;
                self.cx.link.send(first, PeerMessage::Hail);
            }
            return;
        }
        let mut missing =
            founders.iter().map(|it| it.id).filter(|it| *it != me && !identity.blank_founders.contains(it));
        if missing.clone().next().is_none() {
            if now >= *identity.founds_at.get_or_insert(now + identity.founding_wait) {
                self.log.enter_world(World::drawn(self.cx.link.random.u64(..)));
            }
        } else if now >= *identity.next_complaint.get_or_insert(now + COMPLAINT_INTERVAL) {
            let missing = Vec::from_iter(&mut missing);
            let note = format!("a new world needs all of its founders, and nodes {missing:?} have not been heard");
            self.cx.link.outputs.push_back(Output::Note(note));
            identity.next_complaint = None;
        }
    }

    pub(super) fn declare_world_whole(&mut self) {
        self.log.enter_world(World { is_whole: true, ..self.log.world() });
    }

    /// Only a shard that has been founded is ever moved or split. This covers a world that was never declared whole.
    pub(super) fn forgo_changed_shards(&mut self, map: &ShardMap) {
        if self.log.world().is_whole {
            return;
        }
        for first in self.first_map.shards.iter().filter(|shard| shard.members[0] == self.cx.link.me) {
            let slot = first.first_slot;
            if map.shard_at(slot) != first || map.last_slot(slot) != self.first_map.last_slot(slot) {
                self.log.forgo_founding(first.id);
            }
        }
    }
}
