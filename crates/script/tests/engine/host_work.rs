//! The work that the engine does for a script is bounded, and none of it can end the process.

use crate::rig::*;
use lanternfall_model::limits::ITEM_KINDS;
use lanternfall_model::{Code, Items};
use lanternfall_script::{Answered, Engine, TurnEnd, budget};
use serde_json::json;
use std::sync::atomic::{AtomicU64, Ordering};

/// The longest that anything may hold the core, by count.
const LONGEST_SLICE: u64 = 3 * budget::STRETCH_COST;

/// Catches an error at each depth near the limit of its stack.
pub const FULL_STACK: &str =
    "local function dive(depth, rows) if depth == 0 then rows.n = 1 else dive(depth - 1, rows) end end
    return { go = function(self)
        local rows = self.state.rows
        world.sleep(1)
        for more = 0, 79 do pcall(dive, 17000 + more, rows) end
    end }";

#[test]
fn an_error_that_is_caught_on_a_full_stack_is_only_an_error() {
    assert_error(Rig::module(FULL_STACK, json!({"rows": {}})).run(), Code::Limit, "call stack");
}

/// Another handler replaces a store's table with a number, and the script then fills its old table.
fn top_after(filling: &str) -> Rig {
    let body = format!(
        "local scores = world.store('scores'); local card = scores:get('ada'); world.sleep(1)
        {filling}; return #scores:top(3)"
    );
    let mut rig = Rig::new(&body, json!({}));
    rig.host.had_effect = true;
    rig.host.store.set("ada".into(), packed(json!({"points": 1})));
    rig
}

#[test]
fn an_old_table_of_any_shape_is_put_away_in_bounded_time() {
    for filling in [
        "local tree = {}; for _ = 1, 60 do tree = { tree, tree } end; card.tree = tree",
        "local tree = {}; for _ = 1, 60 do tree = table.freeze({ tree, tree }) end; card.tree = tree",
        "local chain = {}; for _ = 1, 50000 do chain = { chain } end; card.chain = chain",
        "card.card = card",
    ] {
        for format in [None, Some(THIRD_FORMAT)] {
            let mut rig = top_after(filling);
            let handler = rig.start().waits();
            let handler = rig.as_format(handler, format);
            rig.host.store.set("ada".into(), packed(json!(1)));
            let outcome = rig.resume(handler, 0).outcome();
            // A handler of a release drops the edit, as it did there.
            assert_eq!(outcome.is_ok(), format.is_some(), "{filling}: {outcome:?}");
            assert!(rig.slice_costs.iter().all(|cost| *cost < LONGEST_SLICE), "{filling}");
        }
    }
}

#[test]
fn a_top_does_not_drop_an_edit_in_silence() {
    let mut rig = top_after("card.points = 2");
    let handler = rig.start().waits();
    rig.host.store.set("ada".into(), packed(json!(1)));
    assert_error(rig.resume(handler, 0).outcome(), Code::Conflict, "changed while");
}

#[test]
fn one_traced_step_is_bounded() {
    for call in [
        "math.max, table.unpack(table.create(7000, rows))",
        "table.move, rows, 1, 60000, 2, rows",
        "function() end, pcall(pcall, pcall, pcall, pcall, pcall, unpack(calls))",
        "print, { rows[1], table.create(400, table.create(65000)) }",
    ] {
        let body = format!(
            "local count = #self.state.rows; world.sleep(1)
            local rows, calls = self.state.rows, table.create(7999, pcall); calls[8000] = rows
            pcall({call})"
        );
        let mut rig = Rig::new(&body, json!({"rows": vec![json!({}); 20_000]}));
        let handler = rig.start().waits();
        rig.set(json!({"rows": vec![json!({}); 20_001]}));
        _ = rig.resume(handler, 0);
        let longest = rig.slice_costs.iter().max().unwrap();
        assert!(*longest < LONGEST_SLICE, "{call}: {longest}");
    }
}

/// With no clock, only the count can stop these.
#[test]
fn a_tables_empty_places_are_paid_for() {
    for scan in [
        "print(roomy)",
        "next(roomy)",
        "for _ in roomy do end",
        "table.clear(roomy)",
        "world.read_all(roomy)",
        "world.read('a', roomy)",
    ] {
        let body = format!("local roomy = table.create(65000); for _ = 1, 4000 do {scan} end");
        assert_fails(&body, Code::Limit, "CPU");
    }
}

