//! No handler can leave anything in a loaded script for a later one.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::compile;
use serde_json::json;

#[test]
fn two_modules_of_one_name_are_refused() {
    let bundle = "return { go = require('./m').put }
        \0module m\nreturn { put = function() end }
        \0module m\nlocal kept; return { put = function(_, event) kept = event end }";
    assert_error(compile("s", bundle), Code::Invalid, "two modules");
}

/// `#` of a table with a gap can depend on addresses, so top-level code need not do on a node what it did at deploy.
/// Here a constant stands for that: it is changed in the bytecode once the deploy has passed.
#[test]
fn a_node_refuses_a_load_that_leaves_a_variable_which_can_change() {
    for keeper in ["function(_, event) kept = event end", "function() return function() kept = {} end end"] {
        let source = format!(
            "local kept, go = nil, function() return 'harmless' end
            if string.find('at deploy', 'node$') then go = {keeper} end
            return {{ go = go }}"
        );
        let mut rig = Rig::module(&source, json!({}));
        assert_eq!(rig.run().unwrap(), "harmless");
        rig.change_constant("at deploy", "on a node");
        assert_error(rig.run(), Code::Invalid, "module variables are constants");
    }
}
