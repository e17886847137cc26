//! Whatever a ledger can hold comes back from the backup's file, and a restore that has not finished says so.

use crate::backup::ask;
use crate::growth::is_even;
use crate::interrupted::failures;
use crate::restore::{back_up, restored};
use crate::script_homes::edition;
use crate::world::World;
use fastrand::Rng;
use lanternfall_client::{Call, session::unstamped_key};
use lanternfall_model::backup::{Backup, FREEZE_MS, Page, made_by, shard_addresses};
use lanternfall_model::deliveries::{Delivery, Failures, Kind};
use lanternfall_model::limits::{self, Capacities};
use lanternfall_model::protocol::{Create, Key, Op, Outcome, Reply, Supply};
use lanternfall_model::{Code, Items, MS, Name, Packed, Principal, Role, SECOND, ShardMap, script_object_id, wire};
use lanternfall_sim::cluster::{Cluster, Fate, Setup, event_op, file_of, node_info};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const HOARD: &str = include_str!("hoard.luau");
/// A key that the JSON library gives a meaning of its own.
const RAW: &str = "$serde_json::private::RawValue";
const KEYS: usize = 4;

fn few_keys() -> Capacities {
    Capacities { keys_per_holder: KEYS, ..Capacities::default() }
}

fn world(seed: u64, ids: &[&str]) -> Cluster {
    let mut cluster = Cluster::ready(Setup { seed, capacities: few_keys(), ..Setup::new(5, 1) });
    cluster.deploy("hoard", HOARD).unwrap();
    for id in ids {
        cluster.create(id, Some("hoard"), json!({}), &[("coins", 100)]).unwrap();
    }
    cluster
}

/// Any world overfills each quota on what a shard keeps.
fn no_room() -> Capacities {
    Capacities {
        shard_bytes: 1,
        resting_bytes: 1,
        parked_per_object: 1,
        parked_bytes: 1,
        queued_messages: 1,
        queued_message_bytes: 1,
        undelivered_bytes: 1,
        suspended_handlers: 1,
        keys_per_holder: 1,
        made_keys_per_holder: 1,
        key_outcome_bytes: 1,
        ..Capacities::default()
    }
}

fn one_shard(seed: u64, capacities: Capacities) -> Cluster {
    let mut map = ShardMap::founding((1..=4).map(node_info).collect(), 1);
    map.shards.truncate(1);
    map.plan = Default::default();
    Cluster::ready(Setup { seed, capacities, ..Setup::with_map(map) })
}

/// As deep as is allowed, with a null at the bottom.
fn deepest() -> Json {
    (1..limits::VALUE_DEPTH).fold(json!({ "last": null }), |inner, _| json!({ "in": inner }))
}

pub fn odd_value(random: &mut Rng, depth: usize) -> Json {
    let keys = [RAW, "$serde_json::private::Number", "$$vector", "$$$vector", "", "é\n\"\\", "\u{0}", "a"];
    match random.u8(..if depth < 3 { 9 } else { 5 }) {
        0 => json!(keys[random.usize(..keys.len())]),
        1 => json!([-0.0, 0.1, 1e300, 5e-324, 9007199254740992.0, 1e16, -1.5][random.usize(..7)]),
        2 => json!({ "$vector": [random.f32(), -0.0, 3e38] }),
        3 => {
            [json!(true), json!([]), json!({}), json!([1, null, 2]), json!({ "gone": null })][random.usize(..5)].clone()
        }
        4 => json!("[1, 2]"),
        5 => (0..random.usize(..4)).map(|_| odd_value(random, depth + 1)).collect(),
        _ => {
            (0..random.usize(1..3)).map(|_| (keys[random.usize(..keys.len())], odd_value(random, depth + 1))).collect()
        }
    }
}

