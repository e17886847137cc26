//! What a trace says that an event waited for, and what `top` counts.

use crate::strangers::event;
use lanternfall_model::diagnosis::{Trace, WaitKind};
use lanternfall_model::{Code, MS, Name, SECOND};
use lanternfall_sim::cluster::Crash;
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const MILL: &str = r#"local mill = {}
function mill.grind(_, event) world.sleep(event.args) end
local function ask(id, ms) world.call(id, "grind", ms) end
function mill.order(_, event)
    ask(event.args[1], 1)
    world.all({ function() ask(event.args[1], 20) end, function() ask(event.args[2], 700) end })
    ask(event.args[1], 1)
end
function mill.hold(self) self.state.n = 1; world.sleep(300, { hold = true }); self.state.n = 2 end
function mill.count(self) self.state.n += 1 end
function mill.look(_, event) return world.read(event.args, { timeout_ms = 150 }).id end
function mill.spin() while true do end end
function mill.jam() error("jammed") end
function mill.spread(_, event) for _ = 1, 100 do world.send(event.args, "rest", string.rep("x", 500)) end end
function mill.rest() end
return mill"#;

/// With a mill on each of the first three nodes.
fn mills() -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    cluster.deploy("mill", MILL).unwrap();
    let ids = [1, 2, 3].map(|node| cluster.id_on(node, "mill"));
    for id in &ids {
        cluster.create(id, Some("mill"), json!({}), &[]).unwrap();
    }
    cluster.run_for(2 * SECOND);
    cluster.samples.clear();
    (cluster, ids)
}

fn traces_of<'a>(cluster: &'a Cluster, handler: &str) -> Vec<&'a Trace> {
    cluster.traces.iter().map(|traced| &traced.trace).filter(|trace| trace.handler == handler).collect()
}

fn longest_wait(trace: &Trace) -> (WaitKind, Option<&Name>, u64) {
    let wait = trace.waits.iter().max_by(|one, other| one.took_ms.total_cmp(&other.took_ms)).unwrap();
    (wait.kind, wait.target.as_ref(), (wait.took_ms / 50.0).round() as u64 * 50)
}

#[test]
fn a_slow_event_names_its_slowest_callee_and_the_line_that_called_it() {
    let (mut cluster, [mill, quick, slow]) = mills();
    cluster.event(&mill, "order", json!([quick, slow])).unwrap();
    let [trace] = traces_of(&cluster, "order")[..] else { panic!("{:?}", cluster.traces) };
    assert_eq!(longest_wait(trace), (WaitKind::Call, Some(&slow), 700));
    let calls = trace.waits.iter().filter(|wait| wait.kind == WaitKind::Call);
    assert_eq!(Vec::from_iter(calls.flat_map(|wait| &wait.target)), [&quick, &quick, &slow, &quick]);
    assert_eq!(trace.stack, ["mill:3 in ask", "mill:6", "mill:6 in order"]);
    assert!(traces_of(&cluster, "grind").is_empty(), "a sleep is not slow");
}

#[test]
fn an_event_behind_a_holder_has_waited_for_its_rivals() {
    let (mut cluster, [mill, ..]) = mills();
    cluster.begin(&mill, event("hold", json!(null)));
    cluster.event(&mill, "count", json!(null)).unwrap();
    assert_eq!(longest_wait(traces_of(&cluster, "count")[0]), (WaitKind::Rivals, None, 300));
    assert!(traces_of(&cluster, "count")[0].waits.iter().any(|wait| wait.handler.as_deref() == Some("hold")));
    let queued = cluster.samples.iter().filter(|sample| sample.object == mill && sample.queued_ms > 0);
    assert_eq!(Vec::from_iter(queued.map(|sample| (sample.queued_ms + 25) / 50 * 50)), [300]);
}

#[test]
fn a_timeout_names_what_was_read_and_an_endless_loop_its_line() {
    let (mut cluster, [mill, silent, _]) = mills();
    assert_eq!(cluster.event(&mill, "spin", json!(null)).unwrap_err().code, Code::Limit);
    cluster.pause(2, SECOND);
    cluster.event(&mill, "look", json!(silent)).unwrap_err();
    let (&[spin], &[look]) = (&traces_of(&cluster, "spin")[..], &traces_of(&cluster, "look")[..]) else { panic!() };
    assert!(spin.stack == ["mill:12 in spin"] && spin.script_ms > 1.0, "{spin:?}");
    assert_eq!(longest_wait(look), (WaitKind::Read, Some(&silent), 150));
}

#[test]
fn a_handler_that_outlives_its_owner_is_traced_by_the_next() {
    let (mut cluster, [mill, quick, slow]) = mills();
    let order = cluster.begin(&mill, event("order", json!([quick, slow])));
    cluster.run_for(50 * MS);
    cluster.crash(1, Crash::PowerLoss);
    cluster.wait(order).unwrap();
    let trace = traces_of(&cluster, "order")[0];
    assert!(trace.inherited && trace.node != 1 && longest_wait(trace).1 == Some(&slow), "{trace:?}");
}

#[test]
fn every_failure_of_a_flood_is_traced_or_counted() {
    let (mut cluster, [mill, ..]) = mills();
    (0..500).for_each(|_| _ = cluster.begin(&mill, event("jam", json!(null))));
    cluster.run_for(2 * SECOND);
    cluster.event(&mill, "jam", json!(null)).unwrap_err();
    let traces = traces_of(&cluster, "jam");
    assert!(traces.len() <= 101);
    assert_eq!(traces.iter().map(|trace| 1 + trace.skipped).sum::<u64>(), 501);
}

#[test]
fn samples_add_up_to_the_messages_that_were_sent_and_received() {
    let (mut cluster, [mill, receiver, _]) = mills();
    for _ in 0..200 {
        cluster.event(&mill, "spread", json!(receiver)).unwrap();
        cluster.run_for(20 * MS);
    }
    let total = |id: &Name, part: fn(&lanternfall_world::Cost) -> u64| -> f64 {
        cluster.samples.iter().filter(|it| it.object == *id).map(|it| it.weight * part(&it.cost) as f64).sum()
    };
    let [sent, received] = [total(&mill, |cost| cost.messages), total(&receiver, |_| 1)];
    assert!(sent == 20_000.0 && (18_000.0..22_000.0).contains(&received), "{sent} and {received}");
    assert!(total(&mill, |cost| cost.logged_bytes) > 20_000.0 * 500.0 && cluster.samples.len() < 3_000);
}
