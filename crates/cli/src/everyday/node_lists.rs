//! Keeps the nodes in cluster files up to date, so that a file outlives the machines that founded its world.

use super::http::Http;
use anyhow::Context;
use lanternfall_client::{ClusterFile, ClusterNode};
use lanternfall_model::{NodeId, ShardMap};
use lanternfall_server::files::write_private;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::path::Path;

/// The cluster's own list, unless the file reaches the cluster by other addresses, such as a proxy's.
fn newer(known: &[ClusterNode], listed: Vec<ClusterNode>) -> Option<Vec<ClusterNode>> {
    let pairs = known.iter().filter_map(|old| Some((old, listed.iter().find(|new| new.id == old.id)?)));
    let mut are_alike = pairs.map(|(old, new)| old.http == new.http && old.address == new.address).peekable();
    (are_alike.peek().is_some() && are_alike.all(|is_alike| is_alike)).then_some(listed)
}

fn addresses_of(nodes: &[ClusterNode]) -> Json {
    nodes
        .iter()
        .map(|ClusterNode { id, http, address, .. }| json!({ "id": id, "http": http, "address": address }))
        .collect()
}

/// A client's file, with the cluster's world and present nodes. If no node answers, it has those in `file`.
pub fn for_client(file: &ClusterFile, token: &str, http: &Http) -> Json {
    #[derive(Default, Deserialize)]
    struct Listing {
        nodes: Vec<ClusterNode>,
        world: Option<u32>,
    }
    let Listing { nodes, world } = http.get("/v1/nodes", &[]).unwrap_or_default();
    let nodes = addresses_of(newer(&file.nodes, nodes).as_ref().unwrap_or(&file.nodes));
    let mut own = json!({ "token": token, "nodes": nodes, "world": world.or(file.world), "ca": file.ca });
    own.as_object_mut().into_iter().for_each(|fields| fields.retain(|_, value| !value.is_null()));
    own
}

/// Gives a file the map's nodes, apart from those that have left. A file that `up` writes is left alone.
pub fn refresh(path: &Path, map: &ShardMap, left: &[NodeId]) -> anyhow::Result<()> {
    let known = ClusterFile::read(path)?.nodes;
    let listed = map.nodes.iter().map(|node| ClusterNode {
        id: node.id,
        http: node.http.clone(),
        address: node.address.clone(),
        ..ClusterNode::default()
    });
    let Some(mut nodes) = newer(&known, listed.collect()).filter(|_| known.iter().all(|it| it.command.is_empty()))
    else {
        return Ok(());
    };
    nodes.retain(|node| !left.contains(&node.id));
    if addresses_of(&nodes) == addresses_of(&known) {
        return Ok(());
    }
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut file: Json = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    file["nodes"] = addresses_of(&nodes);
    write_private(&path.canonicalize()?, &format!("{file:#}\n"))
}
