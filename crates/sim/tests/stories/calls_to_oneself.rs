//! Two handlers that each call their own object are no circle.

use crate::world::world;
use lanternfall_model::Packed;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::cluster::event_op;
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const SOURCE: &str = r#"
local stall = {}

function stall.sell(self)
    self.state.stock -= 1
end

function stall.buy(self, event)
    if self.state.stock > 0 then
        world.call(self.id, "sell", nil, { timeout_ms = event.args })
    end
end

return stall
"#;

/// The first gives up on its call before that is saved. The call then finds the second one holding, and applies after it.
#[test]
fn a_call_that_runs_out_of_patience_does_not_part_a_rival_from_its_own_call() {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    cluster.deploy("stall", SOURCE).unwrap();
    let stall = cluster.id_on(1, "stall");
    cluster.create(&stall, Some("stall"), json!({ "stock": 1 }), &[]).unwrap();
    cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
    cluster.run_for(SECOND);
    let [hasty, patient] = [8, 2_000].map(|ms| cluster.begin(&stall, event_op("buy", json!(ms), None, None)));
    assert!(cluster.wait(hasty).is_err());
    cluster.wait(patient).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get(&stall).unwrap().state.to_json()["stock"], json!(-1), "each call has applied once");
}

#[test]
fn what_a_call_back_inside_a_call_back_has_changed_is_held_until_the_outermost_ends() {
    const NESTING: &str = "return {
        outer = function(self, event)
            world.call(self.id, 'middle', event.args)
            world.call(event.args.far, 'dawdle')
            return self.state.stock
        end,
        middle = function(self, event) world.call(event.args.next, event.args.way, self.id); return self.state.other end,
        assign = function(self) self.state.stock = 1 end,
        write_back = function(_, event) world.write(event.args, { set = { stock = 1 } }) end,
        dawdle = function() world.sleep(500) end,
    }";
    let mut cluster = world();
    cluster.deploy("nesting", NESTING).unwrap();
    let (shop, far) = (cluster.id_on(1, "shop"), cluster.id_on(2, "far"));
    for id in [&shop, &far] {
        cluster.create(id, Some("nesting"), json!({ "stock": 0 }), &[]).unwrap();
    }
    for (next, way) in [(&shop, "assign"), (&far, "write_back")] {
        let outer =
            cluster.begin(&shop, event_op("outer", json!({ "far": far, "next": next, "way": way }), None, None));
        cluster.run_for(200 * MS);
        let set = Packed::map([("stock", Packed::number(100.0))]);
        cluster.call(&shop, Op::Write(Write { set, ..Write::default() })).unwrap();
        assert_eq!(cluster.wait_for_result(outer), Ok(json!(1)), "{way}");
    }
}
