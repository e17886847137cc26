//! The cluster changes shape while it holds objects.

use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Op, Reply, Write};
use lanternfall_model::{MAP_OBJECT, MS, Map, NodeId, Packed, Principal, SECOND, ShardInfo};
use lanternfall_sim::cluster::{Address, Cluster, Crash, Fate, Setup, SimDisk, create_op, node_info};
use lanternfall_world::PeerMessage;
use serde_json::json;

const OBJECTS: usize = 40;

fn filled(nodes: u32, shards_per_node: usize) -> Cluster {
    filled_from(Setup::new(nodes, shards_per_node))
}

fn filled_from(setup: Setup) -> Cluster {
    let mut cluster = Cluster::ready(setup);
    for index in 0..OBJECTS {
        cluster.create(&format!("o{index}"), None, json!({}), &[]).unwrap();
    }
    cluster
}

fn administer(cluster: &mut Cluster, admin: Admin) -> NodeId {
    match cluster.call(MAP_OBJECT, Op::Admin(Box::new(admin))).unwrap() {
        Reply::Administered { node, .. } => node,
        other => panic!("{other:?}"),
    }
}

/// Adds to every object until `done`, and checks that each add applied once.
fn write_until(cluster: &mut Cluster, seconds: u64, done: impl Fn(&Cluster) -> bool) {
    let (deadline, mut rounds) = (cluster.now() + seconds * SECOND, 0);
    let add = Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
    while rounds == 0 || !done(cluster) {
        assert!(cluster.now() < deadline, "the cluster did not settle: {:#?}", cluster.map());
        let requests: Vec<_> = (0..OBJECTS).map(|index| cluster.begin(&format!("o{index}"), add.clone())).collect();
        requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
        cluster.run_for(200 * MS);
        rounds += 1;
    }
    for index in 0..OBJECTS {
        assert_eq!(cluster.get(&format!("o{index}")).unwrap().state.to_json()["n"], rounds);
    }
}

/// Whether exactly these nodes own `each` shards apiece, with the voters that the map names.
pub fn is_even(cluster: &Cluster, nodes: &[NodeId], each: usize) -> bool {
    let voters: Map<_, _> = cluster.map().shards.iter().map(|shard| (shard.id, &shard.members)).collect();
    voters.len() == nodes.len() * each
        && voters.values().all(|members| members.iter().all(|member| nodes.contains(member)))
        && nodes.iter().all(|node| {
            let status = cluster.host(*node).status().unwrap();
            status.owned.len() == each
                && status.groups.iter().all(|group| Some(&&group.voters) == voters.get(&group.shard))
        })
}

#[test]
fn joined_nodes_get_their_share_by_splits_and_moves() {
    let mut cluster = filled(5, 2);
    for expected in 6..=12 {
        assert_eq!(administer(&mut cluster, Admin::Join(node_info(expected))), expected);
        cluster.add_node(expected);
    }
    let nodes: Vec<_> = (1..=12).collect();
    write_until(&mut cluster, 120, |cluster| is_even(cluster, &nodes, 2));
}

#[test]
fn a_drained_node_leaves_the_map() {
    let mut cluster = filled(5, 4);
    administer(&mut cluster, Admin::Drain(2));
    write_until(&mut cluster, 120, |cluster| cluster.map().node(2).is_none() && is_even(cluster, &[1, 3, 4, 5], 5));
    let refused = cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(1)))).unwrap_err();
    assert!(refused.message.contains("fewer than 4 nodes"), "{refused}");
}

