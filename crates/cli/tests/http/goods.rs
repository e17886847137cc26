//! The guide's smith on real processes, and goods as HTTP shows them.

use crate::cluster::{Cluster, signal, wait_for};
use crate::world::{self, Visitor};
use rustix::process::Signal;
use serde_json::{Map, Value, json};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const BUY: &str = "POST /v1/objects/forge:smith/events/buy";
const BUYERS: [&str; 4] = ["ada", "bo", "cy", "di"];
const COINS: usize = 1_000_000;

fn smithy() -> Cluster {
    let cluster = Cluster::start_with(&["--nodes", "8", "--machines", "4", "--rtt-ms", "10"]);
    let wren = Visitor::holding(&cluster, 1, &world::token(&cluster, "creator", "wren"));
    wren.send("PUT /v1/scripts/smith", include_str!("../../../../examples/smith.luau")).ok();
    wren.send("PUT /v1/objects/forge:smith", json!({ "script": "smith", "state": { "affiliate": "guild:chest" } }))
        .ok();
    cluster.ok(1, "PUT", "/v1/objects/guild:chest", json!({ "creator": "guild" }));
    for buyer in BUYERS {
        cluster.ok(1, "PUT", &format!("/v1/objects/{buyer}"), json!({ "items": { "coins": COINS } }));
    }
    cluster
}

fn purchase(buyer: &str) -> Value {
    json!({ "avatar": buyer, "offer": { "give": { "coins": 20 }, "want": { "wren/sword": 1 } } })
}

/// Sends one order until its outcome is certain, and gives the sword if there was a sale.
fn settle(order: &Visitor, buyer: &str) -> Option<String> {
    wait_for("an order's outcome", || {
        let answer = order.send(BUY, purchase(buyer));
        let is_final = answer.status == 200 || answer.body["error"]["cause"] == "kept";
        assert!(is_final || [429, 503, 504].contains(&answer.status), "{}", answer.body);
        is_final.then(|| answer.body["result"].as_str().map(String::from))
    })
}

/// Ends the buying, also if the test fails.
struct Closing<'a>(&'a AtomicBool);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

#[test]
fn a_smith_pays_all_or_none_while_each_partys_server_is_killed_and_cut_off() {
    let mut cluster = smithy();
    let (token, mut swords) = (world::token(&cluster, "game", "north"), BUYERS.map(|_| Vec::new()));
    let (orders, sales) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let await_sales = || {
        let before = sales.load(Relaxed);
        wait_for("sales to go on", || (sales.load(Relaxed) > before + 20).then_some(()));
    };
    for (party, is_killed) in ["forge:smith", "guild:chest", "ada"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (victim, is_open) = (cluster.owner(1, party), AtomicBool::new(true));
        let far = cluster.ids().into_iter().find(|id| cluster.node(*id).machine != cluster.node(victim).machine);
        let game = Visitor::holding(&cluster, far.unwrap(), &token);
        let keep_buying = |buyer, swords: &mut Vec<String>| {
            while is_open.load(Relaxed) {
                let sword = settle(&game.keyed(&orders.fetch_add(1, Relaxed).to_string()), buyer);
                sales.fetch_add(usize::from(sword.is_some() && buyer == "ada"), Relaxed);
                swords.extend(sword);
            }
        };
        std::thread::scope(|scope| {
            let _closing = Closing(&is_open);
            for (buyer, swords) in BUYERS.into_iter().zip(&mut swords) {
                scope.spawn(move || keep_buying(buyer, swords));
            }
            await_sales();
            if is_killed {
                cluster.kill(victim);
                await_sales();
                cluster.restart(victim);
            } else {
                let machine = cluster.file.machines.iter().find(|it| it.id == cluster.node(victim).machine).unwrap();
                signal(machine.pid, Signal::STOP);
                let _resumed = crate::cut_off::Resumed(machine.pid);
                await_sales();
            }
            wait_for("the node", || (cluster.request(victim, "GET", "/readyz", &[], "").0 == 200).then_some(()));
        });
    }
    let object = |id: &str| cluster.ok(1, "GET", &format!("/v1/objects/{id}"), "");
    for (buyer, swords) in BUYERS.iter().zip(&swords) {
        let properties = swords.iter().map(|sword| (sword.clone(), json!({ "made_for": buyer, "damage": 7 })));
        assert_eq!(object(buyer)["properties"], Value::Object(Map::from_iter(properties)));
        assert_eq!(object(buyer)["items"]["coins"], COINS - 20 * swords.len());
    }
    let sold = std::collections::BTreeSet::from_iter(swords.iter().flatten()).len();
    assert_eq!(object("forge:smith")["items"], json!({ "coins": 18 * sold }));
    assert_eq!(object("guild:chest")["items"], json!({ "coins": 2 * sold }));
}

#[test]
fn a_stream_carries_only_changed_items_if_it_is_asked_to_and_the_history_has_mints_and_burns() {
    let cluster = smithy();
    let game = Visitor::holding(&cluster, 2, &world::token(&cluster, "game", "north"));
    let hoard = Map::from_iter((0..5_000).map(|kind| (format!("kind-{kind}"), json!(1))));
    cluster.ok(1, "PATCH", "/v1/objects/ada", json!({ "mint": hoard }));
    let paths = ["objects/ada/watch", "watch?ids=ada&items=changed", "regions/ada/watch?items=changed"];
    let [mut whole, mut short, mut region] = paths.map(|path| game.watch(&format!("/v1/{path}")));
    let first = whole.next("view");
    let mut spawn = region.next("spawn");
    assert!(spawn.as_object_mut().unwrap().remove("life").is_some());
    assert!(short.next("view") == first && spawn == first);
    let mut expect_change = |items: Value, properties: Value| {
        assert!(whole.next("view") == game.get("/v1/objects/ada"));
        for view in [short.next("view"), region.next("view")] {
            assert_eq!(
                [&view["items"], &view["changed_items"], &view["properties"]],
                [&Value::Null, &items, &properties]
            );
        }
    };
    game.send("PATCH /v1/objects/ada", json!({ "set": { "x": 1 } })).ok();
    expect_change(json!({}), Value::Null);
    let sword = settle(&game, "ada").unwrap();
    expect_change(json!({ "coins": COINS - 20, &sword: 1 }), json!({ &sword: { "made_for": "ada", "damage": 7 } }));
    game.send("PATCH /v1/objects/ada", json!({ "burn": { &sword: 1 } })).ok();
    expect_change(json!({ &sword: 0 }), Value::Null);
    assert_eq!(game.send("GET /v1/watch?ids=ada&items=some", "").failure(), (400, "invalid"));

    let operator = Visitor::operator(&cluster, 3);
    assert_eq!(operator.send("PATCH /v1/objects/ada", json!({ "mint": { &sword: 1 } })).failure(), (400, "invalid"));
    let sides = |query: &str| {
        let rows = operator.get(&format!("/v1/objects/ada/transfers{query}"))["transfers"].take();
        Value::from_iter(rows.as_array().unwrap().iter().map(|row| row["with"].clone()))
    };
    assert_eq!(sides(""), json!(["forge:smith"]));
    assert_eq!(sides("?supply=true"), json!(["$supply", "forge:smith", "$supply", "$supply"]));
}
