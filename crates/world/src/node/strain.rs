//! How long work waits on this node. The director compares machines by it.
//!
//! A frame waits for the switch and then for the node to get a core, which shows in how late the log's frames are. Those
//! come from a few peers all the time, and queue behind nothing else. Each is timed against that peer's quickest, so
//! distance does not count, and the middle peer is believed, so a slow sender does not either. Work that has been taken in
//! may then wait for later steps, and that time is added.

use crate::{Counters, Effort, Strain};
use lanternfall_model::{MS, Micros, NodeId, SECOND};

const WINDOW: Micros = 500 * MS;
/// Only a delay that shows in this many windows in a row counts. A pause or a takeover does not.
const WINDOWS: usize = 3;
/// A peer's quickest frame is remembered for one or two of these. On a machine that is swamped no frame is quick.
const MEMORY: Micros = 300 * SECOND;
/// Requests are refused before they have waited this long.
const BACKLOG_MAX: Micros = 200 * MS;

#[derive(Default)]
struct Mean {
    sum: u64,
    count: u64,
}

impl Mean {
    fn add(&mut self, value: u64) {
        (self.sum, self.count) = (self.sum + value, self.count + 1);
    }

    fn take(&mut self) -> Option<u64> {
        let Mean { sum, count } = std::mem::take(self);
        sum.checked_div(count)
    }
}

struct Peer {
    node: NodeId,
    /// The least delay in the present spell of `MEMORY`, and in the last.
    quickest: [Micros; 2],
    /// The least in this window and the last few. A pause that a clock hides makes frames look quick for a moment.
    least: [Micros; WINDOWS],
    delay: Mean,
}

impl Peer {
    /// Ends a window, and gives the mean of its frames' lateness.
    fn take_lateness(&mut self) -> Option<Micros> {
        let delay = self.delay.take()?;
        self.quickest[0] = self.quickest[0].min(self.least.into_iter().fold(0, Micros::max));
        self.least.rotate_right(1);
        self.least[0] = Micros::MAX;
        Some(delay.saturating_sub(self.quickest[0].min(self.quickest[1])))
    }
}

#[derive(Default)]
pub struct StrainGauge {
    peers: Vec<Peer>,
    backlog: Mean,
    /// Since when every step has left work undone.
    behind_since: Option<Micros>,
    work: u64,
    step_time: Micros,
    /// The node's requests and refusals when the window began.
    counted: (u64, u64),
    window_began: Micros,
    spell_began: Micros,
    delays: [Micros; WINDOWS],
    /// Refusals come in bursts, so one window with many counts until then.
    full_until: Micros,
    pub strain: Strain,
}

impl StrainGauge {
    #[inline]
    pub fn note_log_frame(&mut self, from: NodeId, sent_after: Micros, now: Micros) {
        // A link that has only just opened gives no time.
        if sent_after == 0 {
            return;
        }
        let delay = now - sent_after;
        match self.peers.iter_mut().find(|peer| peer.node == from) {
            Some(peer) => {
                peer.least[0] = peer.least[0].min(delay);
                peer.delay.add(delay);
            }
            None => self.peers.push(Peer {
                node: from,
                quickest: [delay; 2],
                least: [delay; WINDOWS],
                delay: Mean::default(),
            }),
        }
    }

    /// `took` is by the real clock.
    #[inline]
    pub fn note_step_time(&mut self, took: Micros) {
        self.step_time += took;
    }

    /// `work` is in the engine's units. Says whether it is time to end the window.
    pub fn end_step(&mut self, now: Micros, work: u64, has_work_left: bool) -> bool {
        self.work += work;
        self.behind_since = has_work_left.then(|| self.behind_since.unwrap_or(now));
        self.backlog.add(self.behind_since.map_or(0, |since| (now - since).min(BACKLOG_MAX)));
        now >= self.window_began + WINDOW
    }

