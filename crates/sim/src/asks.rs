//! When a read, trade, write or call was first asked for. The run that reports it may have taken it over from one that was undone.

use crate::cluster::{Cluster, true_time_of};
use crate::history::{History, SCRIPT_TICK, number_in};
use crate::workload::{Action, Bound, Part, Plan, Tag};
use lanternfall_model::{Map, Micros, NodeId};
use lanternfall_script::{Call, Query};
use lanternfall_world::WitnessedCall;
use std::{collections::BTreeMap, ops::Range};

/// The calls of each actor's handler on each node, in order.
pub type Asks<'a> = Map<Tag, BTreeMap<NodeId, Vec<&'a WitnessedCall>>>;

pub fn gather<'a>(plan: &Plan, cluster: &'a Cluster) -> Asks<'a> {
    let mut asks = Asks::default();
    for (node, witnessed) in &cluster.witnessed {
        for ask in witnessed {
            let handler = number_in(&ask.args, "tag") as Tag;
            if plan.steps.get(handler).is_some_and(|step| step.host == ask.object) {
                asks.entry(handler).or_default().entry(*node).or_default().push(ask);
            }
        }
    }
    asks
}

pub fn is_made_by(call: &Call, tag: Tag, step: &Action) -> bool {
    match (call, step) {
        (Call::Call { args, .. }, Action::Call { handler }) => number_in(args, "tag") as Tag == *handler,
        (Call::Write { write, .. }, Action::Write { .. }) => number_in(&write.add, &format!("t-{tag:05}")) > 0,
        // A guarded write begins by reading the version.
        (Call::Read { query: Query::State(read), .. }, Action::Write { id, guarded: true, .. }) => read == id,
        (Call::Read { query, max_age_ms, .. }, Action::Read { ids, part, bound }) => {
            let wanted = match (part, &ids[..]) {
                (Part::Count(item), _) => Query::Count(ids[0].clone(), item.clone()),
                (Part::Items, _) => Query::Items(ids[0].clone()),
                (_, [id]) => Query::State(id.clone()),
                _ => Query::States(ids.clone()),
            };
            *query == wanted && max_age_ms.is_none() == (*bound == Bound::Fresh)
        }
        (Call::Trade { legs, .. }, Action::Trade { with, give, take }) => {
            legs.iter().map(|leg| (&leg.with, &leg.give, &leg.take)).eq([(with, give, take)])
        }
        _ => false,
    }
}

/// The first ask within `earlier` by an undone run, on the node whose run reports a step that began as `earlier` ends.
///
/// That node is the next to ask. Others may ask later, as an owner does that has yet to learn that it is deposed.
fn first_undone_ask(
    nodes: &BTreeMap<NodeId, Vec<&WitnessedCall>>,
    earlier: Range<Micros>,
    asked_at: impl Fn(&WitnessedCall) -> Option<Micros>,
) -> Option<Micros> {
    let next_ask = |asks: &[&WitnessedCall]| asks.iter().filter_map(|ask| asked_at(ask)).find(|at| *at >= earlier.end);
    let (_, asks) = nodes.values().filter_map(|asks| Some((next_ask(asks)?, asks))).min_by_key(|(at, _)| *at)?;
    let is_undone = |at: &usize| asks[at + 1..].iter().any(|later| later.ticket <= asks[*at].ticket);
    (0..asks.len()).filter(is_undone).filter_map(|at| asked_at(asks[at])).find(|at| earlier.contains(at))
}

/// What a run takes over from an undone one.
#[derive(Clone, Copy, PartialEq)]
enum Carried {
    Answer,
    Time,
}

