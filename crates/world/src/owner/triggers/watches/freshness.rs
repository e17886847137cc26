//! Whether watches keep their bounds. That is judged for each *cohort*: the targets with one source and one bound.
//!
//! One watermark vouches for a whole cohort, so a timely cohort costs one check however many targets it has. A late cohort
//! asks its source for a watermark, with backoff. No target is ever fetched, since that would make a late source later.
//!
//! A target is looked at by itself only when something happens to it: its replica changes, its cohort falls behind or
//! recovers, or its own view runs out. Its watchers then take their turns in their creators' queues.

use crate::alarms::Alarms;
use crate::backoff::Backoff;
use crate::context::Context;
use crate::replica::{Source, shortest};
use indexmap::IndexSet;
use lanternfall_model::{MS, Map, Micros, Name, Seeded};

/// Checks fall on multiples of this, so that one step does many.
const CHECK_INTERVAL: Micros = 20 * MS;
/// Checks run outside the queues, so a shard with very many cohorts leaves this long for each between two checks of one.
const TIME_PER_COHORT: Micros = 20;
/// How long a source may take to answer before a watch counts as lost: at least, and for a first view.
const GRACE: Micros = 60 * MS;
const FIRST_GRACE: Micros = 1_000 * MS;
const ASKING: Backoff = Backoff { first_ms: 20, longest_ms: 1_000, tries_per_doubling: 4 };
/// A step's checks end once they have come to this many cohorts and watchers.
const ROWS_PER_STEP: usize = 1_000;
/// While the node's allowance for second looks is used up, a shard's cohorts share one look in this time, and its doubts get another.
const TIME_PER_SECOND_LOOK: Micros = 200;

/// A target, and the bound of some of its watchers.
pub type Watched = (Name, u32);
type CohortId = (Source, u32);

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// Its cohort's checks stand for it.
    Trusted,
    /// Its watchers look again once its cohort is timely. Until then it has an alarm of its own.
    Doubted {
        lost_at: Micros,
    },
    Lost,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Judgment {
    /// `None` while its replica has no subscription.
    source: Option<Source>,
    pub standing: Standing,
}

#[derive(Default)]
struct Cohort {
    trusted: IndexSet<Name, Seeded>,
    /// The doubted and the lost.
    waiting: IndexSet<Name, Seeded>,
    next_check: Micros,
    /// Since when its watermark has been older than seven tenths of the bound.
    late_since: Option<Micros>,
    /// The watermark as of its last question, and how many questions in a row have not helped.
    asked_with: Option<Micros>,
    vain_asks: u32,
    next_ask: Micros,
    /// The watermark with which all of `waiting` last looked again.
    retried_with: Option<Micros>,
    rests_until: Micros,
}

#[derive(Default)]
pub struct Freshness {
    cohorts: Map<CohortId, Cohort>,
    checks: Alarms<CohortId>,
    doubts: Alarms<Watched>,
    doubts_rest_until: Micros,
}

/// Until when something that was vouched for then is within the bound. Nothing from before the reign counts.
fn young_until(vouched: Option<Micros>, max_age_ms: u32, reign_began: Micros) -> Micros {
    vouched.filter(|vouched| *vouched >= reign_began).map_or(0, |at| at + shortest(u64::from(max_age_ms) * MS))
}

fn next_check_after(time: Micros) -> Micros {
    (time + 1).next_multiple_of(CHECK_INTERVAL)
}

/// Pays for so many second looks. Under a bound that can hardly be kept, watchers would otherwise lose and regain their
/// views without a pause.
fn rest_after(watchers: usize, cx: &mut Context) -> Micros {
    if cx.replicas.second_looks.take(watchers as u32, cx.link.now) { 0 } else { watchers as u64 * TIME_PER_SECOND_LOOK }
}

impl Cohort {
    fn members(&mut self, standing: Standing) -> &mut IndexSet<Name, Seeded> {
        if standing == Standing::Trusted { &mut self.trusted } else { &mut self.waiting }
    }

    fn ask(&mut self, (source, max_age_ms): CohortId, cx: &mut Context) {
        let (now, watermark) = (cx.link.now, cx.replicas.watermark(source, 0));
        if watermark > self.asked_with && now < young_until(watermark, max_age_ms, 0) {
            self.vain_asks = 0;
        } else if now < self.next_ask {
            return;
        }
        self.asked_with = watermark;
        self.vain_asks += 1;
        self.next_ask = now + ASKING.jittered_ms(self.vain_asks, &mut cx.link.random) * MS;
        cx.replicas.ask_for_watermark(source, &mut cx.link);
    }
}

