//! `lanternfall upgrade`.

use super::Common;
use super::doubt::new_key;
use crate::terminal::{say, say_json, say_table};
use lanternfall_gateway::{NodeBuild, Upgrade};
use serde_json::json;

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
    Finish,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let http = common.http()?;
    let upgrade: Upgrade = match args.step {
        Step::Status => http.get_best(PATH, &[], |upgrade: &Upgrade| http.is_half(upgrade.absent.len()))?,
        Step::Finish => http.post(PATH, &json!({}), &new_key())?,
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
            "Run `lanternfall upgrade finish` to begin format {}. Until then, any machine can go back to 0.3.0, but to no earlier release",
            upgrade.newest_format
        ),
    }
}
