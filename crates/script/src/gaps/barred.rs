//! The handlers of a stored script that a deploy would refuse. Each fails in its first turn, with nothing done.
//!
//! A node cannot tell such a handler that is right from its wrong twin, so any later stop would end some half-way, and no stop would
//! let others lose an update. Only a script whose tables last one turn is looked at, since every other has passed this very check.

use super::{is_start, locate, parse_if_it_waits, review};
use crate::{Finding, Script};
use lanternfall_model::{Map, Name};

/// The first reason of each handler that has one.
#[derive(Default)]
pub struct Barred {
    named: Map<Name, Option<Finding>>,
    /// Of the handlers that have no constant name.
    others: Option<Finding>,
}

impl Barred {
    /// It takes as long as a deploy's check, which may be seconds. So a node calls it away from its core, and tells its engine.
    pub fn of(script: &Script) -> Barred {
        str::from_utf8(&script.unfolded().source).map(|bundle| Barred::find(bundle).0).unwrap_or_default()
    }

    /// Also returns the steps of the walks.
    pub(super) fn find(bundle: &str) -> (Barred, usize) {
        let Some(files) = parse_if_it_waits(bundle) else { return Default::default() };
        let (mut barred, review) = (Barred::default(), review(&files));
        for (handler, findings) in review.by_handler {
            let first = locate(&files, findings).into_iter().next();
            match handler {
                Some(handler) => _ = barred.named.insert(Name::new(handler), first),
                None => barred.others = first,
            }
        }
        (barred, review.steps)
    }

    /// The earliest reason of any handler.
    pub fn first(&self) -> Option<&Finding> {
        let named = self.named.keys().filter_map(|handler| self.reason(handler));
        named.chain(&self.others).min()
    }

    pub(super) fn reason(&self, handler: &str) -> Option<&Finding> {
        self.named.get(handler).unwrap_or(&self.others).as_ref().filter(|_| !is_start(handler))
    }
}

/// Why handlers of this stored bundle would fail before they wait, in order of line. It compiles nothing, so any thread may call it.
pub fn barred_handlers(bundle: &str) -> Vec<Finding> {
    let (Barred { named, others }, _) = Barred::find(bundle);
    let mut findings = Vec::from_iter(named.into_values().flatten().chain(others));
    findings.sort();
    findings.dedup();
    findings
}
