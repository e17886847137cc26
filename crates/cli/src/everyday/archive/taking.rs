//! Adds backups to an archive. The first part makes each cut and writes its manifest, and then every part saves its own shards.

use super::backups::{self, Backup, CutFile, Extent, Manifest, Stored};
use super::chain::{Chain, Link};
use super::folder::{Folder, compressed, make_folder, read_json, write_json, write_whole};
use super::{Plan, now_ms, pruning};
use crate::everyday::Common;
use crate::everyday::backup::reading::{Form, Reader};
use crate::everyday::backup::take::{cut_the_world, header_at, header_of, keep_alive};
use crate::everyday::backup::{PATIENCE, Partial, ask_all, call, on_a_thread, patiently};
use crate::terminal::{time, warn};
use anyhow::{Context, Result, bail};
use lanternfall_client::Client;
use lanternfall_model::archive::chain::{Shard, Text};
use lanternfall_model::archive::{Ask, Changes, Part};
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

pub struct Taker<'a> {
    client: &'a Client,
    folder: &'a Folder,
    plan: Plan,
    common: &'a Common,
    /// The cut that this process has made or is reading, and the shards that may keep it for this part.
    open: Option<(u64, Vec<Name>)>,
    /// When it last made one.
    last_cut: Option<Instant>,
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
    pub(super) fn new(client: &'a Client, folder: &'a Folder, plan: Plan, common: &'a Common) -> Taker<'a> {
        Taker { client, folder, plan, common, open: None, last_cut: None, header: Header::default() }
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
            _ = ask_all(self.client, &shards, Request::Abandon { take }, FREEZE_MS).await;
        }
    }

    /// A part other than the first waits for a cut, until `deadline`.
    async fn take(&mut self, deadline: Option<Instant>) -> Result<Taken> {
        loop {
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
            write_whole(&backup.abandoned_path(), b"")?;
            // The cut that a part finds as it starts may be one that the shards have dropped long ago.
            if self.plan.part.is_first() || now_ms() < backup.unix_ms + PATIENCE.as_millis() as u64 {
                return Err(failure);
            }
        }
    }

    /// The newest backup that counts, if all its files are there.
    fn newest_chain(&self) -> Result<Option<Chain>> {
        let Some(newest) = backups::list(self.folder)?.into_iter().rfind(Backup::counts) else { return Ok(None) };
        let chain = Chain::open(self.folder, &newest);
        Ok(chain
            .inspect_err(|cause| warn(format_args!("warning: the next backup must be whole, since {cause:#}")))
            .ok())
    }

    fn until_due(&self) -> Result<Duration> {
        let Plan { backup_every_s, increment_every_s, .. } = self.plan;
        let interval = Duration::from_secs(backup_every_s.min(increment_every_s));
        let due_ms = self.newest_chain()?.map_or(0, |chain| {
            (chain.began_ms() + backup_every_s * 1_000).min(chain.newest().backup.unix_ms + increment_every_s * 1_000)
        });
        // The last cut has left no backup that counts, if another part is slow or away.
        let rest = self.last_cut.map_or(Duration::ZERO, |at| interval.saturating_sub(at.elapsed()));
        let is_last_open = backups::list(self.folder)?.last().is_some_and(|last| !last.counts());
        Ok(if is_last_open { rest } else { Duration::from_millis(due_ms.saturating_sub(now_ms())).min(interval) })
    }

    /// The newest backup, if parts of this count can still finish it, with those parts.
    fn unfinished(&self) -> Result<Option<(Backup, Manifest, Vec<Part>)>> {
        let Some(last) = backups::list(self.folder)?.pop().filter(|it| !it.abandoned_path().exists()) else {
            return Ok(None);
        };
        let manifest = last.manifest().ok().filter(|manifest| manifest.parts == self.plan.part.count);
        Ok(manifest.map(|it| (last.missing_parts(&it), it)).filter(|it| !it.0.is_empty()).map(|it| (last, it.1, it.0)))
    }

    /// Makes a cut, and tells the other parts of it.
    async fn begin(&mut self) -> Result<Backup> {
        let (client, timeout_ms) = (self.client, self.common.timeout_ms as u32);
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
        let is_young = |chain: &Chain| now_ms() < chain.began_ms() + self.plan.backup_every_s * 1_000;
        let after_ms = self.newest_chain()?.filter(is_young).map(|chain| chain.newest().backup.unix_ms);
        if self.header.signer.is_none() {
            self.header = header_of(self.common)?;
        }
        let start_notes =
            async || ask_all(client, &shard_addresses(&client.map()), Request::Archive(Ask::Begin), timeout_ms).await;
        patiently(self.common.timeout(), start_notes).await?;

        let mut cutter = Cutter::new(getrandom::u64()?);
        let made = cut_the_world(client, &mut cutter, timeout_ms).await;
        self.open = Some((cutter.take(), shard_addresses(&client.map())));
        let (cut, _) = made?;
        self.last_cut = Some(Instant::now());
        let mut header = header_at(client, &cut, self.header.clone()).await?;
        // Their names keep the backups' order, whatever the clock does.
        let latest_ms = backups::list(self.folder)?.last().map_or(0, |last| last.unix_ms);
        header.unix_ms = header.unix_ms.max(latest_ms as i64 + 1);
        let (backup, Cut { take, shards: addresses, mut captures }) =
            (Backup::at(self.folder, header.unix_ms as u64), cut);
        captures.iter_mut().for_each(|captured| captured.directory = None);
        let manifest = Manifest { take, parts: self.plan.part.count, after_ms };
        on_a_thread(move || {
            make_folder(&backup.folder)?;
            write_json(&backup.cut_path(), &CutFile { header, addresses, captures })?;
            write_json(&backup.manifest_path(), &manifest).map(|()| backup)
        })
        .await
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
        let before = after_ms.map(|after_ms| Link::open(Backup::at(self.folder, after_ms))).transpose()?;
        let settlement = Settlement::of(captures.clone());
        let own = addresses.into_iter().zip(captures).filter(|(_, it)| part.has_shard((it.first_slot, it.last_slot)));
        let (shards, captures) = own.unzip();
        let cut = Cut { take, shards, captures };
        self.open = Some((take, cut.shards.clone()));

        let (path, index_path) = (backup.text_path(part), backup.index_path(part));
        let (shards, read_shards) = mpsc::unbounded_channel();
        let reader = Reader::new(self.client, &cut, settlement, AsLink(before.as_ref()));
        let writing = on_a_thread(move || {
            let partial = Partial::beside(&path)?;
            let written =
                write_shards(&partial, read_shards).with_context(|| format!("cannot write {}", path.display()))?;
            anyhow::Ok((partial, path, written))
        });
        let saving = async { tokio::try_join!(reader.read_all(shards), writing) };
        let ((), (partial, path, (index, objects))) =
            tokio::select! { saved = saving => saved?, never = keep_alive(self.client, &cut) => never };
        let bytes = index.iter().map(|stored| stored.records.bytes + stored.mail.bytes).sum();
        on_a_thread(move || partial.replace(&path, &[]).and_then(|()| write_json(&index_path, &index))).await?;
        self.open = None;
        let (unix_ms, is_increment) = (backup.unix_ms, after_ms.is_some());
        Ok(Taken { time: time(unix_ms), unix_ms, is_increment, objects, bytes, is_complete: backup.counts(), part })
    }

    /// Whichever part finds the backup complete tells the shards, and prunes.
    async fn conclude(&self, backup: &Backup, taken: Taken) -> Result<Taken> {
        if !taken.is_complete {
            return Ok(taken);
        }
        let (link, map) = (Link::open(backup.clone())?, self.client.map());
        let tell = |(address, slots): (Name, (Slot, Slot))| {
            let ask =
                Ask::Restorable { revision: link.ancestor_of(slots)?.stored.shard.revision, unix_ms: backup.unix_ms };
            Some(self.client.request(call(&address, Request::Archive(ask), FREEZE_MS)))
        };
        // A shard that misses this keeps its notes until the next.
        futures_util::future::join_all(shard_addresses(&map).into_iter().zip(map.slot_ranges()).filter_map(tell)).await;
        let (folder, newest) = (self.folder.clone(), backup.clone());
        let horizon_ms = now_ms().saturating_sub(self.plan.keep_days.as_millis().try_into().unwrap_or(u64::MAX));
        if let Err(failure) = on_a_thread(move || pruning::prune(&folder, &newest, horizon_ms)).await {
            warn(format_args!("warning: the archive could not be pruned: {failure:#}"));
        }
        Ok(taken)
    }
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
