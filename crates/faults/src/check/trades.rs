//! Transfers: all or nothing, never seen in half, within the offer, and making or losing no item.

use super::history::HighWater;
use super::reads::{high_waters, sightings};
use super::{Fate, Findings, History, Request};
use crate::cast::{BOOTH, DEPOT, ERRAND, PLENTY, PRICE, REGULAR, STALL, deals_in_swords, kind_of, partner};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Items, Map, Name, Set};
use std::collections::BTreeMap;

/// A transfer that happened, or may have.
struct Trade<'h> {
    request: &'h Request<'h>,
    with: &'h Name,
    give: Items,
    take: Items,
    sure: bool,
}

fn trades<'h>(history: &'h History) -> impl Iterator<Item = Trade<'h>> {
    let (apple, coins) = (Items::of([("apple", 1)]), Items::of([("coins", PRICE)]));
    history.requests.iter().filter_map(move |request| {
        let sure = request.fate != Fate::Unknown;
        let (with, give, take) = match request.op {
            _ if matches!(request.fate, Fate::Refused(_)) => return None,
            Op::Transfer(transfer) => (&transfer.to, &transfer.give, &transfer.take),
            Op::Event { name, avatar, .. } if name == "buy" && request.result()["failed"].is_null() => {
                (avatar.as_ref()?, &apple, &coins)
            }
            _ => return None,
        };
        Some(Trade { request, with, give: give.clone(), take: take.clone(), sure })
    })
}

fn counts(items: &Items, sign: i64) -> impl Iterator<Item = (Name, i64)> {
    items.iter().map(move |(item, count)| (Name::new(String::from_utf8_lossy(item)), sign * count as i64))
}

fn minted<'h>(history: &'h History, object: &str) -> impl Iterator<Item = (Name, i64)> + use<'h> {
    let made = history.to(object).flat_map(|request| match (request.op, request.fate) {
        (Op::Create(create), Fate::Answered(_)) => vec![(&create.items, 1)],
        (Op::Supply(supply), Fate::Answered(_)) => vec![(&supply.mint, 1), (&supply.burn, -1)],
        _ => Vec::new(),
    });
    made.flat_map(|(items, sign)| counts(items, sign))
}

/// Each object ends with what was minted for it, plus both halves of each acknowledged transfer, once, and no part of
/// a refused one.
pub fn all_or_nothing(history: &History, findings: &mut Findings) {
    // The least and the most that the object can have gained.
    let mut gains = Map::<&str, BTreeMap<Name, (i64, i64)>>::default();
    let mut sales = Map::<&str, (Set<u64>, u64)>::default();
    for Trade { request, with, give, take, sure } in trades(history) {
        for (object, sign) in [(request.object, 1), (with, -1)] {
            for (item, change) in counts(&give, -sign).chain(counts(&take, sign)) {
                let (least, most) = gains.entry(object).or_default().entry(item).or_default();
                *least += if sure { change } else { change.min(0) };
                *most += if sure { change } else { change.max(0) };
            }
        }
        if request.event() == "buy" {
            let (serials, unknown) = sales.entry(request.object).or_default();
            match request.result()["serial"].as_u64() {
                Some(serial) => claim!(findings, serials.insert(serial), "two sales have one serial:{request}"),
                None => *unknown += 1,
            }
        }
    }
    // The errands' parcels are counted by `finish_once`.
    for object in
        history.objects().filter(|object| !matches!(kind_of(object), ERRAND | DEPOT) && !deals_in_swords(object))
    {
        let Some(view) = history.at_rest(object) else { continue };
        let mut gained = BTreeMap::<Name, i64>::new();
        let allowed = gains.remove(object).unwrap_or_default();
        gained.extend(allowed.keys().map(|item| (item.clone(), 0)));
        for (item, change) in counts(&view.items, 1).chain(minted(history, object).map(|(item, count)| (item, -count)))
        {
            *gained.entry(item).or_default() += change;
        }
        for (item, gain) in &gained {
            let (least, most) = allowed.get(item).copied().unwrap_or_default();
            claim!(findings, (least..=most).contains(gain), "{object} gained {gain} {item}, not {least} to {most}");
        }
        if let Some(apples) = gained.get("apple") {
            let coins = gained.get("coins").copied().unwrap_or(0);
            claim!(findings, coins == -apples * PRICE as i64, "{object} gained {apples} apples and {coins} coins");
        }
        if let Some((serials, unknown)) = sales.get(object) {
            let (sold, known) = (view.state.to_json()["sold"].as_u64().unwrap_or(0), serials.len() as u64);
            let gone = -gained.get("apple").unwrap_or(&0);
            let holds = (known..=known + unknown).contains(&sold) && (kind_of(object) != STALL || gone == sold as i64);
            claim!(findings, holds, "{object} counts {sold} sales of {gone} apples; {known} are known, {unknown} not");
        }
    }
}

