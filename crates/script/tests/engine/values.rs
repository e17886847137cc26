//! What is stored comes back the same, and what is not touched does not change.

use crate::rig::*;
use lanternfall_model::Code;
use serde_json::{Value as Json, json};

#[track_caller]
fn state_after(body: &str, state: Json) -> Json {
    let mut rig = Rig::new(body, state);
    rig.run().unwrap();
    rig.state()
}

#[test]
fn a_script_cannot_make_a_gap_in_a_new_list_or_a_stored_one() {
    for state in [json!({}), json!({"slots": []}), json!({"slots": ["a"]}), json!({"slots": ["a", null]})] {
        let mut rig = Rig::new("self.state.slots = self.state.slots or {}; self.state.slots[5] = 'gem'", state.clone());
        assert_error(rig.run(), Code::Invalid, "self.state.slots has a gap");
        assert_eq!(rig.state(), state);
    }
    for body in
        ["self.state.l[2] = nil", "local l = table.clone(self.state.l); l[2] = nil; return l", "return { 1, nil, 3 }"]
    {
        assert_error(Rig::new(body, json!({"l": [1, 2, 3]})).run(), Code::Invalid, "has a gap at [2]");
    }
    assert_eq!(state_after("self.state.l[3] = nil", json!({"l": [1, 2, 3]})), json!({"l": [1, 2]}));
}

#[test]
fn nulls_stay_until_they_are_filled() {
    let kept = json!({"bar": ["axe", null, null], "gaps": [null, 1], "none": [null], "m": {"a": null, "b": 1, "c": null},
        "empty": [[], {}], "large": 7.6561198e16});
    let save = |visits| json!({"save": {"visits": visits, "kept": kept}});
    assert_eq!(state_after("self.state.save.visits += 1", save(0)), save(1));
    assert_eq!(state_after("table.remove(self.state.l, 1)", json!({"l": [1, kept]})), json!({"l": [kept]}));
    assert_eq!(state_after("self.state.b, self.state.a = self.state.a, nil", json!({"a": kept})), json!({"b": kept}));

    let filled = state_after("local k = self.state.k; k.bar[2] = 'bow'; k.m.a = 0; k.m.b = nil", json!({"k": kept}));
    assert_eq!((&filled["k"]["bar"], &filled["k"]["m"]), (&json!(["axe", "bow", null]), &json!({"a": 0, "c": null})));

    let mut rig = Rig::new("self.state.k = event.args; return event.args", json!({}));
    rig.event.args = packed(kept.clone());
    assert_eq!((rig.run().unwrap(), rig.state()), (kept.clone(), json!({"k": kept})));
}

#[test]
fn a_null_in_a_scripts_write_removes_nothing() {
    let mut rig = Rig::new("world.write('a', { set = event.args })", json!({}));
    rig.event.args = packed(json!({"a": null, "b": [null, 1]}));
    rig.run().unwrap();
    let lanternfall_script::Call::Write { write, .. } = &rig.host.calls[0] else { panic!("it made another call") };
    assert_eq!(write.set.to_json(), json!({"b": [null, 1]}));
}

#[test]
fn branches_that_return_nothing_leave_nulls() {
    let body = "local function none() end; return world.all({ none, function() return 1 end, none })";
    assert_eq!(result_of(body), json!([null, 1]));
}

#[test]
fn scripts_see_no_metatable_on_what_was_decoded() {
    let body = "local s = self.state.s; local mine = {}
        return { getmetatable(s.list) == nil, getmetatable(s.gaps) == nil, getmetatable(s) == nil,
            getmetatable(world.all({})) == nil, getmetatable(setmetatable({}, mine)) == mine }";
    let mut rig = Rig::new(body, json!({"s": {"list": [1], "gaps": [null, 1], "null": null}}));
    assert_eq!(rig.run().unwrap(), json!([true, true, true, true, true]));
}

#[test]
fn a_table_that_would_behave_otherwise_later_is_not_stored() {
    let state = json!({"t": {"inner": {}}, "u": {}});
    for (body, part) in [
        ("self.state.pet = setmetatable({}, { __index = { hp = 1 } })", "self.state.pet has a metatable"),
        ("self.state.t.pet = setmetatable({}, {})", "self.state.t.pet has a metatable"),
        ("setmetatable(self.state.t.inner, {})", "self.state.t.inner has a metatable"),
        ("local purse = {}; self.state.a, self.state.b = purse, purse", "self.state.b is stored under another name"),
        ("local purse = {}; self.state = { a = purse, b = purse }", "self.state.b is stored under another name"),
        ("self.state.rows = table.create(2, {})", "self.state.rows[2] is stored under another name"),
        ("self.state.u.alias = self.state.t.inner", "self.state.u.alias is stored under another name"),
    ] {
        let mut rig = Rig::new(body, state.clone());
        assert_error(rig.run(), Code::Invalid, part);
        assert_eq!(rig.state(), state, "{body}");
    }
}

