//! New handlers of a script that version 0.2.0 deployed, whose tables last one turn. The world is still in format 8.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::notes;
use serde_json::json;

fn spelled(body: &str) -> String {
    body.replace("CALL", "world.call('r:a', 'f')")
        .replace("TRADE", "world.trade({ with = 'ada', give = { coins = 1 } })")
}

fn stored(body: &str) -> Rig {
    let mut rig = Rig::new(&spelled(body), json!({"q": ["a", "b"], "t": {"n": 1, "m": 1}, "l": ["a", null]}));
    rig.host.store.set("t".into(), packed(json!({"n": 1})));
    rig.keeping_tables(false).before_the_finish()
}

fn is_noted(body: &str) -> bool {
    notes(&handler(&spelled(body)), &[]).iter().any(|note| note.message.contains("version 0.2.0"))
}

#[test]
fn one_that_would_miss_its_own_change_fails_in_its_first_turn() {
    for body in [
        "local q = self.state.q; while #q > 0 do CALL; TRADE; table.remove(self.state.q, 1) end",
        "local q = self.state.q; for _ = 1, #q do print(q[1]); CALL; table.remove(self.state.q, 1) end",
        "local q = self.state.q; CALL; table.insert(self.state.q, 'c'); for _, who in q do print(who) end",
        "local t = self.state.t; CALL; self.state.t.n += 1; return t.n",
        "local q = self.state.q; self.state.q = q; while #q > 0 do CALL; table.remove(self.state.q, 1) end",
        "local q = self.state.q; local function due() for at, it in q do if not it.paid then return at end end end; \
         while true do local at = due(); if not at then break end; CALL; self.state.q[at].paid = true end",
        "local t = self.state.t; TRADE; TRADE; self.state.t.n += 1; return t",
        "CALL; local t = {}; self.state.u = t; CALL; self.state.u.n = 1; return t.n",
        "local s = world.store('s'); local t = s:get('t'); CALL; s:get('t').n += 1; return t.n",
        "local old = self.state; self.state = { purse = {} }; self.state.purse.t = old.t",
        "local old = self.state; pcall(function() self.state = {}; for k, v in old do self.state[k] = v end end)",
    ] {
        let mut rig = stored(body);
        assert!(is_noted(body), "{body}");
        assert_error(rig.start().outcome(), Code::ScriptError, "s:2: this reads");
        assert!(rig.patches.is_empty(), "{body}");
    }
}

#[test]
fn others_get_the_results_that_they_had() {
    for (body, result) in [
        ("local t = self.state.t; CALL; self.state.t.n += 1; return t.m", json!(1)),
        ("local t = self.state.t; self.state.t.n += 1; CALL; return t.n", json!(2)),
        ("local t = self.state.t; CALL; self.state.t = {}; self.state.t.n = 2; return t.n", json!(1)),
        ("local q = self.state.q; CALL; table.insert(self.state.q, 'c'); return q[2]", json!("b")),
        ("local t = self.state.t; CALL; self.state.t = { n = 2 }; return t.n", json!(1)),
        ("local t = world.store('s'):get('t'); CALL; t.n += 1; return t.n", json!(2)),
        ("local t = self.state.t; CALL; self.state.u = t; return self.state.u.n", json!(1)),
        ("local s = self.state; self.state = { n = 1 }; s.n += 1; return self.state.n", json!(2)),
        ("local s = self.state; if not s.n then self.state = { n = 1 } end; return s.n", json!(1)),
        (
            "local q, r = self.state.q, ''; for i = 1, #q do r ..= q[i]; CALL; table.remove(self.state.q, 1) end; return r",
            json!("ab"),
        ),
        (
            "local q, r = self.state.q, ''; CALL; table.clear(self.state.q); for _, w in q do r ..= w end; return r",
            json!("ab"),
        ),
    ] {
        assert!(!is_noted(body), "{body}");
        assert_eq!(stored(body).run(), Ok(result), "{body}");
    }
    assert!(
        !is_noted("local t = self.state.t; TRADE; self.state.t.n += 1; print(t.n); CALL"),
        "one trade ends no turn"
    );
}

