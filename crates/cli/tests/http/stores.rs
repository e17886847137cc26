use crate::backup::{command, succeed};
use crate::cluster::{Cluster, wait_for};
use crate::world::{self, Visitor};
use serde_json::{Value, json};

const BOARD: &str = "/v1/objects/arena:board";

#[test]
fn a_leaderboard_is_read_over_http_after_a_crash_and_after_a_restore() {
    let mut cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/leaderboard", include_str!("../../../../examples/leaderboard.luau"));
    cluster.ok(1, "PUT", BOARD, json!({ "script": "leaderboard", "creator": "cleo" }));
    for batch in 0..10 {
        let scores: Value = (batch * 1_000..batch * 1_000 + 1_000).map(|n| (format!("p{n:04}"), json!(n))).collect();
        cluster.ok(1, "POST", &format!("{BOARD}/events/import"), json!({ "args": scores }));
    }
    cluster.ok(1, "POST", &format!("{BOARD}/events/import"), json!({ "args": { "é/?": "no number" } }));
    let file = cluster.dir().join("world.jsonl");
    assert_eq!(succeed(command("backup", &cluster, &file))["store_entries"], 10_001);
    let restored = Cluster::start(4);
    succeed(command("restore", &restored, &file));
    let owner = cluster.owner(1, "arena:board");
    cluster.kill(owner);

    for visitor in [Visitor::operator(&cluster, if owner == 1 { 2 } else { 1 }), Visitor::operator(&restored, 1)] {
        let read = |rest: &str| visitor.send(&format!("GET {BOARD}/stores/best{rest}"), "");
        let top = wait_for("an owner", || Some(read("?top=2")).filter(|answer| answer.status == 200)).ok();
        let best = json!([{ "key": "p9999", "value": 9_999 }, { "key": "p9998", "value": 9_998 }]);
        assert_eq!((&top["entries"], &top["count"], &top["next"]), (&best, &json!(10_001), &Value::Null));
        let page = read("?after=p0041&limit=2").ok();
        assert_eq!((&page["entries"][0]["value"], &page["next"]), (&json!(42), &json!("p0043")));
        assert_eq!(read("/%C3%A9%2F%3F").ok()["value"], "no number");
        assert_eq!(read("/nobody").ok()["value"], Value::Null);
        assert_eq!(read("?top=2&after=a").failure(), (400, "invalid"));
        assert_eq!(read("?top=1&skip=9000").ok()["entries"], json!([{ "key": "p0999", "value": 999 }]));
        assert_eq!(read("?top=1&skip=10000").ok()["entries"], json!([]));
        for (query, ahead) in [("999", 9_000), ("999&key=p0999", 9_000), ("999&key=q", 9_001), ("-0.5", 10_000)] {
            assert_eq!(read(&format!("?ahead={query}")).ok()["ahead"], ahead, "{query}");
        }
        for query in "skip=1 top=1&skip=-1 key=a&top=1 ahead=x ahead=NaN ahead= ahead=1&top=1 ahead=1&key=".split(' ') {
            assert_eq!(read(&format!("?{query}")).failure(), (400, "invalid"), "{query}");
        }
        assert_eq!(read("?prefix=p").failure(), (400, "invalid"));
        assert_eq!(read("?top=1001").failure().1, "limit");
        assert_eq!(visitor.send("GET /v1/objects/nothing/stores/best", "").failure(), (404, "not_found"));
    }
}

#[test]
fn a_private_store_is_listed_only_for_its_creator() {
    let cluster = world::start();
    let source = "return { go = function() world.store('_codes'):set('a', 1); world.store('open'):set('a', 1) end }";
    cluster.ok(1, "PUT", "/v1/scripts/safe", source);
    cluster.ok(1, "PUT", BOARD, json!({ "script": "safe", "creator": "cleo" }));
    cluster.ok(1, "POST", &format!("{BOARD}/events/go"), "{}");
    let [codes, open] = ["_codes", "open"].map(|name| json!({ "name": name, "count": 1 }));
    for (name, stores) in [("cleo", json!([codes, open])), ("dan", json!([open]))] {
        let visitor = Visitor::holding(&cluster, 1, &world::token(&cluster, "creator", name));
        assert_eq!(visitor.get(&format!("{BOARD}/stores"))["stores"], stores);
    }
}

