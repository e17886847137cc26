//! How a shard judges its load. Each part is arithmetic on times and counts, and knows nothing of requests.
//!
//! `account` has what one creator's work costs, and `rounds` gives the creators their turns. `pressure` says when a line is
//! too long to join, and `pace` how soon it would serve a newcomer. `throttle` sets the rate at which clients may send.

pub mod account;
pub mod pace;
pub mod pressure;
pub mod rounds;
pub mod throttle;
