//! One plan in the making. Every change of a shard's place goes through here, and leaves its reason.

use super::survey::Survey;
use super::{Loan, Placed, Planner};
use lanternfall_model::{MAP_OBJECT, Micros, ShardId, ShardMap, Slot};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Split,
    /// Another member is to own the shard. No data is copied.
    Loan,
    Return,
    /// The shard has a new home, and its copies follow.
    Move,
    /// The director had no part in it.
    Takeover,
}

impl Step {
    pub const NAMES: [&str; Step::Takeover as usize + 1] = ["split", "loan", "return", "move", "takeover"];
}

#[derive(Debug)]
pub struct Decision {
    pub shard: ShardId,
    pub step: Step,
    /// A sentence for the operator.
    pub why: String,
}

pub struct Draft<'a> {
    pub planner: &'a mut Planner,
    /// It has the map that the plan began with. Positions are the same in both maps until the cuts are made.
    pub survey: Survey<'a>,
    pub map: &'a mut ShardMap,
    /// By the shard's position, the first slot of its upper part.
    pub cuts: Vec<(usize, Slot)>,
}

impl Draft<'_> {
    fn note(&mut self, at: usize, step: Step, what: &str, cause: &str) {
        let shard = self.map.shards[at].id;
        self.planner.decisions.push(Decision { shard, step, why: format!("shard {shard} {what}, because {cause}") });
    }

    fn place(&mut self, at: usize, node: usize, loan: Option<Loan>) {
        self.planner.placed.insert(self.map.shards[at].id, Placed { at: self.survey.now, loan });
        self.planner.slowness.note_gain(self.survey.machines[self.survey.nodes[node].machine].address);
        self.survey.shift(at, node);
    }

    pub fn home_of(&self, at: usize) -> usize {
        self.survey.position(self.map.plan.homes[self.map.shards[at].id as usize])
    }

    pub(super) fn loan_of(&self, at: usize) -> Option<Loan> {
        self.planner.placed.get(&self.map.shards[at].id)?.loan
    }

    /// Whether the shard has had its place for this long.
    pub fn has_rested(&self, at: usize, span: Micros) -> bool {
        self.planner.placed.get(&self.map.shards[at].id).is_none_or(|it| self.survey.now >= it.at + span)
    }

    /// Whether the shard is as the map says, and this plan has left it alone so far.
    pub fn is_untouched(&self, at: usize) -> bool {
        self.planner.is_settled(self.map, at) && self.cuts.iter().all(|(cut, _)| *cut != at)
    }

    /// The same, with its carrier as its owner.
    pub fn is_steady(&self, at: usize) -> bool {
        let carrier = self.survey.nodes[self.survey.shards[at].carrier].id;
        self.is_untouched(at) && self.planner.shards[&self.map.shards[at].id].by == carrier
    }

    /// A new director knows nothing at first, so its shard is the last to move.
    pub fn is_directors(&self, at: usize) -> bool {
        self.map.shard_of(MAP_OBJECT).id == self.map.shards[at].id
    }

    /// The lender goes to the end of the line of heirs.
    pub(super) fn lend(&mut self, at: usize, borrower: usize, loan: Loan, cause: &str) {
        if borrower == self.home_of(at) {
            return self.give_back(at, cause);
        }
        let id = self.survey.nodes[borrower].id;
        self.map.shards[at].members.rotate_left(1);
        self.map.shards[at].members.sort_by_key(|member| *member != id);
        self.note(at, Step::Loan, &format!("is lent to node {id}"), cause);
        self.place(at, borrower, Some(loan));
    }

    /// The planner puts the home first again, once a shard is no longer marked as lent.
    pub fn give_back(&mut self, at: usize, cause: &str) {
        let home = self.home_of(at);
        self.note(at, Step::Return, &format!("returns to node {}", self.survey.nodes[home].id), cause);
        self.place(at, home, None);
    }

    pub fn rehome(&mut self, at: usize, home: usize, cause: &str) {
        let id = self.survey.nodes[home].id;
        self.map.plan.homes[self.map.shards[at].id as usize] = id;
        self.note(at, Step::Move, &format!("moves to node {id}"), cause);
        self.place(at, home, None);
    }

    pub fn cut(&mut self, at: usize, slot: Slot, cause: &str) {
        let child = self.map.plan.homes.len() + self.cuts.len();
        self.note(at, Step::Split, &format!("splits off shard {child}"), cause);
        self.cuts.push((at, slot));
    }
}
