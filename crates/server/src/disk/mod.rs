//! The data folder: who may use it, and the real `Disk` on it.

mod lanes;
mod ring;

pub use lanes::Lanes;

use anyhow::{Context, Result, bail, ensure};
use lanternfall_log::Disk;
use rustix::fs::{Advice, fadvise};
use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::num::NonZero;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::{io, thread, time::Duration};

/// An empty file whose name says whose folder this is. Damage to files' contents cannot change a name.
const OWNER_PREFIX: &str = "owner.";
const OPEN_FILES_MAX: usize = 64;
/// The usual block of a file system, and the largest usual sector.
const BLOCK_BYTES: usize = 4 << 10;
/// Linux may read no more than this ahead for one request.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// A locked data folder. Clones share the open files, so that one lane's rename or removal is seen by the other.
#[derive(Clone)]
pub struct Folder {
    path: PathBuf,
    handle: Arc<File>,
    open_files: Arc<Mutex<HashMap<String, Arc<File>>>>,
    loan: Option<Weak<()>>,
}

impl Folder {
    /// Creates the folder if need be, and refuses one that is in use.
    pub fn open(path: &Path) -> Result<Folder> {
        let open = || -> Result<Folder> {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            let handle = File::open(path)?;
            match lock(&handle) {
                Err(TryLockError::WouldBlock) => bail!("a running node is using it"),
                outcome => outcome?,
            }
            Ok(Folder { path: path.canonicalize()?, handle: handle.into(), open_files: Arc::default(), loan: None })
        };
        open().with_context(|| format!("data folder {}", path.display()))
    }

    /// A clone whose reads fail once the second value is dropped, which stops a job that is no longer wanted.
    pub fn lend(&self) -> (Folder, Arc<()>) {
        let loan = Arc::new(());
        (Folder { loan: Some(Arc::downgrade(&loan)), ..self.clone() }, loan)
    }

    /// That of the folder which is locked, wherever its path leads by now.
    pub fn metadata(&self) -> io::Result<fs::Metadata> {
        self.handle.metadata()
    }

    pub fn owner(&self) -> io::Result<Option<String>> {
        Ok(self.names()?.iter().find_map(|name| name.strip_prefix(OWNER_PREFIX)).map(Into::into))
    }

    /// Tags a new folder with its owner, and refuses one that has another.
    pub fn claim(&self, owner: &str) -> Result<()> {
        let path = self.path.display();
        if let Some(found) = self.owner()? {
            let advice = "check --id, --credentials, --hosts and --shards-per-node";
            ensure!(found == owner, "data folder {path}: it belongs to {found}, and this is {owner}; {advice}");
            return Ok(());
        }
        File::create(self.path.join(format!("{OWNER_PREFIX}{owner}")))
            .with_context(|| format!("data folder {path}"))?;
        // The folder and its parents may be new, and a power cut must not lose the way to saved data.
        for ancestor in self.path.ancestors().map_while(|ancestor| File::open(ancestor).ok()) {
            ancestor.sync_all().or_else(|error| match error.kind() {
                io::ErrorKind::InvalidInput | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
                _ => Err(error),
            })?;
        }
        Ok(())
    }