#[test]
fn tables_can_still_be_swapped_copied_and_sent_twice() {
    let body = "local s = self.state; s.a, s.b = s.b, s.a; s.c = table.clone(s.a); s.c.n += 1
        s.why = select(2, pcall(world.read, 'gone'))
        return { s.a, s.a, setmetatable({}, {}) }";
    let mut rig = Rig::new(body, json!({"a": {"n": 1}, "b": {"n": 2}}));
    assert_eq!(rig.run().unwrap(), json!([{"n": 2}, {"n": 2}, {}]));
    let why = json!({"code": "not_found", "message": "no such object"});
    assert_eq!(rig.state(), json!({"a": {"n": 2}, "b": {"n": 1}, "c": {"n": 3}, "why": why}));
}

#[test]
fn a_constant_inside_an_assigned_table_is_copied_at_once() {
    let source = "local FULL = { hp = 10 }
        return { go = function(self)
            self.state.team = self.state.team or { a = FULL, b = FULL }
            self.state.team.a.hp -= 1
            return { self.state.team.a.hp, self.state.team.b.hp, FULL.hp }
        end }";
    let mut rig = Rig::module(source, json!({}));
    assert_eq!([rig.run().unwrap(), rig.run().unwrap()], [json!([9, 10, 10]), json!([8, 10, 10])]);
}

#[test]
fn tonumber_does_not_round_a_long_id() {
    assert_fails("return tonumber('76561198000000001')", Code::Invalid, "76561198000000001 is beyond 2^53");
    let body = "return { tonumber('9007199254740992'), tonumber('1e300'), tonumber('1111111111111111111', 2) }";
    assert_eq!(result_of(body), json!([9007199254740992_u64, 1e300, 524287]));
}

#[test]
fn vectors_are_stored_and_sent() {
    let body = "self.state.at += event.args.step; self.state.path = { self.state.at }
        return { typeof(self.state.still), self.state.at.y, world.call('a', 'f', vector.create(0.1, -0, 1e30)) }";
    let at = |x: f64, y: i32, z: i32| json!({ "$vector": [x, y, z] });
    let mut rig = Rig::new(body, json!({"at": at(1.5, 2, 3), "still": at(0.1, 0, 0)}));
    rig.event.args = packed(json!({"step": at(1.0, 1, 1)}));
    assert_eq!(rig.run().unwrap(), json!(["vector", 3, { "$vector": [0.1, -0.0, 1e30] }]));
    assert_eq!(rig.patches, [json!({"at": at(2.5, 3, 4), "path": [at(2.5, 3, 4)]})]);

    assert_fails("self.state.at = vector.one / 0", Code::Invalid, "self.state.at is not a finite");
    let mut rig = Rig::new("return { (next(event.args)), event.args, { ['$$vector'] = 1 } }", json!({}));
    rig.event.args = packed(json!({ "$$vector": [1, 2, 3] }));
    assert_eq!(rig.run().unwrap(), json!(["$vector", { "$$vector": [1, 2, 3] }, { "$$$vector": 1 }]));
}

#[test]
fn zero_keeps_its_sign() {
    let body = "local zero = -event.args; self.state.top = zero; self.state.inner.y = zero
        local echo = world.call('a', 'f', { zero, vector.create(zero, 0, 0) })
        local function sign(zero) return math.sign(1 / zero) end
        return { sign(self.state.top), sign(self.state.inner.y), sign(echo[1]), sign(echo[2].x), sign(echo[2].y) }";
    let mut rig = Rig::new(body, json!({"top": 0, "inner": {"y": 0}}));
    for (args, sign) in [("0", -1), ("-0", 1)] {
        rig.event.args = packed(serde_json::from_str(args).unwrap());
        assert_eq!(rig.run().unwrap(), json!([sign, sign, sign, sign, 1]));
        assert_eq!(rig.state()["top"].to_string(), if sign < 0 { "-0.0" } else { "0" });
    }
}

#[test]
fn a_handler_from_before_zero_had_a_sign_still_replays() {
    let source = |sign| handler(&format!("self.state.y = {sign}0; world.call('a', 'f', {sign}vector.zero); return 1"));
    let mut rig = Rig::module(&source(""), json!({}));
    let mut waiting = rig.start().waits();
    rig.engine.take_notes(&mut waiting, &mut rig.notes);
    let (negative, mut notes) = (lanternfall_script::compile("s", &source("-")).unwrap(), rig.notes.clone());
    assert!(rig.replay(&negative, &notes).is_err());
    notes[0] = SECOND_FORMAT;
    let replayed = rig.replay(&negative, &notes).unwrap();
    assert_eq!(rig.resume(replayed, 0).outcome(), Ok(json!(1)));
}
