//! What has happened at an object while it has drafts.
//!
//! Any ended turn outdates a draft, so a count of turns is enough for that. Its fresh answers last longer: until something
//! changes that the script had seen before it asked. Comparing values would miss a flag that went up and down again, so
//! each such change leaves the ledger's revision here.

use crate::owner::Owner;
use crate::owner::running::drafts::Draft;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{Items, Map, Name, Packed, Seeded};
use lanternfall_script::Looks;
use std::hash::BuildHasher;

/// An object keeps so many changes at least. All older ones count as changes of everything.
const CHANGES_KEPT: usize = 2_048;

/// What an answer may depend on.
#[derive(Clone, Copy, Hash)]
pub enum Input<'a> {
    Field(&'a [u8]),
    /// Any field.
    State,
    Key(&'a Name, &'a Name),
    /// Any key of this store.
    Store(&'a Name),
    /// A receipt from this object for a declared letter. Any other letter may have changed any object.
    Receipt(Option<&'a Name>),
    /// A trade with this object, of one item or of any. An older count would find one gem on both sides.
    Goods(&'a Name, Option<&'a [u8]>),
}

#[derive(Default)]
struct Rivalry {
    drafts: usize,
    turns: u64,
    /// A crowd of buyers would fill `changes` with trades that no one asks about.
    has_counts: bool,
    /// The revision of each input's last change, by a hash. A collision only costs a round trip.
    changes: Map<u64, u64>,
    forgotten_up_to: u64,
}

/// By the objects' lives. If two share one, their drafts only run more often.
#[derive(Default)]
pub struct Rivalries {
    by_life: Map<u32, Rivalry>,
    hasher: Seeded,
}

impl Rivalries {
    /// A turn has ended, or has taken the gate.
    #[inline]
    pub fn note_turn(&mut self, handler: &Handler) {
        if let Some(rivalry) = self.at(handler.start.life) {
            rivalry.turns += 1;
        }
    }

    pub(super) fn note_pause(&mut self, life: u32, draft: &mut Draft, has_counted: bool) {
        let rivalry = self.by_life.entry(life).or_default();
        rivalry.drafts += usize::from(draft.paused_after.replace(rivalry.turns).is_none());
        rivalry.has_counts |= has_counted;
    }

    pub(super) fn has_passed(&self, handler: &Handler) -> bool {
        let paused_after = handler.draft.as_ref().and_then(|draft| draft.paused_after);
        paused_after.is_some_and(|turns| self.by_life[&handler.start.life].turns != turns)
    }

    pub(super) fn forget_draft(&mut self, life: u32) {
        let rivalry = self.by_life.get_mut(&life).expect("it has paused");
        rivalry.drafts -= 1;
        if rivalry.drafts == 0 {
            self.by_life.remove(&life);
        }
    }

    #[inline]
    fn at(&mut self, life: u32) -> Option<&mut Rivalry> {
        if self.by_life.is_empty() { None } else { self.by_life.get_mut(&life) }
    }

    fn note_changes<'a>(&mut self, life: u32, inputs: impl Iterator<Item = Input<'a>>, revision: u64) {
        let Some(Rivalry { changes, forgotten_up_to, .. }) = self.by_life.get_mut(&life) else { return };
        changes.extend(inputs.map(|input| (self.hasher.hash_one(input), revision)));
        if changes.len() > 2 * CHANGES_KEPT {
            let mut revisions = Vec::from_iter(changes.values().copied());
            *forgotten_up_to = *revisions.select_nth_unstable(changes.len() - CHANGES_KEPT).1;
            changes.retain(|_, revision| *revision > *forgotten_up_to);
        }
    }

    /// The revision of the last change of any of these since the object has had drafts, or else 0.
    pub(super) fn last_change<'a>(&self, life: u32, inputs: impl Iterator<Item = Input<'a>>) -> u64 {
        let Some(Rivalry { changes, forgotten_up_to, .. }) = self.by_life.get(&life) else { return 0 };
        inputs.map(|input| *changes.get(&self.hasher.hash_one(input)).unwrap_or(forgotten_up_to)).max().unwrap_or(0)
    }
}

/// What a turn's reads of its own object depend on.
pub(super) fn inputs_of(reads: &Looks) -> impl Iterator<Item = Input<'_>> {
    let fields = reads.fields.iter().map(|field| Input::Field(field.as_bytes()));
    let stores = reads.stores.iter();
    let stores = stores.map(|(store, key)| key.as_ref().map_or(Input::Store(store), |key| Input::Key(store, key)));
    fields.chain(stores).chain(reads.at_whole_state.then_some(Input::State))
}

/// Each of these follows the record of its change.
impl Owner {
    #[inline]
    fn life_if_drafted(&self, id: &Name) -> Option<u32> {
        if self.running.handlers.rivalries.by_life.is_empty() { None } else { self.books.life_of(id) }
    }

    /// `by` is the handler whose turn this is. A lone draft has no one to tell.
    #[inline]
    pub(in crate::owner) fn note_patch(&mut self, life: u32, patch: &Packed, by: Option<&Handler>) {
        let own = usize::from(by.and_then(|by| by.draft.as_ref()?.paused_after).is_some());
        let rivalries = &mut self.running.handlers.rivalries;
        if rivalries.at(life).is_some_and(|rivalry| rivalry.drafts > own) {
            let fields = patch.fields().map(|(field, _)| Input::Field(field));
            rivalries.note_changes(life, fields.chain([Input::State]), self.books.revision);
        }
    }

    #[inline]
    pub(super) fn note_key(&mut self, id: &Name, store: &Name, key: &Name) {
        if let Some(life) = self.life_if_drafted(id) {
            let inputs = [Input::Key(store, key), Input::Store(store)];
            self.running.handlers.rivalries.note_changes(life, inputs.into_iter(), self.books.revision);
        }
    }

    /// `declared_to` is the letter's target, if it was declared.
    pub(super) fn note_receipt(&mut self, life: u32, declared_to: Option<&Name>) {
        let rivalries = &mut self.running.handlers.rivalries;
        if let Some(rivalry) = rivalries.at(life) {
            rivalry.turns += 1;
            rivalries.note_changes(life, [Input::Receipt(declared_to)].into_iter(), self.books.revision);
        }
    }

    /// Unlike the others, this comes just before its record.
    #[inline]
    pub(in crate::owner) fn note_trade(&mut self, own: &Name, other: &Name, sides: [&Items; 2]) {
        let Some(life) = self.life_if_drafted(own) else { return };
        let rivalries = &mut self.running.handlers.rivalries;
        if rivalries.at(life).is_some_and(|rivalry| rivalry.has_counts) {
            let items = sides.into_iter().flat_map(Items::iter).map(|(item, _)| Some(item)).chain([None]);
            rivalries.note_changes(life, items.map(|item| Input::Goods(other, item)), self.books.revision + 1);
        }
    }
}
