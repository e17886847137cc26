//! What happened to a run's requests, in a form that adds up across lanes and parts.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Microseconds, rounded up by less than 1%. A digit more would make a part's report ten times as long.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Latencies {
    pub fn record(&mut self, micros: u64, count: u64) {
        self.0.record_n(micros, count).expect("the histogram grows to fit");
    }

    /// `None` if there are none.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        counts.into_iter().for_each(|(micros, count)| latencies.record(micros, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StreamTally {
    /// Right answers that arrived in the timed part, which is also when the servers' CPU time is measured.
    pub answered: u64,
    /// Of the requests that were due in the timed part, however late they ended.
    pub latencies: Latencies,
    pub errors: BTreeMap<String, u64>,
    /// How long the errors that were `overloaded` took.
    pub refusals: Latencies,
    /// From here on, the warm-up counts too.
    pub wrong: u64,
    pub applied: u64,
    pub perhaps_applied: u64,
    pub first_wrong: Option<String>,
    pub first_error: Option<String>,
}

impl StreamTally {
    pub fn add(&mut self, other: &StreamTally) {
        self.answered += other.answered;
        self.latencies.0.add(&other.latencies.0).expect("the histogram grows to fit");
        self.refusals.0.add(&other.refusals.0).expect("the histogram grows to fit");
        for (code, count) in &other.errors {
            *self.errors.entry(code.clone()).or_default() += count;
        }
        self.wrong += other.wrong;
        self.applied += other.applied;
        self.perhaps_applied += other.perhaps_applied;
        self.first_wrong = self.first_wrong.take().or_else(|| other.first_wrong.clone());
        self.first_error = self.first_error.take().or_else(|| other.first_error.clone());
    }

    pub fn judge(&mut self, verdict: Option<String>) -> bool {
        let Some(wrong) = verdict else { return true };
        self.wrong += 1;
        self.first_wrong.get_or_insert(wrong);
        false
    }

    fn error_count(&self) -> u64 {
        self.errors.values().sum()
    }

    pub fn error_share(&self) -> f64 {
        self.error_count() as f64 / (self.latencies.0.len() + self.error_count()).max(1) as f64
    }

    /// `None` if the quantile reaches the errors, which count as infinitely slow, or if nothing was due.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * (self.latencies.0.len() + self.error_count()) as f64).ceil() as u64;
        let mut passed = 0;
        let step = self.latencies.0.iter_recorded().find(|step| {
            passed += step.count_at_value();
            passed >= rank
        })?;
        Some(step.value_iterated_to() as f64 / 1000.0)
    }

    /// Of the requests that got an answer.
    pub fn max_ms(&self) -> f64 {
        self.latencies.0.max() as f64 / 1000.0
    }
}

/// The requests that were due in one second of the timed part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    pub answered: u64,
    pub errors: u64,
    /// The longest wait, for an answer or an error.
    pub max_ms: f64,
    /// For each stream. A `Latencies` for each would take hundreds of megabytes in a long run.
    waits: Vec<Waits>,
}

impl Second {
    pub fn note_wait(&mut self, stream: usize, ms: f64) {
        self.max_ms = self.max_ms.max((ms * 10.0).round() / 10.0);
        self.waits[stream].count(Waits::step_of(ms.round() as usize), 1);
    }

    fn add(&mut self, other: &Second) {
        self.answered += other.answered;
        self.errors += other.errors;
        self.max_ms = self.max_ms.max(other.max_ms);
        self.waits.resize(other.waits.len().max(self.waits.len()), Waits::default());
        self.waits.iter_mut().zip(&other.waits).for_each(|(waits, other)| waits.add(other));
    }

    pub fn p99_ms(&self) -> Option<usize> {
        let mut all = Waits::default();
        self.waits.iter().for_each(|waits| all.add(waits));
        all.p99_ms()
    }

    pub fn worst_stream_p99_ms(&self) -> Option<usize> {
        self.waits.iter().filter_map(Waits::p99_ms).max()
    }
}

/// How many requests waited how long: in steps of 1 ms up to 200 ms, then of 10 ms up to 1 s, and then of 100 ms.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Waits(Vec<u32>);