#[test]
fn a_public_store_shows_other_creators_no_private_key_or_field() {
    let cluster = world::start();
    let source = "local open = world.store('open')
        return { go = function() open:set('_best', 9); open:set('a', 1); open:set('b', { { _pin = 1, n = 2 } }) end }";
    cluster.ok(1, "PUT", "/v1/scripts/safe", source);
    cluster.ok(1, "PUT", BOARD, json!({ "script": "safe", "creator": "cleo" }));
    cluster.ok(1, "POST", &format!("{BOARD}/events/go"), "{}");
    let entry = |key: &str, value: &Value| json!({ "key": key, "value": value });
    let (best, a, secret, public) = (json!(9), json!(1), json!([{ "_pin": 1, "n": 2 }]), json!([{ "n": 2 }]));
    for (name, best, b, all) in [
        ("cleo", &best, &secret, vec![entry("_best", &best), entry("a", &a), entry("b", &secret)]),
        ("dan", &Value::Null, &public, vec![entry("a", &a), entry("b", &public)]),
    ] {
        let visitor = Visitor::holding(&cluster, 1, &world::token(&cluster, "creator", name));
        let read = |rest: &str| visitor.get(&format!("{BOARD}/stores{rest}"));
        assert_eq!((&read("/open/_best")["value"], &read("/open/b")["value"]), (best, b));
        assert_eq!((&read("/open")["entries"], &read("/open")["count"]), (&json!(all), &json!(all.len())));
        assert_eq!(read("/open?top=1")["entries"], json!([all[0]]));
        assert_eq!(read("/open?top=1&skip=1")["entries"], json!(all[1..all.len() - 1]));
        assert_eq!(read("/open?ahead=0")["ahead"], all.len() - 1);
        assert_eq!(read("")["stores"], json!([{ "name": "open", "count": all.len() }]));
    }
}

#[test]
fn a_handler_that_has_paid_for_a_rank_ends_once_with_that_rank_after_its_owner_is_killed() {
    const VAULT: &str = r#"local best = world.store("best")
    return {
        dawdle = function() world.sleep(2000) end,
        reward = function(_, event)
            local rank = best:ahead(best:get("a"), "a") + 1
            local below = #best:top(5, 1)
            world.trade({ with = event.avatar, give = { apple = rank } })
            world.call(event.args, "dawdle", nil, { timeout_ms = 50000 })
            return { rank, below }
        end,
    }"#;
    let mut cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/vault", VAULT);
    let board = format!("{}:board", world::names_away_from(&cluster, 1).next().unwrap());
    let owner = cluster.owner(1, &board);
    let slow = format!("{}:slow", world::names_away_from(&cluster, owner).next().unwrap());
    for id in [&board, &slow] {
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "vault", "items": { "apple": 100 } }));
    }
    cluster.ok(1, "PUT", "/v1/objects/ada", "{}");
    let scores = json!({ "stores": { "best": { "a": 1, "b": 2, "c": 3 } } });
    cluster.ok(1, "PATCH", &format!("/v1/objects/{board}"), scores);
    let apples = |cluster: &Cluster| cluster.ok(1, "GET", "/v1/objects/ada", "")["items"]["apple"].as_u64();
    let (visitor, line) =
        (Visitor::operator(&cluster, 1).keyed("reward"), format!("POST /v1/objects/{board}/events/reward"));
    let reward = std::thread::spawn(move || {
        let event = json!({ "avatar": "ada", "args": slow });
        wait_for("an outcome", || Some(visitor.send(&line, &event)).filter(|it| it.status < 500)).ok()
    });
    wait_for("the payment", || apples(&cluster));
    cluster.kill(owner);
    assert_eq!((&reward.join().unwrap()["result"], apples(&cluster)), (&json!([3, 2]), Some(3)));

    let rank = |options: &[&str]| {
        let mut command = crate::cluster::lanternfall();
        command.args(["rank", &board, "best"]).args(options).arg("--cluster").arg(cluster.path());
        succeed(command)
    };
    assert_eq!(rank(&["--top", "1", "--skip", "1"]), json!({ "entries": [{ "key": "b", "value": 2 }] }));
    assert_eq!([rank(&["--ahead", "-1"]), rank(&["--ahead", "2", "--key", "c"])].map(|it| it["ahead"].clone()), [3, 2]);
}
