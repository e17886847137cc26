//! An owner's side of `rounds`: which followers join a series, what they are sent in it, and what its answers mean for this group.

use super::{
    APPENDS_IN_FLIGHT_MAX, Group,
    lost_time::AWAY,
    owner::{Owner, Peer},
};
use crate::{
    context::Context,
    membership::Replica,
    message::{Part, Synced},
    rounds::Vouching,
    timing::MEMBER_MISSED,
};
use lanternfall_model::NodeId;
use raft::ProgressState;

/// A follower's place in the series to its node.
#[derive(Clone, Copy)]
pub struct Joined {
    /// Answers to earlier rounds do not speak for it.
    round: u64,
    /// The last entry and the commit index that it has been sent.
    sent: u64,
    commit: u64,
}

impl Peer {
    /// What its series says for it. Its own fields have that only as of the last `follow_outgoing`.
    pub fn vouching(&self, cx: &Context) -> Option<Vouching> {
        let joined = self.joined?;
        Some(cx.rounds.to(self.replica.node)?.vouching).filter(|vouching| vouching.round >= joined.round)
    }

    /// Whether it has been sent all that there is to say, and has answered lately.
    pub fn has_all(&self, cx: &Context, last_index: u64) -> bool {
        self.joined.is_some_and(|joined| joined.commit == last_index && self.holds == last_index)
            && cx.rounds.to(self.replica.node).is_some_and(|series| !series.is_silent(cx.now))
    }
}

impl Owner {
    fn joined_on(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.replica.node == node && peer.joined.is_some())
    }
}

impl Group {
    /// Brings what is known of each follower up to date with the answers of its series.
    pub(super) fn follow_outgoing(&mut self, cx: &Context) {
        let last_index = self.last_index();
        let Some(owner) = &mut self.owner else { return };
        for peer in &mut owner.peers {
            let Some(vouching) = peer.vouching(cx) else { continue };
            peer.stamp = peer.stamp.max(vouching.stamp);
            peer.lease_until = peer.lease_until.max(vouching.lease_until);
            peer.in_touch_at = peer.in_touch_at.max(vouching.stamp);
            peer.heard_at = peer.heard_at.max(Some(vouching.heard_at));
            peer.answering_since = peer.answering_since.max(vouching.answering_since);
            if peer.holds == last_index {
                peer.kept_up_at = peer.heard_at;
            }
            self.heard_stamp = self.heard_stamp.max((owner.term, vouching.stamp));
        }
    }

    fn may_join(&self, cx: &Context, owner: &Owner, peer: &Peer) -> bool {
        let has_been_sent_all = self.raft.prs().get(peer.replica.raft_id()).is_some_and(|progress| {
            progress.state == ProgressState::Replicate && progress.next_idx == self.last_index() + 1
        });
        let is_believed = peer.believed_from.is_some() && peer.doubted_since.is_none() && peer.noted >= owner.edition;
        has_been_sent_all
            && is_believed
            && self.membership.is_voter(peer.replica)
            && self.is_keeping_up(cx, owner, peer.replica)
            && peer.kept_up_at.is_some_and(|at| cx.since(at) < MEMBER_MISSED)
            && peer.ration.is_none()
            && !self.transfers.is_copying_to(peer.replica)
            && peer.difference.is_sure(self.confirmed_at(cx))
            && cx.since(peer.stamp) < AWAY / 2
    }

    /// At each tick. It lets followers join, and sends the commit index to those that no entry has brought it.
    pub(super) fn tend_series(&mut self, cx: &mut Context) {
        let is_usual = self.is_reigning() && self.lapse.is_none() && !self.is_reconfiguring() && !self.needs_flush();
        if !is_usual {
            return;
        }
        let (shard, last, commit) = (self.shard, self.last_position(), self.committed());
        for at in 0..self.owner.as_ref().map_or(0, |owner| owner.peers.len()) {
            let owner = self.owner.as_ref().expect("it reigns");
            let may_join = owner.peers[at].joined.is_none() && self.may_join(cx, owner, &owner.peers[at]);
            let peer = &mut self.owner.as_mut().expect("it reigns").peers[at];
            let to = peer.replica;
            if may_join {
                let series = cx.rounds.begin(cx.now, to.node, peer.stamp);
                series.members.insert(shard);
                series.difference.tighten(cx.now, &peer.difference);
                let join = Part::Join { shard, from: self.me.seat, to: to.seat, last, commit };
                peer.joined = Some(Joined { round: cx.add_part(to.node, join, last.index), sent: last.index, commit });
                cx.rounds.ask_for_echo(to.node);
                cx.rounds.census.joins += 1;
                // raft-rs then sends it nothing.
                self.set_window(to, 0);
            } else if let Some(joined) = peer.joined.as_mut().filter(|joined| joined.commit < commit) {
                joined.commit = commit;
                cx.add_part(to.node, Part::Commit { shard, commit }, joined.sent);
            }
        }
    }

