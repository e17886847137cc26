//! Who has been erased: the mark on an avatar, an archive's list of erasures, and what a restore leaves out for them.
//!
//! An erasure applies to one player's lives of an avatar, and to the backups from before its end. Versions tell those, and no
//! clock does. A player has several lives if `revert` or `erase` has made her avatar again.

use crate::everyday::archive::folder::unless_absent;
use anyhow::{Context, Result};
use lanternfall_model::archive::chain::Shard;
use lanternfall_model::backup::Object;
use lanternfall_model::backup::file::Line;
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::ObjectView;
use lanternfall_model::things::owner_of;
use lanternfall_model::{Map, Name, OPERATOR, Packed, Set, Slot, is_bare, is_of_avatar, region_of, slot_of};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// One name to a line. An operator may add and remove names.
const NAMES: &str = "erased";
/// One `Erasure` to a line.
const TERMS: &str = "erased.jsonl";

/// All that is left of an erased avatar's state.
pub fn mark() -> Packed {
    Packed::map([("erased", Packed::bool(true))])
}

fn has_mark(state: &Packed) -> bool {
    state.field(b"erased") == Packed::bool(true).bytes()
}

pub fn is_marked(avatar: &ObjectView) -> bool {
    has_mark(&avatar.state)
}

/// Which backups one run of `erase` applies to.
#[derive(Serialize, Deserialize)]
pub struct Erasure {
    pub avatar: Name,
    /// The lives of the avatar that were erased. Without any, it applies to every life.
    pub lives: BTreeSet<u32>,
    /// The avatar's version once it was empty, or 0 in a record that only says that those lives are one player's.
    pub version: u64,
}

/// An archive's list.
#[derive(Default)]
pub struct Erasures {
    /// As the file has them.
    names: Vec<Name>,
    /// In order of slot. Version 0.4.0 listed names with no terms.
    terms: BTreeMap<(Slot, Name), Vec<Erasure>>,
    /// For each name, sets of lives that are one player's.
    players: Map<Name, Vec<BTreeSet<u32>>>,
}

/// Whom a restore must erase again.
#[derive(Default)]
pub struct Erased {
    pub avatars: Vec<Name>,
    /// These names were erased after the backup, but it has another life of each, which it keeps.
    pub namesakes: Vec<Name>,
    /// What they have placed in the backup, by owner.
    pub things: Map<Name, Vec<Name>>,
}

impl Erased {
    pub fn and(mut self, other: Erased) -> Erased {
        self.avatars.extend(other.avatars);
        self.namesakes.extend(other.namesakes);
        other.things.into_iter().for_each(|(owner, things)| self.things.entry(owner).or_default().extend(things));
        self
    }
}

impl Erasures {
    /// A backup's file has no list.
    pub fn read(backup: &Path) -> Result<Erasures> {
        let mut list = Erasures::default();
        if !backup.is_dir() {
            return Ok(list);
        }
        for name in lines_in(&backup.join(NAMES))? {
            check_bare("avatar", &name).with_context(|| format!("{} is damaged", backup.join(NAMES).display()))?;
            if list.terms.insert(key_of(&name), Vec::new()).is_none() {
                list.names.push(name.into());
            }
        }
        // A line that a crash has cut short was never reported as written.
        for erasure in
            lines_in(&backup.join(TERMS))?.iter().filter_map(|line| serde_json::from_str::<Erasure>(line).ok())
        {
            list.take(erasure);
        }
        Ok(list)
    }

    fn take(&mut self, erasure: Erasure) {
        self.players.entry(erasure.avatar.clone()).or_default().push(erasure.lives.clone());
        if let Some(erasures) = self.terms.get_mut(&key_of(&erasure.avatar)).filter(|_| erasure.version > 0) {
            erasures.push(erasure);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn has(&self, avatar: &str) -> bool {
        self.terms.contains_key(&key_of(avatar))
    }

    /// These, in the order of the list.
    pub fn in_order(&self, avatars: &[Name]) -> Vec<Name> {
        let avatars = Set::from_iter(avatars);
        self.names.iter().filter(|name| avatars.contains(name)).cloned().collect()
    }

    pub fn knows_life(&self, avatar: &Name, life: u32) -> bool {
        self.players.get(avatar).is_some_and(|players| players.iter().any(|lives| lives.contains(&life)))
    }

    /// All lives of the player who has had these. It gives none if the name's erasure already applies to every life.
    pub fn lives_with(&self, avatar: &Name, mut lives: BTreeSet<u32>) -> BTreeSet<u32> {
        let erasures = self.terms.get(&key_of(avatar));
        if erasures.is_some_and(|all| all.is_empty() || all.iter().any(|it| it.lives.is_empty())) {
            return BTreeSet::new();
        }
        let players = self.players.get(avatar).map_or(&[][..], Vec::as_slice);
        while let Some(more) = players.iter().find(|it| !it.is_disjoint(&lives) && !it.is_subset(&lives)) {
            lives.extend(more);
        }
        lives
    }

    /// The name comes last, so that it never lacks its terms.
    pub fn add(&mut self, archive: &Path, erasure: Erasure) -> Result<()> {
        append(&archive.join(TERMS), &serde_json::to_string(&erasure)?)?;
        if erasure.version > 0 && !self.has(&erasure.avatar) {
            append(&archive.join(NAMES), &erasure.avatar)?;
            self.names.push(erasure.avatar.clone());
            self.terms.insert(key_of(&erasure.avatar), Vec::new());
        }
        self.take(erasure);
        Ok(())
    }
}

/// Notes that an avatar has been made again for the same player, so that an erasure of one life applies to both.
pub fn note_same_player(archive: &Path, avatar: &Name, lives: [u32; 2]) -> Result<()> {
    Erasures::default().add(archive, Erasure { avatar: avatar.clone(), lives: lives.into(), version: 0 })
}

fn key_of(avatar: &str) -> (Slot, Name) {
    (slot_of(avatar), avatar.into())
}

/// Keeps erased players' data out of one shard's records. Their items and stays remain, for the erasure to burn and end.
pub struct Blanker<'a> {
    list: &'a Erasures,
    shard: &'a Shard,
    /// The records of each listed avatar and its attachments. The avatar's own decides, and may come after the others.
    held: Map<Name, Vec<Line>>,
    erased: Erased,
}

impl<'a> Blanker<'a> {
    pub fn new(list: &'a Erasures, shard: &'a Shard) -> Self {
        Blanker { list, shard, held: Map::default(), erased: Erased::default() }
    }

