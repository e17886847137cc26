//! Makes a stored handler's old test again, on what a rival has left.
//!
//! If it comes out the same, the handler acts as if it had repeated the test after its wait, which a deploy would accept.

use super::Part;
use super::formula::{Formula, Operation};
use super::reasons::Reason;
use crate::state::State;
use lanternfall_luau::syntax::Binary;
use lanternfall_model::{Name, Packed, Value};
use std::cell::Cell;

/// For all the tests of one change. What is left then counts as unknown.
const STEPS_MAX: usize = 100_000;
/// In the engine's units.
const STEP_COST: usize = 20;

/// All that a formula may be made from.
pub struct Facts<'a> {
    pub part: Part<'a>,
    /// Of that part, as the handler last saw it and as it is.
    pub values: [&'a [u8]; 2],
    /// The other fields, as the handler last saw them and as they are. A replay has only the former.
    pub state: &'a State,
    pub object: Option<&'a Packed>,
    /// The avatar and the arguments, unless the handler may have edited them.
    pub event: Option<(&'a Option<Name>, &'a Packed)>,
    pub steps: Cell<usize>,
}

impl Facts<'_> {
    pub fn cost(&self) -> u64 {
        (STEP_COST * self.steps.get().min(STEPS_MAX)) as u64
    }
}

#[derive(Clone)]
enum Datum<'a> {
    Stored(Value<'a>),
    Something,
    Joined(Vec<u8>),
    Literal(&'a [Formula]),
    State,
    Store(Vec<u8>),
    Event,
}

impl Datum<'_> {
    fn is_true(&self) -> bool {
        !matches!(self, Datum::Stored(Value::Nil | Value::Bool(false)))
    }

    fn number(&self) -> Option<f64> {
        if let Datum::Stored(Value::Number(number)) = self { Some(*number) } else { None }
    }

    fn text(&self) -> Option<&[u8]> {
        match self {
            Datum::Stored(Value::Text(text)) => Some(text),
            Datum::Joined(text) => Some(text),
            _ => None,
        }
    }

    /// As `..` spells it, if it is text or a small count.
    fn spelled(&self) -> Option<Vec<u8>> {
        let count = self.number().filter(|it| it.to_bits() == f64::from(*it as u32).to_bits());
        self.text().map(Vec::from).or(count.map(|count| count.to_string().into()))
    }

    /// None for two tables.
    fn equals(&self, other: &Datum) -> Option<bool> {
        use Value::{Bool, Nil, Number};
        match (self, other) {
            (Datum::Stored(Nil), it) | (it, Datum::Stored(Nil)) => Some(matches!(it, Datum::Stored(Nil))),
            (Datum::Something, _) | (_, Datum::Something) => None,
            (Datum::Stored(Bool(one)), Datum::Stored(Bool(other))) => Some(one == other),
            (Datum::Stored(Number(one)), Datum::Stored(Number(other))) => Some(one == other),
            (Datum::Stored(Bool(_) | Number(_)), _) | (_, Datum::Stored(Bool(_) | Number(_))) => Some(false),
            _ => self.text().or(other.text()).map(|_| self.text() == other.text()),
        }
    }
}

/// One working out of a formula. Each of its methods gives None for what it does not know, and for what would raise.
#[derive(Clone, Copy)]
struct Trial<'a> {
    facts: &'a Facts<'a>,
    /// What is taken as it is now. All else is as it was.
    subject: Option<&'a Formula>,
    is_new: bool,
    member: Option<(&'a Formula, &'a [u8])>,
}

impl Reason {
    /// The handler may go on with the old values beside the subject or with the new, so it must stand with both.
    pub fn stands(&self, facts: &Facts) -> bool {
        let old = Trial { facts, subject: None, is_new: false, member: None };
        [Trial { subject: Some(&self.subject), ..old }, Trial { is_new: true, ..old }].into_iter().all(|new| {
            let is_true =
                |condition| new.outcomes(condition).is_some_and(|all| !all.is_empty() && !all.contains(&false));
            let is_same =
                || new.outcomes(&self.condition).is_some_and(|now| Some(now) == old.outcomes(&self.condition));
            (if self.is_either_way { is_same() } else { is_true(&self.condition) })
                || self.is_within_bounds.iter().chain(&self.leads_away).any(is_true)
        })
    }
}

