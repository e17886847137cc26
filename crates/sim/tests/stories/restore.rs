//! Backups taken while scripts are at work, and restored into a cluster of another size.

use crate::backup::{ask, read_pages};
use crate::world::World;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::backup::{self, Backup, FREEZE_MS, Object, Page, Settlement, pieces_of, shard_addresses};
use lanternfall_model::protocol::{Key, Op, Outcome, Reply, Transfer, TransferRecord};
use lanternfall_model::{Code, Items, MS, Packed, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, RequestId, Setup, event_op};
use lanternfall_world::PeerMessage;
use serde_json::json;

const BUSY: &str = include_str!("restore.luau");

fn world(seed: u64, ids: &[&str]) -> Cluster {
    let mut cluster = Cluster::ready(Setup { seed, ..Setup::new(5, 1) });
    cluster.deploy("busy", BUSY).unwrap();
    for id in ids {
        cluster.create(id, Some("busy"), json!({ "n": 0, "trail": "" }), &[("coins", 100)]).unwrap();
    }
    cluster
}

/// Freezes and captures the shards one by one, with time passing between them.
pub fn back_up(cluster: &mut Cluster, random: &mut Rng) -> Vec<Page> {
    let (mut shards, mut captures) = (shard_addresses(cluster.map()), Vec::new());
    for request in [Backup::Freeze { take: 1, ms: FREEZE_MS }, Backup::Capture { take: 1 }] {
        random.shuffle(&mut shards);
        for shard in &shards {
            cluster.run_for(random.u64(..10 * MS));
            if let Reply::Captured(captured) = ask(cluster, shard, request.clone()).unwrap() {
                captures.push(*captured);
            }
        }
    }
    let mut pages = Vec::from_iter(shards.iter().flat_map(|shard| read_pages(cluster, shard, 1)));
    let settlement = Settlement::of(captures);
    pages.iter_mut().for_each(|page| settlement.settle(page));
    pages
}

pub fn restore(pages: &[Page], random: &mut Rng) -> Cluster {
    let mut cluster = Cluster::ready(Setup { seed: random.u64(..), ..Setup::new(7, 1) });
    cluster.restore(pages, random).unwrap();
    cluster
}

fn begin_keyed(cluster: &mut Cluster, id: &str, op: Op) -> RequestId {
    cluster.submit(0, Call::new(id, op).key(Key::Caller("order-1".into())).timeout_ms(30_000))
}

fn keyed(cluster: &mut Cluster, id: &str, op: Op) -> Outcome {
    let request = begin_keyed(cluster, id, op);
    cluster.wait(request)
}

pub fn restored(cluster: &mut Cluster) -> Cluster {
    let random = &mut Rng::with_seed(1);
    restore(&back_up(cluster, random), random)
}

#[test]
fn every_send_arrives_once_and_in_order_across_a_restore() {
    let (mut sends, mut handlers) = (0, 0);
    for seed in 0..25 {
        let ids = ["a", "b", "c", "d", "e", "f"];
        let (mut old, mut random) = (world(seed, &ids), Rng::with_seed(seed));
        for (at, id) in ids.iter().enumerate() {
            old.begin_event(id, "count", json!({ "to": ids[(at + 1) % ids.len()], "last": 100 }));
        }
        old.run_for(20 * MS);
        let pages = back_up(&mut old, &mut random);
        sends += pages.iter().map(|page| page.letters.len()).sum::<usize>();
        handlers += pages.iter().map(|page| page.handlers.len()).sum::<usize>();
        let mut new = restore(&pages, &mut random);
        new.run_for(3 * SECOND);
        let all: String = (1..=100).map(|number| format!("{number} ")).collect();
        ids.iter().for_each(|id| assert_eq!(new.field(id, "trail"), all, "seed {seed}, object {id}"));
    }
    assert!(sends > 100 && handlers > 25, "too little was under way: {sends} sends and {handlers} handlers");
}

