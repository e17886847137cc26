//! How an idempotency key is spelt.

use crate::protocol::Key;

const MADE_PREFIX: &str = "lf1-";
const TWO_SPELLINGS_PREFIX: &str = "lf3-";

impl Key {
    /// Only the exact form of a made key is one. Any other text is a caller's own key.
    pub fn of_text(text: &str) -> Key {
        let made = || {
            let (born_ms, nonce) = text.strip_prefix(MADE_PREFIX)?.split_once('-')?;
            let born_ms = u64::from_str_radix(born_ms, 16).ok().filter(|born_ms| *born_ms < u64::MAX)?;
            Some(Key::Made { born_ms, nonce: u128::from_str_radix(nonce, 16).ok()? })
        };
        made().filter(|key| key.text() == text).unwrap_or_else(|| Key::Caller(text.into()))
    }

    pub fn text(&self) -> String {
        match self {
            Key::Caller(text) => text.clone(),
            Key::Made { born_ms, nonce } => format!("{MADE_PREFIX}{born_ms:x}-{nonce:032x}"),
        }
    }

    /// For a quoted key that travels as a digest, from which no owner could take the quotes. The digest has no `~`.
    pub fn of_spellings(quoted_digest: &Key, bare: &Key) -> Key {
        Key::Caller(format!("{TWO_SPELLINGS_PREFIX}{}~{}", quoted_digest.text(), bare.text()))
    }

    /// What `of_spellings` was given.
    pub fn spellings(&self) -> Option<[Key; 2]> {
        let Key::Caller(text) = self else { return None };
        let (quoted, bare) = text.strip_prefix(TWO_SPELLINGS_PREFIX)?.split_once('~')?;
        (quoted.starts_with("sha256:") && !bare.is_empty()).then(|| [quoted, bare].map(Key::of_text))
    }

    /// The key inside the quotes, if this one is a quoted string of RFC 8941, as the header's draft standard has it.
    ///
    /// A load or a retry numbers its parts as `KEY#N`, so that ending may follow the quotes.
    pub fn unquoted(&self) -> Option<Key> {
        let Key::Caller(text) = self else { return None };
        let (mut rest, mut inner) = (text.strip_prefix('"')?.chars(), String::new());
        loop {
            match rest.next()? {
                '"' => break,
                '\\' => inner.push(rest.next().filter(|escaped| matches!(escaped, '"' | '\\'))?),
                plain => inner.push(plain),
            }
        }
        let part = rest.as_str();
        (!inner.is_empty() && (part.is_empty() || part.starts_with('#'))).then(|| Key::of_text(&(inner + part)))
    }
}

#[test]
fn only_a_whole_quoted_string_loses_its_quotes() {
    let unquoted = |text: &str| Key::of_text(text).unquoted().map(|key| key.text());
    for (quoted, bare) in [(r#""a b""#, "a b"), (r#""a\"b\\""#, r#"a"b\"#), ("\"k\"#7/2", "k#7/2")] {
        assert_eq!(unquoted(quoted).as_deref(), Some(bare));
    }
    for other in ["k", r#""""#, r#""k"#, r#""a"b""#, r#""a\n""#, r#""a", "b""#] {
        assert_eq!(unquoted(other), None, "{other}");
    }
    let made = Key::Made { born_ms: 77, nonce: 5 };
    assert_eq!(Key::of_text(&format!("\"{}\"", made.text())).unquoted(), Some(made));
}
