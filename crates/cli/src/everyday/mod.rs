//! The commands that use a running cluster.
//!
//! Whatever concerns an object goes through the client library, which already finds owners and resends safely. Only
//! what a node's gateway gathers (logs, status and tokens) is asked over HTTP.

mod archive;
mod avatars;
mod backup;
mod connect;
pub mod creators;
mod cursor;
mod deploy;
mod doubt;
mod drain;
mod failed;
mod feed;
pub mod found;
mod frames;
mod gathered;
mod handlers;
pub mod http;
pub mod load;
mod logs;
mod mending;
mod node_lists;
mod node_name;
pub mod objects;
mod ranks;
mod scripts;
mod secret;
mod shards;
mod status;
mod things;
pub mod tokens;
mod top;
mod trace;
mod upgrade;
mod uplink;
mod window;
mod zones;

use crate::terminal::{self, escaped, say, say_json, warn};
use anyhow::Context;
use doubt::Once;
use lanternfall_client::{Call, Client, ClusterFile};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, Name};
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

pub const DEFAULT_CLUSTER_FILE: &str = ".lanternfall/cluster.json";
/// The exit code after a timeout, when a change may yet apply.
const OUTCOME_UNKNOWN: u8 = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Upload scripts; their objects keep their state and run the new code
    Deploy(With<deploy::Args>),
    /// Print the deployed scripts, or delete one
    Scripts(With<scripts::Args>),
    /// Give an object another script; it keeps its state and items, and `_init` runs only with --init or on no state
    SetScript(With<objects::SetScript>),
    /// Make an object
    Spawn(With<objects::Spawn>),
    /// Send an event to an object, and print its handler's result
    Send(With<objects::Send>),
    /// Print an object
    Get(With<objects::Get>),
    /// Print objects' changes and emits as they happen
    Watch(With<objects::Watch>),
    /// Change an object's fields and stores, or mint and burn its items
    Write(With<objects::Write>),
    /// Move items between two objects, all or nothing
    Transfer(With<objects::Transfer>),
    /// Make one of an avatar's unique items into an object that the avatar owns
    Place(With<things::Place>),
    /// Give a placed thing back to its owner as an item
    Pack(With<things::Pack>),
    /// Print where an avatar is, or log it in, hand it over or log it out
    Avatar(With<avatars::Args>),
    /// End an avatar's standing offer at an object
    Withdraw(With<objects::Withdraw>),
    /// Print a region's newest positions, or send some as a game server would
    Frame(With<frames::Args>),
    /// Remove an object
    Delete(With<objects::Delete>),
    /// Print the ids of a region's objects
    List(With<objects::List>),
    /// Print a store's highest numbers, or a score's rank among them
    Rank(With<ranks::Args>),
    /// Print an object's recent transfers, newest first
    Transfers(With<objects::Transfers>),
    /// Print an object's failed sends, timers and watches, or run them again
    Failed(With<failed::Args>),
    /// Print a creator's kept emits, or post them to a web service
    Feed(With<feed::Args>),
    /// Make many objects from a JSON Lines file
    Load(With<load::Args>),
    /// Print scripts' prints and errors, from all nodes
    Logs(With<logs::Args>),
    /// Print the objects or creators that have cost most in the last minute
    Top(With<top::Args>),
    /// Print the newest failed or slow events, with their stacks and waits
    Trace(With<trace::Args>),
    /// Print the nodes' health, and each script's CPU, suspensions and errors
    Status(With<status::Args>),
    /// Make, list, rotate and revoke tokens
    Token(With<tokens::Args>),
    /// Suspend or resume a creator, or print its objects
    Creator(With<creators::Args>),
    /// Begin a world on running nodes whose folders are all empty; an existing world only gets its id, if it lacks one
    Found(With<found::Args>),
    /// Move a node's copies to other nodes, and take it out of the cluster
    Drain(With<drain::Args>),
    /// Print the shards with their CPU and bytes, or give a region a shard of its own
    Shard(With<shards::Args>),
    /// Print how far a rolling upgrade has come, or finish it
    Upgrade(With<upgrade::Args>),
    /// Save a running world to a file, with no transfer in half
    Backup(With<backup::take::Args>),
    /// Fill an empty cluster, of any size, from a backup or an archive
    Restore(With<backup::restore::Args>),
    /// Keep copying a world's history and backups to a folder
    Archive(With<archive::Args>),
    /// Print the trades, mints and burns of an item or an object, from an archive
    Audit(With<archive::audit::Args>),
    /// Print how objects differ from a backup, or set their states and stores back to it
    Revert(With<mending::revert::Args>),
    /// Print a backup's objects and stores as JSON Lines
    Export(With<mending::export::Args>),
    /// Remove all that a player's avatar holds, and list what else mentions the name
    Erase(With<mending::erase::Args>),
    /// Delete a creator's objects in a region, and move their items to another object
    Evict(With<mending::evict::Args>),
}

