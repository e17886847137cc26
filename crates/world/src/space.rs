//! A frame that has been checked, and can say who is within a sphere.
//!
//! Every avatar may move in every frame, so the index is built afresh, and only if someone asks. It is a k-d tree. A grid is
//! twice as quick on an even crowd, but five times slower once one avatar stands far away (journal/frames.md).

use kiddo::{ImmutableKdTree, SquaredEuclidean};
use lanternfall_model::presence::check_bare;
use lanternfall_model::space::{Frame, Point, Positions, Sphere, is_in_range};
use lanternfall_model::{Code, Error, Name, Set, limits};
use std::{cell::OnceCell, rc::Rc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// About the memory of a frame with its index, and of each position beside its encoding.
const SNAPSHOT_BYTES: usize = 2 << 10;
const POSITION_BYTES: usize = 64;
/// The tree rounds its distances in its own way. So it is asked for a little more, and `Sphere::contains` decides.
const SEARCH_MARGIN: f32 = 1.0001;

/// A frame's avatars. Frames with the same ones share it.
struct Roster {
    ids: Vec<Name>,
    hashes: Vec<u64>,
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
        Ok(Roster { ids, hashes })
    }
}

pub struct Snapshot {
    pub frame: Frame,
    roster: Rc<Roster>,
    points: Vec<Point>,
    tree: OnceCell<ImmutableKdTree<f32, 3>>,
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
        let points = Vec::from_iter(frame.positions.points());
        if let Some(at) = points.iter().position(|point| !is_in_range(*point)) {
            let (id, most) = (&roster.ids[at], limits::COORDINATE_MAX);
            return Err(Code::Invalid.because(format!("the coordinates of {id} must be within {most:e} of 0")));
        }
        Ok(Snapshot { frame, roster, points, tree: OnceCell::new() })
    }

    pub fn bytes(&self) -> usize {
        SNAPSHOT_BYTES + 2 * self.frame.positions.bytes() + POSITION_BYTES * self.points.len()
    }

    fn visit(&self, sphere: Sphere, mut visit: impl FnMut(usize)) {
        if self.points.is_empty() {
            return;
        }
        let build = || ImmutableKdTree::new_from_slice(&self.points).expect("its buckets take any points");
        let reach = sphere.radius * sphere.radius * SEARCH_MARGIN + f32::MIN_POSITIVE;
        let search = self.tree.get_or_init(build).query(&sphere.center).within::<SquaredEuclidean<f32>>(reach);
        search.unsorted().visit(|found| {
            if sphere.contains(self.points[found.item as usize]) {
                visit(found.item as usize);
            }
        });
    }

    /// The nearest in the sphere, with ties in order of id, and how many it has in all.
    pub fn near(&self, sphere: Sphere, limit: usize) -> (Vec<(Name, Point)>, usize) {
        let (ids, mut found) = (&self.roster.ids, Vec::with_capacity(64));
        // The bits of numbers that are not negative are in the numbers' order.
        self.visit(sphere, |at| found.push((sphere.squared_distance(self.points[at]).to_bits(), at)));
        let order = |a: &(u32, usize), b: &(u32, usize)| a.0.cmp(&b.0).then_with(|| ids[a.1].cmp(&ids[b.1]));
        let in_sphere = found.len();
        if limit < in_sphere {
            found.select_nth_unstable_by(limit, order);
            found.truncate(limit);
        }
        found.sort_unstable_by(order);
        (found.into_iter().map(|(_, at)| (ids[at].clone(), self.points[at])).collect(), in_sphere)
    }

    /// In order of id.
    pub fn inside(&self, sphere: Sphere) -> Vec<&Name> {
        let mut ids = Vec::with_capacity(64);
        self.visit(sphere, |at| ids.push(&self.roster.ids[at]));
        ids.sort_unstable();
        ids
    }

    /// A hash of who is in the sphere, whatever their places in the frame, and how many those are.
    pub fn digest(&self, sphere: Sphere) -> (u64, usize) {
        let (mut digest, mut count) = (0_u64, 0);
        self.visit(sphere, |at| (digest, count) = (digest.wrapping_add(self.roster.hashes[at]), count + 1));
        (digest, count)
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
            for _ in 0..10 {
                let sphere = Sphere { center: point(), radius: point()[0].abs() };
                let mut expected = Vec::from_iter(crowd.iter().filter(|(_, point)| sphere.contains(*point)).cloned());
                expected.sort_by_key(|(id, _)| id.clone());
                assert!(frame.inside(sphere).into_iter().eq(expected.iter().map(|(id, _)| id)));
                expected.sort_by(|a, b| sphere.squared_distance(a.1).total_cmp(&sphere.squared_distance(b.1)));
                assert_eq!(frame.near(sphere, 3).0, expected[..expected.len().min(3)]);
                assert_eq!(frame.digest(sphere), (reversed.digest(sphere).0, expected.len()));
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
