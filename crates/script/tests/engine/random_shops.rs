//! Random shops whose buyers race across their sleeps, judged both ways: none oversells or gives two buyers one number, and none
//! that is right is stopped. Those that a deploy refuses run too, as stored scripts would.

use crate::rig::*;
use fastrand::Rng;
use lanternfall_model::Code;
use lanternfall_script::{Call, lint};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

const BUYERS: usize = 5;
const SCARCE: usize = 2;
const PLENTY: usize = 9;

/// How to read the stock, and how to lower it with and without a bound.
const STOCKS: [[&str; 3]; 7] = [
    ["self.state.n", "self.state.n -= 1", "self.state.n = math.max(0, self.state.n - 1)"],
    ["s.t.n", "s.t.n = s.t.n - 1", "s.t.n = math.clamp(s.t.n - 1, 0, 99)"],
    ["s.t[event.args]", "s.t[event.args] -= 1", "s.t[event.args] = math.max(s.t[event.args] - 1, s.none)"],
    ["(s.cap - s.used)", "s.used += 1", "s.used = math.min(s.cap, s.used + 1)"],
    ["(s.cap - #s.list)", "table.insert(s.list, event.avatar)", "s.list[#s.list + 1] = 1"],
    ["store:get('n')", "store:set('n', store:get('n') - 1)", "store:set('n', math.max(0, store:get('n') - 1))"],
    ["store:get('t').n", "store:get('t').n -= 1", "store:get('t').n = math.max(0, store:get('t').n - 1)"],
];

/// Each leaves if the stock is gone. A node can make those again that are marked.
const TESTS: [(&str, bool); 16] = [
    ("if STOCK <= 0 then return end", true),
    ("if not (STOCK > s.none) then return end", true),
    ("if s.closed or STOCK < LIMITS.least then return end", true),
    ("if (function() return STOCK == 0 end)() then return end", true),
    ("assert(STOCK * 2 >= 1 and event.avatar, 'gone')", true),
    ("if not SHELVES[STOCK] then return end", true),
    ("print(SHELVES[STOCK].label)", true),
    ("print(s.shelves[STOCK] + 1)", true),
    ("print(#s.names['at' .. STOCK])", true),
    ("math.random(STOCK)", true),
    ("if not pcall(function() return SHELVES[STOCK].label end) then return end", true),
    ("if world.call('r:desk', 'echo', STOCK) == 0 then return end", false),
    ("if not world.call('r:desk', 'echo', { ok = STOCK > 0 }).ok then return end", false),
    ("world.read('gone' .. string.rep('s', STOCK))", false),
    ("local any; for _ = 1, STOCK do any = true end; if not any then return end", false),
    ("if `{STOCK}` == '0' then return end", false),
];

/// None of these bears on a sale.
const ASIDES: &[&str] = &[
    "",
    "",
    "",
    "print(STOCK, s.next)",
    "world.emit('left', `{STOCK} at {world.now()}`)",
    "print(string.format('%d', STOCK), SHELVES[STOCK] or 'none')",
    "s.calls += 1",
    "world.call('r:desk', 'echo')",
    "s.next = s.next or 1",
    "if s.last == 'nobody' then return end; s.calls += 1",
];

/// Each only looks like a repeated test.
const FEINTS: &[&str] = &["", "", "if STOCK < -9 then return end", "print(STOCK > 0)"];

/// What a buyer does about its number before its sleep and after, and whether that is right.
const NUMBERS: [(&str, &str, bool); 8] = [
    ("local number = s.next; s.next += 1", "", true),
    ("s.next += 1; local number = s.next", "", true),
    ("local number = s.next + 1; s.next = number", "", true),
    ("table.insert(s.line, true); local number = #s.line", "", true),
    ("", "local number = s.next; s.next += 1", true),
    ("local number = s.next", "s.next += 1", false),
    ("local number = SHELVES[s.next].label", "s.next += 1", false),
    ("local number = 0; for _ in s.line do number += 1 end", "table.insert(s.line, true)", false),
];

/// Each shows one sale and its number.
const SALES: &[&str] = &[
    "world.emit('sold', number, { keep = true })",
    "world.send('r:post', 'sold', number)",
    "world.after(5, 'sold', number)",
    "table.insert(s.sold, number)",
    "s.sold[#s.sold + 1] = number; s.orders[`o{number}`] = true",
];

