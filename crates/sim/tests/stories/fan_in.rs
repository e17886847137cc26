//! Handlers that take many receipts together, or end with their one letter, through a change of owner at any moment.

use crate::world::{seeds, world_of};
use fastrand::Rng;
use lanternfall_model::{MS, Micros, Name, SECOND, format_name};
use lanternfall_sim::cluster::{Crash, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::{Value as Json, json};
use std::cell::Cell;
use std::rc::Rc;

const BRANCHES: [&str; 8] = ["once", "once", "twice", "counted", "then_read", "then_sleep", "caught", "long"];

/// The hall is on node 1. Its members are on nodes 2 to 4, which answer at different times.
struct Guild {
    cluster: Cluster,
    hall: Name,
    members: Vec<Name>,
}

impl Guild {
    fn new(seed: u64, members: usize) -> Guild {
        Guild::with(Setup { seed, ..Setup::new(5, 1) }, members)
    }

    fn with(setup: Setup, members: usize) -> Guild {
        let mut cluster = world_of(setup);
        cluster.deploy("guild", include_str!("fan_in.luau")).unwrap();
        let regions = [1, 2, 3, 4].map(|node| cluster.id_on(node, "town"));
        let hall = format_name!("{}:hall", regions[0]);
        let members = Vec::from_iter((0..members).map(|at| format_name!("{}:member-{at}", regions[1 + at % 3])));
        for id in members.iter().chain([&hall]) {
            cluster.create(id, Some("guild"), json!({ "visits": 0, "next": members[1] }), &[]).unwrap();
        }
        for node in 2..=4 {
            cluster.network.slow(&[1], &[node], u64::from(node - 1) * 8 * MS);
        }
        Guild { cluster, hall, members }
    }

    /// Runs an event, and gives all that can be seen afterwards. The hall's node loses power so long after the event is sent.
    fn run(mut self, name: &str, args: Json, crash_after: Option<Micros>) -> Json {
        let event = self.cluster.begin(&self.hall, event_op(name, args, None, None));
        if let Some(span) = crash_after {
            self.cluster.run_for(span);
            self.cluster.crash(1, Crash::PowerLoss);
        }
        let answer = self.cluster.wait_for_result(event).map_err(|error| error.to_string());
        self.cluster.run_for(SECOND);
        let ids = self.members.iter().chain([&self.hall]);
        let visits = Vec::from_iter(ids.map(|id| self.cluster.get(id).unwrap().state.to_json()["visits"].clone()));
        json!({ "answer": answer, "visits": visits })
    }

    fn plan(&self, mut branch: impl FnMut() -> &'static str) -> Json {
        self.members.iter().map(|member| json!({ "member": member, "branch": branch() })).collect()
    }
}

#[test]
fn every_branch_goes_on_once_whenever_the_owner_changes() {
    for seed in seeds(3) {
        let random = &mut Rng::with_seed(seed);
        let calm = Guild::new(seed, 36);
        let plan = calm.plan(|| random.choice(BRANCHES).unwrap());
        let calm = calm.run("fan_out", plan.clone(), None);
        assert_eq!(calm["answer"]["Ok"].as_array().map(Vec::len), Some(36), "seed {seed}: {calm}");
        for crash_ms in (10..160).step_by(15) {
            let span = crash_ms * MS + random.u64(..15 * MS);
            let seen = Guild::new(seed, 36).run("fan_out", plan.clone(), Some(span));
            assert_eq!(seen, calm, "seed {seed}, with a crash after {span} µs");
        }
    }
}

#[test]
fn the_bytes_of_a_call_do_not_grow_with_the_number_of_open_calls() {
    let bytes_for_each = |calls: usize| {
        // Snapshots travel too, and the simulator takes them every few kilobytes.
        let setup = Setup { snapshot_after_bytes: 64 << 20, ..Setup::new(5, 1) };
        let (mut guild, bytes) = (Guild::with(setup, calls), Rc::new(Cell::new(0)));
        let (plan, counted) = (guild.plan(|| "once"), bytes.clone());
        guild.cluster.observe(move |packet| counted.set(counted.get() + packet.frame.len()));
        guild.cluster.event(&guild.hall, "fan_out", plan).unwrap();
        bytes.get() / calls
    };
    let (of_few, of_many) = (bytes_for_each(50), bytes_for_each(500));
    assert!(
        of_many <= of_few && of_many < 1_500,
        "each of 50 calls took {of_few} bytes, and each of 500 took {of_many}"
    );
}

#[test]
fn a_handler_that_ends_with_its_letter_gives_one_answer_whenever_the_owner_changes() {
    let cases = [
        ("tail_write", "", json!({ "Ok": null })),
        ("tail_call", "visit", json!({ "Ok": 1 })),
        ("tail_call", "describe", json!({ "Ok": { "visits": 1 } })),
        ("tail_call", "pass_on", json!({ "Ok": 1 })),
        ("count_and_call", "visit", json!({ "Ok": 1 })),
    ];
    let answers = cases.into_iter().map(|(name, handler, answer)| (name, handler, Some(answer)));
    for (name, handler, answer) in answers.chain([("tail_call", "refuse", None)]) {
        let run = |crash_after| {
            let guild = Guild::new(1, 2);
            let args = json!({ "member": guild.members[0], "handler": handler });
            guild.run(name, args, crash_after)
        };
        let calm = run(None);
        match answer {
            Some(answer) => assert_eq!(calm["answer"], answer, "{name} of {handler}"),
            None => assert!(calm["answer"]["Err"].as_str().is_some_and(|it| it.contains("not today")), "{calm}"),
        }
        for crash_ms in (2..50).step_by(8) {
            assert_eq!(run(Some(crash_ms * MS)), calm, "{name} of {handler}, with a crash after {crash_ms} ms");
        }
    }
}
