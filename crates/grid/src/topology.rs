//! Which machines a machine links to, and which of them is next on the way to any other.
//!
//! The map gives each machine its row, and past 32 rows they are grouped into planes. A path changes one coordinate at
//! each hop, in rising order or in falling, so that the two paths between a pair share no machine. Rows may differ in
//! length: a column that a row lacks wraps round to its start, which costs some paths a hop.

use crate::{StationId, machine_id};
use lanternfall_model::{Map, NodeId, Set, ShardMap};
use std::collections::BTreeMap;

/// Up to this many machines all link to each other, and up to this many rows form one plane.
const LINE_MAX: usize = 32;
const FLAT_MACHINES_MAX: usize = 400;

/// How many machines a row should have, in a cluster of this many.
pub fn row_length(machines: usize) -> usize {
    let dimensions = 1 + u32::from(machines > LINE_MAX) + u32::from(machines > FLAT_MACHINES_MAX);
    (1..).find(|length: &usize| length.pow(dimensions) >= machines).expect("some length is enough")
}

/// Column, row and plane.
type Place = [usize; 3];

pub struct Machine {
    pub id: StationId,
    pub address: String,
    pub nodes: Vec<NodeId>,
    pub place: Place,
}

pub struct Topology {
    pub machines: Vec<Machine>,
    positions: Map<StationId, usize>,
    /// Positions in `machines`, by plane, row and column.
    planes: Vec<Vec<Vec<usize>>>,
}

/// What one station needs of the topology.
#[derive(Default)]
pub struct Neighbours {
    /// The machines to keep links to, with their addresses.
    pub wanted: BTreeMap<StationId, String>,
    /// For each machine of the cluster, the first hop on each path to it.
    pub first_hops: Map<StationId, [StationId; 2]>,
}

impl Topology {
    pub fn of(map: &ShardMap) -> Topology {
        let (mut machines, mut positions) = (Vec::<Machine>::new(), Map::default());
        let mut rows = BTreeMap::<u32, Vec<usize>>::new();
        for node in &map.nodes {
            let id = machine_id(&node.address);
            let position = *positions.entry(id).or_insert_with(|| {
                rows.entry(node.cell).or_default().push(machines.len());
                machines.push(Machine { id, address: node.address.clone(), nodes: Vec::new(), place: [0; 3] });
                machines.len() - 1
            });
            machines[position].nodes.push(node.id);
        }
        let rows: Vec<_> = rows.into_values().collect();
        let plane_rows = if rows.len() > LINE_MAX { (rows.len() - 1).isqrt() + 1 } else { LINE_MAX };
        let planes: Vec<_> = rows.chunks(plane_rows).map(<[_]>::to_vec).collect();
        for (z, plane) in planes.iter().enumerate() {
            for (y, row) in plane.iter().enumerate() {
                row.iter().enumerate().for_each(|(x, position)| machines[*position].place = [x, y, z]);
            }
        }
        Topology { machines, positions, planes }
    }

    pub fn machine(&self, id: StationId) -> Option<&Machine> {
        self.positions.get(&id).map(|position| &self.machines[*position])
    }

    fn at(&self, [x, y, z]: Place) -> &Machine {
        let plane = &self.planes[z];
        let row = &plane[y % plane.len()];
        &self.machines[row[x % row.len()]]
    }

    fn first_hop(&self, from: &Machine, to: &Machine, dimensions: [usize; 3]) -> StationId {
        let step = |dimension: usize| {
            let mut place = from.place;
            place[dimension] = to.place[dimension];
            self.at(place).id
        };
        dimensions.into_iter().map(step).find(|next| *next != from.id).unwrap_or(to.id)
    }

    pub fn neighbours(&self, me: StationId, map: &ShardMap) -> Neighbours {
        // A machine that has been drained, or has yet to join, borrows a place.
        let borrowed = || self.machines.get(me as usize % self.machines.len().max(1));
        let Some(here) = self.machine(me).or_else(borrowed) else { return Neighbours::default() };
        let first_hops: Map<_, _> = (self.machines.iter().filter(|to| to.id != me))
            .map(|to| (to.id, [[0, 1, 2], [2, 1, 0]].map(|dimensions| self.first_hop(here, to, dimensions))))
            .collect();
        let is_here = |node: &NodeId| here.id == me && here.nodes.contains(node);
        let logs = map.shards.iter().filter(|shard| shard.members.iter().any(is_here));
        let members: Set<_> = logs.flat_map(|shard| &shard.members).collect();
        let partners = members.into_iter().filter_map(|node| map.node(*node)).map(|node| machine_id(&node.address));
        let linked = first_hops.values().flatten().copied().chain(partners).filter(|id| *id != me);
        let linked: Set<_> = linked.collect();
        let wanted = linked.into_iter().filter_map(|id| Some((id, self.machine(id)?.address.clone()))).collect();
        Neighbours { wanted, first_hops }
    }
}
