//! A restored world continues the old one, which has gone on after its backup, and whose clients remember that.

use crate::backup::ask;
use crate::interrupted::{DESK, OFFICE, failures, place, world};
use crate::restore::{back_up, restore, restored};
use crate::world::World;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::backup::{
    Backup, FREEZE_MS, Lists, NUMBER_END, PAGE_BYTES, Page, Row, Timer, address_of, shard_addresses,
};
use lanternfall_model::messages::{KeyedPage, feed_id, region_of_roster, roster_id};
use lanternfall_model::protocol::{Admin, Create, Op, Reply, Transfer};
use lanternfall_model::space::{Sensor, Sphere};
use lanternfall_model::{
    Code, Error, Items, MAP_OBJECT, MS, Name, OPERATOR, Packed, Principal, Role, SECOND, Value, format_name, slot_of,
    unnamed_timer, wire,
};
use lanternfall_sim::cluster::{Cluster, Setup, file_of};
use lanternfall_sim::rolling::{NEWER, OLDER};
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

#[test]
fn a_roster_that_is_emptied_during_a_restore_is_removed() {
    let old = &mut world();
    let node = old.owner_of("ada").unwrap() % 5 + 1;
    let [first, second] = ["north", "south"].map(|prefix| old.id_on(node, prefix));
    place(old, &first);
    old.run_for(100 * MS);
    old.hold(|message| matches!(message, PeerMessage::Letters(_)));
    place(old, &second);
    let new = &mut Cluster::ready(Setup::new(5, 1));
    new.restore_file(&file_of(&back_up(old, &mut random())), &mut random(), |new| new.run_for(100 * MS)).unwrap();
    let ids = back_up(new, &mut random()).into_iter().flat_map(|page| page.rows).map(|row| row.id);
    assert_eq!(Vec::from_iter(ids.filter(|id| region_of_roster(id).is_some())), [roster_id(&second)]);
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

fn world_with(script: &str, ids: &[&str]) -> Cluster {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    cluster.deploy("plain", script).unwrap();
    for id in ids {
        cluster.create(id, Some("plain"), json!({ "trail": "" }), &[]).unwrap();
    }
    cluster
}

#[test]
fn what_a_suspended_handler_goes_on_to_emit_has_one_key_in_both_worlds_if_it_is_the_same() {
    let script = "return { sell = function(self)
        self.state.sold = (self.state.sold or 0) + 1
        world.sleep(2000)
        for _, data in { 'loaf', 'loaf', self.state.trail } do world.emit('sale', data, { keep = true }) end
    end, mark = function(self) self.state.trail = 'marked' end }";
    let old = &mut world_with(script, &[DESK]);
    (0..2).for_each(|_| _ = old.begin_event(DESK, "sell", Json::Null));
    old.run_for(100 * MS);
    let new = &mut restored(&mut restored(old));
    new.event(DESK, "mark", Json::Null).unwrap();
    let [old, new] = [old, new].map(|cluster| {
        cluster.run_for(3 * SECOND);
        BTreeSet::from_iter(feed_keys(cluster).unwrap())
    });
    assert_eq!((old.len(), new.len(), old.intersection(&new).count()), (6, 6, 4));
}

#[test]
fn what_a_timer_of_the_backup_emits_has_one_key_in_both_worlds() {
    let script = "return {
        sell = function() world.after(2000, '_post') end,
        _post = function() world.emit('sale', 'loaf', { keep = true }) end,
    }";
    let old = &mut world_with(script, &[DESK]);
    old.event(DESK, "sell", Json::Null).unwrap();
    let [new, old] = [&mut restored(old), old].map(|cluster| {
        cluster.run_for(3 * SECOND);
        feed_keys(cluster).unwrap()
    });
    assert_eq!((old.len(), new.len()), (1, 1));
    assert_eq!(old, new, "one sale has two keys");
}

#[test]
fn replies_with_large_and_small_results_keep_their_order() {
    let script = "return {
        ask = function(_, event) for n = 1, 8 do world.send(event.args, 'slow', n, { reply = '_got' }) end end,
        slow = function(self, event)
            self.state.is_busy = true
            world.sleep(3000)
            return { event.args, string.rep('x', event.args % 2 * 20000) }
        end,
        _got = function(self, event) self.state.trail ..= event.args.result[1] end,
    }";
    let old = &mut world_with(script, &[DESK, OFFICE]);
    old.event(DESK, "ask", json!(OFFICE)).unwrap();
    old.run_for(100 * MS);
    for cluster in [&mut restored(old), old] {
        cluster.run_for(4 * SECOND);
        assert_eq!(cluster.field(DESK, "trail"), "12345678");
    }
}

