//! Tells a handler's `timeline` what it waits for, and puts out the trace of one that fails or is slow.

use crate::Output;
use crate::context::Context;
use crate::ledger::{Awaited, Ledger, Wait};
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::{Frame, Handler};
use crate::owner::running::turn::Turn;
use crate::tickets::RUN_AGAIN;
use crate::timeline::{Awaiting, RateKey, Summary};
use lanternfall_model::diagnosis::{Trace, WaitKind};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Error, Micros, handler_of};
use lanternfall_script::{Engine, Ticket};

#[inline]
fn awaiting<'a>(wait: &'a Wait, ledger: &'a Ledger) -> Option<Awaiting<'a>> {
    let one = |kind, target| Awaiting::new(wait.ticket, kind, target);
    let many = |kind, first, all: usize| Awaiting { other_targets: all.saturating_sub(1) as u32, ..one(kind, first) };
    Some(match &wait.on {
        Awaited::Read { query, .. } => many(WaitKind::Read, query.ids().first(), query.ids().len()),
        Awaited::Trade { legs, .. } => many(WaitKind::Trade, legs.first().map(|leg| &leg.with), legs.len()),
        Awaited::Receipt => {
            let letter = ledger.outbox.get(&wait.letter?)?;
            match &letter.op {
                Op::Event { name, .. } => Awaiting { handler: Some(name), ..one(WaitKind::Call, Some(&letter.to)) },
                _ => one(WaitKind::Write, Some(&letter.to)),
            }
        }
        Awaited::Lock(name) => one(WaitKind::Lock, Some(name)),
        Awaited::Sleep | Awaited::HoldingSleep => one(WaitKind::Sleep, None),
        Awaited::Turn(_) => return None,
    })
}

impl Handler {
    /// Call it whenever the handler is put aside.
    #[inline]
    pub(super) fn time_waits(&mut self, ledger: &Ledger, now: Micros) {
        let hindrance = match self.obstacle() {
            Some(Obstacle::Gate) => Some(WaitKind::Rivals),
            Some(Obstacle::Lane) => Some(WaitKind::Order),
            Some(Obstacle::Upgrade) => Some(WaitKind::Upgrade),
            Some(Obstacle::Room) => Some(WaitKind::Memory),
            None => self.is_stalled().then_some(WaitKind::Retry),
        };
        let at_gate = (hindrance == Some(WaitKind::Rivals)).then(|| self.wait_at_gate());
        let (kind, target, rival) =
            at_gate.map_or((hindrance, None, None), |it| (Some(it.0), it.1.cloned(), it.2.cloned()));
        let calls = self.turn.progress.waits.iter().filter_map(|wait| awaiting(wait, ledger));
        let hindrance =
            kind.map(|kind| Awaiting { handler: rival.as_ref(), ..Awaiting::new(RUN_AGAIN, kind, target.as_ref()) });
        self.turn.timeline.set_waits(calls.chain(hindrance), now);
    }
}

impl Owner {
    fn rate_key(&self, Turn { start, .. }: &Turn, has_failed: bool) -> RateKey {
        (self.code.scripts.kinds[start.kind as usize].usage, handler_of(&start.event.name).into(), has_failed)
    }

    /// Call it before the handler goes on, since a handler that has ended has no stack.
    #[inline]
    pub(super) fn note_stack(&self, handler: &mut Handler, ticket: Ticket, engine: &Engine, cx: &Context) {
        if let Some(waited) = handler.timeline.wants_stack(ticket, cx.link.now)
            && let Frame::Suspended(frame) = &handler.frame
            && !frame.is_replaying()
            && cx.trace_rates.has_room(&self.rate_key(handler, false), cx.link.now)
        {
            handler.turn.timeline.set_stack(waited, engine.stack_of(frame, ticket), cx.link.now);
        }
    }

    /// With no `stack` of a failure, the trace has that of a long wait.
    #[cold]
    pub(super) fn put_out_trace(&self, handler: &mut Turn, error: Option<&Error>, stack: &[String], cx: &mut Context) {
        let (now, kind, event) = (cx.link.now, handler.start.kind as usize, &handler.start.event);
        let is_new = handler.timeline.begin_trace(now);
        if !is_new {
            return;
        }
        let Some(skipped) = cx.trace_rates.admit(self.rate_key(handler, error.is_some()), now) else {
            return;
        };
        handler.timeline.add_sale(event.avatar.as_ref(), now);
        let Summary { took_ms, waits, waits_omitted, stack: stack_of_wait, inherited } = handler.timeline.summary(now);
        let trace = Trace {
            node: cx.link.me,
            unix_ms: cx.link.unix_ms,
            creator: self.books.kinds[kind].creator.clone(),
            script: handler.script.name.clone(),
            object: event.object.clone(),
            handler: handler_of(&event.name).into(),
            avatar: event.avatar.clone(),
            sender: event.from.as_ref().map(|from| from.0.clone()),
            error: error.map(|error| error.clone().with_effect(handler.leaves_effect())),
            took_ms,
            script_ms: handler.timeline.script_units as f64 / 1e6,
            stack: if stack.is_empty() { stack_of_wait } else { stack.to_vec() },
            waits,
            waits_omitted,
            inherited,
            skipped,
            ..Trace::default()
        };
        let are_args_foreign = event.from.as_ref().is_some_and(|from| from.1 != trace.creator);
        let traced = crate::Traced { trace, args: event.args.clone(), are_args_foreign };
        cx.link.outputs.push_back(Output::Trace(Box::new(traced)));
    }
}
