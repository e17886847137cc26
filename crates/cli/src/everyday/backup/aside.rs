//! The records that a restore cannot take.

use crate::replacing::folder_of;
use crate::terminal::{escaped, warn};
use anyhow::Context;
use lanternfall_model::backup::file::SetAside;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

const NAMED: usize = 20;

pub fn name(records: &[SetAside]) {
    for SetAside { what, why, .. } in records.iter().take(NAMED) {
        warn(format_args!("cannot restore {}", escaped(&format!("{what}: {why}"))));
    }
    if records.len() > NAMED {
        warn(format_args!("and {} more", records.len() - NAMED));
    }
}

/// Writes them, if there are any, to a new file beside the backup, or else in the temporary folder.
pub fn keep(records: &[SetAside], backup: &Path) -> anyhow::Result<Option<PathBuf>> {
    let write_in = |folder: &Path| -> anyhow::Result<PathBuf> {
        let file = tempfile::Builder::new().prefix("set-aside-").suffix(".jsonl").tempfile_in(folder)?;
        let mut output = BufWriter::new(file.as_file());
        for record in records {
            writeln!(output, "{}", serde_json::to_string(record)?)?;
        }
        output.into_inner().map_err(|error| error.into_error())?.sync_all()?;
        Ok(file.keep()?.1)
    };
    if records.is_empty() {
        return Ok(None);
    }
    // A pipe's folder is no place for a file, and a backup may be on a disk that takes no writes.
    let beside = if backup.is_file() && !backup.starts_with("/dev") { folder_of(backup) } else { Path::new(".") };
    let kept = write_in(beside).or_else(|_| write_in(&std::env::temp_dir()));
    kept.map(Some).context("cannot save the records that were set aside")
}
