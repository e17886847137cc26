//! When shops' handlers ran and waited. They print nothing, so this goes by their witnessed calls alone.

use super::course::{LONGEST_CALL, Span};
use crate::cluster::true_time_of;
use crate::history::{History, SCRIPT_TICK};
use crate::workload::Tag;
use lanternfall_model::{Map, Micros, Name};
use lanternfall_script::Call;
use lanternfall_world::WitnessedCall;

/// One handler's calls and undoings, in order.
pub struct Trail<'h>(Vec<&'h WitnessedCall>);

fn time(of: &WitnessedCall) -> Micros {
    true_time_of(of.unix_ms)
}

/// There are none unless the object is a shop.
pub fn trails<'h>(history: &'h History, object: &Name) -> Vec<Trail<'h>> {
    let mut by_args: Map<&[u8], Vec<_>> = Map::default();
    let is_shop = history.plan.market.has(object);
    for call in history.cluster.witnessed.values().flatten().filter(|it| is_shop && it.object == *object) {
        by_args.entry(call.args.bytes()).or_default().push(call);
    }
    let in_order = |mut calls: Vec<&'h WitnessedCall>| {
        calls.sort_by_key(|it| time(it));
        Trail(calls)
    };
    by_args.into_values().map(in_order).collect()
}

impl Trail<'_> {
    /// When it first ran, if it is that visit's own handler.
    pub fn began_at(&self, visit: Tag) -> Option<Micros> {
        (self.0[0].args.to_json()["run"].as_str() == Some(&visit.to_string())).then(|| time(self.0[0]))
    }

    pub fn undone_at(&self) -> Option<Micros> {
        self.0.iter().rfind(|it| it.call.is_none()).map(|it| time(it))
    }

    /// When it ran, or waited for an answer. A sleep holds up only its own visit, unless it has taken a lock.
    pub fn activity(&self, is_own: bool) -> impl Iterator<Item = Span> {
        let sleep_counts = is_own || self.0.iter().any(|it| matches!(it.call, Some(Call::Lock { .. })));
        self.0.iter().enumerate().map(move |(index, made)| {
            let at = time(made);
            let waits = match made.call {
                Some(Call::Read { .. } | Call::Write { .. } | Call::Call { .. } | Call::Trade { .. }) => true,
                Some(Call::Sleep { .. }) => sleep_counts,
                _ => false,
            };
            // A turn that only sends, and is not the last, has ended one branch of a `world.all` while another still waits.
            let goes_on = |turn: Micros| {
                self.0.iter().filter(|it| time(it) == turn).all(|it| matches!(it.call, Some(Call::Send { .. })))
                    && self.0.last().is_some_and(|last| time(last) > turn)
            };
            let next = self.0[index..].iter().find(|it| it.call.is_none() || (time(it) > at && !goes_on(time(it))));
            let until = next.map_or(Micros::MAX, |it| time(it)).min(at + LONGEST_CALL);
            (at, if waits { until } else { at } + SCRIPT_TICK)
        })
    }

    /// Whether it stood in line at some moment of the span.
    pub fn is_in_line(&self, (from, until): Span) -> bool {
        let undone = self.0.iter().rposition(|it| it.call.is_none() && time(it) <= until);
        undone.is_some_and(|index| self.0.get(index + 1).is_none_or(|next| time(next) >= from))
    }

    /// When it last left the line, if it stood there for longer than any run is `delayed`.
    pub fn served_at(&self, delayed: Micros) -> Option<Micros> {
        let undone = self.0.iter().rposition(|it| it.call.is_none())?;
        Some(time(self.0.get(undone + 1)?)).filter(|at| *at > time(self.0[undone]) + delayed)
    }
}
