//! The commands on single objects. Their JSON answers have the shapes of the HTTP API's.

use super::Common;
use super::doubt::Once;
use crate::terminal::{self, say, say_json, say_table};
use console::style;
use lanternfall_client::{Client, Peek, RegionUpdate, Update};
use lanternfall_model::mending::{Mend, UniqueMint, entries_in};
use lanternfall_model::protocol::{self, Create, ObjectView, Op, Reply, Supply};
use lanternfall_model::{Items, Name, Offer, Packed, check_id, limits, whole};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

type Count = (String, u64);

pub(super) fn parse_json(text: &str) -> Result<Packed, String> {
    let hint = r#"quote it for the shell, like '{"price": 10}' or '"text"'"#;
    let value = serde_json::from_str(text).map_err(|cause| format!("not JSON ({cause}); {hint}"))?;
    // The request is then `invalid`, as it would be from any client.
    Ok(whole::too_large_in(text.as_bytes()).map_or(value, |digits| Packed::build(|writer| writer.too_large(digits))))
}

fn parse_count(text: &str) -> Result<Count, &'static str> {
    let count = text.split_once('=').and_then(|(item, count)| Some((item.to_owned(), count.parse().ok()?)));
    count.ok_or("expected an item and a whole count, like coins=10")
}

/// Counts of the same item add up.
fn items(counts: &[Count]) -> Items {
    let mut totals = BTreeMap::<&str, u64>::new();
    for (item, count) in counts {
        totals.entry(item).and_modify(|total| *total = total.saturating_add(*count)).or_insert(*count);
    }
    Items::of(totals)
}

pub fn show_items(items: &Items) -> String {
    let properties = items.properties();
    let mut properties = properties.fields().peekable();
    let counts = items.iter().map(|(item, count)| {
        let name = String::from_utf8_lossy(item);
        match properties.next_if(|(unique, _)| *unique == item) {
            Some((_, its)) => format!("{name} {}", terminal::json(&Packed::from_bytes(its))),
            None => format!("{count} {name}"),
        }
    });
    if items.is_empty() { "nothing".into() } else { counts.collect::<Vec<_>>().join(", ") }
}

#[derive(clap::Args)]
pub(super) struct Target {
    /// The object: `region:name`, or a bare `name`
    id: String,
    #[command(flatten)]
    pub(super) once: Once,
}

impl Target {
    async fn change(self, op: Op, common: &Common) -> anyhow::Result<()> {
        self.change_in_stay(op, None, common).await
    }

    async fn change_in_stay(self, op: Op, stay: Option<u64>, common: &Common) -> anyhow::Result<()> {
        // An owner would take a script's own id, and answer as to a deploy.
        check_id(&self.id)?;
        let call = common.call(&self.id, op).stay(stay);
        let (id, verb) = (self.id, if matches!(call.op, Op::Delete) { "was deleted" } else { "is" });
        let (client, is_write) = (common.client().await?, call.op.is_write());
        match self.once.request(&client, call).await? {
            Reply::Result { result: item, version } if is_write => {
                let text = format!("{id} is at version {version}, and has {}", terminal::json(&item));
                common.answer(json!({ "id": id, "version": version, "item": item }), text);
            }
            Reply::Result { result, version } => {
                common.answer(json!({ "result": result, "version": version }), terminal::json(&result));
            }
            Reply::Version(version) => {
                common.answer(json!({ "id": id, "version": version }), format!("{id} {verb} at version {version}"));
            }
            Reply::Transferred { from_version, to_version } => {
                common.answer(json!({ "from_version": from_version, "to_version": to_version }), "transferred");
            }
            Reply::Count(0) => common.answer(json!({ "withdrawn": false }), "no offer stood"),
            Reply::Count(_) => common.answer(json!({ "withdrawn": true }), "withdrawn"),
            other => anyhow::bail!("unexpected answer {other:?}"),
        }
        Ok(())
    }
}

#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  lanternfall spawn hall:door --script door
  lanternfall spawn fair:stall --script stall --state '{"price": 10, "sold": 0}' --item apple=50
  lanternfall spawn cy --item coins=100 --item brass-key=1"#)]
