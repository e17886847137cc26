//! Requests that bring source code wait here for the compiler, each creator's in order.
//!
//! A node has one compiler, which has one request of each creator at a time, over all the node's shards. So creators take turns
//! there. A request that is past its deadline is dropped, before it is compiled or after.

use crate::Output;
use crate::backup::frame::HandlerFrame;
use crate::context::Context;
use crate::owner::Owner;
use crate::request::{Caller, Job, access};
use crate::versions::{CURRENT, check_not_lower, check_upgradable, is_deleted, parse_dropped, stored};
use lanternfall_model::backup::Backup;
use lanternfall_model::protocol::{Op, Outcome, Wanted};
use lanternfall_model::source::DELETED_SOURCE;
use lanternfall_model::source::split_off_dropped;
use lanternfall_model::{Error, Map, Micros, Name, Set};
use lanternfall_script::{Purpose, Script};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Compiling {
    /// The request whose source the compiler has, by its number.
    running: Map<u64, Job>,
    /// With when each came.
    by_creator: Map<Name, VecDeque<(Micros, Job)>>,
}

/// The creators that have a request at a node's compiler. A turn lasts until the compiler answers, even if its reign ends first.
#[derive(Default)]
pub struct CompilerTurns {
    by_number: Map<u64, Name>,
    creators: Set<Name>,
}

impl CompilerTurns {
    /// Gives the creator whose turn it was.
    pub fn end(&mut self, number: u64) -> Option<Name> {
        self.by_number.remove(&number).inspect(|creator| _ = self.creators.remove(creator))
    }

    pub fn has(&self, creator: &Name) -> bool {
        self.creators.contains(creator)
    }
}

/// Deploys that one creator may have waiting in a shard.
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
        deploys.push_back((cx.link.now, job));
        if !cx.compiler_turns.has(&creator) {
            self.compile_next(&creator, cx);
        }
    }

    pub(in crate::owner) fn delete_script(&mut self, mut job: Job, cx: &mut Context) {
        job.op = Op::Deploy { source: DELETED_SOURCE.into() };
        self.begin_compile(job, cx);
    }

    /// When the creator's oldest request came that waits for the compiler here.
    pub fn awaits_compiler_since(&self, creator: &Name) -> Option<Micros> {
        Some(self.code.compiling.by_creator.get(creator)?.front()?.0)
    }

    /// Gives that request the creator's turn, or drops it if it is overdue.
    pub fn compile_next(&mut self, creator: &Name, cx: &mut Context) {
        let waiting = self.code.compiling.by_creator.get_mut(creator).expect("the caller found one");
        let (_, job) = waiting.pop_front().expect("no line is empty");
        if waiting.is_empty() {
            self.code.compiling.by_creator.remove(creator);
        }
        let Some(mut job) = self.unless_overdue(job, cx) else { return };
        let purpose = match &job.op {
            Op::Backup(request) if let Backup::RestoreHandler { frame, .. } = &**request => Purpose::Resume(
                HandlerFrame::decode(&job.object, frame).ok().and_then(|(_, margins)| margins.code_digest),
            ),
            Op::RestoreScript { .. } => Purpose::Restore,
            _ => Purpose::Deploy,
        };
        let own_name = || Name::from(access::script_name(&job.object, creator).expect("checked"));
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
        self.code.compiling.running.insert(number, job);
        cx.compiler_turns.by_number.insert(number, creator.clone());
        cx.compiler_turns.creators.insert(creator.clone());
    }

    pub fn is_compiling(&self, number: u64) -> bool {
        self.code.compiling.running.contains_key(&number)
    }

    /// Returns the request that was being compiled, with its code, unless it has been dropped.
    pub(in crate::owner) fn end_compile(
        &mut self,
        number: u64,
        script: Result<Script, Error>,
        cx: &mut Context,
    ) -> Option<(Job, Result<Script, Error>)> {
        let job = self.code.compiling.running.remove(&number).expect("the caller checked");
        // A source that does not compile changes nothing, and its error says more. No one else deploys during a restore.
        let job = if script.is_ok() && !self.books.is_restoring { self.unless_overdue(job, cx)? } else { job };
        let is_unversioned = match &job.op {
            Op::Backup(request) => matches!(&**request, Backup::RestoreHandler { code, .. } if code.is_unversioned),
            op => matches!(op, Op::RestoreScript { is_unversioned: true, .. }),
        };
        Some((job, script.map(|script| if is_unversioned { script.unversioned() } else { script })))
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
            self.check_replaced(&job.object, revision.replaced(), &script)?;
        }
        if restored.is_none() {
            self.check_successor(&job.object, &script, matches!(&job.op, Op::Revise(it) if it.is_forced()))?;
        }
        self.deploy(&job.object, creator, script, restored, cx)
    }

    fn check_successor(&self, id: &Name, script: &Script, is_forced: bool) -> Result<(), Error> {
        let Some(old) = self.script_state(id).ok().and_then(|state| stored(&state, CURRENT)) else { return Ok(()) };
        check_upgradable(old.state_version(), script)?;
        if is_forced || is_deleted(script) { Ok(()) } else { check_not_lower(old.state_version(), script) }
    }
}
