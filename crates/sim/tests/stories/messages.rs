//! What listens cost, how a feed makes room, and how regions' streams begin.

use lanternfall_client::Call;
use lanternfall_client::session::{Event, RegionUpdate};
use lanternfall_model::limits::Capacities;
use lanternfall_model::messages::feed_id;
use lanternfall_model::presence::{Placing, Regions};
use lanternfall_model::protocol::{Op, Reply, ToClient, ToNode};
use lanternfall_model::space::Frame;
use lanternfall_model::streams::{Ask, News, Part, Round};
use lanternfall_model::{Code, MS, OPERATOR, Principal, Role, SECOND, wire};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Address, Fate, Setup, create_op};
use lanternfall_world::{Listening, PeerMessage};
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

const FAN: &str = "
    return {
        cry = function(_, event) world.emit('news', event.args) end,
        keep = function(_, event) world.emit('news', event.args, { keep = true }) end,
        whisper = function(self, event) world.emit('psst', event.args, { to = self.state.to or 'ada' }) end,
        _init = function(self) if self.state.heard then world.listen('stage:crier', 'news', '_hear') end end,
        _hear = function(self, event) self.state.heard ..= event.args.data end,
        _missed = function(self) self.state.heard ..= '?' end,
    }";

fn stage(capacities: Capacities) -> Cluster {
    let mut cluster = Cluster::ready(Setup { capacities, ..Setup::new(5, 4) });
    cluster.deploy("fan", FAN).unwrap();
    cluster.create("stage:crier", Some("fan"), json!({}), &[]).unwrap();
    cluster
}

fn create_all(cluster: &mut Cluster, ids: &[String], op: Op) {
    let begun = Vec::from_iter(ids.iter().map(|id| cluster.begin(id, op.clone())));
    begun.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
    cluster.run_for(SECOND);
}

#[test]
fn a_crowd_hears_every_cry_in_order_from_one_copy_for_each_node() {
    let mut cluster = stage(Capacities::default());
    let fans = Vec::from_iter((0..2_000).map(|number| format!("row{}:fan{number}", number % 200)));
    create_all(&mut cluster, &fans, create_op(Some("fan"), json!({ "heard": "" }), &[]));
    let copies = Rc::new(Cell::new(0));
    let counted = copies.clone();
    cluster.observe(move |packet| {
        let is_copy =
            |it: &PeerMessage| matches!(it, PeerMessage::Listening(it) if matches!(**it, Listening::Emit { .. }));
        if packet.is_between_nodes() {
            counted.set(counted.get() + packet.messages().into_iter().filter(is_copy).count());
        }
    });
    for digit in 0..10 {
        cluster.event("stage:crier", "cry", json!(digit)).unwrap();
    }
    cluster.run_for(SECOND);
    assert_eq!(copies.get(), 10 * 4);
    for fan in fans {
        assert_eq!(cluster.get(&fan).unwrap().state.to_json()["heard"], "0123456789");
    }
}

#[test]
fn a_new_listener_whose_clock_stands_still_while_it_asks_is_told_of_the_gap() {
    for frozen_ms in [30, 60, 120, 180, 500] {
        let mut cluster = Cluster::ready(Setup { checks_contract: false, ..Setup::new(5, 1) });
        cluster.deploy("fan", FAN).unwrap();
        cluster.create("stage:crier", Some("fan"), json!({}), &[]).unwrap();
        cluster.run_for(5 * SECOND);
        let node = cluster.owner_of("stage:crier").unwrap() % 5 + 1;
        let fan = cluster.id_on(node, "fan");
        cluster.intercept(|packet| {
            let is_question = |it: &PeerMessage| matches!(it, PeerMessage::Listening(_));
            if packet.is_between_nodes() && packet.messages().iter().any(is_question) { Fate::Hold } else { Fate::Pass }
        });
        cluster.create(&fan, Some("fan"), json!({ "heard": "" }), &[]).unwrap();
        assert!(cluster.run_until(SECOND, |cluster| !cluster.held().is_empty()));
        cluster.run_for(10 * MS);
        cluster.event("stage:crier", "cry", json!("a")).unwrap();
        cluster.set_drift(node, -999_999);
        cluster.pause_machine(node, frozen_ms * MS);
        cluster.run_for(frozen_ms * MS);
        cluster.set_drift(node, 0);
        cluster.stop_intercepting();
        cluster.release_held();
        cluster.run_for(5 * SECOND);
        let heard = cluster.get(&fan).unwrap().state.to_json()["heard"].clone();
        assert!(heard.as_str().unwrap().starts_with('?'), "{heard} after {frozen_ms} ms");
    }
}

