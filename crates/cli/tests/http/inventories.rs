//! Inventories of thousands of kinds, with the longest names.

use crate::backup::{command, succeed};
use crate::cluster::Cluster;
use crate::world::{self, PURCHASE, Visitor};
use lanternfall_model::limits::{COUNT_END, CREATOR_BYTES, ITEM_KINDS, ITEM_KINDS_BY_GIFT};
use serde_json::{Value, json};
use std::ops::Range;

const APPRAISER: &str = r#"
return { appraise = function(self, event)
    local items, kinds = world.items(event.avatar), 0
    self.state.looks = (self.state.looks or 0) + 1
    world.sleep(1)
    for _ in items do kinds += 1 end
    return { kinds, (world.count(event.avatar, event.args)) }
end }
"#;

fn name(kind: usize) -> String {
    format!("{kind:064}")
}

fn kinds(range: Range<usize>, count: u64) -> Value {
    Value::from_iter(range.map(|kind| (name(kind), count)))
}

/// What an operator sends does not count as a gift.
fn giver(cluster: &Cluster) -> Visitor {
    Visitor::holding(cluster, 1, &world::token(cluster, "creator", "gil"))
}

fn gift(to: &str, range: Range<usize>) -> Value {
    json!({ "from": "depot:main", "to": to, "give": kinds(range, 2) })
}

#[test]
fn an_avatar_is_given_thousands_of_kinds_and_can_still_buy() {
    let cluster = world::start();
    let (operator, giver) = (Visitor::operator(&cluster, 1), giver(&cluster));
    let depot = json!({ "creator": "gil", "items": kinds(0..ITEM_KINDS, COUNT_END - 1), "state": { "text": "x".repeat(65_000) } });
    operator.send("PUT /v1/objects/depot:main", depot).ok();
    assert_eq!(
        operator.send("PATCH /v1/objects/depot:main", json!({ "mint": { "gem": 1 } })).failure(),
        (422, "limit")
    );

    let mut watch = operator.watch("/v1/objects/ann/watch");
    giver.send("POST /v1/transfers", gift("ann", 0..5_000)).ok();
    while watch.next("view")["items"][name(4_999)] != 2 {}
    // Ann began with coins and a key.
    let full = ITEM_KINDS_BY_GIFT - 2;
    giver.send("POST /v1/transfers", gift("ann", 5_000..full)).ok();
    assert!(giver.send("POST /v1/transfers", gift("ann", full..full + 1)).message().contains("gifts"));
    operator.send("POST /v1/objects/market:stall/events/buy", PURCHASE).ok();
    giver.send("POST /v1/transfers", gift("ann", 7..8)).ok();
    let mut expected = kinds(0..full, 2);
    for (item, count) in [(name(7).as_str(), 4), ("coins", 990), ("key", 1), ("apple", 1)] {
        expected[item] = count.into();
    }
    assert!(operator.get("/v1/objects/ann")["items"] == expected);

    operator.send("PUT /v1/scripts/appraiser", APPRAISER).ok();
    operator.send("PUT /v1/objects/far:appraiser", json!({ "script": "appraiser" })).ok();
    // The later reads are of a replica.
    for _ in 0..3 {
        let answer = operator
            .send("POST /v1/objects/far:appraiser/events/appraise", json!({ "avatar": "ann", "args": name(7) }));
        assert_eq!(answer.ok()["result"], json!([ITEM_KINDS_BY_GIFT + 1, 4]));
    }

    let (file, restored) = (cluster.dir().join("world.jsonl"), Cluster::start(4));
    succeed(command("backup", &cluster, &file));
    succeed(command("restore", &restored, &file));
    let copy = Visitor::operator(&restored, 2);
    assert!(copy.get("/v1/objects/ann")["items"] == expected);
    assert!(copy.get("/v1/objects/depot:main")["items"] == operator.get("/v1/objects/depot:main")["items"]);
    assert!(copy.get("/v1/objects/ann/transfers") == operator.get("/v1/objects/ann/transfers"));
}

#[test]
fn gifts_fill_at_most_half_of_a_creators_share() {
    let cluster = Cluster::start(4);
    let (operator, giver) = (Visitor::operator(&cluster, 1), giver(&cluster));
    operator.send("PUT /v1/objects/depot:main", json!({ "creator": "gil", "items": kinds(0..5_000, 1_000) })).ok();
    let give = |chest: usize| {
        let id = format!("vault:chest{chest}");
        operator.send(&format!("PUT /v1/objects/{id}"), json!({ "creator": "mia" })).ok();
        giver.send("POST /v1/transfers", gift(&id, 0..5_000))
    };
    // A name, a count, and the length of each.
    let fitting = CREATOR_BYTES / 2 / (5_000 * 68);
    (0..fitting).for_each(|chest| drop(give(chest).ok()));
    assert!(give(fitting).message().contains("half its share"));
    operator.send(&format!("PATCH /v1/objects/vault:chest{fitting}"), json!({ "mint": kinds(0..5_000, 2) })).ok();
    for chest in 0..2 {
        operator.send(&format!("PATCH /v1/objects/vault:chest{chest}"), json!({ "burn": kinds(0..5_000, 2) })).ok();
    }
    give(fitting + 1).ok();
}
