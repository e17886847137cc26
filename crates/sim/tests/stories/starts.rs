//! An `_init` or `_upgrade` that fails after it has saved a turn, and what a change of script starts.

use crate::restore::restored;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Op, Outcome};
use lanternfall_model::{Code, MS, OPERATOR, SECOND, script_object_id};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::Fate;
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const JAR: &str = "hall:jar";
const REGISTRY: &str = "return { note = function(self) assert(self.state.n >= 0, 'shut'); self.state.n += 1 end }";

fn deploy(cluster: &mut Cluster, name: &str, fields: &str) {
    let source = format!("return {{ amount = function(self) return self.state.amount end, {fields} }}");
    cluster.force_deploy(name, &source).unwrap();
    cluster.run_for(100 * MS);
}

/// A start that turns coins into cents, and then does `rest`.
fn deploy_start(cluster: &mut Cluster, start: &str, rest: &str) {
    deploy(
        cluster,
        "jar",
        &format!("state_version = 2, {start} = function(self) self.state.amount *= 100; {rest} end"),
    );
}

/// A jar of 7 coins that has yet to get through this start. `FAR` in `rest` is a registry on another node.
fn jar(start: &str, rest: &str, steer: impl FnMut(&PeerMessage) -> Fate + 'static) -> (Cluster, String) {
    let mut cluster = world();
    cluster.deploy("registry", REGISTRY).unwrap();
    let far = cluster.id_on(cluster.owner_of(JAR).unwrap() % 5 + 1, "registry").to_string();
    cluster.create(&far, Some("registry"), json!({ "n": 0 }), &[]).unwrap();
    cluster.steer(steer);
    let rest = rest.replace("FAR", &format!("'{far}'"));
    if start == "_init" {
        deploy_start(&mut cluster, start, &rest)
    } else {
        deploy(&mut cluster, "jar", "")
    }
    cluster.create(JAR, Some("jar"), json!({ "amount": 7, "n": 0 }), &[]).unwrap();
    deploy_start(&mut cluster, start, &rest);
    (cluster, far)
}

fn amount(cluster: &mut Cluster) -> Result<Json, Code> {
    cluster.event(JAR, "amount", json!(null)).map_err(|error| error.code)
}

fn set_script(cluster: &mut Cluster, script: &str, init: bool) -> Outcome {
    cluster.call(JAR, Op::SetScript { script: script.into(), init })
}

#[test]
fn calls_that_time_out_apply_once_and_so_does_the_turn_before_them() {
    let call = "world.call(FAR, 'note')";
    let side_by_side = format!("world.all({{ function() {call} end, function() {call} end }})");
    for start in ["_init", "_upgrade"] {
        for (rest, notes) in [(call, 1), (&side_by_side, 2)] {
            let lose_receipts =
                |it: &PeerMessage| if matches!(it, PeerMessage::Receipts { .. }) { Fate::Drop } else { Fate::Pass };
            let (mut cluster, far) = jar(start, rest, lose_receipts);
            for _ in 0..3 {
                assert_eq!(amount(&mut cluster), Err(Code::Timeout));
                cluster.run_for(3 * SECOND);
            }
            cluster.let_go();
            assert_eq!(
                (amount(&mut cluster), cluster.field(&far, "n")),
                (Ok(json!(700)), json!(notes)),
                "{start} {rest}"
            );
        }
    }
}

#[test]
fn a_failed_call_read_or_turn_is_tried_again_through_a_failover_and_a_restore() {
    for start in ["_init", "_upgrade"] {
        for rest in [
            "world.call('far:late', 'note')",
            "world.sleep(1); world.read('far:late', { fresh = true })",
            "world.sleep(1); world.all({ function() world.read('far:late') end, function() world.sleep(50) end })",
            "assert(pcall(world.call, 'far:late', 'note'))",
            "world.call(FAR, 'note'); assert(self.state.n == 1)",
            "world.sleep(1); world.read(FAR); assert(self.state.n == 1)",
        ] {
            let (mut cluster, _) = jar(start, rest, |_| Fate::Pass);
            assert!(amount(&mut cluster).is_err() && amount(&mut cluster).is_err(), "{start} {rest}");
            cluster.fail_over(JAR);
            assert!(amount(&mut cluster).is_err(), "{start} {rest}");
            for cluster in [&mut restored(&mut cluster), &mut cluster] {
                cluster.create("far:late", Some("registry"), json!({ "n": 0 }), &[]).unwrap();
                cluster.set_n(JAR, 1);
                cluster.run_for(SECOND);
                assert_eq!(amount(cluster), Ok(json!(700)), "{start} {rest}");
            }
        }
    }
}

#[test]
fn a_deploy_mends_a_start_only_if_it_would_have_saved_the_same() {
    for start in ["_init", "_upgrade"] {
        let (mut cluster, _) = jar(start, "world.sleep(1); error('typo')", |_| Fate::Pass);
        assert_eq!(amount(&mut cluster), Err(Code::ScriptError));
        deploy_start(&mut cluster, start, "self.state.amount += 5; world.sleep(1)");
        assert_eq!(amount(&mut cluster), Err(Code::ScriptError));
        assert!(cluster.logs.iter().any(|line| line.text.contains("so the earlier goes on")));
        if start == "_upgrade" {
            deploy(&mut cluster, "jar", "");
            assert_eq!(amount(&mut cluster), Err(Code::ScriptError), "the first version must not see cents");
        }

        deploy_start(&mut cluster, start, "world.sleep(1); self.state.amount += 1; world.sleep(5000)");
        cluster.run_for(SECOND);
        cluster.fail_over(JAR);
        assert_eq!(amount(&mut cluster), Ok(json!(701)));
    }
}

