//! A command's first link to its cluster.

use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::{Cause, Code, Error};
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(100);

/// Tries again while connections break or go unanswered. If nothing listens, it says so at once.
pub async fn within(cluster: &ClusterFile, timeout: Duration) -> Result<Client, Error> {
    let mut last = Code::Refused.because("cannot reach any node in time");
    let connecting = async {
        loop {
            match Client::connect(cluster).await {
                Err(error) if *error.cause() == Cause::CutOff => last = error,
                outcome => return outcome,
            }
            tokio::time::sleep(PAUSE).await;
        }
    };
    match tokio::time::timeout(timeout, connecting).await.unwrap_or(Err(last)) {
        Ok(client) => Ok(client.with_timeout(timeout)),
        Err(error) if error.code == Code::Refused => {
            Err(error.code.because(format!("{}; is the cluster running?", error.message)))
        }
        Err(error) => Err(error),
    }
}
