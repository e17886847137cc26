//! A call can be declared only if its callee is a *leaf*: a handler with no write, call or trade in its code. Only the
//! callee's shard knows which those are.
//!
//! A reader just guesses that it is one. The letter says so, the callee's owner refuses it if that is wrong, and the reader
//! starts again. Any other caller cannot start again once its turn stands, so it first asks. The answer is no for a leaf
//! that may wait for its own object's letters, since a circle could refuse that call.
//!
//! A leaf is *brief* if it also has no read, sleep, lock or spawn. A reach needs that, and it is guessed, asked for and checked
//! in the same ways.
//!
//! A deploy can make an answer wrong. A caller that the refusal would end half-way then gets the code that it had asked about.

use super::questions::{Query, send_question};
use crate::context::Context;
use crate::ledger::{Kind, Ledger, Receipt};
use crate::owner::Owner;
use crate::owner::code::scripts::has_newest_code;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{Actions, Turn};
use crate::request::marks::Mark;
use crate::superseded::User;
use crate::{Patience, Topic, Word};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Error, Map, Name, Set};
use lanternfall_script::{Call, Engine, Leaf, Script};
use std::sync::Arc;

/// How long an answer counts for other callers. After a deploy that ends a leaf, new callers may get the old code for so long.
const TRUST_MS: u64 = 1_000;
/// Each run of a turn may call another handler. Past this many questions, the caller takes the gate.
const QUESTIONS: usize = 3;
/// Past this many wrong guesses, all are forgotten.
const DOUBTS: usize = 10_000;

/// An object and one of its handlers.
type Callee<'a> = (&'a Name, &'a Name);

struct Answer {
    word: Word,
    heard_ms: u64,
    /// When it was last heard or asked for again.
    renewed_ms: u64,
}

#[derive(Default)]
pub struct Leaves {
    answers: Map<(Name, Name), Answer>,
    swept_ms: u64,
    /// The kinds of caller and the names of the handlers for which a guess has been wrong, with what was guessed.
    doubts: Set<(u32, Name, Mark)>,
}

/// `Owner::word_on_callee` for a member that has only the ledger. It says no if its node has seen a later deploy.
pub fn was_leaf(ledger: &Ledger, (id, name): Callee, engine: &mut Engine, cx: &mut Context) -> bool {
    let kind = ledger.objects.get(id).map(|object| &ledger.kinds[object.kind as usize]);
    let Some(kind @ Kind { creator, code: Some(code), .. }) = kind else { return false };
    ledger.scripts.get(&code.hash).and_then(|script| cx.code.whole(script, cx.link.now)).is_some_and(|script| {
        has_newest_code(kind, cx)
            && script.state_version() == ledger.state_version_of(id)
            && matches!(engine.leaf(&script, creator, name).0, Some(Leaf::Brief | Leaf::AwaitsNoLetter))
    })
}

impl Owner {
    fn word_of(&self, handler: &Handler, (id, name): Callee) -> Option<Word> {
        let shared = self.gates().leaves.answers.get(&(id.clone(), name.clone()));
        let shared = shared.filter(|it| self.books.now_ms < it.heard_ms + TRUST_MS).map(|it| it.word);
        shared.or_else(|| handler.asking()?.word_on(id, &Topic::Leaf(name.clone())))
    }

    fn heard_of(&self, handler: &Handler, callee: Callee) -> Option<bool> {
        self.word_of(handler, callee).map(|word| word != Word::IsLeaf(false))
    }

    pub(super) fn is_brief(&self, handler: &Handler, callee: &(Name, Name)) -> Option<bool> {
        let heard = self.word_of(handler, (&callee.0, &callee.1));
        heard.map(|word| word == Word::IsBrief).or_else(|| handler.surveyed(callee))
    }

    fn doubts(&self, handler: &Handler, name: &Name, guess: Mark) -> bool {
        let doubts = &self.gates().leaves.doubts;
        !doubts.is_empty() && doubts.contains(&(handler.start.kind, name.clone(), guess))
    }

    /// For a reader, which can start again if that is wrong. Objects of one script often call each other, so its own handler of
    /// that name is a hint.
    pub(super) fn may_guess_brief(&self, handler: &Handler, callee @ (_, name): Callee, engine: &mut Engine) -> bool {
        let (script, creator) = (&handler.script, &self.books.kinds[handler.start.kind as usize].creator);
        match self.word_of(handler, callee) {
            Some(word) => word == Word::IsBrief,
            None if self.doubts(handler, name, Mark::Brief) => false,
            None => !script.has_handler(name) || engine.leaf(script, creator, name).0 == Some(Leaf::Brief),
        }
    }

