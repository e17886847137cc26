//! Whatever a creator's scripts do, it and the operator can stop them.

use crate::strangers::{Plaza, code, event, made_by};
use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Name, SECOND, format_name, script_object_id};
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::Crash;
use serde_json::json;

fn lamp(steps: u32) -> Op {
    let tick = format!("function() local sum = 0 for step = 1, {steps} do sum += step end end");
    Op::Deploy { source: format!("return {{ _init = function() world.every(10, '_tick') end, _tick = {tick} }}") }
}

#[test]
fn runaway_timers_can_be_deleted_and_replaced() {
    let mut plaza = Plaza::with_steps(20 * MS, 1 << 30);
    let script = script_object_id("mallory", "lamp");
    let region = plaza.cluster.id_in(plaza.cluster.map().shard_of(&script).id, "park");
    let as_mallory = |plaza: &mut Plaza, id: &Name, op: Op| {
        let request = plaza.as_mallory(id, op);
        code(plaza.cluster.wait(request))
    };
    assert_eq!(as_mallory(&mut plaza, &script, lamp(1)), None);
    let lamps = Vec::from_iter((0..300).map(|number| format_name!("{region}:lamp{number}")));
    let make = || Op::Create(Box::new(made_by("mallory", "lamp", json!({}))));
    let made = Vec::from_iter(lamps.iter().map(|id| plaza.cluster.begin(id, make())));
    made.into_iter().for_each(|request| _ = plaza.cluster.wait(request).unwrap());
    assert_eq!(as_mallory(&mut plaza, &script, lamp(400_000)), None);
    plaza.cluster.run_for(1_500 * MS);
    assert_eq!(as_mallory(&mut plaza, &lamps[0], Op::Get { items: false }), Some(Code::Overloaded));

    assert_eq!(code(plaza.cluster.call(&lamps[1], Op::Delete)), None);
    assert_eq!(as_mallory(&mut plaza, &lamps[2], Op::SetScript { script: "rogue".into(), init: false }), None);
    assert_eq!(as_mallory(&mut plaza, &script, Op::Rollback), None);
    plaza.cluster.run_for(SECOND);
    assert_eq!(as_mallory(&mut plaza, &lamps[0], Op::Get { items: false }), None);
}

#[test]
fn a_deleted_objects_sleepers_end_with_it() {
    for fails_over in [false, true] {
        let capacities = Capacities { suspended_handlers: 300, due_per_step: 20, ..Capacities::default() };
        let mut cluster = world_of(Setup { capacities, step_gap: MS, ..Setup::new(5, 1) });
        cluster.deploy("filler", include_str!("slices.luau")).unwrap();
        let (gone, other) = (cluster.id_on(1, "gone"), cluster.id_on(1, "other"));
        [&gone, &other].iter().for_each(|id| _ = cluster.create(id, Some("filler"), json!({}), &[]).unwrap());
        for (id, name) in [(&other, "sleepers"), (&gone, "sleepers"), (&gone, "locks"), (&gone, "locks")] {
            cluster.call(id, event(name, json!(1))).unwrap();
        }
        cluster.run_for(SECOND);
        cluster.call(&gone, Op::Delete).unwrap();
        if fails_over {
            cluster.crash(1, Crash::Kill);
        }
        cluster.create(&gone, Some("filler"), json!({}), &[]).unwrap();
        cluster.begin_event(&gone, "sleepers", json!(1));
        cluster.run_for(2 * SECOND);
        let gauges = cluster.host(cluster.owner_of(&gone).unwrap()).status().unwrap().gauges;
        assert_eq!((gauges.suspended_handlers, gauges.locks), (200, 0), "failover: {fails_over}");
    }
}
