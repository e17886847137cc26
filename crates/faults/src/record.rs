//! Everything that a run's clients sent and got, and what was done to the cluster meanwhile.
//!
//! All times come from one machine's monotonic clock. A call's `sent` is read before it leaves and its `done` after
//! the answer arrives, so a slow harness can only widen an interval, which never makes a checker accuse wrongly.

use anyhow::{Context, Result, ensure};
use lanternfall_model::protocol::{Op, Outcome};
use lanternfall_model::{Items, Micros, Name, NodeId, Packed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

const FORMAT: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Format(u32),
    Call(Call),
    /// A follower of the object was shown this version.
    View {
        follower: u64,
        at: Micros,
        object: Name,
        version: u64,
        state: Option<Packed>,
    },
    Emit {
        follower: u64,
        at: Micros,
        object: Name,
        data: Packed,
    },
    /// The follower was told that it may have lost emits.
    Missed {
        follower: u64,
    },
    /// A follower that the client library keeps going through failovers, so it must end on the newest version.
    Following {
        follower: u64,
        object: Name,
    },
    Fault(Fault),
    Backup(Backup),
    /// The run goes on in a world that was restored from a backup.
    Restored {
        /// The swords that some request names, and that the backup's file does not.
        unsaved_swords: Vec<String>,
        /// Each object's version in the file.
        versions: BTreeMap<Name, u64>,
    },
    /// `restore` refused a file that `backup` had written.
    Unrestorable {
        why: String,
    },
    Greed(Greed),
    /// A node's process ended though nobody had killed it, or never became ready.
    NodeFailed {
        at: Micros,
        node: NodeId,
        why: String,
    },
    /// These requests' handlers were seen suspended, waiting on a paused node, just before their owner was killed.
    Ambushed {
        at: Micros,
        requests: Vec<u64>,
    },
    /// How many bundles the switches had passed on for others when the faults ended, each since its last start.
    Forwarded {
        count: u64,
    },
    /// The faults are healed and the load has stopped. Later reads show the world at rest.
    Rest {
        at: Micros,
    },
}

/// One sending of a request. A keyed request may have several.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Rises in order of sending. A request that leaves a mark in the world uses this number as the mark.
    pub request: u64,
    pub route: Route,
    pub object: Name,
    pub op: Op,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keyed: bool,
    /// Makes a `Get` read a replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bound: Option<Bound>,
    pub timeout_ms: u32,
    pub sent: Micros,
    pub done: Micros,
    /// `None` if the HTTP connection failed, or the harness gave up on it.
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    Library { client: usize },
    Http { node: NodeId },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bound {
    pub max_age_ms: u32,
    pub min_version: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fault {
    pub kind: String,
    pub nodes: Vec<NodeId>,
    /// The nodes that were paused, and so could not even answer `timeout`.
    pub paused: Vec<NodeId>,
    /// Whether an object of the first node was seen to get another owner.
    pub failed_over: bool,
    pub began: Micros,
    /// When the harness started to undo it.
    pub healed: Micros,
    /// When every node was ready again.
    pub repaired: Micros,
    /// Who owned the probes' objects just before, in a timed run.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub owners: BTreeMap<Name, NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    pub began: Micros,
    pub done: Micros,
    /// Each of the run's objects with its version and items, or why the command failed.
    pub objects: Result<Vec<(Name, u64, Items)>, String>,
}

/// A creator took all that it could of something, until the load stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greed {
    pub name: String,
    pub began: Micros,
    pub ended: Micros,
    /// Why the operator could not then delete one of its objects.
    pub removal: Result<(), String>,
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = serde_json::to_string(self).map_err(|_| fmt::Error)?;
        write!(f, "{line:.700}")
    }
}

pub struct Recorder {
    start: Instant,
    entries: Mutex<Vec<Entry>>,
}

impl Default for Recorder {
    fn default() -> Recorder {
        Recorder { start: Instant::now(), entries: Mutex::new(vec![Entry::Format(FORMAT)]) }
    }
}

impl Recorder {
    /// Another record on the same clock.
    pub fn with_entries(&self, entries: Vec<Entry>) -> Recorder {
        Recorder { start: self.start, entries: Mutex::new(entries) }
    }

    pub fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    pub fn push(&self, entry: Entry) {
        self.entries().push(entry);
    }

    pub fn entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.entries.lock().expect("nothing panics while it holds the record")
    }
}

/// Writes JSON Lines.
pub fn save(entries: &[Entry], path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path).with_context(|| format!("creating {}", path.display()))?);
    for entry in entries {
        serde_json::to_writer(&mut file, entry)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}

pub fn load(path: &Path) -> Result<Vec<Entry>> {
    let file = BufReader::new(File::open(path).with_context(|| format!("opening {}", path.display()))?);
    let mut entries = Vec::new();
    for (index, line) in file.lines().enumerate() {
        let line = line?;
        let line = line.trim_start_matches('\u{feff}').trim();
        if !line.is_empty() {
            entries.push(serde_json::from_str(line).with_context(|| format!("{}:{}", path.display(), index + 1))?);
        }
    }
    ensure!(
        matches!(entries.first(), Some(Entry::Format(FORMAT))),
        "{} is no record of format {FORMAT}",
        path.display()
    );
    Ok(entries)
}
