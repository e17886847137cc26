//! Deploys' answers, which wait here until `code::copies` has told the shard's followers of the new code.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::books::outputs::Answer;
use lanternfall_model::{MS, Micros};
use std::collections::VecDeque;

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
}
