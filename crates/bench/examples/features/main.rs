//! Times each feature, one request at a time, through the client library, HTTP and Python, at a usual size and ten times that.
//!
//! `cargo run --release -p lanternfall-bench --example features -- CLUSTER_FILE [PART_OF_A_NAME]`
//!
//! It prints a Markdown table of median / worst milliseconds. Give it a cluster of its own, without TLS.

mod ways;

use anyhow::{Context, Result, ensure};
use lanternfall_client::ClusterFile;
use lanternfall_model::ShardMap;
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use ways::{Http, Library, Python, Way};

const ROUNDS: usize = 100;
/// Slow features get fewer rounds, but no fewer than three.
const TIME_EACH: Duration = Duration::from_secs(3);
const PROBE: &str = include_str!("probe.luau");

type Feature = fn(&Trial, usize) -> Result<Vec<Duration>>;

/// Each with its usual size.
const FEATURES: &[(&str, usize, Feature)] = &[
    ("Event that echoes N fields", 100, |trial, n| trial.returning("echo", fields(n), fields(n))),
    ("Event that changes a state of N fields", 100, |trial, n| {
        trial.way.write(&trial.hub, &json!({ "set": fields(n) }))?;
        trial.returning("count", Value::Null, json!(1))
    }),
    ("Fresh read of N fields", 100, |trial, n| trial.reading(n, None)),
    ("Replica read of N fields", 100, |trial, n| trial.reading(n, Some(250))),
    ("Write of N fields", 100, |trial, n| time(|_| trial.way.write(&trial.hub, &json!({ "set": fields(n) })))),
    ("`read_all` of N cold objects", 10, |trial, n| trial.cold("read_all", n, false)),
    ("Loop over N cold objects", 10, |trial, n| trial.cold("read_each", n, false)),
    ("Loop over N announced objects", 10, |trial, n| trial.cold("read_each", n, true)),
    ("N calls in `world.all`", 10, |trial, n| trial.returning("call", json!(trial.others(n)?), json!(n))),
    ("N writes in `world.all`", 10, |trial, n| trial.returning("write", json!(trial.others(n)?), json!(n))),
    ("N trades in `world.all`", 10, |trial, n| trial.returning("trade", json!(trial.others(n)?), json!(n))),
    ("N spawns", 10, |trial, n| trial.returning("spawn", json!(n), json!(n))),
    ("N sends, each answered by a send", 100, |trial, n| trial.reported("send", n)),
    ("The same through N timers", 100, |trial, n| trial.reported("timers", n)),
    ("A write wakes N watches, which each send", 100, watches),
    ("Start to follow N objects", 100, |trial, n| {
        let ids = trial.others(n)?;
        time(|_| expect(&mut trial.way.follow(&ids)?, "view", n))
    }),
    ("N emits reach a follower", 100, |trial, n| {
        let mut updates = trial.way.follow(std::slice::from_ref(&trial.hub))?;
        expect(&mut updates, "view", 1)?;
        time(|_| trial.way.event(&trial.hub, "emit", &json!(n)).and_then(|_| expect(&mut updates, "emit", n)))
    }),
    ("Transfer of N kinds of item", 10, transfer),
    ("History, after N transfers", 100, history),
    ("List a region of N objects", 10_000, listing),
    ("List 100 objects beside N others", 100_000, |trial, n| trial.others(n).and_then(|_| listing(trial, 100))),
    ("Bulk load of N objects", 10_000, |trial, n| {
        time(|round| trial.way.load(&trial.ids(&format!("-{round}-"), n), &json!({ "state": fields(3) })))
    }),
    ("Deploy a new script of N functions", 100, |trial, n| {
        time(|round| trial.way.deploy(&format!("{}-{round}", trial.name), &source(n, round)))
    }),
    ("Deploy it again, changed", 100, |trial, n| time(|round| trial.way.deploy(&trial.name, &source(n, round)))),
];

/// One cell of the table, with objects of its own.
struct Trial<'a> {
    way: &'a dyn Way,
    map: &'a ShardMap,
    name: String,
    hub: String,
}

fn probe() -> Value {
    json!({ "script": "probe", "state": { "n": 0 }, "items": { "coins": 1_000_000 } })
}

fn fields(count: usize) -> Value {
    Value::from_iter((0..count).map(|number| (format!("field{number}"), number)))
}

fn source(functions: usize, round: usize) -> String {
    let function = |number| format!("function t.f{number}(self) self.state.n += {round} end\n");
    format!("local t = {{}}\n{}return t", String::from_iter((0..functions).map(function)))
}

fn time(mut act: impl FnMut(usize) -> Result<()>) -> Result<Vec<Duration>> {
    let mut times = Vec::new();
    while times.len() < 3 || times.len() < ROUNDS && times.iter().sum::<Duration>() < TIME_EACH {
        let began = Instant::now();
        act(times.len())?;
        times.push(began.elapsed());
    }
    Ok(times)
}

fn same<T: PartialEq + std::fmt::Debug>(got: T, wanted: T) -> Result<()> {
    ensure!(got == wanted, "got {got:?} for {wanted:?}");
    Ok(())
}

fn expect(updates: &mut ways::Updates, name: &str, count: usize) -> Result<()> {
    updates(count)?.iter().try_for_each(|update| same(update.as_str(), name))
}

