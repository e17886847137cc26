//! Refuses a query name or a body that a route would ignore, before the route's handler runs.

use crate::failure::Answer;
use crate::uploads::{BODY_TIMEOUT, broken_off};
use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request};
use axum::middleware::Next;
use http_body_util::{BodyExt, LengthLimitError, Limited};
pub use lanternfall_api::unused::{check_query, prepare};
use lanternfall_api::unused::{takes_no_body, unwanted_body};
use lanternfall_model::Error;

/// Room for `{}`, however it is spaced.
const EMPTY_BODY_BYTES: usize = 1 << 10;

async fn check_empty(body: Body) -> Result<(), Error> {
    match tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, EMPTY_BODY_BYTES).collect()).await {
        Ok(Ok(whole)) => lanternfall_api::unused::check_empty(&whole.to_bytes()),
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => Err(unwanted_body()),
        Ok(Err(_)) | Err(_) => Err(broken_off()),
    }
}

pub async fn refuse(route: MatchedPath, mut request: Request, next: Next) -> Answer {
    check_query(request.method(), route.as_str(), request.uri())?;
    if takes_no_body(request.method(), route.as_str()) && !request.body().is_end_stream() {
        check_empty(std::mem::take(request.body_mut())).await?;
    }
    Ok(next.run(request).await)
}
