//! What the nodes did during the timed part, from their `/metrics` at its start and its end.

use crate::meeting::Sums;
use anyhow::Result;
use lanternfall_client::ClusterFile;
use std::time::Duration;
use tokio::task::JoinSet;

pub const CPU: &str = "process_cpu_seconds_total";
pub const MEMORY: &str = "process_resident_memory_bytes";
pub const AGE_BUCKET: &str = "lanternfall_replica_age_ms_bucket";
/// How many nodes answered both times.
pub const NODES_MEASURED: &str = "nodes_measured";

const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Scraper {
    http: ureq::Agent,
    authorization: String,
    urls: Vec<String>,
}

/// For each node, its samples if it answered.
pub struct Reading(Vec<Option<Sums>>);

impl Scraper {
    pub fn new<'a>(cluster: &ClusterFile, nodes: impl Iterator<Item = &'a str>) -> Result<Scraper> {
        let mut tls =
            ureq::tls::TlsConfig::builder().unversioned_rustls_crypto_provider(lanternfall_client::transport::crypto());
        if let Some(ca) = &cluster.ca {
            tls = tls.root_certs([ureq::tls::Certificate::from_pem(ca.as_bytes())?].into());
        }
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).tls_config(tls.build());
        let urls = nodes.map(|base| format!("{base}/metrics")).collect();
        Ok(Scraper { http: config.build().into(), authorization: format!("Bearer {}", cluster.token), urls })
    }

    pub async fn read(&self) -> Reading {
        let mut scrapes = JoinSet::new();
        for (node, url) in self.urls.iter().enumerate() {
            let request = self.http.get(url).header("Authorization", &self.authorization);
            scrapes.spawn_blocking(move || (node, request.call().and_then(|got| got.into_body().read_to_string())));
        }
        let mut reading = vec![None; self.urls.len()];
        for (node, text) in scrapes.join_all().await {
            reading[node] = text.ok().as_deref().map(parse);
        }
        Reading(reading)
    }
}

fn parse(text: &str) -> Sums {
    let is_wanted = |name: &str| name.ends_with("_total") || name == MEMORY || name.starts_with(AGE_BUCKET);
    let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    samples
        .filter(|(name, _)| is_wanted(name))
        .filter_map(|(name, value)| Some((name.into(), value.parse().ok()?)))
        .collect()
}

impl Reading {
    /// The rise of each counter, and the memory now, summed over the nodes that answered both times.
    pub fn since(&self, earlier: &Reading) -> Sums {
        let mut sums = Sums::new();
        for (now, earlier) in self.0.iter().zip(&earlier.0) {
            let (Some(now), Some(earlier)) = (now, earlier) else { continue };
            let has_restarted = now.iter().any(|(name, value)| name != MEMORY && Some(value) < earlier.get(name));
            for (name, value) in now {
                let start = earlier.get(name).filter(|_| name != MEMORY && !has_restarted).unwrap_or(&0.0);
                *sums.entry(name.clone()).or_default() += value - start;
            }
            *sums.entry(NODES_MEASURED.into()).or_default() += 1.0;
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dead_nodes_are_left_out_and_restarted_ones_count_from_zero() {
        let node = |cpu: f64| Some(parse(&format!("# TYPE {CPU} counter\n{CPU} {cpu}\n{MEMORY} 100\n")));
        let sums = Reading(vec![node(7.5), None, node(1.0)]).since(&Reading(vec![node(5.0), node(5.0), node(5.0)]));
        assert_eq!((sums[CPU], sums[MEMORY], sums[NODES_MEASURED]), (3.5, 200.0, 2.0));
    }
}
