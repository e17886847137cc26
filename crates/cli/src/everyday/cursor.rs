//! The file in which `feed` keeps the number of its last entry.
//!
//! Other programs take the whole file for that number, and every feed counts from 1. So a hidden file beside it says which
//! entry that was.
//!
//! A blank line after the number tells this version's cursor from one of 0.2.0, even if it is copied without the hidden file.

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

const ENDING: &str = "\n\n";

#[derive(Serialize, Deserialize)]
pub struct Landmark {
    pub number: u64,
    /// A restored feed lacks the entries that came after its backup, so only this can tell that they were another's.
    #[serde(default)]
    creator: Option<Name>,
    id: Name,
    unix_ms: u64,
}

impl Landmark {
    pub fn of(creator: &str, entry: &FeedEntry) -> Landmark {
        Landmark { number: entry.number, creator: Some(creator.into()), id: entry.id.clone(), unix_ms: entry.unix_ms }
    }

    /// `next` is the feed's first entry from this number on.
    pub fn fits(&self, creator: &str, next: Option<&FeedEntry>) -> bool {
        self.creator.as_deref().is_none_or(|own| own == creator)
            && next.is_none_or(|it| it.number != self.number || (&it.id, it.unix_ms) == (&self.id, self.unix_ms))
    }

    pub fn beside(cursor: &Path) -> Option<Landmark> {
        serde_json::from_slice(&fs::read(landmark_path(cursor)).ok()?).ok()
    }
}

fn landmark_path(cursor: &Path) -> PathBuf {
    cursor.with_file_name(format!(".{}.lanternfall", cursor.file_name().unwrap_or_default().display()))
}

/// Fails too if the file could not be written.
pub fn read(path: &Path) -> anyhow::Result<Option<u64>> {
    let number = || match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => anyhow::Ok(Some(text?.trim().parse()?)),
    };
    draft_beside(path).with_context(|| format!("cannot write {}", path.display()))?;
    number().with_context(|| format!("{} is no cursor", path.display()))
}

/// Whether a connector of 0.2.0 may have posted some of the page that follows the cursor.
pub fn is_of_last_release(path: &Path) -> bool {
    !landmark_path(path).exists() && fs::read_to_string(path).is_ok_and(|text| !text.ends_with(ENDING))
}

/// A crash leaves the old number or the new one. The old one only has some entries posted again.
pub fn save(path: &Path, number: u64, landmark: Option<Landmark>) -> anyhow::Result<()> {
    replace(path, &number)?;
    landmark.map_or(Ok(()), |landmark| replace(&landmark_path(path), &landmark))
}

fn draft_beside(path: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder_of(path))
}

fn replace(path: &Path, contents: &impl Serialize) -> anyhow::Result<()> {
    let write = || {
        let mut draft = draft_beside(path)?;
        write!(draft, "{}{ENDING}", serde_json::to_string(contents)?)?;
        draft.as_file().sync_all()?;
        anyhow::Ok(draft.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
