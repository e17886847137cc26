//! Turns a callee that has found no room, and has done nothing, back into its request. `callers::patience` keeps that.

use crate::Sender;
use crate::context::Context;
use crate::ledger::{Origin, Terms};
use crate::owner::Owner;
use crate::owner::callers::patience::Asked;
use crate::owner::running::handlers::Handler;
use crate::owner::schedule::lanes::Source;
use crate::request::access::is_bare;
use crate::request::marks::Mark;
use crate::request::{Caller, new_job};
use lanternfall_model::Error;
use lanternfall_model::protocol::Op;
use lanternfall_script::Invocation;

impl Owner {
    /// Declared calls start side by side. One that has started beside a letter that is now kept must go back behind that.
    #[inline]
    pub(super) fn is_behind_kept_letter(&self, handler: &Handler) -> bool {
        let (event, is_leaf) = (&handler.start.event, || handler.mark().is_some_and(Mark::is_for_leaf));
        let (Some(from), Some(origin)) = (&event.from, &handler.start.origin) else { return false };
        let lane = || self.schedule.lanes.id(&event.object, Source::Object(&from.0));
        self.schedule.lanes.any_lacks_room()
            && !handler.precedence.is_over
            && is_leaf()
            && self.object_of(handler).is_some()
            && self.first_without_room(lane()).is_some_and(|first| first < origin.seq)
    }

    /// Whether this error sends a callee back, and not to its caller.
    pub(super) fn is_kept_after(&self, handler: &Handler, error: &Error, cx: &Context) -> bool {
        let event = &handler.start.event;
        let (Some(from), Some(origin)) = (&event.from, &handler.start.origin) else { return false };
        let letter = Asked {
            origin,
            object: &event.object,
            from: &from.0,
            arrived: handler.timeline.arrived,
            patience: handler.progress.terms.patience,
            has_drawn: handler.has_drawn,
        };
        let gives_way = handler.precedence.gives_way && handler.start.depth > 0;
        gives_way || self.is_waited_out(letter, error, cx.link.now)
    }

    /// The handler has ended.
    #[cold]
    pub(super) fn keep_call(&mut self, handler: &Handler, origin: Origin, cx: &Context) {
        let Invocation { object: to, name, args, offer, from, .. } = handler.start.event.clone();
        let ((object, creator), Terms { is_exempt, patience, .. }) =
            (*from.expect("it is a call"), handler.progress.terms);
        let (depth, callers) = (handler.start.depth, handler.progress.callers.clone());
        let serial = handler.progress.serial;
        let sender = Sender { depth, callers, is_exempt, patience, serial, ..Sender::of_send(object, creator) };
        let sender = Box::new(sender);
        let op = Op::Event { name, args, avatar: is_bare(&to).then(|| to.clone()), offer };
        let mut job = new_job(origin, to, op, Caller::Script { sender, is_send: false });
        (job.arrived, job.was_served) = (handler.timeline.arrived, true);
        job.has_drawn = handler.has_drawn || handler.has_drawn_before;
        job.bulk = self.charge_bulk_anyway(job.caller.creator(), &job.object, &job.op);
        self.keep_letter(job, cx.link.now);
    }
}
