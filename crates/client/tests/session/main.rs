//! The session against stand-in owners that keep the protocol's rules, on virtual time.

mod reads;
mod requests;
mod stage;
