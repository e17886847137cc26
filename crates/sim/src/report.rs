//! What a run has to say for itself.

use crate::cluster::Mishaps;
use crate::history::{History, Party};
use crate::scenario::Scenario;
use crate::workload::Action;
use lanternfall_model::{Code, MS, Micros, Name, ShardInfo};
use lanternfall_world::FastPaths;
use std::fmt;

/// What the summary calls each kind of the director's decisions, and the words that its line in the log has.
pub const PLACEMENTS: [(&str, [&str; 2]); 7] = [
    ("splits for heat", ["splits off", "of a core"]),
    ("for size", ["splits off", "because it has"]),
    ("by hand", ["splits off", "an operator asked"]),
    ("loans", ["is lent to", "because"]),
    ("returns", ["returns to", "because"]),
    ("moves for heat", ["moves to", "of a core"]),
    ("for size", ["moves to", "MB"]),
];

#[derive(Clone, Debug)]
pub struct Violation {
    pub checker: &'static str,
    pub message: String,
}

/// How often the faults came that only few seeds draw.
#[derive(Clone, Copy, Debug, Default)]
pub struct RareFaults {
    /// Of the whole cluster, for two seconds or more, with timers that must make it up.
    pub stops: u64,
    pub wrong_wall_clocks: u64,
    /// A shard had two old disks, and another member that never came back.
    pub old_disks_with_a_loss: u64,
    /// Every founder was blank, and the world had joiners, who were all away.
    pub blank_founders: u64,
    /// At a member of a shard, while the shard splits.
    pub in_splits: u64,
}

/// What archivers have taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Archived {
    pub rows: u64,
    /// Each is of one shard.
    pub increments: u64,
    /// Of those, the ones whose shard has split, or changed its owner, since the backup before.
    pub across_splits: u64,
    pub across_owners: u64,
}

/// How much the checkers had to judge. A run that passes with little here has shown little.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub requests: u64,
    pub steps_applied: u64,
    pub trades_applied: u64,
    pub views: u64,
    pub errors: u64,
    /// Of the errors.
    pub overloaded: u64,
    pub denied: u64,
    pub backups: u64,
    pub archived: Archived,
    pub mishaps: Mishaps,
    pub rare_faults: RareFaults,
    pub fast_paths: FastPaths,
    pub rounds: lanternfall_log::Census,
    /// Runs in which answers rested on leases.
    pub with_trusted_clocks: u64,
    /// The director's decisions, in the order of `PLACEMENTS`.
    pub placements: [u64; PLACEMENTS.len()],
    /// Runs whose one victim was a machine that served others as a hop or a way in, and owned none of their actors.
    pub bystanders: u64,
    pub simulated: Micros,
}

pub struct Report {
    pub scenario: Scenario,
    pub homes: Vec<(Name, ShardInfo)>,
    /// At most one from each checker. Empty if every promise held.
    pub violations: Vec<Violation>,
    pub tally: Tally,
    /// The same in every replay of the seed.
    pub digest: u64,
    pub ended_at: Micros,
    pub story: Vec<(Micros, String)>,
}

impl Tally {
    pub(crate) fn of(history: &History) -> Tally {
        let applied = || history.plan.tags().filter(|tag| history.happened[*tag]);
        let count = |code| history.all_attempts().filter(|attempt| attempt.code() == Some(code)).count() as u64;
        Tally {
            requests: history.all_attempts().filter(|attempt| matches!(attempt.by, Party::Client(_))).count() as u64,
            steps_applied: applied().count() as u64,
            trades_applied: applied().filter(|tag| matches!(history.plan.action(*tag), Action::Trade { .. })).count()
                as u64,
            views: history.sights.len() as u64,
            errors: history.all_attempts().filter(|attempt| attempt.error.is_some()).count() as u64,
            overloaded: count(Code::Overloaded),
            denied: count(Code::Denied),
            backups: history.ending.backups.len() as u64,
            archived: Archived::default(),
            mishaps: history.cluster.mishaps,
            rare_faults: history.cluster.rare_faults,
            fast_paths: history.cluster.fast_paths,
            rounds: history.cluster.census_of_rounds(),
            with_trusted_clocks: history.scenario.clocks_count_pauses.into(),
            placements: PLACEMENTS.map(|(_, words)| {
                history.cluster.story.iter().filter(|(_, line)| words.iter().all(|it| line.contains(it))).count() as u64
            }),
            bystanders: history.victim.iter().filter(|victim| victim.is_bystander).count() as u64,
            simulated: history.cluster.now(),
        }
    }

