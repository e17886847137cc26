//! The tables that a handler has kept across a wait, and whose place another has changed meanwhile.
//!
//! In plain Luau such a table would show the change if it had been edited, and would not if it had been replaced. The stored value does
//! not say which. So the handler may read only what is the same either way, and any other read starts it again or ends it with `conflict`.
//! A loop that is under way goes on through the entries that it found.
//!
//! That holds until the handler first lets others in, and so for its own calls and writes. Rivals often replace a table that a sleeper has
//! kept, and to stop it for that would end paid handlers that are right.
//!
//! Tables have no hook for reads, so Luau shows each instruction while there are any. No read gets another answer for that, and no
//! `pcall` catches the error, so a replay need not know of it.

use crate::context::Context;
use crate::gaps::{Part, lost_update};
use crate::lookup::Lookup;
use crate::luau::{Kind, Read, Ref, Stack, Val};
use crate::meter::Stop;
use crate::paths::{Key, Path, entries, get};
use crate::value::{self, look_alike};
use lanternfall_model::{Error, Map, Packed, Value};

#[derive(Default)]
pub struct Outdated {
    /// By identity.
    tables: Map<usize, (Ref, Path)>,
}

/// What a field or a key holds in the running turn.
pub enum Present<'a> {
    Table(Val<'a>),
    Value(Packed),
}

fn entry<'a>(table: &'a [u8], key: &Key) -> &'a [u8] {
    let found = match (Value::read(table), key) {
        (Value::List(mut elements), Key::Index(index @ 1..)) => elements.nth(index - 1),
        (Value::Map(mut fields), Key::Field(name)) => fields.find(|(key, _)| *key == name.as_bytes()).map(|it| it.1),
        _ => None,
    };
    found.unwrap_or_default()
}

impl Outdated {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    #[inline]
    pub fn clear(&mut self, stack: Stack) {
        if !self.is_empty() {
            std::mem::take(&mut self.tables).into_values().for_each(|(table, _)| stack.release(table));
        }
    }

    /// These tables are the object's again.
    pub fn forget<'a>(&mut self, stack: Stack<'a>, root: Val<'a>) -> Result<(), Stop> {
        if !self.is_empty() {
            for table in value::tables_in(stack, root)? {
                self.tables.remove(&table.identity()).into_iter().for_each(|(kept, _)| stack.release(kept));
            }
        }
        Ok(())
    }

    /// `table` holds `old`, and its place now has `new`. Notes each table in it that differs, and returns the outermost others.
    pub fn compare<'a>(
        &mut self,
        stack: Stack<'a>,
        part: Part,
        table: Val<'a>,
        [old, new]: [&[u8]; 2],
    ) -> Result<Vec<(Path, Val<'a>)>, Stop> {
        let (mut pending, mut same) = (Vec::from_iter(Path::of(part).map(|path| (path, table, old, new))), Vec::new());
        while let Some((path, table, old, new)) = pending.pop() {
            stack.meter().counted_work(100 + (old.len() + new.len()) / 2)?;
            if table.kind() != Kind::Table {
                continue;
            }
            if look_alike(old, new) {
                same.push((path, table));
                continue;
            }
            let [old, new] = [old, new].map(|it| entries(it).unwrap_or_default());
            for (key, inner) in old.into_iter().filter(|(_, inner)| Value::is_table(inner)) {
                let (table, now) = (get(stack, table, &key), new.get(&key).copied().unwrap_or_default());
                pending.push((path.child(key), table, inner, now));
            }
            self.tables.entry(table.identity()).or_insert_with(|| {
                stack.meter().allocated_outside(2 * size_of::<Path>() + size_of_val(&path.keys[..]));
                (stack.keep_value(table), path)
            });
        }
        Ok(same)
    }

    /// Decodes `new` for a handler that has `table` from an earlier turn, which holds `old`. Whatever has not changed stays the very
    /// same table, once it has passed `revive`.
    pub fn renew<'a>(
        &mut self,
        stack: Stack<'a>,
        (part, table): (Part, Val<'a>),
        [old, new]: [&[u8]; 2],
        revive: impl Fn(Val<'a>) -> Result<(), Stop>,
    ) -> Result<Val<'a>, Stop> {
        let same = self.compare(stack, part, table, [old, new])?;
        let decode = || value::decode(stack, &Packed::from_bytes(new));
        let root = if same.iter().any(|(path, _)| path.keys.is_empty()) { table } else { decode()? };
        for (path, table) in same {
            revive(table)?;
            self.forget(stack, table)?;
            if let Some((last, way)) = path.keys.split_last().filter(|_| !table.is_frozen())
                && let Some(parent) = follow(stack, root, way).table()
            {
                parent.set(stack, last.value(stack), table);
            }
        }
        if root.is_frozen() { decode() } else { Ok(root) }
    }
}

