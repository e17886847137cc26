//! Idempotency keys as text. Every way in reads them here, so a key means the same wherever it is given.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lanternfall_model::limits::KEY_BYTES;
use lanternfall_model::protocol::Key;
use lanternfall_model::{Code, Error};
use ring::digest::{SHA256, digest};

/// Any bytes but none make a key. Those that an owner or an HTTP header would not take as they are go by their digest.
pub fn parse(bytes: &[u8]) -> Result<Key, Error> {
    if bytes.is_empty() {
        return Err(Code::Invalid.because("the idempotency key is empty"));
    }
    Ok(match str::from_utf8(bytes).ok().filter(|text| text.len() <= KEY_BYTES && fits_a_header(text)) {
        Some(text) => Key::of_text(text),
        None => Key::Caller(format!("sha256:{}", BASE64_URL_SAFE_NO_PAD.encode(digest(&SHA256, bytes)))),
    })
}

fn fits_a_header(text: &str) -> bool {
    text.trim_matches([' ', '\t']) == text && !text.bytes().any(|byte| byte.is_ascii_control() && byte != b'\t')
}

pub fn format(key: &Key) -> String {
    key.text()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(text: &str) -> Key {
        parse(text.as_bytes()).unwrap()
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

    #[test]
    fn a_key_that_no_header_can_carry_means_what_its_digest_does() {
        for key in ["order 7 ", "order\r", "\torder"].map(parsed) {
            assert!(format(&key).starts_with("sha256:") && parsed(&format(&key)) == key);
        }
    }
}
