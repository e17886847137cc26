//! What the walk knows of a value. Where paths meet, a register holds any one of a set of these.

use super::walk::Walk;
use super::{OBJECTS_MAX, Unshown, Walked};
use crate::luau::{Kind, Val};
use crate::plain::{Access, Reach};
use lanternfall_model::{Name, Value, format_name};
use smallvec::{SmallVec, smallvec};

/// A longer text names nothing.
pub const NAME_BYTES_MAX: usize = 1_024;
/// A set has a list's entries, and a few other values.
const MEMBERS_MAX: usize = OBJECTS_MAX + 8;
/// How far into a field's tables a target may lie.
const ROUTE_STEPS_MAX: usize = 4;
/// In advice, it stands for any id or key that a run would know at its first wait.
pub const SOME_NAME: Name = Name::new_static("...");

#[derive(Clone, Copy, PartialEq)]
pub enum Held<'a> {
    Nil,
    Bool(bool),
    /// A finite number.
    Number(f64),
    /// Text, a table or a function that exists already.
    Known(Val<'a>),
    /// A value that cannot run the script's code, nor lead to `self` or a store. It may be any table that has *escaped*.
    Data,
    /// Only in advice: data that would be `Known` in a run.
    Given,
    /// A place in `Walk::tables`.
    Made(usize),
    /// A place in `Walk::functions`.
    Closure(usize),
    /// What `pairs`, `ipairs` or a loop makes to go through a table.
    Iterator,
    /// The store of this name.
    Store(Val<'a>),
    /// A field's or a key's value, or something inside it, by its place in `Walk::routes`.
    Stored(usize),
    /// A whole field's value that was fetched for a count, since the last wait.
    Fetched(usize),
    /// The same, with something added or taken away.
    Sum(usize),
    /// A place in `Walk::sets`. No set is a member of another.
    OneOf(usize),
}

/// The way from a field or a key to a value inside it.
#[derive(Clone, PartialEq)]
pub struct Route<'a> {
    pub part: Reach,
    steps: SmallVec<[Step<'a>; 2]>,
    /// Only in advice: the first turn has fetched it, so a run would have the value itself.
    is_live: bool,
}

impl Route<'_> {
    /// The longest routes stand for all that are longer.
    pub fn depth(&self) -> usize {
        self.steps.len()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Step<'a> {
    Field(Val<'a>),
    Element(usize),
    AnyValue,
    AnyKey,
}

pub type Members<'a> = SmallVec<[Held<'a>; 2]>;

impl<'a> Held<'a> {
    pub fn of(value: Val<'a>) -> Held<'a> {
        match value.kind() {
            Kind::Nil => Held::Nil,
            Kind::Bool => Held::Bool(value.is_true()),
            _ if value.identity() != 0 => Held::Known(value),
            _ => value.number().or(value.loop_count().map(f64::from)).map_or(Held::Data, Held::of_number),
        }
    }

    pub fn of_number(number: f64) -> Held<'a> {
        if number.is_finite() { Held::Number(number) } else { Held::Data }
    }

    pub fn text(self) -> Option<Val<'a>> {
        match self {
            Held::Known(value) if value.text().is_some_and(|bytes| bytes.len() <= NAME_BYTES_MAX) => Some(value),
            _ => None,
        }
    }

    pub fn name(self) -> Option<Name> {
        self.text()?.utf8().map(Name::new)
    }

    /// Its place in a list, counted from 0.
    pub fn place(self) -> Option<usize> {
        let Held::Number(number) = self else { return None };
        (number >= 1.0 && number.fract() == 0.0).then(|| number as usize - 1)
    }

    pub fn route(self) -> Option<usize> {
        if let Held::Stored(route) | Held::Fetched(route) | Held::Sum(route) = self { Some(route) } else { None }
    }
}

impl<'a> Walk<'a> {
    pub fn members(&mut self, held: Held<'a>) -> Members<'a> {
        let Held::OneOf(set) = held else { return smallvec![held] };
        if self.can_afford(self.sets[set].len()) { Members::from_slice(&self.sets[set]) } else { smallvec![Held::Data] }
    }

    /// A value that is either of two. It is the first if that covers the second, so that loops come to rest.
    pub fn either(&mut self, one: Held<'a>, other: Held<'a>) -> Held<'a> {
        if one == other {
            return one;
        }
        let mut members = self.members(one);
        let before = members.len();
        for mut member in self.members(other) {
            if !self.can_afford(members.len() / 16) {
                return Held::Data;
            }
            // A counter would otherwise add one number in each round.
            if matches!(member, Held::Number(_))
                && !members.contains(&member)
                && members.iter().any(|it| matches!(it, Held::Number(_)))
            {
                member = Held::Data;
            }
            if !members.contains(&member) {
                members.push(member);
            }
        }
        if members.len() == before { one } else { self.one_of(members.into_vec()) }
    }

