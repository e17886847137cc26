//! Each region's newest frame.
//!
//! Three million avatars make 90 million positions a second, which no log could take, and each is outdated in a thirtieth
//! of a second. So frames live only in their owner's memory. A new owner has none until the game server sends the next, and says
//! `stale` meanwhile. It never takes a missing frame for an empty region.

mod runs;

use crate::context::Link;
use crate::pool::{Charge, Pool};
use crate::space::Snapshot;
use lanternfall_model::space::Frame;
use lanternfall_model::{Code, Error, Map, Micros, Name, SECOND};
use runs::{RUN_BYTES, Run};
use std::rc::Rc;

/// For this long a frame keeps lower numbers out. After that, the game server may have started again and be counting anew.
pub const ORDER_SPAN: Micros = SECOND;
const FRAME_LIFE: Micros = 60 * SECOND;
/// The newest frames may take this part of a shard's memory, and those that sensors have yet to see as much again.
const MEMORY_PARTS: usize = 16;

/// A frame that an owner has taken.
pub struct Arrived {
    pub snapshot: Snapshot,
    pub at: Micros,
    /// An earlier owner may have taken it too.
    pub may_be_resent: bool,
    _memory: Charge,
}

#[derive(Default)]
pub struct RegionFrames {
    newest: Map<Name, (Rc<Arrived>, Run)>,
    newest_bytes: usize,
    /// Of every frame that is still held, here or for a sensor.
    memory: Pool,
    hash_seed: Option<u64>,
}

impl RegionFrames {
    /// Returns nothing for a repeat of the newest, which must not make old positions look fresh. `age` is how long the frame
    /// has been on its way, if its sender has said.
    pub fn take(
        &mut self,
        region: &Name,
        frame: &Frame,
        age: Option<Micros>,
        may_be_resent: bool,
        link: &mut Link,
    ) -> Result<Option<Rc<Arrived>>, Error> {
        let seed = *self.hash_seed.get_or_insert_with(|| link.random.u64(..));
        let last = self.newest.get(region).map(|(last, _)| &last.snapshot);
        let snapshot = Snapshot::of(frame.clone(), last, seed)?;
        let bytes = self.newest_bytes + snapshot.bytes() - last.map_or(0, Snapshot::bytes);
        let regions = self.newest.len() + usize::from(last.is_none());
        if let Some((newest, run)) = self.newest.get_mut(region) {
            let (last, is_quiet) = (&newest.snapshot.frame, link.now >= newest.at + ORDER_SPAN);
            if last == frame && !is_quiet {
                return Ok(None);
            }
            let is_late = match age {
                Some(age) if frame.number <= last.number => !is_quiet || age >= link.now - newest.at,
                // It is of the run before.
                Some(age) => age >= link.now - newest.at + run.last_age + ORDER_SPAN,
                None => frame.number <= last.number && !(is_quiet && run.is_ended_by(frame, link.now)),
            };
            if is_late {
                run.note_refusal(frame.number, link.now);
                let message = format!("{region} has had frame {}, so frame {} is too late", last.number, frame.number);
                return Err(Code::Conflict.because(message));
            }
        }
        if bytes + regions * RUN_BYTES > link.capacities.shard_bytes / MEMORY_PARTS {
            return Err(Code::Overloaded.because("this shard has no room for more positions"));
        }
        let memory = self.memory.charge(0, snapshot.bytes());
        let arrived = Rc::new(Arrived { _memory: memory, snapshot, at: link.now, may_be_resent });
        let goes_on = self.newest.remove(region).filter(|(last, _)| last.snapshot.frame.number < frame.number);
        let mut run = goes_on.map_or_else(|| Run::beginning_at(frame.number), |(_, run)| run);
        run.note_taken(frame, age.unwrap_or(0));
        self.newest_bytes = bytes;
        self.newest.insert(region.clone(), (arrived.clone(), run));
        Ok(Some(arrived))
    }

    /// With its age.
    pub fn newest(&self, region: &str, max_age_ms: u32, now: Micros) -> Result<(&Arrived, u32), Error> {
        match self.newest.get(region).map(|(frame, _)| (&**frame, crate::replica::age_ms(now, frame.at))) {
            Some((_, age_ms)) if age_ms > max_age_ms => Err(Code::Stale
                .because(format!("the newest frame of {region} is {age_ms} ms old, and the bound is {max_age_ms} ms"))),
            Some(newest) => Ok(newest),
            None => Err(Code::Stale.because(format!("no game server has lately sent a frame of {region}"))),
        }
    }

    pub fn has_room_for_backlog(&self, shard_bytes: usize) -> bool {
        self.memory.total() - self.newest_bytes < shard_bytes / MEMORY_PARTS
    }

    pub fn expire(&mut self, now: Micros) {
        for (_, (old, _)) in self.newest.extract_if(|_, (frame, _)| frame.at + FRAME_LIFE <= now) {
            self.newest_bytes -= old.snapshot.bytes();
        }
    }
}
