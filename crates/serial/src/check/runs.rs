//! Puts together what is known of each run of a handler, from the books, the answers and its caller's trail.

use super::trail::{self, Event, Report, What};
use super::{Sent, Verdict};
use crate::lines::{Act, Line, Way, flatten};
use crate::market::{Market, Route, WHO};
use lanternfall_model::{Code, Error, Map, Micros};

/// What its sender heard: a report, or an error, which may hold one.
pub type Answer = Result<String, Error>;

pub struct Run<'a> {
    /// The visit's tag, and then the line of each call that led here.
    pub name: String,
    pub shop: usize,
    /// The shop's.
    pub id: &'a str,
    pub handler: usize,
    pub lines: Vec<&'a Line>,
    pub buyer: usize,
    pub has_offer: bool,
    /// It is a plain transfer, and has no trail.
    pub is_transfer: bool,
    /// The run that called it, and the event there.
    pub caller: Option<(usize, usize)>,
    /// None if it is in doubt.
    pub answer: Option<Answer>,
    /// It ran within these times.
    pub began: Micros,
    pub ended: Micros,
    pub trail: String,
    pub events: Vec<Event>,
    pub notes: Vec<Note>,
    /// How many of the events belong to turns that stand. The rest were undone, or changed nothing.
    pub standing: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Note {
    /// Its place in the book.
    pub at: usize,
    /// How many events the book has with it.
    pub events: usize,
}

/// Each run's notes, with their places.
type Book<'a> = Map<&'a str, Vec<(usize, Report<'a>)>>;

pub fn is_in_doubt(error: &Error) -> bool {
    matches!(error.code, Code::Timeout | Code::Expired)
}

pub fn means_nothing_done(error: &Error) -> bool {
    matches!(error.code, Code::Overloaded | Code::Refused | Code::Stale)
}

/// Every run, with each caller before those that it called. `books` are the texts of the shops' books.
pub fn gather<'a>(market: &'a Market, visits: &[Sent], books: &[String]) -> Result<Vec<Run<'a>>, String> {
    let mut books: Vec<Book> = books.iter().map(|text| index(text)).collect();
    let mut runs: Vec<_> = visits.iter().map(|sent| Run::of_visit(market, sent)).collect();
    for at in 0.. {
        let Some(run) = runs.get_mut(at) else { break };
        let notes = books[run.shop].remove(run.name.as_str()).unwrap_or_default();
        run.read(&notes).map_err(|fault| run.blame(market, &fault))?;
        let called: Vec<_> = (0..run.events.len()).filter_map(|event| run.called(market, (at, event))).collect();
        runs.extend(called);
    }
    let stray = books.iter().flat_map(Map::keys).min();
    stray.map_or(Ok(runs), |run| Err(format!("a book has notes of run {run}, which no turn that stands began")))
}

fn index(text: &str) -> Book<'_> {
    let mut book = Book::default();
    trail::reports(text).enumerate().for_each(|(at, report)| book.entry(report.run).or_default().push((at, report)));
    book
}

