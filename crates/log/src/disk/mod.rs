//! The node's folder: one log for all its shards, and one snapshot for each. docs/disk-format.md has the layout.

mod bulk_lane;
mod errands;
mod format;
mod jobs;
mod places;
mod recipe;
mod recovery;
mod rest;
mod snapshot_file;
mod wal;

pub use bulk_lane::BulkLane;
pub use format::{GroupRecord, HardState, Record, SnapshotMeta, snapshot_name};
pub use jobs::{DiskDone, DiskJob, Done, Encoded, Job, Source};
pub use places::{Place, Places};
pub use recipe::{Leg, Recipe};
pub use recovery::{Recovered, RecoveredLog, recover};
pub use rest::Rest;
pub use wal::Wal;
