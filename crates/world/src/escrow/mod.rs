//! What undecided trades keep of each object's items: `hold_sums` adds up the holds of other objects' trades, and
//! `reservations` has those of its own. Neither is logged.

pub mod hold_sums;
mod invariants;
pub mod reservations;
