//! An operator who takes one backup after another, whatever is happening to the cluster.

use super::Lane;
use crate::record::{Backup, Entry};
use anyhow::{Result, ensure};
use lanternfall_model::{Items, Micros, Name};
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::process::Command;

/// Far more than eight tries need, so that only a hang reaches it.
const PATIENCE: Duration = Duration::from_secs(180);

/// What the checkers need of a backup's line. The values in it are passed over, however odd.
#[derive(Deserialize)]
struct Line {
    object: Option<Object>,
}

#[derive(Deserialize)]
struct Object {
    id: Name,
    contents: Contents,
}

#[derive(Deserialize)]
struct Contents {
    version: u64,
    items: Items,
}

#[derive(Clone)]
pub struct Operator {
    pub program: PathBuf,
    pub cluster: PathBuf,
    pub file: PathBuf,
    /// Otherwise each backup replaces the last.
    pub keeps_all: bool,
}

impl Operator {
    pub fn file_of(&self, began: Micros) -> PathBuf {
        if self.keeps_all { self.file.with_extension(format!("{began}.jsonl")) } else { self.file.clone() }
    }

    /// The last backup begins after the load has stopped.
    pub fn start(self, lane: &mut Lane) {
        lane.spawn(|mut lane| async move {
            lane.pace = Duration::from_secs(2);
            loop {
                let (goes_on, record) = (lane.next().await, &lane.driver.record);
                let began = record.now();
                let objects =
                    self.back_up(&self.file_of(began), &lane.driver.run).await.map_err(|error| format!("{error:#}"));
                record.push(Entry::Backup(Backup { began, done: record.now(), objects }));
                if !goes_on {
                    break;
                }
            }
        });
    }

    async fn back_up(&self, file: &Path, run: &str) -> Result<Vec<(Name, u64, Items)>> {
        let mut backup = Command::new(&self.program);
        backup.arg("backup").arg(file).arg("--cluster").arg(&self.cluster).kill_on_drop(true);
        let output = tokio::time::timeout(PATIENCE, backup.output()).await??;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        let mut objects = Vec::new();
        for line in tokio::fs::read_to_string(file).await?.lines().filter(|line| line.contains(run)) {
            let object = serde_json::from_str::<Line>(line)?.object.filter(|object| object.id.ends_with(run));
            objects.extend(object.map(|Object { id, contents }| (id, contents.version, contents.items)));
        }
        Ok(objects)
    }
}
