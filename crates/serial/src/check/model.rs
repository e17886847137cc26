//! A shop and its buyers' items as plain values, on which stretches run one at a time.

use super::Verdict;
use crate::lines::{GOODS, PEARLS, PLENTY, QUEUE, WARES};
use crate::market::{Shop, WHO, opening_state};
use lanternfall_model::{Name, format_name};
use serde_json::Value as Json;
use std::collections::{BTreeMap, VecDeque};

/// What a line did or found.
#[derive(Clone, Debug, PartialEq)]
pub enum Use {
    Read(Name, i64),
    /// It overwrites a value that it takes to be this, so any other is a lost update.
    Replace(Name, i64),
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
    /// A trade whose end no one told of.
    MayTrade(usize, [i64; 3]),
    /// What the shop gained of the wares.
    Gains([i64; 2]),
    /// It had at least the first number of one of them, and at most the second.
    HoldsWares(&'static str, i64, i64),
    Destroy,
    /// `world.destroy` was refused for the shop's items.
    HoldsSome,
    Exists(bool),
    /// A turn that saw all this, and then left nothing.
    Undone(Vec<Use>),
    /// The same uses in several orders, of which it is not known which was the true one.
    OneOf(Vec<Vec<Use>>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    /// The fields and stores, by path. None is 0.
    pub numbers: BTreeMap<Name, i64>,
    pub queue: VecDeque<i64>,
    pub stock: [i64; 3],
    pub purses: [[i64; 3]; 3],
    /// By the deals that are known to have succeeded.
    pub wares: [i64; 2],
    /// How many deals in wares are in doubt. Each may land at any time, even within a stretch.
    pub doubts: i64,
    pub is_gone: bool,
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
    pub fn is_change(&self) -> bool {
        use Use::*;
        self.unfolded()
            .iter()
            .any(|it| matches!(it, Write(..) | Push(_) | Pop(_) | Trade(..) | MayTrade(..) | Gains(_) | Destroy))
    }

    /// The uses that it stands for, in no sure order.
    pub fn unfolded(&self) -> Vec<&Use> {
        if let Use::OneOf(orders) = self { orders[0].iter().flat_map(Use::unfolded).collect() } else { vec![self] }
    }
}

impl State {
    pub fn opening(shop: &Shop) -> State {
        let signed = |goods: [u64; 3]| goods.map(|count| count as i64);
        let mut state = State { stock: signed(shop.stock), purses: shop.purses.map(signed), ..State::default() };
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
            _ => drop(self.numbers.insert(path.into(), value.as_i64().unwrap_or(i64::MIN))),
        }
    }

    /// What can be seen of it from outside, but for the wares.
    pub fn remains(&self) -> State {
        if self.is_gone {
            State { purses: self.purses, is_gone: true, ..State::default() }
        } else {
            State { wares: [0; 2], doubts: 0, ..self.clone() }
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
            let ways = match *step {
                Use::MayTrade(buyer, gains) => &vec![Vec::new(), vec![Use::Trade(buyer, gains)]],
                Use::OneOf(ref orders) => orders,
                _ => {
                    state.apply(step)?;
                    continue;
                }
            };
            let states = any_of(ways.iter().map(|way| state.after(way)))?;
            return any_of(states.iter().map(|state| state.after(&uses[at + 1..])));
        }
        Ok(vec![state])
    }

    fn apply(&mut self, step: &Use) -> Verdict {
        let found = |holds: bool, here: &dyn std::fmt::Debug| {
            require!(holds, "it did {step:?}, where one stretch at a time gives {here:?}");
            Ok(())
        };
        let same = |seen: i64, here: i64| found(seen == here, &here);
        match *step {
            Use::Read(ref path, seen) | Use::Replace(ref path, seen) => same(seen, self.number(path))?,
            Use::Write(ref path, 0) => drop(self.numbers.remove(path)),
            Use::Write(ref path, value) => drop(self.numbers.insert(path.clone(), value)),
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
            Use::MayTrade(..) | Use::OneOf(_) => unreachable!("`after` tries each way"),
        }
        Ok(())
    }
}
