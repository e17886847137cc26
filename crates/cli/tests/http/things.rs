//! Things, creators' regions and `evict`, on real processes.

use crate::archive::{archive_once, audit};
use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::world::{self, Visitor};
use serde_json::{Value, json};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const CHAIR: &str = include_str!("../../../sim/tests/stories/things.luau");

fn run(cluster: &Cluster, words: &[&str]) -> Command {
    let mut command = lanternfall();
    command.args(words).args(["--timeout-ms", "60000", "--cluster"]).arg(cluster.path());
    command
}

fn load(cluster: &Cluster, objects: impl Iterator<Item = Value>) {
    cluster.ok(1, "POST", "/v1/objects", objects.map(|line| format!("{line}\n")).collect::<String>());
}

fn get(cluster: &Cluster, node: u32, id: &str) -> Value {
    cluster.ok(node, "GET", &format!("/v1/objects/{id}"), "")
}

/// Opens Wren's shop, if that is not open yet.
pub fn buy_chair(cluster: &Cluster, avatar: &str) -> String {
    let operator = Visitor::operator(cluster, 1);
    if operator.send("GET /v1/objects/wren-1:shop", "").status == 404 {
        cluster.ok(1, "PUT", "/v1/scripts/chair?creator=wren", CHAIR);
        cluster.ok(1, "PUT", "/v1/objects/wren-1:shop", json!({ "script": "chair", "creator": "wren" }));
    }
    let sale = cluster.ok(1, "POST", "/v1/objects/wren-1:shop/events/make", json!({ "avatar": avatar }));
    sale["result"].as_str().unwrap().into()
}

