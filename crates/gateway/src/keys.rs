//! The text form of idempotency keys.

use axum::http::{HeaderName, HeaderValue};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lanternfall_model::limits::KEY_BYTES;
use lanternfall_model::protocol::Key;
use lanternfall_model::{Code, Error};
use ring::digest::{SHA256, digest};

pub const HEADER: HeaderName = HeaderName::from_static("idempotency-key");
const MADE_PREFIX: &str = "lf1-";

pub fn parse(header: &HeaderValue) -> Result<Key, Error> {
    if header.is_empty() {
        return Err(Code::Invalid.because("Idempotency-Key is empty"));
    }
    Ok(header.to_str().ok().and_then(parse_made).unwrap_or_else(|| caller_key(header.as_bytes())))
}

fn parse_made(text: &str) -> Option<Key> {
    let (born_ms, nonce) = text.strip_prefix(MADE_PREFIX)?.split_once('-')?;
    let born_ms = u64::from_str_radix(born_ms, 16).ok().filter(|born_ms| *born_ms < u64::MAX)?;
    let key = Key::Made { born_ms, nonce: u128::from_str_radix(nonce, 16).ok()? };
    (format(&key) == text).then_some(key)
}

/// Any bytes make a key. Those that an owner would not take as they are go by their digest.
pub fn caller_key(bytes: &[u8]) -> Key {
    Key::Caller(match str::from_utf8(bytes) {
        Ok(text) if text.len() <= KEY_BYTES => text.into(),
        _ => format!("sha256:{}", BASE64_URL_SAFE_NO_PAD.encode(digest(&SHA256, bytes))),
    })
}

pub fn format(key: &Key) -> String {
    match key {
        Key::Caller(text) => text.clone(),
        Key::Made { born_ms, nonce } => format!("{MADE_PREFIX}{born_ms:x}-{nonce:032x}"),
    }
}

/// A key for a request that never left this node, and so has no time on any shard's clock.
pub fn unused() -> Key {
    let mut nonce = [0; 16];
    getrandom::fill(&mut nonce).expect("the system has randomness");
    Key::Caller(format!("{:032x}", u128::from_le_bytes(nonce)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(text: &str) -> Key {
        parse(&text.parse().unwrap()).unwrap()
    }

    #[test]
    fn only_the_exact_form_is_a_made_key() {
        let made = Key::Made { born_ms: 77, nonce: 5 };
        assert_eq!(parsed(&format(&made)), made);
        assert_eq!(parsed("lf1-4d-5"), Key::Caller("lf1-4d-5".into()));
    }

    #[test]
    fn long_keys_fit_and_stay_apart() {
        let (one, other) = (parsed(&"k".repeat(999)), parsed(&"k".repeat(1000)));
        assert!(one != other && format(&one).len() <= KEY_BYTES);
    }
}