    /// Whether a turn may mark all its calls as brief, without asking.
    pub(super) fn has_brief_calls(
        &self,
        handler: &Handler,
        actions: &Actions,
        is_reader: bool,
        engine: &mut Engine,
    ) -> bool {
        actions.calls.iter().all(|(_, call)| match call {
            Call::Call { holds: false, .. } | Call::Call { offer: Some(_), .. } => false,
            // A start makes a refused call again, with the same mark.
            Call::Call { id, .. } if *id == handler.start.event.object || handler.may_stall() => false,
            Call::Call { id, name, .. } => {
                (is_reader && self.may_guess_brief(handler, (id, name), engine))
                    || self.is_brief(handler, &(id.clone(), name.clone())) == Some(true)
            }
            _ => true,
        })
    }

    /// Whether a handler may take its callee for a leaf, or else what it must ask first.
    pub(super) fn is_leaf(&self, handler: &Handler, (id, name): Callee, is_reader: bool) -> Result<bool, Query> {
        let has_asked_enough =
            handler.first_id.is_some() || handler.asking().is_some_and(|it| it.answers() >= QUESTIONS);
        match self.heard_of(handler, (id, name)) {
            _ if is_reader && !self.doubts(handler, name, Mark::Leaf) => Ok(true),
            Some(is_leaf) => Ok(is_leaf),
            None if has_asked_enough => Ok(false),
            None => Err((id.clone(), Topic::Leaf(name.clone()))),
        }
    }

    /// Whether a reader's letter is a call to a callee that it has not heard to be a leaf.
    pub(super) fn is_guess(&self, handler: &Handler, actions: &Actions) -> bool {
        matches!(&actions.calls[..], [(_, Call::Call { id, name, .. })] if self.heard_of(handler, (id, name)) != Some(true))
    }

    /// A handler's letter has been refused. If it was marked, its like ask first from now on.
    pub(in crate::owner) fn doubt_callee(&mut self, handler: &Handler) {
        let refused = handler.progress.waits.iter().filter(|wait| wait.receipt == Some(Receipt::Unmade));
        for letter in refused.filter_map(|wait| self.books.outbox.get(&wait.letter?)) {
            let (Op::Event { name, .. }, Some(mark)) = (&letter.op, Mark::of(&letter.sender.callers)) else { continue };
            let leaves = &mut self.running.handlers.gates.leaves;
            leaves.answers.remove(&(letter.to.clone(), name.clone()));
            if leaves.doubts.len() >= DOUBTS {
                leaves.doubts.clear();
            }
            leaves.doubts.extend([mark, Mark::Brief].map(|guess| (handler.start.kind, name.clone(), guess)));
        }
    }

    /// What is known of the code that would run this handler of one of the shard's objects.
    pub(super) fn word_on_callee(&mut self, id: &Name, name: &Name, engine: &mut Engine, cx: &mut Context) -> Word {
        let kind = self.books.objects.get(id).map(|object| object.kind);
        let Some(kind) = kind.filter(|kind| !self.has_other_version(id, *kind)) else { return Word::IsLeaf(false) };
        if self.begins_to_load_code_of(id, cx) {
            return Word::Unloaded;
        }
        let (script, creator) = (self.loaded_code(kind, cx), &self.books.kinds[kind as usize].creator);
        // A call waits for the object's start, which may call back.
        let may_be_brief = !self.has_start_to_come(id);
        match script.as_ref().and_then(|script| engine.leaf(script, creator, name).0) {
            Some(Leaf::Brief) if may_be_brief => Word::IsBrief,
            leaf => Word::IsLeaf(matches!(leaf, Some(Leaf::Brief | Leaf::AwaitsNoLetter))),
        }
    }

    /// Whether the object's `_init` or `_upgrade` is planned, or under way.
    fn has_start_to_come(&self, id: &Name) -> bool {
        self.books.start_timer(id).is_some() || self.unfinished_start(id).is_some()
    }

