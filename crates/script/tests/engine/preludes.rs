//! The trade that the engine foresees is the first call that a run makes.

use crate::rig::{Rig, packed};
use lanternfall_model::{Items, Offer};
use serde_json::json;

const SALE: &str = "world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })";

/// Runs the handler too, and requires that it begins with whatever was foreseen.
#[track_caller]
fn is_foreseen(mut rig: Rig) -> bool {
    rig.event.avatar = Some("ada".into());
    rig.event.args =
        packed(json!({ "item": "pear", "count": 3, "list": [{ "gems": 2 }], "opts": { "timeout_ms": 7.5 } }));
    rig.event.offer = Some(Offer::new(Items::of([("coins", 10), ("gems", 1)]), Items::NONE));
    let (foreseen, _) =
        rig.engine.first_trade(&rig.script, &"".into(), &rig.event, &rig.host.state, &mut |kind| kind.into());
    let Some(foreseen) = foreseen else { return false };
    let turn = rig.engine.start(&rig.script, &rig.event, &mut rig.host);
    let handler = rig.settle(turn).waits();
    rig.engine.discard(handler);
    assert_eq!(format!("{:?}", rig.host.calls), format!("{:?}", [foreseen]), "{:?}", rig.script.source);
    true
}

fn stall(body: &str) -> Rig {
    Rig::new(body, json!({ "price": 10, "left": 2, "open": true, "name": "a", "prices": { "pear": 4 }, "half": 0.5 }))
}

