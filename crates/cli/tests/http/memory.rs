//! What a node counts, beside what its allocator has handed out, and what it keeps for readers that do not read.

use crate::cluster::{Cluster, wait_for};
use crate::world::{Visitor, metric, token};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

const KINDS: &str = r#"
local kinds = {}
function kinds._nothing() end
function kinds.objects(self, event)
    for n = 1, 60 do world.spawn({ name = `{event.args}-{n}`, state = { n = n } }) end
end
function kinds.states(self, event)
    for n = 1, 3 do world.spawn({ name = `{event.args}-{n}`, state = { text = string.rep("x", 5000 + n) } }) end
end
function kinds.keys(self, event)
    for n = 1, 80 do world.store("best"):set(`a-players-name-{n}`, n) end
end
function kinds.timers(self)
    for n = 1, 30 do world.after(1e9, "_nothing", nil, { id = n }) end
end
function kinds.watches(self, event)
    for n = 1, 28 do world.watch(`player-{event.args}-{n}`, "_nothing") end
end
function kinds.listens(self, event)
    for n = 1, 28 do world.listen(`player-{event.args}-{n}`, "news", "_nothing") end
end
function kinds.sleepers(self)
    for n = 1, 3 do world.send(self.id, "sleep") end
end
function kinds.sleep(self)
    self.state.asleep = true
    world.sleep(1e8, { hold = false })
end
function kinds.page(self)
    for n = 1, 700 do world.store("page"):set(`line-{n}`, string.rep("x", 1000)) end
end
function kinds.shout(self, event)
    for n = 1, 15 do world.emit("picture", string.rep("x", 60000) .. n) end
end
return kinds
"#;
/// What four nodes' buffers may grow by during a burst.
const BUFFERS_MIB: f64 = 32.0;
const MIB: f64 = (1 << 20) as f64;

fn lines(calls: impl Iterator<Item = Value>) -> String {
    calls
        .map(|call| {
            format!(
                "{call}
"
            )
        })
        .collect()
}

/// Sends a batch until each of its calls has succeeded.
fn insist(visitor: &Visitor, mut calls: Vec<Value>) {
    wait_for("a batch", || {
        let answer = visitor.send("POST /v1/batch", lines(calls.iter().cloned())).body;
        let text = answer.as_str().map_or_else(|| answer.to_string(), String::from);
        let told = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let told =
            told.inspect(|it| assert!([200, 429, 503, 504].iter().any(|status| it["status"] == *status), "{it}"));
        let done = Vec::from_iter(told.filter(|it| it["status"] == 200).map(|it| it["line"].as_u64().unwrap()));
        let mut line = 0;
        calls.retain(|_| (line += 1, !done.contains(&line)).1);
        calls.is_empty().then_some(())
    });
}

/// Bug 11102. The heap may exceed the counts by half, which the node's slack covers.
#[test]
fn each_kind_of_data_counts_for_about_what_it_takes() {
    let cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    let operator = Visitor::operator(&cluster, 1);
    operator.send("PUT /v1/scripts/kinds", KINDS).ok();
    let measure = || {
        let [counted, heap, entries] =
            ["shard", "heap", "entry"].map(|it| metric(&cluster, &format!("lanternfall_{it}_bytes")));
        (counted / MIB, (heap - entries) / MIB)
    };
    for kind in ["objects", "states", "keys", "timers", "watches", "listens", "sleepers"] {
        let call = |method, number: usize, path: &str, body: Value| {
            let (key, path) = (format!("{kind}-{method}-{number}"), format!("/v1/objects/r{number}:{kind}{path}"));
            json!({ "method": method, "path": path, "key": key, "body": body })
        };
        insist(&operator, (0..1_000).map(|it| call("PUT", it, "", json!({ "script": "kinds" }))).collect());
        let before = measure();
        let event = |it| call("POST", it, &format!("/events/{kind}"), json!({ "args": format!("{kind}{it}") }));
        insist(&operator, (0..1_000).map(event).collect());
        // A snapshot takes more for a moment.
        wait_for(&format!("the heap to agree with the count of {kind}"), || {
            let (counted, heap) = (measure().0 - before.0, measure().1 - before.1);
            println!("{kind}: {counted:.1} MiB counted, and {heap:.1} MiB allocated");
            (counted > 10.0 && heap < 1.5 * counted + BUFFERS_MIB).then_some(())
        });
    }
}

/// Sends a request to node 1, and gives the connection once the answer has begun.
fn leave_unread(cluster: &Cluster, token: &str, line: &str, body: &str) -> BufReader<TcpStream> {
    let mut socket = TcpStream::connect(cluster.node(1).http.trim_start_matches("http://")).unwrap();
    let head = format!(
        "{line} HTTP/1.1
Host: node
Authorization: Bearer {token}
Content-Length: {}",
        body.len()
    );
    write!(
        socket,
        "{head}

{body}"
    )
    .unwrap();
    let mut socket = BufReader::new(socket);
    socket.read_line(&mut String::new()).unwrap();
    socket
}

/// Bug 11103.
#[test]
fn a_holder_that_does_not_read_has_a_share_of_the_node_and_others_are_served() {
    let mut cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    cluster.kill(1);
    cluster.limit_data(512 << 20);
    cluster.restart(1);
    let (wren, operator) = (token(&cluster, "creator", "wren"), Visitor::operator(&cluster, 1));
    let creator = Visitor::holding(&cluster, 2, &wren);
    operator.send("PUT /v1/scripts/kinds", KINDS).ok();
    let ids = Vec::from_iter((0..30).map(|number| format!("/v1/objects/r{number}:book")));
    ids.iter().for_each(|id| drop(creator.send(&format!("PUT {id}"), json!({ "script": "kinds" })).ok()));
    creator.send(&format!("POST {}/events/page", ids[0]), "").ok();
    let page = format!("{}/stores/page?limit=700", ids[0]);
    operator.send("PUT /v1/objects/own:book", json!({ "script": "kinds", "creator": "ada" })).ok();
    operator.send("POST /v1/objects/own:book/events/page", "").ok();
    let unread = || metric(&cluster, "lanternfall_http_unread_bytes") / MIB;
    // The kernel takes some of each answer, and a busy node may refuse some requests. So it goes on until the share is full.
    let check = |full_mib: f64, add_reader: &dyn Fn(&String) -> BufReader<TcpStream>| {
        let mut sockets = Vec::new();
        wait_for("the share to fill", || {
            sockets.push(add_reader(&ids[sockets.len() % ids.len()]));
            (unread() > full_mib).then_some(())
        });
        sockets.extend(ids.iter().map(add_reader));
        assert!(unread() < 22.0, "{} MiB", unread());
        assert_eq!(
            operator.get("/v1/objects/own:book/stores/page?limit=700")["entries"].as_array().unwrap().len(),
            700
        );
        drop(sockets);
        wait_for("the room to be free", || (unread() == 0.0).then_some(()));
    };

    let batch = lines((0..15).map(|_| json!({ "method": "GET", "path": page, "timeout_ms": 30_000 })));
    check(15.0, &|_| leave_unread(&cluster, &wren, "POST /v1/batch", &batch));
    check(7.0, &|id| {
        let socket = leave_unread(&cluster, &wren, &format!("GET {id}/watch?timeout_ms=30000"), "");
        (0..8).for_each(|_| drop(creator.send(&format!("POST {id}/events/shout"), "")));
        socket
    });
}
