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
    /// This node owned the shard when the question came.
    is_for_owner: bool,
}

impl Node {
    /// For a question about a shard that this node does not own.
    pub(super) fn keep_question(&mut self, from: NodeId, question: Box<Question>) {
        if self.questions.len() < KEPT_QUESTIONS {
            self.questions.push(Asked { from, question, at: self.cx.link.now, is_for_owner: false });
        }
    }

    /// For a question about one of this node's objects. One about a handler is kept while its code is read from the disk.
    pub(super) fn take_question(&mut self, from: NodeId, question: Box<Question>) {
        let asked = Asked { from, question, at: self.cx.link.now, is_for_owner: true };
        let asked = self.answer_as_owner(asked);
        self.questions.extend(asked);
    }

    /// Gives the question back if it must wait.
    fn answer_as_owner(&mut self, asked: Asked) -> Option<Asked> {
        let (Question { about, topic, .. }, cx) = (&*asked.question, &mut self.cx);
        let owner = self.shards.owner_of(about)?;
        let may_wait = self.questions.len() < KEPT_QUESTIONS && cx.link.now < asked.at + KEPT;
        if matches!(topic, Topic::Leaf(_)) && owner.begins_to_load_code_of(about, cx) && may_wait {
            return Some(asked);
        }
        owner.handle_question(asked.from, asked.question, &mut self.engine, cx);
        None
    }

    pub(super) fn next_stand_in(&self) -> Micros {
        if self.questions.is_empty() { Micros::MAX } else { self.cx.link.now + LOOKING_INTERVAL }
    }

    pub(super) fn stand_in(&mut self) {
        for asked in std::mem::take(&mut self.questions) {
            if asked.is_for_owner {
                let asked = self.answer_as_owner(asked);
                self.questions.extend(asked);
                continue;
            }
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
        was_leaf(self.log.stand_in(shard)?, (about, name), &mut self.engine, &mut self.cx).then_some(Word::WasLeaf)
    }
}
