//! Follows code forwards, knowing of each register either its value or only what sort of value it holds.
//!
//! Every function that returns an `Option` gives None for code that is not plain.

use super::builtins::{Builtin, look_up, store_methods};
use super::{Access, Ahead, Builtins, Reach};
use crate::bytecode::op::{self, Instruction};
use crate::heap::Heap;
use crate::luau::{Closure, Kind, Known, OpenCall, Prototype, Stack, Table, Upvalue, Val};
use crate::run::Run;
use crate::value::marks::Mark;
use lanternfall_model::Name;
use smallvec::SmallVec;

/// How many instructions and values one walk may look at.
const STEPS_MAX: usize = 4_000;
/// A longer text names no part.
const NAME_BYTES_MAX: usize = 1_024;
/// How many values stand for a list of results of unknown length. No builtin tells more arguments apart.
const OPEN_RESULTS: usize = 4;

/// What a register holds.
#[derive(Clone, Copy, PartialEq)]
pub enum Held<'a> {
    /// It cannot run the script's code, nor lead to `self` or a store. It may be a table that a field or a key holds.
    Data,
    /// A table of data that the code ahead has made.
    Made,
    /// Text, a table or a function that exists already.
    Known(Val<'a>),
    /// The store of this name.
    Store(Val<'a>),
    /// The value of this field, which nothing has looked at yet.
    Fetched(Val<'a>),
    /// The same, with something added or taken away in place.
    Sum(Val<'a>),
    /// Different things on different paths, not all of them data.
    Unusable,
}

/// A function that can be followed.
pub trait Body<'a> {
    fn prototype(&self) -> Prototype<'a>;
    fn globals(&self) -> Table<'a>;
    fn upvalue(&self, number: usize) -> Option<Upvalue<'a>>;
}

impl<'a> Body<'a> for Closure<'a> {
    fn prototype(&self) -> Prototype<'a> {
        Closure::prototype(*self)
    }

    fn globals(&self) -> Table<'a> {
        Closure::globals(*self)
    }

    fn upvalue(&self, number: usize) -> Option<Upvalue<'a>> {
        Closure::upvalue(*self, number)
    }
}

/// A field that has only been fetched has no access yet.
pub type Uses = Vec<(Reach, Option<Access>)>;

/// What holds on every path to one instruction.
#[derive(Clone)]
pub struct Path<'a> {
    pub registers: Vec<Held<'a>>,
    /// Where the last call's results end, if it returns any number.
    results_end: usize,
    /// The fields that have been counted. To read one now only shows the count's result.
    pub counted: SmallVec<[Val<'a>; 2]>,
}

impl<'a> Path<'a> {
    pub fn entering(function: Prototype<'a>, values: impl Iterator<Item = Held<'a>>) -> Path<'a> {
        let size = function.registers() + OPEN_RESULTS;
        let registers = values.chain(std::iter::repeat(Held::Data)).take(size).collect();
        Path { registers, results_end: 0, counted: SmallVec::new() }
    }

    /// The values from a register on. Instructions give their number plus one, or 0 for all of the last call's results.
    pub fn list(&self, first: usize, count: usize) -> &[Held<'a>] {
        self.registers
            .get(first..if count == 0 { self.results_end } else { first + count - 1 })
            .unwrap_or(&[Held::Unusable])
    }

    /// All but a call's first result are data.
    pub fn take_results(&mut self, call: Instruction, first: Held<'a>) {
        let at = usize::from(call.a());
        self.registers[at..].fill(Held::Data);
        (self.registers[at], self.results_end) = (first, at + OPEN_RESULTS);
    }
}

