//! Things, which players own, and the regions in which creators may build.

use crate::restore::{back_up, restored};
use crate::world::{World, seeds, world, world_of};
use lanternfall_client::Call;
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_model::items::is_named_by;
use lanternfall_model::presence::{Placing, Regions};
use lanternfall_model::protocol::{Admin, Create, Key, Op, Reply, Supply, Transfer, Write};
use lanternfall_model::things::{Packing, Placement, thing_id};
use lanternfall_model::{Code, Items, MAP_OBJECT, MS, Name, Offer, Packed, Principal, Role, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{ClientIndex, Crash, Setup, create_op, event_op};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

pub const SHOP: &str = "wren-1:shop";

pub fn furnish(cluster: &mut Cluster) {
    cluster.deploy("chair", include_str!("things.luau")).unwrap();
    make_for_wren(cluster, SHOP);
    ["ada", "bo"].iter().for_each(|id| _ = cluster.create(id, None, json!({}), &[("coins", 10)]).unwrap());
}

pub fn town() -> Cluster {
    let mut cluster = world();
    furnish(&mut cluster);
    cluster
}

pub fn make_for_wren(cluster: &mut Cluster, id: &str) {
    let create = Create { script: Some("chair".into()), creator: Some("wren".into()), ..Create::default() };
    cluster.call(id, Op::Create(Box::new(create))).unwrap();
}

pub fn buy(cluster: &mut Cluster, avatar: &str, properties: Json) -> String {
    let sale = cluster.begin(SHOP, event_op("make", properties, Some(avatar), None));
    cluster.wait_for_result(sale).unwrap().as_str().unwrap().into()
}

pub fn placing(avatar: &str, item: &str, region: Option<&str>) -> Call {
    let (id, op) = Placement::request(avatar, item, region, Packed::NIL).unwrap();
    Call::new(id, op)
}

pub fn ask(cluster: &mut Cluster, client: ClientIndex, call: Call) -> Result<Reply, Code> {
    let request = cluster.submit(client, call);
    cluster.wait(request).map_err(|error| error.code)
}

pub fn place(cluster: &mut Cluster, avatar: &str, item: &str, region: Option<&str>) -> Result<Name, Code> {
    ask(cluster, 0, placing(avatar, item, region)).map(|_| thing_id(avatar, item, region).unwrap())
}

pub fn pack(cluster: &mut Cluster, id: &str) -> Result<String, Code> {
    let packing = cluster.begin(id, Packing::request(None));
    cluster.wait_for_result(packing).map(|item| item.as_str().unwrap().into()).map_err(|error| error.code)
}

pub fn raise(cluster: &mut Cluster, id: &str, name: &str, args: Json) -> Result<Json, Code> {
    cluster.event(id, name, args).map_err(|error| error.code)
}

fn giving(to: &str, item: &str) -> Op {
    Op::Transfer(Box::new(Transfer { to: to.into(), give: Items::of([(item, 1)]), take: Items::NONE }))
}

pub fn setting(fields: Json) -> Op {
    Op::Write(Write { set: Packed::from_json(&fields), ..Write::default() })
}

pub fn client(cluster: &mut Cluster, role: Role, name: &str, pattern: Option<&str>) -> ClientIndex {
    let regions = pattern.map_or(Regions::UNSCOPED, |pattern| Regions::of([pattern]).unwrap());
    cluster.add_client(Principal { regions, ..Principal::new(role, name.into()) }, false)
}

pub fn suspend_wren(cluster: &mut Cluster, is_banned: bool) {
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Ban { creator: "wren".into(), is_banned }))).unwrap();
    cluster.run_for(SECOND);
}

fn enter(cluster: &mut Cluster, avatar: &str, region: &str) -> u64 {
    let Ok(Reply::Stay(Some(stay))) = cluster.call(avatar, Op::Place(Box::new(Placing::to(region)))) else { panic!() };
    stay.number
}

