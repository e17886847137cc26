//! A handler that fails after an effect says so, and is on its object's list.

use crate::restore::{back_up, restore};
use crate::world::{World, world, world_of};
use fastrand::Rng;
use lanternfall_model::deliveries::{Delivery, FailedOp, Kind};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, MS, Name, SECOND, limits};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const TILL: &str = r#"return {
    spill = function(self) self.state.spills += 1; world.sleep(100); error("spilt") end,
    spill_later = function(self) world.after(1, "spill"); world.send(self.id, "count") end,
    close = function() world.destroy() end,
    count = function(self) self.state.counts += 1 end,
}"#;

fn till(cluster: &mut Cluster) -> Name {
    cluster.deploy("till", TILL).unwrap();
    let id = cluster.id_on(1, "till");
    cluster.create(&id, Some("till"), json!({ "spills": 0, "counts": 0 }), &[]).unwrap();
    id
}

/// The latest entries of the object's list that ended half-way.
pub fn half_done(cluster: &mut Cluster, id: &str) -> Vec<Delivery> {
    let Ok(Reply::Failed(list)) = cluster.call(id, Op::Failed(FailedOp::List)) else { panic!("{id} has no list") };
    list.failed.into_iter().filter(|it| it.had_effect && it.error.as_ref().is_some_and(|it| it.had_effect)).collect()
}

#[test]
fn it_is_listed_once_whenever_its_owner_fails_or_a_backup_is_restored() {
    for step in 0..16 {
        let mut cluster = world();
        let id = till(&mut cluster);
        let request = cluster.begin_event(&id, "spill", json!("milk"));
        cluster.run_for((20 + step * 7) * MS);
        if step % 2 == 0 {
            cluster.fail_over(&id);
            assert!(cluster.wait(request).unwrap_err().had_effect, "step {step}");
        } else {
            let random = &mut Rng::with_seed(step);
            cluster = restore(&back_up(&mut cluster, random), random);
            cluster.run_for(SECOND);
        }
        let listed = Vec::from_iter(half_done(&mut cluster, &id).iter().map(|it| (it.kind, it.args.to_json())));
        assert_eq!((listed, cluster.field(&id, "spills")), (vec![(Kind::Event, json!("milk"))], json!(1)), "{step}");
    }
}

#[test]
fn an_event_on_the_list_can_be_cleared_but_is_never_run_again() {
    let mut cluster = world();
    let id = till(&mut cluster);
    cluster.event(&id, "spill", json!(null)).unwrap_err();
    let number = half_done(&mut cluster, &id)[0].number;
    assert_eq!(cluster.call(&id, Op::Failed(FailedOp::Retry(None))), Ok(Reply::Count(0)));
    assert_eq!(cluster.call(&id, Op::Failed(FailedOp::Retry(Some(number)))).unwrap_err().code, Code::Invalid);
    cluster.call(&id, Op::Failed(FailedOp::Clear(Some(number)))).unwrap();
    cluster.run_for(SECOND);
    assert_eq!((half_done(&mut cluster, &id), cluster.field(&id, "spills")), (vec![], json!(1)));
}

#[test]
fn past_their_room_they_are_counted_by_handler_and_keep_no_send_or_timer_out() {
    let mut cluster = world_of(Setup { snapshot_after_bytes: 8 << 20, ..Setup::new(5, 1) });
    let id = till(&mut cluster);
    let (args, fitting) = (json!("x".repeat(50_000)), limits::HALF_DONE_BYTES.div_ceil(50_300));
    for _ in 0..fitting + 20 {
        assert!(cluster.event(&id, "spill", args.clone()).unwrap_err().had_effect);
    }
    for _ in 0..3 {
        cluster.event(&id, "spill_later", json!(null)).unwrap();
        cluster.run_for(SECOND);
    }
    let counted = half_done(&mut cluster, &id).into_iter().filter(|it| it.args.is_nil());
    assert_eq!(Vec::from_iter(counted.map(|it| (it.kind, it.tries))), [(Kind::Event, 20), (Kind::Timer, 3)]);
    assert_eq!(cluster.field(&id, "counts"), 3);
}

#[test]
fn the_records_of_half_done_handlers_outlive_their_object_until_they_are_cleared() {
    for is_destroyed in [true, false] {
        let mut cluster = world();
        let id = till(&mut cluster);
        cluster.event(&id, "spill", json!("milk")).unwrap_err();
        cluster.event(&id, "spill_later", json!(null)).unwrap();
        cluster.run_for(SECOND);
        let unnumbered = |all: Vec<Delivery>| Vec::from_iter(all.into_iter().map(|it| Delivery { number: 0, ..it }));
        let before = unnumbered(half_done(&mut cluster, &id));
        assert_eq!(Vec::from_iter(before.iter().map(|it| it.kind)), [Kind::Event, Kind::Timer]);
        match is_destroyed {
            true => drop(cluster.event(&id, "close", json!(null)).unwrap()),
            false => drop(cluster.call(&id, Op::Delete).unwrap()),
        }
        cluster.fail_over(&id);
        for cluster in [&mut crate::restore::restored(&mut cluster), &mut cluster] {
            let after = half_done(cluster, &id);
            assert_eq!(unnumbered(after.clone()), before);
            let retry = cluster.call(&id, Op::Failed(FailedOp::Retry(Some(after[1].number))));
            assert_eq!(retry.unwrap_err().code, Code::Invalid);
            cluster.call(&id, Op::Failed(FailedOp::Clear(None))).unwrap();
            assert_eq!(cluster.call(&id, Op::Failed(FailedOp::List)).unwrap_err().code, Code::NotFound);
        }
    }
}

#[test]
fn half_done_handlers_of_objects_that_are_gone_are_only_counted_once_records_have_no_room() {
    let mut cluster = world();
    let (region, args) = (till(&mut cluster), json!("x".repeat(60_000)));
    let ids = Vec::from_iter((0..limits::HALF_DONE_BYTES / 60_000 + 20).map(|it| format!("{region}:till{it:03}")));
    for id in &ids {
        cluster.create(id, Some("till"), json!({ "spills": 0 }), &[]).unwrap();
        cluster.event(id, "spill", args.clone()).unwrap_err();
        cluster.event(id, "close", json!(null)).unwrap();
    }
    let lists = ids.iter().filter_map(|id| cluster.call(id, Op::Failed(FailedOp::List)).ok());
    let listed = Vec::from_iter(lists.flat_map(|it| if let Reply::Failed(list) = it { list.failed } else { panic!() }));
    assert_eq!(listed.iter().map(|it| it.tries as usize).sum::<usize>(), ids.len());
    assert!(listed.len() <= ids.len() - 18, "{} entries", listed.len());
}
