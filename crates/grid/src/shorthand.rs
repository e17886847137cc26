//! Writes a bundle's head in eight bytes, where all its fields would take sixty.
//!
//! In a large cluster most bundles hold a message or two, and the same few hundred *routes* cross a link again and
//! again. So a link's two sides number the routes. A route's first bundle is spelt out. After that a bundle has only
//! the number, and how far the channel has moved on since. A link loses nothing and keeps each class in order, so the
//! sides agree for as long as it is open.
//!
//! A channel keeps the numbers of its own routes, and a route that is being forwarded keeps its number on the next link.
//! Such a `Ticket` lets a bundle be written with no search. A forwarded bundle's changes are the same on both links, so
//! only its number and stamp are replaced. The writer itself remembers only the routes that nobody holds a ticket for.

use crate::bundle::{Bundle, Head, Target};
use crate::{Class, StationId};
use lanternfall_model::{Map, Micros, prefetch, wire};
use std::num::NonZeroU32;

/// For each class. When the numbers run out they are given afresh, which also forgets the routes that are out of use.
const ROUTES_MAX: u16 = 1 << 12;

/// A light client's link has about this many.
const FEW_ROUTES: usize = 4;

/// A short head is for one target on a known route. It is a little-endian `u64`: two bytes for the route, and its `Step`.
/// If it has a stamp, the change of that follows in four bytes. The low bits are these, and then come the class and the number.
const IS_SHORT: u16 = 1;
const HAS_STAMP: u16 = 2;
const CLASS_SHIFT: u32 = 2;
const NUMBER_SHIFT: u32 = 4;

/// How a bundle differs from the last on its route: the upper six bytes of a short head. It is kept as one word, since a
/// load that joins several stores must wait for every earlier store, and those miss the cache.
#[derive(Clone, Copy)]
pub struct Step(u64);

/// Any other head. Its first byte is 0. With one target, it gives that route this number.
type Long<Targets> = (u8, u16, Head, Targets, usize);

/// What stays the same from one of a channel's bundles to the next, on one path.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub from: StationId,
    pub station: StationId,
    way: StationId,
    epoch: u32,
    ack_epoch: u32,
    path: u8,
    hops_left: u8,
}

/// The `seq` and `ack` of a route's last bundle.
#[derive(Clone, Copy, Default)]
pub struct Position {
    seq: u32,
    ack: u32,
}

/// A span in which a writer gives no number twice. No two of a station's links have the same.
pub type Era = NonZeroU32;

/// A route's number on one of the station's links. It is good while that link's writer is in the same era.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub era: Era,
    pub link: u16,
    pub number: u16,
}

/// Where a route's last bundle went.
#[derive(Clone, Copy)]
pub enum Onward {
    Link(Ticket),
    /// Perhaps to the channel with this key. That is only a hint.
    Channel(u32),
}

/// All that forwarding a bundle needs of its route. Four fit in a line of the processor's cache.
pub struct Hop {
    position: Position,
    pub onward: Onward,
}

/// A bundle whose head has been read, and not yet spelt out.
pub struct Taken<'a> {
    pub class: Class,
    pub stamp: Micros,
    pub payload: &'a [u8],
    pub form: Form,
}

#[derive(Clone, Copy)]
pub enum Form {
    Short {
        number: u16,
        step: Step,
    },
    /// Its targets are in the caller's list. With only one, it has a number.
    Long {
        number: Option<u16>,
        hops_left: u8,
        from: StationId,
    },
}

/// One class of what a link sends.
pub struct Writer {
    pub era: Era,
    /// How many numbers it has given in this era.
    numbered: u16,
    routes: Map<Route, (u16, Position)>,
    stamp: Micros,
}

/// All that a link receives, by class and number.
#[derive(Default)]
pub struct Reader {
    hops: [Vec<Hop>; 4],
    routes: [Vec<Route>; 4],
    stamps: [Micros; 4],
}

impl Route {
    #[inline]
    fn of(
        &Head { from, hops_left, .. }: &Head,
        &Target { station, way, epoch, ack_epoch, path, .. }: &Target,
    ) -> Route {
        Route { from, station, way, epoch, ack_epoch, path, hops_left }
    }
}

impl Onward {
    pub const UNKNOWN: Onward = Onward::Channel(u32::MAX);
}

impl Position {
    #[inline]
    pub fn of(target: &Target) -> Position {
        Position { seq: target.seq, ack: target.ack }
    }

