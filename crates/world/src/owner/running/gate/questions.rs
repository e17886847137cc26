//! What a turn must hear from another object's owner before it may go on. It is undone meanwhile, and waits in the line.
//!
//! | Topic | Asked before | Why |
//! |---|---|---|
//! | `Leaf` | A call that could be declared | See `leaves`. |
//! | `View` | A read of an object whose handler has caused this one | The read is part of that holder's call, so no passer may change what it shows. |
//! | `Presence` | Taking the gate for a letter to a shard that is overdue | A shard that has failed should not keep a healthy object held. |
//!
//! A question is in no log, and its asker takes nothing for it, so an object that has failed delays no other client. The
//! script's author cannot see this wait, so the asker's own client's later events and writes stay behind it. Once it
//! is overdue, an event for one avatar is passed by those for others. The rest may not pass it, so once the shard is down
//! its call times out as soon as it keeps anyone back.

use super::sharing::OVERDUE_MS;
use super::want::{CallId, Want};
use crate::context::Context;
use crate::ledger::{Footprint, Mode, Part};
use crate::owner::Owner;
use crate::owner::books::outputs::Outgoing;
use crate::owner::running::handlers::Handler;
use crate::resends::Sent;
use crate::{Inquiry, PeerMessage, Question, Topic, Word};
use lanternfall_model::{MS, Map, Micros, Name, NodeId, ShardId};
use lanternfall_script::Engine;

/// A shard that has left a knock unanswered for this long is asked whether it is there.
const QUIET_MS: u64 = 100;

/// An object, and what is asked about it.
pub type Query = (Name, Topic);

/// A draft's questions.
#[derive(Default)]
pub struct Asking {
    open: Option<(Query, Sent)>,
    /// From when its client's later events no longer wait for the answer.
    overdue_at_ms: u64,
    heard: Vec<(Query, Word)>,
}

impl Asking {
    pub fn word_on(&self, about: &Name, topic: &Topic) -> Option<Word> {
        self.heard.iter().find(|((object, asked), _)| (object, asked) == (about, topic)).map(|(_, word)| *word)
    }

    pub fn answers(&self) -> usize {
        self.heard.len()
    }
}

/// When each shard last answered a question, or nothing if it has left a question or a letter unanswered since.
#[derive(Default)]
pub struct Presences(Map<ShardId, Option<Micros>>);

impl Handler {
    pub(super) fn is_asking(&self) -> bool {
        self.asking().is_some_and(|asking| asking.open.is_some())
    }

    pub fn inquiry(&self) -> Option<Inquiry> {
        self.is_asking().then_some(Inquiry::Question).or(self.open_knock().map(|_| Inquiry::Knock))
    }

    pub(super) fn asks_in_vain(&self, cx: &mut Context) -> bool {
        let open = self.asking().and_then(|asking| asking.open.as_ref());
        open.is_some_and(|((about, _), _)| cx.link.is_down(cx.link.routes.shard_of(about)))
    }

    pub(super) fn question_overdue_at_ms(&self) -> Option<u64> {
        self.asking().filter(|asking| asking.open.is_some()).map(|asking| asking.overdue_at_ms)
    }

    pub(super) fn asking(&self) -> Option<&Asking> {
        self.draft.as_ref()?.seat.asking.as_deref()
    }
}

impl Owner {
    fn is_overdue_shard(&self, handler: &Handler, to: &Name, cx: &Context) -> bool {
        let (shard, since) = (cx.link.routes.shard_of(to), cx.link.now.saturating_sub(OVERDUE_MS * MS));
        let creator = &self.books.kinds[handler.start.kind as usize].creator;
        match self.gates().presences.0.get(&shard) {
            _ if shard == self.books.shard => false,
            Some(None) => true,
            Some(Some(heard)) if *heard >= since => false,
            _ => self.letters.outbox.oldest_sent(creator, shard).is_some_and(|sent| sent < since),
        }
    }

    /// Whether a letter to this object would probably wait in vain, as far as the handler has heard.
    pub(super) fn is_overdue_target(&self, handler: &Handler, to: &Name, cx: &Context) -> bool {
        self.is_overdue_shard(handler, to, cx) && handler.asking().is_none_or(|asking| asking.answers() == 0)
    }

    pub(super) fn note_overdue_question(&mut self, handler: &Handler, cx: &Context) {
        if let Some(((about, _), _)) = handler.asking().and_then(|asking| asking.open.as_ref()) {
            self.gates_mut().presences.0.insert(cx.link.routes.shard_of(about), None);
        }
    }

