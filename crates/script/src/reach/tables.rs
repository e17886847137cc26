//! What tables hold, as far as the walk knows.
//!
//! An assignment only adds to what an entry may hold, whatever path it is on. That is right for branches of `world.all`
//! that take turns, and for a `pcall` that stops anywhere. Code that may run again after an addition is walked again.

use super::values::{Held, Step};
use super::walk::Walk;
use super::{Unshown, Walked};
use crate::luau::{Kind, Known, Table, Val};
use crate::plain::{Access, Reach, look_up, with_fallbacks};
use crate::value::marks::Mark;
use lanternfall_model::Set;

/// What the code ahead may put in one table.
#[derive(Default)]
pub struct Entries<'a> {
    /// No key is a set.
    all: Vec<(Held<'a>, Held<'a>)>,
    has_escaped: bool,
}

/// Whether a value may live on as `Held::Data`, through which the code could then edit its tables.
#[derive(Clone, Copy, PartialEq)]
pub enum Passed {
    ByCopy,
    ForGood,
}

fn is_exact(key: Held) -> bool {
    matches!(key, Held::Nil | Held::Bool(_) | Held::Number(_) | Held::Known(_))
}

impl<'a> Walk<'a> {
    pub fn is(&self, held: Held<'a>, known: Known) -> bool {
        held == Held::Known(self.stack.known(known))
    }

    fn is_data(&self, table: Table<'a>) -> bool {
        let is_error = table.metatable().is_some_and(|it| self.stack.is_known(it, Known::ErrorMeta));
        is_error || !matches!(Mark::of(self.stack, table), Mark::Foreign)
    }

    /// Whether an edit through another name may have changed a table that exists already.
    fn may_have_been_edited(&self, table: Table<'a>) -> bool {
        // Tables from fields are frozen until those are fetched again. Those from stores are not.
        let is_kept = || match table.is_frozen() {
            true => self.has_kept_tables && self.is_data(table) && !self.has_code(table),
            false => self.has_stored_tables || self.escaped.contains(&table.value().identity()),
        };
        self.has_edited_blindly && is_kept()
    }

    /// Whether it is plainly a library or a module. No field holds such a table.
    fn has_code(&self, table: Table<'a>) -> bool {
        (0..table.node_count().min(64)).filter_map(|at| table.node(at)).any(|(_, value)| value.kind() == Kind::Function)
    }

    /// Whether a table that the code ahead makes may hold any other.
    pub fn may_hold_tables(&mut self, table: usize) -> bool {
        let is_scalar =
            |held: Held| matches!(held, Held::Nil | Held::Bool(_) | Held::Number(_)) || held.text().is_some();
        !self.can_afford(self.tables[table].all.len() / 16) || !self.tables[table].all.iter().all(|it| is_scalar(it.1))
    }

    /// Whether the code ahead may have put an element in a table that exists already.
    pub fn may_have_added_element(&self, table: Table<'a>) -> bool {
        let edits = self.edited.get(&table.value().identity()).map(|edits| &self.tables[*edits].all);
        self.may_have_been_edited(table) || edits.is_some_and(|all| all.iter().any(|(key, _)| key.text().is_none()))
    }

    /// A list that exists already, and that the code ahead has not changed so far.
    pub fn settled_list(&mut self, held: Held<'a>) -> Option<(Table<'a>, usize)> {
        let Held::Known(value) = held else { return None };
        let table = value.table().filter(|it| self.is_data(*it) && !self.may_have_been_edited(*it))?;
        self.steps += table.places() / 32;
        let length = table.elements().take_while(|element| !element.is_nil()).count();
        (table.ends_at(length) && !self.edited.contains_key(&value.identity())).then_some((table, length))
    }

    /// For an operation that looks at a value, but not into its tables. It must have no metamethod.
    pub fn operand(&mut self, held: Held<'a>) -> Walked<()> {
        for member in self.members(held) {
            match member {
                Held::Known(value) if value.table().is_some_and(|it| !self.is_data(it)) => {
                    return Err(self.refusal_of(member));
                }
                _ => member.route().into_iter().for_each(|route| self.read_route(route)),
            }
        }
        Ok(())
    }

    fn refusal_of(&self, held: Held<'a>) -> Unshown {
        if self.is(held, Known::StateProxy) { Unshown::WholeState } else { Unshown::Code }
    }