    /// None unless every field fits.
    #[inline]
    pub fn step_to(self, target: &Target, payload: &[u8]) -> Option<Step> {
        let [size_low, size_high] = u16::try_from(payload.len()).ok()?.to_le_bytes();
        let kept = target.kept.try_into().ok()?;
        let seq_change = i8::try_from(target.seq.wrapping_sub(self.seq) as i32).ok()? as u8;
        let ack_change = i8::try_from(target.ack.wrapping_sub(self.ack) as i32).ok()? as u8;
        Some(Step(u64::from_le_bytes([0, 0, size_low, size_high, target.flags, kept, seq_change, ack_change])))
    }

    #[inline]
    fn advance(&mut self, Step(word): Step) {
        let [.., seq_change, ack_change] = word.to_le_bytes();
        self.seq = self.seq.wrapping_add_signed((seq_change as i8).into());
        self.ack = self.ack.wrapping_add_signed((ack_change as i8).into());
    }
}

impl Step {
    #[inline]
    fn payload_bytes(self) -> usize {
        usize::from((self.0 >> 16) as u16)
    }

    #[inline]
    pub fn flags(self) -> u8 {
        self.0.to_le_bytes()[4]
    }

    #[inline]
    fn kept(self) -> u16 {
        self.0.to_le_bytes()[5].into()
    }

    #[inline]
    fn head(self, route: u16) -> [u8; 8] {
        (self.0 | u64::from(route)).to_le_bytes()
    }
}

impl Writer {
    pub fn new(era: Era) -> Writer {
        Writer { era, numbered: 0, routes: Map::default(), stamp: 0 }
    }

    /// If so, it must begin an era before its next bundle.
    pub fn is_out_of_numbers(&self) -> bool {
        self.numbered == ROUTES_MAX
    }

    pub fn begin_era(&mut self, era: Era) {
        *self = Writer { stamp: self.stamp, ..Writer::new(era) };
    }

    /// For a bundle that has no ticket.
    pub fn put(&mut self, bytes: &mut Vec<u8>, head: Head, targets: &[Target], payload: &[u8]) {
        let [target] = targets else { return self.put_long(bytes, 0, head, targets, payload) };
        let route = Route::of(&head, target);
        let known = self.routes.get(&route).copied();
        let number = self.put_after(bytes, known, head, target, payload);
        self.routes.insert(route, (number, Position::of(target)));
    }

    /// `known` is the route's number in this era and its position, if it has had a bundle. Returns its number.
    #[inline]
    pub fn put_after(
        &mut self,
        bytes: &mut Vec<u8>,
        known: Option<(u16, Position)>,
        head: Head,
        target: &Target,
        payload: &[u8],
    ) -> u16 {
        if let Some((number, position)) = known
            && let Some(step) = position.step_to(target, payload)
            && self.put_short(bytes, number, head.class, head.stamp, step, payload)
        {
            return number;
        }
        let number = known.map_or(self.numbered, |(number, _)| number);
        self.numbered += u16::from(known.is_none());
        self.put_long(bytes, number, head, &[*target], payload);
        number
    }

    /// Writes nothing if the stamp does not fit. Says whether it did.
    #[inline(always)]
    pub fn put_short(
        &mut self,
        bytes: &mut Vec<u8>,
        number: u16,
        class: Class,
        stamp: Micros,
        step: Step,
        payload: &[u8],
    ) -> bool {
        let route = number << NUMBER_SHIFT | (class as u16) << CLASS_SHIFT | IS_SHORT;
        if stamp == 0 {
            bytes.extend_from_slice(&step.head(route));
        } else {
            let Ok(change) = i32::try_from(stamp.wrapping_sub(self.stamp) as i64) else { return false };
            bytes.extend_from_slice(&step.head(route | HAS_STAMP));
            bytes.extend_from_slice(&change.to_le_bytes());
            self.stamp = stamp;
        }
        bytes.extend_from_slice(payload);
        true
    }

    #[cold]
    fn put_long(&mut self, bytes: &mut Vec<u8>, number: u16, head: Head, targets: &[Target], payload: &[u8]) {
        wire::put::<Long<&[Target]>>(bytes, &(0, number, head, targets, payload.len()));
        self.stamp = if head.stamp == 0 { self.stamp } else { head.stamp };
        bytes.extend_from_slice(payload);
    }
}

