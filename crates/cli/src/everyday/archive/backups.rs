//! The files of one of an archive's backups. It has a folder that is named for its time, and counts once every part is there.

use super::folder::{Folder, damaged, name_of, names_in, read_json};
use crate::terminal::time;
use anyhow::{Context, Result, ensure};
use lanternfall_model::Name;
use lanternfall_model::archive::Part;
use lanternfall_model::archive::chain::Shard;
use lanternfall_model::backup::Captured;
use lanternfall_model::backup::file::Header;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;
use xxhash_rust::xxh3::Xxh3;

/// It has no colons, which some tools and file systems do not take.
const NAME: &str = "%Y-%m-%dT%H-%M-%S%.3fZ";

/// The first part writes it once the cut is made, and that is how the others learn of the backup.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub take: u64,
    pub parts: u16,
    /// The time of the backup that it is an increment of.
    pub after_ms: Option<u64>,
    /// The cluster's usual and latest time at the cut. They differ from the backup's own by more than a moment only if a clock
    /// is wrong, or has been.
    pub clocks_ms: Option<(u64, u64)>,
}

/// What the parts need to read the shards, and what a restore needs beside those.
#[derive(Serialize, Deserialize)]
pub struct CutFile {
    pub header: Header,
    pub addresses: Vec<Name>,
    pub captures: Vec<Captured>,
}

/// Whole zstd frames in a part's file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u64,
    pub xxh3: u64,
}

/// A row of a part's index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    pub shard: Shard,
    pub records: Extent,
    pub mail: Extent,
}

/// A shard's row, with the file that has its text.
#[derive(Clone)]
pub struct Piece {
    pub stored: Stored,
    pub path: PathBuf,
}

#[derive(Clone)]
pub struct Backup {
    pub unix_ms: u64,
    pub folder: PathBuf,
}

/// The time that a backup's folder is named for.
pub fn time_of(name: &str) -> Option<u64> {
    let time = jiff::civil::DateTime::strptime(NAME, name).ok()?.to_zoned(jiff::tz::TimeZone::UTC).ok()?;
    time.timestamp().as_millisecond().try_into().ok()
}

/// Oldest first, whether they count or not.
pub fn list(folder: &Folder) -> Result<Vec<Backup>> {
    Ok(names_in(&folder.backups())?.iter().filter_map(|name| Some(Backup::at(folder, time_of(name)?))).collect())
}

impl Backup {
    pub fn at(folder: &Folder, unix_ms: u64) -> Backup {
        let name = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default().strftime(NAME).to_string();
        Backup { unix_ms, folder: folder.backups().join(name) }
    }

    pub fn manifest_path(&self) -> PathBuf {
        self.folder.join("backup.json.zst")
    }

    pub fn cut_path(&self) -> PathBuf {
        self.folder.join("cut.json.zst")
    }

    /// It says that some part has given up, so that no other need wait.
    pub fn abandoned_path(&self) -> PathBuf {
        self.folder.join("abandoned")
    }

    pub fn text_path(&self, part: Part) -> PathBuf {
        self.folder.join(format!("part-{}.jsonl.zst", name_of(part)))
    }

    /// A part writes it last, and its name comes last for a tool that copies in order.
    pub fn index_path(&self, part: Part) -> PathBuf {
        self.folder.join(format!("shards-{}.json.zst", name_of(part)))
    }

    pub fn manifest(&self) -> Result<Manifest> {
        read_json(&self.manifest_path())
    }

    /// The earliest and the latest time that it may be of.
    pub fn span_ms(&self) -> (u64, u64) {
        let clocks_ms = self.manifest().ok().and_then(|manifest| manifest.clocks_ms);
        clocks_ms.map_or((self.unix_ms, self.unix_ms), |(usual, latest)| (usual, latest.max(self.unix_ms)))
    }

    pub fn missing_parts(&self, manifest: &Manifest) -> Vec<Part> {
        Part::all(manifest.parts).filter(|part| !self.index_path(*part).exists()).collect()
    }

    /// Whether it was ever finished, as far as its files can say. One that was may have been damaged since.
    pub fn counts(&self) -> bool {
        match self.manifest() {
            Ok(manifest) => self.missing_parts(&manifest).is_empty(),
            Err(_) => names_in(&self.folder).is_ok_and(|names| names.iter().any(|name| name.starts_with("shards-"))),
        }
    }

    /// Its shards, in order of slot. Their files have the right lengths, and have not been read.
    pub fn pieces(&self, manifest: &Manifest) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        for part in Part::all(manifest.parts) {
            let (index, path) = (read_json::<Vec<Stored>>(&self.index_path(part))?, self.text_path(part));
            let bytes: u64 = index.iter().map(|stored| stored.records.bytes + stored.mail.bytes).sum();
            let found = path.metadata().with_context(|| format!("cannot read {}", path.display()))?.len();
            ensure!(found == bytes, "{}: it has {found} bytes, and should have {bytes}", damaged(&path));
            pieces.extend(index.into_iter().map(|stored| Piece { stored, path: path.clone() }));
        }
        pieces.sort_by_key(|piece| piece.stored.shard.slots);
        let follows = |next: u64, piece: &Piece| {
            let (first, last) = piece.stored.shard.slots;
            (u64::from(first) == next).then_some(u64::from(last) + 1)
        };
        let is_whole = pieces.iter().try_fold(0, follows) == Some(1 << 32);
        ensure!(is_whole, "the parts of the backup of {} do not make up one world", time(self.unix_ms));
        Ok(pieces)
    }
}

impl Piece {
    fn bytes(&self, Extent { offset, bytes, .. }: Extent) -> io::Result<BufReader<io::Take<File>>> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(offset))?;
        Ok(BufReader::with_capacity(1 << 16, file.take(bytes)))
    }

    /// Reads it, and compares it with its hashes.
    pub fn verify(&self) -> Result<()> {
        for extent in [self.stored.records, self.stored.mail] {
            let mut hash = Xxh3::new();
            io::copy(&mut self.bytes(extent)?, &mut hash)
                .with_context(|| format!("cannot read {}", self.path.display()))?;
            ensure!(hash.digest() == extent.xxh3, "{}: its checksum does not match", damaged(&self.path));
        }
        Ok(())
    }

    pub fn text(&self, extent: Extent) -> io::Result<Box<dyn BufRead>> {
        if extent.bytes == 0 {
            return Ok(Box::new(io::empty()));
        }
        Ok(Box::new(BufReader::with_capacity(1 << 16, zstd::Decoder::with_buffer(self.bytes(extent)?)?)))
    }
}
