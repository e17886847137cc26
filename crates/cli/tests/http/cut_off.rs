//! A node that is cut off says so, and its callers move.

use crate::cluster::{Cluster, signal, wait_for};
use crate::commands::{command, outcome};
use crate::world::Visitor;
use rustix::process::Signal;

/// Eight nodes on four machines.
fn start() -> Cluster {
    Cluster::start_with(&["--nodes", "8", "--machines", "4"])
}

fn switch_of_first_node(cluster: &Cluster) -> u32 {
    cluster.file.machines.iter().find(|machine| machine.id == cluster.node(1).machine).unwrap().pid
}

#[test]
fn a_cut_off_node_ends_its_streams_and_takes_none_until_it_is_back() {
    let cluster = start();
    cluster.ok(1, "PUT", "/v1/objects/stage:light", "");
    let (visitor, switch) = (Visitor::operator(&cluster, 1), switch_of_first_node(&cluster));
    let (mut light, logs) = (visitor.watch("/v1/objects/stage:light/watch"), visitor.watch("/v1/logs/watch"));
    light.next("view");
    signal(switch, Signal::STOP);
    let _resumed = Resumed(switch);
    light.wait_for_end();
    logs.wait_for_end();
    assert_eq!(visitor.send("GET /v1/watch?ids=stage:light", "").failure(), (503, "refused"));
    signal(switch, Signal::CONT);
    wait_for("streams to be taken", || (visitor.send("GET /v1/watch?ids=stage:light", "").status == 200).then_some(()));
}

/// Lets a paused process go on when a test ends, so that it can be stopped.
pub struct Resumed(pub u32);

impl Drop for Resumed {
    fn drop(&mut self) {
        signal(self.0, Signal::CONT);
    }
}

#[test]
fn commands_leave_a_first_node_that_is_cut_off() {
    let cluster = start();
    cluster.ok(1, "PUT", "/v1/scripts/door", "return {}");
    signal(switch_of_first_node(&cluster), Signal::KILL);
    for path in
        ["cluster", "logs", "usage", "top", "traces", "scripts"].map(|route| format!("/v1/{route}?timeout_ms=100"))
    {
        assert_eq!(Visitor::operator(&cluster, 1).send(&format!("GET {path}"), "").failure(), (503, "refused"));
    }
    let is_cut_off = |node: &u32| cluster.node(*node).machine == cluster.node(1).machine;
    // On a busy machine, a healthy node can be too slow for one survey.
    wait_for("status to blame only the first machine", || {
        let (_, status) = outcome(&mut command(&cluster, "status"));
        let down = status["nodes"].as_array()?.iter().filter(|node| node["up"] == false);
        down.map(|node| node["id"].as_u64().unwrap() as u32).eq((1..=8).filter(is_cut_off)).then_some(())
    });
    let (exit, script) = outcome(&mut command(&cluster, "scripts"));
    assert_eq!((exit, script["name"].as_str()), (0, Some("door")));
}
