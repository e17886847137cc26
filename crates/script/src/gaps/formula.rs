//! How a value is worked out from the object, the event and constants, as far as the walk can say.

use super::values::{Symbol, symbol_of};
use lanternfall_luau::syntax::Binary;
use lanternfall_model::Packed;
use std::cell::Cell;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::mem;
use std::rc::Rc;

/// A larger one is unknown, so that each is quick to search and safe to recurse on.
const NODES_MAX: usize = 64;

/// The comments name the operands.
pub enum Operation {
    /// Whatever it is made from, which only sets it apart from others.
    Unknown(Symbol),
    /// The same for what is surely neither nil nor false.
    Something(Symbol),
    Constant(Packed),
    State,
    Event,
    /// Its name.
    Store,
    /// A table's constructor: each key and its value.
    Literal {
        is_edited: Cell<bool>,
    },
    /// A table and a key.
    Entry,
    /// A table, whose values a loop goes through.
    Member,
    Length,
    /// A list and a value.
    Find,
    Not,
    Binary(Binary),
    Min,
    Max,
    /// A function of one number, and its name.
    Math(fn(f64) -> f64, Symbol),
    /// A condition, and the values for true and for false.
    Choice,
}

struct Node {
    spelling: Symbol,
    size: usize,
    operation: Operation,
    operands: Vec<Formula>,
}

/// Two are equal if they are spelled the same, whichever loops have given them their keys.
#[derive(Clone)]
pub struct Formula(Rc<Node>);

impl Formula {
    pub fn new(operation: Operation, operands: impl Into<Vec<Formula>>) -> Formula {
        let (mut operation, mut operands) = (operation, operands.into());
        let name = match &operation {
            Operation::Unknown(symbol) | Operation::Something(symbol) | Operation::Math(_, symbol) => *symbol,
            Operation::Constant(value) => symbol_of(value.bytes()),
            Operation::Binary(operator) => symbol_of(("binary", operator)),
            other => symbol_of(("operation", mem::discriminant(other))),
        };
        let spelling = match operation {
            Operation::Member => operands[0].entry(Formula::loop_key()).0.spelling,
            _ => operands.iter().fold(name, |spelling, it| symbol_of((spelling, it.0.spelling))),
        };
        let sizes = operands.iter().map(|it| it.0.size);
        let mut size = 1 + match operation {
            Operation::Literal { .. } => sizes.max().unwrap_or(0),
            _ => sizes.sum(),
        };
        if size > NODES_MAX || matches!(operation, Operation::Unknown(_)) {
            (operation, operands, size) = (Operation::Unknown(spelling), Vec::new(), 1);
        }
        Formula(Rc::new(Node { spelling, size, operation, operands }))
    }

    pub fn unknown(name: impl Hash) -> Formula {
        Formula::new(Operation::Unknown(symbol_of(name)), [])
    }

    pub fn something(name: impl Hash) -> Formula {
        Formula::new(Operation::Something(symbol_of(name)), [])
    }

    pub fn constant(value: Packed) -> Formula {
        Formula::new(Operation::Constant(value), [])
    }

    pub fn loop_key() -> Formula {
        Formula::unknown("a loop's key")
    }

    pub fn draw() -> Formula {
        Formula::unknown("a random number")
    }

    pub fn entry(&self, key: Formula) -> Formula {
        Formula::new(Operation::Entry, [self.clone(), key])
    }

    pub fn binary(self, operator: Binary, right: Formula) -> Formula {
        let in_order = |one: Formula, other: Formula| if one <= other { [one, other] } else { [other, one] };
        match operator {
            Binary::Equal => Formula::new(Operation::Binary(operator), in_order(self, right)),
            Binary::NotEqual => self.binary(Binary::Equal, right).negated(),
            _ => Formula::new(Operation::Binary(operator), [self, right]),
        }
    }

    pub fn negated(self) -> Formula {
        Formula::new(Operation::Not, [self])
    }

    /// A condition that is true if this one comes out that way.
    pub fn coming_out(self, is_true: bool) -> Formula {
        match self.operation() {
            Operation::Not => self.operands()[0].clone().coming_out(!is_true),
            _ if is_true => self,
            _ => self.negated(),
        }
    }

    /// Of `a or b`, it is `a`.
    pub fn first_choice(self) -> Formula {
        match self.operation() {
            Operation::Binary(Binary::Or) => self.operands()[0].clone().first_choice(),
            _ => self,
        }
    }

    pub fn operation(&self) -> &Operation {
        &self.0.operation
    }

    pub fn operands(&self) -> &[Formula] {
        &self.0.operands
    }

    pub fn is(&self, other: &Formula) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    /// Itself and all in it, apart from the entries of constructors.
    pub fn parts(&self) -> Vec<&Formula> {
        let is_literal = matches!(self.operation(), Operation::Literal { .. });
        self.operands().iter().take_while(|_| !is_literal).flat_map(Formula::parts).chain([self]).collect()
    }

    /// If this is a step from `value` that is kept between bounds: those bounds around the value itself.
    pub fn without_step(&self, value: &Formula) -> Option<Formula> {
        let operation = match self.operation() {
            Operation::Min => Operation::Min,
            Operation::Max => Operation::Max,
            _ => return None,
        };
        let bare = |it: &Formula| match it.parts().contains(&value) {
            true => it.without_step(value).unwrap_or_else(|| value.clone()),
            false => it.clone(),
        };
        Some(Formula::new(operation, Vec::from_iter(self.operands().iter().map(bare))))
    }

    /// If this only compares `value` with a limit: whether it keeps it above that.
    pub fn is_floor_of(&self, value: &Formula) -> Option<bool> {
        let [high, low] = match (self.operation(), self.operands()) {
            (Operation::Not, [inner]) => return inner.is_floor_of(value).map(|it| !it),
            (Operation::Binary(Binary::Greater | Binary::GreaterOrEqual), [high, low]) => [high, low],
            (Operation::Binary(Binary::Less | Binary::LessOrEqual), [low, high]) => [high, low],
            _ => return None,
        };
        let limits = |limit: &Formula, other| other == value && !limit.parts().contains(&value);
        (limits(low, high) || limits(high, low)).then_some(high == value)
    }

    /// Whether it is `list[x % #list + 1]`.
    pub fn goes_round_a_list(&self) -> bool {
        let [list, key] = self.operands() else { return false };
        let Some(x) = key.operands().first().and_then(|it| it.operands().first()) else { return false };
        let place = x.clone().binary(Binary::Modulo, Formula::new(Operation::Length, [list.clone()]));
        *self == list.entry(place.binary(Binary::Add, Formula::constant(Packed::number(1.0))))
    }

    pub fn note_edit(&self) {
        if let Operation::Literal { is_edited } = self.operation() {
            is_edited.set(true);
        }
    }
}

impl Ord for Formula {
    fn cmp(&self, other: &Formula) -> Ordering {
        self.0.spelling.cmp(&other.0.spelling)
    }
}

impl PartialOrd for Formula {
    fn partial_cmp(&self, other: &Formula) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Formula {
    fn eq(&self, other: &Formula) -> bool {
        self.0.spelling == other.0.spelling
    }
}

impl Eq for Formula {}

impl Hash for Formula {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.spelling.hash(hasher);
    }
}
