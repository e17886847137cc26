//! One moment of an archive: a backup with all that it is an increment of, and the ordinary backup that those make.

use super::backups::{self, Backup, CutFile, Manifest, Piece};
use super::folder::{Folder, read_json};
use crate::everyday::backup::{clocks::TOLERANCE_MS, progress};
use crate::everyday::mending::erased::{Blanker, Erased, Erasures};
use crate::terminal::time;
use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternfall_model::Map;
use lanternfall_model::archive::chain::{Shard, merge, read_mail};
use lanternfall_model::archive::{NO_SLOTS, Part, Slots};
use lanternfall_model::backup::file::{Line, PageText, Writer};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter};
use std::path::Path;
use std::sync::Mutex;

const PAGE_BYTES: usize = 1 << 20;

pub struct Link {
    pub backup: Backup,
    pub manifest: Manifest,
    pub pieces: Vec<Piece>,
}

/// Newest first. The last link is a whole backup.
pub struct Chain(Vec<Link>);

/// One part's share of a moment, as an ordinary backup's file.
pub struct Assembled {
    pub file: File,
    /// Those that it has the records of.
    pub slots: Slots,
    /// For the first part, all whom a restore must erase again.
    pub erased: Erased,
}

impl Link {
    pub fn open(backup: Backup) -> Result<Link> {
        ensure!(backup.folder.exists(), "{} is missing", backup.folder.display());
        let manifest = backup.manifest()?;
        Ok(Link { pieces: backup.pieces(&manifest)?, backup, manifest })
    }

    /// The shard that had all these slots.
    pub fn ancestor_of(&self, slots: Slots) -> Option<&Piece> {
        let at = self.pieces.partition_point(|piece| piece.stored.shard.slots.1 < slots.0);
        self.pieces.get(at).filter(|piece| piece.stored.shard.has_all(slots))
    }
}

impl Chain {
    /// Finds every file, and reads only the small ones.
    pub fn open(folder: &Folder, newest: &Backup) -> Result<Chain> {
        let mut links = vec![Link::open(newest.clone())?];
        while let Some(Link { backup, manifest: Manifest { after_ms: Some(after_ms), .. }, .. }) = links.last() {
            ensure!(*after_ms < backup.unix_ms, "the backup of {} follows a later one", time(backup.unix_ms));
            links.push(Link::open(Backup::at(folder, *after_ms))?);
        }
        Ok(Chain(links))
    }

    pub fn newest(&self) -> &Link {
        &self.0[0]
    }

    pub fn whole(&self) -> &Backup {
        &self.0.last().expect("it has a link").backup
    }

    pub fn verify_cuts(&self) -> Result<()> {
        self.0.iter().try_for_each(|link| read_json::<CutFile>(&link.backup.cut_path()).map(drop))
    }

    /// The pieces that make up these slots' shard, newest first, back to where it was last given whole.
    fn pieces_of(&self, slots: Slots) -> Vec<&Piece> {
        let mut pieces = Vec::from_iter(self.0.iter().map_while(|link| link.ancestor_of(slots)));
        if let Some(whole) = pieces.iter().position(|piece| piece.stored.shard.since.is_none()) {
            pieces.truncate(whole + 1);
        }
        pieces
    }

    /// Reads all that the shards of these slots need, and compares it with its hashes.
    pub fn verify_shards(&self, shards: impl Iterator<Item = Slots>) -> Result<()> {
        let pieces = shards.flat_map(|slots| self.pieces_of(slots));
        let distinct = BTreeMap::from_iter(pieces.map(|piece| ((&piece.path, piece.stored.shard.slots), piece)));
        distinct.par_iter().try_for_each(|(_, piece)| piece.verify())
    }

    /// Reads all that this part of a restore would.
    pub fn verify(&self, part: Part) -> Result<()> {
        let shards = self.newest().pieces.iter().map(|piece| piece.stored.shard.slots);
        self.verify_cuts().and_then(|()| self.verify_shards(shards.filter(|slots| part.has_shard(*slots))))
    }

