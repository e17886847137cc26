//! Mints, burns and unique items.

use crate::world::{World, world};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::items::SUPPLY;
use lanternfall_model::protocol::{Create, Op, Reply, Supply, Transfer, Write};
use lanternfall_model::{Code, Items, MS, Name, Offer, Packed, Principal, Role, SECOND, Set, format_name, limits};
use lanternfall_sim::cluster::{Fate, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};
use std::{cell::Cell, rc::Rc};

struct Smithy {
    cluster: Cluster,
    forge: Name,
    ada: Name,
}

fn offer(give: Json, want: Json) -> Offer {
    serde_json::from_value(json!({ "give": give, "want": want })).unwrap()
}

fn mint_sword() -> Json {
    json!(["mint", "sword", { "properties": { "edge": 7 } }])
}

impl Smithy {
    fn new() -> Smithy {
        let mut cluster = world();
        cluster.deploy("forge", include_str!("forge.luau")).unwrap();
        let ada = cluster.object_on(2, "ada", &[("coins", 1_000)]);
        let mut smithy = Smithy { cluster, forge: Name::default(), ada };
        smithy.forge = smithy.forge_of("wren", 1);
        smithy
    }

    fn forge_of(&mut self, creator: &str, node: u32) -> Name {
        let id = format_name!("{}:forge", self.cluster.id_on(node, creator));
        let (script, creator) = (Some("forge".into()), Some(creator.into()));
        let create = Create { script, creator, state: Packed::from_json(&json!({ "sold": 0 })), ..Create::default() };
        self.cluster.call(&id, Op::Create(Box::new(create))).unwrap();
        id
    }

    fn run(&mut self, steps: Json) -> Json {
        self.cluster.event(&self.forge, "run", steps).unwrap()
    }

    fn run_with(&mut self, offer: Offer, steps: Json) -> Json {
        let request = self.cluster.begin(&self.forge, event_op("run", steps, Some(&self.ada), Some(offer)));
        self.cluster.wait_for_result(request).unwrap()
    }

    fn begin_sale(&mut self, buyer: &str, how: &str) -> RequestId {
        let offer = offer(json!({ "coins": 1 }), json!({ "wren/sword": 1 }));
        let name = if how == "unforeseen" { "buy_unforeseen" } else { "buy" };
        self.cluster.begin(&self.forge, event_op(name, json!(how), Some(buyer), Some(offer)))
    }

    fn sell(&mut self) -> String {
        let sale = self.begin_sale(&self.ada.clone(), "plain");
        self.cluster.wait_for_result(sale).unwrap().as_str().unwrap().into()
    }

    fn items(&mut self, id: Name) -> Json {
        self.cluster.get(&id).unwrap().items.0.to_json()
    }

    fn stock(&mut self) -> Json {
        self.items(self.forge.clone())
    }

    /// A crowd, 40 ms away, buys at once. Gives each sword's properties, and how long the last sale took.
    fn serve_crowd(&mut self, count: usize, how: &str) -> (Vec<Json>, u64) {
        let buyer = |at| self.cluster.object_on(2 + at as u32 % 3, &format!("buyer{at}-"), &[("coins", 1)]);
        let buyers = Vec::from_iter((0..count).map(buyer));
        (1..5).for_each(|node| self.cluster.network.slow(&[node], &Vec::from_iter(node + 1..=5), 20 * MS));
        self.cluster.run_for(SECOND);
        let began = self.cluster.now();
        let sales = Vec::from_iter(buyers.iter().map(|buyer| self.begin_sale(buyer, how)));
        let swords = Vec::from_iter(sales.into_iter().map(|sale| self.cluster.wait_for_result(sale).unwrap()));
        let took = self.cluster.now() - began;
        assert_eq!(self.stock(), json!({ "coins": count }));
        let properties = buyers.iter().zip(&swords).map(|(buyer, sword)| {
            let properties = self.items(buyer.clone())[sword.as_str().unwrap()].take();
            assert_eq!(properties["owner"], buyer.as_str());
            properties
        });
        (properties.collect(), took)
    }
}

