//! The tables that a handler has got from its stores.
//!
//! Each is encoded again whenever the handler waits or ends, and its key is set if it differs. So an edit in place
//! counts, also after a wait, unless another has changed the key since. A table is frozen once a later turn has got
//! its key again, so that each key has one table to edit.

use super::{Sighting, Stores, key_name};
use crate::context::Context;
use crate::luau::{Ref, Slot, Stack, Val};
use crate::value::{self, look_alike};
use lanternfall_model::{Error, Name, Packed, Value};

pub struct Live {
    table: Ref,
    /// The turn that got it.
    turn: u32,
    /// The key's value when it was last the same as the table.
    value: Packed,
}

impl Stores {
    pub fn release(self, stack: Stack) {
        let tables = self.notebooks.into_values().flat_map(|notebook| notebook.tables.into_values());
        tables.for_each(|live| stack.release(live.table));
    }

    /// Whether a table from a turn that has ended may have been changed by another handler, or by a rival branch, or
    /// a key that such a turn found empty holds a table now.
    pub fn has_contested_table(
        &self,
        mut stored: impl FnMut(&Name, &Name) -> Packed,
        open_turn: Option<u32>,
        has_rivals: bool,
    ) -> bool {
        self.notebooks.iter().any(|(store, notebook)| {
            let is_drafted = |key| Some(notebook.turn) == open_turn && notebook.drafts.contains_key(key);
            let mut older =
                notebook.tables.iter().filter(|(key, live)| Some(live.turn) != open_turn && !is_drafted(*key));
            let was_empty = |seen: &Sighting| seen.value.is_nil() && Some(seen.turn) != open_turn;
            let mut empty =
                notebook.sightings.iter().filter(|(key, all)| all.iter().any(was_empty) && !is_drafted(*key));
            older.any(|(key, live)| has_rivals || !look_alike(stored(store, key).bytes(), live.value.bytes()))
                || empty.any(|(key, _)| Value::is_table(stored(store, key).bytes()))
        })
    }
}

impl Context<'_> {
    /// What the script gets for a key that has this value. An older table's edits must have been saved.
    pub(super) fn hand_out<'a>(
        &mut self,
        stack: Stack<'a>,
        (store, key): (&Name, &Name),
        value: &Packed,
    ) -> Result<Val<'a>, Error> {
        if self.run.notes.has_older_rules {
            return Ok(value::decode(stack, value.bytes())?);
        }
        let turn = self.run.turn;
        let tables = &mut self.notebook(stack, store).tables;
        if let Some(live) = tables.get(key).filter(|live| live.turn == turn) {
            let table = stack.kept(&live.table);
            self.run.trace_key(stack, (store, key), table);
            return Ok(table);
        }
        let (old, decoded) = (tables.remove(key), value::decode(stack, value.bytes()));
        if let Some(old) = old {
            let frozen = value::freeze_all(stack, stack.kept(&old.table));
            stack.release(old.table);
            frozen?;
            self.run.state.has_frozen_tables = true;
            self.run.trace_key_change(stack, (store, key), old.value.bytes(), value.bytes());
        }
        let decoded = decoded?;
        if decoded.table().is_some() {
            stack.push(decoded);
            let live = Live { table: stack.keep(-1), turn, value: value.clone() };
            stack.pop(1);
            stack.meter().allocated_outside(2 * size_of::<Live>() + key.len());
            self.notebook(stack, store).tables.insert(key.clone(), live);
        }
        if decoded.table().is_some() || decoded.is_nil() {
            self.run.trace_key(stack, (store, key), decoded);
        }
        Ok(decoded)
    }

    /// After a `set` of the value in `slot`. Any other table of the key is no longer in the store.
    pub(super) fn follow_set(&mut self, stack: Stack, (store, key): (&Name, &Name), slot: Slot, value: Packed) {
        let tables = &mut self.notebook(stack, store).tables;
        match tables.get_mut(key) {
            Some(live) if stack.kept(&live.table).identity() == stack.identity(slot) => live.value = value,
            _ => tables.remove(key).into_iter().for_each(|live| stack.release(live.table)),
        }
    }

    /// Whether the value in `slot` is the table that this turn has got for the key.
    pub(super) fn is_fresh_table(&mut self, stack: Stack, (store, key): (&Name, &Name), slot: Slot) -> bool {
        let turn = self.run.turn;
        let live = self.notebook(stack, store).tables.get(key);
        live.is_some_and(|live| live.turn == turn && stack.kept(&live.table).identity() == stack.identity(slot))
    }

    /// Sets a key to its table, if that has been edited.
    fn save_table(&mut self, stack: Stack, store: &Name, key: &Name) -> Result<(), Error> {
        let Some(live) = self.notebook(stack, store).tables.get(key) else { return Ok(()) };
        let (table, known, got_in) = (stack.kept(&live.table), live.value.clone(), live.turn);
        let value = value::encode(stack, table, 0, None).map_err(|refusal| refusal.into_error(key_name(store, key)))?;
        if look_alike(value.bytes(), known.bytes()) {
            return Ok(());
        }
        if got_in < self.run.turn && !look_alike(self.current(stack, store, key)?.bytes(), known.bytes()) {
            self.refuse_write(stack, &key_name(store, key))?;
        }
        self.draft_key(stack, store, key, value.clone())?;
        self.notebook(stack, store).tables.entry(key.clone()).and_modify(|live| live.value = value);
        Ok(())
    }

    /// Before a key is got again, which would freeze a table from an earlier turn.
    pub(super) fn save_older_table(&mut self, stack: Stack, store: &Name, key: &Name) -> Result<(), Error> {
        let turn = self.run.turn;
        let is_older = self.notebook(stack, store).tables.get(key).is_some_and(|live| live.turn < turn);
        if is_older { self.save_table(stack, store, key) } else { Ok(()) }
    }

    pub(super) fn save_tables(&mut self, stack: Stack, store: &Name) -> Result<(), Error> {
        let keys: Vec<Name> = self.notebook(stack, store).tables.keys().cloned().collect();
        keys.iter().try_for_each(|key| self.save_table(stack, store, key))
    }
}
