//! Every way in which the world can go on: a handler's step, a timeout, a failover or a deploy.

use super::Setting;
use super::mistake::Mistake::*;
use super::program::{Cue, OBJECTS, Object, Part};
use super::ruling::{Reason, Ruling, Wait};
use super::set::{Mode, Place, Reach};
use super::state::{Beginning, Bound, Fetched, Handler, Id, Intent, News, Rank, Stage, World, id_of_event};
use super::turn::{Claim, Ending, Turn};
use super::walk::{Found, Question};
use std::collections::BTreeMap;

impl World {
    pub fn steps(&self, setting: Setting) -> Vec<World> {
        let (mut next, mut waits) = (Vec::new(), BTreeMap::new());
        for handler in self.handlers.values().filter(|it| Some(it.object()) != setting.scenario.cut_off) {
            let ruling = self.rule_on(setting, handler);
            if let Ruling::Asks(Question::Code(to, _) | Question::Route(to)) = ruling {
                next.extend(self.give_up_asking(setting, handler, to));
            }
            let wait = if let Ruling::Waits(wait) = ruling { Some(wait) } else { None };
            match self.follow(setting, handler, ruling) {
                Some(world) => next.push(world),
                None => waits.extend(wait.map(|wait| (handler.id(), wait))),
            }
        }
        let yielded = self.take_yielded_intents(&waits);
        next.extend(if yielded.is_empty() { self.part_deadlocks(setting, &waits) } else { yielded });
        if let Some((by, reaction)) = self.cue.zip(setting.scenario.reaction) {
            next.push(self.after(|world| world.react(by, reaction.at)));
        }
        if next.is_empty() {
            // A timeout or a failover must not be what ends a hang.
            return next;
        }
        for letter in self.handlers.values().flat_map(|it| &it.letters).filter(|_| self.timeouts > 0) {
            next.push(self.after(|world| {
                world.timeouts -= 1;
                world.time_out(setting, letter.id);
            }));
        }
        for object in (0..OBJECTS).filter(|it| self.failovers > 0 && self.ranked_at(*it).next().is_some()) {
            next.push(self.after(|world| world.fail_over(setting, object)));
        }
        if setting.scenario.deploy.is_some() && !self.is_deployed {
            next.push(self.after(|world| world.is_deployed = true));
        }
        next
    }

    pub fn after(&self, step: impl FnOnce(&mut World)) -> World {
        let mut world = self.clone();
        step(&mut world);
        world
    }

    /// Returns nothing if the ruling changes nothing.
    fn follow(&self, setting: Setting, handler: &Handler, ruling: Ruling) -> Option<World> {
        let (id, own, cut_off) = (handler.id(), handler.object(), setting.scenario.cut_off);
        Some(match ruling {
            Ruling::Waits(Wait { reason: Reason::Reach(wanted) | Reason::Bar(wanted), .. })
                if handler.stage == Stage::Draft && !self.owners[own].queue.contains(&(id, wanted)) =>
            {
                self.after(|world| world.enqueue(own, id, wanted))
            }
            Ruling::Waits(_) => return None,
            Ruling::Asks(Question::Code(from, _) | Question::Route(from)) | Ruling::Fetches { from, .. }
                if Some(from) == cut_off =>
            {
                return None;
            }
            Ruling::Asks(Question::Code(object, name)) => self.after(|world| {
                _ = world.handler_mut(id).answers.codes.insert((object, name), self.newest(setting, name))
            }),
            Ruling::Asks(Question::Route(object)) => {
                self.after(|world| world.handler_mut(id).answers.routes[object] = Some(self.owners[object].route))
            }
            Ruling::Fetches { from, is_vote } => {
                self.after(|world| world.take_fetched(setting, handler, from, is_vote))
            }
            Ruling::MeetsVote { .. } if setting.has(VotesAreKept) => return None,
            Ruling::MeetsVote { of, at } => self.after(|world| world.handler_mut(of).fetched[at] = None),
            Ruling::ExceedsOwnReach => self.after(|world| world.refuse_excess(id, own)),
            // Once a letter has timed out, its sender's other handlers are outsiders to it.
            Ruling::Exceeds(sender) if handler.caller_at(sender).is_none() => self.after(|world| world.refuse(id)),
            Ruling::Exceeds(sender) => self.after(|world| world.refuse_excess(id, sender)),
            Ruling::IsNoLeaf => self.after(|world| world.refuse(id)),
            Ruling::IsAdmitted if cut_off.is_some() && handler.awaited_knock() == cut_off => return None,
            Ruling::IsAdmitted if let Some(intent) = handler.intent => {
                self.after(|world| world.handler_mut(id).intent = Some(Intent { awaits: None, ..intent }))
            }
            Ruling::IsAdmitted => self.after(|world| world.handler_mut(id).stage = Stage::Admitted),
            Ruling::Knocks(to, turn, claim) => self.after(|world| world.knock(setting, handler, to, &turn, &claim)),
            Ruling::Stands(turn, claim) => self.after(|world| {
                world.take_rank(setting, handler, &turn, &claim);
                world.tell_judge_of_client(setting, handler);
                world.apply(setting, handler, &turn, claim);
            }),
            Ruling::Passes(turn) => self.after(|world| world.apply(setting, handler, &turn, Claim::default())),
        })
    }