    /// What throttled clients refuse themselves is in no counter.
    pub fn end_window(&mut self, now: Micros, counters: &Counters, is_throttled: bool, is_sick: bool) {
        let span = now - std::mem::replace(&mut self.window_began, now);
        let mut lateness = Vec::from_iter(self.peers.iter_mut().filter_map(Peer::take_lateness));
        lateness.sort_unstable();
        let middle = lateness.get(lateness.len().saturating_sub(1) / 2).copied();
        self.delays.rotate_right(1);
        self.delays[0] = middle.unwrap_or(0) + self.backlog.take().unwrap_or(0);
        let (requests, refusals) = std::mem::replace(&mut self.counted, (counters.requests, counters.overloaded));
        if is_throttled || 50 * (counters.overloaded - refusals) > counters.requests - requests {
            self.full_until = now + WINDOW * WINDOWS as Micros;
        }
        let busy = std::mem::take(&mut self.step_time).min(span) * SECOND / span;
        self.strain = Strain {
            delay: self.delays.into_iter().min().unwrap_or(0),
            work_per_s: (self.strain.work_per_s + std::mem::take(&mut self.work) * SECOND / span) / 2,
            is_full: now < self.full_until,
            effort: Effort { busy: self.strain.effort.busy.midpoint(busy), is_sick },
        };
        if now >= self.spell_began + MEMORY {
            self.spell_began = now;
            self.peers.retain(|peer| peer.quickest[0] < Micros::MAX);
            self.peers.iter_mut().for_each(|peer| peer.quickest = [Micros::MAX, peer.quickest[0]]);
        }
    }
}

impl Effort {
    /// Whether the node's thread rests for a third of the time. A node with no real clock cannot say so.
    pub fn has_time_to_spare(&self) -> bool {
        (1..SECOND * 2 / 3).contains(&self.busy)
    }
}

impl Strain {
    /// Whether the director should hear of it before the next report is due.
    pub fn differs_from(&self, reported: &Strain) -> bool {
        let (least, most) = (self.delay.min(reported.delay), self.delay.max(reported.delay));
        most > least * 9 / 8 + MS
            || self.is_full != reported.is_full
            || self.effort.is_sick != reported.effort.is_sick
            || self.effort.busy.abs_diff(reported.effort.busy) > SECOND / 6
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay after `span`, in which six peers' frames take `delay(peer)`.
    fn run(gauge: &mut StrainGauge, now: &mut Micros, span: Micros, delay: impl Fn(NodeId) -> Micros) -> Micros {
        for _ in 0..span / (10 * MS) {
            *now += 10 * MS;
            (1..=6).for_each(|peer| gauge.note_log_frame(peer, *now - delay(peer), *now));
            if gauge.end_step(*now, 0, false) {
                gauge.end_window(*now, &Counters::default(), false, false);
            }
        }
        gauge.strain.delay
    }

    #[test]
    fn only_a_lasting_delay_from_most_peers_counts() {
        let (gauge, now) = (&mut StrainGauge::default(), &mut (10 * SECOND));
        assert_eq!(run(gauge, now, 5 * SECOND, |_| 40 * MS), 0, "distance");
        assert_eq!(run(gauge, now, 5 * SECOND, |peer| if peer <= 3 { SECOND } else { 40 * MS }), 0, "slow senders");
        assert_eq!(run(gauge, now, SECOND, |_| 3 * SECOND), 0, "a pause");
        assert_eq!(run(gauge, now, 3 * SECOND, |_| 55 * MS), 15 * MS);
        assert_eq!(run(gauge, now, SECOND, |_| 40 * MS), 0);
    }

    #[test]
    fn frames_that_look_quick_after_a_hidden_pause_make_no_others_late() {
        let (gauge, now) = (&mut StrainGauge::default(), &mut (10 * SECOND));
        run(gauge, now, 5 * SECOND, |_| 40 * MS);
        run(gauge, now, 40 * MS, |_| 0);
        assert_eq!(run(gauge, now, 5 * SECOND, |_| 40 * MS), 0);
    }
}
