//! A site is lost under load, and comes back from its archive alone.

use crate::archive::{Archiver, json_lines, try_audit, with};
use crate::backup::{command, succeed};
use crate::cluster::{Cluster, wait_for};
use crate::library::connect;
use lanternfall_client::{Call, Client, Event};
use lanternfall_model::protocol::{Key, Op, Write};
use lanternfall_model::{Items, Packed};
use serde_json::{Value, json};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const INTERVAL_S: u64 = 3;
const BUYERS: u64 = 200;
const STALLS: u64 = 8;
const STEPPERS: usize = 12;

/// A stall pays its takings to the bank on a timer. A loan takes a gem to the bank, waits, and has it sent back.
const STALL: &str = r#"
local stall = {}
function stall._init() world.every(150, "_bank") end
function stall.buy(self, event)
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
    self.state.sold += 1
end
function stall._bank(self)
    local coins = world.count(self.id, "coins")
    if coins > 0 then
        world.trade({ with = "city:bank", give = { coins = coins } })
        self.state.banked += coins
    end
end
function stall.lend(self)
    world.trade({ with = "city:bank", give = { gem = 1 } })
    self.state.lent += 1
    world.sleep(700)
    world.call("city:bank", "repay", self.id, { timeout_ms = 60000 })
    self.state.repaid += 1
end
return stall
"#;
const BANK: &str = "return { repay = function(_, event) world.trade({ with = event.args, give = { gem = 1 } }) end }";

fn now_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond() as u64
}

/// Numbers objects in many shards in turn, each only once the one before is acknowledged. Notes when that was.
async fn step(client: Client, steps: Arc<Mutex<Vec<u64>>>) {
    for number in 0.. {
        let id = format!("step{}", number % STEPPERS);
        let write = Write { set: Packed::from_json(&json!({ "step": number })), ..Write::default() };
        let call = Call::new(id, Op::Write(write)).key(Key::Caller(format!("step-{number}")));
        while client.request(call.clone()).await.is_err() {}
        steps.lock().unwrap().push(now_ms());
    }
}

async fn shop(client: Client, first: u64) {
    for turn in (first..).step_by(7) {
        let stall = format!("s{}:stall", turn % STALLS);
        let purchase = Event::by(&format!("b{}", turn % BUYERS)).offer(Items::of([("coins", 10)]), Items::NONE);
        _ = if first < 3 {
            client.event(&stall, "lend", Event::default())
        } else {
            client.event(&stall, "buy", purchase)
        }
        .await;
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

fn found_the_world(cluster: &Cluster) {
    cluster.ok(1, "PUT", "/v1/scripts/stall", STALL);
    cluster.ok(1, "PUT", "/v1/scripts/bank", BANK);
    let state = json!({ "sold": 0, "banked": 0, "lent": 0, "repaid": 0 });
    let stall = |n| json!({ "id": format!("s{n}:stall"), "script": "stall", "state": state, "items": { "apple": 1_000_000, "gem": 100 } });
    let objects = ((0..BUYERS).map(|n| json!({ "id": format!("b{n}"), "items": { "coins": 1_000_000 } })))
        .chain(
            (0..STEPPERS).map(|n| json!({ "id": format!("step{n}"), "state": { "step": n as i64 - STEPPERS as i64 } })),
        )
        .chain([json!({ "id": "city:bank", "script": "bank" })])
        .chain((0..STALLS).map(stall));
    cluster.ok(1, "POST", "/v1/objects", objects.map(|line| format!("{line}\n")).collect::<String>());
}

/// Restores in these parts, and checks the world. Returns what the first part has printed, and how many steps it holds.
fn restore_and_check(dir: &Path, nodes: usize, parts: &[&str], at: &[&str]) -> (Value, usize) {
    let new = Cluster::start(nodes);
    let restore = |part| with(command("restore", &new, dir), &[at, &["--part", part]].concat());
    let restored = std::thread::scope(|scope| {
        let runs = Vec::from_iter(parts.iter().map(|part| restore(part)).map(|run| scope.spawn(|| succeed(run))));
        Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap()))
    });
    assert!(restored.iter().map(|it| it["suspended_handlers"].as_u64().unwrap()).sum::<u64>() > 0, "{restored:?}");
    let get = |id: &str| new.ok(1, "GET", &format!("/v1/objects/{id}"), "");
    let number = |value: &Value| value.as_i64().unwrap_or(0);

    let mut steps = Vec::from_iter((0..STEPPERS).map(|n| number(&get(&format!("step{n}"))["state"]["step"])));
    steps.sort_unstable();
    assert!(steps.is_sorted_by(|one, next| one + 1 == *next), "these are no one moment: {steps:?}");

    // Every suspended handler ends once, and the timers go on until they have emptied the stalls.
    let is_at_rest = |it: &Value| it["state"]["lent"] == it["state"]["repaid"] && number(&it["items"]["coins"]) == 0;
    let at_rest = |n| wait_for("a stall to come to rest", || Some(get(&format!("s{n}:stall"))).filter(is_at_rest));
    let mut sold = 0;
    for stall in (0..STALLS).map(at_rest) {
        let (own, state, items) = (number(&stall["state"]["sold"]), &stall["state"], &stall["items"]);
        assert_eq!(
            [&items["apple"], &items["gem"], &state["banked"]].map(number),
            [1_000_000 - own, 100, 10 * own],
            "{stall}"
        );
        sold += own;
    }
    assert_eq!(get("city:bank")["items"], json!({ "coins": 10 * sold }));
    let mut bought = 0;
    for items in (0..BUYERS).map(|n| get(&format!("b{n}"))["items"].clone()) {
        assert_eq!(number(&items["coins"]) + 10 * number(&items["apple"]), 1_000_000);
        bought += number(&items["apple"]);
    }
    assert_eq!(bought, sold);
    (restored[0].clone(), (steps[STEPPERS - 1] + 1) as usize)
}

