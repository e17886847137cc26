//! Writes the history's files: one for each part and each hour of writing.
//!
//! Rows are appended and synced, and then the cursor is replaced. It names the file and its length, so whatever a killed
//! archiver has written past that does not count, and is cut off before the same rows come again.

use super::catalog::{Catalog, HOUR_MS, Hour, List, Progress, Written, cursor_path, list_path, path_of, stem_of};
use super::folder::{Folder, compressed, read_json, unless_absent, write_json};
use crate::everyday::backup::clocks;
use crate::terminal::{time, warn};
use anyhow::{Context, Result, bail, ensure};
use lanternfall_model::archive::{Cursor, Part, Row, Slots};
use lanternfall_model::items::SUPPLY;
use lanternfall_model::{Code, Items, Name, Packed};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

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
    fn span_ms(&self) -> (u64, u64) {
        match self {
            Record::Row(row) => (row.unix_ms, row.unix_ms),
            Record::Gap(gap) => (gap.from_ms, gap.to_ms),
        }
    }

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

/// One part's end of the history.
#[derive(Clone)]
pub struct Appender {
    folder: Folder,
    part: Part,
    saved: Progress,
    list: Arc<List>,
    /// As in `Label::reader`.
    pub reader: u64,
}

impl Appender {
    /// It goes on from where any earlier parts have left its slots, and answers for their files from now on.
    pub fn open(folder: &Folder, part: Part) -> Result<Appender> {
        let (label, Catalog { files, cursors, unlisted_until_ms }) = (folder.label()?, Catalog::read(folder)?);
        let cursors: Vec<_> = cursors.into_iter().map(|(part, it)| Ok((part, it?))).collect::<Result<_>>()?;
        let own = cursors.iter().find(|(other, _)| *other == part).map(|(_, progress)| progress.clone());
        let is_ahead = |file: &&Hour| {
            file.part == Some(part) && file.path.exists() && own.as_ref().is_none_or(|it| file.begins_ms > it.hour_ms)
        };
        if let Some(file) = files.iter().find(is_ahead) {
            let [cursor, file] = [&cursor_path(folder, part), &file.path].map(|path| path.display().to_string());
            bail!(Code::Invalid.because(format!("{cursor} is missing, or older than {file}")));
        }
        let mut saved = own.unwrap_or_default();
        cursors.iter().for_each(|(_, other)| saved.read.merge(&other.read, part.slots()));

        let is_finished = |file: &Hour| match file.part {
            Some(other) if other == part => file.begins_ms < saved.hour_ms,
            other => other.is_none_or(|other| other.count != part.count) && !file.is_past_its_cursor(),
        };
        let entry = |file: Hour| {
            let found = || Some(Written { bytes: file.path.metadata().ok()?.len(), span_ms: None });
            let written = file.written.or_else(|| found().filter(|_| file.is_compressed()))?;
            (written.bytes > 0 && file.end_ms() > label.pruned_until_ms).then_some((file.stem, written))
        };
        let files = files.into_iter().filter(is_finished).filter_map(entry).collect();
        let list = Arc::new(List { edition: saved.edition, files, unlisted_until_ms });
        let mut appender = Appender { folder: folder.clone(), part, saved, list, reader: label.reader() };
        let is_saved = |it: List| it.edition == appender.list.edition && it.files == appender.list.files;
        if !read_json(&list_path(folder, part)).is_ok_and(is_saved) {
            appender.save_list()?;
        }
        appender.fit_the_file(label.pruned_until_ms).map(|()| appender)
    }

    pub fn cursor(&self) -> &Cursor {
        &self.saved.read
    }

    fn path(&self) -> PathBuf {
        path_of(&self.folder, &stem_of(self.part, self.saved.hour_ms))
    }

    /// Cuts off what does not count. A file that has lost rows is left as it is, so that it can be put back.
    fn fit_the_file(&mut self, pruned_until_ms: u64) -> Result<()> {
        let (path, bytes) = (self.path(), self.saved.written.bytes);
        let unwritable = || format!("cannot write {}", path.display());
        let found = unless_absent(path.metadata().map(|it| it.len())).with_context(unwritable)?;
        if found > bytes {
            let file = File::options().write(true).open(&path).with_context(unwritable)?;
            file.set_len(bytes).and_then(|()| file.sync_all()).with_context(unwritable)?;
        } else if found < bytes {
            if self.saved.hour_ms >= pruned_until_ms {
                let path = path.display();
                warn(format_args!("warning: {path} has only {found} of {bytes} bytes, so the history has a gap"));
            }
            self.begin_file(self.saved.hour_ms + HOUR_MS)?;
        }
        Ok(())
    }

    /// Saves the records together with the cursor that they lead to. After a failure, it must be opened again.
    pub fn append(&mut self, records: Vec<Record>, read: Cursor) -> Result<()> {
        self.reader = self.folder.label()?.reader();
        // A file that was named for the future would stay open until then, so that takes two clocks.
        let clusters_ms = read.within(self.part.slots()).iter().map(|(_, mark)| mark.unix_ms).max().unwrap_or(0);
        let hour_ms = clusters_ms.min(clocks::own_ms()) / HOUR_MS * HOUR_MS;
        if hour_ms > self.saved.hour_ms {
            self.begin_file(hour_ms)?;
        }
        let Written { bytes, span_ms } = self.saved.written;
        let spans = records.iter().map(Record::span_ms).chain(span_ms);
        let is_known = bytes == 0 || span_ms.is_some();
        let span_ms = spans.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1))).filter(|_| is_known);
        let mut text = Vec::new();
        records.into_iter().try_for_each(|record| record.put(&mut text))?;
        let frame = compressed(&text)?;
        if !frame.is_empty() {
            self.write_at_end(&frame).with_context(|| format!("cannot write {}", self.path().display()))?;
        }
        self.save(read, self.saved.hour_ms, Written { bytes: bytes + frame.len() as u64, span_ms })
    }

    fn begin_file(&mut self, hour_ms: u64) -> Result<()> {
        let Progress { hour_ms: last_ms, written, .. } = self.saved;
        if written.bytes > 0 {
            let (pruned_until_ms, files) =
                (self.folder.label()?.pruned_until_ms, &mut Arc::make_mut(&mut self.list).files);
            let is_pruned = |stem: &str, written: &Written| {
                written.span_ms.is_some_and(|(_, last)| last < pruned_until_ms) && !path_of(&self.folder, stem).exists()
            };
            files.retain(|stem, written| !is_pruned(stem, written));
            files.insert(stem_of(self.part, last_ms), written);
            self.save_list()?;
        }
        self.save(self.saved.read.clone(), hour_ms, Written::default())
    }

    fn write_at_end(&self, frame: &[u8]) -> Result<()> {
        let bytes = self.saved.written.bytes;
        let file = File::options().write(true).create(bytes == 0).truncate(false).mode(0o600).open(self.path())?;
        ensure!(file.metadata()?.len() >= bytes, "it has been cut short");
        file.write_all_at(frame, bytes).and_then(|()| file.sync_data())?;
        if bytes == 0 {
            File::open(self.folder.history())?.sync_all()?;
        }
        Ok(())
    }

    fn save_list(&mut self) -> Result<()> {
        Arc::make_mut(&mut self.list).edition += 1;
        write_json(&list_path(&self.folder, self.part), &*self.list)
    }

    fn save(&mut self, read: Cursor, hour_ms: u64, written: Written) -> Result<()> {
        let progress = Progress { read, hour_ms, written, edition: self.list.edition };
        write_json(&cursor_path(&self.folder, self.part), &progress).map(|()| self.saved = progress)
    }
}