fn follow<'a>(stack: Stack<'a>, root: Val<'a>, keys: &[Key]) -> Val<'a> {
    keys.iter().fold(root, |table, key| if table.kind() == Kind::Table { get(stack, table, key) } else { Val::NIL })
}

impl Context<'_> {
    /// When a wait has ended: finds the tables that it has outdated.
    #[cold]
    pub fn review_tables(&mut self, stack: Stack) -> Result<(), Error> {
        let stored = self.run.stores.iter().flat_map(|stores| stores.tables_before(self.run.turn));
        let kept = self.run.state.kept_tables().chain(stored);
        let kept = kept.filter_map(|(part, table, value)| Some((Path::of(part)?, stack.kept(table), value.clone())));
        let lookup = &mut Lookup::default();
        for (path, table, value) in Vec::from_iter(kept) {
            if let Some(now) = self.glance_at(path.part(), lookup).filter(|now| *now != value) {
                self.run.outdated.compare(stack, path.part(), table, [value.bytes(), now.bytes()])?;
            }
        }
        Ok(())
    }

    /// What lies at a path now, with this turn's changes.
    fn present_at(&mut self, stack: Stack, path: &Path) -> Option<Packed> {
        let own = match &path.store {
            Some(store) => self.run.stores.as_ref()?.present(stack, (store, &path.root), self.run.turn),
            None => self.run.state.present(stack, &path.root, self.run.turn),
        };
        match own.or_else(|| self.glance_at(path.part(), &mut Lookup::default()).map(Present::Value))? {
            Present::Table(root) => value::encode(stack, follow(stack, root, &path.keys), 0, None).ok(),
            Present::Value(root) => {
                stack.meter().charge(root.bytes().len() / 16);
                Some(Packed::from_bytes(path.keys.iter().fold(root.bytes(), entry)))
            }
        }
    }

    pub fn check_read<'a>(&mut self, stack: Stack<'a>, table: Val<'a>, read: Read<'a>) -> Result<(), Error> {
        let Some(path) = self.run.outdated.tables.get(&table.identity()).map(|(_, path)| path.clone()) else {
            return Ok(());
        };
        let Some(now) = self.present_at(stack, &path) else { return Ok(()) };
        let shows = |value, bytes| value::encode(stack, value, 0, None).is_ok_and(|it| look_alike(it.bytes(), bytes));
        let is_same = match read {
            // A table that has been taken out keeps its contents, but a list's may only have moved up.
            _ if !Value::is_table(now.bytes()) => path.keys.iter().all(|key| matches!(key, Key::Field(_))),
            Read::Entry(key) => Key::of(key).is_none_or(|key| {
                let (old, new) = (get(stack, table, &key), entry(now.bytes(), &key));
                if old.kind() == Kind::Table { Value::is_table(new) } else { shows(old, new) }
            }),
            Read::Length => {
                stack.push(table);
                let length = stack.length(-1);
                stack.pop(1);
                length
                    == if let Value::List(elements) = now.value() {
                        elements.take_while(|it| !it.is_empty()).count()
                    } else {
                        0
                    }
            }
            Read::Whole => shows(table, now.bytes()),
        };
        if is_same {
            return Ok(());
        }
        self.restart_unless_bound(stack)?;
        Err(self.end_with(stack, lost_update(&path.name())))
    }

    /// For a value that is about to be stored or to leave the handler.
    #[inline(always)]
    pub fn check_contents<'a>(&mut self, stack: Stack<'a>, value: Val<'a>) -> Result<(), Error> {
        if !self.watches_reads() {
            return Ok(());
        }
        value::tables_in(stack, value)?.into_iter().try_for_each(|table| self.check_read(stack, table, Read::Whole))
    }

    #[inline(always)]
    pub fn watches_reads(&self) -> bool {
        !self.run.outdated.is_empty() && self.host.is_some() && self.run.opened_in.is_none()
    }
}
