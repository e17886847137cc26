//! The commands that search a backup: `export` prints it, `revert` sets objects back to it, and `erase` removes a player.
//! `evict`, which clears a creator out of a region, needs no backup.
//!
//! They put no scan on a node. `saved` reads the backup, and `live` the objects as they are now.

mod emptying;
pub mod erase;
pub mod erased;
pub mod evict;
pub mod export;
pub mod live;
pub mod revert;
mod saved;
