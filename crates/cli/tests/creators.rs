//! `check`, `test` and `deploy` agree with each other and with a live cluster.

mod cluster;

use cluster::{Cluster, lanternfall, wait_for};
use serde_json::{Value, json};
use std::fs;
use std::path::Path;

fn save(folder: &Path, files: &[(&str, &str)]) {
    files.iter().for_each(|(name, text)| fs::write(folder.join(format!("{name}.luau")), text).unwrap());
}

/// The lines that a command prints, and whether it succeeds.
fn run(folder: &Path, line: &str) -> (Vec<Value>, bool) {
    let mut command = lanternfall();
    command.args(line.split(' ')).arg("--json").current_dir(folder);
    let output = command.env("LANTERNFALL_CLUSTER", folder.join("cluster.json")).output().unwrap();
    let lines = String::from_utf8(output.stdout).unwrap();
    (lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect(), output.status.success())
}

/// Another cluster, filled from a backup of this one.
fn restore(cluster: &Cluster) -> Cluster {
    assert!(run(cluster.dir(), "backup world.jsonl").1);
    let restored = Cluster::start(4);
    assert!(run(restored.dir(), &format!("restore {}", cluster.dir().join("world.jsonl").display())).1);
    restored
}

fn errors_of(tests: &str, script: &str) -> Vec<Value> {
    let folder = tempfile::tempdir().unwrap();
    save(folder.path(), &[("s", script), ("s.test", tests)]);
    run(folder.path(), "test").0.into_iter().map(|mut report| report["error"].take()).collect()
}

#[test]
fn a_seed_decides_a_test_files_own_random_numbers() {
    let folder = tempfile::tempdir().unwrap();
    save(
        folder.path(),
        &[("s.test", "local n = math.random(); test('draw', function() error(n + math.random()) end)")],
    );
    let [first, again, other] =
        [1, 1, 2].map(|seed| run(folder.path(), &format!("test --seed {seed}")).0[0]["error"].take());
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[test]
fn a_tests_scripts_have_a_creators_rights_unless_it_says_otherwise() {
    let tests = "test('rights', function()
        sim.spawn('ada'); sim.spawn('hall:own')
        sim.spawn('hall:shrine', { script = 's' })
        sim.spawn('hall:official', { script = 's', creator = 'operator' })
        expect_error('denied', sim.send, 'hall:shrine', 'go', { args = 'ada' })
        sim.send('hall:shrine', 'go', { args = 'hall:own' })
        sim.send('hall:official', 'go', { args = 'ada' })
        expect({ sim.get('ada').state.xp, sim.get('hall:own').state.xp }, { 1, 1 })
    end)";
    let script = "return { go = function(_, event) world.write(event.args, { add = { xp = 1 } }) end }";
    assert_eq!(errors_of(tests, script), [Value::Null]);
}

