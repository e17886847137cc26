//! The file in which `feed` keeps the number of its last entry.
//!
//! Other programs take the whole file for that number, and every feed counts from 1. So a hidden file beside it has a *landmark*:
//! the last entry that may have been posted. It is saved before its page is posted, so it also tells what a run did just before a crash.

use crate::replacing::folder_of;
use anyhow::Context;
use lanternfall_model::Name;
use lanternfall_model::messages::FeedEntry;
use serde::{Deserialize, Serialize};
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
pub struct Landmark {
    pub number: u64,
    /// The cursor, for as long as the landmark's page is being posted.
    #[serde(default)]
    after: Option<u64>,
    /// A restored feed lacks the entries that came after its backup, so only this can tell that they were another's.
    #[serde(default)]
    creator: Option<Name>,
    id: Name,
    unix_ms: u64,
}

impl Landmark {
    pub fn of(creator: &str, after: u64, entry: &FeedEntry) -> Landmark {
        let FeedEntry { number, id, unix_ms, .. } = entry.clone();
        Landmark { number, after: Some(after), creator: Some(creator.into()), id, unix_ms }
    }

    /// For when the cursor has reached it. The user may then set the cursor back to where the page began.
    pub fn finished(self) -> Landmark {
        Landmark { after: None, ..self }
    }

    /// A cursor that has been set by hand has left its landmark behind.
    pub fn goes_with(&self, cursor: u64) -> bool {
        cursor == self.number || Some(cursor) == self.after
    }

    pub fn is_of(&self, creator: &str) -> bool {
        self.creator.as_deref().is_none_or(|own| own == creator)
    }

    pub fn is_at(&self, entry: &FeedEntry) -> bool {
        (entry.number, &entry.id, entry.unix_ms) == (self.number, &self.id, self.unix_ms)
    }

    pub fn save_beside(&self, cursor: &Path) -> anyhow::Result<()> {
        replace(&landmark_path(cursor), self)
    }

    pub fn beside(cursor: &Path) -> Option<Landmark> {
        serde_json::from_slice(&fs::read(landmark_path(cursor)).ok()?).ok()
    }
}

pub fn landmark_path(cursor: &Path) -> PathBuf {
    cursor.with_file_name(format!(".{}.lanternfall", cursor.file_name().unwrap_or_default().display()))
}

/// Fails too if the file could not be written.
pub fn read(path: &Path) -> anyhow::Result<Option<u64>> {
    let number = || match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => anyhow::Ok(Some(text?.trim_start_matches('\u{feff}').trim().parse()?)),
    };
    draft_beside(path).with_context(|| format!("cannot write {}", path.display()))?;
    number().with_context(|| format!("{} is no cursor", path.display()))
}

/// A crash leaves the old number or the new one. The old one only has some entries posted again.
pub fn save(path: &Path, number: u64) -> anyhow::Result<()> {
    replace(path, &number)
}

fn draft_beside(path: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder_of(path))
}

fn replace(path: &Path, contents: &impl Serialize) -> anyhow::Result<()> {
    let write = || {
        let mut draft = draft_beside(path)?;
        writeln!(draft, "{}", serde_json::to_string(contents)?)?;
        draft.as_file().sync_all()?;
        anyhow::Ok(draft.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_cursor_may_have_a_byte_order_mark() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\u{feff}12\r\n").unwrap();
        assert_eq!(super::read(file.path()).unwrap(), Some(12));
    }
}