pub struct Spawn {
    #[command(flatten)]
    pub(super) target: Target,
    /// The name of a deployed script
    #[arg(long)]
    script: Option<Name>,
    /// The object's first fields
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    state: Option<Packed>,
    /// Items to mint for it (operators only); may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count)]
    item: Vec<Count>,
    /// The creator to make it for (operators only)
    #[arg(long)]
    creator: Option<Name>,
}

pub async fn spawn(args: Spawn, common: &Common) -> anyhow::Result<()> {
    let Spawn { target, script, state, item, creator } = args;
    let create = Create { script, state: state.unwrap_or_default(), items: items(&item), creator };
    target.change(Op::Create(Box::new(create)), common).await
}

#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  lanternfall send gate:door touch --avatar ada
  lanternfall send market:stall buy --avatar ada --give coins=10 --want apple=1
  lanternfall send hall:auction bid '{"coins": 30}' --avatar bo --give coins=30"#)]
#[command(group = clap::ArgGroup::new("offer").args(["give", "lasts_ms"]).multiple(true))]
pub struct Send {
    #[command(flatten)]
    pub(super) target: Target,
    /// The handler to run
    event: Name,
    /// The event's `args`, as JSON
    #[arg(value_parser = parse_json, allow_negative_numbers = true)]
    args: Option<Packed>,
    /// The avatar who acts (game servers and operators only)
    #[arg(long, value_name = "ID")]
    avatar: Option<Name>,
    /// Apply only during this stay of the avatar; a token with regions must give it
    #[arg(long, value_name = "N")]
    stay: Option<u64>,
    /// Offer the handler at most this much of the avatar's; may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count, requires = "avatar")]
    give: Vec<Count>,
    /// What the offer needs in return; may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count, requires = "offer")]
    want: Vec<Count>,
    /// Let the offer stand at the object for this long, for one trade by any of its handlers
    #[arg(long, value_name = "MS", requires = "avatar")]
    lasts_ms: Option<u32>,
}

