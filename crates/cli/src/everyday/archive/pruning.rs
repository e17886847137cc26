//! Removes what an archive no longer needs, and says what it has removed. Only the first part prunes, before each backup, so
//! that a full disk gets room.

use super::Plan;
use super::backups::{self, Backup};
use super::catalog::Catalog;
use super::chain::Chain;
use super::folder::{Folder, unless_absent};
use crate::terminal::{time, warn};
use anyhow::{Context, Result};
use lanternfall_model::Set;
use lanternfall_model::archive::Part;
use std::fs;

const DAY_MS: f64 = 86_400_000.0;

/// Keeps every moment that can be restored within the days before `now_ms`, which are the folder's unless the plan has others.
pub fn prune(folder: &Folder, now_ms: u64, plan: Plan) -> Result<()> {
    let Some(days) = plan.keep_days.or(folder.label()?.keep_days) else { return Ok(()) };
    let horizon_ms = now_ms.saturating_sub((days * DAY_MS) as u64);
    prune_backups(folder, horizon_ms).and(prune_history(folder, horizon_ms, plan.part.count))
}

fn prune_backups(folder: &Folder, horizon_ms: u64) -> Result<()> {
    let all = backups::list(folder)?;
    let mut expired = Vec::new();
    // The last backup before the horizon stays, since it is the world as of the horizon. One that is damaged stands for nothing.
    for oldest_kept in all.iter().rev().filter(|backup| backup.unix_ms <= horizon_ms && backup.counts()) {
        let Ok(chain) = Chain::open(folder, oldest_kept) else { continue };
        let unneeded = unneeded_before(&all, oldest_kept.unix_ms);
        if unneeded.is_empty() || chain.verify(Part::WHOLE).is_ok() {
            expired = unneeded;
            break;
        }
    }
    // Newest first, so a pruning that is cut short leaves no increment without its forerunner.
    expired.iter().copied().try_for_each(remove)?;
    if let Some((newest, oldest)) = expired.first().zip(expired.last()) {
        let [oldest, newest] = [oldest.unix_ms, newest.unix_ms].map(time);
        warn(format_args!("pruned {} backups, from {oldest} to {newest}", expired.len()));
    }
    for backup in all.iter().filter(|backup| backup.abandoned_path().exists() && !backup.counts()) {
        remove(backup)?;
        warn(format_args!("pruned the unfinished backup of {}", time(backup.unix_ms)));
    }
    Ok(())
}

/// The backups before that time which no later one is an increment of, newest first.
fn unneeded_before(all: &[Backup], unix_ms: u64) -> Vec<&Backup> {
    let (mut unneeded, mut needed, mut is_chain_known) = (Vec::new(), Set::default(), true);
    for backup in all.iter().rev() {
        if backup.unix_ms >= unix_ms || needed.contains(&backup.unix_ms) || !is_chain_known {
            // A manifest that cannot be read now may be mended, and probably follows the backups back to the last whole one.
            let after_ms = backup.manifest().map(|manifest| manifest.after_ms);
            is_chain_known = after_ms.is_ok() && (is_chain_known || backup.counts());
            needed.extend(after_ms.ok().flatten());
        } else {
            unneeded.push(backup);
        }
    }
    unneeded
}

fn prune_history(folder: &Folder, horizon_ms: u64, parts: u16) -> Result<()> {
    let mut old = Catalog::read(folder)?.files;
    old.retain(|file| file.end_ms() <= horizon_ms && !file.is_open_for(parts) && file.path.exists());
    let Some(until_ms) = old.iter().map(|file| file.end_ms()).max() else { return Ok(()) };
    folder.change_label(|label| label.pruned_until_ms = label.pruned_until_ms.max(until_ms))?;
    for file in &old {
        unless_absent(fs::remove_file(&file.path)).with_context(|| format!("cannot remove {}", file.path.display()))?;
    }
    warn(format_args!("pruned {} files of history, from before {}", old.len(), time(until_ms)));
    Ok(())
}

/// It stops counting first, so that no restore takes what is left of it for damage.
pub fn remove(backup: &Backup) -> Result<()> {
    let parts = backup.manifest().into_iter().flat_map(|manifest| Part::all(manifest.parts));
    let removed = parts.into_iter().try_for_each(|part| unless_absent(fs::remove_file(backup.index_path(part))));
    let removed = removed.and_then(|()| unless_absent(fs::remove_dir_all(&backup.folder)));
    removed.with_context(|| format!("cannot remove {}", backup.folder.display()))
}
