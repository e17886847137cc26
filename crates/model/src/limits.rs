//! Limits on data and queues. `docs/limits.md` lists them beside the script engine's budgets.

pub const ID_BYTES: usize = 128;
pub const NAME_BYTES: usize = 64;
pub const KEY_BYTES: usize = 256;
pub const SOURCE_BYTES: usize = 64 << 10;
/// The versions that a script keeps for rollbacks, and their compiled size. Each node that runs it has a replica of all.
pub const SCRIPT_VERSIONS: usize = 8;
pub const SCRIPT_VERSIONS_BYTES: usize = 512 << 10;
/// One object's encoded state, and any one value: arguments, a result or an emit's data.
pub const VALUE_BYTES: usize = 64 << 10;
pub const VALUE_DEPTH: usize = 32;
/// Counts stay below this, so that a script's numbers hold them exactly.
pub const COUNT_END: u64 = 1 << 53;
/// With the longest names and counts, these and a whole state fit one request.
pub const ITEM_KINDS: usize = 6_000;
/// Gifts stop at fewer kinds than purchases do, so that no one can fill another's inventory.
pub const ITEM_KINDS_BY_GIFT: usize = 5_120;
/// An inventory with its properties. It and a whole state fit one request.
pub const INVENTORY_BYTES: usize = 768 << 10;
pub const INVENTORY_BYTES_BY_GIFT: usize = 512 << 10;
/// An object that holds this many kinds of another creator's goods takes no new kind of them as a gift.
pub const CREATORS_KINDS_BY_GIFT: usize = 100;
/// The kinds of goods that a purchase may bring beyond those that its offer wants, as a box of surprises does.
pub const SURPRISES_PER_TRADE: usize = 16;
pub const PROPERTIES_BYTES: usize = 1 << 10;
/// Of a thing's `saved`, beside its item's other properties.
pub const SAVED_BYTES: usize = 1 << 10;
pub const ITEM_KINDS_PER_THING: usize = 100;
/// A thing takes no new kind of a stranger's goods as a gift once it holds this many kinds.
pub const ITEM_KINDS_PER_THING_BY_GIFT: usize = 50;
pub const WORN_THINGS: u32 = 32;
/// On one side of an offer, or of a script's trade.
pub const ITEM_KINDS_PER_TRADE: usize = 512;
pub const LEGS_PER_TRADE: usize = 8;
/// How many offers may stand at one object, and for how long.
pub const OFFERS_PER_OBJECT: usize = 1_000;
pub const OFFER_LASTS_MS: u32 = 10 * 60 * 1_000;
pub const TIMERS_PER_OBJECT: usize = 10_000;
/// A backup carries all of an object's timers in one answer.
pub const TIMER_ARGS_BYTES_PER_OBJECT: usize = 4 << 20;
pub const TIMER_PERIOD_MS_MIN: u64 = 10;
pub const WATCHES_PER_OBJECT: usize = 64;
/// What listeners hear of one object's emits of one name. Any more are a gap.
pub const HEARD_PER_SECOND: u32 = 100;
pub const HEARD_BYTES: usize = 1 << 10;
/// How long a send waits for its reply.
pub const REPLY_MS: u64 = 60_000;
/// One creator's emits for one avatar.
pub const ADDRESSED_PER_SECOND: u32 = 10;
pub const FEED_PAGE_BYTES: usize = 512 << 10;
pub const SENSORS_PER_OBJECT: usize = 64;
pub const FRAME_POSITIONS: usize = 5_000;
pub const FRAME_EVENTS: usize = 1_000;
/// No coordinate or radius is larger, so the square of a distance is always finite.
pub const COORDINATE_MAX: f32 = 1e12;
pub const LOCKS_PER_HANDLER: usize = 64;
pub const LOCK_WAIT_MS: u64 = 30_000;
pub const READ_ALL_IDS: usize = 1_000;
pub const CALL_DEPTH: u8 = 16;
pub const SPAWNS_PER_TURN: usize = 100;
/// Sends, emits, timer changes and the like in one turn.
pub const ACTIONS_PER_TURN: usize = 1_000;
pub const ACTION_BYTES_PER_TURN: usize = 1 << 20;
/// The calls that one handler waits for, as they are logged with each of its turns.
pub const WAITS_BYTES: usize = 2 << 20;
pub const LOG_LINES_PER_TURN: usize = 100;
pub const LOG_LINE_BYTES: usize = 2_000;
/// One creator's objects, timers, watches and scripts in one shard.
pub const CREATOR_BYTES: usize = 64 << 20;
/// And the keys and values of their stores.
pub const CREATOR_STORE_BYTES: usize = 256 << 20;
/// And its objects' sends, timers and watches that wait for another try, or have failed.
pub const CREATOR_UNDELIVERED_BYTES: usize = 64 << 20;
/// Once the failed ones take this much, it can start no more.
pub const FAILED_BYTES: usize = 32 << 20;
pub const OPERATORS_FAILED_BYTES: usize = 256 << 20;
/// The same for each other creator's sends to its objects.
pub const STRANGERS_FAILED_BYTES: usize = 2 << 20;
/// Records of one creator's handlers that ended half-way, in one shard. Further ones are counted by object and handler.
pub const HALF_DONE_BYTES: usize = 4 << 20;
/// How many of an object's failures one answer shows. One request retries or clears ten times as many.
pub const FAILED_PAGE: usize = 1_000;
pub const FAILED_PAGE_BYTES: usize = 1 << 20;
pub const STORES_PER_OBJECT: usize = 64;
/// Of stores, in a client's write.
pub const KEYS_PER_WRITE: usize = 1_000;
/// How many entries a page of a store has unless asked, and the most that they may take.
pub const STORE_PAGE: usize = 100;
pub const STORE_PAGE_BYTES: usize = 1 << 20;
pub const SCRIPT_NAMES_PER_CREATOR: usize = 1_000;
pub const WATCHED_PER_CREATOR: usize = 10_000;
pub const FOLLOWS_PER_CONNECTION: usize = 100_000;
pub const FOLLOWS_PER_CREATOR_CONNECTION: usize = 1_000;
/// Regions' streams in one shard: in all, of one region, and of one creator. Each avatar in a stream counts as one.
pub const STREAMS: usize = 200_000;
pub const STREAMS_PER_REGION: usize = 256;
pub const STREAMS_PER_CREATOR: usize = 8;
pub const AVATARS_PER_STREAM: usize = 10_000;
pub const BANNED_CREATORS: usize = 50_000;
/// The patterns of one token's regions, with a comma for each.
pub const TOKEN_REGIONS_BYTES: usize = 1 << 10;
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
/// How long a send, timer or watch is tried again.
pub const RETRY_SPAN_MS: u64 = 24 * 60 * 60 * 1_000;
pub const CALLER_KEY_LIFE_MS: u64 = 24 * 60 * 60 * 1_000;

