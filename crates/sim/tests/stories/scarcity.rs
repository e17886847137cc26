//! Trades that wait for one object are served in time, or refused.

use crate::strangers::code;
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Transfer};
use lanternfall_model::{Code, Items, MS, Micros, SECOND};
use lanternfall_sim::cluster::Fate;
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{PeerMessage, Vote};
use std::{cell::Cell, rc::Rc};

fn coins(count: u64) -> Items {
    Items::of([("coins", count)])
}

/// Coins keep leaving a bank and coming back, so it always has enough for the large trade, and never enough that are free.
#[test]
fn a_large_trade_is_not_starved_by_small_ones() {
    for is_asked_of_the_bank in [true, false] {
        let mut cluster = world_of(Setup::new(5, 1));
        let bank = cluster.object_on(1, "bank", &[("coins", 100)]);
        let (small, large) = (cluster.object_on(2, "small", &[("coins", 100)]), cluster.object_on(3, "large", &[]));
        cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
        let mut sent = None;
        for tick in 0..300 {
            cluster.begin(&bank, Op::Transfer(Transfer { to: small.clone(), give: coins(1), take: coins(1) }.into()));
            let (from, transfer) = match is_asked_of_the_bank {
                true => (&bank, Transfer { to: large.clone(), give: coins(99), take: Items::NONE }),
                false => (&large, Transfer { to: bank.clone(), give: Items::NONE, take: coins(99) }),
            };
            sent = sent.or_else(|| (tick == 20).then(|| cluster.begin(from, Op::Transfer(transfer.into()))));
            cluster.run_for(10 * MS);
        }
        assert_eq!(code(cluster.wait(sent.unwrap())), None, "{is_asked_of_the_bank}");
        assert_eq!(cluster.count(&large, "coins"), 99);
    }
}

