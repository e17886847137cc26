//! Disks that are replaced, that die, or that come from another world, and when a node says that it is ready.

use lanternfall_log::World;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, Name, NodeId, SECOND, Set, ShardId};
use lanternfall_sim::cluster::{Address, Cluster, Crash, Fate, Packet, Setup, Space, create_op, node_info};
use lanternfall_world::{FOUNDING_WAIT, PeerMessage};
use serde_json::json;

/// One object in each shard.
pub fn fill(cluster: &mut Cluster) -> Vec<Name> {
    let ids = Vec::from_iter(cluster.map().shards.iter().map(|shard| cluster.id_in(shard.id, "purse")));
    ids.iter().for_each(|id| drop(cluster.create(id, None, json!({ "saved": true }), &[]).unwrap()));
    ids
}

fn filled(setup: Setup) -> (Cluster, Vec<Name>) {
    let mut cluster = Cluster::ready(setup);
    let ids = fill(&mut cluster);
    (cluster, ids)
}

#[track_caller]
pub fn assert_all_served(cluster: &mut Cluster, ids: &[Name]) {
    for id in ids {
        assert_eq!(cluster.get(id).unwrap().state.to_json(), json!({ "saved": true }));
    }
}

fn is_ready(cluster: &Cluster, node: NodeId) -> bool {
    cluster.host(node).status().is_some_and(|status| status.ready)
}

#[track_caller]
pub fn await_ready(cluster: &mut Cluster) {
    assert!(cluster.poll_until(60 * SECOND, Cluster::is_ready), "{:#?}", cluster.story);
}

pub fn replace_disks(cluster: &mut Cluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.crash(node, Crash::Kill);
        cluster.host_mut(node).empty_folder();
    }
    nodes.iter().for_each(|node| cluster.start(*node));
}

fn holders(cluster: &Cluster, shard: ShardId) -> Vec<NodeId> {
    let holds = |node: &NodeId| {
        let groups = cluster.host(*node).status().map(|status| status.groups);
        groups.into_iter().flatten().any(|group| group.shard == shard && group.term > 0)
    };
    cluster.nodes().into_iter().filter(holds).collect()
}

/// Shard 0 has left nodes 1 to 4, which founded it.
fn with_a_moved_shard() -> (Cluster, Vec<Name>) {
    let (mut cluster, ids) = filled(Setup::new(8, 4));
    cluster.crash(1, Crash::Kill);
    cluster.run_for(45 * SECOND);
    cluster.start(1);
    cluster.run_for(20 * SECOND);
    assert_eq!(holders(&cluster, 0), [5, 6, 7, 8]);
    (cluster, ids)
}

fn assert_founders_alone_serve_nothing_of_shard_0(cluster: &mut Cluster, ids: &[Name]) {
    cluster.run_for(3 * SECOND);
    assert_eq!(holders(cluster, 0), [0; 0], "the shard was founded again");
    assert_ne!(cluster.get(&ids[0]).unwrap_err().code, Code::NotFound);
    assert!(cluster.call(&cluster.id_in(0, "new"), create_op(None, json!({}), &[])).is_err());
    (5..=8).for_each(|node| cluster.start(node));
    await_ready(cluster);
}

#[test]
fn founders_whose_disks_were_replaced_in_turn_do_not_found_a_moved_shard_again() {
    let (mut cluster, ids) = with_a_moved_shard();
    for node in 1..=4 {
        replace_disks(&mut cluster, &[node]);
        await_ready(&mut cluster);
    }
    (1..=8).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    for node in 1..=4 {
        cluster.host_mut(node).forget_map();
        cluster.start(node);
    }
    assert_founders_alone_serve_nothing_of_shard_0(&mut cluster, &ids);
    assert_all_served(&mut cluster, &ids);
}

#[test]
fn four_blank_founders_found_nothing_while_the_others_are_away_or_once_they_are_back() {
    let (mut cluster, _) = filled(Setup::new(8, 1));
    cluster.run_for(3 * SECOND);
    (5..=8).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    replace_disks(&mut cluster, &[1, 2, 3, 4]);
    assert_eq!(cluster.found(12 * SECOND), Err(vec![5, 6, 7, 8]));
    (5..=8).for_each(|node| cluster.start(node));
    cluster.run_for(10 * SECOND);
    assert_eq!(holders(&cluster, 0), [0; 0], "the shard was founded again");
}

