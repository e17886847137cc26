//! Suspending and resuming a creator, and listing its objects.

use crate::backup::{self, succeed};
use crate::cluster::{Cluster, signal, wait_for};
use crate::commands::{command, outcome};
use crate::cut_off::Resumed;
use crate::library::connect;
use crate::world::{self, PURCHASE, Visitor, metric, token};
use lanternfall_model::Code;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{thread, time::Duration};

const TILL: &str = r#"return {
    _init = function() world.every(50, "_tick") end,
    _tick = function(self) self.state.ticks += 1 end,
    buy = function(self, event)
        world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
        self.state.sold += 1
        world.sleep(5)
        self.state.wrapped += 1
    end,
    note = function(self, event) self.state.notes ..= event.args end,
}"#;
const POST: &str = r#"return { post = function(_, event) world.send(event.args.to, "note", event.args.text) end }"#;
const COINS: u64 = 100_000_000;

fn add_till(cluster: &Cluster, id: &str) {
    let state = json!({ "ticks": 0, "sold": 0, "wrapped": 0, "notes": "" });
    let till = json!({ "creator": "rook", "script": "till", "state": state, "items": { "apple": COINS } });
    cluster.ok(1, "PUT", "/v1/scripts/till?creator=rook", TILL);
    cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), till);
}

/// Buys until the creator's suspension ends that.
fn keep_buying(buyer: &Visitor, till: &str, name: &str, bought: &AtomicU64) {
    for number in 0.. {
        let (buyer, line) = (buyer.keyed(&format!("{name}-{number}")), format!("POST /v1/objects/{till}/events/buy"));
        match buyer.send(&line, PURCHASE) {
            answer if answer.status == 200 => _ = bought.fetch_add(1, Relaxed),
            answer if answer.status == 403 => return,
            // A trade that found the buyer's node cut off has moved nothing.
            answer => assert_eq!(answer.body["error"]["cause"], "kept", "{answer:?}"),
        }
    }
}

