//! Telling a pause from a guest that was set back with its memory, where the hypervisor has no generation counter.
//!
//! Either finds that it has not run for a while. But the guest has forgotten what it did in that time, under the same boot id. So a
//! member that wakes has no proof until it has asked the others. One that heard it meanwhile makes it begin anew (`node::waking`).
//!
//! The pause was real if a proven member went on hearing an owner without hearing this one. Otherwise a quorum must answer. And if
//! the voters that do not are a quorum with this one, they must have fallen silent before it did.

use super::Group;
use crate::{
    context::Context,
    membership::{Member, Replica},
    message::{Body, Knowledge, News},
    timing::OWNER_MISSED,
};
use lanternfall_model::{Micros, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub struct Pause {
    knew: Knowledge,
    /// The nodes that it heard just before, and their boots then.
    were_there: BTreeMap<NodeId, Option<u64>>,
    answered: BTreeSet<NodeId>,
}

impl Pause {
    /// Such a peer has forgotten nothing of that time, with a proof or without.
    fn has_run_throughout(&self, cx: &Context, node: NodeId) -> bool {
        self.were_there.get(&node).is_some_and(|boot| boot.is_some() && *boot == cx.links.boot_of(node))
    }
}

impl Knowledge {
    /// By more than a message that was under way would explain.
    fn is_well_after(self, other: Knowledge) -> bool {
        let (term, stamp) = other.stamp;
        self.stamp > (term, stamp.saturating_add(OWNER_MISSED)) || self.members > other.members
    }
}

impl Group {
    pub(super) fn new_pause(&self) -> Pause {
        let mut knew = self.knowledge();
        // Its own later beats show nothing.
        knew.stamp = self.owner.as_ref().map_or(knew.stamp, |owner| (owner.term, Micros::MAX));
        Pause { knew, were_there: BTreeMap::new(), answered: [self.me.node].into() }
    }

    pub(super) fn doubt_pause(&mut self, cx: &mut Context) {
        if cx.may_have_gone_back_since(cx.silence.start) {
            let last_moments = cx.pause.start.saturating_sub(OWNER_MISSED)..=cx.pause.start;
            let was_there = |node: &NodeId| cx.links.heard_at(*node).is_some_and(|at| last_moments.contains(&at));
            let mut pause = self.pause.take().unwrap_or_else(|| self.new_pause());
            for node in self.membership.all_voters().map(|voter| voter.replica.node).filter(was_there) {
                pause.were_there.entry(node).or_insert(cx.links.boot_of(node));
            }
            pause.answered = [cx.node].into();
            self.pause = Some(pause);
            self.ask_for_news(cx, self.membership.all_voters().map(|voter| voter.replica));
        }
    }

    pub(super) fn ask_for_news(&self, cx: &mut Context, members: impl IntoIterator<Item = Replica>) {
        if self.pause.is_some() {
            members.into_iter().for_each(|member| self.send(cx, member, Body::WantNews));
        }
    }

    /// Whether this member followed that reign up to its pause. That owner knows what it has acknowledged.
    pub(super) fn has_paused_in(&self, term: u64) -> bool {
        self.pause.as_ref().is_some_and(|pause| pause.knew.stamp.0 == term)
    }

    /// Whether a follower has a stamp of this reign from a time at which this process did not run.
    pub fn has_forgotten_stamp(&self, cx: &Context, news: &News) -> bool {
        let (term, stamp) = news.latest.stamp;
        self.owner.as_ref().is_some_and(|owner| owner.term == term) && cx.pause.start < stamp && stamp < cx.pause.end
    }

    fn knowledge(&self) -> Knowledge {
        Knowledge { stamp: self.heard_stamp, members: self.membership.since.index }
    }

    pub(super) fn on_want_news(&self, cx: &mut Context, from: Replica) {
        let clock_before_gap = cx.links.clock_before_gap(from.node);
        let news = News { has_had_proof: self.has_had_proof(), latest: self.knowledge(), clock_before_gap };
        self.send(cx, from, Body::News(news));
    }

    pub(super) fn on_news(&mut self, cx: &mut Context, from: Replica, news: News) {
        let Some(pause) = self.pause.as_mut().filter(|_| cx.has_fresh_word_from(from.node)) else { return };
        if !news.has_had_proof && !pause.has_run_throughout(cx, from.node) {
            return;
        }
        pause.answered.insert(from.node);
        let pause = self.pause.as_ref().expect("checked above");
        let has_no_copy =
            |it: &Member| pause.has_run_throughout(cx, it.replica.node) && self.lost_for(cx, it).is_some();
        let is_absent = |voter: &Member| !pause.answered.contains(&voter.replica.node) && !has_no_copy(voter);
        let was_there = |voter: &Member| pause.were_there.contains_key(&voter.replica.node);
        let may_have_served = self.membership.is_quorum_with_one_more(is_absent)
            && self.membership.all_voters().any(|voter| is_absent(voter) && was_there(voter));
        let has_quorum = self.membership.quorum_value(|voter| pause.answered.contains(&voter.node).into()) == 1;
        if news.latest.is_well_after(pause.knew) || (has_quorum && !may_have_served) {
            self.pause = None;
            self.beat(cx, true);
        }
    }
}
