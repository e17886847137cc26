//! What a ban stops, what it lets finish, and what waits for it to be lifted.

use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Admin, Create, Op, Reply};
use lanternfall_model::space::Frame;
use lanternfall_model::{Cause, Code, Items, MAP_OBJECT, MS, Name, NodeId, Offer, Packed, SECOND, format_name};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, Setup, event_op};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const SHOP: &str = r#"
local shop = {}
function shop._init(self) self.state.trail, self.state.ticks = "", 0 end
function shop.buy(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }) end
function shop.pledge() end
function shop.collect(self, event)
    world.sleep(event.args.ms)
    world.trade({ with = event.args.from, take = { coins = 1 } })
end
function shop.refund(self, event)
    world.trade({ with = event.avatar, take = { coins = 5 } })
    world.sleep(1000)
    world.call(event.args, "note", "r")
    world.trade({ with = event.avatar, give = { coins = 5 } })
end
function shop.wind(self) world.every(50, "_tick") end
function shop._tick(self) self.state.ticks += 1 end
function shop.note(self, event) self.state.trail ..= string.sub(event.args, 1, 1) end
function shop.post(self, event) world.send(event.args.to, "note", event.args.text) end
function shop.ask(self, event) world.call(event.args, "note", "c") end
function shop.query(self, event) world.send(event.args, "note", "q", { reply = "_replied" }) end
function shop._replied(self, event) self.state.trail ..= event.args.error.code end
function shop.attend(self, event)
    world.listen(event.args, "cry", "_hear")
    world.sense("_notice", vector.zero, 5)
end
function shop.cry(self, event) world.emit("cry", event.args) end
function shop._hear(self, event) self.state.trail ..= event.args.data end
function shop._notice(self, event) self.state.report = event.args end
function shop.detour(self, event)
    world.sleep(1000)
    world.call(event.args, "ask", self.id)
    for _ = 1, 2 do self.state.trail ..= "d" end
end
return shop
"#;

fn start(setup: Setup) -> Cluster {
    let mut cluster = Cluster::ready(setup);
    cluster.deploy("shop", SHOP).unwrap();
    cluster.create("ann", None, json!({}), &[("coins", 10_000)]).unwrap();
    cluster
}

fn add_shop(cluster: &mut Cluster, creator: &str, node: NodeId) -> Name {
    let id = format_name!("{}:{creator}", cluster.id_on(node, "r"));
    let shop = Create {
        script: Some("shop".into()),
        creator: Some(creator.into()),
        state: Packed::EMPTY_MAP,
        ..Create::default()
    };
    cluster.call(&id, Op::Create(Box::new(shop))).unwrap();
    id
}

fn set_ban(cluster: &mut Cluster, is_banned: bool) {
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Ban { creator: "rook".into(), is_banned }))).unwrap();
    cluster.run_for(100 * MS);
}

fn purchase(name: &str, args: Json, lasts_ms: Option<u32>) -> Op {
    event_op(name, args, Some("ann"), Some(Offer { lasts_ms, ..Offer::new(Items::of([("coins", 5)]), Items::NONE) }))
}

fn state(cluster: &mut Cluster, id: &str) -> Json {
    cluster.get(id).unwrap().state.to_json()
}

fn coins(cluster: &mut Cluster, id: &str) -> u64 {
    cluster.get(id).unwrap().items.count(b"coins")
}

