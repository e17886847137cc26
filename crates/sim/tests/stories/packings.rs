//! A packing keeps all that it should, ends nothing unless it happens, and cannot be kept out.

use crate::things::{SHOP, ask, buy, client, furnish, make_for_wren, pack, place, raise, setting, suspend_wren, town};
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_known_bug::known_bug;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::limits::COUNT_END;
use lanternfall_model::mending::{CLOSED_FOR_MENDING, Mend};
use lanternfall_model::protocol::{Create, Key, Op, Reply, Transfer, Wanted};
use lanternfall_model::things::Packing;
use lanternfall_model::{Code, Items, MS, Name, Offer, Role, SECOND, format_name, script_object_id};
use lanternfall_sim::cluster::{Fate, event_op, forced_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{PeerMessage, Vote};
use serde_json::{Value as Json, json};

/// Ada is on another node than her thing, which has this script.
fn placed(source: &str, saved: Json) -> (Cluster, Name, Name) {
    let mut cluster = town();
    cluster.deploy("own", source).unwrap();
    let (ada, region) = (cluster.object_on(3, "far", &[("coins", 100)]), cluster.id_on(1, "plot"));
    let properties =
        if saved.is_null() { json!({ "script": "own" }) } else { json!({ "script": "own", "saved": saved }) };
    let item = buy(&mut cluster, &ada, properties);
    let id = place(&mut cluster, &ada, &item, Some(&region)).unwrap();
    (cluster, ada, id)
}

fn saved_in(cluster: &mut Cluster, avatar: &str, item: &str) -> Json {
    json!(cluster.get(avatar).unwrap())["properties"][item]["saved"].clone()
}

fn slow_init(wait: &str) -> String {
    format!(r#"return {{ _init = function(self) self.state.saved = "half"; {wait}; self.state.saved = "whole" end }}"#)
}

#[test]
fn a_packing_waits_for_a_start_that_is_half_done() {
    for wait in ["world.sleep(300, { hold = true })", "world.sleep(300, { hold = false })"] {
        let (mut cluster, ada, id) = placed(&slow_init(wait), json!("new"));
        cluster.run_for(50 * MS);
        let item = pack(&mut cluster, &id).unwrap();
        assert_eq!(saved_in(&mut cluster, &ada, &item), "whole", "{wait}");
    }
}

#[test]
fn a_start_keeps_a_packing_out_for_a_minute_at_most() {
    for wait in
        ["world.sleep(1e8, { hold = true })", "world.sleep(1e8, { hold = false })", "world.sleep(1); error('no')"]
    {
        let (mut cluster, ada, id) = placed(&slow_init(wait), json!("new"));
        cluster.run_for(50 * MS);
        assert_eq!(pack(&mut cluster, &id), Err(Code::Conflict), "{wait}");
        cluster.run_for(60 * SECOND);
        let item = pack(&mut cluster, &id).unwrap();
        assert_eq!(saved_in(&mut cluster, &ada, &item), "half", "{wait}");
    }
}

#[test]
fn a_delete_waits_for_a_healthy_start() {
    let cluster = &mut town();
    let source = r#"return { _init = function()
        world.write("ada", { add = { steps = 1 } })
        world.sleep(300, { hold = true })
        world.write("ada", { add = { steps = 1 } })
    end }"#;
    cluster.deploy("slow", source).unwrap();
    cluster.create("plaza:slow", Some("slow"), json!({}), &[]).unwrap();
    cluster.run_for(50 * MS);
    cluster.call("plaza:slow", Op::Delete).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.field("ada", "steps"), 2);
}

const GRAMS: &str = r#"return {
    _init = function(self) self.state.seen = self.state.saved end,
    weigh = function(self) return { self.state.saved, self.state.seen } end,
}"#;

fn kilos(upgrade: &str) -> String {
    let upgrade =
        format!("return {{ state_version = 2, _upgrade = function(self) self.state.saved /= 1000; {upgrade} end,");
    GRAMS.replace("return {\n", &upgrade)
}

fn place_again(cluster: &mut Cluster, avatar: &str, item: &str) -> Name {
    place(cluster, avatar, item, Some("plaza")).unwrap()
}

