//! One node's side of all its shards' Raft groups, with their leases and their shared log on disk. No I/O.
//!
//! The driver feeds in messages, disk completions and the time, calls [`Log::step`], and then drains events,
//! messages and disk jobs. Each `now` must be read after the input that it comes with has arrived.
//!
//! Only an owner has its shard's state in memory. The other members store bytes: the log, and the snapshots that the
//! owner sends them (`group::compaction`). One that is about to take over loads the state from those (`group::loading`).
//!
//! While all is as usual, a node sends each peer one *round* for all their groups, and gets one answer (`rounds`). A group with nothing
//! to do then costs nothing (`group::quiescence`).
//!
//! raft-rs decides what is committed and who may lead. It is never ticked: all timers are ours, and run on the clock.
//! Eight guards around it make it safe when a process is paused or one member's disk goes back in time:
//!
//! 1. Nothing said by or to an earlier boot of a node is believed (`links`).
//! 2. A member votes once in a term, even for the same candidate (`group::election`).
//! 3. The lease rests on stamps that followers echo, and on their promise not to vote (`group::owner`).
//! 4. An owner that hands over gives up its lease first, for the rest of the term (`group::handover`).
//! 5. An owner delivers an entry only once it is on its own disk, and steps down if that disk fails.
//! 6. A member that has restarted follows only an owner whose term others have confirmed since (`group::rejoining`).
//! 7. Members that cannot vouch for their membership first hear the nodes that the map names (`group::consulting`).
//! 8. A process whose place another has taken has no proof (`group::roll`, `group::sites`).
//!
//! A member is a copy on one particular disk (`membership`), so a node that has lost its disk is a stranger to its
//! groups until their owners have replaced the old member with a new one. Two such disks in one group cost time
//! (`group::rescue`), and so do two old ones (`group::tally`). Silence never shows that a disk is lost, so where that would
//! decide what is safe, the group waits for the member or for an operator's word (`node::barring`).

mod api;
mod bars;
mod context;
mod disk;
mod group;
mod links;
mod listing;
mod membership;
mod message;
mod node;
mod patience;
mod returns;
mod rounds;
mod timing;
mod transfer;
mod vitals;
mod world;

pub use api::*;
pub use disk::{DiskDone, DiskJob};
pub use group::{Allegiance, Attendance, Electorate};
pub use membership::DiskId;
pub use message::Message;
pub use node::Log;
pub use world::{DRAWN_WORLD_IDS, LateId, World, WorldId};