struct Shop {
    source: String,
    stock: usize,
    is_right: bool,
}

fn shop(random: &mut Rng) -> Shop {
    let ([read, take, bounded], stock) = (random.choice(STOCKS).unwrap(), random.choice([SCARCE, PLENTY]).unwrap());
    let (test, can_be_remade) = random.choice(TESTS).unwrap();
    let (draw, after, is_number_right) = random.choice(NUMBERS).unwrap();
    let (steps, is_tested_in_time) = random
        .choice([
            ("TEST; TAKE; DRAW; ASIDE; GAP; ASIDE; AFTER; SALE", true),
            ("TEST; DRAW; ASIDE; GAP; ASIDE; TEST; TAKE; AFTER; SALE", can_be_remade && !test.contains("pcall")),
            ("DRAW; for _ = 1, 2 do ASIDE; GAP end; TEST; AFTER; SALE; TAKE", true),
            ("TEST; DRAW; ASIDE; GAP; FEINT; TAKE; AFTER; SALE", false),
            ("TEST; DRAW; GAP; ASIDE; GAP; FEINT; AFTER; SALE; TAKE", false),
            ("for _ = 1, 1 do TEST; DRAW; GAP; BOUNDED; AFTER; SALE end", false),
            ("DRAW; for _ = 1, 1 do TEST; GAP; BOUNDED end; AFTER; SALE", false),
            ("DRAW; local got; repeat TEST; GAP; BOUNDED; got = true until got; AFTER; SALE", false),
            ("TEST; DRAW; ASIDE; GAP; FEINT; AFTER; SALE; LATER", false),
        ])
        .unwrap();
    let words: [(&str, &[&str]); 12] = [
        ("ASIDE", ASIDES),
        ("FEINT", FEINTS),
        ("TEST", &[test]),
        ("DRAW", &[draw]),
        ("AFTER", &[after]),
        ("SALE", SALES),
        ("TAKE", &[take, take, bounded]),
        ("BOUNDED", &[bounded]),
        ("LATER", &["world.send(self.id, 'take', event.args)", "world.after(0, 'take', event.args)"]),
        ("GAP", &["world.sleep(1)", "pcall(world.sleep, 1)", "world.sleep(1 + s.none)"]),
        ("STOCK", &[read]),
        ("; ", &["\n"]),
    ];
    let shelves = String::from_iter((1..=PLENTY).map(|at| format!("{{ label = {at} }},")));
    let source = format!(
        "local SHELVES, LIMITS, store = {{ {shelves} }}, {{ least = 1 }}, world.store('s')
        return {{ sold = function() end,
            left = function(self, event) local s = self.state; return STOCK end,
            take = function(self, event) local s = self.state; TAKE end,
            go = function(self, event) local s = self.state; ASIDE; {steps} end }}"
    );
    let is_right = is_number_right && (is_tested_in_time || (stock == PLENTY && can_be_remade));
    Shop { source: fill(random, source, &words), stock, is_right }
}

fn opened(Shop { source, stock, .. }: &Shop) -> Rig {
    let names = serde_json::Map::from_iter((1..=PLENTY).map(|at| (format!("at{at}"), json!("shelf"))));
    let state = json!({"n": stock, "t": {"n": stock}, "cap": stock, "used": 0, "list": [], "none": 0, "calls": 0,
        "shelves": Vec::from_iter(1..=PLENTY), "names": names, "next": 1, "line": [], "sold": [], "orders": {}});
    let mut rig = Rig::module(source, state);
    rig.host.store.set("n".into(), packed(json!(stock)));
    rig.host.store.set("t".into(), packed(json!({ "n": stock })));
    (rig.event.args, rig.event.avatar) = (packed(json!("n")), Some("ada".into()));
    rig
}

fn run_aside(rig: &mut Rig, name: &str) -> Json {
    rig.event.name = name.into();
    let result = rig.run().unwrap();
    rig.event.name = "go".into();
    result
}

