//! What the handlers' rule must know of each `world` call, in one table that a new call cannot be left out of.

use crate::Call;

/// What a handler waits for after a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaits {
    Nothing,
    /// Another object's view, unless a replica has it.
    View,
    /// The receipt of a write or a call.
    Receipt,
    /// The verdict of a trade.
    Verdict,
    /// The end of a sleep, or a lock.
    Rest,
}

/// The most that a call changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Changes {
    Nothing,
    /// Its own object's stores, timers, watches, sensors or emits.
    OwnParts,
    /// Its own object's items or existence, which a player may have paid for.
    OwnGoods,
    /// The items of all the parties to a trade.
    Parties,
    /// Another object, which is made, or gets a letter whose receipt the handler awaits.
    Another,
    /// Another object, by a letter that no one awaits.
    AnotherLater,
}

/// What a call does in a handler whose object is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WithoutObject {
    Works,
    /// What it makes would have ended with the object.
    IsIgnored,
    Fails,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traits {
    pub awaits: Awaits,
    pub changes: Changes,
    pub without_object: WithoutObject,
}

impl Call {
    #[inline(always)]
    pub fn traits(&self) -> Traits {
        use WithoutObject::{Fails, IsIgnored, Works};
        let (awaits, changes, without_object) = match self {
            Call::Read { .. } => (Awaits::View, Changes::Nothing, Works),
            Call::Near { .. } => (Awaits::Nothing, Changes::Nothing, Works),
            Call::Write { .. } | Call::Call { offer: None, .. } => (Awaits::Receipt, Changes::Another, Works),
            Call::Call { offer: Some(_), .. } => (Awaits::Receipt, Changes::Another, Fails),
            Call::Trade { .. } => (Awaits::Verdict, Changes::Parties, Fails),
            Call::Lock { .. } | Call::Sleep { .. } => (Awaits::Rest, Changes::Nothing, Fails),
            Call::Send { .. } => (Awaits::Nothing, Changes::AnotherLater, Works),
            Call::Spawn { .. } => (Awaits::Nothing, Changes::Another, Works),
            Call::Emit(emit) if emit.keep || emit.to.is_some() => (Awaits::Nothing, Changes::AnotherLater, IsIgnored),
            Call::Emit(_)
            | Call::Timer { .. }
            | Call::Cancel { .. }
            | Call::Watch { .. }
            | Call::Unwatch { .. }
            | Call::Sense { .. } => (Awaits::Nothing, Changes::OwnParts, IsIgnored),
            Call::Set { .. } => (Awaits::Nothing, Changes::OwnParts, Fails),
            Call::Mint { .. } | Call::Supply { .. } | Call::Destroy => (Awaits::Nothing, Changes::OwnGoods, Fails),
        };
        Traits { awaits, changes, without_object }
    }
}

impl Traits {
    /// Whether the call is an effect, whose outcome the handler waits for.
    #[inline(always)]
    pub fn is_effect(self) -> bool {
        matches!(self.awaits, Awaits::Receipt | Awaits::Verdict)
    }

    /// Whether the call can wait for another server, and so can time out.
    #[inline(always)]
    pub fn needs_another_server(self) -> bool {
        self.is_effect() || self.awaits == Awaits::View
    }

    /// Whether the call leaves through its shard's outbox.
    #[inline(always)]
    pub fn posts_letter(self) -> bool {
        self.awaits == Awaits::Receipt || self.changes == Changes::AnotherLater
    }
}
