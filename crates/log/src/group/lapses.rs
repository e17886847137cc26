//! Guard 8: a proof lapses when its process has heard no one for a while.
//!
//! A process that was stalled or cut off may have been taken for dead, and a *twin* started on a copy of its folder. If that twin
//! has saved entries, the first process has an old log without having restarted. So after a silence of `LAPSE` it counts as restarted.
//!
//! Most silences have no twin, and a group with an absent member must not stop for them. A twin saves nothing until witnesses have
//! heard *news* that the first process has not: of a new reign, of a change of members, or that their owner has met a new boot
//! (`rejoining`). So a member whose proof has lapsed asks the others for their news. If a quorum has none, the proof holds again.
//!
//! A guest that was set back with its memory sees the same silence, and what it has forgotten made no news. Those who heard it
//! meanwhile tell it so (`links`). So it also asks enough of the voters that were there before that the rest are no quorum with it.

use super::Group;
use crate::{
    context::Context,
    membership::{Member, Replica},
    message::{Body, News, Proof},
    timing::LAPSE,
};
use lanternfall_model::Micros;

pub const LAPSED: &str = "this node has heard no other for a second";

/// The members that have had no news since the proof lapsed.
pub type Lapse = Vec<Replica>;

impl Group {
    pub fn let_proof_lapse(&mut self, cx: &mut Context) {
        if !self.has_had_proof() {
            self.catch_up_to = None;
        }
        self.lapse = self.has_had_proof().then(Lapse::new);
        self.ask_for_news(cx);
        if self.owner.is_some() && (self.lapse.is_none() || !cx.world.can_ask_for_news()) {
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

    fn news(&self, cx: &Context, to: Replica) -> News {
        let proof = match self.lapse {
            Some(_) => Proof::Lapsed,
            None if self.has_had_proof() => Proof::Held,
            None => Proof::Missing,
        };
        News {
            proof,
            stamp: self.news_stamp,
            heard_stamp: self.heard_stamp,
            members_since: self.membership.since.index,
            holds_change: self.holds_undelivered_change(),
            clock_before_gap: cx.links.clock_before_gap(to.node),
        }
    }

    pub(super) fn on_want_news(&mut self, cx: &mut Context, from: Replica, meeting: Option<(u64, Micros)>) {
        self.note_news(meeting.unwrap_or_default());
        self.send(cx, from, Body::News(self.news(cx, from)));
    }

    pub(super) fn on_news(&mut self, cx: &mut Context, from: Replica, theirs: News) {
        self.renew_proof(cx, from, &theirs);
        let (term, stamp) = theirs.stamp;
        if let Some(peer) = self.owner.as_mut().filter(|it| it.term == term).and_then(|it| it.peer_mut(from)) {
            peer.noted = peer.noted.max(stamp);
            self.end_doubts(cx);
        }
    }

    fn renew_proof(&mut self, cx: &mut Context, from: Replica, theirs: &News) {
        let own = self.news(cx, from);
        let Some(clear) = &mut self.lapse else { return };
        let is_witness = match theirs.proof {
            Proof::Held => true,
            // If it has had a twin itself, that twin may have been the one to hear the news.
            Proof::Lapsed => !own.is_new_to(theirs),
            Proof::Missing => false,
        };
        if is_witness && !theirs.is_new_to(&own) && cx.has_fresh_word_from(from.node) && !clear.contains(&from) {
            clear.push(from);
        }
        let is_clear = |voter| voter == self.me || clear.contains(&voter);
        let may_know_more = |Member { replica, .. }: &Member| {
            !is_clear(*replica) && cx.links.heard_at(replica.node).is_some_and(|at| at + LAPSE > cx.silence.start)
        };
        if self.membership.quorum_value(|voter| is_clear(voter).into()) == 1
            && !self.membership.is_quorum_with_one_more(may_know_more)
        {
            self.lapse = None;
            // An owner has sent and counted no entries meanwhile. The echoes make up for that.
            self.beat(cx, true);
        }
    }
}

impl News {
    fn is_new_to(&self, other: &News) -> bool {
        self.stamp > other.heard_stamp
            || (self.members_since, self.holds_change) > (other.members_since, other.holds_change)
    }
}
