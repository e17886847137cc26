//! Which founding a disk belongs to.
//!
//! Two worlds can have the same credentials, node ids, seats and terms, as before and after a restore. Only this tells
//! their disks apart.

use serde::{Deserialize, Serialize};

pub type WorldId = u32;

/// It is stored, in each segment's first frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct World {
    pub id: WorldId,
    /// Every group has been founded, so none ever is again.
    pub is_whole: bool,
}

impl World {
    /// The id of a disk that is in no world yet.
    pub const BLANK: WorldId = 0;
    /// The id of every world that was founded before worlds had ids.
    pub const UNNAMED: WorldId = 1;
    pub const TAG_BYTES: usize = size_of::<WorldId>();

    pub fn drawn(random: u64) -> World {
        World { id: (random as WorldId >> 1).max(World::UNNAMED + 1), is_whole: false }
    }

    pub fn is_blank(self) -> bool {
        self.id == World::BLANK
    }

    pub fn to_tag(self) -> [u8; World::TAG_BYTES] {
        (self.id << 1 | WorldId::from(self.is_whole)).to_le_bytes()
    }

    pub fn from_tag(tag: [u8; World::TAG_BYTES]) -> World {
        let bits = WorldId::from_le_bytes(tag);
        World { id: bits >> 1, is_whole: bits & 1 == 1 }
    }
}
