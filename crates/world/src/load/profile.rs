//! Where along a shard's slots its cost lies, judged from a weighted sample of its objects.

use lanternfall_model::{Name, Slot, region_of, slot_of};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const REGIONS_NAMED: usize = 3;
/// A cut that leaves less than this to one side is not worth a shard.
const PART_PERCENT_MIN: u8 = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The weighted middle. There is none if one region has nearly all of the weight.
    pub cut: Option<Cut>,
    /// The heaviest regions, heaviest first, each with its percentage of the shard's weight.
    pub regions: Vec<(Name, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The first slot of the upper part.
    pub slot: Slot,
    pub upper_percent: u8,
}

impl Profile {
    /// Each sample is an object's id, and the weight that it stands for.
    pub fn of<'a>(samples: impl Iterator<Item = (&'a str, u64)>) -> Profile {
        let mut rows = Vec::from_iter(samples.map(|(id, weight)| (slot_of(id), region_of(id), weight)));
        let total = rows.iter().map(|row| row.2).sum::<u64>().max(1);
        let percent = |weight: u64| ((100 * weight + total / 2) / total) as u8;
        rows.sort_unstable();
        rows.dedup_by(|more, sum| {
            let is_same = more.0 == sum.0;
            sum.2 += if is_same { more.2 } else { 0 };
            is_same
        });
        let mut upper = total;
        let cuts = rows.windows(2).map(|pair| {
            upper -= pair[0].2;
            Cut { slot: pair[0].0.midpoint(pair[1].0) + 1, upper_percent: percent(upper) }
        });
        let is_worthwhile = |cut: &Cut| (PART_PERCENT_MIN..=100 - PART_PERCENT_MIN).contains(&cut.upper_percent);
        let cut = cuts.min_by_key(|cut| cut.upper_percent.abs_diff(50)).filter(is_worthwhile);
        rows.sort_by_key(|row| Reverse(row.2));
        let regions = rows.iter().take(REGIONS_NAMED).map(|(_, region, weight)| ((*region).into(), percent(*weight)));
        Profile { cut, regions: regions.collect() }
    }
}

impl Cut {
    /// What the lower and the upper part would have of this weight.
    pub fn parts(self, weight: u64) -> [u64; 2] {
        let upper = weight * u64::from(self.upper_percent) / 100;
        [weight - upper, upper]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cut_is_at_the_weighted_middle_and_parts_no_region() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let regions = Vec::from_iter((0..random.usize(2..30)).map(|_| (random.u32(..), random.u64(1..1_000))));
            let objects = |&(name, weight): &(u32, u64)| (0..8).map(move |at| (format!("r{name}:o{at}"), weight));
            let samples = Vec::from_iter(regions.iter().flat_map(objects));
            let profile = Profile::of(samples.iter().map(|(id, weight)| (id.as_str(), *weight)));
            let total: u64 = samples.iter().map(|it| it.1).sum();
            let above = |slot: Slot| samples.iter().filter(|it| slot_of(&it.0) >= slot).map(|it| it.1).sum::<u64>();
            let best = samples.iter().map(|it| (100 * above(slot_of(&it.0)) / total).abs_diff(50)).min().unwrap();
            match profile.cut {
                Some(cut) => {
                    assert!((100 * above(cut.slot) / total).abs_diff(cut.upper_percent.into()) <= 1);
                    assert!(u64::from(cut.upper_percent.abs_diff(50)) <= best + 1);
                }
                None => assert!(best >= 40),
            }
            let heaviest = regions.iter().map(|it| it.1).max().unwrap();
            assert!(regions.contains(&(profile.regions[0].0[1..].parse().unwrap(), heaviest)));
        }
    }

    #[test]
    fn one_region_with_nearly_all_the_weight_gives_no_cut() {
        let crowd = (0..100).map(|at| (if at < 95 { "stage:light" } else { "foyer:door" }, 1));
        assert_eq!(Profile::of(crowd), Profile { cut: None, regions: vec![("stage".into(), 95), ("foyer".into(), 5)] });
    }
}