/// Its seats and its map are ahead of a new world's.
fn earlier_world(setup: Setup) -> Cluster {
    let mut earlier = Cluster::ready(Setup { seed: 99, ..setup });
    for node in 2..=4 {
        replace_disks(&mut earlier, &[node]);
        await_ready(&mut earlier);
    }
    earlier.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(100))))).unwrap();
    earlier.run_for(SECOND);
    earlier
}

#[test]
fn a_folder_from_an_earlier_world_is_refused_by_name_and_harms_nothing() {
    for setup in [Setup::new(4, 4), Setup::on_machines(8, 4, 2)] {
        let earlier = earlier_world(setup.clone());
        let (mut cluster, ids) = filled(setup);
        cluster.crash(1, Crash::Kill);
        cluster.host_mut(1).take_folder_of(earlier.host(1));
        cluster.start(1);
        cluster.run_for(5 * SECOND);
        assert_all_served(&mut cluster, &ids);
        assert!(cluster.nodes()[1..].iter().all(|node| cluster.host(*node).map().version == 1), "its map has spread");
        assert!(!cluster.host(1).is_up());
        assert!(cluster.story.iter().any(|(_, line)| line.contains("node 1 stops: this folder is from another world")));
        assert!(cluster.story.iter().any(|(_, line)| line.contains("node 1's folder is from world")));
        replace_disks(&mut cluster, &[1]);
        await_ready(&mut cluster);
    }
}

#[test]
fn founders_that_are_all_blank_enter_the_world_of_a_joiner_that_is_running() {
    for seed in 0..6 {
        let (mut cluster, _) = filled(Setup { seed, ..Setup::new(4, 1) });
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(5))))).unwrap();
        cluster.add_node(5);
        cluster.run_for(5 * SECOND);
        (1..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
        cluster.setup.founding_wait = FOUNDING_WAIT;
        cluster.run_for(10 * SECOND + seed * 70 * MS);
        replace_disks(&mut cluster, &[1, 2, 3, 4]);
        cluster.found(5 * SECOND).unwrap();
        cluster.run_for(5 * SECOND);
        assert!(cluster.host(5).is_up() && (1..=4).all(|node| !is_ready(&cluster, node)), "there is a second world");
    }
}

#[test]
fn founders_that_are_all_blank_found_no_second_world_beside_their_joiners() {
    let (mut cluster, ids) = filled(Setup::new(4, 1));
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(5))))).unwrap();
    cluster.add_node(5);
    cluster.run_for(5 * SECOND);
    cluster.crash(5, Crash::PowerLoss);
    replace_disks(&mut cluster, &[1, 2, 3, 4]);
    cluster.run_for(120 * SECOND);
    assert_eq!(holders(&cluster, 0), [0; 0], "a second world would deny {ids:?}");
}

/// A world as a release would have founded it, after these nodes have asked to join.
pub fn unnamed(setup: Setup, joiners: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::new(setup);
    for node in cluster.nodes() {
        cluster.host_mut(node).node_mut().unwrap().log().enter_world(World::with_id(World::UNNAMED));
    }
    await_ready(&mut cluster);
    for &joiner in joiners {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(joiner))))).unwrap();
    }
    cluster.run_for(3 * SECOND);
    cluster
}

#[test]
fn an_earlier_worlds_map_does_not_spread_in_a_world_that_a_release_founded() {
    for (setup, joiners) in [Setup::new(4, 1), Setup::on_machines(8, 4, 1)]
        .into_iter()
        .flat_map(|setup| [&[][..], &[60], &[60, 61, 62]].map(|joiners| (setup.clone(), joiners)))
    {
        let earlier = unnamed(Setup { seed: 1, ..setup.clone() }, &[50]);
        let mut cluster = unnamed(Setup { seed: 2, ..setup }, joiners);
        cluster.crash(1, Crash::Kill);
        cluster.host_mut(1).take_folder_of(earlier.host(1));
        cluster.start(1);
        cluster.run_for(10 * SECOND);
        let stranger = node_info(50).address;
        for node in cluster.nodes().into_iter().filter(|node| cluster.host(*node).is_up()) {
            assert!(cluster.host(node).map().nodes.iter().all(|it| it.address != stranger), "its map has spread");
        }
        assert!(cluster.nodes()[1..].iter().all(|node| cluster.host(*node).is_up()));
        cluster.create("after", None, json!({}), &[]).unwrap();
    }
}

