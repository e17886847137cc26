//! The rules of earlier releases, for the handlers that those left suspended.
//!
//! A replay must do just what the first run did, so a handler ends under the rules that it began with. The first byte of
//! its notes says which those are.

mod guesses;
mod lost;

use guesses::Guesses;
pub use lost::LostNotes;
use std::sync::{Arc, Mutex};

/// Which release began a handler. The numbers are those in its notes.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Format {
    /// Version 0.1. Every wait ended a turn, and nothing else did. It let more values into the state.
    First = 2,
    /// Release 76422ca. It gave copies of a store's tables, dropped the sign of zero, and refused less.
    Second,
    /// Release 62b93f0. Shards had no budgets, fewer things counted as a read, and a `Lost` note did not name its write.
    Third,
    /// Release 7cc21189. Sleeps and locks took no options.
    Fourth,
    #[default]
    Current,
}

impl Format {
    pub fn of(notes: &[u8]) -> Option<Format> {
        let all = [Format::First, Format::Second, Format::Third, Format::Fourth, Format::Current];
        all.into_iter().find(|format| notes.first() == Some(&(*format as u8)))
    }
}

/// Whether release 62b93f0, or an earlier one, began these notes.
pub fn predate_budgets(notes: &[u8]) -> bool {
    Format::of(notes).is_some_and(|format| format <= Format::Third)
}

#[derive(Clone, Copy, Default)]
pub struct Rules {
    pub format: Format,
    /// The release whose refusals, and words for them, the handler gets. Those after `Second` gave older handlers their own
    /// and left no sign of that, so a replay tries each in turn.
    pub refusals: Format,
}

impl Rules {
    /// Top-level code runs again on every node long after its deploy, so it may do all that any release let it.
    pub const OF_TOP_LEVEL: Rules = Rules { format: Format::First, refusals: Format::Current };

    /// Whether that release, or an earlier one, began the handler.
    #[inline]
    pub fn are_up_to(self, format: Format) -> bool {
        self.format <= format
    }

    #[inline]
    pub fn are_first(self) -> bool {
        self.format == Format::First
    }

    #[inline]
    pub fn refuse_as_up_to(self, format: Format) -> bool {
        self.refusals <= format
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
}

const ROUNDS: u8 = 64;

impl Attempt {
    pub fn first(format: Format) -> Attempt {
        let refusals = if format <= Format::Second { format } else { Format::Current };
        Attempt { rules: Rules { format, refusals }, guesses: Arc::default(), round: 0 }
    }

    /// After this one has failed. Other addresses would not help one that has passed a limit.
    pub fn next(mut self, has_passed_limit: bool) -> Option<Attempt> {
        self.rules.refusals = match self.rules.refusals {
            Format::First => Format::Second,
            Format::Second => Format::Current,
            _ => {
                let has_guess = self.guesses.lock().expect("no guess panics").advance();
                self.round += u8::from(!has_guess);
                if !has_guess && (has_passed_limit || self.rules.format > Format::Third || self.round == ROUNDS) {
                    return None;
                }
                Attempt::first(self.rules.format).rules.refusals
            }
        };
        Some(self)
    }
}
