//! What handlers are made of. `render` writes each line as Luau, and `check` reads its events in a trail.

/// A path in a shop, with dots between its keys. `$` stands for the buyer's key. Those in [`STORES`] are no fields.
pub type Place = &'static str;
/// One of a handler's locals.
pub type Local = usize;

pub const LOCALS: usize = 3;
pub const QUEUE: Place = "queue";
/// A store of numbers.
pub const SCORES: Place = "scores";
/// A store of tables.
pub const CARDS: Place = "cards";
pub const STORES: [Place; 2] = [SCORES, CARDS];
/// The store in which runs keep their trails.
pub const TRAILS: &str = "trails";
/// These fields are never nil, so `+=` works on them.
pub const TALLIES: [Place; 2] = ["sold", "tolls"];
/// A shop has two timers, which both run the market's last handler.
pub const TIMERS: [&str; 2] = ["dawn", "dusk"];
/// Replies run that handler too. This stands for any of them among the timers.
pub const REPLY: usize = TIMERS.len();

pub const COINS: &str = "coins";
/// Shops may mint and burn them.
pub const APPLES: &str = "apples";
/// They only ever leave a shop, so a count of them says how many trades it shows.
pub const PEARLS: &str = "pearls";
pub const GOODS: [&str; 3] = [COINS, APPLES, PEARLS];
/// A shop gets swords from its book, as a gift or for a token. No buyer has either.
pub const SWORDS: &str = "swords";
pub const TOKENS: &str = "tokens";
pub const WARES: [&str; 2] = [SWORDS, TOKENS];
/// How many tokens a shop begins with, and how many swords its book does.
pub const PLENTY: i64 = 10_000;
pub const HIGHEST_PRICE: i64 = 3;
/// A standing offer gives a number of these that tells it from all others. No one has any.
pub const MARKS: &str = "marks";

#[derive(Clone, Debug)]
pub struct Handler {
    pub lines: Vec<Line>,
    pub voice: Voice,
}

/// Where a handler notes its trail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Voice {
    /// It sends the notes to the shop's book, which gives their order. But it then clashes with all others that send.
    Book,
    /// It keeps them under a key of its own, which clashes with nothing. So it can pass and share, and leaves no order.
    Key,
}

#[derive(Clone, Debug)]
pub struct Line {
    /// Its place in [`flatten`] of its handler.
    pub id: usize,
    pub act: Act,
    pub style: Style,
}

/// How the source reaches what a line uses. It changes nothing but what the compiler can tell of the code ahead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Style {
    Direct,
    /// Through a local that holds `self.state`, or a store's name spelt out.
    Alias,
    /// By a name that is only known at run time.
    Computed,
    /// In a function of the script's, which gets `self` if it needs it.
    Helper,
    /// The same with `self.state`.
    StateHelper,
}