#[test]
fn a_chair_keeps_only_its_saved_through_a_restore_and_a_sale() {
    let cluster = &mut town();
    let (item, regions) = (buy(cluster, "ada", json!(null)), [1, 2].map(|node| cluster.id_on(node, "plot")));
    let id = place(cluster, "ada", &item, Some(&regions[0])).unwrap();
    assert_eq!((pack(cluster, &id), cluster.count("ada", &item)), (Ok(item.clone()), 1));
    place(cluster, "ada", &item, Some(&regions[0])).unwrap();
    raise(cluster, &id, "save", json!({ "colour": "red" })).unwrap();
    cluster.call("bo", giving(&id, "coins")).unwrap();
    let view = json!(cluster.get(&id).unwrap());
    assert_eq!((&view["owner"], &view["creator"], cluster.count("ada", &item)), (&json!("ada"), &json!("wren"), 0));

    let cluster = &mut restored(cluster);
    let red = pack(cluster, &id).unwrap();
    assert!(red != item && is_named_by(&red, &item) && cluster.get(&id).is_err());
    assert_eq!(cluster.get("ada").unwrap().items.counts(), Items::of([("coins", 11), (&*red, 1)]));
    let offer = Offer::new(Items::of([(&*red, 1)]), Items::NONE);
    cluster.call(SHOP, event_op("pass", json!({ "item": red, "to": "bo" }), Some("ada"), Some(offer))).unwrap();
    let id = place(cluster, "bo", &red, Some(&regions[1])).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(
        cluster.get(&id).unwrap().state.to_json(),
        json!({ "saved": { "colour": "red" }, "inits": 1, "whose": "bo" })
    );
    raise(cluster, &id, "save", json!(null)).unwrap();
    let plain = pack(cluster, &id).unwrap();
    assert_eq!((plain.len(), is_named_by(&plain, &item)), (red.len(), true));
    assert_eq!(json!(cluster.get("bo").unwrap())["properties"], json!({ plain: { "script": "chair" } }));
}

#[test]
fn no_one_takes_a_thing_from_its_owner() {
    let cluster = &mut town();
    let item = buy(cluster, "ada", json!(null));
    let id = place(cluster, "ada", &item, Some("plaza")).unwrap();
    cluster.call("bo", giving(&id, "coins")).unwrap();
    let (wren, one) = (client(cluster, Role::Creator, "wren", None), Items::of([(&*item, 1)]));
    let taking = Transfer { to: id.clone(), give: Items::NONE, take: one.clone() };
    for asker in [0, wren] {
        for (to, op) in [
            (&*id, Op::Delete),
            (&id, giving(SHOP, &item)),
            (SHOP, Op::Transfer(Box::new(taking.clone()))),
            (&id, Op::SetScript { script: "chair".into(), init: true }),
            (&id, Op::Supply(Box::new(Supply { burn: one.clone(), ..Supply::default() }))),
            (&id, event_op("give", json!({ "to": SHOP, "item": item }), None, None)),
            (&id, event_op("burn", json!(item), None, None)),
            (&id, event_op("destroy", json!(null), None, None)),
            (&id, event_op("spawn", json!("child"), None, None)),
        ] {
            assert_eq!(ask(cluster, asker, Call::new(to, op.clone())), Err(Code::Denied), "{op:?}");
        }
    }
    for op in [giving(SHOP, "coins"), Packing::request(None)] {
        assert_eq!(ask(cluster, wren, Call::new(&*id, op)), Err(Code::Denied));
    }
    raise(cluster, &id, "give", json!({ "to": "bo", "item": "coins" })).unwrap();
    assert_eq!(raise(cluster, &id, "hoard", json!(100)), Err(Code::Limit));
    raise(cluster, &id, "hoard", json!(99)).unwrap();
    (0..100).for_each(|_| _ = buy(cluster, "ada", json!(null)));
    suspend_wren(cluster, true);
    assert_eq!(pack(cluster, &id), Ok(item));
    assert_eq!(cluster.get("ada").unwrap().items.kinds_by("wren"), 200);
}

#[test]
fn bad_requests_move_nothing() {
    let cluster = &mut town();
    for (properties, code) in [
        (json!({ "colour": "red" }), Code::Invalid),
        (json!({ "script": 5 }), Code::Invalid),
        (json!({ "script": "absent" }), Code::NotFound),
    ] {
        let item = buy(cluster, "ada", properties.clone());
        assert_eq!((place(cluster, "ada", &item, None), cluster.count("ada", &item)), (Err(code), 1), "{properties}");
    }
    let item = buy(cluster, "ada", json!(null));
    assert_eq!(place(cluster, "bo", &item, Some("plaza")), Err(Code::Insufficient));
    assert_eq!(place(cluster, "nobody", &item, Some("plaza")), Err(Code::NotFound));
    assert_eq!(ask(cluster, 0, Call::new("plaza:a~ada", create_op(None, json!({}), &[]))), Err(Code::Invalid));
    assert_eq!([pack(cluster, SHOP), pack(cluster, "plaza:a~ada")], [Err(Code::Invalid), Err(Code::NotFound)]);

    let id = place(cluster, "ada", &item, Some("plaza")).unwrap();
    for (saved, code) in [(json!("x".repeat(1_024)), Code::Limit), (json!([{ "_pin": 1 }]), Code::Invalid)] {
        assert_eq!(raise(cluster, &id, "save", saved.clone()), Err(code));
        assert_eq!(ask(cluster, 0, Call::new(&*id, setting(json!({ "saved": saved })))), Err(code));
    }
    assert_eq!(ask(cluster, 0, Call::new(&*id, Packing::request(Some("nobody".into())))), Err(Code::NotFound));
    ask(cluster, 0, Call::new(&*id, Packing::request(Some("bo".into())))).unwrap();
    assert_eq!(cluster.count("bo", &item), 1);
}

