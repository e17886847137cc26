//! Random faults that are aimed at changes of members, which those of `random` seldom hit: cuts at each step of a move, members
//! that were replaced while away, disks from several memberships ago, bars, twins and repeated splits.
//!
//! No shard ever has more than two bad disks, so nothing may be lost. The one exception is the parent of a repeated split.
//! `SEEDS=0..20000 cargo test --release -p lanternfall-log aimed` runs more.

use crate::outdated::copies;
use crate::random::run_seeds;
use crate::sim::{MemoryDisk, Random, Setup, Sim};
use lanternfall_log::GroupStatus;
use lanternfall_model::{MS, Micros, NodeId, SECOND, ShardId};

const NODES: NodeId = 10;
const CHILD: u8 = 10;

struct Plot {
    sim: Sim,
    /// Every node's disk, at some earlier moments.
    archive: Vec<Vec<(NodeId, MemoryDisk)>>,
    /// The nodes that were replaced while they were down, and have stayed down.
    away: Vec<NodeId>,
}

impl Plot {
    fn shuffled(&mut self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|_| self.sim.random.below(1000));
        nodes
    }

    fn members(&mut self, shard: ShardId) -> Vec<NodeId> {
        self.shuffled(self.sim.listed(shard))
    }

    /// Meanwhile it does what nodes do around their logs: they ask after lost groups, and choose stand-ins.
    fn pass(&mut self, most: Micros) {
        let end = self.sim.now + self.sim.random.below(most);
        while self.sim.now < end {
            self.sim.run_for((end - self.sim.now).min(200 * MS));
            let loss = self.sim.nodes.iter().flat_map(|node| &node.notes).find(|note| note.contains("its owner lacks"));
            assert!(loss.is_none() || self.sim.is_split_repeated, "{loss:?}");
            let groups = (0..NODES).flat_map(|id| self.sim.status(id).into_iter().map(move |group| (id, group)));
            for (id, group) in Vec::from_iter(groups) {
                let listed = self.sim.listed(group.shard);
                if group.leader.is_none() && !listed.contains(&id) {
                    self.sim.process(id).log.ask_if_removed(group.shard, &listed);
                }
                if let (true, [], [barred, ..]) = (group.is_rescuing, &group.learners[..], &group.barred[..]) {
                    let members = self.with_newcomer(&group.voters, *barred);
                    self.sim.process(id).log.set_members(group.shard, members);
                }
            }
        }
    }

    fn with_newcomer(&mut self, members: &[NodeId], leaver: NodeId) -> Vec<NodeId> {
        let spares = (0..NODES).filter(|id| !members.contains(id) && self.sim.nodes[*id as usize].process.is_some());
        let newcomer = self.shuffled(spares.collect()).pop().unwrap_or(leaver);
        members.iter().map(|&id| if id == leaver { newcomer } else { id }).collect()
    }

    /// Until the shard is on these nodes, or on those that it was last sent to, and all that run have caught up.
    #[track_caller]
    fn mend(&mut self, shard: ShardId, target: Option<&[NodeId]>) {
        let is_mended = |sim: &Sim| {
            let is_caught_up = |id: &NodeId| {
                sim.nodes[*id as usize].process.is_none()
                    || sim.status(*id).iter().any(|it| it.shard == shard && it.caught_up)
            };
            sim.owner_status(shard).is_some_and(|it| {
                it.voters == target.unwrap_or(&it.target)
                    && it.learners.is_empty()
                    && it.voters.iter().all(is_caught_up)
            })
        };
        let limit = self.sim.now + 60 * SECOND;
        while !is_mended(&self.sim) && self.sim.now < limit {
            target.inspect(|target| self.sim.order_move(shard, target));
            self.pass(400 * MS);
        }
        self.sim.wait(0, MS, is_mended);
        self.sim.run_for(300 * MS);
    }

    fn cut_in_mid_move(&mut self) {
        let (listed, mut members) = (self.sim.listed(0), self.members(0));
        members.retain(|id| Some(*id) != self.sim.owner(0));
        let mut target = self.with_newcomer(&listed, members[0]);
        match (self.sim.random.chance(20), target.len()) {
            (true, 4) if target != listed => target.push(members[0]),
            (true, 5) => target.retain(|id| listed.contains(id)),
            _ => {}
        }
        self.sim.order_move(0, &target);
        // A move logs a target, a learner, a joint change and its end.
        for _ in 0..self.sim.random.below(5) {
            let since = |sim: &mut Sim| sim.owner(0).map(|owner| sim.process(owner).log.voters(0).unwrap().1);
            let (before, limit) = (since(&mut self.sim), self.sim.now + SECOND);
            while since(&mut self.sim) == before && self.sim.now < limit {
                self.sim.run_for(MS / 2);
            }
        }
        let first_cut = 1 + self.sim.random.below(2) as usize;
        self.sim.part(&members[..first_cut]);
        self.pass(250 * MS);
        self.sim.cuts.clear();
        self.sim.part(&members[..=first_cut]);
        self.pass(2 * SECOND);
        if self.sim.random.chance(30) {
            let id = self.members(0)[0];
            self.sim.cut_power(id);
            self.sim.start(id);
        }
        self.sim.cuts.clear();
        self.mend(0, Some(&target));
    }

    fn lose_a_member(&mut self) {
        let (listed, leaver) = (self.sim.listed(0), self.members(0)[0]);
        self.sim.kill(leaver);
        if self.sim.random.chance(60) {
            self.sim.declare_lost(leaver);
        }
        if self.sim.random.chance(25) || self.away.len() >= 4 {
            self.sim.replace_disk(leaver, MemoryDisk::default());
            return self.mend(0, None);
        }
        self.away.push(leaver);
        let target = self.with_newcomer(&listed, leaver);
        self.mend(0, Some(&target));
    }

    /// A node on a barred disk would exit, and be given an empty one.
    fn start_all(&mut self) {
        self.away.clear();
        self.sim.start_all();
        for id in 0..NODES {
            if self.sim.process(id).log.is_own_disk_barred() {
                self.sim.replace_disk(id, MemoryDisk::default());
            }
        }
    }

    /// The shard's good disks tend to come last.
    fn black_out(&mut self, shard: ShardId, old_disks: Vec<(NodeId, MemoryDisk)>, gone: Option<NodeId>) {
        let mut late = self.members(shard);
        late.retain(|id| old_disks.iter().all(|(old, _)| old != id) && self.sim.random.chance(80));
        (0..NODES).for_each(|id| self.sim.cut_power(id));
        old_disks.into_iter().for_each(|(id, disk)| self.sim.node(id).disk = disk);
        (0..NODES).filter(|id| !late.contains(id) && Some(*id) != gone).for_each(|id| self.sim.start(id));
    }

    fn set_disks_back(&mut self) {
        let mut disks = self.sim.random.pick(&self.archive);
        disks.retain(|(_, disk)| disk.names().iter().any(|name| name.starts_with("shard-")));
        disks.sort_by_cached_key(|(id, _)| (self.away.contains(id), self.sim.random.below(1000)));
        disks.truncate(1 + self.sim.random.below(2) as usize);
        self.sim.say(format_args!("old disks for {:?}", Vec::from_iter(disks.iter().map(|(id, _)| id))));
        self.black_out(0, disks, None);
        self.pass(8 * SECOND);
        self.start_all();
        self.mend(0, None);
    }

    fn wake_a_twin(&mut self) {
        let members = self.members(0);
        let (twin, zone, rest) = (members[0], &members[1..3], &members[3..]);
        if self.sim.random.chance(30) {
            zone.iter().for_each(|id| self.sim.cut_both_ways(twin, *id));
        }
        let stalled = self.sim.start_twin(twin);
        self.pass(2 * SECOND);
        for &id in zone {
            if self.sim.random.chance(25) {
                self.sim.kill(id);
                self.sim.start(id);
                self.pass(SECOND);
            }
        }
        self.sim.part(zone);
        self.pass(2 * SECOND);
        rest.iter().for_each(|id| self.sim.kill(*id));
        self.sim.cuts.clear();
        self.sim.wake(stalled);
        self.pass(3 * SECOND);
        self.sim.kill(twin);
        members.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, None);
    }

    /// The twin serves while the group moves, elects and restarts. Those that miss all that then meet the first process.
    fn wake_a_twin_late(&mut self) {
        let (listed, members) = (self.sim.listed(0), self.members(0));
        let (twin, (away, rest)) = (members[0], members[1..].split_at(members.len() - 3));
        let old_disk = self.sim.node(rest[0]).disk.clone();
        let target = if self.sim.random.chance(50) { self.with_newcomer(&listed, away[0]) } else { listed };
        away.iter().for_each(|id| self.sim.cut_both_ways(twin, *id));
        self.sim.order_move(0, &target);
        self.pass(100 * MS);
        let stalled = self.sim.start_twin(twin);
        for id in away {
            let most = self.sim.random.pick(&[5 * MS, 400 * MS, 2 * SECOND]);
            self.pass(most);
            self.sim.part(&[*id]);
        }
        self.sim.run_for(1100 * MS);
        self.pass(SECOND);
        target.iter().filter(|id| !away.contains(id)).for_each(|id| self.sim.kill(*id));
        self.sim.run_for(20 * MS);
        self.sim.cuts.clear();
        self.sim.wake(stalled);
        if self.sim.random.chance(50) {
            self.sim.replace_disk(rest[0], old_disk);
        }
        self.pass(3 * SECOND);
        target.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, Some(&target));
    }

    /// The first process runs on beside one voter. Others restart, and then join those two.
    fn run_a_twin_beyond_a_cut(&mut self) {
        let members = self.members(0);
        let (twin, peer, turncoat) = (members[0], members[1], members[2]);
        self.sim.cut_both_ways(twin, peer);
        let old_disk = self.sim.node(turncoat).disk.clone();
        self.sim.run_for(20 * MS);
        let mut first = self.sim.start_twin(twin);
        for step in 0..3 {
            let span = self.sim.random.below(2 * SECOND);
            first = self.sim.run_both(first, peer, span);
            if step == 0 && self.sim.random.chance(70) {
                self.sim.kill(turncoat);
                self.sim.start(turncoat);
            } else {
                self.sim.part(&members[1..members.len() - 2]);
            }
        }
        members.iter().filter(|id| ![peer, turncoat].contains(id)).for_each(|id| self.sim.kill(*id));
        self.sim.run_for(20 * MS);
        self.sim.cuts.clear();
        self.sim.wake(first);
        if self.sim.random.chance(50) {
            self.sim.replace_disk(turncoat, old_disk);
        }
        self.pass(3 * SECOND);
        members.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, None);
    }

    /// Two first processes run on and hear each other, while their twins serve with the others. One of those then joins them.
    fn run_two_twins_beyond_a_cut(&mut self) {
        let members = self.members(0);
        let (pair, turncoat) = ([members[0], members[1]], members[2]);
        let mut firsts = pair.map(|id| self.sim.start_twin(id));
        for step in 0..3 {
            let span = self.sim.random.below(1500 * MS);
            firsts = self.sim.run_pair_apart(firsts, span);
            if step == 0 && self.sim.random.chance(30) {
                members[2..].iter().for_each(|id| self.sim.kill(*id));
                members[2..].iter().for_each(|id| self.sim.start(*id));
            } else if step == 1 {
                self.sim.kill(turncoat);
            }
        }
        members.iter().for_each(|id| self.sim.kill(*id));
        self.sim.run_for(20 * MS);
        firsts.into_iter().for_each(|first| self.sim.wake(first));
        self.sim.start(turncoat);
        self.pass(3 * SECOND);
        members.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, None);
    }

    /// Three members are left, and none restarts. So the shard must go on without the dead, whatever else holds them up.
    fn interrupt_a_bare_quorum(&mut self) {
        let (mut target, dead) = (self.sim.listed(0), self.members(0).split_off(3));
        dead.iter().for_each(|id| self.sim.kill(*id));
        let before = self.fresh_starts();
        // A pause that begins with the failure is a wait of bug 2006.
        self.sim.run_for(300 * MS);
        for leaver in &dead {
            if self.sim.random.chance(70) {
                target = self.with_newcomer(&target, *leaver);
            }
        }
        for _ in 0..4 {
            self.pass(600 * MS);
            self.sim.order_move(0, &target);
            self.pass(8 * self.sim.setup.round_trip + 20 * MS);
            let (span, percent) = (self.sim.random.below(2500 * MS), self.sim.random.pick(&[30, 100]));
            for id in 0..NODES {
                match (self.sim.random.chance(percent), self.sim.random.chance(50)) {
                    (true, true) => self.sim.node(id).paused_until = self.sim.now + span,
                    (true, false) => self.sim.part(&[id]),
                    (false, _) => {}
                }
            }
            self.sim.run_for(span);
            self.sim.cuts.clear();
        }
        if self.fresh_starts() == before {
            self.mend(0, Some(&target));
        } else {
            let names_the_dead = |it: &GroupStatus| it.waits_for.is_some_and(|wait| dead.contains(&wait.node));
            self.sim.wait(60 * SECOND, 200 * MS, |sim| {
                sim.owner(0).is_some() || (0..NODES).any(|id| sim.status(id).iter().any(names_the_dead))
            });
        }
        dead.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, Some(&target));
    }

    /// To hear of an earlier twin counts as a restart, which is a wait of bug 2006. The shard must then name a node to start.
    fn fresh_starts(&self) -> usize {
        self.sim.nodes.iter().flat_map(|node| &node.notes).filter(|note| note.contains("another process")).count()
    }

    /// The owner is cut off with a bystander, and its patience keeps it in office while a twin serves with the others.
    fn wake_a_twin_beside_a_deposed_owner(&mut self) {
        let Some(owner) = self.sim.owner(0) else { return };
        let mut others = self.members(0);
        others.retain(|id| *id != owner);
        let bystanders = Vec::from_iter((0..NODES).filter(|id| !others.contains(id)));
        let old_disk = self.sim.node(others[1]).disk.clone();
        let keep_in_office = |plot: &mut Plot, tenths| {
            for _ in 0..tenths {
                plot.sim.process(owner).log.ask_if_removed(0, &bystanders);
                plot.sim.process(owner).log.note_lateness(SECOND);
                plot.sim.run_for(100 * MS);
            }
        };
        self.sim.part(&others);
        let stalled = self.sim.start_twin(others[0]);
        let [before, after] = [10 + self.sim.random.below(15), self.sim.random.below(6)];
        keep_in_office(self, before);
        others.iter().take(3).for_each(|id| self.sim.kill(*id));
        self.sim.run_for(20 * MS);
        self.sim.cuts.clear();
        self.sim.wake(stalled);
        keep_in_office(self, after);
        let most = self.sim.random.pick(&[MS, 5 * SECOND]);
        self.pass(most);
        self.sim.replace_disk(others[1], old_disk);
        self.pass(3 * SECOND);
        others.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, None);
    }

    /// A voter's links hold up all that follows its vote, while its twin serves with the others.
    fn run_a_twin_beside_a_new_owner(&mut self) {
        let Some(former) = self.sim.owner(0) else { return };
        let members = self.members(0);
        let holds_office =
            |sim: &Sim, id: NodeId| id != former && sim.status(id).iter().any(|it| it.leader == Some(id));
        self.sim.part(&[former]);
        self.sim.wait(10 * SECOND, MS / 16, |sim| members.iter().any(|id| holds_office(sim, *id)));
        let (owner, mut others): (Vec<_>, Vec<_>) = members.iter().partition(|id| holds_office(&self.sim, **id));
        others.sort_by_key(|id| *id == former);
        let (owner, twin, old_disk) = (owner[0], others[0], self.sim.node(others[1]).disk.clone());
        let bystanders = Vec::from_iter((0..NODES).filter(|id| !members.contains(id)));
        let heals_at = self.sim.now + 1500 * MS + self.sim.random.below(1500 * MS);
        self.sim.stalls.extend([((owner, twin), heals_at), ((twin, owner), heals_at)]);
        self.sim.cuts.clear();
        others[1..].iter().for_each(|id| self.sim.cut_both_ways(owner, *id));
        let mut first = self.sim.start_twin(twin);
        while self.sim.now + 100 * MS < heals_at {
            self.sim.process(owner).log.ask_if_removed(0, &bystanders);
            self.sim.process(owner).log.note_lateness(SECOND);
            first = self.sim.run_both(first, owner, 80 * MS);
        }
        others.iter().take(3).for_each(|id| self.sim.kill(*id));
        self.sim.run_for(20 * MS);
        self.sim.cuts.clear();
        self.sim.wake(first);
        self.sim.replace_disk(others[1], old_disk);
        self.pass(3 * SECOND);
        members.iter().for_each(|id| self.sim.start(*id));
        self.mend(0, None);
    }

    fn repeat_a_split(&mut self) {
        let (child, members) = (ShardId::from(CHILD), self.members(0));
        let (old_disks, gone, behind) = (copies(&mut self.sim, &members[..2]), members[2], &members[3..]);
        behind.iter().for_each(|id| self.sim.kill(*id));
        self.split();
        self.mend(child, None);
        // The child keeps the two old disks at most.
        for &leaver in behind.iter().chain([&gone]) {
            let target = self.with_newcomer(&self.sim.listed(child), leaver);
            self.mend(child, Some(&target));
        }
        if self.sim.listed(child).contains(&gone) {
            return;
        }
        self.black_out(child, old_disks, Some(gone));
        self.sim.histories.remove(&0);
        self.sim.declare_lost(gone);
        self.sim.is_split_repeated = true;
        self.split();
        self.pass(5 * SECOND);
        self.start_all();
        self.mend(child, None);
    }

    fn split(&mut self) {
        self.sim.wait(10 * SECOND, 20 * MS, |sim| sim.owner(0).is_some());
        self.sim.run_for(200 * MS);
        self.sim.wait(10 * SECOND, 20 * MS, |sim| sim.owner(0).is_some());
        self.sim.order_split(0, CHILD);
    }
}

