//! Every kind of fault, once, on five real processes under load, with every promise checked.
//!
//! It asks for safety and for progress in the end, which a busy machine does not change. The harness's `outage` and
//! `overload` commands measure the times.

use lanternfall_faults::run::{self, Faults, Load};
use lanternfall_faults::{Layout, Mix};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_holds_through_every_kind_of_fault() {
    let dir = tempfile::tempdir().unwrap();
    let program = env!("CARGO_BIN_EXE_lanternfall").into();
    // Small snapshots, so that restarts and catching up go through them too.
    let up_args = vec!["--snapshot-kib=64".into()];
    let layout = Layout { program, dir: dir.path().into(), nodes: 5, port: 0, cpus: None, up_args };
    let load = Load { seed: 1, mix: Mix::Everything, pace_ms: 100 };
    let verdict = run::on_local_cluster(layout, load, Faults { kinds: Vec::new(), rounds: 1 }).await.unwrap();
    let (summary, report) = (&verdict.summary, &verdict.report);
    let held = report.broken().is_empty() && report.untested().is_empty() && summary.failovers > 0;
    assert!(held, "{summary}\n{report}\nThe record and the nodes' logs are in {}", dir.keep().display());
}
