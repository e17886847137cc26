//! A shard's memory budget, and the pools that work for a failed shard must not use up.

use crate::strangers::{code, event, made_by};
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Key, Op, Outcome, Transfer, Write};
use lanternfall_model::{Code, Items, MS, Name, Packed, Principal, Role, SECOND, format_name, script_object_id};
use lanternfall_sim::cluster::{ClientIndex, Crash, Fate, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{Gauges, PeerMessage};
use serde_json::{Value as Json, json};

const BUDGET: usize = 2 << 20;
const SOURCE: &str = include_str!("budget.luau");

/// Node 1 owns the region.
struct Yard {
    cluster: Cluster,
    region: Name,
}

impl Yard {
    fn new(capacities: Capacities) -> Yard {
        let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 8 << 20, ..Setup::new(5, 1) });
        cluster.deploy("hoarder", SOURCE).unwrap();
        Yard { region: cluster.object_on(1, "yard", &[]), cluster }
    }

    fn small() -> Yard {
        Yard::new(Capacities { shard_bytes: BUDGET, ..Capacities::default() })
    }

    fn hoarder(&mut self, creator: &str) -> Name {
        let id = format_name!("{}:{creator}", self.region);
        self.cluster.call(&id, Op::Create(Box::new(made_by(creator, "hoarder", json!({}))))).unwrap();
        id
    }

    /// Has the object keep 20 KB more, and gives the refusal.
    fn grow(&mut self, id: &str, how: &str, number: usize) -> Option<Code> {
        if how != "nap" {
            return code(self.cluster.call(id, event(how, json!(number))));
        }
        let nap = self.cluster.begin(id, event(how, json!("x".repeat(20_000))));
        self.cluster.run_for(5 * MS);
        self.cluster.outcome(nap).cloned().and_then(code)
    }

    /// Until it is refused, which must be with `limit`. Gives how often it grew.
    fn fill(&mut self, id: &str, how: &str, first: usize) -> usize {
        let refusal = (0..150).find_map(|count| Some((count, self.grow(id, how, first + count)?)));
        assert!(matches!(refusal, Some((_, Code::Limit))), "{how} ended with {refusal:?}");
        refusal.unwrap().0
    }

    fn gauges(&self) -> Gauges {
        self.cluster.host(self.cluster.owner_of(&self.region).unwrap()).status().unwrap().gauges
    }

    fn game(&mut self) -> ClientIndex {
        self.cluster.add_client(Principal::new(Role::Game, "north".into()), false)
    }

    fn keyed(&mut self, client: ClientIndex, id: &str, op: Op, key: &str) -> Outcome {
        let request = self.cluster.submit(client, Call::new(id, op).key(Key::Caller(key.into())));
        self.cluster.wait(request)
    }

    /// Sends so many keyed events at once.
    fn wave(&mut self, client: ClientIndex, id: &str, name: &str, count: usize) -> Vec<RequestId> {
        let call = |number| Call::new(id, event(name, json!(null))).key(Key::Caller(format!("{name}{number}")));
        (0..count).map(|number| self.cluster.submit(client, call(number).timeout_ms(20_000))).collect()
    }

    /// Each for an avatar of its own, so that none waits behind another.
    fn crowd(&mut self, id: &str, args: &Json, count: usize) -> Vec<RequestId> {
        let look = |number: usize| event_op("look", args.clone(), Some(&format!("player{number}")), None);
        let crowd = (0..count).map(|number| {
            self.cluster.run_for(5 * MS);
            self.cluster.begin(id, look(number))
        });
        crowd.collect()
    }
}

fn move_on() -> Op {
    Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() })
}

#[test]
fn creators_together_stop_at_the_shards_budget_and_the_largest_first() {
    for how in ["objects", "stores", "timers", "nap"] {
        let mut yard = Yard::small();
        let hoarders = ["ann", "bob", "cyd", "dee"].map(|creator| yard.hoarder(creator));
        let counts = Vec::from_iter(hoarders.iter().zip(0..).map(|(id, at)| yard.fill(id, how, 1_000 * at)));
        assert!(counts[0] > 50 && counts[1] > 10 && counts[2] > 0, "{how}: {counts:?}");
        assert!(20_000 * counts.iter().sum::<usize>() < BUDGET, "{how}: {counts:?}");

        yard.cluster.crash(1, Crash::Kill);
        yard.cluster.set_n(&yard.region.clone(), 1);
        let after = hoarders.iter().zip(5..).map(|(id, at)| yard.fill(id, how, 1_000 * at)).sum::<usize>();
        assert!(after < 10, "{how}: {after} more after a takeover");
        assert!((BUDGET * 9 / 10..BUDGET * 11 / 10).contains(&(yard.gauges().shard_bytes as usize)), "{how}");
    }
}

