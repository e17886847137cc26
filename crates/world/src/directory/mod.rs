//! The directory: who is in the cluster, and where each shard should be.
//!
//! Its state is the shard map, kept as the object [`MAP_ID`] with the revoked tokens. Whoever owns that object is
//! the director. The map says only what *should* be: each shard's owner splits it or changes its voters to match, and
//! reports what is. No event and no failover waits for any of this, so with the directory down only changes stall.
//!
//! Shards are placed by what they cost (`costs`). Each plan (`planner`) begins with a `survey` of what the nodes carry, and
//! `homes`, `splits`, `heat`, `slow` and `heirs` then change its `draft` in turn. All of that runs away from the core (`planning`).

mod bans;
mod costs;
mod draft;
mod heat;
mod heirs;
mod homes;
mod invariants;
mod labels;
mod layout;
mod paged;
mod planner;
mod planning;
mod register;
mod rows;
mod saving;
mod slow;
mod splits;
mod stored;
mod survey;
#[cfg(test)]
mod tests;
mod token_rows;
mod upgrade;

pub use bans::{BANS_ID, BanChange, Bans};
pub use costs::{Resources, ShardCost};
pub use draft::{Decision, Step};
pub use invariants::check_change;
pub use labels::slip_among_founders;
pub use layout::{
    drain, drain_all, http_address, is_doubled_without, is_zone_awaited, join, known_at, lacks_copy, relocate,
    stand_ins,
};
pub use planning::{Plan, Planning};
pub use register::{NOT_KNOWN_LIVE, Register, TOKENS_ID};
pub use rows::deal as deal_rows;
pub use saving::{HeldAnswer, Saving, lists_to_read};
pub use splits::shards_max;
pub use stored::{Change, decode, encode};
pub use token_rows::TokenRows;
pub use upgrade::upgrade;

use crate::{DiskState, Report, ShardReport, Strain};
use lanternfall_model::directory::Directory;
use lanternfall_model::{Map, Micros, Name, NodeId, SECOND, Set, ShardId, ShardMap};

pub const MAP_ID: Name = Name::new_static(lanternfall_model::MAP_OBJECT);

/// How often a node reports when nothing has changed. The director hears about 100 reports a second at most.
pub fn report_interval(map: &ShardMap) -> Micros {
    (map.nodes.len() as u64 * SECOND / 100).max(2 * SECOND)
}

struct Observed {
    report: ShardReport,
    by: NodeId,
    at: Micros,
    /// The nodes that the shard may count on. It is not known until the shard has been seen settled.
    involved: Option<Vec<NodeId>>,
}

/// The last time that a shard was given another owner.
#[derive(Clone, Copy)]
struct Placed {
    at: Micros,
    /// There is none if that owner is its home.
    loan: Option<Loan>,
}

#[derive(Clone, Copy, PartialEq)]
enum Loan {
    ForHeat,
    /// By a slow machine, or by one that has borrowed for it.
    ForSlowness,
}

struct Heard {
    at: Micros,
    strain: Strain,
    disk: DiskState,
}

/// What the director has heard in this reign.
#[derive(Default)]
pub struct Director {
    /// As its object has it. It is read when first needed.
    pub directory: Option<Directory>,
    pub saving: Saving,
    /// The shards whose owners have reported.
    founded: Set<ShardId>,
    /// The commit index that each shard's owner last named, or a higher one that a member has named since.
    committed: Map<ShardId, u64>,
}

/// What plans go by: the nodes' reports, and what earlier plans have done.
#[derive(Default)]
pub struct Planner {
    shards: Map<ShardId, Observed>,
    heard: Map<NodeId, Heard>,
    costs: Map<ShardId, ShardCost>,
    placed: Map<ShardId, Placed>,
    seating: planner::Seating,
    heat: heat::Heat,
    slowness: slow::Slowness,
    heirs: heirs::Heirs,
    next_plan: Option<Micros>,
    /// The reasons for the changes that have been planned, until its owner takes them.
    pub decisions: Vec<Decision>,
    /// The same for the nodes that plans have found down.
    pub rebuilds: Vec<String>,
}

impl Director {
    /// Only owners report, so all of them have been founded.
    pub fn has_heard_every_shard(&self, map: &ShardMap) -> bool {
        self.founded.len() >= map.shards.len() && map.shards.iter().all(|shard| self.founded.contains(&shard.id))
    }

    /// Gives the shards in which the node's copy is behind what is known, and their commit indexes.
    pub fn compare_commits(&mut self, report: &Report) -> Vec<(ShardId, u64)> {
        for owned in &report.shards {
            self.founded.insert(owned.shard);
            self.committed.remove(&owned.shard);
        }
        let ahead = |&(shard, index): &(ShardId, u64)| {
            let known = self.committed.entry(shard).or_default();
            *known = index.max(*known);
            (*known > index).then_some((shard, *known))
        };
        report.committed.iter().filter_map(ahead).collect()
    }
}

impl Planner {
    /// `costs` are those of the report's shards, in the same order.
    pub fn handle_report(&mut self, from: NodeId, report: Report, costs: Vec<ShardCost>, map: &ShardMap, now: Micros) {
        self.heard.insert(from, Heard { at: now, strain: report.strain, disk: report.disk });
        for (report, cost) in report.shards.into_iter().zip(costs) {
            let old = self.shards.get_mut(&report.shard);
            if old.as_ref().is_some_and(|old| old.report.reign > report.reign) {
                continue;
            }
            let involved = old.and_then(|old| old.involved.take());
            // The cost of a shard that has yet to split is that of both halves.
            if map.shard_at(report.last_slot).id == report.shard {
                let cpu = cost.cpu.or(self.costs.get(&report.shard).and_then(|old| old.cpu));
                self.costs.insert(report.shard, ShardCost { cpu, ..cost });
            }
            self.shards.insert(report.shard, Observed { report, by: from, at: now, involved });
        }
    }
}
