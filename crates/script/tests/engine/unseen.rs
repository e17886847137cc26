//! A script cannot tell whether it has paused or been replayed, nor when the collector has run.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::Engine;
use serde_json::{Value as Json, json};

const GUILD: &str = "local NOVICE = { dues = 0 }
    return { go = function(self)
        self.state.members.ada = NOVICE
        WAIT
        self.state.members.ada.dues += 10
        world.sleep(1)
        return self.state.members.ada.dues
    end }";

/// Pauses at the first wait and ends the turn at the second, with the notes that a replay needs.
fn past_a_pause(rig: &mut Rig, format: Option<u8>) -> Step {
    let step = rig.start();
    let handler = rig.as_format(step.waits(), format);
    (rig.host.cold, rig.host.pauses) = (true, true);
    let handler = rig.resume(handler, 0).waits();
    rig.host.pauses = false;
    rig.resume(handler, 0)
}

#[test]
fn a_constant_that_was_stored_before_a_pause_replays() {
    let trade = "world.trade({ with = 'ada', take = { coins = 10 } })";
    for (wait, format) in [(trade, None), (trade, Some(THIRD_FORMAT)), ("world.read('a')", Some(THIRD_FORMAT))] {
        let source =
            GUILD.replace("WAIT", wait).replace("self.state.members.ada =", "world.sleep(1); self.state.members.ada =");
        let mut rig = Rig::module(&source, json!({"members": {}}));
        let handler = past_a_pause(&mut rig, format).waits();
        let handler = rig.as_format(handler, Some(rig.notes.first().copied().unwrap_or(FORMAT)));
        assert_eq!(rig.resume(handler, 0).outcome().unwrap(), 10, "{wait}");
    }
}

#[test]
fn a_table_is_never_weak() {
    let body = "local meta = {}; local cache = setmetatable({}, meta); meta['__' .. string.lower('MODE')] = 'kv'
        cache[1], cache[{}] = {}, 1
        for _ = 1, 20 do for index = 1, 2000 do local _ = { index } end; world.sleep(1) end
        return cache[1] ~= nil";
    assert_eq!(result_of(body), true);
}

/// Runs a handler that waits once, while another changes `theme` inside `settings`, or leaves it.
fn beside(rival: bool, body: &str, cells: Json) -> Result<Json, lanternfall_model::Error> {
    let state = |theme| json!({"settings": {"fee": 1, "theme": theme, "cells": cells}, "other": {"n": 0}});
    let mut rig = Rig::new(&format!("local fee = self.state.settings.fee; world.sleep(1); {body}"), state("light"));
    rig.host.had_effect = true;
    let step = rig.start();
    rig.set(state(if rival { "dark" } else { "light" }));
    rig.finish(step)
}

#[test]
fn a_rivals_change_makes_no_handler_meet_a_limit() {
    let cells = |cell: Json, count| Json::Array(vec![cell; count]);
    for (work, cells) in [
        ("sum = table.find(cells, false)", cells(json!(false), 19_600)),
        ("for _ in cells do sum += 1 end", cells(json!({}), 25_000)),
        ("for index = 1, 200000 do sum += cells[index] or 1 end", json!([])),
        ("for _ = 1, 9000 do sum += #table.remove(copy); next(cells) end", cells(json!(""), 9_000)),
        ("table.sort(table.clone(cells), function(a, b) return a.n < b.n end)", cells(json!({"n": 1}), 5_000)),
    ] {
        let body = format!(
            "local cells, sum = self.state.settings.cells, 0; local copy = table.clone(cells); {work}
            self.state.other.n = sum; world.sleep(1); return self.state.other.n"
        );
        let alone = beside(false, &body, cells.clone()).expect(work);
        assert_eq!(beside(true, &body, cells), Ok(alone), "{work}");
    }
}

