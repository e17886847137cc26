//! Follows values through the registers of one function.

use super::builtins;
use super::values::{Cell, List, Origin, Value, Values, WIDTH, list_of, skip};
use super::{FunctionId, Key, successors};
use crate::bytecode::op::{self, Instruction};
use crate::bytecode::{Constant, Function, scan};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Default)]
struct Register {
    value: Value,
    /// Whether a closure can set it too.
    is_shared: bool,
}

struct Flow<'v, 'a> {
    values: &'v mut Values<'a>,
    id: FunctionId,
    function: &'a Function<'a>,
    registers: Vec<Register>,
    /// The results that the last instruction left open, and the register of the first.
    open: (usize, List),
    /// The closure that the next `CAPTURE` is for, and how many it has had.
    closure: (FunctionId, u8),
    /// The string that the last instruction loaded, and its register.
    literal: Option<(usize, Key)>,
}

/// Calls `followed` after each instruction that can be reached. The last call for a position knows the most.
pub fn follow(values: &mut Values, id: FunctionId, mut followed: impl FnMut(&mut Values, usize)) {
    let function = values.program.function(id);
    values.at = (id, 0);
    values.sets.steps += function.code.len() / 8;
    // The spare registers are for a loop's missing variables.
    let mut registers = vec![Register::default(); usize::from(function.header[0]) + 2];
    for at in 0..function.header[1] {
        registers[usize::from(at)].value = values.read(Cell::Argument(id, at.min(WIDTH as u8 - 1)));
    }
    let targets: BTreeSet<_> = function.instructions().filter_map(|(at, jump)| jump.target(at)).collect();
    let (mut arrivals, mut pending) = (BTreeMap::from([(0, registers)]), BTreeSet::from([0]));
    while let Some(start) = pending.pop_first() {
        let registers = arrivals[&start].clone();
        let mut flow =
            Flow { values, id, function, registers, open: Default::default(), closure: (0, 0), literal: None };
        let mut next = Some(start);
        while let Some(position) = next.take().filter(|_| !flow.values.sets.is_spent()) {
            flow.values.at = (id, position as u32);
            flow.step(position, function.code[position]);
            followed(flow.values, position);
            for successor in successors(function, position) {
                if !targets.contains(&successor) {
                    next = Some(successor);
                    continue;
                }
                flow.values.sets.steps += flow.registers.len() / 2;
                let mut has_grown = !arrivals.contains_key(&successor);
                let known = arrivals.entry(successor).or_insert_with(|| flow.registers.clone());
                for (known, register) in known.iter_mut().zip(&flow.registers) {
                    has_grown |= flow.values.sets.grow(&mut known.value, register.value);
                    has_grown |= register.is_shared && !std::mem::replace(&mut known.is_shared, true);
                }
                pending.extend(has_grown.then_some(successor));
            }
        }
    }
}

impl Flow<'_, '_> {
    fn get(&mut self, at: usize) -> Value {
        let Register { value, is_shared } = self.registers[at];
        let shared = if is_shared { self.values.read(Cell::Variable(self.id, at as u8)) } else { Value::EMPTY };
        self.values.sets.union(value, shared)
    }

    fn put(&mut self, at: usize, value: Value) {
        self.registers[at].value = value;
        if self.registers[at].is_shared {
            self.values.write(Cell::Variable(self.id, at as u8), value);
        }
    }

    fn any_of(&mut self, registers: impl IntoIterator<Item = usize>) -> Value {
        registers.into_iter().fold(Value::EMPTY, |all, at| {
            let value = self.get(at);
            self.values.sets.union(all, value)
        })
    }

    fn operate(&mut self, registers: impl IntoIterator<Item = usize>) -> Value {
        let operands = self.any_of(registers);
        self.values.operate(operands)
    }

    /// Luau gives a count plus one, or 0 for a list that ends in open results.
    fn get_list(&mut self, first: usize, count: usize) -> List {
        let (end, rest) = if count == 0 { self.open } else { (first + count - 1, List::default()) };
        self.values.sets.steps += end.saturating_sub(first);
        (first..end).rev().fold(rest, |list, at| {
            let value = self.get(at);
            self.values.prepend(value, list)
        })
    }

