//! A repeating timer keeps its phase through failovers and restarts, as far as the clocks allow.
//!
//! A tick during a storm may be late for many reasons, so one timer is set before the storm and judged after it.

use super::Verdict;
use super::progress::DRAINING;
use crate::cluster::{Cluster, true_time_of};
use lanternfall_model::{MS, Micros};
use serde_json::json;

const PERIOD: Micros = 1_700 * MS;

pub fn start(cluster: &mut Cluster, actor: &str) -> Verdict {
    cluster.event(actor, "start_beat", json!(PERIOD / MS)).map(drop).map_err(|error| error.to_string())
}

/// Runs until the object has been free for `span`. Sends and timers may hold it long after the last request is answered, and an
/// event that reads the clock waits for them as a tick does. A tick also waits for a timer that is being tried again, which only the log shows.
fn await_free_spell(cluster: &mut Cluster, actor: &str, span: Micros, slack: Micros) -> Verdict {
    let (mut free_since, end) = (cluster.now(), cluster.now() + DRAINING);
    let mut lines_read = cluster.logs.len();
    while cluster.now() < free_since + span {
        let asked_at = cluster.now();
        let lines = &cluster.logs[std::mem::replace(&mut lines_read, cluster.logs.len())..];
        let has_balked = lines.iter().any(|line| line.object == actor && line.text.ends_with("refused: not yet"));
        if has_balked || cluster.event(actor, "tell_time", json!(null)).is_err() || cluster.now() > asked_at + slack {
            free_since = cluster.now();
            require!(free_since < end, "{actor} is never free");
        }
        cluster.run_for(PERIOD / 10);
    }
    Ok(())
}

/// Stops the timer. A wall clock that has jumped leaves its phase open.
pub fn check(cluster: &mut Cluster, actor: &str, has_wall_jumped: bool, slack: Micros) -> Verdict {
    await_free_spell(cluster, actor, 2 * PERIOD + slack, slack)?;
    let answer = cluster.event(actor, "stop_beat", json!(null)).map_err(|error| error.to_string())?;
    let times: Vec<u64> = serde_json::from_value(answer).map_err(|error| error.to_string())?;
    let [set, ticks @ ..] = &times.into_iter().map(true_time_of).collect::<Vec<_>>()[..] else { unreachable!() };
    // An owner whose clock stood still may have lost that time for good. That can only make ticks later.
    let own = cluster.freezes.iter().filter(|freeze| freeze.stopped_owner_of(actor));
    let lost: Micros = own.map(|freeze| freeze.until - freeze.from).sum();
    let is_in_phase = ticks.iter().any(|tick| {
        // Clocks may be 1% wrong, and a handover may delay one of the last two ticks.
        let (late, error) = ((tick - set) % PERIOD, (tick - set) / 100 + slack);
        late <= error + lost || PERIOD - late <= error
    });
    require!(is_in_phase || has_wall_jumped, "a timer of {PERIOD} µs was set at {set}, and last ticked at {ticks:?}");
    Ok(())
}
