//! What a start or a watch has done once is not done again in a restored world.

use crate::restore::restored;
use crate::world::{World, world};
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, MS, Name, Packed, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_world::PeerMessage;
use serde_json::json;

#[test]
fn the_writes_of_a_stalled_init_apply_once_across_a_restore() {
    let source = "
        local function count(field) return function() world.write('bank', { add = { [field] = 1 } }) end end
        return { _init = function() world.all({ count('chests'), count('gems') }) end, ping = function() end }";
    let mut old = world();
    old.deploy("chest", source).unwrap();
    old.create("bank", None, json!({}), &[]).unwrap();
    old.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    let chest = old.id_on(old.owner_of("bank").unwrap() % 5 + 1, "chest");
    old.create(&chest, Some("chest"), json!({}), &[]).unwrap();
    old.run_for(5 * SECOND / 2);
    let mut new = restored(&mut old);
    old.let_go();
    for cluster in [&mut old, &mut new] {
        cluster.run_for(5 * SECOND);
        cluster.event(&chest, "ping", json!(null)).unwrap();
        assert_eq!(cluster.get("bank").unwrap().state.to_json(), json!({ "chests": 1, "gems": 1 }));
    }
}

#[test]
fn a_call_of_an_init_whose_handler_had_an_effect_and_failed_is_not_made_again_after_a_restore() {
    let source = "return {
        _init = function(self) if self.state.joins then world.call(self.state.joins, 'join') end end,
        join = function(self) self.state.n += 1; world.sleep(1); error('a mistake') end,
    }";
    for is_heard in [true, false] {
        let mut old = world();
        old.deploy("club", source).unwrap();
        let [club, member] = [1, 3].map(|node| old.id_on(node, "club"));
        old.create(&club, Some("club"), json!({ "n": 0 }), &[]).unwrap();
        if !is_heard {
            old.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
        }
        old.create(&member, Some("club"), json!({ "joins": club }), &[]).unwrap();
        old.run_for(500 * MS);
        let mut new = restored(&mut old);
        new.run_for(10 * SECOND);
        assert_eq!(new.field(&club, "n"), 1);
    }
}

/// A member's `_init` has called a club, which has counted it and now waits for a gate to open.
fn club_in_an_outage() -> (Cluster, [Name; 2]) {
    let source = "return {
        _init = function(self) if self.state.joins then self.state.n = world.call(self.state.joins, 'join') end end,
        join = function(self) self.state.n += 1; return world.call('gate', 'pass') end,
        pass = function(self) if self.state.is_shut then error({ code = 'refused', message = 'shut' }) end return 7 end,
    }";
    let mut cluster = world();
    cluster.deploy("club", source).unwrap();
    let [club, member] = [1, 3].map(|node| cluster.id_on(node, "club"));
    cluster.create("gate", Some("club"), json!({ "is_shut": true }), &[]).unwrap();
    cluster.create(&club, Some("club"), json!({ "n": 0 }), &[]).unwrap();
    cluster.create(&member, Some("club"), json!({ "joins": club }), &[]).unwrap();
    cluster.run_for(5 * SECOND);
    (cluster, [club, member])
}

fn open_gate(cluster: &mut Cluster) {
    let open = Write { set: Packed::from_json(&json!({ "is_shut": false })), ..Write::default() };
    cluster.call("gate", Op::Write(open)).unwrap();
    cluster.run_for(20 * SECOND);
}

#[test]
fn a_callee_that_sits_out_an_outage_for_an_init_goes_on_after_a_restore() {
    let (mut old, ids) = club_in_an_outage();
    let mut new = restored(&mut old);
    new.run_for(5 * SECOND);
    open_gate(&mut new);
    assert_eq!(ids.map(|id| new.field(&id, "n")), [1, 7]);
}

#[test]
fn a_callee_that_sits_out_an_outage_for_an_init_goes_on_after_splits_and_failovers() {
    let (mut cluster, ids) = club_in_an_outage();
    cluster.join_five();
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.map().shards.len(), 10);
    ids.iter().for_each(|id| cluster.fail_over(id));
    open_gate(&mut cluster);
    cluster.run_for(60 * SECOND);
    assert_eq!(ids.map(|id| cluster.field(&id, "n")), [1, 7]);
}

#[test]
fn a_callee_that_sits_out_an_outage_can_be_deleted_and_its_start_given_up() {
    let (mut cluster, [club, member]) = club_in_an_outage();
    assert_eq!(cluster.call(&club, Op::Delete).unwrap_err().code, Code::Conflict, "it is half done");
    cluster.run_for(60 * SECOND);
    cluster.call(&club, Op::Delete).unwrap();
    cluster.create(&club, Some("club"), json!({ "n": 0 }), &[]).unwrap();
    open_gate(&mut cluster);
    assert_eq!(cluster.field(&club, "n"), 0);
    cluster.call(&member, Op::SetScript { script: "club".into(), init: true }).unwrap();
    cluster.run_for(SECOND);
    assert_eq!([&club, &member].map(|id| cluster.field(id, "n")), [1, 7]);
}

#[test]
fn a_restored_watch_gets_its_objects_new_version_once_and_no_old_news_of_a_loss() {
    let source = "return {
        follow = function(_, event) world.watch(event.args, '_see') end,
        _see = function(self, event) self.state.trail ..= 'seen '; self.state.version = event.view.version end,
        _watch_lost = function(self, event) if event.args.code == 'not_found' then self.state.trail ..= 'gone ' end end,
    }";
    let mut old = world();
    old.deploy("follower", source).unwrap();
    let (id, target) = (old.id_on(1, "pet"), old.object_on(3, "keeper", &[]));
    old.create(&id, Some("follower"), json!({ "trail": "" }), &[]).unwrap();
    for watched in [&*target, "nowhere"] {
        old.event(&id, "follow", json!(watched)).unwrap();
        old.run_for(200 * MS);
    }
    let mut new = restored(&mut old);
    new.run_for(3 * SECOND);
    assert_eq!(new.field(&id, "trail"), "seen gone seen ");
    assert_eq!(new.field(&id, "version"), new.get(&target).unwrap().version);
}
