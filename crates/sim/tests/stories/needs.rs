//! With a shard lost for good, who waits for it. Only a promised order makes a request wait that does not need it.

use crate::strangers::{code, event};
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::{Op, Supply};
use lanternfall_model::{Code, Items, MS, Micros, Name, NodeId, Offer, SECOND, limits};
use lanternfall_sim::cluster::{Crash, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const PROMPT: Micros = 100 * MS;
/// Of a script's call that names no timeout.
const DEADLINE: Micros = limits::DEFAULT_TIMEOUT_MS as Micros * MS;

struct Fair {
    cluster: Cluster,
    /// On node 1.
    avatar: Name,
    /// On nodes 1 and 2.
    gates: [Name; 2],
    lost: Name,
}

impl Fair {
    /// The lost shard has an undecided trade for one of the avatar's two coins.
    fn new() -> Fair {
        let mut cluster = world_of(Setup::new(9, 1));
        cluster.deploy("booth", include_str!("needs.luau")).unwrap();
        let mut booth = |node: NodeId, name: &str, items: &[(&str, u64)]| {
            let id = cluster.id_on(node, name);
            cluster.create(&id, Some("booth"), json!({}), items).unwrap();
            id
        };
        let (avatar, lost) = (booth(1, "avatar", &[("coins", 2)]), booth(7, "lost", &[]));
        let gates = [1, 2].map(|node| booth(node, "gate", &[("ticket", 9)]));
        cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
        let offer = Offer { give: Items::of([("coins", 1)]), want: Items::NONE };
        cluster.begin(&lost, event_op("sell", json!(null), Some(&avatar), Some(offer)));
        cluster.await_held();
        [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
        cluster.stop_intercepting();
        Fair { cluster, avatar, gates, lost }
    }

    fn begin(&mut self, id: &Name, op: Op) -> RequestId {
        self.cluster.submit(0, Call::new(id.clone(), op).timeout_ms(20_000))
    }

    /// How long until it is so.
    fn time_until(&mut self, is_so: impl Fn(&mut Fair) -> bool) -> Micros {
        let began = self.cluster.now();
        while !is_so(self) && self.cluster.now() < began + 20 * SECOND {
            self.cluster.run_for(5 * MS);
        }
        self.cluster.now() - began
    }

    fn time_of(&mut self, request: RequestId) -> Micros {
        self.time_until(|fair| fair.cluster.outcome(request).is_some())
    }
}

#[test]
fn a_count_of_one_item_does_not_wait_for_a_hold_on_another() {
    let mut fair = Fair::new();
    for (gate, tickets) in fair.gates.clone().iter().zip(1..) {
        // One that does wait is ahead of it.
        fair.begin(gate, event("count_coins", json!(fair.avatar)));
        fair.cluster.run_for(20 * MS);
        let admit = fair.begin(gate, event("admit", json!(fair.avatar)));
        assert!(fair.time_of(admit) < PROMPT, "{gate} waited for the coins");
        assert_eq!(fair.cluster.wait_for_result(admit), Ok(json!(tickets)));
    }
}

#[test]
fn a_clients_events_do_not_wait_for_the_verdict_that_its_burns_need() {
    let mut fair = Fair::new();
    let (avatar, burn) = (fair.avatar.clone(), Supply { burn: Items::of([("coins", 2)]), ..Supply::default() });
    let changes = [Op::Supply(Box::new(burn.clone())), Op::Delete, Op::Supply(Box::new(burn))];
    let changes = changes.map(|op| fair.begin(&avatar, op));
    let knock = fair.begin(&avatar, event("knock", json!(null)));
    assert!(fair.time_of(knock) < PROMPT, "the event waited behind the burn");
    assert_eq!(changes.map(|request| code(fair.cluster.wait(request))), [Some(Code::Conflict); 3]);
    assert_eq!(code(fair.cluster.wait(knock)), None);
}

fn wait_of_an_avatars_later_event() -> Micros {
    let mut fair = Fair::new();
    let (gate, avatar) = (fair.gates[0].clone(), Some("ada"));
    fair.begin(&gate, event_op("look", json!(fair.lost), avatar, None));
    let knock = fair.begin(&gate, event_op("knock", json!(null), avatar, None));
    let took = fair.time_of(knock);
    fair.cluster.wait(knock).map(|_| took).unwrap()
}

fn wait_of_a_claims_rival() -> Micros {
    let mut fair = Fair::new();
    let gate = fair.gates[0].clone();
    fair.begin(&gate, event("book", json!(fair.lost)));
    fair.cluster.run_for(20 * MS);
    let rival = fair.begin(&gate, event("book", json!(null)));
    let took = fair.time_of(rival);
    fair.cluster.wait(rival).map(|_| took).unwrap()
}

fn wait_of_a_count_of_held_items() -> Micros {
    let mut fair = Fair::new();
    let count = fair.begin(&fair.gates[1].clone(), event("count_coins", json!(fair.avatar)));
    fair.time_of(count)
}

/// The earlier send is tried again for a day, unless its shard comes back at `heals_after`.
fn wait_of_a_pairs_later_send(heals_after: Micros) -> Micros {
    let mut fair = Fair::new();
    let ([from, to], began) = (fair.gates.clone(), fair.cluster.now());
    for name in ["look", "knock"] {
        fair.cluster.event(&from, "relay", json!({ "to": to, "name": name, "args": fair.lost })).unwrap();
    }
    let has_run = |fair: &mut Fair| fair.cluster.field(&to, "knocks") == 1;
    fair.time_until(|fair| has_run(fair) || fair.cluster.now() >= began + heals_after);
    if !has_run(&mut fair) {
        [7, 8].into_iter().for_each(|node| fair.cluster.start(node));
        fair.time_until(has_run);
    }
    fair.cluster.now() - began
}

#[test]
fn a_wait_that_an_order_forces_ends_by_the_deadline_of_what_it_waits_for() {
    for wait in [wait_of_an_avatars_later_event, wait_of_a_claims_rival, wait_of_a_count_of_held_items] {
        assert!(wait() < DEADLINE + PROMPT, "{} ms", wait() / MS);
    }
    let wait = wait_of_a_pairs_later_send(3 * SECOND);
    assert!(wait < 3 * SECOND + 2 * DEADLINE, "{} ms", wait / MS);
}

#[test]
fn no_order_makes_a_request_wait_for_a_shard_that_it_does_not_need() {
    let later_send = || wait_of_a_pairs_later_send(SECOND);
    for wait in [wait_of_an_avatars_later_event, wait_of_a_claims_rival, wait_of_a_count_of_held_items, later_send] {
        let wait = wait();
        known_bug(94, "it waited for the lost shard", || assert!(wait < PROMPT, "it waited for the lost shard"));
    }
}
