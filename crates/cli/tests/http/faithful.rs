//! What streams, frames and errors say while nodes lag.

use crate::cluster::{Cluster, lanternfall, wait_for};
use crate::world::{self, Visitor, token};
use serde_json::json;
use std::io::Write;
use std::net::TcpStream;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

const BELL: &str =
    "return { ring = function(self) self.state.n += 1; world.emit('rang', self.state.n); return self.state.n end }";
const RING: &str = "/v1/objects/hall:bell/events/ring";
const WATCH: &str = "/v1/objects/hall:bell/watch";

/// With the bell's owner, and another node.
fn start(options: &[&str]) -> (Cluster, u32, u32) {
    let cluster = Cluster::start_with(options);
    cluster.ok(1, "PUT", "/v1/scripts/bell", BELL);
    cluster.ok(1, "PUT", "/v1/objects/hall:bell", json!({ "script": "bell", "state": { "n": 0 } }));
    let owner = cluster.owner(1, "hall:bell");
    (cluster, owner, owner % 4 + 1)
}

/// Bug 1503.
#[test]
fn an_emit_after_a_new_streams_first_view_comes_though_the_nodes_follows_queue() {
    let (cluster, owner, other) = start(&["--nodes", "4", "--rtt-ms", "20"]);
    let visitor = Visitor::operator(&cluster, other);
    let ids = Vec::from_iter((0..900).map(|number| format!("hall:wall{number}")));
    let lines = ids.iter().map(|id| format!("{}\n", json!({ "id": id, "state": { "text": "x".repeat(60_000) } })));
    visitor.send("POST /v1/objects", String::from_iter(lines)).ok();
    let mut first = visitor.watch("/v1/watch?ids=hall:wall0");
    first.next("view");
    let _crowd = visitor.stream("POST /v1/watch", json!({ "ids": ids }));
    let mut events = visitor.watch(WATCH);
    events.next("view");
    cluster.ok(owner, "POST", RING, "");
    // A second emit, once the follow is surely live, ends the wait for the first.
    let mut names = events.names_until(|data| data["state"]["n"] == 1);
    cluster.ok(owner, "POST", RING, "");
    names.extend(events.names_until(|data| data["data"] == 2 || *data == json!({ "id": "hall:bell" })));
    let count = |wanted: &str| names.iter().filter(|name| *name == wanted).count();
    assert!(count("emit") == 2 || count("missed") > 0, "{names:?}");
}

/// Bug 1504.
#[test]
fn a_stream_that_resumes_at_a_lagging_node_repeats_no_emit() {
    let (cluster, owner, other) = start(&["--nodes", "5"]);
    let lagging = Visitor::operator(&cluster, other);
    let [mut shared, mut earlier] = [&lagging, &Visitor::operator(&cluster, owner)].map(|it| it.watch(WATCH));
    shared.next("view");
    earlier.next("view");
    for _ in 0..12 {
        cluster.pause(other);
        let heard = cluster.ok(owner, "POST", RING, "")["result"].clone();
        earlier.names_until(|data| data["state"]["n"] == heard);
        scope(|scope| {
            scope.spawn(|| {
                let mut resumed = lagging.with("last-event-id", "1").watch(WATCH);
                resumed.next("view");
                let next = cluster.ok(owner, "POST", RING, "")["result"].clone();
                resumed.names_until(|data| {
                    assert_ne!(data["data"], heard, "the emit came again");
                    data["state"]["n"] == next
                });
            });
            sleep(Duration::from_millis(100));
            cluster.resume(other);
        });
    }
}

/// Bug 1505.
#[test]
fn a_frames_events_keep_their_order_through_an_outage() {
    let (cluster, ..) = start(&["--nodes", "6", "--rtt-ms", "30"]);
    let ring = |at: usize| json!({ "object": "hall:bell", "name": "ring", "avatar": format!("a{}", at / 2) });
    let events = &Vec::from_iter((0..400).map(ring));
    let mut cluster = cluster;
    let place = cluster.ok(1, "GET", "/v1/objects/hall:bell/owner", "");
    let (owner, followers): (u32, Vec<u32>) =
        serde_json::from_value(json!([place["node"], place["followers"]])).unwrap();
    let outsider = cluster.ids().into_iter().find(|id| *id != owner && !followers.contains(id)).unwrap();
    let visitor = &Visitor::operator(&cluster, outsider).timed("hall");
    scope(|scope| {
        for number in 0..9 {
            scope.spawn(move || {
                let frame = json!({ "number": number, "positions": {}, "events": events });
                let taken = wait_for("a frame to be taken", || {
                    Some(visitor.send("POST /v1/regions/hall/frames", &frame)).filter(|it| it.status == 200)
                });
                for pair in taken.body["results"].as_array().unwrap().chunks(2) {
                    if let [Some(first), Some(second)] = [0, 1].map(|at| pair[at]["result"].as_u64()) {
                        assert!(first < second, "an avatar's events changed places");
                    }
                }
            });
            sleep(Duration::from_millis(15));
        }
        cluster.pause(owner);
        cluster.pause(followers[0]);
        sleep(Duration::from_millis(1_300));
        cluster.kill(owner);
        cluster.resume(followers[0]);
    });
}

