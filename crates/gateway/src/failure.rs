//! Errors as HTTP answers.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
pub use lanternfall_api::{Refusal, status_of};
use lanternfall_model::Error;

#[derive(Debug)]
pub struct Failure {
    pub status: StatusCode,
    pub error: Error,
}

pub type Answer<T = Response> = Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure { status: status_of(&error), error }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (code, mut refusal) = (self.error.code, Refusal::from(self.error));
        // Another token of the same holder may have carried the key.
        refusal.is_final &= self.status != StatusCode::UNAUTHORIZED;
        let mut response = (self.status, Json(refusal)).into_response();
        response.extensions_mut().insert(code);
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
