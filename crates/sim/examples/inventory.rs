//! What a purchase costs five simulated nodes in one thread, by the size of the buyer's inventory.

use lanternfall_model::{Items, Offer};
use lanternfall_sim::cluster::{Cluster, Setup, event_op};
use serde_json::json;
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BUYERS: usize = 50;
const ROUNDS: usize = 60;
const STALL: &str = r#"return { buy = function(self, event)
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { pear = 1 } })
end }"#;

/// The median round's time for each purchase. The other kinds sort first, which is the worst case.
fn purchase_us(kinds: usize, name_bytes: usize) -> f64 {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    let names = Vec::from_iter((1..kinds).map(|kind| format!("{kind:0name_bytes$}")));
    let items = Vec::from_iter(names.iter().map(|name| (name.as_str(), 1)).chain([("coins", 1_000_000)]));
    cluster.deploy("stall", STALL).unwrap();
    for buyer in 0..BUYERS {
        cluster.create(&format!("a{buyer}"), None, json!({}), &items).unwrap();
        cluster.create(&format!("r{buyer}:stall"), Some("stall"), json!({}), &[("pear", 1_000_000)]).unwrap();
    }
    let offer = Offer::new(Items::of([("coins", 10)]), Items::of([("pear", 1)]));
    let round = |_| {
        let started = Instant::now();
        let buy = |buyer| event_op("buy", json!(null), Some(&format!("a{buyer}")), Some(offer.clone()));
        let requests = Vec::from_iter((0..BUYERS).map(|buyer| cluster.begin(&format!("r{buyer}:stall"), buy(buyer))));
        requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
        started.elapsed()
    };
    let mut times = Vec::from_iter((0..ROUNDS).map(round));
    times.sort();
    times[ROUNDS / 2].as_secs_f64() * 1e6 / BUYERS as f64
}

fn main() {
    for (kinds, name_bytes) in [(1, 8), (20, 8), (5_000, 8), (5_000, 64)] {
        println!("{kinds} kinds, names of {name_bytes} bytes: {:.1} µs", purchase_us(kinds, name_bytes));
    }
}
