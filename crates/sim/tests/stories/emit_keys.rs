//! What a backup holds goes on in the old world and in the restored one. Its kept emits have one key in both, and no others share one.

use crate::restore::{back_up, restore, restored};
use crate::rolling::{finish, roll};
use crate::world::World;
use fastrand::Rng;
use lanternfall_model::messages::{KeyedPage, feed_id};
use lanternfall_model::{Error, MS, Name, OPERATOR, SECOND};
use lanternfall_sim::cluster::{Cluster, Setup};
use lanternfall_sim::rolling::{NEWER, OLDER};
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::collections::BTreeSet;

const SHOP: &str = include_str!("emit_keys.luau");

/// The shop, whose letters to its partner cross the network.
fn shop_in(cluster: &mut Cluster, script: &str) -> Name {
    cluster.deploy("shop", script).unwrap();
    let [shop, far] = [1, 2].map(|node| cluster.id_on(node, "shop"));
    for id in [&shop, &far] {
        cluster.create(id, Some("shop"), json!({ "far": far }), &[]).unwrap();
    }
    shop
}

fn begin_twice(cluster: &mut Cluster, shop: &str, way: &str) {
    (0..2).for_each(|_| _ = cluster.begin_event(shop, "begin", json!(way)));
    cluster.run_for(100 * MS);
}

fn keys_after(cluster: &mut Cluster, seconds: u64) -> BTreeSet<Name> {
    cluster.let_go();
    cluster.run_for(seconds * SECOND);
    let page = KeyedPage::of(cluster.call(&feed_id(OPERATOR), KeyedPage::request(None, 100)).unwrap()).unwrap();
    let keys = BTreeSet::from_iter(page.entries.iter().map(|entry| entry.key.clone()));
    assert_eq!(keys.len(), page.entries.len(), "two emits of one world share a key");
    keys
}

#[test]
fn a_kept_emit_has_one_key_in_both_worlds_whatever_leads_to_it() {
    let ways = ["timer", "tick", "send", "call", "retry", "chain", "sleeper"].map(|way| (way, 4));
    let differing = ways.into_iter().chain([("reply", 12)]).filter(|&(way, emits)| {
        let old = &mut Cluster::ready(Setup::new(5, 1));
        let shop = shop_in(old, SHOP);
        old.hold(|message| matches!(message, PeerMessage::Letters(batch) if batch.from != batch.to));
        begin_twice(old, &shop, way);
        let new = &mut restored(&mut restored(old));
        let [old, new] = [old, new].map(|cluster| keys_after(cluster, 10));
        assert_eq!((old.len(), new.len()), (emits, emits), "{way}");
        old != new
    });
    assert_eq!(Vec::from_iter(differing), []);
}

#[test]
fn so_it_has_if_that_was_stored_before_the_upgrade_was_finished() {
    let differing = ["timer", "tick", "retry", "sleeper"].into_iter().filter(|way| {
        let old = &mut Cluster::ready(Setup { formats: OLDER, ..Setup::new(5, 1) });
        let shop = shop_in(old, &SHOP.replace("2000", "20000"));
        roll(old, NEWER);
        begin_twice(old, &shop, way);
        finish(old);
        let new = &mut restored(&mut restored(old));
        let [old, new] = [old, new].map(|cluster| keys_after(cluster, 100));
        assert_eq!((old.len(), new.len()), (4, 4), "{way}");
        old != new
    });
    assert_eq!(Vec::from_iter(differing), [""; 0]);
}

#[test]
fn so_it_has_if_the_backup_was_taken_before_the_upgrade_was_finished() {
    let (old, random) = (&mut Cluster::ready(Setup { formats: OLDER, ..Setup::new(5, 1) }), &mut Rng::with_seed(1));
    let shop = shop_in(old, SHOP);
    roll(old, NEWER);
    begin_twice(old, &shop, "tick");
    let pages = back_up(old, random);
    old.run_for(3 * SECOND);
    finish(old);
    let [old, new] = [old, &mut restore(&pages, random)].map(|cluster| keys_after(cluster, 10));
    assert_eq!((old.len(), &old), (4, &new));
}

#[test]
fn what_clients_begin_after_the_backup_has_other_keys_in_each_world() {
    let old = &mut Cluster::ready(Setup::new(5, 1));
    let shop = shop_in(old, SHOP);
    let [new, old] = [&mut restored(old), old].map(|cluster| {
        ["timer", "send", "sleeper"].iter().for_each(|way| begin_twice(cluster, &shop, way));
        keys_after(cluster, 5)
    });
    assert_eq!((old.len(), new.len(), old.intersection(&new).count()), (12, 12, 0));
}

