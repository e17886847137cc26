//! Odd values, each left in an attic of its own, so that backups must hold them and restores bring them back.

use super::{Lane, create};
use crate::cast::{ATTIC, id};
use crate::driver::{Ask, event};
use anyhow::Result;
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use serde_json::{Value as Json, json};
use std::time::Duration;

const PLACES: [&str; 6] = ["in_state", "in_store", "in_timer", "in_sleeper", "in_failed_send", "in_failed_timer"];

fn values() -> Vec<Json> {
    let nested = |levels, innermost| (0..levels).fold(innermost, |inner, _| json!({ "in": inner }));
    let mut values = vec![
        json!({"$serde_json::private::RawValue": 1}),
        json!({"$serde_json::private::RawValue": "[1, 2]"}),
        json!({"$serde_json::private::Number": "1"}),
        json!({"id": "no id!", "code": 7}),
        json!({"at": {"$vector": [0.1, -0.0, 3e38]}, "plain": {"$$vector": "text"}}),
        json!([-0.0, 1e300, 5e-324, 0.1 + 0.2, 1u64 << 53, -(1i64 << 53)]),
        json!({"": "\0\r\n\u{feff}\u{2028}\"\\\u{10ffff}", "\n": [[], {}, null, false]}),
        json!({"long": "\u{1}".repeat(60_000)}),
    ];
    // Each place has its own few levels above the value, so these lie on both sides of the limit.
    values.extend((30..=33).flat_map(|levels| [nested(levels, Json::Null), nested(levels, json!(1))]));
    values
}

pub async fn start(lane: &mut Lane) -> Result<()> {
    lane.deploy(ATTIC, include_str!("../../scripts/attic.luau")).await?;
    lane.spawn(fill_attics);
    lane.spawn(leave_heirs);
    Ok(())
}

/// The values go by the library alone, which leaves their bytes as they are.
async fn fill_attics(mut lane: Lane) -> Result<()> {
    let (driver, values) = (lane.driver.clone(), values());
    let mut cases: Vec<_> = values.iter().flat_map(|value| PLACES.map(|place| (place, value))).collect();
    lane.rng.shuffle(&mut cases);
    for (place, value) in cases {
        if !lane.next().await {
            break;
        }
        let attic = lane.id(ATTIC, driver.token());
        lane.make(&attic, |_| create(Some(ATTIC), json!({}), &[])).await?;
        let ask = Ask { timeout_ms: 10_000, ..driver.ask(&attic, |_| event(place, value.clone())) };
        driver.tasks.spawn(driver.send(ask, driver.route(0)));
    }
    Ok(())
}

/// A send fails after its sender's id has passed to an object with no script. These objects are not recorded: what
/// matters is that the backups which hold them can be restored.
async fn leave_heirs(mut lane: Lane) {
    let client = lane.driver.clients[0].clone();
    lane.pace = Duration::from_secs(2);
    while lane.next().await {
        let [heir, locked] = ["heir", "locked"].map(|kind| id(kind, lane.driver.token(), "unrecorded"));
        let steps: [(_, Op); 4] = [
            (&locked, create(Some(ATTIC), json!({"is_locked": true}), &[])),
            (&heir, create(Some(ATTIC), json!({}), &[])),
            (&heir, event("bequeath", json!(locked))),
            (&heir, create(None, json!({}), &[])),
        ];
        for (object, op) in steps {
            if client.request(Call::new(object.clone(), op)).await.is_err() {
                break;
            }
        }
    }
}
