//! `lanternfall revert`: sets objects' states, stores and `state_version` back to a backup's. It never moves an item.
//!
//! An object is set back whole, or left as it is. One that needs several writes is closed until the last, and stays closed if the
//! command dies. Every write names the life that was read, and the owner refuses it while a start is unfinished.

use super::erased;
use super::live::{Live, Stores, World, entries_to, in_writes, patch_to, persistently};
use super::saved::Saved;
use crate::everyday::Common;
use crate::everyday::archive::{check_operator, folder::Folder, moment};
use crate::everyday::backup::{progress, unexpected};
use crate::everyday::objects::show_items;
use crate::terminal::{escaped, json, time, warn};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use lanternfall_model::backup::{Object, Plans, StorePart};
use lanternfall_model::mending::{CLOSED_FOR_MENDING, Guard, Guarded, Mend};
use lanternfall_model::protocol::{Create, ObjectView, Op, Reply, Supply, Write};
use lanternfall_model::{Code, Error, Items, Name, Packed, Set, check_id, is_of_avatar, region_of};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const OBJECTS_AT_ONCE: usize = 32;
const INIT_POLL: Duration = Duration::from_millis(50);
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
    // Overwrites an object that only shares an id with the backup's. Off because its data would be lost. Turn it on for ids whose
    // newer objects are worthless. See journal/mending-whole.md.
    /// Also set back objects that have been deleted and made again since the backup
    #[arg(long)]
    overwrite_newer: bool,
}

/// An object as the backup has it.
struct Then {
    object: Object,
    stores: Stores,
    is_starting: bool,
    has_handlers: bool,
}

/// What the tries at one object have done to it so far.
struct Done {
    /// The life of the object that a try has made.
    made: Option<u32>,
    /// The `state_version` with which the tries close it.
    mark: u32,
    /// It may be neither as it was nor as the backup has it.
    is_touched: bool,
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
    /// It may have been changed, and the command must run again.
    Unfinished,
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
    /// In the backup, it has a suspended handler, which does not come back.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    was_half_way: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Error>,
}

