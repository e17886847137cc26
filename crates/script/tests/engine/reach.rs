//! What the walk finds of a handler that waits more than once, that the handler then does no more, and what `check` says.

use crate::rig::*;
use fastrand::Rng;
use lanternfall_model::Name;
use lanternfall_script::{
    Access, Call, Handler, Leaf, Looks, Reach, Reachable, TurnEnd, Unshown, callees, compile, notes,
};
use serde_json::{Value as Json, json};

const TOP: &str = "
    local M, BANKS, claims = {}, { 'r:x', 'r:y' }, world.store('claims')
    local emit = world.emit
    local function bump(self, by) self.state.n += by end
    local function pay(id) return world.write(id, { add = { n = 1 } }) end
    local function same(it) return it end
    local function poke(it) it.n = 'r:z' end
    local function price(level) local sum = 0; for at = 1, level do sum += #BANKS * at end; return `{sum} coins` end
    local function bank(number) return BANKS[number % 2 + 1] end
    local function note(text) emit('note', text) end
    local function adder(to) return function(by) to.n += by end end
    local sly = setmetatable({}, { __index = function() return 'r:sly' end })";

fn source(body: &str) -> String {
    format!("{TOP}\nfunction M.go(self, event)\n{body}\nend\nreturn M")
        .replace("CALL", "world.call('r:b', 'echo', 'r:echo')")
}

fn rig(body: &str) -> Rig {
    let state = json!({"n": 1, "m": 2, "bank": "r:bank", "list": ["r:l1", "r:l2"], "map": {"n": "r:m1"}});
    let mut rig = Rig::module(&source(body), state);
    rig.event.avatar = Some("r:ann".into());
    rig.event.args = packed(json!({"n": "r:c", "ids": ["r:c", "r:d", "r:e"], "field": "m"}));
    rig.host.store.set("r:ann".into(), packed(json!({"n": "r:k"})));
    rig
}

/// Such as `counts n, r:c, calls r:c.visit`.
fn describe(rig: &Rig, handler: &Handler) -> String {
    let Reachable { uses, routes, callees, .. } = match rig.engine.reachable(handler, &rig.host.state).0 {
        Ok(reachable) => reachable,
        Err(unshown) => return format!("{unshown:?}"),
    };
    let describe = |(part, access): (Reach, Access)| match part {
        Reach::Other(id) => id.to_string(),
        Reach::Field(field) => format!("{access:?} {field}").to_lowercase(),
        Reach::Key(store, key) => format!("{access:?} {store}[{key}]").to_lowercase(),
        all => format!("{access:?} {all:?}").to_lowercase(),
    };
    let routes = routes.iter().map(|field| format!("by {field}"));
    let callees = callees.iter().map(|(id, name)| format!("calls {id}.{name}"));
    Vec::from_iter(uses.into_iter().map(describe).chain(routes).chain(callees)).join(", ")
}

/// Each body waits first where it says `CALL`, or else before all of it.
#[track_caller]
fn assert_reach(cases: &[(&str, &str)]) {
    for (body, expected) in cases {
        let mut rig = rig(&if body.contains("CALL") { body.to_string() } else { format!("local r = CALL;\n{body}") });
        let handler = rig.start().waits();
        assert_eq!(describe(&rig, &handler), *expected, "{body}");
    }
}