    /// For a handler that has waited for an object since then. Asks a quiet shard whether it is there, and says whether it is overdue.
    pub(in crate::owner) fn probe_shard(
        &mut self,
        handler: &Handler,
        about: &Name,
        since: Micros,
        cx: &mut Context,
    ) -> bool {
        let shard = cx.link.routes.shard_of(about);
        let heard = self.gates().presences.0.get(&shard).copied().flatten();
        let quiet_ms = (cx.link.now - since.max(heard.unwrap_or(0))) / MS;
        if quiet_ms < QUIET_MS || shard == self.books.shard {
            return false;
        }
        send_question(handler, &(about.clone(), Topic::Presence), cx);
        let is_overdue = quiet_ms >= QUIET_MS + OVERDUE_MS;
        if is_overdue {
            self.gates_mut().presences.0.insert(shard, None);
        }
        is_overdue
    }

    pub(in crate::owner) fn note_timed_out_letter(&mut self, letter: u64, cx: &Context) {
        if let Some(shard) = self.books.outbox.get(&letter).map(|letter| cx.link.routes.shard_of(&letter.to)) {
            self.gates_mut().presences.0.insert(shard, None);
        }
    }

    pub(super) fn ask(
        &self,
        handler: &mut Handler,
        query: Query,
        call: Option<(CallId, u32)>,
        cx: &mut Context,
    ) -> Want {
        let sent = send_question(handler, &query, cx);
        let patience_ms = if self.is_overdue_shard(handler, &query.0, cx) { 0 } else { OVERDUE_MS };
        let asking = handler.draft().seat.asking.get_or_insert_default();
        if asking.open.replace((query, sent)).is_none() {
            asking.overdue_at_ms = self.books.now_ms + patience_ms;
        }
        Want::answer(call)
    }

    /// Says whether the handler waits for the answer to a question.
    pub(super) fn ask_again_if_lost(&self, handler: &mut Handler, cx: &mut Context) -> bool {
        let Some((query, sent)) = handler.asking().and_then(|asking| asking.open.clone()) else { return false };
        if cx.link.is_lost(cx.link.routes.shard_of(&query.0), sent) {
            self.ask(handler, query, None, cx);
        }
        true
    }

    pub fn handle_question(&mut self, from: NodeId, question: Box<Question>, engine: &mut Engine, cx: &mut Context) {
        let word = match &question.topic {
            Topic::Leaf(name) => Word::IsLeaf(self.has_leaf(&question.about, name, engine)),
            Topic::Presence => Word::Present,
            Topic::View(callers) => {
                // A view has the object's version too, so it is a read of all.
                self.add_to_caller(callers, &question.about, &Footprint::of(Part::Object, Mode::Reads), cx);
                let word = Word::Revision(self.books.objects.get(&question.about).map_or(0, |it| it.version));
                self.books.emit(Outgoing::ToNode(from, PeerMessage::Answer { question, word }));
                return self.books.end_piece();
            }
        };
        // An old owner's word costs the asker a wait or a `conflict` at worst, so this needs no lease.
        cx.link.send(from, PeerMessage::Answer { question, word });
    }

    pub fn handle_answer(&mut self, question: Question, word: Word, cx: &mut Context) {
        let Question { asker, handler, about, topic } = question;
        self.gates_mut().presences.0.insert(cx.link.routes.shard_of(&about), Some(cx.link.now));
        match (&topic, word) {
            (Topic::Leaf(name), Word::IsLeaf(is_leaf)) => self.note_leaf((&about, name), is_leaf),
            (_, Word::Revision(revision)) => cx.replicas.raise(&asker, &about, Some(revision), cx.link.now),
            _ => {}
        }
        let draft = self.running.handlers.by_id.get_mut(&handler).and_then(|handler| handler.draft.as_mut());
        let Some(asking) = draft.and_then(|draft| draft.seat.asking.as_mut()) else { return };
        if let Some((query, _)) = asking.open.take_if(|((object, asked), _)| (&*object, &*asked) == (&about, &topic)) {
            asking.heard.push((query, word));
            self.wake_waiter(handler);
        }
    }
}

pub fn send_question(handler: &Handler, (about, topic): &Query, cx: &mut Context) -> Sent {
    let (asker, shard) = (handler.start.event.object.clone(), cx.link.routes.shard_of(about));
    let question = Question { asker, handler: handler.id, about: about.clone(), topic: topic.clone() };
    cx.link.send_to_shard(shard, PeerMessage::Question(Box::new(question)));
    cx.link.sent()
}
