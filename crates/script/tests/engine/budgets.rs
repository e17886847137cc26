//! Hostile scripts. These tests count cost; `examples/hostile.rs` times the same scripts.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::{Engine, Shortage, TurnEnd, budget, compile};
use serde_json::json;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

include!("../hostile.in");

#[test]
fn every_runaway_gets_limit_and_leaves_the_engine_sound() {
    let mut rig = Rig::new("return 1", json!({}));
    let good = rig.script.clone();
    for (body, part) in RUNAWAYS {
        rig.script = compile("s", &handler(body)).unwrap();
        let error = rig.run().expect_err(body);
        assert!(error.code == Code::Limit && error.message.contains(part), "{body}: {error}");
        rig.script = good.clone();
        assert_eq!(rig.run().unwrap(), 1);
        assert!(rig.engine.heap_bytes() < 3 * budget::HANDLER_BYTES, "{body}");
    }
}

#[test]
fn a_long_turn_is_preempted_and_gives_the_right_answer() {
    let body = "self.state.t = {}; local sum = 0
        for i = 1, 50000 do sum += math.max(i, select('#', table.unpack({ i, i }))) end
        self.state.t.sum = sum";
    let mut rig = Rig::new(body, json!({}));
    rig.run().unwrap();
    assert_eq!(rig.patches, [json!({"t": {"sum": 1_250_025_001_u64}})]);
    assert!(rig.slice_costs.len() > 10);
    assert!(rig.slice_costs.iter().all(|cost| *cost < budget::SLICE_COST + 20_000), "{:?}", rig.slice_costs);
}

