//! Events, `world` calls, errors and `world.all`.

use crate::rig::*;
use lanternfall_model::{Code, Items, Offer};
use lanternfall_script::{Call, Query, View};
use serde_json::json;

#[test]
fn a_door_reads_writes_and_sets_a_timer() {
    let source = r#"
        local door = { max_age_ms = 200 }
        function door.touch(self, event)
            if world.count(event.avatar, "brass-key") == 0 then return "locked" end
            self.state.open = true
            world.after(5000, "_close")
            return "welcome"
        end
        function door._close(self) self.state.open = false end
        return door"#;
    for cold in [false, true] {
        let mut rig = Rig::module(source, json!({"open": false}));
        assert_eq!(rig.script.handlers, ["_close", "touch"]);
        (rig.event.name, rig.event.avatar, rig.host.cold) = ("touch".into(), Some("ann".into()), cold);
        assert_eq!(rig.run().unwrap(), "welcome");
        assert_eq!(rig.patches, [json!({"open": true})]);
        assert!(matches!(&rig.host.calls[..], [
            Call::Read { query: Query::Count(id, item), max_age_ms: Some(200), timeout_ms: 2000 },
            Call::Timer { ms: 5000, repeats: false, .. },
        ] if id == "ann" && item == "brass-key"));
    }
}

#[test]
fn the_event_and_self_have_every_field() {
    let mut rig = Rig::new("return { event = event, id = self.id, version = self.version }", json!({}));
    rig.event.args = packed(json!({"list": [], "map": {}, "n": [1.5, null, -3]}));
    rig.event.avatar = Some("ann".into());
    rig.event.offer = Some(Offer { give: Items::of([("coins", 3)]), ..Offer::default() });
    rig.event.from = Some(Box::new(("r:sender".into(), "bo".into())));
    rig.event.view = Some(Box::new(View {
        id: "v".into(),
        creator: "cy".into(),
        state: packed(json!({"x": 1})),
        version: 4,
        age_ms: 9,
    }));
    let event = json!({
        "name": "go", "args": {"list": [], "map": {}, "n": [1.5, null, -3]}, "avatar": "ann",
        "offer": {"give": {"coins": 3}, "want": {}}, "from": "r:sender", "from_creator": "bo",
        "view": {"id": "v", "creator": "cy", "state": {"x": 1}, "version": 4, "age_ms": 9},
    });
    assert_eq!(rig.run().unwrap(), json!({"event": event, "id": "r:me", "version": 1}));
}

