//! What a script's reads cost, and when they give up.

use crate::world::{World, world};
use lanternfall_model::{MS, SECOND};
use lanternfall_world::PeerMessage;
use serde_json::json;

const READER: &str = "
    return {
        survey = function(self, event)
            local ids = table.create(8, event.args.near)
            table.insert(ids, event.args.far)
            local function glance() return self.state.n + world.read(event.args.quick).state.n end
            local function survey() return #world.read_all(ids, { max_age_ms = 5000 }) end
            local seen = world.all({ glance, survey })[2]
            return seen
        end,
        stare = function(self, event)
            local n = self.state.n
            for _, id in event.args do world.read(id, { fresh = true }) end
            self.state.n = n + 1
        end,
    }";

/// Each run of the turn waits for the same fetches, so their answers wake it many times.
#[test]
fn a_read_that_is_woken_before_its_last_fetch_is_back_is_not_stale() {
    let cluster = &mut world();
    cluster.deploy("reader", READER).unwrap();
    let reader = cluster.id_on(1, "reader");
    cluster.create(&reader, Some("reader"), json!({ "n": 0 }), &[]).unwrap();
    let [quick, near, far] = [(2, "quick"), (3, "near"), (4, "far")].map(|(on, id)| cluster.object_on(on, id, &[]));
    cluster.hold(|message| matches!(message, PeerMessage::Fetched { .. }));
    let survey = cluster.begin_event(&reader, "survey", json!({ "quick": quick, "near": near, "far": far }));
    cluster.run_for(20 * MS);
    cluster.set_n(&reader, 1);
    let mut held = cluster.take_held();
    for id in [quick, near, far] {
        let is_due = |it: PeerMessage| matches!(it, PeerMessage::Fetched { view, .. } if view.id == id);
        held.extract_if(.., |it| it.peer_message().is_some_and(is_due)).for_each(|packet| cluster.deliver(packet));
        cluster.run_for(20 * MS);
    }
    cluster.let_go();
    assert_eq!(cluster.wait_for_result(survey), Ok(json!(9)));
}

#[test]
fn a_hot_objects_fresh_reads_take_one_round_trip_each() {
    let cluster = &mut world();
    cluster.deploy("reader", READER).unwrap();
    let reader = cluster.id_on(1, "reader");
    cluster.create(&reader, Some("reader"), json!({ "n": 0 }), &[]).unwrap();
    let ids = [2, 3, 4].map(|node| cluster.object_on(node, "target", &[]));
    (1..5).for_each(|node| cluster.network.slow(&[node], &Vec::from_iter(node + 1..=5), 20 * MS));
    let stares = Vec::from_iter((0..36).map(|_| {
        cluster.run_for(SECOND / 6);
        cluster.begin_event(&reader, "stare", json!(ids))
    }));
    let failed = stares.into_iter().filter(|stare| cluster.wait(*stare).is_err()).count();
    let began = cluster.now();
    cluster.event(&reader, "stare", json!(ids)).unwrap();
    let round_trips = (cluster.now() - began) / (40 * MS);
    assert_eq!((failed, round_trips), (0, 4), "three reads and a commit");
}
