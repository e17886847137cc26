//! The way from the library's thread to `lf_poll`.
//!
//! Answers wait here as finished lines. A watch is instead handed over whole, and the polling thread draws each event
//! from the Rust client's stream. So the client's own bounds for a slow reader hold, with no second queue.

use crate::lines;
use futures_util::stream::{AbortHandle, Abortable, BoxStream, SelectAll, StreamExt};
use lanternfall_model::{Code, Error, Map};
use serde::Serialize;
use std::ffi::{CStr, CString};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Requests whose answers have not been polled, whether or not those have come.
const UNPOLLED: usize = 100_000;

/// A watch's events. Its first error is its end.
pub type Lines = BoxStream<'static, Result<CString, Error>>;

enum Letter {
    Answer(CString),
    Watch(BoxStream<'static, CString>),
    /// Only the tag is kept, since nothing bounds how many of these there are.
    Overloaded(u64),
}

#[derive(Default)]
struct Watches {
    open: Map<u64, AbortHandle>,
    /// For each tag, the cancels that the library's thread has yet to reach. A watch that it meets first is older.
    cancels: Map<u64, usize>,
}

struct Shared {
    letters: UnboundedSender<Letter>,
    unpolled: AtomicUsize,
    watches: Mutex<Watches>,
}

#[derive(Clone)]
pub struct Outbox(Arc<Shared>);

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn open() -> (Outbox, Reader) {
    let (sender, letters) = unbounded_channel();
    let outbox = Outbox(Arc::new(Shared { letters: sender, unpolled: 0.into(), watches: Mutex::default() }));
    let bell = Arc::<Bell>::default();
    let (waker, line, watches) = (bell.clone().into(), CString::default(), SelectAll::new());
    (outbox.clone(), Reader { outbox, letters, watches, is_watches_turn: false, bell, waker, line })
}

impl Outbox {
    fn post(&self, letter: Letter) {
        _ = self.0.letters.send(letter);
    }

    /// Makes room for a request's answer, or answers `overloaded`.
    pub fn admit(&self, tag: u64) -> Option<Responder> {
        if self.0.unpolled.fetch_update(Relaxed, Relaxed, |count| (count < UNPOLLED).then_some(count + 1)).is_err() {
            self.post(Letter::Overloaded(tag));
            return None;
        }
        Some(Responder { tag, outbox: Some(self.clone()) })
    }

    /// Ends the tag's watch, and any that is opened under it until the result is dropped.
    pub fn cancel(&self, tag: u64) -> Cancel {
        let mut watches = lock(&self.0.watches);
        watches.open.remove(&tag).iter().for_each(AbortHandle::abort);
        *watches.cancels.entry(tag).or_default() += 1;
        Cancel { tag, outbox: self.clone() }
    }

    /// `watch` has failed. A newer one may have its tag by now.
    fn forget(&self, tag: u64, watch: &AbortHandle) {
        watch.abort();
        let mut watches = lock(&self.0.watches);
        if watches.open.get(&tag).is_some_and(AbortHandle::is_aborted) {
            watches.open.remove(&tag);
        }
    }
}

pub struct Cancel {
    tag: u64,
    outbox: Outbox,
}

impl Drop for Cancel {
    fn drop(&mut self) {
        let cancels = &mut lock(&self.outbox.0.watches).cancels;
        if let Some(count @ 2..) = cancels.remove(&self.tag) {
            cancels.insert(self.tag, count - 1);
        }
    }
}

/// Gives a request its one answer. If a panic drops it first, the answer is that the request may have applied.
pub struct Responder {
    tag: u64,
    outbox: Option<Outbox>,
}

impl Responder {
    pub fn tag(&self) -> u64 {
        self.tag
    }

    fn post(&mut self, line: CString) {
        self.outbox.take().inspect(|outbox| outbox.post(Letter::Answer(line)));
    }

