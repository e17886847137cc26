//! Works out which of the stretches that are left must come before which, and whether that goes round in a circle.
//!
//! Without this the search would find such a circle only after trying every order of all the stretches outside it.

use super::model::{State, Use};
use super::runs::Site;
use super::stretches::Stretch;
use lanternfall_model::Name;

/// A field or key with its number, or a timer with the line that set it.
#[derive(Clone, Copy, PartialEq)]
enum Fact<'a> {
    Number(&'a Name, i64),
    Timer(usize, Option<Site>),
    /// The reply to this line's send is awaited, or else none is.
    Reply(Option<Site>),
}

impl Fact<'_> {
    fn holds_in(self, state: &State) -> bool {
        match self {
            Fact::Number(path, value) => state.number(path) == value,
            Fact::Timer(which, site) => state.timers[which] == site,
            Fact::Reply(site) => site.map_or(state.replies.is_empty(), |site| state.replies.contains(&site)),
        }
    }

    fn replaces(self, other: Fact) -> bool {
        match (self, other) {
            (Fact::Number(one, _), Fact::Number(other, _)) => one == other,
            (Fact::Timer(one, _), Fact::Timer(other, _)) => one == other,
            (Fact::Reply(None), Fact::Reply(_)) => true,
            _ => false,
        }
    }
}

#[derive(Default)]
struct Summary<'a> {
    /// What it found and cannot have made itself.
    needs: Vec<Fact<'a>>,
    may_make: Vec<Fact<'a>>,
    surely_makes: Vec<Fact<'a>>,
    /// Its sends and looks. Each kind rises along any order that fits.
    ranks: Vec<(Option<usize>, i64)>,
}

impl<'a> Summary<'a> {
    fn of(stretch: &'a Stretch) -> Summary<'a> {
        let mut summary = Summary::default();
        for it in &stretch.uses {
            summary.add(it, true);
        }
        summary.needs.retain(|fact| !summary.may_make.contains(fact));
        summary
    }

    fn add(&mut self, it: &'a Use, is_sure: bool) {
        let made = match it {
            Use::Write(path, value) => Fact::Number(path, *value),
            Use::SetTimer(which, site) => Fact::Timer(*which, *site),
            Use::Fires(which, site) => {
                self.needs.push(Fact::Timer(*which, Some(*site)));
                Fact::Timer(*which, None)
            }
            Use::AwaitsReply(site) => Fact::Reply(Some(*site)),
            Use::CancelsReplies => Fact::Reply(None),
            Use::Replies(site) => return self.needs.push(Fact::Reply(Some(*site))),
            Use::Read(path, value) => return self.needs.push(Fact::Number(path, *value)),
            Use::Sees(gauge, value) => return self.ranks.push((Some(*gauge), *value)),
            Use::Sends(place) => return self.ranks.push((None, *place as i64)),
            Use::Maybe(it) => return self.add(it, false),
            Use::Undone(uses) => return uses.iter().for_each(|it| self.add(it, false)),
            Use::AnyOrder(parts) => return parts.iter().flatten().for_each(|it| self.add(it, is_sure)),
            _ => return,
        };
        self.may_make.push(made);
        self.surely_makes.extend(is_sure.then_some(made));
    }

    fn overwrites(&self, fact: Fact) -> bool {
        self.surely_makes.iter().any(|made| made.replaces(fact))
    }
}

/// `sure` must each get a place as they are. `unsure` may yet be cut in other ways, so they only add to what may be made.
pub fn has_circle(state: &State, last: &State, sure: &[&Stretch], unsure: &[&Stretch]) -> bool {
    let all = Vec::from_iter(sure.iter().chain(unsure).map(|it| Summary::of(it)));
    let makers = |fact: Fact| Vec::from_iter((0..all.len()).filter(|at| all[*at].may_make.contains(&fact)));
    let (all, count) = (&all, sure.len());
    let overwriters = |fact| (0..count).filter(move |at| all[*at].overwrites(fact));
    let mut edges = Vec::new();
    for (user, summary) in all[..count].iter().enumerate() {
        for &fact in &summary.needs {
            match makers(fact)[..] {
                [] => edges.extend(overwriters(fact).map(|later| (user, later))),
                [maker] if !fact.holds_in(state) => edges.push((maker, user)),
                _ => {}
            }
        }
        let is_below =
            |other: &Summary| other.ranks.iter().any(|a| summary.ranks.iter().any(|b| a.0 == b.0 && a.1 < b.1));
        edges.extend((0..count).filter(|other| is_below(&all[*other])).map(|earlier| (earlier, user)));
        let is_same_run = |earlier: &usize| sure[*earlier].run == sure[user].run;
        edges.extend(user.checked_sub(1).filter(is_same_run).map(|earlier| (earlier, user)));
    }
    let timers = (0..last.timers.len()).map(|which| Fact::Timer(which, None));
    for fact in
        last.numbers.iter().map(|(path, value)| Fact::Number(path, *value)).chain(timers).filter(|_| !last.is_gone)
    {
        match makers(fact)[..] {
            [] if !fact.holds_in(state) || overwriters(fact).next().is_some() => return true,
            [maker] => edges.extend(overwriters(fact).map(|earlier| (earlier, maker))),
            _ => {}
        }
    }
    edges.retain(|&(earlier, later)| earlier != later && earlier < count && later < count);
    has_cycle(count, edges)
}

fn has_cycle(count: usize, mut edges: Vec<(usize, usize)>) -> bool {
    loop {
        let (mut must_wait, before) = (vec![false; count], edges.len());
        for &(_, later) in &edges {
            must_wait[later] = true;
        }
        edges.retain(|&(earlier, _)| must_wait[earlier]);
        if edges.len() == before {
            return before > 0;
        }
    }
}
