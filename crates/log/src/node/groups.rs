//! A node's groups: which have something to do in the next step, which are awake, and what the quiescent ones add up to.

use crate::{context::Context, group::Group};
use lanternfall_model::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

/// What some groups take of their node.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub owned: usize,
    pub snapshot_bytes: u64,
    pub claimed_bytes: u64,
    pub coming_bytes: u64,
    pub entry_bytes: u64,
}

impl Load {
    fn of(group: &Group, cx: &Context) -> Load {
        let (snapshot_bytes, claimed_bytes) = (group.snapshot_bytes(), group.claimed_bytes(&cx.room));
        Load {
            owned: group.is_reigning().into(),
            snapshot_bytes,
            claimed_bytes,
            coming_bytes: group.coming_bytes(&cx.room),
            entry_bytes: group.stored_bytes(),
        }
    }

    fn add(&mut self, other: Load) {
        self.owned += other.owned;
        self.snapshot_bytes += other.snapshot_bytes;
        self.claimed_bytes += other.claimed_bytes;
        self.coming_bytes += other.coming_bytes;
        self.entry_bytes += other.entry_bytes;
    }

    fn subtract(&mut self, other: Load) {
        self.owned -= other.owned;
        self.snapshot_bytes -= other.snapshot_bytes;
        self.claimed_bytes -= other.claimed_bytes;
        self.coming_bytes -= other.coming_bytes;
        self.entry_bytes -= other.entry_bytes;
    }
}

#[derive(Default)]
struct Quiescent {
    loads: BTreeMap<ShardId, Load>,
    sum: Load,
    /// The largest snapshot that any has had.
    largest_bytes: u64,
    /// In how many of them each node is a member.
    members: BTreeMap<NodeId, usize>,
}

#[derive(Default)]
pub struct Groups {
    pub all: BTreeMap<ShardId, Box<Group>>,
    pub dirty: Vec<ShardId>,
    awake: BTreeSet<ShardId>,
    quiescent: Quiescent,
}

impl Groups {
    pub fn insert(&mut self, shard: ShardId, group: Group, cx: &Context) {
        self.all.insert(shard, Box::new(group));
        self.awake.insert(shard);
        self.touch(shard, cx);
    }

    /// For a group that has ended, and so is awake.
    pub fn remove(&mut self, shard: ShardId) {
        self.all.remove(&shard);
        self.awake.remove(&shard);
    }

    /// Has the group flushed in the next step. What it knows of its peers may be a tick old, which is enough for entries and their answers.
    #[inline]
    pub fn mark(&mut self, shard: ShardId, cx: &Context) -> Option<&mut Group> {
        let group = self.all.get_mut(&shard)?;
        if !std::mem::replace(&mut group.is_dirty, true) {
            self.dirty.push(shard);
            if std::mem::take(&mut group.is_quiescent) {
                self.awake.insert(shard);
                self.quiescent.remove(shard, group);
                group.wake(cx);
            }
        }
        Some(group)
    }

    /// Has the group flushed in the next step, and gives it as it is now.
    pub fn touch(&mut self, shard: ShardId, cx: &Context) -> Option<&mut Group> {
        let group = self.mark(shard, cx)?;
        group.follow_series(cx);
        Some(group)
    }

    /// Wakes every group, so it is only for what seldom happens.
    pub fn touch_all(&mut self, cx: &mut Context, mut action: impl FnMut(&mut Group, &mut Context)) {
        for shard in Vec::from_iter(self.all.keys().copied()) {
            action(self.touch(shard, cx).expect("just listed"), cx);
        }
    }

    /// Runs `action` on every group that is awake, and has those flushed for which it returns true.
    pub fn visit_awake(&mut self, mut action: impl FnMut(&mut Group) -> bool) {
        for shard in &self.awake {
            let group = self.all.get_mut(shard).expect("an awake group exists");
            if action(group) && !std::mem::replace(&mut group.is_dirty, true) {
                self.dirty.push(*shard);
            }
        }
    }

    pub fn awake(&self) -> impl Iterator<Item = (ShardId, &Group)> {
        self.awake.iter().map(|shard| (*shard, &*self.all[shard]))
    }

    /// Wakes the quiescent groups that match.
    pub fn wake_if(&mut self, cx: &Context, is_wanted: impl Fn(&Group) -> bool) {
        let wanted = self.quiescent.loads.keys().filter(|shard| is_wanted(&self.all[shard]));
        Vec::from_iter(wanted.copied()).into_iter().for_each(|shard| _ = self.mark(shard, cx));
    }

    /// Lets the groups become quiescent that have nothing to do, and have had no input since the last flush.
    pub fn quiesce(&mut self, cx: &mut Context) {
        self.awake.retain(|shard| {
            let group = self.all.get_mut(shard).expect("an awake group exists");
            group.is_quiescent = !group.is_dirty && group.may_quiesce(cx);
            if group.is_quiescent {
                self.quiescent.add(*shard, group, cx);
                cx.rounds.census.quiescences += 1;
            }
            !group.is_quiescent
        });
    }

    pub fn has_quiescent_owner(&self) -> bool {
        self.quiescent.sum.owned > 0
    }

    pub fn load(&self, cx: &Context) -> Load {
        let mut sum = self.quiescent.sum;
        self.awake().for_each(|(_, group)| sum.add(Load::of(group, cx)));
        sum
    }

    /// No snapshot is larger.
    pub fn largest_snapshot_bytes(&self) -> u64 {
        self.awake().map(|(_, group)| group.snapshot_bytes()).fold(self.quiescent.largest_bytes, u64::max)
    }

    pub fn greet_members(&self, cx: &mut Context) {
        self.awake().for_each(|(_, group)| group.greet_members(cx));
        for &node in self.quiescent.members.keys().filter(|node| **node != cx.node) {
            cx.links.greet(cx.now, node);
        }
    }
}

impl Quiescent {
    fn add(&mut self, shard: ShardId, group: &Group, cx: &Context) {
        let load = Load::of(group, cx);
        self.loads.insert(shard, load);
        self.sum.add(load);
        self.largest_bytes = self.largest_bytes.max(load.snapshot_bytes);
        group.membership().members().for_each(|member| *self.members.entry(member.replica.node).or_default() += 1);
    }

    fn remove(&mut self, shard: ShardId, group: &Group) {
        self.sum.subtract(self.loads.remove(&shard).expect("it was added"));
        for member in group.membership().members() {
            if let Entry::Occupied(mut count) = self.members.entry(member.replica.node) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}
