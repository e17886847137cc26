//! Remembers which of a loaded script's functions only work out a number or a text, so that no walk need follow them again.
//!
//! Such helpers are most of the code behind a wait. All that a script's table of handlers leads to is frozen, and lasts as long as
//! the script is loaded. So one walk with unknown arguments shows what such a function does in every call.

use super::values::Held;
use super::walk::Walk;
use crate::luau::{Kind, Val};
use lanternfall_model::Set;
use std::cell::{Cell, OnceCell};

/// The search for a script's functions looks at this many values. Any that it has not found are followed in each walk.
const VALUES_MAX: usize = 2_000;
/// Looking at a set here costs the walk no steps.
const SIMPLE_SET_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Untried,
    OnlyComputes,
    DoesMore,
}

/// A closure's identity, and what is known of it.
type Helper = (usize, Cell<Verdict>);

/// They are in the order of their identities.
#[derive(Default)]
pub struct Helpers(OnceCell<Box<[Helper]>>);

/// The identities of the closures that `root` leads to through tables and upvalues.
fn closures_behind(root: Val) -> Vec<usize> {
    let (mut found, mut seen, mut closures) = (vec![root], Set::default(), Vec::new());
    for _ in 0..VALUES_MAX {
        let Some(value) = found.pop() else { break };
        if !matches!(value.kind(), Kind::Table | Kind::Function) || !seen.insert(value.identity()) {
            continue;
        }
        if let Some(closure) = value.closure() {
            closures.push(value.identity());
            found.extend(closure.upvalues());
        } else if let Some(table) = value.table().filter(|table| table.is_frozen() && table.places() < VALUES_MAX) {
            found.extend(table.fields().map(|(_, value)| value).filter(|value| value.identity() != 0));
        }
    }
    closures.sort_unstable();
    closures
}

impl<'a> Walk<'a> {
    /// Whether `Held::Data` can stand for each of these, with no table or field to keep track of.
    fn are_simple(&self, values: &[Held<'a>]) -> bool {
        values.iter().all(|held| match held {
            Held::Nil | Held::Bool(_) | Held::Number(_) | Held::Data => true,
            Held::OneOf(set) => self.sets[*set].len() <= SIMPLE_SET_MAX && self.are_simple(&self.sets[*set]),
            _ => held.text().is_some(),
        })
    }

    /// Whether this call of a closure may count as one of the library's pure functions.
    pub fn only_computes(&mut self, function: Val<'a>, arguments: &[Held<'a>]) -> bool {
        let Some(Helpers(helpers)) = self.helpers else { return false };
        if !self.are_simple(arguments) {
            return false;
        }
        let helpers = helpers.get_or_init(|| {
            let closures = closures_behind(self.stack.kept(&self.run.handlers));
            closures.into_iter().map(|identity| (identity, Cell::new(Verdict::Untried))).collect()
        });
        let Ok(at) = helpers.binary_search_by_key(&function.identity(), |(identity, _)| *identity) else {
            return false;
        };
        let verdict = &helpers[at].1;
        if verdict.get() == Verdict::Untried {
            verdict.set(self.try_helper(function));
        }
        verdict.get() == Verdict::OnlyComputes
    }

    fn try_helper(&mut self, function: Val<'a>) -> Verdict {
        let mut trial = Walk::new(self.heap, self.run, self.state);
        let parameters = function.closure().map_or(0, |closure| closure.prototype().parameters());
        let results = trial.call(Held::Known(function), &vec![Held::Data; parameters]);
        let only_computes =
            matches!(results, Ok(Some(results)) if trial.are_simple(&results)) && trial.has_used_nothing();
        self.steps += trial.steps;
        if only_computes { Verdict::OnlyComputes } else { Verdict::DoesMore }
    }
}