struct Reverter<'a> {
    world: World<'a>,
    applies: bool,
    overwrites_newer: bool,
    listed: erased::Erasures,
    /// Those of the listed players who were erased after the backup.
    erased: Set<Name>,
    /// The folder, if the backup is from this world's archive.
    archive: Option<PathBuf>,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    args.ids.iter().try_for_each(|id| check_id(id))?;
    let client = common.client().await?;
    check_operator(&client, "revert")?;
    let world = World { client: &client, timeout_ms: common.timeout_ms as u32 };
    world.check_guards("revert")?;
    let listed = erased::Erasures::read(&args.from)?;
    let (mut saved, erased) = Saved::open_without(&args.from, args.at, &listed)?;
    let is_own = |folder: Folder| client.world().is_some_and(|world| folder.check_world(world, "").is_ok());
    let (erased, archive) =
        (Set::from_iter(erased), Folder::open(&args.from).is_ok_and(is_own).then(|| args.from.clone()));
    let objects = read(&mut saved, &args)?;
    let reverter =
        Reverter { world, applies: args.apply, overwrites_newer: args.overwrite_newer, listed, erased, archive };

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
    let [left, unfinished] = [Status::Left, Status::Unfinished].map(|status| counts.get(&status).copied().unwrap_or(0));
    ensure!(
        unfinished == 0,
        Code::Partial.because(format!("{unfinished} objects are unfinished, and may serve nothing; run this again"))
    );
    ensure!(left == 0, Code::Partial.because(format!("{left} objects were left")));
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
    let pick = |id, object, plans: Plans| is_chosen(&id, &object).then_some((id, object, plans.awaits_init));
    saved.objects_with_plans(pick, |(id, object, is_starting)| {
        objects.insert(id, Some(Then { object, stores: Stores::new(), is_starting, has_handlers: false }));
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
    for (id, is_start) in saved.handlers_of(&chosen)? {
        if let Some(Some(then)) = objects.get_mut(&id) {
            (then.is_starting, then.has_handlers) = (then.is_starting || is_start, true);
        }
    }
    // A store with a part that cannot be read would lose those keys.
    saved.check_all_read().map(|()| objects)
}

impl Reverter<'_> {
    async fn report_on(&self, id: &Name, then: &Option<Then>) -> Report {
        let mut report = Report { id: id.clone(), ..Report::default() };
        let mut done = Done { made: None, mark: fastrand::u32(CLOSED_FOR_MENDING), is_touched: false };
        let outcome = match then {
            Some(then) => persistently(async || self.try_once(then, &mut report, &mut done).await).await,
            None => Err(Code::NotFound.because("the backup has no such object")),
        };
        let is_set_back =
            matches!(report.status, Status::Differs | Status::Deleted | Status::Reverted | Status::Remade);
        report.was_half_way = is_set_back && then.as_ref().is_some_and(|then| then.has_handlers);
        if let Err(error) = outcome {
            (report.status, report.error) =
                (if done.is_touched { Status::Unfinished } else { Status::Left }, Some(error));
        }
        report
    }

    async fn is_erased(&self, id: &str) -> Result<bool, Error> {
        let avatar = Name::from(region_of(id));
        // Only the list can tell that a player has come back since her erasure.
        let is_gone =
            |view: ObjectView| view.state == erased::mark() || (erased::is_marked(&view) && !self.listed.has(&avatar));
        Ok(is_of_avatar(id) && (self.erased.contains(&avatar) || self.world.view(&avatar).await?.is_some_and(is_gone)))
    }

    async fn try_once(&self, then: &Then, report: &mut Report, done: &mut Done) -> Result<(), Error> {
        let id = &report.id.clone();
        if self.is_erased(id).await? {
            report.status = Status::Erased;
            return Ok(());
        }
        let mut live = self.world.read(id).await?;
        if live.is_none() && lanternfall_model::things::is_thing(id) {
            report.status = Status::Packed;
            return Ok(());
        }
        then.check_whole()?;
        if live.is_none() {
            let lost = then.object.items.counts();
            *report = Report { id: id.clone(), status: Status::Deleted, lost, ..Report::default() };
            if !self.applies {
                return Ok(());
            }
            self.make_again(id, &then.object, done).await?;
            live = self.world.read(id).await?;
        }
        let live = live.ok_or_else(|| Error::conflict_at(id, "has been deleted again"))?;
        if live.view.creator != then.object.creator {
            return Err(Code::Denied.because(format!("the id now belongs to an object of {}", live.view.creator)));
        }
        done.is_touched |= live.is_closed();
        let mend = then.mend_of(&live);
        let differs = mend.supply.write.set.has_fields() || !mend.entries.is_empty() || mend.state_version.is_some();
        // A later try may find the object as an earlier one has left it, and the report is of what was there at first.
        if report.status == Status::Same || (report.status == Status::Differs && differs && !done.is_touched) {
            *report = Report::of(&live, then, &mend);
            report.status = if differs { Status::Differs } else { Status::Same };
        }
        if differs {
            self.check_life(&live, then, done)?;
        }
        if live.standing.is_starting {
            return Err(Code::Conflict.because(format!(
                "its _init or _upgrade has not finished. If it never will, start over with `lanternfall set-script {id} \
                 SCRIPT --init`, and run this again"
            )));
        }
        if self.applies && differs {
            self.set_back(live, then, mend, done).await?;
        }
        report.status = match report.status {
            Status::Differs if self.applies => Status::Reverted,
            Status::Deleted => Status::Remade,
            status => status,
        };
        Ok(())
    }

    /// An object that is closed for mending has already been taken for the backup's.
    fn check_life(&self, live: &Live, then: &Then, done: &Done) -> Result<(), Error> {
        let is_own = [then.object.life.map(|life| life as u32), done.made].contains(&Some(live.standing.life));
        if is_own || self.overwrites_newer || live.is_closed() {
            return Ok(());
        }
        Err(Code::Denied
            .because("it was made after the backup, under the same id; --overwrite-newer takes it all the same"))
    }

    /// Waits for the object's `_init`, which would otherwise overwrite the backup's state. If that takes too long, the object goes again.
    async fn make_again(&self, id: &Name, object: &Object, done: &mut Done) -> Result<(), Error> {
        let Object { creator, script, state, .. } = object.clone();
        let create = Op::Create(Box::new(Create { script, state, items: Items::NONE, creator: Some(creator) }));
        let Reply::Version(version) = done.note(self.world.ask(id, create).await)? else { return Err(unexpected()) };
        let (life, began) = (version as u32, Instant::now());
        done.made = Some(life);
        if let Some((archive, earlier)) =
            self.archive.as_ref().zip(object.life).filter(|_| lanternfall_model::is_bare(id))
            && let Err(failure) = erased::note_same_player(archive, id, [earlier as u32, life])
        {
            warn(format_args!("warning: an erasure of {id} will not reach the earlier backups: {failure:#}"));
        }
        while self.world.standing(id).await?.is_some_and(|it| it.life == life && it.is_starting) {
            if began.elapsed().as_millis() > self.world.timeout_ms.into() {
                self.world.ask(id, Guard { life, state_version: None }.around(Guarded::Delete)).await?;
                done.is_touched = false;
                return Err(Code::ScriptError.because(
                    "it would have to be made again, and its _init did not finish within --timeout-ms. No _init runs while \
                     its creator is suspended",
                ));
            }
            tokio::time::sleep(INIT_POLL).await;
        }
        Ok(())
    }

    async fn set_back(&self, mut live: Live, then: &Then, mend: Mend, done: &mut Done) -> Result<(), Error> {
        let (world, id) = (self.world, &live.view.id.clone());
        if live.standing.state_version != done.mark {
            if let ([only], false) = (&mut in_writes(mend)[..], live.is_closed()) {
                only.supply.write.if_version = Some(live.view.version);
                return done.note(world.mend(id, live.guard(), std::mem::take(only)).await).map(drop);
            }
            let closing = Mend { state_version: Some(done.mark), ..Mend::default() };
            done.note(world.mend(id, live.guard(), closing).await)?;
            // Handlers may have run since the first reading.
            let closed = world.read(id).await?.filter(|it| it.standing.state_version == done.mark);
            live = closed.ok_or_else(|| Error::conflict_at(id, "is being mended by another command"))?;
        }
        for write in in_writes(then.mend_of(&live)) {
            world.mend(id, live.guard(), write).await?;
        }
        Ok(())
    }
}