#[derive(clap::Args)]
#[group(skip)]
pub struct With<T: clap::Args> {
    #[command(flatten)]
    args: T,
    #[command(flatten)]
    common: Common,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Common {
    /// The cluster's file [default: .lanternfall/cluster.json, in this folder or the nearest above]
    #[arg(long, global = true, value_name = "FILE", env = "LANTERNFALL_CLUSTER")]
    cluster: Option<PathBuf>,
    /// Use this token instead of the one in the cluster's file
    #[arg(long, global = true, env = "LANTERNFALL_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// How long to wait for each answer
    #[arg(long, global = true, value_name = "MS", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    timeout_ms: u64,
    // Gives output that a program can parse. Off because text is easier to read. Turn it on in scripts and tools. Not
    // measured, and no journal entry.
    /// Print answers and errors as JSON, one to a line
    #[arg(long, global = true)]
    json: bool,
}

impl Common {
    fn cluster_path(&self) -> anyhow::Result<PathBuf> {
        Ok(match &self.cluster {
            Some(path) => path.clone(),
            None => std::env::current_dir()?
                .ancestors()
                .map(|folder| folder.join(DEFAULT_CLUSTER_FILE))
                .find(|path| path.exists())
                .context(
                    "no cluster is running here: start `lanternfall demo` or `lanternfall up`, or pass --cluster",
                )?,
        })
    }

    fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    fn call(&self, id: impl Into<Name>, op: Op) -> Call {
        Call::new(id, op).timeout_ms(self.timeout_ms as u32)
    }

    fn cluster_file(&self) -> anyhow::Result<ClusterFile> {
        let file = ClusterFile::read(self.cluster_path()?)?;
        Ok(self.token.as_ref().map_or_else(|| file.clone(), |token| file.with_token(token)))
    }

    async fn client(&self) -> anyhow::Result<Client> {
        Ok(self.connect(&self.cluster_file()?).await?)
    }

    async fn connect(&self, cluster: &ClusterFile) -> Result<Client, Error> {
        connect::within(cluster, self.timeout()).await
    }

    fn http(&self) -> anyhow::Result<http::Http> {
        http::Http::new(self.cluster_file()?, self.timeout())
    }

    /// Prints an answer in the form that was asked for. `text` must be safe to show.
    fn answer(&self, json: impl serde::Serialize, text: impl std::fmt::Display) {
        if self.json { say_json(&json) } else { say(text) }
    }

    fn report(&self, failure: &anyhow::Error) -> ExitCode {
        let error = failure.downcast_ref::<Error>();
        let code = error.map_or(Code::Invalid, |error| error.code);
        let had_effect = error.is_some_and(|error| error.had_effect);
        let note = if had_effect { " (had_effect: what the handler did before it failed stands)" } else { "" };
        let message = format!("{failure:#}{note}");
        let is_json = self.json && !failure.is::<gathered::Incomplete>();
        if is_json {
            let message = message_of(failure, code);
            say_json(&json!({ "error": error.map_or_else(|| code.because(&*message), |it| it.reworded(&*message)) }));
        }
        if !is_json || terminal::is_output_lost() {
            warn(format_args!("{} {}", console::style("error:").for_stderr().red().bold(), escaped(&message)));
        }
        if error.is_some_and(doubt::is_in_doubt) { ExitCode::from(OUTCOME_UNKNOWN) } else { ExitCode::FAILURE }
    }
}

/// All that a failure says, without its code.
fn message_of(failure: &anyhow::Error, code: Code) -> String {
    format!("{failure:#}").replacen(&format!("{}: ", code.as_str()), "", 1)
}

impl<T: clap::Args> With<T> {
    /// For a command that takes `--key`.
    fn change(self, once: fn(&T) -> &Once, command: impl AsyncFnOnce(T, &Common) -> anyhow::Result<()>) -> ExitCode {
        let Some(key) = once(&self.args).key.clone() else { return self.run(command) };
        self.run(async |args, common| command(args, common).await.map_err(|it| doubt::after_earlier_run(&key, it)))
    }

