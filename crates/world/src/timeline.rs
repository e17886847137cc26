//! Where one event's time goes, in case it ends up slow or failed.
//!
//! No one knows that beforehand, so every handler has a timeline. It is two numbers until the handler first waits. Waits begin
//! and end in many ways, and an undone turn asks for them again. So the timeline follows none of that. It is shown what the handler
//! waits for whenever that is put aside, and compares it with what it was shown last.

use lanternfall_model::diagnosis::{SLOW_MS, TimedWait, WaitKind};
use lanternfall_model::{MS, Map, Micros, Name, SECOND};
use lanternfall_script::Ticket;

const SLOW: Micros = SLOW_MS * MS;
/// The longest are kept.
const WAITS_KEPT: usize = 32;
/// For each handler on a node: so many of its failures, and so many of its slow events. Under overload every event is slow.
const TRACES_PER_SECOND: u32 = 50;
const FLOODS_REMEMBERED: usize = 4_096;

#[derive(Default)]
pub struct Timeline {
    /// When its request was admitted, or else when its handler began.
    pub arrived: Micros,
    pub script_units: u64,
    /// When its request began to wait for a vote as a sale, until `add_sale` has made a wait of that.
    pub sale_began: Option<Micros>,
    detail: Option<Box<Detail>>,
}

#[derive(Default)]
struct Detail {
    first_turn: Micros,
    /// In the order of the handler's own list.
    open: smallvec::SmallVec<[Span; 1]>,
    ended: Vec<Span>,
    omitted: u32,
    /// A handler that only sleeps is not being slow.
    slept: Micros,
    asleep_since: Option<Micros>,
    /// With the length of the wait that it was taken after.
    stack: (Micros, Vec<String>),
    is_inherited: bool,
    is_traced: bool,
}

/// One thing that a handler waits for.
#[derive(Clone, Copy)]
pub struct Awaiting<'a> {
    pub ticket: Ticket,
    pub kind: WaitKind,
    pub target: Option<&'a Name>,
    pub handler: Option<&'a Name>,
    pub other_targets: u32,
}

impl<'a> Awaiting<'a> {
    pub fn new(ticket: Ticket, kind: WaitKind, target: Option<&'a Name>) -> Awaiting<'a> {
        Awaiting { ticket, kind, target, handler: None, other_targets: 0 }
    }
}

#[derive(Clone)]
struct Span {
    ticket: Ticket,
    kind: WaitKind,
    target: Option<Name>,
    handler: Option<Name>,
    other_targets: u32,
    began: Micros,
    took: Micros,
}

impl Span {
    #[inline]
    fn new(Awaiting { ticket, kind, target, handler, other_targets }: Awaiting, began: Micros) -> Span {
        Span { ticket, kind, target: target.cloned(), handler: handler.cloned(), other_targets, began, took: 0 }
    }

    fn is_for(&self, wait: &Awaiting) -> bool {
        (self.ticket, self.kind, self.target.as_ref()) == (wait.ticket, wait.kind, wait.target)
    }

    /// Adds it to those that have `ended`, and says how many that has pushed out.
    fn end(&self, now: Micros, ended: &mut Vec<Span>) -> u32 {
        let span = Span { took: now - self.began, ..self.clone() };
        if ended.len() < WAITS_KEPT {
            ended.push(span);
            return 0;
        }
        // A loop's sleeps must not hide the call that made it slow.
        let weight = |span: &Span| (span.kind != WaitKind::Sleep, span.took);
        let least = ended.iter_mut().min_by_key(|span| weight(span)).expect("it is full");
        if weight(least) < weight(&span) {
            *least = span;
        }
        1
    }
}

fn in_ms(span: Micros) -> f64 {
    span as f64 / MS as f64
}

/// A timeline up to now.
pub struct Summary {
    pub took_ms: f64,
    pub waits: Vec<TimedWait>,
    pub waits_omitted: u32,
    pub stack: Vec<String>,
    pub inherited: bool,
}

impl Timeline {
    /// For a handler that an earlier owner began.
    pub fn inherited(now: Micros) -> Timeline {
        let detail = Detail { first_turn: now, is_inherited: true, ..Detail::default() };
        Timeline { arrived: now, detail: Some(Box::new(detail)), ..Timeline::default() }
    }

