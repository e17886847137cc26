//! Sends one stage of a restore, as fast as the cluster takes it.

use super::call;
use crate::everyday::window::Window;
use anyhow::Context;
use indicatif::ProgressBar;
use lanternfall_client::{Call, Client, Pipeline};
use lanternfall_model::backup::{Request, can_go_on_after, is_done, pieces_of, requests_in};
use lanternfall_model::protocol::{Op, Outcome};
use lanternfall_model::{Code, Error, Map, limits};
use std::io;
use std::time::{Duration, Instant};

const BYTES_IN_FLIGHT: usize = 8 << 20;
/// A script waits for a compiler, so it counts as at least this much.
const SCRIPT_BYTES: usize = 32 << 10;
/// For the pieces before a request's last. If one fails, so does the last.
const UNHEEDED: u64 = u64::MAX;
/// A restore cannot be resumed, so it waits out a failover whatever the deadline that was asked for.
pub const TIMEOUT_MS: u32 = limits::TIMEOUT_MS;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);

pub fn call_of((id, op): Request) -> Call {
    Call::new(id, op).timeout_ms(TIMEOUT_MS)
}

/// A call, and its pieces if it is too large for one request.
struct Pieces {
    whole: Call,
    pieces: Vec<Call>,
}

impl Pieces {
    fn of(whole: Call) -> Pieces {
        let pieces = if let Op::Backup(request) = &whole.op { pieces_of(*request.clone()) } else { Vec::new() };
        let pieces = if pieces.len() > 1 { pieces } else { Vec::new() };
        Pieces { pieces: pieces.into_iter().map(|piece| call(&whole.object, piece, TIMEOUT_MS)).collect(), whole }
    }

    fn is_script(&self) -> bool {
        matches!(self.whole.op, Op::RestoreScript { .. })
    }

    fn bytes(&self) -> usize {
        self.whole.op.payload_bytes().max(if self.is_script() { SCRIPT_BYTES } else { 0 })
    }

    fn submit(&self, tag: u64, pipeline: &mut Pipeline) {
        let (last, earlier) = self.pieces.split_last().unwrap_or((&self.whole, &[]));
        earlier.iter().for_each(|piece| pipeline.submit(UNHEEDED, piece.clone()));
        pipeline.submit(tag, last.clone());
    }
}

/// Makes all the calls, in any order, and repeats for a while those that were not done for load. Returns those
/// that are still not done, if a restore can go on after that.
pub async fn send_all(
    client: &Client,
    calls: impl Iterator<Item = io::Result<Call>>,
    progress: &ProgressBar,
) -> anyhow::Result<Vec<(Call, Outcome)>> {
    let (mut calls, mut pipeline) = ((0..).zip(calls), client.pipeline());
    let (mut sent, mut outcomes, mut refused) = (Map::default(), Vec::new(), Vec::new());
    let (mut window, mut last_progress) = (Window::up_to(BYTES_IN_FLIGHT), Instant::now());
    loop {
        while let Some((tag, call)) = window.has_room().then(|| calls.next()).flatten() {
            let pieces = Pieces::of(call?);
            pieces.submit(tag, &mut pipeline);
            let place = window.enter(pieces.bytes(), Instant::now());
            sent.insert(tag, (pieces, place));
        }
        if sent.is_empty() {
            return Ok(refused);
        }
        pipeline.drain(&mut outcomes).await;
        outcomes.retain(|(tag, _)| *tag != UNHEEDED);
        let is_patient = last_progress.elapsed().as_millis() < TIMEOUT_MS.into();
        let (before, answered) = (sent.len(), outcomes.len());
        for (tag, outcome) in outcomes.drain(..) {
            // A script may have waited behind slow ones, and is safe to deploy twice.
            let may_repeat = |error: &Error| {
                error.code.is_turned_away() || (error.code == Code::Timeout && sent[&tag].0.is_script())
            };
            match outcome {
                Err(error) if is_patient && may_repeat(&error) => sent[&tag].0.submit(tag, &mut pipeline),
                Err(error) if !can_go_on_after(&error) => {
                    return Err(error).with_context(|| sent[&tag].0.whole.object.clone());
                }
                outcome => {
                    let (done, place) = sent.remove(&tag).expect("it was sent");
                    window.leave(place, Instant::now());
                    progress.inc(requests_in(&done.whole.op));
                    if !is_done(&done.whole.op, &outcome) {
                        refused.push((done.whole, outcome));
                    }
                }
            }
        }
        let done = before - sent.len();
        if done > 0 {
            last_progress = Instant::now();
        }
        if done < answered {
            tokio::time::sleep(OVERLOAD_PAUSE).await;
        }
    }
}
