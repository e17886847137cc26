//! Seeded nonsense for a live cluster, and mutated bytes for the parsers. `FUZZ_SEEDS=first..end` runs other seeds.

use crate::strangers::{Plaza, event, made_by};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_log::{Disk, Machine};
use lanternfall_model::protocol::*;
use lanternfall_model::streams::{Ask, Cursor, Part, Round};
use lanternfall_model::{
    Code, Formats, Items, MS, Name, Offer, Packed, Principal, Role, SECOND, region_of, script_object_id, wire,
};
use lanternfall_sim::cluster::{Address, Crash, Fate, create_op};
use lanternfall_world::{Config, Ledger, Node, PeerMessage};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

const CHAOS: &str = include_str!("chaos.luau");
const SECRET: &str = "hunter2";

fn for_each_seed(usual: u64, run: impl Fn(&mut Rng)) {
    let given = std::env::var("FUZZ_SEEDS").unwrap_or(format!("0..{usual}"));
    let (first, end) = given.split_once("..").expect("FUZZ_SEEDS is first..end");
    let fails = |seed: &u64| {
        let run = std::panic::AssertUnwindSafe(|| run(&mut Rng::with_seed(*seed)));
        std::panic::catch_unwind(run).inspect_err(|_| eprintln!("that was seed {seed}")).is_err()
    };
    assert_eq!((first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect::<Vec<u64>>(), [0u64; 0]);
}

fn mutated(rng: &mut Rng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..=bytes.len());
        let span = at..rng.usize(at..=bytes.len().min(at + 64));
        match (rng.u8(..8), bytes.get_mut(at)) {
            (0..3, Some(byte)) => *byte ^= 1 << rng.u8(..8),
            (3, Some(byte)) => *byte = rng.choice([0, 1, 0x7f, 0x80, 0xff]).unwrap(),
            (4, Some(_)) => drop(bytes.splice(at..=at, wire::encode(&extreme(rng)))),
            (5, _) => drop(bytes.splice(at..at, bytes[span].to_vec())),
            (6, _) => drop(bytes.drain(span)),
            _ => bytes.truncate(at),
        }
    }
    bytes
}

fn extreme(rng: &mut Rng) -> u64 {
    rng.choice([0, 1, 2, 60_000, u32::MAX.into(), 1 << 53, i64::MAX as u64, u64::MAX - 1, u64::MAX]).unwrap()
}

/// Eight ids in two regions, on which `chaos.luau` runs, and coins that only move.
struct Chaos {
    plaza: Plaza,
    regions: [Name; 2],
    ids: Vec<Name>,
}

impl Chaos {
    fn new(rng: &mut Rng) -> Chaos {
        let mut plaza = Plaza::with_steps(rng.choice([20, MS]).unwrap(), 32 << 10);
        plaza.cluster.deploy("chaos", CHAOS).unwrap();
        let regions = [1, 2].map(|node| plaza.cluster.id_on(node, "plaza"));
        let ids = regions.iter().flat_map(|region| ["a", "b", "c", "d"].map(|name| format!("{region}:{name}").into()));
        let mut chaos = Chaos { plaza, ids: ids.collect(), regions };
        for (id, creator) in [(0, "alice"), (1, "mallory"), (4, "mallory"), (5, "alice")] {
            let create = Create { items: Items::of([("coins", 3)]), ..chaos.creation(creator) };
            chaos.plaza.cluster.begin(&chaos.ids[id], Op::Create(Box::new(create)));
        }
        chaos.plaza.cluster.run_for(100 * MS);
        chaos
    }

    fn creation(&self, creator: &str) -> Create {
        let secret = (creator == "alice").then_some(SECRET);
        made_by(creator, "chaos", json!({ "regions": self.regions, "_secret": secret }))
    }

    fn id(&self, rng: &mut Rng) -> Name {
        rng.choice(&self.ids).unwrap().clone()
    }

