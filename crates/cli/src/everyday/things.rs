//! `lanternfall place` and `lanternfall pack`.

use super::backup::unexpected;
use super::objects::parse_json;
use super::{Common, Once};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::things::{Packing, Placement};
use lanternfall_model::{Name, Packed, check_id};
use serde_json::json;

#[derive(clap::Args)]
pub(super) struct Terms {
    /// The avatar's stay, which a game token with regions must give
    #[arg(long, value_name = "N")]
    stay: Option<u64>,
    #[command(flatten)]
    pub(super) once: Once,
}

impl Terms {
    async fn request(self, id: &str, op: Op, common: &Common) -> anyhow::Result<Reply> {
        check_id(id)?;
        let client = common.client().await?;
        Ok(self.once.request(&client, common.call(id, op).stay(self.stay)).await?)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall place ada 'wren/chair#0k3v9q2m7x1c5b8n4t6h' --region plaza")]
pub struct Place {
    /// The avatar that holds the item
    avatar: Name,
    /// A unique item whose properties name a script
    item: Name,
    /// Where to place it [default: the avatar wears it]
    #[arg(long)]
    region: Option<Name>,
    /// Its first state, such as its position
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    state: Option<Packed>,
    #[command(flatten)]
    pub(super) terms: Terms,
}

pub async fn place(Place { avatar, item, region, state, terms }: Place, common: &Common) -> anyhow::Result<()> {
    let (id, op) = Placement::request(&avatar, &item, region.as_deref(), state.unwrap_or_default())?;
    let Reply::Version(version) = terms.request(&id, op, common).await? else { return Err(unexpected().into()) };
    common.answer(json!({ "id": id, "version": version }), format!("{id} is at version {version}"));
    Ok(())
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall pack plaza:0k3v9q2m7x1c5b8n4t6h~ada")]
pub struct Pack {
    /// The thing
    id: Name,
    /// Give its items to this object in place of its owner
    #[arg(long, value_name = "ID")]
    to: Option<Name>,
    #[command(flatten)]
    pub(super) terms: Terms,
}

pub async fn pack(Pack { id, to, terms }: Pack, common: &Common) -> anyhow::Result<()> {
    let reply = terms.request(&id, Packing::request(to), common).await?;
    let Reply::Result { result: item, .. } = reply else { return Err(unexpected().into()) };
    common.answer(json!({ "item": item }), format!("packed {id} as {}", crate::terminal::json(&item)));
    Ok(())
}
