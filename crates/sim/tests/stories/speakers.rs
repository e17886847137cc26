//! What a login token may make.

use crate::strangers::code;
use crate::world::world;
use lanternfall_client::Call;
use lanternfall_model::{Code, Principal, Role};
use lanternfall_sim::cluster::create_op;
use serde_json::json;

#[test]
fn a_login_token_gives_an_avatar_no_script_and_no_private_field() {
    let mut cluster = world();
    let login = cluster.add_client(Principal::new(Role::Login, "gate".into()), false);
    let kinds = [(Some("kit"), json!({})), (None, json!({ "a": [{ "_admin": true }] })), (None, json!({ "hat": 1 }))];
    let refusals = kinds.map(|(script, state)| {
        let request = cluster.submit(login, Call::new("cy", create_op(script, state, &[])));
        code(cluster.wait(request))
    });
    assert_eq!(refusals, [Some(Code::Denied), Some(Code::Denied), None]);
}
