//! `self.state`, patches and the lost-update rule.

use crate::rig::*;
use lanternfall_model::Code;
use serde_json::json;

#[test]
fn a_patch_holds_only_what_changed() {
    under_both_rules(|_| {
        let state = json!({"a": 1, "gone": 1, "list": [], "map": {}, "nulls": [1, null], "deep": {"x": [1], "e": []}});
        let body = "local s = self.state; s.a = 1; s.gone = nil; s.absent = nil; s.map = {}; s.list = {}
        local _ = s.nulls; table.insert(s.deep.x, 2); s.new = { n = 1 }; s.new.n += 1";
        let mut rig = Rig::new(body, state);
        rig.run().unwrap();
        assert_eq!(rig.patches, [json!({"gone": null, "deep": {"x": [1, 2], "e": []}, "new": {"n": 2}})]);

        let mut rig = Rig::new("table.remove(self.state.list)", json!({"list": [1]}));
        rig.run().unwrap();
        assert_eq!(rig.state(), json!({"list": []}));
    });
}

#[test]
fn the_state_acts_like_a_table() {
    under_both_rules(|_| {
        let body = "self.state.b = nil; self.state.aa = 0
        local seen = {}
        for k, v in self.state do table.insert(seen, k .. v) end
        for k in pairs(self.state) do table.insert(seen, k) end
        return { seen, next(self.state), (next(self.state, 'aa')), rawget(self.state, 'c'), table.clone(self.state),
            type(self.state), self.state }";
        let state = json!({"a": 1, "aa": 0, "c": 3});
        let expected = json!([["a1", "aa0", "c3", "a", "aa", "c"], "a", "c", 3, state, "table", state]);
        assert_eq!(Rig::new(body, json!({"a": 1, "b": 2, "c": 3})).run().unwrap(), expected);
    });
}

#[test]
fn a_state_with_thousands_of_fields_can_be_walked() {
    under_both_rules(|_| {
        let state = (0..5_000).map(|n| (format!("k{n}"), json!(1))).collect();
        let body = "local sum = 0; for k, v in self.state do sum += v; self.state[k] = 2 end; return sum";
        let mut rig = Rig::new(body, serde_json::Value::Object(state));
        assert_eq!(rig.run().unwrap(), 5_000);
        assert_eq!(rig.state()["k4999"], 2);
    });
}

#[test]
fn no_assignment_is_lost_silently() {
    under_both_rules(|keeps| {
        let mut rig = Rig::new(
            "self.state = { kept = self.state.kept, new = {} }; self.state.new.x = 1",
            json!({"old": 1, "kept": 2}),
        );
        rig.run().unwrap();
        assert_eq!(rig.state(), json!({"kept": 2, "new": {"x": 1}}));
        let mut rig = Rig::new("table.clear(self.state)", json!({"old": 1}));
        rig.run().unwrap();
        assert_eq!(rig.state(), json!({}));

        assert_fails("self.count = 1", Code::Invalid, "self.state.count");
        assert_fails("self.state = 5", Code::Invalid, "named fields");
        let by_its_own_name = "local t = {}; self.state = t; t.x = 1; return self.state.x";
        match keeps {
            true => assert_eq!(result_of(by_its_own_name), 1),
            false => assert_fails(by_its_own_name, Code::ScriptError, "read-only"),
        }
        assert_fails("rawset(self.state, 'x', 1)", Code::ScriptError, "read-only");
        assert_fails("table.insert(self.state, 1)", Code::ScriptError, "read-only");
        assert_fails("self.state[1] = 1", Code::Invalid, "must be text");
        assert_fails("self.state.f = { g = print }", Code::Invalid, "self.state.f.g is a function");
        assert_fails("self.state.f = {}; self.state.f.g = 1/0", Code::Invalid, "self.state.f.g is not a finite");
        assert_fails("self.state.me = self.state", Code::Invalid, "table.clone");
    });
}

#[test]
fn constants_are_copied_into_the_state_and_self_has_the_scripts_functions() {
    under_both_rules(|_| {
        let source = "local DEFAULTS = { tags = { 'a' } }
        local m = {}
        function m:go() self.state.cfg = DEFAULTS; self:_tag('b'); return DEFAULTS end
        function m:_tag(tag) table.insert(self.state.cfg.tags, tag) end
        return m";
        let mut rig = Rig::module(source, json!({}));
        assert_eq!(rig.run().unwrap(), json!({"tags": ["a"]}));
        assert_eq!(rig.state(), json!({"cfg": {"tags": ["a", "b"]}}));
    });
}

