//! Objects' sensors, and whom each has reported as inside. No position of an avatar is ever saved.

use super::Ledger;
use lanternfall_model::Name;
use lanternfall_model::space::{Sensor, Sphere};
use serde::{Deserialize, Serialize};

pub const SENSOR_BYTES: usize = 512;

/// What one frame has changed for one sensor. Both lists are in order of id.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub entered: Vec<Name>,
    pub left: Vec<Name>,
}

pub fn inside_bytes(avatars: &[Name]) -> usize {
    avatars.iter().map(|id| size_of::<Name>() + id.len()).sum()
}

pub(super) fn sensors_bytes(sensors: &[Sensor]) -> usize {
    sensors.iter().map(|sensor| SENSOR_BYTES + inside_bytes(&sensor.inside)).sum()
}

impl Ledger {
    pub(crate) fn sensors_of(&self, id: &Name) -> &[Sensor] {
        if self.sensors.is_empty() { &[] } else { self.sensors.get(id).map_or(&[], |sensors| sensors) }
    }

    pub(crate) fn sensor(&self, id: &Name, name: &Name) -> Option<&Sensor> {
        self.sensors_of(id).iter().find(|sensor| sensor.name == *name)
    }

    /// A sensor that moves remembers who was inside, so that its reports go on alternating.
    pub(super) fn set_sensor(&mut self, id: &Name, name: Name, sphere: Option<Sphere>) -> Option<()> {
        let sensors = self.sensors.get_or_insert_with(id, || Vec::with_capacity(1));
        let old = sensors_bytes(sensors);
        match (sensors.iter_mut().find(|sensor| sensor.name == name), sphere) {
            (Some(sensor), Some(sphere)) => sensor.sphere = sphere,
            (None, Some(sphere)) => sensors.push(Sensor { name, sphere, inside: Vec::new(), reported_frame: None }),
            (_, None) => sensors.retain(|sensor| sensor.name != name),
        }
        let new = sensors_bytes(sensors);
        if sensors.is_empty() {
            self.sensors.remove(id);
        }
        self.resize_plans(id, old, new)
    }

    pub(super) fn note_report(&mut self, id: &Name, name: &Name, frame: Option<u64>, report: Report) -> Option<()> {
        let sensor = self.sensors.get_mut(id)?.iter_mut().find(|sensor| sensor.name == *name)?;
        sensor.reported_frame = frame;
        let (Report { entered, left }, inside) = (report, &mut sensor.inside);
        let (old, new) = (inside_bytes(&left), inside_bytes(&entered));
        let mut left = left.iter().peekable();
        inside.retain(|id| left.next_if_eq(&id).is_none());
        if !entered.is_empty() {
            inside.extend(entered);
            inside.sort();
        }
        inside.shrink_to(2 * inside.len());
        self.resize_plans(id, old, new)
    }
}
