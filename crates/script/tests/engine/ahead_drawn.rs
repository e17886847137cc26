//! Random handlers: each part of the object that one uses after a wait was in the code ahead at that wait.

use crate::ahead::shown;
use crate::rig::{Mock, answer, packed};
use fastrand::Rng;
use lanternfall_model::stores::{Found, Store, StoreQuery};
use lanternfall_model::{Name, Packed};
use lanternfall_script::*;
use serde_json::json;

const ME: &str = "r:me";
const LIBRARY: &str = "local lib = {}
    function lib.same(...) return ... end
    function lib.run(f, ...) return f(...) end
    function lib.box(value) return function() return value end end
    return lib";

/// Ways to use the object. `$S` is the state, `$O` is `self`, `$I` its id, `$K` a store, `$N` a number's name and `$T` a
/// table's. `<x>` is `x` after some detours.
const USES: &[&str] = &[
    "print(<$S>.$N)",
    "<$S>.$N += 1",
    "<$S>.$N = fresh()",
    "<$S>[<'$N'>] = fresh()",
    "print(<$S>[<'$N'>])",
    "print(rawget(<$S>, '$N'))",
    "print(('$N'):gsub('.+', <$S>))",
    "<<$S>.$T>.x = fresh()",
    "<<$S>[<'$T'>]>.x = fresh()",
    "<<<$S>.$T>.list>[1] = fresh()",
    "<table.insert>(<<$S>.$T.list>, fresh())",
    "table.move({ fresh() }, 1, 1, 1, <<$S>.$T.list>)",
    "rawset(<<$S>.$T>, 'x', fresh())",
    "table.sort(<<$S>.$T.list>, function(a, b) return a > b end)",
    "for _, v in <<$S>.$T> do if type(v) == 'table' then v[1] = fresh() end end",
    "for _ in <$S> do end",
    "print(next(<$S>))",
    "world.emit('e', { <$S> })",
    "pcall(function() <$O>.state = { a = fresh(), b = 0, c = 0, t = { list = {} }, u = { list = {} } } end)",
    "print(<$O>.version)",
    "<$O>:bump()",
    "<world.count>(<$I>, 'coins')",
    "<world>.items(<$I>:sub(1))",
    "world.read(`{<$I>}`)",
    "world.read_all(<{ <$I> }>)",
    "world.write(<$I>, {})",
    "print(<$K>:get('k'))",
    "<$K>:set('k', { x = fresh() })",
    "<<$K>:get('k')>.x = fresh()",
    "print(<$K>:count())",
    "<world.trade>({ with = 'ada', take = { coins = 1 } })",
    "<world.destroy>()",
];

const WAITS: &[&str] =
    &["world.call('a', 'f')", "pcall(world.call, 'gone', 'f')", "<world.write>('a', {})", "world.read('a')"];

/// Expressions whose value is `$`.
const DETOURS: &[&str] = &[
    "({ $ })[1]",
    "({ k = { k = $ } }).k.k",
    "lib.same($)",
    "select(8, lib.same(1, 2, 3, 4, 5, 6, 7, $))",
    "lib.box($)()",
    "select(2, pcall(lib.same, $))",
    "table.unpack(table.pack($))",
    "table.remove(table.clone({ $ }))",
    "select(2, next({ k = $ }))",
    "setmetatable({}, { __index = { k = $ } }).k",
    "setmetatable({ $ }, { __index = function(t) return t[1] end }).k",
    "setmetatable({ $ }, { __call = function(t) return t[1] end })()",
    "setmetatable({ $ }, { __add = function(t) return t[1] end }) + 1",
    "getmetatable(setmetatable({}, { k = $ })).k",
    "assert(event.avatar or $)",
    "(function(v) local kept; (function() kept = v end)(); return kept end)($)",
    "(function(v) local t = {}; setmetatable({}, { __newindex = t }).k = v; return t.k end)($)",
    "(function(v) for _, it in ipairs({ v }) do return it end end)($)",
    "(function(v) event.args.k = v; local it = event.args.k; event.args.k = nil; return it end)($)",
    "(function(v) local e = {}; local _, it = pcall(error, e); e.k = v; return it.k end)($)",
    "world.all({ lib.box($) })[1]",
];

