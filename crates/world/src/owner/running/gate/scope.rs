//! A turn's *scope* is its footprint with all that it has used outside its object: other objects, and the clock.
//!
//! Only reaches, readers that pass, and drafts that reserve a target need one. So most turns never have theirs worked out.

use super::holders::Source;
use crate::ledger::{Awaited, Footprint, Mode, Part, Use};
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{Actions, spawn_id};
use crate::owner::trading::live::Trades;
use crate::owner::triggers::timers::is_timer;
use lanternfall_model::Name;
use lanternfall_script::Call;
use smallvec::SmallVec;

/// What a turn has looked at outside its object.
#[derive(Default)]
pub struct Outside {
    views: SmallVec<[Use; 2]>,
    pub has_taken_time: bool,
    /// It has asked for the vote of a party that an older handler may yet use.
    pub(super) has_asked_early: bool,
}

impl Outside {
    /// Says whether any is of another object.
    #[inline]
    pub fn note_views(&mut self, ids: &[Name], own: &Name) -> bool {
        let before = self.views.len();
        self.views.extend(ids.iter().filter(|id| *id != own).map(use_of));
        self.views.len() > before
    }
}

pub fn use_of(other: &Name) -> Use {
    Use::of(Part::Other(other.as_bytes()), Mode::Changes)
}

pub fn source_of(handler: &Handler) -> Option<Use> {
    let (Source::Avatar(id) | Source::Sender(id)) = Source::of(handler)?;
    Some(Use::of(Part::Source(id.as_bytes()), Mode::Changes))
}

/// A send carries news of its turn as an answer does.
pub fn sends(actions: &Actions) -> bool {
    actions.calls.iter().any(|(_, call)| matches!(call, Call::Send { .. }))
}

#[derive(Default)]
pub struct Scope {
    /// Its own parts, the clock, and the objects that it has viewed, traded with or spawned.
    pub now: Footprint,
    /// The targets of its writes, calls and sends. Those may follow an older brief letter, since their lane keeps the order.
    pub posts: Footprint,
    /// The reach of the code ahead, if that is to be compared.
    pub ahead: Footprint,
    /// For a turn that takes a rank: what it has relied on.
    pub premises: Footprint,
    /// For one that sends, or gives its rank up: all that its handler has used.
    pub to_end: Footprint,
    /// Its letter or its code ahead cannot be shown.
    pub may_use_anything: bool,
    /// It has taken a view or the time, and has changed nothing.
    pub only_looks: bool,
    /// It has ended its handler and has asked no other object, so its next run will take no time either.
    pub is_short: bool,
    pub source: Option<Use>,
    /// The turn waits for each older reach of its avatar. A send, a timer, a spawn or a callee could otherwise carry a later
    /// event past an earlier one's writes.
    pub follows_avatar: bool,
}

impl Scope {
    /// `own` is the turn's footprint. A turn that has failed keeps none of its actions.
    pub fn of(
        handler: &Handler,
        own: &Footprint,
        (actions, has_failed): (&Actions, bool),
        trades: &Trades,
    ) -> Box<Scope> {
        let (mut now, mut posts) = (own.clone(), Footprint::default());
        actions.outside.views.iter().for_each(|view| now.add_use(*view));
        if actions.outside.has_taken_time {
            now.add(Part::Clock, Mode::Changes);
        }
        if let Some(view) = handler.start.event.view.as_ref().filter(|_| handler.notes.is_empty()) {
            now.add_use(use_of(&view.id));
        }
        // An object's timers take effect in the order in which they fall due.
        if handler.notes.is_empty() && is_timer(&handler.start) {
            now.add(Part::TimersOrder, Mode::Changes);
        }
        let voted = handler.recall.trade.map(|number| trades.awaited(number));
        for on in voted.iter().chain(handler.recall.calls()).chain(handler.progress.waits.iter().map(|wait| &wait.on)) {
            if let Awaited::Trade { legs, .. } = on {
                legs.parties().for_each(|party| now.add_use(use_of(party)));
            }
        }
        for (_, call) in actions.calls.iter().filter(|_| !has_failed) {
            match call {
                Call::Write { id, .. } | Call::Call { id, .. } | Call::Send { id, .. } => posts.add_use(use_of(id)),
                Call::Spawn { name, .. } => now.add_use(use_of(&spawn_id(&handler.start.event.object, name))),
                call => call.targets().for_each(|id| now.add_use(use_of(id))),
            }
        }
        let follows_avatar = handler.start.event.from.is_none();
        Box::new(Scope { now, posts, source: source_of(handler), follows_avatar, ..Scope::default() })
    }

    /// The same for a handler that keeps a reach. Each of its turns is compared, so only one that may start another handler
    /// must follow its avatar.
    pub fn in_reach(
        handler: &Handler,
        own: &Footprint,
        turn @ (actions, _): (&Actions, bool),
        trades: &Trades,
    ) -> Box<Scope> {
        let starts_none = |call: &Call| matches!(call, Call::Write { .. } | Call::Trade { .. } | Call::Set { .. });
        let mut scope = Scope::of(handler, own, turn, trades);
        scope.follows_avatar &= !actions.calls.iter().all(|(_, call)| starts_none(call));
        scope
    }

    /// What the turn itself uses.
    pub fn present(&self) -> Footprint {
        let mut present = self.now.clone();
        present.join(&self.posts);
        present
    }

    pub fn whole(&self) -> Footprint {
        let mut whole = self.present();
        whole.join(&self.ahead);
        whole
    }

    /// What a holder adds to its footprint, so that readers can pass it. A callee that is not brief may use anything.
    pub fn for_holder(&self, has_brief_calls: bool) -> Footprint {
        let mut used = self.present();
        used.add(Part::Outside, Mode::Reads);
        if !has_brief_calls {
            used.add(Part::Others, Mode::Changes);
            used.add(Part::Clock, Mode::Changes);
        }
        used
    }
}