#[test]
fn plain_sales_are_foreseen() {
    let bodies = [
        SALE,
        "return world.trade({ with = event.avatar, take = event.offer.give, give = event.offer.want })",
        "local item = event.args.item
         local cost = self.state.prices[item] * event.args.count + 1
         world.trade({ with = event.from or event.avatar, take = { coins = cost - 1 }, give = { [item] = 3, bag = 1 } })",
        "world.trade({ with = event.avatar, take = { coins = 10, gems = 1 }, give = {} })",
        "world.trade({ with = event.avatar, take = { gems = 1, coins = 10 } })",
        "local began = world.now()
         pcall(world.trade, { with = 'bank', give = event.args.list[1], take = self.state.none }, event.args.opts)",
        "world.trade({ with = event.avatar, give = { zebra = 2, ant = 0 }, take = {} }, { timeout_ms = 50 })",
        "local price = self.state.price
         world.trade({ { with = event.avatar, take = { coins = price } }, { with = 'bo', give = { coins = price // 3 } } })",
        "local fee = { with = 'bo', give = { coins = 7 // self.state.left } }
         local legs = { fee, fee }
         fee.take = { gems = 1 }
         world.trade(legs)",
        &format!("if self.state.left == 0 or not self.state.open then return 'no' end {SALE}"),
    ];
    bodies.iter().for_each(|body| assert!(is_foreseen(stall(body)), "{body}"));
}

#[test]
fn nothing_is_foreseen_past_an_effect_another_call_or_an_error() {
    let before = [
        "self.state.left -= 1",
        "self.state.prices.pear = 5",
        "world.count(self.id, 'apple')",
        "math.random()",
        "print('sale')",
        "for _ = 1, 2 do end",
        "local none = self.state.none.field",
        "local sum = self.state.name + 1",
        "if world.now() > 5 then return end",
        "if self.state.left > 0 then return end",
        "local world = { trade = print }",
    ];
    before.iter().for_each(|line| assert!(!is_foreseen(stall(&format!("{line}\n{SALE}"))), "{line}"));
    let refused = [
        "{ with = event.avatar, take = { coins = self.state.half } }",
        "{ with = event.avatar, take = { coins = -1 } }",
        "{ with = event.avatar, take = { coins = 1 }, tip = 1 }",
        "{ with = 'no id', take = { coins = 1 } }",
        "{ take = { coins = 1 } }",
        "{ { with = 'bo' }, { take = { coins = 1 } } }",
        "{ { with = 'bo' }, with = 'cy' }",
        "{ with = 'cy', { with = 'bo' } }",
        "{ { with = 'bo' }, nil, { with = 'cy' } }",
        "{ with = event.avatar, take = { coins = 1 } }, { timeout_ms = 0 }",
        "{ with = event.avatar, take = { coins = 1 } }, { key = 'k' }",
    ];
    refused.iter().for_each(|terms| assert!(!is_foreseen(stall(&format!("world.trade({terms})"))), "{terms}"));
    let shadowed = format!("world = {{ trade = print }} return {{ go = function(self, event) {SALE} end }}");
    assert!(!is_foreseen(Rig::module(&shadowed, json!({ "price": 10 }))));
}

#[test]
fn every_comparison_takes_the_branch_that_a_run_takes() {
    let operands = ["self.state.left", "self.state.price", "self.state.open", "self.state.name", "self.state.none"];
    let operands = operands.into_iter().chain(["2", "10.5", "true", "false", "nil", "'a'", "self.state.prices"]);
    let mut foreseen = 0;
    for (one, other) in operands.clone().flat_map(|one| operands.clone().map(move |other| (one, other))) {
        for sign in ["==", "~=", "<", "<=", ">", ">=", "or", "and"] {
            for test in [format!("{one} {sign} {other}"), format!("not ({one} {sign} {other})")] {
                let body = format!(
                    "local cost, flag = 1, {test}
                     if {test} then cost += 2 end
                     if flag then cost *= 5 end
                     world.trade({{ with = event.avatar, take = {{ coins = cost }} }})"
                );
                foreseen += usize::from(is_foreseen(stall(&body)));
            }
        }
    }
    assert!(foreseen > 1_000, "{foreseen}");
}

#[test]
fn what_is_remembered_of_one_event_misleads_no_other() {
    let bodies = [
        SALE,
        "if event.avatar == nil or not self.state.open then return end
         world.trade({ with = event.avatar, take = { coins = self.state.prices[event.args] }, give = { [event.args] = 1 } })",
        "world.trade({ with = event.avatar, take = event.offer.give, give = event.offer.want })",
        "world.trade({ with = event.avatar, take = { coins = if event.offer then 1 else 2 } })",
        "world.trade({ with = event.avatar, take = { coins = self.state.prices[event.avatar] or 9 } })",
        "local who = event.avatar
         world.trade({ with = who, take = { coins = if who == 'ada' then 1 else 2 } })",
        "world.trade({ with = event.avatar, take = { coins = if self.id == 'r:a' then 1 else 2 } })",
        "world.trade({ with = event.avatar or 'bank', give = { [event.args] = 1 } }, { timeout_ms = self.state.price })",
        "world.trade({ with = 'ada', give = { coins = 1 } })",
    ];
    let mut random = fastrand::Rng::with_seed(1);
    for body in bodies {
        let (mut rig, mut fresh, mut foreseen) = (stall(body), stall(body), 0);
        for _ in 0..300 {
            let (one, pick) = (random.u64(1..3), random.usize(..2));
            match random.u8(..8) {
                0 => rig.event.avatar = [Some("ada".into()), Some("bo".into()), None][random.usize(..3)].clone(),
                1 => rig.event.args = packed(json!(["pear", "ada"][pick])),
                2 => {
                    rig.event.offer =
                        Some(Offer::new(Items::of([("coins", one)]), Items::of([("pear", 2 - pick as u64)])))
                }
                3 => rig.event.offer = None,
                4 => rig.event.object = ["r:a", "r:b"][pick].into(),
                5 => {
                    let prices = json!({ "pear": 4, "ada": random.u8(1..3) });
                    rig.host.state = packed(json!({ "price": one, "open": pick == 0, "prices": prices }));
                }
                _ => {}
            }
            let (event, state) = (&rig.event, &rig.host.state);
            let (remembering, _) = rig.engine.first_trade(&rig.script, &"".into(), event, state, &mut |it| it.into());
            let (first_time, _) =
                fresh.engine.first_trade(&fresh.script, &"".into(), event, state, &mut |it| it.into());
            assert_eq!(format!("{remembering:?}"), format!("{first_time:?}"), "{body}");
            if first_time.is_some() {
                (fresh, foreseen) = (stall(body), foreseen + 1);
            }
        }
        assert!(foreseen > 20, "{foreseen}: {body}");
    }
}
