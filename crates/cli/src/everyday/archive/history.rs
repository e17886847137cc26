//! The history's files: one for each part and each hour of writing, and each part's cursor.
//!
//! Rows are appended and synced, and then the cursor is replaced. It names the file and its length, so whatever a killed
//! archiver has written past that does not count, and is cut off before the same rows come again.

use super::folder::{Folder, compressed, name_of, names_in, part_named, read_json, unless_absent, write_json};
use crate::terminal::time;
use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use lanternfall_model::archive::{Cursor, Part, Row, Slots};
use lanternfall_model::items::SUPPLY;
use lanternfall_model::{Items, Name, Packed};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

pub const HOUR_MS: u64 = 3_600_000;
const HOUR_NAME: &str = "%Y-%m-%dT%H";

/// A row as the files have it.
#[derive(Serialize)]
struct RowLine {
    unix_ms: u64,
    id: Name,
    version: u64,
    with: Name,
    gave: Items,
    got: Items,
    #[serde(skip_serializing_if = "Option::is_none")]
    properties: Option<Packed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    by: Option<Name>,
}

/// Rows that a shard dropped before they were read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Gap {
    pub slots: Slots,
    pub from_ms: u64,
    pub to_ms: u64,
}

impl std::fmt::Display for Gap {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Gap { slots: (first, last), from_ms, to_ms } = *self;
        let from = if from_ms == 0 { "the world's beginning".into() } else { time(from_ms) };
        write!(f, "the history has a gap in slots {first} to {last}, from {from} to {}", time(to_ms))
    }
}

pub enum Record {
    Row(Row),
    Gap(Gap),
}

impl Record {
    fn put(self, text: &mut Vec<u8>) -> serde_json::Result<()> {
        match self {
            Record::Row(Row { unix_ms, id, version, with, gave, got, by }) => {
                let properties = (with == SUPPLY).then(|| gave.plus(&got).properties()).filter(Packed::has_fields);
                let (gave, got) = (gave.counts(), got.counts());
                serde_json::to_writer(&mut *text, &RowLine { unix_ms, id, version, with, gave, got, properties, by })?
            }
            Record::Gap(gap) => serde_json::to_writer(&mut *text, &serde_json::json!({ "gap": gap }))?,
        }
        text.push(b'\n');
        Ok(())
    }
}

/// One of the history's files.
pub struct Hour {
    pub path: PathBuf,
    pub begins_ms: u64,
    part: Option<Part>,
    /// How much of it counts, if its part may still be writing it.
    pub bytes: Option<u64>,
}

/// What a cursor's file holds.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    read: Cursor,
    /// The hour of the file that is being written, and that file's length.
    hour_ms: u64,
    bytes: u64,
}

fn path_of(folder: &Folder, part: Part, hour_ms: u64) -> PathBuf {
    let hour = jiff::Timestamp::from_millisecond(hour_ms as i64).unwrap_or_default().strftime(HOUR_NAME);
    folder.history().join(format!("{hour}.{}.jsonl.zst", name_of(part)))
}

fn cursor_path(folder: &Folder, part: Part) -> PathBuf {
    folder.cursors().join(format!("{}.json.zst", name_of(part)))
}

fn cursors(folder: &Folder) -> Result<Vec<(Part, Progress)>> {
    let parts = names_in(&folder.cursors())?.into_iter().filter_map(|name| part_named(name.strip_suffix(".json.zst")?));
    parts.map(|part| Ok((part, read_json(&cursor_path(folder, part))?))).collect()
}

/// All that lie in the folder, oldest first. An operator may have decompressed some.
pub fn files(folder: &Folder) -> Result<Vec<Hour>> {
    let names = names_in(&folder.history())?;
    let hour = |name: &String| {
        let stem = name.strip_suffix(".jsonl.zst");
        let stem =
            stem.or(name.strip_suffix(".jsonl").filter(|_| names.binary_search(&format!("{name}.zst")).is_err()))?;
        let (hour, part) = stem.split_once('.').unwrap_or((stem, ""));
        let begins = DateTime::strptime(HOUR_NAME, hour).ok()?.to_zoned(jiff::tz::TimeZone::UTC).ok()?;
        let begins_ms = begins.timestamp().as_millisecond().try_into().ok()?;
        Some(Hour { path: folder.history().join(name), begins_ms, part: part_named(part), bytes: None })
    };
    Ok(names.iter().filter_map(hour).collect())
}

