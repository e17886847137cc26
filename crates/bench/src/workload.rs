//! A workload folder, loaded into one Luau state.

use crate::convert::{items, name, optional_name, pack, unpack};
use crate::creators::Creators;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_model::protocol::{Create, ObjectView, Op, Outcome, Reply, Write};
use lanternfall_model::source::{Bundler, module_file, modules};
use lanternfall_model::{Name, Offer, Packed, Set, ShardMap};
use mlua::{Either, Function, Lua, LuaString, Table, Value};
use rand::{SeedableRng, rngs::SmallRng};
use rand_distr::{Distribution, Zipf};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU64, path::Path, sync::Arc};

const MAIN_FILE: &str = "workload.luau";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pace {
    /// Of the run's rate, divided between all lanes.
    Share(f64),
    /// A fixed rate, all from the first lane.
    Hz(f64),
    /// No requests: the first lane follows objects and checks their emits.
    Follow,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub name: String,
    pub pace: Pace,
    /// Left out of the totals and the limits, except for its wrong answers.
    pub background: bool,
    /// Fields whose sums over all objects rise for each request that is applied, and by how much.
    pub counted_in: BTreeMap<String, f64>,
    /// How many of each kind of item such a request mints. A burn counts below zero.
    pub mints: BTreeMap<String, f64>,
}

/// What a workload says about itself.
#[derive(Clone, Debug)]
pub struct Outline {
    pub streams: Vec<Stream>,
    pub objects: Option<u64>,
    pub clients: Option<usize>,
    pub scripts_per_creator: Option<NonZeroU64>,
    pub warm_up_s: Option<f64>,
    pub variants: Vec<String>,
    has_audit: bool,
}

/// What one lane's `ctx` holds.
#[derive(Clone)]
pub struct Place {
    pub objects: u64,
    pub rate: f64,
    pub seed: u64,
    pub variant: Option<String>,
    /// From 0.
    pub lane: usize,
    pub lanes: usize,
    pub creators: Arc<Creators>,
    pub map: Arc<ShardMap>,
}

/// Sources by name.
pub type Scripts = BTreeMap<String, String>;

/// Says what was wrong, if anything was.
pub type Verdict = Option<String>;

pub struct Workload {
    pub outline: Outline,
    creators: Arc<Creators>,
    bridge: Table,
    object: Function,
    request: Function,
    answered: Function,
    failed: Function,
    emitted: Function,
    audit: Function,
    lua: Lua,
}

fn read_source(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(lanternfall_model::source::tidy(&text))
}

/// The names and sources of the creator scripts in a workload's folder, and of those that it generates.
pub fn scripts(folder: &Path, objects: u64, variant: Option<&str>) -> Result<Scripts> {
    let (_lua, workload) = evaluate(folder, 0)?;
    let mut scripts = match workload.get::<Option<Function>>("scripts")? {
        Some(generate) => generate.call((objects, variant)).context("the workload's `scripts` failed")?,
        None => BTreeMap::new(),
    };
    for entry in std::fs::read_dir(folder)? {
        let path = entry?.path();
        let file = path.file_name().unwrap_or_default().to_string_lossy();
        if let Some(name) = file.strip_suffix(".luau").filter(|_| file != MAIN_FILE && !file.starts_with('.')) {
            scripts.insert(name.to_owned(), with_modules(folder, name, &read_source(&path)?)?);
        }
    }
    let required = Set::from_iter(scripts.values().flat_map(|bundle| modules(bundle)).map(|(name, _)| name.to_owned()));
    scripts.retain(|name, _| !required.contains(name));
    Ok(scripts)
}

fn with_modules(folder: &Path, name: &str, source: &str) -> Result<String> {
    let mut bundler = Bundler::new(name, source)?;
    while let Some(module) = bundler.wanted() {
        bundler.add(Ok(&read_source(&module_file(folder, &module)?)?))?;
    }
    Ok(bundler.finish())
}

