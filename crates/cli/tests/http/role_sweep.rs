//! Every kind of request to every kind of object, also from holders who bear another's name. `roles.rs` has the routes
//! that name no object.

use crate::cluster::Cluster;
use crate::library::connect;
use crate::world::{Visitor, token};
use lanternfall_client::{Call, Client, Peek, Update};
use lanternfall_model::backup::Backup;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Admin, Create, Op, Revision, Supply, Transfer, Wanted, Write};
use lanternfall_model::stores::StoreQuery;
use lanternfall_model::{Code, Items, MAP_OBJECT, Offer, Packed, Principal};
use serde_json::{Value, json};

/// Every private name and value has this in it, as text or as a number.
const SECRET: &str = "770077";
const SAFE: &str = r#"return {
    fill = function(self)
        world.store("_ledger"):set("a", "770077")
        world.store("scores"):set("_770077", 770077)
        world.store("scores"):set("a", { _pin = "770077" })
    end,
    noop = function() end,
    slip = function(self) world.read(self.state._pin .. ":none") end,
    _close = function() end,
}"#;
const HOLDERS: [(&str, &str); 6] = [
    ("operator", "root"),
    ("game", "north"),
    ("game", "cleo"),
    ("game", "operator"),
    ("creator", "cleo"),
    ("creator", "dora"),
];
/// With their creators.
const OBJECTS: [(&str, &str); 4] =
    [("ann", "operator"), ("r:bank", "operator"), ("mascot", "cleo"), ("r:safe", "cleo")];

fn start() -> Cluster {
    let cluster = Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/scripts/safe", SAFE);
    cluster.ok(1, "PUT", "/v1/scripts/safe?creator=cleo", SAFE);
    cluster.ok(1, "PUT", "/v1/objects/r:sink", "");
    for (id, creator) in OBJECTS {
        let state = json!({ "_pin": SECRET, "list": [{ "deep": { "_pin": SECRET } }] });
        let object = json!({ "script": "safe", "creator": creator, "state": state, "items": { "coins": 99 } });
        crate::world::restore_object(&cluster, id, object);
        cluster.ok(1, "POST", &format!("/v1/objects/{id}/events/fill"), "");
    }
    cluster
}

/// Whether it is allowed, its line and body over HTTP, and the same by the binary protocol.
type Request = (bool, String, Value, Op);

