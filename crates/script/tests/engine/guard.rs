//! A handler reads a value, waits, and looks again after another has changed it. These scripts are not linted, so they
//! stand for those that a release has stored, with handlers that began before the upgrade to format 9 was finished.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::lint;
use serde_json::{Value as Json, json};

/// How a script reads and writes one number, wherever that lives. `VALUE` stands for what it writes.
const PLACES: [(&str, &str); 5] = [
    ("self.state.n", "self.state.n = VALUE"),
    ("self.state.t.n", "self.state.t.n = VALUE"),
    ("store:get('n')", "store:set('n', VALUE)"),
    ("store:get('t').n", "store:get('t').n = VALUE"),
    ("store:page()[1].value", "store:set('n', VALUE)"),
];

fn spelled(body: &str, (read, write): (&str, &str)) -> String {
    let mut source = body.replace("READ", read);
    while let Some((before, rest)) = source.split_once("WRITE<") {
        let (value, after) = rest.split_once('>').unwrap();
        source = format!("{before}{}{after}", write.replace("VALUE", value));
    }
    format!("local store = world.store('s'); local function wait() world.sleep(1) end; {source}")
}

fn is_refused(body: &str, place: (&str, &str)) -> bool {
    !lint("s", &handler(&spelled(body, place))).is_empty()
}

/// The number is 1, and another makes it 2 during the first `wait()`. Returns how the handler ended and the number.
fn contested(body: &str, place: (&str, &str), had_effect: bool) -> (Step, Json) {
    let [old, new] = [false, true].map(|keeps| contested_under(keeps, body, place, had_effect));
    let gist = |(step, number): &(Step, Json)| match step {
        Step::Done(result) => format!("{result}, {number}"),
        Step::Failed(error, _) => format!("{error}, {number}"),
        _ => format!("it starts again, {number}"),
    };
    assert_eq!(gist(&old), gist(&new), "under the two rules for tables: {body} on {place:?}");
    new
}

fn contested_under(keeps_tables: bool, body: &str, place: (&str, &str), had_effect: bool) -> (Step, Json) {
    let mut rig = Rig::new(&spelled(body, place), json!({})).keeping_tables(keeps_tables).before_the_finish();
    let set_all = |rig: &mut Rig, n: u8| {
        rig.set(json!({"n": n, "t": {"n": n}}));
        rig.host.store.set("n".into(), packed(json!(n)));
        rig.host.store.set("t".into(), packed(json!({"n": n})));
    };
    set_all(&mut rig, 1);
    rig.host.had_effect = had_effect;
    let mut step = rig.start();
    set_all(&mut rig, 2);
    while let Step::Waits(mut handler) = step {
        // As after a failover.
        rig.engine.take_notes(&mut handler, &mut rig.notes);
        rig.engine.discard(handler);
        let handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
        step = rig.resume(handler, 0);
    }
    let [n, t] = ["n", "t"].map(|key| rig.host.store.get(&key.into()).to_json());
    let numbers = [rig.state()["n"].clone(), rig.state()["t"]["n"].clone(), n, t["n"].clone()];
    (step, numbers.into_iter().find(|number| *number != 2).unwrap_or(json!(2)))
}

