//! The table of routes, and what is done for all of them. `openapi.yaml` describes each one.

use crate::caller::{Caller, identify_by_old_list};
use crate::failure::{Answer, Failure};
use crate::unread::Unread;
use crate::{
    Gateway, Grant, bulk, cluster, creators, failed, founding, frames, keys, logs, lost, metrics, objects, register,
    scripts, unused, watch, world,
};
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, Request};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, on, post, put};
use hyper::{body::Incoming, service::Service};
use hyper_util::service::TowerToHyperService;
use lanternfall_api::{routes, unused::OPENAPI};
use lanternfall_model::tokens::TokenHolder;
use lanternfall_model::{Code, Name};
use std::{sync::Arc, time::Instant};

const REJECTION_BYTES: usize = 64 << 10;
/// A page of any origin may call the API. Only a token gives rights, and no browser sends one by itself.
const ANY: HeaderValue = HeaderValue::from_static("*");
const FOR_PAGES: [(HeaderName, HeaderValue); 2] =
    [(header::ACCESS_CONTROL_ALLOW_ORIGIN, ANY), (header::ACCESS_CONTROL_EXPOSE_HEADERS, ANY)];
const PREFLIGHT: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, PUT, POST, PATCH, DELETE"),
    // The star stands for every header but the token's, such as those of a page's own tracing.
    (
        header::ACCESS_CONTROL_ALLOW_HEADERS,
        "Authorization, Content-Type, Frame-Time, Idempotency-Key, Last-Event-ID, *",
    ),
    (header::ACCESS_CONTROL_MAX_AGE, "7200"),
];

fn plain_routes() -> Router<Arc<Gateway>> {
    routes::PLAIN.into_iter().fold(Router::new(), |router, (method, path, parse)| {
        let serve = move |caller, Path(names): Path<Vec<Name>>, uri, body| async move {
            objects::plain(parse, caller, &names, &uri, body).await
        };
        router.route(path, on(method.try_into().expect("it is a usual method"), serve))
    })
}

fn router(gateway: Arc<Gateway>) -> Router {
    plain_routes()
        .route("/v1/scripts", get(scripts::list))
        .route("/v1/scripts/{name}", get(scripts::source).put(scripts::deploy).delete(scripts::delete))
        .route("/v1/scripts/{name}/rollback", post(scripts::rollback))
        .route("/v1/batch", post(crate::batch::take))
        .route("/v1/objects", post(bulk::load))
        .route(routes::OBJECT, get(objects::get))
        .route("/v1/objects/{id}/failed", get(failed::list).delete(failed::clear))
        .route("/v1/objects/{id}/failed/retry", post(failed::retry))
        .route("/v1/objects/{id}/failed/{number}", delete(failed::clear))
        .route("/v1/objects/{id}/failed/{number}/retry", post(failed::retry))
        .route(routes::KEY, get(objects::key))
        .route(routes::OWNER, get(objects::owner))
        .route(routes::WATCH_OBJECT, get(watch::one))
        .route(routes::WATCH_OBJECTS, get(watch::many).post(watch::many_in_body))
        .route(routes::WATCH_REGION, get(watch::region))
        .route(routes::ANNOUNCE, post(objects::announce))
        .route("/v1/feed", get(crate::feed::page))
        .route(routes::FRAMES, post(frames::take))
        .route("/v1/logs", get(logs::recent))
        .route("/v1/logs/watch", get(logs::follow))
        .route("/v1/usage", get(logs::usage))
        .route("/v1/top", get(crate::diagnosis::top))
        .route("/v1/traces", get(crate::diagnosis::traces))
        .route("/v1/tokens", get(register::list).post(register::make))
        .route("/v1/tokens/{id}", delete(register::revoke))
        .route("/v1/tokens/{id}/rotate", post(register::rotate))
        .route("/v1/regions/{region}/evict", post(crate::evictions::first_page))
        .route("/v1/creators", get(creators::suspended))
        .route("/v1/creators/{name}", put(creators::set))
        .route("/v1/creators/{name}/objects", get(creators::objects))
        .route("/v1/whoami", get(register::whoami))
        .route("/v1/nodes", get(cluster::nodes))
        .route("/v1/cluster", get(cluster::overview))
        .route("/v1/cluster/shards", get(crate::shards::list))
        .route("/v1/cluster/found", post(founding::found))
        .route("/v1/cluster/upgrade", get(crate::upgrade::status).post(crate::upgrade::finish))
        .route("/v1/cluster/upgrade/scripts", get(crate::barred::list))
        .route("/v1/cluster/nodes/{node}/drain", post(cluster::drain))
        .route("/v1/cluster/nodes/{node}/lost", post(lost::declare))
        .route("/metrics", get(metrics::scrape))
        // HAProxy's checks use `OPTIONS` by default.
        .route("/healthz", get(cluster::health).options(cluster::health))
        .route("/servingz", get(cluster::service).options(cluster::service))
        .route("/readyz", get(cluster::readiness).options(cluster::readiness))
        .route("/openapi.yaml", get(async || ([(header::CONTENT_TYPE, "application/yaml")], OPENAPI)))
        .route_layer(axum::middleware::from_fn(unused::refuse))
        .with_state(gateway)
        .merge(lanternfall_console::router())
}

