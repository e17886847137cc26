//! Sensors, which tell their objects who has entered and left a sphere.
//!
//! Each frame is *swept* for each creator who has sensors in its region. A sweep is work in that creator's queue, so one who sets
//! many sensors delays no other. It compares one hash for each sensor, and looks at ids only where that has changed.
//!
//! A report is the difference from whom the ledger has as inside. The entry that logs it also takes it as a send from the object to
//! itself, which runs once and in order. So reports alternate for each avatar whichever frames are skipped: in a failover,
//! by a creator who is far behind or banned, or for want of room.
//!
//! A new owner may be sent frames that the last one has swept, if their answers were lost. So for a second from its first frame, a
//! sensor ignores the numbers up to that of its last report, in frames that date from the failover. It would otherwise
//! report one visit twice.

use crate::context::Context;
use crate::ledger::{Effect, Report, inside_bytes};
use crate::owner::Owner;
use crate::owner::regions::{Arrived, ORDER_SPAN};
use crate::owner::schedule::queue::{QUANTUM, Work};
use crate::owner::triggers::redelivery::untried;
use lanternfall_model::deliveries::Kind;
use lanternfall_model::space::Sphere;
use lanternfall_model::{Error, Map, Micros, Name, Packed, limits, region_of};
use lanternfall_script::Invocation;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;

/// The frames that may wait for one creator's sweeps in one region: two seconds of the largest.
const BACKLOG_BYTES: usize = 32 << 20;
/// In the engine's units: for a sensor, for each avatar in its cells, and for each again if any has changed.
const SENSOR_COST: u64 = 200;
const VISIT_COST: u64 = 3;
const COMPARE_COST: u64 = 50;
/// The ids of one report, with their lengths and tags. More go into another, so that its arguments are a legal value.
const REPORT_BYTES: usize = limits::VALUE_BYTES - 512;

/// An object, and the name of one of its sensors.
type SensorId = (Name, Name);

struct Armed {
    sphere: Sphere,
    /// Of whom the ledger has as inside, if a sweep of this reign has found that.
    digest: Option<u64>,
    /// The frame of its last report under an earlier owner.
    inherited_frame: Option<u64>,
    /// How many the last comparison looked at. Those who have left must be compared too.
    count: usize,
    /// Its creator's log has been told that a report found no room.
    is_held_up: bool,
}

/// One creator's sensors in one region.
#[derive(Default)]
struct Group {
    sensors: BTreeMap<SensorId, Armed>,
    /// Each has a `Work::Sweep` in the queue.
    backlog: VecDeque<Rc<Arrived>>,
    /// The sweep of the first goes on after this one.
    swept_up_to: Option<SensorId>,
    first_frame_at: Option<Micros>,
}

/// A sensor whose digest a frame has changed.
pub struct Change {
    pub sensor: SensorId,
    digest: u64,
    frame: u64,
    /// Who has entered, and who has left.
    avatars: [Vec<Name>; 2],
}

impl Change {
    pub fn has_report(&self) -> bool {
        self.avatars.iter().any(|avatars| !avatars.is_empty())
    }
}

/// By region, and then by their creators' queues.
#[derive(Default)]
pub struct Sensors(Map<Name, BTreeMap<usize, Group>>);

impl Sensors {
    fn group(&mut self, region: &str, queue: usize) -> Option<&mut Group> {
        self.0.get_mut(region)?.get_mut(&queue)
    }

    fn arm(&mut self, sensor: SensorId, queue: usize, sphere: Sphere, inherited_frame: Option<u64>) {
        let group = self.0.entry(region_of(&sensor.0).into()).or_default().entry(queue).or_default();
        let new = Armed { sphere, digest: None, inherited_frame, count: 0, is_held_up: false };
        group.sensors.entry(sensor).or_insert(new).sphere = sphere;
    }

    fn disarm(&mut self, sensor: &SensorId, queue: usize) {
        let groups = self.0.get_mut(region_of(&sensor.0)).expect("every sensor is armed");
        let sensors = &mut groups.get_mut(&queue).expect("every sensor is armed").sensors;
        sensors.remove(sensor);
        if sensors.is_empty() {
            groups.remove(&queue);
        }
        if groups.is_empty() {
            self.0.remove(region_of(&sensor.0));
        }
    }
}

