//! How many clients' requests a node takes while the cluster is congested.
//!
//! An owner's queues refuse what its own core cannot run. But what runs out first may be shared: a machine's cores, its
//! switch or its links. Then every queue stays short while every message is late. Watermarks and leases miss their
//! bounds, reads turn into fetches and owners into elections, and that makes more messages.
//!
//! So a node watches how late its peers' frames are, each against the quickest that it has lately had from that peer.
//! While most peers' are late, it limits the rate at which it takes new requests, and refuses the rest at once. Distance,
//! a few slow peers and one stall make no difference. Lateness that outlasts taking almost nothing is the network's own,
//! and is put up with.

use lanternfall_model::{Code, Error, MS, Map, Micros, Name, NodeId, SECOND};

/// Each peer has one vote in a window, which stays open until most peers have voted, or this many. A starved switch
/// brings frames in bursts, and the lulls between them must not pass for calm.
const WINDOW: Micros = 50 * MS;
const QUORUM: usize = 8;
/// A window that is this long is over all the same, and counts as on time.
const WINDOW_MAX: Micros = 500 * MS;
/// Two windows whose median is later than this mean congestion.
const LATE: Micros = 45 * MS;
/// What a node takes as congestion begins also fills every queue, so it can keep up only part of that.
const FIRST_SHARE: f64 = 0.6;
/// A cut shows in the delays only after this long.
const CUT_INTERVAL: Micros = 150 * MS;
/// A peer's quickest frame is remembered for one or two of these.
const MEMORY: Micros = 15 * SECOND;
/// Requests a second. If so few leave frames late for this long, they are not the cause.
const RATE_MIN: f64 = 300.0;
const TRIAL: Micros = 3 * SECOND;
/// How much the limit grows in a window whose frames are not late at all.
const GROWTH: f64 = 0.12;
/// How much of an unused rate is saved up.
const BURST: Micros = 100 * MS;

struct Peer {
    /// The least delay in the present spell of `MEMORY`, and in the last.
    quickest: [Micros; 2],
    voted_at: Micros,
}

struct Limit {
    per_second: f64,
    allowance: f64,
    cut_at: Micros,
    refused_at: Micros,
}

#[derive(Default)]
pub struct Intake {
    peers: Map<NodeId, Peer>,
    votes: Vec<Micros>,
    now: Micros,
    window_began: Micros,
    spell_began: Micros,
    /// The last window's median, and how much of a median is the network's own.
    last_median: Micros,
    tolerated: Micros,
    taken: u64,
    /// Requests taken in a second, smoothed.
    rate: f64,
    limit: Option<Limit>,
}

impl Intake {
    #[inline]
    pub fn note_frame(&mut self, from: NodeId, sent_after: Micros) {
        // A link that has only just opened gives no time.
        if sent_after == 0 {
            return;
        }
        let delay = self.now.saturating_sub(sent_after);
        let Some(peer) = self.peers.get_mut(&from) else {
            self.peers.insert(from, Peer { quickest: [delay; 2], voted_at: self.now });
            return;
        };
        peer.quickest[0] = peer.quickest[0].min(delay);
        if std::mem::replace(&mut peer.voted_at, self.now) < self.window_began {
            self.votes.push(delay.saturating_sub(peer.quickest[0].min(peer.quickest[1])));
        }
    }

