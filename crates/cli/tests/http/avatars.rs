//! What a game server may do in an avatar's name, and to one.

use crate::cluster::{lanternfall, refusal};
use crate::library::connect;
use crate::world::{self, Visitor, token};
use lanternfall_client::Event;
use lanternfall_model::{Code, Items};
use serde_json::json;

#[tokio::test]
async fn a_game_server_offers_only_avatars_items() {
    let cluster = world::start();
    let north = token(&cluster, "game", "north");
    let (visitor, client) = (Visitor::holding(&cluster, 1, &north), connect(&cluster.file.with_token(&north)).await);
    let purchase = |avatar| Event::by(avatar).offer(Items::of([("coins", 10)]), Items::of([("apple", 1)]));
    for (id, creator) in [("bank:vault", "mia"), ("bank:reserve", "operator"), ("mascot", "mia")] {
        let path = format!("/v1/objects/{id}");
        world::restore_object(&cluster, id, json!({ "creator": creator, "state": {}, "items": { "coins": 500 } }));
        let body = json!({ "avatar": id, "offer": { "give": { "coins": 10 }, "want": { "apple": 1 } } });
        assert_eq!(visitor.send("POST /v1/objects/market:stall/events/buy", body).failure(), (403, "denied"), "{id}");
        client.event("market:stall", "buy", purchase("ann")).await.unwrap();
        assert_eq!(client.event("market:stall", "buy", purchase(id)).await.unwrap_err().code, Code::Denied, "{id}");
        assert_eq!(cluster.ok(1, "GET", &path, "")["items"], json!({ "coins": 500 }));
    }
}

#[test]
fn a_creators_bare_name_is_refused_by_every_way_in_and_one_that_exists_is_listed_until_it_is_deleted() {
    let cluster = world::start();
    let (operator, object) = (Visitor::operator(&cluster, 1), json!({ "id": "mascot", "creator": "mia" }));
    assert_eq!(operator.send("PUT /v1/objects/mascot", json!({ "creator": "mia" })).failure(), (400, "invalid"));
    operator.send("POST /v1/objects", &object);
    let lines = cluster.dir().join("objects.jsonl");
    std::fs::write(&lines, object.to_string()).unwrap();
    let command = |words: &[&str]| {
        let mut command = lanternfall();
        command.args(words).arg("--cluster").arg(cluster.path());
        command
    };
    for words in [&["load", lines.to_str().unwrap()][..], &["spawn", "mascot", "--creator", "mia"]] {
        assert!(refusal(&mut command(words)).contains("`mascot:main`"), "{words:?}");
    }
    let status = || String::from_utf8(command(&["status"]).output().unwrap().stdout).unwrap();
    assert!(!status().contains("bare"));

    world::restore_object(&cluster, "mascot", json!({ "creator": "mia", "state": {}, "items": {} }));
    assert_eq!(operator.get("/v1/cluster")["bare_names"], json!({ "count": 1, "first": ["mascot"] }));
    assert!(status().contains("creators' objects have bare names: mascot."));
    operator.send("DELETE /v1/objects/mascot", "").ok();
    assert!(!status().contains("bare"));
}
