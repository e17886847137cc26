//! Crowds of paid handlers meet the limits and queues that they share. Each must finish, once.

use crate::half_done::half_done;
use crate::strangers::made_by;
use crate::world::{World, seeds, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::mending::{CLOSED_FOR_MENDING, Mend};
use lanternfall_model::protocol::{Admin, Create, Op, Wanted};
use lanternfall_model::{
    Code, Items, MAP_OBJECT, MS, Micros, Name, NodeId, OPERATOR, Offer, Principal, SECOND, format_name,
    script_object_id,
};
use lanternfall_sim::cluster::{create_op, event_op, forced_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const SOURCE: &str = include_str!("paid_crowds.luau");

struct Fair {
    cluster: Cluster,
    desk: Name,
    /// Each booth with its player.
    visits: Vec<(Name, Name)>,
}

impl Fair {
    fn of(setup: Setup) -> Fair {
        let mut cluster = world_of(Setup { snapshot_after_bytes: 8 << 20, ..setup });
        cluster.deploy("booth", SOURCE).unwrap();
        let mut fair = Fair { cluster, desk: Name::default(), visits: Vec::new() };
        fair.desk = fair.make(2, "desk");
        fair
    }

    fn new() -> Fair {
        Fair::of(Setup::new(5, 1))
    }

    fn begin_to_make(&mut self, id: &str) -> lanternfall_sim::cluster::RequestId {
        let create = made_by("wren", "booth", json!({ "paid": 0, "served": 0, "prizes": 0 }));
        self.cluster.begin(id, Op::Create(Box::new(Create { items: Items::of([("prize", 1), ("tip", 9)]), ..create })))
    }

    fn make(&mut self, node: NodeId, name: &str) -> Name {
        let id = format_name!("{}:{name}", self.cluster.id_on(node, "hall"));
        let request = self.begin_to_make(&id);
        self.cluster.wait(request).unwrap();
        id
    }

    /// So many players pay at booths of their own on this node, whose handlers all wake at that time.
    fn admit(&mut self, node: NodeId, count: usize, closing_ms: u64, mut steps: impl FnMut() -> Vec<&'static str>) {
        let (region, first) = (self.cluster.id_on(node, "hall"), self.visits.len());
        let visits = (first..first + count).map(|at| (format_name!("{region}:booth{at}"), format_name!("player{at}")));
        for group in Vec::from_iter(visits).chunks(50) {
            let mut requests = Vec::new();
            for (booth, player) in group {
                requests.push(self.begin_to_make(booth));
                requests.push(self.cluster.begin(player, create_op(None, json!({}), &[("coins", 1)])));
            }
            requests.into_iter().for_each(|request| _ = self.cluster.wait(request).unwrap());
            let client = self.cluster.add_client(Principal::operator(), false);
            for (booth, player) in group {
                let args = json!({ "closing": closing_ms, "steps": steps(), "desk": self.desk, "player": player });
                let offer = Offer::new(Items::of([("coins", 1)]), Items::NONE);
                self.cluster
                    .submit(client, Call::new(booth.as_str(), event_op("enter", args, Some(player), Some(offer))));
            }
            self.visits.extend_from_slice(group);
        }
        self.cluster.run_for(200 * MS);
    }

    fn in_ms(&self, ms: u64) -> u64 {
        self.cluster.unix_ms() + ms
    }

    /// Gives each node a capacity, since a step does a bounded amount of work.
    fn slow_down(&mut self) {
        self.cluster.setup.step_gap = 15 * MS;
    }

    fn await_ends(&mut self, most: Micros) {
        let waiting = |cluster: &Cluster| {
            let statuses = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status());
            statuses.map(|status| status.gauges.suspended_handlers).sum::<u64>()
        };
        let have_ended = self.cluster.poll_until(most, |cluster| cluster.is_ready() && waiting(cluster) == 0);
        assert!(have_ended, "{} handlers still wait", waiting(&self.cluster));
        self.cluster.setup.step_gap = Setup::new(5, 1).step_gap;
    }

    /// Requires each player to have either her coin or one prize, and returns how many have a prize.
    fn winners(&mut self) -> usize {
        let mut winners = 0;
        for (booth, player) in self.visits.clone() {
            let items = self.cluster.get(&player).unwrap().items;
            let (coins, prizes) = (items.count(b"coins"), items.count(b"prize"));
            if coins + prizes != 1 {
                let errors = Vec::from_iter(half_done(&mut self.cluster, &booth).into_iter().map(|it| it.error));
                panic!("{player} has {coins} coins and {prizes} prizes: {errors:?}");
            }
            winners += prizes as usize;
        }
        winners
    }

    fn suspend_creator(&mut self, is_suspended: bool) {
        let admin = Admin::Ban { creator: "wren".into(), is_banned: is_suspended };
        self.cluster.call(MAP_OBJECT, Op::Admin(Box::new(admin))).unwrap();
    }
}

#[test]
fn neighbours_strings_end_no_handler() {
    for steps in [vec!["strings", "nap"], vec!["strings"]] {
        let mut fair = Fair::new();
        fair.admit(1, 60, fair.in_ms(2_000), || steps.clone());
        fair.await_ends(30 * SECOND);
        assert_eq!(fair.winners(), 60, "{steps:?}");
    }
}

#[test]
fn handlers_that_outgrow_their_creators_memory_on_a_node_finish_and_new_ones_are_refused() {
    for steps in [vec!["map", "nap", "nap"], vec!["map"]] {
        let mut fair = Fair::new();
        let closing_ms = fair.in_ms(2_000);
        fair.admit(1, 160, closing_ms, || steps.clone());
        fair.await_ends(60 * SECOND);
        assert_eq!(fair.winners(), 160, "{steps:?}");
    }

    let mut fair = Fair::new();
    let hoard = fair.make(1, "hoard");
    fair.admit(1, 3, fair.in_ms(5_000), || vec!["map", "nap"]);
    let hoarders = Vec::from_iter((0..80).map(|_| fair.cluster.begin_event(&hoard, "hoard", json!(3_600_000))));
    let errors = Vec::from_iter(hoarders.into_iter().filter_map(|request| fair.cluster.wait(request).err()));
    let refusal = errors.iter().find(|error| error.code == Code::Limit).expect("none was refused");
    assert!(refusal.message.contains("a creator's waiting handlers") && !refusal.had_effect, "{refusal}");
    fair.cluster.run_for(10 * SECOND);
    assert_eq!(fair.winners(), 3);
}

#[test]
fn a_wait_in_the_handlers_own_queue_times_out_no_call() {
    for step in ["write", "call", "read", "fresh_read", "tip"] {
        let mut fair = Fair::new();
        fair.admit(1, 120, fair.in_ms(2_000), || vec!["toil", step, "toil", step]);
        fair.slow_down();
        fair.await_ends(120 * SECOND);
        assert_eq!(fair.winners(), 120, "{step}");
    }
}

#[test]
fn a_callees_wait_in_its_own_queue_times_out_no_caller() {
    let mut fair = Fair::new();
    let closing_ms = fair.in_ms(3_000);
    fair.admit(1, 1, closing_ms, || vec!["relay"]);
    fair.admit(2, 120, closing_ms + 200, || vec!["toil"]);
    fair.slow_down();
    fair.await_ends(120 * SECOND);
    assert_eq!(fair.winners(), 121);
}

#[test]
fn a_stream_of_slow_trades_times_out_no_count() {
    // The counters are in the crowd's shard, in their target's, and in a third.
    for node in [1, 2, 3] {
        let mut fair = Fair::new();
        let (closing_ms, mut delays) = (fair.in_ms(4_000), 1..);
        fair.admit(1, 200, closing_ms, || vec!["toil", "fresh_read", "toil", "donate", "nap", "toil", "donate"]);
        fair.admit(node, 20, closing_ms, || [vec!["nap"; delays.next().unwrap()], vec!["count"]].concat());
        fair.slow_down();
        fair.await_ends(300 * SECOND);
        assert_eq!(fair.winners(), 220, "{node}");
    }
}

#[test]
fn a_wait_for_a_rival_times_out_no_other_branch() {
    let mut fair = Fair::new();
    let [shop, books, board] = ["shop", "books", "board"].map(|name| fair.make(1, name));
    fair.cluster.setup.step_gap = 5 * MS;
    fair.cluster.create("ada", None, json!({}), &[]).unwrap();
    fair.cluster.begin_event(&shop, "close_day", json!(fair.desk));
    fair.cluster.run_for(100 * MS);
    let (began, award) = (fair.cluster.now(), json!({ "books": books, "board": board }));
    fair.cluster.call_as_another(&shop, event_op("award", award, Some("ada"), None)).unwrap();
    assert!(fair.cluster.now() > began + 3 * SECOND, "it has not waited for long");
    assert_eq!((fair.cluster.count("ada", "prize"), fair.cluster.field(&shop, "prizes")), (1, json!(1)));
}

#[test]
fn a_send_that_waits_for_the_end_of_a_suspension_times_out_no_later_write_or_call() {
    for step in ["write", "call"] {
        let mut fair = Fair::new();
        fair.admit(1, 1, fair.in_ms(2_000), || vec!["send", step]);
        fair.suspend_creator(true);
        fair.cluster.run_for(40 * SECOND);
        fair.suspend_creator(false);
        fair.await_ends(10 * SECOND);
        assert_eq!((fair.winners(), fair.cluster.field(&fair.desk, "served")), (1, json!(2)), "{step}");
    }
}

#[test]
fn a_long_upgrade_times_out_no_paid_caller() {
    let holding =
        "self.state.served += 0; for _ = 1, 50 do world.sleep(100, { hold = true }) world.read('player0') end";
    for upgrade in ["world.sleep(5000)", holding] {
        let mut fair = Fair::new();
        fair.admit(1, 1, fair.in_ms(2_000), || vec!["call"]);
        for step in ["call", "write"] {
            fair.admit(1, 1, fair.in_ms(2_000), || vec![step]);
        }
        let end = format!(
            "booth.state_version = 2 function booth._upgrade(self) if self.state.paid == 0 then {upgrade} end end return booth"
        );
        fair.cluster.deploy("booth", &SOURCE.replace("return booth", &end)).unwrap();
        fair.await_ends(30 * SECOND);
        assert_eq!(fair.winners(), 3, "{upgrade}");
    }
}

#[test]
fn a_slow_handler_at_the_target_times_out_no_paid_caller_behind_it() {
    for (slow, step) in [("close_books", "call"), ("close_books", "write"), ("hold_on", "call"), ("keep_till", "queue")]
    {
        let mut fair = Fair::new();
        let books = fair.make(3, "books");
        fair.admit(1, 2, fair.in_ms(2_000), || vec![step]);
        fair.cluster.begin_event(&fair.desk, slow, json!(books));
        fair.await_ends(120 * SECOND);
        assert_eq!(fair.winners(), 2, "{step} behind {slow}");
    }
}

#[test]
fn a_suspension_lets_a_call_back_reach_a_paid_handler_that_does_not_hold() {
    let mut fair = Fair::new();
    fair.desk = fair.cluster.id_on(2, "forge");
    fair.cluster.create(&fair.desk, Some("booth"), json!({}), &[]).unwrap();
    fair.admit(1, 1, fair.in_ms(2_000), || vec!["be_called_back"]);
    fair.suspend_creator(true);
    fair.await_ends(10 * SECOND);
    assert_eq!(fair.winners(), 1);
}

#[test]
fn a_paid_caller_waits_while_its_callee_is_being_reverted() {
    let mut fair = Fair::new();
    fair.admit(1, 2, fair.in_ms(1_000), || vec!["call"]);
    for version in [CLOSED_FOR_MENDING.start, 1] {
        fair.cluster.call(&fair.desk, Mend { state_version: Some(version), ..Mend::default() }.into_op()).unwrap();
        fair.cluster.run_for(20 * SECOND);
    }
    assert_eq!(fair.winners(), 2);
}

#[test]
fn sleepers_whose_heaps_would_not_fit_their_shard_wait_for_no_room() {
    let mut fair = Fair::of(Setup { capacities: Capacities::for_shards_of(16 << 20), ..Setup::new(5, 1) });
    fair.admit(1, 60, fair.in_ms(2_000), || vec!["map", "long_nap"]);
    fair.await_ends(70 * SECOND);
    assert_eq!(fair.winners(), 60);
}

#[test]
fn a_shop_whose_calls_keys_are_full_finishes_its_sale_and_refuses_the_next_before_its_payment() {
    let mut fair =
        Fair::of(Setup { capacities: Capacities { keys_per_holder: 16, ..Capacities::default() }, ..Setup::new(5, 1) });
    let shop = fair.make(1, "shop");
    assert_eq!(fair.cluster.event(&shop, "use_up_keys", json!(fair.desk)).unwrap(), 16);
    let mut sell = |player: &str| {
        fair.cluster.create(player, None, json!({}), &[("coins", 1)]).unwrap();
        fair.visits.push((shop.clone(), player.into()));
        let args = json!({ "closing": 0, "steps": ["keyed_call"], "desk": fair.desk, "player": player });
        let offer = Offer::new(Items::of([("coins", 1)]), Items::NONE);
        fair.cluster.call(&shop, event_op("enter", args, Some(player), Some(offer))).err()
    };
    assert_eq!(sell("ada"), None);
    let refusal = sell("bo").expect("it has taken another payment");
    assert!(refusal.code == Code::Overloaded && refusal.message.contains("keys"), "{refusal}");
    assert_eq!(fair.winners(), 1);
}

#[test]
fn a_rollback_or_a_deploy_that_would_end_paid_callers_is_refused_unless_it_is_forced() {
    let (mut cluster, id) = (Fair::new().cluster, script_object_id(OPERATOR, "booth"));
    let second = SOURCE.replace("return booth", "booth.state_version = 2 function booth._upgrade() end return booth");
    for (plain, to) in
        [(Op::Rollback, Wanted::Previous), (Op::Deploy { source: SOURCE.into() }, Wanted::Source(SOURCE.into()))]
    {
        cluster.deploy("booth", &second).unwrap();
        let refusal = cluster.call(&id, plain).unwrap_err();
        assert!(refusal.code == Code::Conflict && refusal.message.contains("from 2 to 1, and close"), "{refusal}");
        cluster.call(&id, forced_op(to)).unwrap();
    }

    let barred = "return { go = function(self) local n = self.state.n; world.sleep(1); self.state.n = n + 1 end }";
    let id = script_object_id(OPERATOR, "old");
    cluster.call(&id, Op::RestoreScript { source: barred.into(), is_unversioned: false }).unwrap();
    cluster.deploy("old", "return {}").unwrap();
    assert!(cluster.call(&id, Op::Rollback).unwrap_err().message.contains("check of sleeps"));
    cluster.call(&id, forced_op(Wanted::Previous)).unwrap();

    // A version that is as old, and passes the check, needs no force.
    let (id, sound) = (script_object_id(OPERATOR, "sound"), "return { go = function() world.sleep(1) end }");
    cluster.call(&id, Op::RestoreScript { source: sound.into(), is_unversioned: false }).unwrap();
    cluster.deploy("sound", "return {}").unwrap();
    cluster.call(&id, Op::Rollback).unwrap();
}

/// One failover at a time leaves every target's shard serving within a call's time, so no handler has a cause to end.
#[test]
fn seeded_crowds_finish_through_small_limits_and_failovers() {
    const STEPS: [&str; 11] =
        ["toil", "toil", "nap", "strings", "map", "write", "call", "send", "read", "fresh_read", "tip"];
    for seed in seeds(4) {
        let (mut random, roomy) = (Rng::with_seed(seed), Capacities::default());
        let capacities = Capacities {
            suspended_handlers: random.choice([60, roomy.suspended_handlers]).unwrap(),
            queued_messages: random.choice([16, roomy.queued_messages]).unwrap(),
            parked_per_object: random.choice([8, roomy.parked_per_object]).unwrap(),
            ..Capacities::for_shards_of(random.choice([64 << 20, roomy.shard_bytes]).unwrap())
        };
        println!("seed {seed}");
        let mut fair = Fair::of(Setup { seed, capacities, ..Setup::new(5, 1) });
        let closing_ms = fair.in_ms(3_000);
        for node in [1, random.u32(1..=3)] {
            let mut order = || Vec::from_iter((0..random.usize(1..5)).map(|_| random.choice(STEPS).unwrap()));
            let (usual, count) = (order(), 50);
            let mut is_usual = [true, true, false].into_iter().cycle();
            fair.admit(node, count, closing_ms, || if is_usual.next() == Some(true) { usual.clone() } else { order() });
        }
        fair.cluster.setup.step_gap = random.choice([1, 5, 15]).unwrap() * MS;
        for _ in 0..random.usize(..3) {
            fair.cluster.run_for(random.u64(..3_000) * MS);
            let id = random.choice([&fair.desk, &fair.visits[0].0]).unwrap().clone();
            fair.cluster.fail_over(&id);
        }
        fair.await_ends(300 * SECOND);
        assert!(fair.winners() >= 40, "seed {seed}: too few have paid");
    }
}
