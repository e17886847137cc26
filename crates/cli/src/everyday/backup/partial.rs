//! A backup is written beside its path, and takes that path only once it has been read back whole.

use super::aside;
use crate::replacing::folder_of;
use anyhow::{Context, bail};
use lanternfall_model::Error;
use lanternfall_model::backup::Restore;
use lanternfall_model::backup::file::{Line, SetAside};
use lanternfall_script::Compiler;
use rustix::fs::{AtFlags, CWD, linkat};
use std::cell::RefCell;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::TempPath;

/// It has no name until it is whole, so a backup that is killed leaves nothing. Only its owner can read it, which private
/// fields need.
pub struct Partial(File);

/// Syncs as it writes. One sync of the whole file would stall the log of any node that shares the disk.
pub struct Output {
    file: File,
    unsynced_bytes: usize,
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        const UNSYNCED_BYTES_MAX: usize = 4 << 20;
        if self.unsynced_bytes >= UNSYNCED_BYTES_MAX {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|written| self.unsynced_bytes += written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}

/// The file that a backup to `path` replaces. A link stays, and leads to the new file.
pub fn destination(path: &Path) -> anyhow::Result<PathBuf> {
    const LINKS_FOLLOWED: usize = 40;
    if path.exists() && !path.is_file() {
        bail!("{} is not a regular file; a backup must be read back before it counts", path.display());
    }
    let follow = |link: &PathBuf| link.read_link().ok().map(|target| folder_of(link).join(target));
    let end = std::iter::successors(Some(path.into()), follow).take(LINKS_FOLLOWED).find(|it| !it.is_symlink());
    end.with_context(|| format!("{} is a loop of links", path.display()))
}

/// Creators' code is compiled in a child process, as at a node.
fn check_record(line: &Line) -> Result<(), Error> {
    thread_local!(static COMPILER: RefCell<Compiler> = Compiler::new(crate::operator::node::compiler).into());
    lanternfall_world::check_record(line, &mut |purpose, name, source| {
        COMPILER.with_borrow_mut(|compiler| compiler.compile_for(purpose, name, source))
    })
}

impl Partial {
    pub fn beside(path: &Path) -> anyhow::Result<Partial> {
        let file =
            tempfile::tempfile_in(folder_of(path)).with_context(|| format!("cannot write {}", path.display()))?;
        // Some file systems take their modes from the mount, and refuse to change them.
        let is_private = |found: io::Result<Metadata>| found.is_ok_and(|it| it.permissions().mode() & 0o077 == 0);
        match file.set_permissions(Permissions::from_mode(0o600)) {
            Err(cause) if !is_private(file.metadata()) && !is_private(folder_of(path).metadata()) => bail!(
                "cannot make {} private ({cause}); mount its file system with modes that let only you read it",
                path.display()
            ),
            _ => Ok(Partial(file)),
        }
    }

    pub fn output(&self) -> io::Result<Output> {
        Ok(Output { file: self.0.try_clone()?, unsynced_bytes: 0 })
    }

    /// Only a rename can replace a file at one stroke, and that takes a name.
    fn named_in(mut self, folder: &Path) -> io::Result<TempPath> {
        let (mut names, unnamed) = (tempfile::Builder::new(), format!("/proc/self/fd/{}", self.0.as_raw_fd()));
        let link = |name: &Path| Ok(linkat(CWD, &unnamed, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
        if let Ok(linked) = names.suffix(".partial").make_in(folder, link) {
            return Ok(linked.into_temp_path());
        }
        // Some file systems, such as NFS, cannot name a file that was made without one.
        let mut copy = names.tempfile_in(folder)?;
        self.0.rewind()?;
        io::copy(&mut self.0, copy.as_file_mut())?;
        copy.as_file().sync_all().map(|()| copy.into_temp_path())
    }

    /// Syncs the file, and returns the records that a restore could not take.
    pub fn read_back(&self) -> anyhow::Result<Vec<SetAside>> {
        self.0.sync_all().context("cannot write the new file")?;
        let read = Restore::read_with(&self.0, check_record);
        Ok(read.context("the new file does not read back")?.set_aside)
    }

    /// If a restore could not take every record, an earlier file is spared, and this one is kept beside it.
    pub fn replace(self, path: &Path, set_aside: &[SetAside]) -> anyhow::Result<()> {
        let unwritable = || format!("cannot write {}", path.display());
        let path = if set_aside.is_empty() { path.into() } else { path.with_added_extension("flawed") };
        self.named_in(folder_of(&path)).with_context(unwritable)?.persist(&path).with_context(unwritable)?;
        File::open(folder_of(&path)).and_then(|folder| folder.sync_all()).with_context(unwritable)?;
        if !set_aside.is_empty() {
            aside::name(set_aside);
            bail!("a restore would set {} records aside, so the file was saved as {}", set_aside.len(), path.display());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::backup::file::{Header, Writer};
    use lanternfall_model::backup::{Object, Page, Row};
    use lanternfall_model::{Items, Packed};

    fn save(path: &Path, creator: &str) -> anyhow::Result<()> {
        let (creator, state, items) = (creator.into(), Packed::NIL, Items::NONE);
        let object = Object {
            creator,
            script: None,
            state,
            items,
            version: 1,
            state_version: None,
            life: None,
            sensors: Vec::new(),
            stay: None,
        };
        let rows = vec![Row { id: "ada".into(), object, plans: None, holds: Vec::new() }];
        let partial = Partial::beside(path)?;
        let mut writer = Writer::begin(partial.output()?, Header::default())?;
        writer.write_page(Page { rows, ..Page::default() })?;
        writer.finish()?;
        let set_aside = partial.read_back()?;
        partial.replace(path, &set_aside)
    }

    #[test]
    fn a_backup_that_is_killed_leaves_no_file_and_a_whole_one_is_private() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("world.jsonl");
        std::mem::forget(Partial::beside(&path).unwrap());
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
        save(&path, "cleo").unwrap();
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[test]
    fn a_backup_goes_where_its_link_leads_and_never_over_what_is_no_file() {
        let folder = tempfile::tempdir().unwrap();
        let [link, file, socket] = ["latest", "world.jsonl", "socket"].map(|name| folder.path().join(name));
        std::os::unix::fs::symlink("world.jsonl", &link).unwrap();
        for creator in ["cleo", "dan"] {
            save(&destination(&link).unwrap(), creator).unwrap();
            assert!(link.is_symlink() && std::fs::read_to_string(&file).unwrap().contains(creator));
        }
        let _listener = std::os::unix::net::UnixListener::bind(&socket).unwrap();
        assert!(destination(&socket).is_err() && destination(folder.path()).is_err());
    }

    #[test]
    fn a_backup_that_would_not_restore_whole_spares_the_earlier_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("world.jsonl");
        save(&path, "cleo").unwrap();
        let earlier = std::fs::read(&path).unwrap();
        assert!(save(&path, "no name!").unwrap_err().to_string().contains("world.jsonl.flawed"));
        assert_eq!(std::fs::read(&path).unwrap(), earlier);
        assert!(std::fs::read_to_string(folder.path().join("world.jsonl.flawed")).unwrap().contains("no name!"));
    }
}
