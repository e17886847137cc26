//! What a machine's switch tells its nodes about itself, for their metrics.

use crate::{Build, Gateway, metrics};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct SwitchStatus {
    pub build: Build,
    pub counters: lanternfall_grid::Counters,
    pub gauges: SwitchGauges,
    /// Unless it runs in a node's process, whose figures then include it.
    pub process: Option<ProcessUse>,
}

/// Its open connections.
#[derive(Serialize, Deserialize)]
pub struct SwitchGauges {
    pub machines: usize,
    pub clients: usize,
    pub nodes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct ProcessUse {
    pub cpu_s: f64,
    pub resident_bytes: Option<u64>,
}

impl ProcessUse {
    /// Of this process.
    pub fn read() -> ProcessUse {
        ProcessUse { cpu_s: metrics::cpu_seconds(), resident_bytes: metrics::resident_bytes() }
    }
}

impl Gateway {
    pub(crate) async fn switch_status(&self) -> Option<SwitchStatus> {
        let local = self.config.local.clone();
        tokio::task::spawn_blocking(move || local.switch_status()).await.ok()?
    }
}
