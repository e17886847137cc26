//! Finds values that are read before a sleep or a lock, which lets other handlers in, and written back after it.
//!
//! It follows values through one function at a time, so it misses a sleep inside a helper. Running is safe without it.

use super::op::{self, Instruction};
use super::{Chunk, Function, scan};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// These bound the work on a hostile function.
const NAME_BYTES: usize = 200;
const SOURCES: usize = 8;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hazard {
    /// A store to a path, such as `.scores.ada`, of a value that came from it before a sleep or a lock.
    WriteBack(Rc<str>),
    /// The same for a key of a store.
    KeyWriteBack,
    /// A store to a path that the guard against lost updates lets through, though it may rest on an older look.
    Unguarded(Rc<str>),
}

/// What is known of a register.
#[derive(Clone, Default)]
struct Fact {
    /// How its value was reached, such as `r0.state.n` or `world.read`.
    name: Rc<str>,
    /// The paths of the state that it came from, and whether each was read before a sleep or a lock.
    sources: BTreeSet<(Rc<str>, bool)>,
    made: Made,
}

/// The last thing that was done to a value.
#[derive(Clone, Copy, Default, PartialEq)]
enum Made {
    #[default]
    AsRead,
    ByOperator,
    /// Which may have chosen one of its arguments.
    ByCall,
}

#[derive(Clone, Default)]
struct Flow {
    registers: Vec<Fact>,
    has_lock: bool,
    /// The paths that have been tested, each with the test's spelling and whether a sleep or a lock has come since.
    tests: BTreeSet<(Rc<str>, String, bool)>,
}

/// The path in a name that leads through some value's `state`.
fn state_path(name: &str) -> Option<&str> {
    name[name.find('.')?..].strip_prefix(".state").filter(|path| path.starts_with(['.', '[']))
}

fn is_within(path: &str, outer: &str) -> bool {
    path.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
}

impl Fact {
    fn named(name: String) -> Fact {
        Fact { name: if name.len() <= NAME_BYTES { name.into() } else { "".into() }, ..Fact::default() }
    }

    fn only_kept(&self) -> impl Iterator<Item = &Rc<str>> {
        self.sources.iter().map(|(path, _)| path).filter(|path| !self.sources.contains(&(Rc::clone(path), false)))
    }

    fn absorb(&mut self, other: &Fact) {
        let room = SOURCES.saturating_sub(self.sources.len());
        self.sources.extend(other.sources.iter().take(room).cloned());
    }
}

impl Flow {
    fn merge(mut self, other: &Flow) -> Flow {
        for (fact, other) in self.registers.iter_mut().zip(&other.registers) {
            // A value is old if it is on either way here.
            let old: Vec<_> = fact.only_kept().chain(other.only_kept()).cloned().collect();
            fact.absorb(other);
            fact.sources.retain(|(path, is_kept)| *is_kept || !old.contains(path));
            if fact.name != other.name {
                fact.name = "".into();
            }
        }
        self.has_lock &= other.has_lock;
        self.tests.extend(other.tests.iter().take(SOURCES.saturating_sub(self.tests.len())).cloned());
        self
    }

    /// A new value, made at `position` from these registers.
    fn derived(&self, position: usize, from: impl IntoIterator<Item = usize>) -> Fact {
        let mut fact = Fact { made: Made::ByOperator, ..Fact::named(format!("v{position}")) };
        from.into_iter().filter_map(|register| self.registers.get(register)).for_each(|source| fact.absorb(source));
        fact
    }

    fn let_others_in(&mut self) {
        self.tests = std::mem::take(&mut self.tests).into_iter().map(|(path, test, _)| (path, test, true)).collect();
        for fact in &mut self.registers {
            fact.sources = std::mem::take(&mut fact.sources).into_iter().map(|(path, _)| (path, true)).collect();
        }
    }
}

struct Search<'a> {
    chunk: &'a Chunk<'a>,
    function: &'a Function<'a>,
    found: BTreeMap<usize, Hazard>,
    has_stores: bool,
}

