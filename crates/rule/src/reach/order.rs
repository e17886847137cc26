//! The judge of order. It hears of every use as it happens, and knows nothing of reaches, ranks or lanes.
//!
//! A use belongs to the handler that makes it, and to every handler that waits for that one. Two uses that clash put their
//! handlers in order, if those are of one object. A serial order with the same results exists while that makes no cycle.

use super::program::{Object, Part};
use super::set::Mode;
use super::state::Id;
use std::collections::BTreeSet;

/// A handler from its start or a sleep, to its next sleep or its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stretch {
    pub object: Object,
    pub handler: Id,
    pub number: u8,
    /// Whether its code has at most one letter, so that the exceptions of clause 9 apply.
    pub has_one_letter: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Spot {
    Part(Object, Part),
    /// A handler's own view of this object. The views of one object's handlers never go back.
    ViewOf(Object),
    /// The order in which one client has sent its events.
    Client,
}

/// How a use between two stretches with one letter may be out of order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Leeway {
    None,
    /// A count or a closing view, after the letter.
    MayBeLate,
    /// A leaf's view, or what a leaf does after a sleep.
    Unordered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Use {
    pub spot: Spot,
    pub mode: Mode,
    pub by: Stretch,
    pub leeway: Leeway,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Order {
    uses: Vec<Use>,
    /// Each stretch with all that must come after it, however indirectly.
    pairs: BTreeSet<(Stretch, Stretch)>,
}

impl Order {
    /// Returns whether a serial order is still possible.
    pub fn add(&mut self, new: Use) -> bool {
        let binds = |old: &&Use| {
            let is_excused = (old.by.has_one_letter && new.by.has_one_letter)
                && (old.leeway == Leeway::Unordered || new.leeway != Leeway::None);
            let are_rivals = old.by.object == new.by.object && old.by != new.by;
            are_rivals && old.spot == new.spot && old.mode.clashes_with(new.mode) && !is_excused
        };
        let mut earlier = Vec::from_iter(self.uses.iter().filter(binds).map(|old| old.by));
        earlier.extend(Vec::from_iter(self.pairs.iter().filter(|it| earlier.contains(&it.1)).map(|it| it.0)));
        let later = Vec::from_iter(self.pairs.iter().filter(|it| it.0 == new.by).map(|it| it.1).chain([new.by]));
        self.pairs.extend(earlier.iter().flat_map(|first| later.iter().map(|second| (*first, *second))));
        self.remember(new);
        !earlier.contains(&new.by)
    }

    /// Later uses that clash with this one come after it.
    pub fn remember(&mut self, new: Use) {
        if let Err(at) = self.uses.binary_search(&new) {
            self.uses.insert(at, new);
        }
    }
}
