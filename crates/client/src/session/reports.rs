//! When to tell an owner what has been heard from it, so that it can free those outcomes.
//!
//! Every batch says so, and a report is needed only once a shard has fallen out of use. Reports wait long, so
//! they have a queue of their own, with at most one place for each shard.

use lanternfall_model::{MS, Micros, SECOND, ShardId};
use std::{cmp::Reverse, collections::BinaryHeap};

const DELAY: Micros = 200 * MS;
/// A client of a large cluster uses each shard seldom, and a prompt report would cost a message for every request.
/// So reports wait this long for each shard in the map, and most ride on the next request instead.
const DELAY_PER_SHARD: Micros = 10 * MS;
/// A session that is still in use will probably come back to the shard. A light client's reports would otherwise
/// take more packets than half of its requests do, and a record in the log each.
const DELAY_IN_USE: Micros = 5 * SECOND;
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
    queue: BinaryHeap<Reverse<(Micros, ShardId)>>,
    delay: Micros,
    /// When any shard's report last had something new to say.
    wanted_at: Micros,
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
        self.wanted_at = now;
        report.tries = 0;
        if report.wanted_at.replace(now).is_none() {
            self.queue.push(Reverse((now, shard)));
        }
    }

    pub fn deadline(&self) -> Micros {
        let Some(&Reverse((since, _))) = self.queue.peek() else { return Micros::MAX };
        if self.is_hurried {
            return since + 10 * MS;
        }
        (self.wanted_at + self.delay).min(since + DELAY_IN_USE).max(since + self.delay)
    }

    /// A shard whose report has waited long enough. `report_of` says which have been used again meanwhile.
    pub fn pop_due<'a>(&mut self, now: Micros, report_of: impl Fn(ShardId) -> &'a Report) -> Option<ShardId> {
        while now >= self.deadline() {
            let Reverse((since, shard)) = self.queue.pop()?;
            match report_of(shard).wanted_at.filter(|wanted_at| *wanted_at > since) {
                Some(later) => self.queue.push(Reverse((later, shard))),
                None => return Some(shard),
            }
        }
        None
    }

    /// Puts a shard back in the queue, unless its report has been sent.
    pub fn settle(&mut self, now: Micros, shard: ShardId, report: &mut Report, was_sent: bool) {
        report.tries += 1;
        report.wanted_at = (!was_sent && report.tries < TRIES).then_some(now);
        self.queue.extend(report.wanted_at.map(|since| Reverse((since, shard))));
    }
}
