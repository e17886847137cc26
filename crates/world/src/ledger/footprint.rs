//! A *footprint* lists the parts of an object that a handler has read or changed.
//!
//! Parts lie inside each other: a field in the state, and that in the object. A use of one part is also noted on each
//! that holds it, as a use of *some* of that. So two uses clash exactly if they name one part in modes that clash.

use lanternfall_model::Name;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A footprint is logged whole at each turn, so it names no more than this. Each name counts for `NAME_BYTES` besides.
const NAMED_BYTES: usize = 32 << 10;
const NAME_BYTES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Part {
    /// All that raises the object's version.
    Object,
    State,
    Field(Name),
    Stores,
    Store(Name),
    Key(Name, Name),
    Items,
    Item(Name),
    Timers,
    Timer(Name),
    Watches,
    /// By its target.
    Watch(Name),
    Sends,
    Emits,
    Spawns,
    Targets,
    /// The order in which another object hears from this one. A write or call reads it, and a send changes it.
    Target(Name),
    Sensors,
    /// A sharer that will take the time reads this. No handler changes it.
    Clock,
}

impl Part {
    fn container(&self) -> Option<Part> {
        match self {
            Part::Object | Part::Timers | Part::Watches | Part::Targets => None,
            Part::Sends | Part::Emits | Part::Spawns | Part::Sensors | Part::Clock => None,
            Part::State | Part::Stores | Part::Items => Some(Part::Object),
            Part::Field(_) => Some(Part::State),
            Part::Store(_) => Some(Part::Stores),
            Part::Key(store, _) => Some(Part::Store(store.clone())),
            Part::Item(_) => Some(Part::Items),
            Part::Timer(_) => Some(Part::Timers),
            Part::Watch(_) => Some(Part::Watches),
            Part::Target(_) => Some(Part::Targets),
        }
    }

    /// Of its names, if it has any.
    fn bytes(&self) -> Option<usize> {
        match self {
            Part::Field(name) | Part::Store(name) | Part::Item(name) => Some(name.len()),
            Part::Timer(name) | Part::Watch(name) | Part::Target(name) => Some(name.len()),
            Part::Key(store, key) => Some(store.len() + key.len()),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    ReadsSome,
    /// Also stands for a count, such as `+=`, since two counts do not clash with each other.
    ChangesSome,
    Reads,
    Changes,
}

impl Mode {
    pub fn rivals(self) -> &'static [Mode] {
        use Mode::*;
        match self {
            ReadsSome => &[Changes],
            ChangesSome => &[Reads, Changes],
            Reads => &[ChangesSome, Changes],
            Changes => &[ReadsSome, ChangesSome, Reads, Changes],
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint(BTreeSet<(Part, Mode)>);

impl Footprint {
    pub fn of(part: Part, mode: Mode) -> Footprint {
        let mut footprint = Footprint::default();
        footprint.add(part, mode);
        footprint
    }

    pub fn add(&mut self, part: Part, mode: Mode) {
        let container = part.container();
        if let (true, Some(container)) = (self.0.insert((part, mode)), container) {
            let is_read = matches!(mode, Mode::Reads | Mode::ReadsSome);
            self.add(container, if is_read { Mode::ReadsSome } else { Mode::ChangesSome });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Part, Mode)> {
        self.0.iter()
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    fn has(&self, part: &Part, mode: Mode) -> bool {
        self.0.contains(&(part.clone(), mode))
    }

    /// Each turn has seen that its object exists, which does not count.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|used| *used == (Part::Object, Mode::ReadsSome))
    }

    pub fn join(&mut self, other: &Footprint) {
        self.0.extend(other.0.iter().cloned());
        self.widen_if_large();
    }

    pub fn clashes_with(&self, other: &Footprint) -> bool {
        let (small, large) = if self.size() <= other.size() { (self, other) } else { (other, self) };
        small.0.iter().any(|(part, mode)| mode.rivals().iter().any(|rival| large.has(part, *rival)))
    }

    /// Whether a handler that has kept this and its `counts` may do all of `used`. A count allows any use of its own part.
    pub fn allows(&self, counts: &Footprint, used: &Footprint) -> bool {
        let has = |part: &Part, mode| self.has(part, mode) || counts.has(part, mode);
        let allows = |(part, mode): &(Part, Mode)| {
            let is_counted = matches!(part, Part::Field(_) | Part::Sends | Part::Emits | Part::Spawns)
                && has(part, Mode::ChangesSome);
            let mut around = std::iter::successors(Some(part.clone()), Part::container);
            // Only a send changes a target, and its other part stands for both.
            let is_target = matches!(part, Part::Target(_) | Part::Targets);
            is_counted || is_target || around.any(|part| has(&part, Mode::Changes) || has(&part, *mode))
        };
        used.0.iter().filter(|(_, mode)| matches!(mode, Mode::Reads | Mode::Changes)).all(allows)
    }

    /// Stands for many names by all of the state, the stores and so on.
    pub fn widen_if_large(&mut self) {
        let named = self.0.iter().filter_map(|(part, _)| part.bytes());
        if named.map(|bytes| NAME_BYTES + bytes).sum::<usize>() <= NAMED_BYTES {
            return;
        }
        self.0.retain(|(part, _)| part.bytes().is_none());
        for part in [Part::State, Part::Stores, Part::Items, Part::Timers, Part::Watches, Part::Targets] {
            for (some, all) in [(Mode::ReadsSome, Mode::Reads), (Mode::ChangesSome, Mode::Changes)] {
                if self.has(&part, some) {
                    self.add(part.clone(), all);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::{format_name, wire};

    #[test]
    fn a_footprint_stays_small_and_clashes_with_all_that_it_did() {
        let field = |n: usize| Part::Field(format_name!("{n:01000}"));
        let key = |n: usize| Part::Key(format_name!("store{n}"), "key".into());
        let mut all = Footprint::default();
        for n in 0..500 {
            all.join(&Footprint::of(field(n), Mode::Reads));
            all.join(&Footprint::of(key(n), Mode::Changes));
            assert!(wire::encode(&all).len() < 2 * NAMED_BYTES);
        }
        assert!((0..500).all(|n| all.clashes_with(&Footprint::of(field(n), Mode::Changes))));
        assert!((0..500).all(|n| all.clashes_with(&Footprint::of(key(n), Mode::Reads))));
        assert!(!all.clashes_with(&Footprint::of(field(0), Mode::Reads)));
    }

    #[test]
    fn a_sharer_is_allowed_only_what_it_has_kept() {
        let field = |name: &str, mode| Footprint::of(Part::Field(name.into()), mode);
        let mut kept = field("price", Mode::Reads);
        let counts = field("sold", Mode::ChangesSome);
        kept.add(Part::Store("scores".into()), Mode::Changes);
        let key = |store: &str| Footprint::of(Part::Key(store.into(), "ann".into()), Mode::Changes);
        for used in [field("price", Mode::Reads), field("sold", Mode::Reads), field("sold", Mode::Changes)] {
            assert!(kept.allows(&counts, &used), "{used:?}");
        }
        assert!(kept.allows(&counts, &key("scores")));
        let whole_state = Footprint::of(Part::State, Mode::Reads);
        for used in [field("price", Mode::Changes), field("stock", Mode::Reads), key("names"), whole_state] {
            assert!(!kept.allows(&counts, &used), "{used:?}");
        }
    }
}
