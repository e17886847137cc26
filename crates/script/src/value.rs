//! Turns [`Packed`] values into Luau values and back.

use crate::luau::{Kind, Known, Stack, Table, Val};
use crate::meter::Stop;
use crate::records;
use lanternfall_model::limits::{VALUE_BYTES, VALUE_DEPTH};
use lanternfall_model::packed::{Elements, Fields, Writer};
use lanternfall_model::{Code, Error, Packed, Value};
use smallvec::SmallVec;
use std::fmt::Display;
use std::sync::LazyLock;

const VALUE_COST: usize = 15;
const TABLE_COST: usize = 30;
/// Longer text counts as memory even if the VM already holds it, because it can make a single step slow.
const LONG_TEXT_BYTES: usize = 1 << 10;

/// Makes a private copy of an encoded value.
#[inline(always)]
pub fn decode<'a>(stack: Stack<'a>, bytes: &[u8]) -> Result<Val<'a>, Stop> {
    Ok(match Value::read(bytes) {
        Value::Nil => Val::NIL,
        Value::Bool(value) => Val::of_bool(value),
        Value::Number(value) => Val::of_number(value),
        Value::Text(text) => {
            if text.len() > LONG_TEXT_BYTES {
                stack.meter().allocated(text.len(), true);
            }
            stack.new_text(text)
        }
        Value::List(elements) => decode_list(stack, elements)?.value(),
        Value::Map(fields) => decode_map(stack, fields)?.value(),
    })
}

fn decode_list<'a>(stack: Stack<'a>, elements: Elements) -> Result<Table<'a>, Stop> {
    let count = elements.count();
    stack.meter().work(TABLE_COST + count * VALUE_COST)?;
    let list = records::list(stack, count);
    for (at, element) in elements.enumerate() {
        list.set_element(stack, at, decode(stack, element)?);
    }
    Ok(list)
}

pub fn decode_map<'a>(stack: Stack<'a>, fields: Fields) -> Result<Table<'a>, Stop> {
    let count = fields.count();
    stack.meter().work(TABLE_COST + count * 3 * VALUE_COST)?;
    let map = records::map(stack, count);
    for (key, value) in fields.filter(|(_, value)| !value.is_empty()) {
        map.insert(stack, stack.key(key), decode(stack, value)?);
    }
    Ok(map)
}

#[inline]
pub fn push(stack: Stack, bytes: &[u8]) -> Result<(), Stop> {
    stack.push(decode(stack, bytes)?);
    Ok(())
}

/// Pushes a table that is encoded as a list even when it is empty or has gaps.
pub fn push_list(stack: Stack, capacity: usize) {
    // Not a record, because a script's top-level code gets here too, and has no end at which to give one back.
    let list = stack.new_table(capacity, 0);
    list.set_metatable(stack, Known::ListMark);
    stack.push(list.value());
}

#[derive(Debug)]
enum Cause {
    Type(&'static str),
    NotFinite,
    NotUtf8,
    Keys,
    Cycle,
    SelfProxy,
    StateProxy,
    Deep,
    Large,
    Stopped(Stop),
}

/// Why a value cannot be encoded, and where in it.
#[derive(Debug)]
pub struct Refusal {
    cause: Cause,
    path: String,
}

impl From<Cause> for Box<Refusal> {
    #[cold]
    fn from(cause: Cause) -> Box<Refusal> {
        Box::new(Refusal { cause, path: String::new() })
    }
}

impl Refusal {
    /// Whether encoding could go on if it were given the state.
    pub fn wants_state(&self) -> bool {
        matches!(self.cause, Cause::StateProxy)
    }

    #[cold]
    fn inside(mut self: Box<Self>, step: impl Display) -> Box<Refusal> {
        self.path.insert_str(0, &step.to_string());
        self
    }

