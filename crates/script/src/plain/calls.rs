//! The calls that plain code may make, and the parts that each uses.

use super::builtins::Builtin;
use super::walk::{Held, Path, Walk};
use super::{Access, Reach};
use crate::luau::{Closure, Known};
use lanternfall_model::Name;
use smallvec::SmallVec;

/// How deep helpers may call each other.
const DEPTH_MAX: usize = 8;

impl<'a> Walk<'a> {
    /// Returns the first result.
    pub fn call(&mut self, path: &Path<'a>, function: Held<'a>, arguments: &[Held<'a>]) -> Option<Held<'a>> {
        let Held::Known(function) = function else { return None };
        self.spend(arguments.len())?;
        let arguments: SmallVec<[Held; 4]> =
            arguments.iter().map(|held| self.look_at(path, *held)).collect::<Option<_>>()?;
        if let Some(helper) = function.closure() {
            return self.call_helper(path, helper, &arguments);
        }
        match (self.builtins.get(function)?, &arguments[..]) {
            (Builtin::Pcall, [function, rest @ ..]) => self.call(path, *function, rest).and_then(|it| self.data(it)),
            (Builtin::Open, [name, ..]) => name.text().map(Held::Store),
            (method @ (Builtin::Get | Builtin::Set | Builtin::List), [store, rest @ ..]) => {
                let (store, key) = (self.name_of_store(*store)?, rest.first().and_then(|key| self.name_of(*key)));
                let part = match key.filter(|_| method != Builtin::List) {
                    Some(key) => Reach::Key(store, key),
                    None => Reach::Store(store),
                };
                self.note(part, if method == Builtin::Set { Access::Changes } else { Access::Reads });
                self.operands(path, rest)
            }
            (builtin, arguments) => {
                self.call_with_data(path, builtin, arguments)?;
                self.operands(path, arguments)
            }
        }
    }

    fn call_helper(&mut self, path: &Path<'a>, helper: Closure<'a>, arguments: &[Held<'a>]) -> Option<Held<'a>> {
        (self.depth < DEPTH_MAX).then_some(())?;
        self.spend(helper.prototype().registers() / 4)?;
        let mut inside =
            Path::entering(helper.prototype(), arguments.iter().copied().take(helper.prototype().parameters()));
        inside.counted = path.counted.clone();
        self.depth += 1;
        let result = self.follow(&helper, 0, inside)?;
        self.depth -= 1;
        Some(result)
    }

    fn call_with_data(&mut self, path: &Path<'a>, builtin: Builtin, arguments: &[Held<'a>]) -> Option<()> {
        // Options may give a timer an id, which is not followed.
        let timer = |name: Option<Name>| name.map_or(Reach::Timers, Reach::Timer);
        match (builtin, arguments) {
            (Builtin::Pure, _) => {}
            (Builtin::Now, _) => self.takes_time = true,
            (Builtin::Edit | Builtin::Sort, [table, ..]) => self.edit(path, *table)?,
            // A reply is a timer.
            (Builtin::Send, [_, _, _, _, ..]) => {
                self.note(Reach::Sends, Access::Counts);
                self.note(Reach::Timers, Access::Changes)
            }
            (Builtin::Listen, _) => self.note(Reach::Watches, Access::Changes),
            (Builtin::Send, _) => self.note(Reach::Sends, Access::Counts),
            (Builtin::Emit, _) => self.note(Reach::Emits, Access::Counts),
            (Builtin::Spawn, _) => self.note(Reach::Spawns, Access::Counts),
            (Builtin::SetTimer, [_, name] | [_, name, _]) | (Builtin::Cancel, [name]) => {
                self.note(timer(name.name()), Access::Changes)
            }
            (Builtin::SetTimer | Builtin::Cancel, _) => self.note(Reach::Timers, Access::Changes),
            (Builtin::Watch, [id, ..]) => self.note(id.name().map_or(Reach::Watches, Reach::Watch), Access::Changes),
            (Builtin::Read | Builtin::Count, [id, ..]) => self.read(*id)?,
            (Builtin::ReadAll, [Held::Known(ids), ..]) if !self.may_have_edited(*ids) => {
                let ids = ids.table().filter(|ids| ids.fields().next().is_none())?;
                self.spend(ids.places())?;
                self.reads_others = true;
                for id in (0..).map_while(|at| ids.element(at)).filter(|id| !id.is_nil()) {
                    self.read(Held::of(id))?;
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// A read of the handler's own object would use all of it, so the id must be known.
    fn read(&mut self, id: Held<'a>) -> Option<()> {
        self.reads_others = true;
        (self.name_of(id)? != self.run.object).then_some(())
    }

    fn name_of_store(&self, store: Held<'a>) -> Option<Name> {
        let name = match store {
            Held::Store(name) => name,
            Held::Known(store) => {
                let is_store = self.stack.is_known(store.table()?.metatable()?, Known::StoreMeta);
                store.table().filter(|_| is_store)?.field(self.stack.known(Known::Name))
            }
            _ => return None,
        };
        Held::Known(name).name()
    }
}
