//! Gives a field one table for as long as a handler runs, so that every name for it shows the handler's own changes.
//!
//! The table is frozen when a turn ends, since the host has to hear of each turn that changes the field. It is thawed when a
//! later turn fetches the field or assigns it, or puts a part of the table somewhere else in the state.

use super::{Field, State};
use crate::context::Context;
use crate::failure::changed_kept_table;
use crate::gaps::Part;
use crate::luau::{Ref, Stack, Val};
use crate::meter::Stop;
use crate::outdated::{Outdated, Present};
use crate::value::{self, Met, look_alike};
use lanternfall_model::{Error, Packed, Set};

/// A field's table from an earlier turn, which this turn has not fetched.
pub struct Kept {
    pub table: Ref,
    /// What it held when that turn ended.
    value: Packed,
    is_thawed: bool,
}

impl Kept {
    /// Thaws a part of its table. Once the script has had the whole, that may hold constants, which must never thaw.
    fn thaw<'a>(&self, stack: Stack<'a>, part: Val<'a>) -> Result<(), Stop> {
        if self.is_thawed { Ok(()) } else { value::thaw_all(stack, part) }
    }
}

impl Field {
    /// At the end of a turn. The table has just been encoded, and so has no frozen one inside unless it is frozen itself.
    pub(super) fn keep_table(&mut self, stack: Stack) -> Result<(), Stop> {
        let thawed = self.kept.take_if(|kept| kept.is_thawed).map(|kept| (kept.table, kept.value));
        let Some((table, value)) = thawed.or_else(|| Some((self.table.take()?, self.value.clone()))) else {
            return Ok(());
        };
        let root = stack.kept(&table);
        if root.is_frozen() {
            stack.release(table);
        } else {
            self.kept = Some(Kept { table, value, is_thawed: false });
        }
        value::freeze_all(stack, root)
    }

    /// Refuses an edit that would be lost, because the table has been thawed and not fetched.
    #[inline]
    pub(super) fn check_kept(&self, stack: Stack, met: &mut Met) -> Result<(), Error> {
        let Some(kept) = self.kept.as_ref().filter(|kept| kept.is_thawed) else { return Ok(()) };
        let value = value::encode_field(stack, stack.kept(&kept.table), &self.key, met)?;
        if look_alike(value.bytes(), kept.value.bytes()) { Ok(()) } else { Err(changed_kept_table("")) }
    }

    /// What the script gets for the field, which has been read in this turn.
    #[cold]
    pub(super) fn fetch_kept<'a>(&mut self, stack: Stack<'a>, outdated: &mut Outdated) -> Result<Val<'a>, Error> {
        if self.kept.as_ref().is_some_and(|kept| !look_alike(kept.value.bytes(), self.value.bytes())) {
            self.check_kept(stack, &mut Met::default())?;
        }
        let kept = self.kept.take().expect("the caller has seen one");
        let (old, values) =
            ((Part::Field(&self.key), stack.kept(&kept.table)), [kept.value.bytes(), self.value.bytes()]);
        let renewed = outdated.renew(stack, old, values, |part| kept.thaw(stack, part));
        stack.release(kept.table);
        Ok(renewed?)
    }

    /// The field has been assigned, so its earlier table is the script's own.
    #[inline(always)]
    pub(super) fn let_kept_go(&mut self, stack: Stack) -> Result<(), Stop> {
        let Some(kept) = self.kept.take() else { return Ok(()) };
        let thawed = kept.thaw(stack, stack.kept(&kept.table));
        stack.release(kept.table);
        thawed
    }

    /// The table by which the script knows this value of the field, if any.
    pub(super) fn table_for(&self, value: &[u8]) -> Option<&Ref> {
        let kept = self.kept.as_ref().filter(|kept| look_alike(kept.value.bytes(), value));
        self.table.as_ref().or(kept.map(|kept| &kept.table))
    }
}

impl State {
    pub fn kept_tables(&self) -> impl Iterator<Item = (Part<'_>, &Ref, &Packed)> {
        self.fields
            .iter()
            .filter_map(|field| field.kept.as_ref().map(|kept| (Part::Field(&field.key), &kept.table, &kept.value)))
    }

    /// None unless the turn has touched the field.
    pub fn present<'a>(&self, stack: Stack<'a>, key: &str, turn: u32) -> Option<Present<'a>> {
        let field = self.field(key).filter(|field| field.turn == Some(turn))?;
        Some(
            field
                .table
                .as_ref()
                .map_or_else(|| Present::Value(field.value.clone()), |it| Present::Table(stack.kept(it))),
        )
    }
}

impl Context<'_> {
    /// Call it before a value is encoded as a field. A kept table in it would otherwise be stored as a copy, like a constant.
    #[inline(always)]
    pub(super) fn thaw_kept_in<'a>(&mut self, stack: Stack<'a>, value: Val<'a>) -> Result<(), Error> {
        self.check_contents(stack, value)?;
        if !self.run.state.has_frozen_tables {
            return Ok(());
        }
        let frozen =
            Set::from_iter(value::tables_in(stack, value)?.into_iter().filter(|it| it.is_frozen()).map(Val::identity));
        if frozen.is_empty() {
            return Ok(());
        }
        for kept in self.run.state.fields.iter_mut().filter_map(|field| field.kept.as_mut()) {
            if value::tables_in(stack, stack.kept(&kept.table))?.iter().any(|table| frozen.contains(&table.identity()))
            {
                kept.thaw(stack, stack.kept(&kept.table))?;
                kept.is_thawed = true;
            }
        }
        Ok(())
    }

    /// The same for all that this turn has put inside the state's tables.
    #[inline(always)]
    pub(super) fn thaw_kept_in_state(&mut self, stack: Stack) -> Result<(), Error> {
        if self.run.turn == 0 {
            return Ok(());
        }
        let tables = self.run.state.fields.iter().filter_map(|field| Some(stack.kept(field.table.as_ref()?)));
        Vec::from_iter(tables).into_iter().try_for_each(|table| self.thaw_kept_in(stack, table))
    }
}
