//! A standing offer covers one trade until it is withdrawn, and trades on such offers never wait in a circle.

use crate::restore::restored;
use crate::strangers::code;
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Op, Reply, Transfer};
use lanternfall_model::{Code, Items, MS, Name, NodeId, Offer, Principal, SECOND, limits};
use lanternfall_sim::cluster::event_op;
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const WINDOW: &str = r#"
    local function spin() for _ = 1, 3000000 do end end
    return {
        stand = function() end,
        slowly = function(_, event) world.read(event.args, { fresh = true }) end,
        look = function(_, event) return world.offer(event.args) end,
        trade = function(_, event) world.trade(event.args) end,
        trade_and_look = function(_, event) world.trade(event.args); return world.offer(event.args.with) end,
        trade_and_spin = function(_, event) world.trade(event.args); spin() end,
        hold_and_trade = function(self, event) world.write(self.id, { add = { n = 1 } }); world.trade(event.args) end,
        trade_second = function(_, event) world.trade({ with = event.args.with }); world.trade(event.args) end,
        sleep_and_trade = function(_, event) world.sleep(50); world.trade(event.args) end,
        trade_twice = function(_, event)
            local function try() return (pcall(world.trade, event.args)) end
            return world.all({ try, try })
        end,
        draw_and_trade = function(_, event) math.random(); world.trade(event.args) end,
        spin = spin,
        flood = function(self, event) for _ = 1, 300 do world.send(self.id, event.args) end end,
        churn = function(self) spin(); world.send(self.id, "churn") end,
        wake = function(self)
            self.state.woken = (self.state.woken or 0) + 1
            while true do world.sleep(1); spin() end
        end,
        dawdle = function(self, event) self.state.is_seen = true; world.read(event.args, { fresh = true }) end,
        sign = function(self) self.state.is_signed = true end,
        look_twice = function(self, event)
            local offer = world.offer(event.args)
            world.sleep(100, { hold = true })
            return { offer ~= nil, self.state.is_signed == true }
        end,
    }"#;

fn window_on(cluster: &mut Cluster, node: NodeId) -> Name {
    let id = cluster.id_on(node, "window");
    cluster.create(&id, Some("window"), json!({}), &[]).unwrap();
    id
}

/// A window, and an avatar with 100 coins.
fn fair() -> (Cluster, Name, Name) {
    let mut cluster = world_of(Setup { step_gap: MS, ..Setup::new(5, 1) });
    cluster.deploy("window", WINDOW).unwrap();
    let (window, ada) = (window_on(&mut cluster, 1), cluster.object_on(2, "ada", &[("coins", 100)]));
    (cluster, window, ada)
}

fn with_offer(handler: &str, args: Json, avatar: &str, lasts_ms: u32) -> Op {
    let offer = Offer { lasts_ms: Some(lasts_ms), ..Offer::new(Items::of([("coins", 10)]), Items::NONE) };
    event_op(handler, args, Some(avatar), Some(offer))
}

fn stand(avatar: &str) -> Op {
    with_offer("stand", Json::Null, avatar, 60_000)
}

fn take(avatar: &str) -> Json {
    json!({ "with": avatar, "take": { "coins": 10 } })
}

fn withdraw(cluster: &mut Cluster, window: &str, avatar: &str) -> bool {
    cluster.call(window, Op::Withdraw { avatar: avatar.into() }).unwrap() == Reply::Count(1)
}

#[test]
fn a_withdrawal_stops_a_trade_whose_party_has_already_voted() {
    for handler in ["trade", "hold_and_trade", "trade_second", "sleep_and_trade"] {
        for fails_over in [false, true] {
            let (mut cluster, window, ada) = fair();
            cluster.call(&window, stand(&ada)).unwrap();
            cluster.hold(|message| matches!(message, PeerMessage::Prepare(prepare) if !prepare.debit.is_empty()));
            let trade = cluster.begin_event(&window, handler, take(&ada));
            cluster.await_held();
            cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
            cluster.release_held();
            cluster.await_held();
            assert!(withdraw(&mut cluster, &window, &ada));
            if fails_over {
                cluster.fail_over(&window);
            }
            cluster.let_go();
            assert_eq!(
                (code(cluster.wait(trade)), cluster.count(&ada, "coins")),
                (Some(Code::Denied), 100),
                "{handler}"
            );
        }
    }
}

