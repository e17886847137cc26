//! The faults. Each is done, held and undone, and the next waits until every node says that it is ready, because a
//! disk counts as bad until then.

use crate::cast::{BOOTH, REGISTER, REGULAR, STALL, kind_of};
use crate::driver::Ask;
use crate::load::{self, ERRAND_KINDS, Lane};
use crate::local::disks::Image;
use crate::local::links::CLIENTS;
use crate::local::{Local, PATIENCE, Process};
use crate::record::{Bound, Entry, Fault, Route};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures_util::future::join_all;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Name, NodeId, VOTERS};
use rustix::process::Signal;
use std::time::{Duration, Instant};
use tokio::time::sleep;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// kill -9 one node
    Kill,
    /// kill -9 two nodes, which stalls the shards that they share
    KillTwo,
    /// SIGSTOP one node
    Pause,
    /// kill -9 one machine's switch
    KillSwitch,
    /// SIGSTOP one machine's switch
    PauseSwitch,
    /// kill -9 one machine's switch and all its nodes
    KillMachine,
    /// SIGSTOP one machine's switch and all its nodes
    PauseMachine,
    /// Pause a node until it has been replaced, and wake it with reads waiting and no news from the others
    Sleeper,
    /// Cut one machine off from the others; clients still reach it
    Cut,
    /// Cut one machine off from the others and from the library's clients
    Isolate,
    /// Lose all that one machine sends, or all that it is sent
    OneWay,
    /// Cut the link between two machines
    CutLink,
    /// Cut two machines off from the rest
    Partition,
    /// Restart a node on an earlier copy of its disk
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    /// Make the writes of one node, or of all, fail
    FullDisk,
    /// kill -9 everything, and at times give one node an old, empty or corrupt disk
    Blackout,
    /// SIGTERM and restart each machine in turn
    Rolling,
    /// Kill an owner while it has a handler suspended in each kind of call
    Ambush,
    /// Add a node. Shards then split and move during the faults that follow
    Join,
    /// Drain a node that has joined
    Drain,
    /// Replace every machine's disk in turn, as the manual says. The first, and half of the rest, are away for 40 s
    ReplaceDisks,
    /// Replace one disk slowly and then all quickly. Then kill -9 everything, and start four machines before the others
    ReplaceDisksAndBoot,
    /// Empty the disks of two nodes at once
    TwoEmptyDisks,
    /// Roll two nodes' disks back to when a third was stopped, and start those three before the others
    TwoOldDisks,
    /// No fault, for as long as one would be held
    Calm,
}

/// Long enough for a machine's copies to be rebuilt on others.
const ABSENCE: Duration = Duration::from_secs(40);
/// How long before the others the first machines are back from a blackout.
const HEAD_START: Duration = Duration::from_secs(3);
/// Enough objects to have some in every shard.
const PROBES: usize = 200;

impl Kind {
    /// The others take minutes, or ask for more than one bad disk at a time, so a run has them only by name.
    pub fn is_usual(&self) -> bool {
        use Kind::*;
        !matches!(self, ReplaceDisks | ReplaceDisksAndBoot | TwoEmptyDisks | TwoOldDisks | Calm)
    }

    pub fn needs_proxies(self) -> bool {
        matches!(self, Kind::Sleeper | Kind::Cut | Kind::Isolate | Kind::OneWay | Kind::CutLink | Kind::Partition)
    }

    /// Where each node is alone on its machine, these are the same as `Kill` and `Pause`.
    pub fn needs_shared_switches(self) -> bool {
        matches!(self, Kind::KillSwitch | Kind::PauseSwitch | Kind::KillMachine | Kind::PauseMachine)
    }
}

pub struct Nemesis<'a> {
    pub cluster: &'a mut Local,
    pub lane: Lane,
}

fn both_ways(side: &[u32], other: &[u32]) -> Vec<(u32, u32)> {
    side.iter().flat_map(|a| other.iter().flat_map(|b| [(*a, *b), (*b, *a)])).collect()
}

/// A node whose switch alone is paused must still answer its HTTP callers in time.
fn pause(cluster: &Local, processes: &[Process], fault: &mut Fault) -> Result<()> {
    for process in processes {
        cluster.signal(*process, Signal::STOP)?;
        if let Process::Node(node) = process {
            fault.paused.push(*node);
        }
    }
    Ok(())
}

/// Records the failure, if there is one.
fn is_whole(lane: &Lane, failure: Option<(NodeId, String)>) -> bool {
    let Some((node, why)) = failure else { return true };
    lane.driver.record.push(Entry::NodeFailed { at: lane.driver.record.now(), node, why });
    false
}