#[test]
fn a_second_look_does_not_let_the_first_value_be_written_back() {
    for body in [
        "local n = READ; wait(); if READ < 100 then WRITE<n + 1> end",
        "local n = READ or 0; wait(); print('so far', READ); WRITE<n + 10>",
        "local later = math.min(READ + 1, 99); wait(); assert(READ); wait(); WRITE<later>",
        "local kept = { n = READ }; wait(); assert(READ); WRITE<kept.n + 1>",
        "local kept = {}; table.insert(kept, (READ)); wait(); assert(READ); WRITE<kept[1] + 1>",
        "local function get() return READ end; local n = get(); wait(); assert(get()); WRITE<n + 1>",
        "local function put(_, n) WRITE<n> end; local n = READ; wait(); assert(READ); put(0, n + 1)",
        "local function put(n) wait(); assert(READ); WRITE<n + 1> end; put(READ)",
        "local n = READ; wait(); world.all({ function() end }); (function() assert(READ); WRITE<n + 1> end)()",
        "local n = READ; world.all({ function() wait(); assert(READ); WRITE<n + 1> end })",
        "local n; pcall(function() n = READ end); wait(); assert(READ); WRITE<n + 1>",
        "local old, new; pcall(function() old = READ end); wait(); (function() new = READ; WRITE<old + 1> end)()",
        "local n; pcall(function() pcall(function() n = READ end) end); wait(); assert(READ); WRITE<n + 1>",
        "local both = { old = READ }; wait(); both.new = READ; WRITE<both.old + 1>",
        // It lets an update through.
        "if READ < 2 then wait(); WRITE<READ + 1> end",
        "local paid = READ; wait(); WRITE<READ - paid * 2>",
        "local n = READ; wait(); if n == 1 then WRITE<READ + 1> end",
        // It only decides a branch.
        "local n = READ; wait(); if READ < 9 and n == 1 then WRITE<5> end",
        "local n = READ; wait(); if n ~= 1 then return end; assert(READ); WRITE<5>",
        "local n = READ; wait(); if READ ~= n then WRITE<9> end",
        "local was_first = READ == 1; wait(); assert(READ); if was_first then WRITE<5> end",
        "local later = if READ == 1 then 5 else 6; wait(); assert(READ); WRITE<later>",
        "local later = 6; if READ == 1 then later = 5; wait() end; assert(READ); WRITE<later>",
        "local later = 4; for _ = 1, READ do later += 1 end; wait(); assert(READ); WRITE<later>",
        "local kept = {}; if READ == 1 then kept.later = 5 end; wait(); assert(READ); WRITE<kept.later>",
        "local n; pcall(function() if READ == 1 then n = 5 end end); wait(); assert(READ); WRITE<n>",
        "local function later() if READ == 1 then return 5 end; return 6 end
        local n = later(); wait(); assert(READ); WRITE<n>",
        // One place in a loop makes both looks.
        "local last; for _ = 1, 2 do local n = READ; if last then WRITE<last + 4> end; last = n; wait() end",
        "local t = {}; for _ = 1, 2 do t.was = t.is; t.is = READ; if t.was then WRITE<t.was + 4> end; wait() end",
        // It lies in a table, or comes back from elsewhere.
        "local function note(t) t.n = READ end; local kept = {}; note(kept); wait(); assert(READ); WRITE<kept.n + 4>",
        "local function put(t, n) t.n = n end; local t = {}; put(t, READ); wait(); assert(READ); WRITE<t.n + 4>",
        "local kept = { inner = {} }; kept.inner.n = READ; wait(); assert(READ); WRITE<kept.inner.n + 4>",
        "local kept = {}; local alias = kept; kept.n = READ; wait(); assert(READ); WRITE<alias.n + 4>",
        "local kept = {}; (function() kept.n = READ end)(); wait(); assert(READ); WRITE<kept.n + 4>",
        "local kept = {}; rawset(kept, 'n', (READ)); wait(); assert(READ); WRITE<kept.n + 4>",
        "self.state.was = READ; wait(); assert(READ); WRITE<self.state.was + 4>",
        "local found = world.all({ function() return READ end }); wait(); assert(READ); WRITE<found[1] + 4>",
    ] {
        for place in PLACES {
            assert!(matches!(contested(body, place, false).0, Step::Restart), "{body} on {place:?}");
            let (step, number) = contested(body, place, true);
            let code = step.outcome().map_err(|error| error.code);
            assert_eq!((code, number), (Err(Code::Conflict), json!(2)), "{body} on {place:?}");
            assert!(is_refused(body, place), "{body} on {place:?}");
        }
    }
}

#[test]
fn a_write_that_is_made_from_the_second_look_or_from_neither_goes_through() {
    for (body, expected) in [
        ("if READ == 7 then return end; wait(); if READ ~= 7 then WRITE<7> end", 7),
        ("local n = READ; wait(); n = READ; WRITE<n + 1>", 3),
        ("local n = READ; if n == 7 then error(`it is {n}`) end; wait(); if READ ~= 7 then WRITE<7> end", 7),
        ("if READ < 7 then wait(); local seven = math.max(7, #'') if READ < 7 then WRITE<seven> end end", 7),
        (
            "local function take() if READ == 7 then return 0 end; wait(); if READ ~= 7 then WRITE<7> end; return 1 end
            local taken = take(); wait(); print(taken)",
            7,
        ),
        ("for round = 1, 2 do local n = READ; if round == 2 then WRITE<n + 1> end; wait() end", 3),
        (
            "local function get() return READ end; local function put(n) WRITE<n> end
            local n = get(); print(n); wait(); put(get() + 1)",
            3,
        ),
    ] {
        // The last place's key is not known to be the one that is set.
        for &place in &PLACES[..4] {
            assert!(!is_refused(body, place), "{body} on {place:?}");
            assert!(matches!(contested(body, place, false).0, Step::Restart), "{body} on {place:?}");
            let (step, number) = contested(body, place, true);
            assert_eq!((step.outcome(), number), (Ok(Json::Null), json!(expected)), "{body} on {place:?}");
        }
    }
}