#[test]
fn a_turn_counts_its_own_mints_and_burns() {
    let mut smithy = Smithy::new();
    let got = smithy.run(json!([
        ["mint", "potion", { "count": 5 }], ["burn", "@", 2], ["count", "self", "@"], ["burn", "@", 4],
        mint_sword(), ["item", "self", "@"], ["count", "self", "wren/sword"], ["burn", "@"], ["item", "self", "@"],
        ["items", "self"],
    ]));
    let sword = json!({ "creator": "wren", "properties": { "edge": 7 } });
    let left = json!({ "wren/potion": 3 });
    assert_eq!(got, json!(["wren/potion", "nil", 3, "insufficient", got[4], sword, 1, "nil", "nil", left]));
    assert_eq!(smithy.stock(), left);
}

#[test]
fn an_error_undoes_a_turns_mints_and_its_serial_never_comes_again() {
    let mut smithy = Smithy::new();
    let shown = smithy.cluster.event(&smithy.forge, "run", json!([mint_sword(), ["fail"]])).unwrap_err();
    assert!(shown.message.starts_with("wren/sword#") && !shown.had_effect);
    assert_eq!(smithy.stock(), json!({}));
    assert_ne!(smithy.run(json!([mint_sword()]))[0], shown.message.as_str());
}

#[test]
fn a_sale_that_fails_leaves_no_sword() {
    let mut smithy = Smithy::new();
    let pauper = smithy.cluster.object_on(3, "pauper", &[]);
    let sale = smithy.begin_sale(&pauper, "plain");
    assert_eq!(smithy.cluster.wait(sale).unwrap_err().code, Code::Insufficient);
    assert_eq!(smithy.stock(), json!({}));
}

#[test]
fn a_smith_that_mints_for_each_sale_serves_its_crowd_side_by_side() {
    for (how, foreseen) in [("plain", 200), ("unforeseen", 0)] {
        let (mut smithy, prepares) = (Smithy::new(), Rc::new(Cell::new(0)));
        let counted = prepares.clone();
        smithy.cluster.steer(move |message| {
            counted.set(counted.get() + usize::from(matches!(message, PeerMessage::Prepare(_))));
            Fate::Pass
        });
        let (_, took) = smithy.serve_crowd(200, how);
        assert_eq!(smithy.cluster.total(|counters| counters.trades_foreseen), foreseen);
        assert_eq!(prepares.get(), 200, "no sale has had to ask twice");
        assert!(took < 300 * MS, "{took}");
    }
}

#[test]
fn properties_that_rivals_change_are_those_of_the_run_that_counts() {
    let (properties, _) = Smithy::new().serve_crowd(8, "numbered");
    assert_eq!(Set::from_iter(properties.iter().map(|it| it["number"].as_u64().unwrap())), Set::from_iter(1..=8));
}

#[test]
fn a_unique_item_keeps_its_properties_through_takes_and_transfers() {
    let mut smithy = Smithy::new();
    let (sword, ada, bo) = (smithy.sell(), smithy.ada.clone(), smithy.cluster.object_on(3, "bo", &[]));
    let one = || Items::of([(&*sword, 1)]);
    for (give, take) in [(Items::NONE, one()), (one(), Items::NONE)] {
        smithy.cluster.call(&bo, Op::Transfer(Box::new(Transfer { to: ada.clone(), give, take }))).unwrap();
    }
    smithy.forge = smithy.forge_of("pawnbroker", 4);
    let steps = json!([["trade", { "with": ada, "take": { &sword: 1 } }], ["item", "self", sword], ["burn", sword]]);
    let found = json!({ "creator": "wren", "properties": { "owner": ada } });
    assert_eq!(smithy.run_with(offer(json!({ "wren/sword": 1 }), json!({})), steps.clone())[0], "denied");
    assert_eq!(smithy.run_with(offer(json!({ &sword: 1 }), json!({})), steps), json!(["nil", found, "denied"]));
}

