//! The routes that read an object's stores. Only its script changes them.

use crate::{Order, Parsed, Parts, page_size};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::stores::{Found, StoreQuery, check_key};
use lanternfall_model::{Code, Name, Packed, Value, limits::STORE_PAGE};
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listing {
    after: Option<Name>,
    limit: Option<u32>,
    top: Option<u32>,
    skip: Option<usize>,
    ahead: Option<f64>,
    key: Option<Name>,
    /// Any request may have it, and `timeout_ms_of` reads it.
    #[serde(rename = "timeout_ms")]
    _timeout_ms: Option<u64>,
}

#[derive(Serialize)]
struct Entry {
    key: Name,
    value: Packed,
}

#[derive(Serialize)]
struct Entries {
    entries: Vec<Entry>,
    next: Option<Name>,
    count: u64,
    version: u64,
}

#[derive(Serialize)]
struct Rank {
    ahead: u64,
    count: u64,
    version: u64,
}

#[derive(Serialize)]
struct Stored {
    value: Packed,
    version: u64,
}

/// `show` also gets the store's count and the object's version.
fn read<T: Serialize>(
    parts: Parts,
    op: Op,
    show: impl FnOnce(Found, u64, u64) -> Option<T> + Send + 'static,
) -> Parsed {
    Ok(Order::read(parts.id()?, op, |reply| {
        let Reply::Stored { found, count, version } = reply else { return None };
        show(*found, count, version)
    }))
}

pub fn names(parts: Parts) -> Parsed {
    read(parts, Op::Stores, |found, _, _| {
        let Found::Entries(sizes) = found else { return None };
        let stores: Vec<_> = sizes.iter().map(|(name, count)| json!({ "name": name, "count": count })).collect();
        Some(json!({ "stores": stores }))
    })
}

fn rank(parts: Parts, score: f64, key: Option<Name>) -> Parsed {
    key.as_deref().map_or(Ok(()), check_key)?;
    let query = StoreQuery::Ahead { score, key: key.unwrap_or_default() };
    let op = Op::Store(Box::new((parts.names[1].clone(), query)));
    read(parts, op, |found, count, version| {
        let Found::Value(ahead) = found else { return None };
        let Value::Number(ahead) = ahead.value() else { return None };
        Some(Rank { ahead: ahead as u64, count, version })
    })
}

pub fn list(parts: Parts) -> Parsed {
    let Listing { after, limit, top, skip, ahead, key, .. } = parts.query()?;
    let is_page = after.is_some() || limit.is_some();
    for (is_broken, rule) in [
        (top.is_some() && is_page, "top cannot go with after or limit"),
        (ahead.is_some() && (is_page || top.is_some()), "ahead cannot go with top, after or limit"),
        (skip.is_some() && top.is_none(), "skip needs top"),
        (key.is_some() && (is_page || top.is_some()), "key cannot go with top, after or limit"),
    ] {
        if is_broken {
            return Err(Code::Invalid.because(rule));
        }
    }
    if let Some(score) = ahead {
        return rank(parts, score, key);
    }
    if let Some(key) = key {
        return value_of(parts, key);
    }
    let limit = page_size(top.or(limit), STORE_PAGE as u32)? as usize;
    let query = top.map_or(StoreQuery::Page { after: after.unwrap_or_default(), limit }, |_| {
        StoreQuery::top(skip.unwrap_or(0), limit)
    });
    read(parts, Op::Store(Box::new((parts.names[1].clone(), query))), move |found, count, version| {
        let Found::Entries(entries) = found else { return None };
        let next = entries.last().filter(|_| top.is_none() && entries.len() == limit).map(|(key, _)| key.clone());
        let entries = entries.into_iter().map(|(key, value)| Entry { key, value }).collect();
        Some(Entries { entries, next, count, version })
    })
}

pub fn get(parts: Parts) -> Parsed {
    value_of(parts, parts.names[2].clone())
}

/// A proxy may decode a path and fold its `..`, so a key that may have a slash belongs in the query.
fn value_of(parts: Parts, key: Name) -> Parsed {
    let query = (parts.names[1].clone(), StoreQuery::Get(key));
    read(parts, Op::Store(Box::new(query)), |found, _, version| {
        let Found::Value(value) = found else { return None };
        Some(Stored { value, version })
    })
}