/// Runs `body` to its first wait, lets another handler make `change`, and resumes it.
fn with_change(body: &str, change: serde_json::Value, had_effect: bool) -> (Step, Rig) {
    let mut rig = Rig::new(body, json!({"n": 1, "t": {"x": 1}})).before_the_finish();
    let handler = rig.start().waits();
    rig.set(change);
    rig.host.had_effect = had_effect;
    (rig.resume(handler, 0), rig)
}

#[test]
fn an_update_is_never_lost() {
    under_both_rules(|_| {
        for (body, change) in [
            ("self.state.n += world.call('a', 'f', 1)", json!({"n": 5})),
            ("local t = self.state.t; world.sleep(1); self.state.t = { x = t.x + 1 }", json!({"t": {"x": 5}})),
            ("if not self.state.owner then world.sleep(1); self.state.owner = 'me' end", json!({"owner": "you"})),
            ("local copy = table.clone(self.state); world.sleep(1); self.state = copy", json!({"n": 5})),
            ("local n = self.state.n; world.sleep(1); world.read(self.id); self.state.n = n + 1", json!({"n": 5})),
            ("local copy = table.clone(self.state); world.sleep(1); self.state = copy", json!({"added": 5})),
        ] {
            assert!(matches!(with_change(body, change.clone(), false).0, Step::Restart), "{body}");
            assert_error(
                with_change(body, change, true).0.outcome(),
                Code::Conflict,
                "changed while this handler waited",
            );
        }
        let body = "local n = self.state.n; world.sleep(1); pcall(function() self.state.n = n + 1 end)";
        assert!(matches!(with_change(body, json!({"n": 5}), false).0, Step::Restart));
    });
}

#[test]
fn a_write_that_loses_nothing_goes_through() {
    under_both_rules(|_| {
        for (body, change, n) in [
            ("self.state.n += world.call('a', 'f', 1)", json!({"other": 5}), 2),
            ("local _ = self.state.n; world.sleep(1); self.state.n += 1", json!({"n": 5}), 6),
            ("self.state.n = 3; world.sleep(1); self.state.n = 4", json!({"n": 5}), 4),
            ("self.state.n += 1; world.sleep(1); self.state.n = 9", json!({}), 9),
            ("self.state.t.x = 2; world.sleep(1); self.state.t = nil", json!({}), 1),
        ] {
            let (step, rig) = with_change(body, change, true);
            step.outcome().unwrap();
            assert_eq!(rig.state()["n"], n, "{body}");
        }
    });
}

#[test]
fn branches_cannot_lose_each_others_updates() {
    under_both_rules(|_| {
        let body = "local function add() self.state.n += world.call('a', 'f', 1) end; world.all({ add, add })";
        let mut rig = Rig::new(body, json!({"n": 0})).before_the_finish();
        rig.host.had_effect = true;
        assert_error(rig.run(), Code::Conflict, "self.state.n");

        let body = "local function add() local x = world.call('a', 'f', 1); self.state.n += x end
        self.state.n += 1; world.all({ add, add }); self.state.n *= 2";
        let mut rig = Rig::new(body, json!({"n": 0}));
        rig.run().unwrap();
        assert_eq!(rig.state()["n"], 6);
    });
}

#[test]
fn a_table_from_an_earlier_turn_is_frozen() {
    under_both_rules(|_| {
        for body in [
            "local t = self.state.t; world.sleep(1); t.x = 2",
            "local t = { inner = {} }; self.state.u = t; world.sleep(1); table.insert(t.inner, 1)",
            "self.state.t.x += world.call('a', 'f', 1)",
        ] {
            assert_error(
                with_change(body, json!({}), true).0.outcome(),
                Code::Conflict,
                "get it from self.state again",
            );
        }
        let wait_inside = "self.state.t['x'] = world.call('a', 'f', 1)";
        assert_error(with_change(wait_inside, json!({}), true).0.outcome(), Code::Conflict, "Read first, then change");
        let wait_first = "local n = world.call('a', 'f', 1); self.state.t['x'] = n";
        assert!(with_change(wait_first, json!({}), true).0.outcome().is_ok());
        let body = "local t = self.state.t; world.sleep(1); local _, e = pcall(function() t.x = 9 end)
        local kept = t.x; self.state.t.x += 1; return { e.code, kept }";
        let (step, rig) = with_change(body, json!({"t": {"x": 5}}), true);
        assert_eq!(step.outcome().unwrap(), json!(["conflict", 1]));
        assert_eq!(rig.state()["t"]["x"], 6);
    });
}
