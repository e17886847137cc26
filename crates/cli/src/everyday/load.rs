//! `lanternfall load`. The whole file is checked before anything is made, so a typing mistake leaves nothing half done.
//!
//! The file is read twice, a line at a time. Only a hash of each id is kept, to find those that are there twice.

use super::Common;
use super::window::{Place, Window};
use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use lanternfall_client::{Call, Client};
use lanternfall_gateway::NewObject;
use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::{Code, Error, Map, Name, Set, check_id, check_name, check_new_id};
use serde_json::json;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const BYTES_IN_FLIGHT: usize = 2 << 20;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(20);
/// How long a load waits for a cluster that takes none of its lines.
const PATIENCE: Duration = Duration::from_secs(60);
const LINE_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = r#"Each line is one object; only "id" is needed:
  {"id": "fair:stall", "script": "stall", "state": {"price": 10, "sold": 0}, "items": {"apple": 50}}

Examples:
  lanternfall load objects.jsonl
  lanternfall load objects.jsonl --skip-existing"#)]
pub struct Args {
    /// A JSON Lines file, or - for standard input
    file: PathBuf,
    // Lets a stopped load go on. Off because it would hide a clash with an object that the file did not make. Turn it
    // on to repeat a load of the same file. Not measured, and no journal entry.
    /// Leave objects that exist as they are, instead of failing. This resumes a load that stopped
    #[arg(long)]
    skip_existing: bool,
}

pub struct Line {
    number: usize,
    pub id: Name,
    create: Create,
}

#[derive(Default)]
pub struct Loaded {
    pub created: usize,
    pub skipped: usize,
    /// Lines that got no answer.
    pub in_doubt: usize,
    /// The first line that failed. Lines sent with it may have been created, and are counted.
    pub failure: Option<Error>,
}

impl Loaded {
    fn check_whole(&self, total: usize) -> Result<(), Error> {
        let &Loaded { created, in_doubt, failure: Some(Error { code, ref message, .. }), .. } = self else {
            return Ok(());
        };
        // A code that turns a request away would promise that no line was created.
        let code = if in_doubt > 0 || (created > 0 && code.is_turned_away()) { Code::Timeout } else { code };
        let unsure = if in_doubt > 0 { format!(", {in_doubt} more may have been") } else { String::new() };
        let advice = "--skip-existing makes the rest";
        Err(code.because(format!("{message}; {created} of {total} objects were created{unsure}, and {advice}")))
    }
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let file = open(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let total = check(&file).map_err(|error| error.code.because(format!("{}; nothing was created", error.message)))?;
    let client = common.client().await?;
    let loaded = create_all(&client, from_start(&file)?, total, args.skip_existing, common.timeout_ms).await;
    loaded.check_whole(total)?;
    let Loaded { created, skipped, .. } = loaded;
    let also = if skipped > 0 { format!(", and skipped {skipped} that exist") } else { String::new() };
    common.answer(json!({ "created": created, "skipped": skipped }), format!("created {created} objects{also}"));
    Ok(())
}

fn on_line(number: usize, error: Error) -> Error {
    error.code.because(format!("line {number}: {}", error.message))
}

/// A pipe cannot be read twice, so it is copied to a temporary file.
pub fn open(path: &Path) -> io::Result<File> {
    let mut pipe: Box<dyn Read> = match path == "-" {
        true => Box::new(io::stdin()),
        false if path.is_file() => return File::open(path),
        false => Box::new(File::open(path)?),
    };
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut pipe, &mut copy)?;
    Ok(copy)
}

fn unreadable(cause: io::Error) -> Error {
    Code::Invalid.because(format!("cannot read the file: {cause}"))
}

fn from_start(mut file: &File) -> Result<impl Iterator<Item = Result<Line, Error>>, Error> {
    file.rewind().map_err(unreadable)?;
    Ok(parse(BufReader::new(file)))
}

