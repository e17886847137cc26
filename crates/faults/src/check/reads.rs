//! Versions and ages.
//!
//! A script got its view at some moment after the event was sent. So a view of age `a` must hold whatever any client
//! had been shown `a` before that sending, and a fresh one whatever had been shown before it.

use super::books::lines;
use super::history::{HighWater, list};
use super::{Fate, Findings, History, Request};
use crate::cast::{BOOK, OBSERVER, REGISTER, kind_of};
use crate::record::{Entry, Route};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{MS, Map, Micros, Name, Packed, Set, format_name};
use std::hash::Hash;

/// One version of one object, as a request's answer showed it.
pub struct Sighting<'h> {
    pub request: &'h Request<'h>,
    pub object: Name,
    pub version: u64,
    /// Who was promised that versions never go back: an object whose script read, or a client.
    reader: Option<Name>,
    /// The age and its bound, unless it came fresh from the owner.
    age_ms: Option<(u64, u64)>,
    pub value: Option<u64>,
    pub apples: Option<u64>,
}

impl Sighting<'_> {
    /// The sighting must hold all that was shown before this moment.
    pub fn as_of(&self) -> Micros {
        self.request.sent.saturating_sub(self.age_ms.map_or(0, |(age, _)| age * MS))
    }
}

fn value_in(state: &Packed) -> Option<u64> {
    state.to_json()["value"].as_u64()
}

fn sightings_by<'h>(request: &'h Request<'h>, found: &mut Vec<Sighting<'h>>) {
    let Fate::Answered(reply) = request.fate else { return };
    let call = request.calls[0];
    let client = match call.route {
        Route::Library { client } if !call.keyed => Some(format_name!("client {client}")),
        _ => None,
    };
    let of = |object: &str, version, reader: &Option<Name>| {
        let (object, reader) = (object.into(), reader.clone());
        Sighting { request, object, version, reader, age_ms: None, value: None, apples: None }
    };
    let sets_value = matches!(request.op, Op::Write(_) | Op::Create(_)) || request.event() == "swap";
    let value = (sets_value && request.kind() == REGISTER).then_some(request.token);
    match (reply, request.op) {
        // The answer to a delete over HTTP has no version.
        (_, Op::Delete) => {}
        (Reply::Version(version) | Reply::Result { version, .. }, _) => {
            found.push(Sighting { value, ..of(request.object, *version, &client) });
        }
        (Reply::Object(view), Op::Get { items }) => found.push(Sighting {
            age_ms: call.bound.map(|bound| (view.age_ms.into(), bound.max_age_ms.into())),
            value: if request.kind() == REGISTER { value_in(&view.state) } else { None },
            apples: items.then(|| view.items.count(b"apple")),
            ..of(request.object, view.version, &client)
        }),
        (Reply::Transferred { from_version, to_version }, Op::Transfer(transfer)) => {
            found.extend([of(request.object, *from_version, &client), of(&transfer.to, *to_version, &None)]);
        }
        _ => {}
    }
    let (result, script) = (request.result(), Some(request.object.clone()));
    if let (Some(version), Some(peer)) = (result["wrote"].as_u64(), request.args()["peer"].as_str()) {
        found.push(Sighting { value: Some(request.token), ..of(peer, version, &script) });
    }
    found.extend(list(&result["saw"]).iter().map(|view| Sighting {
        age_ms: view["bound"].as_u64().map(|bound| (view["age_ms"].as_f64().unwrap_or(f64::MAX).ceil() as u64, bound)),
        value: view["value"].as_u64(),
        apples: view["apples"].as_u64(),
        ..of(view["id"].as_str().unwrap_or_default(), view["version"].as_u64().unwrap_or(0), &script)
    }));
}

pub fn sightings<'h>(history: &'h History) -> Vec<Sighting<'h>> {
    let mut found = Vec::new();
    history.requests.iter().for_each(|request| sightings_by(request, &mut found));
    found
}

pub fn high_waters<K: Hash + Eq>(marks: impl Iterator<Item = (K, (Micros, u64, u64))>) -> Map<K, HighWater> {
    let mut grouped = Map::<K, Vec<_>>::default();
    marks.for_each(|(key, mark)| grouped.entry(key).or_default().push(mark));
    grouped.into_iter().map(|(key, marks)| (key, HighWater::of(marks))).collect()
}

pub fn mark(seen: &Sighting) -> (Micros, u64, u64) {
    (seen.request.done, seen.version, seen.request.token)
}