    /// It is first wanted in the step of the handler's first turn.
    #[inline]
    fn detail(&mut self, now: Micros) -> &mut Detail {
        self.detail.get_or_insert_with(|| Box::new(Detail { first_turn: now, ..Detail::default() }))
    }

    /// The handler now waits for just these. Those that go on must keep their order, and come before new ones.
    #[inline]
    pub fn set_waits<'a>(&mut self, waits: impl Iterator<Item = Awaiting<'a>>, now: Micros) {
        let Detail { open, ended, omitted, slept, asleep_since, is_traced, .. } = self.detail(now);
        let mut waits = waits.peekable();
        open.retain(|span| {
            let goes_on = waits.next_if(|wait| span.is_for(wait)).is_some();
            if !goes_on {
                *omitted += span.end(now, ended);
            }
            goes_on
        });
        waits.for_each(|wait| open.push(Span::new(wait, now)));
        *slept += asleep_since.map_or(0, |since| now - since);
        *asleep_since = (!open.is_empty() && open.iter().all(|span| span.kind == WaitKind::Sleep)).then_some(now);
        *is_traced = false;
    }

    #[inline]
    pub fn is_slow(&self, now: Micros) -> bool {
        let awake_until = |detail: &Detail| detail.asleep_since.unwrap_or(now) - detail.slept;
        self.detail.as_deref().map_or(now, awake_until) >= self.arrived + SLOW
    }

    /// How long the wait has lasted, if the handler's stack is worth taking now that it is over. That costs too much to do always.
    #[inline]
    pub fn wants_stack(&self, ticket: Ticket, now: Micros) -> Option<Micros> {
        let detail = self.detail.as_deref().filter(|_| now >= self.arrived + SLOW / 2)?;
        let span = detail.open.iter().find(|span| span.ticket == ticket);
        let took = span.filter(|span| span.kind != WaitKind::Sleep).map_or(0, |span| now - span.began);
        let (longest, stack) = &detail.stack;
        ((took >= SLOW / 2 || self.is_slow(now)) && (took > *longest || stack.is_empty())).then_some(took)
    }

    pub fn set_stack(&mut self, after_wait: Micros, stack: Vec<String>, now: Micros) {
        self.detail(now).stack = (after_wait, stack);
    }

    /// False if it has been traced since it last waited, as a failure is before its handler ends.
    pub fn begin_trace(&mut self, now: Micros) -> bool {
        !std::mem::replace(&mut self.detail(now).is_traced, true)
    }

    /// Shows the time that the request has spent as a sale as a wait for its trade with `buyer`, and not as one in a queue.
    pub fn add_sale(&mut self, buyer: Option<&Name>, now: Micros) {
        let Some(began) = self.sale_began.take() else { return };
        let Detail { first_turn, open, ended, omitted, .. } = self.detail(now);
        let woken = std::mem::replace(first_turn, began);
        let is_same = |span: &&mut Span| (span.kind, span.ticket, span.began) == (WaitKind::Trade, 0, woken);
        match ended.iter_mut().chain(open).find(is_same) {
            // The handler has gone on waiting for that vote.
            Some(span) => {
                span.began = began;
                span.took += woken - began;
            }
            None => *omitted += Span::new(Awaiting::new(0, WaitKind::Trade, buyer), began).end(woken, ended),
        }
    }

    pub fn summary(&mut self, now: Micros) -> Summary {
        let (arrived, detail) = (self.arrived, self.detail(now));
        let (mut spans, mut waits_omitted) = (detail.ended.clone(), detail.omitted);
        if detail.first_turn > arrived {
            let queue = Span::new(Awaiting::new(0, WaitKind::Queue, None), arrived);
            waits_omitted += queue.end(detail.first_turn, &mut spans);
        }
        for span in &detail.open {
            waits_omitted += span.end(now, &mut spans);
        }
        spans.sort_by_key(|span| (span.began, span.ticket));
        let timed = |Span { kind, target, handler, other_targets, began, took, .. }| {
            let (start_ms, took_ms) = (in_ms(began - arrived), in_ms(took));
            TimedWait { kind, target, handler, other_targets, start_ms, took_ms }
        };
        let (waits, stack) = (spans.into_iter().map(timed).collect(), detail.stack.1.clone());
        Summary { took_ms: in_ms(now - arrived), waits, waits_omitted, stack, inherited: detail.is_inherited }
    }
}

