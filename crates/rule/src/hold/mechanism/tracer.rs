//! Finds a circle one wait at a time, while all else goes on. So what it has seen may be out of date when it comes round.

use super::circles::Cost;
use super::{Setting, World};
use crate::hold::ids::Id;

/// A wait, as the tracer found it.
#[derive(Clone, Copy, Hash)]
pub struct Stop {
    waiter: Id,
    awaited: Id,
    /// Of parting a circle here.
    cost: Option<Cost>,
}

impl World {
    /// One tracer is under way at a time. The next may set out from any holder or declared handler.
    pub(super) fn trace(&self, setting: Setting, next: &mut Vec<World>) {
        if let Some(last) = self.tracer.last() {
            return self.visit(last.awaited, setting, next);
        }
        for owner in &self.owners {
            for keeper in owner.top().into_iter().chain(owner.declared(None).map(|handler| handler.id)) {
                self.visit(keeper, setting, next);
            }
        }
    }

    fn visit(&self, waiter: Id, setting: Setting, next: &mut Vec<World>) {
        let mut world = self.clone();
        let mut stops = std::mem::take(&mut world.tracer);
        let Some(awaited) = world.awaited(waiter, setting) else { return next.push(world) };
        let best = world.partings(waiter, setting).min_by_key(|(cost, _)| *cost);
        let seen_at = stops.iter().position(|stop| (stop.waiter, stop.awaited) == (waiter, awaited));
        stops.push(Stop { waiter, awaited, cost: best.as_ref().map(|(cost, _)| *cost) });
        let Some(seen_at) = seen_at else { return next.push(World { tracer: stops, ..world }) };

        // It has come round, and goes on to the circle's cheapest stop.
        let circle = stops.split_off(seen_at + 1);
        next.push(match (circle.iter().filter_map(|stop| stop.cost).min(), best) {
            (None, _) => world,
            (Some(least), Some((cost, parted))) if cost == least => parted,
            _ => World { tracer: circle, ..world },
        });
    }
}