    /// `what` names the whole value.
    #[cold]
    pub fn into_error(self, what: impl Display) -> Error {
        let problem = match self.cause {
            Cause::Type(name) => {
                &format!("is a {name}; values are nil, booleans, numbers, strings, lists and string-keyed tables")
            }
            Cause::NotFinite => "is not a finite number",
            Cause::NotUtf8 => "is not UTF-8 text",
            Cause::Keys => "must be either a list without gaps or a table whose keys are all strings",
            Cause::Cycle => "contains itself",
            Cause::SelfProxy => "is self; pass self.id or self.state",
            Cause::StateProxy => "is self.state itself; store table.clone(self.state)",
            Cause::Deep => return Code::Limit.because(format!("{what} is nested deeper than {VALUE_DEPTH} levels")),
            Cause::Large => return Code::Limit.because(format!("{what} is larger than {VALUE_BYTES} bytes")),
            Cause::Stopped(stop) => return stop.into(),
        };
        Code::Invalid.because(format!("{what}{} {problem}", self.path))
    }
}

/// Encodes a value that lies `depth` levels inside a larger one. `state` stands in for `self.state`.
#[inline(always)]
pub fn encode<'a>(
    stack: Stack<'a>,
    value: Val<'a>,
    depth: usize,
    state: Option<&Packed>,
) -> Result<Packed, Box<Refusal>> {
    static BOOLS: LazyLock<[Packed; 2]> =
        LazyLock::new(|| [false, true].map(|value| Packed::build(|writer| writer.bool(value))));
    match value.kind() {
        Kind::Nil => Ok(Packed::NIL),
        Kind::Bool => Ok(BOOLS[usize::from(value.is_true())].clone()),
        _ => write(stack, value, depth, state),
    }
}

fn write<'a>(stack: Stack<'a>, value: Val<'a>, depth: usize, state: Option<&Packed>) -> Result<Packed, Box<Refusal>> {
    let mut outcome = Ok(());
    let packed = Packed::build(|writer| outcome = Encoder { stack, writer, state, depth }.value(value, None));
    stack.meter().charge(packed.bytes().len() / 4);
    if packed.bytes().len() > VALUE_BYTES {
        outcome = Err(Cause::Large.into());
    }
    outcome.map(|()| packed)
}

/// The tables that are being written, innermost first.
struct Within<'a>(usize, Option<&'a Within<'a>>);

struct Encoder<'a, 'w> {
    stack: Stack<'a>,
    writer: &'w mut Writer,
    state: Option<&'w Packed>,
    depth: usize,
}

impl<'a> Encoder<'a, '_> {
    #[inline(always)]
    fn value(&mut self, value: Val<'a>, within: Option<&Within>) -> Result<(), Box<Refusal>> {
        if self.writer.bytes().len() > VALUE_BYTES {
            return Err(Cause::Large.into());
        }
        if self.depth > VALUE_DEPTH {
            return Err(Cause::Deep.into());
        }
        if let Some(number) = value.number() {
            self.writer.number(Some(number).filter(|number| number.is_finite()).ok_or(Cause::NotFinite)?);
            return Ok(());
        }
        match (value.kind(), value.table()) {
            (_, Some(table)) => self.table(table, within)?,
            (Kind::Nil, _) => {}
            (Kind::Bool, _) => self.writer.bool(value.is_true()),
            (Kind::Text, _) => self.writer.text(value.utf8().ok_or(Cause::NotUtf8)?.as_bytes()),
            _ => return Err(Cause::Type(self.stack.type_name_of(value)).into()),
        }
        Ok(())
    }

    fn copy(&mut self, map: &Packed) -> Result<(), Box<Refusal>> {
        if self.depth + height(map.bytes()) > VALUE_DEPTH {
            return Err(Cause::Deep.into());
        }
        self.writer.map();
        for (key, value) in map.fields() {
            self.writer.chunk(key);
            self.writer.chunk(value);
        }
        Ok(())
    }

    fn table(&mut self, table: Table<'a>, within: Option<&Within>) -> Result<(), Box<Refusal>> {
        let (stack, identity) = (self.stack, table.value().identity());
        if identity == stack.known(Known::StateProxy).identity() {
            return self.copy(self.state.ok_or(Cause::StateProxy)?);
        }
        if identity == stack.known(Known::SelfProxy).identity() {
            return Err(Cause::SelfProxy.into());
        }
        if std::iter::successors(within, |outer| outer.1).any(|outer| outer.0 == identity) {
            return Err(Cause::Cycle.into());
        }
        let mut fields: SmallVec<[(Val, Val); 8]> = SmallVec::new();
        let (mut elements, mut last_index, mut key_bytes) = (0, 0, 0);
        for at in (0..table.element_count()).filter(|at| table.element(*at).is_some_and(|element| !element.is_nil())) {
            (elements, last_index) = (elements + 1, at + 1);
        }
        for (key, value) in table.fields() {
            match (key.text(), key.number()) {
                (Some(text), _) => {
                    key_bytes += text.len();
                    fields.push((key, value));
                }
                (_, Some(index)) if index >= 1.0 && index == index as u32 as f64 => {
                    (elements, last_index) = (elements + 1, last_index.max(index as usize));
                }
                _ => return Err(Cause::Keys.into()),
            }
        }
        let fields = &mut fields[..];
        let sort_cost = fields.len() * 8 * fields.len().max(1).ilog2() as usize;
        let cost = TABLE_COST + (elements + fields.len()) * 3 * VALUE_COST + sort_cost;
        stack.meter().work(cost).map_err(Cause::Stopped)?;
        let marked = table.metatable() == stack.known(Known::ListMark).identity();
        if elements > 0 && (!fields.is_empty() || (elements < last_index && !marked)) {
            return Err(Cause::Keys.into());
        }
        if key_bytes.max(last_index) > VALUE_BYTES {
            return Err(Cause::Large.into());
        }
        let within = &Within(identity, within);
        self.depth += 1;
        if elements > 0 || (marked && fields.is_empty()) {
            self.writer.list();
            stack.meter().charge((last_index - elements) * VALUE_COST);
            for index in 1..=last_index {
                let element = stack.element(table, index);
                self.nested(element, within).map_err(|refusal| refusal.inside(format_args!("[{index}]")))?;
            }
        } else {
            self.writer.map();
            fields.sort_unstable_by_key(|(key, _)| key.text());
            for (key, value) in fields {
                let key = key.utf8().ok_or(Cause::NotUtf8)?.as_bytes();
                self.writer.chunk(key);
                self.nested(*value, within).map_err(|refusal| refusal.inside(format_args!(".{}", excerpt(key))))?;
            }
        }
        self.depth -= 1;
        Ok(())
    }

    #[inline(always)]
    fn nested(&mut self, value: Val<'a>, within: &Within) -> Result<(), Box<Refusal>> {
        let opened = self.writer.open();
        self.value(value, Some(within))?;
        self.writer.close(opened);
        Ok(())
    }
}

