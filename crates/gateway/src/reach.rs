//! Whether this node is cut off. Its streams then end, so that their readers move to a node that has news.
//!
//! It asks only while it has streams, or has found itself cut off.

use crate::Gateway;
use crate::gather::Question;
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt};
use lanternfall_model::{Cause, Code, Error, NodeId, ShardMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval, timeout};

const ROUND: Duration = Duration::from_secs(1);
const ASKED_IN_A_ROUND: usize = 9;
/// More than any failover takes.
const FAILED_ROUNDS_MAX: u32 = 3;

#[derive(Default)]
pub struct Reach {
    failed_rounds: watch::Sender<u32>,
}

impl Reach {
    pub fn check(&self) -> Result<(), Error> {
        if *self.failed_rounds.borrow() < FAILED_ROUNDS_MAX { Ok(()) } else { Err(cut_off()) }
    }

    /// Ends the stream as soon as this node is cut off, even if it is quiet.
    pub fn guard<S: Stream>(&self, stream: S) -> impl Stream<Item = S::Item> + use<S> {
        let mut failed_rounds = self.failed_rounds.subscribe();
        stream.take_until(async move { _ = failed_rounds.wait_for(|count| *count >= FAILED_ROUNDS_MAX).await })
    }
}

pub fn cut_off() -> Error {
    Code::Refused
        .because("this node is cut off from the other machines, or they are down; ask another")
        .caused_by(Cause::CutOff)
}

pub fn nodes_elsewhere(map: &ShardMap, own: NodeId) -> Vec<NodeId> {
    let address = map.node(own).map(|own| &own.address);
    map.nodes.iter().filter(|node| Some(&node.address) != address).map(|node| node.id).collect()
}

pub async fn keep_checking(gateway: Arc<Gateway>) {
    let (failed_rounds, mut rounds) = (&gateway.reach.failed_rounds, interval(ROUND));
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        rounds.tick().await;
        let is_wanted = gateway.streams.objects() > 0 || *failed_rounds.borrow() > 0;
        let has_failed = is_wanted && !reaches_enough(&gateway).await;
        failed_rounds.send_if_modified(|count| {
            *count = if has_failed { count.saturating_add(1) } else { 0 };
            *count == FAILED_ROUNDS_MAX
        });
    }
}

/// Over a third, so that neither a failed zone cuts the others off, nor two machines vouch for each other.
async fn reaches_enough(gateway: &Gateway) -> bool {
    let Ok(map) = gateway.map().await else { return false };
    let mut asked = nodes_elsewhere(&map, gateway.config.node);
    fastrand::Rng::with_seed(getrandom::u64().expect("the system has randomness")).shuffle(&mut asked);
    asked.truncate(ASKED_IN_A_ROUND);
    let ask = |node| timeout(ROUND, gateway.send_errand(node, &Question::Presence, &[]));
    let answers = join_all(asked.iter().copied().map(ask)).await;
    asked.is_empty() || 3 * answers.iter().filter(|answer| matches!(answer, Ok(Some(_)))).count() > asked.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::{FutureExt, stream};

    #[test]
    fn a_quiet_stream_ends_as_soon_as_its_node_is_cut_off() {
        let reach = Reach::default();
        let mut quiet = Box::pin(reach.guard(stream::pending::<()>()));
        assert_eq!(quiet.next().now_or_never(), None);
        reach.failed_rounds.send_replace(FAILED_ROUNDS_MAX);
        assert_eq!(quiet.next().now_or_never(), Some(None));
    }
}
