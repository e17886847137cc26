//! What the walk knows of a value: what it may refer to, and which reads of the object it is made from.

use super::effort;
use super::formula::{Formula, Operation};
use lanternfall_luau::syntax::{Function, Local};
use lanternfall_model::Packed;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::rc::Rc;
use xxhash_rust::xxh3::Xxh3Default;

/// Keeps a loop such as `node = node.next` from making ever longer places.
const PLACE_KEYS_MAX: usize = 10;
/// Longer text is known only by its symbol, so that no comparison is slow.
const TEXT_BYTES_MAX: usize = 128;

/// Stands for the way in which a value is made, so `event.avatar` has the same one wherever it is written.
pub type Symbol = u64;
pub type ReadId = usize;
pub type TableId = usize;
/// One variable of one call.
pub type Cell = usize;

pub fn symbol_of(parts: impl Hash) -> Symbol {
    let mut hasher = Xxh3Default::new();
    parts.hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Line {
    /// The position of its file in the bundle.
    pub file: usize,
    pub number: u32,
}

/// A value in the role of a key.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key<'t> {
    pub symbol: Symbol,
    pub is_constant: bool,
    pub text: Option<&'t str>,
}

impl<'t> Key<'t> {
    pub fn computed(symbol: Symbol) -> Key<'t> {
        Key { symbol, is_constant: false, text: None }
    }

    pub fn constant(value: impl Hash) -> Key<'t> {
        Key { symbol: symbol_of(value), is_constant: true, text: None }
    }

    pub fn text(text: &'t str) -> Key<'t> {
        Key { text: Some(text).filter(|text| text.len() <= TEXT_BYTES_MAX), ..Key::constant(text) }
    }

    pub fn may_equal(&self, other: &Key) -> bool {
        self.symbol == other.symbol || !self.is_constant || !other.is_constant
    }
}

/// A part of the object, by its keys. The first is `state` or `store`, and a store's name comes next.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place<'t>(pub Rc<[Key<'t>]>);

impl<'t> Place<'t> {
    pub fn state() -> Place<'t> {
        Place([Key::text("state")].into())
    }

    pub fn store(name: Key<'t>) -> Place<'t> {
        Place([Key::text("store"), name].into())
    }

    pub fn child(&self, key: Key<'t>) -> Place<'t> {
        Place(self.0.iter().copied().chain([key]).take(PLACE_KEYS_MAX).collect())
    }

    pub fn symbol(&self) -> Symbol {
        self.0.iter().fold(0, |symbol, key| symbol_of((symbol, key.symbol)))
    }

    /// Whether one of the two may lie in the other.
    pub fn may_meet(&self, other: &Place) -> bool {
        self.0.iter().zip(&*other.0).all(|(own, others)| own.may_equal(others))
    }

    /// Whether the other is surely this one, or lies in it.
    pub fn holds(&self, other: &Place<'t>) -> bool {
        other.0.starts_with(&self.0)
    }
}

impl fmt::Display for Place<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let shown = |key: &Key| key.text.map(|text| crate::value::excerpt(text.as_bytes()).to_string());
        if self.0[0].text == Some("store") {
            return match shown(&self.0[1]) {
                Some(name) => write!(formatter, "the store `{name}`"),
                None => write!(formatter, "a store"),
            };
        }
        let keys = self.0[1..].iter().map(|key| shown(key).map_or("[...]".to_owned(), |name| format!(".{name}")));
        write!(formatter, "self.state{}", keys.collect::<String>())
    }
}

/// What a value may be, if it is more than data.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Referent<'t> {
    /// A handler's `self`.
    Object,
    OwnId,
    /// What lies at this place, which may be a table that can be edited.
    Place(Place<'t>),
    Store(Place<'t>),
    Table(TableId),
    Closure(usize),
    /// A global that the script does not define, and the member that has been taken from it.
    Builtin(&'t str, Option<&'t str>),
}

/// The last step by which a value was made from another, or what an edit does to a list.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Trend {
    #[default]
    Unknown,
    /// Each with its amount.
    Adds(Symbol),
    Subtracts(Symbol),
    Inserts,
    Removes,
}

impl Trend {
    pub fn undoes(self, first: Trend) -> bool {
        match (first, self) {
            (Trend::Adds(one), Trend::Subtracts(other)) | (Trend::Subtracts(one), Trend::Adds(other)) => one == other,
            (Trend::Inserts, Trend::Removes) | (Trend::Removes, Trend::Inserts) => true,
            _ => false,
        }
    }
}

#[derive(Default)]
pub struct Value<'t> {
    pub key: Key<'t>,
    pub referents: BTreeSet<Referent<'t>>,
    pub sources: BTreeSet<ReadId>,
    /// If it is some value plus or minus an amount, or with text appended, the sources of that value alone.
    pub base: BTreeSet<ReadId>,
    pub trend: Trend,
    /// If it has been looked up and may be nil: the reads from which the key was made.
    pub chosen_by: BTreeSet<ReadId>,
    /// None if its key says all that is known.
    pub formula: Option<Formula>,
}

impl Clone for Value<'_> {
    fn clone(&self) -> Self {
        // A referent takes longer to copy and to merge than a read.
        if !effort::afford(1 + self.size() + 2 * self.referents.len()) {
            return Value::default();
        }
        let (referents, sources, base) = (self.referents.clone(), self.sources.clone(), self.base.clone());
        Value { referents, sources, base, chosen_by: self.chosen_by.clone(), formula: self.formula.clone(), ..*self }
    }
}

