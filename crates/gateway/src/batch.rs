//! `POST /v1/batch`: many calls in one request, each with its own key, deadline and outcome.
//!
//! The calls start in the order of their lines, and all have started when the answer's head leaves. Each outcome is
//! sent as it comes, so a slow handler or a failed shard delays only its own calls.
//!
//! A batch counts as one client, or as part of the client that it names. Such a client is told when the owner has a slow
//! call, after which a later call may go by any node.

use crate::caller::{CLIENT_HEADER, Caller, unexpected};
use crate::failure::{Answer, Refusal};
use crate::{keys, objects, unread};
use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use lanternfall_api::objects::Bound;
use lanternfall_api::{Method, Order, Parts, Repetition, Uri, check_timeout_ms, parse_envelope, routes};
use lanternfall_api::{status_of, unused, without_bom};
use lanternfall_client::UnreadShare;
use lanternfall_model::protocol::{self, Key, Op};
use lanternfall_model::{Code, Error, Map, Name, Role};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::task::unconstrained;

const LINES: usize = 1_000;
/// A chunk of the answer ends with the line that passes this size.
const CHUNK_BYTES: usize = 64 << 10;
/// Most calls have ended by then, and need no word of their start.
const SLOW_AFTER: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    method: Name,
    path: String,
    key: Option<String>,
    timeout_ms: Option<u64>,
    body: Option<Box<RawValue>>,
}

enum Work {
    Order(Order),
    Get(Name, Bound),
    Key(Name),
}

struct Call {
    caller: Caller,
    work: Work,
}

/// With the key that the node has made, if the call needed one and that key keeps its outcome.
type Ending = (Result<Box<RawValue>, Error>, Option<Key>);

#[derive(Serialize)]
struct Told<T> {
    line: usize,
    status: u16,
    body: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
}

/// One line of the answer, for the call with this number.
enum News {
    Started(usize),
    Ended(usize, Ending),
}

/// The object of each call that has not ended, by the call's number.
type Open = Arc<Mutex<Map<usize, Name>>>;

/// What stands for each `{…}` of the route, if the path is that route's.
fn names_in(route: &str, path: &str) -> Option<Vec<Name>> {
    let (mut parts, mut names) = (path.split('/'), Vec::new());
    for expected in route.split('/') {
        match parts.next()? {
            part if expected.starts_with('{') => names.push(part.into()),
            part if part != expected => return None,
            _ => {}
        }
    }
    parts.next().is_none().then_some(names)
}

impl Work {
    fn of(method: &Method, uri: &Uri, body: &[u8]) -> Result<Work, Error> {
        let plain = routes::PLAIN.into_iter().map(|(method, route, parse)| (method, route, Some(parse)));
        let reads = [routes::OBJECT, routes::KEY].map(|route| (Method::GET, route, None));
        let mut candidates = plain.chain(reads).filter(|(taken, ..)| taken == method && !uri.path().contains('%'));
        let (route, parse, names) = candidates
            .find_map(|(_, route, parse)| Some((route, parse, names_in(route, uri.path())?)))
            .ok_or_else(|| Code::Invalid.because(format!("a batch cannot carry {method} {}", uri.path())))?;
        unused::check_query(method, route, uri)?;
        if uri.query().is_some() && lanternfall_api::timeout_ms_of(uri)?.is_some() {
            return Err(Code::Invalid.because("in a batch, timeout_ms is a field of the line"));
        }
        if route != routes::EVENT && unused::takes_no_body(method, route) {
            unused::check_empty(body)?;
        }
        let parts = Parts { names: &names, uri, body };
        Ok(match parse {
            Some(parse) => Work::Order(parse(parts)?),
            None if route == routes::KEY => Work::Key(parts.id()?.into()),
            None => Work::Get(parts.id()?.into(), parts.query()?),
        })
    }
}

impl Call {
    fn of(batch: &Caller, Line { method, path, key, timeout_ms, body }: Line) -> Result<Call, Error> {
        let invalid = |cause: &dyn std::fmt::Display| Code::Invalid.because(format!("the call is not valid: {cause}"));
        let body = body.as_ref().map_or(&b""[..], |body| body.get().as_bytes());
        let method = Method::from_bytes(method.as_bytes()).map_err(|cause| invalid(&cause))?;
        let uri = Uri::try_from(path).map_err(|cause| invalid(&cause))?;
        let work = Work::of(&method, &uri, body)?;
        let key = key.map(|key| keys::parse(key.as_bytes())).transpose()?;
        Ok(Call { caller: batch.for_line(key, check_timeout_ms(timeout_ms)?, body.len())?, work })
    }

