//! Tells a late frame from one of a game server that has begun to count anew. Both have a lower number than the newest.
//!
//! A frame that says when it was sent needs no guess. For any other:
//!
//! A *run* is a region's frames for as long as their numbers rise. A late frame belongs in the run: it fills a gap, or repeats a
//! frame. A new run starts where the last one did, or far below, or has other positions under a known number. Failing all
//! that, it shows itself by going on, whereas late frames come in a bunch.

use super::ORDER_SPAN;
use lanternfall_model::Micros;
use lanternfall_model::space::Frame;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

/// Four seconds' worth, at the usual rate.
const REMEMBERED: usize = 128;
pub const RUN_BYTES: usize = REMEMBERED * size_of::<(u64, u64)>();

/// Frames with rising numbers that have been refused since the last was taken.
struct Refused {
    since: Micros,
    last: u64,
}

pub struct Run {
    first: u64,
    /// The latest frames' numbers, each with a hash of its positions.
    recent: VecDeque<(u64, u64)>,
    refused: Option<Refused>,
    /// How long the newest frame was on its way.
    pub last_age: Micros,
}

fn hash_of_positions(frame: &Frame) -> u64 {
    Xxh3DefaultBuilder.hash_one(&frame.positions)
}

impl Run {
    pub fn beginning_at(first: u64) -> Run {
        Run { first, recent: VecDeque::new(), refused: None, last_age: 0 }
    }

    pub fn note_taken(&mut self, frame: &Frame, age: Micros) {
        if self.recent.len() == REMEMBERED {
            self.recent.pop_front();
        }
        self.recent.push_back((frame.number, hash_of_positions(frame)));
        (self.refused, self.last_age) = (None, age);
    }

    pub fn note_refusal(&mut self, number: u64, now: Micros) {
        let since = self.refusals_before(number).map_or(now, |refused| refused.since);
        self.refused = Some(Refused { since, last: number });
    }

    fn refusals_before(&self, number: u64) -> Option<&Refused> {
        self.refused.as_ref().filter(|refused| refused.last <= number)
    }

    /// Whether a frame that is numbered no higher than the newest begins another run.
    pub fn is_ended_by(&self, frame: &Frame, now: Micros) -> bool {
        // A new owner joins a run half-way, so a number just below its first may well be late.
        let starts_over = frame.number == self.first || frame.number <= self.first / 2;
        let differs =
            self.recent.iter().any(|(number, hash)| *number == frame.number && *hash != hash_of_positions(frame));
        let goes_on = |refused: &Refused| now >= refused.since + ORDER_SPAN;
        starts_over || differs || self.refusals_before(frame.number).is_some_and(goes_on)
    }
}
