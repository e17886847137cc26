//! Whether this node is cut off. Its streams then end, so that their readers move to a node that has news.
//!
//! It asks only while it has streams, or has found itself cut off.

use crate::Gateway;
use crate::gather::Question;
use futures_util::future::join_all;
use lanternfall_model::{Cause, Code, Error, NodeId, ShardMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval, timeout};

const ROUND: Duration = Duration::from_secs(1);
const ASKED_IN_A_ROUND: usize = 9;
/// More than any failover takes.
const FAILED_ROUNDS_MAX: u32 = 3;

#[derive(Default)]
pub struct Reach {
    failed_rounds: AtomicU32,
}

impl Reach {
    pub fn check(&self) -> Result<(), Error> {
        if self.failed_rounds.load(Relaxed) < FAILED_ROUNDS_MAX { Ok(()) } else { Err(cut_off()) }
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
        let is_wanted = gateway.streams.objects() > 0 || failed_rounds.load(Relaxed) > 0;
        let has_failed = is_wanted && !reaches_enough(&gateway).await;
        failed_rounds.store(if has_failed { failed_rounds.load(Relaxed).saturating_add(1) } else { 0 }, Relaxed);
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
