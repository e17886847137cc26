//! Errors as statuses and bodies, and the refusals that need no owner.

use axum::http::StatusCode;
use lanternfall_model::{Cause, Code, Error, Principal, Role};
use serde::{Deserialize, Serialize};
use serde_json::json;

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

pub fn status_of(error: &Error) -> StatusCode {
    match error.code {
        Code::Denied if matches!(error.cause(), Cause::Revoked | Cause::OtherWorld) => StatusCode::UNAUTHORIZED,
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

pub fn unexpected() -> Error {
    Code::Invalid.because("the owner answered with another kind of reply")
}

/// For what no owner checks. Operators always may.
pub fn require(holder: &Principal, role: Role, action: &str) -> Result<(), Error> {
    if holder.role == role || holder.role == Role::Operator {
        return Ok(());
    }
    Err(Code::Denied.because(format!("a {} token cannot {action}", json!(holder.role).as_str().unwrap_or(""))))
}
