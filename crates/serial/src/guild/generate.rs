//! Draws a guild. Each handler begins as a shape that a wrong kind of overlap would break, and may get random lines too.

use super::Act::{self, *};
use super::Part::{Ledger, Memo};
use super::Target::{self, Answer, Caller, Cast, Constant, Next};
use super::steps::Kind;
use super::{BITS, BROKER, Guild, Line, MEMBERS, OBJECTS, Script, VAULTS, Visit};
use fastrand::Rng;
use lanternfall_model::{Name, limits};
use std::collections::BTreeMap;

const SHAPES: u8 = 22;
const SHAPES_WITH_REACHES: [u8; 12] = [0, 0, 9, 9, 11, 13, 14, 15, 18, 20, 20, 20];

impl Guild {
    /// `name` gives an object's id from its number. There are fewer visits if the totals could not tell their counts apart.
    pub fn draw(rng: &mut Rng, most_visits: usize, name: impl Fn(usize) -> Name) -> Guild {
        // With fewer vaults in use, more routes end at the same one.
        let vaults = VAULTS.start..VAULTS.start + rng.usize(1..=VAULTS.len());
        let mut next = [(); OBJECTS].map(|()| rng.usize(vaults.clone()));
        for vault in VAULTS {
            next[vault] = if vault == VAULTS.start { vault + 1 } else { VAULTS.start };
        }
        let count = rng.usize(1..=4);
        let mut author = Author { favours_reaches: rng.u8(..3) == 0, rng, lines: 0 };
        let mut handlers = Vec::from_iter((0..count).map(|_| author.handler()));
        if author.rng.bool() {
            handlers.extend(author.key_check());
        }
        let count = handlers.len();
        let mut guild = Guild { ids: (0..OBJECTS).map(name).collect(), next, handlers, visits: Vec::new() };
        let mut free_bits = BTreeMap::new();
        while guild.visits.len() < most_visits {
            let mut members = Vec::from_iter(MEMBERS);
            rng.shuffle(&mut members);
            let mut visit = Visit {
                handler: rng.usize(..count),
                cast: [members[0], members[1], rng.usize(vaults.clone())],
                bits: BTreeMap::new(),
                patience_ms: *[3, 20, 100].get(rng.usize(..8)).unwrap_or(&limits::DEFAULT_TIMEOUT_MS),
            };
            let counts = Vec::from_iter(guild.steps(&visit).into_iter().filter(|step| step.kind == Kind::Count));
            // The rounds of a loop follow each other, and share a bit.
            for rounds in counts.chunk_by(|a, b| a.line == b.line) {
                let bit = rounds.iter().filter_map(|step| free_bits.get(&step.place).copied()).max().unwrap_or(0);
                if bit >= BITS {
                    return guild;
                }
                free_bits.extend(rounds.iter().map(|step| (step.place, bit + 1)));
                visit.bits.insert(rounds[0].line, bit);
            }
            guild.visits.push(visit);
        }
        guild
    }
}

struct Author<'a> {
    rng: &'a mut Rng,
    lines: usize,
    /// Nearly all callees are then brief, so that few handlers hold the hall and many overlap.
    favours_reaches: bool,
}

