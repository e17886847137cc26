//! What the whitelist proves of the code after a handler's one call, and that the handler then does no more.

use crate::rig::*;
use fastrand::Rng;
use lanternfall_script::{Access, Ahead, Call, Looks, Query, Reach, TurnEnd, compile};
use serde_json::json;

const TOP: &str = "
    local M, PRICES, claims = {}, { apple = 3, pear = 4 }, world.store('claims')
    local emit = world.emit
    local function bump(self, by) self.state.n += by end
    local function key_of(event) return 'of ' .. event.avatar end
    local function forever(n) return forever(n) end
    local sly = setmetatable({}, { __index = function() return world.call('r:b', 'x') end, __add = world.emit })
    function M.tidy(self) self.state.tidy = true end";

fn source(body: &str) -> String {
    format!("{TOP}\nfunction M.go(self, event)\n{body}\nend\nreturn M")
}

fn rig(body: &str) -> Rig {
    let mut rig = Rig::module(&source(body), json!({"n": 1, "m": 2, "list": [1], "map": {"a": 1}, "name": "m"}));
    rig.event.avatar = Some("r:ann".into());
    rig.event.args = packed(json!({"field": "m", "id": "r:c", "ids": ["r:c", "r:d"], "n": 2}));
    rig.host.store.set("r:ann".into(), packed(json!({"n": 1})));
    rig
}

/// Such as `counts n, changes claims[a]`.
fn describe(ahead: Option<Ahead>) -> String {
    let mut uses = match ahead {
        None => return "not plain".into(),
        Some(Ahead::ReadsOfOthers) => return "reads others".into(),
        Some(Ahead::ReadsOrSleep) => return "reads or sleeps".into(),
        Some(Ahead::Uses(uses)) => uses,
    };
    uses.sort();
    let describe = |(part, access): (Reach, Access)| {
        let part = match part {
            Reach::Field(field) => field.to_string(),
            Reach::Key(store, key) => format!("{store}[{key}]"),
            Reach::Store(store) => format!("{store}[]"),
            Reach::Timer(name) => format!("timer {name}"),
            Reach::Watch(id) => format!("watch {id}"),
            all => format!("{all:?}"),
        };
        format!("{access:?} {part}").to_lowercase()
    };
    Vec::from_iter(uses.into_iter().map(describe)).join(", ")
}

/// Each body makes one call where it says `CALL`, or else before all of it.
#[track_caller]
fn assert_ahead(cases: &[(&str, &str)]) {
    for (body, expected) in cases {
        let body = if body.contains("CALL") { body.to_string() } else { format!("local r = CALL;\n{body}") };
        let mut rig = rig(&body.replace("CALL", "world.call('r:b', 'echo', 5)"));
        let handler = rig.start().waits();
        assert_eq!(describe(rig.engine.ahead(&handler).0), *expected, "{body}");
    }
}

#[test]
fn whatever_came_before_the_call_does_not_matter() {
    assert_ahead(&[
        ("for _, n in self.state.list do self.state.n += n end return CALL", ""),
        ("local seen = self.version; local r = CALL; return { seen = seen, r = r * 2, who = event.avatar }", ""),
        ("local function ask() return CALL end return string.format('%d', ask())", ""),
        ("if event.args.n == 2 then return CALL end for i = 1, 3 do self.state.n += 1 end", ""),
        ("if event.args.n == 2 then CALL else world.sleep(1) end", ""),
        ("return `got {r} at {world.now()} with {math.random(6)}`, PRICES[r], event.args", ""),
    ]);
}

#[test]
fn a_loop_of_retries_is_plain_up_to_its_sleep_if_it_leaves_its_object_alone() {
    let cases = [
        ("", "return got", "world.sleep(50)", "reads or sleeps"),
        ("", "return world.read(event.args.id)", "world.sleep(50 * try)", "reads or sleeps"),
        ("", "break", "world.sleep(50); self.state.n += 1", "reads or sleeps"),
        ("", "return got", "world.sleep(50, { hold = true })", "not plain"),
        ("", "return got", "world.sleep(unpack({ 50, { hold = true } }))", "not plain"),
        ("", "return got", "if try > 1 then world.sleep(50) end", "not plain"),
        ("", "return got", "self.state.n += 1; world.sleep(50)", "not plain"),
        ("", "emit('done'); break", "world.sleep(50)", "not plain"),
        ("", "event.args.id = self.id; return world.read(event.args.id)", "world.sleep(50)", "not plain"),
        ("local n = self.state.n", "return n", "world.sleep(50)", "not plain"),
        ("local n = claims:get('a')", "return n", "world.sleep(50)", "not plain"),
    ];
    for (before, success, failure, expected) in cases {
        let attempt = "local ok, got = pcall(function() return { answer = CALL } end)";
        let body = format!("{before}\nfor try = 1, event.args.n do {attempt}; if ok then {success} end {failure} end");
        assert_ahead(&[(&body, expected)]);
    }
}