/// Each record's bytes, without the versions, times and numbers that a restore changes.
fn contents(pages: &[Page]) -> Vec<(&'static str, Vec<u8>)> {
    let mut all = Vec::new();
    for page in pages.iter().cloned() {
        all.extend(page.scripts.iter().map(|script| ("script", wire::encode(script))));
        for mut row in page.rows {
            row.object.life = row.object.life.map(|life| made_by(row.object.version, life));
            row.object.version = 0;
            let plans = row.plans.take().unwrap_or_default();
            all.extend(
                plans.timers.iter().map(|it| ("timer", wire::encode(&(&row.id, &it.name, it.every_ms, &it.args)))),
            );
            all.extend(plans.watches.iter().map(|watch| ("watch", wire::encode(&(&row.id, watch)))));
            all.push(("object", wire::encode(&(row, plans.awaits_init))));
        }
        all.extend(page.stores.iter().map(|part| ("store", wire::encode(part))));
        all.extend(page.deliveries.iter().map(|delivery| ("delivery", wire::encode(delivery))));
        all.extend(page.keys.iter().map(|it| ("key", wire::encode(&(it.hash, it.fingerprint, &it.outcome)))));
        all.extend(page.letters.iter().map(|it| ("letter", wire::encode(&(&it.from, &it.to, &it.body)))));
        all.extend(page.transfers.iter().map(|transfer| ("transfer", wire::encode(transfer))));
        all.extend(page.handlers.iter().map(|it| ("handler", wire::encode(&(&it.object, it.code)))));
    }
    all.sort();
    all
}

/// Returns the kinds of record that there were.
fn assert_comes_back(old: &mut Cluster, random: &mut Rng) -> Vec<&'static str> {
    assert_comes_back_under(few_keys(), old, random)
}

fn assert_comes_back_under(capacities: Capacities, old: &mut Cluster, random: &mut Rng) -> Vec<&'static str> {
    let has_no_room = capacities == no_room();
    let (pages, mut new) = (back_up(old, random), one_shard(random.u64(..), capacities));
    new.restore(&pages, random).unwrap();
    new.run_for(SECOND);
    let mut later = back_up(&mut new, random);
    // A restored watch runs at once, and is listed if its new world has no room for it to wait.
    let is_crowded_out = |entry @ (_, it): &(Name, Delivery)| {
        has_no_room
            && it.kind == Kind::Watch
            && it.error.as_ref().is_some_and(|error| error.code == Code::Overloaded)
            && !pages.iter().any(|page| page.deliveries.contains(entry))
    };
    later.iter_mut().for_each(|page| page.deliveries.retain(|entry| !is_crowded_out(entry)));
    let (before, after) = (contents(&pages), contents(&later));
    let difference = before.iter().zip(&after).find(|(before, after)| before != after);
    assert_eq!((difference, before.len()), (None, after.len()), "seed {}", old.setup.seed);
    before.into_iter().map(|(kind, _)| kind).collect()
}

#[test]
fn generated_worlds_come_back_equal_in_one_shard() {
    let mut kinds = std::collections::BTreeSet::new();
    for seed in 0..12 {
        let ids = ["a", "b", "c", "d", "e"];
        let (mut old, random) = (world(seed, &ids), &mut Rng::with_seed(seed));
        for step in 0..80 {
            let (at, value) = (random.usize(..ids.len()), odd_value(random, 0));
            let (id, to) = (ids[at], ids[(at + random.usize(1..ids.len())) % ids.len()]);
            let (name, args) = match random.u8(..11) {
                0 => ("keep", if random.bool() { value } else { deepest() }),
                1 => ("store", if random.bool() { value } else { deepest() }),
                2 => ("plan", value),
                3 => ("watch", json!(to)),
                4 => ("send", json!({ "to": to, "name": "fail", "value": value })),
                5 => ("send", json!({ "to": "no:one", "name": "echo", "value": value })),
                6 | 7 => ("call", json!({ "to": to, "name": "echo", "value": value, "key": format!("key-{step}") })),
                8 => ("give", json!(to)),
                9 => ("pose_as_watch", json!({ "id": value })),
                _ => {
                    old.deploy("hoard", &format!("{HOARD}\n-- {step}")).unwrap();
                    old.call_as_another(id, event_op("send", json!({ "to": to, "name": "doze" }), None, None)).unwrap();
                    continue;
                }
            };
            // Some are refused, such as keys past the quota.
            _ = old.event(id, name, args);
        }
        old.begin_event("a", "call", json!({ "to": "b", "name": "doze" }));
        old.run_for(SECOND);
        kinds.extend(assert_comes_back(&mut old, random));
        assert_comes_back_under(no_room(), &mut old, random);
    }
    let all = ["delivery", "handler", "key", "letter", "object", "script", "store", "timer", "transfer", "watch"];
    assert_eq!(Vec::from_iter(kinds), all);
}

