//! `lanternfall frame`: a region's newest positions.

use super::Common;
use crate::terminal::{note_only_reads, say, say_json, say_table};
use lanternfall_model::space::{Frame, Positions};
use serde_json::json;
use std::time::UNIX_EPOCH;

#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  lanternfall frame garden '{"ada": [1, 0, 2], "bo": [40, 0, 2]}'
  lanternfall frame garden"#)]
pub struct Args {
    /// The region
    region: String,
    /// Every avatar's position, as JSON
    #[arg(value_parser = |text: &str| serde_json::from_str::<Positions>(text))]
    positions: Option<Positions>,
    /// The frame's number [default: the Unix time in milliseconds]
    #[arg(long, value_name = "N", requires = "positions")]
    number: Option<u64>,
}

pub async fn run(Args { region, positions, number }: Args, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    if let Some(positions) = positions {
        let number = number.unwrap_or(UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let count = client.frame(&region, Frame { number, positions }).await?;
        common.answer(json!({ "number": number }), format!("frame {number} of {region} has {count} positions"));
        return Ok(());
    }
    note_only_reads();
    let (Frame { number, positions }, age_ms) = client.newest_frame(&region).await?;
    if common.json {
        say_json(&json!({ "number": number, "age_ms": age_ms, "positions": positions }));
    } else {
        say(format!("frame {number}, {age_ms} ms old"));
        let rows = positions.iter().map(|(id, [x, y, z])| [id.into(), x.to_string(), y.to_string(), z.to_string()]);
        say_table(["AVATAR", "X", "Y", "Z"], rows);
    }
    Ok(())
}
