//! A shard's creators and their queues. An idle creator has a small row, and no queue.
//!
//! A queue is made when something is put into it, and is *awake* from then on. Periodic work looks only at those. Once it has
//! been idle for a while it sleeps, and it is given up unless handlers still count in it. In a crowd that happens at once.

use super::Queue;
use crate::load::account::Account;
use lanternfall_model::{Micros, Name};
use std::ops::{Index, IndexMut};

/// With more queues awake than this, an idle one is given up at the end of its turn, and the next creator finds it in the
/// processor's cache. With fewer, each keeps what it has measured of its pace.
const CROWD: usize = 64;
const SPARE_QUEUES: usize = 1_024;

/// Whether periodic work must look at a queue. The numbers are places in `QueueTable::awake`.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Wakefulness {
    #[default]
    Asleep,
    /// It has been given nothing since the last `let_idle_sleep`.
    Drowsy(usize),
    Awake(usize),
}

pub struct Creator {
    pub name: Name,
    pub kinds: u32,
    /// The groups of watches, and the topics, that count towards its limit.
    pub watched: u32,
    /// As its last queue's account had it.
    was_light: bool,
    /// It is among `QueueTable::unweighed`.
    is_unweighed: bool,
    queue: Option<Box<Queue>>,
}

/// Indexing gives an empty queue for a creator that has none, and makes one if the caller may change it.
#[derive(Default)]
pub struct QueueTable {
    creators: Vec<Creator>,
    /// The sum of their `watched`.
    pub watched: usize,
    awake: Vec<usize>,
    /// The creators that have had work since the budget last found that they hold little.
    unweighed: Vec<usize>,
    #[expect(clippy::vec_box, reason = "each goes back into a row as it is")]
    spare: Vec<Box<Queue>>,
    empty: Queue,
}

impl Index<usize> for QueueTable {
    type Output = Queue;

    #[inline]
    fn index(&self, position: usize) -> &Queue {
        self.creators[position].queue.as_deref().unwrap_or(&self.empty)
    }
}

impl IndexMut<usize> for QueueTable {
    #[inline]
    fn index_mut(&mut self, position: usize) -> &mut Queue {
        if self.creators[position].queue.is_none() {
            self.rouse(position);
        }
        self.creators[position].queue.as_deref_mut().expect("it has just been made")
    }
}

impl QueueTable {
    pub fn len(&self) -> usize {
        self.creators.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Queue> {
        (0..self.len()).map(|position| &self[position])
    }

    #[inline]
    pub fn creators(&self) -> &[Creator] {
        &self.creators
    }

    #[inline]
    pub fn creator(&self, position: usize) -> &Name {
        &self.creators[position].name
    }

    pub fn creator_mut(&mut self, position: usize) -> &mut Creator {
        &mut self.creators[position]
    }

    /// The asker, unless that is the queue's own creator.
    #[inline]
    pub fn guest<'a>(&self, position: usize, asker: Option<&'a Name>) -> Option<&'a Name> {
        asker.filter(|asker| *asker != self.creator(position))
    }

    pub fn add(&mut self, name: Name) -> usize {
        self.unweighed.push(self.len());
        self.creators.push(Creator { name, kinds: 0, watched: 0, was_light: false, is_unweighed: true, queue: None });
        self.len() - 1
    }

    /// For a queue that is about to be given work or a charge.
    #[inline]
    pub fn wake(&mut self, position: usize) -> &mut Queue {
        if !matches!(self[position].wakefulness, Wakefulness::Awake(_)) {
            self.rouse(position);
        }
        &mut self[position]
    }

    #[inline(never)]
    fn rouse(&mut self, position: usize) {
        let Creator { queue, was_light, is_unweighed, .. } = &mut self.creators[position];
        let queue = queue.get_or_insert_with(|| {
            let mut queue = self.spare.pop().unwrap_or_default();
            queue.account = Account::new(*was_light);
            queue
        });
        queue.wakefulness = match queue.wakefulness {
            Wakefulness::Awake(at) | Wakefulness::Drowsy(at) => Wakefulness::Awake(at),
            Wakefulness::Asleep => {
                self.awake.push(position);
                Wakefulness::Awake(self.awake.len() - 1)
            }
        };
        if !std::mem::replace(is_unweighed, true) {
            self.unweighed.push(position);
        }
    }

    /// Every queue that holds work or parked bytes is among these.
    pub fn awake(&self) -> impl Iterator<Item = &Queue> {
        self.awake.iter().map(|position| &self[*position])
    }

    /// Puts those to sleep that have been idle since the last call.
    pub fn let_idle_sleep(&mut self, now: Micros) {
        for at in (0..self.awake.len()).rev() {
            let position = self.awake[at];
            match self[position].wakefulness {
                Wakefulness::Drowsy(_) if self[position].is_idle(now) => self.put_to_sleep(at),
                _ => self[position].wakefulness = Wakefulness::Drowsy(at),
            }
        }
    }

    /// The queue's turn has left it with no work.
    #[inline]
    pub fn note_drained(&mut self, position: usize, now: Micros) {
        if self.awake.len() > CROWD
            && let Wakefulness::Awake(at) | Wakefulness::Drowsy(at) = self[position].wakefulness
            && self[position].is_idle(now)
        {
            self.put_to_sleep(at);
        }
    }

    fn put_to_sleep(&mut self, at: usize) {
        let position = self.awake.swap_remove(at);
        if let Some(&moved) = self.awake.get(at)
            && let Wakefulness::Awake(place) | Wakefulness::Drowsy(place) = &mut self[moved].wakefulness
        {
            *place = at;
        }
        self[position].wakefulness = Wakefulness::Asleep;
        let creator = &mut self.creators[position];
        if let Some(mut queue) = creator.queue.take_if(|queue| queue.suspended.is_unused()) {
            creator.was_light = queue.account.is_light;
            queue.forget_its_creator();
            self.spare.extend((self.spare.len() < SPARE_QUEUES).then_some(queue));
        }
    }

    /// Takes the creators that may hold much memory. Those that do must be given back to `note_heavy`.
    pub fn take_unweighed(&mut self) -> Vec<usize> {
        self.unweighed.iter().for_each(|position| self.creators[*position].is_unweighed = false);
        let mut taken = std::mem::take(&mut self.unweighed);
        for position in self.awake.clone() {
            self.note_heavy(position);
        }
        taken.extend(self.unweighed.iter().copied());
        taken.sort_unstable();
        taken.dedup();
        taken
    }

    pub fn note_heavy(&mut self, position: usize) {
        if !std::mem::replace(&mut self.creators[position].is_unweighed, true) {
            self.unweighed.push(position);
        }
    }

    /// Whether nothing has been charged to the queue that stands in for the missing ones, and each awake one knows its place.
    pub fn is_sound(&self) -> bool {
        let knows_place = |(at, position): (usize, &usize)| {
            [Wakefulness::Awake(at), Wakefulness::Drowsy(at)].contains(&self[*position].wakefulness)
        };
        self.empty.suspended.is_unused()
            && self.empty.parked_bytes.is_unused()
            && self.awake.iter().enumerate().all(knows_place)
    }

    pub fn into_queues(self) -> impl Iterator<Item = Box<Queue>> {
        self.creators.into_iter().filter_map(|creator| creator.queue)
    }
}