#[test]
fn an_object_at_each_of_its_limits_comes_back() {
    let mut old = world(1, &["full"]);
    (0..limits::TIMERS_PER_OBJECT / 1_000)
        .for_each(|round| _ = old.event("full", "fill_timers", json!(round)).unwrap());
    (1..=64).for_each(|number| _ = old.create(&format!("target{number}"), None, json!({}), &[]).unwrap());
    old.event("full", "fill_stores_and_watches", json!(null)).unwrap();
    old.event("full", "keep", json!("x".repeat(limits::VALUE_BYTES - 16))).unwrap();
    let names = Vec::from_iter((1..limits::ITEM_KINDS).map(|number| format!("{number:064}")));
    let mint = Items::of(names.iter().map(|name| (name.as_str(), limits::COUNT_END - 1)));
    old.call("full", Op::Supply(Box::new(Supply { mint, ..Supply::default() }))).unwrap();
    assert_comes_back(&mut old, &mut Rng::with_seed(1));
}

#[test]
fn odd_values_come_back_as_they_were() {
    for value in [json!({ RAW: 1 }), json!({ RAW: "[1, 2]" }), deepest()] {
        let mut old = world(1, &["book"]);
        old.event("book", "keep", value.clone()).unwrap();
        old.event("book", "pose_as_watch", json!({ "id": "no id!" })).unwrap();
        old.run_for(200 * MS);
        let mut new = restored(&mut old);
        assert_eq!(new.field("book", "kept"), value);
        assert_eq!(failures(&mut new, "book").failed[0].source, "no id!");
    }
}

#[test]
fn a_refused_send_comes_back_to_an_object_with_no_script() {
    let mut old = world(1, &[]);
    old.create("troll", Some("hoard"), json!({}), &[]).unwrap();
    old.deploy("board", "return { _init = function() world.sleep(500) error('not finished') end }").unwrap();
    old.create("board", Some("board"), json!({}), &[]).unwrap();
    old.event("troll", "send_and_go", json!("board")).unwrap();
    old.create("troll", None, json!({}), &[]).unwrap();
    old.run_for(SECOND);
    assert_eq!(failures(&mut restored(&mut old), "troll").failed.len(), 1);
}

#[test]
fn a_call_is_answered_after_a_restore_though_its_senders_quota_of_keys_is_full() {
    for has_arrived in [true, false] {
        let (mut old, random) = (world(1, &["reader", "shelf"]), &mut Rng::with_seed(1));
        let keyed = |key: usize| json!({ "to": "shelf", "name": "echo", "key": key.to_string() });
        let refusal = (0..=KEYS).find_map(|key| old.event("reader", "call", keyed(key)).err());
        assert!(refusal.is_some_and(|error| error.message.contains("quota")));
        if !has_arrived {
            old.hold(|message| matches!(message, PeerMessage::Letters(_)));
        }
        let call = event_op("call", json!({ "to": "shelf", "name": "doze", "value": { "ms": 900 } }), None, None);
        let call = Call::new("reader", call).key(Key::Caller("order".into())).timeout_ms(30_000);
        old.submit(0, call.clone());
        old.run_for(50 * MS);
        let mut new = one_shard(1, few_keys());
        new.restore(&back_up(&mut old, random), random).unwrap();
        let resent = new.submit(0, call);
        assert_eq!((new.wait_for_result(resent), new.field("shelf", "dozes")), (Ok(json!("rested")), json!(1)));
    }
}

#[test]
fn a_script_is_restored_past_the_limits_of_a_deploy_and_only_by_an_operator() {
    let mut cluster = Cluster::ready(Setup::new(4, 1));
    let cleo = cluster.add_client(Principal::new(Role::Creator, "cleo".into()), false);
    let id = script_object_id("cleo", "land");
    let as_cleo = |cluster: &mut Cluster, op: Op| {
        let request = cluster.submit(cleo, Call::new(id.clone(), op));
        cluster.wait(request).map_err(|error| error.code)
    };
    let toil = |steps: u64| format!("local sum = 0 for step = 1, {steps} do sum += step end return {{}}");
    let mut sources = (10..).map(|power| toil(1 << power));
    let source = sources.find(|source| as_cleo(&mut cluster, Op::Deploy { source: source.clone() }).is_err()).unwrap();

    let neighbour = cluster.id_in(cluster.map().shard_of(&id).id, "hoard");
    let mut number = 0;
    for bytes in [60_000, 1_000, 0] {
        let state = Packed::map([("text", Packed::text(&"x".repeat(bytes)))]);
        let create = Op::Create(Box::new(Create { state, creator: Some("cleo".into()), ..Create::default() }));
        while cluster.call(&format!("{neighbour}:{number}"), create.clone()).is_ok() {
            number += 1;
        }
    }
    let source = format!("{source} -- {}", "x".repeat(1_000));
    assert_eq!(
        as_cleo(&mut cluster, Op::RestoreScript { source: source.clone(), is_unversioned: false }),
        Err(Code::Denied)
    );
    cluster.call(&id, Op::RestoreScript { source, is_unversioned: false }).unwrap();
}