fn run(seed: u64, episodes: u64) {
    run_with(seed, episodes, Setup { has_generation_counter: seed.is_multiple_of(2), ..Setup::default() });
}

fn run_with(seed: u64, episodes: u64, setup: Setup) {
    let random = &mut Random::new(!seed);
    let setup = Setup {
        nodes: NODES,
        voters: random.pick(&[4, 5]),
        round_trip: random.pick(&[200, 2 * MS, 10 * MS]),
        jitter: random.pick(&[0, MS]),
        snapshot_after_bytes: random.pick(&[2 << 10, 1 << 20]),
        proposal_gap: random.pick(&[20 * MS, 200 * MS]),
        entry_bytes: 10,
        ..setup
    };
    let mut plot = Plot { sim: Sim::settled(seed, setup), archive: Vec::new(), away: Vec::new() };
    plot.sim.is_founded = true;
    for _ in 0..8 {
        plot.archive.push(copies(&mut plot.sim, &Vec::from_iter(0..NODES)));
        let episode = plot.sim.random.below(episodes);
        plot.sim.say(format_args!("episode {episode}, on {:?}", plot.sim.listed(0)));
        match episode {
            0..3 => plot.cut_in_mid_move(),
            3..7 => plot.lose_a_member(),
            7..9 => plot.set_disks_back(),
            9 => plot.wake_a_twin(),
            10..12 => plot.wake_a_twin_late(),
            12 => plot.run_a_twin_beyond_a_cut(),
            13..16 => plot.interrupt_a_bare_quorum(),
            16..18 => plot.wake_a_twin_beside_a_deposed_owner(),
            18..20 => plot.run_a_twin_beside_a_new_owner(),
            _ => plot.run_two_twins_beyond_a_cut(),
        }
    }
    if plot.sim.random.chance(30) {
        plot.sim.say("a split");
        plot.start_all();
        plot.repeat_a_split();
    }
}

