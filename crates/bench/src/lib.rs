//! The load driver behind `lanternfall bench`: it fills a world, drives it, checks every answer and audits the rest.
//!
//! The work is divided between **lanes**. A lane is one thread with its own Luau state and its own clients, so lanes
//! share nothing while the clock runs. Several driver processes, the **parts**, divide the lanes between them and
//! meet through an object in the cluster. `run` tells the story of a run from start to end.

mod audit;
mod bulk;
mod bystanders;
mod census;
mod convert;
pub mod creators;
mod drive;
mod lanes;
mod meeting;
mod metrics;
mod report;
mod run;
mod sessions;
mod tally;
pub mod workload;

use lanternfall_luau as _;
pub use report::Report;
pub use run::{Part, Settings, run};
