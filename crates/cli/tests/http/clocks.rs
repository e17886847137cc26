//! Wall clocks that a test sets, for the processes that it chooses.

use crate::cluster::Cluster;
use lanternfall_model::NodeId;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const HOUR_S: i64 = 3_600;
pub const DAY_S: i64 = 24 * HOUR_S;

const LIBRARY: &str = r#"
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static const volatile int64_t *shift_s;
__attribute__((constructor)) static void find_shift(void) {
    const char *path = getenv("CLOCK_SHIFT");
    if (path) shift_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && shift_s) time->tv_sec += *shift_s;
    return result;
}
"#;

/// For `LD_PRELOAD`.
pub fn build_library(source: &str, path: &Path) {
    let source_path = path.with_extension("c");
    fs::write(&source_path, source).unwrap();
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([path, &source_path]).status().unwrap().success());
}

pub struct Clock(tempfile::TempDir);

impl Clock {
    /// It is ahead of this machine's clock by so much.
    pub fn new(shift_s: i64) -> Clock {
        let clock = Clock(tempfile::tempdir().unwrap());
        let [(_, library), (_, shift)] = clock.variables();
        build_library(LIBRARY, &library);
        fs::write(shift, shift_s.to_ne_bytes()).unwrap();
        clock
    }

    fn variables(&self) -> [(&'static str, PathBuf); 2] {
        [("LD_PRELOAD", self.0.path().join("clock.so")), ("CLOCK_SHIFT", self.0.path().join("shift"))]
    }

    /// Running processes follow at once.
    pub fn set(&self, shift_s: i64) {
        let [_, (_, shift)] = self.variables();
        File::options().write(true).open(shift).unwrap().write_all_at(&shift_s.to_ne_bytes(), 0).unwrap();
    }

    pub fn on(&self, mut command: Command) -> Command {
        command.envs(self.variables());
        command
    }

    /// Restarts these nodes with it.
    pub fn give_to(&self, cluster: &mut Cluster, nodes: &[NodeId]) {
        for &node in nodes {
            cluster.kill(node);
            self.variables().iter().for_each(|(name, value)| cluster.set_variable(node, name, value));
        }
        cluster.restart_all(nodes);
    }
}

/// In RFC 3339, so far ahead of this machine's clock.
pub fn time_in(shift_s: i64) -> String {
    (jiff::Timestamp::now() + jiff::SignedDuration::from_secs(shift_s)).to_string()
}