#[test]
fn a_target_is_a_live_value_a_constant_an_entry_of_those_or_state() {
    assert_reach(&[
        ("pay(event.avatar); pay(event.args.ids[2]); pay('r:' .. 'k')", "r:ann, r:d, r:k"),
        ("pay(BANKS[math.random(2)])", "r:x, r:y"),
        ("pay(if r then event.avatar else event.args.n or BANKS[1])", "r:ann, r:c, r:x"),
        ("world.call(self.state.bank, 'credit')", "reads bank, r:bank, by bank, calls r:bank.credit"),
        ("for _, id in self.state.list do pay(id) end", "reads list, r:l1, r:l2, by list"),
        ("local order = { to = event.avatar }; pay(same(order).to)", "r:ann"),
        ("pcall(pay, event.avatar); if not pcall(error) then pay('r:log') end", "r:ann, r:log"),
        ("world.read_all(BANKS); return world.count(event.avatar, 'key')", "r:ann, r:x, r:y"),
        (
            "world.trade({ { with = 'r:x', give = { a = 1 } }, { with = 'r:y' } })",
            "changes items, changes offers, r:x, r:y",
        ),
        ("world.send(r, 'hear')", "changes sends, changes others"),
        ("pay(r)", "Target"),
        ("pay(`r:{event.avatar}`)", "Target"),
        ("pay(claims:get('r:ann').n)", "Target"),
        ("event.args.n = r; pay(event.args.n)", "Target"),
        ("poke(assert(event.args)); pay(event.args.n)", "Target"),
        ("local to = 'r:x'; local function set() to = r end set(); pay(to)", "Target"),
        ("self.state.bank = r; pay(self.state.bank)", "ChangedRoute"),
        ("pay(self.state.list[1]); table.insert(self.state.list, 1, r)", "ChangedRoute"),
        ("pay(self.id)", "OwnObject"),
        ("pay(sly.to)", "Code"),
        ("self.state[r] = 1", "WholeState"),
        ("world.write('r:x', {}, { hold = true })", "Holds"),
        ("world.write('r:x', {}, { hold = true }); CALL", "Holds"),
        ("world.spawn({ name = 'pet' })", "Lifecycle"),
    ]);
}

#[test]
fn a_loop_reaches_only_the_entries_that_it_has_not_passed() {
    let loops = [
        "for _, id in event.args.ids do pay(id) end",
        "for _, id in ipairs(event.args.ids) do if id == '' then continue end pay(id) end",
        "local ids = event.args.ids; for at = 1, #ids do pay(ids[at]) end",
    ];
    for body in loops {
        let mut rig = rig(body);
        let (mut step, mut reaches) = (rig.start(), Vec::new());
        while let Step::Waits(handler) = step {
            reaches.push(describe(&rig, &handler));
            step = rig.resume(handler, 0);
        }
        assert_eq!(reaches, ["r:d, r:e", "r:e", ""], "{body}");
    }
    assert_reach(&[
        ("local at = 1; while BANKS[at] do pay(BANKS[at]); at += 1 end", "r:x, r:y"),
        ("for id in { ['r:p'] = 1, ['r:q'] = 2 } do pay(id) end", "r:p, r:q"),
        ("while true do self.state.m = 1; CALL end", "changes m, r:b, calls r:b.echo"),
        ("for try = 1, 3 do if pcall(pay, 'r:x') then break end world.sleep(5); pay('r:y') end", "r:x"),
        ("local ids = { 'r:x' }; CALL; for _, id in ids do pay(id); ids[2] = 'r:y' end", "r:x, r:y"),
    ]);
}

#[test]
fn a_helper_that_only_computes_is_followed_once_and_hides_nothing() {
    assert_reach(&[
        ("self.state.m = price(r)", "changes m"),
        ("return price(self.state.n)", "reads n"),
        ("pay(bank(r))", "r:x, r:y"),
        ("claims:set(bank(r), 1)", "changes claims[r:x], changes claims[r:y]"),
        ("world.send(bank(r), 'hear')", "changes sends, r:x, r:y"),
        ("note(price(r))", "changes emits"),
        ("local map = self.state.map; poke(assert(map))", "changes map"),
        ("adder(self.state)(1)", "counts n"),
    ]);
    let mut rig = rig("local r = CALL; return price(r)");
    let handler = rig.start().waits();
    let [first, second] = [(); 2].map(|()| rig.engine.reachable(&handler, &rig.host.state).1);
    assert!(2 * second < first, "{first} and then {second}");
}

#[test]
fn every_branch_of_world_all_is_followed() {
    let jobs = "local jobs = {}; for at, id in BANKS do jobs[at] = function() return world.call(id, 'ask') end end";
    assert_reach(&[
        (&format!("{jobs} return world.all(jobs)"), "r:x, r:y, calls r:x.ask, calls r:y.ask"),
        (
            "world.all({ function() CALL; pay('r:x') end, function() CALL; bump(self, 1) end }); pay('r:y')",
            "counts n, r:x, r:y",
        ),
        ("local to = {}; world.all({ function() CALL; to.id = 'r:x' end, function() CALL; pay(to.id) end })", "r:x"),
        ("local sum = 0; world.all({ function() local got = CALL; sum += #got end }); return sum", ""),
        ("world.all({ function() world.sleep(1) end })", "SleepingBranch"),
    ]);
}

