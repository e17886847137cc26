//! A model of how an object's handlers take turns. Nothing in the product depends on it. **Change the rule here first.**
//!
//! [`reach`] tries every interleaving of tiny programs. It also follows calls two and three deep, which hold in the product.
//!
//! ```text
//! cargo test -p lanternfall-rule                                    # the cases, and some seeds
//! LANTERNFALL_RULE_SEEDS=0..50000 cargo test -p lanternfall-rule    # those seeds, and the largest cases too
//! ```

mod explore;
pub mod reach;
mod sweep;

pub use sweep::{long_sweep, sweep};