impl Author<'_> {
    fn line(&mut self, act: Act) -> Line {
        self.lines += 1;
        Line { id: self.lines, act }
    }

    fn lines(&mut self, acts: impl IntoIterator<Item = Act>) -> Vec<Line> {
        acts.into_iter().map(|act| self.line(act)).collect()
    }

    fn call(&mut self, target: Target, acts: impl IntoIterator<Item = Act>) -> Act {
        Call(target, self.lines(acts))
    }

    fn get(&mut self, target: Target) -> Act {
        self.call(target, [Glance(Ledger)])
    }

    fn set(&mut self, target: Target) -> Act {
        self.call(target, [Stamp(Ledger)])
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    fn vault(&mut self) -> Target {
        self.pick(&[Cast(2), Constant(VAULTS.start), Next])
    }

    fn anyone(&mut self) -> Target {
        if self.rng.bool() { self.vault() } else { Cast(self.rng.usize(..2)) }
    }

    fn own_use(&mut self) -> Act {
        self.pick(&[Stamp(Ledger), Stamp(Ledger), Stamp(Memo), Glance(Ledger), Glance(Memo)])
    }

    fn handler(&mut self) -> Vec<Line> {
        let mut acts = self.shape();
        for _ in 0..self.rng.usize(..6).saturating_sub(if acts.is_empty() { 0 } else { 3 }) {
            let (at, act) = (self.rng.usize(..=acts.len()), self.any_act());
            acts.insert(at, act);
        }
        if acts.is_empty() || self.rng.u8(..3) == 0 {
            let (at, act) = (self.pick(&[0, acts.len()]), self.own_use());
            acts.insert(at, act);
        }
        self.lines(acts)
    }

    /// A reader, and a handler that it can often pass: one whose callee is brief, and whose next target is unknown.
    fn key_check(&mut self) -> [Vec<Line>; 2] {
        [self.lines([View(Cast(0))]), self.lines([Write(Answer(0)), Write(Cast(1))])]
    }

    fn shape(&mut self) -> Vec<Act> {
        let (vault, ping) = (self.vault(), self.set(Cast(0)));
        let (get, set) = (self.get(Next), self.set(Next));
        let shape = if self.favours_reaches { self.pick(&SHAPES_WITH_REACHES) } else { self.rng.u8(..SHAPES) };
        match shape {
            // Get and then set: directly, through two relays with one vault, and inside one callee.
            0 => vec![ping, self.get(vault), self.set(vault)],
            1 => vec![self.call(Cast(0), [get]), self.call(Cast(1), [set])],
            2 => vec![self.call(Cast(0), [get, set])],
            // A leaf's view of what the caller then writes.
            3 => vec![self.call(Cast(0), [View(Next)]), Write(vault)],
            4 => vec![self.call(Cast(2), [View(Next)]), Write(Constant(VAULTS.start))],
            // A leaf that sleeps between two stamps.
            5 => {
                let sleep = self.sleep();
                vec![ping, self.call(vault, [Stamp(Ledger), sleep, Stamp(Ledger)])]
            }
            // A target that only an answer shows.
            6 => vec![View(Answer(0)), Write(Answer(0))],
            // A call back that looks, and another that records.
            7 => {
                let calls_back = [self.get(Caller), self.set(Caller)];
                vec![self.call(Cast(0), calls_back)]
            }
            // Tickets that reach one log by different routes.
            8 => vec![Stamp(Ledger), self.call(Cast(0), [set])],
            // A move in two halves, and an audit that could see one half.
            9 | 10 => vec![Write(Cast(0)), Write(vault)],
            11 | 12 => [View(vault)].into_iter().chain(MEMBERS.map(|member| View(Constant(member)))).collect(),
            // A quote and then a sale, a sale and then a record, and a check of both.
            13 => vec![self.get(vault), Give(Cast(0))],
            14 => vec![Give(Cast(0)), Write(Cast(0))],
            15 => vec![Audit(Cast(0)), View(Cast(0))],
            // A bank that only counts, two and three calls deep.
            16 => {
                let credit = self.call(Next, [Tally]);
                vec![self.call(Cast(0), [Stamp(Ledger), credit])]
            }
            17 => {
                let last = if self.rng.bool() { self.call(Next, [Tally]) } else { set };
                let broker = self.call(Constant(BROKER), [Tally, last]);
                vec![self.call(Cast(0), [broker])]
            }
            // One letter, which lets go of the hall.
            18 | 19 => {
                let target = self.anyone();
                vec![if self.rng.bool() { Write(target) } else { self.leaf_call(target) }]
            }
            _ => Vec::new(),
        }
    }

    fn sleep(&mut self) -> Act {
        Sleep { ms: 1 << self.rng.u8(..7), holds: self.rng.u8(..4) == 0 }
    }

    fn keeps_brief(&mut self) -> bool {
        self.favours_reaches && self.rng.u8(..16) > 0
    }

    fn leaf_call(&mut self, target: Target) -> Act {
        let kinds = if self.keeps_brief() { 5 } else { 8 };
        let acts = match self.rng.u8(..kinds) {
            0..3 => vec![Stamp(Ledger)],
            3 => vec![Glance(Ledger)],
            4 => vec![Tally],
            5 => vec![View(Next)],
            6 => vec![View(Next), Stamp(Ledger)],
            _ => vec![Glance(Ledger), self.sleep(), Stamp(Ledger)],
        };
        self.call(target, acts)
    }

    /// A member's callee may call further, so that the hall's letter reaches two or three deep.
    fn any_call(&mut self, target: Target) -> Act {
        if target.script() != Script::Member || self.keeps_brief() || self.rng.bool() {
            return self.leaf_call(target);
        }
        let onward = |author: &mut Self| match (author.rng.u8(..8), author.vault()) {
            (0, _) => Stamp(Ledger),
            (1, _) => author.set(Caller),
            (2, vault) => {
                let last = author.leaf_call(vault);
                author.call(Constant(BROKER), [last])
            }
            (3, vault) => Write(vault),
            (_, vault) => author.leaf_call(vault),
        };
        let acts = Vec::from_iter((0..self.rng.usize(1..3)).map(|_| onward(self)));
        self.call(target, acts)
    }

    fn any_act(&mut self) -> Act {
        let target = self.anyone();
        match self.rng.u8(..14) {
            0 | 1 => self.own_use(),
            2 => View(target),
            3 | 4 => Write(target),
            5 => Give(target),
            6 => Audit(target),
            7 => {
                let round = if self.rng.bool() { Write(Target::Each) } else { self.set(Target::Each) };
                Each(Box::new(self.line(round)))
            }
            8 => {
                let branches = [self.any_call(Cast(0)), self.any_call(Cast(1))];
                All(self.lines(branches))
            }
            9 | 10 => match self.any_call(target) {
                Call(target, lines) => Try(target, lines),
                other => unreachable!("{other:?} is no call"),
            },
            _ => self.any_call(target),
        }
    }
}
