//! What a start or a watch has done once is not done again in a restored world.

use crate::restore::restored;
use crate::world::{World, world};
use lanternfall_model::{MS, SECOND};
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

#[test]
fn a_restored_watch_runs_only_if_its_object_has_changed_since_its_last_run() {
    let source = "return {
        follow = function(_, event) world.watch(event.args, '_see', { max_hz = 0.2 }) end,
        _see = function(self, event) self.state.trail ..= event.view.state.n end,
    }";
    for (change, expected) in [("none", "0"), ("state", "01"), ("items", "00")] {
        let mut old = world();
        old.deploy("follower", source).unwrap();
        let (id, target) = (old.id_on(1, "pet"), old.object_on(3, "keeper", &[("coins", 1)]));
        old.create(&id, Some("follower"), json!({ "trail": "" }), &[]).unwrap();
        old.event(&id, "follow", json!(target)).unwrap();
        old.run_for(200 * MS);
        match change {
            "state" => old.set_n(&target, 1),
            "items" => _ = old.event(&target, "give", json!({ "to": id, "items": { "coins": 1 } })).unwrap(),
            _ => {}
        }
        assert_eq!(old.field(&id, "trail"), "0");
        let mut new = restored(&mut old);
        new.run_for(SECOND);
        let mut newer = restored(&mut new);
        newer.run_for(SECOND);
        assert_eq!(newer.field(&id, "trail"), expected, "{change}");
        // The same state again is a change like any other.
        newer.set_n(&target, u64::from(change == "state"));
        newer.run_for(6 * SECOND);
        assert_eq!(newer.field(&id, "trail").as_str().unwrap().len(), expected.len() + 1);
    }
}