/// How much a node's queues, windows and buffers hold. Filling one may delay or refuse work, and never changes an answer.
///
/// Servers use the default. The simulator draws small ones, so that a few hundred requests fill them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacities {
    /// A shard's memory, past which creators' objects do not grow. A server works it out from its own.
    pub shard_bytes: usize,
    /// One creator's quotas in a shard, for its objects and for their stores.
    pub creator_bytes: usize,
    pub creator_store_bytes: usize,
    /// A creator's feed drops its oldest entries past this.
    pub feed_bytes: usize,
    /// The arguments, notes, locks and code that one creator's sleeping handlers keep in a shard.
    pub resting_bytes: usize,
    /// Past this much that is not yet saved, an owner takes no more work.
    pub unsaved_bytes: usize,
    /// A log entry is closed once it is this large.
    pub entry_bytes: usize,
    /// So is a frame, so that a lost one costs little and none outgrows a transport.
    pub frame_bytes: usize,
    /// A small request can have a large answer, so an owner sends about this much of them, and of first views, in a step.
    pub step_bytes: usize,
    /// A fetch leaves out a state or items that no one reads, from this size on. Less is cheaper to send than to fetch later.
    pub unread_part_bytes: usize,
    /// Timers, waits and trades of each kind that come due in one step. More wait for the next.
    pub due_per_step: usize,
    /// One creator's waiting work in a shard, and the answers and messages that wait for the shard's log.
    pub queue_length: usize,
    /// What a queue takes, however long that makes it wait, while its shard catches up after a takeover.
    pub backlog_length: usize,
    /// One creator's requests that wait for another creator's objects in a shard.
    pub guest_line: usize,
    /// Requests that wait for one object to start, and the size of those for one creator's starts that wait for the
    /// same. There may be twice that size in all.
    pub parked_per_object: usize,
    pub parked_bytes: usize,
    /// Undelivered sends, writes and calls of one creator from one shard to another, and their size. To all shards
    /// together they may have twice that size.
    pub queued_messages: usize,
    pub queued_message_bytes: usize,
    /// How many of them may be on their way at once, at 2 KiB each.
    pub letter_window: usize,
    /// One object's deliveries that wait for another try. Sends that queue behind those stop at half of it.
    pub undelivered_bytes: usize,
    /// Checking a trade reads all of its object's holds, so more than this from one shard wait their turn. There may be
    /// twice as many in all. Gifts wait from three quarters as many, so that they cannot keep purchases out.
    pub holds_per_object: usize,
    /// How many parts and callees of a reach are kept. Only tests lower it, to see what becomes of a handler whose walk was wrong.
    pub reach_parts: usize,
    /// Suspended handlers of one creator in one shard that wait for the same. There may be twice as many in all.
    pub suspended_handlers: usize,
    /// Requests in a shard that wait for undecided trades with one other, and half of those with all.
    pub settling_requests: usize,
    /// How long a client's requests stand behind its burn or delete that waits for a verdict.
    pub line_patience: crate::Micros,
    /// Remembered idempotency keys of one token holder, for one creator's objects in one shard.
    pub keys_per_holder: usize,
    pub made_keys_per_holder: usize,
    /// The outcomes that either kind of those keys keep, before large results are refused.
    pub key_outcome_bytes: usize,
    /// Requests of one session to one shard whose answers it has not reported as heard, and the memory that they pin.
    pub unheard_requests: usize,
    pub unheard_bytes: usize,
    /// The scripts that a node keeps in memory, of those that it has on disk.
    pub loaded_code_bytes: usize,
    /// How long a ledger keeps the whole of a script that no suspended handler has needed.
    pub idle_code_life: crate::Micros,
}

