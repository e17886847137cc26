//! An archiver's link to its cluster, which outlasts a renewal of the certificates and a change of all the nodes.

use crate::everyday::Common;
use crate::everyday::backup::{call, patiently};
use crate::terminal::warn;
use anyhow::Result;
use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::backup::{Backup, CLAIMED};
use lanternfall_model::{Code, Error};
use std::cell::RefCell;
use std::time::Duration;

/// Between two probes, and for the answer to one.
const PROBE_MS: u32 = 3_000;

pub struct Uplink<'a> {
    pub common: &'a Common,
    pub world: u32,
    client: RefCell<Client>,
}

async fn connect(common: &Common, cluster: &ClusterFile) -> Result<(Client, u32), Error> {
    let client = common.connect(cluster).await?;
    let world = client.world().ok_or_else(|| Code::Refused.because("the cluster is still starting"))?;
    Ok((client, world))
}

impl<'a> Uplink<'a> {
    pub async fn open(common: &'a Common) -> Result<Uplink<'a>> {
        let cluster = common.cluster_file()?;
        let (client, world) = patiently(common.timeout(), async || connect(common, &cluster).await).await?;
        Ok(Uplink { common, world, client: client.into() })
    }

    pub fn client(&self) -> Client {
        self.client.borrow().clone()
    }

    /// Connects anew while the cluster gives no answer, with its file as it is then. Ends only if that leads to another world.
    pub async fn keep_up(&self) -> Result<()> {
        let mut last_warning = String::new();
        loop {
            tokio::time::sleep(Duration::from_millis(PROBE_MS.into())).await;
            if self.client().request(call(&CLAIMED, Backup::Count, PROBE_MS)).await.is_ok() {
                last_warning.clear();
                continue;
            }
            match async { anyhow::Ok(connect(self.common, &self.common.cluster_file()?).await?) }.await {
                Ok((client, world)) if world == self.world => drop(self.client.replace(client)),
                Ok(_) => anyhow::bail!("the cluster now serves another world, which needs a new folder"),
                Err(failure) if format!("{failure:#}") != last_warning => {
                    last_warning = format!("{failure:#}");
                    warn(format_args!("warning: cannot connect to the cluster: {last_warning}"));
                }
                Err(_) => {}
            }
        }
    }
}