    /// Returns the record, unless it must wait for `finish`.
    pub fn pass(&mut self, line: Line) -> Option<Line> {
        let (Line::Object { id, .. }
        | Line::Store { object: id, .. }
        | Line::Delivery { object: id, .. }
        | Line::Handler { object: id, .. }) = &line
        else {
            return Some(line);
        };
        if self.list.is_empty() {
            return Some(line);
        }
        if let (Line::Object { .. }, Some(owner)) = (&line, owner_of(id).filter(|owner| self.list.has(owner))) {
            self.erased.things.entry(owner.into()).or_default().push(id.clone());
        }
        if !is_of_avatar(id) || !self.list.has(region_of(id)) {
            return Some(line);
        }
        self.held.entry(region_of(id).into()).or_default().push(line);
        None
    }

    /// Returns what is left of the records that have waited.
    pub fn finish(mut self) -> (Vec<Line>, Erased) {
        let (mut rest, (first, last)) = (Vec::new(), self.shard.slots);
        let own = self.list.terms.range((first, Name::default())..).take_while(|((slot, _), _)| *slot <= last);
        for ((_, avatar), erasures) in own {
            let lines = self.held.remove(avatar).unwrap_or_default();
            if applies(erasures, self.shard.revision, &lines) {
                self.erased.avatars.push(avatar.clone());
                rest.extend(lines.into_iter().filter_map(blank));
            } else {
                let is_earlier = erasures.iter().any(|erasure| self.shard.revision < erasure.version);
                self.erased.namesakes.extend(is_earlier.then(|| avatar.clone()));
                rest.extend(lines);
            }
        }
        (rest, self.erased)
    }
}

/// Whether a backup with these records of a player, and this revision of her shard, is from before any of her erasures.
fn applies(erasures: &[Erasure], revision: u64, lines: &[Line]) -> bool {
    let avatar = lines.iter().find_map(|line| match line {
        Line::Object { id, contents, .. } if is_bare(id) => Some(contents),
        _ => None,
    });
    // A creator's object may have had the name before the player did.
    if avatar.is_some_and(|avatar| avatar.creator != OPERATOR) {
        return false;
    }
    if erasures.is_empty() {
        return !avatar.is_some_and(|avatar| has_returned(avatar, lines));
    }
    let life = avatar.and_then(|avatar| avatar.life).map(|life| life as u32);
    let is_its_life = |it: &Erasure| it.lives.is_empty() || life.is_none_or(|life| it.lives.contains(&life));
    erasures.iter().any(|erasure| revision < erasure.version && is_its_life(erasure))
}

/// For a name with no terms: the avatar has been emptied, and has got something since.
fn has_returned(avatar: &Object, lines: &[Line]) -> bool {
    let has_store = lines.iter().any(|line| matches!(line, Line::Store { object, .. } if is_bare(object)));
    let has_more = avatar.state.fields().count() > 1 || !avatar.items.is_empty() || has_store;
    has_mark(&avatar.state) && (has_more || avatar.script.is_some() || avatar.stay.is_some())
}

fn blank(mut line: Line) -> Option<Line> {
    let Line::Object { id, contents, plans } = &mut line else { return None };
    contents.state = if is_bare(id) { mark() } else { Packed::EMPTY_MAP };
    (contents.script, contents.state_version, contents.sensors, *plans) = Default::default();
    Some(line)
}

fn text_in(path: &Path) -> Result<String> {
    unless_absent(std::fs::read_to_string(path)).with_context(|| format!("cannot read {}", path.display()))
}

fn lines_in(path: &Path) -> Result<Vec<String>> {
    let text = text_in(path)?;
    Ok(text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|it| !it.is_empty()).map(Into::into).collect())
}

fn append(path: &Path, line: &str) -> Result<()> {
    let text = text_in(path)?;
    // An editor or a crash may have left the last line open.
    let line = format!("{}{line}\n", if text.is_empty() || text.ends_with('\n') { "" } else { "\n" });
    let append = || {
        let mut file = File::options().append(true).create(true).mode(0o600).open(path)?;
        file.write_all(line.as_bytes()).and_then(|()| file.sync_all())?;
        File::open(crate::replacing::folder_of(path))?.sync_all()
    };
    append().with_context(|| format!("cannot write {}", path.display()))
}