fn height(bytes: &[u8]) -> usize {
    let tallest = match Value::read(bytes) {
        Value::List(elements) => elements.map(height).max(),
        Value::Map(fields) => fields.map(|(_, value)| height(value)).max(),
        _ => None,
    };
    tallest.map_or(0, |height| height + 1)
}

/// The start of a script's text, for a message.
pub fn excerpt(text: &[u8]) -> impl Display {
    String::from_utf8_lossy(&text[..text.len().min(64)])
}

/// Whether a script could not tell two values apart: it sees no nulls, and `[]` is `{}`.
#[inline]
pub fn look_alike(one: &[u8], other: &[u8]) -> bool {
    match (Value::read(one), Value::read(other)) {
        (Value::Bool(one), Value::Bool(other)) => one == other,
        (Value::Number(one), Value::Number(other)) => one == other,
        values => one == other || tables_look_alike(values),
    }
}

fn tables_look_alike(values: (Value, Value)) -> bool {
    fn present<'a>(fields: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        fields.filter(|(_, value)| !value.is_empty())
    }
    match values {
        (Value::List(mut one), Value::List(mut other)) => loop {
            match (one.next(), other.next()) {
                (None, None) => break true,
                (one, other) if look_alike(one.unwrap_or_default(), other.unwrap_or_default()) => {}
                _ => break false,
            }
        },
        (Value::Map(one), Value::Map(other)) => {
            present(one).count() == present(other).count()
                && present(one).zip(present(other)).all(|(one, other)| one.0 == other.0 && look_alike(one.1, other.1))
        }
        (Value::List(mut list), Value::Map(map)) | (Value::Map(map), Value::List(mut list)) => {
            list.all(<[u8]>::is_empty) && present(map).next().is_none()
        }
        _ => false,
    }
}

/// Freezes the table on top and every table in it. It must have been encoded, so it is small and has no cycle.
pub fn freeze_encoded(stack: Stack) {
    stack.reserve(3);
    stack.freeze(-1);
    let mut cursor = 0;
    while stack.next_entry(-1, &mut cursor) {
        if stack.kind(-1) == Kind::Table {
            freeze_encoded(stack);
        }
        stack.pop(2);
    }
}
