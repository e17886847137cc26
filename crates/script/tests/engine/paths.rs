//! The lost-update rule inside tables.

use crate::rig::*;
use lanternfall_model::Code;
use serde_json::{Value as Json, json};

fn before() -> Json {
    json!({"scores": {"ada": 1, "bo": 1}, "deep": {"a": {"b": {"n": 1}}}, "seats": [false, false], "queue": ["x"]})
}

fn after() -> Json {
    json!({"scores": {"ada": 2, "bo": 1, "cy": 1}, "deep": {"a": {"b": {"n": 2}}}, "seats": [false, true],
        "queue": ["x", "y"]})
}

/// Another handler makes `before` into `after` during the first `wait()`. `s` is the state.
fn contested(body: &str, had_effect: bool) -> (Step, Rig) {
    let mut rig =
        Rig::new(&format!("local s = self.state; local function wait() world.sleep(1) end; {body}"), before());
    rig.host.had_effect = had_effect;
    let mut step = rig.start();
    rig.set(after());
    while let Step::Waits(handler) = step {
        step = rig.resume(handler, 0);
    }
    (step, rig)
}

#[test]
fn overwriting_a_changed_path_is_refused_at_any_depth() {
    for (body, path) in [
        ("local n = s.scores.ada; wait(); s.scores.ada = n + 1", "scores.ada"),
        ("local n = s.scores['ad' .. 'a']; wait(); s.scores[('ada'):lower()] = n + 5", "scores.ada"),
        ("local n = s.deep.a.b.n; wait(); s.deep.a.b.n = n + 1", "deep.a.b.n"),
        ("local n = s.deep.a.b.n; wait(); s.deep.a = { b = { n = n + 1 } }", "deep.a.b.n"),
        ("local n = s.deep.a.b.n; s.deep.a = { b = { n = 7 } }; wait(); s.deep.a.b.n = n + 1", "deep.a.b.n"),
        ("local b = s.deep.a.b; wait(); s.deep.a.b = b", "deep.a.b.n"),
        ("if not s.scores.cy then wait(); s.scores.cy = 9 end", "scores.cy"),
        ("if not s.seats[2] then wait(); s.seats[2] = 'me' end", "seats[2]"),
        ("local n = #s.queue; wait(); s.queue[n + 1] = 'z'", "queue[2]"),
        ("local old = s.scores; wait(); s.scores.ada = old.ada + 1", "scores.ada"),
        ("local old = s.scores; wait(); s.scores.bo = 2; s.scores = old", "scores.ada"),
        ("for name, n in s.scores do wait(); s.scores[name] = n + 1 end", "scores.ada"),
        ("for _, a in pairs(s.deep) do local n = a.b.n; wait(); s.deep.a.b.n = n end", "deep.a.b.n"),
        ("for seat in ipairs(s.seats) do wait(); s.seats[seat] = 'me' end", "seats[2]"),
        ("world.call('post', 'deliver', { jobs = s.queue }); table.clear(s.queue)", "queue[2]"),
        ("local n = rawget(s.scores, 'ada'); wait(); rawset(s.scores, 'ada', n + 1)", "scores.ada"),
        ("local n = s.scores.ada; wait(); local t = s.scores; rawset(t, 'ada', n)", "scores.ada"),
        ("local copy = table.clone(s); wait(); s.scores.ada = copy.scores.ada + 1", "scores.ada"),
        // Reading a neighbour, or the table, is no new read of the path.
        ("local n = s.scores.ada; wait(); s.scores.bo += 1; s.scores.ada = n + 1", "scores.ada"),
        (
            "local n = s.scores.ada; wait(); assert(type(s.scores) == 'table'); wait(); s.scores.ada = n + 1",
            "scores.ada",
        ),
        ("local n = s.scores.ada; wait(); s.scores = { ada = n + 1, bo = s.scores.bo }", "scores.ada"),
    ] {
        assert!(matches!(contested(body, false).0, Step::Restart), "{body}");
        assert_error(contested(body, true).0.outcome(), Code::Conflict, &format!("self.state.{path} changed while"));
    }
}

