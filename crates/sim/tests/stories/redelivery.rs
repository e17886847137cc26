//! Sends, timers and watches whose handlers fail.

use crate::restore::{back_up, restore, restored};
use crate::strangers::{code, made_by};
use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::deliveries::{FailedOp, Failures, Kind, Stage};
use lanternfall_model::limits::{self, Capacities};
use lanternfall_model::protocol::{Op, Reply, Write};
use lanternfall_model::{Code, Error, MS, Name, NodeId, Packed, Principal, Role, SECOND};
use lanternfall_sim::cluster::Crash;
use lanternfall_sim::{Cluster, Setup};
use serde_json::{Value as Json, json};

/// A shop on node 2, and a depot on node 1.
fn stage(setup: Setup) -> (Cluster, Name, Name) {
    let mut cluster = world_of(setup);
    cluster.deploy("depot", include_str!("redelivery.luau")).unwrap();
    let (shop, depot) = (object(&mut cluster, 2, "shop"), object(&mut cluster, 1, "depot"));
    (cluster, shop, depot)
}

fn object(cluster: &mut Cluster, node: NodeId, name: &str) -> Name {
    let id = cluster.id_on(node, name);
    cluster.create(&id, Some("depot"), json!({ "trail": "", "n": 0 }), &[("hat", 5)]).unwrap();
    assert!(cluster.poll_until(5 * SECOND, |cluster| cluster.owner_of(&id) == Some(node)));
    id
}

fn balk(cluster: &mut Cluster, id: &str, code: Option<&str>) {
    cluster
        .call(id, Op::Write(Write { set: Packed::from_json(&json!({ "balk": code })), ..Write::default() }))
        .unwrap();
}

fn ship(cluster: &mut Cluster, from: &str, to: &str, name: &str, notes: Json) {
    cluster.event(from, "ship", json!({ "to": to, "name": name, "notes": notes })).unwrap();
    cluster.run_for(30 * MS);
}

fn failures(cluster: &mut Cluster, id: &str) -> Failures {
    let Ok(Reply::Failed(failures)) = cluster.call(id, Op::Failed(FailedOp::List)) else { panic!("{id} has no list") };
    *failures
}

fn change_list(cluster: &mut Cluster, id: &str, op: FailedOp) -> Result<u64, Error> {
    let Reply::Count(count) = cluster.call(id, Op::Failed(op))? else { panic!("no count") };
    cluster.run_for(100 * MS);
    Ok(count)
}

#[test]
fn goods_that_were_paid_for_arrive_once_their_buyers_shard_is_back() {
    let (mut cluster, shop, depot) = stage(Setup::new(9, 1));
    let (lost, near) = (object(&mut cluster, 7, "lost"), object(&mut cluster, 2, "near"));
    [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    ship(&mut cluster, &shop, &depot, "hand_over", json!([lost]));
    cluster.run_for(3 * SECOND);
    ship(&mut cluster, &shop, &depot, "hand_over", json!([near]));
    ship(&mut cluster, &near, &depot, "take", json!(["other"]));
    cluster.event(&shop, "ask", json!(depot)).unwrap();
    cluster.run_for(10 * SECOND);
    let Failures { failed, retrying, waiting, .. } = failures(&mut cluster, &depot);
    assert_eq!((failed.len(), retrying[0].error.as_ref().unwrap().code, waiting), (0, Code::Timeout, 2));

    [7, 8].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.field(&depot, "trail"), format!("other called {lost} {near} "));
    assert_eq!([&lost, &near, &depot].map(|id| cluster.count(id, "hat")), [6, 6, 3]);
    assert_eq!(failures(&mut cluster, &depot), Failures::default());
}

