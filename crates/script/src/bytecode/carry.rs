//! Whether the code can carry the value that one instruction reads to another that writes.
//!
//! It follows registers through the functions that were running at the read and at the write: up through returns, and
//! down through arguments and upvalues. A call's results, and a table, carry whatever went into them. A branch
//! carries nothing, so code may test an old value freely.
//!
//! Upvalues, and a table's entries, are not told apart. So a caller chooses which way the answer may err.

use super::op::{self, Instruction};
use std::ops::Range;

/// A function's code and a position inside one of its instructions. None for a native function.
pub type Place<'a> = Option<(&'a [u32], usize)>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Doubt {
    /// Whatever may have become mixed up with the value carries it.
    Carries,
    /// Only registers, arguments and results do.
    Drops,
}

const REGISTERS: usize = 256;

/// The registers that may hold the value, or something made from it.
#[derive(Clone, Copy, Default, PartialEq)]
struct Carriers([u64; REGISTERS / 64]);

impl Carriers {
    fn has(self, register: usize) -> bool {
        register < REGISTERS && self.0[register / 64] >> (register % 64) & 1 == 1
    }

    fn any(self, mut registers: Range<usize>) -> bool {
        registers.any(|register| self.has(register))
    }

    fn set(&mut self, registers: Range<usize>, carries: bool) {
        for register in registers.start..registers.end.min(REGISTERS) {
            let (word, bit) = (&mut self.0[register / 64], 1 << (register % 64));
            *word = if carries { *word | bit } else { *word & !bit };
        }
    }

    fn with(self, other: Carriers) -> Carriers {
        Carriers(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

/// The search of one function.
struct Search<'a> {
    code: &'a [u32],
    mixes: bool,
    /// Before each instruction that has been reached.
    before: Vec<Option<Carriers>>,
    /// By position: where the values end that the last call or `...` left for an instruction that takes any number.
    open_ends: Vec<u8>,
    /// The registers that closures share.
    shared: Carriers,
    in_shared: bool,
    in_upvalues: bool,
    in_varargs: bool,
    is_returned: bool,
    is_captured: bool,
    is_put_in_upvalue: bool,
    steps: usize,
}

fn instructions(code: &[u32]) -> impl Iterator<Item = (usize, Instruction)> {
    let at = |position: usize| Some((position, Instruction(*code.get(position)?)));
    std::iter::successors(at(0), move |(position, instruction)| at(position + instruction.words()))
}

impl<'a> Search<'a> {
    fn new(code: &'a [u32], doubt: Doubt) -> Search<'a> {
        let (mut open_ends, mut open_end, mut shared) = (vec![0; code.len()], 0, Carriers::default());
        for (position, instruction) in instructions(code) {
            open_ends[position] = open_end;
            if instruction.leaves_open_list() {
                open_end = instruction.a().saturating_add(1);
            }
            if instruction.op() == op::CAPTURE && instruction.a() == op::CAPTURE_VARIABLE {
                shared.set(one(instruction.b().into()), true);
            }
        }
        Search {
            code,
            mixes: doubt == Doubt::Carries,
            before: vec![None; code.len()],
            open_ends,
            shared,
            in_shared: false,
            in_upvalues: false,
            in_varargs: false,
            is_returned: false,
            is_captured: false,
            is_put_in_upvalue: false,
            steps: code.len(),
        }
    }

    /// Where the instruction with this word starts. A fast call stands for the call that it skips.
    fn start_of(&self, word: usize) -> usize {
        let start = instructions(self.code).take_while(|(position, _)| *position <= word).last();
        start.map_or(0, |(position, instruction)| instruction.fallback_call(position).unwrap_or(position))
    }

    /// The values from `first`, of which there are `count - 1`, or any number if `count` is 0.
    fn values(&self, position: usize, first: usize, count: usize) -> Range<usize> {
        first..if count == 0 { self.open_ends[position].into() } else { first + count - 1 }
    }

    /// What carries the value after this instruction. If it `is_source`, its results do.
    fn step(&mut self, position: usize, mut held: Carriers, is_source: bool) -> Carriers {
        let instruction = Instruction(self.code[position]);
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let (results, carries) = match instruction.op() {
            op::MOVE | op::GETTABLEKS | op::GETTABLEN | op::ADDK..=op::POWK | op::IDIVK => (one(a), held.has(b)),
            op::ANDK | op::ORK | op::NOT..=op::LENGTH => (one(a), held.has(b)),
            op::GETTABLE | op::ADD..op::ADDK | op::AND | op::OR | op::IDIV => (one(a), held.has(b) || held.has(c)),
            op::SUBRK | op::DIVRK => (one(a), held.has(c)),
            op::CONCAT => (one(a), held.any(b..c + 1)),
            op::LOADNIL..=op::LOADK | op::LOADKX | op::GETGLOBAL | op::GETIMPORT => (one(a), false),
            op::NEWTABLE | op::DUPTABLE => (one(a), false),
            op::NEWCLOSURE | op::DUPCLOSURE => {
                let captures = self.code[position + 1..].iter().map(|word| Instruction(*word));
                let mut captures = captures.take_while(|capture| capture.op() == op::CAPTURE);
                let is_captured = captures.any(|it| it.a() != op::CAPTURE_UPVALUE && held.has(it.b().into()));
                self.is_captured |= is_captured;
                (one(a), is_captured && self.mixes)
            }
            op::GETUPVAL => (one(a), self.in_upvalues),
            op::GETVARARGS => (a..a + b.max(2) - 1, self.in_varargs),
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN | op::SETLIST | op::FASTCALL2 if !self.mixes => (0..0, false),
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN => (one(b), held.has(a) || held.has(b)),
            op::SETLIST => (one(a), held.has(a) || held.any(self.values(position, b, c))),
            // `table.insert`, whose later call gets only a copy of the table's register.
            op::FASTCALL2 if instruction.a() == op::FAST_INSERT => {
                (one(b), held.has(b) || held.has(self.code[position + 1] as u8 as usize))
            }
            op::NAMECALL => (a..a + 2, held.has(b)),
            op::CALL => {
                let carries = held.has(a) || held.any(self.values(position, a + 1, b)) || self.in_upvalues;
                held.set(a..REGISTERS, false);
                (a..a + if c == 0 { 1 } else { c - 1 }, carries)
            }
            // A loop's key is no old value.
            op::FORGLOOP => {
                held.set(one(a + 3), false);
                (one(a + 4), held.any(a..a + 3))
            }
            op::RETURN => {
                self.is_returned |= held.any(self.values(position, a, b));
                (0..0, false)
            }
            op::SETUPVAL => {
                self.is_put_in_upvalue |= held.has(a);
                (0..0, false)
            }
            _ => (0..0, false),
        };
        self.is_captured |= (carries || is_source) && self.shared.any(results.clone());
        held.set(results, carries || is_source);
        if self.in_shared { held.with(self.shared) } else { held }
    }

    fn successors(&self, position: usize) -> impl Iterator<Item = usize> + use<> {
        let instruction = Instruction(self.code[position]);
        let goes_on = !matches!(instruction.op(), op::RETURN | op::JUMP | op::JUMPBACK | op::JUMPX);
        goes_on.then(|| position + instruction.words()).into_iter().chain(instruction.target(position))
    }

    fn spread(&mut self, from: impl Iterator<Item = usize>, held: Carriers) {
        let mut pending: Vec<_> = from.map(|position| (position, held)).collect();
        while let Some((position, held)) = pending.pop() {
            self.steps += 1;
            let Some(known) = self.before.get_mut(position) else { continue };
            let held = known.unwrap_or_default().with(held);
            if known.replace(held) != Some(held) && self.steps < MOST_STEPS {
                let after = self.step(position, held, false);
                pending.extend(self.successors(position).map(|next| (next, after)));
            }
        }
    }
}

/// Bounds the work on a hostile function.
const MOST_STEPS: usize = 100_000;

fn one(register: usize) -> Range<usize> {
    register..register + 1
}

/// The functions that the value can get to by being returned, each searched from where it gets there.
fn follow_up<'a>(read: &[Place<'a>], doubt: Doubt) -> Vec<Search<'a>> {
    let (mut searches, mut is_returned, mut is_shared) = (Vec::new(), true, false);
    for (code, word) in read.iter().flatten() {
        if !is_returned && !is_shared {
            break;
        }
        let mut search = Search::new(code, doubt);
        let position = search.start_of(*word);
        let held = search.step(position, Carriers::default(), is_returned);
        search.in_upvalues = is_shared;
        search.spread(search.successors(position), if is_shared { held.with(search.shared) } else { held });
        (is_returned, is_shared) = (search.is_returned, is_shared || (search.mixes && search.is_put_in_upvalue));
        searches.push(search);
    }
    searches
}

