//! A call can be declared only if its callee is a *leaf*: a handler with no write, call or trade in its code. Only the
//! callee's owner knows which those are.
//!
//! A reader just guesses that it is one. The letter says so, the callee's owner refuses it if that is wrong, and the reader
//! starts again. Any other caller cannot start again once its turn stands, so it first asks, with its turn undone. The
//! question is in no log, and its caller holds nothing meanwhile, so a callee that has failed delays no rival.

use super::callers::Mark;
use super::want::Want;
use crate::context::Context;
use crate::ledger::Role;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use crate::resends::Sent;
use crate::{LeafQuestion, PeerMessage};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Error, Map, Name, NodeId, Set};
use lanternfall_script::{Call, Engine, Ticket};

/// How long an answer counts for other callers. A deploy that ends a leaf can give `conflict` for so long.
const TRUST_MS: u64 = 1_000;
/// Each run of a turn may call another handler. Past this many questions, the caller takes the gate.
const QUESTIONS: u8 = 3;
/// Past this many wrong guesses, all are forgotten.
const DOUBTS: usize = 10_000;

/// An object and one of its handlers.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Question(Name, Name);

/// What a draft has last asked.
pub struct Asking {
    question: Question,
    sent: Sent,
    is_leaf: Option<bool>,
    questions: u8,
}

#[derive(Default)]
pub struct Leaves {
    /// Each answer, with when it stops counting.
    answers: Map<Question, (bool, u64)>,
    swept_ms: u64,
    /// The kinds of caller and the names of the handlers for which a guess has been wrong.
    doubts: Set<(u32, Name)>,
}

impl Handler {
    fn asking(&self) -> Option<&Asking> {
        self.draft.as_ref()?.seat.asking.as_deref()
    }
}

impl Owner {
    fn answer_to(&self, handler: &Handler, question: &Question) -> Option<bool> {
        let own = handler.asking().filter(|asking| asking.question == *question).and_then(|asking| asking.is_leaf);
        let shared = self.gates().leaves.answers.get(question).filter(|(_, until_ms)| self.books.now_ms < *until_ms);
        shared.map(|(is_leaf, _)| *is_leaf).or(own)
    }

    /// Whether a handler may take its callee for a leaf, or else what it must ask first.
    pub(super) fn is_leaf(
        &self,
        handler: &Handler,
        (id, name): (&Name, &Name),
        is_reader: bool,
    ) -> Result<bool, Question> {
        let question = Question(id.clone(), name.clone());
        match self.answer_to(handler, &question) {
            Some(is_leaf) => Ok(is_leaf),
            None if is_reader && !self.gates().leaves.doubts.contains(&(handler.start.kind, name.clone())) => Ok(true),
            None if handler.first_id.is_some() || handler.asking().is_some_and(|it| it.questions >= QUESTIONS) => {
                Ok(false)
            }
            None => Err(question),
        }
    }

    /// Whether a reader's letter is a call to a callee that it has not heard to be a leaf.
    pub(super) fn is_guess(&self, handler: &Handler, actions: &Actions) -> bool {
        let [(_, Call::Call { id, name, .. })] = &actions.calls[..] else { return false };
        self.answer_to(handler, &Question(id.clone(), name.clone())).is_none()
    }

    /// A handler's letter has been refused. If it was a declared call, its like ask first from now on.
    pub(in crate::owner) fn doubt_callee(&mut self, handler: &Handler) {
        let is_declared = handler.progress.claim.as_ref().is_some_and(|it| matches!(it.role, Role::Declared { .. }));
        let letter = handler.progress.waits.first().and_then(|wait| self.books.outbox.get(&wait.letter?));
        let Some((to, Op::Event { name, .. })) = letter.filter(|_| is_declared).map(|it| (&it.to, &it.op)) else {
            return;
        };
        let leaves = &mut self.running.handlers.gates.leaves;
        leaves.answers.remove(&Question(to.clone(), name.clone()));
        if leaves.doubts.len() >= DOUBTS {
            leaves.doubts.clear();
        }
        leaves.doubts.insert((handler.start.kind, name.clone()));
    }

    pub(super) fn ask(
        &mut self,
        handler: &mut Handler,
        question: Question,
        call: Option<(Ticket, u32)>,
        cx: &mut Context,
    ) -> Want {
        let questions = handler.asking().map_or(0, |asking| asking.questions) + 1;
        let sent = self.send_question(handler, &question, cx);
        let asking = Asking { question, sent, is_leaf: None, questions };
        handler.draft.get_or_insert_default().seat.asking = Some(Box::new(asking));
        Want::answer(call)
    }