    fn object(&self) -> &Name {
        let (Work::Order(Order { object, .. }) | Work::Get(object, _) | Work::Key(object)) = &self.work;
        object
    }

    /// The object and the avatar, if it is an avatar's event.
    fn place(&self) -> Option<(&Name, &Name)> {
        let Work::Order(Order { object, op: Op::Event { avatar: Some(avatar), .. }, .. }) = &self.work else {
            return None;
        };
        Some((object, avatar))
    }

    /// It goes to the gateway's session when it is first polled.
    async fn run(self) -> Ending {
        let Call { caller, work } = self;
        let read = match work {
            Work::Order(Order { object, op, stay, repetition: Repetition::Keyed, show }) => {
                return caller.in_stay(stay).apply(&object, op, show).await;
            }
            Work::Order(Order { object, op, stay, show, .. }) => {
                let reply = Box::pin(async move { caller.in_stay(stay).read(&object, op).await }).await;
                reply.and_then(|reply| show(reply).ok_or_else(unexpected))
            }
            Work::Get(id, bound) => Box::pin(objects::view(&caller, &id, bound)).await.map(|view| json_of(&view)),
            Work::Key(id) => Box::pin(objects::brief_key(&caller, &id)).await.map(|key| json_of(&key)),
        };
        (read, None)
    }
}

fn json_of(answer: &impl Serialize) -> Box<RawValue> {
    to_raw_value(answer).expect("an answer has a JSON form")
}

/// For a world in version 0.4.0's format, which can order only an avatar's events at one object, as in a frame. An event
/// that is alone in its batch gets no mark, since it would then wait for its avatar's calls in other requests too.
fn keep_places(calls: &mut [Result<Call, Error>]) {
    let (mut last_at, mut followed) = (Map::default(), Vec::new());
    for (at, call) in calls.iter().enumerate() {
        if let Some(earlier) = call.as_ref().ok().and_then(Call::place).and_then(|place| last_at.insert(place, at)) {
            followed.extend([earlier, at]);
        }
    }
    for at in followed {
        calls[at].iter_mut().for_each(|call| call.caller.order = protocol::Order::OfFrame);
    }
}

/// An owner starts a session's requests to an object in order, so its answer to a later question proves the calls' start.
fn starts(caller: Arc<Caller>, open: Open, began: Instant) -> impl Stream<Item = News> {
    let questions = tokio::time::sleep(SLOW_AFTER).map(move |()| {
        let mut by_object = Map::<Name, Vec<usize>>::default();
        for (line, object) in open.lock().expect("no holder of the lock panics").iter() {
            by_object.entry(object.clone()).or_default().push(*line);
        }
        let ask = |(object, lines): (Name, Vec<usize>)| {
            let answer = caller.gateway.sessions.has_started_all(caller.holder.role, &object, began);
            answer.map(|has_started| stream::iter(if has_started { lines } else { Vec::new() }))
        };
        FuturesUnordered::from_iter(by_object.into_iter().map(ask)).flatten()
    });
    questions.flatten_stream().map(News::Started)
}

fn write_line(caller: &Caller, began: Instant, (line, (outcome, key)): (usize, Ending), into: &mut Vec<u8>) {
    let key = key.as_ref().map(keys::format);
    caller.gateway.latency.record(began.elapsed());
    match outcome {
        Ok(body) => serde_json::to_writer(&mut *into, &Told { line, status: 200, body, key }),
        Err(error) => {
            caller.gateway.errors.note(error.code);
            let status = status_of(&error).as_u16();
            serde_json::to_writer(&mut *into, &Told { line, status, body: Refusal::from(error), key })
        }
    }
    .expect("an answer has a JSON form");
    into.push(b'\n');
}

/// Takes each outcome as it comes, however slow the reader is, so that all that waits for the reader is counted.
struct Writer {
    caller: Arc<Caller>,
    began: Instant,
    /// The numbers of the lines that may change something, in order.
    changes: Vec<usize>,
    share: Arc<UnreadShare>,
}

impl Writer {
    async fn relay(&self, mut endings: impl Stream<Item = News> + Unpin, chunks: &mpsc::UnboundedSender<Bytes>) {
        while let Some(first) = endings.next().await {
            let mut chunk = Vec::new();
            self.write(first, &mut chunk);
            while chunk.len() < CHUNK_BYTES
                && let Some(Some(ending)) = endings.next().now_or_never()
            {
                self.write(ending, &mut chunk);
            }
            chunk.shrink_to_fit();
            _ = chunks.send(unread::counted(&self.share, chunk.into()));
            // The connection must get its turn to send that, or a quick reader would seem slow.
            tokio::task::yield_now().await;
        }
    }