#[test]
fn a_founder_with_an_empty_disk_learns_that_a_group_has_left_all_its_founders() {
    let mut cluster = filled(4, 1);
    for node in 5..=11 {
        administer(&mut cluster, Admin::Join(node_info(node)));
        cluster.add_node(node);
    }
    assert!(cluster.poll_until(120 * SECOND, |cluster| is_even(cluster, &(1..=11).collect::<Vec<_>>(), 1)));
    (2..=4).for_each(|node| _ = administer(&mut cluster, Admin::Drain(node)));
    let is_whole = |cluster: &Cluster| {
        let kept = cluster.host(1).status().unwrap().groups.len();
        cluster.is_ready() && kept == cluster.map().shards.iter().filter(|shard| shard.members.contains(&1)).count()
    };
    write_until(&mut cluster, 120, |cluster| cluster.map().nodes.len() == 8 && is_whole(cluster));
    let has_left = |shard: &ShardInfo| shard.id < 4 && !shard.members.contains(&1);
    assert!(cluster.map().shards.iter().any(has_left), "{:#?}", cluster.map());
    for node in 1..=4 {
        cluster.crash(node, Crash::PowerLoss);
        cluster.host_mut(node).is_scrapped = node != 1;
    }
    cluster.host_mut(1).disk = SimDisk::default();
    cluster.start(1);
    assert!(cluster.poll_until(20 * SECOND, is_whole), "{:#?}", cluster.host(1).status().unwrap().groups);
}

#[test]
fn a_dead_nodes_copies_are_rebuilt_and_it_gets_them_back() {
    let mut cluster = filled(5, 4);
    let dead = cluster.owner_of(MAP_OBJECT).unwrap();
    cluster.crash(dead, Crash::PowerLoss);
    let rest: Vec<_> = (1..=5).filter(|node| *node != dead).collect();
    write_until(&mut cluster, 120, |cluster| is_even(cluster, &rest, 5));
    cluster.start(dead);
    assert!(cluster.poll_until(120 * SECOND, |cluster| is_even(cluster, &[1, 2, 3, 4, 5], 4)), "{:#?}", cluster.map());
}

#[test]
fn a_node_that_joins_and_never_starts_holds_up_no_other_move() {
    let mut cluster = filled(5, 2);
    administer(&mut cluster, Admin::Join(node_info(6)));
    administer(&mut cluster, Admin::Join(node_info(7)));
    cluster.add_node(7);
    write_until(&mut cluster, 120, |cluster| {
        let started = [1, 2, 3, 4, 5, 7];
        let keeps = |node: &NodeId| cluster.host(*node).status().unwrap().groups.len();
        cluster.map().plan.down == [6]
            && cluster.map().shards.iter().all(|shard| !shard.members.contains(&6))
            && started.iter().map(keeps).sum::<usize>() == 4 * cluster.map().shards.len()
            && cluster.is_ready()
    });
}

#[test]
fn a_shard_whose_move_was_called_off_still_returns_to_its_preferred_owner() {
    // The joiner never starts, so only its first moves begin. Which those are depends on the order of the reports.
    let promising = |seed| {
        let mut cluster = filled_from(Setup { seed, ..Setup::new(5, 3) });
        administer(&mut cluster, Admin::Join(node_info(6)));
        let is_promised = |cluster: &Cluster| cluster.map().shards.iter().any(|shard| shard.members[0] == 6);
        cluster.poll_until(20 * SECOND, is_promised).then_some(cluster)
    };
    assert!((0..8).filter_map(promising).map(call_off_and_pause_each_node).count() >= 2, "too few promised a shard");
}

fn call_off_and_pause_each_node(mut cluster: Cluster) {
    cluster.run_for(2 * SECOND);
    administer(&mut cluster, Admin::Drain(6));
    assert!(cluster.poll_until(120 * SECOND, |cluster| cluster.map().node(6).is_none()), "{:#?}", cluster.map());

    let is_at_home = |cluster: &Cluster| {
        let is_preferred = |it: &ShardInfo| cluster.owner_of(&cluster.id_in(it.id, "o")) == Some(it.members[0]);
        cluster.map().shards.iter().all(is_preferred)
    };
    for node in 1..=5 {
        cluster.pause_machine(node, SECOND);
        cluster.run_for(2 * SECOND);
        assert!(cluster.poll_until(20 * SECOND, is_at_home), "node {node} has not got its shards back");
    }
}