#[test]
fn handlers_between_two_trades_finish_after_a_restore() {
    let mut handlers = 0;
    for seed in 0..40 {
        let ids = ["a", "b", "c", "d", "e"];
        let (mut old, mut random) = (world(seed, &ids), Rng::with_seed(seed));
        for _ in 0..60 {
            let from = random.usize(..ids.len());
            old.begin_event(ids[from], "lend", json!(ids[(from + random.usize(1..ids.len())) % ids.len()]));
            old.run_for(random.u64(..MS / 4));
        }
        let pages = back_up(&mut old, &mut random);
        handlers += pages.iter().map(|page| page.handlers.len()).sum::<usize>();
        let mut new = restore(&pages, &mut random);
        new.run_for(3 * SECOND);
        ids.iter().for_each(|id| assert_eq!(new.count(id, "coins"), 100, "seed {seed}, object {id}"));
    }
    assert!(handlers > 100, "only {handlers} handlers were under way");
}

#[test]
fn restored_handlers_keep_their_locks_their_code_and_their_keys() {
    for seed in 0..10 {
        let (mut old, mut random) = (world(seed, &["till", "caller", "callee"]), Rng::with_seed(seed));
        old.create("slow", Some("busy"), json!({ "slow_init": true, "trail": "" }), &[]).unwrap();
        let first = || event_op("hold_lock", json!("first"), None, None);
        begin_keyed(&mut old, "till", first());
        old.begin_event("caller", "call_until_heard", json!("callee"));
        old.run_for(100 * MS);
        old.deploy("busy", &BUSY.replace("old code", "new code")).unwrap();

        let mut new = restore(&back_up(&mut old, &mut random), &mut random);
        let second = new.begin_event("till", "hold_lock", json!("second"));
        let mark = new.begin_event("slow", "mark", json!("event"));
        let resent = begin_keyed(&mut new, "till", first());
        assert_eq!(new.wait_for_result(resent), Ok(json!("old code")));
        assert_eq!(new.wait_for_result(second), Ok(json!("new code")));
        new.wait(mark).unwrap();
        assert_eq!(new.field("till", "trail"), "first in, first out, second in, second out, ");
        assert_eq!(new.field("slow", "trail"), "init, event");
        assert_eq!(new.field("callee", "trail"), "callee in, callee out, ");
        assert_eq!(new.field("caller", "trail"), "old code");
    }
}

#[test]
fn restored_handlers_take_a_lock_and_wake_in_their_order_also_after_a_failover_or_a_second_restore() {
    let numbers = String::from_iter((1..=12).map(|number| format!("{number} ")));
    for (seed, is_restored_again, loses_owner) in [(0, false, false), (1, true, false), (2, false, true)] {
        let (mut old, mut random) = (world(seed, &["sender", "till", "bed"]), Rng::with_seed(seed));
        old.begin_event("till", "hold_lock", json!("first"));
        for (to, name) in [("till", "hear_in_turn"), ("bed", "hear_later")] {
            old.event("sender", "line_up", json!({ "to": to, "name": name })).unwrap();
        }
        old.run_for(100 * MS);
        let mut new = restore(&back_up(&mut old, &mut random), &mut random);
        if is_restored_again {
            new = restore(&back_up(&mut new, &mut random), &mut random);
        }
        if loses_owner {
            new.run_for(100 * MS);
            let owner = new.owner_of("till").unwrap();
            new.crash(owner, Crash::Kill);
            new.run_for(SECOND);
            new.start(owner);
        }
        new.run_for(5 * SECOND);
        assert_eq!(new.field("till", "trail"), format!("first in, first out, {numbers}"));
        assert_eq!(new.field("bed", "trail"), numbers);
    }
}

#[test]
fn a_keyed_transfer_that_is_in_a_backup_does_not_apply_again() {
    for is_answered in [true, false] {
        let (mut old, mut random) = (world(1, &[]), Rng::with_seed(1));
        let (from, to) = (old.id_on(1, "from"), old.id_on(3, "to"));
        [&from, &to].iter().for_each(|id| drop(old.create(id, None, json!({}), &[("coins", 10)]).unwrap()));
        let pay =
            Op::Transfer(Box::new(Transfer { to: to.clone(), give: Items::of([("coins", 3)]), take: Items::NONE }));
        if !is_answered {
            old.hold(|message| matches!(message, PeerMessage::Commit { .. }));
        }
        let request = begin_keyed(&mut old, &from, pay.clone());
        old.run_for(100 * MS);
        assert_eq!(old.outcome(request).is_some(), is_answered);

        let mut new = restore(&back_up(&mut old, &mut random), &mut random);
        let Ok(Reply::Transferred { to_version, .. }) = keyed(&mut new, &from, pay) else { panic!() };
        assert_eq!((new.count(&from, "coins"), new.count(&to, "coins")), (7, 13));
        assert!(new.get(&to).unwrap().version >= to_version);
    }
}

