//! What has changed since a cut, as far as the objects' revisions do not show it.
//!
//! An object's revision rises with its state, items, holds, stay and stores, so the usual event needs no note. A note is for what
//! is gone, for one key of a store, for an idempotency key, and for the parts of an object that leave its revision alone.

use crate::directory::TOKENS_ID;
use crate::ledger::{Effect, Kind, Ledger};
use crate::table::{Key, Table};
use lanternfall_model::stores::OFFERS;
use lanternfall_model::{Name, wire};
use serde::{Deserialize, Serialize};

/// About the memory of a note's row, with its share of the index.
const NOTE_BYTES: usize = 128;

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Note {
    /// Its timers, watches, sensors or `state_version`.
    Object(Name),
    Gone(Name),
    Stored {
        id: Name,
        store: Name,
        key: Name,
    },
    Key(u128),
    ForgottenKey(u128),
    /// A backup now names another script for the objects of some later kind.
    Kinds,
}

impl Key for Note {}

/// Each note has the revision of its latest change. They are in two generations, so that the older can be dropped at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct Notes {
    older: Table<Note, u64>,
    newer: Table<Note, u64>,
    /// Both together have every change after this revision.
    older_after: u64,
    /// And the newer alone after this one.
    newer_after: u64,
    /// The revision of the latest cut. No increment can yet begin later.
    last_cut: u64,
}

impl Notes {
    pub(super) fn after(revision: u64) -> Notes {
        let (older, newer) = Default::default();
        Notes { older, newer, older_after: revision, newer_after: revision, last_cut: revision }
    }

    pub fn are_complete_after(&self, revision: u64) -> bool {
        self.older_after <= revision
    }

    pub fn has_after(&self, note: &Note, revision: u64) -> bool {
        self.latest(note).is_some_and(|at| at > revision)
    }

    pub fn latest(&self, note: &Note) -> Option<u64> {
        self.newer.get(note).or_else(|| self.older.get(note)).copied()
    }

    pub fn generations(&self) -> [&Table<Note, u64>; 2] {
        [&self.older, &self.newer]
    }

    pub(super) fn forget_up_to(&mut self, revision: u64, now: u64) {
        if self.newer_after <= revision {
            self.older = std::mem::take(&mut self.newer);
            self.older_after = std::mem::replace(&mut self.newer_after, now);
        }
    }

    fn add(&mut self, note: Note, now: u64, bytes_max: usize) {
        self.newer.insert(note, now);
        if (self.older.len() + self.newer.len()) * NOTE_BYTES > bytes_max {
            self.older = Table::default();
            self.older_after = self.newer_after;
            if self.newer.len() * NOTE_BYTES > bytes_max {
                *self = Notes { last_cut: self.last_cut, ..Notes::after(now) };
            }
        }
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = Vec<u8>> {
        let Notes { older, newer, older_after, newer_after, last_cut } = self;
        let notes = older.iter().map(|row| (false, row)).chain(newer.iter().map(|row| (true, row)));
        notes.map(|row| wire::encode(&row)).chain([wire::encode(&(older_after, newer_after, last_cut))])
    }
}

impl Ledger {
    /// Comes before the effect applies, and after it has been given its revision.
    #[inline(always)]
    pub(in crate::ledger) fn note_for_archive(&mut self, effect: &Effect) {
        if self.archive.kept().is_some() {
            self.note_change(effect);
        }
    }