#[test]
fn a_unique_item_passes_through_a_trade_of_two_legs_with_its_properties() {
    let mut smithy = Smithy::new();
    let (sword, ada, bo) = (smithy.sell(), smithy.ada.clone(), smithy.cluster.object_on(3, "bo", &[]));
    let legs = json!([{ "with": bo, "give": { &sword: 1 } }, { "with": ada, "take": { &sword: 1 } }]);
    assert_eq!(smithy.run_with(offer(json!({ &sword: 1 }), json!({})), json!([["trade", legs]])), json!(["nil"]));
    assert_eq!(smithy.items(bo), json!({ sword: { "owner": ada } }));
}

#[test]
fn a_turn_burns_what_its_trade_has_taken_and_cannot_give_what_it_has_burned() {
    let mut smithy = Smithy::new();
    let (sword, ada) = (smithy.sell(), smithy.ada.clone());
    let melt = json!([["trade", { "with": ada, "take": { &sword: 1 } }], ["burn", sword], ["mint", "ore"]]);
    assert_eq!(smithy.run_with(offer(json!({ sword: 1 }), json!({})), melt), json!(["nil", "nil", "wren/ore"]));
    let gift = json!(["trade", { "with": ada, "give": { "wren/ore": 1 } }]);
    assert_eq!(smithy.run(json!([["burn", "wren/ore"], gift])), json!(["nil", "insufficient"]));
    assert_eq!(smithy.run(json!([["mint", "ore"], gift, ["burn", "@"]])), json!(["wren/ore", "nil", "insufficient"]));
    assert_eq!([smithy.stock(), smithy.items(ada)], [json!({ "coins": 1 }), json!({ "coins": 999, "wren/ore": 1 })]);
}

#[test]
fn a_branch_gives_what_its_turn_has_minted() {
    let mut smithy = Smithy::new();
    let got = smithy.run(json!([mint_sword(), ["branch", [["trade", { "with": smithy.ada, "give": { "@": 1 } }]]]]));
    assert_eq!(smithy.items(smithy.ada.clone())[got[0].as_str().unwrap()], json!({ "edge": 7 }));
    assert_eq!(smithy.stock(), json!({}));
}

#[test]
fn items_that_a_trade_has_reserved_cannot_be_burned() {
    let mut smithy = Smithy::new();
    smithy.run(json!([["mint", "ore"]]));
    smithy.cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    let gift = Transfer { to: smithy.ada.clone(), give: Items::of([("wren/ore", 1)]), take: Items::NONE };
    let gift = smithy.cluster.begin(&smithy.forge, Op::Transfer(Box::new(gift)));
    smithy.cluster.await_held();
    let burn =
        smithy.cluster.call_as_another(&smithy.forge, event_op("run", json!([["burn", "wren/ore"]]), None, None));
    assert!(matches!(burn, Ok(Reply::Result { result, .. }) if result.to_json() == json!(["conflict"])));
    smithy.cluster.let_go();
    smithy.cluster.wait(gift).unwrap();
}

#[test]
fn a_count_of_a_kind_waits_for_the_verdict_on_one_of_its_items() {
    let mut smithy = Smithy::new();
    let (guard, count) = (smithy.forge_of("guard", 3), json!([["count", smithy.ada, "wren/sword", { "fresh": true }]]));
    smithy.cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    smithy.sell();
    let counted = smithy.cluster.begin_event(&guard, "run", count);
    smithy.cluster.run_for(100 * MS);
    smithy.cluster.let_go();
    assert_eq!(smithy.cluster.wait_for_result(counted), Ok(json!([1])));
}

#[test]
fn an_object_goes_only_with_nothing_left_of_what_it_has_minted() {
    let mut smithy = Smithy::new();
    assert_eq!(smithy.run(json!([["mint", "ore"], ["destroy"]])), json!(["wren/ore", "conflict"]));
    let last = smithy.run(json!([["burn", "wren/ore"], ["destroy"], ["mint", "ore"]]));
    assert_eq!(last, json!(["nil", "nil", "not_found"]));
    assert_eq!(smithy.cluster.get(&smithy.forge).unwrap_err().code, Code::NotFound);
}

