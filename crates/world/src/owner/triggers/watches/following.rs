//! Keeps each watched target pinned, judged and weighed, and queues its watchers when there is news for them.

use super::freshness::{Judgment, Standing, Watched};
use super::room::Charge;
use super::{Watches, find_group, group_of};
use crate::context::Context;
use crate::owner::Owner;
use crate::{Pace, View};
use lanternfall_model::{Micros, Name, SECOND};

/// Watched replicas may take a shard's budget divided by this.
const ROOM_DIVISOR: usize = 4;
const INHERITED_PER_STEP: usize = 500;
/// A shard weighs this many of its crowded-out targets at a time.
const WEIGHED_TOGETHER: usize = 4;
const WEIGHING_TIME: Micros = SECOND;

#[derive(Clone, Copy, PartialEq)]
pub enum Following {
    /// Its replica is not pinned yet. A new owner serves first, and pins its targets over the next steps.
    NotYet,
    Pinned(Judgment),
    /// Its creator has no room for its replica.
    CrowdedOut,
}

impl Following {
    #[inline]
    pub fn is_lost(self) -> bool {
        matches!(self, Following::CrowdedOut | Following::Pinned(Judgment { standing: Standing::Lost, .. }))
    }
}

impl Owner {
    /// Starts loading what these targets' watches will need into the processor's cache.
    pub fn warm_targets<'a>(&self, targets: impl Iterator<Item = &'a Name> + Clone, cx: &Context) {
        cx.replicas.warm_rows(targets.clone());
        self.triggers.watches.warm(targets);
    }

    /// Pins a target that is not pinned.
    pub(super) fn follow_target(&mut self, watched @ (target, max_age_ms): &Watched, cx: &mut Context) -> Standing {
        let Watches { by_target, freshness, room, .. } = &mut self.triggers.watches;
        let group = group_of(by_target, watched);
        cx.replicas.pin(target, Pace::for_bound(*max_age_ms, true), &cx.link);
        let judgment = freshness.add(watched, self.books.since, cx);
        group.following = Following::Pinned(judgment);
        let bytes = cx.replicas.newest(target).map_or(group.charge.bytes, View::bytes);
        let charge = Charge { bytes, is_crowded_out: false, ..group.charge };
        room.change(watched, &mut group.charge, charge);
        group.choose_payer(watched, room, &self.schedule.queues);
        judgment.standing
    }

    /// The same, and has its watchers look as soon as there can be a view.
    fn resume_target(&mut self, watched: &Watched, cx: &mut Context) {
        if self.follow_target(watched, cx) == Standing::Trusted {
            group_of(&mut self.triggers.watches.by_target, watched).queue_all(
                &watched.0,
                &mut self.schedule.queues,
                cx,
            );
        }
    }

    pub(in crate::owner) fn follow_inherited_targets(&mut self, cx: &mut Context) {
        let inherited = &mut self.triggers.watches.inherited;
        let count = INHERITED_PER_STEP.min(self.books.capacities.due_per_step);
        let due = inherited.split_off(inherited.len().saturating_sub(count));
        self.warm_targets(due.iter().map(|(target, _)| target), cx);
        cx.rows_walked += due.len() as u64;
        for watched in due {
            let mut groups = self.triggers.watches.by_target.get(&watched.0).into_iter().flatten();
            if groups.any(|group| group.max_age_ms == watched.1 && group.following == Following::NotYet) {
                self.resume_target(&watched, cx);
            }
        }
    }

    /// A pinned replica has a newer view.
    pub fn handle_replica_changed(&mut self, id: &Name, cx: &mut Context) {
        if id.starts_with('$') {
            return self.script_changed(id, cx);
        }
        let Watches { by_target, freshness, room, .. } = &mut self.triggers.watches;
        for group in by_target.get_mut(id).into_iter().flatten() {
            let Following::Pinned(judgment) = &mut group.following else { continue };
            let watched = (id.clone(), group.max_age_ms);
            freshness.note_changed(&watched, judgment, self.books.since, cx);
            let charge = Charge { bytes: cx.replicas.newest(id).map_or(0, View::bytes), ..group.charge };
            room.change(&watched, &mut group.charge, charge);
            group.queue_all(id, &mut self.schedule.queues, cx);
        }
    }

    /// A pinned replica has the same view, from another source or from none.
    pub fn handle_replica_moved(&mut self, id: &Name, cx: &mut Context) {
        let Watches { by_target, freshness, .. } = &mut self.triggers.watches;
        for group in by_target.get_mut(id).into_iter().flatten() {
            let Following::Pinned(judgment) = &mut group.following else { continue };
            if freshness.note_changed(&(id.clone(), group.max_age_ms), judgment, self.books.since, cx) {
                group.queue_all(id, &mut self.schedule.queues, cx);
            }
        }
    }

    pub(in crate::owner) fn check_watches(&mut self, cx: &mut Context) {
        let Watches { by_target, freshness, .. } = &mut self.triggers.watches;
        let due = freshness.take_due(|watched| group_of(by_target, watched).watchers.len(), self.books.since, cx);
        cx.replicas.warm_rows(due.iter().map(|(target, _)| target));
        cx.rows_walked += due.len() as u64;
        for watched in due {
            let group = group_of(by_target, &watched);
            let Following::Pinned(judgment) = &mut group.following else { unreachable!("only pinned ones are judged") };
            if freshness.review(&watched, judgment, self.books.since, cx) {
                group.queue_all(&watched.0, &mut self.schedule.queues, cx);
            }
        }
    }

    #[inline]
    pub(in crate::owner) fn next_sharing_of_watches(&self) -> Option<Micros> {
        self.triggers.watches.room.deadline(self.buffer_bytes(ROOM_DIVISOR))
    }

    /// Crowds out the targets that their creators have no room for, and takes back those that fit again.
    pub(in crate::owner) fn share_out_watches(&mut self, cx: &mut Context) {
        let size = self.buffer_bytes(ROOM_DIVISOR);
        for watched in self.triggers.watches.room.share_out(size, cx.link.now) {
            let Watches { by_target, freshness, room, .. } = &mut self.triggers.watches;
            let group = group_of(by_target, &watched);
            let Following::Pinned(judgment) = group.following else {
                self.resume_target(&watched, cx);
                continue;
            };
            if group.choose_payer(&watched, room, &self.schedule.queues) {
                continue;
            }
            freshness.remove(&watched, judgment);
            cx.replicas.evict(&watched.0);
            group.following = Following::CrowdedOut;
            let charge = Charge { is_crowded_out: true, ..group.charge };
            room.change(&watched, &mut group.charge, charge);
            group.queue_all(&watched.0, &mut self.schedule.queues, cx);
        }
    }

    /// For a target that is crowded out. It comes back once its new payer has room, and at once for the operator.
    pub(super) fn pass_on_charge(&mut self, watched: &Watched, cx: &mut Context) {
        let Watches { by_target, room, .. } = &mut self.triggers.watches;
        let group = group_of(by_target, watched);
        group.choose_payer(watched, room, &self.schedule.queues);
        if group.charge.payer.is_none() {
            self.resume_target(watched, cx);
        }
    }

    #[inline]
    pub(in crate::owner) fn next_weighing_of_watches(&self) -> Option<Micros> {
        let Watches { room, on_scales, next_weighing, .. } = &self.triggers.watches;
        (room.has_crowded_out() || !on_scales.is_empty()).then_some(*next_weighing)
    }

    /// Nothing tells of a target that is crowded out, so each is pinned in its turn, and charged as it is then.
    pub(in crate::owner) fn weigh_crowded_out_targets(&mut self, cx: &mut Context) {
        for watched in std::mem::take(&mut self.triggers.watches.on_scales) {
            let Watches { by_target, room, .. } = &mut self.triggers.watches;
            if let Some(group) = find_group(by_target, &watched).filter(|it| it.following == Following::CrowdedOut) {
                let bytes = cx.replicas.newest(&watched.0).map_or(group.charge.bytes, View::bytes);
                let charge = Charge { bytes, ..group.charge };
                room.change(&watched, &mut group.charge, charge);
                self.pass_on_charge(&watched, cx);
            }
            cx.replicas.evict(&watched.0);
        }
        let Watches { room, on_scales, next_weighing, .. } = &mut self.triggers.watches;
        (*on_scales, *next_weighing) = (room.next_to_weigh(WEIGHED_TOGETHER, cx.link.now), cx.link.now + WEIGHING_TIME);
        on_scales.iter().for_each(|(target, _)| cx.replicas.pin(target, Pace::UNBOUNDED, &cx.link));
    }
}
