//! A deploy's key means the same over HTTP and on the command line.

use crate::commands::{command, outcome};
use crate::world::{self, Visitor};

#[test]
fn the_command_repeats_a_deploy_over_http_of_a_script_with_a_module() {
    let cluster = world::start();
    let files = [("rates", "return { toll = 3 }"), ("ferry", "local rates = require('./rates')\nreturn {}")];
    let [_, first] = files.map(|(name, text)| {
        std::fs::write(cluster.dir().join(format!("{name}.luau")), text).unwrap();
        Visitor::operator(&cluster, 1).keyed("spring").send(&format!("PUT /v1/scripts/{name}"), text).ok()
    });
    let again = outcome(&mut command(&cluster, "deploy ferry.luau --key spring"));
    assert_eq!(again, (0, first));

    std::fs::write(cluster.dir().join("rates.luau"), "return { toll = 4 }").unwrap();
    let (status, changed) = outcome(&mut command(&cluster, "deploy ferry.luau --key spring"));
    assert_eq!((status, changed["error"]["code"].as_str()), (1, Some("invalid")));
}