impl Group {
    /// Sweeps the first frame for a turn at most, up to a sensor whose digest differs. Gives that one, with its new digest.
    fn sweep(&mut self, frame: &Arrived, cost: &mut u64) -> Option<(SensorId, u64)> {
        let first_frame_at = *self.first_frame_at.get_or_insert(frame.at);
        let may_be_resent = frame.may_be_resent && frame.at < first_frame_at + ORDER_SPAN;
        for (sensor, armed) in self.sensors.range_mut((self.swept_up_to.take().map_or(Unbounded, Excluded), Unbounded))
        {
            let (digest, count) = frame.snapshot.digest(armed.sphere);
            let is_resent = may_be_resent && Some(frame.snapshot.frame.number) <= armed.inherited_frame;
            let has_changed = armed.digest != Some(digest) && !is_resent;
            *cost += SENSOR_COST + VISIT_COST * count as u64;
            if has_changed {
                *cost += SENSOR_COST + COMPARE_COST * count.max(armed.count) as u64;
                armed.count = count;
            }
            if has_changed || *cost >= QUANTUM {
                self.swept_up_to = Some(sensor.clone());
                return has_changed.then(|| (sensor.clone(), digest));
            }
        }
        self.backlog.pop_front();
        None
    }
}

/// Takes as many ids as fit one report, which is nearly always all.
fn next_report([entered, left]: &mut [Vec<Name>; 2]) -> Option<Report> {
    let mut bytes = 0;
    let mut take = |ids: &mut Vec<Name>| {
        let mut count = 0;
        while count < ids.len() && bytes < REPORT_BYTES {
            (bytes, count) = (bytes + ids[count].len() + 3, count + 1);
        }
        let rest = ids.split_off(count);
        std::mem::replace(ids, rest)
    };
    let report = Report { left: take(left), entered: take(entered) };
    (bytes > 0).then_some(report)
}

fn args_of(report: &Report) -> Packed {
    Packed::build(|writer| {
        writer.map();
        for (field, ids) in [("entered", &report.entered), ("left", &report.left)] {
            writer.chunk(field.as_bytes());
            let list = writer.open();
            writer.list();
            for id in ids {
                let element = writer.open();
                writer.text(id.as_bytes());
                writer.close(element);
            }
            writer.close(list);
        }
    })
}

impl Owner {
    /// Sets or moves a sensor, or ends it if there is no sphere.
    pub(in crate::owner) fn sense(&mut self, id: &Name, name: Name, sphere: Option<Sphere>, cx: &Context) {
        if self.books.sensor(id, &name).map(|sensor| sensor.sphere) == sphere {
            return;
        }
        let (sensor, queue) = ((id.clone(), name.clone()), self.queue_of(id).expect("the caller found it"));
        match sphere {
            Some(sphere) => self.triggers.sensors.arm(sensor, queue, sphere, None),
            None => self.triggers.sensors.disarm(&sensor, queue),
        }
        self.record(Effect::Sense { id: id.clone(), name, sphere }, cx);
    }

    pub(in crate::owner) fn end_sensors(&mut self, id: &Name, goes: impl Fn(&Name) -> bool, cx: &Context) {
        for name in Vec::from_iter(self.books.sensors_of(id).iter().map(|sensor| sensor.name.clone()).filter(goes)) {
            self.sense(id, name, None, cx);
        }
    }

    /// At a takeover. Returns how many the object has.
    pub(in crate::owner) fn restore_sensors(&mut self, id: &Name) -> usize {
        let (sensors, queue) = (self.books.sensors_of(id), self.queue_of(id).expect("sensors go with their object"));
        for sensor in sensors {
            self.triggers.sensors.arm((id.clone(), sensor.name.clone()), queue, sensor.sphere, sensor.reported_frame);
        }
        sensors.len()
    }

    pub(in crate::owner) fn queue_sweeps(&mut self, region: &Name, frame: &Rc<Arrived>, now: Micros) {
        let has_room = self.regions.has_room_for_backlog(self.buffer_bytes(crate::owner::regions::MEMORY_PARTS));
        // The first may be half swept, so only a later one can be replaced.
        let most = if has_room { BACKLOG_BYTES / frame.snapshot.bytes() } else { 2 };
        for (queue, group) in self.triggers.sensors.0.get_mut(region).into_iter().flatten() {
            if group.backlog.len() < most {
                self.schedule.queues.push(*queue, Work::Sweep { region: region.clone() }, now);
            } else {
                group.backlog.pop_back();
            }
            group.backlog.push_back(frame.clone());
        }
    }

