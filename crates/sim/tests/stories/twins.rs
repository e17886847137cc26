//! A random world is backed up in mid-flight. It and its restore then run to rest, and must agree.

use crate::restore::{back_up, restore};
use crate::whole_restores::odd_value;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::backup::Page;
use lanternfall_model::messages::creator_of_feed;
use lanternfall_model::protocol::Key;
use lanternfall_model::{MS, Packed, Principal, SECOND, limits};
use lanternfall_sim::cluster::{Cluster, RequestId, Setup, event_op};
use serde_json::{Value as Json, json};

const IDS: [&str; 5] = ["a:twin", "b:twin", "c:twin", "d:twin", "e:twin"];
const KINDS: &str = "sleep lock store read write call keyed_call failed_call send failed_send refused_send ask timer \
                     watch give mint emit voucher";
const STEPS: usize = 6;

fn errand(number: usize, random: &mut Rng) -> Call {
    let (at, kinds) = (random.usize(..IDS.len()), Vec::from_iter(KINDS.split(' ')));
    let steps = (0..STEPS).map(|step| {
        let is_large = random.u8(..10) == 0;
        json!({
            "name": format!("step{number}-{step}"),
            "kind": random.choice(&kinds),
            "to": IDS[(at + random.usize(1..IDS.len())) % IDS.len()],
            "ms": random.u64(1..400),
            "value": if is_large { json!("x".repeat(limits::VALUE_BYTES / 8)) } else { odd_value(random, 0) },
        })
    });
    let call = Call::new(IDS[at], event_op("run", steps.collect(), None, None));
    call.key(Key::Caller(format!("errand-{number}"))).timeout_ms(limits::TIMEOUT_MS)
}

fn begin(cluster: &mut Cluster, errand: &Call) -> RequestId {
    let client = cluster.add_client(Principal::operator(), false);
    cluster.submit(client, errand.clone())
}

/// All that a world at rest holds, apart from versions, times and numbers.
fn contents(pages: Vec<Page>) -> Vec<String> {
    let mut all = Vec::new();
    for Page { rows, stores, deliveries, transfers, letters, handlers, .. } in pages {
        assert!(letters.is_empty() && handlers.is_empty(), "the world is not at rest");
        for row in rows {
            let (plans, object) = (row.plans.unwrap_or_default(), row.object);
            all.extend(plans.watches.iter().map(|watch| json!([row.id, watch.target])));
            all.push(json!([row.id, object.creator, object.script, object.state, object.items, plans.timers]));
        }
        for (id, part) in stores {
            all.extend(part.entries.iter().map(|(key, value)| match creator_of_feed(&id) {
                Some(_) => json!([id, Packed::from_bytes(value.field(b"data"))]),
                None => json!([id, part.store, key, value]),
            }));
        }
        all.extend(deliveries.iter().map(|(id, it)| json!([id, it.kind, it.source, it.args, it.tries, it.had_effect])));
        all.extend(transfers.iter().map(|it| json!([it.id, it.record.with, it.record.gave, it.record.got])));
    }
    let mut lines = Vec::from_iter(all.iter().map(Json::to_string));
    lines.sort();
    lines
}

/// Sends each errand again under its key. Gives their answers, and then what the world holds.
fn outcome(mut cluster: Cluster, errands: &[Call], random: &mut Rng) -> Vec<String> {
    let requests = Vec::from_iter(errands.iter().map(|errand| begin(&mut cluster, errand)));
    let answers = Vec::from_iter(requests.into_iter().map(|it| cluster.wait_for_result(it).unwrap().to_string()));
    cluster.run_for(15 * SECOND);
    [answers, contents(back_up(&mut cluster, random))].concat()
}

#[test]
fn a_random_world_and_its_restore_end_alike() {
    let (mut handlers, mut letters) = (0, 0);
    for seed in 0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let (mut first, random) = (Cluster::ready(Setup { seed, ..Setup::new(5, 1) }), &mut Rng::with_seed(seed));
        first.deploy("twin", include_str!("twins.luau")).unwrap();
        for id in IDS {
            first.create(id, Some("twin"), json!({ "n": 0 }), &[("coins", 1_000)]).unwrap();
        }
        let errands = Vec::from_iter((0..30).map(|number| errand(number, random)));
        for errand in &errands {
            begin(&mut first, errand);
            first.run_for(random.u64(..20 * MS));
        }
        let pages = back_up(&mut first, random);
        handlers += pages.iter().map(|page| page.handlers.len()).sum::<usize>();
        letters += pages.iter().map(|page| page.letters.len()).sum::<usize>();
        let mut second = restore(&pages, random);
        if random.bool() {
            second = restore(&back_up(&mut second, random), random);
        }
        let [first, second] = [first, second].map(|cluster| outcome(cluster, &errands, random));
        let difference = first.iter().zip(&second).find(|(first, second)| first != second);
        assert_eq!((difference, first.len()), (None, second.len()));
    }
    assert!(handlers > 100 && letters > 50, "too little was under way: {handlers} handlers and {letters} letters");
}