#[test]
fn a_world_that_a_release_founded_starts_again_with_maps_of_any_age() {
    let mut cluster = unnamed(Setup::on_machines(8, 4, 1), &[]);
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(9))))).unwrap();
    cluster.add_node(9);
    cluster.run_for(10 * SECOND);
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    [1, 2, 9].into_iter().for_each(|node| cluster.host_mut(node).forget_map());
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    await_ready(&mut cluster);
    assert!(cluster.nodes().into_iter().all(|node| cluster.host(node).map() == cluster.map()));
}

fn doubled_shards(cluster: &Cluster) -> usize {
    let groups = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status()).flat_map(|it| it.groups);
    let machines = |voters: &[NodeId]| Set::from_iter(voters.iter().map(|node| cluster.host(*node).machine)).len();
    let owned = groups.filter(|group| group.caught_up && machines(&group.voters) < 4);
    Set::from_iter(owned.map(|group| group.shard)).len()
}

#[test]
fn a_mended_machine_is_ready_only_once_no_shard_has_two_copies_on_another() {
    let (mut cluster, ids) = filled(Setup::on_machines(8, 4, 2));
    for machine in 1..=4 {
        let nodes = cluster.machine(machine).nodes.clone();
        nodes.iter().for_each(|node| cluster.crash(*node, Crash::Kill));
        cluster.run_for(45 * SECOND);
        assert!(doubled_shards(&cluster) > 0);
        assert!(cluster.nodes().iter().all(|node| nodes.contains(node) || is_ready(&cluster, *node)));
        replace_disks(&mut cluster, &nodes);
        let says_why = |cluster: &Cluster, node: &NodeId| {
            cluster.host(*node).status().and_then(|it| it.why_unready).is_some_and(|it| it.contains("two copies"))
        };
        assert!(cluster.poll_until(60 * SECOND, |cluster| nodes.iter().any(|node| says_why(cluster, node))));
        assert!(cluster.poll_until(60 * SECOND, |cluster| nodes.iter().all(|node| is_ready(cluster, *node))));
        assert_eq!(doubled_shards(&cluster), 0, "machine {machine} is ready too soon");
    }
    assert_all_served(&mut cluster, &ids);
}

#[test]
fn a_node_whose_disk_takes_no_writes_is_not_ready_and_is_replaced_until_it_does() {
    let (mut cluster, ids) = filled(Setup::new(6, 2));
    cluster.host_mut(1).disk.space = Space::FullEvenInPlace;
    let member_of = |cluster: &Cluster| cluster.map().shards.iter().filter(|it| it.members.contains(&1)).count();
    let kept = cluster.map().shards.iter().find(|shard| shard.members[1..].contains(&1)).unwrap().id;
    cluster.create(&cluster.id_in(kept, "more"), None, json!({}), &[]).unwrap();
    cluster.run_for(2500 * MS);
    assert!(!is_ready(&cluster, 1), "it is ready with no disk");
    cluster.run_for(45 * SECOND);
    assert_eq!((is_ready(&cluster, 1), member_of(&cluster)), (false, 0));
    cluster.crash(2, Crash::Kill);
    cluster.run_for(2 * SECOND);
    for shard in 0..ids.len() as ShardId {
        cluster.create(&cluster.id_in(shard, "later"), None, json!({}), &[]).unwrap();
    }
    cluster.host_mut(1).disk.space = Space::Plenty;
    cluster.start(2);
    assert!(cluster.poll_until(60 * SECOND, |cluster| member_of(cluster) == 8 && cluster.is_ready()));
    assert_all_served(&mut cluster, &ids);
}

