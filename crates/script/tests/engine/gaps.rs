//! What a deploy accepts and refuses after a sleep or a lock.

use crate::rig::{Rig, Step, assert_error, handler};
use lanternfall_model::Code;
use lanternfall_script::{Finding, lint};
use serde_json::json;
use std::thread;

const ACCEPTED: &str = include_str!("gaps/accepted.luau");
const REFUSED: &str = include_str!("gaps/refused.luau");

fn refused_lines(source: &str) -> Vec<u32> {
    lint("s", source).iter().map(|finding| finding.line).collect()
}

#[test]
fn ordinary_handlers_are_accepted() {
    assert_eq!(lint("s", ACCEPTED), []);
}

#[test]
fn each_change_that_could_lose_an_update_is_refused() {
    let marked = (1..).zip(REFUSED.lines()).filter(|(_, line)| line.ends_with("-- refused"));
    assert_eq!(refused_lines(REFUSED), Vec::from_iter(marked.map(|(number, _)| number)));
}

#[test]
fn a_gap_that_spells_out_hold_is_accepted() {
    for wait in ["world.sleep(1", "world.lock('till'", "pcall(world.sleep, 1"] {
        let source = |options| handler(&format!("local n = self.state.n\n{wait}{options})\nself.state.n = n + 1"));
        for spelled in [", { hold = true }", ", { hold = false }", ", { hold = event.args }"] {
            assert_eq!(lint("s", &source(spelled)), [], "{wait}{spelled}");
        }
        for bare in ["", ", {}", ", { hold = nil }", ", event.args", ", if event.args then {} else { hold = true }"] {
            assert_eq!(refused_lines(&source(bare)), [4], "{wait}{bare}");
        }
    }
}

#[test]
fn a_refusal_names_the_read_the_gap_and_the_remedy_across_modules() {
    let script = "local slow = require('./slow')\nreturn { go = function(self)\nlocal gold = self.state.gold\n\
                  slow.nap()\nself.state.gold = gold + 1\nend }\n";
    let module = "return {\nnap = function() world.sleep(1) end }";
    let message = "this changes self.state.gold, which line 3 read before the sleep on line 2 of slow, and other handlers \
                   may change it meanwhile; read it or repeat the test after the sleep, or write world.sleep(ms, { hold = true }) to \
                   keep them out, or { hold = false } if this is safe";
    assert_eq!(
        lint("s", &format!("{script}\0module slow\n{module}")),
        [Finding { module: None, line: 5, message: message.into() }]
    );
}

#[test]
fn the_walk_knows_all_of_luaus_syntax() {
    let source = "\u{feff}--!strict
        export type Pair<T> = { first: T, read second: T? }
        type function same(given) return given end
        @native local function identity<T>(value: T, ...: number): T return value end
        return { go = function(self, event)
            const n = identity<<number>>(self.state.n :: number) // 0b1 + 1_000
            for round = 1, 9, 2 do if round == 3 then continue elseif round == 5 then break else do end end end
            repeat local text = `{n} of {#[[long]]}` .. '\\xff\\u{e9}' until text
            world.sleep(if event.args then -1 else 2 ^ 3 % 2)
            self.state.n = n
        end }";
    assert_eq!(refused_lines(source), [10]);
}

/// Each is valid Luau, which costs the walk far more than its length.
fn intricate_statements() -> Vec<String> {
    let helpers = (1..40).map(|at| format!("local function f{at}() f{0}(); f{0}() end ", at - 1));
    let tests = (0..1_500).map(|at| format!("if self.state.a{at} then end "));
    vec![
        format!("local function f0() end {} f39()", String::from_iter(helpers)),
        String::from_iter(tests),
        // One step copies each of these tables into each.
        format!("local t = {{ {} }}; setmetatable(t[event.a], t[event.b])", "{},".repeat(3_000)),
        format!("local _ = event{}", ".a".repeat(900)),
        format!("local _ = {}1{}", "(".repeat(900), ")".repeat(900)),
        format!("{}{}", "do ".repeat(900), "end ".repeat(900)),
    ]
}