#[test]
fn what_an_item_has_saved_is_upgraded_once_and_before_init() {
    for (is_packed_first, fails_over) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, ada, id) = placed(GRAMS, json!(5_000));
        cluster.run_for(SECOND);
        let early = is_packed_first.then(|| pack(&mut cluster, &id).unwrap());
        cluster.deploy("own", &kilos("world.sleep(300)")).unwrap();
        cluster.run_for(SECOND);
        let mut item = early.unwrap_or_else(|| pack(&mut cluster, &id).unwrap());
        for _ in 0..2 {
            let id = place_again(&mut cluster, &ada, &item);
            cluster.run_for(100 * MS);
            if fails_over {
                cluster.fail_over(&id);
            }
            assert_eq!(
                raise(&mut cluster, &id, "weigh", Json::Null),
                Ok(json!([5, 5])),
                "{is_packed_first} {fails_over}"
            );
            item = pack(&mut cluster, &id).unwrap();
        }
    }
}

/// The item was packed before this deploy, and placed after it.
fn placed_after(deploy: &str) -> (Cluster, Name) {
    let (mut cluster, ada, id) = placed(GRAMS, json!(5_000));
    let item = pack(&mut cluster, &id).unwrap();
    cluster.deploy("own", deploy).unwrap();
    let id = place_again(&mut cluster, &ada, &item);
    (cluster, id)
}

fn check_mended_upgrade(failure: &str) {
    let (mut cluster, id) = placed_after(&kilos(failure));
    let first = raise(&mut cluster, &id, "weigh", Json::Null);
    assert_eq!(first, Err(Code::ScriptError), "new code runs on an old `saved`");
    cluster.deploy("own", &kilos(&failure.replace("error('no')", ""))).unwrap();
    cluster.run_for(3 * SECOND);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([5, 5])));
}

#[test]
fn a_placed_item_whose_upgrade_fails_runs_init_once_that_is_mended() {
    check_mended_upgrade("world.sleep(1); error('no')");
    known_bug(11756, "new code runs on an old `saved`", || check_mended_upgrade("error('no')"));
}

#[test]
fn an_upgrade_that_needs_what_an_earlier_init_has_set_closes_no_placed_item() {
    let upgrade = "return { state_version = 2, _upgrade = function(self) self.state.seen += 1 end,";
    let (mut cluster, id) = placed_after(&GRAMS.replace("return {\n", upgrade));
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([5_000, 5_000])));
}

/// Its `saved` has changed to 7,000 since it was placed. Its `_upgrade` has converted that, and keeps failing.
fn half_upgraded() -> (Cluster, Name, Name) {
    let (mut cluster, ada, id) = placed(GRAMS, json!(5_000));
    cluster.run_for(SECOND);
    cluster.call(&id, setting(json!({ "saved": 7_000 }))).unwrap();
    cluster.deploy("own", &kilos("world.sleep(1); error('no')")).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Err(Code::ScriptError));
    (cluster, ada, id)
}

#[test]
fn a_packing_that_ends_an_upgrade_has_saved_converted_once() {
    let (mut cluster, ada, id) = half_upgraded();
    cluster.fail_over(&id);
    cluster.run_for(5 * SECOND);
    assert_eq!(pack(&mut cluster, &id), Err(Code::Conflict));
    cluster.run_for(60 * SECOND);
    let item = pack(&mut cluster, &id).unwrap();
    cluster.deploy("own", &kilos("")).unwrap();
    let id = place_again(&mut cluster, &ada, &item);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([7, 7])));
}

/// Bug 11511.
#[test]
fn an_upgrade_that_a_packing_ends_pays_out_of_saved_once() {
    let (pay, stick) =
        ("world.mint('gold', { count = self.state.saved }); self.state.saved = 0;", "world.sleep(1); error('no');");
    let jar = |steps: &[&str]| {
        GRAMS.replace(
            "return {\n",
            &format!("return {{ state_version = 2, _upgrade = function(self) {} end,", steps.concat()),
        )
    };
    for steps in [[pay, stick], ["self.state.busy = true;", stick]] {
        let (mut cluster, ada, id) = placed(GRAMS, json!(500));
        cluster.run_for(SECOND);
        cluster.deploy("own", &jar(&steps)).unwrap();
        cluster.run_for(SECOND);
        assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Err(Code::ScriptError));
        assert_eq!(pack(&mut cluster, &id), Err(Code::Conflict));
        cluster.run_for(60 * SECOND);
        let item = pack(&mut cluster, &id).unwrap();
        cluster.deploy("own", &jar(&[pay])).unwrap();
        let id = place_again(&mut cluster, &ada, &item);
        assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([0, 0])));
        pack(&mut cluster, &id).unwrap();
        let items = cluster.get(&ada).unwrap().items;
        let gold: u64 = items.iter().filter(|(name, _)| name.ends_with(b"gold")).map(|(_, count)| count).sum();
        assert_eq!(gold, 500, "{steps:?}");
    }
}