#[test]
fn the_handler_that_got_an_offer_cannot_keep_it_from_a_withdrawal() {
    let (mut cluster, window, ada) = fair();
    let trade = cluster.begin(&window, with_offer("sleep_and_trade", take(&ada), &ada, 60_000));
    assert!(withdraw(&mut cluster, &window, &ada));
    assert_eq!(code(cluster.wait(trade)), Some(Code::Denied));
}

#[test]
fn a_withdrawal_finds_the_offer_that_its_client_sent_before_it() {
    let (mut cluster, window, ada) = fair();
    cluster.begin(&window, with_offer("slowly", json!(ada), &ada, 60_000));
    assert!(withdraw(&mut cluster, &window, &ada));
    cluster.begin_event(&window, "look_twice", json!(ada));
    cluster.begin(&window, stand(&ada));
    assert!(withdraw(&mut cluster, &window, &ada));
    assert_eq!(cluster.event(&window, "look", json!(ada)), Ok(Json::Null));
}

#[test]
fn one_offer_pays_once_among_rivals_and_branches() {
    for is_placed_by_a_trader in [false, true] {
        let (mut cluster, window, ada) = fair();
        let first = if is_placed_by_a_trader { "trade_twice" } else { "stand" };
        let mut requests = vec![cluster.begin(&window, with_offer(first, take(&ada), &ada, 60_000))];
        for handler in ["trade_twice", "trade", "trade", "sleep_and_trade", "hold_and_trade", "trade_second"] {
            requests.push(cluster.begin_event(&window, handler, take(&ada)));
        }
        for request in requests {
            assert!(matches!(code(cluster.wait(request)), None | Some(Code::Denied)));
        }
        assert_eq!((cluster.count(&ada, "coins"), withdraw(&mut cluster, &window, &ada)), (90, false));
    }
}

#[test]
fn an_offer_that_its_own_event_has_used_replaces_the_last_and_is_gone() {
    let (mut cluster, window, ada) = fair();
    cluster.call(&window, stand(&ada)).unwrap();
    let trade = cluster.begin(&window, with_offer("trade_and_look", take(&ada), &ada, 60_000));
    assert_eq!(cluster.wait_for_result(trade), Ok(Json::Null));
    assert!(!withdraw(&mut cluster, &window, &ada));
}

#[test]
fn a_resent_event_does_not_place_its_offer_again() {
    let (mut cluster, window, ada) = fair();
    cluster.lose_answers(0, 0..u64::MAX);
    let placing = cluster.begin(&window, stand(&ada));
    cluster.run_for(50 * MS);
    cluster.call_as_another(&window, event_op("trade", take(&ada), None, None)).unwrap();
    cluster.stop_intercepting();
    cluster.fail_over(&window);
    cluster.wait(placing).unwrap();
    assert!(!withdraw(&mut cluster, &window, &ada));
}

#[test]
fn an_offer_that_ends_during_a_long_turn_covers_no_trade() {
    let (mut cluster, window, ada) = fair();
    cluster.call(&window, with_offer("trade", take(&ada), &ada, 15)).unwrap();
    let late = cluster.call(&window, with_offer("trade_and_spin", take(&ada), &ada, 15));
    assert_eq!((code(late), cluster.count(&ada, "coins")), (Some(Code::Denied), 90));
}

#[test]
fn an_offer_that_wants_something_covers_no_trade_after_a_draw() {
    let (mut cluster, window, ada) = fair();
    let coins = Items::of([("coins", 10)]);
    let offer = Offer { lasts_ms: Some(60_000), ..Offer::new(coins.clone(), coins) };
    cluster.call(&window, event_op("stand", Json::Null, Some(&ada), Some(offer))).unwrap();
    let swap = json!({ "with": ada, "take": { "coins": 10 }, "give": { "coins": 10 } });
    assert_eq!(cluster.event(&window, "draw_and_trade", swap.clone()).unwrap_err().code, Code::Denied);
    cluster.event(&window, "trade", swap).unwrap();
}

