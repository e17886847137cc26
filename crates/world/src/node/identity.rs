//! Which world this node is in, and how a folder from another is kept out.
//!
//! Every frame between nodes ends with its sender's world, and one from another world is dropped unread. A node with a
//! blank disk enters the world of the first peer that has one, and otherwise waits for an operator (`founding.rs`). The director
//! declares a new world whole once all its groups have had owners.

use super::Node;
use crate::{Output, PeerMessage};
use lanternfall_log::{LateId, World};
use lanternfall_model::{Micros, NodeId, SECOND, Set, ShardInfo, ShardMap};

/// Longer than the grid keeps a frame that it cannot deliver.
const OLD_FRAMES_LIFE: Micros = 5 * SECOND;

#[derive(Default)]
pub struct Identity {
    /// What the switch was last told.
    announced: u32,
    /// No group can count on a copy that this node has lost before it started, or the node has listened for such groups.
    has_listened: bool,
    /// The nodes whose last frame was from another world.
    strangers: Set<NodeId>,
    /// Until then, a frame with no late id may be one that a peer sent just before it got the id.
    old_frames_until: Micros,
}

impl Identity {
    pub fn new(saved: World) -> Identity {
        Identity { announced: saved.id, ..Identity::default() }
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
        if theirs != ours {
            let is_old_frame = theirs.lacks_id() && self.cx.link.now < self.identity.old_frames_until;
            if ours.is_strange_to(theirs) && !is_old_frame {
                self.refuse_stranger(from, theirs);
                return false;
            }
            // A peer's build speaks two formats, and one of them is this build's. So a frame that names one further on is garbled.
            let is_garbled = theirs.format.0 > self.cx.formats.newest.0.saturating_add(1);
            if is_garbled || !self.admit_format(theirs.format) {
                return false;
            }
            // A folder that may be of another world must not get this one's id.
            let is_unfit = ours.lacks_id() && ours.late_id == LateId::Missing && !self.is_map_proven;
            self.enter_world(if is_unfit { World { late_id: ours.late_id, ..theirs } } else { theirs });
        }
        if !self.identity.strangers.is_empty() {
            self.identity.strangers.remove(&from);
        }
        true
    }

    pub(super) fn enter_world(&mut self, world: World) {
        if self.log.world().is_blank() {
            // The director has had no report from it.
            self.placement.next_check = 0;
        }
        let lacked_id = self.log.world().lacks_id();
        self.log.enter_world(world);
        if lacked_id && !self.log.world().lacks_id() {
            self.identity.old_frames_until = self.cx.link.now + OLD_FRAMES_LIFE;
        }
    }

    pub(super) fn has_met_strangers(&self) -> bool {
        !self.identity.strangers.is_empty()
    }

    /// This node is itself the stranger if all the others that keep one of its shards are of another world.
    fn refuse_stranger(&mut self, node: NodeId, theirs: World) {
        let (me, ours, theirs) = (self.cx.link.me, self.log.world().shown_id(), theirs.shown_id());
        if !self.identity.strangers.insert(node) {
            return;
        }
        self.cx.link.incidents.note(self.cx.link.now, "another world", || {
            format!("node {node}'s folder is from world {theirs:08x}, and this is {ours:08x}, so it is ignored")
        });
        // It may not be among those that this node ever writes to.
        self.cx.link.send(node, PeerMessage::Hail);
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

    /// At every turn. The log's ticks bring those often enough.
    pub(super) fn tend_identity(&mut self) {
        self.follow_saved_format();
        self.show_map_to_log();
        if self.log.is_superseded() {
            self.cx.link.outputs.push_back(Output::Stop(
                "another process has been started as this node, and has taken its place. Its data is kept. Start it again \
                 only once the other has stopped"
                    .into(),
            ));
        }
        let world = self.world_for_switch();
        if world != self.identity.announced {
            if self.is_being_founded() {
                self.identity.has_listened = true;
                self.presume_first_owners();
            }
            self.identity.announced = world;
            let [_, map] = self.directory().bulletins();
            self.cx.link.outputs.extend([Output::World(world), Output::Bulletin(map)]);
        }
        self.remind_of_founding();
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