    /// Asks about a turn's callee without waiting for the answer, so that the next run of this turn or of its like need not.
    pub(in crate::owner) fn ask_ahead(&mut self, handler: &Handler, actions: &Actions, cx: &mut Context) {
        let Some((_, Call::Call { id, name, offer: None, .. })) = actions.calls.last() else { return };
        let now_ms = self.books.now_ms;
        match self.gates_mut().leaves.answers.get_mut(&(id.clone(), name.clone())) {
            Some(answer) if now_ms < answer.renewed_ms + TRUST_MS / 2 => return,
            Some(answer) => answer.renewed_ms = now_ms,
            None => {}
        }
        send_question(handler, &(id.clone(), Topic::Leaf(name.clone())), cx);
    }

    pub(super) fn note_leaf(&mut self, (id, name): Callee, word: Word) {
        let now_ms = self.books.now_ms;
        let leaves = &mut self.gates_mut().leaves;
        if now_ms > leaves.swept_ms + TRUST_MS {
            leaves.swept_ms = now_ms;
            leaves.answers.retain(|_, answer| now_ms < answer.heard_ms + TRUST_MS);
        }
        leaves.answers.insert((id.clone(), name.clone()), Answer { word, heard_ms: now_ms, renewed_ms: now_ms });
    }

    pub(super) fn not_a_leaf(&self, handler: &Handler) -> Error {
        let event = &handler.start.event;
        let change = if handler.mark() == Some(Mark::Brief) { "may now wait or spawn" } else { "now calls others" };
        Code::Conflict
            .because(format!("{} has been deployed anew, and {} {change}; try again", event.object, event.name))
    }

    /// Whether a letter's mark is true of the code that would run it.
    pub(in crate::owner) fn may_run_letter(&self, handler: &Turn, engine: &mut Engine) -> bool {
        self.is_mark_true(handler, &handler.script, engine)
    }

    fn is_mark_true(&self, handler: &Turn, script: &Script, engine: &mut Engine) -> bool {
        let (creator, name) = (&self.books.kinds[handler.start.kind as usize].creator, &handler.start.event.name);
        match handler.mark() {
            None | Some(Mark::OneTurn) => true,
            Some(Mark::Leaf) => !script.has_handler(name) || engine.leaf(script, creator, name).0.is_some(),
            Some(Mark::Brief) => !script.has_handler(name) || engine.leaf(script, creator, name).0 == Some(Leaf::Brief),
            Some(Mark::Question | Mark::Tracer) => false,
        }
    }

    /// Ends a marked letter that must run nothing, and says whether it was one.
    #[cold]
    pub(in crate::owner) fn turn_away(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> bool {
        if self.may_run_letter(handler, engine) {
            return false;
        }
        if let Some(script) = self.surveyed_code(handler, engine, cx) {
            (handler.start.script, handler.script) = (script.hash, script);
            return false;
        }
        let error = self.not_a_leaf(handler);
        self.refuse_letter(handler, error, cx);
        true
    }

    /// For a letter whose caller must finish: the newest of the replaced versions that fits its mark and its object's state.
    fn surveyed_code(&self, handler: &Turn, engine: &mut Engine, cx: &Context) -> Option<Arc<Script>> {
        if handler.progress.terms.patience != Patience::Always {
            return None;
        }
        let (Kind { creator, script, .. }, event) =
            (&self.books.kinds[handler.start.kind as usize], &handler.start.event);
        let serves =
            |old: &Script| old.state_version() == handler.script.state_version() && old.has_handler(&event.name);
        // A handler of another script must end in its first turn, since `set-script` has already dealt with those that wait.
        let is_brief = |old: &Script| serves(old) && engine.leaf(old, creator, &event.name).0 == Some(Leaf::Brief);
        cx.superseded.find(&User::Object(creator.clone(), event.object.clone()), is_brief).or_else(|| {
            let fits = |old: &Script| serves(old) && self.is_mark_true(handler, old, engine);
            cx.superseded.find(&User::Script(creator.clone(), script.clone()), fits)
        })
    }

    /// Ends a called handler that has ended no turn. Its caller starts again if it is a reader, and otherwise gets the error.
    pub(in crate::owner) fn refuse_letter(&mut self, handler: &mut Handler, error: Error, cx: &mut Context) {
        handler.drop_frame(cx);
        let error = match &mut handler.start.origin {
            Some(origin) => self.free_key(origin, error, cx),
            None => error,
        };
        self.end(handler, Ok(Reply::Unmade(error)), cx);
    }
}
