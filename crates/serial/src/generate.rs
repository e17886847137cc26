//! Draws a market. Each handler starts as a shape that creators write, or as nothing, and then gets random lines, blocks
//! and styles.

use crate::lines::Act::{self, *};
use crate::lines::{
    APPLES, Deal, GOODS, Handler, LOCALS, Letter, Line, Other, PEARLS, Place, QUEUE, SCORES, SWORDS, Style, Sum,
    TALLIES, TIMERS, TOKENS, Test, Voice, Way, flatten, is_in_store,
};
use crate::market::{Market, Route, Shop, TIGHT_BOUND_MS, Visit, WHO};
use fastrand::Rng;
use lanternfall_model::{Name, limits};

const STAGE: Place = "players.$.stage";
const FIELDS: [Place; 7] = ["stock", "busy", TALLIES[0], "hall.price", "seats.$", "balances.$", STAGE];
const KEYS: [Place; 3] = ["scores.$", "scores.pot", "cards.$.level"];
/// Each branch of a `world.all` has a field of its own, since the rule does not order a handler's branches.
const BRANCH_FIELDS: [Place; 2] = ["left", "right"];
/// The first four soon find a warm replica. The others wait for the owner, and the last may find none fresh enough.
const LOOKS: [&str; 9] = [
    "world.read(buyer)",
    "world.count(buyer, \"coins\")",
    "world.items(buyer)",
    "world.all({ function() return world.read(buyer) end, function() return world.count(buyer, \"pelt\") end })",
    "world.read(buyer, { fresh = true })",
    "world.count(buyer, \"coins\", { fresh = true })",
    "world.read_all({ buyer, book }, { fresh = true })",
    "world.all({ function() return world.read(buyer) end, function() return world.items(buyer, { fresh = true }) end })",
    "world.read(book, { max_age_ms = common.bound })",
];
const FRESH_LOOK: &str = LOOKS[4];
const TELLS: [Letter; 4] = [Letter::Write(Other::Book), Letter::Write(Other::Buyer), Letter::Agree, Letter::Decline];
const GIFTS: [Deal; 3] = [Deal::PayOut, Deal::GiveApple, Deal::GivePearl];

/// What most handlers of a market are about. Chance alone would seldom bring these sides together.
#[derive(Clone, Copy, PartialEq)]
enum Race {
    /// Two writes, which a rival's `world.destroy` must not cut in half
    Cheque,
    /// "If I have no sword, buy one", and a count that an offer must not outdate
    Offer,
    /// A check whose record is made by a call to an id that the code does not show to be its own
    OwnId,
    /// A sword that is kept to be handed back, also in a call back whose caller gives up, and a rival for it
    Deposit,
    /// An order that is counted or only checked, and a rival that sees both that and the swords
    Gift,
    /// A call back that outlasts its call, and changes what its caller then looks at twice
    LateCallBack,
    /// Plain code that checks, tells and records, and handlers of one turn that may or may not clash with it
    Sharing,
    /// A holder that has looked, and rivals with newer views or times
    Passing,
    /// Timers that are set, put off and cancelled while handlers wait
    Timers,
    /// A callee's view of its caller, which the caller writes back
    Appraisal,
    /// Apples that are minted and burned around trades and other waits, and rivals who count, sell or burn them
    Supply,
    /// Replies that are awaited and cancelled while handlers wait, and that view the book
    Replies,
    /// Offers that are placed, replaced and withdrawn while other handlers look at them and trade on them
    StandingOffers,
}

/// Those about overlap come several times, since only the right shapes overlap at all.
const RACES: [Race; 24] = {
    use Race::*;
    [
        Cheque,
        Offer,
        OwnId,
        Deposit,
        Gift,
        LateCallBack,
        Appraisal,
        Timers,
        Timers,
        Timers,
        Passing,
        Passing,
        Passing,
        Sharing,
        Sharing,
        Sharing,
        Sharing,
        Sharing,
        Supply,
        Supply,
        Replies,
        Replies,
        StandingOffers,
        StandingOffers,
    ]
};