#[test]
fn later_sends_wait_for_a_retry_that_takes_a_lock() {
    for loses_owner in [false, true] {
        let (mut cluster, shop, depot) = stage(Setup::new(9, 1));
        let far = object(&mut cluster, 7, "far");
        let set = Packed::from_json(&json!({ "far": far }));
        cluster.call(&depot, Op::Write(Write { set, ..Write::default() })).unwrap();
        [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
        ship(&mut cluster, &shop, &depot, "take_in_turn", json!(["bad"]));
        cluster.run_for(320 * MS);
        ship(&mut cluster, &shop, &depot, "take_in_turn", json!(["later"]));
        cluster.run_for(200 * MS);
        if loses_owner {
            cluster.crash(1, Crash::Kill);
            cluster.run_for(SECOND);
            cluster.start(1);
        }
        cluster.run_for(3 * SECOND);
        [7, 8].into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.field(&depot, "trail"), "bad later ");
        assert_eq!(failures(&mut cluster, &depot), Failures::default());
    }
}

#[test]
fn a_retry_that_sleeps_can_wait_for_a_later_send() {
    let (mut cluster, shop, depot) = stage(Setup::new(5, 1));
    balk(&mut cluster, &depot, Some("timeout"));
    ship(&mut cluster, &shop, &depot, "take_in_the_end", json!(["first"]));
    ship(&mut cluster, &shop, &depot, "take", json!(["awaited"]));
    balk(&mut cluster, &depot, None);
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(&depot, "trail"), "awaited first ");
}

#[test]
fn a_timer_that_is_cancelled_or_put_off_during_a_try_is_not_tried_again() {
    let cases = [("after", Some("one"), "plan_nap"), ("after", Some("one"), "unplan_nap")]
        .into_iter()
        .chain([("after", None, "unplan_nap"), ("every", Some("one"), "unplan_nap")]);
    for (call, id, ending) in cases {
        for (tries_before, mishap) in [(0, "none"), (1, "none"), (0, "crash"), (1, "restore")] {
            let (mut cluster, _, depot) = stage(Setup::new(5, 1));
            balk(&mut cluster, &depot, Some("timeout"));
            cluster.event(&depot, "plan_nap", json!({ "call": call, "ms": 100, "id": id })).unwrap();
            cluster.run_for(SECOND + tries_before * 2 * SECOND);
            cluster.event(&depot, ending, json!({ "call": call, "ms": 3_600_000, "id": id })).unwrap();
            match mishap {
                "crash" => cluster.crash(1, Crash::Kill),
                "restore" => cluster = restored(&mut cluster),
                _ => {}
            }
            cluster.run_for(3 * SECOND);
            balk(&mut cluster, &depot, None);
            cluster.run_for(10 * SECOND);
            assert_eq!(cluster.field(&depot, "trail"), "", "{call} {id:?} {ending} {tries_before} {mishap}");
            assert_eq!(failures(&mut cluster, &depot), Failures::default());
        }
    }
}

#[test]
fn five_codes_are_tried_again_and_all_others_are_listed() {
    let (mut cluster, shop, _) = stage(Setup::new(5, 1));
    for (code, name) in Code::NAMES {
        let depot = object(&mut cluster, 1, name);
        balk(&mut cluster, &depot, Some(name));
        ship(&mut cluster, &shop, &depot, "take", json!(["1", "bad", "2"]));
        balk(&mut cluster, &depot, None);
        cluster.run_for(SECOND);
        let failed = failures(&mut cluster, &depot).failed;
        if ["timeout", "stale", "refused", "overloaded", "conflict"].contains(&name) {
            assert_eq!((cluster.field(&depot, "trail"), failed.len()), (json!("1 bad 2 "), 0), "{name}");
            continue;
        }
        let [it] = &failed[..] else { panic!("{name}: {failed:?}") };
        assert_eq!((it.kind, &it.source, it.error.as_ref().unwrap().code), (Kind::Send, &shop, code));
        assert_eq!([1, 0], [(); 2].map(|()| change_list(&mut cluster, &depot, FailedOp::Retry(None)).unwrap()));
        assert_eq!(cluster.field(&depot, "trail"), "1 2 bad ");
    }
}

