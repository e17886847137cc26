//! `--rtt-ms`: holds frames for other nodes back, to show on one machine what distance does.

use crate::clock;
use lanternfall_model::{Micros, NodeId, SECOND};
use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::os::fd::{AsRawFd, OwnedFd};
use std::{collections::VecDeque, io};

pub struct Distance {
    one_way: Micros,
    held: VecDeque<(Micros, NodeId, Vec<u8>)>,
    /// The poller's own timeout counts whole milliseconds, which would add one to each round trip.
    timer: OwnedFd,
    timer_due: Micros,
}

impl Distance {
    pub fn new(round_trip: Micros, registry: &Registry, token: Token) -> io::Result<Distance> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Distance { one_way: round_trip / 2, held: VecDeque::new(), timer, timer_due: 0 })
    }

    pub fn hold(&mut self, to: NodeId, frame: Vec<u8>) {
        self.held.push_back((clock::stopwatch() + self.one_way, to, frame));
    }

    /// Sends the frames that are due, and has the poller woken for the next.
    pub fn release(&mut self, mut send: impl FnMut(NodeId, Vec<u8>)) -> io::Result<()> {
        let now = clock::stopwatch();
        while let Some((_, to, frame)) = self.held.pop_front_if(|(due, ..)| *due <= now) {
            send(to, frame);
        }
        if let Some(&(due, ..)) = self.held.front().filter(|(due, ..)| *due != self.timer_due) {
            self.timer_due = due;
            let it_value = Timespec { tv_sec: (due / SECOND) as _, tv_nsec: (due % SECOND * 1_000) as _ };
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
        }
        Ok(())
    }
}
