//! A region's positions and events in one request.
//!
//! The positions go first, and then each event as a request of its own. Its key is made from the frame's and its place in the list,
//! so a frame that is sent again applies each event once.

use crate::caller::{Caller, unexpected};
use crate::failure::{Answer, Failure};
use crate::keys;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::response::IntoResponse;
use futures_util::future::join_all;
use lanternfall_client::Call;
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::{Key, Op, Outcome, Reply};
use lanternfall_model::space::{Frame, Positions};
use lanternfall_model::{Code, Error, Name, Offer, Packed, check_id, limits, region_of, wire};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use std::time::Instant;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FrameBody {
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
    stay: Option<u64>,
    key: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum EventResult {
    Handled { result: Packed, version: u64 },
    Failed { error: Error },
}

#[derive(Serialize)]
struct Taken {
    results: Vec<EventResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    positions_error: Option<Error>,
}

fn key_of_event(frames_key: &Key, at: usize) -> Key {
    let hash = digest(&SHA256, &wire::encode(&(frames_key, at)));
    let nonce = u128::from_le_bytes(*hash.as_ref().first_chunk().expect("a digest has 32 bytes"));
    match *frames_key {
        Key::Made { born_ms, .. } => Key::Made { born_ms, nonce },
        Key::Caller(_) => Key::Caller(format!("{nonce:032x}")),
    }
}

impl Event {
    /// A brief key bears the time of one shard, so the events must all be in the frame's.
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

    async fn send(self, caller: &Caller, derived_key: Key, timeout_ms: u32) -> Outcome {
        let own_key = self.own_key()?;
        let is_first_try = caller.is_first_try && own_key.is_none();
        let Event { object, name, avatar, args, offer, stay, .. } = self;
        let call = caller.call(&object, Op::Event { name, args, avatar, offer });
        let mut call: Call = call.stay(stay).key(own_key.unwrap_or(derived_key)).timeout_ms(timeout_ms);
        call.extra.get_or_insert_default().is_first_try = is_first_try;
        caller.gateway.sessions.ask(caller.holder.role, call, false).await.0
    }
}

impl From<Outcome> for EventResult {
    fn from(outcome: Outcome) -> EventResult {
        match outcome {
            Ok(Reply::Result { result, version } | Reply::Unchanged { result, version }) => {
                EventResult::Handled { result, version }
            }
            Ok(_) => EventResult::Failed { error: unexpected() },
            Err(error) => EventResult::Failed { error },
        }
    }
}

pub async fn take(caller: Caller, Path(region): Path<Name>, body: Body) -> Answer {
    check_bare("region", &region).and(caller.holder.check_region(&region))?;
    let FrameBody { number, positions, events } = caller.json(body).await?;
    if events.len() > limits::FRAME_EVENTS {
        Err(Code::Limit.because(format!("a frame may have {} events", limits::FRAME_EVENTS)))?;
    }
    events.iter().try_for_each(|event| event.check(&region))?;
    caller.count_body(&region)?;

    let (began, call) = (Instant::now(), caller.call(&region, Op::Frame(Box::new(Frame { number, positions }))));
    let (taken, made_key) = caller.gateway.sessions.ask(caller.holder.role, call, caller.key.is_none()).await;
    let key = caller.key.clone().or(made_key).unwrap_or_else(keys::unused);
    let header = [(keys::HEADER, keys::format(&key))];
    let positions_error = match taken {
        Err(error) if error.code != Code::Conflict => return Ok((header, Failure::from(error)).into_response()),
        taken => taken.err(),
    };
    let left_ms = caller.timeout_ms().saturating_sub(began.elapsed().as_millis() as u32).max(1);
    let sent = events.into_iter().enumerate().map(|(at, event)| event.send(&caller, key_of_event(&key, at), left_ms));
    let results = join_all(sent).await.into_iter().map(EventResult::from).collect();
    Ok((header, Json(Taken { results, positions_error })).into_response())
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