#[test]
fn a_field_is_counted_only_if_nothing_sees_its_sum_and_no_wait_parts_it() {
    assert_reach(&[
        ("self.state.n += 1; pay('r:x'); self.state.n = self.state.n - #r", "counts n, r:x"),
        ("for _ in BANKS do if r then bump(self, 1) end end", "counts n"),
        ("self.state.n += 1; return self.state.n", "changes n"),
        ("local n = self.state.n + 1; self.state.n = n; return { n }", "changes n"),
        ("local n = self.state.n + 1; self.state.n = n; self.state.m = n", "changes m, changes n"),
        ("self.state.n += pay('r:x')", "changes n, r:x"),
        ("if self.state.n > 0 then self.state.n -= 1 end", "changes n"),
        ("self.state.n += self.state.m", "reads m, counts n"),
        ("self.state.map.n = self.state.m", "reads m, changes map"),
    ]);
}

#[test]
fn a_turn_tells_which_fields_it_has_only_counted() {
    let cases = [
        ("self.state.n += 1; self.state[event.args.field] -= #r", vec!["m", "n"]),
        ("for _ in BANKS do bump(self, self.state.m) end", vec!["n"]),
        ("self.state.n += 1; return self.state.n", vec![]),
        ("local n = self.state.n + 1; self.state.n = n; return n", vec![]),
        ("self.state.n += self.state.n", vec![]),
        ("self.state.n = 0; self.state.n += 1", vec![]),
        ("self.state.n += 1; self.state.n = 0", vec![]),
        ("self.state.n = self.state.m + 1", vec![]),
    ];
    for (body, counted) in cases {
        let mut rig = rig(&format!("local r = CALL\n{body}"));
        let handler = rig.start().waits();
        (rig.host.wants_looks, rig.host.had_effect, rig.host.has_let_go) = (true, true, true);
        let (ticket, call) = rig.host.waiting.remove(0);
        let looks = rig.engine.resume(handler, ticket, answer(&call), &mut rig.host).looks.unwrap();
        assert_eq!(looks.counted, counted, "{body}");
    }
}

#[test]
fn a_zero_in_a_table_is_an_entry_unless_its_constructor_replaces_it() {
    assert_reach(&[
        ("for field in { n = 0, m = 0 } do self.state[field] = 0 end", "changes m, changes n"),
        ("local it = { n = 0, to = if r then 'r:x' else 'r:y' }; pay(it.to)", "r:x, r:y"),
        ("local it = { n = 0 }; if r then it.n = 1 end; for field in it do self.state[field] = 0 end", "changes n"),
    ]);
}

/// The cost is counted as the work is done, so a walk that went on past its bound shows that in its cost.
#[test]
fn a_walk_stops_at_its_bound_however_large_its_sets_grow() {
    let lists =
        "local red, blue = {}, {}; for at = 1, 9000 do red[at], blue[at] = `r{at}`, `b{at}` end; local r = CALL";
    let bodies = [
        "pay(if r then red[math.random(9)] else blue[math.random(9)])",
        "local all, one = {}, red[math.random(9)]; for at = 1, 200 do all[at] = one; all[-at] = 1 end; pay(all[math.random(9)])",
    ];
    for body in bodies {
        let mut rig = rig(&format!("{lists}\n{body}"));
        let handler = rig.start().waits();
        let (reach, cost) = rig.engine.reachable(&handler, &rig.host.state);
        assert_eq!(reach, Err(Unshown::TooLarge), "{body}");
        assert!(cost < 3_000_000, "{body} costs {cost}");
    }
}

