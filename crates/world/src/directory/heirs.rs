//! Who is first in line for each of a node's shards, so that its failure spreads their cost over all their members.
//!
//! A change of heir moves no shard. The order is in the map beforehand, so a failover needs no director.

use super::draft::Draft;
use lanternfall_model::{Map, Micros, NodeId, SECOND, Set, VOTERS};
use std::cmp::Reverse;

/// A node's heirs are reviewed this often, and those of so many nodes in one plan.
const REVIEW_INTERVAL: Micros = 2 * SECOND;
const REVIEWS_MAX: usize = 100;
/// A new deal must give no heir more than this of the most that the old one did, in percent.
const GAIN_PERCENT: u64 = 88;

#[derive(Default)]
pub struct Heirs {
    next_round: Micros,
    /// The position of the next node to review.
    next_node: usize,
    /// Those whose last review found a better deal. It is made if the next agrees, since nodes report at different times.
    doubted: Set<NodeId>,
}

/// What one heir would get of one node.
#[derive(Clone, Copy, Default)]
struct Bequest {
    burden: u64,
    bytes: u64,
}

impl Bequest {
    fn add(&mut self, burden: u64, bytes: u64) {
        self.burden += burden;
        self.bytes += bytes;
    }
}

impl Draft<'_> {
    pub fn review_heirs(&mut self) {
        let heirs = &mut self.planner.heirs;
        if self.survey.now < heirs.next_round || !self.survey.is_whole {
            return;
        }
        let nodes = heirs.next_node..self.survey.nodes.len().min(heirs.next_node + REVIEWS_MAX);
        heirs.next_node = nodes.end % self.survey.nodes.len();
        if heirs.next_node == 0 {
            heirs.next_round = self.survey.now + REVIEW_INTERVAL;
        }
        nodes.for_each(|node| self.deal(node));
    }

    /// CPU and bytes, each in thousandths of the mean, or of an amount that is too small to matter.
    fn burden(&self, cpu: u64, bytes: u64) -> u64 {
        let survey = &self.survey;
        1_000 * cpu / survey.mean_cpu.max(survey.cpu_floor()).max(1)
            + 1_000 * bytes / survey.mean_bytes.max(survey.resources.split_bytes)
    }

    fn deal(&mut self, node: usize) {
        let (survey, owner) = (&self.survey, &self.survey.nodes[node]);
        let was_doubted = self.planner.heirs.doubted.remove(&owner.id);
        let is_in_place = |at: &usize| {
            let members = &self.map.shards[*at].members;
            self.is_steady(*at) && members[0] == owner.id && survey.others(*at).count() == members.len() - 1
        };
        // The count of CPU can be a sixth of the real time.
        let least_cpu = survey.cpu_floor() / if owner.busy > SECOND / 3 { 8 } else { 2 };
        let is_small = owner.cpu < least_cpu && owner.bytes < survey.resources.split_bytes / 2;
        if is_small || !owner.shards.iter().all(is_in_place) {
            return;
        }
        let weight = |at: usize| self.burden(survey.shards[at].cpu, survey.shards[at].bytes);
        // What an heir has already counts for little, since it changes more quickly than the deal should.
        let own = |heir: usize| self.burden(survey.nodes[heir].cpu, survey.nodes[heir].bytes) / 4;
        let zone = |node: usize| &survey.map.nodes[node].zone;
        let mut shards = owner.shards.clone();
        shards.sort_by_key(|at| Reverse(weight(*at)));
        let [mut old, mut new] = [(); 2].map(|()| Map::<usize, Bequest>::default());
        // CPU can be passed on after a failure. Data that does not fit stops the heir's shards from growing.
        // A tenth of the room is for the kinds and sessions, which no shard's cost includes.
        let room = survey.resources.inherited_bytes() * 9 / 10;
        let overflow = |heir: usize, bytes: u64| (survey.nodes[heir].bytes + bytes).saturating_sub(room);
        let deal = Vec::from_iter(shards.into_iter().map(|at| {
            let members = &self.map.shards[at].members;
            let first = survey.position(members[1]);
            let bytes = survey.shards[at].bytes;
            old.entry(first).or_default().add(weight(at), bytes);
            // Five are there to outlive the owner's zone, so an heir in that zone comes last.
            let falls_with_owner = |heir: usize| members.len() > VOTERS && zone(heir) == zone(node);
            let rank = |&heir: &usize| {
                let dealt = new.get(&heir).copied().unwrap_or_default();
                (overflow(heir, dealt.bytes + bytes), falls_with_owner(heir), own(heir) + dealt.burden)
            };
            let heir = survey.others(at).min_by_key(rank).expect("all its members are present");
            new.entry(heir).or_default().add(weight(at), bytes);
            (at, survey.nodes[heir].id)
        }));
        let [(old_overflow, old_burden), (new_overflow, new_burden)] = [old, new].map(|bequests| {
            let most = bequests.iter().map(|(heir, it)| overflow(*heir, it.bytes)).max();
            (most.unwrap_or(0), bequests.values().map(|it| it.burden).max().unwrap_or(0))
        });
        let gains = |old: u64, new: u64| new < old && 100 * new <= GAIN_PERCENT * old;
        if !(gains(old_overflow, new_overflow) || (new_overflow <= old_overflow && gains(old_burden, new_burden))) {
            return;
        }
        if was_doubted {
            deal.into_iter().for_each(|(at, heir)| self.map.shards[at].members[1..].sort_by_key(|it| *it != heir));
        } else {
            self.planner.heirs.doubted.insert(owner.id);
        }
    }
}