#[test]
fn a_test_sends_sees_and_shows_gaps() {
    let tests = "test('gaps', function()
        sim.spawn('a', { script = 's', state = { bar = { [1] = 'axe', [4] = 'bow' } } })
        local echo = sim.send('a', 'go', { args = { [2] = 'b' } })
        expect(echo, { { [2] = 'b' }, 'bow' })
        expect(sim.get('a').state.bar, { 'axe', 'bow' })
    end)";
    let script = "return { go = function(self, event) return { event.args, self.state.bar[4] } end }";
    assert_eq!(errors_of(tests, script), [r#"expected { "axe", "bow" }, got { "axe", [4] = "bow" }"#]);
}

#[test]
fn a_vector_survives_a_restart_and_a_backup() {
    let mut cluster = Cluster::start(5);
    cluster.ok(
        1,
        "PUT",
        "/v1/scripts/s",
        "return { go = function(self, e) self.state.at += e.args; return self.state.at.z end }",
    );
    let step = json!({ "$vector": [0.1, 0, 2] });
    cluster.ok(1, "PUT", "/v1/objects/x:a", json!({ "script": "s", "state": { "at": step } }));
    let restored = restore(&cluster);
    cluster.kill_all_and_restart();
    for cluster in [&cluster, &restored] {
        assert_eq!(cluster.ok(1, "POST", "/v1/objects/x:a/events/go", json!({ "args": step }))["result"], 4);
        assert_eq!(cluster.ok(2, "GET", "/v1/objects/x:a", "")["state"]["at"], json!({ "$vector": [0.2, 0, 4] }));
    }
}

#[test]
fn upgrades_and_timers_with_ids_survive_a_restart_and_a_backup() {
    let mut cluster = Cluster::start(5);
    let script = |version| {
        format!(
            "return {{ state_version = {version},
                _upgrade = function(self, event) self.state.upgrades ..= `{{event.args.from}}>{{event.args.to}} ` end,
                go = function(self, event)
                    world.after(2000, '_ring', nil, {{ id = event.args }})
                    return self.state.upgrades .. world.read(self.id).creator
                end,
                _ring = function(self) self.state.rings += 1 end }}"
        )
    };
    let go = |cluster: &Cluster, id: &str, timer: &str| {
        cluster.ok(2, "POST", &format!("/v1/objects/{id}/events/go"), json!({ "args": timer }))["result"].take()
    };
    cluster.ok(1, "PUT", "/v1/scripts/s", script(1));
    for id in ["x:busy", "x:idle"] {
        let object = json!({ "script": "s", "creator": "bo", "state": { "upgrades": "", "rings": 0 } });
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), object);
    }
    cluster.ok(1, "PUT", "/v1/scripts/s", script(2));
    wait_for("the upgrade", || (go(&cluster, "x:busy", "ada") == "1>2 bo").then_some(()));
    go(&cluster, "x:busy", "cy");
    let restored = restore(&cluster);
    cluster.kill_all_and_restart();
    for cluster in [&cluster, &restored] {
        let rings = || cluster.ok(1, "GET", "/v1/objects/x:busy", "")["state"]["rings"].take();
        wait_for("both timers", || (rings().as_u64() >= Some(2)).then_some(()));
        assert_eq!([go(cluster, "x:busy", "ada"), go(cluster, "x:idle", "ada")], ["1>2 bo", "1>2 bo"]);
    }
}

/// Version 0.1.0 suspended the fixture's handler after it had stored a gap, a metatable and a table under two names,
/// and had drawn from a seed. The state is the one that 0.1.0 went on to reach.
#[test]
fn a_handler_that_the_first_version_suspended_keeps_its_rules_for_values() {
    let cluster = Cluster::start(4);
    fs::write(cluster.dir().join("old.jsonl"), include_str!("values-0.1.0.jsonl")).unwrap();
    assert!(run(cluster.dir(), "restore old.jsonl").1);
    let state = || cluster.ok(1, "GET", "/v1/objects/x:old", "")["state"].take();
    let purse = json!({ "n": 1 });
    let expected = json!({
        "a": purse, "b": purse, "pet": { "name": "rex" }, "caught": "script_error",
        "save": { "bar": ["axe"], "slots": ["axe", null, null, "gem"] },
        "before": [678, 0.019940763566203334], "after": [369, true, purse, purse],
    });
    assert_eq!(wait_for("the handler to end", || Some(state()).filter(|state| !state["after"].is_null())), expected);
}

/// Version 0.1.0 suspended three handlers, and this is the state that it went on to reach. Today's rules would freeze one's
/// table at a free lock and show it its own change, refuse the second's write, and undo the third's trade.
#[test]
fn handlers_that_the_first_version_suspended_keep_its_rules_for_turns() {
    let cluster = Cluster::start(4);
    fs::write(cluster.dir().join("old.jsonl"), include_str!("turns-0.1.0.jsonl")).unwrap();
    assert!(run(cluster.dir(), "restore old.jsonl").1);
    let get = |id| cluster.ok(1, "GET", &format!("/v1/objects/{id}"), "");
    cluster.ok(1, "PATCH", "/v1/objects/hall:elder", json!({ "set": { "released": true, "scores": { "ada": 50 } } }));
    let expected = json!({
        "began": true, "overwriting": true, "released": true,
        "counts": { "kept": 4 }, "unseen": [0, 2], "scores": { "ada": 2 },
    });
    let has_ended = || get("hall:elder")["state"] == expected && get("ada")["items"] == json!({ "coins": 1 });
    wait_for("all three to end as they would have", || has_ended().then_some(()));
}

#[test]
fn notes_fail_neither_check_nor_deploy() {
    let cluster = Cluster::start(4);
    let source = "return { go = function(self)\nlocal n = self.state.n; world.sleep(1)\nself.state.n += 1\n\
                  world.call('a', 'f')\nreturn self.state.n\nend }";
    save(cluster.dir(), &[("s", source)]);
    let (lines, is_clean) = run(cluster.dir(), "check s.luau");
    assert_eq!((is_clean, &lines[0]["problems"], &lines[0]["warnings"]), (true, &json!([]), &json!([])));
    assert_eq!(lines[0]["notes"][0]["line"], 4);
    assert!(run(cluster.dir(), "deploy s.luau").1);
}