/// Bug 548. A drained node is no spare, though it still runs.
#[test]
fn a_node_whose_disk_takes_no_writes_in_a_cluster_drained_to_four_is_replaced_once_another_joins() {
    let (mut cluster, ids) = filled(Setup::new(5, 2));
    let administer = |cluster: &mut Cluster, admin| cluster.call(MAP_OBJECT, Op::Admin(Box::new(admin))).unwrap();
    let member_of = |cluster: &Cluster| cluster.map().shards.iter().filter(|it| it.members.contains(&2)).count();
    administer(&mut cluster, Admin::Drain(1));
    assert!(cluster.poll_until(60 * SECOND, |cluster| cluster.map().node(1).is_none()));
    cluster.host_mut(2).disk.space = Space::FullEvenInPlace;
    cluster.create(&cluster.id_in(0, "more"), None, json!({}), &[]).unwrap();
    cluster.run_for(60 * SECOND);
    assert_eq!(
        (is_ready(&cluster, 2), &cluster.map().plan.down[..], member_of(&cluster)),
        (false, &[2][..], ids.len())
    );
    for shard in 0..ids.len() as ShardId {
        cluster.create(&cluster.id_in(shard, "later"), None, json!({}), &[]).unwrap();
    }
    administer(&mut cluster, Admin::Join(node_info(6)));
    assert!(cluster.poll_until(SECOND, |cluster| cluster.map().node(6).is_some()));
    cluster.add_node(6);
    assert!(cluster.poll_until(60 * SECOND, |cluster| member_of(cluster) == 0 && is_ready(cluster, 6)));
    assert_all_served(&mut cluster, &ids);
}

#[test]
fn shards_that_have_no_quorum_hold_up_no_other_rebuild() {
    let cluster = &mut Cluster::ready(Setup::new(12, 4));
    let director = cluster.owner_of(MAP_OBJECT).unwrap();
    let dead = [4, 5].map(|step| (director + step - 1) % 12 + 1);
    cluster.run_for(5 * SECOND);
    dead.into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.run_for(60 * SECOND);
    let statuses = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status());
    let owned = statuses.flat_map(|it| it.groups.into_iter().filter(move |group| group.leader == Some(it.node)));
    assert_eq!(owned.filter(|group| group.voters.iter().any(|voter| dead.contains(voter))).count(), 0);
}

fn drop_if(packet: &Packet, is_lost: impl Fn(&PeerMessage) -> bool) -> Fate {
    if packet.is_between_nodes() && packet.messages().iter().any(is_lost) { Fate::Drop } else { Fate::Pass }
}

/// It saved its map as it joined, before it had a shard.
#[test]
fn a_joiner_is_not_ready_on_an_old_map() {
    for has_old_disk in [false, true] {
        let (mut cluster, ids) = filled(Setup::new(6, 1));
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(7))))).unwrap();
        cluster.add_node(7);
        cluster.run_for(20 * MS);
        let old_disk = cluster.host(7).disk.clone();
        cluster.run_for(10 * SECOND);
        cluster.crash(7, Crash::Kill);
        cluster.host_mut(7).empty_folder();
        if has_old_disk {
            cluster.host_mut(7).disk = old_disk;
        }
        assert!(cluster.host(7).map().shards.iter().all(|shard| !shard.members.contains(&7)));
        // The news of the map is slow, and so are the groups that count on the node.
        cluster.intercept(|packet| {
            let is_slow = |message: &PeerMessage| matches!(message, PeerMessage::Bulletin(_) | PeerMessage::Log(_));
            if packet.to == Address::Node(7) { drop_if(packet, is_slow) } else { Fate::Pass }
        });
        cluster.start(7);
        assert!(!cluster.run_until(3 * SECOND, |cluster| is_ready(cluster, 7)), "it is ready with no copy");
        cluster.stop_intercepting();
        assert!(cluster.run_until(60 * SECOND, |cluster| is_ready(cluster, 7)));
        let kept = Vec::from_iter(cluster.map().shards.iter().filter(|shard| shard.members.contains(&7)));
        assert!(!kept.is_empty() && kept.iter().all(|shard| holders(&cluster, shard.id).contains(&7)));
        assert_all_served(&mut cluster, &ids);
    }
}

