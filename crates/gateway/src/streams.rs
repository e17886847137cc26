//! Server-sent events, and the node's room and time for them.
//!
//! One thread serves all of a node's HTTP. So a large view is turned into text once for all its watchers, and a
//! creator's streams share a budget of bytes. Waiting for it loses no state, since only the newest view is kept.

use crate::caller::Caller;
use crate::unread::counted;
use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Code, Error, Map, Name, Principal, Role};
use serde::Serialize;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// What one creator's open streams on one node may follow in all, and what all holders' may.
const OBJECTS_PER_CREATOR: usize = 5_000;
const OBJECTS: usize = 100_000;
const CREATOR_BYTES_PER_S: f64 = (128 << 20) as f64;
/// Sending any event costs about as much as this many bytes more.
const EVENT_BYTES: usize = 4 << 10;
/// How far a creator may run ahead of that budget.
const BURST: Duration = Duration::from_millis(20);
const LARGE_VIEW_BYTES: usize = 512;
const RENDERED_BYTES: usize = 4 << 20;
/// Lets both ends notice soon that the other has gone.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// How often a stream looks for room while its holder has too much unread.
const ROOM_POLL: Duration = Duration::from_millis(100);
/// Without this header, nginx holds an answer back until it has filled a buffer.
pub const UNBUFFERED: [(&str, &str); 1] = [("x-accel-buffering", "no")];

#[derive(Clone, Default)]
pub struct Streams(Arc<Mutex<Room>>);

#[derive(Default)]
struct Room {
    shares: Map<Principal, Share>,
    objects: usize,
    /// By id, version, age, and whether it has the private fields.
    rendered: Map<(Name, u64, u32, bool), Bytes>,
    rendered_bytes: usize,
}

struct Share {
    objects: usize,
    /// When what it has sent so far is paid for.
    paid_at: Instant,
}

pub struct Place {
    streams: Streams,
    holder: Principal,
    objects: usize,
}

impl Streams {
    fn room(&self) -> MutexGuard<'_, Room> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn objects(&self) -> usize {
        self.room().objects
    }

    pub fn enter(&self, holder: &Principal, objects: usize) -> Result<Place, Error> {
        let mut room = self.room();
        let own = room.shares.get(holder).map_or(0, |share| share.objects) + objects;
        if (holder.role == Role::Creator && own > OBJECTS_PER_CREATOR) || room.objects + objects > OBJECTS {
            return Err(Code::Overloaded.because("too many watches, log streams and bulk loads are open on this node"));
        }
        room.objects += objects;
        room.shares.entry(holder.clone()).or_insert(Share { objects: 0, paid_at: Instant::now() }).objects = own;
        Ok(Place { streams: self.clone(), holder: holder.clone(), objects })
    }

    /// The event that shows `view` to `holder`.
    pub fn view_event(&self, holder: &Principal, view: &ObjectView) -> Bytes {
        let render = || event("view", &lanternfall_api::objects::visible_to(holder, view.clone()));
        if view.state.bytes().len() + view.items.0.bytes().len() < LARGE_VIEW_BYTES {
            return render();
        }
        let (mut room, key) =
            (self.room(), (view.id.clone(), view.version, view.age_ms, holder.controls(&view.creator)));
        if let Some(text) = room.rendered.get(&key) {
            return text.clone();
        }
        if room.rendered_bytes > RENDERED_BYTES {
            (room.rendered, room.rendered_bytes) = Default::default();
        }
        let text = render();
        room.rendered_bytes += text.len();
        room.rendered.insert(key, text.clone());
        text
    }
}

impl Place {
    /// Charges for an event, and says when the stream may take its next, if not at once.
    fn charge(&self, bytes: usize) -> Option<Instant> {
        self.holder.as_creator()?;
        let (mut room, now) = (self.streams.room(), Instant::now());
        let paid_at = &mut room.shares.get_mut(&self.holder)?.paid_at;
        *paid_at = now.max(*paid_at) + Duration::from_secs_f64((bytes + EVENT_BYTES) as f64 / CREATOR_BYTES_PER_S);
        (*paid_at > now + BURST).then(|| *paid_at - BURST)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut room = self.streams.room();
        room.objects -= self.objects;
        if let Some(share) = room.shares.remove(&self.holder).filter(|share| share.objects > self.objects) {
            room.shares.insert(self.holder.clone(), Share { objects: share.objects - self.objects, ..share });
        }
    }
}

pub fn event(name: &str, data: &impl Serialize) -> Bytes {
    let mut text = format!("event: {name}\ndata: ").into_bytes();
    serde_json::to_writer(&mut text, data).expect("the data has a JSON form");
    text.extend_from_slice(b"\n\n");
    text.into()
}

/// Sends `events` until the caller leaves, its token is refused or the node is cut off.
pub fn respond(caller: &Caller, place: Place, events: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    let (gateway, bearer) = (caller.gateway.clone(), caller.bearer);
    let is_sound = move || gateway.config.tokens.check_bearer(bearer).is_ok();
    let share = caller.gateway.unread.share_of(&caller.holder);
    let events =
        stream::unfold((Box::pin(events), place, share, None), async |(mut events, place, share, resume_at)| {
            let next = async {
                if let Some(at) = resume_at {
                    sleep_until(at).await;
                }
                while !share.has_room(0) {
                    sleep(ROOM_POLL).await;
                }
                events.next().await
            };
            let (text, resume_at) = match timeout(KEEP_ALIVE, next).await {
                Ok(text) => text.map(|text| (counted(&share, text.clone()), place.charge(text.len())))?,
                Err(_) => (Bytes::from_static(b":\n\n"), resume_at),
            };
            Some((text, (events, place, share, resume_at)))
        });
    let body =
        caller.gateway.reach.guard(events).take_while(move |_| std::future::ready(is_sound())).map(Ok::<_, Infallible>);
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    (headers, UNBUFFERED, Body::from_stream(body)).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::{Items, Packed};

    fn holder(role: Role, name: &str) -> Principal {
        Principal::new(role, name.into())
    }

    #[test]
    fn watchers_share_a_large_views_text_but_not_its_private_fields() {
        let state = Packed::map([("_secret", Packed::number(7.0)), ("mural", Packed::text(&"x".repeat(9_000)))]);
        let (id, creator) = ("r:wall".into(), "cleo".into());
        let view = ObjectView { id, script: None, creator, state, items: Items::NONE, version: 3, age_ms: 0 };
        let streams = Streams::default();
        let [own, game, other] = [(Role::Creator, "cleo"), (Role::Game, "cleo"), (Role::Creator, "dora")]
            .map(|(role, name)| streams.view_event(&holder(role, name), &view));
        assert_eq!([&own, &game].map(|text| str::from_utf8(text).unwrap().contains("_secret")), [true, false]);
        assert_eq!(game.as_ptr(), other.as_ptr());
        assert_ne!(streams.view_event(&holder(Role::Game, "north"), &ObjectView { version: 4, ..view }), game);
    }

    #[test]
    fn a_creators_streams_wait_for_each_other_and_for_no_one_else() {
        let streams = Streams::default();
        let [busy, quiet, other, game] =
            [(Role::Creator, "cleo"), (Role::Creator, "cleo"), (Role::Creator, "dora"), (Role::Game, "north")]
                .map(|(role, name)| streams.enter(&holder(role, name), 1).unwrap());
        assert!(busy.charge(1 << 40).is_some() && quiet.charge(1).is_some());
        assert_eq!([other.charge(1), game.charge(1 << 40)], [None, None]);
    }
}
