//! The three ways into a cluster, behind one blocking interface.

use anyhow::{Context, Result, bail, ensure};
use lanternfall_client::{Client, ClusterFile, Event, Peek, Update};
use lanternfall_model::{Items, Packed};
use serde_json::{Value, json};
use std::cell::RefCell;
use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{ChildStdin, ChildStdout, Command, Stdio};
use std::time::Duration;
use tokio::runtime::Runtime;

/// Gives the names of so many more updates of the followed objects: `view` or `emit`.
pub type Updates<'a> = Box<dyn FnMut(usize) -> Result<Vec<String>> + 'a>;

fn one_by_one<'a>(mut next: impl FnMut() -> Result<String> + 'a) -> Updates<'a> {
    Box::new(move |count| (0..count).map(|_| next()).collect())
}

pub trait Way {
    fn deploy(&self, name: &str, source: &str) -> Result<()>;
    /// Makes an object of this shape under each id.
    fn load(&self, ids: &[String], shape: &Value) -> Result<()>;
    fn event(&self, id: &str, name: &str, args: &Value) -> Result<Value>;
    /// The object's state: fresh, or from a replica.
    fn state(&self, id: &str, max_age_ms: Option<u32>) -> Result<Value>;
    fn write(&self, id: &str, write: &Value) -> Result<()>;
    fn transfer(&self, from: &str, to: &str, give: &Value) -> Result<()>;
    fn transfers(&self, id: &str, limit: usize) -> Result<usize>;
    fn list(&self, region: &str, after: &str) -> Result<Vec<String>>;
    fn announce(&self, region: &str, ids: &[String]) -> Result<()>;
    fn follow(&self, ids: &[String]) -> Result<Updates<'_>>;
}

const PAGE: u32 = 1_000;
const LOAD_WINDOW: usize = 4_096;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Library {
    runtime: Runtime,
    pub client: Client,
}

impl Library {
    pub fn connect(cluster: &ClusterFile) -> Result<Library> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = runtime.block_on(Client::connect(cluster))?.with_timeout(PATIENCE);
        Ok(Library { runtime, client })
    }
}

impl Way for Library {
    fn deploy(&self, name: &str, source: &str) -> Result<()> {
        Ok(self.runtime.block_on(self.client.deploy(name, source)).map(drop)?)
    }

    fn load(&self, ids: &[String], shape: &Value) -> Result<()> {
        let create: lanternfall_model::protocol::Create = serde_json::from_value(shape.clone())?;
        for ids in ids.chunks(LOAD_WINDOW) {
            for created in Vec::from_iter(ids.iter().map(|id| self.client.create(id, create.clone()))) {
                self.runtime.block_on(created)?;
            }
        }
        Ok(())
    }

    fn event(&self, id: &str, name: &str, args: &Value) -> Result<Value> {
        Ok(self.runtime.block_on(self.client.event(id, name, Event::default().args(args)))?.result.to_json())
    }

    fn state(&self, id: &str, max_age_ms: Option<u32>) -> Result<Value> {
        let view = max_age_ms.map_or_else(|| self.client.get(id), |bound| self.client.peek(Peek::new(id, bound)));
        Ok(self.runtime.block_on(view)?.state.to_json())
    }

    fn write(&self, id: &str, write: &Value) -> Result<()> {
        Ok(self.runtime.block_on(self.client.write(id, serde_json::from_value(write.clone())?)).map(drop)?)
    }

    fn transfer(&self, from: &str, to: &str, give: &Value) -> Result<()> {
        let moved = self.client.transfer(from, to, Items(Packed::from_json(give)), Items::default());
        Ok(self.runtime.block_on(moved).map(drop)?)
    }

    fn transfers(&self, id: &str, limit: usize) -> Result<usize> {
        Ok(self.runtime.block_on(self.client.transfers(id, limit as u32))?.len())
    }

    fn list(&self, region: &str, after: &str) -> Result<Vec<String>> {
        Ok(self.runtime.block_on(self.client.list(region, after, PAGE))?.iter().map(|id| id.to_string()).collect())
    }

    fn announce(&self, region: &str, ids: &[String]) -> Result<()> {
        self.client.announce(region, ids.iter().map(|id| id.as_str().into()).collect());
        // The client's tasks run only while the runtime is driven.
        self.runtime.block_on(async { tokio::time::sleep(Duration::from_millis(2)).await });
        Ok(())
    }

    fn follow(&self, ids: &[String]) -> Result<Updates<'_>> {
        let mut following = self.client.follow(&ids[0]);
        ids.iter().for_each(|id| following.add(id));
        Ok(one_by_one(move || {
            match self.runtime.block_on(async { tokio::time::timeout(PATIENCE, following.next()).await })?? {
                Update::View { .. } => Ok("view".into()),
                Update::Emit { .. } => Ok("emit".into()),
                Update::Missed { id } => bail!("missed emits of {id}"),
            }
        }))
    }
}

pub struct Http {
    agent: ureq::Agent,
    base: String,
    authorization: String,
}

impl Http {
    pub fn connect(cluster: &ClusterFile) -> Http {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(10 * PATIENCE)).build().into();
        Http { agent, base: cluster.nodes[0].http.clone(), authorization: format!("Bearer {}", cluster.token) }
    }

    fn open(&self, method: &str, path: &str, body: &str) -> Result<ureq::Body> {
        let request = ureq::http::Request::builder().method(method).uri(format!("{}/v1/{path}", self.base));
        let (head, mut body) =
            self.agent.run(request.header("Authorization", &self.authorization).body(body)?)?.into_parts();
        ensure!(head.status.is_success(), "{method} {path:.80}: {}", body.read_to_string()?);
        Ok(body)
    }

    fn ask(&self, method: &str, path: &str, body: impl ToString) -> Result<Value> {
        Ok(serde_json::from_slice(&self.open(method, path, &body.to_string())?.read_to_vec()?)?)
    }
}

