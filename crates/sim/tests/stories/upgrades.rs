//! `state_version` and `_upgrade`, through failovers, splits, rollbacks and backups.

use crate::restore::{back_up, restore};
use crate::world::{World, world};
use fastrand::Rng;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, OPERATOR, SECOND, script_object_id};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, node_info};
use serde_json::{Value as Json, json};

const ID: &str = "hall:a";

/// Its `trail` has each upgrade, and the version of the script that ran each other handler.
fn deploy(cluster: &mut Cluster, version: u32, in_upgrade: &str) {
    let source = format!(
        "local function note(self) self.state.trail ..= '{version} '; return self.state.trail end
        return {{
            state_version = {version}, go = note, _note = note,
            _upgrade = function(self, event)
                {in_upgrade}
                self.state.trail ..= `{{event.args.from}}>{{event.args.to}} `
            end,
            later = function() world.after(3000, '_note') end,
            follow = function(_, event) world.watch(event.args, '_note') end,
        }}"
    );
    cluster.deploy("aged", &source).unwrap();
    cluster.run_for(100 * MS);
}

fn create(cluster: &mut Cluster, id: &str) {
    cluster.create(id, Some("aged"), json!({ "trail": "" }), &[]).unwrap();
}

fn first_version() -> Cluster {
    let mut cluster = world();
    deploy(&mut cluster, 1, "");
    create(&mut cluster, ID);
    cluster
}

fn go(cluster: &mut Cluster, id: &str) -> Json {
    cluster.event(id, "go", json!(null)).unwrap()
}

#[test]
fn an_upgrade_runs_once_before_the_next_event_and_never_for_a_new_object() {
    let mut cluster = first_version();
    deploy(&mut cluster, 2, "");
    deploy(&mut cluster, 3, "");
    assert_eq!(cluster.field(ID, "trail"), "");
    create(&mut cluster, "hall:new");
    assert_eq!(
        [go(&mut cluster, ID), go(&mut cluster, ID), go(&mut cluster, "hall:new")],
        ["1>3 3 ", "1>3 3 3 ", "3 "]
    );

    let roll_back = |cluster: &mut Cluster| {
        cluster.call(&script_object_id(OPERATOR, "aged"), Op::Rollback).unwrap();
        cluster.run_for(100 * MS);
        go(cluster, "hall:new")
    };
    assert_eq!([roll_back(&mut cluster), roll_back(&mut cluster)], ["3 2 ", "3 2 3 "]);

    cluster.call(ID, Op::Delete).unwrap();
    deploy(&mut cluster, 1, "");
    create(&mut cluster, ID);
    deploy(&mut cluster, 2, "");
    assert_eq!(go(&mut cluster, ID), "1>2 2 ");
}

#[test]
fn timers_and_watches_wait_for_it_too() {
    let mut cluster = first_version();
    let watched = cluster.object_on(2, "watched", &[]);
    cluster.event(ID, "follow", json!(watched)).unwrap();
    cluster.event(ID, "later", json!(null)).unwrap();
    cluster.run_for(500 * MS);
    deploy(&mut cluster, 2, "world.sleep(50)");
    cluster.run_for(4 * SECOND);
    deploy(&mut cluster, 3, "world.sleep(50)");
    cluster.set_n(&watched, 1);
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(ID, "trail"), "1 1>2 2 2>3 3 ");
}

#[test]
fn a_failed_upgrade_answers_events_until_a_deploy_mends_it() {
    let mut cluster = first_version();
    cluster.event(ID, "later", json!(null)).unwrap();
    deploy(&mut cluster, 2, "error('broken')");
    for _ in 0..2 {
        let error = cluster.event(ID, "go", json!(null)).unwrap_err();
        assert!(error.code == Code::ScriptError && error.message.contains("_upgrade of hall:a failed"), "{error}");
        cluster.run_for(5 * SECOND);
    }
    let mut restored = restore(&back_up(&mut cluster, &mut Rng::with_seed(1)), &mut Rng::with_seed(1));
    for cluster in [&mut cluster, &mut restored] {
        deploy(cluster, 2, "");
        go(cluster, ID);
        assert_eq!(cluster.field(ID, "trail"), "1>2 2 2 ");
    }
}

#[test]
fn it_runs_once_wherever_its_owner_crashes_or_a_backup_is_taken() {
    for after_ms in (0..24).step_by(2) {
        let mut cluster = first_version();
        deploy(&mut cluster, 2, "self.state.trail ..= 'begun '; world.sleep(10)");
        let events = [(); 2].map(|()| cluster.begin_event(ID, "go", json!(null)));
        cluster.run_for(after_ms * MS / 2);
        let owner = cluster.owner_of(ID).unwrap();
        cluster.crash(owner, Crash::PowerLoss);
        cluster.start(owner);
        assert_eq!(events.map(|event| cluster.wait_for_result(event).unwrap()), ["begun 1>2 2 ", "begun 1>2 2 2 "]);

        deploy(&mut cluster, 3, "self.state.trail = 'begun '; world.sleep(2000)");
        assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
        cluster.begin_event(ID, "later", json!(null));
        let random = &mut Rng::with_seed(after_ms);
        let mut restored = restore(&back_up(&mut cluster, random), random);
        assert_eq!(go(&mut restored, ID), "begun 2>3 3 ");
    }
}

#[test]
fn versions_survive_splits_and_snapshots() {
    let mut cluster = first_version();
    let ids: Vec<String> = (0..40).map(|number| format!("r{number}:a")).collect();
    ids.iter().for_each(|id| create(&mut cluster, id));
    deploy(&mut cluster, 2, "");
    ids.iter().step_by(2).for_each(|id| _ = go(&mut cluster, id));
    let shards = cluster.map().shards.len();
    for node in 6..=10 {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node))))).unwrap();
        cluster.add_node(node);
    }
    cluster.run_for(40 * SECOND);
    assert!(cluster.map().shards.len() > shards);
    for (at, id) in ids.iter().enumerate() {
        assert_eq!(go(&mut cluster, id), ["1>2 2 2 ", "1>2 2 "][at % 2]);
    }
}