/// The object and the handler, if this is an event whose path needs no decoding.
fn plain_event(method: &Method, path: &str) -> Option<[Name; 2]> {
    let (id, rest) = path.strip_prefix("/v1/objects/")?.split_once('/')?;
    let name = rest.strip_prefix("events/")?;
    let is_plain = |part: &str| !part.is_empty() && !part.bytes().any(|byte| matches!(byte, b'/' | b'%'));
    (method == Method::POST && is_plain(id) && is_plain(name)).then(|| [id.into(), name.into()])
}

pub struct Api {
    gateway: Arc<Gateway>,
    router: TowerToHyperService<Router>,
}

impl Api {
    pub fn new(gateway: Arc<Gateway>) -> Api {
        unused::prepare();
        Api { router: TowerToHyperService::new(router(gateway.clone())), gateway }
    }

    pub fn holder_of(&self, request: &Request<Incoming>) -> Option<TokenHolder> {
        identify_by_old_list(request.headers(), &self.gateway).ok().map(|(holder, _)| holder)
    }

    /// Also times and counts the request, gives every error the one shape, and returns the caller's key.
    pub async fn answer(&self, request: Request<Incoming>) -> Response {
        let (started, method, path) = (Instant::now(), request.method(), request.uri().path());
        let key = request.headers().get(keys::HEADER).cloned();
        let (token, is_read) = (request.headers().get(header::AUTHORIZATION).cloned(), method == Method::GET);
        let is_from_page = request.headers().contains_key(header::ORIGIN) && path.starts_with("/v1/");
        let is_timed = path.starts_with("/v1/objects/") || path == "/v1/transfers" || path == "/v1/things";
        let named_world = request.headers().get(world::HEADER).cloned();
        let of_world = self.gateway.check_world(named_world.as_ref()).await;
        // A connection's own memory has left the caches since its last request. A new box reuses what another has just freed.
        let mut response = match plain_event(method, path) {
            _ if let Err(error) = of_world => Failure::from(error).into_response(),
            Some(event) => Box::pin(self.event(event, request)).await.into_response(),
            None if is_from_page && method == Method::OPTIONS => (StatusCode::NO_CONTENT, PREFLIGHT).into_response(),
            None => Box::pin(self.route(request)).await,
        };
        if Unread::is_large(&response) {
            let headers = HeaderMap::from_iter(token.map(|token| (header::AUTHORIZATION, token)));
            if let Ok((holder, id)) = identify_by_old_list(&headers, &self.gateway)
                && let Ok(Grant { holder, .. }) = Grant::new(holder, id)
            {
                response = Box::pin(self.gateway.unread.keep(&holder, !is_read, response)).await;
            }
        }
        response.extensions().get().into_iter().for_each(|code| self.gateway.errors.note(*code));
        if matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if is_from_page {
            response.headers_mut().extend(FOR_PAGES);
        }
        if let (None, Some(own)) = (named_world, self.gateway.world.get()) {
            response.headers_mut().insert(world::HEADER, (*own).into());
        }
        if let Some(key) = key {
            response.headers_mut().insert(keys::HEADER, key);
        }
        response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
        if is_timed {
            self.gateway.latency.record(started.elapsed());
        }
        response
    }

    /// Events are most of the traffic, and the router and its extractors cost as much as running one.
    async fn event(&self, event: [Name; 2], request: Request<Incoming>) -> Answer {
        unused::check_query(request.method(), routes::EVENT, request.uri())?;
        unused::check_headers(request.method(), request.headers())?;
        let caller = Caller::of(request.uri(), request.headers(), &self.gateway).await?;
        let (head, body) = request.into_parts();
        objects::plain(lanternfall_api::objects::event, caller, &event, &head.uri, Body::new(body)).await
    }

    async fn route(&self, request: Request<Incoming>) -> Response {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let path = uri.path();
        let Ok(response) = self.router.call(request).await;
        let status = response.status();
        let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
        if is_json || !status.is_client_error() {
            return response;
        }
        let (mut parts, body) = response.into_parts();
        let error = match status {
            StatusCode::NOT_FOUND => Code::NotFound.because(format!("there is no route {path}")),
            StatusCode::METHOD_NOT_ALLOWED => Code::Invalid.because(format!("{path} does not take {method}")),
            _ => {
                let reason = axum::body::to_bytes(body, REJECTION_BYTES).await.unwrap_or_default();
                Code::Invalid.because(String::from_utf8_lossy(&reason))
            }
        };
        let mut response = Failure { status, error }.into_response();
        response.headers_mut().extend(parts.headers.remove(header::ALLOW).map(|allow| (header::ALLOW, allow)));
        response
    }
}