#[test]
fn a_full_shard_still_reads_deletes_and_finishes_what_has_had_effects() {
    let mut yard = Yard::small();
    let (ann, bob, far) = (yard.hoarder("ann"), yard.hoarder("bob"), yard.cluster.object_on(2, "far", &[]));
    let paid = yard.cluster.begin_event(&ann, "pay_then_record", json!(5_000));
    yard.fill(&ann, "objects", 0);
    yard.fill(&bob, "stores", 0);
    assert_eq!(code(yard.cluster.wait(paid)), None);
    assert_eq!(yard.cluster.event(&ann, "look", json!({ "id": far })), Ok(json!(0)));
    assert_eq!(yard.grow(&ann, "stores", 0), Some(Code::Limit));
    yard.cluster.call(&bob, Op::Delete).unwrap();
    (0..5).for_each(|number| _ = yard.cluster.call(&format!("{}:child{number}", yard.region), Op::Delete).unwrap());
    assert_eq!(yard.grow(&ann, "stores", 0), None);
}

#[test]
fn a_shard_that_is_far_over_its_budget_opens_and_finishes_its_handlers() {
    let mut yard = Yard::new(Capacities::default());
    let ann = yard.hoarder("ann");
    (0..200).for_each(|number| assert_eq!(yard.grow(&ann, "stores", number), None));
    let paid = yard.cluster.begin_event(&ann, "pay_then_record", json!(5_000));
    yard.cluster.run_for(100 * MS);
    yard.cluster.setup.capacities.shard_bytes = BUDGET / 4;
    yard.cluster.nodes().into_iter().for_each(|node| yard.cluster.crash(node, Crash::Kill));
    yard.cluster.nodes().into_iter().for_each(|node| yard.cluster.start(node));
    assert_eq!(code(yard.cluster.wait(paid)), None);
    assert_eq!(yard.grow(&ann, "stores", 200), Some(Code::Limit));
    yard.cluster.create(&format!("{}:avatar", yard.region), None, json!({}), &[]).unwrap();
}

#[test]
fn a_releases_sleepers_finish_however_small_the_budget() {
    let mut yard = Yard::new(Capacities::for_shards_of(BUDGET / 8));
    let file = include_bytes!("old_sleepers.jsonl");
    assert!(yard.cluster.restore_file(file, &mut fastrand::Rng::with_seed(1), |_| {}).unwrap().is_empty());
    let ends = ["stores", "sends", "writes", "calls", "sleeps", "sends_after_a_failure"];
    let ids = ends.map(|end| format!("yard:{end}"));
    let set = |fields: Json| Op::Write(Write { set: Packed::from_json(&fields), ..Write::default() });
    ids.iter().for_each(|id| _ = yard.cluster.call(id, set(json!({ "released": true }))).unwrap());
    yard.cluster.run_for(10 * SECOND);
    let unfinished = Vec::from_iter(ids.iter().filter(|id| yard.cluster.field(id, "done") != true));
    assert!(unfinished.is_empty(), "{unfinished:?} ended half-way");
    assert_eq!(code(yard.cluster.call("yard:calls", event("begin", json!("stores")))), Some(Code::Overloaded));
    assert_eq!(code(yard.cluster.call("yard:calls", set(json!({ "more": true })))), Some(Code::Limit));
}

#[test]
fn a_releases_sleepers_stay_exempt_through_failovers_and_splits_and_no_others_become_so() {
    for seed in 0..std::env::var("SEEDS").map_or(2, |it| it.parse().unwrap()) {
        let random = &mut fastrand::Rng::with_seed(seed);
        let mut cluster = Yard::new(Capacities::for_shards_of(BUDGET / 8)).cluster;
        assert!(cluster.restore_file(include_bytes!("old_sleepers.jsonl"), random, |_| {}).unwrap().is_empty());
        // The restore has crashed one.
        let down = Vec::from_iter(cluster.nodes().into_iter().filter(|node| !cluster.host(*node).is_up()));
        down.into_iter().for_each(|node| cluster.start(node));
        assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
        let ids = ["stores", "sends", "writes", "calls", "sleeps"].map(|end| format!("yard:{end}"));
        let set = |fields: Json| Op::Write(Write { set: Packed::from_json(&fields), ..Write::default() });
        ids.iter().for_each(|id| _ = cluster.call(id, set(json!({ "released": true }))).unwrap());
        cluster.run_for(random.u64(..SECOND));
        if seed % 2 == 0 {
            cluster.fail_over("yard");
        } else {
            cluster.join_five();
        }
        cluster.run_for(20 * SECOND);
        let unfinished = Vec::from_iter(ids.iter().filter(|id| cluster.field(id, "done") != true));
        assert!(unfinished.is_empty(), "seed {seed}: {unfinished:?} ended half-way");
        assert_eq!(code(cluster.call("yard:calls", set(json!({ "more": true })))), Some(Code::Limit), "seed {seed}");
    }
}

#[test]
fn sleepers_are_charged_for_their_arguments_and_their_old_code() {
    let capacities = Capacities { resting_bytes: 200_000, ..Capacities::default() };
    let mut yard = Yard::new(capacities);
    let (ann, bob) = (yard.hoarder("ann"), yard.hoarder("bob"));
    assert!((8..10).contains(&yard.fill(&ann, "nap", 0)));
    let is_refused = |version: usize| {
        yard.cluster.deploy("hoarder", &format!("-- {version} {}\n{SOURCE}", "x".repeat(40_000))).unwrap();
        let nap = yard.cluster.begin_event(&bob, "nap", json!(null));
        yard.cluster.run_for(100 * MS);
        yard.cluster.outcome(nap).is_some()
    };
    assert!((0..8).any(is_refused), "sleepers kept eight versions of 40 KB");
}