    fn run(self, command: impl AsyncFnOnce(T, &Common) -> anyhow::Result<()>) -> ExitCode {
        match runtime().block_on(command(self.args, &self.common)) {
            Ok(()) => ExitCode::SUCCESS,
            Err(failure) => self.common.report(&failure),
        }
    }
}

pub fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("the system can poll sockets")
}

pub fn run(command: Command) -> ExitCode {
    use Command::{Audit, Export, Get, List, Logs, Rank, Status, Top, Trace, Transfers, Watch};
    if matches!(
        command,
        Audit(_)
            | Export(_)
            | Get(_)
            | List(_)
            | Logs(_)
            | Rank(_)
            | Status(_)
            | Top(_)
            | Trace(_)
            | Transfers(_)
            | Watch(_)
    ) {
        terminal::note_only_reads();
    }
    match command {
        Command::Deploy(with) => with.change(|it| &it.once, deploy::run),
        Command::Scripts(with) => with.change(|it| &it.once, scripts::run),
        Command::SetScript(with) => with.change(|it| &it.target.once, objects::set_script),
        Command::Spawn(with) => with.change(|it| &it.target.once, objects::spawn),
        Command::Send(with) => with.change(|it| &it.target.once, objects::send),
        Command::Rank(with) => with.run(ranks::run),
        Command::Get(with) => with.run(objects::get),
        Command::Watch(with) => with.run(objects::watch),
        Command::Write(with) => with.change(|it| &it.target.once, objects::write),
        Command::Transfer(with) => with.change(|it| &it.target.once, objects::transfer),
        Command::Avatar(with) => with.change(|it| &it.once, avatars::run),
        Command::Withdraw(with) => with.change(|it| &it.target.once, objects::withdraw),
        Command::Frame(with) => with.run(frames::run),
        Command::Delete(with) => with.change(|it| &it.target.once, objects::delete),
        Command::List(with) => with.run(objects::list),
        Command::Place(with) => with.change(|it| &it.terms.once, things::place),
        Command::Pack(with) => with.change(|it| &it.terms.once, things::pack),
        Command::Transfers(with) => with.run(objects::transfers),
        Command::Failed(with) => with.change(|it| &it.once, failed::run),
        Command::Feed(with) => with.run(feed::run),
        Command::Load(with) => with.run(load::run),
        Command::Logs(with) => with.run(logs::run),
        Command::Top(with) => with.run(top::run),
        Command::Trace(with) => with.run(trace::run),
        Command::Status(with) => with.run(status::run),
        Command::Backup(with) => with.run(backup::take::run),
        Command::Restore(with) => with.run(backup::restore::run),
        Command::Archive(with) => with.run(archive::run),
        Command::Audit(with) => with.run(archive::audit::run),
        Command::Revert(with) => with.run(mending::revert::run),
        Command::Export(with) => with.run(mending::export::run),
        Command::Erase(with) => with.run(mending::erase::run),
        Command::Evict(with) => with.run(mending::evict::run),
        Command::Token(with) => with.change(|it| &it.once, tokens::run),
        Command::Creator(with) => with.run(creators::run),
        Command::Upgrade(with) => with.run(upgrade::run),
        Command::Shard(with) => with.run(shards::run),
        Command::Found(with) => with.run(found::run),
        Command::Drain(with) => with.change(|it| &it.once, drain::run),
    }
}
