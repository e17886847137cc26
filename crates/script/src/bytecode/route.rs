//! How code gets from a view or a copy of many values to one of them.
//!
//! A *stage* is the number of keys that have been taken on the way. The last stage is the value itself.

use super::flow::{Deed, Flow, Place, Registers};
use super::op::{self, Instruction};
use smallvec::{SmallVec, smallvec};

/// The registers that may hold each stage, or something made from it.
pub type Stages = SmallVec<[Registers; 1]>;

/// The default is that of a read of the value itself.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Route {
    pub keys: usize,
    /// The stage that the write replaces.
    pub written: Option<usize>,
    /// Whether the first key picks a view from a list.
    pub is_from_list: bool,
    /// The instructions that have a stage's key as a constant: the address of their code, their position, and the stage.
    pub constants: Vec<(usize, usize, usize)>,
}

/// As `Step::index` has them.
#[derive(Default)]
pub struct WrittenKeys {
    /// Those by which the code gets to the place that it assigns.
    path: Vec<u64>,
    /// If the value lies inside that, it may have been assigned in a copy by any key that the function assigns by.
    inside: Vec<u64>,
}

impl Route {
    pub fn nothing(&self) -> Stages {
        smallvec![Registers::default(); self.keys + 1]
    }

    /// Adds to `after` what an instruction makes of the stages before the last. A key that is no constant must be one of
    /// the write's own. So must a loop's, since the code may skip any other entry.
    pub fn follow(&self, (flow, position): (&Flow, usize), written: &WrittenKeys, before: &Stages, after: &mut Stages) {
        let (step, instruction) = (&flow.steps[position], Instruction(flow.code[position]));
        let is_in = |keys: &[u64]| step.index.is_some_and(|(_, key)| keys.contains(&key));
        for (stage, held) in before[..self.keys].iter().enumerate() {
            let takes_key = match instruction.op() {
                op::GETTABLEKS | op::GETTABLEN => {
                    self.constants.contains(&(flow.code.as_ptr().addr(), position, stage))
                }
                op::GETTABLE => (self.is_from_list && stage == 0) || is_in(&written.path) || is_in(&written.inside),
                op::FORGLOOP => is_in(&written.path),
                _ => {
                    after[stage] = after[stage] | step.carry_plainly(*held);
                    continue;
                }
            };
            after[stage] = after[stage] | held.without(step.lost);
            if takes_key && held.meets(step.sources) {
                after[stage + 1] = after[stage + 1] | step.results;
            }
        }
    }

    /// Whether the instruction may put another value in its place, in the view or the copy.
    pub fn replaces(&self, flow: &Flow, position: usize, held: &Stages) -> bool {
        let (step, is_computed) = (&flow.steps[position], Instruction(flow.code[position]).op() == op::SETTABLE);
        let is_insert =
            |(at, it): (usize, Instruction)| it.fallback_call(at) == Some(position) && it.a() == op::FAST_INSERT;
        held[..self.keys].iter().enumerate().any(|(stage, held)| match step.deed {
            Deed::Stores(table) => {
                held.has(table)
                    && (is_computed || self.constants.contains(&(flow.code.as_ptr().addr(), position, stage)))
            }
            Deed::CallsHelper | Deed::CallsOther => held.meets(step.sources) && !flow.instructions().any(is_insert),
            _ => false,
        })
    }

    /// Whether the instruction may learn anything of the value.
    pub fn sees(&self, flow: &Flow, position: usize, held: &Stages) -> bool {
        let only_passes = [op::MOVE, op::RETURN, op::GETTABLEKS, op::GETTABLEN];
        let first = if only_passes.contains(&Instruction(flow.code[position]).op()) { self.keys } else { 0 };
        held[first..].iter().any(|held| held.meets(flow.steps[position].sources))
    }
}

/// Whether the code names what it reads and what it assigns in the same way. Returns the number of steps too.
pub fn is_spelled_alike(read: Place, write: Place) -> (bool, usize) {
    let Some(((code, read), (_, write))) = read.zip(write).filter(|(one, other)| std::ptr::eq(one.0, other.0)) else {
        return (false, 0);
    };
    let flow = Flow::of(code);
    let [read, write] = [read, write].map(|word| flow.steps[flow.start_of(word)].spelling);
    (read.is_some() && read == write, code.len())
}

pub fn keys_to(flow: &Flow, route: &Route, write: usize) -> WrittenKeys {
    let mut index = flow.steps[write].index;
    let mut keys = WrittenKeys { path: Vec::from_iter(index.map(|(_, key)| key)), inside: Vec::new() };
    for step in flow.steps[..write].iter().rev() {
        if index.is_some_and(|(table, _)| step.spelling == Some(table)) {
            index = step.index;
            keys.path.extend(index.map(|(_, key)| key));
        }
    }
    if route.written.is_some_and(|written| written < route.keys) {
        let stores = flow.steps.iter().filter(|step| matches!(step.deed, Deed::Stores(_)));
        keys.inside.extend(stores.filter_map(|step| Some(step.index?.1)));
    }
    keys
}