impl Search<'_> {
    /// The name of the place that a table instruction reads or writes.
    fn place(&self, flow: &Flow, position: usize, instruction: Instruction) -> String {
        let table = &flow.registers[usize::from(instruction.b())].name;
        match instruction.op() {
            op::GETTABLE | op::SETTABLE => {
                let key = &flow.registers[usize::from(instruction.c())].name;
                format!("{table}[{}]", key.replace(['.', '[', ']'], " "))
            }
            op::GETTABLEN | op::SETTABLEN => format!("{table}[{}]", u32::from(instruction.c()) + 1),
            _ => format!("{table}.{}", self.chunk.text_constant(self.function, self.function.code[position + 1].0)),
        }
    }

    fn store(&mut self, flow: &Flow, position: usize, path: &str, value: &Fact) {
        let comes_from = |was_kept| value.sources.iter().any(|it| it.1 == was_kept && is_within(&it.0, path));
        let tests = |is_old| flow.tests.iter().filter(move |it| *it.0 == *path && it.2 == is_old).map(|it| &it.1);
        let has_other_test = tests(false).next().is_some() && tests(true).any(|old| tests(false).all(|new| new != old));
        let hazard = match (comes_from(true), comes_from(false)) {
            (true, false) => Hazard::WriteBack,
            (true, true) if value.made == Made::ByCall => Hazard::Unguarded,
            (false, false) if has_other_test => Hazard::Unguarded,
            (false, false) if value.made != Made::AsRead && value.only_kept().next().is_some() => Hazard::Unguarded,
            _ => return,
        };
        self.found.insert(position, hazard(path.into()));
    }

    /// Notes a comparison. A test and its opposite have one spelling.
    fn test(&self, flow: &mut Flow, position: usize, instruction: Instruction) {
        let (left, operand) = (&flow.registers[usize::from(instruction.a())], self.function.code.get(position + 1));
        let operand = operand.map_or(0, |word| word.0 & !(1 << 31));
        let (kind, right) = match instruction.op() {
            op::JUMPIF | op::JUMPIFNOT => (0, None),
            kind @ op::JUMPIFEQ..=op::JUMPIFNOTLT => {
                (1 + u32::from(kind - op::JUMPIFEQ) % 3, flow.registers.get(operand as usize))
            }
            kind => (operand << 8 | u32::from(kind), None),
        };
        let spelling = format!("{kind} {} {}", left.name, right.map_or("", |right| &right.name));
        let sources = [left].into_iter().chain(right).flat_map(|fact| &fact.sources);
        let tests = sources.filter(|(_, is_kept)| !is_kept).map(|(path, _)| (path.clone(), spelling.clone(), false));
        let tests: Vec<_> = tests.take(SOURCES.saturating_sub(flow.tests.len())).collect();
        flow.tests.extend(tests);
    }

    /// Follows a call of `get` or `set`, whose key has a path like a field's.
    fn use_store(&mut self, flow: &Flow, position: usize, callee: usize, result: &mut Fact) {
        let [method, store, key, value, ..] = &flow.registers[callee..] else { return };
        let path = || format!(":{}[{}]", store.name, key.name);
        match &*method.name {
            ":get" => result.sources.extend((!flow.has_lock).then(|| (path().into(), false))),
            ":set" => {
                let path = path();
                if value.only_kept().any(|kept| **kept == path) {
                    self.found.insert(position, Hazard::KeyWriteBack);
                }
            }
            _ => {}
        }
    }

    fn call(&mut self, flow: &mut Flow, position: usize, instruction: Instruction) {
        let a = usize::from(instruction.a());
        let end = if instruction.b() == 0 { flow.registers.len() } else { a + usize::from(instruction.b()) };
        let mut result = Fact { made: Made::ByCall, ..flow.derived(position, a + 1..end) };
        self.use_store(flow, position, a, &mut result);
        let is_protected = matches!(&*flow.registers[a].name, "pcall" | "xpcall");
        let callee = flow.registers[a + usize::from(is_protected)].name.clone();
        let results = if instruction.c() == 0 { 1 } else { usize::from(instruction.c()) - 1 };
        flow.registers[a..].fill(Fact::default());
        flow.registers[a..a + results].fill(result);
        if matches!(&*callee, "world.sleep" | "world.lock") {
            flow.has_lock |= &*callee == "world.lock";
            flow.let_others_in();
        }
    }

    fn step(&mut self, flow: &mut Flow, position: usize, instruction: Instruction) {
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        flow.registers[a] = match instruction.op() {
            op::MOVE => flow.registers[b].clone(),
            op::GETUPVAL => Fact::named(format!("u{b}")),
            op::GETIMPORT | op::GETGLOBAL => {
                Fact::named(scan::global_path(self.chunk, self.function, position).unwrap_or_default().join("."))
            }
            op::GETTABLE | op::GETTABLEKS | op::GETTABLEN => {
                let mut fact = Fact::named(self.place(flow, position, instruction));
                let is_kept = flow.registers[b].sources.iter().any(|(_, is_kept)| *is_kept);
                match state_path(&fact.name.clone()) {
                    // What is read under a lock is safe from the handlers that take it too.
                    Some(path) => fact.sources.extend((!flow.has_lock).then(|| (path.into(), is_kept))),
                    None => fact.absorb(&flow.registers[b]),
                }
                fact
            }
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN => {
                let value = flow.registers[a].clone();
                return match state_path(&self.place(flow, position, instruction)) {
                    Some(path) => self.store(flow, position, path, &value),
                    None => flow.registers[b].absorb(&value),
                };
            }
            op::JUMPIF..=op::JUMPIFNOTLT | op::JUMPXEQKNIL..=op::JUMPXEQKS => {
                return self.test(flow, position, instruction);
            }
            op::LOADN => Fact::named(format!("n{}", instruction.d())),
            op::CALL => return self.call(flow, position, instruction),
            op::NAMECALL => {
                flow.registers[a + 1] = flow.registers[b].clone();
                let method = self.chunk.text_constant(self.function, self.function.code[position + 1].0);
                if self.has_stores { Fact::named(format!(":{method}")) } else { Fact::default() }
            }
            op::ADD..op::ADDK | op::AND | op::OR | op::IDIV => flow.derived(position, [b, c]),
            op::ADDK..=op::POWK | op::ANDK | op::ORK | op::NOT..=op::LENGTH | op::IDIVK => flow.derived(position, [b]),
            op::SUBRK | op::DIVRK => flow.derived(position, [c]),
            op::CONCAT => flow.derived(position, b..=c),
            op::SETLIST => flow.derived(position, b..b + c.saturating_sub(1)),
            op::FORGPREP | op::FORGPREP_INEXT | op::FORGPREP_NEXT => {
                return (a + 3..a + 5).for_each(|it| flow.registers[it] = Fact::named(format!("v{position} {it}")));
            }
            op::LOADK => Fact::named(format!("k{}", instruction.0 >> 16)),
            op::LOADNIL..op::LOADK | op::LOADKX | op::GETVARARGS => flow.derived(position, []),
            op::NEWTABLE | op::DUPTABLE | op::NEWCLOSURE | op::DUPCLOSURE => flow.derived(position, []),
            _ => return,
        };
    }
}

