//! When to tell an owner what has been heard from it, so that it can free those outcomes.
//!
//! Every batch says so, and a report is needed only once a shard has fallen out of use. All reports wait equally
//! long, so they stand in one queue, with at most one place for each shard.

use lanternfall_model::{MS, Micros, ShardId};
use std::collections::VecDeque;

const DELAY: Micros = 200 * MS;
/// A client of a large cluster uses each shard seldom, and a prompt report would cost a message for every request.
/// So reports wait this long for each shard in the map, and most ride on the next request instead.
const DELAY_PER_SHARD: Micros = 10 * MS;
/// How often a report looks for its shard's owner. After that, the outcomes stay until the next request or they expire.
const TRIES: u32 = 30;

/// One shard's report.
#[derive(Default)]
pub struct Report {
    /// When it last had something new to say, if it has a place in the queue.
    wanted_at: Option<Micros>,
    tries: u32,
}

#[derive(Default)]
pub struct Reports {
    queue: VecDeque<(Micros, ShardId)>,
    delay: Micros,
    is_hurried: bool,
}

impl Reports {
    pub fn set_shard_count(&mut self, shards: usize) {
        self.delay = DELAY.max(shards as u64 * DELAY_PER_SHARD);
    }

    /// For a client that is about to end.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn want(&mut self, now: Micros, shard: ShardId, report: &mut Report) {
        report.tries = 0;
        if report.wanted_at.replace(now).is_none() {
            self.queue.push_back((now, shard));
        }
    }

    pub fn deadline(&self) -> Micros {
        let delay = if self.is_hurried { 10 * MS } else { self.delay };
        self.queue.front().map_or(Micros::MAX, |(since, _)| since + delay)
    }

    /// The shard at the front of the queue and when it joined, if it has waited long enough.
    pub fn pop_due(&mut self, now: Micros) -> Option<(Micros, ShardId)> {
        if now >= self.deadline() { self.queue.pop_front() } else { None }
    }

    /// Whether a shard that has left the queue was unused for as long as it stood there.
    pub fn is_ripe(&self, since: Micros, report: &Report) -> bool {
        self.is_hurried || report.wanted_at == Some(since)
    }

    /// Puts a shard back in the queue, unless its report has been sent.
    pub fn settle(&mut self, now: Micros, shard: ShardId, report: &mut Report, was_sent: bool) {
        report.tries += 1;
        report.wanted_at = (!was_sent && report.tries < TRIES).then_some(now);
        self.queue.extend(report.wanted_at.map(|since| (since, shard)));
    }
}
