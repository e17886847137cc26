//! Lanes that move items: purchases, attempts to cheat, opposite swaps, and readers that look for half a transfer.

use super::objects::OBSERVERS;
use super::{Lane, Mix, create};
use crate::cast::*;
use crate::driver::{Ask, event};
use crate::record::{Bound, Route};
use anyhow::Result;
use lanternfall_model::protocol::{Op, Supply, Transfer};
use lanternfall_model::{Items, Name, Offer, Packed, limits};
use serde_json::{Value as Json, json};

const BOOTHS: u64 = 5;
const BARTERERS: u64 = 5;

pub async fn start(lane: &mut Lane, mix: Mix) -> Result<()> {
    let (stalls, purses, shoppers) = if mix == Mix::Purchases { (200, 2_000, 600) } else { (8, 24, 10) };
    let stall = |apples| create(Some(STALL), json!({"price": PRICE, "sold": 0}), &[("apple", apples)]);
    let purse = |coins| create(None, json!({}), &[("coins", coins)]);
    // A few stalls sell out, and a few purses run dry.
    lane.make_all(STALL, stalls, |number, _| stall(if number % 50 == 7 { 100 } else { PLENTY })).await?;
    lane.make_all(PURSE, purses, |number, _| purse(if number % 50 == 7 { 50 } else { PLENTY })).await?;
    (0..shoppers).for_each(|_| lane.spawn(|lane| shop(lane, stalls, purses, mix)));
    if mix == Mix::Purchases {
        return Ok(());
    }
    lane.make_all(OBSERVER, OBSERVERS, |_, _| create(Some(OBSERVER), json!({}), &[])).await?;
    lane.make_all(BOOTH, BOOTHS, |_, _| stall(PLENTY)).await?;
    lane.make_all(REGULAR, BOOTHS, |_, _| purse(PLENTY)).await?;
    lane.make_all(BARTERER, BARTERERS, |_, _| create(None, json!({}), &[("gold", 2), ("silver", 2)])).await?;
    for number in 0..BOOTHS {
        (0..2).for_each(|_| lane.spawn(|lane| visit_booth(lane, number)));
        (0..3).for_each(|_| lane.spawn(|lane| audit_booth(lane, number)));
    }
    (0..8).for_each(|_| lane.spawn(barter));
    (0..2).for_each(|_| lane.spawn(recast));
    Ok(())
}

fn apple() -> Items {
    Items::of([("apple", 1)])
}

fn price() -> Items {
    Items::of([("coins", PRICE)])
}

fn visit(name: &str, buyer: Name, args: Json) -> Op {
    let offer = (args["cheat"] != "no_offer").then(|| Offer::new(price(), apple()));
    Op::Event { name: name.into(), args: Packed::from_json(&args), avatar: Some(buyer), offer }
}

async fn shop(mut lane: Lane, stalls: u64, purses: u64, mix: Mix) {
    let cheats = mix == Mix::Everything;
    while lane.next().await {
        // A draw below another draw, so that some stalls are much busier than others.
        let busiest = lane.rng.u64(1..=stalls);
        let (stall, buyer) = (lane.any(STALL, busiest), lane.any(PURSE, purses));
        let op = match lane.rng.u32(..10) {
            0 if cheats => visit("buy", buyer, json!({"cheat": "twice"})),
            1 if cheats => {
                let cheat = lane.pick(&["overcharge", "withhold", "no_offer", "pass_on"]);
                visit("cheat", buyer, json!({"cheat": cheat, "peer": lane.any(BOOTH, BOOTHS)}))
            }
            _ => visit("buy", buyer, json!({})),
        };
        // A purchase whose fate is unknown would be slack for a doubled one to hide in, so a run of purchases has none.
        match (mix, lane.route) {
            (Mix::Everything, _) => lane.perform(&stall, |_| op).await,
            (Mix::Purchases, Route::Library { .. }) if lane.rng.bool() => {
                let ask = Ask { timeout_ms: limits::TIMEOUT_MS, ..lane.driver.ask(&stall, |_| op) };
                lane.driver.send(ask, lane.route).await.map(|(outcome, _)| outcome)
            }
            (Mix::Purchases, _) => lane.insist(&stall, |_| op).await,
        };
    }
}

async fn visit_booth(mut lane: Lane, number: u64) {
    let (booth, regular) = (lane.id(BOOTH, number), lane.id(REGULAR, number));
    while lane.next().await {
        let op = match lane.rng.u32(..3) {
            0 => Op::Transfer(Box::new(Transfer { to: regular.clone(), give: apple(), take: price() })),
            way => visit("buy", regular.clone(), json!({"recount": way == 1})),
        };
        lane.perform(&booth, |_| op).await;
    }
}

async fn audit_booth(mut lane: Lane, number: u64) {
    let observer = lane.any(OBSERVER, OBSERVERS);
    while lane.next().await {
        // One side straight after the other, while the second may not have heard the verdict.
        let mut sides = [lane.id(BOOTH, number), lane.id(REGULAR, number)];
        lane.rng.shuffle(&mut sides);
        for side in sides {
            let bound = lane.pick(&[None, None, Some(50), Some(250)]);
            let ask = if lane.rng.bool() {
                let bound = bound.map(|max_age_ms| Bound { max_age_ms, min_version: 0 });
                Ask { bound, ..lane.driver.ask(&side, |_| Op::Get { items: true }) }
            } else {
                let args =
                    json!({"peer": side, "how": lane.pick(&["count", "items"]), "bound": bound, "timeout_ms": 700});
                lane.driver.ask(&observer, |_| event("look", args))
            };
            lane.perform_ask(ask).await;
        }
    }
}

async fn barter(mut lane: Lane) {
    while lane.next().await {
        let (from, to) = (lane.any(BARTERER, BARTERERS), lane.any(BARTERER, BARTERERS));
        let mut sides = ["gold", "silver"].map(|item| Items::of([(item, lane.rng.u64(1..=2))]));
        lane.rng.shuffle(&mut sides);
        let [give, take] = sides;
        if from != to {
            lane.perform(&from, |_| Op::Transfer(Box::new(Transfer { to, give, take }))).await;
        }
    }
}

/// Burns a scarce item, which a swap may have reserved, and mints it again elsewhere.
async fn recast(mut lane: Lane) {
    let one = || Items::of([(SUPPLIED, 1)]);
    while lane.next().await {
        let (from, to) = (lane.any(BARTERER, BARTERERS), lane.any(BARTERER, BARTERERS));
        let burnt = lane.insist(&from, |_| Op::Supply(Box::new(Supply { burn: one(), ..Supply::default() }))).await;
        if let Some(Ok(_)) = burnt {
            lane.insist(&to, |_| Op::Supply(Box::new(Supply { mint: one(), ..Supply::default() }))).await;
        }
    }
}
