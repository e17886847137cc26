//! A backlog of one object's sends, each of which waits, costs no more for each send than a few do.

use crate::strangers::made_by;
use crate::world::{World, world};
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, format_name};
use serde_json::json;

const MILL: &str = "return {
    pour = function(_, event) for n = 1, 100 do world.send(event.args.to, 'grind', event.args.first + n) end end,
    grind = function(self, event)
        world.read(event.from, { fresh = true })
        if event.args == self.state.last + 1 then self.state.last = event.args end
    end,
}";

/// In the units that the mill is charged.
fn cost_of_each(count: u64, sender: &str) -> f64 {
    let mut cluster = world();
    cluster.deploy("mill", MILL).unwrap();
    let [hopper, mill] = [1, 2].map(|node| format_name!("{}:mill", cluster.id_on(node, "farm")));
    for (id, creator) in [(&hopper, sender), (&mill, "ann")] {
        cluster.call(id, Op::Create(Box::new(made_by(creator, "mill", json!({ "last": 0 }))))).unwrap();
    }
    for first in (0..count).step_by(100) {
        cluster.event(&hopper, "pour", json!({ "to": mill, "first": first })).unwrap();
    }
    cluster.run_for(count * 10 * MS);
    assert_eq!(cluster.field(&mill, "last"), count);
    let samples = cluster.samples.iter().filter(|sample| sample.object == mill);
    samples.map(|sample| sample.weight * sample.cost.units as f64).sum::<f64>() / count as f64
}

#[test]
fn ten_times_the_sends_run_in_order_and_cost_about_ten_times_as_much() {
    for sender in ["ann", "bob"] {
        let [few, many] = [200, 2_000].map(|count| cost_of_each(count, sender));
        assert!(many < 2.0 * few, "each of {sender}'s cost {many:.0} units, against {few:.0}");
    }
}