#[test]
fn a_timer_that_has_lost_its_serial_in_such_a_backup_repeats_no_key() {
    let rent = "return {
        begin = function() world.every(1000, '_rent') end,
        _rent = function() world.emit('rent', 5, { keep = true }) end,
    }";
    let (old, random) = (&mut Cluster::ready(Setup { formats: OLDER, ..Setup::new(5, 1) }), &mut Rng::with_seed(1));
    let shop = shop_in(old, rent);
    roll(old, NEWER);
    begin_twice(old, &shop, "rent");
    finish(old);
    let before = keys_after(old, 3).len();
    let mut pages = back_up(old, random);
    let plans = pages.iter_mut().flat_map(|page| &mut page.rows).flat_map(|row| &mut row.plans);
    plans.flat_map(|plans| &mut plans.timers).for_each(|timer| timer.serial = None);
    assert!(keys_after(&mut restore(&pages, random), 5).len() >= before + 4);
}

/// The timer of the backup runs `work`. `differ` does something in the restored world alone.
fn keys_of_timer(timer: &str, work: &str, differ: impl Fn(&mut Cluster, &str)) -> [BTreeSet<Name>; 2] {
    let script = format!(
        "return {{
            begin = function() world.{timer}(1000, 'work') end,
            mark = function(self) self.state.is_marked = true end,
            work = function(self) {work} end,
            post = function(_, event) world.emit('sale', event.args.good, {{ keep = true }}) end,
            dawdle = function(_, event) world.sleep(event.args, {{ hold = false }}) end,
        }}"
    );
    let old = &mut Cluster::ready(Setup::new(5, 1));
    let shop = shop_in(old, &script);
    begin_twice(old, &shop, "work");
    let (new, random) = (&mut Cluster::ready(Setup::new(5, 1)), &mut Rng::with_seed(1));
    new.restore(&back_up(old, random), random).unwrap();
    differ(new, &shop);
    [old, new].map(|cluster| keys_after(cluster, 6))
}

#[test]
fn a_tick_that_outlasts_a_beat_leaves_the_later_ones_their_keys() {
    let tick = "world.read(self.state.far, { fresh = true, timeout_ms = 9000 })
        self.state.day = (self.state.day or 0) + 1
        world.emit('rent', self.state.day, { keep = true })
        if self.state.day == 3 then world.cancel('work') end";
    let [old, new] = keys_of_timer("every", tick, |new, shop| {
        new.hold(|message| matches!(message, PeerMessage::Fetched { .. }));
        new.run_for(2_500 * MS);
        assert_eq!(new.field(shop, "day"), json!(null), "the read is not slow");
    });
    assert_eq!((old.len(), old), (3, new));
}

/// Each leads to a sale of `good`. The time in their arguments is not in the emit.
const SALES: [&str; 4] = [
    "world.emit('sale', good, { keep = true })",
    "world.send(self.state.far, 'post', { good = good, at = world.now() })",
    "world.call(self.state.far, 'post', { good = good, at = world.now() })",
    "world.after(100, 'post', { good = good, at = world.now() })",
];

/// The ways of selling by which `work` gives its two sales other keys in a restored world whose shop is marked.
fn sales_with_other_keys(work: &str) -> Vec<&'static str> {
    Vec::from_iter(SALES.into_iter().filter(|sale| {
        let work = format!("local function sell(good) {sale} end {work}");
        let [old, new] = keys_of_timer("after", &work, |new, shop| _ = new.event(shop, "mark", json!(null)).unwrap());
        assert_eq!((old.len(), new.len()), (2, 2), "{sale}");
        old != new
    }))
}

#[test]
fn an_emit_keeps_its_key_if_its_handler_has_made_other_calls_before() {
    let work = "if self.state.is_marked then
            world.emit('sparkle') world.after(10, 'mark') world.send(self.state.far, 'mark') world.call(self.state.far, 'mark')
        end
        sell('loaf') sell('loaf')";
    assert_eq!(sales_with_other_keys(work), [""; 0]);
}

#[test]
fn and_if_its_handlers_branches_end_in_another_order() {
    let work =
        "local function after(ms, good) return function() world.call(self.state.far, 'dawdle', ms) sell(good) end end
        world.all({ after(200, 'loaf'), after(if self.state.is_marked then 100 else 300, 'bun') })";
    assert_eq!(sales_with_other_keys(work), [""; 0]);
}

