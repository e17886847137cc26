//! The web console: plain files, built into the program. They hold no data, so they are served without a token; the
//! page asks the HTTP API for everything, with its user's.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// The page may load only these files and talk only to its own node. Trusted Types make the browser refuse any text
/// as markup, in case a later change tries.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
    trusted-types 'none'";

macro_rules! assets {
    ($($kind:literal: $($name:literal),+;)+) => {
        [
            ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
            $($((concat!("/console/", $name), $kind, include_str!(concat!("../assets/", $name))),)+)+
        ]
    };
}

/// Serves `/` and the files under `/console/`.
pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let assets = assets! {
        "image/svg+xml": "icon.svg";
        "text/css; charset=utf-8": "console.css", "world.css";
        "text/javascript; charset=utf-8":
            "api.js", "cluster.js", "contact.js", "creators.js", "dom.js", "drafts.js", "drawings.js", "editor.js",
            "failures.js", "feed.js", "logs.js", "main.js", "names.js", "objects.js", "region.js", "scripts.js", "stores.js",
            "top.js", "traces.js", "watch.js", "world.js";
    };
    assets.into_iter().fold(Router::new(), |router, (path, kind, body)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(move || async move { (headers, body) }))
    })
}
