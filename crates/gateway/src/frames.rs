//! A region's positions and events in one request.
//!
//! The positions go first, and then each event as a request of its own, under its own key. A frame as a whole takes no key. Its
//! positions are not saved, so only its `Frame-Time` can tell a late copy from a frame of a game server that has begun to count anew.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::keys;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::http::HeaderMap;
use lanternfall_api::frames::{self, Event, EventResult, Taken};
use lanternfall_client::Call;
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::{Key, Op, Outcome};
use lanternfall_model::{Code, Error, Name};
use std::time::Instant;

/// With whether the node must make its key.
fn call_of(event: Event, caller: &Caller, timeout_ms: u32) -> (Call, bool) {
    let needs_key = !event.has_key();
    let mut call = event.into_call(|object, op| caller.call(object, op)).timeout_ms(timeout_ms);
    call.extra.get_or_insert_default().mark_as_of_frame();
    (call, needs_key)
}

fn result_of((outcome, made_key): (Outcome, Option<Key>), needs_key: bool) -> EventResult {
    EventResult::of(outcome, || needs_key.then(|| made_key.unwrap_or_else(keys::unused)))
}

/// The `Frame-Time`, which travels as a brief key. The gateway cannot supply it, since a proxy may have held the frame for long.
fn time_of_frame(region: &str, headers: &HeaderMap) -> Result<Key, Error> {
    let time = headers.get("frame-time");
    let born_ms = time.and_then(|time| u64::from_str_radix(time.to_str().ok()?, 16).ok()).ok_or_else(|| {
        Code::Invalid.because(format!(
            "a frame needs the header Frame-Time, in hex: TIME from the key lf1-TIME-... that \
             GET /v1/objects/{region}/key gives, plus the milliseconds since you got it"
        ))
    })?;
    Ok(Key::Made { born_ms, nonce: 0 })
}

pub async fn take(caller: Caller, Path(region): Path<Name>, headers: HeaderMap, body: Body) -> Answer<Json<Taken>> {
    check_bare("region", &region).and(caller.holder.check_region(&region))?;
    let (frame, events) = frames::parse(&region, &caller.body(body).await?, caller.key.as_ref())?;

    let began = Instant::now();
    let time = time_of_frame(&region, &headers)?;
    let call = caller.call(&region, Op::Frame(Box::new(frame)));
    let positions_error = match caller.ask(call.key(time)).await {
        Err(error) if error.code != Code::Conflict => Err(error)?,
        taken => taken.err(),
    };
    Ok(Json(Taken { results: run_events(&caller, events, caller.left_ms(began)).await, positions_error }))
}

/// Gives a result for each event, and runs those that are valid.
async fn run_events(caller: &Caller, events: Vec<Result<Event, Error>>, timeout_ms: u32) -> Vec<EventResult> {
    let faults = Vec::from_iter(events.iter().map(|event| event.as_ref().err().cloned()));
    let calls = Vec::from_iter(events.into_iter().flatten().map(|event| call_of(event, caller, timeout_ms)));
    let needs_keys = Vec::from_iter(calls.iter().map(|(_, needs_key)| *needs_key));
    let answers = caller.gateway.sessions.ask_in_order(caller.holder.role, calls).await;
    frames::with_faults(faults, answers.into_iter().zip(needs_keys).map(|(answer, needs)| result_of(answer, needs)))
}
