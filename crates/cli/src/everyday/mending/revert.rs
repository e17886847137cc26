//! `lanternfall revert`: sets objects' states, stores and `state_version` back to a backup's. It never moves an item.

use super::erased;
use super::live::{Live, Stores, World, entries_to, in_writes, patch_to, persistently};
use super::saved::Saved;
use crate::everyday::Common;
use crate::everyday::archive::{check_operator, moment};
use crate::everyday::backup::progress;
use crate::everyday::objects::show_items;
use crate::terminal::{escaped, json, time, warn};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use lanternfall_model::backup::{Object, StorePart};
use lanternfall_model::mending::Mend;
use lanternfall_model::protocol::{Create, Op, Supply, Write};
use lanternfall_model::{Code, Error, Items, Name, OPERATOR, Packed, Set, check_id, is_of_avatar, region_of};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

const OBJECTS_AT_ONCE: usize = 32;
/// The text shows so many of an object's fields and keys, and so much of each value. `--json` has all.
const CHANGES_SHOWN: usize = 10;
const VALUE_CHARS: usize = 60;

#[derive(clap::Args)]
#[command(after_help = "Roll the script back first. Items, timers and stays are never changed.
Example:\n  lanternfall revert /backups/world --at 2027-01-10T08:30:00Z --creator wren --script shop --apply")]
pub struct Args {
    /// A file from `lanternfall backup`, - for standard input, or a folder from `lanternfall archive`
    #[arg(value_name = "FILE|DIR")]
    from: PathBuf,
    /// The objects to set back
    #[arg(value_name = "ID", required_unless_present = "creator", conflicts_with_all = ["creator", "script"])]
    ids: Vec<Name>,
    /// Take the archive's last backup that holds nothing later than this RFC 3339 time [default: its newest]
    #[arg(long, value_name = "TIME", value_parser = moment)]
    at: Option<u64>,
    /// With --script: all of this creator's objects that ran that script in the backup
    #[arg(long, value_name = "NAME", requires = "script")]
    creator: Option<Name>,
    /// The script of --creator's objects
    #[arg(long, value_name = "NAME", requires = "creator")]
    script: Option<Name>,
    // Changes the world. Off so that the differences can be read first. Turn it on once they are right. Not measured. See
    // journal/mending.md.
    /// Make the changes, and do not only print them
    #[arg(long)]
    apply: bool,
}

/// An object as the backup has it.
struct Then {
    object: Object,
    stores: Stores,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    /// Its items may still differ.
    #[default]
    Same,
    Differs,
    Deleted,
    Reverted,
    Remade,
    Erased,
    /// A thing that is an item again.
    Packed,
    Left,
}

#[derive(Serialize)]
struct Change<T> {
    now: T,
    then: T,
}

/// What is printed of one object.
#[derive(Default, Serialize)]
struct Report {
    id: Name,
    status: Status,
    state: BTreeMap<String, Change<Packed>>,
    stores: BTreeMap<Name, BTreeMap<Name, Change<Packed>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state_version: Option<Change<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    script: Option<Change<Option<Name>>>,
    /// The items that it has got since the backup, and those that it no longer has.
    gained: Items,
    lost: Items,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Error>,
}

struct Reverter<'a> {
    world: World<'a>,
    applies: bool,
    erased: erased::Erasures,
    suspended: Set<Name>,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    args.ids.iter().try_for_each(|id| check_id(id))?;
    let client = common.client().await?;
    check_operator(&client, "revert")?;
    let (erased, mut saved) = (erased::Erasures::read(&args.from)?, Saved::open(&args.from, args.at)?);
    let objects = read(&mut saved, &args)?;
    let (world, suspended) =
        (World { client: &client, timeout_ms: common.timeout_ms as u32 }, client.suspended().await?);
    let reverter = Reverter { world, applies: args.apply, erased, suspended: suspended.into_iter().collect() };

    let (progress, mut counts) = (progress(objects.len() as u64), BTreeMap::<Status, usize>::new());
    let mut reports = stream::iter(&objects).map(|(id, then)| reverter.report_on(id, then)).buffered(OBJECTS_AT_ONCE);
    while let Some(report) = reports.next().await {
        *counts.entry(report.status).or_default() += 1;
        progress.inc(1);
        if common.json || !report.has_nothing() || !args.ids.is_empty() {
            progress.suspend(|| common.answer(&report, &report));
        }
    }
    progress.finish_and_clear();
    let counted = Vec::from_iter(counts.iter().map(|(status, count)| format!("{count} {}", status.word())));
    let advice = if args.apply { "" } else { ". Nothing was changed; add --apply for that" };
    warn(format_args!("against the backup of {}: {}{advice}", time(saved.unix_ms()), counted.join(", ")));
    let left = counts.get(&Status::Left).unwrap_or(&0);
    ensure!(*left == 0, Code::Partial.because(format!("{left} objects were left")));
    Ok(())
}

