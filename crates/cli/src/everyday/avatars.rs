//! `lanternfall avatar`: where an avatar is, and logins, handovers and logouts.

use super::Common;
use super::doubt::Once;
use lanternfall_model::Name;
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Op, Reply};
use serde_json::json;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  lanternfall avatar ada
  lanternfall avatar ada --to plaza
  lanternfall avatar ada --logout --from plaza")]
#[command(group = clap::ArgGroup::new("placing").args(["to", "logout"]))]
pub struct Args {
    /// The avatar
    id: Name,
    /// Begin a new stay in this region
    #[arg(long, value_name = "REGION")]
    to: Option<Name>,
    // Takes the avatar from its game server. Off so that a plain `avatar ID` only prints. Turn it on when a player has
    // left and no server has said so. Not measured. See journal/presence.md.
    /// End its stay
    #[arg(long)]
    logout: bool,
    /// Fail with `conflict` unless it is in this region
    #[arg(long, value_name = "REGION", requires = "placing")]
    from: Option<Name>,
    /// Fail with `conflict` unless this is its stay; a token with regions must give it
    #[arg(long, value_name = "N", requires = "placing")]
    stay: Option<u64>,
    #[command(flatten)]
    pub(super) once: Once,
}

pub async fn run(Args { id, to, logout, from, stay, once }: Args, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    let reply = if to.is_some() || logout {
        let placing = Box::new(Placing { region: to, from: from.map(Some) });
        once.request(&client, common.call(id.clone(), Op::Place(placing)).stay(stay)).await?
    } else {
        crate::terminal::note_only_reads();
        client.request(common.call(id.clone(), Op::Stay)).await?
    };
    let Reply::Stay(stay) = reply else { anyhow::bail!("unexpected answer {reply:?}") };
    let place = stay.as_ref().map_or("logged out".into(), |it| format!("in {}, on stay {}", it.region, it.number));
    let (region, number) = stay.map(|stay| (stay.region, stay.number)).unzip();
    common.answer(json!({ "region": region, "stay": number }), format!("{id} is {place}"));
    Ok(())
}
