//! Decides what becomes of a handler's next turn (clauses 3 to 10, and 12).

use super::Setting;
use super::mistake::Mistake::*;
use super::program::{Code, Object, Op, Part, has_only_views};
use super::set::{Mode, Place, Reach};
use super::state::{Beginning, Handler, Id, Letter, Stage, World, id_of_event};
use super::turn::{Claim, Ending, Turn};
use super::walk::{Cursor, Question, stretch};

pub enum Ruling {
    Waits(Wait),
    Asks(Question),
    Fetches {
        from: Object,
        is_vote: bool,
    },
    /// Another handler's vote holds what it would fetch.
    MeetsVote {
        of: Id,
        at: Object,
    },
    ExceedsOwnReach,
    /// The turn goes beyond the reach of a letter that this object has posted.
    Exceeds(Object),
    /// The letter was sent for a leaf, and its callee is none.
    IsNoLeaf,
    Knocks(Object, Turn, Claim),
    IsAdmitted,
    Stands(Turn, Claim),
    Passes(Turn),
}

#[derive(Clone, Copy)]
pub struct Wait {
    pub on: Id,
    pub reason: Reason,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    Letter,
    Lane,
    Knock,
    /// An older handler's reach, with what the waiter wants.
    Reach(Reach),
    /// An earlier draft's bar, with the same.
    Bar(Reach),
}

fn waits(on: Id, reason: Reason) -> Ruling {
    Ruling::Waits(Wait { on, reason })
}

impl World {
    pub fn rule_on(&self, setting: Setting, handler: &Handler) -> Ruling {
        if let Some(letter) = handler.letters.first() {
            return waits(letter.id, Reason::Letter);
        }
        if let Some(earlier) = self.before_in_lane(setting, handler) {
            return waits(earlier, Reason::Lane);
        }
        let turn = self.next_turn(setting, handler);
        if let Some(to) = handler.awaited_knock() {
            return self.rule_on_knock(setting, to, &turn);
        }
        if let Some(ruling) = self.check_bounds(setting, handler, &turn).or_else(|| self.fetch(setting, handler, &turn))
        {
            return ruling;
        }
        let claim = match self.claim_after(setting, handler, &turn) {
            Ok(claim) => claim,
            Err(question) => return self.rule_on_question(setting, handler, question),
        };
        let wanted = turn.used | claim.read | claim.reach_of_letters();
        if handler.stage == Stage::Open && !handler.ahead.reach.covers(wanted) && !setting.leaves_uses_unchecked() {
            return Ruling::ExceedsOwnReach;
        }
        match self.obstacle(setting, handler, &turn, &claim) {
            Some(_) if self.may_pass(setting, handler, &turn) => Ruling::Passes(turn),
            Some(wait) => Ruling::Waits(wait),
            None => match knock_for(setting, handler, &turn, &claim) {
                Some(to) => Ruling::Knocks(to, turn, claim),
                None => Ruling::Stands(turn, claim),
            },
        }
    }

    fn before_in_lane(&self, setting: Setting, handler: &Handler) -> Option<Id> {
        if setting.has(NoLanes) || (setting.has(CallBackSkipsItsLane) && handler.caller_at(handler.object()).is_some())
        {
            return None;
        }
        if setting.scenario.has_client && handler.id() == id_of_event(1) && handler.stage == Stage::Draft {
            let is_unstarted = |it: &&Handler| it.object() == handler.object() && self.has_done_nothing(it.id());
            let first = self.handlers.get(&id_of_event(0)).filter(|it| it.beginning == Beginning::First);
            return first.filter(is_unstarted).map(Handler::id);
        }
        let lanes = &self.owners[handler.object()].lanes;
        let (sender, _) = lanes.iter().find(|it| it.1 == handler.id())?;
        lanes.iter().find(|it| it.0 == *sender).map(|it| it.1).filter(|first| *first != handler.id())
    }

    /// A callee may do only what its letter, and each letter that caused it, has reserved (clause 5).
    fn check_bounds(&self, setting: Setting, handler: &Handler, turn: &Turn) -> Option<Ruling> {
        let nearest = handler.bounds.last().filter(|_| !setting.leaves_uses_unchecked())?;
        let is_leaf = || setting.scenario.lines(turn.code).iter().all(|op| op.suits_a_leaf());
        if nearest.is_for_leaf && !is_leaf() && !setting.has(AnyCalleeIsALeaf) {
            return Some(Ruling::IsNoLeaf);
        }
        if !nearest.found.is_deep
            && matches!(turn.ending, Ending::Sleeps | Ending::Waits)
            && !setting.has(TurnsAreUnchecked)
        {
            return Some(Ruling::Exceeds(nearest.sender));
        }
        let here = |mode| Reach::of(Place::Other(handler.object()), mode);
        // A turn that reads at most its route may be that of a reader or of a counter.
        let is_either = Reach::of(Place::Own(Part::Route), Mode::Read).covers(turn.used.own());
        let modes = if is_either { [Mode::Read, Mode::Count] } else { [turn.used.mode_of_object(); 2] };
        let allows = |reach: Reach| modes.iter().any(|mode| reach.covers(turn.used.others() | here(*mode)));
        let skipped = if setting.has(OnlyTheNearestLetterBinds) { handler.bounds.len() - 1 } else { 0 };
        handler.bounds[skipped..].iter().find(|it| !allows(it.found.reach)).map(|it| Ruling::Exceeds(it.sender))
    }