#[test]
fn an_effect_that_rests_on_a_changed_value_is_stopped() {
    for effect in [
        "world.write(self.id, { set = { [n] = 1 } })",
        "world.send(self.id, 'go', n + 10)",
        "pcall(world.trade, { with = 'ada', give = { coins = n } })",
        "wait(); world.after(1, 'go', n); WRITE<READ + 1>",
        "print(READ); wait(); world.call('r:bank', 'pay', n)",
        "self.state[`order {n}`] = true",
        "store:set(`order {n}`, true)",
    ] {
        let body = &format!("local n = READ; wait(); {effect}").replace("[n]", "[tostring(n)]");
        for place in PLACES {
            assert!(matches!(contested(body, place, false).0, Step::Restart), "{body} on {place:?}");
            assert_error(contested(body, place, true).0.outcome(), Code::Conflict, "changed while");
            assert!(is_refused(body, place), "{body} on {place:?}");
        }
    }
}

#[test]
fn what_goes_through_in_a_stored_script_is_still_refused_at_deploy() {
    for (body, starts_again, expected) in [
        ("if READ < 10 then wait(); WRITE<READ + 1> end", true, 3),
        ("local n = READ; wait(); wait(); world.after(1, 'go', n)", false, 2),
    ] {
        for place in PLACES {
            assert!(is_refused(body, place), "{body} on {place:?}");
            assert_eq!(matches!(contested(body, place, false).0, Step::Restart), starts_again, "{body} on {place:?}");
        }
        for &place in &PLACES[..4] {
            let (step, number) = contested(body, place, true);
            assert_eq!((step.outcome(), number), (Ok(Json::Null), json!(expected)), "{body} on {place:?}");
        }
    }
}

#[test]
fn a_refused_effect_goes_through_if_only_other_values_have_changed() {
    let body = "local debt, n = self.state.debt, READ; wait(); world.send('ada', 'pay', debt)";
    assert_eq!(contested(body, PLACES[0], true).0.outcome(), Ok(Json::Null));
}

#[test]
fn a_set_after_a_count_and_a_top_replays() {
    let body =
        "local s = world.store('s'); s:count(); s:top(1); world.call('r:a', 'f'); s:set('low', 2); world.sleep(1)";
    let mut rig = Rig::new(body, json!({}));
    rig.host.had_effect = true;
    rig.host.store.set("high".into(), packed(json!(9)));
    rig.host.store.set("low".into(), packed(json!(1)));
    let handler = rig.start().waits();
    rig.host.store.set("new".into(), packed(json!(1)));
    let handler = rig.resume(handler, 0).waits();
    let replayed = rig.as_format(handler, Some(FORMAT));
    assert_eq!(rig.resume(replayed, 0).outcome(), Ok(Json::Null));
}

#[test]
fn a_write_that_the_walk_cannot_clear_goes_through_once_its_sleep_says_that_it_does_not_hold() {
    for body in [
        "local n = READ; assert(n < 7); print(n); wait(); if READ ~= 7 then WRITE<7> end",
        "local n = READ; wait(); if READ ~= 7 then WRITE<7> end; print(n)",
        "WRITE<READ + 5>; wait(); if READ > 1 then WRITE<7> end",
    ] {
        for &place in &PLACES[..4] {
            assert!(is_refused(body, place), "{body} on {place:?}");
            assert_error(contested(body, place, true).0.outcome(), Code::Conflict, "changed while");
            let body = body.replace("wait()", "world.sleep(1, { hold = false })");
            assert!(!is_refused(&body, place), "{body} on {place:?}");
            let (step, number) = contested(&body, place, true);
            assert_eq!((step.outcome(), number), (Ok(Json::Null), json!(7)), "{body} on {place:?}");
        }
    }
}