    #[inline(never)]
    fn note_change(&mut self, effect: &Effect) {
        match effect {
            Effect::Delete { id } | Effect::DeleteWithRefusedSends { id } => self.add_note(Note::Gone(id.clone())),
            Effect::Timer { id, .. }
            | Effect::Cancel { id, .. }
            | Effect::Watch { id, .. }
            | Effect::Unwatch { id, .. }
            | Effect::Told { id, .. }
            | Effect::Sense { id, .. }
            | Effect::Sensed { id, .. }
            | Effect::StateVersion { id, .. } => {
                let last_cut = self.notes_mut().last_cut;
                if self.objects.get(id).is_some_and(|object| object.revision <= last_cut) {
                    self.add_note(Note::Object(id.clone()));
                }
            }
            // A backup has no standing offers, and each has all the tokens in its header.
            Effect::Stored { id, store, .. } if *store == OFFERS || *id == TOKENS_ID => {}
            Effect::Stored { id, store, key, .. } => {
                self.add_note(Note::Stored { id: id.clone(), store: store.clone(), key: key.clone() })
            }
            Effect::Key { hash, .. } => self.add_note(Note::Key(*hash)),
            Effect::ForgetKeys(hashes) => hashes.iter().for_each(|hash| self.note_forgotten(*hash)),
            Effect::Kind { position, kind } => self.note_kind(*position, kind),
            Effect::Cut { .. } => self.notes_mut().last_cut = self.revision,
            // These raise their object's revision.
            Effect::Create { .. }
            | Effect::State { .. }
            | Effect::Items { .. }
            | Effect::Supply { .. }
            | Effect::Rescript { .. }
            | Effect::Life { .. }
            | Effect::Place { .. }
            | Effect::Hold { .. }
            | Effect::Release { .. }
            | Effect::Commit { .. }
            | Effect::LikeHold { .. }
            | Effect::LikeTrade { .. }
            | Effect::SellersState(_)
            | Effect::CommitHold { .. }
            | Effect::Trade { .. } => {}
            // Every increment has all that these change.
            Effect::KeepBeats { .. }
            | Effect::Ticks { .. }
            | Effect::LateTick { .. }
            | Effect::Script(_)
            | Effect::ForgetScript(_)
            | Effect::Suspend(_)
            | Effect::GoOn(_)
            | Effect::Finish { .. }
            | Effect::Post(_)
            | Effect::Delivered { .. }
            | Effect::Confirmed(_)
            | Effect::Settled(_)
            | Effect::Session { .. }
            | Effect::Outcome { .. }
            | Effect::NextOutcome { .. }
            | Effect::AlsoHeard { .. }
            | Effect::ForgetSession(_)
            | Effect::Undelivered { .. }
            | Effect::ForgetUndelivered { .. }
            | Effect::Calendar(_)
            | Effect::CalendarAtOnce(_) => {}
            // A backup has nothing of these, and a restore ends the notes.
            Effect::MapVersion(_)
            | Effect::Split { .. }
            | Effect::Baseline(_)
            | Effect::ForgetCut(_)
            | Effect::SkipTo { .. }
            | Effect::History(_)
            | Effect::Restoring(_)
            | Effect::LeapFeeds
            | Effect::Archive(_) => {}
        }
    }

    fn notes_mut(&mut self) -> &mut Notes {
        &mut self.archive.keeping.kept_mut().expect("only an archived shard takes notes").notes
    }

    fn add_note(&mut self, note: Note) {
        if let Some(kept) = self.archive.keeping.kept_mut() {
            kept.notes.add(note, self.revision, kept.bytes_max);
        }
    }

    /// A key that no cut has seen leaves no trace, and one that has expired is dropped by whoever reads the chain.
    fn note_forgotten(&mut self, hash: u128) {
        let has_expired = self.keys.get(&hash).is_some_and(|key| key.expires_ms <= self.clock_ms);
        let notes = self.notes_mut();
        let is_unseen = notes.newer.remove(&Note::Key(hash)).is_some_and(|at| at > notes.last_cut);
        if !has_expired && !is_unseen {
            self.add_note(Note::ForgottenKey(hash));
        }
    }

    fn note_kind(&mut self, position: u32, new: &Kind) {
        if self.kinds.get(position as usize).is_some_and(|old| old.script_in_backups() != new.script_in_backups()) {
            self.add_note(Note::Kinds);
        }
    }
}
