//! Errors as HTTP answers.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use lanternfall_model::{Cause, Code, Error};
use serde::{Deserialize, Serialize};

#[derive(Debug)]
pub struct Failure {
    pub status: StatusCode,
    pub error: Error,
}

/// The body of an error's answer.
#[derive(Serialize, Deserialize)]
pub struct Refusal {
    pub error: Error,
    /// It is the outcome of every try of the request, so it settles one that is in doubt.
    #[serde(rename = "final", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final: bool,
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        Refusal { is_final: error.is_final(), error }
    }
}

pub type Answer<T = Response> = Result<T, Failure>;

pub fn status_of(error: &Error) -> StatusCode {
    match error.code {
        Code::Denied if *error.cause() == Cause::Revoked => StatusCode::UNAUTHORIZED,
        Code::Invalid => StatusCode::BAD_REQUEST,
        Code::Denied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Exists | Code::Conflict | Code::Insufficient => StatusCode::CONFLICT,
        Code::Expired => StatusCode::GONE,
        Code::Limit | Code::ScriptError => StatusCode::UNPROCESSABLE_ENTITY,
        Code::Partial => StatusCode::FAILED_DEPENDENCY,
        Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Code::Refused | Code::Stale => StatusCode::SERVICE_UNAVAILABLE,
        Code::Timeout => StatusCode::GATEWAY_TIMEOUT,
    }
}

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
