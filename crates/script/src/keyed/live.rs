//! The tables that a handler has got from its stores.
//!
//! Each is encoded again whenever the handler waits or ends, and its key is set if it differs. So an edit in place
//! counts, also after a wait, unless another has changed the key since. A table is frozen once a later turn has got
//! its key again, so that each key has one table to edit.

use super::{Stores, in_order};
use crate::context::Context;
use crate::gaps::Part;
use crate::luau::{Ref, Slot, Stack, Val};
use crate::releases::Quirk;
use crate::value::{self, look_alike};
use lanternfall_model::{Error, Name, Packed};

pub struct Live {
    table: Ref,
    /// The turn that got it.
    turn: u32,
    /// The key's value when it was last the same as the table.
    value: Packed,
}

impl Live {
    pub fn release(self, stack: Stack) {
        stack.release(self.table);
    }
}

impl Stores {
    pub fn table_of(&self, store: &Name, key: &Name) -> Option<&Ref> {
        Some(&self.notebooks().find(|(name, _)| *name == store)?.1.tables.get(key)?.table)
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
        if self.run.notes.rules.have(Quirk::LooseStores) {
            return Ok(value::decode(stack, value.bytes())?);
        }
        let turn = self.run.turn;
        let tables = &mut self.notebook(stack, store).tables;
        if let Some(live) = tables.get(key).filter(|live| live.turn == turn) {
            let table = stack.kept(&live.table);
            self.expect_refusal();
            return Ok(table);
        }
        let (old, decoded) = (tables.remove(key), value::decode(stack, value.bytes()));
        if let Some(old) = old {
            let frozen = value::freeze_all(stack, stack.kept(&old.table));
            stack.release(old.table);
            frozen?;
            self.run.state.has_frozen_tables = true;
        }
        let decoded = decoded?;
        if decoded.table().is_some() {
            stack.push(decoded);
            let live = Live { table: stack.keep(-1), turn, value: value.clone() };
            stack.pop(1);
            stack.meter().allocated_outside(2 * size_of::<Live>() + key.len());
            self.notebook(stack, store).tables.insert(key.clone(), live);
            if let Some(change) = self.notebook(stack, store).changes.get(key).copied() {
                self.guard_table(stack, decoded, Part::Key(store, key), change)?;
            }
        }
        self.expect_refusal();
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

    /// Sets a key to its table, if that has been edited.
    pub(super) fn save_table(&mut self, stack: Stack, store: &Name, key: &Name) -> Result<(), Error> {
        let Some(live) = self.notebook(stack, store).tables.get(key) else { return Ok(()) };
        let (table, known, got_in) = (stack.kept(&live.table), live.value.clone(), live.turn);
        let value =
            value::encode(stack, table, 0, None).map_err(|refusal| refusal.into_error(Part::Key(store, key).name()))?;
        if look_alike(value.bytes(), known.bytes()) {
            return Ok(());
        }
        if got_in < self.run.turn && !look_alike(self.current(stack, store, key)?.bytes(), known.bytes()) {
            self.refuse_write(stack, Part::Key(store, key))?;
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

    /// Before a page of the keys that follow `after`. A scan would otherwise encode all its earlier pages again for each.
    pub(super) fn save_tables_after(&mut self, stack: Stack, store: &Name, after: &Name) -> Result<(), Error> {
        let saves_all = self.run.notes.rules.have(Quirk::PagesSaveAllTables);
        let tables = &self.notebook(stack, store).tables;
        stack.meter().scan(tables.len())?;
        let keys = in_order(tables.keys().filter(|key| saves_all || *key > after));
        keys.iter().try_for_each(|key| self.save_table(stack, store, key))
    }
}
