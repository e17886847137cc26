//! Refuses a query name or a body that a route would ignore, since its caller expects it to matter.
//!
//! `openapi.yaml` says what each route takes, so a route cannot take more than is documented.

use crate::caller::{parse_object, without_bom};
use crate::failure::Answer;
use crate::routes::OPENAPI;
use crate::uploads::{BODY_TIMEOUT, broken_off};
use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Query, Request};
use axum::http::{Method, Uri};
use axum::middleware::Next;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use lanternfall_model::{Code, Error, Map};
use serde::Deserialize;
use serde_json::Value;
use std::sync::LazyLock;

/// Room for `{}`, however it is spaced.
const EMPTY_BODY_BYTES: usize = 1 << 10;

/// By path, and then by method.
static TAKEN: LazyLock<Map<String, Map<Method, Taken>>> = LazyLock::new(|| {
    let document: Value = serde_norway::from_str(OPENAPI).expect("the document is YAML");
    let paths = document["paths"].as_object().into_iter().flatten().filter(|(path, _)| path.starts_with("/v1/"));
    paths.map(|(path, item)| (path.clone(), operations_of(&document, item))).collect()
});

struct Taken {
    query_names: Vec<String>,
    has_body: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

fn operations_of(document: &Value, item: &Value) -> Map<Method, Taken> {
    let taken_by = |operation: &Value| {
        let listed = [item, operation].into_iter().filter_map(|it| it["parameters"].as_array()).flatten();
        let parameters = listed.map(|it| it["$ref"].as_str().and_then(|to| document.pointer(&to[1..])).unwrap_or(it));
        let names = parameters.filter(|it| it["in"] == "query").filter_map(|it| it["name"].as_str());
        let query_names = names.filter(|name| *name != "timeout_ms").chain(["timeout_ms"]).map(String::from).collect();
        Taken { query_names, has_body: operation.get("requestBody").is_some() }
    };
    let operations = item.as_object().into_iter().flatten().filter(|(key, _)| *key != "parameters");
    operations.map(|(method, it)| (method.to_uppercase().parse().expect("it is a method"), taken_by(it))).collect()
}

/// Reads the document, so that no request waits for that.
pub fn prepare() {
    LazyLock::force(&TAKEN);
}

/// `route` is the path as the document has it.
pub fn check_query(method: &Method, route: &str, uri: &Uri) -> Result<(), Error> {
    let Some(Taken { query_names, .. }) = uri.query().and_then(|_| TAKEN.get(route)?.get(method)) else {
        return Ok(());
    };
    let Query::<Vec<(String, String)>>(pairs) =
        Query::try_from_uri(uri).map_err(|bad| Code::Invalid.because(bad.body_text()))?;
    match pairs.iter().find(|(name, _)| !query_names.contains(name)) {
        Some((name, _)) => Err(Code::Invalid
            .because(format!("unknown field `{name}` in the query; this route takes {}", query_names.join(", ")))),
        None => Ok(()),
    }
}

async fn check_empty(body: Body) -> Result<(), Error> {
    let unused = || Code::Invalid.because("this route takes no body, and would ignore this one");
    match tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, EMPTY_BODY_BYTES).collect()).await {
        Ok(Ok(whole)) => match without_bom(&whole.to_bytes()).trim_ascii() {
            b"" | b"null" => Ok(()),
            text => parse_object(text).map(|NoFields {}| ()).map_err(|_| unused()),
        },
        Ok(Err(cause)) if cause.is::<LengthLimitError>() => Err(unused()),
        Ok(Err(_)) | Err(_) => Err(broken_off()),
    }
}

pub async fn refuse(route: MatchedPath, mut request: Request, next: Next) -> Answer {
    check_query(request.method(), route.as_str(), request.uri())?;
    let taken = TAKEN.get(route.as_str()).and_then(|operations| operations.get(request.method()));
    if taken.is_some_and(|taken| !taken.has_body) && !request.body().is_end_stream() {
        check_empty(std::mem::take(request.body_mut())).await?;
    }
    Ok(next.run(request).await)
}