#[test]
fn a_handler_that_had_an_effect_runs_again_only_if_it_is_named() {
    let (mut cluster, shop, depot) = stage(Setup::new(5, 1));
    balk(&mut cluster, &depot, Some("timeout"));
    ship(&mut cluster, &shop, &depot, "take_in_part", json!([1]));
    cluster.run_for(SECOND);
    balk(&mut cluster, &depot, None);
    assert_eq!(change_list(&mut cluster, &depot, FailedOp::Retry(None)), Ok(0));
    assert_eq!(cluster.field(&depot, "trail"), "part ");
    let number = failures(&mut cluster, &depot).failed[0].number;
    assert_eq!(change_list(&mut cluster, &depot, FailedOp::Retry(Some(number))), Ok(1));
    assert_eq!(code(cluster.call(&depot, Op::Failed(FailedOp::Retry(Some(number))))), Some(Code::NotFound));
    assert_eq!(cluster.field(&depot, "trail"), "part part ");
}

#[test]
fn a_send_that_no_object_takes_is_listed_by_its_sender() {
    let (mut cluster, shop, _) = stage(Setup::new(5, 1));
    ship(&mut cluster, &shop, "late", "take", json!(["1", "2"]));
    let failed = failures(&mut cluster, &shop).failed;
    assert_eq!(failed.iter().map(|it| (it.kind, &*it.source)).collect::<Vec<_>>(), [(Kind::RefusedSend, "late"); 2]);
    cluster.create("late", Some("depot"), json!({ "trail": "" }), &[]).unwrap();
    assert_eq!(change_list(&mut cluster, &shop, FailedOp::Retry(None)), Ok(2));
    assert_eq!(cluster.field("late", "trail"), "1 2 ");
}

#[test]
fn each_runs_once_and_in_order_wherever_its_owner_crashes_or_a_backup_is_taken() {
    for after_ms in 0..24 {
        let (mut cluster, shop, depot) = stage(Setup { seed: after_ms, ..Setup::new(5, 1) });
        balk(&mut cluster, &depot, Some("refused"));
        ship(&mut cluster, &shop, &depot, "take_slowly", json!(["bad"]));
        ship(&mut cluster, &shop, &depot, "take", json!(["1", "2", "3"]));
        balk(&mut cluster, &depot, None);
        let number = failures(&mut cluster, &depot).retrying[0].number;
        cluster.begin(&depot, Op::Failed(FailedOp::Retry(Some(number))));
        cluster.run_for(after_ms * MS / 2);
        if after_ms % 2 == 0 {
            cluster.crash(1, Crash::PowerLoss);
        } else {
            let random = &mut Rng::with_seed(after_ms);
            cluster = restore(&back_up(&mut cluster, random), random);
        }
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.field(&depot, "trail"), "bad 1 2 3 ", "after {after_ms}");
        assert_eq!(failures(&mut cluster, &depot), Failures::default());
    }
}

#[test]
fn what_waits_and_what_has_failed_survive_splits_and_a_restore() {
    let (mut cluster, shop, _) = stage(Setup { snapshot_after_bytes: 2_000, ..Setup::new(5, 1) });
    let ids: Vec<String> = (0..30).map(|number| format!("r{number}:depot")).collect();
    for id in &ids {
        cluster.create(id, Some("depot"), json!({ "trail": "", "balk": "denied" }), &[]).unwrap();
        ship(&mut cluster, &shop, id, "take", json!(["bad"]));
        balk(&mut cluster, id, Some("stale"));
        ship(&mut cluster, &shop, id, "take", json!(["bad", "1"]));
    }
    let shards = cluster.map().shards.len();
    cluster.join_five();
    cluster.run_for(40 * SECOND);
    assert!(cluster.map().shards.len() > shards);
    let random = &mut Rng::with_seed(1);
    let restored = restore(&back_up(&mut cluster, random), random);
    for mut cluster in [cluster, restored] {
        ids.iter().for_each(|id| balk(&mut cluster, id, None));
        cluster.run_for(61 * SECOND);
        for id in &ids {
            assert_eq!(change_list(&mut cluster, id, FailedOp::Retry(None)), Ok(1));
            assert_eq!(cluster.field(id, "trail"), "bad 1 bad ");
        }
    }
}

