//! Runs ordinary Luau in two ways, and requires the same outcome. The oracle is the runtime itself, so there is no model to keep
//! in step with it. `alone.luau` and `pairs.luau` say what is compared.
//!
//! Cases come in numbered batches. `FIRST_SEED` and `SEEDS` ask for other batches than the usual few.

use std::process::Command;
use std::{env, fs};

const MODULES: [(&str, &str); 3] = [
    ("alone.luau", include_str!("alone.luau")),
    ("pairs.luau", include_str!("pairs.luau")),
    ("outcomes.luau", include_str!("outcomes.luau")),
];

fn run_batches(module: &str, usual_count: u64) {
    let number = |name, usual| env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, folder) = (number("FIRST_SEED", 0), tempfile::tempdir().unwrap());
    MODULES.iter().for_each(|(name, source)| fs::write(folder.path().join(name), source).unwrap());
    let failures = (first..first + number("SEEDS", usual_count)).filter_map(|batch| {
        let test = format!("test('batch {batch}', function() require('./{module}')({batch}) end)");
        fs::write(folder.path().join("batch.test.luau"), test).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanternfall"));
        let output = command.args(["test", "--seed", &batch.to_string()]).current_dir(folder.path()).output().unwrap();
        (!output.status.success())
            .then(|| String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
    });
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_lone_handler_does_what_it_would_if_it_held_its_object() {
    run_batches("alone", 15);
}

#[test]
fn two_handlers_that_overlap_do_what_they_would_one_at_a_time() {
    run_batches("pairs", 6);
}
