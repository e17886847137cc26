//! The record as the checkers read it: requests with their fates, and the world at rest.

use crate::cast::{MARKET, kind_of};
use crate::record::{Call, Entry};
use lanternfall_model::protocol::{ObjectView, Op, Outcome, Reply};
use lanternfall_model::{Code, Micros, Name};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::fmt;

/// All the sendings of one request.
pub struct Request<'a> {
    pub calls: Vec<&'a Call>,
    pub object: &'a Name,
    pub op: &'a Op,
    pub token: u64,
    /// The first sending.
    pub sent: Micros,
    /// When its fate was first known.
    pub done: Micros,
    pub fate: Fate<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate<'a> {
    Answered(&'a Reply),
    /// The request was judged, or turned away every time, and will never apply.
    Refused(Code),
    /// It may have applied, or may yet, once.
    Unknown,
}

/// Whether this is the request's one true outcome, which every resend must get too.
pub fn is_final(outcome: &Outcome) -> bool {
    !matches!(outcome, Err(error) if matches!(error.code, Code::Timeout | Code::Expired | Code::Overloaded | Code::Refused))
}

impl<'a> Request<'a> {
    fn of(mut calls: Vec<&'a Call>) -> Request<'a> {
        calls.sort_by_key(|call| call.done);
        let decisive = calls.iter().find(|call| call.outcome.as_ref().is_some_and(is_final));
        let turned_away = |call: &&Call| matches!(&call.outcome, Some(Err(error)) if matches!(error.code, Code::Overloaded | Code::Refused));
        let call = *decisive.unwrap_or(&calls[calls.len() - 1]);
        let fate = match &call.outcome {
            Some(Ok(reply)) => Fate::Answered(reply),
            Some(Err(error)) if decisive.is_some() || calls.iter().all(turned_away) => Fate::Refused(error.code),
            _ => Fate::Unknown,
        };
        let sent = calls.iter().fold(call.sent, |first, call| first.min(call.sent));
        Request { object: &call.object, op: &call.op, token: call.request, sent, done: call.done, fate, calls }
    }

    pub fn first_call(&self) -> &'a Call {
        self.calls.iter().min_by_key(|call| call.sent).expect("a request was sent")
    }

    /// Whether its resends carry a key that a node made.
    pub fn has_made_key(&self) -> bool {
        !self.first_call().keyed && self.calls.len() > 1
    }

    pub fn kind(&self) -> &'a str {
        kind_of(self.object)
    }

    /// The event's name, or nothing for other requests.
    pub fn event(&self) -> &'a str {
        if let Op::Event { name, .. } = self.op { name } else { "" }
    }

    pub fn args(&self) -> Json {
        if let Op::Event { args, .. } = self.op { args.to_json() } else { Json::Null }
    }

    pub fn sword_to_melt(&self) -> Option<String> {
        (self.event() == "melt").then(|| self.args()["sword"].as_str().map(String::from))?
    }

    /// What the handler returned, or null.
    pub fn result(&self) -> Json {
        if let Fate::Answered(Reply::Result { result, .. }) = self.fate { result.to_json() } else { Json::Null }
    }

    pub fn view(&self) -> Option<&'a ObjectView> {
        if let Fate::Answered(Reply::Object(view)) = self.fate { Some(view) } else { None }
    }
}

pub fn is_expired(call: &Call) -> bool {
    matches!(&call.outcome, Some(Err(error)) if error.code == Code::Expired)
}

impl fmt::Display for Request<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.calls.iter().rev().take(4).rev().try_for_each(|call| write!(f, "\n      {call}"))
    }
}

pub struct History<'a> {
    pub entries: &'a [Entry],
    /// In order of token.
    pub requests: Vec<Request<'a>>,
    by_object: BTreeMap<&'a str, Vec<usize>>,
    pub rest: Micros,
}

