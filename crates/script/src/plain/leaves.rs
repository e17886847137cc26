//! Lists a script's *leaves*: the handlers that cannot write, call or trade, nor take a view of `event.from`.
//!
//! A leaf may have loops and any data. Only its calls matter, and each must name what it calls: a global, a constant of
//! the script, a function that is written inside the caller, or a member of a table. A member stands for every function
//! that any of the script's lasting tables holds under that name. A handler that calls anything else is no leaf.
//!
//! A function can also run from a table that the handler has made, as a loop's iterator, or as a metamethod. So every function that
//! a handler can get hold of counts as called: those that it names, and all that lie in a table which it does more with than to fetch a named member.

use super::STEP_COST;
use super::builtins::{Builtin, Builtins, look_up, store_methods};
use crate::budget::STRETCH_COST;
use crate::bytecode::op::{self, Instruction};
use crate::bytecode::parameters::{SELF, may_read};
use crate::heap::Heap;
use crate::luau::{Kind, Prototype, Ref, Stack, Table, Val};
use lanternfall_model::{Map, Name, Set};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leaf {
    /// It takes one turn, and uses no other object: it has no read, sleep, lock or spawn.
    Brief,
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
    /// It lies in the state or in the event, and so is no function.
    Data,
    Unknown,
}

impl Origin<'_> {
    fn is_data(self) -> bool {
        match self {
            Origin::Member(name) => matches!(name.text(), Some(b"state" | b"args" | b"offer" | b"view")),
            origin => matches!(origin, Origin::Data),
        }
    }
}

struct Function<'a> {
    prototype: Prototype<'a>,
    globals: Table<'a>,
    upvalues: Vec<Origin<'a>>,
}

struct Search<'a> {
    stack: Stack<'a>,
    builtins: &'a Builtins,
    handlers: Val<'a>,
    /// The functions and tables that lasting tables hold, by the identity of their names.
    members: Map<usize, Vec<Val<'a>>>,
    steps: u64,
}

/// What one handler reaches.
#[derive(Default)]
struct Reached<'a> {
    seen: Set<usize>,
    unsearched: Vec<Function<'a>>,
    has_read: bool,
    /// It may sleep, wait for a lock or spawn.
    may_linger: bool,
    names_caller: bool,
    computes_key: bool,
}

/// Also returns the cost. Once that is a stretch's worth, no further handler is a leaf.
#[cold]
pub fn leaves(heap: &Heap, handlers: &Ref, names: &[Name]) -> (Map<Name, Leaf>, u64) {
    let stack = heap.vm.main();
    let handlers = stack.kept(handlers);
    let mut search = Search { stack, builtins: heap.builtins(), handlers, members: Map::default(), steps: 0 };
    search.list_members();
    let handler = |name: &Name| Some(handlers.table()?.field(stack.new_text(name.as_bytes())));
    let reached = Vec::from_iter(names.iter().filter_map(|name| Some((name, search.reach(handler(name)?)?))));
    let has_letters = reached.len() < names.len();
    let kind = |it: Reached| match it {
        Reached { has_read: true, .. } if has_letters => Leaf::MayAwaitLetters,
        Reached { has_read: false, may_linger: false, .. } => Leaf::Brief,
        _ => Leaf::AwaitsNoLetter,
    };
    let leaves = reached.into_iter().filter(|(_, it)| !(it.has_read && it.names_caller));
    (leaves.map(|(name, it)| (name.clone(), kind(it))).collect(), STEP_COST * search.steps)
}

/// Whether a handler may do more with `self` than to fetch named members.
fn passes_on_self(handler: Prototype) -> bool {
    handler.instructions().any(|(position, instruction)| {
        let operand = (instruction.words() > 1).then(|| handler.code()[position + 1].0);
        instruction.op() == op::GETVARARGS
            || (instruction.op() != op::GETTABLEKS && may_read(instruction, operand, SELF))
    })
}

impl<'a> Search<'a> {
    fn spend(&mut self, steps: usize) -> Option<()> {
        self.steps += steps as u64;
        (STEP_COST * self.steps <= STRETCH_COST).then_some(())
    }