#[test]
fn a_full_feed_drops_its_oldest_entries_and_tells_a_reader_who_lacks_them() {
    let mut cluster = stage(Capacities { feed_bytes: 32 << 10, ..Capacities::default() });
    for _ in 0..10 {
        cluster.event("stage:crier", "keep", json!("x".repeat(9_000))).unwrap();
    }
    cluster.run_for(100 * MS);
    let mut numbers_after = |after| match cluster.call(&feed_id(OPERATOR), Op::Feed { after, limit: 100 }) {
        Ok(Reply::Feed(page)) => Ok(Vec::from_iter(page.entries.iter().map(|entry| entry.number))),
        other => Err(other.unwrap_err().code),
    };
    assert_eq!([None, Some(7)].map(&mut numbers_after), [Ok(vec![8, 9, 10]), Ok(vec![8, 9, 10])]);
    assert_eq!([Some(6), Some(10)].map(numbers_after), [Err(Code::Expired), Ok(vec![])]);
}

#[test]
fn an_owner_shows_a_large_region_only_as_fast_as_its_client_reads() {
    let mut cluster = stage(Capacities { step_bytes: 4_000, ..Capacities::default() });
    let crates = Vec::from_iter((0..500).map(|number| format!("dock:crate{number}")));
    create_all(&mut cluster, &crates, create_op(None, json!({ "label": "x".repeat(200) }), &[]));
    cluster.follow_region(0, 1, "dock");
    assert!(cluster.run_until(SECOND, |cluster| !cluster.followed(0).is_empty()));
    cluster.run_for(cluster.network.delay / 2);
    assert!(cluster.followed(0).len() < 20);
    cluster.run_for(SECOND);
    assert_eq!(cluster.followed(0).len(), 501);
    assert!(matches!(cluster.followed(0)[500].1, Event::Region { update: Ok(RegionUpdate::Synced { .. }), .. }));
}

#[test]
fn a_game_server_that_asks_for_anothers_avatar_is_shown_nothing() {
    let mut cluster = stage(Capacities::default());
    cluster.create("ada", None, json!({}), &[]).unwrap();
    cluster.call("ada", Op::Place(Box::new(Placing::to("south")))).unwrap();
    let holder = Principal { regions: Regions::of(["north"]).unwrap(), ..Principal::new(Role::Game, "north".into()) };
    let (client, heard) = (cluster.add_client(holder, false), Rc::new(RefCell::new(Vec::new())));
    let (noted, reign) = (heard.clone(), Rc::new(Cell::new(0)));
    let learnt = reign.clone();
    cluster.observe(move |packet| {
        for message in if packet.to == Address::Client(client) { packet.messages() } else { Vec::new() } {
            match message {
                ToClient::Owner { reign, .. } => learnt.set(reign),
                ToClient::Stream(_, news) => noted.borrow_mut().push(news),
                _ => {}
            }
        }
    });
    let (shard, owner) = (cluster.map().shard_of("ada").id, cluster.owner_of("ada").unwrap());
    // The first only finds out the reign.
    for (part, within) in (1..).zip([None, None, Some("south"), Some("north")]) {
        let wanted =
            Part { region: "ada".into(), within: within.map(Into::into), acting_for: Some(Principal::operator()) };
        let ask = ToNode::Stream(Round { shard, part, number: 1 }, Ask::Begin(reign.get(), Box::new(wanted)));
        cluster.send_raw(client, owner, wire::encode(&ask));
        cluster.run_for(100 * MS);
    }
    assert!(matches!(heard.borrow()[..], [News::Refused(_), News::Refused(_), News::Away]), "{heard:?}");
}

