//! `top` and traces. Any node's gateway can gather them from all nodes.

use super::Client;
use lanternfall_model::diagnosis::{Diagnosis, Top, TopQuery, TraceQuery, Traces};
use lanternfall_model::{Code, Error};
use serde::de::DeserializeOwned;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A gateway gives up on silent nodes sooner than this, so it is itself down.
const NODE_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Client {
    /// The costliest objects or creators. A creator's token gets only its own.
    pub async fn top(&self, query: TopQuery) -> Result<Top, Error> {
        query.check()?;
        self.diagnose(Diagnosis::Top(query)).await
    }

    /// The newest events that failed or were slow. A creator's token gets only its own.
    pub async fn traces(&self, query: TraceQuery) -> Result<Traces, Error> {
        query.check()?;
        self.diagnose(Diagnosis::Traces(query)).await
    }

    async fn diagnose<T: DeserializeOwned>(&self, diagnosis: Diagnosis) -> Result<T, Error> {
        let (question, map) = (serde_json::to_string(&diagnosis).expect("a query has a JSON form"), self.map());
        let first = getrandom::u32().expect("the system has randomness") as usize % map.nodes.len();
        let mut failure = Code::Timeout.because("no node answered");
        let ask_in_turn = async {
            for node in map.nodes.iter().cycle().skip(first) {
                match timeout(NODE_PATIENCE, self.inquire(node.id, question.clone())).await {
                    Ok(Err(error)) if error.code.is_transient() => failure = error,
                    Ok(answer) => return answer,
                    Err(_) => continue,
                }
                sleep(RETRY_PAUSE).await;
            }
            unreachable!("a map has nodes")
        };
        let answer = timeout(Duration::from_millis(self.timeout_ms.into()), ask_in_turn).await;
        serde_json::from_str(&answer.map_err(|_| failure)??)
            .map_err(|cause| Code::Invalid.because(format!("the answer is malformed: {cause}")))
    }
}