/// Expands `S` to a statement, `V` to a value and `L` to a local.
fn expand(rng: &mut Rng, template: &str, depth: usize) -> String {
    const VALUES: &str = "L|L|L|1|'r:c'|event.avatar|event.args|event.args.ids|BANKS|self.state.n|self.state.bank|\
        self.state.list|self.state.map|claims:get('r:ann')|{V}|{ n = V }|(V)[1]|(V).n|(V)[V]|(V + V)|(V or V)|\
        (if V == V then V else V)|same(V)|assert(V)|table.clone(V)|select(2, pcall(same, V))|world.call(V, 'echo', V)|\
        price(V)|bank(V)|table.remove(V)|(function() return V end)()";
    const STATEMENTS: &str = "L = V|L = V|self.state.n += 1|self.state.n = L + 1|self.state.bank = V|L.n = V|L[1] = V|\
        pcall(pay, V)|pcall(pay, V)|pay('r:x')|pcall(pay, L.n)|pcall(pay, L[1])|table.insert(V, V)|claims:set(V, 1)|poke(V)|\
        claims:count()|claims:set('r:ann', 2)|emit('e', V)|world.send(V, 'h')|pcall(world.read, V)|pcall(function() S end)|pcall(function() S; S end)|\
        if V then S else S end|if V then return V end|for _, it in V do L = it; S end|for at = 1, 2 do S; S end|\
        do local left = 2; while left > 0 do left -= 1; S; S end end|\
        world.all({ function() S; S end, function() S end })";
    let mut code = String::new();
    for letter in template.replace("BANKS", "@").chars() {
        let (choices, simple) = match letter {
            'V' => (VALUES, 14),
            'S' => (STATEMENTS, 20),
            'L' => ("a|b|c", 3),
            _ => {
                code.push(letter);
                continue;
            }
        };
        let choices = Vec::from_iter(choices.split('|').take(if depth < 2 { usize::MAX } else { simple }));
        let choice = choices[rng.usize(..choices.len())];
        code += &expand(rng, choice, depth + 1);
    }
    code.replace('@', "BANKS")
}

/// All that a turn has used, as the host sees it.
fn used(looks: Looks, patch: &Json, calls: &[Call]) -> Vec<(Reach, Access)> {
    assert!(!looks.at_whole_state && !looks.at_version);
    let access = |field: &Name| match (looks.counted.contains(field), patch.get(field.as_str())) {
        (true, _) => Access::Counts,
        (false, Some(_)) => Access::Changes,
        (false, None) => Access::Reads,
    };
    let mut used = Vec::from_iter(looks.fields.iter().map(|field| (Reach::Field(field.clone()), access(field))));
    let unseen = patch.as_object().into_iter().flat_map(|patch| patch.keys());
    let unseen = Vec::from_iter(unseen.filter(|field| !looks.fields.iter().any(|it| it == field.as_str())));
    assert!(unseen.is_empty(), "the turn has not told of {unseen:?}");
    for (store, key) in looks.stores {
        used.push((key.map_or(Reach::Store(store.clone()), |key| Reach::Key(store, key)), Access::Reads));
    }
    for call in calls {
        used.extend(call.targets().map(|id| (Reach::Other(id.clone()), Access::Changes)));
        used.extend(match call.clone() {
            Call::Set { store, key, .. } => Some((Reach::Key(store, key), Access::Changes)),
            Call::Send { id, .. } => Some((Reach::Other(id), Access::Changes)),
            Call::Emit { .. } => Some((Reach::Emits, Access::Changes)),
            _ => None,
        });
    }
    used
}

fn covers(reach: &Reachable, (part, access): &(Reach, Access), patch: &Json) -> bool {
    // A count that fails or is never stored only reads.
    let is_stored = matches!(part, Reach::Field(field) if patch.get(field.as_str()).is_some());
    let allows = |most: &Access| {
        most == access
            || *most == Access::Changes
            || ((*most, *access) == (Access::Reads, Access::Counts) && !is_stored)
    };
    reach.uses.iter().filter(|(_, most)| allows(most)).any(|(reached, _)| match (reached, part) {
        (Reach::Store(all), Reach::Key(store, _)) => all == store,
        (Reach::Others, Reach::Other(_)) => true,
        _ => reached == part,
    })
}

