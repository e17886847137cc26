//! A fresh read waits until the changes of the object that it reads are saved, but never for its own object's.

use crate::world::{World, world};
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::cluster::event_op;
use serde_json::{Value as Json, json};

const SHOP: &str = r#"
local function work(self, event)
    assert(self.state.sold < 99)
    world.read(event.args, { fresh = true })
    self.state.sold += 1
end
return {
    lock = function(self, event) world.lock("l"); work(self, event) end,
    sleep = function(self, event) world.sleep(1); work(self, event) end,
    timer = function(_, event) world.after(0, "_work", event.args) end,
    send = function(self, event) world.send(self.id, "_work", event.args) end,
    _work = work,
    tick = function(self, event)
        work(self, event)
        if self.state.sold < 60 then world.after(10, "tick", event.args) end
    end,
}"#;

/// What a shop 40 ms from its followers has counted after 900 ms, in which it gets so many events 10 ms apart.
fn sold_after(name: &str, events: u64) -> Json {
    let mut cluster = world();
    cluster.deploy("shop", SHOP).unwrap();
    let region = cluster.id_on(1, "town");
    let (shop, board) = (format!("{region}:shop"), format!("{region}:board"));
    cluster.create(&shop, Some("shop"), json!({ "sold": 0 }), &[]).unwrap();
    cluster.create(&board, None, json!({}), &[]).unwrap();
    cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
    cluster.run_for(SECOND);
    for _ in 0..events {
        cluster.begin(&shop, event_op(name, json!(board), None, None));
        cluster.run_for(10 * MS);
    }
    cluster.run_for((900 - 10 * events) * MS);
    cluster.state_for_another(&shop)["sold"].clone()
}

#[test]
fn handlers_that_read_a_neighbour_fresh_do_not_take_a_commit_each() {
    for name in ["lock", "sleep", "timer", "send"] {
        assert_eq!(sold_after(name, 60), 60, "{name}");
    }
}

#[test]
fn nor_does_a_timer_that_sets_itself_again() {
    assert_eq!(sold_after("tick", 1), 60);
}
