//! Runs the Luau tests in `bugs/`, each file on several seeds. `bugs/known_bug.luau` marks those of open bugs.

use std::process::Command;
use std::{fs, thread};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/bugs");
const SEEDS: [&str; 3] = ["0", "1", "2"];

/// What the first seed that fails printed.
fn failure_of(file: &str) -> Option<String> {
    SEEDS.iter().find_map(|seed| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanternfall"));
        let output = command.args(["test", file, "--seed", seed]).current_dir(FOLDER).output().unwrap();
        let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        (!output.status.success()).then(|| format!("seed {seed} of {printed}"))
    })
}

#[test]
fn the_luau_tests_of_bugs_pass() {
    let names = fs::read_dir(FOLDER).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let files: Vec<_> = names.filter(|name| name.ends_with(".test.luau")).collect();
    assert!(!files.is_empty());
    let failures: Vec<_> = thread::scope(|scope| {
        let runs: Vec<_> = files.iter().map(|file| scope.spawn(|| failure_of(file))).collect();
        runs.into_iter().filter_map(|run| run.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