#[test]
fn a_handler_sees_nothing_of_the_one_before() {
    let body = "local seen = { event = table.clone(event), view = table.clone(world.read('a').state) }
        for _, t in { event, world.read('a'), world.read('a').state } do
            assert(not getmetatable(t) and not table.isfrozen(t) and #t == 0)
            t.secret, t[1] = 1, 1
            table.freeze(setmetatable(t, { __index = t }))
        end
        return seen";
    let mut rig = Rig::new(body, json!({}));
    for cold in [false, true, false, true] {
        rig.host.cold = cold;
        assert_eq!(rig.run().unwrap(), json!({"event": {"name": "go"}, "view": {"me": "a"}}));
    }
}

#[test]
fn every_call_reaches_the_host() {
    let mut rig = Rig::new(
        r#"world.send("a", "hi", { 1 }); world.watch("a", "_w", { max_hz = 5 }); world.unwatch("a")
        world.every(50, "_t", "x"); world.cancel("_t"); world.lock("l"); world.sleep(0.5); world.emit("e", self.state)
        world.trade({ with = "a", take = { coins = 2 } }, { timeout_ms = 9 }); world.destroy()
        print("n", 1, { a = true }, nil, print)
        return {
            { world.count("a", "k", { fresh = true }) }, { world.items("a", { max_age_ms = 5 }) }, world.read("a"),
            world.read_all({ "a", "b" })[2].state.me, world.write("a", { set = { x = 1 }, if_version = 7 }, { key = "k" }),
            world.call("a", "f", "echo", { offer = { give = { coins = 1 } } }), world.spawn({ name = "kid" }), world.now(),
        }"#,
        json!({"s": 1}),
    );
    let view = json!({"id": "a", "creator": "bo", "state": {"me": "a"}, "version": 7, "age_ms": 3});
    assert_eq!(rig.run().unwrap(), json!([[1, 7, 3], [{"coins": 5}, 7, 3], view, "b", 8, "echo", "r:kid", 1]));
    assert_eq!(rig.host.printed, ["n\t1\t{\"a\":true}\tnil\tfunction"]);
    let calls = format!("{:?}", rig.host.calls);
    for part in [
        r#"Send { id: "a", name: "hi", args: [1], reply: None,"#,
        "max_age_ms: 250, max_hz: Some(5.0)",
        r#"ms: 50, repeats: true, args: "x""#,
        "Sleep { ms: 1, hold: None }",
        r#"data: {"s":1}"#,
        r#"give: Items({}), take: Items({"coins":2}) }), minted: None, spawned: 0 }, may_have_drawn: false, timeout_ms: 9"#,
        r#"Count("a", "k"), max_age_ms: None"#,
        r#"Items("a"), max_age_ms: Some(5)"#,
        r#"if_version: Some(7) }, key: Some("k")"#,
        r#"Offer { give: Items({"coins":1})"#,
    ] {
        assert!(calls.contains(part), "{part} is not in {calls}");
    }
}

#[test]
fn bad_arguments_are_named() {
    for (body, code, part) in [
        ("world.count(event.avatar, 'k')", Code::Invalid, "world.count: id must be a string, got nil"),
        ("world.read('a b')", Code::Invalid, "object id \"a b\""),
        ("world.read('a', { max_age = 1 })", Code::Invalid, "opts has no field \"max_age\""),
        ("world.read('a', { timeout_ms = 1e9 })", Code::Limit, "opts.timeout_ms may be at most 60000"),
        ("world.read('a', { fresh = 1 })", Code::Invalid, "opts.fresh must be true or false, got 1"),
        ("world.read_all({ 'a', 5 })", Code::Invalid, "ids[2] must be a string"),
        ("world.read_all({ a = 'a' })", Code::Invalid, "ids must be a list"),
        ("world.read_all(table.create(1001, 'a'))", Code::Limit, "at most 1000"),
        ("world.trade({ with = 'a', give = { coins = -1 } })", Code::Invalid, "give.coins must be a whole number"),
        ("world.trade({ with = 'a', gve = {} })", Code::Invalid, "no field \"gve\""),
        ("world.write('a', { add = { n = 'x' } })", Code::Invalid, "add.n must be a number"),
        ("world.send('a', 'f', { deep = { 1, print } })", Code::Invalid, "args.deep[2] is a function"),
        ("world.emit('e', { x = 0/0 })", Code::Invalid, "data.x is not a finite number"),
        ("world.emit('e', '\\xff')", Code::Invalid, "not UTF-8"),
        ("world.emit('e', self)", Code::Invalid, "pass self.id"),
        ("world.sleep(-1)", Code::Invalid, "got -1"),
        ("world.every(1, 't')", Code::Limit, "at least 10"),
        ("world:sleep(1)", Code::Invalid, "write world.sleep(...)"),
        ("world.all({ 1 })", Code::Invalid, "functions[1] must be a function"),
        ("world.raed('a')", Code::ScriptError, "did you mean world.read?"),
        ("return { 1, x = 2 }", Code::Invalid, "the result must be either a list"),
        ("return { [1] = 1, [3] = 3 }", Code::Invalid, "without gaps"),
        ("local t = {}; t.t = t; return t", Code::Invalid, "the result.t contains itself"),
        ("local t = {}; for _ = 1, 40 do t = { t } end; return t", Code::Limit, "deeper than 32"),
        ("return string.rep('x', 70000)", Code::Limit, "larger than 65536"),
    ] {
        assert_fails(body, code, part);
    }
}

#[test]
fn errors_are_tables_that_pcall_catches_on_a_hit_and_on_a_miss() {
    for cold in [false, true] {
        let body = "local ok, e = pcall(world.read, 'gone'); return { ok, e, tostring(e), 'so: ' .. e }";
        let mut rig = Rig::new(body, json!({}));
        rig.host.cold = cold;
        let error = json!({"code": "not_found", "message": "no such object"});
        assert_eq!(
            rig.run().unwrap(),
            json!([false, error, "not_found: no such object", "so: not_found: no such object"])
        );

        let mut rig = Rig::new("table.sort({ 1, 2 }, function() return world.read('a') end)", json!({}));
        rig.host.cold = cold;
        assert_error(rig.run(), Code::Invalid, "it may wait");
        assert!(rig.host.calls.is_empty());
    }
}

#[test]
fn an_uncaught_error_becomes_the_reply() {
    assert_fails("local _, e = pcall(world.call, 'gone', 'f'); error(e)", Code::NotFound, "no such object");
    assert_fails("error({ code = 'denied', message = 'members only' })", Code::Denied, "members only");
    assert_fails("error({ code = 'mine' })", Code::ScriptError, r#"s:2: {"code":"mine"}"#);
    assert_fails("\nlocal x = event.args.y", Code::ScriptError, "s:3: attempt to index nil");
    assert_fails("error('bare', 0)", Code::ScriptError, "s:2: bare");
    assert_fails("pairs(nil)", Code::ScriptError, "s:2: invalid argument #1 to 'pairs'");
    assert_fails("error()", Code::ScriptError, "s:2: null");
    assert_fails("error(string.rep('é', 9000))", Code::ScriptError, "[cut]");

    let mut rig = Rig::new("\n\nworld.call('gone', 'f')", json!({}));
    let handler = rig.start().waits();
    assert!(matches!(rig.resume(handler, 0), Step::Failed(_, Some(place)) if place == "s:4"));
    rig.event.name = "absent".into();
    assert_error(rig.run(), Code::NotFound, "no handler absent");
}

#[test]
fn all_waits_side_by_side_and_keeps_the_order() {
    let mut rig = Rig::new(
        r#"local function echo(x) return function() return world.call("a", "f", x), "dropped" end end
        return world.all({ echo(1), function() end, function() return world.all({ echo(2), echo(3) }) end, echo(4) })"#,
        json!({}),
    );
    let mut handler = rig.start().waits();
    assert_eq!(rig.host.waiting.iter().map(|(ticket, _)| *ticket).collect::<Vec<_>>(), [0, 1, 2, 3]);
    for position in [3, 1, 1] {
        handler = rig.resume(handler, position).waits();
    }
    assert_eq!(rig.resume(handler, 0).outcome().unwrap(), json!([1, null, [2, 3], 4]));
    assert_eq!(result_of("return world.all({})"), json!([]));
}

#[test]
fn all_waits_for_every_branch_and_raises_the_first_error() {
    let body = "world.all({\nfunction() world.sleep(1); error('one') end,\nfunction() error('two') end,
        function() world.sleep(1); print('three') end })";
    let mut rig = Rig::new(body, json!({}));
    let handler = rig.start().waits();
    let handler = rig.resume(handler, 0).waits();
    let Step::Failed(error, place) = rig.resume(handler, 0) else { panic!("it should fail") };
    assert_eq!((&*error.message, place.as_deref()), ("s:3: one", Some("s:3")));
    assert_eq!(rig.host.printed, ["three"]);
    let body = "return select(2, pcall(world.all, { function() world.call('gone', 'f') end })).code";
    assert_eq!(result_of(body), "not_found");
}

