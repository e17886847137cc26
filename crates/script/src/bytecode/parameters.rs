//! Finds how a handler uses `self` and `event`, so that the engine can give it cheaper ones.
//!
//! They arrive in registers 0 and 1. If the only instructions that may read such a register fetch a constant field
//! from it, those fields are all that the script can see of it. Any other use, or any doubt, counts as seeing all.

use super::op::{self, Instruction};
use super::{Chunk, Function};
use crate::Needs;

pub const SELF: u8 = 0;
const EVENT: u8 = 1;

pub fn needs(chunk: &Chunk, function: &Function) -> Needs {
    let of_self = fields_fetched(chunk, function, SELF).map_or(Needs::WHOLE_SELF, |_| Needs::NOTHING);
    match fields_fetched(chunk, function, EVENT) {
        Some(fields) => fields.into_iter().map(Needs::event_field).fold(of_self, Needs::with),
        None => of_self.with(Needs::WHOLE_EVENT),
    }
}

/// None if the function may do more with the parameter than fetch these.
fn fields_fetched<'a>(chunk: &Chunk<'a>, function: &Function, parameter: u8) -> Option<Vec<&'a str>> {
    let (&[_, parameters, _, takes_more], mut fields) = (function.header.first_chunk()?, Vec::new());
    if parameters <= parameter {
        return (takes_more == 0).then_some(fields);
    }
    for (position, instruction) in function.instructions() {
        let operand = (instruction.words() > 1).then(|| function.code[position + 1].0);
        if instruction.op() == op::GETTABLEKS && instruction.b() == parameter {
            fields.push(chunk.text_constant(function, operand?));
        } else if may_read(instruction, operand, parameter) {
            return None;
        }
    }
    Some(fields)
}

pub fn may_read(instruction: Instruction, operand: Option<u32>, register: u8) -> bool {
    let (a, b, c) = (instruction.a(), instruction.b(), instruction.c());
    let is_in_operand = |byte: usize| operand.is_some_and(|operand| operand.to_le_bytes()[byte] == register);
    match instruction.op() {
        op::LOADNIL..=op::LOADK | op::GETGLOBAL | op::GETUPVAL | op::GETIMPORT | op::JUMP | op::JUMPBACK => false,
        op::NEWCLOSURE | op::DUPCLOSURE | op::NEWTABLE | op::DUPTABLE | op::FASTCALL => false,
        op::MOVE | op::GETTABLEKS | op::GETTABLEN | op::NAMECALL | op::FASTCALL1 | op::FASTCALL2K => b == register,
        op::ADDK..=op::POWK | op::ANDK | op::ORK | op::NOT..=op::LENGTH | op::CAPTURE => b == register,
        op::SETTABLEKS | op::SETTABLEN => a == register || b == register,
        op::JUMPIF | op::JUMPIFNOT | op::JUMPXEQKNIL..=op::JUMPXEQKS => a == register,
        op::JUMPIFEQ..=op::JUMPIFNOTLT => a == register || is_in_operand(0),
        op::FASTCALL2 => b == register || is_in_operand(0),
        // These read a run of registers.
        op::RETURN => a <= register && (b == 0 || b - 1 > register - a),
        op::CALL | op::FORNPREP..=op::FORGPREP_INEXT | op::FORGPREP_NEXT | op::FORGPREP => a <= register,
        op::SETLIST => a == register || b <= register,
        op::CONCAT => b <= register,
        _ => [a, b, c].contains(&register) || is_in_operand(0) || is_in_operand(1),
    }
}