#[test]
fn so_they_are_for_code_that_the_node_keeps_compressed() {
    let mut yard = Yard::new(Capacities { resting_bytes: 200_000, ..Capacities::default() });
    let is_refused = |number: usize| {
        let (script, id) = (format!("hoarder{number}"), format_name!("{}:bob{number}", yard.region));
        yard.cluster.deploy(&script, &format!("-- {}\n{SOURCE}", "x".repeat(40_000))).unwrap();
        yard.cluster.call(&id, Op::Create(Box::new(made_by("bob", &script, json!({}))))).unwrap();
        let nap = yard.cluster.begin_event(&id, "nap", json!(null));
        yard.cluster.run_for(100 * MS);
        yard.cluster.outcome(nap).is_some()
    };
    assert!((0..8).any(is_refused), "sleepers kept eight scripts of 40 KB");
}

#[test]
fn large_results_do_not_lock_a_game_server_out_of_its_keyed_requests() {
    let mut yard = Yard::new(Capacities { key_outcome_bytes: 100_000, ..Capacities::default() });
    let (book, game, avatar) = (yard.hoarder("operator"), yard.game(), yard.region.clone());
    let read = |yard: &mut Yard, name: &str, number: usize| {
        code(yard.keyed(game, &book, event(name, json!(null)), &format!("{name}{number}")))
    };
    let codes = Vec::from_iter((0..7).map(|number| read(&mut yard, "page", number)));
    assert_eq!(codes, [[None; 5].as_slice(), &[Some(Code::Overloaded); 2]].concat());
    assert_eq!(read(&mut yard, "page", 0), None, "a key was forgotten");
    assert_eq!(read(&mut yard, "doze", 0), None);

    // These cannot be undone, so at last they are not begun. Each resend gets the same outcome.
    for _ in 0..2 {
        let codes = Vec::from_iter((0..8).map(|number| read(&mut yard, "paid_page", number)));
        assert_eq!(codes, [[None; 5].as_slice(), &[Some(Code::Overloaded); 3]].concat());
    }
    assert_eq!(yard.cluster.field(&book, "n"), 5);
    let moves = [(); 2].map(|()| yard.keyed(game, &avatar, move_on(), "move").unwrap());
    assert_eq!((&moves[0], yard.cluster.field(&avatar, "n")), (&moves[1], json!(1)));
}

#[test]
fn handlers_that_wait_for_a_failed_shard_leave_places_and_memory_for_the_others() {
    for (pages, places) in [(0, 8), (14, 1_000)] {
        let mut yard = Yard::new(Capacities { suspended_handlers: places, ..Capacities::default() });
        let ann = yard.hoarder("ann");
        let (failed, healthy) = (yard.cluster.object_on(2, "failed", &[]), yard.cluster.object_on(3, "healthy", &[]));
        yard.cluster.hold(|message| matches!(message, PeerMessage::Fetch(fetch) if fetch.id.starts_with("failed")));
        let crowd = yard.crowd(&ann, &json!({ "id": failed, "pages": pages }), 45);
        assert_eq!(yard.cluster.event(&ann, "look", json!({ "id": healthy, "pages": pages })), Ok(json!(pages)));
        yard.cluster.let_go();
        let codes = Vec::from_iter(crowd.into_iter().filter_map(|look| code(yard.cluster.wait(look))));
        assert!(!codes.is_empty() && codes.iter().all(|code| *code == Code::Overloaded), "{codes:?}");
    }
}

#[test]
fn sends_to_a_failed_shard_leave_room_for_sends_to_the_others() {
    let mut yard = Yard::new(Capacities { queued_message_bytes: 100_000, ..Capacities::default() });
    let ann = yard.hoarder("ann");
    let (failed, healthy) = (yard.cluster.object_on(2, "failed", &[]), yard.cluster.object_on(3, "healthy", &[]));
    let shard = yard.cluster.map().shard_of(&failed).id;
    let is_lost = move |message: &PeerMessage| matches!(message, PeerMessage::Letters(it) if it.to == shard);
    yard.cluster.steer(move |message| if is_lost(message) { Fate::Drop } else { Fate::Pass });
    let codes = [(); 7].map(|()| code(yard.cluster.call(&ann, event("post", json!(failed)))));
    assert_eq!((codes[4], codes[6]), (None, Some(Code::Overloaded)));
    assert_eq!(code(yard.cluster.call(&ann, event("post", json!(healthy)))), None);
    yard.cluster.run_for(SECOND);
    assert_eq!(yard.cluster.field(&healthy, "n"), 1);
}

#[test]
fn a_creator_pays_for_the_sleepers_that_it_starts_on_the_operators_objects() {
    let mut yard = Yard::small();
    let (ann, lamp) = (yard.hoarder("ann"), yard.hoarder("operator"));
    (0..100).for_each(|_| drop(yard.cluster.event(&ann, "lull", json!(lamp))));
    assert!((30..70).contains(&yard.gauges().suspended_handlers), "{}", yard.gauges().suspended_handlers);
    assert_eq!(yard.cluster.event(&lamp, "doze", json!(null)), Ok(json!(null)));
}

