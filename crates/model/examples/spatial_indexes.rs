//! Compares spatial indexes on one frame's work: index 5,000 avatars, and find about twenty of them for each of 500 sensors.

use kiddo::{ImmutableKdTree, SquaredEuclidean};
use rstar::{RTree, primitives::GeomWithData};
use std::{hint::black_box, time::Instant};

type Point = [f32; 3];
const AVATARS: usize = 5_000;
const RADIUS: f32 = 9.3;

trait Index {
    fn of(points: &[Point]) -> Self;
    fn within(&self, center: Point, radius: f32, visit: impl FnMut(u32));
}

fn is_within(a: Point, b: Point, radius: f32) -> bool {
    (0..3).map(|axis| (a[axis] - b[axis]).powi(2)).sum::<f32>() <= radius * radius
}

impl Index for Vec<Point> {
    fn of(points: &[Point]) -> Self {
        points.to_vec()
    }

    fn within(&self, center: Point, radius: f32, mut visit: impl FnMut(u32)) {
        (0..).zip(self).filter(|(_, point)| is_within(**point, center, radius)).for_each(|(at, _)| visit(at));
    }
}

impl Index for ImmutableKdTree<f32, 3> {
    fn of(points: &[Point]) -> Self {
        Self::new_from_slice(points).unwrap()
    }

    fn within(&self, center: Point, radius: f32, mut visit: impl FnMut(u32)) {
        self.query(&center).within::<SquaredEuclidean<f32>>(radius * radius).unsorted().visit(|it| visit(it.item));
    }
}

impl Index for RTree<GeomWithData<Point, u32>> {
    fn of(points: &[Point]) -> Self {
        RTree::bulk_load((0..).zip(points).map(|(at, point)| GeomWithData::new(*point, at)).collect())
    }

    fn within(&self, center: Point, radius: f32, mut visit: impl FnMut(u32)) {
        self.locate_within_distance(center, radius * radius).for_each(|it| visit(it.data));
    }
}

/// Equal cells over the two widest axes of the points' box, filled by a counting sort.
struct Grid {
    /// Each with its lowest value and its cells to the unit.
    axes: [(usize, f32, f32); 2],
    side: usize,
    starts: Vec<u32>,
    points: Vec<(Point, u32)>,
}

impl Grid {
    fn cell(&self, point: Point) -> [usize; 2] {
        self.axes.map(|(axis, low, scale)| (((point[axis] - low) * scale) as usize).min(self.side - 1))
    }
}

impl Index for Grid {
    fn of(points: &[Point]) -> Grid {
        let side = (points.len() / 4).isqrt().max(1);
        let mut axes = [0, 1, 2].map(|axis| {
            let (low, high) = points.iter().fold((f32::MAX, f32::MIN), |(a, b), it| (a.min(it[axis]), b.max(it[axis])));
            (axis, low, side as f32 / (high - low))
        });
        axes.sort_by(|a, b| a.2.total_cmp(&b.2));
        let mut grid = Grid { axes: [axes[0], axes[1]], side, starts: vec![0; side * side + 1], points: Vec::new() };
        let cells = Vec::from_iter(points.iter().map(|it| grid.cell(*it)).map(|[x, y]| y * side + x));
        cells.iter().for_each(|cell| grid.starts[*cell] += 1);
        (1..grid.starts.len()).for_each(|at| grid.starts[at] += grid.starts[at - 1]);
        grid.points = vec![Default::default(); points.len()];
        for (at, cell) in cells.into_iter().enumerate() {
            grid.starts[cell] -= 1;
            grid.points[grid.starts[cell] as usize] = (points[at], at as u32);
        }
        grid
    }

    fn within(&self, center: Point, radius: f32, mut visit: impl FnMut(u32)) {
        let [[left, top], [right, bottom]] = [-radius, radius].map(|by| self.cell(center.map(|it| it + by)));
        for row in (top..=bottom).map(|y| y * self.side) {
            let points = &self.points[self.starts[row + left] as usize..self.starts[row + right + 1] as usize];
            points.iter().filter(|(point, _)| is_within(*point, center, radius)).for_each(|(_, at)| visit(*at));
        }
    }
}

fn time<I: Index>(name: &str, frames: &[Vec<Point>]) {
    let (mut builds, mut queries, mut found) = (Vec::new(), Vec::new(), 0);
    for points in frames {
        let began = Instant::now();
        let index = black_box(I::of(points));
        builds.push(began.elapsed().as_nanos() as usize / AVATARS);
        let began = Instant::now();
        points
            .iter()
            .step_by(10)
            .for_each(|it| index.within(*it, RADIUS, |at| found += usize::from(black_box(at) < !0)));
        queries.push(began.elapsed().as_nanos() as usize / (AVATARS / 10));
    }
    let [build, query] = [builds, queries].map(|mut all| *all.select_nth_unstable(frames.len() / 2).1);
    println!("| {name} | {build} | {query} | {} | {} |", build + query / 10, found / frames.len() / (AVATARS / 10));
}

fn main() {
    let mut random = fastrand::Rng::with_seed(1);
    for layout in ["hills", "flat", "flat, y up", "one far away", "tower", "a tenth on one spot"] {
        let mut point = |at: usize| {
            let [x, y, z] = [(); 3].map(|()| random.f32());
            match layout {
                "hills" => [256.0 * x, 256.0 * y, 4.0 * z],
                "flat, y up" => [256.0 * x, 0.0, 256.0 * y],
                "one far away" if at == 1 => [1e6, 1e6, 0.0],
                "tower" => [64.0 * x, 64.0 * y, 20.0 * (16.0 * z).floor()],
                "a tenth on one spot" if at < AVATARS / 10 => [128.0, 128.0, 0.0],
                _ => [256.0 * x, 256.0 * y, 0.0],
            }
        };
        let frames = Vec::from_iter((0..40).map(|_| Vec::from_iter((0..AVATARS).map(&mut point))));
        println!("\n| {layout} | ns to index a position | ns a query | ns a position in all | found |");
        time::<Vec<Point>>("scan", &frames);
        time::<Grid>("grid", &frames);
        time::<ImmutableKdTree<f32, 3>>("kiddo", &frames);
        time::<RTree<_>>("rstar", &frames);
    }
}