impl Waits {
    fn step_of(ms: usize) -> usize {
        ms.min(200) + (ms.clamp(200, 1_000) - 200).div_ceil(10) + ms.saturating_sub(1_000).div_ceil(100)
    }

    fn longest_ms_in(step: usize) -> usize {
        step.min(200) + (step.clamp(200, 280) - 200) * 10 + step.saturating_sub(280) * 100
    }

    fn count(&mut self, step: usize, requests: u32) {
        self.0.resize(self.0.len().max(step + 1), 0);
        self.0[step] += requests;
    }

    fn add(&mut self, other: &Waits) {
        other.0.iter().enumerate().for_each(|(step, &requests)| self.count(step, requests));
    }

    fn p99_ms(&self) -> Option<usize> {
        let (slowest, mut passed) = (self.0.iter().sum::<u32>() / 100, 0);
        let step = self.0.iter().rposition(|requests| {
            passed += requests;
            passed > slowest
        });
        step.map(Waits::longest_ms_in)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub streams: Vec<StreamTally>,
    pub timeline: Vec<Second>,
    /// The same, of the requests that need nothing of the machine that was set apart. It is empty if none was.
    pub bystanders: Vec<Second>,
    /// Events whose handlers ended in the timed part, to tell them from the handlers that no client asked for.
    pub events_handled: u64,
    /// The latest that the driver itself was in sending a request of the timed part.
    pub lag_ms: f64,
}

impl Tally {
    pub fn new(streams: usize, seconds: f64) -> Tally {
        let second = Second { waits: vec![Waits::default(); streams], ..Second::default() };
        let timeline = vec![second; seconds.ceil() as usize];
        Tally { streams: vec![StreamTally::default(); streams], timeline, ..Tally::default() }
    }

    pub fn add(&mut self, other: &Tally) {
        self.streams.iter_mut().zip(&other.streams).for_each(|(stream, other)| stream.add(other));
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(second, other)| second.add(other));
        self.bystanders.resize(other.bystanders.len().max(self.bystanders.len()), Second::default());
        self.bystanders.iter_mut().zip(&other.bystanders).for_each(|(second, other)| second.add(other));
        self.events_handled += other.events_handled;
        self.lag_ms = self.lag_ms.max(other.lag_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_are_slower_than_any_answer_after_a_merge() {
        let mut quick = StreamTally::default();
        quick.latencies.record(1_000, 980);
        let mut slow = StreamTally { errors: [("timeout".into(), 5)].into(), ..StreamTally::default() };
        slow.latencies.record(2_000, 15);
        quick.add(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());
        assert_eq!([0.5, 0.99, 0.999].map(|quantile| quick.quantile_ms(quantile)), [Some(1.003), Some(2.007), None]);
        assert_eq!(quick.error_share(), 0.005);
    }

    #[test]
    fn a_long_wait_is_rounded_up_and_never_down() {
        let rounded = [0, 200, 201, 1_000, 1_001, 5_000].map(|ms| Waits::longest_ms_in(Waits::step_of(ms)));
        assert_eq!(rounded, [0, 200, 210, 1_000, 1_100, 5_000]);
    }

    #[test]
    fn half_a_minute_with_every_wait_up_to_the_deadline_makes_a_short_report() {
        let mut tally = Tally::new(10, 30.0);
        for (stream, micros) in (0..10).flat_map(|stream| (0..5_000_000).step_by(97).map(move |it| (stream, it))) {
            tally.streams[stream].latencies.record(micros, 1);
            tally.timeline[micros as usize % 30].note_wait(stream, micros as f64 / 1000.0);
        }
        assert!(serde_json::to_string(&tally).unwrap().len() < 400_000);
    }

    #[test]
    fn a_second_has_a_p99_of_all_requests_and_of_its_worst_stream() {
        let (mut one, mut other) = (Tally::new(2, 2.0), Tally::new(2, 2.0));
        (0..900).for_each(|_| one.timeline[0].note_wait(0, 3.2));
        (1..=100).for_each(|ms| other.timeline[0].note_wait(1, f64::from(ms)));
        one.add(&other);
        let p99s = |second: &Second| (second.p99_ms(), second.worst_stream_p99_ms());
        assert_eq!(Vec::from_iter(one.timeline.iter().map(p99s)), [(Some(90), Some(99)), (None, None)]);
    }
}
