//! What the history should hold, as the files under `cursors` say: each file's length and times, and how far each slot is copied.
//!
//! A part's cursor names the file that it is writing. Its list names all earlier ones, and changes only once an hour. A copy of
//! the folder may have any of these files from any moment, so a reader takes the most that any of them promises.

use super::folder::{Folder, name_of, names_in, part_named, read_json};
use anyhow::Result;
use jiff::civil::DateTime;
use lanternfall_model::archive::{ALL_SLOTS, Cursor, Mark, Part, Slots};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;

pub const HOUR_MS: u64 = 3_600_000;
const HOUR_NAME: &str = "%Y-%m-%dT%H";
/// How far one shard's history may be behind the others' while all is well.
const LAG_MS: u64 = 10_000;

/// What has been written to one file.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Written {
    pub bytes: u64,
    /// The earliest and the latest time in it. Version 0.4.0 did not note them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub span_ms: Option<(u64, u64)>,
}

/// What a cursor's file holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub read: Cursor,
    /// Names the file that is being written.
    pub hour_ms: u64,
    #[serde(flatten)]
    pub written: Written,
    /// That of the part's list. Version 0.4.0 had none, and its cursors give 0.
    #[serde(default)]
    pub edition: u64,
}

/// A part's finished files, with those of all parts of another count that ran before it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct List {
    pub edition: u64,
    /// By name, without the extensions.
    pub files: BTreeMap<String, Written>,
    /// Files from before this time may be missing from it.
    pub unlisted_until_ms: u64,
}

/// One of the history's files, which may be missing.
pub struct Hour {
    pub stem: String,
    /// An operator may have decompressed it.
    pub path: PathBuf,
    pub begins_ms: u64,
    pub part: Option<Part>,
    /// None if no cursor or list names it.
    pub written: Option<Written>,
    /// Its part's cursor names it, or an earlier file.
    is_unfinished: bool,
}

pub struct Catalog {
    /// Oldest first.
    pub files: Vec<Hour>,
    pub cursors: BTreeMap<Part, Result<Progress>>,
    /// Files from before this time may be missing without a trace, since a list is missing or old.
    pub unlisted_until_ms: u64,
}

pub fn stem_of(part: Part, hour_ms: u64) -> String {
    let hour = jiff::Timestamp::from_millisecond(hour_ms as i64).unwrap_or_default().strftime(HOUR_NAME);
    format!("{hour}.{}", name_of(part))
}

pub fn path_of(folder: &Folder, stem: &str) -> PathBuf {
    folder.history().join(format!("{stem}.jsonl.zst"))
}

pub fn cursor_path(folder: &Folder, part: Part) -> PathBuf {
    folder.cursors().join(format!("{}.json.zst", name_of(part)))
}

pub fn list_path(folder: &Folder, part: Part) -> PathBuf {
    folder.cursors().join(format!("{}.files.json.zst", name_of(part)))
}

impl Hour {
    fn named(folder: &Folder, stem: &str) -> Option<Hour> {
        let (hour, part) = stem.split_once('.').unwrap_or((stem, ""));
        let begins = DateTime::strptime(HOUR_NAME, hour).ok()?.to_zoned(jiff::tz::TimeZone::UTC).ok()?;
        let (begins_ms, path) = (begins.timestamp().as_millisecond().try_into().ok()?, path_of(folder, stem));
        let path = Some(path.with_extension("")).filter(|plain| !path.exists() && plain.exists()).unwrap_or(path);
        Some(Hour { stem: stem.into(), path, begins_ms, part: part_named(part), written: None, is_unfinished: false })
    }

    pub fn is_compressed(&self) -> bool {
        self.path.extension().is_some_and(|extension| extension == "zst")
    }

    /// No row in it is as late.
    pub fn end_ms(&self) -> u64 {
        self.written.and_then(|it| it.span_ms).map_or(0, |(_, last)| last + 1).max(self.begins_ms + HOUR_MS)
    }

    /// The times of its rows. Without a note of them, its hour is by a clock that may have been hours slow.
    pub fn span_ms(&self) -> (u64, u64) {
        self.written.and_then(|it| it.span_ms).unwrap_or((0, self.begins_ms + 24 * HOUR_MS))
    }

    /// Whether an archiver in so many parts may be writing it.
    pub fn is_open_for(&self, parts: u16) -> bool {
        self.is_unfinished && self.part.is_some_and(|part| part.count == parts)
    }

