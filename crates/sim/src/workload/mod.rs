//! The work that a seed gives its cluster, planned in full before the run.
//!
//! Every step has a tag, and every step that changes something leaves a trace of its own: a field named after the tag,
//! or one bit of a *lane*, an item that only ever moves from one given object to another. Any view of an object
//! therefore says exactly which steps it holds, and how many times.

pub mod attic;
pub mod bazaar;
pub mod border;
mod duel;
pub mod fair;
mod flood;
mod generate;
pub mod guild;
pub mod market;
mod passes;
pub mod racket;
pub mod registry;
mod render;
mod roles;
pub mod rollbacks;
pub mod smithy;
pub mod square;

pub use flood::Flood;
pub use generate::generate;
pub use render::{CLIENT_TIMEOUT_MS, field_of, source};

use crate::cluster::ClientIndex;
use lanternfall_model::{Items, Map, Micros, Name, Offer, Principal};

/// A place in `Plan::steps`. No step has tag 0.
pub type Tag = usize;

pub const COINS: &str = "coins";
/// What ghosts trade in, since they come and go and can keep no lane.
pub const GEMS: &str = "gems";
/// A private field of every object.
pub const SECRET: &str = "_secret";
pub const LANE_BITS: usize = 50;
pub const LANE_SUPPLY: u64 = (1 << LANE_BITS) - 1;

#[derive(Clone, Debug)]
pub struct Step {
    /// The object whose script takes the step. A client's own request names its target here.
    pub host: Name,
    /// The step that holds or starts this one. A client's request has none.
    pub parent: Option<Tag>,
    pub action: Action,
    pub timeout_ms: Option<u32>,
    /// Whether the step is made several times under one key.
    pub keyed: bool,
}

#[derive(Clone, Debug)]
pub enum Action {
    Handler(Handler),
    Mark,
    /// Marks only if the object's total is odd, so that a second run could answer differently.
    Claim,
    /// Reads the total, sleeps, and writes it back one higher.
    Bump {
        ms: u64,
    },
    Read {
        ids: Vec<Name>,
        part: Part,
        bound: Bound,
    },
    /// `guarded` adds `if_version`. `coins` are minted, or burnt if negative.
    Write {
        id: Name,
        guarded: bool,
        bumps: bool,
        coins: i64,
    },
    Call {
        handler: Tag,
    },
    Send {
        handler: Tag,
    },
    Trade {
        with: Name,
        give: Items,
        take: Items,
    },
    All {
        branches: Vec<Vec<Tag>>,
    },
    Lock {
        name: &'static str,
    },
    Sleep {
        ms: u64,
    },
    /// Computes for long enough to be preempted.
    Spin {
        rounds: u64,
    },
    Emit,
    Watch {
        id: Name,
        max_hz: Option<u32>,
    },
    Unwatch {
        id: Name,
    },
    After {
        name: &'static str,
        ms: u64,
        handler: Tag,
    },
    Every {
        ms: u64,
        times: usize,
        /// How long each tick sleeps, if it does.
        lasts_ms: Option<u64>,
    },
    Cancel {
        name: &'static str,
    },
    Spawn {
        handler: Tag,
    },
    Destroy,
    Create {
        gems: u64,
        /// For how many spells of 700 ms its `_init` fails.
        failures: u8,
    },
    Delete,
    Deploy {
        edition: u8,
    },
    Rollback,
    Announce {
        id: Name,
    },
    Visit(market::Visit),
}

