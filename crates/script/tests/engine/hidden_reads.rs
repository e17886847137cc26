//! No builtin can show a script part of the state without that counting as a read.

use crate::rig::*;
use lanternfall_model::Code;
use serde_json::{Value as Json, json};

/// Scripts cannot list the globals. The libraries are listed when the test runs.
const GLOBALS: &str = "assert error getmetatable ipairs newproxy next pairs pcall print rawequal rawget rawlen rawset \
                       select setmetatable tonumber tostring type typeof unpack xpcall";
const LIBRARIES: [&str; 7] = ["bit32", "buffer", "math", "string", "table", "utf8", "vector"];
/// `t` is a table of the state.
const ARGUMENTS: [&str; 9] = [
    "t",
    "t, 2",
    "t, 'k'",
    "t, 'y'",
    "t, function(_, value) if value ~= 'x' then return value end end",
    "t, 1, 2, 1, {}",
    "1, t",
    "'k', '.', t",
    "table.unpack({ t, 1 })",
];
/// Turns results into text. It does not look into `t` itself, which would be a read of its own.
const SHOW: &str = "local function show(t, ...)
    local text = ''
    for at = 1, select('#', ...) do
        local value = select(at, ...)
        if type(value) == 'table' and value ~= t then
            for key, inner in value do text ..= `{key}={inner},` end
        else
            text ..= `{value};`
        end
    end
    return text
end";

fn builtins() -> Vec<String> {
    let mut names: Vec<String> = GLOBALS.split(' ').map(String::from).collect();
    for library in LIBRARIES {
        let listed = result_of(&format!(
            "local names = {{}}
            for name, it in {library} do if type(it) == 'function' then table.insert(names, name) end end
            return names"
        ));
        names.extend(listed.as_array().unwrap().iter().map(|name| format!("{library}.{}", name.as_str().unwrap())));
    }
    names
}

/// Runs a handler that has had an effect. Another makes `before` into `after` while it sleeps.
fn contest(rig: &mut Rig, before: &Json, after: &Json) -> Result<Json, lanternfall_model::Error> {
    (rig.host.state, rig.host.had_effect, rig.host.seed) = (packed(json!({ "t": before })), true, 0);
    let handler = rig.start().waits();
    rig.set(json!({ "t": after }));
    rig.resume(handler, 0).outcome()
}

#[test]
fn whatever_a_builtin_shows_of_a_table_cannot_be_overwritten_after_a_rival_has_changed_it() {
    // A list that grows, and a field that changes, each with the write that would lose that.
    let changes = [(json!(["x"]), json!(["x", "y"]), "[2]"), (json!({"k": "x"}), json!({"k": "y"}), ".k")];
    let mut telling = Vec::new();
    for builtin in builtins() {
        // As a fast call if it has one, as a plain call, and with no call of its own in the script.
        let calls = ARGUMENTS.iter().flat_map(|arguments| {
            [
                format!("pcall(function() return {builtin}({arguments}) end)"),
                format!("pcall(function(f) return f({arguments}) end, {builtin})"),
                format!("pcall({builtin}, {arguments})"),
                format!("xpcall({builtin}, type, {arguments})"),
            ]
        });
        let calls: Vec<String> = calls.collect();
        let functions: String = calls.iter().map(|call| format!("function(t) return {call} end,")).collect();
        for (before, after, key) in &changes {
            let body = format!(
                "{SHOW}; local t = self.state.t; local seen = show(t, ({{ {functions} }})[event.args.call](t))
                if event.args.shows then error(seen, 0) end
                world.sleep(1); self.state.t{key} = 'mine'"
            );
            let mut rig = Rig::new(&body, json!({}));
            for (at, call) in calls.iter().enumerate() {
                rig.event.args = packed(json!({"call": at + 1, "shows": true}));
                let [old, new] = [before, after].map(|table| {
                    (rig.host.state, rig.host.seed) = (packed(json!({ "t": table })), 0);
                    rig.run().unwrap_err().message
                });
                if old != new {
                    rig.event.args = packed(json!({"call": at + 1}));
                    let outcome = contest(&mut rig, before, after).map_err(|error| error.code);
                    assert_eq!(outcome, Err(Code::Conflict), "{call} showed {old} of {before}");
                    telling.push(builtin.clone());
                }
            }
        }
    }
    for builtin in ["rawlen", "table.getn", "table.maxn", "table.foreachi", "table.foreach", "string.gsub", "next"] {
        assert!(telling.contains(&builtin.into()), "{builtin} was never tried in earnest");
    }
}

#[test]
fn a_metatable_or_a_builtin_hides_neither_a_read_nor_a_write() {
    for body in [
        "local n = setmetatable({}, { __index = t })[1]; wait(); self.state.t[1] = n + 1",
        "local n = t[1]; wait(); setmetatable({}, { __newindex = self.state.t })[1] = n + 1",
        "local n = t[1]; wait(); error(select(2, pcall(rawset, self.state.t, 1, n + 1)))",
        "local n = t[1]; wait(); table.move({ n + 1 }, 1, 1, 1, self.state.t)",
        "local step = ipairs({}); local _, n = step(t, 0); wait(); self.state.t[1] = n + 1",
    ] {
        let body = format!("local t = self.state.t; local function wait() world.sleep(1) end; {body}");
        let outcome = contest(&mut Rig::new(&body, json!({})), &json!([1]), &json!([2]));
        assert!(outcome.as_ref().is_err_and(|it| it.message.contains("self.state.t changed")), "{body}: {outcome:?}");
    }
}

#[test]
fn a_builtin_that_shows_nothing_is_no_read() {
    for look in ["type(t)", "assert(t)", "rawequal(t, t)", "table.isfrozen(t)", "table.insert({}, t)"] {
        let mut rig =
            Rig::new(&format!("local t = self.state.t; {look}; world.sleep(1); self.state.t[1] = 7"), json!({}));
        assert_eq!(contest(&mut rig, &json!([1]), &json!([2])), Ok(Json::Null), "{look}");
    }
}
