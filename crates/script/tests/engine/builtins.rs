//! The builtins, beside stock Luau's.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::compile;
use serde_json::json;

/// Shows all that an expression gives or raises, less the place of an error.
const SHOW: &str = "local function show(ok, ...)
    local parts = { tostring(ok) }
    for at = 1, select('#', ...) do
        local value = select(at, ...)
        local text = if type(value) == 'number' then string.format('%.17g', value) else tostring(value)
        parts[at + 1] = type(value) .. ' ' .. string.gsub(text, '^.-:%d+: ', '')
    end
    return table.concat(parts, ', ')
end";

#[test]
fn builtins_give_what_stock_luau_gives() {
    let stock = mlua::Lua::new();
    for body in [
        "math.randomseed(42); return math.random(1000), math.random(1000), math.random(), math.random(-5, 5)",
        "math.randomseed(-7.9); return math.random(2^31 - 1), math.random(-2^31, 2^31 - 2), math.random(1, 1)",
        "math.randomseed('3'); return math.random('10'), math.random(2.9), math.random(-1.5, '7')",
        "return math.random(0)",
        "return math.random(5, 4)",
        "return math.random(1, 2, 3)",
        "return math.random(nil)",
        "return math.random(1, {})",
        "return math.randomseed()",
        "return table.maxn({ 1, 2 }), table.maxn({ [7.5] = 1, a = 1 }), table.maxn({})",
        "local sum = 0; table.foreach({ 1, a = 2, b = 3 }, function(_, n) sum += n end); return sum",
        "return table.foreach({ a = 1 }, function(key, n) return key .. n end)",
        "return table.foreach({ 1 }, function() end)",
        "return table.foreachi({ 5, 6, 7 }, function(at, n) return n == 6 and at or nil end)",
        "local p = newproxy(true); getmetatable(p).__len = function() return 3 end; return #p, typeof(p)",
        "return getmetatable(newproxy()), newproxy() == newproxy()",
        "return #string.gsub(string.rep('a', 9000), '%%1', ''), string.find(string.rep('a', 9000) .. '%b', '%%b')",
        "return string.unpack('<i2 s1 d', string.pack('<i2 s1 d', -2, 'hi', 0.5)), string.packsize('i4 c3')",
        "local b = buffer.create(8); buffer.writei16(b, 2, -2); buffer.fill(b, 4, 65); return buffer.readu32(b, 2), buffer.readstring(b, 4, 4)",
        "return buffer.readi8(buffer.fromstring('a'), 1)",
        "table.freeze({}).x = 1",
        "return pairs(nil)",
        "return next(1)",
        "return table.concat(string.split('1a11b', 1), '|'), #string.split('a,b,,'), #string.split('abc', '')",
        "return tonumber(tostring(2^60)), tonumber('0x10'), tonumber('z', 36)",
    ] {
        let source = format!("{SHOW} return show(pcall(function() {body} end))");
        let expected: String = stock.load(&source).eval().unwrap();
        assert_eq!(result_of(&source), expected, "{body}");
    }
}

#[test]
fn foreach_goes_in_order_and_sees_the_state() {
    let body = "local keys = ''; table.foreach(self.state, function(key, t) keys ..= key; t.n += 1 end); return keys";
    let mut rig = Rig::new(body, json!({"b": {"n": 1}, "a": {"n": 2}}));
    assert_eq!((rig.run().unwrap(), rig.state()), (json!("ab"), json!({"a": {"n": 3}, "b": {"n": 2}})));
}

#[test]
fn math_random_takes_ranges_that_would_overflow_luaus() {
    let body = "local most = 0; for _ = 1, 50 do most = math.max(most, math.random(2^40)) end
        return { most > 2^38 and most <= 2^40, (pcall(math.random, 2^60, 2^61)), (pcall(math.random, 2^41, 2^40)) }";
    assert_eq!(result_of(body), json!([true, false, false]));
}

#[test]
fn proxies_and_buffers_show_no_address_and_outlive_no_handler() {
    let body = "local p, b = newproxy(), buffer.create(1); print(p, b); return { tostring(p), `{b}` }";
    let mut rig = Rig::new(body, json!({}));
    assert_eq!(rig.run().unwrap(), json!(["userdata", "buffer"]));
    assert_eq!(rig.host.printed, ["userdata\tbuffer"]);
    assert_fails("self.state.b = buffer.create(1)", Code::Invalid, "is a buffer");

    let holding = |value: &str| format!("local v = {value}; return {{ go = function() getmetatable(v).n = 1 end }}");
    assert_error(compile("s", &holding("{ buffer.create(1) }")), Code::Invalid, "cannot be frozen");
    assert_error(Rig::module(&holding("newproxy(true)"), json!({})).run(), Code::ScriptError, "read-only");
}

#[test]
fn fields_and_indexes_near_two_to_the_31_do_not_wrap_round() {
    for (field, width) in [("2147483647", "1"), ("1", "2147483647"), ("2147483647", "2147483647")] {
        for call in [
            format!("bit32.extract(7, {field}, {width})"),
            format!("bit32.extract(7, tonumber('{field}'), tonumber('{width}'))"),
            format!("bit32.replace(7, 1, {field}, {width})"),
            format!("({{ bit32.replace }})[1](7, 1, {field}, {width})"),
        ] {
            assert_fails(&format!("local bits = {call}; return bits"), Code::ScriptError, "non-existent bits");
        }
    }
    let body = "local ends = { [2147483647] = 'last', [-2147483648] = 'first' }
        return { table.find(ends, 'last', 2147483647), table.find(ends, 'first', 2147483647) or false,
            bit32.extract(2^31, 31, 1), bit32.extract(2^32 - 1, 0, 32), bit32.replace(0, 3, 30, 2) }";
    assert_eq!(result_of(body), json!([2147483647, false, 1, 4294967295_u32, 3221225472_u32]));
}

#[test]
fn a_shift_by_two_to_the_31_leaves_no_bit() {
    let body = "local far = tonumber('-2147483648')
        return { bit32.lshift(7, far), bit32.rshift(7, far), bit32.arshift(7, far), bit32.lshift(7, -1) }";
    assert_eq!(result_of(body), json!([0, 0, 0, 3]));
}

/// In a comparator an error is a C++ exception, and elsewhere the engine raises it.
#[test]
fn an_error_is_the_same_whether_or_not_its_thread_can_yield() {
    let raises =
        ["error('no')", "error('no', 0)", "error(7)", "error()", "error({ 1 })", "assert(nil)", "assert(false, 'no')"];
    for raise in raises {
        let both = result_of(&format!(
            "local function try() return {{ xpcall(function() {raise} end, function(it) return {{ it }} end) }} end
            local inside; table.sort({{ 1, 2 }}, function() inside = try(); return false end)
            return {{ try(), inside }}"
        ));
        assert!(both[0] == both[1] && both[0][0] == false, "{raise}: {both}");
    }
}