/// Each new owner counts the handler's earlier sales as it replays it.
#[test]
fn equal_emits_of_one_run_have_different_keys_across_failovers_and_restores() {
    for sale in SALES {
        let script = format!(
            "local function sell(self, good) {sale} end
            return {{
                begin = function(self)
                    local function sell_twice()
                        for _ = 1, 2 do sell(self, 'loaf') world.sleep(3000, {{ hold = false }}) end
                    end
                    sell_twice()
                    for _ = 1, 2 do world.all({{ sell_twice, function() world.all({{ sell_twice, sell_twice }}) end }}) end
                end,
                post = function(_, event) world.emit('sale', event.args.good, {{ keep = true }}) end,
            }}"
        );
        let old = &mut Cluster::ready(Setup::new(5, 1));
        let shop = shop_in(old, &script);
        begin_twice(old, &shop, "");
        old.run_for(7 * SECOND);
        let [new, old] = [&mut restored(old), old].map(|cluster| {
            // A restore in the simulator leaves one node down.
            cluster.nodes().into_iter().for_each(|node| cluster.start(node));
            for _ in 0..4 {
                cluster.fail_over(&shop);
                cluster.run_for(2 * SECOND);
            }
            keys_after(cluster, 20)
        });
        assert_eq!((old.len(), &old), (28, &new), "{sale}");
    }
}

/// A start is each world's own, so its emit has two keys. The feed must keep a reader from taking both unawares.
#[test]
fn a_reader_that_has_had_a_starts_emit_is_stopped_before_its_twin() {
    let script = "return {
        begin = function() world.after(2000, 'hatch') end,
        hatch = function() world.spawn({ name = 'pet', script = 'shop', state = { is_pet = true } }) end,
        _init = function(self) if self.state.is_pet then world.emit('born', self.id, { keep = true }) end end,
    }";
    let old = &mut Cluster::ready(Setup::new(5, 1));
    let shop = shop_in(old, script);
    begin_twice(old, &shop, "");
    let new = &mut restored(old);
    assert_eq!([&mut *old, &mut *new].map(|cluster| keys_after(cluster, 5).len()), [1, 1]);
    assert_eq!(numbers_after(old, None).unwrap(), [1]);
    assert!(numbers_after(new, Some(1)).unwrap_err().message.contains("restored to entry 0"));
}

const TILL: &str = "return { begin = function() world.emit('sold', world.now(), { keep = true }) end }";

fn numbers_after(cluster: &mut Cluster, after: Option<u64>) -> Result<Vec<u64>, Error> {
    let page = KeyedPage::of(cluster.call(&feed_id(OPERATOR), KeyedPage::request(after, 100))?).unwrap();
    Ok(page.entries.iter().map(|keyed| keyed.entry.number).collect())
}

fn sell_twice(cluster: &mut Cluster, shop: &str) {
    begin_twice(cluster, shop, "");
    cluster.run_for(2 * SECOND);
}

#[test]
fn a_reader_that_is_past_the_backup_is_told_of_the_restore() {
    let old = &mut Cluster::ready(Setup::new(5, 1));
    let shop = shop_in(old, TILL);
    sell_twice(old, &shop);
    let new = &mut restored(old);
    sell_twice(old, &shop);
    sell_twice(new, &shop);
    assert_eq!(numbers_after(old, None).unwrap(), [1, 2, 3, 4]);
    let later = numbers_after(new, Some(2)).unwrap();
    for lost in [3, 4, later[0] - 2] {
        assert!(numbers_after(new, Some(lost)).unwrap_err().message.contains("restored to entry 2"), "{lost}");
    }
    assert_eq!((later.len(), numbers_after(new, Some(later[0] - 1)).unwrap()), (2, later.clone()));
    assert_eq!(numbers_after(new, Some(later[1])).unwrap(), [0; 0]);
}

/// Bug 6302. The first restore's clocks are an hour fast.
#[test]
fn a_feed_repeats_no_number_after_a_restore_whose_clocks_are_behind_the_last() {
    let (first, random) = (&mut Cluster::ready(Setup::new(5, 1)), &mut Rng::with_seed(1));
    let shop = shop_in(first, TILL);
    let second = &mut Cluster::ready(Setup::new(5, 1));
    (1..=5).for_each(|machine| second.machine_mut(machine).clock.set_wall_skew_ms(3_600_000));
    second.restore(&back_up(first, random), random).unwrap();
    second.nodes().into_iter().for_each(|node| second.start(node));
    sell_twice(second, &shop);
    let third = &mut restored(second);
    let [lost, new] = [second, &mut *third].map(|cluster| {
        sell_twice(cluster, &shop);
        numbers_after(cluster, None).unwrap()
    });
    assert_eq!((lost.len(), new.len(), &lost[..2]), (4, 4, &new[..2]));
    assert!(new[2] > lost[3], "{new:?} goes on from the backup as {lost:?} did");
    assert!(numbers_after(third, Some(lost[3])).is_err());
}
