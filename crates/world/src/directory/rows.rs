//! Which row of the grid each machine is in. The row is the `cell` of each of its nodes.
//!
//! A path is one step along a row and one along a column, so with each row inside a zone it crosses zones only once.

use lanternfall_grid::row_length;
use lanternfall_model::{Map, NodeInfo, Set};
use std::collections::BTreeMap;

/// Each machine's first node.
fn machines(nodes: &[NodeInfo]) -> Vec<&NodeInfo> {
    let mut seen = Set::default();
    nodes.iter().filter(|node| seen.insert(&node.address)).collect()
}

/// Deals all machines into even rows of at most `length`, which by default follows their number.
pub fn deal(nodes: &mut [NodeInfo], length: Option<usize>) {
    let mut machines = machines(nodes);
    let length = length.unwrap_or(row_length(machines.len()));
    machines.sort_by(|a, b| a.zone.cmp(&b.zone));
    // A zone that cannot fill half a row shares its rows, because each row adds a link to every machine.
    let (is_one_row, mut pools) = (machines.len() <= length, Vec::<Vec<&NodeInfo>>::new());
    for zone in machines.chunk_by(|a, b| a.zone == b.zone) {
        match pools.last_mut() {
            Some(pool) if is_one_row || 2 * pool.len() < length => pool.extend(zone),
            _ => pools.push(zone.to_vec()),
        }
    }
    let (mut rows, mut first_row) = (Map::default(), 0);
    for pool in pools {
        let count = pool.len().div_ceil(length);
        let row = |rank: usize| (first_row + rank * count / pool.len()) as u32;
        rows.extend(pool.iter().enumerate().map(|(rank, machine)| (machine.address.clone(), row(rank))));
        first_row += count;
    }
    nodes.iter_mut().for_each(|node| node.cell = rows[&node.address]);
}

/// Puts the last node, whose machine is new, into the shortest row of its zone.
///
/// Dealing again changes most links, so that waits until the rows are a quarter longer than they should be.
pub fn place_last(nodes: &mut [NodeInfo]) {
    let (new, old) = nodes.split_last_mut().expect("a node has just been added");
    let machines = machines(old);
    let mut rows = BTreeMap::<u32, (usize, bool)>::new();
    for machine in &machines {
        let (size, is_near) = rows.entry(machine.cell).or_default();
        (*size, *is_near) = (*size + 1, *is_near || machine.zone == new.zone);
    }
    let length = row_length(machines.len() + 1);
    let is_small = length > machines.len();
    let open = rows.into_iter().filter(|(_, (size, is_near))| is_small || (*is_near && 4 * size < 5 * length));
    match open.min_by_key(|(_, (size, is_near))| (!is_near, *size)) {
        Some((row, _)) => new.cell = row,
        None => deal(nodes, None),
    }
}

/// Removes the nodes that are not `kept`. A cluster that has become small enough is one row again.
pub fn retain(nodes: &mut Vec<NodeInfo>, kept: impl FnMut(&NodeInfo) -> bool) {
    let needs_rows = |nodes: &[NodeInfo]| row_length(machines(nodes).len()) < machines(nodes).len();
    let needed_rows = needs_rows(nodes);
    nodes.retain(kept);
    if needed_rows && !needs_rows(nodes) {
        deal(nodes, None);
    }
}
