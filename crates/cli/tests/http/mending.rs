//! The parts of a write that mend an object, and `revert`, `export` and `erase`.

use crate::archive::{archive_once, audit, json_lines, with};
use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, refusal};
use crate::library::connect;
use crate::world::{Visitor, token};
use serde_json::{Map, Value, json};
use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

const SHOP: &str = r#"
local shop = {}
function shop.buy(self, event)
    local price = world.store("prices"):get("apple") + self.state.fee
    world.trade({ with = event.avatar, take = { coins = price } })
    return price
end
return shop
"#;
const BAD_UPGRADE: &str = r#"
shop.state_version = 2
function shop._upgrade(self)
    self.state.fee = nil
    self.state.junk = true
    world.store("prices"):set("apple", nil)
    world.store("junk"):set("more", 1)
end
function shop.touch() end
return shop
"#;

fn load(cluster: &Cluster, objects: impl Iterator<Item = Value>) {
    cluster.ok(1, "POST", "/v1/objects", objects.map(|line| format!("{line}\n")).collect::<String>());
}

fn get(cluster: &Cluster, id: &str) -> Value {
    let mut view = cluster.ok(1, "GET", &format!("/v1/objects/{id}"), "");
    view.as_object_mut().unwrap().remove("age_ms");
    view
}

fn patch(cluster: &Cluster, id: &str, body: Value) -> Value {
    cluster.ok(1, "PATCH", &format!("/v1/objects/{id}"), body)
}

fn keys(range: std::ops::Range<usize>, value: Value) -> Map<String, Value> {
    range.map(|number| (format!("k{number}"), value.clone())).collect()
}

fn revert(cluster: &Cluster, from: &Path, options: &[&str]) -> (Option<i32>, Vec<Value>) {
    let output = with(command("revert", cluster, from), options).arg("--json").output().unwrap();
    (output.status.code(), json_lines(&output))
}

fn export(from: &Path, options: &[&str]) -> Command {
    let mut command = lanternfall();
    command.arg("export").arg(from).args(options);
    command
}

fn exported(from: &Path, options: &[&str]) -> Vec<Value> {
    let output = export(from, options).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    json_lines(&output)
}