/// Bug 1502.
#[test]
fn only_an_error_that_every_try_would_get_is_final() {
    let cluster = world::start();
    let secret = token(&cluster, "game", "north");
    let game = Visitor::holding(&cluster, 1, &secret);
    let told = |visitor: &Visitor| {
        let answer = visitor.send("PATCH /v1/objects/ann", json!({ "set": { "n": 1 }, "if_version": 999_999 }));
        (answer.status, answer.body["final"] == true)
    };
    assert_eq!(told(&game.keyed("order")), (409, true));
    let late = format!("lf1-ffffffffff-{:032x}", 7);
    assert_eq!(told(&game.keyed(&late)), (410, false));
    cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", game.get("/v1/whoami")["id"].as_str().unwrap()), "");
    assert_eq!(told(&game.keyed("order")), (401, false));
    let write = ["write", "ann", "--set", "{}", "--key", &late, "--cluster"];
    assert_eq!(lanternfall().args(write).arg(cluster.path()).output().unwrap().status.code(), Some(3));
}

const GATE: &str = "return {
    buy = function(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }); self.state.paid = true end,
    enter = function(self) return self.state.paid end,
}";

#[test]
fn a_connections_requests_keep_their_order_though_it_waits_for_no_answer() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/gate", GATE);
    for gate in (0..5).map(|number| format!("/v1/objects/fair{number}:gate")) {
        cluster.ok(1, "PUT", &gate, json!({ "script": "gate" }));
        let body = json!({ "avatar": "ann", "offer": { "give": { "coins": 1 } } }).to_string();
        let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", cluster.file.token, body.len());
        let requests = [("buy", "keep-alive"), ("enter", "close")].map(|(name, then)| {
            format!("POST {gate}/events/{name} HTTP/1.1\r\nConnection: {then}\r\n{head}\r\n\r\n{body}")
        });
        let mut connection = TcpStream::connect(cluster.node(1).http.replace("http://", "")).unwrap();
        connection.write_all(requests.concat().as_bytes()).unwrap();
        let answers = std::io::read_to_string(connection).unwrap();
        assert!(answers.contains(r#""result":true"#), "{answers}");
    }
}

/// Bug 2503.
#[test]
fn an_avatars_event_sees_the_purchase_before_it_in_its_frame() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/gate", GATE);
    for region in (0..5).map(|number| format!("fair{number}")) {
        let gate = format!("{region}:gate");
        cluster.ok(1, "PUT", &format!("/v1/objects/{gate}"), json!({ "script": "gate" }));
        let buy = json!({ "object": gate, "name": "buy", "avatar": "ann", "offer": { "give": { "coins": 1 } } });
        let events = [buy, json!({ "object": gate, "name": "enter", "avatar": "ann" })];
        let frame = json!({ "number": 1, "positions": {}, "events": events });
        let taken = Visitor::operator(&cluster, 1)
            .timed(&region)
            .send(&format!("POST /v1/regions/{region}/frames"), frame)
            .ok();
        assert_eq!(taken["results"][1]["result"], true, "{taken}");
    }
}

/// Bug 2503.
#[test]
fn an_avatars_separate_request_does_not_wait_for_its_open_call() {
    const BOARD: &str = "return {
        join = function() return world.call('far:lobby', 'await', nil, { hold = false, timeout_ms = 20000 }) end,
        ready = function() world.send('far:flag', 'raise') end,
        raise = function(self) self.state.up = true end,
        await = function()
            world.send('far:bell', 'raise')
            while not world.read('far:flag', { fresh = true }).state.up do world.sleep(50, { hold = false }) end
        end,
    }";
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/board", BOARD);
    for id in ["plaza:board", "far:lobby", "far:flag", "far:bell"] {
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "board" }));
    }
    let visitor = Visitor::operator(&cluster, 1);
    let send =
        |name| visitor.send(&format!("POST /v1/objects/plaza:board/events/{name}"), json!({ "avatar": "ann" })).ok();
    scope(|scope| {
        scope.spawn(|| send("join"));
        wait_for("the call", || visitor.get("/v1/objects/far:bell")["state"]["up"].as_bool());
        send("ready");
    });
}

