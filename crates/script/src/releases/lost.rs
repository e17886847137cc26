//! Replays a release's refusal of a write inside a table, which its handler caught and went on from.
//!
//! Releases watched each instruction to find such a write. Its `Lost` note holds only a hash of the entry's path and the
//! line, or nothing at all. So the replay watches each write too, and refuses one that fits the next note: it would
//! replace an entry that another handler has changed, and has that hash. `guesses` chooses where several fit.

use super::{ChangedEntries, Guesses};
use crate::context::Context;
use crate::fingerprint::Fingerprint;
use crate::gaps::Part;
use crate::luau::{Stack, Write};
use crate::notes::Tag;
use crate::paths::Path;
use lanternfall_model::Error;
use std::sync::{Arc, Mutex};

pub struct LostNotes {
    /// They outlive the replay, whose failure decides the next guess.
    guesses: Arc<Mutex<Guesses>>,
    pub entries: ChangedEntries,
}

impl LostNotes {
    pub fn new(guesses: Arc<Mutex<Guesses>>) -> LostNotes {
        LostNotes { guesses, entries: ChangedEntries::default() }
    }

    /// Decides on the running write, which fits the next note.
    pub fn refuses(&self, stack: Stack) -> bool {
        let sites = stack.sites();
        let places = sites.iter().filter_map(|site| site.code()).flat_map(|(code, at)| [code.len(), at]);
        let line = Fingerprint(stack.line().unwrap_or(0).into());
        let site = places.fold(line, |hash, number| hash.bytes(&number.to_le_bytes())).finish();
        self.guesses.lock().expect("no guess panics").refuses(site)
    }
}

impl Context<'_> {
    /// Call it whenever a replay has taken a note, or has given the script a table of its object.
    #[inline(always)]
    pub fn expect_refusal(&mut self) {
        if let Some(watched) = &mut self.run.watched {
            watched.forget_tables();
        }
        match &mut self.run.lost {
            None => {}
            Some(lost) if self.run.notes.replaying() => lost.entries.forget_tables(),
            lost => *lost = None,
        }
    }

    pub(super) fn replay_write<'a>(&mut self, stack: Stack<'a>, write: Write<'a>) -> Result<(), Error> {
        if !self.run.notes.is_next(Tag::Lost) {
            return Ok(());
        }
        let Some(mut lost) = self.run.lost.take() else { return Ok(()) };
        let names = lost.entries.names_for(stack, self.run, write).unwrap_or_default();
        self.run.lost = Some(lost);
        stack.meter().charge(names.len());
        names.iter().try_for_each(|name| self.replay_refusal(stack, name))
    }

    /// For an assignment to a whole field or key, of which a release may have named an entry.
    pub fn replay_refusal_inside(&mut self, stack: Stack, part: Part) -> Result<(), Error> {
        let lost = self.run.lost.as_ref().filter(|_| self.run.notes.is_next(Tag::Lost));
        let names = lost.zip(Path::of(part)).map(|(lost, path)| lost.entries.names_within(&path));
        names.iter().flatten().try_for_each(|name| self.replay_refusal(stack, name))
    }
}