#[test]
fn ordinary_heavy_work_fits() {
    let body = "local list, words = {}, {}
        for i = 1, 5000 do list[i] = { score = (i * 7919) % 5003, name = 'p' .. i } end
        table.sort(list, function(a, b) return a.score > b.score end)
        for _, row in list do words[row.name] = string.format('%d', row.score) end
        local text = ''
        for _, word in words do text ..= word .. ' ' if #text > 4000 then break end end
        local count = 0
        for _ in string.gmatch(text, '%d+') do count += 1 end
        return { list[1].score, count == #string.split(text, ' ') - 1 }";
    assert_eq!(result_of(body), json!([5002, true]));
}

#[test]
fn the_watchdog_stops_work_that_the_count_misses() {
    static NOW_US: AtomicU64 = AtomicU64::new(0);
    let body = format!("local s = string.rep('1', 200000); local n\n{}", "n = s + 0\n".repeat(3_000));
    let mut rig = Rig::new(&body, json!({}));
    rig.engine = Engine::new(Some(|| NOW_US.fetch_add(1_000, Ordering::Relaxed)));
    assert_error(rig.run(), Code::Limit, "a turn may use");
}

#[test]
fn a_pause_of_the_process_at_any_moment_fails_no_script() {
    static READINGS_TO_PAUSE: AtomicI64 = AtomicI64::new(0);
    let body = "local t = {}; for i = 1, 2000 do t[i] = -i end
        table.sort(t, function(a, b) return a < b end); return t[1]";
    let mut rig = Rig::new(body, json!({}));
    rig.engine =
        Engine::new(Some(|| if READINGS_TO_PAUSE.fetch_sub(1, Ordering::Relaxed) > 0 { 0 } else { 60_000_000 }));
    let moments = (0..).take_while(|readings| {
        READINGS_TO_PAUSE.store(*readings, Ordering::Relaxed);
        assert_eq!(rig.run().unwrap(), -2000);
        READINGS_TO_PAUSE.load(Ordering::Relaxed) < 0
    });
    assert!(moments.count() > 30);
}

#[test]
fn one_creators_waiting_handlers_are_short_before_they_take_the_nodes_memory() {
    let mut rig = Rig::new("local big = table.create(60000, 0); world.sleep(1); return #big", json!({}));
    rig.host.creator = "hog";
    let mut held = Vec::new();
    let shortage = loop {
        let handler = held.push_mut(rig.start().waits());
        if let Some(shortage) = handler.shortage() {
            break shortage;
        }
    };
    assert_eq!(shortage, Shortage::Memory { of_node: false, is_reserve_full: false });
    assert!(held[0].heap_bytes() > 960_000);
    assert!(rig.engine.heap_bytes() < budget::CREATOR_HELD_BYTES * 5 / 4);
    rig.host.creator = "neighbour";
    assert_eq!(held.push_mut(rig.start().waits()).shortage(), None);

    let peak = rig.engine.heap_bytes();
    held.into_iter().for_each(|handler| rig.engine.discard(handler));
    while rig.engine.collect() {}
    assert!(rig.engine.heap_bytes() < peak / 20, "{} of {peak}", rig.engine.heap_bytes());
    rig.host.creator = "hog";
    assert_eq!(rig.start().waits().shortage(), None);
}

#[test]
fn handlers_that_share_a_vm_are_short_before_they_fill_it_with_strings() {
    let body =
        "world.sleep(1); local t = {}; for i = 1, event.args do t[i] = tostring(math.random()) end; world.sleep(1)";
    let mut rig = Rig::new(body, json!({}));
    let [first, second, neighbour] = [60_000, 60_000, 1_000].map(|count| {
        rig.event.args = packed(json!(count));
        rig.start().waits()
    });
    rig.host.creator = "hog";
    let [first, second] = [first, second].map(|handler| rig.resume(handler, 0).waits());
    assert_eq!([first.shortage(), second.shortage()], [None, Some(Shortage::Strings)]);
    rig.engine.discard(second);
    rig.host.creator = "neighbour";
    assert_eq!(rig.resume(neighbour, 0).waits().shortage(), None);
    rig.host.waiting.clear();
    rig.event.args = packed(json!(60_000));
    let newcomer = rig.start().waits();
    assert_eq!(rig.resume(newcomer, 0).waits().shortage(), None, "it has started in the full VM");
}

#[test]
fn the_cache_is_bounded_and_an_evicted_script_still_works() {
    let source = |n| {
        format!("local big = table.create(60000, {n}); return {{ go = function() world.sleep(1); return big[1] end }}")
    };
    let mut rig = Rig::module(&source(0), json!({}));
    let (first, waiting) = (rig.script.clone(), rig.start().waits());
    let ticket = rig.host.waiting.remove(0);
    for n in 1..600 {
        rig.script = compile("s", &source(n)).unwrap();
        assert_eq!(rig.run().unwrap(), n);
        assert!(rig.engine.heap_bytes() < budget::CACHE_BYTES * 2);
    }
    rig.host.waiting.push(ticket);
    assert_eq!(rig.resume(waiting, 0).outcome().unwrap(), 0);
    rig.script = first;
    assert_eq!(rig.run().unwrap(), 0);
}

#[test]
fn the_cache_counts_the_source_that_it_keeps() {
    const BOUND: usize = 4 << 20;
    let body = "a = a .. b .. a ".repeat(2_000);
    let source = |n| format!("return {{ go = function() return {n} end, long = function(a, b) {body} return a end }}");
    let mut rig = Rig::module(&source(0), json!({}));
    rig.engine.cache_at_most(BOUND);
    let scripts = Vec::from_iter((0..150).map(|n| compile("s", &source(n)).unwrap()));
    for (n, script) in scripts.iter().enumerate() {
        rig.script = script.clone();
        assert_eq!(rig.run().unwrap(), n);
    }
    // A VM has the bytecode of each, which is no smaller.
    let kept: usize = scripts.iter().filter(|it| !it.source.is_unique()).map(|it| it.source.len()).sum();
    assert!((BOUND / 4..BOUND * 11 / 20).contains(&kept), "{kept} bytes of source are kept");
}

#[test]
fn a_crowded_cache_keeps_little_of_the_handlers_that_have_not_run() {
    let source = |n: usize| {
        let rare =
            (0..10).map(|at| format!("function it.rare{at}(_, e) return {{ e.args, 'answer {at} of {n}' }} end "));
        format!("local it = {{}} {} function it.go() return {n} end return it", String::from_iter(rare))
    };
    let scripts = Vec::from_iter((0..2_000).map(|n| compile("s", &source(n)).unwrap()));
    let [whole, thin] = [usize::MAX, 0].map(|bytes| {
        let mut rig = Rig::module(&source(0), json!({}));
        rig.engine.thin_beyond(bytes);
        for (n, script) in scripts.iter().enumerate() {
            rig.script = script.clone();
            assert_eq!(rig.run().unwrap(), n);
        }
        let heap_bytes = rig.engine.heap_bytes();
        (rig.event.name, rig.event.args) = ("rare7".into(), packed(json!(1)));
        assert_eq!(rig.run().unwrap(), json!([1, "answer 7 of 1999"]));
        heap_bytes
    });
    assert!(thin < whole / 3, "{thin} bytes against {whole}");
}

#[test]
fn a_thin_script_still_has_all_that_its_handler_can_reach() {
    let common = "local it = { limit = 5, creator = 'own' } function it.twice(_, n) return 2 * n end";
    for (go, is_thinned) in [
        ("function it.go(self) return self.limit * 2 end", true),
        ("function it.go(self) return self.twice(nil, #self.creator + 2) end", true),
        ("function it.go(self) world.sleep(1) return self.limit * 2 end", true),
        ("function it.go() return it['tw' .. 'ice'](nil, 5) end", true),
        ("function helper() return it.limit end function it.go() return helper() * 2 end", true),
        ("function it.go(self) return self:twice(5) end", false),
        ("function it.go(self) return self[('TIMIL'):lower():reverse()] * 2 end", false),
        ("setmetatable(it, { __index = { more = 10 } }) function it.go(self) return self.more or 10 end", false),
    ] {
        let mut rig = Rig::module(&format!("{common} {go} return it"), json!({}));
        rig.engine.thin_beyond(0);
        for _ in 0..2 {
            assert_eq!(rig.run().unwrap(), 10, "{go}");
            while rig.engine.collect() {}
        }
        assert_eq!(rig.engine.take_thin_loads(), u64::from(is_thinned), "{go}");
        rig.event.name = "missing".into();
        assert_error(rig.run(), Code::NotFound, "missing");
    }
}

#[test]
fn the_cache_counts_all_that_a_thin_script_keeps() {
    const BOUND: usize = 4 << 20;
    for hidden in ["big", "setmetatable({}, big)", "{ [big] = 1 }", "function() return big end"] {
        let source = |n| {
            let top = format!("local big = table.create(30000, {n}) local kept = {hidden}");
            format!("{top} return {{ go = function() return kept and {n} end }}")
        };
        let mut rig = Rig::module(&source(0), json!({}));
        rig.engine.cache_at_most(BOUND);
        rig.engine.thin_beyond(0);
        for n in 0..100 {
            rig.script = compile("s", &source(n)).unwrap();
            assert_eq!(rig.run().unwrap(), n);
        }
        assert!(rig.engine.heap_bytes() < 4 * BOUND, "{hidden}");
    }
}

#[test]
fn ended_handlers_leave_nothing_behind() {
    let body = "local t = self.state.t
        world.all({ function() error(t) end, function() world.sleep(1) end, function() for _ = 1, event.args do end end })";
    let mut rig = Rig::new(body, json!({"t": {"x": [1, 2, 3]}}));
    for round in 0..10_000 {
        rig.event.args = packed(json!(if round % 100 == 0 { 60_000 } else { 0 }));
        rig.host.calls.clear();
        match round % 2 {
            0 => match rig.engine.start(&rig.script, &rig.event, &mut rig.host).end {
                TurnEnd::Suspended { handler, .. } | TurnEnd::Preempted { handler } => rig.engine.discard(handler),
                _ => panic!("it should wait"),
            },
            _ => assert_error(rig.run(), Code::ScriptError, "[1,2,3]"),
        }
    }
    assert!(rig.engine.heap_bytes() < 1 << 20, "{}", rig.engine.heap_bytes());
}

/// The sizes that docs/limits.md gives.
#[test]
fn the_documented_sizes_fit() {
    for (body, expected) in [
        ("local t = {}; for i = 1, 25000 do t[i] = -i end; table.sort(t); return #t", 25_000),
        ("local t, n = {}, 0; for i = 1, 20000 do t['k' .. i] = 1 end; for _ in t do n += 1 end; return n", 20_000),
        ("local t = {}; for i = 1, 65536 do t[i] = i end; return #t", 65_536),
        ("local t = {}; for i = 1, 32768 do t[-i] = i end; return t[-32768]", 32_768),
        ("return #string.rep('x', 256 * 1024)", 256 << 10),
        ("for _ = 1, 1024 do world.sleep(1) end; return 0", 0),
        ("return #world.all(table.create(1000, function() world.sleep(1); return 1 end))", 1_000),
        ("local ids = table.create(1000, 'a'); return #world.read_all(ids)", 1_000),
    ] {
        assert_eq!(Rig::new(body, json!({})).run(), Ok(json!(expected)), "{body}");
    }
}

/// The allocator lets such a block through, since it may be the VM's own string table.
#[test]
fn a_string_whose_block_is_a_power_of_two_is_not_made_either() {
    for header in 0..128 {
        let mut rig = Rig::new(&format!("return #string.rep('x', 2 ^ 26 - {header})"), json!({}));
        assert_eq!(rig.run().unwrap_err().code, Code::Limit);
        assert!(rig.engine.heap_bytes() < 1 << 20, "{header}: {} bytes", rig.engine.heap_bytes());

        // Straight code may run a few instructions past the one that stopped it.
        let body = format!(
            "local s, pad = string.rep('x', 2 ^ 18), string.rep('x', {header})
            s = s .. s .. s .. s .. s .. s .. s .. string.sub(s, {header} + 1)
            s = s .. s .. pad; s = s .. s .. pad; s = s .. s .. pad; s = s .. s .. pad; return #s"
        );
        let mut rig = Rig::new(&body, json!({}));
        assert_eq!(rig.run().unwrap_err().code, Code::Limit);
        assert!(rig.engine.heap_bytes() < 4 << 20, "{header}: {} bytes", rig.engine.heap_bytes());
    }
}
