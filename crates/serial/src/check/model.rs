//! A shop and its buyers' items as plain values, on which stretches run one at a time.

use super::runs::Site;
use super::{Verdict, offers};
use crate::lines::{APPLES, GOODS, PEARLS, PLENTY, QUEUE, TIMERS, WARES};
use crate::market::{Shop, WHO, opening_state};
use lanternfall_model::{Name, format_name};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// What a line did or found.
#[derive(Clone, Debug, PartialEq)]
pub enum Use {
    Read(Name, i64),
    Write(Name, i64),
    Count(&'static str, i64),
    Total(&'static str, i64),
    Push(i64),
    Pop(i64),
    Holds(&'static str, i64),
    /// A trade failed because the shop had fewer than this.
    Lacks(&'static str, i64),
    /// A fresh count of a buyer's pearls, after one of the shop's own.
    Audit(usize, i64),
    /// What the shop gained from a buyer.
    Trade(usize, [i64; 3]),
    /// How many apples it minted. A burn is below 0.
    Supply(i64),
    /// What the shop gained of the wares.
    Gains([i64; 2]),
    /// It had at least the first number of one of them, and at most the second.
    HoldsWares(&'static str, i64, i64),
    Destroy,
    /// `world.destroy` was refused for the shop's items.
    HoldsSome,
    Exists(bool),
    /// It saw this version or time, which may be no older than any that the shop has seen or made.
    Sees(Gauge, i64),
    /// Its write made this version.
    Made(Gauge, i64),
    /// The line at this site set a timer. With no site, the timer was cancelled.
    SetTimer(usize, Option<Site>),
    Fires(usize, Site),
    /// The line at this site asked for a reply.
    AwaitsReply(Site),
    CancelsReplies,
    Replies(Site),
    /// The book had this many of the shop's sends before this one.
    Sends(usize),
    /// A turn that saw all this, and then left nothing.
    Undone(Vec<Use>),
    /// A trade or write whose end no one heard of.
    Maybe(Box<Use>),
    /// Calls back that were under way side by side. Each ran whole.
    AnyOrder(Vec<Vec<Use>>),
}

/// The book's purse comes after the buyers'.
pub const BOOKS_PURSE: usize = WHO.len();

/// Something outside the shop that only rises: the clock, the book's version, or a buyer's.
pub type Gauge = usize;
pub const CLOCK: Gauge = 0;
pub const BOOK: Gauge = 1;
pub const FIRST_BUYER: Gauge = 2;
pub type Gauges = [i64; FIRST_BUYER + WHO.len()];

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    /// The fields and stores, by path. None is 0.
    pub numbers: BTreeMap<Name, i64>,
    pub queue: VecDeque<i64>,
    pub stock: [i64; 3],
    pub purses: [[i64; 3]; BOOKS_PURSE + 1],
    /// By the deals that are known to have succeeded.
    pub wares: [i64; 2],
    /// How many deals in wares are in doubt. Each may land at any time, even within a stretch.
    pub doubts: i64,
    pub is_gone: bool,
    pub seen: Gauges,
    pub timers: [Option<Site>; TIMERS.len()],
    /// The timers that are set, in the order in which they fall due. All have the same delay.
    pub due: Vec<usize>,
    pub replies: BTreeSet<Site>,
    pub sends: usize,
}

pub fn place_of(item: &str) -> usize {
    GOODS.iter().position(|goods| *goods == item).expect("one of the goods")
}

/// Each state that one of the ways leaves, or else why the first does not fit.
fn any_of(ways: impl Iterator<Item = Result<Vec<State>, String>>) -> Result<Vec<State>, String> {
    let (mut states, mut misfit) = (Vec::new(), None);
    for way in ways {
        match way {
            Ok(more) => more.into_iter().for_each(|it| states.extend((!states.contains(&it)).then_some(it))),
            Err(why) => misfit = misfit.or(Some(why)),
        }
    }
    misfit.filter(|_| states.is_empty()).map_or(Ok(states), Err)
}

impl Use {
    /// Whether its place in the order can matter to a stretch that neither looks nor sends.
    pub fn is_change(&self) -> bool {
        use Use::*;
        match self {
            Maybe(it) => it.is_change(),
            AnyOrder(parts) => parts.iter().flatten().any(Use::is_change),
            Supply(_) | AwaitsReply(_) | CancelsReplies | Replies(_) => true,
            it => {
                matches!(it, Write(..) | Push(_) | Pop(_) | Trade(..) | Gains(_) | Destroy | SetTimer(..) | Fires(..))
            }
        }
    }

    pub fn may_see(&self, path: &Name, value: i64) -> bool {
        match self {
            Use::Read(read, seen) => (read, *seen) == (path, value),
            Use::Count(table, _) | Use::Total(table, _) => path.starts_with(table),
            Use::Undone(uses) => uses.iter().any(|it| it.may_see(path, value)),
            Use::AnyOrder(parts) => parts.iter().flatten().any(|it| it.may_see(path, value)),
            _ => false,
        }
    }

    /// The uses that it stands for, in no sure order.
    pub fn unfolded(&self) -> Vec<&Use> {
        if let Use::AnyOrder(parts) = self {
            parts.iter().flatten().flat_map(Use::unfolded).collect()
        } else {
            vec![self]
        }
    }
}

impl State {
    pub fn opening(shop: &Shop) -> State {
        let signed = |goods: [u64; 3]| goods.map(|count| count as i64);
        let mut state = State { stock: signed(shop.stock), ..State::default() };
        state.purses[..BOOKS_PURSE].copy_from_slice(&shop.purses.map(signed));
        state.wares = [0, PLENTY];
        state.add("", &opening_state());
        state
    }

    /// Takes in the numbers under a path.
    pub fn add(&mut self, path: &str, value: &Json) {
        match value {
            Json::Object(fields) => {
                fields.iter().for_each(|(key, value)| self.add(format!("{path}.{key}").trim_start_matches('.'), value))
            }
            Json::Array(list) if path == QUEUE => self.queue = list.iter().filter_map(Json::as_i64).collect(),
            Json::Array(page) => page.iter().for_each(|entry| {
                self.add(&format!("{path}.{}", entry["key"].as_str().unwrap_or_default()), &entry["value"])
            }),
            _ => self.set(path.into(), value.as_i64().unwrap_or(i64::MIN)),
        }
    }

    fn set(&mut self, path: Name, value: i64) {
        match value {
            0 => self.numbers.remove(&path),
            _ => self.numbers.insert(path, value),
        };
    }

    /// What is compared with the shop at rest, when no timer or reply is left. Its offers are not read.
    pub fn remains(&self) -> State {
        if self.is_gone {
            State { purses: self.purses, is_gone: true, ..State::default() }
        } else {
            let mut rest = State { wares: [0; 2], doubts: 0, seen: Gauges::default(), sends: 0, ..self.clone() };
            rest.numbers.retain(|path, _| !offers::is_path(path));
            rest
        }
    }

    fn under(&self, table: &str) -> impl Iterator<Item = i64> {
        let prefix = format_name!("{table}.");
        self.numbers.iter().filter(move |(path, _)| path.starts_with(&*prefix)).map(|(_, value)| *value)
    }

    pub fn number(&self, path: &Name) -> i64 {
        self.numbers.get(path).copied().unwrap_or(0)
    }

    /// Every state that the uses can leave. It fails if they saw something else than is here.
    pub fn after(&self, uses: &[Use]) -> Result<Vec<State>, String> {
        let mut state = self.clone();
        for (at, step) in uses.iter().enumerate() {
            let states = match step {
                Use::Maybe(it) => any_of([Ok(vec![state.clone()]), state.after(std::slice::from_ref(it))].into_iter())?,
                Use::AnyOrder(parts) => state.after_any_order(&Vec::from_iter(parts))?,
                _ => {
                    state.apply(step)?;
                    continue;
                }
            };
            return any_of(states.iter().map(|state| state.after(&uses[at + 1..])));
        }
        Ok(vec![state])
    }

    fn after_any_order(&self, parts: &[&Vec<Use>]) -> Result<Vec<State>, String> {
        let starting_with = |first: usize| {
            let rest = [&parts[..first], &parts[first + 1..]].concat();
            any_of(self.after(parts[first])?.iter().map(|state| state.after_any_order(&rest)))
        };
        if parts.is_empty() { Ok(vec![self.clone()]) } else { any_of((0..parts.len()).map(starting_with)) }
    }

    fn apply(&mut self, step: &Use) -> Verdict {
        let found = |holds: bool, here: &dyn std::fmt::Debug| {
            require!(holds, "it did {step:?}, where one stretch at a time gives {here:?}");
            Ok(())
        };
        let same = |seen: i64, here: i64| found(seen == here, &here);
        match *step {
            Use::Read(ref path, seen) => same(seen, self.number(path))?,
            Use::Write(ref path, value) => self.set(path.clone(), value),
            Use::Count(QUEUE, seen) => same(seen, self.queue.len() as i64)?,
            Use::Count(table, seen) => same(seen, self.under(table).count() as i64)?,
            Use::Total(table, seen) => same(seen, self.under(table).sum())?,
            Use::Push(value) => self.queue.push_back(value),
            Use::Pop(seen) => same(seen, self.queue.pop_front().unwrap_or(0))?,
            Use::Holds(item, seen) => same(seen, self.stock[place_of(item)])?,
            Use::Lacks(item, count) => found(self.stock[place_of(item)] < count, &self.stock)?,
            Use::Audit(buyer, seen) => {
                let given = self.purses[buyer][place_of(PEARLS)];
                found(seen >= given, &(WHO[buyer], given))?
            }
            Use::Trade(buyer, gains) => {
                found((0..GOODS.len()).all(|at| self.stock[at] + gains[at] >= 0), &self.stock)?;
                for (at, gain) in gains.into_iter().enumerate() {
                    self.stock[at] += gain;
                    self.purses[buyer][at] -= gain;
                }
            }
            Use::Supply(apples) => {
                self.stock[place_of(APPLES)] += apples;
                found(self.stock[place_of(APPLES)] >= 0, &self.stock)?
            }
            Use::Gains(gains) => {
                self.wares = [0, 1].map(|at| self.wares[at] + gains[at]);
                found(self.wares[0] + self.doubts >= 0, &self.wares)?
            }
            Use::HoldsWares(ware, least, most) => {
                let sure = self.wares[usize::from(ware != WARES[0])];
                found(least <= sure + self.doubts && sure - self.doubts <= most, &self.wares)?
            }
            Use::Destroy => {
                found(self.stock == [0; 3], &self.stock)?;
                self.is_gone = true;
            }
            Use::HoldsSome => found(self.stock != [0; 3], &self.stock)?,
            Use::Exists(exists) => found(exists != self.is_gone, &!self.is_gone)?,
            Use::Undone(ref uses) => drop(self.after(uses)?),
            Use::Sees(gauge, value) => {
                found(self.seen[gauge] <= value, &self.seen[gauge])?;
                self.seen[gauge] = value;
            }
            Use::Made(gauge, value) => self.seen[gauge] = self.seen[gauge].max(value),
            Use::SetTimer(which, site) => {
                self.timers[which] = site;
                self.due.retain(|other| *other != which);
                self.due.extend(site.map(|_| which));
            }
            Use::Fires(which, site) => {
                found(self.timers[which] == Some(site) && self.due[0] == which, &(self.timers, &self.due))?;
                self.timers[which] = None;
                self.due.remove(0);
            }
            Use::AwaitsReply(site) => _ = self.replies.insert(site),
            Use::CancelsReplies => self.replies.clear(),
            Use::Replies(site) => {
                found(self.replies.contains(&site), &self.replies)?;
                self.replies.remove(&site);
            }
            Use::Sends(place) => {
                found(place == self.sends, &self.sends)?;
                self.sends += 1;
            }
            Use::Maybe(_) | Use::AnyOrder(_) => unreachable!("`after` tries each way"),
        }
        Ok(())
    }
}