/// Runs a handler, and requires each turn to lie within every reach that was found before it. A rival adds `more` to `n`
/// at each wait at which the handler only counts that. Returns how many turns it checked, and all that anyone could see.
fn run_within_reaches(body: &str, rng: &mut Rng, more: i64) -> (usize, String) {
    let mut rig = rig(body);
    (rig.host.wants_looks, rig.host.had_effect, rig.host.has_let_go) = (true, true, true);
    let (mut step, mut reaches, mut checked, mut added) = (rig.start(), Vec::new(), 0, 0);
    let mut seen = String::new();
    while let Step::Waits(handler) = step {
        reaches.extend(rig.engine.reachable(&handler, &rig.host.state).0);
        let is_counted = |it: &Reachable| it.uses.contains(&(Reach::Field("n".into()), Access::Counts));
        if let Some(n) = rig.state()["n"].as_i64().filter(|_| reaches.iter().any(is_counted)) {
            rig.set(json!({ "n": n + more }));
            added += more;
        }
        let (ticket, call) = rig.host.waiting.remove(rng.usize(..rig.host.waiting.len()));
        rig.host.calls.clear();
        let mut turn = rig.engine.resume(handler, ticket, answer(&call), &mut rig.host);
        while let TurnEnd::Preempted { handler } = turn.end {
            turn = rig.engine.proceed(handler, &mut rig.host);
        }
        let (looks, patch) = match &turn.end {
            TurnEnd::Suspended { handler, patch } => (handler.looks(), patch.to_json()),
            TurnEnd::Finished { patch, .. } => (*turn.looks.take().unwrap(), patch.to_json()),
            _ => (turn.looks.take().map(|looks| *looks).unwrap_or_default(), json!({})),
        };
        for used in used(looks, &patch, &rig.host.calls) {
            assert!(
                reaches.iter().all(|it| covers(it, &used, &patch)),
                "{used:?} is not in all of {reaches:?}:\n{body}"
            );
        }
        checked += usize::from(!reaches.is_empty());
        seen += &format!("{:?}", rig.host.calls);
        step = rig.settle(turn);
    }
    let mut state = rig.state();
    if let Some(n) = state["n"].as_i64() {
        state["n"] = json!(n - added);
    }
    (checked, format!("{seen} {:?} {state}", step.outcome().map_err(|error| error.code)))
}

#[test]
fn generated_handlers_stay_within_their_reaches() {
    let templates = [
        "local a, b, c = V, V, V; pay('r:b'); S; S; S; return V",
        "pay('r:b'); local a, b, c = V, { n = 'r:d' }, V; S; S; pay('r:b'); S",
        "local a, b, c = V, {}, { 'r:e' }; for _, id in event.args.ids do S; pay(id); S end",
        "pay('r:b'); local a, b, c = self.state.n, 1, {}; S; S; self.state.n = a + 1; S",
    ];
    let seeds = std::env::var("SEEDS").map_or(2_000, |seeds| seeds.parse().unwrap());
    let mut checked = 0;
    for seed in 0..seeds {
        let body = expand(&mut Rng::with_seed(seed), templates[seed as usize % templates.len()], 0);
        if compile("s", &source(&body)).is_ok() {
            let [calm, counted] = [0, 40].map(|more| run_within_reaches(&body, &mut Rng::with_seed(seed), more));
            assert_eq!(calm, counted, "no count:\n{body}");
            checked += calm.0;
        }
    }
    assert!(checked as u64 > seeds / 2, "only {checked} turns had a reach");
}

#[test]
fn a_brief_leaf_has_no_read_sleep_lock_or_spawn() {
    let leaf = |body: &str| callees(&source(body)).into_iter().find(|(name, _)| name == "go").unwrap().1;
    assert_eq!(leaf("bump(self, 1); emit('e'); world.send('r:b', 'x', world.now())"), Some(Leaf::Brief));
    for body in ["world.count('r:b', 'a')", "pcall(world.sleep, 1)", "world.lock('a')", "world.spawn({ name = 'a' })"] {
        assert_eq!(leaf(body), Some(Leaf::AwaitsNoLetter), "{body}");
    }
}

