//! `lanternfall status`.

use super::{Common, secret::Secret};
use crate::terminal::{say, say_json, say_table};
use lanternfall_gateway::{Awaited, Build, MachineLoad, Placement};
use lanternfall_model::Code;
use lanternfall_world::{BareNames, ScriptUse};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

const TABLE_ROWS: usize = 20;
/// Adding machines takes a while, and regions differ in size.
const CROWDED_PERCENT: u64 = 75;

#[derive(clap::Args)]
#[command(
    after_help = "A creator sees only their own scripts. Figures count from each node's start.\nWithout --json, the exit code is 1 if a node is down or a shard waits."
)]
pub struct Args {
    // Shows the whole of a large cluster. Off so that the answer fits a screen. Turn it on past 20 nodes or scripts.
    // Not measured, and no journal entry.
    /// Print every node and script, not only the first 20 of each
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    secret: Secret,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Node {
    id: u32,
    up: bool,
    build: Option<Build>,
    ready: bool,
    why_unready: Option<String>,
    restoring: bool,
    archive_age_s: Option<f64>,
    operators_share_percent: u64,
    data_percent: u64,
    waiting: u64,
    draining: bool,
    http: String,
    owned: u64,
    objects: u64,
    requests: u64,
    handlers_run: u64,
    takeovers: u64,
    cpu_s: f64,
    memory_bytes: Option<u64>,
    has_generation_counter: bool,
}

#[derive(Deserialize)]
struct Doubled {
    shard: u32,
    machine: String,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let (_, http, is_operator) = args.secret.sign_in(common)?;
    let sees_few = |status: &Json| {
        status["nodes"]
            .as_array()
            .is_some_and(|all| 2 * all.iter().filter(|node| node["up"] == true).count() <= all.len())
    };
    let mut status = if is_operator { http.get_best("/v1/cluster", &[], sees_few)? } else { json!({ "nodes": [] }) };
    let misses_many = |usage: &Json| usage["unreachable"].as_array().is_some_and(|nodes| http.is_half(nodes.len()));
    let mut usage = http.get_best("/v1/usage", &[], misses_many)?;
    status["scripts"] = usage["scripts"].take();
    let nodes = Vec::<Node>::deserialize(&status["nodes"])?;
    let down: Vec<_> = nodes.iter().filter(|node| !node.up).map(|node| node.id.to_string()).collect();
    if common.json {
        say_json(&status);
        return Ok(());
    }
    let shards_wait = ["waiting", "awaited", "ended"].iter().any(|list| !status[list][0].is_null());
    let rows = if args.all { usize::MAX } else { TABLE_ROWS };
    if is_operator {
        let doubled = Option::<Vec<Doubled>>::deserialize(&status["doubled"])?.unwrap_or_default();
        let awaited = Option::<Vec<Awaited>>::deserialize(&status["awaited"])?.unwrap_or_default();
        let bare_names = Option::<BareNames>::deserialize(&status["bare_names"])?.unwrap_or_default();
        let risks = awaited.iter().map(|node| super::drain::advice(node, &awaited)).chain(describe_doubled(&doubled));
        let ended = Option::<Vec<u32>>::deserialize(&status["ended"])?.unwrap_or_default();
        let risks = describe_ended(&ended).into_iter().chain(risks);
        let vital_zones = Option::<BTreeMap<String, usize>>::deserialize(&status["vital_zones"])?.unwrap_or_default();
        let risks = risks.chain(
            vital_zones.iter().map(|(zone, shards)| format!("{shards} shards would stop without zone {zone:?}")),
        );
        let placement = Option::<Placement>::deserialize(&status["placement"])?.unwrap_or_default();
        let risks = risks.chain(super::shards::warnings(&placement)).chain(describe_fullness(&nodes));
        let risks = risks.chain(describe_bare_names(&bare_names, rows)).collect();
        show_nodes(nodes, &Vec::deserialize(&status["machines"])?, shards_wait, risks, rows);
        super::zones::describe(&status, rows).iter().for_each(say);
        if !placement.moves.is_empty() {
            say("\nThe latest moves of shards:");
            super::shards::latest_moves(&placement).for_each(say);
        }
        say("");
    }
    show_scripts(Vec::deserialize(&status["scripts"])?, rows);
    if !is_operator {
        Ok(super::gathered::check_complete(Vec::deserialize(&usage["unreachable"])?)?)
    } else if !down.is_empty() {
        Err(Code::Refused.because(format!("no answer from node {}", down.join(", "))).into())
    } else if shards_wait {
        Err(Code::Refused.because("some shards serve nothing").into())
    } else {
        Ok(())
    }
}

fn describe_ended(shards: &[u32]) -> Option<String> {
    let advice = "If that lasts, start their nodes on the folders that they had before, or restore a backup";
    (!shards.is_empty())
        .then(|| format!("shards {shards:?} lack three of their copies, and cannot be rebuilt. {advice}"))
}

fn describe_bare_names(BareNames { count, first }: &BareNames, rows: usize) -> Option<String> {
    let shown = &first[..rows.min(first.len())];
    let rest = if *count > shown.len() { format!(" and {} more", count - shown.len()) } else { String::new() };
    let advice = "Scripts take every bare name for an avatar and cannot reach them, so make each again as `NAME:main` and delete it";
    (*count > 0).then(|| format!("creators' objects have bare names: {}{rest}. {advice}", shown.join(", ")))
}

fn show_nodes(mut nodes: Vec<Node>, machines: &[MachineLoad], shards_wait: bool, mut risks: Vec<String>, rows: usize) {
    let up = nodes.iter().filter(|node| node.up).count();
    let objects: u64 = nodes.iter().map(|node| node.objects).sum();
    say(format_args!("{up} of {} nodes up, with {objects} objects and scripts", nodes.len()));
    say(match (shards_wait, nodes.iter().all(|node| node.ready)) {
        (true, _) => "some shards wait for a node, and serve nothing meanwhile",
        (false, true) => "no shard waits, and every node is ready",
        (false, false) => "no shard waits for a node",
    });
    if nodes.iter().any(|node| node.restoring) {
        say("a restore has not finished, so the cluster serves no object");
    }
    if let Some(age_s) = nodes.iter().filter_map(|node| node.archive_age_s).reduce(f64::min) {
        // An archive with no backup gives the start of 1970 as its newest moment.
        match age_s < 1e9 {
            true => say(format_args!("the archive's newest moment that can be restored is {age_s:.0} s old")),
            false => say("the archive has no backup that can be restored"),
        }
    }
    if let Some(warning) = describe_crowding(&nodes) {
        say(warning);
    }
    say(match nodes.iter().filter(|node| node.up && !node.has_generation_counter).count() {
        0 => "every running node has a generation counter".into(),
        blind => format!(
            "nodes with no generation counter: {blind}. If such a node is a virtual machine, never revert it to a memory snapshot"
        ),
    });
    show_machines(machines, rows);
    risks.extend(
        nodes.iter().filter_map(|it| Some(format!("node {} is not ready: {}", it.id, it.why_unready.as_ref()?))),
    );
    risks.iter().take(rows).for_each(say);
    mention_the_rest(risks.len(), rows);
    say("");
    nodes.sort_by_key(|node| (node.up, node.ready, node.id));
    let heading = [
        "NODE",
        "STATE",
        "ADDRESS",
        "SHARDS",
        "OBJECTS",
        "REQUESTS",
        "HANDLERS",
        "TAKEOVERS",
        "CPU",
        "MEMORY",
        "VERSION",
    ];
    let row = |node: &Node| {
        let state = if !node.up {
            "down"
        } else if node.waiting > 0 {
            "waiting"
        } else if node.draining {
            "draining"
        } else if node.ready {
            "up"
        } else {
            "starting"
        };
        let figure = |text: String| if node.up { text } else { "-".into() };
        let [owned, objects, requests, handlers, takeovers] =
            [node.owned, node.objects, node.requests, node.handlers_run, node.takeovers].map(|n| figure(n.to_string()));
        let (cpu, memory) = (
            figure(format!("{:.1} s", node.cpu_s)),
            figure(format!("{} MB", node.memory_bytes.unwrap_or(0) / 1_000_000)),
        );
        [
            node.id.to_string(),
            state.into(),
            node.http.clone(),
            owned,
            objects,
            requests,
            handlers,
            takeovers,
            cpu,
            memory,
            node.build.as_ref().map_or("-".into(), Build::to_string),
        ]
    };
    say_table(heading, nodes.iter().take(rows).map(row));
    mention_the_rest(nodes.len(), rows);
}

fn describe_crowding(nodes: &[Node]) -> Option<String> {
    let crowded = Vec::from_iter(nodes.iter().filter(|node| node.operators_share_percent >= CROWDED_PERCENT));
    let Node { id, operators_share_percent: percent, .. } =
        crowded.iter().max_by_key(|it| it.operators_share_percent)?;
    Some(format!(
        "avatars and the operator's other objects have {percent}% of their memory in a shard of node {id}, and {} of {} nodes \
         have such a shard. At 100% their growth gets `limit`. Add nodes or memory, or delete some",
        crowded.len(),
        nodes.len()
    ))
}

fn describe_fullness(nodes: &[Node]) -> Option<String> {
    let Node { id, data_percent: percent, .. } = nodes.iter().max_by_key(|node| node.data_percent)?;
    (*percent >= CROWDED_PERCENT).then(|| {
        format!(
            "node {id} has {percent}% of the data that it may hold. Near 100% growth gets `limit`. Add nodes or memory"
        )
    })
}

fn describe_doubled(doubled: &[Doubled]) -> impl Iterator<Item = String> {
    let mut by_machine = BTreeMap::<&str, Vec<u32>>::new();
    doubled.iter().for_each(|it| by_machine.entry(&it.machine).or_default().push(it.shard));
    by_machine.into_iter().map(|(machine, shards)| {
        format!("machine {machine} has two copies of shards {shards:?}, so do not take it away")
    })
}

/// They come slowest first.
fn show_machines(machines: &[MachineLoad], rows: usize) {
    let delays = Vec::from_iter(machines.iter().filter_map(|machine| machine.delay_ms));
    if let [slowest, _, ..] = delays[..] {
        let (MachineLoad { address, owned, homed, .. }, usual) = (&machines[0], delays[delays.len() / 2]);
        say(format_args!(
            "slowest machine: {address}, where work waits {slowest:.1} ms (usual: {usual:.1}); it owns {owned} shards of a share of {homed}"
        ));
    }
    let sick = Vec::from_iter(machines.iter().filter_map(|it| Some((&it.address, it.sickness.as_ref()?))));
    sick.iter().take(rows).for_each(|(address, sickness)| say(format_args!("machine {address} is sick: {sickness}")));
    mention_the_rest(sick.len(), rows);
    let is_short = |machine: &&MachineLoad| machine.nodes_up < machine.nodes || 4 * machine.owned < 3 * machine.homed;
    let short = Vec::from_iter(machines.iter().rev().filter(is_short));
    for MachineLoad { address, nodes, nodes_up, owned, homed, .. } in short.iter().take(rows) {
        match nodes_up {
            0 => say(format_args!("machine {address} is down")),
            _ if nodes_up < nodes => say(format_args!("machine {address} has {nodes_up} of {nodes} nodes up")),
            _ => say(format_args!(
                "machine {address} has been slow, busy or away, and owns {owned} of its {homed} shards"
            )),
        }
    }
    mention_the_rest(short.len(), rows);
}

fn show_scripts(mut scripts: Vec<ScriptUse>, rows: usize) {
    if scripts.is_empty() {
        return say("no script has run yet");
    }
    scripts.sort_by_key(|script| std::cmp::Reverse(script.cpu_ns));
    let row = |used: &ScriptUse| {
        let [handlers, suspensions, errors] = [used.handlers, used.suspensions, used.errors].map(|n| n.to_string());
        let cpu = format!("{:.2} ms", used.cpu_ns as f64 / 1e6);
        [used.script.to_string(), used.creator.to_string(), handlers, suspensions, errors, cpu]
    };
    say_table(["SCRIPT", "CREATOR", "HANDLERS", "SUSPENSIONS", "ERRORS", "CPU"], scripts.iter().take(rows).map(row));
    mention_the_rest(scripts.len(), rows);
}

fn mention_the_rest(total: usize, rows: usize) {
    if total > rows {
        say(format_args!("and {} more; --all prints them", total - rows));
    }
}