#[test]
fn the_gaps_grow_and_after_a_day_later_sends_go_on() {
    let (mut cluster, shop, depot) = stage(Setup::new(5, 1));
    balk(&mut cluster, &depot, Some("conflict"));
    ship(&mut cluster, &shop, &depot, "take", json!(["bad", "1"]));
    cluster.run_for(30 * SECOND);
    let first = failures(&mut cluster, &depot).retrying.remove(0);
    assert!((8..=10).contains(&first.tries), "{first:?}");
    assert!((limits::RETRY_SPAN_MS - first.gives_up_ms).abs_diff(30_000) < 1_000, "{first:?}");

    // The rest of the day passes in the backup.
    let random = &mut Rng::with_seed(1);
    let mut pages = back_up(&mut cluster, random);
    pages
        .iter_mut()
        .flat_map(|page| &mut page.deliveries)
        .for_each(|(_, it)| it.gives_up_ms = it.gives_up_ms.min(9_000));
    let mut cluster = restore(&pages, random);
    assert_eq!(cluster.field(&depot, "trail"), "");
    cluster.run_for(70 * SECOND);
    let Failures { failed, waiting, .. } = failures(&mut cluster, &depot);
    assert_eq!((cluster.field(&depot, "trail"), failed[0].stage, waiting), (json!("1 "), Stage::Failed, 0));
}

#[test]
fn a_timer_is_tried_again_unless_it_is_cancelled_or_set_again() {
    let again = json!({ "call": "after", "ms": 10, "note": "new" });
    for (call, next, trail) in [
        ("after", None, "bad "),
        ("every", None, "bad "),
        ("after", Some(("unplan", json!(null))), ""),
        ("after", Some(("plan", again)), "new "),
    ] {
        let (mut cluster, _, depot) = stage(Setup::new(5, 1));
        balk(&mut cluster, &depot, Some("overloaded"));
        cluster.event(&depot, "plan", json!({ "call": call, "ms": 10_000, "note": "bad" })).unwrap();
        cluster.run_for(11 * SECOND);
        next.into_iter().for_each(|(name, args)| _ = cluster.event(&depot, name, args).unwrap());
        balk(&mut cluster, &depot, None);
        cluster.run_for(5 * SECOND);
        assert_eq!(
            (cluster.field(&depot, "trail"), failures(&mut cluster, &depot)),
            (json!(trail), Failures::default())
        );
    }
}

#[test]
fn ticks_that_keep_failing_are_one_entry() {
    let (mut cluster, _, depot) = stage(Setup::new(5, 1));
    cluster.event(&depot, "plan", json!({ "call": "every", "ms": 10, "note": "bad" })).unwrap();
    for (code, expected) in [("stale", (0, 1)), ("invalid", (1, 0))] {
        balk(&mut cluster, &depot, Some(code));
        cluster.run_for(SECOND);
        let Failures { failed, waiting, .. } = failures(&mut cluster, &depot);
        assert_eq!((failed.len(), waiting), expected);
    }
    assert!(failures(&mut cluster, &depot).failed[0].tries > 150);
}

#[test]
fn a_watch_is_tried_again_with_the_newest_view() {
    for code in ["timeout", "denied"] {
        let (mut cluster, shop, depot) = stage(Setup::new(5, 1));
        balk(&mut cluster, &depot, Some(code));
        cluster.event(&depot, "follow", json!(shop)).unwrap();
        (1..=2).for_each(|n| cluster.set_n(&shop, n));
        cluster.run_for(SECOND);
        balk(&mut cluster, &depot, None);
        assert_eq!(change_list(&mut cluster, &depot, FailedOp::Retry(None)), Ok(u64::from(code == "denied")));
        cluster.run_for(10 * SECOND);
        assert_eq!(
            (cluster.field(&depot, "trail"), failures(&mut cluster, &depot)),
            (json!("2 "), Failures::default())
        );
    }
}

