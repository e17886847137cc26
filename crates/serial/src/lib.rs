//! Checks the rule for creators on real handlers. The simulator and the fault harness both use it, and it shares nothing with
//! the core.
//!
//! A [`Market`] is two shops whose handlers are drawn from a seed, as Luau source. Each run of a handler keeps a *trail* of
//! what it saw and did. Once it acts, it *notes* the trail before each wait and at its end. A note is part of its turn, so
//! the notes say which turns stand, even if no one hears the answer. Some handlers send their notes to the shop's *book*,
//! and others keep them under a key of their own, which leaves them free to pass and share.
//!
//! [`check`] cuts the trails into *stretches*, at the waits that let others in. It then looks for an order of whole
//! stretches in which a plain model gives every value that was seen, and ends as the shop did. The model has the shop's
//! fields, stores, items, timers, awaited replies and standing offers, how many sends it has made, and the newest views and
//! time that it has seen. So a lost update, an older view, an item that is burned twice, a cancelled timer or reply that
//! runs, an offer that pays twice and a send out of turn all leave no order that fits.
//!
//! [`check_waits`] judges the other half of the rule: who may be kept waiting by whom.
//!
//! A market's model has only the shop's own state. A [`Guild`] judges what handlers do to other objects, through their callees too.

/// Fails the check with a message.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}

mod check;
mod generate;
mod guild;
mod lines;
mod market;
mod render;

pub use check::{Remains, Sent, Try, check, check_waits};
pub use guild::Guild;
pub use market::{Market, Route, Shop, TIGHT_BOUND_MS, Visit, is_raised_by_script};
