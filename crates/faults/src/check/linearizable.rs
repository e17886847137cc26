//! Each register's history is linearizable, versions included, by the Porcupine algorithm.
//!
//! The search is exponential in the number of writes with no known end. Every write has its own value, so one that
//! was seen is closed at the first sighting, and one that nobody saw is left out.

use super::history::list;
use super::reads::sightings;
use super::{Fate, Findings, History, Request};
use crate::cast::{OBSERVER, REGISTER, kind_of};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Map, Micros, Name};
use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};
use std::collections::BTreeMap;
use std::time::Duration;

const SEARCH_TIME: Duration = Duration::from_secs(120);
const NEVER: Micros = i64::MAX as Micros;

#[derive(Clone, Debug)]
enum Action {
    Read { value: u64, version: u64 },
    Missing,
    Exists,
    Conflict { if_version: u64 },
    Write { value: u64, version: Option<u64>, was: Option<u64>, if_version: Option<u64> },
    Create { value: u64, version: Option<u64> },
    Delete,
}

#[derive(Clone, Debug)]
struct Step {
    action: Action,
    sent: Micros,
    /// `NEVER` if it may not have happened.
    done: Micros,
    token: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    value: Option<u64>,
    version: u64,
    /// A write that did not report its version has raised it above `version`.
    raised: bool,
}

impl State {
    fn may_be_at(&self, version: u64) -> bool {
        if self.raised { version > self.version } else { version == self.version }
    }

    fn changed(&self, value: Option<u64>, version: Option<u64>) -> Option<State> {
        let state = State { value, version: version.unwrap_or(self.version), raised: version.is_none() };
        version.is_none_or(|version| version > self.version).then_some(state)
    }

    fn after(&self, action: &Action) -> Option<State> {
        match (action, self.value) {
            (&Action::Read { value, version }, Some(held)) if value == held && self.may_be_at(version) => {
                Some(State { version, raised: false, ..*self })
            }
            (Action::Missing, None) | (Action::Exists, Some(_)) => Some(*self),
            (&Action::Conflict { if_version }, Some(_)) if self.raised || self.version != if_version => Some(*self),
            (&Action::Write { value, version, was, if_version }, Some(held))
                if was.is_none_or(|was| was == held) && if_version.is_none_or(|wanted| self.may_be_at(wanted)) =>
            {
                self.changed(Some(value), version)
            }
            (&Action::Create { value, version }, None) => self.changed(Some(value), version),
            (Action::Delete, Some(_)) => self.changed(None, None),
            _ => None,
        }
    }
}

#[derive(Clone)]
struct Register;

impl Model for Register {
    type State = State;
    type Op = Step;
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, step: &Step) -> (bool, State) {
        state.after(&step.action).map_or((step.done == NEVER, *state), |next| (true, next))
    }
}

/// What a request sent to the register itself did. The flag says whether it surely did.
fn direct(request: &Request) -> Option<(Action, bool)> {
    let (value, sure) = (request.token, request.fate != Fate::Unknown);
    let version = match request.fate {
        Fate::Answered(Reply::Version(version) | Reply::Result { version, .. }) => Some(*version),
        _ => None,
    };
    let action = match (request.op, request.fate) {
        _ if request.calls[0].bound.is_some() => return None,
        (_, Fate::Refused(Code::NotFound)) => Action::Missing,
        (_, Fate::Refused(Code::Exists)) => Action::Exists,
        (Op::Write(write), Fate::Refused(Code::Conflict)) => Action::Conflict { if_version: write.if_version? },
        (_, Fate::Refused(_)) => return None,
        (_, Fate::Answered(Reply::Object(view))) => {
            Action::Read { value: view.state.to_json()["value"].as_u64().unwrap_or(0), version: view.version }
        }
        (Op::Write(write), _) => Action::Write { value, version, was: None, if_version: write.if_version },
        (Op::Create(_), _) => Action::Create { value, version },
        (Op::Delete, _) => Action::Delete,
        _ if request.event() == "swap" => {
            Action::Write { value, version, was: request.result().as_u64(), if_version: None }
        }
        _ => Action::Read { value: request.result().as_u64().unwrap_or(0), version: version? },
    };
    Some((action, sure))
}

