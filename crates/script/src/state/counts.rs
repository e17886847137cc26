//! Observes whether a turn only counts a field. Other handlers' counts may come between a handler's turns only if it does.

use crate::bytecode::flow::{STEPS_MAX, end_of_count};
use crate::luau::Stack;
use smallvec::SmallVec;

/// How one turn has used one field so far.
#[derive(Default)]
pub struct Counting {
    pub has_only_counted: bool,
    /// For each count that has fetched the field, where in its function's code its store ends. Counts may lie inside each other.
    open: SmallVec<[u32; 4]>,
}

impl Counting {
    /// For a field that the turn has not used before.
    #[inline]
    pub fn begin(&mut self) {
        self.has_only_counted = true;
        self.open.clear();
    }

    /// The running instruction fetches the field.
    pub fn note_fetch(&mut self, stack: Stack) {
        if !self.has_only_counted {
            return;
        }
        stack.meter().charge(4 * STEPS_MAX + self.open.len());
        let [site, ..] = stack.sites();
        let store = site.code().and_then(|(code, last_word)| {
            let start = |words: usize| (last_word + 1).checked_sub(words).filter(|at| code[*at].words() == words);
            let store = [2, 1].into_iter().find_map(|words| end_of_count(code, start(words)?))?;
            Some((store + code[store].words() - 1) as u32)
        });
        self.has_only_counted = store.is_some();
        // A count that has raised an error stays open, and may be tried again.
        self.open.extend(store.filter(|store| !self.open.contains(store)));
    }

    /// The running instruction assigns to the field.
    #[inline]
    pub fn note_store(&mut self, stack: Stack) {
        if self.has_only_counted {
            let ([site, ..], open) = (stack.sites(), self.open.len());
            let here = site.code().map(|(_, last_word)| last_word as u32);
            self.open.retain(|store| Some(*store) != here);
            self.has_only_counted = self.open.len() < open;
        }
    }
}
