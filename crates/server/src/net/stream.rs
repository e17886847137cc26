//! One non-blocking connection, with or without TLS. Frames gather in it, and leave in one write for each turn.

use lanternfall_client::transport::{put_frame, take_frame};
use lanternfall_model::Error;
use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use socket2::Socket;
use std::io::{self, ErrorKind, Read, Write};
use std::{os::fd::AsRawFd, sync::Arc};

/// An emptied buffer keeps no more than this, so that one burst does not cost memory for good.
pub const SPARE_BYTES: usize = 256 << 10;

pub struct Stream {
    socket: Socket,
    registry: Arc<Registry>,
    token: Token,
    tls: Option<Box<rustls::Connection>>,
    input: Vec<u8>,
    /// Frames that TLS has yet to seal.
    unsealed: Vec<u8>,
    output: Vec<u8>,
    written: usize,
    has_written: bool,
    is_hung_up: bool,
    /// Only while the kernel is full, since a Unix socket reports room each time that the other side reads.
    awaits_room: bool,
    /// Why the connection is over. Frames that arrived before that can still be taken.
    pub failure: Option<String>,
}

impl Stream {
    pub fn new(
        socket: Socket,
        tls: Option<rustls::Connection>,
        registry: &Arc<Registry>,
        token: Token,
    ) -> io::Result<Stream> {
        socket.set_nonblocking(true)?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        let mut tls = tls.map(Box::new);
        // Callers bound the backlog in whole frames.
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(None));
        let (input, unsealed, output) = Default::default();
        Ok(Stream {
            socket,
            registry: registry.clone(),
            token,
            tls,
            input,
            unsealed,
            output,
            written: 0,
            has_written: false,
            is_hung_up: false,
            awaits_room: false,
            failure: None,
        })
    }

    pub fn token(&self) -> Token {
        self.token
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// For the log.
    pub fn remote(&self) -> String {
        let address = self.socket.peer_addr().ok().and_then(|address| address.as_socket());
        address.map_or_else(|| "unknown".into(), |address| address.to_string())
    }

    pub fn is_within_host(&self) -> bool {
        let ip = |address: io::Result<socket2::SockAddr>| Some(address.ok()?.as_socket()?.ip());
        ip(self.socket.peer_addr()).is_some_and(|peer| peer.is_loopback() || Some(peer) == ip(self.socket.local_addr()))
    }

    pub fn is_connected(&self) -> bool {
        self.has_written
    }

    pub fn is_shaking_hands(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// Whether this is TLS and the other side showed no certificate. Any that it did show has been verified.
    pub fn lacks_certificate(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.peer_certificates().is_none())
    }

    pub fn fail(&mut self, reason: impl ToString) {
        self.failure.get_or_insert_with(|| reason.to_string());
    }

    /// Says whether there is anything to read, if only the end.
    pub fn note(&mut self, event: &Event) -> bool {
        self.is_hung_up |= event.is_read_closed() || event.is_error();
        event.is_readable() || self.is_hung_up
    }

    /// Reads once. Returns the bytes read, and whether more may be waiting.
    pub fn read(&mut self, scratch: &mut [u8]) -> (usize, bool) {
        match self.socket.read(scratch) {
            Ok(0) => self.fail("closed by the other side"),
            Ok(count) => match self.absorb(&scratch[..count]) {
                // A short read has emptied the socket, which saves the read that would say so.
                Ok(()) => return (count, count == scratch.len() || self.is_hung_up),
                Err(error) => self.fail(error),
            },
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => self.fail(error),
        }
        (0, false)
    }

    fn absorb(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.input.write_all(bytes) };
        while !bytes.is_empty() {
            if tls.read_tls(&mut bytes)? == 0 {
                return Err(io::Error::other("closed by the other side"));
            }
            let state = tls.process_new_packets().map_err(io::Error::other)?;
            let start = self.input.len();
            self.input.resize(start + state.plaintext_bytes_to_read(), 0);
            tls.reader().read_exact(&mut self.input[start..])?;
        }
        Ok(())
    }

    /// Hands over every whole frame. An error from `receive`, or a frame that is too large, ends the connection.
    pub fn take_frames(&mut self, bytes_max: usize, mut receive: impl FnMut(&[u8]) -> Result<(), Error>) {
        let mut rest = &self.input[..];
        let mut take_all = || -> Result<(), Error> {
            while let Some(frame) = take_frame(&mut rest, bytes_max)? {
                receive(frame)?;
            }
            Ok(())
        };
        match take_all() {
            Ok(()) => self.consume(self.input.len() - rest.len()),
            Err(error) => {
                self.input.clear();
                self.fail(error);
            }
        }
    }

    pub fn has_whole_frame(&self) -> bool {
        take_frame(&mut &self.input[..], usize::MAX).is_ok_and(|frame| frame.is_some())
    }

    /// Whether bytes have been read and not taken, as when a frame is larger than the socket.
    pub fn has_untaken_input(&self) -> bool {
        !self.input.is_empty()
    }

    pub fn take_one_frame(&mut self, bytes_max: usize) -> Result<Option<Vec<u8>>, Error> {
        let mut rest = &self.input[..];
        let frame = take_frame(&mut rest, bytes_max)?.map(<[u8]>::to_vec);
        self.consume(self.input.len() - rest.len());
        Ok(frame)
    }

    fn consume(&mut self, count: usize) {
        self.input.drain(..count);
        if self.input.is_empty() {
            self.input.shrink_to(SPARE_BYTES);
        }
    }

    /// The bytes that the kernel has not taken yet.
    pub fn backlog(&self) -> usize {
        self.unsealed.len() + self.output.len() - self.written
    }

    pub fn queue(&mut self, frame: &[u8]) {
        put_frame(if self.tls.is_some() { &mut self.unsealed } else { &mut self.output }, frame);
    }

    pub fn has_output(&self) -> bool {
        self.backlog() > 0 || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    pub fn flush(&mut self) {
        let outcome = match self.seal().and_then(|()| self.write()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.await_room(true),
            outcome => outcome.and_then(|()| self.await_room(false)),
        };
        outcome.unwrap_or_else(|error| self.fail(error));
        if self.written >= self.output.len() / 2 {
            self.output.drain(..self.written);
            self.written = 0;
        }
        if self.output.is_empty() {
            self.output.shrink_to(SPARE_BYTES);
        }
    }

    fn await_room(&mut self, awaits_room: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.awaits_room, awaits_room) == awaits_room {
            return Ok(());
        }
        let interest = if awaits_room { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        self.registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), self.token, interest)
    }

    fn seal(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return Ok(()) };
        tls.writer().write_all(&self.unsealed)?;
        self.unsealed.clear();
        self.unsealed.shrink_to(SPARE_BYTES);
        while tls.wants_write() {
            tls.write_tls(&mut self.output)?;
        }
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        while self.written < self.output.len() {
            self.written += self.socket.write(&self.output[self.written..])?;
            self.has_written = true;
        }
        Ok(())
    }
}
