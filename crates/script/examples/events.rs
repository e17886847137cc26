//! Times the engine alone, on a host that does no work: `cargo run --release -p lanternfall-script --example events`.

mod clocks;

use clocks::{cpu_time, now_us};
use lanternfall_model::{Items, Name, Offer, Packed, format_name};
use lanternfall_script::*;
use serde_json::json;
use std::time::Instant;

const SOURCE: &str = r#"
local m = {}
function m.nothing() end
function m.key_check(self, event)
    return if world.count(event.avatar, "brass-key") == 0 then "locked" else "welcome"
end
function m.door(self, event)
    if world.count(event.avatar, "brass-key") == 0 then return "locked" end
    self.state.open = true
    world.after(5000, "_close")
    return "welcome"
end
function m.counter(self)
    self.state.sold += 1
    return self.state.sold
end
function m.ten_reads(self)
    local sum = 0
    for _, id in self.state.ids do sum += world.read(id).state.score end
    return sum
end
function m.purchase(self, event)
    world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
    self.state.sold += 1
    return "enjoy"
end
function m.loop_list() local t, n = table.create(100, 1), 0; for _, v in t do n += v end end
function m.loop_ipairs() local t, n = table.create(100, 1), 0; for _, v in ipairs(t) do n += v end end
function m.loop_map() local n = 0; for _, v in { a = 1, b = 1, c = 1, d = 1, e = 1, f = 1, g = 1, h = 1 } do n += v end end
return m"#;

struct Idle {
    state: Packed,
    remote: Packed,
}

impl Host for Idle {
    fn object(&self) -> (&Packed, u64) {
        (&self.state, 1)
    }

    fn call(&mut self, _: Ticket, call: Call) -> Option<Answer> {
        Some(Ok(match call {
            Call::Read { query: Query::State(id), .. } => {
                Answered::View(View { id, state: self.remote.clone(), version: 9, age_ms: 20 })
            }
            Call::Read { .. } => Answered::Count { count: 1, version: 9, age_ms: 20 },
            Call::Trade { .. } => return None,
            _ => Answered::Value(Packed::NIL),
        }))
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
    let offer = (name == "purchase").then(|| Offer { give: Items::of([("coins", 10)]), ..Offer::default() });
    let avatar = Some(format_name!("avatar-{number}"));
    Invocation { object: "r1:stall".into(), name: name.into(), avatar, offer, ..Invocation::default() }
}

/// Returns the counted cost.
fn finish(engine: &mut Engine, mut turn: Turn, host: &mut Idle) -> u64 {
    let mut cost = 0;
    loop {
        cost += turn.cost;
        turn = match turn.end {
            TurnEnd::Finished { .. } => return cost,
            TurnEnd::Suspended { handler, .. } => engine.resume(handler, 0, Ok(Answered::Value(Packed::NIL)), host),
            TurnEnd::Preempted { handler } => engine.proceed(handler, host),
            TurnEnd::Failed { error, .. } => panic!("{error}"),
            TurnEnd::Restart => panic!("nothing else writes"),
        };
    }
}

fn time_events(name: &str, host: &mut Idle) {
    let (mut engine, script) = (Engine::new(Some(now_us)), compile("bench", SOURCE).unwrap());
    let events: Vec<_> = (0..50_000).map(|number| event(name, number)).collect();
    let mut cost = 0;
    let mut batches_ns = [0; 15].map(|_| {
        let start = cpu_time();
        for event in &events {
            let turn = engine.start(&script, event, host);
            cost = finish(&mut engine, turn, host);
        }
        (cpu_time() - start).as_nanos() as usize / events.len()
    });
    batches_ns.sort_unstable();
    let [best, .., worst] = batches_ns;
    println!("{name:12} median {:5} ns, batches {best} to {worst}; counted {cost}", batches_ns[7]);
}

/// Keeps 100,000 purchases suspended, and times each step of ending one and starting another.
fn time_crowd(script_count: usize, host: &mut Idle) {
    let mut compiler = Compiler::new(|| {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.arg("compiler");
        command
    });
    let start = Instant::now();
    let scripts: Vec<_> = (0..script_count).map(|n| compiler.compile(&format!("s{n}"), SOURCE).unwrap()).collect();
    println!("{script_count} scripts compiled in a child process in {:.2?}", start.elapsed());

    let (mut engine, mut random) = (Engine::new(Some(now_us)), fastrand::Rng::with_seed(1));
    let (mut waiting, mut times, mut peak_bytes) = (Vec::with_capacity(100_001), Vec::new(), 0);
    for number in 0..1_000_000 {
        let (event, start) = (event("purchase", number), cpu_time());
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
    let ids: Vec<_> = (0..10).map(|n| format!("r2:player-{n}")).collect();
    let state = Packed::from_json(&json!({"open": false, "price": 10, "sold": 5, "ids": ids}));
    let host = &mut Idle { state, remote: Packed::from_json(&json!({"score": 3, "name": "Ann"})) };
    match std::env::args().nth(1).as_deref() {
        Some("compiler") => serve_compiles().unwrap(),
        Some("crowd") => [1, 20_000].into_iter().for_each(|scripts| time_crowd(scripts, host)),
        Some(name) => time_events(name, host),
        None => compile("bench", SOURCE).unwrap().handlers.iter().for_each(|name| time_events(name, host)),
    }
}
