//! `lanternfall export`: prints a backup's objects and the entries of their stores.

use super::saved::Saved;
use crate::everyday::Common;
use crate::everyday::archive::moment;
use crate::terminal::{is_output_lost, json, say};
use anyhow::{Result, bail};
use lanternfall_model::backup::{Object, StorePart};
use lanternfall_model::items::is_named_by;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Name, Packed, Set, region_of};
use serde_json::{Value as Json, json};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Lines are printed in runs of about this size.
const PRINTED_BYTES: usize = 1 << 16;

#[derive(clap::Args)]
#[command(after_help = "It prints JSON Lines, and needs no cluster. Filters combine.
Example:\n  lanternfall export /backups/world --creator wren --script shop")]
pub struct Args {
    /// A file from `lanternfall backup`, - for standard input, or a folder from `lanternfall archive`
    #[arg(value_name = "FILE|DIR")]
    from: PathBuf,
    /// Take the archive's last backup that holds nothing later than this RFC 3339 time [default: its newest]
    #[arg(long, value_name = "TIME", value_parser = moment)]
    at: Option<u64>,
    /// Only this creator's objects, and their stores
    #[arg(long, value_name = "NAME")]
    creator: Option<Name>,
    /// Only the objects that run this script, and their stores
    #[arg(long, value_name = "NAME")]
    script: Option<Name>,
    /// Only this region's objects, and their stores
    #[arg(long)]
    region: Option<Name>,
    /// Only the objects that hold this item, or a unique item of this kind
    #[arg(long)]
    item: Option<String>,
    /// Only the lines that have this whole name in an id, a key or a string
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    mentions: Option<String>,
}

/// As `GET` shows it to an operator, but with no age.
pub fn line_of_object(id: Name, Object { creator, script, state, items, version, .. }: Object) -> Json {
    let state = Packed::EMPTY_MAP.patched(&state);
    let mut line = json!(ObjectView { id, script, creator, state, items, version, age_ms: 0 });
    line.as_object_mut().expect("a view is a JSON object").remove("age_ms");
    line
}

pub fn lines_of_store(id: &Name, StorePart { store, entries }: StorePart) -> impl Iterator<Item = Json> {
    entries.into_iter().map(move |(key, value)| json!({ "id": id, "store": store, "key": key, "value": value }))
}

/// Whether the name is there, and is no part of a longer name. A dot joins two names only if a letter or a digit is past it.
fn has_whole(text: &str, name: &str) -> bool {
    fn goes_on(mut beyond: impl Iterator<Item = char>) -> bool {
        match beyond.next() {
            Some('.') => beyond.next().is_some_and(char::is_alphanumeric),
            next => next.is_some_and(|next| next.is_alphanumeric() || "_-".contains(next)),
        }
    }
    let is_whole =
        |(at, _): (usize, &str)| !goes_on(text[..at].chars().rev()) && !goes_on(text[at + name.len()..].chars());
    text.match_indices(name).any(is_whole)
}

/// The names of a line's own fields do not count.
pub fn mentions(line: &Json, name: &str) -> bool {
    fn is_in(value: &Json, name: &str) -> bool {
        match value {
            Json::String(text) => has_whole(text, name),
            Json::Array(values) => values.iter().any(|value| is_in(value, name)),
            Json::Object(fields) => fields.iter().any(|(key, value)| has_whole(key, name) || is_in(value, name)),
            Json::Null | Json::Bool(_) | Json::Number(_) => false,
        }
    }
    line.as_object().is_some_and(|fields| fields.values().any(|value| is_in(value, name)))
}

impl Args {
    fn has_region_of(&self, id: &str) -> bool {
        self.region.as_ref().is_none_or(|region| region_of(id) == region.as_str())
    }

    fn selects(&self, id: &Name, object: &Object) -> bool {
        let holds =
            |item: &String| object.items.iter().any(|(name, _)| is_named_by(&String::from_utf8_lossy(name), item));
        self.has_region_of(id)
            && self.creator.as_ref().is_none_or(|creator| *creator == object.creator)
            && (self.script.is_none() || self.script == object.script)
            && self.item.as_ref().is_none_or(holds)
    }

    fn text_of(&self, line: Json) -> Option<String> {
        self.mentions.as_ref().is_none_or(|name| mentions(&line, name)).then(|| json(&line))
    }
}

/// Standard output is written at each line's end, which costs more than making the line.
#[derive(Default)]
struct Printer(String);

impl Printer {
    /// Says whether anyone still reads.
    fn print(&mut self, line: Option<String>) -> bool {
        line.into_iter().for_each(|line| self.0.extend([&line, "\n"]));
        if self.0.len() > PRINTED_BYTES {
            self.flush();
        }
        !is_output_lost()
    }

    fn flush(&mut self) {
        std::mem::take(&mut self.0).strip_suffix('\n').into_iter().for_each(say);
    }
}

pub async fn run(args: Args, _: &Common) -> Result<()> {
    let (mut saved, mut printer) = (Saved::open(&args.from, args.at)?, Printer::default());
    // A store's lines name only its object, so these filters need the ids.
    let mut selected = (args.creator.is_some() || args.script.is_some()).then(Set::default);
    let [has_creator, has_script, has_region] = [(); 3].map(|()| AtomicBool::new(false));
    let pick = |id: Name, object: Object| {
        let note = |has: &AtomicBool, is_met: bool| is_met.then(|| has.store(true, Relaxed));
        note(&has_creator, args.creator.as_ref() == Some(&object.creator));
        note(&has_script, args.script.is_some() && args.script == object.script);
        note(&has_region, args.region.as_deref() == Some(region_of(&id)));
        args.selects(&id, &object).then(|| (id.clone(), args.text_of(line_of_object(id, object))))
    };
    saved.objects(pick, |(id, line)| {
        selected.iter_mut().for_each(|selected| _ = selected.insert(id.clone()));
        printer.print(line)
    })?;
    if args.item.is_none() {
        let pick =
            |id: Name, part| match args.has_region_of(&id) && selected.as_ref().is_none_or(|ids| ids.contains(&id)) {
                true => lines_of_store(&id, part).filter_map(|line| args.text_of(line)).collect(),
                false => Vec::new(),
            };
        saved.stores(pick, |line| printer.print(Some(line)))?;
    }
    printer.flush();
    saved.check_all_read()?;
    for (filter, name, has) in [
        ("creator", &args.creator, has_creator),
        ("script", &args.script, has_script),
        ("region", &args.region, has_region),
    ] {
        if let Some(name) = name.as_ref().filter(|_| !has.into_inner() && !is_output_lost()) {
            bail!(Code::NotFound.because(format!("no object of the backup has the {filter} {name}")));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_name_is_a_mention() {
        for text in ["ada", "ada:worn.hud", "post:ada", "Thanks, ada.", "adam and ada", "ada/sword#1", "«ada»"] {
            assert!(has_whole(text, "ada"), "{text}");
        }
        for text in ["adam", "canada", "ada-2", "ada_", "ada.b", "x.ada", "Ada", "adaé", ""] {
            assert!(!has_whole(text, "ada"), "{text}");
        }
        assert!(mentions(&json!({ "state": { "id": 1 } }), "id") && !mentions(&json!({ "id": "bo" }), "id"));
    }
}