impl Reader {
    /// None if the bytes are malformed, and the reader is then of no further use.
    #[inline(always)]
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8], targets: &mut Vec<Target>) -> Option<Taken<'a>> {
        let is_short = u16::from(*bytes.first()?) & IS_SHORT != 0;
        if is_short { self.take_short(bytes) } else { self.take_long(bytes, targets) }
    }

    /// Takes what `take` has just returned, and the same list.
    #[inline]
    pub fn spell_out<'a>(&self, taken: &Taken<'a>, targets: &'a mut Vec<Target>) -> Bundle<'a> {
        let Taken { class, stamp, payload, form } = *taken;
        let (from, hops_left) = match form {
            Form::Long { from, hops_left, .. } => (from, hops_left),
            Form::Short { number, step } => {
                let Route { from, station, way, epoch, ack_epoch, path, hops_left } = *self.route(class, number);
                let Position { seq, ack } = self.hop(class, number).position;
                targets.clear();
                targets.push(Target {
                    station,
                    way,
                    path,
                    flags: step.flags(),
                    kept: step.kept(),
                    epoch,
                    seq,
                    ack_epoch,
                    ack,
                });
                (from, hops_left)
            }
        };
        Bundle { head: Head { class, hops_left, from, stamp }, targets, payload }
    }

    #[inline]
    pub fn route(&self, class: Class, number: u16) -> &Route {
        &self.routes[class as usize][usize::from(number)]
    }

    #[inline]
    pub fn hop(&self, class: Class, number: u16) -> &Hop {
        &self.hops[class as usize][usize::from(number)]
    }

    #[inline]
    pub fn set_onward(&mut self, class: Class, number: u16, onward: Onward) {
        self.hops[class as usize][usize::from(number)].onward = onward;
    }

    /// Loads the first few routes.
    pub fn warm(&self, class: Class) {
        self.hops[class as usize].first().into_iter().for_each(prefetch);
        self.routes[class as usize].iter().take(FEW_ROUTES).for_each(prefetch);
    }

    /// Passes a bundle without taking it, and gives its route. It stops at a long head.
    #[inline]
    pub fn skip(&self, bytes: &mut &[u8]) -> Option<(&Hop, &Route)> {
        let mut rest = *bytes;
        let (route, step) = take_head(&mut rest).filter(|(route, _)| route & IS_SHORT != 0)?;
        let stamp_bytes = if route & HAS_STAMP == 0 { 0 } else { size_of::<i32>() };
        *bytes = rest.get(stamp_bytes + step.payload_bytes()..)?;
        let (class, number) = place_of(route);
        self.hops[class].get(usize::from(number)).zip(self.routes[class].get(usize::from(number)))
    }

    #[inline(always)]
    fn take_short<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Taken<'a>> {
        let (route, step) = take_head(bytes)?;
        let (class, number) = place_of(route);
        let mut stamp = 0;
        if route & HAS_STAMP != 0 {
            stamp = self.stamps[class].wrapping_add_signed(i32::from_le_bytes(take_fixed(bytes)?).into());
            self.stamps[class] = stamp;
        }
        self.hops[class].get_mut(usize::from(number))?.position.advance(step);
        let payload = bytes.split_off(..step.payload_bytes())?;
        Some(Taken { class: Class::ALL[class], stamp, payload, form: Form::Short { number, step } })
    }

    #[cold]
    fn take_long<'a>(&mut self, bytes: &mut &'a [u8], targets: &mut Vec<Target>) -> Option<Taken<'a>> {
        let (_, number, head, all, payload_bytes): Long<Vec<Target>> = wire::take(bytes).ok()?;
        let Head { class, hops_left, from, stamp } = head;
        if let [target] = &all[..] {
            let (hops, routes) = (&mut self.hops[class as usize], &mut self.routes[class as usize]);
            let hop = Hop { position: Position::of(target), onward: Onward::UNKNOWN };
            if usize::from(number) == hops.len() && number < ROUTES_MAX {
                hops.push(hop);
                routes.push(Route::of(&head, target));
            } else {
                *hops.get_mut(usize::from(number))? = hop;
                routes[usize::from(number)] = Route::of(&head, target);
            }
        }
        if stamp != 0 {
            self.stamps[class as usize] = stamp;
        }
        let form = Form::Long { number: (all.len() == 1).then_some(number), hops_left, from };
        *targets = all;
        Some(Taken { class, stamp, payload: bytes.split_off(..payload_bytes)?, form })
    }
}

impl Form {
    #[inline]
    pub fn number(self) -> Option<u16> {
        match self {
            Form::Short { number, .. } => Some(number),
            Form::Long { number, .. } => number,
        }
    }
}

/// The two parts of a short head.
#[inline(always)]
fn take_head(bytes: &mut &[u8]) -> Option<(u16, Step)> {
    let word = u64::from_le_bytes(take_fixed(bytes)?);
    Some((word as u16, Step(word & !u64::from(u16::MAX))))
}

