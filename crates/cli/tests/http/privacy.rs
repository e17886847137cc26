//! Private fields and transfers, against overwrites, error messages and new objects with old ids.

use crate::cluster::Cluster;
use crate::world::{Visitor, token};
use serde_json::json;

fn visitors<const N: usize>(cluster: &Cluster, holders: [(&str, &str); N]) -> [Visitor; N] {
    holders.map(|(role, name)| Visitor::holding(cluster, 1, &token(cluster, role, name)))
}

#[test]
fn a_game_server_cannot_erase_a_private_field_with_the_value_around_it() {
    let cluster = Cluster::start(4);
    let [game] = visitors(&cluster, [("game", "north")]);
    let state = json!({ "bag": [{ "_cursed": 1 }], "hat": { "red": 1 }, "profile": { "nick": "a", "_banned": true } });
    cluster.ok(1, "PUT", "/v1/objects/ann", json!({ "state": state }));
    for set in [json!({ "age": 1, "profile": { "nick": "b" } }), json!({ "profile": null }), json!({ "bag": [] })] {
        assert_eq!(game.send("PATCH /v1/objects/ann", json!({ "set": set })).failure(), (403, "denied"), "{set}");
    }
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/ann", "")["state"], state);
    game.send("PATCH /v1/objects/ann", json!({ "set": { "hat": 2, "shoes": 1 } })).ok();
}

const CHEST: &str = r#"
local chest = {}
function chest.read(self) world.read(self.state._cache) end
function chest.index(self) return self.state.nothing[self.state._cache] end
function chest.store(self) self.state._map = { [self.state._cache] = print } end
function chest.branch(self) world.all({ function() chest.index(self) end }) end
function chest.smash() world.destroy() end
function chest.swell(self, event) self.state[event.args or "b"] = string.rep("y", 40000) end
function chest.raise() error("it is locked") end
function chest.insist() assert(false, "it is locked") end
function chest.coded() error({ code = "denied", message = "it is locked" }) end
function chest.nested() world.all({ function() world.all({ chest.raise }) end }) end
function chest.ask(self, event) return select(2, pcall(world.call, "cave:chest", event.args)).message end
return chest
"#;

#[test]
fn only_those_who_control_an_object_get_the_runtimes_messages() {
    let cluster = Cluster::start(4);
    let [game, mia, mal] = visitors(&cluster, [("game", "north"), ("creator", "mia"), ("creator", "mal")]);
    let operator = Visitor::operator(&cluster, 1);
    let broken = "return { look = function() end, _init = function(self) world.read(self.state._cache) end }";
    for (creator, script, source, id) in
        [(&mia, "chest", CHEST, "chest"), (&mia, "broken", broken, "crate"), (&mal, "chest", CHEST, "spy")]
    {
        creator.send(&format!("PUT /v1/scripts/{script}"), source).ok();
        let object = json!({ "script": script, "state": { "_cache": "cave:SECRET" } });
        creator.send(&format!("PUT /v1/objects/cave:{id}"), object).ok();
    }
    let told = |who: &Visitor, id, event| {
        who.send(&format!("POST /v1/objects/cave:{id}/events/{event}"), "").message().to_owned()
    };
    let overheard = |event| mal.send("POST /v1/objects/cave:spy/events/ask", json!({ "args": event })).ok().to_string();
    for event in ["read", "index", "store", "branch"] {
        let messages = [told(&mia, "chest", event), told(&operator, "chest", event), told(&game, "chest", event)];
        assert_eq!(messages.each_ref().map(|it| it.contains("SECRET")), [true, true, false], "{messages:?}");
        assert!(!overheard(event).contains("SECRET"), "{event}");
    }
    assert_eq!([&mia, &game].map(|who| told(who, "crate", "look").contains("SECRET")), [true, false]);
    for event in ["raise", "insist", "coded", "nested"] {
        assert!(told(&game, "chest", event).contains("it is locked") && overheard(event).contains("locked"), "{event}");
    }
    operator.send("PATCH /v1/objects/cave:chest", json!({ "mint": { "gems": 1 } })).ok();
    assert!(told(&game, "chest", "smash").contains("still holds items"));
    // It is the owner that refuses this turn, after it has ended.
    game.send("POST /v1/objects/cave:chest/events/swell", json!({ "args": "a" })).ok();
    assert_eq!([&mia, &game].map(|who| told(who, "chest", "swell").contains("log says why")), [false, true]);
    assert!(told(&game, "chest", "misspelt").contains("misspelt"));
}

#[test]
fn a_new_creator_of_an_id_sees_only_its_own_objects_transfers() {
    let mut cluster = Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/objects/ada", "");
    for (creator, coins) in [("mia", 70), ("mal", 1)] {
        Visitor::operator(&cluster, 1).send("DELETE /v1/objects/fair:stall", "");
        cluster.ok(1, "PUT", "/v1/objects/fair:stall", json!({ "creator": creator, "items": { "coins": coins } }));
        cluster.ok(
            1,
            "POST",
            "/v1/transfers",
            json!({ "from": "fair:stall", "to": "ada", "give": { "coins": coins } }),
        );
    }
    let mal = token(&cluster, "creator", "mal");
    cluster.kill_all_and_restart();
    let given = |token: &str| {
        let rows = Visitor::holding(&cluster, 1, token).get("/v1/objects/fair:stall/transfers");
        Vec::from_iter(rows["transfers"].as_array().unwrap().iter().map(|row| row["gave"]["coins"].as_u64().unwrap()))
    };
    assert_eq!((given(&mal), given(&cluster.file.token)), (vec![1], vec![1, 70]));
}

#[test]
fn a_result_and_an_emit_show_whatever_their_script_has_put_in_them() {
    let cluster = Cluster::start(4);
    let ([game], tag) = (visitors(&cluster, [("game", "north")]), json!({ "_id": 7 }));
    let source = "return { show = function(self) world.emit('tag', self.state.tag) return self.state.tag end }";
    cluster.ok(1, "PUT", "/v1/scripts/sign", source);
    cluster.ok(1, "PUT", "/v1/objects/r:sign", json!({ "script": "sign", "state": { "tag": tag } }));
    let mut stream = game.watch("/v1/objects/r:sign/watch");
    assert_eq!(stream.next("view")["state"]["tag"], json!({}));
    assert_eq!(game.send("POST /v1/objects/r:sign/events/show", "").ok()["result"], tag);
    assert_eq!(stream.next("emit")["data"], tag);
}
