//! Puts together what is known of each run of a handler, from its notes, its answer and its caller's trail.

use super::trail::{self, Event, Report, What};
use super::{Sent, Verdict};
use crate::lines::{Act, Handler, Line, REPLY, Voice, Way, flatten, is_in_store};
use crate::market::{Market, Route, WHO};
use lanternfall_model::{Code, Error, Map, Micros};

/// What its sender heard: a report, or an error, which may hold one.
pub type Answer = Result<String, Error>;

pub struct Run<'a> {
    /// The visit's tag, and then the line of each call or timer that led here.
    pub name: String,
    pub shop: usize,
    /// The shop's.
    pub id: &'a str,
    pub handler: usize,
    pub code: &'a Handler,
    pub lines: Vec<&'a Line>,
    pub buyer: usize,
    /// The code that its visit has it raise.
    pub raises: &'static str,
    pub origin: Origin,
    /// None if it is in doubt.
    pub answer: Option<Answer>,
    /// It ran within these times.
    pub began: Micros,
    pub ended: Micros,
    pub trail: String,
    pub events: Vec<Event>,
    /// Its notes and posts that the book has, in order.
    pub sends: Vec<Booked>,
    pub is_noted: bool,
    /// How many of the events belong to turns that stand. The rest were undone, or changed nothing.
    pub standing: usize,
    /// Nothing but a trade can have ended its buyer's standing offer before it ended.
    pub has_lasting_offer: bool,
}

/// A run, and one of its events.
pub type Site = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// With the visit's tag. One that runs no handler has no trail.
    Visit(Route, usize),
    Call(Site),
    /// With which of the two timers it is, or else `REPLY`. It has no trail unless it has fired.
    Timer(usize, Site),
}

#[derive(Clone, Copy, Debug)]
pub struct Booked {
    /// How many sends the book had before it.
    pub place: usize,
    /// How many events the run had when it sent it.
    pub events: usize,
}

/// All the notes of one shop's runs.
pub struct Notes {
    pub book: String,
    /// The trails that are kept under keys.
    pub keys: Map<String, String>,
}

/// By run, with their places. A post is filed under its run's name, a `+` and its line.
type Book<'a> = Map<&'a str, Vec<(usize, Report<'a>)>>;

pub fn is_in_doubt(error: &Error) -> bool {
    matches!(error.code, Code::Timeout | Code::Expired)
}

pub fn means_nothing_done(error: &Error) -> bool {
    matches!(error.code, Code::Overloaded | Code::Refused | Code::Stale)
}

/// Every run, with each before those that it caused.
pub fn gather<'a>(market: &'a Market, visits: &[Sent], notes: &[Notes]) -> Result<Vec<Run<'a>>, String> {
    let mut books = Vec::from_iter(notes.iter().map(|notes| index(&notes.book)));
    let mut keys = Vec::from_iter(notes.iter().map(|notes| notes.keys.clone()));
    let mut runs: Vec<_> = visits.iter().map(|sent| Run::of_visit(market, sent)).collect();
    for at in 0.. {
        let Some(run) = runs.get_mut(at) else { break };
        let keyed = keys[run.shop].remove(&run.name);
        run.read(&mut books[run.shop], keyed).map_err(|fault| run.blame(market, &fault))?;
        let caused: Vec<_> = (0..run.standing).filter_map(|event| run.caused(market, (at, event))).collect();
        runs.extend(caused);
    }
    let stray =
        books.iter().flat_map(Map::keys).copied().chain(keys.iter().flat_map(Map::keys).map(String::as_str)).min();
    stray.map_or(Ok(runs), |run| Err(format!("there are notes of {run}, which no turn that stands began")))
}

fn index(text: &str) -> Book<'_> {
    let mut book = Book::default();
    trail::reports(text).enumerate().for_each(|(at, report)| book.entry(report.run).or_default().push((at, report)));
    book
}