#[test]
fn a_missed_read_prefetches_the_rest_of_its_list_once() {
    let input = json!({"ids": ["a", "b", "c"], "rows": [{"id": "d"}, {"id": "e"}], "set": {"f": 1, "g": 1}});
    for (body, expected) in [
        ("for _, id in event.args.ids do world.read(id) end", vec!["b", "c"]),
        ("for i = 1, 3 do world.count(self.state.ids[i], 'k') end", vec!["b", "c"]),
        ("for _, row in ipairs(self.state.rows) do world.items(row.id) end", vec!["e"]),
        ("for id in self.state.set do pcall(world.read, id) end", vec!["g"]),
        ("for _, id in string.split('x,y,z', ',') do world.read(id) end", vec!["y", "z"]),
        ("local ids = { 'p', 'q' }; for i = 1, #ids do world.read(ids[i]) end", vec!["q"]),
        ("for _, id in event.args.ids do world.read(id, { fresh = true }) end", vec![]),
        ("world.read('alone')", vec![]),
    ] {
        let mut rig = Rig::new(body, input.clone());
        (rig.event.args, rig.host.cold) = (packed(input.clone()), true);
        rig.run().unwrap();
        assert_eq!(rig.host.prefetched.concat(), expected, "{body}");
    }
    let mut rig = Rig::new("for _, id in event.args do world.read(id) end", json!({}));
    (rig.event.args, rig.host.cold) = (packed((0..100).map(|n| format!("o{n}")).collect()), true);
    rig.run().unwrap();
    assert_eq!(rig.host.prefetched.iter().map(Vec::len).collect::<Vec<_>>(), [64, 34]);
}

#[test]
fn an_end_is_foregone_only_if_no_replay_could_do_more() {
    for (body, is_foregone) in [
        ("return CALL", true),
        ("self.state.n += 1; local function f() return CALL + 1 end; local n = f(); print(n); return { n }", true),
        ("pcall(world.sleep, 1); return CALL", true),
        ("return 1", false),
        ("return pcall(world.call, 'a', 'f', 1)", false),
        ("return pcall(function() return CALL end)", false),
        ("local function f() return CALL end; local ok = pcall(f); return ok", false),
        ("return xpcall(function() return CALL end, print)", false),
        ("return world.all({ function() return CALL end })", false),
        ("local n = CALL; self.state.n = 1", false),
        ("return CALL + self.state.n", false),
        ("return CALL + self.version", false),
        ("return CALL + world.now()", false),
        ("return CALL + world.store('s'):count()", false),
        ("return CALL + math.random()", false),
        ("return CALL + world.count('a', 'coins')", false),
        ("world.emit('done', CALL)", false),
        ("local _ = CALL; return self.state", false),
    ] {
        let mut rig = Rig::new(&body.replace("CALL", "world.call('a', 'f', 1)"), json!({"n": 1}));
        rig.run().unwrap();
        assert_eq!(rig.was_foregone, is_foregone, "{body}");
    }
}
