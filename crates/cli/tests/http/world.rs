//! A cluster with a door and a stall in it, and callers of its API.

use crate::cluster::{Cluster, PATIENCE, wait_for};
use lanternfall_model::NodeId;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read};
use ureq::http::{Request, Response};

pub const DOOR: &str = r#"
local door = {}
function door.touch(self, event)
    if world.count(event.avatar, "key") == 0 then
        return "locked"
    end
    self.state.opened = (self.state.opened or 0) + 1
    world.emit("creak", { by = event.avatar })
    return "welcome"
end
function door.say(self, event)
    print(event.args)
    return event.args
end
function door.nap(self, event)
    world.sleep(event.args)
    self.state.naps = (self.state.naps or 0) + 1
    return "rested"
end
function door._secret(self) end
return door
"#;

pub const STALL: &str = r#"
local stall = {}
function stall.buy(self, event)
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
    self.state.sold += 1
    return self.state.sold
end
return stall
"#;

pub const PURCHASE: &str = r#"{"avatar": "ann", "offer": {"give": {"coins": 10}, "want": {"apple": 1}}}"#;

pub fn start() -> Cluster {
    start_with(&[])
}

pub fn start_with(options: &[&str]) -> Cluster {
    let cluster = Cluster::start_with(options);
    cluster.ok(1, "PUT", "/v1/scripts/door", DOOR);
    cluster.ok(2, "PUT", "/v1/scripts/stall", STALL);
    cluster.ok(3, "PUT", "/v1/objects/ann", json!({ "items": { "coins": 1000, "key": 1 } }));
    cluster.ok(4, "PUT", "/v1/objects/town:door", json!({ "script": "door", "state": { "_code": 7 } }));
    let stall = json!({ "script": "stall", "state": { "sold": 0 }, "items": { "apple": 1000 } });
    cluster.ok(5, "PUT", "/v1/objects/market:stall", stall);
    cluster
}

/// Someone who sends plain HTTP to one node.
#[derive(Clone)]
pub struct Visitor {
    base: String,
    headers: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: Value,
    pub key: Option<String>,
}

impl Answer {
    /// The status and the error's code, once the error's shape has been checked.
    #[track_caller]
    pub fn failure(&self) -> (u16, &str) {
        assert!(!self.message().is_empty(), "{self:?}");
        (self.status, self.body["error"]["code"].as_str().unwrap())
    }

    pub fn message(&self) -> &str {
        self.body["error"]["message"].as_str().unwrap_or_default()
    }

    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{self:?}");
        self.body
    }
}

pub fn token(cluster: &Cluster, role: &str, name: &str) -> String {
    cluster.ok(1, "POST", "/v1/tokens", json!({ "role": role, "name": name }))["token"].as_str().unwrap().into()
}

impl Visitor {
    pub fn stranger(cluster: &Cluster, node: NodeId) -> Visitor {
        Visitor { base: cluster.node(node).http.clone(), headers: Vec::new() }
    }

    pub fn holding(cluster: &Cluster, node: NodeId, token: &str) -> Visitor {
        Visitor::stranger(cluster, node).with("authorization", &format!("Bearer {token}"))
    }

    pub fn operator(cluster: &Cluster, node: NodeId) -> Visitor {
        Visitor::holding(cluster, node, &cluster.file.token)
    }

    pub fn with(&self, header: &'static str, value: &str) -> Visitor {
        Visitor { base: self.base.clone(), headers: [&self.headers[..], &[(header, value.into())]].concat() }
    }

    pub fn keyed(&self, key: &str) -> Visitor {
        self.with("idempotency-key", key)
    }

    /// With the present time of the region's shard as its `Frame-Time`.
    pub fn timed(&self, region: &str) -> Visitor {
        let answer = self.get(&format!("/v1/objects/{region}/key"));
        self.with("frame-time", answer["key"].as_str().unwrap().split('-').nth(1).unwrap())
    }

    fn open(&self, line: &str, body: &[u8]) -> Response<ureq::Body> {
        let (method, path) = line.split_once(' ').unwrap();
        // Time enough for a busy machine, unless the test is about the deadline.
        let separator = if path.contains('?') { '&' } else { '?' };
        let patience = if path.contains("timeout_ms") { String::new() } else { format!("{separator}timeout_ms=30000") };
        let request = Request::builder().method(method).uri(format!("{}{path}{patience}", self.base));
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        let config = ureq::Agent::config_builder().http_status_as_error(false).timeout_global(Some(PATIENCE));
        config.proxy(None).build().new_agent().run(request.body(body).unwrap()).unwrap()
    }

