//! `lanternfall rank`: a store's highest numbers, or a score's place among them.

use super::Common;
use crate::terminal::{self, escaped, say_json, say_table};
use lanternfall_model::{Name, check_id};
use serde_json::json;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  lanternfall rank arena:board best --top 10 --skip 100
  lanternfall rank arena:board best --ahead 4200 --key ada")]
pub struct Args {
    /// The object
    id: Name,
    /// One of its stores
    store: Name,
    /// How many of the highest numbers to print
    #[arg(long, value_name = "N", default_value_t = 10)]
    top: usize,
    /// Leave out so many of the highest
    #[arg(long, value_name = "N", default_value_t = 0)]
    skip: usize,
    /// Count the numbers above this one, and list none
    #[arg(long, value_name = "SCORE", allow_negative_numbers = true, conflicts_with_all = ["top", "skip"])]
    ahead: Option<f64>,
    /// Also count the equal numbers that are listed before this key
    #[arg(long, requires = "ahead")]
    key: Option<Name>,
}

pub async fn run(Args { id, store, top, skip, ahead, key }: Args, common: &Common) -> anyhow::Result<()> {
    check_id(&id)?;
    let client = common.client().await?.with_timeout(common.timeout());
    if let Some(score) = ahead {
        let ahead = client.store_ahead(&id, &store, score, key.as_deref()).await?;
        common.answer(json!({ "ahead": ahead }), format!("{ahead} ahead, so the rank is {}", ahead + 1));
        return Ok(());
    }
    let entries = client.store_top(&id, &store, top, skip).await?;
    if common.json {
        let entries = Vec::from_iter(entries.iter().map(|(key, value)| json!({ "key": key, "value": value })));
        say_json(&json!({ "entries": entries }));
    } else {
        let rows = entries
            .iter()
            .enumerate()
            .map(|(at, (key, value))| [(skip + at + 1).to_string(), escaped(key).to_string(), terminal::json(value)]);
        say_table(["RANK", "KEY", "SCORE"], rows);
    }
    Ok(())
}
