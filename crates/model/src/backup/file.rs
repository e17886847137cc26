//! A backup on disk: JSON Lines, from a header to a summary with a checksum of all that came before it.

use super::checks::{check_counters, check_delivery, check_receipt};
use crate::backup::{self, Body, LetterId, Page};
use crate::deliveries::Delivery;
use crate::json::{VECTOR_KEY, escape_vector_keys};
use crate::messages::check_stored_id;
use crate::tokens::TokenRecord;
use crate::{Error, Name, Packed, Set, check_id};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Write};
use xxhash_rust::xxh3::Xxh3;

pub const FORMAT: u32 = 8;
/// 0.1.0 wrote it.
pub(super) const OLDEST_FORMAT: u32 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Header {
    pub format: u32,
    pub unix_ms: i64,
    pub revoked_tokens: Vec<u64>,
    #[serde(default)]
    pub tokens: Vec<TokenRecord>,
    /// The fingerprint of the token that took the backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub taken_with: Option<u64>,
    /// Names the cluster's credentials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signer: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended_creators: Vec<Name>,
    /// As in `TokenRequest::RestoreWards`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub wards: Vec<(u64, Vec<u64>)>,
    /// The time before which some shard's history may lack rows. Since format 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_since_ms: Option<u64>,
    /// The id of the world that it is of. Version 0.4.0 did not write it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub world: Option<u32>,
}