/// Both lists have the innermost function first, and say whether they may be cut short. The write is an assignment, or a call whose last
/// argument is the value. Returns the number of steps too.
pub fn can_carry(
    (read, is_read_cut): (&[Place], bool),
    (write, is_write_cut): (&[Place], bool),
    doubt: Doubt,
) -> (bool, usize) {
    let (mut from_read, mixes) = (follow_up(read, doubt), doubt == Doubt::Carries);
    let mut steps = from_read.iter().map(|search| search.steps).sum();
    let has_left = mixes && is_read_cut && from_read.last().is_some_and(|search| search.is_returned);
    let is_put = has_left || (mixes && from_read.iter().any(|search| search.is_put_in_upvalue));
    let is_in_upvalue = is_put || (mixes && from_read.iter().any(|search| search.is_captured));
    let (mut arguments, mut is_written) = (Carriers::default(), false);
    arguments.set(0..REGISTERS, has_left || (mixes && is_write_cut));
    for place in write.iter().rev().skip_while(|place| place.is_none()) {
        let has_argument = arguments != Carriers::default();
        let Some((code, word)) = *place else {
            // `pcall` and its like pass their arguments on in other places.
            arguments.set(0..REGISTERS, has_argument && mixes);
            continue;
        };
        let known = from_read.iter().position(|search| std::ptr::eq(search.code, code));
        let mut search = known.map_or_else(|| Search::new(code, doubt), |at| from_read.swap_remove(at));
        search.in_upvalues = if known.is_some() { is_put } else { is_in_upvalue };
        search.in_shared = is_put;
        if is_put {
            // What was searched before did not know that.
            let earlier = std::mem::replace(&mut search.before, vec![None; code.len()]);
            for (position, held) in earlier.into_iter().enumerate() {
                held.into_iter().for_each(|held| search.spread([position].into_iter(), held));
            }
        }
        search.in_varargs = has_argument;
        search.spread([0].into_iter(), arguments);
        steps += search.steps;

        let position = search.start_of(word);
        let (instruction, held) = (Instruction(code[position]), search.before[position].unwrap_or_default());
        let a = usize::from(instruction.a());
        let passed = match instruction.op() {
            op::CALL => search.values(position, a + 1, instruction.b().into()),
            _ => one(a),
        };
        is_written = passed.clone().next_back().is_some_and(|value| held.has(value));
        arguments = Carriers::default();
        passed.enumerate().for_each(|(at, register)| arguments.set(one(at), held.has(register)));
    }
    (is_written, steps)
}