#[test]
fn one_object_in_too_many_trades_refuses_the_excess() {
    let capacities = Capacities { holds_per_object: 256, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let buyer = cluster.object_on(1, "buyer", &[("coins", 1_000_000)]);
    let stalls = [2, 3, 4].map(|node| cluster.object_on(node, "stall", &[]));
    cluster.network.slow(&[1], &[2, 3, 4, 5], 50 * MS);
    cluster.run_for(SECOND);
    let mut sent = Vec::new();
    for _ in 0..700 {
        for stall in &stalls {
            let transfer = Op::Transfer(Transfer { to: buyer.clone(), give: Items::NONE, take: coins(1) }.into());
            sent.extend([(); 4].map(|()| cluster.begin(stall, transfer.clone())));
        }
        cluster.run_for(2 * MS);
    }
    let codes: Vec<_> = sent.into_iter().map(|request| code(cluster.wait(request))).collect();
    let count = |wanted| codes.iter().filter(|code| **code == wanted).count();
    let (served, shed) = (count(None), count(Some(Code::Overloaded)));
    assert!(served > 1_500 && served + shed == codes.len(), "{served} were served and {shed} shed, of {}", codes.len());
    assert_eq!(cluster.count(&buyer, "coins"), 1_000_000 - served as u64);
}

/// Three stalls each take a coin from one buyer so many times in every 10 ms, over a round trip of 100 ms.
fn flood(cluster: &mut Cluster, each: usize, span: Micros) -> Vec<Option<Code>> {
    let buyer = cluster.object_on(1, "buyer", &[("coins", 1_000_000)]);
    let stalls = [2, 3, 4].map(|node| cluster.object_on(node, "stall", &[]));
    cluster.network.slow(&[1], &[2, 3, 4, 5], 50 * MS);
    cluster.run_for(SECOND);
    let transfer = Op::Transfer(Transfer { to: buyer.clone(), give: Items::NONE, take: coins(1) }.into());
    let mut sent = Vec::new();
    for _ in 0..span / (10 * MS) {
        sent.extend(stalls.iter().cycle().take(3 * each).map(|stall| cluster.begin(stall, transfer.clone())));
        cluster.run_for(10 * MS);
    }
    let codes = Vec::from_iter(sent.into_iter().map(|request| code(cluster.wait(request))));
    let served = codes.iter().filter(|code| code.is_none()).count();
    assert_eq!(cluster.count(&buyer, "coins"), 1_000_000 - served as u64);
    codes
}

fn world_of_few_holds() -> Cluster {
    world_of(Setup { capacities: Capacities { holds_per_object: 256, ..Capacities::default() }, ..Setup::new(5, 1) })
}

#[test]
fn no_trade_waits_out_its_time_in_a_lasting_flood() {
    for each in [5, 6, 8] {
        let codes = flood(&mut world_of_few_holds(), each, 6 * SECOND);
        let count = |wanted| codes.iter().filter(|code| **code == wanted).count();
        let (served, shed) = (count(None), count(Some(Code::Overloaded)));
        assert!(served > 5_000 && served + shed == codes.len(), "{served} served, {shed} shed, of {}", codes.len());
    }
}

/// What reaches the buyer's node is work that nothing admits, and that all its other objects wait for.
#[test]
fn most_of_a_flood_is_refused_before_it_reaches_the_buyers_node() {
    let (mut cluster, prepares) = (world_of_few_holds(), Rc::new(Cell::new(0)));
    let seen = prepares.clone();
    cluster.steer(move |message| {
        seen.set(seen.get() + usize::from(matches!(message, PeerMessage::Prepare(_))));
        Fate::Pass
    });
    let sent = flood(&mut cluster, 40, 2 * SECOND).len();
    assert!(prepares.get() < sent * 2 / 3, "{} prepares for {sent} trades", prepares.get());
}

/// How long a payment takes just after another has given up waiting for the same coins.
fn time_to_pay_after_one_has_given_up(is_the_banks_own: bool) -> Micros {
    let mut cluster = world_of(Setup::new(5, 1));
    let (bank, ada) = (cluster.object_on(1, "bank", &[("coins", 10)]), cluster.object_on(2, "ada", &[]));
    let pay = |take| Op::Transfer(Transfer { to: ada.clone(), give: coins(6), take }.into());
    cluster.hold(|message| matches!(message, PeerMessage::Vote { vote: Vote::No(_), .. }));
    let doomed = cluster.begin(&bank, pay(Items::of([("gems", 1)])));
    cluster.run_for(10 * MS);
    let hasty = match is_the_banks_own {
        true => Call::new(&*bank, pay(Items::NONE)),
        false => {
            Call::new(&*ada, Op::Transfer(Transfer { to: bank.clone(), give: Items::NONE, take: coins(6) }.into()))
        }
    };
    let hasty = cluster.submit(0, hasty.timeout_ms(40));
    assert!(cluster.wait(hasty).is_err());
    cluster.run_for(10 * MS);
    cluster.stop_intercepting();
    cluster.release_held();
    assert_eq!(code(cluster.wait(doomed)), Some(Code::Insufficient));
    let began = cluster.now();
    cluster.call(&bank, pay(Items::NONE)).unwrap();
    cluster.now() - began
}

#[test]
fn a_trade_that_has_given_up_keeps_no_one_back() {
    let [own, anothers] = [true, false].map(time_to_pay_after_one_has_given_up);
    assert!(own < 50 * MS && anothers < 50 * MS, "{own} and {anothers} µs");
}

/// Traders each swap 99 of a bank's 100 coins for their own, all at once. Newer swaps of one coin may keep coming.
/// Gives how many of the large ones were not served.
fn unserved_in_a_crowd(traders: usize, has_small_ones: bool) -> usize {
    let mut cluster = world_of(Setup::new(5, 1));
    let bank = cluster.object_on(1, "bank", &[("coins", 100)]);
    let small = cluster.object_on(2, "small", &[("coins", 1_000)]);
    let traders = Vec::from_iter((0..traders).map(|n| cluster.object_on(3, &format!("large{n}"), &[("coins", 99)])));
    cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
    cluster.run_for(SECOND);
    let swap = |count| Op::Transfer(Transfer { to: bank.clone(), give: coins(count), take: coins(count) }.into());
    let large_ones = Vec::from_iter(traders.iter().map(|trader| cluster.begin(trader, swap(99))));
    let mut small_ones = Vec::new();
    for _ in 0..200 {
        cluster.run_for(10 * MS);
        small_ones.extend(has_small_ones.then(|| cluster.begin(&small, swap(1))));
    }
    let [large, small] =
        [large_ones, small_ones].map(|all| Vec::from_iter(all.into_iter().filter_map(|it| code(cluster.wait(it)))));
    assert!(large.iter().chain(&small).all(|code| *code == Code::Refused), "{large:?} and {small:?}");
    assert_eq!(cluster.count(&bank, "coins"), 100);
    large.len()
}

#[test]
fn newer_trades_do_not_starve_those_behind_the_oldest() {
    let unserved =
        |has_small_ones| [12, 13, 14, 15, 16, 17].map(|traders| unserved_in_a_crowd(traders, has_small_ones));
    assert_eq!(unserved(false), [0; 6], "the large ones alone are too many");
    assert_eq!(unserved(true), [0; 6], "they were passed until their time ran out");
}
