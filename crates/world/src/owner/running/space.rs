//! A turn's `world.near`, and the limits on its `world.sense`.

use crate::ledger::SENSOR_BYTES;
use crate::owner::running::actions::limit;
use crate::owner::running::plans::count_after;
use crate::owner::running::turn::TurnHost;
use lanternfall_model::space::Sphere;
use lanternfall_model::{Error, Name, limits, region_of};
use lanternfall_script::{Answer, Answered, Call};

impl TurnHost<'_> {
    /// Frames come whatever the handlers do, so to the gate this is like a look at the clock.
    #[inline(never)]
    pub fn near(&mut self, sphere: Sphere, max_age_ms: u32, limit: u32) -> Answer {
        self.actions.has_looked = true;
        self.actions.outside.has_taken_time = true;
        self.owner.callers.rest_on_clock(self.session, self.cx.link.now, self.rests_on);
        let region = region_of(&self.start.event.object);
        let (frame, age_ms) = self.owner.regions.newest(region, max_age_ms, self.cx.link.now)?;
        let (found, looked_at) = frame.snapshot.near(sphere, limit as usize);
        Ok(Answered::Near { found, looked_at: looked_at as u32, frame: frame.at, age_ms })
    }

    pub fn check_sensor(&mut self, name: &Name, is_set: bool) -> Result<(), Error> {
        // If the call turns out to change nothing, that may rest on an unsaved change.
        *self.needs = self.owner.books.revision;
        let (books, own, most) = (&self.owner.books, &self.start.event.object, limits::SENSORS_PER_OBJECT);
        let changes = self.actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Sense { name, sphere } => Some((name, sphere.is_some())),
            _ => None,
        });
        let is_kept = |name: &Name| books.sensor(own, name).is_some();
        let count = count_after(books.sensors_of(own).len(), changes.chain([(name, is_set)]).collect(), is_kept);
        let growth = if is_set && !is_kept(name) { SENSOR_BYTES } else { 0 };
        self.actions.cost += 20 * self.actions.calls.len() as u64;
        limit(!is_set || count <= most, || format!("an object may have {most} sensors"))?;
        self.grow(growth)
    }
}
