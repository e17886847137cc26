//! A random world is backed up in mid-flight. It and its restore then run to rest, and must agree.

use crate::frames::frame;
use crate::restore::{back_up, restore};
use crate::whole_restores::odd_value;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::backup::{Object, Page, Plans, Row, Transfer};
use lanternfall_model::messages::creator_of_feed;
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Key, Op, Reply, Supply};
use lanternfall_model::{Items, MS, Offer, Packed, Principal, SECOND, items, limits, region_of};
use lanternfall_sim::cluster::{Cluster, RequestId, Setup, event_op};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

const SCRIPT: &str = include_str!("twins.luau");
const IDS: [&str; 5] = ["a:twin", "b:twin", "c:twin", "d:twin", "e:twin"];
const KINDS: &str = "sleep lock store read write call keyed_call failed_call send failed_send refused_send ask timer \
                     watch give mint emit voucher listen ticks retried_send returned_send start offer charge draw forge";
const STEPS: usize = 6;

fn place(cluster: &mut Cluster, avatar: &str, random: &mut Rng) -> u64 {
    let placing = Placing::to(region_of(IDS[random.usize(..IDS.len())]));
    let Ok(Reply::Stay(Some(stay))) = cluster.call(avatar, Op::Place(Box::new(placing))) else { panic!("no stay") };
    stay.number
}

/// Gives the twins their sensors, and avatars inside some of those.
fn world(seed: u64, random: &mut Rng) -> Cluster {
    let mut cluster = Cluster::ready(Setup { seed, ..Setup::new(5, 1) });
    for (name, source) in [("twin", SCRIPT), ("heir", SCRIPT), ("sprout", include_str!("twins-sprout.luau"))] {
        cluster.deploy(name, source).unwrap();
    }
    for id in IDS {
        cluster.create(id, Some("twin"), json!({ "n": 0 }), &[("coins", 1_000)]).unwrap();
        cluster.event(id, "sense", json!(random.choice([0, 3, limits::SENSORS_PER_OBJECT]))).unwrap();
        cluster.call(region_of(id), frame(1, random.usize(1..50), 2.5)).unwrap();
    }
    for avatar in ["ada", "bo"] {
        cluster.create(avatar, None, json!({}), &[("coins", 1_000)]).unwrap();
    }
    cluster
}

/// An object that is at each of its limits.
fn add_hoarder(cluster: &mut Cluster) {
    let id = format!("{:x<1$}", "a:hoarder", limits::ID_BYTES);
    cluster.create(&id, Some("twin"), json!({ "kept": "x".repeat(limits::VALUE_BYTES - 16) }), &[]).unwrap();
    for first in (1..limits::TIMERS_PER_OBJECT).step_by(500) {
        let stores = if first == 1 { limits::STORES_PER_OBJECT } else { 0 };
        cluster.event(&id, "hoard", json!({ "first": first, "last": first + 499, "stores": stores })).unwrap();
    }
    let names = Vec::from_iter((0..limits::ITEM_KINDS).map(|number| format!("{number:064}")));
    let mint = Items::of(names.iter().map(|name| (name.as_str(), limits::COUNT_END - 1)));
    cluster.call(&id, Op::Supply(Box::new(Supply { mint, ..Supply::default() }))).unwrap();
}

/// What operators and game servers do beside the errands.
fn meddle(cluster: &mut Cluster, random: &mut Rng) {
    let id = IDS[random.usize(..IDS.len())];
    match random.u8(..8) {
        0 | 1 => _ = cluster.deploy("twin", &format!("{SCRIPT}-- {}", random.u64(..))).unwrap(),
        2 => _ = cluster.call(id, Op::SetScript { script: "heir".into(), init: false }).unwrap(),
        3 | 4 => _ = place(cluster, "bo", random),
        _ => {}
    }
}

fn errand(kinds: &str, number: usize, stay: u64, random: &mut Rng) -> Call {
    let (at, kinds) = (random.usize(..IDS.len()), Vec::from_iter(kinds.split(' ')));
    let steps = (0..STEPS).map(|step| {
        let is_large = random.u8(..10) == 0;
        json!({
            "name": format!("step{number}-{step}"),
            "kind": random.choice(&kinds),
            "to": IDS[(at + random.usize(1..IDS.len())) % IDS.len()],
            "ms": random.u64(1..400),
            "locks": random.choice([1, limits::LOCKS_PER_HANDLER]),
            "value": if is_large { json!("x".repeat(limits::VALUE_BYTES / 8)) } else { odd_value(random, 0) },
        })
    });
    let offer = Offer::new(Items::of([("coins", 1)]), Items::NONE);
    let call = Call::new(IDS[at], event_op("run", steps.collect(), Some("ada"), Some(offer)));
    let key = Key::Caller(format!("{number:-<0$}", limits::KEY_BYTES));
    call.stay(random.bool().then_some(stay)).key(key).timeout_ms(limits::TIMEOUT_MS)
}

fn begin(cluster: &mut Cluster, errand: &Call) -> RequestId {
    let client = cluster.add_client(Principal::operator(), false);
    cluster.submit(client, errand.clone())
}

/// Each world draws its own serials for unique items.
fn without_serials(held: &Items) -> Vec<(String, u64)> {
    held.iter().map(|(item, count)| (String::from_utf8_lossy(items::kind_of(item)).into(), count)).collect()
}

