//! Requests that bring source code wait here for the compiler, each creator's in order.

use crate::Output;
use crate::backup::frame::HandlerFrame;
use crate::context::Context;
use crate::owner::Owner;
use crate::request::{Caller, Job, access};
use crate::versions::{CURRENT, check_upgradable, parse_dropped, stored};
use lanternfall_model::backup::Backup;
use lanternfall_model::protocol::{Op, Outcome, Wanted};
use lanternfall_model::source::DELETED_SOURCE;
use lanternfall_model::source::split_off_dropped;
use lanternfall_model::{Error, Map, Name};
use lanternfall_script::{Purpose, Script};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Compiling {
    /// The creator of each job that the compiler has.
    running: Map<u64, Name>,
    by_creator: Map<Name, VecDeque<Job>>,
}

/// Deploys that one creator may have waiting. The compiler has one of them at a time, so creators take turns there.
const DEPLOYS: usize = 256;

impl Owner {
    /// The job is a deploy, or restores a handler whose code this shard lacks.
    pub(in crate::owner) fn begin_compile(&mut self, mut job: Job, cx: &mut Context) {
        if let Op::Revise(revision) = &mut job.op
            && let Wanted::Gathered { text, modules } = &revision.to
        {
            match modules {
                Ok(modules) => revision.to = Wanted::Source(format!("{text}{modules}")),
                Err(error) => return self.answer_logged(job.origin, Err(error.clone()), cx),
            }
        }
        let Caller::Client(holder, _) = &job.caller else { unreachable!("only clients deploy") };
        let creator = Name::from(access::deployer(holder, &job.object, &job.op).expect("checked"));
        let deploys = self.code.compiling.by_creator.entry(creator.clone()).or_default();
        if deploys.len() >= DEPLOYS {
            return self.refuse_for_load(job, "too many of this creator's scripts are waiting to be compiled", cx);
        }
        deploys.push_back(job);
        if deploys.len() == 1 {
            self.compile_next(creator, cx);
        }
    }

    pub(in crate::owner) fn delete_script(&mut self, mut job: Job, cx: &mut Context) {
        job.op = Op::Deploy { source: DELETED_SOURCE.into() };
        self.begin_compile(job, cx);
    }

    pub(in crate::owner) fn compile_next(&mut self, creator: Name, cx: &mut Context) {
        let Some(job) = self.code.compiling.by_creator.get_mut(&creator).and_then(VecDeque::front_mut) else {
            return drop(self.code.compiling.by_creator.remove(&creator));
        };
        let purpose = match &job.op {
            Op::Backup(request) if let Backup::RestoreHandler { frame, .. } = &**request => Purpose::Resume(
                HandlerFrame::decode(&job.object, frame).ok().and_then(|(_, margins)| margins.code_digest),
            ),
            Op::RestoreScript { .. } => Purpose::Restore,
            _ => Purpose::Deploy,
        };
        let own_name = || Name::from(access::script_name(&job.object, &creator).expect("checked"));
        let (name, source) = match &mut job.op {
            Op::Deploy { source } | Op::RestoreScript { source, .. } => (own_name(), source),
            Op::Revise(revision) => match &mut revision.to {
                Wanted::Source(source) => (own_name(), source),
                _ => unreachable!("a rollback brings no code"),
            },
            Op::Backup(request) => match &mut **request {
                Backup::RestoreHandler { code, .. } => (code.name.clone(), &mut code.text),
                _ => unreachable!("no other request brings code"),
            },
            _ => unreachable!("no other request brings code"),
        };
        let number = cx.link.random.u64(..);
        // The request keeps only that list.
        let dropped = split_off_dropped(source).1.to_owned();
        let source = std::mem::replace(source, dropped);
        cx.link.outputs.push_back(Output::Compile { job: number, purpose, name, source });
        self.code.compiling.running.insert(number, creator);
    }

    pub fn is_compiling(&self, number: u64) -> bool {
        self.code.compiling.running.contains_key(&number)
    }

    /// Returns the request that was being compiled, with its creator and its code. Answer it, and then `compile_next`.
    pub(in crate::owner) fn end_compile(
        &mut self,
        number: u64,
        script: Result<Script, Error>,
    ) -> (Job, Name, Result<Script, Error>) {
        let creator = self.code.compiling.running.remove(&number).expect("the caller checked");
        let job =
            self.code.compiling.by_creator.get_mut(&creator).and_then(VecDeque::pop_front).expect("it was compiling");
        let is_unversioned = match &job.op {
            Op::Backup(request) => matches!(&**request, Backup::RestoreHandler { code, .. } if code.is_unversioned),
            op => matches!(op, Op::RestoreScript { is_unversioned: true, .. }),
        };
        (job, creator, script.map(|script| if is_unversioned { script.unversioned() } else { script }))
    }

    pub(in crate::owner) fn deploy_compiled(
        &mut self,
        job: &Job,
        creator: &Name,
        script: Script,
        cx: &mut Context,
    ) -> Outcome {
        let restored = if let Op::RestoreScript { source, .. } = &job.op { Some(parse_dropped(source)) } else { None };
        if let Op::Revise(revision) = &job.op {
            self.check_replaced(&job.object, revision.replaces.as_ref(), &script)?;
        }
        if restored.is_none() {
            self.check_successor(&job.object, &script)?;
        }
        self.deploy(&job.object, creator, script, restored, cx)
    }

    fn check_successor(&self, id: &Name, script: &Script) -> Result<(), Error> {
        let old = self.script_state(id).ok().and_then(|state| stored(&state, CURRENT));
        old.map_or(Ok(()), |old| check_upgradable(old.state_version(), script))
    }
}