#[inline(always)]
fn take_fixed<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// The class and the number.
#[inline(always)]
fn place_of(route: u16) -> (usize, u16) {
    (usize::from(route >> CLASS_SHIFT) % Class::ALL.len(), route >> NUMBER_SHIFT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use fastrand::Rng;

    fn head(class: Class, stamp: Micros) -> Head {
        Head { class, hops_left: 7, from: u64::MAX - 1, stamp }
    }

    fn target(station: StationId, seq: u32, ack: u32) -> Target {
        Target { station, way: 1 << 62, path: 1, flags: 0xe1, kept: 9, epoch: !0, seq, ack_epoch: !1, ack }
    }

    /// Returns how many bytes the bundle took.
    fn carry(writer: &mut Writer, reader: &mut Reader, head: Head, targets: &[Target], payload: &[u8]) -> usize {
        let (mut bytes, mut read_targets) = (Vec::new(), Vec::new());
        if writer.is_out_of_numbers() {
            writer.begin_era(writer.era.saturating_add(1));
        }
        writer.put(&mut bytes, head, targets, payload);
        let mut rest = &bytes[..];
        let taken = reader.take(&mut rest, &mut read_targets).unwrap();
        let bundle = reader.spell_out(&taken, &mut read_targets);
        assert_eq!((bundle.head, bundle.targets, bundle.payload, rest.len()), (head, targets, payload, 0));
        bytes.len()
    }

    #[test]
    fn bundles_come_back_whole_though_the_numbers_for_routes_run_out() {
        let (mut random, mut writers, mut reader) =
            (Rng::with_seed(1), [Era::MIN; 4].map(Writer::new), Reader::default());
        let mut short = 0;
        for _ in 0..200_000 {
            // Most fields fit a short head, and some only just.
            let (class, stamp) = (random.usize(..4), [0, random.u64(..1 << 32)][random.usize(..2)]);
            let any = |_| Target {
                kept: random.u16(..300),
                ..target(random.u64(..ROUTES_MAX as u64 + 10), random.u32(..200), random.u32(..200))
            };
            let targets: Vec<_> = (0..1 + stamp % 2).map(any).collect();
            let payload = vec![class as u8; if random.u16(..1_000) == 0 { 1 << 16 } else { random.usize(..20) }];
            let size = carry(&mut writers[class], &mut reader, head(Class::ALL[class], stamp), &targets, &payload);
            short += usize::from(size - payload.len() <= 12);
        }
        assert!(short > 10_000, "{short}");
        assert!(reader.routes.iter().all(|routes| routes.len() == usize::from(ROUTES_MAX)));
    }

    #[test]
    fn a_known_route_costs_eight_bytes_also_as_its_numbers_wrap() {
        let (mut writer, mut reader) = (Writer::new(Era::MIN), Reader::default());
        let mut size =
            |seq| carry(&mut writer, &mut reader, head(Class::Requests, 0), &[target(5, seq, seq)], &[0; 100]);
        size(u32::MAX - 1);
        assert_eq!([u32::MAX, 0, 1].map(size), [108; 3]);
    }

    #[test]
    fn a_short_head_has_the_layout_of_release_0_3_0() {
        let (mut writer, mut bytes) = (Writer::new(Era::MIN), Vec::new());
        writer.put(&mut bytes, head(Class::Streams, 0), &[target(4, 0, 0)], b"");
        writer.put(&mut bytes, head(Class::Streams, 1_000), &[target(5, 10, 10)], b"");
        bytes.clear();
        writer.put(&mut bytes, head(Class::Streams, 998), &[target(5, 13, 9)], b"ab");
        // Route 1, class 1 and both low bits; the size; flags; kept; the changes of seq, ack and stamp; the payload.
        assert_eq!(bytes, [0x17, 0, 2, 0, 0xe1, 9, 3, 0xff, 0xfe, 0xff, 0xff, 0xff, b'a', b'b']);
    }

    #[test]
    fn a_bundle_that_is_cut_short_or_names_an_unknown_route_is_refused() {
        let (mut writer, mut bytes) = (Writer::new(Era::MIN), [Vec::new(), Vec::new()]);
        bytes.iter_mut().for_each(|bytes| writer.put(bytes, head(Class::Log, 9), &[target(5, 1, 1)], b"payload"));
        let is_read = |mut bytes: &[u8]| Reader::default().take(&mut bytes, &mut Vec::new()).is_some();
        let [first, second] = bytes;
        assert!(is_read(&first) && !is_read(&second));
        assert!((0..first.len()).all(|length| !is_read(&first[..length])));
    }
}