    /// In place of a heartbeat. Unlike a mere echo, its answer has this group flushed.
    pub(super) fn beat_in_round(&self, cx: &mut Context, to: NodeId, joined: Joined) {
        cx.add_part(to, Part::Commit { shard: self.shard, commit: self.committed() }, joined.sent);
        cx.rounds.ask_for_echo(to);
    }

    /// All proposed entries must be in the store.
    pub(super) fn send_parts(&mut self, cx: &mut Context) {
        let (shard, commit, store) = (self.shard, self.committed(), self.raft.store());
        for peer in self.owner.iter_mut().flat_map(|owner| &mut owner.peers) {
            let Some(joined) = &mut peer.joined else { continue };
            for index in joined.sent + 1..=store.last() {
                let data = store.entry(index).data.clone();
                cx.add_part(peer.replica.node, Part::Entry { shard, index, commit, data }, index);
                cx.rounds.census.entries += 1;
                (joined.sent, joined.commit) = (index, commit);
            }
        }
    }

    /// The node's disk has this group's log up to `index`, as that round left it.
    pub fn on_synced(&mut self, node: NodeId, round: u64, index: u64) {
        let Some(owner) = &mut self.owner else { return };
        if let Some(peer) = owner.joined_on(node).filter(|peer| peer.joined.is_some_and(|it| it.round <= round))
            && let Some(progress) = self.raft.mut_prs().get_mut(peer.replica.raft_id())
        {
            peer.holds = peer.holds.max(index);
            progress.maybe_update(index);
            owner.has_new_answers = true;
        }
    }

    pub(super) fn count_answers(&mut self, cx: &mut Context) {
        let Some(owner) = self.owner.as_mut().filter(|owner| owner.has_new_answers) else { return };
        owner.has_new_answers = false;
        if owner.peers.iter().any(|peer| peer.doubted_since.is_some() && peer.noted >= owner.edition) {
            self.follow_outgoing(cx);
            self.end_doubts(cx);
        }
        self.raft.maybe_commit();
    }

    /// Whether the follower on that node had joined by that round.
    pub fn had_joined(&self, node: NodeId, round: u64) -> bool {
        let mut peers = self.owner.iter().flat_map(|owner| &owner.peers);
        peers.any(|peer| peer.replica.node == node && peer.joined.is_some_and(|joined| joined.round <= round))
    }

    /// Gives the follower on that node back to raft-rs, with all that its series has said for it.
    pub fn leave_outgoing(&mut self, cx: &mut Context, node: NodeId) -> Option<Replica> {
        self.follow_outgoing(cx);
        let peer = self.owner.as_mut()?.joined_on(node)?;
        let (replica, joined) = (peer.replica, peer.joined.take()?);
        peer.difference.tighten(cx.now, &cx.rounds.to(node)?.difference);
        cx.rounds.leave(node, self.shard);
        let progress = self.raft.mut_prs().get_mut(replica.raft_id())?;
        progress.ins.reset();
        progress.ins.set_cap(APPENDS_IN_FLIGHT_MAX);
        if progress.state == ProgressState::Replicate {
            progress.next_idx = joined.sent + 1;
        }
        Some(replica)
    }

    pub(super) fn leave_all_outgoing(&mut self, cx: &mut Context) {
        let joined = self.owner.iter().flat_map(|owner| &owner.peers).filter(|peer| peer.joined.is_some());
        for node in Vec::from_iter(joined.map(|peer| peer.replica.node)) {
            self.leave_outgoing(cx, node);
        }
    }

    /// For a follower that has just left. It may have missed any part that it has not answered.
    pub fn resume_appends(&mut self, cx: &mut Context, to: Replica) {
        if self.owner.is_some() && self.matched(to) < self.last_index() {
            self.raft.mut_prs().get_mut(to.raft_id()).into_iter().for_each(|progress| progress.become_probe());
            self.probe(cx, to);
        }
        self.beat_if(cx, |peer| peer.replica == to);
    }

    /// Has the guard against hidden pauses judge an answer of the series to that node, before it counts.
    pub fn doubt_clocks(&mut self, cx: &mut Context, node: NodeId, synced: &Synced) {
        if let Some(peer) = self.owner.as_mut().and_then(|owner| owner.joined_on(node))
            && let Some(series) = cx.rounds.to(node)
        {
            peer.difference.tighten(cx.now, &series.difference);
            let from = peer.replica;
            self.compare_clocks(cx, from, self.raft.term, synced.stamp, synced.clock);
        }
    }
}