    /// A view or a vote is fetched as soon as no older letter can change its object (clause 8).
    fn fetch(&self, setting: Setting, handler: &Handler, turn: &Turn) -> Option<Ruling> {
        let needs = turn.trades.iter().map(|it| (*it, true)).chain(turn.views.iter().map(|it| (*it, false)));
        let mut lacking =
            needs.filter(|(from, is_vote)| handler.fetched[*from].is_none_or(|it| *is_vote && !it.is_vote));
        let (from, is_vote) = lacking.next()?;
        let wanted = Reach::of(Place::Other(from), if is_vote { Mode::Change } else { Mode::Read });
        let mut older = self.older_than(handler).filter(|_| !setting.has(FetchesPassLetters));
        if let Some(older) = older.find(|it| it.reach_of_letters().clashes_with(wanted)) {
            return Some(waits(older.id(), Reason::Reach(turn.used)));
        }
        let mut voters = self.handlers.values().filter(|it| it.fetched[from].is_some_and(|it| it.is_vote));
        Some(match voters.next() {
            Some(voter) => Ruling::MeetsVote { of: voter.id(), at: from },
            None => Ruling::Fetches { from, is_vote },
        })
    }

    /// A route is asked for only when no older handler can change it (clause 5).
    fn rule_on_question(&self, setting: Setting, handler: &Handler, question: Question) -> Ruling {
        let Question::Route(object) = question else { return Ruling::Asks(question) };
        let mut older = self.older_than(handler).filter(|_| !setting.has(QuestionsPassOlderHandlers));
        match older.find(|it| it.reach().changes(Place::Other(object))) {
            Some(older) => waits(older.id(), Reason::Reach(Reach::of(Place::Other(object), Mode::Count))),
            None => Ruling::Asks(question),
        }
    }

    fn obstacle(&self, setting: Setting, handler: &Handler, turn: &Turn, claim: &Claim) -> Option<Wait> {
        let (used, is_first) = (turn.used | claim.read, handler.stage == Stage::Draft);
        // A callee that waited in rank could not be refused, so a deadlock through it would last (clause 10).
        let needs_all = (is_first && !handler.bounds.is_empty() && !setting.has(CalleesWaitInRank))
            && (self.older_than(handler).any(Handler::is_deep) || setting.has(CalleesNeverWaitInRank));
        let ahead = if needs_all { claim.ahead.reach } else { Reach::NOTHING };
        let wanted = used | claim.reach_of_letters() | ahead;
        // A light handler's later turn is not compared again, and a callee may not wait to end either.
        let ends = turn.ending != Ending::Waits || claim.is_light || needs_all || setting.has(PremisesKeepAllOut);
        let to_end = match (ends, is_first) {
            (true, true) => claim.premises | claim.ahead.reach,
            (true, false) if !handler.is_light => claim.premises,
            _ => Reach::NOTHING,
        };
        let keeps_out = |older: &&Handler| {
            keeps_out(setting, older, used | ahead, claim) || relies_on(setting, older, used, to_end)
        };
        if let Some(older) = self.older_than(handler).find(keeps_out) {
            return Some(Wait { on: older.id(), reason: Reason::Reach(wanted) });
        }
        let is_inside = handler.caller_at(handler.object()).is_some();
        if !is_first || is_inside || handler.ignores_bars || setting.has(NoBars) {
            return None;
        }
        let whole = wanted | if setting.has(BarsIgnoreTheCodeAhead) { Reach::NOTHING } else { claim.ahead.reach };
        let mut earlier = self.owners[handler.object()].queue.iter().take_while(|it| it.0 != handler.id());
        let bar = earlier.find(|it| it.1.clashes_with(whole) || setting.has(WaitersBarEverything))?;
        Some(Wait { on: bar.0, reason: Reason::Bar(wanted) })
    }

