//! A game server may give any bare name as `avatar`, and a release may have made one for a creator.

use lanternfall_client::Call;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Admin, Create, Key, Op, Reply, Transfer};
use lanternfall_model::{Code, Items, MAP_OBJECT, MS, Name, Packed, Principal, Role, SECOND, script_object_id};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, Packet, RequestId, Setup, event_op, node_info};
use lanternfall_world::{BareNames, PeerMessage};
use serde_json::{Value as Json, json};

const BOOTH: &str = "return {
    read = function(_, event) return world.read(event.avatar).state end,
    read_all = function(_, event) return world.read_all({ 'ada', event.avatar })[2].state end,
    count = function(_, event) return world.count(event.avatar, 'key') end,
    items = function(_, event) return world.items(event.avatar) end,
    give = function(_, event) world.trade({ with = event.avatar, give = { key = 1 } }) end,
    call = function(_, event) world.call(event.avatar, 'poke') end,
    write = function(_, event) world.write(event.avatar, { add = { n = 1 } }) end,
    later = function(self, event)
        world.sleep(1000)
        local id, codes = event.avatar, {}
        for at, use in {
            function() world.read(id) end,
            function() world.count(id, 'key') end,
            function() world.trade({ with = id, give = { key = 1 } }) end,
            function() world.call(id, 'poke') end,
            function() world.write(id, { add = { n = 1 } }) end,
        } do
            local ok, problem = pcall(use)
            codes[at] = if ok then 'ok' else problem.code
        end
        world.send(id, 'poke')
        self.state.codes = codes
    end,
    pay = function(_, event) return world.call(event.avatar, 'pin', nil, { key = 'k' }) end,
    pin = function(self) self.state.n += 1 return self.state._pin end,
    send = function(_, event) world.send(event.avatar, 'poke') end,
    watch = function(_, event) world.watch(event.avatar, '_seen') end,
    _seen = function(self, event) self.state[event.view.id] = event.view.state end,
    _watch_lost = function(self, event) self.state[event.args.id] = event.args.code end,
    keep = function(_, event) world.after(10, '_look', event.avatar) end,
    check_and_keep = function(_, event) world.read(event.avatar) world.after(1000, '_look', event.avatar) end,
    remember = function(self, event) self.state.guest = event.avatar end,
    use_guest = function(self)
        local id, codes = self.state.guest, {}
        for at, use in {
            function() world.read(id) end,
            function() world.count(id, 'key') end,
            function() world.trade({ with = id, give = { key = 1 } }) end,
            function() world.call(id, 'poke') end,
            function() world.write(id, { add = { n = 1 } }) end,
        } do
            local ok, problem = pcall(use)
            codes[at] = if ok then 'ok' else problem.code
        end
        world.send(id, 'poke')
        world.watch(id, '_seen')
        return codes
    end,
    relay = function(_, event) return world.call(event.args, 'use_guest') end,
    look_up = function(_, event) return world.read(event.args).state._pin end,
    _look = function(self, event) self.state.seen = world.read(event.args).state._pin end,
    poke = function(self, event) assert(event.avatar == nil) self.state.n += 1 end,
}";

/// The second is in the mascot's shard.
const BOOTHS: [&str; 2] = ["fair:booth", "mascot:booth"];

/// As a release could make it.
fn fair() -> Cluster {
    let mut cluster = Cluster::ready(Setup { makes_bare_names: true, ..Setup::new(5, 1) });
    let mia = cluster.add_client(Principal::new(Role::Creator, "mia".into()), false);
    let deploy = cluster.submit(mia, Call::new(script_object_id("mia", "booth"), Op::Deploy { source: BOOTH.into() }));
    cluster.wait(deploy).unwrap();
    cluster.deploy("booth", BOOTH).unwrap();
    for (id, creator) in [(BOOTHS[0], "mia"), (BOOTHS[1], "mia"), ("mascot", "mia"), ("ada", "operator")] {
        let (state, items) = (Packed::from_json(&json!({ "n": 0, "_pin": 4711 })), Items::of([("key", 5)]));
        let create = Create { script: Some("booth".into()), state, items, creator: Some(creator.into()) };
        cluster.call(id, Op::Create(Box::new(create))).unwrap();
    }
    cluster
}

