//! Traders leave standing offers at two windows, and withdraw them, while the windows make deals of several legs.
//!
//! Goods are scarce, so deals wait for each other across both windows. Each offer also gives one *pledge*, an item that no
//! other offer names. So a deal's legs say which offers it has used, and a trader has enough to pay a second time.

use crate::chance::spread;
use crate::cluster::{Cluster, RequestId, create_op, event_op};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Error, Items, Leg, MS, Micros, Name, Offer, Principal, format_name, limits};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

pub const ID_END: &str = "-fair";
const ROUNDS: usize = 6;
const WAYS: [&str; 9] = ["at once", "at once", "at once", "pause", "late", "holding", "twice", "long", "fail"];

#[derive(Clone, Debug)]
pub struct Deal {
    pub number: usize,
    pub legs: Vec<Leg>,
    pub how: &'static str,
}

/// What one request to a window does. An event may both place an offer and make a deal.
#[derive(Clone, Debug)]
pub enum Act {
    Place { trader: Name, offer: Offer },
    Deal(Deal),
    Withdraw { trader: Name },
    Look { trader: Name },
}

/// It has no objects in a seed that does without.
#[derive(Default)]
pub struct Fair {
    pub windows: Vec<Name>,
    pub traders: Vec<Name>,
    pub acts: Rc<RefCell<Vec<(RequestId, Act)>>>,
}

/// The pledge among these items, if there is one.
pub fn pledge_in(items: &Items) -> Option<Name> {
    items.iter().find(|(item, _)| item.starts_with(b"pledge")).map(|(item, _)| String::from_utf8_lossy(item).into())
}

/// A trader makes two offers at most at each window in a round.
fn pledge(round: usize, side: usize, is_second: bool) -> Items {
    Items::of([(&*format!("pledge{round}-{side}-{}", u8::from(is_second)), 1)])
}

impl Fair {
    pub fn ids(&self) -> impl Iterator<Item = &Name> {
        self.windows.iter().chain(&self.traders)
    }

    pub fn opening_items(&self, id: &Name) -> Items {
        if self.windows.contains(id) {
            return Items::of([("gold", 2), ("ribbons", 1_000)]);
        }
        let pledges = (0..4 * ROUNDS).map(|number| pledge(number / 4, number % 2, number % 4 > 1));
        pledges.fold(Items::of([("gold", 3), ("silk", 2)]), |all, pledge| all.plus(&pledge).plus(&pledge))
    }

    pub fn found(scenario: &Scenario, cluster: &mut Cluster) -> Result<Fair, Error> {
        if scenario.seed % 3 != 1 || !scenario.trouble.is_stormy() {
            return Ok(Fair::default());
        }
        let salt = scenario.seed % 100;
        let windows = ["north", "south"].map(|side| format_name!("{side}{salt}:window{ID_END}")).to_vec();
        let traders = ["ann", "ben", "cat", "dan"].map(|name| format_name!("{name}{salt}{ID_END}")).to_vec();
        let fair = Fair { windows, traders, ..Fair::default() };
        cluster.deploy("window", include_str!("fair.luau"))?;
        for id in fair.ids() {
            // What the last request left to be saved may fill a small log.
            cluster.run_for(250 * MS);
            let mut op =
                create_op(fair.windows.contains(id).then_some("window"), json!({ "book": "", "naps": 0 }), &[]);
            if let Op::Create(create) = &mut op {
                create.items = fair.opening_items(id);
            }
            cluster.call(id, op)?;
        }
        Ok(fair)
    }

    /// Both windows have each round at the same time.
    pub fn plan(&self, scenario: &Scenario, faults: &mut Faults, cluster: &mut Cluster) {
        if self.windows.is_empty() {
            return;
        }
        let mut planner = Planner { fair: self, rng: Rng::with_seed(!scenario.seed), deals: 0, requests: Vec::new() };
        let clients = [(); 3].map(|()| cluster.add_client(Principal::operator(), planner.rng.bool()));
        for round in 0..ROUNDS {
            let start = cluster.now() + planner.rng.u64(..=scenario.storm);
            let pace = spread(&mut planner.rng, MS, 8 * scenario.delay + 10 * MS);
            for side in 0..2 {
                planner.draw_round(round, side);
                for (phase, op, acts) in std::mem::take(&mut planner.requests) {
                    let (call, record) =
                        (Call::new(self.windows[side].clone(), op).timeout_ms(10_000), self.acts.clone());
                    let client = clients[planner.rng.usize(..clients.len())];
                    faults.at(start + phase * pace + planner.rng.u64(..pace), move |_, cluster| {
                        let request = cluster.submit(client, call);
                        record.borrow_mut().extend(acts.into_iter().map(|act| (request, act)));
                    });
                }
            }
        }
    }
}

