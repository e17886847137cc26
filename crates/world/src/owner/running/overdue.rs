//! Keeps drafts from holding the gate while they wait for a shard that may have failed.
//!
//! One draft finds that out by running out of patience. Each later one would hold its object for as long again, so the
//! shard counts as *overdue* until it answers any draft. So does one that the node has found to be down. A wrong mark costs
//! one more run.

use crate::context::Context;
use crate::ledger::Awaited;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{Name, ShardId};
use lanternfall_script::Ticket;

/// Those that a read or a trade has asked.
fn shards_of<'a>(on: &'a Awaited, cx: &'a Context) -> impl Iterator<Item = ShardId> {
    let (ids, legs) = match on {
        Awaited::Read { query, .. } => (query.ids(), &[][..]),
        Awaited::Trade { legs, .. } => (&[][..], &legs[..]),
        _ => Default::default(),
    };
    ids.iter().chain(legs.iter().map(|leg| &leg.with)).map(|id| cx.link.routes.shard_of(id))
}

/// Those that a paused draft waits for.
fn awaited_shards<'a>(handler: &'a Handler, cx: &'a Context) -> impl Iterator<Item = ShardId> {
    let calls = handler.progress.waits.iter().map(|wait| &wait.on);
    calls.chain(handler.provisional_reads().map(|read| &read.on)).flat_map(|on| shards_of(on, cx))
}

impl Owner {
    /// A draft has just paused.
    #[inline]
    pub(super) fn let_go_if_overdue(&mut self, handler: &mut Handler, cx: &mut Context) {
        if !handler.has_gate() && !handler.has_reserved() {
            return;
        }
        let shards = Vec::from_iter(awaited_shards(handler, cx));
        if shards.into_iter().any(|shard| self.running.handlers.overdue.contains(&shard) || cx.link.is_down(shard)) {
            self.let_go_if_alone(handler);
        }
    }

    /// A draft has kept the gate for as long as it may.
    pub(super) fn end_patience(&mut self, handler: &mut Handler, cx: &Context) {
        self.running.handlers.overdue.extend(awaited_shards(handler, cx));
        self.let_go_if_alone(handler);
        self.give_up_views(handler);
        handler.draft().lost_patiences = handler.draft().lost_patiences.saturating_add(1);
    }

    /// For an answer that no wait names: a refusal, or the fetch of a provisional view.
    pub(super) fn note_answer_from(&mut self, party: &Name, cx: &Context) {
        self.running.handlers.overdue.remove(&cx.link.routes.shard_of(party));
    }

    /// A paused draft has been woken for this call. A timeout is no answer: it is neither a round trip nor progress.
    #[inline]
    pub(super) fn end_pause(&mut self, handler: &mut Handler, ticket: Ticket, cx: &Context) {
        let (overdue, wait) = (&mut self.running.handlers.overdue, handler.wait(ticket).expect("it was found"));
        if matches!(&wait.on, Awaited::Turn(Err(error)) if error.code.is_transient()) {
            return;
        }
        if !overdue.is_empty() {
            for shard in shards_of(&wait.on, cx) {
                overdue.remove(&shard);
            }
        }
        handler.note_answer(ticket, self.books.now_ms);
    }
}
