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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskState;
    use lanternfall_model::NodeInfo;

    fn map() -> Arc<ShardMap> {
        let node = |id| {
            let (machine, zone) = (format!("m{id}"), String::new());
            NodeInfo { id, address: machine.clone(), http: format!("h{id}"), machine, zone, cell: 0 }
        };
        Arc::new(ShardMap::founding((1..=5).map(node).collect(), 1))
    }

    fn hear(planning: &mut Planning, from: NodeId, disk: DiskState) {
        let (strain, revoked) = Default::default();
        let report = Report { shards: Vec::new(), committed: Vec::new(), strain, revoked, is_unneeded: false, disk };
        planning.handle_report(from, report, Vec::new(), &map(), 0);
    }

    /// A plan that finds node 5 down.
    fn make_plan(planning: &mut Planning) -> Plan {
        hear(planning, 5, DiskState::Dead);
        planning.begin_plan(map(), map(), Resources::default(), 0).expect("none is under way")()
    }

    #[test]
    fn reports_wait_for_the_planner_to_return() {
        let mut planning = Planning::default();
        let plan = make_plan(&mut planning);
        assert!(planning.begin_plan(map(), map(), Resources::default(), 0).is_none());
        hear(&mut planning, 2, DiskState::Working);
        let (next, _) = planning.end_plan(plan, Some(&map())).unwrap();
        assert_eq!((next.version, &next.plan.down[..]), (map().version + 1, &[5][..]));
        assert!(planning.planner().unwrap().heard.contains_key(&2));
    }

    #[test]
    fn a_plan_counts_only_for_the_map_and_the_reign_that_it_began_with() {
        let mut planning = Planning::default();
        let later = ShardMap { version: map().version + 1, ..ShardMap::clone(&map()) };
        let plan = make_plan(&mut planning);
        assert!(planning.end_plan(plan, Some(&later)).is_none());
        assert!(planning.planner().unwrap().rebuilds.is_empty());
        let plan = make_plan(&mut planning);
        planning.begin_reign(&map(), 0);
        assert!(planning.end_plan(plan, Some(&map())).is_none());
    }

    #[test]
    fn the_planner_outlasts_only_a_split() {
        let remembers = |split_in: Option<u64>, now| {
            let mut planning = Planning::default();
            hear(&mut planning, 2, DiskState::Working);
            planning.paused = split_in.map(|version| (version, 0));
            planning.begin_reign(&map(), now);
            planning.planner().unwrap().heard.contains_key(&2)
        };
        let version = map().version;
        assert!(remembers(Some(version), SPLIT_TIME / 2));
        assert!(!remembers(None, 0) && !remembers(Some(version - 1), 0) && !remembers(Some(version), SPLIT_TIME));
    }
}
