//! Bounds the memory of answers and events that wait for their readers, for each token holder and in all.
//!
//! The gateway takes each answer from its owner at once, so no shard's bound sees a slow reader. A holder with no room gets an
//! error in place of a large answer, its new batches and streams are refused, and its open streams miss emits.

use crate::failure::Failure;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use lanternfall_client::{UnreadBytes, UnreadRoom, UnreadShare};
use lanternfall_model::{Code, Error, Map, Principal};
use std::sync::{Arc, Mutex};

/// A smaller answer is never refused. The limits on connections and on open calls bound those.
pub const SMALL_BYTES: usize = 4 << 10;

pub struct Unread {
    room: Arc<UnreadRoom>,
    shares: Mutex<Map<Principal, Arc<UnreadShare>>>,
}

struct Counted {
    text: Bytes,
    _charge: UnreadBytes,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// The same text, which counts in the share until it has been written to its socket.
pub fn counted(share: &Arc<UnreadShare>, text: Bytes) -> Bytes {
    Bytes::from_owner(Counted { _charge: share.clone().charge(text.len()), text })
}

/// What stands for an answer that has no room. A change may have applied, and its key gives its outcome again.
pub fn no_room(may_have_changed: bool) -> Error {
    let why = "this token's holder has not read its earlier answers from this node";
    if may_have_changed { Error::in_doubt() } else { Code::Overloaded.because(why) }
}

impl Unread {
    pub fn of(bytes: usize) -> Unread {
        Unread { room: UnreadRoom::of(bytes), shares: Mutex::default() }
    }

    pub fn bytes(&self) -> usize {
        self.room.bytes()
    }

    pub fn share_of(&self, holder: &Principal) -> Arc<UnreadShare> {
        let mut shares = self.shares.lock().expect("no holder of the lock panics");
        if shares.len() == shares.capacity() && !shares.contains_key(holder) {
            shares.retain(|_, share| Arc::strong_count(share) > 1);
        }
        shares.entry(holder.clone()).or_insert_with(|| self.room.add_share()).clone()
    }

    /// For a new batch or stream.
    pub fn admit(&self, holder: &Principal) -> Result<Arc<UnreadShare>, Error> {
        Some(self.share_of(holder)).filter(|share| share.has_room(0)).ok_or_else(|| no_room(false))
    }

    pub fn is_large(response: &Response) -> bool {
        response.body().size_hint().exact().is_some_and(|bytes| bytes > SMALL_BYTES as u64)
    }

    /// Counts a large answer, or replaces it.
    pub async fn keep(&self, holder: &Principal, may_have_changed: bool, response: Response) -> Response {
        let (share, (mut head, body)) = (self.share_of(holder), response.into_parts());
        let text = axum::body::to_bytes(body, usize::MAX).await.expect("a body of a known size is in memory");
        if share.has_room(text.len()) {
            return Response::from_parts(head, Body::from(counted(&share, text)));
        }
        for name in [header::CONTENT_LENGTH, header::CONTENT_TYPE] {
            head.headers.remove(name);
        }
        // They may hold the key that the node has made.
        (head.headers, Failure::from(no_room(may_have_changed))).into_response()
    }
}
