//! Lines for the operator's log, at a bounded rate.
//!
//! Trouble comes in floods, and a line for each of its events would add to it. So each kind of line has its own budget,
//! and what goes on for a while, such as refusing requests, is told as one *spell* with a beginning and an end.

use crate::{Micros, SECOND};
use std::collections::VecDeque;

/// A kind of line may come this many times at once, which is enough for all of a node's shards, and then once a second.
const BURST: u64 = 32;
const LINE_COST: Micros = SECOND;
/// A spell is over after this long without an event.
const CALM: Micros = SECOND;
const REMINDER_INTERVAL: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Incidents {
    kinds: Vec<Kind>,
    spells: Vec<Spell>,
    lines: VecDeque<String>,
}

struct Kind {
    name: &'static str,
    /// When its budget will be full again.
    paid_at: Micros,
    left_out: u64,
}

struct Spell {
    name: &'static str,
    began: Micros,
    told_at: Micros,
    last_event: Micros,
    events: u64,
}

impl Kind {
    fn free_at(&self) -> Micros {
        self.paid_at.saturating_sub((BURST - 1) * LINE_COST)
    }

    fn spend(&mut self, now: Micros) {
        self.paid_at = self.paid_at.max(now) + LINE_COST;
    }
}

impl Incidents {
    /// Tells of one event, as "`kind`: `details`". Past the kind's budget it is only counted.
    pub fn note(&mut self, now: Micros, kind: &'static str, details: impl FnOnce() -> String) {
        let at = self.kinds.iter().position(|known| known.name == kind).unwrap_or_else(|| {
            self.kinds.push(Kind { name: kind, paid_at: 0, left_out: 0 });
            self.kinds.len() - 1
        });
        let known = &mut self.kinds[at];
        if now < known.free_at() {
            known.left_out += 1;
            return;
        }
        known.spend(now);
        self.lines.push_back(format!("{kind}: {}", details()));
    }

    /// Counts one event of a spell. Only the first is told, with its `cause`, so this is cheap enough for each refusal.
    pub fn count(&mut self, now: Micros, spell: &'static str, cause: impl FnOnce() -> String) {
        if let Some(known) = self.spells.iter_mut().find(|known| known.name == spell) {
            (known.last_event, known.events) = (now, known.events + 1);
            return;
        }
        self.spells.push(Spell { name: spell, began: now, told_at: now, last_event: now, events: 1 });
        self.note(now, spell, cause);
    }

    /// The next line. Ask at least once a second, or a spell's end is told late.
    pub fn poll(&mut self, now: Micros) -> Option<String> {
        for kind in self.kinds.iter_mut().filter(|kind| kind.left_out > 0 && now >= kind.free_at()) {
            kind.spend(now);
            self.lines.push_back(format!("{}: {} more, not logged", kind.name, std::mem::take(&mut kind.left_out)));
        }
        self.spells.retain_mut(|Spell { name, began, told_at, last_event, events }| {
            let is_over = now >= *last_event + CALM;
            if (is_over && *events > 1) || (!is_over && now >= *told_at + REMINDER_INTERVAL) {
                let (state, seconds) = (if is_over { "ended" } else { "goes on" }, (*last_event - *began) as f64 / 1e6);
                self.lines.push_back(format!("{name}: {state}, after {events} in {seconds:.1} s"));
                *told_at = now;
            }
            !is_over
        });
        self.lines.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MS;

    /// The lines of a minute, the first `busy` of which has an event in each millisecond.
    fn lines_of(busy: Micros, event: impl Fn(&mut Incidents, Micros)) -> Vec<String> {
        let (mut incidents, mut lines) = (Incidents::default(), Vec::new());
        for now in (0..60 * SECOND).step_by(MS as usize) {
            if now < busy {
                event(&mut incidents, now);
            }
            lines.extend(std::iter::from_fn(|| incidents.poll(now)));
        }
        lines
    }

    #[test]
    fn a_flood_is_counted_and_hides_no_other_kind() {
        let lines = lines_of(500 * MS, |incidents, now| {
            incidents.note(now, "reset", || "node 2".into());
            if now == 400 * MS {
                incidents.note(now, "takeover", || "shard 3".into());
            }
        });
        assert_eq!(lines[..32], ["reset: node 2"; 32]);
        assert_eq!(lines[32..], ["takeover: shard 3", "reset: 468 more, not logged"]);
    }

    #[test]
    fn a_spell_is_told_when_it_begins_while_it_lasts_and_when_it_ends() {
        let lines = lines_of(40 * SECOND, |incidents, now| incidents.count(now, "refusals", || "too busy".into()));
        let wanted = [
            "refusals: too busy",
            "refusals: goes on, after 30001 in 30.0 s",
            "refusals: ended, after 40000 in 40.0 s",
        ];
        assert_eq!(lines, wanted);
    }
}