impl Way for Http {
    fn deploy(&self, name: &str, source: &str) -> Result<()> {
        self.ask("PUT", &format!("scripts/{name}"), source).map(drop)
    }

    fn load(&self, ids: &[String], shape: &Value) -> Result<()> {
        let fields = &shape.to_string()[1..];
        self.ask("POST", "objects", String::from_iter(ids.iter().map(|id| format!("{{\"id\":{id:?},{fields}\n"))))
            .map(drop)
    }

    fn event(&self, id: &str, name: &str, args: &Value) -> Result<Value> {
        Ok(self.ask("POST", &format!("objects/{id}/events/{name}"), json!({ "args": args }))?["result"].take())
    }

    fn state(&self, id: &str, max_age_ms: Option<u32>) -> Result<Value> {
        let query = max_age_ms.map(|bound| format!("?max_age_ms={bound}&min_version=0")).unwrap_or_default();
        Ok(self.ask("GET", &format!("objects/{id}{query}"), "")?["state"].take())
    }

    fn write(&self, id: &str, write: &Value) -> Result<()> {
        self.ask("PATCH", &format!("objects/{id}"), write).map(drop)
    }

    fn transfer(&self, from: &str, to: &str, give: &Value) -> Result<()> {
        self.ask("POST", "transfers", json!({ "from": from, "to": to, "give": give })).map(drop)
    }

    fn transfers(&self, id: &str, limit: usize) -> Result<usize> {
        let answer = self.ask("GET", &format!("objects/{id}/transfers?limit={limit}"), "")?;
        Ok(answer["transfers"].as_array().context("no transfers")?.len())
    }

    fn list(&self, region: &str, after: &str) -> Result<Vec<String>> {
        let mut page = self.ask("GET", &format!("regions/{region}/objects?limit={PAGE}&after={after}"), "")?;
        Ok(serde_json::from_value(page["ids"].take())?)
    }

    fn announce(&self, region: &str, ids: &[String]) -> Result<()> {
        self.ask("POST", &format!("regions/{region}/announce"), json!({ "ids": ids })).map(drop)
    }

    fn follow(&self, ids: &[String]) -> Result<Updates<'_>> {
        let lines =
            BufReader::new(self.open("GET", &format!("watch?ids={}", ids.join(",")), "")?.into_reader()).lines();
        let mut names = lines.map_while(Result::ok).filter_map(|line| Some(line.strip_prefix("event:")?.trim().into()));
        Ok(one_by_one(move || names.next().context("the stream ended")))
    }
}

/// A child process with the Python client. Its times include a trip through two pipes, as JSON.
pub struct Python(RefCell<(ChildStdin, Lines<BufReader<ChildStdout>>)>);

impl Python {
    pub fn start(cluster_file: &str) -> Result<Python> {
        let mut python = Command::new("python3");
        python.args(["-B", "-c", include_str!("python.py"), cluster_file]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let child = python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python")).spawn()?;
        let (input, output) = child.stdin.zip(child.stdout).context("both are piped")?;
        Ok(Python(RefCell::new((input, BufReader::new(output).lines()))))
    }

    fn ask(&self, call: &str, arguments: Value) -> Result<Value> {
        let (input, output) = &mut *self.0.borrow_mut();
        input.write_all(format!("{}\n", json!([call, arguments])).as_bytes())?;
        Ok(serde_json::from_str(&output.next().context("Python has ended")??)?)
    }
}

impl Way for Python {
    fn deploy(&self, name: &str, source: &str) -> Result<()> {
        self.ask("deploy", json!([name, source])).map(drop)
    }

    fn load(&self, ids: &[String], shape: &Value) -> Result<()> {
        self.ask("load", json!([ids, shape])).map(drop)
    }

    fn event(&self, id: &str, name: &str, args: &Value) -> Result<Value> {
        self.ask("event", json!([id, name, args]))
    }

    fn state(&self, id: &str, max_age_ms: Option<u32>) -> Result<Value> {
        self.ask("state", json!([id, max_age_ms]))
    }

    fn write(&self, id: &str, write: &Value) -> Result<()> {
        self.ask("write", json!([id, write])).map(drop)
    }

    fn transfer(&self, from: &str, to: &str, give: &Value) -> Result<()> {
        self.ask("transfer", json!([from, to, give])).map(drop)
    }

    fn transfers(&self, id: &str, limit: usize) -> Result<usize> {
        Ok(serde_json::from_value(self.ask("transfers", json!([id, limit]))?)?)
    }

    fn list(&self, region: &str, after: &str) -> Result<Vec<String>> {
        Ok(serde_json::from_value(self.ask("list", json!([region, after]))?)?)
    }

    fn announce(&self, region: &str, ids: &[String]) -> Result<()> {
        self.ask("announce", json!([region, ids])).map(drop)
    }

    fn follow(&self, ids: &[String]) -> Result<Updates<'_>> {
        self.ask("follow", json!([ids]))?;
        Ok(Box::new(|count| Ok(serde_json::from_value(self.ask("updates", json!([count]))?)?)))
    }
}
