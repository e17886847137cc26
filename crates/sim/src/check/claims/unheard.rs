//! When a client's session was too full for an owner to take its next request.
//!
//! A client has heard a shard's answers only up to its oldest open request. The owner keeps all later ones, and has room
//! for only so many, and so many bytes. That oldest request's own wait is judged in its turn.

use super::course::Span;
use crate::cluster::Request;
use crate::history::{Attempt, History, Party};
use lanternfall_model::{Code, MS, ShardMap};
use lanternfall_world::outcome_bytes;

/// A client puts off its report of what it has heard for about this long, for each shard.
const REPORT_DELAY: u64 = 13 * MS;

pub fn spans_behind_full_session(history: &History, attempt: &Attempt) -> Vec<Span> {
    let (cluster, room) = (history.cluster, history.scenario.capacities);
    let (Party::Client(client), host) = (&attempt.by, &history.plan.steps[attempt.tag].host) else { return Vec::new() };
    let is_beside = |it: &Request, map: &ShardMap| map.shard_of(&it.object).id == map.shard_of(host).id;
    // Both halves of a shard that splits keep its outcomes.
    let own = cluster.requests.iter().filter(|it| it.client == *client && is_beside(it, &cluster.setup.map));
    let is_it = |it: &&Request| (&it.object, it.sent_at, it.answered_at) == (host, attempt.began, attempt.ended);
    let own = Vec::from_iter(own);
    let earlier = &own[..own.iter().rposition(is_it).unwrap_or(0)];
    // No one saw the outcome of one that timed out.
    let largest = cluster.requests.iter().flat_map(|it| &it.outcome).map(outcome_bytes).max().unwrap_or(0);
    let bytes = |it: &&Request| match &it.outcome {
        Some(outcome) if !outcome.as_ref().is_err_and(|error| error.code == Code::Timeout) => outcome_bytes(outcome),
        _ => largest,
    };
    let pins = |(at, oldest): (usize, &&Request)| {
        let (kept, until) = (&earlier[at..], oldest.answered_at + cluster.map().shards.len() as u64 * REPORT_DELAY);
        let answered = kept[1..].iter().filter(|it| it.answered_at <= until);
        let is_full = kept.len() >= room.unheard_requests || answered.map(bytes).sum::<usize>() > room.unheard_bytes;
        (is_full && is_beside(oldest, cluster.map())).then_some((oldest.sent_at, until))
    };
    earlier.iter().enumerate().filter(|(_, it)| it.answered_at >= attempt.began).filter_map(pins).collect()
}
