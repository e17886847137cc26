//! A backup is written beside its path, and takes that path only once it has been read back whole.

use super::aside;
use anyhow::{Context, bail};
use lanternfall_model::backup::Restore;
use std::fs::File;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

/// Only its owner can read it, which private fields need. It is removed if it is dropped.
pub struct Partial(NamedTempFile);

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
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

impl Partial {
    pub fn beside(path: &Path) -> anyhow::Result<Partial> {
        let file = tempfile::Builder::new().suffix(".partial").tempfile_in(folder_of(path));
        file.map(Partial).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn file(&self) -> &File {
        self.0.as_file()
    }

    /// If a restore could not take every record, an earlier file is spared, and this one is kept beside it.
    pub fn replace(self, path: &Path) -> anyhow::Result<()> {
        let unwritable = || format!("cannot write {}", path.display());
        self.file().sync_all().with_context(unwritable)?;
        let Restore { set_aside, .. } = Restore::read(self.file()).context("the new file does not read back")?;
        let path = if set_aside.is_empty() { path.into() } else { path.with_added_extension("flawed") };
        self.0.persist(&path).with_context(unwritable)?;
        File::open(folder_of(&path)).and_then(|folder| folder.sync_all()).with_context(unwritable)?;
        if !set_aside.is_empty() {
            aside::name(&set_aside);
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
        let object = Object { creator, script: None, state, items, version: 1, state_version: None, life: None };
        let rows = vec![Row { id: "ada".into(), object, plans: None, holds: Vec::new() }];
        let partial = Partial::beside(path)?;
        let mut writer = Writer::begin(partial.file(), Header::default())?;
        writer.write_page(Page { rows, ..Page::default() })?;
        writer.finish()?;
        partial.replace(path)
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
