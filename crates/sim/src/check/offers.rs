//! A script takes only what an offer on its own event covers, in one trade that hands over what the offer wants.

use super::Verdict;
use crate::history::History;
use crate::workload::{Action, Plan, Tag};
use lanternfall_model::Set;

/// For a script's trade that takes something: its handler, and whether that handler's offer covers it.
pub fn taking(plan: &Plan, tag: Tag) -> Option<(Tag, bool)> {
    let (Action::Trade { with, give, take }, Some(handler)) = (plan.action(tag), plan.handler_of(tag)) else {
        return None;
    };
    let offer = plan.handler(handler)?.offer.as_ref();
    let covered =
        offer.is_some_and(|(from, offer)| from == with && offer.give.covers(take) && give.covers(&offer.want));
    (!take.is_empty()).then_some((handler, covered))
}

pub fn check(history: &History) -> Verdict {
    let mut used = Set::default();
    for tag in history.plan.tags().filter(|tag| history.happened[*tag]) {
        let Some((handler, covered)) = taking(history.plan, tag) else { continue };
        require!(covered, "{} took what no offer covered", history.name(tag));
        require!(used.insert(handler), "{} used an offer for the second time", history.name(tag));
    }
    Ok(())
}