#[test]
fn faults_that_are_aimed_at_changes_of_members_lose_nothing_and_heal() {
    run_seeds("0..300", |seed| run(seed, 12));
}

#[test]
fn nor_do_they_among_twins_that_run_on_and_blips_that_a_bare_quorum_must_outlast() {
    run_seeds("0..150", |seed| run(seed, 16));
}

#[test]
fn nor_beside_owners_that_were_deposed_unawares() {
    run_seeds("0..100", |seed| run(seed, 18));
}

#[test]
fn nor_beside_owners_that_were_cut_off_as_they_took_office() {
    run_seeds("0..60", |seed| run(seed, 20));
}

#[test]
fn nor_beside_an_old_disk_and_a_process_that_runs_on_if_twins_have_sites_of_their_own() {
    run_seeds("0..300", |seed| run_with(seed, 20, Setup { changes_sites: true, ..Setup::default() }));
}

#[test]
fn nor_if_two_members_move_at_once_and_both_first_processes_run_on() {
    run_seeds("0..60", |seed| run_with(seed, 26, Setup { changes_sites: true, ..Setup::default() }));
}

/// In these, the owner was elected by every member, some of whom witnesses let in before the last had noted the roll.
#[test]
fn an_election_by_all_excuses_no_one_later_in_the_reign() {
    [3001296, 3001490, 3003617, 3050070].into_iter().for_each(|seed| run(seed, 18));
}
