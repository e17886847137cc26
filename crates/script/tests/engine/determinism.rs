//! Fixed iteration order, and replay.

use crate::rig::*;
use lanternfall_model::Code;
use lanternfall_script::{Engine, Handler, compile};
use serde_json::json;

#[test]
fn every_kind_of_loop_goes_in_sorted_order() {
    for iterator in [
        "t",
        "pairs(t)",
        "next, t",
        "function(_, k) return next(t, k) end",
        "setmetatable({}, { __iter = function() return pairs(t) end })",
    ] {
        let body = format!(
            "local t, keys = {{ 'x', 'y', b = 1, a = 1, ab = 1, [true] = 1, [-1] = 1, [1.5] = 1, [9] = 1 }}, {{}}
            for k, v, nothing in {iterator} do assert(t[k] == v and nothing == nil); table.insert(keys, k) end
            return keys"
        );
        assert_eq!(result_of(&body), json!([-1, 1, 1.5, 2, 9, "a", "ab", "b", true]), "{iterator}");
    }
    assert_fails("for _ in { [{}] = 1 } do end", Code::Invalid, "can be iterated");
    assert_fails("next({ [print] = 1 })", Code::Invalid, "can be iterated");
    assert_fails("for _ in event.args do end", Code::ScriptError, "attempt to iterate over a nil value");
}

#[test]
fn a_table_can_be_changed_while_it_is_iterated() {
    let body = "local seen, list, map, queue = '', { 1, 2, 3, 4 }, { a = 1, b = 2, c = 3 }, { 1 }
        for i, v in list do list[i] = nil; list[2] = nil; seen ..= v end
        for k, v in map do map[k] = nil; map.b = nil; seen ..= k end
        for _, v in queue do if v < 3 then table.insert(queue, v + 1) end; seen ..= v end
        return seen";
    assert_eq!(result_of(body), "134ac123");
}

#[test]
fn nothing_shows_an_address_or_the_collector() {
    let body = "local t = {}; return { tostring(t), `{t} {print}`, ('%*'):format(function() end) }";
    assert_eq!(result_of(body), json!(["table", "table function", "function"]));
    assert_fails("setmetatable({}, { [string.reverse('edom__')] = 'v' })", Code::Invalid, "weak tables");
}

#[test]
fn random_numbers_come_from_the_hosts_seed() {
    let body = "local seen = {}; for _ = 1, 200 do seen[tostring(math.random(-1, 1))] = true end; return { seen, math.random() }";
    let mut rig = Rig::new(body, json!({}));
    let (first, second) = (rig.run().unwrap(), rig.run().unwrap());
    assert_eq!(first[0], json!({"-1": true, "0": true, "1": true}));
    assert_ne!(first[1], second[1]);
    assert_eq!(result_of(body), first);
}

/// Random statements that mix every kind of input into `log`.
fn statements(random: &mut fastrand::Rng, depth: u32) -> String {
    (0..random.usize(2..8))
        .map(|_| {
            let key = random.choice(["a", "b", "c"]).unwrap();
            match random.u32(0..if depth < 2 { 18 } else { 15 }) {
                0 => format!("note(self.state.{key})"),
                1 => format!("self.state.{key} = (self.state.{key} or 0) + #log"),
                2 => format!("note(select(2, pcall(function() self.state.{key} = (self.state.{key} or 0) + world.call('o', 'f', #log) end)))"),
                3 => "note(math.random(1000)); note(world.now()); note(self.version)".into(),
                4 => "note(world.read('o' .. math.random(9)).state.me)".into(),
                5 => "note(select(2, pcall(world.count, 'gone', 'k')))".into(),
                6 => "world.sleep(1)".into(),
                7 => "for k, v in self.state do note(k) end".into(),
                8 => "table.insert(self.state.list, #log); note(#self.state.list)".into(),
                9 => "for i = 1, 20 do set['k' .. math.random(40)] = i % 3 > 0 or nil end; for k in set do note(k) end".into(),
                10 => "world.send('o', 'f', log[#log])".into(),
                11 => "for i = 1, 3000 do local _ = { i } end".into(),
                12 => "for _, view in world.read_all({ 'x', 'y' }) do note(view.id) end".into(),
                13 => format!("note(select(2, pcall(function() local n = self.state.t.{key}; world.sleep(1); self.state.t.{key} = #log end)))"),
                14 => "note(world.read(self.id).state.a)".into(),
                15 => format!("for _ = 1, 2 do {} end", statements(random, depth + 1)),
                16 => format!("note(pcall(function() {} error('x') end))", statements(random, depth + 1)),
                _ => {
                    let [one, two] = [(); 2].map(|()| statements(random, depth + 1));
                    format!("note(pcall(world.all, {{ function() {one} end, function() {two} end }}))")
                }
            }
        })
        .map(|statement| statement + ";\n")
        .collect()
}

