//! Who waits behind a paused handler, and for how long.

use crate::strangers::code;
use crate::world::{World, world, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Key, Op, Supply, Transfer, Write};
use lanternfall_model::{Code, Items, MS, Name, NodeId, OPERATOR, Offer, Packed, Principal, SECOND, script_object_id};
use lanternfall_sim::cluster::{Crash, Fate, RequestId, create_op, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Map, json};

struct Hall {
    cluster: Cluster,
    door: Name,
    /// On a node that stays well, and on one that may be lost.
    near: Name,
    far: Name,
}

fn object(cluster: &mut Cluster, node: NodeId, name: &str) -> Name {
    let id = cluster.id_on(node, name);
    cluster.create(&id, Some("door"), json!({ "touches": 0, "trail": "" }), &[("coins", 10)]).unwrap();
    assert!(cluster.poll_until(5 * SECOND, |cluster| cluster.owner_of(&id) == Some(node)));
    id
}

fn touch(avatar: Option<&str>, read: &str, note: &str) -> Op {
    event_op("touch", json!({ "read": read, "note": note }), avatar, None)
}

fn buy(handler: &str, buyer: &str, lock: Option<&str>) -> Op {
    event_op(handler, json!(lock), Some(buyer), Some(Offer::new(Items::of([("coins", 1)]), Items::NONE)))
}

impl Hall {
    fn new() -> Hall {
        // A burn waits for as long as these stories hold its verdict back.
        Hall::with(Capacities { line_patience: SECOND, ..Capacities::default() })
    }

    fn with(capacities: Capacities) -> Hall {
        let mut cluster = world_of(Setup { capacities, ..Setup::new(9, 1) });
        cluster.deploy("door", include_str!("lines.luau")).unwrap();
        let [door, near, far] = [(1, "door"), (2, "near"), (7, "far")].map(|(node, id)| object(&mut cluster, node, id));
        Hall { cluster, door, near, far }
    }

    fn lose_far_shard(&mut self) {
        [7, 8].into_iter().for_each(|node| self.cluster.crash(node, Crash::Kill));
    }

    fn hold_reads_of_far(&mut self) {
        self.cluster.hold(|it| matches!(it, PeerMessage::Fetched { view, .. } if view.id.starts_with("far")));
    }

    fn deploy_upgrade(&mut self, body: &str) {
        let upgrade = format!("door.state_version = 2 function door._upgrade() {body} end return door");
        self.cluster.deploy("door", &include_str!("lines.luau").replace("return door", &upgrade)).unwrap();
    }

    fn begin(&mut self, op: Op) -> RequestId {
        self.cluster.begin(&self.door, op)
    }

    fn begin_within(&mut self, timeout_ms: u32, op: Op) -> RequestId {
        self.cluster.submit(0, Call::new(self.door.clone(), op).timeout_ms(timeout_ms))
    }

    fn begin_keyed(&mut self, timeout_ms: u32, op: Op) -> RequestId {
        self.cluster.submit(0, Call::new(self.door.clone(), op).timeout_ms(timeout_ms).key(Key::Caller("order".into())))
    }

    fn suspended(&self) -> u64 {
        self.cluster.host(1).status().unwrap().gauges.suspended_handlers
    }

    fn assert_prompt(&mut self, request: RequestId) {
        self.cluster.run_for(100 * MS);
        assert!(matches!(self.cluster.outcome(request), Some(Ok(_))), "{:?}", self.cluster.outcome(request));
    }

    fn trail(&mut self) -> String {
        self.cluster.field(&self.door, "trail").as_str().unwrap().into()
    }
}

