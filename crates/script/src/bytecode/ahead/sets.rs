//! Sets that are kept once and named by number, so that copying and comparing them is free.

use lanternfall_model::Map;
use std::hash::Hash;
use std::rc::Rc;

/// The default is the empty set.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct SetId(u32);

/// It also counts the steps of the work that uses it. Past the limit every set looks empty and none grows, so all loops
/// end soon, and their results mean nothing.
pub struct Sets<T> {
    all: Vec<Rc<[T]>>,
    ids: Map<Rc<[T]>, SetId>,
    pub steps: usize,
    steps_max: usize,
}

impl SetId {
    pub const EMPTY: SetId = SetId(0);
}

impl<T: Copy + Ord + Hash> Sets<T> {
    pub fn new(steps_max: usize) -> Sets<T> {
        Sets { all: vec![Rc::new([])], ids: Map::default(), steps: 0, steps_max }
    }

    pub fn is_spent(&self) -> bool {
        self.steps > self.steps_max
    }

    pub fn give_up(&mut self) {
        self.steps = self.steps.max(self.steps_max + 1);
    }

    pub fn members(&mut self, set: SetId) -> impl Iterator<Item = T> + use<T> {
        let members = Rc::clone(&self.all[if self.is_spent() { 0 } else { set.0 as usize }]);
        self.steps += members.len();
        (0..members.len()).map(move |at| members[at])
    }

    pub fn first(&self, set: SetId) -> Option<T> {
        self.all[set.0 as usize].first().copied()
    }

    pub fn has(&self, set: SetId, member: T) -> bool {
        self.all[set.0 as usize].binary_search(&member).is_ok()
    }

    pub fn of(&mut self, members: &[T]) -> SetId {
        self.steps += members.len();
        if members.is_empty() || self.is_spent() {
            return SetId::EMPTY;
        }
        if !members.is_sorted_by(|one, next| one < next) {
            let mut sorted = members.to_vec();
            sorted.sort();
            sorted.dedup();
            return self.of(&sorted);
        }
        self.ids.get(members).copied().unwrap_or_else(|| {
            let (id, members) = (SetId(self.all.len() as u32), Rc::<[T]>::from(members));
            self.ids.insert(Rc::clone(&members), id);
            self.all.push(members);
            id
        })
    }

    pub fn union(&mut self, one: SetId, other: SetId) -> SetId {
        if one == other || other == SetId::EMPTY || self.is_spent() {
            return one;
        }
        if one == SetId::EMPTY {
            return other;
        }
        let both = [&*self.all[one.0 as usize], &*self.all[other.0 as usize]].concat();
        self.of(&both)
    }

    pub fn union_of(&mut self, sets: impl IntoIterator<Item = SetId>) -> SetId {
        sets.into_iter().fold(SetId::EMPTY, |all, set| self.union(all, set))
    }

    /// Returns whether the set grew.
    pub fn grow(&mut self, set: &mut SetId, more: SetId) -> bool {
        let grown = self.union(*set, more);
        std::mem::replace(set, grown) != grown
    }
}
