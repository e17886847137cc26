//! What a node's memory leaves for each of its shards, whatever their own budgets allow.
//!
//! A node may own few shards or many, so its room goes by what they really hold. It keeps a third as much again as its own
//! shards may have, since a failed node's shards are dealt to three heirs. Inherited shards count only towards that
//! ceiling, so a takeover does not stop the heir's own shards from growing.

use crate::Resources;
use crate::owner::Owner;

/// What some shards hold.
#[derive(Clone, Copy, Default)]
pub struct Held {
    pub lasting: usize,
    pub all: usize,
    /// The part of `lasting` that they had when they came under their budgets, as by a restore.
    pub opened: usize,
}

/// How much more all of the node's shards may take together. As in a shard, a holder may have three times what stays free.
#[derive(Clone, Copy)]
pub struct NodeRoom {
    /// For the growth of objects and the like, and for that of the operators'.
    pub data: usize,
    pub operators_data: usize,
    /// For anything, also for work that is under way.
    pub all: usize,
}

impl Default for NodeRoom {
    fn default() -> NodeRoom {
        NodeRoom { data: usize::MAX, operators_data: usize::MAX, all: usize::MAX }
    }
}

impl Held {
    pub fn add(&mut self, other: Held) {
        self.lasting += other.lasting;
        self.all += other.all;
        self.opened += other.opened;
    }

    /// What is left of `bytes`. Work that is under way must end in shards that came too large, so its room lies above those.
    fn left_of(self, bytes: u64, resources: &Resources) -> usize {
        let excess = self.opened.saturating_sub((bytes - resources.reserve_bytes()) as usize);
        (bytes as usize + excess).saturating_sub(self.all)
    }
}

impl NodeRoom {
    /// For the shards that the map gives this node, and for those that it has inherited. `whole` is what both hold.
    pub fn of(own: Held, whole: Held, resources: &Resources) -> [NodeRoom; 2] {
        let left = |bytes: u64, held: usize| (bytes as usize).saturating_sub(held);
        let all = whole.left_of(resources.ceiling_bytes(), resources);
        let data = left(resources.ceiling_bytes() - resources.reserve_bytes(), whole.lasting);
        let of_own = NodeRoom {
            data: data.min(left(resources.data_bytes(), own.lasting)),
            operators_data: data.min(left(resources.own_bytes() - resources.reserve_bytes(), own.lasting)),
            all: all.min(own.left_of(resources.own_bytes(), resources)),
        };
        [of_own, NodeRoom { data, operators_data: data, all }]
    }
}

impl Owner {
    pub fn follow_node_room(&mut self, room: NodeRoom) {
        self.memory.node_room = room;
    }
}