/// Runs the seed's script among other writers, and returns all that the host saw. With `crashes`, the handler is
/// often moved to a new engine by its notes.
fn history(seed: u64, crashes: bool) -> (String, Vec<u64>, usize) {
    let (mut random, mut chaos) = (fastrand::Rng::with_seed(seed), fastrand::Rng::with_seed(!seed));
    let body = format!(
        "local log, set = {{}}, {{}}
        local function note(x) table.insert(log, tostring(x)) end
        {} return table.concat(log, ' ')",
        statements(&mut random, 0)
    );
    let mut rig = Rig::new(&body, json!({"a": 1, "list": [], "t": {}})).before_the_finish();
    rig.host.had_effect = true;
    let (mut step, mut replays) = (rig.start(), 0);
    while let Step::Waits(mut handler) = step {
        // A paused turn is not in the notes, and must not go on if the state has changed.
        let is_paused = rig.host.pauses;
        if chaos.bool() && !is_paused {
            rig.engine.take_notes(&mut handler, &mut rig.notes);
            if crashes && chaos.bool() {
                rig.engine.discard(handler);
                if chaos.bool() {
                    rig.engine = Engine::new(None);
                }
                handler = rig.replay(&rig.script.clone(), &rig.notes.clone()).unwrap();
                let mut again = Vec::new();
                rig.engine.take_notes(&mut handler, &mut again);
                assert!(again.is_empty());
                replays += 1;
            }
        }
        if !is_paused {
            rig.set(json!({ random.choice(["a", "b", "other"]).unwrap(): random.u32(..100) }));
        }
        if random.u8(..4) == 0 && !is_paused {
            rig.set(json!({ "t": { random.choice(["a", "b"]).unwrap(): random.u32(..100) } }));
        }
        (rig.host.cold, rig.host.pauses) = (random.bool(), seed % 2 == 1 && random.bool());
        step = rig.resume(handler, random.usize(..rig.host.waiting.len()));
    }
    (format!("{:?} {:?} {:?}", step.outcome(), rig.patches, rig.host.calls), rig.slice_costs, replays)
}

#[test]
fn a_replayed_handler_goes_on_as_if_nothing_had_happened() {
    under_both_rules(|_| {
        let mut all_replays = 0;
        for seed in 0..1_800 {
            let ((expected, ..), (found, _, replays)) = (history(seed, false), history(seed, true));
            assert_eq!(expected, found, "seed {seed}");
            all_replays += replays;
        }
        assert!(all_replays > 750, "{all_replays}");
    });
}

#[test]
fn two_engines_count_the_same_costs() {
    for seed in 0..100 {
        assert_eq!(history(seed, true).1, history(seed, true).1, "seed {seed}");
    }
}

fn notes_at_second_wait(body: &str) -> (Rig, Vec<u8>) {
    let mut rig = Rig::new(body, json!({"n": 1}));
    let handler = rig.start().waits();
    let mut handler: Handler = rig.resume(handler, 0).waits();
    let mut notes = Vec::new();
    rig.engine.take_notes(&mut handler, &mut notes);
    rig.engine.discard(handler);
    (rig, notes)
}

#[test]
fn a_replay_that_takes_another_path_fails() {
    let (mut rig, notes) = notes_at_second_wait("self.state.n += 1; world.sleep(1); world.call('a', 'f', 1)");
    for other in [
        "self.state.n += 1; world.sleep(1); world.call('a', 'f', 2)",
        "self.state.n += 2; world.sleep(1); world.call('a', 'f', 1)",
        "self.state.n += 1; world.sleep(1)",
        "pcall(world.now); self.state.n += 1; world.sleep(1); world.call('a', 'f', 1)",
    ] {
        let script = compile("s", &handler(other)).unwrap();
        assert_error(rig.replay(&script, &notes).map(drop), Code::ScriptError, "replayed");
    }
}

#[test]
fn damaged_notes_never_panic() {
    let (mut rig, notes) =
        notes_at_second_wait("for _ in self.state do world.read('a') end; world.sleep(1); world.sleep(world.now())");
    let (mut random, mut refused) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..5_000 {
        let mut damaged = notes.clone();
        damaged[random.usize(..notes.len())] = random.u8(..);
        damaged.truncate(random.usize(..2 * notes.len()));
        match rig.replay(&rig.script.clone(), &damaged) {
            Ok(handler) => rig.engine.discard(handler),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 3_000, "{refused}");
}

#[test]
fn a_long_replay_runs_in_slices() {
    let body = "local n = 0; for _ = 1, 3 do for _ = 1, 3e6 do n += 1 end; print(n); world.sleep(1) end; return n";
    let (mut rig, notes) = notes_at_second_wait(body);
    rig.slice_costs.clear();
    let handler = rig.replay(&rig.script.clone(), &notes).unwrap();
    assert!(rig.slice_costs.len() > 100);
    let step = rig.resume(handler, 0);
    assert!(rig.slice_costs.len() > 150);
    assert_eq!(rig.finish(step).unwrap(), 9_000_000);
    assert_eq!(rig.host.printed, ["3000000", "6000000", "9000000"]);

    let endless = compile("s", &crate::rig::handler("while true do end")).unwrap();
    assert_error(rig.replay(&endless, &notes).map(drop), Code::Limit, "CPU");
}

#[test]
fn a_handler_cannot_tell_whether_others_have_used_its_tables() {
    let body = "local map, lengths = event.args, {}
        for _, at in { 2, 4, 1, 8, 3, 7 } do map[at] = true; table.insert(lengths, #map) end
        return lengths";
    let mut random = fastrand::Rng::with_seed(1);
    for fields in (1..=9).cycle().take(90) {
        let args = serde_json::Map::from_iter((0..fields).map(|_| (format!("k{}", random.u16(..)), json!(1))));
        let [new, used] = ["nil", "{ 1, 2, 3, 4, 5, 6, 7, 8 }"].map(|sizes| {
            let litter = format!(
                "for _, size in {sizes} or {{}} do local map = {{}}; for at = 1, size do map[at + 0.5] = true end end"
            );
            let source = format!("return {{ litter = function() {litter} end, go = function(_, event) {body} end }}");
            let mut rig = Rig::module(&source, json!({}));
            rig.event.name = "litter".into();
            (0..3).for_each(|_| _ = rig.run().unwrap());
            (rig.event.name, rig.event.args) = ("go".into(), packed(args.clone().into()));
            (rig.run().unwrap(), rig.slice_costs.pop())
        });
        assert_eq!(new, used, "{args:?}");
    }
}
