//! The facts that only running the code shows. They also notice a change in a dependency, such as Luau or postcard.

use crate::record::{Record, digest};
use lanternfall_client::transport::{Hello, encode_opening};
use lanternfall_gateway::Tokens;
use lanternfall_log::{Config, Log, Machine, World};
use lanternfall_model::{
    Code, Format, Formats, Items, Name, NodeInfo, Packed, ShardMap, repeat_hashes_from, slot_of, wire,
};
use lanternfall_script::{Answer, Answered, Call, Engine, Host, Invocation, Query, Ticket, TurnEnd, View, compile};
use lanternfall_server::Folder;
use lanternfall_world::Ledger;
use serde_json::json;
use std::{fs, process::Command};

pub fn record(record: &mut Record) {
    record.add("format oldest", Formats::OF_THIS_BUILD.oldest);
    record.add("format newest", Formats::OF_THIS_BUILD.newest);
    repeat_hashes_from(0);
    record_bytes(record);
    record_ledgers(record);
    record_script(record, "script", false);
    record_script(record, "marked script", true);
}

fn sample_state() -> Packed {
    let numbers = json!([0, 1, -1, 127, 128, 70_000, 9_007_199_254_740_991_u64, 0.5, 1e300]);
    Packed::from_json(&json!({ "n": 3, "numbers": numbers, "on": true, "nest": { "é": [[], "x".repeat(300)] } }))
}

fn record_bytes(record: &mut Record) {
    let node = |id| {
        let (machine, zone) = (format!("m{}", id % 5), format!("z{}", id % 3));
        NodeInfo { id, address: format!("{machine}:1"), http: String::new(), machine, zone, cell: 0 }
    };
    let mut tag = Vec::new();
    World { format: Format(9), ..World::with_id(77) }.append_tag(&mut tag);
    let opening = encode_opening(&Hello::Machine { machine: 1, token: Tokens::new(b"secret").peer(), layout: None });
    let (magic, formats_and_hello) = opening.split_at(4);
    for (subject, bytes) in [
        ("value", sample_state().bytes().to_vec()),
        ("items", wire::encode(&Items::of([("coins", 70_000), ("wren/potion", 1)]))),
        ("error", wire::encode(&Code::NAMES.map(|(code, name)| code.because(name)))),
        ("slots", wire::encode(&["ann", "town:door", "$map"].map(slot_of))),
        ("machine's id", wire::encode(&lanternfall_grid::machine_id("m1:1"))),
        ("founding map", wire::encode(&ShardMap::founding((1..=10).map(node).collect(), 4))),
        ("frame's tag", tag),
        ("opening", [magic, &formats_and_hello[3..]].concat()),
        ("root token", Tokens::new(b"secret").root().into()),
    ] {
        record.add(format!("bytes {subject}"), digest(bytes));
    }
}

/// What released snapshots and entries mean. Members that differed in this would each make another ledger of one log.
fn record_ledgers(record: &mut Record) {
    for archive in fs::read_dir(crate::path("crates/cli/tests/fixtures")).unwrap().map(Result::unwrap) {
        let unpacked = tempfile::tempdir().unwrap();
        assert!(Command::new("tar").arg("-xzf").arg(archive.path()).current_dir(&unpacked).status().unwrap().success());
        let mut folder = Folder::open(&unpacked.path().join("node-1")).unwrap();
        let config = Config {
            node: 1,
            boot: 1,
            site: Default::default(),
            formats: Formats::OF_THIS_BUILD,
            snapshot_after_bytes: 1 << 20,
        };
        let log = Log::<Box<Ledger>>::open(config, Vec::new(), &mut folder, 0).unwrap();
        let ledgers = log.status().into_iter().map(|group| log.rebuild(group.shard, &mut folder).unwrap().unwrap());
        let mut bytes = Vec::from_iter(ledgers.flat_map(|ledger| ledger.encode()));
        // A table's rows are in no set order.
        bytes.sort_unstable();
        record.add(
            format!("ledgers {}", archive.file_name().display()),
            format!("{} bytes, {}", bytes.len(), digest(&bytes)),
        );
    }
}

/// Either build may run the other's bytecode, and replay its notes.
fn record_script(record: &mut Record, subject: &str, is_after_finish: bool) {
    let script = compile("sampler", include_str!("sampler.luau")).unwrap().keeping_tables(is_after_finish);
    record.add(format!("{subject} compiled"), digest(wire::encode(&script)));

    let (mut engine, host) = (Engine::new(None), &mut FixedHost { state: sample_state(), is_after_finish });
    for name in &script.handlers {
        let event = Invocation { object: "r:me".into(), name: name.clone(), ..Invocation::default() };
        let mut turn = engine.start(&script, &event, host);
        while let TurnEnd::Preempted { handler } = turn.end {
            turn = engine.proceed(handler, host);
        }
        let fact = match turn.end {
            TurnEnd::Finished { result, .. } => result.to_json().to_string(),
            TurnEnd::Suspended { mut handler, patch } => {
                let mut notes = Vec::new();
                engine.take_notes(&mut handler, &mut notes);
                engine.discard(handler);
                format!("notes {}, changes {}", digest(notes), patch.to_json())
            }
            TurnEnd::Failed { error, .. } => panic!("{name} failed: {error}"),
            _ => panic!("{name} neither ended nor slept"),
        };
        record.add(format!("{subject} {name}"), fact);
    }
}

/// It has one state, and answers everything at once but a sleep.
struct FixedHost {
    state: Packed,
    is_after_finish: bool,
}

impl Host for FixedHost {
    fn object(&self) -> (&Packed, u64) {
        (&self.state, 1)
    }

    fn needs_last_format(&self) -> bool {
        !self.is_after_finish
    }

    fn call(&mut self, _: Ticket, call: Call) -> Option<Answer> {
        let view = |id: Name| View { id, creator: "bo".into(), state: self.state.clone(), version: 7, age_ms: 3 };
        Some(Ok(match call {
            Call::Sleep { .. } => return None,
            Call::Read { query: Query::State(id), .. } => Answered::View(view(id)),
            Call::Read { query: Query::States(ids), .. } => Answered::Views(ids.iter().cloned().map(view).collect()),
            Call::Read { query: Query::Count(..), .. } => Answered::Count { count: 1, version: 7, age_ms: 3 },
            _ => Answered::Value(Packed::NIL),
        }))
    }

    fn pause(&mut self) -> Option<usize> {
        None
    }

    fn has_had_effect(&self) -> bool {
        false
    }

    fn prefetch(&mut self, _: &[Name]) {}

    fn print(&mut self, _: &str) {}

    fn unix_ms(&mut self) -> u64 {
        1_700_000_000_000
    }

    fn random_seed(&mut self) -> u64 {
        42
    }

    fn creator(&self) -> &str {
        "bo"
    }
}
