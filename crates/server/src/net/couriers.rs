//! Threads that send a busy switch's packets, so that the switch's own thread can go on routing.
//!
//! A send runs TCP and the network's driver on the caller's thread, and costs many times what sealing the packet does.
//! Waking a courier costs about as much as a send, so a small round is sent by the switch itself (journal/large-fleets.md).

use super::outlet::Outlet;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

/// A round wakes one courier for each so many of its packets.
const PACKETS_PER_COURIER: usize = 12;
const CORES_PER_COURIER: usize = 4;
const COURIERS_MAX: usize = 4;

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
        if self.most > 0 && self.last_round_packets >= PACKETS_PER_COURIER && outlet.reserve_for_courier() {
            self.round.push(outlet.clone());
        }
    }

    pub fn end_round(&mut self) {
        if self.round_packets == 0 {
            return;
        }
        self.last_round_packets = std::mem::take(&mut self.round_packets);
        let wanted = (self.round.len() / PACKETS_PER_COURIER).min(self.most);
        while self.started < wanted.min(self.most) {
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
    use std::{os::unix::net::UnixStream, thread, time::Duration};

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
}
