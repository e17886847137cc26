//! The checkers of the loads that a run has only if it asks for them.

use super::backups::backups;
use super::liveness::{TAKEOVER, faults, went_unserved};
use super::{Fate, Findings, History, Request};
use crate::cast::{ATTIC, SEEDLING, kind_of};
use crate::record::{Backup, Entry, Greed};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Micros};

/// The last time that the event was sent to the object at rest.
fn last_at_rest<'h>(history: &'h History, object: &str, event: &str) -> Option<&'h Request<'h>> {
    history.to(object).rev().find(|request| request.event() == event && request.sent >= history.rest)
}

/// A value is refused as invalid or too large, or it is kept to the byte. A restored world is judged in the same way.
pub fn values(history: &History, findings: &mut Findings) {
    for attic in history.objects().filter(|object| kind_of(object) == ATTIC) {
        let Some(keep) = history.to(attic).find(|request| request.event().starts_with("in_")) else { continue };
        let Op::Event { args: value, .. } = keep.op else { continue };
        let shown = last_at_rest(history, attic, "show").map(|show| show.fate);
        let holds = match (keep.fate, shown) {
            (Fate::Answered(_), Some(Fate::Answered(Reply::Result { result, .. }))) => result == value,
            (Fate::Unknown, Some(Fate::Answered(Reply::Result { result, .. }))) => result == value || result.is_nil(),
            (Fate::Refused(code), Some(Fate::Answered(Reply::Result { result, .. }))) => {
                result.is_nil() && matches!(code, Code::Invalid | Code::Limit | Code::Overloaded | Code::Refused)
            }
            _ => false,
        };
        claim!(findings, holds, "{attic} shows {:.300} after:{keep}", format!("{shown:?}"));
    }
}

/// A start succeeds once it can, and however often it was tried, its own change and its write or call applied once.
pub fn starts(history: &History, findings: &mut Findings) {
    for (seedling, state) in history.states_at_rest(SEEDLING) {
        let Some(plot) = history.at_rest(state["plot"].as_str().unwrap_or_default()) else { continue };
        let marks = plot.state.to_json()[seedling].as_u64().unwrap_or(0);
        let starts = state["starts"].as_u64().unwrap_or(0);
        claim!(findings, starts <= 1 && marks <= 1, "{seedling} left {marks} marks, and ends with {state}");
        let ping = last_at_rest(history, seedling, "ping").map(|ping| ping.fate);
        let has_started = matches!(ping, Some(Fate::Answered(_)));
        claim!(findings, has_started, "{seedling} answers {ping:?} at rest, with {state}");
        let is_upgraded = history
            .to(seedling)
            .any(|request| matches!((request.op, request.fate), (Op::SetScript { .. }, Fate::Answered(_))));
        if has_started && (state["starts_in"] == "_init" || is_upgraded) {
            // A write that timed out need not apply.
            let is_marked = marks > 0 || state["shape"] == "caught_write";
            claim!(findings, starts > 0 && is_marked, "{seedling} serves with {marks} marks, and {state}");
        }
    }
}

/// While no fault is felt, a greedy creator keeps no one else from being served, and no backup from being taken.
/// The operator can remove what it made.
pub fn fair_shares(history: &History, findings: &mut Findings) {
    let faults: Vec<_> = faults(history).filter(|fault| fault.kind != "calm").collect();
    for entry in history.entries {
        let Entry::Greed(Greed { name, began, ended, removal }) = entry else { continue };
        claim!(findings, removal.is_ok(), "the operator could not remove the objects of {name}: {removal:?}");
        let is_calm = |from: Micros, to: Micros| {
            (*began..*ended).contains(&from)
                && faults.iter().all(|fault| to < fault.began || fault.repaired + TAKEOVER < from)
        };
        for request in &history.requests {
            let call = request.first_call();
            if call.timeout_ms >= 2_000 && is_calm(call.sent, call.done) {
                claim!(findings, !went_unserved(request), "with no fault, beside {name}:{request}");
            }
        }
        for Backup { began, objects, .. } in backups(history).filter(|backup| is_calm(backup.began, backup.done)) {
            let failure = objects.as_ref().err();
            claim!(findings, failure.is_none(), "with no fault, beside {name}, the backup of {began} got {failure:?}");
        }
    }
}
