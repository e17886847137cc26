//! The backup that a new one is to replace. If it is of another world, it may be all that is left of that world.

use super::{PATIENCE, clocks, count, patiently};
use crate::terminal::{time, warn};
use anyhow::{Context, Result, ensure};
use lanternfall_client::Client;
use lanternfall_model::backup::{CLAIMED, file::Header, header_in_file};
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// None if there is no file, or it is of this world.
fn foreign_header(path: &Path, client: &Client) -> Result<Option<Header>> {
    if !path.metadata().is_ok_and(|it| it.len() > 0) {
        return Ok(None);
    }
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let header = header_in_file(file).unwrap_or_default();
    Ok(Some(header).filter(|header| header.world.is_none() || header.world != client.world()))
}

/// Only a world that has been restored since may take the place of another's backup. A file of version 0.4.0 names no world,
/// so any world that has objects may take its place too.
pub async fn check(path: &Path, client: &Client, timeout_ms: u32) -> Result<()> {
    let Some(header) = foreign_header(path, client)? else { return Ok(()) };
    let mark = patiently(PATIENCE, async || clocks::last_entry(client, &CLAIMED).await).await?;
    // A restore makes the versions leap to the time in microseconds.
    if mark.revision / 1_000 + clocks::TOLERANCE_MS >= header.unix_ms as u64 {
        return Ok(());
    }
    let advice = "restore it first, or name another file";
    ensure!(header.world.is_none(), "{} is the backup of another world: {advice}", path.display());
    let is_empty = patiently(PATIENCE, async || count(client, timeout_ms).await).await? == 0;
    ensure!(!is_empty, "this world is empty, and {} may be another's backup: {advice}", path.display());
    Ok(())
}

/// Gives a backup that may be another world's a second name, under which it outlasts its replacement.
pub fn keep(path: &Path, client: &Client) -> Result<()> {
    let Some(header) = foreign_header(path, client)? else { return Ok(()) };
    let kept = path.with_added_extension(time(header.unix_ms.try_into().unwrap_or(0)).replace(':', "-"));
    let copy = |_| -> io::Result<()> {
        // Copying a file over a second name of its own would empty it.
        let mut draft = tempfile::NamedTempFile::new_in(crate::replacing::folder_of(path))?;
        io::copy(&mut File::open(path)?, &mut draft)?;
        draft.as_file().sync_all()?;
        Ok(draft.persist(&kept).map(drop)?)
    };
    fs::hard_link(path, &kept).or_else(copy).with_context(|| format!("cannot write {}", kept.display()))?;
    warn(format_args!("the earlier backup may be of another world, so it is kept as {}", kept.display()));
    Ok(())
}
