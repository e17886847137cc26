//! What must hold of an owner between two steps, for a simulator to check. A real node runs none of this.
//!
//! An owner keeps indexes, counts and charges beside its handlers and its ledger. Each room has a file named `invariants`,
//! which derives those anew and compares. So a mistake is found in the step that makes it, before any client could notice.

use crate::owner::Owner;
use crate::replica::Replicas;
use lanternfall_model::{Reign, ShardId, ShardMap};
use std::{fmt, sync::Arc};

/// How many rows a node may have checked for each of its steps, on average. Larger worlds are checked less often.
const ROWS_PER_STEP: usize = 400;

/// An invariant that does not hold.
#[derive(Debug)]
pub struct Breach {
    pub shard: ShardId,
    pub invariant: &'static str,
    /// The object, handler or trade for which it does not hold.
    pub subject: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shard {} breaks the invariant \"{}\" at {}", self.shard, self.invariant, self.subject)
    }
}

/// What the checks of one shard have found.
#[derive(Default)]
pub struct Findings {
    shard: ShardId,
    pub breaches: Vec<Breach>,
}

impl Findings {
    #[cold]
    pub fn add(&mut self, invariant: &'static str, subject: String) {
        self.breaches.push(Breach { shard: self.shard, invariant, subject });
    }

    /// Requires two lists to have the same rows, in any order. `subject` names the first row that only one of them has.
    pub fn compare<T: Ord>(
        &mut self,
        invariant: &'static str,
        kept: impl IntoIterator<Item = T>,
        derived: impl IntoIterator<Item = T>,
        subject: impl Fn(&T) -> String,
    ) {
        let (mut kept, mut derived) = (Vec::from_iter(kept), Vec::from_iter(derived));
        kept.sort_unstable();
        derived.sort_unstable();
        let same = kept.iter().zip(&derived).take_while(|(kept, derived)| kept == derived).count();
        match (kept.get(same), derived.get(same)) {
            (Some(surplus), next) if next.is_none_or(|next| surplus < next) => {
                self.add(invariant, format!("{}, which should not be there", subject(surplus)))
            }
            (_, Some(missing)) => self.add(invariant, format!("{}, which is missing", subject(missing))),
            _ => {}
        }
    }
}

/// Takes the findings, the invariant's name, whether it holds, and a format for its subject.
macro_rules! invariant {
    ($findings:expr, $invariant:literal, $holds:expr, $($subject:tt)+) => {
        if !$holds {
            $findings.add($invariant, format!($($subject)+));
        }
    };
}
pub(crate) use invariant;

/// Checks one node after each of its steps, or as often as its size allows.
#[derive(Default)]
pub struct Inspector {
    /// The rows that were checked ahead of `ROWS_PER_STEP`: those in the owners' memory, and those in their ledgers.
    memory_debt: usize,
    ledger_debt: usize,
    /// The revisions at which the ledgers were last checked.
    ledgers: Vec<(ShardId, Reign, u64)>,
    /// The last map that the node has had.
    map: Arc<ShardMap>,
}

impl Inspector {
    /// The director's node checks each change of the map.
    pub(crate) fn inspect_map(&mut self, map: &Arc<ShardMap>, director: Option<ShardId>) -> Vec<Breach> {
        let old = std::mem::replace(&mut self.map, map.clone());
        let Some(shard) = director.filter(|_| old.version > 0 && map.version == old.version + 1) else {
            return Vec::new();
        };
        let mut findings = Findings { shard, breaches: Vec::new() };
        crate::directory::check_change(&old, map, &mut findings);
        findings.breaches
    }

    pub(crate) fn inspect(&mut self, owners: &[Owner], replicas: &Replicas) -> Vec<Breach> {
        self.memory_debt = self.memory_debt.saturating_sub(ROWS_PER_STEP);
        self.ledger_debt = self.ledger_debt.saturating_sub(ROWS_PER_STEP);
        let (checks_memory, checks_ledgers) = (self.memory_debt == 0, self.ledger_debt == 0);
        let stamp = |owner: &Owner| (owner.books.shard, owner.books.reign, owner.books.revision);
        let mut of_node = Findings::default();
        if checks_memory {
            self.memory_debt += replicas.check_pins(&mut of_node);
        }
        let mut breaches = of_node.breaches;
        for owner in owners {
            let mut findings = Findings { shard: owner.books.shard, breaches };
            if checks_memory {
                self.memory_debt += owner.check_invariants(&mut findings);
            }
            if checks_ledgers && !self.ledgers.contains(&stamp(owner)) {
                self.ledger_debt += owner.books.check_totals(&mut findings);
            }
            breaches = findings.breaches;
        }
        if checks_ledgers {
            self.ledgers.clear();
            self.ledgers.extend(owners.iter().map(stamp));
        }
        breaches
    }
}
