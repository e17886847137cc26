//! A run's figures, as one JSON line or as a table.

use crate::audit::Audit;
use crate::meeting::Sums;
use crate::metrics;
use crate::run::Part;
use crate::tally::{Second, StreamTally, Tally};
use crate::workload::Stream;
use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::fmt;

/// Joins the nodes' counters, so that every part knows how many handlers all the parts asked for.
pub const EVENTS_HANDLED: &str = "events_handled";

const BRIEF: [&str; 14] = [
    "rate",
    "answered_per_s",
    "errors",
    "wrong",
    "conserved",
    "nodes_measured",
    "machines_measured",
    "answered_per_core_s",
    "packets_per_machine_s",
    "replica_hit_rate",
    "replica_age_p99_ms",
    "client_lag_ms",
    "p50_ms",
    "p99_ms",
];

/// Only `clients`, `tally` and `client_cpu_s` are a part's own. The rest is the same in every part of a run.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub(crate) run: u32,
    pub(crate) part: Part,
    pub(crate) workload: String,
    pub(crate) objects: u64,
    pub(crate) reused_objects: u64,
    pub(crate) scripts: usize,
    pub(crate) creators: Option<u64>,
    pub(crate) clients: usize,
    pub(crate) deploy_s: f64,
    pub(crate) fill_s: f64,
    pub(crate) began_unix_ms: u64,
    pub(crate) rate: f64,
    pub(crate) seconds: f64,
    pub(crate) nodes: usize,
    pub(crate) machines: usize,
    pub(crate) streams: Vec<Stream>,
    pub(crate) tally: Tally,
    pub(crate) servers: Sums,
    pub(crate) client_cpu_s: f64,
    pub(crate) audit: Audit,
}

fn rounded(number: f64) -> f64 {
    (number * 1e4).round() / 1e4
}

fn figures_of_second(second: &Second) -> Json {
    json!({
        "answered": second.answered,
        "errors": second.errors,
        "p99_ms": second.p99_ms(),
        "worst_stream_p99_ms": second.worst_stream_p99_ms(),
        "max_ms": second.max_ms,
    })
}

impl Report {
    /// Reads the JSON line of one part.
    pub fn of_part(line: &str) -> Result<Report> {
        let mut line: Json = serde_json::from_str(line)?;
        Ok(serde_json::from_value(line.get_mut("raw").context("this line is not from a run with --part")?.take())?)
    }

    pub fn merge(mut parts: Vec<Report>) -> Result<Report> {
        parts.sort_by_key(|report| report.part.index);
        let found: Vec<_> = parts.iter().map(|report| report.part.index + 1).collect();
        let mut parts = parts.into_iter();
        let mut whole = parts.next().context("there is nothing to merge")?;
        for part in parts {
            ensure!(part.run == whole.run, "the parts are from different runs");
            whole.tally.add(&part.tally);
            whole.clients += part.clients;
            whole.client_cpu_s += part.client_cpu_s;
        }
        let count = whole.part.count;
        ensure!(found.iter().copied().eq(1..=count), "expected each of {count} parts once, but got {found:?}");
        whole.part = Part { index: 0, count: 1 };
        Ok(whole)
    }

    fn streams(&self) -> impl Iterator<Item = (&Stream, &StreamTally)> {
        self.streams.iter().zip(&self.tally.streams)
    }

    fn total(&self) -> StreamTally {
        let mut total = StreamTally::default();
        self.streams().filter(|(stream, _)| stream.is_in_totals()).for_each(|(_, tally)| total.add(tally));
        total.wrong = self.audit.wrong + self.tally.streams.iter().map(|tally| tally.wrong).sum::<u64>();
        total
    }

    fn server(&self, sample: &str) -> f64 {
        self.servers.get(sample).copied().unwrap_or(0.0)
    }

    fn counter(&self, name: &str) -> f64 {
        self.server(&format!("lanternfall_{name}_total"))
    }

    fn per_node_s(&self, counter: &str) -> f64 {
        self.counter(counter) / self.server(metrics::NODES_MEASURED) / self.seconds
    }

    /// What a switch writes to its links, those of clients included.
    fn packets_per_machine_s(&self) -> f64 {
        self.counter("switch_packets_sent") / self.server(metrics::MACHINES_MEASURED) / self.seconds
    }

    fn server_cpu_s(&self) -> f64 {
        self.server(metrics::CPU) + self.server(metrics::SWITCH_PROCESS_CPU)
    }

    fn server_memory_bytes(&self) -> u64 {
        (self.server(metrics::MEMORY) + self.server(metrics::SWITCH_PROCESS_MEMORY)) as u64
    }

    fn handlers_per_s(&self, total: &StreamTally) -> f64 {
        let unasked = (self.counter("handlers_run") - self.server(EVENTS_HANDLED)).max(0.0);
        (total.answered as f64 + unasked / self.part.count as f64) / self.seconds
    }

