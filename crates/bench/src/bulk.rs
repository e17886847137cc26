//! Many calls as fast as the cluster takes them, through overload and failovers.

use anyhow::{Result, ensure};
use lanternfall_client::{Call, Client};
use lanternfall_model::Map;
use lanternfall_model::protocol::Outcome;
use std::time::{Duration, Instant};

const IN_FLIGHT: usize = 4_096;
/// Enough for calls to share packets in a large cluster too.
const IN_FLIGHT_PER_NODE: usize = 8;
const CALL_TIMEOUT_MS: u32 = 10_000;
const BACK_OFF: Duration = Duration::from_millis(20);
/// How long the cluster may go without finishing any call.
const PATIENCE: Duration = Duration::from_secs(30);

/// Gives `settle` each call's lasting outcome. The calls must be safe to repeat.
pub async fn bulk(
    client: &Client,
    calls: impl Iterator<Item = Result<Call>>,
    settle: impl FnMut(Call, Outcome) -> Result<()>,
) -> Result<()> {
    bulk_of(IN_FLIGHT.max(IN_FLIGHT_PER_NODE * client.map().nodes.len()), client, calls, settle).await
}

/// The same, with at most `in_flight` calls under way, for calls that take a node long.
pub async fn bulk_of(
    in_flight: usize,
    client: &Client,
    mut calls: impl Iterator<Item = Result<Call>>,
    mut settle: impl FnMut(Call, Outcome) -> Result<()>,
) -> Result<()> {
    let mut pipeline = client.pipeline();
    let mut waiting: Map<u64, Call> = Map::default();
    let (mut outcomes, mut next_tag, mut progressed) = (Vec::new(), 0, Instant::now());
    loop {
        for call in calls.by_ref().take(in_flight - waiting.len()) {
            let call = call?.timeout_ms(CALL_TIMEOUT_MS);
            pipeline.submit(next_tag, call.clone());
            waiting.insert(next_tag, call);
            next_tag += 1;
        }
        if waiting.is_empty() {
            return Ok(());
        }
        pipeline.drain(&mut outcomes).await;
        let mut backs_off = false;
        for (tag, outcome) in outcomes.drain(..) {
            match outcome {
                Err(error) if error.code.is_transient() => {
                    ensure!(progressed.elapsed() < PATIENCE, "gave up on {}: {error}", waiting[&tag].object);
                    pipeline.submit(tag, waiting[&tag].clone());
                    backs_off = true;
                }
                outcome => {
                    settle(waiting.remove(&tag).expect("each tag is settled once"), outcome)?;
                    progressed = Instant::now();
                }
            }
        }
        if backs_off {
            tokio::time::sleep(BACK_OFF).await;
        }
    }
}