    /// It is later than its part's cursor, so its rows will be read again.
    pub fn is_past_its_cursor(&self) -> bool {
        self.is_unfinished && self.written.is_none()
    }
}

impl Catalog {
    /// It is safe while an archiver writes, since each file is read before those that are written earlier.
    pub fn read(folder: &Folder) -> Result<Catalog> {
        let names = names_in(&folder.cursors())?;
        let parts = |suffix: &'static str| names.iter().filter_map(move |name| part_named(name.strip_suffix(suffix)?));
        let read_cursor = |part| (part, read_json::<Progress>(&cursor_path(folder, part)));
        let cursors = BTreeMap::from_iter(parts(".json.zst").map(read_cursor));
        let read_list = |part| Some((part, read_json::<List>(&list_path(folder, part)).ok()?));
        let lists = BTreeMap::from_iter(parts(".files.json.zst").chain(cursors.keys().copied()).filter_map(read_list));

        let mut catalog = Catalog { files: Vec::new(), cursors, unlisted_until_ms: 0 };
        let mut unlisted_until_ms = lists.values().map(|list| list.unlisted_until_ms).max().unwrap_or(0);
        let mut promised = Vec::from_iter(lists.values().flat_map(|list| list.files.clone()));
        for (part, progress) in catalog.sound_cursors() {
            if lists.get(&part).map_or(0, |list| list.edition) < progress.edition {
                let latest_ms = progress.read.within(part.slots()).iter().map(|(_, mark)| mark.unix_ms).max();
                unlisted_until_ms = unlisted_until_ms.max(latest_ms.unwrap_or(0));
            }
            promised.push((stem_of(part, progress.hour_ms), progress.written));
        }
        promised.sort_by_key(|(_, written)| written.bytes);
        let stem = |name: String| Some(name.strip_suffix(".zst").unwrap_or(&name).strip_suffix(".jsonl")?.to_owned());
        let present = names_in(&folder.history())?.into_iter().filter_map(stem).map(|stem| (stem, None));
        let mut files = BTreeMap::from_iter(present);
        files.extend(promised.into_iter().map(|(stem, written)| (stem, Some(written))));
        for (stem, written) in files {
            let Some(hour) = Hour::named(folder, &stem) else { continue };
            let cursor = hour.part.and_then(|part| catalog.cursors.get(&part)?.as_ref().ok());
            let is_unfinished = cursor.is_some_and(|cursor| cursor.hour_ms <= hour.begins_ms);
            catalog.files.push(Hour { written, is_unfinished, ..hour });
        }
        Ok(Catalog { unlisted_until_ms, ..catalog })
    }

    pub fn sound_cursors(&self) -> impl Iterator<Item = (Part, &Progress)> {
        self.cursors.iter().filter_map(|(part, progress)| Some((*part, progress.as_ref().ok()?)))
    }

    /// Each range of slots, with the time before which all its rows have been copied.
    pub fn copied_until(&self) -> Vec<(Slots, u64)> {
        let mut copied = Cursor::default();
        for (part, progress) in self.sound_cursors() {
            for (slots, unix_ms) in progress.times(part) {
                copied.advance(slots, Mark { revision: 0, unix_ms });
            }
        }
        copied.within(ALL_SLOTS).into_iter().map(|(slots, mark)| (slots, mark.unix_ms)).collect()
    }

    /// The time that every range should have reached, to judge by the part that is furthest.
    pub fn expected_ms(&self) -> u64 {
        let expected = |(part, progress): (Part, &Progress)| {
            let mut times = Vec::from_iter(progress.times(part).into_iter().map(|(_, unix_ms)| unix_ms));
            times.sort_unstable();
            times[(times.len() - 1) / 2].saturating_sub(if progress.edition == 0 { HOUR_MS } else { LAG_MS })
        };
        self.sound_cursors().map(expected).max().unwrap_or(0)
    }
}

impl Progress {
    /// In version 0.4.0 a quiet shard gave the time of its last change, so the part's latest time stands for all its shards.
    fn times(&self, part: Part) -> Vec<(Slots, u64)> {
        let marks = self.read.within(part.slots());
        let least_ms = marks.iter().map(|(_, mark)| mark.unix_ms).max().filter(|_| self.edition == 0).unwrap_or(0);
        let time_of = |mark: Mark| if mark.unix_ms == 0 { 0 } else { mark.unix_ms.max(least_ms) };
        marks.into_iter().map(|(slots, mark)| (slots, time_of(mark))).collect()
    }
}
