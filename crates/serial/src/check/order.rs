//! Looks for an order of a shop's stretches that the model agrees with.
//!
//! The book and the requests' times leave few choices. A stretch that changes nothing goes as early as it fits, which
//! never rules out an order. The others are tried in the book's order, with backtracking.

use super::model::{State, Use};
use super::runs::Run;
use super::stretches::Stretch;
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

struct Search<'a> {
    runs: &'a [Run<'a>],
    stretches: &'a [Stretch],
    last: &'a State,
    tried: BTreeSet<(Vec<bool>, State)>,
    best: DeadEnd,
}

pub fn find(runs: &[Run], stretches: &[Stretch], first: State, last: &State) -> Result<(), Box<DeadEnd>> {
    let mut search = Search { runs, stretches, last, tried: BTreeSet::new(), best: DeadEnd::default() };
    let is_found = search.go_on(Vec::new(), first);
    if is_found { Ok(()) } else { Err(search.best.into()) }
}

impl Search<'_> {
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
        ready.sort_by_key(|at| (self.stretches[*at].window.1, run(*at).ended));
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
        if self.tried.len() > PATIENCE || !self.tried.insert((is_placed, state.clone())) {
            return false;
        }
        let mut misfits = Vec::new();
        for (place, &at) in ready.iter().enumerate() {
            // Of two that do the same, the more urgent may as well go first.
            let is_last = |at: usize| !stretches.iter().any(|it| it.follows == Some(at));
            let ended = |at: usize| self.runs[stretches[at].run].ended;
            let is_twin =
                |it: &usize| stretches[*it].uses == stretches[at].uses && ended(*it) <= ended(at) && is_last(at);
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
