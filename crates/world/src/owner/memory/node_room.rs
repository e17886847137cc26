//! What a node's memory leaves for each of its shards, whatever their own budgets allow.
//!
//! A node may own few shards or many, so its room goes by what they really hold. It keeps a third as much again as its own
//! shards may have, since a failed node's shards are dealt to three heirs. Inherited shards count only towards that
//! ceiling, so a takeover does not stop the heir's own shards from growing.
//!
//! The shards' counts are estimates, and leave things out. So a server also tells the node what its allocator has handed out.
//! Whatever that *heap* has beyond the counts and a fixed slack is taken from the room for data. Memory that no one has
//! thought of counting thus still draws on the budget.

use crate::Resources;
use crate::owner::Owner;
use lanternfall_model::{Map, Micros, Name, OPERATOR, SECOND, fair_part};
use std::rc::Rc;

/// The heap of a busy node with no data. It lies outside the usable memory.
const FIXED_HEAP_BYTES: usize = 16 << 20;
/// Parts of the usable memory. The heap may exceed the shards' counts by the first before data loses room.
const SLACK_PERCENT: u64 = 20;
/// An excess counts once it has lasted for one or two of these, so that a snapshot or a burst refuses no data.
const OVERRUN_WINDOW: Micros = 2 * SECOND;
/// Buffers shrink and creators' data stops to keep the heap within the second, and at the third even work that is under way gets no more.
const HEAP_FOR_BUFFERS_PERCENT: u64 = 75;
const HEAP_PERCENT: u64 = 90;
/// Past this part, the node leaves ownerless shards to their other members for a while.
const HEAP_FOR_SHARDS_PERCENT: u64 = 75;

/// Over all of a node's shards, a creator may have so many times the room for data that stays free.
const TIMES_FREE: usize = 7;
/// The same for its work that is under way, in the room for that.
const TIMES_FREE_UNDER_WAY: usize = 15;
/// Past this, its new handlers are refused before their first wait. The rest is for those that have had effects.
const TIMES_FREE_TO_BEGIN: usize = 10;

/// A creator with less than this part of a shard's data is left out of the node's sums. A shard is weighed again once it has
/// changed by as much, or after `WEIGHING_INTERVAL`.
const HEAVY_PARTS: usize = 64;
const WEIGHING_INTERVAL: Micros = 5 * SECOND;
/// A shard's buffer may always have this part of its usual bound.
const LEAST_BUFFER_PARTS: usize = 16;
const LEAST_CACHE_SIXTEENTHS: usize = 4;

/// What some shards hold.
#[derive(Clone, Copy, Default)]
pub struct Held {
    pub lasting: usize,
    pub all: usize,
    /// The part of `lasting` that is the operators'.
    pub operators: usize,
    /// The part of `lasting` that they had when they came under their budgets, as by a restore.
    pub opened: usize,
    /// It changes when a shard comes or goes.
    pub fingerprint: u64,
}

/// How much more all of the node's shards may take together.
#[derive(Clone)]
pub struct NodeRoom {
    /// For the growth of objects and the like, and for that of the operators'.
    pub data: usize,
    pub operators_data: usize,
    /// For such growth by work that is under way. It leaves the avatars their room, and half of the reserve to what passes.
    under_way: usize,
    /// For keys, which leave a quarter of the reserve to what passes. The operators' keys stop only for the heap.
    pub keys: usize,
    pub heap: usize,
    /// For anything, also for work that is under way.
    pub all: usize,
    /// What any one buffer of any shard may hold.
    buffer: usize,
    /// The most data that a creator can grow to, and what the heavy ones have in the shards that the map gives this node.
    largest_share: usize,
    creators: Rc<Map<Name, usize>>,
}

impl Default for NodeRoom {
    fn default() -> NodeRoom {
        let [data, operators_data, under_way, keys, heap, all, buffer, largest_share] = [usize::MAX; 8];
        NodeRoom { data, operators_data, under_way, keys, heap, all, buffer, largest_share, creators: Rc::default() }
    }
}