#[test]
fn neither_a_creator_in_the_reserve_nor_the_operator_takes_the_whole_budget_from_the_others() {
    for hog in ["ann", "operator"] {
        let mut yard = Yard::small();
        let (stuffer, bob, far) = (yard.hoarder(hog), yard.hoarder("bob"), yard.cluster.object_on(2, "far", &[]));
        let ids = Vec::from_iter((0..200).map(|number| format_name!("{}:box{number}", yard.region)));
        let make = || Op::Create(Box::new(made_by(hog, "hoarder", json!({}))));
        ids.iter().for_each(|id| _ = yard.cluster.call(id, make()).unwrap());
        let stuffed = ids.iter().filter(|id| yard.cluster.event(&stuffer, "stuff", json!(id)).is_ok()).count();
        assert!((105..135).contains(&stuffed), "{hog}: {stuffed}");
        yard.cluster.run_for(SECOND);
        assert!(yard.fill(&bob, "stores", 0) > 10, "{hog}");
        assert_eq!(yard.cluster.event(&bob, "look", json!({ "id": far })), Ok(json!(0)));
    }
}

#[test]
fn large_results_leave_a_small_shard_room_for_keys_and_for_other_creators() {
    for name in ["page", "paid_page"] {
        let mut yard = Yard::small();
        let (book, game) = (yard.hoarder("ann"), yard.game());
        for number in 0..200 {
            drop(yard.keyed(game, &book, event(name, json!(null)), &format!("large{number}")));
            yard.cluster.run_for(50 * MS);
        }
        assert!((BUDGET / 2..BUDGET).contains(&(yard.gauges().shard_bytes as usize)), "{name}");
        for number in 0..100 {
            let glance = yard.keyed(game, &book, event("glance", json!(null)), &format!("small{number}"));
            assert_eq!(code(glance), None);
        }
        let other = yard.hoarder("bob");
        yard.keyed(game, &other, event("glance", json!(null)), "other").unwrap();
    }
}

#[test]
fn the_operators_keys_leave_a_full_shard_room_for_keys_to_creators_objects() {
    let mut yard = Yard::small();
    let (ann, book, game) = (yard.hoarder("ann"), yard.hoarder("operator"), yard.game());
    for filler in [ann.clone(), yard.hoarder("bob"), yard.hoarder("cyd")] {
        yard.fill(&filler, "stores", 0);
    }
    for number in 0..60 {
        yard.keyed(game, &book, event("page", json!(null)), &format!("page{number}")).unwrap();
    }
    yard.cluster.run_for(SECOND);
    // More than the reserve for a holder's first keys.
    for number in 0..600 {
        assert_eq!(code(yard.keyed(game, &ann, event("glance", json!(null)), &format!("glance{number}"))), None);
    }
}

#[test]
fn a_key_gives_its_first_answer_again_though_many_large_results_come_at_once() {
    let mut yard = Yard::small();
    let (book, game) = (yard.hoarder("ann"), yard.game());
    let keys = Vec::from_iter((0..150).map(|number| format!("large{number}")));
    let op = || event("late_page", json!(null));
    let submit = |key: &String| yard.cluster.submit(game, Call::new(&*book, op()).key(Key::Caller(key.into())));
    let requests = Vec::from_iter(keys.iter().map(submit));
    let answers = Vec::from_iter(requests.into_iter().map(|request| yard.cluster.wait(request)));
    assert!(keys.iter().zip(&answers).all(|(key, first)| yard.keyed(game, &book, op(), key) == *first));
    let codes = Vec::from_iter(answers.into_iter().map(code));
    assert_eq!((codes[0], codes[149], yard.cluster.field(&book, "n")), (None, Some(Code::Partial), json!(150)));
    yard.cluster.run_for(SECOND);
    assert!(yard.gauges().shard_bytes < BUDGET as u64 / 8 * 9);
}

#[test]
fn one_creators_late_results_leave_room_for_keys_to_the_others_objects() {
    let mut yard = Yard::small();
    let (ann, bob, game) = (yard.hoarder("ann"), yard.hoarder("bob"), yard.game());
    (0..35).for_each(|number| assert_eq!(yard.grow(&ann, "stores", number), None));
    yard.wave(game, &ann, "late_page", 150).into_iter().for_each(|request| _ = yard.cluster.wait(request));
    yard.cluster.run_for(SECOND);
    for number in 0..100 {
        assert_eq!(code(yard.keyed(game, &bob, event("glance", json!(null)), &format!("glance{number}"))), None);
    }
    let is_served =
        (100..1_000).all(|number| yard.keyed(game, &bob, event("glance", json!(null)), &format!("{number}")).is_ok());
    assert!(is_served, "it was locked out");
}

#[test]
fn a_game_servers_first_keys_are_the_operators_however_long_their_handlers_wait() {
    let mut yard = Yard::small();
    let (book, game) = (yard.hoarder("operator"), yard.game());
    for request in yard.wave(game, &book, "late_page", 150) {
        assert_eq!(code(yard.cluster.wait(request)), None);
    }
}

