//! A region's stream.

use crate::cluster::{Cluster, PATIENCE, lanternfall};
use crate::world::{self, Visitor};
use lanternfall_client::{Client, Event, RegionUpdate};
use serde_json::{Value, json};

const ROCKET: &str = r#"
local rocket = {}
function rocket.launch(self, event)
    world.spawn({ name = event.args, script = "rocket", state = { _fuse = 3 } })
end
function rocket.burst(self)
    world.emit("bang")
    world.destroy()
end
function rocket.roar(self, event)
    self.state.roars = event.args
    for _ = 1, 10 do
        world.emit("roar", string.rep("r", 60000))
    end
end
return rocket
"#;

fn start() -> Cluster {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/rocket", ROCKET);
    cluster.ok(1, "PUT", "/v1/objects/sky:pad", json!({ "script": "rocket" }));
    cluster.ok(1, "PUT", "/v1/objects/sky2:pad", "");
    cluster
}

#[test]
fn a_stream_has_spawns_views_emits_and_deletes_and_catches_up_after_a_failover() {
    let mut cluster = start();
    let owner = cluster.owner(1, "sky:pad");
    let node = cluster.ids().into_iter().find(|node| *node != owner).unwrap();
    let game = Visitor::holding(&cluster, node, &world::token(&cluster, "game", "north"));
    let mut events = game.watch("/v1/regions/sky/watch");
    assert_eq!(events.names_until(|data| data["region"] == "sky"), ["spawn", "synced"]);

    for name in ["red", "blue"] {
        game.send("POST /v1/objects/sky:pad/events/launch", json!({ "args": name })).ok();
        let spawned = events.next("spawn");
        assert_eq!((&spawned["id"], &spawned["state"]), (&json!(format!("sky:{name}")), &json!({})));
    }
    cluster.ok(node, "PATCH", "/v1/objects/sky:red", json!({ "set": { "height": 9 } }));
    assert_eq!(events.next("view")["state"], json!({ "height": 9 }));
    game.send("POST /v1/objects/sky:red/events/burst", "").ok();
    assert_eq!(events.names_until(|data| *data == json!({ "id": "sky:red" })), ["emit", "delete"]);

    cluster.kill(owner);
    assert_eq!(events.next("missed"), json!({ "region": "sky" }));
    cluster.ok(node, "DELETE", "/v1/objects/sky:blue", "");
    let names = events.names_until(|data| *data == json!({ "id": "sky:blue" }));
    assert!(!names.iter().any(|name| name == "spawn" || name == "view"), "{names:?} repeats what has not changed");

    assert_eq!(game.send("GET /v1/regions/sky:pad/watch", "").failure(), (400, "invalid"));
    let arguments = ["watch", "--region", "sky", "--count", "2", "--json", "--cluster"];
    let printed = lanternfall().args(arguments).arg(cluster.path()).output().unwrap().stdout;
    let lines = Vec::from_iter(serde_json::Deserializer::from_slice(&printed).into_iter::<Value>().flatten());
    assert_eq!((&lines[0]["id"], &lines[1]), (&json!("sky:pad"), &json!({ "event": "synced", "region": "sky" })));
}

#[test]
fn a_slow_reader_is_told_of_lost_emits_and_ends_on_the_newest_view() {
    let cluster = start();
    let read = async {
        let client = Client::connect(&cluster.file).await.unwrap().with_timeout(PATIENCE);
        let mut updates = client.follow_region("sky");
        while !matches!(updates.next().await.unwrap(), RegionUpdate::Synced { .. }) {}
        for roars in 1..=30 {
            client.event("sky:pad", "roar", Event::default().args(&json!(roars))).await.unwrap();
        }
        let (mut emits, mut has_missed, mut state) = (0, false, json!(null));
        loop {
            match updates.next().await.unwrap() {
                RegionUpdate::Emit(_) => emits += 1,
                RegionUpdate::Missed { .. } => has_missed = true,
                RegionUpdate::View(view) => state = view.state.to_json(),
                RegionUpdate::Synced { .. } => break,
                other => panic!("{other:?} has not happened"),
            }
        }
        assert!(has_missed && emits < 200, "{emits} emits were kept");
        assert_eq!(state, json!({ "roars": 30 }));
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, read).await.unwrap() });
}

