//! Where a slice may end. A view would age unseen if that were just after a read.

use crate::rig::*;
use lanternfall_script::{Engine, TurnEnd, View, budget};
use serde_json::json;
use std::cell::Cell;

thread_local!(static READINGS_TO_LEAP: Cell<i64> = const { Cell::new(0) });

fn leaping_clock() -> u64 {
    if READINGS_TO_LEAP.replace(READINGS_TO_LEAP.get() - 1) > 0 { 0 } else { 5_000 }
}

/// The long string has the clock read at every safepoint, and the clock leaps at each of those readings in turn.
fn assert_used_at_once(before: &str, read: &str, is_cold: bool) {
    let body = format!("local s = string.rep('x', 70000); {before}; local view = {read}; world.now()");
    let mut preemptions = 0;
    for readings in 0..60 {
        let mut rig = Rig::new(&body, json!({}));
        (rig.engine, rig.host.cold) = (Engine::new(Some(leaping_clock)), is_cold);
        READINGS_TO_LEAP.set(readings);
        let mut end = rig.engine.start(&rig.script, &rig.event, &mut rig.host).end;
        loop {
            end = match end {
                TurnEnd::Suspended { handler, .. } => {
                    let (ticket, call) = rig.host.waiting.remove(0);
                    rig.engine.resume(handler, ticket, answer(&call), &mut rig.host).end
                }
                TurnEnd::Preempted { handler } => {
                    preemptions += 1;
                    let has_read = rig.host.calls.iter().any(|call| format!("{call:?}").contains("last"));
                    assert!(!has_read || rig.host.clock_ms > 0, "{body}: cold {is_cold}, leap at {readings}");
                    rig.engine.proceed(handler, &mut rig.host).end
                }
                TurnEnd::Finished { .. } => break,
                _ => panic!("{body} should finish"),
            };
        }
    }
    assert!(preemptions > 0, "{body}");
}

#[test]
fn a_script_acts_on_a_view_before_it_gives_way() {
    for read in
        ["world.read('last')", "world.read_all({'a', 'last'})", "world.count('last', 'x')", "world.items('last')"]
    {
        for before in ["world.emit('e')", "world.read('a')"] {
            assert_used_at_once(before, read, false);
            assert_used_at_once(before, read, true);
        }
    }
}

#[test]
fn an_unbroken_run_of_reads_still_gives_way() {
    let mut rig = Rig::new(&format!("local r = world.read\n{}", "r('a')\n".repeat(9_000)), json!({}));
    rig.run().unwrap();
    assert!(rig.slice_costs.len() > 1 && rig.slice_costs.iter().all(|cost| *cost < 5 * budget::SLICE_COST));
}

#[test]
fn a_watchs_handler_acts_on_its_view_before_it_gives_way() {
    for readings in 0..10 {
        let mut rig = Rig::new("world.now(); return event.view.version", json!({}));
        let state = packed(json!({ "filler": "x".repeat(60_000) }));
        rig.event.view = Some(Box::new(View { id: "v".into(), creator: "cy".into(), state, version: 4, age_ms: 1 }));
        rig.engine = Engine::new(Some(leaping_clock));
        READINGS_TO_LEAP.set(readings);
        let end = rig.engine.start(&rig.script, &rig.event, &mut rig.host).end;
        assert!(matches!(end, TurnEnd::Finished { .. }) || rig.host.clock_ms > 0, "leap at {readings}");
    }
}
