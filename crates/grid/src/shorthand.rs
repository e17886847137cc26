//! Writes a bundle's head in about eight bytes, where all its fields would take sixty.
//!
//! In a large cluster most bundles hold one short message, and the same few thousand *routes* cross a link again and
//! again. So a link's two sides number the routes. A route is spelt out the first time. After that a bundle has only
//! its number, and how far the channel has moved on since. A link loses nothing and keeps each class in order, so the
//! sides agree for as long as it is open.

use crate::bundle::{Bundle, Head, Target};
use crate::{Class, StationId};
use lanternfall_model::{Code, Error, Map, Micros, wire};
use serde::{Deserialize, Serialize};

/// For each class. When the numbers run out they are given afresh, which also forgets the routes that are out of use.
const ROUTES_MAX: usize = 4_096;

/// A bundle begins with one number: these bits, its class, and then the size of its payload.
const HAS_STAMP: usize = 1;
const IS_MULTICAST: usize = 2;
const CLASS_SHIFT: u32 = 2;
const SIZE_SHIFT: u32 = 4;
/// A target begins with its route's number, and below that this bit.
const IS_SPELT_OUT: usize = 1;

/// What stays the same from one of a channel's bundles to the next, on one path.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Route {
    from: StationId,
    station: StationId,
    way: StationId,
    epoch: u32,
    ack_epoch: u32,
    path: u8,
    hops_left: u8,
}

/// As of a route's last bundle.
#[derive(Clone, Copy, Default)]
struct Progress {
    seq: u32,
    ack: u32,
}

/// A target's flags and `kept`, and the changes of its `seq` and `ack`.
type Step = (u8, u16, i32, i32);

/// One class of what a link sends.
#[derive(Default)]
pub struct Writer {
    routes: Map<Route, (u16, Progress)>,
    stamp: Micros,
}

/// All that a link receives.
#[derive(Default)]
pub struct Reader {
    routes: [Vec<(Route, Progress)>; 4],
    stamps: [Micros; 4],
}

impl Writer {
    #[inline]
    pub fn put(&mut self, bytes: &mut Vec<u8>, head: Head, targets: &[Target], payload: &[u8]) {
        let (has_stamp, is_multicast) = (head.stamp != 0, targets.len() != 1);
        let bits = if has_stamp { HAS_STAMP } else { 0 } | if is_multicast { IS_MULTICAST } else { 0 };
        wire::put(bytes, &(payload.len() << SIZE_SHIFT | (head.class as usize) << CLASS_SHIFT | bits));
        if has_stamp {
            wire::put(bytes, &(head.stamp.wrapping_sub(std::mem::replace(&mut self.stamp, head.stamp)) as i64));
        }
        if is_multicast {
            wire::put(bytes, &targets.len());
        }
        targets.iter().for_each(|target| self.put_target(bytes, head, target));
        bytes.extend_from_slice(payload);
    }

    #[inline]
    fn put_target(&mut self, bytes: &mut Vec<u8>, Head { from, hops_left, .. }: Head, target: &Target) {
        let Target { station, way, path, flags, kept, epoch, seq, ack_epoch, ack } = *target;
        let (route, progress) =
            (Route { from, station, way, epoch, ack_epoch, path, hops_left }, Progress { seq, ack });
        let last = match self.routes.get_mut(&route) {
            Some((number, last)) => {
                wire::put(bytes, &(usize::from(*number) << 1));
                std::mem::replace(last, progress)
            }
            None => self.spell_out(bytes, route, progress),
        };
        let step: Step = (flags, kept, seq.wrapping_sub(last.seq) as i32, ack.wrapping_sub(last.ack) as i32);
        wire::put(bytes, &step);
    }

    #[cold]
    fn spell_out(&mut self, bytes: &mut Vec<u8>, route: Route, progress: Progress) -> Progress {
        if self.routes.len() == ROUTES_MAX {
            self.routes.clear();
        }
        let number = self.routes.len();
        self.routes.insert(route, (number as u16, progress));
        wire::put(bytes, &(number << 1 | IS_SPELT_OUT, route));
        Progress::default()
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
        let lead: usize = wire::take(bytes)?;
        let class = Class::ALL[(lead >> CLASS_SHIFT) % Class::ALL.len()];
        let mut head = Head { class, hops_left: 0, from: 0, stamp: 0 };
        if lead & HAS_STAMP != 0 {
            head.stamp = self.stamps[class as usize].wrapping_add_signed(wire::take(bytes)?);
            self.stamps[class as usize] = head.stamp;
        }
        targets.clear();
        for _ in 0..if lead & IS_MULTICAST != 0 { wire::take::<u16>(bytes)? } else { 1 } {
            let (route, progress) = take_route(&mut self.routes[class as usize], bytes)?;
            let (flags, kept, seq, ack): Step = wire::take(bytes)?;
            let (seq, ack) = (progress.seq.wrapping_add_signed(seq), progress.ack.wrapping_add_signed(ack));
            *progress = Progress { seq, ack };
            let Route { from, station, way, epoch, ack_epoch, path, hops_left } = *route;
            (head.from, head.hops_left) = (from, hops_left);
            targets.push(Target { station, way, path, flags, kept, epoch, seq, ack_epoch, ack });
        }
        let payload = bytes.split_off(..lead >> SIZE_SHIFT).ok_or_else(malformed)?;
        Ok(Bundle { head, targets, payload })
    }
}

#[inline]
fn take_route<'a>(
    routes: &'a mut Vec<(Route, Progress)>,
    bytes: &mut &[u8],
) -> Result<&'a mut (Route, Progress), Error> {
    let word: usize = wire::take(bytes)?;
    let number = word >> 1;
    if word & IS_SPELT_OUT != 0 && number < ROUTES_MAX {
        routes.truncate(number);
        routes.push((wire::take(bytes)?, Progress::default()));
    }
    routes.get_mut(number).ok_or_else(malformed)
}

fn malformed() -> Error {
    Code::Invalid.because("malformed packet")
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
        for _ in 0..100_000 {
            let (class, stamp) = (random.usize(..4), [0, random.u64(..)][random.usize(..2)]);
            let any = |_| target(random.u64(..2 * ROUTES_MAX as u64), random.u32(..), random.u32(..));
            let targets: Vec<_> = (0..1 + stamp % 3).map(any).collect();
            let payload = vec![class as u8; random.usize(..20)];
            carry(&mut writers[class], &mut reader, head(Class::ALL[class], stamp), &targets, &payload);
        }
        assert!(reader.routes.iter().all(|routes| routes.len() <= ROUTES_MAX));
    }

    #[test]
    fn a_known_route_costs_seven_bytes_also_as_its_numbers_wrap() {
        let (mut writer, mut reader) = (Writer::default(), Reader::default());
        let mut size =
            |seq| carry(&mut writer, &mut reader, head(Class::Requests, 0), &[target(5, seq, seq)], &[0; 100]);
        size(u32::MAX - 1);
        assert_eq!([u32::MAX, 0, 1].map(size), [107; 3]);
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