#[test]
fn an_avatar_wears_32_things_even_if_all_are_put_on_at_once() {
    let cluster = &mut town();
    let items = Vec::from_iter((0..40).map(|_| buy(cluster, "ada", json!(null))));
    let requests = Vec::from_iter(items.iter().map(|item| cluster.submit(0, placing("ada", item, None))));
    let refusals = Vec::from_iter(requests.into_iter().filter_map(|it| cluster.wait(it).err()).map(|error| error.code));
    assert_eq!((refusals, cluster.get("ada").unwrap().items.kinds_by("wren")), (vec![Code::Limit; 8], 8));
}

#[test]
fn a_game_server_places_only_its_own_avatars_items_in_its_own_regions() {
    let cluster = &mut town();
    let (item, north) = (buy(cluster, "ada", json!(null)), client(cluster, Role::Game, "north", Some("north-*")));
    let (ended, south_stay) = (enter(cluster, "ada", "north-1"), enter(cluster, "ada", "south-1"));
    for region in [Some("north-1"), None] {
        for stay in [None, Some(ended), Some(south_stay)] {
            assert!(ask(cluster, north, placing("ada", &item, region).stay(stay)).is_err(), "{region:?} {stay:?}");
        }
    }
    let stay = Some(enter(cluster, "ada", "north-1"));
    assert_eq!(ask(cluster, north, placing("ada", &item, Some("south-1")).stay(stay)), Err(Code::Denied));
    ask(cluster, north, placing("ada", &item, Some("north-2")).stay(stay)).unwrap();
    let id = thing_id("ada", &item, Some("north-2")).unwrap();
    enter(cluster, "ada", "south-1");
    ask(cluster, north, Call::new(&*id, setting(json!({ "x": 1 })))).unwrap();
    for op in [setting(json!({ "saved": 1 })), setting(json!({ "_x": 1 })), Packing::request(Some("bo".into()))] {
        assert_eq!(ask(cluster, north, Call::new(&*id, op)), Err(Code::Denied));
    }
    ask(cluster, north, Call::new(&*id, Packing::request(None))).unwrap();
    assert_eq!(cluster.count("ada", &item), 1);
}

#[test]
fn a_packing_loses_no_change_that_comes_before_its_verdict() {
    for handler in ["save", "save_slowly"] {
        let cluster = &mut town();
        let (avatar, region) = (cluster.object_on(3, "far", &[]), cluster.id_on(1, "plot"));
        let item = buy(cluster, &avatar, json!(null));
        let id = place(cluster, &avatar, &item, Some(&region)).unwrap();
        cluster.run_for(SECOND);
        cluster.network.slow(&[1], &[3], 40 * MS);
        let packing = cluster.begin(&id, Packing::request(None));
        cluster.run_for(10 * MS);
        cluster.call_as_another(&id, event_op(handler, json!("blue"), None, None)).unwrap();
        let item = cluster.wait_for_result(packing).unwrap();
        assert_eq!(json!(cluster.get(&avatar).unwrap())["properties"][item.as_str().unwrap()]["saved"], "blue");
    }
}

#[test]
fn a_vote_that_comes_amid_a_long_turn_waits_for_its_end() {
    let cluster = &mut world_of(Setup { step_gap: MS, ..Setup::new(5, 1) });
    furnish(cluster);
    let (avatar, region) = (cluster.object_on(3, "far", &[]), cluster.id_on(1, "plot"));
    let item = buy(cluster, &avatar, json!(null));
    let id = place(cluster, &avatar, &item, Some(&region)).unwrap();
    let other = client(cluster, Role::Operator, "other", None);
    ask(cluster, other, Call::new(&*id, event_op("save", json!(null), None, None))).unwrap();
    cluster.run_for(SECOND);
    cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    let packing = cluster.begin(&id, Packing::request(None));
    cluster.await_held();
    let saving = cluster.submit(other, Call::new(&*id, event_op("save_after_spinning", json!("blue"), None, None)));
    cluster.run_for(4 * MS);
    cluster.let_go();
    cluster.wait(saving).unwrap();
    let item = cluster.wait_for_result(packing).unwrap();
    assert_eq!(json!(cluster.get(&avatar).unwrap())["properties"][item.as_str().unwrap()]["saved"], "blue");
}