impl<'a> Trial<'a> {
    fn spend(self, steps: usize) -> Option<()> {
        self.facts.steps.set(self.facts.steps.get() + steps);
        (self.facts.steps.get() <= STEPS_MAX).then_some(())
    }

    /// One for each member, if a loop has made the test.
    fn outcomes(self, condition: &'a Formula) -> Option<Vec<bool>> {
        let outcome = |member| Trial { member, ..self }.value(condition).map(|it| it.is_true());
        let Some(each) = condition.parts().into_iter().find(|it| matches!(it.operation(), Operation::Member)) else {
            return Some(vec![outcome(None)?]);
        };
        let is_new = self.is_new || self.subject.is_some_and(|subject| subject.parts().contains(&each));
        match (Trial { is_new, ..self }).value(&each.operands()[0])? {
            Datum::Stored(Value::List(elements)) => elements.map(|it| outcome(Some((each, it)))).collect(),
            Datum::Stored(Value::Map(fields)) => fields.map(|(_, it)| outcome(Some((each, it)))).collect(),
            _ => None,
        }
    }

    fn value(mut self, formula: &'a Formula) -> Option<Datum<'a>> {
        self.spend(1)?;
        self.is_new |= self.subject == Some(formula);
        let operand = |at: usize| self.value(formula.operands().get(at)?);
        let number = |at| operand(at)?.number();
        let numbers = || (0..formula.operands().len()).map(number).collect::<Option<Vec<_>>>();
        Some(Datum::Stored(match formula.operation() {
            Operation::Unknown(_) => return None,
            Operation::Something(_) => return Some(Datum::Something),
            Operation::Constant(value) => value.value(),
            Operation::State => return Some(Datum::State),
            Operation::Event => return Some(Datum::Event),
            Operation::Store => return Some(Datum::Store(operand(0)?.text()?.into())),
            Operation::Literal { is_edited } => return (!is_edited.get()).then(|| Datum::Literal(formula.operands())),
            Operation::Entry => return self.entry(operand(0)?, &operand(1)?),
            Operation::Member => Value::read(self.member.filter(|(each, _)| each.is(formula))?.1),
            Operation::Length => self.length(operand(0)?)?,
            Operation::Find => {
                let (elements, wanted) = (self.elements(operand(0)?)?, operand(1)?);
                let is_wanted = elements.into_iter().map(|it| wanted.equals(&it)).collect::<Option<Vec<_>>>()?;
                is_wanted.iter().position(|it| *it).map_or(Value::Nil, |at| Value::Number((at + 1) as f64))
            }
            Operation::Not => Value::Bool(!operand(0)?.is_true()),
            Operation::Binary(operator @ (Binary::And | Binary::Or)) => {
                let left = operand(0)?;
                return if left.is_true() == (*operator == Binary::Or) { Some(left) } else { operand(1) };
            }
            Operation::Binary(Binary::Equal) => Value::Bool(operand(0)?.equals(&operand(1)?)?),
            Operation::Binary(Binary::Concatenate) => {
                let joined = [operand(0)?.spelled()?, operand(1)?.spelled()?].concat();
                return self.spend(joined.len() / 16).map(|()| Datum::Joined(joined));
            }
            Operation::Binary(operator) => arithmetic(*operator, number(0)?, number(1)?)?,
            Operation::Min => Value::Number(numbers()?.into_iter().reduce(f64::min)?),
            Operation::Max => Value::Number(numbers()?.into_iter().reduce(f64::max)?),
            Operation::Math(function, _) => Value::Number(function(number(0)?)),
            Operation::Choice => return operand(if operand(0)?.is_true() { 1 } else { 2 }),
        }))
    }

    fn changed_part(self) -> Option<&'a [u8]> {
        let bytes = self.facts.values[usize::from(self.is_new)];
        self.spend(bytes.len() / 64).map(|()| bytes)
    }