/// Returns how many objects there are.
fn check(file: &File) -> Result<usize, Error> {
    let hasher = RandomState::new();
    let mut hashes: Vec<u64> =
        from_start(file)?.map(|line| Ok(hasher.hash_one(line?.id))).collect::<Result<_, Error>>()?;
    hashes.sort_unstable();
    let repeated = Set::from_iter(hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
    let mut numbers = Map::default();
    for line in from_start(file)?.take_while(|_| !repeated.is_empty()) {
        let Line { number, id, .. } = line?;
        if repeated.contains(&hasher.hash_one(&id))
            && let Some(first) = numbers.insert(id.clone(), number)
        {
            return Err(on_line(number, Code::Invalid.because(format!("{id} is also on line {first}"))));
        }
    }
    Ok(hashes.len())
}

pub fn parse(mut input: impl BufRead) -> impl Iterator<Item = Result<Line, Error>> {
    let (mut number, mut bytes) = (0, Vec::new());
    std::iter::from_fn(move || {
        loop {
            number += 1;
            bytes.clear();
            let parsed = match input.by_ref().take(LINE_BYTES as u64 + 1).read_until(b'\n', &mut bytes) {
                Ok(0) => return None,
                Ok(_) => match text_of(&bytes) {
                    Ok("") => continue,
                    text => text.and_then(parse_line),
                },
                Err(cause) => Err(unreadable(cause)),
            };
            return Some(
                parsed.map(|(id, create)| Line { number, id, create }).map_err(|error| on_line(number, error)),
            );
        }
    })
}

fn text_of(line: &[u8]) -> Result<&str, Error> {
    if line.len() > LINE_BYTES {
        return Err(
            Code::Limit.because(format!("it is longer than {LINE_BYTES} bytes; each object needs a line of its own"))
        );
    }
    let text = str::from_utf8(line).map_err(|_| Code::Invalid.because("the file must be saved as UTF-8"))?;
    Ok(text.trim_start_matches('\u{feff}').trim_end())
}

fn parse_line(line: &str) -> Result<(Name, Create), Error> {
    // The parser counts lines too, and has seen only this one.
    let invalid =
        |cause: serde_json::Error| Code::Invalid.because(cause.to_string().replace("line 1 column", "column"));
    if !line.trim_start().starts_with('{') {
        return Err(Code::Invalid.because("each line must be one JSON object, from { to }, with no list around them"));
    }
    let mut new: NewObject = lanternfall_model::whole::parse_json(line.as_bytes()).map_err(invalid)?;
    let Some(id) = new.id.take() else {
        return Err(Code::Invalid.because(r#"an object needs an "id", which is a string"#));
    };
    let create = new.into_create();
    check_id(&id)?;
    create.script.iter().try_for_each(|script| check_name("script", script))?;
    create
        .creator
        .iter()
        .try_for_each(|creator| check_name("creator", creator).and_then(|()| check_new_id(&id, creator)))?;
    create.state.check_map("state")?;
    create.items.check_mint("items")?;
    Ok((id, create))
}

pub async fn create_all(
    client: &Client,
    mut lines: impl Iterator<Item = Result<Line, Error>>,
    total: usize,
    skip_existing: bool,
    timeout_ms: u64,
) -> Loaded {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} objects, {eta} left");
    let progress = ProgressBar::new(total as u64).with_style(style.expect("the template is valid"));
    let (mut pipeline, mut outcomes) = (client.pipeline(), Vec::new());
    let (mut loaded, mut failures) = (Loaded::default(), Vec::new());
    let (mut sent, mut window) = (Map::<u64, (Call, Place)>::default(), Window::up_to(BYTES_IN_FLIGHT));
    let mut last_progress = Instant::now();
    loop {
        while failures.is_empty() && window.has_room() {
            // The file may have changed since it was checked.
            let line = lines.next().and_then(|line| line.map_err(|error| failures.push((usize::MAX, error))).ok());
            let Some(Line { number, id, create }) = line else { break };
            let call = Call::new(id, Op::Create(Box::new(create))).timeout_ms(timeout_ms as u32);
            let place = window.enter(call.op.payload_bytes(), Instant::now());
            pipeline.submit(number as u64, call.clone());
            sent.insert(number as u64, (call, place));
        }
        if sent.is_empty() {
            break;
        }
        pipeline.drain(&mut outcomes).await;
        let is_patient = failures.is_empty() && last_progress.elapsed() < PATIENCE;
        let mut again = Vec::new();
        for (number, outcome) in outcomes.drain(..) {
            match outcome {
                Err(error) if error.code == Code::Overloaded && is_patient => {
                    again.push(number);
                    continue;
                }
                Ok(_) => loaded.created += 1,
                Err(error) if error.code == Code::Exists && skip_existing => loaded.skipped += 1,
                Err(error) => {
                    loaded.in_doubt += usize::from(error.code == Code::Timeout);
                    failures.push((number as usize, on_line(number as usize, error)));
                }
            }
            last_progress = Instant::now();
            window.leave(sent.remove(&number).expect("each line has one outcome").1, last_progress);
            progress.inc(1);
        }
        if !again.is_empty() {
            tokio::time::sleep(OVERLOAD_PAUSE).await;
            again.into_iter().for_each(|number| pipeline.submit(number, sent[&number].0.clone()));
        }
    }
    progress.finish_and_clear();
    loaded.failure = failures.into_iter().min_by_key(|(number, _)| *number).map(|(_, error)| error);
    loaded
}

#[test]
fn a_load_is_called_turned_away_only_if_it_has_made_nothing() {
    let code_after = |created, code: Code| {
        Loaded { created, failure: Some(code.because("no")), ..Loaded::default() }.check_whole(9).unwrap_err().code
    };
    for code in [Code::Refused, Code::Overloaded] {
        assert_eq!([code_after(0, code), code_after(1, code)], [code, Code::Timeout]);
    }
    assert_eq!(code_after(1, Code::Exists), Code::Exists);
}
