//! Room that work for a lost shard can still use up.

use crate::strangers::event;
use crate::world::{World, world_of};
use lanternfall_known_bug::known_bug;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Transfer};
use lanternfall_model::{Items, MS, NodeId};
use lanternfall_sim::cluster::{Crash, create_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const LOST: NodeId = 7;

fn lose_shard(cluster: &mut Cluster) {
    [LOST, LOST + 1].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
}

#[test]
fn a_lost_shards_undecided_trades_leave_an_object_room_to_trade_other_items() {
    let is_served_behind = |undecided: usize| {
        let capacities = Capacities { holds_per_object: 4, ..Capacities::default() };
        let cluster = &mut world_of(Setup { capacities, ..Setup::new(9, 1) });
        let (bank, ada) = (cluster.object_on(1, "bank", &[]), cluster.object_on(2, "ada", &[("gems", 1)]));
        let lost = cluster.object_on(LOST, "lost", &[("coins", 9)]);
        let give = |item| {
            Op::Transfer(Box::new(Transfer { to: bank.clone(), give: Items::of([(item, 1)]), take: Items::NONE }))
        };
        cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
        (0..undecided).for_each(|_| _ = cluster.begin(&lost, give("coins")));
        cluster.run_for(50 * MS);
        lose_shard(cluster);
        cluster.stop_intercepting();
        cluster.call(&ada, give("gems")).is_ok()
    };
    let [behind_one, behind_many] = [1, 4].map(is_served_behind);
    assert!(behind_one);
    known_bug(322, "no room", || assert!(behind_many, "no room"));
}

#[test]
fn requests_for_a_start_that_needs_a_lost_shard_leave_room_to_wait_for_other_starts() {
    const SLOW: &str = "return {
        _init = function(self) if self.state.peer then world.read(self.state.peer) else world.sleep(50) end end,
        knock = function() end,
    }";
    let is_served_behind = |parked: usize| {
        let capacities = Capacities { parked_bytes: 8_000, ..Capacities::default() };
        let cluster = &mut world_of(Setup { capacities, ..Setup::new(9, 1) });
        cluster.deploy("slow", SLOW).unwrap();
        let [first, stuck, healthy] = ["first", "stuck", "healthy"].map(|name| cluster.id_on(1, name));
        cluster.create(&first, Some("slow"), json!({}), &[]).unwrap();
        let lost = cluster.object_on(LOST, "lost", &[]);
        lose_shard(cluster);
        let knock = || event("knock", json!("x".repeat(1_000)));
        cluster.begin(&stuck, create_op(Some("slow"), json!({ "peer": lost }), &[]));
        (0..parked).for_each(|_| _ = cluster.begin(&stuck, knock()));
        cluster.run_for(50 * MS);
        cluster.begin(&healthy, create_op(Some("slow"), json!({}), &[]));
        cluster.call(&healthy, knock()).is_ok()
    };
    let [behind_one, behind_many] = [1, 10].map(is_served_behind);
    assert!(behind_one);
    known_bug(322, "no room", || assert!(behind_many, "no room"));
}