/// The thing's owner is far away, so the trick is played many times during each vote.
fn resisting(trick: &str) -> (Cluster, Name, Name) {
    let mut cluster = town();
    let nodes = Vec::from_iter((1..=5).filter(|node| cluster.owner_of(SHOP) != Some(*node)));
    let (avatar, region) = (cluster.object_on(nodes[0], "far", &[]), cluster.id_on(nodes[1], "plot"));
    let item = buy(&mut cluster, &avatar, json!(null));
    let id = place(&mut cluster, &avatar, &item, Some(&region)).unwrap();
    raise(&mut cluster, &id, "resist", json!(trick)).unwrap();
    cluster.network.slow(&[nodes[1]], &[nodes[0]], 40 * MS);
    cluster.run_for(200 * MS);
    (cluster, avatar, id)
}

#[test]
fn a_thing_that_never_rests_is_packed_by_one_request() {
    for trick in ["saves", "mints", "gets_gifts", "holds", "spins", "wakes", "trades"] {
        let (mut cluster, avatar, id) = resisting(trick);
        let seen = cluster.get(&id).unwrap();
        let item = pack(&mut cluster, &id).unwrap_or_else(|code| panic!("{trick}: {code:?}"));
        let held = cluster.get(&avatar).unwrap();
        let had = (seen.state.to_json()["saved"].as_u64(), seen.items.count(b"wren/dust"));
        let has = (json!(held)["properties"][&item]["saved"].as_u64(), held.items.count(b"wren/dust"));
        assert!(had > (None, 0) && has > had, "{trick}: {had:?}, and then {has:?}");
        assert_eq!(raise(&mut cluster, &id, "save", json!(0)), Err(Code::NotFound));
    }
}

#[test]
fn handlers_that_hold_a_thing_in_turn_keep_its_packing_out_for_a_minute_at_most() {
    let (mut cluster, avatar, id) = resisting("holds_long");
    assert_eq!(pack(&mut cluster, &id), Err(Code::Conflict));
    cluster.run_for(60 * SECOND);
    let item = pack(&mut cluster, &id).unwrap();
    assert!(json!(cluster.get(&avatar).unwrap())["properties"][&item]["saved"].as_u64() > Some(1));
}

#[test]
fn scripts_see_a_things_owner_also_after_a_wait() {
    let cluster = &mut town();
    let item = buy(cluster, "ada", json!(null));
    let id = place(cluster, "ada", &item, Some("plaza")).unwrap();
    assert_eq!(raise(cluster, SHOP, "ask_whose", json!(id)), Ok(json!("ada")));
    assert_eq!(raise(cluster, &id, "ask_whose", json!(SHOP)), Ok(json!(null)));
    raise(cluster, &id, "report", json!(SHOP)).unwrap();
    assert_eq!(cluster.field(&id, "ada"), "reported");
}

#[test]
fn of_two_placings_and_a_trade_exactly_one_happens_whatever_fails() {
    for seed in seeds(24) {
        let (cluster, mut rng) =
            (&mut Cluster::ready(Setup { seed, ..Setup::new(5, 1) }), fastrand::Rng::with_seed(seed));
        furnish(cluster);
        let (item, regions) = (buy(cluster, "ada", json!(null)), [1, 2].map(|node| cluster.id_on(node, "plot")));
        let offer = Offer::new(Items::of([(&*item, 1)]), Items::NONE);
        let trade = Call::new(SHOP, event_op("pass", json!({ "item": item, "to": "bo" }), Some("ada"), Some(offer)));
        let calls = [placing("ada", &item, Some(&regions[0])), placing("ada", &item, Some(&regions[1])), trade];
        let holders = regions.each_ref().map(|region| thing_id("ada", &item, Some(region)).unwrap());
        let holders = [&*holders[0], &*holders[1], "bo"];
        let requests = calls.map(|call| {
            cluster.run_for(rng.u64(..3 * MS));
            cluster.submit(0, call.key(Key::Caller("once".into())).timeout_ms(30_000))
        });
        cluster.run_for(rng.u64(..6 * MS));
        let pages = if seed % 3 == 0 { back_up(cluster, &mut rng) } else { Vec::new() };
        let rows = pages.iter().flat_map(|page| &page.rows);
        assert!(pages.is_empty() || rows.map(|row| row.object.items.count(item.as_bytes())).sum::<u64>() == 1);
        cluster.crash(rng.u32(1..=5), Crash::PowerLoss);
        let won = requests.map(|request| cluster.wait(request).is_ok());
        let has_it = holders.map(|id| cluster.get(id).is_ok_and(|view| view.items.count(item.as_bytes()) == 1));
        assert_eq!((won, won.iter().filter(|it| **it).count()), (has_it, 1), "seed {seed}");
        assert_eq!([holders[0], holders[1]].map(|id| cluster.get(id).is_ok()), won[..2], "seed {seed}");
        assert_eq!(cluster.count("ada", &item), 0);
    }
}

