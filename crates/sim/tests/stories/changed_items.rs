//! A large inventory is sent and logged once, and after that only its changes are.

use crate::world::{World, world_of};
use lanternfall_client::session::Event;
use lanternfall_model::protocol::{Op, Supply, ToClient};
use lanternfall_model::{Items, MS, Name, Principal, SECOND};
use lanternfall_sim::cluster::{Address, ClientIndex, Fate};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{Feed, PeerMessage};
use serde_json::{Value as Json, json};
use std::{cell::Cell, rc::Rc};

/// An avatar with 5,000 kinds, of which another node has a replica and a client has a follow.
struct Hoard {
    cluster: Cluster,
    ada: Name,
    reader: Name,
    follower: ClientIndex,
}

impl Hoard {
    fn new() -> Hoard {
        let mut cluster = world_of(Setup { snapshot_after_bytes: 1 << 30, ..Setup::new(5, 1) });
        cluster.deploy("forge", include_str!("forge.luau")).unwrap();
        let kinds = Vec::from_iter((0..5_000).map(|kind| format!("a-kind-of-item-number-{kind}")));
        let ada = cluster.object_on(1, "ada", &Vec::from_iter(kinds.iter().map(|kind| (kind.as_str(), 1))));
        let (reader, follower) = (cluster.id_on(5, "reader"), cluster.add_client(Principal::operator(), false));
        cluster.create(&reader, Some("forge"), json!({}), &[]).unwrap();
        cluster.follow(follower, &ada);
        let mut hoard = Hoard { cluster, ada, reader, follower };
        for _ in 0..5 {
            hoard.count_gems(json!({}));
            hoard.cluster.run_for(100 * MS);
        }
        hoard
    }

    fn supply(&mut self, minted: u64, burned: u64) {
        let (mint, burn) = (Items::of([("gem", minted)]), Items::of([("gem", burned)]));
        self.cluster.call(&self.ada, Op::Supply(Box::new(Supply { mint, burn, ..Supply::default() }))).unwrap();
    }

    fn count_gems(&mut self, opts: Json) -> Json {
        self.cluster.event(&self.reader, "run", json!([["count", self.ada, "gem", opts]])).unwrap()[0].take()
    }

    fn assert_follower_is_current(&mut self) {
        let now = self.cluster.get(&self.ada).unwrap();
        let last = self.cluster.followed(self.follower).last();
        assert!(matches!(last, Some((_, Event::View { object: Some(view), .. })) if **view == now));
    }
}

#[test]
fn a_step_or_a_mint_sends_and_logs_only_what_has_changed() {
    let (mut hoard, largest) = (Hoard::new(), Rc::new(Cell::new(0)));
    let noted = largest.clone();
    hoard.cluster.observe(move |packet| noted.set(noted.get().max(packet.frame.len())));
    for step in 1..5 {
        hoard.cluster.set_n(&hoard.ada, step);
        hoard.cluster.run_for(100 * MS);
        hoard.supply(1, 0);
        hoard.cluster.run_for(100 * MS);
        assert_eq!(hoard.count_gems(json!({})), step);
    }
    assert!(largest.get() < 2_000, "{}", largest.get());
    hoard.assert_follower_is_current();
}

#[test]
fn an_item_that_only_a_fetch_has_shown_goes_with_the_next_update() {
    let mut hoard = Hoard::new();
    for _ in 0..5 {
        hoard.supply(1, 0);
        assert_eq!(hoard.count_gems(json!({ "fresh": true })), 1);
        hoard.supply(0, 1);
        hoard.cluster.run_for(100 * MS);
        assert_eq!(hoard.count_gems(json!({})), 0);
    }
}

#[test]
fn those_who_have_missed_a_change_ask_for_the_whole_again() {
    let mut hoard = Hoard::new();
    let follower = Address::Client(hoard.follower);
    hoard.cluster.intercept(move |packet| {
        let is_view =
            packet.to == follower && packet.messages().iter().any(|it| matches!(it, ToClient::Changes { .. }));
        let is_update = matches!(packet.peer_message(), Some(PeerMessage::Feed(Feed::Changes { .. })));
        if is_view || is_update { Fate::Hold } else { Fate::Pass }
    });
    hoard.supply(1, 0);
    hoard.cluster.run_for(100 * MS);
    assert_eq!(hoard.cluster.take_held().len(), 2);
    hoard.cluster.stop_intercepting();
    hoard.cluster.set_n(&hoard.ada, 1);
    hoard.cluster.run_for(SECOND);
    assert_eq!(hoard.count_gems(json!({})), 1);
    hoard.assert_follower_is_current();
}
