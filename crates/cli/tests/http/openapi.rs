use crate::cluster::wait_for;
use crate::world::{self, DOOR, PURCHASE, Visitor};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const FRAME: &str = r#"{"number": 1, "positions": {"ann": [1, 2.5, 0]},
    "events": [{"object": "r:b", "name": "say"}, {"object": "r:nothing", "name": "say"}]}"#;

/// Checks `value` against the JSON schema of the request or response at `pointer`, if it has one.
#[track_caller]
fn check(document: &Value, pointer: &str, value: &Value) {
    let part = document.pointer(pointer).unwrap_or_else(|| panic!("the document lacks {pointer}"));
    let pointer = part["$ref"].as_str().map_or(pointer, |reference| &reference[1..]);
    let Some(schema) = document.pointer(&format!("{pointer}/content/application~1json/schema")) else { return };
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:api", json!({ "allOf": [schema], "components": document["components"] })).unwrap();
    let schema = compiler.compile("urn:api", &mut schemas).unwrap();
    schemas.validate(value, schema).unwrap_or_else(|error| panic!("{pointer}: {value}: {error:#}"));
}

#[test]
fn every_documented_operation_answers_as_documented() {
    let mut cluster = world::start();
    let (operator, stranger) = (Visitor::operator(&cluster, 1), Visitor::stranger(&cluster, 1));
    let document: Value = serde_norway::from_str(stranger.get("/openapi.yaml").as_str().unwrap()).unwrap();
    let changed_door = format!("{DOOR} -- changed");
    cluster.ok(
        1,
        "PUT",
        "/v1/scripts/lost",
        "return { go = function() for _ = 1, 3 do world.send('nobody', 'go') end end }",
    );
    cluster.ok(1, "PUT", "/v1/objects/lost", json!({ "script": "lost" }));
    cluster.ok(1, "POST", "/v1/objects/lost/events/go", "{}");
    let list =
        wait_for("refusals", || Some(operator.get("/v1/objects/lost/failed")).filter(|it| it["failed"][2].is_object()));
    let [cleared, retried] = [(0, ""), (1, "/retry")]
        .map(|(at, verb)| format!("/v1/objects/lost/failed/{}{verb}", list["failed"][at]["number"]));
    cluster.ok(
        1,
        "PUT",
        "/v1/scripts/faulty",
        "return { go = function() world.call('town:door', 'say') error('no') end }",
    );
    cluster.ok(1, "PUT", "/v1/objects/r:faulty", json!({ "script": "faulty" }));
    assert_eq!(operator.send("POST /v1/objects/r:faulty/events/go", "{}").failure().1, "script_error");
    let chair = crate::things::buy_chair(&cluster, "ann");
    let placing = json!({ "avatar": "ann", "item": chair, "region": "r", "state": { "x": 1 } }).to_string();
    let packing = format!("/v1/objects/r:{}~ann/pack", chair.split_once('#').unwrap().1);
    let examples = [
        ("post", "/v1/things", "", placing.as_str()),
        ("post", "/v1/objects/{id}/pack", packing.as_str(), ""),
        ("get", "/v1/objects/{id}/failed", "/v1/objects/lost/failed", ""),
        ("delete", "/v1/objects/{id}/failed/{number}", cleared.as_str(), ""),
        ("post", "/v1/objects/{id}/failed/{number}/retry", retried.as_str(), ""),
        ("post", "/v1/objects/{id}/failed/retry", "/v1/objects/lost/failed/retry", ""),
        ("delete", "/v1/objects/{id}/failed", "/v1/objects/lost/failed", ""),
        ("put", "/v1/scripts/{name}", "/v1/scripts/door", changed_door.as_str()),
        ("get", "/v1/scripts/{name}", "/v1/scripts/door", ""),
        ("post", "/v1/scripts/{name}/rollback", "/v1/scripts/door/rollback", ""),
        ("post", "/v1/objects", "", r#"{"id": "r:a"}"#),
        ("put", "/v1/objects/{id}", "/v1/objects/r:b", r#"{"script": "door", "state": {"a": 1}, "items": {"gem": 2}}"#),
        ("get", "/v1/objects/{id}", "/v1/objects/r:b", ""),
        (
            "patch",
            "/v1/objects/{id}",
            "/v1/objects/r:b",
            r#"{"set": {"a": null}, "add": {"b": 1}, "burn": {"gem": 1}}"#,
        ),
        ("delete", "/v1/objects/{id}", "/v1/objects/r:a", ""),
        ("post", "/v1/objects/{id}/events/{name}", "/v1/objects/market:stall/events/buy", PURCHASE),
        ("post", "/v1/objects/{id}/events/{name}", "/v1/objects/r:b/events/say", r#"{"args": "hello"}"#),
        ("delete", "/v1/objects/{id}/offers/{avatar}", "/v1/objects/r:b/offers/ann", ""),
        ("post", "/v1/transfers", "", r#"{"from": "r:b", "to": "ann", "give": {"gem": 1}, "take": {"coins": 1}}"#),
        ("get", "/v1/objects/{id}/owner", "/v1/objects/ann/owner", ""),
        ("get", "/v1/objects/{id}/transfers", "/v1/objects/ann/transfers", ""),
        ("get", "/v1/objects/{id}/stores", "/v1/objects/ann/stores", ""),
        ("get", "/v1/objects/{id}/stores/{store}", "/v1/objects/ann/stores/best?top=3", ""),
        ("get", "/v1/objects/{id}/stores/{store}", "/v1/objects/ann/stores/best?ahead=3&key=bo", ""),
        ("get", "/v1/objects/{id}/stores/{store}/{key}", "/v1/objects/ann/stores/best/bo", ""),
        ("get", "/v1/objects/{id}/watch", "/v1/objects/ann/watch", ""),
        ("get", "/v1/watch", "/v1/watch?ids=ann,r:b", ""),
        ("post", "/v1/watch", "", r#"{"ids": ["ann"]}"#),
        ("get", "/v1/regions/{region}/watch", "/v1/regions/r/watch", ""),
        ("get", "/v1/regions/{region}/objects", "/v1/regions/r/objects", ""),
        ("post", "/v1/regions/{region}/announce", "/v1/regions/r/announce", r#"{"ids": ["ann"]}"#),
        ("put", "/v1/avatars/{id}/region", "/v1/avatars/ann/region", r#"{"region": "r", "from": null}"#),
        ("get", "/v1/avatars/{id}/region", "/v1/avatars/ann/region", ""),
        ("get", "/v1/feed", "", ""),
        ("post", "/v1/regions/{region}/frames", "/v1/regions/r/frames", FRAME),
        ("get", "/v1/regions/{region}/frames/newest", "/v1/regions/r/frames/newest", ""),
        ("get", "/v1/logs", "", ""),
        ("get", "/v1/logs/watch", "", ""),
        ("get", "/v1/usage", "", ""),
        ("get", "/v1/top", "", ""),
        ("get", "/v1/top", "/v1/top?by=creator", ""),
        ("get", "/v1/traces", "", ""),
        ("post", "/v1/tokens", "", r#"{"role": "game", "name": "north"}"#),
        ("get", "/v1/tokens", "", ""),
        ("post", "/v1/tokens/{id}/rotate", "/v1/tokens/00000000000000fe/rotate", r#"{"role": "game", "name": "old"}"#),
        ("put", "/v1/creators/{name}", "/v1/creators/rook", r#"{"suspended": true}"#),
        ("get", "/v1/creators", "", ""),
        ("post", "/v1/regions/{region}/evict", "/v1/regions/r/evict", r#"{"creator": "rook", "to": "ann"}"#),
        ("get", "/v1/creators/{name}/objects", "/v1/creators/operator/objects", ""),
        ("post", "/v1/batch", "", r#"{"method": "GET", "path": "/v1/objects/ann"}"#),
        ("get", "/v1/whoami", "", ""),
        ("get", "/v1/scripts", "", ""),
        ("put", "/v1/objects/{id}/script", "/v1/objects/r:b/script", r#"{"script": "stall"}"#),
        ("delete", "/v1/scripts/{name}", "/v1/scripts/stall", ""),
        ("get", "/v1/objects/{id}/key", "/v1/objects/nobody/key", ""),
        ("post", "/v1/objects/{id}/keys", "/v1/objects/ann/keys", r#"{"keys": ["order-7"]}"#),
        ("get", "/v1/nodes", "", ""),
        ("get", "/v1/cluster", "", ""),
        ("get", "/v1/cluster/shards", "", ""),
        ("post", "/v1/cluster/found", "", r#"{"world": 7}"#),
        ("get", "/v1/cluster/upgrade", "", ""),
        ("get", "/v1/cluster/upgrade/scripts", "", ""),
        ("post", "/v1/cluster/upgrade", "", ""),
        ("get", "/metrics", "", ""),
        ("get", "/healthz", "", ""),
        ("get", "/servingz", "", ""),
        ("get", "/readyz", "", ""),
        ("delete", "/v1/tokens/{id}", "/v1/tokens/00000000000000ff", ""),
        ("post", "/v1/cluster/nodes/{node}/lost", "/v1/cluster/nodes/5/lost", ""),
        ("post", "/v1/cluster/nodes/{node}/drain", "/v1/cluster/nodes/5/drain", ""),
    ];
    let operator = operator.timed("r");
    for (method, template, path, body) in examples {
        let operation = format!("/paths/{}/{method}", template.replace('/', "~1"));
        let line = format!("{} {}", method.to_uppercase(), if path.is_empty() { template } else { path });
        if template.ends_with("/lost") {
            cluster.kill(5);
            wait_for("node 5 to be missed", || (operator.send(&line, body).status == 200).then_some(()));
        }
        if let Ok(body) = serde_json::from_str(body) {
            check(&document, &format!("{operation}/requestBody"), &body);
        }
        if template.starts_with("/v1/") {
            let misspelt =
                operator.send(&format!("{line}{}dry_run=true", if line.contains('?') { '&' } else { '?' }), body);
            assert_eq!(misspelt.status, 400, "{line} took an unknown query name");
            assert_eq!(operator.send(&line, r#"{"dry_run": true}"#).status, 400, "{line} took an unknown field");
        }
        check(&document, &format!("{operation}/responses/200"), &operator.send(&line, body).ok());
        let unsigned = stranger.send(&line, body);
        let is_open = document.pointer(&format!("{operation}/security")) == Some(&json!([]));
        assert_eq!(unsigned.status, if is_open { 200 } else { 401 }, "{line}");
        check(&document, &format!("{operation}/responses/{}", if is_open { "200" } else { "default" }), &unsigned.body);
    }
    check(&document, "/paths/~1v1~1objects/post/responses/default", &operator.send("POST /v1/objects", "{").body);

    let paths = document["paths"].as_object().unwrap().iter();
    let documented =
        paths.flat_map(|(path, item)| item.as_object().unwrap().keys().map(|key| (key.as_str(), path.as_str())));
    let documented: BTreeSet<_> = documented.filter(|(key, _)| *key != "parameters").collect();
    assert_eq!(documented, examples.iter().map(|(method, template, ..)| (*method, *template)).collect());
}