    fn put_list(&mut self, first: usize, count: usize, list: List) {
        self.open = (first, list);
        self.values.sets.steps += count;
        (0..count.saturating_sub(1)).for_each(|at| self.put(first + at, list[at.min(WIDTH - 1)]));
    }

    fn text(&mut self, constant: u32) -> Key {
        self.values.key(self.values.program.chunk(self.id).text_constant(self.function, constant))
    }

    fn global(&mut self, position: usize) -> Value {
        let path = scan::global_path(self.values.program.chunk(self.id), self.function, position).unwrap_or_default();
        let key = self.values.key(path[0]);
        let found = [self.values.read(Cell::Global(key)), self.values.sets.of(builtins::global(path[0]).as_slice())];
        path[1..].iter().fold(self.values.sets.union_of(found), |table, name| {
            let key = self.values.key(name);
            self.values.get(table, Some(key), Value::EMPTY)
        })
    }

    fn upvalue(&mut self, number: u8) -> Value {
        let captured = self.values.read(Cell::Upvalue(self.id, number));
        match self.values.sets.members(captured).next() {
            Some(Origin::Variable(function, register)) => self.values.read(Cell::Variable(function, register)),
            _ => captured,
        }
    }

    fn capture(&mut self, kind: u8, source: u8) {
        let captured = match kind {
            op::CAPTURE_UPVALUE => self.values.read(Cell::Upvalue(self.id, source)),
            op::CAPTURE_VARIABLE => {
                let register = &mut self.registers[usize::from(source)];
                register.is_shared = true;
                self.values.write(Cell::Variable(self.id, source), register.value);
                self.values.just(Origin::Variable(self.id, source))
            }
            _ => self.get(source.into()),
        };
        self.values.write(Cell::Upvalue(self.closure.0, self.closure.1), captured);
        self.closure.1 = self.closure.1.wrapping_add(1);
    }

    fn close(&mut self, number: usize) -> Value {
        self.closure = (self.values.program.sibling(self.id, number), 0);
        self.values.just(Origin::Closure(self.closure.0))
    }

    fn give_back(&mut self, results: List) {
        (0..).zip(results).for_each(|(at, value)| self.values.write(Cell::Result(self.id, at), value));
        let handlers = self.values.read(Cell::Handlers);
        if self.values.sets.has(handlers, Origin::Closure(self.id)) {
            self.values.encode(results[0]);
        }
    }

    /// A loop has an iterator or a table, two arguments for it, and then its variables.
    fn next_round(&mut self, first: usize, variables: usize) {
        let [iterator, state, control] = [0, 1, 2].map(|at| self.get(first + at));
        let (called, listed) = (self.values.call(iterator, list_of([state, control])), self.values.next(iterator));
        let results = self.values.either(called, listed);
        self.put(first + 2, results[0]);
        self.put_list(first + 3, variables + 1, results);
    }