#[test]
fn a_write_that_loses_nothing_goes_through() {
    for (body, field, value) in [
        ("local n = s.scores.bo; wait(); s.scores.bo = n + 1", "scores", json!({"ada": 2, "bo": 2, "cy": 1})),
        ("local _ = s.scores.ada; wait(); s.scores.ada += 1", "scores", json!({"ada": 3, "bo": 1, "cy": 1})),
        ("s.scores.bo += 1; wait(); s.scores.ada = 7", "scores", json!({"ada": 7, "bo": 1, "cy": 1})),
        ("s.scores.ada = 5; wait(); s.scores.ada = 6", "scores", json!({"ada": 6, "bo": 1, "cy": 1})),
        (
            "local _ = s.scores.ada; wait(); local t = s.scores; t.cy = nil; s.scores = t",
            "scores",
            json!({"ada": 2, "bo": 1}),
        ),
        (
            "local _ = s.deep.a.b.n; wait(); s.deep.a = s.deep.a or {}; s.deep.a.b.n += 1",
            "deep",
            json!({"a": {"b": {"n": 3}}}),
        ),
        (
            "local _ = s.scores.ada; wait(); s.scores.ada += 1; wait(); s.scores.ada = 0",
            "scores",
            json!({"ada": 0, "bo": 1, "cy": 1}),
        ),
        ("for _ in s.scores do end; wait(); for name in s.scores do s.scores[name] = nil end", "scores", json!({})),
        ("for _ in s.queue do end; wait(); s.queue[#s.queue + 1] = 'z'", "queue", json!(["x", "y", "z"])),
        ("local _ = s.queue[2]; wait(); table.insert(s.queue, 'z')", "queue", json!(["x", "y", "z"])),
    ] {
        let (step, rig) = contested(body, true);
        assert_eq!((step.outcome(), &rig.state()[field]), (Ok(Json::Null), &value), "{body}");
    }
}

#[test]
fn a_refused_write_can_be_caught_and_the_handler_replayed() {
    let body = "local n = self.state.scores.ada; world.sleep(1)
        local _, problem = pcall(function() self.state.scores.ada = n + 10 end)
        world.sleep(1); self.state.scores.ada += 1; return problem.code";
    let mut rig = Rig::new(body, before());
    rig.host.had_effect = true;
    let handler = rig.start().waits();
    rig.set(after());
    let mut handler = rig.resume(handler, 0).waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    rig.engine.discard(handler);
    let handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
    assert_eq!(rig.resume(handler, 0).outcome().unwrap(), "conflict");
    assert_eq!(rig.state()["scores"]["ada"], 3);
}

#[test]
fn branches_cannot_lose_each_others_updates_inside_a_table() {
    let body = |second| {
        format!(
            "local function add(name) return function()
                local n = self.state.scores[name]; world.sleep(1); self.state.scores[name] = n + 1
            end end
            world.all({{ add('ada'), add('{second}') }}); self.state.scores.ada *= 10"
        )
    };
    let [mut same, mut other] = ["ada", "bo"].map(|second| Rig::new(&body(second), before()));
    // The first branch to wake has one.
    (same.host.had_effect, other.host.had_effect) = (true, true);
    assert_error(same.run(), Code::Conflict, "self.state.scores.ada");
    other.run().unwrap();
    assert_eq!(other.state()["scores"], json!({"ada": 20, "bo": 2}));
}

#[test]
fn a_handler_does_not_run_out_of_cpu_for_being_traced() {
    let (step, rig) =
        contested("local _ = s.scores.bo; wait(); local t = s.scores; for _ = 1, 1e6 do t.bo += 1 end", true);
    assert_eq!((step.outcome(), &rig.state()["scores"]["bo"]), (Ok(Json::Null), &json!(1_000_001)));
    assert_error(contested("local _ = s.scores.bo; wait(); while true do end", true).0.outcome(), Code::Limit, "CPU");
}
