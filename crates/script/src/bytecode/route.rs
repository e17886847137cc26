//! How code gets from a view or a copy of many values to one of them.
//!
//! A *stage* is the number of keys that have been taken on the way. The last stage is the value itself.

use super::flow::{Deed, Flow, Place, Registers};
use super::makings::{Builtin, Made, Makings};
use super::op::{self, Instruction};
use lanternfall_model::Set;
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
    /// Those that fetch a known builtin, by address and position, and in that order.
    pub builtins: Vec<((usize, usize), Builtin)>,
}

/// The instructions that take an entry by one of the write's own keys, as the address of their code and their position.
pub type Takers = Set<(usize, usize)>;

impl Route {
    pub fn nothing(&self) -> Stages {
        smallvec![Registers::default(); self.keys + 1]
    }

    /// Adds to `after` what an instruction makes of the stages before the last. A key that is no constant must be one of
    /// the write's own. So must a loop's, since the code may skip any other entry.
    pub fn follow(&self, (flow, position): (&Flow, usize), takers: &Takers, before: &Stages, after: &mut Stages) {
        let (step, instruction) = (&flow.steps[position], Instruction(flow.code[position]));
        let is_taker = || takers.contains(&(flow.code.as_ptr().addr(), position));
        for (stage, held) in before[..self.keys].iter().enumerate() {
            let takes_key = match instruction.op() {
                op::GETTABLEKS | op::GETTABLEN => {
                    self.constants.contains(&(flow.code.as_ptr().addr(), position, stage))
                }
                op::GETTABLE => (self.is_from_list && stage == 0) || is_taker(),
                op::FORGLOOP => is_taker(),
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

/// The write, and the instructions that get the tables on its way.
fn path_to(flow: &Flow, write: usize) -> Vec<usize> {
    let (mut path, mut table) = (vec![write], flow.steps[write].table);
    for (position, step) in flow.steps[..write].iter().enumerate().rev() {
        if table.is_some() && step.spelling == table {
            table = step.table;
            path.push(position);
        }
    }
    path
}

/// The write's places have the innermost function first. Returns the number of steps too.
pub fn takers(route: &Route, write: &[Place]) -> (Takers, usize) {
    let (mut takers, mut all_steps, mut callees) = (Takers::default(), 0, None::<Set<u64>>);
    for (code, word) in write.iter().filter(|_| route.keys > 0).map_while(|place| *place) {
        let (flow, address) = (Flow::of(code), code.as_ptr().addr());
        let found = |position| route.builtins.binary_search_by_key(&(address, position), |it| it.0).ok();
        let (write, builtin_at) = (flow.start_of(word), |position| found(position).map(|at| route.builtins[at].1));
        let Makings { keys, passed, equals, steps } = Makings::of(&flow, write, builtin_at);
        let makings = |key: &Made| key.picked.into_iter().chain([key.making]);
        let makings_at = |position| keys.get(&position).into_iter().flat_map(makings);
        // A parameter's making is its number.
        let mut path: Set<u64> = match &callees {
            None => path_to(&flow, write).into_iter().flat_map(makings_at).collect(),
            Some(path) => (0..).zip(&passed).filter(|(at, _)| path.contains(at)).flat_map(|it| makings(it.1)).collect(),
        };
        path.extend(Vec::from_iter(equals.iter().filter(|pair| pair.iter().any(|it| path.contains(it))).flatten()));
        // If the value lies inside what is assigned, it may have been set in a copy by any key that the function assigns by.
        let is_inside = callees.is_none() && route.written.is_some_and(|written| written < route.keys);
        let stores = (0..code.len()).filter(|at| is_inside && matches!(flow.steps[*at].deed, Deed::Stores(_)));
        let inside = Set::from_iter(stores.flat_map(makings_at));
        let is_taken = |at: usize, key: &u64| {
            path.contains(key) || (Instruction(code[at]).op() == op::GETTABLE && inside.contains(key))
        };
        takers.extend(keys.iter().filter(|(at, key)| is_taken(**at, &key.making)).map(|(at, _)| (address, *at)));
        all_steps += steps;
        if !path.iter().any(|making| *making <= u8::MAX.into()) {
            break;
        }
        callees = Some(path);
    }
    (takers, all_steps)
}
