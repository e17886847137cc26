//! `store:top` and `store:ahead`. The host knows the order that the turn began with, and the turn's drafts are counted in here.

use super::{ENTRY_COST, in_order};
use crate::context::Context;
use crate::luau::Stack;
use crate::meter::Stop;
use crate::notes::Tag;
use lanternfall_model::stores::{Entry, Found, StoreQuery, rank_of, rank_of_number};
use lanternfall_model::{Error, Name, Packed, Value};

/// They compare in the order of the top.
type RankAndKey<'a> = (u64, &'a Name);

fn place_of((key, value): &Entry) -> Option<RankAndKey<'_>> {
    Some((rank_of(value)?, key))
}

impl Context<'_> {
    /// Whether a call may ask for a rank. It may not in the replay of a turn in which an earlier release refused it.
    pub(super) fn admits_rank(&mut self, stack: Stack) -> Result<bool, Error> {
        if self.host.is_none() && self.run.notes.replaying() && !self.run.notes.is_next(Tag::Rank) {
            return Ok(false);
        }
        self.input(stack, Tag::Rank, |_| Ok(())).map(|()| true)
    }

    /// How many numbers come before a place with this turn's drafts, if `stored` come before it without them.
    fn with_drafts(&mut self, stack: Stack, store: &Name, place: RankAndKey, stored: usize) -> Result<usize, Error> {
        let mut count = stored;
        for key in in_order(self.notebook(stack, store).drafts.keys()) {
            let is_ahead = |value: Packed| usize::from(rank_of(&value).is_some_and(|rank| (rank, &key) < place));
            count += is_ahead(self.current(stack, store, &key)?);
            count = count.checked_sub(is_ahead(self.stored(stack, store, &key)?)).ok_or(Stop::Diverged)?;
        }
        Ok(count)
    }

    pub(super) fn count_ahead(&mut self, stack: Stack, store: &Name, score: f64, key: &Name) -> Result<usize, Error> {
        let stored = self.ask_value(stack, store, StoreQuery::Ahead { score, key: key.clone() })?;
        let Value::Number(stored) = stored.value() else { return Err(Stop::Diverged.into()) };
        self.with_drafts(stack, store, (rank_of_number(score), key), stored as usize)
    }

    pub(super) fn top_keys(
        &mut self,
        stack: Stack,
        store: &Name,
        skip: usize,
        most: usize,
    ) -> Result<Vec<Entry>, Error> {
        // Each draft may move the host's entries by one place, up or down.
        let drafts = self.notebook(stack, store).drafts.len();
        let start = skip.saturating_sub(drafts);
        let query = StoreQuery::top(start, skip - start + most + drafts);
        stack.meter().work(drafts * ENTRY_COST)?;
        let mut entries = self.ask_entries(stack, store, query.clone())?;
        let (turn, notebook) = (self.run.turn, self.notebook(stack, store));
        // A list from further down does not suggest that a key which it lacks is absent.
        if skip == 0 && notebook.first_top.is_none() {
            notebook.first_top = Some((turn, query, Found::Entries(entries.clone())));
        }
        let first = entries.first().filter(|_| start > 0).cloned();
        let floor = first.as_ref().and_then(place_of);
        let passed = match floor {
            Some(floor) => self.with_drafts(stack, store, floor, start)?,
            None if start > 0 => return Ok(Vec::new()),
            None => 0,
        };
        self.notebook(stack, store).lay_drafts_over(&mut entries);
        entries.retain(|entry| place_of(entry).is_some_and(|place| Some(place) >= floor));
        entries.sort_by(|one, other| place_of(one).cmp(&place_of(other)));
        entries.drain(..(skip - passed).min(entries.len()));
        entries.truncate(most);
        self.note_listed(stack, store, &entries)?;
        Ok(entries)
    }
}