#[test]
fn they_are_the_operators_after_a_failover_too() {
    let mut yard = Yard::small();
    let (book, game) = (yard.hoarder("operator"), yard.game());
    let requests = yard.wave(game, &book, "late_page", 150);
    yard.cluster.run_for(300 * MS);
    yard.cluster.crash(1, Crash::Kill);
    for request in requests {
        assert_eq!(code(yard.cluster.wait(request)), None);
    }
}

#[test]
fn keys_past_the_reserve_apply_once_and_tell_the_truth_through_a_failover() {
    for crash_ms in [3, 30, 300, 505, 520, 600] {
        let mut yard = Yard::small();
        let (book, game) = (yard.hoarder("ann"), yard.game());
        let firsts = yard.wave(game, &book, "late_page", 150);
        yard.cluster.run_for(crash_ms * MS);
        yard.cluster.crash(1, Crash::PowerLoss);
        let firsts = Vec::from_iter(firsts.into_iter().map(|request| yard.cluster.wait(request)));
        let ran = |it: &&Outcome| it.as_ref().err().is_none_or(|error| error.code == Code::Partial);
        assert_eq!(yard.cluster.field(&book, "n"), firsts.iter().filter(ran).count(), "{crash_ms}");
        let agains = yard.wave(game, &book, "late_page", 150);
        let agains = Vec::from_iter(agains.into_iter().map(|request| yard.cluster.wait(request)));
        assert!(firsts.iter().zip(&agains).all(|(first, again)| !ran(&first) || first == again), "{crash_ms}");
        assert_eq!(yard.cluster.field(&book, "n"), agains.iter().filter(ran).count(), "{crash_ms}");
    }
}

#[test]
fn results_that_came_after_effects_do_not_lock_their_holder_out_of_small_events() {
    let mut yard = Yard::new(Capacities { key_outcome_bytes: 100_000, ..Capacities::default() });
    let (book, game) = (yard.hoarder("operator"), yard.game());
    (0..10).for_each(|number| _ = yard.keyed(game, &book, event("paid_page", json!(null)), &format!("page{number}")));
    let glance = yard.keyed(game, &book, event("glance", json!(null)), "glance");
    assert!(glance.is_ok(), "it was locked out");
    let paid = yard.cluster.field(&book, "n");
    for name in ["paid_page", "page", "line"] {
        assert_eq!(code(yard.keyed(game, &book, event(name, json!(null)), name)), Some(Code::Overloaded));
    }
    assert_eq!(yard.cluster.field(&book, "n"), paid);
}

#[test]
fn one_holders_small_outcomes_leave_room_for_others_keys_when_the_operators_objects_grow() {
    let mut yard = Yard::small();
    let (ann, bob, stock, game) = (yard.hoarder("ann"), yard.hoarder("bob"), yard.hoarder("operator"), yard.game());
    for number in 0..1_600 {
        drop(yard.keyed(game, &ann, event("line", json!(null)), &format!("line{number}")));
    }
    (0..50).for_each(|number| assert_eq!(yard.grow(&stock, "stores", number), None));
    yard.cluster.run_for(SECOND);
    assert_eq!(code(yard.keyed(game, &bob, event("glance", json!(null)), "glance")), None);
    let is_served =
        (0..1_000).all(|number| yard.keyed(game, &bob, event("glance", json!(null)), &format!("{number}")).is_ok());
    assert!(is_served, "it was locked out");
}

#[test]
fn many_holders_keys_stay_within_their_reserve_and_keep_their_outcomes() {
    let mut yard = Yard::small();
    let (ann, game) = (yard.hoarder("ann"), yard.game());
    let others = Vec::from_iter((0..30).map(|number| yard.hoarder(&format!("other{number}"))));
    yard.wave(game, &ann, "late_page", 150).into_iter().for_each(|request| _ = yard.cluster.wait(request));
    yard.cluster.run_for(SECOND);
    let (before, mut served) = (yard.gauges().shard_bytes, Vec::new());
    for (at, id) in others.iter().enumerate() {
        for key in (0..80).map(|number| format!("{at}-{number}")) {
            match yard.keyed(game, id, event("line", json!(null)), &key) {
                Err(error) => assert_eq!(error.code, Code::Overloaded),
                first => served.push((id, key, first)),
            }
        }
        yard.cluster.run_for(200 * MS);
    }
    let growth = yard.gauges().shard_bytes - before;
    assert!((BUDGET * 3 / 4..BUDGET).contains(&(growth as usize)), "{growth}");
    yard.cluster.fail_over(&ann);
    for (id, key, first) in served {
        assert_eq!(yard.keyed(game, id, event("line", json!(null)), &key), first);
    }
}

#[test]
fn handlers_that_wait_for_a_failed_shard_among_others_share_one_half() {
    let mut yard = Yard::new(Capacities { suspended_handlers: 4, ..Capacities::default() });
    let (ann, failed) = (yard.hoarder("ann"), yard.cluster.object_on(2, "failed", &[]));
    let healthy = [3, 4, 5].map(|node| yard.cluster.object_on(node, "healthy", &[]));
    yard.cluster.hold(|message| matches!(message, PeerMessage::Fetch(fetch) if fetch.id.starts_with("failed")));
    for number in 0..28 {
        let friends = healthy.iter().enumerate().filter(|(at, _)| (1 + number % 7) >> at & 1 == 1).map(|(_, id)| id);
        let ids = Vec::from_iter(friends.chain([&failed]));
        yard.cluster.begin_event(&ann, "look_around", json!(ids));
    }
    yard.cluster.run_for(50 * MS);
    assert_eq!(yard.gauges().suspended_handlers, 4);
    assert_eq!(yard.cluster.event(&ann, "look", json!({ "id": healthy[0] })), Ok(json!(0)));
}

