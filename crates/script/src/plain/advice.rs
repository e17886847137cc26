//! Foresees for `reach::advice` whether a handler can let go at each write or call, and whether two runs would then clash.
//!
//! A *rehearsal* reads a handler from its start to each write or call, and passes over whatever it cannot follow. From
//! there the real walk goes on, as if the handler were waiting. Names that only a run would show are taken to differ from
//! run to run. No result of a handler depends on this.

use super::builtins::Builtin;
use super::walk::{Body, Held, Path, Uses, Walk};
use super::{Access, Ahead, Reach};
use crate::bytecode::op::{self, Instruction};
use crate::heap::Heap;
use crate::luau::{Known, Prototype, Table, Upvalue, Val};
use crate::run::Run;
use lanternfall_model::{Map, Name};

const DEPTH_MAX: usize = 8;
/// How many instructions are read for one handler.
const STEPS_MAX: usize = 100_000;
/// Stands for a key or an id that is known only in a run.
const SOME_NAME: Name = Name::new_static("...");

/// A function with the values that it has captured, as far as they are known.
#[derive(Clone)]
struct Function<'a> {
    prototype: Prototype<'a>,
    globals: Table<'a>,
    upvalues: Vec<Val<'a>>,
}

impl<'a> Body<'a> for Function<'a> {
    fn prototype(&self) -> Prototype<'a> {
        self.prototype
    }

    fn globals(&self) -> Table<'a> {
        self.globals
    }

    fn upvalue(&self, number: usize) -> Option<Upvalue<'a>> {
        Some(Upvalue { value: *self.upvalues.get(number)?, is_variable: false })
    }
}

impl<'a> Function<'a> {
    fn of(value: Val<'a>) -> Option<Function<'a>> {
        let closure = value.closure()?;
        Some(Function {
            prototype: closure.prototype(),
            globals: closure.globals(),
            upvalues: closure.upvalues().collect(),
        })
    }

    /// The closure that the instruction at `position` makes.
    fn inner(&self, position: usize, path: &Path<'a>) -> Option<Function<'a>> {
        let capture = |it: &Instruction| match (it.a(), path.registers.get(usize::from(it.b()))) {
            (op::CAPTURE_UPVALUE, _) => self.upvalues[usize::from(it.b())],
            (_, Some(Held::Known(value))) => *value,
            _ => Val::NIL,
        };
        let upvalues = self.prototype.captures(position).map(capture).collect();
        Some(Function { prototype: self.prototype.made_at(position)?, globals: self.globals, upvalues })
    }
}

/// A function that has made a call, and what its registers held then.
struct Frame<'a> {
    function: Function<'a>,
    position: usize,
    path: Path<'a>,
}

struct Rehearsal<'a> {
    heap: &'a Heap,
    /// Its uses are those of the handler so far.
    walk: Walk<'a>,
    /// Outermost first. None stands for a caller that cannot be followed, such as `world.all`.
    frames: Vec<Option<Frame<'a>>>,
    steps: usize,
    verdicts: Vec<((Option<Name>, u32), Verdict)>,
}

/// What the rule for one letter makes of a write or call.
#[derive(PartialEq)]
pub enum Verdict {
    Free,
    /// Two runs cannot both wait here, for this reason and with this remedy.
    Clashes(String),
    /// The rule does not cover it.
    NotPlain,
}

/// The module and line of each of a handler's writes and calls, with the verdict.
pub fn advice<'a>(heap: &'a Heap, run: &'a Run, handler: Val<'a>) -> Vec<((Option<Name>, u32), Verdict)> {
    let walk = Walk::guessing(heap, run, SOME_NAME);
    let mut rehearsal = Rehearsal { heap, walk, frames: Vec::new(), steps: 0, verdicts: Vec::new() };
    if let Some(function) = Function::of(handler) {
        rehearsal.read(&function, &[Held::Known(heap.vm.main().known(Known::SelfProxy))]);
    }
    // A line may have several.
    rehearsal.verdicts.sort_by_key(|(_, verdict)| *verdict != Verdict::NotPlain);
    rehearsal.verdicts
}