impl Race {
    fn is_for_overlap(self) -> bool {
        use Race::*;
        matches!(self, Sharing | Passing | Timers | Appraisal | Supply | Replies | StandingOffers)
    }
}

impl Market {
    /// `name` gives the id of an object from its part and a number.
    pub fn draw(rng: &mut Rng, name: impl Fn(&str, usize) -> Name) -> Market {
        let (entries, is_doomed) = (rng.usize(1..6), rng.u8(..6) == 0);
        // It is drawn apart, so that adding a race changes only the markets that get it.
        let race = RACES.get(Rng::with_seed(!rng.get_seed()).usize(..36)).copied().filter(|_| !is_doomed);
        let has_wares = matches!(race, Some(Race::Offer | Race::Deposit | Race::Gift));
        let is_hasty = matches!(race, Some(Race::Deposit | Race::LateCallBack));
        let (entries, is_doomed) = race.map_or((entries, is_doomed), |race| (entries.max(2), race == Race::Cheque));
        let count = entries + rng.usize(1..4);
        // A market that keeps to a few places has more clashes, and one in a plain style has more plain code.
        let all = FIELDS.into_iter().chain(KEYS);
        let places = [2, 3, FIELDS.len() + KEYS.len()][rng.usize(..3)];
        let (places, disguise) = (rng.choose_multiple(all, places), [0.0, 0.1, 0.4][rng.usize(..3)]);
        let is_for_overlap = race.is_some_and(Race::is_for_overlap);
        // A destroyed shop's keys are gone.
        let keyed = match rng.usize(..3) {
            _ if is_doomed => 0.0,
            choice if is_for_overlap => [0.8, 1.0, 1.0][choice],
            choice => [0.0, 0.5, 1.0][choice],
        };
        let written = places.iter().copied().find(|place| !place.contains('.')).filter(|_| rng.bool());
        let timer_ms = 4 << rng.u8(..6);
        let mut author =
            Author { rng, places, disguise, keyed, is_doomed, is_for_overlap, race, callees: 0..0, is_called: false };
        let mut handler = |index: usize| {
            (author.callees, author.is_called) = (entries.max(index + 1)..count, index >= entries);
            author.handler(index)
        };
        let mut handlers = Vec::from_iter((0..count).map(&mut handler));
        handlers.push(author.ringer());
        let shop = |index| {
            // Only a shop that holds nothing can be destroyed.
            let is_bare = is_doomed && rng.u8(..4) > 0;
            let mut goods = |most: [u64; 3]| most.map(|most| rng.u64(..=most) >> rng.u8(..3));
            let apples = if race == Some(Race::Supply) { 2 } else { 12 };
            let stock = goods(if is_bare { [0, 2, 0] } else { [100, apples, 60] });
            Shop::new(&name, index, stock, WHO.map(|_| goods([60, 12, 0])))
        };
        let shops = (0..2).map(shop).collect();
        let has_standing_offers = race == Some(Race::StandingOffers);
        Market {
            handlers,
            entries,
            has_wares,
            has_standing_offers,
            is_hasty,
            written,
            timer_ms,
            shops,
            ..Market::default()
        }
    }

    /// A market of drafts whose items change while they wait. One counts its pearls and then its buyer's: if it runs again
    /// on its new count and the old fresh one, a pearl is on neither side. Another acts on a failed sale, which a restock
    /// may overtake.
    pub fn of_recounts(name: impl Fn(&str, usize) -> Name) -> Market {
        // Another look at the buyer would bring its replica up to date.
        let looks = [(); 3].map(|()| Look("world.read(book, { fresh = true })"));
        let count = [CountItems(0, PEARLS), Audit].into_iter().chain(looks.clone());
        let sell = [Try(lines([Trade(Deal::Sell, 0)])), store("busy", None, 1)].into_iter().chain(looks);
        let handlers =
            [lines(count), lines([Trade(Deal::GivePearl, 0)]), lines(sell), lines([Trade(Deal::Restock, 0)])];
        let handlers = Vec::from(handlers.map(|lines| Handler::new(lines, Voice::Book)));
        let shops = (0..2).map(|index| Shop::new(&name, index, [0, 0, 60], [[60, 20, 0]; 3])).collect();
        Market { entries: handlers.len(), has_transfers: true, handlers, shops, ..Market::default() }
    }

