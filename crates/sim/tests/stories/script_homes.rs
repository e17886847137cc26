//! Promise 5, for the node that keeps a script.

use crate::world::world;
use lanternfall_known_bug::known_bug;
use lanternfall_model::{MS, OPERATOR, SECOND, script_object_id};
use serde_json::json;

const THING: &str = "return {
    blink = function() end,
    plant = function(self, event) world.call(world.spawn({ name = event.args, script = event.args }), 'blink') end,
}";

#[test]
fn a_scripts_first_use_does_not_wait_for_the_node_that_keeps_it() {
    let mut cluster = world();
    let is_kept_on_3 = |name: &String| cluster.owner_of(&script_object_id(OPERATOR, name)) == Some(3);
    let flowers: Vec<String> = (0..).map(|number| format!("flower{number}")).filter(is_kept_on_3).take(2).collect();
    let garden = cluster.id_on(1, "garden");
    for name in flowers.iter().map(String::as_str).chain(["garden"]) {
        cluster.deploy(name, THING).unwrap();
    }
    cluster.create(&garden, Some("garden"), json!({}), &[]).unwrap();
    cluster.run_for(2 * SECOND);
    let mut time_to_plant = |flower: &str, pause| {
        cluster.pause(3, pause);
        let began = cluster.now();
        cluster.event(&garden, "plant", json!(flower)).unwrap();
        cluster.now() - began
    };
    let (usual, paused) = (time_to_plant(&flowers[0], 1), time_to_plant(&flowers[1], 3 * SECOND));
    known_bug(92, "waited for the script's home", || {
        assert!(paused < usual + 150 * MS, "the spawn waited for the script's home: {paused} µs against {usual}");
    });
}
