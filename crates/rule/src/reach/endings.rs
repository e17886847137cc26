//! The ways in which a handler loses its rank or a letter: its end, a sleep, a refusal, a timeout and a failover.

use super::Setting;
use super::mistake::Mistake::*;
use super::order::Stretch;
use super::program::{OBJECTS, Object};
use super::set::Reach;
use super::state::{Beginning, Handler, Id, News, Stage, World};
use super::walk::{Answers, Cursor, Found};

impl World {
    /// Frees a handler's rank and its place in the queue.
    fn leave(&mut self, id: Id) {
        let owner = &mut self.owners[self.handlers[&id].object()];
        owner.queue.retain(|it| it.0 != id);
        owner.ranks.iter_mut().for_each(|rank| _ = rank.open.take_if(|open| *open == id));
        let ended = owner.ranks.iter().take_while(|rank| rank.open.is_none()).count();
        owner.ranks.drain(..ended);
    }

    /// The handler becomes a draft again, and forgets what it has asked.
    pub fn let_go(&mut self, id: Id) {
        self.leave(id);
        let handler = self.handler_mut(id);
        handler.stage = Stage::Draft;
        handler.ahead = Found::default();
        handler.premises = Reach::NOTHING;
        handler.intent = None;
        handler.answers = Answers::default();
        handler.fetched = [None; OBJECTS];
        handler.ignores_bars = false;
    }

    pub fn begin_again(&mut self, id: Id, beginning: Beginning) {
        self.let_go(id);
        let handler = self.handler_mut(id);
        handler.beginning = beginning;
        handler.stretch = Stretch { number: handler.stretch.number + 1, has_one_letter: false, ..handler.stretch };
        handler.is_reader = false;
        handler.has_failed_letter = false;
        if beginning == Beginning::Restart {
            handler.cursor = Cursor::default();
        }
    }

    /// The receipt reaches the caller at once. Its next turn may come at any later time.
    pub fn end(&mut self, id: Id, has_failed: bool) {
        self.leave(id);
        let handler = self.handlers.remove(&id).expect("it has not ended");
        self.owners[handler.object()].lanes.retain(|it| it.1 != id);
        if let Some(caller) = handler.callers.last() {
            let caller = self.handler_mut(caller.handler);
            caller.letters.retain(|letter| letter.id != id);
            caller.has_failed_letter |= has_failed;
        }
    }

    pub fn has_done_nothing(&self, id: Id) -> bool {
        let handler = &self.handlers[&id];
        handler.stage != Stage::Open && handler.beginning != Beginning::AfterSleep
    }

    pub fn reader_waiting_for(&self, id: Id) -> Option<Id> {
        let caller = self.handlers[&id].callers.last().map(|it| it.handler);
        caller.filter(|caller| self.handlers[caller].is_reader && self.has_done_nothing(id))
    }

    /// Ends a handler with `conflict`. If nothing has been done, its caller starts again.
    pub fn refuse(&mut self, id: Id) {
        let (reader, is_heard) = (self.reader_waiting_for(id), !self.handlers[&id].callers.is_empty());
        self.end(id, true);
        match reader {
            Some(reader) => self.begin_again(reader, Beginning::Restart),
            None if is_heard => self.news.push(News::Conflict),
            None => {}
        }
    }

    pub fn refuse_excess(&mut self, id: Id, reserver: Object) {
        if !self.is_deployed && !self.is_rerouted[reserver] {
            self.news.push(News::Fault("a turn goes beyond a reach, though no code or route has changed"));
        }
        self.refuse(id);
    }

    /// The letter's reach ends, and its callee goes on with no one waiting.
    pub fn time_out(&mut self, setting: Setting, letter: Id) {
        let caller = self.handlers[&letter].callers.last().expect("its caller waits").handler;
        let waiting = self.handler_mut(caller);
        waiting.letters.retain(|it| it.id != letter);
        waiting.has_failed_letter = true;
        let lost = self.handlers[&letter].callers.len();
        for handler in self.handlers.values_mut() {
            if handler.id() == letter || handler.callers.iter().any(|it| it.handler == letter) {
                let was_inside = handler.caller_at(handler.object()).is_some();
                handler.callers.drain(..lost);
                // A call back has fetched its views without waiting for its caller, which is a rival from now on.
                if was_inside && handler.stage == Stage::Draft && !setting.has(LateCallBackKeepsItsViews) {
                    handler.fetched = [None; OBJECTS];
                    handler.answers = Answers::default();
                }
            }
        }
    }

    /// The log has each open handler's rank, reach and letters, and nothing else of the gate (clause 11).
    pub fn fail_over(&mut self, setting: Setting, object: Object) {
        self.failovers -= 1;
        for id in Vec::from_iter(self.handlers.values().filter(|it| it.object() == object).map(Handler::id)) {
            if self.handlers[&id].stage != Stage::Open {
                self.let_go(id);
                continue;
            }
            let handler = self.handler_mut(id);
            handler.answers = Answers::default();
            handler.fetched = [None; OBJECTS];
            if setting.has(OnlyTheFirstReachIsLogged) {
                handler.ahead = handler.first_ahead;
            }
            if setting.has(PremisesAreNotLogged) {
                handler.premises = Reach::NOTHING;
            }
            if setting.has(LettersReachIsNotLogged) {
                handler.letters.iter_mut().for_each(|letter| letter.found.reach = Reach::NOTHING);
            }
        }
        let ranks = &mut self.owners[object].ranks;
        ranks.retain(|rank| rank.open.is_some());
        let used = if setting.has(InheritedReachIsPassed) { Reach::NOTHING } else { Reach::EVERYTHING };
        ranks.iter_mut().for_each(|rank| rank.used = used);
        if setting.has(RanksAreNotLogged) {
            ranks.reverse();
        }
    }
}