    /// For a value that the library or a table of data takes. It must hold nothing but data, at any depth.
    pub fn pass(&mut self, held: Held<'a>, passed: Passed) -> Walked<()> {
        match self.check_data(held, passed) {
            Err(unshown) if unshown != Unshown::TooLarge && self.is_rehearsing() => Ok(()),
            checked => checked,
        }
    }

    fn check_data(&mut self, held: Held<'a>, passed: Passed) -> Walked<()> {
        let (mut unchecked, mut seen) = (self.members(held), Set::default());
        while let Some(held) = unchecked.pop() {
            self.spend(1)?;
            let entries = match held {
                Held::Nil | Held::Bool(_) | Held::Number(_) | Held::Data | Held::Given => None,
                Held::Stored(route) | Held::Fetched(route) | Held::Sum(route) => {
                    self.read_route(route);
                    None
                }
                Held::Made(table) => Some(table),
                Held::Known(value) if value.kind() == Kind::Text => None,
                Held::Known(value) => {
                    let table = value.table().filter(|it| self.is_data(*it)).ok_or_else(|| self.refusal_of(held))?;
                    let checked = if passed == Passed::ForGood { &mut self.escaped } else { &mut self.copied };
                    if checked.insert(value.identity()) {
                        self.version += usize::from(passed == Passed::ForGood);
                        self.spend(table.places() / 4)?;
                        let inner = table.elements().chain(table.fields().flat_map(|(key, value)| [key, value]));
                        let inner = inner.filter(|it| it.identity() != 0 && it.kind() != Kind::Text);
                        unchecked.extend(inner.map(Held::Known));
                    }
                    self.edited.get(&value.identity()).copied()
                }
                Held::OneOf(_) => {
                    unchecked.extend(self.members(held));
                    None
                }
                Held::Closure(_) | Held::Iterator | Held::Store(_) => return Err(Unshown::Code),
            };
            if let Some(table) = entries.filter(|table| seen.insert(*table)) {
                let entries = &mut self.tables[table];
                self.version += usize::from(passed == Passed::ForGood && !entries.has_escaped);
                entries.has_escaped |= passed == Passed::ForGood;
                unchecked.extend(entries.all.iter().flat_map(|(key, value)| [*key, *value]));
            }
        }
        Ok(())
    }

