//! Whether a turn that has ended may count, and what its handler then claims.
//!
//! A turn that adds to a claim also waits for what its code ahead may use. It can then only be held up by claims that
//! came later, so no circle forms, except over keys that could not be foreseen.

use super::LOOK_COST;
use crate::context::Context;
use crate::ledger::{Awaited, Claim, Mode, Part, Uses};
use crate::owner::contest::Want;
use crate::owner::handlers::Handler;
use crate::owner::turn::Actions;
use crate::owner::{Owner, uses};
use lanternfall_model::{Items, Packed, limits};
use lanternfall_script::{self as script, Ahead, Call, Engine, Looks, TurnEnd};
use std::sync::Arc;

/// What a turn that has ended must do about claims.
pub enum Ruling {
    /// It counts, and this is its handler's claim from now on.
    Stands(Option<Arc<Claim>>),
    Waits(Box<Want>),
}

impl Handler {
    /// Whether a turn that ends like this lets other handlers in, by waiting only for sleeps and locks.
    fn rests(&self, actions: &Actions) -> bool {
        let waits = |call: &Call| matches!(call, Call::Write { .. } | Call::Call { .. } | Call::Trade { .. });
        self.progress.waits.iter().all(|wait| wait.is_rest) && !actions.calls.iter().any(|(_, call)| waits(call))
    }

    /// What it gives and takes in the trades that will be open when this turn has ended.
    fn open_trades<'a>(&'a self, actions: &'a Actions) -> impl Iterator<Item = (&'a Items, &'a Items)> {
        let begun = self.progress.waits.iter().filter_map(|wait| match &wait.on {
            Awaited::Trade { give, take, .. } => Some((give, take)),
            _ => None,
        });
        begun.chain(actions.trades())
    }
}

impl Actions {
    /// What the turn gives and takes in the trades that begin when it ends.
    fn trades(&self) -> impl Iterator<Item = (&Items, &Items)> {
        self.calls.iter().filter_map(|(_, call)| match call {
            Call::Trade { give, take, .. } => Some((give, take)),
            _ => None,
        })
    }
}

impl Owner {
    /// Judges a turn that has ended. `looks` are there if the frame is gone and the object has claims.
    #[inline]
    pub fn rule_on(
        &mut self,
        handler: &mut Handler,
        (end, looks): (&TurnEnd, Option<Box<Looks>>),
        actions: &Actions,
        engine: &Engine,
        cx: &mut Context,
    ) -> Ruling {
        let (looks, patch, ahead) = match (end, looks) {
            (TurnEnd::Suspended { handler: frame, patch }, _) => {
                let ahead = self.ahead_of(handler, frame, actions, engine);
                let has_more = !ahead.is_empty() || handler.open_trades(actions).next().is_some();
                if !has_more && !self.handlers.claims.are_on(&handler.start) {
                    return Ruling::Stands(None);
                }
                (frame.looks(), Some(patch), has_more.then_some(ahead))
            }
            (TurnEnd::Finished { patch, .. }, Some(looks)) => (*looks, Some(patch), None),
            (_, Some(looks)) => (*looks, None, None),
            (_, None) => return Ruling::Stands(None),
        };
        self.rule_on_uses(handler, (looks, patch), ahead, actions, cx)
    }

