//! Work for an object whose code the shard does not have. It waits for a lookup, and fails if that does.

use crate::context::Context;
use crate::ledger::{Kind, is_start_timer};
use crate::owner::Owner;
use crate::owner::code::lookups::Served;
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::Caller;
use crate::versions::plain_name;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, Name, things};

impl Owner {
    pub(in crate::owner) fn check_scripts(&mut self, cx: &mut Context) {
        for number in self.code.lookups.take_due(cx.link.now) {
            let Some((creator, script, served)) = self.advance_lookup(number, cx) else { continue };
            for Served { line, life, failure } in served {
                // Deleting an object lets its work go on, and what is parked now is a later object's.
                if life == line.closed_object().and_then(|id| self.books.life_of(id)) {
                    let is_awaited =
                        self.script_awaited_in(&line).is_some_and(|it| plain_name(&it) == plain_name(&script));
                    let failure = failure.filter(|_| is_awaited);
                    self.end_lookup(line, &creator, failure.as_ref(), cx);
                }
            }
        }
    }

    /// `work` needs a handler of an object whose kind has no code, or none in memory.
    pub(in crate::owner) fn need_script(&mut self, id: &Name, kind: u32, work: Work, cx: &mut Context) {
        match self.books.kinds[kind as usize].clone() {
            Kind { code: Some(_), .. } => self.wait_for_load(kind, work, cx),
            Kind { creator, script: Some(script), .. } => self.wait_for_script(id, &creator, &script, work, cx),
            Kind { script: None, .. } => {
                self.fail_work(work, Code::NotFound.because(format!("{id} has no script")), cx)
            }
        }
    }

    /// That of the first work which is parked under this name. The one that began a lookup may have passed its deadline.
    fn script_awaited_in(&self, line: &Line) -> Option<Name> {
        match self.schedule.queues.parked(line.clone()).first()? {
            Work::Request(job) if let Op::SetScript { script, .. } = &job.op => Some(script.clone()),
            Work::Request(job) if let Op::Create(create) = &job.op => create.script.clone(),
            Work::Request(job) if let Op::PlaceThing(placement) = &job.op => {
                things::script_of(&placement.item, placement.properties.as_ref()?).ok()
            }
            _ => self.books.kind_of(self.books.objects.get(line.closed_object()?)?).script.clone(),
        }
    }

    /// Fails the work that asked for a script, if the lookup failed, and lets the object's other work go on.
    fn end_lookup(&mut self, line: Line, creator: &Name, failure: Option<&Error>, cx: &mut Context) {
        // A running start keeps its object parked. Otherwise there may be no work left, if it has passed its deadline.
        let is_starting = line.closed_object().is_some_and(|id| self.unfinished_start(id).is_some());
        let parked = self.schedule.queues.lines.get_mut(&line).map(|parked| &mut parked.works);
        let Some(parked) = parked.filter(|parked| !parked.is_empty() || !is_starting) else {
            return;
        };
        let is_request = |work: &Work| matches!(work, Work::Request(job) if !matches!(job.caller, Caller::Script { is_send: true, .. }));
        // What no one is waiting for tries again until the script's home answers.
        if let Some(error) =
            failure.filter(|error| parked.first().is_some_and(|work| is_request(work) || error.code == Code::NotFound))
        {
            let work = parked.remove(0);
            self.fail_work(work, error.clone(), cx);
        }
        let Some(id) = line.closed_object() else {
            self.requeue(line, creator, cx.link.now);
            return;
        };
        self.unpark(id, creator, cx.link.now);
        if self.books.start_timer(id).is_some() {
            self.schedule.queues.park(id);
        }
    }

    fn fail_work(&mut self, work: Work, error: Error, cx: &mut Context) {
        match work {
            Work::Request(job) => self.refuse(job, error, self.books.revision, cx),
            Work::Sweep { .. } => unreachable!("a sweep needs no script"),
            Work::Timer { object, name, .. } => {
                if let Some(kind) = self.books.objects.get(&object).map(|object| object.kind) {
                    self.books.log_line(kind, &object, true, error.to_string(), cx);
                }
                match is_start_timer(&name) {
                    true => self.start_failed(&object, name, &error, cx),
                    false => self.give_up_timer(&object, &name, &error, cx),
                }
            }
            Work::Retry { object, lane } => self.give_up_first(&object, lane, Some(&error), cx),
            Work::Watch { .. } => unreachable!("only a script can have set a watch"),
        }
    }
}
