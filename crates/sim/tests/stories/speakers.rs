//! A game server speaks only for the avatars that it has, at any object. An offer binds only the avatar that made it.

use crate::restore::{back_up, restored};
use crate::strangers::code;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::presence::{Placing, Regions};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Items, MS, Name, Offer, Principal, Role, SECOND, format_name, region_of};
use lanternfall_sim::cluster::{ClientIndex, RequestId, create_op, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

/// Node 1 owns the bank, and node 2 the avatar. Both servers reach the bank's region.
struct Town {
    cluster: Cluster,
    bank: Name,
    ada: Name,
    north: ClientIndex,
    south: ClientIndex,
}

fn ten_coins(lasts_ms: Option<u32>) -> Option<Offer> {
    Some(Offer { lasts_ms, ..Offer::new(Items::of([("coins", 10)]), Items::NONE) })
}

impl Town {
    fn new(coins: u64) -> Town {
        let mut cluster = world();
        cluster.deploy("bank", include_str!("speakers.luau")).unwrap();
        let bank = format_name!("{}:bank", cluster.object_on(1, "market", &[]));
        cluster.create(&bank, Some("bank"), json!({ "trail": "" }), &[]).unwrap();
        let ada = cluster.object_on(2, "ada", &[("coins", coins)]);
        let [north, south] = ["north", "south"].map(|name| {
            let regions = Regions::of([name, region_of(&bank)]).unwrap();
            cluster.add_client(Principal { regions, ..Principal::new(Role::Game, name.into()) }, false)
        });
        Town { cluster, bank, ada, north, south }
    }

    fn place(&mut self, avatar: &str, region: &str) -> Option<u64> {
        let placed = self.cluster.call(avatar, Op::Place(Box::new(Placing::to(region))));
        let Ok(Reply::Stay(Some(stay))) = placed else { panic!("{placed:?}") };
        Some(stay.number)
    }

    fn place_ada(&mut self, region: &str) -> Option<u64> {
        self.place(&self.ada.clone(), region)
    }

    fn sign(&self, mark: &str, offer: Option<Offer>) -> Op {
        event_op("sign", json!(mark), Some(&self.ada), offer)
    }

    fn begin(&mut self, server: ClientIndex, op: Op, stay: Option<u64>) -> RequestId {
        self.cluster.submit(server, Call::new(self.bank.clone(), op).stay(stay).timeout_ms(20_000))
    }

    fn refusal(&mut self, server: ClientIndex, op: Op, stay: Option<u64>) -> Option<Code> {
        let request = self.begin(server, op, stay);
        code(self.cluster.wait(request))
    }

    fn trail(&mut self) -> String {
        self.cluster.field(&self.bank, "trail").as_str().unwrap().into()
    }

    fn collect(&mut self) -> Option<Code> {
        self.cluster.event(&self.bank, "collect", json!(self.ada)).err().map(|error| error.code)
    }

    /// From here on, the bank is this avatar's attachment.
    fn wear_bank(&mut self, wearer: &str) {
        self.bank = format_name!("{wearer}:worn.bank");
        self.cluster.create(&self.bank, Some("bank"), json!({ "trail": "" }), &[]).unwrap();
    }

    fn charge_in(&mut self, ms: u64) {
        self.cluster.begin(&self.bank, event_op("charge_later", json!(ms), Some(&self.ada), ten_coins(None)));
        self.cluster.run_for(50 * MS);
    }

    fn replace_ada(&mut self) {
        self.cluster.call(&self.ada, Op::Delete).unwrap();
        self.cluster.create(&self.ada, None, json!({}), &[("coins", 10)]).unwrap();
    }
}

#[test]
fn an_event_names_only_an_avatar_that_its_server_has() {
    let mut town = Town::new(0);
    assert_eq!(town.refusal(town.north, town.sign("a", None), None), Some(Code::Denied));
    let first = town.place_ada("north");
    assert_eq!([first, None].map(|stay| town.refusal(town.north, town.sign("b", None), stay)), [None; 2]);
    town.place_ada("south");
    assert_eq!([first, None].map(|stay| town.refusal(town.north, town.sign("c", None), stay)), [Some(Code::Denied); 2]);
    town.place_ada("north");
    assert_eq!(town.refusal(town.north, town.sign("d", None), first), Some(Code::Conflict));
    assert_eq!(town.trail(), "bb");
}

#[test]
fn an_avatars_events_keep_their_order_while_its_shard_fails_over_and_hold_up_no_others() {
    let mut town = Town::new(0);
    let bo = town.cluster.object_on(3, "bo", &[]);
    let (stay, _) = (town.place_ada("north"), town.place(&bo, "north"));
    town.cluster.crash(2, lanternfall_sim::cluster::Crash::Kill);
    for mark in 0..6 {
        town.begin(town.north, town.sign(&mark.to_string(), None), stay.filter(|_| mark % 2 == 0));
        town.cluster.run_for(mark * 5 * MS);
    }
    assert_eq!(town.refusal(town.north, event_op("sign", json!("b"), Some(&bo), None), None), None);
    assert_eq!(town.refusal(town.north, town.sign("6", None), None), None);
    assert_eq!(town.trail(), "b0123456");
}

#[test]
fn an_event_that_waits_for_a_lock_through_a_handover_changes_nothing() {
    for fails_over in [false, true] {
        let mut town = Town::new(0);
        town.place_ada("north");
        town.cluster.begin_event(&town.bank, "occupy", json!(5_000));
        let late = town.begin(town.north, event_op("sign_in_turn", json!("n"), Some(&town.ada), None), None);
        town.cluster.run_for(200 * MS);
        if fails_over {
            town.cluster.fail_over(&town.bank);
        }
        town.place_ada("south");
        assert_eq!((code(town.cluster.wait(late)), town.trail()), (Some(Code::Conflict), "".into()), "{fails_over}");
    }
}

#[test]
fn a_standing_offer_outlasts_another_servers_withdrawal_and_an_ended_stays_requests() {
    let mut town = Town::new(10);
    let [ended, _, present] = ["south", "north", "south"].map(|region| town.place_ada(region));
    let (bid, withdrawal) = (town.sign("", ten_coins(Some(60_000))), Op::Withdraw { avatar: town.ada.clone() });
    assert_eq!(town.refusal(town.south, bid.clone(), present), None);
    assert_eq!(town.refusal(town.north, withdrawal.clone(), None), Some(Code::Denied));
    assert_eq!(town.refusal(town.south, withdrawal, ended), Some(Code::Conflict));
    assert_eq!(town.refusal(town.south, bid, ended), Some(Code::Denied));
    assert_eq!(town.collect(), None);
}

#[test]
fn an_offer_at_an_attachment_can_be_withdrawn_wherever_its_wearer_has_gone() {
    for is_own in [true, false] {
        let mut town = Town::new(10);
        let bo = town.cluster.object_on(3, "bo", &[]);
        let (stay, _) = (town.place_ada("north"), town.place(&bo, "north"));
        town.wear_bank(&if is_own { town.ada.clone() } else { bo.clone() });
        assert_eq!(town.refusal(town.north, town.sign("", ten_coins(Some(60_000))), stay), None);
        town.place(&bo, "south");
        assert_eq!(town.refusal(town.north, Op::Withdraw { avatar: town.ada.clone() }, None), None);
        assert_eq!(town.collect(), Some(Code::Denied));
    }
}

#[test]
fn an_ended_stays_offer_does_not_reach_anothers_attachment() {
    let mut town = Town::new(10);
    let bo = town.cluster.object_on(3, "bo", &[]);
    town.wear_bank(&bo);
    town.place(&bo, "north");
    let stays = ["north", "north"].map(|region| town.place_ada(region));
    let refusals = stays.map(|stay| town.refusal(town.north, town.sign("a", ten_coins(None)), stay));
    assert_eq!((refusals, town.trail()), ([Some(Code::Denied), None], "a".into()));
}

#[test]
fn a_server_learns_where_only_its_own_avatars_are() {
    let mut town = Town::new(0);
    town.place_ada("south");
    let refusals = [town.north, town.south].map(|server| {
        let request = town.cluster.submit(server, Call::new(town.ada.clone(), Op::Stay));
        code(town.cluster.wait(request))
    });
    assert_eq!(refusals, [Some(Code::Denied), None]);
}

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

#[test]
fn an_offer_takes_nothing_from_a_later_avatar_of_the_same_name() {
    for (ms, fails_over) in [(4_000, false), (4_000, true), (1_300_000, false)] {
        let mut town = Town::new(0);
        town.charge_in(ms);
        town.replace_ada();
        if fails_over {
            town.cluster.fail_over(&town.bank);
        }
        town.cluster.run_for((ms + 500) * MS);
        assert_eq!(town.trail(), "denied", "{ms}, {fails_over}");
    }
}

#[test]
fn an_avatar_that_has_just_taken_a_freed_name_pays_for_its_own_offer() {
    for (ms, fails_over) in [(0, false), (4_000, true)] {
        let mut town = Town::new(0);
        town.replace_ada();
        town.charge_in(ms);
        if fails_over {
            town.cluster.fail_over(&town.bank);
        }
        town.cluster.run_for((ms + 500) * MS);
        assert_eq!(town.trail(), "paid", "{ms}");
    }
}

#[test]
fn a_restored_offer_still_binds_the_avatar_that_made_it() {
    for (is_replaced, expected) in [(true, "denied"), (false, "paid")] {
        let mut town = Town::new(if is_replaced { 0 } else { 10 });
        town.charge_in(20_000);
        if is_replaced {
            town.replace_ada();
        }
        let pages = back_up(&mut town.cluster, &mut fastrand::Rng::with_seed(1));
        town.cluster = Cluster::ready(Setup::new(4, 1));
        town.cluster.restore(&pages, &mut fastrand::Rng::with_seed(1)).unwrap();
        town.cluster.run_for(21 * SECOND);
        assert_eq!(town.trail(), expected);
    }
}

#[test]
fn a_sleeper_outlasts_its_avatars_stay_unless_it_has_named_that() {
    for (names_stay, region) in [(false, "north"), (false, "south"), (true, "north"), (true, "south")] {
        let mut town = Town::new(0);
        let stay = town.place_ada("north").filter(|_| names_stay);
        let sleeper = town.begin(town.north, event_op("sign_later", json!("n"), Some(&town.ada), None), stay);
        town.cluster.run_for(SECOND);
        if region == "north" {
            town.cluster.fail_over(&town.bank);
        }
        town.place_ada(region);
        let expected = if names_stay { (Some(Code::Conflict), "".into()) } else { (None, "n".into()) };
        assert_eq!((code(town.cluster.wait(sleeper)), town.trail()), expected, "{names_stay}, {region}");
    }
}

#[test]
fn a_failover_during_its_wait_for_a_lock_binds_no_sleeper_to_a_stay_that_it_has_not_named() {
    let mut town = Town::new(0);
    town.place_ada("north");
    town.cluster.begin_event(&town.bank, "occupy", json!(5_000));
    town.cluster.run_for(100 * MS);
    let (sleeper, began_ms) = (
        town.begin(town.north, event_op("sign_later_in_turn", json!("n"), Some(&town.ada), None), None),
        town.cluster.unix_ms(),
    );
    town.cluster.run_for(100 * MS);
    town.cluster.fail_over(&town.bank);
    town.cluster.run_for((began_ms + 6_500 - town.cluster.unix_ms()) * MS);
    town.place_ada("south");
    assert_eq!((code(town.cluster.wait(sleeper)), town.trail()), (None, "n".into()));
}

#[test]
fn an_offer_that_was_not_bound_at_a_backup_takes_nothing_from_a_later_avatar() {
    for (is_replaced, expected) in [(true, "denied"), (false, "paid")] {
        let mut town = Town::new(if is_replaced { 0 } else { 10 });
        town.cluster.hold(|message| matches!(message, lanternfall_world::PeerMessage::Sighting { .. }));
        town.charge_in(20_000);
        if is_replaced {
            town.replace_ada();
        }
        town.cluster = restored(&mut restored(&mut town.cluster));
        town.cluster.run_for(21 * SECOND);
        assert_eq!(town.trail(), expected);
    }
}
