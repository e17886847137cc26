//! What each request does that runs no script, once it is allowed and has nothing to wait for.

use crate::context::Context;
use crate::ledger::{Delta, Effect};
use crate::owner::Owner;
use crate::owner::code::scripts::no_such_script;
use crate::owner::schedule::queue::Work;
use crate::request::access::asker_of;
use crate::request::write::patch_of;
use crate::request::{Caller, Job, no_such_object};
use lanternfall_model::items::SUPPLY;
use lanternfall_model::protocol::{Op, Outcome, RecentTransfers, Reply, Revision, Supply, Write};
use lanternfall_model::{Code, Error, Name, OPERATOR, Packed, SCRIPT_PREFIX, check_new_id, limits};
use lanternfall_script::Script;
use std::sync::Arc;

impl Owner {
    /// Does an allowed request that runs no script. Its items are known as of `age_ms` ago.
    pub(super) fn perform(&mut self, mut job: Job, age_ms: u32, cx: &mut Context) {
        self.note_write(&job, cx);
        let (id, before) = (&job.object, self.books.revision);
        let outcome = match &job.op {
            Op::Write(write) => self.write(id, write, cx),
            Op::Supply(supply) => self.supply(id, supply, &job.caller, cx),
            Op::Mend(mend) => job.op.check_format(cx.link.format).and_then(|()| self.mend(id, mend, &job.caller, cx)),
            Op::Delete if id.starts_with(SCRIPT_PREFIX) => return self.delete_script(job, cx),
            Op::SetScript { script, init } => {
                let (script, init) = (script.clone(), *init);
                return self.change_script(job, script, init, cx);
            }
            Op::Scripts(_) | Op::Objects(_) => return self.begin_listing(job, cx),
            Op::Delete | Op::Pack(_) => return self.advance_removal(job, cx),
            Op::Get { .. } => {
                let Caller::Client(holder, _) = &job.caller else { unreachable!("scripts read through replicas") };
                let view = self.books.view(id).for_client(holder, age_ms);
                self.schedule.queues.charge(self.books.objects.get(id).map_or(0, |object| object.state.bytes().len()));
                view.map(Reply::Object).ok_or_else(|| no_such_object(id))
            }
            Op::Create(create) => {
                let creator = match (&create.creator, &job.caller) {
                    (Some(creator), _) => creator.clone(),
                    (None, Caller::Client(holder, _)) => holder.creator().unwrap_or(OPERATOR).into(),
                    (None, Caller::Script { .. }) => unreachable!("scripts spawn in their own shard"),
                };
                // It comes after the key's check, so a creation that a release made is still told its outcome.
                let naming = if cx.makes_bare_names { Ok(()) } else { check_new_id(id, &creator) };
                let naming = naming.and_then(|()| match &job.caller {
                    Caller::Client(holder, _) => holder.check_building(id),
                    _ => Ok(()),
                });
                let naming = naming.and_then(|()| self.check_player_name(&job, cx.link.now));
                let name = self.kind_name(&creator, &create.script);
                if let Err(error) = naming.and_then(|()| self.check_creation(&creator, &name, &create.state, (0, 0))) {
                    return self.refuse(job, error, before, cx);
                }
                let bound = self.bound_kind(&creator, &name, cx);
                // Its client will give it the shape of the last deploy, which this shard may not know of.
                let is_current =
                    |kind: &u32| create.script.is_none() || self.code.scripts.is_newer(*kind, job.waited_since);
                let Some(kind) = bound.filter(is_current) else {
                    let (id, script) = (id.clone(), name.expect("only a script needs binding"));
                    job.waited_since = job.waited_since.min(cx.link.now);
                    return self.wait_for_script(&id, &creator, &script, Work::Request(job), cx);
                };
                match &create.script {
                    Some(script) if self.code.scripts.is_deleted(kind) => Err(no_such_script(script)),
                    _ => Ok(Reply::Version(self.create(id, kind, create, job.caller.holder_name(), cx))),
                }
            }
            Op::Transfer(_) => return self.begin_transfer(job, cx),
            Op::PlaceThing(_) => return self.place_thing(job, cx),
            Op::Deploy { .. } | Op::RestoreScript { .. } => return self.begin_compile(job, cx),
            Op::Backup(_) => {
                if self.books.is_restoring {
                    self.open_reserve(self.callers.memory_use(), self.running.handlers.key_holders(), cx);
                }
                return self.perform_backup(job, cx);
            }
            &Op::Failed(op) => self.perform_on_failed(&job.caller, id, op, cx),
            Op::Rollback if self.begins_to_search_version(id, &Revision::ROLLBACK, cx) => {
                return self.wait_for_search(job, cx);
            }
            Op::Rollback => self.roll_back(id, &Revision::ROLLBACK, cx),
            Op::Revise(revision) if revision.source().is_some() => return self.begin_compile(job, cx),
            Op::Revise(revision) if self.begins_to_search_version(id, revision, cx) => {
                return self.wait_for_search(job, cx);
            }
            Op::Revise(revision) => self.roll_back(id, revision, cx),
            Op::Place(placing) => {
                let (from, outcome) = (self.region_of_avatar(id), self.place_avatar(id, placing, cx));
                self.tell_rosters(id, from, self.region_of_avatar(id), cx);
                outcome
            }
            Op::Stay => Ok(Reply::Stay(self.books.stay_of(id).cloned().map(Box::new))),
            &Op::Feed { after, limit } => self.show_feed(id, after, limit),
            Op::Frame(_) | Op::NewestFrame => unreachable!("`begin` does these"),
            Op::Guarded(_) => unreachable!("`begin` takes the guard off"),
            Op::Source => self.source(id),
            Op::Withdraw { avatar } => Ok(Reply::Count(self.withdraw_offer(id, avatar, cx).into())),
            Op::TakenKeys(_) => return self.close_passed_keys(job, cx),
            Op::Stores => self.list_stores(id, &job.caller),
            Op::Store(read) => self.show_store(id, &read.0, &read.1, &job.caller),
            Op::Admin(admin) => self.administer(admin, cx),
            Op::Event { .. } | Op::List { .. } | Op::Transfers { .. } | Op::Absence => {
                unreachable!("`execute` does these")
            }
        };
        let unlogged = match &outcome {
            _ if self.books.revision != before => None,
            Ok(Reply::Object(_) | Reply::Stored { .. }) => Some(self.books.revision_of(id)),
            _ => Some(before),
        };
        let job = if let Err(error) = &outcome { self.unless_kept(job, error, cx) } else { Some(job) };
        if let Some(job) = job {
            self.answer(job.origin, outcome, unlogged, cx);
        }
    }

