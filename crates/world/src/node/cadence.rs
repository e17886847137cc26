//! A node's part in its machine's beat: one write, one turn and one answer for each.
//!
//! The write begins as soon as the log's frames are in, so the disk works while scripts run. It holds what others have
//! just sent, and this node's own entries from the last turn, whose acknowledgements could not have come sooner. The answer
//! waits a little for it, and so carries this node's acknowledgements too. What comes due after that waits for the next beat.
//!
//! A switch on the node's own thread offers a *second reading*. New requests then run first, and the acknowledgements and
//! votes that have come meanwhile are handled just before the answer. They have thus not waited through a whole turn.

use lanternfall_grid::Beat;
use lanternfall_model::{MS, Micros};

/// After this many late writes in a row, the answer no longer waits for the disk.
const LATE_WRITES_MAX: u8 = 4;
/// A node that is this far past the end of the period has no time for a second turn before the switch sends.
const SECOND_READING_SLACK: Micros = MS;

#[derive(Default)]
pub struct Cadence {
    beat: Option<Beat>,
    /// Whether input has come since the last turn, and whether a beat was part of it.
    has_input: bool,
    is_turn_owed: bool,
    /// Whether this step is the beat's first turn.
    is_first_turn: bool,
    is_answer_owed: bool,
    /// Whether a turn has been taken whose entries are still to be proposed.
    has_unproposed: bool,
    reading: Reading,
    write: Write,
    late_writes: u8,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Write {
    #[default]
    Unawaited,
    /// It began with the beat.
    Timely,
    /// An earlier one was still under way, so the beat's follows as soon as that ends.
    Owed,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Reading {
    #[default]
    Only,
    First,
    /// The switch has been asked for the second.
    Asked,
    Second,
}

/// What follows a step's work.
#[derive(Debug, PartialEq)]
pub enum Closing {
    /// The beat has a second turn to come, so nothing is proposed or sent yet.
    Wait,
    ReadAgain,
    Send,
}

impl Cadence {
    #[inline]
    pub fn note_input(&mut self) {
        self.has_input = true;
    }

    /// Takes whether a write was under way before the beat, and whether one is now.
    pub fn begin(&mut self, beat: Beat, reading: Reading, was_writing: bool, is_writing: bool) {
        if self.write == Write::Timely {
            self.judge_write(was_writing);
        }
        self.write = match (was_writing, is_writing) {
            (true, _) => Write::Owed,
            // A node that has missed a beat must not keep its output for yet another.
            (false, true) if !self.is_answer_owed => Write::Timely,
            _ => Write::Unawaited,
        };
        self.reading = if self.is_answer_owed { Reading::Only } else { reading };
        (self.beat, self.is_turn_owed, self.is_answer_owed) = (Some(beat), true, true);
    }

    pub fn note_second_reading(&mut self) {
        if self.reading == Reading::Asked {
            self.reading = Reading::Second;
        }
    }

    pub fn closing(&mut self, now: Micros, is_writing: bool) -> Closing {
        let Some(beat) = self.beat else { return Closing::Send };
        if self.write == Write::Timely && !is_writing {
            self.write = Write::Unawaited;
            self.judge_write(now > beat.answer_by());
        }
        match self.reading {
            Reading::Only | Reading::Second => Closing::Send,
            _ if now >= beat.next() + SECOND_READING_SLACK => {
                self.reading = Reading::Only;
                Closing::Send
            }
            Reading::First if !self.awaits_write(now, beat) => {
                self.reading = Reading::Asked;
                Closing::ReadAgain
            }
            Reading::First | Reading::Asked => Closing::Wait,
        }
    }

    fn awaits_write(&self, now: Micros, beat: Beat) -> bool {
        self.write == Write::Timely && self.late_writes < LATE_WRITES_MAX && now < beat.answer_by()
    }

    fn judge_write(&mut self, is_late: bool) {
        self.late_writes = if is_late { self.late_writes.saturating_add(1) } else { 0 };
    }

    /// Scripts must leave time to answer this beat. Those that are left over run after that, until the next is due.
    /// The beat waits for a late node, so one that is always late must not lose its share by that.
    pub fn time_for_scripts(&self, now: Micros) -> Option<Micros> {
        let from = |beat: Beat| if self.is_first_turn { beat.began } else { now };
        let until = |beat: Beat| match self.is_answer_owed {
            true => beat.answer_by(),
            false => beat.next(),
        };
        // Votes run the second half of their handlers.
        let least = |beat: Beat| beat.period / if self.reading == Reading::Second { 3 } else { 8 };
        self.beat.map(|beat| until(beat).saturating_sub(from(beat)).max(least(beat)))
    }

    /// Whether this step is a turn. The beat has stopped if input comes without one, or if none comes for too long.
    pub fn takes_turn(&mut self, now: Micros, has_work: bool) -> bool {
        let (has_input, is_owed) = (std::mem::take(&mut self.has_input), std::mem::take(&mut self.is_turn_owed));
        self.is_first_turn = is_owed;
        if !is_owed && !self.is_answer_owed && (has_input || now >= self.rests_until()) {
            self.beat = None;
        }
        let takes_turn = is_owed || has_input || has_work || self.beat.is_none();
        self.has_unproposed |= takes_turn;
        takes_turn
    }

    pub fn take_unproposed(&mut self) -> bool {
        std::mem::take(&mut self.has_unproposed)
    }

    /// Whether a write may begin, if none is under way.
    pub fn may_write(&mut self, is_writing: bool) -> bool {
        self.beat.is_none() || (!is_writing && std::mem::take(&mut self.write) == Write::Owed)
    }

    /// The beat to answer now, if any.
    pub fn answer(&mut self, now: Micros) -> Option<Beat> {
        let beat = self.beat.filter(|_| self.is_answer_owed)?;
        if self.awaits_write(now, beat) {
            return None;
        }
        (self.is_answer_owed, self.reading) = (false, Reading::Only);
        Some(beat)
    }

    /// A node that has had no input gets no beat, and then takes a turn by itself.
    fn rests_until(&self) -> Micros {
        self.beat.map_or(0, |beat| beat.closes() + beat.period)
    }

    /// `due` finds when the node would take its next step with no beat. That asks every chore of every shard, which a beat spares.
    pub fn deadline(&self, due: impl FnOnce() -> Micros, has_work: bool) -> Micros {
        match self.beat.filter(|_| !has_work) {
            Some(beat) if self.reading == Reading::Asked => beat.next() + SECOND_READING_SLACK,
            Some(beat) if self.is_answer_owed => beat.answer_by(),
            Some(_) => self.rests_until(),
            None => due(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::MS;

    fn begin(cadence: &mut Cadence, number: u64, was_writing: bool) -> Beat {
        let beat = Beat { began: number * 4 * MS, period: 4 * MS };
        cadence.note_input();
        cadence.begin(beat, Reading::Only, was_writing, true);
        assert!(cadence.takes_turn(beat.began, false));
        beat
    }

    #[test]
    fn endless_scripts_leave_time_to_answer_and_stop_for_the_next_beat() {
        let cadence = &mut Cadence::default();
        let beat = begin(cadence, 1, false);
        assert_eq!(cadence.time_for_scripts(beat.began), Some(beat.answer_by() - beat.began));
        assert_eq!(cadence.answer(beat.answer_by()), Some(beat));
        assert!(cadence.takes_turn(beat.answer_by(), true));
        assert_eq!(cadence.time_for_scripts(beat.answer_by()), Some(beat.next() - beat.answer_by()));
    }

    #[test]
    fn a_second_reading_follows_the_write_and_is_given_up_when_it_is_late() {
        for is_given in [true, false] {
            let (cadence, beat) = (&mut Cadence::default(), Beat { began: 4 * MS, period: 4 * MS });
            cadence.begin(beat, Reading::First, false, true);
            assert_eq!(cadence.closing(beat.began, true), Closing::Wait);
            assert_eq!([(); 2].map(|()| cadence.closing(beat.began + MS, false)), [Closing::ReadAgain, Closing::Wait]);
            let now = if is_given { beat.began + MS } else { cadence.deadline(|| 0, false) };
            is_given.then(|| cadence.note_second_reading());
            assert!(now < beat.closes());
            assert_eq!((cadence.closing(now, false), cadence.may_write(false)), (Closing::Send, false));
            assert_eq!(cadence.answer(now), Some(beat));
        }
    }

    #[test]
    fn a_node_that_begins_late_keeps_its_time_for_scripts() {
        let cadence = &mut Cadence::default();
        let beat = begin(cadence, 1, false);
        assert_eq!(cadence.time_for_scripts(beat.next()), Some(beat.answer_by() - beat.began));
    }

    #[test]
    fn the_answer_waits_for_a_write_only_while_the_disk_is_quick() {
        let cadence = &mut Cadence::default();
        let mut waits_when_a_write_takes = |number, time| {
            let beat = begin(cadence, number, false);
            let waits = cadence.answer(beat.began).is_none();
            assert_eq!(cadence.closing(beat.began + time, false), Closing::Send);
            assert!(!cadence.may_write(false), "one write for each beat");
            assert_eq!(cadence.answer(beat.began + time).is_some(), waits);
            waits
        };
        let waits = (1..).zip([1, 3, 3, 3, 3, 3, 1, 1]).map(|(number, ms)| waits_when_a_write_takes(number, ms * MS));
        assert_eq!(Vec::from_iter(waits), [true, true, true, true, true, false, false, true]);
    }

    #[test]
    fn a_write_that_missed_its_beat_follows_the_last_and_a_lone_node_goes_on_by_itself() {
        let cadence = &mut Cadence::default();
        let beat = begin(cadence, 1, true);
        assert_eq!(cadence.answer(beat.began), Some(beat));
        assert!(!cadence.may_write(true) && cadence.may_write(false));
        let due = cadence.deadline(|| 0, false);
        assert!(due > beat.next() && !cadence.takes_turn(due - 1, false));
        assert!(cadence.takes_turn(due, false) && cadence.may_write(false));
    }
}
