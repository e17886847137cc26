//! Node processes under one parent. They end when it does, however it ends, and it restarts none.

use anyhow::{Context, Result, bail};
use lanternfall_client::ClusterNode;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::{thread, time::Duration};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);
const RETIRING_TIME_MAX: Duration = Duration::from_secs(10);
const LOG_LINES_SHOWN: usize = 40;

/// A node goes by the name of its folder.
enum News {
    Ready(String),
    Ended(String),
    Interrupt,
}

pub struct Children {
    running: BTreeMap<String, Child>,
    news: mpsc::Receiver<News>,
    logs: PathBuf,
}

impl Children {
    /// Runs each node's `command`, with its log under `dir`, and fills in its `pid`.
    pub fn start(nodes: &mut [ClusterNode], dir: &Path) -> Result<Children> {
        let open_files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files })?;
        let (reporter, news) = mpsc::channel();
        let mut children = Children { running: BTreeMap::new(), news, logs: dir.join("logs") };
        fs::create_dir_all(&children.logs).with_context(|| format!("cannot make {}", children.logs.display()))?;

        let (mut signals, interrupts) = (signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?, reporter.clone());
        thread::spawn(move || signals.forever().try_for_each(|_| interrupts.send(News::Interrupt)));
        for node in nodes {
            let name = node.dir.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let child = children.spawn(name.clone(), &node.command, reporter.clone());
            let child = child.with_context(|| format!("cannot start {name}"))?;
            node.pid = child.id();
            children.running.insert(name, child);
        }
        Ok(children)
    }

    fn spawn(&self, name: String, words: &[String], reporter: mpsc::Sender<News>) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log(&name))?;
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        let mut child = command.spawn()?;
        let output = BufReader::new(child.stdout.take().expect("it was piped"));
        thread::Builder::new().spawn(move || {
            for _ in output.lines().map_while(Result::ok).filter(|line| line == lanternfall_server::READY_LINE) {
                let _ = reporter.send(News::Ready(name.clone()));
            }
            reporter.send(News::Ended(name)).ok()
        })?;
        Ok(child)
    }

    fn log(&self, node: &str) -> PathBuf {
        self.logs.join(format!("{node}.log"))
    }

    /// Says how the node ended: as an error, with the last of its log, unless it stopped cleanly.
    fn reap(&mut self, node: &str) -> Result<String> {
        let status = self.running.remove(node).and_then(|mut child| child.wait().ok()).unwrap_or_default();
        let mut report = format!("{node} ended ({status}), and its log is {}", self.log(node).display());
        if status.code().is_some_and(|code| code != 0) {
            let log = String::from_utf8_lossy(&fs::read(self.log(node)).unwrap_or_default()).into_owned();
            let tail = log.lines().skip(log.lines().count().saturating_sub(LOG_LINES_SHOWN));
            report.extend(tail.flat_map(|line| ["\n  ", line]));
        }
        if status.success() { Ok(report) } else { bail!(report) }
    }

    /// Returns false if interrupted first.
    pub fn wait_until_ready(&mut self) -> Result<bool> {
        let mut starting: BTreeSet<_> = self.running.keys().cloned().collect();
        while !starting.is_empty() {
            match self.news.recv_timeout(PROGRESS_INTERVAL) {
                Ok(News::Ready(node)) => drop(starting.remove(&node)),
                Ok(News::Ended(node)) => {
                    // As one that has been drained does.
                    eprintln!("{}", self.reap(&node)?);
                    starting.remove(&node);
                }
                Ok(News::Interrupt) => return Ok(false),
                Err(_) => eprintln!("Still waiting for {starting:?}. Their logs are in {}.", self.logs.display()),
            }
        }
        Ok(true)
    }

    pub fn is_running(&self, pid: u32) -> bool {
        self.running.values().any(|child| child.id() == pid)
    }

    pub fn wait_for_interrupt(&mut self) {
        while let Ok(News::Ended(node)) = self.news.recv() {
            eprintln!("{}", self.reap(&node).unwrap_or_else(|failure| failure.to_string()));
        }
    }

    /// Lets the nodes hand their shards to other hosts before they end.
    pub fn retire(mut self) {
        for child in self.running.values() {
            let _ = kill_process(Pid::from_child(child), Signal::TERM);
        }
        while !self.running.is_empty()
            && let Ok(news) = self.news.recv_timeout(RETIRING_TIME_MAX)
        {
            if let News::Ended(node) = news {
                let _ = self.reap(&node);
            }
        }
    }
}

/// Killing loses nothing, since all that was acknowledged is on disk.
impl Drop for Children {
    fn drop(&mut self) {
        self.running.values_mut().for_each(|child| drop(child.kill()));
        self.running.values_mut().for_each(|child| drop(child.wait()));
    }
}
