//! The taker's side of the cut, as rounds of requests. Whoever drives it sends each round, and reports the answers.
//!
//! No shard may thaw before the last has frozen, so a late one could hold up all the rest. Two rules prevent that. Nothing
//! is frozen until every shard has just answered. And a shard that is slow, or has spoilt a try, is frozen in an earlier
//! round than the others, so that it waits for them and they never wait for it. Times decide only whether a try succeeds.

use super::{Backup, Captured, FREEZE_MS, cover_the_world, shard_addresses};
use crate::protocol::{Outcome, Reply};
use crate::{Code, Error, Map, Name, ShardMap};
use std::collections::BTreeSet;

const TRIES: u32 = 40;
/// The pause grows by this much with each try, so that a troubled cluster is seldom frozen.
const PAUSE_STEP_MS: u32 = 50;
/// Beyond two usual round trips.
const MARGIN_MS: u32 = 10;
/// Each tier has four times as long to answer as the one below it.
const SLOWEST_TIER: u32 = 4;

/// One request, for some of the shards.
pub struct Round {
    /// How long to wait before it is sent.
    pub pause_ms: u32,
    pub shards: Vec<Name>,
    pub request: Backup,
}

/// One moment of the world, which every shard has logged.
pub struct Cut {
    pub take: u64,
    /// Where to ask for each capture's pages, whatever splits or moves from now on.
    pub shards: Vec<Name>,
    pub captures: Vec<Captured>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    /// Finds the owners and the newest map, and waits for any owner that is away.
    #[default]
    Find,
    Measure,
    Freeze {
        tier: u32,
    },
    Capture,
    Abandon,
}

#[derive(Default)]
pub struct Cutter {
    take: u64,
    step: Step,
    tries: u32,
    /// Each with its tier in this try.
    shards: Vec<(Name, u32)>,
    /// The least tiers of the shards that have been late.
    late: Map<Name, u32>,
    /// How long tier 0 has to answer.
    patience_ms: u32,
    /// How many tries tier 0 has spoilt. Among thousands of shards some are always late, so that tier's time must grow too.
    surprises: u32,
}

/// Whether a request that failed so may succeed later.
pub fn may_pass(error: &Error) -> bool {
    error.code.is_worth_rerun() || error.code == Code::Expired
}

impl Cutter {
    /// `take` must be random.
    pub fn new(take: u64) -> Cutter {
        Cutter { take, ..Cutter::default() }
    }

    /// Names the try that is under way.
    pub fn take(&self) -> u64 {
        self.take
    }

    pub fn next_round(&mut self, map: &ShardMap) -> Round {
        if matches!(self.step, Step::Find | Step::Measure) {
            self.shards = shard_addresses(map).into_iter().map(|shard| (shard, 0)).collect();
        }
        let request = match self.step {
            Step::Find | Step::Measure => Backup::Count,
            Step::Freeze { tier } => {
                let ms = self.tiers().range(..=tier).map(|tier| self.patience_ms(*tier)).sum();
                Backup::Freeze { take: self.take, ms }
            }
            Step::Capture => Backup::Capture { take: self.take },
            Step::Abandon => Backup::Abandon { take: self.take },
        };
        let pause_ms = if self.step == Step::Find { self.tries * PAUSE_STEP_MS } else { 0 };
        // Two takers that paused alike could spoil each other's tries for ever.
        let jitter_ms = ((self.take >> self.tries) % u64::from(pause_ms / 2 + 1)) as u32;
        Round { pause_ms: pause_ms + jitter_ms, shards: self.asked(), request }
    }

    /// Takes the outcome for each of the round's shards, in order, with the milliseconds from the round's start to its answer.
    pub fn end_round(&mut self, answers: Vec<(Outcome, u32)>) -> Result<Option<Cut>, Error> {
        let (outcomes, times_ms): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        match self.advance(outcomes.into_iter().collect(), &times_ms) {
            // A shard that is down for a whole deadline is not merely changing its owner.
            Err(error) if self.step == Step::Find && error.code == Code::Timeout => Err(error),
            Err(error) if may_pass(&error) && self.tries < TRIES => {
                (self.step, self.tries) = (Step::Abandon, self.tries + 1);
                Ok(None)
            }
            advanced => advanced,
        }
    }

    fn advance(&mut self, replies: Result<Vec<Reply>, Error>, times_ms: &[u32]) -> Result<Option<Cut>, Error> {
        self.step = match self.step {
            Step::Find => replies.map(|_| Step::Measure)?,
            Step::Measure => {
                replies?;
                self.sort_into_tiers(times_ms);
                self.step_below(u32::MAX)
            }
            Step::Freeze { tier } => {
                let has_lapsed = self.note_late(tier, times_ms);
                replies?;
                if has_lapsed {
                    return Err(Code::Timeout.because("the shards were not all frozen at once"));
                }
                self.step_below(tier)
            }
            Step::Capture => return self.cut_of(replies).map(Some),
            Step::Abandon => {
                self.take = self.take.wrapping_add(1);
                Step::Find
            }
        };
        Ok(None)
    }

    fn cut_of(&mut self, replies: Result<Vec<Reply>, Error>) -> Result<Cut, Error> {
        self.surprises += u32::from(replies.is_err());
        let captured = |reply| if let Reply::Captured(captured) = reply { Some(*captured) } else { None };
        let captures = Vec::from_iter(replies?.into_iter().filter_map(captured));
        if !cover_the_world(&captures) {
            return Err(Code::Conflict.because("a shard was being split"));
        }
        Ok(Cut { take: self.take, shards: self.asked(), captures })
    }

    fn asked(&self) -> Vec<Name> {
        let is_asked = |own: u32| if let Step::Freeze { tier } = self.step { tier == own } else { true };
        self.shards.iter().filter(|(_, tier)| is_asked(*tier)).map(|(shard, _)| shard.clone()).collect()
    }

    fn tiers(&self) -> BTreeSet<u32> {
        self.shards.iter().map(|(_, tier)| *tier).collect()
    }

    fn step_below(&self, tier: u32) -> Step {
        self.tiers().range(..tier).next_back().map_or(Step::Capture, |&tier| Step::Freeze { tier })
    }

    fn patience_ms(&self, tier: u32) -> u32 {
        (self.patience_ms << (2 * tier)).min(FREEZE_MS)
    }

    fn sort_into_tiers(&mut self, times_ms: &[u32]) {
        let mut sorted = times_ms.to_vec();
        sorted.sort_unstable();
        let usual_ms = sorted[sorted.len() / 2].min(FREEZE_MS);
        self.patience_ms = (2 * usual_ms + MARGIN_MS) * (4 + self.surprises) / 4;
        for (at, time_ms) in times_ms.iter().enumerate() {
            let least = self.late.get(&self.shards[at].0).copied().unwrap_or(0);
            let ample = (least..SLOWEST_TIER).find(|tier| *time_ms <= self.patience_ms(*tier) * 3 / 4);
            self.shards[at].1 = ample.unwrap_or(SLOWEST_TIER);
        }
    }

    /// Says whether any shard of this tier froze too late.
    fn note_late(&mut self, tier: u32, times_ms: &[u32]) -> bool {
        let patience_ms = self.patience_ms(tier);
        let late = self.asked().into_iter().zip(times_ms).filter(|(_, time_ms)| **time_ms > patience_ms);
        self.late.extend(late.map(|(shard, _)| (shard, tier + 1)));
        let has_lapsed = times_ms.iter().any(|time_ms| *time_ms > patience_ms);
        self.surprises += u32::from(has_lapsed && tier == 0);
        has_lapsed
    }
}
