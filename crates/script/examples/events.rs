//! Times the engine alone, on a host that does no work: `cargo run --release -p lanternfall-script --example events`.
//!
//! To count a case's instructions, run `events CASE once` under `valgrind --tool=callgrind --toggle-collect=events::batch`
//! and divide by 20,000.

mod clocks;

use clocks::{cpu_time, now_us};
use lanternfall_model::{Items, Name, Offer, Packed, format_name};
use lanternfall_script::*;
use serde_json::json;
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH: usize = 20_000;
const STALL: &str = include_str!("../../../workloads/world/apple-stall.luau");
const SMALL: &str = r#"
local m = {}
function m.nothing() end
function m.caught() return (pcall(function() error({ code = "refused" }) end)) end
function m.loop_list() local t, n = table.create(100, 1), 0; for _, v in t do n += v end end
function m.loop_ipairs() local t, n = table.create(100, 1), 0; for _, v in ipairs(t) do n += v end end
function m.loop_map() local n = 0; for _, v in { a = 1, b = 1, c = 1, d = 1, e = 1, f = 1, g = 1, h = 1 } do n += v end end
local scores = {}
for player = 1, 200 do scores[`player-{player}`] = player end
function m.loop_200() local n = 0; for _, v in pairs(scores) do n += v end end
function m.loop_200_x5() for _ = 1, 5 do m.loop_200() end end
return m"#;

const LARGE: &str = r#"
local m = {}
function m.view(_, event) return world.read(event.avatar).state.n end
function m.own(self) return self.state.n end
function m.own_entry(self) return self.state.things.thing_1.x end
return m"#;