impl Freshness {
    pub fn deadline(&self) -> Option<Micros> {
        self.checks.next().into_iter().chain(self.doubts.next().map(|due| due.max(self.doubts_rest_until))).min()
    }

    /// Takes up a target whose replica has just been pinned.
    pub fn add(&mut self, watched: &Watched, reign_began: Micros, cx: &mut Context) -> Judgment {
        let unseen = Judgment { source: None, standing: Standing::Doubted { lost_at: cx.link.now + FIRST_GRACE } };
        let judgment = Freshness::judge(watched, unseen, 0, reign_began, cx);
        self.enter(watched, judgment, cx);
        judgment
    }

    pub fn remove(&mut self, watched: &Watched, judgment: Judgment) {
        self.leave(watched, judgment);
        self.drop_cohort_if_empty(watched, judgment);
    }

    /// The replica has a newer view or another source. Says whether the watch is thereby lost or regained.
    #[inline]
    pub fn note_changed(
        &mut self,
        watched: &Watched,
        judgment: &mut Judgment,
        reign_began: Micros,
        cx: &mut Context,
    ) -> bool {
        *judgment != (Judgment { source: cx.replicas.vouching(&watched.0, reign_began).0, standing: Standing::Trusted })
            && self.change(watched, judgment, Freshness::judge(watched, *judgment, GRACE, reign_began, cx), cx)
    }

    /// A watcher has found no view that it may be shown.
    pub fn note_missed(&mut self, watched: &Watched, judgment: &mut Judgment, cx: &mut Context) {
        if judgment.standing == Standing::Trusted {
            self.doubt(watched, judgment, cx);
        }
    }

    /// Has the target judged again soon. A lost one needs that if a watcher has been shown a view after all, which will run out.
    pub fn doubt(&mut self, watched: &Watched, judgment: &mut Judgment, cx: &mut Context) {
        let standing = Standing::Doubted { lost_at: cx.link.now + GRACE };
        self.change(watched, judgment, Judgment { standing, ..*judgment }, cx);
    }

    /// For each target that `take_due` has given. Says whether its watchers must look.
    pub fn review(
        &mut self,
        watched: &Watched,
        judgment: &mut Judgment,
        reign_began: Micros,
        cx: &mut Context,
    ) -> bool {
        self.change(watched, judgment, Freshness::judge(watched, *judgment, 0, reign_began, cx), cx)
    }

    /// `grace` is what a target that was trusted gets, if nothing vouches for it now.
    fn judge(watched: &Watched, before: Judgment, grace: Micros, reign_began: Micros, cx: &Context) -> Judgment {
        let (now, (source, vouched)) = (cx.link.now, cx.replicas.vouching(&watched.0, reign_began));
        let watermark = source.and_then(|source| cx.replicas.watermark(source, reign_began));
        let [source_until, own_until] = [watermark, vouched].map(|it| young_until(it, watched.1, reign_began));
        let standing = match before.standing {
            _ if now < source_until => Standing::Trusted,
            _ if now < own_until => Standing::Doubted { lost_at: own_until.max(now + GRACE) },
            Standing::Trusted if grace > 0 => Standing::Doubted { lost_at: now + grace },
            Standing::Doubted { lost_at } if now < lost_at => before.standing,
            _ => Standing::Lost,
        };
        Judgment { source, standing }
    }

    /// Says whether the target has become trusted or lost, which its watchers must hear of.
    fn change(&mut self, watched: &Watched, judgment: &mut Judgment, next: Judgment, cx: &mut Context) -> bool {
        let before = std::mem::replace(judgment, next);
        if before != next {
            self.leave(watched, before);
            self.enter(watched, next, cx);
            self.drop_cohort_if_empty(watched, before);
        }
        before.standing != next.standing && !matches!(next.standing, Standing::Doubted { .. })
    }

    fn enter(&mut self, watched: &Watched, Judgment { source, standing }: Judgment, cx: &mut Context) {
        if let Standing::Doubted { lost_at } = standing {
            self.doubts.set(lost_at, watched.clone());
        }
        let Some(id) = source.map(|source| (source, watched.1)) else { return };
        let cohort = self.cohorts.entry(id).or_default();
        let members = cohort.members(standing);
        members.insert(watched.0.clone());
        // The cohort's next check was planned for its other members alone.
        if members.len() == 1 {
            let soon = next_check_after(cx.link.now);
            if !(1..=soon).contains(&cohort.next_check) {
                self.checks.cancel(std::mem::replace(&mut cohort.next_check, soon), id);
                self.checks.set(soon, id);
            }
            if standing != Standing::Trusted {
                cohort.ask(id, cx);
            }
        }
    }

