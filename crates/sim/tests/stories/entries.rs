//! Whatever a shard logs or sends is weighed by its encoding, and has a bound.

use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, MS, Name, Packed, SECOND, format_name, wire};
use lanternfall_sim::cluster::{Address, Fate};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::{cell::Cell, rc::Rc};

/// With a reader on node 1, and a shelf on node 2.
fn library(capacities: Capacities) -> (Cluster, Name, Name) {
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 1 << 30, ..Setup::new(5, 1) });
    cluster.deploy("library", include_str!("entries.luau")).unwrap();
    let (reader, shelf) = (cluster.id_on(1, "reader"), cluster.id_on(2, "shelf"));
    [&reader, &shelf].iter().for_each(|id| drop(cluster.create(id, Some("library"), json!({}), &[]).unwrap()));
    (cluster, reader, shelf)
}

/// The largest entry that is sent from now on.
fn largest_entry(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let largest = Rc::new(Cell::new(0));
    let seen = largest.clone();
    cluster.observe(move |packet| {
        if let Some(PeerMessage::Log(message)) = packet.peer_message() {
            seen.set(seen.get().max(message.largest_entry_bytes()));
        }
    });
    largest
}

#[test]
fn repeats_of_a_key_do_not_share_one_entry() {
    let (mut cluster, reader, shelf) = library(Capacities::default());
    let largest = largest_entry(&mut cluster);
    // First they wait for the one that runs, and then they find its outcome.
    for _ in 0..2 {
        let read = cluster.event(&reader, "read", json!({ "id": shelf, "count": 140, "key": "k" }));
        assert_eq!(read.map_err(|error| error.code), Err(Code::Limit), "a handler may be answered only so much");
        cluster.run_for(SECOND);
    }
    assert!(largest.get() < 1 << 20, "an entry had {} bytes", largest.get());
}

#[test]
fn a_turn_does_not_log_the_answers_that_its_handler_has_yet_to_take() {
    let (mut cluster, reader, shelf) = library(Capacities::default());
    let largest = largest_entry(&mut cluster);
    let read = cluster.event(&reader, "read", json!({ "id": shelf, "count": 15, "wait_ms": 100 }));
    assert_eq!(read, Ok(json!(15)));
    drop(cluster.event(&reader, "read", json!({ "id": shelf, "count": 100, "wait_ms": 100 })));
    assert!(largest.get() < 1 << 20, "an entry had {} bytes", largest.get());
}

#[test]
fn a_write_does_not_log_all_of_its_clients_unheard_results_at_once() {
    let (mut cluster, _, shelf) = library(Capacities::default());
    cluster.intercept(|packet| if matches!(packet.to, Address::Client(_)) { Fate::Hold } else { Fate::Pass });
    let largest = largest_entry(&mut cluster);
    let pages = Vec::from_iter((0..100).map(|_| cluster.begin_event(&shelf, "page", json!(null))));
    let write =
        cluster.begin(&shelf, Op::Write(Write { set: Packed::from_json(&json!({ "n": 1 })), ..Write::default() }));
    cluster.run_for(SECOND / 10);
    cluster.let_go();
    pages.into_iter().chain([write]).for_each(|request| drop(cluster.wait(request).unwrap()));
    assert!(largest.get() < 3 << 20, "an entry had {} bytes", largest.get());
}

#[test]
fn a_handlers_open_reads_have_a_bound() {
    let (mut cluster, reader, shelf) = library(Capacities::default());
    cluster.hold(|message| matches!(message, PeerMessage::Fetch(_)));
    let survey = cluster.event(&reader, "survey", json!(format_name!("{shelf}:{}", "x".repeat(110)))).unwrap_err();
    assert!(survey.message.contains("the calls that a handler waits for"), "{survey}");
}

#[test]
fn offers_count_towards_a_turn_the_outbox_and_its_window() {
    let (mut cluster, _, shelf) =
        library(Capacities { queued_message_bytes: 8 << 20, letter_window: 512, ..Capacities::default() });
    // An offer claims its object's items, so each handler has an object of its own in the one shard.
    let readers: [Name; 20] = std::array::from_fn(|n| cluster.id_on(1, &format!("reader{n}-")));
    readers.iter().for_each(|id| drop(cluster.create(id, Some("library"), json!({}), &[]).unwrap()));
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    cluster.steer(move |message| {
        let PeerMessage::Letters(letters) = message else { return Fate::Pass };
        counted.set(counted.get() + if letters.round == 0 { wire::size(letters) } else { 0 });
        Fate::Drop
    });
    let offer_twenty = |reader: Name| {
        cluster.begin_event(&reader, "offer", json!({ "id": shelf, "count": 20 }));
        cluster.run_for(10 * MS);
        cluster.host(1).status().unwrap().gauges.queued_messages
    };
    let queued = readers.map(offer_twenty);
    assert!((10..15).contains(&queued[0]), "a turn made {} offers of 77 KB", queued[0]);
    assert!((100..125).contains(&queued[19]), "the outbox took {} offers of 77 KB", queued[19]);
    assert!(sent.get() < 2 << 20, "{} bytes were on their way at once", sent.get());
}
