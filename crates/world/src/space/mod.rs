//! A frame that has been checked, and can say who is within a sphere.
//!
//! Every avatar may move in every frame, so the index is built afresh, and only if someone asks. The quickest crate for that, a
//! k-d tree, took over half of what a position may cost in all (journal/frames.md).

mod cells;

use cells::{Cells, Spot};
use lanternfall_model::presence::check_bare;
use lanternfall_model::space::{Frame, Point, Positions, Sphere, is_in_range};
use lanternfall_model::{Code, Error, Name, Set, limits};
use std::{cell::OnceCell, rc::Rc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// About the memory of a frame with its index, and of each position beside its encoding.
const SNAPSHOT_BYTES: usize = 2 << 10;
const POSITION_BYTES: usize = 64;

/// A frame's avatars. Frames with the same ones share it.
struct Roster {
    ids: Vec<Name>,
    hashes: Vec<u64>,
    seed: u64,
}

impl Roster {
    fn of(positions: &Positions, seed: u64) -> Result<Roster, Error> {
        let count = positions.len();
        let (mut ids, mut hashes) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut seen = Set::with_capacity_and_hasher(count, Default::default());
        for id in positions.ids().take(count + 1) {
            check_bare("avatar", id)?;
            let hash = xxh3_64_with_seed(id.as_bytes(), seed);
            let is_new = seen.insert(hash);
            if !is_new {
                return Err(Code::Invalid.because(format!("the frame has two positions for {id}")));
            }
            ids.push(Name::new(id));
            hashes.push(hash);
        }
        if ids.len() != count {
            return Err(Code::Invalid.because("each position needs one id, in letters, digits and _ . -"));
        }
        Ok(Roster { ids, hashes, seed })
    }
}

pub struct Snapshot {
    pub frame: Frame,
    roster: Rc<Roster>,
    cells: OnceCell<Cells>,
}

impl Snapshot {
    /// `last` is the region's frame before, and must have had the same secret `seed`.
    pub fn of(frame: Frame, last: Option<&Snapshot>, seed: u64) -> Result<Snapshot, Error> {
        if frame.positions.len() > limits::FRAME_POSITIONS {
            return Err(Code::Limit.because(format!("a frame may have {} positions", limits::FRAME_POSITIONS)));
        }
        let roster = match last {
            Some(last) if frame.positions.has_ids_of(&last.frame.positions) => last.roster.clone(),
            _ => Rc::new(Roster::of(&frame.positions, seed)?),
        };
        if let Some(at) = frame.positions.points().position(|point| !is_in_range(point)) {
            let (id, most) = (&roster.ids[at], limits::COORDINATE_MAX);
            return Err(Code::Invalid.because(format!("the coordinates of {id} must be within {most:e} of 0")));
        }
        Ok(Snapshot { frame, roster, cells: OnceCell::new() })
    }

    pub fn bytes(&self) -> usize {
        SNAPSHOT_BYTES + 2 * self.frame.positions.bytes() + POSITION_BYTES * self.frame.positions.len()
    }

    fn cells(&self) -> &Cells {
        self.cells.get_or_init(|| Cells::of(&self.frame.positions))
    }

    /// Also returns how many it has looked at.
    fn inside(&self, sphere: Sphere) -> (Vec<Spot>, usize) {
        let (mut inside, mut count) = (Vec::with_capacity(128), 0);
        let looked_at = self.cells().around(sphere, |spots| inside.extend_from_slice(spots));
        // About half are inside, so a branch would often be guessed wrongly.
        for at in 0..inside.len() {
            inside[count] = inside[at];
            count += usize::from(sphere.contains(inside[at].point));
        }
        inside.truncate(count);
        (inside, looked_at)
    }

    /// The nearest in the sphere, with ties in order of id, and how many it has looked at.
    pub fn near(&self, sphere: Sphere, limit: usize) -> (Vec<(Name, Point)>, usize) {
        let (inside, looked_at) = self.inside(sphere);
        // The bits of numbers that are not negative are in the numbers' order, and whole numbers sort quickest.
        let key = |(spot, place): (&Spot, u64)| u64::from(sphere.squared_distance(spot.point).to_bits()) << 32 | place;
        let mut keys = Vec::from_iter(inside.iter().zip(0..).map(key));
        let spot = |key: &u64| inside[*key as u32 as usize];
        let id = |key: &u64| &self.roster.ids[spot(key).at as usize];
        keys.sort_unstable();
        keys.chunk_by_mut(|a, b| a >> 32 == b >> 32).take(limit).for_each(|ties| ties.sort_unstable_by_key(id));
        (keys.iter().take(limit).map(|key| (id(key).clone(), spot(key).point)).collect(), looked_at)
    }

    /// Who is in the sphere and not among `before`, and the other way round. All three are in order of id.
    pub fn entered_and_left(&self, sphere: Sphere, before: &[Name]) -> [Vec<Name>; 2] {
        let Roster { ids, hashes, seed } = &*self.roster;
        let mut now =
            Vec::from_iter(self.inside(sphere).0.iter().map(|spot| (hashes[spot.at as usize], Some(spot.at))));
        now.sort_unstable_by_key(|(hash, _)| *hash);
        let mut left = Vec::new();
        for id in before {
            match now.binary_search_by_key(&xxh3_64_with_seed(id.as_bytes(), *seed), |(hash, _)| *hash) {
                Ok(stayed) => now[stayed].1 = None,
                Err(_) => left.push(id.clone()),
            }
        }
        let mut entered = Vec::from_iter(now.iter().filter_map(|(_, at)| Some(ids[(*at)? as usize].clone())));
        entered.sort_unstable();
        [entered, left]
    }

    /// A hash of who is in the sphere, whatever their places in the frame, and how many it has looked at.
    pub fn digest(&self, sphere: Sphere) -> (u64, usize) {
        let (hashes, mut digest) = (&self.roster.hashes[..], 0_u64);
        let part = |spot: &Spot| hashes[spot.at as usize] & u64::from(sphere.contains(spot.point)).wrapping_neg();
        let looked_at =
            self.cells().around(sphere, |spots| digest = spots.iter().map(part).fold(digest, u64::wrapping_add));
        (digest, looked_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn snapshot(positions: impl IntoIterator<Item = (impl AsRef<str>, Point)>) -> Result<Snapshot, Error> {
        Snapshot::of(Frame { number: 1, positions: positions.into_iter().collect() }, None, 7)
    }

    #[test]
    fn searches_agree_with_a_scan_however_the_crowd_stands() {
        let mut random = fastrand::Rng::with_seed(1);
        for round in 0..400 {
            let count = if round % 40 == 0 { limits::FRAME_POSITIONS } else { random.usize(..300) };
            // Few distinct values put many avatars on one spot, and on the sphere's surface.
            let (values, unit) = ([(); 3].map(|()| 1 << random.u32(..9)), [1.0, 0.1, 1e-20, 1e9][random.usize(..4)]);
            let mut point = || values.map(|values: i32| (random.i32(0..values) - values / 2) as f32 * unit);
            let crowd = Vec::from_iter((0..count).map(|at| (Name::new(at.to_string()), point())));
            let (frame, reversed) = (snapshot(crowd.clone()).unwrap(), snapshot(crowd.iter().cloned().rev()).unwrap());
            let (mut before, mut digest) = (Vec::new(), 0);
            for _ in 0..10 {
                let sphere = Sphere { center: point(), radius: point()[0].abs() };
                let mut expected = Vec::from_iter(crowd.iter().filter(|(_, point)| sphere.contains(*point)).cloned());
                expected.sort_by_key(|(id, _)| id.clone());
                let ids = Vec::from_iter(expected.iter().map(|(id, _)| id.clone()));
                let only_in = |a: &[Name], b: &[Name]| {
                    Vec::from_iter(a.iter().filter(|id| b.binary_search(id).is_err()).cloned())
                };
                assert_eq!(frame.entered_and_left(sphere, &before), [only_in(&ids, &before), only_in(&before, &ids)]);
                assert_eq!(frame.digest(sphere).0 == digest, ids == before);
                (before, digest) = (ids, reversed.digest(sphere).0);
                expected.sort_by(|a, b| sphere.squared_distance(a.1).total_cmp(&sphere.squared_distance(b.1)));
                assert_eq!(frame.near(sphere, 3).0, expected[..expected.len().min(3)]);
                assert_eq!(frame.near(sphere, usize::MAX).0, expected);
            }
        }
    }

    #[test]
    fn a_frame_with_a_bad_id_or_coordinate_is_refused() {
        for id in ["", "a b", "r:a", "ada"] {
            assert_eq!(snapshot([("ada", [0.0; 3]), (id, [0.0; 3])]).err().map(|it| it.code), Some(Code::Invalid));
        }
        assert!([f32::NAN, f32::INFINITY, -1e13].iter().all(|bad| snapshot([("ada", [0.0, *bad, 0.0])]).is_err()));
    }
}