    /// Unknown unless every node's and switch's CPU time and every part's answers are counted.
    fn answered_per_core_s(&self, total: &StreamTally) -> Option<f64> {
        let measured = [metrics::NODES_MEASURED, metrics::MACHINES_MEASURED].map(|count| self.server(count) as usize);
        let is_whole = self.part.count == 1 && measured == [self.nodes, self.machines];
        is_whole.then(|| total.answered as f64 / self.server_cpu_s())
    }

    fn replica_hit_rate(&self) -> Option<f64> {
        let (hits, misses) = (self.counter("replica_hits"), self.counter("replica_misses"));
        (hits + misses > 0.0).then(|| hits / (hits + misses))
    }

    /// The upper edge of the bucket that holds it.
    fn replica_age_p99_ms(&self) -> Option<f64> {
        let edge = |name: &str| name.strip_prefix(metrics::AGE_BUCKET)?.split('"').nth(1)?.parse::<f64>().ok();
        let buckets = || self.servers.iter().filter_map(|(name, count)| Some((edge(name)?, *count)));
        let all = buckets().map(|(_, count)| count).fold(0.0, f64::max);
        buckets().filter(|(_, count)| all > 0.0 && *count >= 0.99 * all).map(|(edge, _)| edge).reduce(f64::min)
    }

    /// Everything that makes the run's figures worthless, each with an example.
    pub fn problems(&self) -> Vec<String> {
        let wrong = self.streams().filter_map(|(stream, tally)| {
            Some(format!("{} wrong in {}, such as {}", tally.wrong, stream.name, tally.first_wrong.as_ref()?))
        });
        wrong.chain(self.audit.problems.iter().cloned()).collect()
    }

    fn figures(&self, tally: &StreamTally) -> Json {
        json!({
            "answered_per_s": rounded(tally.answered as f64 / self.seconds),
            "p50_ms": tally.quantile_ms(0.5),
            "p99_ms": tally.quantile_ms(0.99),
            "p999_ms": tally.quantile_ms(0.999),
            "max_ms": tally.max_ms(),
            "answered_p99_ms": tally.latencies.quantile_ms(0.99),
            "overloaded_p50_ms": tally.refusals.quantile_ms(0.5),
            "overloaded_p99_ms": tally.refusals.quantile_ms(0.99),
            "errors": tally.errors,
            "error_share": tally.error_share(),
            "first_error": tally.first_error,
            "wrong": tally.wrong,
        })
    }

    pub fn to_json(&self) -> Json {
        let total = self.total();
        let mut line = json!({
            "workload": self.workload,
            "objects": self.objects,
            "reused_objects": self.reused_objects,
            "scripts": self.scripts,
            "creators": self.creators,
            "clients": self.clients,
            "deploy_s": rounded(self.deploy_s),
            "fill_s": rounded(self.fill_s),
            "began_unix_ms": self.began_unix_ms,
            "rate": self.rate,
            "seconds": self.seconds,
            "nodes": self.nodes,
            "nodes_measured": self.server(metrics::NODES_MEASURED) as u64,
            "machines": self.machines,
            "machines_measured": self.server(metrics::MACHINES_MEASURED) as u64,
            "handlers_per_s": rounded(self.handlers_per_s(&total)),
            "conserved": self.audit.conserved,
            "problems": self.problems(),
            "server_cpu_s": rounded(self.server_cpu_s()),
            "switch_cpu_s": rounded(self.server(metrics::SWITCH_PROCESS_CPU)),
            "client_cpu_s": rounded(self.client_cpu_s),
            "client_lag_ms": rounded(self.tally.lag_ms),
            "answered_per_core_s": self.answered_per_core_s(&total).map(f64::round),
            "server_memory_bytes": self.server_memory_bytes(),
            "replica_hit_rate": self.replica_hit_rate().map(rounded),
            "replica_age_p99_ms": self.replica_age_p99_ms(),
            "packets_per_machine_s": self.packets_per_machine_s().round(),
            "frames_per_node_s": self.per_node_s("frames_sent").round(),
            "messages_per_node_s": self.per_node_s("messages_sent").round(),
            "timeline": Vec::from_iter(self.tally.timeline.iter().map(figures_of_second)),
            "bystanders": Vec::from_iter(self.tally.bystanders.iter().map(figures_of_second)),
            "streams": {},
            "counters": {},
        });
        for (key, figure) in self.figures(&total).as_object().into_iter().flatten() {
            line[key] = figure.clone();
        }
        for (stream, tally) in self.streams() {
            line["streams"][&stream.name] = self.figures(tally);
            line["streams"][&stream.name]["background"] = stream.background.into();
        }
        for (name, rise) in &self.servers {
            if let Some(name) = name.strip_prefix("lanternfall_").and_then(|name| name.strip_suffix("_total")) {
                line["counters"][name] = (*rise as u64).into();
            }
        }
        if self.part.count > 1 {
            line["raw"] = json!(self);
        }
        line
    }