#[test]
fn a_note_says_why_a_handler_goes_one_at_a_time() {
    let first_line = TOP.lines().count() as u32 + 2;
    let from_an_answer = &*format!("line {} takes its target from an answer", first_line + 1);
    let cases = [
        ("self.state.n += 1; return CALL", None),
        ("for _, n in self.state.list do bump(self, n) end CALL; return world.read(event.args.id)", None),
        ("local price = self.state.m; CALL; bump(self, price); emit('sold')", None),
        ("assert(not claims:get(event.avatar)); CALL; claims:set(event.avatar, true)", None),
        ("if event.args then self.state.m = 1 return end CALL; self.state.n += 1", None),
        ("local ok = pcall(function() return CALL end); if ok then self.state.n += 1 end", None),
        ("while not pcall(function() CALL end) do world.sleep(50) end", None),
        ("assert(self.state.n < 9); CALL; self.state.n += 1", Some("each run uses and changes self.state.n")),
        ("pcall(function() CALL end); table.insert(self.state.list, 1)", None),
        ("local n = #self.state.list; pcall(function() CALL end); self.state.list[n] = 1", Some("self.state.list")),
        ("local at = world.now(); CALL; self.state.n = world.now() - at", Some("changes self.state.n")),
        ("pcall(world.write, 'r:b', {}); claims:set('last', 1)", None),
        ("claims:get('last'); pcall(world.write, 'r:b', {}); claims:set('last', 1)", Some("of store claims")),
        ("assert(claims:count() < 9); CALL; claims:set(event.avatar, 1)", Some("of store claims")),
        ("CALL; world.after(5, 'tidy')", None),
        ("CALL; world.after(5, 'tidy'); world.send('r:c', 'tidy')", Some("a timer")),
        ("local at = world.now(); CALL; world.send('r:c', 'log', at)", None),
        ("local at = world.now(); CALL; self.state.n = at; world.send('r:c', 'log')", Some("changes self.state.n")),
        ("local at = world.now(); CALL; world.send('r:c', 'log', world.now() - at)", Some("takes the time after it")),
        ("world.read('r:c'); CALL; world.spawn({ name = 'pet' })", Some("spawns after it")),
        ("world.call(event.args, 'go')", Some("`go` may itself write, call or trade")),
        ("return world.call(event.avatar, 'deposit')", Some("`deposit` may itself write, call or trade")),
        ("return world.call(event.avatar, 'deposit', nil, { hold = false })", None),
        ("return world.call(event.avatar, 'peek')", None),
        ("world.call(event.avatar, 'peek'); pay(event.avatar)", Some("`peek` may read, sleep, lock or spawn")),
        ("CALL\nfor i = 1, 2 do emit('a') end", None),
        ("CALL\nworld.sleep(1)", None),
        ("bump(self, 1); CALL; emit('paid')", None),
        ("CALL; self.state.n += 1; claims:set(event.avatar, world.count(event.avatar, 'a'))", None),
        ("world.write(event.avatar, {}); pay(event.args.friends[1]); pay(self.state.bank)", None),
        ("for _, id in event.args.ids do world.write(id, {}) end", None),
        (
            "for _, id in event.args.ids do world.write(id, {}, { hold = false }) end world.write(sly.id, {}, { hold = false })",
            None,
        ),
        (
            "local jobs = {}; for at, id in event.args do jobs[at] = function() world.call(id, 'echo') end end world.all(jobs)",
            None,
        ),
        ("world.trade({ with = event.avatar, give = { a = CALL } })", None),
        (
            "world.trade({ with = event.avatar }); CALL; world.trade({ with = event.avatar })",
            Some("its object's items"),
        ),
        ("CALL; CALL", Some("uses r:b both before and after a wait")),
        ("local db = self.state.bank; world.call(db, 'set', world.call(db, 'get'))", Some("uses self.state.bank both")),
        ("bump(self, 1); CALL; bump(self, 1)", Some("uses self.state.n both before and after a wait")),
        ("emit('a'); CALL; emit('b')", Some("emits both")),
        ("local id = CALL\npay(id)", Some("takes its target from an answer")),
        ("local id = CALL\nworld.write(id, {})", Some(from_an_answer)),
        ("CALL; self.state.bank = 'r:x'; pay(self.state.bank)", Some("a field that it also changes")),
        ("world.call('r:b', 'echo', 1, { hold = true }); pay(event.avatar)", Some("`hold = true`")),
        ("world.sleep(5); CALL; pay(event.avatar)", Some("it has let others in before")),
        ("world.spawn({ name = 'pet' }); CALL; pay(event.avatar)", Some("it has spawned")),
    ];
    let others =
        [("deposit".into(), None), ("peek".into(), Some(Leaf::AwaitsNoLetter)), ("echo".into(), Some(Leaf::Brief))];
    let wrong = cases.iter().filter_map(|(body, reason)| {
        let found = notes(&source(body), &others);
        let is_expected = match (&found[..], reason) {
            ([note], Some(reason)) => {
                note.line == first_line && note.message.starts_with("`go` goes") && note.message.contains(reason)
            }
            (found, reason) => found.is_empty() && reason.is_none(),
        };
        (!is_expected).then(|| format!("{body}: {found:?}\n"))
    });
    assert_eq!(String::from_iter(wrong), "");
}
