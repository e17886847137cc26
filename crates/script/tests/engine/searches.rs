//! The searches of a script's code that an owner makes when a handler waits. None can be preempted, so each is bounded.

use crate::rig::*;
use lanternfall_script::{Ahead, budget};
use serde_json::json;

/// What is proved of the handler `go` at its first wait, and what that cost.
fn proof(source: &str) -> (Option<Ahead>, u64) {
    let mut rig = Rig::module(source, json!({}));
    let handler = rig.start().waits();
    let (ahead, _, cost) = rig.engine.proof(&rig.script, &handler);
    (ahead, cost)
}

const GO: &str = "go = function(self) world.call('a', 'f'); self.state.n = 1 end";

#[test]
fn the_whitelist_pays_for_each_constant_that_it_looks_into() {
    let with_names = |count: usize| {
        proof(&format!(
            "local roomy = {{}}; for key = 1, 4000 do roomy[-key] = 1 end; table.clear(roomy)
            local all = table.create(90, roomy)
            local script = {{ {GO} }}
            local function other() return all end
            for number = 1, {count} do script['a' .. number] = other end
            return script"
        ))
    };
    assert_eq!(with_names(0).0.unwrap().changed, ["n"]);
    let (ahead, cost) = with_names(3_000);
    assert!(ahead.is_none() && (budget::SLICE_COST..2 * budget::STRETCH_COST).contains(&cost), "{ahead:?}, {cost}");
}

#[test]
fn many_frames_do_not_each_read_the_whole_script() {
    let links: String = (1..1_000).map(|at| format!("f[{at}] = function() return (f[{}]()) end\n", at + 1)).collect();
    let (_, cost) = proof(&format!(
        "local f = {{}}\n{links}f[1000] = function() return (world.call('a', 'f')) end
        return {{ go = function() return (f[1]()) end }}"
    ));
    assert!(cost < 2 * budget::STRETCH_COST, "{cost}");
}
