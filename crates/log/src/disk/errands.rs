//! Disk jobs of the log's user, for files of its own in the same folder.

use super::jobs::{DiskDone, DiskJob, Done, Job};
use crate::{Disk, Lane};
use std::any::Any;

pub type Report = Box<dyn Any + Send>;
pub type Errand = Box<dyn FnOnce(&mut dyn Disk) -> Report + Send>;

impl<M> DiskJob<M> {
    pub fn errand(lane: Lane, run: impl FnOnce(&mut dyn Disk) -> Report + Send + 'static) -> DiskJob<M> {
        DiskJob(Job::Errand(lane, Box::new(run)))
    }
}

impl<M> DiskDone<M> {
    /// Takes the report of an errand, which is not for `Log::disk_done`.
    pub fn take_report(&mut self) -> Option<Report> {
        if let Done::Errand(report) = &mut self.0 { report.take() } else { None }
    }
}
