//! Cuts runs into stretches, at their sleeps and locks, and says what each did to its shop and about when.
//!
//! A stretch takes effect with its last turn that touches the shop, so the note that ends that turn gives its place in
//! the book. A call back is part of the stretch that caused it, if that has work left. Otherwise it is a later handler.
//! One that outlasts its call goes between two of its cause's later turns, where the book has it.

use super::model::Use;
use super::runs::Run;
use super::trail::What;
use super::waits::spoils;
use super::{errors, siblings};
use crate::lines::{Act, CARDS, Deal, LOCALS, PEARLS, SCORES, Sum, root_of};
use lanternfall_model::{Map, Name};

/// The first and the last place in the book at which something may have happened.
pub type Window = (usize, usize);
pub const EVER: usize = usize::MAX;

#[derive(Debug)]
pub struct Stretch {
    pub run: usize,
    /// The same run's stretch before it.
    pub follows: Option<usize>,
    pub uses: Vec<Use>,
    pub window: Window,
}

pub struct Cutter<'a> {
    runs: &'a [Run<'a>],
    /// Calls back with no answer, whose place is to be guessed the other way.
    flipped: &'a [usize],
    /// All those with no answer that did something.
    pub doubtful: Vec<usize>,
    pub stretches: Vec<Stretch>,
    /// Runs that are part of no other.
    loose: Vec<usize>,
}

/// What some of a run's events did, with the calls back inside them.
struct Part {
    run: usize,
    uses: Vec<Use>,
    /// Of its last touch.
    window: Option<Window>,
}

/// What a run takes the shop to hold, from what it has read.
#[derive(Default)]
struct Beliefs {
    /// What it last read, or then wrote, at each path.
    known: Map<Name, i64>,
    /// The path that each local was read from, and its value.
    sources: [Option<(Name, i64)>; LOCALS],
    has_counted_pearls: bool,
}

impl<'a> Cutter<'a> {
    pub fn cut(runs: &'a [Run<'a>], shop: usize, flipped: &'a [usize]) -> Cutter<'a> {
        let is_first = |run: &usize| runs[*run].shop == shop && cause_of(runs, *run).is_none();
        let loose = (0..runs.len()).filter(is_first).collect();
        let mut cutter = Cutter { runs, flipped, doubtful: Vec::new(), stretches: Vec::new(), loose };
        while let Some(run) = cutter.loose.pop() {
            cutter.cut_run(run);
        }
        cutter
    }

    fn cut_run(&mut self, index: usize) {
        let run = &self.runs[index];
        let lets_others_in =
            |at: &usize| run.act(*at).lets_others_in() && matches!(run.events[*at].what, What::Began(_));
        let ends = (0..run.events.len()).filter(lets_others_in).map(|at| at + 1).chain([run.events.len()]);
        let (mut start, mut follows, mut beliefs) = (0, None, Beliefs::default());
        let mut add = |cutter: &mut Cutter, uses: Vec<Use>, window| {
            cutter.stretches.push(Stretch { run: index, follows, uses, window });
            follows = Some(cutter.stretches.len() - 1);
        };
        for end in ends.collect::<Vec<_>>() {
            beliefs.has_counted_pearls = false;
            let (Part { uses, window, .. }, later) = self.walk(index, start..end, &mut beliefs, false);
            for Part { run, uses, window } in later {
                let (uses, window) = ([vec![Use::Exists(true)], uses].concat(), window.unwrap_or((0, EVER)));
                self.stretches.push(Stretch { run, follows: None, uses, window });
            }
            if start < end || !uses.is_empty() {
                add(self, [vec![Use::Exists(true)], uses].concat(), window.unwrap_or(window_of(run, start, end)));
            }
            start = end;
        }
        if run.is_transfer && run.failure().is_none() {
            let trade = if run.has_returned() { Use::Trade } else { Use::MayTrade };
            add(self, vec![trade(run.buyer, Deal::GivePearl.gains(0))], (0, EVER));
        }
        if errors::found_shop_gone(run) {
            add(self, vec![Use::Exists(false)], (0, EVER));
        }
    }

