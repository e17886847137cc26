//! Guard 8: a proof lapses when its process has heard no one for a while.
//!
//! A process that was stalled or cut off may have been taken for dead, and a *twin* started on a copy of its folder. If that twin
//! has saved entries, the first process has an old log without having restarted. So after a silence of `LAPSE` it counts as restarted.
//!
//! Most silences have no twin, and a group with an absent member must not stop for them. A twin saves nothing until witnesses have
//! heard *news* that the first process has not: of a new reign, of a change of members, or that their owner has met a new boot
//! (`rejoining`). So a member whose proof has lapsed asks the others for their news. If a quorum has none, the proof holds again.
//! The reigns of that quorum's own boots are no news, since an owner that had met the twin would refuse the first process.
//!
//! A guest that was set back with its memory sees the same silence, and what it has forgotten made no news. Those who heard it
//! meanwhile tell it so (`links`). And if the voters that have not answered are a quorum with it, they must have
//! fallen silent before it did.

use super::Group;
use crate::{
    context::Context,
    membership::{Member, Replica},
    message::{Body, Knowledge, News, Proof},
    timing::OWNER_MISSED,
};
use lanternfall_model::{Micros, NodeId};
use std::collections::BTreeSet;

pub const LAPSED: &str = "this node has heard no other for a second";

pub struct Lapse {
    since: Micros,
    /// What the member knew before it followed a later owner.
    knew: Option<Knowledge>,
    answers: Vec<(Replica, News)>,
    /// The nodes whose boots it has met only since. They may have met its twin first.
    strangers: BTreeSet<NodeId>,
}

impl Lapse {
    pub fn forget(&mut self, node: NodeId) {
        self.answers.retain(|(from, _)| from.node != node);
        self.strangers.insert(node);
    }
}

impl Group {
    pub fn let_proof_lapse(&mut self, cx: &mut Context) {
        if !self.is_caught_up {
            self.catch_up_to = None;
        }
        if let Some(lapse) = &mut self.lapse {
            lapse.answers.clear();
        } else if self.has_had_proof() {
            self.lapse =
                Some(Lapse { since: cx.silence.start, knew: None, answers: Vec::new(), strangers: BTreeSet::new() });
        }
        self.ask_for_news(cx);
        if self.owner.is_some() && self.lapse.is_none() {
            self.leave_office(cx, LAPSED);
        }
    }

    /// An owner also asks those that have yet to note its latest meeting.
    pub(super) fn ask_for_news(&self, cx: &mut Context) {
        if !cx.world.can_ask_for_news() {
            return;
        }
        for voter in self.membership.all_voters().map(|voter| voter.replica) {
            let owner = self.owner.as_ref().filter(|it| it.peer(voter).is_some_and(|peer| peer.noted < it.met_at));
            if self.lapse.is_some() || owner.is_some() {
                self.send(cx, voter, Body::WantNews { meeting: owner.map(|owner| (owner.term, owner.met_at)) });
            }
        }
    }

    pub(super) fn note_news(&mut self, stamp: (u64, Micros)) {
        self.news_stamp = self.news_stamp.max(stamp);
    }

    /// Call it with the first stamp of each reign, before that counts as heard.
    pub(super) fn note_reign(&mut self, owner: NodeId, boot: u64, stamp: (u64, Micros)) {
        if self.heard_stamp.0 == 0 && !self.is_new {
            // This boot cannot know what came before.
            self.note_news(stamp);
        }
        if let Some((_, earlier)) = self.reigns.insert(owner, (boot, stamp)).filter(|(earlier, _)| *earlier != boot) {
            self.note_news(earlier);
        }
    }

    /// Whether this member followed that reign before its proof lapsed. An owner that had met a twin since would refuse this boot.
    pub(super) fn has_lapsed_in(&self, term: u64) -> bool {
        self.lapse.as_ref().is_some_and(|lapse| lapse.knew.is_none()) && self.heard_stamp.0 == term
    }

    /// The owner of `term` lets this member rejoin. Under a later owner than its last, it must catch up to be proven again.
    pub(super) fn rejoin(&mut self, term: u64) {
        if self.lapse.is_none() || term < self.raft.term {
            return;
        }
        if self.has_lapsed_in(term) {
            self.lapse = None;
        } else if self.has_had_proof() {
            self.lapse.as_mut().expect("checked above").knew = Some(self.knowledge());
            (self.is_caught_up, self.is_new, self.catch_up_to) = (false, false, None);
        }
    }

