//! Lanes that buy unique swords, in sales of three parties, and have most of them melted again.

use super::{Lane, create};
use crate::cast::{self, AFFILIATE, KNIGHT, PLENTY, PRICE, SMITH};
use anyhow::Result;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Items, Offer, Packed};
use serde_json::{Value as Json, json};

const SMITHS: u64 = 3;
/// A lane keeps so many swords, so that no knight's inventory fills up.
const KEPT: usize = 10;

pub async fn start(lane: &mut Lane) -> Result<()> {
    let run = lane.driver.run.clone();
    let state = |number| json!({"price": PRICE, "affiliate": cast::id(AFFILIATE, number, &run)});
    lane.make_all(KNIGHT, SMITHS, |_, _| create(None, json!({}), &[("coins", PLENTY)])).await?;
    lane.make_all(AFFILIATE, SMITHS, |_, _| create(None, json!({}), &[])).await?;
    lane.make_all(SMITH, SMITHS, |number, _| create(Some(SMITH), state(number), &[])).await?;
    for number in 0..SMITHS {
        (0..2).for_each(|_| lane.spawn(|lane| deal(lane, number)));
    }
    Ok(())
}

async fn deal(mut lane: Lane, number: u64) {
    let (smith, knight, mut swords) = (lane.id(SMITH, number), lane.id(KNIGHT, number), Vec::<String>::new());
    let visit = |name: &str, args: Json, offer| Op::Event {
        name: name.into(),
        args: Packed::from_json(&args),
        avatar: Some(knight.clone()),
        offer: Some(offer),
    };
    while lane.next().await {
        if swords.len() > KEPT {
            let sword = swords.swap_remove(lane.rng.usize(..swords.len()));
            let offer = Offer::new(Items::of([(&*sword, 1)]), Items::NONE);
            lane.perform(&smith, |_| visit("melt", json!({"sword": sword}), offer)).await;
            continue;
        }
        let name = lane.pick(&["forge", "forge", "forge", "spoil"]);
        let offer = Offer::new(Items::of([("coins", PRICE)]), Items::of([("sword", 1)]));
        let outcome = lane.perform(&smith, |order| visit(name, json!({"order": order}), offer)).await;
        if let Some(Ok(Reply::Result { result, .. })) = outcome {
            swords.extend(result.to_json().as_str().map(String::from));
        }
    }
}
