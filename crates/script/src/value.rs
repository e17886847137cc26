//! Turns [`Packed`] values into Luau values and back.

use crate::luau::{Kind, Known, Slot, Stack};
use crate::meter::Stop;
use crate::records;
use lanternfall_model::limits::{VALUE_BYTES, VALUE_DEPTH};
use lanternfall_model::packed::Writer;
use lanternfall_model::{Code, Error, Packed, Value};
use smallvec::SmallVec;
use std::fmt::Display;

const VALUE_COST: usize = 15;
const TABLE_COST: usize = 30;
/// Longer text counts as memory even if the VM already holds it, because it can make a single step slow.
const LONG_TEXT_BYTES: usize = 1 << 10;

/// Pushes a private copy of an encoded value.
pub fn push(stack: Stack, bytes: &[u8]) -> Result<(), Stop> {
    match Value::read(bytes) {
        Value::Nil => stack.push_nil(),
        Value::Bool(value) => stack.push_bool(value),
        Value::Number(value) => stack.push_number(value),
        Value::Text(text) => {
            if text.len() > LONG_TEXT_BYTES {
                stack.meter().allocated(text.len(), true);
            }
            stack.push_text(text);
        }
        Value::List(elements) => {
            let count = elements.count();
            stack.meter().work(TABLE_COST + count * VALUE_COST)?;
            push_list(stack, count);
            for (index, element) in elements.enumerate() {
                push(stack, element)?;
                stack.set_element(-2, index + 1);
            }
        }
        Value::Map(fields) => {
            let count = fields.count();
            stack.meter().work(TABLE_COST + count * 3 * VALUE_COST)?;
            stack.reserve(4);
            records::push(stack, count);
            for (key, value) in fields {
                stack.push_text(key);
                push(stack, value)?;
                stack.set(-3);
            }
        }
    }
    Ok(())
}

/// Pushes a table that is encoded as a list even when it is empty or has gaps.
pub fn push_list(stack: Stack, capacity: usize) {
    stack.reserve(4);
    stack.push_table(capacity, 0);
    stack.push_known(Known::ListMark);
    stack.set_metatable(-2);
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
    fn from(cause: Cause) -> Box<Refusal> {
        Box::new(Refusal { cause, path: String::new() })
    }
}

impl Refusal {
    /// Whether encoding could go on if it were given the state.
    pub fn wants_state(&self) -> bool {
        matches!(self.cause, Cause::StateProxy)
    }

    fn inside(mut self: Box<Self>, step: impl Display) -> Box<Refusal> {
        self.path.insert_str(0, &step.to_string());
        self
    }

    /// `what` names the whole value.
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

/// Encodes the value in `slot`, which lies `depth` levels inside a larger one. `state` stands in for `self.state`.
pub fn encode(stack: Stack, slot: Slot, depth: usize, state: Option<&Packed>) -> Result<Packed, Box<Refusal>> {
    if stack.kind(slot) == Kind::Nil {
        return Ok(Packed::NIL);
    }
    let top = stack.top();
    let slot = if slot < 0 { top + slot + 1 } else { slot };
    let mut outcome = Ok(());
    let packed = Packed::build(|writer| {
        outcome = Encoder { stack, writer, state, depth, within: SmallVec::new() }.value(slot);
    });
    stack.meter().charge(packed.bytes().len() / 4);
    if packed.bytes().len() > VALUE_BYTES {
        outcome = Err(Cause::Large.into());
    }
    outcome.inspect_err(|_| stack.set_top(top)).map(|()| packed)
}

struct Encoder<'a> {
    stack: Stack<'a>,
    writer: &'a mut Writer,
    state: Option<&'a Packed>,
    depth: usize,
    /// The tables that are being written, outermost first.
    within: SmallVec<[usize; 8]>,
}