impl Trial<'_> {
    fn ids(&self, infix: &str, count: usize) -> Vec<String> {
        (0..count).map(|number| format!("{}{infix}{number}", self.name)).collect()
    }

    /// Makes probes that other nodes own.
    fn others(&self, count: usize) -> Result<Vec<String>> {
        let home = |id: &str| self.map.shard_of(id).members[0];
        let ids = (0..).map(|number| format!("{}-{number}", self.name));
        let ids = Vec::from_iter(ids.filter(|id| home(id) != home(&self.hub)).take(count));
        self.way.load(&ids, &probe()).map(|()| ids)
    }

    fn returning(&self, event: &str, args: Value, result: Value) -> Result<Vec<Duration>> {
        time(|_| same(&self.way.event(&self.hub, event, &args)?, &result))
    }

    fn reading(&self, count: usize, max_age_ms: Option<u32>) -> Result<Vec<Duration>> {
        self.way.write(&self.hub, &json!({ "set": fields(count) }))?;
        time(|_| same(self.way.state(&self.hub, max_age_ms)?.as_object().map(|state| state.len()), Some(count + 1)))
    }

    fn cold(&self, event: &str, count: usize, is_announced: bool) -> Result<Vec<Duration>> {
        let ids = self.others(count * ROUNDS)?;
        if is_announced {
            ids.chunks(count).try_for_each(|ids| self.way.announce(&self.name, ids))?;
            std::thread::sleep(Duration::from_millis(500));
        }
        time(|round| same(self.way.event(&self.hub, event, &json!(ids[round * count..][..count]))?, json!(count)))
    }

    fn await_count(&self, wanted: usize) -> Result<()> {
        let began = Instant::now();
        loop {
            let count = self.way.state(&self.hub, None)?["n"].as_u64().context("no count")? as usize;
            if count >= wanted || began.elapsed() > 10 * TIME_EACH {
                return same(count, wanted);
            }
        }
    }

    fn reported(&self, event: &str, count: usize) -> Result<Vec<Duration>> {
        let ids = json!(self.others(count)?);
        time(|round| self.way.event(&self.hub, event, &ids).and_then(|_| self.await_count((round + 1) * count)))
    }
}

fn watches(trial: &Trial, count: usize) -> Result<Vec<Duration>> {
    let target = format!("{}-target", trial.name);
    trial.way.load(std::slice::from_ref(&target), &json!({ "state": { "report_to": trial.hub } }))?;
    trial.others(count)?.iter().try_for_each(|id| trial.way.event(id, "watch", &json!(target)).map(drop))?;
    trial.await_count(count)?;
    time(|round| {
        trial.way.write(&target, &json!({ "add": { "n": 1 } }))?;
        trial.await_count((round + 2) * count)
    })
}

fn transfer(trial: &Trial, kinds: usize) -> Result<Vec<Duration>> {
    let goods = Value::from_iter((0..kinds).map(|kind| (format!("item{kind}"), 1)));
    let pair = trial.ids("-trader-", 1).into_iter().chain(trial.others(1)?).collect::<Vec<_>>();
    trial.way.load(&pair[..1], &json!({ "items": goods }))?;
    time(|round| trial.way.transfer(&pair[round % 2], &pair[1 - round % 2], &goods))
}

fn history(trial: &Trial, count: usize) -> Result<Vec<Duration>> {
    same(trial.way.event(&trial.hub, "trade", &json!(trial.others(count)?))?, json!(count))?;
    time(|_| same(trial.way.transfers(&trial.hub, 10)?, 10))
}

fn listing(trial: &Trial, count: usize) -> Result<Vec<Duration>> {
    trial.way.load(&trial.ids(":", count - 1), &json!({ "state": {} }))?;
    time(|_| {
        let (mut listed, mut after) = (0, String::new());
        while listed < count {
            let mut page = trial.way.list(&trial.name, &after)?;
            listed += page.len();
            after = page.pop().context("the listing ended early")?;
        }
        same(listed, count)
    })
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let file = arguments.next().context("name a cluster file")?;
    let (cluster, python) = (ClusterFile::read(&file)?, Python::start(&file)?);
    let wanted = arguments.next().unwrap_or_default();
    let (library, http) = (Library::connect(&cluster)?, Http::connect(&cluster));
    library.deploy("probe", PROBE)?;
    let map = library.client.map();
    println!(
        "| Feature | N | Library | HTTP | Python | Library, 10 N | HTTP, 10 N | Python, 10 N |\n{}|",
        "|---".repeat(8)
    );
    for (title, usual, feature) in FEATURES.iter().filter(|(title, ..)| title.contains(&wanted)) {
        print!("| {title} | {usual} |");
        for (size, way) in [*usual, usual * 10]
            .into_iter()
            .flat_map(|size| [(size, &library as &dyn Way), (size, &http), (size, &python)])
        {
            let name = format!("t{:x}", rand::random::<u32>());
            let trial = Trial { way, map: &map, hub: format!("{name}:hub"), name };
            way.load(std::slice::from_ref(&trial.hub), &probe())?;
            let mut times = feature(&trial, size).with_context(|| format!("{title}, with N = {size}"))?;
            times.sort();
            let ms = |at: usize| times[at].as_secs_f64() * 1000.0;
            print!(" {:.2} / {:.1} |", ms(times.len() / 2), ms(times.len() - 1));
        }
        println!();
    }
    Ok(())
}
