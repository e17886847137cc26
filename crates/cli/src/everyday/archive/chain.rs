//! One moment of an archive: a backup with all that it is an increment of, and the ordinary backup that those make.

use super::backups::{self, Backup, CutFile, Manifest, Piece};
use super::folder::{Folder, read_json};
use crate::everyday::backup::progress;
use crate::everyday::mending::erased::Blanker;
use crate::terminal::time;
use anyhow::{Context, Result, anyhow, ensure};
use lanternfall_model::archive::chain::{merge, read_mail};
use lanternfall_model::archive::{Part, Slots, overlap};
use lanternfall_model::backup::file::{Line, PageText, Writer};
use lanternfall_model::{Map, Name, Set, Slot};
use rayon::prelude::*;
use std::fs::File;
use std::io::{self, BufWriter};
use std::path::Path;
use std::sync::Mutex;

const PAGE_BYTES: usize = 1 << 20;
/// A range with no slot in it.
const NO_SLOTS: Slots = (1, 0);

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

    fn verify(&self, slots: Slots) -> Result<()> {
        read_json::<CutFile>(&self.backup.cut_path())?;
        self.pieces.par_iter().filter(|it| overlap(it.stored.shard.slots, slots).is_some()).try_for_each(Piece::verify)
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

    /// The time of its whole backup.
    pub fn began_ms(&self) -> u64 {
        self.0.last().expect("it has a link").backup.unix_ms
    }

    fn slots_of(&self, part: Part) -> Slots {
        let own = self.newest().pieces.iter().map(|it| it.stored.shard.slots).filter(|slots| part.has_shard(*slots));
        own.reduce(|first, last| (first.0, last.1)).unwrap_or(NO_SLOTS)
    }

    /// Emits the shard's records, and reads no further back than where it was last given whole.
    fn read_shard(&self, slots: Slots, emit: impl FnMut(Line) -> Result<()>) -> Result<()> {
        let mut links = Vec::new();
        for piece in self.0.iter().map_while(|link| link.ancestor_of(slots)) {
            links.push((&piece.stored.shard, piece.text(piece.stored.records)?));
            if piece.stored.shard.since.is_none() {
                break;
            }
        }
        merge(links, emit)
    }

    fn assemble(&self, part: Part, erased: &Set<Name>) -> Result<Assembled> {
        let (Link { backup, pieces, .. }, slots) = (self.newest(), self.slots_of(part));
        self.0.iter().try_for_each(|link| link.verify(slots))?;
        let CutFile { header, .. } = read_json(&backup.cut_path())?;
        let output = tempfile::tempfile().map(BufWriter::new).and_then(|file| Writer::begin(file, header));
        let writer = Mutex::new(output.context(NoRoom)?);
        let write = |page| writer.lock().expect("no thread has panicked").write_text(page).context(NoRoom);
        let is_own = |piece: &Piece| part.has_shard(piece.stored.shard.slots);
        let progress = progress(pieces.iter().filter(|it| is_own(it)).map(|it| it.stored.shard.objects).sum());
        pieces.par_iter().try_for_each(|piece| {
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
            if is_own(piece) {
                let mut blanker = Blanker::new(erased);
                self.read_shard(shard.slots, |line| blanker.what_is_left_of(line).map_or(Ok(()), &mut emit))?;
            }
            write(page)
        })?;
        progress.finish_and_clear();
        let (output, _) = writer.into_inner().expect("no thread has panicked").finish().context(NoRoom)?;
        let file = output.into_inner().map_err(io::Error::from).context(NoRoom)?;
        Ok(Assembled { file, slots })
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
        let is_early = |backup: &&Backup| at_ms.is_none_or(|at_ms| backup.unix_ms <= at_ms);
        let Some(chosen) = all.iter().filter(is_early).rfind(|backup| backup.counts()) else {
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

    /// Leaves out the data of the `erased` players.
    pub fn assemble(&self, part: Part, erased: &[Name]) -> Result<Assembled> {
        let refuse = |cause: anyhow::Error| match cause.is::<NoRoom>() {
            true => cause,
            false => refusal(&self.folder, self.unix_ms(), cause),
        };
        self.chain.assemble(part, &erased.iter().cloned().collect()).map_err(refuse)
    }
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
    let mut verdicts = Map::<u64, bool>::default();
    let mut is_sound =
        |link: &Link| *verdicts.entry(link.backup.unix_ms).or_insert_with(|| link.verify((0, Slot::MAX)).is_ok());
    let mut chains = backups.rev().filter_map(|backup| Chain::open(folder, backup).ok());
    chains.find(|chain| chain.0.iter().rev().all(&mut is_sound)).map(|chain| chain.newest().backup.unix_ms)
}