#[test]
fn a_failover_does_not_put_off_the_packing_that_ends_handlers() {
    let (mut cluster, _, id) = half_upgraded();
    assert_eq!(pack(&mut cluster, &id), Err(Code::Conflict));
    cluster.fail_over(&id);
    cluster.run_for(60 * SECOND);
    let outcome = pack(&mut cluster, &id);
    known_bug(11757, "the minute starts again", || assert_ne!(outcome, Err(Code::Conflict), "the minute starts again"));
}

#[test]
fn an_operator_gives_up_a_things_upgrade_after_a_rollback() {
    let (mut cluster, _, id) = half_upgraded();
    let start_over = |cluster: &mut Cluster, script: &str| {
        ask(cluster, 0, Call::new(&*id, Op::SetScript { script: script.into(), init: true })).map(drop)
    };
    assert_eq!(start_over(&mut cluster, "own"), Err(Code::Conflict));
    cluster.call(&script_object_id("operator", "own"), forced_op(Wanted::Previous)).unwrap();
    let tries = ["chair", "own"].map(|script| start_over(&mut cluster, script));
    assert_eq!(tries, [Err(Code::Denied), Ok(())]);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([7, 7])));
    assert_eq!(start_over(&mut cluster, "own"), Err(Code::Denied));
}

#[test]
fn a_packing_is_refused_until_a_revert_has_finished_and_no_maker_can_close_a_thing() {
    let (mut cluster, ada, id) = placed(GRAMS, json!(5_000));
    let mend = |version| Mend { state_version: Some(version), ..Mend::default() }.into_op();
    cluster.run_for(SECOND);
    cluster.call(&id, mend(CLOSED_FOR_MENDING.start)).unwrap();
    cluster.call(&id, setting(json!({ "saved": 7_000 }))).unwrap();
    let first = pack(&mut cluster, &id);
    cluster.run_for(60 * SECOND);
    assert_eq!([first, pack(&mut cluster, &id)], [Err(Code::Refused), Err(Code::Refused)]);
    cluster.call(&id, mend(1)).unwrap();
    let item = pack(&mut cluster, &id).unwrap();
    let id = place_again(&mut cluster, &ada, &item);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([7_000, 7_000])));

    let wren = client(&mut cluster, Role::Creator, "wren", None);
    let own = cluster.submit(wren, Call::new("yard:own", Op::Create(Box::default())));
    cluster.wait(own).unwrap();
    let closing = cluster.submit(wren, Call::new("yard:own", mend(CLOSED_FOR_MENDING.start)));
    assert_eq!(cluster.wait(closing).unwrap_err().code, Code::Denied);
    let highest = format!("return {{ state_version = {}, _upgrade = function() end }}", u32::MAX);
    assert_eq!(cluster.deploy("own", &highest).unwrap_err().code, Code::Invalid);
}

#[test]
fn old_code_never_runs_on_what_newer_code_has_saved() {
    let (mut cluster, ada, id) = placed(GRAMS, json!(5_000));
    cluster.run_for(SECOND);
    cluster.deploy("own", &kilos("")).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null).unwrap()[0], 5);
    let item = pack(&mut cluster, &id).unwrap();
    cluster.call(&script_object_id("operator", "own"), forced_op(Wanted::Previous)).unwrap();
    let id = place_again(&mut cluster, &ada, &item);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Err(Code::Conflict));
    assert_eq!(pack(&mut cluster, &id), Ok(item.clone()));
    cluster.deploy("own", &kilos("")).unwrap();
    let id = place_again(&mut cluster, &ada, &item);
    assert_eq!(raise(&mut cluster, &id, "weigh", Json::Null), Ok(json!([5, 5])));
}

#[test]
fn a_game_server_packs_a_thing_whose_maker_has_flooded_her_queue() {
    let source = r#"return {
        _init = function() for id = 1, 500 do world.every(10, "work", nil, { id = id }) end end,
        work = function(self) for _ = 1, 400000 do end; self.state.saved = (self.state.saved or 0) + 1 end,
    }"#;
    let cluster = &mut world_of(Setup { step_gap: 20 * MS, ..Setup::new(5, 1) });
    furnish(cluster);
    cluster.deploy("own", source).unwrap();
    let item = buy(cluster, "ada", json!({ "script": "own" }));
    let id = place_again(cluster, "ada", &item);
    cluster.run_for(2 * SECOND);
    let game = client(cluster, Role::Game, "north", None);
    assert_eq!(ask(cluster, game, Call::new(&*id, Op::Get { items: false })), Err(Code::Overloaded));
    ask(cluster, game, Call::new(&*id, Packing::request(None))).unwrap();
    assert_eq!(cluster.get("ada").unwrap().items.kinds_by("wren"), 1);
}

