//! Runs one node's core on real sockets, disks and clocks.
//!
//! The core and its sockets share one thread (`event_loop`, `net`). Whatever can block has a thread beside it and
//! reports through the `mailbox`: the two disk lanes, the compiler, and the HTTP gateway. `node` puts them together.

mod clock;
mod compiler;
pub mod credentials;
mod disk;
mod distance;
mod event_loop;
pub mod files;
pub mod hosts;
mod mailbox;
mod membership;
mod net;
mod node;
mod pace;

pub use disk::Folder;
pub use membership::Origin;
pub use net::listen;
pub use node::{Config, run};

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{io, process, thread};

/// A node prints this on standard output, once, when its shards have owners and its copies have caught up.
pub const READY_LINE: &str = "ready";

/// Starts a thread whose panic ends the process. A node that lived on without it would hold shards that it cannot serve.
fn spawn_essential(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let guarded = move || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::exit(101));
    thread::Builder::new().name(name.into()).spawn(guarded).map(drop)
}
