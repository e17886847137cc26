//! `lanternfall test`: a creator's Luau tests, each in a fresh Luau state and a fresh simulated world.

use super::sim_world::{SimWorld, Step};
use super::source::{Source, files_in, is_test_file};
use super::values;
use crate::terminal::{escaped, say, say_json, warn};
use anyhow::{Context, ensure};
use console::style;
use lanternfall_model::{Code, Name};
use mlua::{Function, Lua, Table};
use serde::Serialize;
use serde_json::Value as Json;
use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Instant;

/// What Luau's messages call the test file.
const CHUNK: &str = "test";

#[derive(clap::Args)]
#[command(after_help = r#"A test file sits beside its scripts, and is named like door.test.luau:
  test("opens for the key's holder", function()
      sim.spawn("hall:door", { script = "door" })
      sim.spawn("ada", { items = { ["brass-key"] = 1 } })
      expect(sim.send("hall:door", "touch", { avatar = "ada" }), "welcome")
  end)

Examples:
  lanternfall test door.test.luau
  lanternfall test examples --filter "out of reach""#)]
pub struct Args {
    /// Test files, scripts that have one beside them, or folders
    #[arg(default_value = ".", value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Run only the tests whose names hold this text
    #[arg(long, value_name = "TEXT")]
    filter: Option<String>,
    /// Choose other network delays and random numbers
    #[arg(long, default_value_t = 0)]
    seed: u64,
    // Shows more of what the tests did. Off so that failures stand out. Turn it on to debug a test. Not measured, and
    // no journal entry.
    /// Show the prints and script errors of tests that pass, too
    #[arg(long, short)]
    verbose: bool,
    // Gives output that a program can parse. Off because text is easier to read. Turn it on in scripts and tools. Not
    // measured, and no journal entry.
    /// Print one line of JSON for each test
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    file: String,
    name: String,
    passed: bool,
    error: Option<String>,
    line: Option<usize>,
    /// The test's and the scripts' prints, and the scripts' uncaught errors.
    log: Vec<String>,
    ms: u128,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (mut ran, mut failed) = (0, 0);
    let mut files: Vec<_> = files_in(&args.files, is_test_file)?.into_iter().map(tests_of).collect();
    files.sort();
    files.dedup();
    for file in files {
        let source = Source::read(&file)?;
        let names = Loaded::new(&source, None, args.seed)?.names()?;
        if !args.json {
            say(style(escaped(&file.to_string_lossy())).bold());
        }
        let wanted = |name: &String| args.filter.as_ref().is_none_or(|filter| name.contains(filter));
        for (index, name) in (1..).zip(names).filter(|(_, name)| wanted(name)) {
            let report = run_test(&source, index, name, args.seed)?;
            (ran, failed) = (ran + 1, failed + usize::from(!report.passed));
            if args.json { say_json(&report) } else { show(&report, &source, args.verbose) }
        }
    }
    ensure!(ran > 0, "found no tests; `lanternfall test --help` shows one");
    ensure!(failed == 0, "{failed} of {ran} tests failed");
    if !args.json {
        say(format_args!("\n{ran} passed"));
    }
    Ok(())
}

fn tests_of(file: PathBuf) -> PathBuf {
    Some(file.with_extension("test.luau")).filter(|beside| beside.exists()).unwrap_or(file)
}

fn show(report: &Report, source: &Source, verbose: bool) {
    let verdict = if report.passed { style("ok  ").green() } else { style("FAIL").red().bold() };
    say(format_args!("  {verdict} {} {}", escaped(&report.name), style(format!("({} ms)", report.ms)).dim()));
    if let Some(error) = &report.error {
        say(format_args!("\n  {}", escaped(error)));
        report.line.iter().for_each(|line| say(source.excerpt(*line)));
    }
    for line in report.log.iter().filter(|_| verbose || !report.passed) {
        say(format_args!("       {} {}", style("log:").dim(), escaped(&line.replace('\t', " "))));
    }
}