#[test]
fn a_restored_handler_can_set_the_first_watch_in_its_shard() {
    let (mut old, mut random) = (world(1, &["light", "performer"]), Rng::with_seed(1));
    old.run_for(3 * SECOND);
    old.begin_event("light", "watch_later", json!("performer"));
    old.run_for(20 * MS);
    let pages = back_up(&mut old, &mut random);
    assert_eq!(pages.iter().map(|page| page.handlers.len()).sum::<usize>(), 1);
    // A takeover would find the script, and one falls somewhere in each restore.
    for _ in 0..5 {
        let mut new = restore(&pages, &mut random);
        new.run_for(2 * SECOND);
        assert_eq!(new.field("light", "n"), 2);
    }
}

#[test]
fn a_crowd_of_sends_does_not_keep_its_dormant_receiver_from_starting() {
    let (mut old, mut random) = (world(1, &[]), Rng::with_seed(1));
    let senders: Vec<_> = (0..20).map(|number| format!("sender{number}")).collect();
    senders.iter().for_each(|id| drop(old.create(id, Some("busy"), json!({}), &[]).unwrap()));
    old.create("slow", Some("busy"), json!({ "slow_init": true, "trail": "", "n": 0 }), &[]).unwrap();
    senders.iter().for_each(|id| drop(old.event(id, "flood", json!("slow")).unwrap()));

    let mut new = restore(&back_up(&mut old, &mut random), &mut random);
    new.run_for(10 * SECOND);
    assert_eq!(new.field("slow", "n"), 20_000);
}

#[test]
fn every_write_and_call_applies_once_and_is_answered_across_a_restore() {
    let (mut letters, mut answers, mut callees) = (0, 0, 0);
    for seed in 0..25 {
        let (ids, asked) = (["a", "b", "c", "d", "e", "f"], ["g", "h", "i", "j", "k", "l"]);
        let (mut old, mut random) = (world(seed, &[ids, asked].concat()), Rng::with_seed(seed));
        for (id, asked) in ids.iter().zip(asked) {
            old.begin_event(id, "ask", json!(asked));
        }
        old.run_for(20 * MS);
        let pages = back_up(&mut old, &mut random);
        letters += pages.iter().map(|page| page.letters.len()).sum::<usize>();
        answers += pages.iter().map(|page| page.answers.len()).sum::<usize>();
        callees += pages.iter().flat_map(|page| &page.handlers).filter(|handler| handler.caller.is_some()).count();
        let mut new = restore(&pages, &mut random);
        new.run_for(5 * SECOND);
        let all: String = (1..=20).map(|number| format!("{} ", 101 * number)).collect();
        ids.iter().for_each(|id| assert_eq!(new.field(id, "trail"), all, "seed {seed}, object {id}"));
    }
    assert!(letters.min(answers).min(callees) > 10, "too little was under way: {letters}, {answers}, {callees}");
}

