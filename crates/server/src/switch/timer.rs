//! Wakes the poller at a deadline. Its own timeout counts whole milliseconds, which would add one to each hop.

use lanternfall_model::{Micros, SECOND};
use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

pub struct Timer {
    file: OwnedFd,
    token: Token,
    /// When it will fire, if it has yet to.
    due: Micros,
}

impl Timer {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Timer> {
        let file = rustix::time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&file.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Timer { file, token, due: Micros::MAX })
    }

    /// Setting it costs more than a needless turn, so one that will fire sooner is left alone.
    pub fn fire_by(&mut self, now: Micros, deadline: Micros) -> io::Result<()> {
        if deadline < self.due {
            let wait = deadline.saturating_sub(now).max(1);
            let it_value = Timespec { tv_sec: (wait / SECOND) as _, tv_nsec: (wait % SECOND * 1_000) as _ };
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            rustix::time::timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &once)?;
            self.due = deadline;
        }
        Ok(())
    }

    /// Says whether the event was the timer's.
    pub fn note(&mut self, token: Token) -> bool {
        if token == self.token {
            self.due = Micros::MAX;
        }
        token == self.token
    }
}