#[test]
fn a_ban_amid_trades_holds_at_a_node_that_was_cut_off_and_through_a_power_cut() {
    for victim in 1..=5 {
        let mut cluster = start(Setup::new(5, 1));
        let shops = [1, 2, 3, 4, 5].map(|node| add_shop(&mut cluster, "rook", node));
        shops.iter().for_each(|shop| _ = cluster.event(shop, "wind", Json::Null).unwrap());
        let mut sales = Vec::new();
        for _ in 0..10 {
            sales.extend(shops.iter().map(|shop| cluster.begin(shop, purchase("buy", Json::Null, None))));
            cluster.run_for(MS / 2);
        }
        cluster.network.cut(&[victim], &Vec::from_iter((1..=5).filter(|node| *node != victim)));
        set_ban(&mut cluster, true);
        let sold = sales.into_iter().filter(|sale| cluster.wait(*sale).is_ok()).count() as u64;
        let versions = |cluster: &mut Cluster| shops.each_ref().map(|shop| cluster.get(shop).unwrap().version);
        let before = versions(&mut cluster);

        cluster.run_for(10 * SECOND);
        cluster.network.heal();
        let is_back = |cluster: &Cluster| cluster.owner_of(&shops[victim as usize - 1]) == Some(victim);
        assert!(cluster.poll_until(120 * SECOND, is_back));
        cluster.run_for(3 * SECOND);
        assert!((1..=5).all(|node| cluster.host(node).status().unwrap().gauges.open_trades == 0));
        (1..=5).for_each(|node| cluster.crash(node, Crash::PowerLoss));
        (1..=5).for_each(|node| cluster.start(node));
        for shop in &shops {
            assert_eq!(*cluster.call(shop, purchase("buy", Json::Null, None)).unwrap_err().cause(), Cause::Suspended);
        }
        assert_eq!((versions(&mut cluster), coins(&mut cluster, "ann")), (before, 10_000 - sold));

        set_ban(&mut cluster, false);
        assert!(versions(&mut cluster).iter().zip(before).all(|(now, before)| *now > before));
        assert_eq!(shops.iter().map(|shop| coins(&mut cluster, shop)).sum::<u64>(), sold);
    }
}

#[test]
fn handlers_that_have_begun_call_and_give_but_take_nothing() {
    let mut cluster = start(Setup::new(5, 1));
    let [shop, books, caller] = [1, 2, 3].map(|node| add_shop(&mut cluster, "rook", node));
    let (other, collect) = (add_shop(&mut cluster, "finch", 4), |ms| json!({ "ms": ms, "from": "ann" }));
    let refund = cluster.begin(&shop, purchase("refund", json!(books), None));
    cluster.call(&books, purchase("pledge", Json::Null, Some(60_000))).unwrap();
    let sleeper = cluster.begin(&books, event_op("collect", collect(1_000), None, None));
    let detour = cluster.begin(&caller, event_op("detour", json!(other), None, None));
    cluster.run_for(100 * MS);
    set_ban(&mut cluster, true);
    assert_eq!(cluster.wait(sleeper).unwrap_err().code, Code::Denied);
    cluster.wait(refund).and(cluster.wait(detour)).unwrap();
    assert_eq!([&books, &caller].map(|id| state(&mut cluster, id)["trail"].clone()), ["r", "cdd"]);
    assert_eq!(coins(&mut cluster, "ann"), 10_000);
    set_ban(&mut cluster, false);
    cluster.event(&books, "collect", collect(1)).expect("the offer still stands");
}

#[test]
fn sends_listens_and_sensors_wait_and_no_caller_does() {
    let mut cluster = start(Setup::new(5, 1));
    let [shop, other] = [("rook", 1), ("finch", 2)].map(|(creator, node)| add_shop(&mut cluster, creator, node));
    cluster.event(&shop, "attend", json!(other)).unwrap();
    let show = |cluster: &mut Cluster, number, avatar: &str| {
        let frame = Frame { number, positions: [(avatar, [0.0; 3])].into_iter().collect() };
        cluster.call(lanternfall_model::region_of(&shop), Op::Frame(Box::new(frame))).unwrap();
        cluster.run_for(100 * MS);
    };
    show(&mut cluster, 1, "ann");
    set_ban(&mut cluster, true);
    let (unstarted, before) = (add_shop(&mut cluster, "rook", 3), state(&mut cluster, &shop));
    for to in [&shop, &unstarted] {
        let began = cluster.now();
        for text in ["a", "b"] {
            cluster.event(&other, "post", json!({ "to": to, "text": text })).unwrap();
        }
        assert_eq!(cluster.event(&other, "ask", json!(to)).unwrap_err().code, Code::Denied);
        cluster.event(&other, "query", json!(to)).unwrap();
        assert!(cluster.now() < began + 200 * MS);
    }
    cluster.event(&other, "cry", json!("!")).unwrap();
    show(&mut cluster, 2, "bo");
    cluster.run_for(10 * SECOND);
    assert_eq!([&shop, &unstarted].map(|id| state(&mut cluster, id)), [before, json!({})]);
    assert_eq!(state(&mut cluster, &other)["trail"], "denieddenied");
    assert_eq!(cluster.host(2).status().unwrap().gauges.queued_messages, 0);

    set_ban(&mut cluster, false);
    show(&mut cluster, 3, "bo");
    let after = state(&mut cluster, &shop);
    assert!(["!ab", "a!b", "ab!"].contains(&after["trail"].as_str().unwrap()), "{after}");
    assert_eq!(after["report"], json!({ "entered": ["bo"], "left": ["ann"] }));
    assert_eq!(state(&mut cluster, &unstarted)["trail"], "ab");
}