#[test]
fn only_a_field_that_is_first_used_and_only_changed_in_place_is_counted() {
    assert_ahead(&[
        ("self.state.n += r", "counts n"),
        ("self.state.n -= 1; self.state.n += 2; return self.state.n", "counts n"),
        ("local state = self.state; state.n += if r > 1 then 1 else 2", "counts n"),
        ("if r then self.state.n += 1 end return r", "counts n"),
        ("self.state[event.args.field] += 1", "counts m"),
        ("self.state.n += self.state.m", "reads m, counts n"),
        ("bump(self, r)", "counts n"),
        ("return self.state.n", "reads n"),
        ("local unused = self.state.n", "reads n"),
        ("self.state.n = r", "changes n"),
        ("self.state.n *= 2", "changes n"),
        ("self.state.n = self.state.n + 1", "changes n"),
        ("self.state.n += self.state.n", "changes n"),
        ("if self.state.n < 9 then self.state.n += 1 end", "changes n"),
        ("if r then self.state.n += 1 end return self.state.n", "changes n"),
        ("self.state.n += 1; self.state.n = 0", "changes n"),
        ("local n = self.state.n; n += 1; self.state.m = n", "changes m, reads n"),
        ("local n = self.state.n; n += 1; if n < 9 then self.state.n = n end", "changes n"),
        ("local n = self.state.n; n += 1; if r then n = 0 end self.state.n = n", "changes n"),
        ("pcall(bump, self, r); return self.state.n", "changes n"),
    ]);
}

#[test]
fn an_edit_to_a_table_changes_whatever_the_table_may_have_come_from() {
    assert_ahead(&[
        ("table.insert(self.state.list, r)", "changes list"),
        ("self.state.map.a += 1", "changes map"),
        ("local box = { self.state.map }; box[1].a = 2", "changes map"),
        ("local list = if r then self.state.list else {}; list[1] = 2", "changes list"),
        ("local made = {}; made.a = self.state.n; table.insert(made, 2); return made", "reads n"),
        ("local own = claims:get(event.avatar); CALL; own.n += 1", "changes claims[r:ann]"),
        ("claims:get(event.avatar).n = 2", "changes claims[r:ann]"),
        ("claims:page()[1].value.n = 2", "changes claims[]"),
        ("event.args.id = r; claims:set(event.args.id, 1)", "changes claims[]"),
    ]);
}

#[test]
fn every_kind_of_part_is_noted_by_name_where_that_is_known() {
    assert_ahead(&[
        ("claims:set(event.avatar, r)", "changes claims[r:ann]"),
        (
            "local key = 'k' .. event.args.n; CALL; claims:set(key, claims:get('b'))",
            "reads claims[b], changes claims[k2]",
        ),
        ("world.store('other'):set(key_of(event), true)", "changes other[of r:ann]"),
        ("claims:set(self.id, 1)", "changes claims[r:me]"),
        ("claims:set(if r then 'a' else 'b', 1)", "changes claims[]"),
        ("return claims:count()", "reads claims[]"),
        ("world.after(5, 'tidy', r); world.cancel('go')", "changes timer go, changes timer tidy"),
        ("world.every(500, 'tidy', nil, { id = 'a' })", "changes timers"),
        ("world.after(5, 'tidy', unpack(event.args.ids))", "changes timers"),
        ("world.cancel('tidy', 'a')", "changes timers"),
        ("world.watch(event.args.id, 'tidy'); world.unwatch(r)", "changes watch r:c, changes watches"),
        ("emit('a'); world.send(r, 'b'); world.spawn({ name = 'c' })", "counts sends, counts emits, counts spawns"),
        ("self:tidy(); M.tidy(self)", "changes tidy"),
    ]);
}