/// The files as far as they count, which is safe to read while an archiver writes.
pub fn saved_files(folder: &Folder) -> Result<Vec<Hour>> {
    let (cursors, mut files) = (cursors(folder)?, files(folder)?);
    let pruned_until_ms = folder.label()?.pruned_until_ms;
    for (part, Progress { hour_ms, bytes, .. }) in cursors {
        files.retain(|file| file.part != Some(part) || file.begins_ms <= hour_ms);
        let path = path_of(folder, part, hour_ms);
        match files.iter_mut().find(|file| (file.part, file.begins_ms) == (Some(part), hour_ms)) {
            Some(file) => file.bytes = Some(bytes).filter(|_| file.path == path),
            None => ensure!(bytes == 0 || hour_ms < pruned_until_ms, "{} is missing", path.display()),
        }
    }
    Ok(files)
}

/// One part's end of the history.
#[derive(Clone)]
pub struct Appender {
    folder: Folder,
    part: Part,
    saved: Progress,
}

impl Appender {
    /// It goes on from where any earlier parts have left its slots.
    pub fn open(folder: &Folder, part: Part) -> Result<Appender> {
        let cursors = cursors(folder)?;
        let own = cursors.iter().find(|(other, _)| *other == part).map(|(_, progress)| progress.clone());
        let is_ahead =
            |file: &&Hour| file.part == Some(part) && own.as_ref().is_none_or(|it| file.begins_ms > it.hour_ms);
        if let Some(file) = files(folder)?.iter().find(is_ahead) {
            anyhow::bail!("{} is missing, or older than {}", cursor_path(folder, part).display(), file.path.display());
        }
        let mut saved = own.unwrap_or_default();
        cursors.iter().for_each(|(_, other)| saved.read.merge(&other.read, part.slots()));
        let appender = Appender { folder: folder.clone(), part, saved };
        if appender.saved.hour_ms >= folder.label()?.pruned_until_ms {
            appender.cut_to_length()?;
        }
        Ok(appender)
    }

    pub fn cursor(&self) -> &Cursor {
        &self.saved.read
    }

    fn path(&self) -> PathBuf {
        path_of(&self.folder, self.part, self.saved.hour_ms)
    }

    fn cut_to_length(&self) -> Result<()> {
        let (path, bytes) = (self.path(), self.saved.bytes);
        let unwritable = || format!("cannot write {}", path.display());
        let found = unless_absent(path.metadata().map(|it| it.len())).with_context(unwritable)?;
        ensure!(found >= bytes, "{} is missing or cut short: it has {found} of {bytes} bytes", path.display());
        if found > bytes {
            let file = File::options().write(true).open(&path).with_context(unwritable)?;
            file.set_len(bytes).and_then(|()| file.sync_all()).with_context(unwritable)?;
        }
        Ok(())
    }

    /// Saves the records together with the cursor that they lead to. After a failure, it must be opened again.
    pub fn append(&mut self, records: Vec<Record>, read: Cursor, now_ms: u64) -> Result<()> {
        let mut text = Vec::new();
        records.into_iter().try_for_each(|record| record.put(&mut text))?;
        let (frame, hour_ms) = (compressed(&text)?, now_ms - now_ms % HOUR_MS);
        if hour_ms > self.saved.hour_ms {
            self.save(Progress { read: self.saved.read.clone(), hour_ms, bytes: 0 })?;
        }
        if !frame.is_empty() {
            self.write_at_end(&frame).with_context(|| format!("cannot write {}", self.path().display()))?;
        }
        self.save(Progress { read, hour_ms: self.saved.hour_ms, bytes: self.saved.bytes + frame.len() as u64 })
    }

    fn write_at_end(&self, frame: &[u8]) -> std::io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(self.path())?;
        file.write_all_at(frame, self.saved.bytes).and_then(|()| file.sync_data())?;
        if self.saved.bytes == 0 { File::open(self.folder.history())?.sync_all() } else { Ok(()) }
    }

    fn save(&mut self, progress: Progress) -> Result<()> {
        write_json(&cursor_path(&self.folder, self.part), &progress).map(|()| self.saved = progress)
    }
}
