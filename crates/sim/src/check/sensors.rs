//! "A sensor's reports alternate for each avatar, and with no fault it misses no one-frame visit."
//!
//! After each report, those inside are those of some frame, and the frames come in order.
//! `near` gives exactly one frame's avatars, and an age that is within the bound and no less than that frame's.

use super::{Verdict, progress};
use crate::cluster::{Cluster, RequestId};
use crate::workload::border::{Border, SENSOR_RADIUS, SentFrame, Side, frame_op};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, MS, Micros, SECOND, limits};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

type Inside = BTreeSet<String>;

fn inside(frame: &SentFrame) -> Inside {
    frame.crowd.iter().filter(|(distance, _)| *distance <= SENSOR_RADIUS).map(|(_, id)| id.clone()).collect()
}

fn texts(list: &Json) -> impl Iterator<Item = &str> {
    list.as_array().into_iter().flatten().filter_map(Json::as_str)
}

/// Who was inside at the start, and after each report.
fn read_trail(side: &Side, cluster: &mut Cluster) -> Result<Vec<Inside>, String> {
    let state = cluster.get(&side.post).map_err(|error| error.to_string())?.state.to_json();
    let mut trail = vec![Inside::new()];
    for (at, report) in state["trail"].as_array().into_iter().flatten().enumerate() {
        let [entered, left] = ["entered", "left"].map(|list| Inside::from_iter(texts(&report[list]).map(String::from)));
        let before = &trail[at];
        let alternates = entered.is_disjoint(before) && left.is_subset(before) && entered != left;
        require!(alternates, "report {at} is {report}, when {before:?} were inside");
        trail.push(&(before | &entered) - &left);
    }
    Ok(trail)
}

fn check_trail(side: &Side, cluster: &mut Cluster, is_calm: bool) -> Verdict {
    let trail = read_trail(side, cluster)?;
    if is_calm {
        let mut expected = Vec::from_iter([Inside::new()].into_iter().chain(side.frames.iter().map(inside)));
        expected.dedup();
        require!(trail == expected, "with no fault the reports give {trail:?}, and the frames {expected:?}");
    }
    let mut frames = side.frames.iter();
    for (at, reported) in trail.iter().enumerate().skip(1) {
        let source = frames.find(|frame| inside(frame) == *reported);
        require!(source.is_some(), "after {at} reports {reported:?} are inside, which no later frame has");
    }
    Ok(())
}

fn check_look(side: &Side, look: RequestId, cluster: &Cluster, is_calm: bool) -> Verdict {
    let (look, bound) = (&cluster.requests[look], u64::from(limits::DEFAULT_MAX_AGE_MS) * MS);
    let result = match &look.outcome {
        Some(Ok(Reply::Result { result, .. })) => result.to_json(),
        Some(Err(error)) if error.code == Code::Stale => {
            let mut requests = side.frames.iter().map(|frame| &cluster.requests[frame.request]);
            let fresh =
                requests.find(|it| it.answered_at < look.sent_at && look.answered_at < it.sent_at + bound * 9 / 10);
            require!(!is_calm || fresh.is_none(), "near was stale, just after {fresh:?}");
            return Ok(());
        }
        Some(Err(error)) if !is_calm && (error.code.is_transient() || error.code == Code::Expired) => return Ok(()),
        other => return Err(format!("a look got {other:?}")),
    };
    let is_source = |frame: &&SentFrame| {
        let nearest_first = BTreeSet::from_iter(&frame.crowd).into_iter().map(|(x, id)| format!("{id}@{x}"));
        result["ids"] == json!(Vec::from_iter(nearest_first))
    };
    let source = side.frames.iter().find(is_source).ok_or(format!("near gave {result}, which is no frame"))?;
    let (arrived_by, age) = (cluster.requests[source.request].answered_at, result["age_ms"].as_u64().unwrap_or(0) * MS);
    let frozen = cluster.freezes.iter().map(|it| it.until.min(look.sent_at).saturating_sub(it.from.max(arrived_by)));
    let least = look.sent_at.saturating_sub(arrived_by).saturating_sub(frozen.sum::<Micros>());
    let has_arrived = cluster.outcome(source.request).is_some_and(Result::is_ok);
    require!(age <= bound && (least <= age || !has_arrived), "near gave {result}, at least {} ms old", least / MS);
    Ok(())
}

/// The sensor still works, and still knows whom it has reported. So one more frame makes them all leave.
pub fn check_alive(side: &Side, cluster: &mut Cluster) -> Verdict {
    progress::await_room_in_logs(cluster)?;
    let last = frame_op(side.frames.len(), &[(0, "z".into())]);
    cluster.call(&side.region, last).map_err(|error| format!("a last frame failed with {error}"))?;
    let is_done = cluster.poll_until(10 * SECOND, |cluster| !progress::has_handlers_at_work(cluster));
    let inside = read_trail(side, cluster)?.pop().unwrap_or_default();
    require!(is_done && inside.iter().eq(["z"]), "after a last frame, {inside:?} are inside at {}", side.post);
    Ok(())
}

/// `is_calm` says that nothing has failed, and that the queues have their usual sizes.
pub fn check(border: &Border, cluster: &mut Cluster, is_calm: bool) -> Verdict {
    for side in &border.sides {
        let looks = side.looks.iter().try_for_each(|look| check_look(side, *look, cluster, is_calm));
        looks.and(check_trail(side, cluster, is_calm)).map_err(|fault| format!("at {}, {fault}", side.post))?;
        check_alive(side, cluster)?;
    }
    Ok(())
}