/// A script's place in the node's `Usage`, one of its handlers, and whether the events have failed.
pub type RateKey = (usize, Name, bool);

/// How many traces each handler has had in this second.
#[derive(Default)]
pub struct TraceRates {
    second: u64,
    rates: Map<RateKey, Rate>,
}

#[derive(Default)]
struct Rate {
    traced: u32,
    skipped: u64,
}

impl TraceRates {
    pub fn has_room(&self, key: &RateKey, now: Micros) -> bool {
        self.second != now / SECOND || self.rates.get(key).is_none_or(|rate| rate.traced < TRACES_PER_SECOND)
    }

    /// If the event may have a trace: how many have had none since the last that did.
    pub fn admit(&mut self, key: RateKey, now: Micros) -> Option<u64> {
        if self.second != now / SECOND {
            let untold = self.rates.drain().filter(|(_, rate)| rate.skipped > 0).take(FLOODS_REMEMBERED);
            self.rates = untold.map(|(key, rate)| (key, Rate { traced: 0, ..rate })).collect();
            self.second = now / SECOND;
        }
        let rate = self.rates.entry(key).or_default();
        if rate.traced == TRACES_PER_SECOND {
            rate.skipped += 1;
            return None;
        }
        rate.traced += 1;
        Some(std::mem::take(&mut rate.skipped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A handler that waits for these in turn, each for so many milliseconds. Also gives the time of its end.
    fn after(waits: impl IntoIterator<Item = (WaitKind, u64)>) -> (Timeline, Micros) {
        let (mut timeline, mut now) = (Timeline::default(), 0);
        for (ticket, (kind, ms)) in (0..).zip(waits) {
            timeline.set_waits([Awaiting::new(ticket, kind, None)].into_iter(), now);
            now += ms * MS;
        }
        (timeline, now)
    }

    #[test]
    fn sleeps_do_not_make_a_handler_slow() {
        for (call_ms, is_slow) in [(99, false), (100, true)] {
            let (timeline, now) = after([(WaitKind::Sleep, 500), (WaitKind::Call, call_ms), (WaitKind::Sleep, 500)]);
            assert_eq!(timeline.is_slow(now), is_slow);
        }
    }

    #[test]
    fn the_longest_wait_is_kept_among_thousands_of_short_ones_and_sleeps() {
        let many = [(WaitKind::Read, 1), (WaitKind::Sleep, 900)].repeat(1_000);
        let (mut timeline, now) = after([&many[..], &[(WaitKind::Call, 300)], &many].concat());
        let Summary { waits, waits_omitted, .. } = timeline.summary(now);
        assert_eq!((waits.len(), waits_omitted), (WAITS_KEPT, 4_001 - WAITS_KEPT as u32));
        assert!(waits.iter().any(|wait| (wait.kind, wait.start_ms, wait.took_ms) == (WaitKind::Call, 901e3, 300.0)));
    }

    #[test]
    fn branches_are_timed_apart() {
        let mut timeline = Timeline::default();
        for (ms, tickets) in [(0, &[0, 1, 2][..]), (10, &[0, 2, 3]), (30, &[2])] {
            timeline.set_waits(tickets.iter().map(|ticket| Awaiting::new(*ticket, WaitKind::Call, None)), ms * MS);
        }
        let times = Vec::from_iter(timeline.summary(70 * MS).waits.iter().map(|wait| (wait.start_ms, wait.took_ms)));
        assert_eq!(times, [(0.0, 30.0), (0.0, 10.0), (0.0, 70.0), (10.0, 20.0)]);
    }

    #[test]
    fn a_flood_of_failures_is_counted_and_spares_other_traces() {
        let mut rates = TraceRates::default();
        let mut admit = |script, handler: &str, has_failed, now| rates.admit((script, handler.into(), has_failed), now);
        assert_eq!((0..1_000).filter_map(|now| admit(1, "jam", true, now)).count(), 50);
        assert_eq!([admit(1, "jam", false, MS), admit(0, "jam", true, MS), admit(1, "go", true, MS)], [Some(0); 3]);
        assert_eq!([admit(1, "jam", true, SECOND), admit(1, "jam", true, SECOND)], [Some(950), Some(0)]);
    }
}