#[test]
fn one_that_began_before_the_upgrade_goes_on_as_it_began() {
    let mut rig =
        stored("local t = self.state.t; table.clear(self.state.l); CALL; self.state.t.n += 1; CALL; return t.n");
    rig.host.needs_last_format = true;
    let handler = rig.start().waits();
    rig.host.needs_last_format = false;
    let handler = rig.as_format(handler, Some(FIFTH_FORMAT));
    assert_eq!(rig.finish(Step::Waits(handler)), Ok(json!(1)));
}

#[test]
fn a_cleared_list_loses_its_nulls_and_that_replays() {
    let mut rig = stored("table.clear(self.state.l); CALL");
    let mut handler = rig.start().waits();
    assert_eq!(rig.state()["l"], json!([]));
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    let handler = rig.as_format(handler, Some(rig.notes[0]));
    rig.finish(Step::Waits(handler)).unwrap();
}

/// `t.n` changes during the wait of this number, and a failover follows each.
fn with_a_change_in(wait: usize, body: &str) -> Result<(), Code> {
    let mut rig = stored(&format!("local n = self.state.t.n; {body}; world.send('r:a', 'go', n)"));
    rig.host.had_effect = true;
    let (mut step, mut waits) = (rig.start(), 0..);
    while let Step::Waits(mut handler) = step {
        if waits.next() == Some(wait) {
            rig.set(json!({"t": {"n": 2}}));
        }
        rig.engine.take_notes(&mut handler, &mut rig.notes);
        let handler = rig.as_format(handler, Some(rig.notes[0]));
        step = rig.resume(handler, 0);
    }
    step.outcome().map(drop).map_err(|error| error.code)
}

#[test]
fn an_effect_is_stopped_for_a_rivals_change_and_not_for_a_call_backs() {
    let outcomes = [0, 1, 2].map(|wait| with_a_change_in(wait, "CALL; world.sleep(1); CALL; world.sleep(1)"));
    assert_eq!(outcomes, [Ok(()), Err(Code::Conflict), Ok(())]);
}

#[test]
fn a_price_that_has_been_paid_may_be_passed_on() {
    assert_eq!(with_a_change_in(1, "world.trade({ with = 'ada', take = { coins = n } }); world.sleep(1)"), Ok(()));
}

#[test]
fn the_search_for_what_has_changed_is_charged_by_its_length() {
    let [small, large] = [0, 60_000].map(|bytes| {
        let mut rig = stored("local n = self.state.t.n; world.sleep(1); world.send('r:a', 'go', n)");
        rig.set(json!({ "a": "a".repeat(bytes) }));
        rig.run().unwrap();
        rig.slice_costs[1]
    });
    assert!(large > small + 5_000, "{large} against {small}");
}

#[test]
fn a_call_back_is_no_rival_with_or_without_a_failover() {
    for last in ["self.state.t.n -= 2", "world.send('r:a', 'go', n)"] {
        for (needs_last_format, fails_over) in [(false, false), (false, true), (true, false), (true, true)] {
            let first =
                "local n = self.state.t.n; assert(n > 0); world.write(self.id, { add = { [event.args or 't'] = -1 } })";
            let mut rig = stored(&format!("{first}; world.sleep(1); {last}"));
            (rig.host.had_effect, rig.host.needs_last_format) = (true, needs_last_format);
            let caller = rig.start().waits();
            rig.set(json!({"t": {"n": 0}}));
            let mut sleeper = rig.resume(caller, 0).waits();
            rig.engine.take_notes(&mut sleeper, &mut rig.notes);
            let sleeper = rig.as_format(sleeper, fails_over.then_some(rig.notes[0]));
            assert_eq!(rig.resume(sleeper, 0).outcome(), Ok(json!(null)), "{last}, {needs_last_format}, {fails_over}");
        }
    }
}

#[test]
fn a_call_to_another_object_hides_no_rival_before_the_upgrades_finish() {
    let mut rig = stored("assert(self.state.t.n > 0); CALL; world.sleep(1); CALL; self.state.t.n -= 1");
    (rig.host.had_effect, rig.host.needs_last_format) = (true, true);
    let caller = rig.start().waits();
    let sleeper = rig.resume(caller, 0).waits();
    rig.set(json!({"t": {"n": 0}}));
    let sleeper = rig.as_format(sleeper, Some(FIFTH_FORMAT));
    assert_error(rig.finish(Step::Waits(sleeper)), Code::Conflict, "changed while");
}