impl<'a> Run<'a> {
    fn new(market: &'a Market, name: String, origin: Origin, (shop, buyer): (usize, usize), handler: usize) -> Run<'a> {
        let (id, code) = (&*market.shops[shop].id, &market.handlers[handler]);
        let is_plain = matches!(origin, Origin::Visit(route, _) if !route.runs_handler());
        let (lines, began, ended) = (if is_plain { Vec::new() } else { flatten(&code.lines) }, 0, Micros::MAX);
        let (answer, trail, events, sends, is_noted, standing) = Default::default();
        Run {
            name,
            shop,
            id,
            handler,
            code,
            lines,
            buyer,
            raises: "",
            origin,
            answer,
            began,
            ended,
            trail,
            events,
            sends,
            is_noted,
            standing,
            has_lasting_offer: false,
        }
    }

    fn of_visit(market: &'a Market, Sent { tag, visit, tries, .. }: &Sent) -> Run<'a> {
        let is_answered_itself = !matches!(visit.route, Route::Send | Route::Timer);
        // A refusal is not kept under its key, so another try may have run the handler.
        let is_refused = tries.iter().all(|it| it.answer.as_ref().is_err_and(means_nothing_done));
        let is_own = |error: &Error| !is_in_doubt(error) && (is_refused || !means_nothing_done(error));
        let answers = tries.iter().filter(|it| is_answered_itself && it.answer.as_ref().err().is_none_or(is_own));
        let answer = answers.min_by_key(|it| it.ended);
        let origin = Origin::Visit(visit.route, *tag);
        Run {
            answer: answer.map(|it| it.answer.clone()),
            began: tries.iter().map(|it| it.began).min().unwrap_or(0),
            ended: answer.map_or(Micros::MAX, |it| it.ended),
            raises: visit.raises,
            ..Run::new(market, tag.to_string(), origin, (visit.shop, visit.buyer), visit.handler)
        }
    }

    /// The run that an event of this one called, or set a timer for.
    fn caused(&self, market: &'a Market, site @ (_, at): Site) -> Option<Run<'a>> {
        let (origin, shop, handler) = match (self.act(at), &self.events[at].what) {
            (&Act::Invoke { handler, way, .. }, What::Began(_)) => {
                (Origin::Call(site), if way == Way::Across { 1 - self.shop } else { self.shop }, handler)
            }
            (&Act::SetTimer(which), What::Got(_)) => (Origin::Timer(which, site), self.shop, market.ringer()),
            (Act::Inquire, What::Got(_)) => (Origin::Timer(REPLY, site), self.shop, market.ringer()),
            _ => return None,
        };
        let answer = self.outcome_of(at).and_then(|outcome| match &self.events[outcome].what {
            What::Heard(report) => Some(Ok(report.clone())),
            What::Failed(error) if !is_in_doubt(error) => Some(Err(error.clone())),
            _ => None,
        });
        let (name, began) = (format!("{}/{}", self.name, self.events[at].line), self.began);
        let ended = if answer.is_some() { self.ended } else { Micros::MAX };
        Some(Run {
            answer,
            began,
            ended,
            raises: self.raises,
            ..Run::new(market, name, origin, (shop, self.buyer), handler)
        })
    }

    /// Joins its notes and its answer into one trail, and takes its sends out of the book.
    fn read(&mut self, book: &mut Book, keyed: Option<String>) -> Verdict {
        let notes = book.remove(self.name.as_str()).unwrap_or_default();
        self.is_noted = keyed.is_some() || !notes.is_empty();
        self.trail = keyed.unwrap_or_default();
        let mut ends = Vec::new();
        for (place, note) in notes {
            require!(note.start == self.trail.len(), "its note {place} does not go on from the last: {}", note.events);
            self.trail += note.events;
            ends.push((place, self.trail.len()));
        }
        let noted = self.trail.len();
        self.read_answer()?;
        self.events = trail::events(&self.trail).ok_or("its trail is garbled")?;
        let count = |length: usize| self.events.partition_point(|event| event.end <= length);
        self.standing = count(noted);
        self.sends = ends.into_iter().map(|(place, length)| Booked { place, events: count(length) }).collect();
        self.read_posts(book)?;
        let is_lost = |at| self.has_returned() && self.is_deed(at);
        require!(!(self.standing..self.events.len()).any(is_lost), "it returned, and a turn of it was undone");
        match &self.answer {
            Some(Err(error)) if means_nothing_done(error) => {
                require!(!self.is_noted, "it had an effect, and its answer says that nothing was done")
            }
            // A callee's `partial` may be that of the book's handler between it and its caller.
            Some(Err(error)) if error.code == Code::Partial && self.caller().is_none() => {
                require!(self.may_have_effect(), "it had no effect, and its answer is `partial`")
            }
            _ => {}
        }
        Ok(())
    }

    fn read_answer(&mut self) -> Verdict {
        let text = self.answer.as_ref().map(|answer| answer.as_deref().unwrap_or_else(|error| &error.message));
        match text.and_then(|text| trail::reports(text).next()).filter(|report| report.run == self.name) {
            Some(report) => {
                require!(
                    report.events.starts_with(&self.trail),
                    "its notes are of another run than the one that ended"
                );
                self.trail = report.events.into();
            }
            None => require!(self.lines.is_empty() || !self.has_returned(), "its answer is not what its lines give"),
        }
        Ok(())
    }

    /// Each post of a turn that stands has arrived. Any others are left in the book, as strays.
    fn read_posts(&mut self, book: &mut Book) -> Verdict {
        for at in 0..self.standing {
            let Event { line, what, .. } = &self.events[at];
            if let (Act::Post, What::Got(_)) = (self.act(at), what) {
                let name = format!("{}+{line}", self.name);
                let posts = book.get_mut(name.as_str()).ok_or_else(|| format!("the send of line {line} was lost"))?;
                self.sends.push(Booked { place: posts.remove(0).0, events: at + 1 });
                if posts.is_empty() {
                    book.remove(name.as_str());
                }
            }
        }
        self.sends.sort_by_key(|it| (it.events, it.place));
        Ok(())
    }

    pub fn caller(&self) -> Option<Site> {
        if let Origin::Call(site) = self.origin { Some(site) } else { None }
    }

    pub fn is_event(&self) -> bool {
        matches!(self.origin, Origin::Visit(Route::Event, _))
    }

    pub fn has(&self, is: impl Fn(&Act) -> bool) -> bool {
        self.lines.iter().any(|line| is(&line.act))
    }

    pub fn is_start(&self, event: usize) -> bool {
        matches!(self.events[event].what, What::Began(_))
    }

    pub fn act(&self, event: usize) -> &'a Act {
        &self.lines[self.events[event].line].act
    }

    /// Whether the event tells of a change that must have been noted.
    fn is_deed(&self, event: usize) -> bool {
        match (self.act(event), &self.events[event].what) {
            (act @ Act::Tell(_), What::Began(_)) => self.code.voice == Voice::Book || act.wares().is_some(),
            (Act::Invoke { .. }, What::Began(_)) | (Act::HandBack | Act::Burn, What::Got(1)) => true,
            (Act::Mint | Act::Inquire | Act::CancelReplies | Act::PlaceOffer, What::Got(_)) => true,
            (Act::Trade(..) | Act::Destroy | Act::SetTimer(_) | Act::CancelTimer(_) | Act::Post, What::Got(_)) => true,
            (act, what) => act.is_change() && matches!(what, What::Got(_)),
        }
    }

    /// The event that says how a wait ended.
    pub fn outcome_of(&self, began: usize) -> Option<usize> {
        let next = (began + 1..self.events.len()).find(|at| self.events[*at].line == self.events[began].line)?;
        (self.is_start(began) && !self.is_start(next)).then_some(next)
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

    /// The field or the store's key that a place is in.
    pub fn part(&self, place: &str) -> String {
        let keys = Vec::from_iter(place.split('.').take(if is_in_store(place) { 2 } else { 1 }));
        self.path(&keys.join("."))
    }

    /// A handler with a key for its notes takes none for a mere write or call.
    pub fn may_have_effect(&self) -> bool {
        self.is_noted || (self.code.voice == Voice::Key && self.has(Act::is_letter))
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
        let Run { name, shop, handler, buyer, origin, began, ended, trail, standing, .. } = self;
        let sends = Vec::from_iter(self.sends.iter().map(|it| it.place));
        let (who, began, ended) = (WHO[*buyer], began / 1000, Some(ended / 1000).filter(|_| *ended < Micros::MAX));
        let ending = self.answer.as_ref().map(|answer| answer.as_ref().map(drop));
        format!(
            "run {name} of h{handler} by {origin:?} for {who} on shop {shop}, {began} to {ended:?} ms, ended {ending:?}\n    \
             trail {trail}\n    {standing} events stand, and its sends are in the book at {sends:?}"
        )
    }

    pub fn blame(&self, market: &Market, fault: &str) -> String {
        format!("{fault}\n  {}{}", self.describe(), market.listing(self.handler))
    }
}

/// The calls that have led to a run, nearest first.
pub fn callers(runs: &[Run], run: usize) -> impl Iterator<Item = Site> {
    std::iter::successors(runs[run].caller(), |(caller, _)| runs[*caller].caller())
}
