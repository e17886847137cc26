//! What each instruction of a running function does with the values in its registers. `viewed` searches this.

use super::op::{self, Instruction};
use std::ops::{BitOr, Range};

const REGISTERS: usize = 256;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Registers([u64; REGISTERS / 64]);

impl Registers {
    pub fn of(registers: impl IntoIterator<Item = usize>) -> Registers {
        let mut set = Registers::default();
        registers.into_iter().filter(|it| *it < REGISTERS).for_each(|it| set.0[it / 64] |= 1 << (it % 64));
        set
    }

    fn from(first: usize) -> Registers {
        Registers(std::array::from_fn(|word| u64::MAX.unbounded_shl(first.saturating_sub(64 * word) as u32)))
    }

    pub fn meets(self, other: Registers) -> bool {
        self.without(other) != self
    }

    pub fn without(self, other: Registers) -> Registers {
        Registers(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }
}

impl BitOr for Registers {
    type Output = Registers;

    fn bitor(self, other: Registers) -> Registers {
        Registers(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

#[derive(Clone, Default)]
pub struct Step {
    pub sources: Registers,
    pub results: Registers,
    /// Its results, and all else that it overwrites.
    pub lost: Registers,
    /// The registers that closures share by now.
    pub shared: Registers,
}

impl Step {
    /// What holds a value, or something made from it, after this instruction.
    pub fn carry(&self, held: Registers) -> Registers {
        held.without(self.lost) | if held.meets(self.sources) { self.results } else { Registers::default() }
    }
}

pub struct Flow<'a> {
    pub code: &'a [u32],
    /// By position.
    pub steps: Vec<Step>,
}

impl<'a> Flow<'a> {
    pub fn of(code: &'a [u32]) -> Flow<'a> {
        let mut flow = Flow { code, steps: Vec::with_capacity(code.len()) };
        let mut reader = Reader::default();
        for (position, instruction) in flow.instructions() {
            flow.steps.resize(position, Step::default());
            flow.steps.push(reader.read(instruction, code.get(position + 1).copied().unwrap_or(0)));
        }
        flow.steps.resize(code.len(), Step::default());
        flow
    }

    pub fn instructions(&self) -> impl Iterator<Item = (usize, Instruction)> + use<'a> {
        self.instructions_from(0)
    }

    pub fn instructions_from(&self, first: usize) -> impl Iterator<Item = (usize, Instruction)> + use<'a> {
        let code = self.code;
        let at = move |position: usize| Some((position, Instruction(*code.get(position)?)));
        std::iter::successors(at(first), move |(position, instruction)| at(position + instruction.words()))
    }

    /// Where the instruction with this word starts. A fast call stands for the call that it skips.
    pub fn start_of(&self, word: usize) -> usize {
        let start = self.instructions().take_while(|(position, _)| *position <= word).last();
        start.map_or(0, |(position, instruction)| instruction.fallback_call(position).unwrap_or(position))
    }

    pub fn successors(&self, position: usize) -> impl Iterator<Item = usize> + use<> {
        let instruction = Instruction(self.code[position]);
        let goes_on = !matches!(instruction.op(), op::RETURN | op::JUMP | op::JUMPBACK | op::JUMPX);
        goes_on.then(|| position + instruction.words()).into_iter().chain(instruction.target(position))
    }
}

/// Goes through a function in the order of its code.
#[derive(Default)]
struct Reader {
    shared: Registers,
    /// Where the values end that the last call or `...` left for an instruction that takes any number.
    open_end: usize,
}

impl Reader {
    /// The values from `first`, of which there are `count - 1`, or any number if `count` is 0.
    fn values(&self, first: usize, count: usize) -> Range<usize> {
        first..if count == 0 { self.open_end } else { first + count - 1 }
    }

    fn read(&mut self, instruction: Instruction, next_word: u32) -> Step {
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let (one, none) = (|register: usize| register..register + 1, 0..0);
        let (aux, mut lost) = (next_word as u8 as usize, Registers::default());
        let (sources, results) = match instruction.op() {
            op::MOVE | op::GETTABLEKS | op::GETTABLEN | op::ADDK..=op::POWK | op::IDIVK => (vec![b], one(a)),
            op::ANDK | op::ORK | op::NOT..=op::LENGTH => (vec![b], one(a)),
            op::GETTABLE | op::ADD..op::ADDK | op::AND | op::OR | op::IDIV => (vec![b, c], one(a)),
            op::SUBRK | op::DIVRK => (vec![c], one(a)),
            op::CONCAT => (Vec::from_iter(b..=c), one(a)),
            op::LOADNIL..=op::LOADK | op::LOADKX | op::GETGLOBAL | op::GETIMPORT => (vec![], one(a)),
            op::NEWTABLE | op::DUPTABLE | op::NEWCLOSURE | op::DUPCLOSURE | op::GETUPVAL => (vec![], one(a)),
            op::GETVARARGS => (vec![], a..a + b.max(2) - 1),
            op::SETTABLE => (vec![a, c], none),
            op::SETTABLEKS | op::SETTABLEN => (vec![a], none),
            op::SETLIST => (self.values(b, c).chain([a]).collect(), one(a)),
            op::NAMECALL => (vec![b], a..a + 2),
            op::CALL => {
                lost = Registers::from(a);
                (self.values(a + 1, b).chain([a]).collect(), a..a + if c == 0 { 1 } else { c - 1 })
            }
            op::JUMPIF | op::JUMPIFNOT | op::JUMPXEQKNIL..=op::JUMPXEQKS => (vec![a], none),
            op::JUMPIFEQ..=op::JUMPIFNOTLT => (vec![a, aux], none),
            op::FORNPREP | op::FORNLOOP => (Vec::from_iter(a..a + 3), one(a + 2)),
            // A loop's key is no old value.
            op::FORGLOOP => {
                lost = Registers::from(a + 3);
                (Vec::from_iter(a..a + 3), one(a + 4))
            }
            op::RETURN => (self.values(a, b).collect(), none),
            op::SETUPVAL | op::SETGLOBAL => (vec![a], none),
            op::CAPTURE if instruction.a() != op::CAPTURE_UPVALUE => (vec![b], none),
            _ => (vec![], none),
        };
        if instruction.leaves_open_list() {
            self.open_end = a + 1;
        }
        if instruction.op() == op::CAPTURE && instruction.a() == op::CAPTURE_VARIABLE {
            self.shared = self.shared | Registers::of([b]);
        }
        let (sources, results) = (Registers::of(sources), Registers::of(results));
        Step { sources, results, lost: lost | results, shared: self.shared }
    }
}
