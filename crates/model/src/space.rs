//! Frames, which tell a region's owner where its avatars stand, and the spheres that scripts ask about.

use crate::presence::check_bare;
use crate::{Code, Error, Name, limits};
use bytes::Bytes;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

pub type Point = [f32; 3];

const POINT_BYTES: usize = size_of::<Point>();
const ID_END: u8 = b' ';

/// A number that is not finite fails too.
#[inline]
pub fn is_in_range(point: Point) -> bool {
    point.iter().all(|coordinate| coordinate.abs() <= limits::COORDINATE_MAX)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sphere {
    pub center: Point,
    pub radius: f32,
}

impl Sphere {
    pub fn check(self) -> Result<(), Error> {
        let most = limits::COORDINATE_MAX;
        if !is_in_range(self.center) {
            return Err(Code::Invalid.because(format!("the position's coordinates must be within {most:e} of 0")));
        }
        if !(0.0..=most).contains(&self.radius) {
            return Err(Code::Invalid.because(format!("the radius must be from 0 to {most:e}")));
        }
        Ok(())
    }

    /// From the center.
    #[inline]
    pub fn squared_distance(self, point: Point) -> f32 {
        let [x, y, z] = [0, 1, 2].map(|axis| point[axis] - self.center[axis]);
        x * x + y * y + z * z
    }

    /// The surface counts as inside.
    #[inline]
    pub fn contains(self, point: Point) -> bool {
        self.squared_distance(point) <= self.radius * self.radius
    }
}

/// What `world.sense` has set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sensor {
    /// Also that of the handler which gets its reports.
    pub name: Name,
    pub sphere: Sphere,
    /// Those whom it has reported as entering and not yet as leaving, in order of id.
    pub inside: Vec<Name>,
    /// The number of the frame that made its last report.
    pub reported_frame: Option<u64>,
}

/// All of a region's positions at one step of its game server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// Rises with each frame of the region.
    pub number: u64,
    pub positions: Positions,
}

/// Avatars' ids, each with a point. In JSON they are `{"ada": [1, 2, 3]}`.
///
/// The ids lie in one block and the points in another. So decoding is two copies, and one comparison shows that a frame
/// has the same avatars as the last, which spares checking and hashing each id again.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Positions {
    ids: Bytes,
    points: Bytes,
}

impl Positions {
    pub fn len(&self) -> usize {
        self.points.len() / POINT_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn bytes(&self) -> usize {
        self.ids.len() + self.points.len()
    }

    /// The order counts.
    pub fn has_ids_of(&self, other: &Positions) -> bool {
        self.ids == other.ids && self.len() == other.len()
    }

    /// Those of a client are unchecked, and may be more or fewer than the points.
    pub fn ids(&self) -> impl Iterator<Item = &str> {
        str::from_utf8(&self.ids).unwrap_or_default().split_terminator(char::from(ID_END))
    }

    pub fn points(&self) -> impl Iterator<Item = Point> {
        let (coordinates, _) = self.points.as_chunks();
        coordinates.as_chunks::<3>().0.iter().map(|point| point.map(f32::from_le_bytes))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, Point)> {
        self.ids().zip(self.points())
    }
}

impl<Id: AsRef<str>> FromIterator<(Id, Point)> for Positions {
    fn from_iter<I: IntoIterator<Item = (Id, Point)>>(positions: I) -> Positions {
        let (mut ids, mut points) = (Vec::new(), Vec::new());
        for (id, point) in positions {
            ids.extend_from_slice(id.as_ref().as_bytes());
            ids.push(ID_END);
            points.extend_from_slice(point.map(f32::to_le_bytes).as_flattened());
        }
        Positions { ids: ids.into(), points: points.into() }
    }
}

impl Serialize for Positions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_map(self.iter()),
            false => (&self.ids, &self.points).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Positions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Positions, D::Error> {
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_map(PointsById),
            false => Deserialize::deserialize(deserializer).map(|(ids, points)| Positions { ids, points }),
        }
    }
}

struct PointsById;

impl<'de> Visitor<'de> for PointsById {
    type Value = Positions;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(r#"positions like {"ada": [1, 2, 3]}"#)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Positions, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry::<Name, Point>().transpose());
        let checked = |(id, point): (Name, Point)| match check_bare("avatar", &id) {
            Ok(()) => Ok((id, point)),
            Err(error) => Err(de::Error::custom(error.message)),
        };
        entries.map(|entry| entry.and_then(checked)).collect()
    }
}