impl<'a> Run<'a> {
    fn new(market: &'a Market, name: String, shop: usize, handler: usize, buyer: usize) -> Run<'a> {
        let (lines, (began, ended)) = (flatten(&market.handlers[handler]), (0, Micros::MAX));
        let (has_offer, is_transfer, caller, answer, trail, events, notes, standing) = Default::default();
        Run {
            name,
            shop,
            id: &market.shops[shop].id,
            handler,
            lines,
            buyer,
            has_offer,
            is_transfer,
            caller,
            answer,
            began,
            ended,
            trail,
            events,
            notes,
            standing,
        }
    }

    fn of_visit(market: &'a Market, Sent { tag, visit, tries, .. }: &Sent) -> Run<'a> {
        let (has_offer, is_transfer) = (visit.route == Route::Event, visit.route == Route::Transfer);
        // A refusal is not kept under its key, so another try may have run the handler.
        let is_refused = tries.iter().all(|it| it.answer.as_ref().is_err_and(means_nothing_done));
        let is_own = |error: &Error| !is_in_doubt(error) && (is_refused || !means_nothing_done(error));
        let answers =
            tries.iter().filter(|it| (has_offer || is_transfer) && it.answer.as_ref().err().is_none_or(is_own));
        let answer = answers.min_by_key(|it| it.ended);
        Run {
            has_offer,
            is_transfer,
            answer: answer.map(|it| it.answer.clone()),
            began: tries.iter().map(|it| it.began).min().unwrap_or(0),
            ended: answer.map_or(Micros::MAX, |it| it.ended),
            ..Run::new(market, tag.to_string(), visit.shop, visit.handler, visit.buyer)
        }
    }

    /// The run that an event of this one began, if any.
    fn called(&self, market: &'a Market, caller @ (_, at): (usize, usize)) -> Option<Run<'a>> {
        let Event { line, what: What::Began(_), .. } = self.events[at] else { return None };
        let Act::Invoke { handler, way, .. } = self.lines[line].act else { return None };
        let answer = self.outcome_of(at).and_then(|outcome| match &self.events[outcome].what {
            What::Heard(report) => Some(Ok(report.clone())),
            What::Failed(error) if !is_in_doubt(error) => Some(Err(error.clone())),
            _ => None,
        });
        let shop = if way == Way::Across { 1 - self.shop } else { self.shop };
        let (began, ended) = (self.began, if answer.is_some() { self.ended } else { Micros::MAX });
        let run = Run::new(market, format!("{}/{line}", self.name), shop, handler, self.buyer);
        (at < self.standing).then_some(Run { caller: Some(caller), answer, began, ended, ..run })
    }

    /// Joins the notes and the answer into one trail.
    fn read(&mut self, notes: &[(usize, Report)]) -> Verdict {
        let mut ends = Vec::new();
        for (at, note) in notes {
            require!(
                note.start == self.trail.len(),
                "its note {at} does not go on from the one before: {}",
                note.events
            );
            self.trail += note.events;
            ends.push((*at, self.trail.len()));
        }
        let noted = self.trail.len();
        let text = self.answer.as_ref().map(|answer| answer.as_deref().unwrap_or_else(|error| &error.message));
        let report = text.and_then(|text| trail::reports(text).next()).filter(|report| report.run == self.name);
        require!(report.is_some() || self.is_transfer || !self.has_returned(), "its answer is not what its lines give");
        if let Some(report) = report {
            require!(
                report.events.starts_with(&self.trail),
                "the book has notes of another run than the one that ended"
            );
            self.trail = report.events.into();
        }
        self.events = trail::events(&self.trail).ok_or("its trail is garbled")?;
        let count = |length: usize| self.events.partition_point(|event| event.end <= length);
        self.notes = ends.into_iter().map(|(at, length)| Note { at, events: count(length) }).collect();
        self.standing = count(noted);
        let is_lost = |at| self.has_returned() && self.is_deed(at);
        require!(!(self.standing..self.events.len()).any(is_lost), "it returned, and a turn of it was undone");
        match &self.answer {
            Some(Err(error)) if means_nothing_done(error) => {
                require!(!self.has_effect(), "it had an effect, and its answer says that nothing was done")
            }
            // The book's handler has had an effect by calling.
            Some(Err(error)) if error.code == Code::Partial && self.caller.is_none() => {
                require!(self.has_effect(), "it had no effect, and its answer is `partial`")
            }
            _ => {}
        }
        Ok(())
    }

    pub fn act(&self, event: usize) -> &'a Act {
        &self.lines[self.events[event].line].act
    }

    /// Whether the event tells of a change to the shop or another object.
    fn is_deed(&self, event: usize) -> bool {
        match (self.act(event), &self.events[event].what) {
            (Act::Tell(_) | Act::Invoke { .. }, what) => matches!(what, What::Began(_)),
            (Act::HandBack, what) => matches!(what, What::Got(1)),
            (act, what) => {
                matches!(what, What::Got(_)) && (act.is_change() || matches!(act, Act::Trade(..) | Act::Destroy))
            }
        }
    }

    /// The event that says how a wait ended.
    pub fn outcome_of(&self, began: usize) -> Option<usize> {
        let next = (began + 1..self.events.len()).find(|at| self.events[*at].line == self.events[began].line)?;
        (!matches!(self.events[next].what, What::Began(_))).then_some(next)
    }

    /// How many of its deals in wares began, and were not seen to end.
    pub fn doubts(&self) -> usize {
        let has_ended =
            |at: usize| self.outcome_of(at).is_some_and(|end| matches!(self.events[end].what, What::Got(_)));
        let began = |at: &usize| matches!(self.events[*at].what, What::Began(_)) && self.act(*at).wares().is_some();
        (0..self.standing).filter(began).filter(|at| !has_ended(*at)).count()
    }

    pub fn path(&self, place: &str) -> String {
        place.replace('$', WHO[self.buyer])
    }

    pub fn has_effect(&self) -> bool {
        !self.notes.is_empty()
    }

    pub fn has_returned(&self) -> bool {
        matches!(self.answer, Some(Ok(_)))
    }

    /// The error that ended it, unless its own code raised that.
    pub fn failure(&self) -> Option<&Error> {
        self.answer.as_ref()?.as_ref().err().filter(|error| trail::reports(&error.message).next().is_none())
    }

    pub fn overlaps(&self, other: &Run) -> bool {
        self.began <= other.ended && other.began <= self.ended
    }

    pub fn describe(&self) -> String {
        let Run { name, shop, handler, buyer, began, ended, trail, standing, .. } = self;
        let notes: Vec<_> = self.notes.iter().map(|note| (note.at, note.events)).collect();
        let (who, began, ended) = (WHO[*buyer], began / 1000, Some(ended / 1000).filter(|_| *ended < Micros::MAX));
        let ending = self.answer.as_ref().map(|answer| answer.as_ref().map(drop));
        format!(
            "run {name} of h{handler} for {who} on shop {shop}, {began} to {ended:?} ms, ended {ending:?}\n    \
             trail {trail}\n    {standing} events stand, in the book at {notes:?}"
        )
    }

    pub fn blame(&self, market: &Market, fault: &str) -> String {
        format!("{fault}\n  {}{}", self.describe(), market.listing(self.handler))
    }
}
