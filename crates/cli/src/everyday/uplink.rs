//! The link of a command that runs as a service. It outlasts a renewal of the certificates and a change of all the nodes.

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
    last_warning: RefCell<String>,
}

async fn connect(common: &Common, cluster: &ClusterFile) -> Result<(Client, u32), Error> {
    let client = common.connect(cluster).await?;
    let world = client.world().ok_or_else(|| Code::Refused.because("the cluster is still starting"))?;
    Ok((client, world))
}

impl<'a> Uplink<'a> {
    /// Tries for so long if the cluster is down.
    pub async fn open(common: &'a Common, patience: Duration) -> Result<Uplink<'a>> {
        let cluster = common.cluster_file()?;
        let (client, world) = patiently(patience, async || connect(common, &cluster).await).await?;
        Ok(Uplink { common, world, client: client.into(), last_warning: RefCell::default() })
    }

    pub fn client(&self) -> Client {
        self.client.borrow().clone()
    }

    /// Connects anew, with the cluster's file as it is now. It fails only if that leads to another world.
    pub async fn renew(&self) -> Result<(), Error> {
        match async { anyhow::Ok(connect(self.common, &self.common.cluster_file()?).await?) }.await {
            Ok((_, world)) if world != self.world => {
                return Err(Code::Denied.because("the cluster now serves another world"));
            }
            Ok((client, _)) => {
                self.client.replace(client);
                self.last_warning.take();
            }
            Err(failure) => {
                let warning = format!("warning: cannot connect to the cluster: {failure:#}");
                if self.last_warning.replace(warning.clone()) != warning {
                    warn(warning);
                }
            }
        }
        Ok(())
    }

    /// Renews the link whenever the cluster gives an operator no answer. Ends only with a failure of that.
    pub async fn keep_up(&self) -> Result<()> {
        loop {
            tokio::time::sleep(Duration::from_millis(PROBE_MS.into())).await;
            if self.client().request(call(&CLAIMED, Backup::Count, PROBE_MS)).await.is_err() {
                self.renew().await?;
            }
        }
    }
}
