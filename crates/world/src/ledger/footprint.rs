//! A *footprint* lists the parts of an object that a handler has read or changed.
//!
//! Parts lie inside each other: a field in the state, and that in the object. A use of one part is also noted on each
//! that holds it, as a use of *some* of that. So two uses clash exactly if they name one part in modes that clash.
//!
//! Each use is one number, with a hash in place of its names. Two names with one hash only make their users wait for each
//! other. Footprints are stored, so the numbers must never change.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A footprint is logged whole at each turn, so it has no more uses than this.
const USES_MAX: usize = 1_024;

/// Names are given as bytes.
#[derive(Clone, Copy)]
pub enum Part<'a> {
    /// All that raises the object's version.
    Object,
    State,
    Field(&'a [u8]),
    Stores,
    Store(&'a [u8]),
    Key(&'a [u8], &'a [u8]),
    Items,
    Item(&'a [u8]),
    Timers,
    Timer(&'a [u8]),
    Watches,
    /// By its target.
    Watch(&'a [u8]),
    Sends,
    Emits,
    Spawns,
    Targets,
    /// The order in which another object hears from this one. A write or call reads it, and a send changes it.
    Target(&'a [u8]),
    /// A sharer that will take the time reads this. In a scope or a reach, taking the time changes it.
    Clock,
    Sensors,
    Others,
    /// Another object. Every use changes it, so that views keep their order too.
    Other(&'a [u8]),
    /// The order of one avatar's or one sender's requests.
    Source(&'a [u8]),
    /// Says that a holder's footprint lists the other objects and the times that the holder has used.
    Outside,
    Callees,
    /// A reach reads this for each object that it may call. No one changes it.
    Callee(&'a [u8]),
    /// The first turn of each timer's run changes this.
    TimersOrder,
}

impl Part<'_> {
    /// Setting any timer changes this, since timers of all names fall due in one order. No timer has an empty name.
    pub const DUE_TIMES: Part<'static> = Part::Timer(b"");

    /// A part's number leaves two bits for a mode. The next six are its kind, and a key has its store's hash at the top.
    #[inline]
    fn number(self) -> u64 {
        let of_store = |store| xxh3_64(store) & STORE_BITS;
        let (kind, hash) = match self {
            Part::Object => (0, 0),
            Part::State => (1, 0),
            Part::Stores => (2, 0),
            Part::Items => (3, 0),
            Part::Timers => (4, 0),
            Part::Watches => (5, 0),
            Part::Targets => (6, 0),
            Part::Sends => (7, 0),
            Part::Emits => (8, 0),
            Part::Spawns => (9, 0),
            Part::Clock => (10, 0),
            Part::Sensors => (11, 0),
            Part::Others => (12, 0),
            Part::Outside => (14, 0),
            // No source has an empty name.
            Part::TimersOrder => (NAMED + 13, 0),
            Part::Callees => (15, 0),
            Part::Callee(name) => (NAMED + 15, xxh3_64(name)),
            Part::Other(name) => (NAMED + 12, xxh3_64(name)),
            Part::Source(name) => (NAMED + 13, xxh3_64(name)),
            Part::Field(name) => (NAMED + 1, xxh3_64(name)),
            Part::Store(name) => (NAMED + 2, of_store(name)),
            Part::Item(name) => (NAMED + 3, xxh3_64(name)),
            Part::Timer(name) => (NAMED + 4, xxh3_64(name)),
            Part::Watch(name) => (NAMED + 5, xxh3_64(name)),
            Part::Target(name) => (NAMED + 6, xxh3_64(name)),
            Part::Key(store, key) => (KEY, of_store(store) | (xxh3_64(key) & !STORE_BITS)),
        };
        (hash & !0xff) | kind << 2
    }
}

/// A kind with a name is its container's kind plus this.
const NAMED: u64 = 16;
const KEY: u64 = 32;
const STORE_BITS: u64 = !0 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    ReadsSome,
    /// Also stands for a count, such as `+=`, since two counts do not clash with each other.
    ChangesSome,
    Reads,
    Changes,
}

impl Mode {
    fn rivals(self) -> &'static [Mode] {
        use Mode::*;
        match self {
            ReadsSome => &[Changes],
            ChangesSome => &[Reads, Changes],
            Reads => &[ChangesSome, Changes],
            Changes => &[ReadsSome, ChangesSome, Reads, Changes],
        }
    }
}

/// A part with a mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Use(u64);

impl Use {
    #[inline]
    pub fn of(part: Part, mode: Mode) -> Use {
        Use(part.number() | mode as u64)
    }

    fn kind(self) -> u64 {
        (self.0 & 0xff) >> 2
    }

    fn mode(self) -> Mode {
        [Mode::ReadsSome, Mode::ChangesSome, Mode::Reads, Mode::Changes][self.0 as usize & 3]
    }

    pub fn with(self, mode: Mode) -> Use {
        Use((self.0 & !3) | mode as u64)
    }

    /// Whether it reads all of its part.
    pub fn is_read(self) -> bool {
        self.mode() == Mode::Reads
    }

    pub fn is_of(self, part: Part) -> bool {
        self == Use::of(part, self.mode())
    }

    /// Whether it is of this part, or of one inside that.
    fn lies_in(self, part: Part) -> bool {
        std::iter::successors(Some(self), |inner| inner.container()).any(|around| around.is_of(part))
    }

    fn is_field(self) -> bool {
        self.container().is_some_and(|container| container.is_of(Part::State))
    }

    /// The uses that clash with it.
    pub fn rivals(self) -> impl Iterator<Item = Use> {
        self.mode().rivals().iter().map(move |mode| self.with(*mode))
    }

    /// The use of some of the part that holds this one.
    fn container(self) -> Option<Use> {
        let part = match self.kind() {
            KEY => (self.0 & STORE_BITS) | Part::Stores.number() | NAMED << 2,
            kind @ NAMED.. => (kind - NAMED) << 2,
            _ if [Part::State, Part::Stores, Part::Items].iter().any(|part| self.is_of(*part)) => Part::Object.number(),
            _ => return None,
        };
        let is_read = matches!(self.mode(), Mode::Reads | Mode::ReadsSome);
        Some(Use(part).with(if is_read { Mode::ReadsSome } else { Mode::ChangesSome }))
    }
}

/// Sorted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint(Vec<Use>);

impl Footprint {
    pub fn of(part: Part, mode: Mode) -> Footprint {
        let mut footprint = Footprint(Vec::with_capacity(12));
        footprint.add(part, mode);
        footprint
    }

    #[inline]
    pub fn add(&mut self, part: Part, mode: Mode) {
        self.add_use(Use::of(part, mode));
    }

    pub fn add_use(&mut self, used: Use) {
        for used in std::iter::successors(Some(used), |inner| inner.container()) {
            let Err(at) = self.0.binary_search(&used) else { break };
            self.0.insert(at, used);
        }
        if self.0.len() > USES_MAX {
            self.widen();
        }
    }

    pub fn without(mut self, used: Use) -> Footprint {
        self.0.retain(|other| *other != used);
        self
    }

    pub fn iter(&self) -> impl Iterator<Item = Use> {
        self.0.iter().copied()
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, used: Use) -> bool {
        self.0.binary_search(&used).is_ok()
    }

    /// Each turn has seen that its object exists, which does not count.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.last().is_none_or(|last| *last == Use::of(Part::Object, Mode::ReadsSome))
    }

    pub fn join(&mut self, other: &Footprint) {
        self.0.extend(&other.0);
        self.0.sort();
        self.0.dedup();
        if self.0.len() > USES_MAX {
            self.widen();
        }
    }

    pub fn clashes_with(&self, other: &Footprint) -> bool {
        let (small, large) = if self.size() <= other.size() { (self, other) } else { (other, self) };
        small.iter().flat_map(Use::rivals).any(|rival| large.has(rival))
    }

    /// Whether a sharer that has kept this and its `counts` may do all of `used`. A count allows any use of its own part, since
    /// a sharer counts and looks in one turn.
    pub fn allows(&self, counts: &Footprint, used: &Footprint) -> bool {
        let is_counted = |used: Use| {
            let may_count =
                used.is_field() || [Part::Sends, Part::Emits, Part::Spawns].iter().any(|it| used.is_of(*it));
            may_count && [self, counts].iter().any(|kept| kept.has(used.with(Mode::ChangesSome)))
        };
        used.beyond(self).all(is_counted)
    }

    /// Its reads and changes that `kept` does not foresee.
    pub fn beyond(&self, kept: &Footprint) -> impl Iterator<Item = Use> {
        let is_foreseen = |used: Use| {
            let mut around = std::iter::successors(Some(used), |inner| inner.container());
            around.any(|part| kept.has(part.with(Mode::Changes)) || kept.has(part.with(used.mode())))
        };
        // Each of these comes with the use of another object or of a timer, which is checked. Stored claims may lack them.
        let is_implied = |used: Use| used.lies_in(Part::Targets) || used.is_of(Part::DUE_TIMES);
        let whole = self.iter().filter(|used| matches!(used.mode(), Mode::Reads | Mode::Changes));
        whole.filter(move |used| !is_foreseen(*used) && !is_implied(*used))
    }

    /// The same uses, with those of the fields that `kept` only counts as counts.
    pub fn with_counts_of(&self, kept: &Footprint) -> Footprint {
        let mut counted = Footprint::of(Part::Object, Mode::ReadsSome);
        for used in self.iter().filter(|used| matches!(used.mode(), Mode::Reads | Mode::Changes)) {
            let count = used.with(Mode::ChangesSome);
            counted.add_use(if used.is_field() && kept.has(count) { count } else { used });
        }
        counted
    }

    /// Whether all of a later reach lies within this one.
    pub fn covers(&self, later: &Footprint) -> bool {
        let covers = |used: Use| {
            let mut around = std::iter::successors(Some(used), |inner| inner.container());
            self.has(used)
                || around.any(|part| {
                    self.has(part.with(Mode::Changes))
                        || (used.mode() == Mode::Reads && self.has(part.with(Mode::Reads)))
                })
        };
        later.iter().filter(|used| used.is_field() || matches!(used.mode(), Mode::Reads | Mode::Changes)).all(covers)
    }

    /// Whether it has, or reads, any part of this kind.
    pub fn touches(&self, kind: Part) -> bool {
        Use::of(kind, Mode::Changes).rivals().any(|used| self.has(used))
    }

    /// Whether it has any part of its own object, or the clock.
    pub fn has_own_parts(&self) -> bool {
        let is_elsewhere = |used: Use| used.lies_in(Part::Others) || used.lies_in(Part::Callees);
        self.iter().any(|used| !is_elsewhere(used) && used != Use::of(Part::Object, Mode::ReadsSome))
    }

    /// Its uses of the state, the stores and the timers, and its reads of the rest of the object. A part that it has changed is
    /// not listed as read too.
    pub fn premises(&self) -> Footprint {
        let is_premise = |used: &Use| match used.mode() {
            Mode::Reads => used.lies_in(Part::Object) && !self.has(used.with(Mode::Changes)),
            Mode::Changes => {
                [Part::State, Part::Stores, Part::Timers, Part::TimersOrder].into_iter().any(|part| used.lies_in(part))
            }
            Mode::ReadsSome | Mode::ChangesSome => false,
        };
        self.iter().filter(is_premise).collect()
    }

    pub fn fields(&self) -> Footprint {
        self.iter().filter(|used| used.is_field()).collect()
    }

    pub fn reads(&self) -> Footprint {
        self.iter().filter(|used| used.is_read()).collect()
    }

    /// Replaces the commonest kinds of name by all of the parts that hold them, such as keys by their stores.
    #[cold]
    fn widen(&mut self) {
        while self.0.len() > USES_MAX / 2 {
            let count = |kind: &u64| self.iter().filter(|used| used.kind() == *kind).count();
            let commonest = (NAMED..=KEY).max_by_key(count).expect("there are kinds");
            for used in self.0.iter_mut().filter(|used| used.kind() == commonest) {
                let some = used.container().expect("it is named");
                *used = some.with(if some.mode() == Mode::ReadsSome { Mode::Reads } else { Mode::Changes });
            }
            self.0.sort_unstable();
            self.0.dedup();
        }
    }
}

impl FromIterator<Use> for Footprint {
    fn from_iter<Uses: IntoIterator<Item = Use>>(uses: Uses) -> Footprint {
        let mut footprint = Footprint::default();
        uses.into_iter().for_each(|used| footprint.add_use(used));
        footprint
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::wire;

    #[test]
    fn a_footprint_stays_small_and_clashes_with_all_that_it_did() {
        let field = |n: usize, mode| Footprint::of(Part::Field(format!("{n:01000}").as_bytes()), mode);
        let key = |n: usize, mode| Footprint::of(Part::Key(format!("store{n}").as_bytes(), b"key"), mode);
        let mut all = Footprint::default();
        for n in 0..2_000 {
            all.join(&field(n, Mode::Reads));
            all.join(&key(n, Mode::Changes));
            assert!(wire::encode(&all).len() < 11 << 10);
        }
        assert!((0..2_000).all(|n| all.clashes_with(&field(n, Mode::Changes))));
        assert!((0..2_000).all(|n| all.clashes_with(&key(n, Mode::Reads))));
        assert!(!all.clashes_with(&field(0, Mode::Reads)));
    }

    #[test]
    fn a_turn_with_very_many_keys_is_still_compared_with_its_reach() {
        let mut reach = Footprint::of(Part::Store(b"scores"), Mode::Changes);
        reach.add(Part::Field(b"price"), Mode::Reads);
        let mut used = Footprint::of(Part::Field(b"price"), Mode::Reads);
        (0..5_000).for_each(|n| used.add(Part::Key(b"scores", format!("{n}").as_bytes()), Mode::Changes));
        assert_eq!(used.beyond(&reach).count(), 0);
        used.add(Part::Field(b"stock"), Mode::Reads);
        assert_eq!(Vec::from_iter(used.beyond(&reach)), [Use::of(Part::Field(b"stock"), Mode::Reads)]);
    }

    #[test]
    fn a_claim_that_0_4_0_stored_for_a_timer_still_allows_that_timer() {
        let kept = Footprint::of(Part::Timer(b"_close"), Mode::Changes);
        let mut used = kept.clone();
        used.add(Part::DUE_TIMES, Mode::Changes);
        assert!(kept.allows(&Footprint::default(), &used));
    }

    #[test]
    fn a_sharer_is_allowed_only_what_it_has_kept() {
        let field = |name: &str, mode| Footprint::of(Part::Field(name.as_bytes()), mode);
        let mut kept = field("price", Mode::Reads);
        let counts = field("sold", Mode::ChangesSome);
        kept.add(Part::Store(b"scores"), Mode::Changes);
        let key = |store: &str| Footprint::of(Part::Key(store.as_bytes(), b"ann"), Mode::Changes);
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
