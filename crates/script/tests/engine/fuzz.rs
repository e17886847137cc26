//! Seeded random programs. Test builds have Luau's assertions on, so a misuse of its stack aborts.

use crate::rig::*;
use fastrand::Rng;
use lanternfall_script::compile;
use serde_json::json;

fn expression(random: &mut Rng, depth: u32) -> String {
    let choice = random.u32(if depth > 3 { 0..4 } else { 0..18 });
    let [x, y, z] = [(); 3].map(|()| if choice < 4 { String::new() } else { expression(random, depth + 1) });
    match choice {
        0 => random.u32(..50).to_string(),
        1 => "a".into(),
        2 => "b".into(),
        3 => "t.n".into(),
        4 => format!("({x} + {y}) % 97"),
        5 => format!("({x} * {y} - {z}) % 89"),
        6 => format!("(if {x} < {y} then {z} else 1)"),
        7 => format!("({x} > {y} and {z} or 2)"),
        8 => format!("math.max({x}, two({y}))"),
        9 => format!("math.min(math.abs({x}), {y}, {z})"),
        10 => format!("t:add(two({x} + {y}))"),
        11 => format!("#{{ {x}, two({y}) }}"),
        12 => format!("select(2, pcall(two, {x} - {y}))"),
        13 => format!("(function(...) return select('#', {x}, ...) + a end)({y}, two({z}))"),
        14 => format!("#`{{({x}) == ({y})}}` "),
        15 => format!("tonumber(({x}) .. '')"),
        16 => format!("bit32.band({x}, 63)"),
        _ => format!("({x} // 3)"),
    }
}

fn block(random: &mut Rng, depth: u32) -> String {
    (0..random.usize(1..5))
        .map(|_| {
            let ([x, y], choice) =
                ([(); 2].map(|()| expression(random, 1)), random.u32(if depth > 2 { 0..3 } else { 0..9 }));
            let inner = if choice < 3 { String::new() } else { block(random, depth + 1) };
            match choice {
                0 => format!("a = {x};\n"),
                1 => format!("b, t.n = {x}, {y};\n"),
                2 => format!("sum = (sum * 31 + {x}) % 1000003;{}", "\n".repeat(random.usize(1..200))),
                3 => format!("if {x} <= {y} then {inner} else a += 1 end\n"),
                4 => format!("for i = 1, 4 do if i == ({x}) % 5 then continue end {inner} end\n"),
                5 => format!("for _, b in {{ {x}, {y} }} do {inner} if b > 40 then break end end\n"),
                6 => format!("for i, a in pairs({{ 5, {x} }}) do {inner} sum += i end\n"),
                7 => format!("do local n = 0; repeat n += 1; {inner} until n > 2 or {x} == {y} end\n"),
                _ => format!("for _, b in ipairs({{ two({x}) }}) do {inner} end\n"),
            }
        })
        .collect()
}

#[test]
fn rewritten_bytecode_computes_what_stock_luau_does() {
    let stock = mlua::Lua::new();
    let mut preempted = 0;
    for seed in 0..200 {
        let body = format!(
            "local a, b, sum, t = 1, 2, 0, {{ n = 3, add = function(t, x, y) return t.n + x + y end }}
            local function two(x) return x, x + 1 end
            for _ = 1, 20 do {} end
            return select(2, pcall(function() error(`{{a}} {{b}} {{sum}} {{t.n}}`) end))",
            block(&mut Rng::with_seed(seed), 0)
        );
        let expected: String = stock.load(format!("\n{body}")).set_name("=s").eval().unwrap();
        let mut rig = Rig::new(&body, json!({}));
        assert_eq!(rig.run().unwrap(), expected, "seed {seed}");
        preempted += usize::from(rig.slice_costs.len() > 1);
    }
    assert!(preempted > 10, "{preempted}");
}

#[test]
fn any_builtin_survives_any_arguments() {
    let source = r#"
        local libraries = { world, string, table, math, utf8, bit32, vector, buffer, getmetatable(world),
            { assert, error, getmetatable, ipairs, next, pairs, pcall, print, rawequal, rawget, rawlen, rawset, select,
              setmetatable, tonumber, tostring, type, unpack, xpcall, newproxy } }
        return { go = function(self, event)
            local _, err = pcall(world.read)
            local function nested(f) return function(...) return string.gsub("x", "x", f), ... end end
            local values = { self, self.state, world, event, err, getmetatable(err).__concat, 0, 1, -1, 3, 2^31, -2^53,
                0/0, 1/0, 0.5, "", "a", "gone", "%", "%*%s", "(", "\xff", "r:x", true, false, vector.one, {}, { 1, 2, 3 },
                { "a", "b" }, { print, error }, { with = "a", give = { x = 1 } }, { set = self.state }, { name = "n" },
                { [{}] = 1 }, { __index = error, __newindex = error, __tostring = tostring, __len = rawlen },
                function(k, v) self.state[k] = v end, function(k) return self.state[k] end, function(v) self.state = v end,
                function(t) for _ in t do end end, function() world.sleep(1) end }
            for _, library in libraries do for _, member in library do table.insert(values, member) end end
            local function any(count)
                if count > 0 then return values[math.random(if math.random() < 0.8 then 42 else #values + 3)], any(count - 1) end
                return
            end
            for _ = 1, 60 do
                local f = values[math.random(36, #values)]
                pcall(if math.random(8) == 1 then nested(f) else f, any(math.random(0, 4)))
            end
            return any(1)
        end }"#;
    let mut rig = Rig::module(source, json!({}));
    let (script, good) = (rig.script.clone(), compile("good", &handler("return #table.pack(1, 2)")).unwrap());
    let mut finished = 0;
    for _ in 0..3_000 {
        rig.host =
            Mock { seed: rig.host.seed, cold: !rig.host.cold, state: packed(json!({"a": [1]})), ..Mock::default() };
        rig.script = script.clone();
        finished += usize::from(rig.run().is_ok());
        rig.script = good.clone();
        assert_eq!(rig.run().unwrap(), 2);
    }
    assert!(finished > 500, "{finished}");
}
