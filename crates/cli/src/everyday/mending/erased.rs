//! Who has been erased: the mark on an avatar, and an archive's list of names.

use crate::everyday::archive::folder::unless_absent;
use anyhow::{Context, Result};
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Name, Packed};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const LIST: &str = "erased";

/// All that is left of an erased avatar's state.
pub fn mark() -> Packed {
    Packed::map([("erased", Packed::bool(true))])
}

pub fn is_marked(avatar: &ObjectView) -> bool {
    avatar.state.field(b"erased") == Packed::bool(true).bytes()
}

fn text_in(archive: &Path) -> Result<String> {
    let path = archive.join(LIST);
    unless_absent(std::fs::read_to_string(&path)).with_context(|| format!("cannot read {}", path.display()))
}

/// One name to a line. A backup's file has no list.
pub fn read(backup: &Path) -> Result<Vec<Name>> {
    let text = if backup.is_dir() { text_in(backup)? } else { String::new() };
    let names = text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|name| !name.is_empty());
    let checked: Result<_, _> = names.map(|name| check_bare("avatar", name).map(|()| name.into())).collect();
    checked.with_context(|| format!("{} is damaged", backup.join(LIST).display()))
}

pub fn add(archive: &Path, name: &Name) -> Result<()> {
    if read(archive)?.contains(name) {
        return Ok(());
    }
    let (text, path) = (text_in(archive)?, archive.join(LIST));
    // An editor may have left the last line open.
    let line = format!("{}{name}\n", if text.is_empty() || text.ends_with('\n') { "" } else { "\n" });
    let append = || {
        let mut file = File::options().append(true).create(true).mode(0o600).open(&path)?;
        file.write_all(line.as_bytes()).and_then(|()| file.sync_all()).and_then(|()| File::open(archive)?.sync_all())
    };
    append().with_context(|| format!("cannot write {}", path.display()))
}
