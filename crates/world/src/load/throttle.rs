//! How many new requests a shard takes from clients while everyone's work is held up.
//!
//! That is so while the node's `intake` is congested, or while a line that every request must join is swamped. Refusing a request
//! after it has crossed the grid costs much of what is short, and the refusal is as late as everything else. So the
//! throttle tells each client a rate, and the client refuses the rest itself. All are told the same, so a light client
//! loses nothing. What comes beyond the limit all the same, from clients that have not heard, is refused here.
//!
//! A limit begins only when waiting would not do. Most delays are the wake of some stall, failure or
//! cold start, or those of a slow machine, which the director relieves. They get time to pass, the more the milder they are.
//!
//! A machine that alone is late, under its usual load, has lost some of its speed. Its own clients are only a part of its traffic,
//! so a limit would refuse most of their requests. It would also hide the sickness that moves the shards. Such lateness is *excused*.
//!
//! The limit follows the *delay*, which it keeps near `LATE`: it falls at once as the delay rises, and its level drifts
//! for as long as the delay is too high or too low.

use crate::ClientId;
use crate::intake::{Intake, LATE, WINDOW};
use lanternfall_model::{Allowance, Code, Error, MS, Map, Micros, Name, SECOND};

/// This much more delay cuts the limit by a factor of e.
const SOFTNESS: Micros = 220 * MS;
/// How fast the level drifts, as a share in a second, at first and with a delay of 0 or of twice `LATE`.
const DRIFT: f64 = 0.25;
/// The same while there is hardly any delay, and the shard has lately taken more with ease.
const SLACK_DRIFT: f64 = 5.0;
const SLACK: Micros = LATE / 3;
/// A swamped line protects itself, and gets this many windows in which to become short.
const SWAMPED_WINDOWS: u32 = 4;
/// Frames may be this much over `LATE` for a second, or half as much for two. At `HARMFUL`, leases and replicas suffer.
const BORNE_LATENESS: Micros = 100 * MS;
const HARMFUL: Micros = 4 * LATE;
/// So much is excused, while the load since frames were last on time is no more than so many times the usual one.
const EXCUSED_LATENESS: Micros = 250 * MS;
const USUAL_LOAD_MAX: f64 = 1.5;
/// A shard's usual load is not known until its reign has lasted this long.
const UNKNOWN_LOAD: Micros = 3 * SECOND;
/// Requests a second. So few cannot be the cause.
const RATE_MIN: f64 = 100.0;
/// Clients hear of a cut late, so the shard itself takes this much more.
const LEEWAY: f64 = 1.5;
const BURST: Micros = 300 * MS;
/// The limit ends once no client has come near its rate for this long.
const CALM: Micros = 500 * MS;
/// An owner counts as new for this long.
const NEW_OWNER: Micros = SECOND;

/// What holds the shard's work up.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// How long the work waits that any request would join, whoever's it is.
    pub wait: Micros,
    pub is_swamped: bool,
}

impl Backlog {
    /// It is kept short enough that the queues stop refusing.
    pub fn as_delay(self) -> Micros {
        2 * self.wait
    }
}

#[derive(Default)]
struct Flow {
    sent: u64,
    per_second: f64,
}

struct Limit {
    /// The limit at a delay of `LATE`.
    level: f64,
    /// The level to which it soon returns while there is hardly any delay.
    usual: f64,
    per_client: f64,
    allowance: Allowance,
    /// When the delay last crossed `LATE`, and when a client was last held back.
    crossed_at: Micros,
    needed_at: Micros,
}

pub struct Throttle {
    /// When its first window began.
    since: Option<Micros>,
    window_began: Micros,
    last_delay: Micros,
    swamped_windows: u32,
    /// The load taken in this window, and in a second while there was lately no delay.
    taken: u64,
    easy_per_second: f64,
    /// How far the load has been above `USUAL_LOAD_MAX` since frames were last on time, in requests.
    surplus: f64,
    /// How much of `BORNE_LATENESS` is used up. Calm gives it back.
    borne: f64,
    /// Kept only while there is a limit, or soon may be.
    flows: Map<ClientId, Flow>,
    limit: Option<Limit>,
    reserve: Allowance,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle {
            since: None,
            window_began: 0,
            last_delay: 0,
            swamped_windows: 0,
            taken: 0,
            easy_per_second: 0.0,
            surplus: 0.0,
            borne: 0.0,
            flows: Map::default(),
            limit: None,
            reserve: Allowance::RESERVE,
        }
    }
}

