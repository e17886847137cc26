//! Random handlers with aliases, moves, replaced states and waits, against stock Luau on a plain table.

use crate::rig::*;
use fastrand::Rng;
use lanternfall_model::Code;
use serde_json::json;

/// `show` spells out a value in an order that both engines share.
const PRELUDE: &str = "
    local log, count = {}, 0
    local function fresh() count += 1; return { n = count, list = { { n = -count, list = {} } } } end
    local function show(value, depth)
        if type(value) ~= 'table' or depth == 6 then return type(value) == 'table' and '...' or tostring(value) end
        local parts = {}
        for key, inner in pairs(value) do table.insert(parts, `{key}={show(inner, depth + 1)}`) end
        table.sort(parts)
        return `({table.concat(parts, ' ')})`
    end
    local function note(value) table.insert(log, show(value, 0)) end
    self.state.a, self.state.b = fresh(), fresh()
    local s, x, y = self.state, fresh(), fresh()
";

const STATEMENTS: [&str; 22] = [
    "NAME = self.state.FIELD",
    "NAME = self.state.FIELD",
    "NAME = s.FIELD",
    "NAME = NAME.list[1] or NAME",
    "NAME = self.state.FIELD.list[1] or fresh()",
    "self.state.FIELD.n += 10",
    "for _, inner in self.state.FIELD.list do inner.n += 100 end",
    "local _ = self.state.a, self.state.b; NAME.n += 1",
    "NAME.n += 1",
    "s.FIELD.n += 1000",
    "table.insert(self.state.FIELD.list, fresh())",
    "NAME = table.remove(self.state.FIELD.list, 1) or fresh()",
    "self.state.FIELD = fresh()",
    "self.state.FIELD = NAME",
    "self.state.a, self.state.b = self.state.b, self.state.a",
    "local job = self.state.a.list[1]; WAIT; table.insert(self.state.b.list, job or fresh()); table.remove(self.state.a.list, 1)",
    "s = self.state",
    "self.state = { a = fresh(), b = self.state.FIELD }",
    "s = { a = self.state.FIELD, b = fresh() }; self.state = s",
    "WAIT",
    "WAIT",
    "note(s)",
];
const WAITS: [&str; 3] = ["world.call('r:a', 'f')", "world.sleep(1, { hold = true })", "world.read('r:a')"];

fn body(random: &mut Rng) -> String {
    let mut text = String::new();
    for _ in 0..random.usize(4..14) {
        text += &format!("{}; note(NAME);\n", random.choice(STATEMENTS).unwrap());
    }
    let text = fill(random, text, &[("NAME", &["x", "y"]), ("FIELD", &["a", "b"]), ("WAIT", &WAITS)]);
    format!("{PRELUDE}{text} note(x); note(y); note(self.state); return table.concat(log, ' ')")
}

fn in_stock_luau(body: &str) -> String {
    let world = "local world = setmetatable({}, { __index = function() return function() end end })";
    mlua::Lua::new().load(format!("{world}; local self = {{ state = {{}} }}; {body}")).eval().unwrap()
}

#[test]
fn a_handler_sees_what_it_would_in_plain_luau_or_fails() {
    const SEEDS: u64 = 2_000;
    let mut finished = 0;
    let shows_state = handler(&format!(
        "{} return show(self.state, 0)",
        PRELUDE.replace("self.state.a, self.state.b =", "local _ =")
    ));
    let shows_state = lanternfall_script::compile("s", &shows_state).unwrap();
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let body = body(&mut random);
        let mut rig = Rig::new(&body, json!({}));
        (rig.host.cold, rig.host.pauses_reads) = (true, true);
        let mut step = rig.start();
        while let Step::Waits(handler) = step {
            let handler = rig.as_format(handler, Some(FORMAT).filter(|_| !rig.host.is_reading() && random.bool()));
            rig.engine.collect();
            step = rig.resume(handler, 0);
        }
        match step.outcome() {
            Ok(log) => {
                let expected = in_stock_luau(&body);
                assert_eq!(log, expected, "seed {seed}: {body}");
                rig.script = shows_state.clone();
                let saved = rig.run().unwrap();
                assert!(
                    expected.ends_with(&format!(" {}", saved.as_str().unwrap())),
                    "seed {seed} saved {saved}: {body}"
                );
                finished += 1;
            }
            Err(error) if error.code == Code::Conflict => {
                assert_error(Err::<(), _>(error), Code::Conflict, "is frozen")
            }
            failure => assert_error(failure, Code::Invalid, "under another name too"),
        }
    }
    assert!(finished > SEEDS * 3 / 4, "only {finished} finished");
}
