//! Stores among rivals, past their limits, and through failovers, splits and restores.

use crate::restore::{back_up, restore};
use crate::strangers::{event, made_by};
use crate::world::{World, world};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::stores::StoreQuery;
use lanternfall_model::{Code, Items, MAP_OBJECT, MS, Name, Offer, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, event_op, node_info};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

fn make(cluster: &mut Cluster, id: &str) {
    let create = Op::Create(Box::new(made_by("alice", "vault", json!({}))));
    cluster.call(id, create).unwrap();
}

/// An object on node 1, whose store has a = 1 and b = 2.
fn vault() -> (Cluster, Name) {
    let mut cluster = world();
    cluster.deploy("vault", include_str!("stores.luau")).unwrap();
    let id: Name = format!("{}:vault", cluster.id_on(1, "r")).into();
    make(&mut cluster, &id);
    cluster.event(&id, "run", json!([["set", "a", 1], ["set", "b", 2]])).unwrap();
    (cluster, id)
}

fn run(cluster: &mut Cluster, id: &str, steps: Json) -> Result<Json, Code> {
    cluster.event(id, "run", steps).map_err(|error| error.code)
}

fn count(cluster: &mut Cluster, id: &str) -> u64 {
    match cluster.call(id, Op::Store(Box::new(("s".into(), StoreQuery::Count)))) {
        Ok(Reply::Stored { count, .. }) => count,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_turn_sees_its_own_changes_and_an_error_undoes_them() {
    let (mut cluster, id) = vault();
    let changes = [json!(["set", "a"]), json!(["set", "c", 9]), json!(["set", "d", "text"]), json!(["set", "0", 2])];
    let reads =
        json!([["get", "a"], ["count"], ["page"], ["page", { "after": "0", "limit": 2 }], ["top", 2], ["top", 9]]);
    let failing = [&changes[..], &[json!(["fail"])]].concat();
    assert_eq!(run(&mut cluster, &id, json!(failing)), Err(Code::ScriptError));
    assert_eq!(run(&mut cluster, &id, reads.clone()), Ok(json!([1, 2, "ab", "ab", "ba", "ba"])));
    let (both, after) =
        ([&changes[..], reads.as_array().unwrap()].concat(), json!(["none", 4, "0bcd", "bc", "c0", "c0b"]));
    assert_eq!(run(&mut cluster, &id, json!(both)), Ok(after.clone()));
    assert_eq!(run(&mut cluster, &id, reads), Ok(after));
}

#[test]
fn ranks_agree_with_a_sorted_list_among_a_turns_own_changes() {
    let ((mut cluster, id), mut rng) = (vault(), fastrand::Rng::with_seed(1));
    let mut scores = BTreeMap::from([("a".to_owned(), 1), ("b".to_owned(), 2)]);
    for _ in 0..300 {
        let (mut steps, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..rng.usize(1..30) {
            let (key, score) = (format!("{}{}", ["_", "k"][rng.usize(..2)], rng.u8(..40)), rng.i32(-6..6));
            let mut sorted: Vec<_> = scores.iter().map(|(key, score)| (-score, key.clone())).collect();
            sorted.sort();
            match rng.u8(..10) {
                0 | 1 => {
                    steps.push(json!(["set", key, rng.bool().then_some("no number")]));
                    scores.remove(&key);
                }
                2..6 => {
                    steps.push(json!(["set", key, score]));
                    scores.insert(key, score);
                }
                6 => {
                    let key = rng.bool().then_some(key);
                    steps.push(json!(["ahead", score, key]));
                    expected.push(json!(sorted.partition_point(|it| *it < (-score, key.clone().unwrap_or_default()))));
                }
                _ => {
                    let (most, skip) = (rng.usize(1..6), rng.usize(..sorted.len() + 9));
                    steps.push(json!(["top", most, skip]));
                    expected.push(json!(String::from_iter(sorted.into_iter().skip(skip).take(most).map(|it| it.1))));
                }
            }
        }
        steps.push(json!(["top", 1, 1e300]));
        expected.push(json!(""));
        assert_eq!(run(&mut cluster, &id, json!(steps)), Ok(json!(expected)), "{steps:?}");
    }
}

#[test]
fn a_handler_that_has_paid_for_its_rank_ends_once_with_it_after_a_failover() {
    let (mut cluster, _) = vault();
    let (id, slow) = (cluster.id_on(1, "board"), cluster.id_on(3, "slow"));
    cluster.create(&id, Some("vault"), json!({}), &[("apple", 100)]).unwrap();
    cluster.create(&slow, Some("vault"), json!({}), &[]).unwrap();
    run(&mut cluster, &id, json!([["set", "a", 1], ["set", "b", 2], ["set", "c", 3]])).unwrap();
    let player = cluster.object_on(3, "player", &[]);
    let reward = cluster.begin(&id, event_op("reward", json!(slow), Some(&player), None));
    cluster.run_for(200 * MS);
    assert_eq!(cluster.count(&player, "apple"), 3);
    cluster.crash(1, Crash::PowerLoss);
    assert_eq!(cluster.wait_for_result(reward), Ok(json!([3, 2])));
    assert_eq!((cluster.count(&player, "apple"), cluster.count(&id, "apple")), (3, 97));
}

#[test]
fn only_a_real_change_raises_the_version_that_the_answer_has() {
    let (mut cluster, id) = vault();
    let before = cluster.get(&id).unwrap().version;
    let mut set = |value: u64| match cluster.call(&id, event("run", json!([["set", "a", value]]))) {
        Ok(Reply::Result { version, .. }) => version,
        other => panic!("{other:?}"),
    };
    let (same, changed) = (set(1), set(5));
    assert!(same == before && changed > before && cluster.get(&id).unwrap().version == changed);
}

#[test]
fn a_paused_turn_is_private_and_runs_again_only_if_what_it_read_has_changed() {
    for (read, rival, found) in [
        (json!(["get", "a"]), json!(["set", "a", 7]), json!(7)),
        (json!(["get", "z"]), json!(["set", "z", 7]), json!(7)),
        (json!(["count"]), json!(["set", "z", 7]), json!(3)),
        (json!(["page"]), json!(["set", "a"]), json!("b")),
        (json!(["top", 1]), json!(["set", "a", 7]), json!("a")),
        (json!(["top", 1, 1]), json!(["set", "z", 7]), json!("b")),
        (json!(["ahead", 1]), json!(["set", "z", 7]), json!(2)),
        (json!(["get", "a"]), json!(["set", "b", 7]), json!(1)),
    ] {
        let (mut cluster, id) = vault();
        let far = cluster.object_on(3, "far", &[]);
        cluster.network.slow(&[1], &[3], 40 * MS);
        let paused = cluster.begin_event(&id, "run", json!([read, ["set", "mine", 0], ["read", far]]));
        cluster.run_for(5 * MS);
        let seen = cluster.call_as_another(&id, event("run", json!([rival, ["get", "mine"]])));
        assert!(matches!(seen, Ok(Reply::Result { result, .. }) if result.to_json() == json!(["none"])));
        assert_eq!(cluster.wait_for_result(paused), Ok(json!([found])), "{read}");
    }
}

#[test]
fn a_turn_that_rivals_keep_outdating_gets_its_way_however_much_it_has_read() {
    for keys in [1, 8_000] {
        let (mut cluster, id) = vault();
        let far = cluster.object_on(3, "far", &[]);
        cluster.network.slow(&[1], &[3], 20 * MS);
        cluster.event(&id, "bump", json!(null)).unwrap();
        cluster.run_for(100 * MS);
        let before = cluster.field(&id, "n").as_u64().unwrap();
        let twice = cluster.event(&id, "survey", json!({ "keys": keys, "far": far })).unwrap().as_u64().unwrap();
        assert!(twice.is_multiple_of(2) && twice / 2 > before, "{twice} after {before}");
    }
}

#[test]
fn an_update_is_never_lost_across_a_wait_or_a_failover() {
    let (effect, sleep, set) = (json!(["set", "begun", 1]), json!(["sleep", 2_000]), json!(["set", "a", 50]));
    for (steps, outcome) in [
        (json!([["get", "a"], sleep, set]), Ok(json!([7]))),
        (json!([effect, ["get", "a"], sleep, set]), Err(Code::Conflict)),
        (json!([effect, ["page"], sleep, set]), Err(Code::Conflict)),
        (json!([effect, ["page"], sleep, ["set", "new", 1]]), Err(Code::Conflict)),
        (json!([effect, ["get", "a"], sleep, ["top", 5], set]), Err(Code::Conflict)),
        (json!([effect, ["top", 2, 1], sleep, set]), Err(Code::Conflict)),
        (json!([effect, ["ahead", 1], ["top", 1, 9], sleep, ["ahead", 1]]), Ok(json!([1, "", 3]))),
        (json!([effect, ["get", "a"], sleep, ["get", "a"], set]), Ok(json!([1, 7]))),
        (json!([effect, ["get", "b"], ["count"], sleep, ["set", "b", 3], set]), Ok(json!([2, 3]))),
    ] {
        for crashes in [false, true] {
            let (mut cluster, id) = vault();
            let sleeper = cluster.begin_event(&id, "run", steps.clone());
            cluster.run_for(50 * MS);
            cluster.call_as_another(&id, event("run", json!([["set", "a", 7], ["set", "new", 7]]))).unwrap();
            if crashes {
                cluster.crash(1, Crash::PowerLoss);
            }
            assert_eq!(cluster.wait_for_result(sleeper).map_err(|error| error.code), outcome, "{steps} {crashes}");
            assert_eq!(
                run(&mut cluster, &id, json!([["get", "a"]])),
                Ok(json!([if outcome.is_ok() && steps.as_array().unwrap().contains(&set) { 50 } else { 7 }]))
            );
        }
    }
    let (mut cluster, id) = vault();
    assert_eq!(cluster.event(&id, "add_twice", json!(null)).map_err(|error| error.code), Err(Code::Conflict));
}

#[test]
fn rivals_that_check_trade_and_record_in_a_store_need_no_lock() {
    let (mut cluster, _) = vault();
    let id = cluster.id_on(1, "office");
    cluster.create(&id, Some("vault"), json!({}), &[("apple", 100)]).unwrap();
    let buyers: Vec<_> = (0..12).map(|n| cluster.object_on(3, &format!("buyer{n}-"), &[("coins", 10)])).collect();
    let offer = Offer::new(Items::of([("coins", 10)]), Items::NONE);
    let claim = |buyer: &Name| cluster.begin(&id, event_op("claim", json!(null), Some(buyer), Some(offer.clone())));
    let claims: Vec<_> = buyers.iter().map(claim).collect();
    let won = claims.into_iter().filter(|claim| cluster.wait_for_result(*claim).unwrap() == true).count();
    assert_eq!((won, count(&mut cluster, &id), cluster.count(&id, "coins")), (3, 3, 30));
}

#[test]
fn bad_calls_are_refused_and_change_nothing() {
    let (mut cluster, id) = vault();
    let many_stores: Vec<_> = (0..64).map(|n| json!(["open", format!("s{n}")])).collect();
    for (steps, code) in [
        (json!([["set", "", 1]]), Code::Invalid),
        (json!([["set", 5, 1]]), Code::Invalid),
        (json!([["set", "k".repeat(257), 1]]), Code::Limit),
        (json!([["top", 0]]), Code::Invalid),
        (json!([["top", 1_001]]), Code::Limit),
        (json!([["top", 1_001, 5]]), Code::Limit),
        (json!([["top", 1, -1]]), Code::Invalid),
        (json!([["top", 1, 0.5]]), Code::Invalid),
        (json!([["top", 1, "1"]]), Code::Invalid),
        (json!([["ahead"]]), Code::Invalid),
        (json!([["ahead", "1"]]), Code::Invalid),
        (json!([["ahead", 1, ""]]), Code::Invalid),
        (json!([["ahead", 1, 5]]), Code::Invalid),
        (json!([["ahead", 1, "k".repeat(257)]]), Code::Limit),
        (json!([["page", { "from": "a" }]]), Code::Invalid),
        (json!([["open", "no spaces"]]), Code::Invalid),
        (json!(many_stores), Code::Limit),
    ] {
        assert_eq!(run(&mut cluster, &id, steps.clone()), Err(code), "{steps}");
    }
    assert_eq!(run(&mut cluster, &id, json!(many_stores[1..])), Ok(json!({})));
    assert_eq!(count(&mut cluster, &id), 2);
}

#[test]
fn stores_stop_at_their_creators_quota_and_go_with_their_object() {
    let (mut cluster, id) = vault();
    let mut fill = |round: u64| {
        cluster.event(&id, "fill", json!({ "from": round * 16, "to": round * 16 + 15, "bytes": 65_000 })).err()
    };
    let (round, refusal) = (0..300).find_map(|round| Some((round, fill(round)?))).expect("no limit");
    assert!(round == 257 && refusal.message.contains("256 MiB"), "in round {round}, {refusal}");
    assert_eq!(run(&mut cluster, &id, json!([["page"]])), Err(Code::Limit));
    let other = format!("{id}2");
    make(&mut cluster, &other);
    let large = json!({ "from": 0, "to": 15, "bytes": 65_000 });
    assert_eq!(cluster.event(&other, "fill", large.clone()).map_err(|error| error.code), Err(Code::Limit));
    run(&mut cluster, &id, json!([["set", "last", 1], ["destroy"]])).unwrap();
    cluster.event(&other, "fill", large).unwrap();
    make(&mut cluster, &id);
    assert_eq!(count(&mut cluster, &id), 0);
}

#[test]
fn stores_of_many_pages_stay_whole_through_splits_and_a_restore() {
    let (mut cluster, _) = vault();
    let ids: Vec<_> = (0..24).map(|n| (format!("r{n}:v"), if n % 8 == 0 { 8_000 } else { 200 })).collect();
    for (id, keys) in &ids {
        make(&mut cluster, id);
        run(&mut cluster, id, json!([["open", "a"], ["open", "z"]])).unwrap();
        for from in (0..*keys).step_by(200) {
            cluster.event(id, "fill", json!({ "from": from, "to": from + 199 })).unwrap();
        }
    }
    for node in 6..=7 {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node))))).unwrap();
        cluster.add_node(node);
    }
    assert!(cluster.poll_until(60 * SECOND, |cluster| cluster.map().shards.len() == 7 && cluster.is_ready()));
    cluster.run_for(10 * SECOND);
    let mut random = fastrand::Rng::with_seed(1);
    let pages = back_up(&mut cluster, &mut random);
    let entries: usize = pages.iter().flat_map(|page| &page.stores).map(|(_, part)| part.entries.len()).sum();
    assert_eq!(entries, 2 + 3 * 8_002 + 21 * 202);
    for world in [&mut restore(&pages, &mut random), &mut cluster] {
        for (id, keys) in &ids {
            assert_eq!(run(world, id, json!([["count"], ["top", 1]])), Ok(json!([keys, format!("k{}", keys - 1)])));
        }
    }
}