    fn leave(&mut self, watched: &Watched, Judgment { source, standing }: Judgment) {
        if let Standing::Doubted { lost_at } = standing {
            self.doubts.cancel(lost_at, watched.clone());
        }
        if let Some(source) = source {
            let cohort = self.cohorts.get_mut(&(source, watched.1)).expect("it has entered its cohort");
            cohort.members(standing).swap_remove(&watched.0);
        }
    }

    fn drop_cohort_if_empty(&mut self, watched: &Watched, judgment: Judgment) {
        let Some(id) = judgment.source.map(|source| (source, watched.1)) else { return };
        let cohort = &self.cohorts[&id];
        if cohort.trusted.is_empty() && cohort.waiting.is_empty() {
            self.checks.cancel(cohort.next_check, id);
            self.cohorts.remove(&id);
        }
    }

    /// Checks the cohorts that are due, and gives one step's share of the targets to `review`.
    pub fn take_due(
        &mut self,
        watchers_of: impl FnMut(&Watched) -> usize,
        reign_began: Micros,
        cx: &mut Context,
    ) -> Vec<Watched> {
        let (now, most) = (cx.link.now, ROWS_PER_STEP.min(cx.link.capacities.due_per_step));
        let mut due = Due { targets: Vec::new(), rows_left: most, watchers_of };
        while let Some((_, id)) = (due.rows_left > 0).then(|| self.checks.pop_due(now)).flatten() {
            self.check(id, &mut due, reign_began, cx);
            due.rows_left = due.rows_left.saturating_sub(1);
        }
        due.rows_left = if now < self.doubts_rest_until { 0 } else { most };
        let mut watchers = 0;
        while let Some((_, watched)) = (due.rows_left > 0).then(|| self.doubts.pop_due(now)).flatten() {
            watchers += due.add(watched);
        }
        if watchers > 0 {
            self.doubts_rest_until = now + rest_after(watchers, cx);
        }
        due.targets
    }

    fn check(
        &mut self,
        id @ (source, max_age_ms): CohortId,
        due: &mut Due<impl FnMut(&Watched) -> usize>,
        reign_began: Micros,
        cx: &mut Context,
    ) {
        let (now, count) = (cx.link.now, self.cohorts.len() as u64);
        let cohort = self.cohorts.get_mut(&id).expect("a check ends with its cohort");
        let watermark = cx.replicas.watermark(source, reign_began);
        let late_at = young_until(watermark, max_age_ms - max_age_ms / 10 * 3, reign_began);
        let is_young = now < young_until(watermark, max_age_ms, reign_began);
        cohort.late_since = (now >= late_at).then(|| cohort.late_since.unwrap_or(now));
        let is_resting = now < cohort.rests_until;
        if now >= late_at || !(cohort.waiting.is_empty() || is_resting) {
            cohort.ask(id, cx);
        }
        let mut has_more = false;
        if !is_young && cohort.late_since.is_some_and(|since| now >= since + GRACE) {
            has_more = due.add_from(&cohort.trusted, max_age_ms).is_cut_short;
        } else if is_young && watermark > cohort.retried_with && !is_resting && !cohort.waiting.is_empty() {
            let Taken { watchers, is_cut_short } = due.add_from(&cohort.waiting, max_age_ms);
            has_more = is_cut_short;
            if !has_more {
                cohort.retried_with = watermark;
            }
            cohort.rests_until = now + count * rest_after(watchers, cx);
        }
        let wanted = if cohort.waiting.is_empty() { late_at.saturating_sub(CHECK_INTERVAL) } else { 0 };
        let earliest = now + (count * TIME_PER_COHORT).saturating_sub(CHECK_INTERVAL);
        cohort.next_check = if has_more { now + 1 } else { next_check_after(wanted.max(earliest)) };
        self.checks.set(cohort.next_check, id);
    }
}

/// The targets that one step reviews.
struct Due<F> {
    targets: Vec<Watched>,
    rows_left: usize,
    watchers_of: F,
}

struct Taken {
    watchers: usize,
    is_cut_short: bool,
}

impl<F: FnMut(&Watched) -> usize> Due<F> {
    /// Returns its number of watchers.
    fn add(&mut self, watched: Watched) -> usize {
        let watchers = (self.watchers_of)(&watched);
        self.rows_left = self.rows_left.saturating_sub(watchers);
        self.targets.push(watched);
        watchers
    }

    /// Their reviews will move these targets out of `members`.
    fn add_from(&mut self, members: &IndexSet<Name, Seeded>, max_age_ms: u32) -> Taken {
        let mut watchers = 0;
        for target in members.iter().rev() {
            if self.rows_left == 0 {
                return Taken { watchers, is_cut_short: true };
            }
            watchers += self.add((target.clone(), max_age_ms));
        }
        Taken { watchers, is_cut_short: false }
    }
}