#[test]
fn a_creator_has_only_a_few_streams_of_a_shard() {
    let cluster = start();
    let cleo = Visitor::holding(&cluster, 2, &world::token(&cluster, "creator", "cleo"));
    let _open = [(); 8].map(|()| cleo.watch("/v1/regions/sky/watch"));
    assert_eq!(cleo.send("GET /v1/regions/sky/watch", "").failure().1, "limit");
}

#[test]
fn an_avatar_and_its_attachments_go_from_stream_to_stream_as_it_is_handed_over() {
    let cluster = start();
    cluster.ok(1, "PUT", "/v1/objects/ann:worn.pack", json!({ "script": "rocket" }));
    cluster.ok(1, "PUT", "/v1/objects/sea", "");
    let place = |region: &str| cluster.ok(1, "PUT", "/v1/avatars/ann/region", json!({ "region": region }));
    place("sky");
    let [mut sky, mut sea] = ["sky", "sea"].map(|region| {
        let made = cluster.ok(1, "POST", "/v1/tokens", json!({ "role": "game", "name": region, "regions": [region] }));
        Visitor::holding(&cluster, 2, made["token"].as_str().unwrap()).watch(&format!("/v1/regions/{region}/watch"))
    });
    sky.names_until(|data| data["id"] == "ann:worn.pack");
    sky.names_until(|data| data["region"] == "ann");
    assert_eq!(sea.names_until(|data| data["region"] == "sea"), ["synced"]);
    assert_eq!(cluster.ok(1, "GET", "/v1/regions/sky/objects", "")["ids"], json!(["sky:pad"]));

    place("sea");
    assert_eq!([sky.next("delete"), sky.next("delete")], [json!({ "id": "ann" }), json!({ "id": "ann:worn.pack" })]);
    assert_eq!(sea.names_until(|data| data["region"] == "ann"), ["spawn", "spawn", "synced"]);
    cluster.ok(1, "POST", "/v1/objects/ann:worn.pack/events/burst", "");
    assert_eq!(sea.names_until(|data| *data == json!({ "id": "ann:worn.pack" })), ["emit", "delete"]);
    cluster.ok(1, "PUT", "/v1/objects/sky:cloud", "");
    assert!(!sky.names_until(|data| data["id"] == "sky:cloud").contains(&"emit".into()));
}

#[test]
fn a_stream_that_asks_gets_changed_fields_and_resumes_from_its_cursor_at_another_node() {
    let cluster = start();
    let state = json!({ "mural": "x".repeat(5_000), "dust": 1, "_secret": 1 });
    for name in ["wall", "floor", "roof"] {
        cluster.ok(1, "PUT", &format!("/v1/objects/den:{name}"), json!({ "state": state }));
    }
    let token = world::token(&cluster, "game", "north");
    let [first, second] = [1, 2].map(|node| Visitor::holding(&cluster, node, &token));
    let mut events = first.watch("/v1/regions/den/watch?state=changed&after=start");
    assert_eq!(events.names_until(|data| data["region"] == "den"), ["spawn", "spawn", "spawn", "cursor", "synced"]);
    cluster.ok(1, "PATCH", "/v1/objects/den:wall", json!({ "set": { "lit": true, "dust": null, "_secret": 2 } }));
    let view = events.next("view");
    let parts = json!([view["state"], view["changed_fields"], view["removed_fields"], view["items"]]);
    assert_eq!(parts, json!([null, { "lit": true }, ["dust"], {}]));
    let cursor = events.next("cursor")["cursor"].take();

    cluster.ok(1, "PATCH", "/v1/objects/den:floor", json!({ "set": { "wet": true } }));
    cluster.ok(1, "DELETE", "/v1/objects/den:roof", "");
    let mut events = second.watch(&format!("/v1/regions/den/watch?after={}", cursor.as_str().unwrap()));
    assert_eq!(events.next("spawn")["id"], "den:floor");
    assert_eq!(events.next("unchanged"), json!({ "ids": ["den:wall"] }));
    assert_eq!(events.names_until(|data| data["region"] == "den"), ["cursor", "synced"]);
    assert_eq!(second.send("GET /v1/regions/den/watch?after=soon", "").failure(), (400, "invalid"));
}
