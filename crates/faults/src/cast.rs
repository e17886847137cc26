//! The objects that a run plays with. An id is `kind.number.run`, so the checkers know each object's part from the
//! record alone, and several runs can share a cluster. Ids are bare names: each object is placed by itself.

use lanternfall_model::{Name, format_name};

/// A single value, for linearizability, versions and ages.
pub const REGISTER: &str = "register";
pub const OBSERVER: &str = "observer";
pub const WATCHER: &str = "watcher";
/// A list of the requests applied. It forwards some to its inbox, which is another such list.
pub const BOOK: &str = "book";
pub const INBOX: &str = "inbox";
/// Runs handlers that suspend on its depot.
pub const ERRAND: &str = "errand";
pub const DEPOT: &str = "depot";
pub const COUNTER: &str = "counter";
pub const ALARM: &str = "alarm";
pub const STALL: &str = "stall";
pub const PURSE: &str = "purse";
/// A stall with one customer. Apples go one way only, so either side's count says how many sales it shows.
pub const BOOTH: &str = "booth";
pub const REGULAR: &str = "regular";
/// Swaps a few scarce items with its like, in both directions at once.
pub const BARTERER: &str = "barterer";
/// Mints a unique sword for each sale to its knight, and pays its affiliate a share. It burns those that come back.
pub const SMITH: &str = "smith";
pub const KNIGHT: &str = "knight";
pub const AFFILIATE: &str = "affiliate";
/// Spawns objects that soon destroy themselves.
pub const NURSERY: &str = "nursery";
/// A shop with generated handlers, or its book or buyer. `serial` judges their items and errors.
pub const MARKET: &str = "market";
/// Is flooded, to overload its shard.
pub const FURNACE: &str = "furnace";
/// Keeps one odd value.
pub const ATTIC: &str = "attic";
/// Has an `_init` or `_upgrade` that marks its plot, and fails at first.
pub const SEEDLING: &str = "seedling";
pub const PLOT: &str = "plot";

/// The one item that the operator mints and burns during a run.
pub const SUPPLIED: &str = "gold";
pub const PRICE: u64 = 3;
/// More of an item than any run uses.
pub const PLENTY: u64 = 1_000_000_000;

pub fn id(kind: &str, number: u64, run: &str) -> Name {
    format_name!("{kind}.{number}.{run}")
}

pub fn kind_of(id: &str) -> &str {
    id.split_once('.').map_or(id, |(kind, _)| kind)
}

/// Registers are deleted, and shops destroy themselves.
pub fn may_vanish(id: &str) -> bool {
    matches!(kind_of(id), REGISTER | MARKET)
}

/// `goods` judges the items of these.
pub fn deals_in_swords(id: &str) -> bool {
    matches!(kind_of(id), SMITH | KNIGHT | AFFILIATE)
}

/// The object of another kind with the same number.
pub fn partner(id: &str, kind: &str) -> Name {
    format_name!("{kind}{}", &id[kind_of(id).len()..])
}
