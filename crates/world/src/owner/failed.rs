//! Each object's list of the sends, timers and watches that have failed for good, and what its creator can do with it.
//!
//! No send, and no timer's arguments, are ever dropped. The lists stay bounded because, once they are full, no more of
//! those are taken on.

use super::Owner;
use super::redelivery::untried;
use crate::context::Context;
use crate::ledger::{Effect, Lane, Place, Undelivered, lane_of, outcome_bytes};
use crate::{Letter, Sender};
use lanternfall_model::backup::require;
use lanternfall_model::deliveries::{Delivery, FailedOp, Failures, Kind, Stage};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Name, OPERATOR, limits};

/// How many pages of a list one request may retry or clear, so that it takes little time and a small log entry.
const PAGES_PER_CHANGE: usize = 10;

/// How much `sender`'s failures may take on the lists of `creator`'s objects.
fn room_to_fail(shard_bytes: usize, creator: &Name, sender: &Name) -> usize {
    match sender {
        _ if sender != creator => limits::STRANGERS_FAILED_BYTES,
        _ if sender == OPERATOR => limits::OPERATORS_FAILED_BYTES.min(shard_bytes / 2),
        _ => limits::FAILED_BYTES,
    }
}

/// As many as fit in so many pages.
fn within<'a>(pages: usize, all: impl Iterator<Item = &'a Delivery>) -> Vec<&'a Delivery> {
    let mut bytes = 0;
    let fitting = all.take(pages * limits::FAILED_PAGE).take_while(|it| {
        let has_room = bytes < pages * limits::FAILED_PAGE_BYTES;
        bytes += it.bytes();
        has_room
    });
    fitting.collect()
}

impl Owner {
    /// Checks that the lists of `creator`'s objects could keep another of `sender`'s sends or timers, if it failed.
    #[inline]
    pub(super) fn check_room_to_fail(&self, creator: &Name, sender: &Name) -> Result<(), Error> {
        let failed = self.store.failed_bytes_of(creator, sender);
        if failed >= room_to_fail(self.capacities.shard_bytes, creator, sender)
            || (failed > 0 && !self.has_memory_for(creator, 1, true))
        {
            return Err(Code::Overloaded.because(format!(
                "too many of {sender}'s sends and timers have failed at {creator}'s objects in this shard; retry or \
                 clear them with `lanternfall failed`"
            )));
        }
        Ok(())
    }

    pub(super) fn add_failed(&mut self, id: &Name, delivery: Delivery, cx: &mut Context) {
        let mut delivery = Delivery { number: 0, stage: Stage::Failed, gives_up_ms: 0, ..delivery };
        let (kind, lane) = (self.store.objects.get(id).expect("the caller found it").kind, lane_of(&delivery));
        let is_recurring = self.is_recurring(id, &lane);
        // A tick that fails a hundred times a second is one entry.
        if let Some(kept) = self.store.undelivered_of(id).filter(|_| is_recurring) {
            self.queues.charge(10 * kept.failed.count);
            let earlier = kept.failed().rfind(|it| (it.kind, &it.source) == (lane.0, &lane.1));
            if let Some(earlier) = earlier {
                delivery.tries = delivery.tries.saturating_add(earlier.tries);
                self.forget_undelivered(id, Place::of(earlier), cx);
            }
        }
        // Nothing refuses these when the lists are full, and they hold nothing that the object lacks.
        let is_notice = is_recurring || (delivery.kind == Kind::Timer && delivery.args.is_nil());
        let own = &self.store.kinds[kind as usize].creator;
        if is_notice && self.store.failed_bytes_of(own, own) >= room_to_fail(self.capacities.shard_bytes, own, own) / 2
        {
            let Delivery { handler, source, .. } = delivery;
            return self.log_line(
                kind,
                id,
                true,
                format!("too many failures are kept to list `{handler}` of {source}"),
                cx,
            );
        }
        self.keep_undelivered(id, delivery, cx);
    }

    /// Lists the first of a lane, with its last failure or this one, and lets the next run.
    pub(super) fn give_up_first(&mut self, id: &Name, lane: Lane, error: Option<&Error>, cx: &mut Context) {
        let Some(mut first) = self.first_undelivered(id, &lane).cloned() else { return };
        self.forget_undelivered(id, Place::of(&first), cx);
        error.into_iter().for_each(|error| first.note_failure(error, cx.link.unix_ms));
        self.add_failed(id, first, cx);
        self.run_lane_soon(id, lane, cx);
    }

    /// No handler has run, and there may be no receiver, so the sender keeps it.
    pub(super) fn add_refused_send(&mut self, Letter { sender, to, op, .. }: &Letter, error: &Error, cx: &mut Context) {
        let object = self.store.objects.get(&sender.object);
        if let Op::Event { name, args, .. } = op
            && object.is_some_and(|object| self.store.kind_of(object).creator == sender.creator)
        {
            let mut delivery = untried((Kind::RefusedSend, to.clone()), sender.creator.clone(), name, args.clone(), 0);
            delivery.note_failure(error, cx.link.unix_ms);
            self.add_failed(&sender.object, delivery, cx);
        }
    }