const OVEN: &str = r#"return {
    _init = function() world.every(10, "burn") end,
    burn = function(self) self.state.saved = (self.state.saved or 0) + 1 end,
    bake = function(_, event)
        world.trade({ with = event.avatar, take = { coins = 10 } })
        world.sleep(500)
        world.trade({ with = event.avatar, give = { [world.mint("bread", { count = 1 })] = 1 } })
    end,
}"#;

#[test]
fn a_packing_that_fails_has_refused_nothing_and_ended_no_handler() {
    let (mut cluster, ada, id) = placed(OVEN, Json::Null);
    let (bo, offer) =
        (cluster.object_on(2, "near", &[("coins", 10)]), Offer::new(Items::of([("coins", 10)]), Items::NONE));
    let other = client(&mut cluster, Role::Operator, "other", None);
    let sale =
        cluster.submit(other, Call::new(&*id, event_op("bake", Json::Null, Some(&bo), Some(offer))).timeout_ms(9_000));
    cluster.run_for(100 * MS);
    // The first try loses its race, and the second is never heard.
    cluster.network.slow(&[1], &[3], 40 * MS);
    let mut first = None;
    cluster.steer(move |message| match message {
        PeerMessage::Prepare(it) if it.participant == ada && *first.get_or_insert(it.trade) != it.trade => Fate::Drop,
        _ => Fate::Pass,
    });
    let packing = cluster.submit(0, Call::new(&*id, Packing::request(None)).timeout_ms(4_000));
    cluster.run_for(300 * MS);
    let gift = Transfer { to: id.clone(), give: Items::of([("coins", 1)]), take: Items::NONE };
    let calls = [Call::new(&*id, setting(json!({ "saved": 1_000 }))), Call::new("ada", Op::Transfer(Box::new(gift)))];
    let changes = calls.map(|call| cluster.submit(other, call));
    cluster.run_for(100 * MS);
    assert_eq!(changes.map(|it| cluster.outcome(it).is_some_and(Result::is_ok)), [false; 2], "the thing is sealed");
    for request in changes.into_iter().chain([sale]) {
        cluster.wait(request).unwrap();
    }
    assert!(cluster.wait(packing).is_err());
    assert_eq!((cluster.count(&bo, "wren/bread"), cluster.count(&id, "coins")), (1, 11));
    assert!(cluster.field(&id, "saved").as_u64() > Some(1_005));
}

#[test]
fn a_packing_that_has_waited_for_a_handler_keeps_its_deadline() {
    for key in [None, Some(Key::Caller("once".into()))] {
        let source = "return { wave = function(self) self.state.waves = 1; world.sleep(800, { hold = true }) end }";
        let (mut cluster, _, id) = placed(source, Json::Null);
        let other = client(&mut cluster, Role::Operator, "other", None);
        cluster.submit(other, Call::new(&*id, event_op("wave", Json::Null, None, None)));
        cluster.run_for(50 * MS);
        cluster.hold(|message| matches!(message, PeerMessage::Vote { vote: Vote::Yes { .. }, .. }));
        let call = Call::new(&*id, Packing::request(None)).timeout_ms(2_000);
        let packing = cluster.submit(0, key.into_iter().fold(call, Call::key));
        cluster.run_for(2_010 * MS);
        cluster.let_go();
        assert!(cluster.wait(packing).is_err() && cluster.get(&id).is_ok());
    }
}

/// Its first tries fail. The later ones read for good.
const SHED: &str = r#"return {
    post = function(_, event) world.send(event.args, "parcel", string.rep("x", 60000)) end,
    parcel = function(self)
        while self.state.far do world.read(self.state.far, { fresh = true }) end
        error({ code = "refused", message = "not now" })
    end,
}"#;