    /// Whether a running node holds the folder at `path`.
    pub fn is_in_use(path: &Path) -> bool {
        File::open(path).is_ok_and(|folder| matches!(lock(&folder), Err(TryLockError::WouldBlock)))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<File>> {
        if let Some(file) = self.open_files.lock().unwrap().get(name) {
            return Ok(file.clone());
        }
        let file = File::options().write(true).create(create).truncate(false).mode(0o600).open(self.path.join(name))?;
        let file = Arc::new(file);
        let mut open_files = self.open_files.lock().unwrap();
        if open_files.len() >= OPEN_FILES_MAX {
            open_files.clear();
        }
        open_files.insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn close(&self, name: &str) {
        self.open_files.lock().unwrap().remove(name);
    }
}

/// Waits a moment, because a node that was just killed holds its lock until its memory has been freed.
fn lock(folder: &File) -> Result<(), TryLockError> {
    for _ in 0..100 {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
    folder.try_lock()
}

/// The open segment is not in the page cache, and a shard's records in it would each wait for the disk in turn.
fn read_ahead(file: &File, spans: &[(u64, usize)]) {
    if let [(first, _), .., (last, _)] = *spans {
        for offset in (first..=last).step_by(READ_AHEAD_BYTES) {
            fadvise(file, offset, NonZero::new(READ_AHEAD_BYTES as u64), Advice::WillNeed).ok();
        }
    }
}

/// Adds the file's name to an error, and logs it: the core only sees that the job failed.
fn report<T>(action: &str, file: &str, outcome: io::Result<T>) -> io::Result<T> {
    outcome.map_err(|error| {
        tracing::warn!(action, file, %error, "disk operation failed");
        io::Error::new(error.kind(), format!("cannot {action} {file}: {error}"))
    })
}

impl Disk for Folder {
    fn block_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.names()?.into_iter().filter(|name| !name.starts_with(OWNER_PREFIX)).collect())
    }

    fn read(&mut self, file: &str) -> io::Result<Vec<u8>> {
        report("read", file, fs::read(self.path.join(file)))
    }

    fn read_spans(&mut self, file: &str, spans: &[(u64, usize)]) -> io::Result<Vec<u8>> {
        if self.loan.as_ref().is_some_and(|loan| loan.strong_count() == 0) {
            return Err(io::Error::other("the job has been given up"));
        }
        let read = |open: File| {
            read_ahead(&open, spans);
            let mut bytes = vec![0; spans.iter().map(|(_, len)| len).sum()];
            let mut rest = bytes.as_mut_slice();
            for &(offset, len) in spans {
                open.read_exact_at(rest.split_off_mut(..len).expect("there is room for all"), offset)?;
            }
            Ok(bytes)
        };
        report("read", file, File::open(self.path.join(file)).and_then(read))
    }

    fn write_at(&mut self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        report("write", file, self.file(file, true).and_then(|open| open.write_all_at(bytes, offset)))
    }

    fn sync(&mut self, file: &str) -> io::Result<()> {
        let started = std::time::Instant::now();
        let outcome = self.file(file, false).and_then(|open| open.sync_data());
        lanternfall_gateway::note_sync(file.ends_with(".log"), started.elapsed());
        report("sync", file, outcome)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.close(from);
        self.close(to);
        report("rename", from, fs::rename(self.path.join(from), self.path.join(to)))
    }

    fn remove(&mut self, file: &str) -> io::Result<()> {
        self.close(file);
        match fs::remove_file(self.path.join(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => report("remove", file, outcome),
        }
    }

    fn sync_folder(&mut self) -> io::Result<()> {
        report("sync", "the folder", self.handle.sync_all())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_reused_after_a_rename_or_removal_is_a_new_file() {
        let dir = tempfile::tempdir().unwrap();
        let mut one = Folder::open(dir.path()).unwrap();
        one.claim("node-1").unwrap();
        let mut other = one.clone();
        one.write_at("a", 0, b"first").unwrap();
        other.rename("a", "b").unwrap();
        one.write_at("a", 2, b"x").unwrap();
        assert_eq!((one.read("a").unwrap(), one.read("b").unwrap()), (b"\0\0x".to_vec(), b"first".to_vec()));
        other.remove("a").unwrap();
        assert_eq!(one.sync("a").unwrap_err().kind(), io::ErrorKind::NotFound);
        assert_eq!(one.list().unwrap(), ["b"]);
    }

    #[test]
    fn a_folder_has_one_user_and_one_owner() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        folder.claim("node-1").unwrap();
        assert!(Folder::is_in_use(dir.path()));
        assert!(format!("{:#}", Folder::open(dir.path()).err().unwrap()).contains("a running node"));
        drop(folder);
        let folder = Folder::open(dir.path()).unwrap();
        assert!(folder.claim("node-2").unwrap_err().to_string().contains("belongs to node-1"));
        folder.claim("node-1").unwrap();
    }
}
