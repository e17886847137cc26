//! A region's positions and events in one request.
//!
//! The positions go first, and then each event as a request of its own, under its own key. A frame as a whole takes no key. Its
//! positions are not saved, so only its `Frame-Time` can tell a late copy from a frame of a game server that has begun to count anew.

use crate::caller::{Caller, unexpected};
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
use serde_json::{Value, json};
use std::time::Instant;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FrameBody {
    #[serde(deserialize_with = "whole::required")]
    number: u64,
    positions: Positions,
    #[serde(default)]
    events: Vec<Event>,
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
    /// An event for another shard could hold up the frame's answer while that one is away.
    fn check(&self, region: &str) -> Result<(), Error> {
        check_id(&self.object).and(self.own_key())?;
        if self.object == region || region_of(&self.object) != region {
            return Err(Code::Invalid.because(format!("{} is not in {region}; send its event by itself", self.object)));
        }
        Ok(())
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
    let FrameBody { number, positions, events } = caller.json(body).await?;
    if caller.key.is_some() {
        Err(Code::Invalid.because("a frame is sent once, and takes no Idempotency-Key; give each event its own `key`"))?;
    }
    if events.len() > limits::FRAME_EVENTS {
        Err(Code::Limit.because(format!("a frame may have {} events", limits::FRAME_EVENTS)))?;
    }
    events.iter().try_for_each(|event| event.check(&region))?;

    let began = Instant::now();
    let time = headers.get("frame-time").map(key_for_time).transpose()?;
    let call = caller.call(&region, Op::Frame(Box::new(Frame { number, positions })));
    let positions_error = match caller.ask(time.into_iter().fold(call, Call::key)).await {
        Err(error) if error.code != Code::Conflict => Err(error)?,
        taken => taken.err(),
    };
    let left_ms = caller.left_ms(began);
    let calls = Vec::from_iter(events.into_iter().map(|event| event.into_call(&caller, left_ms)));
    let needs_keys = Vec::from_iter(calls.iter().map(|(_, needs_key)| *needs_key));
    let answers = caller.gateway.sessions.ask_in_order(caller.holder.role, calls).await;
    let results = answers.into_iter().zip(needs_keys).map(|(answer, needs)| EventResult::of(answer, needs)).collect();
    Ok(Json(Taken { results, positions_error }))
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
