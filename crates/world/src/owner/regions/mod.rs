//! Each region's newest frame.
//!
//! Three million avatars make 90 million positions a second, which no log could take, and each is outdated in a thirtieth
//! of a second. So frames live only in their owner's memory. A new owner has none until the game server sends the next, and says
//! `stale` meanwhile. It never takes a missing frame for an empty region.

use crate::context::Link;
use crate::pool::{Charge, Pool};
use crate::space::Snapshot;
use lanternfall_model::space::Frame;
use lanternfall_model::{Code, Error, Map, Micros, Name, SECOND};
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
    _memory: Charge,
}

#[derive(Default)]
pub struct RegionFrames {
    newest: Map<Name, Rc<Arrived>>,
    newest_bytes: usize,
    /// Of every frame that is still held, here or for a sensor.
    memory: Pool,
    hash_seed: Option<u64>,
}

impl RegionFrames {
    /// Returns nothing for a repeat of the newest, which must not make old positions look fresh.
    pub fn take(&mut self, region: &Name, frame: &Frame, link: &mut Link) -> Result<Option<Rc<Arrived>>, Error> {
        let (last, seed) = (self.newest.get(region), *self.hash_seed.get_or_insert_with(|| link.random.u64(..)));
        let snapshot = Snapshot::of(frame.clone(), last.map(|last| &last.snapshot), seed)?;
        match last.filter(|last| link.now < last.at + ORDER_SPAN).map(|last| &last.snapshot.frame) {
            Some(last) if last == frame => return Ok(None),
            Some(last) if frame.number <= last.number => {
                let message = format!("{region} has had frame {}, so frame {} is too late", last.number, frame.number);
                return Err(Code::Conflict.because(message));
            }
            _ => {}
        }
        let bytes = self.newest_bytes + snapshot.bytes() - last.map_or(0, |last| last.snapshot.bytes());
        if bytes > link.capacities.shard_bytes / MEMORY_PARTS {
            return Err(Code::Overloaded.because("this shard has no room for more positions"));
        }
        let arrived = Rc::new(Arrived { _memory: self.memory.charge(0, snapshot.bytes()), snapshot, at: link.now });
        self.newest_bytes = bytes;
        self.newest.insert(region.clone(), arrived.clone());
        Ok(Some(arrived))
    }

    /// With its age.
    pub fn newest(&self, region: &str, max_age_ms: u32, now: Micros) -> Result<(&Arrived, u32), Error> {
        match self.newest.get(region).map(|frame| (&**frame, crate::replica::age_ms(now, frame.at))) {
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
        for (_, old) in self.newest.extract_if(|_, frame| frame.at + FRAME_LIFE <= now) {
            self.newest_bytes -= old.snapshot.bytes();
        }
    }
}
