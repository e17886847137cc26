//! What expressions give, and where assignments go.

use super::changes::Manner;
use super::effort;
use super::flow::Use;
use super::formula::{Formula, Operation};
use super::kept::replaced_state;
use super::values::{
    Cell, Closure, Key, Line, Place, ReadId, Referent, Scope, Table, TableId, Trend, Value, Values, Variable, symbol_of,
};
use super::walk::{Waits, Walk};
use lanternfall_luau::syntax::{Binary, Expression, Form, Function, Local, Unary};
use lanternfall_model::Packed;
use std::collections::BTreeSet;
use std::mem;

/// What a script may get from a library by a computed key, as far as the walk must know.
const MEMBERS: [&str; 6] = ["sleep", "all", "call", "store", "clear", "remove"];

/// The left side of an assignment, which Luau works out before the right.
enum Target<'t> {
    Variable(Cell),
    /// A table and a key.
    Entry(Box<[Value<'t>; 2]>, Line),
}

impl<'t> Walk<'t> {
    pub fn value(&mut self, expression: &'t Expression) -> Value<'t> {
        let value = self.nested(|walk| walk.evaluate(expression));
        self.charge(value.size());
        value
    }

    /// The last may give any number.
    pub fn values(&mut self, expressions: &'t [Expression]) -> Values<'t> {
        let Some((last, others)) = expressions.split_last() else { return Values::default() };
        let mut first: Vec<_> = others.iter().map(|expression| self.value(expression)).collect();
        let last = self.all_values(last);
        first.extend(last.first);
        Values { first, rest: last.rest }
    }

    fn all_values(&mut self, expression: &'t Expression) -> Values<'t> {
        let values = match &expression.form {
            Form::Varargs => self.varargs.clone(),
            Form::Call(callee, arguments) => self.nested(|walk| {
                let (callee, arguments) = (walk.value(callee), walk.values(arguments));
                walk.line.number = expression.line;
                walk.call(&callee, &arguments)
            }),
            Form::MethodCall(object, name, arguments) => self.nested(|walk| {
                let (object, arguments) = (walk.value(object), walk.values(arguments));
                walk.line.number = expression.line;
                let name = Value::data(walk.text(name));
                let method = walk.index(&object, &name);
                walk.call(&method, &arguments.after(object))
            }),
            _ => Values::of([self.value(expression)]),
        };
        self.charge(values.size());
        values
    }

    fn evaluate(&mut self, expression: &'t Expression) -> Value<'t> {
        self.line.number = expression.line;
        match &expression.form {
            Form::TooDeep => {
                self.give_up();
                Value::default()
            }
            Form::Nil => Value::default().with(Formula::constant(Packed::NIL)),
            Form::Boolean(value) => Value::data(Key::constant(value)).with(Formula::constant(Packed::bool(*value))),
            Form::Number(value) => Value::data(Key::constant((value + 0.0).to_bits())).with(number(*value)),
            Form::Text(text) => {
                self.charge(text.len() / 16);
                Value::data(str::from_utf8(text).map_or_else(|_| Key::constant(text), Key::text))
            }
            Form::Local(name) => {
                let cell = self.local(*name);
                self.variable(cell)
            }
            Form::Global(name) => {
                let key = self.text(name);
                match self.globals.get(&(self.line.file, key.symbol)) {
                    Some(cell) => self.variable(*cell),
                    None => key.text.map_or_else(Value::default, |name| builtin(name, None)),
                }
            }
            Form::Varargs | Form::Call(..) | Form::MethodCall(..) => self.all_values(expression).get(0).clone(),
            Form::Single(inner) => self.value(inner),
            Form::Index(table, key) => {
                let (table, key) = (self.table(table), self.value(key));
                self.index(&table, &key)
            }
            Form::Function(function) => self.closure(function),
            Form::Table(entries) => self.construct(entries),
            Form::Unary(operator, operand) => self.unary(*operator, operand),
            Form::Binary(operator, left, right) => {
                let left = self.value(left);
                self.binary(*operator, left, right)
            }
            Form::IfElse(parts) => self.either(parts),
            Form::Interpolation(parts) => {
                let parts = Values::of(Vec::from_iter(parts.iter().map(|part| self.value(part))));
                let text = self.compute("interpolation", &parts);
                Value { formula: Some(Formula::something(text.formula())), ..text }
            }
        }
    }

    /// Of what is only indexed. To pass through `scores` on the way to `scores.ada` tells a handler nothing.
    fn table(&mut self, expression: &'t Expression) -> Value<'t> {
        let table = self.value(expression);
        if let (Form::Index(..), Some(read)) = (&expression.form, table.sources.last())
            && table.places().any(|place| *place == self.reads[*read].place)
        {
            self.flow.pass_through(*read);
        }
        table
    }

    fn text(&mut self, text: &'t str) -> Key<'t> {
        self.charge(text.len() / 16);
        Key::text(text)
    }

    fn local(&mut self, name: Local) -> Cell {
        let mut in_sight = std::iter::successors(self.scope.0, |cell| self.variables[*cell].outer.0).enumerate();
        // A `continue` may have skipped a declaration that the condition of its `repeat` names.
        let (distance, cell) = in_sight.find(|(_, cell)| self.variables[*cell].name == name).unzip();
        self.charge(distance.unwrap_or(0) / 4);
        cell.unwrap_or_else(|| self.declare(name, Value::default()))
    }

    fn variable(&self, cell: Cell) -> Value<'t> {
        self.flow.assigned.get(&cell).unwrap_or(&self.variables[cell].value).clone()
    }

    pub fn closure(&mut self, function: &'t Function) -> Value<'t> {
        self.closures.push(Closure { function, scope: self.scope, file: self.line.file });
        Value::of(Referent::Closure(self.closures.len() - 1), self.unknown().symbol)
    }

    pub fn new_table(&mut self) -> (TableId, Value<'t>) {
        self.tables.push(Table::default());
        (self.tables.len() - 1, Value::of(Referent::Table(self.tables.len() - 1), self.unknown().symbol))
    }

    fn construct(&mut self, entries: &'t [(Option<Expression>, Expression)]) -> Value<'t> {
        let (table, value) = self.new_table();
        let (mut operands, mut positions) = (Vec::new(), (1..).map(|at: u32| number(at.into())));
        for (key, entry) in entries {
            let position = key.is_none().then(|| positions.next()).flatten();
            let may_be_many = matches!(entry.form, Form::Varargs | Form::Call(..) | Form::MethodCall(..));
            let (key, entries) = match key {
                Some(key) => (self.value(key), Values::of([self.value(entry)])),
                None => (Value::default(), self.all_values(entry)),
            };
            operands.extend([position.filter(|_| !may_be_many).unwrap_or(key.formula()), entries.get(0).formula()]);
            let rest = Some(entries.rest).filter(|rest| rest.size() > 0);
            entries.first.into_iter().chain(rest).for_each(|entry| self.store(table, &key, entry));
        }
        let literal = Formula::new(Operation::Literal { is_edited: false.into() }, operands);
        self.tables[table].literal = Some(literal.clone());
        value.with(literal)
    }

    fn unary(&mut self, operator: Unary, operand: &'t Expression) -> Value<'t> {
        let operand = self.value(operand);
        match operator {
            Unary::Not => {
                let formula = operand.formula().negated();
                Value { sources: operand.sources, ..Value::data(Key::computed(!operand.key.symbol)) }.with(formula)
            }
            Unary::Minus => {
                self.require(&operand);
                let formula = operand.formula().binary(Binary::Multiply, number(-1.0));
                self.compute("minus", &Values::of([operand])).with(formula)
            }
            Unary::Length => {
                self.require(&operand);
                self.run_metamethods(&Values::of([operand.clone()]));
                Value { sources: self.look_into(&operand, 1), ..Value::data(length_of(operand.key.symbol)) }
                    .with(Formula::new(Operation::Length, [operand.formula()]))
            }
        }
    }

    fn binary(&mut self, operator: Binary, mut left: Value<'t>, right: &'t Expression) -> Value<'t> {
        let skipped = matches!(operator, Binary::And | Binary::Or).then(|| self.fork());
        if skipped.is_some() && ends_in_call(right) {
            self.note_possible_test(&left);
        }
        let right = self.value(right);
        let mut formula = left.formula().binary(operator, right.formula());
        let (symbols, is_equality) =
            ((left.key.symbol, right.key.symbol), matches!(operator, Binary::Equal | Binary::NotEqual));
        if let Some(skipped) = skipped {
            self.join(skipped);
            let is_and = operator == Binary::And;
            let parts = [left.outcome(is_and), right.outcome(is_and)];
            let both = symbol_of((Binary::And, parts[0].symbol, parts[1].symbol));
            left.chosen_by.retain(|_| is_and);
            left.absorb(right);
            self.note_ages(&left.sources);
            left.key = Key::computed(if is_and { both } else { !both });
            self.conjunctions.insert((both, left.sources.clone()), parts);
            return left.with(formula);
        }
        if !is_equality {
            self.require(&left);
            self.require(&right);
        }
        let base = match operator {
            Binary::Add | Binary::Subtract | Binary::Concatenate if left.base.is_empty() => left.sources.clone(),
            Binary::Add | Binary::Subtract | Binary::Concatenate => left.base.clone(),
            _ => BTreeSet::new(),
        };
        let operands = Values::of([left, right]);
        let mut result = self.run_metamethods(&operands);
        result.sources.extend(operands.all().flat_map(|operand| &operand.sources));
        self.note_ages(&result.sources);
        let is_new = |read: &usize| self.flow.gap_after(*read).is_none();
        let (new, mut old): (BTreeSet<_>, BTreeSet<_>) = result.sources.iter().copied().partition(is_new);
        if effort::afford(old.len() * new.len() / 4) {
            old.retain(|old| !new.iter().any(|new| self.reads[*new].place.may_meet(&self.reads[*old].place)));
        }
        // A formula has only one age for each place.
        if new.len() + old.len() < result.sources.len() {
            formula = Formula::unknown(formula);
        }
        // To ask whether a value is still the same is no use of the old one.
        if is_equality && !new.is_empty() {
            // To compare it with anything else is a test, which no repeat renews.
            old.iter().for_each(|read| self.flow.note_read(*read, self.flow.gap_after(*read)));
            self.note_possible_test(&Value { sources: old, ..Value::worked_out(formula.clone()) });
            result.sources = new;
        }
        let swapped = (symbols.1, symbols.0);
        let symbol = match operator {
            Binary::NotEqual => !symbol_of((Binary::Equal, symbols)),
            Binary::GreaterOrEqual => !symbol_of((Binary::Less, symbols)),
            Binary::Greater => symbol_of((Binary::Less, swapped)),
            Binary::LessOrEqual => !symbol_of((Binary::Less, swapped)),
            _ => symbol_of((operator, symbols)),
        };
        let trend = match operator {
            Binary::Add => Trend::Adds(symbols.1),
            Binary::Subtract => Trend::Subtracts(symbols.1),
            _ => Trend::Unknown,
        };
        Value { key: Key::computed(symbol), base, trend, ..result }.with(formula)
    }

    /// For a value that is made from these reads.
    pub fn note_ages(&mut self, reads: &BTreeSet<ReadId>) {
        let is_new = |read: &ReadId| self.flow.gap_after(*read).is_none();
        self.compares_ages |= reads.iter().any(is_new) && !reads.iter().all(is_new);
    }

    fn either(&mut self, [condition, first, second]: &'t [Expression; 3]) -> Value<'t> {
        let condition = self.value(condition);
        let otherwise = self.test(&condition);
        let mut value = self.value(first);
        let chosen = mem::replace(&mut self.flow, otherwise);
        let second = self.value(second);
        let formula = Formula::new(Operation::Choice, [&condition, &value, &second].map(Value::formula));
        value.absorb(second);
        self.join(chosen);
        value.absorb(Value { sources: condition.sources, ..Value::data(condition.key) });
        value.with(formula)
    }

    pub fn index(&mut self, table: &Value<'t>, key: &Value<'t>) -> Value<'t> {
        self.require(table);
        if let Some(home) = self.kept.homes.get(&table.key.symbol).copied().filter(|_| table.referents.is_empty()) {
            self.note_look(home, &self.reads[home].place.child(key.key), 0);
        }
        let found: Vec<_> = table.referents.iter().map(|referent| self.index_one(table, referent, key)).collect();
        let mut value = Value::any_of(found).unwrap_or_default();
        if !value.key.is_constant || !key.key.is_constant {
            value.key = Key::computed(symbol_of((table.key.symbol, key.key.symbol)));
        }
        // A place in the object is read for itself. Any other entry is made from all that its table and its key were.
        let is_fetch = |read: &usize| table.referents.contains(&Referent::Place(self.reads[*read].place.clone()));
        value.sources.extend(table.sources.iter().filter(|read| !is_fetch(read)));
        if table.places().next().is_none() {
            value.sources.extend(&key.sources);
        }
        value.chosen_by.extend(self.choosers_of(key));
        let is_named = |it: &Referent| match it {
            Referent::Table(id) => *id < self.constant_tables && self.tables[*id].others.is_none(),
            other => *other == Referent::Object,
        };
        if key.key.text.is_none() || table.referents.len() != 1 || !table.referents.iter().all(is_named) {
            value.formula = Some(table.formula().entry(key.formula()));
        }
        value
    }

    fn index_one(&mut self, table: &Value<'t>, referent: &Referent<'t>, key: &Value<'t>) -> Value<'t> {
        self.nested(|walk| match (referent, key.key.text) {
            (Referent::Object, Some("state")) => {
                Value::of(Referent::Place(Place::state()), 0).with(Formula::new(Operation::State, []))
            }
            (Referent::Object, Some("id")) => Value::of(Referent::OwnId, 0),
            (Referent::Object, name) => {
                let mut value = walk.index(&walk.handlers.clone(), key);
                value.referents.extend(name.is_none().then(|| Referent::Place(Place::state())));
                value
            }
            (Referent::Place(place), _) => walk.fetch(table, place, key),
            (Referent::Store(_), Some(method)) => builtin("store", Some(method)),
            (Referent::Store(_), None) => builtin("store", Some("set")),
            (Referent::Builtin(library, None), Some(member)) => builtin(library, Some(member)),
            (Referent::Builtin(library @ ("world" | "table"), None), None) => {
                Value::any_of(MEMBERS.map(|member| builtin(library, Some(member)))).expect("there are some")
            }
            (Referent::Table(id), name) => walk.entry(table, *id, (key, name)),
            _ => Value::default(),
        })
    }

    fn entry(&mut self, table: &Value<'t>, id: TableId, (key, name): (&Value<'t>, Option<&str>)) -> Value<'t> {
        if !self.loop_keys.contains(&key.key.symbol) {
            self.note_look_at_own(id, Some(key.key), 0);
        }
        let Table { fields, others, .. } = &self.tables[id];
        let mut found: Vec<_> = match name {
            Some(name) => fields.get(name).into_iter().chain(others).cloned().collect(),
            None if key.key.is_constant => others.iter().cloned().collect(),
            None => fields.values().chain(others).cloned().collect(),
        };
        self.charge(found.iter().map(|value| 1 + value.size()).sum());
        if let Some(fallback) = self.metamethod(id, "__index") {
            found.push(self.index(&fallback, key));
            found.extend(self.run_closures(&fallback, &Values::of([table.clone(), key.clone()])));
        }
        Value::any_of(found).unwrap_or_default()
    }

    pub fn store(&mut self, id: TableId, key: &Value<'t>, value: Value<'t>) {
        if id < self.constant_tables {
            return;
        }
        self.charge(1 + key.size() + value.size());
        self.edits.push(id);
        self.note_own_edit(id);
        if let Some(home) = self.tables[id].home {
            self.note_home(&value, &self.reads[home].place.child(key.key));
        }
        let table = &mut self.tables[id];
        if let Some(name) = key.key.text {
            let earlier = table.fields.remove(name);
            table.fields.extend(Value::any_of(earlier.into_iter().chain([value])).map(|value| (name, value)));
            return;
        }
        let functions = value.referents.iter().filter(|it| matches!(it, Referent::Closure(_) | Referent::Builtin(..)));
        table.functions.extend(functions.cloned());
        table.keys.absorb(key.clone());
        table.others = Value::any_of(table.others.take().into_iter().chain([value]));
    }

    /// A table no longer holds what its constructor gave it.
    pub fn note_own_edit(&self, id: TableId) {
        if let Some(literal) = &self.tables[id].literal {
            literal.note_edit();
        }
    }

    fn target(&mut self, target: &'t Expression) -> Target<'t> {
        match &target.form {
            Form::Local(name) => Target::Variable(self.local(*name)),
            Form::Global(name) => {
                let (key, value) = (self.text(name), self.value(target));
                Target::Variable(*self.globals.entry((self.line.file, key.symbol)).or_insert_with(|| {
                    self.variables.push(Variable { name: Local::MAX, outer: Scope(None), value });
                    self.variables.len() - 1
                }))
            }
            Form::Index(table, key) => {
                Target::Entry([self.table(table), self.value(key)].into(), Line { number: target.line, ..self.line })
            }
            _ => Target::Entry([self.value(target), Value::default()].into(), self.line),
        }
    }

    pub fn assign_all(&mut self, targets: &'t [Expression], values: &'t [Expression]) {
        let targets: Vec<_> = targets.iter().map(|target| self.target(target)).collect();
        let values = self.values(values);
        for (at, target) in targets.iter().enumerate() {
            self.assign(target, values.get(at).clone());
        }
    }

    pub fn update(&mut self, operator: Binary, target: &'t Expression, amount: &'t Expression) {
        let target = self.target(target);
        let old = match &target {
            Target::Variable(cell) => self.variable(*cell),
            Target::Entry(entry, _) => self.index(&entry[0], &entry[1]),
        };
        let new = Value { key: self.unknown(), ..self.binary(operator, old, amount) };
        self.assign(&target, new);
    }

    fn assign(&mut self, target: &Target<'t>, value: Value<'t>) {
        match target {
            Target::Variable(cell) => {
                // A later round may use it. But only what is worked out from a read, such as a sum, uses that now.
                self.note_possible_use(&value.sources, Use::Stored);
                if value.places().next().is_none() {
                    self.note_use(&value.sources, Use::Stored);
                }
                self.note_in_search(value.formula());
                // It may be another in each round, and only the first few are walked.
                let formula = self.loop_start.map(|_| Formula::unknown(value.formula())).or(value.formula.clone());
                let value = Value { formula, ..value };
                self.flow.assigned.insert(*cell, value);
            }
            Target::Entry(entry, line) => {
                self.line = *line;
                self.set(&entry[0], &entry[1], &value, Manner::Sets);
            }
        }
    }

    pub fn set(&mut self, table: &Value<'t>, key: &Value<'t>, value: &Value<'t>, manner: Manner) {
        self.may_edit_event |= table.referents.is_empty();
        self.note_stored(value);
        // If it may be either of two places, the handler has set neither on every path.
        let untouched = (table.places().count() > 1).then(|| self.fork());
        for referent in &table.referents {
            self.nested(|walk| match referent {
                Referent::Object => {
                    walk.part_from_state();
                    walk.note_replacement(&Place::state(), value);
                    walk.change(Place::state(), value, manner)
                }
                Referent::Place(place) if walk.is_append(table, key) => {
                    walk.change_entry((table, place), key, value, Manner::Inserts)
                }
                Referent::Place(place) => walk.change_entry((table, place), key, value, manner),
                Referent::Table(id) => {
                    walk.judge_edit_of_own(*id);
                    walk.store(*id, key, value.clone());
                    if let Some(fallback) = walk.metamethod(*id, "__newindex") {
                        walk.set(&fallback, key, value, manner);
                        walk.run_closures(&fallback, &Values::of([table.clone(), key.clone(), value.clone()]));
                    }
                }
                _ => {}
            });
        }
        if let Some(untouched) = untouched {
            self.join(untouched);
        }
    }

    /// `self.state` is being replaced, so the names that it has had keep the fields that it has now.
    fn part_from_state(&mut self) {
        self.charge(self.variables.len());
        let (state, read) = (Referent::Place(Place::state()), self.read(Place::state(), 0, None));
        for cell in 0..self.variables.len() {
            if self.flow.assigned.get(&cell).unwrap_or(&self.variables[cell].value).referents.contains(&state) {
                let mut value = self.variable(cell);
                value.sources.insert(read);
                if self.waits == Waits::Turns {
                    value.key = replaced_state();
                }
                self.flow.assigned.insert(cell, value);
            }
        }
    }

    /// Whether the key is `#table + 1`, with no gap since.
    fn is_append(&self, table: &Value<'t>, key: &Value<'t>) -> bool {
        let (length, one) = (length_of(table.key.symbol), Key::constant(1f64.to_bits()));
        key.key.symbol == symbol_of((Binary::Add, (length.symbol, one.symbol)))
            && key.sources.iter().all(|read| self.flow.gap_after(*read).is_none())
    }
}

pub fn builtin<'t>(global: &'t str, member: Option<&'t str>) -> Value<'t> {
    Value::of(Referent::Builtin(global, member), symbol_of((global, member)))
}

pub fn number(value: f64) -> Formula {
    Formula::constant(Packed::number(value))
}

fn ends_in_call(mut expression: &Expression) -> bool {
    while let Form::Single(last) | Form::Unary(_, last) | Form::Binary(Binary::And | Binary::Or, _, last) =
        &expression.form
    {
        expression = last;
    }
    matches!(expression.form, Form::Call(..) | Form::MethodCall(..))
}

fn length_of<'t>(table: u64) -> Key<'t> {
    Key::computed(symbol_of((Unary::Length, table)))
}
