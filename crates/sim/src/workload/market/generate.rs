//! Draws a market. Each handler starts as a shape that creators write, and then gets a few random lines and `pcall`s.

use super::{Buyer, GOODS, LOCALS, Line, Market, Place, QUEUE, Route, Shop, Sum, Visit, WHO};
use crate::chance::spread;
use crate::scenario::Scenario;
use crate::workload::{Action, LANE_BITS, Plan, Sending};
use fastrand::Rng;
use lanternfall_model::{MS, format_name};

const STAGE: Place = "players.$.stage";
const PLACES: [Place; 6] = ["stock", "busy", "hall.price", "seats.$", "balances.$", STAGE];
/// The first four soon find a warm replica. The others wait for the owner, and the last may find none fresh enough.
const LOOKS: [&str; 9] = [
    "world.read(buyer)",
    "world.count(buyer, \"pelt\")",
    "world.items(buyer)",
    "world.all({ function() return world.read(buyer) end, function() return world.count(buyer, \"pelt\") end })",
    "world.read(buyer, { fresh = true })",
    "world.count(buyer, \"coins\", { fresh = true })",
    "world.read_all({ buyer, event.args.book }, { fresh = true })",
    "world.all({ function() return world.read(buyer) end, function() return world.items(buyer, { fresh = true }) end })",
    "world.read(event.args.book, { max_age_ms = 60 })",
];
const TELLS: [&str; 3] = [
    "world.write(event.args.book, { add = { told = 1 } })",
    "world.call(event.args.book, \"agree\")",
    "world.call(event.args.book, \"decline\")",
];
const RAISED: [&str; 4] = ["exists", "overloaded", "refused", "stale"];

impl Plan {
    pub(in crate::workload) fn add_market(&mut self, scenario: &Scenario, rng: &mut Rng) {
        let salt = rng.u8(..);
        let shop = |n| Shop { id: format_name!("shop{n}-{salt}"), book: format_name!("book{n}-{salt}") };
        let shops: Vec<_> = (0..rng.usize(1..3)).map(shop).collect();
        let buyers = WHO.map(|who| Buyer { id: format_name!("{who}-{salt}"), coins: spread(rng, 1, 100) }).into();
        let handlers: Vec<_> = (0..rng.usize(1..6)).map(|_| Author(rng).handler()).collect();
        self.market = Market { handlers, shops, buyers };
        let (mut at, mut visit) = (0, None);
        for bit in (0..rng.usize(20..=LANE_BITS)).map(|bit| 1 << bit) {
            // Rivals come within a round trip or two of each other, and many are double clicks.
            let is_rival = visit.is_some() && rng.u8(..6) != 0;
            at = if is_rival { at + spread(rng, 10, 4 * scenario.delay + MS) } else { rng.u64(..scenario.storm) };
            let next = match visit.take() {
                Some(last) if is_rival && rng.u8(..3) == 0 => Visit { bit, ..last },
                last => Visit {
                    shop: last.filter(|_| is_rival).map_or(rng.usize(..self.market.shops.len()), |last| last.shop),
                    handler: rng.usize(..self.market.handlers.len()),
                    buyer: rng.usize(..WHO.len()),
                    bit,
                    route: *[Route::Send, Route::Timer].get(rng.usize(..12)).unwrap_or(&Route::Event),
                },
            };
            let tag = self.add(&self.market.entrance(&next).clone(), None, Action::Visit(next.clone()));
            self.steps[tag].keyed = rng.u8(..8) == 0;
            for later in [0, spread(rng, 10, 2000 * MS)].into_iter().take(1 + usize::from(self.steps[tag].keyed)) {
                self.sendings.push(Sending { at: at + later, client: rng.usize(..scenario.clients), tag });
            }
            visit = Some(next);
        }
    }
}

struct Author<'a>(&'a mut Rng);

fn store(place: Place, local: Option<usize>, plus: i64) -> Line {
    Line::Store { place, value: Sum(local, plus), replaces: false }
}

fn trade(price: usize, pays_out: bool) -> Line {
    Line::Trade { goods: 0, price, pays_out }
}