/// What an observer's script did to registers.
fn by_script(request: &Request) -> Vec<(Name, Action, bool)> {
    let (args, result) = (request.args(), request.result());
    let mut actions = Vec::new();
    let peer = Name::new(args["peer"].as_str().unwrap_or_default());
    if matches!(request.event(), "write" | "call")
        && !matches!(request.fate, Fate::Refused(Code::Overloaded | Code::Refused))
    {
        let (version, was) = (result["wrote"].as_u64(), result["was"].as_u64());
        let write = Action::Write { value: request.token, version, was, if_version: None };
        match result["failed"].as_str() {
            Some("not_found") => actions.push((peer.clone(), Action::Missing, true)),
            Some("overloaded" | "refused") => {}
            _ => actions.push((peer.clone(), write, version.or(was).is_some())),
        }
    }
    if args["bound"].is_null() && args["how"] != "read_all" && result["look_failed"] == "not_found" {
        actions.push((peer, Action::Missing, true));
    }
    for view in list(&result["saw"]).iter().filter(|view| view["bound"].is_null()) {
        if let (Some(id), Some(value), Some(version)) =
            (view["id"].as_str(), view["value"].as_u64(), view["version"].as_u64())
        {
            actions.push((id.into(), Action::Read { value, version }, true));
        }
    }
    actions
}

/// When each value was first seen. Replica reads count: they take no place in the order, but they prove that a write
/// happened, and a client may go on to use its version as a condition.
fn first_sightings(history: &History, steps: &BTreeMap<Name, Vec<Step>>) -> Map<u64, Micros> {
    let read = sightings(history).into_iter().filter_map(|seen| Some((seen.value?, seen.request.done)));
    let used = steps.values().flatten().filter_map(|step| match step.action {
        Action::Read { value, .. } | Action::Write { was: Some(value), .. } => Some((value, step.done)),
        _ => None,
    });
    let mut first_seen: Map<u64, Micros> = Map::default();
    for (value, done) in read.chain(used) {
        first_seen.entry(value).and_modify(|at| *at = done.min(*at)).or_insert(done);
    }
    first_seen
}

fn close_open_writes(steps: &mut Vec<Step>, first_seen: &Map<u64, Micros>) {
    let mut first_unseen = NEVER;
    steps.retain_mut(|step| {
        let (Action::Write { value, .. }, NEVER) = (&step.action, step.done) else { return true };
        match first_seen.get(value) {
            Some(seen) => step.done = step.sent.max(*seen),
            None => first_unseen = first_unseen.min(step.sent),
        }
        step.done != NEVER
    });
    // A write that was left out may be what a later condition tripped over.
    steps.retain(|step| !matches!(step.action, Action::Conflict { .. }) || step.done < first_unseen);
}

fn search(steps: &[Step]) -> CheckResult {
    let operation = |step: &Step| Operation::<Register> {
        client_id: None,
        call_time: step.sent as i64,
        return_time: step.done as i64,
        op: step.clone(),
        metadata: None,
    };
    check_operations_timeout(&steps.iter().map(operation).collect::<Vec<_>>(), SEARCH_TIME)
}

/// The first step whose answer leaves no linearization.
fn culprit(steps: &mut [Step]) -> &Step {
    steps.sort_by_key(|step| step.done);
    let fits = |last: &Step| {
        let begun = steps.iter().filter(|step| step.sent <= last.done);
        let open = |step: &Step| Step { done: if step.done > last.done { NEVER } else { step.done }, ..step.clone() };
        search(&begun.map(open).collect::<Vec<_>>()) != CheckResult::Illegal
    };
    &steps[steps.partition_point(fits).min(steps.len() - 1)]
}

pub fn registers(history: &History, findings: &mut Findings) {
    let mut registers = BTreeMap::<Name, Vec<Step>>::new();
    for request in &history.requests {
        let actions = match request.kind() {
            REGISTER => Vec::from_iter(direct(request).map(|(action, sure)| (request.object.clone(), action, sure))),
            OBSERVER => by_script(request),
            _ => continue,
        };
        for (id, action, sure) in actions.into_iter().filter(|(id, ..)| kind_of(id) == REGISTER) {
            let done = if sure { request.done } else { NEVER };
            registers.entry(id).or_default().push(Step { action, sent: request.sent, done, token: request.token });
        }
    }
    let first_seen = first_sightings(history, &registers);
    for (id, mut steps) in registers {
        close_open_writes(&mut steps, &first_seen);
        findings.claims += steps.len() as u64;
        match search(&steps) {
            CheckResult::Ok => {}
            CheckResult::Unknown => findings.violations.push(format!("{id}: the search ran out of time")),
            CheckResult::Illegal => {
                let step = culprit(&mut steps);
                let request = history.request(step.token).expect("steps come from requests");
                findings.violations.push(format!("{id} has no order that explains {:?}:{request}", step.action));
            }
        }
    }
}