#[test]
fn sends_past_the_room_behind_a_retry_are_listed_by_their_sender() {
    let capacities = Capacities { undelivered_bytes: 2_000, ..Capacities::default() };
    let (mut cluster, shop, depot) = stage(Setup { capacities, ..Setup::new(5, 1) });
    balk(&mut cluster, &depot, Some("stale"));
    ship(&mut cluster, &shop, &depot, "take", json!(["bad", "1", "2", "3", "4"]));
    let Failures { retrying, waiting, .. } = failures(&mut cluster, &depot);
    assert_eq!((waiting, failures(&mut cluster, &shop).failed.len()), (3, 2));
    assert_eq!(change_list(&mut cluster, &depot, FailedOp::Clear(Some(retrying[0].number))), Ok(1));
    assert_eq!(change_list(&mut cluster, &shop, FailedOp::Retry(None)), Ok(2));
    assert_eq!(cluster.field(&depot, "trail"), "1 2 3 4 ");
}

#[test]
fn a_list_keeps_every_send_and_shows_the_latest() {
    let (mut cluster, shop, depot) = stage(Setup::new(5, 1));
    cluster.call("far:rogue", Op::Create(Box::new(made_by("mallory", "depot", json!({}))))).unwrap();
    for (from, first) in [("far:rogue", 0), (&*shop, 600), (&*shop, 1_200), ("far:rogue", 1_800)] {
        ship(&mut cluster, from, &depot, "missing", (first..first + 600).collect());
        cluster.run_for(SECOND);
    }
    cluster.fail_over(&depot);
    let Failures { failed, earlier, .. } = failures(&mut cluster, &depot);
    let shown: Vec<_> = failed.iter().map(|it| it.args.to_json()).collect();
    assert_eq!((shown, earlier), ((1_400..2_400).map(Json::from).collect::<Vec<_>>(), 1_400));
    assert_eq!(change_list(&mut cluster, &depot, FailedOp::Clear(None)), Ok(2_400));
}

fn failure_count(cluster: &mut Cluster, id: &str) -> usize {
    let Failures { failed, earlier, .. } = failures(cluster, id);
    failed.len() + earlier as usize
}

#[test]
fn a_strangers_failed_sends_stop_at_their_own_bound_and_the_rest_stay_with_their_sender() {
    let (mut cluster, shop, depot) = stage(Setup::new(5, 1));
    let rogue = lanternfall_model::format_name!("{}:main", cluster.id_on(3, "rogue"));
    cluster.call(&rogue, Op::Create(Box::new(made_by("mallory", "depot", json!({}))))).unwrap();
    (0..50).for_each(|_| ship(&mut cluster, &rogue, &depot, "missing", json!(["x".repeat(60_000)])));
    let taken = limits::STRANGERS_FAILED_BYTES.div_ceil(60_400);
    assert_eq!([&depot, &rogue].map(|id| failure_count(&mut cluster, id)), [taken, 50 - taken]);
    ship(&mut cluster, &shop, &depot, "missing", json!([1]));
    assert_eq!([&depot, &shop].map(|id| failure_count(&mut cluster, id)), [taken + 1, 0]);
}