#[test]
fn the_walk_sees_through_pcall_and_into_outer_variables() {
    assert_ahead(&[
        ("local ok = pcall(world.call, 'r:b', 'x') --[[CALL]] if not ok then self.state.n += 1 end", "counts n"),
        ("local p = pcall; local ok = p(world.call, 'r:b', 'x') --[[CALL]] return ok", ""),
        ("pcall(function() CALL; self.state.n += 1 end); self.state.m = 1", "changes m, counts n"),
        ("local ok, problem = pcall(function() return CALL end); return ok or tostring(problem)", ""),
        ("local key = 'a'; pcall(function() key = CALL end); claims:set(key, 1)", "changes claims[]"),
        ("local key = 'a'; pcall(function() CALL; key = 'b'; claims:set(key, 1) end)", "changes claims[]"),
        ("local to = {}; local function put() to.n = 1 end CALL; to = self.state; put()", "not plain"),
        ("local to = {}; pcall(function() CALL; to = self.state end); to.n = 1", "not plain"),
        ("xpcall(function() CALL end, function() self.state.n = 0 end)", "not plain"),
    ]);
}

#[test]
fn reads_are_plain_only_of_other_objects_and_with_no_use_of_its_own() {
    assert_ahead(&[
        ("return world.read(event.args.id).state.me, world.count('r:c', 'coins')", "reads others"),
        ("return world.read_all(event.args.ids, { fresh = true })", "reads others"),
        ("return world.read(self.id)", "not plain"),
        ("return world.items('r:' .. 'me')", "not plain"),
        ("return world.read(r)", "not plain"),
        ("local ids = { 'r:c', self.id }; CALL; return world.read_all(ids)", "not plain"),
        ("table.insert(event.args.ids, self.id); return world.read_all(event.args.ids)", "not plain"),
        ("self.state.n += world.count('r:c', 'coins')", "not plain"),
        ("emit('a', world.read('r:c').state)", "not plain"),
    ]);
}

#[test]
fn what_the_list_does_not_name_is_not_plain() {
    let bodies = [
        "CALL; CALL",
        "for i = 1, 2 do CALL end",
        "world.all({ function() CALL end })",
        "local state = self.state; CALL; return state",
        "local box = { { self } }; CALL; box[r][1].state.n = 1",
        "for _ in event.args do end",
        "while r do r = nil end",
        "world.trade({ with = 'r:b' })",
        "world.sleep(1)",
        "world.lock('a')",
        "world.destroy()",
        "return self.version",
        "return self.state[r]",
        "self.state = {}",
        "emit('all', self.state)",
        "return next(self.state)",
        "return sly.x",
        "return sly + 1",
        "return tostring(sly)",
        "local either = if r then self.state else {}; either.n = 1",
        "(if r then bump else print)(self, 1)",
        "table.sort(self.state.list, bump)",
        "return ('a'):gsub('a', emit)",
        "rawset(self.state.map, 'a', 2)",
        "pcall(function() self.state.n += 1 end)",
        "return forever(1)",
        "world.store(r):set('a', 1)",
    ];
    assert_ahead(&bodies.map(|body| (body, "not plain")));
}

#[test]
fn a_global_of_the_script_hides_the_builtin_of_its_name() {
    let source = "function print(self) self.state.n = 1 end
        return { go = function(self) world.call('r:b', 'x'); print(self) end }";
    let mut rig = Rig::module(source, json!({}));
    let handler = rig.start().waits();
    assert_eq!(describe(rig.engine.ahead(&handler).0), "changes n");
}

#[test]
fn a_walk_costs_little_however_much_lies_ahead() {
    let helpers = (1..8).map(|n| format!("local function h{n}() {} end\n", format!("h{}() ", n - 1).repeat(20)));
    let bodies = [
        format!("local function h0() end\n{} world.call('r:b', 'x'); h7()", String::from_iter(helpers)),
        "local ring = {}; ring[1] = ring; world.call('r:b', 'x'); return ring".into(),
        format!("local r = world.call('r:b', 'x')\n{}", "if r then self.state.n += 1 end\n".repeat(2_000)),
    ];
    for body in bodies {
        let mut rig = rig(&body);
        let handler = rig.start().waits();
        let (ahead, cost) = rig.engine.ahead(&handler);
        assert!(ahead.is_none() && cost < 100_000, "{ahead:?} cost {cost}");
    }
}

/// Makes code in which any value may meet any use, so much of it raises errors or is not plain.
struct Generator(Rng);

