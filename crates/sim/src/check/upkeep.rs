//! An operator's long chores at the end of a seed, by the manual, and what must hold through them.
//!
//! They take minutes of virtual time, which a storm does not have.

use super::{Verdict, progress};
use crate::cluster::{Cluster, Crash, Setup, Space, create_op};
use fastrand::Rng;
use lanternfall_model::{Code, MS, Name, NodeId, SECOND, Set, VOTERS};
use serde_json::json;

/// Past the time after which a node's copies are rebuilt elsewhere.
const LONG: u64 = 45 * SECOND;
const PATIENCE: u64 = 120 * SECOND;

pub fn run(cluster: &mut Cluster, rng: &mut Rng) -> Verdict {
    cluster.tell("the upkeep begins".into());
    // A node is still running if the answer to its drain was lost. It takes no copies, so no chore may count on it.
    for node in cluster.nodes() {
        if cluster.map().node(node).is_none() {
            cluster.crash(node, Crash::PowerLoss);
            cluster.host_mut(node).is_scrapped = true;
        }
    }
    let ids = Vec::from_iter(cluster.map().shards.iter().map(|shard| cluster.id_in(shard.id, "upkeep")));
    for id in &ids {
        cluster.create(id, None, json!({}), &[]).map_err(|error| format!("{id} cannot be made: {error}"))?;
    }
    match rng.u8(..5) {
        0 => bring_back_an_earlier_worlds_folder(cluster, rng)?,
        1 => let_a_disk_die(cluster, rng)?,
        2 => start_all_founders_blank(cluster, &ids)?,
        _ => {
            replace_every_disk(cluster, rng)?;
            cut_all_power(cluster, &ids)?;
            leave_new_founders_alone(cluster, rng)?;
        }
    }
    require!(cluster.poll_until(PATIENCE, Cluster::is_ready), "the cluster is not ready after its upkeep");
    ids.iter().try_for_each(|id| cluster.get(id).map(drop).map_err(|error| format!("{id} is not served: {error}")))
}

fn is_ready(cluster: &Cluster, node: NodeId) -> bool {
    cluster.host(node).status().is_some_and(|status| status.ready)
}

fn machines_of(cluster: &Cluster, nodes: &[NodeId]) -> usize {
    Set::from_iter(nodes.iter().map(|node| cluster.host(*node).machine)).len()
}

fn restart_empty(cluster: &mut Cluster, nodes: &[NodeId], absence: u64) -> Verdict {
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::Kill));
    cluster.run_for(absence);
    for &node in nodes {
        cluster.host_mut(node).empty_folder();
        cluster.start(node);
    }
    let is_mended = |cluster: &Cluster| nodes.iter().all(|node| is_ready(cluster, *node));
    require!(cluster.poll_until(PATIENCE, is_mended), "nodes {nodes:?} are not ready on their new disks");
    Ok(())
}

/// A machine at a time, or a node at a time where machines are too few to keep copies apart.
fn replace_every_disk(cluster: &mut Cluster, rng: &mut Rng) -> Verdict {
    let nodes = cluster.nodes();
    let is_spread = machines_of(cluster, &nodes) >= VOTERS;
    let unit_of = |node: &NodeId| if is_spread { cluster.host(*node).machine } else { *node };
    let mut units = Vec::from_iter(
        nodes.iter().map(|one| Vec::from_iter(nodes.iter().copied().filter(|other| unit_of(other) == unit_of(one)))),
    );
    units.sort();
    units.dedup();
    for (at, unit) in units.iter().enumerate() {
        restart_empty(cluster, unit, if at == 0 || rng.u8(..6) == 0 { LONG } else { 0 })?;
        let statuses = nodes.iter().filter_map(|node| cluster.host(*node).status());
        for group in statuses.flat_map(|it| it.groups.into_iter().filter(move |group| group.leader == Some(it.node))) {
            let is_apart = machines_of(cluster, &group.voters) == group.voters.len() && group.voters.len() >= VOTERS;
            require!(is_apart || !is_spread, "nodes {unit:?} are ready with copies too few or together: {group:?}");
        }
    }
    Ok(())
}

/// The founders of the shard that has moved furthest are back first.
fn cut_all_power(cluster: &mut Cluster, ids: &[Name]) -> Verdict {
    let (nodes, founding, map) = (cluster.nodes(), cluster.setup.map.clone(), cluster.map().clone());
    let stayers = |shard: &&lanternfall_model::ShardInfo| {
        shard.members.iter().filter(|node| map.shard_at(shard.first_slot).members.contains(node)).count()
    };
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    founding.shards.iter().min_by_key(stayers).iter().flat_map(|it| &it.members).for_each(|node| cluster.start(*node));
    cluster.run_for(3 * SECOND);
    let reads = Vec::from_iter(
        ids.iter().map(|id| (id, cluster.begin(id, lanternfall_model::protocol::Op::Get { items: false }))),
    );
    for (id, read) in reads {
        require!(!cluster.wait(read).is_err_and(|error| error.code == Code::NotFound), "{id} is said not to exist");
    }
    nodes.iter().for_each(|node| cluster.start(*node));
    Ok(())
}

