//! One link's connection, which the driver's task reads and writes without waiting.
//!
//! A task for each link would cost two wake-ups and a copy for each packet, and a light client has a packet for each request.
//! An empty buffer is given back, since the allocator's next block is in the processor's cache and an idle link's is not.

use crate::transport::{self, NODE_FRAME_BYTES, Stream};
use lanternfall_model::Error;
use std::task::{Context, Poll, Waker, ready};
use std::{io, mem::MaybeUninit, pin::Pin};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

/// With this much unwritten, a link takes no more packets, and the uplink's own queues and credit take over.
const UNWRITTEN_BYTES: usize = 256 << 10;
pub const READ_BYTES: usize = 64 << 10;
/// One busy link must not keep the task from the others.
const READS_AT_ONCE: usize = 16;

/// Where a link's input stands once its whole packets have been taken.
pub enum Input {
    Taken,
    WithinPacket,
    /// The connection has closed or failed, or a packet was malformed.
    Ended,
}

pub struct Socket {
    stream: Box<dyn Stream>,
    /// Is woken when `exchange` has something to do.
    waker: Waker,
    unread: Vec<u8>,
    unwritten: Vec<u8>,
    /// How much of `unwritten` the stream has taken.
    written: usize,
    has_ended: bool,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>, unread: Vec<u8>, waker: Waker) -> Socket {
        waker.wake_by_ref();
        Socket { stream, waker, unread, unwritten: Vec::new(), written: 0, has_ended: false }
    }

    /// Writes what waits, and reads what has come.
    pub fn exchange(&mut self) {
        self.flush();
        self.has_ended |= matches!(self.poll_read(), Poll::Ready(Err(_)));
    }

    fn poll_read(&mut self) -> Poll<io::Result<()>> {
        let mut bytes = [MaybeUninit::uninit(); READ_BYTES];
        for _ in 0..READS_AT_ONCE {
            let mut buffer = ReadBuf::uninit(&mut bytes);
            ready!(Pin::new(&mut self.stream).poll_read(&mut Context::from_waker(&self.waker), &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.unread.extend_from_slice(buffer.filled());
        }
        self.waker.wake_by_ref();
        Poll::Pending
    }

    pub fn take_packets(&mut self, mut receive: impl FnMut(&[u8]) -> Result<(), Error>) -> Input {
        let mut rest = &self.unread[..];
        while let Some(packet) = transport::take_frame(&mut rest, NODE_FRAME_BYTES).transpose() {
            if packet.and_then(&mut receive).is_err() {
                return Input::Ended;
            }
        }
        if rest.len() < self.unread.len() {
            self.unread = rest.to_vec();
        }
        match self.unread.is_empty() {
            _ if self.has_ended => Input::Ended,
            true => Input::Taken,
            false => Input::WithinPacket,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unwritten.len() - self.written < UNWRITTEN_BYTES
    }

    pub fn send(&mut self, packet: &[&[u8]]) {
        self.unwritten.drain(..std::mem::take(&mut self.written));
        let size = packet.iter().map(|slice| slice.len()).sum();
        self.unwritten.reserve(transport::HEADER_BYTES + size);
        self.unwritten.extend(transport::header_for(size));
        packet.iter().for_each(|slice| self.unwritten.extend_from_slice(slice));
        self.flush();
    }

    pub fn flush(&mut self) {
        if !self.unwritten.is_empty() && !self.has_ended && matches!(self.poll_write(), Poll::Ready(Err(_))) {
            self.has_ended = true;
            self.waker.wake_by_ref();
        }
    }

    /// `unwritten` is emptied only once TLS has passed everything on.
    fn poll_write(&mut self) -> Poll<io::Result<()>> {
        let context = &mut Context::from_waker(&self.waker);
        while self.written < self.unwritten.len() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unwritten[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        (self.unwritten, self.written) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }

    /// Lets the machine read to the end and close first. Closing with input unread could discard the last packets.
    pub async fn finish(mut self) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(&mut self.stream);
        let (unwritten, mut sink) = (&self.unwritten[self.written..], tokio::io::sink());
        let writing = async {
            writer.write_all(unwritten).await?;
            writer.shutdown().await
        };
        tokio::try_join!(writing, tokio::io::copy(&mut reader, &mut sink)).map(drop)
    }
}
