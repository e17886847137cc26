//! Finds which fields of `event` a handler can see, so that the engine need not make the others.
//!
//! The event arrives in register 1. If the only instructions that may read that register fetch a constant field from
//! it, those fields are all that can be seen. Any other use, or any doubt, counts as seeing every field.

use super::op::{self, Instruction};
use super::{Chunk, Function};
use crate::EventFields;

const EVENT: u8 = 1;

pub fn fields_seen(chunk: &Chunk, function: &Function) -> EventFields {
    let &[_, parameters, _, takes_more] = function.header else { return EventFields::ALL };
    if parameters <= EVENT {
        return if takes_more == 0 { EventFields::NONE } else { EventFields::ALL };
    }
    function.instructions().fold(EventFields::NONE, |seen, (position, instruction)| {
        let operand = if instruction.words() > 1 { function.code[position + 1].0 } else { 0 };
        seen.with(match instruction.op() {
            op::GETTABLEKS if instruction.b() == EVENT => EventFields::named(chunk.text_constant(function, operand)),
            _ if may_read_event(instruction, operand) => EventFields::ALL,
            _ => EventFields::NONE,
        })
    })
}

fn may_read_event(instruction: Instruction, operand: u32) -> bool {
    let (a, b, c) = (instruction.a(), instruction.b(), instruction.c());
    match instruction.op() {
        op::LOADNIL..=op::LOADK | op::GETGLOBAL | op::GETUPVAL | op::GETIMPORT | op::JUMP | op::JUMPBACK => false,
        op::NEWCLOSURE | op::DUPCLOSURE | op::NEWTABLE | op::DUPTABLE | op::FASTCALL => false,
        op::MOVE | op::GETTABLEKS | op::GETTABLEN | op::NAMECALL | op::ADDK..=op::POWK | op::ANDK | op::ORK => {
            b == EVENT
        }
        op::SETTABLEKS | op::SETTABLEN => a == EVENT || b == EVENT,
        op::JUMPIF | op::JUMPIFNOT | op::JUMPXEQKNIL..=op::JUMPXEQKS => a == EVENT,
        op::JUMPIFEQ..=op::JUMPIFNOTLT => a == EVENT || operand as u8 == EVENT,
        // These read a run of registers.
        op::RETURN => a <= EVENT && (b == 0 || b - 1 > EVENT - a),
        op::CALL | op::FORNPREP..=op::FORGPREP_INEXT | op::FORGPREP_NEXT | op::FORGPREP => a <= EVENT,
        op::SETLIST => a == EVENT || b <= EVENT,
        op::CONCAT => b <= EVENT,
        _ => [a, b, c, operand as u8, (operand >> 8) as u8].contains(&EVENT),
    }
}
