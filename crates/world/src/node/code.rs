//! Connects the node's store of code to its peers and its owners, and the owners to the compiler.

use super::Node;
use crate::CodeMessage;
use lanternfall_log::GroupStatus;
use lanternfall_model::{Error, NodeId};
use lanternfall_script::Script;

impl Node {
    /// The creator's turn at the compiler goes to its oldest request in any shard.
    pub fn handle_compiled(&mut self, job: u64, script: Result<Script, Error>) {
        let (owners, cx) = (&mut self.shards.owners, &mut self.cx);
        let Some(creator) = cx.compiler_turns.end(job) else { return };
        if let Some(owner) = owners.iter_mut().find(|owner| owner.is_compiling(job)) {
            owner.handle_compiled(job, &creator, script, cx);
        }
        while !cx.compiler_turns.has(&creator)
            && let waiting = owners.iter_mut().filter_map(|owner| Some((owner.awaits_compiler_since(&creator)?, owner)))
            && let Some((_, owner)) = waiting.min_by_key(|(since, _)| *since)
        {
            owner.compile_next(&creator, cx);
        }
    }

    pub(super) fn handle_code_message(&mut self, from: NodeId, message: CodeMessage) {
        let cx = &mut self.cx;
        match message {
            CodeMessage::Copies { copies, uses } => self.scripts.take(from, copies, uses, &self.log, cx),
            CodeMessage::Keep(ticket, keys) => cx.code.handle_keep(from, ticket, keys, &mut cx.link),
            CodeMessage::Kept(ticket) => {
                self.shards.owner(ticket.shard).into_iter().for_each(|owner| owner.handle_code_kept(from, ticket, cx));
            }
            CodeMessage::Want(urgency, keys) => cx.code.handle_want(from, urgency, keys, &mut cx.link),
            CodeMessage::Parcel(parcel) => cx.code.handle_parcel(from, parcel, cx.link.now),
            CodeMessage::FollowDeploys(question) => match self.shards.owner(question.stream.home) {
                Some(home) => home.handle_follow_deploys(from, question, cx),
                None => self.redirect(from, question.stream.home),
            },
            CodeMessage::Deploys(deploys) => {
                if let Some(user) = self.shards.owner(deploys.stream.user) {
                    user.handle_deploys(deploys, cx);
                }
            }
        }
    }

    /// Whether an owner may begin to move its shard to these members. A shard that lacks a member does not wait.
    pub(super) fn has_stocked(&mut self, group: &GroupStatus, members: &[NodeId]) -> bool {
        let joiners = Vec::from_iter(members.iter().copied().filter(|node| !group.voters.contains(node)));
        !group.silent.is_empty()
            || self.shards.owner(group.shard).is_none_or(|it| it.has_stocked(joiners, &mut self.cx))
    }

    /// Wakes the work that has waited for code.
    pub(super) fn tend_code(&mut self) {
        for key in std::mem::take(&mut self.cx.code.arrived) {
            self.shards.owners.iter_mut().for_each(|owner| owner.handle_code_loaded(key));
        }
        self.scripts.tend_store(&self.log, &mut self.cx);
    }
}
