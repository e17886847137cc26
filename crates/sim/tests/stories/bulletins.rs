//! How changes of the map and revocations reach nodes and clients, and what they cost.

use lanternfall_client::Call;
use lanternfall_model::directory::{Bulletin, MapNews};
use lanternfall_model::protocol::{Admin, Op, ToClient};
use lanternfall_model::{MAP_OBJECT, MS, NodeId, Principal, SECOND, wire};
use lanternfall_sim::cluster::{Address, Cluster, Crash, Fate, Setup, event_op, node_info};
use lanternfall_world::{Feed, PeerMessage};
use serde_json::json;
use std::{cell::RefCell, rc::Rc};

fn order(cluster: &mut Cluster, admin: Admin) {
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(admin))).unwrap();
}

fn revoked_at(cluster: &mut Cluster, node: NodeId) -> Vec<u64> {
    let mut numbers = Vec::from(cluster.host_mut(node).node_mut().unwrap().directory().revoked);
    numbers.sort_unstable();
    numbers
}

/// Every bulletin that a node or client is sent from now on.
fn record_bulletins(cluster: &mut Cluster) -> Rc<RefCell<Vec<Bulletin>>> {
    let bulletins = Rc::<RefCell<Vec<Bulletin>>>::default();
    let seen = bulletins.clone();
    cluster.observe(move |packet| match (packet.from, packet.to) {
        (Address::Node(_), Address::Node(_)) => packet.messages().into_iter().for_each(|message| {
            if let PeerMessage::Bulletin(bulletin) = message {
                seen.borrow_mut().push(bulletin);
            }
        }),
        (Address::Node(_), _) => packet.messages().into_iter().for_each(|message| {
            if let ToClient::Map(news) = message {
                seen.borrow_mut().push(Bulletin::Map(news));
            }
        }),
        _ => {}
    });
    bulletins
}

#[test]
fn no_change_and_no_failover_sends_anyone_the_whole_map() {
    let mut cluster = Cluster::ready(Setup::on_machines(48, 8, 4));
    let bulletins = record_bulletins(&mut cluster);
    order(&mut cluster, Admin::Revoke(77));
    cluster.run_for(SECOND);
    assert_eq!(cluster.map().version, 1);
    assert_eq!(bulletins.take().len(), 47);

    order(&mut cluster, Admin::Join(node_info(49)));
    cluster.add_node(49);
    order(&mut cluster, Admin::Drain(7));
    assert!(cluster.poll_until(60 * SECOND, |cluster| cluster.map().node(7).is_none()));
    cluster.run_for(10 * SECOND);
    assert!(cluster.nodes().iter().all(|node| cluster.host(*node).map() == cluster.map()));
    assert_eq!(revoked_at(&mut cluster, 49), [77]);
    let sent = bulletins.take();
    assert!(!sent.iter().any(|bulletin| matches!(bulletin, Bulletin::Map(MapNews::Whole(_)))));
    let for_each_node = sent.iter().map(|bulletin| wire::encode(bulletin).len()).sum::<usize>() / 49;
    assert!(for_each_node < wire::encode(cluster.map()).len(), "{for_each_node} bytes");

    cluster.crash(cluster.owner_of(MAP_OBJECT).unwrap(), Crash::PowerLoss);
    cluster.run_for(5 * SECOND);
    assert!(cluster.owner_of(MAP_OBJECT).is_some());
    assert!(matches!(bulletins.take()[..], [Bulletin::Map(MapNews::Changes(_))]), "only the client was behind");
}

#[test]
fn what_a_director_saved_and_told_no_one_is_told_by_the_next() {
    let mut cluster = Cluster::ready(Setup::new(8, 1));
    let director = cluster.owner_of(MAP_OBJECT).unwrap();
    cluster.intercept(move |packet| match packet.peer_message() {
        Some(PeerMessage::Bulletin(_)) if packet.from == director.into() => Fate::Stall,
        _ => Fate::Pass,
    });
    let revocation = cluster.begin(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(77))));
    order(&mut cluster, Admin::Join(node_info(9)));
    assert!(cluster.outcome(revocation).is_none(), "no other node has saved it");
    cluster.crash(director, Crash::PowerLoss);
    let bulletins = record_bulletins(&mut cluster);
    assert!(cluster.poll_until(SECOND, |cluster| cluster.owner_of(MAP_OBJECT).is_some()));
    cluster.run_for(50 * MS);
    for node in (1..=8).filter(|node| *node != director) {
        assert!(cluster.host(node).map().node(9).is_some());
        assert_eq!(revoked_at(&mut cluster, node), [77]);
    }
    assert!(bulletins.borrow().iter().all(Bulletin::is_brief));
}

