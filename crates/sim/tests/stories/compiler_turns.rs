//! Creators take turns at a node's compiler, and a request that waits there past its deadline is dropped.

use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Name, Principal, Role, SECOND, format_name, script_object_id};
use lanternfall_sim::cluster::{Cluster, RequestId, Setup};

fn slow_compilers() -> Cluster {
    Cluster::ready(Setup { compile_time: Some(300 * MS), ..Setup::new(4, 8) })
}

/// Deploys scripts whose homes are all on node 1.
fn deploy(cluster: &mut Cluster, creator: &str, count: usize, timeout_ms: u32) -> Vec<(Name, RequestId)> {
    let client = cluster.add_client(Principal::new(Role::Creator, creator.into()), false);
    let ids = (0..).map(|number| script_object_id(creator, &format_name!("s{number}")));
    let ids = Vec::from_iter(ids.filter(|id| cluster.map().shard_of(id).members[0] == 1).take(count));
    let call = |id: &Name| Call::new(id.clone(), Op::Deploy { source: "return {}".into() }).timeout_ms(timeout_ms);
    ids.iter().map(|id| (id.clone(), cluster.submit(client, call(id)))).collect()
}

/// Bug 11107.
#[test]
fn a_creator_with_deploys_in_many_shards_has_one_turn() {
    let mut cluster = slow_compilers();
    let many = deploy(&mut cluster, "wren", 40, 60_000);
    cluster.run_for(SECOND);
    let [(_, one)] = deploy(&mut cluster, "ada", 1, 1_000)[..] else { unreachable!() };
    cluster.wait(one).unwrap();
    many.into_iter().for_each(|(_, request)| drop(cluster.wait(request).unwrap()));
}

/// Bug 11108.
#[test]
fn a_deploy_never_applies_after_its_deadline() {
    let mut cluster = slow_compilers();
    let sent = deploy(&mut cluster, "wren", 10, 750);
    let outcomes = Vec::from_iter(sent.iter().map(|(_, request)| cluster.wait(*request).map_err(|error| error.code)));
    assert!(outcomes.iter().any(Result::is_ok) && outcomes.contains(&Err(Code::Timeout)), "{outcomes:?}");
    cluster.run_for(10 * SECOND);
    let scripts = cluster.host(1).status().unwrap().owned.iter().map(|shard| shard.objects).sum::<u64>();
    let others =
        Cluster::ready(Setup::new(4, 8)).host(1).status().unwrap().owned.iter().map(|it| it.objects).sum::<u64>();
    assert_eq!(scripts - others, outcomes.iter().flatten().count() as u64);
}