    fn give_up_asking(&self, setting: Setting, handler: &Handler, to: Object) -> Option<World> {
        let may_be_silent = self.timeouts > 0 || setting.scenario.cut_off == Some(to);
        let gives_up = may_be_silent && !handler.answers.are_overdue && !setting.has(QuestionsWaitForEver);
        gives_up.then(|| self.after(|world| world.handler_mut(handler.id()).answers.are_overdue = true))
    }

    fn enqueue(&mut self, object: Object, id: Id, wanted: Reach) {
        let queue = &mut self.owners[object].queue;
        match queue.iter_mut().find(|it| it.0 == id) {
            Some(place) => place.1 = wanted,
            None => queue.push((id, wanted)),
        }
    }

    /// A callee's view of its caller, or trade with it, counts as the caller's own use (clause 6).
    fn take_fetched(&mut self, setting: Setting, handler: &Handler, from: Object, is_vote: bool) {
        self.handler_mut(handler.id()).fetched[from] = Some(Fetched { is_vote, is_outdated: false });
        let items = Reach::of(Place::Own(Part::Items), if is_vote { Mode::Change } else { Mode::Read });
        if !setting.has(CalleesViewIsNoUse) {
            self.note_for_callers(handler, from, Reach::OWN_VIEW | items);
        }
    }

    /// Adds to what has been used by the handlers of an object that wait for this one.
    fn note_for_callers(&mut self, handler: &Handler, object: Object, used: Reach) {
        let waits = |rank: &&mut Rank| rank.open.is_some_and(|open| handler.is_awaited_by(open));
        self.owners[object].ranks.iter_mut().filter(waits).for_each(|rank| rank.used |= used);
    }

    /// Gives the handler a rank unless it has one, and notes there what the turn uses.
    fn take_rank(&mut self, setting: Setting, handler: &Handler, turn: &Turn, claim: &Claim) {
        let (id, owner) = (handler.id(), &mut self.owners[handler.object()]);
        if handler.stage == Stage::Draft {
            let mut earlier = owner.queue.iter().take_while(|it| it.0 != id);
            if turn.ending == Ending::Waits && earlier.any(|it| it.0 == id_of_event(0)) {
                self.news.push(News::Overtaking);
            }
            owner.queue.retain(|it| it.0 != id);
            // A call back goes just before its nearest caller, which must wait for it even after a timeout (clause 2).
            let is_caller = |rank: &Rank| rank.open.is_some_and(|open| handler.is_awaited_by(open));
            let caller = owner.ranks.iter().position(is_caller).filter(|_| !setting.has(CallerPassesItsCallBack));
            owner.ranks.insert(caller.unwrap_or(owner.ranks.len()), Rank { open: Some(id), used: Reach::NOTHING });
        }
        // What a call back uses of this object is noted when it runs.
        let letters = claim.letters.iter().filter(|_| !setting.has(LettersAreNoUse)).map(|letter| letter.found.reach);
        let letters = letters.map(|reach| if reach == Reach::EVERYTHING { reach.others() } else { reach });
        let rank = owner.ranks.iter_mut().find(|rank| rank.open == Some(id)).expect("it has a rank");
        rank.used |= letters.fold(turn.used | claim.read, |all, reach| all | reach);
    }

    fn knock(&mut self, setting: Setting, handler: &Handler, to: Object, turn: &Turn, claim: &Claim) {
        let reach = turn.used | claim.read | claim.reach_of_letters() | claim.ahead.reach;
        if reach != reach | Reach::EVERYTHING {
            let kept = claim.premises | claim.ahead.reach.own();
            self.owners[handler.object()].queue.retain(|it| it.0 != handler.id());
            self.handler_mut(handler.id()).intent = Some(Intent { kept, awaits: Some(to) });
            return;
        }
        self.take_rank(setting, handler, turn, claim);
        self.outdate_answers(setting, handler, reach);
        let knocker = self.handler_mut(handler.id());
        knocker.stage = Stage::Knocking(to);
        knocker.code = turn.code;
        knocker.ahead = Found { reach, is_deep: claim.ahead.is_deep || claim.letters[0].found.is_deep };
    }