    fn request(&self, rng: &mut Rng) -> (Name, Op) {
        let (script, coins) = (script_object_id("mallory", "chaos"), Items::of([("coins", rng.u64(..4))]));
        let op = match rng.u8(..32) {
            0 => return (script, Op::Deploy { source: format!("{CHAOS}-- {}", rng.u8(..3)) }),
            1 => return (script, if rng.bool() { Op::Rollback } else { Op::Source }),
            2..4 => Op::Delete,
            4..8 => Op::Create(Box::new(self.creation(if rng.bool() { "alice" } else { "mallory" }))),
            8 => return (self.ids[3].clone(), create_op(rng.choice([None, Some("missing")]).unwrap(), json!({}), &[])),
            9 => Op::Get { items: rng.bool() },
            10 => Op::List { after: self.id(rng), limit: extreme(rng) as u32 },
            11 => Op::Transfers { limit: extreme(rng) as u32, supply: true },
            12 => Op::Transfer(Box::new(Transfer { to: self.id(rng), give: coins, take: Items::NONE })),
            13 => {
                let (add, if_version) = (Packed::from_json(&json!({ "n": 1e308 })), rng.bool().then(|| extreme(rng)));
                Op::Write(Write { add, if_version, ..Write::default() })
            }
            14..18 => {
                let (avatar, offer) = (Some(self.id(rng)), Some(Offer::new(coins, Items::NONE)));
                Op::Event { name: "go".into(), args: Packed::NIL, avatar, offer }
            }
            _ => event("go", json!([1, { "two": "2" }])),
        };
        (self.id(rng), op)
    }

    /// Anything that a client can say, whether or not it keeps the protocol's rules.
    fn message(&self, rng: &mut Rng, head: &Batch, clock_ms: u64) -> ToNode {
        let number = |rng: &mut Rng, usual: u64| if rng.u8(..12) == 0 { extreme(rng) } else { usual };
        let (shard, reign, ids) = (number(rng, head.shard.into()) as u32, head.reign, vec![self.id(rng)]);
        let [max_age_ms, timeout_ms] = [(); 2].map(|()| extreme(rng) as u32);
        match rng.u8(..18) {
            16 => ToNode::FollowChanges { shard, reign, number: 1, ids },
            17 => {
                let part = Box::new(Part { region: region_of(&ids[0]).into(), within: None, acting_for: None });
                let cursor = rng.bool().then(|| Cursor { revision: extreme(rng), seal: extreme(rng) });
                ToNode::Stream(
                    Round { shard, part: rng.u64(..3), number: extreme(rng) },
                    Ask::Resume(reign, part, cursor),
                )
            }
            0 => ToNode::Locate { shard },
            1 => ToNode::Follow { shard, reign, number: 1, ids },
            2 => ToNode::Unfollow { shard, ids },
            3 => ToNode::Announce { ids },
            4 => ToNode::Peek {
                number: 1,
                id: self.id(rng),
                max_age_ms,
                min_version: number(rng, 0),
                timeout_ms,
                sent: None,
            },
            _ => {
                let (object, op) = self.request(rng);
                let made = Key::Made { born_ms: number(rng, clock_ms), nonce: rng.u128(..4) };
                let key = rng.choice([None, None, Some(made), Some(Key::Caller("key".into()))]).unwrap();
                let extra = Extra {
                    order: Order::OfFrame,
                    key,
                    acting_for: Some(Principal::operator()),
                    bearer: None,
                    timeout_ms: Some(timeout_ms),
                    later_ms: timeout_ms / 2,
                    is_first_try: timeout_ms % 2 == 0,
                    relay: [Relay::None, Relay::First(1), Relay::Second(1)][timeout_ms as usize % 3],
                    stay: None,
                };
                let [seq, heard] = [0, 20].map(|behind| (head.after + rng.u64(..4)).saturating_sub(behind));
                let (seq, born_ms, extra) = (number(rng, seq), number(rng, clock_ms), Some(Box::new(extra)));
                let (session, requests) = (
                    head.after / 10 + rng.u64(..2),
                    vec![Request { seq, born_ms, left_ms: timeout_ms, object, op, extra }],
                );
                let (heard, after) = (number(rng, heard), number(rng, 0));
                ToNode::Batch(Batch { session, shard, heard, after, requests, ..head.clone() })
            }
        }
    }