    /// Many of a visit's rivals are double clicks, and some come to the other shop, so that the two call each other.
    pub fn draw_visit(&self, rng: &mut Rng, rival_of: Option<Visit>) -> Visit {
        // A send or a timer that fails as if for a fault is tried again, and `world.destroy` raises `conflict`.
        let may_destroy = self.handlers.iter().any(|handler| handler.has(|act| matches!(act, Destroy)));
        let route = [Route::Send, Route::Timer].get(rng.usize(..12)).filter(|_| !may_destroy).unwrap_or(&Route::Event);
        let raises = ["exists", "overloaded", "refused", "stale"][rng.usize(..4)];
        let (handler, buyer) = (rng.usize(..self.entries), rng.usize(..WHO.len()));
        let patience = rng.usize(..if self.is_hasty { 5 } else { 16 });
        let patience_ms = *[2, 8, 30, 100].get(patience).unwrap_or(&limits::DEFAULT_TIMEOUT_MS);
        let visit = Visit {
            shop: rng.usize(..2),
            handler,
            buyer,
            route: *route,
            raises,
            bound_ms: TIGHT_BOUND_MS,
            patience_ms,
        };
        let visit = if *route == Route::Event { visit } else { visit.sincere() };
        let is_transfer = self.has_transfers && rng.u8(..4) == 0;
        let visit = if is_transfer { Visit { handler: 1, route: Route::Transfer, ..visit } } else { visit };
        let is_write = self.written.is_some() && rng.u8(..6) == 0;
        let visit = if is_write { Visit { route: Route::Write, ..visit } } else { visit };
        let is_withdrawal = self.has_standing_offers && rng.u8(..8) == 0;
        let visit = if is_withdrawal { Visit { route: Route::Withdrawal, ..visit } } else { visit };
        match (rival_of, rng.u8(..8)) {
            (None, _) => visit,
            (Some(last), _) if self.has_transfers => Visit { shop: last.shop, buyer: last.buyer, ..visit },
            (Some(last), 0 | 1) => last,
            (Some(last), 2) => Visit { shop: 1 - last.shop, ..last },
            (Some(last), 3 | 4) => Visit { shop: last.shop, buyer: last.buyer, ..visit },
            (Some(last), _) => Visit { shop: last.shop, ..visit },
        }
    }
}

struct Author<'a> {
    rng: &'a mut Rng,
    places: Vec<Place>,
    /// The share of lines that are not written directly.
    disguise: f32,
    /// The share of handlers that keep their notes under keys.
    keyed: f32,
    is_doomed: bool,
    /// Its handlers mostly stay as short and straight as their shapes.
    is_for_overlap: bool,
    race: Option<Race>,
    /// The handlers that this one may call.
    callees: std::ops::Range<usize>,
    /// Such a handler has no offer, and lets no one in.
    is_called: bool,
}

impl Handler {
    pub fn new(mut lines: Vec<Line>, voice: Voice) -> Handler {
        number(&mut lines, &mut 0);
        Handler { lines, voice }
    }
}

fn line(act: Act) -> Line {
    Line { id: 0, act, style: Style::Direct }
}

pub fn lines(acts: impl IntoIterator<Item = Act>) -> Vec<Line> {
    acts.into_iter().map(line).collect()
}

pub fn store(place: Place, local: Option<usize>, plus: i64) -> Act {
    Store { place, value: Sum(local, plus), replaces: false }
}

fn number(lines: &mut [Line], next: &mut usize) {
    for line in lines {
        (line.id, *next) = (*next, *next + 1);
        number(line.act.inner_mut(), next);
    }
}