impl NodeRoom {
    /// Whether a creator that has `in_shard` of data in one shard may have `times` what `growth` leaves of `room`.
    #[inline]
    fn has_share(
        &self,
        creator: &Name,
        in_shard: impl FnOnce() -> usize,
        growth: usize,
        room: usize,
        times: usize,
    ) -> bool {
        let share = room.saturating_sub(growth).saturating_mul(times);
        let held = || self.creators.get(creator).copied().unwrap_or_else(in_shard).min(self.largest_share);
        self.largest_share.saturating_add(growth) <= share || held() + growth <= share
    }

    #[inline]
    pub(super) fn fits(
        &self,
        creator: &Name,
        in_shard: impl FnOnce() -> usize,
        growth: usize,
        is_under_way: bool,
    ) -> bool {
        let (room, times) = if is_under_way { (self.under_way, TIMES_FREE_UNDER_WAY) } else { (self.data, TIMES_FREE) };
        growth == 0
            || self.has_share(creator, in_shard, growth, room, times)
            || (growth <= self.operators_data && creator == OPERATOR)
    }

    /// Whether this creator's handlers could still grow its data after their effects.
    #[inline]
    pub(super) fn lets_handlers_begin(&self, creator: &Name) -> bool {
        self.has_share(creator, || 0, 0, self.under_way, TIMES_FREE_TO_BEGIN) || creator == OPERATOR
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

#[derive(Default)]
pub struct NodeBounds {
    /// Those of the shards that the map gives a node, and of all that it owns.
    own: Bound,
    whole: Bound,
    /// That of its own shards again, with the avatars' room counted as full.
    under_way: Bound,
    /// What the heap has beyond the counts and the slack.
    overrun: usize,
    /// The least of that in the last window and in this one, which ends then.
    least_overruns: [usize; 2],
    window_end: Micros,
    cache_sixteenths: usize,
    creators: Rc<Map<Name, usize>>,
}

/// A shard's heavy creators, as last weighed.
#[derive(Default)]
pub struct Weights {
    creators: Vec<(Name, usize)>,
    lasting: usize,
    due: Micros,
}

impl Held {
    pub fn add(&mut self, other: Held) {
        self.lasting += other.lasting;
        self.all += other.all;
        self.operators += other.operators;
        self.opened += other.opened;
        self.fingerprint = self.fingerprint.wrapping_add(other.fingerprint);
    }
}

impl Bound {
    /// Where the reserve begins, if it usually does at `bytes`. Only what shards bring counts as excess, so no series of splits
    /// or loans raises the bound.
    fn follow(&mut self, held: Held, bytes: usize) -> usize {
        let last = std::mem::replace(&mut self.last, held);
        if held.fingerprint != last.fingerprint {
            self.excess = (self.excess + held.lasting).saturating_sub(last.lasting);
        }
        self.excess = self.excess.min(held.lasting.saturating_sub(bytes));
        (bytes + self.excess).max(held.opened)
    }
}

/// What a node with this heap can spare for shards that it does not own yet.
pub fn room_for_shards(heap_bytes: usize, resources: &Resources) -> usize {
    (FIXED_HEAP_BYTES + resources.percent_of_memory(HEAP_FOR_SHARDS_PERCENT) as usize).saturating_sub(heap_bytes)
}

/// What a node has measured.
pub struct Census {
    /// What the shards hold that the map gives this node, and what all that it owns do.
    pub own: Held,
    pub whole: Held,
    /// What its own shards that it does not serve now had when it last did. They will come back.
    pub away_bytes: usize,
    /// The size of each buffer of each shard.
    pub buffers: Vec<usize>,
    /// It is 0 in a simulation.
    pub heap_bytes: usize,
    pub now: Micros,
}

impl NodeBounds {
    /// Whether a creator could be near its share, so that `sum_creators` is needed.
    pub fn is_filling(&self, resources: &Resources) -> bool {
        self.own_data_bytes() > resources.data_bytes() as usize / 2
    }

    pub fn sum_creators<'a>(&mut self, owners: impl Iterator<Item = &'a Owner>) {
        let mut sums = Map::<Name, usize>::default();
        for (creator, bytes) in owners.flat_map(|owner| &owner.memory.weights.creators) {
            *sums.entry(creator.clone()).or_default() += bytes;
        }
        self.creators = sums.into();
    }

    /// What a cache of the whole node may hold, of its `usual` bound. Those shrink with the room for buffers.
    pub fn cache_bytes(&self, usual: usize) -> usize {
        usual / 16 * self.cache_sixteenths
    }

    fn follow_overrun(&mut self, bytes: usize, now: Micros) {
        let [last, this] = self.least_overruns;
        self.least_overruns = if now < self.window_end { [last, this.min(bytes)] } else { [this, bytes] };
        if now >= self.window_end {
            self.window_end = now + OVERRUN_WINDOW;
        }
        self.overrun = self.least_overruns[0].min(self.least_overruns[1]);
    }

    /// The rooms of the shards that the map gives this node, and of those that it has inherited.
    pub fn follow(
        &mut self,
        Census { own, whole, away_bytes, buffers, heap_bytes, now }: Census,
        resources: &Resources,
    ) -> [NodeRoom; 2] {
        let [data, reserve, inherited] =
            [resources.data_bytes(), resources.reserve_bytes(), resources.inherited_bytes()].map(|it| it as usize);
        let with_avatars = resources.own_bytes() as usize - reserve;
        let (heap_bytes, part) =
            (heap_bytes.saturating_sub(FIXED_HEAP_BYTES), |it| resources.percent_of_memory(it) as usize);
        self.follow_overrun(heap_bytes.saturating_sub(whole.all + part(SLACK_PERCENT)), now);
        let heap = part(HEAP_PERCENT).saturating_sub(heap_bytes);
        // Buffers must have shrunk before a takeover, which is over sooner than they can.
        let bequest = (own.all / 3).saturating_sub(whole.all - own.all);
        let beside_buffers = (heap_bytes + bequest).saturating_sub(buffers.iter().sum());
        let for_buffers =
            part(HEAP_FOR_BUFFERS_PERCENT).saturating_sub(beside_buffers).min(resources.buffers_bytes() as usize);
        self.cache_sixteenths =
            (16 * for_buffers / resources.buffers_bytes().max(1) as usize).max(LEAST_CACHE_SIXTEENTHS);

        let whole_bound = self.whole.follow(whole, inherited);
        let all = (whole_bound + reserve).saturating_sub(whole.all).min(heap);
        let whole_data = inherited.saturating_sub(whole.lasting + self.overrun);
        let largest_share = data / (TIMES_FREE + 1) * TIMES_FREE;
        let of_inherited = NodeRoom {
            data: whole_data.min(part(HEAP_FOR_BUFFERS_PERCENT).saturating_sub(heap_bytes)),
            operators_data: whole_data,
            under_way: (whole_bound + reserve / 2).saturating_sub(whole.lasting),
            keys: all.saturating_sub(reserve / 4),
            heap,
            all,
            // Each buffer may double before the next census.
            buffer: fair_part(buffers.iter().map(|bytes| 2 * bytes), for_buffers),
            largest_share,
            creators: self.creators.clone(),
        };

        let creators = own.lasting - own.operators;
        let of_creators = self.creators.iter().filter(|(creator, _)| *creator != OPERATOR);
        let overdrawn: usize = of_creators.map(|(_, bytes)| bytes.saturating_sub(largest_share)).sum();
        let claimed = Held { lasting: creators + own.operators.max(with_avatars - data), ..own };
        let under_way = (self.under_way.follow(claimed, with_avatars) + reserve / 2).saturating_sub(claimed.lasting);
        let all = all.min((self.own.follow(own, with_avatars) + reserve).saturating_sub(own.all));
        let of_own = NodeRoom {
            // What one creator has in the reserve takes no room from other creators, nor from the avatars.
            data: of_inherited.data.min((data + overdrawn).saturating_sub(own.lasting + away_bytes + self.overrun)),
            operators_data: whole_data
                .min(with_avatars.saturating_sub(own.operators + data.min(creators + self.overrun))),
            under_way: under_way.min(of_inherited.under_way),
            keys: all.saturating_sub(reserve / 4),
            all,
            ..of_inherited.clone()
        };
        // What creators add to inherited shards goes home with those, so it stops where three full heirs would.
        let data = of_inherited.data.min((data / 3 * 4).saturating_sub(whole.lasting + away_bytes));
        [of_own, NodeRoom { data, ..of_inherited }]
    }

    /// The lasting bytes of the shards that the map gives this node, with what they take uncounted.
    pub fn own_data_bytes(&self) -> usize {
        self.own.last.lasting + self.overrun
    }
}

impl Owner {
    pub fn follow_node_room(&mut self, room: NodeRoom) {
        self.memory.node_room = room;
    }

