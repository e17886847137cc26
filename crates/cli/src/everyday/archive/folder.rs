//! An archive's folder: its label, its locks, and the small files that are written at one stroke.

use crate::everyday::backup::Partial;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_model::archive::Part;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const FORMAT: u32 = 1;
const LABEL: &str = "archive.json";
/// The quickest usual level, since the archiver must keep up with the nodes.
const LEVEL: i32 = 1;
/// Another process may hold a lock for a moment, only to see whether it is taken.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Folder(PathBuf);

#[derive(Serialize, Deserialize)]
pub struct Label {
    format: u32,
    world: u32,
    /// The history from before this time has been pruned.
    #[serde(default)]
    pub pruned_until_ms: u64,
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

/// Only its owner can read it, which private fields need.
pub fn make_folder(path: &Path) -> Result<()> {
    let sync_parent = |()| File::open(crate::replacing::folder_of(path))?.sync_all();
    let made = DirBuilder::new().recursive(true).mode(0o700).create(path).and_then(sync_parent);
    made.with_context(|| format!("cannot make the folder {}", path.display()))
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
        let folder = Folder(path.into());
        ensure!(folder.path(LABEL).exists(), "{} is no archive: it has no {LABEL}", path.display());
        folder.label().map(|_| folder)
    }

    /// Makes it for this world, unless it is that world's already.
    pub fn create(path: &Path, world: u32) -> Result<Folder> {
        let folder = Folder(path.into());
        make_folder(path)?;
        if !folder.path(LABEL).exists() {
            let is_used = !names_in(&folder.backups())?.is_empty() || !names_in(&folder.history())?.is_empty();
            // Another part may have labelled it and begun, since that look.
            ensure!(
                !is_used || folder.path(LABEL).exists(),
                "{} has backups or history, and no {LABEL}",
                path.display()
            );
            folder.write_label(&Label { format: FORMAT, world, pruned_until_ms: 0 })?;
        }
        let advice = "A restored world is a new one, so give it a new folder";
        ensure!(folder.label()?.world == world, "{} is the archive of another world. {advice}", path.display());
        [folder.backups(), folder.cursors(), folder.history(), folder.locks()]
            .iter()
            .try_for_each(|it| make_folder(it))?;
        Ok(folder)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub fn backups(&self) -> PathBuf {
        self.path("backups")
    }

    /// Its name comes before the history's, so that a tool which copies in order never has a cursor ahead of its rows.
    pub fn cursors(&self) -> PathBuf {
        self.path("cursors")
    }

    pub fn history(&self) -> PathBuf {
        self.path("history")
    }

    fn locks(&self) -> PathBuf {
        self.path("locks")
    }

    pub fn label(&self) -> Result<Label> {
        let path = self.path(LABEL);
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let label: Label = serde_json::from_slice(&text).with_context(|| damaged(&path))?;
        ensure!(
            label.format <= FORMAT,
            "the archive has format {}, and this version reads up to {FORMAT}",
            label.format
        );
        Ok(label)
    }

    pub fn write_label(&self, label: &Label) -> Result<()> {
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

    fn open_lock(&self, part: Part) -> io::Result<File> {
        File::options().read(true).append(true).create(true).open(self.locks().join(name_of(part)))
    }

    fn take_lock(&self, part: Part, try_lock: fn(&File) -> Result<(), TryLockError>) -> Result<File> {
        let (unlockable, began) = (|| format!("cannot lock {}", self.0.display()), Instant::now());
        let file = self.open_lock(part).with_context(unlockable)?;
        loop {
            match try_lock(&file) {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_PATIENCE => {
                    std::thread::sleep(LOCK_PATIENCE / 20)
                }
                Err(TryLockError::WouldBlock) => bail!("another archiver is using {}", self.0.display()),
                Err(TryLockError::Error(cause)) => return Err(cause).with_context(unlockable),
            }
        }
    }

    pub fn is_running(&self, part: Part) -> bool {
        self.open_lock(part).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }
}