/// For each function, by position in its code.
pub fn hazards(chunk: &Chunk) -> Vec<BTreeMap<usize, Hazard>> {
    let has_stores = scan::global_uses(chunk).iter().any(|global| global.path == ["world", "store"]);
    chunk.functions.iter().map(|function| hazards_in(chunk, function, has_stores)).collect()
}

fn hazards_in(chunk: &Chunk, function: &Function, has_stores: bool) -> BTreeMap<usize, Hazard> {
    let mut search = Search { chunk, function, found: BTreeMap::new(), has_stores };
    let mut globals = function.instructions().filter_map(|(at, _)| scan::global_path(chunk, function, at));
    if !globals.any(|path| matches!(path[..], ["world", "sleep" | "lock"])) {
        return search.found;
    }
    // The spare registers are for a call's missing arguments and a loop's missing variables.
    let registers = (0..usize::from(function.header[0]) + 3).map(|it| Fact::named(format!("r{it}"))).collect();
    let (start, mut arriving) = (Flow { registers, ..Flow::default() }, BTreeMap::<usize, Flow>::new());
    // The second pass sees what one round of a loop leaves to the next.
    for _ in 0..2 {
        let mut running = Some(start.clone());
        for (position, instruction) in function.instructions() {
            let reached = running.take().into_iter().chain(arriving.remove(&position));
            let Some(mut flow) = reached.reduce(|one, other| one.merge(&other)) else { continue };
            search.step(&mut flow, position, instruction);
            if let Some(target) = instruction.target(position) {
                let merged = arriving.remove(&target).map_or_else(|| flow.clone(), |other| other.merge(&flow));
                arriving.insert(target, merged);
            }
            running = (!matches!(instruction.op(), op::RETURN | op::JUMP | op::JUMPBACK | op::JUMPX)).then_some(flow);
        }
    }
    search.found
}