    fn play(&mut self, rng: &mut Rng, requests: usize) {
        for _ in 0..requests {
            let (id, op) = self.request(rng);
            let client = if id.starts_with('$') { self.plaza.mallory } else { 0 };
            self.plaza.cluster.submit(client, Call::new(id, op));
            self.plaza.cluster.run_for(rng.choice([0, 0, 300, 20 * MS]).unwrap());
            if rng.u8(..) == 0 {
                let node = rng.u32(1..=2);
                self.plaza.cluster.crash(node, Crash::Kill);
                self.plaza.cluster.start(node);
                self.plaza.cluster.run_for(SECOND);
            }
        }
    }

    /// Replaces the script with one that does nothing, and counts the coins once all is still.
    fn coins(&mut self) -> u64 {
        let cluster = &mut self.plaza.cluster;
        let stop = Call::new(script_object_id("mallory", "chaos"), Op::Deploy { source: "return {}".into() });
        let stop = cluster.submit(self.plaza.mallory, stop.timeout_ms(20_000));
        cluster.wait(stop).unwrap();
        cluster.deploy("chaos", "return {}").unwrap();
        let is_still =
            |status: lanternfall_world::Status| status.gauges.suspended_handlers + status.gauges.open_trades == 0;
        assert!(
            cluster.poll_until(600 * SECOND, |it| (1..=5).all(|node| it.host(node).status().is_some_and(is_still)))
        );
        let count = |id: &Name| match cluster.get(id) {
            Ok(view) => view.items.count(b"coins"),
            Err(error) if error.code == Code::NotFound => 0,
            Err(error) => panic!("{error}"),
        };
        self.ids.iter().map(count).sum()
    }
}

#[test]
fn random_scripts_on_objects_that_come_and_go_keep_every_coin() {
    for_each_seed(6, |rng| {
        let mut chaos = Chaos::new(rng);
        chaos.play(rng, 1_500);
        let outcomes = chaos.plaza.cluster.requests.iter().flat_map(|request| &request.outcome);
        assert!(outcomes.filter(|outcome| matches!(outcome, Ok(Reply::Result { .. }))).count() > 100);
        assert_eq!(chaos.coins(), 12);
    });
}

#[test]
fn no_client_frame_stops_a_node_makes_coins_or_shows_a_private_field() {
    for_each_seed(4, |rng| {
        let mut chaos = Chaos::new(rng);
        let (mut head, clock_ms) = chaos.plaza.batch();
        let holders = [(Role::Creator, "mallory"), (Role::Game, "alice")];
        let clients =
            holders.map(|(role, name)| chaos.plaza.cluster.add_client(Principal::new(role, name.into()), true));
        chaos.plaza.cluster.intercept(move |packet| {
            if !clients.iter().any(|client| packet.to == Address::Client(*client)) {
                return Fate::Pass;
            }
            assert!(memchr::memmem::find(&packet.frame, SECRET.as_bytes()).is_none());
            Fate::Drop
        });
        for _ in 0..3_000 {
            head.after += 1;
            let frame = wire::encode(&chaos.message(rng, &head, clock_ms));
            let frame = if rng.bool() { mutated(rng, frame) } else { frame };
            // Coins that went to an object with a mutated name could not be counted.
            let creates = |message: ToNode| match message {
                ToNode::Batch(batch) => {
                    batch.requests.iter().any(|it| matches!(it.op, Op::Create(_)) && !chaos.ids.contains(&it.object))
                }
                _ => false,
            };
            if !wire::decode(&frame).is_ok_and(creates) {
                chaos.plaza.cluster.send_raw(rng.choice(clients).unwrap(), 1, frame);
            }
            chaos.plaza.cluster.run_for(rng.choice([0, 0, 2 * MS]).unwrap());
        }
        assert!(chaos.plaza.cluster.refused_frames.len() > 500);
        chaos.plaza.cluster.run_for(SECOND);
        assert_eq!(chaos.coins(), 12);
    });
}