#[test]
fn the_operators_own_sleepers_have_a_bound() {
    let mut yard = Yard::small();
    let lamp = yard.hoarder("operator");
    (0..300).for_each(|_| drop(yard.cluster.event(&lamp, "relay", json!(null))));
    assert!((yard.gauges().shard_bytes as usize) < 2 * BUDGET);
    assert!((90..105).contains(&yard.gauges().suspended_handlers), "{}", yard.gauges().suspended_handlers);
}

#[test]
fn a_creator_in_the_reserve_beside_the_operators_half_leaves_others_room() {
    let mut yard = Yard::small();
    let (ann, bob, lamp) = (yard.hoarder("ann"), yard.hoarder("bob"), yard.hoarder("operator"));
    (0..55).for_each(|number| assert_eq!(yard.grow(&lamp, "stores", number), None));
    let ids = Vec::from_iter((0..100).map(|number| format_name!("{}:box{number}", yard.region)));
    let make = || Op::Create(Box::new(made_by("ann", "hoarder", json!({}))));
    ids.iter().for_each(|id| _ = yard.cluster.call(id, make()).unwrap());
    yard.cluster.run_for(SECOND);
    assert!(ids.iter().any(|id| yard.cluster.event(&ann, "stuff", json!(id)).is_err()));
    yard.cluster.run_for(SECOND);
    assert_eq!(yard.grow(&ann, "stores", 0), Some(Code::Limit));
    assert!(yard.fill(&bob, "stores", 0) > 5);
}

#[test]
fn a_failover_does_not_charge_the_operators_keys_to_creators() {
    let mut yard = Yard::small();
    let (lamp, bob, game) = (yard.hoarder("operator"), yard.hoarder("bob"), yard.game());
    for number in 0..150 {
        yard.keyed(game, &lamp, event("page", json!(null)), &format!("page{number}")).unwrap();
    }
    yard.cluster.fail_over(&lamp);
    yard.cluster.run_for(SECOND);
    assert!(yard.fill(&bob, "stores", 0) > 10);
}

#[test]
fn new_watches_ask_for_no_more_than_their_shard_has_room_for() {
    let mut yard = Yard::small();
    let (watchers, ids) = (["ann", "bob", "cy", "di"].map(|it| yard.hoarder(it)), shelves(&mut yard, 200));
    ids.iter().for_each(|id| swell(&mut yard, id));
    for (watcher, ids) in watchers.iter().zip(ids.chunks(50)) {
        yard.cluster.begin(watcher, event("follow", json!(ids)));
    }
    let replica_bytes = (0..1_000).map(|_| {
        yard.cluster.run_for(MS);
        yard.gauges().replica_bytes
    });
    let bytes = replica_bytes.max().unwrap() as usize;
    assert!((BUDGET / 8..=2 * BUDGET).contains(&bytes), "{bytes} bytes were fetched at once");
}

/// Makes objects on node 5, which keeps no copy of the yard, and is given memory enough for them to swell.
fn shelves(yard: &mut Yard, count: usize) -> Vec<Name> {
    let region = yard.cluster.id_on(5, "shelves");
    let small = std::mem::take(&mut yard.cluster.setup.capacities);
    yard.cluster.crash(5, Crash::Kill);
    yard.cluster.start(5);
    yard.cluster.setup.capacities = small;
    assert!(yard.cluster.poll_until(10 * SECOND, |cluster| cluster.owner_of(&region) == Some(5)));
    let ids = Vec::from_iter((0..count).map(|number| format_name!("{region}:{number}")));
    ids.iter().for_each(|id| _ = yard.cluster.create(id, None, json!({ "n": 0 }), &[]).unwrap());
    ids
}

fn swell(yard: &mut Yard, id: &str) {
    let set = Packed::from_json(&json!({ "load": "x".repeat(50_000) }));
    yard.cluster.call(id, Op::Write(Write { set, ..Write::default() })).unwrap();
}

#[test]
fn watches_of_objects_that_swell_are_lost_until_their_creator_has_room() {
    let mut yard = Yard::small();
    let (ann, bob, ids) = (yard.hoarder("ann"), yard.hoarder("bob"), shelves(&mut yard, 32));
    yard.cluster.event(&ann, "follow", json!(ids[2..])).unwrap();
    yard.cluster.event(&bob, "follow", json!(ids[..2])).unwrap();
    ids.iter().for_each(|id| swell(&mut yard, id));
    let lost = |yard: &mut Yard, id: &str| {
        yard.cluster.run_for(12 * SECOND);
        let state = yard.cluster.get(id).unwrap().state.to_json();
        Vec::from_iter(ids.iter().filter(|id| state[id.as_str()] == "stale"))
    };
    let (of_ann, of_bob) = (lost(&mut yard, &ann), lost(&mut yard, &bob));
    assert_eq!((of_ann.len(), of_bob.len()), (22, 0));
    assert!(yard.gauges().replicas < 20, "{} replicas", yard.gauges().replicas);

    yard.cluster.fail_over(&ann);
    yard.cluster.run_for(5 * SECOND);
    let still_lost = lost(&mut yard, &ann);
    assert_eq!(still_lost.len(), 22);
    let spare = ids[2..].iter().filter(|id| !still_lost[..5].contains(id));
    yard.cluster.event(&ann, "unfollow", json!(Vec::from_iter(spare))).unwrap();
    assert_eq!(lost(&mut yard, &ann), still_lost[5..], "a watch did not resume");
}