    /// The table that an instruction makes. It is the same one whenever the walk comes there in the same way.
    pub fn new_table(&mut self, site: u64) -> Held<'a> {
        let tables = &mut self.tables;
        Held::Made(*self.sites.entry(site).or_insert_with(|| {
            tables.push(Entries::default());
            tables.len() - 1
        }))
    }

    pub fn index(&mut self, of: Held<'a>, key: Held<'a>) -> Walked<Held<'a>> {
        self.operand(key)?;
        let (keys, mut found) = (self.members(key), Vec::new());
        for table in self.members(of) {
            for key in &keys {
                self.spend(1)?;
                self.find(table, *key, &mut found)?;
            }
        }
        Ok(self.flat_set(found))
    }

    fn flat_set(&mut self, mut found: Vec<Held<'a>>) -> Held<'a> {
        // A large table holds mostly numbers, or one value many times.
        if found.len() > 2 {
            found.iter_mut().filter(|it| matches!(it, Held::Number(_))).for_each(|it| *it = Held::Data);
        }
        found.dedup();
        let members = found.into_iter().flat_map(|held| self.members(held)).collect();
        self.one_of(members)
    }

    fn find(&mut self, of: Held<'a>, key: Held<'a>, found: &mut Vec<Held<'a>>) -> Walked<()> {
        match of {
            Held::Known(_) if self.is(of, Known::StateProxy) => {
                for field in self.keys(key).ok_or(Unshown::WholeState)? {
                    self.touch(Reach::Field(field.clone()));
                    found.push(Held::Fetched(self.route_to(Reach::Field(field))));
                }
            }
            Held::Known(_) if self.is(of, Known::SelfProxy) || self.is(of, Known::PlainSelf) => {
                found.push(self.member_of_self(key)?)
            }
            Held::Known(value) if let Some(table) = value.table() => {
                match (key.text(), key.place()) {
                    (Some(name), _) => found.push(Held::of(look_up(self.stack, table, name).ok_or(Unshown::Code)?)),
                    _ if !self.is_data(table) => return Err(Unshown::Code),
                    (_, Some(at)) if let Some(element) = table.element(at) => found.push(Held::of(element)),
                    _ => {
                        self.spend(table.places() / 4)?;
                        found.extend(table.elements().chain(table.fields().map(|it| it.1)).map(Held::of));
                        found.push(Held::Nil);
                    }
                }
                for table in with_fallbacks(self.stack, table) {
                    found.extend(self.may_have_been_edited(table).then_some(Held::Data));
                    if let Some(edits) = self.edited.get(&table.value().identity()) {
                        self.find_added(*edits, key, found);
                    }
                }
            }
            Held::Made(table) => {
                found.push(Held::Nil);
                self.find_added(table, key, found);
            }
            Held::Stored(route) | Held::Fetched(route) | Held::Sum(route) => {
                self.read_route(route);
                let step = key.text().map(Step::Field).or(key.place().map(Step::Element));
                found.push(self.inside(route, step.unwrap_or(Step::AnyValue)));
            }
            Held::Given => found.push(Held::Given),
            Held::Store(_) | Held::Closure(_) | Held::Iterator => return Err(Unshown::Code),
            Held::Nil => found.push(Held::Nil),
            Held::Known(_) | Held::Data | Held::Bool(_) | Held::Number(_) | Held::OneOf(_) => found.push(Held::Data),
        }
        Ok(())
    }

    fn find_added(&mut self, table: usize, key: Held<'a>, found: &mut Vec<Held<'a>>) {
        let Entries { all, has_escaped } = &self.tables[table];
        self.steps += all.len() / 16;
        found.extend(
            all.iter().filter(|(other, _)| *other == key || !is_exact(*other) || !is_exact(key)).map(|it| it.1),
        );
        found.extend((*has_escaped && self.has_edited_blindly).then_some(Held::Data));
    }

    fn member_of_self(&mut self, key: Held<'a>) -> Walked<Held<'a>> {
        let name = key.text().ok_or(Unshown::Code)?;
        if self.is(key, Known::State) {
            return Ok(Held::Known(self.stack.known(Known::StateProxy)));
        } else if self.is(key, Known::Id) {
            return Ok(Held::Known(self.stack.new_text(self.run.object.as_bytes())));
        } else if self.is(key, Known::Version) {
            return Err(Unshown::WholeState);
        }
        let handlers = self.stack.kept(&self.run.handlers).table();
        let member = handlers.and_then(|handlers| look_up(self.stack, handlers, name)).ok_or(Unshown::Code)?;
        // The host supplies some members itself, such as `creator`.
        Ok(if member.is_nil() { self.computed() } else { Held::of(member) })
    }

    /// Any key of a table, and any value.
    pub fn any_entry(&mut self, of: Held<'a>) -> Walked<[Held<'a>; 2]> {
        let mut keys = Vec::new();
        self.operand(of)?;
        for table in self.members(of) {
            let added = match table {
                Held::Known(value) if let Some(table) = value.table() => {
                    self.spend(table.node_count() / 16)?;
                    keys.extend((table.element_count() > 0 || self.may_have_been_edited(table)).then_some(Held::Data));
                    keys.extend(table.fields().map(|(key, _)| Held::of(key)));
                    self.edited.get(&value.identity()).copied()
                }
                Held::Made(table) => Some(table),
                _ => {
                    keys.push(match table.route() {
                        Some(route) => self.inside(route, Step::AnyKey),
                        None if table == Held::Given => Held::Given,
                        None => Held::Data,
                    });
                    None
                }
            };
            self.spend(added.map_or(0, |table| self.tables[table].all.len() / 16))?;
            if let Some(Entries { all, has_escaped }) = added.map(|table| &self.tables[table]) {
                keys.extend(all.iter().map(|(key, _)| *key));
                keys.extend((*has_escaped && self.has_edited_blindly).then_some(Held::Data));
            }
        }
        Ok([self.flat_set(keys), self.index(of, Held::Data)?])
    }

    pub fn assign(&mut self, of: Held<'a>, key: Held<'a>, value: Held<'a>) -> Walked<()> {
        self.pass(key, Passed::ByCopy)?;
        for table in self.members(of) {
            match table {
                Held::Known(_) if self.is(table, Known::StateProxy) => self.assign_field(key, value)?,
                Held::Known(known) if let Some(existing) = known.table() => {
                    self.operand(table)?;
                    self.edit_existing(existing, key, value)?;
                }
                Held::Made(table) => self.add_entry(table, key, value)?,
                Held::Stored(route) | Held::Fetched(route) | Held::Sum(route) => {
                    let (part, depth) = (self.routes[route].part.clone(), self.routes[route].depth());
                    self.links.note_edit(&part, depth);
                    self.note_link(&part, depth + 1, value);
                    self.note(part, Access::Changes);
                    self.edit_blindly(value)?;
                }
                Held::Data | Held::Given => {
                    self.may_edit_any_part |= table == Held::Data && !self.is_rehearsing();
                    self.edit_blindly(value)?;
                }
                // The assignment fails.
                _ => {}
            }
        }
        Ok(())
    }

    fn assign_field(&mut self, key: Held<'a>, value: Held<'a>) -> Walked<()> {
        let fields = self.keys(key).ok_or(Unshown::WholeState)?;
        if let ([field], Held::Sum(route), Some(_)) = (&fields[..], value, key.text())
            && matches!(&self.routes[route].part, Reach::Field(counted) if counted == field)
        {
            self.note(Reach::Field(field.clone()), Access::Counts);
            return Ok(());
        }
        for field in fields.into_iter().map(Reach::Field) {
            self.note_link(&field, 0, value);
            self.note(field, Access::Changes);
        }
        self.pass(value, Passed::ForGood)
    }

    fn edit_blindly(&mut self, value: Held<'a>) -> Walked<()> {
        if !self.has_edited_blindly && !self.is_rehearsing() {
            self.has_edited_blindly = true;
            self.version += 1;
        }
        self.pass(value, Passed::ForGood)
    }

    fn edit_existing(&mut self, table: Table<'a>, key: Held<'a>, value: Held<'a>) -> Walked<()> {
        if table.is_frozen() || self.has_stored_tables {
            self.may_edit_any_part = true;
            self.edit_blindly(Held::Nil)?;
        }
        let (identity, tables) = (table.value().identity(), &mut self.tables);
        let has_escaped = self.escaped.contains(&identity);
        let edits = *self.edited.entry(identity).or_insert_with(|| {
            tables.push(Entries { all: Vec::new(), has_escaped });
            tables.len() - 1
        });
        // A table that holds this one must be checked anew, if the value is more than text or a number.
        if !matches!(value, Held::Nil | Held::Bool(_) | Held::Number(_) | Held::Data) && value.text().is_none() {
            self.copied.clear();
        }
        self.add_entry(edits, key, value)
    }

    fn add_entry(&mut self, table: usize, key: Held<'a>, value: Held<'a>) -> Walked<()> {
        if self.tables[table].has_escaped {
            self.pass(value, Passed::ForGood)?;
        }
        // A sum that has been put away is no count any more: a store may hold the table, or the code may take it out after a wait.
        self.test(value);
        let value = self.settle(value);
        for key in self.members(key) {
            let key = self.settle(key);
            self.spend(1 + self.tables[table].all.len() / 16)?;
            let Some(at) = self.tables[table].all.iter().position(|(other, _)| *other == key) else {
                self.tables[table].all.push((key, value));
                self.version += 1;
                continue;
            };
            let old = self.tables[table].all[at].1;
            let new = self.either(old, value);
            self.tables[table].all[at].1 = new;
            self.version += usize::from(new != old);
        }
        Ok(())
    }

    /// The same value, which can no longer become a count.
    pub fn settle(&self, held: Held<'a>) -> Held<'a> {
        held.route().map_or(held, Held::Stored)
    }

    /// Data has no methods but those of strings, which are all pure. One of them stands for the rest.
    pub fn method(&mut self, of: Held<'a>, name: Val<'a>) -> Walked<Held<'a>> {
        let mut found = Vec::new();
        for member in self.members(of) {
            match member {
                Held::Nil => {}
                Held::Known(value) if value.table().is_some() => self.find(member, Held::Known(name), &mut found)?,
                Held::Made(_) => self.find(member, Held::Known(name), &mut found)?,
                Held::Store(_) => {
                    let methods = crate::plain::store_methods(self.stack);
                    found.extend(methods.and_then(|methods| look_up(self.stack, methods, name)).map(Held::of));
                }
                _ => {
                    let methods = self.stack.known_table(Known::StringMeta).field(self.stack.key(b"__index")).table();
                    found.extend(methods.map(|methods| Held::Known(methods.field(self.stack.key(b"len")))));
                }
            }
        }
        Ok(self.flat_set(found))
    }
}
