//! A gateway of release 62b93f0 sent a script and its modules as one text, and its key keeps that request.

use crate::world::world;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op, Revision, Wanted};
use lanternfall_model::{Code, OPERATOR, Principal, Role, script_object_id};

#[test]
fn a_deploy_that_a_release_took_is_known_when_it_is_resent() {
    let mut cluster = world();
    let client = cluster.add_client(Principal::new(Role::Operator, OPERATOR.into()), false);
    let mut send = |op| {
        let call = Call::new(script_object_id(OPERATOR, "quest"), op).key(Key::Caller("first".into()));
        let request = cluster.submit(client, call);
        cluster.wait(request)
    };
    let (text, modules) = ("return require('./levels')", "\0module levels\nreturn {}");
    let gathered = |text: &str| Revision {
        to: Wanted::Gathered { text: text.into(), modules: Ok(modules.into()) },
        replaces: None,
    };
    let first = send(Op::Deploy { source: format!("{text}{modules}") }).unwrap();
    assert_eq!(send(gathered(text).into_op()), Ok(first));
    assert_eq!(send(gathered("return {}").into_op()).unwrap_err().code, Code::Invalid);
}
