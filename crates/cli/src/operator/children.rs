//! Nodes and their switches under one parent. They end when it does, however it ends.

use crate::terminal::warn;
use anyhow::{Context, Result, bail};
use lanternfall_client::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

const FIRST_PROGRESS: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);
const RETIRING_TIME_MAX: Duration = Duration::from_secs(10);
/// The least time between two starts of a switch, so that one which cannot run does not spin.
const RESTART_INTERVAL: Duration = Duration::from_millis(500);
const LOG_LINES_SHOWN: usize = 40;
const SWITCH_PREFIX: &str = "switch-";
/// In the last line of a node that has started on a barred disk.
const BARRED: &str = "this folder's disk was declared lost";

/// What becomes of a switch that ends. A node always stays down.
#[derive(PartialEq)]
pub enum Switches {
    /// It keeps nothing, and its nodes are useless without it.
    Restart,
    StayDown,
}

/// A child goes by the name of its log.
enum News {
    Ready(String),
    Ended(String),
    Interrupt,
}

struct Process {
    child: Child,
    started: Instant,
    /// The command, if it is to be restarted.
    again: Option<Vec<String>>,
}

pub struct Children {
    running: BTreeMap<String, Process>,
    news: mpsc::Receiver<News>,
    reporter: mpsc::Sender<News>,
    logs: PathBuf,
}

impl Children {
    /// Runs each node's and machine's `command`, with its log under `dir`, and fills in its `pid`.
    pub fn start(cluster: &mut ClusterFile, dir: &Path, switches: Switches) -> Result<Children> {
        lanternfall_server::raise_open_files()?;
        let (reporter, news) = mpsc::channel();
        let (mut signals, interrupts) = (signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?, reporter.clone());
        thread::spawn(move || signals.forever().try_for_each(|_| interrupts.send(News::Interrupt)));
        let mut children = Children { running: BTreeMap::new(), news, reporter, logs: dir.join("logs") };
        fs::create_dir_all(&children.logs).with_context(|| format!("cannot make {}", children.logs.display()))?;

        for node in &mut cluster.nodes {
            let name = node.dir.file_name().unwrap_or_default().to_string_lossy();
            node.pid = children.spawn(&name, &node.command, false)?;
        }
        for machine in &mut cluster.machines {
            let (name, restarts) = (format!("{SWITCH_PREFIX}{}", machine.id), switches == Switches::Restart);
            machine.pid = match cluster.nodes.iter().find(|node| node.command == machine.command) {
                Some(alone) => alone.pid,
                None => children.spawn(&name, &machine.command, restarts)?,
            };
        }
        Ok(children)
    }

