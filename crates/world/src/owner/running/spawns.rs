//! A turn's spawns, which exist only once the turn has ended.
//!
//! A first trade must not end its turn, even if it gives to one of them. So that leg is marked, and `trading::spawned` votes
//! for it. The spawn and the verdict then go into one log entry.

use crate::context::Context;
use crate::ledger::{Awaited, EarlySpawn, ViewedSpawn};
use crate::owner::Owner;
use crate::owner::running::turn::{Actions, Turn, TurnHost, Waiting, spawn_id};
use crate::versions::INIT;
use lanternfall_model::limits::SPAWNS_PER_TURN;
use lanternfall_model::protocol::Create;
use lanternfall_model::{Items, Name, Packed, Set};
use lanternfall_script::budget::ANSWER_BYTES;
use lanternfall_script::{Answered, Call, Host, Query, View};

impl TurnHost<'_> {
    /// Whether this call needs one of the turn's spawns to exist. Otherwise marks a trade's legs.
    pub(super) fn needs_spawn(&mut self, call: &mut Call) -> bool {
        if !matches!(call, Call::Read { .. } | Call::Trade { .. }) {
            return false;
        }
        let actions = &mut *self.actions;
        actions.cost += 50 * (actions.calls.len() + call.targets().count()) as u64;
        let spawned = actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Spawn { name, .. } => Some(spawn_id(&self.start.event.object, name)),
            _ => None,
        });
        let spawned: Set<Name> = spawned.collect();
        let commits_with_turn =
            matches!(actions.waiting, Waiting::Pauses | Waiting::TradePauses) && !actions.destroys();
        match call {
            Call::Trade { legs, .. } if commits_with_turn => {
                legs.spawned = legs.parties().enumerate().map(|(at, id)| u8::from(spawned.contains(id)) << at).sum();
                false
            }
            _ => call.targets().any(|id| spawned.contains(id)),
        }
    }

    /// Answers a read of nothing but this turn's spawns from what the turn has given them, so that the turn need not end.
    pub(super) fn look_at_spawns(&mut self, call: &Call) -> Option<Answered> {
        let (Waiting::Pauses, Call::Read { query, .. }) = (self.actions.waiting, call) else { return None };
        // A loop that spawns and reads needs a new turn before it meets the limit on spawns.
        if self.actions.spawns > SPAWNS_PER_TURN / 2 {
            return None;
        }
        // It is later than any version of an earlier object with that name.
        let version = self.actions.version_of_spawns.unwrap_or(self.owner.books.revision);
        let view = |id: &Name| {
            let state = Packed::EMPTY_MAP.patched(self.settled_state_of_spawn(id)?);
            Some(View { id: id.clone(), creator: self.creator().into(), state, version, age_ms: 0 })
        };
        let mut views: Vec<View> = query.ids().iter().map(view).collect::<Option<_>>()?;
        let bytes: usize = views.iter().map(|view| view.state.bytes().len()).sum();
        self.actions.cost += (bytes / 8 + 50 * views.len() * self.actions.calls.len()) as u64;
        if bytes > ANSWER_BYTES {
            return None;
        }
        self.actions.version_of_spawns = Some(version);
        Some(match query {
            Query::State(_) => Answered::View(views.remove(0)),
            Query::States(_) => Answered::Views(views),
            Query::Count(..) | Query::Items(_) | Query::Item(..) => query.answer_from(&Items::NONE, version, 0),
        })
    }

    /// None if the turn has not spawned this object, or if its script is known to have an `_init`, whose work a view should show.
    fn settled_state_of_spawn(&self, id: &Name) -> Option<&Packed> {
        let (script, state) = self.actions.calls.iter().find_map(|(_, call)| match call {
            Call::Spawn { name, script, state } if spawn_id(&self.start.event.object, name) == *id => {
                Some((script, state))
            }
            _ => None,
        })?;
        let name = self.owner.kind_of_spawn(self.start.kind, script);
        let kind = name.and_then(|name| self.owner.known_earlier_kind(self.start.kind, name));
        let code = kind.and_then(|kind| self.owner.code.scripts.kinds[kind as usize].script.as_ref());
        code.is_none_or(|code| !code.has_handler(&INIT)).then_some(state)
    }
}

