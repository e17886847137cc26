//! Frames: from `lf_frame`'s arrays, or from a request's body with their events.

use crate::requests::Routed;
use crate::worker::Started;
use futures_util::future::join_all;
use lanternfall_api::frames::{self, EventResult, Taken};
use lanternfall_client::{Answer, Client};
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::Reply;
use lanternfall_model::space::{Frame, Point, Positions, is_in_range};
use lanternfall_model::{Code, Error, Set, limits};

pub fn check_count(count: usize) -> Result<(), Error> {
    if count > limits::FRAME_POSITIONS {
        return Err(Code::Limit.because(format!("a frame may have {} positions", limits::FRAME_POSITIONS)));
    }
    Ok(())
}

fn check_points(positions: &Positions) -> Result<(), Error> {
    let Some(at) = positions.points().position(|point| !is_in_range(point)) else { return Ok(()) };
    let (id, most) = (positions.ids().nth(at).unwrap_or_default(), limits::COORDINATE_MAX);
    Err(Code::Invalid.because(format!("the coordinates of {id} must be numbers within {most:e} of 0")))
}

fn check_region(client: &Client, region: &str) -> Result<(), Error> {
    check_bare("region", region).and(client.holder().check_region(region))
}

/// Each id ends with a zero.
pub fn of_arrays(client: &Client, region: &str, number: u64, ids: &str, points: &[Point]) -> Result<Started, Error> {
    check_region(client, region)?;
    // On the wire a space ends an id, so an owner could not tell that one had been given.
    let checked = |(id, point): (_, &Point)| check_bare("avatar", id).map(|()| (id, *point));
    let positions = ids.split_terminator('\0').zip(points).map(checked).collect::<Result<_, _>>()?;
    check_points(&positions)?;
    Ok(answer(client.frame(region, Frame { number, positions }), Vec::new(), Vec::new()))
}

/// The events leave straight after the positions, and so keep their place among the client's requests. Whatever would
/// make an owner refuse the positions must therefore be found first.
pub fn with_events(routed: Routed) -> Result<Started, Error> {
    let region = &routed.parts.names[0];
    check_region(routed.client, region)?;
    let (frame, events) = frames::parse(region, routed.parts.body, routed.key.as_ref())?;
    check_count(frame.positions.len()).and(check_points(&frame.positions))?;
    let mut ids = Set::default();
    if let Some(id) = frame.positions.ids().find(|id| !ids.insert(*id)) {
        return Err(Code::Invalid.because(format!("{id} is in the frame twice")));
    }
    drop(ids);
    let taken = routed.client.with_timeout(routed.timeout()).frame(region, frame);
    let faults = events.iter().map(|event| event.as_ref().err().cloned()).collect();
    let calls = events.into_iter().flatten().map(|event| event.into_call(|object, op| routed.call(object, op)));
    Ok(answer(taken, faults, calls.map(|call| routed.client.request(call)).collect()))
}

fn answer(taken: Answer<u64>, faults: Vec<Option<Error>>, events: Vec<Answer<Reply>>) -> Started {
    Started::answer(async move {
        let positions_error = match taken.await {
            // Events that have left may apply, so their results must be told.
            Err(error) if error.code != Code::Conflict && events.is_empty() => return Err(error),
            taken => taken.err(),
        };
        let results = join_all(events).await.into_iter().map(|outcome| EventResult::of(outcome, || None));
        Ok(Taken { results: frames::with_faults(faults, results), positions_error })
    })
}