#[test]
fn a_world_whose_every_disk_is_destroyed_comes_back_from_its_archive_as_of_any_of_its_times() {
    let (mut old, dir) = (Cluster::start(5), tempfile::tempdir().unwrap());
    found_the_world(&old);
    let (runtime, steps) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let client = runtime.block_on(connect(&old.file));
    runtime.spawn(step(client.clone(), steps.clone()));
    (0..10).for_each(|first| drop(runtime.spawn(shop(client.clone(), first))));
    wait_for("a loan", || (old.ok(1, "GET", "/v1/objects/city:bank", "")["items"]["gem"] != Value::Null).then_some(()));

    let interval = INTERVAL_S.to_string();
    let start = |old: &Cluster, part| {
        Archiver::start(old, dir.path(), &["--part", part, "--increment-every-s", &interval, "--backup-every-s", "20"])
    };
    let (mut archivers, mut earlier_ms) = (["1/2", "2/2"].map(|part| start(&old, part)), Vec::new());
    for (round, id) in ["city:bank", "s0:stall", "step0"].into_iter().enumerate() {
        // Each part has then saved the same backup.
        archivers[0].next_backup();
        archivers[1].next_backup();
        earlier_ms.push(now_ms());
        let owner = old.owner(1, id);
        old.kill(owner);
        std::thread::sleep(Duration::from_millis(700 * round as u64));
        let [first, second] = archivers;
        archivers = match round % 2 {
            0 => [
                {
                    drop(first);
                    start(&old, "1/2")
                },
                second,
            ],
            _ => [first, {
                drop(second);
                start(&old, "2/2")
            }],
        };
        archivers[1].next_backup();
        old.restart(owner);
    }
    archivers[0].next_backup();
    std::thread::sleep(Duration::from_millis(900 * INTERVAL_S));
    let lost_ms = now_ms();
    old.kill_all();
    drop((archivers, runtime, old));

    let steps = steps.lock().unwrap();
    let acknowledged_by = |ms: u64| steps.partition_point(|acknowledged_ms| *acknowledged_ms < ms);
    let (_, held) = restore_and_check(dir.path(), 7, &["1/3", "2/3", "3/3"], &[]);
    assert!(held >= acknowledged_by(lost_ms - 2_000 * INTERVAL_S), "it lacks more than two intervals");
    for at_ms in earlier_ms {
        let at = jiff::Timestamp::from_millisecond(at_ms as i64).unwrap().to_string();
        let (restored, held) = restore_and_check(dir.path(), 4, &["1/1"], &["--at", &at]);
        let unix_ms = restored["unix_ms"].as_u64().unwrap();
        assert!(unix_ms <= at_ms && held <= 1 + acknowledged_by(unix_ms + 1), "it holds something later than {at}");
        assert!(held >= acknowledged_by(at_ms - 2_000 * INTERVAL_S), "as of {at}, it lacks more than two intervals");
    }
    // The archiver may have been behind in that shard when the site was lost.
    let output = try_audit(dir.path(), &["--object", "city:bank"]);
    let told = String::from_utf8_lossy(&output.stderr);
    let causes = told.split_once("rows may be missing: the history of slots").map(|it| it.1);
    let is_only_behind = causes.is_some_and(|it| it.contains("ends at") && !it.contains("; "));
    assert!(output.status.success() || is_only_behind, "{output:?}");
    assert!(json_lines(&output).len() > 10);
}