#[test]
fn a_new_client_finds_an_owner_whose_replacement_is_dead() {
    let mut cluster = filled(5, 4);
    cluster.crash(1, Crash::PowerLoss);
    administer(&mut cluster, Admin::Drain(2));
    cluster.run_for(5 * SECOND);
    let is_owner_unlisted =
        |id: &String| cluster.owner_of(id) == Some(2) && !cluster.map().shard_of(id).members.contains(&2);
    let id = (0..OBJECTS).map(|index| format!("o{index}")).find(is_owner_unlisted).expect("a move waits for node 1");
    let client = cluster.add_client(Principal::operator(), false);
    let add = Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
    let write = cluster.submit(client, Call::new(id, add).timeout_ms(1_000));
    cluster.wait(write).unwrap();
}

#[test]
fn events_and_failover_go_on_with_the_directory_down() {
    let mut cluster = filled(12, 1);
    let keepers = cluster.map().shard_of(MAP_OBJECT).members.clone();
    keepers.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    let is_apart = |id: &String| cluster.map().shard_of(id).members.iter().all(|node| !keepers.contains(node));
    let apart: Vec<String> = (0..OBJECTS).map(|index| format!("o{index}")).filter(is_apart).collect();
    cluster.run_for(40 * SECOND);
    assert_eq!(cluster.owner_of(MAP_OBJECT), None);

    let (owner, killed_at) = (cluster.owner_of(&apart[0]).unwrap(), cluster.now());
    cluster.crash(owner, Crash::PowerLoss);
    let add = Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
    for id in &apart {
        cluster.call(id, add.clone()).unwrap();
        assert_eq!(cluster.get(id).unwrap().state.to_json()["n"], 1);
    }
    assert!(cluster.now() - killed_at < SECOND);
}

#[test]
fn a_client_that_hears_of_a_split_before_the_owner_makes_it_is_still_served() {
    let mut cluster = filled(5, 1);
    // The owner of shard 0 gets no map, so only the client knows.
    assert_ne!(cluster.owner_of(MAP_OBJECT), Some(1));
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::Feed(_) | PeerMessage::Bulletin(_) | PeerMessage::Fetched { .. })
            if packet.to == 1.into() =>
        {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    for node in 6..=10 {
        administer(&mut cluster, Admin::Join(node_info(node)));
    }
    let whole = cluster.setup.map.last_slot(0);
    assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.map().last_slot(0) < whole));
    let (map, client) = (cluster.map().clone(), cluster.add_client(Principal::operator(), false));
    let id_in = |shard| (0..).map(|n| format!("new{n}")).find(|id| map.shard_of(id).id == shard).unwrap();
    let mut create = |id| cluster.submit(client, Call::new(id, create_op(None, json!({}), &[])).timeout_ms(20_000));
    let (upper, lower) = (create(id_in(map.shard_at(whole).id)), create(id_in(0)));
    cluster.wait(lower).unwrap();
    cluster.run_for(SECOND);
    assert!(cluster.outcome(upper).is_none());
    cluster.stop_intercepting();
    cluster.wait(upper).unwrap();
}

#[test]
fn a_node_with_an_old_map_does_not_take_its_own_shard_for_the_directory() {
    let mut cluster = filled(4, 1);
    let (home, first) = (cluster.owner_of(MAP_OBJECT).unwrap(), cluster.map().shard_of(MAP_OBJECT).id);
    for node in 5..=16 {
        administer(&mut cluster, Admin::Join(node_info(node)));
        cluster.add_node(node);
    }
    assert!(cluster.poll_until(120 * SECOND, |cluster| is_even(cluster, &(1..=16).collect::<Vec<_>>(), 1)));
    assert_ne!(cluster.map().shard_of(MAP_OBJECT).id, first);
    cluster.crash(home, Crash::PowerLoss);
    cluster.host_mut(home).forget_map();
    let lose = |cluster: &mut Cluster, is_lost: fn(&PeerMessage) -> bool| {
        cluster.intercept(move |packet| {
            let is_for_home = packet.is_between_nodes() && packet.to == Address::Node(home);
            if is_for_home && packet.messages().iter().any(is_lost) { Fate::Drop } else { Fate::Pass }
        });
    };
    lose(&mut cluster, |message| matches!(message, PeerMessage::Bulletin(_)));
    cluster.start(home);
    let owns_first = |cluster: &Cluster| cluster.host(home).status().unwrap().owned.iter().any(|it| it.shard == first);
    assert!(cluster.poll_until(20 * SECOND, owns_first));
    cluster.run_for(10 * SECOND);
    // In a quiet cluster, no one may have a reason to tell it.
    lose(&mut cluster, |message| matches!(message, PeerMessage::Owner { .. } | PeerMessage::NotOwner { .. }));
    assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.host(home).map().version == cluster.map().version));
}