/// A peer's message that does decode is believed: nodes trust each other, and TLS guards the bytes.
#[test]
fn a_peer_frame_that_does_not_decode_is_refused() {
    for_each_seed(1, |rng| {
        let (mut chaos, frames) = (Chaos::new(rng), Rc::new(RefCell::new(Vec::new())));
        let kept = frames.clone();
        let keep = move |packet: &lanternfall_sim::cluster::Packet| {
            kept.borrow_mut().extend(packet.is_between_nodes().then(|| packet.frame.clone()))
        };
        chaos.plaza.cluster.observe(keep);
        chaos.play(rng, 100);
        let (frames, node) = (frames.take(), chaos.plaza.cluster.host_mut(1).node_mut().unwrap());
        let mutants = frames.iter().cycle().take(20_000).map(|frame| mutated(rng, frame.clone()));
        let refused = mutants.filter(|frame| !frame.is_empty() && wire::decode::<PeerMessage>(frame).is_err());
        let refuse = |frame: Vec<u8>| {
            let delivery = lanternfall_grid::Delivery::Frame { from: 2, sent_after: 0, frame: &frame };
            node.handle_delivery(delivery, |_| unreachable!("it is no client's")).unwrap_err()
        };
        assert!(refused.map(refuse).count() > 2_000);
        assert_eq!(chaos.coins(), 12);
    });
}

#[test]
fn damaged_files_and_snapshots_are_read_without_a_panic() {
    for_each_seed(1, |rng| {
        let mut chaos = Chaos::new(rng);
        chaos.play(rng, 300);
        let (cluster, mut snapshots) = (&chaos.plaza.cluster, 0);
        let mut disk = cluster.host(1).disk.clone();
        let files: Vec<_> = disk.list().unwrap().into_iter().map(|name| (disk.read(&name).unwrap(), name)).collect();
        for _ in 0..300 {
            let (mut disk, (bytes, name)) = (disk.clone(), rng.choice(&files).unwrap());
            disk.remove(name).unwrap();
            disk.write_at(name, 0, &mutated(rng, bytes.clone())).unwrap();
            let founding = cluster.setup.map.clone();
            let config = Config {
                founding_wait: 0,
                makes_bare_names: false,
                node: 1,
                boot: 1,
                site: Default::default(),
                formats: Formats::OF_THIS_BUILD,
                founding,
                snapshot_after_bytes: 32 << 10,
                capacities: Default::default(),
                watchdog: None,
            };
            Node::open(config, &mut disk, 0).unwrap().step();
        }
        // Past the checksum, which is where a file's own header ends.
        for (bytes, _) in files.iter().filter(|(_, name)| name.ends_with(".snapshot")) {
            let stored_bytes = |mut ledger: Box<Ledger>| {
                ledger.pack();
                ledger.encode().len()
            };
            let is_whole = |bytes: &&[u8]| Box::<Ledger>::decode(bytes).is_ok_and(|it| stored_bytes(it) == bytes.len());
            let ledger = (32..bytes.len()).map(|at| &bytes[at..]).find(is_whole).expect("a snapshot holds a ledger");
            snapshots += (0..500).filter(|_| Box::<Ledger>::decode(&mutated(rng, ledger.to_vec())).is_err()).count();
        }
        assert!(snapshots > 200);
    });
}

#[test]
fn a_mutated_value_is_refused_or_sound() {
    let value = json!({ "_p": 1.5, "a": [true, null, { "b": -7 }, "text"], "coins": 3, "z": { "y": [[]] } });
    let values = [value, json!({ "apple": 1, "coins": 1u64 << 52 })].map(|json| Packed::from_json(&json));
    for_each_seed(2, |rng| {
        for sound in values.iter().cycle().take(20_000) {
            let value = Packed::from_bytes(&mutated(rng, sound.bytes().to_vec()));
            let results = [value.patched(sound), sound.patched(&value), value.public()];
            assert!(results[2].fields().all(|(name, _)| !name.starts_with(b"_")));
            if value.check_map("value").is_ok() {
                results.iter().for_each(|result| result.check("result").unwrap());
                assert_eq!(Packed::from_json(&value.to_json()).to_json(), value.to_json());
            }
            let (items, more) = (Items(value), Items::of([("coins", 5)]));
            if items.check("items").is_ok() {
                assert!(items.plus(&more).minus(&more).iter().eq(items.iter()));
            }
        }
    });
}
