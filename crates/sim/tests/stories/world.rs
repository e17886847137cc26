//! What the stories share: a cluster that runs `kit.luau`, and short ways to act on it.

use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Op, Outcome, Reply, ToClient, Write};
use lanternfall_model::{Error, Items, MAP_OBJECT, MS, Name, NodeId, Offer, Packed, Principal, SECOND};
use lanternfall_sim::cluster::{Address, ClientIndex, Crash, Fate, RequestId, event_op, node_info};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{Counters, PeerMessage};
use serde_json::{Value as Json, json};
use std::ops::Range;

pub fn world() -> Cluster {
    world_of(Setup::new(5, 1))
}

pub fn world_of(setup: Setup) -> Cluster {
    let mut cluster = Cluster::ready(setup);
    cluster.deploy("kit", include_str!("kit.luau")).unwrap();
    cluster
}

/// The first so many, unless `FIRST_SEED` or `SEEDS` asks for others.
pub fn seeds(count: u64) -> Range<u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("FIRST_SEED", 0);
    first..first + number("SEEDS", count)
}

pub fn buy(buyer: &str, args: Json) -> Op {
    let offer = Offer::new(Items::of([("coins", 10)]), Items::of([("apple", 1)]));
    event_op("buy", args, Some(buyer), Some(offer))
}

pub trait World {
    /// Makes an object that `node` owns, with `n` at 0.
    fn object_on(&mut self, node: NodeId, name: &str, items: &[(&str, u64)]) -> Name;
    fn begin_event(&mut self, id: &str, name: &str, args: Json) -> RequestId;
    fn set_n(&mut self, id: &str, n: u64);
    fn field(&mut self, id: &str, field: &str) -> Json;
    /// Has a new client ask, which waits behind no one's request.
    fn call_as_another(&mut self, id: &str, op: Op) -> Outcome;
    fn state_for_another(&mut self, id: &str) -> Json;
    fn count(&mut self, id: &str, item: &str) -> u64;
    /// Has `reader` read the field `n` of `id`.
    fn read_n(&mut self, reader: &str, id: &str, opts: Json) -> Result<Json, Error>;
    /// Has `reader` read `id` until its node subscribes.
    fn warm(&mut self, reader: &str, id: &str);
    /// Adds a counter up over the nodes that are running.
    fn total(&self, counter: fn(&Counters) -> u64) -> u64;
    /// Decides the fate of each message between nodes from now on.
    fn steer(&mut self, fate: impl FnMut(&PeerMessage) -> Fate + 'static);
    fn hold(&mut self, wanted: fn(&PeerMessage) -> bool);
    fn await_held(&mut self);
    /// Drops each frame that would answer one of these requests of the client's, by their numbers in its session.
    fn lose_answers(&mut self, client: ClientIndex, numbers: Range<u64>);
    /// Stops steering, delivers what was held, and lets the world settle.
    fn let_go(&mut self);
    /// Cuts the power of the object's owner for a second, and waits until the cluster is ready again.
    fn fail_over(&mut self, id: &str);
    /// Doubles a cluster of five, so that its shards begin to split.
    fn join_five(&mut self);
}

impl World for Cluster {
    fn object_on(&mut self, node: NodeId, name: &str, items: &[(&str, u64)]) -> Name {
        let id = self.id_on(node, name);
        self.create(&id, Some("kit"), json!({ "n": 0, "trail": "" }), items).unwrap();
        assert!(self.poll_until(5 * SECOND, |cluster| cluster.owner_of(&id) == Some(node)));
        id
    }

    fn begin_event(&mut self, id: &str, name: &str, args: Json) -> RequestId {
        self.begin(id, event_op(name, args, None, None))
    }

    fn set_n(&mut self, id: &str, n: u64) {
        self.call(id, Op::Write(Write { set: Packed::from_json(&json!({ "n": n })), ..Write::default() })).unwrap();
    }

    fn field(&mut self, id: &str, field: &str) -> Json {
        self.get(id).unwrap().state.to_json()[field].clone()
    }

    fn call_as_another(&mut self, id: &str, op: Op) -> Outcome {
        let client = self.add_client(Principal::operator(), false);
        let request = self.submit(client, Call::new(id, op).timeout_ms(20_000));
        self.wait(request)
    }

    fn state_for_another(&mut self, id: &str) -> Json {
        let Ok(Reply::Object(view)) = self.call_as_another(id, Op::Get { items: false }) else {
            panic!("{id} is gone")
        };
        view.state.to_json()
    }

    fn count(&mut self, id: &str, item: &str) -> u64 {
        self.get(id).unwrap().items.count(item.as_bytes())
    }

    fn read_n(&mut self, reader: &str, id: &str, opts: Json) -> Result<Json, Error> {
        self.event(reader, "read", json!({ "id": id, "opts": opts }))
    }

    fn warm(&mut self, reader: &str, id: &str) {
        for _ in 0..6 {
            self.read_n(reader, id, json!({})).unwrap();
            self.run_for(100 * MS);
        }
    }

    fn total(&self, counter: fn(&Counters) -> u64) -> u64 {
        self.nodes().into_iter().filter_map(|node| self.host(node).status()).map(|it| counter(&it.counters)).sum()
    }

    fn steer(&mut self, mut fate: impl FnMut(&PeerMessage) -> Fate + 'static) {
        self.intercept(move |packet| packet.peer_message().map_or(Fate::Pass, |message| fate(&message)));
    }

    fn hold(&mut self, wanted: fn(&PeerMessage) -> bool) {
        self.steer(move |message| if wanted(message) { Fate::Hold } else { Fate::Pass });
    }

    fn await_held(&mut self) {
        assert!(self.run_until(SECOND, |cluster| !cluster.held().is_empty()), "the message was never sent");
    }

    fn lose_answers(&mut self, client: ClientIndex, numbers: Range<u64>) {
        let is_lost = move |message: &ToClient| matches!(message, ToClient::Answers { answers, .. } if answers.iter().any(|(seq, _)| numbers.contains(seq)));
        self.intercept(move |packet| {
            if packet.to == Address::Client(client) && packet.messages().iter().any(&is_lost) {
                Fate::Drop
            } else {
                Fate::Pass
            }
        });
    }

    fn let_go(&mut self) {
        self.stop_intercepting();
        self.release_held();
        self.run_for(SECOND);
    }

    fn fail_over(&mut self, id: &str) {
        // Its shard may be moving, and between two owners.
        assert!(self.poll_until(SECOND, |cluster| cluster.owner_of(id).is_some()));
        let owner = self.owner_of(id).unwrap();
        self.crash(owner, Crash::PowerLoss);
        self.run_for(SECOND);
        self.start(owner);
        assert!(self.poll_until(10 * SECOND, Cluster::is_ready));
    }

    fn join_five(&mut self) {
        for node in 6..=10 {
            self.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node))))).unwrap();
            self.add_node(node);
        }
    }
}