/// Whether it looks like a backup of any format, whole or not.
pub fn begins_a_backup(input: impl io::Read) -> io::Result<bool> {
    let mut start = Vec::new();
    io::Read::read_to_end(&mut input.take(64), &mut start)?;
    Ok(String::from_utf8_lossy(&start).contains(r#""lanternfall_backup""#))
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    LanternfallBackup(Header),
    /// The highest of any shard's.
    Counters {
        clock_ms: u64,
        revision: u64,
    },
    Script(backup::Script),
    Object {
        id: Name,
        contents: backup::Object,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        plans: Option<backup::Plans>,
    },
    Store {
        object: Name,
        part: backup::StorePart,
    },
    Delivery {
        object: Name,
        delivery: Delivery,
    },
    Key(backup::Key),
    Letter(backup::Letter),
    /// Only in format 2, and read as a `Letter`.
    Send {
        from: Name,
        from_creator: Name,
        number: u64,
        to: Name,
        name: Name,
        args: Packed,
    },
    Answer(backup::Answer),
    Transfer(backup::Transfer),
    Source(backup::Source),
    Handler {
        object: Name,
        code: u128,
        #[serde(with = "hex")]
        frame: Vec<u8>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        caller: Option<LetterId>,
    },
    End {
        summary: Summary,
        checksum: String,
    },
}

/// A record that a restore cannot take.
#[derive(Debug, Serialize)]
pub struct SetAside {
    pub what: String,
    pub why: String,
    /// As JSON.
    pub record: String,
}

impl SetAside {
    pub(super) fn of(what: String, why: &str, record: &impl Serialize) -> SetAside {
        SetAside { what, why: why.into(), record: serde_json::to_string(record).expect("it was read from JSON") }
    }
}

impl Line {
    /// As much of the line as a restore can take, and why that is not all.
    pub(super) fn sifted(mut self) -> (Option<Line>, Result<(), Error>) {
        let checked = match &self {
            &Line::Counters { clock_ms, revision } => check_counters(clock_ms, revision),
            Line::Object { id, contents, .. } => check_stored_id(id).and(contents.check()),
            Line::Store { object, part } => check_stored_id(object).and(part.check()),
            Line::Delivery { object, delivery } => check_id(object).and(check_delivery(delivery)),
            Line::Key(key) => key.check(),
            Line::Letter(letter) => letter.check(),
            Line::Answer(answer) => check_receipt(&answer.outcome),
            Line::Transfer(transfer) => transfer.check(),
            Line::Handler { object, .. } => check_id(object),
            Line::LanternfallBackup(_) | Line::Script(_) | Line::Source(_) | Line::Send { .. } | Line::End { .. } => {
                Ok(())
            }
        };
        if checked.is_err() {
            return (None, checked);
        }
        let mut fault = Ok(());
        if let Line::Object { plans: Some(plans), .. } = &mut self {
            plans.timers.retain(|timer| timer.check().map_err(|error| fault = Err(error)).is_ok());
            plans.watches.retain(|watch| watch.check().map_err(|error| fault = Err(error)).is_ok());
        }
        (Some(self), fault)
    }

    /// Whose record it is.
    pub(super) fn object(&self) -> Option<&Name> {
        match self {
            Line::Object { id, .. } | Line::Transfer(backup::Transfer { id, .. }) => Some(id),
            Line::Store { object, .. } | Line::Delivery { object, .. } | Line::Handler { object, .. } => Some(object),
            Line::Letter(letter) => Some(&letter.from),
            _ => None,
        }
    }

    fn upgraded(self) -> Line {
        let Line::Send { from, from_creator, number, to, name, args } = self else { return self };
        let (id, body) = (LetterId { session: 0, number }, Body::Send { name, args });
        Line::Letter(backup::Letter {
            id,
            from,
            from_creator,
            depth: 0,
            callers: None,
            to,
            body,
            key: None,
            is_key_new: false,
            serial: None,
        })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    pub objects: u64,
    pub scripts: u64,
    pub keys: u64,
    pub store_entries: u64,
    pub undelivered_sends: u64,
    pub unanswered_writes_and_calls: u64,
    /// Sends, timers and watches.
    pub failed_and_retried: u64,
    pub suspended_handlers: u64,
    pub transfers: u64,
    /// Each kind's total.
    pub items: BTreeMap<String, u128>,
    /// From the first freeze to the last capture.
    pub trades_paused_ms: u64,
    /// Only a file of format 2 can lack any.
    #[serde(skip_serializing)]
    pub suspended_handlers_left_out: u64,
}

impl Summary {
    fn add(&mut self, part: Summary) {
        self.objects += part.objects;
        self.scripts += part.scripts;
        self.keys += part.keys;
        self.store_entries += part.store_entries;
        self.undelivered_sends += part.undelivered_sends;
        self.unanswered_writes_and_calls += part.unanswered_writes_and_calls;
        self.failed_and_retried += part.failed_and_retried;
        self.suspended_handlers += part.suspended_handlers;
        self.transfers += part.transfers;
        part.items.iter().for_each(|(item, count)| self.count_item(item, *count));
    }

    fn count_item(&mut self, item: &str, count: u128) {
        match self.items.get_mut(item) {
            Some(total) => *total += count,
            None => _ = self.items.insert(item.into(), count),
        }
    }

    fn count(&mut self, line: &Line) {
        match line {
            Line::Script(_) => self.scripts += 1,
            Line::Delivery { .. } => self.failed_and_retried += 1,
            Line::Key(_) => self.keys += 1,
            Line::Store { part, .. } => self.store_entries += part.entries.len() as u64,
            Line::Letter(backup::Letter { body: Body::Send { .. }, .. }) | Line::Send { .. } => {
                self.undelivered_sends += 1
            }
            Line::Letter(_) => self.unanswered_writes_and_calls += 1,
            Line::Transfer(_) => self.transfers += 1,
            Line::Handler { .. } => self.suspended_handlers += 1,
            Line::Object { contents, .. } => {
                self.objects += 1;
                for (item, count) in contents.items.iter() {
                    self.count_item(&String::from_utf8_lossy(crate::items::kind_of(item)), count.into());
                }
            }
            Line::LanternfallBackup(_)
            | Line::Counters { .. }
            | Line::Answer(_)
            | Line::Source(_)
            | Line::End { .. } => {}
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Summary { objects, scripts, keys, transfers, suspended_handlers: handlers, .. } = self;
        let messages = self.undelivered_sends + self.unanswered_writes_and_calls + self.failed_and_retried;
        write!(f, "{objects} objects, {scripts} scripts, {keys} keys, {transfers} rows of history, ")?;
        if let entries @ 1.. = self.store_entries {
            write!(f, "{entries} entries of stores, ")?;
        }
        write!(f, "{messages} messages and {handlers} suspended handlers")
    }
}

/// A page's lines. Making them is most of a backup's work, and any thread may do it.
#[derive(Default)]
pub struct PageText {
    text: Vec<u8>,
    /// Where each line ends, with its line feed.
    ends: Vec<usize>,
    summary: Summary,
    /// Only the writer knows which of these the file has already.
    sources: Vec<backup::Source>,
    clock_ms: u64,
    revision: u64,
}

/// The page must have been settled. Each handler comes after its source.
pub fn lines_of(page: Page) -> impl Iterator<Item = Line> {
    // With no `..`, a new kind of record cannot be forgotten here.
    #[rustfmt::skip]
    let Page {
        scripts, rows, keys, letters, answers, transfers, handlers, sources, stores, deliveries, clock_ms: _,
        revision: _, unix_ms: _, is_first: _, next: _, bytes: _,
    } = page;
    let object = |backup::Row { id, object, plans, .. }| Line::Object { id, contents: object, plans };
    let handler = |backup::Handler { object, code, frame, caller }| Line::Handler { object, code, frame, caller };
    (scripts.into_iter().map(Line::Script))
        .chain(rows.into_iter().map(object))
        .chain(stores.into_iter().map(|(object, part)| Line::Store { object, part }))
        .chain(deliveries.into_iter().map(|(object, delivery)| Line::Delivery { object, delivery }))
        .chain(keys.into_iter().map(Line::Key))
        .chain(letters.into_iter().map(Line::Letter))
        .chain(answers.into_iter().map(Line::Answer))
        .chain(transfers.into_iter().map(Line::Transfer))
        .chain(sources.into_iter().map(Line::Source))
        .chain(handlers.into_iter().map(handler))
}

impl PageText {
    /// The page must have been settled.
    pub fn of(page: Page) -> PageText {
        let mut text = PageText { clock_ms: page.clock_ms, revision: page.revision, ..PageText::default() };
        lines_of(page).for_each(|line| text.push(line));
        text
    }

    /// A source or a shard's counters are left to the writer.
    pub fn push(&mut self, line: Line) {
        match line {
            Line::Source(source) => self.sources.push(source),
            Line::Counters { clock_ms, revision } => {
                self.clock_ms = self.clock_ms.max(clock_ms);
                self.revision = self.revision.max(revision);
            }
            line => self.put(&line),
        }
    }

    fn put(&mut self, line: &Line) {
        self.summary.count(line);
        serde_json::to_writer(&mut self.text, line).expect("every record has a JSON form");
        self.text.push(b'\n');
        self.ends.push(self.text.len());
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    pub fn objects_and_scripts(&self) -> u64 {
        self.summary.objects + self.summary.scripts
    }
}

pub struct Writer<W> {
    output: W,
    hash: Xxh3,
    /// The code that has been written.
    sources: Set<u128>,
    clock_ms: u64,
    revision: u64,
    pub summary: Summary,
}

impl<W: Write> Writer<W> {
    /// A header that names no format gets the newest.
    pub fn begin(output: W, header: Header) -> io::Result<Writer<W>> {
        let (sources, summary) = Default::default();
        let mut writer = Writer { output, hash: Xxh3::new(), sources, clock_ms: 0, revision: 0, summary };
        let format = if header.format == 0 { FORMAT } else { header.format };
        writer.write(Line::LanternfallBackup(Header { format, ..header }))?;
        Ok(writer)
    }

    fn write(&mut self, line: Line) -> io::Result<()> {
        let mut page = PageText::default();
        page.put(&line);
        self.write_text(page)
    }

    pub fn write_text(&mut self, mut page: PageText) -> io::Result<()> {
        page.sources.retain(|source| self.sources.insert(source.hash));
        page.sources.into_iter().try_for_each(|source| self.write(Line::Source(source)))?;
        (self.clock_ms, self.revision) = (self.clock_ms.max(page.clock_ms), self.revision.max(page.revision));
        self.summary.add(page.summary);
        for (start, end) in [&0].into_iter().chain(&page.ends).zip(&page.ends) {
            self.hash.update(&page.text[*start..end - 1]);
        }
        self.output.write_all(&page.text)
    }

    /// The page must have been settled.
    pub fn write_page(&mut self, page: Page) -> io::Result<()> {
        self.write_text(PageText::of(page))
    }

    pub fn finish(mut self) -> io::Result<(W, Summary)> {
        self.write(Line::Counters { clock_ms: self.clock_ms, revision: self.revision })?;
        self.write(Line::End { summary: self.summary.clone(), checksum: format!("{:016x}", self.hash.digest()) })?;
        self.output.flush()?;
        Ok((self.output, self.summary))
    }
}

pub(super) fn parse(text: &str, format: u32) -> serde_json::Result<Line> {
    // The oldest format had no vectors, so what looks like one is a plain table.
    let line = match format == OLDEST_FORMAT && text.contains(VECTOR_KEY) {
        true => serde_json::from_str(&escape_vector_keys(text)?),
        false => serde_json::from_str(text),
    };
    line.map(Line::upgraded)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Items;

    #[test]
    fn a_table_from_before_vectors_stays_a_table() {
        let state = r#"{"a": {"$vector": [1, 2]}, "b": [{"$$vector": 1}]}"#;
        let contents =
            format!(r#"{{"creator": "alice", "script": null, "state": {state}, "items": {{}}, "version": 1}}"#);
        let line = parse(&format!(r#"{{"object": {{"id": "a", "contents": {contents}}}}}"#), OLDEST_FORMAT);
        let Ok(Line::Object { contents, .. }) = line else { panic!("it is an object") };
        assert_eq!(contents.state.to_json(), serde_json::json!({"a": {"$$vector": [1, 2]}, "b": [{"$$$vector": 1}]}));
    }

    #[test]
    fn a_line_from_before_vectors_that_mentions_one_keeps_its_long_hash() {
        let line = format!(r#"{{"source": {{"hash": {}, "name": "a", "text": "-- $vector"}}}}"#, u128::MAX);
        assert!(matches!(parse(&line, OLDEST_FORMAT), Ok(Line::Source(source)) if source.hash == u128::MAX));
    }

    #[test]
    fn no_change_to_a_byte_before_the_end_line_goes_unnoticed() {
        let header = Header { unix_ms: 1, revoked_tokens: vec![2], ..Header::default() };
        let mut writer = Writer::begin(Vec::new(), header).unwrap();
        let (state, items) = (Packed::map([("n", Packed::number(1.5))]), Items::of([("coins", 7)]));
        let contents = backup::Object {
            sensors: Vec::new(),
            stay: None,
            creator: "alice".into(),
            script: None,
            state,
            items,
            version: 3,
            state_version: None,
            life: None,
        };
        writer.write(Line::Object { id: "a:b".into(), contents, plans: None }).unwrap();
        let (sound, _) = writer.finish().unwrap();
        let is_taken = |bytes: &[u8]| backup::Restore::read(io::Cursor::new(bytes)).is_ok();
        assert!(is_taken(&sound));
        for at in 0..sound.trim_ascii_end().iter().rposition(|byte| *byte == b'\n').unwrap() {
            assert!(!is_taken(&sound[..at]), "cut at {at}");
            for bit in 0..8 {
                let mut bytes = sound.clone();
                bytes[at] ^= 1 << bit;
                assert!(!is_taken(&bytes), "bit {bit} of byte {at}");
            }
        }
    }
}
