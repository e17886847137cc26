//! Reads the names in a request's path, its query and its body.

use axum::extract::Query;
use axum::http::Uri;
use lanternfall_model::{Code, Error, Name, check_id, check_name, limits};
use serde::{Deserialize, de::DeserializeOwned};

const BOM: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy)]
pub struct Parts<'a> {
    /// What stands for each `{…}` of the route's path, in order and decoded.
    pub names: &'a [Name],
    pub uri: &'a Uri,
    pub body: &'a [u8],
}

impl<'a> Parts<'a> {
    /// The first name, as an object's id. The runtime's own objects have ids that are not well-formed, so they stay out of reach.
    pub fn id(self) -> Result<&'a str, Error> {
        check_id(&self.names[0]).map(|()| &*self.names[0])
    }

    /// The first name, as a region's.
    pub fn region(self) -> Result<&'a str, Error> {
        checked_region(&self.names[0])
    }

    pub fn query<T: DeserializeOwned>(self) -> Result<T, Error> {
        parse_query(self.uri)
    }

    pub fn json<T: DeserializeOwned>(self) -> Result<T, Error> {
        parse_body(self.body)
    }
}

pub fn checked_region(region: &str) -> Result<&str, Error> {
    if region.contains(':') {
        check_name("region", region)?;
    }
    check_id(region).map(|()| region)
}

pub fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Error> {
    Query::try_from_uri(uri).map(|Query(query)| query).map_err(|bad| Code::Invalid.because(bad.body_text()))
}

/// Reads a JSON object. An empty body is an empty object.
pub fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    let text = without_bom(body);
    let parsed = parse_object(if text.trim_ascii().is_empty() { b"{}" } else { text });
    parsed.map_err(|cause| Code::Invalid.because(format!("the request's body is not valid: {cause}")))
}

pub fn without_bom(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix(BOM).unwrap_or(bytes)
}

pub fn parse_object<T: DeserializeOwned>(text: &[u8]) -> serde_json::Result<T> {
    check_is_object(text).and_then(|()| lanternfall_model::whole::parse_json(text))
}

/// For an object that carries other requests as raw text. Their numbers are checked when each of them is parsed.
pub fn parse_envelope<'a, T: Deserialize<'a>>(text: &'a [u8]) -> serde_json::Result<T> {
    check_is_object(text).and_then(|()| serde_json::from_slice(text))
}

/// Serde would also fill a struct from a list, by position.
fn check_is_object(text: &[u8]) -> serde_json::Result<()> {
    let is_object = text.trim_ascii_start().starts_with(b"{");
    if is_object { Ok(()) } else { Err(serde::de::Error::custom("expected a JSON object")) }
}

/// The deadline that any request may give in its query.
pub fn timeout_ms_of(uri: &Uri) -> Result<Option<u32>, Error> {
    #[derive(Deserialize)]
    struct Terms {
        timeout_ms: Option<u64>,
    }
    check_timeout_ms(parse_query::<Terms>(uri)?.timeout_ms)
}

pub fn check_timeout_ms(timeout_ms: Option<u64>) -> Result<Option<u32>, Error> {
    match timeout_ms {
        Some(0) => Err(Code::Invalid.because("timeout_ms must be at least 1")),
        Some(ms) if ms > limits::TIMEOUT_MS.into() => {
            Err(Code::Limit.because(format!("timeout_ms can be at most {}", limits::TIMEOUT_MS)))
        }
        ms => Ok(ms.map(|ms| ms as u32)),
    }
}

pub fn page_size(limit: Option<u32>, default: u32) -> Result<u32, Error> {
    match limit.unwrap_or(default) {
        0 => Err(Code::Invalid.because("limit must be at least 1")),
        limit if limit as usize > limits::LIST_PAGE => {
            Err(Code::Limit.because(format!("limit can be at most {}", limits::LIST_PAGE)))
        }
        limit => Ok(limit),
    }
}
