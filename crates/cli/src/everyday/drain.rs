//! `lanternfall drain`: takes nodes out of the cluster, and with `--lost` first tells it that their disks are gone.

use super::doubt::{Once, new_key};
use super::{Common, http::Http, secret::Secret};
use crate::terminal::warn;
use lanternfall_client::{Call, Client};
use lanternfall_gateway::{Awaited, Obstacle};
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, Error, MAP_OBJECT, NodeId};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const STUCK_AFTER: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    /// The nodes' ids. They may be dead
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<NodeId>,
    // Lets shards that wait for a node go on without it. Off because it bars the disk for good, and that may hold the only
    // copy of a change. Turn it on when `status` asks for it and the disk is gone. See journal/lost-disks.md.
    /// Declare the nodes' disks gone for good, so that the shards which wait for them go on. Such a disk can never rejoin
    #[arg(long)]
    lost: bool,
    // Frees the shell during a long drain. Off because success would then not mean that the node may be stopped. Turn
    // it on if you watch `status` instead. Not measured, and no journal entry.
    /// Return as soon as the drain has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    secret: Secret,
    #[command(flatten)]
    pub(super) once: Once,
}

/// What `status` says of a node that shards wait for. Its command names all that are away, since the drain of one may wait for another.
pub fn advice(awaited: &Awaited, all: &[Awaited]) -> String {
    let moves = awaited.moved.iter().map(|moved| {
        format!(
            "node {moved} has started on another machine or folder, or after a reboot, and node {} must hear of that. ",
            awaited.node
        )
    });
    moves.chain([remedy(awaited, all)]).collect()
}

fn remedy(
    Awaited { node, up, shards, at_stake, beyond_rescue, obstacle, moved: _ }: &Awaited,
    all: &[Awaited],
) -> String {
    if *up {
        let remedy = "Its log may say why. If its folder is from another world, start it with an empty one";
        return format!("{} shards wait for the vote of node {node}, though it runs. {remedy}", shards.len());
    }
    if let Some(shard) = beyond_rescue.first() {
        let holders = Vec::from_iter(all.iter().filter(|other| other.shards.contains(shard)).map(|other| other.node));
        return format!(
            "{} shards are not served until node {node} is back. Start every node that you can. Nodes {holders:?} cannot all be \
             declared lost, since shard {shard} could never be rebuilt. If their disks are gone, restore a backup",
            shards.len()
        );
    }
    if *obstacle == Some(Obstacle::TooFewNodes) {
        return format!(
            "{} shards are not served until node {node} is back. No node can be declared lost until over half of them answer. Start \
             every node that you can. Where a disk is gone for good, start a node with an empty folder at its address",
            shards.len()
        );
    }
    if *obstacle == Some(Obstacle::EarlierWord) {
        return format!(
            "{} shards are not served until node {node} is back. An earlier `drain --lost` did not finish, and any node that is \
             down may have its bar. So start every node that you can, and then declare all that are still down lost at once",
            shards.len()
        );
    }
    let risk = match at_stake.len() {
        0 => "That loses nothing, unless other nodes were started on old copies of their folders".to_owned(),
        count => format!(
            "That may lose acknowledged changes: in {count} of those shards, another node was started on an old copy of its folder"
        ),
    };
    let is_named = |other: &&Awaited| !other.up && other.beyond_rescue.is_empty();
    let away = Vec::from_iter(all.iter().filter(is_named).map(|other| other.node.to_string()));
    format!(
        "{} shards are not served until node {node} is back. Start every node that you can. If the disks of the rest are \
         gone for good, run `lanternfall drain {} --lost`. {risk}",
        shards.len(),
        away.join(" ")
    )
}

pub async fn run(Args { nodes, lost, no_wait, secret, once }: Args, common: &Common) -> anyhow::Result<()> {
    if once.key.is_some() && (lost || nodes.len() > 1) {
        Err(Code::Invalid
            .because("--key names the drain of one node, without --lost; a drain is safe to repeat anyway"))?;
    }
    if !lost {
        return drain(nodes, false, no_wait, once, common).await;
    }
    let (common, http, _) = secret.sign_in(common)?;
    declare_lost(&nodes, &http)?;
    tokio::select! {
        drained = drain(nodes.clone(), true, no_wait, once, &common) => drained,
        stuck = until_stuck(&nodes, &http) => Err(stuck.into()),
    }
}

/// Ends once other absent nodes have long held up the drain.
async fn until_stuck(nodes: &[NodeId], http: &Http) -> Error {
    loop {
        tokio::time::sleep(STUCK_AFTER).await;
        let Ok(Overview { awaited, .. }) = http.get("/v1/cluster", &[]) else { continue };
        if let Some(other) = awaited.iter().find(|other| !other.up && !nodes.contains(&other.node)) {
            let advice = advice(other, &awaited);
            return Code::Timeout.because(format!("the disks of nodes {nodes:?} are barred, but their drain has not ended, so run it again later. {advice}"));
        }
    }
}