/// The map has moved its shards to a node that is down, so they still count on it.
#[test]
fn an_emptied_node_is_not_ready_before_the_groups_that_count_on_it_have_been_heard() {
    for seed in 0..8 {
        let (mut cluster, _) = filled(Setup { seed, ..Setup::new(4, 1) });
        for node in [5, 6] {
            cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node))))).unwrap();
            cluster.add_node(node);
        }
        cluster.run_for(10 * SECOND);
        cluster.intercept(|packet| drop_if(packet, |it| matches!(it, PeerMessage::Log(message) if message.is_bulk())));
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(6)))).unwrap();
        cluster.run_for(5 * SECOND);
        cluster.crash(6, Crash::Kill);
        cluster.host_mut(6).disk = Default::default();
        cluster.run_for(seed * 10 * MS);
        cluster.start(6);
        assert!(!cluster.run_until(2 * SECOND, |cluster| is_ready(cluster, 6)), "it is ready with no copy");
    }
}

fn is_no_voter(cluster: &Cluster, node: NodeId) -> bool {
    let statuses = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status());
    statuses.flat_map(|it| it.groups).all(|group| group.term == 0 || !group.voters.contains(&node))
}

#[test]
fn a_node_that_can_save_no_snapshot_is_not_ready_and_is_replaced() {
    let (mut cluster, ids) = filled(Setup::new(6, 1));
    cluster.crash(2, Crash::Kill);
    cluster.host_mut(2).empty_folder();
    cluster.host_mut(2).disk.space = Space::NoneForSnapshots;
    cluster.start(2);
    assert!(cluster.poll_until(60 * SECOND, |cluster| is_no_voter(cluster, 2)), "its shards still have three copies");
    assert!(!is_ready(&cluster, 2));
    cluster.host_mut(2).disk.space = Space::Plenty;
    await_ready(&mut cluster);
    assert_all_served(&mut cluster, &ids);
}

#[test]
fn a_node_that_dies_while_its_new_disk_is_being_filled_is_replaced() {
    let (mut cluster, _) = filled(Setup::new(6, 1));
    cluster.intercept(|packet| drop_if(packet, |it| matches!(it, PeerMessage::Log(message) if message.is_bulk())));
    replace_disks(&mut cluster, &[2]);
    cluster.run_for(2 * SECOND);
    cluster.crash(2, Crash::PowerLoss);
    cluster.stop_intercepting();
    assert!(cluster.poll_until(60 * SECOND, |cluster| is_no_voter(cluster, 2)), "its shards still have three copies");
}

/// The three hold nothing that shows it, since the third has been down for as long as the two disks are old.
#[test]
fn the_director_keeps_two_old_disks_from_going_on_without_the_fourth() {
    let (mut cluster, _) = filled(Setup::new(8, 1));
    let directors = cluster.map().shard_of(MAP_OBJECT).members.clone();
    let is_apart = |shard: &&lanternfall_model::ShardInfo| shard.members.iter().all(|it| !directors.contains(it));
    let shard = cluster.map().shards.iter().find(is_apart).unwrap().clone();
    let [one, two, third, fourth] = shard.members[..] else { unreachable!() };
    cluster.run_for(SECOND);
    cluster.crash(third, Crash::Kill);
    let old = [one, two].map(|node| (node, cluster.host(node).disk.clone()));
    let id = cluster.id_in(shard.id, "late");
    cluster.create(&id, None, json!({ "saved": true }), &[]).unwrap();
    cluster.run_for(5 * SECOND);
    [one, two, fourth].into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    old.into_iter().for_each(|(node, disk)| cluster.host_mut(node).disk = disk);
    [one, two, third].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.owner_of(&id), None, "the three have gone on");
    cluster.start(fourth);
    await_ready(&mut cluster);
    assert_all_served(&mut cluster, &[id]);
}

/// The other two may be joiners that have lost their folders, which cannot start without a map from these.
#[test]
fn two_machines_that_restart_alone_give_out_their_map_in_the_end() {
    let named = || {
        let mut cluster = Cluster::ready(Setup::new(4, 1));
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(50))))).unwrap();
        cluster.run_for(3 * SECOND);
        cluster
    };
    for mut cluster in [named(), unnamed(Setup::new(4, 1), &[50])] {
        (1..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
        (1..=2).for_each(|node| cluster.start(node));
        let mut is_doubted_after = |span| {
            cluster.run_for(span);
            let node = cluster.host_mut(1).node_mut().unwrap();
            node.world_for_switch() != node.world().id
        };
        assert_eq!([is_doubted_after(5 * SECOND), is_doubted_after(40 * SECOND)], [true, false]);
    }
}