    fn entry(self, table: Datum<'a>, key: &Datum) -> Option<Datum<'a>> {
        let is_named = |name: &str| key.text() == Some(name.as_bytes());
        let bytes = match (table, self.facts.part) {
            _ if matches!(key, Datum::Something) => return None,
            (Datum::State, Part::Field(field)) if is_named(field) => self.changed_part()?,
            (Datum::State, _) if let Some(object) = self.facts.object.filter(|_| self.is_new) => {
                self.spend(object.bytes().len() / 64)?;
                object.field(key.text()?)
            }
            (Datum::State, _) => {
                let bytes = self.facts.state.unchanged(str::from_utf8(key.text()?).ok()?)?.bytes();
                self.spend(bytes.len() / 64).map(|()| bytes)?
            }
            (Datum::Store(name), Part::Key(store, key)) if name == store.as_bytes() && is_named(key) => {
                self.changed_part()?
            }
            (Datum::Event, _) if is_named("args") => {
                let bytes = self.facts.event?.1.bytes();
                self.spend(bytes.len() / 64).map(|()| bytes)?
            }
            (Datum::Event, _) if is_named("avatar") => {
                let avatar = self.facts.event?.0.as_ref();
                return Some(Datum::Stored(avatar.map_or(Value::Nil, |it| Value::Text(it.as_bytes()))));
            }
            (Datum::Stored(Value::Map(mut fields)), _) => {
                fields.find(|(name, _)| key.text() == Some(name)).unwrap_or_default().1
            }
            (Datum::Stored(Value::List(elements)), _) => {
                (1..).zip(elements).find(|(at, _)| key.number() == Some(f64::from(*at))).unwrap_or_default().1
            }
            (Datum::Literal(entries), _) => {
                for entry in entries.chunks(2).rev() {
                    if self.value(&entry[0])?.equals(key)? {
                        return self.value(&entry[1]);
                    }
                }
                &[]
            }
            _ => return None,
        };
        Some(Datum::Stored(Value::read(bytes)))
    }

    fn length(self, table: Datum<'a>) -> Option<Value<'a>> {
        match (table, self.facts.part) {
            (Datum::Store(name), Part::Store(store)) if name == store.as_bytes() => {
                self.changed_part().map(Value::read)
            }
            (table, _) => Some(Value::Number(self.elements(table)?.len() as f64)),
        }
    }

    /// Of a list with no gap.
    fn elements(self, list: Datum<'a>) -> Option<Vec<Datum<'a>>> {
        let element = |(at, entry): (u32, &'a [Formula])| {
            self.value(&entry[0])?.number().filter(|key| *key == f64::from(at)).and_then(|_| self.value(&entry[1]))
        };
        let elements = match list {
            Datum::Stored(Value::List(elements)) => elements.map(|it| Datum::Stored(Value::read(it))).collect(),
            Datum::Stored(Value::Map(_)) => Vec::new(),
            Datum::Literal(entries) => (1..).zip(entries.chunks(2)).map(element).collect::<Option<_>>()?,
            _ => return None,
        };
        self.spend(elements.len())?;
        elements.iter().all(|it| !matches!(it, Datum::Stored(Value::Nil))).then_some(elements)
    }
}

fn arithmetic(operator: Binary, left: f64, right: f64) -> Option<Value<'static>> {
    Some(match operator {
        Binary::Add => Value::Number(left + right),
        Binary::Subtract => Value::Number(left - right),
        Binary::Multiply => Value::Number(left * right),
        Binary::Divide => Value::Number(left / right),
        Binary::FloorDivide => Value::Number((left / right).floor()),
        Binary::Modulo => Value::Number(left - (left / right).floor() * right),
        Binary::Less => Value::Bool(left < right),
        Binary::LessOrEqual => Value::Bool(left <= right),
        Binary::Greater => Value::Bool(left > right),
        Binary::GreaterOrEqual => Value::Bool(left >= right),
        _ => return None,
    })
}
