//! The sending side of a connection. Its owner writes to the socket, or leaves that to one of the `couriers`.

use mio::{Interest, Registry, Token, unix::SourceFd};
use smallvec::SmallVec;
use socket2::Socket;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{mem, net::Shutdown, os::fd::AsRawFd};

/// An emptied buffer keeps no more than this, so that one burst does not cost memory for good.
pub const SPARE_BYTES: usize = 256 << 10;
const GATHERED_BYTES: usize = 1 << 10;
/// This much may wait for a late courier before it counts as a backlog. The courier then sends it in one call.
const COURIER_BYTES: usize = 128 << 10;

pub struct Outlet {
    pub socket: Socket,
    pub token: Token,
    registry: Arc<Registry>,
    output: Mutex<Output>,
}

/// Who writes to the socket next.
#[derive(Clone, Copy, Default, PartialEq)]
enum Sender {
    #[default]
    Owner,
    /// The kernel was full, and the poller will report room. Otherwise it does not, since a Unix socket reports room
    /// each time that the other side reads.
    OwnerOnceThereIsRoom,
    Courier,
}

/// What the kernel has yet to take.
#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    written: usize,
    has_written: bool,
    sender: Sender,
}

/// The kernel takes longer over a list of slices than a small frame takes to copy.
fn send_together(socket: &Socket, parts: &[IoSlice]) -> io::Result<usize> {
    if parts.iter().map(|part| part.len()).sum::<usize>() > GATHERED_BYTES {
        return socket.send_vectored(parts);
    }
    let mut bytes = SmallVec::<[u8; GATHERED_BYTES]>::new();
    parts.iter().for_each(|part| bytes.extend_from_slice(part));
    socket.send(&bytes)
}

/// Takes all that it is given: into the socket if nothing waits for that, and the rest into the output.
impl Write for &Outlet {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        let mut output = self.output();
        let mut sent = match output.is_idle().then(|| send_together(&self.socket, parts)) {
            Some(Ok(sent)) => sent,
            Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => 0,
        };
        output.has_written |= sent > 0;
        for part in parts {
            output.bytes.extend_from_slice(part.get(sent..).unwrap_or_default());
            sent = sent.saturating_sub(part.len());
        }
        Ok(parts.iter().map(|part| part.len()).sum())
    }

    /// Sends what the kernel has room for, unless a courier will.
    fn flush(&mut self) -> io::Result<()> {
        let output = &mut *self.output();
        if output.sender == Sender::Courier {
            return Ok(());
        }
        let outcome = match output.send_all(&self.socket) {
            Ok(()) => self.pass_to(Sender::Owner, output),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.pass_to(Sender::OwnerOnceThereIsRoom, output),
            Err(error) => Err(error),
        };
        if output.written >= output.bytes.len() / 2 {
            output.bytes.drain(..mem::take(&mut output.written));
        }
        if output.bytes.is_empty() {
            output.bytes.shrink_to(SPARE_BYTES);
        }
        outcome
    }
}

impl Output {
    fn is_idle(&self) -> bool {
        self.sender == Sender::Owner && self.bytes.is_empty()
    }

    fn send_all(&mut self, socket: &Socket) -> io::Result<()> {
        while self.written < self.bytes.len() {
            self.written += socket.send(&self.bytes[self.written..])?;
            self.has_written = true;
        }
        Ok(())
    }
}

impl Outlet {
    pub fn new(socket: Socket, registry: &Arc<Registry>, token: Token) -> io::Result<Outlet> {
        socket.set_nonblocking(true)?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Outlet { socket, token, registry: registry.clone(), output: Mutex::default() })
    }

    fn output(&self) -> MutexGuard<'_, Output> {
        self.output.lock().expect("no holder of the lock panics")
    }

    pub fn has_written(&self) -> bool {
        self.output().has_written
    }

    /// The bytes that wait for room.
    pub fn backlog(&self) -> usize {
        let output = self.output();
        let waiting = output.bytes.len() - output.written;
        if output.sender == Sender::Courier { waiting.saturating_sub(COURIER_BYTES) } else { waiting }
    }

    /// Keeps what is written from now on for `carry`, unless something waits already. Says whether `carry` must be called.
    pub fn reserve_for_courier(&self) -> bool {
        let mut output = self.output();
        let is_idle = output.is_idle();
        if is_idle {
            output.sender = Sender::Courier;
        }
        is_idle
    }

    /// Sends what has been kept, on any thread. If the socket is full or broken, the poller tells the owner to go on.
    pub fn carry(&self) {
        // The owner must not wait for the kernel, so the lock is not held meanwhile, and the owner may add more.
        while let Some(mut taken) = self.take_kept() {
            let outcome = taken.send_all(&self.socket);
            self.put_back(taken);
            if outcome.is_err() {
                if self.pass_to(Sender::OwnerOnceThereIsRoom, &mut self.output()).is_err() {
                    _ = self.socket.shutdown(Shutdown::Both);
                }
                return;
            }
        }
    }

    /// With nothing left, the courier's part ends.
    fn take_kept(&self) -> Option<Output> {
        let mut output = self.output();
        if output.bytes.is_empty() {
            output.sender = Sender::Owner;
            return None;
        }
        Some(Output { bytes: mem::take(&mut output.bytes), ..Output::default() })
    }

    /// What the kernel has not taken goes before what the owner has added since.
    fn put_back(&self, mut taken: Output) {
        taken.bytes.drain(..taken.written);
        taken.bytes.shrink_to(SPARE_BYTES);
        let mut output = self.output();
        taken.bytes.append(&mut output.bytes);
        output.bytes = taken.bytes;
        output.has_written |= taken.has_written;
    }

    fn pass_to(&self, sender: Sender, output: &mut Output) -> io::Result<()> {
        if mem::replace(&mut output.sender, sender) == sender {
            return Ok(());
        }
        let interest = match sender {
            Sender::OwnerOnceThereIsRoom => Interest::READABLE | Interest::WRITABLE,
            Sender::Owner | Sender::Courier => Interest::READABLE,
        };
        self.registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), self.token, interest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{io::Read, os::unix::net::UnixStream};

    #[test]
    fn what_the_owner_adds_during_a_couriers_send_follows_the_rest_of_that() {
        let (poll, (near, mut far)) = (mio::Poll::new().unwrap(), UnixStream::pair().unwrap());
        let outlet = Outlet::new(near.into(), &Arc::new(poll.registry().try_clone().unwrap()), Token(0)).unwrap();
        assert!(outlet.reserve_for_courier());
        (&outlet).write_all(b"first").unwrap();

        let mut taken = outlet.take_kept().unwrap();
        taken.written = outlet.socket.send(&taken.bytes[..2]).unwrap();
        assert!(!outlet.reserve_for_courier());
        (&outlet).write_all(b" second").and_then(|()| (&outlet).flush()).unwrap();
        outlet.put_back(taken);
        outlet.carry();
        (&outlet).write_all(b" third").unwrap();

        drop(outlet);
        let mut read = String::new();
        far.read_to_string(&mut read).unwrap();
        assert_eq!(read, "first second third");
    }
}