/// From this size a request or a view waits for room in memory, or on its way. Smaller ones are bounded by their number.
pub const LARGE_BYTES: usize = 2 << 10;

impl Capacities {
    /// For a node that has this much memory for each shard.
    pub fn for_shards_of(shard_bytes: usize) -> Capacities {
        let usual = Capacities::default();
        // An owner has a copy of what is unsaved for its disk, and one for each follower.
        let unsaved_bytes = usual.unsaved_bytes.min(shard_bytes / 32);
        // The letters to a failed shard must not fill the part of the budget that is for all letters.
        let queued_message_bytes = usual.queued_message_bytes.min(shard_bytes / 12);
        Capacities {
            shard_bytes,
            unsaved_bytes,
            queued_message_bytes,
            // The budget does not bound these for operators and game servers. A key takes 128 bytes, and a request about 512.
            unheard_bytes: usual.unheard_bytes.min(shard_bytes),
            keys_per_holder: usual.keys_per_holder.min(shard_bytes / 128),
            made_keys_per_holder: usual.made_keys_per_holder.min(shard_bytes / 64),
            key_outcome_bytes: usual.key_outcome_bytes.min(shard_bytes),
            queue_length: usual.queue_length.min(shard_bytes / 512),
            loaded_code_bytes: usual.loaded_code_bytes.min(shard_bytes / 2),
            ..usual
        }
    }

    /// What a node's peers may have yet to read of its large letters and views.
    #[inline]
    pub fn transit_bytes(&self) -> usize {
        (self.shard_bytes / 4).min(64 << 20)
    }

    /// What it sends in one step of large updates, and what a shard does of its followers' views, and of their emits.
    /// It is never nothing, since all of an owner's outputs wait behind it.
    #[inline]
    pub fn burst_bytes(&self) -> usize {
        (self.transit_bytes() / 4).max(LARGE_BYTES)
    }
}

impl Default for Capacities {
    fn default() -> Capacities {
        Capacities {
            shard_bytes: 2 << 30,
            creator_bytes: CREATOR_BYTES,
            creator_store_bytes: CREATOR_STORE_BYTES,
            feed_bytes: 64 << 20,
            resting_bytes: 128 << 20,
            unsaved_bytes: 16 << 20,
            entry_bytes: 512 << 10,
            frame_bytes: 128 << 10,
            step_bytes: 1 << 20,
            unread_part_bytes: 8 << 10,
            due_per_step: 5_000,
            queue_length: 200_000,
            backlog_length: 25_000,
            guest_line: 8_192,
            parked_per_object: 10_000,
            parked_bytes: 32 << 20,
            queued_messages: 20_000,
            queued_message_bytes: 32 << 20,
            letter_window: 4_096,
            undelivered_bytes: 32 << 20,
            holds_per_object: 8_192,
            reach_parts: usize::MAX,
            suspended_handlers: 100_000,
            settling_requests: 100_000,
            line_patience: 25 * crate::MS,
            keys_per_holder: 1_000_000,
            made_keys_per_holder: 2_000_000,
            key_outcome_bytes: 128 << 20,
            unheard_requests: 200_000,
            unheard_bytes: 64 << 20,
            loaded_code_bytes: 128 << 20,
            idle_code_life: 1_800 * crate::SECOND,
        }
    }
}
