//! A name for a table of the state shows what it would in plain Luau, or the handler fails.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::lint;
use serde_json::{Value as Json, json};

const CALL: &str = "world.call('r:a', 'f')";

#[test]
fn a_loop_by_an_old_name_sees_its_own_removals() {
    for list in ["self.state.q", "world.store('s'):get('q')"] {
        let body = format!(
            "local q, paid = {list}, {{}}
            while #q > 0 and #paid < 9 do table.insert(paid, q[1]); {CALL}; table.remove({list}, 1) end
            return paid"
        );
        let mut rig = Rig::new(&body, json!({"q": ["a", "b"]}));
        rig.host.store.set("q".into(), packed(json!(["a", "b"])));
        assert_eq!(rig.run(), Ok(json!(["a", "b"])), "{list}");
    }
}

#[test]
fn a_replaced_state_keeps_its_fields_and_other_handlers_keep_their_state() {
    let body = "local old = self.state
        if event.args then world.sleep(1); old.seen = true; return end
        self.state = { purse = {} }; world.sleep(1); self.state.purse.gold = old.gold";
    let mut rig = Rig::new(body, json!({"gold": 500}));
    rig.event.args = packed(json!(true));
    let other = rig.start().waits();
    rig.event.args = packed(Json::Null);
    let replacing = rig.start().waits();
    while rig.engine.collect() {}
    rig.resume(other, 0).outcome().unwrap();
    rig.resume(replacing, 0).outcome().unwrap();
    assert_eq!(rig.state(), json!({"purse": {"gold": 500}, "seen": true}));
}

/// The handler keeps `g` across a call, whose call back changes it.
fn after_a_call_back(table: &str, rest: &str, had_effect: bool) -> Step {
    let mut rig = Rig::new(&format!("local g = {table}; {CALL}; {}", rest.replace("AGAIN", table)), json!({}));
    let set = |rig: &mut Rig, game: Json| {
        rig.host.store.set("g".into(), packed(game.clone()));
        rig.set(json!({ "g": game }));
    };
    rig.host.had_effect = had_effect;
    set(&mut rig, json!({"ready": false, "name": "tag", "rules": {"n": 1}, "players": ["a"]}));
    let handler = rig.start().waits();
    set(&mut rig, json!({"ready": true, "name": "tag", "rules": {"n": 1}, "players": ["a", "b"], "new": 1}));
    let handler = rig.as_format(handler, Some(FORMAT));
    rig.resume(handler, 0)
}

const TABLES: [&str; 2] = ["self.state.g", "world.store('s'):get('g')"];

#[test]
fn a_kept_table_never_shows_what_a_call_back_has_changed_as_it_was() {
    for rest in [
        "return g.ready",
        "return g.new",
        "return #g.players",
        "return g.players[2]",
        "return { inner = g }",
        "return select(2, pcall(function() return g.ready end))",
        "return pcall(table.concat, g.players)",
        "return rawget(g, 'ready')",
        "return unpack(g.players)",
        "for _ in g do end",
        "for _ in ipairs(g.players) do end",
        "world.emit('game', { g })",
        "self.state.copy = {}; self.state.copy.inner = g",
        "local _ = AGAIN; return g.ready",
        "AGAIN.name = 'own'; return g.name",
    ] {
        for table in TABLES {
            assert!(matches!(after_a_call_back(table, rest, false), Step::Restart), "{table}: {rest}");
            assert_error(after_a_call_back(table, rest, true).outcome(), Code::Conflict, "changed while");
        }
    }
}

#[test]
fn a_kept_table_serves_for_all_that_a_call_back_has_left_alone() {
    for (rest, result) in [
        ("return { g.name, g.rules, g.players[1], type(g) }", json!(["tag", {"n": 1}, "a", "table"])),
        ("local rules = g.rules; AGAIN.rules.n += 1; return rules.n", json!(2)),
    ] {
        for table in TABLES {
            assert_eq!(after_a_call_back(table, rest, true).outcome(), Ok(result.clone()), "{table}: {rest}");
        }
    }
}

#[test]
fn a_loop_goes_on_through_the_members_that_it_found() {
    let body =
        "local ids = {}; for _, p in self.state.players do world.sleep(1); table.insert(ids, p.id) end; return ids";
    let mut rig = Rig::new(body, json!({"players": [{"id": 1}, {"id": 2}]}));
    let step = rig.start();
    rig.set(json!({"players": [{"id": 1, "score": 5}, {"id": 2, "score": 7}, {"id": 3}]}));
    assert_eq!(rig.finish(step), Ok(json!([1, 2])));
}

#[test]
fn no_constant_thaws() {
    for way in [
        "self.state.t.c = C; table.freeze(self.state.t); WAIT; local _ = self.state.t",
        "self.state.t.c = C; WAIT; self.state.t = nil",
        "local t = self.state.t; WAIT; self.state.u = t; t.c = C; self.state.t = nil",
        "local t = self.state.t; WAIT; self.state.u = t; t.c = C; self.state.u = nil; local _ = self.state.t",
        "local s = world.store('s'); s:set('k', {}); s:get('k').c = C; WAIT; s:get('k')",
    ] {
        let body = format!("{}; return table.isfrozen(C)", way.replace("WAIT", CALL));
        let mut rig = Rig::module(&format!("local C = {{ 1 }}; {}", handler(&body)), json!({"t": {}}));
        assert_eq!(rig.run(), Ok(json!(true)), "{way}");
    }
}

