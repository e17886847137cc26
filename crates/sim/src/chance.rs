//! Ways of drawing numbers and choices.

use fastrand::Rng;

/// A number from `low` to `high`, with each doubling of size as likely as any other.
pub fn spread(rng: &mut Rng, low: u64, high: u64) -> u64 {
    let floor = low << rng.u32(..=(high / low).ilog2());
    rng.u64(floor..=high.min(2 * floor))
}

/// A position below `count`. With a `skew` of 1 all are alike, and with 4 the first of 16 is drawn half of the time.
pub fn skewed(rng: &mut Rng, count: usize, skew: i32) -> usize {
    (rng.f64().powi(skew) * count as f64) as usize
}

/// Weighted choices, with weights that differ from seed to seed.
pub struct Mix<T>(Vec<T>);

impl<T: Copy> Mix<T> {
    /// Leaves out a third of the choices, and favours a few. The first is never left out.
    pub fn draw(usual: impl IntoIterator<Item = (T, usize)>, rng: &mut Rng) -> Mix<T> {
        let mut choices = Vec::new();
        for (choice, weight) in usual {
            let factor = [0, 0, 1, 1, 2, 8][rng.usize(..6)].max(usize::from(choices.is_empty()));
            choices.extend(std::iter::repeat_n(choice, weight * factor));
        }
        Mix(choices)
    }

    pub fn pick(&self, rng: &mut Rng) -> T {
        self.0[rng.usize(..self.0.len())]
    }
}
