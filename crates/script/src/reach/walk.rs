//! Follows code along every path, knowing of each register what `values` can say.
//!
//! The path that is earliest in the code goes first, so paths that part meet again before they go on. A loop over a list or
//! a range that is known is taken round by round, so the reach loses each entry that the handler has passed. Any other
//! loop goes round until a round adds nothing.

use super::advice::Trail;
use super::links::Links;
use super::tables::{Entries, Passed};
use super::values::{Held, NAME_BYTES_MAX, Route};
use super::{Helpers, OBJECTS_MAX, Reachable, Unshown, Walked};
use crate::bytecode::flow::{end_of_count, fields_set_at_once};
use crate::bytecode::op::{self, Instruction};
use crate::heap::Heap;
use crate::luau::{Closure, Kind, OpenCall, Prototype, Stack, Table, Val};
use crate::plain::{Access, Builtin, Builtins, Reach, look_up};
use crate::run::Run;
use lanternfall_model::{Map, Name, Packed, Set};
use std::collections::BTreeMap;

/// How many instructions and values one walk may look at.
const STEPS_MAX: usize = 40_000;
/// How many values stand for a list of results. No builtin tells more arguments apart.
pub const RESULTS: usize = 5;
/// The operand of a `CAPTURE` that shares a variable, which some code assigns to.
const CAPTURE_VARIABLE: u8 = 1;

pub type Results<'a> = [Held<'a>; RESULTS];

/// A function that can be followed.
#[derive(Clone)]
pub struct Function<'a> {
    pub prototype: Prototype<'a>,
    pub globals: Table<'a>,
    pub upvalues: Upvalues<'a>,
}

#[derive(Clone)]
pub enum Upvalues<'a> {
    Of(Closure<'a>),
    /// None stands for a shared variable.
    Captured(Vec<Option<Held<'a>>>),
}

impl<'a> Function<'a> {
    pub fn of(closure: Closure<'a>) -> Function<'a> {
        Function { prototype: closure.prototype(), globals: closure.globals(), upvalues: Upvalues::Of(closure) }
    }
}

/// What holds on every path to one instruction.
#[derive(Clone)]
pub struct Path<'a> {
    registers: Vec<Held<'a>>,
    /// Where the last call's results end, if it returns any number.
    results_end: usize,
    /// The registers that closures share. Any call may assign to those.
    shared: Vec<u8>,
    trail: Option<Box<Trail>>,
}

impl<'a> Path<'a> {
    pub fn entering(function: Prototype<'a>, values: impl Iterator<Item = Held<'a>>) -> Path<'a> {
        let registers = values.chain(std::iter::repeat(Held::Nil)).take(function.registers() + RESULTS).collect();
        Path { registers, results_end: 0, shared: Vec::new(), trail: None }
    }

    /// The values from a register on. Instructions give their number plus one, or 0 for all of the last call's results.
    fn list(&self, first: usize, count: usize) -> Walked<&[Held<'a>]> {
        self.registers.get(first..if count == 0 { self.results_end } else { first + count - 1 }).ok_or(Unshown::Code)
    }

    /// In advice, for an instruction of a first turn that cannot be followed.
    fn pass_over(&mut self, instruction: Instruction) -> Onward {
        let at = usize::from(instruction.a());
        match instruction.op() {
            op::CALL | op::GETVARARGS => self.take_results(at, [Held::Given; RESULTS]),
            op::FORGLOOP => self.registers[at + 2..].fill(Held::Given),
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN | op::SETLIST | op::SETUPVAL | op::SETGLOBAL => {}
            op::JUMPIFEQ..=op::JUMPIFNOTLT => {}
            _ => self.registers.get_mut(at).into_iter().for_each(|held| *held = Held::Given),
        }
        Onward::Either
    }

    fn take_results(&mut self, at: usize, results: Results<'a>) {
        self.registers[at..].fill(Held::Data);
        self.registers[at..at + RESULTS].copy_from_slice(&results);
        self.results_end = at + RESULTS;
    }
}

/// Where a path goes from an instruction.
enum Onward {
    Next,
    Jumps,
    Either,
    /// Round a loop whose count is known.
    NextRound,
    /// It has come to a sleep.
    Nowhere,
}