struct Planner<'a> {
    fair: &'a Fair,
    rng: Rng,
    deals: usize,
    /// Those of one window's round, each with the phase in which it is sent.
    requests: Vec<(Micros, Op, Vec<Act>)>,
}

impl Planner<'_> {
    /// Some traders each offer goods to the next in a ring. Then come deals on those offers, and all that can cross them.
    fn draw_round(&mut self, round: usize, side: usize) {
        let mut traders = self.fair.traders.clone();
        self.rng.shuffle(&mut traders);
        let (ring, bystanders) = traders.split_at(self.rng.usize(1..=3));
        let mut draw_goods = |_| Items::of([(["gold", "silk"][self.rng.usize(..2)], 1 + self.rng.u64(..5) / 3)]);
        let goods = Vec::from_iter(ring.iter().map(&mut draw_goods));
        let mut legs = Vec::from_iter(ring.iter().enumerate().map(|(at, trader)| Leg {
            with: trader.clone(),
            give: goods[(at + 1) % ring.len()].clone(),
            take: goods[at].plus(&pledge(round, side, false)),
        }));
        let ribbon = |with: &Name| Leg { with: with.clone(), give: Items::of([("ribbons", 1)]), take: Items::NONE };
        let guests = bystanders.iter().chain([&self.fair.windows[1 - side]]);
        legs.extend(guests.filter(|_| self.rng.u8(..3) == 0).map(ribbon));
        for (at, leg) in legs[..ring.len()].iter().enumerate() {
            let (trader, offer) = (&leg.with, self.offer(leg.take.clone(), leg.give.clone()));
            match at == 0 && self.rng.bool() {
                true => self.deal(1, side, &legs, Some((trader, offer))),
                false => self.look(0, side, trader, Some(offer)),
            }
            let phase = self.rng.u64(1..3);
            match self.rng.u8(..8) {
                0..3 => {
                    let op = Op::Withdraw { avatar: trader.clone() };
                    self.requests.push((phase, op, vec![Act::Withdraw { trader: trader.clone() }]));
                }
                3 => {
                    let replacement = self.offer(pledge(round, side, true), Items::NONE);
                    self.look(phase, side, trader, Some(replacement));
                }
                4 | 5 => self.look(phase, side, trader, None),
                _ => {}
            }
        }
        for phase in [1, 1, 3].into_iter().take(self.rng.usize(1..=3)) {
            self.deal(phase, side, &legs, None);
        }
    }

    fn offer(&mut self, give: Items, want: Items) -> Offer {
        let lasts_ms =
            if self.rng.u8(..6) == 0 { spread(&mut self.rng, 1, 500) as u32 } else { limits::OFFER_LASTS_MS };
        Offer { lasts_ms: Some(lasts_ms), ..Offer::new(give, want) }
    }

    fn look(&mut self, phase: u64, side: usize, trader: &Name, offer: Option<Offer>) {
        let args = json!({ "trader": trader, "other": (self.rng.u8(..4) == 0).then(|| &self.fair.windows[1 - side]) });
        let (op, trader) = (event_op("look", args, Some(trader), offer.clone()), trader.clone());
        let act = match offer {
            Some(offer) => Act::Place { trader, offer },
            None => Act::Look { trader },
        };
        self.requests.push((phase, op, vec![act]));
    }

    /// One deal in five cheats the first trader.
    fn deal(&mut self, phase: u64, side: usize, legs: &[Leg], placed: Option<(&Name, Offer)>) {
        let (mut legs, how) = (legs.to_vec(), WAYS[self.rng.usize(..WAYS.len())]);
        match self.rng.u8(..10) {
            0 => legs[0].take.add(&Items::of([("gold", 1)])),
            1 => legs[0].give = Items::of([("ribbons", 1)]),
            _ => {}
        }
        self.rng.shuffle(&mut legs);
        self.deals += 1;
        let (number, other) = (self.deals, &self.fair.windows[1 - side]);
        let args = json!({ "number": number, "legs": legs, "how": how, "ms": self.rng.u64(1..200), "other": other });
        let (trader, offer) = placed.clone().unzip();
        let op = event_op("deal", args, trader.map(Name::as_str), offer);
        let placing = placed.map(|(trader, offer)| Act::Place { trader: trader.clone(), offer });
        self.requests.push((phase, op, placing.into_iter().chain([Act::Deal(Deal { number, legs, how })]).collect()));
    }
}
