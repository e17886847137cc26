//! An archive's folder: its label, its locks, and the small files that are written at one stroke.
//!
//! The label says what the folder is. An archiver reads it before each write, so it never fills a folder that has been replaced.

use crate::everyday::backup::Partial;
use crate::replacing::folder_of;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_model::Code;
use lanternfall_model::archive::Part;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FORMAT: u32 = 1;
const LABEL: &str = "archive.json";
/// For a new folder.
const KEEP_DAYS: f64 = 30.0;
/// The quickest usual level, since the archiver must keep up with the nodes.
const LEVEL: i32 = 1;
/// Another process may hold a lock for a moment, only to see whether it is taken.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Folder {
    root: PathBuf,
    /// What its label said when an archiver took it.
    id: Option<u32>,
}

/// Version 0.4.0 wrote no `id`, `home` or `keep_days`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Label {
    format: u32,
    world: u32,
    /// Random.
    id: Option<u32>,
    /// The path at which the first part has last run.
    home: Option<String>,
    /// Without it, nothing is pruned.
    pub keep_days: Option<f64>,
    /// The history from before this time has been pruned.
    #[serde(default)]
    pub pruned_until_ms: u64,
}

impl Label {
    /// The name under which shards keep rows for this archive. A copy that is archived into at another path gets its own.
    pub fn reader(&self) -> u64 {
        xxh3_64_with_seed(self.home.as_deref().unwrap_or_default().as_bytes(), self.id.unwrap_or(0).into())
    }
}

/// One zstd frame, with a checksum. Frames can be joined end to end.
pub fn compressed(text: &[u8]) -> io::Result<Vec<u8>> {
    if text.is_empty() {
        return Ok(Vec::new());
    }
    let mut compressor = zstd::bulk::Compressor::new(LEVEL)?;
    compressor.include_checksum(true)?;
    compressor.compress(text)
}

/// The file appears whole or not at all.
pub fn write_whole(path: &Path, bytes: &[u8]) -> Result<()> {
    let partial = Partial::beside(path)?;
    let write = |mut output: crate::everyday::backup::Output| output.write_all(bytes).and_then(|()| output.flush());
    partial.output().and_then(write).with_context(|| format!("cannot write {}", path.display()))?;
    partial.replace(path, &[])
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_whole(path, &compressed(&serde_json::to_vec(value)?)?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = || Ok::<T, io::Error>(serde_json::from_slice(&zstd::decode_all(&bytes[..])?)?);
    parse().with_context(|| damaged(path))
}

pub fn damaged(path: &Path) -> String {
    format!("{} is damaged", path.display())
}

/// In order. A folder that a copy has left out, because it was empty, has none.
pub fn names_in(folder: &Path) -> Result<Vec<String>> {
    let list = || fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect();
    let mut names: Vec<String> = unless_absent(list()).with_context(|| format!("cannot read {}", folder.display()))?;
    names.sort_unstable();
    Ok(names)
}

pub fn unless_absent<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|cause| if cause.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(cause) })
}

/// Only its owner can read it, which private fields need. Its parent must exist.
pub fn make_folder(path: &Path) -> Result<()> {
    let made = DirBuilder::new().mode(0o700).create(path).or_else(|cause| path.is_dir().then_some(()).ok_or(cause));
    let synced = made.and_then(|()| File::open(folder_of(path))?.sync_all());
    synced.with_context(|| format!("cannot make the folder {}", path.display()))
}

/// A part as file names have it.
pub fn name_of(part: Part) -> String {
    format!("{}-of-{}", part.number, part.count)
}

pub fn part_named(name: &str) -> Option<Part> {
    name.replacen("-of-", "/", 1).parse().ok()
}

impl Folder {
    pub fn open(path: &Path) -> Result<Folder> {
        let folder = Folder { root: path.into(), id: None };
        folder.label().map(|_| folder)
    }

    /// Fails unless it is this world's archive.
    pub fn check_world(&self, world: u32, advice: &str) -> Result<()> {
        ensure!(self.label()?.world == world, "{} is the archive of another world. {advice}", self.root.display());
        Ok(())
    }