#[test]
fn a_handler_that_is_too_intricate_to_follow_must_spell_out_hold() {
    // The compiler needs it, and the walk does not.
    let large_stack = thread::Builder::new().stack_size(64 << 20);
    let check = || {
        for statement in intricate_statements() {
            let with = |before, after| lint("s", &handler(&format!("{before}\n{statement}\n{after}")));
            for (found, line) in
                [(with("world.sleep(1)", ""), 2), (with("", "world.sleep(1)"), 4), (with("", "world.all({})"), 4)]
            {
                let is_refusal = |it: &Finding| it.line == line && it.message.contains("is too intricate");
                assert!(matches!(&found[..], [only] if is_refusal(only)), "{statement:.80}: {found:?}");
            }
            assert_eq!(with("world.sleep(1, { hold = false })", ""), [], "{statement:.80}");
            assert_eq!(with("", "world.all({\n}, { hold = false })"), [], "{statement:.80}");
            assert_eq!(with("", ""), [], "{statement:.80}");
        }
    };
    large_stack.spawn(check).unwrap().join().unwrap();
}

/// A node walks stored scripts on its core's thread, whatever a release has let them hold.
#[test]
fn a_node_guards_a_stored_handler_that_is_too_intricate_to_follow() {
    for statement in intricate_statements() {
        let source = handler(&format!(
            "self.state.n += 1; world.sleep(1); if event.args then {statement} end; self.state.n += 1"
        ));
        let compile = move || lanternfall_script::compile("s", &source).unwrap();
        let script = thread::Builder::new().stack_size(64 << 20).spawn(compile).unwrap().join().unwrap();
        let mut rig = Rig { script, ..Rig::new("", json!({"n": 1})) }.before_the_finish();
        rig.host.had_effect = true;
        let handler = rig.start().waits();
        rig.set(json!({"n": 5}));
        assert_error(rig.resume(handler, 0).outcome(), Code::Conflict, "self.state.n changed");
    }
}

/// A handler with an effect, whose rival changes `n` while it sleeps. It may make one call before that.
fn outcome_beside_a_rival(body: &str) -> Result<serde_json::Value, lanternfall_model::Error> {
    let mut rig = Rig::new(body, json!({"n": 1}));
    rig.host.had_effect = true;
    let mut handler = rig.start().waits();
    if body.contains("world.call") {
        handler = rig.resume(handler, 0).waits();
    }
    rig.set(json!({"n": 5}));
    rig.resume(handler, 0).outcome()
}

#[test]
fn a_stored_loop_cannot_clear_what_only_an_earlier_round_has_used() {
    let body = "for round = 1, 2 do
        local n = self.state.n
        if round == 1 then world.emit('n', n); world.sleep(1) else self.state.n = 0 end
    end";
    assert_error(outcome_beside_a_rival(body), Code::Conflict, "self.state.n changed");
}

#[test]
fn a_stored_loop_is_stopped_only_if_its_bound_would_cut_a_rivals_change() {
    let healing =
        |cap| format!("while self.state.n < 3 do world.sleep(1); self.state.n = math.min({cap}, self.state.n + 5) end");
    assert_error(outcome_beside_a_rival(&healing(3)), Code::Conflict, "self.state.n changed");
    outcome_beside_a_rival(&healing(9)).unwrap();
    let poison = "for _ = 1, 1 do if self.state.n <= 0 then break end; world.sleep(1); self.state.n = math.max(0, self.state.n - 3) end";
    assert_eq!(outcome_beside_a_rival(&format!("{poison}; return self.state.n")), Ok(json!(2)));
}

#[test]
fn a_hold_that_turns_out_to_be_nil_is_a_gap() {
    let body = "local n = self.state.n; world.sleep(1, { hold = event.args })
        print(self.state.n); self.state.n = n + 1; world.sleep(1)";
    assert_error(outcome_beside_a_rival(body), Code::Conflict, "self.state.n changed");
}

#[test]
fn a_field_that_was_set_and_has_changed_since_must_be_read_again_or_held() {
    let cooldown = |again| format!("if self.state.n > 9 then return end; self.state.n = 2; world.sleep(1); {again}");
    let advice = "or give the sleep or lock { hold = true }";
    assert_error(outcome_beside_a_rival(&cooldown("self.state.n = 3")), Code::Conflict, advice);
    outcome_beside_a_rival(&cooldown("self.state.n = math.max(self.state.n, 3)")).unwrap();
}

