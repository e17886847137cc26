//! Who is denied each operation, over both protocols. The table must name every route of `openapi.yaml` and every `Op`.

use crate::cluster::Cluster;
use crate::library::connect;
use crate::world::{self, Visitor};
use lanternfall_client::Call;
use lanternfall_model::Code;
use lanternfall_model::creators::ObjectQuery;
use lanternfall_model::messages::feed_id;
use lanternfall_model::protocol::Op;
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// Each with its letter in the table. The avatar `ann` is in the region `r`, and `r:door` is Cleo's.
const HOLDERS: [(char, &str); 8] = [
    ('m', r#"{"role": "metrics", "name": "scraper"}"#),
    ('l', r#"{"role": "login", "name": "gate"}"#),
    ('f', r#"{"role": "game", "name": "far", "regions": ["far"]}"#),
    ('r', r#"{"role": "game", "name": "near", "regions": ["r"]}"#),
    ('g', r#"{"role": "game", "name": "everywhere"}"#),
    ('d', r#"{"role": "creator", "name": "dora"}"#),
    ('c', r#"{"role": "creator", "name": "cleo"}"#),
    ('o', r#"{"role": "operator", "name": "root"}"#),
];

/// Who may; the route; its body; and the same request's object and `Op`. `STAY` stands for Ann's present one.
const TABLE: &str = r#"
oc       | GET /v1/scripts?creator=cleo | | r | {"Scripts": {"creator": "cleo", "after": ""}}
oc       | PUT /v1/scripts/x?creator=cleo | return {}
c        | | | $script/cleo/x | {"Deploy": {"source": "return {}"}}
oc       | GET /v1/scripts/x?creator=cleo
c        | | | $script/cleo/x | "Source"
oc       | POST /v1/scripts/x/rollback?creator=cleo
c        | | | $script/cleo/x | "Rollback"
c        | | | $script/cleo/x | {"Revise": {"to": "Previous"}}
o        | | | $script/cleo/x | {"RestoreScript": {"source": "return {}", "is_unversioned": false}}
oc       | DELETE /v1/scripts/x?creator=cleo
c        | | | $script/cleo/x | "Delete"
ocd      | POST /v1/objects | {"id": "r:bulk"}
ocd      | PUT /v1/objects/r:new | {} | r:new | {"Create": {}}
ol       | PUT /v1/objects/cy | {} | cy | {"Create": {}}
o        | PUT /v1/objects/di | {"script": "door"} | di | {"Create": {"script": "door"}}
o        | PUT /v1/objects/ed | {"state": {"_rank": 1}} | ed | {"Create": {"state": {"_rank": 1}}}
ogrcd    | GET /v1/objects/r:door | | r:door | {"Get": {"items": true}}
ogrcdl   | GET /v1/objects/ann | | ann | {"Get": {"items": true}}
ogrcd    | | | r:none | "Absence"
oc       | PATCH /v1/objects/r:door | {"set": {"x": 1}} | r:door | {"Write": {"set": {"x": 1}}}
ogr      | PATCH /v1/objects/ann | {"set": {"x": 1}, "stay": STAY} | ann | {"Write": {"set": {"x": 1}}}
o        | PATCH /v1/objects/ann | {"mint": {"coins": 1}, "stay": STAY} | ann | {"Supply": {"write": {}, "mint": {"coins": 1}, "burn": {}}}
oc       | PATCH /v1/objects/r:door | {"stores": {"s": {"k": 1}}} | r:door | {"Mend": {"supply": {"write": {}, "mint": {}, "burn": {}}, "entries": [["s", "k", 1]], "removes_script": false}}
o        | PATCH /v1/objects/ann | {"mint_unique": {"name": "cleo/hat"}, "stay": STAY} | ann | {"Mend": {"supply": {"write": {}, "mint": {}, "burn": {}}, "entries": [], "mint_unique": {"name": "cleo/hat"}, "removes_script": false}}
oc       | | | r:door | {"Guarded": [{"life": 0, "state_version": null}, "Delete"]}
oc       | DELETE /v1/objects/r:door | | r:door | "Delete"
ogrc     | POST /v1/objects/r:door/events/say | {} | r:door | {"Event": {"name": "say", "args": null}}
ogr      | POST /v1/objects/r:door/events/say | {"avatar": "ann"} | r:door | {"Event": {"name": "say", "args": null, "avatar": "ann"}}
og       | POST /v1/objects/r:door/events/say | {"avatar": "bo"} | r:door | {"Event": {"name": "say", "args": null, "avatar": "bo"}}
ogr      | POST /v1/things | {"avatar": "ann", "item": "cleo/chair#1", "region": "r", "stay": STAY}
ogr      | | | ann:worn.1~ann | {"PlaceThing": {"item": "cleo/chair#1", "state": {}}}
ogr      | POST /v1/objects/r:1~ann/pack | {} | r:1~ann | {"Pack": {}}
o        | POST /v1/objects/r:1~ann/pack | {"to": "ann"} | r:1~ann | {"Pack": {"to": "ann"}}
ogr      | DELETE /v1/objects/r:door/offers/ann | | r:door | {"Withdraw": {"avatar": "ann"}}
og       | DELETE /v1/objects/r:door/offers/bo | | r:door | {"Withdraw": {"avatar": "bo"}}
oc       | PUT /v1/objects/r:door/script | {"script": "door"} | r:door | {"SetScript": {"script": "door", "init": false}}
ogrfcdl  | GET /v1/objects/r:door/key
ogrfcdl  | POST /v1/batch
ogrfcdl  | GET /v1/objects/r:door/owner
oc       | GET /v1/objects/r:door/transfers | | r:door | {"Transfers": {"limit": 1, "supply": false}}
oc       | GET /v1/objects/r:door/failed | | r:door | {"Failed": "List"}
oc       | DELETE /v1/objects/r:door/failed
oc       | POST /v1/objects/r:door/failed/retry
oc       | DELETE /v1/objects/r:door/failed/1 | | r:door | {"Failed": {"Clear": 1}}
oc       | POST /v1/objects/r:door/failed/1/retry | | r:door | {"Failed": {"Retry": 1}}
ogrcd    | POST /v1/objects/r:door/keys | {"keys": ["k"]} | r:door | {"TakenKeys": [{"Caller": "k"}]}
ogrcd    | GET /v1/objects/r:door/stores | | r:door | "Stores"
ogrcd    | GET /v1/objects/r:door/stores/open | | r:door | {"Store": ["open", "Count"]}
oc       | GET /v1/objects/r:door/stores/_shut/ann | | r:door | {"Store": ["_shut", "Count"]}
ogrcd    | GET /v1/objects/r:door/watch
ogrcd    | GET /v1/watch?ids=r:door
ogrcd    | POST /v1/watch | {"ids": ["r:door"]}
oc       | POST /v1/transfers | {"from": "r:door", "to": "ann", "give": {"coins": 1}} | r:door | {"Transfer": {"to": "ann", "give": {"coins": 1}, "take": {}}}
ogrcd    | GET /v1/regions/r/watch
ogrcd    | GET /v1/regions/r/objects | | r | {"List": {"after": "", "limit": 1}}
ogrl     | GET /v1/avatars/ann/region | | ann | "Stay"
ogrl     | PUT /v1/avatars/ann/region | {"region": "r", "from": "far", "stay": STAY} | ann | {"Place": {"region": "r", "from": "far"}}
ogr      | POST /v1/regions/r/frames | {"number": 1, "positions": {}} | r | {"Frame": {"number": 1, "positions": {}}}
ogr      | GET /v1/regions/r/frames/newest | | r | "NewestFrame"
ogr      | POST /v1/regions/r/announce | {"ids": ["ann"]}
oc       | GET /v1/feed?creator=cleo | | FEED | {"Feed": {"limit": 1}}
oc       | GET /v1/logs?creator=cleo
oc       | GET /v1/logs/watch?creator=cleo
oc       | GET /v1/usage?creator=cleo
oc       | GET /v1/top?creator=cleo
oc       | GET /v1/traces?creator=cleo
o        | GET /v1/tokens
o        | POST /v1/tokens | {"role": "game", "name": "south"}
o        | DELETE /v1/tokens/00000000000000ff | | $map | {"Admin": {"Revoke": 255}}
o        | POST /v1/tokens/00000000000000ff/rotate
o        | GET /v1/creators | | $map | {"Admin": {"Bans": {"after": ""}}}
o        | PUT /v1/creators/cleo | {"suspended": false}
o        | POST /v1/regions/r/evict | {"creator": "nobody", "to": "r:none"}
oc       | GET /v1/creators/cleo/objects | | r | OBJECTS
ogrfcdl  | GET /v1/whoami
ogrfcdl  | GET /v1/nodes
o        | GET /v1/cluster
o        | GET /v1/cluster/shards
o        | POST /v1/cluster/found | {"world": "0"}
o        | GET /v1/cluster/upgrade
o        | GET /v1/cluster/upgrade/scripts
o        | POST /v1/cluster/upgrade
o        | POST /v1/cluster/nodes/99/lost
o        | POST /v1/cluster/nodes/99/drain | | $map | {"Admin": {"Drain": 99}}
o        | | | r | {"Backup": "Count"}
om       | GET /metrics
ogrfcdlm | GET /healthz
ogrfcdlm | GET /servingz
ogrfcdlm | GET /readyz
"#;

struct Row {
    allowed: String,
    route: String,
    body: String,
    call: Option<Call>,
}

fn rows(stay: u64) -> Vec<Row> {
    let objects = Op::Objects(Box::new(ObjectQuery { creator: "cleo".into(), after: Default::default() }));
    let table = TABLE.replace("STAY", &stay.to_string()).replace("FEED", &feed_id("cleo"));
    let row = |line: &str| {
        let mut cells = line.split('|').map(|cell| cell.trim().to_owned());
        let [allowed, route, body, id, op] = [(); 5].map(|()| cells.next().unwrap_or_default());
        let call =
            || Call::new(&*id, serde_json::from_str(&op).expect(line)).stay(id.starts_with("ann").then_some(stay));
        Row { allowed, route, body, call: (!id.is_empty()).then(call) }
    };
    table.replace("OBJECTS", &json!(objects).to_string()).trim().lines().map(row).collect()
}

#[tokio::test]
async fn each_holder_is_denied_just_what_the_table_denies_it() {
    let (cluster, mut wrong) = (world::start(), Vec::new());
    cluster.ok(
        1,
        "PUT",
        "/v1/objects/r:door",
        json!({ "script": "door", "creator": "cleo", "items": { "coins": 99 } }),
    );
    let stay = cluster.ok(1, "PUT", "/v1/avatars/ann/region", json!({ "region": "r" }))["stay"].as_u64().unwrap();
    for (letter, holder) in HOLDERS {
        let token = cluster.ok(1, "POST", "/v1/tokens", holder)["token"].as_str().unwrap().to_owned();
        let client = if letter == 'm' { None } else { Some(connect(&cluster.file.with_token(&token)).await) };
        for Row { allowed, route, body, call } in rows(stay) {
            let status = (!route.is_empty()).then(|| Visitor::holding(&cluster, 2, &token).send(&route, &body).status);
            if status.is_some_and(|status| (status == 403) == allowed.contains(letter)) {
                wrong.push(format!("{letter}: {route} {body} got {status:?}"));
            }
            let (Some(client), Some(call)) = (&client, call) else { continue };
            let (case, outcome) = (format!("{:?}", call.op), client.request(call.timeout_ms(30_000)).await);
            if outcome.as_ref().is_err_and(|error| error.code == Code::Denied) == allowed.contains(letter) {
                wrong.push(format!("{letter}: {case} got {outcome:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn the_table_has_every_route() {
    let cluster = Cluster::start(4);
    let document = Visitor::stranger(&cluster, 1).get("/openapi.yaml");
    let (document, rows): (Value, _) = (serde_norway::from_str(document.as_str().unwrap()).unwrap(), rows(1));
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys().filter(|key| *key != "parameters") {
            let pattern = format!("{} {path}", method.to_uppercase());
            let fits = |row: &Row| {
                let (wanted, parts) = (pattern.split('/'), row.route.split('?').next().unwrap().split('/'));
                wanted.clone().count() == parts.clone().count()
                    && wanted.zip(parts).all(|(wanted, part)| wanted == part || wanted.starts_with('{'))
            };
            assert!(rows.iter().any(fits), "the table lacks {pattern}");
        }
    }
}

#[test]
fn the_table_has_every_op() {
    // The error for an unknown variant quotes that one, and then each that there is.
    let error = serde_json::from_str::<Op>("\"?\"").unwrap_err().to_string();
    let mut missing = BTreeSet::from_iter(error.split('`').skip(3).step_by(2));
    assert!(missing.contains("Event"), "{error}");
    for call in rows(1).into_iter().filter_map(|row| row.call) {
        missing.remove(json!(call.op).to_string().split('"').nth(1).unwrap());
    }
    assert_eq!(missing, BTreeSet::new());
}