pub async fn send(args: Send, common: &Common) -> anyhow::Result<()> {
    let Send { target, event, args, avatar, stay, give, want, lasts_ms } = args;
    let offer =
        (!give.is_empty() || lasts_ms.is_some()).then(|| Offer { lasts_ms, ..Offer::new(items(&give), items(&want)) });
    target.change_in_stay(Op::Event { name: event, args: args.unwrap_or_default(), avatar, offer }, stay, common).await
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall withdraw fair:window ada")]
pub struct Withdraw {
    #[command(flatten)]
    pub(super) target: Target,
    /// The avatar who made the offer
    avatar: Name,
}

pub async fn withdraw(args: Withdraw, common: &Common) -> anyhow::Result<()> {
    args.target.change(Op::Withdraw { avatar: args.avatar }, common).await
}

#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  lanternfall write market:stall --set '{"price": 12}'
  lanternfall write ada --add '{"score": 5}' --if-version 7
  lanternfall write ada --mint coins=100
  lanternfall write city:bank --stores '{"accounts": {"ada": 40, "bo": null}}'
  lanternfall write ada --mint-unique wren/sword --properties '{"edge": 7}'"#)]
#[command(group = clap::ArgGroup::new("change").args(["set", "add", "mint", "burn", "stores", "state_version", "mint_unique"]).multiple(true).required(true))]
pub struct Write {
    #[command(flatten)]
    pub(super) target: Target,
    /// Fields to set; null removes one
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    set: Option<Packed>,
    /// Numbers to add to fields
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    add: Option<Packed>,
    /// Fail with `conflict` unless the object is at this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Apply only during this stay of the avatar; a token with regions must give it
    #[arg(long, value_name = "N")]
    stay: Option<u64>,
    /// Items to make (operators only); may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count)]
    mint: Vec<Count>,
    /// Items to destroy (only creators' goods, unless you are an operator); may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count)]
    burn: Vec<Count>,
    /// Keys to set, by store and then by key; null removes one
    #[arg(long, value_name = "JSON", value_parser = parse_json)]
    stores: Option<Packed>,
    /// The version that the state is to count as; a lower one than the script's runs `_upgrade` again
    #[arg(long, value_name = "N")]
    state_version: Option<u32>,
    /// Make a unique item of this kind, with a new serial (operators only)
    #[arg(long, value_name = "NAME")]
    mint_unique: Option<Name>,
    /// That item's properties
    #[arg(long, value_name = "JSON", value_parser = parse_json, requires = "mint_unique")]
    properties: Option<Packed>,
}

pub async fn write(args: Write, common: &Common) -> anyhow::Result<()> {
    let Write { target, set, add, if_version, stay, mint, burn, stores, state_version, mint_unique, properties } = args;
    let write = protocol::Write { set: set.unwrap_or_default(), add: add.unwrap_or_default(), if_version };
    let mend = Mend {
        supply: Supply { write, mint: items(&mint), burn: items(&burn) },
        entries: entries_in(&stores.unwrap_or_default())?,
        state_version,
        mint_unique: mint_unique.map(|name| UniqueMint { name, properties: properties.unwrap_or_default() }),
        removes_script: false,
    };
    target.change_in_stay(mend.into_op(), stay, common).await
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall transfer ada bo --give brass-key=1 --take coins=5")]
pub struct Transfer {
    #[command(flatten)]
    pub(super) target: Target,
    /// The object on the other side
    to: Name,
    /// Items that go from ID to TO; may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count, required = true)]
    give: Vec<Count>,
    /// Items that come back; may be repeated
    #[arg(long, value_name = "ITEM=N", value_parser = parse_count)]
    take: Vec<Count>,
}

pub async fn transfer(args: Transfer, common: &Common) -> anyhow::Result<()> {
    let transfer = protocol::Transfer { to: args.to, give: items(&args.give), take: items(&args.take) };
    args.target.change(Op::Transfer(Box::new(transfer)), common).await
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall set-script hall:door sliding-door")]
pub struct SetScript {
    #[command(flatten)]
    pub(super) target: Target,
    /// The name of a deployed script
    script: Name,
    // Starts an object afresh under its new script. Off because `_init` can wipe state: it once emptied a ledger
    // (journal/upgrades.md). Turn it on if the script needs its `_init`, or to give up a failed start. The gain was not
    // measured.
    /// End the object's timers and watches, and run the script's _init on its state. One with no state always does
    #[arg(long)]
    init: bool,
}

pub async fn set_script(args: SetScript, common: &Common) -> anyhow::Result<()> {
    args.target.change(Op::SetScript { script: args.script, init: args.init }, common).await
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall delete hall:door")]
pub struct Delete {
    #[command(flatten)]
    pub(super) target: Target,
}

pub async fn delete(args: Delete, common: &Common) -> anyhow::Result<()> {
    args.target.change(Op::Delete, common).await
}

#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  lanternfall get ada\n  lanternfall get market:stall --max-age-ms 250 --min-version 7 --json"
)]
pub struct Get {
    /// The object
    id: String,
    /// With --min-version, accept a replica up to this old, instead of asking the owner
    #[arg(long, value_name = "MS")]
    max_age_ms: Option<u32>,
    /// The last version that you saw, or 0. No older one is shown
    #[arg(long, value_name = "VERSION", requires = "max_age_ms")]
    min_version: Option<u64>,
}

pub async fn get(args: Get, common: &Common) -> anyhow::Result<()> {
    let client = common.client().await?;
    let object = match args.max_age_ms.zip(args.min_version) {
        Some((max_age_ms, min_version)) => {
            client
                .peek(Peek { min_version, timeout_ms: common.timeout_ms as u32, ..Peek::new(args.id, max_age_ms) })
                .await?
        }
        None => client.get(&args.id).await?,
    };
    common.answer(&object, describe(&object));
    Ok(())
}

fn describe(object: &ObjectView) -> String {
    let ObjectView { id, script, creator, state, items, version, age_ms } = object;
    let state = serde_json::to_string_pretty(state).expect("state has a JSON form");
    let state = state.lines().map(terminal::escaped).collect::<Vec<_>>().join("\n         ");
    let facts = [
        ("id", id.to_string()),
        ("script", script.as_deref().unwrap_or("none").into()),
        ("creator", creator.to_string()),
        ("version", format!("{version}, {age_ms} ms old")),
        ("items", show_items(items)),
        ("state", state),
    ];
    facts.map(|(name, value)| format!("{:8} {value}", style(name).dim())).join("\n")
}

#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  lanternfall watch left-rig:light\n  lanternfall watch ada market:stall --json\n  lanternfall watch --region market"
)]
pub struct Watch {
    /// The objects
    #[arg(required_unless_present = "region")]
    ids: Vec<String>,
    /// Follow all of this region's objects, with their spawns and deletes
    #[arg(long, conflicts_with = "ids")]
    region: Option<String>,
    /// Stop after this many lines
    #[arg(long, value_name = "N")]
    count: Option<u64>,
}

