//! `lanternfall load`. The whole file is checked before anything is made, so a typing mistake leaves nothing half done.

use super::Common;
use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use lanternfall_client::{Call, Client};
use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::{Code, Error, Map, Name, check_id, check_name};
use serde_json::{Value as Json, json};
use std::path::PathBuf;

const IN_FLIGHT: usize = 2_000;

#[derive(clap::Args)]
#[command(after_help = r#"Each line is one object; only "id" is needed:
  {"id": "fair:stall", "script": "stall", "state": {"price": 10, "sold": 0}, "items": {"apple": 50}}

Examples:
  lanternfall load objects.jsonl
  lanternfall load objects.jsonl --skip-existing"#)]
pub struct Args {
    /// A JSON Lines file, or - for standard input
    file: PathBuf,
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
    /// The first line that failed. Lines sent with it may have been created, and are counted.
    pub failure: Option<Error>,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let is_piped = args.file.as_os_str() == "-";
    let text = if is_piped { std::io::read_to_string(std::io::stdin()) } else { std::fs::read_to_string(&args.file) };
    let lines = parse(&text.with_context(|| format!("cannot read {}", args.file.display()))?)
        .map_err(|error| error.code.because(format!("{}; nothing was created", error.message)))?;
    let (client, total) = (common.client().await?, lines.len());
    let Loaded { created, skipped, failure } = create_all(&client, lines, args.skip_existing, common.timeout_ms).await;
    if let Some(Error { code, message }) = failure {
        let advice = "--skip-existing makes the rest";
        return Err(code.because(format!("{message}; {created} of {total} objects were created, and {advice}")).into());
    }
    let also = if skipped > 0 { format!(", and skipped {skipped} that exist") } else { String::new() };
    common.answer(json!({ "created": created, "skipped": skipped }), format!("created {created} objects{also}"));
    Ok(())
}

fn on_line(number: usize, error: Error) -> Error {
    error.code.because(format!("line {number}: {}", error.message))
}

pub fn parse(text: &str) -> Result<Vec<Line>, Error> {
    let mut numbers = Map::default();
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines()).filter(|(_, line)| !line.trim().is_empty());
    lines
        .map(|(number, line)| {
            let (id, create) = parse_line(line).map_err(|error| on_line(number, error))?;
            match numbers.insert(id.clone(), number) {
                Some(first) => Err(on_line(number, Code::Invalid.because(format!("{id} is also on line {first}")))),
                None => Ok(Line { number, id, create }),
            }
        })
        .collect()
}

fn parse_line(line: &str) -> Result<(Name, Create), Error> {
    // The parser counts lines too, and has seen only this one.
    let invalid =
        |cause: serde_json::Error| Code::Invalid.because(cause.to_string().replace("line 1 column", "column"));
    if !line.trim_start().starts_with('{') {
        return Err(Code::Invalid.because("each line must be one JSON object, from { to }, with no list around them"));
    }
    let mut fields: serde_json::Map<String, Json> =
        lanternfall_model::whole::parse_json(line.as_bytes()).map_err(invalid)?;
    let Some(Json::String(id)) = fields.remove("id") else {
        return Err(Code::Invalid.because(r#"an object needs an "id", which is a string"#));
    };
    let create: Create = serde_json::from_value(fields.into()).map_err(invalid)?;
    check_id(&id)?;
    create.script.iter().try_for_each(|script| check_name("script", script))?;
    create.creator.iter().try_for_each(|creator| check_name("creator", creator))?;
    create.state.check_map("state")?;
    create.items.check("items")?;
    Ok((id.into(), create))
}

pub async fn create_all(client: &Client, lines: Vec<Line>, skip_existing: bool, timeout_ms: u64) -> Loaded {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} objects, {eta} left");
    let progress = ProgressBar::new(lines.len() as u64).with_style(style.expect("the template is valid"));
    let (mut pipeline, mut lines, mut outcomes) = (client.pipeline(), lines.into_iter(), Vec::new());
    let (mut loaded, mut failures) = (Loaded::default(), Vec::new());
    loop {
        let room = if failures.is_empty() { IN_FLIGHT - pipeline.in_flight() } else { 0 };
        for Line { number, id, create } in lines.by_ref().take(room) {
            pipeline.submit(number as u64, Call::new(id, Op::Create(Box::new(create))).timeout_ms(timeout_ms as u32));
        }
        if pipeline.in_flight() == 0 {
            break;
        }
        pipeline.drain(&mut outcomes).await;
        progress.inc(outcomes.len() as u64);
        for (number, outcome) in outcomes.drain(..) {
            match outcome {
                Ok(_) => loaded.created += 1,
                Err(error) if error.code == Code::Exists && skip_existing => loaded.skipped += 1,
                Err(error) => failures.push((number as usize, error)),
            }
        }
    }
    progress.finish_and_clear();
    loaded.failure =
        failures.into_iter().min_by_key(|(number, _)| *number).map(|(number, error)| on_line(number, error));
    loaded
}
