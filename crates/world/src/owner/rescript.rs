//! Gives a live object another script. Its state, items and suspended handlers stay. What the old script planned goes.

use super::Owner;
use super::queue::{Job, Work};
use super::scripts::no_such_script;
use crate::context::Context;
use crate::ledger::Effect;
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Error, Name, Packed, format_name};

impl Owner {
    pub(super) fn change_script(&mut self, job: Job, script: Name, cx: &mut Context) {
        let (id, before) = (job.object.clone(), self.store.revision);
        let creator = self.store.kind_of(self.store.objects.get(&id).expect("the request found it")).creator.clone();
        if let Err(error) = self.check_script_change(&id, &creator, &script) {
            return self.refuse(job, error, before, cx);
        }
        let Some(kind) = self.bound_kind(&creator, &Some(script.clone()), cx) else {
            // Under a name of its own, so that the object goes on serving meanwhile.
            return self.wait_for_script(&format_name!("{id}/script"), &creator, &script, Work::Request(job), cx);
        };
        if self.scripts.is_deleted(kind) {
            return self.refuse(job, no_such_script(&script), before, cx);
        }
        let plans = self.store.plans.get(&id).cloned().unwrap_or_default();
        plans.timers.iter().for_each(|timer| self.cancel_timer(&id, &timer.name, cx));
        plans.watches.iter().for_each(|watch| self.unwatch(&id, &watch.target, cx));
        self.timers.retries.forget(&id);
        self.record(Effect::Rescript { id: id.clone(), kind }, cx);
        let version = self.store.revision;
        self.plan_init(&id, cx);
        self.answer_logged(job.origin, Ok(Reply::Version(version)), cx);
    }

    fn check_script_change(&self, id: &Name, creator: &Name, script: &Name) -> Result<(), Error> {
        if self.queues.is_parked(id) && self.start_timer(id).is_none() {
            return Err(Code::Conflict.because(format!("{id} is still starting; try again when its _init has ended")));
        }
        self.check_creation(creator, &Some(script.clone()), &Packed::NIL, (0, 0))
    }
}
