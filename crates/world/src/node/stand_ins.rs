//! A member's answers to questions for its shard's silent owner. See `owner/running/gate/questions.rs`.

use super::Node;
use crate::owner::was_leaf;
use crate::{PeerMessage, Question, Topic, Word};
use lanternfall_model::{MS, Micros, NodeId};

/// An asker that still waits has asked again by then.
const KEPT: Micros = 150 * MS;
/// A member's patience with its owner can lapse with no event, so kept questions are looked at this often.
const LOOKING_INTERVAL: Micros = 5 * MS;
const KEPT_QUESTIONS: usize = 256;

pub struct Asked {
    from: NodeId,
    question: Box<Question>,
    at: Micros,
}

impl Node {
    /// For a question about a shard that this node does not own.
    pub(super) fn keep_question(&mut self, from: NodeId, question: Box<Question>) {
        if self.questions.len() < KEPT_QUESTIONS {
            self.questions.push(Asked { from, question, at: self.cx.link.now });
        }
    }

    pub(super) fn next_stand_in(&self) -> Micros {
        if self.questions.is_empty() { Micros::MAX } else { self.cx.link.now + LOOKING_INTERVAL }
    }

    pub(super) fn stand_in(&mut self) {
        for asked in std::mem::take(&mut self.questions) {
            match self.word_on(&asked.question) {
                Some(word) => self.cx.link.send(asked.from, PeerMessage::Answer { question: asked.question, word }),
                None if self.cx.link.now < asked.at + KEPT => self.questions.push(asked),
                None => {}
            }
        }
    }

    fn word_on(&mut self, Question { about, topic, .. }: &Question) -> Option<Word> {
        let shard = self.cx.link.routes.shard_of(about);
        if self.log.has_long_lacked_owner(shard) {
            return Some(Word::Absent);
        }
        let Topic::Leaf(name) = topic else { return None };
        was_leaf(self.log.stand_in(shard)?, (about, name), &mut self.engine, &self.cx).then_some(Word::WasLeaf)
    }
}
