//! The questions and answers of `top` and `trace`. Both travel as JSON.

use crate::{Code, Error, Name, NodeId, limits};
use serde::{Deserialize, Serialize};

/// How far back `top` can look.
pub const TOP_SECONDS: u32 = 60;
/// An event that takes this long, apart from its sleeps, is slow.
pub const SLOW_MS: u64 = 100;
pub const TRACES_PER_NODE: usize = 1_000;
pub const TRACES_PER_ANSWER: u32 = 100;
const DEFAULT_LIMIT: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum By {
    Creator,
    Object,
    /// Objects, by how long requests have waited in their queues.
    Queue,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default)]
pub struct TopQuery {
    pub by: By,
    pub creator: Option<Name>,
    pub seconds: u32,
    pub limit: u32,
}

impl Default for TopQuery {
    fn default() -> TopQuery {
        TopQuery { by: By::Object, creator: None, seconds: TOP_SECONDS, limit: DEFAULT_LIMIT }
    }
}

/// What a creator or an object has cost. On a busy node the figures are estimates from a sample.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TopRow {
    pub creator: Name,
    /// `None` in a ranking of creators.
    pub object: Option<Name>,
    /// On all servers, for handlers, messages and logging.
    pub cpu_ms: f64,
    /// The part of that which ran Luau.
    pub script_ms: f64,
    /// Requests, and handlers' later turns.
    pub turns: u64,
    pub messages: u64,
    pub logged_bytes: u64,
    /// How long all requests together have waited for the object's other handlers.
    #[serde(default)]
    pub queued_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Top {
    /// The costliest first.
    pub rows: Vec<TopRow>,
    pub seconds: u32,
    /// Of all that the question covers, also past its limit.
    pub total_cpu_ms: f64,
    pub unreachable: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default)]
pub struct TraceQuery {
    pub creator: Option<Name>,
    pub object: Option<Name>,
    pub script: Option<Name>,
    pub handler: Option<Name>,
    pub avatar: Option<Name>,
    /// True for only those that failed, and false for only those that did not.
    pub failed: Option<bool>,
    pub until_ms: Option<u64>,
    pub limit: u32,
}

impl Default for TraceQuery {
    fn default() -> TraceQuery {
        let [creator, object, script, handler, avatar] = [const { None }; 5];
        TraceQuery { creator, object, script, handler, avatar, failed: None, until_ms: None, limit: DEFAULT_LIMIT }
    }
}

/// One event that failed or was slow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    pub node: NodeId,
    /// When it ended.
    pub unix_ms: u64,
    pub creator: Name,
    pub script: Name,
    pub object: Name,
    pub handler: Name,
    pub avatar: Option<Name>,
    /// The object that sent or called it.
    pub sender: Option<Name>,
    pub args: serde_json::Value,
    pub args_omitted: Option<Omission>,
    pub error: Option<Error>,
    /// From its arrival at the owner to its handler's end.
    pub took_ms: f64,
    pub script_ms: f64,
    /// Innermost first, as `door:12 in touch`. It is of the failure, or else of a long wait, and may be empty.
    pub stack: Vec<String>,
    /// In the order in which they began.
    pub waits: Vec<TimedWait>,
    /// How many shorter waits there were besides.
    pub waits_omitted: u32,
    /// It began under an earlier owner, and the times count from the takeover.
    pub inherited: bool,
    /// How many of the handler's events on this node got no trace before this one, because they came too fast.
    pub skipped: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traces {
    /// The newest first.
    pub traces: Vec<Trace>,
    pub unreachable: Vec<NodeId>,
}

/// Why a trace has no arguments.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Omission {
    Large,
    /// They are another creator's.
    Private,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedWait {
    pub kind: WaitKind,
    /// An object, or a lock's name.
    pub target: Option<Name>,
    /// The handler that was called there, or the rival that was in the way.
    pub handler: Option<Name>,
    /// How many more objects the same read or trade has named.
    pub other_targets: u32,
    /// Since the event's arrival.
    pub start_ms: f64,
    pub took_ms: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    /// For its first turn.
    Queue,
    Read,
    Write,
    Call,
    Trade,
    Lock,
    Sleep,
    /// For other handlers to let go of its object.
    Rivals,
    /// For its sender's earlier requests.
    Order,
    /// For its object's new code.
    Upgrade,
    /// For room in its shard.
    Memory,
    /// For its next try after an outage.
    Retry,
}

/// What a client of the binary protocol can ask a node's gateway.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Diagnosis {
    Top(TopQuery),
    Traces(TraceQuery),
}

fn check_count(what: &str, count: u32, most: u32) -> Result<(), Error> {
    match count {
        0 => Err(Code::Invalid.because(format!("{what} must be at least 1"))),
        _ if count > most => Err(Code::Limit.because(format!("{what} can be at most {most}"))),
        _ => Ok(()),
    }
}

impl TopQuery {
    pub fn check(&self) -> Result<(), Error> {
        self.creator.iter().try_for_each(|creator| crate::check_name("creator", creator))?;
        check_count("seconds", self.seconds, TOP_SECONDS)?;
        check_count("limit", self.limit, limits::LIST_PAGE as u32)
    }
}

impl TraceQuery {
    pub fn check(&self) -> Result<(), Error> {
        for (what, name) in [("creator", &self.creator), ("script", &self.script), ("handler", &self.handler)] {
            name.iter().try_for_each(|name| crate::check_name(what, name))?;
        }
        self.object.iter().chain(&self.avatar).try_for_each(|id| crate::check_id(id))?;
        check_count("limit", self.limit, TRACES_PER_ANSWER)
    }

    pub fn matches(&self, trace: &Trace) -> bool {
        let fits = |wanted: &Option<Name>, name: &Name| wanted.as_ref().is_none_or(|wanted| wanted == name);
        fits(&self.creator, &trace.creator)
            && fits(&self.object, &trace.object)
            && fits(&self.script, &trace.script)
            && fits(&self.handler, &trace.handler)
            && (self.avatar.is_none() || self.avatar == trace.avatar)
            && self.failed.is_none_or(|failed| failed == trace.error.is_some())
            && self.until_ms.is_none_or(|until_ms| trace.unix_ms <= until_ms)
    }
}
