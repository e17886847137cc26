//! The few machines that get much of a client's traffic, which it links to.
//!
//! A frame that passes through other machines takes two paths, and so does its answer. A light client has nothing else to
//! put in those four packets. On a link to the machine itself, two do.

use crate::StationId;
use lanternfall_model::{Map, Micros, SECOND};
use std::cmp::Reverse;

/// Each count loses half in this time.
const LOOK_INTERVAL: Micros = 2 * SECOND;
/// A favourite gets one frame in this many, and a count that two frames a second reach. Half of each keeps one.
const ONE_IN: u64 = 12;
const COUNT_MIN: u64 = 4;

pub struct Favourites {
    pub machines: Vec<StationId>,
    most: usize,
    counts: Map<StationId, u64>,
    looked_at: Micros,
}

impl Favourites {
    pub fn new(most: usize) -> Favourites {
        Favourites { machines: Vec::new(), most, counts: Map::default(), looked_at: 0 }
    }

    pub fn note_frame(&mut self, machine: StationId) {
        *self.counts.entry(machine).or_default() += 1;
    }

    /// Says whether it was one.
    pub fn forget(&mut self, machine: StationId) -> bool {
        self.machines.extract_if(.., |it| *it == machine).count() > 0
    }

    /// Says whether they have changed.
    pub fn look(&mut self, now: Micros, is_fit: impl Fn(StationId) -> bool) -> bool {
        if now < self.looked_at + LOOK_INTERVAL {
            return false;
        }
        let looks = (now - std::mem::replace(&mut self.looked_at, now)) / LOOK_INTERVAL;
        self.counts.values_mut().for_each(|count| *count >>= looks.min(63));
        self.counts.retain(|_, count| *count > 0);
        let least = COUNT_MIN.max(self.counts.values().sum::<u64>() / ONE_IN);
        let weight = |(machine, count): (&StationId, &u64)| {
            let weight = if self.machines.contains(machine) { 2 * count } else { *count };
            (weight >= least && is_fit(*machine)).then_some((Reverse(weight), *machine))
        };
        let mut ranked = Vec::from_iter(self.counts.iter().filter_map(weight));
        ranked.sort_unstable();
        let mut chosen = Vec::from_iter(ranked.into_iter().take(self.most).map(|(_, machine)| machine));
        chosen.sort_unstable();
        std::mem::replace(&mut self.machines, chosen) != self.machines
    }
}