pub struct Walk<'a> {
    pub heap: &'a Heap,
    pub stack: Stack<'a>,
    pub builtins: &'a Builtins,
    pub run: &'a Run,
    pub state: &'a Packed,
    pub found: Reachable,
    /// A field that has only been fetched has no access yet.
    uses: BTreeMap<Reach, Option<Access>>,
    pub sets: Vec<Vec<Held<'a>>>,
    pub routes: Vec<Route<'a>>,
    pub tables: Vec<Entries<'a>>,
    pub functions: Vec<Function<'a>>,
    /// The place in `tables` or `functions` of what each site makes.
    pub sites: Map<u64, usize>,
    /// By the identity of a table that exists already: the place in `tables` of what the code ahead puts in it.
    pub edited: Map<usize, usize>,
    /// The identities of the tables that have been passed in each way.
    pub escaped: Set<usize>,
    pub copied: Set<usize>,
    /// It has edited a table without knowing which.
    pub has_edited_blindly: bool,
    /// Such a table may belong to any field or key that it reads.
    pub may_edit_any_part: bool,
    pub links: Links,
    /// Whether the handler has tables from stores, and from fields of earlier turns.
    pub has_stored_tables: bool,
    pub has_kept_tables: bool,
    /// It rises whenever a table or a closure may hold more than before.
    pub version: usize,
    /// A hash of the calls and the rounds that have led to the present function.
    context: u64,
    /// How many helpers it is inside, not counting the calls that were open.
    pub depth: usize,
    pub is_in_branch: bool,
    /// How often it has come to a call that may wait.
    pub waits: usize,
    pub steps: usize,
    /// With these, it does not follow a helper that only computes. It notes whether it has passed one so, and whether it has met
    /// a key or an id that it did not know.
    pub helpers: Option<&'a Helpers>,
    pub has_passed_helper: bool,
    pub has_lacked_name: bool,
    /// The last instruction that it came to.
    pub place: Option<(Prototype<'a>, usize)>,
    /// Only for advice: that of the present path.
    pub trail: Option<Box<Trail>>,
    pub advice: super::advice::Findings,
}