async fn watch_region(region: &str, count: u64, common: &Common) -> anyhow::Result<()> {
    let mut updates = common.client().await?.follow_region(region);
    for _ in (0..count).take_while(|_| !terminal::is_output_lost()) {
        let update = updates.next().await?;
        let text = match &update {
            RegionUpdate::Spawn(it) | RegionUpdate::View(it) => {
                format!("{} v{} {} holding {}", it.id, it.version, terminal::json(&it.state), show_items(&it.items))
            }
            RegionUpdate::Emit(emit) => {
                let to = emit.to.as_ref().map(|avatar| format!(" to {avatar}")).unwrap_or_default();
                format!("{} {} {}{to}", emit.id, emit.name, terminal::json(&emit.data))
            }
            RegionUpdate::Delete { id: name }
            | RegionUpdate::Synced { region: name }
            | RegionUpdate::Missed { region: name } => name.to_string(),
        };
        let (event, data) = update.to_json();
        let mut line = json!(data);
        line["event"] = event.into();
        common.answer(line, format!("{} {text}", style(event).dim()));
    }
    Ok(())
}

pub async fn watch(args: Watch, common: &Common) -> anyhow::Result<()> {
    if let Some(region) = &args.region {
        return watch_region(region, args.count.unwrap_or(u64::MAX), common).await;
    }
    let mut following = common.client().await?.follow(&args.ids[0]);
    args.ids[1..].iter().for_each(|id| following.add(id));
    for _ in 0..args.count.unwrap_or(u64::MAX) {
        let (event, id, data, text) = match following.next().await? {
            Update::View { id, version, object: Some(object) } => {
                let text =
                    format!("v{version} {} holding {}", terminal::json(&object.state), show_items(&object.items));
                ("view", id, json!(object), text)
            }
            Update::View { id, version, object: None } => {
                ("view", id, json!({ "version": version, "deleted": true }), "there is no such object".into())
            }
            Update::Emit { id, name, data } => {
                let text = format!("{name} {}", terminal::json(&data));
                ("emit", id, json!({ "name": name, "data": data }), text)
            }
            Update::Missed { id } => ("missed", id, json!({}), "some emits may have been missed".into()),
        };
        let mut line: Json = data;
        (line["event"], line["id"]) = (event.into(), id.as_str().into());
        common.answer(line, format!("{} {id} {text}", style(event).dim()));
        if terminal::is_output_lost() {
            break;
        }
    }
    Ok(())
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall list market")]
pub struct List {
    /// The part of the ids before the colon
    region: String,
}

pub async fn list(args: List, common: &Common) -> anyhow::Result<()> {
    lanternfall_model::streams::check_region(&args.region)?;
    let client = common.client().await?;
    let mut after = Name::default();
    loop {
        let ids = client.list(&args.region, &after, limits::LIST_PAGE as u32).await?;
        ids.iter().for_each(|id| common.answer(json!({ "id": id }), id));
        let Some(last) = ids.last().filter(|_| !terminal::is_output_lost()) else { return Ok(()) };
        after = last.clone();
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  lanternfall transfers ada")]
pub struct Transfers {
    /// The object
    id: String,
    /// The most to print
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: u32,
    // Shows where items came from and went. Off because programs written for a release take each row's `with` for an id.
    // Turn it on to audit an inventory. Not measured. See journal/goods.md.
    /// Also print mints and burns
    #[arg(long)]
    supply: bool,
}

pub async fn transfers(args: Transfers, common: &Common) -> anyhow::Result<()> {
    let list = if args.supply { Client::history } else { Client::transfers };
    let records = list(&common.client().await?, &args.id, args.limit).await?;
    if common.json {
        say_json(&json!({ "transfers": records }));
    } else if records.is_empty() {
        say(format_args!("{} has no recent transfers", args.id));
    } else {
        let rows = records.iter().map(|one| {
            let (gave, got) = (show_items(&one.gave), show_items(&one.got));
            [terminal::time(one.unix_ms), one.version.to_string(), one.with.to_string(), gave, got]
        });
        say_table(["TIME", "VERSION", "WITH", "GAVE", "GOT"], rows);
    }
    Ok(())
}