#[test]
fn timers_that_tie_keep_their_order_though_they_fill_several_batches() {
    let script = "return {
        set = function() for n = 1, 9 do world.after(5000, '_ring', n, { id = 9 - n }) end end,
        _ring = function(self, event) self.state.trail ..= event.args end,
    }";
    let old = &mut world_with(script, &[DESK]);
    old.event(DESK, "set", Json::Null).unwrap();
    let pages = back_up(old, &mut random());
    for seed in 0..5 {
        let mut cluster = restore(&pages, &mut Rng::with_seed(seed));
        cluster.run_for(6 * SECOND);
        assert_eq!(cluster.field(DESK, "trail"), "123456789");
    }
}

#[test]
fn a_cut_lists_the_creators_that_were_suspended_at_its_moment() {
    let cluster = &mut world();
    let ban = |cluster: &mut Cluster, creator: &str, is_banned| {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Ban { creator: creator.into(), is_banned }))).unwrap()
    };
    ban(cluster, "rook", true);
    let shard = address_of(slot_of(MAP_OBJECT), &shard_addresses(cluster.map()), cluster.map()).clone();
    for request in [Backup::Freeze { take: 1, ms: FREEZE_MS }, Backup::Capture { take: 1 }] {
        ask(cluster, &shard, request).unwrap();
    }
    ban(cluster, "rook", false);
    ban(cluster, "wren", true);
    let Ok(Reply::Result { result, .. }) = ask(cluster, &shard, Backup::Lists { take: 1, from: 0 }) else { panic!() };
    let Value::Text(bytes) = result.value() else { panic!("no lists") };
    assert_eq!(wire::decode::<Lists>(bytes).unwrap().suspended_creators, ["rook"]);
}

/// That command makes no claim, nor does any before an upgrade is finished.
#[test]
fn a_shard_takes_only_one_restore_from_the_last_releases_command() {
    for formats in [OLDER, NEWER] {
        let cluster = &mut Cluster::ready(Setup { formats, ..Setup::new(5, 1) });
        let (id, slots) = (Name::new("ada"), (slot_of("ada"), slot_of("ada")));
        let begin = Backup::BeginRestore { slots, clock_ms: NUMBER_END - 1, revision: 0 };
        let of_another = |cluster: &mut Cluster| {
            cluster.call_as_another(&id, Op::Backup(Box::new(begin.clone()))).map_err(|error| error.code)
        };
        for _ in 0..2 {
            ask(cluster, &id, begin.clone()).expect("a run may repeat its beginning");
            assert_eq!(of_another(cluster), Err(Code::Exists));
            cluster.fail_over(&id);
            assert_eq!(of_another(cluster), Err(Code::Exists));
        }
        ask(cluster, &id, Backup::FinishRestore { slots }).unwrap();
        assert_eq!(of_another(cluster), Err(Code::Exists));
        assert!(back_up(cluster, &mut random()).iter().all(|page| page.keys.is_empty()));
    }
}

#[test]
fn a_failure_that_the_last_release_has_yet_to_tell_is_listed_if_its_sender_goes() {
    let id = "town:well";
    let mut pages = back_up(&mut world_with("return { _hear = function() end }", &[id]), &mut random());
    let args = Packed::from_json(&json!({ "error": { "code": "denied", "message": "no" }, "context": 7 }));
    let reply = Timer { name: unnamed_timer("_hear", 3), in_ms: 50_000, every_ms: None, args, serial: None };
    let row = pages.iter_mut().flat_map(|page| &mut page.rows).find(|row| row.id == id).unwrap();
    row.plans.get_or_insert_default().timers.push(reply.clone());
    let cluster = &mut restore(&pages, &mut random());
    cluster.call(id, Op::Delete).unwrap();
    cluster.create(id, None, json!({}), &[]).unwrap();
    assert_eq!(Vec::from_iter(failures(cluster, id).failed.into_iter().map(|it| it.args)), [reply.args]);
}