    /// Goes on with the oldest sweep up to its next change.
    #[inline(never)]
    pub(in crate::owner) fn sweep_sensors(&mut self, region: Name, cx: &mut Context) -> Option<Change> {
        let (queue, mut cost) = (self.schedule.queues.serving.expect("a sweep comes from a queue"), 0);
        // Its sensors may all have ended since it was queued.
        let group = self.triggers.sensors.group(&region, queue)?;
        if self.schedule.queues.is_banned(queue) {
            (group.backlog, group.swept_up_to) = Default::default();
        }
        let frame = group.backlog.front()?.clone();
        let changed = group.sweep(&frame, &mut cost);
        self.schedule.queues.charge(cost as usize);
        if group.swept_up_to.is_some() {
            self.schedule.queues.put_back(queue, vec![Work::Sweep { region: region.clone() }], cx.link.now);
        }
        let (sensor, digest) = changed?;
        let kind = self.books.objects.get(&sensor.0).expect("sensors go with their object").kind;
        if self.code.scripts.is_deleted(kind) || self.books.is_dormant(&sensor.0) || self.books.is_closing(&sensor.0) {
            return None;
        }
        let kept = self.books.sensor(&sensor.0, &sensor.1).expect("only the ledger's sensors are armed");
        let avatars = frame.snapshot.entered_and_left(kept.sphere, &kept.inside);
        Some(Change { sensor, digest, frame: frame.snapshot.frame.number, avatars })
    }

    /// Logs the change's reports, and gives the last one's event if that can start now.
    pub(in crate::owner) fn report_change(
        &mut self,
        change: Change,
        kind: u32,
        has_code: bool,
        cx: &mut Context,
    ) -> Option<Invocation> {
        let (sensor, digest, queue) = (change.sensor.clone(), change.digest, self.schedule.queues.of_kind(kind));
        let reported = self.log_reports(change, kind, has_code, cx);
        let armed =
            self.triggers.sensors.group(region_of(&sensor.0), queue).and_then(|group| group.sensors.get_mut(&sensor));
        let armed = armed.expect("no handler has run since the sweep");
        let was_held_up = std::mem::replace(&mut armed.is_held_up, reported.is_err());
        armed.digest = reported.is_ok().then_some(digest);
        if let (Err(error), false) = (&reported, was_held_up) {
            self.books.log_line(kind, &sensor.0, true, format!("the sensor {} waits: {error}", sensor.1), cx);
        }
        reported.ok().flatten()
    }

    fn log_reports(
        &mut self,
        mut change: Change,
        kind: u32,
        has_code: bool,
        cx: &mut Context,
    ) -> Result<Option<Invocation>, Error> {
        let ((id, name), mut event) = (&change.sensor, None);
        while let Some(report) = next_report(&mut change.avatars) {
            let creator = self.books.kinds[kind as usize].creator.clone();
            self.check_growth(&creator, inside_bytes(&report.entered).saturating_sub(inside_bytes(&report.left)))?;
            let send = untried((Kind::Send, id.clone()), creator, name, args_of(&report), cx.link.unix_ms);
            event = self.take_own_send(id, send, has_code && !change.has_report(), cx)?;
            let (frame, report) = (Some(change.frame), Box::new(report));
            self.record(Effect::Sensed { id: id.clone(), name: name.clone(), frame, report }, cx);
        }
        Ok(event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_crowd_with_the_longest_ids_changes_places_in_reports_of_a_legal_size() {
        let ids = Vec::from_iter((0..15_000).map(|number| Name::new(format!("{number:0128}"))));
        let third = |rest| ids.iter().skip(rest).step_by(3);
        let mut changes = [0, 1].map(|rest| third(rest).cloned().collect());
        let reports = Vec::from_iter(std::iter::from_fn(|| next_report(&mut changes)));
        assert!(reports.iter().flat_map(|report| &report.entered).eq(third(0)));
        assert!(reports.iter().flat_map(|report| &report.left).eq(third(1)));
        reports.iter().for_each(|report| args_of(report).check("args").unwrap());
    }
}