#[test]
fn full_lists_drop_nothing_and_refuse_new_sends_until_room_is_made() {
    let (mut cluster, _, _) = stage(Setup::new(5, 1));
    let [shop, yard, shed] = [(2, "shop"), (1, "yard"), (1, "shed")].map(|(node, name)| {
        let id = format!("{}:a", cluster.id_on(node, name));
        cluster.call(&id, Op::Create(Box::new(made_by("cleo", "depot", json!({}))))).unwrap();
        id
    });
    let ship_to = |cluster: &mut Cluster, to: &str| {
        let shipped =
            cluster.event(&shop, "ship", json!({ "to": to, "name": "missing", "notes": ["x".repeat(60_000)] }));
        cluster.run_for(10 * MS);
        shipped.map_err(|error| error.code)
    };
    let most = limits::FAILED_BYTES / 60_000;
    let saved = (0..3 * most).take_while(|_| ship_to(&mut cluster, &yard).is_ok()).count();
    assert_eq!(ship_to(&mut cluster, &shed), Err(Code::Overloaded));
    let kept = [&yard, &shop].map(|id| failure_count(&mut cluster, id));
    assert!(kept[0] + kept[1] == saved && kept.iter().all(|count| (most - 10..=most).contains(count)), "{kept:?}");

    cluster.call(&yard, Op::Delete).unwrap();
    assert!(change_list(&mut cluster, &shop, FailedOp::Clear(None)).unwrap() > 100);
    ship_to(&mut cluster, &shed).unwrap();
    assert_eq!(failure_count(&mut cluster, &shed), 1);
}

/// Mallory's notes each send to an id that is free, and destroy themselves before or after they hear of that.
fn post_notes(cluster: &mut Cluster, ids: &[String]) {
    let post = "world.send('no:one', 'take', self.id) if event.args then world.sleep(50) end world.destroy()";
    cluster.deploy("note", &format!("return {{ post = function(self, event) {post} end }}")).unwrap();
    for (at, id) in ids.iter().enumerate() {
        cluster.call(id, Op::Create(Box::new(made_by("mallory", "note", json!({}))))).unwrap();
        cluster.event(id, "post", json!(at % 2 == 1)).unwrap();
    }
    cluster.run_for(SECOND);
}

#[test]
fn a_refused_send_whose_sender_is_gone_can_be_retried() {
    let (mut cluster, _, _) = stage(Setup { snapshot_after_bytes: 2_000, ..Setup::new(5, 1) });
    let ids = Vec::from_iter((0..30).map(|number| format!("r{number}:note")));
    post_notes(&mut cluster, &ids);
    cluster.fail_over(&ids[0]);
    let shards = cluster.map().shards.len();
    cluster.join_five();
    cluster.run_for(40 * SECOND);
    assert!(cluster.map().shards.len() > shards);
    let random = &mut Rng::with_seed(1);
    for mut cluster in [restore(&back_up(&mut cluster, random), random), cluster] {
        cluster.create("no:one", Some("depot"), json!({ "trail": "" }), &[]).unwrap();
        for id in &ids {
            assert_eq!(change_list(&mut cluster, id, FailedOp::Retry(None)), Ok(1), "no list keeps the send");
            assert_eq!(code(cluster.call(id, Op::Failed(FailedOp::List))), Some(Code::NotFound));
        }
        assert_eq!(cluster.field("no:one", "trail"), ids.join(" ") + " ");
    }
}

