//! Random handlers that sell from a stock across their sleeps, several at once. Each would be right if it ran alone.

use crate::rig::*;
use fastrand::Rng;
use lanternfall_model::{Code, Packed};
use lanternfall_script::{Call, lint};
use serde_json::{Value as Json, json};

const STOCK: i64 = 2;

/// Where the stock lies, as the bodies of `get` and `put`.
const PLACES: [(&str, &str); 5] = [
    ("self.state.n", "self.state.n = v"),
    ("self.state.t.n", "self.state.t.n = v"),
    ("shelf.n", "self.state.t.n = v"),
    ("store:get('n')", "store:set('n', v)"),
    ("store:get('t').n", "store:get('t').n = v"),
];

/// A sale takes one from the stock, and files an order under what is left.
const WORDS: [(&str, &[&str]); 7] = [
    ("FIRST", &["", "", "self.state.calls += 1", "put(math.min(9, get() + 0))", "put(get() + 1 - 1)", "print(get())"]),
    (
        "AGAIN",
        &[
            "",
            "TEST",
            "TEST",
            "TEST",
            "TEST",
            "seen = get(); TEST",
            "print(get())",
            "if get() ~= seen then return false end",
        ],
    ),
    (
        "TEST",
        &[
            "if get() <= 0 then return false end",
            "if seen <= 0 then return false end",
            "if not (get() > 0) then return false end",
            "for _ = 1, 1 do if get() <= 0 then return false end end",
            "if ({ [0] = function() return true end, print, print })[get()]() then return false end",
            "local any = false; local _ = get() > 0 and not (function() any = true end)(); if not any then return false end",
            "if seen == self.state.none then return false end",
        ],
    ),
    (
        "TAKE",
        &[
            "put(get() - 1); left = get()",
            "left = get() - 1; put(left)",
            "put(get() - 1); left = seen - 1",
            "left = seen - 1; put(left)",
            "left = get() - 1; GAP; put(left)",
            "left = get() - 1; GAP; put(get() - 1)",
            "put(math.max(0, get() - 1)); left = get()",
            "if not pcall(function() put(get() - 1) end) then return false end; left = get()",
            "for _ = 1, 1 do if get() <= 0 then return false end; GAP; put(math.max(0, get() - 1)) end; left = get()",
        ],
    ),
    ("FILE", &["self.state.orders[`o{left}`] = true", "store:set(`o{left}`, true)"]),
    ("GAP", &["", "", "", "world.sleep(1)", "pcall(world.sleep, 1)"]),
    (";", &["\n"]),
];

fn body(random: &mut Rng) -> String {
    let place = random.choice(PLACES).unwrap();
    let steps =
        "FIRST; GAP; local seen, left = get(), nil; TEST; world.sleep(1); AGAIN; GAP; TAKE; GAP; FILE; return true";
    spelled(random, place, steps)
}

fn spelled(random: &mut Rng, (get, put): (&str, &str), steps: &str) -> String {
    // Most handlers spell all their tests alike.
    let mut steps = fill(random, steps.into(), &WORDS[..2]);
    if random.u8(..4) > 0 {
        steps = steps.replace("TEST", &fill(random, "TEST".into(), &WORDS));
    }
    // And some sleep only once.
    if random.u8(..4) == 0 {
        steps = steps.replace("GAP", "");
    }
    format!(
        "local store, shelf = world.store('s'), self.state.t
        local function get() return {get} end
        local function put(v) {put} end
        {}",
        fill(random, steps, &WORDS)
    )
}

