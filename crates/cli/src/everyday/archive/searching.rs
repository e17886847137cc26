//! Looks for one object in all of an archive's backups.

use super::backups;
use super::chain::Link;
use super::folder::{Folder, damaged};
use crate::everyday::backup::progress;
use anyhow::{Context, Result};
use lanternfall_model::backup::Object;
use lanternfall_model::backup::file::Line;
use lanternfall_model::slot_of;
use std::io::BufRead;

/// The newest record of this id that `is_wanted`. It reads only the object's shard of each backup that is there whole.
pub fn newest_record(folder: &Folder, id: &str, is_wanted: impl Fn(&Object) -> bool) -> Result<Option<Object>> {
    let (all, start) = (backups::list(folder)?, format!(r#"{{"object":{{"id":{},"#, serde_json::to_string(id)?));
    let progress = progress(all.len() as u64).with_finish(indicatif::ProgressFinish::AndClear);
    for link in progress.wrap_iter(all.into_iter().rev()).filter_map(|backup| Link::open(backup).ok()) {
        let Some(piece) = link.ancestor_of((slot_of(id), slot_of(id))) else { continue };
        for line in piece.text(piece.stored.records)?.lines() {
            let line = line.with_context(|| damaged(&piece.path))?;
            if line.starts_with(&start)
                && let Line::Object { contents, .. } = serde_json::from_str(&line)?
                && is_wanted(&contents)
            {
                return Ok(Some(contents));
            }
        }
    }
    Ok(None)
}
