//! A deploy's key means the same over HTTP and on the command line.

use crate::commands::{command, outcome};
use crate::world::{self, Visitor};
use lanternfall_known_bug::known_bug;

#[test]
fn the_command_repeats_a_deploy_over_http_of_a_script_with_a_module() {
    let cluster = world::start();
    let files = [("rates", "return { toll = 3 }"), ("ferry", "local rates = require('./rates')\nreturn {}")];
    let [_, first] = files.map(|(name, text)| {
        std::fs::write(cluster.dir().join(format!("{name}.luau")), text).unwrap();
        Visitor::operator(&cluster, 1).keyed("spring").send(&format!("PUT /v1/scripts/{name}"), text).ok()
    });
    let again = outcome(&mut command(&cluster, "deploy ferry.luau --key spring"));
    known_bug(1708, "a different request", || assert_eq!(again, (0, first)));
}
