//! The paths. `openapi.yaml` describes each route.

use crate::{Method, Parsed, Parts, avatars, frames, objects, stores};

pub const OBJECT: &str = "/v1/objects/{id}";
pub const EVENT: &str = "/v1/objects/{id}/events/{name}";
pub const KEY: &str = "/v1/objects/{id}/key";
pub const OWNER: &str = "/v1/objects/{id}/owner";
pub const WATCH_OBJECT: &str = "/v1/objects/{id}/watch";
pub const WATCH_OBJECTS: &str = "/v1/watch";
pub const WATCH_REGION: &str = "/v1/regions/{region}/watch";
pub const ANNOUNCE: &str = "/v1/regions/{region}/announce";
pub const FRAMES: &str = "/v1/regions/{region}/frames";
const STAY: &str = "/v1/avatars/{id}/region";

pub type Parse = fn(Parts) -> Parsed;

/// The routes that each become one request to an owner. The gateway and the C library both serve every row.
pub const PLAIN: [(Method, &str, Parse); 18] = [
    (Method::PUT, OBJECT, objects::create),
    (Method::PATCH, OBJECT, objects::write),
    (Method::DELETE, OBJECT, objects::delete),
    (Method::POST, EVENT, objects::event),
    (Method::DELETE, "/v1/objects/{id}/offers/{avatar}", objects::withdraw),
    (Method::PUT, "/v1/objects/{id}/script", objects::set_script),
    (Method::GET, "/v1/objects/{id}/stores", stores::names),
    (Method::GET, "/v1/objects/{id}/stores/{store}", stores::list),
    (Method::GET, "/v1/objects/{id}/stores/{store}/{key}", stores::get),
    (Method::POST, "/v1/objects/{id}/keys", frames::taken_keys),
    (Method::GET, "/v1/objects/{id}/transfers", objects::transfers),
    (Method::POST, "/v1/transfers", objects::transfer),
    (Method::POST, "/v1/things", crate::things::place),
    (Method::POST, "/v1/objects/{id}/pack", crate::things::pack),
    (Method::GET, STAY, avatars::stay),
    (Method::PUT, STAY, avatars::place),
    (Method::GET, "/v1/regions/{region}/objects", objects::list),
    (Method::GET, "/v1/regions/{region}/frames/newest", frames::newest),
];