pub struct Walk<'a> {
    pub stack: Stack<'a>,
    pub builtins: &'a Builtins,
    pub run: &'a Run,
    pub uses: Uses,
    pub reads_others: bool,
    pub takes_time: bool,
    /// Some path has ended at a sleep.
    pub sleeps: bool,
    /// The tables that exist already, and that it may have changed. `Held::Data` stands for any.
    edited: SmallVec<[Held<'a>; 2]>,
    /// The values of the outer variables that it has assigned to. Whatever held one may now hold other data.
    replaced: Vec<Val<'a>>,
    /// How many helpers it is inside, not counting the calls that were open.
    pub depth: usize,
    pub steps: usize,
    /// The last instruction that it came to.
    pub place: Option<(Prototype<'a>, usize)>,
    /// Only for advice: it stands for any key or id that is not known.
    guess: Option<Name>,
}

impl<'a> Walk<'a> {
    pub fn new(heap: &'a Heap, run: &'a Run) -> Walk<'a> {
        Walk {
            stack: heap.vm.main(),
            builtins: heap.builtins(),
            run,
            uses: Vec::new(),
            reads_others: false,
            takes_time: false,
            sleeps: false,
            edited: SmallVec::new(),
            replaced: Vec::new(),
            depth: 0,
            steps: 0,
            place: None,
            guess: None,
        }
    }

    pub fn guessing(heap: &'a Heap, run: &'a Run, guess: Name) -> Walk<'a> {
        Walk { guess: Some(guess), ..Walk::new(heap, run) }
    }

    /// Of a key or an object.
    pub fn name_of(&self, held: Held<'a>) -> Option<Name> {
        held.name().or_else(|| self.guess.clone())
    }

    /// Follows a thread from the call in which it waits to its end.
    pub fn open_calls(&mut self, thread: Stack<'a>) -> Option<()> {
        let mut result = Held::Data;
        for call in thread.open_calls().skip(1) {
            result = match call {
                OpenCall::Native(function) if self.builtins.get(function)? == Builtin::Pcall => self.data(result)?,
                OpenCall::Native(_) => return None,
                OpenCall::Luau { closure, resumes_at, registers } => {
                    let call = closure.prototype().code()[resumes_at - 1];
                    (call.op() == op::CALL).then_some(())?;
                    self.spend(registers.len())?;
                    let mut path = Path::entering(closure.prototype(), registers.iter().map(|value| self.live(*value)));
                    path.take_results(call, result);
                    self.follow(&closure, resumes_at, path)?
                }
            };
        }
        self.data(result).map(drop)
    }

    pub fn found(&mut self) -> Option<Ahead> {
        if self.sleeps {
            let has_used_nothing =
                self.run.state.is_untouched() && self.run.stores.is_none() && !self.run.has_destroyed;
            return (has_used_nothing && self.uses.is_empty()).then_some(Ahead::ReadsOrSleep);
        }
        if self.reads_others {
            return self.uses.is_empty().then_some(Ahead::ReadsOfOthers);
        }
        if self.takes_time && !self.uses.is_empty() {
            self.note(Reach::Clock, Access::Reads);
        }
        Some(Ahead::Uses(self.uses.drain(..).map(|(part, access)| (part, access.unwrap_or(Access::Reads))).collect()))
    }

    pub fn spend(&mut self, steps: usize) -> Option<()> {
        self.steps += steps;
        (self.steps <= STEPS_MAX).then_some(())
    }

    fn access_to(&mut self, part: Reach) -> &mut Option<Access> {
        self.steps += self.uses.len() / 4;
        let at = self.uses.iter().position(|(used, _)| *used == part).unwrap_or_else(|| {
            self.uses.push((part, None));
            self.uses.len() - 1
        });
        &mut self.uses[at].1
    }

    /// A part that is used in two ways clashes with every other use, as a change does.
    pub fn note(&mut self, part: Reach, access: Access) {
        let known = self.access_to(part);
        *known = Some(if known.is_none_or(|known| known == access) { access } else { Access::Changes });
    }

    /// Returns the first result. Jumps go only forwards, so the earliest path has met all others that lead there.
    /// A path ends at a sleep, but some path must return.
    pub fn follow(&mut self, closure: &dyn Body<'a>, start: usize, path: Path<'a>) -> Option<Held<'a>> {
        let (mut paths, mut result) = (vec![(start, path)], None);
        while let Some(earliest) = (0..paths.len()).min_by_key(|at| paths[*at].0) {
            self.spend(paths.len())?;
            let (position, mut path) = paths.swap_remove(earliest);
            if let Some((_, other)) = paths.iter_mut().find(|(other, _)| *other == position) {
                self.merge(other, &path)?;
                continue;
            }
            let instruction = closure.prototype().code()[position];
            self.place = Some((closure.prototype(), position));
            if instruction.op() == op::RETURN {
                let first = self.first_result(&path, instruction)?;
                result = Some(result.map_or(first, |earlier| self.either(earlier, first)));
                continue;
            }
            if self.is_sleep(&path, instruction) {
                self.operands(&path, path.list(usize::from(instruction.a()) + 1, instruction.b().into()))?;
                self.sleeps = true;
                continue;
            }
            self.step(closure, position, &mut path)?;
            let next = position + instruction.words();
            match instruction.target(position) {
                None => paths.push((next, path)),
                Some(target) if target <= position => return None,
                Some(target) if instruction.always_jumps() => paths.push((target, path)),
                Some(target) => paths.extend([(target, path.clone()), (next, path)]),
            }
        }
        result
    }

    /// One with options could say `hold = true`.
    fn is_sleep(&self, path: &Path<'a>, instruction: Instruction) -> bool {
        let at = usize::from(instruction.a());
        instruction.op() == op::CALL
            && path.list(at + 1, instruction.b().into()).len() == 1
            && matches!(path.registers[at], Held::Known(it) if self.builtins.get(it) == Some(Builtin::Sleep))
    }

    fn first_result(&mut self, path: &Path<'a>, instruction: Instruction) -> Option<Held<'a>> {
        let results = path.list(instruction.a().into(), instruction.b().into());
        let Some((first, rest)) = results.split_first() else { return Some(Held::Data) };
        self.operands(path, rest)?;
        self.look_at(path, *first)
    }

    fn merge(&mut self, own: &mut Path<'a>, other: &Path<'a>) -> Option<()> {
        for at in 0..own.registers.len() {
            if own.registers[at] != other.registers[at] {
                let both = (self.look_at(own, own.registers[at])?, self.look_at(other, other.registers[at])?);
                own.registers[at] = self.either(both.0, both.1);
            }
        }
        own.counted.retain(|field| other.counted.contains(field));
        self.spend(own.registers.len() / 4)
    }

    fn either(&mut self, one: Held<'a>, other: Held<'a>) -> Held<'a> {
        if one == other { one } else { self.data(one).and_then(|_| self.data(other)).unwrap_or(Held::Unusable) }
    }

    pub fn step(&mut self, closure: &dyn Body<'a>, position: usize, path: &mut Path<'a>) -> Option<()> {
        let (function, code) = (closure.prototype(), closure.prototype().code());
        let (instruction, operand) = (code[position], code.get(position + 1).map_or(0, |word| word.0));
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let (at, constant) = (&path.registers, |number: u32| function.constant(number).map(Held::of));
        let result = match instruction.op() {
            op::LOADNIL | op::LOADB | op::LOADN => Held::Data,
            op::LOADK => constant(instruction.d() as u32)?,
            op::MOVE => at[b],
            op::NEWTABLE | op::DUPTABLE => Held::Made,
            // The function that calls a helper may have assigned to a variable of the helper's.
            op::GETUPVAL => self.live(closure.upvalue(b).filter(|it| !it.is_variable || self.depth == 0)?.value),
            op::SETUPVAL if self.depth == 0 => {
                self.replaced.push(closure.upvalue(b)?.value);
                return self.operands(path, &[at[a]]).map(drop);
            }
            op::GETGLOBAL => Held::of(look_up(self.stack, closure.globals(), function.constant(operand)?)?),
            op::GETIMPORT => op::import_path(operand)
                .try_fold(closure.globals().value(), |table, name| {
                    look_up(self.stack, table.table()?, function.constant(name)?)
                })
                .map(Held::of)?,
            op::GETTABLEKS => self.index(path, at[b], constant(operand)?)?,
            op::GETTABLE => self.index(path, at[b], at[c])?,
            op::GETTABLEN => self.operands(path, &[at[b]])?,
            op::SETTABLEKS => return self.assign(path, b, constant(operand)?, a),
            op::SETTABLE => return self.assign(path, b, at[c], a),
            op::SETTABLEN => return self.assign(path, b, Held::Data, a),
            op::SETLIST => return self.operands(path, path.list(b, c)).map(drop),
            // Only `+=` and `-=` leave the sum where the field's value was.
            op::ADD | op::SUB | op::ADDK | op::SUBK if let (true, Held::Fetched(field)) = (a == b, at[b]) => {
                self.operands(path, if instruction.op() < op::ADDK { &at[c..=c] } else { &[] })?;
                Held::Sum(field)
            }
            op::ADD..op::ADDK | op::AND | op::OR | op::IDIV => self.operands(path, &[at[b], at[c]])?,
            op::ADDK..=op::POWK | op::ANDK | op::ORK | op::IDIVK => self.operands(path, &[at[b]])?,
            op::NOT | op::MINUS | op::LENGTH => self.operands(path, &[at[b]])?,
            op::SUBRK | op::DIVRK => self.operands(path, &[at[c]])?,
            op::CONCAT => self.concatenate(path, &at[b..=c])?,
            op::JUMPIF | op::JUMPIFNOT | op::JUMPXEQKNIL..=op::JUMPXEQKS => return self.look_at(path, at[a]).map(drop),
            op::JUMPIFEQ..=op::JUMPIFNOTLT => {
                return self.operands(path, &[at[a], at[operand as usize & 0xff]]).map(drop);
            }
            op::NOP | op::JUMP | op::JUMPBACK | op::JUMPX | op::CLOSEUPVALS => return Some(()),
            // The ordinary call that follows a fast one does the same.
            _ if instruction.fallback_call(position).is_some() => return Some(()),
            op::NAMECALL => {
                let method = self.method(path, at[b], function.constant(operand)?)?;
                path.registers[a + 1] = path.registers[b];
                method
            }
            op::CALL => {
                let first = self.call(path, at[a], path.list(a + 1, b))?;
                path.take_results(instruction, first);
                first
            }
            _ => return None,
        };
        path.registers[a] = result;
        Some(())
    }

    /// A value that was in a register or an upvalue when the handler began to wait.
    fn live(&mut self, value: Val<'a>) -> Held<'a> {
        self.steps += self.replaced.len() / 4;
        if self.replaced.contains(&value) { self.either(Held::of(value), Held::Data) } else { Held::of(value) }
    }

    /// Any use of a field's value but a count reads the field.
    pub fn look_at(&mut self, path: &Path<'a>, held: Held<'a>) -> Option<Held<'a>> {
        let (Held::Fetched(field) | Held::Sum(field)) = held else { return Some(held) };
        if !path.counted.contains(&field) {
            self.note(Reach::Field(Held::Known(field).name()?), Access::Reads);
        }
        Some(Held::Data)
    }

    /// For an operation that takes and gives only data.
    pub fn operands(&mut self, path: &Path<'a>, operands: &[Held<'a>]) -> Option<Held<'a>> {
        for held in operands {
            let held = self.look_at(path, *held)?;
            self.data(held)?;
        }
        Some(Held::Data)
    }

    pub fn data(&mut self, held: Held<'a>) -> Option<Held<'a>> {
        let mut unchecked: SmallVec<[Val; 8]> = match held {
            Held::Data | Held::Made => return Some(Held::Data),
            Held::Known(value) => [value].into_iter().collect(),
            _ => return None,
        };
        while let Some(value) = unchecked.pop() {
            let Some(table) = value.table() else {
                // What has no identity is nil, a boolean, a number or a vector.
                (value.identity() == 0 || value.kind() == Kind::Text).then_some(())?;
                continue;
            };
            self.spend(table.places())?;
            let is_error = table.metatable().is_some_and(|it| self.stack.is_known(it, Known::ErrorMeta));
            (is_error || !matches!(Mark::of(self.stack, table), Mark::Foreign)).then_some(())?;
            unchecked.extend((0..).map_while(|at| table.element(at)));
            unchecked.extend(table.fields().flat_map(|(key, value)| [key, value]));
        }
        Some(Held::Data)
    }

    fn is(&self, held: Held<'a>, known: Known) -> bool {
        held == Held::Known(self.stack.known(known))
    }

    fn index(&mut self, path: &Path<'a>, of: Held<'a>, key: Held<'a>) -> Option<Held<'a>> {
        let (Held::Known(table), Some(name)) = (of, key.text()) else { return self.operands(path, &[of, key]) };
        let table = if self.is(of, Known::StateProxy) {
            self.access_to(Reach::Field(key.name()?));
            return Some(Held::Fetched(name));
        } else if !self.is(of, Known::SelfProxy) && !self.is(of, Known::PlainSelf) {
            table.table()
        } else if self.is(key, Known::State) {
            return Some(Held::Known(self.stack.known(Known::StateProxy)));
        } else if self.is(key, Known::Id) {
            return Some(Held::Known(self.stack.new_text(self.run.object.as_bytes())));
        } else if self.is(key, Known::Version) {
            return None;
        } else if (self.is(key, Known::Creator) || lanternfall_model::things::is_thing(&self.run.object))
            && look_up(self.stack, self.stack.kept(&self.run.handlers).table()?, name)?.is_nil()
        {
            return Some(Held::Data);
        } else {
            self.stack.kept(&self.run.handlers).table()
        };
        match table.filter(|table| {
            !self.may_have_edited(table.value()) || (table.is_frozen() && !self.may_thaw(table.value()))
        }) {
            Some(table) => look_up(self.stack, table, name).map(Held::of),
            None => self.data(of),
        }
    }

    pub fn may_have_edited(&self, table: Val<'a>) -> bool {
        self.edited.iter().any(|edited| !matches!(edited, Held::Known(other) if *other != table))
    }

    /// Only data can come from a field.
    fn may_thaw(&mut self, table: Val<'a>) -> bool {
        self.run.state.kept_tables().next().is_some() && self.data(Held::Known(table)).is_some()
    }

    /// Data has no methods but those of strings, which are all pure. One of them stands for the rest.
    fn method(&mut self, path: &Path<'a>, of: Held<'a>, name: Val<'a>) -> Option<Held<'a>> {
        let methods = match of {
            Held::Known(value) if value.table().is_some() => return self.index(path, of, Held::Known(name)),
            Held::Store(_) => return look_up(self.stack, store_methods(self.stack)?, name).map(Held::of),
            _ => self.stack.known_table(Known::StringMeta).field(self.stack.key(b"__index")).table()?,
        };
        Some(Held::Known(methods.field(self.stack.key(b"len"))))
    }

    fn assign(&mut self, path: &mut Path<'a>, table: usize, key: Held<'a>, value: usize) -> Option<()> {
        let (table, held) = (path.registers[table], path.registers[value]);
        if !self.is(table, Known::StateProxy) {
            self.operands(path, &[key, held])?;
            return self.edit(path, table);
        }
        if held == Held::Sum(key.text()?) {
            self.note(Reach::Field(key.name()?), Access::Counts);
            path.counted.extend(key.text());
            path.registers[value] = Held::Data;
        } else {
            self.operands(path, &[held])?;
            self.note(Reach::Field(key.name()?), Access::Changes);
        }
        Some(())
    }

    /// A table that the code has not made may belong to any field or key that it has read. Tables from fields stay frozen
    /// until those are fetched again, but those from stores do not.
    pub fn edit(&mut self, path: &Path<'a>, table: Held<'a>) -> Option<()> {
        if table == Held::Made {
            return Some(());
        }
        self.operands(path, &[table])?;
        self.edited.push(table);
        let may_be_kept = self.run.state.kept_tables().next().is_some();
        for (_, access) in
            self.uses.iter_mut().filter(|(_, access)| access.map_or(may_be_kept, |it| it == Access::Reads))
        {
            *access = Some(Access::Changes);
        }
        for (store, key) in self.run.stores.iter().flat_map(|stores| stores.keys_with_tables()) {
            self.spend(1)?;
            self.note(Reach::Key(store.clone(), key.clone()), Access::Changes);
        }
        self.spend((self.uses.len() + self.edited.len()) / 4)
    }

    fn concatenate(&mut self, path: &Path<'a>, pieces: &[Held<'a>]) -> Option<Held<'a>> {
        self.spend(pieces.len())?;
        let texts: Option<Vec<&[u8]>> = pieces.iter().map(|piece| piece.text()?.text()).collect();
        match texts.filter(|texts| texts.iter().map(|text| text.len()).sum::<usize>() <= NAME_BYTES_MAX) {
            Some(texts) => Some(Held::Known(self.stack.new_text(&texts.concat()))),
            None => self.operands(path, pieces),
        }
    }
}

impl<'a> Held<'a> {
    pub fn of(value: Val<'a>) -> Held<'a> {
        if value.identity() == 0 { Held::Data } else { Held::Known(value) }
    }

    pub fn text(self) -> Option<Val<'a>> {
        match self {
            Held::Known(value) if value.kind() == Kind::Text => Some(value),
            _ => None,
        }
    }

    pub fn name(self) -> Option<Name> {
        self.text().filter(|text| text.text().is_some_and(|bytes| bytes.len() <= NAME_BYTES_MAX))?.utf8().map(Name::new)
    }
}