    fn close_passed_keys(&mut self, mut job: Job, cx: &mut Context) {
        let Op::TakenKeys(keys) = &mut job.op else { unreachable!("`perform` has matched it") };
        // They leave the request, since each look at a key encodes that.
        let (keys, before) = (std::mem::take(keys), self.books.revision);
        let keys = Vec::from_iter(keys.into_iter().map(|key| self.usual_spelling(&job, key)));
        let end = keys.iter().rposition(|key| self.is_key_taken(&job, key)).map_or(0, |last| last + 1);
        let taken = Packed::text(&("1".repeat(end) + &"0".repeat(keys.len() - end)));
        let outcome = keys[..end].iter().try_for_each(|key| self.close_key(&job, key.clone(), cx));
        let rest = &keys[end.saturating_sub(1)..];
        let outcome = outcome.and_then(|()| rest.windows(2).try_for_each(|pair| self.keep_behind(&job, pair, cx)));
        let unlogged = Some(before).filter(|_| self.books.revision == before);
        self.answer(job.origin, outcome.map(|()| Reply::Result { result: taken, version: 0 }), unlogged, cx);
    }

    pub(super) fn show_transfers(&self, job: &Job, limit: u32, supply: bool) -> Reply {
        let (limit, wants_since) = RecentTransfers::split_limit(limit);
        let rows = self.books.transfers_of(&job.object, asker_of(&job.caller).is_none());
        let rows = rows.filter(|row| supply || row.with != SUPPLY);
        let transfers = rows.take((limit as usize).min(limits::LIST_PAGE)).collect();
        match wants_since {
            true => {
                Reply::RecentTransfers(Box::new(RecentTransfers { transfers, since_ms: self.books.history_since_ms() }))
            }
            false => Reply::Transfers(transfers),
        }
    }

    fn write(&mut self, id: &Name, write: &Write, cx: &Context) -> Outcome {
        let object = self.books.objects.get(id).ok_or_else(|| no_such_object(id))?;
        let patch = patch_of(object, write)?;
        let (state, mut version) = (object.state.patched(&patch), object.version);
        let (old, life) = (object.state.clone(), object.life);
        self.check_state(id, object.kind, old.bytes().len(), &state)?;
        if patch.has_fields() {
            let change = Delta::between(&old, state, &patch);
            self.record(Effect::State { id: id.clone(), change }, cx);
            self.note_patch(life, &patch, None);
            version = self.books.revision;
        }
        Ok(Reply::Version(version))
    }

    pub(super) fn supply(
        &mut self,
        id: &Name,
        Supply { write, mint, burn }: &Supply,
        caller: &Caller,
        cx: &Context,
    ) -> Outcome {
        // What is minted can be burned in the same request.
        let (debit, credit) = (burn.minus(mint), mint.minus(burn));
        if !self.can_exchange(id, &debit, &credit, true)? {
            return Err(Code::Conflict.because(format!("trades under way have reserved {id}'s items; try again")));
        }
        self.write(id, write, cx)?;
        self.record_supply_for(caller.holder_name(), id, (&credit, &debit), cx);
        Ok(Reply::Version(self.books.objects.get(id).expect("`can_exchange` found it").version))
    }

    pub fn handle_compiled(&mut self, number: u64, creator: &Name, script: Result<Script, Error>, cx: &mut Context) {
        let Some((job, script)) = self.end_compile(number, script, cx) else { return };
        let outcome = script.and_then(|script| match &job.op {
            Op::Backup(request) => self.restore_suspended(&job.object, request, Arc::new(script), cx),
            _ => self.deploy_compiled(&job, creator, script, cx),
        });
        self.answer_logged(job.origin, outcome, cx);
    }
}
