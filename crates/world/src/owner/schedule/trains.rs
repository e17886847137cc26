//! A lane's parked requests all go back to the queue whenever it moves, and all but one may park again. For a backlog of sends
//! that would take quadratic work. So sends that follow each other there travel as a *train*, inside the first of them.

use crate::owner::schedule::queue::Work;
use crate::request::{Job, JobFields};

/// For one lane's work, in order.
pub fn couple(works: &mut Vec<Work>) {
    for work in std::mem::take(works) {
        match (works.last_mut(), work) {
            (Some(Work::Request(first)), Work::Request(mut next)) if first.is_send() && next.is_send() => {
                let (train, rest) = (first.train.get_or_insert_default(), next.train.take());
                train.push_back(next);
                train.extend(rest.into_iter().flat_map(|rest| *rest));
            }
            (_, work) => works.push(work),
        }
    }
}

impl JobFields {
    /// Takes the next send, with the rest of the train.
    pub fn uncouple(&mut self) -> Option<Job> {
        let mut train = self.train.take()?;
        let mut next = train.pop_front()?;
        next.train = (!train.is_empty()).then_some(train);
        Some(next)
    }
}

impl Work {
    /// How many it stands for.
    pub fn count(&self) -> usize {
        1 + if let Work::Request(job) = self { job.train.as_ref().map_or(0, |train| train.len()) } else { 0 }
    }
}
