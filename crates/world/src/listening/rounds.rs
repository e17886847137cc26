//! Which topics a shard asks for, and when.
//!
//! Each emitter's shard has a *round* of topics, in the order in which they were last asked for, and one question on its
//! way at most. A renewal asks for only the oldest few, and keeps all the others alive, so idle listens cost by their
//! sources. The whole round is owed only when an emit or a topic may have been lost, and then goes a batch at a time.

use crate::PeerMessage;
use crate::context::Link;
use crate::listening::{Asking, Listening, RENEWAL_INTERVAL};
use crate::resends::Sent;
use lanternfall_model::messages::split_topic;
use lanternfall_model::{Map, Micros, Name, NodeId, Reign, ShardId};
use std::collections::{BTreeMap, BTreeSet};

const TOPICS_PER_QUESTION: usize = 256;
const TOPICS_PER_STEP: usize = 1_000;
/// The sources share this many, and each has one at least.
const TOPICS_PER_RENEWAL: usize = 32;
/// The emitter keeps an ended topic until the round has passed it. So each hurries the round by this many.
const RENEWALS_PER_ENDED_TOPIC: usize = 4;
/// Sorts before every time.
const NEVER: Micros = 0;

#[derive(Default)]
struct Round {
    /// Each with the time of the last question for it that was answered.
    topics: BTreeSet<(Micros, Name)>,
    /// How many of the first of those are to be asked for now.
    owed: usize,
    /// How many more the next renewal asks for.
    extra: usize,
}

struct Entry {
    shard: ShardId,
    answered: Micros,
    asked: Micros,
}

#[derive(Default)]
pub struct Rounds {
    entries: Map<Name, Entry>,
    by_shard: BTreeMap<ShardId, Round>,
    questions: BTreeMap<ShardId, Sent>,
    /// The shards whose rounds may have a question to send.
    ready: BTreeSet<ShardId>,
    next_renewal: Micros,
}

fn shard_of(topic: &str, link: &Link) -> ShardId {
    link.routes.shard_of(split_topic(topic).expect("only a topic is listened to").0)
}

impl Rounds {
    #[inline]
    pub fn deadline(&self) -> Option<Micros> {
        (!self.by_shard.is_empty()).then_some(if self.ready.is_empty() { self.next_renewal } else { 0 })
    }

    pub fn add(&mut self, topic: &Name, link: &Link) {
        let shard = shard_of(topic, link);
        self.entries.insert(topic.clone(), Entry { shard, answered: NEVER, asked: NEVER });
        let round = self.by_shard.entry(shard).or_default();
        round.topics.insert((NEVER, topic.clone()));
        round.owed += 1;
        self.ready.insert(shard);
    }

    /// For a topic of the listeners' own shard, which has joined its audience just now.
    pub fn add_own(&mut self, topic: &Name, shard: ShardId, now: Micros) {
        self.entries.insert(topic.clone(), Entry { shard, answered: now, asked: NEVER });
        self.by_shard.entry(shard).or_default().topics.insert((now, topic.clone()));
    }

    pub fn remove(&mut self, topic: &Name) {
        let Entry { shard, answered, .. } = self.entries.remove(topic).expect("the topic was added");
        let round = self.by_shard.get_mut(&shard).expect("a topic is in its round");
        round.topics.remove(&(answered, topic.clone()));
        round.extra = round.extra.saturating_add(RENEWALS_PER_ENDED_TOPIC);
        if round.topics.is_empty() {
            self.by_shard.remove(&shard);
            self.questions.remove(&shard);
            self.ready.remove(&shard);
        }
    }

    /// Owes the shard's whole round at once.
    pub fn begin_again(&mut self, shard: ShardId) {
        if let Some(round) = self.by_shard.get_mut(&shard) {
            round.owed = round.topics.len();
            self.questions.remove(&shard);
            self.ready.insert(shard);
        }
    }