#[test]
fn both_sides_of_every_transfer_keep_their_history_across_a_restore() {
    let mut settled = 0;
    for seed in 0..10 {
        let ids = ["a", "b", "c", "d", "e"];
        let (mut old, mut random) = (world(seed, &ids), Rng::with_seed(seed));
        old.hold(|message| matches!(message, PeerMessage::Commit { hold, .. } if hold % 2 == 0));
        for turn in 0..30 {
            old.begin_event(ids[turn % 5], "lend", json!(ids[(turn + 1 + turn / 10) % 5]));
            old.run_for(random.u64(..MS));
        }
        // A loan that has had no effect by the freeze is rightly left out.
        assert!(old.run_until(SECOND, |old| old.answered.len() == old.requests.len()));
        let pages = back_up(&mut old, &mut random);
        // Every loan has been answered, so a list waits only for a verdict that is saved and has not arrived.
        let lists = ids.map(|id| old.begin(id, Op::Transfers { limit: 100, supply: false }));
        old.run_for(200 * MS);
        settled += lists.into_iter().filter(|list| old.outcome(*list).is_none()).count();
        let mut new = restore(&pages, &mut random);
        new.run_for(3 * SECOND);
        for id in ids {
            let Ok(Reply::Transfers(rows)) = new.call(id, Op::Transfers { limit: 100, supply: false }) else {
                panic!()
            };
            let given = rows.iter().filter(|row| !row.gave.is_empty()).count();
            assert_eq!((rows.len(), given), (24, 12), "seed {seed}, object {id}");
            assert!(rows.is_sorted_by(|newer, older| newer.version >= older.version));
        }
    }
    assert!(settled > 0, "no transfer was under way");
}

/// A shard that is short of room drops its first rows.
#[test]
fn a_shard_that_takes_the_history_of_several_has_its_oldest_rows_first() {
    let ids = Vec::from_iter((0..60).map(|number| format!("purse{number}")));
    let ids = Vec::from_iter(ids.iter().map(String::as_str));
    let (mut old, random) = (world(1, &ids), &mut Rng::with_seed(1));
    for pair in ids.windows(2) {
        let transfer = Transfer { to: pair[1].into(), give: Items::of([("coins", 1)]), take: Items::NONE };
        old.call(pair[0], Op::Transfer(Box::new(transfer))).unwrap();
        old.run_for(10 * MS);
    }
    let mut new = Cluster::ready(Setup::new(4, 1));
    new.restore(&back_up(&mut old, random), random).unwrap();
    let pages = back_up(&mut new, random);
    assert_eq!(pages.iter().map(|page| page.transfers.len()).sum::<usize>(), 60 + 2 * 59);
    assert!(pages.iter().all(|page| page.transfers.is_sorted_by_key(|row| row.record.unix_ms)));
}

#[test]
fn a_world_that_is_half_restored_cannot_be_backed_up() {
    let mut cluster = world(1, &[]);
    let object = Object {
        creator: "cleo".into(),
        script: None,
        state: Packed::NIL,
        items: Items::NONE,
        version: 1,
        state_version: None,
        life: None,
        sensors: Vec::new(),
        stay: None,
    };
    ask(&mut cluster, &"half".into(), Backup::Small(backup::Small::Object { object, is_dormant: true })).unwrap();
    for request in [Backup::Freeze { take: 1, ms: FREEZE_MS }, Backup::Capture { take: 1 }] {
        ask(&mut cluster, &"half".into(), request).unwrap();
    }
    let refusal = ask(&mut cluster, &"half".into(), Backup::PageWithSerials { take: 1, after: None }).unwrap_err();
    assert_eq!(refusal.message, "a restore has not finished with half");
}

#[test]
fn a_new_owner_refuses_the_rest_of_a_request_in_pieces() {
    let (mut cluster, id) = (world(1, &[]), "a".into());
    let (with, gave, got) = ("b".into(), Items::of([("coins", 1)]), Items::NONE);
    let row = backup::Transfer { id: "a".into(), record: TransferRecord { with, gave, got, version: 1, unix_ms: 1 } };
    let pieces = pieces_of(Backup::RestoreHistory(vec![row; 20_000]));
    ask(&mut cluster, &id, pieces[0].clone()).unwrap();
    cluster.crash(cluster.owner_of(&id).unwrap(), Crash::PowerLoss);
    cluster.run_for(SECOND);
    assert_eq!(ask(&mut cluster, &id, pieces[1].clone()).unwrap_err().code, Code::Refused);
    pieces.into_iter().for_each(|piece| drop(ask(&mut cluster, &id, piece).unwrap()));
    let pages = back_up(&mut cluster, &mut Rng::with_seed(1));
    assert_eq!(pages.iter().map(|page| page.transfers.len()).sum::<usize>(), 20_000);
}

