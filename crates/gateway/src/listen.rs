//! Accepts HTTP connections, with or without TLS, and keeps each one's buffer small.

use crate::places::{Place, Places};
use crate::routes::Api;
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use lanternfall_client::transport::Stream;
use std::io::{IoSlice, Write};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, Take};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

const CONNECTIONS: usize = 16_000;
/// Hyper enlarges a connection's buffer for good when one read fills it, and it starts at 8 KiB.
const READ_BYTES: u64 = 8_000;
/// The longest URL that hyper takes, and some headers.
const HEAD_BYTES: usize = 80 << 10;
/// A longer head enlarges the buffer too, and needs no token, so only some connections may have sent one.
const SHORT_HEAD_BYTES: usize = 16 << 10;
const LONG_HEADED_CONNECTIONS: usize = 512;
/// A small answer's head and body are joined. A write of several parts takes the kernel's longer way, as if to a file.
const JOINED_BYTES: usize = 1 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a caller may leave bytes untaken. Streams send some each second, so this finds a watcher that has vanished.
const SILENCE_MAX: Duration = Duration::from_secs(20);
const LINGER: Duration = Duration::from_secs(5);
/// After an error such as having no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

pub async fn accept_for_ever(
    listener: std::net::TcpListener,
    tls: Option<Arc<rustls::ServerConfig>>,
    connections: usize,
    api: Api,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let (listener, api) = (TcpListener::from_std(listener)?, Arc::new(api));
    let mut places = Places::new(connections.min(CONNECTIONS));
    let long_places = Arc::new(Semaphore::new(LONG_HEADED_CONNECTIONS));
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let place = places.take().await;
        let (tls, api, long_places) = (tls.clone().map(TlsAcceptor::from), api.clone(), long_places.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = converse(socket, tls, api, &place, long_places) => {}
                () = place.evicted() => {}
            }
        });
    }
}

async fn converse(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    api: Arc<Api>,
    place: &Place,
    long_places: Arc<Semaphore>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    rustix::net::sockopt::set_tcp_user_timeout(&socket, SILENCE_MAX.as_millis() as u32)?;
    let stream: Box<dyn Stream> = match tls {
        Some(tls) => Box::new(timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??),
        None => Box::new(socket),
    };
    let (is_serving, api) = (&AtomicBool::new(false), &*api);
    let mut metered = Metered { stream: stream.take(0), is_serving, head_bytes: 0, long_places, long_place: None };
    let service = service_fn(|request| {
        place.review(|| api.holder_of(&request));
        is_serving.store(true, Relaxed);
        api.answer(request).inspect(|_| is_serving.store(false, Relaxed)).map(Ok::<_, Infallible>)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEAD_BYTES)
        .serve_connection(TokioIo::new(&mut metered), service)
        .await
        .map_err(io::Error::other)?;
    // Closing on a body that was refused unread would reset the connection, and the caller would miss the reason.
    timeout(LINGER, tokio::io::copy(metered.stream.get_mut(), &mut tokio::io::sink())).await??;
    Ok(())
}

struct Metered<'a> {
    stream: Take<Box<dyn Stream>>,
    /// Whether a request is between its head and its answer. What is read at other times is the next head.
    is_serving: &'a AtomicBool,
    head_bytes: usize,
    long_places: Arc<Semaphore>,
    long_place: Option<OwnedSemaphorePermit>,
}

impl AsyncRead for Metered<'_> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.stream.set_limit(READ_BYTES);
        ready!(Pin::new(&mut self.stream).poll_read(cx, into))?;
        if !self.is_serving.load(Relaxed) {
            self.head_bytes += (READ_BYTES - self.stream.limit()) as usize;
        }
        if self.head_bytes > SHORT_HEAD_BYTES && self.long_place.is_none() {
            self.long_place = Some(self.long_places.clone().try_acquire_owned().map_err(io::Error::other)?);
        }
        Poll::Ready(Ok(()))
    }
}

impl Metered<'_> {
    /// To write is to answer, so the head that was being counted is done with.
    fn writer(self: Pin<&mut Self>) -> Pin<&mut Box<dyn Stream>> {
        let metered = self.get_mut();
        metered.head_bytes = 0;
        Pin::new(metered.stream.get_mut())
    }
}

impl AsyncWrite for Metered<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.writer().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if parts.iter().map(|part| part.len()).sum::<usize>() > JOINED_BYTES {
            return self.writer().poll_write_vectored(cx, parts);
        }
        let mut joined = [0; JOINED_BYTES];
        let len = (&mut joined[..]).write_vectored(parts)?;
        self.writer().poll_write(cx, &joined[..len])
    }

    /// Otherwise hyper would copy a view that watchers share into each one's buffer.
    fn is_write_vectored(&self) -> bool {
        self.stream.get_ref().is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(self.stream.get_mut()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(cx)
    }
}