#[derive(Clone, Debug, Default)]
pub struct Handler {
    pub steps: Vec<Tag>,
    /// Whether it marks its own tag after its steps.
    pub closes: bool,
    /// Steps of one more turn, which ends in an error.
    pub doomed: Vec<Tag>,
    /// With the object that makes it.
    pub offer: Option<(Name, Offer)>,
    /// Whether it only returns what its one write does, and no notes.
    pub passes: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Part {
    State,
    Count(Name),
    Items,
    /// State and items, as clients get them.
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bound {
    Fresh,
    Default,
    Ms(u32),
}

/// A client's request. A keyed step is sent by several.
#[derive(Clone, Copy, Debug)]
pub struct Sending {
    pub at: Micros,
    pub client: ClientIndex,
    pub tag: Tag,
}

#[derive(Clone, Debug)]
pub struct Lane {
    pub from: Name,
    pub to: Name,
    /// The trade that moves each bit.
    pub trades: Vec<Tag>,
}

#[derive(Clone, Debug)]
pub struct Actor {
    pub id: Name,
    pub creator: Name,
    pub items: Items,
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// Objects that last through the run.
    pub actors: Vec<Actor>,
    /// Objects that are made and deleted over and over.
    pub ghosts: Vec<Name>,
    /// The operator comes first.
    pub creators: Vec<Name>,
    /// Whose token each client has.
    pub holders: Vec<Principal>,
    pub flood: Option<Flood>,
    pub market: market::Market,
    pub lanes: Map<Name, Lane>,
    pub steps: Vec<Step>,
    /// In order of time.
    pub sendings: Vec<Sending>,
    /// When a duel over an actor begins. Its owner should fail then.
    pub duels: Vec<(Micros, Name)>,
    /// Whether a script may end older than its objects.
    pub has_rollbacks: bool,
}

impl Plan {
    pub fn tags(&self) -> std::ops::Range<Tag> {
        1..self.steps.len()
    }

    pub fn action(&self, tag: Tag) -> &Action {
        &self.steps[tag].action
    }

    /// The object on which the step leaves its field, if it leaves one.
    pub fn marked_object(&self, tag: Tag) -> Option<&Name> {
        use Action::*;
        let step = &self.steps[tag];
        match &step.action {
            Write { id, .. } => Some(id),
            Handler(handler) => handler.closes.then_some(&step.host),
            Mark | Claim | Bump { .. } | Send { .. } | Lock { .. } | Emit | Watch { .. } | Unwatch { .. } => {
                Some(&step.host)
            }
            After { .. } | Every { .. } | Cancel { .. } | Spawn { .. } => Some(&step.host),
            _ => None,
        }
    }

    /// Whether views show if the step has happened.
    pub fn leaves_trace(&self, tag: Tag) -> bool {
        match self.action(tag) {
            Action::Trade { give, take, .. } => {
                give.iter().chain(take.iter()).any(|(item, _)| item.starts_with(b"lane"))
            }
            _ => self.marked_object(tag).is_some(),
        }
    }

    /// The steps that hold or start this one, nearest first.
    pub fn ancestors(&self, tag: Tag) -> impl Iterator<Item = Tag> {
        std::iter::successors(self.steps[tag].parent, |tag| self.steps[*tag].parent)
    }

    /// The step, and all that it holds or starts.
    pub fn inside(&self, tag: Tag) -> impl Iterator<Item = Tag> {
        (tag..self.steps.len()).take_while(move |it| *it == tag || self.ancestors(*it).any(|above| above == tag))
    }

    pub fn handler(&self, tag: Tag) -> Option<&Handler> {
        if let Action::Handler(handler) = self.action(tag) { Some(handler) } else { None }
    }

    /// The handler that takes this step, or that this step is.
    pub fn handler_of(&self, tag: Tag) -> Option<Tag> {
        [tag].into_iter().chain(self.ancestors(tag)).find(|tag| self.handler(*tag).is_some())
    }

    /// Whether the step belongs to a turn that fails, or would be started by one.
    pub fn is_doomed(&self, tag: Tag) -> bool {
        let in_failing_turn = |tag: Tag| {
            self.steps[tag].parent.and_then(|parent| self.handler(parent)).is_some_and(|it| it.doomed.contains(&tag))
        };
        in_failing_turn(tag) || self.ancestors(tag).any(in_failing_turn)
    }

    /// The objects that `Spawn` steps make.
    pub fn children(&self) -> impl Iterator<Item = (Tag, &Name)> {
        self.tags().filter_map(|tag| match self.action(tag) {
            Action::Spawn { handler } => Some((tag, &self.steps[*handler].host)),
            _ => None,
        })
    }

    /// Adds a client's event that takes just these steps.
    pub fn add_event(&mut self, host: &Name, actions: impl IntoIterator<Item = Action>) -> Tag {
        let tag = self.add(host, None, Action::Mark);
        let steps = actions.into_iter().map(|action| self.add(host, Some(tag), action)).collect();
        self.steps[tag].action = Action::Handler(Handler { steps, ..Handler::default() });
        tag
    }

    /// Adds a step. Its action may be filled in once its own steps have been added.
    pub fn add(&mut self, host: &Name, parent: Option<Tag>, action: Action) -> Tag {
        self.steps.push(Step { host: host.clone(), parent, action, timeout_ms: None, keyed: false });
        self.steps.len() - 1
    }
}

impl Action {
    pub fn summary(&self) -> String {
        match self {
            Action::Trade { with, give, take } => {
                format!("Trade with {with}, give {}, take {}", give.0.to_json(), take.0.to_json())
            }
            Action::Handler(Handler { steps, doomed, .. }) => format!("Handler of steps {steps:?}, doomed {doomed:?}"),
            other => format!("{other:?}"),
        }
    }
}
