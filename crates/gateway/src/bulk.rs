//! `POST /v1/objects`: a stream of JSON Lines, each created as it arrives.
//!
//! Thousands of lines are under way at once, so a bad line cannot stop those after it at any exact place. Lines are
//! therefore independent: every good one is created, and the answer names the bad ones.
//!
//! A load that is sent again tries its refused lines afresh, and a late copy must not. So each *round* of a load gives a line
//! another key, which is used only once the earlier rounds' keys have refusals.
//! No key is ever freed, and a load that names no round is in the first.

use crate::caller::{Caller, parse_object, without_bom};
use crate::failure::{Answer, Refusal, status_of};
use crate::uploads::{BODY_BYTES, BODY_TIMEOUT, Upload, broken_off};
use crate::{NewObject, keys};
use axum::body::Body;
use axum::extract::Query;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::StreamExt;
use lanternfall_client::{Call, Pipeline};
use lanternfall_model::{Cause, Code, Error, Map, Name, Role, check_id};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const LINES_IN_FLIGHT: usize = 8_192;
const BYTES_IN_FLIGHT: usize = 2 << 20;
/// The gateway's one thread serves others between batches.
const LINES_PER_BATCH: u64 = 512;
/// Two loads at once fit in a creator's room, so they cannot fill the queues that all callers share.
const STREAM_WEIGHT: usize = 2_000;
const FAILURES_LISTED: usize = 1_000;
/// Each round keeps a key for every refused line, so there are only so many.
const LAST_ROUND: u32 = 16;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize)]
struct BadLine {
    line: u64,
    id: Option<Name>,
    #[serde(flatten)]
    error: Error,
}

struct Sent {
    call: Call,
    /// The number of its object in the whole load.
    object: u64,
    round: u32,
    bytes: usize,
    at: Instant,
}

struct Load {
    caller: Caller,
    pipeline: Pipeline,
    round: u32,
    /// By line number.
    in_flight: Map<u64, Sent>,
    bytes_in_flight: usize,
    lines: u64,
    /// The number of the latest object in its whole load. Blank lines do not count.
    objects: u64,
    created: u64,
    failed: u64,
    failures: BTreeMap<u64, BadLine>,
    /// Set when an owner does not answer or the token is revoked, since every further batch would fare the same.
    has_stopped: bool,
    /// A line whose error speaks only for this try. It goes before the others in the answer, since it asks for another.
    first_open: Option<BadLine>,
    /// Some line may yet be created.
    has_doubt: bool,
}

#[derive(Deserialize)]
pub struct Place {
    /// How many objects of the same load went in earlier requests.
    #[serde(default)]
    loaded_before: u32,
    round: Option<NonZeroU32>,
}

pub async fn load(caller: Caller, Query(place): Query<Place>, body: Body) -> Answer {
    caller.require(Role::Creator, "create objects")?;
    if place.round.is_some() && caller.key.is_none() {
        Err(Code::Invalid.because("only a load with an Idempotency-Key has rounds"))?;
    }
    let round = place.round.map_or(1, NonZeroU32::get);
    if round > LAST_ROUND {
        Err(Code::Limit
            .because(format!("a load has {LAST_ROUND} rounds; send the objects that are left under a new key")))?;
    }
    let _place = caller.gateway.streams.enter(&caller.holder, STREAM_WEIGHT)?;
    let upload = caller.gateway.uploads.reserve(&caller.holder, BYTES_IN_FLIGHT + 2 * BODY_BYTES)?;
    let mut load = Load {
        pipeline: caller.client().pipeline(),
        caller,
        round,
        in_flight: Map::default(),
        bytes_in_flight: 0,
        lines: 0,
        objects: place.loaded_before.into(),
        created: 0,
        failed: 0,
        failures: BTreeMap::new(),
        has_stopped: false,
        first_open: None,
        has_doubt: false,
    };
    load.read(body, &upload).await;
    while !load.in_flight.is_empty() {
        load.collect().await;
    }
    Ok(load.into_response())
}

impl Load {
    async fn read(&mut self, body: Body, upload: &Upload) {
        let mut chunks = body.into_data_stream();
        let mut line = Vec::new();
        loop {
            let next = upload.unless_stopped(timeout(BODY_TIMEOUT, chunks.next())).await;
            let next = match self.caller.check_token().and(next) {
                Ok(next) => next,
                Err(error) => {
                    self.has_stopped = true;
                    return self.fail(self.lines + 1, None, error);
                }
            };
            let chunk = match next {
                Ok(Some(Ok(chunk))) => chunk,
                Ok(None) if line.is_empty() => return,
                Ok(None) => return self.take_line(&line),
                Ok(Some(Err(_))) | Err(_) => {
                    return self.fail(self.lines + 1, None, broken_off());
                }
            };
            for piece in chunk.split_inclusive(|byte| *byte == b'\n') {
                if line.len() <= BODY_BYTES {
                    line.extend_from_slice(piece);
                }
                if piece.ends_with(b"\n") {
                    self.take_line(&line);
                    line.clear();
                    self.make_room().await;
                    if self.has_stopped {
                        return;
                    }
                }
            }
            self.pipeline.flush();
        }
    }

