//! Keeping to the rate that a busy shard has asked for.
//!
//! A request that is refused here costs the cluster nothing, and its caller no wait.

use lanternfall_model::{Allowance, MS, Micros};

/// An owner repeats its notice many times in this while it is busy.
const NOTICE_LIFE: Micros = 500 * MS;
const BURST: Micros = 100 * MS;

#[derive(Default)]
pub struct Restraint {
    /// With the time at which it lapses.
    limit: Option<(Allowance, Micros)>,
}

impl Restraint {
    pub fn set_rate(&mut self, per_second: f64, now: Micros) {
        let earlier = self.limit.filter(|(_, lapses_at)| now < *lapses_at);
        let mut allowance = earlier.map_or(Allowance::new(per_second, BURST, now), |(allowance, _)| allowance);
        allowance.set_rate(per_second, BURST, now);
        self.limit = Some((allowance, now + NOTICE_LIFE));
    }

    #[inline]
    pub fn admits(&mut self, load: u32, now: Micros) -> bool {
        self.limit.as_mut().is_none_or(|(allowance, lapses_at)| now >= *lapses_at || allowance.take(load, now))
    }
}
