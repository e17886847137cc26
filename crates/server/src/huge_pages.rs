//! Moves a busy node's or switch's memory into huge pages, on a thread of its own.
//!
//! A step touches many pages once each, and in a virtual machine the walk to each costs more than the load. Huge pages
//! shorten those walks. But a page fault that must find and clear one takes milliseconds, and a growing process can stand
//! still for long enough to lose its shards. So faults only ever get small pages. A thread of its own then has the kernel
//! collapse the spans that are mostly in use, one at a time. See journal/huge-pages.md.

use lanternfall_model::Map;
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};
use std::{fs, io, ops::Range, thread};

const SPAN_BYTES: usize = 2 << 20;
const PAGE_BYTES: usize = 4 << 10;
const SPAN_PAGES: usize = SPAN_BYTES / PAGE_BYTES;
/// Collapsing fills a span's unused pages. This bounds them over all its collapses, so that freed memory still goes back.
const FILLED_PAGES_MAX: usize = SPAN_PAGES / 2;
const ROUND: Duration = Duration::from_millis(500);
const COLLAPSES_PER_ROUND: usize = 16;
/// A node that takes more memory in a round is loading a shard or has a backlog, and is left alone.
const NEW_SPANS_MAX: usize = 4;
/// A node that takes less CPU in a round would gain too little for the memory.
const BUSY_CPU: Duration = Duration::from_millis(50);
/// A collapse holds up whoever touches its span, so each is followed by a rest that is this many times as long.
const REST_FACTOR: u32 = 4;
/// Freeing any page splits its span again. Collapsing a whole span costs little, so each is tried again, ever more seldom.
const BACKOFF_ROUNDS_MAX: u64 = 1_024;

/// The allocator asks for huge pages at every fault, and this overrules it.
pub fn refuse_at_faults() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot turn huge pages off");
    }
}

/// It does nothing before Linux 6.1, or where the operator has turned huge pages off.
pub fn start_collapsing() -> io::Result<()> {
    let setting = |name| fs::read_to_string(format!("/sys/kernel/mm/transparent_hugepage/{name}")).unwrap_or_default();
    let is_offered =
        setting("hpage_pmd_size").trim().parse() == Ok(SPAN_BYTES) && advise(&(0..0), Advice::Collapse).is_ok();
    if !is_offered || setting("enabled").contains("[never]") {
        return Ok(());
    }
    crate::spawn_essential("huge-pages", || {
        let mut spans = Spans::default();
        loop {
            let cpu_before = cpu_time();
            thread::sleep(ROUND);
            if cpu_time() - cpu_before >= BUSY_CPU {
                spans.go_round(&fs::read_to_string("/proc/self/maps").unwrap_or_default());
            }
        }
    })
}

#[derive(Default)]
struct Spans {
    round: u64,
    /// Those that were mostly in use in the last round, by address.
    dense: Map<usize, Span>,
}

#[derive(Default)]
struct Span {
    unused_pages: usize,
    filled_pages: usize,
    backoff_rounds: u64,
    due_round: u64,
}

impl Spans {
    fn go_round(&mut self, maps: &str) {
        self.round += 1;
        let new_spans = self.survey(maps);
        if new_spans <= NEW_SPANS_MAX {
            self.collapse_due();
        }
    }

    /// Returns how many spans have become dense.
    fn survey(&mut self, maps: &str) -> usize {
        let mut before = std::mem::take(&mut self.dense);
        let count_before = before.len();
        for mapping in maps.lines().filter_map(whole_spans) {
            // It fails only for a mapping that has gone.
            _ = advise(&mapping, Advice::Refuse);
            for start in mapping.step_by(SPAN_BYTES) {
                if let Some(unused_pages @ ..=FILLED_PAGES_MAX) = unused_pages(start) {
                    self.dense.insert(start, Span { unused_pages, ..before.remove(&start).unwrap_or_default() });
                }
            }
        }
        self.dense.len() + before.len() - count_before
    }

    fn collapse_due(&mut self) {
        let mut due = Vec::from_iter(&mut self.dense);
        due.retain(|(_, it)| it.due_round <= self.round && it.filled_pages + it.unused_pages <= FILLED_PAGES_MAX);
        due.sort_unstable_by_key(|(start, span)| (span.due_round, **start));
        for (start, span) in due.into_iter().take(COLLAPSES_PER_ROUND) {
            let began = Instant::now();
            if collapse(*start).is_ok() {
                span.filled_pages += span.unused_pages;
            }
            span.backoff_rounds = (4 * span.backoff_rounds).clamp(4, BACKOFF_ROUNDS_MAX);
            span.due_round = self.round + span.backoff_rounds;
            thread::sleep(REST_FACTOR * began.elapsed());
        }
    }
}