/// Statements that hold others in each `$B`.
const SHAPES: &[&str] = &[
    "for _ = 1, 2 do $B end",
    "for _ in { 1, 2 } do $B end",
    "local i = 0; repeat i += 1; $B until i == 2",
    "if fresh() % 2 == 0 then $B else $B end",
    "pcall(function() $B; error('stop') end)",
    "xpcall(function() $B; error('stop') end, function() <$S>.$N = fresh() end)",
    "world.all({ function() $B end, <function() $B end> })",
    "lib.run(function() $B end)",
    "table.foreach({ 1, 2 }, function() $B end)",
    "local function again(n) $B; if n > 0 then again(n - 1); $B end end; again(1)",
    "local later = function() $B end; $B; later()",
    "local got = <$K>:get('k'); $B; got.x = fresh()",
    "local list = {}; <<$K>:get('k')>.list = { <list> }; $B; table.insert(list, 1)",
    "local state = <$S>; $B; state.$N += 1",
    "local s = {}; local f = function() $B; s.$N = fresh() end; s = <$S>; f()",
];

fn pick<'a>(rng: &mut Rng, among: &[&'a str]) -> &'a str {
    among[rng.usize(..among.len())]
}

fn block(rng: &mut Rng, depth: u32) -> String {
    let statement = |rng: &mut Rng| {
        let among = [WAITS, USES, SHAPES][rng.usize(..if depth == 0 { 2 } else { 3 })];
        let template = pick(rng, among);
        format!("do local _ = 0; {} end", expand(rng, &mut template.chars(), depth))
    };
    (0..rng.usize(1..=3)).map(|_| statement(rng)).collect::<Vec<_>>().join("\n")
}

fn expand(rng: &mut Rng, template: &mut std::str::Chars, depth: u32) -> String {
    let mut text = String::new();
    while let Some(sign) = template.next() {
        match sign {
            '<' => {
                let mut inner = expand(rng, template, depth);
                while rng.u8(..3) == 0 {
                    inner = pick(rng, DETOURS).replace('$', &format!("({inner})"));
                }
                text += &format!("({inner})");
            }
            '>' if !text.ends_with(' ') => break,
            '$' => match template.next().unwrap() {
                'B' => text += &block(rng, depth - 1),
                'S' => text += "self.state",
                'O' => text += "self",
                'I' => text += "self.id",
                'K' => text += pick(rng, &["best", "world.store('other')"]),
                'N' => text += pick(rng, &["a", "b", "c"]),
                _ => text += pick(rng, &["t", "u"]),
            },
            _ => text.push(sign),
        }
    }
    text
}

fn script(seed: u64) -> String {
    let rng = &mut Rng::with_seed(seed);
    let (body, end) = (block(rng, 2), pick(rng, &["", "", "", "return { self.state }", "error(self.state)"]));
    let own = format!(
        "local lib, best, script = require('./lib'), world.store('best'), {{}}
        function fresh() return world.now() + 100 end
        function script:bump() self.state.c += 1 end
        function script.go(self, event)\n{body}\n{end}\nend
        return script"
    );
    crate::modules::bundle(&own, &[("lib", LIBRARY)]).unwrap()
}

/// A mock that asks what each turn has seen, and whose stores have a table at every key.
struct Watchful(Mock);

impl Host for Watchful {
    fn object(&self) -> (&Packed, u64) {
        self.0.object()
    }
    fn read_store(&self, _: &Name, query: &StoreQuery) -> Found {
        let mut store = Store::default();
        store.set("k".into(), packed(json!({ "x": 0 })));
        store.answer(query)
    }
    fn call(&mut self, ticket: Ticket, call: Call) -> Option<Answer> {
        self.0.call(ticket, call)
    }
    fn blocks(&self) -> bool {
        self.0.blocks()
    }
    fn pause(&mut self) -> Option<usize> {
        self.0.pause()
    }
    fn has_had_effect(&self) -> bool {
        true
    }
    fn wants_looks(&self) -> bool {
        true
    }
    fn prefetch(&mut self, _: &[Name]) {}
    fn print(&mut self, _: &str) {}
    fn unix_ms(&mut self) -> u64 {
        self.0.unix_ms()
    }
    fn random_seed(&mut self) -> u64 {
        0
    }
}

