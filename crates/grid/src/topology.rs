//! Which machines a machine links to, and which of them is next on the way to any other.
//!
//! The map gives each machine its row, and past 32 rows they are grouped into planes. A path changes one coordinate at
//! each hop, in rising order or in falling, so that the two paths between a pair share no machine. Rows may differ in
//! length: a column that a row lacks wraps round to its start, as does a row that a plane lacks.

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
    pub zone: String,
    pub nodes: Vec<NodeId>,
    pub place: Place,
}

pub struct Topology {
    pub machines: Vec<Machine>,
    positions: Map<StationId, usize>,
    /// Positions in `machines`, by plane, row and column.
    planes: Vec<Vec<Vec<usize>>>,
    has_zones: bool,
}

/// What one station needs of the topology.
#[derive(Default, PartialEq)]
pub struct Neighbours {
    /// The machines to keep links to, with their addresses.
    pub wanted: BTreeMap<StationId, String>,
    /// For each machine of the cluster, the first hop on each path to it.
    pub first_hops: Map<StationId, [StationId; 2]>,
    /// Every machine's, for the log.
    pub addresses: Map<StationId, String>,
}

impl Neighbours {
    /// Whether the machine is in the cluster, and should be reached through others.
    pub fn is_far(&self, machine: StationId) -> bool {
        self.first_hops.contains_key(&machine) && !self.wanted.contains_key(&machine)
    }
}

