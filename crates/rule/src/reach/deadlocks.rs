//! Parts deadlocks between objects (clause 10).
//!
//! Like a tracer, this follows only one wait of each handler. Unlike a tracer, it sees a whole cycle at one moment.

use super::Setting;
use super::mistake::Mistake::*;
use super::ruling::{Reason, Wait};
use super::state::{Beginning, Id, News, World};
use std::collections::BTreeMap;

/// The cycle whose least member is `first`.
fn cycle_from(first: Id, waits: &BTreeMap<Id, Wait>) -> Option<Vec<Id>> {
    let mut cycle = vec![first];
    loop {
        match waits.get(&cycle[cycle.len() - 1])?.on {
            next if next == first => return Some(cycle),
            next if next < first || cycle.contains(&next) => return None,
            next => cycle.push(next),
        }
    }
}

impl World {
    pub fn part_deadlocks(&self, setting: Setting, waits: &BTreeMap<Id, Wait>) -> Vec<World> {
        let cycles = waits.keys().filter_map(|first| cycle_from(*first, waits)).filter(|_| !setting.has(NoTracers));
        cycles.flat_map(|cycle| self.part(setting, &cycle, waits)).collect()
    }

    /// A knock takes the intent of a draft that waits at its own object, with no need for a cycle.
    pub fn take_yielded_intents(&self, waits: &BTreeMap<Id, Wait>) -> Vec<World> {
        let keepers = waits.values().filter(|wait| wait.reason == Reason::Knock).map(|wait| wait.on);
        let yields =
            |id: &Id| self.handlers[id].intent.is_some() && waits.get(id).is_some_and(|it| it.reason != Reason::Knock);
        keepers.filter(yields).map(|id| self.after(|world| world.handler_mut(id).intent = None)).collect()
    }

    /// Every way to apply the first remedy that suits a member of the cycle.
    fn part(&self, setting: Setting, cycle: &[Id], waits: &BTreeMap<Id, Wait>) -> Vec<World> {
        let is_letter = |id: Id| !self.handlers[&id].bounds.is_empty();
        let is_awaited = |id: Id| cycle.iter().any(|it| waits[it].on == id && waits[it].reason == Reason::Letter);
        let is_barred = |id: Id| matches!(waits[&id].reason, Reason::Bar(_)) && !setting.has(BarsHoldInDeadlocks);
        // Letting go frees a knocker's rank or intent, but not its place in a lane, nor the caller that waits for it.
        let is_in_the_way = |id: Id| {
            let meets_reach = |wait: &Wait| wait.on == id && matches!(wait.reason, Reason::Reach(_) | Reason::Knock);
            cycle.iter().any(|it| meets_reach(&waits[it])) || setting.has(AnyKnockerLetsGo)
        };
        let is_knocking =
            |id: Id| self.handlers[&id].awaited_knock().is_some() && is_in_the_way(id) && !setting.has(KnockersHold);
        let is_readers = |id: Id| self.reader_waiting_for(id).is_some() && !setting.has(ReadersAreNotPreferred);
        let is_refusable = |id: Id| is_letter(id) && self.has_done_nothing(id);
        // A callee that has slept must wait for a new rank, and cannot be undone.
        let has_slept = |id: Id| is_awaited(id) && self.handlers[&id].beginning == Beginning::AfterSleep;
        type Remedy<'a> = (&'a dyn Fn(Id) -> bool, &'a dyn Fn(&mut World, Id));
        let remedies: [Remedy; 5] = [
            (&is_barred, &|world, id| world.handler_mut(id).ignores_bars = true),
            (&is_knocking, &World::let_go),
            (&is_readers, &World::refuse),
            (&is_refusable, &World::refuse),
            (&has_slept, &|world, id| {
                world.news.push(News::Timeout);
                world.time_out(setting, id);
            }),
        ];
        let ways = remedies.into_iter().map(|(suits, apply)| {
            Vec::from_iter(cycle.iter().filter(|id| suits(**id)).map(|id| self.after(|world| apply(world, *id))))
        });
        ways.into_iter().find(|ways| !ways.is_empty()).unwrap_or_default()
    }
}