#[test]
fn check_reads_a_folders_lua_files_too() {
    let folder = tempfile::tempdir().unwrap();
    save(folder.path(), &[("good", "return {}")]);
    std::fs::write(folder.path().join("bad.lua"), "return +").unwrap();
    let (lines, is_clean) = run(folder.path(), "check .");
    assert!(!is_clean && lines[0]["problems"][0]["file"] == "./bad.lua", "{lines:?}");
}

#[test]
fn a_circle_among_a_tests_modules_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let test = "test('t', function() require('./a') end)";
    save(folder.path(), &[("a", "return require('./b')"), ("b", "return require('./a')"), ("s.test", test)]);
    let (lines, succeeded) = run(folder.path(), "test s.test.luau");
    assert!(!succeeded && lines[0].to_string().contains("require each other in a circle"), "{lines:?}");
}

#[test]
fn deploy_and_test_refuse_what_check_refuses() {
    let cluster = Cluster::start(4);
    for (mistake, named) in [
        ("world.raed('a')", "world.read?"),
        ("world.after(1, '_clsoe')", "_close?"),
        ("return 76561198000000001", "2^53"),
        ("require('./gone')", "gone.luau"),
        (
            "end, go = function(self) local n = self.state.n; world.sleep(1); self.state.n = n",
            "self.state.n, which line 2 read before the sleep on line 2",
        ),
    ] {
        let source = format!("return {{ _close = function()\n{mistake}\nend }}");
        let test = "test('t', function() sim.deploy('s') end)";
        save(cluster.dir(), &[("good", "return {}"), ("s", &source), ("s.test", test)]);
        for line in ["check s.luau", "deploy good.luau s.luau", "test s.luau"] {
            let (lines, succeeded) = run(cluster.dir(), line);
            assert!(!succeeded && lines[0].to_string().contains(named), "{line}: {lines:?}");
        }
    }
    let sleeper = "return { go = function(self)\nlocal n = self.state.n\nworld.sleep(1)\nself.state.n = n + 1\nend }";
    let (status, answer) = cluster.request(1, "PUT", "/v1/scripts/good", &[], sleeper);
    let refusal = "good:4: this changes self.state.n, which line 2 read before the sleep on line 3";
    assert!(status == 400 && answer.to_string().contains(refusal), "{answer}");
    assert_eq!(cluster.request(1, "GET", "/v1/scripts/good", &[], "").0, 404);
}

#[test]
fn a_modules_code_is_fixed_at_deploy() {
    let mut cluster = Cluster::start(5);
    let script = "local rules = require('./rules')\nreturn { go = function() return rules.price() end }";
    let rules = |price| format!("return {{ price = function() return {price} * require('./tax')() end }}");
    let price =
        |cluster: &Cluster, id| cluster.ok(2, "POST", &format!("/v1/objects/{id}/events/go"), "")["result"].take();

    save(cluster.dir(), &[("shop", script), ("rules", &rules(1)), ("tax", "return function() return 10 end")]);
    assert!(run(cluster.dir(), "check .").1);
    let deployed = run(cluster.dir(), "deploy shop.luau tax.luau").0;
    assert!(deployed.len() == 1 && deployed[0]["name"] == "shop", "{deployed:?}");
    cluster.ok(1, "PUT", "/v1/objects/x:shop", json!({ "script": "shop" }));
    assert_eq!(price(&cluster, "x:shop"), 10);
    assert_eq!(cluster.ok(1, "GET", "/v1/scripts/shop", "")["source"], script);

    let (status, refusal) = cluster.request(1, "PUT", "/v1/scripts/stand", &[], script);
    assert!(status == 400 && refusal.to_string().contains("stand:1: cannot require ./rules"), "{refusal}");
    cluster.ok(1, "PUT", "/v1/scripts/base", "return { price = 2 }");
    cluster.ok(1, "PUT", "/v1/scripts/rules", "return { price = function() return require('./base').price end }");
    cluster.ok(1, "PUT", "/v1/scripts/stand", script);
    cluster.ok(1, "PUT", "/v1/objects/x:stand", json!({ "script": "stand" }));
    cluster.ok(1, "PUT", "/v1/scripts/base", "return { price = 3 }");

    let restored = restore(&cluster);
    cluster.kill_all_and_restart();
    for cluster in [&cluster, &restored] {
        assert_eq!([price(cluster, "x:shop"), price(cluster, "x:stand")], [10, 2]);
    }
    cluster.ok(1, "PUT", "/v1/scripts/stand", script);
    wait_for("the new code", || (price(&cluster, "x:stand") == 3).then_some(()));
}