impl Nemesis<'_> {
    /// Does one fault to the owner of `object`, and records it. Says whether the cluster came back whole.
    pub async fn strike(&mut self, kind: Kind, object: &Name, hold: Duration, mut fault: Fault) -> Result<bool> {
        let driver = self.lane.driver.clone();
        let mut nodes = self.cluster.http.nodes();
        self.lane.rng.shuffle(&mut nodes);
        let owner = self.cluster.http.owner(nodes[0], object).await;
        nodes.sort_by_key(|node| Some(*node) != owner);
        fault.kind = kind.to_possible_value().context("kinds have names")?.get_name().into();
        (fault.nodes, fault.began) = (vec![nodes[0]], driver.record.now());

        let mut failure = self.cluster.take_ended();
        if failure.is_none() {
            self.inflict(kind, &nodes, &mut fault).await?;
            sleep(hold).await;
            fault.healed = driver.record.now();
            if let Some(witness) = nodes.iter().find(|node| !fault.nodes.contains(node)) {
                let asked = tokio::time::timeout(Duration::from_millis(100), self.cluster.http.owner(*witness, object));
                fault.failed_over = owner.is_some() && asked.await.ok().flatten().is_some_and(|now| Some(now) != owner);
            }
            self.heal(kind, &fault)?;
            failure = self.cluster.await_ready().await;
            fault.repaired = driver.record.now();
            driver.record.push(Entry::Fault(fault));
            if failure.is_none() {
                failure = self.cluster.await_agreeing_status().await;
            }
        }
        if is_whole(&self.lane, failure) {
            return Ok(true);
        }
        self.cluster.start_stopped()?;
        Ok(false)
    }

    /// The first of `nodes` is the victim, and the rest are in random order.
    async fn inflict(&mut self, kind: Kind, nodes: &[NodeId], fault: &mut Fault) -> Result<()> {
        let (cluster, rng) = (&mut *self.cluster, &mut self.lane.rng);
        let (victim, machines) = (&nodes[..1], cluster.machines_of(nodes));
        let (machine, others) = machines.split_at(1);
        if kind.needs_proxies() || kind.needs_shared_switches() {
            fault.nodes = cluster.nodes_on(machine);
        }
        match kind {
            Kind::Kill => cluster.stop(victim, Signal::KILL).await?,
            Kind::KillTwo => {
                fault.nodes = nodes[..2].to_vec();
                cluster.stop(&fault.nodes, Signal::KILL).await?;
            }
            Kind::KillSwitch => cluster.stop(&[cluster.switch_of(machine[0])], Signal::KILL).await?,
            Kind::KillMachine => cluster.stop(&cluster.processes_on(machine), Signal::KILL).await?,
            Kind::Pause => pause(cluster, &[nodes[0].into()], fault)?,
            Kind::PauseSwitch => pause(cluster, &[cluster.switch_of(machine[0])], fault)?,
            Kind::PauseMachine => pause(cluster, &cluster.processes_on(machine), fault)?,
            Kind::Sleeper => self.sleeper(nodes, fault).await?,
            Kind::Cut => cluster.links.cut(both_ways(machine, others)),
            Kind::Isolate => cluster.links.cut(both_ways(machine, &[others, &[CLIENTS]].concat())),
            Kind::OneWay => cluster.links.cut(both_ways(machine, others).into_iter().skip(rng.usize(..2)).step_by(2)),
            Kind::CutLink => cluster.links.cut(both_ways(machine, &others[..1])),
            Kind::Partition => {
                fault.nodes = cluster.nodes_on(&machines[..2]);
                cluster.links.cut(both_ways(&machines[..2], &machines[2..]));
            }
            Kind::OldDisk | Kind::EmptyDisk | Kind::CorruptDisk => {
                self.spoil_disk(kind, &[nodes[0].into()], fault).await?
            }
            Kind::FullDisk => {
                fault.nodes = if rng.u32(..3) == 0 { nodes } else { victim }.to_vec();
                fault.nodes.iter().try_for_each(|node| cluster.limit_files(*node, Some(rng.u64(..2) * 1000)))?;
            }
            Kind::Blackout => {
                fault.nodes = nodes.to_vec();
                let damage = [Kind::Kill, Kind::OldDisk, Kind::EmptyDisk, Kind::CorruptDisk][rng.usize(..4)];
                fault.kind += &format!(" ({damage:?})");
                let everything = cluster.processes_on(&machines);
                self.spoil_disk(damage, &everything, fault).await?;
            }
            Kind::Rolling => {
                fault.nodes = nodes.to_vec();
                for machine in machines {
                    cluster.stop(&cluster.processes_on(&[machine]), Signal::TERM).await?;
                    cluster.start_stopped()?;
                    if !is_whole(&self.lane, cluster.await_ready().await) {
                        break;
                    }
                }
            }
            Kind::Join => fault.nodes = vec![cluster.join()?],
            Kind::Drain => fault.nodes = Vec::from_iter(cluster.drain().await?),
            Kind::Ambush => self.ambush(fault).await?,
            Kind::ReplaceDisks => {
                fault.nodes = nodes.to_vec();
                let absences = machines.iter().map(|it| (*it, machine.contains(it) || rng.bool())).collect();
                self.replace_disks(absences).await?;
            }
            Kind::ReplaceDisksAndBoot => {
                fault.nodes = nodes.to_vec();
                if self.replace_disks(vec![(machine[0], true)]).await? {
                    // Its shards come to rest away from their founders, who then forget that they ever had them.
                    sleep(ABSENCE / 2).await;
                    if self.replace_disks(machines.iter().map(|it| (*it, false)).collect()).await? {
                        self.boot_founders_first(machines).await?;
                    }
                }
            }
            Kind::TwoEmptyDisks => {
                fault.nodes = nodes[..2].to_vec();
                cluster.stop(&fault.nodes, Signal::KILL).await?;
                fault.nodes.iter().try_for_each(|node| Image::EMPTY.restore(&cluster.node(*node).dir))?;
            }
            Kind::TwoOldDisks => self.two_old_disks(nodes, fault).await?,
            Kind::Calm => fault.nodes.clear(),
        }
        Ok(())
    }

    fn heal(&mut self, kind: Kind, fault: &Fault) -> Result<()> {
        match kind {
            Kind::Pause | Kind::PauseSwitch | Kind::PauseMachine => {
                let processes = self.cluster.processes_on(&self.cluster.machines_of(&fault.nodes));
                processes.into_iter().try_for_each(|process| self.cluster.signal(process, Signal::CONT))?
            }
            Kind::FullDisk => {
                // A node may stop when it cannot write, so long as it loses nothing.
                fault.nodes.iter().try_for_each(|node| self.cluster.limit_files(*node, None))?;
                while self.cluster.take_ended().is_some() {}
            }
            _ => self.cluster.links.heal(self.lane.rng.bool()),
        }
        self.cluster.start_stopped()
    }

    /// Kills the processes, and spoils the disk of the fault's first node.
    async fn spoil_disk(&mut self, damage: Kind, processes: &[Process], fault: &mut Fault) -> Result<()> {
        let node = fault.nodes[0];
        let (dir, mut image) = (self.cluster.node(node).dir.clone(), Image::EMPTY);
        if damage == Kind::OldDisk {
            pause(self.cluster, &[node.into()], fault)?;
            // The signal takes a moment to stop every thread.
            sleep(Duration::from_millis(30)).await;
            image = Image::of(&dir)?;
            self.cluster.signal(node, Signal::CONT)?;
            sleep(Duration::from_millis(self.lane.rng.u64(300..1_500))).await;
        }
        self.cluster.stop(processes, Signal::KILL).await?;
        if damage == Kind::CorruptDisk {
            image = Image::of(&dir)?;
            image.corrupt(&mut self.lane.rng);
        }
        if damage != Kind::Kill {
            image.restore(&dir)?;
        }
        Ok(())
    }

    /// Takes each machine with whether it stays away for long. Says whether the cluster came back whole each time.
    async fn replace_disks(&mut self, machines: Vec<(u32, bool)>) -> Result<bool> {
        for (machine, stays_away) in machines {
            let cluster = &mut *self.cluster;
            cluster.stop(&cluster.processes_on(&[machine]), Signal::TERM).await?;
            for node in cluster.nodes_on(&[machine]) {
                Image::EMPTY.restore(&cluster.node(node).dir)?;
            }
            if stays_away {
                sleep(ABSENCE).await;
            }
            cluster.start_stopped()?;
            if !is_whole(&self.lane, cluster.await_readyz().await) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The first of `machines` and the next three by number founded its shards, which may since have left them all.
    async fn boot_founders_first(&mut self, mut machines: Vec<u32>) -> Result<()> {
        let (cluster, driver, first) = (&mut *self.cluster, &self.lane.driver, machines[0]);
        machines.sort_by_key(|machine| machine.wrapping_sub(first));
        cluster.stop(&cluster.processes_on(&machines), Signal::KILL).await?;
        cluster.start_all_but(&cluster.processes_on(&machines[VOTERS..]))?;
        sleep(HEAD_START).await;
        // Most lanes are waiting for some shard that has no owner, and would miss one that has two.
        let (objects, node) = (driver.objects.lock().unwrap().clone(), cluster.nodes_on(&[first])[0]);
        let read = |id| Ask { timeout_ms: 500, ..driver.ask(id, |_| Op::Get { items: false }) };
        join_all(objects.iter().take(PROBES).map(|id| driver.send(read(id), Route::Http { node }))).await;
        Ok(())
    }

    /// Only the nodes that start late then have the last second's changes.
    async fn two_old_disks(&mut self, nodes: &[NodeId], fault: &mut Fault) -> Result<()> {
        let (cluster, old) = (&mut *self.cluster, &nodes[..2]);
        fault.nodes = nodes.to_vec();
        cluster.stop(&nodes[2..3], Signal::KILL).await?;
        pause(cluster, &[old[0].into(), old[1].into()], fault)?;
        sleep(Duration::from_millis(30)).await;
        let images = old.iter().map(|node| Image::of(&cluster.node(*node).dir)).collect::<Result<Vec<_>, _>>()?;
        old.iter().try_for_each(|node| cluster.signal(*node, Signal::CONT))?;
        sleep(Duration::from_millis(1_500)).await;
        cluster.stop(&[old, &nodes[3..]].concat(), Signal::KILL).await?;
        old.iter().zip(images).try_for_each(|(node, image)| image.restore(&cluster.node(*node).dir))?;
        cluster.start_all_but(&Vec::from_iter(nodes[3..].iter().copied().map(Process::Node)))?;
        sleep(HEAD_START).await;
        Ok(())
    }

    /// A lane's request that waits at a paused node is too old to prove its answer stale. These are sent late.
    async fn sleeper(&mut self, nodes: &[NodeId], fault: &mut Fault) -> Result<()> {
        let (driver, node) = (self.lane.driver.clone(), nodes[0]);
        let machines = self.cluster.machines_of(nodes);
        self.cluster.links.cut(both_ways(&machines[..1], &machines[1..]));
        pause(self.cluster, &[node.into()], fault)?;
        sleep(Duration::from_millis(1_200)).await;
        let mut objects = driver.objects.lock().unwrap().clone();
        objects.retain(|id| {
            matches!(kind_of(id), REGISTER | BOOTH | REGULAR | STALL) && driver.http.nodes().contains(&node)
        });
        for id in &objects {
            for bound in [None, Some(Bound { max_age_ms: 250, min_version: 0 })] {
                let ask = Ask { bound, ..driver.ask(id, |_| Op::Get { items: true }) };
                driver.tasks.spawn(driver.send(ask, Route::Http { node }));
            }
        }
        sleep(Duration::from_millis(50)).await;
        self.cluster.signal(node, Signal::CONT)
    }

    /// Pauses the node that the handlers' calls go to, so that they stay suspended until their own node is killed.
    async fn ambush(&mut self, fault: &mut Fault) -> Result<()> {
        let (driver, asked, began) = (self.lane.driver.clone(), fault.nodes[0], Instant::now());
        let (errand, victim, callee) = loop {
            let (errand, depot) = load::errand_objects(&mut self.lane).await?;
            match (self.cluster.http.owner(asked, &errand).await, self.cluster.http.owner(asked, &depot).await) {
                (Some(victim), Some(callee)) if victim != callee => break (errand, victim, callee),
                _ => ensure!(began.elapsed() < PATIENCE, "node {asked} names no two owners for an ambush"),
            }
        };
        (fault.nodes, fault.paused) = (vec![victim], vec![callee]);
        self.cluster.signal(callee, Signal::STOP)?;
        // The second `lock` waits for the first.
        let mut tokens = Vec::new();
        for kind in ERRAND_KINDS.into_iter().chain(["lock"]) {
            let ask = Ask {
                timeout_ms: 20_000,
                ..driver.ask(&errand, |token| load::errand(token, kind, 1_000, 10_000, true))
            };
            tokens.push(ask.token);
            driver.tasks.spawn(driver.send(ask, driver.route(0)));
        }
        sleep(Duration::from_millis(50)).await;
        let read = driver.send(driver.ask(&errand, |_| Op::Get { items: false }), driver.route(0)).await;
        self.cluster.stop(&[victim], Signal::KILL).await?;
        self.cluster.signal(callee, Signal::CONT)?;
        if let Some((Ok(Reply::Object(view)), _)) = read {
            let has = |field: String| !view.state.field(field.as_bytes()).is_empty();
            tokens.retain(|token| has(format!("began{token}")) && !has(format!("ended{token}")));
            driver.record.push(Entry::Ambushed { at: driver.record.now(), requests: tokens });
        }
        Ok(())
    }
}
