//! Times how long hostile scripts hold the thread: `cargo run --release -p lanternfall-script --example hostile`.

mod clocks;
#[path = "../tests/engine/rig.rs"]
#[allow(dead_code)]
mod rig;

use clocks::{cpu_time, now_us};
use lanternfall_script::{Call, Engine, TurnEnd, compile};
use rig::{Rig, answer, handler};
use std::time::Duration;

include!("../tests/hostile.in");

/// Work that the count misses, and only the watchdog stops.
fn uncounted() -> Vec<String> {
    let straight = |setup: &str, step: &str| format!("{setup} while true do {} end", format!("{step};").repeat(1_500));
    let cleared = "local t = {}; for i = 1, 32000 do t[-i] = 1 end; table.clear(t);";
    vec![
        straight("local s, n = string.rep('1', 250000);", "n = s + s"),
        straight("local s, n = string.rep('1', 250000);", "n = math.abs(s)"),
        straight("local s, n = string.rep('a', 250000); local t = s .. 'b';", "n = s < t"),
        straight("local s, n = string.rep('a', 120000);", "n = s .. s"),
        straight("local s, n = string.rep('a', 250000);", "n = string.sub(s, 2)"),
        straight("local s = string.rep('a', 250000);", "s:match('^[%d%l]*')"),
        straight("local s = string.rep('(', 8000);", "s:match('%b()')"),
        straight("local s = string.rep('1', 250000); local t = table.create(7000, s);", "math.max(unpack(t))"),
        straight("local s = string.rep('1', 250000); local t = table.create(7000, s);", "bit32.band(unpack(t))"),
        straight("local s = string.rep('0', 250000); local t = table.create(7000, s);", "string.char(unpack(t))"),
        straight("local f, t = string.rep('%99.99f', 100), table.create(100, 1e308);", "f:format(unpack(t))"),
        straight("local s, r = string.rep('a', 9000), string.rep('%0', 120000);", "s:gsub('', r)"),
        straight("local s = string.rep(',', 60000);", "s:split(',')"),
        straight("local t = table.create(60000, 1/3);", "table.concat(t, '', 1, 12000)"),
        straight(cleared, "next(t)"),
        straight(&format!("{cleared} local u = table.create(20000, t);"), "world.emit('e', u)"),
        straight(&format!("{cleared} self.state.u = table.create(20, t);"), "world.sleep(1)"),
        straight(
            "local t = table.create(30000, true); for i = 1, 2000 do self.state['k' .. i] = {} end;",
            "world.sleep(1)",
        ),
        straight("local t = {}; for i = 1, 30000 do t['k' .. i] = 1 end;", "pcall(world.read, 'a', t)"),
        straight(
            "local function f(n) if n == 0 then error() end; string.gsub('x', 'x', function() f(n - 1) end) end;",
            "pcall(f, 90)",
        ),
        straight("local function f(n) if n > 0 then pcall(f, n - 1) end; error() end;", "pcall(f, 5000)"),
    ]
}

/// Starts handlers while they are small, so that they share a VM, and then lets each grow and wait.
fn hoard(growth: &str) {
    let mut rig = Rig::new(&format!("world.sleep(1); {growth}; world.sleep(2)"), serde_json::json!({}));
    rig.engine = Engine::new(Some(now_us));
    let handlers: Vec<_> = (0..60).map(|_| rig.start().waits()).collect();
    let (mut held, mut longest, mut peak_bytes) = (Vec::new(), Duration::ZERO, 0);
    for handler in handlers {
        let mut start = cpu_time();
        let mut turn = rig.engine.resume(handler, 0, answer(&rig.host.waiting[0].1), &mut rig.host);
        loop {
            (longest, peak_bytes) = (longest.max(cpu_time() - start), peak_bytes.max(rig.engine.heap_bytes()));
            start = cpu_time();
            match turn.end {
                TurnEnd::Preempted { handler } => turn = rig.engine.proceed(handler, &mut rig.host),
                TurnEnd::Suspended { handler, .. } | TurnEnd::Paused { handler, .. } => match rig.host.waiting.pop() {
                    Some((ticket, call @ Call::Sleep { ms: 1, .. })) => {
                        turn = rig.engine.resume(handler, ticket, answer(&call), &mut rig.host);
                    }
                    _ => break held.push(handler),
                },
                _ => break,
            }
        }
    }
    println!("{longest:>8.1?} with {} hoarders in {} MB  {growth:.80}", held.len(), peak_bytes / 1_000_000);
}

fn main() {
    let mut rig = Rig::new("", serde_json::json!({}));
    rig.engine = Engine::new(Some(now_us));
    let mut worst = Duration::ZERO;
    for body in RUNAWAYS.iter().map(|(body, _)| body.to_string()).chain(uncounted()) {
        let script = compile("s", &handler(&body)).unwrap();
        let (begun, mut last, mut longest) = (cpu_time(), cpu_time(), Duration::ZERO);
        let mut turn = rig.engine.start(&script, &rig.event, &mut rig.host);
        let outcome = loop {
            longest = longest.max(cpu_time() - last);
            last = cpu_time();
            turn = match turn.end {
                TurnEnd::Preempted { handler } => rig.engine.proceed(handler, &mut rig.host),
                TurnEnd::Suspended { handler, .. } | TurnEnd::Paused { handler, .. } => {
                    let (ticket, call) = rig.host.waiting.remove(0);
                    rig.engine.resume(handler, ticket, answer(&call), &mut rig.host)
                }
                TurnEnd::Failed { error, .. } => break error.to_string(),
                TurnEnd::Finished { .. } | TurnEnd::Restart { .. } => break "finished".to_owned(),
            };
        };
        println!("{longest:>8.1?} of {:>7.1?}  {body:110.110} {outcome:.40}", cpu_time() - begun);
        worst = worst.max(longest);
        rig.host = rig::Mock::default();
    }
    println!("longest slice: {worst:.1?}");
    hoard(
        "local t = {}; for i = 1, 3 do t[i] = {}; for j = 1, 32000 do t[i][j] = tostring(math.random(1e12)) end; world.sleep(1) end",
    );
    hoard("local t; for _ = 1, 200000 do t = { t } end");
    hoard(
        "local function f(n) if n > 0 then world.all({ function() f(n - 1) end, function() f(n - 1) end }) else world.sleep(2) end end; f(12)",
    );
}
