//! The time of a cut, by the clocks of the shards' owners. Rows and logs have those clocks too, and the command's may be wrong.

use super::{PATIENCE, call, patiently, unexpected};
use crate::terminal::{time, warn};
use futures_util::future::join_all;
use lanternfall_client::Client;
use lanternfall_model::archive::{Answer, Ask, Mark, NO_SLOTS};
use lanternfall_model::backup::{Backup, FREEZE_MS};
use lanternfall_model::{Error, Name};

/// Two clocks that differ by more than this cannot both be right.
pub const TOLERANCE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Clocks {
    /// The median, which a wrong clock does not move.
    pub usual_ms: u64,
    /// The latest that is near the median. A backup is named for it.
    pub stamp_ms: u64,
    /// The latest of all. No row in the cut has a later time.
    pub latest_ms: u64,
}

/// By this machine's clock.
pub fn own_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond().try_into().unwrap_or(0)
}

/// The revision and the time of a shard's latest entry. Asking for a page of no rows changes nothing.
pub async fn last_entry(client: &Client, shard: &Name) -> Result<Mark, Error> {
    let request = Backup::Archive(Ask::Rows { slots: NO_SLOTS, after: 0 });
    match Answer::of(client.request(call(shard, request, 5 * FREEZE_MS)).await?) {
        Some(Answer::Rows(page)) => Ok(page.through),
        _ => Err(unexpected()),
    }
}

impl Clocks {
    fn of(mut times: Vec<u64>) -> Clocks {
        times.sort_unstable();
        let usual_ms = times[(times.len() - 1) / 2];
        let near = times.partition_point(|time| *time <= usual_ms + TOLERANCE_MS);
        Clocks { usual_ms, stamp_ms: times[near - 1], latest_ms: times[times.len() - 1] }
    }

    /// For shards that have just logged a cut.
    pub async fn after_cut(client: &Client, shards: &[Name]) -> Result<Clocks, Error> {
        let ask = async |shard| last_entry(client, shard).await.map(|mark| mark.unix_ms);
        let ask_most = async || {
            let answers = join_all(shards.iter().map(ask)).await;
            let times = Vec::from_iter(answers.iter().flatten().copied());
            if 2 * times.len() > shards.len() { Ok(times) } else { answers.into_iter().collect() }
        };
        let (clocks, own_ms) = (Clocks::of(patiently(PATIENCE, ask_most).await?), own_ms());
        if own_ms.abs_diff(clocks.usual_ms) > TOLERANCE_MS {
            let [own, usual] = [own_ms, clocks.usual_ms].map(time);
            warn(format_args!("warning: this machine's clock says {own}, and the cluster's clocks say {usual}"));
        }
        Ok(clocks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_moves_neither_the_usual_time_nor_the_stamp() {
        const NOW: u64 = 1 << 40;
        let fast = Clocks::of(vec![NOW + 9, 2 * NOW, NOW, NOW + 5]);
        assert_eq!(fast, Clocks { usual_ms: NOW + 5, stamp_ms: NOW + 9, latest_ms: 2 * NOW });
        let slow = Clocks::of(vec![NOW + 9, 0, NOW, NOW + 5]);
        assert_eq!(slow, Clocks { usual_ms: NOW, stamp_ms: NOW + 9, latest_ms: NOW + 9 });
    }
}