    /// Owes it at the next renewal, for a cause that may come again and again.
    pub fn doubt(&mut self, shard: ShardId) {
        self.by_shard.get_mut(&shard).into_iter().for_each(|round| round.extra = usize::MAX);
    }

    pub fn doubt_topic(&mut self, topic: &Name) {
        self.doubt(self.entries[topic].shard);
    }

    /// Emits from this node, or from any, may have been lost.
    pub fn note_reset(&mut self, node: Option<NodeId>, link: &Link) {
        for (shard, round) in &mut self.by_shard {
            if node.is_none_or(|node| link.routes.route(*shard).node == node) {
                round.extra = usize::MAX;
            }
        }
    }

    pub fn resend(&mut self, link: &mut Link) {
        let lost = self.questions.iter().filter(|(shard, sent)| link.is_lost(**shard, **sent));
        Vec::from_iter(lost.map(|(shard, _)| *shard)).into_iter().for_each(|shard| self.begin_again(shard));
    }

    pub fn ask(&mut self, (own, reign): (ShardId, Reign), link: &mut Link) {
        if link.now >= self.next_renewal {
            self.next_renewal = link.now + RENEWAL_INTERVAL;
            let share = TOPICS_PER_RENEWAL.div_ceil(self.by_shard.len().max(1));
            for (shard, round) in &mut self.by_shard {
                let extra = std::mem::take(&mut round.extra);
                round.owed = round.owed.max(extra.saturating_add(share)).min(round.topics.len());
                self.ready.insert(*shard);
            }
        }
        let (asking, mut count) = (Asking { shard: own, reign, at: link.now }, 0);
        while let Some(shard) = (count < TOPICS_PER_STEP).then(|| self.ready.pop_first()).flatten() {
            if !self.questions.contains_key(&shard) {
                count += self.ask_shard(shard, asking, link);
            }
        }
    }

    /// Returns how many topics it has gone through.
    fn ask_shard(&mut self, to: ShardId, asking: Asking, link: &mut Link) -> usize {
        let round = &self.by_shard[&to];
        let first = round.topics.iter().take(round.owed.min(TOPICS_PER_QUESTION)).map(|(_, topic)| topic.clone());
        let (topics, split_off): (Vec<Name>, Vec<Name>) = first.partition(|topic| shard_of(topic, link) == to);
        let mut answered = round.topics.range((NEVER + 1, Name::default())..);
        let oldest = answered.next().map_or(asking.at, |(answered, _)| *answered);
        let count = topics.len() + split_off.len();
        for topic in split_off {
            self.remove(&topic);
            self.add(&topic, link);
            self.ready.extend(self.by_shard.contains_key(&to).then_some(to));
        }
        if !topics.is_empty() {
            topics.iter().for_each(|topic| self.entries.get_mut(topic).expect("it is in a round").asked = asking.at);
            self.questions.insert(to, link.sent());
            let question = Listening::Renew { to, asking, topics, oldest };
            link.send_to_shard(to, PeerMessage::Listening(Box::new(question)));
        }
        count
    }

    /// Says whether this answers the question that the shard has been asked last.
    pub fn take_answer(&mut self, shard: ShardId, asked: Micros) -> bool {
        let is_awaited = self.questions.get(&shard).is_some_and(|sent| sent.at == asked);
        if is_awaited {
            self.questions.remove(&shard);
            self.ready.insert(shard);
        }
        is_awaited
    }

    /// Sends a topic of that answer to the back of its round, unless it has ended or begun anew since the question.
    pub fn note_answered(&mut self, topic: &Name, asked: Micros) {
        let Some(entry) = self.entries.get_mut(topic).filter(|entry| entry.asked == asked) else { return };
        let round = self.by_shard.get_mut(&entry.shard).expect("a topic is in its round");
        round.topics.remove(&(std::mem::replace(&mut entry.answered, asked), topic.clone()));
        round.topics.insert((asked, topic.clone()));
        round.owed = round.owed.saturating_sub(1);
    }
}