impl Topology {
    pub fn of(map: &ShardMap) -> Topology {
        let (mut machines, mut positions) = (Vec::<Machine>::new(), Map::default());
        let mut rows = BTreeMap::<u32, Vec<usize>>::new();
        for node in &map.nodes {
            let id = machine_id(&node.address);
            let position = *positions.entry(id).or_insert_with(|| {
                rows.entry(node.cell).or_default().push(machines.len());
                let (address, zone) = (node.address.clone(), node.zone.clone());
                machines.push(Machine { id, address, zone, nodes: Vec::new(), place: [0; 3] });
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
        let has_zones = machines.iter().any(|machine| machine.zone != machines[0].zone);
        Topology { machines, positions, planes, has_zones }
    }

    pub fn machine(&self, id: StationId) -> Option<&Machine> {
        self.positions.get(&id).map(|position| &self.machines[*position])
    }

    /// Also the most hops between two machines.
    pub fn dimensions(&self) -> usize {
        match &self.planes[..] {
            [] => 1,
            [rows] => rows.len().min(2),
            _ => 3,
        }
    }

    /// How many columns, rows of a plane or planes there are, whichever is most.
    pub fn side(&self) -> usize {
        self.machines.iter().flat_map(|machine| machine.place).max().map_or(0, |last| last + 1)
    }

    fn at(&self, [x, y, z]: Place) -> &Machine {
        let plane = &self.planes[z];
        let row = &plane[y % plane.len()];
        &self.machines[row[x % row.len()]]
    }

    /// Whether a client's paths through these two machines share none, to any third and back.
    pub fn are_apart(&self, one: StationId, other: StationId) -> bool {
        let (Some(one), Some(other)) = (self.machine(one), self.machine(other)) else { return false };
        // In the plane of `way`, the path through `beside` must keep out of its row and never wrap round to it.
        let is_clear = |way: &Machine, beside: &Machine| {
            let beside = self.step(beside, way, 2);
            beside.place[1] != way.place[1]
                && self.step(beside, way, 1).id != way.id
                && self.step(way, beside, 1).id != beside.id
        };
        let is_one_row = self.planes[0].len() == 1;
        // A path may leave or enter its way's plane at any machine.
        let share_a_plane = self.planes.len() > 1 && one.place[2] == other.place[2];
        one.id != other.id && (is_one_row || (!share_a_plane && is_clear(one, other) && is_clear(other, one)))
    }

    /// Whether two machines are in one zone, though the cluster has another.
    pub fn fall_together(&self, one: StationId, other: StationId) -> bool {
        let (Some(one), Some(other)) = (self.machine(one), self.machine(other)) else { return false };
        one.zone == other.zone && self.has_zones
    }

    /// The machine that `from` reaches by taking one coordinate of `to`.
    fn step(&self, from: &Machine, to: &Machine, dimension: usize) -> &Machine {
        let mut place = from.place;
        place[dimension] = to.place[dimension];
        self.at(place)
    }

    /// The rising path is the falling path of `to`, backwards. So it keeps to the plane and then the row of `from`, while
    /// the falling path keeps to those of `to`.
    fn first_hops(&self, from: &Machine, to: &Machine) -> [StationId; 2] {
        let differing = (0..3).rfind(|dimension| from.place[*dimension] != to.place[*dimension]);
        let falling = differing.map_or(to, |dimension| self.step(from, to, dimension));
        let in_plane = self.step(to, from, 2);
        let in_row = self.step(in_plane, from, 1);
        let rising = [in_row, in_plane].into_iter().find(|next| next.id != from.id).unwrap_or(to);
        [rising.id, falling.id]
    }

    pub fn neighbours(&self, me: StationId, map: &ShardMap) -> Neighbours {
        // A machine that has been drained, or has yet to join, borrows a place.
        let borrowed = || self.machines.get(me as usize % self.machines.len().max(1));
        let Some(here) = self.machine(me).or_else(borrowed) else { return Neighbours::default() };
        let first_hops: Map<_, _> =
            (self.machines.iter().filter(|to| to.id != me)).map(|to| (to.id, self.first_hops(here, to))).collect();
        let is_here = |node: &NodeId| here.id == me && here.nodes.contains(node);
        let logs = map.shards.iter().filter(|shard| shard.members.iter().any(is_here));
        let members: Set<_> = logs.flat_map(|shard| &shard.members).collect();
        let partners = members.into_iter().filter_map(|node| map.node(*node)).map(|node| machine_id(&node.address));
        // Only the side that dialled closes a link, so both must agree that it is wanted.
        let callers = self.machines.iter().filter(|from| self.first_hops(from, here).contains(&me)).map(|from| from.id);
        let linked = first_hops.values().flatten().copied().chain(partners).chain(callers).filter(|id| *id != me);
        let linked: Set<_> = linked.collect();
        let wanted = linked.into_iter().filter_map(|id| Some((id, self.machine(id)?.address.clone()))).collect();
        let addresses = self.machines.iter().map(|machine| (machine.id, machine.address.clone())).collect();
        Neighbours { wanted, first_hops, addresses }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::NodeInfo;

    fn map_of(row_lengths: &[usize]) -> ShardMap {
        let cells = row_lengths.iter().enumerate().flat_map(|(row, length)| vec![row as u32; *length]);
        let node = |(id, cell)| {
            let (address, [http, machine, zone]) = (format!("m{id}:1"), Default::default());
            NodeInfo { id, address, http, machine, zone, cell }
        };
        ShardMap { nodes: (1..).zip(cells).map(node).collect(), ..ShardMap::default() }
    }

    /// Each machine's links, and the machines between each pair on each path.
    fn survey(row_lengths: &[usize]) -> (Vec<usize>, Vec<[Vec<StationId>; 2]>) {
        let map = map_of(row_lengths);
        let topology = Topology::of(&map);
        let all: Map<_, _> = topology.machines.iter().map(|it| (it.id, topology.neighbours(it.id, &map))).collect();
        let between = |from: StationId, to: StationId, path: usize| {
            let hops = std::iter::successors(Some(from), |at| Some(all[at].first_hops.get(&to)?[path]));
            hops.skip(1).take_while(|at| *at != to).take(10).collect()
        };
        let pairs = topology.machines.iter().step_by(7).flat_map(|a| topology.machines.iter().map(|b| (a.id, b.id)));
        let paths = pairs.filter(|(a, b)| a != b).map(|(a, b)| [0, 1].map(|path| between(a, b, path))).collect();
        (all.values().map(|neighbours| neighbours.wanted.len()).collect(), paths)
    }

    #[test]
    fn full_grids_have_few_links_and_two_short_paths_that_share_no_machine() {
        for (machines, links, hops_between) in [(16, 15, 0), (64, 14, 1), (256, 30, 1), (1_000, 27, 2)] {
            let length = row_length(machines);
            let (link_counts, paths) = survey(&vec![length; machines / length]);
            assert!(link_counts.iter().all(|count| *count == links), "{machines} machines: {link_counts:?}");
            assert_eq!(paths.iter().flatten().map(Vec::len).max(), Some(hops_between));
            assert!(paths.iter().all(|[a, b]| !a.iter().any(|machine| b.contains(machine))));
        }
    }

    /// The machines between two others on a path, if no link cuts it short.
    fn between(topology: &Topology, from: &Machine, to: &Machine, path: usize) -> Vec<StationId> {
        let next = |at: &StationId| Some(topology.first_hops(topology.machine(*at)?, to)[path]);
        let hops = std::iter::successors(Some(from.id), next).skip(1).take_while(|at| *at != to.id);
        let hops = Vec::from_iter(hops.take(3));
        assert!(hops.len() <= 2, "from {:?} to {:?}", from.place, to.place);
        hops
    }

    /// Even rows for every size, as the director deals them, and ragged ones, as zones, joins and drains leave them.
    fn shapes() -> impl Iterator<Item = Topology> {
        let dealt = (33..=1_000).map(|machines: usize| {
            let rows = machines.div_ceil(row_length(machines));
            Vec::from_iter((0..rows).map(|row| (machines + rows - 1 - row) / rows))
        });
        let mut random = fastrand::Rng::with_seed(2);
        let ragged = (2..100).map(move |rows| Vec::from_iter((0..rows).map(|_| random.usize(1..9))));
        dealt.chain(ragged).map(|rows| Topology::of(&map_of(&rows)))
    }

    #[test]
    fn two_paths_share_no_machine_in_a_grid_of_any_size() {
        let mut random = fastrand::Rng::with_seed(3);
        for topology in shapes() {
            let all = &topology.machines;
            for from in [all.last(), random.choice(all), random.choice(all)].map(Option::unwrap) {
                for to in all.iter().filter(|to| to.id != from.id) {
                    let [one, other] = [0, 1].map(|path| between(&topology, from, to, path));
                    let (size, ends) = (all.len(), [from.place, to.place]);
                    assert!(!one.iter().any(|hop| other.contains(hop)), "{size} machines: the paths of {ends:?} meet");
                }
            }
        }
    }

    #[test]
    fn a_clients_paths_share_no_machine_if_its_ways_are_apart() {
        let mut random = fastrand::Rng::with_seed(4);
        for topology in shapes() {
            let all = &topology.machines;
            let pairs = (0..200).map(|_| [(); 2].map(|()| random.choice(all).unwrap()));
            let apart = Vec::from_iter(pairs.filter(|[one, other]| topology.are_apart(one.id, other.id)).take(2));
            assert!(all.len() < 33 || apart.len() == 2, "{} machines have few ways that are apart", all.len());
            for ways in apart {
                for far in all.iter().filter(|far| ways.iter().all(|way| way.id != far.id)) {
                    let out = [0, 1].map(|path| between(&topology, ways[path], far, path));
                    let back = [0, 1].map(|path| between(&topology, far, ways[path], path));
                    for [mut one, mut other] in [out, back] {
                        one.push(ways[0].id);
                        other.push(ways[1].id);
                        let ends = [ways[0].place, ways[1].place, far.place];
                        assert!(!one.iter().any(|hop| other.contains(hop)), "the paths of {ends:?} meet");
                    }
                }
            }
        }
    }

    #[test]
    fn uneven_rows_cost_few_hops() {
        let mut random = fastrand::Rng::with_seed(1);
        for rows in [2, 5, 32, 33, 50] {
            let (_, paths) = survey(&(0..rows).map(|_| random.usize(1..7)).collect::<Vec<_>>());
            let most = if rows > LINE_MAX { 4 } else { 2 };
            assert!(paths.iter().flatten().all(|between| between.len() <= most), "{rows} rows");
        }
    }
}
