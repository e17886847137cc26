//! Whether the map that a node has started with is current, and whether it is this world's at all.
//!
//! Those who vouch for a node's revocations name their maps too, and count only once it has one as new. Until then its map
//! goes to no client. Worlds that have no id all look alike, so there the map goes to no peer either, splits and moves
//! no shard, and must be the very one that the others have. The director has every map before anyone else, so a later one than
//! its own is a stranger's.
//!
//! The other machines may be joiners that have lost their folders, and cannot start without the map. So clients are given it
//! while one other machine has agreed for long and no one differs. That proves nothing, since both may be of an earlier world.

use super::Node;
use crate::directory::lists_to_read;
use crate::{ListSource, MapMark, Output};
use lanternfall_grid::DOUBTED;
use lanternfall_log::World;
use lanternfall_model::{NodeId, ShardMap, wire};
use xxhash_rust::xxh3::xxh3_64;

impl MapMark {
    /// It leaves out addresses, which each founder takes from its own hosts file.
    pub fn of(map: &ShardMap, world: World) -> MapMark {
        let digest = || {
            let machines = Vec::from_iter(map.nodes.iter().map(|node| (node.id, &node.machine)));
            xxh3_64(&wire::encode(&(&map.shards, &map.plan, machines)))
        };
        MapMark { version: map.version, digest: if world.id == World::UNNAMED { digest() } else { 0 } }
    }
}

impl Node {
    /// The founding map comes from the hosts file, and not from the folder.
    fn is_map_unproven(&self) -> bool {
        !self.is_map_proven && self.map().version > 1
    }

    /// Whether clients must not be given the map.
    pub(super) fn is_map_doubted(&self) -> bool {
        self.is_map_unproven() && (!self.currency.is_map_seconded() || self.has_met_strangers())
    }

    /// Whether even peers of the same world id may be of another world than the map.
    pub(super) fn may_map_be_a_strangers(&self) -> bool {
        self.is_map_unproven() && self.log.world().lacks_id()
    }

    /// Whether it has the founding map only for want of a folder. In a world with no id, that would seem to dispute the others'.
    pub(super) fn is_map_a_stand_in(&self) -> bool {
        self.began_blank && !self.is_map_proven && self.map().version == 1 && self.log.world().lacks_id()
    }

    /// The log needs the map before there can be a director, and while most nodes may have empty folders. So it is enough that
    /// over half of the nodes, of any kind, have no later one.
    pub(super) fn show_map_to_log(&mut self) {
        if self.knows_revocations() {
            self.map_witnesses.clear();
        }
        let map = self.cx.link.routes.map();
        // In a world with no id, empty folders and strangers vouch for nothing, and may be half of the nodes.
        let is_vouched_for = self.knows_revocations()
            || self.map_witnesses.len() + 1 >= lists_to_read(map)
            || self.log.world().lacks_id();
        self.log.follow_map(map, is_vouched_for && !self.bulletins.expects_map_after(map.version, self.cx.link.now));
    }

    /// What its switch is to file the node's maps under.
    pub fn world_for_switch(&self) -> u32 {
        match self.world().id {
            World::UNNAMED if self.is_map_doubted() => DOUBTED | self.cx.link.me,
            id if id != World::BLANK && self.is_map_doubted() => DOUBTED | id,
            id => id,
        }
    }

    /// Whether a peer with that map shows nothing wrong with this node's. Otherwise the node asks for a better one, or stops.
    pub(super) fn is_map_borne_out(&mut self, by: NodeId, source: ListSource, theirs: MapMark) -> bool {
        let version = self.map().version;
        if theirs.version > version {
            self.compare_maps(by, theirs.version);
            return false;
        }
        if !self.may_map_be_a_strangers() || theirs == MapMark::of(self.map(), self.log.world()) {
            self.map_witnesses.extend(self.map().node(by).map(|node| node.id).filter(|by| *by != self.cx.link.me));
            return true;
        }
        if source == ListSource::Director {
            self.cx.link.outputs.push_back(Output::Stop(format!(
                "this folder is from another world, as from before a restore: its map {version} is not one that the \
                 directory has had. Its data is kept. To join the others, start the node with an empty folder"
            )));
        }
        false
    }
}
