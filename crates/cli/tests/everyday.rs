//! The demo and the everyday commands, as a user runs them.

mod cluster;

use cluster::{Cluster, PATIENCE, lanternfall, refusal, wait_for};
use serde_json::{Value, json};
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};

/// `line` is split at spaces. It runs in the cluster's folder.
fn command(cluster: &Cluster, line: &str) -> Command {
    let mut command = in_folder(cluster.dir(), line);
    command.env("LANTERNFALL_CLUSTER", cluster.path());
    command
}

fn in_folder(folder: &Path, line: &str) -> Command {
    let mut command = lanternfall();
    command.args(line.split(' ')).current_dir(folder);
    command
}

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn answer(cluster: &Cluster, line: &str) -> Value {
    serde_json::from_slice(&command(cluster, line).arg("--json").output().unwrap().stdout).unwrap()
}

/// A command that keeps running, and its lines of JSON.
struct Streaming(Child, Receiver<String>);

impl Streaming {
    fn start(cluster: &Cluster, line: &str) -> Streaming {
        Streaming::of(&mut command(cluster, line))
    }

    fn of(command: &mut std::process::Command) -> Streaming {
        let mut child = command.arg("--json").stdout(Stdio::piped()).spawn().unwrap();
        let (lines, (sender, receiver)) = (BufReader::new(child.stdout.take().unwrap()).lines(), channel());
        std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Streaming(child, receiver)
    }

    #[track_caller]
    fn next(&self) -> Value {
        serde_json::from_str(&self.1.recv_timeout(PATIENCE).unwrap()).unwrap()
    }
}

impl Drop for Streaming {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn the_demo_carries_on_where_it_stopped() {
    let folder = tempfile::tempdir().unwrap();
    for holdings in ["now 1 apple, 1 brass-key, 490 coins", "now 2 apple, 1 brass-key, 480 coins"] {
        let show = succeed(&mut in_folder(folder.path(), "demo --exit --port 0"));
        assert!(show.contains(holdings) && show.contains("it aims at"), "{show}");
    }
}

#[test]
fn a_timeout_that_is_its_keys_outcome_is_not_to_be_resent() {
    let cluster = Cluster::start(4);
    let script = r#"return { go = function(self, event)
        if event.args then world.write("r:b", { add = { n = 1 } }) end
        error({ code = "timeout", message = "the buyer is away" })
    end }"#;
    fs::write(cluster.dir().join("s.luau"), script).unwrap();
    for line in ["deploy s.luau", "spawn r:a --script s", "spawn r:b"] {
        succeed(&mut command(&cluster, line));
    }
    for (line, had_effect) in [("send r:a go --key one", false), ("send r:a go true --key two", true)].repeat(2) {
        let output = command(&cluster, line).output().unwrap();
        let told = String::from_utf8(output.stderr).unwrap();
        assert!(told.starts_with("error: timeout") && !told.contains("--key"), "{told}");
        assert_eq!((output.status.code(), told.contains("use a new key")), (Some(1), !had_effect), "{told}");
    }
    assert_eq!(answer(&cluster, "send r:a go --key one")["error"]["cause"], "kept");
}

#[test]
fn check_shows_the_line_of_each_mistake() {
    let folder = tempfile::tempdir().unwrap();
    for (mistake, named) in [("return = 1", "'='"), ("world.raed('ada')", "raed"), ("visits += 1", "self.state")] {
        let source =
            format!("\u{feff}local s, visits = {{}}, 0\r\n\r\nfunction s.go()\r\n\t{mistake}\r\nend\r\nreturn s");
        for line_end in ["\r\n", "\r"] {
            fs::write(folder.path().join("s.luau"), source.replace("\r\n", line_end)).unwrap();
            let report = refusal(&mut in_folder(folder.path(), "check s.luau"));
            assert!(report.contains(named) && report.contains(&format!(">    4 |     {mistake}\n")), "{report}");
        }
    }
}

#[test]
fn check_survives_a_source_that_recurses_deeply() {
    let folder = tempfile::tempdir().unwrap();
    let chain = format!("{}a{}", "(".repeat(60), format!("{})", ".a".repeat(500)).repeat(60));
    fs::write(folder.path().join("s.luau"), format!("return {{ go = function(a) return {chain} end }}")).unwrap();
    let status = in_folder(folder.path(), "check s.luau").output().unwrap().status;
    assert!(matches!(status.code(), Some(0 | 1)), "{status}");
}