impl Generator {
    /// `V` stands for a value, `S` for a statement, and `L` for a local.
    fn expand(&mut self, template: &str, depth: usize) -> String {
        const VALUES: &str = "L|L|L|r|1|'m'|'r:c'|self.id|event.avatar|event.args.field|event.args|self.state|claims|\
            self.state.n|self.state.m|self.state.list|self.state.map|self.state.name|claims:get('r:ann')|\
            {V}|(V)[1]|(V).n|(V)[V]|(V + V)|(V .. V)|(V or V)|(if V == V then V else V)|same(V)|select(1, V)|\
            claims:get(V)|claims:page()[1].value|table.clone(V)|world.read(V).id|world.count(V, 'a')|tostring(V)";
        const STATEMENTS: &str = "L = V|L = V|L += 1|self.state.n += 1|self.state.n -= V|self.state.m += 1|\
            self.state.n = V|self.state[V] = V|L.n = V|L[1] = V|L[V] += 1|table.insert(V, 3)|claims:set(V, 1)|\
            bump(self, V)|poke(V)|pcall(poke, V)|emit('e', V)|world.send(V, 'h')|world.after(1, V)|world.cancel(V, V)|\
            world.unwatch(V)|if V then S end|if V then S else S end|if V then return V end|do S; S end";
        let mut code = String::new();
        for letter in template.chars() {
            let (choices, simple) = match letter {
                'V' => (VALUES, 19),
                'S' => (STATEMENTS, 21),
                'L' => ("a|b|c", 3),
                _ => {
                    code.push(letter);
                    continue;
                }
            };
            let choices = Vec::from_iter(choices.split('|').take(if depth < 3 { usize::MAX } else { simple }));
            let choice = choices[self.0.usize(..choices.len())];
            code += &self.expand(choice, depth + 1);
        }
        code
    }
}

/// All that a last turn has used, as the host sees it.
fn used(looks: Looks, patch: &serde_json::Value, calls: &[Call]) -> Vec<(Reach, Access)> {
    assert!(!looks.at_whole_state && !looks.at_version);
    let mut used = Vec::from_iter(looks.fields.into_iter().map(|field| (Reach::Field(field), Access::Reads)));
    let patched = patch.as_object().into_iter().flat_map(|patch| patch.keys());
    used.extend(patched.map(|field| (Reach::Field(field.as_str().into()), Access::Counts)));
    for (store, key) in looks.stores {
        used.push((key.map_or(Reach::Store(store.clone()), |key| Reach::Key(store, key)), Access::Reads));
    }
    used.extend(calls.iter().map(|call| match call.clone() {
        Call::Set { store, key, .. } => (Reach::Key(store, key), Access::Changes),
        Call::Timer { name, .. } | Call::Cancel { name } => (Reach::Timer(name), Access::Changes),
        Call::Unwatch { id } => (Reach::Watch(id), Access::Changes),
        Call::Send { .. } => (Reach::Sends, Access::Counts),
        Call::Emit { .. } => (Reach::Emits, Access::Counts),
        other => panic!("plain code has made {other:?}"),
    }));
    used
}

fn covers(proved: &Reach, used: &Reach) -> bool {
    match (proved, used) {
        (Reach::Store(all), Reach::Key(store, _)) => all == store,
        (Reach::Timers, Reach::Timer(_)) | (Reach::Watches, Reach::Watch(_)) => true,
        _ => proved == used,
    }
}

/// Runs a handler whose `n` a rival sets during the call. Returns the proof, and how much the handler adds to `n`.
fn check_proof(body: &str, n: i64) -> Option<(Ahead, Option<i64>)> {
    compile("s", &source(body)).ok()?;
    let mut rig = rig(body);
    (rig.host.wants_looks, rig.host.had_effect) = (true, true);
    let Step::Waits(handler) = rig.start() else { return None };
    let ahead = rig.engine.ahead(&handler).0?;
    rig.set(json!({ "n": n }));
    let (ticket, call) = rig.host.waiting.remove(0);
    rig.host.calls.clear();
    let mut turn = rig.engine.resume(handler, ticket, answer(&call), &mut rig.host);
    while let TurnEnd::Preempted { handler } = turn.end {
        turn = rig.engine.proceed(handler, &mut rig.host);
    }
    let (patch, added) = match turn.end {
        TurnEnd::Finished { patch, .. } => {
            (patch.to_json(), patch.to_json()["n"].as_i64().map(|now| now - n).or(Some(0)))
        }
        TurnEnd::Failed { .. } => (json!({}), None),
        _ => panic!("plain code has waited:\n{body}"),
    };
    let proved = match &ahead {
        Ahead::Uses(uses) => &uses[..],
        Ahead::ReadsOfOthers | Ahead::ReadsOrSleep => {
            let is_of_other = |query: &Query| !query.ids().contains(&rig.event.object);
            rig.host.calls.retain(|call| !matches!(call, Call::Read { query, .. } if is_of_other(query)));
            &[]
        }
    };
    for (part, access) in used(*turn.looks.unwrap(), &patch, &rig.host.calls) {
        let is_proved = proved.iter().any(|(reach, most)| covers(reach, &part) && *most >= access);
        assert!(is_proved, "{access:?} {part:?} is not in {proved:?}:\n{body}");
    }
    Some((ahead, added))
}