impl Author<'_> {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    fn handler(&mut self) -> Vec<Line> {
        let mut lines = self.shape();
        for _ in 0..self.0.usize(..6).saturating_sub(1) {
            let (place, line) = (self.0.usize(..=lines.len()), self.any_line());
            lines.insert(place, line);
        }
        if self.0.u8(..5) == 0 {
            lines.push(Line::Tell(self.pick(&TELLS)));
        }
        // An offer covers one trade.
        let mut trades = 0;
        lines.retain_mut(|line| {
            let Line::Trade { goods, pays_out, .. } = line else { return true };
            (*goods, *pays_out, trades) = (trades, *pays_out || trades > 0, trades + 1);
            trades <= GOODS.len()
        });
        for _ in 0..self.0.usize(..4).saturating_sub(1) {
            self.catch_some(&mut lines);
        }
        lines
    }

    /// A write, call or lock can raise before or after it has ended its turn, so none is put in a `pcall`.
    fn catch_some(&mut self, lines: &mut Vec<Line>) {
        let start = self.0.usize(..lines.len());
        let fits = |line: &&Line| !matches!(line, Line::Tell(_) | Line::Lock | Line::Require { or_raise: None, .. });
        let count = lines[start..].iter().take(self.0.usize(1..5)).take_while(fits).count();
        if count > 0 {
            let caught = lines.drain(start..start + count).collect();
            lines.insert(start, Line::Try(caught));
        }
    }

    fn shape(&mut self) -> Vec<Line> {
        use Line::*;
        let (wait, look) = (self.wait(), Look(self.pick(&LOOKS)));
        let (some, none) = (self.require(0, 1, 99), self.require(0, 0, 0));
        let place = self.pick(&PLACES);
        match self.0.u8(..12) {
            // A stall that checks its stock, sells, and lowers it, from what it read before or by `-= 1`.
            0 => vec![Load(0, "stock"), some, Load(1, "hall.price"), trade(1, false), store("stock", Some(0), -1)],
            1 => vec![Load(0, "stock"), some, trade(1, false), Load(0, "stock"), store("stock", Some(0), -1)],
            // Two seats for three buyers, and a way to give one up.
            2 => vec![Count(0, "seats"), self.require(0, 0, 1), trade(1, false), store("seats.$", None, 1)],
            3 => vec![Load(0, "seats.$"), some, wait, store("seats.$", None, 0)],
            // A bank's withdrawal.
            4 => vec![Load(0, "balances.$"), some, trade(1, true), store("balances.$", Some(0), -1)],
            // A flag that keeps rivals out, with a check that may fail while it is set.
            5 => {
                let check = [Load(1, place), self.require(1, 0, 1)];
                [&[Load(0, "busy"), none, store("busy", None, 1), wait], &check[..], &[store("busy", None, 0)]].concat()
            }
            // A table in hand across a read.
            6 => vec![Keep(STAGE), look, Load(0, STAGE), store(STAGE, Some(0), 1)],
            7 => vec![Keep(QUEUE), Count(0, QUEUE), self.require(0, 0, 3), look, Push(Sum(Some(0), 1))],
            8 => vec![store(place, None, 4), wait, LoadOwnView(0, place), store(place, Some(0), 1)],
            9 => vec![Lock, Load(0, place), wait, store(place, Some(0), 1)],
            // The same update after an effect, where it cannot start again.
            10 => vec![Load(0, place), trade(1, true), wait, Load(1, self.pick(&PLACES)), store(place, Some(0), 1)],
            _ => vec![Load(0, place), wait, store(place, Some(0), 1)],
        }
    }

    fn require(&mut self, local: usize, least: i64, most: i64) -> Line {
        Line::Require { local, least, most, or_raise: self.0.bool().then(|| self.pick(&RAISED)) }
    }

    fn wait(&mut self) -> Line {
        match self.0.u8(..10) {
            0..5 => Line::Look(self.pick(&LOOKS)),
            5 | 6 => Line::Sleep(spread(self.0, 1, 60)),
            7 => Line::Tell(self.pick(&TELLS)),
            _ => trade(self.0.usize(..LOCALS), self.0.bool()),
        }
    }

    fn any_line(&mut self) -> Line {
        let (local, place) = (self.0.usize(..LOCALS), self.pick(&PLACES));
        let value = Sum(self.0.bool().then_some(local), self.0.i64(-1..3));
        match self.0.u8(..17) {
            0..4 => self.wait(),
            4 | 5 => Line::Load(local, place),
            6 => Line::LoadOwnView(local, place),
            7 => Line::Count(local, self.pick(&["seats", "balances", QUEUE])),
            8 => Line::Keep(place),
            9..12 => Line::Store { place, value, replaces: matches!(place, STAGE | "hall.price") && self.0.bool() },
            12 => Line::Push(value),
            13 => Line::Pop(local),
            14 => self.require(local, 0, 4),
            15 => Line::Spin,
            _ => Line::Lock,
        }
    }
}
