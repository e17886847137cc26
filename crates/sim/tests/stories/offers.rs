//! An offer holds nothing until its stall asks for it.

use crate::foresight::{goods, market};
use crate::world::buy;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::cluster::Crash;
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
