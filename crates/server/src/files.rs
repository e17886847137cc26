//! Writing the small files that describe a cluster or a node.

use anyhow::{Context, Result};
use std::{fs, fs::File, io, io::Write, path::Path};

const STARTED_FILE: &str = "started";

/// Replaces a file in one durable step. Only its owner can read it.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let dir = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The time of this start, or a later one than the last start's if the clock has been set back since. Peers take
/// datagrams only from a node's latest run.
pub fn note_start(dir: &Path, unix_ms: u64) -> u64 {
    let path = dir.join(STARTED_FILE);
    let last = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse::<u64>().ok());
    let started_ms = unix_ms.max(last.unwrap_or(0).saturating_add(1));
    // A node must start on a full disk too.
    if let Err(error) = write_private(&path, &format!("{started_ms}\n")) {
        tracing::warn!("{error:#}");
    }
    started_ms
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_start_is_later_than_the_last_whatever_the_clock_says() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!([500, 100, 100, 900].map(|unix_ms| super::note_start(dir.path(), unix_ms)), [500, 501, 502, 900]);
    }
}