    /// The script has loaded within its budget, which bounds this too.
    fn list_members(&mut self) {
        let (mut seen, mut unlisted) = (Set::default(), vec![self.handlers]);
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
                if matches!(member.kind(), Kind::Function | Kind::Table) {
                    self.members.entry(name.identity()).or_default().push(member);
                }
            }
        }
    }

    /// Gives nothing if the handler may write, call or trade.
    fn reach(&mut self, handler: Val<'a>) -> Option<Reached<'a>> {
        let mut reached = Reached::default();
        self.call(&[Origin::Value(handler)], &mut reached)?;
        self.search_all(&mut reached)?;
        // `self[key]` can be any member of the script's table.
        if reached.computes_key
            && handler.parameters() > Some(0)
            && handler.closure().is_some_and(|closure| passes_on_self(closure.prototype()))
        {
            self.take_hold(vec![self.handlers], &mut reached)?;
            self.search_all(&mut reached)?;
        }
        Some(reached)
    }

    fn search_all(&mut self, reached: &mut Reached<'a>) -> Option<()> {
        while let Some(function) = reached.unsearched.pop() {
            self.search(&function, reached)?;
        }
        Some(())
    }

    /// Counts as called every function among these values, or inside them.
    fn take_hold(&mut self, mut values: Vec<Val<'a>>, reached: &mut Reached<'a>) -> Option<()> {
        while let Some(value) = values.pop() {
            self.spend(1)?;
            if let Some(table) = value.table().filter(|_| reached.seen.insert(value.identity())) {
                values.extend((0..).map_while(|at| table.element(at)).chain(table.metatable().map(Table::value)));
                values.extend(table.fields().flat_map(|(key, member)| [key, member]));
            // All that `pcall` could be given is counted by itself.
            } else if value.kind() == Kind::Function && self.builtins.get(value) != Some(Builtin::Pcall) {
                self.call(&[Origin::Value(value)], reached)?;
            }
        }
        Some(())
    }

    /// The lasting values that a register may hold.
    fn values_of(&mut self, origin: Origin<'a>) -> Option<Vec<Val<'a>>> {
        let values = match origin {
            Origin::Value(value) => vec![value],
            Origin::Member(name) => self.members.get(&name.identity()).cloned().unwrap_or_default(),
            Origin::Inside | Origin::Data | Origin::Unknown => Vec::new(),
        };
        self.spend(values.len()).map(|()| values)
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
            let is_of_data = origins[b].is_data() && self.values_of(origins[b])?.iter().all(|it| it.table().is_none());
            // A handler's own `require` leads to modules whose members are not listed.
            let named = |name| prototype.constant(name).filter(|name| name.text() != Some(b"require"));
            let global = |table: Val<'a>, name| look_up(self.stack, table.table()?, named(name)?);
            let origin = match instruction.op() {
                op::GETUPVAL => upvalues[b],
                op::GETGLOBAL => Origin::Value(global(globals.value(), operand)?),
                op::GETIMPORT => Origin::Value(op::import_path(operand).try_fold(globals.value(), global)?),
                op::GETTABLEKS | op::NAMECALL => {
                    let name = prototype.constant(operand)?;
                    reached.names_caller |= name.text() == Some(b"from");
                    if is_of_data && instruction.op() == op::GETTABLEKS { Origin::Data } else { Origin::Member(name) }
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
            reached.computes_key |= matches!(instruction.op(), op::GETTABLE | op::GETTABLEN) && !is_of_data;
            let mut values = self.values_of(origin)?;
            // The next instruction may use the value up, by fetching one member.
            let fetches =
                |next: &Instruction| next.op() == op::GETTABLEKS && next.b() == instruction.a() && next.a() == next.b();
            if code.get(position + instruction.words()).is_some_and(fetches) {
                values = values.iter().filter_map(|value| value.table()?.metatable()).map(Table::value).collect();
            }
            self.take_hold(values, reached)?;
            // Where paths meet, as after `a or b`, the register may hold what another path has left in it.
            origins[a] = if targets.contains(&(position + instruction.words())) { Origin::Unknown } else { origin };
        }
        Some(())
    }

    /// `origins` are those of the function and of its arguments.
    fn call(&mut self, origins: &[Origin<'a>], reached: &mut Reached<'a>) -> Option<()> {
        let functions = match *origins.first()? {
            Origin::Value(function) => vec![function],
            Origin::Member(name) => {
                let members = self.members.get(&name.identity())?.iter().copied();
                Some(Vec::from_iter(members.filter(|it| it.kind() == Kind::Function))).filter(|all| !all.is_empty())?
            }
            Origin::Inside => Vec::new(),
            Origin::Data | Origin::Unknown => return None,
        };
        self.spend(functions.len())?;
        for function in functions {
            match (function.closure(), self.builtins.get(function)) {
                (Some(closure), _) if reached.seen.insert(function.identity()) => reached.unsearched.push(Function {
                    prototype: closure.prototype(),
                    globals: closure.globals(),
                    upvalues: closure.upvalues().map(Origin::Value).collect(),
                }),
                (_, Some(Builtin::Write | Builtin::Call | Builtin::Trade | Builtin::All | Builtin::Indirect)) => {
                    return None;
                }
                (_, Some(Builtin::Sleep | Builtin::Lock | Builtin::Spawn)) => reached.may_linger = true,
                (_, Some(Builtin::Pcall)) => self.call(&origins[1..], reached)?,
                (_, Some(Builtin::Read | Builtin::Count | Builtin::ReadAll)) => reached.has_read = true,
                _ => (function.kind() == Kind::Function).then_some(())?,
            }
        }
        Some(())
    }
}