    fn step(&mut self, position: usize, instruction: Instruction) {
        let [a, b, c] = [instruction.a(), instruction.b(), instruction.c()].map(usize::from);
        let (function, literal) = (self.function, self.literal.take());
        let operand = || function.code[position + 1].0;
        self.values.sets.steps += 2;
        let result = match instruction.op() {
            op::MOVE => self.get(b),
            op::LOADK => {
                let constant = instruction.0 >> 16;
                if let Some(Constant::Text(_)) = function.constants.get(constant as usize) {
                    self.literal = Some((a, self.text(constant)));
                }
                Value::EMPTY
            }
            op::LOADNIL..op::LOADK | op::LOADKX | op::NOT => Value::EMPTY,
            op::GETGLOBAL | op::GETIMPORT => self.global(position),
            op::SETGLOBAL => {
                let (key, value) = (self.text(operand()), self.get(a));
                return self.values.write(Cell::Global(key), value);
            }
            op::GETUPVAL => self.upvalue(instruction.b()),
            op::SETUPVAL => {
                let (captured, value) = (self.values.read(Cell::Upvalue(self.id, instruction.b())), self.get(a));
                if let Some(Origin::Variable(function, register)) = self.values.sets.members(captured).next() {
                    self.values.write(Cell::Variable(function, register), value);
                }
                return;
            }
            op::CLOSEUPVALS => {
                self.values.sets.steps += self.registers.len() / 4;
                return (a..self.registers.len()).for_each(|at| {
                    self.registers[at] = Register { value: self.get(at), is_shared: false };
                });
            }
            op::GETTABLE..=op::SETTABLEN | op::NAMECALL => {
                let is_named = matches!(instruction.op(), op::GETTABLEKS | op::SETTABLEKS | op::NAMECALL);
                let is_computed = matches!(instruction.op(), op::GETTABLE | op::SETTABLE);
                let (table, key) = (self.get(b), is_named.then(|| self.text(operand())));
                let computed = self.any_of(is_computed.then_some(c));
                if matches!(instruction.op(), op::SETTABLE | op::SETTABLEKS | op::SETTABLEN) {
                    let value = self.get(a);
                    return self.values.set(table, key, computed, value);
                }
                if instruction.op() == op::NAMECALL {
                    self.put(a + 1, table);
                }
                self.values.get(table, key, computed)
            }
            op::NEWTABLE => self.values.new_table(),
            op::DUPTABLE => match function.constants[instruction.d() as usize] {
                Constant::Other(template) => self.values.shaped_table(template),
                _ => self.values.new_table(),
            },
            op::SETLIST => {
                let (table, entries) = (self.get(a), self.get_list(b, c));
                let entries = self.values.sets.union_of(entries);
                return self.values.set_any(table, entries);
            }
            op::NEWCLOSURE => self.close(function.children[instruction.d() as usize]),
            op::DUPCLOSURE => match function.constants[instruction.d() as usize] {
                Constant::Closure(number) => self.close(number),
                _ => return self.values.sets.give_up(),
            },
            op::CAPTURE => return self.capture(instruction.a(), instruction.b()),
            op::CALL => {
                let (callee, arguments) = (self.get(a), self.get_list(a + 1, b));
                self.values.literal = literal.filter(|(register, _)| *register == a + 1).map(|(_, text)| text);
                let results = self.values.call(callee, arguments);
                self.values.literal = None;
                self.values.sets.steps += (self.registers.len() - a) / 16;
                self.registers[a..].fill(Register::default());
                return self.put_list(a, c, results);
            }
            op::RETURN => {
                let results = self.get_list(a, b);
                return self.give_back(results);
            }
            op::GETVARARGS => {
                let arguments = std::array::from_fn(|at| self.values.read(Cell::Argument(self.id, at as u8)));
                return self.put_list(a, b, skip(arguments, function.header[1].into()));
            }
            op::AND | op::OR => self.any_of([b, c]),
            op::ANDK | op::ORK => self.get(b),
            op::ADD..op::ADDK | op::IDIV => self.operate([b, c]),
            op::ADDK..=op::POWK | op::IDIVK | op::MINUS | op::LENGTH => self.operate([b]),
            op::SUBRK | op::DIVRK => self.operate([c]),
            op::CONCAT => {
                // One step's result is the next one's operand.
                let mut operands = self.any_of(b..=c);
                loop {
                    let result = self.values.operate(operands);
                    if !self.values.sets.grow(&mut operands, result) {
                        break result;
                    }
                }
            }
            op::JUMPIFEQ..=op::JUMPIFNOTLT => {
                self.operate([a, operand() as usize & 0xff]);
                return;
            }
            op::FORGPREP | op::FORGPREP_INEXT | op::FORGPREP_NEXT => {
                let given = self.get_list(a, 4);
                let methods = self.values.metamethod(given[0], "__iter");
                let made = self.values.call(methods, list_of([given[0]]));
                let either = self.values.either(given, made);
                return self.put_list(a, 4, either);
            }
            op::FORGLOOP => return self.next_round(a, operand() as usize & 0xff),
            op::NOP | op::PREPVARARGS | op::FORNPREP | op::FORNLOOP => return,
            op::JUMP..=op::JUMPIFNOT | op::JUMPX | op::JUMPXEQKNIL..=op::JUMPXEQKS => return,
            // A fast call does what the plain call after it does.
            _ if instruction.fallback_call(position).is_some() => return,
            _ => return self.values.sets.give_up(),
        };
        self.put(a, result);
    }
}
