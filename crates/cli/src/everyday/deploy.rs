//! `lanternfall deploy`.

use super::Common;
use super::doubt::{self, Once};
use super::scripts::versions_of;
use crate::creator::program::Program;
use crate::creator::source::{Source, is_test_file, script_name};
use crate::terminal::warn;
use anyhow::ensure;
use lanternfall_client::Client;
use lanternfall_model::protocol::{Key, Op, Reply, Revision, Wanted};
use lanternfall_model::{Code, Error, Name, check_name, script_object_id};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;

const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  lanternfall deploy door.luau
  lanternfall deploy *.luau --watch
  lanternfall deploy door --rollback
  lanternfall deploy door --rollback --to 3f9c2a7b")]
pub struct Args {
    /// Luau files. Each is deployed under its file name without `.luau`; *.test.luau files are passed over
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Deploy the one file under this name instead
    #[arg(long)]
    name: Option<String>,
    // Saves a command for each edit. Off because every save goes live. Turn it on against a world for development. Not
    // measured, and no journal entry.
    /// Keep running, and deploy each file again when it is saved
    #[arg(long, conflicts_with = "key")]
    watch: bool,
    // Brings back the earlier code without its file. Off because it deploys no file. Turn it on after a bad deploy. The
    // gain was not measured. See journal/upgrades.md.
    /// Go back to the code before the last deploy. FILE may be just the script's name
    #[arg(long, conflicts_with = "watch")]
    rollback: bool,
    /// Go back to this version instead. `lanternfall scripts --versions NAME` lists them
    #[arg(long, value_name = "HASH", requires = "rollback")]
    to: Option<Name>,
    /// Fail with `conflict` unless this version is the current one. `none` means that the script must be new
    #[arg(long, value_name = "HASH", conflicts_with = "watch")]
    replaces: Option<Name>,
    // Off because paid handlers that call a closed object end half-way. Turn it on before a `revert`. See
    // journal/bugs/11309-a-rollback-closed-objects-with-no-warning.md.
    /// Go to that version even if it would close objects, as a lower `state_version` does
    #[arg(long, conflicts_with = "watch")]
    force: bool,
    #[command(flatten)]
    pub(super) once: Once,
}

impl Args {
    fn revision(&self, to: Wanted) -> Revision {
        Revision { to, replaces: self.replaces.clone() }.forced(self.force)
    }

    fn name_of(&self, file: &Path) -> String {
        self.name.clone().unwrap_or_else(|| script_name(file))
    }
}

pub async fn run(mut args: Args, common: &Common) -> anyhow::Result<()> {
    args.files.retain(|file| !is_test_file(file));
    ensure!(!args.files.is_empty(), "there are only tests here, which `lanternfall test` runs");
    ensure!(args.name.is_none() || args.files.len() == 1, "--name goes with one file");
    ensure!((args.to.is_none() && args.replaces.is_none()) || args.files.len() == 1, "a hash goes with one file");
    let mut names: Vec<_> = args.files.iter().map(|file| args.name_of(file)).collect();
    names.sort();
    if let Some(pair) = names.windows(2).find(|pair| pair[0] == pair[1]) {
        anyhow::bail!("two of these files would both be the script {}", pair[0]);
    }
    let client = common.client().await?;
    if args.watch {
        return watch(&args, &client, common).await;
    }
    let key = args.once.lasting();
    if args.rollback {
        return roll_back(&args, &key, &client, common).await;
    }
    // A mistake in any file stops them all, since scripts that are deployed together often need each other.
    let programs = scripts_of(&args, &client, common).await?;
    for program in &programs {
        program.checked().inspect_err(|error| show_place(program, error, common))?;
    }
    let names = Vec::from_iter(programs.iter().map(|program| program.name.to_string()));
    for (done, program) in programs.iter().enumerate() {
        let deployed = deploy(program, &args, &key, &client, common).await;
        deployed.map_err(|error| after("deployed", &names[..done], error))?;
    }
    Ok(())
}

