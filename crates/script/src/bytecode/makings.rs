//! How each key in a function is made. Two keys with one making are taken to be equal.
//!
//! A making is a hash of operators, builtins and their sources. Whatever may differ from one use to the next has a making of
//! its own: a call's result, a register that two paths have set, and a field after something that may have changed it.

use super::flow::{Deed, Flow, MOST_STEPS, Registers, Step, spell};
use super::op::{self, Instruction};
use lanternfall_model::Map;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Builtin {
    /// It makes the same of the same arguments.
    Pure,
    /// It does not wait, runs none of the script and changes no table.
    Harmless,
    /// The same, but rivals and other branches may run meanwhile.
    Waits,
}

impl Builtin {
    /// By a global's path. A method is taken for the string's of that name.
    pub fn named(path: &[&str]) -> Option<Builtin> {
        match path {
            ["string", "byte" | "char" | "format" | "len" | "lower" | "match" | "rep" | "reverse" | "split"]
            | ["string", "sub" | "upper"]
            | ["tonumber"] => Some(Builtin::Pure),
            ["world", "emit" | "send" | "spawn" | "now" | "after" | "every" | "cancel"]
            | ["math", _]
            | ["table", "clone" | "concat" | "find"]
            | ["print" | "error" | "pairs" | "ipairs" | "next"] => Some(Builtin::Harmless),
            ["world", "all"] => None,
            ["world", _] => Some(Builtin::Waits),
            _ => None,
        }
    }
}

/// What can change an entry or an upvalue. Any two tables may be one, under two names.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Change {
    /// A call that may run the script's code, or an upvalue's assignment.
    Call,
    Wait,
    /// A store by this constant, by any constant, and by any other key.
    Name(u32),
    AnyName,
    Entry,
}

#[derive(Clone, Copy, Default)]
pub struct Made {
    pub making: u64,
    /// What a finished loop may have left here, such as the key of the best entry.
    pub picked: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct Register {
    made: Made,
    set_at: usize,
    /// What was last moved here, whichever path was taken.
    moved: Option<u64>,
    builtin: Option<Builtin>,
    /// It is reached from a parameter after `self`, such as the event, so a wait leaves its entries alone.
    is_given: bool,
}

#[derive(Default)]
pub struct Makings {
    /// By the position of each instruction that gets or sets an entry by a name or a computed key, or fetches one for a loop.
    pub keys: Map<usize, Made>,
    /// At the write, or the call that has led to it: what it passes, and the makings that tests have found equal.
    pub passed: Vec<Made>,
    pub equals: Vec<[u64; 2]>,
    pub steps: usize,
}

/// Goes through a function in the order of its code.
struct Reader {
    registers: Vec<Register>,
    /// The last position of each.
    changes: Map<Change, usize>,
}

fn unique(position: usize, register: usize) -> u64 {
    spell(position as u64, !(register as u64))
}

fn constant(number: u32) -> u64 {
    spell(op::LOADK.into(), number.into())
}

impl Makings {
    /// `builtin_at` knows the instructions that fetch a global or a method. A function that is too hard has no keys.
    pub fn of(flow: &Flow, write: usize, builtin_at: impl Fn(usize) -> Option<Builtin>) -> Makings {
        let (mut first_jumps, mut loop_ends) = (Map::default(), Map::default());
        for (position, target) in flow.instructions().filter_map(|(at, it)| Some((at, it.target(at)?))) {
            if target > position {
                first_jumps.entry(target).or_insert(position);
            } else {
                loop_ends.insert(target, position);
            }
        }
        let (mut reader, mut makings) = (Reader::new(), Makings { steps: flow.code.len(), ..Makings::default() });
        // Each with the position of its test.
        let mut equals: Vec<(usize, [u64; 2])> = Vec::new();
        for (position, instruction) in flow.instructions() {
            if let Some(jump) = first_jumps.get(&position) {
                reader.remake(position, |_, register| register.set_at > *jump);
                equals.truncate(equals.partition_point(|(test, _)| test < jump));
            }
            if let Some(end) = loop_ends.get(&position) {
                makings.steps += (end - position) / 8;
                if makings.steps > MOST_STEPS {
                    return Makings { steps: makings.steps, ..Makings::default() };
                }
                let set = flow.steps[position..=*end].iter().fold(Registers::default(), |all, step| all | step.lost);
                reader.remake(position, |at, _| set.has(at));
                reader.changes.insert(Change::Call, position);
            }
            if position == write {
                let passed = flow.steps[position].passed.clone().filter_map(|at| reader.registers.get(at));
                makings.passed = passed.map(|it| it.made).collect();
                makings.equals = equals.iter().map(|(_, pair)| *pair).collect();
            }
            let aux = flow.code.get(position + 1).copied().unwrap_or(0);
            equals.extend(reader.equal_past(instruction, aux).map(|pair| (position, pair)));
            let key = match (instruction.op(), instruction.target(position)) {
                (op::GETTABLE | op::SETTABLE, _) => Some(reader.registers[usize::from(instruction.c())].made),
                (op::GETTABLEKS | op::SETTABLEKS, _) => Some(Made { making: constant(aux), picked: None }),
                (op::FORGLOOP, Some(head)) => {
                    Some(Made { making: unique(head, usize::from(instruction.a()) + 3), picked: None })
                }
                _ => None,
            };
            makings.keys.extend(key.map(|key| (position, key)));
            reader.read(flow, position, aux, builtin_at(position));
        }
        // Each call and each joining goes through the registers.
        makings.steps += 4 * flow.code.len();
        makings
    }
}

impl Reader {
    fn new() -> Reader {
        let made = |at: usize| Made { making: at as u64, picked: None };
        let registers =
            (0..=u8::MAX.into()).map(|at| Register { made: made(at), is_given: at > 0, ..Register::default() });
        Reader { registers: registers.collect(), changes: Map::default() }
    }