/// The part of a line of `/proc/self/maps` that is whole spans, if the line is of plain writable memory.
fn whole_spans(line: &str) -> Option<Range<usize>> {
    let (start, end) = line.split_once(" rw-p 00000000 00:00 0")?.0.split_once('-')?;
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    Some(start?.next_multiple_of(SPAN_BYTES)..end? / SPAN_BYTES * SPAN_BYTES)
}

#[allow(unsafe_code)]
fn unused_pages(start: usize) -> Option<usize> {
    let mut pages = [0; SPAN_PAGES];
    // SAFETY: the kernel writes one byte for each page, and refuses addresses that are no longer mapped.
    let status = unsafe { libc::mincore(start as _, SPAN_BYTES, pages.as_mut_ptr()) };
    (status == 0).then(|| pages.iter().filter(|page| *page & 1 == 0).count())
}

/// The process's refusal covers collapses too, so it is lifted meanwhile. Each mapping's own refusal then stands in for it.
fn collapse(start: usize) -> io::Result<()> {
    let span = start..start + SPAN_BYTES;
    rustix::thread::disable_transparent_huge_pages(false)?;
    let outcome = advise(&span, Advice::Allow).and_then(|()| advise(&span, Advice::Collapse));
    refuse_at_faults();
    advise(&span, Advice::Refuse).and(outcome)
}

#[repr(i32)]
enum Advice {
    Allow = libc::MADV_HUGEPAGE,
    Refuse = libc::MADV_NOHUGEPAGE,
    /// The `libc` crate has `MADV_COLLAPSE` only for glibc.
    Collapse = 25,
}

#[allow(unsafe_code)]
fn advise(addresses: &Range<usize>, advice: Advice) -> io::Result<()> {
    // SAFETY: no such advice changes a byte that the process can read, whatever is mapped there by now.
    let status = unsafe { libc::madvise(addresses.start as _, addresses.len(), advice as _) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

#[cfg(test)]
#[allow(unsafe_code)]
mod tests {
    use super::*;

    /// An untouched span, and a line of maps that holds no other whole one.
    fn fresh_span() -> (&'static mut [u8], String) {
        refuse_at_faults();
        let (rights, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let bytes = 2 * SPAN_BYTES - PAGE_BYTES;
        // SAFETY: the mapping is new, holds the span, and is never removed.
        unsafe {
            let start = libc::mmap(std::ptr::null_mut(), bytes, rights, kind, -1, 0) as usize;
            let span = std::slice::from_raw_parts_mut(start.next_multiple_of(SPAN_BYTES) as *mut u8, SPAN_BYTES);
            (span, format!("{start:x}-{:x} rw-p 00000000 00:00 0 ", start + bytes))
        }
    }

    fn free(pages: &mut [u8]) {
        // SAFETY: it is like filling them with zeros.
        assert_eq!(unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_DONTNEED) }, 0);
    }

    #[test]
    fn only_a_span_that_is_mostly_in_use_is_filled_and_what_is_freed_bit_by_bit_still_goes_back() {
        let ((span, maps), mut spans) = (fresh_span(), Spans::default());
        let (start, eighth) = (span.as_ptr() as usize, SPAN_BYTES / 8);
        span[..eighth].fill(7);
        spans.go_round(&maps);
        assert_eq!(unused_pages(start), Some(SPAN_PAGES / 8 * 7));

        span[..7 * eighth].fill(7);
        spans.go_round(&maps);
        // An old or crowded kernel has no huge page to give.
        assert_eq!(unused_pages(start), Some(SPAN_PAGES / 8 - spans.dense[&start].filled_pages));
        assert!(span[..7 * eighth].iter().all(|byte| *byte == 7));

        for part in span.chunks_mut(eighth) {
            free(part);
            (0..BACKOFF_ROUNDS_MAX).for_each(|_| spans.go_round(&maps));
        }
        assert!(unused_pages(start) >= Some(SPAN_PAGES - FILLED_PAGES_MAX));
        assert!(rustix::thread::transparent_huge_pages_are_disabled().unwrap());
    }

    #[test]
    fn files_and_reserved_addresses_are_left_alone() {
        assert_eq!(whole_spans("1ff000-601000 rw-p 00000000 00:00 0  [anon:mimalloc]"), Some(0x20_0000..0x60_0000));
        assert_eq!(whole_spans("200000-600000 ---p 00000000 00:00 0 "), None);
        assert_eq!(whole_spans("200000-600000 rw-p 00000000 fe:00 77  /usr/bin/lanternfall"), None);
    }
}