    /// This member is known to have forgotten nothing.
    pub(super) fn end_lapse(&mut self) {
        if let Some(lapse) = self.lapse.take() {
            self.is_caught_up |= lapse.knew.is_some();
        }
    }

    fn knowledge(&self) -> Knowledge {
        Knowledge { stamp: self.heard_stamp, members: (self.membership.since.index, self.holds_undelivered_change()) }
    }

    fn news(&self, cx: &Context, to: Replica) -> News {
        let knowledge = self.knowledge();
        let proof = match &self.lapse {
            Some(lapse) => Proof::Lapsed(lapse.knew.unwrap_or(knowledge)),
            None if self.has_had_proof() => Proof::Held,
            None => Proof::Missing,
        };
        News {
            boot: cx.links.own_boot(),
            proof,
            latest: Knowledge { stamp: self.news_stamp, ..knowledge },
            reigns: self.reigns.values().copied().collect(),
            clock_before_gap: cx.links.clock_before_gap(to.node),
        }
    }

    pub(super) fn on_want_news(&mut self, cx: &mut Context, from: Replica, meeting: Option<(u64, Micros)>) {
        if let Some((term, after)) = meeting.filter(|_| self.news_stamp.0 == 0 && !self.is_new) {
            self.first_meeting = (term, after.saturating_sub(1));
        }
        self.note_news(meeting.unwrap_or_default());
        self.send(cx, from, Body::News(Box::new(self.news(cx, from))));
    }

    pub(super) fn on_news(&mut self, cx: &mut Context, from: Replica, theirs: News) {
        let (term, stamp) = theirs.latest.stamp;
        if let Some(lapse) = self.lapse.as_mut().filter(|lapse| !lapse.strangers.contains(&from.node))
            && cx.has_fresh_word_from(from.node)
        {
            lapse.answers.retain(|(earlier, _)| *earlier != from);
            lapse.answers.push((from, theirs));
            if self.has_had_no_twin(cx) {
                self.end_lapse();
                // An owner has sent and counted no entries meanwhile. The echoes make up for that.
                self.beat(cx, true);
            }
        }
        if let Some(peer) = self.owner.as_mut().filter(|it| it.term == term).and_then(|it| it.peer_mut(from)) {
            peer.noted = peer.noted.max(stamp);
            self.end_doubts(cx);
        }
    }

    fn has_had_no_twin(&self, cx: &Context) -> bool {
        let Some(lapse) = &self.lapse else { return false };
        let own = (self.me, self.news(cx, self.me));
        let mut circle = Vec::from_iter(lapse.answers.iter().chain([&own]));
        // If a member may have had a twin itself, that twin may have been the one to hear the news.
        while let Some(at) = circle.iter().position(|(_, member)| !member.is_abreast_of(&circle)) {
            circle.swap_remove(at);
        }
        let is_in_circle = |voter| circle.iter().any(|(member, _)| *member == voter);
        let is_outside = |voter: &Member| !is_in_circle(voter.replica);
        let was_there =
            |voter: &Member| cx.links.heard_at(voter.replica.node).is_some_and(|at| at + OWNER_MISSED > lapse.since);
        let may_be_set_back = self.membership.is_quorum_with_one_more(is_outside)
            && self.membership.all_voters().any(|voter| is_outside(voter) && was_there(voter));
        is_in_circle(self.me)
            && self.membership.quorum_value(|voter| is_in_circle(voter).into()) == 1
            && !may_be_set_back
    }
}

impl News {
    /// Whether its sender is proven, or was until a lapse since which none of the circle has had news.
    fn is_abreast_of(&self, circle: &[&(Replica, News)]) -> bool {
        let knew = match self.proof {
            Proof::Held => return true,
            Proof::Missing => return false,
            Proof::Lapsed(knew) => knew,
        };
        let is_in_circle = |boot| circle.iter().any(|(_, member)| member.boot == boot);
        circle.iter().all(|(_, News { latest, reigns, .. })| {
            latest.stamp <= knew.stamp
                && latest.members <= knew.members
                && reigns.iter().all(|&(boot, stamp)| stamp <= knew.stamp || is_in_circle(boot))
        })
    }
}
