//! `lanternfall audit`: searches an archive's history.
//!
//! Nearly all the time goes into passing over rows, so the text is searched for a name first, and only those lines are parsed.

use super::folder::{Folder, damaged};
use super::history::{Gap, HOUR_MS, Hour, saved_files};
use super::moment;
use super::sorting::Sorter;
use crate::everyday::Common;
use crate::everyday::backup::progress;
use crate::terminal::{escaped, is_output_lost, say, time, warn};
use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use lanternfall_model::items::is_named_by;
use lanternfall_model::{Code, slot_of};
use memchr::memmem::Finder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::sync::Mutex;

const BLOCK_BYTES: u64 = 256 << 10;
/// For each of the two sorts.
const SORTED_BYTES: usize = 32 << 20;
const GAPS_NAMED: usize = 10;

#[derive(clap::Args)]
#[command(
    after_help = "It prints JSON Lines, and needs no cluster. The exit code is 1 if a gap in the history may hide a row.
Example:\n  lanternfall audit /backups/world --item wren/sword --since 2027-01-03T00:00:00Z"
)]
pub struct Args {
    /// A folder that `lanternfall archive` has written
    dir: PathBuf,
    /// Only rows with this item. A kind takes in its unique items, and a first serial its successors
    #[arg(long)]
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
    progress: ProgressBar,
}

impl Args {
    fn overlaps(&self, from_ms: u64, to_ms: u64) -> bool {
        self.since.is_none_or(|since| since <= to_ms) && self.until.is_none_or(|until| from_ms <= until)
    }

    fn matches(&self, row: &Fields) -> bool {
        let has_item = |item: &String| row.gave.keys().chain(row.got.keys()).any(|name| is_named_by(name, item));
        self.overlaps(row.unix_ms, row.unix_ms)
            && self.object.as_ref().is_none_or(|id| *id == row.id)
            && self.item.as_ref().is_none_or(has_item)
    }

    fn may_be_hidden_by(&self, Gap { slots: (first, last), from_ms, to_ms }: Gap) -> bool {
        self.overlaps(from_ms, to_ms) && self.object.as_ref().is_none_or(|id| (first..=last).contains(&slot_of(id)))
    }
}

pub async fn run(args: Args, _: &Common) -> Result<()> {
    args.object.iter().try_for_each(|id| lanternfall_model::check_id(id))?;
    ensure!(args.overlaps(0, args.until.unwrap_or(u64::MAX)), "--since is later than --until");
    let folder = Folder::open(&args.dir)?;
    let mut files = saved_files(&folder)?;
    // A row is written after it has happened, though by another clock.
    files.retain(|file| args.since.is_none_or(|since| since < file.begins_ms + 2 * HOUR_MS));
    let needle = match (&args.object, &args.item) {
        (Some(name), _) | (None, Some(name)) => format!("\"{name}"),
        (None, None) => "\"unix_ms\"".into(),
    };
    let bytes = files.iter().filter_map(|file| file.path.metadata().ok()).map(|it| it.len()).sum();
    let (needle, rows) = (Finder::new(&needle).into_owned(), Mutex::new(Sorter::within(SORTED_BYTES)));
    let search = Search { args: &args, needle, rows, gaps: Mutex::default(), progress: progress(bytes) };
    let read = |(at, file): (usize, &Hour)| search.read(at, file).with_context(|| damaged(&file.path));
    files.par_iter().enumerate().try_for_each(read)?;
    search.progress.finish_and_clear();
    print_by_time(search.rows.into_inner().expect("no thread has panicked"))?;

    let mut gaps = search.gaps.into_inner().expect("no thread has panicked");
    gaps.sort_by_key(|gap| (gap.from_ms, gap.slots));
    let mut causes = Vec::from_iter(gaps.iter().take(GAPS_NAMED).map(Gap::to_string));
    causes.extend((gaps.len() > GAPS_NAMED).then(|| format!("it has {} more gaps", gaps.len() - GAPS_NAMED)));
    let pruned_until_ms = folder.label()?.pruned_until_ms;
    if args.since.unwrap_or(0) < pruned_until_ms {
        let pruned = format!("the history before {} has been pruned", time(pruned_until_ms));
        // Every old archive has been, so that is a failure only if the question reaches back there.
        let is_asked_for = args.since.is_some() || args.until.is_some_and(|until| until < pruned_until_ms);
        if is_asked_for { causes.push(pruned) } else { warn(pruned) }
    }
    ensure!(causes.is_empty(), Code::Partial.because(format!("rows may be missing: {}", causes.join("; "))));
    Ok(())
}

impl Search<'_> {
    fn read(&self, at: usize, hour: &Hour) -> Result<()> {
        let file = File::open(&hour.path)?;
        ensure!(file.metadata()?.len() >= hour.bytes.unwrap_or(0), "it is cut short");
        let mut saved = BufReader::new(self.progress.wrap_read(file.take(hour.bytes.unwrap_or(u64::MAX))));
        let is_compressed = hour.path.extension().is_some_and(|it| it == "zst") && !saved.fill_buf()?.is_empty();
        let mut text: Box<dyn BufRead> = match is_compressed {
            true => Box::new(BufReader::new(zstd::Decoder::with_buffer(saved)?)),
            false => Box::new(saved),
        };
        let (gap, mut block, mut offset) = (Finder::new("\"gap\""), Vec::new(), 0);
        while (&mut text).take(BLOCK_BYTES).read_to_end(&mut block)? > 0 {
            text.read_until(b'\n', &mut block)?;
            let starts = [&self.needle, &gap].map(|finder| finder.find_iter(&block)).into_iter().flatten();
            let starts = starts.map(|found| memchr::memrchr(b'\n', &block[..found]).map_or(0, |end| end + 1));
            for start in BTreeSet::from_iter(starts) {
                let end = memchr::memchr(b'\n', &block[start..]).map_or(block.len(), |length| start + length);
                self.take(
                    str::from_utf8(&block[start..end])?.trim_start_matches('\u{feff}').trim(),
                    (at, offset + start),
                )?;
            }
            offset += block.len();
            block.clear();
        }
        Ok(())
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
        if self.args.matches(&row) {
            let found = Found { id: row.id, version: row.version, place, unix_ms: row.unix_ms, text: text.into() };
            let bytes = found.bytes();
            self.rows.lock().expect("no thread has panicked").push(found, bytes).context("cannot sort the rows")?;
        }
        Ok(())
    }
}

/// An owner's clock may be behind its forerunner's, so a row counts as no earlier than its object's row before.
fn print_by_time(by_object: Sorter<Found>) -> std::io::Result<()> {
    let (mut by_time, mut before) = (Sorter::within(SORTED_BYTES), (String::new(), 0));
    for found in by_object.finish()? {
        let found = found?;
        before = (found.id.clone(), if found.id == before.0 { found.unix_ms.max(before.1) } else { found.unix_ms });
        let bytes = found.bytes();
        by_time.push((before.1, found), bytes)?;
    }
    for sorted in by_time.finish()?.take_while(|_| !is_output_lost()) {
        say(escaped(&sorted?.1.text));
    }
    Ok(())
}