impl<'a> Rehearsal<'a> {
    /// Reads each instruction once, in order. Where paths meet, the registers are those of the last.
    fn read(&mut self, function: &Function<'a>, arguments: &[Held<'a>]) {
        let prototype = function.prototype;
        self.steps += prototype.code().len();
        if self.frames.len() > DEPTH_MAX || self.steps > STEPS_MAX {
            return;
        }
        let mut path = Path::entering(prototype, arguments.iter().copied().take(prototype.parameters()));
        // The closures that have been made, by register, and whether each has been used. Their registers are unusable.
        let (mut closures, mut uses_at) = (Map::default(), Map::<usize, Uses>::default());
        let mut at_returns = Uses::new();
        for (position, instruction) in prototype.instructions() {
            self.join(uses_at.remove(&position).unwrap_or_default());
            let (register, source) = (usize::from(instruction.a()), usize::from(instruction.b()));
            self.walk.steps = 0;
            match instruction.op() {
                op::NEWCLOSURE | op::DUPCLOSURE => {
                    self.read_uncalled(closures.remove(&register));
                    closures.extend(function.inner(position, &path).map(|inner| (register, (inner, false))));
                    path.registers[register] = Held::Unusable;
                }
                op::MOVE
                    if path.registers[source] == Held::Unusable
                        && let Some((inner, is_called)) = closures.get_mut(&source) =>
                {
                    let moved = (inner.clone(), std::mem::replace(is_called, true));
                    self.read_uncalled(closures.insert(register, moved));
                    path.registers[register] = Held::Unusable;
                }
                op::CALL => {
                    self.frames.push(Some(Frame { function: function.clone(), position, path: path.clone() }));
                    let result = self.call(&path, instruction, &mut closures);
                    self.frames.pop();
                    path.take_results(instruction, result);
                }
                op::RETURN => at_returns.append(&mut self.walk.uses),
                op::CAPTURE => {}
                _ if self.walk.step(function, position, &mut path).is_none()
                    && instruction.target(position).is_none() =>
                {
                    path.registers.get_mut(register).into_iter().for_each(|held| *held = Held::Data);
                }
                _ => {}
            }
            if let Some(target) = instruction.target(position) {
                uses_at.entry(target).or_default().extend(self.walk.uses.iter().cloned());
                if instruction.always_jumps() && target > position {
                    self.walk.uses.clear();
                }
            }
        }
        self.join(at_returns);
        closures.into_values().for_each(|closure| self.read_uncalled(Some(closure)));
    }

    fn join(&mut self, uses: Uses) {
        uses.into_iter().for_each(|(part, access)| self.walk.note(part, access.unwrap_or(Access::Reads)));
    }

    fn read_uncalled(&mut self, closure: Option<(Function<'a>, bool)>) {
        if let Some((function, false)) = closure {
            self.frames.push(None);
            self.read(&function, &[]);
            self.frames.pop();
        }
    }

    /// Returns the first result.
    fn call(
        &mut self,
        path: &Path<'a>,
        call: Instruction,
        closures: &mut Map<usize, (Function<'a>, bool)>,
    ) -> Held<'a> {
        let builtin = |held: Held| if let Held::Known(value) = held { self.walk.builtins.get(value) } else { None };
        let first = usize::from(call.a());
        let at = first + usize::from(builtin(path.registers[first]) == Some(Builtin::Pcall));
        let (callee, builtin) = (path.registers[at], builtin(path.registers[at]));
        let arguments = path.list(first + 1, call.b().into()).get(at - first..).unwrap_or_default();
        let function = match callee {
            Held::Known(value) => Function::of(value),
            Held::Unusable => closures.remove(&at).map(|(function, _)| function),
            _ => None,
        };
        match (function, builtin) {
            (Some(function), _) => self.read(&function, arguments),
            (_, Some(Builtin::Write | Builtin::Call)) => self.judge(),
            _ => {}
        }
        match builtin {
            // Like a send, each is an effect on the world outside.
            Some(Builtin::Write | Builtin::Call | Builtin::Trade) => self.walk.note(Reach::Sends, Access::Counts),
            Some(_) => return self.walk.call(path, callee, arguments).unwrap_or(Held::Data),
            None => {}
        }
        Held::Data
    }

    /// At a write or a call.
    fn judge(&mut self) {
        let Some(Some(Frame { function, position, .. })) = self.frames.last() else { return };
        let verdict = match self.plain_ahead() {
            Some((walk, ahead)) => self.clash(walk, ahead).map_or(Verdict::Free, Verdict::Clashes),
            None => Verdict::NotPlain,
        };
        self.verdicts.push((function.prototype.place(*position), verdict));
    }

    /// Whether the next run can get to this wait without telling that this one has yet to end.
    fn may_follow_itself(&self, ahead: &[(Reach, Access)]) -> bool {
        let has_looked = self.walk.reads_others || self.walk.takes_time;
        let meet = |one: &Reach, other: &Reach| match (one, other) {
            (Reach::Key(_, key), Reach::Key(..)) => one == other && *key != SOME_NAME,
            (Reach::Key(one, _) | Reach::Store(one), Reach::Key(other, _) | Reach::Store(other)) => one == other,
            _ => one == other,
        };
        let so_far = self.walk.uses.iter().map(|(part, access)| (part, access.unwrap_or(Access::Reads)));
        ahead.iter().map(|(part, access)| (part, *access)).chain(so_far).all(|(part, access)| match part {
            Reach::Sends | Reach::Spawns => false,
            Reach::Clock => !has_looked,
            _ => access == Access::Reads || !self.walk.uses.iter().any(|(used, _)| meet(used, part)),
        })
    }

    /// A view or the time gives a run its place in the order, which its sends, emits and spawns must then keep.
    fn obstacle_after_look(&self, ahead: &[(Reach, Access)]) -> Option<String> {
        let has = |wanted: Reach| ahead.iter().any(|(part, _)| *part == wanted);
        let rest = if has(Reach::Spawns) {
            "spawns after it; spawn in another handler, by world.send"
        } else if has(Reach::Clock) && (has(Reach::Sends) || has(Reach::Emits)) {
            "takes the time after it, for a send or emit; take that before the wait too"
        } else {
            return None;
        };
        let has_looked = self.walk.reads_others || self.walk.takes_time;
        has_looked.then(|| format!("it takes a view or the time before the wait, and {rest}"))
    }

    /// What the handler would keep at the innermost call, if it could let go there.
    fn plain_ahead(&self) -> Option<(Walk<'a>, Vec<(Reach, Access)>)> {
        let mut walk = Walk::guessing(self.heap, self.walk.run, SOME_NAME);
        for frame in self.frames.iter().rev() {
            let Frame { function, position, path } = frame.as_ref()?;
            let mut path = path.clone();
            path.take_results(function.prototype.code()[*position], Held::Data);
            walk.follow(function, position + 1, path)?;
        }
        let has_used_state =
            self.walk.uses.iter().any(|(part, _)| matches!(part, Reach::Field(_) | Reach::Key(..) | Reach::Store(_)));
        let ahead = match walk.found().filter(|_| !(walk.sleeps && has_used_state))? {
            Ahead::Uses(ahead) => ahead,
            Ahead::ReadsOfOthers | Ahead::ReadsOrSleep => Vec::new(),
        };
        let is_effect =
            |(part, access): &(Reach, Option<Access>)| *access > Some(Access::Reads) && !matches!(part, Reach::Key(..));
        (ahead.is_empty() || !self.walk.uses.iter().any(is_effect)).then_some((walk, ahead))
    }

    /// Why two runs cannot both keep this, and the remedy.
    fn clash(&self, mut walk: Walk<'a>, ahead: Vec<(Reach, Access)>) -> Option<String> {
        if ahead.is_empty() || self.may_follow_itself(&ahead) {
            return None;
        }
        let after_look = self.obstacle_after_look(&ahead);
        ahead.into_iter().for_each(|(part, access)| walk.note(part, access));
        self.walk.uses.iter().for_each(|(part, access)| walk.note(part.clone(), access.unwrap_or(Access::Reads)));
        let is_listed = |store: &Name| walk.uses.iter().any(|(part, _)| *part == Reach::Store(store.clone()));
        let mut changed = walk.uses.iter().filter(|(_, access)| *access == Some(Access::Changes));
        let clash = changed.find_map(|(part, _)| match part {
            Reach::Field(field) => Some(format!(
                "each run uses and changes self.state.{field}; only add to it with +=, or give each a key of its own in a store"
            )),
            Reach::Key(store, key) if *key != SOME_NAME || is_listed(store) => {
                Some(format!("each run changes what the next reads of store {store}; use only a key of its own"))
            }
            Reach::Timer(_) | Reach::Timers => Some("each run then sets or cancels a timer; use world.send".into()),
            _ => None,
        });
        clash.or(after_look)
    }
}