#[test]
fn a_handler_that_has_caught_a_refusal_loses_no_update_and_replays() {
    let body = "local n = self.state.t.n; world.sleep(1)
        local refused = not pcall(function() self.state.t.n = n + 1 end)
        for index = 1, 200000 do local _ = self.state.t[index] end
        world.sleep(1)
        if event.args then self.state.t.n = n + 1 end
        return refused";
    for writes_back in [false, true] {
        let mut rig = Rig::new(body, json!({"t": {"n": 1}}));
        (rig.host.had_effect, rig.event.args) = (true, packed(json!(writes_back)));
        let handler = rig.start().waits();
        rig.set(json!({"t": {"n": 5}}));
        let handler = rig.resume(handler, 0).waits();
        let handler = rig.as_format(handler, Some(FORMAT));
        match rig.resume(handler, 0).outcome() {
            outcome if writes_back => assert_error(outcome, Code::Conflict, "self.state.t changed"),
            outcome => assert_eq!(outcome.unwrap(), true),
        }
        assert_eq!(rig.state()["t"]["n"], 5);
    }
}

#[test]
fn a_handler_that_reads_a_rivals_change_afresh_may_write_it_however_much_it_has_read() {
    let outcome = |reads: u32| {
        let body = format!(
            "local fee = self.state.t.n; world.sleep(1)
            for index = 1, {reads} do local _ = self.state.t[index] end
            self.state.t.n += 1; return self.state.t.n"
        );
        let mut rig = Rig::new(&body, json!({"t": {"n": 1}}));
        rig.host.had_effect = true;
        let step = rig.start();
        rig.set(json!({"t": {"n": 5}}));
        rig.finish(step).map_err(|error| error.code)
    };
    assert_eq!(outcome(10), Ok(json!(6)));
    assert_eq!(outcome(200_000), Ok(json!(6)));
}

#[test]
fn so_may_one_that_has_read_much_where_it_cannot_give_way() {
    let outcome = |has_rival: bool| {
        let body = "local fee = self.state.t.n; world.sleep(1); local t = self.state.t
            string.gsub('x', 'x', function() for _ = 1, 240000 do local _ = t.n end end)
            t.n += 1; return t.n";
        let mut rig = Rig::new(body, json!({"t": {"n": 1}}));
        rig.host.had_effect = true;
        let step = rig.start();
        rig.set(json!({"t": {"n": if has_rival { 5 } else { 1 }}}));
        rig.finish(step).map_err(|error| error.code)
    };
    assert_eq!(outcome(false), Ok(json!(2)));
    assert_eq!(outcome(true), Ok(json!(6)));
}

/// Statements whose results depend on what the engine leaves in a script's tables.
fn statements(random: &mut fastrand::Rng) -> String {
    let statement = |_| {
        let (key, index) = (random.choice(["a", "b"]).unwrap(), random.u32(1..=8));
        let statement = match random.u32(..14) {
            0 => format!("self.state.t.{key} = CONSTANT"),
            1 => format!("self.state.t.{key} = {{ inner = CONSTANT }}"),
            2 => format!("self.state.t.{key}.n += 1"),
            3 => format!("self.state.t.{key}.inner.n += 1"),
            4 => format!("note(table.isfrozen(self.state.t.{key})); note(self.state.t.{key} == CONSTANT)"),
            5 | 6 => format!("note(world.read('o{index}').id)"),
            7 => "world.trade({ with = 'ada', take = { coins = 1 } }); world.sleep(1)".into(),
            8 => format!("gaps[{index}] = true; gaps[{}] = nil", random.u32(1..=8)),
            9 => format!(
                "for _ = 1, 2 do local seen = gaps; world.read('o{index}'); seen[{index}] = not seen[{index}] or nil end"
            ),
            10 => "note(#gaps)".into(),
            11 => format!("rows:set('{key}', {{ inner = CONSTANT }}); note(table.isfrozen(rows:get('{key}').inner))"),
            12 => "for key in self.state.t do note(key) end; note(self.state.rival.mine)".into(),
            _ => "world.sleep(1)".into(),
        };
        format!("note(pcall(function() {statement} end))\n")
    };
    (0..24).map(statement).collect()
}

/// What the script saw, and the state that it left. Bit 0 of `way` makes reads pause, bit 1 replays the handler at each
/// turn's end, and bit 2 has a rival change a table that it has read.
fn seen(source: &str, way: u8) -> (Json, Json) {
    let mut rig = Rig::module(source, json!({"t": {}, "rival": {"mine": 1, "theirs": 0}}));
    (rig.host.had_effect, rig.host.cold, rig.host.pauses_reads) = (true, way & 1 != 0, true);
    let (mut step, mut turns) = (rig.start(), 0);
    while let Step::Waits(mut handler) = step {
        if !rig.host.is_reading() {
            turns += 1;
            if way & 2 != 0 {
                rig.engine.take_notes(&mut handler, &mut rig.notes);
                rig.engine = Engine::new(None);
                handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
            }
            if way & 4 != 0 {
                rig.set(json!({"rival": {"mine": 1, "theirs": turns}}));
            }
        }
        step = rig.resume(handler, 0);
    }
    (step.outcome().unwrap(), rig.state()["t"].clone())
}

