//! The engine leaves out event fields, reuses tables and fills them itself. No script may be able to tell.

use crate::rig::*;
use lanternfall_model::{Code, Items, Offer};
use lanternfall_script::Needs;
use serde_json::{Value as Json, json};

fn offered(source: &str) -> Rig {
    let mut rig = Rig::module(source, json!({}));
    rig.event.offer = Some(Offer { give: Items::of([("coins", 3)]), ..Offer::default() });
    rig
}

#[test]
fn a_field_of_the_event_is_there_however_it_is_reached() {
    for body in [
        "return event.offer",
        "local key = 'off' .. 'er'; return event[key]",
        "for key, value in event do if key == 'offer' then return value end end",
        "for key, value in pairs(event) do if key == 'offer' then return value end end",
        "local other = event; other = other or {}; return other.offer",
        "return (function() return event.offer end)()",
        "return (function(passed) return passed.offer end)(event)",
        "return ({ event })[1].offer",
        "return ({ kept = event }).kept.offer",
        "local t = {}; t[1] = event; return t[1].offer",
        "local t = {}; t[event.name] = event; return t.go.offer",
        "return (event or 1).offer",
        "return (self and event).offer",
        "return (if self.id then event else nil).offer",
        "return assert(event).offer",
        "return select(2, self, event).offer",
        "return select(2, pcall(rawget, event, 'offer'))",
        "return table.clone(event).offer",
        "return setmetatable({}, { __index = event }).offer",
        "event.get = function(own) return own.offer end; return event:get()",
        "return setmetatable({}, { __add = function(_, other) return other.offer end }) + event",
        "return setmetatable({}, { __concat = function(_, other) return other.offer end }) .. event",
        "return setmetatable({}, { __index = function(_, key) return key.offer end })[event]",
        "local got; local _ = setmetatable({}, { __call = function(_, e) got = e.offer end })(event); return got",
        "self.state.kept = event; return self.state.kept.offer",
    ] {
        assert_eq!(offered(&handler(body)).run().unwrap()["give"]["coins"], 3, "{body}");
    }
    for source in [
        "return { go = function(...) return select(2, ...).offer end }",
        "return { go = function(self, ...) return (...).offer end }",
        "return { go = function(self, event) return self:inner(event) end, inner = function(_, e) return e.offer end }",
    ] {
        assert_eq!(offered(source).run().unwrap()["give"]["coins"], 3, "{source}");
    }
    assert_eq!(offered(&handler("return event")).run().unwrap()["offer"]["give"]["coins"], 3);
}

#[test]
fn self_can_be_assigned_and_searched_however_it_is_reached() {
    for reach in ["self", "(self or 1)", "({ self })[1]", "assert(self)", "(function() return self end)()"] {
        let mut rig = Rig::new(&format!("local _ = 0; {reach}.state = {{ n = 1 }}"), json!({"old": true}));
        rig.run().unwrap();
        assert_eq!(rig.state(), json!({"n": 1}), "{reach}");
        assert_eq!(result_of(&format!("return next({reach}) == nil and rawget({reach}, 'state') == nil")), true);
        assert_fails(&format!("return {reach}"), Code::Invalid, "is self");
    }
}

#[test]
fn a_plain_handler_needs_only_the_fields_that_it_names() {
    let body = "world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
        if world.count(event.avatar, 'key') > 0 then self.state.sold += 1 end
        return self.state.sold";
    assert_eq!(Rig::new(body, json!({})).script.needs, Needs::event_field("avatar"));
}

fn random_value(random: &mut fastrand::Rng, depth: u32) -> Json {
    // Few letters, so that many keys share their ends and lengths.
    let text = |random: &mut fastrand::Rng| (0..random.usize(..20)).map(|_| random.char('a'..='b')).collect::<String>();
    match random.u8(..if depth == 0 { 3 } else { 6 }) {
        0 => json!(random.i32(..)),
        1 => json!(random.bool()),
        2 => json!(text(random)),
        3 => (0..random.usize(..19)).map(|_| random_value(random, depth - 1)).collect(),
        _ => Json::Object((0..random.usize(..12)).map(|_| (text(random), random_value(random, depth - 1))).collect()),
    }
}

#[test]
fn decoded_tables_stay_whole_through_changes_waits_and_collections() {
    let body = "local function churn(t)
            for key, value in t do
                if type(value) == 'table' then churn(value) end
                if type(key) == 'string' and event.args.grows then
                    t[key .. '!'] = { key }
                    t[key] = nil
                    t[key], t[key .. '!'] = value, nil
                end
            end
        end
        world.sleep(1)
        churn(event.args)
        world.sleep(1)
        return event.args";
    let (mut rig, mut random, mut waiting) = (Rig::new(body, json!({})), fastrand::Rng::with_seed(7), Vec::new());
    for _ in 0..3_000 {
        let args = json!({"grows": random.bool(), "value": random_value(&mut random, 2)});
        rig.event.args = packed(args.clone());
        waiting.push((rig.start().waits(), args));
        while waiting.len() > 20 {
            let position = random.usize(..waiting.len());
            let (handler, args) = waiting.remove(position);
            match rig.resume(handler, position) {
                Step::Waits(handler) => waiting.push((handler, args)),
                ended => assert_eq!(ended.outcome().unwrap(), args),
            }
        }
    }
}

#[test]
fn the_length_of_a_table_with_gaps_does_not_depend_on_the_handler_before() {
    let body = "local t = event.args.t
        if event.args.grows then for index = 1, 8 do t[index] = 1 end return 0 end
        t[1], t[2], t[8] = 1, 1, 1
        return #t";
    let lengths = [false, true].map(|grows| {
        let mut rig = Rig::new(body, json!({}));
        [grows, false].map(|grows| {
            rig.event.args = packed(json!({"grows": grows, "t": {}}));
            rig.run().unwrap()
        })
    });
    assert_eq!(lengths[0][1], lengths[1][1]);
}