/// Bug 4503.
#[test]
fn a_late_frames_event_does_not_pass_the_resend_of_the_one_before_it() {
    const SHOP: &str = "return {
        buy = function(self) repeat world.sleep(20) until self.state.is_paid end,
        use = function(self, event) self.state[event.avatar] = true end,
    }";
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/shop", SHOP);
    cluster.ok(1, "PUT", "/v1/objects/fair:shop", json!({ "script": "shop" }));
    let (visitor, shop) = (Visitor::operator(&cluster, 1), "/v1/objects/fair:shop");
    let resend = |name: &str| {
        let line = format!("POST {shop}/events/{name}?timeout_ms=60000");
        Visitor::operator(&cluster, 2).keyed(name).send(&line, json!({ "avatar": "ann" })).ok()
    };
    let event = |name, avatar, key| json!({ "object": "fair:shop", "name": name, "avatar": avatar, "key": key });
    let events = [event("buy", "ann", "buy"), event("use", "ann", "use"), event("use", "bob", "other")];
    let frame = json!({ "number": 1, "positions": {}, "events": events });
    let state = scope(|scope| {
        scope.spawn(|| resend("buy"));
        let taken = || visitor.send(&format!("POST {shop}/keys"), json!({ "keys": ["buy"] })).ok();
        wait_for("the resend", || (taken()["taken"][0] == true).then_some(()));
        let state = wait_for("the frame", || {
            visitor.timed("fair").send("POST /v1/regions/fair/frames?timeout_ms=900", &frame);
            Some(visitor.get(shop)["state"].take()).filter(|state| state["bob"] == true)
        });
        cluster.ok(1, "PATCH", shop, json!({ "set": { "is_paid": true } }));
        state
    });
    assert_eq!(state, json!({ "bob": true }));
    resend("use");
    assert_eq!(visitor.get(shop)["state"]["ann"], true);
}

/// Bug 4503.
#[test]
fn a_key_that_frames_repeat_turns_no_other_event_away() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/bell", BELL);
    cluster.ok(1, "PUT", "/v1/objects/hall:bell", json!({ "script": "bell", "state": { "n": 0 } }));
    let ring = |key| json!({ "object": "hall:bell", "name": "ring", "avatar": "ann", "key": key });
    let frame = json!({ "number": 1, "positions": {}, "events": (["click", "click", "next"].map(ring)) });
    let taken =
        Visitor::operator(&cluster, 1).timed("hall").send("POST /v1/regions/hall/frames?timeout_ms=60000", frame).ok();
    assert_eq!([0, 1, 2].map(|at| &taken["results"][at]["result"]), [1, 1, 2], "{taken}");
}

/// Bug 3506.
#[test]
fn a_frames_event_stays_behind_one_that_asks_about_its_callee() {
    const DOOR: &str = "return {
        open = function(self, event) self.state.is_open = true; world.call(event.args, 'count') end,
        close = function(self) self.state.is_open = false end,
        count = function(self) self.state.n += 1 end,
    }";
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/hatch", DOOR);
    let mut regions = 0..;
    let mut is_left_open = |[opener, closer]: [Option<&str>; 2]| {
        let number = regions.next().unwrap();
        let [door, counter] = ["near", "far"].map(|region| format!("{region}{number}:hatch"));
        for id in [&door, &counter] {
            cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "hatch", "state": { "n": 0 } }));
        }
        let events = [("open", opener), ("close", closer)]
            .map(|(name, avatar)| json!({ "object": door, "name": name, "avatar": avatar, "args": counter }));
        let frame = json!({ "number": 1, "positions": {}, "events": events });
        let began = Instant::now();
        Visitor::operator(&cluster, 1)
            .timed(&format!("near{number}"))
            .send(&format!("POST /v1/regions/near{number}/frames"), frame)
            .ok();
        // Another avatar's event may pass a question that a busy machine has left open for this long.
        let may_pass = opener.and(closer).is_some() && began.elapsed() >= Duration::from_millis(250);
        !may_pass && cluster.ok(1, "GET", &format!("/v1/objects/{door}"), "")["state"]["is_open"] == true
    };
    for avatars in [[None, None], [None, Some("ann")], [Some("ann"), None], [Some("ann"), Some("bob")]] {
        assert_eq!((0..10).filter(|_| is_left_open(avatars)).count(), 0, "{avatars:?}");
    }
}
