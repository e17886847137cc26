//! When entries have waited for their followers to check their owner's clock.

use lanternfall_model::{Map, Micros, ShardId};

#[derive(Clone, Copy, Debug)]
pub struct ClockCheck {
    pub shard: ShardId,
    pub from: Micros,
    pub until: Micros,
}

/// Those of one process that have not ended, each with its place among the cluster's.
#[derive(Default)]
pub(super) struct OpenChecks(Map<(ShardId, Micros), usize>);

impl OpenChecks {
    /// A step has left entries waiting for `awaited`.
    pub fn note_step(&mut self, now: Micros, awaited: Vec<(ShardId, Micros)>, all: &mut Vec<ClockCheck>) {
        self.0.retain(|check, at| {
            all[*at].until = now;
            awaited.contains(check)
        });
        for check @ (shard, _) in awaited {
            self.0.entry(check).or_insert_with(|| {
                all.push(ClockCheck { shard, from: now, until: now });
                all.len() - 1
            });
        }
    }
}
