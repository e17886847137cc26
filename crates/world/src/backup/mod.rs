//! A ledger as the pages of a backup, and the forms in which a restore gets it back.
//!
//! `export` pages through everything but the stores, which `bookmarks` does. `frame` has a suspended handler.

pub mod bookmarks;
pub mod export;
pub mod frame;

use lanternfall_model::limits;

pub const DORMANT_UNTIL_MS: u64 = limits::COUNT_END;
