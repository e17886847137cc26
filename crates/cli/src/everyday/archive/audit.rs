//! `lanternfall audit`: searches an archive's history.
//!
//! Nearly all the time goes into passing over rows, so the text is searched for a name first, and only those lines are parsed.

use super::catalog::{Catalog, Hour};
use super::folder::Folder;
use super::frames::Frames;
use super::history::Gap;
use super::moment;
use super::sorting::Sorter;
use crate::everyday::Common;
use crate::everyday::backup::{clocks, progress};
use crate::terminal::{escaped, is_output_lost, say, time, warn};
use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use lanternfall_model::archive::{ALL_SLOTS, Part};
use lanternfall_model::items::is_named_by;
use lanternfall_model::{Code, slot_of};
use memchr::memmem::Finder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read};
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const BLOCK_BYTES: u64 = 256 << 10;
/// Far more than any row has.
const LINE_BYTES: u64 = 64 << 20;
/// For each of the two sorts.
const SORTED_BYTES: usize = 32 << 20;
const GAPS_NAMED: usize = 10;

#[derive(clap::Args)]
#[command(after_help = "It prints JSON Lines, and needs no cluster. The exit code is 1 if a row may be missing.
Example:\n  lanternfall audit /backups/world --item wren/sword --since 2027-01-03T00:00:00Z")]
pub struct Args {
    /// A folder that `lanternfall archive` has written
    dir: PathBuf,
    /// Only rows with this item. A kind takes in its unique items, and a unique item all the names that packing has given it
    #[arg(long, value_parser = first_name)]
    item: Option<String>,
    /// Only this object's side of its trades, and its mints and burns
    #[arg(long, value_name = "ID")]
    object: Option<String>,
    /// Only rows from this time on, in RFC 3339
    #[arg(long, value_name = "TIME", value_parser = moment)]
    since: Option<u64>,
    /// Only rows up to this time
    #[arg(long, value_name = "TIME", value_parser = moment)]
    until: Option<u64>,
}

/// Packing replaces what follows the dot in a serial.
fn first_name(item: &str) -> Result<String, std::convert::Infallible> {
    let cut = |(kind, serial): (&str, &str)| Some(format!("{kind}#{}", serial.split_once('.')?.0));
    Ok(item.split_once('#').and_then(cut).unwrap_or_else(|| item.into()))
}

/// What the filters need of a row.
#[derive(Deserialize)]
struct Fields {
    unix_ms: u64,
    id: String,
    version: u64,
    gave: BTreeMap<String, IgnoredAny>,
    got: BTreeMap<String, IgnoredAny>,
}

#[derive(Deserialize)]
struct GapLine {
    gap: Gap,
}

/// Sorts by object and version. `place` is its file and its offset, which keeps the order of one trade's legs.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Found {
    id: String,
    version: u64,
    place: (usize, usize),
    unix_ms: u64,
    text: String,
}

impl Found {
    fn bytes(&self) -> usize {
        size_of::<Found>() + self.id.len() + self.text.len()
    }
}

struct Search<'a> {
    args: &'a Args,
    /// Every row that matches has this.
    needle: Finder<'static>,
    rows: Mutex<Sorter<Found>>,
    gaps: Mutex<Vec<Gap>>,
    /// Whether any row has the object that is asked for, or else the item, at any time.
    has_met_name: AtomicBool,
    progress: ProgressBar,
}

impl Args {
    fn overlaps(&self, from_ms: u64, to_ms: u64) -> bool {
        self.since.is_none_or(|since| since <= to_ms) && self.until.is_none_or(|until| from_ms <= until)
    }

    fn has_item(&self, row: &Fields) -> bool {
        self.item.as_ref().is_none_or(|item| row.gave.keys().chain(row.got.keys()).any(|name| is_named_by(name, item)))
    }

    fn has_name(&self, row: &Fields) -> bool {
        self.object.as_ref().map_or_else(|| self.has_item(row), |id| *id == row.id)
    }

    fn may_be_hidden_by(&self, Gap { slots: (first, last), from_ms, to_ms }: Gap) -> bool {
        self.overlaps(from_ms, to_ms) && self.object.as_ref().is_none_or(|id| (first..=last).contains(&slot_of(id)))
    }
}