/// What is known of a handler up to some line.
#[derive(Default)]
struct Past {
    has_used_offer: bool,
    may_have_effect: bool,
}

impl Author<'_> {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn place(&mut self) -> Place {
        self.places[self.rng.usize(..self.places.len())]
    }

    fn handler(&mut self, index: usize) -> Handler {
        let shape = match self.race {
            Some(race) if self.rng.u8(..6) > 0 => self.side_of(race, index.is_multiple_of(2)),
            _ => self.shape(),
        };
        let mut lines = lines(shape);
        let places_offer = self.race == Some(Race::StandingOffers) && !self.is_called && index.is_multiple_of(2);
        let is_spared = self.is_for_overlap && self.rng.u8(..4) > 0;
        let extra = if lines.is_empty() { self.rng.usize(2..9) } else { self.rng.usize(..6).saturating_sub(2) };
        if is_spared && !lines.is_empty() {
            return self.complete(lines, places_offer);
        }
        for _ in 0..extra {
            let (at, act) = (self.rng.usize(..=lines.len()), self.any_act());
            lines.insert(at, line(act));
        }
        if self.rng.u8(..5) == 0 {
            lines.push(line(Tell(self.pick(&TELLS))));
        }
        for _ in 0..self.rng.usize(..5).saturating_sub(1) {
            self.enclose_some(&mut lines);
        }
        self.complete(lines, places_offer)
    }

    fn complete(&mut self, mut lines: Vec<Line>, places_offer: bool) -> Handler {
        if places_offer {
            lines.insert(0, line(PlaceOffer));
        }
        self.finish(&mut lines, &mut Past { has_used_offer: self.is_called, ..Past::default() });
        // A branch that rewrote the whole trail could overwrite its sibling's note.
        let forks = flatten(&lines).iter().any(|line| matches!(line.act, All(_)));
        Handler::new(lines, if !forks && self.rng.f32() < self.keyed { Voice::Key } else { Voice::Book })
    }

    /// The timers' handler takes one turn and cannot fail, so it has fired if and only if it has left a note.
    fn ringer(&mut self) -> Handler {
        let look = self.rng.bool().then(|| Try(lines([self.look()])));
        let (read, change) = (Load(0, self.place()), self.change());
        self.is_called = true;
        let reply = [HearReply, Try(lines([Sight { of: Other::Book, is_fresh: false }]))];
        let reply = reply.into_iter().filter(|_| self.race == Some(Race::Replies));
        let lines = lines(reply.chain([read]).chain(look).chain([change]));
        self.complete(lines, false)
    }

    fn enclose_some(&mut self, lines: &mut Vec<Line>) {
        let start = self.rng.usize(..lines.len());
        let end = lines.len().min(start + self.rng.usize(1..5));
        let inner: Vec<_> = lines.drain(start..end).collect();
        let has = |is: fn(&Act) -> bool| flatten(&inner).iter().any(|line| is(&line.act));
        let returns = has(|act| matches!(act, Require { raises: false, .. }));
        // A run is named after the line that called it.
        let is_single = has(|act| match act {
            Trade(deal, _) => deal.needs_offer(),
            act => matches!(act, Invoke { .. } | SetTimer(_) | Inquire | Add { across: Some(_), .. } | Twice(_)),
        });
        let block = match self.rng.u8(..6) {
            0..3 if !returns => Try(inner),
            3 if !returns => Closure(inner),
            4 if !is_single => Twice(inner),
            _ => If(Test(self.rng.usize(..LOCALS), 0, self.rng.i64(0..6)), inner),
        };
        lines.insert(start, line(block));
    }

    /// Styles the lines, and takes out what could only fail.
    fn finish(&mut self, lines: &mut [Line], past: &mut Past) {
        for line in lines {
            if self.rng.f32() < self.disguise {
                line.style = self.pick(&[Style::Alias, Style::Computed, Style::Helper, Style::StateHelper]);
            }
            if self.race == Some(Race::OwnId) && matches!(line.act, Invoke { .. }) {
                line.style = Style::Computed;
            }
            match &mut line.act {
                // Any handler may use a standing offer, and a second try must be denied.
                Trade(..) if self.race == Some(Race::StandingOffers) => {}
                Trade(deal, _) if deal.needs_offer() && past.has_used_offer => *deal = self.pick(&GIFTS),
                Trade(deal, _) => past.has_used_offer |= deal.needs_offer(),
                // After an effect a read ends the turn, and the table goes with it.
                Add { across, .. } if past.may_have_effect => *across = None,
                Sleep { holds, .. } if self.is_called => *holds = true,
                Lock { .. } if self.is_called => line.act = Look(self.pick(&LOOKS)),
                _ => {}
            }
            past.may_have_effect |= matches!(line.act, All(_)) || (line.act.is_wait() && !line.act.is_read());
            self.finish(line.act.inner_mut(), past);
        }
    }

    fn shape(&mut self) -> Vec<Act> {
        let (wait, look, tell) = (self.wait(), self.pick(&LOOKS), self.call_out());
        let (some, none) = (self.require(Test(0, 1, 99)), self.require(Test(0, 0, 0)));
        let (place, other, sell) = (self.place(), self.place(), Trade(Deal::Sell, 1));
        match self.rng.u8(..if self.is_doomed { 42 } else { 30 }) {
            // A stall that checks its stock, sells, and lowers it, from what it read before or by `-= 1`.
            0 => vec![Load(0, "stock"), some, Load(1, "hall.price"), sell, store("stock", Some(0), -1)],
            1 => vec![Load(0, "stock"), some, tell, sell, Load(0, "stock"), store("stock", Some(0), -1)],
            // Two seats for three buyers, and a way to give one up.
            2 => vec![Count(0, "seats"), self.require(Test(0, 0, 1)), wait, sell, store("seats.$", None, 1)],
            3 => vec![Load(0, "seats.$"), some, wait, store("seats.$", None, 0)],
            // The same in a store.
            4 => vec![Count(0, SCORES), self.require(Test(0, 0, 1)), tell, store("scores.$", None, 1)],
            5 => vec![Total(0), wait, store("scores.$", Some(0), -1)],
            // A bank's withdrawal.
            6 => vec![Load(0, place), some, Trade(Deal::PayOut, 1), wait, store(place, Some(0), -1)],
            // A flag that keeps rivals out, with a check that may fail while it is set.
            7 => {
                let check = [Load(1, place), self.require(Test(1, 0, 1))];
                [&[Load(0, "busy"), none, store("busy", None, 1), wait], &check[..], &[store("busy", None, 0)]].concat()
            }
            // A table in hand across a read.
            8 => vec![Add { place: STAGE, across: Some(look) }],
            9 => vec![Count(0, QUEUE), self.require(Test(0, 0, 3)), wait, Push(Sum(Some(0), 1))],
            // A blind write that is read back, as when a chair holds the customer who is being served.
            10 => vec![store(place, None, self.rng.i64(1..9)), wait, Load(0, place), store(other, Some(0), 1)],
            11 => vec![Lock { holds: false }, Load(0, place), wait, store(place, Some(0), 1)],
            // Each of two such handlers may write what the other has read.
            12 => vec![Load(0, place), tell, store(other, Some(0), 1)],
            // A move in two halves, and a reader that may look between them.
            13 => vec![Add { place, across: None }, tell, Add { place: other, across: None }],
            14 => vec![Load(0, place), Look(look), Load(1, other)],
            // A second look, after which it writes from the first.
            15 => vec![Load(0, place), wait, Load(1, place), store(place, Some(0), 1)],
            // Pearls counted on both sides, by a run that may be outdated at its last read.
            16 => vec![CountItems(0, PEARLS), Audit, Look(FRESH_LOOK)],
            17 => vec![Trade(Deal::GivePearl, 0)],
            // A stall that goes by its items, one that notes a failed sale, and their supplier.
            18 => vec![CountItems(0, APPLES), some, tell, sell],
            19 => vec![Try(lines([sell])), store(place, None, 1), Look(FRESH_LOOK)],
            20 => vec![Trade(Deal::Restock, 0), wait, store(place, None, 0)],
            // A check whose record is left to a call back, and that record.
            21 if !self.is_called => vec![Load(0, place), some, self.invoke_by(Way::Back)],
            21 => vec![Load(0, place), store(place, Some(0), -1)],
            // The same with a record of its own, after a call back that may outlast its call.
            22 => vec![self.invoke_by(Way::Back), Load(0, place), tell, store(place, Some(0), 1)],
            // A check and its record, by an id that may not be `self.id`.
            23 => vec![LoadOwnView(0, "stock"), some, tell, self.invoke_by(Way::Own)],
            // Two keys in either order, or two of the last goods, with an effect between them.
            24 => {
                let first = self.rng.usize(..2);
                vec![Add { place: KEYS[first], across: None }, tell, Add { place: KEYS[1 - first], across: None }]
            }
            25 => vec![Trade(Deal::GiveApple, 0), tell, Trade(Deal::GiveApple, 0)],
            // A first look by a view, which is written back.
            26 => vec![LoadOwnView(0, "stock"), wait, store("stock", Some(0), 1)],
            27..30 => Vec::new(),
            // A pickup that pays and goes, at once or when it is used up.
            30 | 31 => vec![tell, Destroy],
            // A cheque that a rival's `world.destroy` must not cut in half.
            32 | 33 => vec![Tell(TELLS[0]), Tell(TELLS[1])],
            34..38 => vec![Load(0, "stock"), store("stock", Some(0), -1), wait, If(Test(0, -99, 1), lines([Destroy]))],
            _ => vec![Load(0, place), wait, store(place, Some(0), 1)],
        }
    }

    /// The two sides of the race alternate among the handlers that clients ask for.
    fn side_of(&mut self, race: Race, is_first: bool) -> Vec<Act> {
        let (order, tell, place) =
            (Tell(self.pick(&[Letter::Gift, Letter::Purchase])), Tell(self.pick(&TELLS[..3])), "stock");
        let (way, is_plain) = (self.pick(&[Way::Own, Way::Back]), self.rng.bool());
        match race {
            Race::Cheque if is_first => vec![Tell(TELLS[0]), Tell(TELLS[1])],
            Race::Cheque => vec![Destroy],
            Race::Offer if is_first => vec![CountItems(0, SWORDS), self.require(Test(0, 0, 0)), Tell(Letter::Purchase)],
            Race::Offer if is_plain => vec![Tell(Letter::Purchase)],
            Race::Offer => vec![CountItems(0, TOKENS), tell, CountItems(1, TOKENS)],
            Race::OwnId if self.is_called => vec![Add { place, across: None }],
            Race::OwnId => vec![Load(0, "stock"), tell, self.invoke_by(Way::Own)],
            Race::Deposit if self.is_called => vec![order, tell.clone(), tell.clone(), tell, HandBack],
            Race::Deposit if is_first && is_plain && way == Way::Back => vec![order, tell, HandBack],
            Race::Deposit if is_first => vec![self.invoke_by(way)],
            Race::Deposit => vec![HandBack],
            Race::LateCallBack if self.is_called => {
                vec![Load(0, "busy"), tell.clone(), tell, Add { place, across: None }]
            }
            Race::LateCallBack => vec![self.invoke_by(way), Load(0, place), tell.clone(), tell, Load(1, place)],
            Race::Gift if is_first && is_plain => vec![Load(0, place), order],
            Race::Gift if is_first => vec![Add { place, across: None }, order],
            Race::Gift => vec![Add { place, across: None }, CountItems(0, SWORDS)],
            Race::Appraisal if self.is_called => vec![LoadCallersView(0), tell],
            Race::Appraisal if is_first => vec![self.invoke_by(Way::Across), Add { place, across: None }],
            Race::Appraisal => vec![Add { place, across: None }],
            Race::Sharing if is_first || is_plain => self.plain_code(),
            Race::Passing if is_first => vec![self.look(), self.use_of_shop(), self.wait(), self.look(), self.change()],
            Race::Timers if is_first => {
                let wait = if is_plain { tell } else { self.wait() };
                vec![self.use_of_shop(), self.timer(), self.timer(), wait, self.timer()].split_off(self.rng.usize(..4))
            }
            Race::Timers => vec![self.use_of_shop(), self.timer()],
            Race::Supply => self.smith(is_first),
            Race::Replies if is_first => {
                let (wait, last) = (if is_plain { tell } else { self.wait() }, self.inquiry());
                vec![self.use_of_shop(), Inquire, wait, last].split_off(self.rng.usize(..4))
            }
            Race::Replies => vec![self.use_of_shop(), Sight { of: Other::Book, is_fresh: false }, self.inquiry()]
                .split_off(self.rng.usize(..3)),
            Race::StandingOffers if is_first && is_plain => vec![self.use_of_shop()],
            Race::StandingOffers => self.window(),
            Race::Sharing | Race::Passing => self.one_turn(),
        }
    }

    /// The first side mints what it sells, or burns what it has bought or minted. The other takes one turn.
    fn smith(&mut self, is_first: bool) -> Vec<Act> {
        let (sell, wait) = (Trade(self.pick(&[Deal::Sell, Deal::Consign, Deal::GiveApple]), 0), self.wait());
        match self.rng.u8(..5) + if is_first { 0 } else { 5 } {
            0 => vec![Mint, sell, self.change()],
            1 => vec![Mint, Try(lines([sell])), Burn],
            2 => vec![Mint, wait, Burn, CountItems(0, APPLES)],
            3 => vec![Trade(Deal::Restock, 0), Burn, Burn],
            4 => vec![wait, Burn, Mint, sell],
            5 | 6 => vec![Burn, self.use_of_shop()],
            7 => vec![Mint, self.use_of_shop()],
            8 => vec![Mint, CountItems(0, APPLES), Burn],
            _ => vec![Burn, sell],
        }
    }

    /// It trades on an offer that it may have looked at, before or after a wait.
    fn window(&mut self) -> Vec<Act> {
        let sale = Trade(self.pick(&[Deal::Sell, Deal::Consign, Deal::Restock]), 1);
        let acts = [LookAtOffer(1), self.wait(), LookAtOffer(1)].into_iter().filter(|_| self.rng.bool());
        let acts = Vec::from_iter(acts.chain([Try(lines([sale])), LookAtOffer(1)]));
        [acts, vec![self.change()]].concat()
    }

    fn inquiry(&mut self) -> Act {
        if self.rng.bool() { Inquire } else { CancelReplies }
    }

    /// It may look and check, writes or calls once, and then records, counts, reads on or just returns.
    fn plain_code(&mut self) -> Vec<Act> {
        let before = [self.look(), Load(0, self.place()), self.change()];
        let mut acts =
            Vec::from_iter(before.into_iter().zip([2, 2, 4]).filter(|it| self.rng.u8(..it.1) == 0).map(|it| it.0));
        acts.push(if self.rng.u8(..5) == 0 { self.invoke_by(Way::Across) } else { Tell(self.pick(&TELLS[..3])) });
        for _ in 0..self.rng.usize(..3) {
            acts.push(match self.rng.u8(..10) {
                0..4 => Tally(self.pick(&TALLIES)),
                4 => self.look(),
                5 => Post,
                _ => self.use_of_shop(),
            });
        }
        acts
    }

    /// It passes a holder, unless it looks or clashes.
    fn one_turn(&mut self) -> Vec<Act> {
        let extra = [self.look(), self.trade(), Post].into_iter().nth(self.rng.usize(..5));
        extra.into_iter().chain([self.use_of_shop(), self.use_of_shop()]).collect()
    }

    fn look(&mut self) -> Act {
        let (of, is_fresh) = (self.pick(&[Other::Book, Other::Buyer]), self.rng.bool());
        if self.rng.u8(..3) == 0 { Now } else { Sight { of, is_fresh } }
    }

    fn timer(&mut self) -> Act {
        let which = self.rng.usize(..TIMERS.len());
        if self.rng.u8(..3) == 0 { CancelTimer(which) } else { SetTimer(which) }
    }

    fn change(&mut self) -> Act {
        match self.rng.u8(..4) {
            0 => Tally(self.pick(&TALLIES)),
            1 => Add { place: self.place(), across: None },
            _ => store(self.place(), self.rng.bool().then_some(0), self.rng.i64(1..9)),
        }
    }

    fn use_of_shop(&mut self) -> Act {
        match self.rng.u8(..6) {
            0 => Load(0, self.pick(&TALLIES)),
            1 | 2 => Load(0, self.place()),
            _ => self.change(),
        }
    }

    fn require(&mut self, test: Test) -> Act {
        Require { test, raises: self.rng.bool() }
    }

    fn invoke(&mut self) -> Act {
        let way = self.pick(&[Way::Own, Way::Back, Way::Across, Way::Across]);
        self.invoke_by(way)
    }

    fn invoke_by(&mut self, way: Way) -> Act {
        let local = LOCALS - 1;
        self.rng.choice(self.callees.clone()).map_or(Tell(TELLS[2]), |handler| Invoke { handler, way, local })
    }

    fn call_out(&mut self) -> Act {
        if self.rng.bool() { self.invoke() } else { Tell(self.pick(&TELLS)) }
    }

    fn trade(&mut self) -> Act {
        let deal =
            if self.rng.bool() { self.pick(&GIFTS) } else { self.pick(&[Deal::Sell, Deal::Consign, Deal::Restock]) };
        Trade(deal, self.rng.usize(..LOCALS))
    }

    fn wait(&mut self) -> Act {
        match self.rng.u8(..14) {
            0..3 => Look(self.pick(&LOOKS)),
            3..5 => Sleep { ms: 1 << self.rng.u8(..7), holds: self.rng.u8(..3) == 0 },
            5..10 => self.call_out(),
            10..13 => self.trade(),
            _ => self.all(),
        }
    }

    /// Either each branch calls a generated handler and does no more, or none does.
    fn all(&mut self) -> Act {
        let invokes = self.rng.u8(..3) == 0;
        let branch = |place| {
            let wait = match self.rng.u8(..3) {
                _ if invokes => return Branch(lines([self.invoke()])),
                0 => Look(self.pick(&LOOKS)),
                1 => Tell(self.pick(&TELLS)),
                _ => Trade(self.pick(&GIFTS), 0),
            };
            let mut add = || self.rng.bool().then_some(Add { place, across: None });
            Branch(lines([add(), Some(wait), add()].into_iter().flatten()))
        };
        All(lines(BRANCH_FIELDS.map(branch)))
    }

    fn any_act(&mut self) -> Act {
        let (local, place) = (self.rng.usize(..LOCALS), self.place());
        let value = Sum(self.rng.bool().then_some(local), self.rng.i64(-1..3));
        match self.rng.u8(..33) {
            0..8 => self.wait(),
            8 if !is_in_store(place) => LoadOwnView(local, place),
            8..12 => Load(local, place),
            12 => Count(local, self.pick(&["seats", "balances", QUEUE, SCORES])),
            13 => Total(local),
            14..18 => Store { place, value, replaces: matches!(place, STAGE | "hall.price") && self.rng.bool() },
            18 => Add { place, across: None },
            19 => Push(value),
            20 => Pop(local),
            21 => CountItems(local, self.pick(&GOODS)),
            22 => self.require(Test(local, 0, 4)),
            23 => Spin,
            24 if self.is_doomed => Destroy,
            24 => Audit,
            25 => Lock { holds: self.rng.u8(..4) == 0 },
            26..29 => self.look(),
            29 => self.timer(),
            30 => Post,
            31 if self.is_called => LoadCallersView(local),
            _ => Tally(self.pick(&TALLIES)),
        }
    }
}
