//! How a shard judges its load. Each part is arithmetic on times and counts, and knows nothing of requests.
//!
//! `account` has what one creator's work costs, and `rounds` gives the creators their turns. `pressure` says when a line is
//! too long to join, and `pace` how soon it would serve a newcomer. `throttle` sets the rate at which clients may send.
//! `meter` measures what the whole shard costs, and `profile` says in which regions.

pub mod account;
pub mod meter;
pub mod pace;
pub mod pressure;
pub mod profile;
pub mod rounds;
pub mod throttle;
