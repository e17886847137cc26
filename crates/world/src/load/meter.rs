//! What a shard costs its owner, for the director to place it by.
//!
//! CPU is counted, not timed, so a shard costs the same on any machine and in every replay of a simulation. A piece of work
//! adds its price to one sum. The pieces that `costs` samples for `top` also say in which regions the cost lies. Work that
//! joins no queue, such as a frame or another node's read, is sampled here.

use crate::ledger::Ledger;
use crate::load::profile::Profile;
use crate::table::PARTS;
use lanternfall_model::{Micros, Name, SECOND};
use std::collections::VecDeque;

const SAMPLES: usize = 256;
const SAMPLE_LIFE: Micros = 10 * SECOND;
const UNQUEUED_SAMPLE_NS: u64 = 2_000_000;

#[derive(Default)]
pub struct CpuMeter {
    spent_ns: u64,
    /// The part of the unqueued work that no sample stands for yet.
    unsampled_ns: u64,
    /// A reign's first window is left out, since it has the backlog of the takeover.
    window_began: Option<Micros>,
    us_per_s: Option<u64>,
    /// Oldest first, each with the nanoseconds that it stands for.
    samples: VecDeque<(Micros, Name, u64)>,
}

impl CpuMeter {
    #[inline]
    pub fn add(&mut self, cpu_ns: u64) {
        self.spent_ns += cpu_ns;
    }

    #[inline]
    pub fn add_unqueued(&mut self, object: &Name, cpu_ns: u64, now: Micros) {
        self.spent_ns += cpu_ns;
        self.unsampled_ns += cpu_ns;
        if self.unsampled_ns >= UNQUEUED_SAMPLE_NS {
            let cpu_ns = std::mem::take(&mut self.unsampled_ns);
            self.sample(object, cpu_ns, now);
        }
    }

    #[cold]
    pub fn sample(&mut self, object: &Name, cpu_ns: u64, now: Micros) {
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back((now, object.clone(), cpu_ns));
    }

    /// A clear rise shows at once, and anything else over a few windows. So timers that fire together do not look like a
    /// crowd that comes and goes.
    pub fn end_window(&mut self, now: Micros) {
        let spent_ns = std::mem::take(&mut self.spent_ns);
        if let Some(began) = self.window_began.replace(now) {
            let new = 1_000 * spent_ns / (now - began).max(1);
            let old = self.us_per_s.filter(|old| 4 * new <= 5 * old).unwrap_or(new);
            self.us_per_s = Some((3 * old + new) / 4);
        }
        let old = self.samples.partition_point(|(at, ..)| at + SAMPLE_LIFE < now);
        self.samples.drain(..old);
    }

    /// It is not known until the reign has lasted for a whole window.
    pub fn us_per_s(&self) -> Option<u64> {
        self.us_per_s
    }

    pub fn profile(&self) -> Profile {
        Profile::of(self.samples.iter().map(|(_, object, cpu_ns)| (&**object, *cpu_ns)))
    }
}

/// Finds where a large shard's bytes lie, by a walk over several steps. A small shard is never walked.
#[derive(Default)]
pub struct Scales {
    walk: Option<Walk>,
    /// The shard's size when the last walk began.
    weighed_bytes: usize,
    pub profile: Profile,
}

struct Walk {
    next_part: usize,
    random: fastrand::Rng,
    samples: Vec<(Name, u64)>,
}

impl Scales {
    /// Begins a walk if the shard has at least these bytes, and has changed by an eighth since the last.
    pub fn follow(&mut self, ledger: &Ledger, least_bytes: usize) {
        let bytes = ledger.totals.bytes;
        if bytes < least_bytes {
            *self = Scales::default();
        } else if self.walk.is_none() && bytes.abs_diff(self.weighed_bytes) > self.weighed_bytes / 8 {
            self.weighed_bytes = bytes;
            let random = fastrand::Rng::with_seed(ledger.revision);
            self.walk = Some(Walk { next_part: 0, random, samples: Vec::new() });
        }
    }

    #[inline]
    pub fn is_walking(&self) -> bool {
        self.walk.is_some()
    }

    /// Walks whole parts of the ledger until it has seen `most_rows`, and returns how many it has seen.
    pub fn proceed(&mut self, ledger: &Ledger, most_rows: usize) -> usize {
        let Some(Walk { next_part, random, samples }) = &mut self.walk else { return 0 };
        let (unit, mut rows) = (self.weighed_bytes.div_ceil(2 * SAMPLES), 0);
        while *next_part < PARTS && rows < most_rows {
            for (id, bytes) in ledger.sizes_in(*next_part) {
                if random.usize(..unit) < bytes {
                    samples.push((id.clone(), bytes.max(unit) as u64));
                }
                rows += 1;
            }
            *next_part += 1;
        }
        if *next_part == PARTS {
            self.profile = Profile::of(samples.iter().map(|(id, bytes)| (&**id, *bytes)));
            self.walk = None;
        }
        rows
    }
}
