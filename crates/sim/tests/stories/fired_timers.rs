//! A timer that has fired and has yet to take effect, when its object is given another script.

use crate::world::{World, world};
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::Cluster;
use serde_json::json;

const BELL: &str = r#"return {
    arm = function(_, event) for at, name in event.args do world.after(10 * at, name) end end,
    _look = function(self) world.read(self.state.far, { fresh = true }) self.state.looks += 1 end,
    _ring = function(self) self.state.rings += 1 end,
    _crack = function(self)
        assert(self.state.n == 1, "cracked")
        world.read(self.state.far, { fresh = true })
        self.state.rings += 1
    end,
}"#;

/// Its `far` is out of reach.
fn bell() -> (Cluster, Name) {
    let mut cluster = world();
    cluster.deploy("bell", BELL).unwrap();
    cluster.deploy("stone", "return { look = function() end }").unwrap();
    let (bell, far) = (cluster.id_on(1, "bell"), cluster.object_on(3, "far", &[]));
    cluster.create(&bell, Some("bell"), json!({ "far": far, "looks": 0, "rings": 0 }), &[]).unwrap();
    cluster.hold(|message| matches!(message, lanternfall_world::PeerMessage::Fetch { .. }));
    (cluster, bell)
}

/// Returns its looks, its rings and the length of its list, once `far` is back.
fn change_script(cluster: &mut Cluster, bell: &str, script: &str, init: bool) -> [u64; 3] {
    cluster.call(bell, Op::SetScript { script: script.into(), init }).unwrap();
    cluster.let_go();
    cluster.run_for(10 * SECOND);
    let Ok(Reply::Failed(list)) = cluster.call(bell, Op::Failed(FailedOp::List)) else { panic!("it has no list") };
    let [looks, rings] = ["looks", "rings"].map(|field| cluster.field(bell, field).as_u64().unwrap());
    [looks, rings, list.failed.len() as u64]
}

#[test]
fn timers_that_read_or_wait_behind_a_retry_end_or_stay_as_those_that_have_not_fired() {
    for wait in [100 * MS, 2_050 * MS, 3 * SECOND] {
        for (script, init, runs) in [("bell", true, 0), ("stone", false, 0), ("bell", false, 1)] {
            let (mut cluster, bell) = bell();
            cluster.event(&bell, "arm", json!(["_look", "_ring"])).unwrap();
            cluster.run_for(wait);
            assert_eq!(change_script(&mut cluster, &bell, script, init), [runs, runs, 0], "{wait}, {script}, {init}");
        }
    }
}

#[test]
fn one_that_was_retried_by_hand_goes_back_on_the_list() {
    let (mut cluster, bell) = bell();
    cluster.event(&bell, "arm", json!(["_crack"])).unwrap();
    cluster.run_for(100 * MS);
    cluster.set_n(&bell, 1);
    cluster.call(&bell, Op::Failed(FailedOp::Retry(None))).unwrap();
    cluster.run_for(100 * MS);
    assert_eq!(change_script(&mut cluster, &bell, "bell", true), [0, 0, 1]);
}