/// The chosen objects, each with its stores. An id that the backup lacks has nothing.
fn read(saved: &mut Saved, args: &Args) -> Result<BTreeMap<Name, Option<Then>>> {
    let named = Set::from_iter(&args.ids);
    let is_chosen = |id: &Name, object: &Object| match &args.creator {
        Some(creator) => object.creator == *creator && object.script == args.script,
        None => named.contains(id),
    };
    let mut objects = BTreeMap::from_iter(args.ids.iter().map(|id| (id.clone(), None)));
    let pick = |id, object| is_chosen(&id, &object).then_some((id, object));
    saved.objects(pick, |(id, object)| {
        objects.insert(id, Some(Then { object, stores: Stores::new() }));
        true
    })?;
    ensure!(!objects.is_empty(), Code::NotFound.because("the backup has no object of that creator with that script"));
    let chosen = Set::from_iter(objects.keys().cloned());
    let pick = |id, part| Vec::from_iter(chosen.contains(&id).then_some((id, part)));
    saved.stores(pick, |(id, StorePart { store, entries })| {
        if let Some(Some(then)) = objects.get_mut(&id) {
            then.stores.extend(entries.into_iter().map(|(key, value)| ((store.clone(), key), value)));
        }
        true
    })?;
    // A store with a part that cannot be read would lose those keys.
    saved.check_all_read().map(|()| objects)
}

impl Reverter<'_> {
    async fn report_on(&self, id: &Name, then: &Option<Then>) -> Report {
        let mut report = Report { id: id.clone(), ..Report::default() };
        let outcome = match then {
            Some(then) => persistently(async || self.try_once(then, &mut report).await).await,
            None => Err(Code::NotFound.because("the backup has no such object")),
        };
        if let Err(error) = outcome {
            (report.status, report.error) = (Status::Left, Some(error));
        }
        report
    }

    async fn is_erased(&self, id: &str) -> Result<bool, Error> {
        let avatar = Name::from(region_of(id));
        Ok(is_of_avatar(id)
            && (self.erased.has(&avatar) || self.world.view(&avatar).await?.is_some_and(|it| erased::is_marked(&it))))
    }

    async fn try_once(&self, then: &Then, report: &mut Report) -> Result<(), Error> {
        let (id, Object { creator, script, state, .. }) = (&report.id.clone(), &then.object);
        if self.is_erased(id).await? {
            report.status = Status::Erased;
            return Ok(());
        }
        let mut live = self.world.read(id).await?;
        if live.is_none() && lanternfall_model::things::is_thing(id) {
            report.status = Status::Packed;
            return Ok(());
        }
        // A later try may find the object as an earlier one has left it, and the report is of what was there at first.
        let is_new = matches!(report.status, Status::Same | Status::Differs);
        if live.is_none() {
            *report = Report {
                id: id.clone(),
                status: Status::Deleted,
                lost: then.object.items.counts(),
                ..Report::default()
            };
            if !self.applies {
                return Ok(());
            }
            self.check_writes(
                creator,
                &in_writes(Mend { entries: entries_to(&Stores::new(), &then.stores), ..Mend::default() }),
            )?;
            let create = Create {
                script: script.clone(),
                state: state.clone(),
                items: Items::NONE,
                creator: Some(creator.clone()),
            };
            self.world.ask(id, Op::Create(Box::new(create))).await?;
            live = self.world.read(id).await?;
        }
        let live = live.ok_or_else(|| Error::conflict_at(id, "has been deleted again"))?;
        if live.view.creator != *creator {
            return Err(Code::Denied.because(format!("the id now belongs to an object of {}", live.view.creator)));
        }
        let is_remade = report.status == Status::Deleted;
        let state_version = then.object.state_version.unwrap_or(1);
        let write = Write { set: patch_to(&live.view.state, state), ..Write::default() };
        let mend = Mend {
            supply: Supply { write, ..Supply::default() },
            entries: entries_to(&live.stores, &then.stores),
            // For an object that is made again, this also waits until its `_init` has run.
            state_version: Some(state_version).filter(|version| is_remade || *version != live.state_version),
            ..Mend::default()
        };
        let differs = mend.supply.write.set.has_fields() || !mend.entries.is_empty() || mend.state_version.is_some();
        if is_new && !is_remade && (differs || report.status == Status::Same) {
            *report = Report::of(&live, then, &mend);
            report.status = if differs { Status::Differs } else { Status::Same };
        }
        if self.applies && differs {
            let writes = in_writes(mend);
            self.check_writes(creator, &writes)?;
            self.world.write(id, live.view.version, writes).await?;
        }
        report.status = match report.status {
            Status::Differs if self.applies => Status::Reverted,
            Status::Deleted => Status::Remade,
            status => status,
        };
        Ok(())
    }

    /// Handlers that ran between two writes would see stores that never were.
    fn check_writes(&self, creator: &Name, writes: &[Mend]) -> Result<(), Error> {
        if writes.len() > 1 && creator != OPERATOR && !self.suspended.contains(creator) {
            let advice = format!("run `lanternfall creator suspend {creator}` first");
            return Err(Code::Limit.because(format!("its stores differ too much for one write; {advice}")));
        }
        Ok(())
    }
}