/// Runs four buyers in any order. Returns how many were served, and how many failed after an effect.
fn race(rig: &mut Rig, random: &mut Rng) -> (i64, i64) {
    let mut buyers = Vec::from_iter((0..4).map(|_| (None, false)));
    let (mut sold, mut failed) = (0, 0);
    while !buyers.is_empty() {
        let (asleep, had_effect) = buyers.swap_remove(random.usize(..buyers.len()));
        (rig.host.had_effect, rig.host.calls, rig.host.sets, rig.patches) =
            (had_effect, Vec::new(), Vec::new(), Vec::new());
        let step = match asleep {
            Some((handler, wait)) => {
                rig.host.waiting = vec![wait];
                rig.resume(handler, 0)
            }
            None => rig.start(),
        };
        let has_changed = !rig.patches.is_empty() || rig.host.calls.iter().any(|call| matches!(call, Call::Set { .. }));
        match step {
            Step::Waits(handler) => {
                buyers.push((Some((handler, rig.host.waiting.pop().unwrap())), had_effect || has_changed))
            }
            Step::Restart => buyers.push((None, false)),
            Step::Done(Json::Null) => {
                rig.event.name = "take".into();
                rig.run().unwrap();
                rig.event.name = "go".into();
            }
            Step::Done(result) => sold += i64::from(result == true),
            Step::Failed(error, _) => {
                assert_eq!(error.code, Code::Conflict, "{error}");
                failed += 1;
            }
        }
    }
    (sold, failed)
}

/// The sale is left to another handler, which the test runs as soon as the sleeper has asked for it.
#[test]
fn no_sleeper_has_a_later_handler_oversell() {
    const ASKS: &[&str] = &[
        "world.send(self.id, 'take')",
        "world.after(0, 'take')",
        "world.send('r:post', 'ship', nil, { reply = 'take' })",
    ];
    for seed in 0..1_000 {
        let mut random = Rng::with_seed(seed);
        let place = random.choice(PLACES).unwrap();
        let steps =
            fill(&mut random, "GAP; local seen = get(); TEST; world.sleep(1); AGAIN; ASK".into(), &[("ASK", ASKS)]);
        let [go, take] = [&steps, "put(get() - 1)"].map(|steps| spelled(&mut random, place, steps));
        let source = format!("return {{ go = function(self) {go} end, take = function(self) {take} end }}");
        let mut rig = stocked(&source);
        race(&mut rig, &mut random);
        assert!((1..=STOCK).contains(&taken(&rig)), "seed {seed}: {source}");
    }
}

fn stocked(source: &str) -> Rig {
    let mut rig = Rig::module(source, json!({"n": STOCK, "t": {"n": STOCK}, "calls": 0, "none": 0, "orders": {}}));
    rig.host.store.set("n".into(), packed(json!(STOCK)));
    rig.host.store.set("t".into(), packed(json!({ "n": STOCK })));
    rig
}

fn stored(rig: &Rig, key: &str) -> Json {
    Packed::to_json(&rig.host.store.get(&key.into()))
}

fn taken(rig: &Rig) -> i64 {
    let state = rig.state();
    let stocks =
        [&state["n"], &state["t"]["n"], &stored(rig, "n"), &stored(rig, "t")["n"]].map(|it| it.as_i64().unwrap());
    stocks.iter().map(|stock| STOCK - stock).sum()
}

/// Those that a deploy refuses run too, as stored scripts would.
#[test]
fn no_sleeper_loses_a_sale_or_an_order() {
    const SEEDS: u64 = 3_000;
    let mut accepted = 0;
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let body = body(&mut random);
        let is_accepted = lint("s", &handler(&body)).is_empty();
        accepted += u64::from(is_accepted);
        let mut rig = stocked(&handler(&body));
        let (sold, failed) = race(&mut rig, &mut random);

        let (state, taken) = (rig.state(), taken(&rig));
        let is_filed = |key: &String| state["orders"][key] != Json::Null || stored(&rig, key) != Json::Null;
        let orders = (-4..STOCK).map(|left| format!("o{left}")).filter(is_filed).count() as i64;
        let is_right = taken <= STOCK && (sold..=sold + failed).contains(&taken) && orders == sold;
        assert!(
            is_right,
            "seed {seed}, accepted {is_accepted}: {sold} sold, {failed} failed, {taken} taken, {orders} filed\n{body}"
        );
    }
    assert!(accepted > SEEDS / 20, "only {accepted} were accepted");
}