#[test]
fn a_creator_builds_only_in_her_regions_and_keeps_her_other_rights() {
    let cluster = &mut town();
    ["north-1:old", "ada:shrine", "ada:worn.hud"].iter().for_each(|id| make_for_wren(cluster, id));
    for (pattern, elsewhere) in [(Some("wren-*"), Err(Code::Denied)), (None, Ok(()))] {
        let (wren, name) = (client(cluster, Role::Creator, "wren", pattern), pattern.map_or("a", |_| "b"));
        let made = ["wren-1:", "north-1:", "wren-fan:worn."].map(|start| {
            ask(cluster, wren, Call::new(format!("{start}{name}"), create_op(None, json!({}), &[]))).map(drop)
        });
        assert_eq!(made, [Ok(()), elsewhere, Err(Code::Denied)]);
    }
    assert_eq!(raise(cluster, "ada:shrine", "spawn", json!("worn.hat")), Err(Code::Denied));
    assert_eq!(raise(cluster, "ada:worn.hud", "spawn", json!("worn.hat")), Ok(json!("ada:worn.hat")));
    let wren = client(cluster, Role::Creator, "wren", Some("wren-*"));
    ask(cluster, wren, Call::new("ada", Op::Get { items: true })).unwrap();
    for id in ["north-1:old", "ada:worn.hat"] {
        for op in [Op::Get { items: true }, setting(json!({ "x": 1 })), Op::Delete] {
            ask(cluster, wren, Call::new(id, op)).unwrap();
        }
    }
}

#[test]
fn a_suspended_creators_attachments_leave_the_streams_until_she_is_resumed() {
    let cluster = &mut town();
    make_for_wren(cluster, "ada:worn.junk");
    cluster.create("ada:worn.hud", None, json!({}), &[]).unwrap();
    enter(cluster, "ada", "north");
    let servers = ["north", "south"].map(|region| {
        let server = client(cluster, Role::Game, region, Some(region));
        cluster.follow_region(server, 1, region);
        server
    });
    let shown = |cluster: &mut Cluster, server| {
        cluster.run_for(SECOND);
        let mut ids = BTreeSet::new();
        for followed in cluster.followed(server) {
            match &followed.1 {
                Event::Region { update: Ok(RegionUpdate::Spawn(view)), .. } => ids.insert(view.id.to_string()),
                Event::Region { update: Ok(RegionUpdate::Delete { id }), .. } => ids.remove(id.as_str()),
                _ => false,
            };
        }
        Vec::from_iter(ids)
    };
    let all = ["ada", "ada:worn.hud", "ada:worn.junk"];
    assert_eq!(shown(cluster, servers[0]), all);
    suspend_wren(cluster, true);
    assert_eq!(shown(cluster, servers[0]), all[..2]);
    cluster.fail_over("ada");
    enter(cluster, "ada", "south");
    assert_eq!(shown(cluster, servers[1]), all[..2]);
    suspend_wren(cluster, false);
    assert_eq!(shown(cluster, servers[1]), all);
}

#[test]
fn a_handler_that_ends_after_the_suspension_sends_no_emit_from_a_hidden_attachment() {
    let cluster = &mut town();
    make_for_wren(cluster, "ada:worn.junk");
    enter(cluster, "ada", "north");
    let server = client(cluster, Role::Game, "north", Some("north"));
    cluster.follow_region(server, 1, "north");
    cluster.run_for(SECOND);
    for is_banned in [false, true] {
        let shout = cluster.begin_event("ada:worn.junk", "shout", json!(null));
        cluster.run_for(100 * MS);
        suspend_wren(cluster, is_banned);
        cluster.wait(shout).unwrap();
        cluster.run_for(SECOND);
        let is_emit = |event: &Event| matches!(event, Event::Region { update: Ok(RegionUpdate::Emit { .. }), .. });
        assert_eq!(cluster.followed(server).iter().filter(|it| is_emit(&it.1)).count(), 1);
    }
}
