//! What a game server may do in an avatar's name, and to one.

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
        cluster.ok(1, "PUT", &path, json!({ "creator": creator, "items": { "coins": 500 } }));
        let body = json!({ "avatar": id, "offer": { "give": { "coins": 10 }, "want": { "apple": 1 } } });
        assert_eq!(visitor.send("POST /v1/objects/market:stall/events/buy", body).failure(), (403, "denied"), "{id}");
        client.event("market:stall", "buy", purchase("ann")).await.unwrap();
        assert_eq!(client.event("market:stall", "buy", purchase(id)).await.unwrap_err().code, Code::Denied, "{id}");
        assert_eq!(cluster.ok(1, "GET", &path, "")["items"], json!({ "coins": 500 }));
    }
}
