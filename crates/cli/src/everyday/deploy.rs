//! `lanternfall deploy`.

use super::Common;
use crate::creator::source::{Source, is_test_file, script_name};
use anyhow::ensure;
use lanternfall_client::Client;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;

const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  lanternfall deploy door.luau
  lanternfall deploy *.luau --watch
  lanternfall deploy door --rollback")]
pub struct Args {
    /// Luau files. Each is deployed under its file name without `.luau`; *.test.luau files are passed over
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Deploy the one file under this name instead
    #[arg(long)]
    name: Option<String>,
    /// Keep running, and deploy each file again when it is saved
    #[arg(long)]
    watch: bool,
    /// Go back to the code before the last deploy. FILE may be just the script's name
    #[arg(long, conflicts_with = "watch")]
    rollback: bool,
}

impl Args {
    fn name_of(&self, file: &Path) -> String {
        self.name.clone().unwrap_or_else(|| script_name(file))
    }
}

pub async fn run(mut args: Args, common: &Common) -> anyhow::Result<()> {
    args.files.retain(|file| !is_test_file(file));
    ensure!(!args.files.is_empty(), "there are only tests here, which `lanternfall test` runs");
    ensure!(args.name.is_none() || args.files.len() == 1, "--name goes with one file");
    let mut names: Vec<_> = args.files.iter().map(|file| args.name_of(file)).collect();
    names.sort();
    if let Some(pair) = names.windows(2).find(|pair| pair[0] == pair[1]) {
        anyhow::bail!("two of these files would both be the script {}", pair[0]);
    }
    let client = common.client().await?;
    if args.watch {
        return watch(&args, &client, common).await;
    }
    for file in &args.files {
        let name = args.name_of(file);
        if args.rollback {
            announce("rolled back", &name, &client.rollback(&name).await?, common);
        } else {
            deploy(&name, &Source::read(file)?, &client, common).await?;
        }
    }
    Ok(())
}

fn announce(verb: &str, name: &str, hash: &str, common: &Common) {
    common.answer(json!({ "name": name, "hash": hash }), format!("{verb} {name} ({hash:.12})"));
}

async fn deploy(name: &str, source: &Source, client: &Client, common: &Common) -> anyhow::Result<()> {
    let hash = client.deploy(name, &source.text).await.inspect_err(|error| {
        if let Some((line, _)) = Source::place_in(&error.message, name).filter(|_| !common.json) {
            eprint!("{}", source.excerpt(line));
        }
    })?;
    announce("deployed", name, &hash, common);
    Ok(())
}

/// Compares contents, which sees a save however the editor makes it. A file must hold still for one period, so that
/// half a save is not deployed.
async fn watch(args: &Args, client: &Client, common: &Common) -> anyhow::Result<()> {
    let mut seen = args.files.iter().map(|file| Source::read(file).map(Some)).collect::<Result<Vec<_>, _>>()?;
    let mut tried = vec![None; seen.len()];
    eprintln!("watching for saves; Ctrl-C stops");
    loop {
        for (at, file) in args.files.iter().enumerate() {
            let now = Source::read(file).ok();
            if let Some(source) = now.as_ref().filter(|_| now == seen[at] && now != tried[at]) {
                if let Err(failure) = deploy(&args.name_of(file), source, client, common).await {
                    common.report(&failure);
                }
                tried[at] = now.clone();
            }
            seen[at] = now;
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