#[test]
fn no_one_makes_anothers_items_and_bad_input_makes_none() {
    let mut smithy = Smithy::new();
    let long = "x".repeat(limits::PROPERTIES_BYTES);
    for (step, code) in [
        (json!(["mint", "bo/sword"]), "denied"),
        (json!(["mint", "operator/coins"]), "denied"),
        (json!(["burn", "coins"]), "denied"),
        (json!(["mint", "sword#1"]), "invalid"),
        (json!(["mint", "a sword"]), "invalid"),
        (json!(["mint", "ore", 5]), "invalid"),
        (json!(["mint", "ore", { "count": 0.5 }]), "invalid"),
        (json!(["mint", "ore", { "count": -1 }]), "invalid"),
        (json!(["mint", "ore", { "script": "pet" }]), "invalid"),
        (json!(["mint", "sword", { "count": 2, "properties": { "edge": 1 } }]), "invalid"),
        (json!(["mint", "sword", { "properties": { "_curse": 1 } }]), "invalid"),
        (json!(["mint", "sword", { "properties": [1] }]), "invalid"),
        (json!(["mint", "sword", { "properties": { "tale": long } }]), "limit"),
        (json!(["trade", { "with": smithy.ada, "give": { "wren/sword#1": { "edge": 99 } } }]), "invalid"),
        (json!(["trade", { "with": smithy.ada, "give": { "wren/sword#1": 1 } }]), "insufficient"),
    ] {
        assert_eq!(smithy.run(json!([step])), json!([code]), "{step}");
    }
    assert_eq!(smithy.stock(), json!({}));
    let most = json!(["mint", "coins", { "count": limits::COUNT_END - 1 }]);
    assert_eq!(smithy.run(json!([most, ["mint", "coins"]])), json!(["wren/coins", "limit"]));
    smithy.forge = smithy.forge_of("operator", 3);
    assert_eq!(smithy.run(json!([["mint", "coins"], ["mint", "wren/coins"]])), json!(["coins", "denied"]));
}

#[test]
fn gifts_of_one_creators_goods_stop_and_purchases_go_on() {
    let mut smithy = Smithy::new();
    let (ada, most) = (smithy.ada.clone(), limits::CREATORS_KINDS_BY_GIFT);
    let gift = [mint_sword(), json!(["trade", { "with": ada, "give": { "@": 1 } }])];
    let gifts = json!(Vec::from_iter(gift.iter().cycle().take(2 * most + 2)));
    // An offer is consent to one trade, and not to all that come after it.
    let got = smithy.run_with(offer(json!({ "coins": 1 }), json!({ "wren/sword": 1 })), gifts);
    assert_eq!([&got[2 * most - 1], &got[2 * most + 1]], ["nil", "limit"]);
    smithy.sell();
    assert_eq!(smithy.cluster.get(&ada).unwrap().items.kinds_by("wren"), most + 1);
    smithy.forge = smithy.forge_of("bo", 3);
    assert_eq!(smithy.run(json!(gift))[1], "nil");
}