    /// Clause 6.
    fn may_pass(&self, setting: Setting, handler: &Handler, turn: &Turn) -> bool {
        if handler.stage != Stage::Draft || turn.ending != Ending::Returns || setting.has(NoOnePasses) {
            return false;
        }
        let ranks = self.owners[handler.object()].ranks.iter();
        let ignores_ended = setting.has(PasserIgnoresEndedHandlers)
            || (setting.has(LettersIgnoreEndedHandlers) && !handler.bounds.is_empty());
        let mut ranks = ranks.filter(|rank| rank.open.is_some() || !ignores_ended);
        let is_clear = !ranks.any(|rank| rank.used.clashes_with(turn.used));
        let is_reader = !turn.has_changes();
        (is_clear && (is_reader || !turn.has_looked())) || (is_reader && setting.has(EveryReaderPasses))
    }

    /// The target answers once no handler there keeps a part, or intends to, against the callee.
    fn rule_on_knock(&self, setting: Setting, to: Object, turn: &Turn) -> Ruling {
        let Some(&(_, _, name)) = turn.posts.first() else { return Ruling::IsAdmitted };
        let parts = parts_of(setting, self.newest(setting, name));
        let premises = |it: &Handler| if setting.has(KnocksIgnorePremises) { Reach::NOTHING } else { it.premises };
        let rival = self.ranked_at(to).find(|it| (it.reach().own() | premises(it)).clashes_with(parts));
        let intends = |it: &&Handler| it.object() == to && it.intent.is_some_and(|it| it.kept.clashes_with(parts));
        let rival =
            rival.or_else(|| self.handlers.values().find(intends).filter(|_| !setting.has(KnocksIgnoreIntents)));
        rival.map_or(Ruling::IsAdmitted, |rival| waits(rival.id(), Reason::Knock))
    }
}

fn parts_of(setting: Setting, code: Code) -> Reach {
    let part = |op| match op {
        Op::Get(part) | Op::If(part, _) => Reach::of(Place::Own(part), Mode::Read),
        Op::Add(part) => Reach::of(Place::Own(part), Mode::Count),
        Op::Set(part) => Reach::of(Place::Own(part), Mode::Change),
        _ => Reach::NOTHING,
    };
    stretch(setting, code, Cursor::default()).into_iter().map(part).fold(Reach::NOTHING, |all, part| all | part)
}

/// Whether an older handler's reach clashes with a turn's uses or letters (clauses 3, 4 and 9).
fn keeps_out(setting: Setting, older: &Handler, used: Reach, claim: &Claim) -> bool {
    let is_open = older.stage == Stage::Open;
    let are_light = older.is_light && is_open && (claim.is_light || setting.has(OneLightHandlerIsEnough));
    let ahead = match are_light {
        true if has_only_views(&stretch(setting, older.code, older.cursor)) => Reach::NOTHING,
        true => older.ahead.reach.without_counts(),
        false => older.ahead.reach,
    };
    let letters = claim.reach_of_letters();
    let meets = |out: &Letter| {
        if are_light {
            return used.clashes_with(out.found.reach.others());
        }
        let behind = |new: &Letter| {
            let is_brief = !out.found.is_deep || setting.has(AnyLetterIsFollowed);
            let follows = new.to == out.to && is_brief && !setting.has(NoLetterIsFollowed);
            let onward = new.found.reach.without(Place::Other(new.to));
            if follows { onward } else { new.found.reach }.clashes_with(out.found.reach)
        };
        used.clashes_with(out.found.reach) || claim.letters.iter().any(behind)
    };
    let theirs = if are_light { letters.others() } else { letters };
    (used | theirs).clashes_with(ahead) || older.letters.iter().any(meets)
}

/// Whether an older handler's premises keep out a turn with these uses, or the end of a handler that has used `to_end`
/// (clause 12).
fn relies_on(setting: Setting, older: &Handler, used: Reach, to_end: Reach) -> bool {
    let premises = match setting.mistake {
        NoPremises => Reach::NOTHING,
        ChangedPartsAreNoPremises => older.premises.pure_reads(),
        _ => older.premises,
    };
    premises.clashes_with(to_end) || (premises.pure_reads().clashes_with(used) && !setting.has(ReadPremisesMayChange))
}

/// A first turn that could not start again, and keeps premises or more than counts, asks before it posts its letter (clause 10).
fn knock_for(setting: Setting, handler: &Handler, turn: &Turn, claim: &Claim) -> Option<Object> {
    let [Letter { to, found, .. }] = claim.letters[..] else { return None };
    let has_premises = !claim.is_light && !claim.premises.is_empty() && !setting.has(KnocksIgnorePremises);
    let keeps_parts =
        has_premises || !claim.ahead.reach.own().without_counts().is_empty() || found.reach == Reach::EVERYTHING;
    let is_outside = handler.caller_at(to).is_none() && handler.caller_at(handler.object()).is_none();
    let is_first =
        handler.stage == Stage::Draft && handler.beginning != Beginning::AfterSleep && handler.intent.is_none();
    (is_first && is_outside && keeps_parts && !turn.is_readers(handler) && !setting.has(NoKnocks)).then_some(to)
}
