//! Non-blocking sockets that carry frames, for a switch and for a node's port to it.

mod pool;
mod stream;

pub use pool::{Pool, StreamId};
pub use stream::Stream;

use lanternfall_model::Micros;
use mio::{Events, Poll};
use std::{io, net::SocketAddr, time::Duration};

/// The largest batch or packet that a node or a switch of the same cluster may send.
pub const TRUSTED_FRAME_BYTES: usize = 256 << 20;
/// The most that one read takes.
pub const READ_BYTES: usize = 256 << 10;
/// Room for a whole fleet calling at once.
pub const LISTEN_BACKLOG: i32 = 4_096;

pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// The timeout is rounded up to whole milliseconds. A signal may end the wait early.
pub fn wait_for_events(poll: &mut Poll, events: &mut Events, timeout: Option<Micros>) -> io::Result<()> {
    match poll.poll(events, timeout.map(Duration::from_micros)) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        outcome => outcome,
    }
}