    /// The main figures, on one line.
    pub fn brief(&self) -> String {
        let (total, line) = (self.total(), self.to_json());
        let in_totals = self.streams().filter(|(stream, _)| !stream.background);
        let p99s = in_totals.map(|(stream, tally)| (&stream.name, tally.quantile_ms(0.99).unwrap_or(f64::INFINITY)));
        let worst = p99s.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(name, ms)| format!("{ms} ({name})"));
        let cores = |cpu_s: f64| format!("{:.2}", cpu_s / self.seconds);
        let worked_out = [
            ("worst_p99_ms", worst.unwrap_or_default()),
            ("server_cores", cores(self.server_cpu_s())),
            ("switch_cores", cores(self.server(metrics::SWITCH_PROCESS_CPU))),
            ("driver_cores", cores(self.client_cpu_s)),
            ("max_ms", format!("{:.1}", total.max_ms())),
        ];
        let figures = BRIEF.map(|name| (name, line[name].to_string())).into_iter().chain(worked_out);
        figures.map(|(name, figure)| format!("{name}={figure}")).collect::<Vec<_>>().join(" ")
    }

    fn write_row(&self, out: &mut fmt::Formatter<'_>, name: &str, tally: &StreamTally) -> fmt::Result {
        write!(out, "{name:<16}{:>12}", count(tally.answered as f64 / self.seconds))?;
        for latency_ms in [0.5, 0.99, 0.999].map(|quantile| tally.quantile_ms(quantile)) {
            write!(out, "{:>10}", latency_ms.map_or("-".into(), |ms| format!("{ms:.2}")))?;
        }
        let errors: Vec<_> = tally.errors.iter().map(|(code, count)| format!("{count} {code}")).collect();
        let errors = if errors.is_empty() { "0".into() } else { errors.join(", ") };
        writeln!(out, "{:>10.1}{:>7}  {errors}", tally.max_ms(), tally.wrong)
    }
}

fn count(number: f64) -> String {
    HumanCount(number.round() as u64).to_string()
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { workload, nodes, seconds, fill_s, .. } = self;
        let (objects, rate, total) = (HumanCount(self.objects), count(self.rate), self.total());
        writeln!(out, "{workload}: {objects} objects on {nodes} nodes, {rate} requests/s for {seconds} s\n")?;
        writeln!(out, "stream            answered/s    p50 ms    p99 ms  p99.9 ms    max ms  wrong  errors")?;
        for (stream, tally) in self.streams() {
            let name = if stream.is_in_totals() { stream.name.clone() } else { format!("({})", stream.name) };
            self.write_row(out, &name, tally)?;
        }
        self.write_row(out, "all", &total)?;

        let or_unknown = |figure: Option<String>| figure.unwrap_or("-".into());
        let measured = self.server(metrics::NODES_MEASURED);
        let conserved = self.audit.conserved.map(|conserved| if conserved { "yes" } else { "NO" }.into());
        let figures = [
            ("items conserved", or_unknown(conserved)),
            ("answers per server core-second", or_unknown(self.answered_per_core_s(&total).map(count))),
            ("handlers per second", count(self.handlers_per_s(&total))),
            ("server cores", format!("{:.2} on {measured} nodes", self.server_cpu_s() / seconds)),
            ("of which switch processes", format!("{:.2}", self.server(metrics::SWITCH_PROCESS_CPU) / seconds)),
            ("driver cores", format!("{:.2}", self.client_cpu_s / seconds)),
            ("driver's worst lateness", format!("{:.1} ms", self.tally.lag_ms)),
            ("server memory", HumanBytes(self.server_memory_bytes()).to_string()),
            ("replica hit rate", or_unknown(self.replica_hit_rate().map(|rate| format!("{:.1}%", rate * 100.0)))),
            ("replica age, p99", or_unknown(self.replica_age_p99_ms().map(|ms| format!("at most {ms} ms")))),
            ("peer frames per node-second", count(self.per_node_s("frames_sent"))),
            ("packets per machine-second", count(self.packets_per_machine_s())),
            ("clients", HumanCount(self.clients as u64).to_string()),
            ("deploy", format!("{:.1} s, for {} scripts", self.deploy_s, HumanCount(self.scripts as u64))),
            ("fill", format!("{fill_s:.1} s, with {} objects already there", HumanCount(self.reused_objects))),
        ];
        for (name, figure) in figures {
            write!(out, "\n{name:<32}{figure}")?;
        }
        total.first_error.map_or(Ok(()), |error| write!(out, "\n{:<32}{error}", "first error"))
    }
}