#[test]
fn a_refused_stream_costs_the_regions_own_server_nothing() {
    let mut cluster = stage(Capacities::default());
    cluster.follow_region(0, 1, "south");
    cluster.run_for(SECOND);
    let rosters = Rc::new(Cell::new(0));
    let counted = rosters.clone();
    cluster.observe(move |packet| {
        let is_roster = |it: &ToClient| matches!(it, ToClient::Stream(_, News::Avatars(_)));
        if packet.to == Address::Client(0) {
            counted.set(counted.get() + packet.messages().into_iter().filter(is_roster).count());
        }
    });
    let holder = Principal { regions: Regions::of(["north"]).unwrap(), ..Principal::new(Role::Game, "north".into()) };
    let stranger = cluster.add_client(holder, false);
    cluster.follow_region(stranger, 1, "south");
    cluster.run_for(SECOND);
    assert!(matches!(cluster.followed(stranger)[0].1, Event::Region { update: Err(_), .. }));
    assert_eq!(rosters.get(), 0);
}

#[test]
fn a_player_cannot_sign_up_under_the_name_of_a_region_in_use() {
    let mut cluster = stage(Capacities::default());
    cluster.create("ada", None, json!({}), &[]).unwrap();
    cluster.call("ada", Op::Place(Box::new(Placing::to("south")))).unwrap();
    let positions = [("ada", [0.0; 3])].into_iter().collect();
    cluster.call("stage", Op::Frame(Box::new(Frame { number: 1, positions }))).unwrap();
    cluster.run_for(SECOND);
    let login = cluster.add_client(Principal::new(Role::Login, "gatehouse".into()), false);
    let refusals = ["south", "stage", "bo"].map(|name| {
        let request = cluster.submit(login, Call::new(name, create_op(None, json!({}), &[])));
        cluster.wait(request).err().map(|error| error.code)
    });
    assert_eq!(refusals, [Some(Code::Exists), Some(Code::Exists), None]);
}

#[test]
fn a_send_with_a_reply_is_refused_rather_than_passed_in_a_full_line() {
    let mut cluster = stage(Capacities { parked_per_object: 4, ..Capacities::default() });
    let clerk = "return {
        _init = function(self) world.sleep(self.state.opens_in_ms) end,
        post = function()
            world.send('hall:clerk', 'file', 0, { reply = '_reply' })
            for n = 1, 9 do world.send('hall:clerk', 'file', n) end
        end,
        file = function(self, event) self.state.trail ..= event.args end,
        _reply = function(self, event) self.state.trail = event.args.error.code end,
    }";
    cluster.deploy("clerk", clerk).unwrap();
    for (id, opens_in_ms) in [("yard:guest", 1), ("hall:clerk", 3_000)] {
        cluster.create(id, Some("clerk"), json!({ "trail": "", "opens_in_ms": opens_in_ms }), &[]).unwrap();
    }
    cluster.event("yard:guest", "post", json!(null)).unwrap();
    cluster.run_for(5 * SECOND);
    let trails = ["hall:clerk", "yard:guest"].map(|id| cluster.get(id).unwrap().state.to_json()["trail"].clone());
    assert_eq!(trails, ["123456789", "overloaded"]);
}

/// The outboxes are tiny, and ada is in a region that gets no letters.
fn with_stalled_region() -> Cluster {
    let mut cluster = stage(Capacities { queued_messages: 4, ..Capacities::default() });
    let taken = ["ada", "stage:crier"].map(|id| cluster.owner_of(id));
    let mut regions = (0..).map(|number| format!("pier{number}"));
    let region = regions.find(|region| !taken.contains(&cluster.owner_of(region))).unwrap();
    cluster.create("ada", None, json!({}), &[]).unwrap();
    cluster.call("ada", Op::Place(Box::new(Placing::to(&region)))).unwrap();
    cluster.follow_region(0, 1, &region);
    cluster.run_for(SECOND);
    let shard = cluster.map().shard_of(&region).id;
    cluster.intercept(move |packet| {
        let is_for_region = |it: &PeerMessage| matches!(it, PeerMessage::Letters(letters) if letters.to == shard);
        if packet.is_between_nodes() && packet.messages().iter().any(is_for_region) { Fate::Hold } else { Fate::Pass }
    });
    cluster
}

