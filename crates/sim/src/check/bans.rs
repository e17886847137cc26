//! A banned creator starts no handler and takes nothing, and once the ban is lifted nothing is lost.
//!
//! While the ban is in force, no event or call to its objects succeeds, no handler that wakes takes its buyer's groat, and reads
//! of its clock show no new run of a timer, watch, listen or send. A handler that has traded is never refused its own call.
//! At rest, every send has run once and in order, every tick has come, the watch has the last view, and the groats add up.
//! `progress` requires that no hold is left.

use super::Verdict;
use crate::cluster::Cluster;
use crate::history::number_in;
use crate::workload::racket::{Asked, GROATS, Racket, TICKS};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, MS, Name};
use serde_json::json;
use std::collections::BTreeSet;

pub fn check(racket: &Racket, cluster: &mut Cluster, has_wall_jumped: bool) -> Verdict {
    nothing_ran(racket, cluster, has_wall_jumped)?;
    nothing_is_lost(racket, cluster)?;
    let stopped = cluster.event(&racket.clock, "stop", json!(racket.neighbour));
    stopped.map(drop).map_err(|error| format!("an event after the ban got {error}"))
}

fn nothing_ran(racket: &Racket, cluster: &Cluster, has_wall_jumped: bool) -> Verdict {
    let record = racket.record.borrow();
    if let Some(span) = &record.in_force {
        let (mut starts, from_ms) = (BTreeSet::new(), span.start / MS);
        for (request, asked) in &record.asked {
            let request = &cluster.requests[*request];
            let delay = if let (Asked::Sale { delay }, false) = (asked, has_wall_jumped) { *delay } else { 0 };
            let is_within = span.start <= request.sent_at + delay && request.answered_at <= span.end;
            match (asked, &request.outcome) {
                (Asked::Look, Some(Ok(Reply::Object(clock)))) if is_within => {
                    starts.insert(number_in(&clock.state, "starts"));
                }
                (Asked::Sale { .. } | Asked::Touch, Some(Ok(_))) if is_within => {
                    return Err(format!(
                        "in the ban from {from_ms} ms, a request of {} ms succeeded",
                        request.sent_at / MS
                    ));
                }
                _ => {}
            }
        }
        require!(starts.len() <= 1, "in the ban from {from_ms} ms, the clock had started {starts:?} handlers");
    }
    Ok(())
}

fn nothing_is_lost(racket: &Racket, cluster: &mut Cluster) -> Verdict {
    let (mut least, mut most) = (0, 0);
    for (request, _) in racket.record.borrow().asked.iter().filter(|(_, asked)| matches!(asked, Asked::Sale { .. })) {
        let error = cluster.outcome(*request).ok_or("a sale has no answer")?.as_ref().err();
        require!(error.is_none_or(|it| it.code != Code::Denied || !it.had_effect), "a sale was cut short: {error:?}");
        least += u64::from(error.is_none_or(|it| it.had_effect));
        most += u64::from(error.is_none_or(|it| it.had_effect || matches!(it.code, Code::Timeout | Code::Expired)));
    }
    let mut read = |id: &Name| cluster.get(id).map_err(|error| error.to_string());
    let (mut sold, mut kept) = (0, 0);
    for (till, buyer) in racket.tills.iter().zip(&racket.buyers) {
        let (till, buyer) = (read(till)?, read(buyer)?);
        require!(till.items.count(b"groats") == number_in(&till.state, "sold"), "{till:?} does not add up");
        (sold, kept) = (sold + till.items.count(b"groats"), kept + buyer.items.count(b"groats"));
    }
    require!(sold + kept == GROATS * racket.buyers.len() as u64, "there are {} groats", sold + kept);
    require!((least..=most).contains(&sold), "{sold} groats were taken, and the answers allow {least} to {most}");
    let (clock, posted) = (read(&racket.clock)?.state.to_json(), number_in(&read(&racket.neighbour)?.state, "posted"));
    let is_whole = clock["notes"] == json!(Vec::from_iter(0..=posted)) && clock["seen"] == posted;
    require!(is_whole && clock["ticks"] == TICKS, "after {posted} posts and {TICKS} ticks, the clock has {clock}");
    Ok(())
}
