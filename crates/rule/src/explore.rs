//! Visits every state of an interpreter.

use foldhash::quality::FixedState;
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};

pub struct Exploration {
    pub states: usize,
    /// False if some state leads only to cycles.
    pub can_always_end: bool,
}

/// Hands each state that has no next step to `end`. Gives up past `most` states.
///
/// Only a digest of each state is kept. Among a million states, two share one with a chance of 3 in 100 million.
pub fn explore<S: Hash>(
    first: S,
    most: usize,
    mut steps: impl FnMut(&S) -> Vec<S>,
    mut end: impl FnMut(&S),
) -> Option<Exploration> {
    let mut numbers = HashMap::with_hasher(FixedState::default());
    let (mut unvisited, mut sources, mut ends) = (vec![(first, 0)], vec![Vec::new()], Vec::new());
    while let Some((state, number)) = unvisited.pop() {
        let successors = steps(&state);
        if successors.is_empty() {
            end(&state);
            ends.push(number);
        }
        for successor in successors {
            let next = *numbers.entry(FixedState::default().hash_one(&successor)).or_insert(sources.len());
            if next == sources.len() {
                sources.push(Vec::new());
                unvisited.push((successor, next));
            }
            sources[next].push(number);
        }
        if sources.len() > most {
            return None;
        }
    }
    Some(Exploration { states: sources.len(), can_always_end: all_lead_to(ends, sources) })
}

fn all_lead_to(mut reached: Vec<usize>, mut sources: Vec<Vec<usize>>) -> bool {
    let mut can_end = vec![false; sources.len()];
    while let Some(state) = reached.pop() {
        can_end[state] = true;
        reached.append(&mut sources[state]);
    }
    !can_end.contains(&false)
}
