//! A market's objects, and the requests that make and visit them.

use crate::lines::{
    APPLES, Act, COINS, GOODS, HIGHEST_PRICE, Handler, MARKS, PEARLS, PLENTY, Place, QUEUE, SWORDS, TALLIES, TOKENS,
};
use lanternfall_model::protocol::{Create, Op, Transfer, Write};
use lanternfall_model::{Error, Items, Name, Offer, Packed, limits};
use serde_json::{Value as Json, json};

/// The keys of a shop's tables, one for each buyer.
pub const WHO: [&str; 3] = ["ada", "bo", "cy"];
/// A bound that a slow network cannot meet.
pub const TIGHT_BOUND_MS: u64 = 60;
/// Longer than any run.
const OFFER_MS: u32 = 600_000;

#[derive(Clone, Debug, Default)]
pub struct Market {
    pub(crate) handlers: Vec<Handler>,
    /// Clients ask for this many of the first handlers. The rest are only called, but for the last, which timers run.
    pub(crate) entries: usize,
    /// Transfers may land between turns, so only a market whose counts of pearls take one turn has them.
    pub(crate) has_transfers: bool,
    /// Whether its shops deal in swords with their books.
    pub(crate) has_wares: bool,
    /// Whether its offers stand. An event then carries one only if its handler has `Act::PlaceOffer`.
    pub(crate) has_standing_offers: bool,
    /// Most of its visits give up on their calls soon.
    pub(crate) is_hasty: bool,
    /// The field that clients set with plain writes, if they do.
    pub(crate) written: Option<Place>,
    /// Both timers have this delay.
    pub(crate) timer_ms: u64,
    /// If wall clocks may jump by multiples of this, handlers take the time modulo it.
    pub clock_cycle_ms: Option<u64>,
    pub shops: Vec<Shop>,
}

#[derive(Clone, Debug)]
pub struct Shop {
    pub id: Name,
    pub book: Name,
    /// They trade with this shop alone.
    pub buyers: [Name; 3],
    /// How many it begins with of each of the goods, and the same for each buyer.
    pub(crate) stock: [u64; 3],
    pub(crate) purses: [[u64; 3]; 3],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    /// Only this one carries an offer, and brings back the handler's answer.
    Event,
    Send,
    Timer,
    /// No handler runs. The buyer takes one pearl by a plain transfer, which the shop only votes on.
    Transfer,
    /// No handler runs. A plain write sets a field to a number that tells it from all others.
    Write,
    /// No handler runs. The buyer withdraws its standing offer.
    Withdrawal,
}

/// A client's request for one handler.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    pub shop: usize,
    pub handler: usize,
    pub buyer: usize,
    pub route: Route,
    /// The code of the errors that its handlers raise.
    pub raises: &'static str,
    /// The bound of one of the reads that they make.
    pub bound_ms: u64,
    /// The timeout of their calls to each other. A short one leaves calls back running beside their callers.
    pub patience_ms: u32,
}

impl Route {
    pub(crate) fn runs_handler(self) -> bool {
        matches!(self, Route::Event | Route::Send | Route::Timer)
    }
}

impl Shop {
    pub(crate) fn new(
        name: impl Fn(&str, usize) -> Name,
        index: usize,
        stock: [u64; 3],
        purses: [[u64; 3]; 3],
    ) -> Shop {
        let buyers = WHO.map(|who| name(who, index));
        Shop { id: name("shop", index), book: name("book", index), buyers, stock, purses }
    }
}

impl Visit {
    /// The same with no error that looks like a fault's, after which it would be tried again for ever.
    pub fn sincere(self) -> Visit {
        Visit { raises: "exists", bound_ms: limits::DEFAULT_MAX_AGE_MS.into(), ..self }
    }
}

pub fn is_raised_by_script(error: &Error) -> bool {
    error.message.contains('<') || error.message.contains("declined")
}

/// Handlers only add small numbers, so each write's value stays its own.
pub fn value_written_by(tag: usize) -> i64 {
    1_000 * (1 + tag as i64)
}

pub fn opening_state() -> Json {
    json!({
        "stock": 6,
        "hall": { "price": 1 },
        "seats": {},
        "balances": { "ada": 9, "bo": 5, "cy": 2 },
        "players": { "ada": { "stage": 1 }, "bo": { "stage": 1 }, "cy": {} },
        QUEUE: [7],
        TALLIES[0]: 0,
        TALLIES[1]: 0,
    })
}

/// Of the standing offer that comes with this visit.
pub fn marks_of(tag: usize) -> i64 {
    1 + tag as i64
}

fn event(name: &str, args: Json) -> Op {
    Op::Event { name: name.into(), args: Packed::from_json(&args), avatar: None, offer: None }
}