#[test]
fn emits_for_a_stalled_region_leave_room_for_other_letters() {
    let mut cluster = with_stalled_region();
    let shard = |id: &str| cluster.map().shard_of(id).id;
    let bo = (0..).map(|number| format!("bo{number}")).find(|name| shard(name) == shard("ada")).unwrap();
    cluster.create(&bo, None, json!({}), &[]).unwrap();
    cluster.call(&bo, Op::Place(Box::new(Placing::to("stage")))).unwrap();
    let greet = "world.emit('hello', nil, { to = event.args }) world.write(event.args, { add = { greetings = 1 } })";
    cluster.deploy("usher", &format!("return {{ greet = function(self, event) {greet} end }}")).unwrap();
    cluster.create("stage:usher", Some("usher"), json!({}), &[]).unwrap();
    let refusal = (0..20).find_map(|number| {
        cluster.run_for(200 * MS);
        cluster.event("stage:crier", "whisper", json!(number)).err()
    });
    assert_eq!(refusal.unwrap().code, Code::Overloaded);
    for _ in 0..8 {
        cluster.event("stage:usher", "greet", json!(bo)).unwrap();
        cluster.run_for(200 * MS);
    }
    assert_eq!(cluster.get(&bo).unwrap().state.to_json()["greetings"], 8);
}

#[test]
fn an_emit_for_an_avatar_that_meets_a_full_outbox_waits_with_its_sender() {
    let mut cluster = with_stalled_region();
    let taken = ["ada", "stage:crier"].map(|id| cluster.owner_of(id));
    for number in 0..6 {
        cluster.event("stage:crier", "whisper", json!(number)).unwrap();
        cluster.run_for(20 * MS);
    }
    let queued = taken.map(|node| cluster.host(node.unwrap()).status().unwrap().gauges.queued_messages);
    assert_eq!(queued, [4, 2]);
    cluster.stop_intercepting();
    cluster.release_held();
    cluster.run_for(5 * SECOND);
    assert_eq!(emits_heard(&mut cluster), [0, 1, 2, 3, 4, 5]);
}

fn emits_heard(cluster: &mut Cluster) -> Vec<serde_json::Value> {
    let data = |event: &Event| match event {
        Event::Region { update: Ok(RegionUpdate::Emit(emit)), .. } => Some(emit.data.to_json()),
        _ => None,
    };
    cluster.followed(0).iter().filter_map(|(_, event)| data(event)).collect()
}

#[test]
fn two_outboxes_that_are_full_of_emits_for_each_others_avatars_both_drain() {
    let mut cluster = stage(Capacities { queued_messages: 4, ..Capacities::default() });
    let name_beside = |cluster: &Cluster, id: &str, is_near: bool| {
        let shard = |id: &str| cluster.map().shard_of(id).id;
        (0..).map(|number| format!("{id}{number}")).find(|name| (shard(name) == shard(id)) == is_near).unwrap()
    };
    let far = name_beside(&cluster, "ada", false);
    // Each avatar stays in a region of the other's shard, so its emits must go back the way that the other's come.
    let stays = [("ada", name_beside(&cluster, &far, true)), (&far, name_beside(&cluster, "ada", true))];
    for (stream, (avatar, region)) in (1..).zip(&stays) {
        cluster.create(avatar, None, json!({}), &[]).unwrap();
        cluster.call(avatar, Op::Place(Box::new(Placing::to(region)))).unwrap();
        cluster.create(&format!("{region}:crier"), Some("fan"), json!({ "to": avatar }), &[]).unwrap();
        cluster.follow_region(0, stream, region);
    }
    cluster.run_for(SECOND);
    cluster.intercept(|packet| {
        let has_letters = || packet.messages().iter().any(|it| matches!(it, PeerMessage::Letters(_)));
        if packet.is_between_nodes() && has_letters() { Fate::Hold } else { Fate::Pass }
    });
    for (_, region) in &stays {
        let mut whisper = || cluster.event(&format!("{region}:crier"), "whisper", json!(1));
        (0..4).for_each(|_| drop(whisper().unwrap()));
        assert_eq!(whisper().unwrap_err().code, Code::Overloaded);
    }
    cluster.stop_intercepting();
    cluster.release_held();
    cluster.run_for(5 * SECOND);
    assert_eq!(emits_heard(&mut cluster), [1; 8]);
}