pub async fn run(args: Args, _: &Common) -> Result<()> {
    args.object.iter().try_for_each(|id| lanternfall_model::check_id(id))?;
    ensure!(args.overlaps(0, args.until.unwrap_or(u64::MAX)), "--since is later than --until");
    let folder = Folder::open(&args.dir)?;
    let catalog = Catalog::read(&folder)?;
    let saved = catalog.files.iter().filter(|it| !it.is_past_its_cursor() && it.written.is_none_or(|it| it.bytes > 0));
    let (files, skipped): (Vec<_>, Vec<_>) = saved.partition(|file| args.overlaps(file.span_ms().0, file.span_ms().1));
    let needle = match (&args.object, &args.item) {
        (Some(name), _) | (None, Some(name)) => format!("\"{name}"),
        (None, None) => "\"unix_ms\"".into(),
    };
    let bytes = files.iter().filter_map(|file| file.path.metadata().ok()).map(|it| it.len()).sum();
    let (needle, rows) = (Finder::new(&needle).into_owned(), Mutex::new(Sorter::within(SORTED_BYTES)));
    let (gaps, has_met_name) = Default::default();
    let search = Search { args: &args, needle, rows, gaps, has_met_name, progress: progress(bytes) };
    let read: Vec<_> = files.par_iter().enumerate().map(|(at, file)| search.read(at, file)).collect::<Result<_>>()?;
    search.progress.finish_and_clear();
    let is_sound = |row: &Found| read[row.place.0].as_ref().is_none_or(|flaw| (row.place.1 as u64) < flaw.sound_bytes);
    print_by_time(search.rows.into_inner().expect("no thread has panicked"), is_sound)?;

    // It is read last, since an archiver may have pruned meanwhile.
    let pruned_until_ms = folder.label()?.pruned_until_ms;
    let mut causes = Vec::new();
    for (file, flaw) in files.iter().zip(read).filter(|(file, _)| file.end_ms() > pruned_until_ms) {
        let (slots, (from_ms, to_ms)) = (file.part.map_or(ALL_SLOTS, Part::slots), file.span_ms());
        let flaw = flaw.filter(|_| args.may_be_hidden_by(Gap { slots, from_ms, to_ms }));
        causes.extend(flaw.map(|flaw| format!("{} {}", file.path.display(), flaw.what)));
    }
    causes.extend(catalog.cursors.values().filter_map(|cursor| Some(format!("{:#}", cursor.as_ref().err()?))));
    if pruned_until_ms < catalog.unlisted_until_ms && args.overlaps(0, catalog.unlisted_until_ms) {
        causes.push(format!("a list of files in {} is missing or old", folder.cursors().display()));
    }
    causes.extend(uncopied(&catalog, &args));
    let mut gaps = search.gaps.into_inner().expect("no thread has panicked");
    gaps.sort_by_key(|gap| (gap.from_ms, gap.slots));
    causes.extend(gaps.iter().map(Gap::to_string));
    if let Some(more @ 1..) = causes.len().checked_sub(GAPS_NAMED) {
        causes.splice(GAPS_NAMED.., [format!("it has {more} more gaps")]);
    }
    if args.since.unwrap_or(0) < pruned_until_ms {
        let pruned = format!("the history before {} has been pruned", time(pruned_until_ms));
        // Every old archive has been, so that is a failure only if the question reaches back there.
        let is_asked_for = args.since.is_some() || args.until.is_some_and(|until| until < pruned_until_ms);
        if is_asked_for { causes.push(pruned) } else { warn(pruned) }
    }
    ensure!(causes.is_empty(), Code::Partial.because(format!("rows may be missing: {}", causes.join("; "))));
    if let Some(name) = args.object.as_ref().or(args.item.as_ref()).filter(|_| skipped.is_empty()) {
        ensure!(search.has_met_name.into_inner(), Code::NotFound.because(format!("no row of the history has {name}")));
    }
    Ok(())
}

/// Says which slots have not been copied as far as the question reaches. Without `--until`, that is as far as the others have.
fn uncopied(catalog: &Catalog, args: &Args) -> Option<String> {
    let wanted_ms = args.until.unwrap_or(catalog.expected_ms().max(args.since.unwrap_or(0)));
    let mut ranges = catalog.copied_until();
    ranges.retain(|(slots, _)| args.may_be_hidden_by(Gap { slots: *slots, from_ms: 0, to_ms: u64::MAX }));
    let ((first, last), until_ms) = ranges.into_iter().min_by_key(|(_, until_ms)| *until_ms)?;
    if until_ms <= wanted_ms {
        let how_far = if until_ms == 0 { "has not begun".into() } else { format!("ends at {}", time(until_ms)) };
        return Some(format!("the history of slots {first} to {last} {how_far}"));
    }
    if args.until.is_none() && until_ms + clocks::TOLERANCE_MS < clocks::own_ms() {
        warn(format_args!("the history ends at {}", time(until_ms)));
    }
    None
}

/// Why the rest of a file cannot be used.
struct Flaw {
    /// Of its text.
    sound_bytes: u64,
    what: String,
}