fn evaluate(folder: &Path, seed: u64) -> Result<(Lua, Table)> {
    let path = std::path::absolute(folder.join(MAIN_FILE))?;
    let source = read_source(&path)?;
    let lua = Lua::new();
    // Standard output is for the report alone.
    let print = lua.create_function(|_, values: mlua::Variadic<Value>| {
        let words: mlua::Result<Vec<_>> = values.iter().map(Value::to_string).collect();
        words.map(|words| eprintln!("{}", words.join("\t")))
    })?;
    lua.globals().set("print", print)?;
    lua.globals().set_safeenv(true);
    lua.set_compiler(mlua::chunk::Compiler::new().set_optimization_level(2));
    lua.load("math.randomseed(...)").call::<()>(seed as i32)?;
    match lua.load(source).set_name(format!("@{}", path.display())).call(())? {
        Value::Table(workload) => Ok((lua, workload)),
        _ => bail!("{} must return a table with `object` and `streams`", path.display()),
    }
}

impl Stream {
    pub fn is_in_totals(&self) -> bool {
        !self.background && self.pace != Pace::Follow
    }

    fn read(table: &Table) -> Result<Stream> {
        let name: String = table.get("name").context("every stream needs a name")?;
        let has = |function: &str| table.get::<Function>(function).is_ok();
        let is_rate = |rate: f64| rate.is_finite() && rate >= 0.0;
        let pace = match (table.get("share")?, table.get("hz")?) {
            (None, None) if has("follow") && has("due_ms") => Pace::Follow,
            (Some(share), None) if has("request") && is_rate(share) => Pace::Share(share),
            (None, Some(hz)) if has("request") && is_rate(hz) => Pace::Hz(hz),
            _ => bail!("stream {name:?} needs `request` and one of `share` and `hz`, or else `follow` and `due_ms`"),
        };
        let mints = table.get::<Option<_>>("mints")?.unwrap_or_default();
        let counted_in = match table.get::<Option<Either<String, _>>>("counted_in")? {
            Some(Either::Left(field)) => [(field, 1.0)].into(),
            Some(Either::Right(fields)) => fields,
            None => BTreeMap::new(),
        };
        Ok(Stream { name, pace, background: table.get("background")?, counted_in, mints })
    }
}

impl Outline {
    /// How many creators a world of these scripts has, unless `--creators` says otherwise.
    pub fn creators(&self, scripts: &Scripts) -> Option<u64> {
        self.scripts_per_creator.map(|each| (scripts.len() as u64).div_ceil(each.get()))
    }

    pub fn read(folder: &Path) -> Result<Outline> {
        let (_lua, workload) = evaluate(folder, 0)?;
        Outline::of(&workload)
    }

    fn of(workload: &Table) -> Result<Outline> {
        ensure!(workload.get::<Function>("object").is_ok(), "the workload needs a function `object`");
        let listed: Vec<Table> = workload.get("streams").context("the workload needs a list `streams`")?;
        let streams = listed.iter().map(Stream::read).collect::<Result<Vec<_>>>()?;
        for (at, stream) in streams.iter().enumerate() {
            ensure!(streams[..at].iter().all(|other| other.name != stream.name), "two streams are {:?}", stream.name);
        }
        let has_audit = workload.contains_key("audit")?;
        let variants = workload.get::<Option<_>>("variants")?.unwrap_or_default();
        Ok(Outline {
            streams,
            variants,
            objects: workload.get("objects")?,
            clients: workload.get("clients")?,
            scripts_per_creator: workload.get::<Option<u64>>("scripts_per_creator")?.and_then(NonZeroU64::new),
            warm_up_s: workload.get("warm_up_s")?,
            has_audit,
        })
    }
}

fn context(lua: &Lua, place: Place, seed: u64) -> mlua::Result<Table> {
    let ctx = lua.create_table()?;
    ctx.set("n", place.objects)?;
    ctx.set("rate", place.rate)?;
    ctx.set("variant", place.variant)?;
    ctx.set("creators", place.creators.count())?;
    ctx.set("t_ms", 0)?;
    ctx.set("lane", place.lane + 1)?;
    ctx.set("lanes", place.lanes)?;
    let home = move |_: &Lua, id: LuaString| Ok(place.map.shard_of(&id.to_str()?).members[0]);
    ctx.set("home", lua.create_function(home)?)?;
    let mut random = SmallRng::seed_from_u64(seed);
    // Setting a distribution up costs more than drawing from it.
    let mut latest: Option<((f64, f64), Zipf<f64>)> = None;
    let zipf = move |_: &Lua, shape: (f64, f64)| {
        let zipf = match latest.filter(|(known, _)| *known == shape) {
            Some((_, zipf)) => zipf,
            None => latest.insert((shape, Zipf::new(shape.0.floor(), shape.1).map_err(mlua::Error::external)?)).1,
        };
        Ok(zipf.sample(&mut random))
    };
    ctx.set("zipf", lua.create_function_mut(zipf)?)?;
    Ok(ctx)
}

