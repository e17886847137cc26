//! A spatial index that is cheap to build: equal cells over the two widest axes, filled by one counting sort.
//!
//! A grid over the crowd's bounding box puts everyone in one cell as soon as one avatar stands far away. So here the cells' size
//! comes from the usual gap in a sample, and the grid repeats across space. Far places then share cells, which costs only a check.

use lanternfall_model::space::{Point, Positions, Sphere};

const POINTS_PER_CELL_MAX: usize = 8;
const SAMPLES: usize = 64;
/// Covers the rounding in `Sphere::contains`, and squares that are too small to tell from zero.
const REACH_FACTOR: f32 = 1.0001;
const REACH_LEAST: f32 = 1e-18;

#[derive(Clone, Copy, Default)]
pub struct Spot {
    pub point: Point,
    /// Its place in the frame.
    pub at: u32,
}

#[derive(Clone, Copy)]
struct Axis {
    index: usize,
    cells_per_unit: f32,
}

pub struct Cells {
    axes: [Axis; 2],
    /// A power of two.
    side: usize,
    /// Where each cell's spots begin, row by row, and where the last one's end.
    starts: Vec<u32>,
    spots: Vec<Spot>,
}

/// About how wide the crowd would be along an axis, without its large gaps.
fn width(positions: &Positions, axis: usize) -> f32 {
    let stride = positions.len().div_ceil(SAMPLES).max(1);
    let mut sample = Vec::from_iter(positions.points().step_by(stride).map(|point| point[axis]));
    sample.sort_unstable_by(f32::total_cmp);
    let mut gaps = Vec::from_iter(sample.windows(2).map(|pair| pair[1] - pair[0]).filter(|gap| *gap > 0.0));
    let count = gaps.len();
    // Among random points, the mean gap is the median over ln 2.
    let median = if count == 0 { 0.0 } else { *gaps.select_nth_unstable_by(count / 2, f32::total_cmp).1 };
    median / std::f32::consts::LN_2 * count as f32
}

impl Axis {
    /// It never falls as the coordinate rises, which is all that a search needs.
    #[inline]
    fn cell(self, coordinate: f32) -> i32 {
        (coordinate * self.cells_per_unit) as i32
    }
}

impl Cells {
    pub fn of(positions: &Positions) -> Cells {
        let side = (positions.len() / POINTS_PER_CELL_MAX).isqrt().next_power_of_two();
        let mut widths = [0, 1, 2].map(|axis| (if side > 1 { width(positions, axis) } else { 0.0 }, axis));
        widths.sort_by(|a, b| b.0.total_cmp(&a.0));
        let axis = |(width, index): (f32, usize)| Axis { index, cells_per_unit: side as f32 / width.max(REACH_LEAST) };
        let axes = [widths[0], widths[1]].map(axis);
        let cell_of = |point: Point| {
            let [column, row] = axes.map(|axis| axis.cell(point[axis.index]) as usize & (side - 1));
            (row * side + column) as u32
        };
        let (cells, mut starts) = (Vec::from_iter(positions.points().map(cell_of)), vec![0; side * side + 1]);
        cells.iter().for_each(|cell| starts[*cell as usize] += 1);
        (1..starts.len()).for_each(|cell| starts[cell] += starts[cell - 1]);
        let mut spots = vec![Spot::default(); cells.len()];
        for ((point, cell), at) in positions.points().zip(cells).zip(0..) {
            starts[cell as usize] -= 1;
            spots[starts[cell as usize] as usize] = Spot { point, at };
        }
        Cells { axes, side, starts, spots }
    }

    /// Shows each spot that may be in the sphere once, and returns how many those are.
    #[inline]
    pub fn around(&self, sphere: Sphere, mut show: impl FnMut(&[Spot])) -> usize {
        let (side, reach, mut shown) = (self.side, sphere.radius * REACH_FACTOR + REACH_LEAST, 0);
        let [(left, columns), (top, rows)] = self.axes.map(|axis| {
            let [first, last] = [-reach, reach].map(|by| axis.cell(sphere.center[axis.index] + by));
            (first as usize & (side - 1), (last.abs_diff(first) as usize + 1).min(side))
        });
        let mut show_cells = |from: usize, to: usize| {
            let spots = &self.spots[self.starts[from] as usize..self.starts[to] as usize];
            shown += spots.len();
            show(spots);
        };
        for row in (top..top + rows).map(|row| (row & (side - 1)) * side) {
            show_cells(row + left, row + side.min(left + columns));
            if left + columns > side {
                show_cells(row, row + left + columns - side);
            }
        }
        shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_looks_at_few_avatars_even_if_others_stand_far_away() {
        let mut random = fastrand::Rng::with_seed(1);
        for far_away in [0, 1, 50, 2_500] {
            let mut point =
                |at| [256.0, 4.0, 256.0].map(|side| side * random.f32() + if at < far_away { 1e5 } else { 0.0 });
            let cells = Cells::of(&(0..5_000).map(|at| ("", point(at))).collect());
            let shown = cells.around(Sphere { center: [100.0, 2.0, 100.0], radius: 9.0 }, |_| ());
            assert!((10..150).contains(&shown), "{shown}, with {far_away} far away");
        }
    }
}