    /// Whether a new request would be refused.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.allowance < 1.0)
    }

    #[inline]
    pub fn check_room(&mut self) -> Result<(), Error> {
        match &mut self.limit {
            Some(limit) if limit.allowance < 1.0 => {
                limit.refused_at = self.now;
                Err(Code::Overloaded.because(const { Name::new_static("the cluster is busy") }))
            }
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn count_taken(&mut self) {
        self.taken += 1;
        self.limit.iter_mut().for_each(|limit| limit.allowance -= 1.0);
    }

    pub fn set_time(&mut self, now: Micros) {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        if let Some(limit) = &mut self.limit {
            let most = limit.per_second * seconds(BURST.max(elapsed));
            limit.allowance = (limit.allowance + limit.per_second * seconds(elapsed)).min(most);
        }
        let has_quorum = self.votes.len() >= QUORUM.min(self.peers.len() / 2 + 1);
        if now >= self.window_began + if has_quorum { WINDOW } else { WINDOW_MAX } {
            self.end_window(has_quorum);
        }
        if now >= self.spell_began + MEMORY {
            self.spell_began = now;
            self.peers.retain(|_, peer| now < peer.voted_at + MEMORY);
            self.peers.values_mut().for_each(|peer| peer.quickest = [Micros::MAX, peer.quickest[0]]);
        }
    }

    fn end_window(&mut self, has_quorum: bool) {
        let now = self.now;
        let span = now - std::mem::replace(&mut self.window_began, now);
        self.rate = (self.rate + std::mem::take(&mut self.taken) as f64 / seconds(span)) / 2.0;
        let middle = self.votes.len().saturating_sub(1) / 2;
        let median = if has_quorum { *self.votes.select_nth_unstable(middle).1 } else { 0 };
        self.votes.clear();
        let last_median = std::mem::replace(&mut self.last_median, median);
        if median < self.tolerated {
            self.tolerated -= self.tolerated.div_ceil(64);
        }
        let lateness = |median: Micros| median.saturating_sub(self.tolerated) as f64 / LATE as f64;
        let (lateness, last_lateness) = (lateness(median), lateness(last_median));
        match &mut self.limit {
            Some(limit) if lateness <= 1.0 && now >= limit.refused_at + SECOND => self.limit = None,
            Some(limit) if lateness <= 1.0 => limit.per_second *= 1.0 + GROWTH * (1.0 - lateness),
            Some(limit) if limit.per_second <= RATE_MIN && now < limit.cut_at + TRIAL => {}
            Some(limit) if limit.per_second <= RATE_MIN => (self.limit, self.tolerated) = (None, median),
            // A backlog that is already draining needs no more help.
            Some(limit) if now < limit.cut_at + CUT_INTERVAL || lateness < 0.9 * last_lateness => {}
            Some(limit) => (limit.per_second, limit.cut_at) = (cut(limit.per_second, lateness), now),
            None if lateness.min(last_lateness) > 1.0 && self.rate > RATE_MIN => {
                let per_second = cut(self.rate * FIRST_SHARE, lateness);
                let allowance = per_second * seconds(BURST);
                self.limit = Some(Limit { per_second, allowance, cut_at: now, refused_at: now });
            }
            None => {}
        }
    }
}

fn cut(per_second: f64, lateness: f64) -> f64 {
    (per_second * lateness.sqrt().recip().clamp(0.5, 0.9)).max(RATE_MIN)
}

fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Micros = 5 * MS;

    /// Offers 20,000 requests a second, while nine peers' frames take `delay(peer, taken in the last step)`. Returns
    /// the share that is taken.
    fn offer(intake: &mut Intake, span: Micros, mut delay: impl FnMut(NodeId, u64) -> Micros) -> f64 {
        let (mut taken, mut last) = (0, 0);
        for _ in 0..span / STEP {
            intake.set_time(intake.now.max(10 * SECOND) + STEP);
            (1..=9).for_each(|peer| intake.note_frame(peer, intake.now - delay(peer, last)));
            last = (0..100).filter(|_| intake.check_room().map(|()| intake.count_taken()).is_ok()).count() as u64;
            taken += last;
        }
        taken as f64 / (100 * span / STEP) as f64
    }

    #[test]
    fn distance_a_slow_minority_and_one_stall_refuse_nothing() {
        let intake = &mut Intake::default();
        assert_eq!(offer(intake, 40 * SECOND, |_, _| 150 * MS), 1.0);
        assert_eq!(offer(intake, SECOND, |peer, _| if peer <= 4 { SECOND } else { 150 * MS }), 1.0);
        assert_eq!(offer(intake, WINDOW, |_, _| 2 * SECOND), 1.0);
        assert_eq!(offer(intake, SECOND, |_, _| 150 * MS), 1.0);
    }

    #[test]
    fn a_shared_bottleneck_stays_busy_and_its_queue_short() {
        let (intake, mut queued, mut longest) = (&mut Intake::default(), 0_u64, 0);
        // It serves a third of what is offered.
        let mut bottleneck = |peer: NodeId, taken: u64| {
            queued = if peer == 1 { (queued + taken).saturating_sub(33) } else { queued };
            MS + queued * STEP / 33
        };
        offer(intake, 3 * SECOND, &mut bottleneck);
        let share = offer(intake, 60 * SECOND, |peer, taken| {
            let delay = bottleneck(peer, taken);
            longest = longest.max(delay);
            delay
        });
        assert!(share > 0.3 && longest < 150 * MS, "{share} were taken, and waited up to {longest}");
        offer(intake, 2 * SECOND, |_, _| MS);
        assert_eq!(offer(intake, SECOND, |_, _| MS), 1.0);
    }

    #[test]
    fn a_network_that_has_become_slow_is_soon_put_up_with() {
        let intake = &mut Intake::default();
        offer(intake, SECOND, |_, _| MS);
        assert!(offer(intake, 5 * SECOND, |_, _| 200 * MS) < 0.5);
        assert_eq!(offer(intake, 40 * SECOND, |_, _| 200 * MS), 1.0);
    }
}