    pub fn one_of(&mut self, members: Vec<Held<'a>>) -> Held<'a> {
        match members[..] {
            [] => Held::Nil,
            [only] => only,
            _ => {
                self.sets.push(members);
                Held::OneOf(self.sets.len() - 1)
            }
        }
    }

    /// The result of an operation that the walk does not carry out.
    pub fn computed(&self) -> Held<'a> {
        if self.is_rehearsing() { Held::Given } else { Held::Data }
    }

    pub fn route_to(&mut self, part: Reach) -> usize {
        self.add_route(Route { part, steps: SmallVec::new(), is_live: self.is_rehearsing() })
    }

    pub fn inside(&mut self, route: usize, step: Step<'a>) -> Held<'a> {
        let mut route = self.routes[route].clone();
        if route.steps.len() <= ROUTE_STEPS_MAX {
            route.steps.push(step);
        }
        Held::Stored(self.add_route(route))
    }

    fn add_route(&mut self, route: Route<'a>) -> usize {
        self.steps += self.routes.len() / 8;
        self.routes.iter().position(|known| *known == route).unwrap_or_else(|| {
            self.routes.push(route);
            self.routes.len() - 1
        })
    }

    /// Any use of a field's value but a count reads the field.
    pub fn read_route(&mut self, route: usize) {
        if !self.routes[route].is_live || self.is_rehearsing() {
            self.note(self.routes[route].part.clone(), Access::Reads);
        }
    }

    /// A fetch that begins no count reads its field, even if nothing uses the value. The running turn sees it so too.
    pub fn read_fetched(&mut self, held: Held<'a>) -> Held<'a> {
        for member in self.members(held) {
            if let (Held::Fetched(route), false) = (member, self.is_rehearsing()) {
                self.read_route(route);
            }
        }
        self.settle(held)
    }

    /// The keys or fields that a value may name. None if any of them is not known.
    pub fn keys(&mut self, held: Held<'a>) -> Option<SmallVec<[Name; 1]>> {
        let members = self.members(held).into_iter().filter(|member| *member != Held::Nil);
        let keys: Option<_> =
            members.map(|member| if self.is_given(member) { Some(SOME_NAME) } else { member.name() }).collect();
        self.has_lacked_name |= keys.is_none();
        keys
    }

    /// In advice: whether a run would know the value at its first wait.
    fn is_given(&self, held: Held<'a>) -> bool {
        held == Held::Given
            || (held == Held::Data && self.is_rehearsing())
            || held.route().is_some_and(|route| self.routes[route].is_live)
    }

    /// The objects or handlers that a value may name. A value that is no text makes its call fail, and so names none.
    pub fn targets(&mut self, held: Held<'a>) -> Walked<Vec<Name>> {
        let mut names = Vec::new();
        for member in self.members(held) {
            match member {
                Held::Stored(route) | Held::Fetched(route) => self.follow_route(route, &mut names)?,
                _ if self.is_given(member) => names.push(SOME_NAME),
                Held::Data | Held::Sum(_) => return Err(Unshown::Target),
                _ => names.extend(member.name()),
            }
        }
        if names.len() > MEMBERS_MAX { Err(Unshown::TooLarge) } else { Ok(names) }
    }

    fn follow_route(&mut self, route: usize, names: &mut Vec<Name>) -> Walked<()> {
        self.read_route(route);
        let Route { part, steps, is_live } = self.routes[route].clone();
        let field = match part {
            Reach::Field(field) if steps.len() <= ROUTE_STEPS_MAX => field,
            _ if is_live => SOME_NAME,
            _ => return Err(Unshown::Target),
        };
        if !is_live && !self.found.routes.contains(&field) {
            self.found.routes.push(field.clone());
        }
        if self.trail.is_some() {
            let is_same_in_each_run = steps.is_empty() && field != SOME_NAME;
            names.push(if is_same_in_each_run { format_name!("self.state.{field}") } else { SOME_NAME });
            return Ok(());
        }
        let mut values = vec![Value::read(self.state.field(field.as_bytes()))];
        self.spend(self.state.bytes().len() / 256)?;
        for step in steps {
            values = values.into_iter().flat_map(|value| take_step(value, step)).collect();
            self.spend(values.len())?;
        }
        let text = |value: Value<'a>| if let Value::Text(text) = value { std::str::from_utf8(text).ok() } else { None };
        names.extend(values.into_iter().filter_map(text).map(Name::new));
        Ok(())
    }
}

fn take_step<'a>(value: Value<'a>, step: Step) -> Vec<Value<'a>> {
    match (value, step) {
        (Value::Map(fields), Step::Field(name)) => {
            fields.filter(|(key, _)| Some(*key) == name.text()).map(|(_, value)| Value::read(value)).collect()
        }
        (Value::Map(fields), Step::AnyValue) => fields.map(|(_, value)| Value::read(value)).collect(),
        (Value::Map(fields), Step::AnyKey) => fields.map(|(key, _)| Value::Text(key)).collect(),
        (Value::List(mut elements), Step::Element(at)) => elements.nth(at).map(Value::read).into_iter().collect(),
        (Value::List(elements), Step::AnyValue) => elements.map(Value::read).collect(),
        _ => Vec::new(),
    }
}
