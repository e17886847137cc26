//! Whether a handler may have kept the value that an instruction read, until after a wait.
//!
//! It has, if the value gets to the write, or is used in any way after a call, since any call may be the wait. It also has
//! if the value goes where the search cannot follow: into an older table, a closure, or a function that could leave it in
//! one. What is made from the value counts as the value, and so does what is set in a branch that it decides.

use super::flow::{Deed, Flow, MOST_STEPS, Place, Registers, Step};
use super::op::{self, Instruction};
use std::ops::Range;

/// What is known of the read, apart from its place.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Circumstances {
    /// A value can leave its outermost known function, which is a branch's or has further callers.
    pub has_more: bool,
    /// The same place has made the second look too. Only what gets round the loop to it is old.
    pub is_repeated: bool,
}

/// The registers that may hold the value, and those of them that may have done so since before the wait.
#[derive(Clone, Copy, Default, PartialEq)]
struct Holders {
    all: Registers,
    old: Registers,
}

enum Fate {
    Dropped,
    Returned,
    Kept,
}

/// The search of one function.
struct Search<'a> {
    flow: Flow<'a>,
    /// Where the read stands, or the call that has returned its value.
    read: usize,
    /// That is the read itself, so the value may be put back where it came from.
    is_innermost: bool,
    /// It is the handler's own function, whose upvalues are the script's constants.
    is_outermost: bool,
    is_repeated: bool,
    /// Where the write stands, or the call that has led to it.
    write: Option<usize>,
    steps: usize,
}

impl Search<'_> {
    fn puts_back(&self, step: &Step) -> bool {
        self.is_innermost && step.spelling.is_some() && step.spelling == self.flow.steps[self.read].spelling
    }

    /// The last position from which the code can get to the write.
    fn last(&self) -> usize {
        let Some(write) = self.write else { return self.flow.code.len() - 1 };
        let jumps_back = |(at, it): &(usize, Instruction)| it.target(*at).is_some_and(|target| target <= write);
        self.flow.instructions_from(write).filter(jumps_back).last().map_or(write, |(at, _)| at)
    }

    /// The code that a branch decides over. Its ways meet again at the end.
    fn decided_by(&mut self, branch: usize) -> Range<usize> {
        let instruction = Instruction(self.flow.code[branch]);
        let (next, target) = (branch + instruction.words(), instruction.target(branch).expect("it branches"));
        let mut span = next.min(target)..next.max(target);
        for (position, instruction) in self.flow.instructions_from(span.start) {
            if position >= span.end {
                break;
            }
            span.end = span.end.max(instruction.target(position).unwrap_or(0));
        }
        self.steps += span.len();
        span
    }

    /// Whether the instruction shows that the value is kept, or takes it out of sight.
    fn keeps(&self, position: usize, Holders { all, old }: Holders) -> bool {
        let step = &self.flow.steps[position];
        let takes_away = match step.deed {
            Deed::Stores(table) if old.has(table) => return true,
            _ if self.write == Some(position) => !self.is_repeated,
            Deed::CallsHelper if self.is_outermost && self.write.is_some() => false,
            Deed::CallsHelper | Deed::CallsOther => !self.is_repeated && !self.puts_back(step),
            Deed::Stores(_) => !self.puts_back(step),
            Deed::Shares => true,
            _ => false,
        };
        old.meets(step.sources) || all.meets(step.sources) && (takes_away || step.results.meets(step.shared))
    }

    fn may_wait(&self, position: usize) -> bool {
        let is_call =
            matches!(self.flow.steps[position].deed, Deed::CallsNative | Deed::CallsHelper | Deed::CallsOther);
        if self.is_repeated { position == self.read } else { is_call }
    }

    fn follow(&mut self) -> Fate {
        let (first, last) = (Holders { all: self.flow.steps[self.read].results, ..Holders::default() }, self.last());
        let mut pending = Vec::from_iter(self.flow.successors(self.read).map(|next| (next, first)));
        let (mut before, mut fate) = (vec![Holders::default(); last + 1], Fate::Dropped);
        if first.all.meets(self.flow.steps[self.read].shared) {
            return Fate::Kept;
        }
        while let Some((position, Holders { all, old })) = pending.pop() {
            self.steps += 1;
            let Some(known) = before.get_mut(position) else { continue };
            let held @ Holders { all, old } = Holders { all: known.all | all, old: known.old | old };
            if std::mem::replace(known, held) == held {
                continue;
            }
            if self.keeps(position, held) || self.steps > MOST_STEPS {
                return Fate::Kept;
            }
            let step = self.flow.steps[position].clone();
            let (is_used, old) = (all.meets(step.sources), if self.may_wait(position) { all } else { old });
            let after = Holders { all: step.carry(all), old: old.without(step.lost) };
            pending.extend(self.flow.successors(position).map(|next| (next, after)));
            match step.deed {
                Deed::Returns if is_used => fate = Fate::Returned,
                Deed::Branches if is_used => {
                    let span = self.decided_by(position);
                    let decided = self.flow.steps.get(span.start..span.end.min(last + 1)).unwrap_or_default();
                    let all = decided.iter().fold(Registers::default(), |all, step| all | self.set_by(step));
                    if span.end <= last && (all.meets(step.shared) || self.sets_upvalue(&span)) {
                        return Fate::Kept;
                    }
                    if decided.iter().any(|step| step.deed == Deed::Returns) {
                        fate = Fate::Returned;
                    }
                    let old = if span.clone().take(decided.len()).any(|it| self.may_wait(it)) {
                        all
                    } else {
                        Registers::default()
                    };
                    pending.push((span.end, Holders { all, old }));
                }
                _ => {}
            }
        }
        fate
    }

    fn sets_upvalue(&self, span: &Range<usize>) -> bool {
        let mut within = self.flow.instructions_from(span.start).take_while(|(position, _)| *position < span.end);
        within.any(|(_, instruction)| instruction.op() == op::SETUPVAL)
    }

    fn set_by(&self, step: &Step) -> Registers {
        match step.deed {
            Deed::Stores(table) if !self.puts_back(step) => Registers::of([table]),
            _ => step.results,
        }
    }
}

/// Both lists have the innermost function first. Returns the number of steps too.
pub fn is_kept(
    read: &[Place],
    Circumstances { has_more, is_repeated }: Circumstances,
    write: &[Place],
) -> (bool, usize) {
    let identity = |place: &Place| place.map(|(code, word)| (code.as_ptr(), word));
    let mut steps = 0;
    for (depth, (code, word)) in read.iter().enumerate().filter_map(|(depth, place)| Some((depth, (*place)?))) {
        let (flow, callers) = (Flow::of(code), &read[depth + 1..]);
        // The same function, called from the same places, is taken to be still running.
        let find_write = |(at, place): (usize, &Place)| {
            let (_, word) = place.filter(|(other, _)| std::ptr::eq(*other, code))?;
            let is_same = callers.iter().zip(&write[at + 1..]).all(|(one, other)| identity(one) == identity(other));
            is_same.then(|| flow.start_of(word))
        };
        let (read, write) = (flow.start_of(word), write.iter().enumerate().find_map(find_write));
        let (is_innermost, is_outermost) = (depth == 0, !has_more && callers.iter().all(Option::is_none));
        let mut search = Search { flow, read, is_innermost, is_outermost, is_repeated, write, steps: code.len() };
        let fate = search.follow();
        steps += search.steps;
        if !matches!(fate, Fate::Returned) || write.is_some() {
            return (matches!(fate, Fate::Kept), steps);
        }
    }
    (has_more, steps)
}
