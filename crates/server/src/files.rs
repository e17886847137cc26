//! Writing the small files that describe a cluster or a node.

use anyhow::{Context, Result};
use std::{fs::File, io, io::Write, path::Path};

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

/// Fails if [`write_private`] would fail now. It leaves the file as it is.
pub fn check_writable(path: &Path) -> Result<()> {
    let check = || -> io::Result<()> {
        let is_folder = path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/");
        let path = std::path::absolute(path)?;
        let dir = path.parent().filter(|_| !is_folder).ok_or(io::ErrorKind::IsADirectory)?;
        tempfile::NamedTempFile::new_in(dir)?.write_all(b"\n")
    };
    check().with_context(|| format!("cannot write {}", path.display()))
}
