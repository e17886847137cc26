use crate::cluster::wait_for;
use crate::world::{self, PURCHASE, Visitor};
use serde_json::{Value, json};
use std::time::Instant;

const BUY: &str = "POST /v1/objects/market:stall/events/buy";

#[test]
fn a_purchase_resent_to_every_node_across_a_kill_charges_once() {
    let mut cluster = world::start();
    let first = Visitor::operator(&cluster, 1).keyed("order-1").send(BUY, PURCHASE).ok();
    let buyers: Vec<_> =
        cluster.ids().into_iter().map(|id| (id, Visitor::operator(&cluster, id).keyed("order-1"))).collect();
    buyers.iter().for_each(|(_, buyer)| assert_eq!(buyer.send(BUY, PURCHASE).ok(), first));

    let owner = cluster.owner(1, "market:stall");
    let survivor = Visitor::operator(&cluster, owner % 5 + 1);
    let mut watcher = survivor.watch("/v1/objects/market:stall/watch");
    let killed = Instant::now();
    cluster.kill(owner);
    for (id, buyer) in buyers.iter().filter(|(id, _)| *id != owner) {
        assert_eq!(buyer.send(BUY, PURCHASE).ok(), first);
        println!("node {id} answered {:?} after the kill", killed.elapsed());
    }
    assert_eq!(survivor.get("/v1/objects/ann")["items"], json!({ "coins": 990, "apple": 1, "key": 1 }));
    assert_eq!(survivor.send(BUY, PURCHASE).ok()["result"], 2);
    while watcher.next("view")["state"]["sold"] != 2 {}

    cluster.restart(owner);
    assert_eq!(Visitor::operator(&cluster, owner).keyed("order-1").send(BUY, PURCHASE).ok(), first);
}

#[test]
fn a_paused_owner_is_replaced_and_shows_as_down() {
    let cluster = world::start();
    let owner = cluster.owner(1, "market:stall");
    let operator = Visitor::operator(&cluster, owner % 5 + 1);
    let down = || {
        let overview = operator.get("/v1/cluster");
        overview["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|node| node["up"] == false)
            .map(|node| node["id"].clone())
            .collect::<Value>()
    };
    operator.send(BUY, PURCHASE).ok();
    let paused = Instant::now();
    cluster.pause(owner);
    let bought = operator.send(BUY, PURCHASE);
    println!("answered {:?} after the pause", paused.elapsed());
    wait_for("only the paused node to be down", || (down() == json!([owner])).then_some(()));
    cluster.resume(owner);
    assert_eq!(bought.ok()["result"], 2);
    wait_for("every node to be up", || (down() == json!([])).then_some(()));
    assert_eq!(Visitor::operator(&cluster, owner).get("/v1/objects/market:stall")["state"]["sold"], 2);
}

#[test]
fn every_acknowledged_change_outlives_all_the_nodes() {
    let mut cluster = world::start();
    let token = world::token(&cluster, "game", "north");
    let game = Visitor::holding(&cluster, 1, &token);
    let answers: Vec<Value> = (0..20).map(|n| game.keyed(&n.to_string()).send(BUY, PURCHASE).ok()).collect();
    let operator = Visitor::operator(&cluster, 2);
    operator.send("POST /v1/objects", (0..50).map(|n| format!("{{\"id\": \"p{n}\"}}\n")).collect::<String>()).ok();
    (1..50).for_each(|n| _ = operator.send(&format!("PATCH /v1/objects/p{n}"), json!({ "set": { "n": n } })).ok());
    operator.send("DELETE /v1/objects/p0", "").ok();

    cluster.kill_all_and_restart();
    let game = Visitor::holding(&cluster, 3, &token);
    assert_eq!(game.send("GET /v1/objects/p0", "").failure(), (404, "not_found"));
    (1..50).for_each(|n| assert_eq!(game.get(&format!("/v1/objects/p{n}"))["state"], json!({ "n": n })));
    assert_eq!(game.keyed("19").send(BUY, PURCHASE).ok(), answers[19]);
    assert_eq!(game.get("/v1/objects/ann")["items"], json!({ "coins": 800, "apple": 20, "key": 1 }));
    assert_eq!(game.send(BUY, PURCHASE).ok()["result"], 21);
}

#[test]
fn a_write_that_is_torn_on_every_node_costs_nothing_that_was_acknowledged() {
    const BLOCK: usize = 4 << 10;
    let mut cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    (1..=20).for_each(|sold| assert_eq!(operator.send(BUY, PURCHASE).ok()["result"], sold));
    cluster.kill_all();
    for id in cluster.ids() {
        let folder = cluster.dir().join(format!("node-{id}"));
        let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let segment = files.filter(|path| path.extension().is_some_and(|it| it == "log")).max().unwrap();
        // A young log ends with its last frame. The next write garbles every block that it touches.
        let mut bytes = std::fs::read(&segment).unwrap();
        bytes.truncate(bytes.len() / BLOCK * BLOCK);
        bytes.extend([0xA5; 2 * BLOCK]);
        std::fs::write(segment, bytes).unwrap();
    }
    cluster.kill_all_and_restart();
    assert_eq!(Visitor::operator(&cluster, 2).send(BUY, PURCHASE).ok()["result"], 21);
    cluster.ids().into_iter().for_each(|id| assert!(!cluster.log(id).contains("damaged"), "node {id}"));
}

#[test]
fn a_restarted_node_is_ready_only_with_its_shards() {
    let mut cluster = world::start();
    let owned = |cluster: &crate::cluster::Cluster| {
        let page = cluster.request(2, "GET", "/metrics", &[], "").1;
        page.as_str()
            .unwrap()
            .lines()
            .find_map(|line| line.strip_prefix("lanternfall_owned_shards "))
            .unwrap()
            .to_owned()
    };
    cluster.end(2, rustix::process::Signal::TERM);
    cluster.restart(2);
    wait_for("the node to be ready", || (cluster.request(2, "GET", "/readyz", &[], "").0 == 200).then_some(()));
    assert_eq!(owned(&cluster), "4");
}
