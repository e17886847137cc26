//! What is known of a large value's bytes, so that no one has to go through them twice.
//!
//! The *facts* lie in the value's own allocation. So all who share the bytes share the facts, and they end with the bytes.
//! They only save work: every function gives the same result without them.

use crate::landmarks::Landmarks;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

/// A smaller value has no facts.
pub const LARGE_BYTES: usize = 1 << 10;
pub const RUNS: usize = 4;

/// Whether a value has a private field at any depth.
#[derive(Clone, Copy, PartialEq)]
pub enum Secrecy {
    Unknown,
    Public,
    Private,
}

/// Some whole fields of a map that follow each other, by their bytes in the old map and in the new.
#[derive(Clone, Copy, Default)]
pub struct Run {
    pub old_start: u32,
    pub old_end: u32,
    pub new_end: u32,
}

/// The map that a value was made from, and where the two may differ.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    /// 0 if there is none.
    parent: u64,
    runs: [Run; RUNS],
    count: u8,
}

/// The fields that are read most come last, beside the value's first bytes.
#[derive(Default)]
#[repr(C)]
pub struct Facts {
    pub landmarks: Mutex<Landmarks>,
    pub origin: Origin,
    /// 0 until a value is made from this one. No other bytes in this process have had it.
    serial: AtomicU64,
    secrecy: AtomicU8,
}

impl Facts {
    #[inline]
    pub fn secrecy(&self) -> Secrecy {
        [Secrecy::Unknown, Secrecy::Public, Secrecy::Private][usize::from(self.secrecy.load(Relaxed))]
    }

    pub fn note_secrecy(&self, secrecy: Secrecy) {
        self.secrecy.store(secrecy as u8, Relaxed);
    }

    /// Where this value may differ from `other`, if it was made from that.
    pub fn runs_since(&self, other: &Facts) -> Option<&[Run]> {
        (self.origin.parent != 0 && self.origin.parent == other.serial.load(Relaxed))
            .then(|| &self.origin.runs[..self.origin.count.into()])
    }
}

impl Origin {
    pub fn of(parent: &Facts) -> Origin {
        static NEXT_SERIAL: AtomicU64 = AtomicU64::new(1);
        let unused = NEXT_SERIAL.fetch_add(1, Relaxed);
        let parent = parent.serial.compare_exchange(0, unused, Relaxed, Relaxed).err().unwrap_or(unused);
        Origin { parent, ..Origin::default() }
    }

    /// Runs must come in order. Once there is no room for more, the last one grows.
    pub fn add(&mut self, run: Run) {
        let count = usize::from(self.count);
        match self.runs[..count].last_mut() {
            Some(last) if last.old_end == run.old_start || count == RUNS => {
                *last = Run { old_start: last.old_start, ..run }
            }
            _ => {
                self.runs[count] = run;
                self.count += 1;
            }
        }
    }
}
