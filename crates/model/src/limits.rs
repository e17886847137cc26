//! Limits on data and queues. `docs/limits.md` lists them beside the script engine's budgets.

pub const ID_BYTES: usize = 128;
pub const NAME_BYTES: usize = 64;
pub const KEY_BYTES: usize = 256;
pub const SOURCE_BYTES: usize = 64 << 10;
/// One object's encoded state, and any one value: arguments, a result or an emit's data.
pub const VALUE_BYTES: usize = 64 << 10;
pub const VALUE_DEPTH: usize = 32;
/// Counts stay below this, so that a script's numbers hold them exactly.
pub const COUNT_END: u64 = 1 << 53;
pub const ITEM_KINDS: usize = 512;
/// Gifts stop at fewer kinds than purchases do, so that no one can fill another's inventory.
pub const ITEM_KINDS_BY_GIFT: usize = 256;
pub const TIMERS_PER_OBJECT: usize = 64;
pub const TIMER_PERIOD_MS_MIN: u64 = 10;
pub const WATCHES_PER_OBJECT: usize = 64;
pub const LOCKS_PER_HANDLER: usize = 64;
pub const LOCK_WAIT_MS: u64 = 30_000;
pub const READ_ALL_IDS: usize = 1_000;
pub const CALL_DEPTH: u8 = 16;
pub const SPAWNS_PER_TURN: usize = 100;
/// Sends, emits, timer changes and the like in one turn.
pub const ACTIONS_PER_TURN: usize = 1_000;
pub const ACTION_BYTES_PER_TURN: usize = 1 << 20;
pub const LOG_LINES_PER_TURN: usize = 100;
pub const LOG_LINE_BYTES: usize = 2_000;
/// Undelivered sends, writes and calls of one creator from one shard to another, and their size to all shards.
pub const QUEUED_MESSAGES: usize = 20_000;
pub const QUEUED_MESSAGE_BYTES: usize = 32 << 20;
/// Suspended handlers of one creator in one shard.
pub const SUSPENDED_HANDLERS: usize = 100_000;
/// One creator's objects, timers, watches and scripts in one shard.
pub const CREATOR_BYTES: usize = 64 << 20;
pub const SCRIPT_NAMES_PER_CREATOR: usize = 1_000;
pub const WATCHED_PER_CREATOR: usize = 10_000;
/// Remembered idempotency keys of one token holder in one shard.
pub const KEYS_PER_HOLDER: usize = 1_000_000;
pub const KEY_OUTCOME_BYTES_PER_HOLDER: usize = 128 << 20;
/// Requests of one session to one shard whose answers the client has not reported as heard.
pub const UNHEARD_REQUESTS: usize = 200_000;
pub const FOLLOWS_PER_CONNECTION: usize = 100_000;
pub const FOLLOWS_PER_CREATOR_CONNECTION: usize = 1_000;
pub const LIST_PAGE: usize = 1_000;
pub const CLIENT_FRAME_BYTES: usize = 1 << 20;
/// Messages, requests and ids together.
pub const CLIENT_FRAME_PARTS: usize = 40_000;

pub const DEFAULT_MAX_AGE_MS: u32 = 250;
pub const DEFAULT_TIMEOUT_MS: u32 = 2_000;
pub const TIMEOUT_MS: u32 = 60_000;
/// How long, on the shard's clock, a session's request can be resent.
pub const RESEND_WINDOW_MS: u64 = 10 * 60 * 1_000;
pub const MADE_KEY_LIFE_MS: u64 = 3 * 60 * 1_000;
pub const CALLER_KEY_LIFE_MS: u64 = 24 * 60 * 60 * 1_000;