#[test]
fn a_table_is_guarded_only_if_the_rival_may_have_changed_the_entry_whose_change_the_walk_refuses() {
    for (body, outcome) in [
        ("s.scores.bo = bo + 1", Ok(json!({"ada": 2, "bo": 2}))),
        ("s.scores[event.avatar] = bo + 1", Ok(json!({"ada": 2, "bo": 2}))),
        ("s.scores[event.args.name] = bo + 1", Ok(json!({"ada": 2, "bo": 2}))),
        ("s.scores[event.args.rival] = bo + 1", Err(Code::Conflict)),
        ("event.args.name = 'ada'; s.scores[event.args.name] = bo + 1", Err(Code::Conflict)),
        ("s.scores[event.avatar:lower()] = bo + 1", Err(Code::Conflict)),
        ("s.scores.bo += 1", Ok(json!({"ada": 2, "bo": 2}))),
        ("s.other = other + 1; s.scores.bo += 1", Ok(json!({"ada": 2, "bo": 2}))),
        ("if event.offer then s.scores.ada = bo + 1 end", Ok(json!({"ada": 2, "bo": 1}))),
    ] {
        let body = format!(
            "local s = self.state; local bo, other = s.scores.bo, s.other; world.sleep(1); {body}; return s.scores"
        );
        let mut rig = Rig::new(&body, json!({"scores": {"ada": 1, "bo": 1}, "other": 1}));
        (rig.host.had_effect, rig.event.avatar) = (true, Some("bo".into()));
        rig.event.args = packed(json!({"name": "bo", "rival": "ada"}));
        let handler = rig.start().waits();
        rig.set(json!({"scores": {"ada": 2, "bo": 1}}));
        assert_eq!(rig.resume(handler, 0).outcome().map_err(|error| error.code), outcome, "{body}");
    }
}

#[test]
fn a_function_of_the_script_keeps_a_value_only_by_returning_it_or_in_another_argument() {
    for (body, outcome) in [
        (
            "if is_low(self.state.n) then world.sleep(1); if is_low(self.state.n) then self.state.n = 7 end end",
            Ok(Json::Null),
        ),
        ("local n = later(self.state.n); assert(self.state.n); self.state.n = n", Err(Code::Conflict)),
        (
            "local t = {}; note(t, self.state.n); world.sleep(1); assert(self.state.n); self.state.n = t.n",
            Err(Code::Conflict),
        ),
    ] {
        let helpers = "local function is_low(n) return n < 5 end; local function note(t, n) t.n = n end
            local function later(n) world.sleep(1); return n + 4 end";
        let mut rig = Rig::module(&format!("{helpers}\n{}", handler(body)), json!({"n": 1}));
        rig.host.had_effect = true;
        let handler = rig.start().waits();
        rig.set(json!({"n": 2}));
        assert_eq!(rig.resume(handler, 0).outcome().map_err(|error| error.code), outcome, "{body}");
    }
}

#[test]
fn a_handler_that_changes_nothing_which_it_had_read_goes_on() {
    for body in ["local n = READ; wait(); self.state.other = n + READ", "wait(); WRITE<READ + 1>"] {
        for place in PLACES {
            assert_eq!(contested(body, place, false).0.outcome(), Ok(Json::Null), "{body} on {place:?}");
        }
    }
}

#[test]
fn a_refused_write_back_can_be_caught_and_the_handler_replayed() {
    let body = "local n = READ; wait(); assert(READ); local _, problem = pcall(function() WRITE<n + 10> end)
        wait(); return problem.code";
    for place in PLACES {
        let (step, number) = contested(body, place, true);
        assert_eq!((step.outcome(), number), (Ok(json!("conflict")), json!(2)), "{place:?}");
    }
}

#[test]
fn a_branch_cannot_write_back_over_its_sibling() {
    let body = "wait(); local function add() local n = READ; wait(); if READ < 9 then WRITE<n + 1> end end
        world.all({ add, add })";
    for place in PLACES {
        let (step, number) = contested(body, place, true);
        assert_eq!((step.outcome().map_err(|error| error.code), number), (Err(Code::Conflict), json!(3)), "{place:?}");
    }
}

#[test]
fn a_field_that_a_listing_lacked_has_been_read() {
    for body in [
        "assert(not next(self.state)); world.sleep(1); self.state.n += 1",
        "local _ = next(self.state); world.sleep(1); self.state.n = 2",
    ] {
        let mut rig = Rig::new(body, json!({}));
        let handler = rig.start().waits();
        rig.set(json!({"n": 1}));
        assert!(matches!(rig.resume(handler, 0), Step::Restart), "{body}");
    }
}

#[test]
fn a_count_from_before_a_sleep_guards_its_store() {
    for (rival, restarts) in [("a", false), ("ticket 2", true)] {
        let body = "local s = world.store('s'); local n = s:count() + 1; world.sleep(1); s:set(`ticket {n}`, 'mine')";
        let mut rig = Rig::new(body, json!({}));
        rig.host.store.set("a".into(), packed(json!(1)));
        let handler = rig.start().waits();
        rig.host.store.set(rival.into(), packed(json!("theirs")));
        assert_eq!(matches!(rig.resume(handler, 0), Step::Restart), restarts, "{rival}");
    }
}

#[test]
fn a_count_that_only_the_handler_itself_has_changed_guards_nothing() {
    let body =
        "local s = world.store('s'); for _ = 1, 2 do local n = s:count(); world.sleep(1); s:set(`ticket {n}`, 1) end";
    let mut rig = Rig::new(body, json!({}));
    rig.host.had_effect = true;
    assert_eq!(rig.run(), Ok(Json::Null));
}

