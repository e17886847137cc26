//! Every kind of fault, once, on real processes under load, with every promise checked.
//!
//! It asks for safety and for progress in the end, which a busy machine does not change. The harness's `outage` and
//! `overload` commands measure the times.

use lanternfall_faults::run::{self, Faults, Load, Manner, Verdict};
use lanternfall_faults::{Extra, Kind, Layout, Mix};

async fn promises_hold(
    nodes: usize,
    machines: usize,
    up_args: &[&str],
    (kinds, extras): (&[Kind], &[Extra]),
    manner: Manner,
) -> Verdict {
    let dir = tempfile::tempdir().unwrap();
    let program = env!("CARGO_BIN_EXE_lanternfall").into();
    // Small snapshots, so that restarts and catching up go through them too.
    let up_args = up_args.iter().chain(&["--snapshot-kib=64"]).map(|arg| arg.to_string()).collect();
    let layout =
        Layout { program, dir: dir.path().into(), nodes, machines: Some(machines), port: 0, cpus: None, up_args };
    let load = Load { seed: 1, mix: Mix::Everything, pace_ms: 100, furnaces: 0, extras: extras.into() };
    let verdict = run::on_local_cluster(layout, load, Faults { kinds: kinds.into(), rounds: 1 }, manner).await.unwrap();
    let (summary, report) = (&verdict.summary, &verdict.report);
    // That checker needs faults that last, and a quiet machine.
    let all_tested = report.untested().iter().all(|checker| *checker == "carries-on");
    let held = report.broken().is_empty() && all_tested;
    assert!(held, "{summary}\n{report}\nThe record and the nodes' logs are in {}", dir.keep().display());
    verdict
}

/// One run after the other, so that a small machine has only one cluster to carry.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_through_every_kind_of_fault() {
    assert!(promises_hold(5, 5, &[], (&[], &[]), Manner::default()).await.summary.failovers > 0);
    promises_hold(5, 5, &[], (&[Kind::Kill, Kind::Pause], &[Extra::Starts]), Manner::default()).await;

    // Shared switches, paths with hops, TLS, a machine that never comes back, and a restore.
    let of_nodes = [Kind::Kill, Kind::Pause, Kind::EmptyDisk, Kind::Blackout, Kind::Join, Kind::Ambush];
    let of_machines = [Kind::KillSwitch, Kind::PauseSwitch, Kind::KillMachine, Kind::PauseMachine];
    let (kinds, options) = ([&of_nodes[..], &of_machines].concat(), ["--tls", "--cell-size=3"]);
    let manner = Manner { direct: true, abandon: true, hold_s: None, restores: 1 };
    assert!(promises_hold(12, 9, &options, (&kinds, &[]), manner).await.summary.forwarded > 0);
}