const COURIER: &str = r#"
local courier = {}
function courier._init(self) if self.state.starts_slowly then world.sleep(8000) end end
function courier.shut(self) world.sleep(8000, { hold = true }) end
function courier.deliver(self, event)
    world.send(event.args, "parcel")
    world.write(event.args, { set = { is_written = true } }, { timeout_ms = 30000 })
end
function courier.parcel(self)
    self.state.met_write = self.state.is_written == true
    self.state.came_at = world.now()
end
return courier
"#;

/// A send waits at its target, and its sender has then written there.
fn write_behind_a_waiting_send(seed: u64, starts_slowly: bool) -> Cluster {
    let mut cluster = Cluster::ready(Setup { seed, ..Setup::new(5, 1) });
    cluster.deploy("courier", COURIER).unwrap();
    cluster.create("van", Some("courier"), json!({}), &[]).unwrap();
    cluster.create("depot", Some("courier"), json!({ "starts_slowly": starts_slowly }), &[]).unwrap();
    if !starts_slowly {
        cluster.begin_event("depot", "shut", json!(null));
    }
    cluster.run_for(100 * MS);
    cluster.begin_event("van", "deliver", json!("depot"));
    cluster.run_for(4 * SECOND);
    cluster
}

#[track_caller]
fn assert_write_follows_send(mut cluster: Cluster) {
    cluster.run_for(15 * SECOND);
    assert_eq!([cluster.field("depot", "met_write"), cluster.field("depot", "is_written")], [false, true]);
}

#[test]
fn a_write_stays_behind_a_waiting_send_across_a_restore() {
    assert_write_follows_send(write_behind_a_waiting_send(1, false));
    for seed in 0..12 {
        let random = &mut Rng::with_seed(seed);
        assert_write_follows_send(restore(&back_up(&mut write_behind_a_waiting_send(seed, false), random), random));
    }
}

#[test]
fn a_write_stays_behind_a_waiting_send_while_its_target_starts() {
    assert_write_follows_send(write_behind_a_waiting_send(1, true));
}

#[test]
fn sharers_that_clash_record_in_the_order_of_their_writes_across_a_restore() {
    let source = "return { go = function(self, event)
        if event.args.first then world.read(event.args.first, { fresh = true }) end
        world.write(event.args.to, { add = { n = 1 } })
        self.state.trail ..= event.args.mark
    end }";
    let mut old = world(1, &[]);
    old.deploy("judge", source).unwrap();
    let [judge, slow, quick] = [(1, "judge"), (2, "slow"), (3, "quick")].map(|(node, name)| old.id_on(node, name));
    for id in [&judge, &slow, &quick] {
        old.create(id, Some("judge"), json!({ "n": 0, "trail": "" }), &[]).unwrap();
    }
    let shard = old.map().shard_of(&slow).id;
    old.steer(move |message| match message {
        PeerMessage::Letters(letters) if letters.to == shard => Fate::Hold,
        _ => Fate::Pass,
    });
    // The older handler writes second, since it reads first.
    old.begin_event(&judge, "go", json!({ "first": quick, "to": quick, "mark": "b" }));
    old.begin_event(&judge, "go", json!({ "to": slow, "mark": "a" }));
    old.run_for(100 * MS);
    assert_eq!((old.field(&quick, "n"), old.field(&judge, "trail")), (json!(1), json!("")));
    let mut new = restored(&mut old);
    new.run_for(SECOND);
    assert_eq!(new.field(&judge, "trail"), json!("ab"));
}

#[test]
fn timers_that_were_overdue_in_a_backup_still_fire_as_they_fell_due() {
    let script = "return {
        _init = function(self)
            self.state.trail = ''
            for _, ms in { 30, 5, 1 } do world.after(ms, '_strike', ms, { id = `{ms}` }) end
            world.sleep(2000, { hold = true })
        end,
        _strike = function(self, event) self.state.trail ..= `{event.args} ` end,
    }";
    let mut old = Cluster::ready(Setup::new(5, 1));
    old.deploy("clock", script).unwrap();
    old.create("tower:clock", Some("clock"), json!({}), &[]).unwrap();
    old.run_for(500 * MS);
    for cluster in [&mut restored(&mut old), &mut old] {
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.field("tower:clock", "trail"), "1 5 30 ");
    }
}