#[test]
fn the_types_declare_every_call() {
    let folder = tempfile::tempdir().unwrap();
    let types = succeed(&mut in_folder(folder.path(), "types"));
    let declared = |global: &str| {
        let block = types.split_once(&format!("declare {global}: {{\n")).unwrap().1;
        // A long signature goes on in lines that are indented further, and ends with a bracket.
        let lines = block.lines().take_while(|line| *line != "}").filter(|line| !line[4..].starts_with([' ', ')']));
        let names = lines.map(|line| line.split(':').next().unwrap());
        names.map(|name| format!("{name} = true,")).collect::<String>()
    };
    let names = "local function names(of) local found = {} for name in of do found[name] = true end return found end";
    fs::write(folder.path().join("s.luau"), format!("{names} return {{ go = function() return names(world) end }}"))
        .unwrap();
    let (world, sim) = (declared("world"), declared("sim"));
    let test = format!(
        "{names} test('same', function()
            sim.spawn('a', {{ script = 's' }})
            expect(sim.send('a', 'go'), {{ {world} }})
            expect(names(sim), {{ {sim} }})
        end)"
    );
    fs::write(folder.path().join("s.test.luau"), test).unwrap();
    succeed(&mut in_folder(folder.path(), "test"));
}

#[test]
fn a_failed_test_shows_its_line_and_the_log() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("s.luau"), "return { go = function() print('went') return { 1, 2 } end }").unwrap();
    let tests = "test('wrong', function()
        sim.spawn('a', { script = 's' })
        expect(sim.send('a', 'go'), { 1, 3 })
    end)
    test('has a new world', function() expect_error('not_found', sim.get, 'a') end)
    test('no error', function() expect_error('stale', sim.now) end)
    test('misspelt', function() sim.spawn('a', { itmes = {} }) end)";
    fs::write(folder.path().join("s.test.luau"), tests).unwrap();
    let output = in_folder(folder.path(), "test --json").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let reports: Vec<Value> = output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert_eq!(
        reports.iter().map(|one| json!([one["passed"], one["line"]])).collect::<Value>(),
        json!([[false, 3], [true, null], [false, 6], [false, 7]])
    );
    assert_eq!(reports[0]["error"], "expected { 1, 3 }, got { 1, 2 }");
    assert_eq!(reports[0]["log"], json!(["a: went"]));
    assert!(reports[3]["error"].as_str().unwrap().contains("itmes"));
}