impl History<'_> {
    /// `began`, unless an undone run of the same turn, on the same node, is on record as having asked earlier.
    pub fn first_asked_at(&self, tag: Tag, began: Micros) -> Micros {
        self.first_ask(tag, began, Carried::Answer)
    }

    /// When the step's timeout began to run, which may have been in an undone run that stopped at it.
    pub fn timed_from(&self, tag: Tag, began: Micros) -> Micros {
        self.first_ask(tag, began, Carried::Time)
    }

    fn first_ask(&self, tag: Tag, began: Micros, carried: Carried) -> Micros {
        let Some(handler) = self.plan.steps[tag].parent.and_then(|parent| self.plan.handler_of(parent)) else {
            return began;
        };
        let asked_at = |ask: &WitnessedCall| {
            is_made_by(ask.call.as_ref()?, tag, self.plan.action(tag)).then(|| true_time_of(ask.unix_ms))
        };
        let earlier = self.reusable_since(handler, tag, began, carried)..began;
        self.asks.get(&handler).and_then(|nodes| first_undone_ask(nodes, earlier, asked_at)).unwrap_or(began)
    }

    /// When a run first asked for the step a second time.
    fn first_retry(&self, handler: Tag, tag: Tag) -> Option<Micros> {
        let is_try = |ask: &&WitnessedCall| {
            let letter = ask.call.as_ref().filter(|call| matches!(call, Call::Write { .. } | Call::Call { .. }));
            letter.is_some_and(|call| is_made_by(call, tag, self.plan.action(tag)))
        };
        let pairs = self.asks.get(&handler)?.values().flat_map(|asks| asks.windows(2));
        pairs.filter(|pair| pair.iter().all(is_try)).map(|pair| true_time_of(pair[1].unix_ms)).min()
    }

    /// Nothing that was asked before a sleep or a lock will do after it, and no read will once there has been an effect.
    fn reusable_since(&self, handler: Tag, tag: Tag, began: Micros, carried: Carried) -> Micros {
        let plan = self.plan;
        // A letter names its step, so only its own earlier tries could be taken for it.
        if matches!(plan.action(tag), Action::Write { .. } | Action::Call { .. }) {
            let since = self.attempts[tag].iter().filter(|it| it.began < began).map(|it| it.ended).max().unwrap_or(0);
            // A first try that ran out of time before it was made ends no turn, so an undone run may have begun the second.
            let retried_at = self.first_retry(handler, tag).filter(|_| carried == Carried::Time);
            return since.min(retried_at.unwrap_or(since));
        }
        let is_read = matches!(plan.action(tag), Action::Read { .. });
        // Another branch of a `world.all` may be in the same turn, whatever it has done.
        let outermost = plan.ancestors(tag).take_while(|it| *it != handler).last().unwrap_or(tag);
        let own = (handler..outermost).filter(|it| plan.handler_of(*it) == Some(handler));
        let earlier = own.flat_map(|it| &self.attempts[it]).filter(|it| it.ended <= began);
        let limits = earlier.filter_map(|it| match plan.action(it.tag) {
            // A letter ends its turn, so whatever was asked later was asked by a run that had heard its answer.
            Action::Write { .. } | Action::Call { .. } if it.error.is_none() && is_read && carried == Carried::Time => {
                Some(it.began + SCRIPT_TICK)
            }
            // A first trade does not, so a run that is undone at the next read takes the trade with it.
            Action::Trade { .. } if it.error.is_none() && is_read && carried == Carried::Time => {
                Some(self.first_asked_at(it.tag, it.began))
            }
            Action::Write { .. } | Action::Call { .. } | Action::Trade { .. } if it.error.is_none() => {
                Some(if is_read { began } else { it.began })
            }
            Action::Sleep { .. } | Action::Lock { .. } => Some(it.began),
            _ => None,
        });
        limits.max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::Packed;

    /// Takes the times at which each node's runs made the same call, and when the reported step began.
    fn excuse(nodes: [&[Micros]; 2], began: Micros) -> Option<Micros> {
        let ask = |at: &Micros| WitnessedCall {
            object: "a".into(),
            args: Packed::NIL,
            ticket: 0,
            unix_ms: *at,
            call: None,
            inquiry: None,
            is_held: false,
        };
        let asks = nodes.map(|times| times.iter().map(ask).collect::<Vec<_>>());
        let nodes = (1..).zip(&asks).map(|(node, asks)| (node, asks.iter().collect())).collect();
        first_undone_ask(&nodes, 0..began, |ask| Some(ask.unix_ms))
    }

    #[test]
    fn a_deposed_owners_later_run_does_not_hide_the_run_that_reports() {
        assert_eq!(excuse([&[90], &[2, 5]], 5), Some(2));
    }

    #[test]
    fn another_nodes_undone_run_excuses_nothing() {
        assert_eq!(excuse([&[2, 90], &[5]], 5), None);
    }
}
