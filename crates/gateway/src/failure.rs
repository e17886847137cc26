//! Errors as HTTP answers.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use lanternfall_model::{Cause, Code, Error};
use serde_json::json;

#[derive(Debug)]
pub struct Failure {
    pub status: StatusCode,
    pub error: Error,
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
        let mut response = (self.status, Json(json!({ "error": self.error }))).into_response();
        response.extensions_mut().insert(self.error.code);
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
