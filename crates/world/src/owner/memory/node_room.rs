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
    /// It changes when a shard comes or goes.
    pub fingerprint: u64,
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

/// Follows one set of a node's shards. Work that is under way must still end when shards have come that take the set past
/// its bound, so the room for that work lies above what they brought.
#[derive(Default)]
struct Bound {
    last: Held,
    /// What has come with shards, as far as it takes the lasting bytes into the reserve.
    excess: usize,
}

/// Those of the shards that the map gives a node, and of all that it owns.
#[derive(Default)]
pub struct NodeBounds {
    own: Bound,
    whole: Bound,
}

impl Held {
    pub fn add(&mut self, other: Held) {
        self.lasting += other.lasting;
        self.all += other.all;
        self.opened += other.opened;
        self.fingerprint = self.fingerprint.wrapping_add(other.fingerprint);
    }
}

impl Bound {
    /// What is left of `bytes`. Only what shards bring counts as excess, so no series of splits or loans raises the bound.
    fn follow(&mut self, held: Held, bytes: u64, resources: &Resources) -> usize {
        let last = std::mem::replace(&mut self.last, held);
        if held.fingerprint != last.fingerprint {
            self.excess = (self.excess + held.lasting).saturating_sub(last.lasting);
        }
        let past_reserve = |lasting: usize| lasting.saturating_sub((bytes - resources.reserve_bytes()) as usize);
        self.excess = self.excess.min(past_reserve(held.lasting));
        (bytes as usize + self.excess.max(past_reserve(held.opened))).saturating_sub(held.all)
    }
}

impl NodeBounds {
    /// The rooms of the shards that the map gives this node, and of those that it has inherited. `whole` is what both hold.
    pub fn follow(&mut self, own: Held, whole: Held, resources: &Resources) -> [NodeRoom; 2] {
        let left = |bytes: u64, held: usize| (bytes as usize).saturating_sub(held);
        let all = self.whole.follow(whole, resources.ceiling_bytes(), resources);
        let data = left(resources.inherited_bytes(), whole.lasting);
        let of_own = NodeRoom {
            data: data.min(left(resources.data_bytes(), own.lasting)),
            operators_data: data.min(left(resources.own_bytes() - resources.reserve_bytes(), own.lasting)),
            all: all.min(self.own.follow(own, resources.own_bytes(), resources)),
        };
        [of_own, NodeRoom { data, operators_data: data, all }]
    }

    /// The lasting bytes of the shards that the map gives this node.
    pub fn own_data_bytes(&self) -> usize {
        self.own.last.lasting
    }
}

impl Owner {
    pub fn follow_node_room(&mut self, room: NodeRoom) {
        self.memory.node_room = room;
    }
}