#[test]
fn two_folders_from_an_earlier_world_do_not_bear_each_other_out_beside_the_later_one() {
    let named = |seed| earlier_world(Setup { seed, ..Setup::new(4, 1) });
    let of_a_release = |seed, joiner| unnamed(Setup { seed, ..Setup::new(4, 1) }, &[joiner]);
    let pairs = [(named(1), Cluster::ready(Setup::new(4, 1))), (of_a_release(1, 50), of_a_release(2, 60))];
    for (earlier, mut cluster) in pairs {
        (1..=3).for_each(|node| cluster.crash(node, Crash::Kill));
        for node in 1..=2 {
            cluster.host_mut(node).take_folder_of(earlier.host(node));
            cluster.start(node);
        }
        cluster.run_for(60 * SECOND);
        let node = cluster.host_mut(1).node_mut().unwrap();
        assert_ne!(node.world_for_switch(), node.world().id, "clients are given its map");
    }
}

/// Its disk works and it hears its owners, but one entry never reaches it.
#[test]
fn a_node_whose_copy_lags_is_not_ready() {
    let (mut cluster, ids) = filled(Setup::new(4, 1));
    let id = cluster.id_on(1, "large");
    cluster.intercept(|packet| {
        let is_large =
            |it: &PeerMessage| matches!(it, PeerMessage::Log(message) if message.largest_entry_bytes() > 5_000);
        if packet.to == Address::Node(4) { drop_if(packet, is_large) } else { Fate::Pass }
    });
    cluster.create(&id, None, json!({ "text": "x".repeat(10_000) }), &[]).unwrap();
    cluster.run_for(SECOND);
    assert!(is_ready(&cluster, 4));
    cluster.run_for(2 * SECOND);
    let status = cluster.host(4).status().unwrap();
    assert!(status.groups.iter().all(|group| group.leader.is_some()));
    assert!(status.why_unready.is_some_and(|it| it.contains("catching up")));
    cluster.stop_intercepting();
    await_ready(&mut cluster);
    assert_all_served(&mut cluster, &ids);
}

#[test]
fn two_folders_from_an_earlier_world_that_were_up_first_do_not_spread_their_map() {
    let earlier = unnamed(Setup { seed: 1, ..Setup::new(9, 1) }, &[50]);
    let mut cluster = unnamed(Setup { seed: 2, ..Setup::new(9, 1) }, &[]);
    cluster.create("before", None, json!({}), &[]).unwrap();
    (1..=9).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    let strangers = [3, 7];
    for node in strangers {
        cluster.host_mut(node).take_folder_of(earlier.host(node));
        cluster.start(node);
    }
    cluster.run_for(60 * SECOND);
    let others = Vec::from_iter((1..=9).filter(|node| !strangers.contains(node)));
    others.iter().for_each(|node| cluster.start(*node));
    cluster.run_for(60 * SECOND);
    for node in others {
        assert!(cluster.host(node).is_up(), "node {node} took itself for a stranger");
        assert!(
            cluster.host(node).map().nodes.iter().all(|it| it.address != node_info(50).address),
            "its map has spread"
        );
    }
    // The restarted members of the directory wait for one of the two. Once it is emptied, the director stops the other.
    let keepers = cluster.map().shard_of(MAP_OBJECT).members.clone();
    let awaited = strangers.into_iter().find(|node| keepers.contains(node)).unwrap();
    assert!(cluster.waits().iter().any(|wait| wait.node == awaited));
    cluster.crash(awaited, Crash::Kill);
    cluster.host_mut(awaited).empty_folder();
    cluster.start(awaited);
    cluster.run_for(10 * SECOND);
    let other = strangers.into_iter().find(|node| *node != awaited).unwrap();
    assert!(!cluster.host(other).is_up());
    cluster.host_mut(other).empty_folder();
    cluster.start(other);
    cluster.run_for(10 * SECOND);
    cluster.get("before").unwrap();
}

