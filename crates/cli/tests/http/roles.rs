//! Every role against every operation, over both protocols. docs/http-api.md has the same table.

use crate::cluster::{Cluster, wait_for};
use crate::library::connect;
use crate::world::{self, DOOR, Visitor, token};
use lanternfall_client::{Call, Client, Peek, Update};
use lanternfall_model::backup::Backup;
use lanternfall_model::protocol::*;
use lanternfall_model::stores::StoreQuery;
use lanternfall_model::{Code, Items, MAP_OBJECT, Offer, Packed, Principal, script_object_id};
use serde_json::{Value, json};

/// The operator, a game server, Cleo who made `r:door`, and Dora who did not. Their initials name them below.
const HOLDERS: [(char, &str, &str); 4] =
    [('o', "operator", "root"), ('g', "game", "north"), ('c', "creator", "cleo"), ('d', "creator", "dora")];

fn start() -> Cluster {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/latch?creator=cleo", DOOR);
    let door = json!({ "script": "latch", "creator": "cleo", "state": { "_code": 7 }, "items": { "coins": 100 } });
    cluster.ok(1, "PUT", "/v1/objects/r:door", door);
    cluster
}

struct Operation {
    allowed: &'static str,
    line: String,
    body: Value,
    /// The same over the binary protocol, if it is there.
    call: Option<Call>,
}

/// `fresh` is a name that no object has.
fn operations(fresh: &str) -> Vec<Operation> {
    let mut table = Vec::new();
    let mut row = |allowed, line: &str, body, call| table.push(Operation { allowed, line: line.into(), body, call });
    let on = |id: &str, op| Some(Call::new(id, op));
    let (coin, coins) = (Items::of([("coins", 1)]), json!({ "coins": 1 }));
    let event = |name: &str, avatar: Option<&str>, offer| {
        on("r:door", Op::Event { name: name.into(), args: Packed::NIL, avatar: avatar.map(Into::into), offer })
    };
    let set =
        |id, field| on(id, Op::Write(Write { set: Packed::map([(field, Packed::number(7.0))]), ..Write::default() }));
    let create = |id: &str, create| on(id, Op::Create(Box::new(create)));
    let supply = |mint, burn| on("r:door", Op::Supply(Box::new(Supply { mint, burn, ..Supply::default() })));
    let transfer =
        |from, to: &str, give, take| on(from, Op::Transfer(Box::new(Transfer { to: to.into(), give, take })));

    row("ogcd", "GET /v1/objects/r:door", json!({}), on("r:door", Op::Get { items: true }));
    row("ogcd", "GET /v1/objects/r:door?max_age_ms=1000&min_version=0", json!({}), None);
    row("ogcd", "GET /v1/objects/r:door/watch", json!({}), None);
    row("ogcd", "GET /v1/objects/r:door/owner", json!({}), None);
    row("ogcd", "GET /v1/regions/r/objects", json!({}), on("r", Op::List { after: "".into(), limit: 9 }));
    let count = |store: &str| on("r:door", Op::Store(Box::new((store.into(), StoreQuery::Count))));
    row("ogcd", "GET /v1/objects/r:door/stores/visits", json!({}), count("visits"));
    row("oc", "GET /v1/objects/r:door/stores/_codes", json!({}), count("_codes"));
    row("oc", "GET /v1/objects/r:door/stores/_codes/ann", json!({}), None);
    row("oc", "GET /v1/objects/r:door/transfers", json!({}), on("r:door", Op::Transfers { limit: 9, supply: false }));

    let say = "POST /v1/objects/r:door/events/say";
    row("ogc", say, json!({}), event("say", None, None));
    row("og", say, json!({ "avatar": "ann" }), event("say", Some("ann"), None));
    row("og", say, json!({ "avatar": "ann", "offer": {} }), event("say", Some("ann"), Some(Offer::default())));
    row("", "POST /v1/objects/r:door/events/_secret", json!({}), event("_secret", None, None));

    row("oc", "PATCH /v1/objects/r:door", json!({ "set": { "_code": 7 } }), set("r:door", "_code"));
    row("og", "PATCH /v1/objects/ann", json!({ "set": { "x": 7 } }), set("ann", "x"));
    row("o", "PATCH /v1/objects/ann", json!({ "set": { "_x": 7 } }), set("ann", "_x"));
    row("o", "PATCH /v1/objects/r:door", json!({ "mint": coins }), supply(coin.clone(), Items::NONE));
    row("o", "PATCH /v1/objects/r:door", json!({ "burn": coins }), supply(Items::NONE, coin.clone()));

    let send = "POST /v1/transfers";
    row(
        "oc",
        send,
        json!({ "from": "r:door", "to": "ann", "give": coins }),
        transfer("r:door", "ann", coin.clone(), Items::NONE),
    );
    row(
        "o",
        send,
        json!({ "from": "r:door", "to": "ann", "take": coins }),
        transfer("r:door", "ann", Items::NONE, coin.clone()),
    );
    row(
        "o",
        send,
        json!({ "from": "ann", "to": "r:door", "give": coins }),
        transfer("ann", "r:door", coin.clone(), Items::NONE),
    );

    let (plain, rich, gift) = (format!("r:{fresh}"), format!("r:{fresh}-rich"), format!("r:{fresh}-gift"));
    row("ocd", &format!("PUT /v1/objects/{plain}"), json!({}), create(&plain, Create::default()));
    row("o", &format!("PUT /v1/objects/{fresh}"), json!({}), create(fresh, Create::default()));
    row(
        "o",
        &format!("PUT /v1/objects/{rich}"),
        json!({ "items": coins }),
        create(&rich, Create { items: coin, ..Create::default() }),
    );
    let cleos = Create { creator: Some("cleo".into()), ..Create::default() };
    row("oc", &format!("PUT /v1/objects/{gift}"), json!({ "creator": "cleo" }), create(&gift, cleos));
    row("ocd", "POST /v1/objects", json!({ "id": format!("r:{fresh}-bulk") }), None);
    row("o", "POST /v1/objects", json!({ "id": format!("r:{fresh}-rich-bulk"), "items": coins }), None);
    row("oc", &format!("DELETE /v1/objects/r:{fresh}-doomed"), json!({}), on(&format!("r:{fresh}-doomed"), Op::Delete));

    row("oc", "GET /v1/scripts/latch?creator=cleo", json!({}), None);
    let query = ScriptQuery { creator: Some("cleo".into()), after: "".into() };
    row("oc", "GET /v1/scripts?creator=cleo", json!({}), on("r", Op::Scripts(Box::new(query))));
    row(
        "oc",
        "PUT /v1/objects/r:door/script",
        json!({ "script": "latch" }),
        on("r:door", Op::SetScript { script: "latch".into(), init: false }),
    );
    row("oc", "GET /v1/logs?creator=cleo", json!({}), None);
    row("oc", "GET /v1/logs/watch?creator=cleo", json!({}), None);
    row("oc", "GET /v1/top?creator=cleo", json!({}), None);
    row("oc", "GET /v1/traces?creator=cleo", json!({}), None);
    row("oc", "GET /v1/usage?creator=cleo", json!({}), None);
    row("og", "POST /v1/regions/r/announce", json!({ "ids": ["ann"] }), None);
    row("o", "POST /v1/tokens", json!({ "role": "game", "name": "south" }), None);
    row("o", "DELETE /v1/tokens/00000000000000ff", json!({}), on(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(255)))));
    let list = Admin::Tokens(lanternfall_model::tokens::TokenRequest::List { after: 0 });
    row("o", "GET /v1/tokens", json!({}), on(MAP_OBJECT, Op::Admin(Box::new(list))));
    row("o", "GET /v1/cluster", json!({}), None);
    row("o", "GET /v1/cluster/upgrade", json!({}), None);
    row("o", "GET /v1/cluster/upgrade/scripts", json!({}), None);
    row("o", "POST /v1/cluster/upgrade", json!({}), None);
    row("o", "GET /metrics", json!({}), None);
    table
}