    fn slots_of(&self, part: Part) -> Slots {
        let own = self.newest().pieces.iter().map(|it| it.stored.shard.slots).filter(|slots| part.has_shard(*slots));
        own.reduce(|first, last| (first.0, last.1)).unwrap_or(NO_SLOTS)
    }

    /// Emits the shard's records, without the data of erased players, and returns those.
    fn read_shard(
        &self,
        shard: &Shard,
        erasures: &Erasures,
        mut emit: impl FnMut(Line) -> Result<()>,
    ) -> Result<Erased> {
        let link = |piece: &'_ Piece| piece.text(piece.stored.records);
        let links = self.pieces_of(shard.slots).into_iter().map(|piece| Ok((&piece.stored.shard, link(piece)?)));
        let mut blanker = Blanker::new(erasures, shard);
        merge(links.collect::<io::Result<_>>()?, |line| blanker.pass(line).map_or(Ok(()), &mut emit))?;
        let (rest, erased) = blanker.finish();
        rest.into_iter().try_for_each(emit).map(|()| erased)
    }

    fn assemble(&self, part: Part, erasures: &Erasures) -> Result<Assembled> {
        let (Link { backup, pieces, .. }, slots) = (self.newest(), self.slots_of(part));
        // The first part erases for all, and a player's things may be in any shard.
        let reads_all = part.is_first() && !erasures.is_empty();
        self.verify(if reads_all { Part::WHOLE } else { part })?;
        let CutFile { header, .. } = read_json(&backup.cut_path())?;
        let output = tempfile::tempfile().map(BufWriter::new).and_then(|file| Writer::begin(file, header));
        let writer = Mutex::new(output.context(NoRoom)?);
        let write = |page| writer.lock().expect("no thread has panicked").write_text(page).context(NoRoom);
        let is_own = |piece: &Piece| part.has_shard(piece.stored.shard.slots);
        let progress = progress(pieces.iter().filter(|it| is_own(it)).map(|it| it.stored.shard.objects).sum());
        let assemble_shard = |piece: &Piece| {
            let (shard, mut page) = (&piece.stored.shard, PageText::default());
            let mut emit = |line| {
                page.push(line);
                if page.bytes() < PAGE_BYTES {
                    return Ok(());
                }
                progress.inc(page.objects_and_scripts());
                write(std::mem::take(&mut page))
            };
            emit(Line::Counters { clock_ms: shard.clock_ms, revision: shard.revision })?;
            read_mail(piece.text(piece.stored.mail)?, &mut emit)?;
            let erased = match is_own(piece) {
                true => self.read_shard(shard, erasures, emit)?,
                false if reads_all => self.read_shard(shard, erasures, |_| Ok(()))?,
                false => Erased::default(),
            };
            write(page).map(|()| erased)
        };
        let erased =
            pieces.par_iter().map(assemble_shard).try_reduce(Erased::default, |one, other| Ok(one.and(other)))?;
        let erased = Erased { avatars: erasures.in_order(&erased.avatars), ..erased };
        progress.finish_and_clear();
        let (output, _) = writer.into_inner().expect("no thread has panicked").finish().context(NoRoom)?;
        let file = output.into_inner().map_err(io::Error::from).context(NoRoom)?;
        Ok(Assembled { file, slots, erased })
    }
}

/// Tells a failure of the temporary file from one of the archive.
#[derive(Debug)]
struct NoRoom;

impl std::fmt::Display for NoRoom {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "cannot write a temporary file in {}; set TMPDIR to a folder with room",
            std::env::temp_dir().display()
        )
    }
}

/// A chain whose files are all there.
pub struct Moment {
    folder: Folder,
    chain: Chain,
}