#[test]
fn only_its_own_avatars_events_wait_behind_a_paused_handler() {
    let mut hall = Hall::new();
    hall.lose_far_shard();
    for avatar in [Some("ada"), Some("bo"), None, None] {
        hall.begin(touch(avatar, &hall.far, "lost "));
    }
    let behind = hall.begin(touch(Some("ada"), &hall.near, "ada "));
    let write = Op::Write(Write { set: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
    for op in [touch(Some("cy"), &hall.near, "cy "), touch(None, &hall.near, "none "), write, Op::Get { items: true }] {
        let request = hall.begin(op);
        hall.assert_prompt(request);
    }
    assert!(hall.cluster.outcome(behind).is_none());
    hall.cluster.wait(behind).unwrap();
    assert_eq!(hall.trail(), "cy none ada ");
}

#[test]
fn a_scripts_write_and_call_wait_behind_its_send_only_until_that_has_failed() {
    let mut hall = Hall::new();
    hall.lose_far_shard();
    let lost = json!({ "to": hall.door, "read": hall.far, "timeout_ms": 500 });
    for _ in 0..2 {
        hall.cluster.event(&hall.near, "forward", lost.clone()).unwrap();
    }
    let paint = hall.cluster.begin_event(&hall.near, "paint", json!(hall.door));
    hall.cluster.run_for(400 * MS);
    assert!(hall.cluster.outcome(paint).is_none());
    hall.cluster.run_for(100 * MS);
    hall.assert_prompt(paint);
    assert_eq!(hall.trail(), "painted");
}

#[test]
fn a_scripts_write_does_not_wait_behind_more_slow_calls_than_its_window_holds() {
    let mut hall = Hall::with(Capacities { letter_window: 2, ..Capacities::default() });
    let rings: Vec<_> = (0..7).map(|_| hall.cluster.begin_event(&hall.near, "ring", json!(hall.door))).collect();
    let paint = hall.cluster.begin_event(&hall.near, "paint", json!(hall.door));
    hall.assert_prompt(paint);
    assert!(rings.into_iter().all(|ring| hall.cluster.wait(ring).is_ok()));
    assert_eq!(hall.trail(), format!("painted{}", "woke".repeat(7)));
}

#[test]
fn an_avatars_events_keep_their_order_when_a_burn_waits_among_them() {
    for ends_first in ["burn", "handler"] {
        let mut hall = Hall::new();
        hall.cluster.hold(|it| matches!(it, PeerMessage::Commit { .. }));
        hall.cluster.call(&hall.near, buy("buy", &hall.door, None)).unwrap();
        let is_far = |it: &PeerMessage| matches!(it, PeerMessage::Fetched { view, .. } if view.id.starts_with("far"));
        let is_commit = |it: &PeerMessage| matches!(it, PeerMessage::Commit { .. });
        hall.cluster.steer(move |it| if is_far(it) || is_commit(it) { Fate::Hold } else { Fate::Pass });
        let note = |text| event_op("note", json!(text), Some("ada"), None);
        let burn = Op::Supply(Box::new(Supply { burn: Items::of([("coins", 10)]), ..Supply::default() }));
        let sent = [touch(Some("ada"), &hall.far, "1"), note("2"), burn, note("3")].map(|op| hall.begin(op));
        hall.cluster.run_for(50 * MS);
        let is_later = if ends_first == "burn" { is_far } else { is_commit };
        hall.cluster.steer(move |it| if is_later(it) { Fate::Hold } else { Fate::Pass });
        hall.cluster.release_held();
        hall.begin(note("4"));
        hall.cluster.run_for(50 * MS);
        hall.cluster.let_go();
        assert_eq!(sent.map(|it| code(hall.cluster.wait(it))), [None, None, Some(Code::Insufficient), None]);
        assert_eq!(hall.trail(), "1234");
    }
}

#[test]
fn a_request_in_a_line_is_dropped_at_its_deadline() {
    let mut hall = Hall::new();
    hall.hold_reads_of_far();
    hall.begin(touch(Some("ada"), &hall.far, "first "));
    let hasty = hall.begin_within(200, event_op("note", json!("hasty "), Some("ada"), None));
    hall.begin(event_op("note", json!("patient "), Some("ada"), None));
    assert_eq!(code(hall.cluster.wait(hasty)), Some(Code::Timeout));
    hall.cluster.run_for(20 * MS);
    hall.cluster.let_go();
    assert_eq!(hall.trail(), "first patient ");
}

#[test]
fn a_line_refuses_at_once_those_that_it_could_not_serve_in_time() {
    let mut hall = Hall::new();
    hall.cluster.network.slow(&[1], &[7], 20 * MS);
    let sent: Vec<_> = (0..100).map(|_| hall.begin_within(1_000, touch(Some("ada"), &hall.far, ""))).collect();
    hall.cluster.run_for(200 * MS);
    let refused =
        sent.iter().filter(|it| matches!(hall.cluster.outcome(**it), Some(Err(it)) if it.code == Code::Overloaded));
    assert!(refused.count() >= 70);
    let served = sent.iter().filter(|it| hall.cluster.wait(**it).is_ok()).count();
    assert!(served >= 20, "{served}");
}

#[test]
fn a_few_slow_turns_among_quick_ones_make_a_line_refuse_no_one() {
    let mut hall = Hall::new();
    hall.hold_reads_of_far();
    let slow = event_op("touch", json!({ "read": hall.far, "timeout_ms": 200 }), Some("ada"), None);
    let quick = event_op("note", json!("."), Some("ada"), None);
    let ops = [(&slow, 1), (&quick, 20), (&slow, 3), (&quick, 20)].map(|(op, times)| vec![op.clone(); times]);
    let sent: Vec<_> = ops.concat().into_iter().map(|op| hall.begin_within(2_000, op)).collect();
    let codes: Vec<_> = sent.into_iter().map(|it| code(hall.cluster.wait(it))).collect();
    assert!(!codes.contains(&Some(Code::Overloaded)), "{codes:?}");
    assert_eq!(hall.trail(), ".".repeat(40));
}

#[test]
fn a_buyer_is_not_charged_after_its_deadline_whatever_it_waited_for() {
    for awaited in ["a vote", "a lock", "a claim"] {
        let mut hall = Hall::new();
        match awaited {
            "a vote" => hall.cluster.hold(|it| matches!(it, PeerMessage::Vote { .. })),
            "a lock" => _ = hall.begin(event_op("hold", json!(1_000), None, None)),
            _ => _ = hall.begin(event_op("count_slowly", json!(hall.near), None, None)),
        }
        let op = buy("buy", &hall.far, (awaited == "a lock").then_some("till"));
        let hasty = hall.begin_keyed(300, op.clone());
        hall.cluster.run_for(250 * MS);
        let suspended = hall.suspended();
        assert_eq!(code(hall.cluster.wait(hasty)), Some(Code::Timeout), "{awaited}");
        hall.cluster.run_for(50 * MS);
        assert_eq!(hall.suspended(), suspended - 1, "{awaited}");
        hall.cluster.let_go();
        assert_eq!(hall.cluster.count(&hall.far, "coins"), 10, "{awaited}");

        let again = hall.begin_keyed(300, op);
        hall.assert_prompt(again);
        assert_eq!(hall.cluster.count(&hall.far, "coins"), 9, "{awaited}");
    }
}

#[test]
fn a_resend_under_the_same_key_keeps_its_request_alive() {
    let mut hall = Hall::new();
    hall.cluster.hold(|it| matches!(it, PeerMessage::Vote { .. }));
    let [_, patient] = [300, 5_000].map(|timeout_ms| hall.begin_keyed(timeout_ms, buy("buy", &hall.far, None)));
    hall.cluster.run_for(SECOND);
    hall.cluster.let_go();
    hall.assert_prompt(patient);
    assert_eq!(hall.cluster.count(&hall.far, "coins"), 9);
}

#[test]
fn a_handler_that_sleeps_or_has_had_an_effect_outlives_its_deadline() {
    let mut hall = Hall::new();
    hall.begin_within(100, event_op("later", json!(500), None, None));
    hall.begin_within(100, event_op("count_slowly", json!(hall.near), None, None));
    hall.cluster.run_for(2 * SECOND);
    assert_eq!((hall.trail(), hall.cluster.field(&hall.door, "touches")), ("woke".into(), json!(100)));
}

#[test]
fn a_stall_that_cannot_keep_up_sheds_load_and_sells_nothing_late() {
    let mut hall = Hall::new();
    let buyers: Vec<_> = (0..60).map(|n| object(&mut hall.cluster, 7, &format!("buyer{n}-"))).collect();
    hall.cluster.network.slow(&[1], &[7], 20 * MS);
    hall.begin(event_op("count_slowly", json!(hall.near), None, None));
    let mut sent = Vec::new();
    for buyer in buyers.iter().cycle().take(600) {
        sent.push(hall.begin_within(500, buy("buy_counted", buyer, None)));
        hall.cluster.run_for(5 * MS);
    }
    hall.cluster.run_for(600 * MS);
    assert_eq!(hall.suspended(), 0);
    let sold = hall.cluster.count(&hall.door, "coins") - 10;
    hall.cluster.run_for(5 * SECOND);
    assert_eq!(hall.cluster.count(&hall.door, "coins") - 10, sold);
    let served = sent.iter().filter(|it| hall.cluster.wait(**it).is_ok()).count() as u64;
    assert!(served >= 40 && (served..=served + 10).contains(&sold), "{served} served, {sold} sold");
}

#[test]
fn plain_requests_keep_their_place_behind_an_upgrade_unless_it_has_to_wait() {
    for (waits, trail) in [(false, "written"), (true, "writtennoted")] {
        let mut hall = Hall::new();
        let body = if waits { format!("world.read('{}')", hall.far) } else { String::new() };
        hall.deploy_upgrade(&body);
        hall.cluster.run_for(SECOND);
        hall.hold_reads_of_far();
        hall.begin(event_op("note", json!("noted"), None, None));
        for _ in 0..2 {
            let write = Write { set: Packed::from_json(&json!({ "trail": "written" })), ..Write::default() };
            let write = hall.begin(Op::Write(write));
            hall.assert_prompt(write);
        }
        hall.cluster.let_go();
        assert_eq!(hall.trail(), trail);
    }
}

/// The door's next event meets an upgrade that sleeps. Its node takes a step every 2 ms, so much happens in one.
fn hall_with_upgrade(sleep_ms: u64) -> Hall {
    let mut hall = Hall::new();
    hall.deploy_upgrade(&format!("world.sleep({sleep_ms})"));
    hall.cluster.run_for(SECOND);
    (hall.cluster.setup.step_delay, hall.cluster.setup.step_gap) = (MS, 2 * MS);
    hall
}

fn set_trail(trail: &str) -> Op {
    Op::Write(Write { set: Packed::from_json(&json!({ "trail": trail })), ..Write::default() })
}

/// Sends writes between two events, and calls `meanwhile` until the last is answered.
fn pass_a_short_upgrade(mut hall: Hall, is_taken_over: bool, meanwhile: impl Fn(&mut Hall)) {
    // Reads of so large a state outlast a step, and the upgrade ends among them.
    let ballast = Map::from_iter((0..2_000).map(|n| (format!("field{n}"), json!(n))));
    let ballast = hall.begin(Op::Write(Write { set: Packed::from_json(&ballast.into()), ..Write::default() }));
    hall.cluster.wait(ballast).unwrap();
    if is_taken_over {
        hall.cluster.crash(1, Crash::Kill);
    }
    hall.begin(event_op("note", json!(""), None, None));
    for n in 1..=300 {
        hall.begin(Op::Get { items: false });
        hall.begin(set_trail(&n.to_string()));
    }
    let last = hall.begin(event_op("note", json!(" last"), None, None));
    while hall.cluster.outcome(last).is_none() {
        meanwhile(&mut hall);
        hall.cluster.run_for(MS);
    }
    hall.cluster.run_for(SECOND);
    assert_eq!(hall.trail(), "300 last");
}

#[test]
fn writes_that_pass_a_short_upgrade_are_not_overtaken_by_a_later_event() {
    pass_a_short_upgrade(hall_with_upgrade(1), false, |_| {});
}

#[test]
fn writes_that_pass_an_upgrade_keep_their_order_while_a_new_owner_sorts_its_backlog() {
    for sleep_ms in [1, 5, 12, 25] {
        let mut hall = hall_with_upgrade(sleep_ms);
        let hasty = hall.cluster.add_client(Principal::operator(), false);
        pass_a_short_upgrade(hall, true, |hall| {
            let read = Call::new(hall.door.clone(), Op::Get { items: false }).timeout_ms(100);
            if hall.cluster.owner_of(&hall.door).is_some() {
                (0..50).for_each(|_| _ = hall.cluster.submit(hasty, read.clone()));
            }
        });
    }
}

#[test]
fn a_write_behind_a_burn_is_not_overtaken_when_its_verdict_comes_as_an_upgrade_ends() {
    for verdict_ms in 85..110 {
        let mut hall = hall_with_upgrade(100);
        hall.cluster.hold(|it| matches!(it, PeerMessage::Commit { .. }));
        let gift = Transfer { to: hall.door.clone(), give: Items::of([("coins", 1)]), take: Items::NONE };
        hall.cluster.begin(&hall.far.clone(), Op::Transfer(Box::new(gift)));
        hall.cluster.await_held();
        hall.begin(event_op("note", json!(""), None, None));
        hall.begin(Op::Supply(Box::new(Supply { burn: Items::of([("coins", 11)]), ..Supply::default() })));
        hall.begin(set_trail("written"));
        hall.begin(event_op("note", json!(" last"), None, None));
        hall.cluster.run_for(verdict_ms * MS);
        hall.cluster.let_go();
        assert_eq!(hall.trail(), "written last", "with the verdict at {verdict_ms} ms");
    }
}

#[test]
fn a_send_that_waits_for_an_upgrade_is_not_passed_by_one_that_finds_their_line_taken() {
    let mut hall = Hall::new();
    let tell = |hall: &mut Hall, name: &str, args: &str, then_ms: u64| {
        hall.cluster.event(&hall.near, "tell", json!({ "to": hall.door, "name": name, "args": args })).unwrap();
        hall.cluster.run_for(then_ms * MS);
    };
    let far = hall.far.clone();
    hall.hold_reads_of_far();
    hall.begin(event_op("doze", json!(null), None, None));
    tell(&mut hall, "dawdle", &far, 50);
    hall.deploy_upgrade("");
    hall.cluster.run_for(100 * MS);
    tell(&mut hall, "note", "2", 500);
    tell(&mut hall, "note", "3", 500);
    // This finds that the upgrade would wait too long, and opens the door to the earlier code.
    hall.cluster.event(&hall.door, "note", json!("")).unwrap();
    hall.cluster.let_go();
    hall.cluster.run_for(SECOND);
    // The first has slept, and so has left its lane.
    assert_eq!(hall.trail(), "231");
}

#[test]
fn a_create_that_is_given_up_while_its_script_is_fetched_leaves_its_id_free() {
    let mut hall = Hall::new();
    let home = hall.cluster.owner_of(&script_object_id(OPERATOR, "kit")).unwrap();
    let id = hall.cluster.id_on(home % 9 + 1, "new");
    hall.cluster.hold(|it| matches!(it, PeerMessage::Fetched { .. } | PeerMessage::Feed(_) | PeerMessage::WantCopy(_)));
    let create = || create_op(Some("kit"), json!({}), &[]);
    for _ in 0..25 {
        hall.cluster.submit(0, Call::new(id.clone(), create()).timeout_ms(50));
        hall.cluster.run_for(100 * MS);
    }
    hall.cluster.let_go();
    assert_eq!(hall.cluster.get(&id).unwrap_err().code, Code::NotFound);
    hall.cluster.call(&id, create()).unwrap();
}

const NAPPER: &str = r#"
return {
    nap = function(self)
        local n = self.state.n
        world.sleep(200, { hold = false })
        self.state.n = n + 1
    end,
    count = function(self) self.state.n += 1 end,
    pay = function(self, event)
        self.state.n += 1
        world.call(event.args, "dawdle")
    end,
    dawdle = function(self)
        world.sleep(1500)
        world.call(self.id, "count")
    end,
}"#;

#[test]
fn a_sleeper_that_starts_again_keeps_back_no_write_of_its_client() {
    let mut cluster = world();
    cluster.deploy("napper", NAPPER).unwrap();
    let [shop, bank] = [1, 2].map(|node| cluster.id_on(node, "napper"));
    for id in [&shop, &bank] {
        cluster.create(id, Some("napper"), json!({ "n": 0 }), &[]).unwrap();
    }
    let rival = cluster.add_client(Principal::operator(), false);
    cluster.hold(|message| matches!(message, PeerMessage::Question(_)));
    let events = ["nap", "pay"].map(|name| cluster.begin(&shop, event_op(name, json!(bank), None, None)));
    let sign = Write { set: Packed::from_json(&json!({ "sign": "open" })), ..Write::default() };
    // The second joins the line only when the first has left it, and so behind the sleeper.
    let [_, write] = [sign.clone(), sign].map(|write| cluster.begin(&shop, Op::Write(write)));
    cluster.run_for(20 * MS);
    let count = cluster.submit(rival, Call::new(shop.clone(), event_op("count", json!(null), None, None)));
    cluster.wait(count).unwrap();
    cluster.run_for(300 * MS);
    assert_eq!(cluster.outcome(write), None, "it stays behind the event that asks");
    cluster.let_go();
    cluster.run_for(100 * MS);
    assert!(matches!(cluster.outcome(write), Some(Ok(_))), "it clashes with no holder");
    events.into_iter().for_each(|event| _ = cluster.wait(event).unwrap());
    assert_eq!(cluster.field(&shop, "n"), json!(3));
}
