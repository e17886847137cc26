//! An offer holds nothing until its stall asks for it.

use crate::foresight::{goods, market};
use crate::world::{World, buy, world_of};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Items, MS, Offer, SECOND};
use lanternfall_sim::cluster::{Crash, Setup, event_op};
use serde_json::json;

#[test]
fn a_purchase_that_is_sent_after_its_stall_has_failed_holds_nothing() {
    for delay in [0, 30 * MS, 100 * MS] {
        let (mut cluster, stall, buyer) = market();
        cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
        cluster.run_for(20 * MS);
        cluster.crash(1, Crash::PowerLoss);
        cluster.run_for(delay);
        let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
        cluster.run_for(10 * MS);
        let count = cluster.begin(&buyer, Op::Get { items: true });
        cluster.run_for(20 * MS);
        assert!(cluster.outcome(count).is_some(), "a count of the buyer's coins waits for the failed stall");
        cluster.run_for(SECOND);
        cluster.wait(purchase).unwrap();
        assert_eq!(goods(&mut cluster, [&stall, &buyer]), [[20, 3], [5, 2]]);
    }
}

const TWO_SALES: &str = r#"
    return { buy = function(self, event)
        local function sell(item)
            world.trade({ with = event.avatar, take = { coins = 10 }, give = { [item] = 1 } })
        end
        world.write(self.id, { add = { visits = 1 } })
        return world.all({
            function() return (pcall(sell, "apple")) end,
            function()
                world.read(self.id)
                for _ = 1, 3000000 do end
                return (pcall(sell, "pear"))
            end,
        })
    end }"#;

#[test]
fn an_offer_pays_once_though_missing_goods_come_while_another_branch_trades() {
    for delay in 0..40 {
        let mut cluster = world_of(Setup { step_gap: MS, ..Setup::new(5, 1) });
        cluster.deploy("stall", TWO_SALES).unwrap();
        let stall = cluster.id_on(1, "stall");
        cluster.create(&stall, Some("stall"), json!({}), &[("pear", 1)]).unwrap();
        let buyer = cluster.object_on(3, "buyer", &[("coins", 100)]);
        let depot = cluster.object_on(4, "depot", &[("apple", 1)]);
        let offer = Offer::new(Items::of([("coins", 10)]), Items::NONE);
        let purchase = cluster.begin(&stall, event_op("buy", json!(null), Some(&buyer), Some(offer)));
        cluster.run_for(delay * MS);
        cluster.event(&depot, "give", json!({ "to": stall, "items": { "apple": 1 } })).unwrap();
        cluster.wait(purchase).unwrap();
        assert!(cluster.count(&buyer, "coins") >= 90, "the apple came after {delay} ms");
    }
}
