//! Timers and sleeps make up a stop of the whole cluster, whatever one machine's wall clock shows before it or after.
//!
//! It comes before a storm, which then finds the timers' clock ahead of the shard's.

use super::progress;
use super::timers::shortest;
use crate::cluster::{Cluster, Crash, true_time_of};
use fastrand::Rng;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Micros, SECOND, Set};
use serde::Deserialize;
use serde_json::json;

/// Long enough for every owner to have logged what the wall clocks agree on.
const SETTLING: Micros = 3 * SECOND;
/// What a stop may be made up short by, on a calm network.
const SHORTFALL: Micros = SECOND;
const WAITS: usize = 4;

#[derive(Debug, Deserialize)]
struct End {
    kind: String,
    began: u64,
    ms: u64,
    at: u64,
}

/// Says whether a wall clock was wrong.
pub fn run(cluster: &mut Cluster, slack: Micros, rng: &mut Rng) -> Result<bool, String> {
    let (nodes, stop) = (cluster.nodes(), (2 * SECOND) << rng.u8(..7));
    let wrong = cluster.host(rng.choice(&nodes).copied().expect("a cluster has nodes")).machine;
    let [error_before, error_after] = [(); 2].map(|()| rng.i64(-1..=1) * rng.i64(1..50));
    cluster.machine_mut(wrong).clock.set_wall_error(error_before);
    let id = "stop:clock";
    let span_ms = (SETTLING + stop + 3 * SECOND) / MS;
    let waits_ms = Vec::from_iter((1..=WAITS as u64).map(|part| span_ms * part / WAITS as u64));
    let failed = |error| format!("{id} cannot be used: {error}");
    cluster.deploy("stop", include_str!("stops.luau")).map_err(failed)?;
    cluster.create(id, Some("stop"), json!({}), &[]).map_err(failed)?;
    cluster.event(id, "set", json!(waits_ms)).map_err(failed)?;
    cluster.run_for(SETTLING);

    cluster.tell(format!("the whole cluster stops for {} s", stop / SECOND));
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    cluster.machine_mut(wrong).clock.set_wall_error(error_after);
    cluster.run_for(stop);
    cluster.rare_faults.stops += 1;
    cluster.rare_faults.wrong_wall_clocks += u64::from([error_before, error_after] != [0, 0]);
    nodes.iter().for_each(|node| cluster.start(*node));
    progress::await_ready(cluster)?;
    let (back_at, members) = (cluster.now(), &cluster.map().shard_of(id).members);
    let has_one_clock = Set::from_iter(members.iter().map(|node| cluster.host(*node).machine)).len() == 1;
    // Two machines cannot outvote one that is wrong if it has two of the four members.
    let is_outvoted = members.iter().filter(|node| cluster.host(**node).machine == wrong).count() <= 1;
    let is_made_up = is_outvoted && !has_one_clock;
    let lateness = SHORTFALL + slack + if is_made_up { 0 } else { stop + stop / 50 + SETTLING };
    cluster.run_for(3 * SECOND + lateness);

    let ends = cluster.get(id).map_err(failed)?.state.to_json()["ends"].take();
    let ends: Vec<End> = serde_json::from_value(ends).unwrap_or_default();
    for kind in ["timer", "sleep"] {
        let order = Vec::from_iter(ends.iter().filter(|end| end.kind == kind).map(|end| end.ms));
        require!(order == waits_ms, "of {kind}s of {waits_ms:?} ms, {order:?} have ended after a stop");
    }
    for end in &ends {
        let (began, at) = (true_time_of(end.began), true_time_of(end.at));
        require!(at >= began + shortest(end.ms), "{end:?} was early after a stop");
        require!(at <= back_at.max(began + end.ms * MS) + lateness, "{end:?} was late after a stop");
    }
    cluster.machine_mut(wrong).clock.set_wall_error(0);
    cluster.call(id, Op::Delete).map_err(failed)?;
    cluster.run_for(SETTLING);
    Ok([error_before, error_after] != [0, 0])
}
