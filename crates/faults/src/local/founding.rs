//! Founding a cluster with `lanternfall up`, and planning the nodes that may join it.

use super::{Layout, PATIENCE, POLL};
use anyhow::{Context, Result, ensure};
use lanternfall_client::{ClusterFile, ClusterMachine, ClusterNode};
use lanternfall_model::NodeId;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use std::{collections::BTreeSet, process::Stdio, time::Instant};
use tokio::process::{Child, Command};
use tokio::time::sleep;

/// A joining machine has a loopback address of its own, so it can use the founders' ports.
fn joiner_host(machine: u32) -> String {
    format!("127.0.0.{machine}")
}

/// Joiners fill machines of the founders' size, one after another. Gives each one's id, machine and rank there.
pub fn joiners(layout: &Layout, count: usize) -> Vec<(NodeId, u32, u16)> {
    let size = layout.nodes.div_ceil(layout.machines());
    let place =
        |at| ((layout.nodes + 1 + at) as NodeId, (layout.machines() + 1 + at / size) as u32, (at % size) as u16);
    (0..count).map(place).collect()
}

/// Leaves `up` running with all of its children killed.
pub async fn found(layout: &Layout, joining_machines: impl Iterator<Item = u32>) -> Result<(ClusterFile, Child)> {
    let Layout { program, dir, nodes, port, up_args, .. } = layout;
    let path = dir.join("cluster.json");
    ensure!(!path.exists(), "{} already holds a cluster", dir.display());
    let mut credentials = Command::new(program);
    credentials.arg("credentials").arg(dir.join("credentials"));
    credentials.args(joining_machines.map(|machine| format!("--name={}", joiner_host(machine))));
    let made = credentials.output().await.with_context(|| format!("running {}", program.display()))?;
    ensure!(made.status.success(), "making credentials: {}", String::from_utf8_lossy(&made.stderr));
    let mut up = Command::new(program);
    up.arg("up").arg("--dir").arg(dir).args(["--nodes", &nodes.to_string(), "--port", &port.to_string()]).args(up_args);
    up.args(["--machines", &layout.machines().to_string()]);
    let log = std::fs::File::create(dir.join("up.stderr"))?;
    let mut up = up.stdout(Stdio::null()).stderr(log).kill_on_drop(true).spawn()?;
    let began = Instant::now();
    while !path.exists() {
        ensure!(
            up.try_wait()?.is_none() && began.elapsed() < PATIENCE,
            "no cluster started: see {}/up.stderr",
            dir.display()
        );
        sleep(POLL).await;
    }
    let file = ClusterFile::read(path)?;
    let pids = file.nodes.iter().map(|node| node.pid).chain(file.machines.iter().map(|machine| machine.pid));
    for pid in BTreeSet::from_iter(pids) {
        let pid = Pid::from_raw(pid as i32).context("cluster.json has each process's id")?;
        kill_process(pid, Signal::KILL)?;
        while test_kill_process(pid).is_ok() {
            sleep(POLL).await;
        }
    }
    Ok((file, up))
}

/// A node that can join later. If founders share switches so does it, and its machine's is added to `file`.
pub fn plan_joiner(file: &mut ClusterFile, layout: &Layout, (id, machine, rank): (NodeId, u32, u16)) -> ClusterNode {
    let (first, host, dir) = (&file.nodes[0], joiner_host(machine), layout.dir.join(format!("node-{id}")));
    let [http, address] =
        [&file.nodes[usize::from(rank)].http, &first.address].map(|text| text.replace("127.0.0.1", &host));
    let [http_port, port] = [&http, &address].map(|text| text.rsplit(':').next().unwrap_or_default());
    let seeds = file.nodes.iter().map(|node| node.address.as_str()).collect::<BTreeSet<_>>();
    let seeds = Vec::from_iter(seeds).join(",");
    let mut command = first.command.clone();
    for (option, replacement) in [
        ("--id", ["--join".into(), seeds]),
        ("--hosts", ["--at".into(), format!("{host} http={http_port} port={port}")]),
        ("--dir", ["--dir".into(), dir.display().to_string()]),
    ] {
        let at = command.iter().position(|word| word == option).expect("a founder's command has this option");
        command.splice(at..at + 2, replacement);
    }
    if let Some(model) = file.machines.first().cloned() {
        command.push("--attach".into());
        let moved = |word: &String| if *word == model.address { address.clone() } else { word.clone() };
        let command = model.command.iter().map(moved).collect();
        file.machines.extend((rank == 0).then(|| ClusterMachine {
            id: machine,
            pid: 0,
            address: address.clone(),
            command,
        }));
    }
    ClusterNode { id, pid: 0, machine, http, address, dir, command }
}
