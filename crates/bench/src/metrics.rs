//! What the nodes and switches did during the timed part, from the nodes' `/metrics` at its start and its end.
//!
//! Reading them all at one moment would stall the driver and the machines, and show in the figures. So the nodes are
//! read one after another, on connections that are already open, each equally long before both ends.

use crate::meeting::Sums;
use crate::run::Part;
use anyhow::Result;
use lanternfall_client::ClusterFile;
use lanternfall_model::ShardMap;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

pub const CPU: &str = "process_cpu_seconds_total";
pub const MEMORY: &str = "process_resident_memory_bytes";
pub const AGE_BUCKET: &str = "lanternfall_replica_age_ms_bucket";
/// Every node of a machine reports the same samples with this prefix, which are its switch's.
const SWITCH: &str = "lanternfall_switch_";
/// These two are 0 for a switch that runs in a node's process, and is counted there.
pub const SWITCH_PROCESS_CPU: &str = "lanternfall_switch_process_cpu_seconds_total";
pub const SWITCH_PROCESS_MEMORY: &str = "lanternfall_switch_process_resident_memory_bytes";
/// How many nodes, and switches, answered both times.
pub const NODES_MEASURED: &str = "nodes_measured";
pub const MACHINES_MEASURED: &str = "machines_measured";

const TIMEOUT: Duration = Duration::from_secs(2);
const GAP: Duration = Duration::from_millis(4);
const BUFFER_BYTES: usize = 16 << 10;

pub struct Scraper {
    http: ureq::Agent,
    authorization: String,
    /// Each with its machine's number.
    urls: Vec<(usize, String)>,
}

/// The samples of those that answered, by number.
#[derive(Default)]
pub struct Reading {
    nodes: BTreeMap<usize, Sums>,
    switches: BTreeMap<usize, Sums>,
}

/// The base URLs of each machine's nodes.
pub fn machines(map: &ShardMap) -> Vec<Vec<&str>> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    map.nodes.iter().for_each(|node| machines.entry(&node.address).or_default().push(node.http.as_str()));
    machines.into_values().collect()
}

impl Scraper {
    /// A part takes whole machines, so that no switch is counted twice.
    pub fn new(cluster: &ClusterFile, map: &ShardMap, part: Part) -> Result<Scraper> {
        let mut tls =
            ureq::tls::TlsConfig::builder().unversioned_rustls_crypto_provider(lanternfall_client::transport::crypto());
        if let Some(ca) = &cluster.ca {
            let roots = lanternfall_client::transport::authorities(ca);
            tls = tls.root_certs(roots.map(|der| ureq::tls::Certificate::from_der(&der).to_owned()).into());
        }
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT)).tls_config(tls.build());
        let config = config.max_idle_connections(map.nodes.len()).max_idle_age(Duration::MAX);
        let config = config.input_buffer_size(BUFFER_BYTES).output_buffer_size(BUFFER_BYTES);
        let own = machines(map).into_iter().enumerate().skip(part.index).step_by(part.count);
        let urls =
            own.flat_map(|(machine, nodes)| nodes.into_iter().map(move |base| (machine, format!("{base}/metrics"))));
        let urls = urls.collect();
        Ok(Scraper { http: config.build().into(), authorization: format!("Bearer {}", cluster.token), urls })
    }

    /// Asks the last node at `last_at`, and the first at most `spread` earlier.
    pub async fn read(&self, last_at: Instant, spread: Duration) -> Reading {
        let (mut scrapes, count) = (JoinSet::new(), self.urls.len());
        let gap = GAP.min(spread / count.max(1) as u32);
        for (node, (_, url)) in self.urls.iter().enumerate() {
            tokio::time::sleep_until((last_at - gap * (count - 1 - node) as u32).into()).await;
            let request = self.http.get(url).header("Authorization", &self.authorization);
            scrapes.spawn_blocking(move || (node, request.call().and_then(|got| got.into_body().read_to_string())));
        }
        let mut reading = Reading::default();
        for (node, text) in scrapes.join_all().await {
            text.iter().for_each(|text| reading.add(self.urls[node].0, node, text));
        }
        reading
    }
}

fn is_memory(name: &str) -> bool {
    name.ends_with(MEMORY)
}

impl Reading {
    fn add(&mut self, machine: usize, node: usize, page: &str) {
        let is_wanted = |name: &str| name.ends_with("_total") || is_memory(name) || name.starts_with(AGE_BUCKET);
        let samples = page.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        let samples = samples.filter(|(name, _)| is_wanted(name));
        let samples = samples.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?)));
        let (of_switch, of_node): (Sums, Sums) = samples.partition(|(name, _)| name.starts_with(SWITCH));
        self.nodes.insert(node, of_node);
        if !of_switch.is_empty() {
            self.switches.insert(machine, of_switch);
        }
    }

    /// The rise of each counter, and the memory now, summed over those that answered both times.
    pub fn since(&self, earlier: &Reading) -> Sums {
        let mut sums = Sums::new();
        for (now, earlier, count) in
            [(&self.nodes, &earlier.nodes, NODES_MEASURED), (&self.switches, &earlier.switches, MACHINES_MEASURED)]
        {
            for (now, earlier) in now.iter().filter_map(|(number, now)| Some((now, earlier.get(number)?))) {
                let has_restarted = now.iter().any(|(name, value)| !is_memory(name) && Some(value) < earlier.get(name));
                for (name, value) in now {
                    let start = earlier.get(name).filter(|_| !is_memory(name) && !has_restarted).unwrap_or(&0.0);
                    *sums.entry(name.clone()).or_default() += value - start;
                }
                *sums.entry(count.into()).or_default() += 1.0;
            }
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the machine, node, node's CPU and switch's CPU of each page.
    fn reading(pages: &[(usize, usize, f64, f64)]) -> Reading {
        let mut reading = Reading::default();
        for &(machine, node, cpu, switch) in pages {
            let page = format!("# TYPE {CPU} counter\n{CPU} {cpu}\n{MEMORY} 100\n{SWITCH_PROCESS_CPU} {switch}\n");
            reading.add(machine, node, &page);
        }
        reading
    }

    #[test]
    fn dead_nodes_are_left_out_and_restarted_ones_count_from_zero() {
        let before = reading(&[(0, 0, 5.0, 0.0), (0, 1, 5.0, 0.0), (0, 2, 5.0, 0.0)]);
        let sums = reading(&[(0, 0, 7.5, 0.0), (0, 2, 1.0, 0.0)]).since(&before);
        assert_eq!((sums[CPU], sums[MEMORY], sums[NODES_MEASURED]), (3.5, 200.0, 2.0));
    }

    #[test]
    fn a_switch_counts_once_and_restarts_apart_from_its_nodes() {
        let before = reading(&[(0, 0, 5.0, 2.0), (0, 1, 5.0, 2.0), (1, 2, 5.0, 9.0)]);
        let sums = reading(&[(0, 0, 6.0, 3.0), (0, 1, 6.0, 3.0), (1, 2, 6.0, 0.5)]).since(&before);
        assert_eq!((sums[CPU], sums[SWITCH_PROCESS_CPU], sums[MACHINES_MEASURED]), (3.0, 1.5, 2.0));
    }
}
