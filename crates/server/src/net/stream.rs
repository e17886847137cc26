//! One non-blocking connection, with or without TLS. A frame goes straight to the socket, and is copied only if that is full.

use super::outlet::{Outlet, SPARE_BYTES};
use lanternfall_client::transport::{header_for, take_frame};
use lanternfall_model::{Error, prefetch, prefetch_spare};
use mio::{Registry, Token, event::Event};
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};
use smallvec::SmallVec;
use socket2::Socket;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;

/// A packet with one request.
const SMALL_FRAME_BYTES: usize = 192;
/// With this much room in its input, a stream reads straight into that.
const OWN_ROOM_MIN: usize = 8 << 10;

pub struct Stream {
    outlet: Arc<Outlet>,
    tls: Option<Box<rustls::Connection>>,
    input: Vec<u8>,
    is_hung_up: bool,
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
        let outlet = Arc::new(Outlet::new(socket, registry, token)?);
        let mut tls = tls.map(Box::new);
        // Callers bound the backlog in whole frames.
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(None));
        Ok(Stream { outlet, tls, input: Vec::new(), is_hung_up: false, failure: None })
    }

    pub fn token(&self) -> Token {
        self.outlet.token
    }

    pub fn outlet(&self) -> &Arc<Outlet> {
        &self.outlet
    }

    pub fn socket(&self) -> &Socket {
        &self.outlet.socket
    }

    /// For the log.
    pub fn remote(&self) -> String {
        let address = self.socket().peer_addr().ok().and_then(|address| address.as_socket());
        address.map_or_else(|| "unknown".into(), |address| address.to_string())
    }

    pub fn is_within_host(&self) -> bool {
        let ip = |address: io::Result<socket2::SockAddr>| Some(address.ok()?.as_socket()?.ip());
        ip(self.socket().peer_addr())
            .is_some_and(|peer| peer.is_loopback() || Some(peer) == ip(self.socket().local_addr()))
    }

    pub fn is_connected(&self) -> bool {
        self.outlet.has_written()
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
        // These loads end while the kernel works.
        prefetch_spare(&self.input, SMALL_FRAME_BYTES);
        self.tls.as_deref().into_iter().for_each(prefetch);
        // A stream that has been busy has room of its own, which spares a copy.
        let spare = self.input.capacity() - self.input.len();
        let (room, outcome) = if self.tls.is_none() && spare >= OWN_ROOM_MIN {
            let outcome = recv(&self.outlet.socket, spare_capacity(&mut self.input), RecvFlags::empty());
            (spare, outcome.map(|(count, _)| count).map_err(io::Error::from))
        } else {
            let count = self.socket().read(scratch);
            (scratch.len(), count.and_then(|count| self.absorb(&scratch[..count]).map(|()| count)))
        };
        match outcome {
            Ok(0) => self.fail("closed by the other side"),
            // A short read has emptied the socket, which saves the read that would say so.
            Ok(count) => return (count, count == room || self.is_hung_up),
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
            let end = self.input.len() + tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            let mut reader = tls.reader();
            while self.input.len() < end {
                let count = self.input.write(reader.fill_buf()?)?;
                reader.consume(count);
            }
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

    /// The bytes that wait for room in the kernel.
    pub fn backlog(&self) -> usize {
        self.outlet.backlog()
    }

    /// Call `flush` if it then `needs_flush`.
    pub fn send(&mut self, frame: &[u8]) {
        self.send_slices(&[frame]);
    }

    /// The same for a frame that is these slices, one after another.
    pub fn send_slices(&mut self, frame: &[&[u8]]) {
        let header = header_for(frame.iter().map(|slice| slice.len()).sum());
        let parts = SmallVec::<[_; 8]>::from_iter([&header[..]].iter().chain(frame).map(|slice| IoSlice::new(slice)));
        let outcome = match &mut self.tls {
            Some(tls) => tls.writer().write_vectored(&parts).and_then(|_| self.write_sealed()),
            None => (&*self.outlet).write_vectored(&parts).map(drop),
        };
        outcome.unwrap_or_else(|error| self.fail(error));
    }

    pub fn needs_flush(&self) -> bool {
        self.backlog() > 0 || self.failure.is_some()
    }

    pub fn has_output(&self) -> bool {
        self.backlog() > 0 || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    pub fn flush(&mut self) {
        self.write_sealed().and_then(|()| (&*self.outlet).flush()).unwrap_or_else(|error| self.fail(error));
    }

    fn write_sealed(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut &*self.outlet)?;
        }
        Ok(())
    }
}