#[test]
fn a_creator_suspended_amid_trades_with_a_node_cut_off_starts_nothing_holds_nothing_and_loses_nothing() {
    let mut cluster = world::start_with(&["--nodes", "5", "--machines", "5"]);
    cluster.ok(1, "PATCH", "/v1/objects/ann", json!({ "mint": { "coins": COINS - 1_000 } }));
    cluster.ok(1, "PUT", "/v1/scripts/post", POST);
    cluster.ok(1, "PUT", "/v1/objects/inn:post", json!({ "creator": "finch", "script": "post" }));
    let id_on = |node| (0..).map(|number| format!("r{number}:till")).find(|id| cluster.owner(1, id) == node).unwrap();
    let tills = [1, 2, 3, 4, 5].map(id_on);
    tills.iter().for_each(|till| add_till(&cluster, till));
    // The buyer's holds are then left on a node that runs, by a coordinator that is gone.
    let victim = cluster.owner(1, "ann") % 5 + 1;
    let switch = cluster.file.machines.iter().find(|it| it.id == cluster.node(victim).machine).unwrap().pid;
    let (operator, bought) = (Visitor::operator(&cluster, victim % 5 + 1), AtomicU64::new(0));
    let cut = thread::scope(|scope| {
        for (number, till) in tills.iter().cycle().take(20).enumerate() {
            let (operator, bought) = (&operator, &bought);
            scope.spawn(move || keep_buying(operator, till, &number.to_string(), bought));
        }
        wait_for("trade to be brisk", || (bought.load(Relaxed) > 200).then_some(()));
        signal(switch, Signal::STOP);
        let cut = Resumed(switch);
        operator.send("PUT /v1/creators/rook", json!({ "suspended": true })).ok();
        cut
    });
    let states = || tills.each_ref().map(|till| operator.get(&format!("/v1/objects/{till}"))["state"].clone());
    let is_whole = |states: &[Value; 5]| states.iter().all(|state| state["sold"] == state["wrapped"]);
    let (stopped, bought) = (wait_for("half-done handlers", || Some(states()).filter(is_whole)), bought.into_inner());
    assert_eq!(stopped.iter().map(|state| state["sold"].as_u64().unwrap()).sum::<u64>(), bought);
    // A read of items waits for the verdict of every hold on them.
    assert_eq!(operator.get("/v1/objects/ann")["items"]["coins"], COINS - 10 * bought);
    for (till, text) in tills.iter().flat_map(|till| ["a", "b", "c"].map(|text| (till, text))) {
        operator.send("POST /v1/objects/inn:post/events/post", json!({ "args": { "to": till, "text": text } })).ok();
    }

    drop(cut);
    let its_till = &tills[victim as usize - 1];
    wait_for("the node to own its shard again", || (cluster.owner(victim % 5 + 1, its_till) == victim).then_some(()));
    wait_for("every hold to end", || (metric(&cluster, "lanternfall_open_trades") == 0.0).then_some(()));
    thread::sleep(Duration::from_millis(300));
    cluster.kill_all_and_restart();
    for till in &tills {
        let answer = operator.send(&format!("POST /v1/objects/{till}/events/buy"), PURCHASE);
        assert_eq!((answer.failure(), &answer.body["error"]["cause"]), ((403, "denied"), &json!("suspended")));
    }
    assert_eq!(states(), stopped);

    assert_eq!(outcome(&mut command(&cluster, "creator resume rook")).0, 0);
    for (till, before) in tills.iter().zip(stopped) {
        let has_gone_on = |state: &Value| state["notes"] == "abc" && state["ticks"] != before["ticks"];
        wait_for("sends and timers", || {
            has_gone_on(&operator.get(&format!("/v1/objects/{till}"))["state"]).then_some(())
        });
        operator.send(&format!("POST /v1/objects/{till}/events/buy"), PURCHASE).ok();
        assert_eq!(operator.get(&format!("/v1/objects/{till}/failed"))["failed"], json!([]));
    }
    assert_eq!(operator.get("/v1/objects/ann")["items"]["apple"], bought + 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_suspension_shuts_out_only_that_creators_tokens_until_it_is_resumed() {
    let cluster = world::start();
    let tokens =
        [("creator", "rook"), ("creator", "finch"), ("game", "rook")].map(|(role, it)| token(&cluster, role, it));
    let [rook, finch, game] = tokens.each_ref().map(|token| Visitor::holding(&cluster, 2, token));
    let (file, operator) = (cluster.file.with_token(&tokens[0]), Visitor::operator(&cluster, 1));
    let (client, stream, order) =
        (connect(&file).await, rook.watch("/v1/objects/ann/watch"), json!({ "suspended": true }));
    for other in [&finch, &game] {
        assert_eq!(other.send("PUT /v1/creators/rook", &order).failure(), (403, "denied"));
        assert_eq!(other.send("GET /v1/creators/rook/objects", "").failure(), (403, "denied"));
    }
    assert_eq!(client.set_suspended("finch", true).await.unwrap_err().code, Code::Denied);
    for (name, body) in
        [("operator", &order), ("a%20b", &order), ("rook", &json!({})), ("rook", &json!({ "suspended": 1 }))]
    {
        assert_eq!(operator.send(&format!("PUT /v1/creators/{name}"), body).failure(), (400, "invalid"));
    }

    for _ in 0..2 {
        let output = command(&cluster, "creator suspend rook").output().unwrap();
        assert!(output.status.success() && str::from_utf8(&output.stderr).unwrap().contains("rook has no objects"));
    }
    let refusal = wait_for("the refusal", || Some(rook.send("GET /v1/whoami", "")).filter(|it| it.status == 401));
    assert!(refusal.message().contains("suspended"), "{refusal:?}");
    let mut as_rook = command(&cluster, &format!("get ann --token {}", tokens[0]));
    assert!(outcome(&mut as_rook).1["error"]["message"].as_str().unwrap().contains("suspended"));
    assert_eq!(client.get("ann").await.unwrap_err().code, Code::Denied);
    cluster.ok(1, "PATCH", "/v1/objects/ann", json!({ "set": { "mood": 1 } }));
    stream.wait_for_end();
    assert_eq!([&finch, &game].map(|other| other.send("GET /v1/objects/ann", "").status), [200; 2]);
    add_till(&cluster, "r:till");
    assert_eq!(outcome(&mut command(&cluster, "creator suspended")), (0, json!("rook")));

    assert_eq!(outcome(&mut command(&cluster, "creator resume rook")).0, 0);
    wait_for("the token to work", || (rook.send("GET /v1/objects/r:till", "").status == 200).then_some(()));
    assert_eq!(operator.get("/v1/creators"), json!({ "suspended": [], "next": null }));
}

#[test]
fn a_restored_world_keeps_its_suspensions() {
    let old = Cluster::start(4);
    for (name, suspended) in [("rook", true), ("finch", true), ("finch", false), ("wren", true), ("wren", false)] {
        old.ok(1, "PUT", &format!("/v1/creators/{name}"), json!({ "suspended": suspended }));
    }
    add_till(&old, "r:till");
    let file = old.dir().join("world.jsonl");
    succeed(backup::command("backup", &old, &file));
    for options in [&[][..], &["--keep-tokens"]] {
        let new = Cluster::start(4);
        new.ok(1, "PUT", "/v1/creators/wren", json!({ "suspended": true }));
        let mut restore = backup::command("restore", &new, &file);
        restore.args(options);
        succeed(restore);
        assert_eq!(new.ok(1, "GET", "/v1/creators", "")["suspended"], json!(["rook", "wren"]));
        assert_eq!(Visitor::holding(&new, 1, &token(&new, "creator", "wren")).send("GET /v1/whoami", "").status, 401);
        thread::sleep(Duration::from_millis(300));
        let ticks = || new.ok(1, "GET", "/v1/objects/r:till", "")["state"]["ticks"].clone();
        assert_eq!(ticks(), 0);
        new.ok(1, "PUT", "/v1/creators/rook", json!({ "suspended": false }));
        wait_for("the till to start", || (ticks() != 0).then_some(()));
    }
}

#[test]
fn a_creators_objects_are_listed_once_each_and_no_one_elses() {
    let cluster = world::start();
    add_till(&cluster, "r:till");
    let spread = (0..500).map(|number| format!("r{number}:thing"));
    let mut ids = Vec::from_iter(spread.chain((0..3_000).map(|number| format!("town:{number}"))));
    let lines: String = ids.iter().map(|id| json!({ "id": id, "creator": "rook" }).to_string() + "\n").collect();
    Visitor::operator(&cluster, 1).send("POST /v1/objects", lines).ok();
    ids.push("r:till".into());
    ids.sort();

    let rook = Visitor::holding(&cluster, 2, &token(&cluster, "creator", "rook"));
    let (mut listed, mut next) = (Vec::new(), json!(""));
    while let Some(after) = next.as_str() {
        let page = rook.get(&format!("/v1/creators/rook/objects?after={after}"));
        listed.extend(page["ids"].as_array().unwrap().iter().map(|id| id.as_str().unwrap().to_owned()));
        next = page["next"].clone();
    }
    let printed = command(&cluster, "creator objects rook").output().unwrap().stdout;
    assert!(str::from_utf8(&printed).unwrap().lines().eq(&listed));
    listed.sort();
    assert_eq!(listed, ids);
    assert_eq!(rook.send("GET /v1/creators/rook/objects?after=town:1", "").failure(), (400, "invalid"));
}