#[test]
fn generated_handlers_see_the_same_paused_replayed_and_beside_a_rival() {
    for seed in 0..150 {
        let source = format!(
            "local CONSTANT, rows = {{ n = 0 }}, world.store('rows')
            return {{ go = function(self)
                local log, gaps, mine = {{}}, table.create(8), self.state.rival.mine
                local function note(x) table.insert(log, tostring(x)); world.send('o', 'f', log[#log]) end
                {} return log
            end }}",
            statements(&mut fastrand::Rng::with_seed(seed))
        );
        let plain = seen(&source, 0);
        for way in 1..8 {
            assert_eq!(seen(&source, way), plain, "seed {seed}, way {way}");
        }
    }
}

/// Each toss depends on where two new tables lie in memory, so a replay would have to repeat two hundred by chance.
#[test]
fn the_length_of_a_table_with_gaps_is_the_same_in_a_replay() {
    let body = "for _ = 1, 200 do
            local key = {}
            local list = { [key] = true, [{}] = true, [3] = true, [4] = true }
            list[key] = nil
            list[2] = true
            world.send('o', 'f', #list)
        end
        world.sleep(1)";
    let mut rig = Rig::new(body, json!({}));
    let mut handler = rig.start().waits();
    rig.engine.take_notes(&mut handler, &mut rig.notes);
    let replayed = rig.replay(&rig.script.clone(), &rig.notes.clone());
    assert_eq!(replayed.map(drop), Ok(()));
}

/// The lengths that a table has while keys come and go. `garbage` makes the collector run, and moves what is made later.
fn lengths(keys: &str, seed: u32, garbage: u32) -> Json {
    result_of(&format!(
        "local function litter() for _ = 1, {garbage} do local _ = table.create(600) end end
        math.randomseed({seed})
        local lengths, keys, t = {{}}, {{}}, {{}}
        for index = 1, 12 do litter(); keys[index] = {keys} end
        for step = 1, 400 do
            local key = if math.random(2) == 1 then math.random(12) else keys[math.random(12)]
            t[key] = math.random(5) <= 2 or nil
            if math.random(40) == 1 then t = if math.random(2) == 1 then table.clone(t) else {{ 1, nil, 3, nil, 5 }} end
            if math.random(3) == 1 then table.insert(lengths, #t) end
            if step % 8 == 0 then litter(); world.sleep(1) end
        end
        return lengths"
    ))
}

#[test]
fn the_length_of_a_table_with_gaps_depends_on_no_address() {
    for seed in 0..60 {
        let keys = "if index % 3 == 0 then `k{index}` elseif index % 3 == 1 then {} else function() return index end";
        assert_eq!(lengths(keys, seed, 1), lengths(keys, seed, 0), "seed {seed}");
    }
}

#[test]
fn nor_on_when_the_collector_runs() {
    for seed in 0..60 {
        assert_eq!(lengths("`k{index}`", seed, 12), lengths("`k{index}`", seed, 0), "seed {seed}");
    }
}

#[test]
fn tables_with_gaps_keep_the_lengths_that_stock_luau_gives() {
    let body = "local keyed = { 1, nil, 3, [print] = true }
        local filled = { [{}] = true }; filled[4] = 1; filled[3] = 1; filled[2] = 1
        return { #{ 1, nil, 3 }, #{ 1, nil, 3, nil }, #keyed, #filled }";
    assert_eq!(result_of(body), json!([3, 3, 3, 0]));
    // The sum is that of a program with no patches.
    let all = (0..60).flat_map(|seed| {
        let digits = String::from_iter(lengths("`k{index}`", seed, 0).as_array().unwrap().iter().map(Json::to_string));
        digits.into_bytes().into_iter().take(100)
    });
    assert_eq!(all.fold(0, |sum, digit| (sum * 31 + u32::from(digit)) % 1_000_003), 22_233);
}
