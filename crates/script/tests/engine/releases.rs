//! Handlers that a release suspended after it had refused a write.

use crate::rig::*;
use lanternfall_model::{Code, Packed};
use lanternfall_script::{Call, Handler, compile};
use serde_json::{Value as Json, json};

/// The code around each body in `releases/refusals.jsonl`. Its lines are part of what the notes hold.
const AROUND: &str = "world.sleep(1); local s, store, why = self.state, world.store('s'), {}
    local function wait() world.sleep(1) end
    local function try(write)
        local is_written, problem = pcall(write)
        table.insert(why, is_written or problem.message)
    end
BODY
s.why = why; world.call('gate', 'open'); return why";

/// The engine of 7cc21189 wrote these notes, in its own format and the two before. A rival changed every field and key
/// during each handler's first `wait()`, and the notes end at its call.
#[test]
fn a_handler_that_caught_a_releases_refusal_finishes() {
    let failures = include_str!("releases/refusals.jsonl").lines().filter_map(|line| {
        let case: Json = serde_json::from_str(line).unwrap();
        let (body, hex) = (case["body"].as_str().unwrap(), case["notes"].as_str().unwrap());
        let notes =
            Vec::from_iter((0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()));
        let mut rig = Rig::new(&AROUND.replace("BODY", body), json!({}));
        let outcome = rig.replay(&rig.script.clone(), &notes).and_then(|handler| {
            rig.host.waiting.push((case["ticket"].as_u64().unwrap() as u32, Call::Destroy));
            rig.resume(handler, 0).outcome()
        });
        (outcome.as_ref() != Ok(&case["result"])).then(|| format!("format {}: {body}: {outcome:?}", notes[0]))
    });
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Another changes `list[1]` during the first sleep. The handler runs under the rules of `lived`, and is replayed in its
/// second sleep from notes that name `format`.
fn kept(body: &str, lived: u8, format: u8) -> Json {
    let body = format!(
        "local old = self.state.list; local first = old[1]; world.sleep(1)
        local function try(write) return select(2, pcall(write)).message end
        {body}; world.sleep(1); return self.state.why"
    );
    let mut rig = Rig::new(&body, json!({"list": [1]}));
    rig.host.had_effect = true;
    let handler = rig.start().waits();
    let handler = rig.as_format(handler, Some(lived));
    rig.set(json!({"list": [9]}));
    let handler = rig.resume(handler, 0).waits();
    let handler = rig.as_format(handler, Some(format));
    rig.resume(handler, 0).outcome().unwrap()
}

const LOST: &str = "self.state.why = try(function() self.state.list[1] = 0 end)";
const FROZEN: &str = "self.state.why = try(function() old[1] = 0 end)";

#[test]
fn a_handler_of_76422ca_gets_the_words_that_it_had() {
    let why = |body| kept(body, SECOND_FORMAT, SECOND_FORMAT);
    assert_eq!(
        why(LOST),
        "self.state.list changed while this handler waited; read it again after the wait, or use world.lock"
    );
    assert!(why(FROZEN).as_str().unwrap().contains("again after the wait. Read first"));
}

#[test]
fn a_handler_of_7cc21189_may_pass_anything_after_a_sleeps_length() {
    for format in [FOURTH_FORMAT, FORMAT] {
        let mut rig = Rig::new("world.sleep(1); world.sleep(1, 'a note')", json!({}));
        let handler = rig.start().waits();
        let handler = rig.as_format(handler, Some(format));
        let step = rig.resume(handler, 0);
        assert_eq!(rig.finish(step).is_ok(), format == FOURTH_FORMAT);
    }
}

#[test]
fn a_handler_of_7cc21189_has_no_options_for_its_sends_and_emits() {
    for (call, outcome) in [
        ("world.emit('e', 1, {})", "nil"),
        ("world.emit('e', 1, { to = 7, colour = print })", "nil"),
        ("world.emit('e', 1, 2, 3)", "nil"),
        ("world.send('o', 'f', 1, 2, {})", "nil"),
        ("world.send('o', 'f', 1, { reply = 'run' })", "invalid: world.send: it takes no opts; use world.call"),
    ] {
        let body = format!(
            "local function try() return tostring(select(2, pcall(function() {call} end)) or nil) end
            world.sleep(1); self.state.why = try(); world.sleep(1); return {{ self.state.why, try() }}"
        );
        let mut rig = Rig::new(&body, json!({}));
        let handler = rig.start().waits();
        let handler = rig.as_format(handler, Some(FOURTH_FORMAT));
        let handler = rig.resume(handler, 0).waits();
        let handler = rig.as_format(handler, Some(FOURTH_FORMAT));
        assert_eq!(rig.resume(handler, 0).outcome().unwrap(), json!([outcome, outcome]), "{call}");
    }
}

/// Replays a handler that has slept once, from notes as 5364db3 wrote them.
fn as_first_format(rig: &mut Rig) -> Handler {
    let mut handler = rig.start().waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    rig.notes[0] = FIRST_FORMAT;
    rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap()
}

const NO_RANGE: &str = "invalid: math.random needs a range of numbers that is not empty";
const VALUES: &str = "values are nil, booleans, numbers, strings, lists and string-keyed tables";

/// The outcomes are those of that release's program.
#[test]
fn a_handler_of_5364db3_gets_the_words_that_it_had() {
    let not_a_list = "must be either a list without gaps or a table whose keys are all strings";
    for (call, outcome) in [
        ("math.random(2, 1)", NO_RANGE),
        ("math.random(0)", NO_RANGE),
        ("math.random('3')", NO_RANGE),
        ("math.randomseed('3')", "invalid: math.randomseed needs a number"),
        ("pairs(5)", "script_error: pairs needs a table, not a number value"),
        ("next(nil)", "script_error: next needs a table, not a nil value"),
        ("world.send('o', 'f', print)", &format!("invalid: world.send: args is a function; {VALUES}")),
        ("world.emit('e', { at = vector.one })", &format!("invalid: world.emit: data.at is a vector; {VALUES}")),
        ("world.send('o', 'f', { print, nil, 3 })", &format!("invalid: world.send: args {not_a_list}")),
        ("self.state.x = { 1, nil, 3 }", &format!("invalid: self.state.x {not_a_list}")),
        ("world.store('rows')", "script_error: world.store does not exist"),
        ("local _ = world.store", "script_error: world.store does not exist"),
        ("for name in pairs(world) do assert(name ~= 'store') end", "nil"),
        ("world.stor('rows')", "script_error: world.stor does not exist"),
        ("world.after(100, 'go', nil, 5); world.cancel('go', {})", "nil"),
        ("assert(not (buffer or newproxy or require or string.pack or table.maxn or table.foreach))", "nil"),
        ("assert(not table.maxn and table.unpack({ ('x'):rep(1) }) == string.lower('X'))", "nil"),
        ("assert(getmetatable(self.state.list))", "nil"),
        (
            "string.find(string.rep('x', 70000), '%%b')",
            "limit: the length of text matched with %b or a back-reference is limited to 8192",
        ),
    ] {
        let body = format!(
            "world.sleep(1); self.state.why = tostring(select(2, pcall(function() {call} end)) or nil)
            world.sleep(1); return self.state.why"
        );
        let mut rig = Rig::new(&body, json!({"list": [1]}));
        let handler = as_first_format(&mut rig);
        let handler = rig.resume(handler, 0).waits();
        let handler = rig.as_format(handler, Some(FIRST_FORMAT));
        assert_eq!(rig.resume(handler, 0).outcome().unwrap(), outcome, "{call}");
        rig.script = compile("next", &crate::rig::handler("return buffer ~= nil")).unwrap();
        assert_eq!(rig.run().unwrap(), true, "another script has today's globals");
    }
}

#[test]
fn one_that_went_on_under_a_later_release_gets_that_releases_words() {
    let body = "self.state.why = select(2, pcall(math.random, 0)); world.sleep(1); return self.state.why";
    let mut rig = Rig::new(body, json!({}));
    let handler = as_first_format(&mut rig);
    assert!(rig.resume(handler, 0).outcome().unwrap().as_str().unwrap().contains("interval is empty"));
}

#[test]
fn it_can_keep_a_vector_that_newer_code_has_stored() {
    let body = "world.sleep(1); self.state.why = tostring(select(2, pcall(math.random, 0)))
        self.state.copy = { self.state.at }; world.sleep(1); self.state.copy[2] = vector.one; return self.state.why";
    let mut rig = Rig::new(body, json!({}));
    let handler = as_first_format(&mut rig);
    rig.host.state = Packed::map([("at", Packed::build(|writer| writer.vector([1.0, 2.0, 3.0])))]);
    let handler = rig.resume(handler, 0).waits();
    let handler = rig.as_format(handler, Some(FIRST_FORMAT));
    assert_eq!(rig.resume(handler, 0).outcome().unwrap(), NO_RANGE);
}

#[test]
fn one_that_went_on_under_62b93f0_gets_that_releases_words() {
    assert!(kept(LOST, THIRD_FORMAT, SECOND_FORMAT).as_str().unwrap().ends_with("or take world.lock first"));
}

/// Releases counted neither, so their handlers may have passed today's budget already.
#[test]
fn a_releases_handler_is_not_charged_for_stacks_or_ids() {
    for work in [
        "local function dive(depth) if depth > 0 then dive(depth - 1) end end
        for _ = 1, 120 do world.all({ function() dive(3000) end }) end",
        "local ids = table.create(1000, 'arcade:' .. string.rep('x', 120)); for _ = 1, 300 do pcall(world.read_all, ids) end",
    ] {
        for format in [FORMAT, THIRD_FORMAT] {
            let mut rig = Rig::new(&format!("world.sleep(1); {work}; return 'done'"), json!({}));
            rig.host.finds_nothing = true;
            let handler = rig.start().waits();
            let handler = rig.as_format(handler, Some(format));
            assert_eq!(rig.resume(handler, 0).outcome().is_ok(), format == THIRD_FORMAT, "{work}");
        }
    }
}

#[test]
fn its_stack_still_has_a_limit() {
    let mut rig = Rig::module(crate::host_work::FULL_STACK, json!({"rows": {}}));
    let handler = rig.start().waits();
    let handler = rig.as_format(handler, Some(THIRD_FORMAT));
    assert_error(rig.resume(handler, 0).outcome(), Code::Limit, "call stack");
}

#[test]
fn a_handler_of_5364db3_finds_no_newer_method_of_a_string() {
    let source = "local at_load = ('').packsize ~= nil
        return { go = function()
            world.sleep(1)
            return { at_load, ('').pack ~= nil, (pcall(function() return ('b'):unpack('x') end)), ('x'):upper() }
        end }";
    let mut rig = Rig::module(source, json!({}));
    let handler = as_first_format(&mut rig);
    assert_eq!(rig.resume(handler, 0).outcome().unwrap(), json!([false, false, false, "X"]));
    assert_eq!(rig.run().unwrap(), json!([true, true, true, "X"]), "a new handler in the same VM has them");
}

#[test]
fn a_replay_that_needs_a_later_releases_words_still_gives_its_calls_for_a_retry() {
    let body = "self.state.why = tostring(select(2, pcall(math.random, 0))); world.call('o', 'f')";
    let mut rig = Rig::new(body, json!({}));
    let mut handler = rig.start().waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    rig.notes[0] = FIRST_FORMAT;
    let slice = rig.engine.replay_for_retry(&rig.script, &"c".into(), &rig.event, &rig.notes);
    let mut handler = rig.finish_replay(slice).unwrap();
    assert_eq!(handler.take_replayed_calls().len(), 1);
}

/// Each toss depends on where two new tables lie in memory, unless the table that has them as keys is marked.
fn tosses(count: usize) -> String {
    format!(
        "local keys, lengths = {{}}, {{}}
        for toss = 1, {count} do
            local removed, kept = {{}}, {{}}
            local list = {{ [removed] = true, [kept] = true, [3] = true, [4] = true }}
            list[removed] = nil
            list[2] = true
            keys[removed], keys[kept], lengths[toss] = true, true, #list
        end
        world.send('o', 'f', lengths); world.sleep(1)"
    )
}

fn is_replayed(rig: &mut Rig) -> bool {
    let replayed = rig.replay(&rig.script.clone(), &rig.notes.clone());
    replayed.inspect_err(|error| assert!(error.message.contains("another path"), "{error}")).is_ok()
}

#[test]
fn a_releases_handler_gets_the_same_lengths_of_tables_with_gaps_in_a_replay() {
    for format in [FORMAT, THIRD_FORMAT, SECOND_FORMAT] {
        let mut rig = Rig::new(&format!("world.sleep(1); {}; world.sleep(1)", tosses(900)), json!({}));
        let mut handler = rig.start().waits();
        for _ in 0..2 {
            handler = rig.as_format(handler, Some(format));
            handler = rig.resume(handler, 0).waits();
        }
        rig.engine.take_notes(&mut handler, &mut rig.notes);
        assert!(is_replayed(&mut rig), "format {format}");
    }
}

/// The notes say that a release's tosses gave these lengths.
fn is_a_releases_turn_replayed(lengths: &[u8]) -> bool {
    let noted = format!("{lengths:?}").replace('[', "{").replace(']', "}");
    let noted = format!("world.send('o', 'f', {noted}); world.sleep(1)");
    let source = format!("if ('...a'):match('a$') then {noted} else {} end", tosses(lengths.len()));
    let mut rig = Rig::new(&source, json!({}));
    let mut handler = rig.start().waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    rig.change_constant("...a", "...z");
    rig.notes[0] = THIRD_FORMAT;
    is_replayed(&mut rig)
}

#[test]
fn so_does_a_turn_that_the_release_itself_ran_however_its_toss_fell() {
    assert!(is_a_releases_turn_replayed(&[0]) && is_a_releases_turn_replayed(&[4]));
}

/// A replay would have to repeat 900 tosses by chance.
#[test]
fn and_one_with_many_tosses() {
    let mut random = fastrand::Rng::with_seed(1);
    let is_whole = is_a_releases_turn_replayed(&[(); 900].map(|()| 4 * u8::from(random.bool())));
    lanternfall_known_bug::known_bug(130, "it was ended", || assert!(is_whole, "it was ended"));
}

/// Bug 1111. A rival sets `orders[rivals]` during the call. The handler is replayed once more before it ends.
#[test]
fn a_handler_of_7cc21189_is_refused_only_the_entry_that_a_rival_has_changed_during_its_call() {
    for (rivals, write, is_written) in [
        ("6", "self.state.orders[order] = 'ada'", true),
        ("7", "self.state.orders[order] = 'ada'", false),
        ("7", "self.state.orders[order] = 'bo'", false),
        ("7", "rawset(self.state.orders, order, 'ada')", false),
        ("7", "local _ = self.state.orders; self.state.orders = { [order] = 'ada' }", false),
    ] {
        let body = format!(
            "local order = tostring(self.state.next)
            if self.state.orders[order] then return end
            world.call('depot', 'ship')
            self.state.is_written = pcall(function() {write} end)
            world.call('depot', 'bill')
            return self.state.is_written"
        );
        let mut rig = Rig::new(&body, json!({"next": 7, "orders": {"5": "cy"}}));
        rig.host.had_effect = true;
        let handler = rig.start().waits();
        let handler = rig.as_format(handler, Some(FOURTH_FORMAT));
        rig.set(json!({"orders": {"5": "cy", rivals: "bo"}}));
        let handler = rig.resume(handler, 0).waits();
        let handler = rig.as_format(handler, Some(FOURTH_FORMAT));
        assert_eq!(rig.resume(handler, 0).outcome(), Ok(json!(is_written)), "{rivals}: {write}");
    }
}

/// Bug 1112. Version 0.2.0 gave such a handler its own words, and it may have kept those too.
#[test]
fn a_handler_of_7cc21189_is_replayed_with_the_list_of_options_that_it_was_told() {
    for call in ["world.call('o', 'f', 1, { soon = 1 })", "world.write('o', {}, { soon = 1 })"] {
        for lived in [FOURTH_FORMAT, FORMAT] {
            let why = kept(&format!("self.state.why = try(function() {call} end)"), lived, FOURTH_FORMAT);
            assert_eq!(why.as_str().unwrap().contains("hold"), lived == FORMAT, "{why}");
        }
    }
}

#[test]
fn a_handler_of_7cc21189_may_set_its_own_element_of_a_list_that_a_rival_has_changed_during_its_call() {
    let (field, key) = ("self.state.seats", "world.store('s'):get('seats')");
    for (seats, write, replaces_all) in [
        (field, "seats[seat] = 'ada'", false),
        (key, "seats[seat] = 'ada'", false),
        (key, "seats[seat] = 'ada'; world.store('s'):set('seats', seats)", false),
        (key, "world.store('s'):set('seats', { '', 'ada' })", true),
    ] {
        for (rivals, is_free) in [(json!(["bo", ""]), true), (json!(["", "bo"]), false)] {
            let body = format!(
                "local seat = self.state.next
                if {seats}[seat] ~= '' then return end
                world.call('depot', 'ship')
                local is_written = pcall(function() local seats = {seats}; {write} end)
                world.call('depot', 'bill')
                return {{ is_written, {seats} }}"
            );
            let mut rig = Rig::new(&body, json!({"next": 2}));
            let set = |rig: &mut Rig, seats: &serde_json::Value| {
                rig.set(json!({ "seats": seats }));
                rig.host.store.set("seats".into(), packed(seats.clone()));
            };
            set(&mut rig, &json!(["", ""]));
            rig.host.had_effect = true;
            let handler = rig.start().waits();
            let handler = rig.as_format(handler, Some(FOURTH_FORMAT));
            set(&mut rig, &rivals);
            let handler = rig.resume(handler, 0).waits();
            let handler = rig.as_format(handler, Some(FOURTH_FORMAT));
            let expected = if is_free && !replaces_all { json!([true, ["bo", "ada"]]) } else { json!([false, rivals]) };
            assert_eq!(rig.resume(handler, 0).outcome(), Ok(expected), "{seats}: {write}");
        }
    }
}

/// The notes of 0.3.0 and 0.4.0 look alike. These are made by a script that spells out what each of them gave.
#[test]
fn a_handler_replays_with_the_shift_and_the_suggestion_that_its_release_gave() {
    let unknown =
        "select(2, pcall(function() local line = world.store('line'); return line['he' .. 'ad'] end)).message";
    let today = Rig::new(&format!("return {unknown}"), json!({})).run().unwrap();
    let earlier = json!(today.as_str().unwrap().replace("; did you mean store:ahead?", ""));
    assert_ne!(today, earlier);
    let shifts = ["rshift", "lshift", "arshift"].map(|shift| format!("bit32.{shift}(7, tonumber('2654435769'))"));
    let of_shifts = shifts.iter().map(|shift| (shift.as_str(), [json!(7), json!(0)]));
    for (value, results) in of_shifts.chain([(unknown, [earlier, today])]) {
        for result in results {
            let body = |value: &str| format!("local it = {value}; self.state.ticket = it; world.sleep(1); return it");
            let mut rig = Rig::new(&body(&result.to_string()), json!({}));
            let mut handler = rig.start().waits();
            rig.engine.take_notes(&mut handler, &mut rig.notes);
            rig.engine.discard(handler);
            let script = compile("s", &crate::rig::handler(&body(value))).unwrap();
            let handler = rig.replay(&script, &rig.notes.clone()).unwrap();
            assert_eq!(rig.resume(handler, 0).outcome().unwrap(), result, "{value}");
        }
    }
}