#[test]
fn saves_are_deployed_logged_and_rolled_back() {
    let cluster = Cluster::start(4);
    let save = |result: &str| {
        let source =
            format!("return {{ go = function(self)\nself.state.n += 1 print(self.state.n) return {result} end }}");
        fs::write(cluster.dir().join("s.luau"), source).unwrap();
    };
    save("'old'");
    let deploys = Streaming::start(&cluster, "deploy s.luau --watch");
    assert_eq!(deploys.next()["name"], "s");
    answer(&cluster, r#"spawn r:a --script s --state {"n":0}"#);
    let (logs, mut runs) = (Streaming::start(&cluster, "logs s --follow"), 0);
    let mut until_it_says = |expected: &str| {
        wait_for("the code to change", || {
            runs += 1;
            let result = answer(&cluster, "send r:a go")["result"].take();
            assert_eq!(logs.next()["text"], runs.to_string());
            (result == expected).then_some(())
        })
    };
    until_it_says("old");

    save("= 1");
    assert!(deploys.next()["error"]["message"].as_str().unwrap().contains("s:2:"));
    until_it_says("old");
    save("'new'");
    assert_eq!(deploys.next()["name"], "s");
    until_it_says("new");
    succeed(&mut command(&cluster, "deploy s --rollback"));
    until_it_says("old");

    let status = answer(&cluster, "status");
    assert_eq!((&status["scripts"][0]["script"], &status["scripts"][0]["handlers"]), (&json!("s"), &json!(runs)));
}

/// Bug 4504.
#[test]
fn a_save_during_an_outage_is_deployed_afterwards() {
    let mut cluster = Cluster::start(4);
    let file = cluster.dir().join("s.luau");
    let save = |result: &str| fs::write(&file, format!("return {{ go = function() return '{result}' end }}")).unwrap();
    save("old");
    let deploys = Streaming::start(&cluster, "deploy s.luau --watch --timeout-ms 5000");
    let first = wait_for("the first deploy", || deploys.next().get("hash").cloned());
    cluster.kill_all();
    save("new");
    assert!(deploys.next()["error"].is_object());
    cluster.restart_all(&cluster.ids());
    assert_ne!(wait_for("the second deploy", || deploys.next().get("hash").cloned()), first);
}

#[test]
fn following_the_log_outlives_its_node() {
    let mut cluster = Cluster::start(5);
    fs::write(cluster.dir().join("s.luau"), "return { go = function(_, event) print(event.args) end }").unwrap();
    succeed(&mut command(&cluster, "deploy s.luau"));
    succeed(&mut command(&cluster, "spawn ada --script s"));
    let warnings = cluster.dir().join("warnings");
    let logs = Streaming::of(command(&cluster, "logs --follow").stderr(fs::File::create(&warnings).unwrap()));
    for number in 1..=4 {
        if number == 3 {
            cluster.kill(1);
        }
        succeed(&mut command(&cluster, &format!("send ada go {number}")));
        assert_eq!(logs.next()["text"], number.to_string());
    }
    assert!(fs::read_to_string(warnings).unwrap().contains("lines may have been missed"));
}

#[test]
fn a_load_names_its_bad_line_and_can_be_resumed() {
    let cluster = Cluster::start(4);
    let load = |text: String, options: &str| {
        fs::write(cluster.dir().join("o.jsonl"), text).unwrap();
        answer(&cluster, &format!("load o.jsonl{options}"))
    };
    let lines = |count| {
        (1..=count).map(|n| format!("{{\"id\": \"r:o{n}\", \"items\": {{\"gem\": {n}}}}}\r\n")).collect::<String>()
    };
    let message = |answer: Value| answer["error"]["message"].as_str().unwrap().to_owned();

    let refused = message(load(lines(2) + "\r\n{\"id\": \"r:x\", \"itms\": {}}", ""));
    assert!(
        refused.starts_with("line 4: unknown field `itms`") && refused.ends_with("nothing was created"),
        "{refused}"
    );
    assert_eq!(load(format!("\u{feff}{}\r\n", lines(2)), ""), json!({ "created": 2, "skipped": 0 }));
    let refused = message(load(lines(5), ""));
    assert!(refused.starts_with("line 1: ") && refused.contains("3 of 5 objects were created"), "{refused}");
    assert_eq!(load(lines(2500), " --skip-existing"), json!({ "created": 2495, "skipped": 5 }));
    assert_eq!(succeed(&mut command(&cluster, "list r")).lines().count(), 2500);
    assert_eq!(answer(&cluster, "get r:o2500")["items"], json!({ "gem": 2500 }));
}

#[test]
fn a_load_holds_little_of_its_input_and_still_finds_a_repeated_id() {
    let mut child = lanternfall().args(["load", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut input, padding) = (child.stdin.take().unwrap(), " ".repeat(50_000));
    (0..2_000).chain([7]).for_each(|n| writeln!(input, "{{\"id\": \"r:o{n}\"{padding}}}").unwrap());
    let status = fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
    assert!(peak.parse::<u32>().unwrap() < 50_000, "100 MB of input took {peak} kB");
    drop(input);
    let refusal = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(refusal.contains("line 2001: r:o7 is also on line 8; nothing was created"), "{refusal}");
}

#[test]
fn a_strangers_text_cannot_drive_the_terminal() {
    let cluster = Cluster::start(4);
    let source = r#"local text = "\27[2J\u{9b}"
        return { go = function(self) self.state[text] = text print(text) return text end, fail = function() error(text) end }"#;
    fs::write(cluster.dir().join("s.luau"), source).unwrap();
    succeed(&mut command(&cluster, "deploy s.luau"));
    succeed(&mut command(&cluster, "spawn a --script s"));
    let mut shown = ["send a go", "get a", "get a --json", "watch a --count 1", "logs"]
        .map(|line| succeed(&mut command(&cluster, line)))
        .to_vec();
    shown.push(refusal(&mut command(&cluster, "send a fail")));
    for text in shown {
        assert!(text.contains(r"\u001b[2J\u009b") && !text.contains(['\u{1b}', '\u{9b}']), "{text:?}");
    }
}

#[test]
fn exit_codes_tell_a_refusal_from_an_unknown_outcome() {
    let mut cluster = Cluster::start(4);
    let code = |cluster: &Cluster, line: &str| command(cluster, line).output().unwrap().status.code().unwrap();
    let token = succeed(&mut command(&cluster, "token creator mia"));
    assert_eq!(
        answer(&cluster, &format!("spawn r:a --item gem=1 --token {}", token.trim()))["error"]["code"],
        "denied"
    );
    fs::write(cluster.dir().join("s.luau"), "return { go = function() world.sleep(20000) end }").unwrap();
    for (line, expected) in [
        ("deploy s.luau", 0),
        ("spawn a --script s", 0),
        ("get nobody", 1),
        ("send a go {oops", 2),
        ("send a go --timeout-ms 200", 3),
        ("status", 0),
    ] {
        assert_eq!(code(&cluster, line), expected, "{line}");
    }
    assert_eq!(succeed(&mut command(&cluster, &format!("status --token {}", token.trim()))), "no script has run yet\n");
    assert!(succeed(&mut command(&cluster, "status")).contains("slowest machine: 127.0.0.1:"));
    cluster.kill(1);
    assert!(refusal(&mut command(&cluster, "status")).contains("no answer from node 1"));
    let shown = String::from_utf8(command(&cluster, "status").output().unwrap().stdout).unwrap();
    assert!(shown.contains(&format!("machine {} is down", cluster.file.nodes[0].address)), "{shown}");
    assert_eq!(answer(&cluster, "get a")["script"], "s");
    assert!(shown.contains("no shard waits for a node"), "{shown}");
}