impl Report {
    fn of(Live { view, stores: now, state_version }: &Live, Then { object, .. }: &Then, mend: &Mend) -> Report {
        let field = |(name, then): (&[u8], &[u8])| {
            let (now, then) = (Packed::from_bytes(view.state.field(name)), Packed::from_bytes(then));
            (String::from_utf8_lossy(name).into_owned(), Change { now, then })
        };
        let mut stores = BTreeMap::<Name, BTreeMap<_, _>>::new();
        for (store, key, then) in mend.entries.iter().cloned() {
            let now = now.get(&(store.clone(), key.clone())).cloned().unwrap_or_default();
            stores.entry(store).or_default().insert(key, Change { now, then });
        }
        let (items_now, items_then) = (view.items.counts(), object.items.counts());
        Report {
            id: view.id.clone(),
            status: Status::Same,
            state: mend.supply.write.set.fields().map(field).collect(),
            stores,
            state_version: mend.state_version.map(|then| Change { now: *state_version, then }),
            script: (view.script != object.script)
                .then(|| Change { now: view.script.clone(), then: object.script.clone() }),
            gained: items_now.minus(&items_then),
            lost: items_then.minus(&items_now),
            error: None,
        }
    }

    fn has_nothing(&self) -> bool {
        self.status == Status::Same && self.script.is_none() && self.gained.is_empty() && self.lost.is_empty()
    }
}

impl Status {
    fn word(self) -> &'static str {
        match self {
            Status::Same => "the same",
            Status::Differs => "different",
            Status::Deleted => "deleted",
            Status::Reverted => "reverted",
            Status::Remade => "made again",
            Status::Erased => "erased, and skipped",
            Status::Packed => "packed, and skipped",
            Status::Left => "left",
        }
    }
}

impl<T: Serialize> fmt::Display for Change<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [now, then] =
            [&self.now, &self.then].map(|value| console::truncate_str(&json(value), VALUE_CHARS, "…").into_owned());
        write!(f, "{now}, and was {then}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.id, self.status.word())?;
        self.error.iter().try_for_each(|error| write!(f, ", since {}", escaped(&error.message)))?;
        let keys = self
            .stores
            .iter()
            .flat_map(|(store, keys)| keys.iter().map(move |(key, it)| (format!("{store}[{key}]"), it)));
        let mut changes = self.state.iter().map(|(name, change)| (format!("state.{name}"), change)).chain(keys);
        changes
            .by_ref()
            .take(CHANGES_SHOWN)
            .try_for_each(|(name, change)| write!(f, "\n  {}: {change}", escaped(&name)))?;
        if let more @ 1.. = changes.count() {
            write!(f, "\n  and {more} more fields and keys")?;
        }
        self.state_version.iter().try_for_each(|change| write!(f, "\n  state_version: {change}"))?;
        self.script.iter().try_for_each(|change| write!(f, "\n  script, which stays: {change}"))?;
        if !self.gained.is_empty() || !self.lost.is_empty() {
            write!(f, "\n  items, which stay: gained {}; lost {}", show_items(&self.gained), show_items(&self.lost))?;
        }
        Ok(())
    }
}