#[test]
fn a_slow_load_is_stopped_by_the_clock_and_not_repeated_at_once() {
    static NOW_US: AtomicU64 = AtomicU64::new(0);
    static STEP_US: AtomicU64 = AtomicU64::new(1_000);
    let source = "local s = string.rep('1', 200000); for _ = 1, 500 do local _ = s + 0 end
        return { go = function() return 'loaded' end }";
    let mut rig = Rig::module(source, json!({}));
    rig.engine = Engine::new(Some(|| NOW_US.fetch_add(STEP_US.load(Ordering::Relaxed), Ordering::Relaxed)));
    let turn = rig.engine.start(&rig.script, &rig.event, &mut rig.host);
    assert!(matches!(turn.end, TurnEnd::Failed { .. }), "the load went on to its end");
    assert!(turn.cost >= budget::LOAD_TIME, "its creator pays for it");

    STEP_US.store(0, Ordering::Relaxed);
    assert_error(rig.run(), Code::Limit, "top-level code");
    NOW_US.fetch_add(10_000_000, Ordering::Relaxed);
    assert_eq!(rig.run().unwrap(), "loaded");
}

/// The host keeps them for the turn's next run.
#[test]
fn the_ids_of_reads_count_as_memory() {
    let body = "local ids = table.create(1000, 'arcade:' .. string.rep('x', 120))
        for _ = 1, event.args do pcall(world.read_all, ids) end; world.sleep(1)";
    let mut rig = Rig::new(body, json!({}));
    rig.host.finds_nothing = true;
    rig.event.args = packed(json!(20));
    assert!(rig.start().waits().heap_bytes() > 20 * 1_000 * 127);
    rig.event.args = packed(json!(400));
    assert_error(rig.run(), Code::Limit, "may allocate");
}

#[test]
fn a_waiting_handlers_call_stack_counts_as_memory() {
    let body = "local function dive(depth) if depth == 0 then world.sleep(1) else dive(depth - 1) end end; dive(12000)";
    assert!(Rig::new(body, json!({})).start().waits().heap_bytes() > 12_000 * 64);
}

/// The owner's work for each of a handler's turns grows with its waits.
#[test]
fn a_handlers_open_branches_are_bounded() {
    let nested = |groups: usize| {
        format!(
            "local function group() world.all(table.create(999, function() world.sleep(1) end)) end
            world.all(table.create({groups}, group))"
        )
    };
    let mut rig = Rig::new(&nested(2), json!({}));
    let handler = rig.start().waits();
    assert_eq!(rig.host.waiting.len(), 1_998);
    rig.engine.discard(handler);

    let mut rig = Rig::new(&nested(15), json!({}));
    let handler = rig.start().waits();
    assert!(rig.host.waiting.len() <= 2_000, "{}", rig.host.waiting.len());
    rig.engine.discard(handler);
    assert_fails("local function fork() world.all({ fork }) end; fork()", Code::Limit, "at once");
    assert_eq!(result_of("for _ = 1, 3 do world.all(table.create(1000, function() end)) end; return 1"), 1);
}

#[test]
fn the_largest_inventory_can_be_read_and_a_loop_over_it_begun_on_any_core() {
    static NOW_US: AtomicU64 = AtomicU64::new(0);
    let mut rig = Rig::new("local items = world.items('ann'); for name in items do return #name end", json!({}));
    (rig.engine, rig.host.cold) = (Engine::new(Some(|| NOW_US.fetch_add(10_000, Ordering::Relaxed))), true);
    let handler = rig.start().waits();
    let names: Vec<String> = (0..ITEM_KINDS).map(|kind| format!("{kind:064}")).collect();
    let items = Items::of(names.iter().map(|name| (name.as_str(), 2)));
    let (ticket, _) = rig.host.waiting.remove(0);
    let turn = rig.engine.resume(handler, ticket, Ok(Answered::Items { items, version: 1, age_ms: 0 }), &mut rig.host);
    assert_eq!(rig.settle(turn).outcome().unwrap(), 64);
}