    fn ahead_of(&self, handler: &Handler, frame: &script::Handler, actions: &Actions, engine: &Engine) -> Ahead {
        if handler.rests(actions) {
            return Ahead::default();
        }
        let mut ahead = engine.ahead(frame);
        let posted = handler.progress.waits.iter().filter_map(|wait| self.store.outbox.get(&wait.letter?));
        let new = actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Write { id, .. } | Call::Call { id, .. } => Some(id),
            _ => None,
        });
        uses::add_own_waits(&mut ahead, handler, posted.map(|letter| &letter.to).chain(new));
        ahead
    }

    /// A turn that has failed has no `patch`. `ahead` is there if the handler will claim.
    #[inline(never)]
    fn rule_on_uses(
        &mut self,
        handler: &mut Handler,
        (looks, patch): (Looks, Option<&Packed>),
        ahead: Option<Ahead>,
        actions: &Actions,
        cx: &mut Context,
    ) -> Ruling {
        let Some(object) = self.object_of(handler) else { return Ruling::Stands(None) };
        let (mut used, held) = (uses::reads(looks, actions, &object.items), handler.progress.claim.clone());
        let mut gained = held.as_ref().map_or(Items::NONE, |claim| claim.gained.clone());
        if let Some(patch) = patch {
            uses::add_changes(&mut used, patch, actions);
            gained = self.add_trades(&mut used, handler, actions, &object.items, gained);
        } else if let Some(Awaited::Trade { give, .. }) = handler.recall.trade.map(|it| self.trades.awaited(it)) {
            // The trade is undone, but has shown that its goods are there. They stay there while a caller lasts.
            self.add_trades(&mut used, handler, actions, &object.items, gained.clone());
            gained = gained.plus(&give);
        }
        let (callers, mut wanted) = (self.enclosing(handler), used.clone());
        let mut left = if ahead.is_none() { gained.clone() } else { Items::NONE };
        let claim = ahead.map(|ahead| {
            let mut all = held.as_ref().map_or_else(Uses::default, |claim| claim.uses.clone());
            let is_more = !used.0.is_subset(&all.0);
            all.join(&used);
            if is_more {
                wanted.join(&uses::foreseen(&ahead, &all));
            }
            // With only an open trade left, the handler has taken its place in the order, and needs just those items.
            if ahead.is_empty() {
                all.0.retain(|(part, _)| matches!(part, Part::Object | Part::Items | Part::Item(_)));
            }
            let token = held.as_ref().map_or_else(|| cx.link.random.u64(..limits::COUNT_END), |claim| claim.token);
            Arc::new(Claim { token, uses: all, ahead, gained })
        });
        let inherited = callers.iter().flat_map(|caller| &self.handlers.by_id[caller].progress.claim);
        let growing = inherited.filter(|claim| !used.0.is_subset(&claim.uses.0));
        let enclosing = growing.map(|it| (it.token, uses::foreseen(&it.ahead, &Uses(&it.uses.0 | &used.0)))).collect();
        self.queues.charge(LOOK_COST * (wanted.0.len() + claim.as_ref().map_or(0, |claim| claim.uses.0.len())));
        let want = Want { enclosing, ..handler.want(wanted, claim.is_some(), &callers) };
        if self.contest(handler).is_some_and(|contest| contest.is_blocked(handler.id, &want)) {
            return Ruling::Waits(Box::new(want));
        }
        if let Some(claim) = &claim {
            self.witness(handler, cx, || handler.claims(&want, &callers, Some(&claim.ahead), &actions.calls));
        }
        self.forget_other_callers(handler, &callers);
        for caller in callers {
            // The first is the outermost, which lasts longest.
            self.bequeath(caller, &used, &std::mem::replace(&mut left, Items::NONE), cx);
            handler.needs = self.store.revision;
        }
        Ruling::Stands(claim)
    }

    /// Adds the turn's trades to `used`, and returns what the handler will have gained once the turn is recorded.
    fn add_trades(&self, used: &mut Uses, handler: &Handler, actions: &Actions, items: &Items, gained: Items) -> Items {
        let others = self.contest(handler).map_or(Items::NONE, |contest| contest.gained.minus(&gained));
        let (id, mut gained) = (&handler.start.event.object, gained);
        let reserved = self.trades.reserved.get(id).map(|reserved| &reserved.debit);
        let promised = self.store.holds_on(id).iter().map(|hold| &hold.debit).chain(reserved);
        let unpromised = promised.fold(items.clone(), |free, out| free.minus(out));
        let (mut sure, mut free) = (items.minus(&others), unpromised.minus(&others));
        // Whether a trade goes through that needs another's gains, or goods that another has reserved, depends on that
        // handler, as a count would.
        let mut add = |have: &Items, give: &Items, take: &Items| {
            uses::add_trade(used, give, take);
            uses::shortfall(have, give).for_each(|part| used.add(part, Mode::Reads));
        };
        if let Some(Awaited::Trade { give, take, .. }) = handler.recall.trade.map(|it| self.trades.awaited(it)) {
            // It has made one of the promises itself.
            add(&unpromised.plus(&give).minus(&others), &give, &take);
            (sure, free, gained) = (sure.minus(&give).plus(&take), free.plus(&take), gained.plus(&take).minus(&give));
        }
        handler.open_trades(actions).for_each(|(give, take)| add(&sure, give, take));
        for (give, take) in actions.trades() {
            add(&free, give, take);
            free = free.minus(give);
        }
        gained
    }
}
