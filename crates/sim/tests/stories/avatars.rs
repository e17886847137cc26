//! A game server may give any bare name as `avatar`, and an operator may have made one for a creator.

use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::{Code, Items, Packed, Principal, Role, SECOND, script_object_id};
use lanternfall_sim::cluster::{Cluster, Setup, event_op};
use serde_json::json;

const BOOTH: &str = "return {
    read = function(_, event) return world.read(event.avatar).state end,
    read_all = function(_, event) return world.read_all({ 'ada', event.avatar })[2].state end,
    count = function(_, event) return world.count(event.avatar, 'key') end,
    items = function(_, event) return world.items(event.avatar) end,
    give = function(_, event) world.trade({ with = event.avatar, give = { key = 1 } }) end,
    call = function(_, event) world.call(event.avatar, 'poke') end,
    write = function(_, event) world.write(event.avatar, { add = { n = 1 } }) end,
    by_name = function() world.call('mascot', 'poke') return world.read('mascot').state._pin end,
    poke = function(self, event) assert(event.avatar == nil) self.state.n += 1 end,
}";

#[test]
fn a_handler_cannot_be_turned_on_a_creators_object_by_naming_it_as_the_avatar() {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    let [mia, game] = [(Role::Creator, "mia"), (Role::Game, "north")]
        .map(|(role, name)| cluster.add_client(Principal { role, name: name.into() }, false));
    let deploy = cluster.submit(mia, Call::new(script_object_id("mia", "booth"), Op::Deploy { source: BOOTH.into() }));
    cluster.wait(deploy).unwrap();
    cluster.deploy("booth", BOOTH).unwrap();
    // The second booth is in the mascot's shard.
    for (id, creator) in [("fair:booth", "mia"), ("mascot:booth", "mia"), ("mascot", "mia"), ("ada", "operator")] {
        let (state, items) = (Packed::from_json(&json!({ "n": 0, "_pin": 4711 })), Items::of([("key", 5)]));
        let create = Create { script: Some("booth".into()), state, items, creator: Some(creator.into()) };
        cluster.call(id, Op::Create(Box::new(create))).unwrap();
    }
    let mut ask = |booth: &str, handler: &str, avatar: &str| {
        let request = cluster.submit(game, Call::new(booth, event_op(handler, json!(null), Some(avatar), None)));
        cluster.wait_for_result(request).map_err(|error| error.code)
    };
    for booth in ["fair:booth", "mascot:booth"] {
        for handler in ["read", "read_all", "count", "items", "give", "call", "write"] {
            assert_eq!(ask(booth, handler, "mascot"), Err(Code::Denied), "{handler} at {booth}");
            assert_eq!(ask(booth, handler, "ada").is_ok(), handler != "write", "{handler} at {booth}");
        }
        // A script still uses its creator's object by its own choice.
        assert_eq!(ask(booth, "by_name", "ada"), Ok(json!(4711)));
    }
    cluster.run_for(SECOND);
    let counts = ["ada", "mascot"].map(|id| cluster.get(id).unwrap());
    assert_eq!(
        counts.map(|it| (it.state.to_json()["n"].as_u64(), it.items.count(b"key"))),
        [(Some(2), 7), (Some(2), 5)]
    );
}

const PAYER: &str = "return {
    pay = function(_, event) return world.call(event.avatar or event.args, 'paid', nil, { key = 'prize' }) end,
    paid = function(self) self.state.n += 1 return self.state.n end,
}";

#[test]
fn a_key_of_a_call_holds_whether_or_not_its_callee_was_named_as_the_avatar() {
    for avatars in [[Some("ada"), None], [None, Some("ada")]] {
        let mut cluster = Cluster::ready(Setup::new(5, 1));
        cluster.deploy("payer", PAYER).unwrap();
        for id in ["fair:payer", "ada"] {
            cluster.create(id, Some("payer"), json!({ "n": 0 }), &[]).unwrap();
        }
        for _ in 0..2 {
            for avatar in avatars {
                let request = cluster.submit(0, Call::new("fair:payer", event_op("pay", json!("ada"), avatar, None)));
                assert_eq!(cluster.wait_for_result(request), Ok(json!(1)), "{avatar:?} of {avatars:?}");
            }
            cluster = crate::restore::restored(&mut cluster);
        }
    }
}