#[test]
fn a_node_that_missed_a_revocation_gets_it_with_the_directory_down() {
    let mut cluster = Cluster::ready(Setup::new(12, 1));
    let keepers = cluster.map().shard_of(MAP_OBJECT).members.clone();
    let absent = (1..=12).find(|node| !keepers.contains(node)).unwrap();
    cluster.crash(absent, Crash::PowerLoss);
    order(&mut cluster, Admin::Revoke(77));
    cluster.run_for(100 * MS);
    keepers.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    cluster.start(absent);
    cluster.run_for(10 * SECOND);
    assert_eq!(revoked_at(&mut cluster, absent), [77]);
}

#[test]
fn a_change_of_the_map_sends_nothing_again_to_the_shards_that_it_leaves_alone() {
    let mut cluster = Cluster::ready(Setup::new(16, 1));
    cluster.deploy("teller", "return { tell = function(_, event) world.send(event.args, 'hear', 1) end }").unwrap();
    let (sender, receiver) = (cluster.id_on(11, "o"), cluster.id_on(12, "o"));
    cluster.create(&sender, Some("teller"), json!({}), &[]).unwrap();
    cluster.run_for(SECOND);
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::Letters(_) | PeerMessage::Fetch(_)) if packet.to == 12.into() => Fate::Stall,
        _ => Fate::Pass,
    });
    let sendings = Rc::new(RefCell::new(0));
    let seen = sendings.clone();
    cluster.observe(move |packet| {
        let is_letter = |message: &&PeerMessage| matches!(message, PeerMessage::Letters(it) if !it.letters.is_empty());
        *seen.borrow_mut() += packet.messages().iter().filter(|_| packet.is_between_nodes()).filter(is_letter).count();
    });
    cluster.event(&sender, "tell", json!(receiver)).unwrap();
    order(&mut cluster, Admin::Join(node_info(17)));
    cluster.run_for(SECOND / 4);
    assert_eq!((cluster.host(11).map().nodes.len(), sendings.take()), (17, 1));
}

#[test]
fn a_drain_moves_its_copies_despite_a_broken_shard_elsewhere_and_ends_once_that_is_heard() {
    let mut cluster = Cluster::ready(Setup::new(24, 1));
    let director = cluster.owner_of(MAP_OBJECT).unwrap();
    let ahead = |steps: NodeId| (director - 1 + steps) % 24 + 1;
    [8, 9].into_iter().for_each(|steps| cluster.crash(ahead(steps), Crash::PowerLoss));
    // The next director never hears of the shards that those two kept.
    cluster.pause(director, SECOND);
    cluster.run_for(5 * SECOND);
    order(&mut cluster, Admin::Drain(ahead(18)));
    assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.host(ahead(18)).status().unwrap().groups.is_empty()));
    cluster.run_for(20 * SECOND);
    assert!(cluster.map().node(ahead(18)).is_some(), "the broken shard may count on it");
    cluster.start(ahead(8));
    assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.map().node(ahead(18)).is_none()));
}

#[test]
fn after_a_failover_a_subscriber_is_not_sent_the_object_that_it_holds() {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    let (id, client) = (cluster.id_on(1, "o"), cluster.add_client(Principal::operator(), false));
    cluster.deploy("reader", "return { look = function(_, event) return world.read(event.args).state.n end }").unwrap();
    let reader = cluster.id_on(5, "reader");
    cluster.create(&reader, Some("reader"), json!({}), &[]).unwrap();
    cluster.create(&id, None, json!({ "n": 1 }), &[]).unwrap();
    let look = |cluster: &mut Cluster| {
        let request = cluster.submit(client, Call::new(&*reader, event_op("look", json!(id), None, None)));
        let seen = cluster.wait_for_result(request).unwrap();
        cluster.run_for(300 * MS);
        seen
    };
    (0..2).for_each(|_| assert_eq!(look(&mut cluster), 1));
    let firsts = Rc::new(RefCell::new(Vec::new()));
    let (seen, watched) = (firsts.clone(), id.clone());
    cluster.observe(move |packet| {
        for message in packet.messages().into_iter().filter(|_| packet.is_between_nodes()) {
            if let PeerMessage::Feed(Feed::First { view, .. }) = message {
                seen.borrow_mut().extend((view.id == watched).then_some(view.object.is_some()));
            }
        }
    });
    cluster.crash(1, Crash::PowerLoss);
    cluster.run_for(SECOND);
    assert_eq!((look(&mut cluster), firsts.take()), (json!(1), vec![false]));
    let fetches = |cluster: &Cluster| cluster.host(5).status().unwrap().counters.fetches;
    let before = fetches(&cluster);
    assert_eq!((look(&mut cluster), fetches(&cluster)), (json!(1), before));
}
