//! Each zone with its machines, so that a misspelt label shows.

use lanternfall_model::NodeInfo;
use serde::Deserialize;
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};

/// A line for each zone of the cluster's overview, with up to `shown` machines. A world with no zones has none.
pub fn describe(overview: &Json, shown: usize) -> Vec<String> {
    let nodes = Vec::<NodeInfo>::deserialize(&overview["nodes"]).unwrap_or_default();
    let mut zones = BTreeMap::<&str, BTreeSet<&str>>::new();
    for node in &nodes {
        zones.entry(&node.zone).or_default().insert(&node.machine);
    }
    if zones.keys().all(|zone| zone.is_empty()) {
        return Vec::new();
    }
    let line = |(zone, machines): (&str, BTreeSet<&str>)| {
        let zone = if zone.is_empty() { "no zone".into() } else { format!("zone {zone}") };
        let rest = if machines.len() > shown { format!(" and {} more", machines.len() - shown) } else { String::new() };
        format!("{zone}: {}{rest}", Vec::from_iter(machines.into_iter().take(shown)).join(", "))
    };
    zones.into_iter().map(line).collect()
}
