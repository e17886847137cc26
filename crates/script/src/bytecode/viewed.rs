//! Which fields of a view the code after a `world.read` can see. In doubt, it can see all of the view.

use super::flow::{Flow, Registers};
use super::op::{self, Instruction};
use std::collections::{BTreeMap, BTreeSet};

const MOST_STEPS: usize = 4_000;

/// The registers that may hold the view, and those that may hold its state.
#[derive(Clone, Copy, Default, PartialEq)]
struct Held {
    view: Registers,
    state: Registers,
}

/// The keys by which the function takes fields from the state of the view that the call at `word` returns. There are none
/// if it does anything else with that view or its state, apart from taking the id or the creator. Adds its work to `steps`.
pub fn fields<'a>(
    (code, word): (&[u32], usize),
    keys: impl Iterator<Item = (usize, &'a [u8])>,
    steps: &mut usize,
) -> Option<BTreeSet<&'a [u8]>> {
    if code.len() > MOST_STEPS {
        return None;
    }
    *steps += code.len();
    let (flow, keys) = (Flow::of(code), BTreeMap::from_iter(keys));
    let start = flow.start_of(word);
    let call = Instruction(code[start]);
    // With more results, the view may be a later one, as after `pcall`.
    if call.op() != op::CALL || !matches!(call.c(), 1 | 2) {
        return None;
    }
    let shared = flow.steps.last()?.shared;
    let (mut before, mut fields) = (vec![Held::default(); code.len()], BTreeSet::new());
    let mut pending = vec![(start + 1, Held { view: flow.steps[start].results, ..Held::default() })];
    while let Some((position, held)) = pending.pop() {
        *steps += 1;
        let known = before.get_mut(position).filter(|_| *steps < 2 * MOST_STEPS)?;
        let Held { view, state } = Held { view: known.view | held.view, state: known.state | held.state };
        if std::mem::replace(known, Held { view, state }) == *known {
            continue;
        }
        if shared.meets(view | state) {
            return None;
        }
        let (step, instruction) = (&flow.steps[position], Instruction(code[position]));
        let mut after = Held { view: view.without(step.lost), state: state.without(step.lost) };
        match instruction.op() {
            _ if !step.sources.meets(view | state) => {}
            op::MOVE => after = Held { view: step.carry(view), state: step.carry(state) },
            op::GETTABLEKS => {
                let key = *keys.get(&position)?;
                fields.extend(step.sources.meets(state).then_some(key));
                match step.sources.meets(view).then_some(key) {
                    Some(b"state") => after.state = after.state | step.results,
                    Some(b"id" | b"creator") | None => {}
                    Some(_) => return None,
                }
            }
            _ => return None,
        }
        pending.extend(flow.successors(position).map(|next| (next, after)));
    }
    Some(fields)
}