/// All that a world at rest holds, apart from versions, times and numbers. With no `..`, no new part can be forgotten.
fn contents(pages: Vec<Page>) -> Vec<String> {
    let mut all = Vec::new();
    for page in pages {
        // The errands' answers stand for the keys. Answers and sources are kept only for letters and handlers.
        #[rustfmt::skip]
        let Page {
            scripts, rows, stores, deliveries, transfers, letters, handlers,
            keys: _, answers: _, sources: _, unix_ms: _, clock_ms: _, revision: _, is_first: _, next: _, bytes: _,
        } = page;
        assert!(letters.is_empty() && handlers.is_empty(), "the world is not at rest");
        all.extend(scripts.iter().map(|script| json!(script)));
        for Row { id, object, plans, holds: _ } in rows {
            let Object { creator, script, state, items, state_version, stay, sensors, version: _, life: _ } = object;
            let Plans { awaits_init, timers, watches } = plans.unwrap_or_default();
            all.extend(watches.iter().map(|it| json!([id, it.target, it.handler, it.max_age_ms, it.gap_ms])));
            all.extend(timers.iter().map(|it| json!([id, it.name, it.every_ms, it.args])));
            all.push(json!([
                id,
                creator,
                script,
                state,
                without_serials(&items),
                state_version,
                stay,
                sensors,
                awaits_init
            ]));
        }
        for (id, part) in stores {
            all.extend(part.entries.iter().map(|(key, value)| match creator_of_feed(&id) {
                Some(_) => json!([id, Packed::from_bytes(value.field(b"data"))]),
                None => json!([id, part.store, key, value]),
            }));
        }
        all.extend(deliveries.iter().map(|(id, it)| json!([id, it.kind, it.source, it.args, it.tries, it.had_effect])));
        for Transfer { id, record } in transfers {
            all.push(json!([id, record.with, without_serials(&record.gave), without_serials(&record.got)]));
        }
    }
    let mut lines = Vec::from_iter(all.iter().map(Json::to_string));
    lines.sort();
    lines
}

/// Sends each errand again under its key. Gives their answers, and what the world holds once its listens and sensors have run.
fn outcome(mut cluster: Cluster, errands: &[Call], random: &mut Rng) -> Vec<String> {
    let requests = Vec::from_iter(errands.iter().map(|errand| begin(&mut cluster, errand)));
    let answers = Vec::from_iter(requests.into_iter().map(|it| cluster.wait_for_result(it).unwrap().to_string()));
    cluster.run_for(15 * SECOND);
    for id in IDS {
        cluster.event(id, "cry", Json::Null).unwrap();
        cluster.call(region_of(id), frame(2, 25, 1.5)).unwrap();
    }
    cluster.run_for(SECOND);
    [answers, contents(back_up(&mut cluster, random))].concat()
}

/// The kinds of thing that a backup has.
fn kinds_in(page: &Page) -> impl Iterator<Item = String> {
    let of_row = |Row { object, plans, .. }: &Row| {
        let Plans { timers, watches, .. } = plans.clone().unwrap_or_default();
        [
            ("listen", watches.iter().any(|watch| watch.handler == "_overhear")),
            ("sensor", object.sensors.iter().any(|sensor| !sensor.inside.is_empty())),
            ("stay", object.stay.is_some()),
            ("tick", timers.iter().any(|timer| timer.every_ms.is_some())),
            ("versioned", object.state_version.is_some()),
        ]
    };
    let of_rows = page.rows.iter().flat_map(of_row).filter(|(_, is_there)| *is_there).map(|(kind, _)| kind.into());
    of_rows.chain(page.deliveries.iter().map(|(_, it)| format!("{:?}{:?}", it.stage, it.kind)))
}

#[test]
fn a_random_world_and_its_restore_end_alike() {
    compare_worlds(KINDS);
}

/// A send with a reply is left out, since timing decides whether it is `overloaded` there.
#[test]
fn so_do_they_if_other_letters_wait_behind_a_send_that_is_tried_again() {
    compare_worlds(&KINDS.replace("retried_send", "blocking_send").replace(" ask ", " send "));
}

fn compare_worlds(steps: &str) {
    let (mut handlers, mut letters, mut kinds) = (0, 0, BTreeSet::new());
    for seed in 0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let random = &mut Rng::with_seed(seed);
        let mut first = world(seed, random);
        if seed % 8 == 1 {
            add_hoarder(&mut first);
        }
        let stay = place(&mut first, "ada", random);
        let errands = Vec::from_iter((0..30).map(|number| errand(steps, number, stay, random)));
        for errand in &errands {
            begin(&mut first, errand);
            first.run_for(random.u64(..20 * MS));
            meddle(&mut first, random);
        }
        let pages = back_up(&mut first, random);
        kinds.extend(pages.iter().flat_map(kinds_in));
        handlers += pages.iter().map(|page| page.handlers.len()).sum::<usize>();
        letters += pages.iter().map(|page| page.letters.len()).sum::<usize>();
        let mut second = restore(&pages, random);
        if random.bool() {
            second = restore(&back_up(&mut second, random), random);
        }
        let [first, second] = [first, second].map(|cluster| outcome(cluster, &errands, random));
        let [in_first, in_second] = [&first, &second].map(BTreeSet::from_iter);
        assert!(
            first == second,
            "only the first has {:#?}, and the second {:#?}",
            &in_first - &in_second,
            &in_second - &in_first
        );
    }
    assert!(handlers > 100 && letters > 50, "too little was under way: {handlers} handlers and {letters} letters");
    for kind in "listen sensor stay tick versioned RetryingSend FailedSend FailedRefusedSend".split(' ') {
        assert!(kinds.contains(kind), "no backup had a {kind}, but only {kinds:?}");
    }
}
