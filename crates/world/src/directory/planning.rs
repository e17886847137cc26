//! Makes each plan away from the core, since a plan visits every shard and no event may wait for it.
//!
//! The planner leaves with its job, and the reports that come meanwhile wait for its return. A plan counts only if the map that it
//! began with is still the newest.

use super::{Planner, Resources, ShardCost};
use crate::Report;
use lanternfall_model::directory::MapChange;
use lanternfall_model::{Micros, NodeId, SECOND, ShardMap};
use std::sync::Arc;

/// A split ends its shard's reign, and the next one begins within this time unless something has failed.
const SPLIT_TIME: Micros = SECOND;

#[derive(Default)]
pub struct Planning {
    planner: Whereabouts,
    /// Rises whenever the planner is replaced, so that the plan of an earlier one is dropped.
    generation: u64,
    /// The map's version when the director's own shard began to split, and when that was.
    paused: Option<(u64, Micros)>,
}

enum Whereabouts {
    Here(Box<Planner>),
    Away { reports: Vec<(NodeId, Report, Vec<ShardCost>, Micros)> },
}

impl Default for Whereabouts {
    fn default() -> Whereabouts {
        Whereabouts::Here(Box::default())
    }
}

/// What a job brings back.
pub struct Plan {
    generation: u64,
    planner: Box<Planner>,
    /// That of the map that it began with.
    version: u64,
    next: Option<(Arc<ShardMap>, MapChange)>,
}

impl Planning {
    /// There is none while a plan is being made.
    pub fn planner(&mut self) -> Option<&mut Planner> {
        match &mut self.planner {
            Whereabouts::Here(planner) => Some(planner),
            Whereabouts::Away { .. } => None,
        }
    }

    pub fn pause_for_split(&mut self, map: &ShardMap, now: Micros) {
        self.paused = Some((map.version, now));
    }

    /// What the planner knows outlasts a split of the director's own shard. Any other reign begins with a new planner.
    pub fn begin_reign(&mut self, map: &ShardMap, now: Micros) {
        if self.paused.take().is_none_or(|(version, at)| version != map.version || now >= at + SPLIT_TIME) {
            *self = Planning { generation: self.generation + 1, ..Planning::default() };
        }
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, costs: Vec<ShardCost>, map: &ShardMap, now: Micros) {
        match &mut self.planner {
            Whereabouts::Here(planner) => planner.handle_report(from, report, costs, map, now),
            Whereabouts::Away { reports } => reports.push((from, report, costs, now)),
        }
    }

    /// Gives the job that makes a plan, unless one is under way. `newest` is the `saved` map with the nodes' present addresses.
    pub fn begin_plan(
        &mut self,
        saved: Arc<ShardMap>,
        newest: Arc<ShardMap>,
        resources: Resources,
        now: Micros,
    ) -> Option<impl FnOnce() -> Plan + Send + use<>> {
        let mut planner = Box::new(std::mem::take(self.planner()?));
        self.planner = Whereabouts::Away { reports: Vec::new() };
        let generation = self.generation;
        Some(move || {
            let next = planner.plan(&newest, resources, now).map(|mut map| {
                map.version += 1;
                let change = MapChange::between(&saved, &map);
                (Arc::new(map), change)
            });
            Plan { generation, planner, version: saved.version, next }
        })
    }

    /// Gives the next map and how it differs, if the plan has made one and still counts. `directed` is the newest map, and there is
    /// none unless this node is the director.
    pub fn end_plan(&mut self, plan: Plan, directed: Option<&ShardMap>) -> Option<(Arc<ShardMap>, MapChange)> {
        let Plan { generation, mut planner, version, mut next } = plan;
        if generation != self.generation {
            return None;
        }
        if directed.is_none_or(|map| map.version != version) && next.take().is_some() {
            planner.forget_plan();
        }
        if let Whereabouts::Away { reports } = std::mem::take(&mut self.planner)
            && let Some(map) = next.as_ref().map(|(map, _)| &**map).or(directed)
        {
            reports
                .into_iter()
                .for_each(|(from, report, costs, at)| planner.handle_report(from, report, costs, map, at));
        }
        self.planner = Whereabouts::Here(planner);
        next
    }
}
