//! Hands the parts of rounds and their answers to the groups, and ends the series that are of no further use (`rounds`).

use super::Log;
use crate::{
    Census, Machine,
    membership::{DiskId, Replica},
    message::{Part, SeriesRound, Synced},
    rounds::{Arrival, Incoming},
};
use lanternfall_model::{NodeId, ShardId};

impl<M: Machine> Log<M> {
    pub(super) fn take_round(&mut self, from: NodeId, disk: DiskId, round: SeriesRound) {
        let mut arrival =
            self.cx.rounds.incoming.get(&from).map_or(Arrival::OfNewSeries, |series| series.place(&round));
        if matches!(arrival, Arrival::OfNewSeries | Arrival::AfterGap) {
            self.leave_incoming(from);
        }
        if arrival == Arrival::OfNewSeries {
            let series = Incoming::new(round.series);
            arrival = series.place(&round);
            self.cx.rounds.incoming.insert(from, series);
        }
        self.cx.rounds.has_unsealed = true;
        let series = self.cx.rounds.incoming.get_mut(&from).expect("found or inserted above");
        match arrival {
            Arrival::Next => series.hear(self.cx.now, &round),
            Arrival::AfterGap => return series.note_gap(),
            Arrival::Late | Arrival::OfNewSeries => return,
        }
        self.next_timer = self.next_timer.min(self.cx.now + series.lease.preload());
        for part in round.parts {
            self.take_part(from, disk, part);
        }
    }

    fn take_part(&mut self, from: NodeId, disk: DiskId, part: Part) {
        let cx = &mut self.cx;
        let group = self.groups.mark(part.shard(), cx);
        match part {
            Part::Entry { index, commit, data, .. } => {
                group.into_iter().zip([data]).for_each(|(it, data)| it.take_part(cx, from, commit, Some((index, data))))
            }
            Part::Commit { commit, .. } => group.into_iter().for_each(|it| it.take_part(cx, from, commit, None)),
            Part::Join { shard, from: seat, to, last, commit } => {
                let mut group = group.filter(|group| group.replica().seat == to);
                let has_joined = group.as_mut().is_some_and(|it| it.join(cx, Replica { node: from, seat }, disk, last));
                let series = cx.rounds.incoming.get_mut(&from).expect("the caller found it");
                match group.filter(|_| has_joined) {
                    Some(group) => {
                        series.members.insert(shard);
                        group.take_part(cx, from, commit, None);
                    }
                    None => series.refuse(shard),
                }
            }
            Part::Leave { shard } => {
                group.filter(|it| it.followed_node() == Some(from)).into_iter().for_each(|it| it.leave_incoming(cx));
                cx.rounds.incoming.get_mut(&from).into_iter().for_each(|series| series.forget(shard));
            }
        }
    }

    fn incoming_members(&self, from: NodeId) -> Vec<ShardId> {
        self.cx.rounds.incoming.get(&from).into_iter().flat_map(|series| &series.members).copied().collect()
    }

    fn outgoing_members(&self, to: NodeId) -> Vec<ShardId> {
        self.cx.rounds.to(to).into_iter().flat_map(|series| &series.members).copied().collect()
    }

    fn leave_incoming(&mut self, from: NodeId) {
        for shard in self.incoming_members(from) {
            self.groups.mark(shard, &self.cx).into_iter().for_each(|group| group.leave_incoming(&mut self.cx));
        }
    }

    /// Takes these groups out of the series to a node, and gives the followers that have thereby left.
    fn leave_outgoing(&mut self, to: NodeId, shards: Vec<ShardId>) -> Vec<(ShardId, Replica)> {
        let leave = |shard| Some((shard, self.groups.mark(shard, &self.cx)?.leave_outgoing(&mut self.cx, to)?));
        shards.into_iter().filter_map(leave).collect()
    }