/// Written from the table in docs/http-api.md. None of them removes a secret.
fn requests((role, name): (&str, &str), (id, creator): (&str, &str)) -> Vec<Request> {
    let (is_operator, is_game, is_bare) = (role == "operator", role == "game", !id.contains(':'));
    let controls = is_operator || (role == "creator" && name == creator);
    let (writes, speaks) = (controls || (is_game && is_bare && creator == "operator"), is_operator || is_game);
    let mut all = Vec::new();
    let mut add = |is_allowed, line: &str, body: Value, op| {
        all.push((is_allowed, line.replacen('@', &format!("/v1/objects/{id}"), 1), body, op));
    };
    let (coin, coins, none) = (|| Items::of([("coins", 1)]), json!({ "coins": 1 }), || json!({}));

    add(true, "GET @", none(), Op::Get { items: true });
    add(true, "GET @/stores", none(), Op::Stores);
    for (store, is_allowed) in [("scores", true), ("_ledger", controls)] {
        let page = StoreQuery::Page { after: "".into(), limit: 9 };
        let [open, hidden] = ["a", "_770077"].map(|key| StoreQuery::Get(key.into()));
        for (rest, query) in [("", page), ("?top=9", StoreQuery::Top(9)), ("/a", open), ("/_770077", hidden)] {
            add(is_allowed, &format!("GET @/stores/{store}{rest}"), none(), Op::Store(Box::new((store.into(), query))));
        }
    }
    add(controls, "GET @/transfers", none(), Op::Transfers { limit: 9, supply: false });
    for (line, op) in [
        ("GET @/failed", FailedOp::List),
        ("POST @/failed/retry", FailedOp::Retry(None)),
        ("POST @/failed/1/retry", FailedOp::Retry(Some(1))),
        ("DELETE @/failed", FailedOp::Clear(None)),
        ("DELETE @/failed/1", FailedOp::Clear(Some(1))),
    ] {
        add(controls, line, none(), Op::Failed(op));
    }
    for (is_allowed, handler, avatar, has_offer) in [
        (controls || is_game, "noop", None, false),
        (controls || is_game, "slip", None, false),
        (false, "_close", None, false),
        (speaks, "noop", Some("ann"), false),
        (speaks, "noop", Some("ann"), true),
        (is_operator, "noop", Some("r:bank"), false),
        (is_operator, "noop", Some("r:safe"), true),
    ] {
        let body = json!({ "avatar": avatar, "offer": has_offer.then(none) });
        let (avatar, offer) = (avatar.map(Into::into), has_offer.then(Offer::default));
        let op = Op::Event { name: handler.into(), args: Packed::NIL, avatar, offer };
        add(is_allowed, &format!("POST @/events/{handler}"), body, op);
    }
    for (is_allowed, avatar) in [(speaks, "ann"), (is_operator, "r:bank")] {
        add(is_allowed, &format!("DELETE @/offers/{avatar}"), none(), Op::Withdraw { avatar: avatar.into() });
    }
    for (is_allowed, body) in [
        (writes, json!({ "set": { "x": 1 } })),
        (writes, json!({ "add": { "x": 1 } })),
        (controls, json!({ "set": { "_x": 1 } })),
        (controls, json!({ "add": { "_x": 1 } })),
        (controls, json!({ "set": { "_x": null } })),
        (controls, json!({ "set": { "y": [{ "z": { "_x": 1 } }] } })),
        (controls, json!({ "set": { "list": null }, "if_version": 0 })),
        (controls, json!({ "set": { "a": 1, "list": [{ "deep": {} }], "z": 1 }, "if_version": 0 })),
    ] {
        add(is_allowed, "PATCH @", body.clone(), Op::Write(serde_json::from_value::<Write>(body).unwrap()));
    }
    let supply = |mint, burn| Op::Supply(Box::new(Supply { mint, burn, ..Supply::default() }));
    add(is_operator, "PATCH @", json!({ "mint": coins }), supply(coin(), Items::NONE));
    add(is_operator, "PATCH @", json!({ "burn": coins }), supply(Items::NONE, coin()));
    add(is_operator, "PATCH @", json!({ "mint": {} }), supply(Items::NONE, Items::NONE));
    let transfer = |give, take| Op::Transfer(Box::new(Transfer { to: "r:sink".into(), give, take }));
    for (is_allowed, side, op) in
        [(controls, "give", transfer(coin(), Items::NONE)), (is_operator, "take", transfer(Items::NONE, coin()))]
    {
        add(is_allowed, "POST /v1/transfers", json!({ "from": id, "to": "r:sink", side: coins }), op);
    }
    add(controls, "PUT @/script", json!({ "script": "safe" }), Op::SetScript { script: "safe".into(), init: false });
    // It holds items, and its id is taken.
    add(controls, "DELETE @", none(), Op::Delete);
    let makes = is_operator || (role == "creator" && !is_bare);
    for (is_allowed, body) in
        [(makes, none()), (makes && controls, json!({ "creator": creator })), (is_operator, json!({ "items": coins }))]
    {
        add(is_allowed, "PUT @", body.clone(), Op::Create(Box::new(serde_json::from_value::<Create>(body).unwrap())));
    }
    all
}

/// Every holder claims to act for the operator.
async fn ask(client: &Client, id: &str, op: Op) -> Result<Value, lanternfall_model::Error> {
    let mut call = Call::new(id, op).timeout_ms(30_000);
    call.extra.get_or_insert_default().acting_for = Some(Principal::operator());
    client.request(call).await.map(|reply| json!(reply))
}