#[test]
fn finding_no_table_is_a_read_of_the_one_that_another_makes() {
    for table in ["self.state.card", "self.state.cards.ada", "world.store('s'):get('ada')"] {
        for (value, outcome) in
            [("first + 1", Err(Code::Conflict)), ("card.level + 1", Ok(json!(2))), ("7", Err(Code::Conflict))]
        {
            let body = format!(
                "local function level() return ({table} or {{}}).level or 0 end
                local first = level(); world.sleep(1); print(level())
                local card = {table}; card.level = {value}; return card.level"
            );
            let mut rig = Rig::new(&body, json!({"cards": {}}));
            rig.host.had_effect = true;
            let handler = rig.start().waits();
            rig.set(json!({"card": {"level": 1}, "cards": {"ada": {"level": 1}}}));
            rig.host.store.set("ada".into(), packed(json!({"level": 1})));
            assert_eq!(rig.resume(handler, 0).outcome().map_err(|error| error.code), outcome, "{body}");
        }
    }
}

#[test]
fn overwriting_a_changed_entry_is_refused_at_any_depth() {
    let before =
        json!({"scores": {"ada": 1, "bo": 1}, "deep": {"a": {"b": {"n": 1}}}, "seats": [false, false], "queue": ["x"]});
    let after = json!({"scores": {"ada": 2, "bo": 1, "cy": 1}, "deep": {"a": {"b": {"n": 2}}}, "seats": [false, true],
        "queue": ["x", "y"]});
    for (body, field) in [
        ("local n = s.scores.ada; wait(); s.scores.ada = n + 1", "scores"),
        ("local n = s.scores['ad' .. 'a']; wait(); s.scores[('ada'):lower()] = n + 5", "scores"),
        ("local n = s.deep.a.b.n; wait(); s.deep.a.b.n = n + 1", "deep"),
        ("local n = s.deep.a.b.n; wait(); s.deep.a = { b = { n = n + 1 } }", "deep"),
        ("local n = s.deep.a.b.n; s.deep.a = { b = { n = 7 } }; wait(); s.deep.a.b.n = n + 1", "deep"),
        ("local b = s.deep.a.b; wait(); s.deep.a.b = b", "deep"),
        ("if not s.scores.cy then wait(); s.scores.cy = 9 end", "scores"),
        ("if not s.seats[2] then wait(); s.seats[2] = 'me' end", "seats"),
        ("local n = #s.queue; wait(); s.queue[n + 1] = 'z'", "queue"),
        ("local old = s.scores; wait(); s.scores.ada = old.ada + 1", "scores"),
        ("local old = s.scores; wait(); s.scores.bo = 2; s.scores = old", "scores"),
        ("for name, n in s.scores do wait(); s.scores[name] = n + 1 end", "scores"),
        ("for _, a in pairs(s.deep) do local n = a.b.n; wait(); s.deep.a.b.n = n end", "deep"),
        ("for seat in ipairs(s.seats) do wait(); s.seats[seat] = 'me' end", "seats"),
        ("world.send('post', 'deliver', { jobs = s.queue }); wait(); table.clear(s.queue)", "queue"),
        ("local n = rawget(s.scores, 'ada'); wait(); rawset(s.scores, 'ada', n + 1)", "scores"),
        ("local n = s.scores.ada; wait(); local t = s.scores; rawset(t, 'ada', n)", "scores"),
        ("local copy = table.clone(s); wait(); s.scores.ada = copy.scores.ada + 1", "scores"),
        ("local n = s.scores.ada; wait(); s.scores.bo += 1; s.scores.ada = n + 1", "scores"),
        ("local n = s.scores.ada; wait(); assert(type(s.scores) == 'table'); wait(); s.scores.ada = n + 1", "scores"),
        ("local n = s.scores.ada; wait(); s.scores = { ada = n + 1, bo = s.scores.bo }", "scores"),
    ] {
        for had_effect in [false, true] {
            let helpers = "local s = self.state; local function wait() world.sleep(1) end";
            let mut rig = Rig::new(&format!("{helpers}; {body}"), before.clone());
            rig.host.had_effect = had_effect;
            let mut step = rig.start();
            rig.set(after.clone());
            while let Step::Waits(handler) = step {
                step = rig.resume(handler, 0);
            }
            match step {
                Step::Restart if !had_effect => {}
                step => assert_error(step.outcome(), Code::Conflict, &format!("self.state.{field} changed while")),
            }
        }
    }
}
