//! The parts of an object that a stretch has used, or will use.

use super::Mistake;
use crate::hold::program::{OFFER, Op, REPLY};

/// The numbers of the parts, after the two fields.
pub const TIMERS: usize = 2;
const ITEMS: usize = 5;
const GOODS: usize = 6;
const SENDS: usize = 7;
/// A sharer counts this if it will take the time.
const CLOCK: usize = 8;

/// Each set has a bit for each part.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Footprint {
    pub reads: u16,
    pub changes: u16,
    /// What a sharer will only add to.
    pub counts: u16,
}

impl Footprint {
    pub const NONE: Footprint = Footprint { reads: 0, changes: 0, counts: 0 };
    pub const ALL: Footprint = Footprint { changes: !0, ..Footprint::NONE };
    /// A view reads both fields.
    pub const VIEW: Footprint = Footprint { reads: 0b11, ..Footprint::NONE };
    /// A passer counts as earlier than the holder, so it may not send behind the holder's letter.
    pub const LETTER: Footprint = Footprint { reads: 1 << SENDS, ..Footprint::NONE };

    pub fn change(part: usize) -> Footprint {
        Footprint { changes: 1 << part, ..Footprint::NONE }
    }

    pub fn of(op: Op, mistake: Mistake) -> Footprint {
        match op {
            Op::Get(field) => Footprint { reads: 1 << field, ..Footprint::NONE },
            Op::Put(field) | Op::Set(field, _) | Op::Add(field) => Footprint::change(field),
            Op::After(_) | Op::Cancel if mistake != Mistake::TimersAreNoPart => Footprint::change(TIMERS),
            Op::Also(_) if mistake != Mistake::TimersAreNoPart => Footprint::change(TIMERS + 1),
            Op::Trade if mistake != Mistake::ItemsAreNoPart => Footprint::change(ITEMS),
            Op::Redeem if mistake == Mistake::OffersAreNoPart => Footprint::change(ITEMS),
            Op::Redeem => Footprint::change(ITEMS).with(Footprint::change(OFFER)),
            Op::Send(..) if mistake != Mistake::SendsAreNoPart => Footprint::change(SENDS),
            Op::Mint | Op::Burn if mistake != Mistake::GoodsAreNoPart => Footprint::change(GOODS),
            Op::CancelReplies if mistake != Mistake::RepliesAreNoPart => Footprint::change(TIMERS + REPLY),
            Op::Inquire(other, program, _) => {
                Footprint::of(Op::Send(other, program), mistake).with(Footprint::of(Op::CancelReplies, mistake))
            }
            _ => Footprint::NONE,
        }
    }

    /// What the whitelist would find in these lines.
    pub fn ahead(lines: &[Op], has_looked: bool, mistake: Mistake) -> Footprint {
        let mut ahead = Footprint::NONE;
        for &op in lines {
            let used = Footprint::of(op, mistake);
            let is_count = match op {
                Op::Add(_) => ahead.reads & used.changes == 0 && mistake != Mistake::NothingIsACount,
                Op::Send(..) => !has_looked || mistake == Mistake::SendsAlwaysCount,
                Op::Inquire(..) => !has_looked,
                _ => mistake == Mistake::AnyChangeIsACount,
            };
            // Reading back what it has just counted is part of the count.
            ahead.reads |= used.reads & !ahead.counts;
            let counts = if is_count { used.changes & !(1 << (TIMERS + REPLY)) } else { 0 };
            ahead.counts |= counts;
            ahead.changes |= used.changes & !counts;
        }
        if !ahead.is_empty() && lines.contains(&Op::Now) {
            ahead.counts |= 1 << CLOCK;
        }
        ahead
    }

    pub fn takes_the_time(self) -> bool {
        self.counts & 1 << CLOCK != 0
    }

    pub fn without_sends(self) -> Footprint {
        let others = !(1 << SENDS);
        Footprint { reads: self.reads & others, changes: self.changes & others, counts: self.counts & others }
    }

    pub fn with(self, other: Footprint) -> Footprint {
        let Footprint { reads, changes, counts } = other;
        Footprint { reads: self.reads | reads, changes: self.changes | changes, counts: self.counts | counts }
    }

    pub fn is_empty(self) -> bool {
        self == Footprint::NONE
    }

    fn parts(self) -> u16 {
        self.reads | self.changes | self.counts
    }

    /// Two uses of a part clash unless both are reads, or both are counts.
    pub fn clashes(self, other: Footprint) -> bool {
        let spoils = |one: Footprint, other: Footprint| one.changes & other.parts() | one.counts & other.reads != 0;
        spoils(self, other) || spoils(other, self)
    }

    /// Whether a run that has used this has gone beyond what was proved of it.
    pub fn exceeds(self, proved: Footprint) -> bool {
        self.reads & !proved.parts() | self.changes & !(proved.changes | proved.counts) != 0
    }
}
