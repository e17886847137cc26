//! Lists a script's *leaves*: the handlers that cannot write, call or trade, nor take a view of `event.from`.
//!
//! A leaf may have loops and any data. Only its calls matter, and each must name what it calls: a global, a constant of
//! the script, a function that is written inside the caller, or a member of a table. A member stands for every function
//! that any of the script's lasting tables holds under that name. A handler that calls anything else is no leaf.

use super::STEP_COST;
use super::builtins::{Builtin, Builtins, look_up, store_methods};
use crate::budget::STRETCH_COST;
use crate::bytecode::op::{self, Instruction};
use crate::heap::Heap;
use crate::luau::{Kind, Prototype, Ref, Stack, Table, Val};
use lanternfall_model::{Map, Name, Set};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leaf {
    AwaitsNoLetter,
    /// It reads, and another handler of its script may write or call. A read waits for its object's letters to the same
    /// target, so a call to this leaf can close a circle.
    MayAwaitLetters,
}

/// Where the function in a register has come from.
#[derive(Clone, Copy)]
enum Origin<'a> {
    Value(Val<'a>),
    Member(Val<'a>),
    /// It is written inside this function, and is searched with it.
    Inside,
    Unknown,
}

struct Function<'a> {
    prototype: Prototype<'a>,
    globals: Table<'a>,
    upvalues: Vec<Origin<'a>>,
}

struct Search<'a> {
    stack: Stack<'a>,
    builtins: &'a Builtins,
    /// The functions that lasting tables hold, by the identity of their names.
    members: Map<usize, Vec<Val<'a>>>,
    steps: u64,
}

/// What one handler reaches.
#[derive(Default)]
struct Reached<'a> {
    seen: Set<usize>,
    unsearched: Vec<Function<'a>>,
    has_read: bool,
    names_caller: bool,
}

/// Also returns the cost. Once that is a stretch's worth, no further handler is a leaf.
#[cold]
pub fn leaves(heap: &Heap, handlers: &Ref, names: &[Name]) -> (Map<Name, Leaf>, u64) {
    let stack = heap.vm.main();
    let mut search = Search { stack, builtins: heap.builtins(), members: Map::default(), steps: 0 };
    search.list_members(stack.kept(handlers));
    let handler = |name: &Name| Some(stack.kept(handlers).table()?.field(stack.new_text(name.as_bytes())));
    let reached = Vec::from_iter(names.iter().filter_map(|name| Some((name, search.reach(handler(name)?)?))));
    let has_letters = reached.len() < names.len();
    let kind = |it: Reached| if it.has_read && has_letters { Leaf::MayAwaitLetters } else { Leaf::AwaitsNoLetter };
    let leaves = reached.into_iter().filter(|(_, it)| !(it.has_read && it.names_caller));
    (leaves.map(|(name, it)| (name.clone(), kind(it))).collect(), STEP_COST * search.steps)
}

impl<'a> Search<'a> {
    fn spend(&mut self, steps: usize) -> Option<()> {
        self.steps += steps as u64;
        (STEP_COST * self.steps <= STRETCH_COST).then_some(())
    }

    /// The script has loaded within its budget, which bounds this too.
    fn list_members(&mut self, handlers: Val<'a>) {
        let (mut seen, mut unlisted) = (Set::default(), vec![handlers]);
        unlisted.extend(store_methods(self.stack).map(Table::value));
        while let Some(value) = unlisted.pop() {
            self.steps += 1;
            if !matches!(value.kind(), Kind::Table | Kind::Function) || !seen.insert(value.identity()) {
                continue;
            }
            if let Some(closure) = value.closure() {
                unlisted.extend(closure.upvalues().chain([closure.globals().value()]));
            }
            let Some(table) = value.table() else { continue };
            unlisted.extend((0..).map_while(|at| table.element(at)).chain(table.metatable().map(Table::value)));
            for (name, member) in table.fields() {
                unlisted.push(member);
                if member.kind() == Kind::Function {
                    self.members.entry(name.identity()).or_default().push(member);
                }
            }
        }
    }

