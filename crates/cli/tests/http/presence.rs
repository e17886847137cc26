//! Login tokens, game tokens with regions, and handovers between game servers.

use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::library::connect;
use crate::world::{self, Visitor, token};
use lanternfall_client::{Client, Event, Peek};
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::Write;
use lanternfall_model::{Code, Items, Packed};
use serde_json::{Value, json};

const PLACE: &str = "PUT /v1/avatars/ann/region";
const WRITE: &str = "PATCH /v1/objects/ann";

pub fn scoped_token(cluster: &Cluster, name: &str) -> String {
    let holder = json!({ "role": "game", "name": name, "regions": [format!("{name}-*")] });
    cluster.ok(1, "POST", "/v1/tokens", holder)["token"].as_str().unwrap().into()
}

/// With a stall in `north-1` and in `south-1`, and the tokens of their two servers.
fn start() -> (Cluster, [String; 2]) {
    let cluster = world::start();
    let tokens = ["north", "south"].map(|side| {
        let stall = json!({ "script": "stall", "state": { "sold": 0 }, "items": { "apple": 1000 } });
        cluster.ok(1, "PUT", &format!("/v1/objects/{side}-1:stall"), stall);
        scoped_token(&cluster, side)
    });
    cluster.ok(1, "PUT", "/v1/objects/ann:worn.hud", json!({ "script": "door" }));
    (cluster, tokens)
}

fn purchase(stay: &Value) -> Value {
    json!({ "avatar": "ann", "offer": { "give": { "coins": 10 } }, "stay": stay })
}

/// All that a server does in one stay, with the handover last.
fn requests_of_stay(here: &str, there: &str, stay: &Value) -> [(String, Value); 4] {
    [
        (WRITE.into(), json!({ "add": { "steps": 1 }, "stay": stay })),
        (format!("POST /v1/objects/{here}:stall/events/buy"), purchase(stay)),
        ("POST /v1/objects/ann:worn.hud/events/touch".into(), json!({ "avatar": "ann", "stay": stay })),
        (PLACE.into(), json!({ "region": there, "from": here, "stay": stay })),
    ]
}

#[test]
fn nothing_from_an_ended_stay_applies_as_an_avatar_goes_back_and_forth_and_owners_are_killed() {
    const STAYS: usize = 6;
    let (mut cluster, tokens) = start();
    let mut stay = cluster.ok(1, "PUT", "/v1/avatars/ann/region", json!({ "region": "north-1" }))["stay"].clone();
    let mut earlier = Vec::<(usize, String, Value, Value)>::new();
    for round in 0..STAYS {
        let (side, regions) = (round % 2, ["north-1", "south-1"]);
        let victim = cluster.owner(1, ["ann", "north-1:stall"][round / 4]);
        let servers = tokens.each_ref().map(|token| Visitor::holding(&cluster, victim % 5 + 1, token));
        if round >= 2 {
            cluster.kill(victim);
        }
        for (key, (sender, line, body, answer)) in earlier.iter().enumerate() {
            assert_eq!(servers[*sender].keyed(&key.to_string()).send(line, body).ok(), *answer, "a repeat of {line}");
            let code = if *sender == side && !line.contains("buy") { "conflict" } else { "denied" };
            assert_eq!(servers[*sender].send(line, body).failure().1, code, "a late {line}");
        }
        // Anyone may learn the present stay, so its number alone must give no right.
        for (line, body) in requests_of_stay(regions[1 - side], regions[1 - side], &stay) {
            assert_eq!(servers[1 - side].send(&line, body).failure(), (403, "denied"), "{line}");
        }
        for (line, body) in requests_of_stay(regions[side], regions[1 - side], &stay) {
            let answer = servers[side].keyed(&earlier.len().to_string()).send(&line, &body).ok();
            stay = answer["stay"].clone();
            earlier.push((side, line, body, answer));
        }
        if round >= 2 {
            cluster.restart(victim);
        }
    }
    let ann = cluster.ok(1, "GET", "/v1/objects/ann", "");
    assert_eq!(ann["state"], json!({ "steps": STAYS }));
    assert_eq!(ann["items"], json!({ "coins": 1000 - 10 * STAYS, "apple": STAYS, "key": 1 }));
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/ann:worn.hud", "")["state"]["opened"], STAYS);
}

