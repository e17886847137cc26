//! Tells a creator, before any handler has run, which ones will go one at a time and how to free them.
//!
//! The walk begins at a handler's first line. Until the first wait it only *rehearses*: it passes over whatever it cannot
//! follow, since a run would have live values there. Ids and keys that only a run would show are taken to differ from run to
//! run. `plain::advice` judges the handlers that have one letter. No result of a handler depends on this.

use super::Unshown;
use super::values::{Held, SOME_NAME};
use super::walk::{Function, Path, Walk};
use crate::Finding;
use crate::heap::Heap;
use crate::luau::{Known, Ref};
use crate::plain::{self, Access, Leaf, Reach, Verdict};
use crate::run::Run;
use lanternfall_model::{Name, Packed};

/// The handlers of some scripts by name, and whether each is a leaf. A name may come up more than once.
pub type Callees = [(Name, Option<Leaf>)];

/// A module, unless it is the script itself, and a line.
type Line = (Option<Name>, u32);

/// What a path has done so far.
#[derive(Clone, Default, PartialEq)]
pub struct Trail {
    pub has_waited: bool,
    has_traded: bool,
    /// Why it will hold at its next wait, whatever follows that.
    burden: Option<Burden>,
    /// The uses of the turns that have ended, and of the present one.
    earlier: Vec<(Reach, Access)>,
    present: Vec<(Reach, Access)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Burden {
    HasLetOthersIn,
    Lifecycle,
}

impl Trail {
    /// Says whether `own` has changed.
    pub fn merge(own: &mut Option<Box<Trail>>, other: &Option<Box<Trail>>) -> bool {
        let Some(other) = other else { return false };
        let own = own.get_or_insert_default();
        let before = own.clone();
        own.has_waited |= other.has_waited;
        own.has_traded |= other.has_traded;
        own.burden = own.burden.or(other.burden);
        add_all(&mut own.earlier, &other.earlier);
        add_all(&mut own.present, &other.present);
        *own != before
    }
}

fn add_all(uses: &mut Vec<(Reach, Access)>, more: &[(Reach, Access)]) {
    for used in more {
        if !uses.contains(used) {
            uses.push(used.clone());
        }
    }
}

/// A wait that holds, unless something frees it.
struct Wait {
    line: Line,
    is_letter: bool,
    callees: Vec<Name>,
    burden: Option<Burden>,
}

#[derive(Default)]
pub struct Findings {
    waits: Vec<Wait>,
    /// The first part that a path uses on both sides of a wait.
    clash: Option<Reach>,
    /// A field that a first turn changes beside a send.
    announced: Option<Name>,
}

/// Whether each run has this part in common with the next.
fn meet(one: &Reach, other: &Reach) -> bool {
    use Reach::*;
    match (one, other) {
        (Field(name) | Key(_, name) | Timer(name) | Watch(name) | Other(name), _) if one == other => *name != SOME_NAME,
        (Key(one, _) | Store(one), Store(other)) | (Store(one), Key(other, _)) => one == other,
        (Timer(_), Timers) | (Timers, Timer(_)) | (Watch(_), Watches) | (Watches, Watch(_)) => true,
        (Other(_), Others) | (Others, Other(_)) => true,
        _ => one == other,
    }
}

impl<'a> Walk<'a> {
    pub fn is_rehearsing(&self) -> bool {
        self.trail.as_ref().is_some_and(|trail| !trail.has_waited)
    }

    pub fn advise_on_use(&mut self, part: &Reach, access: Access) {
        let Some(trail) = &mut self.trail else { return };
        // What a first turn counts, it changes at once.
        let access = if access == Access::Counts && !trail.has_waited { Access::Changes } else { access };
        let clashes = |(used, how): &(Reach, Access)| meet(used, part) && (*how != access || access == Access::Changes);
        if trail.earlier.iter().any(clashes) {
            self.advice.clash.get_or_insert_with(|| part.clone());
        }
        add_all(&mut trail.present, &[(part.clone(), access)]);
    }

    pub fn advise_on_burden(&mut self, burden: Burden) {
        let Some(trail) = &mut self.trail else { return };
        match burden {
            Burden::HasLetOthersIn => **trail = Trail { burden: Some(burden), ..Trail::default() },
            Burden::Lifecycle => trail.burden = Some(burden),
        }
    }