fn prepare(cluster: &Cluster, fresh: &str) -> Vec<Operation> {
    cluster.ok(1, "PUT", &format!("/v1/objects/r:{fresh}-doomed"), json!({ "creator": "cleo" }));
    operations(fresh)
}

#[test]
fn over_http_each_role_can_do_just_what_the_table_says() {
    let cluster = start();
    for Operation { line, body, .. } in operations("none") {
        for visitor in [Visitor::stranger(&cluster, 2), Visitor::holding(&cluster, 2, "operator.root.0.forged")] {
            assert_eq!(visitor.send(&line, &body).failure(), (401, "denied"), "{line}");
        }
    }
    for (initial, role, name) in HOLDERS {
        let visitor = Visitor::holding(&cluster, 2, &token(&cluster, role, name));
        for Operation { allowed, line, body, .. } in prepare(&cluster, name) {
            let answer = visitor.send(&line, &body);
            let expected = if allowed.contains(initial) { (200, None) } else { (403, Some("denied")) };
            assert_eq!(
                (answer.status, answer.body["error"]["code"].as_str()),
                expected,
                "{name}: {line} {body}: {answer:?}"
            );
        }
        let status = |line: &str| visitor.send(line, if line.starts_with("PUT") { DOOR } else { "" }).status;
        assert_eq!(status("PUT /v1/scripts/own"), if initial == 'g' { 403 } else { 200 });
        assert_eq!(status("PUT /v1/scripts/latch?creator=cleo"), if "oc".contains(initial) { 200 } else { 403 });
        assert_eq!(status("POST /v1/scripts/latch/rollback?creator=cleo") == 403, !"oc".contains(initial));

        let views = [
            visitor.get("/v1/objects/r:door"),
            visitor.get("/v1/objects/r:door?max_age_ms=1000&min_version=0"),
            visitor.watch("/v1/objects/r:door/watch").next("view"),
            visitor.watch("/v1/watch?ids=r:door").next("view"),
        ];
        assert_eq!(views.map(|view| view["state"]["_code"] == 7), ["oc".contains(initial); 4], "{name}");
    }
    let drain =
        Visitor::holding(&cluster, 2, &token(&cluster, "game", "north")).send("POST /v1/cluster/nodes/5/drain", "");
    assert_eq!(drain.failure(), (403, "denied"));
    let creator = |name| Visitor::holding(&cluster, 3, &token(&cluster, "creator", name));
    creator("cleo").wait_for_log("", 1);
    assert_eq!(creator("dora").get("/v1/logs")["lines"], json!([]));
}

