//! What each instruction of a running function does with the values in its registers. `carry` and `keep` search this.

use super::op::{self, Instruction};
use std::ops::{BitOr, Range};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A function's code and a position inside one of its instructions. None for a native function.
pub type Place<'a> = Option<(&'a [u32], usize)>;

/// Bounds the work on a hostile function.
pub const MOST_STEPS: usize = 100_000;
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

    pub fn has(self, register: usize) -> bool {
        self.meets(Registers::of([register]))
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

/// What an instruction does with its sources, apart from making its results of them.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Deed {
    #[default]
    Nothing,
    Branches,
    Returns,
    /// Puts them in a table to which nothing else refers yet.
    Builds,
    /// Puts them in the table in this register.
    Stores(usize),
    /// Gives them to a closure or an upvalue.
    Shares,
    /// A builtin or a `world` function, which may wait, and does not keep them.
    CallsNative,
    /// A function from an upvalue, whose arguments are constants but for one.
    CallsHelper,
    CallsOther,
}

#[derive(Clone, Default)]
pub struct Step {
    pub deed: Deed,
    pub sources: Registers,
    pub results: Registers,
    /// Its results, and all else that it overwrites.
    pub lost: Registers,
    /// A call's arguments, or else the one value that it stores.
    pub passed: Range<usize>,
    /// A hash of how the code names the table and key, or the receiver and first argument of a method.
    pub spelling: Option<u64>,
    /// The spelling of the table, if it gets or sets an entry.
    pub table: Option<u64>,
    /// The registers that closures share by now.
    pub shared: Registers,
}

impl Step {
    /// What holds a value, or something made from it, after this instruction.
    pub fn carry(&self, held: Registers) -> Registers {
        held.without(self.lost) | if held.meets(self.sources) { self.results } else { Registers::default() }
    }

    /// The same, but a new table does not count as what it holds.
    pub fn carry_plainly(&self, held: Registers) -> Registers {
        if self.deed == Deed::Builds { held } else { self.carry(held) }
    }
}

/// What the code just above has left in a register.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Other,
    Constant,
    Import,
    /// Or a field of one.
    Upvalue,
    /// A table to which nothing else refers yet.
    NewTable,
    Method,
    /// Of a constant, as in an interpolated string.
    StringMethod,
}

pub struct Flow<'a> {
    pub code: &'a [u32],
    /// By position.
    pub steps: Vec<Step>,
}

