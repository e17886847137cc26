//! What a handler has used of its object, and keeps from others while it waits.
//!
//! Parts lie inside each other: a field in the state, and that in the object. A use of one part is also noted on each
//! that holds it, as a use of *some* of that. So two uses clash exactly if they name one part in modes that clash.

use lanternfall_model::{Items, Name};
use lanternfall_script::Ahead;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Part {
    Object,
    State,
    Field(Name),
    Store(Name),
    Key(Name, Name),
    Items,
    Item(Name),
    /// Only one claim that lapses may be on an object at a time.
    Precedence,
}

impl Part {
    fn holder(&self) -> Option<Part> {
        match self {
            Part::Object | Part::Precedence => None,
            Part::State | Part::Store(_) | Part::Items => Some(Part::Object),
            Part::Field(_) => Some(Part::State),
            Part::Key(store, _) => Some(Part::Store(store.clone())),
            Part::Item(_) => Some(Part::Items),
        }
    }
}

/// A trade changes only *some* of an item's count, so trades do not clash with each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mode {
    ReadsSome,
    ChangesSome,
    Reads,
    Changes,
}

impl Mode {
    pub fn rivals(self) -> &'static [Mode] {
        use Mode::*;
        match self {
            ReadsSome => &[Changes],
            ChangesSome => &[Reads, Changes],
            Reads => &[ChangesSome, Changes],
            Changes => &[ReadsSome, ChangesSome, Reads, Changes],
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Uses(pub BTreeSet<(Part, Mode)>);

impl Uses {
    pub fn add(&mut self, part: Part, mode: Mode) {
        let holder = part.holder();
        if let (true, Some(holder)) = (self.0.insert((part, mode)), holder) {
            let is_read = matches!(mode, Mode::Reads | Mode::ReadsSome);
            self.add(holder, if is_read { Mode::ReadsSome } else { Mode::ChangesSome });
        }
    }

    pub fn join(&mut self, other: &Uses) {
        self.0.extend(other.0.iter().cloned());
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// Names it in the handler's calls. Unlike the handler's id, it outlasts a restore.
    pub token: u64,
    pub uses: Uses,
    /// What this may use is not claimed, but must be free whenever the claim grows.
    pub ahead: Ahead,
    /// What the handler's trades have brought in and not given out again. Others may not count on it yet.
    pub gained: Items,
}