/// Ann watches these objects, which have more than she has room for. Also gives those whose watches are lost.
fn crowded_yard() -> (Yard, Name, Vec<Name>, Vec<Name>) {
    let mut yard = Yard::small();
    let (ann, ids) = (yard.hoarder("ann"), shelves(&mut yard, 32));
    yard.cluster.event(&ann, "follow", json!(ids)).unwrap();
    ids.iter().for_each(|id| swell(&mut yard, id));
    let lost = lost_watches(&mut yard, &ann, 2);
    assert!(lost.len() > 16, "{lost:?}");
    (yard, ann, ids, lost)
}

fn lost_watches(yard: &mut Yard, watcher: &str, after_s: u64) -> Vec<Name> {
    yard.cluster.run_for(after_s * SECOND);
    let state = yard.cluster.get(watcher).unwrap().state.to_json();
    Vec::from_iter(state.as_object().unwrap().iter().filter(|(_, code)| *code == "stale").map(|(id, _)| id.into()))
}

#[test]
fn a_creators_excess_neither_blinds_nor_ends_anothers_watch_of_the_same_object() {
    for other in ["bob", "operator"] {
        let (mut yard, _, ids, lost) = crowded_yard();
        let (other, followed) = (yard.hoarder(other), ids.iter().find(|id| !lost.contains(id)).unwrap());
        yard.cluster.event(&other, "follow", json!([lost[0], followed])).unwrap();
        assert!(lost_watches(&mut yard, &other, 1).is_empty());
        let set = Packed::from_json(&json!({ "more": "x".repeat(10_000) }));
        yard.cluster.call(followed, Op::Write(Write { set, ..Write::default() })).unwrap();
        let late = yard.hoarder("cy");
        yard.cluster.event(&late, "follow", json!(lost[1..4])).unwrap();
        assert!(lost_watches(&mut yard, &other, 1).is_empty());
    }
}

#[test]
fn a_watch_that_is_lost_for_room_hears_that_its_object_has_shrunk_or_gone() {
    let (mut yard, ann, _, lost) = crowded_yard();
    let set = Packed::from_json(&json!({ "load": "" }));
    yard.cluster.call(&lost[3], Op::Write(Write { set, ..Write::default() })).unwrap();
    yard.cluster.call(&lost[15], Op::Delete).unwrap();
    let still_lost = Vec::from_iter(lost.iter().filter(|id| ![&lost[3], &lost[15]].contains(id)).cloned());
    assert_eq!(lost_watches(&mut yard, &ann, 10), still_lost);
    assert_eq!(yard.cluster.field(&ann, &lost[15]), "not_found");
}

#[test]
fn large_replicas_that_are_read_again_and_again_lapse_when_they_crowd_their_node() {
    let mut yard = Yard::small();
    let (ann, ids) = (yard.hoarder("ann"), shelves(&mut yard, 200));
    ids.iter().for_each(|id| swell(&mut yard, id));
    for id in ids.iter().chain(&ids) {
        assert_eq!(yard.cluster.event(&ann, "look", json!({ "id": id })), Ok(json!(0)));
        yard.cluster.run_for(10 * MS);
        assert!(yard.gauges().replicas < 120, "{} replicas of 50 KB", yard.gauges().replicas);
    }
}

impl Yard {
    /// Ids of avatars in the yard's shard.
    fn avatars(&self, count: usize) -> Vec<Name> {
        let shard = self.cluster.map().shard_of(&self.region).id;
        let ids = (0..).map(|number| format_name!("player{number}"));
        ids.filter(|id| self.cluster.map().shard_of(id).id == shard).take(count).collect()
    }

    /// With 20 KB.
    fn sign_up(&mut self, avatar: &str) -> Option<Code> {
        code(self.cluster.create(avatar, None, json!({ "notes": "x".repeat(20_000) }), &[("coins", 5)]))
    }

    fn set_notes(&mut self, avatar: &str, bytes: usize) -> Option<Code> {
        let set = Packed::from_json(&json!({ "notes": "x".repeat(bytes) }));
        code(self.cluster.call(avatar, Op::Write(Write { set, ..Write::default() })))
    }
}

