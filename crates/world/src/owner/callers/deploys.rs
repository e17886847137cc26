//! Deploys' answers, which wait here until `code::copies` has told the shard's followers of the new code.

use crate::context::Context;
use crate::ledger::SavedKey;
use crate::owner::Owner;
use crate::owner::books::outputs::Answer;
use crate::request::Job;
use crate::versions::{Version, versions_in};
use lanternfall_model::protocol::{Op, Reply, Revision, Wanted};
use lanternfall_model::source::own_text;
use lanternfall_model::wire;
use lanternfall_model::{MS, Micros};
use std::collections::VecDeque;
use xxhash_rust::xxh3::xxh3_64;

pub struct HeldDeploy {
    pub revision: u64,
    pub not_before: Micros,
    pub answer: Answer,
}

#[derive(Default)]
pub struct Deploys {
    pub held: VecDeque<HeldDeploy>,
    /// A repeat has had nothing left to save, so no entry will prompt a look at its copies.
    pub wants_check: bool,
    /// When a script was last replaced.
    pub replaced_at: Option<Micros>,
}

/// A redeploy is answered this much later, so that its deployer's next event nearly always finds the new code.
pub const SPREAD: Micros = 100 * MS;

impl Owner {
    /// A repeat's answer has no need to wait for the new code to spread.
    #[cold]
    pub(in crate::owner) fn answer_when_copied(&mut self, answer: Answer, not_before: Micros) {
        self.callers.deploys.held.push_back(HeldDeploy { revision: self.books.revision, not_before, answer });
        self.callers.deploys.wants_check |= self.books.revision <= self.books.saved_revision();
    }

    #[cold]
    pub(super) fn answer_deploy(&mut self, answer: Answer, cx: &Context) {
        let spread = if self.callers.deploys.replaced_at == Some(cx.link.now) { SPREAD } else { 0 };
        self.answer_when_copied(answer, cx.link.now + spread);
    }

    /// Whether a deploy that brings its modules repeats one for which a gateway gathered them. That one's key knows only the
    /// script's own text, so the modules are compared with those of the version that it made.
    #[cold]
    pub(super) fn repeats_gathered_deploy(&self, job: &Job, known: &SavedKey) -> bool {
        let (bundle, replaces) = match &job.op {
            Op::Deploy { source } => (source, None),
            Op::Revise(revision) if let Wanted::Source(source) = &revision.to => (source, revision.replaces.clone()),
            _ => return false,
        };
        let (Ok(Reply::Deployed { hash }), Some(script)) = (&known.outcome, self.books.objects.get(&job.object)) else {
            return false;
        };
        let asked = Revision { to: Wanted::Source(own_text(bundle).into()), replaces }.into_op();
        let is_same = |made: &Version| made.hash() == *hash && made.script.source[..] == *bundle.as_bytes();
        xxh3_64(&wire::encode(&asked)) == known.fingerprint && versions_in(&script.state).iter().any(is_same)
    }
}
