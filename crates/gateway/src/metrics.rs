//! `/metrics`, in Prometheus's text format.
//!
//! The core's counters and gauges are named after their fields, so a new field appears here by itself.

use crate::Shared;
use crate::caller::identify;
use crate::failure::Answer;
use crate::switch::{ProcessUse, SwitchStatus};
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use lanternfall_model::{Code, tokens::TokenRole};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use serde_json::json;
use std::fmt::{Display, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const LATENCY_BOUNDS_MS: [f64; 20] =
    [0.1, 0.2, 0.3, 0.5, 1., 2., 3., 5., 10., 20., 30., 50., 100., 200., 300., 500., 1e3, 2e3, 5e3, 6e4];
const AGE_BUCKET_MS: usize = 10;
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

/// How long this node's HTTP requests to objects take.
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

    /// The upper bound of the bucket that holds this quantile of the recent requests.
    pub fn recent_ms(&self, quantile: f64) -> Option<f64> {
        let [present, before] = self.timings().windows;
        let rank = (present.iter().chain(&before).sum::<u64>() as f64 * quantile).ceil().max(1.0) as u64;
        let bucket =
            running_totals(present.iter().zip(before).map(|(one, other)| one + other)).position(|sum| sum >= rank);
        bucket.map(|bucket| LATENCY_BOUNDS_MS[bucket.min(LATENCY_BOUNDS_MS.len() - 1)])
    }
}

fn running_totals(counts: impl Iterator<Item = u64>) -> impl Iterator<Item = u64> {
    counts.scan(0, |sum, count| {
        *sum += count;
        Some(*sum)
    })
}

pub fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn value(&mut self, kind: &str, name: &str, value: impl Display) {
        _ = writeln!(self.0, "# TYPE {name} {kind}\n{name} {value}");
    }

    fn fields(&mut self, kind: &str, (prefix, suffix): (&str, &str), fields: &impl Serialize) {
        for (name, value) in json!(fields).as_object().into_iter().flatten().filter(|(_, value)| value.is_number()) {
            self.value(kind, &format!("lanternfall_{prefix}{name}{suffix}"), value);
        }
    }

    fn switch(&mut self, SwitchStatus { counters, gauges, cpu_s, process }: &SwitchStatus) {
        self.fields("counter", ("switch_", "_total"), counters);
        self.fields("gauge", ("switch_", ""), gauges);
        self.value("counter", "lanternfall_switch_cpu_seconds_total", cpu_s);
        process.iter().for_each(|process| self.process("lanternfall_switch_", process));
    }

    fn process(&mut self, prefix: &str, process: &ProcessUse) {
        self.value("counter", &format!("{prefix}process_cpu_seconds_total"), process.cpu_s);
        if let Some(bytes) = process.resident_bytes {
            self.value("gauge", &format!("{prefix}process_resident_memory_bytes"), bytes);
        }
    }

    /// The last of `counts` has no bound.
    fn histogram(&mut self, name: &str, bounds: impl Iterator<Item = f64>, counts: &[u64], sum: Option<f64>) {
        _ = writeln!(self.0, "# TYPE {name} histogram");
        for (bound, count) in bounds.zip(running_totals(counts[..counts.len() - 1].iter().copied())) {
            _ = writeln!(self.0, "{name}_bucket{{le=\"{bound}\"}} {count}");
        }
        let count: u64 = counts.iter().sum();
        _ = writeln!(self.0, "{name}_bucket{{le=\"+Inf\"}} {count}\n{name}_count {count}");
        if let Some(sum) = sum {
            _ = writeln!(self.0, "{name}_sum {sum}");
        }
    }
}

pub async fn scrape(State(gateway): Shared, headers: HeaderMap) -> Answer {
    if !matches!(identify(&headers, &gateway)?.0.role, TokenRole::Metrics | TokenRole::Operator) {
        Err(Code::Denied.because("only a metrics token or an operator's can read metrics"))?;
    }
    let (status, switch) = (gateway.status().await?, gateway.switch_status().await);
    let mut page = Page::default();
    page.fields("counter", ("", "_total"), &status.counters);
    page.fields("gauge", ("", ""), &status.gauges);
    page.value("gauge", "lanternfall_ready", u8::from(status.ready));
    page.value("gauge", "lanternfall_owned_shards", status.owned.len());
    page.value("gauge", "lanternfall_owned_objects", status.owned.iter().map(|shard| shard.objects).sum::<u64>());
    page.value("gauge", "lanternfall_http_body_bytes", gateway.uploads.bytes());
    let age_bounds = (1..).map(|bucket| (bucket * AGE_BUCKET_MS) as f64);
    page.histogram("lanternfall_replica_age_ms", age_bounds, &status.counters.ages, None);
    let timings = gateway.latency.timings();
    let (bounds, sum_ms) = (LATENCY_BOUNDS_MS.into_iter(), timings.sum.as_secs_f64() * 1e3);
    page.histogram("lanternfall_http_request_ms", bounds, &timings.total, Some(sum_ms));
    page.process("", &ProcessUse::read());
    switch.iter().for_each(|switch| page.switch(switch));
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], page.0).into_response())
}