#[test]
fn sends_that_find_no_room_to_wait_go_on_their_senders_list() {
    let mut setup = Setup::new(5, 1);
    setup.capacities.undelivered_bytes = 20_000;
    let mut cluster = start(setup);
    let [shop, other] = [("rook", 1), ("finch", 2)].map(|(creator, node)| add_shop(&mut cluster, creator, node));
    set_ban(&mut cluster, true);
    for _ in 0..30 {
        cluster.event(&other, "post", json!({ "to": shop, "text": "x".repeat(1_000) })).unwrap();
    }
    cluster.run_for(SECOND);
    set_ban(&mut cluster, false);
    assert!(matches!(cluster.call(&other, Op::Failed(FailedOp::Retry(None))), Ok(Reply::Count(1..30))));
    cluster.run_for(SECOND);
    assert_eq!(state(&mut cluster, &shop)["trail"], "x".repeat(30));
}

#[test]
fn a_start_runs_for_a_call_of_a_handler_that_must_finish() {
    let cluster = &mut start(Setup::new(5, 1));
    let shop = add_shop(cluster, "rook", 1);
    let depot = format_name!("{}:rook", cluster.id_on(2, "r"));
    let refund = cluster.begin(&shop, purchase("refund", json!(depot), None));
    cluster.run_for(100 * MS);
    set_ban(cluster, true);
    assert_eq!(add_shop(cluster, "rook", 2), depot);
    cluster.run_for(100 * MS);
    assert_eq!(state(cluster, &depot), json!({}));
    cluster.wait(refund).unwrap();
    assert_eq!(state(cluster, &depot)["trail"], "r");
}

/// With two members away no other owner is elected, so what the woken one does stands.
#[test]
fn an_owner_that_wakes_after_a_ban_was_answered_runs_no_timer_of_that_creator() {
    for seed in 0..4 {
        let mut cluster = start(Setup { seed, ..Setup::new(12, 1) });
        let map = cluster.map().clone();
        let keepers = &map.shard_of(MAP_OBJECT).members;
        let far = &map.shards.iter().find(|it| it.members.iter().all(|node| !keepers.contains(node))).unwrap().members;
        let shop = add_shop(&mut cluster, "rook", far[0]);
        cluster.event(&shop, "wind", Json::Null).unwrap();
        cluster.run_for(SECOND);
        let before = state(&mut cluster, &shop)["ticks"].clone();
        far[..2].iter().for_each(|node| cluster.pause(*node, 8 * SECOND));
        // The news is slower than the log, also the copy that has waited through the pause.
        let woken = [far[0].into(), far[1].into()];
        cluster.intercept(move |packet| match packet.peer_message() {
            Some(PeerMessage::Bulletin(_) | PeerMessage::Revoked { .. }) if woken.contains(&packet.to) => Fate::Drop,
            _ => Fate::Pass,
        });
        set_ban(&mut cluster, true);
        far[..2].iter().for_each(|node| cluster.resume(*node));
        cluster.run_for(6 * SECOND);
        cluster.stop_intercepting();
        cluster.run_for(2 * SECOND);
        assert_eq!(state(&mut cluster, &shop)["ticks"], before, "seed {seed}");
    }
}
