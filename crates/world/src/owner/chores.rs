//! All that an owner does because a time has come, and not because something has arrived.
//!
//! Each *chore* is one row of the table here, which says when it is next due and how to do it. `tick` does the rows that are due, and
//! `deadline` wakes the node for the earliest, so the two cannot disagree. A row's time is a field or two of its room, which
//! makes a step cheap for a shard with nothing due. A room with many times keeps them in `schedule::alarms`.

use crate::context::Context;
use crate::owner::Owner;
use lanternfall_model::{Micros, SECOND};

/// How often the clock is logged while timers wait, which bounds how late a restart makes them if the wall clocks cannot say.
const CLOCK_INTERVAL_MS: u64 = 1_000;
/// How often it is logged otherwise. A restart sets it back by this much at most, so the stamps that clients hold stay usable.
pub const IDLE_CLOCK_INTERVAL_MS: u64 = 60_000;
pub const HOUSEKEEPING_INTERVAL: Micros = 2 * SECOND;

#[derive(Clone, Copy, PartialEq)]
enum Urgency {
    Punctual,
    /// After a takeover it goes through all of the shard's scripts, watches or listens, a part at a time. So while the shard is
    /// catching up, it waits for the requests that have waited for the shard.
    Patient,
    /// It matters only to other work, and so waits for a step that the node takes anyway.
    Lazy,
}

struct Chore {
    /// On the node's clock.
    due: fn(&Owner) -> Option<Micros>,
    run: fn(&mut Owner, &mut Context),
    urgency: Urgency,
}

const fn punctual(due: fn(&Owner) -> Option<Micros>, run: fn(&mut Owner, &mut Context)) -> Chore {
    Chore { due, run, urgency: Urgency::Punctual }
}

const fn patient(due: fn(&Owner) -> Option<Micros>, run: fn(&mut Owner, &mut Context)) -> Chore {
    Chore { due, run, urgency: Urgency::Patient }
}

const fn lazy(due: fn(&Owner) -> Option<Micros>, run: fn(&mut Owner, &mut Context)) -> Chore {
    Chore { due, run, urgency: Urgency::Lazy }
}

fn at_once(is_due: bool) -> Option<Micros> {
    is_due.then_some(0)
}

/// Spells the rows out, so that asking one is a few instructions. A loop would call a function for each, and a step finds
/// none of those in the processor's cache.
macro_rules! chores {
    ($($chore:expr,)*) => {
        #[inline(always)]
        fn each_chore(mut visit: impl FnMut(Chore)) {
            $(visit($chore);)*
        }
    };
}

// In the order in which they are done. One may make a later one due in the same step.
chores![
    lazy(|it| Some(it.schedule.throttle.earliest_adjustment()), |it, cx| it.adjust_throttle(cx)),
    lazy(|it| Some(it.memory.budget.next_measure), |it, cx| it.review_budget(it.callers.memory_use(), cx)),
    lazy(|it| Some(it.next_report()), |it, cx| it.report_queued_letters(cx)),
    punctual(|it| it.next_urgent_report(), |it, cx| it.report_queued_letters(cx)),
    punctual(|it| at_once(it.triggers.order.is_stirred()), |it, cx| it.release_timers(cx)),
    punctual(|it| it.next_firing(), |it, cx| it.fire_timers(cx)),
    punctual(|it| it.on_shard_clock(it.triggers.redelivery.next_ms()), |it, cx| it.fire_retries(cx)),
    punctual(|it| it.on_shard_clock(it.running.handlers.next_ms()), |it, cx| it.expire_waits(cx)),
    punctual(|it| at_once(!it.running.ended.is_empty()), |it, cx| it.wake_ended(cx)),
    punctual(|it| at_once(!it.code.scripts.reshaped.is_empty()), |it, cx| it.note_deployed_successors(cx)),
    punctual(|it| at_once(it.has_starts_to_hurry()), |it, cx| it.continue_hurrying(cx)),
    punctual(|it| at_once(it.front.listing.has_work()), |it, cx| it.continue_listings(cx)),
    patient(|it| at_once(it.triggers.watches.has_inherited()), |it, cx| it.follow_inherited_targets(cx)),
    punctual(|it| it.next_sharing_of_watches(), |it, cx| it.share_out_watches(cx)),
    punctual(|it| it.next_weighing_of_watches(), |it, cx| it.weigh_crowded_out_targets(cx)),
    punctual(|it| it.on_shard_clock(it.triggers.watches.next_ms()), |it, _| it.release_paced_watchers()),
    punctual(|it| it.triggers.watches.deadline(), |it, cx| it.check_watches(cx)),
    punctual(|it| it.triggers.unheard.deadline(), |it, cx| it.ask_for_unheard_replies(cx)),
    patient(|it| it.triggers.listens.deadline(), |it, cx| it.ask_for_topics(cx)),
    punctual(|it| at_once(it.triggers.listens.has_untold_gaps()), |it, cx| it.tell_gaps(cx)),
    punctual(|it| it.callers.whereabouts.deadline(), |it, cx| it.ask_for_avatars(cx)),
    punctual(|it| it.code.lookups.deadline(), |it, cx| it.check_scripts(cx)),
    punctual(|it| at_once(it.code.keeping.has_work()), |it, cx| it.send_keeps(cx)),
    patient(|it| Some(it.next_following()), |it, cx| it.follow_homes(cx)),
    punctual(|it| at_once(it.code.audience.has_news()), |it, cx| it.announce_deploys(cx)),
    patient(|it| Some(it.next_copies_at()), |it, cx| it.send_copies(cx)),
    punctual(|it| it.backups.deadline(), |it, cx| it.check_backups(cx)),
    punctual(|it| it.next_trade_work(), |it, cx| it.retry_trades(cx)),
    punctual(|it| at_once(!it.readers.unsettled.released.is_empty()), |it, cx| it.wake_settled(cx)),
    punctual(|it| it.next_review_of_readers(), |it, cx| it.review_readers(cx)),
    punctual(|it| it.on_shard_clock(it.running.handlers.gates.next_ms()), |it, cx| it.move_lines(cx)),
    punctual(|it| it.schedule.queues.resting.next(), |it, _| it.schedule.queues.end_rests()),
    punctual(|it| it.schedule.queues.seals.deadline(), |it, cx| it.end_lines_of_packings(cx.link.now)),
    punctual(|it| it.schedule.lanes.deadline(), |it, cx| it.hurry_lanes(cx)),
    punctual(|it| it.next_try_of_kept_letters(), |it, cx| it.retry_lanes_without_room(cx.link.now)),
    punctual(|it| at_once(it.schedule.queues.must_recount()), |it, cx| it.recount_parked(cx)),
    punctual(|it| at_once(it.owes_repeats()), |it, cx| it.answer_repeats(cx)),
    punctual(|it| Some(it.next_housekeeping), |it, cx| it.keep_house(cx)),
    punctual(|it| it.on_shard_clock(it.clock_due_ms()), |it, cx| it.books.open_entry(it.books.header(cx))),
];