    pub(super) fn perform_on_failed(&mut self, id: &Name, op: FailedOp, cx: &mut Context) -> Outcome {
        let none = Undelivered::default();
        let kept = self.store.undelivered_of(id).unwrap_or(&none);
        self.queues.charge(20 * (kept.waiting.count + kept.failed.count));
        let last = if let FailedOp::RetryThrough(last) | FailedOp::ClearThrough(last) = op { last } else { u64::MAX };
        let failed = || kept.failed().take_while(|it| it.number <= last);
        let picked: Vec<&Delivery> = match op {
            FailedOp::List => {
                let outcome = Ok(Reply::Failed(Box::new(list(kept, self.clock_ms))));
                self.queues.charge(outcome_bytes(&outcome));
                return outcome;
            }
            FailedOp::Retry(None) | FailedOp::RetryThrough(_) => {
                within(PAGES_PER_CHANGE, failed().filter(|it| !it.had_effect))
            }
            FailedOp::Clear(None) | FailedOp::ClearThrough(_) => within(PAGES_PER_CHANGE, failed()),
            FailedOp::Retry(Some(number)) | FailedOp::Clear(Some(number)) => {
                let found = kept.all().find(|it| it.number == number && it.stage != Stage::Queued);
                vec![found.ok_or_else(|| Code::NotFound.because(format!("{id} has no failed delivery {number}")))?]
            }
        };
        let mut done = 0;
        for delivery in picked.into_iter().cloned().collect::<Vec<_>>() {
            let result = match op {
                FailedOp::Retry(_) | FailedOp::RetryThrough(_) => self.retry_failed(id, delivery, cx),
                _ => self.clear_failed(id, &delivery, cx),
            };
            match result {
                Ok(()) => done += 1,
                Err(error) if done == 0 => return Err(error),
                Err(_) => break,
            }
        }
        Ok(Reply::Count(done))
    }

    fn clear_failed(&mut self, id: &Name, delivery: &Delivery, cx: &Context) -> Result<(), Error> {
        if delivery.stage == Stage::Retrying {
            if self.redelivery.is_running(id, lane_of(delivery)) {
                return Err(
                    Code::Conflict.because("that delivery is being tried just now; ask again when it has failed")
                );
            }
            self.run_lane_soon(id, lane_of(delivery), cx);
        }
        self.forget_undelivered(id, Place::of(delivery), cx);
        Ok(())
    }

    fn retry_failed(&mut self, id: &Name, delivery: Delivery, cx: &Context) -> Result<(), Error> {
        let (place, lane) = (Place::of(&delivery), lane_of(&delivery));
        let Delivery { stage, kind, source, creator, handler: name, args, .. } = delivery;
        if stage == Stage::Failed && kind == Kind::RefusedSend {
            self.outbox.check_room(&creator, &source, &cx.link)?;
            let (session, sender) =
                (self.letter_session(&creator), Sender { object: id.clone(), creator, depth: 0, callers: None });
            let op = Op::Event { name, args, avatar: None, offer: None };
            self.post(Letter { session, sender, to: source, op, key: None, waiter: None }, cx);
            self.forget_undelivered(id, place, cx);
            return Ok(());
        }
        let was_idle = self.first_undelivered(id, &lane).is_none();
        if stage == Stage::Failed {
            self.forget_undelivered(id, place, cx);
            if was_idle || !self.is_recurring(id, &lane) {
                self.keep_undelivered(id, untried(lane.clone(), creator, &name, args, cx.link.unix_ms), cx);
            }
        }
        if kind == Kind::Watch {
            self.set_told(id, &source, Default::default(), cx);
        }
        self.run_lane_soon(id, lane, cx);
        Ok(())
    }

    pub(super) fn restore_delivery(&mut self, id: &Name, delivery: &Delivery, cx: &Context) -> Outcome {
        self.dormant_kind(id)?;
        let is_there = self.store.undelivered_of(id).is_some_and(|kept| kept.has(&Place::of(delivery)));
        require(!is_there, "a delivery is there twice")?;
        self.record(Effect::SkipTo { revision: delivery.number }, cx);
        let gives_up_ms = if delivery.stage == Stage::Retrying { self.clock_ms + delivery.gives_up_ms } else { 0 };
        let is_first = self.first_undelivered(id, &lane_of(delivery)).is_none();
        self.keep_undelivered(id, Delivery { gives_up_ms, ..delivery.clone() }, cx);
        // The lane is parked until its object starts.
        if is_first {
            self.run_lane_soon(id, lane_of(delivery), cx);
        }
        Ok(Reply::Version(0))
    }
}

fn list(kept: &Undelivered, clock_ms: u64) -> Failures {
    let mut bytes = 0;
    let retrying = kept.waiting().filter(|it| it.stage == Stage::Retrying).take_while(|it| {
        bytes += it.bytes();
        bytes <= limits::FAILED_PAGE_BYTES / 4
    });
    let failed = Vec::from_iter(within(1, kept.failed().rev()).into_iter().rev().cloned());
    Failures {
        earlier: (kept.failed.count - failed.len()) as u64,
        failed,
        retrying: retrying.map(|it| it.as_of(clock_ms)).collect(),
        waiting: kept.waiting.count as u64,
    }
}
