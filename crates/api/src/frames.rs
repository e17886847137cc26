//! A region's positions and events in one request, and the questions that settle its doubtful events.

use crate::{Order, Parsed, Parts, Refusal, parse_envelope, parse_object, unexpected, without_bom};
use lanternfall_client::{Call, keys};
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::{Key, Op, Outcome, Reply};
use lanternfall_model::space::{Frame, Positions};
use lanternfall_model::{Code, Error, Name, Offer, Packed, check_id, limits, region_of, whole};
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use std::borrow::Cow;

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
        let body: FrameBody = parse_envelope(text.as_bytes()).map_err(|cause| invalid(cause.to_string()))?;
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

/// `key` is the request's own, which a frame must not have.
pub fn parse(region: &str, body: &[u8], key: Option<&Key>) -> Result<(Frame, Vec<Result<Event, Error>>), Error> {
    let text = text_of(without_bom(body));
    let FrameBody { number, positions, events } = FrameBody::parse(&text)?;
    if key.is_some() {
        let advice = "a frame is sent once, and takes no Idempotency-Key; give each event its own `key`";
        return Err(Code::Invalid.because(advice));
    }
    Ok((Frame { number, positions }, events.into_iter().map(|event| Event::parse(event, region)).collect()))
}

/// Puts the results of the events that ran among the faults of those that were not valid.
pub fn with_faults(faults: Vec<Option<Error>>, mut results: impl Iterator<Item = EventResult>) -> Vec<EventResult> {
    let refuse = |fault: Error| EventResult::Failed { refusal: fault.into(), key: None };
    faults.into_iter().filter_map(|fault| fault.map(refuse).or_else(|| results.next())).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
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
pub enum EventResult {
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
    pub results: Vec<EventResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub positions_error: Option<Error>,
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

    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// `call` makes the sender's plain call for an object and an operation.
    pub fn into_call(self, call: impl FnOnce(&str, Op) -> Call) -> Call {
        let own_key = self.own_key().expect("it has been checked");
        let Event { object, name, avatar, args, offer, stay, .. } = self;
        own_key.into_iter().fold(call(&object, Op::Event { name, args, avatar, offer }).stay(stay), Call::key)
    }
}

impl EventResult {
    /// `made_key` is asked only for a failure.
    pub fn of(outcome: Outcome, made_key: impl FnOnce() -> Option<Key>) -> EventResult {
        match outcome {
            Ok(Reply::Result { result, version } | Reply::Unchanged { result, version }) => {
                EventResult::Handled { result, version }
            }
            other => EventResult::Failed {
                refusal: other.err().unwrap_or_else(unexpected).into(),
                key: made_key().as_ref().map(keys::format),
            },
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeysBody {
    keys: Vec<String>,
}

/// An event that was turned away must not land behind a later one that was taken, so this closes its key.
pub(crate) fn taken_keys(parts: Parts) -> Parsed {
    let KeysBody { keys } = parts.json()?;
    let keys = keys.iter().map(|key| keys::parse(key.as_bytes())).collect::<Result<_, _>>()?;
    Ok(Order::read(parts.id()?, Op::TakenKeys(keys), |reply| {
        let Reply::Result { result, .. } = reply else { return None };
        Some(json!({ "taken": Vec::from_iter(result.to_json().as_str()?.chars().map(|digit| digit == '1')) }))
    }))
}

#[derive(Serialize)]
struct Newest {
    number: u64,
    age_ms: u32,
    positions: Positions,
}

pub(crate) fn newest(parts: Parts) -> Parsed {
    check_bare("region", &parts.names[0])?;
    Ok(Order::read(&parts.names[0], Op::NewestFrame, |reply| {
        let Reply::Frame { frame, age_ms } = reply else { return None };
        Some(Newest { number: frame.number, age_ms, positions: frame.positions })
    }))
}
