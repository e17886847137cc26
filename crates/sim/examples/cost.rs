//! A steady load on five simulated nodes in one thread, for a profiler. Virtual time keeps it the same on a busy
//! machine, or under `valgrind --tool=callgrind --toggle-collect='*measured*'`.
//!
//! Usage: `cost key-check|market|door|reward|greet|toll|fresh|move [REQUESTS [AVATARS]]`. With many avatars, most of the cost is cache misses.

use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Items, MS, Name, Offer, Packed, Principal, format_name};
use lanternfall_sim::cluster::{Cluster, Setup, create_op, event_op};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AVATARS_PER_PLACE: usize = 5;
const EACH_MS: usize = 400;
const SCRIPT: &str = r#"
local place = {}
place["key-check"] = function(self, event) return world.count(event.avatar, "brass-key") > 0 end
function place.market(self, event)
    world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
    self.state.sold += 1
    return self.state.sold
end
function place.door(self, event)
    self.state.sold += world.read(event.avatar).state.step
    world.after(5000, "_close")
end
function place._close(self) end
function place.reward(_, event) return world.write(event.avatar, { add = { step = 1 } }) end
function place.greet(_, event) return world.call(event.avatar, "ring") end
function place.toll(self, event) world.write(event.avatar, { add = { step = self.state.price } }); self.state.sold += 1 end
function place.fresh(_, event) return world.read(event.avatar, { fresh = true }).state.step end
function place.ring(self) self.state.step += 1; return self.state.step end
return place
"#;

fn calls(work: &str, count: usize, avatars: usize) -> Vec<Call> {
    let offer = Offer::new(Items::of([("coins", 10)]), Items::of([("apple", 1)]));
    let call = |index: usize| {
        let avatar = index * 7_919 % avatars;
        let (place, avatar): (Name, Name) =
            (format_name!("r{}:place", avatar % (avatars / AVATARS_PER_PLACE)), format_name!("a-{avatar}"));
        if work == "move" {
            let set = Packed::from_json(&json!({ "position": [index as f64 + 0.5, 1.5, 2.5], "step": index }));
            return Call::new(avatar, Op::Write(Write { set, ..Write::default() }));
        }
        Call::new(place, event_op(work, json!(null), Some(&avatar), (work == "market").then(|| offer.clone())))
    };
    (0..count).map(call).collect()
}

fn drive(cluster: &mut Cluster, client: usize, calls: Vec<Call>) {
    let mut requests = Vec::with_capacity(calls.len());
    for (index, call) in calls.into_iter().enumerate() {
        requests.push(cluster.submit(client, call));
        if index % (4 * EACH_MS) == 0 {
            cluster.run_for(4 * MS);
        }
    }
    cluster.run_for(200 * MS);
    let failed = requests.into_iter().map(|request| cluster.outcome(request)).find(|it| !matches!(it, Some(Ok(_))));
    assert_eq!(failed, None);
}

#[inline(never)]
fn measured(cluster: &mut Cluster, client: usize, calls: Vec<Call>) {
    drive(cluster, client, calls);
}

fn main() {
    let work = std::env::args().nth(1).expect("name the work");
    let number = |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let (count, population) = (number(2, 100_000), number(3, 5_000));
    let mut cluster = Cluster::ready(Setup { snapshot_after_bytes: 8 << 20, step_gap: 2 * MS, ..Setup::new(5, 4) });
    let client = cluster.add_client(Principal::operator(), false);
    cluster.deploy("place", SCRIPT).expect("the script is sound");
    let place = create_op(Some("place"), json!({ "price": 10, "sold": 0 }), &[("apple", 1 << 40)]);
    let avatar = create_op(
        (work == "greet").then_some("place"),
        json!({ "name": "Walker", "step": 1 }),
        &[("coins", 1 << 40), ("brass-key", 1)],
    );
    let places =
        (0..population / AVATARS_PER_PLACE).map(|index| Call::new(format_name!("r{index}:place"), place.clone()));
    let avatars = (0..population).map(|index| Call::new(format_name!("a-{index}"), avatar.clone()));
    drive(&mut cluster, client, places.chain(avatars).collect());
    drive(&mut cluster, client, calls(&work, 3 * population, population));
    let (calls, began) = (calls(&work, count, population), std::time::Instant::now());
    measured(&mut cluster, client, calls);
    println!(
        "{:.2} µs a request, with the client and the simulator",
        began.elapsed().as_secs_f64() * 1e6 / count as f64
    );
}
