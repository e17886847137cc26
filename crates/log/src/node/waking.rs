//! What a node does when it finds that more may have happened in its name than it knows of.

use super::Log;
use crate::{
    Machine,
    message::{Body, Item},
    timing::{LAPSE, TWINS_TURN},
};
use lanternfall_model::{Micros, NodeId};

impl<M: Machine> Log<M> {
    /// A pause is noted before anything is done at the new time.
    #[inline]
    pub(super) fn set_time(&mut self, now: Micros) {
        if self.cx.set_time(now) {
            self.note_silence();
        }
    }

    /// If no peer has been believed for long, more may have happened in this node's name than it knows (`group::lapses`).
    pub(super) fn note_silence(&mut self) {
        if self.cx.since(self.cx.in_touch_at) < LAPSE {
            return;
        }
        // Whoever has met a twin says so now, and not once this process is relied on again.
        self.cx.links.greet_all();
        if self.cx.may_have_gone_back_since(self.cx.in_touch_at) {
            self.cx.silence = self.cx.in_touch_at..self.cx.now;
            self.groups.touch_all(&mut self.cx, |group, cx| group.let_proof_lapse(cx));
        }
    }

    /// Says that the caller starts this node anew whenever its guest is loaded from a snapshot. A pause then costs no proof.
    pub fn note_generation_counter(&mut self) {
        self.cx.has_generation_counter = true;
    }

    /// Whether the peer has heard something from this boot that it does not remember saying.
    pub(super) fn has_forgotten(&self, peer: NodeId, item: &Item) -> bool {
        let group = || self.groups.all.get(&item.shard);
        match &item.body {
            Body::News(news) => {
                self.cx.links.was_silent_at(peer, news.clock_before_gap)
                    || group().is_some_and(|group| group.has_forgotten_stamp(&self.cx, news))
            }
            Body::Beat(beat) => group().is_some_and(|group| {
                group.replica().seat == item.to
                    && beat.term >= group.term()
                    && beat.matched > group.last_position().index
            }),
            Body::Synced(synced) => {
                self.cx.rounds.to(peer).is_some_and(|it| it.id == synced.series && it.sent < synced.heard)
            }
            _ => false,
        }
    }

    /// The twin may have ended, so this process goes on as if it had restarted. If the twin runs, it does the same, and has the last word.
    pub(super) fn give_way_to_twin(&mut self) {
        self.times_superseded =
            if self.cx.since(self.cx.booted_at) < TWINS_TURN { self.times_superseded + 1 } else { 1 };
        self.begin_anew("another process has run as this node");
    }

    pub(super) fn begin_anew(&mut self, cause: &str) {
        self.cx.note(format!("{cause}, so this process catches up as if its disk were old"));
        self.end_all_series();
        self.cx.begin_new_boot();
        self.groups.touch_all(&mut self.cx, |group, cx| group.forfeit_proof(cx, cause));
    }

    /// It changes when this process goes on as if it had restarted. What it has vouched for until then may be old.
    pub fn boot(&self) -> u64 {
        self.cx.links.own_boot()
    }

    /// Whether an earlier process of this node may run elsewhere, unknown to some group.
    pub fn has_moved(&self) -> bool {
        self.groups.all.values().any(|group| group.has_own_boot_moved(&self.cx))
    }

    /// Whether this process votes in the shard, where no earlier process of its node can still count.
    pub fn is_settled_voter(&self, shard: lanternfall_model::ShardId) -> bool {
        self.groups.all.get(&shard).is_some_and(|group| group.is_settled_voter(&self.cx))
    }

    /// Whether another process keeps taking this one's place, and so still runs. It then takes no further part.
    pub fn is_superseded(&self) -> bool {
        self.times_superseded > 2
    }
}