impl Owner {
    /// Queues or does whatever has come due.
    pub fn tick(&mut self, cx: &mut Context) {
        let is_backlog_first = cx.has_inherited_backlog && !self.books.knows_its_pace(cx.link.now);
        each_chore(
            #[inline(always)]
            |chore| {
                let waits = chore.urgency == Urgency::Patient && is_backlog_first;
                if !waits && (chore.due)(self).is_some_and(|due| due <= cx.link.now) {
                    // Otherwise all chores' code would lie between the questions.
                    std::hint::black_box(chore.run)(self, cx);
                }
            },
        );
    }

    /// When the shard next needs a step: for a chore, or for work and outputs that the last step has left.
    pub fn deadline(&self) -> Micros {
        if self.has_work() || self.has_more_to_send || self.books.has_open_entry() {
            return 0;
        }
        let mut earliest =
            self.letters.outbox.deadline().into_iter().fold(self.books.outputs().deadline(), Micros::min);
        each_chore(
            #[inline(always)]
            |chore| {
                if let Some(due) = (chore.urgency != Urgency::Lazy).then(|| (chore.due)(self)).flatten() {
                    earliest = earliest.min(due);
                }
            },
        );
        earliest
    }

    #[inline]
    fn on_shard_clock(&self, due_ms: Option<u64>) -> Option<Micros> {
        due_ms.map(|due_ms| self.books.time_of(due_ms))
    }

    fn clock_due_ms(&self) -> Option<u64> {
        // A handler that is not in the log starts again after a restart, so its waits need no clock there.
        let has_logged_waits = || !self.books.handlers.is_empty() && self.running.handlers.next_ms().is_some();
        let is_needed = || self.triggers.timers.next_ms().is_some() || has_logged_waits();
        (self.books.unsaved_bytes() == 0 && is_needed()).then_some(self.books.clock_ms + CLOCK_INTERVAL_MS)
    }

    /// Forgets what has expired, and looks again at what is stuck.
    #[cold]
    fn keep_house(&mut self, cx: &mut Context) {
        self.next_housekeeping = (cx.link.now + 1).next_multiple_of(HOUSEKEEPING_INTERVAL);
        self.expire_sessions(cx);
        self.remind_senders(cx);
        self.callers.shortcuts.expire(cx.link.now);
        self.regions.expire(cx.link.now);
        self.trades.packings.expire(self.books.now_ms);
        self.expire_keys(cx);
        self.find_applied_versions();
        if self.has_untidy_code(cx) {
            self.pin_earlier_code(cx);
            self.tidy_code(self.running.handlers.by_id.values().map(|handler| handler.start.script).collect(), cx);
        }
        self.code.loads.expire(cx.link.now);
        self.code.audience.expire(cx);
        cx.superseded.expire(cx.link.now);
        self.memory.waiting.forget_old_code();
        self.readers.expire(cx.link.now);
        self.readers.streams.probe_creators(&mut cx.link);
        self.expire_settling(cx);
        self.front.addressed.age();
        self.front.frame_copies.age(cx.link.now);
        self.sweep_lines(cx);
        self.sweep_offers(cx);
        self.advance_upgrades(cx);
        self.schedule.queues.all.let_idle_sleep(cx.link.now);
        self.tidy_lanes();
        self.tidy_refused();
        self.wake_withheld();
        self.forget_old_orphans();
        self.check_backups(cx);
        if self.books.now_ms >= self.books.clock_ms + IDLE_CLOCK_INTERVAL_MS {
            self.books.open_entry(self.books.header(cx));
        }
    }
}
