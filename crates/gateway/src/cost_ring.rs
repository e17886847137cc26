//! A node's samples of the last minute's work, in memory, and their sums for `top`.

use lanternfall_model::diagnosis::{By, TOP_SECONDS, TopQuery, TopRow};
use lanternfall_model::{Map, Name};
use lanternfall_world::Sample;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Full blocks are shared with readers, so that the core never waits while one adds them up.
const BLOCK_SAMPLES: usize = 256;
/// Four times what a steady minute needs.
const BLOCKS: usize = 256;
/// A row that is just too small on each node may be among the largest in all.
const SPARE_ROWS: usize = 256;

type Block = Vec<(Instant, Sample)>;

#[derive(Clone, Default)]
struct Blocks {
    full: VecDeque<Arc<Block>>,
    open: Block,
}

#[derive(Default)]
pub struct CostRing(Mutex<Blocks>);

/// Some nodes' costliest rows.
#[derive(Default, Serialize, Deserialize)]
pub struct Ranking {
    pub rows: Vec<TopRow>,
    pub total_cpu_ms: f64,
}

#[derive(Default)]
struct Sum {
    script_ns: f64,
    other_ns: f64,
    turns: f64,
    messages: f64,
    logged_bytes: f64,
    queued_ms: f64,
}

impl CostRing {
    pub fn push(&self, sample: Sample, now: Instant) {
        let Blocks { full, open } = &mut *self.0.lock().expect("no holder of the lock panics");
        open.push((now, sample));
        if open.len() == BLOCK_SAMPLES {
            full.push_back(Arc::new(std::mem::replace(open, Vec::with_capacity(BLOCK_SAMPLES))));
            full.retain(|block| now - block[BLOCK_SAMPLES - 1].0 < Duration::from_secs(TOP_SECONDS.into()));
            full.drain(..full.len().saturating_sub(BLOCKS));
        }
    }

    pub(crate) fn rank(&self, query: &TopQuery, now: Instant) -> Ranking {
        let Blocks { full, open } = self.0.lock().expect("no holder of the lock panics").clone();
        let samples = full.iter().flat_map(|block| block.iter()).chain(&open);
        let recent = samples.filter(|(time, _)| now - *time < Duration::from_secs(query.seconds.into()));
        let is_wanted = |creator: &Name| query.creator.as_ref().is_none_or(|wanted| wanted == creator);
        let mut sums = Map::<(&Name, Option<&Name>), Sum>::default();
        for (_, Sample { object, creator, payer, cost, queued_ms, weight }) in recent {
            let (payer, object) = match query.by {
                By::Creator => (payer, None),
                By::Object | By::Queue if object.is_empty() => continue,
                By::Object | By::Queue => (creator, Some(object)),
            };
            if is_wanted(creator) && cost.script_units > 0 {
                sums.entry((creator, object)).or_default().script_ns += weight * cost.script_units as f64;
            }
            if is_wanted(payer) {
                let sum = sums.entry((payer, object)).or_default();
                sum.other_ns += weight * (cost.cpu_ns() - cost.script_units) as f64;
                sum.turns += weight * f64::from(cost.is_turn());
                sum.messages += weight * cost.messages as f64;
                sum.logged_bytes += weight * cost.logged_bytes as f64;
                sum.queued_ms += weight * *queued_ms as f64;
            }
        }
        let rows = Vec::from_iter(sums.into_iter().map(|((creator, object), sum)| TopRow {
            creator: creator.clone(),
            object: object.cloned(),
            cpu_ms: (sum.script_ns + sum.other_ns) / 1e6,
            script_ms: sum.script_ns / 1e6,
            turns: sum.turns.round() as u64,
            messages: sum.messages.round() as u64,
            logged_bytes: sum.logged_bytes.round() as u64,
            queued_ms: sum.queued_ms.round() as u64,
        }));
        let mut ranking = Ranking { total_cpu_ms: rows.iter().fold(0.0, |total, row| total + row.cpu_ms), rows };
        ranking.keep_costliest(query);
        ranking
    }
}