    /// What some of a run's events did, and the calls back that came after them. `is_held` says that a caller has work left.
    fn walk(
        &mut self,
        index: usize,
        events: std::ops::Range<usize>,
        beliefs: &mut Beliefs,
        is_held: bool,
    ) -> (Part, Vec<Part>) {
        let run = &self.runs[index];
        let (mut uses, mut undone, mut window) = (Vec::new(), Vec::new(), None::<Window>);
        let mut touch = |(first, last): Window| {
            let first = window.map_or(first, |earlier| first.max(earlier.0));
            window = Some((first, last.max(first)));
        };
        let ends_asleep = events.clone().last().is_some_and(|at| is_start_of(run, at) && run.act(at).lets_others_in());
        let last = if events.end == run.events.len() && !ends_asleep { errors::last_uses(run) } else { Vec::new() };
        // Calls back that are under way side by side, and those that the run has no work left for.
        let (mut inside, mut later) = (Vec::<Part>::new(), Vec::new());
        for at in events.clone() {
            let (act, is_start) = (run.act(at), matches!(run.events[at].what, What::Began(_)));
            if is_start && matches!(act, Act::Invoke { .. }) {
                let has_work = !last.is_empty() || (at + 1..events.end).any(|later| touches_after(run, at, later));
                let parts = self.calls_back(index, at, is_held || has_work);
                if has_work || act.is_touch() || !is_held { &mut inside } else { &mut later }.extend(parts);
            }
            if at + 1 == events.end || !is_beside(run, at, at + 1) || !matches!(act, Act::Invoke { .. }) {
                // A call lets in all that comes before the turn that follows it.
                let is_call = is_start && matches!(act, Act::Invoke { .. });
                let next_turn = window_of(run, at + usize::from(is_call), events.end).1;
                let done = inside.extract_if(.., |it| it.window.is_none_or(|it| it.0 < next_turn));
                if let Some((more, window)) = siblings::join(done.filter_map(|it| Some((it.uses, it.window?)))) {
                    uses.extend(more);
                    touch(window);
                }
            }
            let own = uses_of(run, at, beliefs);
            if own.is_empty() {
                continue;
            }
            let began =
                (events.start..at).rev().find(|began| run.outcome_of(*began) == Some(at) && is_start_of(run, *began));
            // A trade that ended its turn stands once it returns, whatever becomes of the next.
            let is_settled = matches!(own[0], Use::Trade(..)) && began.is_some_and(|began| began < run.standing);
            let (first, last) = window_of(run, at, events.end);
            match began.filter(|began| run.notes.iter().any(|note| note.events == began + 1)) {
                _ if matches!(act, Act::Audit) => {}
                Some(began) => touch((window_of(run, began, events.end).0, last)),
                None if is_start => touch((first, EVER)),
                None => touch((first, last)),
            }
            if at < run.standing || is_settled { &mut uses } else { &mut undone }.extend(own);
        }
        if !last.is_empty() {
            touch((run.notes.last().map_or(0, |note| note.at), EVER));
        }
        undone.extend(last);
        uses.extend((!undone.is_empty()).then_some(Use::Undone(undone)));
        later.extend(inside);
        (Part { run: index, uses, window }, later)
    }

