//! Writes a bundle's head in eight bytes, where all its fields would take sixty.
//!
//! In a large cluster most bundles hold a message or two, and the same few hundred *routes* cross a link again and
//! again. So a link's two sides number the routes. A route's first bundle is spelt out. After that a bundle has only
//! the number, and how far the channel has moved on since. A link loses nothing and keeps each class in order, so the
//! sides agree for as long as it is open.

use crate::bundle::{Bundle, Head, Target};
use crate::{Class, StationId};
use lanternfall_model::{Code, Error, Map, Micros, prefetch, wire};
use zerocopy::little_endian::{I32, U16};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// For each class. When the numbers run out they are given afresh, which also forgets the routes that are out of use.
const ROUTES_MAX: usize = 1 << 12;

/// A light client's link has about this many.
const FEW_ROUTES: usize = 4;

/// The low bits of `Short::route` are these, and above them are the class and the route's number.
const IS_SHORT: u16 = 1;
const HAS_STAMP: u16 = 2;
const CLASS_SHIFT: u32 = 2;
const NUMBER_SHIFT: u32 = 4;

/// A head for one target on a known route. If it has a stamp, the change of that follows in four bytes.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Short {
    route: U16,
    payload_bytes: U16,
    flags: u8,
    kept: u8,
    seq_change: i8,
    ack_change: i8,
}

/// Any other head. Its first byte is 0. With one target, it gives that route this number.
type Long<Targets> = (u8, u16, Head, Targets, usize);

/// What stays the same from one of a channel's bundles to the next, on one path.
#[derive(PartialEq, Eq, Hash)]
struct Route {
    stations: [StationId; 3],
    epochs: u64,
    path_and_hops: u16,
}

/// A route's number, and its last bundle's `seq` and `ack`.
#[derive(Clone, Copy)]
struct Numbered(u16, u32, u32);

/// One class of what a link sends.
#[derive(Default)]
pub struct Writer {
    routes: Map<Route, Numbered>,
    stamp: Micros,
}

/// All that a link receives.
#[derive(Default)]
pub struct Reader {
    /// Each route's last bundle.
    routes: [Vec<(Head, Target)>; 4],
    stamps: [Micros; 4],
}

impl Route {
    #[inline]
    fn of(head: Head, target: &Target) -> Route {
        Route {
            stations: [head.from, target.station, target.way],
            epochs: u64::from(target.epoch) << 32 | u64::from(target.ack_epoch),
            path_and_hops: u16::from_le_bytes([target.path, head.hops_left]),
        }
    }
}

impl Writer {
    #[inline]
    pub fn put(&mut self, bytes: &mut Vec<u8>, head: Head, targets: &[Target], payload: &[u8]) {
        if self.put_short(bytes, head, targets, payload.len()).is_none() {
            self.put_long(bytes, head, targets, payload.len());
        }
        self.stamp = if head.stamp == 0 { self.stamp } else { head.stamp };
        bytes.extend_from_slice(payload);
    }

    pub fn warm(&self, head: Head, target: &Target) {
        self.routes.get(&Route::of(head, target)).into_iter().for_each(prefetch);
    }

    pub fn warm_if_few(&self) {
        if self.routes.len() <= 2 * FEW_ROUTES {
            self.routes.iter().for_each(|(route, _)| prefetch(route));
        }
    }

    /// Writes nothing unless every field fits.
    #[inline]
    fn put_short(&mut self, bytes: &mut Vec<u8>, head: Head, targets: &[Target], payload_bytes: usize) -> Option<()> {
        let [target] = targets else { return None };
        let Numbered(number, seq, ack) = self.routes.get_mut(&Route::of(head, target))?;
        let (stamp_change, bits) = match head.stamp {
            0 => (None, IS_SHORT),
            stamp => (Some(i32::try_from(stamp.wrapping_sub(self.stamp) as i64).ok()?), IS_SHORT | HAS_STAMP),
        };
        let short = Short {
            route: (*number << NUMBER_SHIFT | (head.class as u16) << CLASS_SHIFT | bits).into(),
            payload_bytes: u16::try_from(payload_bytes).ok()?.into(),
            flags: target.flags,
            kept: target.kept.try_into().ok()?,
            seq_change: (target.seq.wrapping_sub(*seq) as i32).try_into().ok()?,
            ack_change: (target.ack.wrapping_sub(*ack) as i32).try_into().ok()?,
        };
        (*seq, *ack) = (target.seq, target.ack);
        bytes.extend_from_slice(short.as_bytes());
        bytes.extend(stamp_change.iter().flat_map(|change| change.to_le_bytes()));
        Some(())
    }

    #[cold]
    fn put_long(&mut self, bytes: &mut Vec<u8>, head: Head, targets: &[Target], payload_bytes: usize) {
        let mut number = 0;
        if let [target] = targets {
            let route = Route::of(head, target);
            if self.routes.len() == ROUTES_MAX && !self.routes.contains_key(&route) {
                self.routes.clear();
            }
            number = self.routes.get(&route).map_or(self.routes.len() as u16, |known| known.0);
            self.routes.insert(route, Numbered(number, target.seq, target.ack));
        }
        wire::put::<Long<&[Target]>>(bytes, &(0, number, head, targets, payload_bytes));
    }
}

