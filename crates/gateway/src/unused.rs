//! Refuses a query name, a header or a body that a route would ignore, before the route's handler runs.

use crate::failure::Answer;
use crate::keys;
use crate::uploads::{BODY_TIMEOUT, broken_off};
use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use http_body_util::{BodyExt, LengthLimitError, Limited};
pub use lanternfall_api::unused::{check_query, prepare};
use lanternfall_api::unused::{takes_no_body, unwanted_body};
use lanternfall_model::{Code, Error};

/// Room for `{}`, however it is spaced.
const EMPTY_BODY_BYTES: usize = 1 << 10;

/// A change must not apply without a condition that its caller has set, or under another key than the caller means.
pub fn check_headers(method: &Method, headers: &HeaderMap) -> Result<(), Error> {
    for name in headers.keys().filter(|_| !method.is_safe()) {
        let problem = match name.as_str() {
            "if-match" | "if-none-match" | "if-unmodified-since" => {
                "would be ignored; a write takes `if_version`, and a deploy takes `replaces`"
            }
            "content-range" | "x-http-method-override" => "would be ignored",
            "x-idempotency-key" if !headers.contains_key(keys::HEADER) => "would be ignored; send Idempotency-Key",
            "authorization" | "frame-time" | "idempotency-key" => {
                if headers.get_all(name).iter().all(|value| *value == headers[name]) {
                    continue;
                }
                "has two values"
            }
            _ => continue,
        };
        return Err(Code::Invalid.because(format!("the header {name} {problem}")));
    }
    Ok(())
}

async fn check_empty(body: Body) -> Result<(), Error> {
    match tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, EMPTY_BODY_BYTES).collect()).await {
        Ok(Ok(whole)) => lanternfall_api::unused::check_empty(&whole.to_bytes()),
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => Err(unwanted_body()),
        Ok(Err(_)) | Err(_) => Err(broken_off()),
    }
}

pub async fn refuse(route: MatchedPath, mut request: Request, next: Next) -> Answer {
    check_query(request.method(), route.as_str(), request.uri())?;
    check_headers(request.method(), request.headers())?;
    if takes_no_body(request.method(), route.as_str()) && !request.body().is_end_stream() {
        check_empty(std::mem::take(request.body_mut())).await?;
    }
    Ok(next.run(request).await)
}