#[test]
fn two_folders_from_an_earlier_world_withdraw_their_map_once_the_later_one_is_heard() {
    let (earlier, mut cluster) = (earlier_world(Setup::new(4, 1)), Cluster::ready(Setup::new(4, 1)));
    (1..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    for node in 1..=2 {
        cluster.host_mut(node).take_folder_of(earlier.host(node));
        cluster.start(node);
    }
    cluster.run_for(60 * SECOND);
    (3..=4).for_each(|node| cluster.start(node));
    cluster.run_for(5 * SECOND);
    let node = cluster.host_mut(1).node_mut().unwrap();
    assert_ne!(node.world_for_switch(), node.world().id, "clients are given its map");
}

/// The other two may be joiners that have lost their folders, and wait for a map.
#[test]
fn two_machines_of_a_release_that_have_their_id_and_restart_alone_with_different_maps_give_out_the_later() {
    let mut cluster = unnamed(Setup::new(4, 1), &[]);
    cluster.found(5 * SECOND).unwrap();
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(50))))).unwrap();
    cluster.run_for(3 * SECOND);
    cluster.crash(2, Crash::PowerLoss);
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(51))))).unwrap();
    cluster.run_for(3 * SECOND);
    [1, 3, 4].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    (1..=2).for_each(|node| cluster.start(node));
    cluster.run_for(60 * SECOND);
    let node = cluster.host_mut(1).node_mut().unwrap();
    assert_eq!(node.world_for_switch(), node.world().id, "no map is given out");
}

/// The fourth may be a joiner that has lost its folder, and waits for a map.
#[test]
fn a_founder_on_an_empty_folder_does_not_dispute_the_map_of_two_machines_of_a_release() {
    let mut cluster = unnamed(Setup::new(4, 1), &[50]);
    (1..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.host_mut(3).empty_folder();
    (1..=3).for_each(|node| cluster.start(node));
    cluster.run_for(60 * SECOND);
    let node = cluster.host_mut(1).node_mut().unwrap();
    assert_eq!(node.world_for_switch(), node.world().id, "no map is given out");
}

fn unnamed_with_disks_replaced(seed: u64, nodes: &[NodeId]) -> Cluster {
    let mut cluster = unnamed(Setup { seed, ..Setup::new(4, 1) }, &[]);
    for &node in nodes {
        replace_disks(&mut cluster, &[node]);
        await_ready(&mut cluster);
    }
    cluster
}

fn assert_outlives_strangers(cluster: Cluster, earlier: &Cluster, strangers: [NodeId; 2]) {
    assert_outlives_strangers_among(&cluster.nodes(), cluster, earlier, strangers);
}

fn assert_outlives_strangers_among(
    restarted: &[NodeId],
    mut cluster: Cluster,
    earlier: &Cluster,
    strangers: [NodeId; 2],
) {
    let ids = fill(&mut cluster);
    restarted.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    strangers.iter().for_each(|node| cluster.host_mut(*node).take_folder_of(earlier.host(*node)));
    restarted.iter().for_each(|node| cluster.start(*node));
    cluster.run_for(60 * SECOND);
    for rescue in strangers.map(|node| format!("node {node} notes: rescue")) {
        assert_eq!(cluster.story.iter().find(|(_, line)| line.starts_with(&rescue)), None);
    }
    for id in &ids {
        assert_ne!(cluster.get(id).err().map(|error| error.code), Some(Code::NotFound), "{id} is lost");
    }
    replace_disks(&mut cluster, &strangers);
    await_ready(&mut cluster);
    assert_all_served(&mut cluster, &ids);
}

/// The earlier world's seats are ahead, so the later one's copies look like old disks to it.
#[test]
fn two_folders_from_an_earlier_world_of_a_release_do_not_rebuild_shards_over_the_later_ones_copies() {
    let reseated = unnamed_with_disks_replaced(1, &[1, 2, 3, 4]);
    let grown = unnamed(Setup { seed: 1, ..Setup::new(4, 1) }, &[50, 51]);
    for (earlier, strangers) in [(&reseated, [1, 2]), (&reseated, [3, 4]), (&grown, [1, 2]), (&grown, [3, 4])] {
        assert_outlives_strangers(unnamed(Setup { seed: 2, ..Setup::new(4, 1) }, &[]), earlier, strangers);
    }
}

#[test]
fn two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_where_the_later_ones_seats_are_ahead() {
    let grown = unnamed(Setup { seed: 1, ..Setup::new(4, 1) }, &[50, 51]);
    for strangers in [[1, 2], [3, 4], [1, 3]] {
        assert_outlives_strangers(unnamed_with_disks_replaced(2, &[1, 2, 3, 4]), &grown, strangers);
    }
}

#[test]
fn two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_where_one_of_their_nodes_has_had_a_new_disk() {
    let grown = unnamed(Setup { seed: 3, ..Setup::new(4, 1) }, &[50, 51]);
    assert_outlives_strangers(unnamed_with_disks_replaced(13, &[2]), &grown, [2, 3]);
}

/// The true disks are still new, so only their removals show that they have other copies.
#[test]
fn two_folders_from_an_earlier_world_do_not_rebuild_its_own_shards_on_disks_that_have_just_been_filled() {
    let mut grown = unnamed_with_disks_replaced(3, &[1, 4]);
    for joiner in [50, 51] {
        grown.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(joiner))))).unwrap();
    }
    grown.run_for(3 * SECOND);
    assert_outlives_strangers_among(&[2, 3], unnamed_with_disks_replaced(13, &[1, 4, 2, 3]), &grown, [2, 3]);
}