/// Runs the buyers' turns in any order. Returns the numbers of the sales, and how many buyers were stopped.
fn race(rig: &mut Rig, random: &mut Rng) -> (Vec<Json>, usize) {
    let is_paid = random.bool();
    let mut buyers = Vec::from_iter((0..BUYERS).map(|_| (None, is_paid)));
    let (mut numbers, mut stopped) = (Vec::new(), 0);
    while !buyers.is_empty() {
        let (asleep, had_effect) = buyers.swap_remove(random.usize(..buyers.len()));
        (rig.host.calls, rig.host.sets, rig.host.waiting, rig.patches) = Default::default();
        rig.host.had_effect = had_effect;
        let mut step = match asleep {
            Some((handler, wait)) => {
                rig.host.waiting = vec![wait];
                rig.resume(handler, 0)
            }
            None => rig.start(),
        };
        // A call holds the object.
        while matches!((&step, &rig.host.waiting[..]), (Step::Waits(_), [(_, Call::Call { .. })])) {
            rig.host.had_effect = true;
            step = rig.resume(step.waits(), 0);
        }
        let calls = std::mem::take(&mut rig.host.calls);
        let has_changed = !rig.patches.is_empty() || calls.iter().any(|call| matches!(call, Call::Set { .. }));
        match step {
            Step::Waits(handler) => {
                buyers.push((Some((handler, rig.host.waiting.pop().unwrap())), rig.host.had_effect || has_changed))
            }
            Step::Restart => buyers.push((None, false)),
            Step::Failed(error, _) => stopped += usize::from(error.code == Code::Conflict),
            Step::Done(_) => {
                for call in calls {
                    match call {
                        Call::Send { name, .. } | Call::Timer { name, .. } if name == "take" => {
                            run_aside(rig, "take");
                        }
                        Call::Send { args, .. } | Call::Timer { args, .. } => numbers.push(args.to_json()),
                        Call::Emit(emit) if emit.keep => numbers.push(emit.data.to_json()),
                        _ => {}
                    }
                }
            }
        }
    }
    numbers.extend(rig.state()["sold"].as_array().into_iter().flatten().cloned());
    (numbers, stopped)
}

/// After the finish no guard is needed: a buyer is either served whole, or turned away before it has done anything.
#[test]
fn no_stored_shop_stops_a_buyer_half_way_once_the_upgrade_is_finished() {
    for seed in 0..1_000 {
        let mut random = Rng::with_seed(seed);
        let shop = shop(&mut random);
        let mut rig = opened(&shop).keeping_tables(false);
        let (numbers, stopped) = race(&mut rig, &mut random);
        let sold = if lint("s", &shop.source).is_empty() { shop.stock.min(BUYERS) } else { 0 };
        let found = (numbers.len(), stopped, run_aside(&mut rig, "left"));
        assert_eq!(found, (sold, 0, json!(shop.stock - sold)), "seed {seed}: {}", shop.source);
    }
}

#[test]
fn no_shop_oversells_and_no_right_one_is_stopped() {
    const SEEDS: u64 = 3_000;
    let (mut accepted, mut right, mut wrongs) = (0, 0, Vec::new());
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let shop = shop(&mut random);
        let is_accepted = lint("s", &shop.source).is_empty();
        let mut rig = opened(&shop).keeping_tables(random.bool()).before_the_finish();
        let (numbers, stopped) = race(&mut rig, &mut random);

        let (sold, left) = (numbers.len(), run_aside(&mut rig, "left"));
        let is_sound = sold <= shop.stock
            && (shop.stock.saturating_sub(sold + stopped)..=shop.stock - sold).any(|expected| left == expected)
            && BTreeSet::from_iter(numbers.iter().map(Json::to_string)).len() == sold;
        let has_served_all = stopped == 0 && sold == shop.stock.min(BUYERS);
        if !is_sound || ((is_accepted || shop.is_right) && !has_served_all) {
            let gist =
                format!("accepted {is_accepted}, sold {numbers:?}, {left} of {} left, {stopped} stopped", shop.stock);
            wrongs.push(format!("seed {seed}: {gist}\n{}", shop.source));
        }
        accepted += u64::from(is_accepted);
        right += u64::from(shop.is_right && !is_accepted);
    }
    assert!(wrongs.is_empty(), "{} are wrong:\n{}", wrongs.len(), wrongs[..wrongs.len().min(8)].join("\n\n"));
    assert!(accepted.min(right) > SEEDS / 10, "only {accepted} were accepted, and {right} others are right");
}