#[test]
fn an_offer_a_write_and_an_event_that_wait_past_a_handover_move_nothing() {
    const SLOW: &str = r#"return {
        meddle = function(self) self.state.busy = "late" end,
        buy = function(self, event)
            self.state.busy = true
            repeat world.sleep(50, { hold = true }) until world.read("town:door").state.go
            world.trade({ with = event.avatar, take = { coins = 10 } })
        end,
    }"#;
    let (mut cluster, [north, _]) = start();
    cluster.ok(1, "PUT", "/v1/scripts/slow", SLOW);
    for id in ["north-1:stall", "ann"] {
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}/script"), json!({ "script": "slow" }));
    }
    let stay = cluster.ok(1, "PUT", "/v1/avatars/ann/region", json!({ "region": "north-1" }))["stay"].clone();
    let victim = cluster.owner(1, "north-1:stall");
    let (operator, north) =
        (Visitor::operator(&cluster, victim % 5 + 1), Visitor::holding(&cluster, victim % 5 + 1, &north));
    std::thread::scope(|scope| {
        let buying = scope.spawn(|| north.send("POST /v1/objects/north-1:stall/events/buy", purchase(&stay)));
        scope.spawn(|| operator.send("POST /v1/objects/ann/events/buy", json!({ "avatar": "ann" })));
        for id in ["north-1:stall", "ann"] {
            wait_for("a holder", || operator.get(&format!("/v1/objects/{id}"))["state"]["busy"].as_bool());
        }
        let writing = scope.spawn(|| north.send(WRITE, json!({ "set": { "busy": "late" }, "stay": stay })));
        let meddling = scope.spawn(|| north.send("POST /v1/objects/ann/events/meddle", json!({ "stay": stay })));
        // The offer's warrant must then come back from the log.
        cluster.kill(victim);
        operator.get("/v1/objects/north-1:stall");
        north.send(PLACE, json!({ "region": "south-1", "stay": stay })).ok();
        operator.send("PATCH /v1/objects/town:door", json!({ "set": { "go": true } })).ok();
        assert_eq!(buying.join().unwrap().failure(), (403, "denied"));
        assert_eq!(writing.join().unwrap().failure(), (403, "denied"));
        assert!(matches!(meddling.join().unwrap().failure().1, "conflict" | "denied"));
    });
    let ann = operator.get("/v1/objects/ann");
    assert_eq!((&ann["state"]["busy"], &ann["items"]["coins"]), (&json!(true), &json!(1000)));
}

