//! The code ahead of a waiting handler is no more than it has to be. `ahead_drawn` checks that it is no less.

use crate::rig::{Rig, Step, handler};
use lanternfall_script::Ahead;
use serde_json::json;

/// Such as `n n= trades`, where `=` marks a change and `?` a computed field.
pub fn shown(ahead: &Ahead) -> String {
    let flags = [
        (ahead.reads_computed_field, "?"),
        (ahead.changes_computed_field, "?="),
        (ahead.reads_any_field, "*"),
        (ahead.changes_any_field, "*="),
        (ahead.reads_store, "get"),
        (ahead.lists_store, "list"),
        (ahead.changes_store, "set"),
        (ahead.counts_items, "counts"),
        (ahead.trades, "trades"),
        (ahead.destroys, "destroys"),
    ];
    let fields = ahead.read.iter().map(|name| name.to_string()).chain(ahead.changed.iter().map(|it| format!("{it}=")));
    fields
        .chain(flags.into_iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| flag.into()))
        .collect::<Vec<_>>()
        .join(" ")
}

fn at_first_wait(mut rig: Rig) -> String {
    rig.host.cold = true;
    rig.event.avatar = Some("ada".into());
    let handler = rig.start().waits();
    shown(&rig.engine.ahead(&handler))
}

fn ahead_in(source: &str) -> String {
    let source = source
        .replace("CALL", "world.call('a', 'f')")
        .replace("TRADE", "world.trade({ with = 'ada', take = { coins = 1 } })");
    at_first_wait(Rig::module(&source, json!({ "n": 1, "price": 2, "t": { "x": 1 }, "list": [1, 2] })))
}

#[test]
fn ordinary_handlers_have_just_what_they_go_on_to_use() {
    for (body, expected) in [
        ("self.state.n += 1; return CALL", ""),
        ("self.state.n += 1; CALL; return self.id", ""),
        ("local price = self.state.price; CALL; self.state.n += price", "n n="),
        ("local t = self.state.t; CALL; return { t, t.x, `{self.id}` }", ""),
        ("CALL; world.emit('e', { self.state.t, self.state.price }); print(self.state.list)", "list price t"),
        ("CALL; for _, v in self.state.list do world.send('b', 'f', v) end", "list"),
        ("CALL; local copy = table.clone(self.state.t); copy.x = 2; return copy", "t"),
        ("CALL; table.insert(self.state.list, self.state.price)", "list price list="),
        ("local s = self.state; CALL; s.t[event.avatar] = true", "t t="),
        ("CALL; self.state[event.avatar] = self.state[event.name]", "? ?="),
        ("CALL; return self.state", "*"),
        ("CALL; return self.version", "*"),
        ("CALL; self.state = {}", "*="),
        ("CALL; table.clear(self.state)", "?= *="),
        ("TRADE; return world.count(event.avatar, 'apple')", ""),
        ("TRADE; return world.count(self.id, 'apple')", "counts"),
        ("CALL; return world.read_all({ 'b', self.id })", "*"),
        ("CALL; world.write(self.id, {})", "*="),
        ("CALL; world.call('b', 'f', self.id); world.send(self.id, 'go')", ""),
        ("CALL; world.call('b', 'f', nil, { offer = { give = { coins = 1 } } })", "trades"),
        ("CALL; TRADE", "trades"),
        ("CALL; world.destroy()", "destroys"),
        ("for _ = 1, 2 do self.state.n += 1; CALL end", "n n="),
        ("if self.state.n == 1 then return CALL end; self.state.n = 0", ""),
        ("pcall(function() self.state.n += 1; CALL end); self.state.price = 1", "price="),
        ("xpcall(function() self.state.n += 1; CALL end, function() self.state.price = 1 end)", "price="),
        ("world.all({ function() self.state.n += 1; CALL end, function() CALL; return self.state.t end })", "t"),
    ] {
        assert_eq!(ahead_in(&handler(body)), expected, "{body}");
    }
}

#[test]
fn helpers_methods_and_stores_are_followed() {
    for (body, expected) in [
        ("bump(self); CALL", ""),
        ("CALL; bump(self)", "n n="),
        ("ask(self); self:reset()", "price price="),
        ("CALL; return best:get('a').x", "get"),
        ("CALL; best:get('a').x = 1", "get set"),
        ("local list = {}; (best:get('a') or {}).list = list; CALL; table.insert(list, 1)", "set"),
        ("best:set('a', 1); CALL; return best:top(3)", "list"),
    ] {
        let source = format!(
            "local script, best = {{}}, world.store('best')
            local function bump(self) self.state.n += 1 end
            local function ask(self) print(self.state.t); CALL; return self.state.price end
            function script:reset() self.state.price = 0 end
            function script.go(self) {body} end
            return script"
        );
        assert_eq!(ahead_in(&source), expected, "{body}");
    }
}

#[test]
fn a_large_plain_script_is_still_followed() {
    let items: String = (0..700).map(|at| format!("{{ name = 'item{at}', price = {at} }},")).collect();
    let handlers = (0..100).map(|at| {
        format!(
            "function script.h{at}(self, event)
                local item = ITEMS[event.args]
                if self.state.stock{at} < item.price then return 'no' end
                world.call(event.avatar, 'give', {{ item = item.name }})
                self.state.stock{at} -= 1
                return `sold {{item.name}}`
            end\n"
        )
    });
    let handlers: String = handlers.collect();
    let go = "function script.go(self) CALL; self.state.n = 2 end";
    assert_eq!(ahead_in(&format!("local script, ITEMS = {{}}, {{ {items} }}\n{handlers}{go}\nreturn script")), "n=");
}

#[test]
fn a_script_that_is_too_tangled_to_follow_is_unsure_and_loads_at_a_bounded_cost() {
    let links: String =
        (0..900).map(|at| format!("t[{at}] = function(a, b) return t[b](t[a], {{ a }}) end\n")).collect();
    let body = "if event.args then t[1](self, t) end; world.call('a', 'f'); world.destroy()";
    let mut rig = Rig::module(&format!("local t = {{}}\n{links}{}", handler(body)), json!({}));
    let Step::Waits(handler) = rig.start() else { panic!("it calls") };
    assert_eq!(shown(&rig.engine.ahead(&handler)), "*= destroys");
    assert!(rig.slice_costs[0] < 10_000_000, "{:?}", rig.slice_costs);
}
