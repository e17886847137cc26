//! The rules of earlier releases, for the handlers that those left suspended.
//!
//! A replay must do just what the first run did, so a handler ends under the rules that it began with. The first byte of
//! its notes says which those are.

mod changed;
mod guesses;
mod lost;
mod quirks;

pub use changed::ChangedEntries;
use guesses::Guesses;
pub use lost::LostNotes;
pub use quirks::Quirk;
use std::sync::{Arc, Mutex};

/// Which release began a handler. The numbers are those in its notes.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Format {
    /// Version 0.1.
    First = 2,
    /// Release 76422ca.
    Second,
    /// Release 62b93f0.
    Third,
    /// Release 7cc21189.
    Fourth,
    /// Version 0.2.0.
    Fifth,
    #[default]
    Current,
    /// Today's, for a script that version 0.2.0 could have deployed.
    CurrentWithCopies,
}

impl Format {
    pub fn of(notes: &[u8]) -> Option<Format> {
        use Format::*;
        let all = [First, Second, Third, Fourth, Fifth, Current, CurrentWithCopies];
        all.into_iter().find(|format| notes.first() == Some(&(*format as u8)))
    }
}

/// Whether release 62b93f0, or an earlier one, began these notes.
pub fn predate_budgets(notes: &[u8]) -> bool {
    Format::of(notes).is_some_and(|format| format <= Format::Third)
}

#[derive(Clone, Copy, Default)]
pub struct Rules {
    format: Format,
    /// The release whose refusals, and words for them, the handler gets. Those after `Second` gave older handlers their own
    /// and left no sign of that, so a replay tries each in turn.
    refusals: Format,
    /// Version 0.2.0 let older handlers' writes and calls take `hold`, and left no sign of that either.
    was_given_hold: bool,
    /// Version 0.3.0 or an earlier one began it. Their notes look like those of 0.4.0, so a replay tries this last.
    predates_ranks: bool,
}

impl Rules {
    /// Top-level code runs again on every node long after its deploy, so it may do all that any release let it.
    pub const OF_TOP_LEVEL: Rules =
        Rules { format: Format::First, refusals: Format::Current, was_given_hold: false, predates_ranks: false };

    pub fn of(format: Format) -> Rules {
        Rules {
            format,
            refusals: if format <= Format::Second { format } else { Format::Current },
            was_given_hold: false,
            predates_ranks: false,
        }
    }

    #[inline(always)]
    pub fn judge_each_write(self) -> bool {
        self.have(Quirk::NoGate)
    }

    /// Whether a handler is stopped if its copies of tables would mislead it.
    #[inline(always)]
    pub fn refuse_misled(self) -> bool {
        self.format == Format::CurrentWithCopies
    }

    /// Version 0.1 never held a vector, so a handler that is given one has outlived that version.
    pub fn after_vector(self) -> Rules {
        if self.refusals == Format::First { Rules { refusals: Format::Second, ..self } } else { self }
    }
}

/// Not all that a release did is in its notes, so a replay guesses the rest, and tries again if it goes astray.
pub struct Attempt {
    pub rules: Rules,
    /// Which writes were refused.
    pub guesses: Arc<Mutex<Guesses>>,
    /// How often it has been through all the guesses. Each time tables have other addresses, on which `#` of a table with
    /// gaps could depend up to `Third`.
    round: u8,
    is_first: bool,
}

const ROUNDS: u8 = 64;

impl Attempt {
    pub fn first(format: Format) -> Attempt {
        Attempt { rules: Rules::of(format), guesses: Arc::default(), round: 0, is_first: true }
    }

    /// After this one has failed. Other addresses would not help one that has passed a limit.
    pub fn next(mut self, has_passed_limit: bool) -> Option<Attempt> {
        self.rules.was_given_hold = self.is_first && self.rules.have(Quirk::NoGate);
        self.is_first = false;
        if self.rules.was_given_hold {
            return Some(Attempt { guesses: Arc::default(), ..self });
        }
        self.rules.refusals = match self.rules.refusals {
            Format::First => Format::Second,
            Format::Second => Format::Current,
            _ => {
                let has_guess = self.guesses.lock().expect("no guess panics").advance();
                self.round += u8::from(!has_guess);
                if !has_guess && (has_passed_limit || self.rules.format > Format::Third || self.round == ROUNDS) {
                    let first = Attempt::first(self.rules.format);
                    let older = Attempt { rules: Rules { predates_ranks: true, ..first.rules }, ..first };
                    return (!self.rules.predates_ranks && !has_passed_limit).then_some(older);
                }
                Attempt::first(self.rules.format).rules.refusals
            }
        };
        Some(self)
    }
}
