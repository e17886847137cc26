//! What a write does to its object's fields.

use crate::ledger::Object;
use lanternfall_model::packed::Fields;
use lanternfall_model::protocol::Write;
use lanternfall_model::{Code, Error, Packed, Value, whole};
use std::iter::Peekable;

/// Passes the fields up to this one, and gives its value if it is there.
fn advance_to<'a>(fields: &mut Peekable<Fields<'a>>, field: &[u8]) -> Option<&'a [u8]> {
    while fields.next_if(|(name, _)| *name < field).is_some() {}
    fields.next_if(|(name, _)| *name == field).map(|(_, value)| value)
}

/// The fields that a write sets, with its additions worked out.
pub fn patch_of(object: &Object, write: &Write) -> Result<Packed, Error> {
    if let Some(wanted) = write.if_version.filter(|wanted| *wanted != object.version) {
        return Err(Code::Conflict.because(format!("the version is {}, not {wanted}", object.version)));
    }
    if !write.add.has_fields() {
        return Ok(write.set.clone());
    }
    object.state.prefetch_for_change();
    let (mut kept, mut set, mut failed) = (object.state.fields().peekable(), write.set.fields().peekable(), None);
    let patch = write.set.merge(&write.add, |field, _, amount, writer| {
        let old = advance_to(&mut set, field).or_else(|| advance_to(&mut kept, field)).unwrap_or_default();
        let sum = match (Value::read(old), Value::read(amount)) {
            (Value::Nil, Value::Number(amount)) => whole::add(0.0, amount),
            (Value::Number(old), Value::Number(amount)) => whole::add(old, amount),
            _ => return failed = Some((field.to_vec(), "it does not hold a number".into())),
        };
        match sum {
            Some(sum) => writer.number(sum),
            None => failed = Some((field.to_vec(), whole::too_large("the sum").message)),
        }
    });
    match failed {
        Some((field, why)) => {
            Err(Code::Invalid.because(format!("cannot add to `{}`: {why}", String::from_utf8_lossy(&field))))
        }
        None => Ok(patch),
    }
}