fn begin(cluster: &mut Cluster, booth: &str, handler: &str, avatar: &str) -> RequestId {
    let game = cluster.add_client(Principal::new(Role::Game, "north".into()), false);
    cluster.submit(game, Call::new(booth, event_op(handler, json!(null), Some(avatar), None)))
}

fn ask(cluster: &mut Cluster, booth: &str, handler: &str, avatar: &str) -> Result<Json, Code> {
    let request = begin(cluster, booth, handler, avatar);
    cluster.wait_for_result(request).map_err(|error| error.code)
}

fn field(cluster: &mut Cluster, id: &str, name: &str) -> Json {
    cluster.get(id).unwrap().state.to_json()[name].clone()
}

fn fail_over(cluster: &mut Cluster, id: &str) {
    let owner = cluster.owner_of(id).unwrap();
    cluster.crash(owner, Crash::Kill);
    cluster.run_for(3 * SECOND);
    cluster.start(owner);
    cluster.run_for(3 * SECOND);
}

#[test]
fn a_handler_cannot_be_turned_on_a_creators_object_by_naming_it_as_the_avatar() {
    let cluster = &mut fair();
    for booth in BOOTHS {
        for handler in ["read", "read_all", "count", "items", "give", "call", "write"] {
            assert_eq!(ask(cluster, booth, handler, "mascot"), Err(Code::Denied), "{handler} at {booth}");
            assert_eq!(ask(cluster, booth, handler, "ada").is_ok(), handler != "write", "{handler} at {booth}");
        }
    }
    cluster.run_for(SECOND);
    let counts = ["ada", "mascot"].map(|id| cluster.get(id).unwrap());
    assert_eq!(
        counts.map(|it| (it.state.to_json()["n"].as_u64(), it.items.count(b"key"))),
        [(Some(2), 7), (Some(0), 5)]
    );
}

#[test]
fn a_handler_that_sleeps_through_a_failover_still_cannot_use_a_false_avatar() {
    for booth in BOOTHS {
        let cluster = &mut fair();
        begin(cluster, booth, "later", "mascot");
        cluster.run_for(SECOND / 2);
        fail_over(cluster, booth);
        assert_eq!(field(cluster, booth, "codes"), json!(vec!["denied"; 5]), "{booth}");
        assert_eq!(field(cluster, "mascot", "n"), 0);
    }
}

#[test]
fn a_send_does_not_reach_a_false_avatar_even_through_a_failover() {
    for (booth, after_ms) in BOOTHS.into_iter().flat_map(|booth| [0, 1, 2, 3, 5, 8, 500].map(|ms| (booth, ms))) {
        let cluster = &mut fair();
        let requests = ["mascot", "ada"].map(|avatar| begin(cluster, booth, "send", avatar));
        cluster.run_for(after_ms * MS);
        fail_over(cluster, booth);
        assert!(requests.iter().all(|request| cluster.outcome(*request).is_some_and(Result::is_ok)));
        assert_eq!(["mascot", "ada"].map(|id| field(cluster, id, "n")), [0, 1], "{booth} after {after_ms} ms");
        let Ok(Reply::Failed(list)) = cluster.call(booth, Op::Failed(FailedOp::List)) else { panic!("no list") };
        assert_eq!(Vec::from_iter(list.failed.iter().map(|it| it.source.as_str())), ["mascot"]);
    }
}

