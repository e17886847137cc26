//! Says what each event of a trail did to its shop, or found there.

use super::model::{BOOK, BOOKS_PURSE, CLOCK, FIRST_BUYER, Gauge, Use};
use super::runs::{Origin, Run};
use super::trail::What;
use super::{errors, offers};
use crate::lines::{APPLES, Act, Deal, Letter, Other, PEARLS, Place, SCORES, SWORDS, WARES, root_of};
use crate::market::{Market, Route, value_written_by};
use lanternfall_model::Name;
use std::ops::Range;

fn gauge_of(run: &Run, other: Other) -> Gauge {
    if other == Other::Book { BOOK } else { FIRST_BUYER + run.buyer }
}

/// What the event showed of the clock or of another object's version.
pub fn look(run: &Run, at: usize) -> Option<Use> {
    let What::Got(got) = run.events[at].what else { return None };
    match *run.act(at) {
        Act::Now => Some(Use::Sees(CLOCK, got)),
        Act::Sight { of, .. } => Some(Use::Sees(gauge_of(run, of), got)),
        Act::Tell(Letter::Write(to)) => Some(Use::Made(gauge_of(run, to), got)),
        Act::HearReply => Some(Use::Made(BOOK, got)),
        _ => None,
    }
}

/// `stretch` is the range of events that `at` is in, and `index` is the run's.
pub fn of_event(market: &Market, run: &Run, index: usize, stretch: &Range<usize>, at: usize) -> Vec<Use> {
    let act = run.act(at);
    let got = match (&run.events[at].what, act) {
        (What::Got(got), _) => *got,
        (What::Began(price), Act::Trade(deal, _)) if at < run.standing && run.outcome_of(at).is_none() => {
            return of_deal(market, run, *deal, *price).map(|leg| Use::Maybe(Box::new(leg))).collect();
        }
        (What::Failed(error), _) => return errors::caught_uses(run, at, error),
        _ => return Vec::new(),
    };
    let path = Name::from(run.path(act.place().unwrap_or_default()));
    let has_counted_pearls =
        || (stretch.start..at).any(|earlier| matches!(run.act(earlier), Act::CountItems(_, PEARLS)));
    match *act {
        Act::Load(..) | Act::LoadOwnView(..) => vec![Use::Read(path, got)],
        Act::Count(_, table) => vec![Use::Count(table, got)],
        Act::Total(_) => vec![Use::Total(SCORES, got)],
        Act::Store { place, .. } => {
            let unchanged =
                value_from_before_sleep(run, stretch, at, place).map(|value| Use::Read(path.clone(), value));
            unchanged.into_iter().chain([Use::Write(path, got)]).collect()
        }
        Act::Add { .. } | Act::Tally(_) => vec![Use::Read(path.clone(), got - 1), Use::Write(path, got)],
        Act::Push(_) => vec![Use::Push(got)],
        Act::Pop(_) => vec![Use::Pop(got)],
        Act::SetTimer(which) => vec![Use::SetTimer(which, Some((index, at)))],
        Act::CancelTimer(which) => vec![Use::SetTimer(which, None)],
        Act::Inquire => vec![Use::AwaitsReply((index, at))],
        Act::CancelReplies => vec![Use::CancelsReplies],
        Act::Mint => vec![Use::Supply(1)],
        Act::Burn if got == 0 => vec![Use::Lacks(APPLES, 1)],
        Act::Burn if got == 1 => vec![Use::Supply(-1)],
        Act::PlaceOffer if got > 0 => vec![Use::Write(offers::path_of(run.buyer), got)],
        Act::LookAtOffer(_) if got > 0 || run.has_lasting_offer => vec![Use::Read(offers::path_of(run.buyer), got)],
        Act::HandBack if got < 0 => Vec::new(),
        Act::HandBack if got == 0 => vec![Use::HoldsWares(SWORDS, 0, 0)],
        Act::HandBack | Act::Tell(_) => Vec::from_iter(act.wares().map(Use::Gains)),
        Act::CountItems(_, item) if WARES.contains(&item) => vec![Use::HoldsWares(item, got, got)],
        Act::CountItems(_, item) => vec![Use::Holds(item, got)],
        Act::Audit if has_counted_pearls() => vec![Use::Audit(run.buyer, got)],
        Act::Trade(deal, _) => of_deal(market, run, deal, got).collect(),
        Act::Destroy => vec![Use::Destroy],
        _ => Vec::new(),
    }
}

/// One use for each leg, and those of a standing offer.
fn of_deal(market: &Market, run: &Run, deal: Deal, price: i64) -> impl Iterator<Item = Use> {
    let passed_on = (deal == Deal::Consign).then(|| Use::Trade(BOOKS_PURSE, Deal::PayOut.gains(price)));
    let offer = (market.has_standing_offers && deal.needs_offer()).then(|| offers::used_up(run.buyer));
    [Use::Trade(run.buyer, deal.costs(price))].into_iter().chain(passed_on).chain(offer.into_iter().flatten())
}

/// What the run read at a place in an earlier stretch, if it has had nothing to do with that field or key since. Even with
/// `hold = false`, an assignment then stands only if the value is still there.
fn value_from_before_sleep(run: &Run, stretch: &Range<usize>, at: usize, place: Place) -> Option<i64> {
    let is_near = |act: &Act| {
        act.place().is_some_and(|it| root_of(it) == root_of(place))
            || matches!(act, Act::LoadOwnView(..) | Act::Invoke { .. })
    };
    let last = (0..at).rfind(|earlier| is_near(run.act(*earlier))).filter(|last| *last < stretch.start)?;
    match (run.act(last), &run.events[last].what) {
        (&Act::Load(_, read), &What::Got(value)) if read == place && run.part(place) == run.path(place) => Some(value),
        _ => None,
    }
}

/// What a transfer or a plain write did, unless it was refused.
pub fn of_plain_request(market: &Market, run: &Run) -> Option<Use> {
    let change = match run.origin {
        Origin::Visit(Route::Transfer, _) => Use::Trade(run.buyer, Deal::GivePearl.gains(0)),
        Origin::Visit(Route::Write, tag) => Use::Write(market.written?.into(), value_written_by(tag)),
        _ => return None,
    };
    run.failure().is_none().then(|| if run.has_returned() { change } else { Use::Maybe(Box::new(change)) })
}
