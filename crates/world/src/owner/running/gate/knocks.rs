//! Keeps most circles from forming between handlers that can no longer be undone.
//!
//! A stretch's first turn is undone if it would end in one letter that holds. Its handler takes the gate and *knocks* at the target,
//! whose owner answers once it would admit that letter. The turn then runs again, and stands. Each handler has its gate
//! before it knocks, so of two that call each other, at least one finds the other's gate taken while it has still done
//! nothing. `partings` has that one let go.
//!
//! A handler with a reach knocks only if it keeps a part of its own object, and leaves one of the `intents` in place of taking the gate.
//!
//! A knock is in no log and reserves nothing, so a lost, late or repeated one costs only time. That time is its letter's,
//! and starts anew whenever the letter's would (`queued_calls`).

use super::callers::may_include;
use super::ranks::{OVERDUE_MS, Rank};
use super::want::{Asker, Blocker, CallId, Keeps, Need, PassesStart, Want};
use super::{Key, writes};
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::owner::Owner;
use crate::owner::letters::words::Word;
use crate::owner::running::gate::is_awaited;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use crate::resends::Sent;
use crate::{Knock, PeerMessage, Queued};
use lanternfall_model::{Micros, Name, NodeId};
use lanternfall_script::Call;
use std::collections::BTreeMap;

/// A draft's latest knock.
pub struct Knocking {
    pub knock: Knock,
    pub stage: Stage,
    /// When the draft first knocked. In a circle, the newest gives way.
    pub since_unix_ms: u64,
    /// When it made this knock, on the node's clock.
    made: Micros,
    waits_its_turn: bool,
    word: Option<Word>,
    /// For a knock with an intent: from when its client's later events no longer wait for the answer.
    overdue_at_ms: Option<u64>,
}

#[derive(Clone, Copy)]
pub enum Stage {
    Asked(Sent),
    Answered,
    /// Its handler has let go since, and must knock anew.
    Lapsed,
    /// It was in a circle that letting go would not part, so its letter goes unannounced.
    Waived,
}

/// The knocks that wait at an object, by the handler that keeps each out and by the one that has knocked. Each
/// is answered to the node that sent it, since this one may have missed the news of who owns the caller. Each waits only for the
/// reaches and the intents that were there when it came.
#[derive(Default)]
pub struct Knocks(BTreeMap<(u64, Name, u64), (NodeId, Knock, Rank)>);

impl Knocks {
    pub fn first_keeper(&self) -> Option<u64> {
        self.0.keys().next().map(|(keeper, ..)| *keeper)
    }
}

impl Handler {
    pub(super) fn knocking(&self) -> Option<&Knocking> {
        self.draft.as_ref()?.seat.knocking.as_deref()
    }

    pub(super) fn knocking_mut(&mut self) -> Option<&mut Knocking> {
        self.draft.as_mut()?.seat.knocking.as_deref_mut()
    }

    /// Whether it has the gate or an intent.
    fn keeps_place(&self) -> bool {
        self.has_gate() || self.has_intent()
    }

    pub(super) fn intent_overdue_at_ms(&self) -> Option<u64> {
        self.open_knock().and(self.knocking()?.overdue_at_ms)
    }

    pub fn open_knock(&self) -> Option<&Knock> {
        self.knocking().filter(|it| matches!(it.stage, Stage::Asked(_))).map(|it| &it.knock)
    }

    /// What the target of its open knock has said of its line.
    pub fn word_on_knock(&self) -> Option<Word> {
        self.open_knock().and(self.knocking()?.word)
    }

    /// The knock that must be answered before this turn may stand and hold. A start has no rival that it could let in, and
    /// a call back goes straight in.
    pub(super) fn knock_for(&self, actions: &Actions) -> Option<Knock> {
        let mut awaited = actions.calls.iter().map(|(_, call)| call).filter(|call| is_awaited(call));
        let (target, fields) = match (awaited.next()?, awaited.next()) {
            (Call::Write { id, write, .. }, None) => (id, Some(writes::footprint_of_write(write))),
            (Call::Call { id, .. }, None) => (id, None),
            _ => return None,
        };
        let is_first =
            !self.progress.claim.as_ref().is_some_and(|claim| claim.has_gate()) && self.progress.waits.is_empty();
        let is_call_back = self.progress.callers.as_ref().is_some_and(|callers| may_include(callers, target));
        // An answer counts for any target, or a turn that picks another in each run would never stop knocking.
        let has_answer = self.knocking().is_some_and(|it| match it.stage {
            Stage::Asked(_) | Stage::Lapsed => false,
            Stage::Answered => self.keeps_place(),
            Stage::Waived => true,
        });
        let caller = &self.start.event.object;
        let is_due = is_first && target != caller && !is_call_back && !self.may_stall() && !has_answer;
        let number = self.knocking().map_or(0, |earlier| earlier.knock.number + 1);
        is_due.then(|| Knock { caller: caller.clone(), handler: self.id, number, target: target.clone(), fields })
    }
}

