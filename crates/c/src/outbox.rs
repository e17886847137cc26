//! The way from the library's thread to `lf_poll`.
//!
//! Answers wait here as finished lines in one buffer, which the polling thread swaps for an empty one.
//! A watch is instead handed over whole, and the polling thread draws each event
//! from the Rust client's stream. So the client's own bounds for a slow reader hold, with no second queue.

use crate::inbox::append;
use crate::{KEPT_BYTES, lines, lock};
use futures_util::stream::{AbortHandle, Abortable, BoxStream, SelectAll, StreamExt};
use lanternfall_model::{Code, Error, Map};
use serde::Serialize;
use std::ffi::CString;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use std::{collections::VecDeque, ops::Range};

/// Answers that have come, and have not been polled. The session bounds the requests under way, shard by shard.
const UNPOLLED: usize = 100_000;

/// A watch's events. Its first error is its end.
pub type Lines = BoxStream<'static, Result<CString, Error>>;

enum Letter {
    /// Its place in the text of its mail.
    Answer(Range<usize>),
    Watch(BoxStream<'static, CString>),
    /// Only the tag is kept, since nothing bounds how many of these there are.
    Overloaded(u64),
}

#[derive(Default)]
struct Mail {
    letters: VecDeque<Letter>,
    /// Each line ends with a zero.
    text: Vec<u8>,
}

#[derive(Default)]
struct Watches {
    open: Map<u64, AbortHandle>,
    /// For each tag, the cancels that the library's thread has yet to reach. A watch that it meets first is older.
    cancels: Map<u64, usize>,
}

#[derive(Default)]
struct Shared {
    mail: Mutex<Mail>,
    bell: Arc<Bell>,
    /// How many answers have come in all, and how many of them have been polled.
    posted: AtomicUsize,
    polled: AtomicUsize,
    watches: Mutex<Watches>,
}

#[derive(Clone)]
pub struct Outbox(Arc<Shared>);

pub fn open() -> (Outbox, Reader) {
    let outbox = Outbox(Arc::default());
    let (waker, mail, watches) = (outbox.0.bell.clone().into(), Mail::default(), SelectAll::new());
    (outbox.clone(), Reader { outbox, mail, watches, is_watches_turn: false, waker, own_line: CString::default() })
}

impl Outbox {
    /// `write` may add to the mail's text.
    fn post(&self, write: impl FnOnce(&mut Vec<u8>) -> Letter) {
        let mut mail = lock(&self.0.mail);
        let letter = write(&mut mail.text);
        self.0.posted.fetch_add(usize::from(!matches!(letter, Letter::Overloaded(_))), Relaxed);
        mail.letters.push_back(letter);
        if mail.letters.len() == 1 {
            drop(mail);
            self.0.bell.wake_by_ref();
        }
    }

    pub fn polled(&self) -> usize {
        self.0.polled.load(Relaxed)
    }

    /// Says whether a request may start, or else answers it with `overloaded`. `polled` is from when it was made.
    pub fn admit(&self, tag: u64, polled: usize) -> bool {
        let has_room = self.0.posted.load(Relaxed).wrapping_sub(polled) < UNPOLLED;
        if !has_room {
            self.post(|_| Letter::Overloaded(tag));
        }
        has_room
    }

    /// For a request that has been admitted.
    pub fn responder(&self, tag: u64) -> Responder {
        Responder { tag, outbox: Some(self.clone()) }
    }

    /// A watch that has not been handed over holds the client open.
    pub fn drop_unpolled(&self) {
        *lock(&self.0.mail) = Mail::default();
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
    fn post(&mut self, line: CString) {
        let write = |text: &mut Vec<u8>| Letter::Answer(append(text, line.as_bytes_with_nul()));
        self.outbox.take().inspect(|outbox| outbox.post(write));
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
        outbox.post(|_| Letter::Watch(lines.boxed()));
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
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Bell>) {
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
    mail: Mail,
    watches: SelectAll<BoxStream<'static, CString>>,
    /// Answers and events take turns, so that a flood of one cannot hold back the other.
    is_watches_turn: bool,
    waker: Waker,
    /// The last line that was not from the mail.
    own_line: CString,
}

enum Line {
    InMail(Range<usize>),
    Own(CString),
}

impl Reader {
    /// The line ends with a zero.
    pub fn poll(&mut self, wait: Duration) -> Option<&[u8]> {
        let mut deadline = None;
        loop {
            match self.next_line() {
                Some(Line::InMail(place)) => return Some(&self.mail.text[place]),
                Some(Line::Own(line)) => {
                    self.own_line = line;
                    return Some(self.own_line.as_bytes_with_nul());
                }
                None => {}
            }
            let now = Instant::now();
            if !self.outbox.0.bell.wait(deadline.get_or_insert(now + wait).saturating_duration_since(now)) {
                return None;
            }
        }
    }

    fn next_line(&mut self) -> Option<Line> {
        self.is_watches_turn = !self.is_watches_turn;
        let event = if self.is_watches_turn { self.next_event() } else { None };
        event.or_else(|| self.next_answer()).or_else(|| self.next_event())
    }

    fn next_event(&mut self) -> Option<Line> {
        match self.watches.poll_next_unpin(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(event) => event.map(Line::Own),
            Poll::Pending => None,
        }
    }

    fn next_letter(&mut self) -> Option<Letter> {
        if self.mail.letters.is_empty() {
            self.mail.text.clear();
            self.mail.text.shrink_to(KEPT_BYTES);
            std::mem::swap(&mut self.mail, &mut lock(&self.outbox.0.mail));
        }
        self.mail.letters.pop_front()
    }

    /// Also takes over the new watches that it meets.
    fn next_answer(&mut self) -> Option<Line> {
        loop {
            match self.next_letter()? {
                Letter::Answer(place) => {
                    self.outbox.0.polled.fetch_add(1, Relaxed);
                    return Some(Line::InMail(place));
                }
                Letter::Watch(lines) => {
                    self.outbox.0.polled.fetch_add(1, Relaxed);
                    self.watches.push(lines);
                }
                Letter::Overloaded(tag) => {
                    let error = Code::Overloaded.because(format!("{UNPOLLED} answers have yet to be polled"));
                    return Some(Line::Own(lines::failure(tag, error)));
                }
            }
        }
    }
}