    fn end_outgoing(&mut self, to: NodeId) -> Vec<(ShardId, Replica)> {
        let left = self.leave_outgoing(to, self.outgoing_members(to));
        self.cx.rounds.end(&mut self.cx.links, self.cx.now, to);
        left
    }

    fn resume_appends(&mut self, left: Vec<(ShardId, Replica)>) {
        for (shard, follower) in left {
            self.groups.mark(shard, &self.cx).into_iter().for_each(|it| it.resume_appends(&mut self.cx, follower));
        }
    }

    /// For a peer that has restarted.
    pub(super) fn end_series_with(&mut self, node: NodeId) {
        self.leave_incoming(node);
        self.cx.rounds.incoming.remove(&node);
        self.end_outgoing(node);
    }

    pub(super) fn end_all_series(&mut self) {
        let (incoming, outgoing) = (self.cx.rounds.incoming.keys(), self.cx.rounds.all_outgoing());
        let peers = Vec::from_iter(incoming.copied().chain(outgoing.map(|(node, _)| node)));
        peers.into_iter().for_each(|node| self.end_series_with(node));
    }

    pub(super) fn take_synced(&mut self, from: NodeId, synced: Synced) {
        let now = self.cx.now;
        let Some(series) = self.cx.rounds.to(from).filter(|series| series.is_answered_by(&synced, now)) else { return };
        if synced.is_broken {
            self.cx.rounds.census.gaps += 1;
            let left = self.end_outgoing(from);
            return self.resume_appends(left);
        }
        if series.is_unsure_after(&synced, now, self.cx.rounds.newest_echo) {
            self.cx.rounds.census.doubts += 1;
            for shard in self.outgoing_members(from) {
                self.groups
                    .touch(shard, &self.cx)
                    .into_iter()
                    .for_each(|it| it.doubt_clocks(&mut self.cx, from, &synced));
            }
        }
        // The answer says nothing for these, so they leave before it counts.
        if !synced.left.is_empty() {
            let had_joined =
                |shard: &ShardId| self.groups.all.get(shard).is_some_and(|it| it.had_joined(from, synced.heard));
            let left = self.leave_outgoing(from, synced.left.iter().copied().filter(had_joined).collect());
            self.cx.rounds.census.refusals += left.len() as u64;
            self.resume_appends(left);
        }
        self.cx.rounds.answers += 1;
        self.cx.rounds.newest_echo = self.cx.rounds.newest_echo.max(synced.stamp);
        self.cx.rounds.to_mut(from).expect("found above").count(&synced, now);
        let through = synced.synced.min(synced.heard);
        while let Some((round, shard, index)) = self.cx.rounds.to_mut(from).and_then(|it| it.pop_synced(through)) {
            self.groups.mark(shard, &self.cx).into_iter().for_each(|group| group.on_synced(from, round, index));
        }
    }

    /// Wakes the groups whose series have fallen silent, since only their own timers can act on that.
    pub(super) fn run_series_timers(&mut self, is_tick: bool) {
        let now = self.cx.now;
        let mut woken = Vec::new();
        for series in self.cx.rounds.incoming.values_mut().filter(|it| it.wakes_at().is_some_and(|at| now >= at)) {
            series.has_woken_members = true;
            woken.extend(&series.members);
        }
        if is_tick {
            let overfull = self.cx.rounds.all_outgoing().filter(|(_, series)| series.is_overfull());
            for node in Vec::from_iter(overfull.map(|(node, _)| node)) {
                self.end_outgoing(node);
            }
            self.cx.rounds.tick(now);
            let silent = self.cx.rounds.all_outgoing().filter(|(_, series)| series.is_silent(now));
            woken.extend(silent.flat_map(|(_, series)| &series.members));
        }
        woken.into_iter().for_each(|shard| _ = self.groups.mark(shard, &self.cx));
    }

    /// How often the rounds have taken each of their ways.
    pub fn census(&self) -> Census {
        Census { awake: self.groups.awake().count() as u64, ..self.cx.rounds.census }
    }
}
