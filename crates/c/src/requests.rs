//! Finds a request's route, and sends what it means through the Rust client.

use crate::worker::Started;
use crate::{frames, watches};
use lanternfall_api::objects::{self, Bound, Ids, is_owners_answer};
use lanternfall_api::routes::{self, Parse};
use lanternfall_api::watch::IdsInQuery;
use lanternfall_api::{BODY_BYTES, DEFAULT_TIMEOUT_MS, Method, Order, Parts, Repetition, Uri};
use lanternfall_api::{owners_share_ms, timeout_ms_of, unexpected, unused};
use lanternfall_client::{Call, Client, keys};
use lanternfall_model::protocol::{Key, Op};
use lanternfall_model::{Code, Error, Map, Name};
use percent_encoding::percent_decode_str;
use serde_json::json;
use std::{future::ready, time::Duration};

pub fn bounded(body: &[u8]) -> Result<&[u8], Error> {
    if body.len() > BODY_BYTES {
        return Err(Code::Limit.because(format!("the request's body is larger than {BODY_BYTES} bytes")));
    }
    Ok(body)
}

/// Whether the path is that of one of the routes that stream. An event or a store's key may also be named `watch`.
pub fn is_watch(path: &[u8]) -> bool {
    let path = path.split(|byte| *byte == b'?').next().unwrap_or_default();
    path.ends_with(b"/watch") && matches!(path.iter().filter(|byte| **byte == b'/').count(), 2 | 4)
}

/// A request that has found its route.
pub struct Routed<'a> {
    pub client: &'a Client,
    pub tag: u64,
    pub parts: Parts<'a>,
    pub key: Option<Key>,
    timeout_ms: Option<u32>,
}

impl Routed<'_> {
    pub fn timeout_ms(&self) -> u32 {
        self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms().into())
    }

    pub fn call(&self, object: &str, op: Op) -> Call {
        let mut call = Call::new(object, op).timeout_ms(self.timeout_ms());
        if let Some(timeout_ms) = self.timeout_ms {
            call.extra.get_or_insert_default().timeout_ms = Some(owners_share_ms(timeout_ms));
        }
        call
    }
}

type Start = fn(Routed) -> Result<Started, Error>;

const OTHER_ROUTES: [(Method, &str, Start); 9] = [
    (Method::GET, routes::OBJECT, get),
    (Method::GET, routes::KEY, brief_key),
    (Method::GET, routes::OWNER, owner),
    (Method::POST, routes::ANNOUNCE, announce),
    (Method::POST, routes::FRAMES, frames::with_events),
    (Method::GET, routes::WATCH_OBJECT, watches::object),
    (Method::GET, routes::WATCH_OBJECTS, |it| watches::objects(&it, &it.parts.query::<IdsInQuery>()?.split())),
    (Method::POST, routes::WATCH_OBJECTS, |it| watches::objects(&it, &it.parts.json::<Ids>()?.ids)),
    (Method::GET, routes::WATCH_REGION, watches::region),
];

enum Handler {
    Plain(Parse),
    Other(Start),
}

struct Route {
    method: Method,
    path: &'static str,
    handler: Handler,
}

/// The gateway's router matches paths with the same library.
pub struct Router(matchit::Router<Vec<Route>>);

impl Router {
    pub fn new() -> Router {
        unused::prepare();
        let plain = routes::PLAIN.map(|(method, path, parse)| Route { method, path, handler: Handler::Plain(parse) });
        let others = OTHER_ROUTES.map(|(method, path, start)| Route { method, path, handler: Handler::Other(start) });
        let mut by_path = Map::<_, Vec<_>>::default();
        plain.into_iter().chain(others).for_each(|route| by_path.entry(route.path).or_default().push(route));
        let mut router = matchit::Router::new();
        by_path.into_iter().for_each(|(path, routes)| router.insert(path, routes).expect("no two paths clash"));
        Router(router)
    }

