//! Refuses a query name or a body that a route would ignore, since its caller expects it to matter.
//!
//! `openapi.yaml` says what each route takes, so a route cannot take more than is documented.

use crate::{Method, Uri, parse_object, parse_query, without_bom};
use lanternfall_model::{Code, Error, Map};
use serde::Deserialize;
use serde_json::Value;
use std::sync::LazyLock;

pub const OPENAPI: &str = include_str!("../../gateway/openapi.yaml");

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
    let pairs: Vec<(String, String)> = parse_query(uri)?;
    match pairs.iter().find(|(name, _)| !query_names.contains(name)) {
        Some((name, _)) => Err(Code::Invalid
            .because(format!("unknown field `{name}` in the query; this route takes {}", query_names.join(", ")))),
        None => Ok(()),
    }
}

pub fn takes_no_body(method: &Method, route: &str) -> bool {
    TAKEN.get(route).and_then(|operations| operations.get(method)).is_some_and(|taken| !taken.has_body)
}

pub fn unwanted_body() -> Error {
    Code::Invalid.because("this route takes no body, and would ignore this one")
}

/// For a route that takes no body.
pub fn check_empty(body: &[u8]) -> Result<(), Error> {
    match without_bom(body).trim_ascii() {
        b"" | b"null" => Ok(()),
        text => parse_object(text).map(|NoFields {}| ()).map_err(|_| unwanted_body()),
    }
}