impl Reader {
    /// After an error, it is of no further use.
    #[inline]
    pub fn take<'a, 'b: 'a>(
        &mut self,
        bytes: &mut &'b [u8],
        targets: &'a mut Vec<Target>,
    ) -> Result<Bundle<'a>, Error> {
        let is_short = bytes.first().is_some_and(|byte| u16::from(*byte) & IS_SHORT != 0);
        let taken = if is_short { self.take_short(bytes, targets) } else { self.take_long(bytes, targets) };
        let Some((head, payload)) = taken.and_then(|(head, size)| Some((head, bytes.split_off(..size)?))) else {
            return Err(Code::Invalid.because("malformed packet"));
        };
        if head.stamp != 0 {
            self.stamps[head.class as usize] = head.stamp;
        }
        Ok(Bundle { head, targets, payload })
    }

    /// Loads the first few routes.
    pub fn warm(&self, class: Class) {
        self.routes[class as usize].iter().take(FEW_ROUTES).for_each(prefetch);
    }

    /// Passes a bundle without taking it, and gives its route. It stops at a long head.
    #[inline]
    pub fn skip(&self, bytes: &mut &[u8]) -> Option<&(Head, Target)> {
        let (short, rest) = Short::read_from_prefix(bytes).ok()?;
        let route = Some(short.route.get()).filter(|route| route & IS_SHORT != 0)?;
        let stamp_bytes = if route & HAS_STAMP == 0 { 0 } else { size_of::<I32>() };
        *bytes = rest.get(stamp_bytes + usize::from(short.payload_bytes)..)?;
        self.routes[usize::from(route >> CLASS_SHIFT) % Class::ALL.len()].get(usize::from(route >> NUMBER_SHIFT))
    }

    #[inline]
    fn take_short(&mut self, bytes: &mut &[u8], targets: &mut Vec<Target>) -> Option<(Head, usize)> {
        let short: Short = take_fixed(bytes)?;
        let route = short.route.get();
        let class = usize::from(route >> CLASS_SHIFT) % Class::ALL.len();
        let stamp = match route & HAS_STAMP {
            0 => 0,
            _ => self.stamps[class].wrapping_add_signed(take_fixed::<I32>(bytes)?.into()),
        };
        let (head, last) = self.routes[class].get_mut(usize::from(route >> NUMBER_SHIFT))?;
        let seq = last.seq.wrapping_add_signed(short.seq_change.into());
        let ack = last.ack.wrapping_add_signed(short.ack_change.into());
        targets.clear();
        targets.push(Target { flags: short.flags, kept: short.kept.into(), seq, ack, ..*last });
        (last.seq, last.ack) = (seq, ack);
        Some((Head { stamp, ..*head }, short.payload_bytes.into()))
    }

    #[cold]
    fn take_long(&mut self, bytes: &mut &[u8], targets: &mut Vec<Target>) -> Option<(Head, usize)> {
        let (_, number, head, all, payload_bytes): Long<Vec<Target>> = wire::take(bytes).ok()?;
        if let [target] = all[..] {
            let routes = &mut self.routes[head.class as usize];
            if usize::from(number) == routes.len() && routes.len() < ROUTES_MAX {
                routes.push((head, target));
            }
            *routes.get_mut(usize::from(number))? = (head, target);
        }
        *targets = all;
        Some((head, payload_bytes))
    }
}

#[inline]
fn take_fixed<T: FromBytes>(bytes: &mut &[u8]) -> Option<T> {
    T::read_from_bytes(bytes.split_off(..size_of::<T>())?).ok()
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
        writer.put(&mut bytes, head, targets, payload);
        let mut rest = &bytes[..];
        let bundle = reader.take(&mut rest, &mut read_targets).unwrap();
        assert_eq!((bundle.head, bundle.targets, bundle.payload, rest.len()), (head, targets, payload, 0));
        bytes.len()
    }

    #[test]
    fn bundles_come_back_whole_though_the_numbers_for_routes_run_out() {
        let (mut random, mut writers, mut reader) = (Rng::with_seed(1), <[Writer; 4]>::default(), Reader::default());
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
        assert!(reader.routes.iter().all(|routes| routes.len() == ROUTES_MAX));
    }

    #[test]
    fn a_known_route_costs_eight_bytes_also_as_its_numbers_wrap() {
        let (mut writer, mut reader) = (Writer::default(), Reader::default());
        let mut size =
            |seq| carry(&mut writer, &mut reader, head(Class::Requests, 0), &[target(5, seq, seq)], &[0; 100]);
        size(u32::MAX - 1);
        assert_eq!([u32::MAX, 0, 1].map(size), [108; 3]);
    }

    #[test]
    fn a_bundle_that_is_cut_short_or_names_an_unknown_route_is_refused() {
        let (mut writer, mut bytes) = (Writer::default(), [Vec::new(), Vec::new()]);
        bytes.iter_mut().for_each(|bytes| writer.put(bytes, head(Class::Log, 9), &[target(5, 1, 1)], b"payload"));
        let is_read = |mut bytes: &[u8]| Reader::default().take(&mut bytes, &mut Vec::new()).is_ok();
        let [first, second] = bytes;
        assert!(is_read(&first) && !is_read(&second));
        assert!((0..first.len()).all(|length| !is_read(&first[..length])));
    }
}
