//! Tells the judge of order what a turn has used, and for whom. Nothing here steers the rule.

use super::Setting;
use super::order::{Leeway, Spot, Stretch, Use};
use super::program::{OBJECTS, Object, Op, Part, has_only_views};
use super::set::Mode;
use super::state::{Beginning, Handler, News, Stage, World, id_of_event};
use super::turn::Turn;
use super::walk::stretch;

impl World {
    /// The stretches to which a handler's uses belong, each with the number of calls between the two. A call back is part of
    /// its caller.
    fn owners_of(handler: &Handler, (stretch, is_call_back): (Stretch, bool)) -> Vec<(Stretch, usize)> {
        let callers = handler.callers.iter().enumerate().map(|(at, it)| (*it, handler.callers.len() - at));
        let callers = callers.filter(|(it, _)| handler.caller_at(it.object) == Some(it.handler));
        callers.chain((!is_call_back).then_some((stretch, 0))).collect()
    }

    pub fn tell_judge(&mut self, setting: Setting, handler: &Handler, own: (Stretch, bool), turn: &Turn) {
        let object = handler.object();
        if handler.fetched.iter().flatten().any(|it| it.is_outdated) {
            self.news.push(News::Fault("a turn stands on a view or vote that an earlier rival has outdated"));
        }
        let is_leaf = setting.scenario.lines(turn.code).iter().all(|op| op.suits_a_leaf());
        let (is_later_turn, has_slept) = (handler.stage == Stage::Open, handler.beginning == Beginning::AfterSleep);
        let is_closing = is_later_turn && has_only_views(&stretch(setting, turn.code, handler.cursor));
        let mut uses = Vec::from_iter(turn.uses.iter().map(|(part, mode)| (Spot::Part(object, *part), *mode, false)));
        for party in turn.trades.iter().flat_map(|party| [*party, object]) {
            uses.push((Spot::Part(party, Part::Items), Mode::Change, false));
        }
        for viewed in &turn.views {
            uses.extend(Part::VISIBLE.map(|part| (Spot::Part(*viewed, part), Mode::Read, true)));
            uses.push((Spot::ViewOf(*viewed), Mode::Change, true));
        }
        let mut owners = World::owners_of(handler, own);
        // What a call back causes is late once its caller has given up.
        owners.retain(|(it, _)| it.handler == handler.id() || !self.handlers[&it.handler].is_call_back);
        for &(by, depth) in &owners {
            for &(spot, mode, is_view) in uses.iter().filter(|it| depth == 0 || !matches!(it.0, Spot::ViewOf(_))) {
                let leeway = match depth {
                    0 if is_closing || (is_later_turn && mode == Mode::Count) => Leeway::MayBeLate,
                    1 if is_leaf && (is_view || has_slept) => Leeway::Unordered,
                    _ => Leeway::None,
                };
                if !self.order.add(Use { spot, mode, by, leeway }) {
                    self.news.push(News::Fault("no serial order of whole handlers fits"));
                }
                if let (Spot::Part(changed, part), Mode::Count | Mode::Change) = (spot, mode)
                    && part != Part::Clock
                {
                    self.note_change(changed, by);
                }
            }
        }
        self.tell_judge_of_calls_back(setting, handler, own, turn);
        if turn.uses.contains(&(Part::Route, Mode::Change)) {
            for other in (0..OBJECTS).filter(|other| !owners.iter().any(|it| it.0.object == *other)) {
                self.is_rerouted[other] = true;
            }
        }
    }

    /// An event that has passed no one comes after its client's earlier one.
    pub fn tell_judge_of_client(&mut self, setting: Setting, handler: &Handler) {
        let is_first_turn = handler.stage != Stage::Open && handler.beginning == Beginning::First;
        if setting.scenario.has_client && is_first_turn && handler.id() <= id_of_event(1) {
            let by = self.stretch_of(setting, handler);
            if !self.order.add(Use { spot: Spot::Client, mode: Mode::Change, by, leeway: Leeway::None }) {
                self.news.push(News::Fault("a client's events are out of order"));
            }
        }
    }

    /// The outsider acts on what it has heard of a stretch. It may be late, so only those who see that are put in order.
    pub fn react(&mut self, by: Stretch, at: Object) {
        self.cue = None;
        self.order.remember(Use { spot: Spot::Part(at, Part::P), mode: Mode::Change, by, leeway: Leeway::None });
    }

    /// While a call back is open, no turn at its object may cut it in two. Here each turn of another handler stands alone, as
    /// does each turn of a call back that could itself be called back.
    fn tell_judge_of_calls_back(&mut self, setting: Setting, handler: &Handler, own: (Stretch, bool), turn: &Turn) {
        let ((stretch, is_call_back), object) = (own, handler.object());
        if !is_call_back && !self.ranked_at(object).any(|it| it.is_call_back) {
            return;
        }
        let only_writes = setting.scenario.lines(turn.code).iter().all(|op| !matches!(op, Op::Call(..) | Op::Also(..)));
        let turn_number = (1 + handler.cursor.line as u8 + 16 * u8::from(handler.cursor.has_repeated)) * 8;
        let by = if is_call_back && only_writes {
            stretch
        } else {
            Stretch { number: stretch.number + turn_number, ..stretch }
        };
        for &(part, mode) in &turn.uses {
            let leeway =
                if handler.stage == Stage::Open && mode == Mode::Count { Leeway::MayBeLate } else { Leeway::None };
            if !self.order_of_calls_back.add(Use { spot: Spot::Part(object, part), mode, by, leeway }) {
                self.news.push(News::Fault("a call back is cut in two"));
            }
        }
    }

    /// Marks what rivals of a stretch have fetched from the object that it has changed.
    fn note_change(&mut self, changed: Object, by: Stretch) {
        for other in self.handlers.values_mut() {
            let is_inside = other.is_call_back || other.caller_at(other.object()).is_some();
            let owners = World::owners_of(other, (other.stretch, is_inside));
            let is_rival = |(it, _): &(Stretch, usize)| {
                it.object == by.object && it.handler != by.handler && !(it.has_one_letter && by.has_one_letter)
            };
            if let Some(fetched) = &mut other.fetched[changed] {
                fetched.is_outdated |= owners.iter().any(is_rival);
            }
        }
    }
}