    /// What a buffer may hold that has a `parts`th of the shard's budget while the node has room.
    #[inline]
    pub(in crate::owner) fn buffer_bytes(&self, parts: usize) -> usize {
        let usual = self.books.capacities.shard_bytes / parts;
        self.memory.node_room.buffer.clamp(usual / LEAST_BUFFER_PARTS, usual)
    }

    /// Finds the shard's heavy creators, if that is due, and says whether it was.
    pub fn weigh_creators(&mut self, now: Micros) -> bool {
        let (lasting, weights) = (self.held_on_node().lasting, &self.memory.weights);
        let is_due = now >= weights.due || lasting.abs_diff(weights.lasting) > lasting / HEAVY_PARTS;
        if is_due {
            let names = self.schedule.queues.all.creators().iter().map(|creator| &creator.name);
            let heavy =
                names.map(|name| (name, self.lasting_bytes_of(name))).filter(|(_, it)| *it > lasting / HEAVY_PARTS);
            let creators = heavy.map(|(name, bytes)| (name.clone(), bytes)).collect();
            self.memory.weights = Weights { creators, lasting, due: now + WEIGHING_INTERVAL };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// For a node of 1,000 MiB, whose shards count 100.
    fn room(bounds: &mut NodeBounds, heap_mib: usize, buffers: Vec<usize>, seconds: u64) -> NodeRoom {
        let own = Held { lasting: 100 * MIB, all: 100 * MIB, ..Held::default() };
        let census = Census {
            own,
            whole: own,
            away_bytes: 0,
            buffers,
            heap_bytes: FIXED_HEAP_BYTES + heap_mib * MIB,
            now: seconds * SECOND,
        };
        let [room, _] = bounds.follow(census, &Resources::of(1_000 << 20, 33 << 20));
        room
    }

    #[test]
    fn memory_that_no_one_counts_takes_the_room_for_data_once_it_lasts_and_leaves_the_avatars_theirs() {
        let bounds = &mut NodeBounds::default();
        let rooms = [(300, 0), (700, 1), (700, 2), (700, 4), (400, 5), (900, 5)]
            .map(|(heap, at)| room(bounds, heap, Vec::new(), at));
        assert_eq!(rooms.each_ref().map(|room| room.data / MIB), [250, 50, 50, 0, 150, 0]);
        assert_eq!((rooms[3].operators_data / MIB, rooms[5].all), (70, 0));
    }

    #[test]
    fn caches_shrink_while_the_heap_would_have_no_room_for_a_takeover() {
        let bounds = &mut NodeBounds::default();
        let caches = [600, 666, 740].map(|heap| (room(bounds, heap, Vec::new(), 0), bounds.cache_bytes(16)).1);
        assert_eq!(caches, [16, 8, 4]);
    }

    #[test]
    fn shards_that_are_away_or_inherited_give_creators_no_more_room() {
        let held = |mib: usize| Held { lasting: mib * MIB, all: mib * MIB, ..Held::default() };
        let (own, whole, buffers) = (held(200), held(300), Vec::new());
        let census = Census { own, whole, away_bytes: 100 * MIB, buffers, heap_bytes: 0, now: 0 };
        let rooms = NodeBounds::default().follow(census, &Resources::of(1_000 << 20, 33 << 20));
        assert_eq!(rooms.map(|room| room.data / MIB), [50, 66]);
    }

    #[test]
    fn buffers_of_many_shards_share_a_tenth_and_a_lone_large_one_has_what_they_leave() {
        let bounds = &mut NodeBounds::default();
        assert_eq!(room(bounds, 0, vec![8 * MIB; 4], 0).buffer, usize::MAX);
        assert_eq!(room(bounds, 0, vec![8 * MIB; 100], 0).buffer, MIB);
        assert_eq!(room(bounds, 0, [vec![MIB / 2; 50], vec![40 * MIB]].concat(), 0).buffer, 50 * MIB);
    }
}
