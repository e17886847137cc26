//! The rules of turns, judged against a model that runs one turn at a time.
//!
//! A shop's book gives the order of the turns that changed something. Run in that order, each must see what it reported
//! seeing, and together they must leave the shop's last state and everyone's items. Every other turn must fit somewhere
//! between them, within its request's time. No update is lost, and only a real rival causes a `conflict`.

mod model;
mod turns;

use super::Verdict;
use crate::history::{Attempt, History};
use crate::workload::market::{self, GOODS, Line, Route, Visit, WHO};
use crate::workload::{Action, Tag};
use lanternfall_model::{Code, Map, Micros, Name, Packed};
use model::{Access, State};
use std::ops::Range;
use turns::{Course, End, Turn};

/// A handler's report: its tag, and all that it had seen.
type Report = (Tag, Vec<i64>);

/// One visit, and all that is known of it.
struct Case<'a> {
    tag: Tag,
    visit: &'a Visit,
    lines: &'a [Line],
    course: Course,
    /// For each turn that stands, its place in the book, if it sent notes.
    places: Vec<Option<Range<usize>>>,
    has_effect: bool,
    began: Micros,
    /// The handler's own answer, if one came.
    answer: Option<&'a Attempt>,
}

pub fn check(history: &History) -> Verdict {
    let market = &history.plan.market;
    let mut cases = Vec::new();
    for (index, shop) in market.shops.iter().enumerate() {
        let book = reports(&text_of(&Packed::from_bytes(history.ending.market[&shop.book].state.field(b"lines"))));
        let visits = history.plan.tags().filter_map(|tag| match history.plan.action(tag) {
            Action::Visit(visit) if visit.shop == index => Some((tag, visit)),
            _ => None,
        });
        let own = visits.map(|(tag, visit)| open_case(history, &book, tag, visit)).collect::<Result<Vec<_>, _>>()?;
        let states = run_book(history, &own, book.len())?;
        for case in &own {
            check_course(history, case, &own, &states).map_err(|fault| blame(history, case, &fault))?;
        }
        let (last, modelled) = (State::of(&history.ending.market[&shop.id].state.to_json()), &states[book.len()]);
        require!(last == *modelled, "{} ends as {last:?}, and one turn at a time gives {modelled:?}", shop.id);
        cases.extend(own);
    }
    check_items(history, &cases)
}

fn text_of(value: &Packed) -> String {
    value.to_json().as_str().unwrap_or_default().into()
}

/// Finds each `<tag seen...>`.
fn reports(text: &str) -> Vec<Report> {
    let report = |text: &str| {
        let numbers = text.split_once('>')?.0.split_whitespace().map(|number| number.parse().ok());
        let numbers: Vec<i64> = numbers.collect::<Option<_>>()?;
        Some((*numbers.first()? as Tag, numbers[1..].to_vec()))
    };
    text.split('<').skip(1).filter_map(report).collect()
}

fn blame(history: &History, case: &Case, fault: &str) -> String {
    let Case { tag, visit, course, places, .. } = case;
    let answer = case.answer.map(|it| (it.began / 1000, it.ended / 1000, &it.result, &it.error));
    let (name, source) = (history.name(*tag), history.plan.market.source_of(visit.handler));
    let Course { turns, undone, .. } = course;
    format!(
        "{fault}: {name}\n  turns {turns:?}\n  in the book at {places:?}\n  undone {undone:?}\n  answer {answer:?}{source}"
    )
}

fn held(history: &History, object: &Name, item: &str) -> u64 {
    history.ending.market[object].items.count(item.as_bytes())
}

fn means_nothing_done(attempt: &Attempt) -> bool {
    matches!(attempt.code(), Some(Code::Overloaded | Code::Refused | Code::Stale))
}

/// Cuts a visit into turns, and requires that the book has exactly the notes of those that stand, each turn's together.
fn open_case<'a>(history: &'a History, book: &[Report], tag: Tag, visit: &'a Visit) -> Result<Case<'a>, String> {
    let (market, attempts) = (&history.plan.market, &history.attempts[tag]);
    let notes: Vec<_> = book.iter().enumerate().filter(|(_, (of, _))| *of == tag).map(|(at, it)| (at, &it.1)).collect();
    // A refusal is not kept under its key, so another try may have run the handler.
    let is_own = |it: &&Attempt| !it.is_in_doubt() && (attempts.len() == 1 || !means_nothing_done(it));
    let answer = attempts.iter().filter(is_own).min_by_key(|it| it.ended).filter(|_| visit.route == Route::Event);
    let answered = answer.and_then(|it| reports(it.error.as_ref().map_or(&it.result, |error| &error.message)).pop());
    let seen = answered.as_ref().map(|(_, seen)| seen).or(notes.last().map(|(_, seen)| *seen));
    let traded = GOODS.map(|goods| held(history, &market.buyers[visit.buyer].id, goods) & visit.bit != 0);
    let lines = &market.handlers[visit.handler];
    let course = turns::follow(lines, visit, seen.map_or(&[], |seen| seen), &traded);
    let began = attempts.iter().map(|it| it.began).min().unwrap_or(0);
    let has_effect = !notes.is_empty() || traded.contains(&true);
    let mut case = Case { tag, visit, lines, course, places: Vec::new(), has_effect, began, answer };
    // With no report at all, the model may walk into a turn that the handler never reached.
    if seen.is_none() {
        case.course.turns.clear();
    }
    let verdict =
        check_answer(&case, attempts).and_then(|()| place_notes(&mut case, &notes, seen.map_or(&[], |it| it)));
    verdict.map_err(|fault| blame(history, &case, &format!("{fault}\n  notes {notes:?}\n ")))?;
    Ok(case)
}