impl<'t> Value<'t> {
    pub fn data(key: Key<'t>) -> Value<'t> {
        Value { key, ..Value::default() }
    }

    pub fn of(referent: Referent<'t>, symbol: Symbol) -> Value<'t> {
        Value { referents: [referent].into(), ..Value::data(Key::computed(symbol)) }
    }

    /// Data that is known by its formula.
    pub fn worked_out(formula: Formula) -> Value<'t> {
        Value::data(Key::computed(symbol_of(&formula))).with(formula)
    }

    pub fn with(self, formula: Formula) -> Value<'t> {
        Value { formula: Some(formula), ..self }
    }

    pub fn formula(&self) -> Formula {
        self.formula.clone().unwrap_or_else(|| match self.key.text {
            Some(text) => Formula::constant(Packed::text(text)),
            None => Formula::unknown(self.key.symbol),
        })
    }

    /// That this value, as a condition, has come out one way.
    pub fn outcome(&self, is_true: bool) -> Outcome {
        let symbol = if is_true { self.key.symbol } else { !self.key.symbol };
        Outcome { symbol, sources: self.sources.clone(), formula: self.formula().coming_out(is_true) }
    }

    pub fn size(&self) -> usize {
        self.referents.len() + self.sources.len() + self.base.len() + self.chosen_by.len()
    }

    /// Makes this a value that may be either.
    pub fn absorb(&mut self, other: Value<'t>) {
        if self.formula != other.formula {
            self.formula = Some(Formula::new(Operation::Unknown(0), [self.formula(), other.formula()]));
        }
        if self.key.symbol != other.key.symbol {
            self.key = Key::computed(symbol_of((self.key.symbol, other.key.symbol)));
        }
        if self.base != other.base {
            self.base.clear();
        }
        if self.trend != other.trend {
            self.trend = Trend::Unknown;
        }
        self.chosen_by.extend(other.chosen_by);
        self.referents.extend(other.referents);
        self.sources.extend(other.sources);
    }

    pub fn any_of(values: impl IntoIterator<Item = Value<'t>>) -> Option<Value<'t>> {
        values.into_iter().reduce(|mut any, value| {
            any.absorb(value);
            any
        })
    }

    pub fn places(&self) -> impl Iterator<Item = &Place<'t>> {
        self.referents.iter().filter_map(|it| if let Referent::Place(place) = it { Some(place) } else { None })
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.referents.iter().filter_map(|it| if let Referent::Table(table) = it { Some(*table) } else { None })
    }
}

/// What a test has found. The opposite outcome has the complement of its symbol.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outcome {
    pub symbol: Symbol,
    pub sources: BTreeSet<ReadId>,
    pub formula: Formula,
}

/// A call's arguments or results. Any that follow the `first` are like the `rest`.
#[derive(Clone, Default)]
pub struct Values<'t> {
    pub first: Vec<Value<'t>>,
    pub rest: Value<'t>,
}

impl<'t> Values<'t> {
    pub fn of(first: impl Into<Vec<Value<'t>>>) -> Values<'t> {
        Values { first: first.into(), rest: Value::default() }
    }

    /// An unknown number of such values.
    pub fn many(value: Value<'t>) -> Values<'t> {
        let key = Key::computed(symbol_of(value.key.symbol));
        Values { first: vec![value.clone()], rest: Value { key, formula: None, ..value } }
    }

    pub fn get(&self, at: usize) -> &Value<'t> {
        self.first.get(at).unwrap_or(&self.rest)
    }

    pub fn all(&self) -> impl Iterator<Item = &Value<'t>> {
        self.first.iter().chain([&self.rest])
    }

    pub fn size(&self) -> usize {
        self.all().map(|value| 1 + value.size()).sum()
    }

    pub fn skip(&self, count: usize) -> Values<'t> {
        Values { first: self.first.iter().skip(count).cloned().collect(), rest: self.rest.clone() }
    }

    pub fn after(mut self, head: Value<'t>) -> Values<'t> {
        self.first.insert(0, head);
        self
    }

    pub fn or(self, other: Values<'t>) -> Values<'t> {
        let either = |at| Value::any_of([self.get(at).clone(), other.get(at).clone()]).expect("there are two");
        let count = self.first.len().max(other.first.len());
        Values { first: (0..count).map(either).collect(), rest: either(count) }
    }
}

/// A table that the script has made. Each entry holds all that has ever been put there.
#[derive(Default)]
pub struct Table<'t> {
    pub fields: BTreeMap<&'t str, Value<'t>>,
    /// What lies under keys that are not constant text, and those keys.
    pub others: Option<Value<'t>>,
    pub keys: Value<'t>,
    /// The functions among `others`, as often as each was put there, since `world.all` runs each entry.
    pub functions: Vec<Referent<'t>>,
    pub metatable: Value<'t>,
    /// A read that stands for its place in the state, once it has been put there.
    pub home: Option<ReadId>,
    /// That of its constructor.
    pub literal: Option<Formula>,
}

impl<'t> Table<'t> {
    pub fn values(&self) -> impl Iterator<Item = &Value<'t>> {
        self.fields.values().chain(&self.others)
    }
}

#[derive(Clone)]
pub struct Closure<'t> {
    pub function: &'t Function,
    pub scope: Scope,
    pub file: usize,
}

/// The variables that are in sight, innermost first.
#[derive(Clone, Copy, Default)]
pub struct Scope(pub Option<Cell>);

pub struct Variable<'t> {
    pub name: Local,
    pub outer: Scope,
    /// What it was declared with.
    pub value: Value<'t>,
}
