//! `lanternfall upgrade`.

use super::Common;
use super::doubt::new_key;
use super::http::Http;
use crate::terminal::{say, say_json, say_table, warn};
use indicatif::{ProgressBar, ProgressStyle};
use lanternfall_gateway::{BarredPage, BarredScript, NodeBuild, Upgrade};
use lanternfall_model::Name;
use lanternfall_model::archive::Part;
use serde_json::json;
use std::thread;

const PARTS_MAX: usize = 64;
const PATH: &str = "/v1/cluster/upgrade";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print the format in use, each node's build, and what is left to do
    Status,
    /// Put the world in the newest format, once every node and switch speaks it. No machine can go back afterwards
    Finish {
        /// Has no effect, and is accepted for runbooks that were written for 0.4.0
        #[arg(long, hide = true)]
        force: bool,
    },
    /// List the stored scripts with a handler that fails, because a deploy would refuse it
    Scripts,
}

fn barred_in(part: Part, http: &Http, progress: &ProgressBar) -> anyhow::Result<Vec<BarredScript>> {
    let (mut scripts, mut next) = (Vec::new(), Some(Name::default()));
    while let Some(after) = next {
        let query = [("after", after.into()), ("part", part.to_string())];
        let page: BarredPage = http.get(&format!("{PATH}/scripts"), &query)?;
        progress.inc(page.checked);
        scripts.extend(page.scripts);
        next = page.next;
    }
    Ok(scripts)
}

/// Several nodes each check a part of the world's scripts.
fn barred_scripts(http: &Http) -> anyhow::Result<Vec<BarredScript>> {
    let style = ProgressStyle::with_template("{spinner} checked {human_pos} scripts in {elapsed}");
    let progress = &ProgressBar::no_length().with_style(style.expect("the template is valid"));
    let ways = http.spread(PARTS_MAX);
    let parts = Part::all(ways.len() as u16).zip(ways);
    let found = thread::scope(|scope| {
        let threads = Vec::from_iter(parts.map(|(part, http)| scope.spawn(move || barred_in(part, &http, progress))));
        threads.into_iter().map(|it| it.join().expect("no thread has panicked")).collect::<anyhow::Result<Vec<_>>>()
    });
    progress.finish_and_clear();
    let mut scripts = Vec::from_iter(found?.into_iter().flatten());
    scripts.sort_by(|one, other| (&one.creator, &one.name).cmp(&(&other.creator, &other.name)));
    Ok(scripts)
}

fn describe(scripts: &[BarredScript]) -> String {
    let lines = scripts.iter().flat_map(|BarredScript { creator, name, problems }| {
        [format!("{creator}'s script {name}")]
            .into_iter()
            .chain(problems.iter().map(|problem| format!("    {problem}")))
    });
    Vec::from_iter(lines).join("\n")
}

pub fn warn_of_barred_scripts(http: &Http) {
    match barred_scripts(http) {
        Ok(scripts) if scripts.is_empty() => {}
        Ok(scripts) => warn(format_args!(
            "warning: handlers of these scripts fail until each is mended and deployed\n{}",
            describe(&scripts)
        )),
        Err(cause) => {
            warn(format_args!("warning: run `lanternfall upgrade scripts`, which has failed here: {cause:#}"))
        }
    }
}

fn status(http: &Http) -> anyhow::Result<Upgrade> {
    http.get_best(PATH, &[], |upgrade: &Upgrade| http.is_half(upgrade.absent.len()))
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let http = common.http()?;
    let upgrade: Upgrade = match args.step {
        Step::Status => status(&http)?,
        Step::Finish { force: _ } => http.post(PATH, &json!({}), &new_key())?,
        Step::Scripts => {
            match barred_scripts(&http)? {
                scripts if common.json => say_json(&json!({ "scripts": scripts })),
                scripts if scripts.is_empty() => say("No stored script has a handler that a deploy would refuse."),
                scripts => say(describe(&scripts)),
            }
            return Ok(());
        }
    };
    if common.json {
        say_json(&upgrade);
        return Ok(());
    }
    if let Step::Status = args.step {
        let row = |NodeBuild { id, format, build, switch }: &NodeBuild| {
            [id.to_string(), build.to_string(), build.formats.to_string(), format.to_string(), switch.to_string()]
        };
        say_table(["NODE", "VERSION", "SPEAKS", "WRITES", "SWITCH"], upgrade.nodes.iter().map(row));
        say("");
    }
    say(format_args!("The world is in format {}. {}.", upgrade.format, next_step(&upgrade)));
    Ok(())
}

fn next_step(upgrade: &Upgrade) -> String {
    match upgrade.obstacle() {
        Some(obstacle) => obstacle,
        None if upgrade.format == upgrade.newest_format => "Nothing is left to do".into(),
        None => format!(
            "Run `lanternfall upgrade finish` to begin format {}. Until then, any machine can go back to 0.4.0, but to no earlier release",
            upgrade.newest_format
        ),
    }
}
