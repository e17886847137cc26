//! What scripts were promised: handlers finish, no update is lost, and timers and watches survive.

use super::history::list;
use super::{Fate, Findings, History};
use crate::cast::{ALARM, COUNTER, DEPOT, ERRAND, NURSERY, WATCHER, partner};
use crate::record::Entry;
use lanternfall_model::{Code, MS, Micros, Set};
use std::collections::BTreeMap;

/// A span that a node may measure as `ms`, if its clock runs 1% fast and counts whole milliseconds.
fn at_least(ms: u64) -> Micros {
    (ms * MS * 99 / 100).saturating_sub(MS)
}

/// A handler that began has ended once, with the same code and inputs, and its call had its effect once.
pub fn finish_once(history: &History, findings: &mut Findings) {
    for (errand, state) in history.states_at_rest(ERRAND) {
        let Some(depot) = history.at_rest(&partner(errand, DEPOT)) else { continue };
        let (marks, mut trades) = (depot.state.to_json(), 0);
        for request in history.to(errand).filter(|request| request.event() == "run") {
            let (token, args) = (request.token, request.args());
            let (began, ended) = (list(&state[format!("began{token}")]), list(&state[format!("ended{token}")]));
            let runs = match request.fate {
                Fate::Answered(_) => 1..=1,
                Fate::Refused(_) => 0..=0,
                Fate::Unknown => 0..=1,
            };
            let once = runs.contains(&began.len()) && ended.iter().map(|end| &end["stamp"]).eq(began);
            claim!(findings, once, "a handler began {began:?} and ended {ended:?}:{request}");
            let how = ended.first().and_then(|end| end["how"].as_str()).unwrap_or("refused");
            let told = request.result().as_str().is_none_or(|told| told == how);
            let expected = matches!(how, "ok" | "timeout" | "stale" | "refused" | "overloaded");
            claim!(findings, told && expected, "a handler's call ended in {how}:{request}");
            let leaves_mark = matches!(args["kind"].as_str(), Some("write" | "keyed_write" | "call" | "all"));
            let marked = marks[format!("marked{token}")].as_u64().unwrap_or(0);
            let allowed = match how {
                "ok" if leaves_mark => 1..=1,
                "timeout" if leaves_mark => 0..=1,
                _ => 0..=0,
            };
            claim!(findings, allowed.contains(&marked), "a call ended in {how} and applied {marked} times:{request}");
            trades += u64::from(args["kind"] == "trade" && how == "ok");
        }
        let parcels = depot.items.count(b"parcel");
        claim!(findings, parcels == trades, "{errand} made {trades} trades, and its depot has {parcels} parcels");
        let (overlap, holder) = (&state["overlap"], &state["holder"]);
        claim!(
            findings,
            overlap.is_null() && holder.is_null(),
            "{errand}'s lock was shared or kept: {overlap} {holder}"
        );
    }
}

/// Each acknowledged increment has its own number and is in the count. Under a lock none conflicts.
pub fn no_lost_update(history: &History, findings: &mut Findings) {
    for (counter, state) in history.states_at_rest(COUNTER) {
        let (mut numbers, mut unknown) = (Set::default(), 0);
        for request in history.to(counter).filter(|request| request.event() == "add") {
            match request.fate {
                Fate::Answered(_) => claim!(findings, numbers.insert(request.result()), "an update was lost:{request}"),
                Fate::Unknown => unknown += 1,
                Fate::Refused(code) => {
                    let excused =
                        code != Code::Conflict || (state["locks"] != true && request.args()["effect_first"] == true);
                    claim!(findings, excused, "a handler that was locked or could restart got a conflict:{request}");
                }
            }
        }
        let (count, known) = (state["count"].as_u64().unwrap_or(0), numbers.len() as u64);
        let holds = (known..=known + unknown).contains(&count);
        claim!(findings, holds, "{counter} ends at {count}, after {known} increments and {unknown} unknown");
    }
}

/// Each spawn made one object, whose `_init` ran once, and whose last send outlived it.
pub fn spawns(history: &History, findings: &mut Findings) {
    for (nursery, state) in history.states_at_rest(NURSERY) {
        let asked = || history.to(nursery).filter(|request| request.event() == "breed");
        let known = asked().filter(|request| matches!(request.fate, Fate::Answered(_))).count() as u64;
        let unknown = asked().filter(|request| request.fate == Fate::Unknown).count() as u64;
        let bred = state["bred"].as_u64().unwrap_or(0);
        let holds = (known..=known + unknown).contains(&bred) && state["hatched"] == bred && state["left"] == bred;
        claim!(findings, holds, "{nursery} ends with {state}, after {known} spawns and {unknown} unknown");
    }
}

/// Each timer rang once and not early. A repeating one still ticks at rest, and never more often than its period.
pub fn timers(history: &History, findings: &mut Findings) {
    for (alarm, state) in history.states_at_rest(ALARM) {
        let settled = state["sets"] == state["rings"] && state["armed"].is_null() && state["stray"].is_null();
        claim!(findings, settled, "{alarm} ends with a timer lost or doubled: {state}");
        let sets: BTreeMap<_, _> =
            history.to(alarm).filter_map(|request| Some((request.result().as_u64()?, request))).collect();
        for (number, request) in &sets {
            if let Some(next) = sets.get(&(number + 1)) {
                let due = request.sent + at_least(request.args()["delay_ms"].as_u64().unwrap_or(0));
                claim!(findings, next.done >= due, "a timer rang before {due}:{request}{next}");
            }
        }
        let reads = history
            .reads_at_rest(alarm)
            .filter_map(|read| Some((read.view()?.state.to_json()["ticks"].as_u64()?, read.done)));
        let reads: Vec<_> = reads.collect();
        let (Some(&(ticks, at)), Some(&(earlier_ticks, _))) = (reads.first(), reads.last()) else { continue };
        claim!(findings, ticks > earlier_ticks, "{alarm} has stopped at {ticks} ticks");
        let age = at - history.to(alarm).next().map_or(0, |created| created.sent);
        let period = at_least(state["period_ms"].as_u64().unwrap_or(0));
        claim!(findings, ticks * period <= age + period, "{alarm} ticked {ticks} times in {age} µs");
    }
}

/// Watchers and followers end on the newest version. No watcher got an older version, or a view past its bound.
pub fn watches(history: &History, findings: &mut Findings) {
    let newest = |object: &str| history.at_rest(object).map(|view| view.version);
    for (watcher, state) in history.states_at_rest(WATCHER) {
        let sound = state["went_back"].is_null() && state["too_old"].is_null();
        claim!(findings, sound, "{watcher} got a view that it should not have: {state}");
        let version = newest(state["target"].as_str().unwrap_or_default());
        claim!(findings, state["seen"].as_u64() == version, "{watcher} ends at {state}, its target at {version:?}");
    }
    let mut followed = BTreeMap::new();
    for entry in history.entries {
        match entry {
            Entry::Following { follower, object } => drop(followed.insert((follower, object), None)),
            Entry::View { follower, object, version, .. } => {
                followed.entry((follower, object)).and_modify(|seen| *seen = Some(*version));
            }
            _ => {}
        }
    }
    for ((follower, object), seen) in followed {
        let version = newest(object);
        claim!(findings, seen == version, "follower {follower} ends with {object} at {seen:?}, not {version:?}");
    }
}