impl<'a> History<'a> {
    pub fn of(entries: &'a [Entry]) -> History<'a> {
        let (mut calls, mut rest) = (Vec::new(), Micros::MAX);
        for entry in entries {
            match entry {
                Entry::Call(call) => calls.push(call),
                Entry::Rest { at } => rest = *at,
                _ => {}
            }
        }
        calls.sort_by_key(|call| call.request);
        let requests: Vec<_> =
            calls.chunk_by(|a, b| a.request == b.request).map(|calls| Request::of(calls.to_vec())).collect();
        let mut by_object = BTreeMap::<_, Vec<_>>::new();
        for (index, request) in requests.iter().enumerate() {
            by_object.entry(request.object.as_str()).or_default().push(index);
        }
        History { entries, requests, by_object, rest }
    }

    pub fn request(&self, token: u64) -> Option<&Request<'a>> {
        self.requests.binary_search_by_key(&token, |request| request.token).ok().map(|at| &self.requests[at])
    }

    pub fn to(&self, object: &str) -> impl DoubleEndedIterator<Item = &Request<'a>> + use<'_, 'a> {
        self.by_object.get(object).into_iter().flatten().map(|at| &self.requests[*at])
    }

    /// Those that have been made, but for the markets'.
    pub fn objects(&self) -> impl Iterator<Item = &'a str> {
        self.made().filter(|object| kind_of(object) != MARKET)
    }

    pub fn market_objects(&self) -> impl Iterator<Item = &'a str> {
        self.made().filter(|object| kind_of(object) == MARKET)
    }

    /// The objects whose creation was acknowledged.
    pub fn made(&self) -> impl Iterator<Item = &'a str> {
        let made = |request: &Request| matches!((request.op, request.fate), (Op::Create(_), Fate::Answered(_)));
        self.by_object.keys().copied().filter(move |object| self.to(object).any(made))
    }

    /// Fresh reads of the object at rest, newest first.
    pub fn reads_at_rest(&self, object: &str) -> impl Iterator<Item = &Request<'a>> + use<'_, 'a> {
        let is_read = |request: &&Request| request.view().is_some() && request.calls[0].bound.is_none();
        self.to(object).rev().take_while(|request| request.sent >= self.rest).filter(is_read)
    }

    pub fn at_rest(&self, object: &str) -> Option<&'a ObjectView> {
        self.reads_at_rest(object).next()?.view()
    }

    /// Each object of a kind, with its state at rest. `progress` reports those that could not be read.
    pub fn states_at_rest(&self, kind: &'static str) -> impl Iterator<Item = (&'a str, Json)> {
        let objects = self.objects().filter(move |object| kind_of(object) == kind);
        objects.filter_map(|object| Some((object, self.at_rest(object)?.state.to_json())))
    }
}

/// A JSON list's elements. Luau's empty table may arrive as an empty map.
pub fn list(json: &Json) -> &[Json] {
    json.as_array().map_or(&[], Vec::as_slice)
}

/// The highest of some rising quantity that clients had been shown by each moment.
#[derive(Default)]
pub struct HighWater {
    /// When, what, and the request that showed it (0 for a follower).
    marks: Vec<(Micros, u64, u64)>,
}

impl HighWater {
    pub fn of(mut marks: Vec<(Micros, u64, u64)>) -> HighWater {
        marks.sort_unstable();
        marks.dedup_by(|later, kept| later.1 <= kept.1);
        HighWater { marks }
    }

    /// The highest value shown strictly before `time`, with the evidence in words.
    pub fn before(&self, time: Micros) -> Shown {
        let count = self.marks.partition_point(|mark| mark.0 < time);
        let (at, value, request) = count.checked_sub(1).map_or((0, 0, 0), |last| self.marks[last]);
        Shown { at, value, request }
    }
}

pub struct Shown {
    at: Micros,
    pub value: u64,
    request: u64,
}

impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "request {} had shown {} at {}", self.request, self.value, self.at)
    }
}