    /// Those calls back, caused by one call, that ran inside their cause. The others are set loose.
    fn calls_back(&mut self, index: usize, call: usize, is_held: bool) -> Vec<Part> {
        let (runs, mut inside) = (self.runs, Vec::new());
        let cause = &runs[index];
        for back in (index + 1..runs.len()).filter(|run| cause_of(runs, *run) == Some((index, call))) {
            let (run, is_direct) =
                (&runs[back], runs[back].caller == Some((index, call)) && cause.act(call).is_touch());
            let is_sure = is_held || is_direct;
            let heard = |call: usize| cause.outcome_of(call).map_or(EVER, |at| window_of(cause, at, EVER).1);
            // Another branch's call to the shop itself is work left only until it returns.
            let is_work =
                |at: &usize| is_start_of(cause, *at) && cause.act(*at).is_touch() && is_beside(cause, call, *at);
            let work_ends = (0..cause.events.len()).filter(is_work).map(heard).max();
            let (mut is_inside, resumed) = (is_sure || work_ends.is_some(), heard(call));
            let is_answered = is_answered_up_to(runs, back, index);
            let has_seen = !run.events.is_empty() || !errors::last_uses(run).is_empty();
            // If its cause gave up waiting or ran out of work, it may have run before that or after.
            if is_inside && !(is_sure && is_answered) && has_seen {
                let until = work_ends.filter(|_| !is_sure).map_or(resumed, |ends| ends.min(resumed));
                let began_inside = run.notes.first().map_or(is_sure || !run.events.is_empty(), |note| note.at < until);
                // The cause's last turn may have left no note, but it did not wait for a call that it had given up.
                // A call back that outlasts that cause may still be inside one further up.
                let causes = callers(runs, back).map(|(at, _)| &runs[at]).filter(|it| it.shop == run.shop);
                let last_note = causes.filter_map(|it| Some(it.notes.last()?.at)).max();
                let given_up = last_note.filter(|_| !is_answered && resumed < EVER);
                let cause_ends = if is_sure { given_up } else { work_ends };
                let last_touch = (0..run.events.len()).rfind(|at| run.act(*at).is_touch());
                let outlasts = last_touch.zip(cause_ends).is_some_and(|(at, end)| window_of(run, at, EVER).0 > end);
                let seems_inside = began_inside && !outlasts && shares_with_its_causes(runs, back);
                is_inside = seems_inside != self.flipped.contains(&back);
                self.doubtful.push(back);
            }
            if !is_inside || errors::found_shop_gone(run) && !run.has_effect() {
                self.loose.push(back);
            } else {
                let (part, later) = self.walk(back, 0..run.events.len(), &mut Beliefs::default(), is_held);
                let called = window_of(cause, call, EVER).0;
                let ended = if is_answered && !run.has_effect() { resumed } else { EVER };
                let window = part.window.map(|(first, last)| (first.max(called), last.min(ended)));
                inside.extend([Part { window, ..part }].into_iter().chain(later));
            }
        }
        inside
    }
}

/// The nearest of a run's callers that is on the same shop, and the event of its call.
pub fn cause_of(runs: &[Run], run: usize) -> Option<(usize, usize)> {
    callers(runs, run).find(|(caller, _)| runs[*caller].shop == runs[run].shop)
}

pub fn callers(runs: &[Run], run: usize) -> impl Iterator<Item = (usize, usize)> {
    std::iter::successors(runs[run].caller, |(caller, _)| runs[*caller].caller)
}

pub fn is_answered_up_to(runs: &[Run], run: usize, cause: usize) -> bool {
    let between = callers(runs, run).map(|(caller, _)| caller).take_while(|caller| *caller != cause);
    between.chain([run]).all(|run| runs[run].answer.is_some())
}

/// Whether a call back may clash with what its causes had done before, or with their other calls back. If not, it fits as
/// a handler of its own even if it ran inside them.
fn shares_with_its_causes(runs: &[Run], back: usize) -> bool {
    let is_under = |run: usize, top: usize| run == top || callers(runs, run).any(|(caller, _)| caller == top);
    let causes = Vec::from_iter(callers(runs, back).filter(|(caller, _)| runs[*caller].shop == runs[back].shop));
    let top = causes.last().expect("it is a call back").0;
    let acts = |at: usize| {
        let (run, call) = (&runs[at], causes.iter().find(|(cause, _)| *cause == at).map(|(_, call)| *call));
        let is_earlier = move |event: &usize| call.is_none_or(|call| *event < call || is_beside(run, call, *event));
        let done = (0..run.events.len()).filter(is_earlier).map(|event| run.act(event));
        // A turn that failed has left no events.
        let unknown = run.lines.iter().filter(move |_| call.is_none() && !run.has_returned()).map(|line| &line.act);
        done.chain(unknown).filter(|act| !matches!(act, Act::Invoke { .. })).map(move |act| (run, act))
    };
    let family = (top..runs.len()).filter(|at| runs[*at].shop == runs[back].shop && is_under(*at, top));
    let (own, others): (Vec<_>, Vec<_>) = family.partition(|at| is_under(*at, back));
    let clash = |one: (&Run, &Act), other: (&Run, &Act)| {
        let both_trade = matches!((one.1, other.1), (Act::Trade(..), Act::Trade(..) | Act::Audit));
        both_trade || spoils(one, other)
    };
    let mut pairs =
        own.into_iter().flat_map(acts).flat_map(|a| others.iter().flat_map(|at| acts(*at)).map(move |b| (a, b)));
    pairs.any(|(a, b)| clash(a, b) || clash(b, a))
}

