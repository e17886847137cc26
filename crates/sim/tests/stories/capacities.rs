//! Sessions that are full of outcomes which their senders have not reported as heard.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::{Address, Crash, Fate, event_op};
use lanternfall_world::PeerMessage;
use serde_json::json;

#[test]
fn a_read_is_served_by_a_new_owner_whose_session_is_full_of_later_writes() {
    let capacities = Capacities { unheard_requests: 4, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let (read, written) = (cluster.object_on(1, "read", &[]), cluster.object_on(1, "written", &[]));
    cluster.run_for(SECOND);
    cluster.intercept(|packet| if matches!(packet.to, Address::Client(_)) { Fate::Drop } else { Fate::Pass });
    // Only the events are logged. The next owner has less room than they need.
    let mut requests = vec![cluster.begin(&read, Op::Get { items: false })];
    requests.extend([(); 3].map(|()| cluster.begin_event(&written, "add", json!(null))));
    cluster.run_for(50 * MS);
    cluster.setup.capacities.unheard_requests = 3;
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    cluster.stop_intercepting();
    requests.extend([(); 20].map(|()| cluster.begin_event(&written, "add", json!(null))));
    let began = cluster.now();
    requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
    assert!(cluster.now() - began < 10 * SECOND);
    assert_eq!(cluster.field(&written, "n"), 23);
}

#[test]
fn sends_from_before_a_split_all_arrive_though_their_session_fills() {
    let capacities = Capacities { unheard_bytes: 500, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    cluster.deploy("sender", "return { go = function(_, event) world.send(event.args, 'add') end }").unwrap();
    let (sender, receiver) = (cluster.id_on(1, "sender"), cluster.object_on(2, "receiver", &[]));
    cluster.create(&sender, Some("sender"), json!({}), &[]).unwrap();
    cluster.event(&sender, "go", json!(receiver)).unwrap();
    cluster.run_for(SECOND);
    cluster.steer(|message| if matches!(message, PeerMessage::Letters(_)) { Fate::Drop } else { Fate::Pass });
    (0..30).for_each(|_| drop(cluster.event(&sender, "go", json!(receiver)).unwrap()));
    cluster.join_five();
    assert!(cluster.poll_until(60 * SECOND, |cluster| cluster.map().shards.len() == 10 && cluster.is_ready()));
    cluster.stop_intercepting();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.field(&receiver, "n"), 31);
}

/// Bug 4708. The owner's deadlines allow for clocks that drift, so they come a little after the client's.
#[test]
fn a_session_that_is_full_of_requests_that_time_out_has_room_soon_after() {
    let source = "return {
        hold = function(self) self.state.n += 1; world.sleep(30000, { hold = true }) end,
        poll = function(self) return self.state.n end,
    }";
    let capacities = Capacities { unheard_requests: 4, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    cluster.deploy("desk", source).unwrap();
    let (desk, other) = (cluster.id_on(1, "desk"), cluster.object_on(1, "other", &[]));
    cluster.create(&desk, Some("desk"), json!({ "n": 0 }), &[]).unwrap();
    cluster.begin_event(&desk, "hold", json!(null));
    for _ in 0..3 {
        cluster.submit(0, Call::new(desk.clone(), event_op("poll", json!(null), None, None)).timeout_ms(10_000));
    }
    let given_up_at = cluster.now() + 10 * SECOND;
    cluster.event(&other, "add", json!(null)).unwrap();
    assert!((given_up_at..given_up_at + 250 * MS).contains(&cluster.now()), "at {}", cluster.now());
}
