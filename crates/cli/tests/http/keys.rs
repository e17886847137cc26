//! What idempotency keys cost, and whom.

use crate::cluster::{Cluster, wait_for};
use crate::world::{self, Visitor, metric, token};
use serde_json::json;

const BOOK: &str = r#"
return {
    read = function() return string.rep("x", 60000) end,
    doze = function(self)
        self.state.dozes = (self.state.dozes or 0) + 1
        while not self.state.woken do world.sleep(200) end
        return self.state.dozes
    end,
}
"#;
const READ: &str = "POST /v1/objects/town:book/events/read";
const TOUCH: &str = "POST /v1/objects/town:door/events/touch";

fn start() -> (Cluster, Visitor) {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/book?creator=alice", BOOK);
    cluster.ok(1, "PUT", "/v1/objects/town:book", json!({ "script": "book", "creator": "alice" }));
    let game = Visitor::holding(&cluster, 1, &token(&cluster, "game", "north"));
    (cluster, game)
}

fn in_parallel(count: usize, each: impl Fn(usize) + Sync) {
    let each = &each;
    std::thread::scope(|scope| {
        (0..8).for_each(|first| drop(scope.spawn(move || (first..count).step_by(8).for_each(each))))
    });
}

#[test]
fn one_creators_large_results_fill_no_quota_but_their_own() {
    let (_cluster, game) = start();
    in_parallel(2_300, |number| {
        // A read that is turned away for load fills nothing.
        wait_for("a result, or a full quota", || {
            let answer = game.keyed(&format!("read-{number}")).send(READ, "");
            (answer.status == 200 || answer.body.to_string().contains("no room for a result")).then_some(())
        })
    });
    assert_eq!(game.keyed("one more").send(READ, "").failure(), (429, "overloaded"));
    game.keyed("touch").send(TOUCH, json!({ "avatar": "ann" })).ok();
    let brief = game.get("/v1/objects/town:book/key");
    game.keyed(brief["key"].as_str().unwrap()).send(READ, "").ok();
}

#[test]
fn a_slow_request_holds_back_no_other_and_applies_once() {
    let (cluster, game) = start();
    let caller = game.clone();
    let dozer = std::thread::spawn(move || caller.send("POST /v1/objects/town:book/events/doze?timeout_ms=60000", ""));
    wait_for("the slow handler", || (metric(&cluster, "lanternfall_suspended_handlers") == 1.0).then_some(()));
    // More than an owner keeps for one session.
    in_parallel(1_200, |_| drop(game.send(READ, "").ok()));
    cluster.ok(1, "PATCH", "/v1/objects/town:book", json!({ "set": { "woken": true } }));
    let answer = dozer.join().unwrap();
    let resent = game.keyed(answer.key.as_ref().unwrap()).send("POST /v1/objects/town:book/events/doze", "");
    assert_eq!([answer.ok()["result"].take(), resent.ok()["result"].take()], [1, 1]);
}

#[test]
fn only_an_event_that_changes_nothing_and_has_no_key_skips_the_log() {
    let (cluster, game) = start();
    cluster.ok(1, "PUT", "/v1/objects/bo", "");
    let touch = |visitor: &Visitor| visitor.send(TOUCH, json!({ "avatar": "bo" }));
    let unkeyed = touch(&game);
    assert_eq!((&unkeyed.body["result"], &unkeyed.key), (&json!("locked"), &None));
    let brief = game.keyed(game.get("/v1/objects/town:none/key")["key"].as_str().unwrap());
    assert_eq!(touch(&brief).ok()["result"], "locked");
    let first_try =
        |key| game.keyed(key).send(&format!("{TOUCH}?first_try=true"), json!({ "avatar": "bo" })).ok().clone();
    assert_eq!(first_try("early")["result"], "locked");

    cluster.ok(1, "PATCH", "/v1/objects/bo", json!({ "mint": { "key": 1 } }));
    let welcome = wait_for("the door to open", || Some(touch(&game)).filter(|it| it.body["result"] == "welcome"));
    assert!(welcome.key.is_some());
    assert_eq!(first_try("early")["result"], "locked", "a load balancer may repeat a first try");
    assert_eq!(first_try("late"), touch(&game.keyed("late")).ok().clone());
    assert_eq!(touch(&brief).ok()["result"], "locked");
}

/// Bug 6500.
#[test]
fn a_key_in_quotes_is_the_same_key_in_every_route() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let brief = operator.get("/v1/objects/ann/key")["key"].as_str().unwrap().to_owned();
    for key in ["\"refund-7\"", "refund-7", &brief, &format!("\"{brief}\"")] {
        operator.keyed(key).send("PATCH /v1/objects/ann", json!({ "mint": { "coins": 100 } })).ok();
    }
    assert_eq!(operator.get("/v1/objects/ann")["items"]["coins"], 1_200);
    for key in ["\"cargo\"", "cargo"] {
        assert_eq!(operator.keyed(key).send("POST /v1/objects", json!({ "id": "dock:crate" })).ok()["created"], 1);
    }
    operator.keyed("knock").send(TOUCH, json!({ "avatar": "ann" })).ok();
    let asked = json!({ "keys": ["\"knock\""] });
    assert_eq!(operator.send("POST /v1/objects/town:door/keys", asked).ok()["taken"], json!([true]));
}

/// Bug 6500.
#[test]
fn a_change_with_a_header_that_would_be_ignored_is_refused() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let conditions = ["if-match", "if-none-match", "if-unmodified-since", "content-range", "x-idempotency-key"];
    let twice = operator.keyed("one").keyed("other");
    for visitor in conditions.map(|name| operator.with(name, "\"9\"")).iter().chain([&twice]) {
        for line in ["DELETE /v1/objects/town:door", TOUCH] {
            assert_eq!(visitor.send(line, "").failure(), (400, "invalid"));
        }
        assert_eq!(visitor.get("/v1/objects/town:door")["state"], json!({ "_code": 7 }));
    }
    operator.keyed("one").keyed("one").send(TOUCH, json!({ "avatar": "ann" })).ok();
}
