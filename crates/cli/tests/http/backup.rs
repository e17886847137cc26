use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::library::connect;
use crate::world::{self, PURCHASE, Visitor};
use lanternfall_client::{Call, Client, Event};
use lanternfall_model::protocol::{Key, Op, Reply, Supply};
use lanternfall_model::{Items, Packed};
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, path::Path, process::Command};

const CLOCK: &str = r#"
local clock = {}
function clock._init(self)
    self.state.inits = (self.state.inits or 0) + 1
    world.every(50, "_tick", { by = 1 })
    world.watch("town:door", "_saw")
end
function clock._tick(self, event)
    self.state.ticks = (self.state.ticks or 0) + event.args.by
end
function clock._saw(self, event)
    self.state.colour = event.view.state.colour
end
return clock
"#;

const BUYERS: usize = 5_000;
const STALLS: usize = 20;

pub fn command(name: &str, cluster: &Cluster, file: &Path) -> Command {
    let mut command = lanternfall();
    command.arg(name).arg(file).args(["--timeout-ms", "60000", "--cluster"]).arg(cluster.path());
    command
}

pub fn succeed(mut command: Command) -> Value {
    let output = command.arg("--json").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

async fn shop(client: Client, first: usize, is_over: Arc<AtomicBool>) {
    for turn in (first..).step_by(31).take_while(|_| !is_over.load(Relaxed)) {
        let purchase = Event::by(&format!("b{}", turn % BUYERS)).offer(Items::of([("coins", 10)]), Items::NONE);
        // A busy machine may time one out. The totals must hold whatever came of it.
        _ = client.event(&format!("s{}:stall", turn % STALLS), "buy", purchase).await;
    }
}

#[tokio::test]
async fn a_backup_taken_during_purchases_restores_whole_into_a_larger_cluster() {
    let old = world::start();
    let buyers = (0..BUYERS).map(
        |n| json!({ "id": format!("b{n}"), "state": { "bio": "x".repeat(1_500) }, "items": { "coins": 100_000 } }),
    );
    let stalls = (0..STALLS).map(|n| json!({ "id": format!("s{n}:stall"), "script": "stall", "state": { "sold": 0 }, "items": { "apple": 1_000_000 } }));
    old.ok(1, "POST", "/v1/objects", buyers.chain(stalls).map(|line| format!("{line}\n")).collect::<String>());
    old.ok(1, "PUT", "/v1/scripts/clock?creator=cleo", "return {}");
    old.ok(1, "PUT", "/v1/scripts/clock?creator=cleo", CLOCK);
    let state = json!({ "_kept": [0.1, {}, [], "é\n"] });
    old.ok(1, "PUT", "/v1/objects/tower:clock", json!({ "script": "clock", "creator": "cleo", "state": state }));
    let clock_of = |cluster: &Cluster| cluster.ok(1, "GET", "/v1/objects/tower:clock", "");
    let before = wait_for("a tick", || Some(clock_of(&old)).filter(|clock| clock["state"]["ticks"].is_number()));

    let (client, is_over) = (connect(&old.file).await, Arc::new(AtomicBool::new(false)));
    (0..30).for_each(|first| drop(tokio::spawn(shop(client.clone(), first, is_over.clone()))));
    while client.get("s0:stall").await.unwrap().items.count(b"coins") == 0 {}
    let file = old.dir().join("world.jsonl");
    let backup = command("backup", &old, &file);
    let saved = tokio::task::spawn_blocking(|| succeed(backup)).await.unwrap();
    is_over.store(true, Relaxed);
    let totals = json!({ "coins": 100_000 * BUYERS + 1_000, "apple": 1_000_000 * STALLS + 1_000, "key": 1 });
    assert_eq!((&saved["items"], &saved["scripts"]), (&totals, &json!(3)));
    assert!(refusal(&mut command("restore", &old, &file)).contains("needs an empty cluster"));

    let (new, text) = (Cluster::start(7), fs::read_to_string(&file).unwrap());
    drop(old);
    let file = new.dir().join("world.jsonl");
    let cut = &text[..text.trim_end().rfind('\n').unwrap()];
    for (bad, cause) in [(cut, "cut short"), (&text.replace(r#""key":1"#, r#""key":2"#), "checksum"), ("{}", "not one")]
    {
        fs::write(&file, bad).unwrap();
        assert!(refusal(&mut command("restore", &new, &file)).contains(cause), "{cause}");
    }
    fs::write(&file, format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"))).unwrap();
    succeed(command("restore", &new, &file));

    let client = connect(&new.file).await;
    let (mut bought, mut sold) = (0, 0);
    for buyer in (0..BUYERS).map(|n| client.get(&format!("b{n}"))).collect::<Vec<_>>() {
        let items = buyer.await.unwrap().items;
        assert_eq!(items.count(b"coins") + 10 * items.count(b"apple"), 100_000);
        bought += items.count(b"apple");
    }
    for stall in 0..STALLS {
        let items = client.get(&format!("s{stall}:stall")).await.unwrap().items;
        assert_eq!(items.count(b"coins") + 10 * items.count(b"apple"), 10_000_000);
        sold += items.count(b"coins") / 10;
    }
    assert!(sold > 0 && sold == bought, "{sold} sold, {bought} bought");

    let operator = Visitor::operator(&new, 7);
    assert_eq!(operator.send("POST /v1/objects/market:stall/events/buy", PURCHASE).ok()["result"], 1);
    operator.send("PATCH /v1/objects/town:door", json!({ "set": { "colour": "red" } })).ok();
    let restored = clock_of(&new);
    assert!(restored["version"].as_u64() > before["version"].as_u64());
    assert_eq!((&restored["creator"], &restored["state"]["_kept"]), (&json!("cleo"), &state["_kept"]));
    let has_gone_on =
        |clock: &Value| clock["state"]["ticks"] != restored["state"]["ticks"] && clock["state"]["colour"] == "red";
    assert_eq!(wait_for("the timer and the watch", || Some(clock_of(&new)).filter(has_gone_on))["state"]["inits"], 1);
    operator.send("POST /v1/scripts/clock/rollback?creator=cleo", "").ok();
    assert_eq!(operator.get("/v1/scripts/clock?creator=cleo")["source"], "return {}");
}

const RELAY: &str = r#"
local relay = {}
function relay.run(self, event)
    self.state.runs = (self.state.runs or 0) + 1
    for n = 1, 12 do
        world.after(3600000, `_timer{n}`, string.rep("x", 60000))
        world.send("far:end", "hear", { n = n, padding = string.rep("x", 20000) })
    end
    repeat world.sleep(200) until self.state.go
    return "done"
end
function relay._init(self)
    while self.id == "far:end" and not self.state.go do world.sleep(200) end
end
function relay.hear(self, event)
    self.state.heard = `{self.state.heard or ""}{event.args.n} `
end
return relay
"#;

#[tokio::test]
async fn a_restore_brings_back_suspended_handlers_undelivered_sends_and_keys() {
    let old = world::start();
    old.ok(1, "PUT", "/v1/scripts/relay", RELAY);
    let client = connect(&old.file).await;
    for id in ["near:start", "far:end"] {
        old.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "relay" }));
    }
    let keyed = |op| Call::new("near:start", op).key(Key::Caller("order-1".into())).timeout_ms(60_000);
    let run = keyed(Op::Event { name: "run".into(), args: Packed::NIL, avatar: None, offer: None });
    let supply = Supply { mint: Items::of([("coins", 5)]), ..Supply::default() };
    let mint = keyed(Op::Supply(Box::new(supply))).key(Key::Caller("order-2".into()));
    let minted = client.request(mint.clone()).await.unwrap();
    let _running = client.request(run.clone());
    while client.get("near:start").await.unwrap().state.to_json()["runs"] != 1 {}
    old.ok(1, "PUT", "/v1/scripts/relay", RELAY.replace("done", "new code"));
    let file = old.dir().join("world.jsonl");
    let saved = succeed(command("backup", &old, &file));
    assert_eq!((&saved["suspended_handlers"], &saved["undelivered_sends"]), (&json!(2), &json!(12)));

    let new = Cluster::start(4);
    succeed(command("restore", &new, &file));
    let client = connect(&new.file).await;
    assert_eq!(client.request(mint).await, Ok(minted));
    let resent = client.request(run);
    for id in ["near:start", "far:end"] {
        new.ok(1, "PATCH", &format!("/v1/objects/{id}"), json!({ "set": { "go": true } }));
    }
    assert!(matches!(resent.await, Ok(Reply::Result { result, .. }) if result.to_json() == "done"));
    let heard = || new.ok(1, "GET", "/v1/objects/far:end", "")["state"]["heard"] == "1 2 3 4 5 6 7 8 9 10 11 12 ";
    wait_for("the sends", || heard().then_some(()));
    let start = new.ok(1, "GET", "/v1/objects/near:start", "");
    assert_eq!((&start["state"]["runs"], &start["items"]), (&json!(1), &json!({ "coins": 5 })));
}

const ESCROW: &str = r#"
local escrow = {}
function escrow.buy(self, event)
    local ids = {}
    for n = 1, 15 do ids[n] = `catalogue{n}` end
    local pages = world.read_all(ids)
    world.trade({ with = event.avatar, take = { coins = 10 } })
    self.state.shares = {}
    for n = 1, 200 do self.state.shares[n] = n / 997 * 1.1 ^ n end
    repeat world.sleep(200) until self.state.go
    world.trade({ with = event.avatar, give = { sword = 1 } })
    return #pages
end
function escrow.are_shares_exact(self)
    for n = 1, 200 do
        if self.state.shares[n] ~= n / 997 * 1.1 ^ n then return false end
    end
    return true
end
return escrow
"#;

#[test]
fn a_restore_brings_back_large_handlers_history_and_every_digit() {
    let old = world::start();
    old.ok(1, "PUT", "/v1/scripts/escrow", ESCROW);
    let pages = (1..=15).map(|n| json!({ "id": format!("catalogue{n}"), "state": { "text": "x".repeat(60_000) } }));
    old.ok(1, "POST", "/v1/objects", pages.map(|line| format!("{line}\n")).collect::<String>());
    old.ok(1, "PUT", "/v1/objects/eve", json!({ "items": { "coins": 10 } }));
    old.ok(1, "PUT", "/v1/objects/fair:shop", json!({ "script": "escrow", "items": { "sword": 1 } }));
    let purchase = json!({ "avatar": "eve", "offer": { "give": { "coins": 10 } } });
    // A request that has timed out may never apply, so it is sent until it has.
    let buy = || {
        Visitor::operator(&old, 1).keyed("buy").send("POST /v1/objects/fair:shop/events/buy?timeout_ms=100", &purchase)
    };
    let history = |cluster: &Cluster| cluster.ok(1, "GET", "/v1/objects/eve/transfers", "");
    let paid = wait_for("the payment", || {
        buy().failure();
        Some(history(&old)).filter(|rows| rows.to_string().contains("coins"))
    });
    let file = old.dir().join("world.jsonl");
    assert_eq!(succeed(command("backup", &old, &file))["suspended_handlers"], 1);

    let new = Cluster::start(4);
    succeed(command("restore", &new, &file));
    assert_eq!(history(&new), paid);
    assert_eq!(new.ok(1, "POST", "/v1/objects/fair:shop/events/are_shares_exact", "")["result"], true);
    new.ok(1, "PATCH", "/v1/objects/fair:shop", json!({ "set": { "go": true } }));
    let has_sword = || new.ok(1, "GET", "/v1/objects/eve", "")["items"] == json!({ "sword": 1 });
    wait_for("the sword", || has_sword().then_some(()));
}

/// It has a send on its way to an object that has yet to start, and a handler whose call the file lacks.
#[test]
fn a_backup_of_the_first_release_restores() {
    let new = Cluster::start(4);
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/http/backup-0.1.0.jsonl");
    succeed(command("restore", &new, &file));
    new.ok(1, "PATCH", "/v1/objects/far:end", json!({ "set": { "go": true } }));
    let get = |id: &str| new.ok(1, "GET", &format!("/v1/objects/{id}"), "");
    wait_for("the send", || (get("far:end")["state"]["heard"] == "sent").then_some(()));
    wait_for("the handler", || (get("near:start")["state"]["ended"] == "timeout").then_some(()));
    assert_eq!(get("near:start")["items"], json!({ "coins": 3 }));
}

#[test]
fn a_backup_that_begins_while_every_node_is_down_waits_for_them() {
    let mut cluster = world::start();
    let ids = cluster.ids();
    ids.iter().for_each(|id| cluster.kill(*id));
    let backup = command("backup", &cluster, &cluster.dir().join("world.jsonl"));
    let backup = std::thread::spawn(|| succeed(backup));
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.restart_all(&ids);
    assert!(backup.join().unwrap()["objects"].as_u64() > Some(0));
}

#[test]
fn a_backup_destroys_no_other_worlds_file() {
    let (old, mut new, dir) = (Cluster::start(4), Cluster::start(4), tempfile::tempdir().unwrap());
    let file = dir.path().join("world.jsonl");
    let files = || Vec::from_iter(dir.path().read_dir().unwrap().map(|it| fs::read(it.unwrap().path()).unwrap()));
    old.ok(1, "PUT", "/v1/objects/ada", "{}");
    (0..2).for_each(|_| _ = succeed(command("backup", &old, &file)));
    let lost_world = files();
    assert!(refusal(&mut command("backup", &new, &file)).contains("another world"));
    assert!(lost_world.len() == 1 && files() == lost_world);

    let unnamed = new.dir().join("of-0.1.0.jsonl");
    fs::write(&unnamed, include_str!("backup-0.1.0.jsonl")).unwrap();
    assert!(refusal(&mut command("backup", &new, &unnamed)).contains("this world is empty"));

    succeed(command("restore", &new, &file));
    new.wait_until_up();
    (0..2).for_each(|_| _ = succeed(command("backup", &new, &file)));
    assert!(files().len() == 2 && files().contains(&lost_world[0]) && fs::read(&file).unwrap() != lost_world[0]);
}
