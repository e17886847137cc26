//! The table of routes, and what is done for all of them. `openapi.yaml` describes each one.

use crate::failure::Failure;
use crate::{Gateway, Shared, bulk, cluster, keys, logs, metrics, objects, register, scripts, watch};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use lanternfall_model::Code;
use std::{sync::Arc, time::Instant};

const OPENAPI: &str = include_str!("../openapi.yaml");
const REJECTION_BYTES: usize = 64 << 10;

pub fn router(gateway: Arc<Gateway>) -> Router {
    let api = Router::new()
        .route("/v1/scripts", get(scripts::list))
        .route("/v1/scripts/{name}", get(scripts::source).put(scripts::deploy).delete(scripts::delete))
        .route("/v1/scripts/{name}/rollback", post(scripts::rollback))
        .route("/v1/objects", post(bulk::load))
        .route("/v1/objects/{id}", get(objects::get).put(objects::create).patch(objects::write).delete(objects::delete))
        .route("/v1/objects/{id}/events/{name}", post(objects::event))
        .route("/v1/objects/{id}/script", put(objects::set_script))
        .route("/v1/objects/{id}/key", get(objects::key))
        .route("/v1/objects/{id}/owner", get(objects::owner))
        .route("/v1/objects/{id}/transfers", get(objects::transfers))
        .route("/v1/objects/{id}/watch", get(watch::one))
        .route("/v1/watch", get(watch::many).post(watch::many_in_body))
        .route("/v1/transfers", post(objects::transfer))
        .route("/v1/regions/{region}/objects", get(objects::list))
        .route("/v1/regions/{region}/announce", post(objects::announce))
        .route("/v1/logs", get(logs::recent))
        .route("/v1/logs/watch", get(logs::follow))
        .route("/v1/usage", get(logs::usage))
        .route("/v1/tokens", get(register::list).post(register::make))
        .route("/v1/tokens/{id}", delete(register::revoke))
        .route("/v1/tokens/{id}/rotate", post(register::rotate))
        .route("/v1/whoami", get(register::whoami))
        .route("/v1/nodes", get(cluster::nodes))
        .route("/v1/cluster", get(cluster::overview))
        .route("/v1/cluster/nodes/{node}/drain", post(cluster::drain))
        .route("/metrics", get(metrics::scrape))
        .route("/healthz", get(cluster::health))
        .route("/readyz", get(cluster::readiness))
        .route("/openapi.yaml", get(async || ([(header::CONTENT_TYPE, "application/yaml")], OPENAPI)))
        .with_state(gateway.clone())
        .merge(lanternfall_console::router());
    // Nested as a fallback, so that the layer also sees what the router itself refuses.
    Router::new().fallback_service(api).layer(from_fn_with_state(gateway, finish))
}

/// Times and counts the request, gives every error the one shape, and returns the caller's key.
async fn finish(State(gateway): Shared, request: Request, next: Next) -> Response {
    let (started, method, uri) = (Instant::now(), request.method().clone(), request.uri().clone());
    let key = request.headers().get(keys::HEADER).cloned();
    let mut response = next.run(request).await;
    let status = response.status();
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if status.is_client_error() && !is_json {
        let (mut parts, body) = response.into_parts();
        let error = match status {
            StatusCode::NOT_FOUND => Code::NotFound.because(format!("there is no route {}", uri.path())),
            StatusCode::METHOD_NOT_ALLOWED => Code::Invalid.because(format!("{} does not take {method}", uri.path())),
            _ => {
                let reason = axum::body::to_bytes(body, REJECTION_BYTES).await.unwrap_or_default();
                Code::Invalid.because(String::from_utf8_lossy(&reason))
            }
        };
        response = Failure { status, error }.into_response();
        response.headers_mut().extend(parts.headers.remove(header::ALLOW).map(|allow| (header::ALLOW, allow)));
    }
    response.extensions().get().into_iter().for_each(|code| gateway.errors.note(*code));
    if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response.headers_mut().extend(key.map(|key| (keys::HEADER, key)));
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if uri.path().starts_with("/v1/objects/") || uri.path() == "/v1/transfers" {
        gateway.latency.record(started.elapsed());
    }
    response
}
