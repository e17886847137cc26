//! Adds backups to an archive. The first part makes each cut and writes its manifest, and then every part saves its own shards.

use super::backups::{self, Backup, CutFile, Extent, Manifest, Piece, Stored};
use super::catalog::Catalog;
use super::chain::{Chain, Link};
use super::folder::{Folder, compressed, make_folder, read_json, write_json, write_whole};
use super::{Plan, ask_as, pruning};
use crate::everyday::backup::clocks::{self, Clocks};
use crate::everyday::backup::reading::{Form, Reader};
use crate::everyday::backup::take::{cut_the_world, header_at, header_of, keep_alive};
use crate::everyday::backup::{PATIENCE, Partial, ask_all, call, on_a_thread, patiently};
use crate::everyday::uplink::Uplink;
use crate::terminal::{time, warn};
use anyhow::{Context, Result, bail};
use lanternfall_model::archive::chain::{Shard, Text};
use lanternfall_model::archive::{Ask, Changes, Part, Slots, overlap};
use lanternfall_model::backup::file::Header;
use lanternfall_model::backup::{
    Backup as Request, Captured, Cut, Cutter, FREEZE_MS, Position, Settlement, shard_addresses,
};
use lanternfall_model::{Name, Slot};
use serde::Serialize;
use std::io::{self, Write};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::Xxh3;

/// How often a part looks in the folder for what another has done.
const POLL: Duration = Duration::from_millis(100);
/// A part whose history is so far behind a backup has stopped saving it.
const STALLED_MS: u64 = 600_000;

pub struct Taker<'a> {
    uplink: &'a Uplink<'a>,
    folder: &'a Folder,
    plan: Plan,
    /// The cut that this process has made or is reading, and the shards that may keep it for this part.
    open: Option<(u64, Vec<Name>)>,
    /// When it last made one.
    last_cut: Option<Instant>,
    /// The cluster's time at the latest cut that it has tried to save, and when that was.
    clock: Option<(u64, Instant)>,
    /// What every backup says of the credentials.
    header: Header,
}

/// What one part has saved of one backup.
#[derive(Serialize)]
pub struct Taken {
    time: String,
    unix_ms: u64,
    is_increment: bool,
    /// Those that it has written, with scripts.
    objects: u64,
    bytes: u64,
    /// Every part is there.
    is_complete: bool,
    #[serde(skip)]
    part: Part,
}

impl std::fmt::Display for Taken {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Taken { time, objects, bytes, part, .. } = self;
        let share = if part.count > 1 { format!("part {part} of ") } else { String::new() };
        let kind = if self.is_increment { "the increment" } else { "the whole backup" };
        write!(f, "saved {share}{kind} of {time}, with {objects} objects and scripts in {bytes} bytes")
    }
}

/// Reads each shard's changes since a link, or else all of it.
struct AsLink<'a>(Option<&'a Link>);

impl Form for AsLink<'_> {
    /// With its text compressed.
    type Page = Text;

    fn request(&self, take: u64, captured: &Captured, after: Option<Position>) -> Request {
        let ancestor = self.0.and_then(|link| link.ancestor_of((captured.first_slot, captured.last_slot)));
        Request::Archive(Ask::Changes { take, since: ancestor.map(|it| it.stored.shard.revision), after })
    }

    fn page(changes: Changes, settlement: &Settlement) -> io::Result<Text> {
        let Text { shard, records, mail } = Text::of(changes, settlement);
        Ok(Text { shard, records: compressed(&records)?, mail: compressed(&mail)? })
    }

    fn objects_in(page: &Text) -> u64 {
        page.shard.objects
    }
}

