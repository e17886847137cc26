//! Who has been erased: the mark on an avatar, an archive's list of names, and what a restore leaves out for them.

use crate::everyday::archive::folder::unless_absent;
use anyhow::{Context, Result};
use lanternfall_model::backup::Object;
use lanternfall_model::backup::file::Line;
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::{Name, OPERATOR, Packed, Set, is_bare, is_of_avatar, region_of};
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

/// Keeps erased players' data out of one shard's records. Their items and stays remain, for the erasure to burn and end.
pub struct Blanker<'a> {
    avatars: &'a Set<Name>,
    /// An object's record comes before those of its belongings.
    blanked: Set<Name>,
}

impl<'a> Blanker<'a> {
    pub fn new(avatars: &'a Set<Name>) -> Self {
        Blanker { avatars, blanked: Set::default() }
    }

    pub fn what_is_left_of(&mut self, mut line: Line) -> Option<Line> {
        match &mut line {
            Line::Object { id, contents, plans } if self.is_erased(id, contents) => {
                contents.state = if is_bare(id) { mark() } else { Packed::EMPTY_MAP };
                (contents.script, contents.state_version, contents.sensors, *plans) = Default::default();
                self.blanked.insert(id.clone());
            }
            Line::Store { object, .. } | Line::Delivery { object, .. } | Line::Handler { object, .. }
                if self.blanked.contains(object) =>
            {
                return None;
            }
            _ => {}
        }
        Some(line)
    }

    /// A creator's object may have had the name before the player did.
    fn is_erased(&self, id: &Name, object: &Object) -> bool {
        self.avatars.contains(region_of(id)) && is_of_avatar(id) && (!is_bare(id) || object.creator == OPERATOR)
    }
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
