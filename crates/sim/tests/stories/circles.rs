//! Two shops that call each other are parted, and keep their rivals out, whatever new owner takes them over meanwhile.

use crate::restore::restored;
use crate::world::{World, world};
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate};
use lanternfall_world::PeerMessage;
use serde_json::json;

const SHOP: &str = r#"
local shop = {}
function shop.order(self, event)
    local smith = self.state.smith
    self.state.orders += 1
    world.call(event.args, "visit", nil, { timeout_ms = 60000 })
    world.call(smith, "forge", nil, { timeout_ms = 60000 })
end
function shop.visit(self)
    self.state.visits += 1
    world.write(self.state.smith, { add = { told = 1 } })
    self.state.visits += 1
end
function shop.forge(_, event)
    world.trade({ with = event.from, give = { sword = 1 } })
end
function shop.audit(self)
    return { self.state.orders, (world.count(self.id, "sword")) }
end
return shop
"#;

/// Each shop has counted an order, and the calls of this name are held on their way.
fn ordering_until(call: &'static str) -> (Cluster, [Name; 2]) {
    let mut cluster = world();
    cluster.deploy("orders", SHOP).unwrap();
    let (smith, shops) = (cluster.id_on(3, "smith"), [cluster.id_on(1, "east"), cluster.id_on(2, "west")]);
    cluster.create(&smith, Some("orders"), json!({}), &[("sword", 2)]).unwrap();
    for id in &shops {
        cluster.create(id, Some("orders"), json!({ "orders": 0, "visits": 0, "smith": smith }), &[]).unwrap();
    }
    cluster.steer(move |message| match message {
        PeerMessage::Letters(it) if format!("{:?}", it.letters).contains(call) => Fate::Hold,
        _ => Fate::Pass,
    });
    cluster.begin_event(&shops[0], "order", json!(shops[1]));
    cluster.begin_event(&shops[1], "order", json!(shops[0]));
    cluster.run_for(100 * MS);
    assert_eq!(shops.each_ref().map(|id| cluster.field(id, "orders")), [json!(1), json!(1)]);
    (cluster, shops)
}

/// A rival that comes at once must see each order with its sword, long before any call times out.
fn assert_served(cluster: &mut Cluster, shops: &[Name; 2]) {
    let audits = shops.each_ref().map(|id| cluster.begin_event(id, "audit", json!(null)));
    cluster.run_for(300 * MS);
    cluster.let_go();
    cluster.run_for(3 * SECOND);
    for (id, audit) in shops.iter().zip(audits) {
        assert_eq!((cluster.field(id, "visits"), cluster.count(id, "sword")), (json!(2), 1));
        assert_eq!(cluster.wait_for_result(audit).unwrap(), json!([1, 1]));
    }
}

const CALLS: [&str; 2] = ["\"visit\"", "\"forge\""];

#[test]
fn a_circle_is_parted_after_both_owners_crash() {
    for call in CALLS {
        let (mut cluster, shops) = ordering_until(call);
        for node in [1, 2] {
            cluster.crash(node, Crash::PowerLoss);
            cluster.run_for(SECOND);
            cluster.start(node);
            cluster.run_for(SECOND);
        }
        assert_served(&mut cluster, &shops);
    }
}

#[test]
fn a_circle_is_parted_after_a_split() {
    for call in CALLS {
        let (mut cluster, shops) = ordering_until(call);
        cluster.join_five();
        assert!(cluster.poll_until(40 * SECOND, |cluster| cluster.map().shards.len() == 10));
        assert_served(&mut cluster, &shops);
    }
}

#[test]
fn a_circle_is_parted_after_a_restore() {
    for call in CALLS {
        let (mut cluster, shops) = ordering_until(call);
        assert_served(&mut restored(&mut cluster), &shops);
    }
}
