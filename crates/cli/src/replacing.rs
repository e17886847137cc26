//! A file that the user names is replaced only if it is empty, or of the kind that is to be written.

use anyhow::{Context, Result, ensure};
use lanternfall_client::ClusterFile;
use lanternfall_model::backup::file::begins_a_backup;
use std::fs::File;
use std::path::Path;

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn check(path: &Path, kind: &str, is_of_kind: impl FnOnce() -> Result<bool>) -> Result<()> {
    let has_contents = path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    ensure!(
        !has_contents || is_of_kind().with_context(|| format!("cannot read {}", path.display()))?,
        "{} holds something else than {kind}: name another file, or remove it first",
        path.display()
    );
    Ok(())
}

pub fn check_backup(path: &Path) -> Result<()> {
    check(path, "a backup", || Ok(begins_a_backup(File::open(path)?)?))
}

pub fn check_cluster_file(path: &Path) -> Result<()> {
    check(path, "a cluster file", || Ok(ClusterFile::read(path).is_ok()))
}
