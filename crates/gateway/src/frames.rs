//! A region's positions and events in one request.
//!
//! The positions go first, and then each event as a request of its own, under its own key. A frame as a whole takes no key. Its
//! positions are not saved, so only its `Frame-Time` can tell a late copy from a frame of a game server that has begun to count anew.

use crate::caller::{Caller, parse_object, unexpected, without_bom};
use crate::failure::{Answer, Refusal};
use crate::keys;
use crate::objects::Id;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::http::{HeaderMap, HeaderValue};
use lanternfall_client::Call;
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::{Key, Op, Outcome, Reply};
use lanternfall_model::space::{Frame, Positions};
use lanternfall_model::{Code, Error, Name, Offer, Packed, check_id, limits, region_of, whole};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::borrow::Cow;
use std::time::Instant;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FrameBody<'a> {
    #[serde(deserialize_with = "whole::required")]
    number: u64,
    positions: Positions,
    /// Each is parsed by itself, so that a bad one refuses no other.
    #[serde(default, borrow)]
    events: Vec<&'a RawValue>,
}

impl FrameBody<'_> {
    fn parse(text: &str) -> Result<FrameBody<'_>, Error> {
        let invalid = |cause: String| Code::Invalid.because(format!("the request's body is not valid: {cause}"));
        // Serde would also fill a struct from a list.
        if !text.trim_start().starts_with('{') {
            return Err(invalid("expected a JSON object".into()));
        }
        let body: FrameBody = serde_json::from_str(text).map_err(|cause| invalid(cause.to_string()))?;
        if body.number > limits::COUNT_END {
            return Err(invalid(format!("a frame's number can be at most {}", limits::COUNT_END)));
        }
        if body.events.len() > limits::FRAME_EVENTS {
            return Err(Code::Limit.because(format!("a frame may have {} events", limits::FRAME_EVENTS)));
        }
        Ok(body)
    }
}