impl Owner {
    /// For a handler that has just taken the gate or left an intent, and whose turn is about to be undone.
    pub(super) fn knock(
        &mut self,
        handler: &mut Handler,
        knock: Knock,
        (call, is_caught): (Option<(CallId, u32)>, bool),
        cx: &mut Context,
    ) -> Want {
        let since_unix_ms = handler.knocking().map_or(cx.link.unix_ms, |earlier| earlier.since_unix_ms);
        cx.link.witness.note_path(FastPath::Knock);
        let stage = Stage::Asked(send(&knock, cx));
        let waits_its_turn = !is_caught && call.as_ref().is_some_and(|(_, ms)| handler.waits_its_turn((*ms).into()));
        let (made, overdue_at_ms) = (cx.link.now, handler.has_intent().then_some(self.books.now_ms + OVERDUE_MS));
        let knocking = Knocking { knock, stage, since_unix_ms, made, waits_its_turn, word: None, overdue_at_ms };
        handler.draft().seat.knocking = Some(Box::new(knocking));
        Want::answer(call)
    }

    /// Says whether the handler waits for the answer to a knock.
    pub(super) fn knock_again_if_lost(&self, handler: &mut Handler, cx: &mut Context) -> bool {
        let Some(Knocking { knock, stage: Stage::Asked(sent), .. }) = handler.knocking_mut() else { return false };
        if cx.link.is_lost(cx.link.routes.shard_of(&knock.target), *sent) {
            *sent = send(knock, cx);
        }
        true
    }

    /// A knock may wait long at a busy target. But if the target's whole shard is silent, its handler lets go. It does so only
    /// once, since a slow link would otherwise have it knock for ever.
    pub(super) fn let_go_if_unheard(&mut self, handler: &mut Handler, cx: &mut Context) {
        let Some(Knocking { knock, stage: Stage::Asked(_), made, .. }) = handler.knocking() else { return };
        if knock.number > 0 || !handler.keeps_place() {
            return;
        }
        let is_overdue = self.probe_shard(handler, &knock.target, *made, cx);
        if is_overdue {
            self.let_go_if_alone(handler);
        }
    }

    /// The handler that would keep out a knock's letter, if that could not pass. Of the reaches and intents, only those before `end` count.
    pub(super) fn keeper_of_knock(&self, knock: &Knock, end: Rank) -> Option<(Key, u64)> {
        let (key, gate) = self.gate_at(&knock.target)?;
        let need = knock.fields.clone().map_or_else(|| Need::bare(Keeps::Nothing), Need::Write);
        // Only the write itself shows whether it may pass a start.
        let blocker = self.obstacle(gate, &Asker { passes_start: PassesStart::Always, ..Asker::default() }, &need);
        let reach = match (blocker, &knock.fields) {
            (Some(Blocker::Ranked(rank)), Some(fields)) if gate.ranks.at(rank).claim.reach_rank().is_some() => {
                [&gate.ranks.by.reaches, &gate.ranks.by.premises].iter().filter_map(|it| it.first_clash(fields)).min()
            }
            (Some(blocker), _) => return Some((key, gate.handler_of(blocker)?)),
            (None, Some(_)) => None,
            // No one knows yet what the callee will use.
            (None, None) => gate.ranks.first_reach(),
        };
        let keeper = reach.filter(|rank| *rank < end).map(|rank| gate.ranks.handler_at(rank));
        Some((key, keeper.or_else(|| gate.intents.first_against(knock.fields.as_ref(), end))?))
    }

    pub fn handle_knock(&mut self, from: NodeId, knock: Knock, cx: &mut Context) {
        if let Some((key, _)) = self.gate_at(&knock.target) {
            self.take_yielded_intents(&key, cx);
        }
        let end = self.gate_at(&knock.target).map_or(0, |(_, gate)| gate.ranks.next_rank);
        self.test_knock(from, knock, end);
    }