/// A failure of the sort, which is no flaw of a file.
#[derive(Debug)]
struct Unsorted;

impl std::fmt::Display for Unsorted {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("cannot sort the rows")
    }
}

impl Search<'_> {
    fn read(&self, at: usize, hour: &Hour) -> Result<Option<Flaw>> {
        let flaw = |sound_bytes, what| Ok(Some(Flaw { sound_bytes, what }));
        let file = match File::open(&hour.path) {
            Ok(file) => file,
            Err(cause) if cause.kind() == ErrorKind::NotFound => return flaw(0, "is missing".into()),
            Err(cause) => return flaw(0, format!("cannot be read: {cause}")),
        };
        let bytes = hour.written.map(|written| written.bytes).filter(|_| hour.is_compressed());
        let is_short = file.metadata()?.len() < bytes.unwrap_or(0);
        let saved = BufReader::new(self.progress.wrap_read(file.take(bytes.unwrap_or(u64::MAX))));
        let (outcome, sound_bytes) = if hour.is_compressed() {
            let mut text = BufReader::new(Frames::new(saved)?);
            (self.search(at, &mut text), text.get_ref().sound_bytes)
        } else {
            (self.search(at, saved), u64::MAX)
        };
        match outcome {
            Err(cause) if cause.is::<Unsorted>() => Err(cause),
            _ if is_short => flaw(sound_bytes, "is cut short".into()),
            Err(cause) => flaw(sound_bytes, format!("is damaged: {cause:#}")),
            Ok(()) => Ok(None),
        }
    }

    fn search(&self, at: usize, mut text: impl BufRead) -> Result<()> {
        let (gap, mut block, mut offset) = (Finder::new("\"gap\""), Vec::new(), 0);
        loop {
            let filled = (&mut text).take(BLOCK_BYTES).read_to_end(&mut block);
            let filled = filled.and_then(|_| (&mut text).take(LINE_BYTES).read_until(b'\n', &mut block));
            if filled.is_err() {
                block.truncate(memchr::memrchr(b'\n', &block).unwrap_or(0));
            }
            let starts = [&self.needle, &gap].map(|finder| finder.find_iter(&block)).into_iter().flatten();
            let starts = starts.map(|found| memchr::memrchr(b'\n', &block[..found]).map_or(0, |end| end + 1));
            for start in BTreeSet::from_iter(starts) {
                let end = memchr::memchr(b'\n', &block[start..]).map_or(block.len(), |length| start + length);
                self.take(
                    str::from_utf8(&block[start..end])?.trim_start_matches('\u{feff}').trim(),
                    (at, offset + start),
                )?;
            }
            ensure!((filled? as u64) < LINE_BYTES, "a line is longer than any row");
            if block.is_empty() {
                return Ok(());
            }
            offset += block.len();
            block.clear();
        }
    }

    fn take(&self, text: &str, place: (usize, usize)) -> Result<()> {
        let row = match serde_json::from_str::<Fields>(text) {
            Ok(row) => row,
            Err(cause) => {
                let GapLine { gap } = serde_json::from_str(text).map_err(|_| cause)?;
                self.gaps
                    .lock()
                    .expect("no thread has panicked")
                    .extend(self.args.may_be_hidden_by(gap).then_some(gap));
                return Ok(());
            }
        };
        if !self.args.has_name(&row) {
            return Ok(());
        }
        self.has_met_name.store(true, Relaxed);
        if self.args.has_item(&row) && self.args.overlaps(row.unix_ms, row.unix_ms) {
            let found = Found { id: row.id, version: row.version, place, unix_ms: row.unix_ms, text: text.into() };
            let bytes = found.bytes();
            self.rows.lock().expect("no thread has panicked").push(found, bytes).context(Unsorted)?;
        }
        Ok(())
    }
}

/// An owner's clock may be behind its forerunner's, so a row counts as no earlier than its object's row before.
fn print_by_time(by_object: Sorter<Found>, is_sound: impl Fn(&Found) -> bool) -> std::io::Result<()> {
    let (mut by_time, mut before) = (Sorter::within(SORTED_BYTES), (String::new(), 0));
    for found in by_object.finish()? {
        let Some(found) = Some(found?).filter(&is_sound) else { continue };
        before = (found.id.clone(), if found.id == before.0 { found.unix_ms.max(before.1) } else { found.unix_ms });
        let bytes = found.bytes();
        by_time.push((before.1, found), bytes)?;
    }
    for sorted in by_time.finish()?.take_while(|_| !is_output_lost()) {
        say(escaped(&sorted?.1.text));
    }
    Ok(())
}
