//! Whether a client's callers wait for each answer before they ask again. Their frames then follow close on the answers.

use lanternfall_model::{MS, Micros};

/// Time for a caller to wake and ask, and for the client's next round.
const PROMPT: Micros = MS / 2;
/// Callers count as waiting while this many of the last 32 rounds were prompt.
const PROMPT_ROUNDS_MIN: u32 = 28;

#[derive(Default)]
pub struct Callers {
    answered_at: Micros,
    asked_at: Micros,
    /// A bit for each round, the latest lowest.
    prompt_rounds: u32,
}

impl Callers {
    pub fn note_answer(&mut self, now: Micros) {
        self.answered_at = now;
    }

    pub fn note_request(&mut self, now: Micros) {
        if now > self.asked_at {
            self.asked_at = now;
            self.prompt_rounds = self.prompt_rounds << 1 | u32::from(now <= self.answered_at + PROMPT);
        }
    }

    pub fn are_waiting(&self) -> bool {
        self.prompt_rounds.count_ones() >= PROMPT_ROUNDS_MIN
    }
}