impl Throttle {
    pub fn is_limiting(&self) -> bool {
        self.limit.is_some()
    }

    #[inline]
    pub fn note_batch(&mut self, client: ClientId, load: impl FnOnce() -> u64) {
        if self.limit.is_some() || self.last_delay > LATE {
            self.flows.entry(client).or_default().sent += load();
        }
    }

    /// Whether a new request would be refused.
    #[inline]
    pub fn is_full(&mut self, now: Micros) -> bool {
        self.limit.as_mut().is_some_and(|limit| !limit.allowance.has_room(now) && !self.reserve.has_room(now))
    }

    #[inline]
    pub fn check_room(&mut self, now: Micros) -> Result<(), Error> {
        match self.is_full(now) {
            true => Err(Code::Overloaded.because(const { Name::new_static("the cluster is busy") })),
            false => Ok(()),
        }
    }

    #[inline]
    pub fn count_taken(&mut self, load: u32, now: Micros) {
        self.taken += u64::from(load);
        self.reserve.take(load, now);
        self.limit.iter_mut().for_each(|limit| _ = limit.allowance.take(load, now));
    }

    #[inline]
    pub fn earliest_adjustment(&self) -> Micros {
        self.window_began + WINDOW / 2
    }

    #[inline]
    pub fn is_due(&self, now: Micros, intake: &Intake) -> bool {
        now >= self.window_began + if intake.judged_at() > self.window_began { WINDOW / 2 } else { 2 * WINDOW }
    }

    /// A new owner does not yet know its usual load, and begins with a backlog.
    fn note_load(&mut self, per_second: f64, delay: Micros, is_new_owner: bool) {
        if delay <= if self.is_limiting() { SLACK } else { LATE } {
            self.easy_per_second += (per_second - self.easy_per_second) / if is_new_owner { 4.0 } else { 16.0 };
        }
    }

    /// The part of the node's lateness that this shard answers for. A limit holds the load down, so the surplus then stays as it is.
    fn lateness(&mut self, taken: f64, span: Micros, is_load_known: bool, intake: &Intake) -> Micros {
        if !self.is_limiting() {
            let more = (taken - USUAL_LOAD_MAX * self.easy_per_second) * seconds(span);
            self.surplus = if is_load_known && intake.lateness() > LATE { self.surplus + more } else { 0.0 };
        }
        let is_excused = intake.are_peers_punctual && self.surplus <= 0.0;
        intake.lateness().saturating_sub(if is_excused { EXCUSED_LATENESS } else { 0 })
    }

    fn needs_limit(&mut self, span: Micros, offered: f64, lateness: Micros, intake: &mut Intake) -> bool {
        self.borne = (self.borne + (lateness as f64 - LATE as f64) * seconds(span)).max(0.0);
        // The usual load is not measured while frames are late, so alone it would be blamed long after it had gone.
        if lateness > LATE && self.easy_per_second.min(offered) > RATE_MIN {
            intake.blame_load();
        }
        let is_unbearable = lateness >= HARMFUL || self.borne > BORNE_LATENESS as f64;
        self.swamped_windows >= SWAMPED_WINDOWS || (intake.is_congested() && is_unbearable)
    }

