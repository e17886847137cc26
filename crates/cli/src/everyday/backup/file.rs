//! A backup on disk: JSON Lines, from a header to a summary with a checksum of all that came before it.

use anyhow::{Context, bail};
use lanternfall_model::backup::{self, Body, LetterId};
use lanternfall_model::deliveries::Delivery;
use lanternfall_model::{Name, Packed, tokens::TokenRecord};
use lanternfall_model::{VECTOR_KEY, escape_vector_keys};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::Xxh3;

pub const FORMAT: u32 = 4;
const OLDEST_FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    LanternfallBackup {
        format: u32,
        unix_ms: i64,
        revoked_tokens: Vec<u64>,
        #[serde(default)]
        tokens: Vec<TokenRecord>,
        /// The fingerprint of the token that took the backup.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        taken_with: Option<u64>,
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

impl Line {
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
    /// Each item's total.
    pub items: BTreeMap<String, u128>,
    /// From the first freeze to the last capture.
    pub trades_paused_ms: u64,
    /// Only a file of format 2 can lack any.
    #[serde(skip_serializing)]
    pub suspended_handlers_left_out: u64,
}

impl Summary {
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
                    *self.items.entry(String::from_utf8_lossy(item).into()).or_default() += u128::from(count);
                }
            }
            Line::LanternfallBackup { .. } | Line::Answer(_) | Line::Source(_) | Line::End { .. } => {}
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

/// Writes beside the file and renames at the end, so that a failed backup spares an earlier one.
pub struct Writer {
    path: PathBuf,
    /// Only its owner can read it, which private fields need.
    partial: BufWriter<NamedTempFile>,
    hash: Xxh3,
    pub summary: Summary,
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

impl Writer {
    pub fn create(path: &Path) -> anyhow::Result<Writer> {
        let partial = tempfile::Builder::new().suffix(".partial").tempfile_in(folder_of(path));
        let partial = BufWriter::new(partial.with_context(|| format!("cannot write {}", path.display()))?);
        Ok(Writer { path: path.into(), partial, hash: Xxh3::new(), summary: Summary::default() })
    }

    pub fn write(&mut self, line: &Line) -> anyhow::Result<()> {
        self.summary.count(line);
        let text = serde_json::to_string(line)?;
        self.hash.update(text.as_bytes());
        writeln!(self.partial, "{text}").with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn finish(mut self) -> anyhow::Result<Summary> {
        self.write(&Line::End { summary: self.summary.clone(), checksum: format!("{:016x}", self.hash.digest()) })?;
        let save = || -> std::io::Result<()> {
            let partial = self.partial.into_inner()?;
            partial.as_file().sync_all()?;
            partial.persist(&self.path)?;
            File::open(folder_of(&self.path))?.sync_all()
        };
        save().with_context(|| format!("cannot write {}", self.path.display()))?;
        Ok(self.summary)
    }
}

/// The oldest format had no vectors, so what looks like one is a plain table.
fn parse_without_vectors(text: &str) -> serde_json::Result<Line> {
    if !text.contains(VECTOR_KEY) {
        return serde_json::from_str(text);
    }
    let mut json = serde_json::from_str(text)?;
    escape_vector_keys(&mut json);
    serde_json::from_value(json)
}

/// The file's lines. The last is its `End`, or an error.
pub fn read(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Line>> + use<>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut texts = (1..).zip(BufReader::new(file).lines());
    let (mut hash, mut has_begun, mut has_ended, mut has_vectors) = (Xxh3::new(), false, false, true);
    let mut next = move || loop {
        let Some((number, text)) = texts.next() else {
            return if has_ended { Ok(None) } else { bail!("the backup is cut short: it has no end line") };
        };
        let text = text.with_context(|| format!("line {number} of the backup cannot be read"))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            continue;
        }
        let line = if has_vectors { serde_json::from_str(text) } else { parse_without_vectors(text) };
        match (&line, std::mem::replace(&mut has_begun, true)) {
            _ if has_ended => bail!("line {number} comes after the backup's end"),
            (Ok(Line::LanternfallBackup { format: format @ OLDEST_FORMAT..=FORMAT, .. }), false) => {
                has_vectors = *format > OLDEST_FORMAT;
            }
            (Ok(Line::LanternfallBackup { format, .. }), false) => {
                bail!("the backup has format {format}, and this version reads formats {OLDEST_FORMAT} to {FORMAT}")
            }
            (_, false) => bail!("the file is not one that `lanternfall backup` wrote"),
            (Ok(Line::End { checksum, .. }), _) if *checksum != format!("{:016x}", hash.digest()) => {
                bail!("the backup is damaged: its checksum does not match")
            }
            (line, _) => has_ended = matches!(line, Ok(Line::End { .. })),
        }
        hash.update(text.as_bytes());
        return line.map(Line::upgraded).map(Some).with_context(|| format!("line {number} of the backup is damaged"));
    };
    Ok(std::iter::from_fn(move || next().transpose()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::Items;

    #[test]
    fn a_table_from_before_vectors_stays_a_table() {
        let state = r#"{"a": {"$vector": [1, 2]}, "b": [{"$$vector": 1}]}"#;
        let contents =
            format!(r#"{{"creator": "alice", "script": null, "state": {state}, "items": {{}}, "version": 1}}"#);
        let line = parse_without_vectors(&format!(r#"{{"object": {{"id": "a", "contents": {contents}}}}}"#));
        let Ok(Line::Object { contents, .. }) = line else { panic!("it is an object") };
        assert_eq!(contents.state.to_json(), serde_json::json!({"a": {"$$vector": [1, 2]}, "b": [{"$$$vector": 1}]}));
    }

    #[test]
    fn no_change_to_a_byte_before_the_end_line_goes_unnoticed() {
        let file = NamedTempFile::new().unwrap();
        let mut writer = Writer::create(file.path()).unwrap();
        let (state, items) = (Packed::map([("n", Packed::number(1.5))]), Items::of([("coins", 7)]));
        let contents =
            backup::Object { creator: "alice".into(), script: None, state, items, version: 3, state_version: None };
        writer
            .write(&Line::LanternfallBackup {
                format: FORMAT,
                unix_ms: 1,
                revoked_tokens: vec![2],
                tokens: vec![],
                taken_with: None,
            })
            .unwrap();
        writer.write(&Line::Object { id: "a:b".into(), contents, plans: None }).unwrap();
        writer.finish().unwrap();
        let sound = std::fs::read(file.path()).unwrap();
        let is_taken = |bytes: &[u8]| {
            std::fs::write(file.path(), bytes).unwrap();
            read(file.path()).unwrap().all(|line| line.is_ok())
        };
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
