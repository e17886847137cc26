//! `lanternfall host` and `lanternfall cluster-file`: a cluster on many machines, from one hosts file.

use super::children::{Children, Switches};
use super::settings::{Founding, HOSTS_HELP, Tuning, node_dir};
use crate::everyday::tokens::{is_live, is_operators};
use crate::terminal::{say, warn};
use anyhow::{Result, bail, ensure};
use lanternfall_client::{ClusterFile, ClusterNode};
use lanternfall_server::{
    Folder, KEEP_THE_DEAL, check_ids,
    credentials::Credentials,
    files::write_private,
    hosts::{Hosts, Place},
    saved_map,
};
use std::{collections::BTreeSet, net::IpAddr, path::Path, path::PathBuf, time::Duration};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct HostArgs {
    /// This host, or its machine, as the hosts file writes it
    host: String,
    /// The folder for the nodes' data and logs
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, value_name = "FILE", help = HOSTS_HELP)]
    hosts: PathBuf,
    #[command(flatten)]
    founding: Founding,
    /// Join a running cluster through any of these machines. The hosts file then need only list the new hosts
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    join: Vec<String>,
    /// The address to listen on, such as 0.0.0.0. Needed unless the host is loopback
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    #[command(flatten)]
    tuning: Tuning,
}

pub fn run_host(args: HostArgs) -> Result<()> {
    let hosts = Hosts::read(&args.hosts)?;
    let mut own = args.founding.cluster_file(&hosts)?;
    let is_here = |place: &Place| place.host == args.host || place.machine == args.host;
    own.nodes.retain(|node| hosts.place(node.id).is_ok_and(is_here));
    ensure!(!own.nodes.is_empty(), "{} lists no host or machine {:?}", args.hosts.display(), args.host);
    let mut seen = BTreeSet::new();
    let addresses = Vec::from_iter(own.nodes.iter().filter_map(|node| Some(hosts.place(node.id).ok()?.address())));
    for node in &mut own.nodes {
        if args.join.is_empty() {
            args.founding.plan_founder(node, &args.hosts, &args.dir, &args.tuning)?;
            continue;
        }
        let place = hosts.place(node.id)?;
        if !seen.contains(&place.address()) {
            args.founding.security.missing_name(&place.host).inspect(|advice| warn(advice));
        }
        let mut origin = vec!["--join".into(), args.join.join(","), "--at".into(), place.to_string()];
        origin.extend((!hosts.is_alone(place)).then(|| "--attach".into()));
        origin.push(format!("--joiners={}", addresses.iter().filter(|it| **it == place.address()).count()));
        // Its id is not known yet, so its folder and log go by its ports.
        let suffix = if seen.insert(place.address()) { String::new() } else { format!("-http-{}", place.http_port) };
        args.founding.plan(node, &origin, &args.dir.join(format!("port-{}{suffix}", place.port)), &args.tuning)?;
    }
    args.founding.plan_machines(&mut own, &args.tuning)?;
    if args.join.is_empty() {
        // On a new disk such a node fails, and would take the host's others with it.
        let credentials = Credentials::read(&args.founding.security.credentials)?;
        own.nodes.retain(|node| credentials.check_not_drained(node.id).inspect_err(|why| warn(why)).is_ok());
        own.machines.retain(|machine| own.nodes.iter().any(|node| node.machine == machine.id));
        ensure!(!own.nodes.is_empty(), "every node of {} has been drained", args.host);
        check_folders(&hosts, &own, &args.dir)?;
    }
    let of_machines = own.machines.iter_mut().map(|machine| &mut machine.command);
    for command in own.nodes.iter_mut().map(|node| &mut node.command).chain(of_machines) {
        command.extend(args.bind.map(|address| format!("--bind={address}")));
    }
    let mut children = Children::start(&mut own, &args.dir, Switches::Restart)?;
    if children.wait_until_ready(args.join.is_empty().then_some(Path::new("FILE")))? {
        say(lanternfall_server::READY_LINE);
        children.wait_for_interrupt();
    }
    children.retire();
    Ok(())
}

