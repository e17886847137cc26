//! With a shard lost for good, who waits for it. Only a promised order makes a request wait that does not need it.

use crate::strangers::{code, event};
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Supply, Transfer};
use lanternfall_model::{Code, Items, MS, Micros, Name, NodeId, Offer, SECOND, limits};
use lanternfall_sim::cluster::{Crash, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{PeerMessage, Vote};
use serde_json::json;

const PROMPT: Micros = 100 * MS;
/// Of a script's call that names no timeout.
const DEADLINE: Micros = limits::DEFAULT_TIMEOUT_MS as Micros * MS;
/// A script whose home is not the lost shard, so that it can be deployed again.
const KEPT_ELSEWHERE: &str = "stand";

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
        Fair::with_script("booth")
    }

    fn with_script(script: &str) -> Fair {
        let mut cluster = world_of(Setup::new(9, 1));
        cluster.deploy(script, include_str!("needs.luau")).unwrap();
        let mut booth = |node: NodeId, name: &str, items: &[(&str, u64)]| {
            let id = cluster.id_on(node, name);
            cluster.create(&id, Some(script), json!({}), items).unwrap();
            id
        };
        let (avatar, lost) = (booth(1, "avatar", &[("coins", 2)]), booth(7, "lost", &[]));
        let gates = [1, 2].map(|node| booth(node, "gate", &[("ticket", 9)]));
        cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
        let offer = Offer::new(Items::of([("coins", 1)]), Items::NONE);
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

    fn deploy_upgrade(&mut self) {
        let next = "booth.state_version = 2 function booth._upgrade() end return booth";
        self.cluster.deploy(KEPT_ELSEWHERE, &include_str!("needs.luau").replace("return booth", next)).unwrap();
        self.cluster.run_for(50 * MS);
    }

    /// Raises `state_version`, and lets the handler that puts the gate's upgrade off end, so that the gate drains.
    fn drain(&mut self, gate: &Name, holder: Op) {
        self.begin(gate, event_op("greet", json!(self.lost), None, None));
        self.cluster.run_for(DEADLINE - 300 * MS);
        self.begin(gate, holder);
        self.deploy_upgrade();
        self.begin(gate, event("knock", json!(null)));
        self.cluster.run_for(400 * MS);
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

fn wait_of_a_holders_rival() -> Micros {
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

fn wait_of_a_trade_for_held_items() -> Micros {
    let mut fair = Fair::new();
    let transfer = Transfer { to: fair.avatar.clone(), give: Items::NONE, take: Items::of([("coins", 2)]) };
    let trade = fair.begin(&fair.gates[1].clone(), Op::Transfer(transfer.into()));
    fair.time_of(trade)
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
    for wait in [wait_of_an_avatars_later_event, wait_of_a_holders_rival, wait_of_a_count_of_held_items] {
        assert!(wait() < DEADLINE + PROMPT, "{} ms", wait() / MS);
    }
    assert!(wait_of_a_trade_for_held_items() < DEADLINE + PROMPT);
    let wait = wait_of_a_pairs_later_send(3 * SECOND);
    assert!(wait < 3 * SECOND + 2 * DEADLINE, "{} ms", wait / MS);
}

#[test]
fn a_handler_that_needs_the_gate_waits_only_until_the_deadlines_of_those_before_it() {
    let mut fair = Fair::new();
    let [gate, other] = fair.gates.clone();
    fair.begin(&gate, event("pester", json!(fair.lost)));
    fair.begin(&gate, event("book", json!(fair.lost)));
    fair.cluster.run_for(200 * MS);
    let tour = fair.begin(&gate, event("tour", json!(other)));
    let wait = fair.time_of(tour);
    assert!(fair.cluster.wait(tour).is_ok() && wait < 2 * DEADLINE + PROMPT, "{} ms", wait / MS);
}

#[test]
fn an_event_that_is_held_for_an_upgrade_runs_as_soon_as_the_last_sleeper_has_ended() {
    let mut fair = Fair::with_script(KEPT_ELSEWHERE);
    let [gate, other] = fair.gates.clone();
    let woken_at = fair.cluster.now() + DEADLINE + 700 * MS;
    fair.drain(&gate, event("nap", json!(1_000)));
    let greet = fair.begin(&gate, event("greet", json!(other)));
    fair.time_of(greet);
    assert_eq!(code(fair.cluster.wait(greet)), None);
    assert!(fair.cluster.now() < woken_at + PROMPT, "{} ms late", (fair.cluster.now() - woken_at) / MS);
}

#[test]
fn an_event_that_is_held_for_an_upgrade_is_answered_when_a_deploy_closes_its_object() {
    let mut fair = Fair::with_script(KEPT_ELSEWHERE);
    let [gate, other] = fair.gates.clone();
    fair.drain(&gate, event("nap", json!(1_000)));
    let greet = fair.begin(&gate, event("greet", json!(other)));
    fair.cluster.run_for(20 * MS);
    let unfit = include_str!("needs.luau").replace("return booth", "booth.state_version = 2 return booth");
    fair.cluster.deploy(KEPT_ELSEWHERE, &unfit).unwrap();
    let wait = fair.time_of(greet);
    assert!(wait < SECOND, "it was held for {} ms", wait / MS);
    assert_eq!(code(fair.cluster.wait(greet)), Some(Code::Conflict));
}

#[test]
fn an_event_is_not_held_for_an_upgrade_that_waits_for_a_lost_shard() {
    // One that writes twice also holds its object.
    for (holder, most) in [("greet", PROMPT), ("pester", 2 * DEADLINE)] {
        let mut fair = Fair::with_script(KEPT_ELSEWHERE);
        let [gate, other] = fair.gates.clone();
        fair.drain(&gate, event(holder, json!(fair.lost)));
        let greet = fair.begin(&gate, event("greet", json!(other)));
        let wait = fair.time_of(greet);
        assert!(fair.cluster.wait(greet).is_ok() && wait < most, "{} ms", wait / MS);
    }
}

#[test]
fn an_event_waits_only_briefly_for_an_upgrade_that_a_lost_shard_puts_off() {
    let mut fair = Fair::with_script(KEPT_ELSEWHERE);
    let gate = fair.gates[0].clone();
    fair.begin(&gate, event("greet", json!(fair.lost)));
    fair.cluster.run_for(200 * MS);
    fair.deploy_upgrade();
    let knock = fair.begin(&gate, event("knock", json!(null)));
    let wait = fair.time_of(knock);
    assert!(fair.cluster.wait(knock).is_ok() && wait < 150 * MS, "{} ms", wait / MS);
}

/// The lost shard's coordinator gets a hold after the large trade has begun to wait, which is then never decided.
#[test]
fn a_small_trade_does_not_wait_behind_a_large_one_that_needs_a_lost_shard() {
    let mut cluster = world_of(Setup::new(9, 1));
    let bank = cluster.object_on(1, "bank", &[("coins", 10)]);
    let [first, large, small, lost] = [2, 3, 4, 7].map(|node| cluster.object_on(node, "client", &[("coins", 1)]));
    let coins = |count| Items::of([("coins", count)]);
    let take = |count| Op::Transfer(Transfer { to: bank.clone(), give: coins(1), take: coins(count) }.into());
    cluster.hold(|message| matches!(message, PeerMessage::Vote { vote: Vote::Yes { .. }, .. }));
    cluster.begin(&first, take(1));
    cluster.await_held();
    cluster.begin(&large, take(10));
    cluster.run_for(10 * MS);
    let vote = cluster.take_held().remove(0);
    cluster.begin(&lost, take(1));
    cluster.await_held();
    [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.stop_intercepting();
    cluster.deliver(vote);
    cluster.run_for(50 * MS);
    let (began, request) = (cluster.now(), cluster.begin(&small, take(1)));
    let (outcome, wait) = (cluster.wait(request), cluster.now() - began);
    assert!(wait < PROMPT && outcome.is_ok(), "{outcome:?} after {} ms", wait / MS);
}
