//! Timeouts and not hangs, and a world that works again once it is healed.
//!
//! These hold on a busy machine too. How fast answers come is judged by `timed::outage`.

use super::{Fate, Findings, History};
use crate::cast::{BARTERER, COUNTER, REGISTER};
use crate::record::{Call, Entry, Route};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Micros, SECOND};

/// How long past its deadline an answer may come before it counts as a hang.
pub const GRACE: Micros = 3 * SECOND;

/// Each call ends by its deadline, unless it went by HTTP to a node that was itself paused.
pub fn no_hangs(history: &History, findings: &mut Findings) {
    let faults =
        history.entries.iter().filter_map(|entry| if let Entry::Fault(fault) = entry { Some(fault) } else { None });
    let faults: Vec<_> = faults.collect();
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
    for request in &history.requests {
        let Fate::Refused(code) = request.fate else { continue };
        let has_cause = match code {
            Code::Overloaded | Code::Refused => true,
            Code::Stale => request.calls[0].bound.is_some() || request.event() == "admit",
            Code::NotFound | Code::Exists => request.kind() == REGISTER,
            Code::Conflict => matches!(request.kind(), REGISTER | COUNTER),
            Code::Insufficient => request.kind() == BARTERER && matches!(request.op, Op::Transfer(_)),
            Code::ScriptError => request.event() == "spoil",
            _ => false,
        };
        claim!(findings, has_cause, "an error with no cause:{request}");
    }
}
