//! Exactly once, in one order. A book's final list is the order in which its requests were applied.

use super::history::{HighWater, list};
use super::{Fate, Findings, History, Request, is_expired, is_final};
use crate::cast::{BOOK, INBOX, partner};
use crate::record::{Entry, Route};
use lanternfall_model::{Code, Map, Micros, SECOND, Set};
use serde_json::Value as Json;

/// Two minutes, on a clock that runs 1% fast.
const MADE_KEY_LIFE_MIN: Micros = 118 * SECOND;

pub fn lines(state: &Json) -> Vec<u64> {
    list(&state["lines"]).iter().filter_map(Json::as_u64).collect()
}

fn appends<'h>(history: &'h History, book: &str) -> impl Iterator<Item = &'h Request<'h>> + use<'h> {
    history.to(book).filter(|request| matches!(request.event(), "append" | "picky" | "post"))
}

/// An acknowledged request is in the book once, where its answer said; a refused one never; any other at most once.
pub fn saved_once(history: &History, findings: &mut Findings) {
    for (book, state) in history.states_at_rest(BOOK) {
        let lines = lines(&state);
        for token in &lines {
            let asked = history.request(*token).is_some_and(|request| request.object == book);
            claim!(findings, asked, "{book} holds {token}, which nobody sent to it");
        }
        for request in appends(history, book) {
            let places: Vec<u64> =
                (1..).zip(&lines).filter(|line| *line.1 == request.token).map(|line| line.0).collect();
            let holds = match request.fate {
                Fate::Unknown => places.len() <= 1,
                _ => places == request.result().as_u64().as_slice(),
            };
            claim!(findings, holds, "{book} ends with this request on lines {places:?}:{request}");
        }
    }
}

/// Every sending of a key, to whatever node, gets the same outcome.
pub fn one_outcome(history: &History, findings: &mut Findings) {
    for request in &history.requests {
        let mut outcomes =
            request.calls.iter().filter_map(|call| call.outcome.as_ref()).filter(|outcome| is_final(outcome));
        let first = outcomes.next();
        for outcome in outcomes {
            claim!(findings, Some(outcome) == first, "one key got two outcomes:{request}");
        }
    }
}

/// Only a key that a node made expires within a run, and not in its first two minutes.
pub fn keys(history: &History, findings: &mut Findings) {
    for request in &history.requests {
        for call in &request.calls {
            let may_expire = request.has_made_key() && call.done - request.sent >= MADE_KEY_LIFE_MIN;
            claim!(findings, may_expire || !is_expired(call), "a request of {} expired early: {call}", request.sent);
        }
    }
}

/// The book's order agrees with real time, and with the order in which one client sent its events.
pub fn one_order(history: &History, findings: &mut Findings) {
    for (book, state) in history.states_at_rest(BOOK) {
        let lines = lines(&state);
        let placed: Vec<_> =
            (1..).zip(&lines).filter_map(|(line, token)| Some((line, history.request(*token)?))).collect();
        let answered = placed.iter().filter(|(_, request)| request.fate != Fate::Unknown);
        let known = HighWater::of(answered.map(|(line, request)| (request.done, *line, request.token)).collect());
        let mut latest_of_client = Map::default();
        for (line, request) in placed {
            let earlier = known.before(request.sent);
            claim!(findings, line > earlier.value, "{book} has this on line {line}, but {earlier}:{request}");
            if let (Route::Library { client }, false) = (request.calls[0].route, request.calls[0].keyed) {
                let ahead = latest_of_client.insert(client, request.token).unwrap_or(0);
                claim!(findings, ahead <= request.token, "{book} applied the same client's {ahead} before:{request}");
            }
        }
    }
}

/// A turn that fails leaves no change, send, timer or emit.
pub fn turns(history: &History, findings: &mut Findings) {
    let emitted = |entry: &Entry| if let Entry::Emit { data, .. } = entry { data.to_json().as_u64() } else { None };
    let mut traces: Set<u64> = history.entries.iter().filter_map(emitted).collect();
    traces
        .extend(history.states_at_rest(BOOK).chain(history.states_at_rest(INBOX)).flat_map(|(_, state)| lines(&state)));
    for request in history.requests.iter().filter(|request| request.event() == "spoil") {
        let failed =
            matches!(request.fate, Fate::Unknown | Fate::Refused(Code::ScriptError | Code::Overloaded | Code::Refused));
        claim!(findings, failed && !traces.contains(&request.token), "a failed turn left a trace:{request}");
    }
}

/// A book's inbox ends with exactly what the book posted, in the same order, though some of it had to be tried again.
pub fn sends(history: &History, findings: &mut Findings) {
    for (book, state) in history.states_at_rest(BOOK) {
        let Some(inbox) = history.at_rest(&partner(book, INBOX)) else { continue };
        let mut posted = lines(&state);
        posted.retain(|token| history.request(*token).is_some_and(|request| request.event() == "post"));
        let received = lines(&inbox.state.to_json());
        claim!(findings, posted == received, "{book} posted {posted:?}, and its inbox has {received:?}");
    }
}

/// Once a follower has had an emit, it gets each later one, in order, or is told first that it missed some.
pub fn emits(history: &History, findings: &mut Findings) {
    let books = history.states_at_rest(BOOK);
    let places: Map<u64, usize> = books.flat_map(|(_, state)| lines(&state).into_iter().zip(0..)).collect();
    let mut last_places = Map::default();
    for entry in history.entries {
        match entry {
            Entry::Missed { follower } => drop(last_places.remove(follower)),
            Entry::Emit { follower, at, object, data } => {
                // `only_saved_shown` reports an emit that is in no book.
                let Some(&place) = data.to_json().as_u64().and_then(|token| places.get(&token)) else { continue };
                if let Some(last) = last_places.insert(follower, place) {
                    claim!(findings, place == last + 1, "at {at} {object} emitted line {place} after line {last}");
                }
            }
            _ => {}
        }
    }
}
