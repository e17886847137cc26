//! A real cluster for tests: `lanternfall up` on free ports in a temporary folder, with ways to break it.
#![allow(dead_code, reason = "each test program uses a part")]

use lanternfall_client::{ClusterFile, ClusterNode, transport::crypto};
use lanternfall_model::NodeId;
use lanternfall_server::ports::Ports;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};
use ureq::tls::{Certificate, TlsConfig};

/// Long enough for a busy machine. Nothing is measured against it.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Enough for a node and a machine each in the largest cluster.
const PORTS: u16 = 32;

/// This build, unless `TESTED_PROGRAM` names another.
pub fn lanternfall() -> Command {
    Command::new(std::env::var_os("TESTED_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_lanternfall").into()))
}

/// Runs a command that must fail, and returns its standard error.
#[track_caller]
pub fn refusal(command: &mut Command) -> String {
    let Output { status, stderr, .. } = command.output().unwrap();
    assert_eq!(status.code(), Some(1), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stderr).unwrap()
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A process whose first thread has ended keeps its ports until the others have too.
pub fn has_ended(pid: u32) -> bool {
    let is_alone = || fs::read_dir(format!("/proc/{pid}/task")).map_or(true, |threads| threads.count() <= 1);
    fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z ") && is_alone())
}

pub struct Cluster {
    pub file: ClusterFile,
    pub up: Child,
    restarted: BTreeMap<NodeId, Child>,
    folder: tempfile::TempDir,
    /// Held here, so that no other test takes them while `up` is down.
    ports: Ports,
}

impl Cluster {
    pub fn start(nodes: usize) -> Cluster {
        Cluster::start_with(&["--nodes", &nodes.to_string()])
    }

    /// `options` go to `lanternfall up`.
    pub fn start_with(options: &[&str]) -> Cluster {
        Cluster::start_in(tempfile::tempdir().unwrap(), options)
    }

    /// The world that `lanternfall demo` leaves.
    pub fn start_demo() -> Cluster {
        let folder = tempfile::tempdir().unwrap();
        let demo = lanternfall().args(["demo", "--exit", "--port", "0", "--dir"]).arg(folder.path()).output().unwrap();
        assert!(demo.status.success(), "{}", String::from_utf8_lossy(&demo.stderr));
        Cluster::start_in(folder, &[])
    }

    pub fn start_in(folder: tempfile::TempDir, options: &[&str]) -> Cluster {
        let ports = Ports::pick(PORTS, None).unwrap();
        let up = spawn_up(folder.path(), &ports, options);
        let mut cluster = Cluster { file: ClusterFile::default(), up, restarted: BTreeMap::new(), folder, ports };
        cluster.wait_until_up();
        assert!(cluster.file.nodes.len() + cluster.file.machines.len() <= PORTS.into());
        cluster
    }

    pub fn wait_until_up(&mut self) {
        self.file = wait_for("cluster.json", || {
            assert_eq!(self.up.try_wait().unwrap(), None, "`up` ended");
            ClusterFile::read(self.path()).ok().filter(|file| !has_ended(file.nodes[0].pid))
        });
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// For `--cluster`.
    pub fn path(&self) -> PathBuf {
        self.dir().join("cluster.json")
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.file.nodes.iter().map(|node| node.id).collect()
    }

    pub fn node(&self, id: NodeId) -> &ClusterNode {
        self.file.nodes.iter().find(|node| node.id == id).unwrap()
    }

    pub fn log(&self, id: NodeId) -> String {
        fs::read_to_string(self.log_path(id)).unwrap_or_default()
    }

    fn log_path(&self, id: NodeId) -> PathBuf {
        self.dir().join(format!("logs/node-{id}.log"))
    }

    /// Sends a signal that ends the node, and waits until it has.
    pub fn end(&mut self, id: NodeId, with: Signal) {
        let pid = self.node(id).pid;
        signal(pid, with);
        wait_for("the node to end", || has_ended(pid).then_some(()));
        self.restarted.remove(&id).map(|mut child| child.wait());
    }

    pub fn kill(&mut self, id: NodeId) {
        self.end(id, Signal::KILL);
    }

    pub fn pause(&self, id: NodeId) {
        signal(self.node(id).pid, Signal::STOP);
    }

    pub fn resume(&self, id: NodeId) {
        signal(self.node(id).pid, Signal::CONT);
    }

    /// The command in cluster.json.
    pub fn command(&self, id: NodeId) -> Command {
        let mut command = Command::new(&self.node(id).command[0]);
        command.args(&self.node(id).command[1..]);
        command
    }

    /// From their next start on, the nodes run under `ulimit -d`.
    pub fn limit_data(&mut self, bytes: u64) {
        let shell = ["sh".into(), "-c".into(), format!(r#"ulimit -d {} && exec "$0" "$@""#, bytes >> 10)];
        self.file.nodes.iter_mut().for_each(|node| drop(node.command.splice(..0, shell.clone())));
    }

    /// From its next start on, the node has this variable.
    pub fn set_variable(&mut self, id: NodeId, name: &str, value: &Path) {
        let node = self.file.nodes.iter_mut().find(|node| node.id == id).unwrap();
        node.command.splice(..0, ["env".into(), format!("{name}={}", value.display())]);
    }

    /// Starts an ended node again, and waits until it is ready.
    pub fn restart(&mut self, id: NodeId) {
        self.restart_all(&[id]);
    }

    pub fn restart_all(&mut self, ids: &[NodeId]) {
        self.restart_all_and(ids, |_| {});
    }

    /// Starts founders whose folders have been emptied, and begins a new world on them.
    pub fn found_again(&mut self, ids: &[NodeId]) {
        self.restart_all_and(ids, |cluster| assert_eq!(cluster.found()["outcome"], "founded"));
    }

    /// What `lanternfall found` answers.
    pub fn found(&self) -> Value {
        let output = lanternfall().args(["found", "--json", "--cluster"]).arg(self.path()).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Takes `step` while the nodes start.
    pub fn restart_all_and(&mut self, ids: &[NodeId], step: impl FnOnce(&mut Cluster)) {
        let readies = |cluster: &Cluster, id| cluster.log(id).lines().filter(|line| *line == "ready").count();
        let before: Vec<_> = ids.iter().map(|id| (*id, readies(self, *id))).collect();
        self.start_all(ids);
        step(self);
        wait_for("the nodes to be ready", || {
            before.iter().all(|(id, count)| readies(self, *id) > *count).then_some(())
        });
    }

    /// Starts ended nodes again, without waiting for them.
    pub fn start_all(&mut self, ids: &[NodeId]) {
        for &id in ids {
            let log = || File::options().create(true).append(true).open(self.log_path(id)).unwrap();
            let mut command = self.command(id);
            let child = command.arg("--tethered").stdin(Stdio::piped()).stdout(log()).stderr(log()).spawn().unwrap();
            self.file.nodes.iter_mut().find(|node| node.id == id).unwrap().pid = child.id();
            self.restarted.insert(id, child);
        }
    }

    /// Adds a node to a plaintext cluster, on node 1's ports of another loopback address, and returns its id.
    pub fn join(&mut self) -> NodeId {
        let (id, seed) = (self.file.nodes.last().unwrap().id + 1, self.file.nodes[0].clone());
        let (host, dir) = (format!("127.0.0.{id}"), self.dir().join(format!("node-{id}")));
        let port = |address: &str| address.rsplit_once(':').unwrap().1.to_owned();
        let at = format!("{host} http={} port={}", port(&seed.http), port(&seed.address));
        let credentials = self.dir().join("credentials");
        let (data, keys) = (dir.to_str().unwrap(), credentials.to_str().unwrap());
        let origin = [&seed.command[0], "node", "--join", &seed.address, "--at", &at];
        let command = origin.into_iter().chain(["--dir", data, "--credentials", keys, "--plaintext"]).map(Into::into);
        let [http, address] = [&seed.http, &seed.address].map(|text| text.replace("127.0.0.1", &host));
        self.file.nodes.push(ClusterNode {
            id,
            pid: 0,
            machine: id,
            http,
            address,
            command: command.collect(),
            dir: dir.clone(),
        });
        self.restart(id);
        id
    }

    /// Kills every node and `up`, as a power cut would, and runs `up` again. Joiners stay down.
    pub fn kill_all_and_restart(&mut self) {
        self.kill_all_and_restart_with(&[]);
    }

    pub fn kill_all_and_restart_with(&mut self, options: &[&str]) {
        self.kill_all();
        self.up = spawn_up(self.dir(), &self.ports, options);
        self.wait_until_up();
    }

    pub fn kill_all(&mut self) {
        // The id of a node that ended long ago may be another process's by now.
        let is_running = |node: &&ClusterNode| {
            let words = fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap_or_default();
            !has_ended(node.pid) && (words.is_empty() || words.contains(self.dir().to_str().unwrap()))
        };
        let running: Vec<_> = self.file.nodes.iter().filter(is_running).map(|node| node.id).collect();
        running.iter().for_each(|id| self.pause(*id));
        running.iter().for_each(|id| self.kill(*id));
        self.up.kill().unwrap();
        self.up.wait().unwrap();
    }

    /// One request to one node, as the operator unless `headers` say otherwise. A body that is not JSON is a string.
    pub fn request(&self, id: NodeId, method: &str, path: &str, headers: &[(&str, &str)], body: &str) -> (u16, Value) {
        let mut request = ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.node(id).http));
        if !headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("authorization")) {
            request = request.header("authorization", format!("Bearer {}", self.file.token));
        }
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let authority = self.file.ca.iter().flat_map(|pem| lanternfall_client::transport::authorities(pem));
        let authority = authority.map(|der| Certificate::from_der(&der).to_owned());
        let tls =
            TlsConfig::builder().unversioned_rustls_crypto_provider(crypto()).root_certs(authority.into()).build();
        let config = ureq::Agent::config_builder().http_status_as_error(false).timeout_global(Some(PATIENCE));
        let mut response =
            config.proxy(None).tls_config(tls).build().new_agent().run(request.body(body).unwrap()).unwrap();
        let text = response.body_mut().read_to_string().unwrap();
        (response.status().as_u16(), serde_json::from_str(&text).unwrap_or(Value::String(text)))
    }

    /// A request that must succeed, with time enough for a busy machine.
    #[track_caller]
    pub fn ok(&self, id: NodeId, method: &str, path: &str, body: impl ToString) -> Value {
        let path = format!("{path}{}timeout_ms=30000", if path.contains('?') { '&' } else { '?' });
        let (status, answer) = self.request(id, method, &path, &[], &body.to_string());
        assert!((200..300).contains(&status), "{method} {path} at node {id}: {status} {answer}");
        answer
    }

    pub fn owner(&self, asked: NodeId, object: &str) -> NodeId {
        self.ok(asked, "GET", &format!("/v1/objects/{object}/owner"), "")["node"].as_u64().unwrap() as NodeId
    }
}

fn spawn_up(dir: &Path, ports: &Ports, options: &[&str]) -> Child {
    let mut up = lanternfall();
    up.args(["up", "--port", &ports.first.to_string(), "--dir"]).arg(dir).args(options);
    up.stdout(Stdio::null()).spawn().unwrap()
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.ids().into_iter().for_each(|id| eprintln!("--- node {id}\n{}", self.log(id)));
        }
        self.restarted.values_mut().for_each(|child| drop((child.kill(), child.wait())));
        if let Ok(None) = self.up.try_wait() {
            signal(self.up.id(), Signal::TERM);
            let _ = self.up.wait();
        }
    }
}