    /// Drafts ask again for the routes that this reach can change (clause 5).
    fn outdate_answers(&mut self, setting: Setting, by: &Handler, reach: Reach) {
        let is_rival = |it: &&mut Handler| it.object() == by.object() && it.id() != by.id() && it.stage == Stage::Draft;
        for draft in self.handlers.values_mut().filter(is_rival).filter(|_| !setting.has(AnswersOutliveRivals)) {
            for object in (0..OBJECTS).filter(|it| reach.changes(Place::Other(*it))) {
                draft.answers.routes[object] = None;
            }
        }
    }

    /// Rivals fetch again what this turn or its letters can change (clause 8).
    fn outdate_fetches(&mut self, setting: Setting, by: &Handler, reach: Reach) {
        let is_rival = |it: &&mut Handler| it.object() == by.object() && it.id() != by.id();
        for rival in self.handlers.values_mut().filter(is_rival).filter(|_| !setting.has(FetchesOutliveRivals)) {
            for (object, fetched) in rival.fetched.iter_mut().enumerate() {
                let mode = |it: &Fetched| if it.is_vote { Mode::Change } else { Mode::Read };
                fetched.take_if(|it| reach.clashes_with(Reach::of(Place::Other(object), mode(it))));
            }
        }
    }

    fn apply(&mut self, setting: Setting, handler: &Handler, turn: &Turn, claim: Claim) {
        let (id, own) = (handler.id(), handler.object());
        let stretch = self.stretch_of(setting, handler);
        let is_call_back = handler.is_call_back || handler.caller_at(own).is_some();
        self.tell_judge(setting, handler, (stretch, is_call_back), turn);
        if !setting.has(CallBackIsNoUse) {
            self.note_for_callers(handler, own, turn.used);
        }
        self.outdate_fetches(setting, handler, turn.used | claim.reach_of_letters());
        self.outdate_answers(setting, handler, claim.reach_of_letters() | claim.ahead.reach);
        let owner = &mut self.owners[own];
        owner.route = turn.route;
        owner.changed.extend(turn.uses.iter().filter(|it| it.1 != Mode::Read).map(|it| it.0));
        owner.lanes.retain(|it| it.1 != id);
        for (&(letter, to, name), Found { reach, is_deep }) in
            turn.posts.iter().zip(claim.letters.iter().map(|it| it.found))
        {
            let bound = Bound { sender: own, found: Found { reach, is_deep }, is_for_leaf: claim.is_light };
            let (callers, bounds) =
                ([&handler.callers[..], &[stretch]].concat(), [&handler.bounds[..], &[bound]].concat());
            self.handlers.insert(letter, Handler::new(letter, to, name, callers, bounds));
            let lanes = &mut self.owners[to].lanes;
            lanes.insert(lanes.partition_point(|it| it.0 <= own), (own, letter));
        }
        let is_cue = setting.scenario.reaction.is_some_and(|reaction| match reaction.cue {
            Cue::FirstTurn => handler.stage != Stage::Open,
            Cue::Answer => turn.ending == Ending::Returns,
        });
        if is_cue && id == id_of_event(setting.scenario.events.len() - 1) {
            self.cue = Some(stretch);
        }
        let next = self.handler_mut(id);
        next.intent = None;
        next.premises = if claim.is_light { Reach::NOTHING } else { claim.premises };
        next.stretch = stretch;
        next.is_call_back = is_call_back;
        next.is_reader = turn.is_readers(handler);
        next.is_light = claim.is_light;
        next.stage = Stage::Open;
        next.code = turn.code;
        next.cursor = turn.cursor;
        next.has_failed_letter = false;
        next.fetched = [None; OBJECTS];
        next.ahead = claim.ahead;
        next.letters = claim.letters;
        if handler.stage != Stage::Open && setting.has(OnlyTheFirstReachIsLogged) {
            next.first_ahead = claim.ahead;
        }
        for object in (0..OBJECTS).filter(|it| claim.reroutes[*it] && !setting.has(AnswersOutliveOwnLetters)) {
            next.answers.routes[object] = None;
        }
        match turn.ending {
            Ending::Waits => {}
            Ending::Sleeps if setting.has(SleeperKeepsItsRank) => next.ahead = Found::default(),
            Ending::Sleeps => self.begin_again(id, Beginning::AfterSleep),
            Ending::Returns | Ending::Fails => self.end(id, turn.ending == Ending::Fails),
        }
    }
}