#[test]
fn a_holder_that_has_seen_no_offer_sees_nothing_of_the_event_that_brings_one() {
    let (mut cluster, window, ada) = fair();
    let holder = cluster.begin_event(&window, "look_twice", json!(ada));
    cluster.run_for(20 * MS);
    cluster.call_as_another(&window, with_offer("sign", Json::Null, &ada, 60_000)).unwrap();
    assert_eq!(cluster.wait_for_result(holder), Ok(json!([false, false])));
}

#[test]
fn offers_outlast_a_split_and_not_a_restore_and_are_no_store() {
    let (mut cluster, window, ada) = fair();
    cluster.call(&window, stand(&ada)).unwrap();
    assert!(matches!(cluster.call(&window, Op::Stores), Ok(Reply::Stored { count: 0, .. })));
    assert!(!withdraw(&mut restored(&mut cluster), &window, &ada));
    let slots = |cluster: &Cluster| cluster.map().shards.len();
    let before = slots(&cluster);
    cluster.join_five();
    cluster.run_for(30 * SECOND);
    assert!(slots(&cluster) >= before + 4);
    cluster.event(&window, "trade", take(&ada)).unwrap();
}

#[test]
fn a_full_window_refuses_new_avatars_until_offers_end_and_those_free_their_memory() {
    let (mut cluster, window, _) = fair();
    let brief = |number| with_offer("stand", Json::Null, &format!("guest{number}"), 5_000);
    for request in Vec::from_iter((0..limits::OFFERS_PER_OBJECT).map(|number| cluster.begin(&window, brief(number)))) {
        cluster.wait(request).unwrap();
    }
    assert_eq!([5_000, 7].map(|number| code(cluster.call(&window, brief(number)))), [Some(Code::Limit), None]);
    cluster.run_for(5 * SECOND);
    cluster.call(&window, brief(5_000)).unwrap();
    // Each row that is freed raises the version.
    let version = cluster.get(&window).unwrap().version;
    cluster.run_for(140 * SECOND);
    assert!(cluster.get(&window).unwrap().version > version + 900);
}

/// Each window is nearest to one of the traders, so each gets one vote first, and then needs the others' only coins.
#[test]
fn trades_that_need_each_others_scarce_items_all_finish_promptly() {
    let (mut cluster, first, _) = fair();
    let windows = [first, window_on(&mut cluster, 2), window_on(&mut cluster, 3)];
    let traders = [1, 2, 3].map(|node| cluster.object_on(node, "trader", &[("coins", 10)]));
    cluster.network.slow(&[1, 2, 3], &[1, 2, 3], 3 * MS);
    let legs =
        json!(traders.each_ref().map(|it| json!({ "with": it, "take": { "coins": 10 }, "give": { "coins": 10 } })));
    for round in 0..20 {
        for (window, trader) in windows.iter().flat_map(|window| traders.iter().map(move |trader| (window, trader))) {
            cluster.call(window, stand(trader)).unwrap();
        }
        let began = cluster.now();
        for request in windows.each_ref().map(|window| cluster.begin_event(window, "trade", legs.clone())) {
            cluster.wait(request).unwrap();
        }
        // No trade has had to run out of patience.
        assert!(cluster.now() - began < 250 * MS, "round {round} took {} µs", cluster.now() - began);
    }
}

/// Coins keep leaving two banks and coming back, so neither ever has 99 that are free.
#[test]
fn a_trade_that_needs_two_busy_parties_is_not_starved_by_small_ones() {
    let (mut cluster, window, _) = fair();
    let banks = [2, 3].map(|node| cluster.object_on(node, "bank", &[("coins", 100)]));
    let small = cluster.object_on(4, "small", &[("coins", 1_000)]);
    let coins = |count| Items::of([("coins", count)]);
    for bank in &banks {
        let offer = Offer { lasts_ms: Some(60_000), ..Offer::new(coins(99), Items::NONE) };
        cluster.call(&window, event_op("stand", Json::Null, Some(bank), Some(offer))).unwrap();
    }
    cluster.network.slow(&[2, 3], &[1, 4, 5], 20 * MS);
    let legs = json!(banks.each_ref().map(|bank| json!({ "with": bank, "take": { "coins": 99 } })));
    let mut large = None;
    for tick in 0..300 {
        for bank in &banks {
            cluster.begin(&small, Op::Transfer(Transfer { to: bank.clone(), give: coins(1), take: coins(1) }.into()));
        }
        if tick == 20 {
            large = Some(cluster.begin_event(&window, "trade", legs.clone()));
        }
        cluster.run_for(10 * MS);
    }
    assert_eq!(code(cluster.wait(large.unwrap())), None);
}

