//! The clocks of a node and its switch.

use lanternfall_model::{Micros, SECOND};
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

/// Leases and ages rest on this clock, so it must run within 1% of true time and count while the machine is suspended.
///
/// No one clock of Linux does both. `Boottime` is slewed to correct the wall clock, by up to 8.3% under chrony's
/// defaults, and `MonotonicRaw` stops in a suspension. So this is the raw clock plus the time spent suspended.
pub fn now() -> Micros {
    static SUSPENDED: AtomicU64 = AtomicU64::new(0);
    let [awake, since_boot, awake_slewed] = [ClockId::MonotonicRaw, ClockId::Boottime, ClockId::Monotonic].map(read);
    // A delay between the last two readings makes the difference too small, so the largest so far is the best.
    let suspended = since_boot.saturating_sub(awake_slewed);
    awake + SUSPENDED.fetch_max(suspended, Ordering::Relaxed).max(suspended)
}

/// For spans that no promise rests on. It is cheaper, and is the clock of the kernel's timers.
pub fn stopwatch() -> Micros {
    read(ClockId::Monotonic)
}

/// This thread's CPU time, at most `GUESS_SPAN` too high. That clock takes a system call, so the stopwatch fills in.
pub fn working_time() -> Micros {
    const GUESS_SPAN: Micros = 250;
    thread_local! {
        /// The stopwatch and the CPU time, read together.
        static BASE: Cell<(Micros, Micros)> = const { Cell::new((0, 0)) };
        static LATEST: Cell<Micros> = const { Cell::new(0) };
    }
    let now = stopwatch();
    if now - BASE.get().0 > GUESS_SPAN {
        BASE.set((now, read(ClockId::ThreadCPUTime)));
    }
    let (then, worked) = BASE.get();
    LATEST.set(LATEST.get().max(worked + (now - then)));
    LATEST.get()
}

fn read(clock: ClockId) -> Micros {
    let time = clock_gettime(clock);
    time.tv_sec as Micros * SECOND + time.tv_nsec as Micros / 1_000
}

pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// [`now`] and [`unix_ms`] of one moment. Scripts see the second, and their timers run on the first.
pub fn both() -> (Micros, u64) {
    together(now, unix_ms)
}

/// Reads again if the thread was stopped between the readings.
fn together(now: impl Fn() -> Micros, unix_ms: impl Fn() -> u64) -> (Micros, u64) {
    const APART_MAX: Micros = 500;
    loop {
        let (before, wall, after) = (now(), unix_ms(), now());
        if after <= before + APART_MAX {
            return (after, wall);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn both_clocks_show_one_moment_wherever_the_thread_is_stopped() {
        for stopped_at in 0..4 {
            let readings = Cell::new(0);
            let time = || if readings.replace(readings.get() + 1) < stopped_at { SECOND } else { 2 * SECOND };
            let (now, unix_ms) = together(time, || time() / 1_000);
            assert_eq!(now / 1_000, unix_ms, "stopped before reading {stopped_at}");
        }
    }

    #[test]
    fn working_time_follows_work_and_leaves_out_waits() {
        let (began, cpu_before) = (working_time(), read(ClockId::ThreadCPUTime));
        for round in 1..=20 {
            while working_time() < began + round * 1_000 {}
            std::thread::sleep(Duration::from_millis(10));
        }
        let (worked, cpu) = (working_time() - began, read(ClockId::ThreadCPUTime) - cpu_before);
        assert!(worked.abs_diff(cpu) < 50_000 && cpu > 10_000, "{worked} for {cpu}");
    }
}