    pub fn add(&mut self, other: &Tally) {
        self.requests += other.requests;
        self.steps_applied += other.steps_applied;
        self.trades_applied += other.trades_applied;
        self.views += other.views;
        self.errors += other.errors;
        self.overloaded += other.overloaded;
        self.denied += other.denied;
        self.backups += other.backups;
        self.archived.rows += other.archived.rows;
        self.archived.increments += other.archived.increments;
        self.archived.across_splits += other.archived.across_splits;
        self.archived.across_owners += other.archived.across_owners;
        self.mishaps.frames_lost += other.mishaps.frames_lost;
        self.mishaps.frames_late += other.mishaps.frames_late;
        self.mishaps.gaps += other.mishaps.gaps;
        self.rare_faults.stops += other.rare_faults.stops;
        self.rare_faults.wrong_wall_clocks += other.rare_faults.wrong_wall_clocks;
        self.rare_faults.old_disks_with_a_loss += other.rare_faults.old_disks_with_a_loss;
        self.rare_faults.blank_founders += other.rare_faults.blank_founders;
        self.rare_faults.in_splits += other.rare_faults.in_splits;
        self.placements.iter_mut().zip(other.placements).for_each(|(own, other)| *own += other);
        self.fast_paths.add(&other.fast_paths);
        self.rounds.add(other.rounds);
        self.with_trusted_clocks += other.with_trusted_clocks;
        self.bystanders += other.bystanders;
        self.simulated += other.simulated;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally {
            requests,
            steps_applied,
            trades_applied,
            views,
            errors,
            overloaded,
            denied,
            backups,
            simulated,
            ..
        } = self;
        let seconds = simulated / MS / 1000;
        write!(
            f,
            "{requests} requests, {steps_applied} changes ({trades_applied} trades), {views} views, {backups} backups"
        )?;
        write!(
            f,
            " and {errors} errors ({overloaded} overloaded, {denied} denied) checked, in {seconds} simulated seconds"
        )?;
        let (Mishaps { frames_lost, frames_late, gaps }, bystanders) = (self.mishaps, self.bystanders);
        write!(
            f,
            "; {frames_lost} frames lost, {frames_late} late, {gaps} gaps in the grid, {bystanders} bystanders failed"
        )?;
        let Archived { rows, increments, across_splits, across_owners } = self.archived;
        write!(f, "; {rows} rows archived, and {increments} shards' increments, ")?;
        write!(f, "{across_splits} across a split and {across_owners} across a change of owner")?;
        let RareFaults { stops, wrong_wall_clocks, old_disks_with_a_loss, blank_founders, in_splits } =
            self.rare_faults;
        let placements = self.placements.iter().zip(PLACEMENTS).map(|(count, (name, _))| format!("{count} {name}"));
        write!(f, "; {}, {in_splits} faults in splits", Vec::from_iter(placements).join(", "))?;
        write!(f, "; {stops} whole stops, {wrong_wall_clocks} wrong wall clocks, ")?;
        write!(
            f,
            "{old_disks_with_a_loss} members lost beside two old disks, {blank_founders} starts of blank founders"
        )
    }
}

/// The story of the run: its world, its faults in order, and what was broken.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?}", self.scenario)?;
        for (object, shard) in &self.homes {
            writeln!(f, "  {object} is in shard {}, on nodes {:?}", shard.id, shard.members)?;
        }
        for (at, line) in &self.story {
            writeln!(f, "{:>8} ms  {line}", at / MS)?;
        }
        writeln!(f, "{:>8} ms  the run ends, with digest {:016x}", self.ended_at / MS, self.digest)?;
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(f, "VIOLATION of {}: {}", violation.checker, violation.message))
    }
}
