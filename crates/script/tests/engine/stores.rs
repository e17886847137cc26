//! A store's live tables, and its misuse.

use crate::rig::*;
use lanternfall_model::Code;
use serde_json::{Value as Json, json};

/// `s` is a store whose key `ada` is `{ n = 1, bag = { "axe" } }`.
fn rig(body: &str) -> Rig {
    let mut rig = Rig::new(&format!("local s = world.store('s'); {body}"), json!({}));
    rig.host.store.set("ada".into(), packed(json!({"n": 1, "bag": ["axe"]})));
    rig
}

fn ada(rig: &Rig) -> Json {
    rig.host.store.get(&"ada".into()).to_json()
}

#[test]
fn an_edit_to_a_table_from_a_store_is_saved() {
    under_both_rules(|_| {
        for (body, n, bag) in [
            ("s:get('ada').n += 1; s:get('ada').n += 1", 3, json!(["axe"])),
            ("table.insert(s:get('ada').bag, 'rope'); world.sleep(1)", 1, json!(["axe", "rope"])),
            ("for _, entry in s:page() do entry.value.n = 5 end", 5, json!(["axe"])),
            ("local t = s:get('ada'); t.n = 2; assert(s:page()[1].value == t); t.n += 1", 3, json!(["axe"])),
            ("local t = s:get('ada'); t.n = 2; s:set('ada', t); t.n += 1", 3, json!(["axe"])),
            (
                "local t = s:get('ada'); world.sleep(1, { hold = true }); t.n = 2; world.sleep(1, { hold = true }); t.n += 1",
                3,
                json!(["axe"]),
            ),
            (
                "local t = s:get('ada'); world.sleep(1, { hold = true }); t.n = 2; s:get('ada').n += 1",
                3,
                json!(["axe"]),
            ),
            // A table that has been replaced is no longer in the store, and one that is given to `set` is copied.
            (
                "local t = s:get('ada'); local new = table.clone(t); s:set('ada', new); t.n = 2; new.n = 3",
                1,
                json!(["axe"]),
            ),
        ] {
            let mut rig = rig(body);
            assert_eq!((rig.run(), ada(&rig)), (Ok(Json::Null), json!({"n": n, "bag": bag})), "{body}");
        }
    });
}

#[test]
fn a_table_that_is_only_read_sets_nothing() {
    under_both_rules(|_| {
        let mut rig = rig("local t = s:get('ada'); s:page(); t.n = 2; t.n = 1");
        assert_eq!((rig.run(), rig.host.calls.len()), (Ok(Json::Null), 0));
    });
}

#[test]
fn an_edit_that_cannot_be_saved_is_an_error() {
    under_both_rules(|keeps| {
        assert_error(rig("s:get('ada').bag[3] = 'gem'").run(), Code::Invalid, "key \"ada\" of store s.bag has a gap");
        let mut superseded = rig("local t = s:get('ada'); world.sleep(1); s:get('ada'); t.n = 2").before_the_finish();
        let step = superseded.start();
        if keeps {
            superseded.host.store.set("ada".into(), packed(json!({"n": 7})));
        }
        assert_error(superseded.finish(step), Code::Conflict, "frozen");
        for had_effect in [false, true] {
            let mut rig = rig("local t = s:get('ada'); world.sleep(1); t.n += 1").before_the_finish();
            rig.host.had_effect = had_effect;
            let handler = rig.start().waits();
            rig.host.store.set("ada".into(), packed(json!({"n": 7})));
            match rig.resume(handler, 0) {
                Step::Restart => assert!(!had_effect),
                step => assert_error(step.outcome(), Code::Conflict, "key \"ada\" of store s changed while"),
            }
        }
    });
}

#[test]
fn a_handler_that_has_edited_a_table_replays() {
    under_both_rules(|_| {
        let mut rig = rig("local t = s:get('ada'); t.n += 1; world.sleep(1, { hold = true }); t.n += 1");
        let mut handler = rig.start().waits();
        rig.engine.take_notes(&mut handler, &mut rig.notes);
        let handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
        assert_eq!((rig.resume(handler, 0).outcome(), &ada(&rig)["n"]), (Ok(Json::Null), &json!(3)));
    });
}

#[test]
fn a_handler_from_before_live_tables_ends_as_it_began() {
    under_both_rules(|_| {
        let mut rig =
            rig("local t = s:get('ada'); world.sleep(1); t.n = 2; for _ in s do end; return { #s, s:top(1, 2) }");
        let mut handler = rig.start().waits();
        rig.engine.take_notes(&mut handler, &mut rig.notes);
        rig.notes[0] = SECOND_FORMAT;
        let handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
        assert_eq!((rig.resume(handler, 0).outcome(), &ada(&rig)["n"]), (Ok(json!([0, []])), &json!(1)));
    });
}

#[test]
fn a_rank_that_version_0_3_0_refused_is_refused_again_in_a_replay() {
    for (call, refused, words) in [
        ("s:ahead(1)", "s:aheed(1)", "store:ahead does not exist (a key is read with store:get)"),
        ("s:top(1, 2)", "s:top(1, nil, 2)", "store:page({ after, limit }) and store:top(n)"),
    ] {
        let body = |call: &str| {
            format!("local _, error = pcall(function() {call} end); s:count(); world.sleep(1); return tostring(error)")
        };
        // The second call fails here as the first did in that version, and leaves the same notes.
        let (mut old, mut new) = (rig(&body(refused)), rig(&body(call)));
        let mut handler = old.start().waits();
        old.engine.take_notes(&mut handler, &mut old.notes);
        new.host.waiting = old.host.waiting;
        let handler = new.replay(&new.script.clone(), &old.notes).unwrap();
        let error = new.resume(handler, 0).outcome().unwrap();
        assert!(error.as_str().unwrap().contains(words), "{error}");
    }
}

#[test]
fn misuse_is_an_error_that_names_the_right_call() {
    under_both_rules(|_| {
        for (body, advice) in [
            ("s:top(1, { after = 'ada' })", "skip must be a whole number"),
            ("s:top(1, true)", "skip must be a whole number"),
            ("s:top(1, nil, 2)", "store:top(n)"),
            ("s:top(1, 2, 3)", "store:top(n, skip)"),
            ("s:ahead(1, 'ada', 3)", "store:ahead(score, key)"),
            ("s:ahead(0 / 0)", "score must be a number"),
            ("s:get('bo', 0)", "store:get(key)"),
            ("s:set('bo', 1, { ttl = 5 })", "store:set(key, value)"),
            ("s:count('a')", "store:count()"),
            ("s:page({ prefix = 'a' })", "it takes after, limit"),
        ] {
            assert_error(rig(body).run(), Code::Invalid, advice);
        }
        let loops = ["s", "pairs(s)", "ipairs(s)", "next, s"].map(|values| format!("for _ in {values} do end"));
        let builtins = ["next", "rawlen", "unpack", "table.getn", "table.maxn", "table.concat", "table.foreach"];
        for body in loops.into_iter().chain(builtins.map(|name| format!("{name}(s)"))).chain(["return #s".into()]) {
            assert_error(rig(&body).run(), Code::Invalid, "store:count(), and list them with store:page");
        }
    });
}