impl Done {
    /// Takes the outcome of a change. One that has timed out may yet apply.
    fn note<T>(&mut self, outcome: Result<T, Error>) -> Result<T, Error> {
        self.is_touched |= outcome.as_ref().err().is_none_or(|error| error.code == Code::Timeout);
        outcome
    }
}

impl Then {
    fn state_version(&self) -> u32 {
        self.object.state_version.unwrap_or(1)
    }

    /// The state of an unfinished start fits no script, and the start would run on it from its first line.
    fn check_whole(&self) -> Result<(), Error> {
        if self.is_starting || CLOSED_FOR_MENDING.contains(&self.state_version()) {
            let reason = "the backup has it in the middle of an _init, an _upgrade or a revert; take another backup";
            return Err(Code::Invalid.because(reason));
        }
        Ok(())
    }

    fn mend_of(&self, live: &Live) -> Mend {
        let write = Write { set: patch_to(&live.view.state, &self.object.state), ..Write::default() };
        Mend {
            supply: Supply { write, ..Supply::default() },
            entries: entries_to(&live.stores, &self.stores),
            state_version: Some(self.state_version()).filter(|version| *version != live.standing.state_version),
            ..Mend::default()
        }
    }
}

impl Report {
    fn of(Live { view, stores: now, standing }: &Live, Then { object, .. }: &Then, mend: &Mend) -> Report {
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
            state_version: mend.state_version.map(|then| Change { now: standing.state_version, then }),
            script: (view.script != object.script)
                .then(|| Change { now: view.script.clone(), then: object.script.clone() }),
            gained: items_now.minus(&items_then),
            lost: items_then.minus(&items_now),
            ..Report::default()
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
            Status::Unfinished => "unfinished",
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
        if self.was_half_way {
            write!(f, "\n  the backup has it with a handler half done, which does not go on")?;
        }
        if !self.gained.is_empty() || !self.lost.is_empty() {
            write!(f, "\n  items, which stay: gained {}; lost {}", show_items(&self.gained), show_items(&self.lost))?;
        }
        Ok(())
    }
}