/// No script, client or follower sees a version go back.
pub fn versions(history: &History, findings: &mut Findings) {
    let sightings = sightings(history);
    let by_readers = || sightings.iter().filter_map(|seen| Some(((seen.reader.as_ref()?, &seen.object), seen)));
    let known = high_waters(by_readers().map(|(key, seen)| (key, mark(seen))));
    for (key @ (reader, object), seen @ Sighting { request, version, .. }) in by_readers() {
        let earlier = known[&key].before(seen.request.sent);
        claim!(findings, *version >= earlier.value, "{reader} saw {object} at {version}, but {earlier}:{request}");
    }
    for request in &history.requests {
        if let (Some(bound), Some(view)) = (request.calls[0].bound, request.view()) {
            claim!(findings, view.version >= bound.min_version, "a read is below its min_version:{request}");
        }
    }
    let mut followed = Map::default();
    for entry in history.entries {
        if let Entry::View { follower, at, object, version, .. } = entry {
            let last = followed.insert((follower, object), *version).unwrap_or(0);
            claim!(findings, *version >= last, "at {at} follower {follower} saw {object} go from {last} to {version}");
        }
    }
}

/// A read that follows the script's own write or call shows it. `never_in_half` does the same for trades.
pub fn own_writes(history: &History, findings: &mut Findings) {
    for request in history.requests.iter().filter(|request| request.kind() == OBSERVER) {
        let result = request.result();
        let Some(view) = list(&result["saw"]).first() else { continue };
        if let Some(wrote) = result["wrote"].as_u64() {
            claim!(findings, view["version"].as_u64() >= Some(wrote), "a script missed its own write:{request}");
        }
        if !result["was"].is_null() {
            claim!(findings, view["value"] != result["was"], "a script missed its own call:{request}");
        }
    }
}

/// A view's age is within its bound and is true. Fresh reads and owners' answers have no age to hide behind.
pub fn ages(history: &History, findings: &mut Findings) {
    let sightings = sightings(history);
    let followed = history.entries.iter().filter_map(|entry| match entry {
        Entry::View { at, object, version, .. } => Some((object, (*at, *version, 0))),
        _ => None,
    });
    let known = high_waters(sightings.iter().map(|seen| (&seen.object, mark(seen))).chain(followed));
    for seen @ Sighting { request, object, version, .. } in &sightings {
        if let Some((age, bound)) = seen.age_ms {
            claim!(findings, age <= bound, "a view of {object} is {age} ms old, past its bound of {bound}:{request}");
        }
        let earlier = known[object].before(seen.as_of());
        claim!(findings, *version >= earlier.value, "{object} was shown at {version}, but {earlier}:{request}");
    }
}

/// Whatever a reply, a replica or an emit showed is part of the one saved history: a version never has two values,
/// the world ends no earlier than anything that was shown, and each line that was emitted is in its book.
pub fn only_saved_shown(history: &History, findings: &mut Findings) {
    let sightings = sightings(history);
    let mut shown: Vec<_> =
        sightings.iter().map(|seen| (&seen.object, seen.version, seen.value, seen.request.done)).collect();
    let books: Map<_, Set<u64>> =
        history.states_at_rest(BOOK).map(|(book, state)| (book, lines(&state).into_iter().collect())).collect();
    let mut emitted = Set::default();
    for entry in history.entries {
        match entry {
            Entry::View { at, object, version, state, .. } if kind_of(object) == REGISTER => {
                shown.push((object, *version, state.as_ref().and_then(value_in), *at));
            }
            Entry::Emit { follower, at, object, data } if books.contains_key(object.as_str()) => {
                let token = data.to_json().as_u64().unwrap_or(0);
                let holds = books[object.as_str()].contains(&token) && emitted.insert((follower, token));
                claim!(findings, holds, "at {at} {object} emitted {token}, which is unsaved or was emitted before");
            }
            _ => {}
        }
    }
    let (mut values, mut last_reads) = (Map::default(), Map::default());
    for (object, version, value, at) in shown {
        if let Some(value) = value {
            let (other, then) = *values.entry((object, version)).or_insert((value, at));
            claim!(findings, value == other, "version {version} of {object} held {other} at {then}, {value} at {at}");
        }
        let last = last_reads.entry(object).or_insert_with(|| history.reads_at_rest(object).next());
        if let Some(end) = last.filter(|read| read.sent > at).and_then(Request::view) {
            claim!(findings, version <= end.version, "{object} showed {version} at {at}, and ends at {}", end.version);
        }
    }
}