impl Ranking {
    pub fn append(&mut self, more: Ranking) {
        self.rows.extend(more.rows);
        self.total_cpu_ms += more.total_cpu_ms;
    }

    /// Adds up the rows that different nodes have for the same creator or object.
    pub fn merge_rows(&mut self, query: &TopQuery) {
        self.rows.sort_unstable_by(|one, other| (&one.creator, &one.object).cmp(&(&other.creator, &other.object)));
        self.rows.dedup_by(|more, sum| {
            let is_same = (&more.creator, &more.object) == (&sum.creator, &sum.object);
            if is_same {
                sum.cpu_ms += more.cpu_ms;
                sum.script_ms += more.script_ms;
                sum.turns += more.turns;
                sum.messages += more.messages;
                sum.logged_bytes += more.logged_bytes;
                sum.queued_ms += more.queued_ms;
            }
            is_same
        });
        self.keep_costliest(query);
    }

    fn keep_costliest(&mut self, query: &TopQuery) {
        let weight = |row: &TopRow| (if query.by == By::Queue { row.queued_ms as f64 } else { 0.0 }, row.cpu_ms);
        self.rows.sort_unstable_by(|one, other| weight(other).partial_cmp(&weight(one)).expect("both are finite"));
        self.rows.truncate(query.limit as usize + SPARE_ROWS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_world::Cost;

    fn sample(creator: &str, payer: &str) -> Sample {
        let cost = Cost { units: 2_000_000, script_units: 1_000_000, messages: 3, ..Cost::default() };
        Sample {
            object: "r:door".into(),
            creator: creator.into(),
            payer: payer.into(),
            cost,
            queued_ms: 0,
            weight: 2.0,
        }
    }

    #[test]
    fn a_guest_pays_for_all_but_the_script_and_sees_nothing_of_the_object() {
        let (ring, now) = (CostRing::default(), Instant::now());
        ring.push(sample("host", "guest"), now);
        let rows = |by, creator: &str| {
            let ranking = ring.rank(&TopQuery { by, creator: Some(creator.into()), ..TopQuery::default() }, now);
            Vec::from_iter(ranking.rows.iter().map(|row| (row.script_ms, row.messages)))
        };
        assert_eq!([rows(By::Creator, "host"), rows(By::Creator, "guest")], [[(2.0, 0)], [(0.0, 6)]]);
        assert_eq!([rows(By::Object, "host"), rows(By::Object, "guest")], [vec![(2.0, 6)], vec![]]);
    }

    #[test]
    fn an_object_that_costs_little_comes_first_by_its_queue() {
        let (ring, now) = (CostRing::default(), Instant::now());
        ring.push(sample("wren", "wren"), now);
        ring.push(
            Sample { object: "r:hall".into(), cost: Cost::default(), queued_ms: 700, ..sample("wren", "wren") },
            now,
        );
        let queues = |by| {
            Vec::from_iter(ring.rank(&TopQuery { by, ..TopQuery::default() }, now).rows.iter().map(|it| it.queued_ms))
        };
        assert_eq!([queues(By::Object), queues(By::Queue)], [[0, 1_400], [1_400, 0]]);
    }

    #[test]
    fn only_the_asked_seconds_count_and_older_samples_are_freed() {
        let (ring, start) = (CostRing::default(), Instant::now());
        let at = |tick: u64| start + Duration::from_millis(10 * tick);
        (1..=60_000).for_each(|tick| ring.push(sample("wren", "wren"), at(tick)));
        let turns = |seconds, tick| {
            let ranking = ring.rank(&TopQuery { seconds, ..TopQuery::default() }, at(tick));
            ranking.rows.first().map(|row| row.turns)
        };
        assert_eq!([turns(60, 60_000), turns(5, 60_000), turns(60, 66_000)], [Some(12_000), Some(1_000), None]);
        assert!(ring.0.lock().unwrap().full.len() <= 6_000 / BLOCK_SAMPLES + 1);
        (0..100_000).for_each(|_| ring.push(sample("wren", "wren"), at(60_000)));
        assert_eq!(ring.0.lock().unwrap().full.len(), BLOCKS);
    }
}