/// A test that troubles a region needs a world laid out for that, so it starts again when it first names one.
fn run_test(source: &Source, index: usize, name: String, seed: u64) -> anyhow::Result<Report> {
    let (started, folder) = (Instant::now(), source.path.parent().unwrap_or(Path::new(".")));
    let mut apart: Vec<Name> = Vec::new();
    loop {
        let world = Rc::new(RefCell::new(SimWorld::new(folder, &apart, seed)));
        let loaded = Loaded::new(source, Some(world.clone()), seed)?;
        let (error, line): (Option<String>, Option<usize>) = loaded.run.call((index, CHUNK))?;
        let world = world.borrow();
        if let Some(region) = world.region_to_set_apart() {
            apart.push(region.clone());
            continue;
        }
        let error = error.map(|text| Source::place_in(&text, CHUNK).map_or(text.clone(), |(_, rest)| rest.into()));
        let (file, ms) = (source.path.to_string_lossy().into(), started.elapsed().as_millis());
        return Ok(Report { file, name, passed: error.is_none(), error, line, log: world.log(), ms });
    }
}

/// A test file whose top level has run.
struct Loaded {
    _lua: Lua,
    tests: Vec<Table>,
    run: Function,
}

impl Loaded {
    fn new(source: &Source, world: Option<Rc<RefCell<SimWorld>>>, seed: u64) -> anyhow::Result<Loaded> {
        let lua = Lua::new();
        lua.load("math.randomseed(...)").call::<()>((seed ^ seed >> 32) as i32)?;
        let step = lua.create_function(move |lua, step: mlua::Value| {
            let outcome = match (&world, read_step(&step)) {
                (_, Err(cause)) => Err(Code::Invalid.because(cause.to_string())),
                (Some(world), Ok(step)) => world.borrow_mut().take(step),
                (None, Ok(Step::Print { .. })) => Ok(Json::Null),
                (None, Ok(_)) => {
                    Err(Code::Invalid.because("sim works only inside a test, each of which has its own world"))
                }
            };
            match outcome {
                Ok(value) => Ok((values::from_json(lua, &value)?, mlua::Value::Nil)),
                Err(error) => Ok((mlua::Value::Nil, values::from_json(lua, &serde_json::json!(error))?)),
            }
        })?;
        let resolve = lua.create_function(|_, (asker, path): (Option<String>, String)| {
            Ok(lanternfall_model::source::resolve(asker.as_deref(), &path))
        })?;
        let beside = source.path.with_file_name("");
        let load = lua.create_function(move |lua, (name, globals): (String, Table)| {
            let module =
                Source::read_module(&beside, &name).map_err(|cause| mlua::Error::runtime(format!("{cause:#}")))?;
            lua.load(module.text).set_name(format!("={name}")).set_environment(globals).into_function()
        })?;
        let (tests, run): (Table, Function) =
            lua.load(include_str!("test_prelude.luau")).set_name("=sim").call((step, resolve, load))?;
        let file = source.path.display();
        lua.load(&source.text)
            .set_name(format!("={CHUNK}"))
            .exec()
            .map_err(|error| {
                let text = error.to_string();
                let first_line = text.lines().next().unwrap_or_default();
                let place = Source::place_in(first_line, CHUNK);
                place.iter().for_each(|(line, _)| warn(source.excerpt(*line).trim_end()));
                anyhow::anyhow!(escaped(place.map_or(first_line, |(_, message)| message)))
            })
            .with_context(|| format!("cannot load {file}"))?;
        Ok(Loaded { tests: tests.sequence_values().collect::<mlua::Result<_>>()?, run, _lua: lua })
    }

    fn names(&self) -> mlua::Result<Vec<String>> {
        self.tests.iter().map(|test| test.get("name")).collect()
    }
}

fn read_step(step: &mlua::Value) -> anyhow::Result<Step> {
    Ok(serde_json::from_value(values::to_json(step, 0)?)?)
}
