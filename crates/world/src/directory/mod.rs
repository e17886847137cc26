//! The directory: who is in the cluster, and where each shard should be.
//!
//! Its state is the shard map, kept as the object [`MAP_ID`] and spread like any replica. Whoever owns that object is
//! the director. The map says only what *should* be: each shard's owner splits it or changes its voters to match, and
//! reports what is. No event and no failover waits for any of this, so with the directory down only changes stall.

mod layout;
mod planner;
mod register;
mod rows;
#[cfg(test)]
mod tests;

pub use layout::{drain, join, relocate};
pub use register::{Register, TOKENS_ID};
pub use rows::deal as deal_rows;

use crate::{Report, ShardReport};
use lanternfall_model::{Map, Micros, Name, NodeId, Packed, SECOND, ShardId, ShardMap, Value, wire};

pub const MAP_ID: Name = Name::new_static(lanternfall_model::MAP_OBJECT);

/// How often a node reports when nothing has changed. The director hears about 100 reports a second at most.
pub fn report_interval(map: &ShardMap) -> Micros {
    (map.nodes.len() as u64 * SECOND / 100).max(2 * SECOND)
}

pub fn encode(map: &ShardMap) -> Packed {
    Packed::build(|writer| writer.text(&wire::encode(map)))
}

pub fn decode(state: &Packed) -> ShardMap {
    let Value::Text(bytes) = state.value() else { unreachable!("the map's object holds the encoded map") };
    wire::decode(bytes).expect("the director encoded this map")
}

struct Observed {
    report: ShardReport,
    by: NodeId,
    at: Micros,
    /// Requests a second, smoothed.
    load: f64,
}

/// What the director has heard in this reign.
#[derive(Default)]
pub struct Director {
    shards: Map<ShardId, Observed>,
    heard: Map<NodeId, Micros>,
    next_plan: Micros,
    next_load_move: Option<Micros>,
}

impl Director {
    pub fn handle_report(&mut self, from: NodeId, report: Report, now: Micros) {
        self.heard.insert(from, now);
        for report in report.shards {
            let old = self.shards.get(&report.shard);
            if old.is_none_or(|old| old.report.reign <= report.reign) {
                let new = f64::from(report.requests_per_s);
                let load = old.map_or(new, |old| (3.0 * old.load + new) / 4.0);
                self.shards.insert(report.shard, Observed { report, by: from, at: now, load });
            }
        }
    }
}