    /// Ends a window, and has `tell` give each client that was heard in it its rate, if there is a limit.
    pub fn adjust(&mut self, now: Micros, backlog: Backlog, intake: &mut Intake, mut tell: impl FnMut(ClientId, f64)) {
        let span = now - std::mem::replace(&mut self.window_began, now);
        let Some(since) = self.since else { return self.since = Some(now) };
        let taken = std::mem::take(&mut self.taken) as f64 / seconds(span);
        let lateness = self.lateness(taken, span, now >= since + UNKNOWN_LOAD, intake);
        let delay = lateness.max(backlog.as_delay());
        let last_delay = std::mem::replace(&mut self.last_delay, delay);
        let is_swamped = backlog.is_swamped && backlog.as_delay() > LATE;
        self.swamped_windows = if is_swamped { self.swamped_windows + 1 } else { 0 };
        self.note_load(taken, delay.max(intake.lateness()), now < since + NEW_OWNER);
        for flow in self.flows.values_mut() {
            let latest = flow.sent as f64 / seconds(span);
            flow.per_second = if flow.per_second == 0.0 { latest } else { (3.0 * flow.per_second + latest) / 4.0 };
        }
        let offered: f64 = self.flows.values().map(|flow| flow.per_second).sum();
        if self.limit.is_none() && self.needs_limit(span, offered, lateness, intake) && offered > RATE_MIN {
            self.borne = 0.0;
            // A delay grows by the share of the load that is too much.
            let level = offered * (1.0 - delay.saturating_sub(last_delay) as f64 / span as f64).max(0.5);
            // Little arrives during a stall, and that says nothing of capacity.
            let level = level.max(self.easy_per_second);
            let allowance = Allowance::new(level, BURST, now);
            // A new owner has had no calm in which to learn its usual load, so it takes what is offered for that.
            let usual = if now < since + NEW_OWNER { offered.max(self.easy_per_second) } else { self.easy_per_second };
            self.limit =
                Some(Limit { level, usual, per_client: f64::INFINITY, allowance, crossed_at: now, needed_at: now });
        }
        self.limit.take_if(|limit| delay <= LATE && (now >= limit.needed_at + CALM || limit.level <= RATE_MIN));
        let Some(limit) = &mut self.limit else { return self.flows.clear() };

        if (delay > LATE) != (last_delay > LATE) {
            limit.crossed_at = now;
        }
        let sent = self.flows.values().map(|flow| flow.sent).sum::<u64>() as f64 / seconds(span);
        if is_swamped && taken < 0.95 * sent {
            // Refusals keep the delay from showing how far the level is above capacity.
            limit.level = taken.clamp(0.85 * limit.level, limit.level);
        }
        if delay.max(last_delay) <= SLACK {
            let regrown = limit.level * (SLACK_DRIFT * seconds(span)).exp();
            limit.level = regrown.min(limit.usual.max(self.easy_per_second)).max(limit.level);
        }
        let per_second = limit.follow(delay, offered, span, now);
        if limit.level > RATE_MIN {
            intake.blame_load();
        }
        limit.allowance.set_rate(LEEWAY * per_second, BURST, now);
        limit.share_out(per_second, self.flows.values().map(|flow| flow.per_second), now);
        self.flows.retain(|client, flow| {
            if std::mem::take(&mut flow.sent) > 0 {
                tell(*client, limit.per_client);
            }
            flow.per_second >= 1.0
        });
    }
}

impl Limit {
    /// Gives the limit for this delay.
    fn follow(&mut self, delay: Micros, offered: f64, span: Micros, now: Micros) -> f64 {
        let excess = delay as f64 - LATE as f64;
        let haste = 1.0 + seconds(now - self.crossed_at).powi(2);
        let drift = -DRIFT * haste * (excess / LATE as f64).min(3.0) * seconds(span);
        let cut = (-excess / SOFTNESS as f64).exp().max(0.1);
        // A level far above the load would take long to bite.
        let most = if drift > 0.0 { self.level.max(3.0 * offered) } else { 1.5 * offered / cut };
        self.level = (self.level * drift.clamp(-0.5, 0.5).exp()).min(most).max(RATE_MIN);
        (self.level * cut).max(RATE_MIN)
    }

