//! Models of how an object's handlers take turns. Nothing in the product depends on them. **Change a rule here first.**
//!
//! | Model | Rule |
//! |---|---|
//! | [`hold`] | The one that the product follows |
//! | [`reach`] | The one that is to replace it, under which more handlers overlap |
//!
//! Each tries every interleaving of tiny programs. They share only the search and the sweep of seeds, so `hold` can be
//! deleted with its folder and `tests/hold.rs` once the product no longer follows it.
//!
//! ```text
//! cargo test -p lanternfall-rule                                    # the cases, and some seeds
//! LANTERNFALL_RULE_SEEDS=0..50000 cargo test -p lanternfall-rule    # those seeds, and the largest cases too
//! ```

mod explore;
pub mod hold;
pub mod reach;
mod sweep;

pub use sweep::{long_sweep, sweep};
