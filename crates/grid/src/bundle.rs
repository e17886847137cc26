//! The bytes on a link. A packet is a [`PacketHead`] and bundles; a bundle is a [`Head`], its [`Target`]s and a payload.
//! The layouts are fixed, so that forwarding is a copy.

use crate::{Class, StationId, is_client};
use lanternfall_model::{Code, Error};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// Three dimensions, a client's link at one end, a detour, and two to spare for machines that are missing.
pub const HOPS_MAX: u8 = 7;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct PacketHead {
    /// The sender's clock.
    pub sent: U64,
    /// `sent` of the last packet that the sender had from the receiver, or 0; and how long ago that came.
    pub echo: U64,
    pub echo_age: U64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Head {
    pub payload_bytes: U32,
    pub targets: U16,
    pub class: u8,
    pub hops_left: u8,
    pub from: U64,
    /// By the clock of the packet's sender, no later than any frame in the payload was stamped. 0 is unknown.
    pub stamp: U64,
}

/// One channel's part of a bundle. A multicast has several, which part where their paths do.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Target {
    pub station: U64,
    /// If either station is a client, its machine on this path.
    pub way: U64,
    /// Which of the channel's two paths this copy set out on. The first goes along rows first.
    pub path: u8,
    pub flags: u8,
    /// How many bundles before `seq` the sender still keeps. It has given up any earlier ones.
    pub kept: U16,
    /// Differs each time that the sender makes the channel.
    pub epoch: U32,
    pub seq: U32,
    /// The receiver's epoch, and the first of its bundles that the sender has not had.
    pub ack_epoch: U32,
    pub ack: U32,
}

impl Target {
    /// Without it, the bundle only acknowledges, and takes no number.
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
        if is_client(self.station.get()) { self.way.get() } else { self.station.get() }
    }
}

pub struct Bundle<'a> {
    pub head: Head,
    pub class: Class,
    pub targets: &'a [Target],
    pub payload: &'a [u8],
}

pub fn put_bundle(bytes: &mut Vec<u8>, head: Head, targets: &[Target], payload: &[u8]) {
    let head = Head { payload_bytes: (payload.len() as u32).into(), targets: (targets.len() as u16).into(), ..head };
    bytes.extend_from_slice(head.as_bytes());
    bytes.extend_from_slice(targets.as_bytes());
    bytes.extend_from_slice(payload);
}

pub fn take_bundle<'a>(bytes: &mut &'a [u8]) -> Result<Bundle<'a>, Error> {
    let parse = |bytes: &'a [u8]| {
        let (head, rest) = Head::read_from_prefix(bytes).ok()?;
        let (targets, rest) = <[Target]>::ref_from_prefix_with_elems(rest, head.targets.get().into()).ok()?;
        let (payload, rest) = rest.split_at_checked(head.payload_bytes.get() as usize)?;
        Some((Bundle { head, class: *Class::ALL.get(usize::from(head.class))?, targets, payload }, rest))
    };
    let (bundle, rest) = parse(bytes).ok_or_else(malformed)?;
    *bytes = rest;
    Ok(bundle)
}

pub fn take_packet_head(bytes: &mut &[u8]) -> Result<PacketHead, Error> {
    let (head, rest) = PacketHead::read_from_prefix(bytes).map_err(|_| malformed())?;
    *bytes = rest;
    Ok(head)
}

fn malformed() -> Error {
    Code::Invalid.because("malformed packet")
}