#[tokio::test]
async fn over_the_binary_protocol_each_role_can_do_just_what_the_table_says() {
    let cluster = start();
    for (initial, role, name) in HOLDERS {
        let client = connect(&cluster.file.with_token(token(&cluster, role, name))).await;
        let refusal = async |call: Call| client.request(call.timeout_ms(30_000)).await.err().map(|error| error.code);
        for Operation { allowed, line, body, call } in prepare(&cluster, name) {
            let Some(mut call) = call else { continue };
            // It must count for nothing unless it is true.
            call.extra.get_or_insert_default().acting_for = Some(Principal::operator());
            assert_eq!(
                refusal(call).await,
                (!allowed.contains(initial)).then_some(Code::Denied),
                "{name}: {line} {body}"
            );
        }
        if initial != 'o' {
            assert_eq!(refusal(Call::new("r", Op::Backup(Box::new(Backup::Count)))).await, Some(Code::Denied));
            let expected = (initial != 'c').then_some(Code::Denied);
            let missing = refusal(Call::new(script_object_id("cleo", "none"), Op::Delete)).await;
            assert_eq!(missing, expected.or(Some(Code::NotFound)), "{name}");
            for op in [Op::Deploy { source: format!("{DOOR} -- again") }, Op::Source, Op::Rollback] {
                assert_eq!(refusal(Call::new(script_object_id("cleo", "latch"), op)).await, expected, "{name}");
            }
        }
        assert!(refusal(Call::new(script_object_id("cleo", "latch"), Op::Get { items: true })).await.is_some());

        let Ok(Update::View { object: Some(followed), .. }) = client.follow("r:door").next().await else { panic!() };
        let peeked = client.peek(Peek { timeout_ms: 30_000, ..Peek::new("r:door", 1_000) }).await.unwrap();
        let views = [client.get("r:door").await.unwrap(), peeked, (*followed).clone()];
        assert_eq!(views.map(|view| view.state.to_json()["_code"] == 7), ["oc".contains(initial); 3], "{name}");
    }
}

#[tokio::test]
async fn a_revoked_token_is_refused_everywhere_and_after_a_restart() {
    let mut cluster = start();
    let issued = cluster.ok(1, "POST", "/v1/tokens", json!({ "role": "game", "name": "north" }));
    let (revoked, kept) = (issued["token"].as_str().unwrap(), token(&cluster, "game", "north"));
    let client = connect(&cluster.file.with_token(revoked)).await.with_timeout(std::time::Duration::from_millis(500));
    let mut following = client.follow("ann");
    following.next().await.unwrap();
    let idle_stream = Visitor::holding(&cluster, 3, revoked).watch("/v1/watch?ids=nobody");
    cluster.ok(2, "DELETE", &format!("/v1/tokens/{}", issued["id"].as_str().unwrap()), "");
    idle_stream.wait_for_end();
    let status =
        |cluster: &Cluster, node, token| Visitor::holding(cluster, node, token).send("GET /v1/whoami", "").status;
    for node in cluster.ids() {
        wait_for("the token to be refused", || (status(&cluster, node, revoked) == 401).then_some(()));
    }
    let deadline = std::time::Instant::now() + crate::cluster::PATIENCE;
    while client.get("ann").await.err().is_none_or(|error| error.code != Code::Denied) {
        assert!(std::time::Instant::now() < deadline, "the open connection still works");
    }
    let ending = loop {
        if let Err(error) = following.next().await {
            break error;
        }
    };
    assert!(ending.code == Code::Denied && ending.message.contains("revoked"), "{ending}");

    cluster.kill_all_and_restart();
    for node in cluster.ids() {
        assert_eq!((status(&cluster, node, revoked), status(&cluster, node, &kept)), (401, 200));
    }
    assert_eq!(Client::connect(&cluster.file.with_token(revoked)).await.err().unwrap().code, Code::Denied);
    let nodes_own = Visitor::operator(&cluster, 1).send("DELETE /v1/tokens/0000000000000001", "");
    assert_eq!(nodes_own.failure(), (400, "invalid"));
}

#[tokio::test]
async fn only_an_operator_asks_a_node_about_itself() {
    let cluster = Cluster::start(4);
    for role in ["operator", "game", "creator"] {
        let made = cluster.ok(1, "POST", "/v1/tokens", json!({ "role": role, "name": "cy" }));
        let client = Client::connect(&cluster.file.with_token(made["token"].as_str().unwrap())).await.unwrap();
        match client.inquire(3, json!({ "question": "Load", "nodes": [3] }).to_string()).await {
            Ok(answer) => assert!(role == "operator" && answer.contains(r#""id":3"#), "{role} got {answer}"),
            Err(error) => assert!(role != "operator" && error.code == Code::Denied, "{role} got {error}"),
        }
    }
}