async fn drain(nodes: Vec<NodeId>, lost: bool, no_wait: bool, once: Once, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    let leaving = if lost {
        begin_for_lost(nodes, &client, common).await?
    } else {
        let admin = if let [node] = nodes[..] { Admin::Drain(node) } else { Admin::DrainAll(nodes.clone()) };
        let call = common.call(MAP_OBJECT, Op::Admin(Box::new(admin)));
        once.request(&client, call.clone()).await?;
        // A restore brings back the key's outcome, and not the drain that it stands for.
        if once.key.is_some()
            && let Err(error) = client.request(call).await
            && error.code != Code::NotFound
        {
            return Err(error.into());
        }
        nodes
    };
    // These may be the last nodes that the file names.
    note_nodes(&client, &[], common);
    for &node in &leaving {
        if no_wait {
            common.answer(json!({ "node": node, "left": false }), format_args!("node {node} is being drained"));
        } else {
            await_leaving(node, &client, common).await?;
            common.answer(json!({ "node": node, "left": true }), format_args!("node {node} has left the cluster"));
        }
    }
    if !no_wait {
        note_nodes(&client, &leaving, common);
    }
    Ok(())
}

fn note_nodes(client: &Client, left: &[NodeId], common: &Common) {
    if let Err(failure) = common.cluster_path().and_then(|path| super::node_lists::refresh(&path, &client.map(), left))
    {
        warn(format_args!("the cluster's file still lists the nodes as they were: {failure:#}"));
    }
}

/// Gives the nodes that are leaving. Their disks are barred already, so one that cannot be spared fails nothing.
async fn begin_for_lost(nodes: Vec<NodeId>, client: &Client, common: &Common) -> Result<Vec<NodeId>, Error> {
    let mut leaving = Vec::new();
    for node in nodes {
        match begin_when_directed(node, client, common).await {
            Ok(()) => leaving.push(node),
            Err(error) if error.code == Code::Conflict => common.answer(
                json!({ "node": node, "left": false }),
                format_args!(
                    "node {node}'s disk is barred, and its shards go on with a copy less. Too few nodes are left to replace \
                     it: start it with an empty folder, or add a node and drain it again"
                ),
            ),
            Err(error) => return Err(error),
        }
    }
    Ok(leaving)
}

fn order(node: NodeId, common: &Common) -> Call {
    common.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(node))))
}

#[derive(Deserialize)]
struct Overview {
    nodes: Vec<Listed>,
    awaited: Vec<Awaited>,
}

#[derive(Deserialize)]
struct Listed {
    id: NodeId,
    http: String,
    up: bool,
}

/// One request bars them all, so that a refusal changes nothing.
fn declare_lost(nodes: &[NodeId], http: &Http) -> anyhow::Result<()> {
    let overview: Overview = http.get("/v1/cluster", &[])?;
    for listed in overview.nodes.iter().filter(|listed| nodes.contains(&listed.id)) {
        // This command may reach a node that is cut off from the others.
        if listed.up || http.is_alive(&listed.http) {
            Err(Code::Conflict.because(format!("node {} still answers, so its disk is not lost", listed.id)))?;
        }
    }
    let ids = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",");
    http.post::<Json>(&format!("/v1/cluster/nodes/{ids}/lost"), &json!({}), &new_key())?;
    for other in overview.awaited.iter().filter(|awaited| !nodes.contains(&awaited.node)) {
        warn(format_args!("the drain may not end yet: {}", advice(other, &overview.awaited)));
    }
    Ok(())
}

/// The directory may be among the shards that are only now going on. A node that has left already counts as begun.
async fn begin_when_directed(node: NodeId, client: &Client, common: &Common) -> Result<(), Error> {
    loop {
        match client.request(order(node, common)).await {
            Err(error) if error.code.is_transient() => tokio::time::sleep(POLL_INTERVAL).await,
            Err(error) if error.code != Code::NotFound => return Err(error),
            _ => return Ok(()),
        }
    }
}

/// Asking again changes nothing, and only the directory knows for certain that the node has left.
async fn await_leaving(node: NodeId, client: &Client, common: &Common) -> Result<(), Error> {
    let spinner = indicatif::ProgressBar::new_spinner().with_message(format!("moving node {node}'s copies"));
    loop {
        match client.request(order(node, common)).await {
            Err(error) if error.code == Code::NotFound => break,
            Err(error) if !error.code.is_transient() => return Err(error),
            _ => spinner.tick(),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    spinner.finish_and_clear();
    Ok(())
}
