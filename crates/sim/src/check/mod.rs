//! One checker for each promise and each rule. They are written from the documents, share nothing with the core, and
//! judge times by the simulator's true clock.
//!
//! They skip what the documents leave open: a step that timed out may or may not have applied, and emits and watch
//! views may be missed.

/// Fails the checker with a message.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}

mod access;
mod age;
pub mod archives;
mod backups;
pub mod bans;
pub mod copies;
pub mod deals;
mod emits;
mod errors;
mod follows;
pub mod gallery;
pub mod goods;
mod handlers;
mod init;
mod isolation;
mod keys;
mod line;
mod locks;
pub mod messages;
mod offers;
mod once;
mod order;
pub mod phase;
mod placement;
pub mod progress;
pub mod purchases;
mod readers;
mod refusals;
mod rollbacks;
pub mod saved;
mod sends;
pub mod sensors;
pub mod serial;
mod service;
pub mod stays;
pub mod stops;
pub mod stores;
mod survival;
pub mod things;
mod timers;
mod traces;
mod transfers;
mod turns;
pub mod upkeep;
mod waits;
mod watches;

use crate::history::History;

pub type Verdict = Result<(), String>;
type Checker = fn(&History) -> Verdict;

/// Those that read a finished history. `saved`, `phase` and `progress` judge while the run goes on, and `stores`, `deals` and `messages` read their own objects.
pub const CHECKERS: [(&str, Checker); 28] = [
    ("survival", survival::check),
    ("once", once::check),
    ("refusals", refusals::check),
    ("keys", keys::check),
    ("transfers", transfers::check),
    ("offers", offers::check),
    ("order", order::check),
    ("readers", readers::check),
    ("age", age::check),
    ("turns", turns::check),
    ("serial", serial::check),
    ("line", line::check),
    ("locks", locks::check),
    ("handlers", handlers::check),
    ("sends", sends::check),
    ("timers", timers::check),
    ("watches", watches::check),
    ("init", init::check),
    ("emits", emits::check),
    ("follows", follows::check),
    ("copies", copies::check),
    ("access", access::check),
    ("backups", backups::check),
    ("errors", errors::check),
    ("traces", traces::check),
    ("service", service::check),
    ("isolation", isolation::check),
    ("placement", placement::check),
];