#[tokio::test]
async fn each_holder_is_denied_just_what_the_table_denies_and_is_shown_no_secret_of_anothers() {
    let cluster = start();
    let mut secrets_shown = 0;
    for holder @ (role, name) in HOLDERS {
        let token = token(&cluster, role, name);
        let (visitor, client) =
            (Visitor::holding(&cluster, 2, &token), connect(&cluster.file.with_token(&token)).await);
        for object @ (id, creator) in OBJECTS {
            let (path, mut answers) = (format!("/v1/objects/{id}"), Vec::new());
            for (is_allowed, line, body, op) in requests(holder, object) {
                let case = format!("{role} {name}: {line} {body}");
                let version = cluster.ok(1, "GET", &path, "")["version"].clone();
                let (over_http, by_the_library) = (visitor.send(&line, &body), ask(&client, id, op).await);
                let is_denied = by_the_library.as_ref().is_err_and(|error| error.code == Code::Denied);
                assert_eq!([over_http.status == 403, is_denied], [!is_allowed; 2], "{case}: {over_http:?}");
                assert!(is_allowed || cluster.ok(1, "GET", &path, "")["version"] == version, "{case} applied");
                answers.extend([over_http.body, json!(by_the_library)]);
            }
            let Ok(Update::View { object: Some(followed), .. }) = client.follow(id).next().await else { panic!() };
            let peeked = client.peek(Peek { timeout_ms: 30_000, ..Peek::new(id, 1_000) }).await.unwrap();
            answers.extend([json!(*followed), json!(peeked), visitor.watch(&format!("{path}/watch")).next("view")]);
            answers.push(visitor.get(&format!("{path}?max_age_ms=1000&min_version=0")));
            answers.push(visitor.send(&format!("GET /v1/logs?object={id}"), "").body);
            let shown = Vec::from_iter(answers.iter().filter(|answer| answer.to_string().contains(SECRET)));
            let controls = role == "operator" || holder == ("creator", creator);
            assert_eq!(!shown.is_empty(), controls, "{role} {name} at {id}: {shown:?}");
            secrets_shown += shown.len();
        }
    }
    assert!(secrets_shown > 100, "only {secrets_shown} answers had a secret to keep");
}

#[tokio::test]
async fn the_runtimes_own_objects_take_no_request_from_others_or_as_plain_objects() {
    let cluster = start();
    let source = || "return {}".to_owned();
    let scripts =
        || ["operator", "cleo"].map(|name| cluster.ok(1, "GET", &format!("/v1/scripts/safe?creator={name}"), ""));
    let before = scripts();
    for holder @ (role, name) in HOLDERS.into_iter().skip(1) {
        let client = connect(&cluster.file.with_token(token(&cluster, role, name))).await;
        for id in [MAP_OBJECT, "$script/operator/safe", "$script/cleo/safe", "$script/dora/../cleo/safe"] {
            let mut ops = Vec::from_iter(requests(holder, (id, "cleo")).into_iter().map(|(.., op)| op));
            ops.extend([
                Op::RestoreScript { source: source(), is_unversioned: false },
                Op::List { after: "".into(), limit: 9 },
            ]);
            ops.extend([Op::Admin(Box::new(Admin::Drain(4))), Op::Backup(Box::new(Backup::Capture { take: 1 }))]);
            if (holder, id) == (("creator", "cleo"), "$script/cleo/safe") {
                ops.retain(|op| !matches!(op, Op::Delete));
            } else {
                let revision =
                    Revision { to: Wanted::Gathered { text: source(), modules: Ok("".into()) }, replaces: None };
                ops.extend([Op::Source, Op::Rollback, Op::Deploy { source: source() }, Op::Revise(Box::new(revision))]);
            }
            for op in ops {
                let (case, answer) = (format!("{role} {name}: {op:?} at {id}"), ask(&client, id, op).await);
                assert!(answer.is_err_and(|error| matches!(error.code, Code::Denied | Code::Invalid)), "{case}");
            }
            assert!(client.peek(Peek::new(id, 1_000)).await.is_err() && client.follow(id).next().await.is_err());
        }
    }
    assert_eq!(scripts(), before);
    let metrics = token(&cluster, "metrics", "operator");
    assert_eq!(Client::connect(&cluster.file.with_token(&metrics)).await.err().unwrap().code, Code::Denied);
    for (_, line, body, _) in requests(HOLDERS[0], OBJECTS[0]) {
        assert_eq!(Visitor::holding(&cluster, 2, &metrics).send(&line, body).failure(), (403, "denied"), "{line}");
    }
}
