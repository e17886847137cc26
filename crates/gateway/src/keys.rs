//! The `Idempotency-Key` header.

use axum::http::HeaderName;
pub use lanternfall_client::keys::{format, parse, part};
use lanternfall_model::protocol::Key;

pub const HEADER: HeaderName = HeaderName::from_static("idempotency-key");

/// A key for a request that never left this node, and so has no time on any shard's clock.
pub fn unused() -> Key {
    let mut nonce = [0; 16];
    getrandom::fill(&mut nonce).expect("the system has randomness");
    Key::Caller(format!("{:032x}", u128::from_le_bytes(nonce)))
}