impl Turn {
    /// What an `if_version` of this handler's stands for. It may come from a view of a spawn that had no version yet.
    pub(super) fn real_version(&self, id: &Name, version: u64) -> u64 {
        let viewed = self.progress.viewed_spawns.iter().find(|it| it.shown == version && it.id == *id);
        viewed.map_or(version, |it| it.version)
    }
}

impl Owner {
    /// Its name. A handler that spawns its own script means the one that it runs, even if that has been deleted.
    pub(super) fn kind_of_spawn(&self, parent: u32, script: &Option<Name>) -> Option<Name> {
        let own = &self.books.kinds[parent as usize];
        if *script == own.script_name() { own.script.clone() } else { self.kind_name(&own.creator, script) }
    }

    /// `shown` is the version that the turn's views of its spawns had, if it took any.
    pub(super) fn spawn(
        &mut self,
        handler: &mut Turn,
        (name, script, state): (&str, Option<Name>, Packed),
        shown: Option<u64>,
        cx: &mut Context,
    ) {
        let creator = self.books.kinds[handler.start.kind as usize].creator.clone();
        let kind_name = self.kind_of_spawn(handler.start.kind, &script);
        let (kind, child) = (self.kind(&creator, &kind_name, cx), spawn_id(&handler.start.event.object, name));
        let version = self.create(&child, kind, &Create { script, state, ..Create::default() }, None, cx);
        let (is_own, has_init) = (kind == handler.start.kind, handler.script.has_handler(&INIT));
        // The state has the shape that this handler's code knows, whatever has been deployed since.
        if is_own {
            self.set_state_version(&child, handler.script.state_version(), cx);
        }
        if self.bound_kind(&creator, &kind_name, cx).is_none() {
            let spawn = match (is_own, has_init) {
                (false, _) => EarlySpawn::ByName,
                (true, false) => EarlySpawn::Own,
                (true, true) => EarlySpawn::OwnWithInit,
            };
            self.note_early_spawn(&child, spawn, cx);
        } else if is_own && !has_init && self.code.scripts.is_deleted(kind) {
            self.open_object(&child, cx);
        }
        if let Some(shown) = shown {
            let viewed = &mut handler.progress.viewed_spawns;
            // Each later turn logs these, so only the latest are kept.
            if viewed.len() == SPAWNS_PER_TURN {
                viewed.remove(0);
            }
            viewed.push(ViewedSpawn { id: child, shown, version });
        }
    }

    /// Another branch has ended the turn while these trades were open. Their spawns now exist, and must vote for themselves.
    #[cold]
    pub(super) fn ask_spawned_parties(&mut self, handler: &mut Turn, cx: &mut Context) {
        for mut wait in std::mem::take(&mut handler.progress.waits) {
            let was_marked = match wait.lacking.as_deref_mut().unwrap_or(&mut wait.on) {
                Awaited::Trade { legs, .. } => std::mem::take(&mut legs.spawned) != 0,
                _ => false,
            };
            if let (Awaited::Trade { legs, number, .. }, true) = (&mut wait.on, was_marked) {
                self.abort_trade(*number, cx);
                *number = self.begin_trade(handler, wait.ticket, legs.clone(), &[], cx);
            }
            handler.progress.waits.push(wait);
        }
    }

    /// A turn stands, and its trade is about to commit.
    #[inline]
    pub(super) fn spawn_parties(&mut self, handler: &mut Turn, actions: &mut Actions, cx: &mut Context) {
        if actions.spawns == 0 || handler.recall.trade.is_none_or(|number| self.trades.legs(number).spawned == 0) {
            return;
        }
        for (_, call) in actions.calls.extract_if(.., |(_, call)| matches!(call, Call::Spawn { .. })) {
            let Call::Spawn { name, script, state } = call else { unreachable!("just matched") };
            self.spawn(handler, (&name, script, state), actions.version_of_spawns, cx);
        }
    }
}