#[test]
fn nor_does_one_that_is_retried_or_restored() {
    let mut cluster = fair();
    ask(&mut cluster, BOOTHS[0], "send", "mascot").unwrap();
    for is_restored in [false, true] {
        cluster.run_for(SECOND);
        if is_restored {
            cluster = crate::restore::restored(&mut cluster);
        }
        assert!(matches!(cluster.call(BOOTHS[0], Op::Failed(FailedOp::Retry(None))), Ok(Reply::Count(1))));
        cluster.run_for(SECOND);
        assert_eq!(field(&mut cluster, "mascot", "n"), 0, "restored: {is_restored}");
        let Ok(Reply::Failed(list)) = cluster.call(BOOTHS[0], Op::Failed(FailedOp::List)) else { panic!("no list") };
        assert_eq!(Vec::from_iter(list.failed.iter().map(|it| it.handler.as_str())), ["poke"]);
    }
}

#[test]
fn nor_does_a_send_or_a_call_that_a_backup_caught_on_its_way() {
    for handler in ["send", "call"] {
        let mut cluster = fair();
        let is_letters = |packet: &Packet| matches!(packet.peer_message(), Some(PeerMessage::Letters(_)));
        cluster.intercept(move |packet| if is_letters(packet) { Fate::Hold } else { Fate::Pass });
        ["mascot", "ada"].into_iter().for_each(|avatar| _ = begin(&mut cluster, BOOTHS[0], handler, avatar));
        cluster.run_for(50 * MS);
        assert_eq!(field(&mut cluster, "ada", "n"), 0);
        let cluster = &mut crate::restore::restored(&mut cluster);
        cluster.run_for(SECOND);
        assert_eq!(["mascot", "ada"].map(|id| field(cluster, id, "n")), [0, 1], "{handler}");
    }
}

#[test]
fn a_call_to_a_false_avatar_does_not_spoil_its_key() {
    let cluster = &mut fair();
    for _ in 0..2 {
        assert_eq!(ask(cluster, BOOTHS[0], "pay", "mascot"), Err(Code::Denied));
    }
    let transfer = Transfer { to: "ada".into(), give: Items::of([("key", 5)]), take: Items::NONE };
    cluster.call("mascot", Op::Transfer(Box::new(transfer))).unwrap();
    cluster.call("mascot", Op::Delete).unwrap();
    cluster.create("mascot", Some("booth"), json!({ "n": 0, "_pin": 1 }), &[]).unwrap();
    assert_eq!(ask(cluster, BOOTHS[0], "pay", "mascot"), Ok(json!(1)));
}

#[test]
fn a_watch_never_sees_a_false_avatar_even_after_a_failover_or_a_restore() {
    for booth in BOOTHS {
        let mut cluster = fair();
        for avatar in ["mascot", "ada"] {
            ask(&mut cluster, booth, "watch", avatar).unwrap();
        }
        for n in 1..=3 {
            match n {
                2 => fail_over(&mut cluster, booth),
                3 => cluster = crate::restore::restored(&mut cluster),
                _ => {}
            }
            for id in ["mascot", "ada"] {
                cluster.event(id, "poke", json!(null)).unwrap();
            }
            cluster.run_for(2 * SECOND);
            let seen = ["mascot", "ada"].map(|id| field(&mut cluster, booth, id));
            assert_eq!(seen, [json!("not_found"), json!({ "n": n })], "{booth}");
        }
    }
}

fn upgrade(cluster: &mut Cluster) {
    cluster.setup.makes_bare_names = false;
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
}

fn listed(cluster: &Cluster) -> Vec<Name> {
    let owned =
        Vec::from_iter(cluster.nodes().into_iter().filter_map(|it| cluster.host(it).status()).flat_map(|it| it.owned));
    let all = BareNames::merge(owned.iter().map(|shard| &shard.bare_names));
    assert_eq!(all.count, all.first.len());
    all.first
}

fn mias_secret() -> Op {
    let state = Packed::from_json(&json!({ "_pin": 4711 }));
    Op::Create(Box::new(Create { state, creator: Some("mia".into()), ..Create::default() }))
}

