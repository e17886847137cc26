//! Work that has left its queue to wait for something. It is *parked* in a line, which goes back to the queue's head as a whole.

use crate::owner::schedule::lanes::LaneId;
use crate::owner::schedule::queue::Work;
use crate::pool::Charge;
use crate::request::{Caller, JobFields};
use lanternfall_model::{Map, Name, wire};
use std::hash::Hash;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Line {
    /// For the object's script or its start. The object is closed for as long as it has this line, even an empty one.
    Object(Name),
    /// Behind an earlier request of the same sender.
    Lane(LaneId),
    /// For the script that the object is to be given. The object goes on serving meanwhile.
    ScriptChange(Name),
    /// At an object, for word from the shard of the avatar that they speak for.
    Speaker(Name, Name),
    /// For the end of a thing's seal.
    Seal(Name),
    /// A thing's packings, for the end of its start.
    Packing(Name),
}

impl From<&Name> for Line {
    fn from(id: &Name) -> Line {
        Line::Object(id.clone())
    }
}

impl From<LaneId> for Line {
    fn from(lane: LaneId) -> Line {
        Line::Lane(lane)
    }
}

impl Line {
    pub fn closed_object(&self) -> Option<&Name> {
        if let Line::Object(id) = self { Some(id) } else { None }
    }
}

impl JobFields {
    /// Letters count for nothing, since their senders' outboxes bound them.
    pub fn parked_bytes(&self) -> usize {
        if let Caller::Client(..) = self.caller { size_of::<Work>() + wire::size(&self.op) } else { 0 }
    }
}

#[derive(Default)]
pub struct Parked {
    pub works: Vec<Work>,
    /// The size of its clients' requests, with the queue whose pool that is charged to.
    pub bytes: Option<(usize, Charge)>,
    /// Whether it had sends at the last housekeeping.
    pub had_sends: bool,
}

impl Parked {
    pub fn charged(&self) -> usize {
        self.bytes.as_ref().map_or(0, |(_, charge)| charge.amount())
    }
}

pub type Lines = Map<Line, Parked>;