/// Gives the shops their orders, and restores a backup that has caught so many letters to the banks.
fn restored_in_mid_call(source: &str, orders: &[(&str, &str)], to_banks: usize) -> Cluster {
    let cluster = &mut crate::world::world();
    cluster.deploy("desk", source).unwrap();
    for id in ["mall:shop", "fair:shop", "town:clerk", "books:bank", "port:bank", "town:sheet"] {
        cluster.create(id, Some("desk"), json!({}), &[]).unwrap();
    }
    cluster.hold(|message| {
        matches!(message, PeerMessage::Letters(it) if it.letters.iter().any(|(_, it)| it.to.ends_with(":bank") && !it.sender.object.ends_with(":shop")))
    });
    for (shop, args) in orders {
        cluster.begin_event(shop, "order", json!(args));
    }
    cluster.run_for(100 * MS);
    let random = &mut Rng::with_seed(1);
    let pages = back_up(cluster, random);
    let letters = pages.iter().flat_map(|page| &page.letters);
    assert!(letters.filter(|it| it.to.ends_with(":bank")).count() >= to_banks);
    restore(&pages, random)
}

#[test]
fn a_reader_whose_callee_is_no_leaf_starts_again_after_a_restore_too() {
    let source = "return {
        order = function(self) self.state.is_paid = true world.call('town:clerk', 'relay') self.state.is_done = true end,
        relay = function() return world.call('books:bank', 'book') end,
        book = function() world.write('town:sheet', { add = { entries = 1 } }) end,
    }";
    let cluster = &mut restored_in_mid_call(source, &[("mall:shop", "")], 1);
    cluster.run_for(SECOND);
    let (is_done, listed) = (cluster.field("mall:shop", "is_done"), crate::half_done::half_done(cluster, "mall:shop"));
    assert_eq!(is_done, true, "{listed:?}");
    assert_eq!(cluster.field("town:sheet", "entries"), 1);
}

#[test]
fn so_does_one_whose_letter_closes_a_circle() {
    let letters = ["world.call(other, 'book')", "world.write(other, { add = { entries = 1 } })"];
    let failed = letters.into_iter().filter(|letter| {
        let source = format!(
            "return {{
                order = function(self, event) self.state.is_paid = true world.call(event.args, 'relay') self.state.is_done = true end,
                relay = function(self)
                    local other = if self.id == 'books:bank' then 'port:bank' else 'books:bank'
                    local entries = self.state.entries
                    {letter}
                    world.write('town:sheet', {{ set = {{ seen = entries }}, add = {{ entries = 1 }} }})
                end,
                book = function(self) self.state.entries = (self.state.entries or 0) + 1 end,
            }}"
        );
        let orders = [("mall:shop", "books:bank"), ("fair:shop", "port:bank")];
        let cluster = &mut restored_in_mid_call(&source, &orders, 4);
        cluster.run_for(SECOND);
        let entries = ["books:bank", "port:bank", "town:sheet"].map(|id| cluster.field(id, "entries"));
        orders.iter().any(|(shop, _)| cluster.field(shop, "is_done") != true) || entries != [1, 1, 2]
    });
    assert_eq!(Vec::from_iter(failed), [""; 0]);
}

#[test]
fn a_watch_whose_call_a_backup_has_caught_is_tried_again() {
    let cases = ["stale", "conflict"].into_iter().flat_map(|code| ["nil", "'order-1'"].map(|key| (code, key)));
    let failed = cases.filter(|(code, key)| {
        let source = format!(
            "return {{
                order = function() world.send('town:clerk', 'look') end,
                look = function() world.watch('town:sheet', 'relay') end,
                relay = function(self) world.call('books:bank', 'book', nil, {{ key = {key} }}) self.state.is_done = true end,
                book = function(self) if not self.state.n then error({{ code = '{code}', message = 'not yet' }}) end end,
            }}"
        );
        let cluster = &mut restored_in_mid_call(&source, &[("mall:shop", "")], 1);
        cluster.run_for(SECOND);
        cluster.set_n("books:bank", 1);
        cluster.run_for(5 * SECOND);
        cluster.field("town:clerk", "is_done") != true
    });
    assert_eq!(Vec::from_iter(failed), []);
}
