//! Checks that an object's handlers act one at a time on *other* objects too, up to three calls deep.
//!
//! A [`Guild`] is a hall, its members, a broker and some vaults. Clients ask only the hall, so every use of any of these
//! objects belongs to one run of one of the hall's handlers. Every use also shows its place among the others:
//!
//! - A *stamp* appends its name, and the total that it found, to a log in the object's state.
//! - A *count* adds a power of two that is its own, so a total says exactly which counts it holds.
//! - A *sight* reports the length of the log and the total in the handler's answer.
//!
//! So the order of any two uses that clash is known, and [`Guild::check`] needs no search. Some order of whole handlers
//! agrees with all those pairs if and only if they form no cycle.

mod check;
mod generate;
mod render;
mod steps;
#[cfg(test)]
mod tests;

use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::{Items, Name, Packed};
use serde_json::json;
use std::collections::BTreeMap;
use std::ops::Range;

/// A place in [`Guild::ids`].
type Object = usize;

const HALL: Object = 0;
const MEMBERS: Range<Object> = 1..5;
/// Members call it, and it calls a vault.
const BROKER: Object = 5;
/// Their script has no write, call or trade, so their handlers are leaves even when they take a view.
const VAULTS: Range<Object> = 6..9;
const OBJECTS: usize = VAULTS.end;

const PEARLS: &str = "pearls";
/// How many counts one total can tell apart. All objects' pearls together then stay below 2^53.
const BITS: u32 = 48;

#[derive(Clone, Debug, Default)]
pub struct Guild {
    /// There are none in a default guild.
    pub ids: Vec<Name>,
    /// Each object's `state.next`, which is always a vault.
    next: [Object; OBJECTS],
    /// The hall's handlers that clients ask for.
    handlers: Vec<Vec<Line>>,
    pub visits: Vec<Visit>,
}

/// One request to the hall.
#[derive(Clone, Debug)]
pub struct Visit {
    handler: usize,
    /// Two different members, and a vault.
    cast: [Object; 3],
    /// The bit of each line that counts.
    bits: BTreeMap<usize, u32>,
    /// The timeout of the calls whose errors the handler catches.
    patience_ms: u32,
}

#[derive(Clone, Debug)]
struct Line {
    /// No two lines of a guild share it.
    id: usize,
    act: Act,
}

#[derive(Clone, Debug)]
enum Act {
    Stamp(Part),
    /// A sight of the object's own state.
    Glance(Part),
    /// A count of the object's own total, which tells nothing of the sum.
    Tally,
    /// A sight by a fresh view.
    View(Target),
    /// A count by `world.write`.
    Write(Target),
    /// A count by a trade, in pearls.
    Give(Target),
    /// A sight of the pearls.
    Audit(Target),
    Sleep {
        ms: u32,
        holds: bool,
    },
    /// The callee's handler is these lines.
    Call(Target, Vec<Line>),
    /// The same with a short timeout, in a `pcall`.
    Try(Target, Vec<Line>),
    /// A loop over the cast's two members.
    Each(Box<Line>),
    /// Each line is a branch of a `world.all`.
    All(Vec<Line>),
}

/// Two uses can clash only if they are of one part of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// The fields `log` and `total`.
    Ledger,
    /// A second log, so that two of the hall's handlers can use different fields.
    Memo,
    Pearls,
}

/// How the source names another object.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Target {
    /// An entry of the visit's cast, from the event's arguments.
    Cast(usize),
    Constant(Object),
    /// `self.state.next`
    Next,
    /// What a call to this member of the cast says its `next` is.
    Answer(usize),
    /// The variable of the loop.
    Each,
    /// `event.from`, in a handler that the hall has called.
    Caller,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Script {
    Hall,
    Member,
    Vault,
}

impl Script {
    const ALL: [Script; 3] = [Script::Hall, Script::Member, Script::Vault];

    fn of(object: Object) -> Script {
        match object {
            HALL => Script::Hall,
            _ if VAULTS.contains(&object) => Script::Vault,
            _ => Script::Member,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Script::Hall => "guild_hall",
            Script::Member => "guild_member",
            Script::Vault => "guild_vault",
        }
    }
}

impl Target {
    fn script(self) -> Script {
        match self {
            Target::Cast(0 | 1) | Target::Each => Script::Member,
            Target::Cast(_) | Target::Next | Target::Answer(_) => Script::Vault,
            Target::Constant(object) => Script::of(object),
            Target::Caller => Script::Hall,
        }
    }
}

impl Guild {
    /// How many scripts a guild deploys.
    pub const SCRIPTS: usize = Script::ALL.len();

    pub fn hall(&self) -> &Name {
        &self.ids[HALL]
    }

    pub fn creations(&self) -> impl Iterator<Item = (&Name, Op)> {
        self.ids.iter().enumerate().map(|(object, id)| {
            let state = json!({ "log": "", "memo": "", "total": 0, "next": self.ids[self.next[object]] });
            let items = Items::of((object == HALL).then_some((PEARLS, (OBJECTS as u64) << BITS)));
            let (script, state) = (Some(Script::of(object).name().into()), Packed::from_json(&state));
            (id, Op::Create(Box::new(Create { script, state, items, creator: None })))
        })
    }

    /// The request for one of [`Guild::visits`], which goes to the hall.
    pub fn event(&self, run: usize) -> Op {
        let Visit { handler, cast, bits, patience_ms } = &self.visits[run];
        let cast = cast.map(|object| &self.ids[object]);
        let weights = BTreeMap::from_iter(bits.iter().map(|(line, bit)| (format!("w{line}"), 1u64 << bit)));
        let args =
            json!({ "run": run, "cast": cast, "members": cast[..2], "weights": weights, "patience": patience_ms });
        Op::Event { name: format!("h{handler}").into(), args: Packed::from_json(&args), avatar: None, offer: None }
    }
}
