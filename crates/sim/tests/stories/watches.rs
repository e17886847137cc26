//! A watch has one run at a time, and hears what becomes of its object.

use crate::restore::{back_up, restore};
use crate::world::{World, world};
use fastrand::Rng;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::Crash;
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

/// Its `trail` has a bracket at each end of each run.
const FOLLOWER: &str = "
    local function run(self, news)
        self.state.trail ..= `({news}`
        world.sleep(self.state.ms)
        self.state.trail ..= ')'
    end
    return {
        follow = function(_, event) world.watch(event.args, '_see') end,
        drop = function(_, event) world.unwatch(event.args) end,
        _see = function(self, event) run(self, event.view.state.n) end,
        _watch_lost = function(self, event) run(self, event.args.code) end,
    }";

/// A follower whose first run has just begun, and its target.
fn following(run_ms: u64) -> (Cluster, Name, Name) {
    let mut cluster = world();
    cluster.deploy("follower", FOLLOWER).unwrap();
    let (id, target) = (cluster.id_on(1, "pet"), cluster.object_on(3, "keeper", &[]));
    cluster.create(&id, Some("follower"), json!({ "trail": "", "ms": run_ms }), &[]).unwrap();
    cluster.event(&id, "follow", json!(target)).unwrap();
    cluster.run_for(100 * MS);
    (cluster, id, target)
}

fn count_to(cluster: &mut Cluster, target: &str, last: u64) {
    for n in 1..=last {
        cluster.set_n(target, n);
        cluster.run_for(30 * MS);
    }
}

fn trail_after(cluster: &mut Cluster, id: &str, seconds: u64) -> Json {
    cluster.run_for(seconds * SECOND);
    cluster.field(id, "trail")
}

#[test]
fn changes_during_a_run_make_one_more_with_the_newest_view() {
    let (mut cluster, id, target) = following(1_000);
    count_to(&mut cluster, &target, 6);
    assert_eq!(trail_after(&mut cluster, &id, 4), "(0)(6)");
}

#[test]
fn a_watch_that_is_set_again_waits_for_its_last_run_and_an_ended_one_has_no_more() {
    let (mut cluster, id, target) = following(1_000);
    for name in ["follow", "drop", "follow"] {
        count_to(&mut cluster, &target, 2);
        cluster.event(&id, name, json!(target)).unwrap();
    }
    assert_eq!(trail_after(&mut cluster, &id, 1), "(0)(2");
    count_to(&mut cluster, &target, 1);
    cluster.event(&id, "drop", json!(target)).unwrap();
    assert_eq!(trail_after(&mut cluster, &id, 3), "(0)(2)");
}

#[test]
fn watches_of_different_objects_run_side_by_side() {
    let (mut cluster, id, _) = following(1_000);
    let other = cluster.object_on(4, "other", &[]);
    cluster.event(&id, "follow", json!(other)).unwrap();
    assert_eq!(trail_after(&mut cluster, &id, 3), "(0(0))");
}

#[test]
fn a_run_holds_up_the_next_through_a_failover_a_split_and_a_restore() {
    let (mut cluster, id, target) = following(90_000);
    count_to(&mut cluster, &target, 2);
    cluster.crash(1, Crash::PowerLoss);
    cluster.run_for(2 * SECOND);
    cluster.start(1);
    let shards = cluster.map().shards.len();
    cluster.join_five();
    assert_eq!(trail_after(&mut cluster, &id, 40), "(0");
    assert!(cluster.map().shards.len() > shards);
    let random = &mut Rng::with_seed(1);
    let mut restored = restore(&back_up(&mut cluster, random), random);
    assert_eq!(trail_after(&mut restored, &id, 5), "(0");
    assert_eq!(trail_after(&mut restored, &id, 50), "(0)(2");
}

#[test]
fn the_news_of_a_deletion_waits_for_the_last_run() {
    let (mut cluster, id, target) = following(1_000);
    cluster.call(&target, Op::Delete).unwrap();
    assert_eq!(trail_after(&mut cluster, &id, 4), "(0)(not_found)");
}

#[test]
fn a_watch_that_an_outage_has_lost_learns_once_that_its_object_is_gone() {
    let (mut cluster, id, target) = following(10);
    let begin_outage = |cluster: &mut Cluster| {
        cluster.hold(|message| matches!(message, PeerMessage::Fetch(_) | PeerMessage::Feed(_)));
        cluster.run_for(2 * SECOND);
    };
    begin_outage(&mut cluster);
    cluster.call(&target, Op::Delete).unwrap();
    assert_eq!(cluster.field(&id, "trail"), "(0)(stale)");
    cluster.let_go();
    begin_outage(&mut cluster);
    cluster.let_go();
    assert_eq!(cluster.field(&id, "trail"), "(0)(stale)(not_found)");

    cluster.create(&target, None, json!({ "n": 7 }), &[]).unwrap();
    assert_eq!(trail_after(&mut cluster, &id, 1), "(0)(stale)(not_found)(7)");
}
