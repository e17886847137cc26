//! Follows one register through the next few instructions, to recognise two idioms that the compiler spreads over several.
//!
//! Each search is short, and any doubt gives the answer no.

use super::op::{self, Instruction};
use super::parameters::may_read;
use smallvec::{SmallVec, smallvec};

/// How many instructions one search may look at.
pub const STEPS_MAX: usize = 64;

/// A *count* fetches an entry, adds to it or takes from it, and stores the sum under the same key, with no other use of either
/// value. If a count begins at `fetch`, this is the position of its store.
///
/// The walk of reaches and the running turn both ask here, so that they mean the same by a count.
pub fn end_of_count(code: &[Instruction], fetch: usize) -> Option<usize> {
    let first = *code.get(fetch).filter(|it| matches!(it.op(), op::GETTABLEKS | op::GETTABLE))?;
    let (old, mut last_target) = (first.a(), 0);
    for (at, it) in instructions_from(code, fetch + first.words()) {
        if reads(code, at, old) {
            let (store, end) = (*code.get(at + 1)?, at + 1 + first.words());
            let adds =
                matches!(it.op(), op::ADDK | op::SUBK) || (matches!(it.op(), op::ADD | op::SUB) && it.c() != old);
            let has_same_key = match (first.op(), store.op()) {
                (op::GETTABLEKS, op::SETTABLEKS) => code.get(at + 2)?.0 == code[fetch + 1].0,
                (op::GETTABLE, op::SETTABLE) => store.c() == first.c() && first.c() < old.min(it.a()),
                _ => false,
            };
            let stores_sum = adds && it.b() == old && has_same_key && store.a() == it.a() && store.b() != it.a();
            let is_blind = || is_dead(code, end, old) && (it.a() == old || is_dead(code, end, it.a()));
            return (stores_sum && last_target <= at && is_blind()).then_some(at + 1);
        }
        // What is added is worked out in higher registers.
        let only_jumps = (it.target(at).is_some() && it.op() != op::LOADB) || it.fallback_call(at).is_some();
        if leaves(it, at) || (it.a() <= old && !only_jumps && it.op() != op::NOP) {
            return None;
        }
        last_target = last_target.max(it.target(at).unwrap_or(0));
    }
    None
}

/// The constants that name the fields which are always set in the table that is made at `made`, before anything can see it.
pub fn fields_set_at_once(code: &[Instruction], made: usize) -> SmallVec<[u32; 8]> {
    let (table, mut last_target, mut fields) = (code[made].a(), 0, SmallVec::new());
    for (at, it) in instructions_from(code, made + 1) {
        if it.op() == op::SETTABLEKS && it.b() == table && it.a() != table {
            fields.extend((last_target <= at).then(|| code[at + 1].0));
        } else if leaves(it, at) || reads(code, at, table) {
            break;
        }
        last_target = last_target.max(it.target(at).unwrap_or(0));
    }
    fields
}

fn instructions_from(code: &[Instruction], start: usize) -> impl Iterator<Item = (usize, Instruction)> {
    let at = |position: usize| Some((position, *code.get(position)?));
    std::iter::successors(at(start), move |(position, it)| at(position + it.words())).take(STEPS_MAX)
}

/// Whether it returns, or may jump backwards.
fn leaves(it: Instruction, at: usize) -> bool {
    it.op() == op::RETURN || it.target(at).is_some_and(|target| target <= at)
}

/// As `may_read`, but it knows where more instructions' runs of registers end.
fn reads(code: &[Instruction], at: usize, register: u8) -> bool {
    let it = code[at];
    let is_among = |first: u8, count: u8| (first..first.saturating_add(count)).contains(&register);
    match it.op() {
        op::ADD..op::ADDK | op::GETTABLE | op::AND | op::OR | op::IDIV => it.b() == register || it.c() == register,
        op::CONCAT => (it.b()..=it.c()).contains(&register),
        op::CALL if it.b() > 0 => is_among(it.a(), it.b()),
        op::FORNPREP..=op::FORGPREP_INEXT | op::FORGPREP_NEXT | op::FORGPREP => is_among(it.a(), 3),
        op::SETLIST if it.c() > 0 => it.a() == register || is_among(it.b(), it.c() - 1),
        op::CLOSEUPVALS => it.a() == register,
        op::NOP | op::JUMPX => false,
        _ => may_read(it, code.get(at + 1).filter(|_| it.words() > 1).map(|word| word.0), register),
    }
}

/// Whether every path from `start` overwrites the register, or returns, before it reads the register.
fn is_dead(code: &[Instruction], start: usize, register: u8) -> bool {
    let (mut open, mut seen): (SmallVec<[usize; 8]>, SmallVec<[usize; STEPS_MAX]>) = (smallvec![start], smallvec![]);
    while let Some(at) = open.pop() {
        if seen.contains(&at) {
            continue;
        }
        let Some(it) = code.get(at).filter(|_| seen.len() < STEPS_MAX && !reads(code, at, register)) else {
            return false;
        };
        seen.push(at);
        let is_overwritten = match it.op() {
            op::LOADNIL..=op::GETGLOBAL | op::GETUPVAL | op::GETIMPORT | op::GETTABLE => it.a() == register,
            op::GETTABLEKS | op::GETTABLEN | op::NEWCLOSURE | op::DUPCLOSURE => it.a() == register,
            op::ADD..=op::DUPTABLE => it.a() == register,
            op::NAMECALL => register.wrapping_sub(it.a()) < 2,
            op::CALL => it.a() <= register,
            _ => it.op() == op::RETURN,
        };
        if !is_overwritten {
            let goes_on = it.target(at).is_none() || !it.always_jumps();
            open.extend(it.target(at).into_iter().chain(goes_on.then_some(at + it.words())));
        }
    }
    true
}