#[test]
fn a_chair_is_placed_painted_and_packed_and_goes_with_an_erased_player() {
    let cluster = world::start();
    load(&cluster, ["ada", "bo"].into_iter().map(|id| json!({ "id": id })));
    let item = buy_chair(&cluster, "ada");
    let placed = succeed(run(&cluster, &["place", "ada", &item, "--region", "plaza", "--state", r#"{"x": 3}"#]));
    let id = placed["id"].as_str().unwrap();
    cluster.ok(2, "POST", &format!("/v1/objects/{id}/events/save"), json!({ "args": { "colour": "red" } }));
    let view = get(&cluster, 3, id);
    assert_eq!(
        (&view["owner"], &view["state"]["whose"], &view["state"]["x"]),
        (&json!("ada"), &json!("ada"), &json!(3))
    );
    assert_eq!(succeed(run(&cluster, &["evict", "plaza", "--creator", "wren", "--to", "bo"]))["evicted"], 0);
    let red = succeed(run(&cluster, &["pack", id]))["item"].take();
    let properties = json!({ "script": "chair", "saved": { "colour": "red" }, "saved_version": 1 });
    assert_eq!(get(&cluster, 2, "ada")["properties"], json!({ red.as_str().unwrap(): properties }));

    let pet = json!({ "avatar": "ada", "item": buy_chair(&cluster, "ada") });
    let things = [json!({ "avatar": "ada", "item": red, "region": "plaza" }), pet]
        .map(|body| cluster.ok(1, "POST", "/v1/things", body)["id"].as_str().unwrap().to_owned());
    let file = cluster.dir().join("world.jsonl");
    succeed(command("backup", &cluster, &file));
    succeed(run(&cluster, &["erase", "ada", "--from", file.to_str().unwrap()]));
    let operator = Visitor::operator(&cluster, 1);
    assert_eq!(things.each_ref().map(|id| operator.send(&format!("GET /v1/objects/{id}"), "").status), [404; 2]);
    assert_eq!(get(&cluster, 1, "ada")["items"], json!({}));
    let report = succeed(run(&cluster, &["revert", file.to_str().unwrap(), &things[0], "--apply"]));
    assert_eq!(report["status"], "packed");
}

#[test]
fn a_painted_chair_is_sold_through_the_market_and_the_archive_shows_its_way() {
    let (cluster, dir) = (world::start(), tempfile::tempdir().unwrap());
    cluster.ok(1, "PUT", "/v1/scripts/furniture?creator=wren", include_str!("../../../../examples/furniture.luau"));
    cluster.ok(1, "PUT", "/v1/scripts/market", include_str!("../../../../examples/market.luau"));
    let players = ["ada", "bo"].map(|id| json!({ "id": id, "items": { "coins": 50 } }));
    let shop = json!({ "id": "wren-1:shop", "script": "furniture", "creator": "wren" });
    load(&cluster, players.into_iter().chain([shop, json!({ "id": "bazaar:lots", "script": "market" })]));
    let send = |id: &str, name: &str, avatar: &str, args: Value, give: Value| {
        let event = json!({ "avatar": avatar, "args": args, "offer": { "give": give } });
        cluster.ok(1, "POST", &format!("/v1/objects/{id}/events/{name}"), event)["result"].take()
    };
    let place = |avatar: &str, item: &Value, region: &str| {
        let placed = cluster.ok(2, "POST", "/v1/things", json!({ "avatar": avatar, "item": item, "region": region }));
        placed["id"].as_str().unwrap().to_owned()
    };
    let chair = send("wren-1:shop", "buy", "ada", Value::Null, json!({ "coins": 10 }));
    let first = place("ada", &chair, "plaza");
    ["sit", "paint"].iter().for_each(|name| _ = send(&first, name, "ada", json!("red"), json!({})));
    let red = cluster.ok(3, "POST", &format!("/v1/objects/{first}/pack"), "")["item"].take();
    let lot =
        send("bazaar:lots", "list", "ada", json!({ "item": red, "price": 30 }), json!({ red.as_str().unwrap(): 1 }));
    send("bazaar:lots", "buy", "bo", lot, json!({ "coins": 30 }));
    let second = place("bo", &red, &world::names_away_from(&cluster, cluster.owner(1, &first)).next().unwrap());
    let view = get(&cluster, 1, &second);
    assert_eq!((&view["owner"], &view["state"]), (&json!("bo"), &json!({ "saved": { "colour": "red" } })));

    archive_once(&cluster, dir.path(), &[]);
    let rows = audit(dir.path(), &["--item", chair.as_str().unwrap()]);
    let is_chair = |item: &String| item.starts_with(chair.as_str().unwrap());
    let count =
        |row: &Value, side: &str| row[side].as_object().unwrap().keys().filter(|it| is_chair(it)).count() as i64;
    for (id, kept) in [("wren-1:shop", 0), ("ada", 0), (&first, 0), ("bazaar:lots", 0), ("bo", 0), (&second, 1)] {
        let own = Vec::from_iter(rows.iter().filter(|row| row["id"] == id));
        let balance: i64 = own.iter().map(|row| count(row, "got") - count(row, "gave")).sum();
        assert_eq!((own.is_empty(), balance), (false, kept), "{id} in {rows:#?}");
    }
}

#[test]
fn an_erasure_finds_things_that_were_placed_after_the_backup_and_so_does_a_restore() {
    let (old, dir) = (world::start(), tempfile::tempdir().unwrap());
    load(&old, [json!({ "id": "ada" })].into_iter());
    let place = |region: &str| {
        let body = json!({ "avatar": "ada", "item": buy_chair(&old, "ada"), "region": region });
        old.ok(1, "POST", "/v1/things", body)["id"].as_str().unwrap().to_owned()
    };
    let earlier = place("plaza");
    archive_once(&old, dir.path(), &[]);
    let things = [earlier, place("patio")];
    succeed(run(&old, &["erase", "ada", "--from", dir.path().to_str().unwrap()]));
    let new = Cluster::start(4);
    succeed(command("restore", &new, dir.path()));
    for cluster in [&old, &new] {
        let status = |id| Visitor::operator(cluster, 1).send(&format!("GET /v1/objects/{id}"), "").status;
        assert_eq!((things.each_ref().map(status), &get(cluster, 1, "ada")["items"]), ([404; 2], &json!({})));
    }
}

#[test]
fn an_erasure_says_so_if_the_history_no_longer_goes_back_to_its_backup() {
    let cluster = world::start();
    load(&cluster, [json!({ "id": "ada" }), json!({ "id": "bank", "items": { "coins": 1_000 } })].into_iter());
    let file = cluster.dir().join("world.jsonl");
    succeed(command("backup", &cluster, &file));
    let body = json!({ "avatar": "ada", "item": buy_chair(&cluster, "ada"), "region": "plaza" });
    let id = cluster.ok(1, "POST", "/v1/things", body)["id"].as_str().unwrap().to_owned();
    let body = json!({ "from": "bank", "to": "ada", "give": { "coins": 1 } });
    (0..1_000).for_each(|_| _ = cluster.ok(1, "POST", "/v1/transfers", &body));
    let erase = || run(&cluster, &["erase", "ada", "--from", file.to_str().unwrap()]);
    assert!(refusal(&mut erase()).contains("with a newer one"));
    succeed(command("backup", &cluster, &file));
    succeed(erase());
    assert_eq!(Visitor::operator(&cluster, 1).send(&format!("GET /v1/objects/{id}"), "").status, 404);
}

#[test]
fn a_stranger_dresses_no_player_and_a_suspended_creators_attachments_leave_the_stream() {
    let cluster = world::start();
    load(&cluster, [json!({ "id": "ada" }), json!({ "id": "ada:worn.old", "creator": "rook" })].into_iter());
    let rook = Visitor::holding(&cluster, 2, &world::token(&cluster, "creator", "rook"));
    rook.send("POST /v1/objects", String::from_iter((0..100).map(|n| format!("{{\"id\": \"ada:worn.{n}\"}}\n"))));
    assert_eq!(cluster.ok(1, "GET", "/v1/regions/ada/objects", "")["ids"], json!(["ada", "ada:worn.old"]));
    cluster.ok(1, "PUT", "/v1/avatars/ada/region", json!({ "region": "north" }));
    let mut stream = Visitor::operator(&cluster, 3).watch("/v1/regions/north/watch");
    stream.names_until(|data| data["id"] == "ada:worn.old");
    for (suspended, news) in [(true, "delete"), (false, "spawn")] {
        cluster.ok(1, "PUT", "/v1/creators/rook", json!({ "suspended": suspended }));
        assert_eq!(stream.names_until(|data| data["id"] == "ada:worn.old").last().unwrap(), news);
    }
}

#[test]
fn players_place_and_pack_under_keys_while_owners_are_paused_and_killed_and_each_backup_has_each_chair_once() {
    const PLAYERS: usize = 50;
    const CHAIRS_EACH: usize = 4;
    const ROUNDS: usize = 4;
    let mut cluster = world::start();
    load(&cluster, (0..PLAYERS).map(|n| json!({ "id": format!("p{n}"), "items": { "coins": 100 } })));
    let chairs =
        Vec::from_iter((0..PLAYERS * CHAIRS_EACH).map(|n| buy_chair(&cluster, &format!("p{}", n / CHAIRS_EACH))));
    let assert_whole = |cluster: &Cluster| {
        let file = cluster.dir().join("world.jsonl");
        succeed(command("backup", cluster, &file));
        let export = lanternfall().arg("export").arg(&file).output().unwrap();
        let lines = crate::archive::json_lines(&export);
        let items = Vec::from_iter(lines.iter().filter_map(|line| line["items"].as_object()).flatten());
        for chair in &chairs {
            assert_eq!(items.iter().filter(|(item, _)| item.starts_with(chair)).count(), 1, "{chair}");
        }
        let coins = lines.iter().filter_map(|line| line["items"]["coins"].as_u64());
        coins.sum::<u64>()
    };
    let coins = assert_whole(&cluster);
    let visitors = Vec::from_iter((0..PLAYERS).map(|_| Visitor::operator(&cluster, 1)));
    let packed = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        for (player, (visitor, chairs)) in visitors.into_iter().zip(chairs.chunks(CHAIRS_EACH)).enumerate() {
            let packed = &packed;
            scope.spawn(move || {
                let (avatar, mut count) = (format!("p{player}"), 0);
                let mut items = Vec::from_iter(chairs.iter().map(|chair| json!(chair)));
                let mut ask = |line: &str, body: Value| {
                    let keyed = visitor.keyed(&format!("{avatar}-{count}"));
                    count += 1;
                    wait_for("an outcome", || Some(keyed.send(line, &body)).filter(|it| it.status < 500)).ok()
                };
                for round in 0..ROUNDS {
                    for item in &mut items {
                        let body =
                            json!({ "avatar": avatar, "item": item, "region": format!("plot-{player}-{round}") });
                        let id = ask("POST /v1/things", body)["id"].as_str().unwrap().to_owned();
                        ask("POST /v1/transfers", json!({ "from": avatar, "to": id, "give": { "coins": 1 } }));
                        ask(&format!("POST /v1/objects/{id}/events/save"), json!({ "args": round }));
                        *item = ask(&format!("POST /v1/objects/{id}/pack"), json!({}))["item"].take();
                        packed.fetch_add(1, Relaxed);
                    }
                }
            });
        }
        let after = |count| wait_for("more packings", || (packed.load(Relaxed) >= count).then_some(()));
        for (node, count) in [(3, 20), (4, 200)] {
            after(count);
            cluster.pause(node);
            assert_eq!(assert_whole(&cluster), coins);
            cluster.resume(node);
        }
        after(400);
        cluster.kill(5);
        (0..3).for_each(|_| assert_eq!(assert_whole(&cluster), coins));
    });
    assert_eq!(assert_whole(&cluster), coins);
    for player in (0..PLAYERS).map(|n| get(&cluster, 1, &format!("p{n}"))) {
        let saved = Vec::from_iter(player["properties"].as_object().unwrap().values().map(|it| &it["saved"]));
        assert_eq!((&player["items"]["coins"], saved), (&json!(100), vec![&json!(ROUNDS - 1); CHAIRS_EACH]));
    }
}

#[test]
fn of_two_placings_and_a_trade_exactly_one_happens_through_a_pause_and_a_kill() {
    let mut cluster = world::start();
    load(&cluster, ["ada", "bo"].into_iter().map(|id| json!({ "id": id })));
    for round in 0..8 {
        let item = buy_chair(&cluster, "ada");
        let (serial, args) = (item.split_once('#').unwrap().1, json!({ "item": item, "to": "bo" }));
        let trade = json!({ "avatar": "ada", "args": args, "offer": { "give": { &item: 1 } } });
        let placing = |region: &str| ("POST /v1/things", json!({ "avatar": "ada", "item": item, "region": region }));
        let rivals = [placing("north"), placing("south"), ("POST /v1/objects/wren-1:shop/events/pass", trade)];
        let owners = ["ada", "north", "south"].map(|id| cluster.owner(1, id));
        let victim = owners.into_iter().find(|node| *node != 1).unwrap_or(2);
        let won = std::thread::scope(|scope| {
            let threads = rivals.map(|(line, body)| {
                let keyed = Visitor::operator(&cluster, 1).keyed(&format!("round-{round}"));
                scope.spawn(move || {
                    wait_for("an outcome", || Some(keyed.send(line, &body).status).filter(|it| *it < 500))
                })
            });
            match round {
                2 => cluster.pause(victim),
                5 => cluster.kill(victim),
                _ => {}
            }
            threads.map(|thread| thread.join().unwrap() == 200)
        });
        if round == 2 {
            cluster.resume(victim);
        }
        let has_it = [format!("north:{serial}~ada"), format!("south:{serial}~ada"), "bo".into(), "ada".into()]
            .map(|id| cluster.request(1, "GET", &format!("/v1/objects/{id}"), &[], "").1["items"][&item] == 1);
        assert_eq!((&has_it[..3], has_it.iter().filter(|it| **it).count(), has_it[3]), (&won[..], 1, false));
    }
}

#[test]
fn a_maker_can_neither_take_a_thing_back_nor_lock_it_in_place() {
    let cluster = world::start();
    let item = buy_chair(&cluster, "ann");
    let placed = cluster.ok(1, "POST", "/v1/things", json!({ "avatar": "ann", "item": item, "region": "plaza" }));
    let (id, wren) =
        (placed["id"].as_str().unwrap(), Visitor::holding(&cluster, 2, &world::token(&cluster, "creator", "wren")));
    for (line, body) in [
        (format!("DELETE /v1/objects/{id}"), json!({})),
        (format!("PUT /v1/objects/{id}/script"), json!({ "script": "chair" })),
        (format!("POST /v1/objects/{id}/events/destroy"), json!({})),
        (format!("POST /v1/objects/{id}/events/give"), json!({ "args": { "to": "wren-1:shop", "item": item } })),
        ("POST /v1/transfers".into(), json!({ "from": id, "to": "wren-1:shop", "give": { &item: 1 } })),
    ] {
        assert_eq!(wren.send(&line, body).failure(), (403, "denied"), "{line}");
    }
    (0..100).for_each(|_| _ = buy_chair(&cluster, "ann"));
    cluster.ok(1, "PUT", "/v1/creators/wren", json!({ "suspended": true }));
    assert_eq!(cluster.ok(1, "POST", &format!("/v1/objects/{id}/pack"), "")["item"], item);
}

#[test]
fn a_creators_token_builds_only_in_its_regions_singly_and_in_a_load() {
    let cluster = world::start();
    let made = succeed(run(&cluster, &["token", "creator", "wren", "--regions", "wren-*"]));
    let wren = Visitor::holding(&cluster, 2, made["token"].as_str().unwrap());
    let starts = ["wren-1:", "north-1:", "wren-fan:worn."];
    assert_eq!(starts.map(|start| wren.send(&format!("PUT /v1/objects/{start}a"), "{}").status), [200, 403, 403]);
    wren.send("POST /v1/objects", starts.map(|start| json!({ "id": format!("{start}b") }).to_string()).join("\n"));
    assert_eq!(starts.map(|start| wren.send(&format!("GET /v1/objects/{start}b"), "").status), [200, 404, 404]);
    let rook = Visitor::holding(&cluster, 2, &world::token(&cluster, "creator", "rook"));
    cluster.ok(1, "PUT", "/v1/objects/north-1:old", json!({ "creator": "wren" }));
    for (line, body) in [
        ("GET /v1/objects/ann", ""),
        ("GET /v1/objects/north-1:old", ""),
        ("PATCH /v1/objects/north-1:old", r#"{"set": {"x": 1}}"#),
        ("DELETE /v1/objects/north-1:old", ""),
    ] {
        assert_eq!(wren.send(line, body).status, 200, "{line}");
    }
    assert_eq!(rook.send("PUT /v1/objects/ann:worn.junk", "{}").failure(), (403, "denied"));
}

#[test]
fn an_eviction_keeps_every_coin_through_a_kill() {
    let mut cluster = world::start();
    let object = |n: u64| json!({ "id": format!("plot:o{n}"), "creator": if n < 1_200 { "wren" } else { "rook" }, "items": { "coins": 2 } });
    load(
        &cluster,
        (0..1_203).map(object).chain([json!({ "id": "vault" }), json!({ "id": "other:a", "creator": "wren" })]),
    );
    let evict = |cluster: &Cluster, to: &str| run(cluster, &["evict", "plot", "--creator", "wren", "--to", to]);
    for to in ["nobody", "plot:o1"] {
        assert_eq!(evict(&cluster, to).output().unwrap().status.code(), Some(1));
    }
    let owner = cluster.owner(1, "plot:o1");
    let node = if owner == 1 { 2 } else { 1 };
    let mut eviction = evict(&cluster, "vault").spawn().unwrap();
    wait_for("the first coins", || get(&cluster, node, "vault")["items"]["coins"].as_u64());
    cluster.kill(owner);
    assert!(eviction.wait().unwrap().success());
    assert_eq!(get(&cluster, node, "vault")["items"], json!({ "coins": 2_400 }));
    let left = cluster.ok(node, "GET", "/v1/regions/plot/objects", "");
    assert_eq!(left["ids"], json!(["plot:o1200", "plot:o1201", "plot:o1202"]));
    get(&cluster, node, "other:a");
    assert_eq!(succeed(evict(&cluster, "vault"))["evicted"], 0);
}

#[test]
fn an_eviction_gives_up_on_a_creator_who_keeps_minting_until_she_is_suspended() {
    // It always has items again by the time that its delete comes.
    const WEED: &str = "return {
        _init = function(self) world.send(self.id, 'grow') end,
        grow = function(self) world.mint('seed', { count = 1 }); world.send(self.id, 'grow') end,
    }";
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/weed?creator=wren", WEED);
    let first = json!({ "id": "plot:weed", "creator": "wren", "script": "weed" });
    load(&cluster, [first, json!({ "id": "vault" })].into_iter());
    let evict = || run(&cluster, &["evict", "plot", "--creator", "wren", "--to", "vault"]);
    assert!(refusal(&mut evict()).contains("lanternfall creator suspend wren"));
    let page = || cluster.ok(1, "POST", "/v1/regions/plot/evict", json!({ "creator": "wren", "to": "vault" }));
    let left = wait_for("the route's reason", || Some(page()).filter(|page| page["reason"].is_string()));
    assert_eq!((&left["found"], &left["evicted"]), (&json!(1), &json!(0)));
    cluster.ok(1, "PUT", "/v1/creators/wren", json!({ "suspended": true }));
    succeed(evict());
    assert_eq!(cluster.ok(1, "GET", "/v1/regions/plot/objects", "")["ids"], json!([]));
}
