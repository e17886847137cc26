//! Which founding a disk belongs to, and which format that world is in.
//!
//! Two worlds can have the same credentials, node ids, seats and terms, as before and after a restore. Only this tells
//! their disks apart.

use lanternfall_model::Format;
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub type WorldId = u32;

/// The top bit is left for a flag.
pub const DRAWN_WORLD_IDS: Range<WorldId> = World::UNNAMED + 1..1 << 31;

/// It is stored, in each segment's first frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct World {
    pub id: WorldId,
    /// Every group has been founded, so none ever is again.
    pub is_whole: bool,
    /// It has a record of its own.
    #[serde(skip)]
    pub late_id: LateId,
    /// It has a record of its own too, which the log holds before anything that is in this format.
    #[serde(skip)]
    pub format: Format,
}

/// The id of a world that was founded before worlds had ids. Its `World::id` stays `UNNAMED`, which its clients hold.
///
/// The world serves while it gets the id, so that takes two steps. No node is a stranger for lacking a proposed id, and the
/// id is settled only once every node has saved the proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LateId {
    #[default]
    Missing,
    /// Of two proposals, the higher wins.
    Proposed(WorldId),
    Settled(WorldId),
}

impl World {
    /// The id of a disk that is in no world yet.
    pub const BLANK: WorldId = 0;
    /// The id of every world that was founded before worlds had ids.
    pub const UNNAMED: WorldId = 1;

    /// A world whose groups have yet to be founded.
    pub fn with_id(id: WorldId) -> World {
        World { id, ..World::default() }
    }

    /// Gives a format to a world that is new.
    pub(crate) fn or_in(self, format: Format) -> World {
        if self.format == Format::NONE && !self.is_blank() { World { format, ..self } } else { self }
    }

    /// Raises the format of a world that an earlier release has left.
    pub(crate) fn at_least_in(self, format: Format) -> World {
        if self.is_blank() { self } else { World { format: self.format.max(format), ..self } }
    }

    pub fn is_blank(self) -> bool {
        self.id == World::BLANK
    }

    /// Whether a disk of another world could pass for one of this.
    pub fn lacks_id(self) -> bool {
        self.id == World::UNNAMED && !matches!(self.late_id, LateId::Settled(_))
    }

    /// The id that an operator is shown.
    pub fn shown_id(self) -> WorldId {
        if let LateId::Settled(id) = self.late_id { id } else { self.id }
    }

    /// Whether the two are known to be of different foundings.
    #[inline]
    pub fn is_strange_to(self, other: World) -> bool {
        let do_late_ids_differ = match (self.late_id.min(other.late_id), self.late_id.max(other.late_id)) {
            (LateId::Proposed(one) | LateId::Settled(one), LateId::Settled(another)) => one != another,
            (_, later) => matches!(later, LateId::Settled(_)),
        };
        !self.is_blank() && !other.is_blank() && (self.id != other.id || do_late_ids_differ)
    }

    /// What a disk knows once it has heard of `other`. No disk changes worlds.
    pub fn joined_with(self, other: World) -> World {
        if other.is_blank() || self.is_strange_to(other) {
            return self;
        }
        World {
            id: other.id,
            is_whole: self.is_whole || other.is_whole,
            late_id: self.late_id.max(other.late_id),
            format: self.format.max(other.format),
        }
    }

    /// Ends a frame between nodes with the world. Only an unnamed one takes more than six bytes.
    pub fn append_tag(self, frame: &mut Vec<u8>) {
        // A garbled format could stop a node or finish an upgrade, so its complement checks it.
        frame.extend([self.format.0, !self.format.0]);
        if self.id == World::UNNAMED {
            frame.extend(match self.late_id {
                LateId::Missing => tag(0, false),
                LateId::Proposed(id) => tag(id, false),
                LateId::Settled(id) => tag(id, true),
            });
        }
        frame.extend(tag(self.id, self.is_whole));
    }

    /// A frame's messages, and its sender's world.
    #[inline]
    pub fn split_tag(frame: &[u8]) -> Option<(&[u8], World)> {
        let (frame, id, is_whole) = split_last_tag(frame)?;
        let (frame, late_id) = if id == World::UNNAMED { split_late_id(frame)? } else { (frame, LateId::Missing) };
        // The bytes 255 and 0 are complements, but are also common inside messages.
        let is_format = |&[format, check]: &[u8; 2]| format == !check && format != u8::MAX;
        let (frame, &[format, _]) = frame.split_last_chunk().filter(|(_, bytes)| is_format(bytes))?;
        Some((frame, World { id, is_whole, late_id, format: Format(format) }))
    }
}

fn split_late_id(frame: &[u8]) -> Option<(&[u8], LateId)> {
    Some(match split_last_tag(frame)? {
        (frame, 0, _) => (frame, LateId::Missing),
        (frame, late_id, false) => (frame, LateId::Proposed(late_id)),
        (frame, late_id, true) => (frame, LateId::Settled(late_id)),
    })
}

fn tag(id: WorldId, flag: bool) -> [u8; 4] {
    (id << 1 | WorldId::from(flag)).to_le_bytes()
}

fn split_last_tag(frame: &[u8]) -> Option<(&[u8], WorldId, bool)> {
    let (frame, tag) = frame.split_last_chunk()?;
    let bits = WorldId::from_le_bytes(*tag);
    Some((frame, bits >> 1, bits & 1 == 1))
}