    fn spawn(&mut self, name: &str, words: &[String], restarts: bool) -> Result<u32> {
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::piped());
        command.envs(crate::memory::setting_for_copies());
        let log = File::options().create(true).append(true).open(self.log(name));
        let mut child =
            log.and_then(|log| command.stderr(log).spawn()).with_context(|| format!("cannot start {name}"))?;
        let (pid, output) = (child.id(), BufReader::new(child.stdout.take().expect("it was piped")));
        let again = restarts.then(|| words.to_vec());
        self.running.insert(name.into(), Process { child, started: Instant::now(), again });
        let (name, reporter) = (name.to_owned(), self.reporter.clone());
        thread::Builder::new().spawn(move || {
            for _ in output.lines().map_while(Result::ok).filter(|line| line == lanternfall_server::READY_LINE) {
                let _ = reporter.send(News::Ready(name.clone()));
            }
            reporter.send(News::Ended(name)).ok()
        })?;
        Ok(pid)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }

    /// Says how the child ended: as an error, with the last of its log, unless it stopped cleanly.
    fn reap(&mut self, name: &str) -> Result<String> {
        let status = self.running.remove(name).and_then(|mut ended| ended.child.wait().ok()).unwrap_or_default();
        let mut report = format!("{name} ended ({status}), and its log is {}", self.log(name).display());
        if status.code().is_some_and(|code| code != 0) {
            let log = String::from_utf8_lossy(&fs::read(self.log(name)).unwrap_or_default()).into_owned();
            let tail = log.lines().skip(log.lines().count().saturating_sub(LOG_LINES_SHOWN));
            report.extend(tail.flat_map(|line| ["\n  ", line]));
        }
        if status.success() { Ok(report) } else { bail!(report) }
    }

    /// The other nodes can start without one that has been drained, or whose disk has been declared lost.
    fn reap_early(&mut self, name: &str) -> Result<String> {
        let ended = self.reap(name);
        let has_other_nodes = self.running.keys().any(|other| !other.starts_with(SWITCH_PREFIX));
        ended.or_else(|failure| match failure.to_string().lines().last() {
            Some(last) if last.contains(BARRED) && has_other_nodes => Ok(format!("{name} is left out: {last}")),
            _ => Err(failure),
        })
    }

    /// Reports a child that had been ready, and starts it again if it is one of those.
    fn replace(&mut self, name: &str) {
        let again = self.running.get(name).and_then(|ended| Some((ended.again.clone()?, ended.started)));
        warn(self.reap(name).unwrap_or_else(|failure| failure.to_string()));
        let Some((words, started)) = again else { return };
        thread::sleep(RESTART_INTERVAL.saturating_sub(started.elapsed()));
        match self.spawn(name, &words, true) {
            Ok(pid) => warn(format_args!("{name} has been started again, as process {pid}")),
            Err(error) => warn(format_args!("{error:#}")),
        }
    }

    /// Returns false if interrupted first. If the nodes may be waiting for `found`, `file_to_found` is its cluster file.
    pub fn wait_until_ready(&mut self, file_to_found: Option<&Path>) -> Result<bool> {
        let mut report_at = Instant::now() + FIRST_PROGRESS;
        let mut starting: BTreeSet<_> = self.running.keys().cloned().collect();
        while !starting.is_empty() {
            match self.news.recv_timeout(report_at.saturating_duration_since(Instant::now())) {
                Ok(News::Ready(name)) => drop(starting.remove(&name)),
                Ok(News::Ended(name)) if !starting.contains(&name) && self.running[&name].again.is_some() => {
                    self.replace(&name)
                }
                Ok(News::Ended(name)) => {
                    warn(self.reap_early(&name)?);
                    starting.remove(&name);
                }
                Ok(News::Interrupt) => return Ok(false),
                Err(_) => {
                    warn(format_args!("Still waiting for {starting:?}. Their logs are in {}.", self.logs.display()));
                    if let Some(file) = file_to_found.map(Path::display) {
                        warn(format_args!(
                            "If every folder is empty, and is meant to be, run `lanternfall found --cluster {file}`."
                        ));
                    }
                    report_at = Instant::now() + PROGRESS_INTERVAL;
                }
            }
        }
        Ok(true)
    }

    pub fn is_running(&self, pid: u32) -> bool {
        self.running.values().any(|process| process.child.id() == pid)
    }

    pub fn wait_for_interrupt(&mut self) {
        loop {
            match self.news.recv() {
                Ok(News::Ended(name)) => self.replace(&name),
                Ok(News::Ready(_)) => {}
                Ok(News::Interrupt) | Err(_) => return,
            }
        }
    }

    /// Lets the nodes hand their shards to other hosts before they end. A switch waits for its nodes.
    pub fn retire(mut self) {
        for process in self.running.values() {
            let _ = kill_process(Pid::from_child(&process.child), Signal::TERM);
        }
        while !self.running.is_empty()
            && let Ok(news) = self.news.recv_timeout(RETIRING_TIME_MAX)
        {
            if let News::Ended(name) = news {
                let _ = self.reap(&name);
            }
        }
    }
}

/// Killing loses nothing, since all that was acknowledged is on disk.
impl Drop for Children {
    fn drop(&mut self) {
        self.running.values_mut().for_each(|process| drop(process.child.kill()));
        self.running.values_mut().for_each(|process| drop(process.child.wait()));
    }
}