/// Once either side of a booth has shown so many sales, a later read of either shows at least as many. A bounded
/// read may lag by its age and no more, and a script that has just traded counts that trade too.
pub fn never_in_half(history: &History, findings: &mut Findings) {
    let sightings = sightings(history);
    let sales_shown = || {
        sightings.iter().filter_map(|seen| match kind_of(&seen.object) {
            BOOTH => Some((seen.object.clone(), PLENTY.saturating_sub(seen.apples?), seen)),
            REGULAR => Some((partner(&seen.object, BOOTH), seen.apples?, seen)),
            _ => None,
        })
    };
    let mut by_booth = Map::<&Name, Vec<Trade>>::default();
    for trade in trades(history).filter(|trade| trade.request.kind() == BOOTH) {
        by_booth.entry(trade.request.object).or_default().push(trade);
    }
    let tally = |time_of: fn(&Trade) -> Option<u64>| {
        high_waters(by_booth.iter().flat_map(|(booth, trades)| {
            let mut times: Vec<_> =
                trades.iter().filter_map(|trade| Some((time_of(trade)?, trade.request.token))).collect();
            times.sort_unstable();
            (1..).zip(times).map(|(count, (at, token))| ((*booth).clone(), (at, count, token)))
        }))
    };
    let (asked, answered) =
        (tally(|trade| Some(trade.request.sent)), tally(|trade| trade.sure.then_some(trade.request.done)));
    let read =
        high_waters(sales_shown().map(|(booth, sales, seen)| (booth, (seen.request.done, sales, seen.request.token))));
    let none = HighWater::default();
    for (booth, sales, seen) in sales_shown() {
        let (request, object) = (seen.request, &seen.object);
        let own = u64::from(request.event() == "buy");
        for known in [&answered, &read] {
            let earlier = known.get(&booth).unwrap_or(&none).before(seen.as_of());
            claim!(findings, sales >= earlier.value + own, "{object} shows {sales} sales, but {earlier}:{request}");
        }
        let most = asked.get(&booth).unwrap_or(&none).before(request.done + 1).value;
        claim!(findings, sales <= most, "{object} shows {sales} sales of {most} asked for:{request}");
        if let Some(view) = request.view() {
            let coins = view.items.count(b"coins");
            let paid = if kind_of(object) == BOOTH { coins } else { PLENTY.saturating_sub(coins) };
            claim!(findings, paid == sales * PRICE, "one view has the apples without the coins:{request}");
        }
    }
}

pub fn conserved(history: &History, findings: &mut Findings) {
    let mut surplus = BTreeMap::<Name, i64>::new();
    for object in history.objects().filter(|object| !deals_in_swords(object)) {
        let held = history.at_rest(object).into_iter().flat_map(|view| counts(&view.items, 1));
        for (item, change) in held.chain(minted(history, object).map(|(item, count)| (item, -count))) {
            *surplus.entry(item).or_default() += change;
        }
    }
    for (item, surplus) in surplus {
        claim!(findings, surplus == 0, "the world ends with {surplus:+} {item}");
    }
}

/// A trade beyond the offer, a second one, one with no offer and one by another object are all denied.
pub fn offers(history: &History, findings: &mut Findings) {
    for request in history.requests.iter().filter(|request| request.kind() == STALL) {
        if let Some(ending) = request.result()["cheat"].as_str() {
            claim!(findings, ending == "denied", "a trade that no offer covers was not denied:{request}");
        }
    }
}