#[test]
fn a_creators_bare_name_serves_and_is_listed_after_an_upgrade_a_split_and_a_restore() {
    let mut cluster = fair();
    upgrade(&mut cluster);
    assert!(cluster.story.iter().any(|(_, line)| line.contains("bare names") && line.contains("such as mascot")));
    for joiner in 6..=10 {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(joiner))))).unwrap();
        cluster.add_node(joiner);
    }
    cluster.run_for(20 * SECOND);
    assert_eq!((cluster.map().shards.len(), listed(&cluster)), (10, vec!["mascot".into()]));
    let mut cluster = crate::restore::restored(&mut cluster);
    assert_eq!(ask(&mut cluster, "mascot", "pin", "ada"), Ok(json!(4711)));
    assert_eq!(cluster.event("mascot", "look_up", json!(BOOTHS[0])), Ok(json!(4711)));
    ask(&mut cluster, "mascot", "give", "ada").unwrap();
    assert_eq!(cluster.get("mascot").unwrap().items.count(b"key"), 4);
    assert_eq!(listed(&cluster), ["mascot"]);
}

#[test]
fn a_false_avatar_that_a_handler_has_kept_is_of_no_use_to_a_later_one() {
    let cluster = &mut fair();
    upgrade(cluster);
    for (booth, other) in [(BOOTHS[0], BOOTHS[1]), (BOOTHS[1], BOOTHS[0])] {
        ask(cluster, booth, "remember", "mascot").unwrap();
        assert_eq!(ask(cluster, booth, "use_guest", "ada"), Ok(json!(vec!["denied"; 5])), "{booth}");
        assert_eq!(cluster.event(other, "relay", json!(booth)), Ok(json!(vec!["denied"; 5])), "{booth}");
        cluster.run_for(2 * SECOND);
        assert_eq!(field(cluster, booth, "mascot"), "not_found");
    }
    ask(cluster, "mascot", "keep", "mascot").unwrap();
    cluster.run_for(SECOND);
    let mascot = cluster.get("mascot").unwrap();
    assert_eq!((mascot.state.to_json(), mascot.items.count(b"key")), (json!({ "n": 0, "_pin": 4711 }), 5));
}

#[test]
fn an_id_that_is_kept_for_a_later_handler_shows_nothing_once_the_listed_names_are_gone() {
    let cluster = &mut fair();
    upgrade(cluster);
    cluster.call("mascot:main", mias_secret()).unwrap();
    let transfer = Transfer { to: "mascot:main".into(), give: Items::of([("key", 5)]), take: Items::NONE };
    cluster.call("mascot", Op::Transfer(Box::new(transfer))).unwrap();
    cluster.call("mascot", Op::Delete).unwrap();
    assert!(listed(cluster).is_empty());
    assert_eq!(cluster.call("mascot", mias_secret()).unwrap_err().code, Code::Invalid);
    _ = ask(cluster, BOOTHS[0], "keep", "mascot");
    cluster.run_for(SECOND);
    assert!(field(cluster, BOOTHS[0], "seen").is_null());
}

#[test]
fn nor_does_one_that_was_an_avatar_when_it_was_kept() {
    let cluster = &mut fair();
    upgrade(cluster);
    cluster.create("bo", None, json!({}), &[]).unwrap();
    ask(cluster, BOOTHS[0], "check_and_keep", "bo").unwrap();
    cluster.call("bo", Op::Delete).unwrap();
    assert!(cluster.call("bo", mias_secret()).unwrap_err().message.contains("`bo:main`"));
    cluster.run_for(2 * SECOND);
    assert!(field(cluster, BOOTHS[0], "seen").is_null());
}

#[test]
fn a_bare_name_that_a_release_made_under_a_key_is_still_told_its_outcome() {
    let cluster = &mut fair();
    let create = |cluster: &mut Cluster| {
        let request = cluster.submit(0, Call::new("bo", mias_secret()).key(Key::Caller("order".into())));
        cluster.wait(request)
    };
    let first = create(cluster).unwrap();
    upgrade(cluster);
    assert_eq!(create(cluster), Ok(first));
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
