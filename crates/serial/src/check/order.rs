//! Looks for an order of a shop's stretches that the model agrees with.
//!
//! The book and the requests' times leave few choices. A stretch that changes nothing goes as early as it fits, which
//! never rules out an order. The others are tried in the book's order, with backtracking. One whose window has no end
//! could be put off until the very last, so an order is dropped as soon as it has lost a value that is still needed.

use super::model::{State, Use};
use super::reach;
use super::runs::Run;
use super::stretches::{EVER, Stretch};
use std::collections::BTreeSet;

/// How many dead ends the search may meet. A right history has few or none.
const PATIENCE: usize = 20_000;

/// How far the best order got.
#[derive(Default)]
pub struct DeadEnd {
    pub order: Vec<usize>,
    /// Why each stretch that could come next cannot.
    pub misfits: Vec<(usize, String)>,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    /// Stretches whose windows have no end go as late as they can.
    Late,
    Early,
    /// It goes on until a stretch does not fit, which is what a reader needs to see.
    Explaining,
}

struct Search<'a> {
    manner: Manner,
    runs: &'a [Run<'a>],
    stretches: &'a [Stretch],
    last: &'a State,
    tried: BTreeSet<(Vec<bool>, State)>,
    best: DeadEnd,
}

pub fn exists(runs: &[Run], stretches: &[Stretch], first: &State, last: &State) -> bool {
    let finds = |manner| Search::new(manner, runs, stretches, last).go_on(Vec::new(), first.clone());
    finds(Manner::Late) || finds(Manner::Early)
}

pub fn dead_end(runs: &[Run], stretches: &[Stretch], first: &State, last: &State) -> DeadEnd {
    let mut search = Search::new(Manner::Explaining, runs, stretches, last);
    search.go_on(Vec::new(), first.clone());
    search.best
}

impl<'a> Search<'a> {
    fn new(manner: Manner, runs: &'a [Run<'a>], stretches: &'a [Stretch], last: &'a State) -> Search<'a> {
        Search { manner, runs, stretches, last, tried: BTreeSet::new(), best: DeadEnd::default() }
    }

    /// The stretches that nothing unplaced must come before, the likeliest first.
    fn ready(&self, is_placed: &[bool]) -> Vec<usize> {
        let left = || (0..self.stretches.len()).filter(|at| !is_placed[*at]);
        let run = |at: usize| &self.runs[self.stretches[at].run];
        let by_book = left().map(|at| self.stretches[at].window.1).min();
        let by_time = left().map(|at| run(at).ended).min();
        let is_ready = |at: &usize| {
            let Stretch { follows, window, .. } = self.stretches[*at];
            follows.is_none_or(|it| is_placed[it]) && Some(window.0) <= by_book && Some(run(*at).began) <= by_time
        };
        let mut ready: Vec<_> = left().filter(is_ready).collect();
        let likeliest = |(first, last)| if last == EVER && self.manner == Manner::Early { first } else { last };
        ready.sort_by_key(|at| (likeliest(self.stretches[*at].window), run(*at).ended));
        ready
    }

    fn go_on(&mut self, mut order: Vec<usize>, state: State) -> bool {
        let (stretches, mut is_placed) = (self.stretches, vec![false; self.stretches.len()]);
        order.iter().for_each(|at| is_placed[*at] = true);
        let only_reads = |at: usize| !stretches[at].uses.iter().any(Use::is_change);
        let ready = loop {
            let (ready, before) = (self.ready(&is_placed), order.len());
            for &at in ready.iter().filter(|at| only_reads(**at) && state.after(&stretches[**at].uses).is_ok()) {
                is_placed[at] = true;
                order.push(at);
            }
            if order.len() == before {
                break ready;
            }
        };
        if order.len() == stretches.len() && state.remains() == *self.last {
            return true;
        }
        let left = stretches.iter().zip(&is_placed).filter(|it| !it.1).flat_map(|it| &it.0.uses);
        if self.manner != Manner::Explaining && !reach::is_possible(&state, self.last, left) {
            return false;
        }
        if self.tried.len() > PATIENCE || !self.tried.insert((is_placed, state.clone())) {
            return false;
        }
        let mut misfits = Vec::new();
        for (place, &at) in ready.iter().enumerate() {
            // Of two that do the same, the more urgent may as well go first.
            let is_last = |at: usize| !stretches.iter().any(|it| it.follows == Some(at));
            let ended = |at: usize| self.runs[stretches[at].run].ended;
            let is_as_urgent = |it: usize| ended(it) <= ended(at) && stretches[it].window.1 <= stretches[at].window.1;
            let is_twin = |it: &usize| stretches[*it].uses == stretches[at].uses && is_as_urgent(*it) && is_last(at);
            if ready[..place].iter().any(is_twin) {
                continue;
            }
            match state.after(&stretches[at].uses) {
                Ok(states) if states.iter().any(|next| self.go_on([&order[..], &[at]].concat(), next.clone())) => {
                    return true;
                }
                Ok(_) => {}
                Err(misfit) => misfits.push((at, misfit)),
            }
        }
        if order.len() >= self.best.order.len() {
            self.best = DeadEnd { order, misfits, state };
        }
        false
    }
}