impl Workload {
    pub fn load(folder: &Path, place: Place) -> Result<Workload> {
        let seed = place.seed.wrapping_mul(1_000_003).wrapping_add(place.lane as u64);
        let (lua, workload) = evaluate(folder, seed)?;
        let creators = place.creators.clone();
        let ctx = context(&lua, place, seed)?;
        let bridge: Table = lua.load(include_str!("bridge.luau")).set_name("=bench").call((&workload, ctx))?;
        Ok(Workload {
            outline: Outline::of(&workload)?,
            object: bridge.get("object")?,
            request: bridge.get("request")?,
            answered: bridge.get("answered")?,
            failed: bridge.get("failed")?,
            emitted: bridge.get("emitted")?,
            audit: bridge.get("audit")?,
            creators,
            bridge,
            lua,
        })
    }

    pub fn setup(&self) -> Result<()> {
        self.bridge.get::<Function>("setup")?.call(()).context("the workload's setup failed")
    }

    /// Object `number`, from 1.
    pub fn object(&self, number: u64) -> mlua::Result<(Name, Create)> {
        let (id, script, creator, state, held): (LuaString, _, _, Value, Value) = self.object.call(number)?;
        let (script, creator) = (optional_name(script)?, optional_name(creator)?);
        let (id, mut create) = (name(&id)?, Create { script, creator, state: pack(&state)?, items: items(&held)? });
        self.creators.deal(number, &id, &mut create);
        Ok((id, create))
    }

    /// Makes a request, which `check` finds again by its slot.
    pub fn request(&self, stream: usize, slot: usize, t_ms: f64) -> mlua::Result<(Name, Op)> {
        let (to, event, avatar, args, first, second): (LuaString, _, _, Value, Value, Value) =
            self.request.call((stream + 1, slot + 1, t_ms))?;
        let op = match optional_name(event)? {
            Some(name) => {
                let offer = (!first.is_nil()).then(|| Ok(Offer::new(items(&first)?, items(&second)?)));
                let offer: mlua::Result<_> = offer.transpose();
                Op::Event { name, args: pack(&args)?, avatar: optional_name(avatar)?, offer: offer? }
            }
            None => Op::Write(Write { set: pack(&first)?, add: pack(&second)?, if_version: self.lua.unpack(args)? }),
        };
        Ok((name(&to)?, op))
    }

    pub fn check(&self, stream: usize, slot: usize, outcome: &Outcome) -> mlua::Result<Verdict> {
        let (stream, slot) = (stream + 1, slot + 1);
        match outcome {
            Ok(Reply::Result { result, version }) => {
                self.answered.call((stream, slot, unpack(&self.lua, result.value())?, *version))
            }
            Ok(Reply::Version(version)) => self.answered.call((stream, slot, Value::Nil, *version)),
            Ok(other) => Ok(Some(format!("an answer of the wrong kind: {other:?}"))),
            Err(error) => self.failed.call((stream, slot, error.code.as_str(), &*error.message)),
        }
    }

    pub fn followed(&self, stream: usize) -> mlua::Result<Vec<String>> {
        self.bridge.get::<Function>("follow")?.call(stream + 1)
    }

    /// Also says when the emit's cause was due, in milliseconds since the start.
    pub fn check_emit(&self, stream: usize, id: &str, name: &str, data: &Packed) -> mlua::Result<(Verdict, f64)> {
        self.emitted.call((stream + 1, id, name, unpack(&self.lua, data.value())?))
    }

    pub fn audit(&self, object: &ObjectView) -> mlua::Result<Verdict> {
        if !self.outline.has_audit {
            return Ok(None);
        }
        let (state, items) =
            (unpack(&self.lua, object.state.value())?, unpack(&self.lua, object.items.counts().0.value())?);
        self.audit.call((object.id.as_str(), state, items))
    }
}

#[cfg(test)]
mod tests;
