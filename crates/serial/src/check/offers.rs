//! Standing offers. The model keeps each buyer's as a number, so placing one, looking at it and trading on it are ordered
//! like the uses of a field.
//!
//! A withdrawal has no place in that order, since it may come in the middle of any stretch. So a look that finds no offer
//! counts only where nothing else can have ended one, and withdrawals are judged by true time.

use super::Verdict;
use super::model::Use;
use super::runs::{Origin, Run};
use super::trail::What;
use crate::lines::Act;
use crate::market::{Route, WHO, marks_of};
use lanternfall_model::{Name, format_name};

/// For each buyer, a table of the model's that has one number while its offer stands.
const TABLES: [&str; WHO.len()] = ["offers.ada", "offers.bo", "offers.cy"];

pub fn path_of(buyer: usize) -> Name {
    format_name!("{}.marks", TABLES[buyer])
}

pub fn is_path(path: &str) -> bool {
    TABLES.iter().any(|table| path.starts_with(table))
}

/// A trade needs an offer, and leaves none.
pub fn used_up(buyer: usize) -> [Use; 2] {
    [Use::Count(TABLES[buyer], 1), Use::Write(path_of(buyer), 0)]
}

/// Marks the runs whose buyers' offers can have ended only by a trade.
pub fn mark_lasting(runs: &mut [Run]) {
    for index in 0..runs.len() {
        let is_lasting = withdrawals(runs, &runs[index]).all(|it| it.began > runs[index].ended);
        runs[index].has_lasting_offer = is_lasting;
    }
}

fn of_same_buyer<'a>(runs: &'a [Run], run: &Run) -> impl Iterator<Item = &'a Run<'a>> {
    runs.iter().filter(|other| (other.shop, other.buyer) == (run.shop, run.buyer))
}

fn withdrawals<'a>(runs: &'a [Run], run: &Run) -> impl Iterator<Item = &'a Run<'a>> {
    of_same_buyer(runs, run).filter(|it| matches!(it.origin, Origin::Visit(Route::Withdrawal, _)))
}

/// No run sees an offer, or trades on one, that had been withdrawn before it began.
pub fn check(runs: &[Run], run: &Run) -> Verdict {
    let earlier = withdrawals(runs, run).filter(|it| it.has_returned() && it.ended < run.began);
    let Some(withdrawn_at) = earlier.map(|it| it.began).max() else { return Ok(()) };
    let may_stand = |placer: &Run| match placer.origin {
        Origin::Visit(Route::Event, tag) if placer.has(|act| matches!(act, Act::PlaceOffer)) => {
            (withdrawn_at <= placer.ended && placer.began <= run.ended).then(|| marks_of(tag))
        }
        _ => None,
    };
    let left = Vec::from_iter(of_same_buyer(runs, run).filter_map(may_stand));
    for (at, event) in run.events.iter().enumerate() {
        match (run.act(at), &event.what) {
            (Act::LookAtOffer(_), What::Got(marks @ 1..)) => require!(left.contains(marks), "it saw a withdrawn offer"),
            (Act::Trade(deal, _), What::Got(_)) if deal.needs_offer() => {
                require!(!left.is_empty(), "it traded on a withdrawn offer")
            }
            _ => {}
        }
    }
    Ok(())
}