#[test]
fn a_list_that_has_become_shorter_loses_the_nulls_at_its_end() {
    for (edit, list) in
        [("table.clear(l)", json!([])), ("l[2] = nil", json!(["a"])), ("l[1] = 'c'", json!(["c", "b", null]))]
    {
        let mut rig = Rig::new(&format!("local l = self.state.l; {edit}"), json!({"l": ["a", "b", null]}));
        rig.run().unwrap();
        assert_eq!(rig.state()["l"], list, "{edit}");
    }
}

#[test]
fn a_handler_that_the_last_release_could_replay_ends_under_its_rules() {
    let body =
        format!("local t = self.state.t; {CALL}; self.state.t.x += 1; self.state.seen = t.x; {CALL}; return t.x");
    let mut rig = Rig::new(&body, json!({"t": {"x": 1}}));
    rig.host.needs_last_format = true;
    let handler = rig.start().waits();
    rig.host.needs_last_format = false;
    let mut handler = rig.resume(handler, 0).waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    assert_eq!(rig.notes[0], FIFTH_FORMAT);
    let handler = rig.as_format(handler, Some(FIFTH_FORMAT));
    assert_eq!(rig.resume(handler, 0).outcome(), Ok(json!(1)));
}

#[test]
fn a_stored_loop_that_removes_from_its_own_list_still_skips_nothing() {
    let body = format!(
        "local seen = ''; for _, w in self.state.q do {CALL}; seen ..= w; table.remove(self.state.q, 1) end; return seen"
    );
    let mut rig = Rig::new(&body, json!({"q": ["a", "b", "c"]}));
    rig.script = rig.script.keeping_tables(false);
    assert_eq!(rig.run(), Ok(json!("abc")));
}

#[test]
fn a_backup_keeps_a_scripts_rules_for_tables() {
    for keeps in [false, true] {
        let script = lanternfall_script::compile("s", "return {}").unwrap().keeping_tables(keeps);
        let restored =
            lanternfall_script::compile_for(lanternfall_script::Purpose::Restore, "s", &script.source_for_backup());
        let restored = restored.unwrap().unversioned();
        assert_eq!((restored.hash, restored.source, restored.bytecode), (script.hash, script.source, script.bytecode));
    }
}

/// The handler has had an effect, and a rival sets `g` during its sleep.
fn after_a_rival(body: &str) -> Json {
    let mut rig = Rig::new(body, json!({"g": {"n": 1}}));
    rig.host.had_effect = true;
    let step = rig.start();
    rig.set(json!({"g": {"n": 2}}));
    rig.finish(step).unwrap()
}

#[test]
fn a_sleeper_keeps_its_own_table_when_a_rival_stores_another() {
    assert_eq!(after_a_rival("local mine = { n = 7 }; self.state.g = mine; world.sleep(1); return mine.n"), 7);
}

#[test]
fn a_sleepers_table_cannot_hide_a_rivals_edit() {
    let findings = |rival: &str| {
        let sleeper = "local g = self.state.g; world.sleep(1); return g.n";
        lint("s", &format!("return {{ go = function(self) {sleeper} end,\nrival = function(self) {rival} end }}"))
    };
    for edit in ["self.state.g.n += 1", "table.clear(self.state.g)", "for _, it in self.state do it.n = 0 end"] {
        assert!(matches!(&findings(edit)[..], [only] if only.message.contains("do to it on line 2")), "{edit}");
    }
    // In plain Luau too, these leave `g.n` as it was.
    for other in ["self.state.g = { n = 2 }", "self.state.g.m += 1", "world.write(self.id, { set = { g = {} } })"] {
        assert_eq!(findings(other), [], "{other}");
    }
}

#[test]
fn nor_can_one_that_has_come_into_the_state_in_another_way() {
    for (start, place) in [
        ("local g = self.state.g; g.m += 1; self.state.g = g", "g"),
        ("local g = self.state.next; self.state.next = nil; self.state.g = g", "g"),
        ("local g = self.state.all[1]; table.insert(self.state.all, {})", "all[1]"),
        ("local g = event.args; self.state.g = g", "g"),
        ("local all, g = {}, {}; self.state.all = all; all.g = g", "all.g"),
    ] {
        let (sleeper, rival) = (format!("{start}; world.sleep(1); return g.n"), format!("self.state.{place}.n = 1"));
        let source =
            format!("return {{ go = function(self, event) {sleeper} end, rival = function(self) {rival} end }}");
        assert_eq!(lint("s", &source).len(), 1, "{start}");
    }
}

#[test]
fn nor_does_it_help_to_say_that_the_wait_does_not_hold() {
    for (wait, count) in [
        ("world.sleep(1, { hold = false })", 1),
        ("world.lock('a', { hold = event.args })", 1),
        ("world.call('r:a', 'f', nil, { hold = false })", 1),
        ("world.write('r:a', { set = { n = 1 } }, { hold = false })", 1),
        ("world.sleep(1, { hold = true })", 0),
        ("world.call('r:a', 'f', { hold = false })", 0),
    ] {
        let source = format!(
            "return {{ go = function(self, event) local g = self.state.g; {wait}; return g.n end,
            rival = function(self) self.state.g.n += 1 end }}"
        );
        assert_eq!(lint("s", &source).len(), count, "{wait}");
        assert_eq!(Rig::module(&source, json!({"g": {"n": 1}})).run(), Ok(json!(1)), "{wait}");
    }
}

/// Only a later version of the script makes this edit. The sleeper sees what it would if a plain write had replaced the table.
#[test]
fn a_sleeper_keeps_its_table_as_it_was_if_its_own_script_never_edits_it() {
    let body = "local g = self.state.g; world.sleep(1); return g.n";
    assert_eq!(lint("s", &crate::rig::handler(body)), []);
    assert_eq!(after_a_rival(body), 1);
}