#[test]
fn a_login_token_only_makes_reads_and_places_avatars_and_a_scoped_one_stays_in_its_regions() {
    let (cluster, [north, _]) = start();
    let [login, unscoped, creator] = ["login", "game", "creator"].map(|role| token(&cluster, role, "door"));
    let [login, unscoped, creator, north] =
        [login, unscoped, creator, north].map(|it| Visitor::holding(&cluster, 2, &it));
    for (who, line, body, status) in [
        (&login, "PUT /v1/objects/bo", r#"{"state": {"hat": "red"}}"#, 200),
        (&login, "PUT /v1/objects/cy", r#"{"items": {"coins": 1}}"#, 403),
        (&login, "PUT /v1/objects/cy", r#"{"creator": "door"}"#, 403),
        (&login, "PUT /v1/objects/north-1:cy", "", 403),
        (&login, "GET /v1/objects/bo?max_age_ms=250&min_version=0", "", 200),
        (&login, "GET /v1/objects/town:door?max_age_ms=250&min_version=0", "", 403),
        (&login, "GET /v1/objects/bo/watch", "", 403),
        (&login, "PATCH /v1/objects/bo", r#"{"set": {"a": 1}}"#, 403),
        (&login, "DELETE /v1/objects/bo", "", 403),
        (&login, "POST /v1/objects/market:stall/events/buy", world::PURCHASE, 403),
        (&login, "PUT /v1/avatars/bo/region", "", 400),
        (&login, "PUT /v1/avatars/bo/region", r#"{"region": "a:b"}"#, 400),
        (&unscoped, "PUT /v1/avatars/town:door/region", r#"{"region": "a"}"#, 400),
        (&login, "PUT /v1/avatars/cy/region", r#"{"region": "a"}"#, 404),
        (&north, "GET /v1/objects/bo", "", 403),
        (&north, "PUT /v1/avatars/bo/region", r#"{"region": "north-1"}"#, 403),
        (&login, "PUT /v1/avatars/bo/region", r#"{"region": "north-2", "from": null}"#, 200),
        (&login, "PUT /v1/avatars/bo/region", r#"{"region": "north-2", "from": null}"#, 409),
        (&login, "PUT /v1/avatars/bo/region", r#"{"region": "a", "from": "north-1"}"#, 409),
        (&north, "GET /v1/objects/bo?max_age_ms=250&min_version=0", "", 200),
        (&north, "PATCH /v1/objects/bo", r#"{"set": {"a": 1}}"#, 400),
        (&north, "PUT /v1/avatars/bo/region", r#"{"region": null}"#, 400),
        (&north, "POST /v1/objects/north-1:stall/events/buy", world::PURCHASE, 400),
        (&north, "GET /v1/avatars/bo/region", "", 200),
        (&north, "GET /v1/avatars/ann/region", "", 403),
        (&north, "GET /v1/objects/north-1/key", "", 200),
        (&north, "GET /v1/objects/north-1:stall/watch", "", 200),
        (&north, "GET /v1/regions/north-1/objects", "", 200),
        (&north, "GET /v1/regions/town/objects", "", 403),
        (&north, "GET /v1/objects/town:nothing", "", 403),
        (&north, "GET /v1/objects/town:door?max_age_ms=250&min_version=0", "", 403),
        (&north, "GET /v1/watch?ids=town:door", "", 403),
        (&north, "POST /v1/objects/town:door/events/say", "", 403),
        (&creator, "GET /v1/avatars/bo/region", "", 403),
        (&creator, "PUT /v1/avatars/bo/region", r#"{"region": null}"#, 403),
        (&unscoped, "PATCH /v1/objects/bo", r#"{"set": {"a": 1}}"#, 200),
        (&unscoped, "POST /v1/objects/market:stall/events/buy", world::PURCHASE, 200),
    ] {
        let answer = who.send(line, body);
        assert_eq!(answer.status, status, "{line} {body}: {answer:?}");
    }
    for holder in [json!({ "role": "game", "regions": [] }), json!({ "role": "login", "name": "a", "regions": ["r"] })]
    {
        assert_eq!(Visitor::operator(&cluster, 1).send("POST /v1/tokens", holder).failure(), (400, "invalid"));
    }
    cluster.ok(1, "DELETE", "/v1/objects/bo", "");
    login.send("PUT /v1/objects/bo", "").ok();
    assert_eq!(login.get("/v1/avatars/bo/region"), json!({ "region": null, "stay": null }));
}

#[tokio::test]
async fn the_binary_protocol_has_the_same_rules() {
    let (cluster, [north, _]) = start();
    let (operator, north) = (connect(&cluster.file).await, connect(&cluster.file.with_token(&north)).await);
    let buy = |client: &Client| {
        client.event("north-1:stall", "buy", Event::by("ann").offer(Items::of([("coins", 10)]), Items::NONE))
    };
    let step = |client: &Client| {
        client.write("ann", Write { add: Packed::from_json(&json!({ "steps": 1 })), ..Write::default() })
    };
    let stay = operator.place("ann", Placing::to("north-2").from(None)).await.unwrap().unwrap();
    assert_eq!(north.stay("ann").await, Ok(Some(stay.clone())));
    let ann = north.in_stay(stay.number);
    buy(&ann).await.unwrap();
    step(&ann).await.unwrap();
    assert_eq!(north.peek(Peek::new("ann", 250)).await.unwrap().items.count(b"apple"), 1);
    assert_eq!(ann.place("ann", Placing::LOGOUT).await, Ok(None));
    assert_eq!(buy(&ann).await.unwrap_err().code, Code::Denied);
    assert_eq!(step(&ann).await.unwrap_err().code, Code::Denied);
    assert_eq!(north.peek(Peek::new("town:door", 250)).await.unwrap_err().code, Code::Denied);
    assert_eq!(north.follow("town:door").next().await.unwrap_err().code, Code::Denied);
}

#[test]
fn a_token_keeps_its_regions_through_a_rotation_and_an_avatar_its_stay_through_a_restore() {
    let command = |cluster: &Cluster, words: &str| {
        let mut command = lanternfall();
        command.args(words.split(' ')).arg("--cluster").arg(cluster.path());
        command
    };
    let run = |cluster: &Cluster, words: &str| {
        let output = command(cluster, words).output().unwrap();
        assert!(output.status.success(), "{words}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    let cluster = world::start();
    let first = run(&cluster, "token game north --regions north-*,plaza");
    let north = run(&cluster, &format!("token rotate {first}"));
    assert_eq!(Visitor::holding(&cluster, 1, &north).get("/v1/whoami")["regions"], json!(["north-*", "plaza"]));
    assert!(run(&cluster, "token list").contains("north (north-*,plaza)"));
    let placed = run(&cluster, "avatar ann --to plaza");
    let write = format!(r#"write ann --set {{"a":1}} --token {north}"#);
    assert!(refusal(&mut command(&cluster, &write)).contains("`stay`"));
    run(&cluster, &format!("{write} --stay {}", placed.strip_prefix("ann is in plaza, on stay ").unwrap()));

    let (backup, restored) = (cluster.dir().join("backup.jsonl"), Cluster::start(4));
    run(&cluster, &format!("backup {}", backup.display()));
    run(&restored, &format!("restore {}", backup.display()));
    assert_eq!(run(&restored, "avatar ann"), placed);
    assert_eq!(run(&restored, "avatar ann --logout --from plaza"), "ann is logged out");
}
