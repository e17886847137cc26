//! A turn that computes for long is preempted, and transfers to its object land meanwhile. It must not see them land.

use crate::strangers::event;
use crate::world::{World, world_of};
use lanternfall_model::protocol::{Op, Transfer};
use lanternfall_model::{Items, MS, Name, SECOND};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const SOURCE: &str = "
    local function compute()
        local sum = 0
        for step = 1, 1000000 do sum += step % 7 end
    end
    local function drift(self, first, second)
        local before = first(self)
        compute()
        self.state.drift = second(self) - before
    end
    local function coins(self) return (world.count(self.id, 'coins')) end
    local function listed(self) return world.items(self.id).coins or 0 end
    local function gems(self) return (world.count(self.id, 'gems')) end
    return {
        count = function(self) drift(self, coins, coins) end,
        list = function(self) drift(self, listed, coins) end,
        after_a_sleep = function(self) world.sleep(1); drift(self, coins, listed) end,
        fail_to_pay = function(self, event)
            if pcall(world.trade, { with = event.args, give = { coins = 1 } }) then self.state.drift = 0; return end
            drift(self, function() return 0 end, coins)
        end,
        in_branches = function(self)
            local counts = world.all({ function() return coins(self) end, function() compute(); return coins(self) end })
            self.state.drift = counts[2] - counts[1]
        end,
        once = function(self) drift(self, coins, function() return 0 end) end,
        other_item = function(self) drift(self, gems, function() coins(self); return gems(self) end) end }";

fn slow_world() -> (Cluster, Name) {
    let mut cluster = world_of(Setup { step_gap: MS, ..Setup::new(5, 1) });
    cluster.deploy("till", SOURCE).unwrap();
    let payer = cluster.object_on(2, "payer", &[("coins", 10_000)]);
    (cluster, payer)
}

fn pay(cluster: &mut Cluster, payer: &Name, till: &Name) {
    let transfer = Transfer { to: till.clone(), give: Items::of([("coins", 1)]), take: Items::NONE };
    cluster.begin(payer, Op::Transfer(Box::new(transfer)));
}

#[test]
fn a_turn_sees_the_same_coins_twice_whenever_a_transfer_lands() {
    let mut drifts = Vec::new();
    for name in ["count", "list", "after_a_sleep", "fail_to_pay", "in_branches"] {
        for ms in 0..8 {
            let (mut cluster, payer) = slow_world();
            let till = cluster.id_on(1, "till");
            cluster.create(&till, Some("till"), json!({}), &[]).unwrap();
            let audit = cluster.begin(&till, event(name, json!(payer)));
            cluster.run_for(ms * MS);
            pay(&mut cluster, &payer, &till);
            cluster.wait(audit).unwrap();
            drifts.extend((cluster.field(&till, "drift") != json!(0)).then_some((name, ms)));
        }
    }
    assert_eq!(drifts, []);
}

#[test]
fn steady_transfers_do_not_hold_up_a_turn_that_counts_them_only_once() {
    for name in ["once", "other_item"] {
        let (mut cluster, payer) = slow_world();
        let till = cluster.id_on(1, name);
        cluster.create(&till, Some("till"), json!({}), &[]).unwrap();
        let (audit, end) = (cluster.begin(&till, event(name, json!(null))), cluster.now() + SECOND);
        while cluster.now() < end {
            pay(&mut cluster, &payer, &till);
            cluster.run_for(2 * MS);
        }
        let flow_ended = cluster.now();
        cluster.wait(audit).unwrap();
        assert_eq!(cluster.now(), flow_ended, "{name} was held up");
    }
}

#[test]
fn a_turn_that_they_keep_outdating_fails_with_no_effect_and_lets_others_run() {
    let (mut cluster, payer) = slow_world();
    let till = cluster.id_on(1, "till");
    cluster.create(&till, Some("till"), json!({ "drift": "none" }), &[]).unwrap();
    let neighbour = cluster.id_on(1, "neighbour");
    cluster.create(&neighbour, Some("till"), json!({}), &[]).unwrap();
    let (began, end) = (cluster.now(), cluster.now() + SECOND);
    let audit = cluster.begin(&till, event("count", json!(null)));
    let other = cluster.begin(&neighbour, event("once", json!(null)));
    while cluster.now() < end {
        pay(&mut cluster, &payer, &till);
        cluster.run_for(2 * MS);
    }
    cluster.wait(other).unwrap();
    let took = cluster.requests[other].answered_at - began;
    assert!(took < 200 * MS, "its neighbour took {took}");
    let error = cluster.wait(audit).unwrap_err();
    assert!(error.message.contains("count once"), "{error}");
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(&till, "drift"), json!("none"));
}
