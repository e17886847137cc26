//! What a link carries. A packet is a [`PacketHead`] and bundles; a bundle is a [`Head`], its [`Target`]s and a payload.
//! `shorthand` turns bundles into bytes.

use crate::{Class, StationId, is_client};
use lanternfall_model::Micros;
use serde::{Deserialize, Serialize};

/// Three dimensions, a client's link at one end, a detour, and two to spare for machines that are missing.
pub const HOPS_MAX: u8 = 7;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PacketHead {
    /// The sender's clock.
    pub sent: Micros,
    /// `sent` of the last packet that the sender had from the receiver, or 0; and how long ago that came.
    pub echo: Micros,
    pub echo_age: Micros,
    /// How far apart the sender's beats are, or 0.
    pub period: Micros,
    /// It carries more than acknowledgements, so its sender gives the link up unless it hears something soon.
    pub wants_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub class: Class,
    pub hops_left: u8,
    pub from: StationId,
    /// By the clock of the packet's sender, no later than any frame in the payload was stamped. 0 is unknown.
    pub stamp: Micros,
}

/// One channel's part of a bundle. A multicast has several, which part where their paths do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub station: StationId,
    /// If either station is a client, its machine on this path.
    pub way: StationId,
    /// Which of the channel's two paths this copy set out on. The first goes along rows first.
    pub path: u8,
    pub flags: u8,
    /// How many bundles before `seq` the sender still keeps. It has given up any earlier ones.
    pub kept: u16,
    /// Differs each time that the sender makes the channel.
    pub epoch: u32,
    pub seq: u32,
    /// The receiver's epoch, and the first of its bundles that the sender has not had.
    pub ack_epoch: u32,
    pub ack: u32,
}

impl Target {
    /// Without it, the bundle takes no number. It only acknowledges, or carries beacons.
    pub const NUMBERED: u8 = 1;
    /// The sender has been waiting for an acknowledgement, so the usual paths back may be broken.
    pub const RESENT: u8 = 2;
    /// It met a missing link, and goes on in the other path's order so as not to come back there.
    pub const TURNED: u8 = 4;
    /// This copy took neither of the channel's two paths.
    pub const DETOUR: u8 = 8;
    /// Its client has one way in, and that machine sends it on by both paths.
    pub const FORKS: u8 = 16;
    /// The top three bits say which of the receiver's copies have lately reached the sender.
    pub const HEARD_SHIFT: u8 = 5;

    /// Its path, or 2 for a detour.
    pub fn copy(&self) -> usize {
        if self.flags & Target::DETOUR != 0 { 2 } else { self.path() }
    }

    /// 0 for rows first, 1 for columns first.
    pub fn order(&self) -> usize {
        self.path() ^ usize::from(self.flags & Target::TURNED != 0)
    }

    pub fn path(&self) -> usize {
        usize::from(self.path & 1)
    }

    /// The last machine on the path.
    pub fn machine(&self) -> StationId {
        if is_client(self.station) { self.way } else { self.station }
    }
}

pub struct Bundle<'a> {
    pub head: Head,
    pub targets: &'a [Target],
    pub payload: &'a [u8],
}
