//! One object's timers. They are found by name, and stored in the order in which they were set.

use super::Timer;
use lanternfall_model::{Name, is_unnamed_timer_of, unnamed_timer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use std::collections::BTreeMap;

const FEW: usize = 8;

/// Most objects have one timer, which lies in the table's row. A list of thousands would be slow to change.
#[derive(Clone)]
pub enum TimerSet {
    Few(SmallVec<[Timer; 1]>),
    Many(Box<Many>),
}

#[derive(Clone, Default)]
pub struct Many {
    by_name: BTreeMap<Name, Timer>,
    args_bytes: usize,
    last_rank: u64,
}

fn args_bytes(timer: &Timer) -> usize {
    timer.args.bytes().len()
}

impl Default for TimerSet {
    fn default() -> TimerSet {
        TimerSet::Few(SmallVec::new())
    }
}

impl TimerSet {
    pub fn len(&self) -> usize {
        match self {
            TimerSet::Few(few) => few.len(),
            TimerSet::Many(many) => many.by_name.len(),
        }
    }

    pub fn args_bytes(&self) -> usize {
        match self {
            TimerSet::Few(few) => few.iter().map(args_bytes).sum(),
            TimerSet::Many(many) => many.args_bytes,
        }
    }

    #[inline]
    pub fn get(&self, name: &Name) -> Option<&Timer> {
        match self {
            TimerSet::Few(few) => few.iter().find(|timer| timer.name == *name),
            TimerSet::Many(many) => many.by_name.get(name),
        }
    }

    pub fn get_mut(&mut self, name: &Name) -> Option<&mut Timer> {
        match self {
            TimerSet::Few(few) => few.iter_mut().find(|timer| timer.name == *name),
            TimerSet::Many(many) => many.by_name.get_mut(name),
        }
    }

    /// Returns the timer that it replaces.
    #[inline]
    pub fn insert(&mut self, mut timer: Timer) -> Option<Timer> {
        let last_rank = match self {
            TimerSet::Few(few) => few.iter().map(|set| set.rank).max().unwrap_or(0),
            TimerSet::Many(many) => many.last_rank,
        };
        timer.rank = last_rank + 1;
        self.insert_ranked(timer)
    }

    #[inline]
    fn insert_ranked(&mut self, timer: Timer) -> Option<Timer> {
        match self {
            TimerSet::Few(few) if let Some(at) = few.iter().position(|set| set.name == timer.name) => {
                Some(std::mem::replace(&mut few[at], timer))
            }
            TimerSet::Few(few) if few.len() < FEW => {
                few.reserve_exact(1);
                few.push(timer);
                None
            }
            TimerSet::Few(few) => {
                let all = std::mem::take(few).into_iter().chain([timer]);
                *self = TimerSet::Many(Box::default());
                all.for_each(|timer| _ = self.insert_ranked(timer));
                None
            }
            TimerSet::Many(many) => {
                many.last_rank = many.last_rank.max(timer.rank);
                many.args_bytes += args_bytes(&timer);
                many.by_name.insert(timer.name.clone(), timer).inspect(|old| many.args_bytes -= args_bytes(old))
            }
        }
    }

    pub fn remove(&mut self, name: &Name) -> Option<Timer> {
        match self {
            TimerSet::Few(few) => few.iter().position(|timer| timer.name == *name).map(|at| few.remove(at)),
            TimerSet::Many(many) => many.by_name.remove(name).inspect(|old| many.args_bytes -= args_bytes(old)),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &Timer> {
        let (few, many) = match self {
            TimerSet::Few(few) => (&few[..], None),
            TimerSet::Many(many) => (&[][..], Some(many.by_name.values())),
        };
        few.iter().chain(many.into_iter().flatten())
    }

    pub fn in_order_of_setting(&self) -> Vec<&Timer> {
        let mut timers = Vec::from_iter(self.iter());
        timers.sort_unstable_by_key(|timer| timer.rank);
        timers
    }

    /// The names of this handler's unnamed timers.
    pub fn unnamed<'a>(&'a self, handler: &'a str) -> impl Iterator<Item = &'a Name> {
        let (few, many) = match self {
            TimerSet::Few(few) => (&few[..], None),
            TimerSet::Many(many) => {
                (&[][..], Some(many.by_name.range(unnamed_timer(handler, 0)..=unnamed_timer(handler, u64::MAX))))
            }
        };
        let names = few.iter().map(|timer| &timer.name).chain(many.into_iter().flatten().map(|(name, _)| name));
        names.filter(move |name| is_unnamed_timer_of(name, handler))
    }

    pub fn keep_beats(&mut self, lost_ms: i64) {
        match self {
            TimerSet::Few(few) => few.iter_mut().for_each(|timer| timer.keep_beat(lost_ms)),
            TimerSet::Many(many) => many.by_name.values_mut().for_each(|timer| timer.keep_beat(lost_ms)),
        }
    }
}

impl Serialize for TimerSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            TimerSet::Few(few) if few.is_sorted_by_key(|timer| timer.rank) => serializer.collect_seq(few),
            _ => serializer.collect_seq(self.in_order_of_setting()),
        }
    }
}

impl<'de> Deserialize<'de> for TimerSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<TimerSet, D::Error> {
        let mut set = TimerSet::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|timer| _ = set.insert(timer));
        Ok(set)
    }
}
