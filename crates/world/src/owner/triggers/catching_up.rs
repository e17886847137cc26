//! How timers and sleeps make up the time for which their shard had no owner.
//!
//! The shard's clock counts only time that has surely passed, and no process can count a stop of the whole cluster. Keys and
//! deadlines stay on that clock, since they are safe only if they never end early. An auction must not close an hour late for an
//! hour's maintenance, though, so timers have a clock of their own, which leaps over such a stop.
//!
//! Only wall clocks can measure a stop, and any one may be wrong at either end of it. So an owner keeps in its log the latest
//! that three members allow the time to be, and the next owner takes the earliest that three allow. The difference has surely
//! passed unless three are wrong. The leap comes before the new owner serves, so it shortens nothing that is set afterwards.

use crate::context::Context;
use crate::ledger::{Calendar, Effect};
use crate::owner::Owner;
use std::ops::RangeInclusive;

/// How far the logged time may be past the members' latest. The least covers drift between two checks, and the rest keeps the
/// log of an idle shard still. A stop is made up short by as much.
const SLACK_MS: RangeInclusive<i64> = 50..=300;
const FIRST_SLACK_MS: i64 = 100;
/// A failover loses less, and a leap goes through every sleeping handler.
const LEAP_MS_MIN: i64 = 500;
/// A longer jump of the owner's wall clock is taken for that clock's error, and not for a freeze of its machine.
pub const FREEZE_MS_MAX: i64 = 10_000;
/// What the last owner's wall clock and this one's may add to a leap, for repeating timers only.
const BEAT_MS_MAX: u64 = 1_000;
/// The same if the members have no measure, as on a single machine.
const UNCHECKED_BEAT_MS_MAX: u64 = 60_000;

/// Timers that were this late when the reign began fire at a pace, so that they do not get requests refused.
const MISSED_AFTER_MS: u64 = 1_000;
const MISSED_TIMERS_PER_MS: u64 = 5;
const BURST_MS: u64 = 20;

/// Three members' wall clocks show `earliest_ms` or later, and three `latest_ms` or earlier.
#[derive(Clone, Copy)]
pub struct WallTime {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

/// What a new owner logs before it serves.
pub struct Loss {
    pub calendar: Calendar,
    /// What repeating timers make up besides, to keep their beat to the millisecond.
    pub beat_ms: Option<i64>,
}

#[derive(Default)]
pub struct Pace {
    missed_before_ms: u64,
    /// On the timers' clock, when missed timers last fired.
    fired_ms: u64,
}

fn offset_ms(unix_ms: u64, clock_ms: u64) -> i64 {
    unix_ms.wrapping_sub(clock_ms) as i64
}

impl Owner {
    /// Ask before the reign's first record.
    pub(in crate::owner) fn measure_loss(&self, wall: Option<WallTime>, cx: &Context) -> Loss {
        let Calendar { lead_ms, unix_offset_ms } = self.books.calendar;
        let last_owners_ms = offset_ms(self.books.unix_ms, self.books.clock_ms + lead_ms);
        let lost_by = |unix_ms, before_ms| offset_ms(unix_ms, self.books.timer_ms()).saturating_sub(before_ms);
        let by_owners_ms = lost_by(cx.link.unix_ms, last_owners_ms);
        let Some((wall, members_ms)) = wall.zip(unix_offset_ms) else {
            let beat_ms = (by_owners_ms.unsigned_abs() <= UNCHECKED_BEAT_MS_MAX).then_some(by_owners_ms);
            return Loss { calendar: self.calendar_for(lead_ms, wall), beat_ms };
        };
        let least_ms = lost_by(wall.earliest_ms, members_ms);
        let leap_ms = if least_ms >= LEAP_MS_MIN { least_ms } else { 0 };
        let beat_ms = by_owners_ms.saturating_sub(leap_ms);
        let is_credible = beat_ms.unsigned_abs() <= BEAT_MS_MAX;
        Loss {
            calendar: self.calendar_for(lead_ms + leap_ms as u64, Some(wall)),
            beat_ms: is_credible.then_some(beat_ms),
        }
    }

    /// A restore holds the shard's clock still, and that time is not made up.
    fn calendar_for(&self, lead_ms: u64, wall: Option<WallTime>) -> Calendar {
        let least_ms =
            wall.filter(|_| !self.books.is_restoring).map(|it| offset_ms(it.latest_ms, self.books.now_ms + lead_ms));
        let unix_offset_ms = least_ms.map(|least_ms| {
            let is_still_good = |logged_ms: &i64| SLACK_MS.contains(&logged_ms.saturating_sub(least_ms));
            self.books.calendar.unix_offset_ms.filter(is_still_good).unwrap_or(least_ms.saturating_add(FIRST_SLACK_MS))
        });
        Calendar { lead_ms, unix_offset_ms }
    }

    pub(in crate::owner) fn begin_calendar(&mut self, calendar: Calendar, cx: &Context) {
        self.log_calendar(calendar, cx);
        let now_ms = self.books.timer_ms();
        self.triggers.pace = Pace { missed_before_ms: now_ms.saturating_sub(MISSED_AFTER_MS), fired_ms: now_ms };
    }

    pub fn follow_wall_time(&mut self, wall: Option<WallTime>, cx: &Context) {
        self.log_calendar(self.calendar_for(self.books.calendar.lead_ms, wall), cx);
    }

    /// The owner's wall clock has jumped ahead of the shard's. If its machine was frozen, timers that it sets before it hears the
    /// others' clocks again must not make up that time.
    pub fn follow_freeze(&mut self, jump_ms: i64, cx: &Context) {
        let unix_offset_ms = self.books.calendar.unix_offset_ms.map(|offset_ms| offset_ms.saturating_add(jump_ms));
        self.log_calendar(Calendar { unix_offset_ms, ..self.books.calendar }, cx);
    }

    fn log_calendar(&mut self, calendar: Calendar, cx: &Context) {
        if calendar != self.books.calendar {
            self.record(Effect::CalendarAtOnce(calendar), cx);
        }
    }

    /// An object's start is due at 0, and is not a missed timer.
    fn is_next_timer_missed(&self) -> bool {
        self.triggers.timers.next_ms().is_some_and(|due_ms| (1..self.triggers.pace.missed_before_ms).contains(&due_ms))
    }

    /// How many timers this step may fire.
    #[inline]
    pub(super) fn allow_timers(&mut self) -> usize {
        let most = self.books.capacities.due_per_step;
        if !self.is_next_timer_missed() {
            return most;
        }
        let now_ms = self.books.timer_ms();
        let rested_ms = now_ms - std::mem::replace(&mut self.triggers.pace.fired_ms, now_ms);
        most.min((rested_ms.min(BURST_MS) * MISSED_TIMERS_PER_MS) as usize)
    }

    /// On the shard's clock.
    #[inline]
    pub(in crate::owner) fn next_timer_ms(&self) -> Option<u64> {
        let due_ms = if self.is_next_timer_missed() {
            self.triggers.pace.fired_ms + 1
        } else {
            self.triggers.timers.next_ms()?
        };
        Some(due_ms.saturating_sub(self.books.calendar.lead_ms))
    }
}