impl Moment {
    /// Takes the last backup that holds nothing later than `at_ms`.
    pub fn choose(path: &Path, at_ms: Option<u64>) -> Result<Moment> {
        let folder = Folder::open(path)?;
        let all = backups::list(&folder)?;
        let Some(chosen) = last_before(&all, at_ms)? else {
            return Err(match all.iter().find(|backup| backup.counts()) {
                Some(oldest) => {
                    anyhow!("the archive has no backup that early: its oldest is of {}", time(oldest.unix_ms))
                }
                None => anyhow!("the archive has no backup with all of its parts"),
            });
        };
        let chain = Chain::open(&folder, chosen).map_err(|cause| refusal(&folder, chosen.unix_ms, cause))?;
        Ok(Moment { folder, chain })
    }

    pub fn unix_ms(&self) -> u64 {
        self.chain.newest().backup.unix_ms
    }

    pub fn take(&self) -> u64 {
        self.chain.newest().manifest.take
    }

    /// Leaves out the data of the players who were erased after it.
    pub fn assemble(&self, part: Part, erasures: &Erasures) -> Result<Assembled> {
        let refuse = |cause: anyhow::Error| match cause.is::<NoRoom>() {
            true => cause,
            false => refusal(&self.folder, self.unix_ms(), cause),
        };
        self.chain.assemble(part, erasures).map_err(refuse)
    }
}

/// Makes no guess if a wrong clock leaves the answer in doubt. A backup's own time always names that backup.
fn last_before(all: &[Backup], at_ms: Option<u64>) -> Result<Option<&Backup>> {
    let mut newest_first = all.iter().rev();
    let Some(at_ms) = at_ms else { return Ok(newest_first.find(|backup| backup.counts())) };
    if let Some(named) = all.iter().find(|backup| backup.unix_ms == at_ms && backup.counts()) {
        return Ok(Some(named));
    }
    for backup in newest_first {
        let (earliest_ms, latest_ms) = backup.span_ms();
        let is_in_doubt = earliest_ms <= at_ms && earliest_ms + TOLERANCE_MS < latest_ms;
        if latest_ms <= at_ms && backup.counts() {
            return Ok(Some(backup));
        }
        if is_in_doubt && backup.counts() {
            let [own, earliest, latest] = [backup.unix_ms, earliest_ms, latest_ms].map(time);
            bail!(
                "a clock has been wrong, so the last backup before that time is in doubt. Most clocks said {earliest} at one \
                 backup, and another has said {latest}. To take that backup, give --at {own}"
            );
        }
    }
    Ok(None)
}

fn refusal(folder: &Folder, unix_ms: u64, cause: anyhow::Error) -> anyhow::Error {
    let all = backups::list(folder).unwrap_or_default();
    let advice = match newest_sound(folder, all.iter().filter(|backup| backup.unix_ms < unix_ms)) {
        Some(unix_ms) => format!("The newest time before it that can be restored is {}", time(unix_ms)),
        None => "No earlier time can be restored".into(),
    };
    anyhow!("the backup of {} cannot be used: {cause:#}. {advice}", time(unix_ms))
}

fn newest_sound<'a>(folder: &Folder, backups: impl DoubleEndedIterator<Item = &'a Backup>) -> Option<u64> {
    let mut verdicts = Map::default();
    let mut is_sound = |piece: &Piece| {
        *verdicts.entry((piece.path.clone(), piece.stored.shard.slots)).or_insert_with(|| piece.verify().is_ok())
    };
    let is_whole = |chain: &Chain| {
        let mut pieces = chain.newest().pieces.iter().flat_map(|piece| chain.pieces_of(piece.stored.shard.slots));
        chain.verify_cuts().is_ok() && pieces.all(&mut is_sound)
    };
    let mut chains = backups.rev().filter_map(|backup| Chain::open(folder, backup).ok());
    chains.find(is_whole).map(|chain| chain.newest().backup.unix_ms)
}
