//! The fault simulator: the real core, real Luau, the real disk format and real client sessions on virtual time.
//!
//! [`Cluster`] is the simulated machinery, which tests can script. [`run_seed`] draws a scenario, a workload and faults
//! from one number, plays them on a cluster, and has the checkers judge the history. `docs/testing.md` says more.

mod archives;
mod asks;
mod backups;
mod chance;
mod check;
pub mod cluster;
mod crowds;
mod errands;
mod faults;
mod history;
mod load;
mod report;
mod reshaping;
pub mod rolling;
mod run;
pub mod scale;
mod scenario;
mod workload;

pub use check::copies;
pub use cluster::{Cluster, Setup};
pub use report::{RareFaults, Report, Tally, Violation};
pub use run::{Options, run_seed};