#[test]
fn sends_that_are_being_tried_keep_no_removal_out_and_each_goes_back_once() {
    for op in [Packing::request(None), Op::Delete] {
        let (mut cluster, ada, mut id) = placed(SHED, Json::Null);
        let make = |cluster: &mut Cluster, id: Name| {
            let create = Create { script: Some("own".into()), creator: Some("wren".into()), ..Create::default() };
            cluster.call(&id, Op::Create(Box::new(create))).map(|_| id).unwrap()
        };
        if let Op::Delete = op {
            id = format_name!("{}:shed", cluster.id_on(1, "lot"));
            make(&mut cluster, id.clone());
        }
        let senders = Vec::from_iter((0..8).map(|number| make(&mut cluster, format_name!("wren-1:post{number}"))));
        senders.iter().for_each(|sender| _ = cluster.event(sender, "post", json!(id)).unwrap());
        cluster.network.slow(&[1], &[3], 10 * MS);
        cluster.call(&id, setting(json!({ "far": ada }))).unwrap();
        cluster.run_for(SECOND);
        suspend_wren(&mut cluster, true);
        cluster.call(&id, op).unwrap();
        suspend_wren(&mut cluster, false);
        for sender in senders {
            let Ok(Reply::Failed(list)) = cluster.call(&sender, Op::Failed(FailedOp::List)) else { panic!("no list") };
            assert_eq!(list.failed.len(), 1, "{sender}");
        }
    }
}

const JUNK: &str = r#"return {
    give = function(_, event)
        local count = event.args.count
        world.trade({ with = event.args.to, give = { [world.mint("dust", { count = count })] = count } })
    end,
    litter = function(_, event)
        world.trade({ with = event.args, give = { [world.mint("junk", { properties = { n = 1 } })] = 1 } })
    end,
    hoard = function()
        for _ = 1, 98 do world.mint("junk", { properties = { text = string.rep("x", 1000) } }) end
    end,
}"#;

fn make_for_rook(cluster: &mut Cluster) {
    let create = Create { script: Some("own".into()), creator: Some("rook".into()), ..Create::default() };
    cluster.call("rook-1:junk", Op::Create(Box::new(create))).unwrap();
}

#[test]
fn a_strangers_gifts_keep_no_thing_from_being_packed() {
    let (mut cluster, ada, id) = placed(JUNK, Json::Null);
    make_for_rook(&mut cluster);
    for (to, count) in [(&ada, COUNT_END - 1), (&id, 1)] {
        raise(&mut cluster, "rook-1:junk", "give", json!({ "to": to, "count": count })).unwrap();
    }
    let outcome = pack(&mut cluster, &id);
    known_bug(11759, "it cannot be packed", || assert_ne!(outcome, Err(Code::Limit), "it cannot be packed"));
}

#[test]
fn a_thing_takes_a_strangers_gifts_and_keeps_room_for_others() {
    let (mut cluster, _, id) = placed(JUNK, Json::Null);
    make_for_rook(&mut cluster);
    let gifts = Vec::from_iter((0..50).map(|_| raise(&mut cluster, "rook-1:junk", "litter", json!(id))));
    assert_eq!((&gifts[..49], &gifts[49]), (&vec![Ok(Json::Null); 49][..], &Err(Code::Limit)));
    raise(&mut cluster, SHOP, "tip", json!(id)).unwrap();
}

#[test]
fn a_things_goods_cannot_take_the_room_that_its_owner_keeps_for_purchases() {
    let (mut cluster, ada, mut id) = placed(JUNK, Json::Null);
    let mut kinds = Vec::new();
    for _ in 0..7 {
        raise(&mut cluster, &id, "hoard", Json::Null).unwrap();
        let tip = Transfer { to: id.clone(), give: Items::of([("coins", 1)]), take: Items::NONE };
        cluster.call("bo", Op::Transfer(Box::new(tip))).unwrap();
        let item = pack(&mut cluster, &id).unwrap();
        id = place_again(&mut cluster, &ada, &item);
        kinds.push(cluster.get(&ada).unwrap().items.kinds_by("wren"));
    }
    assert_eq!((kinds, cluster.count(&ada, "coins")), (vec![98, 196, 294, 392, 490, 588, 686], 107), "goods are lost");
    let room = cluster.get(&ada).unwrap().items.check_room(&ada, 0, false);
    known_bug(11755, "past the limit on gifts", || assert!(room.is_ok(), "she is past the limit on gifts"));
}

#[test]
fn a_packing_that_would_overflow_a_count_burns_nothing() {
    let (mut cluster, ada, id) = placed(JUNK, Json::Null);
    make_for_wren(&mut cluster, "wren-1:other");
    raise(&mut cluster, &id, "give", json!({ "to": ada, "count": COUNT_END - 1 })).unwrap();
    raise(&mut cluster, "wren-1:other", "tip", json!(id)).unwrap();
    let before = cluster.get(&id).unwrap().items;
    assert_eq!(pack(&mut cluster, &id), Err(Code::Limit));
    assert_eq!((cluster.get(&id).unwrap().items, cluster.count(&ada, "wren/dust")), (before, COUNT_END - 1));
}
