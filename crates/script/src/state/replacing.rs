//! `self.state = table`, with the names that plain Luau would give: the assigned table becomes the state's proxy, and the
//! earlier proxy becomes a plain table with the old fields.
//!
//! A VM's handlers share their first proxy, so that one is plain only while this handler runs.

use crate::context::Context;
use crate::luau::{Known, Ref, Slot, Stack, Table};
use crate::proxies;
use crate::releases::Quirk;
use crate::value::{self, marks::Mark};
use lanternfall_model::Error;

pub struct Replacement {
    shared: Ref,
    /// It has whichever contents `shared` has not: the proxy's, or the old fields.
    aside: Ref,
    /// The handler's own proxy.
    own: Ref,
}

impl Replacement {
    /// Call it before and after each slice of the handler.
    #[cold]
    pub fn show(&self, stack: Stack, is_shown: bool) {
        stack.swap_contents(stack.kept(&self.shared), stack.kept(&self.aside));
        proxies::set_state(stack, stack.kept(if is_shown { &self.own } else { &self.shared }));
    }

    pub fn release(self, stack: Stack) {
        [self.shared, self.aside, self.own].into_iter().for_each(|table| stack.release(table));
    }
}

impl Context<'_> {
    pub fn assign_state(&mut self, stack: Stack, slot: Slot) -> Result<(), Error> {
        if self.run.notes.rules.have(Quirk::TablesLastOneTurn) || stack.is(slot, Known::StateProxy) {
            self.refuse_if_misled(stack)?;
            return self.replace_state(stack, Some(slot)).map(|()| stack.freeze(slot));
        }
        let (earlier, fields) = (stack.known_table(Known::StateProxy), self.plain_state(stack)?.value());
        self.replace_state(stack, Some(slot))?;
        let mut own = proxies::another(stack, earlier);
        if self.can_be_proxy(stack, slot)? {
            stack.swap_contents(own, stack.at(slot));
            own = stack.at(slot);
        }
        // If the state has not become that table, a later change to it must not look as if it counted.
        stack.freeze(slot);
        stack.swap_contents(earlier.value(), fields);
        proxies::set_state(stack, own);
        let own = stack.keep_value(own);
        match &mut self.run.state.replacement {
            Some(replacement) => stack.release(std::mem::replace(&mut replacement.own, own)),
            none => {
                *none = Some(Box::new(Replacement {
                    shared: stack.keep_value(earlier.value()),
                    aside: stack.keep_value(fields),
                    own,
                }))
            }
        }
        Ok(())
    }

    /// A constant, an object with a metatable and a store's table are copied instead.
    fn can_be_proxy(&self, stack: Stack, slot: Slot) -> Result<bool, Error> {
        let table = stack.at(slot).table().expect("it has been stored as a table of fields");
        for stored in self.run.stores.iter().flat_map(|stores| stores.tables()) {
            if value::tables_in(stack, stack.kept(stored))?.iter().any(|it| it.identity() == stack.identity(slot)) {
                return Ok(false);
            }
        }
        Ok(!table.is_frozen() && !matches!(Mark::of(stack, table), Mark::Foreign))
    }

    /// The state's fields in a plain table, with the very tables that the script may have from them. It counts as no field's read.
    fn plain_state<'a>(&mut self, stack: Stack<'a>) -> Result<Table<'a>, Error> {
        let (keys, whole) = (self.peek_at_keys(stack)?, self.whole(stack)?);
        let (plain, state) = (value::new_map(stack, keys.len()), &mut self.run.state);
        for key in &keys {
            let stored = crate::lookup::part(&whole, state.lookup.find(stack, &whole, key));
            let field = state.field(key);
            let touched = field.filter(|it| it.turn == Some(self.run.turn));
            let (whole, bytes) = touched.map_or((&whole, stored), |it| (&it.value, it.value.bytes()));
            let value = match field.and_then(|field| field.table_for(bytes)) {
                Some(table) => stack.kept(table),
                None => value::decode_part(stack, whole, bytes)?,
            };
            plain.insert(stack, stack.key(key.as_bytes()), value);
            stack.meter().counted_work(super::ACCESS_COST)?;
        }
        Ok(plain)
    }
}