    /// Gives nothing if the handler may write, call or trade.
    fn reach(&mut self, handler: Val<'a>) -> Option<Reached<'a>> {
        let mut reached = Reached::default();
        self.call(&[Origin::Value(handler)], &mut reached)?;
        while let Some(function) = reached.unsearched.pop() {
            self.search(&function, &mut reached)?;
        }
        Some(reached)
    }

    fn search(&mut self, function: &Function<'a>, reached: &mut Reached<'a>) -> Option<()> {
        let Function { prototype, globals, upvalues } = function;
        let code = prototype.code();
        self.spend(2 * code.len())?;
        let targets: Set<usize> = prototype.instructions().filter_map(|(at, jump)| jump.target(at)).collect();
        let mut origins = [Origin::Unknown; 256];
        for (position, instruction) in prototype.instructions() {
            let (a, b) = (usize::from(instruction.a()), usize::from(instruction.b()));
            let operand = code.get(position + 1).map_or(0, |word| word.0);
            let global = |table: Val<'a>, name| look_up(self.stack, table.table()?, prototype.constant(name)?);
            let origin = match instruction.op() {
                op::GETUPVAL => upvalues[b],
                op::GETGLOBAL => global(globals.value(), operand).map_or(Origin::Unknown, Origin::Value),
                op::GETIMPORT => {
                    op::import_path(operand).try_fold(globals.value(), global).map_or(Origin::Unknown, Origin::Value)
                }
                op::GETTABLEKS | op::NAMECALL => {
                    let name = prototype.constant(operand)?;
                    reached.names_caller |= name.text() == Some(b"from");
                    Origin::Member(name)
                }
                op::NEWCLOSURE | op::DUPCLOSURE => {
                    let capture = |it: &Instruction| match it.a() {
                        op::CAPTURE_UPVALUE => upvalues[usize::from(it.b())],
                        _ => Origin::Unknown,
                    };
                    let upvalues = prototype.captures(position).map(capture).collect();
                    let prototype = prototype.made_at(position)?;
                    reached.unsearched.push(Function { prototype, globals: *globals, upvalues });
                    Origin::Inside
                }
                op::MOVE if matches!(origins[b], Origin::Inside) => Origin::Inside,
                op::CALL => {
                    self.call(&origins[a..], reached)?;
                    origins[a..].fill(Origin::Unknown);
                    continue;
                }
                _ if instruction.op() == op::CAPTURE || instruction.fallback_call(position).is_some() => continue,
                _ => Origin::Unknown,
            };
            // Where paths meet, as after `a or b`, the register may hold what another path has left in it.
            origins[a] = if targets.contains(&(position + instruction.words())) { Origin::Unknown } else { origin };
        }
        Some(())
    }

    /// `origins` are those of the function and of its arguments.
    fn call(&mut self, origins: &[Origin<'a>], reached: &mut Reached<'a>) -> Option<()> {
        let functions = match *origins.first()? {
            Origin::Value(function) => vec![function],
            Origin::Member(name) => self.members.get(&name.identity())?.clone(),
            Origin::Inside => Vec::new(),
            Origin::Unknown => return None,
        };
        self.spend(functions.len())?;
        for function in functions {
            match (function.closure(), self.builtins.get(function)) {
                (Some(closure), _) if reached.seen.insert(function.identity()) => reached.unsearched.push(Function {
                    prototype: closure.prototype(),
                    globals: closure.globals(),
                    upvalues: closure.upvalues().map(Origin::Value).collect(),
                }),
                (_, Some(Builtin::Write | Builtin::Call | Builtin::Trade | Builtin::Indirect)) => return None,
                (_, Some(Builtin::Pcall)) => self.call(&origins[1..], reached)?,
                (_, Some(Builtin::Read | Builtin::ReadAll)) => reached.has_read = true,
                _ => (function.kind() == Kind::Function).then_some(())?,
            }
        }
        Some(())
    }
}