    pub fn answer(mut self, body: Result<impl Serialize, Error>) {
        match body {
            Ok(body) => self.post(lines::success(self.tag, body)),
            Err(error) => self.fail(error),
        }
    }

    pub fn fail(mut self, error: Error) {
        self.post(lines::failure(self.tag, error));
    }

    /// Ends any earlier watch under the same tag.
    pub fn watch(mut self, events: Lines) {
        let (tag, Some(outbox)) = (self.tag, self.outbox.take()) else { return };
        let (handle, registration) = AbortHandle::new_pair();
        let mut watches = lock(&outbox.0.watches);
        if watches.cancels.contains_key(&tag) {
            handle.abort();
        } else {
            watches.open.insert(tag, handle.clone()).iter().for_each(AbortHandle::abort);
        }
        drop(watches);
        let home = outbox.clone();
        let last_line = move |error| {
            home.forget(tag, &handle);
            lines::failure(tag, error)
        };
        let lines = Abortable::new(events, registration).map(move |line| line.unwrap_or_else(&last_line));
        outbox.post(Letter::Watch(lines.boxed()));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.outbox.is_some() {
            self.post(lines::failure(self.tag, Error::in_doubt()));
        }
    }
}

/// Wakes a waiting poll.
#[derive(Default)]
struct Bell {
    has_rung: Mutex<bool>,
    rung: Condvar,
}

impl Wake for Bell {
    fn wake(self: Arc<Bell>) {
        *lock(&self.has_rung) = true;
        self.rung.notify_one();
    }
}

impl Bell {
    /// Returns whether it has rung since the last wait.
    fn wait(&self, longest: Duration) -> bool {
        let waited = self.rung.wait_timeout_while(lock(&self.has_rung), longest, |has_rung| !*has_rung);
        std::mem::take(&mut waited.unwrap_or_else(PoisonError::into_inner).0)
    }
}

pub struct Reader {
    outbox: Outbox,
    letters: UnboundedReceiver<Letter>,
    watches: SelectAll<BoxStream<'static, CString>>,
    /// Answers and events take turns, so that a flood of one cannot hold back the other.
    is_watches_turn: bool,
    bell: Arc<Bell>,
    waker: Waker,
    /// What the last poll returned.
    line: CString,
}

impl Reader {
    pub fn poll(&mut self, wait: Duration) -> Option<&CStr> {
        let mut deadline = None;
        loop {
            if let Poll::Ready(line) = self.next_line() {
                self.line = line;
                return Some(&self.line);
            }
            let now = Instant::now();
            if !self.bell.wait(deadline.get_or_insert(now + wait).saturating_duration_since(now)) {
                return None;
            }
        }
    }

    fn next_line(&mut self) -> Poll<CString> {
        self.is_watches_turn = !self.is_watches_turn;
        if self.is_watches_turn
            && let Poll::Ready(event) = self.next_event()
        {
            return Poll::Ready(event);
        }
        match self.next_answer() {
            Poll::Pending => self.next_event(),
            answer => answer,
        }
    }

    fn next_event(&mut self) -> Poll<CString> {
        ready!(self.watches.poll_next_unpin(&mut Context::from_waker(&self.waker))).map_or(Poll::Pending, Poll::Ready)
    }

    /// Also takes over the new watches that it meets.
    fn next_answer(&mut self) -> Poll<CString> {
        loop {
            let letter = ready!(self.letters.poll_recv(&mut Context::from_waker(&self.waker)));
            match letter.expect("the reader holds a sender") {
                Letter::Answer(line) => {
                    self.outbox.0.unpolled.fetch_sub(1, Relaxed);
                    return Poll::Ready(line);
                }
                Letter::Watch(lines) => {
                    self.outbox.0.unpolled.fetch_sub(1, Relaxed);
                    self.watches.push(lines);
                }
                Letter::Overloaded(tag) => {
                    let error = Code::Overloaded.because(format!("{UNPOLLED} answers have yet to be polled"));
                    return Poll::Ready(lines::failure(tag, error));
                }
            }
        }
    }
}