#[test]
fn only_those_who_may_mend_can_and_bad_parts_change_nothing() {
    let cluster = Cluster::start(4);
    let [wren, rook, game] = [("creator", "wren"), ("creator", "rook"), ("game", "sim")]
        .map(|(role, name)| Visitor::holding(&cluster, 2, &token(&cluster, role, name)));
    let operator = Visitor::operator(&cluster, 3);
    wren.send("PUT /v1/objects/town:shop", "{}").ok();
    operator.send("PUT /v1/objects/ada", "{}").ok();
    let (stores, unique) =
        (json!({ "stores": { "s": { "k": 1 } } }), json!({ "mint_unique": { "name": "wren/sword" } }));
    let before = [get(&cluster, "town:shop"), get(&cluster, "ada")];
    let denied = [
        (&rook, "town:shop", &stores),
        (&wren, "ada", &stores),
        (&game, "ada", &stores),
        (&wren, "town:shop", &unique),
    ];
    for (visitor, id, body) in denied.into_iter().chain([(&game, "ada", &json!({ "state_version": 2 }))]) {
        assert_eq!(visitor.send(&format!("PATCH /v1/objects/{id}"), body).failure().1, "denied", "{id} {body}");
    }
    let bad = [
        (json!({ "stores": [1] }), "invalid"),
        (json!({ "stores": { "s": 1 } }), "invalid"),
        (json!({ "stores": { "s": { "": 1 } } }), "invalid"),
        (json!({ "stores": { "_/offers": { "k": 1 } } }), "invalid"),
        (json!({ "stores": { "s": keys(0..1_001, json!(1)) } }), "limit"),
        (json!({ "state_version": 0 }), "invalid"),
        (json!({ "state_version": 1u64 << 32 }), "invalid"),
        (json!({ "mint": [1] }), "invalid"),
        (json!({ "mint_unique": { "name": "wren/sword#1" } }), "invalid"),
        (json!({ "mint_unique": { "name": "wren/sword", "properties": { "_secret": 1 } } }), "invalid"),
        (json!({ "mint_unique": { "name": "wren/sword", "properties": { "lore": "x".repeat(2_000) } } }), "limit"),
    ];
    for (mut body, code) in bad {
        body["set"] = json!({ "n": 1 });
        assert_eq!(operator.send("PATCH /v1/objects/town:shop", &body).failure().1, code, "{body:.200}");
    }
    assert_eq!([get(&cluster, "town:shop"), get(&cluster, "ada")], before);

    wren.send(
        "PATCH /v1/objects/town:shop",
        json!({ "stores": { "s": keys(0..1_000, json!(1)) }, "state_version": 3 }),
    )
    .ok();
    let mut write = lanternfall();
    write.args(["write", "ada", "--mint-unique", "wren/sword", "--properties", r#"{"edge": 7}"#]);
    write.args(["--stores", r#"{"s": {"k": [1]}}"#, "--cluster"]).arg(cluster.path());
    let (first, second) = (succeed(write), patch(&cluster, "ada", unique));
    let [first, second] = [&first["item"], &second["item"]].map(|item| item.as_str().unwrap());
    assert_eq!(get(&cluster, "ada")["properties"], json!({ first: { "edge": 7 }, second: {} }));
    assert_eq!(operator.get("/v1/objects/ada/stores/s/k")["value"], json!([1]));
}

#[test]
fn a_hundred_shops_that_a_bad_upgrade_has_emptied_sell_again_after_a_rollback_and_a_revert() {
    let (cluster, dir) = (Cluster::start(4), tempfile::tempdir().unwrap());
    let (dir, shops) = (dir.path(), Vec::from_iter((0..100).map(|number| format!("r{number}:shop"))));
    cluster.ok(1, "PUT", "/v1/scripts/shop?creator=wren", SHOP);
    let shop = |id| json!({ "id": id, "script": "shop", "creator": "wren", "state": { "fee": 1, "_key": [1, {}] } });
    load(
        &cluster,
        shops.iter().map(shop).chain([
            json!({ "id": "ada", "items": { "coins": 10_000 } }),
            json!({ "id": "r0:sign", "creator": "wren" }),
        ]),
    );
    shops
        .iter()
        .enumerate()
        .for_each(|(at, id)| _ = patch(&cluster, id, json!({ "stores": { "prices": { "apple": at } } })));
    let at = archive_once(&cluster, dir, &[])["time"].as_str().unwrap().to_owned();
    let operator = Visitor::operator(&cluster, 1);
    let buy = |id: &str| {
        operator.send(
            &format!("POST /v1/objects/{id}/events/buy"),
            json!({ "avatar": "ada", "offer": { "give": { "coins": 200 } } }),
        )
    };
    buy(&shops[7]).ok();
    patch(&cluster, "r0:sign", json!({ "set": { "text": "open" } }));

    cluster.ok(1, "PUT", "/v1/scripts/shop?creator=wren", SHOP.replace("return shop\n", BAD_UPGRADE));
    let touch = |id: &String| operator.send(&format!("POST /v1/objects/{id}/events/touch"), "{}").status == 200;
    shops.iter().for_each(|id| crate::cluster::wait_for("the deploy", || touch(id).then_some(())));
    archive_once(&cluster, dir, &[]);
    cluster.ok(1, "POST", "/v1/scripts/shop/rollback?creator=wren&force=true", "");
    crate::cluster::wait_for("the rollback", || (buy(&shops[1]).failure().1 == "conflict").then_some(()));
    cluster.ok(1, "DELETE", "/v1/objects/r99:shop", "");

    let (by_script, others) =
        (["--at", &at, "--creator", "wren", "--script", "shop"], ["ada", "r0:sign"].map(|id| get(&cluster, id)));
    let (code, reports) = revert(&cluster, dir, &by_script);
    let seventh = json!({
        "id": "r7:shop", "status": "differs", "gained": { "coins": 8 }, "lost": {}, "state_version": { "now": 2, "then": 1 },
        "state": { "fee": { "now": null, "then": 1 }, "junk": { "now": true, "then": null } },
        "stores": { "junk": { "more": { "now": 1, "then": null } }, "prices": { "apple": { "now": null, "then": 7 } } },
    });
    assert!(code == Some(0) && reports.len() == 100 && reports.contains(&seventh), "{reports:?}");
    assert_eq!(get(&cluster, "r7:shop")["state"]["junk"], true);

    let statuses = |(code, reports): (_, Vec<Value>)| {
        (code, BTreeSet::from_iter(reports.iter().map(|it| it["status"].to_string())))
    };
    let applying = [&by_script[..], &["--apply"]].concat();
    assert_eq!(
        statuses(revert(&cluster, dir, &applying)),
        (Some(0), [r#""remade""#.into(), r#""reverted""#.into()].into())
    );
    assert_eq!(statuses(revert(&cluster, dir, &applying)), (Some(0), [r#""same""#.into()].into()));
    assert_eq!(["ada", "r0:sign"].map(|id| get(&cluster, id)), others);
    assert_eq!(get(&cluster, "r7:shop")["items"], json!({ "coins": 8 }));
    for (at, id) in shops.iter().enumerate() {
        assert_eq!(get(&cluster, id)["state"], json!({ "fee": 1, "_key": [1, {}] }));
        assert_eq!(buy(id).ok()["result"], at + 1);
    }

    // This store needs several writes.
    (0..3).for_each(|n| {
        _ = patch(&cluster, "r0:shop", json!({ "stores": { "spam": keys(900 * n..900 * (n + 1), json!(1)) } }))
    });
    let (code, reports) = revert(&cluster, dir, &["--at", &at, "r0:shop", "r0:never", "--apply"]);
    assert_eq!(
        (code, reports[0]["error"]["code"].as_str(), reports[1]["status"].as_str()),
        (Some(1), Some("not_found"), Some("reverted"))
    );
    assert_eq!(revert(&cluster, dir, &["--at", &at, "r0:shop"]).1[0]["status"], "same");
}

#[tokio::test]
async fn an_export_of_a_quiet_world_has_each_object_and_entry_as_a_read_shows_it() {
    const OBJECTS: usize = 200_000;
    let (cluster, dir) = (Cluster::start(4), tempfile::tempdir().unwrap());
    cluster.ok(1, "PUT", "/v1/scripts/door", "return {}");
    let object = |n: usize| match n % 4 {
        0 => json!({ "id": format!("p{n}"), "items": { "coins": n + 1 } }),
        1 => {
            json!({ "id": format!("r{}:door{n}", n % 50), "script": "door", "creator": "wren", "state": { "_code": n } })
        }
        _ => {
            json!({ "id": format!("r{}:rock{n}", n % 50), "state": { "at": { "$vector": [n % 7, 0.5, 2] }, "by": [format!("p{}", n - n % 4), "é\n"] } })
        }
    };
    (0..OBJECTS).step_by(20_000).for_each(|first| load(&cluster, (first..first + 20_000).map(object)));
    (0..20).for_each(|n| {
        _ = patch(
            &cluster,
            "r1:door1",
            json!({ "stores": { "_visits": keys(1_000 * n..1_000 * (n + 1), json!({ "n": n })) } }),
        )
    });
    let sword = patch(&cluster, "p8", json!({ "mint_unique": { "name": "wren/sword", "properties": { "edge": 7 } } }))
        ["item"]
        .clone();
    cluster.ok(1, "PUT", "/v1/avatars/p8/region", json!({ "region": "r1" }));
    let file = dir.path().join("world.jsonl");
    succeed(command("backup", &cluster, &file));

    let (objects, entries): (Vec<_>, Vec<_>) =
        exported(&file, &[]).into_iter().partition(|line| line.get("store").is_none());
    let client = connect(&cluster.file).await;
    for lines in objects.chunks(2_000) {
        let views = Vec::from_iter(lines.iter().map(|line| client.get(line["id"].as_str().unwrap())));
        for (line, view) in lines.iter().zip(views) {
            let mut view = json!(view.await.unwrap());
            view.as_object_mut().unwrap().remove("age_ms");
            assert_eq!(*line, view);
        }
    }
    objects.iter().step_by(997).for_each(|line| assert_eq!(*line, get(&cluster, line["id"].as_str().unwrap())));
    assert_eq!(BTreeSet::from_iter(objects.iter().map(|line| line["id"].as_str())).len(), OBJECTS);
    let entry =
        |n: usize| json!({ "id": "r1:door1", "store": "_visits", "key": format!("k{n}"), "value": { "n": n / 1_000 } });
    assert_eq!(
        BTreeSet::from_iter(entries.iter().map(Value::to_string)),
        (0..20_000).map(|n| entry(n).to_string()).collect()
    );

    for item in ["wren/sword", sword.as_str().unwrap()] {
        assert_eq!(exported(&file, &["--item", item]), [get(&cluster, "p8")]);
    }
    assert_eq!(
        exported(&file, &["--creator", "wren", "--script", "door", "--region", "r1"]).len(),
        OBJECTS / 100 + 20_000
    );
    assert_eq!(exported(&file, &["--creator", "operator", "--script", "door"]).len(), 0);
    for filter in ["--creator", "--script", "--region"] {
        assert!(refusal(&mut export(&file, &[filter, "Door"])).contains("no object of the backup"), "{filter}");
    }
    assert_eq!(exported(&file, &["--mentions", "p8"]).len(), 3);
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replacen("rock2\"", "rock3\"", 1)).unwrap();
    assert!(refusal(&mut export(&file, &[])).contains("damaged"));
}

#[test]
fn an_erased_player_leaves_an_empty_avatar_and_is_erased_again_after_a_restore() {
    const PET: &str = "return { _init = function() world.every(50, '_wag') end, _wag = function(self) self.state.wags = (self.state.wags or 0) + 1 end }";
    let (old, dir) = (Cluster::start(4), tempfile::tempdir().unwrap());
    let dir = dir.path();
    old.ok(1, "PUT", "/v1/scripts/pet", PET);
    let objects = [
        json!({ "id": "ada", "script": "pet", "state": { "name": "Ada L.", "_email": "ada@example.com" }, "items": { "coins": 50 } }),
        json!({ "id": "ada:worn.pet", "script": "pet", "creator": "wren", "items": { "bone": 1 } }),
        json!({ "id": "adam", "state": { "friend": "adam" }, "items": { "coins": 5 } }),
        json!({ "id": "post:office", "creator": "wren" }),
        json!({ "id": "guilds:hall", "creator": "rook", "state": { "members": ["ada", "adam"] } }),
    ];
    objects.into_iter().for_each(|object| load(&old, [object].into_iter()));
    (0..2).for_each(|n| _ = patch(&old, "ada", json!({ "stores": { "diary": keys(900 * n..900 * (n + 1), json!("dear")) }, "mint_unique": { "name": "wren/chair" } })));
    patch(&old, "post:office", json!({ "stores": { "letters": { "ada:1": "hello", "adam:1": "hello" } } }));
    old.ok(1, "PUT", "/v1/avatars/ada/region", json!({ "region": "town" }));
    archive_once(&old, dir, &[]);

    let erase = |name| {
        let mut command = lanternfall();
        command.args(["erase", name, "--timeout-ms", "60000", "--from"]).arg(dir).arg("--cluster").arg(old.path());
        command
    };
    assert!(refusal(&mut erase("adda")).contains("has anything of adda"));
    let letter = json!({ "id": "post:office", "store": "letters", "key": "ada:1", "value": "hello" });
    for _ in 0..2 {
        assert_eq!(succeed(erase("ada"))["mentions"], json!({ "rook": [get(&old, "guilds:hall")], "wren": [letter] }));
    }
    assert_eq!(std::fs::read_to_string(dir.join("erased")).unwrap(), "ada\n");
    let check = |cluster: &Cluster| {
        let file = cluster.dir().join("now.jsonl");
        succeed(command("backup", cluster, &file));
        let mut own = exported(&file, &["--region", "ada"]);
        own.iter_mut().for_each(|line| line["version"] = Value::Null);
        assert_eq!(
            own,
            [
                json!({ "id": "ada", "script": null, "creator": "operator", "state": { "erased": true }, "items": {}, "version": null })
            ]
        );
        for filter in ["--creator", "--script", "--region"] {
            assert!(refusal(&mut export(&file, &[filter, "Door"])).contains("no object of the backup"), "{filter}");
        }
        assert_eq!(exported(&file, &["--mentions", "ada"]).len(), 3);
        let operator = Visitor::operator(cluster, 1);
        assert_eq!(operator.get("/v1/avatars/ada/region")["region"], Value::Null);
        assert_eq!(operator.send("PUT /v1/objects/ada", "{}").failure().1, "exists");
        assert_eq!(get(cluster, "adam")["items"], json!({ "coins": 5 }));
    };
    check(&old);
    let (code, reports) = revert(&old, dir, &["ada", "ada:worn.pet", "--apply"]);
    assert!(code == Some(0) && reports.iter().all(|report| report["status"] == "erased"), "{reports:?}");
    check(&old);

    let new = Cluster::start(5);
    succeed(command("restore", &new, dir));
    check(&new);
    archive_once(&old, dir, &[]);
    assert_eq!(audit(dir, &["--object", "ada", "--item", "coins"]).last().unwrap()["gave"]["coins"], 50);
}

#[test]
fn a_restored_world_never_serves_an_erased_players_data_even_if_the_command_is_killed() {
    const PET: &str = "return { nap = function(self) world.sleep(600000); self.state.naps = 1 end }";
    let (old, dir) = (Cluster::start(4), tempfile::tempdir().unwrap());
    let dir = dir.path();
    old.ok(1, "PUT", "/v1/scripts/pet", PET);
    let objects = [
        json!({ "id": "ada", "state": { "name": "Ada L." }, "items": { "coins": 50 } }),
        json!({ "id": "ada:worn.pet", "script": "pet", "state": { "owner": "Ada L." } }),
        json!({ "id": "ada:fountain", "state": { "depth": 2 } }),
        json!({ "id": "bo", "state": { "name": "Bo" } }),
    ];
    objects.into_iter().for_each(|object| load(&old, [object].into_iter()));
    ["ada", "bo"].iter().for_each(|id| _ = patch(&old, id, json!({ "stores": { "diary": { "monday": id } } })));
    Visitor::operator(&old, 1).send("POST /v1/objects/ada:worn.pet/events/nap?timeout_ms=300", "{}");
    archive_once(&old, dir, &[]);
    // The others keep the command busy once the world has opened.
    let others = String::from_iter((0..20_000).map(|number| format!("player{number}\n")));
    std::fs::write(dir.join("erased"), others + "ada\n").unwrap();

    let new = Cluster::start(4);
    let mut restore = command("restore", &new, dir).spawn().unwrap();
    let is_open = |id: &str| Visitor::operator(&new, 1).send(&format!("GET /v1/objects/{id}"), "").status == 200;
    crate::cluster::wait_for("the erasure to begin", || is_open("player0").then_some(()));
    restore.kill().unwrap();
    restore.wait().unwrap();

    let file = new.dir().join("now.jsonl");
    assert_eq!(succeed(command("backup", &new, &file))["suspended_handlers"], 0);
    assert_eq!(get(&new, "ada")["state"], json!({ "erased": true }));
    assert!(!std::fs::read_to_string(&file).unwrap().contains("Ada L."));
    assert_eq!(get(&new, "ada:fountain")["state"], json!({ "depth": 2 }));
    let entries = Vec::from_iter(exported(&file, &[]).into_iter().filter(|line| line["store"] == "diary"));
    assert_eq!(entries, [json!({ "id": "bo", "store": "diary", "key": "monday", "value": "bo" })]);
}
