//! The program's allocator.

mod recent_first;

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