#[test]
fn a_test_lists_and_retries_failed_sends() {
    let tests = "test('failed', function()
        sim.spawn('hall:jar', { script = 's' })
        sim.send('hall:jar', 'go')
        sim.advance(50)
        local first = sim.failed('hall:jar')[1]
        expect({ first.kind, first.handler, first.args, first.error.code }, { 'send', 'add', 2, 'script_error' })
        sim.write('hall:jar', { set = { n = 1 } })
        expect({ sim.retry_failed('hall:jar'), sim.get('hall:jar').state.n, sim.failed('hall:jar') }, { 1, 3, {} })
    end)";
    let script = "return {
        go = function(self) world.send(self.id, 'add', 2) end,
        add = function(self, event) self.state.n += event.args end,
    }";
    assert_eq!(errors_of(tests, script), [Value::Null]);
}

/// Each file returns its own path, unless it has a text.
fn tree(files: &[(&str, &str)]) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let file = folder.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, if text.is_empty() { format!("return '{name}'") } else { (*text).into() }).unwrap();
    }
    folder
}

fn asker(paths: &[&str]) -> String {
    let found = String::from_iter(paths.iter().map(|path| format!("require('{path}'),")));
    format!("local found = {{ {found} }}\nreturn {{ ask = function() return found end }}")
}

/// Bugs 6204 and 6205.
#[test]
fn a_path_that_luau_refuses_is_refused_with_its_remedy() {
    for (script, paths, others, words) in [
        ("shop.luau", &["./p"][..], &["p.luau", "p/init.luau"][..], "p.luau or p/init.luau"),
        ("shop.luau", &["./p"], &["p.luau", "p.lua"], "p.luau or p.lua"),
        ("shop.luau", &["./p"], &["p/init.luau", "p/init.lua"], "p/init.luau or p/init.lua"),
        ("shop.luau", &["./p"], &["p.luau", "p/q.luau"], "p.luau or p/,"),
        ("shop.luau", &["./p/q"], &["p.luau", "p/q.luau"], "p.luau or p/,"),
        ("shop.luau", &["./init"], &["init.luau"], "require the folder"),
        ("game/shop.luau", &["./.."], &["init.luau"], "end the path with the name"),
        ("shop.luau", &["@self/p"], &["p.luau"], "write ./p"),
        ("door/init.luau", &["./p", "@self/p"], &["p.luau", "door/p.luau"], "write ./door/p"),
    ] {
        let source = asker(paths);
        let folder = tree(&Vec::from_iter(others.iter().map(|file| (*file, "")).chain([(script, source.as_str())])));
        let output = lanternfall().current_dir(&folder).args(["check", script]).output().unwrap();
        let told = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && told.contains(words), "{paths:?} among {others:?}: {told}");
    }
}

/// Bug 6205.
#[test]
fn an_init_file_is_its_folders_script_and_finds_the_modules_that_luau_would() {
    let cluster = Cluster::start(4);
    for (number, (paths, expected)) in [
        (&["./p", "./door/p"][..], json!(["p.luau", "door/p.luau"])),
        (&["@self/p", "@self/../p"], json!(["door/p.luau", "p.luau"])),
    ]
    .into_iter()
    .enumerate()
    {
        let test =
            "test('ask', function() sim.spawn('r:door', { script = 'door' }); print(sim.send('r:door', 'ask')) end)";
        let source = asker(paths);
        let folder = tree(&[("p.luau", ""), ("door/p.luau", ""), ("door/init.luau", &source), ("a.test.luau", test)]);
        assert!(run(folder.path(), "test a.test.luau").1);
        for (inside, file) in [("", "door/init.luau"), ("door", "init.luau")] {
            let line = format!("deploy {file} --cluster {}", cluster.path().display());
            assert_eq!(run(&folder.path().join(inside), &line).0[0]["name"], "door");
            let id = format!("/v1/objects/r:at{number}{inside}");
            cluster.ok(1, "PUT", &id, json!({ "script": "door" }));
            assert_eq!(cluster.ok(1, "POST", &format!("{id}/events/ask"), "")["result"], expected);
        }
    }
}