impl<'a> Walk<'a> {
    pub fn new(heap: &'a Heap, run: &'a Run, state: &'a Packed) -> Walk<'a> {
        Walk {
            heap,
            stack: heap.vm.main(),
            builtins: heap.builtins(),
            run,
            state,
            found: Reachable::default(),
            uses: BTreeMap::new(),
            sets: Vec::new(),
            routes: Vec::new(),
            tables: Vec::new(),
            functions: Vec::new(),
            sites: Map::default(),
            edited: Map::default(),
            escaped: Set::default(),
            copied: Set::default(),
            has_edited_blindly: false,
            may_edit_any_part: false,
            links: Links::default(),
            has_stored_tables: run.stores.as_ref().is_some_and(|stores| stores.keys_with_tables().next().is_some()),
            has_kept_tables: run.state.kept_tables().next().is_some(),
            version: 0,
            context: 0,
            depth: 0,
            is_in_branch: false,
            waits: 0,
            steps: 0,
            helpers: None,
            has_passed_helper: false,
            has_lacked_name: false,
            place: None,
            trail: None,
            advice: Default::default(),
        }
    }

    pub fn spend(&mut self, steps: usize) -> Walked<()> {
        self.steps += steps;
        if self.steps <= STEPS_MAX { Ok(()) } else { Err(Unshown::TooLarge) }
    }

    /// For work that cannot fail. It is left undone unless this says yes, and the walk then fails at its next `spend`.
    pub fn can_afford(&mut self, steps: usize) -> bool {
        self.spend(steps).is_ok()
    }

    /// Whether the code so far has only looked at values, and edited tables of its own making.
    pub fn has_used_nothing(&self) -> bool {
        (self.uses.is_empty() && self.waits == 0 && self.found == Reachable::default())
            && (self.edited.is_empty() && !self.has_edited_blindly && !self.may_edit_any_part)
    }

    pub fn touch(&mut self, part: Reach) {
        if !self.is_rehearsing() {
            self.uses.entry(part).or_default();
        }
    }

    /// A part that is used in two ways clashes with every other use, as a change does.
    pub fn note(&mut self, part: Reach, access: Access) {
        self.steps += 1;
        self.advise_on_use(&part, access);
        if !self.is_rehearsing() {
            let known = self.uses.entry(part).or_default();
            *known = Some(if known.is_none_or(|known| known == access) { access } else { Access::Changes });
        }
    }

    /// Follows each branch from the call in which it waits to its end.
    pub fn open_branches(&mut self) -> Walked<()> {
        // A handler that has replaced its state shows its own proxy only while it runs.
        if self.run.state.replacement.is_some() {
            return Err(Unshown::WholeState);
        }
        if self.run.insists_on_holding {
            return Err(Unshown::Holds);
        }
        let threads = self.run.open_threads(self.heap).ok_or(Unshown::Code)?;
        let (first, branches) = threads.split_first().ok_or(Unshown::Code)?;
        for list in self.run.lists_of_results() {
            let results = self.stack.kept(list).table().ok_or(Unshown::Code)?;
            self.spend(results.places() / 4)?;
            // The walk takes results for data. It follows no call of data, so functions need no check.
            let tables = results.elements().filter(|result| result.kind() == Kind::Table);
            tables.map(Held::Known).try_for_each(|table| self.pass(table, Passed::ForGood))?;
        }
        self.side_by_side(|walk| {
            branches.iter().enumerate().rev().try_for_each(|(number, thread)| walk.open_calls(*thread, number + 1))
        })?;
        self.open_calls(*first, 0)
    }

    /// Branches take turns, so each is walked again until none has added to a table.
    pub fn side_by_side(&mut self, mut branches: impl FnMut(&mut Walk<'a>) -> Walked<()>) -> Walked<()> {
        let was_in_branch = std::mem::replace(&mut self.is_in_branch, true);
        loop {
            let before = self.version;
            branches(self)?;
            if self.version == before {
                self.is_in_branch = was_in_branch;
                return Ok(());
            }
        }
    }

    fn open_calls(&mut self, thread: Stack<'a>, number: usize) -> Walked<()> {
        let mut results = [Held::Data; RESULTS];
        for (level, call) in thread.open_calls().enumerate().skip(1) {
            self.context = mix(number as u64, level as u64);
            match call {
                OpenCall::Native(function) if self.builtins.get(function) == Some(Builtin::Pcall) => {
                    results = self.protected(Some(results))?
                }
                OpenCall::Native(_) => return Err(Unshown::Code),
                OpenCall::Luau { closure, resumes_at, registers } => {
                    let (function, prototype) = (Function::of(closure), closure.prototype());
                    let call = prototype.code()[resumes_at - 1];
                    if call.op() != op::CALL {
                        return Err(Unshown::Code);
                    }
                    self.spend(registers.len() / 4 + prototype.code().len() / 16)?;
                    let mut path = Path::entering(prototype, registers.iter().copied().map(Held::of));
                    let shared = prototype.instructions().map(|(_, it)| it).filter(|it| shares_variable(*it));
                    path.shared = shared.map(Instruction::b).collect();
                    self.after_call(&mut path, call, results)?;
                    results = self.follow(&function, resumes_at, path)?.unwrap_or([Held::Data; RESULTS]);
                }
            }
        }
        self.pass(results[0], if self.is_in_branch { Passed::ForGood } else { Passed::ByCopy })
    }

    pub fn found(&mut self) -> Walked<Reachable> {
        self.spend(0)?;
        let may_edit_any_part = self.may_edit_any_part || self.links.may_edit_other_part();
        if may_edit_any_part {
            let is_table = |part: &Reach| matches!(part, Reach::Field(_) | Reach::Key(..) | Reach::Store(_));
            let read = self.uses.iter_mut().filter(|(part, access)| is_table(part) && **access != Some(Access::Counts));
            read.for_each(|(_, access)| *access = Some(Access::Changes));
        }
        // An earlier turn may have put a row inside a field.
        if may_edit_any_part || (self.has_kept_tables && self.links.has_edited_field()) {
            for (store, key) in self.run.stores.iter().flat_map(|stores| stores.keys_with_tables()) {
                self.note(Reach::Key(store.clone(), key.clone()), Access::Changes);
            }
        }
        // The walk ends at a sleep, and the code behind that may look at a sum from before it.
        if self.found.may_sleep {
            let counted = self.uses.iter_mut().filter(|(_, access)| **access == Some(Access::Counts));
            counted.for_each(|(_, access)| *access = Some(Access::Changes));
        }
        let changed = self.uses.iter().filter_map(|(part, access)| match (part, access) {
            (Reach::Key(store, _), Some(Access::Changes)) => Some(store),
            _ => None,
        });
        let is_listed = |store: &&Name| self.run.stores.as_ref().is_some_and(|stores| stores.has_listed(store));
        for store in Vec::from_iter(changed.filter(is_listed).cloned()) {
            self.note(Reach::Store(store), Access::Reads);
        }
        let mut found = std::mem::take(&mut self.found);
        if found.routes.iter().any(|it| self.uses.get(&Reach::Field(it.clone())) > Some(&Some(Access::Reads))) {
            return Err(Unshown::ChangedRoute);
        }
        let uses = std::mem::take(&mut self.uses).into_iter();
        found.uses = uses.map(|(part, access)| (part, access.unwrap_or(Access::Reads))).collect();
        found.callees.sort_unstable();
        found.callees.dedup();
        let others = found.uses.iter().filter(|(part, _)| matches!(part, Reach::Other(_))).count();
        if others.max(found.callees.len()) > OBJECTS_MAX { Err(Unshown::TooLarge) } else { Ok(found) }
    }

    /// Gives no results if every path ends at a sleep, or never ends.
    pub fn follow(&mut self, function: &Function<'a>, start: usize, mut path: Path<'a>) -> Walked<Option<Results<'a>>> {
        let (code, context) = (function.prototype.code(), self.context);
        path.trail = self.trail.clone();
        let (mut paths, mut returned) = (vec![(start, path)], None::<(Results, Option<Box<Trail>>)>);
        // Where each loop begins: what has come there so far, and the version of the tables by then.
        let mut heads: Vec<(usize, Path, usize)> = Vec::new();
        while let Some(earliest) = (0..paths.len()).min_by_key(|at| paths[*at].0) {
            self.spend(paths.len())?;
            let (position, mut path) = paths.swap_remove(earliest);
            if let Some((_, other)) = paths.iter_mut().find(|(other, _)| *other == position) {
                self.merge(other, &path);
                continue;
            }
            let instruction = code[position];
            (self.place, self.context) = (Some((function.prototype, position)), context);
            if instruction.op() == op::RETURN {
                let results = self.returned(&path, instruction)?;
                returned = Some(match returned {
                    Some((earlier, mut trail)) => {
                        Trail::merge(&mut trail, &path.trail);
                        (std::array::from_fn(|at| self.either(earlier[at], results[at])), trail)
                    }
                    None => (results, path.trail),
                });
                continue;
            }
            std::mem::swap(&mut self.trail, &mut path.trail);
            let onward = match self.step(function, position, &mut path) {
                Err(unshown) if unshown != Unshown::TooLarge && self.is_rehearsing() => path.pass_over(instruction),
                onward => onward?,
            };
            std::mem::swap(&mut self.trail, &mut path.trail);
            let (next, target) = (position + instruction.words(), instruction.target(position));
            let target = match (onward, target) {
                (Onward::Nowhere, _) => continue,
                (Onward::Next, _) | (_, None) => {
                    paths.push((next, path));
                    continue;
                }
                (Onward::NextRound, Some(target)) => {
                    heads.retain(|(head, ..)| *head < target);
                    paths.push((target, path));
                    continue;
                }
                (Onward::Either, Some(target)) => {
                    paths.push((next, path.clone()));
                    target
                }
                (Onward::Jumps, Some(target)) => target,
            };
            if target > position {
                paths.push((target, path));
            } else if let Some((_, earlier, version)) = heads.iter_mut().find(|(head, ..)| *head == target) {
                if self.merge(earlier, &path) | (std::mem::replace(version, self.version) != self.version) {
                    paths.push((target, earlier.clone()));
                }
            } else {
                heads.push((target, path.clone(), self.version));
                paths.push((target, path));
            }
        }
        self.spend(0)?;
        Ok(returned.map(|(results, trail)| {
            self.trail = trail;
            results
        }))
    }

    fn returned(&mut self, path: &Path<'a>, instruction: Instruction) -> Walked<Results<'a>> {
        let values = path.list(instruction.a().into(), instruction.b().into())?;
        values.iter().skip(RESULTS - 1).try_for_each(|held| self.pass(*held, Passed::ForGood))?;
        let mut results = std::array::from_fn(|at| values.get(at).map_or(Held::Nil, |held| self.settle(*held)));
        // The last stands for all that follow it, too.
        if values.len() >= RESULTS {
            results[RESULTS - 1] = Held::Data;
        }
        Ok(results)
    }

    /// Says whether `own` has changed.
    fn merge(&mut self, own: &mut Path<'a>, other: &Path<'a>) -> bool {
        let mut has_changed = Trail::merge(&mut own.trail, &other.trail);
        for (own, other) in own.registers.iter_mut().zip(&other.registers).filter(|(own, other)| **own != **other) {
            let either = self.either(*own, *other);
            has_changed |= std::mem::replace(own, either) != either;
        }
        for register in &other.shared {
            if !own.shared.contains(register) {
                own.shared.push(*register);
                has_changed = true;
            }
        }
        self.steps += own.registers.len() / 8;
        has_changed
    }

    /// Tells the instruction in this round of its loops from the same in other rounds, and in other calls.
    fn site(&self, function: &Function<'a>, position: usize, path: &Path<'a>) -> u64 {
        let counter = |held: &Held| if let Held::Number(number) = held { Some(number.to_bits()) } else { None };
        let instruction = &function.prototype.code()[position];
        let live = &path.registers[..instruction.a().into()];
        live.iter().filter_map(counter).fold(mix(self.context, std::ptr::from_ref(instruction) as u64), mix)
    }

    fn step(&mut self, function: &Function<'a>, position: usize, path: &mut Path<'a>) -> Walked<Onward> {
        let (prototype, code) = (function.prototype, function.prototype.code());
        let (instruction, operand) = (code[position], code.get(position + 1).map_or(0, |word| word.0));
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let (at, constant) = (&path.registers, |number: u32| prototype.constant(number).ok_or(Unshown::Code));
        let stack = self.stack;
        let global = |table: Val<'a>, name| look_up(stack, table.table()?, prototype.constant(name)?);
        let next = |done: Walked<()>| done.map(|()| Onward::Next);
        let result = match instruction.op() {
            op::LOADNIL => Held::Nil,
            op::LOADB => {
                path.registers[a] = Held::Bool(b != 0);
                return Ok(Onward::Jumps);
            }
            op::LOADN => Held::Number(instruction.d().into()),
            op::LOADK => Held::of(constant(instruction.d() as u32)?),
            op::MOVE => at[b],
            op::NEWTABLE => self.new_table(self.site(function, position, path)),
            op::DUPTABLE => {
                let table = self.new_table(self.site(function, position, path));
                // A template holds 0 in each field that later instructions set, and in each that the script gives a 0.
                let template = constant(instruction.d() as u32)?.table().ok_or(Unshown::Code)?;
                let set = fields_set_at_once(code, position);
                let is_set = |key: Val<'a>| set.iter().any(|number| prototype.constant(*number) == Some(key));
                for (key, value) in template.fields().filter(|(key, it)| it.number() != Some(0.0) || !is_set(*key)) {
                    self.assign(table, Held::of(key), Held::of(value))?;
                }
                table
            }
            op::NEWCLOSURE | op::DUPCLOSURE => self.new_closure(function, position, path)?,
            op::GETUPVAL => self.upvalue(function, b)?.unwrap_or(Held::Data),
            op::SETUPVAL if self.upvalue(function, b)?.is_none() => return next(self.pass(at[a], Passed::ForGood)),
            op::GETGLOBAL => Held::of(global(function.globals.value(), operand).ok_or(Unshown::Code)?),
            op::GETIMPORT => {
                Held::of(op::import_path(operand).try_fold(function.globals.value(), global).ok_or(Unshown::Code)?)
            }
            op::GETTABLEKS | op::GETTABLE => {
                let key = if instruction.op() == op::GETTABLE { at[c] } else { Held::of(constant(operand)?) };
                let value = self.index(at[b], key)?;
                if matches!(value, Held::Fetched(_)) && end_of_count(code, position).is_some() {
                    value
                } else {
                    self.read_fetched(value)
                }
            }
            op::GETTABLEN => self.index(at[b], Held::Number(c as f64 + 1.0))?,
            op::SETTABLEKS => return next(self.assign(at[b], Held::of(constant(operand)?), at[a])),
            op::SETTABLE => return next(self.assign(at[b], at[c], at[a])),
            op::SETTABLEN => return next(self.assign(at[b], Held::Number(c as f64 + 1.0), at[a])),
            op::SETLIST => {
                for (offset, value) in path.list(b, c)?.iter().enumerate() {
                    let key = if c == 0 { Held::Data } else { Held::Number(f64::from(operand) + offset as f64) };
                    self.assign(at[a], key, *value)?;
                }
                return Ok(Onward::Next);
            }
            op::ADD | op::SUB => self.add(at[b], at[c], instruction.op() == op::SUB)?,
            op::ADDK | op::SUBK => self.add(at[b], Held::of(constant(c as u32)?), instruction.op() == op::SUBK)?,
            op::AND | op::OR => {
                self.test(at[b]);
                self.either(at[b], at[c])
            }
            op::ANDK | op::ORK => {
                self.test(at[b]);
                self.either(at[b], Held::of(constant(c as u32)?))
            }
            op::MUL..op::ADDK | op::IDIV => self.compute(&[at[b], at[c]])?,
            op::LENGTH if let Some((_, length)) = self.settled_list(at[b]) => Held::Number(length as f64),
            op::MULK..=op::POWK | op::IDIVK | op::MINUS | op::LENGTH => self.compute(&[at[b]])?,
            op::SUBRK | op::DIVRK => self.compute(&[at[c]])?,
            op::NOT => {
                self.test(at[b]);
                self.computed()
            }
            op::CONCAT => self.concatenate(&at[b..=c])?,
            op::JUMPIF | op::JUMPIFNOT | op::JUMPXEQKNIL..=op::JUMPXEQKS => {
                self.test(at[a]);
                return Ok(Onward::Either);
            }
            op::JUMPIFEQ..=op::JUMPIFNOTLT => {
                return self.compute(&[at[a], at[operand as usize & 0xff]]).map(|_| Onward::Either);
            }
            op::JUMP | op::JUMPBACK | op::JUMPX | op::FORGPREP | op::FORGPREP_INEXT | op::FORGPREP_NEXT => {
                return Ok(Onward::Jumps);
            }
            op::FORNPREP => return self.compute(&at[a..a + 3]).map(|_| Onward::Either),
            op::FORNLOOP => return Ok(self.next_number(&mut path.registers[a..a + 3])),
            op::FORGLOOP => return self.next_entry(&mut path.registers[a..], operand as usize & 0xff),
            op::CLOSEUPVALS => {
                self.share(path, usize::MAX)?;
                path.shared.retain(|register| usize::from(*register) < a);
                return Ok(Onward::Next);
            }
            op::NOP | op::CAPTURE | op::PREPVARARGS => return Ok(Onward::Next),
            // The ordinary call that follows a fast one does the same.
            _ if instruction.fallback_call(position).is_some() => return Ok(Onward::Next),
            op::NAMECALL => {
                let method = self.method(at[b], constant(operand)?)?;
                path.registers[a + 1] = path.registers[b];
                method
            }
            op::CALL => return self.step_into(function, position, path),
            _ => return Err(Unshown::Code),
        };
        path.registers[a] = result;
        Ok(Onward::Next)
    }

    fn step_into(&mut self, function: &Function<'a>, position: usize, path: &mut Path<'a>) -> Walked<Onward> {
        let (call, waits) = (function.prototype.code()[position], self.waits);
        let was_rehearsing = self.is_rehearsing();
        let at = usize::from(call.a());
        self.context = self.site(function, position, path);
        let Some(results) = self.call(path.registers[at], path.list(at + 1, call.b().into())?)? else {
            return self.share(path, at).map(|()| Onward::Nowhere);
        };
        // Others may count a field during a wait, so a value from before it is no start of a count.
        if self.waits != waits {
            path.registers.iter_mut().for_each(|held| *held = self.settle(*held));
        }
        if was_rehearsing {
            path.registers.iter_mut().filter(|held| **held == Held::Data).for_each(|held| *held = Held::Given);
        }
        self.after_call(path, call, results).map(|()| Onward::Next)
    }

    fn after_call(&mut self, path: &mut Path<'a>, call: Instruction, results: Results<'a>) -> Walked<()> {
        path.take_results(call.a().into(), results);
        self.share(path, call.a().into())
    }

    /// Closures may have read the shared variables below `end`, and may have given them other data.
    fn share(&mut self, path: &mut Path<'a>, end: usize) -> Walked<()> {
        for register in path.shared.iter().map(|it| usize::from(*it)).filter(|register| *register < end) {
            self.pass(path.registers[register], Passed::ForGood)?;
            path.registers[register] = self.computed();
        }
        Ok(())
    }

    /// None for a shared variable. The walk lets those hold only data, apart from a function that no code ahead replaces.
    fn upvalue(&mut self, function: &Function<'a>, number: usize) -> Walked<Option<Held<'a>>> {
        let upvalue = match &function.upvalues {
            Upvalues::Captured(all) => return all.get(number).copied().ok_or(Unshown::Code),
            Upvalues::Of(closure) => closure.upvalue(number).ok_or(Unshown::Code)?,
        };
        let held = Held::of(upvalue.value);
        if !upvalue.is_variable || upvalue.value.kind() == Kind::Function {
            return Ok(Some(held));
        }
        self.pass(held, Passed::ForGood).map(|()| None)
    }

    fn new_closure(&mut self, outer: &Function<'a>, position: usize, path: &mut Path<'a>) -> Walked<Held<'a>> {
        let site = self.site(outer, position, path);
        let number = *self.sites.entry(site).or_insert(self.functions.len());
        if number == self.functions.len() {
            let prototype = outer.prototype.made_at(position).ok_or(Unshown::Code)?;
            self.functions.push(Function {
                prototype,
                globals: outer.globals,
                upvalues: Upvalues::Captured(Vec::new()),
            });
        }
        // A local function may capture itself.
        path.registers[usize::from(outer.prototype.code()[position].a())] = Held::Closure(number);
        let Upvalues::Captured(earlier) = self.functions[number].upvalues.clone() else { unreachable!("it was made") };
        let mut upvalues = Vec::new();
        for (at, capture) in outer.prototype.captures(position).enumerate() {
            let held = match capture.a() {
                op::CAPTURE_UPVALUE => self.upvalue(outer, capture.b().into())?,
                CAPTURE_VARIABLE => {
                    path.shared.extend(Some(capture.b()).filter(|it| !path.shared.contains(it)));
                    None
                }
                _ => Some(self.settle(path.registers[usize::from(capture.b())])),
            };
            upvalues.push(match (earlier.get(at), held) {
                (Some(Some(earlier)), Some(held)) => Some(self.either(*earlier, held)),
                _ => held,
            });
        }
        self.version += usize::from(!earlier.is_empty() && upvalues != earlier);
        self.functions[number].upvalues = Upvalues::Captured(upvalues);
        Ok(Held::Closure(number))
    }

    /// For a test of truth, or any other look that runs no metamethod.
    pub fn test(&mut self, held: Held<'a>) {
        self.members(held).into_iter().filter_map(Held::route).for_each(|route| self.read_route(route));
    }

    fn compute(&mut self, operands: &[Held<'a>]) -> Walked<Held<'a>> {
        operands.iter().try_for_each(|held| self.operand(*held))?;
        Ok(self.computed())
    }

    fn add(&mut self, one: Held<'a>, other: Held<'a>, subtracts: bool) -> Walked<Held<'a>> {
        match (one, other) {
            (Held::Number(one), Held::Number(other)) => {
                Ok(Held::of_number(if subtracts { one - other } else { one + other }))
            }
            (Held::Fetched(route), _) => self.operand(other).map(|()| Held::Sum(route)),
            _ => self.compute(&[one, other]),
        }
    }

    fn concatenate(&mut self, pieces: &[Held<'a>]) -> Walked<Held<'a>> {
        self.spend(pieces.len())?;
        let texts: Option<Vec<_>> = pieces.iter().map(|piece| piece.text()?.text()).collect();
        match texts.filter(|texts| texts.iter().map(|text| text.len()).sum::<usize>() <= NAME_BYTES_MAX) {
            Some(texts) => Ok(Held::Known(self.stack.new_text(&texts.concat()))),
            None if self.trail.is_some() && pieces.iter().all(|it| it.text().is_some() || *it == Held::Given) => {
                Ok(Held::Given)
            }
            None => self.compute(pieces),
        }
    }

    /// Whether a loop that has so many rounds left is taken round by round.
    fn unrolls(&self, rounds: f64) -> bool {
        rounds <= OBJECTS_MAX as f64 && self.steps < STEPS_MAX / 2
    }

    /// `registers` are the loop's limit, its step and its counter.
    fn next_number(&mut self, registers: &mut [Held<'a>]) -> Onward {
        if let [Held::Number(limit), Held::Number(step), Held::Number(counter)] = *registers
            && step != 0.0
            && self.unrolls((limit - counter) / step)
        {
            let next = counter + step;
            registers[2] = Held::of_number(next);
            let goes_on = if step > 0.0 { next <= limit } else { limit <= next };
            return if goes_on { Onward::NextRound } else { Onward::Next };
        }
        registers[2] = self.computed();
        Onward::Either
    }

    /// `registers` begin with the loop's iterator, its table and its control. Its variables follow those.
    fn next_entry(&mut self, registers: &mut [Held<'a>], variables: usize) -> Walked<Onward> {
        let [iterator, table, control, ..] = *registers else { return Err(Unshown::Code) };
        if !self.members(iterator).into_iter().all(|it| self.is_plain_iterator(it)) {
            return Err(Unshown::Code);
        }
        let passed = match control {
            Held::Nil | Held::Number(0.0) => Some(0),
            _ => control.place().map(|place| place + 1),
        };
        let list = self.settled_list(table).filter(|_| iterator != Held::Data).zip(passed);
        let (entry, onward) = match list.filter(|((_, length), passed)| self.unrolls(*length as f64 - *passed as f64)) {
            Some(((_, length), passed)) if passed >= length => return Ok(Onward::Next),
            Some(((list, _), passed)) => {
                let element = Held::of(list.element(passed).ok_or(Unshown::Code)?);
                ([Held::Number(passed as f64 + 1.0), element], Onward::NextRound)
            }
            // Such as the iterator of `string.gmatch`.
            None if table == Held::Nil => ([self.computed(); 2], Onward::Either),
            None => (self.any_entry(table)?, Onward::Either),
        };
        registers[2] = if matches!(onward, Onward::NextRound) { entry[0] } else { Held::Data };
        registers[3..3 + variables.max(2)].fill(Held::Data);
        registers[3..5].copy_from_slice(&entry);
        Ok(onward)
    }

    /// Whether a loop's iterator can only go through its table, or through text.
    fn is_plain_iterator(&self, held: Held<'a>) -> bool {
        match held {
            Held::Known(value) if value.kind() == Kind::Function => {
                value.closure().is_none() && self.builtins.get(value).is_none_or(|it| it == Builtin::Pure)
            }
            _ => matches!(held, Held::Iterator | Held::Nil | Held::Data | Held::Given),
        }
    }
}

fn shares_variable(instruction: Instruction) -> bool {
    instruction.op() == op::CAPTURE && instruction.a() == CAPTURE_VARIABLE
}

fn mix(hash: u64, more: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&more.to_le_bytes(), hash)
}