    /// Answers a knock, or keeps it until its keeper has left. Past the bound on what may wait, a knock is just answered.
    fn test_knock(&mut self, from: NodeId, knock: Knock, end: Rank) {
        let (keeper, most) = (self.keeper_of_knock(&knock, end), self.books.capacities.parked_per_object);
        match keeper.filter(|(key, _)| self.gates().by_object[key].knocks.0.len() < most) {
            Some((key, keeper)) => {
                let knocks = &mut self.gates_mut().open(key.clone()).knocks.0;
                knocks.insert((keeper, knock.caller.clone(), knock.handler), (from, knock, end));
                self.trace_soon(key);
            }
            None => self.gates_mut().answered.push((from, knock)),
        }
    }

    /// Knocks are tested before the next in line can take the gate, so a busy object keeps none waiting for good. A keeper
    /// that has just taken a `rank` goes on keeping them.
    pub(super) fn test_knocks_behind(&mut self, key: &Key, keeper: u64, rank: Option<Rank>) {
        let Some(gate) = self.gates_mut().by_object.get_mut(key).filter(|gate| !gate.knocks.0.is_empty()) else {
            return;
        };
        let behind = (keeper, Name::default(), 0)..(keeper + 1, Name::default(), 0);
        for (_, (from, knock, end)) in Vec::from_iter(gate.knocks.0.extract_if(behind, |_, _| true)) {
            self.test_knock(from, knock, rank.map_or(end, |rank| end.max(rank + 1)));
        }
    }

    pub(super) fn answer_knocks(&mut self, cx: &mut Context) {
        for (from, Knock { caller, handler, number, .. }) in std::mem::take(&mut self.gates_mut().answered) {
            cx.link.send(from, PeerMessage::KnockAnswered { caller, handler, number });
        }
    }

    pub(in crate::owner) fn objects_with_knocks(&self) -> impl Iterator<Item = &Name> {
        self.gates().by_object.iter().filter(|(_, gate)| !gate.knocks.0.is_empty()).map(|(key, _)| &key.0)
    }

    /// Tells those who knock at this object that its line has moved.
    pub(in crate::owner) fn report_to_knocks(&self, id: &Name, word: Queued, cx: &mut Context) {
        let knocks = self.gate_at(id).into_iter().flat_map(|(_, gate)| gate.knocks.0.values());
        for (from, Knock { caller, handler, number, .. }, _) in knocks.cloned() {
            let creator = self.books.creator_of(id);
            cx.link.send(from, PeerMessage::KnockQueued { caller, handler, number, creator, word });
        }
    }

    fn knocker(&self, (id, number): (u64, u32)) -> Option<&Handler> {
        let handler = self.running.handlers.by_id.get(&id)?;
        handler.open_knock().is_some_and(|knock| knock.number == number).then_some(handler)
    }

    pub fn handle_knock_queued(&mut self, knock @ (id, _): (u64, u32), queued: Queued) {
        let Some(handler) = self.knocker(knock) else { return };
        let mut word = handler.word_on_knock().unwrap_or_default();
        let is_news = word.hear(queued, self.books.now_ms);
        if !self.is_in_the_way(handler, word) {
            self.renew_knock(id, word.moved_ms);
        }
        if is_news {
            self.letters.words.note_news();
            self.memory.waiting.has_urgent_word |= queued.has_come_far();
        }
        self.running.handlers.get_mut(id).knocking_mut().expect("just seen").word = Some(word);
    }

    fn renew_knock(&mut self, id: u64, moved_ms: u64) {
        let seat = &mut self.running.handlers.get_mut(id).draft().seat;
        if seat.knocking.as_ref().is_some_and(|it| it.waits_its_turn) {
            seat.renew_time(moved_ms, self.books.now_ms);
        }
    }

    pub fn handle_knock_answer(&mut self, id: u64, number: u32) {
        let Some(handler) = self.knocker((id, number)) else { return };
        let stage = if handler.keeps_place() { Stage::Answered } else { Stage::Lapsed };
        self.renew_knock(id, self.books.now_ms);
        self.end_knock(id, stage);
    }

    pub(super) fn end_knock(&mut self, id: u64, stage: Stage) {
        let handler = self.running.handlers.by_id.get_mut(&id).filter(|handler| handler.open_knock().is_some());
        if let Some(knocking) = handler.and_then(|handler| handler.knocking_mut()) {
            knocking.stage = stage;
            if knocking.overdue_at_ms.is_some() { self.go_on_if_answered(id) } else { self.wake_waiter(id) }
        }
    }
}

fn send(knock: &Knock, cx: &mut Context) -> Sent {
    cx.link.send_to_shard(cx.link.routes.shard_of(&knock.target), PeerMessage::Knock(Box::new(knock.clone())));
    cx.link.sent()
}
