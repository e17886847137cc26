//! Threads that send a busy switch's packets, so that the switch's own thread can go on routing.
//!
//! A send runs TCP and the network's driver on the caller's thread, and costs many times what sealing the packet does.
//! Waking a courier costs about as much as a send. So the switch sends a small round itself, and every round while its thread
//! has time to spare (journal/switch-in-a-fleet.md).

use super::outlet::Outlet;
use lanternfall_model::{MS, Micros};
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// A round wakes one courier for each so many of its packets.
const PACKETS_PER_COURIER: usize = 12;
const CORES_PER_COURIER: usize = 4;
const COURIERS_MAX: usize = 4;
/// Couriers begin once the switch's thread runs for this much of the time, and stop once it runs for less than that.
const BUSY_PERCENT: u64 = 35;
const CALM_PERCENT: u64 = 15;
const LOOK_INTERVAL: Micros = 250 * MS;

#[derive(Default)]
struct Depot {
    outlets: Mutex<VecDeque<Arc<Outlet>>>,
    bell: Condvar,
}

#[derive(Default)]
pub struct Couriers {
    depot: Arc<Depot>,
    /// The threads are started when they are first needed, and run until the process ends.
    started: usize,
    most: usize,
    /// The outlets that this round has reserved.
    round: Vec<Arc<Outlet>>,
    last_round_packets: usize,
    round_packets: usize,
    is_switch_busy: bool,
    /// When the switch's thread was last looked at, and the CPU time that it had had.
    last_look: (Micros, Micros),
}

impl Depot {
    fn outlets(&self) -> MutexGuard<'_, VecDeque<Arc<Outlet>>> {
        self.outlets.lock().expect("no holder of the lock panics")
    }

    fn next(&self) -> Arc<Outlet> {
        let outlets = self.bell.wait_while(self.outlets(), |outlets| outlets.is_empty());
        outlets.expect("no holder of the lock panics").pop_front().expect("it has waited for one")
    }
}

impl Couriers {
    pub fn for_cores(cores: usize) -> Couriers {
        Couriers { most: (cores / CORES_PER_COURIER).min(COURIERS_MAX), ..Couriers::default() }
    }

    /// Call it before writing a packet to the outlet. If rounds are large, the packet then waits for `end_round`.
    pub fn expect_packet(&mut self, outlet: &Arc<Outlet>) {
        self.round_packets += 1;
        let is_worth_it = self.most > 0 && self.is_switch_busy && self.last_round_packets >= PACKETS_PER_COURIER;
        if is_worth_it && outlet.reserve_for_courier() {
            self.round.push(outlet.clone());
        }
    }

    /// Call it on the switch's thread, in each turn.
    pub fn watch_load(&mut self, now: Micros) {
        if now >= self.last_look.0 + LOOK_INTERVAL {
            let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            self.note_cpu_time(now, cpu_time.as_micros() as Micros);
        }
    }

    fn note_cpu_time(&mut self, now: Micros, cpu_time: Micros) {
        let (then, cpu_time_then) = std::mem::replace(&mut self.last_look, (now, cpu_time));
        let percent = 100 * cpu_time.saturating_sub(cpu_time_then) / (now - then);
        self.is_switch_busy = percent >= if self.is_switch_busy { CALM_PERCENT } else { BUSY_PERCENT };
    }

    pub fn end_round(&mut self) {
        if self.round_packets == 0 {
            return;
        }
        self.last_round_packets = std::mem::take(&mut self.round_packets);
        let wanted = (self.round.len() / PACKETS_PER_COURIER).min(self.most);
        while self.started < self.most.min(wanted) {
            self.start_one();
        }
        if wanted.min(self.started) == 0 {
            return self.round.drain(..).for_each(|outlet| outlet.carry());
        }
        self.depot.outlets().extend(self.round.drain(..));
        (0..wanted).for_each(|_| self.depot.bell.notify_one());
    }

    fn start_one(&mut self) {
        let depot = self.depot.clone();
        let work = move || loop {
            depot.next().carry();
        };
        match crate::spawn_essential("courier", work) {
            Ok(()) => self.started += 1,
            Err(error) => {
                tracing::warn!(%error, "cannot start a thread to send packets, so the switch does with fewer");
                self.most = self.started;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Poll, Token};
    use std::io::{Read, Write};
    use std::{os::unix::net::UnixStream, thread};

    const ROUNDS: usize = 300;

    /// Some are larger than a socket takes at once.
    fn packet(link: usize, round: usize) -> Vec<u8> {
        let size = if (link + round).is_multiple_of(50) { 600_000 } else { 1 + link * round };
        (0..size).map(|at| (at + round) as u8).collect()
    }

    #[test]
    fn bytes_keep_their_order_as_couriers_and_the_owner_take_turns_at_full_sockets() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(64));
        let registry = Arc::new(poll.registry().try_clone().unwrap());
        let connect = |link| {
            let (near, mut far) = UnixStream::pair().unwrap();
            let reader = thread::spawn(move || {
                for expected in (0..ROUNDS).map(|round| packet(link, round)) {
                    let mut read = vec![0; expected.len()];
                    far.read_exact(&mut read).unwrap();
                    assert!(read == expected);
                }
            });
            (Arc::new(Outlet::new(near.into(), &registry, Token(link)).unwrap()), reader)
        };
        let (outlets, readers): (Vec<_>, Vec<_>) = (0..3 * PACKETS_PER_COURIER).map(connect).unzip();
        let mut flush_the_ready = |wait| {
            poll.poll(&mut events, Some(wait)).unwrap();
            events.iter().for_each(|event| _ = (&*outlets[event.token().0]).flush());
        };
        let mut couriers = Couriers::for_cores(8);
        for round in 0..ROUNDS {
            // The switch's thread is busy for 50 rounds, and then idle for 10.
            let (now, cpu_time) = couriers.last_look;
            couriers.note_cpu_time(now + 100, cpu_time + if round % 60 < 50 { 100 } else { 0 });
            for (link, outlet) in outlets.iter().enumerate() {
                couriers.expect_packet(outlet);
                (&**outlet).write_all(&packet(link, round)).unwrap();
                (&**outlet).flush().unwrap();
            }
            couriers.end_round();
            flush_the_ready(Duration::from_micros(round as u64 % 2));
        }
        while !readers.iter().all(|reader| reader.is_finished()) {
            flush_the_ready(Duration::from_millis(10));
        }
        readers.into_iter().for_each(|reader| reader.join().unwrap());
        assert_eq!(couriers.started, 2);
    }

    #[test]
    fn the_relief_that_couriers_bring_does_not_send_them_away() {
        let mut couriers = Couriers::for_cores(8);
        let verdicts = [30, 40, 20, 10, 30].map(|percent| {
            let (now, cpu_time) = couriers.last_look;
            couriers.note_cpu_time(now + 100, cpu_time + percent);
            couriers.is_switch_busy
        });
        assert_eq!(verdicts, [false, true, true, false, false]);
    }
}
