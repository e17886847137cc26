//! Loading shards without taking time from live work.
//!
//! Most loads that begin ahead of an election are for owners that were only late, so they run at the lowest priority.
//! An ordinary process cannot raise a thread's priority again. So if a takeover comes to need such a load, and its thread
//! is getting little CPU, another thread does it afresh at the usual priority.

use crate::disk::Folder;
use crate::spawn_essential;
use lanternfall_world::{DiskDone, DiskJob};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

const LOWEST_PRIORITY: i32 = 19;
/// A thread that runs for less than half of this is starved.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub fn run(job: DiskJob, mut folder: Folder) -> DiskDone {
    if let Some(twin) = job.twin().filter(|_| !job.is_urgent()) {
        let (mut lent, _loan) = folder.lend();
        if let Some(done) = run_on_spare_time(move || twin.run(&mut lent), || job.is_urgent()) {
            return done;
        }
    }
    job.run(&mut folder)
}

/// Gives up on `work` once it is both urgent and starved.
fn run_on_spare_time<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
    is_urgent: impl Fn() -> bool,
) -> Option<T> {
    let ((introduce, introduction), (finish, outcome)) = (mpsc::channel(), mpsc::channel());
    let run = move || {
        drop(introduce.send(File::open("/proc/thread-self/schedstat").ok()));
        // On Linux this concerns the calling thread alone.
        rustix::process::setpriority_process(None, LOWEST_PRIORITY).ok();
        drop(finish.send(work()));
    };
    spawn_essential("disk-load-ahead", run).ok()?;
    let (statistics, mut had_run) = (introduction.recv().ok()?, Duration::ZERO);
    loop {
        match outcome.recv_timeout(CHECK_INTERVAL) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.ok(),
        }
        let has_run = statistics.as_ref().and_then(time_on_cpu).unwrap_or(had_run);
        if has_run < std::mem::replace(&mut had_run, has_run) + CHECK_INTERVAL / 2 && is_urgent() {
            return outcome.try_recv().ok();
        }
    }
}

fn time_on_cpu(statistics: &File) -> Option<Duration> {
    let mut line = [0; 64];
    let length = statistics.read_at(&mut line, 0).ok()?;
    str::from_utf8(&line[..length]).ok()?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::getpriority_process;

    #[test]
    fn work_that_no_one_waits_for_has_the_lowest_priority_and_all_the_time_it_needs() {
        let own = getpriority_process(None);
        let work = || {
            std::thread::sleep(5 * CHECK_INTERVAL);
            getpriority_process(None)
        };
        assert_eq!(run_on_spare_time(work, || false), Some(Ok(LOWEST_PRIORITY)));
        assert_eq!(getpriority_process(None), own);
    }

    #[test]
    fn urgent_work_that_gets_no_cpu_is_not_waited_for() {
        let (_release, held) = mpsc::channel::<()>();
        assert_eq!(run_on_spare_time(move || held.recv(), || true), None);
    }
}
