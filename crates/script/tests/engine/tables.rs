//! Luau's patched tables against a model, with the collector running between the steps.

use crate::rig::*;
use serde_json::{Value as Json, json};

/// Key `n` of the model. Its strings are made anew each time, so only the table keeps a removed one alive.
const PROGRAM: &str = "
    local addresses, model, t, lengths = {}, {}, {}, {}
    local function key(n)
        if n <= 16 then return n elseif n <= 32 then return `key {n} of {SEED}` elseif n <= 34 then return n + 0.5 end
        if n <= 36 then return n == 36 end
        addresses[n] = addresses[n] or if n % 2 == 0 then {} else function() return n end
        return addresses[n]
    end
    local keys = if SEED % 2 == 0 then 36 else 44
    math.randomseed(SEED)
    for step = 1, 300 do
        local choice, n = math.random(100), math.random(keys)
        if choice <= 45 then t[key(n)], model[n] = step, step
        elseif choice <= 85 then t[key(n)], model[n] = nil, nil
        elseif choice <= 88 then t = table.clone(t)
        elseif choice <= 90 then t.__index = print; t = table.clone(table.freeze(t)); t.__index = nil
        elseif choice == 91 then table.clear(t); table.clear(model)
        elseif choice <= 93 then table.move(t, 1, 8, 5); table.move(model, 1, 8, 5)
        elseif choice <= 95 and t[16] == nil then model[#t + 1] = step; table.insert(t, step)
        elseif choice == 96 and #t > 0 then model[#t] = nil; table.remove(t)
        elseif choice == 97 then
            for index = 1, 16 do t[index], model[index] = 17 - index, index end
            table.sort(t, function(a, b) t[key(n % 16 + 17)], model[n % 16 + 17] = nil, nil; return a < b end)
        elseif choice == 98 and keys == 36 then
            local at = next(t)
            while at ~= nil do t[at] = nil; at = next(t, at) end
            table.clear(model)
        end
        for index = 1, keys do assert(t[key(index)] == model[index], `step {step}, key {index}`) end
        assert(t[#t + 1] == nil and (#t == 0 or t[#t] ~= nil), `step {step} has no border`)
        table.insert(lengths, #t)
        if step % 3 == 0 then
            for _ = 1, GARBAGE do local _ = table.create(2000) end
            world.sleep(1)
        end
    end
    return lengths";

fn lengths(seed: u32, garbage: u32) -> Json {
    result_of(&format!("local SEED, GARBAGE = {seed}, {garbage} {PROGRAM}"))
}

#[test]
fn a_table_keeps_its_entries_and_its_lengths_whenever_the_collector_runs() {
    for seed in 0..20 {
        assert_eq!(lengths(seed, 4), lengths(seed, 0), "seed {seed}");
    }
}

/// Loops share one table's sorted keys, and a sort of many keys first compares only a few bytes of each.
#[test]
fn loops_over_a_large_table_keep_their_order_as_keys_come_and_go() {
    let body = "local maps, starts, checked = {}, { '', 'player-', string.rep('long ', 20), '\\0', '\\255' }, 0
        local function check(map, count)
            local last, seen = nil, 0
            for key, value in pairs(map) do
                assert(last == nil or last < key, 'order')
                assert(value == #key, 'value')
                last, seen = key, seen + 1
            end
            assert(seen == count, 'count')
            checked += seen
        end
        for at = 1, 12 do maps[at] = { map = {}, count = 0 } end
        for _ = 1, 1500 do
            local at = math.random(#maps)
            local it = maps[at]
            for _ = 1, math.random(0, 2) do
                local start = starts[if at <= #starts then at else math.random(#starts)]
                local key = start .. string.rep('\\0', math.random(0, 2) * 4) .. string.rep('a', math.random(0, 15))
                it.count += if it.map[key] then -1 else 1
                it.map[key] = if it.map[key] then nil else #key
            end
            check(it.map, it.count)
        end
        return checked";
    assert!(result_of(body).as_u64() > Some(20_000));
    let inner_loops = "local t, order = {}, ''
        for at = 1, 9 do t[`k{at}`] = at end
        for key, at in t do
            t[`k{at + 1}`], t[`new{at}`] = nil, 0
            for _ in t do end
            order ..= key
        end
        t[1] = 1
        for key in t do return order .. key end";
    assert_eq!(result_of(inner_loops), json!("k1k3k5k7k91"));
}