/// A source that a release deployed is kept twice if it is deployed again and folds otherwise.
#[test]
fn a_source_that_is_kept_twice_is_restored_at_the_place_of_its_later_deploy() {
    let (mut old, random) = (world(1, &[]), &mut Rng::with_seed(1));
    (1..=2).for_each(|number| _ = old.deploy("door", &edition(number)).unwrap());
    let mut pages = back_up(&mut old, random);
    let scripts = pages.iter_mut().flat_map(|page| &mut page.scripts);
    scripts.filter(|it| it.name == "door").for_each(|it| it.versions.insert(0, edition(2)));
    let mut new = one_shard(1, few_keys());
    assert!(new.restore_file(&file_of(&pages), random, |_| {}).unwrap().is_empty());
    let described = |cluster: &mut Cluster| match cluster.call(&script_object_id("operator", "door"), Op::Source) {
        Ok(Reply::Result { result, .. }) => result,
        other => panic!("{other:?}"),
    };
    assert_eq!(described(&mut new), described(&mut old));
}

#[test]
fn a_restored_script_does_not_fall_back_to_a_version_that_was_rolled_back_from() {
    let (mut old, id) = (world(1, &[]), script_object_id("operator", "door"));
    for edition in 1..=4 {
        old.deploy("door", &format!("return {{ edition = function() return {edition} end }}")).unwrap();
        if edition % 2 == 0 {
            old.call(&id, Op::Rollback).unwrap();
        }
    }
    let shown = |cluster: &mut Cluster| {
        let asked = cluster.begin(&id, Op::Source);
        cluster.wait_for_result(asked).unwrap()
    };
    let before = shown(&mut old);
    assert_eq!(before["fallback"], before["versions"][3]);
    assert_eq!(shown(&mut crate::restore::restored(&mut old)), before);
}

#[test]
fn records_that_cannot_be_taken_are_named_and_the_rest_is_restored() {
    let (mut old, random) = (world(1, &["ada", "bo"]), &mut Rng::with_seed(1));
    old.deploy("door", "return { ring = function() world.watch('ada', 'ring') end }").unwrap();
    old.create("door", Some("door"), json!({ "open": true }), &[]).unwrap();
    old.event("door", "ring", json!(null)).unwrap();
    (0..2).for_each(|_| _ = old.event("ada", "plan", json!(null)).unwrap());
    let mut pages = back_up(&mut old, random);
    for page in &mut pages {
        page.scripts.iter_mut().filter(|it| it.name == "door").for_each(|it| it.source = "return (".into());
        for row in &mut page.rows {
            match row.id.as_str() {
                "ada" => row.plans.as_mut().unwrap().timers[0].every_ms = Some(0),
                "bo" => row.object.creator = "no name!".into(),
                _ => {}
            }
        }
    }
    let mut new = one_shard(1, few_keys());
    let aside = new.restore_file(&file_of(&pages), random, |_| {}).unwrap();
    assert_eq!(aside.len(), 3, "{aside:?}");
    for (whose, held) in [("of ada", "every_ms\":0"), ("of bo", "no name!"), ("operator/door", "return (")] {
        assert!(aside.iter().any(|it| it.what.ends_with(whose) && it.record.contains(held)), "{whose}: {aside:?}");
    }
    new.run_for(SECOND);
    assert_eq!((new.count("ada", "coins"), new.field("door", "open")), (100, json!(true)));
    // The older version must not run in the place of the current one.
    assert!(new.event("door", "ring", json!(null)).is_err());
    new.deploy("door", "return { ring = function() return 'mended' end }").unwrap();
    assert_eq!(new.event("door", "ring", json!(null)), Ok(json!("mended")));
    back_up(&mut new, random);
}

#[test]
fn no_shard_can_be_backed_up_until_the_restore_has_finished() {
    let (mut old, random) = (world(1, &[]), &mut Rng::with_seed(1));
    (0..8).for_each(|number| _ = old.create(&format!("purse{number}"), None, json!({}), &[]).unwrap());
    let (file, mut new) = (file_of(&back_up(&mut old, random)), Cluster::ready(Setup::new(5, 1)));
    let try_backup = |new: &mut Cluster| {
        for shard in shard_addresses(new.map()) {
            let refusal = ask(new, &shard, Backup::Freeze { take: 9, ms: FREEZE_MS }).unwrap_err();
            assert_eq!(refusal.message, "a restore into this cluster has not finished");
        }
    };
    assert!(new.restore_file(&file, random, try_backup).unwrap().is_empty());
    assert_eq!(back_up(&mut new, random).iter().map(|page| page.rows.len()).sum::<usize>(), 8);
}

