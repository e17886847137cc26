//! What an owner keeps of a request and its handler.

use super::footprint::Footprint;
use crate::hold::ids::{self, Id};
use crate::hold::program::Ask;

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Request {
    pub id: Id,
    pub ask: Ask,
    /// The object that sent it, unless a client did.
    pub from: Option<usize>,
    /// Its sender has let go of the gate, so its handler must be a leaf.
    pub is_declared: bool,
    /// Its sender is a reader that has only guessed so, and the callee's owner will find that wrong.
    pub is_wrong_guess: bool,
    /// It is a send with a reply.
    pub wants_reply: bool,
}

impl Request {
    pub fn new(id: Id, ask: Ask, from: Option<usize>) -> Request {
        Request { id, ask, from, is_declared: false, is_wrong_guess: false, wants_reply: false }
    }

    pub fn target(self) -> usize {
        self.ask.target().expect("only a client funds the purse or ticks")
    }
}

#[derive(Clone, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply {
    /// The result, and the target's version after it.
    Done(Vec<i8>, u8),
    /// The letter never applied, and its sender must start again.
    Again,
}

/// A turn's changes, which nothing else can see until it ends.
#[derive(Clone, Default, Hash, PartialEq)]
pub struct Changes {
    pub fields: [Option<i8>; 2],
    pub timers: [Option<Option<usize>>; 2],
    /// Each may have the program of its reply.
    pub sends: Vec<(Ask, Option<usize>)>,
    /// Those of earlier turns.
    pub cancels_replies: bool,
    pub minted: u8,
    pub burned: u8,
}

/// Among a turn's inputs, the object's goods count as a third field.
pub const GOODS_INPUT: u8 = 1 << 2;

/// All that a turn has been given so far.
#[derive(Clone, Default, Hash, PartialEq)]
pub struct Inputs {
    /// A bit for each field that it has read, and the values that it found.
    pub fields: u8,
    pub values: Vec<i8>,
    /// Times, the versions of views, and trades' outcomes.
    pub outside: Vec<i8>,
}

/// Stands for a coroutine.
#[derive(Clone, Default, Hash, PartialEq)]
pub struct Run {
    pub line: usize,
    pub last: i8,
    pub result: Vec<i8>,
    pub changes: Changes,
    pub inputs: Inputs,
    pub used: Footprint,
    pub has_traded: bool,
    pub has_effect: bool,
    /// It was given a refusal that an earlier run got on other inputs.
    pub has_old_refusal: bool,
}

impl Run {
    pub fn see(&mut self, value: i8) {
        self.last = value;
        self.result.push(value);
    }

    pub fn stop(&mut self) {
        self.line = usize::MAX - 1;
    }

    pub fn has_changes(&self) -> bool {
        self.changes != Changes::default() || self.has_traded
    }

    pub fn has_looked(&self) -> bool {
        !self.inputs.outside.is_empty()
    }
}

/// A fresh read or a trade that a run asked for, so that a later run can use the answer.
#[derive(Clone, Hash, PartialEq)]
pub struct Memo {
    pub line: usize,
    pub of: usize,
    pub inputs: Inputs,
    pub is_spoilt: bool,
    /// The answer, once it has come.
    pub version: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub enum Wait {
    #[default]
    Ready,
    /// For a view of this object. Once its owner has been asked, this has the version that it will give when that is saved.
    Fetch(usize, Option<u8>),
    Vote,
    Letter(Id),
    Lane,
    /// The gate has turned it away.
    Line,
    /// Until this object says whether the callee is a leaf.
    Question(usize),
    /// For the receipts of the handlers in `met`.
    Declared,
    /// Until the target would admit this letter.
    Knock(Request),
}

#[derive(Clone, Default, Hash, PartialEq)]
pub struct Handler {
    pub id: Id,
    pub program: usize,
    /// Its letter says that it is a leaf.
    pub is_leaf: bool,
    /// Its present turn's beginning, from which a draft runs again and a new owner goes on.
    pub base: Run,
    pub run: Run,
    pub wait: Wait,
    /// The second call of its `world.all`, while it waits for the first.
    pub second: Option<Id>,
    /// The start's letters to which its call has been lent as a cause.
    pub borrowers: Vec<Id>,
    pub is_logged: bool,
    /// The log says that it holds the gate.
    pub keeps_gate: bool,

    pub is_outdated: bool,
    pub memos: Vec<Memo>,
    pub has_vote: bool,
    pub setbacks: u8,
    /// Its vote lapsed while it tried to pass, so it tries no more.
    pub is_barred: bool,
    /// The version of the watched object when a watch's run began.
    pub first_view: u8,

    /// It has a declared letter out to this object.
    pub declared_to: Option<usize>,
    /// What it keeps meanwhile. If that is anything, it is a sharer.
    pub kept: Footprint,
    /// It is a sharer that has looked, so only other counts may come before its own.
    pub keeps_counts: bool,
    /// It needs the gate no more: its declared letter has its receipt, or it has only views left.
    pub is_outside: bool,
    pub has_fetched: bool,
    /// The declared handlers for which this turn last had to wait.
    pub met: Vec<Id>,

    /// It has only read, so it can start again if its letter is refused.
    pub can_restart: bool,
    pub has_knocked: bool,
    pub has_asked: bool,
}

impl Handler {
    pub fn new(id: Id, program: usize) -> Handler {
        Handler { id, program, ..Handler::default() }
    }

    pub fn is_sharer(&self) -> bool {
        !self.kept.is_empty()
    }

    /// Whether it waits for a call that has led to this request.
    pub fn waits_for(&self, request: Id) -> bool {
        let Wait::Letter(letter) = self.wait else { return false };
        [letter].iter().chain(&self.second).chain(&self.borrowers).any(|call| ids::stems_from(request, *call))
    }

    /// The count stops at two, which is as many as matter, so that the states stay finite.
    pub fn set_back(&mut self) {
        self.setbacks = (self.setbacks + 1).min(2);
    }

    /// A holder's footprint grows by what its calls back and its callees use, and a new owner must find that too.
    pub fn join(&mut self, used: Footprint) {
        self.run.used = self.run.used.with(used);
        self.base.used = self.base.used.with(used);
    }
}
