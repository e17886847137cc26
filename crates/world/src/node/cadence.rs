//! A node's part in its machine's beat: one write, one turn and one answer for each.
//!
//! The write begins as soon as the log's frames are in, so the disk works while scripts run. It holds what others have
//! just sent, and this node's own entries from the last turn, whose acknowledgements could not have come sooner. The answer
//! waits a little for it, and so carries this node's acknowledgements too. What comes due after that waits for the next beat.

use lanternfall_grid::Beat;
use lanternfall_model::Micros;

/// After this many late writes in a row, the answer no longer waits for the disk.
const LATE_WRITES_MAX: u8 = 4;

#[derive(Default)]
pub struct Cadence {
    beat: Option<Beat>,
    /// Whether input has come since the last turn, and whether a beat was part of it.
    has_input: bool,
    is_turn_owed: bool,
    is_answer_owed: bool,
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

impl Cadence {
    #[inline]
    pub fn note_input(&mut self) {
        self.has_input = true;
    }

    /// Takes whether a write was under way before the beat, and whether one is now.
    pub fn begin(&mut self, beat: Beat, was_writing: bool, is_writing: bool) {
        if self.write == Write::Timely {
            self.judge_write(was_writing);
        }
        self.write = match (was_writing, is_writing) {
            (true, _) => Write::Owed,
            // A node that has missed a beat must not keep its output for yet another.
            (false, true) if !self.is_answer_owed => Write::Timely,
            _ => Write::Unawaited,
        };
        (self.beat, self.is_turn_owed, self.is_answer_owed) = (Some(beat), true, true);
    }

    fn judge_write(&mut self, is_late: bool) {
        self.late_writes = if is_late { self.late_writes.saturating_add(1) } else { 0 };
    }

    /// Scripts must leave time to answer this beat. Those that are left over run after that, until the next is due.
    pub fn time_for_scripts(&self, now: Micros) -> Option<Micros> {
        let until = |beat: Beat| match self.is_answer_owed {
            true => beat.answer_by(),
            false => beat.next(),
        };
        self.beat.map(|beat| until(beat).saturating_sub(now).max(beat.period / 8))
    }

    /// Whether this step is a turn. The beat has stopped if input comes without one, or if none comes for too long.
    pub fn takes_turn(&mut self, now: Micros, has_work: bool) -> bool {
        let (has_input, is_owed) = (std::mem::take(&mut self.has_input), std::mem::take(&mut self.is_turn_owed));
        if !is_owed && !self.is_answer_owed && (has_input || now >= self.rests_until()) {
            self.beat = None;
        }
        is_owed || has_input || has_work || self.beat.is_none()
    }

    /// Whether a write may begin, if none is under way.
    pub fn may_write(&mut self, now: Micros, is_writing: bool) -> bool {
        let Some(beat) = self.beat else { return true };
        if is_writing {
            return false;
        }
        let write = std::mem::take(&mut self.write);
        if write == Write::Timely {
            self.judge_write(now > beat.answer_by());
        }
        write == Write::Owed
    }

    /// The beat to answer now, if any.
    pub fn answer(&mut self, now: Micros) -> Option<Beat> {
        let beat = self.beat.filter(|_| self.is_answer_owed)?;
        self.is_answer_owed =
            self.write == Write::Timely && self.late_writes < LATE_WRITES_MAX && now < beat.answer_by();
        (!self.is_answer_owed).then_some(beat)
    }

    /// A node that has had no input gets no beat, and then takes a turn by itself.
    fn rests_until(&self) -> Micros {
        self.beat.map_or(0, |beat| beat.next() + beat.period * 3 / 2)
    }

    /// `due` is when the node would take its next step with no beat.
    pub fn deadline(&self, due: Micros, has_work: bool) -> Micros {
        match self.beat {
            Some(beat) if self.is_answer_owed && !has_work => beat.answer_by(),
            _ if has_work => due,
            _ => due.max(self.rests_until()),
        }
    }
}