fn is_start_of(run: &Run, event: usize) -> bool {
    matches!(run.events[event].what, What::Began(_))
}

/// Whether both events come from within the same `world.all`.
fn is_beside(run: &Run, one: usize, other: usize) -> bool {
    let within =
        |all: &Act, event: usize| crate::lines::flatten(all.inner()).iter().any(|it| it.id == run.events[event].line);
    run.lines.iter().any(|line| matches!(line.act, Act::All(_)) && within(&line.act, one) && within(&line.act, other))
}

/// Whether `later` shows that the run still had work on its shop when it made the call.
fn touches_after(run: &Run, call: usize, later: usize) -> bool {
    run.act(later).is_touch() && !is_beside(run, call, later) && run.events[later].line != run.events[call].line
}

/// Whether a note of the stretch that ends at `end` has the event.
fn is_noted(run: &Run, event: usize, end: usize) -> bool {
    run.notes.iter().any(|note| (event + 1..=end).contains(&note.events))
}

/// When the turn of an event ended, which is known exactly if that turn sent a note.
fn window_of(run: &Run, event: usize, end: usize) -> Window {
    let next = run.notes.partition_point(|note| note.events <= event);
    let last = run.notes.get(next).map_or(EVER, |note| note.at);
    let before = run.notes[..next].last().map_or(0, |note| note.at);
    (if is_noted(run, event, end) { last } else { before }, last)
}

fn uses_of(run: &Run, at: usize, beliefs: &mut Beliefs) -> Vec<Use> {
    let act = run.act(at);
    let got = match (&run.events[at].what, act) {
        (What::Got(got), _) => *got,
        (What::Began(price), Act::Trade(deal, _)) if at < run.standing && run.outcome_of(at).is_none() => {
            return vec![Use::MayTrade(run.buyer, deal.gains(*price))];
        }
        (_, Act::Invoke { local, .. }) => {
            beliefs.sources[*local] = None;
            return Vec::new();
        }
        (What::Failed(error), _) => return errors::caught_uses(run, at, error),
        _ => return Vec::new(),
    };
    let path = Name::from(run.path(act.place().unwrap_or_default()));
    if let Act::LoadOwnView(local, _)
    | Act::Count(local, _)
    | Act::Total(local)
    | Act::Pop(local)
    | Act::CountItems(local, _) = *act
    {
        beliefs.sources[local] = None;
        // The rules do not say whether these count as a second look.
        beliefs.known.retain(|known, _| path.is_empty() || !known.starts_with(&*path));
    }
    match *act {
        Act::Load(local, _) => {
            beliefs.known.insert(path.clone(), got);
            beliefs.sources[local] = Some((path.clone(), got));
            vec![Use::Read(path, got)]
        }
        Act::LoadOwnView(..) => vec![Use::Read(path, got)],
        Act::Count(_, table) => vec![Use::Count(table, got)],
        Act::Total(_) => vec![Use::Total(SCORES, got)],
        Act::Store { value: Sum(local, _), .. } => {
            let source = local.and_then(|local| beliefs.sources[local].as_ref()).filter(|(from, _)| *from == path);
            // A card is fetched again to be changed.
            let known = beliefs.known.get(&path).filter(|_| root_of(&path) != CARDS);
            let believed = source.map(|(_, value)| value).or(known).map(|value| Use::Replace(path.clone(), *value));
            beliefs.write(&path, got);
            believed.into_iter().chain([Use::Write(path, got)]).collect()
        }
        Act::Add { .. } => {
            beliefs.known.insert(path.clone(), got);
            beliefs.write(&path, got);
            vec![Use::Read(path.clone(), got - 1), Use::Write(path, got)]
        }
        Act::Push(_) => vec![Use::Push(got)],
        Act::Pop(_) => vec![Use::Pop(got)],
        Act::CountItems(_, item) => {
            beliefs.has_counted_pearls |= item == PEARLS;
            vec![Use::Holds(item, got)]
        }
        Act::Audit if beliefs.has_counted_pearls => vec![Use::Audit(run.buyer, got)],
        Act::Trade(deal, _) => vec![Use::Trade(run.buyer, deal.gains(got))],
        Act::Destroy => vec![Use::Destroy],
        _ => Vec::new(),
    }
}

