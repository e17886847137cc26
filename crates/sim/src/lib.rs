//! The fault simulator. `docs/simulator.md` describes it.

pub mod cluster;

pub use cluster::{Cluster, Setup};
