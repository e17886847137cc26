//! The rule that the product follows: a handler that waits holds its whole object, with exceptions for one letter.
//!
//! A [`Scenario`] is a few tiny programs on three objects, and the clients that ask for them. It is run by two
//! interpreters, which share only the language:
//!
//! - `spec` is the rule for creators, read naively. Each line runs once. Handlers may overlap, and a history in which two
//!   of them clashed is thrown away afterwards, so the specification needs no foresight.
//! - `mechanism` is what an owner does: the gate, lanes, drafts, sharing, questions, starts, knocks and tracers, above a
//!   log that may lag and an owner that may fail.
//!
//! [`judge`] tries every interleaving of both. Each outcome of the mechanism must be one of the specification's, and from
//! each of its states an end must be within reach.
//!
//! A model that passes may only be blind. So each clause of the mechanism has a [`Mistake`] that leaves it out, and a
//! case in [`cases`] that then fails. Other cases show that the mechanism is not merely safe: handlers wait side by side,
//! pass a rival whose callee is cut off, and call each other with no `conflict`. [`generate`] draws further scenarios.
//!
//! The model is not the code, and it leaves much out. Two fields stand for all fields and keys. The whitelist is an
//! oracle, as is the tracer outside the cases of circles.
//! Requests are served in any order, so it says nothing of fairness. A start never fails. It has no listings, locks,
//! emits, spawns or callees' gifts. `lanternfall-serial` and the simulator judge the real thing.

pub mod cases;
mod generate;
mod ids;
mod judge;
mod mechanism;
mod program;
mod spec;

pub use generate::generate;
pub use judge::{Verdict, is_served_beside_a_failure, judge};
pub use mechanism::Mistake;
pub use program::{A, Ask, B, C, CONFLICT, Op, Outcome, Scenario, TIMEOUT, X, Y};
pub use spec::Rule;
