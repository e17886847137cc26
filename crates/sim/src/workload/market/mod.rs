//! Shops whose handlers are drawn from the seed, in the shapes that creators write: check, wait, then act.
//!
//! A handler is a list of [`Line`]s. `render` writes it as Luau, and the `serial` checker runs the same lines on a
//! model. A handler keeps a list of what it has seen. From its first change on, it sends that list to the shop's *book*
//! before each wait and at its end. Sends arrive in order and only if their turn stands, so the book gives the order in
//! which turns committed, without a field in the shop's state that would make every handler every other's rival.

mod generate;
mod render;

use super::LANE_SUPPLY;
use crate::cluster::{create_op, event_op};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Error, Items, Name, Offer};
use serde_json::{Value as Json, json};

pub const SCRIPT: &str = "shop";
/// The keys of a shop's tables, one for each buyer.
pub const WHO: [&str; 3] = ["ada", "bo", "cy"];
/// A visit's first and second trade each hand over one bit of an item of their own.
pub const GOODS: [&str; 2] = ["first", "second"];
pub const SHOP_COINS: u64 = 1_000;
pub const HIGHEST_PRICE: i64 = 3;
/// The bound of one of the reads that handlers make.
pub const TIGHT_BOUND_MS: u64 = 60;
pub const QUEUE: &str = "queue";

/// A path in a shop's state, with dots between its keys. `$` stands for the buyer's key.
pub type Place = &'static str;
/// One of a handler's locals.
pub type Local = usize;
pub const LOCALS: usize = 3;

#[derive(Clone, Debug)]
pub enum Line {
    /// Nil counts as 0.
    Load(Local, Place),
    /// The same through `world.read(self.id)`.
    LoadOwnView(Local, Place),
    /// How many entries a table has.
    Count(Local, Place),
    /// Fetches the table that holds a place. Later lines use it for as long as their turn must last.
    Keep(Place),
    /// 0 is stored as nil. `replaces` stores a new table around the value.
    Store {
        place: Place,
        value: Sum,
        replaces: bool,
    },
    Push(Sum),
    Pop(Local),
    /// Returns, or raises an error with the given code, unless the local is within the range.
    Require {
        local: Local,
        least: i64,
        most: i64,
        or_raise: Option<&'static str>,
    },
    /// A Luau call that only reads other objects.
    Look(&'static str),
    /// Takes coins, or pays them out. Their number depends on a local, so a second run may make another trade.
    Trade {
        goods: usize,
        price: Local,
        pays_out: bool,
    },
    /// A Luau call that writes to the book or calls it.
    Tell(&'static str),
    Sleep(u64),
    Lock,
    /// Computes for long enough to be preempted.
    Spin,
    /// The lines inside one `pcall`.
    Try(Vec<Line>),
}

#[derive(Clone, Copy, Debug)]
pub struct Sum(pub Option<Local>, pub i64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    /// Only this one carries an offer, and brings back the handler's answer.
    Event,
    Send,
    Timer,
}

/// One run of a handler.
#[derive(Clone, Debug)]
pub struct Visit {
    pub shop: usize,
    pub handler: usize,
    pub buyer: usize,
    /// Its own bit of the goods.
    pub bit: u64,
    pub route: Route,
}

#[derive(Clone, Debug)]
pub struct Shop {
    pub id: Name,
    pub book: Name,
}

#[derive(Clone, Debug)]
pub struct Buyer {
    pub id: Name,
    pub coins: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Market {
    pub handlers: Vec<Vec<Line>>,
    pub shops: Vec<Shop>,
    pub buyers: Vec<Buyer>,
}

pub fn price_of(local: i64) -> i64 {
    local.rem_euclid(HIGHEST_PRICE) + 1
}

pub fn is_raised_by_script(error: &Error) -> bool {
    error.message.contains('<') || error.message.contains("declined")
}

pub fn opening_state() -> Json {
    json!({
        "stock": 6,
        "hall": { "price": 1 },
        "seats": {},
        "balances": { "ada": 9, "bo": 5, "cy": 2 },
        "players": { "ada": { "stage": 1 }, "bo": { "stage": 1 }, "cy": {} },
        QUEUE: [7],
    })
}

impl Line {
    /// These lines and those inside them, in order.
    pub fn flatten(lines: &[Line]) -> Vec<&Line> {
        lines
            .iter()
            .flat_map(|line| if let Line::Try(inner) = line { Line::flatten(inner) } else { vec![line] })
            .collect()
    }

    /// Such a handler sends no last note, so its answer follows from the receipt alone and may be given early.
    pub fn end_with_telling(lines: &[Line]) -> bool {
        matches!(lines.last(), Some(Line::Tell(_)))
    }

    pub fn is_change(&self) -> bool {
        matches!(self, Line::Store { .. } | Line::Push(_) | Line::Pop(_))
    }

    pub fn is_wait(&self) -> bool {
        use Line::*;
        matches!(self, LoadOwnView(..) | Look(_) | Trade { .. } | Tell(_) | Sleep(_) | Lock)
    }
}

impl Market {
    pub fn ids(&self) -> impl Iterator<Item = &Name> {
        self.shops.iter().flat_map(|shop| [&shop.id, &shop.book]).chain(self.buyers.iter().map(|buyer| &buyer.id))
    }

    pub fn has(&self, id: &Name) -> bool {
        self.ids().any(|own| own == id)
    }

    pub fn creations(&self) -> Vec<(&Name, Op)> {
        let goods = [(GOODS[0], LANE_SUPPLY), (GOODS[1], LANE_SUPPLY), ("coins", SHOP_COINS)];
        let shops = self.shops.iter().flat_map(|shop| {
            let book = create_op(Some(SCRIPT), json!({ "lines": "" }), &[]);
            [(&shop.id, create_op(Some(SCRIPT), opening_state(), &goods)), (&shop.book, book)]
        });
        let buyer = |buyer: &Buyer| create_op(None, json!({}), &[("coins", buyer.coins), ("pelt", 3)]);
        shops.chain(self.buyers.iter().map(|it| (&it.id, buyer(it)))).collect()
    }

    /// The object that a client asks.
    pub fn entrance(&self, visit: &Visit) -> &Name {
        let shop = &self.shops[visit.shop];
        if visit.route == Route::Send { &shop.book } else { &shop.id }
    }

    pub fn event(&self, visit: &Visit, tag: usize) -> Op {
        let (Shop { id, book }, buyer) = (&self.shops[visit.shop], &self.buyers[visit.buyer].id);
        let (name, who) = (format!("h{}", visit.handler), WHO[visit.buyer]);
        let args =
            json!({ "tag": tag, "name": name, "shop": id, "book": book, "buyer": buyer, "who": who, "bit": visit.bit });
        let offer = Offer { give: Items::of([("coins", HIGHEST_PRICE as u64)]), want: Items::NONE };
        match visit.route {
            Route::Event => event_op(&name, args, Some(buyer), Some(offer)),
            Route::Send => event_op("forward", args, None, None),
            Route::Timer => event_op("put_off", args, None, None),
        }
    }
}