#[test]
fn a_game_server_discards_only_an_avatars_goods_and_the_history_shows_each_mint_and_burn() {
    let mut smithy = Smithy::new();
    let (sword, ada, forge) = (smithy.sell(), smithy.ada.clone(), smithy.forge.clone());
    smithy.run(json!([["mint", "ore"]]));
    let cluster = &mut smithy.cluster;
    let game = cluster.add_client(Principal::new(Role::Game, "north".into()), false);
    let mut discard = |id: &Name, item: &str| {
        let op = Op::Supply(Box::new(Supply { burn: Items::of([(item, 1)]), ..Supply::default() }));
        let request = cluster.submit(game, Call::new(id.clone(), op));
        cluster.wait(request).err().map(|error| error.code)
    };
    let refusals = [discard(&ada, "coins"), discard(&forge, "wren/ore"), discard(&ada, &sword), discard(&ada, &sword)];
    assert_eq!(refusals, [Some(Code::Denied), Some(Code::Denied), None, Some(Code::Insufficient)]);
    let Ok(Reply::Transfers(rows)) = cluster.call(&ada, Op::Transfers { limit: 9, supply: true }) else { panic!() };
    let rows = json!(Vec::from_iter(rows.iter().map(|row| (&row.with, &row.gave, &row.got))));
    let (sword, coin) = (json!({ sword: 1 }), json!({ "coins": 1 }));
    assert_eq!(rows, json!([[SUPPLY, sword, {}], [forge, coin, sword], [SUPPLY, {}, { "coins": 1_000 }]]));
}

#[test]
fn a_discard_may_write_just_what_a_write_may() {
    let mut smithy = Smithy::new();
    let (sword, Smithy { mut cluster, ada, .. }) = (smithy.sell(), smithy);
    let write = |set| Write { set: Packed::from_json(&set), ..Write::default() };
    cluster.call(&ada, Op::Write(write(json!({ "bag": { "_curse": 1 } })))).unwrap();
    let game = cluster.add_client(Principal::new(Role::Game, "north".into()), false);
    let refusals = [json!({ "_hp": 9 }), json!({ "bag": 0 }), json!({ "hp": 9 })].map(|set| {
        let supply = Supply { write: write(set), burn: Items::of([(&*sword, 1)]), ..Supply::default() };
        let request = cluster.submit(game, Call::new(ada.clone(), Op::Supply(Box::new(supply))));
        cluster.wait(request).err().map(|error| error.code)
    });
    assert_eq!(refusals, [Some(Code::Denied), Some(Code::Denied), None]);
}

#[test]
fn a_creator_discards_strangers_goods_from_its_own_objects() {
    let mut smithy = Smithy::new();
    let victim = smithy.forge_of("bo", 3);
    smithy.run(json!([["mint", "junk", { "count": 2 }], ["trade", { "with": victim, "give": { "@": 1 } }]]));
    let bo = smithy.cluster.add_client(Principal::new(Role::Creator, "bo".into()), false);
    let refusals = [victim, smithy.forge].map(|id| {
        let op = Op::Supply(Box::new(Supply { burn: Items::of([("wren/junk", 1)]), ..Supply::default() }));
        let request = smithy.cluster.submit(bo, Call::new(id, op));
        smithy.cluster.wait(request).err().map(|error| error.code)
    });
    assert_eq!(refusals, [None, Some(Code::Denied)]);
}

#[test]
fn a_full_inventory_costs_its_searchers_cpu_and_moves_and_restores_whole() {
    let mut smithy = Smithy::new();
    let mint = json!(["mint", "book", { "properties": { "tale": "x".repeat(1_000) } }]);
    while smithy.run(json!(vec![&mint; 40]))[39] != "limit" {}
    let full = smithy.cluster.get(&smithy.forge).unwrap().items;
    assert!((limits::INVENTORY_BYTES - 2_000..=limits::INVENTORY_BYTES).contains(&full.0.bytes().len()));
    for search in [json!(["count", "self", "wren/book"]), json!(["burn", "wren/zinc"])] {
        assert_eq!(smithy.cluster.event(&smithy.forge, "run", json!(vec![search; 900])).unwrap_err().code, Code::Limit);
    }
    let library = smithy.cluster.object_on(3, "library", &[]);
    let all = Transfer { to: smithy.forge, give: Items::NONE, take: full.counts() };
    smithy.cluster.call(&library, Op::Transfer(Box::new(all))).unwrap();
    assert!(crate::restore::restored(&mut smithy.cluster).get(&library).unwrap().items == full);
}

