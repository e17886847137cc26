//! The program's allocator.

mod counted;
mod recent_first;

pub use counted::heap_bytes;
pub use recent_first::keep_freed_blocks;

use recent_first::RecentFirst;
use std::ffi::{c_int, c_long};

#[global_allocator]
static ALLOCATOR: RecentFirst = RecentFirst;

/// `mi_option_purge_delay` in `mimalloc.h`, which the crate does not name.
const PURGE_DELAY: c_int = 15;
/// A few beats, so that what one turn frees is still there for the next.
const PURGE_DELAY_MS: c_long = 10;

#[allow(unsafe_code)]
unsafe extern "C" {
    safe fn mi_option_set_default(option: c_int, value: c_long);
    #[cfg(test)]
    safe fn mi_option_get(option: c_int) -> c_long;
}

/// By default, freed memory stays with the process for a second. A node would then hold several snapshots' worth at once.
/// Call it before any thread starts.
pub fn return_freed_memory_soon() {
    mi_option_set_default(PURGE_DELAY, PURGE_DELAY_MS);
}

/// For the environment of a node or a switch, unless the operator has set that variable.
///
/// Before 2.40, glibc copies all but small blocks with `rep movsb`. On AMD's processors that is twenty times slower when the copy
/// lies a few bytes past its source within a page, as a frame does behind a short header. See journal/cost-of-a-beat.md.
pub fn setting_for_copies() -> Option<(&'static str, &'static str)> {
    const VARIABLE: &str = "GLIBC_TUNABLES";
    let is_amd = std::fs::read_to_string("/proc/cpuinfo").is_ok_and(|cpus| cpus.contains("AuthenticAMD"));
    (is_amd && std::env::var_os(VARIABLE).is_none())
        .then_some((VARIABLE, "glibc.cpu.x86_rep_movsb_threshold=0x4000000"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_is_still_the_one_whose_default_is_a_second() {
        assert_eq!(mi_option_get(PURGE_DELAY), 1_000);
        return_freed_memory_soon();
        assert_eq!(mi_option_get(PURGE_DELAY), PURGE_DELAY_MS);
    }
}