#[test]
fn an_emptied_node_is_not_ready_while_a_group_that_it_is_leaving_still_counts_on_it() {
    let mut cluster = filled(6, 1);
    let leaver = cluster.owner_of(MAP_OBJECT).unwrap() % 6 + 1;
    // Its replacements never get their copies.
    cluster.intercept(move |packet| match packet.peer_message() {
        Some(message) if packet.to != Address::Node(leaver) && format!("{message:?}").contains("Chunk(") => Fate::Drop,
        _ => Fate::Pass,
    });
    administer(&mut cluster, Admin::Drain(leaver));
    cluster.run_for(SECOND);
    cluster.crash(leaver, Crash::PowerLoss);
    cluster.host_mut(leaver).disk = SimDisk::default();
    cluster.start(leaver);
    cluster.run_for(SECOND);
    assert!(!cluster.poll_until(5 * SECOND, |cluster| cluster.host(leaver).status().unwrap().ready));
    cluster.stop_intercepting();
    write_until(&mut cluster, 60, |cluster| cluster.map().node(leaver).is_none());
}

#[test]
fn a_split_that_needs_a_member_who_is_far_behind_is_still_saved() {
    let mut cluster = Cluster::ready(Setup { snapshot_after_bytes: 2 << 10, ..Setup::new(5, 1) });
    let (id, [owner, behind, dead, _]) =
        (cluster.id_in(0, "o"), [0, 1, 2, 3].map(|at| cluster.map().shards[0].members[at]));
    cluster.create(&id, None, json!({}), &[]).unwrap();
    cluster.network.cut(&[owner], &[behind]);
    cluster.run_for(3 * SECOND);
    for n in 0..20 {
        let set = Packed::from_json(&json!({ "n": n, format!("text{n}"): "x".repeat(1_000) }));
        cluster.call(&id, Op::Write(Write { set, ..Write::default() })).unwrap();
    }
    cluster.network.slow(&[owner], &[dead], 20 * MS);
    (6..=10).for_each(|node| _ = cluster.begin(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node))))));
    let is_splitting = |cluster: &Cluster| cluster.host(owner).status().unwrap().owned.iter().all(|it| it.shard != 0);
    assert!(cluster.run_until(10 * SECOND, is_splitting));
    cluster.crash(dead, Crash::PowerLoss);
    cluster.network.heal();
    assert_eq!(cluster.get(&id).unwrap().state.to_json()["n"], 19);
}

#[test]
fn the_last_founder_rejoins_on_an_empty_folder_after_its_copies_have_gone_to_others() {
    let mut cluster = Cluster::ready(Setup::new(4, 1));
    for joiner in 5..=8 {
        administer(&mut cluster, Admin::Join(node_info(joiner)));
        cluster.add_node(joiner);
    }
    crate::lost::drain(&mut cluster, &[2, 3, 4]);
    (1..=4).for_each(|founder| cluster.crash(founder, Crash::PowerLoss));
    cluster.host_mut(1).empty_folder();
    cluster.run_for(60 * SECOND);
    cluster.start(1);
    assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.host(1).status().is_some_and(|status| status.ready)));
}
