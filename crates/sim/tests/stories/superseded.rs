//! Paid buyers have yet to call a forge, whose code is replaced by some that is no longer brief.

use crate::world::{World, world};
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Name};
use lanternfall_sim::Cluster;
use serde_json::json;

const SHOP: &str = "return { buy = function(self, event)
    for _ = 1, 40 do world.write(event.args[1], { add = { n = 1 } }) end
    world.call(event.args[2], 'make')
    self.state.sold += 1
end }";

fn forge(more: &str) -> String {
    format!("return {{ {more} make = function(self) pcall(world.read, 'no:thing'); self.state.made += 1 end }}")
}

fn buy_across(change: impl FnOnce(&mut Cluster, &Name)) {
    let mut cluster = world();
    cluster.deploy("shop", SHOP).unwrap();
    cluster.deploy("forge", "return { make = function(self) self.state.made += 1 end }").unwrap();
    let (shop, smith) = (cluster.id_on(1, "shop"), cluster.id_on(2, "forge"));
    cluster.create(&shop, Some("shop"), json!({ "sold": 0 }), &[]).unwrap();
    cluster.create(&smith, Some("forge"), json!({ "made": 0 }), &[]).unwrap();
    cluster.event(&smith, "make", json!(null)).unwrap();
    let books = Vec::from_iter((0..3).map(|at| cluster.object_on(3, &format!("books{at}-"), &[])));
    cluster.network.slow(&[1], &[3], 40 * MS);
    // The first finds the shop idle, and holds it. The others keep reaches.
    let buyers = Vec::from_iter(books.iter().map(|id| cluster.begin_event(&shop, "buy", json!([id, smith]))));
    cluster.wait(buyers[0]).unwrap();
    cluster.run_for(200 * MS);
    change(&mut cluster, &smith);
    assert!(buyers[1..].iter().all(|buyer| cluster.wait(*buyer).is_ok()), "a paid buyer has ended half-way");
    assert_eq!(cluster.field(&smith, "made"), 4);
}

#[test]
fn they_finish_after_two_deploys() {
    buy_across(|cluster, _| {
        ["", "other = function() end,"].map(forge).iter().for_each(|it| _ = cluster.deploy("forge", it).unwrap())
    });
}

#[test]
fn they_finish_after_the_forge_is_given_another_script() {
    buy_across(|cluster, smith| {
        cluster.deploy("next", &forge("")).unwrap();
        cluster.call(smith, Op::SetScript { script: "next".into(), init: false }).unwrap();
    });
}

#[test]
fn they_finish_after_a_deploy_and_a_failover() {
    known_bug(11005, "a paid buyer has ended half-way", || {
        buy_across(|cluster, smith| {
            cluster.deploy("forge", &forge("")).unwrap();
            cluster.run_for(100 * MS);
            cluster.fail_over(smith);
        })
    });
}

#[test]
fn they_finish_after_a_deploy_that_raises_the_state_version() {
    known_bug(11005, "a paid buyer has ended half-way", || {
        buy_across(|cluster, _| {
            _ = cluster.deploy("forge", &forge("state_version = 2, _upgrade = function() end,")).unwrap()
        })
    });
}
