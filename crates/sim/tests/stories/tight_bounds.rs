//! Reads whose bound is shorter than a round trip.

use crate::world::{World, world};
use lanternfall_model::protocol::{Op, Transfer};
use lanternfall_model::{Code, Items, MS};
use serde_json::json;

const READER: &str = "return {
    count = function(_, event)
        return world.count(event.args, 'coins', { max_age_ms = 10 })
    end,
}";

#[test]
fn a_count_is_soon_stale_though_transfers_keep_reserving_its_item() {
    for gap in [70, 80, 90, 100, 110].map(|ms| ms * MS) {
        let mut cluster = world();
        cluster.deploy("reader", READER).unwrap();
        let (payer, payee) = (cluster.object_on(1, "payer", &[("coins", 500)]), cluster.object_on(2, "payee", &[]));
        let reader = cluster.id_on(3, "reader");
        cluster.create(&reader, Some("reader"), json!({}), &[]).unwrap();
        cluster.event(&reader, "count", json!(payee)).unwrap();
        (cluster.network.delay, cluster.network.client_delay, cluster.network.jitter) = (10 * MS, 0, 0);
        cluster.run_for(gap);

        let (began, count) = (cluster.now(), cluster.begin_event(&reader, "count", json!(payee)));
        while cluster.outcome(count).is_none() {
            let transfer = Transfer { to: payee.clone(), give: Items::of([("coins", 1)]), take: Items::default() };
            cluster.begin(&payer, Op::Transfer(Box::new(transfer)));
            cluster.run_for(gap);
        }
        let (answer, took) = (cluster.wait_for_result(count).map_err(|error| error.code), cluster.now() - began);
        assert_eq!((answer, took < 500 * MS), (Err(Code::Stale), true), "{gap}: {took}");
    }
}
