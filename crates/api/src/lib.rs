//! The paths, bodies and answers of the HTTP API's routes for objects, stores, avatars and regions.
//!
//! Nothing here does any I/O. The gateway serves these routes over HTTP, and the C library carries them by the binary
//! protocol, so a request means the same to both.

mod avatars;
pub mod frames;
pub mod objects;
mod parts;
mod refusal;
pub mod routes;
mod stores;
mod things;
pub mod unused;
pub mod watch;

pub use axum::http::{Method, StatusCode, Uri};
pub use parts::{
    Parts, check_timeout_ms, checked_region, page_size, parse_body, parse_envelope, parse_object, parse_query,
    timeout_ms_of, without_bom,
};
pub use refusal::{Refusal, require, status_of, unexpected};

use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Error, Name};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

/// Longer than a script's own default, so that a handler that waits out a timeout can still answer.
pub const DEFAULT_TIMEOUT_MS: u32 = 5_000;
pub const BODY_BYTES: usize = 1 << 20;

/// One request to an object's owner, and how its reply becomes the body of an answer.
pub struct Order {
    pub object: Name,
    pub op: Op,
    pub stay: Option<u64>,
    pub repetition: Repetition,
    pub show: Show,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Repetition {
    /// A read, or a change that is safe to repeat. It ignores any key.
    Harmless,
    /// A change that applies once under its key.
    Keyed,
}

/// Gives nothing for a reply of another kind than its request has.
pub type Show = Box<dyn FnOnce(Reply) -> Option<Box<RawValue>> + Send>;

impl Order {
    fn read<T: Serialize>(object: &str, op: Op, show: impl FnOnce(Reply) -> Option<T> + Send + 'static) -> Order {
        let show = Box::new(|reply| to_raw_value(&show(reply)?).ok());
        Order { object: object.into(), op, stay: None, repetition: Repetition::Harmless, show }
    }

    fn change<T: Serialize>(object: &str, op: Op, show: impl FnOnce(Reply) -> Option<T> + Send + 'static) -> Order {
        Order { repetition: Repetition::Keyed, ..Order::read(object, op, show) }
    }

    fn in_stay(self, stay: Option<u64>) -> Order {
        Order { stay, ..self }
    }
}

type Parsed = Result<Order, Error>;

/// What an owner is told of a request's deadline. A transfer gives up on its other side a little early, so that the
/// verdict arrives in time.
pub fn owners_share_ms(timeout_ms: u32) -> u32 {
    timeout_ms - timeout_ms / 10
}
