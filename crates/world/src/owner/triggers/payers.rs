//! Whose limits a watched object or a topic counts towards: once for each creator who has a watcher of it.

use crate::owner::schedule::queue::Queues;
use smallvec::SmallVec;

/// Each creator's queue, with its number of watchers.
#[derive(Default)]
pub struct Payers(SmallVec<[(usize, usize); 1]>);

impl Payers {
    pub fn has(&self, queue: usize) -> bool {
        self.0.iter().any(|(payer, _)| *payer == queue)
    }

    pub fn queues(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|(queue, _)| *queue)
    }

    pub fn add(&mut self, queue: usize, queues: &mut Queues) {
        match self.0.iter_mut().find(|(payer, _)| *payer == queue) {
            Some((_, watchers)) => *watchers += 1,
            None => {
                self.0.push((queue, 1));
                queues.all.creator_mut(queue).watched += 1;
                queues.all.watched += 1;
            }
        }
    }

    pub fn remove(&mut self, queue: usize, queues: &mut Queues) {
        let at = self.0.iter().position(|(payer, _)| *payer == queue).expect("its watcher was added");
        self.0[at].1 -= 1;
        if self.0[at].1 == 0 {
            self.0.remove(at);
            queues.all.creator_mut(queue).watched -= 1;
            queues.all.watched -= 1;
        }
    }
}