    /// A turn ends, at a letter to these handlers or at another wait.
    pub fn advise_on_wait(&mut self, callees: Option<&[Name]>) {
        let (Some(trail), Some((prototype, position))) = (&mut self.trail, self.place) else { return };
        let (line, is_letter) = (prototype.place(position), callees.is_some());
        self.advice.waits.push(Wait {
            line,
            is_letter,
            callees: callees.unwrap_or_default().to_vec(),
            burden: trail.burden,
        });
        let present = std::mem::take(&mut trail.present);
        if !trail.has_waited && present.iter().any(|(part, _)| *part == Reach::Sends) {
            let changed = present.iter().find_map(|used| match used {
                (Reach::Field(field), Access::Changes) if *field != SOME_NAME => Some(field.clone()),
                _ => None,
            });
            self.advice.announced = self.advice.announced.take().or(changed);
        }
        add_all(&mut trail.earlier, &present);
        trail.has_waited = true;
        trail.has_traded = false;
    }

    /// A read ends its turn only after an effect.
    pub fn advise_on_view(&mut self) {
        if self.trail.as_ref().is_some_and(|trail| trail.has_waited || trail.has_traded) {
            self.advise_on_wait(None);
        }
    }

    /// A turn's second trade ends it. Says whether this is one.
    pub fn advise_on_trade(&mut self) -> bool {
        let is_second = self.trail.as_mut().is_some_and(|trail| std::mem::replace(&mut trail.has_traded, true));
        if is_second {
            self.advise_on_wait(None);
        }
        is_second
    }
}

fn explain(unshown: Unshown, (module, line): Line) -> String {
    let place = module.map_or(format!("line {line}"), |module| format!("line {line} of {module}"));
    let rest = match unshown {
        Unshown::Code => {
            "runs code that cannot be followed, such as a callback or a metamethod; move it before the first wait"
        }
        Unshown::Target => {
            "takes its target from an answer, or computes it; pass the id in `args`, build it before the first wait, or use \
             world.send with `reply`"
        }
        Unshown::ChangedRoute => {
            return "it takes a target from a field that it also changes; copy the id before the first wait".into();
        }
        Unshown::OwnObject => "reads, writes or calls its own object; use self.state, or call the function directly",
        Unshown::WholeState => "may use any field of the state; name each field, or use a store",
        Unshown::Holds => "says `hold = true` or waits for a lock; leave that out",
        Unshown::Lifecycle => "spawns, destroys, burns or senses; do that in another handler, by world.send",
        Unshown::SleepingBranch => "sleeps inside world.all; sleep after it",
        Unshown::TooLarge => {
            return "too much code follows its first wait; move some to another handler, by world.send".into();
        }
    };
    format!("{place} {rest}")
}

fn explain_clash(part: &Reach) -> String {
    let (what, remedy) = match part {
        Reach::Field(field) => (
            format!("uses self.state.{field}"),
            "use it on one side only, or give each run a key of its own in a store",
        ),
        Reach::Key(store, _) | Reach::Store(store) => {
            (format!("uses the same keys of store {store}"), "use only a key of its own")
        }
        Reach::Timer(_) | Reach::Timers => ("sets or cancels timers".into(), "do that on one side only"),
        Reach::Watch(_) | Reach::Watches => ("changes watches".into(), "do that on one side only"),
        Reach::Sends | Reach::Spawns => ("sends".into(), "send on one side only"),
        Reach::Emits => ("emits".into(), "emit on one side only"),
        Reach::Clock => ("takes the time".into(), "take it once"),
        Reach::Items | Reach::Offers => ("uses its object's items".into(), "make one trade, with several legs"),
        Reach::Other(id) if *id != SOME_NAME => {
            (format!("uses {id}"), "move that work into one handler there, or write with `add`")
        }
        Reach::Other(_) | Reach::Others => {
            ("may use any object".into(), "send only to ids that it has before its first wait")
        }
    };
    format!("each run {what} both before and after a wait; {remedy}")
}

/// What all handlers of this name are at best. Those of other scripts come first, since few objects call their like.
fn best_of(name: &Name, own: &Callees, others: &Callees) -> Option<Option<Leaf>> {
    let best = |all: &Callees| {
        let named = all.iter().filter(|(other, _)| other == name);
        named.map(|(_, leaf)| *leaf).max_by_key(|leaf| (leaf.is_some(), *leaf == Some(Leaf::Brief)))
    };
    best(others).or_else(|| best(own))
}

/// At most one finding for each handler: the first wait at which it keeps the next run of itself waiting.
pub fn serial_waits(heap: &Heap, handlers: &Ref, names: &[Name], others: &Callees) -> Vec<Finding> {
    let (stack, own) = (heap.vm.main(), callees(heap, handlers, names));
    let mut run = Run::default();
    run.handlers = handlers.alias();
    run.object = "self.id".into();
    let finding = |handler: &Name| {
        let function = stack.kept(handlers).table()?.field(stack.new_text(handler.as_bytes()));
        let verdicts = plain::advice(heap, &run, function);
        let function = Function::of(function.closure()?);
        let state = Packed::EMPTY_MAP;
        let mut walk = Walk::new(heap, &run, &state);
        walk.trail = Some(Box::default());
        let arguments = [Held::Known(stack.known(Known::SelfProxy)), Held::Given];
        let path = Path::entering(function.prototype, arguments.into_iter().take(function.prototype.parameters()));
        let unshown = walk.follow(&function, 0, path).and_then(|_| walk.found()).err();
        let unshown = unshown.zip(walk.place).map(|(why, (prototype, at))| explain(why, prototype.place(at)));
        let ((module, line), reason) = reason(walk.advice, unshown, &verdicts, |name| best_of(name, &own, others))?;
        Some(Finding {
            module,
            line,
            message: format!("`{handler}` goes one at a time, and waits here, because {reason}"),
        })
    };
    // Nothing runs beside a start in any case.
    names.iter().filter(|name| !matches!(name.as_str(), "_init" | "_upgrade")).filter_map(finding).collect()
}

pub fn callees(heap: &Heap, handlers: &Ref, names: &[Name]) -> Vec<(Name, Option<Leaf>)> {
    let (leaves, _) = plain::leaves(heap, handlers, names);
    names.iter().map(|name| (name.clone(), leaves.get(name).copied())).collect()
}

fn reason(
    Findings { waits, clash, announced }: Findings,
    unshown: Option<String>,
    verdicts: &[(Line, Verdict)],
    leaf: impl Fn(&Name) -> Option<Option<Leaf>>,
) -> Option<(Line, String)> {
    let named = || waits.iter().flat_map(|wait| wait.callees.iter().map(move |name| (wait, name)));
    let calls = || named().filter_map(|(wait, name)| Some((wait, name, leaf(name)?)));
    if let Some((wait, name, _)) = calls().find(|(.., leaf)| leaf.is_none()) {
        let remedy = "call its target directly, have it use world.send, or give this call { hold = false }";
        return Some((wait.line.clone(), format!("`{name}` may itself write, call or trade; {remedy}")));
    }
    let verdict = |wait: &Wait| verdicts.iter().find(|(line, _)| *line == wait.line).map(|(_, verdict)| verdict);
    let needs_reach = |wait: &&Wait| match verdict(wait) {
        Some(verdict) => *verdict == Verdict::NotPlain,
        // After a trade, only views of others are free.
        None => !wait.is_letter && !waits.iter().any(|it| it.is_letter),
    };
    let Some(first) = waits.iter().find(needs_reach) else {
        return waits.iter().find_map(|wait| match verdict(wait)? {
            Verdict::Clashes(reason) => Some((wait.line.clone(), reason.clone())),
            Verdict::NotPlain | Verdict::Free => None,
        });
    };
    let burdened = waits.iter().filter(needs_reach).find_map(|wait| {
        let reason = match wait.burden? {
            Burden::HasLetOthersIn => {
                "it has let others in before; do this part in another handler, by world.send or world.after"
            }
            Burden::Lifecycle => "it has spawned or destroyed an object; do the rest in another handler, by world.send",
        };
        Some((wait.line.clone(), reason.into()))
    });
    let lingers = || {
        let (wait, name, _) = calls().find(|(.., leaf)| *leaf != Some(Leaf::Brief))?;
        let remedy = "pass it what it needs in `args`, or give this call { hold = false }";
        Some((wait.line.clone(), format!("`{name}` may read, sleep, lock or spawn; {remedy}")))
    };
    let announces =
        announced.map(|field| format!("each run changes self.state.{field} and sends before it; send last"));
    let own = || Some((first.line.clone(), unshown.or(clash.as_ref().map(explain_clash)).or(announces)?));
    burdened.or_else(own).or_else(lingers)
}
