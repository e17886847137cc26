//! Whether a loop does the same with a value in every round in which it uses it at all.

use super::flow::{Flow, MOST_STEPS, Place, Registers};
use super::op::{self, Instruction};

/// For the call that begins a `for ... in` loop, the instruction that fetches each entry. Any other stands for itself.
fn fetch_of(flow: &Flow, word: usize) -> usize {
    let position = flow.start_of(word);
    let next = flow.instructions_from(position).nth(1).filter(|(_, next)| next.op() == op::FORGPREP);
    let next = next.filter(|_| Instruction(flow.code[position]).op() == op::CALL);
    next.and_then(|(at, next)| next.target(at)).unwrap_or(position)
}

/// The start of the code that runs straight to the write.
fn straight_from(flow: &Flow, write: usize) -> usize {
    let ends = flow.instructions().filter_map(|(at, it)| Some([at + it.words(), it.target(at)?]));
    // A safepoint jumps to the next instruction.
    ends.filter(|[next, target]| next != target).flatten().filter(|end| *end <= write).max().unwrap_or(0)
}

/// Whether `new` repeats the read `old`, and every use of its value runs straight on to the write. So an earlier round
/// can have checked nothing that this one does not. Returns the number of steps too.
pub fn is_alike(old: Place, new: Place, write: Place) -> (bool, usize) {
    let (Some((code, old)), Some(new), Some(write)) = (old, new, write) else { return (false, 0) };
    if !std::ptr::eq(code, new.0) || !std::ptr::eq(code, write.0) {
        return (false, 0);
    }
    let (flow, mut steps) = (Flow::of(code), code.len());
    let (read, write) = (flow.start_of(new.1), flow.start_of(write.1));
    if read != flow.start_of(old) && read != fetch_of(&flow, old) {
        return (false, steps);
    }
    let straight = straight_from(&flow, write)..=write;
    let mut pending = Vec::from_iter(flow.successors(read).map(|next| (next, flow.steps[read].results)));
    // Past a loop's end, its variables hold nothing.
    if Instruction(code[read]).op() == op::FORGLOOP {
        pending.remove(0);
    }
    let mut before = vec![Registers::default(); code.len()];
    while let Some((position, held)) = pending.pop() {
        steps += 1;
        let is_open = position != read && !straight.contains(&position);
        let Some(known) = before.get_mut(position).filter(|known| is_open && **known | held != **known) else {
            continue;
        };
        *known = *known | held;
        if held.meets(flow.steps[position].sources) || steps > MOST_STEPS {
            return (false, steps);
        }
        pending.extend(flow.successors(position).map(|next| (next, held.without(flow.steps[position].lost))));
    }
    (true, steps)
}
