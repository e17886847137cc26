//! What one script may use. `docs/limits.md` lists these beside the limits on data.
//!
//! CPU is counted in units of about a nanosecond, so the same inputs give the same preemption points.

/// A turn gives way to other work after this much.
pub const SLICE_COST: u64 = 500_000;
/// Where a script cannot be preempted (in a builtin, metamethod or comparator), a slice may stretch to this.
pub const STRETCH_COST: u64 = 6_000_000;
pub const TURN_COST: u64 = 50_000_000;
pub const HANDLER_COST: u64 = 250_000_000;
/// All that one handler allocates, garbage included.
pub const HANDLER_BYTES: usize = 32 << 20;
/// One table's list part (65,536 elements), its named part (32,768 fields), or one call stack.
pub const BLOCK_BYTES: usize = 1 << 20;
pub const STRING_BYTES: usize = 256 << 10;
/// Different strings that one handler makes. Luau keeps a VM's strings in one table, and grows it in one step.
pub const HANDLER_STRINGS: usize = 100_000;
/// The same for the waiting handlers that share a VM.
pub const VM_HELD_STRINGS: usize = 100_000;
/// A script's top-level code, which runs each time that a node loads it.
pub const LOAD_COST: u64 = 3_000_000;
/// The same by a node's clock. It may be slower than the one that took the deploy.
pub const LOAD_TIME: u64 = 50_000_000;
pub const LOAD_BYTES: usize = 2 << 20;
pub const BYTECODE_BYTES: usize = 512 << 10;

/// One handler's waits. Reads do not count, since the same read may wait on one run and not on another.
pub const SUSPENSIONS: u32 = 1_024;
/// The inputs that a suspended handler has had, which its replay needs.
pub const NOTES_BYTES: usize = 8 << 20;
/// The states in one answer.
pub const ANSWER_BYTES: usize = 2 << 20;
/// Functions in one `world.all`.
pub const BRANCHES: usize = 1_000;
/// Those of all a handler's calls of it that have not returned.
pub const OPEN_BRANCHES: usize = 2_000;
pub const SLEEP_MS: u64 = 30 * 24 * 60 * 60 * 1_000;
pub const TIMER_MS: u64 = 10 * 365 * 24 * 60 * 60 * 1_000;

/// Values from one `unpack`.
pub const UNPACKED_VALUES: usize = 8_000;
/// Arguments of one `string.format` or `print`.
pub const FORMAT_ARGUMENTS: usize = 100;
/// The format of `string.pack` and its kin.
pub const PACK_FORMAT_BYTES: usize = 100;
/// Text length times pattern length, in one pattern match.
pub const PATTERN_WORK: usize = 2 << 20;
/// Text length times needle length in a plain search, and text length squared with `%b` or a back-reference.
pub const SEARCH_WORK: usize = 64 << 20;

/// Each waiting handler may hold this much for free. The host limits their number.
pub const FREE_HELD_BYTES: usize = 4 << 10;
/// What one creator's waiting handlers may hold on a node beyond that.
pub const CREATOR_HELD_BYTES: usize = 128 << 20;
pub const NODE_HELD_BYTES: usize = 512 << 20;
/// Loaded scripts. One that is pushed out is loaded again when it is next used.
pub const CACHE_BYTES: usize = 256 << 20;

pub const COMPILE_TIME_MS: u64 = 5_000;
pub const COMPILE_MEMORY_BYTES: u64 = 512 << 20;