#[test]
fn an_offer_does_not_bind_a_later_avatar_of_the_same_name() {
    let longest = limits::OFFER_LASTS_MS;
    for (age_s, wait_s, fails_over) in [(0, 0, false), (0, 0, true), (300, 590, false)] {
        let (mut cluster, window, ada) = fair();
        cluster.run_for(age_s * SECOND);
        let cy = cluster.object_on(2, "cy", &[]);
        for avatar in [&cy, &ada] {
            cluster.call(&window, with_offer("stand", Json::Null, avatar, longest)).unwrap();
        }
        cluster.call(&cy, Op::Delete).unwrap();
        cluster.create(&cy, None, json!({}), &[("coins", 50)]).unwrap();
        if fails_over {
            cluster.fail_over(&cy);
        }
        cluster.run_for(wait_s * SECOND);
        assert_eq!(cluster.event(&window, "trade", take(&cy)).unwrap_err().code, Code::Denied);
        cluster.event(&window, "trade", take(&ada)).unwrap();

        // This one is too short to be the earlier avatar's.
        cluster.run_for(5 * SECOND);
        cluster.call(&window, with_offer("trade", take(&cy), &cy, 2_000)).unwrap();
        let Ok(Reply::Stay(Some(stay))) = cluster.call(&cy, Op::Place(Box::new(Placing::to("fair")))) else { panic!() };
        let in_stay = Call::new(window, with_offer("trade", take(&cy), &cy, longest)).stay(Some(stay.number));
        let request = cluster.submit(0, in_stay);
        cluster.wait(request).unwrap();
        assert_eq!(cluster.count(&cy, "coins"), 30);
    }
}

/// Sleepers that wake come before all of a creator's new work, and sends to oneself fill the queue.
#[test]
fn a_withdrawal_waits_behind_no_work_of_its_shop() {
    for flood in ["wake", "churn"] {
        let (mut cluster, window, ada) = fair();
        cluster.call(&window, stand(&ada)).unwrap();
        cluster.event(&window, "flood", json!(flood)).unwrap();
        cluster.run_for(2 * SECOND);
        let withdrawal = cluster.submit(0, Call::new(&*window, Op::Withdraw { avatar: ada }).timeout_ms(200));
        assert_eq!(cluster.wait(withdrawal), Ok(Reply::Count(1)), "{flood}");
    }
}

#[test]
fn a_withdrawal_passes_its_avatars_events_that_its_shop_keeps_waiting() {
    let (mut cluster, window, ada) = fair();
    cluster.call(&window, stand(&ada)).unwrap();
    cluster.network.slow(&[1], &[2], 400 * MS);
    for _ in 0..3 {
        cluster.submit(0, Call::new(&*window, event_op("dawdle", json!(ada), Some(&ada), None)).timeout_ms(20_000));
        cluster.run_for(20 * MS);
    }
    let withdrawal = cluster.submit(0, Call::new(&*window, Op::Withdraw { avatar: ada }).timeout_ms(200));
    assert_eq!(cluster.wait(withdrawal), Ok(Reply::Count(1)));
}

#[test]
fn a_withdrawal_that_passes_its_shops_queue_does_not_pass_its_offer() {
    for is_of_gateway in [false, true] {
        let (mut cluster, window, ada) = fair();
        for _ in 0..5 {
            cluster.begin_event(&window, "spin", Json::Null);
        }
        let [offer, withdrawal] = [stand(&ada), Op::Withdraw { avatar: ada.clone() }].map(|op| {
            let mut call = Call::new(&*window, op);
            call.extra.get_or_insert_default().acting_for = is_of_gateway.then(Principal::operator);
            cluster.submit(0, call)
        });
        cluster.wait(offer).unwrap();
        assert_eq!(cluster.wait(withdrawal), Ok(Reply::Count(1)), "gateway: {is_of_gateway}");
        assert_eq!(cluster.event(&window, "look", json!(ada)), Ok(Json::Null));
    }
}