#[test]
fn a_stalled_start_ends_with_its_object_or_with_another_scripts_init() {
    for is_deleted in [true, false] {
        let (mut cluster, _) = jar("_upgrade", "world.sleep(1); error('typo')", |_| Fate::Pass);
        assert_eq!(amount(&mut cluster), Err(Code::ScriptError));
        deploy(&mut cluster, "plain", "");
        assert_eq!(set_script(&mut cluster, "plain", false).unwrap_err().code, Code::Conflict);
        if is_deleted { cluster.call(JAR, Op::Delete) } else { set_script(&mut cluster, "plain", true) }.unwrap();
        assert_eq!(amount(&mut cluster), if is_deleted { Err(Code::NotFound) } else { Ok(json!(700)) });
        let waiting = |node| cluster.host(node).status().unwrap().gauges.suspended_handlers;
        assert_eq!(cluster.nodes().into_iter().map(waiting).sum::<u64>(), 0);
    }
}

#[test]
fn a_stalled_init_is_given_up_once_its_script_has_none() {
    let (mut cluster, _) = jar("_init", "world.sleep(1); error('typo')", |_| Fate::Pass);
    assert_eq!(amount(&mut cluster), Err(Code::ScriptError));
    deploy(&mut cluster, "jar", "state_version = 2");
    assert_eq!(amount(&mut cluster), Ok(json!(700)));
}

#[test]
fn a_start_may_catch_its_errors() {
    let (mut cluster, _) =
        jar("_init", "if not pcall(world.call, 'far:late', 'note') then self.state.amount += 1 end", |_| Fate::Pass);
    assert_eq!(amount(&mut cluster), Ok(json!(701)));
}

#[test]
fn an_id_is_free_after_its_creation_has_timed_out_waiting_for_a_script() {
    for phase_ms in [0, 700, 1_400] {
        let mut cluster = world();
        deploy(&mut cluster, "jar", "");
        let id = cluster.id_on(cluster.owner_of(&script_object_id(OPERATOR, "jar")).unwrap() % 5 + 1, "jar");
        cluster.run_for(phase_ms * MS);
        cluster.hold(|message| matches!(message, PeerMessage::Fetch(_) | PeerMessage::WantCopy(_)));
        let create = Op::Create(Box::new(Create { script: Some("jar".into()), ..Create::default() }));
        cluster.submit(0, Call::new(id.clone(), create).timeout_ms(100));
        cluster.run_for(3 * SECOND);
        cluster.let_go();
        cluster.create(&id, Some("jar"), json!({}), &[]).unwrap();
    }
}

const TICKING: &str =
    "_init = function(self) self.state.amount = 0; world.after(9000, '_add', 1); world.after(9000, '_old') end,
    _add = function(self, event) self.state.amount += event.args end, _old = function() end";

#[test]
fn another_script_keeps_the_state_and_the_timers_that_it_has_handlers_for() {
    let mut cluster = world();
    deploy(&mut cluster, "jar", TICKING);
    deploy(
        &mut cluster,
        "mended",
        "_init = function(self) self.state.amount = -1 end, _add = function(self) self.state.amount += 10 end",
    );
    cluster.create(JAR, Some("jar"), json!({}), &[]).unwrap();
    assert_eq!(amount(&mut cluster), Ok(json!(0)));
    set_script(&mut cluster, "mended", false).unwrap();
    cluster.fail_over(JAR);
    for cluster in [&mut restored(&mut cluster), &mut cluster] {
        cluster.run_for(10 * SECOND);
        assert_eq!((amount(cluster), cluster.logs.len()), (Ok(json!(10)), 0));
        set_script(cluster, "jar", true).unwrap();
        assert_eq!(amount(cluster), Ok(json!(0)));
        set_script(cluster, "mended", true).unwrap();
        cluster.run_for(10 * SECOND);
        assert_eq!(amount(cluster), Ok(json!(-1)));
    }
}

#[test]
fn another_script_runs_its_init_on_no_state_and_a_store_is_state() {
    for (init, expected) in [("", json!(0)), ("world.store('book'):set('a', 1)", Json::Null)] {
        let mut cluster = world();
        deploy(&mut cluster, "jar", &format!("_init = function() {init} end"));
        deploy(&mut cluster, "ticking", TICKING);
        cluster.create(JAR, Some("jar"), json!({}), &[("coins", 3)]).unwrap();
        assert_eq!(amount(&mut cluster), Ok(Json::Null));
        set_script(&mut cluster, "ticking", false).unwrap();
        assert_eq!(amount(&mut cluster), Ok(expected));
    }
}

#[test]
fn another_script_must_fit_the_states_version() {
    let (mut cluster, _) = jar("_upgrade", "", |_| Fate::Pass);
    assert_eq!(amount(&mut cluster), Ok(json!(700)));
    deploy(&mut cluster, "older", "");
    deploy(&mut cluster, "unready", "state_version = 3");
    deploy(
        &mut cluster,
        "newer",
        "state_version = 3, _upgrade = function(self, event) self.state.amount += event.args.from end",
    );
    assert_eq!(set_script(&mut cluster, "older", false).unwrap_err().code, Code::Conflict);
    assert_eq!(set_script(&mut cluster, "unready", false).unwrap_err().code, Code::Invalid);
    set_script(&mut cluster, "newer", false).unwrap();
    assert_eq!(amount(&mut cluster), Ok(json!(702)));
    set_script(&mut cluster, "older", true).unwrap();
    assert_eq!(amount(&mut cluster), Ok(json!(702)));
}