#[test]
fn generated_handlers_use_no_more_than_is_proved() {
    const HELPERS: &str = "local function same(it) return it end local function poke(it) it.n = 7 end";
    let templates = [
        "local a, b, c = V, V, V; local r = CALL; S; S; return V",
        "local r = CALL; local a, b, c = V, V, V; S; S; S",
        "local a, b, c = V, 1, {}; local r = 1; pcall(function() r = CALL; S end); S",
        "local r = CALL; local a, b, c = self.state.n, 1, 2; S; a += 1; S; self.state.n = a",
    ];
    let seeds = std::env::var("SEEDS").map_or(2_000, |seeds| seeds.parse().unwrap());
    let (mut proved, mut counted) = (0, 0);
    for seed in 0..seeds {
        let code =
            Generator(Rng::with_seed(seed)).expand(&templates[seed as usize % templates.len()].replace("CALL", "@"), 0);
        let body = format!("{HELPERS}\nlocal r\n{}", code.replace('@', "world.call('r:b', 'echo', 5)"));
        let Some((ahead, added)) = check_proof(&body, 1) else { continue };
        proved += 1;
        // A count may depend on an earlier count's result, so only code with one use of the field must add the same.
        let is_counted =
            matches!(ahead, Ahead::Uses(uses) if uses.contains(&(Reach::Field("n".into()), Access::Counts)));
        let changes =
            ["self.state.n =", "self.state.n +=", "self.state.n -=", "bump"].map(|it| code.matches(it).count());
        if let (true, 1, Some(added)) = (is_counted, changes.iter().sum::<usize>(), added) {
            counted += 1;
            assert!(check_proof(&body, 40).unwrap().1.is_none_or(|again| again == added), "no count:\n{body}");
        }
    }
    assert!(proved > seeds / 4 && counted > seeds / 100, "only {proved} were proved, and {counted} counted");
}

#[test]
fn a_leaf_takes_no_view_of_its_caller_and_any_other_may_await_its_scripts_letters() {
    let cases = [
        ("world.read('r:c')", "world.send('r:b', 'x')", Some(lanternfall_script::Leaf::AwaitsNoLetter)),
        ("world.read('r:c')", "world.call('r:b', 'x')", Some(lanternfall_script::Leaf::MayAwaitLetters)),
        ("world.read(event.from)", "", None),
        ("peek(event.from)", "", None),
    ];
    for (view, other, leaf) in cases {
        let source = format!(
            "local function peek(id) return world.items(id) end
            return {{ go = function(self, event) return {view} end, other = function() {other} end }}"
        );
        let mut rig = Rig::module(&source, json!({}));
        assert_eq!(rig.engine.leaf(&rig.script, &"bo".into(), &"go".into()).0, leaf, "{view}, {other}");
    }
}

#[test]
fn a_leaf_can_reach_no_write_call_or_trade() {
    let leaves = [
        "for _, n in ipairs(self.state.list) do bump(self, n) end return self.state[event.args.field]",
        "self:tidy(); M.tidy(self); pcall(bump, self, 1); emit('give', event.offer.give)",
        "claims:set(event.from, ('a'):rep(2)); world.send(event.from, 'give')",
        "local function add(n) bump(self, n) end add(1); table.sort({}, function(a, b) return a < b end)",
        "world.sleep(1)",
    ];
    let others = [
        "world.write('r:b', {})",
        "if event.args then pcall(world.trade, {}) end",
        "local w = world; w.call('r:b', 'x')",
        "self:give()",
        "M.give(self)",
        "ask()",
        "Ask()",
        "self[event.args.field](self)",
        "(event.args.n and M.give or M.tidy)(self)",
        "pcall(function() ask() end)",
        "local function run(it) it() end run(ask)",
        "local it = ask; pcall(function() it() end)",
        "world.all({ ask })",
        "xpcall(ask, print)",
        "table.foreach({ 1 }, ask)",
        "callable()",
    ];
    let cases = leaves.map(|body| (body, true)).into_iter().chain(others.map(|body| (body, false)));
    for (body, is_leaf) in cases {
        let source = format!(
            "{TOP}
            local call = world.call
            local function ask() return call('r:b', 'x') end
            local callable = setmetatable({{}}, {{ __call = ask }})
            function Ask() ask() end
            function M.give(self) ask() end
            function M.go(self, event) {body} end
            return M"
        );
        let mut rig = Rig::module(&source, json!({}));
        assert_eq!(rig.engine.leaf(&rig.script, &"bo".into(), &"go".into()).0.is_some(), is_leaf, "{body}");
    }
}