impl Beliefs {
    fn write(&mut self, path: &Name, value: i64) {
        self.known.entry(path.clone()).and_modify(|known| *known = value);
        self.sources.iter_mut().for_each(|source| drop(source.take_if(|(from, _)| from == path)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{Sent, Try, runs};
    use crate::lines::{APPLES, Line, Place, Style, Way};
    use crate::market::{Market, Route, Shop, Visit};

    /// A handler reads a field, gives up on its call back, and counts its apples in a turn that leaves no note. The call
    /// back changes the stock in a turn with this place in the book, and ends last. Returns the runs that have stretches
    /// of their own.
    fn stretches(field: Place, place: usize) -> Vec<usize> {
        let lines =
            |acts: [Act; 3]| acts.into_iter().enumerate().map(|(id, act)| Line { id, act, style: Style::Direct });
        let call = Act::Invoke { handler: 1, way: Way::Back, local: 0 };
        let cause = [Act::Load(0, field), call, Act::CountItems(0, APPLES)];
        let back = [Act::Tell(""), Act::Store { place: "stock", value: Sum(None, 1), replaces: false }, Act::Tell("")];
        let market = Market {
            handlers: vec![lines(cause).collect(), lines(back).collect()],
            shops: vec![Shop::new(|name, _| name.into(), 0, [0; 3], [[0; 3]; 3])],
            ..Market::default()
        };
        let mut book = vec!["<7 0 8:0=6;1?0;>", "<7/1 0 4:0?0;>", "<7 8 17:1!9:timeout x2?0;>", "<7/1 16 4:2=0;>"];
        book.insert(place, "<7/1 4 12:0=0;1=1;2?0;>");
        let visit =
            Visit { shop: 0, handler: 0, buyer: 0, route: Route::Event, raises: "", bound_ms: 0, patience_ms: 0 };
        let answer = Ok("<7 0 29:0=6;1?0;1!9:timeout x2?0;2=0;>".into());
        let sent = Sent { tag: 7, visit, tries: vec![Try { began: 0, ended: 1, answer }], place_in_line: None };
        let runs = runs::gather(&market, &[sent], &[book.concat()]).unwrap();
        Cutter::cut(&runs, 0, &[]).stretches.iter().map(|stretch| stretch.run).collect()
    }

    #[test]
    fn a_call_back_that_works_after_all_of_its_cause_s_notes_is_first_taken_for_a_later_handler() {
        assert_eq!(stretches("stock", 3), [0, 1]);
    }

    #[test]
    fn one_that_has_done_its_work_before_its_cause_goes_on_is_inside_it() {
        assert_eq!(stretches("stock", 2), [0]);
    }

    #[test]
    fn one_that_shares_nothing_with_its_cause_is_first_taken_for_another_handler() {
        assert_eq!(stretches("busy", 2), [0, 1]);
    }
}
