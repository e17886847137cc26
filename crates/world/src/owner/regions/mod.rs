//! Each region's newest frame.
//!
//! Three million avatars make 90 million positions a second, which no log could take, and each is outdated in a thirtieth
//! of a second. So frames live only in their owner's memory. A new owner has none until the game server sends the next, and says
//! `stale` meanwhile. It never takes a missing frame for an empty region.

use crate::context::Link;
use crate::pool::{Charge, Pool};
use crate::space::Snapshot;
use lanternfall_model::space::Frame;
use lanternfall_model::{Code, Error, MS, Map, Micros, Name, SECOND};
use std::rc::Rc;

/// For this long a frame keeps all lower numbers out. After that, a frame that says that it was sent later may count anew.
pub const ORDER_SPAN: Micros = SECOND;
/// A region's place in the table.
const ROW_BYTES: usize = 128;
const FRAME_LIFE: Micros = 60 * SECOND;
/// The newest frames may take this part of a shard's memory, and those that sensors have yet to see as much again.
pub const MEMORY_PARTS: usize = 16;

/// When a frame was sent, by its game server's reading of the shard's clock.
#[derive(Clone, Copy)]
pub struct Sending {
    pub at_ms: u64,
    /// How long the frame has been on its way. It is 0 if that reading is ahead, as after an outage.
    pub age: Micros,
    /// Whether the frame's time agrees with the clock on its arrival.
    is_of_now: bool,
}

impl Sending {
    pub fn new(at_ms: u64, now_ms: u64) -> Sending {
        let is_of_now = at_ms.abs_diff(now_ms) < ORDER_SPAN / 2 / MS;
        Sending { at_ms, age: now_ms.saturating_sub(at_ms).saturating_mul(MS), is_of_now }
    }
}

/// A frame that an owner has taken.
pub struct Arrived {
    pub snapshot: Snapshot,
    pub at: Micros,
    /// An earlier owner may have taken it too.
    pub may_be_resent: bool,
    sending: Option<Sending>,
    _memory: Charge,
}

impl Arrived {
    /// Whether a frame that comes now was made before this one. With no `sending`, only its number can tell.
    fn outdates(&self, number: u64, sending: Option<Sending>, now: Micros) -> bool {
        let (has_risen, quiet) = (number > self.snapshot.frame.number, now - self.at);
        match sending {
            None => !has_risen,
            // The game server may have begun to count anew since.
            Some(new) if has_risen => new.age >= quiet + self.sending.map_or(0, |own| own.age) + ORDER_SPAN,
            Some(new) => {
                // A reading that ran ahead of the clock outdates its own sender's frames, but not those of a new reading.
                let is_earlier = !new.is_of_now && self.sending.is_some_and(|own| new.at_ms <= own.at_ms);
                quiet < ORDER_SPAN || new.age >= quiet || is_earlier
            }
        }
    }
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
    pub fn take(
        &mut self,
        region: &Name,
        frame: &Frame,
        sending: Option<Sending>,
        may_be_resent: bool,
        room: usize,
        link: &mut Link,
    ) -> Result<Option<Rc<Arrived>>, Error> {
        let seed = *self.hash_seed.get_or_insert_with(|| link.random.u64(..));
        let last = self.newest.get(region).map(|last| &last.snapshot);
        let snapshot = Snapshot::of(frame.clone(), last, seed)?;
        let bytes = self.newest_bytes + snapshot.bytes() - last.map_or(0, Snapshot::bytes);
        let regions = self.newest.len() + usize::from(last.is_none());
        if let Some(newest) = self.newest.get(region) {
            let (last, is_quiet) = (&newest.snapshot.frame, link.now >= newest.at + ORDER_SPAN);
            if last == frame && !is_quiet {
                return Ok(None);
            }
            if newest.outdates(frame.number, sending, link.now) {
                let message = format!("{region} has had frame {}, so frame {} is too late", last.number, frame.number);
                return Err(Code::Conflict.because(message));
            }
        }
        if bytes + regions * ROW_BYTES > room {
            return Err(Code::Overloaded.because("this shard has no room for more positions"));
        }
        let memory = self.memory.charge(0, snapshot.bytes());
        let arrived = Rc::new(Arrived { _memory: memory, snapshot, at: link.now, may_be_resent, sending });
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

    pub fn bytes(&self) -> usize {
        self.memory.total()
    }

    pub fn has_room_for_backlog(&self, room: usize) -> bool {
        self.memory.total() - self.newest_bytes < room
    }

    pub fn expire(&mut self, now: Micros) {
        for (_, old) in self.newest.extract_if(|_, frame| frame.at + FRAME_LIFE <= now) {
            self.newest_bytes -= old.snapshot.bytes();
        }
    }
}
