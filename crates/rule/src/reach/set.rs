//! Sets of uses. One type serves for a reach, for what a turn has used and for what a letter may do.

use super::program::{OBJECTS, Object, Part};
use std::ops::{BitOr, BitOrAssign};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    Read,
    Count,
    Change,
}

impl Mode {
    pub fn clashes_with(self, other: Mode) -> bool {
        self != other || self == Mode::Change
    }
}

/// What one object's handlers can reserve.
#[derive(Clone, Copy)]
pub enum Place {
    Own(Part),
    /// Another object, as a whole.
    Other(Object),
    /// The order in which this object's own handlers view another.
    Views(Object),
}

const PARTS: usize = 5;
const OWN: u16 = (1 << PARTS) - 1;
const OTHERS: u16 = ((1 << OBJECTS) - 1) << PARTS;

impl Place {
    fn bit(self) -> u16 {
        1 << match self {
            Place::Own(part) => part as usize,
            Place::Other(object) => PARTS + object,
            Place::Views(object) => PARTS + OBJECTS + object,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reach {
    reads: u16,
    counts: u16,
    changes: u16,
}

impl Reach {
    pub const NOTHING: Reach = Reach { reads: 0, counts: 0, changes: 0 };
    pub const EVERYTHING: Reach = Reach { changes: u16::MAX, ..Reach::NOTHING };
    /// What a view of this object reads.
    pub const OWN_VIEW: Reach = Reach { reads: OWN & !(1 << Part::Clock as u16), ..Reach::NOTHING };
    /// What a view of an unknown object may read.
    pub const ANY_VIEW: Reach = Reach { reads: Reach::OWN_VIEW.reads | OTHERS, ..Reach::NOTHING };

    pub fn of(place: Place, mode: Mode) -> Reach {
        let bit = |wanted| if mode == wanted { place.bit() } else { 0 };
        Reach { reads: bit(Mode::Read), counts: bit(Mode::Count), changes: bit(Mode::Change) }
    }

    fn any(self) -> u16 {
        self.reads | self.counts | self.changes
    }

    fn only(self, places: u16) -> Reach {
        Reach { reads: self.reads & places, counts: self.counts & places, changes: self.changes & places }
    }

    pub fn own(self) -> Reach {
        self.only(OWN)
    }

    pub fn others(self) -> Reach {
        self.only(OTHERS)
    }

    pub fn without(self, place: Place) -> Reach {
        self.only(!place.bit())
    }

    /// Its uses of the object's state.
    pub fn of_state(self) -> Reach {
        self.only(Place::Own(Part::P).bit() | Place::Own(Part::Q).bit() | Place::Own(Part::Route).bit())
    }

    /// Its reads of the places that it does not change or count.
    pub fn pure_reads(self) -> Reach {
        Reach { reads: self.reads & !(self.counts | self.changes), ..Reach::NOTHING }
    }

    pub fn without_counts(self) -> Reach {
        Reach { counts: 0, ..self }
    }

    pub fn is_empty(self) -> bool {
        self.any() == 0
    }

    pub fn only_reads(self) -> bool {
        self.counts | self.changes == 0
    }

    pub fn changes(self, place: Place) -> bool {
        self.changes & place.bit() != 0
    }

    pub fn clashes_with(self, other: Reach) -> bool {
        let one_way = |a: Reach, b: Reach| (a.changes & b.any()) | (a.reads & b.counts);
        one_way(self, other) | one_way(other, self) != 0
    }

    pub fn covers(self, other: Reach) -> bool {
        ((other.reads & !self.reads) | (other.counts & !self.counts) | other.changes) & !self.changes == 0
    }

    /// How a callee with these uses of its own parts uses its object. No count can change a route, so a counter may read one.
    pub fn mode_of_object(self) -> Mode {
        match self.own() {
            own if own.only_reads() => Mode::Read,
            own if own.changes == 0 && own.reads & !Place::Own(Part::Route).bit() == 0 => Mode::Count,
            _ => Mode::Change,
        }
    }
}

impl BitOr for Reach {
    type Output = Reach;

    fn bitor(self, other: Reach) -> Reach {
        Reach {
            reads: self.reads | other.reads,
            counts: self.counts | other.counts,
            changes: self.changes | other.changes,
        }
    }
}

impl BitOrAssign for Reach {
    fn bitor_assign(&mut self, other: Reach) {
        *self = *self | other;
    }
}
