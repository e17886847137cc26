//! Histograms of how long things take, with quantiles of the last half minute for the console.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Requests that run out of the default 5 s end just past it, so a bound follows closely.
pub const LATENCY_BOUNDS_MS: [f64; 24] = [
    0.1, 0.2, 0.3, 0.5, 1., 2., 3., 5., 10., 20., 30., 50., 100., 200., 300., 500., 1e3, 2e3, 3e3, 5e3, 6e3, 1e4, 2e4,
    6e4,
];
/// Recent latency is that of the present window and the one before.
const WINDOW: Duration = Duration::from_secs(15);

type Buckets = [u64; LATENCY_BOUNDS_MS.len() + 1];

#[derive(Default)]
struct Timings {
    total: Buckets,
    sum: Duration,
    windows: [Buckets; 2],
    window_start: Option<Instant>,
}

#[derive(Default)]
pub struct Latency(Mutex<Timings>);

impl Latency {
    fn timings(&self) -> std::sync::MutexGuard<'_, Timings> {
        let mut timings = self.0.lock().expect("no holder of the lock panics");
        let age = timings.window_start.map_or(Duration::MAX, |start| start.elapsed());
        if age >= WINDOW {
            let before = if age < 2 * WINDOW { timings.windows[0] } else { Buckets::default() };
            (timings.windows, timings.window_start) = ([Buckets::default(), before], Some(Instant::now()));
        }
        timings
    }

    pub fn record(&self, taken: Duration) {
        let bucket = LATENCY_BOUNDS_MS.partition_point(|bound| *bound < taken.as_secs_f64() * 1e3);
        let mut timings = self.timings();
        timings.total[bucket] += 1;
        timings.windows[0][bucket] += 1;
        timings.sum += taken;
    }

    /// The count in each bucket since the start, and the sum in milliseconds.
    pub fn totals(&self) -> (Buckets, f64) {
        let timings = self.timings();
        (timings.total, timings.sum.as_secs_f64() * 1e3)
    }

    /// The upper bound of the bucket that holds this quantile of the recent requests.
    pub fn recent_ms(&self, quantile: f64) -> Option<f64> {
        let [present, before] = self.timings().windows;
        let rank = (present.iter().chain(&before).sum::<u64>() as f64 * quantile).ceil().max(1.0) as u64;
        let bucket =
            running_totals(present.iter().zip(before).map(|(one, other)| one + other)).position(|sum| sum >= rank);
        bucket.map(|bucket| LATENCY_BOUNDS_MS[bucket.min(LATENCY_BOUNDS_MS.len() - 1)])
    }
}

pub fn running_totals(counts: impl Iterator<Item = u64>) -> impl Iterator<Item = u64> {
    counts.scan(0, |sum, count| {
        *sum += count;
        Some(*sum)
    })
}
