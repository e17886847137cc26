//! Who waits behind a paused handler, and for how long.

use crate::strangers::code;
use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Supply, Write};
use lanternfall_model::{Code, Items, MS, Name, NodeId, Packed, SECOND};
use lanternfall_sim::cluster::{Crash, Fate, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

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

impl Hall {
    fn new() -> Hall {
        let mut cluster = world_of(Setup::new(9, 1));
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

    fn begin(&mut self, op: Op) -> RequestId {
        self.cluster.begin(&self.door, op)
    }

    fn begin_within(&mut self, timeout_ms: u32, op: Op) -> RequestId {
        self.cluster.submit(0, Call::new(self.door.clone(), op).timeout_ms(timeout_ms))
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
fn a_scripts_write_and_call_do_not_wait_behind_its_sends() {
    let mut hall = Hall::new();
    hall.lose_far_shard();
    for _ in 0..2 {
        hall.cluster.event(&hall.near, "forward", json!({ "to": hall.door, "read": hall.far })).unwrap();
    }
    let paint = hall.cluster.begin_event(&hall.near, "paint", json!(hall.door));
    hall.assert_prompt(paint);
    assert_eq!(hall.trail(), "painted");
}

#[test]
fn an_avatars_events_keep_their_order_when_a_burn_waits_among_them() {
    for ends_first in ["burn", "handler"] {
        let mut hall = Hall::new();
        hall.cluster.hold(|it| matches!(it, PeerMessage::Commit { .. }));
        let offer = lanternfall_model::Offer { give: Items::of([("coins", 1)]), want: Items::NONE };
        hall.cluster.call(&hall.near, event_op("buy", json!(null), Some(&hall.door), Some(offer))).unwrap();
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