    fn send_question(&self, handler: &Handler, Question(callee, name): &Question, cx: &mut Context) -> Sent {
        let (caller, callee, name) = (handler.start.event.object.clone(), callee.clone(), name.clone());
        let shard = cx.link.routes.shard_of(&callee);
        cx.link.send_to_shard(
            shard,
            PeerMessage::IsLeaf(Box::new(LeafQuestion { caller, handler: handler.id, callee, name })),
        );
        cx.link.sent()
    }

    /// Says whether the handler waits for the answer to a question.
    pub(super) fn ask_again_if_lost(&self, handler: &mut Handler, cx: &mut Context) -> bool {
        let Some(asking) = handler.asking().filter(|asking| asking.is_leaf.is_none()) else { return false };
        if cx.link.is_lost(cx.link.routes.shard_of(&asking.question.0), asking.sent) {
            let sent = self.send_question(handler, &asking.question, cx);
            handler.draft.iter_mut().flat_map(|draft| &mut draft.seat.asking).for_each(|asking| asking.sent = sent);
        }
        true
    }

    /// A wrong answer costs the caller a `conflict` at worst, so this waits for no lease.
    pub fn handle_leaf_question(
        &mut self,
        from: NodeId,
        question: Box<LeafQuestion>,
        engine: &mut Engine,
        cx: &mut Context,
    ) {
        let kind = self.books.objects.get(&question.callee).map(|object| object.kind);
        let kind = kind.filter(|kind| !self.has_other_version(&question.callee, *kind));
        let is_leaf = kind.is_some_and(|kind| {
            let (script, creator) =
                (&self.code.scripts.kinds[kind as usize].script, &self.books.kinds[kind as usize].creator);
            script.as_ref().is_some_and(|script| engine.is_leaf(script, creator, &question.name).0)
        });
        cx.link.send(from, PeerMessage::Leaf { question, is_leaf });
    }

    pub fn handle_leaf_answer(&mut self, LeafQuestion { handler, callee, name, .. }: LeafQuestion, is_leaf: bool) {
        let (now_ms, question) = (self.books.now_ms, Question(callee, name));
        let leaves = &mut self.gates_mut().leaves;
        if now_ms > leaves.swept_ms + TRUST_MS {
            leaves.swept_ms = now_ms;
            leaves.answers.retain(|_, (_, until_ms)| now_ms < *until_ms);
        }
        leaves.answers.insert(question.clone(), (is_leaf, now_ms + TRUST_MS));
        let draft = self.running.handlers.by_id.get_mut(&handler).and_then(|handler| handler.draft.as_mut());
        let asking = draft.and_then(|draft| draft.seat.asking.as_mut());
        if let Some(asking) = asking.filter(|asking| asking.question == question && asking.is_leaf.is_none()) {
            asking.is_leaf = Some(is_leaf);
            self.wake_waiter(handler);
        }
    }

    pub(super) fn not_a_leaf(&self, handler: &Handler) -> Error {
        let event = &handler.start.event;
        Code::Conflict
            .because(format!("{} has been deployed anew, and {} now calls others; try again", event.object, event.name))
    }

    /// Ends a marked letter that must run nothing, and says whether it was one.
    #[cold]
    pub(in crate::owner) fn turn_away(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> bool {
        let creator = &self.books.kinds[handler.start.kind as usize].creator;
        let (script, name) = (&handler.script, &handler.start.event.name);
        let may_run = match handler.mark() {
            None | Some(Mark::OneTurn) => true,
            Some(Mark::Leaf) => !script.has_handler(name) || engine.is_leaf(script, creator, name).0,
            Some(Mark::Question | Mark::Tracer) => false,
        };
        if !may_run {
            let error = self.not_a_leaf(handler);
            self.refuse_letter(handler, error, cx);
        }
        !may_run
    }

    /// Ends a called handler that has ended no turn. Its caller starts again if it is a reader, and otherwise gets the error.
    pub(in crate::owner) fn refuse_letter(&mut self, handler: &mut Handler, error: Error, cx: &mut Context) {
        handler.drop_frame(cx);
        let outcome = match handler.start.origin.as_mut().filter(|origin| origin.key.is_some()) {
            Some(origin) => Err(self.free_key(origin, error, cx)),
            None => Ok(Reply::Unmade(error)),
        };
        self.end(handler, outcome, cx);
    }
}