    fn take_line(&mut self, text: &[u8]) {
        self.lines += 1;
        if text.len() <= BODY_BYTES && without_bom(text).trim_ascii().is_empty() {
            return;
        }
        self.objects += 1;
        match self.parse(text) {
            Ok(call) => self
                .send(self.lines, Sent { call, object: self.objects, round: 1, bytes: text.len(), at: Instant::now() }),
            Err(error) => self.fail(self.lines, None, error),
        }
    }

    fn parse(&self, text: &[u8]) -> Result<Call, Error> {
        if text.len() > BODY_BYTES {
            return Err(Code::Limit.because(format!("the line is longer than {BODY_BYTES} bytes")));
        }
        let text = without_bom(text).trim_ascii_end();
        // Serde counts lines from the start of the text that it was given.
        let invalid =
            |cause: serde_json::Error| Code::Invalid.because(cause.to_string().replace(" line 1 column ", " column "));
        let mut new: NewObject = parse_object(text).map_err(invalid)?;
        let id = new.id.take().ok_or_else(|| Code::Invalid.because("the object has no id"))?;
        check_id(&id)?;
        Ok(self.caller.call(&id, new.into_op()))
    }

    /// With its number in the key, an id that is listed twice gets `exists`, as it does without a key.
    fn keyed(&self, Sent { call, object, round, .. }: &Sent) -> Call {
        let (call, Some(key)) = (call.clone(), &self.caller.key) else { return call.clone() };
        let later = if *round > 1 { format!("/{round}") } else { String::new() };
        call.key(keys::part(key, format_args!("{object}{later}")))
    }

    fn send(&mut self, line: u64, sent: Sent) {
        self.pipeline.submit(line, self.keyed(&sent));
        self.bytes_in_flight += sent.bytes;
        self.in_flight.insert(line, sent);
    }

    async fn make_room(&mut self) {
        if self.lines.is_multiple_of(LINES_PER_BATCH) {
            self.pipeline.flush();
            tokio::task::yield_now().await;
        }
        while self.in_flight.len() >= LINES_IN_FLIGHT || self.bytes_in_flight >= BYTES_IN_FLIGHT {
            self.collect().await;
        }
    }

    async fn collect(&mut self) {
        let (mut outcomes, mut again) = (Vec::new(), Vec::new());
        self.pipeline.drain(&mut outcomes).await;
        for (line, outcome) in outcomes {
            let sent = self.in_flight.remove(&line).expect("each line has one outcome");
            self.bytes_in_flight -= sent.bytes;
            match outcome {
                Ok(_) => self.created += 1,
                Err(error) if error.code == Code::Overloaded && sent.at.elapsed() < self.caller.timeout() => {
                    again.push((line, sent));
                }
                Err(error) if error.is_final() && sent.round < self.round => {
                    self.send(line, Sent { round: sent.round + 1, ..sent });
                }
                Err(error) => {
                    self.has_stopped |= error.code.is_transient() || *error.cause() == Cause::Revoked;
                    self.fail(line, Some(sent.call.object), error);
                }
            }
        }
        if !again.is_empty() {
            sleep(OVERLOAD_PAUSE).await;
            again.into_iter().for_each(|(line, sent)| self.send(line, sent));
        }
    }

    fn fail(&mut self, line: u64, id: Option<Name>, error: Error) {
        self.failed += 1;
        self.has_doubt |= error.code == Code::Timeout;
        let bad = BadLine { line, id, error };
        if !bad.error.is_final() && self.first_open.as_ref().is_none_or(|open| line < open.line) {
            self.first_open = Some(bad.clone());
        }
        self.failures.insert(line, bad);
        if self.failures.len() > FAILURES_LISTED {
            self.failures.pop_last();
        }
    }

    fn into_response(self) -> Response {
        let Load { created, failed, lines, has_stopped, .. } = self;
        let failures: Vec<BadLine> = self.failures.into_values().collect();
        let Some(BadLine { line, error, .. }) = self.first_open.as_ref().or(failures.first()) else {
            return Json(json!({ "created": created })).into_response();
        };
        // A code that turns a request away would promise that no line was created.
        let is_begun = error.code.is_turned_away() && (created > 0 || self.has_doubt);
        let error = if is_begun { &Code::Timeout.because(error.to_string()) } else { error };
        let status = status_of(error);
        let rest = if has_stopped {
            format!(", and nothing after line {lines} was tried")
        } else if self.caller.key.is_some() && self.round < LAST_ROUND {
            format!("; the key keeps these refusals until round {}", self.round + 1)
        } else {
            String::new()
        };
        let error =
            error.code.because(format!("line {line}: {} ({created} created, {failed} failed{rest})", error.message));
        let (code, mut body) = (error.code, json!(Refusal { error, is_final: self.first_open.is_none() }));
        (body["created"], body["failed"], body["lines"]) = (created.into(), failed.into(), lines.into());
        body["failures"] = json!(failures);
        (status, Extension(code), Json(body)).into_response()
    }
}