fn check_answer(case: &Case, attempts: &[Attempt]) -> Verdict {
    let is_refused = !attempts.is_empty() && attempts.iter().all(means_nothing_done);
    require!(!is_refused || !case.has_effect, "it had an effect, and its answer says that nothing was done");
    require!(!case.course.is_misled, "a trade and its turn disagree on whether it was done");
    let Some(answer) = case.answer else { return Ok(()) };
    let is_partial = answer.code() == Some(Code::Partial);
    require!(!is_partial || case.has_effect, "it had no effect, and its answer is `partial`");
    require!(answer.error.is_some() || case.course.end == End::Returned, "its answer is not what its lines give");
    Ok(())
}

fn place_notes(case: &mut Case, notes: &[(usize, &Vec<i64>)], seen: &[i64]) -> Verdict {
    let mut rest = notes;
    for turn in &case.course.turns {
        let (own, later) = rest.split_at_checked(turn.notes.len()).ok_or("a turn that must stand was undone")?;
        let is_own = own.iter().zip(&turn.notes).all(|((_, note), length)| **note == seen[..*length]);
        require!(is_own, "the book has notes of another run than the one that ended");
        let place = own.first().zip(own.last()).map(|((first, _), (last, _))| *first..last + 1);
        require!(place.as_ref().is_none_or(|place| place.len() == own.len()), "another handler ran inside a turn");
        case.places.push(place);
        rest = later;
    }
    require!(rest.is_empty(), "part of a turn stands, and the rest does not");
    Ok(())
}

fn run_turn(state: &mut State, turn: &Turn) -> Verdict {
    turn.accesses.iter().try_for_each(|access| state.apply(access))
}

/// The shop's state before each line of the book, and after the last.
fn run_book(history: &History, cases: &[Case], length: usize) -> Result<Vec<State>, String> {
    let mut booked: Vec<_> = cases.iter().flat_map(|case| case.booked().map(move |turn| (turn, case))).collect();
    booked.sort_by_key(|((place, _), _)| place.start);
    let mut states = vec![State::of(&market::opening_state())];
    for ((place, turn), case) in booked {
        let mut state = states[place.start].clone();
        run_turn(&mut state, turn).map_err(|fault| blame(history, case, &fault))?;
        states.resize(place.end + 1, state);
    }
    require!(states.len() == length + 1, "a book has notes of no visit");
    Ok(states)
}

/// Judges one visit's turns against the states that the shop went through.
fn check_course(history: &History, case: &Case, all: &[Case], states: &[State]) -> Verdict {
    let ended = |case: &Case| case.answer.map_or(Micros::MAX, |answer| answer.ended);
    let earlier = all.iter().filter(|other| ended(other) < case.began).flat_map(Case::booked);
    let later = all.iter().filter(|other| ended(case) < other.began).flat_map(Case::booked);
    let first = earlier.map(|(place, _)| place.end).max().unwrap_or(0);
    let last = later.map(|(place, _)| place.start).min().unwrap_or(states.len() - 1);
    let (mut at, mut known) = (first, Map::default());
    for (turn, place) in case.course.turns.iter().zip(&case.places).chain([(&case.course.undone, &None)]) {
        match place {
            Some(place) => {
                require!(at <= place.start && place.end <= last, "a turn stands outside its request's time");
                check_updates(turn, &states[place.start], &mut known)?;
                at = place.end;
            }
            None => {
                let fit = (at..=last).find(|at| run_turn(&mut states[*at].clone(), turn).is_ok());
                at = fit.ok_or(format!("no state from {at} to {last} in the book gives {:?}", turn.accesses))?;
                check_updates(turn, &states[at], &mut known).ok();
            }
        }
        for access in &turn.accesses {
            let Access::Conflict(path) = access else { continue };
            require!(
                turn.follows_effect && case.has_rival(path, all, first),
                "a change of {path} raised for no reason"
            );
        }
    }
    if case.answer.is_some_and(|answer| answer.code() == Some(Code::Conflict)) {
        let is_contested = case.overwritten().iter().any(|path| case.has_rival(path, all, first));
        require!(case.has_effect && is_contested, "it raised `conflict` for no reason");
    }
    check_place_in_line(history, case, all)
}

