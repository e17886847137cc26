//! Non-blocking sockets that carry frames, for a switch and for a node's port to it.

mod couriers;
mod outlet;
mod pool;
mod stream;

pub use couriers::Couriers;
pub use outlet::SPARE_BYTES;
pub use pool::{Pool, StreamId};
pub use stream::Stream;

use crate::clock;
use lanternfall_model::{Micros, SECOND};
use mio::{Events, Poll};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::{io, net::SocketAddr, time::Duration};

/// The largest batch or packet that a node or a switch of the same cluster may send.
pub const TRUSTED_FRAME_BYTES: usize = 256 << 20;
/// The most that one read takes.
pub const READ_BYTES: usize = 256 << 10;
/// Room for a whole fleet calling at once.
pub const LISTEN_BACKLOG: i32 = 4_096;
/// The kernel's timer stops while the machine is suspended.
const SLEEP_MAX: Micros = SECOND - 1;

/// Fails if another socket listens there.
pub fn bind(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = bind(address)?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Sleeps until one of the files is ready, or until `due`. A poller's own timeout counts whole milliseconds, which would
/// add one to each hop. A signal may end the wait early.
pub fn sleep(files: &mut [PollFd], due: Micros) -> io::Result<()> {
    let wait = due.saturating_sub(clock::now()).min(SLEEP_MAX);
    let timeout = Timespec { tv_sec: 0, tv_nsec: (wait * 1_000) as _ };
    match wait {
        0 => Ok(()),
        _ => rustix::event::poll(files, Some(&timeout)).map(drop).or_else(|error| ignore_signal(error.into())),
    }
}

/// For `sleep`: it is ready when the poller has events.
pub fn file_of(poll: &Poll) -> PollFd<'_> {
    PollFd::new(poll.registry(), PollFlags::IN)
}

/// It does not wait.
pub fn take_events(poll: &mut Poll, events: &mut Events) -> io::Result<()> {
    poll.poll(events, Some(Duration::ZERO)).or_else(ignore_signal)
}

fn ignore_signal(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) }
}
