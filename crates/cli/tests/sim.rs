//! The simulator's fixed seeds, run through the program.

use std::process::Command;

/// The fixed seeds together must take each fast path this often.
const LEAST_TIMES_TAKEN: u64 = 20;

fn sim(args: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternfall")).arg("sim").args(args).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    text
}

const PLACEMENTS: [&str; 6] = ["splits for heat", "for size", "by hand", "loans", "returns", "faults in splits"];

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise() {
    let text = sim(&["--seed", "1", "--seeds", "200"]);
    for rare_case in [
        "frames lost",
        "late",
        "gaps in the grid",
        "bystanders",
        "rows archived",
        "across a split",
        "across a change of owner",
    ]
    .into_iter()
    .chain(PLACEMENTS)
    {
        assert!(text.contains(rare_case) && !text.contains(&format!(" 0 {rare_case}")), "{text}");
    }
    let paths = text.lines().find_map(|line| line.strip_prefix("Fast paths taken: ")).unwrap();
    for path in paths.split(", ") {
        let count: u64 = path.split_once(' ').unwrap().0.parse().unwrap();
        assert!(count >= LEAST_TIMES_TAKEN, "the seeds have only {path}");
    }
}

#[test]
fn a_larger_cluster_keeps_every_promise() {
    sim(&["--seed", "1", "--seeds", "6", "--nodes", "25"]);
}

#[test]
fn seeds_replay_exactly_in_another_process_and_in_another_order() {
    let digest = |jobs| {
        let text = sim(&["--seed", "1000", "--seeds", "12", "--jobs", jobs]);
        text.split_once("digest").unwrap().1.to_owned()
    };
    assert_eq!(digest("1"), digest("3"));
}