#[test]
fn a_lookup_that_raises_counts_as_a_test_after_an_effect() {
    let climb = |levels| {
        let levels = "{ prize = 1 },".repeat(levels);
        format!("local prize = ({{ {levels} }})[self.state.n].prize; world.sleep(1); self.state.n += 1")
    };
    assert!(!lint("s", &handler(&climb(4))).is_empty());
    assert_error(outcome_beside_a_rival(&climb(4)), Code::Conflict, "self.state.n changed");
    outcome_beside_a_rival(&climb(5)).unwrap();
}

#[test]
fn a_stored_sleeper_that_has_only_reported_a_total_adds_to_it() {
    for body in [
        "world.call('r:board', 'show', self.state.n); world.sleep(1); self.state.n += 1",
        "local total = self.state.n; world.sleep(1); self.state.n += 1; return total",
    ] {
        assert!(outcome_beside_a_rival(body).is_ok(), "{body}");
    }
}

#[test]
fn a_flag_that_keeps_no_rival_out_does_not_excuse_a_later_handler() {
    let source = "return { take = function(self) self.state.stock -= 1 end, buy = function(self, event)
        if self.state.stock < 1 or self.state.last == event.args then return end
        self.state.last = event.args
        world.sleep(1)
        world.send(self.id, 'take')
    end }";
    assert_eq!(refused_lines(source), [1]);
}

#[test]
fn only_the_same_search_repeats_a_test() {
    let has = "local function has(who) for _, it in self.state.list do if it == who then return true end end end";
    let by_loop = |who| format!("for _, it in self.state.list do if it == {who} then return end end");
    let by_helper = |who| format!("if has({who}) then return end");
    let totals =
        |step| format!("local total = 0; for _, it in self.state.list do total = {step} end; assert(total < 5)");
    let by_index = "for at = 1, #self.state.list do if event.avatar == self.state.list[at] then return end end";
    for (first, second, is_right) in [
        (by_loop("event.avatar"), by_loop("event.avatar"), true),
        (by_loop("event.avatar"), by_index.into(), true),
        (by_loop("event.avatar"), by_loop("'closed'"), false),
        (by_loop("event.avatar"), by_loop("event.avatar").replace("return", "break"), false),
        (
            by_loop("event.avatar"),
            by_loop("event.avatar").replace("return", "world.send('r:a', 'refund'); error()"),
            true,
        ),
        (
            by_loop("event.avatar"),
            by_loop("event.avatar").replace("end end", "end if it == 'x' then break end end"),
            false,
        ),
        (totals("total + it"), totals("total + it"), true),
        (totals("total + it"), totals("math.max(total, it)"), false),
        (by_helper("event.avatar"), by_helper("event.avatar"), true),
        (by_helper("event.avatar"), by_helper("'closed'"), false),
        (by_helper("event.avatar"), "print(has(event.avatar))".into(), false),
    ] {
        let body = format!("{has}; {first}; world.sleep(1); {second}; table.insert(self.state.list, event.avatar)");
        assert_eq!(lint("s", &handler(&body)).is_empty(), is_right, "{first}; {second}");
    }
}

#[test]
fn a_right_stored_sleeper_is_not_stopped() {
    for body in [
        "self.state.n += 1; local number = self.state.n; world.sleep(1); world.emit('ready', number, { keep = true })",
        "local n = self.state.n; world.sleep(1); world.emit('was', n, { keep = true }); world.spawn({ name = `at{n}` })",
        "for _ = 1, 1 do if self.state.n < 1 then break end
            world.sleep(1); self.state.n = math.max(1, self.state.n * 0.9) end",
        "if self.state.n >= 5 then return end; self.state.n += 1; world.sleep(1); self.state.n -= 2",
        "local songs = string.split('a b', ' '); print(#songs[self.state.n % #songs + 1]); world.sleep(1); self.state.n += 1",
        "print(#({ `a{1}`, 'b' })[math.round(math.sqrt(self.state.n))]); world.sleep(1); self.state.n += 1",
        "local cap = if event.args then 9 else 5
        while self.state.n < cap do world.sleep(1); self.state.n = math.min(cap, self.state.n + 1) end",
        "self.state.healing = true; local rounds = 0
        while self.state.n < 5 do world.sleep(1); rounds += 1; self.state.n = math.min(5, self.state.n + math.random(3)) end
        self.state.healing = nil",
    ] {
        assert_eq!(outcome_beside_a_rival(body), Ok(json!(null)), "{body}");
    }
}