/// States in which only `n` is read: with one large field, or with many small ones before it.
fn large_states() -> [(&'static str, serde_json::Value); 4] {
    let things = |count| {
        serde_json::Map::from_iter(
            (1..=count).map(|at| (format!("thing_{at}"), json!({"x": at, "name": "x".repeat(16)}))),
        )
    };
    let mut wide = serde_json::Map::from_iter((0..4_000).map(|at| (format!("field_{at}"), json!(at))));
    wide.extend([("n".into(), json!(1)), ("things".into(), things(1).into())]);
    let [tiny, k4, k60] = [1, 100, 1_500].map(|count| json!({"n": 1, "things": things(count)}));
    [("tiny", tiny), ("4k", k4), ("60k", k60), ("wide", wide.into())]
}

fn time_large(once: bool) {
    for handler in ["view", "own", "own_entry"] {
        for (size, state) in large_states() {
            let (state, name) = (Packed::from_json(&state), format!("{handler} {size}"));
            time_events((&name, LARGE, handler), once, &mut Idle { remote: state.clone(), state });
        }
    }
}

/// A name, a source and its handler.
const CASES: [(&str, &str, &str); 13] = [
    ("nothing", SMALL, "nothing"),
    ("key_check", include_str!("../../../workloads/key-check/key-gate.luau"), "touch"),
    ("read", include_str!("../../../workloads/world/sensor.luau"), "scan"),
    ("door", include_str!("../../../workloads/world/swing-door.luau"), "touch"),
    ("ten_reads", include_str!("../../../workloads/world/scoreboard.luau"), "rank"),
    ("own_state", include_str!("../../../workloads/world/lamp.luau"), "switch"),
    ("purchase", STALL, "buy"),
    ("caught", SMALL, "caught"),
    ("loop_list", SMALL, "loop_list"),
    ("loop_ipairs", SMALL, "loop_ipairs"),
    ("loop_map", SMALL, "loop_map"),
    ("loop_200", SMALL, "loop_200"),
    ("loop_200_x5", SMALL, "loop_200_x5"),
];

/// The scripts of the workload `town`, each with its handler.
const TOWN: [(&str, &str); 8] = [
    ("innkeeper", "talk"),
    ("campfire", "say"),
    ("club-door", "knock"),
    ("allotment", "water"),
    ("quest-post", "report"),
    ("dartboard", "throw"),
    ("bakery", "buy"),
    ("citizen", "practise"),
];

fn town_bundle(script: &str) -> String {
    let text =
        |name| std::fs::read_to_string(format!("{}/../../workloads/town/{name}.luau", env!("CARGO_MANIFEST_DIR")));
    let modules = ["ranks", "speech"].map(|module| format!("\0module {module}\n{}", text(module).unwrap()));
    text(script).unwrap() + &modules.concat()
}

fn town_host() -> Idle {
    let bed = json!({"crop": "leeks", "height": 0, "is_wet": false, "waterings": 0});
    let topic = |line: &str| json!({"line": format!("{line}, %s."), "choices": [format!("More of {line}"), "Goodbye"]});
    let (profile, skills) =
        (json!({"name": "Ash 7", "guild": "Smiths", "xp": 907}), json!({"archery": 0, "fencing": 0}));
    let state = json!({
        "beds": {"east": bed, "north": bed, "south": bed},
        "topics": {"rooms": topic("Four coins a night"), "rumours": topic("The mill is haunted"), "weather": topic("Rain")},
        "recent": Vec::from_iter((0..6).map(|n| format!("[Smiths] Ash {n}: anyone for the mill run tonight?"))),
        "wares": {"bun": {"price": 2, "sold": 0}, "loaf": {"price": 5, "sold": 0}, "pie": {"price": 12, "sold": 0}},
        "guilds": ["Weavers", "Smiths"], "is_open": true, "office": "r1:office", "profile": profile, "skills": skills,
        "lessons": 0, "reports": 0, "said": 0, "sales": 0, "waterings": 0,
    });
    let remote = json!({
        "profile": profile, "skills": skills, "lessons": 0, "pose": {"at": 0, "facing": 0, "gait": "idle"},
        "outfit": {"hat": "felt cap", "coat": "oilskin", "colours": [40, 90, 7]},
    });
    Idle { state: Packed::from_json(&state), remote: Packed::from_json(&remote) }
}

struct Idle {
    state: Packed,
    remote: Packed,
}

impl Host for Idle {
    fn object(&self) -> (&Packed, u64) {
        (&self.state, 1)
    }

    fn call(&mut self, _: Ticket, call: Call) -> Option<Answer> {
        let view = |id| View { id, creator: "operator".into(), state: self.remote.clone(), version: 9, age_ms: 20 };
        Some(Ok(match call {
            Call::Read { query: Query::State(id), .. } => Answered::View(view(id)),
            Call::Read { query: Query::States(ids), .. } => Answered::Views(ids.into_iter().map(view).collect()),
            Call::Read { .. } => Answered::Count { count: 1, version: 9, age_ms: 20 },
            Call::Trade { .. } => return None,
            _ => Answered::Value(Packed::NIL),
        }))
    }

    fn pause(&mut self) -> Option<usize> {
        Some(0)
    }

    fn has_had_effect(&self) -> bool {
        false
    }

    fn prefetch(&mut self, _: &[Name]) {}

    fn print(&mut self, _: &str) {}

    fn unix_ms(&mut self) -> u64 {
        0
    }

    fn random_seed(&mut self) -> u64 {
        0
    }
}

fn event(name: &str, number: usize) -> Invocation {
    let offer = (name == "buy").then(|| Offer { give: Items::of([("coins", 10)]), ..Offer::default() });
    let walker = |offset: usize| format_name!("walker-{}", 100_000 + 10 * number + offset);
    let args = Packed::from_json(&match name {
        "rank" => (0..10).map(|n| json!(walker(n))).collect(),
        "talk" => json!({"topic": "rooms"}),
        "say" => json!({"text": format!("Drat that knave took my {number} pies"), "saying": 3}),
        "water" => json!({"bed": "north"}),
        "report" => json!({"quest": "lost-sheep", "done": 2}),
        "throw" => json!({"darts": [{"points": 7}, {"points": 20}, {"points": 3, "times": 2}]}),
        "buy" => json!({"ware": "pie"}),
        "practise" => json!({"skill": "fencing", "hours": 1}),
        _ => json!(null),
    });
    let avatar = Some(walker(0));
    Invocation { object: "r1:stall".into(), name: name.into(), args, avatar, offer, ..Invocation::default() }
}

/// Returns the counted cost.
fn finish(engine: &mut Engine, mut turn: Turn, host: &mut Idle) -> u64 {
    let mut cost = 0;
    loop {
        cost += turn.cost;
        turn = match turn.end {
            TurnEnd::Finished { .. } => return cost,
            TurnEnd::Suspended { handler, .. } | TurnEnd::Paused { handler, .. } => {
                engine.resume(handler, 0, Ok(Answered::Value(Packed::NIL)), host)
            }
            TurnEnd::Preempted { handler } => engine.proceed(handler, host),
            TurnEnd::Failed { error, .. } => panic!("{error}"),
            TurnEnd::Restart { .. } => panic!("nothing else writes"),
        };
    }
}

/// Returns the counted cost of the last event.
#[inline(never)]
fn batch(engine: &mut Engine, script: &Script, events: &[Invocation], host: &mut Idle) -> u64 {
    events.iter().fold(0, |_, event| {
        let turn = engine.start(script, event, host);
        finish(engine, turn, host)
    })
}

fn time_events((name, source, handler): (&str, &str, &str), once: bool, host: &mut Idle) {
    let (mut engine, script) = (Engine::new(Some(now_us)), compile("bench", source).unwrap());
    let events: Vec<_> = (0..BATCH).map(|number| event(handler, number)).collect();
    let cost = batch(&mut engine, &script, &events, host);
    // Valgrind cannot run `cpu_time`.
    if once {
        return println!("{name:12} counted {cost}");
    }
    let mut times_ns = [0; 25].map(|_| {
        let start = cpu_time();
        batch(&mut engine, &script, &events, host);
        (cpu_time() - start).as_nanos() as usize / BATCH
    });
    times_ns.sort_unstable();
    let [best, .., worst] = times_ns;
    println!("{name:12} median {:5} ns, batches {best} to {worst}; counted {cost}", times_ns[12]);
}

/// Runs the scripts of `town` in random order, as a node would: purchases wait, and other work empties the nearer caches.
fn time_mix() {
    let scripts = TOWN.map(|(script, _)| compile(script, &town_bundle(script)).unwrap());
    let (mut engine, mut random, host) = (Engine::new(Some(now_us)), fastrand::Rng::with_seed(1), &mut town_host());
    let (mut other_work, mut waiting) = (vec![0u8; 2 << 20], Vec::new());
    let mut times = Vec::from_iter((0..3_000).map(|_| {
        let events =
            [0; 100].map(|_| random.usize(..TOWN.len())).map(|at| (at, event(TOWN[at].1, random.usize(..BATCH))));
        other_work.iter_mut().step_by(64).for_each(|byte| *byte = std::hint::black_box(byte.wrapping_add(1)));
        let start = Instant::now();
        for turn in waiting.drain(..) {
            finish(&mut engine, turn, host);
        }
        let turns = events.iter().map(|(at, event)| engine.start(&scripts[*at], event, host));
        waiting.extend(turns.filter(|turn| !matches!(turn.end, TurnEnd::Finished { .. })));
        start.elapsed() / events.len() as u32
    }));
    times.sort_unstable();
    println!("mix          median {:?}, best tenth {:?}", times[times.len() / 2], times[times.len() / 10]);
}

/// Keeps 100,000 purchases suspended, and times each step of ending one and starting another.
fn time_crowd(script_count: usize, host: &mut Idle) {
    let mut compiler = Compiler::new(|| {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        // The child's memory limit is below what mimalloc reserves by default.
        command.arg("compiler").env("MIMALLOC_ARENA_RESERVE", "32MiB");
        command
    });
    let start = Instant::now();
    let scripts: Vec<_> = (0..script_count).map(|n| compiler.compile(&format!("s{n}"), STALL).unwrap()).collect();
    println!("{script_count} scripts compiled in a child process in {:.2?}", start.elapsed());

    let (mut engine, mut random) = (Engine::new(Some(now_us)), fastrand::Rng::with_seed(1));
    let (mut waiting, mut times, mut peak_bytes) = (Vec::with_capacity(100_001), Vec::new(), 0);
    for number in 0..1_000_000 {
        let (event, start) = (event("buy", number), cpu_time());
        let turn = engine.start(&scripts[random.usize(..script_count)], &event, host);
        waiting.push(turn);
        if waiting.len() > 100_000 {
            finish(&mut engine, waiting.swap_remove(random.usize(..100_000)), host);
        }
        times.push(cpu_time() - start);
        peak_bytes = peak_bytes.max(engine.heap_bytes());
    }
    times.sort_unstable();
    let [median, p999, p9999] = [0.5, 0.999, 0.9999].map(|share| times[(times.len() as f64 * share) as usize]);
    let mean = times.iter().sum::<std::time::Duration>() / times.len() as u32;
    println!(
        "  100,000 suspended: mean {mean:.1?}, median {median:.1?}, p99.9 {p999:.1?}, p99.99 {p9999:.1?}, \
         longest {:.1?}; heap at most {} MB",
        times[times.len() - 1],
        peak_bytes / 1_000_000
    );
}

fn main() {
    let state = json!({"lit": false, "open": false, "price": 10, "sold": 5, "switches": 7, "visits": 3});
    let remote = json!({"badge": 123_456, "name": "Walker 123456", "position": [0, 0, 0], "step": 0, "rings": 0});
    let host = &mut Idle { state: Packed::from_json(&state), remote: Packed::from_json(&remote) };
    let once = std::env::args().nth(2).is_some_and(|mode| mode == "once");
    match std::env::args().nth(1).as_deref() {
        Some("compiler") => serve_compiles().unwrap(),
        Some("mix") => time_mix(),
        Some("large") => time_large(once),
        Some("crowd") => [1, 20_000].into_iter().for_each(|scripts| time_crowd(scripts, host)),
        wanted => {
            let cases = CASES.into_iter().filter(|(name, ..)| wanted.is_none_or(|wanted| wanted == *name));
            cases.for_each(|case| time_events(case, once, host));
            for (script, handler) in
                TOWN.into_iter().filter(|it| wanted.is_none_or(|wanted| [it.1, "town"].contains(&wanted)))
            {
                time_events((handler, &town_bundle(script), handler), once, &mut town_host());
            }
        }
    }
}
