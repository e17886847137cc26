//! Room that work for a lost shard must not use up.

use crate::strangers::event;
use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Transfer};
use lanternfall_model::{Code, Items, MS, NodeId};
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
    assert_eq!([1, 4, 9].map(is_served_behind), [true; 3]);
}

#[test]
fn requests_for_a_start_that_needs_a_lost_shard_leave_room_to_wait_for_other_starts() {
    const SLOW: &str = "return {
        _init = function(self)
            if self.state.nap then world.sleep(self.state.nap) end
            if self.state.peer then world.read(self.state.peer) end
        end,
        knock = function() end,
    }";
    let is_served_behind = |objects: usize, each: usize, nap: Option<u64>| {
        let capacities = Capacities { parked_bytes: 8_000, ..Capacities::default() };
        let cluster = &mut world_of(Setup { capacities, ..Setup::new(9, 1) });
        cluster.deploy("slow", SLOW).unwrap();
        let [first, healthy] = ["first", "healthy"].map(|name| cluster.id_on(1, name));
        cluster.create(&first, Some("slow"), json!({}), &[]).unwrap();
        let lost = cluster.object_on(LOST, "lost", &[]);
        lose_shard(cluster);
        let knock = || event("knock", json!("x".repeat(1_000)));
        let mut knocks = Vec::new();
        for number in 0..objects {
            let stuck = cluster.id_on(1, &format!("stuck{number}"));
            cluster.begin(&stuck, create_op(Some("slow"), json!({ "peer": lost, "nap": nap }), &[]));
            knocks.extend((0..each).map(|_| cluster.begin(&stuck, knock())));
            cluster.run_for(5 * MS);
        }
        cluster.run_for(50 * MS);
        cluster.begin(&healthy, create_op(Some("slow"), json!({ "nap": 50 }), &[]));
        let is_served = cluster.call(&healthy, knock()).is_ok();
        let codes = knocks.into_iter().map(|knock| cluster.wait(knock).unwrap_err().code);
        let kept = codes.filter(|code| *code != Code::Overloaded).count();
        assert!((1..=8).contains(&kept), "{kept} were kept");
        is_served
    };
    // After a nap, the requests are already waiting when the start asks for the lost shard.
    let ways = [(1, 1, None), (1, 10, None), (1, 30, None), (30, 1, None), (30, 1, Some(2))];
    assert_eq!(ways.map(|(objects, each, nap)| is_served_behind(objects, each, nap)), [true; 5]);
}
