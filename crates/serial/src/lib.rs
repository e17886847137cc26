//! The check of the rule for creators: an object's handlers act as if they ran one at a time, unless they sleep or take a
//! lock. The simulator and the fault harness both use it, and it shares nothing with the core.
//!
//! A [`Market`] is two shops whose handlers are drawn from a seed, as Luau source. Each run of a handler keeps a *trail* of
//! what it saw and did. Once it acts, it sends the trail to its shop's *book* before each wait and at its end. Sends
//! arrive in order and only if their turn stands, so the book says which turns stand and in what order, without a field
//! in the shop that would make every handler every other's rival.
//!
//! [`check`] cuts the trails into *stretches*, at sleeps and locks, and looks for an order of whole stretches in which a
//! plain model gives every value that was seen and ends as the shop did.

mod check;
mod generate;
mod lines;
mod market;
mod render;

pub use check::{Remains, Sent, Try, check, check_waits};
pub use market::{Market, Route, Shop, TIGHT_BOUND_MS, Visit, is_raised_by_script};