/// `known` is what the handler last read, or then wrote, at each path. It must not overwrite anything else.
fn check_updates<'a>(turn: &'a Turn, before: &State, known: &mut Map<&'a str, (i64, bool)>) -> Verdict {
    known.values_mut().for_each(|(_, is_earlier)| *is_earlier = true);
    for access in &turn.accesses {
        match access {
            Access::Read(path, value) => drop(known.insert(path, (*value, false))),
            // The rules do not say whether these count as a read of the path.
            Access::View(path, _) | Access::Count(path, _) => known.retain(|it, _| !it.starts_with(path.as_str())),
            Access::Write(path, value) => {
                let Some((read, is_earlier)) = known.get_mut(path.as_str()) else { continue };
                let found = before.get(path);
                require!(
                    !*is_earlier || *read == found,
                    "an update is lost: it read {path} as {read}, and overwrote {found}"
                );
                (*read, *is_earlier) = (*value, false);
            }
            _ => {}
        }
    }
    Ok(())
}

/// A handler that changes state before it waits goes before its client's later events for the same avatar.
fn check_place_in_line(history: &History, case: &Case, all: &[Case]) -> Verdict {
    let is_sure =
        case.lines.iter().take_while(|line| !line.is_wait() && !matches!(line, Line::Try(_))).any(Line::is_change);
    let sending = |case: &Case| {
        let is_plain = case.visit.route == Route::Event && !history.plan.steps[case.tag].keyed;
        let (place, sending) = history.plan.sendings.iter().enumerate().find(|(_, it)| it.tag == case.tag)?;
        is_plain.then_some((sending.client, place, case.booked().next()?.0.start))
    };
    let Some((client, sent, booked)) = sending(case).filter(|_| is_sure) else { return Ok(()) };
    let overtakes = |other: &&Case| {
        other.visit.buyer == case.visit.buyer
            && sending(other).is_some_and(|it| it.0 == client && it.1 > sent && it.2 < booked)
    };
    all.iter().find(overtakes).map_or(Ok(()), |other| Err(format!("its client's later step {} overtook it", other.tag)))
}

fn check_items(history: &History, cases: &[Case]) -> Verdict {
    let market = &history.plan.market;
    for (index, buyer) in market.buyers.iter().enumerate() {
        let own = || cases.iter().filter(|case| case.visit.buyer == index);
        let bits: u64 = own().map(|case| case.visit.bit).sum();
        let goods = GOODS.map(|goods| held(history, &buyer.id, goods));
        require!(goods.iter().all(|goods| goods & !bits == 0), "{} has the goods {goods:?} of no visit", buyer.id);
        let left = buyer.coins as i64 - own().map(|case| case.course.paid).sum::<i64>();
        let coins = held(history, &buyer.id, "coins");
        require!(left == coins as i64, "{} has {coins} coins, and its trades leave {left}", buyer.id);
    }
    Ok(())
}

impl Case<'_> {
    fn booked(&self) -> impl Iterator<Item = (Range<usize>, &Turn)> {
        self.places.iter().zip(&self.course.turns).filter_map(|(place, turn)| Some((place.clone()?, turn)))
    }

    /// The paths that the handler stores to after a wait, and had touched before it.
    fn overwritten(&self) -> Vec<String> {
        let lines = Line::flatten(self.lines);
        let touches = |line: &&Line, stored: &str| match line {
            Line::Load(_, place) | Line::LoadOwnView(_, place) | Line::Count(_, place) => stored.starts_with(place),
            Line::Keep(place) | Line::Store { place, .. } => stored == *place,
            _ => false,
        };
        let overwritten = lines.iter().enumerate().filter_map(|(at, line)| {
            let Line::Store { place, .. } = line else { return None };
            let wait = lines[..at].iter().rposition(|line| line.is_wait())?;
            lines[..wait].iter().any(|line| touches(line, place)).then(|| place.replace('$', WHO[self.visit.buyer]))
        });
        overwritten.collect()
    }

    /// Whether another handler wrote the path, at `since` in the book or later.
    fn has_rival(&self, path: &str, all: &[Case], since: usize) -> bool {
        let writes = |turn: &Turn| turn.accesses.iter().any(|it| matches!(it, Access::Write(to, _) if to == path));
        let mut turns = all.iter().filter(|other| other.tag != self.tag).flat_map(Case::booked);
        self.overwritten().iter().any(|it| it == path)
            && turns.any(|(place, turn)| place.start >= since && writes(turn))
    }
}