impl<'a> Taker<'a> {
    pub(super) fn new(uplink: &'a Uplink<'a>, folder: &'a Folder, plan: Plan) -> Taker<'a> {
        Taker { uplink, folder, plan, open: None, last_cut: None, clock: None, header: Header::default() }
    }

    pub async fn take_one(&mut self) -> Result<Taken> {
        self.take(Some(Instant::now() + PATIENCE)).await
    }

    pub async fn take_when_due(&mut self) -> Result<Taken> {
        if self.plan.part.is_first() {
            tokio::time::sleep(self.until_due()?).await;
        }
        self.take(None).await
    }

    /// Lets the shards drop a cut that this part will not finish. Otherwise they do so a minute later.
    pub async fn abandon(&mut self) {
        if let Some((take, shards)) = self.open.take() {
            _ = ask_all(&self.uplink.client(), &shards, Request::Abandon { take }, FREEZE_MS).await;
        }
    }

    /// A part other than the first waits for a cut, until `deadline`.
    async fn take(&mut self, deadline: Option<Instant>) -> Result<Taken> {
        loop {
            self.folder.label()?;
            let was_waiting = self.unfinished()?.map(|(backup, ..)| backup.unix_ms);
            let begun = if self.plan.part.is_first() { self.begin().await } else { self.join(deadline).await };
            let backup = match begun {
                Ok(backup) => backup,
                Err(failure) => {
                    self.abandon().await;
                    return Err(failure);
                }
            };
            let failure = match self.save_part(&backup).await {
                Ok(taken) => return self.conclude(&backup, taken).await,
                Err(failure) => failure,
            };
            self.last_cut = None;
            self.abandon().await;
            if write_whole(&backup.abandoned_path(), b"").is_err() {
                return Err(failure);
            }
            // The cut that a part finds as it starts may be one that the shards have dropped long ago.
            if self.plan.part.is_first() || was_waiting != Some(backup.unix_ms) {
                return Err(failure);
            }
        }
    }

    /// The newest backup that counts, if all its files are there.
    fn newest_chain(&self) -> Result<Option<Chain>> {
        let Some(newest) = backups::list(self.folder)?.into_iter().rfind(Backup::counts) else { return Ok(None) };
        let chain = Chain::open(self.folder, &newest).and_then(|chain| chain.verify_cuts().map(|()| chain));
        Ok(chain
            .inspect_err(|cause| warn(format_args!("warning: the next backup must be whole, since {cause:#}")))
            .ok())
    }

    fn until_due(&self) -> Result<Duration> {
        let Plan { backup_every_s, increment_every_s, .. } = self.plan;
        let interval = Duration::from_secs(backup_every_s.min(increment_every_s));
        // Until the first cut only this machine's clock is known, which can at worst put that cut off by one interval.
        let now_ms = self.clock.map_or_else(clocks::own_ms, |(unix_ms, at)| unix_ms + at.elapsed().as_millis() as u64);
        let due_ms = self.newest_chain()?.map_or(0, |chain| {
            let (whole_ms, newest_ms) = (chain.whole().span_ms().0, chain.newest().backup.span_ms().0);
            (whole_ms + backup_every_s * 1_000).min(newest_ms + increment_every_s * 1_000)
        });
        // The last cut has left no backup that counts, if another part is slow or away.
        let rest = self.last_cut.map_or(Duration::ZERO, |at| interval.saturating_sub(at.elapsed()));
        let is_last_open = backups::list(self.folder)?.last().is_some_and(|last| !last.counts());
        Ok(if is_last_open { rest } else { Duration::from_millis(due_ms.saturating_sub(now_ms)).min(interval) })
    }

    /// The newest backup, if parts of this count can still finish it, with those parts.
    fn unfinished(&self) -> Result<Option<(Backup, Manifest, Vec<Part>)>> {
        let Some(last) = backups::list(self.folder)?.pop().filter(|it| !it.abandoned_path().exists()) else {
            return Ok(None);
        };
        let manifest = last.manifest().ok().filter(|manifest| manifest.parts == self.plan.part.count);
        Ok(manifest.map(|it| (last.missing_parts(&it), it)).filter(|it| !it.0.is_empty()).map(|it| (last, it.1, it.0)))
    }

    /// Makes a cut, prunes, and tells the other parts of it.
    async fn begin(&mut self) -> Result<Backup> {
        let (client, common) = (&self.uplink.client(), self.uplink.common);
        let timeout_ms = common.timeout_ms as u32;
        while let Some((last, manifest, missing)) = self.unfinished()? {
            let Some(away) = missing.into_iter().find(|part| part.is_first() || !self.folder.is_running(*part)) else {
                tokio::time::sleep(POLL).await;
                continue;
            };
            warn(format_args!(
                "warning: the backup of {} does not count, since it lacks part {away}",
                time(last.unix_ms)
            ));
            write_whole(&last.abandoned_path(), b"")?;
            self.open = Some((manifest.take, shard_addresses(&client.map())));
            self.abandon().await;
        }
        let before = self.newest_chain()?;
        if self.header.signer.is_none() {
            self.header = header_of(common)?;
        }
        let begin = Request::Archive(ask_as(self.folder.label()?.reader(), client.map().format, Ask::Begin));
        let start_notes = async || ask_all(client, &shard_addresses(&client.map()), begin.clone(), timeout_ms).await;
        patiently(common.timeout(), start_notes).await?;

        let mut cutter = Cutter::new(getrandom::u64()?);
        let made = cut_the_world(client, &mut cutter, timeout_ms).await;
        self.open = Some((cutter.take(), shard_addresses(&client.map())));
        let (cut, _) = made?;
        self.last_cut = Some(Instant::now());
        let (folder, plan, header) = (self.folder.clone(), self.plan, self.header.clone());
        let announcing = async {
            let (header, clocks) = header_at(client, &cut, header).await?;
            self.clock = Some((clocks.usual_ms, Instant::now()));
            // A whole backup that seems to be of the future has no age.
            let is_young = |chain: &Chain| {
                let age_ms = (clocks.usual_ms + clocks::TOLERANCE_MS).checked_sub(chain.whole().span_ms().0);
                age_ms.is_some_and(|age_ms| age_ms < clocks::TOLERANCE_MS + plan.backup_every_s * 1_000)
            };
            let after_ms = before.filter(is_young).map(|chain| chain.newest().backup.unix_ms);
            let clocks_ms = Some((clocks.usual_ms, clocks.latest_ms));
            let manifest = Manifest { take: cut.take, parts: plan.part.count, after_ms, clocks_ms };
            let captures = cut.captures.iter().map(|it| Captured { directory: None, ..it.clone() }).collect();
            let file = CutFile { header, addresses: cut.shards.clone(), captures };
            on_a_thread(move || announce(&folder, plan, file, &manifest, clocks)).await
        };
        tokio::select! { backup = announcing => backup, never = keep_alive(client, &cut) => never }
    }

    async fn join(&self, deadline: Option<Instant>) -> Result<Backup> {
        loop {
            match self.unfinished()? {
                Some((backup, _, missing)) if missing.contains(&self.plan.part) => return Ok(backup),
                _ if deadline.is_some_and(|deadline| Instant::now() > deadline) => {
                    bail!("part 1/{} has begun no backup in this folder for a minute", self.plan.part.count)
                }
                _ => tokio::time::sleep(POLL).await,
            }
        }
    }

    async fn save_part(&mut self, backup: &Backup) -> Result<Taken> {
        let (part, Manifest { take, after_ms, .. }) = (self.plan.part, backup.manifest()?);
        let CutFile { addresses, captures, .. } = read_json(&backup.cut_path())?;
        let settlement = Settlement::of(captures.clone());
        let own = addresses.into_iter().zip(captures).filter(|(_, it)| part.has_shard((it.first_slot, it.last_slot)));
        let (shards, captures) = own.unzip();
        let cut = Cut { take, shards, captures };
        self.open = Some((take, cut.shards.clone()));

        let (client, folder) = (&self.uplink.client(), self.folder.clone());
        let own = Vec::from_iter(cut.captures.iter().map(|it| (it.first_slot, it.last_slot)));
        let checking = on_a_thread(move || after_ms.map(|it| sound_chain(&folder, it, own)).transpose());
        let before = tokio::select! { it = checking => it?.flatten(), never = keep_alive(client, &cut) => never };

        let (path, index_path) = (backup.text_path(part), backup.index_path(part));
        let (shards, read_shards) = mpsc::unbounded_channel();
        let reader = Reader::new(client, &cut, settlement, AsLink(before.as_ref().map(Chain::newest)));
        let writing = on_a_thread(move || {
            let partial = Partial::beside(&path)?;
            let written =
                write_shards(&partial, read_shards).with_context(|| format!("cannot write {}", path.display()))?;
            anyhow::Ok((partial, path, written))
        });
        let saving = async { tokio::try_join!(reader.read_all(shards), writing) };
        let ((), (partial, path, (index, objects))) =
            tokio::select! { saved = saving => saved?, never = keep_alive(client, &cut) => never };
        let bytes = index.iter().map(|stored| stored.records.bytes + stored.mail.bytes).sum();
        let finish = move || {
            partial.replace(&path, &[])?;
            index.iter().try_for_each(|stored| Piece { stored: stored.clone(), path: path.clone() }.verify())?;
            write_json(&index_path, &index)
        };
        on_a_thread(finish).await?;
        self.open = None;
        let (unix_ms, is_increment) = (backup.unix_ms, after_ms.is_some());
        Ok(Taken { time: time(unix_ms), unix_ms, is_increment, objects, bytes, is_complete: backup.counts(), part })
    }

    /// Whichever part finds the backup complete looks for it as a restore would, and tells the shards.
    async fn conclude(&self, backup: &Backup, taken: Taken) -> Result<Taken> {
        self.folder.label()?;
        if !taken.is_complete {
            return Ok(taken);
        }
        let (chain, client) = (Chain::open(self.folder, backup)?, self.uplink.client());
        let (link, map, unix_ms) = (chain.newest(), client.map(), self.current_as_of(backup)?);
        let tell = |(address, slots): (Name, (Slot, Slot))| {
            let ask = Ask::Restorable { revision: link.ancestor_of(slots)?.stored.shard.revision, unix_ms };
            Some(client.request(call(&address, Request::Archive(ask), FREEZE_MS)))
        };
        // A shard that misses this keeps its notes until the next.
        futures_util::future::join_all(shard_addresses(&map).into_iter().zip(map.slot_ranges()).filter_map(tell)).await;
        Ok(taken)
    }

    /// The time that the archive's age counts from. A history that has stalled must raise the alert too.
    fn current_as_of(&self, backup: &Backup) -> Result<u64> {
        let (unix_ms, catalog) = (backup.span_ms().0, Catalog::read(self.folder)?);
        let oldest_ms = backups::list(self.folder)?.first().map_or(unix_ms, |oldest| oldest.span_ms().0);
        let copied = catalog.copied_until();
        let latest_of = |part: Part| {
            let own = copied.iter().filter(|(slots, _)| overlap(*slots, part.slots()).is_some());
            own.map(|(_, until_ms)| *until_ms).fold(oldest_ms, u64::max)
        };
        let stalled_ms = Part::all(self.plan.part.count).map(latest_of).min().filter(|it| it + STALLED_MS < unix_ms);
        stalled_ms.inspect(|it| warn(format_args!("warning: some history has not been saved since {}", time(*it))));
        Ok(stalled_ms.unwrap_or(unix_ms))
    }
}

/// Prunes, and makes the folder of a new backup.
fn announce(folder: &Folder, plan: Plan, mut cut: CutFile, manifest: &Manifest, clocks: Clocks) -> Result<Backup> {
    // Their names keep the backups' order, whatever the clocks do.
    let latest_ms = backups::list(folder)?.last().map_or(0, |last| last.unix_ms);
    let backup = Backup::at(folder, clocks.stamp_ms.max(latest_ms + 1));
    cut.header.unix_ms = backup.unix_ms as i64;
    // What is old by only one of the two clocks stays.
    if let Err(failure) = pruning::prune(folder, clocks.usual_ms.min(clocks::own_ms()), plan) {
        warn(format_args!("warning: the archive could not be pruned: {failure:#}"));
    }
    folder.take_over(plan.part, plan.keep_days)?;
    make_folder(&backup.folder)?;
    let written = write_json(&backup.cut_path(), &cut).and_then(|()| write_json(&backup.manifest_path(), manifest));
    written.inspect_err(|_| _ = pruning::remove(&backup)).map(|()| backup)
}

/// The backup of that time, if a restore could read these shards from it. Otherwise an increment must hold them whole.
fn sound_chain(folder: &Folder, unix_ms: u64, shards: Vec<Slots>) -> Result<Option<Chain>> {
    let chain = Chain::open(folder, &Backup::at(folder, unix_ms))?;
    let verified = chain.verify_shards(shards.into_iter());
    let verified = verified.inspect_err(|cause| warn(format_args!("warning: shards are saved whole, since {cause:#}")));
    Ok(verified.ok().map(|()| chain))
}

type ReadShards = mpsc::UnboundedReceiver<crate::everyday::backup::reading::ReadShard<Text>>;

/// Returns the file's index, and how many objects it has.
fn write_shards(partial: &Partial, mut shards: ReadShards) -> io::Result<(Vec<Stored>, u64)> {
    let (mut output, mut index, mut end, mut objects) = (partial.output()?, Vec::new(), 0, 0);
    while let Some(read) = shards.blocking_recv() {
        let mut write = |frames_of: fn(&Text) -> &[u8]| {
            let (offset, mut hash) = (end, Xxh3::new());
            for frames in read.pages.iter().map(frames_of) {
                output.write_all(frames)?;
                hash.update(frames);
                end += frames.len() as u64;
            }
            io::Result::Ok(Extent { offset, bytes: end - offset, xxh3: hash.digest() })
        };
        let (records, mail) = (write(|page| &page.records)?, write(|page| &page.mail)?);
        objects += read.pages.iter().map(AsLink::objects_in).sum::<u64>();
        index.push(Stored {
            shard: Shard::of(&read.captured, read.pages.iter().map(|page| &page.shard)),
            records,
            mail,
        });
    }
    output.flush().map(|()| (index, objects))
}
