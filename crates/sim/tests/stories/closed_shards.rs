//! A restore closes every shard, and no client sees an object until it has opened them again.

use crate::backup::ask;
use lanternfall_client::Peek;
use lanternfall_client::session::Options;
use lanternfall_model::backup::{Backup, Object, Small, shard_addresses};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Items, MS, OPERATOR, Packed, Principal, SECOND, ShardMap, Slot, slot_of};
use lanternfall_sim::cluster::{Cluster, Setup, node_info};
use std::sync::Arc;

const WELL: &str = "town:well";
/// It owns no shard.
const SPARE: u32 = 5;

fn new_cluster() -> Cluster {
    let mut setup = Setup::with_map(ShardMap::founding((1..SPARE).map(node_info).collect(), 1));
    Arc::make_mut(&mut setup.map).nodes.push(node_info(SPARE));
    Cluster::ready(setup)
}

fn tell_every_shard(cluster: &mut Cluster, request: impl Fn((Slot, Slot)) -> Backup) {
    for id in shard_addresses(cluster.map()) {
        ask(cluster, &id, request((slot_of(&id), slot_of(&id)))).unwrap();
    }
}

fn restore_half(cluster: &mut Cluster) {
    tell_every_shard(cluster, |slots| Backup::BeginRestore { slots, clock_ms: 0, revision: 0 });
    let (script, version, state_version, life, stay, sensors) = Default::default();
    let (creator, state, items) = (OPERATOR.into(), Packed::EMPTY_MAP, Items::NONE);
    let object = Object { creator, script, state, items, version, state_version, life, stay, sensors };
    ask(cluster, &WELL.into(), Backup::Small(Small::Object { object, is_dormant: false })).unwrap();
}

fn finish(cluster: &mut Cluster) {
    tell_every_shard(cluster, |slots| Backup::FinishRestore { slots });
    cluster.run_for(100 * MS);
}

#[test]
fn no_node_answers_a_read_of_a_replica_whether_or_not_it_owns_a_shard() {
    let cluster = &mut new_cluster();
    let at_home = |node| Options { home: Some(node), ..Options::default() };
    let clients = [1, 2, 3, 4, SPARE].map(|node| cluster.add_client_with(Principal::operator(), false, at_home(node)));
    let read_everywhere = |cluster: &mut Cluster| {
        let peeks = clients.map(|client| cluster.peek(client, Peek::new(WELL, 500)));
        peeks.map(|peek| cluster.wait(peek).map(|it| matches!(it, Reply::Object(_))).map_err(|error| error.code))
    };
    restore_half(cluster);
    assert!(shard_addresses(cluster.map()).iter().all(|id| cluster.owner_of(id) != Some(SPARE)));
    // A second read subscribes.
    (0..3).for_each(|_| assert_eq!(read_everywhere(cluster), [Err(Code::Refused); 5]));
    finish(cluster);
    assert_eq!(read_everywhere(cluster), [Ok(true); 5]);
}

#[test]
fn a_watch_and_a_stream_from_before_the_restore_show_nothing_until_it_ends() {
    let cluster = &mut new_cluster();
    let clients = [(); 2].map(|()| cluster.add_client(Principal::operator(), false));
    cluster.follow(clients[0], WELL);
    cluster.follow_region(clients[1], 1, "town");
    cluster.run_for(SECOND);
    let updates = |cluster: &Cluster| clients.map(|client| cluster.followed(client).len());
    let before = updates(cluster);
    restore_half(cluster);
    cluster.run_for(SECOND);
    assert_eq!(updates(cluster), before);
    finish(cluster);
    assert_eq!(updates(cluster), before.map(|count| count + 1));
}
