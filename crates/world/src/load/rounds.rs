//! The order in which a shard's queues get their turns, and when there are too many of them to let more work in.
//!
//! Overload that is spread over thousands of creators leaves each one's queue short, and shows only in how long a round
//! of them takes. A queue adds one turn to a round however much it holds, so no creator can make a round long.
//!
//! Many greedy creators can, so they have a round of their own. A queue is *light* if its last work took less than one
//! turn, and otherwise *heavy*. The two rounds alternate, and the heavy one stops when it has had as much time as the
//! light one took. It goes round again until it has had half as much, since a script that is in every region has a large
//! share of the honest work, and would otherwise get one turn to thousands. A full heavy round refuses only heavy creators, and a full light one refuses all.

use crate::load::pressure::Pressure;
use lanternfall_model::Micros;
use std::collections::VecDeque;

const LONG_ROUND: usize = 64;
/// A request that joins a listed queue lengthens the round unseen, so each queue counts for this many turns.
const TURNS_AHEAD: usize = 2;

#[derive(Default)]
struct Round {
    /// Each queue's position, with the time since when it has waited.
    listed: VecDeque<(Micros, usize)>,
    pressure: Pressure,
}

#[derive(Default)]
pub struct Rounds {
    pub now: Micros,
    /// The heavy one, and the light one.
    rounds: [Round; 2],
    is_light_now: bool,
    turns_left: usize,
    /// How much more the heavy round may spend this time.
    allowance: i64,
    /// What the last light round spent.
    light_spent: i64,
}

impl Rounds {
    pub fn is_empty(&self) -> bool {
        self.rounds.iter().all(|round| round.listed.is_empty())
    }

    #[inline]
    pub fn len(&self, is_light: bool) -> usize {
        self.rounds[usize::from(is_light)].listed.len()
    }

    #[inline]
    pub fn push(&mut self, position: usize, is_light: bool) {
        self.rounds[usize::from(is_light)].listed.push_back((self.now, position));
    }

    /// In about the order of their turns.
    #[inline]
    pub fn listed(&self) -> impl Iterator<Item = usize> {
        let [now, other] = [self.is_light_now, !self.is_light_now].map(|it| &self.rounds[usize::from(it)].listed);
        let (first, later) = (now.range(..self.turns_left), now.range(self.turns_left..));
        first.chain(other).chain(later).map(|(_, position)| *position)
    }

    pub fn pop(&mut self) -> Option<usize> {
        if self.turns_left == 0 && !self.is_light_now && 2 * self.allowance > self.light_spent {
            self.turns_left = self.len(false);
        }
        while !self.is_empty() && (self.turns_left == 0 || self.allowance < 0) {
            self.is_light_now = !self.is_light_now;
            self.turns_left = self.len(self.is_light_now);
            if self.is_light_now {
                self.allowance = 0;
            }
            self.light_spent = self.allowance;
        }
        let round = &mut self.rounds[usize::from(self.is_light_now)];
        let (_, position) = round.listed.pop_front()?;
        self.turns_left -= 1;
        round.pressure.count_served(self.now);
        Some(position)
    }

    /// Notes what the turn that `pop` gave has cost.
    pub fn charge(&mut self, spent: u64) {
        self.allowance += if self.is_light_now { spent as i64 } else { -(spent as i64) };
    }

    /// The light round, if it is long enough to refuse everyone: since when its first has waited, its length and its pressure.
    pub fn line_of_all(&self) -> Option<(Micros, usize, &Pressure)> {
        let [_, Round { listed, pressure }] = &self.rounds;
        (listed.len() >= LONG_ROUND).then(|| (listed[0].0, listed.len(), pressure))
    }

    #[inline]
    pub fn has_room(&mut self, is_light: bool) -> bool {
        self.rounds[usize::from(is_light)..].iter_mut().all(|Round { listed, pressure }| {
            listed.len() < LONG_ROUND || pressure.admits(listed[0].0, TURNS_AHEAD * listed.len(), true, self.now)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What so many heavy queues and so many light ones spend, if all always have work.
    fn shares(heavy: usize, light: usize) -> [u64; 2] {
        let (mut rounds, mut spent) = (Rounds::default(), [0, 0]);
        let is_light = |position: usize| position < light;
        (0..heavy + light).for_each(|position| rounds.push(position, is_light(position)));
        for _ in 0..10_000 {
            let position = rounds.pop().unwrap();
            let cost = if is_light(position) { 100 } else { 500 };
            spent[usize::from(is_light(position))] += cost;
            rounds.charge(cost);
            rounds.push(position, is_light(position));
        }
        spent
    }

    #[test]
    fn many_heavy_queues_get_about_as_much_time_as_the_light_ones() {
        let [heavy, light] = shares(50, 20);
        assert!(heavy > light / 2 && heavy < light * 3 / 2, "{heavy} against {light}");
    }

    #[test]
    fn one_heavy_queue_gets_half_as_much_as_a_crowd_of_light_ones() {
        let [heavy, light] = shares(1, 1_000);
        assert!(heavy > light * 2 / 5 && heavy < light * 3 / 5, "{heavy} against {light}");
    }
}