    fn find(&self, method: &str, path: &str) -> Result<(&Route, Vec<Name>), Error> {
        let unknown = || Code::Invalid.because(format!("this library has no route {method:.20} {path:.400}"));
        let found = self.0.at(path).map_err(|_| unknown())?;
        let route = found.value.iter().find(|route| route.method == method).ok_or_else(unknown)?;
        let decode = |(part, name)| match percent_decode_str(name).decode_utf8() {
            Ok(name) => Ok(Name::from(&*name)),
            Err(_) => Err(Code::Invalid.because(format!("the path's {part} is not valid text in UTF-8"))),
        };
        Ok((route, found.params.iter().map(decode).collect::<Result<_, _>>()?))
    }

    pub fn start(
        &self,
        client: &Client,
        tag: u64,
        method: &str,
        path: &str,
        body: &str,
        key: Option<&str>,
    ) -> Result<Started, Error> {
        let uri = parse_path(path)?;
        let (route, names) = self.find(method, uri.path())?;
        unused::check_query(&route.method, route.path, &uri)?;
        if unused::takes_no_body(&route.method, route.path) {
            unused::check_empty(body.as_bytes())?;
        }
        let key = key.map(|key| keys::parse(key.as_bytes())).transpose()?;
        let parts = Parts { names: &names, uri: &uri, body: body.as_bytes() };
        let routed = Routed { client, tag, parts, key, timeout_ms: timeout_ms_of(&uri)? };
        match route.handler {
            Handler::Plain(parse) => Ok(plain(parse(parts)?, routed)),
            Handler::Other(start) => start(routed),
        }
    }
}

fn parse_path(path: &str) -> Result<Uri, Error> {
    // A parser of URIs drops all that follows `#`, so the request would go to another object or key.
    let uri = path.parse().ok().filter(|_| path.starts_with('/') && !path.contains('#'));
    uri.ok_or_else(|| Code::Invalid.because(format!("{path:.400} is no path; percent-encode the names in it")))
}

fn plain(Order { object, op, stay, repetition, show }: Order, routed: Routed) -> Started {
    let call = routed.call(&object, op).stay(stay);
    let key = routed.key.filter(|_| repetition == Repetition::Keyed);
    let reply = routed.client.request(key.into_iter().fold(call, Call::key));
    Started::Answer(Box::pin(async { show(reply.await?).ok_or_else(unexpected) }))
}

fn get(routed: Routed) -> Result<Started, Error> {
    let (id, bound) = (routed.parts.id()?, routed.parts.query::<Bound>()?);
    let holder = routed.client.holder().clone();
    let view = match bound.peek(&holder, id, routed.timeout_ms()) {
        Some(peek) => routed.client.peek(peek),
        None => routed.client.with_timeout(routed.timeout()).get(id),
    };
    Ok(Started::answer(async move { bound.show(&holder, view.await?) }))
}

/// A key bears the time of its session's last answer from that shard, so a first read makes that time fresh.
fn brief_key(routed: Routed) -> Result<Started, Error> {
    let (client, read) = (routed.client.clone(), routed.call(routed.parts.id()?, Op::Get { items: false }));
    let (first, began) = (client.request(read.clone()), std::time::Instant::now());
    let heard = |outcome: Result<_, Error>| outcome.err().filter(|error| !is_owners_answer(error)).map_or(Ok(()), Err);
    Ok(Started::answer(async move {
        heard(first.await)?;
        let left_ms = read.timeout_ms.saturating_sub(began.elapsed().as_millis() as u32).max(1);
        let (second, key) = client.request_with_made_key(read.timeout_ms(left_ms));
        heard(second.await)?;
        // A client that the cluster turns away makes no key.
        let key = key.await.map_err(|_| Code::Denied.because("the cluster no longer takes this client"))?;
        Ok(json!({ "key": keys::format(&key) }))
    }))
}

fn owner(routed: Routed) -> Result<Started, Error> {
    let (id, client) = (Name::from(routed.parts.id()?), routed.client.with_timeout(routed.timeout()));
    Ok(Started::answer(async move {
        let node = client.owner(&id).await?;
        Ok(objects::show_owner(&client.map(), &id, node))
    }))
}

fn announce(routed: Routed) -> Result<Started, Error> {
    let (region, ids) = objects::announcement(routed.client.holder(), routed.parts)?;
    routed.client.announce(region, ids);
    Ok(Started::answer(ready(Ok(json!({})))))
}