    fn write(&self, news: News, into: &mut Vec<u8>) {
        let (line, (mut outcome, key)) = match news {
            News::Started(line) => return into.extend(format!("{{\"line\":{line},\"started\":true}}\n").bytes()),
            News::Ended(line, ending) => (line, ending),
        };
        let bytes = outcome.as_ref().map_or(0, |body| body.get().len());
        if bytes > unread::SMALL_BYTES && !self.share.has_room(bytes) {
            outcome = Err(unread::no_room(self.changes.binary_search(&line).is_ok()));
        }
        write_line(&self.caller, self.began, (line, (outcome, key)), into);
    }
}

pub async fn take(caller: Caller, headers: HeaderMap, body: Body) -> Answer {
    if caller.key.is_some() {
        Err(Code::Invalid.because("a batch takes no Idempotency-Key; give each line its own `key`"))?;
    }
    let (text, began) = (caller.body(body).await?, Instant::now());
    let numbered = (1..).zip(without_bom(&text).split(|byte| *byte == b'\n'));
    let lines = Vec::from_iter(numbered.filter(|(_, line)| !line.trim_ascii().is_empty()).take(LINES + 1));
    if lines.len() > LINES {
        Err(Code::Limit.because(format!("a batch may have {LINES} calls")))?;
    }
    let share = caller.gateway.unread.admit(&caller.holder)?;
    let place =
        (caller.holder.role == Role::Creator).then(|| caller.gateway.batches.enter(&caller.holder, lines.len()));
    let place = place.transpose().map_err(|full| full.reworded("too many calls are open on this node"))?;
    let tells_starts = headers.contains_key(CLIENT_HEADER);
    let caller =
        if tells_starts { caller } else { caller.for_client(getrandom::u64().expect("the system has randomness")) };
    let caller = Arc::new(caller.without_body());
    let read = |&(number, text): &(usize, &[u8])| match parse_envelope(text) {
        Ok(line) => Ok(Call::of(&caller, line)),
        Err(cause) => Err(Code::Invalid.because(format!("line {number} is no call, and none was made: {cause}"))),
    };
    let mut calls: Vec<_> = lines.iter().map(read).collect::<Result<_, _>>()?;
    if caller.order == protocol::Order::None {
        keep_places(&mut calls);
    }

    let is_change = |call: &Call| matches!(call.work, Work::Order(Order { repetition: Repetition::Keyed, .. }));
    let changes = lines.iter().zip(&calls).filter(|(_, call)| call.as_ref().is_ok_and(is_change));
    let changes = Vec::from_iter(changes.map(|((line, _), _)| *line));
    let told = lines.iter().zip(&calls).filter(|_| tells_starts);
    let objects = told.filter_map(|(&(line, _), call)| Some((line, call.as_ref().ok()?.object().clone())));
    let unended = Open::new(Mutex::new(objects.collect()));

    let (mut ended, open) = (Vec::new(), FuturesUnordered::new());
    for (&(line, _), call) in lines.iter().zip(calls) {
        // Second tries leave as the calls are woken. Tokio's budget would put some off, and wake those in reverse.
        match call.map(|call| Box::pin(unconstrained(call.run()).map(move |ending| (line, ending)))) {
            Ok(mut running) => match running.as_mut().now_or_never() {
                Some(ending) => ended.push(ending),
                None => open.push(running),
            },
            Err(error) => ended.push((line, (Err(error), None))),
        }
    }
    let starts = tells_starts.then(|| starts(caller.clone(), unended.clone(), began).boxed());
    let note_end = move |(line, ending)| {
        unended.lock().expect("no holder of the lock panics").remove(&line);
        Some(News::Ended(line, ending))
    };
    // The answer ends with the last outcome, whatever questions are still open.
    let endings = stream::iter(ended).chain(open).map(note_end).chain(stream::iter([None]));
    let news = stream::select(endings, stream::iter(starts).flatten().map(Some));
    let news = news.scan((), |(), news| std::future::ready(news)).fuse();
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let writer = Writer { caller, began, changes, share };
    tokio::spawn(async move {
        tokio::select! {
            () = writer.relay(news, &sender) => {}
            () = sender.closed() => {}
        }
    });
    let chunks = stream::poll_fn(move |context| {
        let _kept_until_read = &place;
        receiver.poll_recv(context).map(|chunk| chunk.map(Ok::<_, Infallible>))
    });
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], crate::streams::UNBUFFERED, Body::from_stream(chunks))
        .into_response())
}