/// A second rollback undoes the first, so a command that must be corrected and run again should have done nothing.
async fn roll_back(args: &Args, key: &Key, client: &Client, common: &Common) -> anyhow::Result<()> {
    let names = Vec::from_iter(args.files.iter().map(|file| args.name_of(file)));
    for name in &names[1..] {
        let versions = versions_of(name, None, &common.http()?)?;
        if versions.all.len() < 2 {
            Err(Code::Conflict.because(format!("{name} has no earlier version, so none was rolled back")))?;
        }
        if versions.has_lower_fallback() && !args.force {
            let why = "would go to a lower state_version and close objects, which needs --force";
            Err(Code::Conflict.because(format!("{name} {why}, so none was rolled back")))?;
        }
    }
    for (done, name) in names.iter().enumerate() {
        let to = args.to.clone().map_or(Wanted::Previous, Wanted::Version);
        let revised = revise(name, args.revision(to), key, client, common).await;
        announce("rolled back", name, &revised.map_err(|error| after("rolled back", &names[..done], error))?, common);
    }
    Ok(())
}

/// Makes an error name the scripts that were changed before it. A key to copy stays at its end.
fn after(verb: &str, done: &[String], error: Error) -> Error {
    let message = format!("after it had {verb} {}: {}", done.join(", "), error.message);
    if done.is_empty() { error } else { error.reworded(message) }
}

/// Leaves out mere modules, unless one is a live script, which would silently keep its old code.
async fn scripts_of(args: &Args, client: &Client, common: &Common) -> anyhow::Result<Vec<Program>> {
    let (mut scripts, modules) = Program::among(&args.files, args.name.as_deref())?;
    for module in modules.into_iter().filter(|module| check_name("script", &module.name).is_ok()) {
        match client.request(common.call(id_of(&module.name, client), Op::Source)).await {
            Ok(_) => scripts.push(module),
            Err(error) if error.code == Code::NotFound => {}
            Err(error) => Err(error)?,
        }
    }
    Ok(scripts)
}

fn id_of(name: &str, client: &Client) -> Name {
    script_object_id(client.holder().creator().unwrap_or(&client.holder().name), name)
}

fn announce(verb: &str, name: &str, hash: &str, common: &Common) {
    common.answer(json!({ "name": name, "hash": hash }), format!("{verb} {name} ({hash:.12})"));
}

fn show_place(program: &Program, error: &Error, common: &Common) {
    if let Some((file, line, _)) = program.place_of(&error.message).filter(|_| !common.json) {
        warn(file.excerpt(line).trim_end());
    }
}

/// Returns the hash of the version that is then current.
async fn revise(name: &str, revision: Revision, key: &Key, client: &Client, common: &Common) -> Result<Name, Error> {
    match doubt::request(client, common.call(id_of(name, client), revision.into_op()), key).await? {
        Reply::Deployed { hash } => Ok(hash),
        _ => Err(Code::Invalid.because("the key was used for another kind of change")),
    }
}

async fn deploy(program: &Program, args: &Args, key: &Key, client: &Client, common: &Common) -> Result<(), Error> {
    let deployed = async {
        let to = Wanted::Source(program.checked()?.into());
        revise(&program.name, args.revision(to), key, client, common).await
    };
    let hash = deployed.await.inspect_err(|error| show_place(program, error, common))?;
    announce("deployed", &program.name, &hash, common);
    Ok(())
}

/// Sits out an outage, under one key, so that no later save comes between its tries.
async fn deploy_save(program: &Program, args: &Args, client: &Client, common: &Common) {
    let key = doubt::new_key();
    while let Err(error) = deploy(program, args, &key, client, common).await {
        let may_pass = error.code.is_transient() && !error.is_final();
        common.report(&error.into());
        if !may_pass {
            return;
        }
        tokio::time::sleep(10 * POLL_PERIOD).await;
    }
}

/// Compares contents, a script's modules' too, which sees a save however the editor makes it. The files must hold
/// still for one period, so that half a save is not deployed.
async fn watch(args: &Args, client: &Client, common: &Common) -> anyhow::Result<()> {
    let mut seen: Vec<_> = scripts_of(args, client, common).await?;
    let mut tried = vec![None; seen.len()];
    warn("watching for saves; Ctrl-C stops");
    loop {
        for (seen, tried) in seen.iter_mut().zip(&mut tried) {
            let Ok(now) = Source::read(seen.path()).map(|source| Program::new(&seen.name, source)) else { continue };
            if now == *seen && tried.as_ref() != Some(&now) {
                deploy_save(&now, args, client, common).await;
                *tried = Some(now.clone());
            }
            *seen = now;
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