impl Market {
    pub fn ids(&self) -> impl Iterator<Item = &Name> {
        self.shops.iter().flat_map(|shop| [&shop.id, &shop.book].into_iter().chain(&shop.buyers))
    }

    pub(crate) fn ringer(&self) -> usize {
        self.handlers.len() - 1
    }

    pub fn has(&self, id: &Name) -> bool {
        self.ids().any(|own| own == id)
    }

    /// `script` is the name under which the source is deployed.
    pub fn creations(&self, script: &str) -> Vec<(&Name, Op)> {
        let create = |script: Option<&str>, state: Json, goods: [u64; 3], ware: Option<&'static str>| {
            let ware = ware.filter(|_| self.has_wares).map(|ware| (ware, PLENTY as u64));
            let items = Items::of(GOODS.into_iter().zip(goods).chain(ware).filter(|(_, count)| *count > 0));
            let (script, state) = (script.map(Name::from), Packed::from_json(&state));
            Op::Create(Box::new(Create { script, state, items, creator: None }))
        };
        let mut creations = Vec::new();
        for Shop { id, book, buyers, stock, purses } in &self.shops {
            creations.push((id, create(Some(script), opening_state(), *stock, Some(TOKENS))));
            creations.push((book, create(Some(script), json!({ "lines": "", "sends": 0 }), [0; 3], Some(SWORDS))));
            creations.extend(buyers.iter().zip(purses).map(|(id, purse)| (id, create(None, json!({}), *purse, None))));
        }
        creations
    }

    /// The object that a client asks.
    pub fn entrance(&self, visit: &Visit) -> &Name {
        let shop = &self.shops[visit.shop];
        match visit.route {
            Route::Event | Route::Timer | Route::Write | Route::Withdrawal => &shop.id,
            Route::Send => &shop.book,
            Route::Transfer => &shop.buyers[visit.buyer],
        }
    }

    /// `tag` must differ from that of every other visit.
    pub fn event(&self, visit: &Visit, tag: usize) -> Op {
        let cast = |shop: &Shop| json!({ "id": shop.id, "book": shop.book, "buyer": shop.buyers[visit.buyer] });
        let (here, name) = (&self.shops[visit.shop], format!("h{}", visit.handler));
        let args = json!({
            "run": tag.to_string(),
            "name": name,
            "here": cast(here),
            "there": cast(&self.shops[1 - visit.shop]),
            "common": {
                "who": WHO[visit.buyer],
                "raises": visit.raises,
                "bound": visit.bound_ms,
                "patience": visit.patience_ms,
                "blank": "",
            },
        });
        match visit.route {
            Route::Event => Op::Event {
                name: name.into(),
                args: Packed::from_json(&args),
                avatar: Some(here.buyers[visit.buyer].clone()),
                offer: self.offer(visit, tag),
            },
            Route::Withdrawal => Op::Withdraw { avatar: here.buyers[visit.buyer].clone() },
            Route::Send => event("forward", args),
            Route::Timer => event("put_off", args),
            Route::Write => {
                let set = Packed::from_json(&json!({ self.written.unwrap_or_default(): value_written_by(tag) }));
                Op::Write(Write { set, ..Write::default() })
            }
            Route::Transfer => Op::Transfer(Box::new(Transfer {
                to: here.id.clone(),
                give: Items::NONE,
                take: Items::of([(PEARLS, 1)]),
            })),
        }
    }

    fn offer(&self, visit: &Visit, tag: usize) -> Option<Offer> {
        let give = Items::of([(COINS, HIGHEST_PRICE as u64), (APPLES, 1)]);
        if !self.has_standing_offers {
            return Some(Offer::new(give, Items::NONE));
        }
        let marked = Offer::new(give.plus(&Items::of([(MARKS, marks_of(tag) as u64)])), Items::NONE);
        let is_placed = self.handlers[visit.handler].has(|act| matches!(act, Act::PlaceOffer));
        is_placed.then_some(Offer { lasts_ms: Some(OFFER_MS), ..marked })
    }

    /// Those of the items that its handlers neither mint nor burn.
    pub fn conserved(&self, items: &Items) -> Items {
        let is_supplied = self.handlers.iter().any(|handler| handler.has(|act| matches!(act, Act::Mint | Act::Burn)));
        let apples = Some((APPLES, items.count(APPLES.as_bytes()))).filter(|(_, count)| is_supplied && *count > 0);
        items.minus(&Items::of(apples))
    }

    /// The tag of the visit that this write is.
    pub fn tag_of(&self, write: &Write) -> Option<usize> {
        let value = write.set.to_json()[self.written?].as_i64()?;
        usize::try_from(value / value_written_by(0) - 1).ok()
    }

    /// Asks a shop for all that its stores hold.
    pub fn list_stores() -> Op {
        event("list_stores", Json::Null)
    }
}
