//! A restored world continues the old one, which has gone on after its backup, and whose clients remember that.

use crate::interrupted::{DESK, OFFICE, failures, place, world};
use crate::restore::{back_up, restore, restored};
use crate::world::World;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::backup::{PAGE_BYTES, Page, Row};
use lanternfall_model::messages::{KeyedPage, feed_id};
use lanternfall_model::protocol::{Create, Op, Reply, Transfer};
use lanternfall_model::space::{Sensor, Sphere};
use lanternfall_model::{Code, Error, Items, MS, Name, OPERATOR, Packed, Principal, Role, SECOND, format_name, wire};
use lanternfall_sim::cluster::{Cluster, Setup, file_of};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

fn random() -> Rng {
    Rng::with_seed(1)
}

/// Versions, stays and numbers of failures.
fn new_numbers(cluster: &mut Cluster) -> Vec<(&'static str, u64)> {
    let mut numbers = Vec::new();
    for n in 1..100 {
        cluster.set_n(OFFICE, n);
        cluster.event(DESK, "tell", json!("no:one")).unwrap();
        numbers.extend([("version", cluster.get(OFFICE).unwrap().version), ("stay", place(cluster, "north"))]);
    }
    numbers.extend(failures(cluster, DESK).failed.iter().map(|failure| ("failure", failure.number)));
    numbers
}

#[test]
fn no_restore_of_a_backup_gives_out_a_number_again_even_with_clocks_that_are_decades_behind() {
    let mut old = restored(&mut world());
    let pages = back_up(&mut old, &mut random());
    let mut given = BTreeSet::from_iter(new_numbers(&mut old));
    for skew_ms in [60_000, 120_000, -1_500_000_000_000, -1_500_000_060_000] {
        let mut new = Cluster::ready(Setup::new(5, 1));
        (1..=5).for_each(|machine| new.machine_mut(machine).clock.set_wall_skew_ms(skew_ms));
        new.restore(&pages, &mut random()).unwrap();
        for number in new_numbers(&mut new) {
            assert!(given.insert(number), "{number:?} was given twice");
        }
    }
}

#[test]
fn a_creator_sees_its_objects_transfers_after_restores_and_none_of_an_earlier_object() {
    let mut cluster = world();
    for coins in [1, 2] {
        _ = cluster.call("town:box", Op::Delete);
        let create = Create { creator: Some("cy".into()), items: Items::of([("coins", coins)]), ..Create::default() };
        cluster.call("town:box", Op::Create(Box::new(create))).unwrap();
        let transfer = Transfer { to: "ada".into(), give: Items::of([("coins", coins)]), take: Items::NONE };
        cluster.call("town:box", Op::Transfer(Box::new(transfer))).unwrap();
    }
    for _ in 0..2 {
        cluster = restored(&mut cluster);
        let cy = cluster.add_client(Principal::new(Role::Creator, "cy".into()), false);
        let asked = cluster.submit(cy, Call::new("town:box", Op::Transfers { limit: 9, supply: false }));
        let Ok(Reply::Transfers(rows)) = cluster.wait(asked) else { panic!("no history") };
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.gave.count(b"coins"))), [2]);
    }
}

fn feed_keys(cluster: &mut Cluster) -> Result<Vec<Name>, Error> {
    let reply = cluster.call(&feed_id(OPERATOR), KeyedPage::request(None, 100))?;
    Ok(KeyedPage::of(reply).unwrap().entries.into_iter().map(|entry| entry.key).collect())
}

/// A desk whose letters to `id` cross the network.
fn desk_away_from(cluster: &mut Cluster, id: &str) -> Name {
    let desk = cluster.id_on(cluster.owner_of(id).unwrap() % 5 + 1, "desk");
    cluster.create(&desk, Some("desk"), json!({}), &[]).unwrap();
    desk
}

#[test]
fn equal_emits_on_their_way_to_the_feed_have_keys_that_differ_and_are_the_same_in_both_worlds() {
    let old = &mut world();
    let desk = desk_away_from(old, &feed_id(OPERATOR));
    old.event(&desk, "sell_twice", Json::Null).unwrap();
    old.run_for(SECOND);
    old.hold(|message| matches!(message, PeerMessage::Letters(_)));
    old.event(&desk, "sell_twice", Json::Null).unwrap();
    let file = file_of(&back_up(old, &mut random()));
    old.let_go();

    let new = &mut Cluster::ready(Setup::new(5, 1));
    new.restore_file(&file, &mut random(), |new| assert_eq!(feed_keys(new).unwrap_err().code, Code::Refused)).unwrap();
    new.run_for(SECOND);
    let keys = feed_keys(old).unwrap();
    assert_eq!(BTreeSet::from_iter(&keys).len(), 4);
    assert_eq!(feed_keys(new), Ok(keys));
}

#[test]
fn a_send_whose_refusal_was_on_its_way_does_not_run_after_a_later_one() {
    let old = &mut world();
    let desk = desk_away_from(old, "far:desk");
    old.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    old.event(&desk, "tell", json!("far:desk")).unwrap();
    old.run_for(100 * MS);
    old.create("far:desk", Some("desk"), json!({ "n": 0 }), &[]).unwrap();
    old.event(&desk, "tell", json!("far:desk")).unwrap();
    old.run_for(100 * MS);
    let new = &mut restored(old);
    for cluster in [old, new] {
        cluster.let_go();
        let codes = failures(cluster, &desk).failed.into_iter().map(|it| it.error.unwrap().code);
        assert_eq!((cluster.field("far:desk", "n"), Vec::from_iter(codes)), (json!(1), vec![Code::NotFound]));
    }
}

/// The pages of a world that has been given the rows which `make` derives from an ordinary one.
fn pages_with(make: impl FnOnce(Row) -> Vec<Row>) -> Vec<Page> {
    let mut pages = back_up(&mut world(), &mut random());
    let row = pages.iter().flat_map(|page| &page.rows).next().unwrap().clone();
    pages[0].rows.extend(make(row));
    back_up(&mut restore(&pages, &mut random()), &mut random())
}

#[test]
fn sensors_count_towards_the_size_of_a_page() {
    let pages = pages_with(|mut row| {
        let inside = (0..2_000).map(|number| format_name!("avatar-{number:04}")).collect();
        let sphere = Sphere { center: Default::default(), radius: 9.0 };
        row.object.sensors.push(Sensor { name: "poke".into(), sphere, inside, reported_frame: None });
        (0..100).map(|number| Row { id: format_name!("plaza:eye{number}"), ..row.clone() }).collect()
    });
    let sizes = Vec::from_iter(pages.iter().map(wire::size));
    assert!(
        sizes.iter().sum::<usize>() > 8 * PAGE_BYTES && sizes.iter().all(|size| *size < 2 * PAGE_BYTES),
        "{sizes:?}"
    );
}

#[test]
fn an_inventory_that_is_far_past_its_limit_comes_back() {
    let runes = Packed::map([("runes", Packed::text(&"x".repeat(20_000)))]);
    let swords = (0..300).map(|serial| Items::unique(&format!("cy/sword#{serial:020}"), runes.clone()));
    let items = swords.fold(Items::NONE, |all, sword| all.plus(&sword));
    let pages = pages_with(|mut row| {
        (row.id, row.object.items) = ("town:bank".into(), items.clone());
        vec![row]
    });
    assert!(pages.iter().flat_map(|page| &page.rows).any(|row| row.object.items == items));
}