#[test]
fn no_call_times_out_however_far_apart_a_restore_starts_its_objects() {
    let ids = ["a", "b", "c", "d"];
    let (mut old, random) = (world(1, &ids), &mut Rng::with_seed(1));
    for (at, id) in ids.iter().enumerate() {
        old.begin_event(id, "call_often", json!(ids[(at + 1) % ids.len()]));
    }
    old.run_for(SECOND);
    let (file, mut new) = (file_of(&back_up(&mut old, random)), Cluster::ready(Setup::new(5, 1)));
    assert!(new.restore_file(&file, random, |new| new.run_for(3 * SECOND)).unwrap().is_empty());
    let echoes = new.field("a", "echoes").as_u64();
    new.run_for(3 * SECOND);
    assert!(new.field("a", "echoes").as_u64() > echoes);
    ids.iter().for_each(|id| assert_eq!(new.field(id, "failed"), Json::Null, "a call of {id} failed"));
}

fn mint(cluster: &mut Cluster, client: usize, key: Key) -> (Outcome, Option<Key>) {
    let op = Op::Supply(Box::new(Supply { mint: Items::of([("coins", 100)]), ..Supply::default() }));
    let request = cluster.submit(client, Call::new("ada", op).key(key));
    (cluster.wait(request), cluster.requests[request].made_key.clone())
}

#[test]
fn a_made_key_that_has_expired_does_not_apply_again_after_a_restore() {
    let (mut old, random) = (world(1, &["ada"]), &mut Rng::with_seed(1));
    let key = mint(&mut old, 0, unstamped_key(1)).1.unwrap();
    // Its life of 3 minutes, and a whole round of the sweep that forgets it.
    old.run_for(230 * SECOND);
    assert_eq!(mint(&mut old, 0, key.clone()).0.unwrap_err().code, Code::Expired);

    let (mut new, pages) = (Cluster::ready(Setup::new(5, 1)), back_up(&mut old, random));
    let early = new.add_client(Principal::operator(), false);
    assert_eq!(mint(&mut new, early, unstamped_key(2)).0.unwrap_err().code, Code::NotFound);
    new.restore(&pages, random).unwrap();
    assert_eq!(mint(&mut new, 0, key).0.map_err(|error| error.code), Err(Code::Expired));
    // A client that knew the clock from before the restore makes keys that work.
    mint(&mut new, early, unstamped_key(3)).0.unwrap();
    assert_eq!(new.count("ada", "coins"), 300);
}

#[test]
fn an_id_that_was_deleted_before_a_backup_gets_a_later_version_after_the_restore() {
    let mut old = world(1, &["bo"]);
    old.create("ada", None, json!({}), &[]).unwrap();
    (0..100).for_each(|n| old.set_n("ada", n));
    let before = old.get("ada").unwrap().version;
    old.call("ada", Op::Delete).unwrap();
    let mut new = restored(&mut old);
    new.create("ada", None, json!({}), &[]).unwrap();
    let after = new.get("ada").unwrap().version;
    assert!(after > before, "the version went from {before} to {after}");
}

#[test]
fn letters_go_on_after_a_restore_whose_only_sender_is_gone_and_whose_report_is_lost() {
    let (mut old, random) = (world(1, &[]), &mut Rng::with_seed(1));
    let homes = ["$map", "$script/operator/hoard"].map(|id| old.map().shard_of(id).id);
    let free = old.map().shards.iter().map(|shard| shard.id).find(|shard| !homes.contains(shard)).unwrap();
    let [letter, inbox]: [Name; 2] = [free, homes[1]].map(|shard| old.id_in(shard, "region"));
    [&letter, &inbox].iter().for_each(|id| _ = old.create(id, Some("hoard"), json!({}), &[]).unwrap());
    old.hold(|message| matches!(message, PeerMessage::Letters(_)));
    old.event(&letter, "send_and_go", json!(inbox)).unwrap();

    let (mut new, mut is_to_lose) = (Cluster::ready(Setup::new(5, 1)), true);
    new.steer(move |message| match message {
        PeerMessage::Letters(report) if report.letters.is_empty() && std::mem::take(&mut is_to_lose) => Fate::Drop,
        _ => Fate::Pass,
    });
    new.restore(&back_up(&mut old, random), random).unwrap();
    new.run_for(10 * SECOND);
    new.create(&letter, Some("hoard"), json!({}), &[]).unwrap();
    assert_eq!(new.event(&letter, "call", json!({ "to": inbox, "name": "echo", "value": 7 })), Ok(json!(7)));
    assert_eq!(new.field(&inbox, "echoes"), 2);
}