/// Writes bytes that are no UTF-8 as escapes that no string may have. They then spoil only the event that has them.
fn text_of(body: &[u8]) -> Cow<'_, str> {
    let spoil = |invalid: &[u8]| if invalid.is_empty() { "" } else { r"\udc00\udc00" };
    match str::from_utf8(body) {
        Ok(text) => text.into(),
        Err(_) => body.utf8_chunks().flat_map(|chunk| [chunk.valid(), spoil(chunk.invalid())]).collect(),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Event {
    object: Name,
    name: Name,
    avatar: Option<Name>,
    #[serde(default)]
    args: Packed,
    offer: Option<Offer>,
    #[serde(default, deserialize_with = "whole::optional")]
    stay: Option<u64>,
    key: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum EventResult {
    Handled {
        result: Packed,
        version: u64,
    },
    /// With the key that the node has made, if the event had none.
    Failed {
        #[serde(flatten)]
        refusal: Refusal,
        #[serde(skip_serializing_if = "Option::is_none")]
        key: Option<String>,
    },
}

#[derive(Serialize)]
pub struct Taken {
    results: Vec<EventResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    positions_error: Option<Error>,
}

impl Event {
    fn parse(json: &RawValue, region: &str) -> Result<Event, Error> {
        let event: Event = parse_object(json.get().as_bytes())
            .map_err(|cause| Code::Invalid.because(format!("the event is not valid: {cause}")))?;
        check_id(&event.object).and(event.own_key())?;
        // An event for another shard could hold up the frame's answer while that one is away.
        if event.object == region || region_of(&event.object) != region {
            return Err(Code::Invalid.because(format!("{} is not in {region}; send its event by itself", event.object)));
        }
        Ok(event)
    }

    fn own_key(&self) -> Result<Option<Key>, Error> {
        self.key.as_ref().map(|key| keys::parse(key.as_bytes())).transpose()
    }

    /// With whether the node must make its key.
    fn into_call(self, caller: &Caller, timeout_ms: u32) -> (Call, bool) {
        let own_key = self.own_key().expect("it has been checked");
        let (needs_key, Event { object, name, avatar, args, offer, stay, .. }) = (own_key.is_none(), self);
        let mut call = caller.call(&object, Op::Event { name, args, avatar, offer }).stay(stay).timeout_ms(timeout_ms);
        call.extra.get_or_insert_default().mark_as_of_frame();
        (own_key.into_iter().fold(call, Call::key), needs_key)
    }
}

impl EventResult {
    fn of((outcome, made_key): (Outcome, Option<Key>), needs_key: bool) -> EventResult {
        match outcome {
            Ok(Reply::Result { result, version } | Reply::Unchanged { result, version }) => {
                EventResult::Handled { result, version }
            }
            other => EventResult::Failed {
                refusal: other.err().unwrap_or_else(unexpected).into(),
                key: needs_key.then(|| keys::format(&made_key.unwrap_or_else(keys::unused))),
            },
        }
    }
}

/// The time travels as a brief key, which an owner of 0.2.0 ignores in a frame.
fn key_for_time(time: &HeaderValue) -> Result<Key, Error> {
    let born_ms = time.to_str().ok().and_then(|time| u64::from_str_radix(time, 16).ok());
    let born_ms = born_ms.ok_or_else(|| Code::Invalid.because("Frame-Time must be hex, like a brief key's TIME"))?;
    Ok(Key::Made { born_ms, nonce: 0 })
}

pub async fn take(caller: Caller, Path(region): Path<Name>, headers: HeaderMap, body: Body) -> Answer<Json<Taken>> {
    check_bare("region", &region).and(caller.holder.check_region(&region))?;
    let body = caller.body(body).await?;
    let text = text_of(without_bom(&body));
    let FrameBody { number, positions, events } = FrameBody::parse(&text)?;
    if caller.key.is_some() {
        Err(Code::Invalid.because("a frame is sent once, and takes no Idempotency-Key; give each event its own `key`"))?;
    }

    let began = Instant::now();
    let time = headers.get("frame-time").map(key_for_time).transpose()?;
    let call = caller.call(&region, Op::Frame(Box::new(Frame { number, positions })));
    let positions_error = match caller.ask(time.into_iter().fold(call, Call::key)).await {
        Err(error) if error.code != Code::Conflict => Err(error)?,
        taken => taken.err(),
    };
    let events = events.into_iter().map(|event| Event::parse(event, &region)).collect();
    Ok(Json(Taken { results: run_events(&caller, events, caller.left_ms(began)).await, positions_error }))
}

/// Gives a result for each event, and runs those that are valid.
async fn run_events(caller: &Caller, events: Vec<Result<Event, Error>>, timeout_ms: u32) -> Vec<EventResult> {
    let faults = Vec::from_iter(events.iter().map(|event| event.as_ref().err().cloned()));
    let calls = Vec::from_iter(events.into_iter().flatten().map(|event| event.into_call(caller, timeout_ms)));
    let needs_keys = Vec::from_iter(calls.iter().map(|(_, needs_key)| *needs_key));
    let answers = caller.gateway.sessions.ask_in_order(caller.holder.role, calls).await;
    let mut results = answers.into_iter().zip(needs_keys).map(|(answer, needs)| EventResult::of(answer, needs));
    let refuse = |fault: Error| EventResult::Failed { refusal: fault.into(), key: None };
    faults.into_iter().filter_map(|fault| fault.map(refuse).or_else(|| results.next())).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeysBody {
    keys: Vec<String>,
}

/// An event that was turned away must not land behind a later one that was taken, so this closes its key.
pub async fn taken_keys(caller: Caller, Path(id): Path<Id>, body: Body) -> Answer<Json<Value>> {
    let KeysBody { keys } = caller.json(body).await?;
    let keys = keys.iter().map(|key| keys::parse(key.as_bytes())).collect::<Result<_, _>>()?;
    let Reply::Result { result, .. } = caller.read(id.checked()?, Op::TakenKeys(keys)).await? else {
        Err(unexpected())?
    };
    let taken = Vec::from_iter(result.to_json().as_str().ok_or_else(unexpected)?.chars().map(|digit| digit == '1'));
    Ok(Json(json!({ "taken": taken })))
}

#[derive(Serialize)]
pub struct Newest {
    number: u64,
    age_ms: u32,
    positions: Positions,
}

pub async fn newest(caller: Caller, Path(region): Path<Name>) -> Answer<Json<Newest>> {
    check_bare("region", &region)?;
    match caller.read(&region, Op::NewestFrame).await? {
        Reply::Frame { frame, age_ms } => Ok(Json(Newest { number: frame.number, age_ms, positions: frame.positions })),
        _ => Err(unexpected().into()),
    }
}