#[test]
fn avatars_stop_at_three_quarters_of_the_budget_and_the_gauge_shows_it_coming() {
    let mut yard = Yard::small();
    let (avatars, mut percents) = (yard.avatars(200), Vec::new());
    for avatar in &avatars {
        percents.push(yard.gauges().operators_share_percent);
        if let Some(refusal) = yard.sign_up(avatar) {
            assert_eq!(refusal, Code::Limit);
            break;
        }
    }
    let count = percents.len() - 1;
    assert!((BUDGET * 7 / 10..BUDGET * 3 / 4).contains(&(20_000 * count)), "{count}");
    assert!((49..=52).contains(&percents[count / 2]) && (98..=100).contains(&percents[count]), "{percents:?}");
    assert_eq!(yard.set_notes(&avatars[0], 60_000), Some(Code::Limit));
    let bob = yard.hoarder("bob");
    assert!(yard.fill(&bob, "stores", 0) > 10, "avatars have left creators nothing");
}

#[test]
fn the_operators_objects_stores_and_timers_stop_too_and_a_takeover_adds_no_room() {
    for how in ["objects", "stores", "timers"] {
        let mut yard = Yard::small();
        // An object's timers have a bound of their own.
        let lamps = Vec::from_iter((0..100).map(|number| format_name!("{}:lamp{number}", yard.region)));
        let make = || Op::Create(Box::new(made_by("operator", "hoarder", json!({}))));
        lamps.iter().for_each(|id| _ = yard.cluster.call(id, make()).unwrap());
        let grow_all = |yard: &mut Yard, first| {
            lamps.iter().zip(first..).filter(|(id, number)| yard.grow(id, how, *number).is_none()).count()
        };
        let count = grow_all(&mut yard, 0);
        // A store costs 2 KiB beside its keys.
        assert!((65..80).contains(&count), "{how}: {count}");
        yard.cluster.fail_over(&lamps[0]);
        assert!(grow_all(&mut yard, 100) < 2, "{how}");
    }
}

#[test]
fn creators_cannot_keep_avatars_from_half_the_budget() {
    let mut yard = Yard::small();
    for (creator, first) in [("ann", 0), ("bob", 1_000), ("cyd", 2_000)] {
        let hoarder = yard.hoarder(creator);
        yard.fill(&hoarder, "stores", first);
    }
    let count = yard.avatars(100).iter().filter(|avatar| yard.sign_up(avatar).is_none()).count();
    assert!((48..54).contains(&count), "{count}");
}

#[test]
fn a_world_with_far_too_many_avatars_opens_serves_and_can_shrink() {
    let mut yard = Yard::new(Capacities::default());
    let (avatars, lamp, bob) = (yard.avatars(301), yard.hoarder("operator"), yard.hoarder("bob"));
    avatars[1..].iter().for_each(|avatar| assert_eq!(yard.sign_up(avatar), None));
    let paid = yard.cluster.begin_event(&lamp, "pay_then_record", json!(5_000));
    yard.cluster.run_for(100 * MS);
    yard.cluster.setup.capacities.shard_bytes = BUDGET;
    yard.cluster.nodes().into_iter().for_each(|node| yard.cluster.crash(node, Crash::Kill));
    yard.cluster.nodes().into_iter().for_each(|node| yard.cluster.start(node));
    assert_eq!(code(yard.cluster.wait(paid)), None);
    assert!(yard.gauges().operators_share_percent > 350);
    assert_eq!(yard.sign_up(&avatars[0]), Some(Code::Limit));

    let pay = Transfer { to: avatars[2].clone(), give: Items::of([("coins", 5)]), take: Items::NONE };
    yard.cluster.call(&avatars[1], Op::Transfer(Box::new(pay))).unwrap();
    yard.cluster.event(&lamp, "doze", json!(null)).unwrap();
    assert_eq!(yard.grow(&bob, "stores", 0), None);
    // Some of these scripts have the full shard as their home.
    (0..20).for_each(|number| drop(yard.cluster.deploy(&format!("broom{number}"), SOURCE).unwrap()));

    yard.cluster.call(&avatars[1], Op::Delete).unwrap();
    avatars[2..250].iter().for_each(|avatar| assert_eq!(yard.set_notes(avatar, 10), None));
    assert_eq!(yard.sign_up(&avatars[0]), None);
}

/// The operators' deploys are never refused, as their avatars were not in 7cc21189.
#[test]
fn a_shard_that_has_outgrown_its_logged_reserve_gets_a_new_one_from_its_next_owner() {
    let mut yard = Yard::small();
    let bob = yard.hoarder("bob");
    let paid = yard.cluster.begin_event(&bob, "pay_then_record", json!(4_000));
    let map = yard.cluster.map().clone();
    let is_at_home = |name: &String| map.shard_of(&script_object_id("operator", name)) == map.shard_of(&yard.region);
    let names = Vec::from_iter((0..).map(|number| format!("tome{number}")).filter(is_at_home).take(80));
    // A home keeps code compressed, and this takes about 50,000 bytes even so.
    let mut random = fastrand::Rng::with_seed(0);
    let source = format!("return {{}} -- {}", String::from_iter((0..62_000).map(|_| random.char(' '..='~'))));
    names.iter().for_each(|name| drop(yard.cluster.deploy(name, &source).unwrap()));
    assert!(yard.gauges().shard_bytes as usize > BUDGET * 7 / 4 && yard.cluster.outcome(paid).is_none());
    yard.cluster.crash(1, Crash::Kill);
    assert_eq!(code(yard.cluster.wait(paid)), None);
}