fn unnamed_with_joiners(setup: Setup, joiners: &[NodeId]) -> Cluster {
    let mut cluster = unnamed(setup, &[]);
    for &joiner in joiners {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(joiner))))).unwrap();
        cluster.add_node(joiner);
    }
    cluster.run_for(8 * SECOND);
    cluster
}

/// The strangers keep a shard with nodes 1 and 2, whose true disks have never had a shard of any number that the strangers have.
#[test]
fn two_folders_from_an_earlier_world_do_not_rebuild_a_shard_on_disks_that_show_nothing_strange() {
    let grown = |seed, last| unnamed_with_joiners(Setup { seed, ..Setup::new(6, 1) }, &Vec::from_iter(7..=last));
    let mut cluster = grown(2, 12);
    for node in [1, 2] {
        replace_disks(&mut cluster, &[node]);
        await_ready(&mut cluster);
    }
    assert_outlives_strangers(cluster, &grown(1, 7), [6, 7]);
}

/// The directory has both strangers, so no director stops them. A shard that has only one takes it for a replaced disk.
#[test]
fn a_folder_from_an_earlier_world_does_not_split_or_move_a_shard_by_its_own_map() {
    let grown = unnamed_with_joiners(Setup { seed: 92, ..Setup::new(5, 1) }, &[6, 7]);
    assert_outlives_strangers(unnamed(Setup { seed: 93, ..Setup::new(5, 1) }, &[]), &grown, [1, 5]);
}

/// One disk is filled by its other shards long before the second is there.
#[test]
fn a_world_that_a_release_founded_recovers_from_two_disks_that_are_emptied_minutes_apart() {
    for nodes in [4, 8] {
        let mut cluster = unnamed(Setup::new(nodes, 1), &[]);
        let ids = fill(&mut cluster);
        let [first, second, ..] = cluster.map().shards[0].members[..] else { unreachable!() };
        cluster.crash(second, Crash::PowerLoss);
        replace_disks(&mut cluster, &[first]);
        cluster.run_for(120 * SECOND);
        cluster.host_mut(second).empty_folder();
        cluster.start(second);
        await_ready(&mut cluster);
        assert_all_served(&mut cluster, &ids);
    }
}

#[test]
fn a_world_that_a_release_founded_recovers_from_two_empty_disks() {
    let mut cluster = unnamed(Setup::new(4, 1), &[]);
    let ids = fill(&mut cluster);
    for lost in [[1, 2], [2, 3], [3, 4]] {
        replace_disks(&mut cluster, &lost);
        await_ready(&mut cluster);
        assert_all_served(&mut cluster, &ids);
    }
}