#[derive(Clone, Debug)]
pub enum Act {
    /// Nil counts as 0.
    Load(Local, Place),
    /// The same through `world.read(self.id)`.
    LoadOwnView(Local, Place),
    /// A callee's view of its caller's stock.
    LoadCallersView(Local),
    /// How many entries a table or a store has.
    Count(Local, Place),
    /// The sum of a page of the scores.
    Total(Local),
    /// 0 is stored as nil. `replaces` stores a new table around the value.
    Store {
        place: Place,
        value: Sum,
        replaces: bool,
    },
    /// Adds 1, through a table that it may hold across a read of other objects.
    Add {
        place: Place,
        across: Option<&'static str>,
    },
    /// Adds 1 with `+=`, which may land late.
    Tally(Place),
    Push(Sum),
    Pop(Local),
    CountItems(Local, &'static str),
    /// A fresh count of the buyer's pearls.
    Audit,
    /// A Luau call that only reads other objects.
    Look(&'static str),
    /// The version of a view.
    Sight {
        of: Other,
        is_fresh: bool,
    },
    Now,
    SetTimer(usize),
    CancelTimer(usize),
    /// A send to the book.
    Post,
    /// The same with a reply. It changes the book, but leaves no note there.
    Inquire,
    CancelReplies,
    /// In a reply, the least version that its send can have given the book. Otherwise 0.
    HearReply,
    /// Makes an apple.
    Mint,
    /// Destroys one. It logs 1 if it has, 0 if the shop had none, and -1 for any other error.
    Burn,
    /// The marks of its event's own offer, which stands with this turn. It is a handler's first line.
    PlaceOffer,
    /// The marks of the buyer's standing offer, or 0.
    LookAtOffer(Local),
    /// The price depends on a local, so a second run may make another trade.
    Trade(Deal, Local),
    /// Gives the book a sword. It logs 1 if it has, 0 if it had none, and -1 for any other error.
    HandBack,
    Tell(Letter),
    /// Calls another generated handler. The local becomes 1 if that returns, and otherwise 0.
    Invoke {
        handler: usize,
        way: Way,
        local: Local,
    },
    Sleep {
        ms: u64,
        holds: bool,
    },
    Lock {
        holds: bool,
    },
    Destroy,
    /// Computes for long enough to be preempted.
    Spin,
    /// Returns or raises, unless the test holds.
    Require {
        test: Test,
        raises: bool,
    },
    If(Test, Vec<Line>),
    Twice(Vec<Line>),
    /// Inside one `pcall`.
    Try(Vec<Line>),
    /// Inside a function that captures `self`.
    Closure(Vec<Line>),
    /// Each line is a `Branch`.
    All(Vec<Line>),
    Branch(Vec<Line>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Other {
    Book,
    Buyer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Letter {
    /// It gets the version that it has made.
    Write(Other),
    /// A call to a leaf of the book's, which says how many sends the book has had.
    Agree,
    /// A call to a leaf that raises an error.
    Decline,
    /// A call under which the book gives the shop a sword.
    Gift,
    /// The same for a token, with an offer.
    Purchase,
}

#[derive(Clone, Copy, Debug)]
pub struct Sum(pub Option<Local>, pub i64);

/// Whether a local is within a range.
#[derive(Clone, Copy, Debug)]
pub struct Test(pub Local, pub i64, pub i64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Deal {
    Sell,
    /// A sale with a second leg, which passes the price on to the book.
    Consign,
    Restock,
    PayOut,
    GiveApple,
    GivePearl,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    /// The shop calls itself.
    Own,
    /// It calls its book, which calls back.
    Back,
    /// It calls the other shop.
    Across,
}

impl Deal {
    /// What the shop gains of each of [`GOODS`].
    pub fn gains(self, price: i64) -> [i64; 3] {
        match self {
            Deal::Sell => [price, -1, 0],
            Deal::Restock => [0, 1, 0],
            Deal::PayOut => [-price, 0, 0],
            Deal::GiveApple | Deal::Consign => [0, -1, 0],
            Deal::GivePearl => [0, 0, -1],
        }
    }

    /// What the buyer loses of each.
    pub fn costs(self, price: i64) -> [i64; 3] {
        if self == Deal::Consign { Deal::Sell.gains(price) } else { self.gains(price) }
    }

    pub fn needs_offer(self) -> bool {
        matches!(self, Deal::Sell | Deal::Consign | Deal::Restock)
    }
}

pub fn root_of(place: &str) -> &str {
    place.split_once('.').map_or(place, |(root, _)| root)
}

pub fn is_in_store(place: &str) -> bool {
    STORES.contains(&root_of(place))
}

/// These lines and those inside them, in the order of the source.
pub fn flatten(lines: &[Line]) -> Vec<&Line> {
    lines.iter().flat_map(|line| [line].into_iter().chain(flatten(line.act.inner()))).collect()
}

/// Those of a handler's flattened lines that may run from this one on. A loop's or a sibling branch's may come again.
pub fn still_to_come<'a, 'b>(lines: &'a [&'b Line], from: usize) -> &'a [&'b Line] {
    let repeats = |line: &&&Line| {
        matches!(line.act, Act::Twice(_) | Act::All(_)) && flatten(line.act.inner()).iter().any(|it| it.id == from)
    };
    &lines[lines.iter().find(repeats).map_or(from, |line| line.id)..]
}

impl Handler {
    pub fn has(&self, is: impl Fn(&Act) -> bool) -> bool {
        flatten(&self.lines).iter().any(|line| is(&line.act))
    }

    /// The id of its last letter, if only views follow that. It takes no notes from there on, so it has nothing ahead.
    pub fn quiet_from(&self) -> Option<usize> {
        let last = self.lines.iter().rfind(|line| !matches!(line.act, Act::Sight { .. }))?;
        (matches!(last.act, Act::Tell(_)) && last.act.wares().is_none()).then_some(last.id)
    }
}

impl Act {
    pub fn inner(&self) -> &[Line] {
        use Act::*;
        match self {
            If(_, lines) | Twice(lines) | Try(lines) | Closure(lines) | All(lines) | Branch(lines) => lines,
            _ => &[],
        }
    }

    pub fn inner_mut(&mut self) -> &mut [Line] {
        use Act::*;
        match self {
            If(_, lines) | Twice(lines) | Try(lines) | Closure(lines) | All(lines) | Branch(lines) => lines,
            _ => &mut [],
        }
    }

    /// The part of the state or stores that it uses.
    pub fn place(&self) -> Option<Place> {
        use Act::*;
        match *self {
            Load(_, place) | LoadOwnView(_, place) | Count(_, place) | Store { place, .. } | Add { place, .. } => {
                Some(place)
            }
            Tally(place) => Some(place),
            Total(_) => Some(SCORES),
            Push(_) | Pop(_) => Some(QUEUE),
            _ => None,
        }
    }

    pub fn is_change(&self) -> bool {
        matches!(self, Act::Store { .. } | Act::Add { .. } | Act::Tally(_) | Act::Push(_) | Act::Pop(_))
    }

    /// What the shop gains of each of [`WARES`], if it succeeds.
    pub fn wares(&self) -> Option<[i64; 2]> {
        match *self {
            Act::Tell(Letter::Gift) => Some([1, 0]),
            Act::Tell(Letter::Purchase) => Some([1, -1]),
            Act::HandBack => Some([-1, 0]),
            _ => None,
        }
    }

    /// Whether it takes a view, even of its own shop.
    pub fn is_read(&self) -> bool {
        use Act::*;
        matches!(self, LoadOwnView(..) | LoadCallersView(_) | Add { across: Some(_), .. })
            || matches!(self, CountItems(..) | Audit | Look(_) | Sight { .. })
    }

    pub fn is_look(&self) -> bool {
        self.is_read() || matches!(self, Act::Now | Act::LookAtOffer(_))
    }

    pub fn is_letter(&self) -> bool {
        matches!(self, Act::Tell(_) | Act::Invoke { .. })
    }

    pub fn is_trade(&self) -> bool {
        matches!(self, Act::Trade(..) | Act::HandBack)
    }

    pub fn is_wait(&self) -> bool {
        self.is_read() || self.is_letter() || self.is_trade() || matches!(self, Act::Sleep { .. } | Act::Lock { .. })
    }

    /// A lock does so only if it is taken.
    pub fn may_let_others_in(&self) -> bool {
        matches!(self, Act::Sleep { holds: false, .. } | Act::Lock { holds: false })
    }
}