    /// Light clients keep what they send, and the others share the rest. One that is near its rate may want any amount.
    fn share_out(&mut self, per_second: f64, sent: impl Iterator<Item = f64>, now: Micros) {
        let mut wants =
            Vec::from_iter(sent.map(|sent| if sent > 0.6 * self.per_client { f64::INFINITY } else { sent }));
        wants.sort_unstable_by(f64::total_cmp);
        let mut left = per_second;
        for (want, sharers) in wants.iter().zip((1..=wants.len()).rev()) {
            self.per_client = left / sharers as f64;
            if *want > self.per_client {
                self.needed_at = now;
                return;
            }
            left -= want;
        }
    }
}

fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::intake::tests::{STEP, step};
    use std::collections::VecDeque;

    const CAPACITY: f64 = 20_000.0;

    /// Clients, a shard, and a bottleneck that delays all frames. A notice takes as long as they do.
    #[derive(Default)]
    struct Bench {
        intake: Intake,
        throttle: Throttle,
        queued: f64,
        network_delay: Micros,
        notices: VecDeque<(Micros, ClientId, f64)>,
        rates: Map<ClientId, (f64, Micros)>,
        is_deaf: bool,
        backlog: Backlog,
    }

    #[derive(Debug, Default)]
    struct Seen {
        /// For each client, in a second.
        taken: Vec<f64>,
        refused_here: u64,
        longest_delay: Micros,
    }

    impl Bench {
        fn offer(&mut self, span: Micros, demands: &[f64]) -> Seen {
            let mut seen = Seen { taken: vec![0.0; demands.len()], ..Seen::default() };
            for _ in 0..span / STEP {
                self.queued = (self.queued - CAPACITY * seconds(STEP)).max(0.0);
                let delay = MS + self.network_delay + (self.queued / CAPACITY * SECOND as f64) as Micros;
                let now = step(&mut self.intake, |_| Some(delay));
                seen.longest_delay = seen.longest_delay.max(delay);
                while let Some((_, client, rate)) = self.notices.pop_front_if(|(due, ..)| now >= *due) {
                    self.rates.insert(client, (rate, now + 500 * MS));
                }
                for (client, demand) in (0..).zip(demands) {
                    let rate = self.rates.get(&client).filter(|(_, lapses_at)| now < *lapses_at && !self.is_deaf);
                    let due = |at: Micros| (rate.map_or(*demand, |(rate, _)| rate.min(*demand)) * seconds(at)) as u64;
                    self.throttle.note_batch(client, || due(now) - due(now - STEP));
                    for request in due(now - STEP)..due(now) {
                        if self.throttle.is_full(now) || (self.backlog.is_swamped && request % 4 > 0) {
                            seen.refused_here += 1;
                            continue;
                        }
                        self.throttle.count_taken(1, now);
                        self.queued += 1.0;
                        seen.taken[client as usize] += 1.0 / seconds(span);
                    }
                }
                if self.throttle.is_due(now, &self.intake) {
                    let tell = |client, rate| self.notices.push_back((now + delay, client, rate));
                    self.throttle.adjust(now, self.backlog, &mut self.intake, tell);
                }
            }
            seen
        }
    }

    fn is_near(rate: f64, wanted: f64) -> bool {
        (rate / wanted - 1.0).abs() < 0.03
    }

    #[test]
    fn a_shared_bottleneck_stays_busy_and_its_queue_short() {
        for is_deaf in [false, true] {
            let bench = &mut Bench { is_deaf, ..Bench::default() };
            bench.offer(SECOND, &[0.7 * CAPACITY]);
            let onset = bench.offer(3 * SECOND, &[3.0 * CAPACITY]);
            assert!(onset.taken[0] > 0.9 * CAPACITY && onset.longest_delay < 700 * MS, "{onset:?}");
            let seen = bench.offer(60 * SECOND, &[3.0 * CAPACITY]);
            assert!(is_near(seen.taken[0], CAPACITY) && seen.longest_delay < 150 * MS, "{seen:?}");
            assert_eq!(seen.refused_here > 0, is_deaf);
            assert!(is_near(bench.offer(2 * SECOND, &[0.7 * CAPACITY]).taken[0], 0.7 * CAPACITY));
            assert!(!bench.throttle.is_limiting());
        }
    }

    #[test]
    fn a_light_client_loses_nothing_and_heavy_ones_share_the_rest() {
        let (bench, demands) = (&mut Bench::default(), [2_000.0, 15_000.0, 50_000.0]);
        bench.offer(SECOND, &[2_000.0]);
        bench.offer(3 * SECOND, &demands);
        let seen = bench.offer(10 * SECOND, &demands);
        assert!(seen.taken.iter().zip([2_000.0, 9_000.0, 9_000.0]).all(|(got, due)| is_near(*got, due)), "{seen:?}");
    }

    #[test]
    fn a_passing_delay_costs_nothing_if_it_is_mild_or_over() {
        let (bench, demand) = (&mut Bench::default(), 0.7 * CAPACITY);
        bench.offer(5 * SECOND, &[demand]);
        bench.network_delay = 130 * MS;
        assert!(is_near(bench.offer(800 * MS, &[demand]).taken[0], demand) && !bench.throttle.is_limiting());
        bench.network_delay = 200 * MS;
        bench.offer(200 * MS, &[demand / 4.0]);
        assert!(bench.throttle.is_limiting());
        bench.network_delay = 0;
        // The last notices are still on their way.
        bench.offer(300 * MS, &[demand]);
        assert!(is_near(bench.offer(300 * MS, &[demand]).taken[0], demand));
    }

    #[test]
    fn mild_lateness_under_the_usual_load_is_borne_for_longer_than_relief_takes() {
        let (bench, demand) = (&mut Bench::default(), 0.7 * CAPACITY);
        bench.network_delay = 0;
        bench.offer(STEP, &[demand]);
        // A large fleet's frames are seldom quite on time.
        bench.network_delay = 20 * MS;
        bench.offer(5 * SECOND, &[demand]);
        bench.network_delay = 65 * MS;
        assert!(is_near(bench.offer(4 * SECOND, &[demand]).taken[0], demand) && !bench.throttle.is_limiting());
    }

    #[test]
    fn a_machine_that_alone_is_late_takes_its_usual_load_but_no_surge() {
        for (are_peers_punctual, share, is_limited) in [(true, 0.3, false), (false, 0.3, true), (true, 0.6, true)] {
            let bench = &mut Bench::default();
            bench.intake.are_peers_punctual = are_peers_punctual;
            bench.offer(5 * SECOND, &[0.3 * CAPACITY]);
            bench.network_delay = 250 * MS;
            let taken = bench.offer(2 * SECOND, &[share * CAPACITY]).taken[0];
            assert_eq!(!is_near(taken, share * CAPACITY), is_limited, "{are_peers_punctual}, {share}: {taken}");
        }
    }

    #[test]
    fn a_limit_lets_go_soon_after_a_new_owners_backlog_has_gone() {
        let (bench, demand) = (&mut Bench::default(), 0.3 * CAPACITY);
        bench.backlog = Backlog { wait: 400 * MS, is_swamped: true };
        bench.offer(700 * MS, &[demand]);
        assert!(bench.throttle.is_limiting());
        bench.backlog = Backlog::default();
        bench.offer(400 * MS, &[demand]);
        let seen = bench.offer(200 * MS, &[demand]);
        assert!(is_near(seen.taken[0], demand), "{seen:?}");
    }

    #[test]
    fn slight_overload_does_not_pile_up() {
        let bench = &mut Bench::default();
        bench.offer(5 * SECOND, &[0.9 * CAPACITY]);
        let seen = bench.offer(60 * SECOND, &[1.01 * CAPACITY]);
        assert!(is_near(seen.taken[0], CAPACITY) && seen.longest_delay < HARMFUL, "{seen:?}");
    }

    #[test]
    fn a_network_that_has_become_slow_is_soon_put_up_with() {
        let bench = &mut Bench::default();
        bench.offer(SECOND, &[10_000.0]);
        bench.network_delay = 200 * MS;
        assert!(bench.offer(5 * SECOND, &[10_000.0]).taken[0] < 5_000.0);
        assert!(is_near(bench.offer(40 * SECOND, &[10_000.0]).taken[0], 10_000.0));
    }
}
