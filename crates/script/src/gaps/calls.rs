//! Calls. The script's own functions are inlined, and a builtin that is not named here reads all that it is given.

use super::changes::{ALL, Deed, Manner, Mistake};
use super::effort;
use super::expressions::{builtin, number};
use super::flow::{Flow, Gap, GapKind, Use};
use super::formula::{Formula, Operation};
use super::kept::{Extent, Purpose};
use super::reasons::Sequel;
use super::values::{Closure, Key, Place, ReadId, Referent, TableId, Trend, Value, Values, symbol_of};
use super::walk::{Exits, Waits, Walk};
use lanternfall_luau::syntax::Binary;
use lanternfall_model::{Packed, source};
use std::collections::BTreeSet;
use std::{mem, ptr};

/// A function that calls itself is followed this deep, so that one level can meet what the last has left.
const RECURSION_MAX: usize = 2;
/// The builtins that take any value, and those that take any of the right type. Any other may raise for a value that it is given.
const TAKE_ANYTHING: [&str; 3] = ["print", "tostring", "tonumber"];
const MAKE_TEXT: [&str; 7] = ["format", "rep", "sub", "upper", "lower", "len", "concat"];

impl<'t> Walk<'t> {
    pub fn call(&mut self, callee: &Value<'t>, arguments: &Values<'t>) -> Values<'t> {
        let is_callable =
            |it: &&Referent| matches!(it, Referent::Closure(_) | Referent::Builtin(..) | Referent::Table(_));
        let callees: Vec<_> = callee.referents.iter().filter(is_callable).collect();
        // To choose a function by a value is to test that value.
        if !callees.is_empty() && !callee.sources.is_empty() {
            self.test(callee);
        }
        self.require(callee);
        match callees[..] {
            // It can only be a method of a string.
            [] => Values::many(self.compute(callee.key.symbol, arguments)),
            [only] => self.call_one(only, arguments),
            _ => {
                let (before, mut after, mut results) = (self.fork(), Flow::dead(), Vec::new());
                for one in callees {
                    if self.given_up_at.is_some() {
                        break;
                    }
                    self.charge(before.size());
                    self.flow = before.clone();
                    results.push(self.call_one(one, arguments));
                    after = self.leave_with(after);
                }
                self.flow = after;
                results.into_iter().reduce(Values::or).unwrap_or_default()
            }
        }
    }

    fn call_one(&mut self, callee: &Referent<'t>, arguments: &Values<'t>) -> Values<'t> {
        self.charge(arguments.size());
        self.nested(|walk| match *callee {
            Referent::Closure(closure) => walk.inline(walk.closures[closure].clone(), arguments),
            Referent::Builtin("world", Some(name)) => walk.world(name, arguments),
            Referent::Builtin("store", Some(method)) => walk.store_method(method, arguments),
            Referent::Builtin("table", Some(name)) => walk.table_function(name, arguments),
            Referent::Builtin(name, None) => walk.global_function(name, arguments),
            Referent::Builtin("math", Some("random")) => Values::of([walk.draw(arguments)]),
            Referent::Builtin("math", name @ Some("min" | "max" | "clamp")) => {
                let trend = arguments.all().map(|it| it.trend).find(|trend| *trend != Trend::Unknown);
                Values::of([Value { trend: trend.unwrap_or_default(), ..walk.apply("math", name, arguments) }])
            }
            Referent::Builtin(library, name) => Values::many(walk.apply(library, name, arguments)),
            Referent::Table(table) if let Some(function) = walk.metamethod(table, "__call") => {
                walk.call(&function, &arguments.clone().after(Value::of(callee.clone(), 0)))
            }
            _ => Values::default(),
        })
    }

    pub fn inline(&mut self, Closure { function, scope, file }: Closure<'t>, arguments: &Values<'t>) -> Values<'t> {
        if self.calls.iter().filter(|running| ptr::eq(**running, function)).count() == RECURSION_MAX {
            return Values::many(self.look_at(arguments));
        }
        self.calls.push(function);
        let (outer_scope, line, exits) = (mem::replace(&mut self.scope, scope), self.line, mem::take(&mut self.exits));
        let varargs = mem::replace(&mut self.varargs, arguments.skip(function.parameters.len()));
        self.line.file = file;
        self.declare_all(&function.parameters, arguments);
        self.block(&function.body);
        self.finish(Values::default());
        let Exits { returned, results, .. } = mem::replace(&mut self.exits, exits);
        (self.flow, self.scope, self.line, self.varargs) = (returned, outer_scope, line, varargs);
        self.calls.pop();
        results.unwrap_or_default()
    }

    /// Walks those of the script's functions that the value may be, each of which may or may not be called.
    pub fn run_closures(&mut self, functions: &Value<'t>, arguments: &Values<'t>) -> Option<Value<'t>> {
        let mut results = Vec::new();
        for closure in functions.referents.iter().filter(|it| matches!(it, Referent::Closure(_))) {
            if self.given_up_at.is_some() {
                break;
            }
            let skipped = self.fork();
            results.push(self.call_one(closure, arguments).get(0).clone());
            self.join(skipped);
        }
        Value::any_of(results)
    }

    pub fn metamethod(&mut self, table: TableId, name: &str) -> Option<Value<'t>> {
        let metatables = self.tables[table].metatable.tables().map(|metatable| &self.tables[metatable]);
        let found = Value::any_of(metatables.flat_map(|it| it.fields.get(name).into_iter().chain(&it.others)).cloned());
        self.charge(self.tables[table].metatable.size() + found.as_ref().map_or(0, Value::size));
        found
    }

    /// For an operator, a loop or a builtin, any of which may run any metamethod that is not for an index or a call.
    pub fn run_metamethods(&mut self, operands: &Values<'t>) -> Value<'t> {
        let is_operator = |name: &str| name.starts_with("__") && !matches!(name, "__index" | "__newindex" | "__call");
        let mut functions = Value::default();
        for table in Vec::from_iter(operands.all().flat_map(Value::tables)) {
            for metatable in Vec::from_iter(self.tables[table].metatable.tables()) {
                self.charge(1 + self.tables[metatable].fields.len());
                if self.given_up_at.is_some() {
                    return Value::default();
                }
                let fields = self.tables[metatable].fields.iter().filter(|(name, _)| is_operator(name));
                fields.for_each(|(_, function)| functions.absorb(function.clone()));
            }
        }
        self.run_closures(&functions, operands).unwrap_or_default()
    }

    /// Reads all of the arguments, and returns data that is made from them.
    fn look_at(&mut self, arguments: &Values<'t>) -> Value<'t> {
        let sources = arguments.all().flat_map(|argument| self.look_into(argument, ALL)).collect();
        self.note_ages(&sources);
        Value { sources, ..Value::data(self.unknown()) }
    }

    /// For a builtin that changes nothing.
    fn apply(&mut self, global: &str, member: Option<&str>, arguments: &Values<'t>) -> Value<'t> {
        let (result, name) = (self.compute((global, member), arguments), member.unwrap_or(global));
        if !TAKE_ANYTHING.contains(&name) {
            arguments.all().for_each(|argument| self.require(argument));
            if !matches!(global, "math" | "vector") && !MAKE_TEXT.contains(&name) {
                self.note_spent(&result.sources);
            }
        }
        let operand = |at| arguments.get(at).formula();
        let of_all = |operation| Formula::new(operation, Vec::from_iter(arguments.first.iter().map(Value::formula)));
        let of_one = |function| of_all(Operation::Math(function, symbol_of(name)));
        let formula = match (global, name) {
            _ if arguments.rest.size() > 0 && arguments.first.len() < 2 && matches!(name, "min" | "max") => {
                return result;
            }
            ("math", "min") => of_all(Operation::Min),
            ("math", "max") => of_all(Operation::Max),
            ("math", "floor") => of_one(f64::floor),
            ("math", "ceil") => of_one(f64::ceil),
            ("math", "round") => of_one(f64::round),
            ("math", "abs") => of_one(f64::abs),
            ("math", "sqrt") => of_one(f64::sqrt),
            ("tonumber", _) if arguments.first.len() == 1 => of_one(|number| number),
            ("vector", "create") | ("string", "format") => Formula::something(result.formula()),
            ("math", "clamp") => {
                self.assert_range(arguments.get(1), arguments.get(2));
                Formula::new(Operation::Min, [Formula::new(Operation::Max, [0, 1].map(operand)), operand(2)])
            }
            ("tostring", _) => operand(0).binary(Binary::Concatenate, Formula::constant(Packed::text(""))),
            _ => return result,
        };
        result.with(formula)
    }

    fn draw(&mut self, arguments: &Values<'t>) -> Value<'t> {
        match &arguments.first[..] {
            [] => {}
            [most] => self.assert_range(&Value::worked_out(number(1.0)), most),
            [least, most, ..] => self.assert_range(least, most),
        }
        self.look_at(arguments).with(Formula::draw())
    }

    /// `math.random` and `math.clamp` raise if their range is empty.
    fn assert_range(&mut self, least: &Value, most: &Value) {
        let sources = &least.sources | &most.sources;
        if !sources.is_empty() {
            self.assert(&Value {
                sources,
                ..Value::worked_out(least.formula().binary(Binary::LessOrEqual, most.formula()))
            });
        }
    }

    /// For a builtin whose result follows from its arguments. It may call those that are functions, as `gsub` does.
    pub fn compute(&mut self, builtin: impl std::hash::Hash, arguments: &Values<'t>) -> Value<'t> {
        let mut result = self.look_at(arguments);
        for function in arguments.all() {
            let called = self.run_closures(function, &Values::many(result.clone()));
            if called.is_some() {
                self.note_unknown_test(result.sources.clone());
            }
            result.sources.extend(called.into_iter().flat_map(|called| called.sources));
        }
        result.sources.extend(self.run_metamethods(arguments).sources);
        let name = symbol_of(builtin);
        let symbol = arguments.all().fold(name, |symbol, it| symbol_of((symbol, it.key.symbol)));
        let formula =
            Formula::new(Operation::Unknown(name), Vec::from_iter(arguments.first.iter().map(Value::formula)));
        Value { key: Key::computed(symbol), ..result }.with(formula)
    }

    /// Begins a loop over these values, and returns data that is made from the listing.
    pub fn list(&mut self, over: &Values<'t>) -> Value<'t> {
        let mut listed = self.run_metamethods(over);
        for value in over.all() {
            self.require(value);
            listed.sources.extend(self.looking(Purpose::BeginsLoop, |walk| walk.look_into(value, 1)));
        }
        listed
    }

    /// One round's key and value.
    pub fn next_entry(&mut self, over: &Values<'t>, listed: &Value<'t>) -> Values<'t> {
        let (mut key, mut value) =
            (Value { sources: listed.sources.clone(), ..Value::data(self.unknown()) }, listed.clone());
        value.sources.clear();
        self.loop_keys.insert(key.key.symbol);
        let any_key = Value::data(key.key).with(Formula::loop_key());
        for table in over.all().filter(|it| it.size() > 0) {
            value.absorb(self.looking(Purpose::NextMember, |walk| walk.index(table, &any_key)));
            table.tables().for_each(|table| key.absorb(self.tables[table].keys.clone()));
        }
        for iterator in [over.get(0), listed] {
            if let Some(given) = self.run_closures(iterator, &over.skip(1)) {
                key.absorb(given.clone());
                value.absorb(given);
            }
        }
        value.key = self.unknown();
        Values { first: vec![key.with(Formula::loop_key())], rest: value }
    }

    fn any_entry(&mut self, table: &Value<'t>) -> Values<'t> {
        let over = Values::of([table.clone()]);
        let listed = self.list(&over);
        self.next_entry(&over, &listed)
    }

    fn global_function(&mut self, name: &'t str, arguments: &Values<'t>) -> Values<'t> {
        let first = arguments.get(0);
        match name {
            "pcall" => self.catching(|walk| walk.protected(first, &arguments.skip(1), &Value::default())),
            "xpcall" => self.catching(|walk| walk.protected(first, &arguments.skip(2), arguments.get(1))),
            "error" => {
                self.note_in_search(("leave", None::<Formula>));
                self.note_sequel(Sequel::Other);
                self.may_raise();
                self.flow = Flow::dead();
                Values::default()
            }
            "assert" => {
                self.assert(first);
                arguments.clone()
            }
            "require" if effort::afford(4 * self.modules.len()) => {
                // One file can hand its `require` to another, so the path may start from any.
                let askers = self.modules.keys().map(|module| Some(*module)).chain([self.loading, None]);
                let meant: BTreeSet<_> = askers.filter_map(|asker| source::resolve(asker, first.key.text?)).collect();
                let module = Value::any_of(meant.iter().filter_map(|name| self.modules.get(name.as_str()).cloned()));
                let any_module = || Value::any_of(self.modules.values().cloned()).unwrap_or_default();
                Values::of([module.unwrap_or_else(any_module)])
            }
            "setmetatable" => {
                for table in Vec::from_iter(first.tables().filter(|table| *table >= self.constant_tables)) {
                    self.note_own_edit(table);
                    self.tables[table].metatable.absorb(arguments.get(1).clone());
                }
                Values::of([first.clone()])
            }
            "getmetatable" => Values::of([
                Value::any_of(first.tables().map(|it| self.tables[it].metatable.clone())).unwrap_or_default()
            ]),
            "pairs" | "ipairs" => Values::of([builtin("next", None), first.clone()]),
            "next" => self.any_entry(first),
            "unpack" => Values::many(self.any_entry(first).rest),
            "select" => Values::many(Value::any_of(arguments.skip(1).all().cloned()).unwrap_or_default()),
            "rawget" => Values::of([self.index(first, arguments.get(1))]),
            "rawset" => {
                self.set(first, arguments.get(1), arguments.get(2), Manner::Sets);
                Values::of([first.clone()])
            }
            "type" | "typeof" | "rawequal" | "isfrozen" => {
                let key = Key::computed(symbol_of((name, first.key.symbol, arguments.get(1).key.symbol)));
                Values::of([Value { sources: &first.sources | &arguments.get(1).sources, ..Value::data(key) }])
            }
            _ => Values::many(self.apply(name, None, arguments)),
        }
    }

    fn may_raise(&mut self) {
        if let Some(mut raised) = self.raised.take() {
            raised.join(self.fork(), &self.variables);
            self.raised = Some(raised);
        }
    }

    /// An error may come before anything has happened, after a wait, or where the script raises one.
    fn protected(&mut self, function: &Value<'t>, arguments: &Values<'t>, on_error: &Value<'t>) -> Values<'t> {
        let before = self.fork();
        let outer = self.raised.replace(before);
        let results = self.call(function, arguments);
        let raised = mem::replace(&mut self.raised, outer).expect("it was just set");
        self.join(raised);
        let handled = self.run_closures(on_error, &Values::default()).map(|value| Values::of([value]));
        handled.into_iter().fold(results, Values::or).after(Value::data(self.unknown()))
    }

    fn table_function(&mut self, name: &'t str, arguments: &Values<'t>) -> Values<'t> {
        let (table, any_key) = (arguments.get(0), Value::data(self.unknown()));
        if matches!(name, "insert" | "remove" | "clear") {
            self.note_shift(table);
        }
        if matches!(name, "sort" | "remove" | "clear") {
            table.tables().for_each(|table| self.note_own_edit(table));
        }
        if matches!(name, "insert" | "sort" | "remove" | "clear") {
            table.tables().for_each(|table| self.judge_edit_of_own(table));
        }
        self.may_edit_event |= table.referents.is_empty() && matches!(name, "sort" | "remove" | "clear" | "insert");
        self.require(table);
        if name == "sort" || (name == "insert" && arguments.first.len() > 2) {
            table.places().for_each(|list| self.note_edit(table, list.child(any_key.key), Extent::Shift));
        }
        match name {
            "insert" => {
                let element = arguments.get(arguments.first.len().max(2) - 1);
                self.note_stored(element);
                table.places().for_each(|list| self.change_entry((table, list), &any_key, element, Manner::Inserts));
                table.tables().for_each(|table| self.store(table, &any_key, element.clone()));
                Values::default()
            }
            "sort" => {
                let element = self.index(table, &any_key);
                self.run_closures(arguments.get(1), &Values::many(element));
                Values::default()
            }
            "remove" => {
                let (new, _) = self.by_age(arguments.get(1));
                for list in table.places().take_while(|_| effort::afford(new.len())) {
                    // A call back may have filled the list whose head or tail this takes.
                    let takes_an_end = self.waits == Waits::All && arguments.get(1).sources.is_empty();
                    let is_in_place = takes_an_end || new.iter().any(|read| self.reads[*read].place == *list);
                    self.change_entry((table, list), &any_key, arguments.get(1), Manner::Edits { is_in_place });
                }
                // What it has taken out of the object is the handler's alone.
                let mut own = table.clone();
                own.referents.retain(|it| matches!(it, Referent::Table(_)));
                own.sources.clear();
                Values::of([self.index(&own, &any_key)])
            }
            "clear" => {
                let (nothing, manner) = (Value::default(), Manner::Clears);
                table.places().for_each(|place| self.change_entry((table, place), &any_key, &nothing, manner));
                Values::default()
            }
            "move" => {
                let to = if arguments.first.len() > 4 { arguments.get(4) } else { table };
                let element = self.any_entry(table).rest;
                self.set(to, &any_key, &element, Manner::Edits { is_in_place: false });
                Values::of([to.clone()])
            }
            "find" => {
                let key = Key::computed(symbol_of((name, table.key.symbol, arguments.get(1).key.symbol)));
                let formula = Formula::new(Operation::Find, [table.formula(), arguments.get(1).formula()]);
                let sources = &self.look_into(table, 1) | &arguments.get(1).sources;
                Values::of([Value { sources, ..Value::data(key) }.with(formula)])
            }
            "freeze" => Values::of([table.clone()]),
            "unpack" | "isfrozen" => self.global_function(name, arguments),
            "clone" | "pack" | "create" => {
                let entry = match name {
                    "clone" => self.any_entry(table),
                    _ => Values::many(Value::any_of(arguments.all().cloned()).unwrap_or_default()),
                };
                let (id, made) = self.new_table();
                self.store(id, &Value { key: any_key.key, ..entry.get(0).clone() }, entry.rest);
                let metatables = table.tables().filter(|_| name == "clone").map(|it| self.tables[it].metatable.clone());
                self.tables[id].metatable = Value::any_of(metatables).unwrap_or_default();
                Values::of([made])
            }
            "foreach" | "foreachi" => {
                let entry = self.any_entry(table);
                self.run_closures(arguments.get(1), &entry);
                Values::of([self.run_closures(arguments.get(1), &entry).unwrap_or_default()])
            }
            _ => Values::many(self.apply("table", Some(name), arguments)),
        }
    }

    fn store_method(&mut self, method: &str, arguments: &Values<'t>) -> Values<'t> {
        let stores = arguments
            .get(0)
            .referents
            .iter()
            .filter_map(|it| if let Referent::Store(it) = it { Some(it) } else { None });
        let (key, mut results) = (arguments.get(1), Vec::new());
        let whole = Value::default().with(arguments.get(0).formula());
        for store in stores {
            match method {
                "get" => results.push(Value { chosen_by: self.choosers_of(key), ..self.fetch(&whole, store, key) }),
                "set" => {
                    self.note_stored(arguments.get(2));
                    self.change_entry((&Value::default(), store), key, arguments.get(2), Manner::Sets);
                }
                "count" => {
                    let (read, count) =
                        (self.read(store.clone(), 1, None), Formula::new(Operation::Length, [whole.formula()]));
                    self.reads[read].formula = count.clone();
                    results.push(Value { sources: [read].into(), ..Value::worked_out(count) });
                }
                "ahead" => {
                    let (any_key, any_value) = self.any_stored_entry(store);
                    let parts = [&any_key, &any_value, arguments.get(1), arguments.get(2)];
                    let sources = parts.iter().flat_map(|part| part.sources.iter().copied()).collect();
                    results.push(Value { sources, ..Value::data(self.unknown()) });
                }
                _ => results.push(self.page(store)),
            }
        }
        Values::of([Value::any_of(results).unwrap_or_default()])
    }

    /// A key of the store that the check cannot name, and its value.
    fn any_stored_entry(&mut self, store: &Place<'t>) -> (Value<'t>, Value<'t>) {
        let key = Value { sources: [self.read(store.clone(), 1, None)].into(), ..Value::data(self.unknown()) };
        let value = self.fetch(&Value::default(), store, &key);
        (key, value)
    }

    /// A list of `{ key, value }`.
    fn page(&mut self, store: &Place<'t>) -> Value<'t> {
        let (key, value) = self.any_stored_entry(store);
        let ((entry_id, entry), (list_id, list)) = (self.new_table(), self.new_table());
        self.store(entry_id, &Value::data(Key::text("key")), key);
        self.store(entry_id, &Value::data(Key::text("value")), value);
        self.store(list_id, &Value::default(), entry);
        list
    }

    fn world(&mut self, name: &str, arguments: &Values<'t>) -> Values<'t> {
        let spelled = Vec::from_iter(arguments.first.iter().map(Value::formula));
        let mut result = Value::data(self.unknown()).with(Formula::new(Operation::Unknown(symbol_of(name)), spelled));
        self.require(arguments.get(0));
        match name {
            "store" => {
                let store = Place::store(arguments.get(0).key);
                let formula = Formula::new(Operation::Store, [arguments.get(0).formula()]);
                return Values::of([Value::of(Referent::Store(store.clone()), store.symbol()).with(formula)]);
            }
            "all" => return self.run_branches(arguments.get(0), arguments.get(1)),
            "sleep" => self.rest(GapKind::Sleep, arguments.get(1)),
            "lock" => self.rest(GapKind::Lock, arguments.get(1)),
            _ => {
                let given = self.look_at(arguments);
                self.note_use(&given.sources, Use::Given);
                if matches!(name, "read" | "read_all" | "count" | "items" | "item" | "near" | "call") {
                    result.sources = self.tallies_of(&given.sources);
                    result.sources.iter().for_each(|read| self.reads[*read].is_question = true);
                    // An id that is worked out may be no object's.
                    if arguments.get(0).referents.is_empty() && arguments.get(0).chosen_by.is_empty() && name != "near"
                    {
                        self.note_unknown_test(self.choosers_of(arguments.get(0)));
                    }
                }
                for read in given.sources.iter().filter(|read| name == "trade" && self.flow.gap_after(**read).is_none())
                {
                    self.reads[*read].is_traded = true;
                }
            }
        }
        let outer = self.deed;
        // All that a call to the handler's own object does is part of that call, and likewise for a send or a timer.
        self.deed = match name {
            _ if outer == Deed::Call || self.later.is_some() => outer,
            "write" => Deed::Write,
            "call" => Deed::Call,
            "send" => Deed::Send,
            "trade" => Deed::Trade,
            _ => Deed::Other,
        };
        let is_to_itself = arguments.get(0).referents.contains(&Referent::OwnId);
        match name {
            "write" if is_to_itself => self.write_to_itself(arguments.get(1)),
            _ => self.judge_effect(name, arguments),
        }
        if name == "call" && is_to_itself {
            result.sources = self.call_to_itself(arguments.get(1), arguments.get(2));
        }
        self.follow_later_handlers(name, arguments);
        self.deed = outer;
        self.note_call_of_world(name);
        // Until its first trade, a handler's reads end no turn, and nor does that trade.
        let may_end_turn =
            if self.stale_edits.is_some() { self.may_end_turn(name) } else { self.flow.has_traded_or_waited };
        let only_pauses = self.waits == Waits::Turns && !may_end_turn;
        self.flow.has_had_effect |= matches!(name, "write" | "call" | "trade");
        self.flow.has_traded_in_turn |= name == "trade";
        match name {
            "write" | "call" if self.waits == Waits::Opening && self.lets_go(name, arguments) => {
                self.pass(GapKind::Lock)
            }
            "write" | "call" => self.hold(),
            "read" | "read_all" | "count" | "items" | "item" | "trade" if !only_pauses => self.hold(),
            _ => self.flow.has_traded_or_waited |= name == "trade",
        }
        if matches!(name, "read" | "read_all")
            && self.parts_of(arguments.get(0)).iter().any(|id| id.referents.contains(&Referent::OwnId))
        {
            result.sources.insert(self.read(Place::state(), ALL, None));
        }
        Values::many(result)
    }

    /// No function of `world` may be given an old value, apart from those that are named here as harmless.
    fn judge_effect(&mut self, call: &str, arguments: &Values<'t>) {
        let (target, contents) = match call {
            "read" | "read_all" | "count" | "items" | "item" | "offer" | "near" | "now" | "sleep" | "lock" => return,
            "emit" if !self.may_have_field(arguments.get(2), "keep") => return,
            "trade" => {
                let legs = self.legs_in(arguments.get(0));
                let mut field = |name| self.index(&legs, &Value::data(Key::text(name)));
                (field("with"), Values::of([field("give"), field("take")]))
            }
            // A delay is as harmless as that of a sleep.
            "after" | "every" => (arguments.get(3).clone(), Values::of([1, 2].map(|at| arguments.get(at).clone()))),
            "spawn" => (Value::default(), arguments.clone()),
            _ => (arguments.get(0).clone(), arguments.skip(1)),
        };
        self.note_sequel(Sequel::Other);
        // A call is a question, which may be asked again.
        for value in contents.all().chain([&target]).filter(|_| call != "call") {
            let sources = self.sources_in(value);
            self.note_spent(&sources);
        }
        contents.all().for_each(|value| self.judge_sent(value));
        self.judge_target(Mistake::SendsOldValue, &target);
    }

    fn may_have_field(&self, options: &Value<'t>, name: &str) -> bool {
        let mut tables = options.tables().map(|table| &self.tables[table]).peekable();
        let is_unknown = tables.peek().is_none() && options.key != Key::default();
        is_unknown || tables.any(|table| table.fields.contains_key(name) || table.others.is_some())
    }

    /// Walks the handler that is called, and returns the reads from which its result is made.
    fn call_to_itself(&mut self, name: &Value<'t>, args: &Value<'t>) -> BTreeSet<ReadId> {
        let (id, event) = self.new_table();
        let copy = Value { sources: self.sources_in(args), ..Value::data(args.key) };
        self.store(id, &Value::data(Key::text("args")), copy);
        let results = self.call_handler(name, event);
        self.look_into(results.get(0), ALL)
    }

    pub fn call_handler(&mut self, name: &Value<'t>, event: Value<'t>) -> Values<'t> {
        let mut handler = self.index(&self.handlers.clone(), name);
        handler.referents.retain(|it| matches!(it, Referent::Closure(_) | Referent::Builtin(..)));
        self.call(&handler, &Values::of([Value::of(Referent::Object, 0), event]))
    }

    /// Stands for any leg of a trade, whose terms are one leg or a list of them.
    fn legs_in(&self, terms: &Value<'t>) -> Value<'t> {
        let listed = terms.tables().filter_map(|table| self.tables[table].others.clone());
        Value::any_of(Vec::from_iter(listed.chain([terms.clone()]))).expect("the terms are among them")
    }

    /// Its `set` assigns fields and its `add` updates them, unless `if_version` stops it once they have changed.
    fn write_to_itself(&mut self, change: &Value<'t>) {
        let mut unconditional = change.clone();
        unconditional.referents.retain(
            |it| matches!(it, Referent::Table(table) if !self.tables[*table].fields.contains_key("if_version")),
        );
        for (key, value) in self.entries_of(&unconditional, "set") {
            self.nested(|walk| walk.change_entry((&Value::default(), &Place::state()), &key, &value, Manner::Sets));
        }
        for (key, amount) in self.entries_of(&unconditional, "add") {
            self.nested(|walk| {
                let base = walk.fetch(&Value::default(), &Place::state(), &key).sources;
                let (sources, trend) = (&base | &amount.sources, Trend::Adds(amount.key.symbol));
                let sum = Value { sources, base, trend, ..Value::default() };
                walk.change_entry((&Value::default(), &Place::state()), &key, &sum, Manner::Sets);
                // The handler has not seen the field.
                sum.base.iter().for_each(|read| walk.flow.pass_through(*read));
            });
        }
    }

    /// The keys and values in one part of a write.
    fn entries_of(&mut self, change: &Value<'t>, part: &'t str) -> Vec<(Value<'t>, Value<'t>)> {
        let (part, mut entries) = (self.index(change, &Value::data(Key::text(part))), Vec::new());
        for table in part.tables().map(|table| &self.tables[table]) {
            entries.extend(table.fields.iter().map(|(name, value)| (Value::data(Key::text(name)), value.clone())));
            entries.extend(table.others.clone().map(|value| (table.keys.clone(), value)));
        }
        if part.places().next().is_some() {
            entries.push((Value::data(self.unknown()), part));
        }
        entries
    }

    fn rest(&mut self, kind: GapKind, options: &Value<'t>) {
        if self.waits == Waits::Turns {
            return self.hold();
        }
        let spelled = options.tables().map(|table| self.tables[table].fields.get("hold").map(|hold| hold.key));
        let spelled = spelled.map(|hold| {
            hold.filter(|hold| hold.is_constant || (self.waits != Waits::Unsure && *hold != Key::default()))
        });
        let Some(holds) = spelled.collect::<Option<Vec<_>>>().filter(|holds| !holds.is_empty()) else {
            self.first_gap.get_or_insert(Gap { kind, line: self.line });
            return self.pass(kind);
        };
        if self.waits == Waits::Opening && holds.iter().any(|hold| *hold != Key::constant(true)) {
            self.pass(kind);
        } else if holds.iter().any(|hold| *hold != Key::constant(false)) {
            self.hold();
        }
    }

    /// Whether a write or call may say `hold = false`.
    fn lets_go(&self, call: &str, arguments: &Values<'t>) -> bool {
        let options = arguments.get(if call == "write" { 2 } else { 3 });
        options
            .tables()
            .filter_map(|table| self.tables[table].fields.get("hold"))
            .any(|it| it.key != Key::constant(true))
    }

    /// For a wait that lets no other handler in.
    fn hold(&mut self) {
        match self.waits {
            Waits::All | Waits::Turns => self.pass(GapKind::Holding),
            _ if self.branches.running.is_some() => self.pass(GapKind::BetweenBranches),
            _ => self.may_raise(),
        }
    }

    fn pass(&mut self, kind: GapKind) {
        self.charge(self.flow.size() + self.changed_by_letter.len());
        self.changed_by_letter.values_mut().for_each(|precedes_gap| *precedes_gap = true);
        self.flow.pass(Gap { kind, line: self.line });
        self.kept.turn_began = self.reads.len();
        self.stale_edits.iter_mut().for_each(|edits| edits.is_branch_new = false);
        self.may_raise();
    }

    /// One after another, and each to its end, since an error in one does not stop the others.
    fn run_branches(&mut self, list: &Value<'t>, options: &Value<'t>) -> Values<'t> {
        let is_checked = self.index(options, &Value::data(Key::text("hold"))).key != Key::constant(false);
        let (outer, (results, value)) = (self.branches.running, self.new_table());
        for function in Vec::from_iter(list.tables().flat_map(|table| self.tables[table].functions.clone())) {
            if self.given_up_at.is_some() {
                break;
            }
            self.branches.count += 1;
            self.branches.running = is_checked.then_some((self.branches.count, self.reads.len())).or(outer);
            self.stale_edits.iter_mut().for_each(|edits| edits.is_branch_new = true);
            let result = self.protected(&Value::of(function, 0), &Values::default(), &Value::default());
            self.stale_edits.iter_mut().for_each(|edits| edits.is_branch_new = false);
            self.store(results, &Value::default(), result.get(1).clone());
        }
        self.branches.running = outer;
        if outer.is_none() {
            self.end_branches();
        }
        self.may_raise();
        Values::of([value])
    }
}