    /// Makes it for this world, unless it is that world's already.
    pub fn create(path: &Path, world: u32) -> Result<Folder> {
        let folder = Folder { root: path.into(), id: None };
        let missing = path.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.is_dir());
        Vec::from_iter(missing).into_iter().rev().try_for_each(make_folder)?;
        make_folder(&folder.locks())?;
        {
            let _lock = folder.lock_label()?;
            if !folder.path(LABEL).exists() {
                let is_used = !names_in(&folder.backups())?.is_empty() || !names_in(&folder.history())?.is_empty();
                ensure!(!is_used, "{} has backups or history, and no {LABEL}", path.display());
                let keep_days = Some(KEEP_DAYS);
                folder.write_label(&Label {
                    format: FORMAT,
                    world,
                    id: None,
                    home: None,
                    keep_days,
                    pruned_until_ms: 0,
                })?;
            }
        }
        folder.check_world(world, "A restored world is a new one, so give it a new folder")?;
        [folder.backups(), folder.cursors(), folder.history()].iter().try_for_each(|it| make_folder(it))?;
        let fresh = getrandom::u32()?;
        let id = folder.change_label(|label| _ = label.id.get_or_insert(fresh))?.id;
        Ok(Folder { id, ..folder })
    }

    /// For an archiver that has its locks. The days stay as they were, unless it has been given others.
    pub fn take_over(&self, part: Part, keep_days: Option<f64>) -> Result<Label> {
        let home = self.root.canonicalize().with_context(|| format!("cannot read {}", self.root.display()))?;
        self.change_label(|label| {
            label.keep_days = keep_days.or(label.keep_days);
            if part.is_first() || label.home.is_none() {
                label.home = Some(home.to_string_lossy().into_owned());
            }
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    pub fn backups(&self) -> PathBuf {
        self.path("backups")
    }

    pub fn cursors(&self) -> PathBuf {
        self.path("cursors")
    }

    pub fn history(&self) -> PathBuf {
        self.path("history")
    }

    fn locks(&self) -> PathBuf {
        self.path("locks")
    }

    /// Fails if the folder has gone, or is no longer the one that the archiver took.
    pub fn label(&self) -> Result<Label> {
        let path = self.path(LABEL);
        ensure!(path.try_exists().unwrap_or(true), "{} is no archive: it has no {LABEL}", self.root.display());
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let label: Label = serde_json::from_slice(&text).with_context(|| damaged(&path))?;
        ensure!(
            label.format <= FORMAT,
            "the archive has format {}, and this version reads up to {FORMAT}",
            label.format
        );
        let replaced =
            || Code::Invalid.because(format!("{} has been replaced by another archive", self.root.display()));
        ensure!(self.id.is_none_or(|id| label.id == Some(id)), replaced());
        Ok(label)
    }

    /// Returns the label as it then is.
    pub fn change_label(&self, change: impl FnOnce(&mut Label)) -> Result<Label> {
        let (_lock, before) = (self.lock_label()?, self.label()?);
        let mut label = before.clone();
        change(&mut label);
        if label != before {
            self.write_label(&label)?;
        }
        Ok(label)
    }

    fn lock_label(&self) -> Result<File> {
        let lock = self.open_lock("label").and_then(|file| file.lock().map(|()| file));
        lock.with_context(|| format!("cannot lock {}", self.root.display()))
    }

    fn write_label(&self, label: &Label) -> Result<()> {
        write_whole(&self.path(LABEL), format!("{}\n", serde_json::to_string(label)?).as_bytes())
    }

    /// While the result lasts, no other process can run this part, or any part of another count.
    pub fn lock(&self, own: Part) -> Result<Vec<File>> {
        let mut locks = vec![self.take_lock(own, File::try_lock)?];
        let parts = names_in(&self.locks())?.into_iter().filter_map(|name| part_named(&name));
        for other in parts.filter(|other| other.count != own.count) {
            locks.push(self.take_lock(other, File::try_lock_shared)?);
        }
        Ok(locks)
    }

    fn open_lock(&self, name: &str) -> io::Result<File> {
        File::options().read(true).append(true).create(true).open(self.locks().join(name))
    }

    fn take_lock(&self, part: Part, try_lock: fn(&File) -> Result<(), TryLockError>) -> Result<File> {
        let (unlockable, began) = (|| format!("cannot lock {}", self.root.display()), Instant::now());
        let file = self.open_lock(&name_of(part)).with_context(unlockable)?;
        loop {
            match try_lock(&file) {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_PATIENCE => {
                    std::thread::sleep(LOCK_PATIENCE / 20)
                }
                Err(TryLockError::WouldBlock) => bail!(
                    "another archiver is using {}; wait for its next backup, or take one with `lanternfall backup`",
                    self.root.display()
                ),
                Err(TryLockError::Error(cause)) => return Err(cause).with_context(unlockable),
            }
        }
    }

    pub fn is_running(&self, part: Part) -> bool {
        self.open_lock(&name_of(part)).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }
}
