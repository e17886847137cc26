//! Two handlers that each call their own object are no circle.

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