    fn remake(&mut self, position: usize, is_unknown: impl Fn(usize, &Register) -> bool) {
        for (at, register) in self.registers.iter_mut().enumerate().filter(|(at, it)| is_unknown(*at, it)) {
            (register.made.making, register.set_at, register.is_given) = (unique(position, at), position, false);
        }
    }

    /// What is equal if this instruction does not jump.
    fn equal_past(&self, instruction: Instruction, aux: u32) -> Option<[u64; 2]> {
        let other = match instruction.op() {
            op::JUMPIFNOTEQ => self.registers.get(aux as usize)?.made.making,
            // Its highest bit makes it jump if they differ.
            op::JUMPXEQKS if aux >> 31 == 1 => constant(aux & 0xff_ffff),
            _ => return None,
        };
        Some([self.registers[usize::from(instruction.a())].made.making, other])
    }

    fn since(&self, making: u64, changes: impl IntoIterator<Item = Change>) -> u64 {
        let last = changes.into_iter().filter_map(|change| self.changes.get(&change)).max();
        last.map_or(making, |position| spell(making, *position as u64))
    }

    fn making_of(&self, seed: u64, sources: impl IntoIterator<Item = usize>) -> u64 {
        sources.into_iter().filter_map(|at| self.registers.get(at)).fold(seed, |all, it| spell(all, it.made.making))
    }

    fn read(&mut self, flow: &Flow, position: usize, aux: u32, builtin: Option<Builtin>) {
        let (instruction, step) = (Instruction(flow.code[position]), &flow.steps[position]);
        let [a, b] = [instruction.a(), instruction.b()].map(usize::from);
        let (source, making) = (self.registers[b], self.result_of(instruction, aux, step));
        self.note_changes(position, instruction, aux, step);
        if matches!(step.deed, Deed::Builds | Deed::Branches) {
            return;
        }
        let is_given = source.is_given && matches!(instruction.op(), op::GETTABLEKS | op::GETTABLEN);
        for at in (a..self.registers.len()).take_while(|at| step.results.has(*at)) {
            // A call's results differ from each other.
            let making = making.map_or(unique(position + 1, at + 256), |it| it.wrapping_add((at - a) as u64));
            let made = Made { making, picked: None };
            self.registers[at] = match instruction.op() {
                op::MOVE => Register { set_at: position, moved: Some(source.made.making), builtin: None, ..source },
                op::NAMECALL if at > a => Register { set_at: position, moved: None, ..source },
                _ => Register { made, set_at: position, moved: None, builtin, is_given },
            };
        }
    }

    /// There is none if the same instruction can make another value of the same sources.
    fn result_of(&self, instruction: Instruction, aux: u32, step: &Step) -> Option<u64> {
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let seed = |constant: usize| spell(instruction.op().into(), constant as u64);
        let wait = (!self.registers[b].is_given).then_some(Change::Wait);
        let entry = |making, store| self.since(making, [store, Change::Entry, Change::Call].into_iter().chain(wait));
        Some(match instruction.op() {
            op::LOADNIL..=op::LOADK => seed(instruction.0 as usize >> 16),
            op::GETIMPORT | op::NAMECALL => seed(aux as usize),
            op::GETUPVAL => self.since(seed(b), [Change::Call, Change::Wait]),
            op::GETTABLEKS => entry(self.making_of(seed(aux as usize), [b]), Change::Name(aux)),
            op::GETTABLEN => entry(self.making_of(seed(c), [b]), Change::Entry),
            op::LENGTH => entry(self.making_of(seed(0), [b]), Change::Entry),
            op::GETTABLE => entry(self.making_of(seed(0), [b, c]), Change::AnyName),
            op::ADDK..=op::POWK | op::IDIVK | op::ANDK | op::ORK => self.making_of(seed(c), [b]),
            op::SUBRK | op::DIVRK => self.making_of(seed(b), [c]),
            op::NOT | op::MINUS => self.making_of(seed(0), [b]),
            op::ADD..op::ADDK | op::AND | op::OR | op::IDIV => self.making_of(seed(0), [b, c]),
            op::CONCAT => self.making_of(seed(0), b..=c),
            op::CALL if step.deed == Deed::Nothing || self.registers[a].builtin == Some(Builtin::Pure) => {
                self.making_of(seed(0), [a].into_iter().chain(step.passed.clone()))
            }
            _ => return None,
        })
    }

    fn note_changes(&mut self, position: usize, instruction: Instruction, aux: u32, step: &Step) {
        let builtin = self.registers[usize::from(instruction.a())].builtin;
        let changes: &[Change] = match instruction.op() {
            _ if step.deed == Deed::Builds => &[],
            op::SETTABLEKS => &[Change::Name(aux), Change::AnyName],
            op::SETTABLE | op::SETTABLEN => &[Change::Entry],
            op::SETUPVAL => &[Change::Call],
            op::CALL if step.deed != Deed::Nothing && matches!(builtin, None | Some(Builtin::Waits)) => {
                self.remake(position, |at, _| step.shared.has(at));
                if builtin.is_none() { &[Change::Call] } else { &[Change::Wait] }
            }
            _ => &[],
        };
        self.changes.extend(changes.iter().map(|change| (*change, position)));
        if let Some(head) = instruction.target(position).filter(|head| *head <= position) {
            for register in self.registers.iter_mut().filter(|it| it.set_at >= head) {
                register.made.picked = register.made.picked.or(register.moved);
            }
            self.remake(position + 1, |_, register| register.set_at >= head);
        }
    }
}