impl<'a> Flow<'a> {
    pub fn of(code: &'a [u32]) -> Flow<'a> {
        let mut flow = Flow { code, steps: Vec::with_capacity(code.len()) };
        let mut reader = Reader::new();
        for (position, instruction) in flow.instructions() {
            flow.steps.resize(position, Step::default());
            flow.steps.push(reader.read(position, instruction, code.get(position + 1).copied().unwrap_or(0)));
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
struct Reader {
    /// By register, with room for those that a loop or a method has after its first.
    origins: [Origin; REGISTERS + 4],
    spellings: [u64; REGISTERS + 4],
    shared: Registers,
    /// Where the values end that the last call or `...` left for an instruction that takes any number.
    open_end: usize,
    /// The call that the last fast call may skip, and whether its builtin leaves its arguments nowhere.
    fast_call: (usize, bool),
}

pub fn spell(outer: u64, inner: u64) -> u64 {
    xxh3_64_with_seed(&inner.to_le_bytes(), outer)
}

impl Reader {
    fn new() -> Reader {
        let (origins, spellings) = ([Origin::Other; _], std::array::from_fn(|register| register as u64));
        Reader { origins, spellings, shared: Registers::default(), open_end: 0, fast_call: (usize::MAX, false) }
    }

    /// The values from `first`, of which there are `count - 1`, or any number if `count` is 0.
    fn values(&self, first: usize, count: usize) -> Range<usize> {
        first..if count == 0 { self.open_end } else { first + count - 1 }
    }

    fn read(&mut self, position: usize, instruction: Instruction, next_word: u32) -> Step {
        use Deed::*;
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let (one, none) = (|register: usize| register..register + 1, 0..0);
        let (aux, mut passed, mut lost) = (next_word as u8 as usize, one(a), Registers::default());
        let (deed, sources, results) = match instruction.op() {
            op::MOVE | op::GETTABLEKS | op::GETTABLEN | op::ADDK..=op::POWK | op::IDIVK => (Nothing, vec![b], one(a)),
            op::ANDK | op::ORK | op::NOT..=op::LENGTH => (Nothing, vec![b], one(a)),
            op::GETTABLE | op::ADD..op::ADDK | op::AND | op::OR | op::IDIV => (Nothing, vec![b, c], one(a)),
            op::SUBRK | op::DIVRK => (Nothing, vec![c], one(a)),
            op::CONCAT => (Nothing, Vec::from_iter(b..=c), one(a)),
            op::LOADNIL..=op::LOADK | op::LOADKX | op::GETGLOBAL | op::GETIMPORT => (Nothing, vec![], one(a)),
            op::NEWTABLE | op::DUPTABLE | op::NEWCLOSURE | op::DUPCLOSURE | op::GETUPVAL => (Nothing, vec![], one(a)),
            op::GETVARARGS => (Nothing, vec![], a..a + b.max(2) - 1),
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN => {
                let sources = [a].into_iter().chain((instruction.op() == op::SETTABLE).then_some(c));
                match self.origins[b] {
                    Origin::NewTable => (Builds, sources.chain([b]).collect(), one(b)),
                    _ => (Stores(b), sources.collect(), none),
                }
            }
            op::SETLIST => (Builds, self.values(b, c).chain([a]).collect(), one(a)),
            op::NAMECALL => (Nothing, vec![b], a..a + 2),
            op::CALL => {
                (passed, lost) = (self.values(a + 1, b), Registers::from(a));
                (
                    self.deed_of_call(position, a, passed.clone()),
                    passed.clone().chain([a]).collect(),
                    a..a + if c == 0 { 1 } else { c - 1 },
                )
            }
            op::JUMPIF | op::JUMPIFNOT | op::JUMPXEQKNIL..=op::JUMPXEQKS => (Branches, vec![a], none),
            op::JUMPIFEQ..=op::JUMPIFNOTLT => (Branches, vec![a, aux], none),
            op::FORNPREP | op::FORNLOOP => (Branches, Vec::from_iter(a..a + 3), one(a + 2)),
            // A loop's key is no old value.
            op::FORGLOOP => {
                lost = Registers::from(a + 3);
                (Branches, Vec::from_iter(a..a + 3), one(a + 4))
            }
            op::RETURN => (Returns, self.values(a, b).collect(), none),
            op::SETUPVAL | op::SETGLOBAL => (Shares, vec![a], none),
            op::CAPTURE if instruction.a() != op::CAPTURE_UPVALUE => (Shares, vec![b], none),
            _ => (Nothing, vec![], none),
        };
        let spelling = self.spelling_of(instruction, next_word, &passed);
        let table = matches!(instruction.op(), op::GETTABLE..=op::SETTABLEN).then(|| self.spellings[b]);
        self.note(position, instruction, next_word, (&sources, results.clone()), spelling);
        let (sources, results) = (Registers::of(sources), Registers::of(results));
        Step { deed, sources, results, lost: lost | results, passed, spelling, table, shared: self.shared }
    }

    fn deed_of_call(&self, position: usize, callee: usize, arguments: Range<usize>) -> Deed {
        let variables = arguments.filter(|it| self.origins.get(*it) != Some(&Origin::Constant));
        match (self.fast_call, self.origins[callee]) {
            ((call, true), _) if call == position => Deed::Nothing,
            ((call, false), _) if call == position => Deed::CallsOther,
            (_, Origin::StringMethod) => Deed::Nothing,
            (_, Origin::Import) => Deed::CallsNative,
            (_, Origin::Upvalue) if variables.count() <= 1 => Deed::CallsHelper,
            _ => Deed::CallsOther,
        }
    }

    fn spelling_of(&self, instruction: Instruction, next_word: u32, passed: &Range<usize>) -> Option<u64> {
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        match instruction.op() {
            op::GETTABLEKS | op::SETTABLEKS => Some(spell(self.spellings[b], next_word.into())),
            op::GETTABLEN | op::SETTABLEN => Some(spell(self.spellings[b], !(c as u64))),
            op::GETTABLE | op::SETTABLE => Some(spell(self.spellings[b], self.spellings[c])),
            op::CALL if self.origins[a] == Origin::Method && passed.len() > 1 => {
                Some(spell(self.spellings[a + 1], self.spellings[a + 2]))
            }
            _ => None,
        }
    }

    fn note(
        &mut self,
        position: usize,
        instruction: Instruction,
        next_word: u32,
        (sources, results): (&[usize], Range<usize>),
        spelling: Option<u64>,
    ) {
        let (a, b) = (usize::from(instruction.a()), usize::from(instruction.b()));
        let (unique, operands) = (spell(position as u64, u64::MAX), u64::from(instruction.0 & !0xff00));
        let (origin, spelling) = match instruction.op() {
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN | op::SETLIST => (Origin::NewTable, unique),
            op::NEWTABLE | op::DUPTABLE => (Origin::NewTable, unique),
            op::LOADNIL..=op::LOADK => (Origin::Constant, spell(0, operands)),
            op::GETUPVAL => (Origin::Upvalue, spell(0, operands)),
            op::GETTABLEKS if self.origins[b] == Origin::Upvalue => (Origin::Upvalue, spelling.unwrap_or(unique)),
            op::GETIMPORT => (Origin::Import, spell(1, next_word.into())),
            op::MOVE => (Origin::Other, self.spellings[b]),
            op::NAMECALL if self.origins[b] == Origin::Constant => (Origin::StringMethod, self.spellings[b]),
            op::NAMECALL => (Origin::Method, self.spellings[b]),
            _ => (Origin::Other, spelling.unwrap_or(unique)),
        };
        let copied = sources.iter().filter(|it| **it < REGISTERS && self.origins[**it] == Origin::NewTable);
        copied.collect::<Vec<_>>().into_iter().for_each(|table| self.origins[*table] = Origin::Other);
        for result in results.take_while(|it| *it < REGISTERS) {
            (self.origins[result], self.spellings[result]) = (origin, spelling);
        }
        if instruction.leaves_open_list() {
            self.open_end = a + 1;
        }
        if instruction.op() == op::CAPTURE && instruction.a() == op::CAPTURE_VARIABLE {
            self.shared = self.shared | Registers::of([b]);
        }
        if let Some(call) = instruction.fallback_call(position) {
            self.fast_call = (call, instruction.op() != op::FASTPCALL && !op::FAST_STORES.contains(&instruction.a()));
        }
    }
}