impl<'a> Encoder<'a> {
    fn value(&mut self, slot: Slot) -> Result<(), Box<Refusal>> {
        let stack = self.stack;
        if self.writer.bytes().len() > VALUE_BYTES {
            return Err(Cause::Large.into());
        }
        if self.depth + self.within.len() > VALUE_DEPTH {
            return Err(Cause::Deep.into());
        }
        match stack.kind(slot) {
            Kind::Nil => {}
            Kind::Bool => self.writer.bool(stack.is_true(slot)),
            Kind::Number => {
                self.writer.number(stack.number(slot).filter(|number| number.is_finite()).ok_or(Cause::NotFinite)?);
            }
            Kind::Text => self.writer.text(utf8(stack.text(slot))?),
            Kind::Table if stack.is(slot, Known::StateProxy) => self.copy(self.state.ok_or(Cause::StateProxy)?)?,
            Kind::Table if stack.is(slot, Known::SelfProxy) => return Err(Cause::SelfProxy.into()),
            Kind::Table => {
                let identity = stack.identity(slot);
                if self.within.contains(&identity) {
                    return Err(Cause::Cycle.into());
                }
                self.within.push(identity);
                self.table(slot)?;
                self.within.pop();
            }
            Kind::Function | Kind::Other => return Err(Cause::Type(stack.type_name(slot)).into()),
        }
        Ok(())
    }

    fn copy(&mut self, map: &Packed) -> Result<(), Box<Refusal>> {
        if self.depth + self.within.len() + height(map.bytes()) > VALUE_DEPTH {
            return Err(Cause::Deep.into());
        }
        self.writer.map();
        for (key, value) in map.fields() {
            self.writer.chunk(key);
            self.writer.chunk(value);
        }
        Ok(())
    }

    fn table(&mut self, table: Slot) -> Result<(), Box<Refusal>> {
        let stack = self.stack;
        stack.reserve(3);
        let mut keys: SmallVec<[(&'a [u8], usize); 8]> = SmallVec::new();
        let (mut elements, mut last_index, mut cursor) = (0, 0, 0);
        while stack.next_entry(table, &mut cursor) {
            match (stack.text(-2), stack.number(-2)) {
                (Some(key), _) => keys.push((key, cursor - 1)),
                (_, Some(index)) if index >= 1.0 && index == index as u32 as f64 => {
                    elements += 1;
                    last_index = last_index.max(index as usize);
                }
                _ => return Err(Cause::Keys.into()),
            }
            stack.pop(2);
        }
        let key_bytes: usize = keys.iter().map(|(key, _)| key.len()).sum();
        let sort_cost = keys.len() * 8 * keys.len().max(1).ilog2() as usize;
        let cost = TABLE_COST + (elements + keys.len()) * 3 * VALUE_COST + sort_cost;
        stack.meter().work(cost).map_err(Cause::Stopped)?;
        let marked = stack.has_metatable(table, Known::ListMark);
        if elements > 0 && (!keys.is_empty() || (elements < last_index && !marked)) {
            return Err(Cause::Keys.into());
        }
        if key_bytes.max(last_index) > VALUE_BYTES {
            return Err(Cause::Large.into());
        }
        let top = stack.top();
        if elements > 0 || (marked && keys.is_empty()) {
            self.writer.list();
            stack.meter().charge((last_index - elements) * VALUE_COST);
            for index in 1..=last_index {
                stack.get_element(table, index);
                self.nested(top + 1).map_err(|refusal| refusal.inside(format_args!("[{index}]")))?;
                stack.set_top(top);
            }
            return Ok(());
        }
        self.writer.map();
        keys.sort_unstable();
        for (key, mut cursor) in keys {
            self.writer.chunk(utf8(Some(key))?);
            stack.next_entry(table, &mut cursor);
            self.nested(top + 2).map_err(|refusal| refusal.inside(format_args!(".{}", excerpt(key))))?;
            stack.set_top(top);
        }
        Ok(())
    }

    fn nested(&mut self, slot: Slot) -> Result<(), Box<Refusal>> {
        let opened = self.writer.open();
        self.value(slot)?;
        self.writer.close(opened);
        Ok(())
    }
}

fn utf8(text: Option<&[u8]>) -> Result<&[u8], Cause> {
    text.filter(|text| text.is_ascii() || str::from_utf8(text).is_ok()).ok_or(Cause::NotUtf8)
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
pub fn look_alike(one: &[u8], other: &[u8]) -> bool {
    fn present<'a>(fields: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        fields.filter(|(_, value)| !value.is_empty())
    }
    if one == other {
        return true;
    }
    match (Value::read(one), Value::read(other)) {
        (Value::Number(one), Value::Number(other)) => one == other,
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