    /// `line` is a method and a path. A body that is not JSON comes back as a string, and a stream as null.
    pub fn send_bytes(&self, line: &str, body: &[u8]) -> Answer {
        let mut response = self.open(line, body);
        let key = response.headers().get("idempotency-key").map(|key| key.to_str().unwrap().into());
        let is_stream = response.body().mime_type() == Some("text/event-stream");
        let text = if is_stream { "null".into() } else { response.body_mut().read_to_string().unwrap() };
        Answer { status: response.status().as_u16(), body: serde_json::from_str(&text).unwrap_or(text.into()), key }
    }

    pub fn send(&self, line: &str, body: impl ToString) -> Answer {
        self.send_bytes(line, body.to_string().as_bytes())
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.send(&format!("GET {path}"), "").ok()
    }

    pub fn watch(&self, path: &str) -> Events {
        self.stream(&format!("GET {path}"), "")
    }

    pub fn stream(&self, line: &str, body: impl ToString) -> Events {
        let response = self.open(line, body.to_string().as_bytes());
        assert_eq!(response.body().mime_type(), Some("text/event-stream"));
        Events(BufReader::new(Box::new(response.into_body().into_reader())))
    }

    /// The log's lines, once there are this many.
    pub fn wait_for_log(&self, query: &str, lines: usize) -> Value {
        let has_all = |page: &Value| page["lines"].as_array().unwrap().len() >= lines;
        wait_for("log lines", || Some(self.get(&format!("/v1/logs?{query}"))).filter(has_all))
    }
}

pub struct Events(BufReader<Box<dyn Read>>);

impl Events {
    /// The data of the next server-sent event of this name.
    pub fn next(&mut self, name: &str) -> Value {
        let mut lines = (&mut self.0).lines().map(Result::unwrap);
        lines.find(|line| line.strip_prefix("event: ") == Some(name)).unwrap();
        serde_json::from_str(lines.next().unwrap().strip_prefix("data: ").unwrap()).unwrap()
    }

    /// The names of the next events, up to the one whose data is the last that is wanted. It leaves out
    /// `unreachable`, which a busy machine can cause at any time.
    pub fn names_until(&mut self, is_last: impl Fn(&Value) -> bool) -> Vec<String> {
        let (mut lines, mut names) = ((&mut self.0).lines().map(Result::unwrap), Vec::new());
        loop {
            let line = lines.next().unwrap();
            names.extend(line.strip_prefix("event: ").filter(|name| *name != "unreachable").map(String::from));
            if line.strip_prefix("data: ").is_some_and(|data| is_last(&serde_json::from_str(data).unwrap())) {
                return names;
            }
        }
    }

    /// Reads on until the node ends the stream.
    pub fn wait_for_end(self) {
        let deadline = std::time::Instant::now() + crate::cluster::PATIENCE;
        for line in self.0.lines() {
            line.unwrap();
            assert!(std::time::Instant::now() < deadline, "the stream is still open");
        }
    }
}

/// The sum of one metric over all nodes.
pub fn metric(cluster: &Cluster, name: &str) -> f64 {
    let of_node = |node| {
        let page = Visitor::operator(cluster, node).get("/metrics");
        let mut lines = page.as_str().unwrap().lines();
        lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok()).unwrap()
    };
    cluster.ids().into_iter().map(of_node).sum()
}

/// Bare names whose owner is not `node`.
pub fn names_away_from(cluster: &Cluster, node: NodeId) -> impl Iterator<Item = String> {
    (0..).map(|number| format!("far{number}")).filter(move |name| cluster.owner(node, name) != node)
}

/// Makes an object as a restore does, which is the only way left to give a creator's object a bare name.
pub fn restore_object(cluster: &Cluster, id: &str, mut object: Value) {
    use lanternfall_model::{backup::Backup, protocol::Op};
    object["version"] = 1.into();
    let request = Backup::Small(lanternfall_model::backup::Small::Object {
        object: serde_json::from_value(object).unwrap(),
        is_dormant: false,
    });
    let call = lanternfall_client::Call::new(id, Op::Backup(Box::new(request)));
    let file = &cluster.file;
    let restore = async { crate::library::connect(file).await.request(call).await.unwrap() };
    // The caller may be on a runtime of its own.
    std::thread::scope(|scope| _ = scope.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(restore)));
}
