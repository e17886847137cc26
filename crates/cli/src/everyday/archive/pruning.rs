//! Removes what an archive no longer needs. It keeps every backup that a kept one is an increment of.

use super::backups::{self, Backup};
use super::folder::{Folder, unless_absent};
use super::history::{self, HOUR_MS};
use anyhow::{Context, Result};
use lanternfall_model::Set;
use std::fs;

/// `newest` has just been finished. It is kept, with every time since `horizon_ms` that can be restored.
pub fn prune(folder: &Folder, newest: &Backup, horizon_ms: u64) -> Result<()> {
    let (mut needed, mut is_chain_known) = (Set::default(), true);
    // Newest first, so a pruning that is cut short leaves no increment without its forerunner.
    for backup in backups::list(folder)?.into_iter().rev() {
        let is_wanted = backup.unix_ms >= newest.unix_ms || (backup.unix_ms >= horizon_ms && backup.counts());
        if is_wanted || needed.contains(&backup.unix_ms) || !is_chain_known {
            // A manifest that cannot be read now may be mended, and probably follows the backups back to the last whole one.
            let after_ms = backup.manifest().map(|manifest| manifest.after_ms);
            is_chain_known = after_ms.is_ok() && (is_chain_known || backup.counts());
            needed.extend(after_ms.ok().flatten());
        } else {
            remove(&backup).with_context(|| format!("cannot remove {}", backup.folder.display()))?;
        }
    }
    let old = Vec::from_iter(history::files(folder)?.into_iter().filter(|file| file.begins_ms + HOUR_MS <= horizon_ms));
    if let Some(last) = old.last() {
        let mut label = folder.label()?;
        label.pruned_until_ms = label.pruned_until_ms.max(last.begins_ms + HOUR_MS);
        folder.write_label(&label)?;
    }
    for file in old {
        unless_absent(fs::remove_file(&file.path)).with_context(|| format!("cannot remove {}", file.path.display()))?;
    }
    Ok(())
}

/// It stops counting first, so that no restore takes what is left of it for damage.
fn remove(backup: &Backup) -> std::io::Result<()> {
    if let Ok(manifest) = backup.manifest() {
        for part in lanternfall_model::archive::Part::all(manifest.parts) {
            unless_absent(fs::remove_file(backup.index_path(part)))?;
        }
    }
    unless_absent(fs::remove_dir_all(&backup.folder))
}