#[test]
fn no_serial_repeats_after_a_failover_or_in_two_restores_of_one_backup() {
    let mut smithy = Smithy::new();
    let mut swords = vec![smithy.sell()];
    smithy.cluster.fail_over(&smithy.forge);
    swords.push(smithy.sell());
    let held = smithy.items(smithy.ada.clone());
    let backup = crate::restore::back_up(&mut smithy.cluster, &mut Rng::with_seed(1));
    for seed in [11, 12] {
        let mut cluster = Cluster::ready(Setup { seed, ..Setup::new(5, 1) });
        cluster.restore(&backup, &mut Rng::with_seed(1)).unwrap();
        let mut copy = Smithy { cluster, forge: smithy.forge.clone(), ada: smithy.ada.clone() };
        assert_eq!(copy.items(copy.ada.clone()), held);
        swords.push(copy.sell());
    }
    swords.push(smithy.sell());
    assert_eq!(Set::from_iter(&swords).len(), 5, "{swords:?}");
}

#[test]
fn a_handler_knows_its_creator_and_its_client_also_after_a_failover() {
    let Smithy { mut cluster, forge, .. } = Smithy::new();
    let game = cluster.add_client(Principal::new(Role::Game, "north".into()), false);
    let asked =
        cluster.submit(game, Call::new(forge.clone(), event_op("who", json!(500), None, None)).timeout_ms(9_000));
    cluster.run_for(100 * MS);
    cluster.fail_over(&forge);
    assert_eq!(cluster.wait_for_result(asked), Ok(json!(["wren", { "role": "game", "name": "north" }])));
    assert_eq!(cluster.event(&forge, "run", json!([["call", "self", "who", 1]])), Ok(json!([["wren", "none"]])));
}

#[test]
fn one_delivery_of_what_an_offer_wants_passes_the_limit_on_gifts_and_uses_the_offer_up() {
    let mut smithy = Smithy::new();
    let (ada, forge, most) = (smithy.ada.clone(), smithy.forge.clone(), limits::CREATORS_KINDS_BY_GIFT);
    (0..most).for_each(|_| _ = smithy.sell());
    let give = json!(["trade", { "with": ada, "give": { "@": 1 } }]);
    let sell = json!(["trade", { "with": ada, "give": { "@": 1 }, "take": { "coins": 1 } }]);
    let wants = |item: &str| offer(json!({ "coins": 1 }), json!({ item: 1 }));
    let steps = json!([mint_sword(), give, mint_sword(), give, sell]);
    let got = smithy.run_with(wants("wren/sword"), steps);
    assert_eq!([&got[1], &got[3], &got[4]], ["nil", "limit", "denied"]);
    assert_eq!(smithy.run_with(wants("wren/shield"), json!([mint_sword(), give]))[1], "limit");

    // Two branches rest on an event's offer, and then two handlers on a standing one.
    let both = "local both = {} for at = 1, 2 do
            local sword = world.mint('sword', { properties = {} })
            both[at] = function() pcall(world.trade, { with = event.avatar, give = { [sword] = 1 } }) end
        end world.all(both)";
    let source = format!("return {{ both = function(self, event) {both} end }}");
    smithy.cluster.deploy("twice", &source).unwrap();
    let (twice, by_wren) = (format!("{forge}2"), crate::strangers::made_by("wren", "twice", json!({})));
    smithy.cluster.call(&twice, Op::Create(Box::new(by_wren))).unwrap();
    let request = smithy.cluster.begin(&twice, event_op("both", json!(null), Some(&ada), Some(wants("wren/sword"))));
    smithy.cluster.wait(request).unwrap();
    assert_eq!(smithy.cluster.get(&ada).unwrap().items.kinds_by("wren"), most + 2);
    smithy.run_with(Offer { lasts_ms: Some(60_000), ..wants("wren/sword") }, json!([]));
    let rivals = [(); 2].map(|()| smithy.cluster.begin_event(&forge, "run", json!([mint_sword(), give])));
    assert_eq!(rivals.map(|it| smithy.cluster.wait_for_result(it).unwrap()[1].clone()), ["nil", "limit"]);
}