/// A shard's founders fail one by one, so that it moves off all four. They get new disks, and are first back after a power cut.
fn leave_new_founders_alone(cluster: &mut Cluster, rng: &mut Rng) -> Verdict {
    let (nodes, founding) = (cluster.nodes(), cluster.setup.map.clone());
    let shards = founding.shards.iter().filter(|shard| shard.members.iter().all(|node| nodes.contains(node)));
    let is_possible = nodes.len() >= 2 * VOTERS;
    let Some(shard) = rng.choice(Vec::from_iter(shards)).filter(|_| is_possible) else { return Ok(()) };
    require!(cluster.poll_until(PATIENCE, Cluster::is_ready), "the cluster is not ready after a power cut");
    for &founder in &shard.members {
        cluster.crash(founder, Crash::Kill);
        let is_replaced = |cluster: &Cluster| {
            let statuses = nodes.iter().filter_map(|node| cluster.host(*node).status());
            statuses.flat_map(|it| it.groups).all(|it| it.term == 0 || (it.caught_up && !it.voters.contains(&founder)))
        };
        require!(cluster.poll_until(PATIENCE, is_replaced), "node {founder} is dead, and is not replaced");
    }
    for &founder in &shard.members {
        cluster.host_mut(founder).empty_folder();
    }
    if rng.bool() {
        // Long enough to meet their world, and too short for the shard to come back.
        shard.members.iter().for_each(|founder| cluster.start(*founder));
        cluster.run_for(200 * MS);
    }
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    shard.members.iter().for_each(|founder| cluster.start(*founder));
    cluster.run_for(3 * SECOND);
    let mut statuses = shard.members.iter().filter_map(|founder| cluster.host(*founder).status());
    require!(statuses.all(|status| status.owned.is_empty()), "nodes {:?} have founded a shard again", shard.members);
    nodes.iter().for_each(|node| cluster.start(*node));
    Ok(())
}

/// The founders start before their disks are mounted, while every joiner is away. Then the disks and the joiners are back.
fn start_all_founders_blank(cluster: &mut Cluster, ids: &[Name]) -> Verdict {
    let nodes = cluster.nodes();
    let founders = Vec::from_iter(nodes.iter().copied().filter(|node| cluster.setup.map.node(*node).is_some()));
    cluster.tell("every founder starts on an empty folder".into());
    cluster.rare_faults.blank_founders += u64::from(!founders.is_empty() && founders.len() < nodes.len());
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    let folders = Vec::from_iter(founders.iter().map(|node| cluster.host_mut(*node).unmount_folder()));
    founders.iter().for_each(|node| cluster.start(*node));
    cluster.run_for(LONG);
    let mut statuses = founders.iter().filter_map(|node| cluster.host(*node).status());
    require!(statuses.all(|it| it.owned.is_empty() && !it.ready), "blank founders have begun a second world");
    require!(!cluster.get(&ids[0]).is_err_and(|it| it.code == Code::NotFound), "{} is said not to exist", ids[0]);
    for (node, folder) in founders.into_iter().zip(folders) {
        cluster.crash(node, Crash::PowerLoss);
        cluster.host_mut(node).mount_folder(folder);
    }
    nodes.iter().for_each(|node| cluster.start(*node));
    Ok(())
}

fn bring_back_an_earlier_worlds_folder(cluster: &mut Cluster, rng: &mut Rng) -> Verdict {
    let founders = Vec::from_iter(cluster.setup.map.nodes.iter().map(|node| node.id));
    let Some(node) = rng.choice(Vec::from_iter(cluster.nodes().into_iter().filter(|it| founders.contains(it)))) else {
        return Ok(());
    };
    let mut earlier = Cluster::new(Setup { seed: rng.u64(..), ..Setup::with_map((*cluster.setup.map).clone()) });
    progress::await_founding(&mut earlier)?;
    if earlier.map().nodes.iter().any(|node| !node.zone.is_empty()) {
        progress::await_service_in_zones(&mut earlier)?;
    }
    progress::await_ready(&mut earlier)?;
    replace_every_disk(&mut earlier, rng)?;
    let version = cluster.map().version;
    cluster.crash(node, Crash::Kill);
    cluster.host_mut(node).take_folder_of(earlier.host(node));
    cluster.start(node);
    cluster.run_for(5 * SECOND);
    require!(!is_ready(cluster, node), "node {node} is ready with another world's folder");
    let is_theirs = cluster.map().version > version && cluster.map() == earlier.map();
    require!(!is_theirs, "another world's map has spread from node {node}");
    restart_empty(cluster, &[node], 0)
}

fn let_a_disk_die(cluster: &mut Cluster, rng: &mut Rng) -> Verdict {
    let node = rng.choice(cluster.nodes()).expect("a cluster has nodes");
    let kept = |cluster: &Cluster| {
        Vec::from_iter(cluster.map().shards.iter().filter(|it| it.members.contains(&node)).map(|it| it.id))
    };
    let Some(&shard) = kept(cluster).first() else { return Ok(()) };
    cluster.tell(format!("node {node}'s disk dies"));
    cluster.host_mut(node).disk.space = Space::FullEvenInPlace;
    // It only gives the disk something to write.
    cluster.begin(&cluster.id_in(shard, "last"), create_op(None, json!({}), &[]));
    cluster.run_for(5 * SECOND);
    require!(!is_ready(cluster, node), "node {node} is ready, and its disk takes no writes");
    let is_replaced = cluster.nodes().len() == VOTERS || cluster.poll_until(PATIENCE, |it| kept(it).is_empty());
    require!(is_replaced, "node {node} saves nothing, and still has shards {:?}", kept(cluster));
    restart_empty(cluster, &[node], 0)
}
