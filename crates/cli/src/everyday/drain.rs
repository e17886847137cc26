//! `lanternfall drain`: takes a node out of the cluster.

use super::Common;
use super::doubt::Once;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, NodeId};
use serde_json::json;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The node's id. It may be dead
    node: NodeId,
    // Frees the shell during a long drain. Off because success would then not mean that the node may be stopped. Turn
    // it on if you watch `status` instead. Not measured, and no journal entry.
    /// Return as soon as the drain has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    pub(super) once: Once,
}

pub async fn run(Args { node, no_wait, once }: Args, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    let drain = || common.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(node))));
    once.request(&client, drain()).await?;
    if no_wait {
        common.answer(json!({ "node": node, "left": false }), format_args!("node {node} is being drained"));
        return Ok(());
    }
    let spinner = indicatif::ProgressBar::new_spinner().with_message(format!("moving node {node}'s copies"));
    // Asking again changes nothing, and only the directory knows for certain that the node has left.
    loop {
        match client.request(drain()).await {
            Err(error) if error.code == Code::NotFound => break,
            Err(error) if !matches!(error.code, Code::Timeout | Code::Refused | Code::Overloaded) => {
                return Err(error.into());
            }
            _ => spinner.tick(),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    spinner.finish_and_clear();
    common.answer(json!({ "node": node, "left": true }), format_args!("node {node} has left the cluster"));
    Ok(())
}