#[test]
fn no_excuse_lets_a_stored_sleeper_pass_its_limit() {
    for body in [
        "math.clamp(1, self.state.n, 4); world.sleep(1); self.state.n += 1",
        "if self.state.n == 5 then return end; self.state.n = math.max(self.state.n, 0); world.sleep(1); self.state.n += 1",
        "local room = 99
        for round = 1, 9 do room //= 2; if self.state.n < room and round == 5 then world.sleep(1); self.state.n += 1 end end",
        "local function take() for _ = 1, 3 do if self.state.n < 5 then world.sleep(1); STEP; return true end end end
        return take()",
        "for try = 1, 3 do if self.state.n < 5 then world.sleep(1); STEP; break end; if try == 3 then return end end
        world.send('r:a', 'deliver')",
        "while self.state.n < 5 and (self.state.m or 0) < 9 do
            world.sleep(1); STEP; self.state.m = math.min(9, (self.state.m or 0) + 1) end",
        "assert(self.state.n < 5); world.sleep(1); STEP",
    ] {
        let body = body.replace("STEP", "self.state.n = math.min(5, self.state.n + 1)");
        assert!(!lint("s", &handler(&body)).is_empty(), "{body}");
        assert_eq!(outcome_beside_a_rival(&body).map_err(|error| error.code), Err(Code::Conflict), "{body}");
    }
}

#[test]
fn a_test_is_made_again_with_all_that_has_changed() {
    for test in
        ["assert(self.state.n + self.state.m < 2)", "table.remove(event.args, 1); assert(self.state.n < event.args[1])"]
    {
        let mut rig = Rig::new(&format!("{test}; world.sleep(1); self.state.n += 1"), json!({"n": 0, "m": 0}));
        (rig.host.had_effect, rig.event.args) = (true, crate::rig::packed(json!([9, 1])));
        let sleeper = rig.start();
        rig.set(json!({"n": 1, "m": 1}));
        assert_eq!(rig.finish(sleeper).map_err(|error| error.code), Err(Code::Conflict), "{test}");
    }
}

#[test]
fn a_sleeper_that_has_only_shown_a_value_does_not_sleep_anew() {
    for body in [
        "print(self.state.n, world.now()); world.sleep(1); self.state.n += 10",
        "world.emit('n', `{self.state.n} at {world.now()}`); world.sleep(self.state.n * 2); self.state.n += 10",
        "local n, _ = self.state.n, world.now(); world.sleep(1); self.state.n += 10; return self.state.n - n",
    ] {
        let mut rig = Rig::new(body, json!({"n": 2}));
        let sleeper = rig.start().waits();
        rig.set(json!({"n": 5}));
        assert!(matches!(rig.resume(sleeper, 0), Step::Done(_)), "{body}");
        assert_eq!(lint("s", &handler(body)), [], "{body}");
    }
}

#[test]
fn a_made_key_may_take_a_named_entry_but_does_not_edit_an_id() {
    let ticket = "local n = self.state.stock.ore; world.sleep(1); self.state.stock[event.args] -= 1; return n";
    assert_eq!(refused_lines(&handler(ticket)), [2]);
    let filing = "local answer = world.call(self.state.peer, 'ask'); world.sleep(1); table.insert(self.state[event.args], answer)";
    assert_eq!(lint("s", &handler(filing)), []);
}

/// Only a long run would otherwise deploy it.
#[test]
fn the_sleeper_of_the_fault_runs_is_accepted() {
    assert_eq!(lint("errand", include_str!("../../../faults/scripts/errand.luau")), []);
}