#[test]
fn a_clients_event_that_fails_after_a_restore_is_not_listed_as_a_timer() {
    let mut old = world(1, &["till"]);
    old.begin_event("till", "doze", json!({ "ms": 2_000, "fails": true }));
    old.run_for(100 * MS);
    let mut new = restored(&mut old);
    new.run_for(3 * SECOND);
    assert!(new.logs.iter().any(|line| line.text.contains("shut")), "the handler did not end");
    let Failures { failed, waiting, .. } = failures(&mut new, "till");
    assert_eq!((Vec::from_iter(failed.iter().map(|it| it.kind)), waiting), (vec![Kind::Event], 0));
}

#[test]
fn answers_that_their_sender_has_not_heard_fill_many_small_pages() {
    let mut old = world(1, &[]);
    let (hall, shelf) = (old.id_on(1, "hall"), old.id_on(2, "shelf"));
    let desks = Vec::from_iter((0..30).map(|number| format!("{hall}:desk{number}")));
    for id in desks.iter().map(String::as_str).chain([shelf.as_str()]) {
        old.create(id, Some("hoard"), json!({}), &[]).unwrap();
    }
    old.hold(|message| matches!(message, PeerMessage::Receipts { .. }));
    let call = json!({ "to": shelf, "name": "echo", "value": "x".repeat(60_000) });
    desks.iter().for_each(|desk| _ = old.begin_event(desk, "call", call.clone()));
    old.run_for(300 * MS);
    let pages = back_up(&mut old, &mut Rng::with_seed(1));
    assert_eq!(pages.iter().map(|page| page.answers.len()).sum::<usize>(), desks.len());
    let largest = pages.iter().map(|page| wire::encode(page).len()).max();
    assert!(largest < Some(512 << 10), "a page has {largest:?} bytes");
}

#[test]
fn backups_that_were_given_up_do_not_keep_the_next_from_being_taken() {
    let (mut cluster, shard) = (world(1, &[]), Name::from("a"));
    let mut capture = |take: u64| {
        ask(&mut cluster, &shard, Backup::Freeze { take, ms: FREEZE_MS })?;
        let captured = ask(&mut cluster, &shard, Backup::Capture { take });
        cluster.run_for(take * SECOND);
        captured
    };
    for take in 1..=4 {
        capture(take).unwrap();
    }
}

fn start_all(cluster: &mut Cluster) {
    for node in cluster.nodes() {
        if !cluster.host(node).is_up() {
            cluster.start(node);
        }
    }
}

#[test]
fn a_restore_goes_on_through_splits() {
    for join_at in [5, 30] {
        let (mut old, random) = (world(1, &[]), &mut Rng::with_seed(join_at));
        for number in 0..25 {
            let id = format!("purse{number}");
            old.create(&id, Some("hoard"), json!({}), &[("coins", 100)]).unwrap();
            let give = event_op("give", json!(if number == 0 { "nobody" } else { "purse0" }), None, None);
            let request = old.submit(0, Call::new(id, give).key(Key::Caller("order".into())));
            _ = old.wait(request);
        }
        let (pages, mut new, mut sent) = (back_up(&mut old, random), Cluster::ready(Setup::new(5, 1)), 0);
        let split_once = |new: &mut Cluster| {
            sent += 1;
            if sent == join_at {
                start_all(new);
                new.join_five();
                assert!(new.poll_until(20 * SECOND, |new| new.map().shards.len() == 10 && new.is_ready()));
            }
        };
        assert!(new.restore_file(&file_of(&pages), random, split_once).unwrap().is_empty());
        assert_eq!(new.map().shards.len(), 10);
        // The halves are still moving, and `back_up` does not start again after a handover, as the command does.
        start_all(&mut new);
        assert!(new.poll_until(120 * SECOND, |new| is_even(new, &new.nodes(), 1)));
        assert!(contents(&pages) == contents(&back_up(&mut new, random)), "joined at {join_at}");
    }
}
