//! The memory of the replicas that a shard's watches pin. Their targets may grow at any time, so they are weighed again
//! and again. Creators get equal parts of what there is. A watch that its creator has no room for is lost until it has.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::triggers::watches::Group;
use crate::{Pace, View};
use lanternfall_model::{MS, Map, Micros, Name, OPERATOR};

const WEIGHING_INTERVAL: Micros = 100 * MS;

fn weight_of(group: &Group, target: &Name, cx: &Context) -> usize {
    group.crowded_out.unwrap_or_else(|| cx.replicas.newest(target).map_or(0, View::bytes))
}

/// The most that any one may have, if they want these amounts of `size`. What one does not need goes to the others.
fn fair_part(wants: impl Iterator<Item = usize>, mut size: usize) -> usize {
    let mut wants = Vec::from_iter(wants);
    wants.sort_unstable();
    for (want, left) in wants.iter().zip((1..=wants.len()).rev()) {
        if *want > size / left {
            return size / left;
        }
        size -= want;
    }
    usize::MAX
}

impl Owner {
    pub(in crate::owner) fn weigh_watches(&mut self, cx: &mut Context) {
        let has_swollen =
            cx.replicas.pinned_growth - self.triggers.watches.weighed_growth > self.books.capacities.shard_bytes / 4;
        if cx.link.now < self.triggers.watches.next_weighing && !has_swollen {
            return;
        }
        self.triggers.watches.next_weighing = cx.link.now + WEIGHING_INTERVAL;
        self.triggers.watches.weighed_growth = cx.replicas.pinned_growth;
        let operators = self.schedule.queues.position_of(&OPERATOR.into());
        let (mut wants, mut has_crowded_out) = (Map::<usize, usize>::default(), false);
        for (target, groups) in &self.triggers.watches.by_target {
            for group in groups.iter().filter(|group| Some(group.payers.first()) != operators) {
                *wants.entry(group.payers.first()).or_default() += weight_of(group, target, cx);
                has_crowded_out |= group.crowded_out.is_some();
            }
        }
        let part = fair_part(wants.into_values(), self.books.capacities.shard_bytes / 4);
        if part == usize::MAX && !has_crowded_out {
            return;
        }
        let mut used = Map::<usize, usize>::default();
        // Those that are followed keep their places.
        for is_followed in [true, false] {
            for (target, groups) in &mut self.triggers.watches.by_target {
                let is_next =
                    |it: &&mut Group| it.crowded_out.is_none() == is_followed && Some(it.payers.first()) != operators;
                for group in groups.iter_mut().filter(is_next) {
                    let (weight, used) = (weight_of(group, target, cx), used.entry(group.payers.first()).or_default());
                    let fits = *used + weight <= part;
                    *used += if fits { weight } else { 0 };
                    if is_followed && !fits {
                        cx.replicas.evict(target);
                        (group.crowded_out, group.is_lost) = (Some(weight), true);
                        group.queue_all(target, &mut self.schedule.queues);
                    } else if !is_followed && fits {
                        cx.replicas.pin(target, Pace::for_bound(group.max_age_ms, true), &mut cx.link);
                        (group.crowded_out, group.is_behind, group.next_check) = (None, true, 0);
                    }
                }
            }
        }
    }
}
