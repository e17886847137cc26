//! Timeouts and not hangs, and a world that works again once it is healed.
//!
//! These hold on a busy machine too, but for `carries_on`, which only faults that last put to the test. How fast
//! answers come is judged by `timed::outage`.

use super::goods::version_without_sword;
use super::{Fate, Findings, History, Request, is_final};
use crate::cast::{ATTIC, BARTERER, COUNTER, FURNACE, MARKET, REGISTER, SEEDLING, kind_of};
use crate::record::{Call, Entry, Fault, Route};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Micros, SECOND};

/// How long past its deadline an answer may come before it counts as a hang.
pub const GRACE: Micros = 3 * SECOND;
/// How long after a node's failure the others must be doing all of its work.
pub const TAKEOVER: Micros = 3 * SECOND;
const SINGLE_FAILURES: [&str; 7] =
    ["kill", "pause", "isolate", "kill-switch", "pause-switch", "kill-machine", "pause-machine"];

pub fn faults<'h>(history: &History<'h>) -> impl Iterator<Item = &'h Fault> {
    history.entries.iter().filter_map(|entry| if let Entry::Fault(fault) = entry { Some(fault) } else { None })
}

/// Each call ends by its deadline, unless it went by HTTP to a node that was itself paused.
pub fn no_hangs(history: &History, findings: &mut Findings) {
    let faults: Vec<_> = faults(history).collect();
    let excused = |call: &Call| {
        let Route::Http { node } = call.route else { return false };
        let mut meanwhile = faults.iter().filter(|fault| fault.began <= call.done && call.sent <= fault.repaired);
        meanwhile.any(|fault| fault.paused.contains(&node))
    };
    for call in history.requests.iter().flat_map(|request| &request.calls) {
        let in_time = call.done - call.sent < Micros::from(call.timeout_ms) * MS + GRACE;
        claim!(findings, in_time || excused(call), "a call hung: {call}");
    }
}

/// Whether the request, or a call that its script made with ordinary limits, could not be served in time.
pub fn went_unserved(request: &Request) -> bool {
    let (call, args, result) = (request.first_call(), request.args(), request.result());
    let is_unserved = |code: Option<&str>| matches!(code, Some("timeout" | "refused" | "stale" | "overloaded"));
    let is_ordinary = |bound_ms: Option<u64>| bound_ms.is_none_or(|bound_ms| bound_ms >= 250);
    match &call.outcome {
        // Its start is made to fail with `timeout`.
        _ if request.kind() == SEEDLING && request.event() == "ping" => false,
        Some(Err(error)) if lanternfall_serial::is_raised_by_script(error) && request.kind() == MARKET => false,
        Some(Err(error)) if error.code == Code::Stale => is_ordinary(call.bound.map(|bound| bound.max_age_ms.into())),
        Some(Err(error)) if error.code == Code::Partial => true,
        Some(outcome) if is_final(outcome) => {
            is_unserved(result["failed"].as_str())
                || is_unserved(result["look_failed"].as_str()) && is_ordinary(args["bound"].as_u64())
                || is_unserved(result.as_str()) && args["timeout_ms"].as_u64() >= Some(2_000) && args["kind"] != "read"
        }
        _ => true,
    }
}

/// While one node, switch or machine stays dead, paused or cut off, the others serve everything. A fault that heals soon cannot show
/// this, because the node comes back and passes on what was waiting for it.
pub fn carries_on(history: &History, findings: &mut Findings) {
    if history.objects().any(|object| kind_of(object) == FURNACE) {
        return;
    }
    for fault in faults(history).filter(|fault| SINGLE_FAILURES.contains(&fault.kind.as_str())) {
        for request in history.requests.iter().filter(|request| request.sent > fault.began + TAKEOVER) {
            let call = request.first_call();
            let avoids_it = !matches!(call.route, Route::Http { node } if fault.nodes.contains(&node));
            if call.done < fault.healed && avoids_it && call.timeout_ms >= 2_000 {
                let (kind, nodes, began) = (&fault.kind, &fault.nodes, fault.began);
                claim!(findings, !went_unserved(request), "long after the {kind} of {nodes:?} at {began}:{request}");
            }
        }
    }
}

/// The code with which a handler failed after its effect.
fn cause_of_partial(call: &&Call) -> Option<Code> {
    let error = call.outcome.as_ref()?.as_ref().err()?;
    let is_cause = |code: &Code| error.message.starts_with(code.because("").after_effect().message.as_str());
    [Code::Overloaded, Code::Refused, Code::Stale].into_iter().find(is_cause)
}

/// No node died or stayed unready, every object can be read at rest with its items, and no request met an error that
/// the load gives no cause for.
pub fn progress(history: &History, findings: &mut Findings) {
    for entry in history.entries {
        if let Entry::NodeFailed { at, node, why } = entry {
            claim!(findings, false, "at {at}, node {node} {why}");
        }
    }
    for object in history.objects() {
        claim!(findings, history.at_rest(object).is_some(), "{object} could not be read at rest");
    }
    // These have checkers of their own, which know the errors that they may get.
    for request in history.requests.iter().filter(|request| !matches!(request.kind(), MARKET | ATTIC | SEEDLING)) {
        let Fate::Refused(code) = request.fate else { continue };
        let is_burn = matches!(request.op, Op::Supply(supply) if !supply.burn.is_empty());
        // A `partial` needs the cause that its error would have needed with no effect before it.
        let is_partial = code == Code::Partial && matches!(request.op, Op::Event { .. });
        let has_cause = match request.calls.iter().find_map(cause_of_partial).filter(|_| is_partial).unwrap_or(code) {
            Code::Overloaded | Code::Refused => true,
            Code::Stale => request.calls[0].bound.is_some() || request.event() == "admit",
            Code::NotFound | Code::Exists => request.kind() == REGISTER,
            // A burn is refused while trades have reserved its items.
            Code::Conflict => matches!(request.kind(), REGISTER | COUNTER) || is_burn,
            Code::Insufficient if version_without_sword(history, request).is_some() => true,
            Code::Insufficient => request.kind() == BARTERER && (is_burn || matches!(request.op, Op::Transfer(_))),
            Code::ScriptError => request.event() == "spoil",
            _ => false,
        };
        claim!(findings, has_cause, "an error with no cause:{request}");
    }
}