/// The first thing that a turn did and that was not ahead.
fn missed(ahead: &Ahead, looks: &Looks, patch: &Packed, calls: &[Call]) -> Option<String> {
    let changes =
        |field: &Name| ahead.changes_any_field || ahead.changes_computed_field || ahead.changed.contains(field);
    let reads_all = ahead.reads_any_field || ahead.changes_any_field;
    let uses = |field: &Name| reads_all || ahead.reads_computed_field || ahead.read.contains(field) || changes(field);
    let mut changed = patch.fields().map(|(key, _)| Name::new(str::from_utf8(key).unwrap()));
    let allows = |call: &Call| match call {
        Call::Read { query: Query::Count(id, _) | Query::Items(id), .. } => id != ME || ahead.counts_items,
        Call::Read { query: Query::State(id), .. } => id != ME || reads_all,
        Call::Read { query: Query::States(ids), .. } => ids.iter().all(|id| id != ME) || reads_all,
        Call::Write { id, .. } | Call::Call { id, .. } => id != ME || ahead.changes_any_field,
        Call::Set { .. } => ahead.changes_store,
        Call::Trade { .. } => ahead.trades,
        Call::Destroy => ahead.destroys,
        _ => true,
    };
    let asks =
        |key: &Option<Name>| ahead.changes_store || if key.is_some() { ahead.reads_store } else { ahead.lists_store };
    (changed.find(|field| !changes(field)).map(|field| format!("a change of {field}")))
        .or(looks.fields.iter().find(|field| !uses(field)).map(|field| format!("a read of {field}")))
        .or(((looks.at_whole_state || looks.at_version) && !reads_all).then(|| format!("{looks:?}")))
        .or(looks.stores.iter().find(|(_, key)| !asks(key)).map(|read| format!("{read:?}")))
        .or(calls.iter().find(|call| !allows(call)).map(|call| format!("{call:?}")))
}

/// Returns the code ahead at each wait, and whether the handler returned.
fn check(engine: &mut Engine, seed: u64) -> (Vec<Ahead>, bool) {
    let (source, mut rng) = (script(seed), Rng::with_seed(seed));
    let script = compile("s", &source).unwrap_or_else(|error| panic!("{error}\n{source}"));
    let table = json!({ "x": 0, "list": [1, 2] });
    let state = packed(json!({ "a": 0, "b": 0, "c": 0, "t": table, "u": table }));
    let mut host = Watchful(Mock { state, cold: true, pauses: rng.bool(), ..Mock::default() });
    let event = Invocation { object: ME.into(), name: "go".into(), args: packed(json!({})), ..Invocation::default() };
    let (mut turn, mut aheads) = (engine.start(&script, &event, &mut host), Vec::new());
    // The waits before this turn. What it had seen or changed before a pause need not be ahead of that pause.
    let mut earlier = 0;
    loop {
        let is_paused = matches!(turn.end, TurnEnd::Paused { .. });
        let (handler, looks, patch, has_returned) = match turn.end {
            TurnEnd::Preempted { handler } => {
                turn = engine.proceed(handler, &mut host);
                continue;
            }
            TurnEnd::Suspended { handler, patch } => {
                let looks = handler.looks();
                (Some(handler), looks, patch, false)
            }
            TurnEnd::Paused { handler, .. } => (Some(handler), Looks::default(), Packed::EMPTY_MAP, false),
            TurnEnd::Finished { patch, .. } => (None, *turn.looks.unwrap(), patch, true),
            _ => (None, *turn.looks.unwrap(), Packed::EMPTY_MAP, false),
        };
        let calls = std::mem::take(&mut host.0.calls);
        for (wait, ahead) in aheads.iter().enumerate() {
            let (looks, patch) =
                if wait < earlier { (&looks, &patch) } else { (&Looks::default(), &Packed::EMPTY_MAP) };
            if let Some(missed) = missed(ahead, looks, patch, &calls) {
                panic!("seed {seed}: wait {wait} had `{}` ahead, and then came {missed}\n{source}", shown(ahead));
            }
        }
        host.0.state = host.0.state.patched(&patch);
        let Some(handler) = handler else { return (aheads, has_returned) };
        aheads.push(engine.ahead(&handler));
        earlier = if is_paused { earlier } else { aheads.len() };
        host.0.pauses = rng.u8(..4) == 0;
        let (ticket, call) = host.0.waiting.remove(rng.usize(..host.0.waiting.len()));
        turn = engine.resume(handler, ticket, answer(&call), &mut host);
    }
}

#[test]
fn all_that_is_used_after_a_wait_was_ahead_of_it() {
    let (mut engine, seeds) = (Engine::new(None), 2_000);
    let (mut waits, mut sure, mut returned) = (0, 0, 0);
    for seed in 0..seeds {
        let (aheads, has_returned) = check(&mut engine, seed);
        waits += aheads.len();
        sure += aheads.iter().filter(|ahead| !ahead.changes_any_field).count();
        returned += u64::from(has_returned);
    }
    // Handlers that fail early, or answers that are all unsure, would prove nothing.
    assert!(waits > 2 * seeds as usize && sure > waits / 2 && returned > seeds / 2, "{waits} {sure} {returned}");
}
