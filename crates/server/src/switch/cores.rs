//! How many cores this process may use and how idle they are, from which the beat finds its period.

use lanternfall_grid::Cores;
use lanternfall_model::{MS, Micros};
use rustix::thread::{CpuSet, sched_getaffinity};

/// Linux counts idle time in steps of 10 ms.
const INTERVAL: Micros = 250 * MS;

#[derive(Default)]
pub struct CoreGauge {
    read_at: Micros,
    /// Idle ticks and all ticks, at the last reading.
    ticks: (u64, u64),
}

impl CoreGauge {
    /// Gives a reading now and then. Where Linux does not tell, the cores pass for half idle.
    pub fn read(&mut self, now: Micros) -> Option<Cores> {
        if now < self.read_at + INTERVAL {
            return None;
        }
        self.read_at = now;
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = sched_getaffinity(None).map_or((0, 0), |allowed| count_ticks(&stat, &allowed));
        let earlier = std::mem::replace(&mut self.ticks, ticks);
        let idle = (100 * ticks.0.saturating_sub(earlier.0)).checked_div(ticks.1.saturating_sub(earlier.1));
        // This also heeds a container's quota.
        let count = std::thread::available_parallelism().map_or(1, |count| count.get() as u64);
        Some(Cores { count, idle_percent: idle.unwrap_or(50).min(100) })
    }
}

fn count_ticks(stat: &str, allowed: &CpuSet) -> (u64, u64) {
    let of_core = |line: &str| {
        let (core, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|core| *core < CpuSet::MAX_CPU && allowed.is_set(*core))?;
        // Later columns count guests' time again. The fourth is idle time, and the fifth idle time with disk work pending.
        let ticks = Vec::from_iter(columns.split(' ').take(8).map_while(|column| column.parse::<u64>().ok()));
        Some((ticks.get(3..5)?.iter().sum::<u64>(), ticks.iter().sum::<u64>()))
    };
    stat.lines().filter_map(of_core).fold((0, 0), |sum, core| (sum.0 + core.0, sum.1 + core.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_the_process_may_use_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 0 1 500 0 0 0 0 0 0\ncpu1 40 0 10 20 5 0 5 20 7 0\nintr 1 2\n";
        let mut allowed = CpuSet::new();
        allowed.set(1);
        assert_eq!(count_ticks(stat, &allowed), (25, 100));
        assert_eq!(count_ticks("", &allowed), (0, 0));
    }
}