#[test]
fn the_sends_of_a_destroyed_object_are_its_creators_whoever_has_its_id() {
    let (mut cluster, _, _) = stage(Setup::new(5, 1));
    post_notes(&mut cluster, &["r:note".into()]);
    let number = failures(&mut cluster, "r:note").failed[0].number;
    let ask = |cluster: &mut Cluster, name: &str, op| {
        let client = cluster.add_client(Principal::new(Role::Creator, name.into()), false);
        let request = cluster.submit(client, Call::new("r:note", Op::Failed(op)));
        cluster.wait(request)
    };
    assert_eq!(code(ask(&mut cluster, "cleo", FailedOp::List)), Some(Code::NotFound));

    cluster.call("r:note", Op::Create(Box::new(made_by("cleo", "depot", json!({}))))).unwrap();
    assert_eq!(ask(&mut cluster, "cleo", FailedOp::List), Ok(Reply::Failed(Box::default())));
    assert_eq!(ask(&mut cluster, "cleo", FailedOp::Clear(None)), Ok(Reply::Count(0)));
    assert_eq!(code(ask(&mut cluster, "cleo", FailedOp::Retry(Some(number)))), Some(Code::NotFound));
    ship(&mut cluster, "r:note", "no:other", "take", json!(["cleo's"]));
    ship(&mut cluster, "r:note", "r:note", "missing", json!(["cleo's"]));
    let Ok(Reply::Failed(list)) = ask(&mut cluster, "mallory", FailedOp::List) else { panic!("mallory has no list") };
    assert_eq!((list.failed.len(), list.earlier, failure_count(&mut cluster, "r:note")), (1, 0, 3));
    assert_eq!(code(ask(&mut cluster, "mallory", FailedOp::Retry(Some(number)))), Some(Code::Conflict));

    cluster.call("r:note", Op::Delete).unwrap();
    assert_eq!(ask(&mut cluster, "mallory", FailedOp::Retry(None)), Ok(Reply::Count(1)));
    assert_eq!(ask(&mut cluster, "cleo", FailedOp::Clear(None)), Ok(Reply::Count(1)));
}

#[test]
fn the_sends_of_destroyed_objects_are_bounded_and_the_refusal_names_one() {
    let mut cluster = world_of(Setup::new(5, 1));
    let post = "for _ = 1, 15 do world.send('no:one', 'take', string.rep('x', 60000)) end world.destroy()";
    cluster.deploy("note", &format!("return {{ post = function() {post} end }}")).unwrap();
    let refusal = (10..=12 + limits::FAILED_BYTES / 900_000).find_map(|number| {
        let id = format!("r:{number}");
        cluster.call(&id, Op::Create(Box::new(made_by("mallory", "note", json!({}))))).unwrap();
        cluster.run_for(200 * MS);
        cluster.event(&id, "post", json!(null)).err().map(|error| (id, error))
    });
    let (id, error) = refusal.expect("the lists have a bound");
    assert!(error.code == Code::Overloaded && error.message.contains("lanternfall failed r:10"), "{error}");
    assert_eq!(change_list(&mut cluster, "r:10", FailedOp::Clear(None)), Ok(15));
    cluster.event(&id, "post", json!(null)).unwrap();
}

#[test]
fn a_creator_or_an_operator_can_find_and_clear_all_that_destroyed_objects_have_left() {
    for (role, name) in [(Role::Creator, "mallory"), (Role::Operator, "olga")] {
        let (mut cluster, _, _) = stage(Setup::new(5, 1));
        let ids = Vec::from_iter((10..30).map(|number| format!("r:{number}")));
        post_notes(&mut cluster, &ids);
        for (creator, id) in [("cleo", "r:10"), ("mallory", "r:desk")] {
            cluster.call(id, Op::Create(Box::new(made_by(creator, "depot", json!({}))))).unwrap();
        }
        ship(&mut cluster, "r:desk", "no:one", "take", json!(["from one that is still there"]));
        cluster.fail_over("r:desk");
        let mut ask = |(role, name): (Role, &str), id: &str, op| {
            let client = cluster.add_client(Principal::new(role, name.into()), false);
            let request = cluster.submit(client, Call::new(id, Op::Failed(op)));
            cluster.wait(request).unwrap()
        };
        assert_eq!(ask((Role::Creator, "cleo"), "r:10", FailedOp::List), Reply::Failed(Box::default()));
        let Reply::Failed(list) = ask((role, name), "r:desk", FailedOp::List) else { panic!("no list") };
        assert_eq!(Vec::from_iter(list.destroyed.iter().map(Name::as_str)), ids);
        for id in &list.destroyed {
            assert_eq!(ask((role, name), id, FailedOp::Clear(None)), Reply::Count(1));
        }
        assert_eq!(failures(&mut cluster, "r:desk").destroyed, Vec::<Name>::new());
    }
}
