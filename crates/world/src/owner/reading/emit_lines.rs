//! Keeps each object's emits in their order on one stream.
//!
//! Only an avatar's shard knows whether an emit for that avatar belongs on this stream. So such an emit keeps its place here
//! until its letter has a receipt, and the object's later emits wait behind it. They do not wait out a failed server: an emit
//! that has held them up for too long is dropped, and the stream says so.

use crate::owner::reading::kept_back::PATIENCE;
use lanternfall_model::streams::{Emit, News};
use lanternfall_model::{Micros, Name, Set};
use std::collections::{BTreeMap, VecDeque};

pub enum Next {
    Emit(Emit),
    /// Word of the place of an emit that comes another way.
    Place(News),
    /// Word that the object is gone, which follows its last emit.
    End,
    /// In the place of an emit that was dropped.
    Gap,
}

struct Awaited {
    letter: u64,
    avatar: Name,
    since: Micros,
}

#[derive(Default)]
struct Line {
    entries: VecDeque<(Next, Option<Awaited>)>,
    awaited: usize,
}

#[derive(Default)]
pub struct EmitLines {
    by_object: BTreeMap<Name, Line>,
    /// Nothing waits for these again until their shards have answered.
    silent_avatars: Set<Name>,
    /// Whether any emit for an avatar has kept a place here.
    pub has_kept_place: bool,
}

impl EmitLines {
    pub fn is_empty(&self) -> bool {
        self.by_object.is_empty()
    }

    pub fn has(&self, id: &Name) -> bool {
        self.by_object.contains_key(id)
    }

    /// The objects that have something to send once it is their turn.
    pub fn pressing(&self) -> Vec<Name> {
        self.by_object.iter().filter(|(_, line)| line.entries.len() > line.awaited).map(|(id, _)| id.clone()).collect()
    }

    /// With a `letter`, it waits for that one's receipt.
    pub fn push_emit(&mut self, emit: Emit, letter: Option<u64>, now: Micros) {
        let line = self.by_object.entry(emit.id.clone()).or_default();
        let awaited = letter.zip(emit.to.clone()).map(|(letter, avatar)| Awaited { letter, avatar, since: now });
        line.awaited += usize::from(awaited.is_some());
        self.has_kept_place |= awaited.is_some();
        line.entries.push_back((Next::Emit(emit), awaited));
    }

    pub fn push(&mut self, id: Name, next: Next) {
        self.by_object.entry(id).or_default().entries.push_back((next, None));
    }

    /// The avatar's shard has said whether the emit belongs here.
    pub fn settle(&mut self, (id, avatar): (&Name, &Name), letter: u64, belongs: bool) {
        self.silent_avatars.remove(avatar);
        let Some(line) = self.by_object.get_mut(id) else { return };
        let is_its = |awaited: &Awaited| awaited.letter == letter;
        let Some(at) = line.entries.iter().position(|(_, awaited)| awaited.as_ref().is_some_and(is_its)) else {
            return;
        };
        line.awaited -= 1;
        if belongs {
            line.entries[at].1 = None;
        } else {
            self.remove(id, at);
        }
    }

    /// Takes what is next for the object, unless that must wait.
    pub fn pop(&mut self, id: &Name, now: Micros) -> Option<Next> {
        let line = self.by_object.get_mut(id)?;
        let Some(Awaited { avatar, since, .. }) = &line.entries.front()?.1 else { return self.remove(id, 0) };
        let is_overdue = now >= since + PATIENCE || self.silent_avatars.contains(avatar);
        if !is_overdue || line.entries.len() == line.awaited {
            return None;
        }
        self.silent_avatars.insert(avatar.clone());
        line.awaited -= 1;
        self.remove(id, 0).map(|_| Next::Gap)
    }

    fn remove(&mut self, id: &Name, at: usize) -> Option<Next> {
        let entries = &mut self.by_object.get_mut(id)?.entries;
        let (next, _) = entries.remove(at)?;
        if entries.is_empty() {
            self.by_object.remove(id);
        }
        Some(next)
    }
}
