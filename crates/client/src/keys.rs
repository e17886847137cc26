//! Idempotency keys as text. Every way in reads them here, so a key means the same wherever it is given.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use lanternfall_model::limits::KEY_BYTES;
use lanternfall_model::protocol::Key;
use lanternfall_model::{Code, Error};
use ring::digest::{SHA256, digest};
use std::fmt::Display;

/// Any bytes but none make a key. Those that an owner or an HTTP header would not take as they are go by their digest.
pub fn parse(bytes: &[u8]) -> Result<Key, Error> {
    if bytes.is_empty() {
        return Err(Code::Invalid.because("the idempotency key is empty"));
    }
    let Ok(text) = str::from_utf8(bytes) else { return Ok(digest_of(bytes)) };
    let given = Key::of_text(text);
    Ok(match (given.spellings(), given.unquoted()) {
        (Some([quoted, bare]), _) => Key::of_spellings(&portable(&quoted.text()), &portable(&bare.text())),
        (_, Some(bare)) if portable(text) != given => Key::of_spellings(&digest_of(bytes), &portable(&bare.text())),
        _ => portable(text),
    })
}

/// The key for one part of a change that takes several requests. `name` tells the parts apart.
pub fn part(key: &Key, name: impl Display) -> Key {
    let text_for = |key: &Key| format!("{}#{name}", key.text());
    match key.spellings() {
        Some([quoted, bare]) => Key::of_spellings(&portable(&text_for(&quoted)), &portable(&text_for(&bare))),
        None => parse(text_for(key).as_bytes()).expect("it is not empty"),
    }
}

fn portable(text: &str) -> Key {
    if text.len() <= KEY_BYTES && fits_a_header(text) { Key::of_text(text) } else { digest_of(text.as_bytes()) }
}

fn digest_of(bytes: &[u8]) -> Key {
    Key::Caller(format!("sha256:{}", BASE64_URL_SAFE_NO_PAD.encode(digest(&SHA256, bytes))))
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
    fn a_long_quoted_key_and_its_parts_carry_the_bare_spelling_and_the_one_that_version_0_4_0_stored() {
        for length in [255, 256, 257, 999] {
            let (bare, quoted) = ("k".repeat(length), format!("\"{}\"", "k".repeat(length)));
            let (key, spellings) = (parsed(&quoted), [digest_of(quoted.as_bytes()), parsed(&bare)]);
            assert_eq!((key.spellings(), parsed(&format(&key))), (Some(spellings.clone()), key.clone()));
            assert_eq!(part(&key, 7).spellings(), Some(spellings.map(|it| part(&it, 7))));
        }
        let bare = "k".repeat(254);
        assert_eq!(part(&parsed(&format!("\"{bare}\"")), 77).spellings().unwrap()[1], part(&parsed(&bare), 77));
    }

    #[test]
    fn a_key_that_no_header_can_carry_means_what_its_digest_does() {
        for key in ["order 7 ", "order\r", "\torder"].map(parsed) {
            assert!(format(&key).starts_with("sha256:") && parsed(&format(&key)) == key);
        }
    }
}