/// Refuses a hosts file that would start a founder on a new folder beside the one that this host has had.
fn check_folders(hosts: &Hosts, own: &ClusterFile, dir: &Path) -> Result<()> {
    let founders = hosts.nodes(None, false);
    let others = founders.iter().filter(|founder| own.nodes.iter().all(|node| node.id != founder.id));
    for (other, folder) in others.map(|other| (other, node_dir(dir, other.id))) {
        match saved_map(&folder) {
            Some(saved) if saved.node(other.id).is_some() => check_ids(&founders, &saved)?,
            None if has_snapshot(&folder) => {}
            // It has been drained, or has never been in a world.
            _ => continue,
        }
        if let Some(new) = own.nodes.iter().find(|node| !node.dir.exists() && !Folder::is_in_use(&folder)) {
            bail!(
                "{} holds node {}, but the hosts file puts that at {}, and node {} here. {KEEP_THE_DEAL}. If the file is right, make the \
                 empty folder {}",
                folder.display(),
                other.id,
                other.address,
                new.id,
                new.dir.display()
            );
        }
    }
    Ok(())
}

fn has_snapshot(folder: &Path) -> bool {
    let mut files = folder.read_dir().into_iter().flatten().flatten();
    files.any(|file| file.path().extension().is_some_and(|it| it == "snapshot"))
}

#[derive(clap::Args)]
pub struct ClusterFileArgs {
    #[arg(long, value_name = "FILE", help = HOSTS_HELP)]
    hosts: PathBuf,
    #[command(flatten)]
    founding: Founding,
    /// Write it here, readable only by you, and not to standard output
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run_cluster_file(args: ClusterFileArgs) -> Result<()> {
    let mut cluster = args.founding.cluster_file(&Hosts::read(&args.hosts)?)?;
    let Some(path) = &args.out else {
        say(serde_json::to_string_pretty(&cluster)?);
        return Ok(());
    };
    crate::replacing::check_cluster_file(path)?;
    if let Some(token) = args.founding.other_operator_token(path)?
        && is_live(cluster.with_token(&token), ANSWER_TIMEOUT) != Some(false)
    {
        warn(format_args!(
            "{} keeps its operator token, which differs from the one in the credentials",
            path.display()
        ));
        cluster.token = token;
    }
    let tokens = Credentials::read(&args.founding.security.credentials)?.tokens();
    if let Ok(earlier) = ClusterFile::read(path)
        && tokens.check(&earlier.token).is_ok()
    {
        keep_nodes(&mut cluster, earlier, path)?;
    }
    if let Ok(earlier) = ClusterFile::read(path)
        && earlier.token != cluster.token
        && is_operators(path)?
    {
        ensure!(
            is_live(earlier, ANSWER_TIMEOUT) != Some(true),
            "{} is another cluster's file, whose token would be lost: name another, or remove it first",
            path.display()
        );
    }
    write_private(path, &(serde_json::to_string_pretty(&cluster)? + "\n"))
}

/// The hosts file lists only the founders, and `drain` has kept the earlier file up to date. But the same credentials may be for a
/// new world, whose file must list no node of the old one. So the earlier nodes stay only through a renewal.
fn keep_nodes(cluster: &mut ClusterFile, earlier: ClusterFile, path: &Path) -> Result<()> {
    let founder = |node: &ClusterNode| cluster.nodes.iter().find(|founder| founder.id == node.id);
    let is_in_place =
        |node: &ClusterNode| founder(node).is_none_or(|it| (&it.address, &it.http) == (&node.address, &node.http));
    let joiners = Vec::from_iter(earlier.nodes.iter().filter(|node| founder(node).is_none()).map(|node| node.id));
    let path = path.display();
    if joiners.is_empty() {
        return Ok(());
    }
    if earlier.ca != cluster.ca && earlier.nodes.iter().all(is_in_place) {
        warn(format_args!(
            "{path} keeps its nodes, of which {joiners:?} have joined. For a new world, remove it first"
        ));
        cluster.nodes = earlier.nodes;
        return Ok(());
    }
    ensure!(
        joiners.len() < earlier.nodes.len(),
        "{path} lists only nodes that have joined: name another file, or remove it first"
    );
    warn(format_args!("{path} now lists only the founders, and no longer nodes {joiners:?}"));
    Ok(())
}
